"""The control API under mutual TLS."""

import contextlib
import dataclasses
from collections.abc import Callable, Iterator
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path
from typing import Any

import pytest
from conftest import Cluster
from test_security import issue_credential, secure_cluster, tenant_client

import jovial
from jovial.v1 import control_pb2 as control

__all__ = ["secure_cluster", "tenant_client"]

MAX_TENANT_LEASES = 1024


@pytest.fixture
def operator(secure_cluster: Cluster) -> Iterator[jovial.Client]:
    directory = secure_cluster.directory / "tls/operator"
    with jovial.Client(secure_cluster.sessions, tls_directory=directory) as client:
        yield client


def test_tenant_controls_and_sees_only_its_own(
    tenant_client: jovial.Client, operator: jovial.Client
) -> None:
    client, cluster = tenant_client, "tenant/own/workers"
    client.create_collections("own/source", kind="source")
    with (
        client.open_lease("worker", cluster=cluster, address="host:1") as lease,
        operator.open_lease("platform", cluster="c1") as other,
        lease.campaign("tenant/own/job") as leadership,
        other.campaign("tenant/other/job"),
        other.campaign("service/job"),
    ):
        leadership.open_writer("own/source").append([("key", "", 0)], 1)
        leadership.add_holds({"own/table": 0}, at_least=True)
        membership = next(client.watch_membership(cluster))
        members = [dataclasses.astuple(member) for member in membership.members]
        assert members == [(lease.id, "client", "worker", cluster, "host:1", False)]
        assert list(membership.leaders) == ["tenant/own/job"]
        assert next(client.watch_membership()).members == []
        assert "service/job" in next(operator.watch_membership()).leaders
        with client.transaction() as transaction:
            transaction.write("own/table", "key", "")
        created = next(client.watch_catalog()).created
        assert sorted(entry.name for entry in created) == ["own/source", "own/table"]

        calls: list[Callable[[], object]] = [
            lambda: client.open_lease("worker", cluster="c1"),
            lambda: client.open_lease("worker", cluster="tenant/own-2/workers"),
            lambda: next(client.watch_membership("c1")),
            lambda: next(client.watch_catalog("other")),
            lambda: next(client.watch_frontiers("own/table", "other/table")),
            lambda: lease.campaign("tenant/other/job"),
            lambda: lease.campaign("service/job"),
            lambda: lease.add_holds({"other/table": 0}, at_least=True),
            lambda: lease.open_writer("other/view"),
            lambda: lease.set_metadata("other/table", "", expected_version=0),
        ]
        for call in calls:
            with pytest.raises(jovial.DeniedError):
                call()

        # Another credential's handle is unknown.
        handle, route = other._route.lease_handle, lease._route
        route.query(control.CloseLeaseRequest(lease=handle), control.CloseLeaseResponse)
        with pytest.raises(jovial.FencedError):
            route.query(control.RenewLeaseRequest(lease=handle), control.RenewLeaseResponse)
        other.add_holds({"other/table": 0}, at_least=True)


@pytest.mark.parametrize("field", ["name", "cluster", "address"])
def test_refuse_oversized_lease_without_closing_shared_connection(
    tenant_client: jovial.Client, field: str
) -> None:
    fields: dict[str, Any] = {"name": "worker", field: "tenant/own/" + "x" * 100_000}
    with pytest.raises(jovial.InvalidError, match=f"{field} is too long"):
        tenant_client.open_lease(**fields)


def test_refuse_leases_above_share_of_tenant(
    secure_cluster: Cluster, operator: jovial.Client, tmp_path: Path
) -> None:
    directory = issue_credential(secure_cluster, "tenant:greedy", tmp_path)
    request = control.OpenLeaseRequest(name="greedy")
    with jovial.Client(secure_cluster.sessions[0], tls_directory=directory) as client:
        session = client._connection.select_session()

        def open_lease(_: int) -> bool:
            with contextlib.suppress(jovial.OverloadedError):
                return bool(session.call(request, control.OpenLeaseResponse, 30))
            return False

        with ThreadPoolExecutor(32) as executor:
            results = list(executor.map(open_lease, range(MAX_TENANT_LEASES + 10)))
        assert sum(results) == MAX_TENANT_LEASES
    operator.open_lease("platform").close()
