"""Renames and swaps through sessions, which cache names."""

import json

import pytest
from conftest import Cluster, wait_until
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


@pytest.mark.parametrize(
    ("change", "is_former_name_changed"),
    [("remove", True), ("remove", False), ("downgrade", True), ("advance", False)],
)
def test_hold_each_name_of_a_renamed_table_separately(
    client: jovial.Client, table: str, change: str, is_former_name_changed: bool
) -> None:
    former, renamed = f"{table}-former", f"{table}-renamed"
    client.create_collections(former, retention_ms=0)
    with client.open_lease("controller") as lease:
        since = lease.add_holds({former: 0}, at_least=True)[former]
        client.rename_collection(former, renamed)
        lease.add_holds({renamed: since})
        changed = former if is_former_name_changed else renamed
        present = client.read(table).timestamp
        if change == "remove":
            lease.remove_holds(changed)
        elif change == "downgrade":
            lease.downgrade_holds({changed: present})
        else:
            lease.set_hold_lags({changed: 0})
            lease.advance_holds(present)
        wait_for_compaction(client, table)
        assert client.describe_collection(renamed).since <= since
        lease.remove_holds(former, renamed)
        wait_until(lambda: client.describe_collection(renamed).since > since)


def wait_for_compaction(client: jovial.Client, table: str) -> None:
    """Waits until the partition of `table` has raised its sinces above the present."""
    witness = f"{table}-witness"
    client.create_collections(witness, retention_ms=0)
    present = client.read(witness).timestamp
    wait_until(lambda: client.describe_collection(witness).since > present)


def test_hold_swapped_table_from_the_start_of_its_name(client: jovial.Client, table: str) -> None:
    other = f"{table}-green"
    client.create_collections(other)
    commit_row(client, other, "green")
    client.swap_collections(table, other)
    with client.open_lease("controller") as lease:
        since = lease.add_holds({table: 0}, at_least=True)[table]
        assert read_keys(client, table, since) == [b"green"]


def test_move_hold_of_swapped_table(client: jovial.Client, table: str) -> None:
    held, other = f"{table}-blue", f"{table}-green"
    client.create_collections(held, other, retention_ms=TTL_MS)
    with client.hold(held) as hold:
        first_grant = hold._grant
        client.swap_collections(held, other)
        hold._release_grants(first_grant)
        hold._renew_or_move()
        assert hold._grant != first_grant
        assert hold._grant[1].collection_ids == first_grant[1].collection_ids


def test_move_no_hold_to_a_table_of_another_tenant(
    cluster: Cluster, client: jovial.Client, table: str
) -> None:
    client.rename_collection(table, f"{table}-renamed")
    with client.hold(f"{table}-renamed") as hold:
        request = {"collections": ["rival/t"], "collection_ids": hold._grant[1].collection_ids[:]}
        assert post(cluster, "acquire-hold", json.dumps(request).encode())[0] == 404


def test_accept_history_version_of_snapshot_after_rename(
    cluster: Cluster, client: jovial.Client, source: str
) -> None:
    second, renamed = f"{source}-second", f"{source}-renamed"
    client.create_collections(second, kind="source")
    with client.open_lease("loader") as lease:
        for name in (source, second):
            lease.open_writer(name).append([("key", "value", 4, 1)], 5)
    client.rename_collection(second, renamed)
    snapshot = client.read(source, renamed, freshness="available")
    timestamp, version = int(snapshot.timestamp), snapshot.history_version
    assert client.read(source, renamed, timestamp=timestamp, history_version=version) == snapshot

    request = {"targets": [{"collection": source}, {"collection": renamed}]}
    _, page = post(cluster, "read", json.dumps({**request, "freshness": "available"}).encode())
    for field in ("history_version", "history_versions"):
        position = {"timestamp": page["timestamp"], field: page[field]}
        status, repeated = post(cluster, "read", json.dumps(request | position).encode())
        assert (status, repeated["rows"]) == (200, page["rows"])


def test_read_dropped_table_of_savepoint_that_is_older_than_its_predecessor(
    client: jovial.Client, table: str
) -> None:
    name = f"{table}-orders"
    client.create_collections(name)
    commit_row(client, name, "predecessor")
    commit_row(client, table, "renamed")
    first = client.create_savepoint(f"{table}-first", name, ttl_ms=TTL_MS).since
    client.drop_collections(name)
    client.rename_collection(table, name)
    second = client.create_savepoint(f"{table}-second", name, ttl_ms=TTL_MS).since
    client.drop_collections(name)
    for since, key in [(first, b"predecessor"), (second, b"renamed")]:
        assert read_keys(client, name, since) == read_keys(client, name, int(since)) == [key]


def test_read_dropped_closed_source_of_savepoint(
    cluster: Cluster, client: jovial.Client, source: str
) -> None:
    with client.open_lease("loader") as lease:
        lease.open_writer(source).append([("key", "value", 4, 1)], 2**64 - 1)
    since = client.create_savepoint(source, source, ttl_ms=TTL_MS, freshness="available").since
    client.drop_collections(source)
    assert read_keys(client, source, since) == [b"key"]
    client.create_collections(source, kind="source")
    assert read_keys(client, source, since) == [b"key"]
    version = since.history_versions[source]
    lines = cluster.run_command("read", source, "--at", since, "--history-version", version)
    assert '"key": "key"' in json.dumps(lines)


def test_read_held_time_after_drop_of_source_only_with_its_history_version(
    client: jovial.Client, source: str, table: str
) -> None:
    with client.open_lease("loader") as lease:
        lease.open_writer(source).append([("key", "value", 4, 1)], 2**64 - 1)
    version = client.describe_collection(source).history_version
    with client.hold(source):
        client.drop_collections(source)
        timestamp = int(client.read(table).timestamp)
        snapshot = client.read(source, timestamp=timestamp, history_version=version)
        assert [row.key for row in snapshot.rows] == [b"key"]
        with pytest.raises(jovial.NotFoundError):
            client.read(source, timestamp=timestamp)


def test_keep_names_for_the_life_of_a_wide_stream(client: jovial.Client, table: str) -> None:
    names = [f"{table}-{index}" for index in range(4200)]
    client.create_collections(*names[:2100])
    client.create_collections(*names[2100:])
    stream = client.open_stream(f"{table}-position")
    for batch in (names[:2000], names[2000:]):
        with stream.transaction() as transaction:
            for name in batch:
                transaction.write(name, "first", "")
        stream.flush()
    client.swap_collections(names[0], table)
    with pytest.raises(jovial.NotFoundError):
        with stream.transaction() as transaction:
            transaction.write(names[0], "second", "")
        stream.flush()
    client.drop_collections(*names[:2100])
    client.drop_collections(*names[2100:])
