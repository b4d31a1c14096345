"""Savepoints through a session."""

import json
import re
from unittest.mock import Mock

import pytest
from conftest import REPOSITORY, Cluster, wait_until
from test_http import post
from test_security import secure_cluster, tenant_client

import jovial

__all__ = ["secure_cluster", "tenant_client"]

TTL_MS = 600_000


def commit_row(client: jovial.Client, table: str, key: str) -> None:
    with client.transaction() as transaction:
        transaction.write(table, key, "")


def read_keys(client: jovial.Client, name: str, timestamp: int) -> list[bytes]:
    return [row.key for row in client.scan(name, timestamp=timestamp)]


def test_keep_history_until_advance_and_drop(client: jovial.Client, table: str) -> None:
    table, tenant = f"{table}-short", table.split("/")[0]
    name = f"{tenant}/sink"
    client.create_collections(table, retention_ms=0)
    commit_row(client, table, "first")
    since = client.create_savepoint(name, table, ttl_ms=TTL_MS).since
    commit_row(client, table, "second")
    wait_until(lambda: client.describe_collection(table).since == since)
    assert read_keys(client, table, client.get_savepoint(name).since) == [b"first"]
    with pytest.raises(jovial.AlreadyExistsError):
        client.create_savepoint(name, table, ttl_ms=TTL_MS)

    advanced = client.advance_savepoint(name, ttl_ms=2 * TTL_MS)
    wait_until(lambda: client.describe_collection(table).since == advanced.since)
    assert read_keys(client, table, advanced.since) == [b"first", b"second"]
    (listed,) = client.list_savepoints(tenant)
    assert (listed.since, listed.collections) == (advanced.since, [table])
    assert listed.ttl_ms == 2 * TTL_MS

    client.drop_savepoint(name)
    wait_until(lambda: client.describe_collection(table).since > advanced.since)
    with pytest.raises(jovial.NotFoundError):
        client.get_savepoint(name)


def test_carry_history_version_of_offset(
    cluster: Cluster, client: jovial.Client, source: str
) -> None:
    with client.open_lease("writer") as lease:
        lease.open_writer(source).append([("key", "", 3)], 10)
    offset = jovial.Position(5, {source: client.describe_collection(source).history_version})
    client.create_savepoint(source, source, ttl_ms=TTL_MS, timestamp=offset)
    with jovial.Client(cluster.sessions) as successor:
        assert read_keys(successor, source, successor.get_savepoint(source).since) == [b"key"]
        with pytest.raises(jovial.CompactedError):
            read_keys(successor, source, 5)


def test_use_savepoint_over_http(cluster: Cluster, table: str) -> None:
    def call(name: str, **fields: object) -> tuple[int, dict[str, object]]:
        return post(cluster, name, json.dumps({"name": table, **fields}).encode())

    assert call("create-savepoint", collections=[table])[0] == 400
    assert call("create-savepoint", collections=[table], ttl_ms=0)[0] == 400
    status, created = call("create-savepoint", collections=[table], ttl_ms=TTL_MS)
    assert (status, created["collections"]) == (200, [table])
    assert call("get-savepoint")[1]["since"] == created["since"]
    assert call("advance-savepoint")[1]["since"] != created["since"]
    assert [call("drop-savepoint")[0], call("drop-savepoint")[0]] == [200, 404]


def test_tenant_uses_only_its_own_savepoints(
    secure_cluster: Cluster, tenant_client: jovial.Client
) -> None:
    directory = secure_cluster.directory / "tls/operator"
    with jovial.Client(secure_cluster.sessions, tls_directory=directory) as operator:
        operator.create_collections("rival/saved")
        for name in ("platform", "rival/sink"):
            operator.create_savepoint(name, "rival/saved", ttl_ms=TTL_MS)
    tenant_client.create_savepoint("own/sink", "own/table", ttl_ms=TTL_MS)
    assert [savepoint.name for savepoint in tenant_client.list_savepoints()] == ["own/sink"]
    with pytest.raises(jovial.DeniedError):
        tenant_client.create_savepoint("own/other", "rival/saved", ttl_ms=TTL_MS)
    for name in ("platform", "rival/sink"):
        for call in (
            tenant_client.get_savepoint,
            tenant_client.advance_savepoint,
            tenant_client.drop_savepoint,
        ):
            with pytest.raises(jovial.DeniedError):
                call(name)


def test_run_documented_sink_across_swap(client: jovial.Client, table: str) -> None:
    tenant, other = table.split("/")[0], f"{table}-green"
    page = (REPOSITORY / "docs/savepoints.md").read_text()
    (loop,) = re.findall(r"```python\n(.*?)```", page, re.DOTALL)
    loop = loop.replace("acme/totals", table).replace("acme/", f"{tenant}/")

    def run_sink(position: tuple[int | None, int | None]) -> tuple[int, int]:
        """Returns the position after two batches."""
        database = Mock()
        database.load_position.return_value = position
        database.apply.side_effect = [None, None, InterruptedError]
        with pytest.raises(InterruptedError):
            exec(loop, {"jovial": jovial, "client": client, "database": database})
        _, upper, version, _ = database.apply.call_args_list[1].args
        return int(upper), version

    client.create_collections(other)
    position = run_sink((None, None))
    client.swap_collections(table, other)
    with pytest.raises(jovial.CompactedError):
        run_sink(position)
    position = run_sink((None, None))
    assert client.get_savepoint(f"{tenant}/sink").collections == [table]
    client.drop_collections(other)
    run_sink(position)
