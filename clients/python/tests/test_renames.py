"""Renames and swaps through sessions, which cache names."""

import json

import pytest
from conftest import Cluster
from test_http import post
from test_savepoints import TTL_MS, commit_row, read_keys
from test_security import secure_cluster, tenant_client

import jovial

__all__ = ["secure_cluster", "tenant_client"]


def test_follow_swap_through_another_session(cluster: Cluster, table: str) -> None:
    names = [table, f"{table}-green"]
    with jovial.Client(cluster.sessions[1:2]) as client:
        client.create_collections(names[1])
        for index in range(4):
            with client.transaction() as transaction:
                for name, key in zip(names, "ab", strict=True):
                    transaction.write(name, f"{key}{index}", "")
            body = json.dumps({"first": names[0], "second": names[1]}).encode()
            assert post(cluster, "swap-collections", body) == (200, {})
            assert f"b{index}".encode() in [row.key for row in client.scan(table)]
        assert {row.key for row in client.scan(table)} == {b"a0", b"b1", b"a2", b"b3"}


def test_keep_savepoint(client: jovial.Client, table: str) -> None:
    other, renamed = f"{table}-green", f"{table}-renamed"
    client.create_collections(other)
    commit_row(client, table, "blue")
    since = client.create_savepoint(table, table, other, ttl_ms=TTL_MS).since
    client.rename_collection(table, renamed)
    assert read_keys(client, renamed, int(since)) == [b"blue"]
    client.swap_collections(renamed, other)
    with pytest.raises(jovial.CompactedError):
        read_keys(client, other, int(since))
    assert read_keys(client, other, client.get_savepoint(table).since) == [b"blue"]
    with pytest.raises(jovial.NotFoundError):
        client.rename_collection(table, renamed)


def test_confine_tenant(tenant_client: jovial.Client) -> None:
    tenant_client.create_collections("own/blue", "own/green")
    tenant_client.swap_collections("own/blue", "own/green")
    tenant_client.rename_collection("own/blue", "own/red")
    for other in ["rival/orders", "own/_idempotency"]:
        for call in [tenant_client.rename_collection, tenant_client.swap_collections]:
            for names in [("own/red", other), (other, "own/red")]:
                with pytest.raises(jovial.DeniedError):
                    call(*names)
    tenant_client.drop_collections("own/red", "own/green")


def test_read_dropped_table_of_savepoint_after_its_name_is_reused(
    client: jovial.Client, table: str
) -> None:
    other = f"{table}-green"
    client.create_collections(other)
    commit_row(client, table, "blue")
    commit_row(client, other, "green")
    client.create_savepoint(table, table, other, ttl_ms=TTL_MS)
    client.drop_collections(table)
    client.rename_collection(other, table)
    since = client.get_savepoint(table).since
    assert read_keys(client, table, since) == read_keys(client, table, int(since)) == [b"blue"]
