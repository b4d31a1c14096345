"""The start of the other tests' clusters."""

import itertools
import socket
from unittest import mock

import pytest
from conftest import reserve_ports, start_cluster


def test_skip_reserved_port_that_has_no_listener_yet() -> None:
    with (
        reserve_ports(2) as first_port,
        mock.patch("random.randrange", side_effect=itertools.count(first_port)),
        reserve_ports(1) as other_port,
    ):
        assert other_port >= first_port + 2


def test_report_cause_of_failed_start() -> None:
    with (
        reserve_ports(1) as port,
        socket.create_server(("127.0.0.1", port)),
        pytest.raises(AssertionError, match="Address already in use"),
        start_cluster("--http-port", str(port)),
    ):
        pass
