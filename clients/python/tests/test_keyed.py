"""Changes and conditions by key."""

import json

import pytest
from conftest import Cluster
from test_http import post

import jovial


def read_rows(client: jovial.Client, table: str) -> list[tuple[bytes, bytes, int]]:
    return [(row.key, row.value, row.row_count) for row in client.read(table).rows]


def test_apply_changes_by_key_in_order(client: jovial.Client, table: str) -> None:
    with client.transaction() as transaction:
        transaction.write(table, "a", "old", 2)
        transaction.write(table, "b", "old")
    for is_repeat in (False, True):
        with client.transaction(f"{table}-key") as transaction:
            transaction.require_value(table, "b", "old")
            transaction.require_absent(table, "c")
            transaction.write(table, "a", "replaced")
            transaction.upsert(table, "a", "new")
            transaction.delete(table, "b")
            transaction.write(table, "b", "later")
        assert (transaction.is_duplicate, transaction.is_timestamp_inexact) == (is_repeat, False)
    assert read_rows(client, table) == [(b"a", b"new", 1), (b"b", b"later", 1)]
    with pytest.raises(jovial.ConflictError), client.transaction() as transaction:
        transaction.require_value(table, "b", "old")
        transaction.truncate(table)
    with client.transaction() as transaction:
        transaction.truncate(table)
        for index in range(3000):
            transaction.upsert(table, str(index % 2), bytes([index % 256]) * 1000)
    assert read_rows(client, table) == [(b"0", b"\xb6" * 1000, 1), (b"1", b"\xb7" * 1000, 1)]


def test_report_exact_timestamp_of_large_keyed_commit(client: jovial.Client, table: str) -> None:
    for value in (b"a", b"b"):
        with client.transaction() as transaction:
            for index in range(5000):
                transaction.upsert(table, str(index), value * 1000)
        assert transaction.idempotency_key is not None
        outcome = client.get_outcome(transaction.idempotency_key)
        assert outcome is not None
        assert (outcome, outcome.is_inexact) == (transaction.timestamp, False)
    assert {row[1:] for row in read_rows(client, table)} == {(b"b" * 1000, 1)}


def test_refuse_keyed_changes_above_memory_limit(client: jovial.Client, table: str) -> None:
    with (
        pytest.raises(jovial.InvalidError, match="unstaged_bytes"),
        client.transaction() as transaction,
    ):
        for index in range(100):
            transaction.upsert(table, str(index), bytes(900_000))
    assert read_rows(client, table) == []


@pytest.mark.parametrize(
    ("field", "entry", "expected_status"),
    [
        ("writes", {"op": "upsert", "key": "k", "value": "v"}, 200),
        ("writes", {"op": "delete", "key": "k"}, 200),
        ("writes", {"op": "truncate"}, 200),
        ("writes", {"op": "upsert", "key": "k"}, 400),
        ("writes", {"op": "upsert", "key": "k", "value": "v", "diff": -1}, 400),
        ("writes", {"op": "delete"}, 400),
        ("writes", {"op": "delete", "key": "k", "value": ""}, 400),
        ("writes", {"op": "truncate", "key": "k"}, 400),
        ("writes", {"op": None, "key": "k", "value": "v"}, 400),
        ("batches", {"op": "upsert", "keys": ["k"], "values": ["v"]}, 200),
        ("batches", {"op": "upsert", "keys": ["k"]}, 400),
        ("batches", {"op": "truncate", "keys": ["k"]}, 400),
        ("preconditions", {"key": "k", "absent": True}, 200),
        ("preconditions", {"key": "k", "value": ""}, 409),
        ("preconditions", {"key": "k", "value": None}, 400),
        ("preconditions", {"absent": True}, 400),
        ("preconditions", {"key": "k", "absent": True, "read_timestamp": 1}, 400),
    ],
)
def test_take_only_fields_of_operation(
    cluster: Cluster, table: str, field: str, entry: dict[str, object], expected_status: int
) -> None:
    body = json.dumps({field: [{"table": table, **entry}]}).encode()
    status, response = post(cluster, "commit", body)
    assert status == expected_status, response


def test_stop_plan_whose_own_condition_keeps_failing(client: jovial.Client, table: str) -> None:
    with client.transaction() as transaction:
        transaction.write(table, "taken", "")
    snapshots = []

    def plan(snapshot: jovial.Snapshot, transaction: jovial.Transaction) -> None:
        snapshots.append(snapshot)
        transaction.require_absent(table, "taken")
        transaction.write(table, "other", "")

    with pytest.raises(jovial.ConflictError):
        client.read_then_write([jovial.Target(table, key="other")], plan)
    assert len(snapshots) == 2


def test_upsert_several_tables_in_plan_with_most_targets(client: jovial.Client, table: str) -> None:
    names = [f"{table}-{index}" for index in range(5)]
    client.create_collections(*names)

    def plan(_: jovial.Snapshot, transaction: jovial.Transaction) -> None:
        for name in names:
            transaction.upsert(name, "key", "")

    client.read_then_write([jovial.Target(table, key=str(it)) for it in range(4096)], plan)
