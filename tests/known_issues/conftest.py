"""The `known_issue` mark, and the fixtures `cluster` and `is_control`. See README.md."""

import contextlib
import errno
import random
import socket

import pytest

from cluster import PORT_COUNT, Cluster, require_condition


def pytest_addoption(parser):
    parser.addoption("--control", action="store_true", help="omit each trigger: all must pass")
    parser.addoption("--ports", default="12000-32000", help="the range to choose free ports from")


def pytest_collection_modifyitems(config, items):
    """Expects only an `AssertionError`, so that a failed set-up fails its test."""
    for item in items:
        mark = item.get_closest_marker("known_issue")
        if mark and not config.getoption("control"):
            options = {"strict": True, **mark.kwargs}
            item.add_marker(
                pytest.mark.xfail(reason=mark.args[0], raises=AssertionError, **options)
            )


@pytest.hookimpl(wrapper=True)
def pytest_runtest_call(item):
    """Fails a test in which a server has exited unexpectedly, whatever its assertion says."""
    try:
        return (yield)
    finally:
        cluster = item.funcargs["cluster"]
        logs = {name: cluster.read_log(name)[-2000:] for name in cluster.list_exited_servers()}
        require_condition(not logs, f"servers have exited: {logs}")


@contextlib.contextmanager
def reserve_ports(lowest_port, highest_port):
    """Yields the first of `PORT_COUNT` adjacent free ports.

    The UDP port of the same number is the lock that excludes the project's other test processes.
    """
    while True:
        first_port = random.randrange(lowest_port, highest_port - PORT_COUNT)
        with contextlib.ExitStack() as locks:
            try:
                for port in range(first_port, first_port + PORT_COUNT):
                    lock = locks.enter_context(socket.socket(type=socket.SOCK_DGRAM))
                    lock.bind(("127.0.0.1", port))
                    socket.create_server(("127.0.0.1", port)).close()
            except OSError as error:
                if error.errno != errno.EADDRINUSE:
                    raise
                continue
            yield first_port
            return


@pytest.fixture
def cluster(request):
    with (
        reserve_ports(*map(int, request.config.getoption("ports").split("-"))) as first_port,
        contextlib.closing(Cluster(first_port)) as cluster,
    ):
        yield cluster


@pytest.fixture
def is_control(request):
    """Whether the test omits the trigger of its bug."""
    return request.config.getoption("control")
