"""The client against a live cluster."""

import contextlib
import itertools
import json
import math
import random
import signal
import subprocess
import time
from collections.abc import Callable, Iterator
from concurrent.futures import ThreadPoolExecutor, wait
from typing import Any
from unittest import mock

import grpc
import pytest
from conftest import BINARY, Cluster, start_cluster, wait_until

import jovial
from jovial._connection import Session
from jovial.v1 import session_pb2 as api

LARGE_ROW_COUNT = 10_000
LARGE_VALUE = bytes(1000)


def commit_row(client: jovial.Client, table: str, key: str, value: str = "") -> int:
    with client.transaction() as transaction:
        transaction.write(table, key, value)
    return transaction.timestamp


def write_large_rows(transaction: jovial.Transaction, table: str) -> None:
    for index in range(LARGE_ROW_COUNT):
        transaction.write(table, f"{index:05}", LARGE_VALUE)


def read_keys(client: jovial.Client, target: jovial.Target | str) -> list[bytes]:
    return [row.key for row in client.read(target).rows]


def test_select_keys_and_ranges(client: jovial.Client, table: str) -> None:
    with client.transaction() as transaction:
        for key in (b"", b"a", b"b", b"\xff"):
            transaction.write(table, key, "")
    assert read_keys(client, jovial.Target(table, key=b"")) == [b""]
    assert read_keys(client, jovial.Target(table, start="b")) == [b"b", b"\xff"]
    assert read_keys(client, jovial.Target(table, end="b")) == [b"", b"a"]
    assert read_keys(client, jovial.Target(table, end="")) == []


def test_commit_large_transaction_atomically(client: jovial.Client, table: str) -> None:
    key = f"{table}-key"
    with client.hold(table), client.transaction(key) as transaction:
        write_large_rows(transaction, table)
        assert read_keys(client, table) == []
    assert client.read(table, timestamp=transaction.timestamp - 1).rows == []
    with client.transaction(key) as repeated:
        write_large_rows(repeated, table)
    assert (repeated.is_duplicate, repeated.timestamp) == (True, transaction.timestamp)
    shards = [client.scan(jovial.Target(table, shard=(index, 3))) for index in range(3)]
    counts = [sum(row.row_count for row in shard) for shard in shards]
    assert min(counts) > 0
    assert sum(counts) == LARGE_ROW_COUNT


def test_commit_nothing_if_block_raises(client: jovial.Client, table: str) -> None:
    with pytest.raises(KeyError), client.transaction() as transaction:
        write_large_rows(transaction, table)
        raise KeyError
    assert transaction.idempotency_key is not None
    assert client.get_outcome(transaction.idempotency_key) is None
    assert read_keys(client, table) == []


def test_raise_at_end_of_block_that_caught_failed_write(client: jovial.Client, table: str) -> None:
    with pytest.raises(jovial.InvalidError, match="aborted"), client.transaction() as transaction:
        transaction.write(table, "key", "", diff=1 << 64)
        with pytest.raises(ValueError):
            write_large_rows(transaction, table)
    assert read_keys(client, table) == []


def test_flag_inexact_timestamp_of_outcome(
    cluster: Cluster, client: jovial.Client, table: str
) -> None:
    with client.transaction(f"{table}-key") as transaction:
        transaction.write(table, "key", "")
    outcome = client.get_outcome(f"{table}-key")
    assert outcome is not None
    assert (outcome, outcome.is_inexact) == (transaction.timestamp, False)
    # The row of a key from a backup of 0.3.0, which is older than its table.
    tenant = table.split("/")[0]
    record = json.dumps({"v1": {"is_committed": True, "read_timestamp": 1, "written_at": 5}})
    write = {"table": f"{tenant}/_idempotency", "key": "restored", "value": record}
    command = [str(BINARY), "commit", "--store", ",".join(cluster.store)]
    subprocess.run(command, input=json.dumps({"writes": [write]}), text=True, check=True)
    outcome = client.get_outcome(f"{tenant}/restored")
    assert outcome is not None
    assert (outcome, outcome.is_inexact) == (5, True)


def test_refuse_key_that_was_reported_uncommitted(client: jovial.Client, table: str) -> None:
    assert client.get_outcome(f"{table}-key") is None
    with pytest.raises(jovial.FencedError), client.transaction(f"{table}-key") as transaction:
        transaction.write(table, "key", "")
    assert read_keys(client, table) == []


def test_serialize_concurrent_increments(client: jovial.Client, table: str) -> None:
    def increment_counter(snapshot: jovial.Snapshot, transaction: jovial.Transaction) -> int:
        (row,) = snapshot.rows
        transaction.write(table, row.key, row.value, diff=-1)
        transaction.write(table, row.key, str(int(row.value) + 1))
        return int(row.value)

    commit_row(client, table, "counter", "0")
    with ThreadPoolExecutor(8) as executor:
        values = executor.map(
            lambda _: client.read_then_write([table], increment_counter), range(80)
        )
    assert sorted(values) == list(range(80))


def test_repeat_plan_on_exact_rows_after_reading_only_updates(
    client: jovial.Client, table: str
) -> None:
    other = f"{table}-other"
    client.create_collections(other)
    with client.transaction() as transaction:
        write_large_rows(transaction, table)
    targets = [jovial.Target(table), jovial.Target(other), jovial.Target(table, start="5")]
    targets.append(jovial.Target(table, shard=(1, 2)))
    generator, received_counts, read_pages = random.Random(1), [], client._read_pages
    keys = [*[row.key for row in client.read(table).rows][::1000], b"", b"55x", b"z"]

    def count_received_rows(request: api.ReadRequest) -> list[api.ReadResponse]:
        pages = read_pages(request)
        received_counts.append(sum(len(batch.keys) for page in pages for batch in page.batches))
        return pages

    def change_rows(snapshot: jovial.Snapshot, _: jovial.Transaction) -> None:
        snapshots.append(jovial.Snapshot(snapshot.timestamp, snapshot.rows.copy()))
        snapshot.rows.clear()
        for _index in range(2 if len(snapshots) < 5 else 0):
            with client.transaction() as transaction:
                for name, key in itertools.product([table, other], keys):
                    transaction.write(name, key, LARGE_VALUE, generator.choice([-1, 1]))

    snapshots: list[jovial.Snapshot] = []
    with client.hold(table, other):
        # The plan's own writes wait for its locks, so each extension would be four times the last.
        with (
            mock.patch.object(client, "_read_pages", count_received_rows),
            mock.patch("jovial._client.MIN_EXTENDED_PLAN_SECS", math.inf),
        ):
            client.read_then_write(targets, change_rows)
        for snapshot in snapshots:
            reads = [client.read(target, timestamp=snapshot.timestamp) for target in targets]
            assert snapshot.rows == [row for read in reads for row in read.rows]
    assert len(snapshots) == 5
    assert max(received_counts[1:]) <= 2 * len(targets) * len(keys)


def test_repeat_plan_on_contents_of_recreated_table(client: jovial.Client, table: str) -> None:
    guarded, keys_by_call = f"{table}-guarded", []
    client.create_collections(guarded)
    commit_row(client, guarded, "old")

    def recreate_table(snapshot: jovial.Snapshot, transaction: jovial.Transaction) -> None:
        keys_by_call.append([row.key for row in snapshot.rows])
        if len(keys_by_call) == 1:
            client.drop_collections(guarded)
            client.create_collections(guarded)
            commit_row(client, guarded, "new")
        transaction.write(table, "key", "")

    client.read_then_write([guarded], recreate_table)
    assert (keys_by_call[0], keys_by_call[-1]) == ([b"old"], [b"new"])


@pytest.mark.parametrize("is_version_renewed", [False, True])
def test_repeat_plan_with_stale_metadata_version_once(
    client: jovial.Client, table: str, is_version_renewed: bool
) -> None:
    versions: list[int] = []
    current_version = client.set_metadata(table, "schema", expected_version=0)

    def require_version(_: jovial.Snapshot, transaction: jovial.Transaction) -> None:
        assert len(versions) < 2
        versions.append(current_version if versions and is_version_renewed else 0)
        transaction.require_metadata_version(table, versions[-1])
        transaction.write(table, "key", "")

    with contextlib.nullcontext() if is_version_renewed else pytest.raises(jovial.ConflictError):
        client.read_then_write([table], require_version)
    assert read_keys(client, table) == ([b"key"] if is_version_renewed else [])


def test_repeat_plan_whose_metadata_version_becomes_stale_after_key_conflict(
    client: jovial.Client, table: str
) -> None:
    changes: list[Callable[[], object]] = [
        lambda: commit_row(client, table, "other"),
        lambda: client.set_metadata(table, "schema", expected_version=0),
        lambda: None,
    ]

    def require_version(_: jovial.Snapshot, transaction: jovial.Transaction) -> None:
        version = client.describe_collection(table).metadata_version
        transaction.require_metadata_version(table, version)
        transaction.write(table, "key", "")
        changes.pop(0)()

    client.read_then_write([table], require_version)
    assert (changes, read_keys(client, table)) == ([], [b"key", b"other"])


@pytest.mark.parametrize(("retention_ms", "max_call_count"), [(None, 1), (0, 2)])
def test_commit_plan_that_outlasts_retention(
    client: jovial.Client, table: str, retention_ms: int | None, max_call_count: int
) -> None:
    guarded, witness = f"{table}-guarded", f"{table}-witness"
    client.create_collections(guarded, witness, retention_ms=retention_ms)
    timestamps = []

    def wait_for_compaction(snapshot: jovial.Snapshot, transaction: jovial.Transaction) -> None:
        timestamps.append(snapshot.timestamp)
        while client.describe_collection(witness).since <= snapshot.timestamp + 3_000_000:
            commit_row(client, guarded, "other")
            time.sleep(0.1)
        transaction.write(table, "key", "")

    client.read_then_write([jovial.Target(guarded, key="key")], wait_for_compaction)
    assert read_keys(client, table) == [b"key"]
    assert len(timestamps) <= max_call_count


def test_refuse_missing_and_empty_arguments(client: jovial.Client, table: str) -> None:
    missing: Any = None
    calls: list[Callable[[], object]] = [
        lambda: client.transaction(""),
        lambda: client.get_outcome(""),
        lambda: client.transaction().require_unchanged(table, missing),
        lambda: client.transaction().require_metadata_version(table, missing),
        lambda: client.set_metadata(table, missing, expected_version=0),
        lambda: client.set_metadata(table, "schema", expected_version=missing),
        lambda: client.read(jovial.Target(table, start="b", end="a")),
        lambda: client.drop_collections(),
        lambda: jovial.Client(""),
        lambda: jovial.Client("127.0.0.1:1", timeout=0),
    ]
    for call in calls:
        with pytest.raises(jovial.InvalidError):
            call()


def test_add_no_row_for_zero_diff(client: jovial.Client, table: str) -> None:
    with client.transaction() as transaction:
        transaction.write(table, "key", "", diff=0)
    assert read_keys(client, table) == []


def test_repeat_large_transaction_with_key_after_session_dies() -> None:
    with start_cluster() as cluster, jovial.Client(cluster.sessions) as client:
        client.create_collections("a/table")
        with pytest.raises(jovial.UnavailableError), client.transaction("a/key") as transaction:
            write_large_rows(transaction, "a/table")
            cluster.signal_session(0, signal.SIGKILL)
        with client.transaction("a/key") as transaction:
            write_large_rows(transaction, "a/table")
        assert sum(row.row_count for row in client.scan("a/table")) == LARGE_ROW_COUNT


def test_raise_typed_errors(client: jovial.Client, table: str) -> None:
    with pytest.raises(jovial.AlreadyExistsError):
        client.create_collections(table)
    with pytest.raises(jovial.NotFoundError, match="missing"):
        client.read(f"{table}-missing")
    with pytest.raises(jovial.InvalidError, match="TENANT/NAME"):
        client.describe_collection("no-tenant")
    with pytest.raises(jovial.DeniedError):
        client.read("system/views")
    with pytest.raises(jovial.ConflictError):
        client.set_metadata(table, "schema", expected_version=1)
    for value_bytes in (2 << 20, 5 << 20):
        with pytest.raises(jovial.InvalidError, match="too large"):
            commit_row(client, table, "key", "v" * value_bytes)
    assert read_keys(client, table) == []


@pytest.mark.parametrize(
    "call", ["commit", "stream", "read", "listen", "hold", "describe", "set", "drop"]
)
def test_follow_table_that_another_session_recreates(
    cluster: Cluster, table: str, call: str
) -> None:
    with jovial.Client(cluster.sessions[0]) as first, jovial.Client(cluster.sessions[1]) as second:
        commit_row(first, table, "old")
        # The hold keeps the dropped table in the store, and its name in the first session's cache.
        with first.hold(table):
            second.drop_collections(table)
            second.create_collections(table, retention_ms=0)
            commit_row(second, table, "new")
            match call:
                case "commit":
                    commit_row(first, table, "newer")
                    assert read_keys(second, table) == [b"new", b"newer"]
                case "stream":
                    with first.transaction() as transaction:
                        write_large_rows(transaction, table)
                    assert len(read_keys(second, table)) == LARGE_ROW_COUNT + 1
                case "read":
                    assert read_keys(first, table) == [b"new"]
                case "listen":
                    assert [update.key for update in next(first.listen(table)).updates] == [b"new"]
                case "hold":
                    with first.hold(table) as hold:
                        while second.describe_collection(table).since < hold.timestamp:
                            time.sleep(0.05)
                        assert second.describe_collection(table).since == hold.timestamp
                case "describe":
                    assert first.describe_collection(table).retention_ms == 0
                case "set":
                    first.set_metadata(table, "schema", expected_version=0)
                    assert second.describe_collection(table).metadata == b"schema"
                case _:
                    first.drop_collections(table)
                    assert second.list_collections(table.partition("/")[0]) == []


def test_write_table_that_replaces_cached_source(cluster: Cluster, table: str) -> None:
    name = f"{table}-source"
    with jovial.Client(cluster.sessions[0]) as first, jovial.Client(cluster.sessions[1]) as second:
        first.create_collections(name, kind="source")
        second.drop_collections(name)
        second.create_collections(name)
        commit_row(first, name, "key")
        assert read_keys(second, name) == [b"key"]


def test_carry_history_versions_in_positions(client: jovial.Client, table: str) -> None:
    source = f"{table}-offsets"
    client.create_collections(source, kind="source")
    version = client.describe_collection(source).history_version
    client.hold(source, timestamp=jovial.Position(5, {source: version})).release()
    with pytest.raises(jovial.CompactedError):
        client.hold(source, timestamp=jovial.Position(5))
    with client.hold(source, freshness="available") as hold:
        assert isinstance(hold.timestamp, jovial.Position)
        assert (hold.timestamp, hold.timestamp.history_versions) == (0, {source: version})
        client.hold(source, timestamp=hold.timestamp).release()

    client.drop_collections(source)
    client.create_collections(source, kind="source")
    assert client.describe_collection(source).history_version != version
    with pytest.raises(jovial.CompactedError):
        client.hold(source, timestamp=5)

    client.drop_collections(source)
    client.create_collections(source)
    position = jovial.Position(client.read(source).timestamp, hold.timestamp.history_versions)
    with pytest.raises(jovial.CompactedError):
        client.read(source, timestamp=position)
    with pytest.raises(jovial.ConflictError), client.transaction() as transaction:
        transaction.require_unchanged(source, position)


def test_resume_listen_only_with_current_history_version(client: jovial.Client, table: str) -> None:
    table_version = client.describe_collection(table).history_version
    assert next(client.listen(table)).history_version == table_version
    view = f"{table}-view"
    client.create_view(view, cluster="c1", op="union", inputs=[table])
    batch = next(client.listen(view))
    version = client.describe_collection(view).history_version
    assert batch.history_version == version == client.read(view).history_version
    assert next(client.listen(view, from_timestamp=batch.upper)).history_version == version
    resumed = client.listen(view, from_timestamp=batch.upper, history_version=version)
    assert next(resumed).history_version == version
    with pytest.raises(jovial.CompactedError):
        next(client.listen(view, from_timestamp=batch.upper, history_version=version - 1))
    assert client.read(view, timestamp=batch.upper - 1, history_version=version).rows == []
    with pytest.raises(jovial.CompactedError):
        client.read(view, timestamp=batch.upper - 1, history_version=version - 1)


def test_commit_transactions_without_writes(client: jovial.Client, table: str) -> None:
    timestamp = commit_row(client, table, "key")
    assert client.transaction().commit() >= timestamp
    assert client.read_then_write([table], lambda snapshot, _: len(snapshot.rows)) == 1


@pytest.mark.parametrize("signal_number", [signal.SIGKILL, signal.SIGSTOP])
def test_continue_through_second_session(signal_number: signal.Signals) -> None:
    with (
        start_cluster() as cluster,
        jovial.Client(cluster.sessions, timeout=60) as writer,
        jovial.Client(cluster.sessions, timeout=60) as listener,
    ):
        writer.create_collections("a/table", retention_ms=600_000)
        commit_row(writer, "a/table", "before")
        batches = listener.listen("a/table")
        updates = next(batches).updates
        cluster.signal_session(0, signal_number)
        timestamp = commit_row(writer, "a/table", "after")
        for batch in batches:
            updates += batch.updates
            if batch.upper > timestamp:
                break
        batches.close()
        if signal_number == signal.SIGSTOP:
            cluster.signal_session(0, signal.SIGCONT)
        assert [(update.key, update.diff) for update in updates] == [(b"before", 1), (b"after", 1)]


def test_answer_call_beside_most_listens() -> None:
    with start_cluster() as cluster, jovial.Client(cluster.sessions[0]) as client:
        client.create_collections("a/table")
        listens = [client.listen("a/table") for _ in range(1024)]
        for batches in listens:
            next(batches)
        assert client.describe_collection("a/table").name == "a/table"


def test_answer_call_beside_throttled_streams(cluster: Cluster, table: str) -> None:
    command = [str(BINARY), "tenant", "set-quota", table.partition("/")[0], "--write-rate", "1KiB"]
    subprocess.check_call([*command, "--store", ",".join(cluster.store)])
    request = api.CommitStreamRequest()
    request.part.writes.add(table=table, value=bytes(500_000))
    sent_counts = [0] * 4

    def generate_requests(index: int) -> Iterator[api.CommitStreamRequest]:
        while True:
            sent_counts[index] += 1
            yield request

    def are_streams_blocked() -> bool:
        previous_counts = list(sent_counts)
        time.sleep(0.5)
        return all(previous_counts) and sent_counts == previous_counts

    with grpc.insecure_channel(cluster.sessions[0]) as channel:
        method: Any = channel.stream_unary(
            "/jovial.v1.Session/CommitStream", api.CommitStreamRequest.SerializeToString
        )
        streams = [method.future(generate_requests(index)) for index in range(len(sent_counts))]
        wait_until(are_streams_blocked)
        # Its request is larger than any room that the streams could have left in a shared window.
        method = channel.unary_unary("/jovial.v1.Session/DescribeCollection")
        with pytest.raises(grpc.RpcError) as failure:
            method(api.DescribeCollectionRequest(name="n" * (2 << 20)).SerializeToString(), 8)
        assert failure.value.code() == grpc.StatusCode.INVALID_ARGUMENT
        for stream in streams:
            stream.cancel()


def test_retry_stream_at_write_rate(cluster: Cluster, table: str) -> None:
    def set_write_rate(rate: str) -> None:
        command = [str(BINARY), "tenant", "set-quota", table.partition("/")[0], "--write-rate"]
        subprocess.check_call([*command, rate, "--store", ",".join(cluster.store)])

    def commit_rows(timeout: float) -> None:
        with (
            jovial.Client(cluster.sessions, timeout=timeout) as client,
            client.transaction() as transaction,
        ):
            for index in range(2000):
                transaction.write(table, str(index), LARGE_VALUE)

    def is_commit_refused() -> bool:
        with contextlib.suppress(jovial.OverloadedError):
            commit_rows(timeout=30)
            return False
        return True

    # 2,000 rows take 200 s of the rate, which is between the two timeouts.
    set_write_rate(str(2000 * len(LARGE_VALUE) // 200))
    wait_until(is_commit_refused)
    with ThreadPoolExecutor() as executor:
        commit = executor.submit(commit_rows, timeout=600)
        wait([commit], timeout=20)
        set_write_rate("none")
        commit.result()


def test_guard_iterator_of_targets(client: jovial.Client, table: str) -> None:
    def write_after_other(snapshot: jovial.Snapshot, transaction: jovial.Transaction) -> int:
        if not snapshot.rows:
            commit_row(client, table, "other")
        transaction.write(table, "own", "")
        return len(snapshot.rows)

    assert client.read_then_write(iter([table]), write_after_other) == 1


def test_keep_turn_while_slow_plan_runs(cluster: Cluster, table: str) -> None:
    plan_counter = itertools.count(1)
    with jovial.Client(cluster.sessions[0], timeout=90) as client, ThreadPoolExecutor() as pool:

        def wait_for_other_write(_: jovial.Snapshot, transaction: jovial.Transaction) -> None:
            assert next(plan_counter) <= 12, "the slow plan lost each of its turns"
            write = pool.submit(commit_row, client, table, "other")
            time.sleep(0.1)
            wait([write], timeout=2)
            transaction.write(table, "own", "")

        client.read_then_write([table], wait_for_other_write)


def test_commit_plan_that_outlasts_longest_turn(cluster: Cluster, table: str) -> None:
    def write_after_other(_: jovial.Snapshot, transaction: jovial.Transaction) -> None:
        write = pool.submit(commit_row, client, table, "other")
        time.sleep(5)
        wait([write], timeout=30)
        transaction.write(table, "own", "")

    with jovial.Client(cluster.sessions[0], timeout=12) as client, ThreadPoolExecutor() as pool:
        client.read_then_write([table], write_after_other)


def test_release_extended_turn_of_failed_plan(cluster: Cluster, table: str) -> None:
    def fail_in_turn(_: jovial.Snapshot, transaction: jovial.Transaction) -> None:
        if transaction._part.reservation:
            raise ValueError("the plan failed")
        commit_row(client, table, "other")
        time.sleep(0.1)
        transaction.write(table, "own", "")

    with (
        jovial.Client(cluster.sessions[0]) as client,
        mock.patch("jovial._client.EXTENSION_FACTOR", 100),
    ):
        # Turns that ran out would take 90 s together.
        deadline = time.monotonic() + 60
        for _ in range(20):
            with pytest.raises(ValueError, match="the plan failed"):
                client.read_then_write([table], fail_in_turn)
            assert time.monotonic() < deadline


def test_repeat_plan_under_hold_after_timeout(cluster: Cluster, table: str) -> None:
    guarded, witness = f"{table}-guarded", f"{table}-witness"
    with jovial.Client(cluster.sessions, timeout=4) as client:
        client.create_collections(guarded, witness, retention_ms=0)

        def wait_for_compaction(snapshot: jovial.Snapshot, transaction: jovial.Transaction) -> None:
            since = snapshot.timestamp + 5_000_000
            wait_until(lambda: client.describe_collection(witness).since > since)
            transaction.write(table, "key", "")

        # The deferred hold comes too late, as it can with a short retention.
        with mock.patch.object(client._deferred_holds, "defer_hold"):
            client.read_then_write([guarded], wait_for_compaction)
        assert read_keys(client, table) == [b"key"]


def test_return_result_of_plan_that_commits(client: jovial.Client, table: str) -> None:
    def commit_early(_: jovial.Snapshot, transaction: jovial.Transaction) -> int:
        transaction.write(table, "key", "")
        return transaction.commit()

    timestamp = client.read_then_write([table], commit_early)
    assert [row.row_count for row in client.read(table, timestamp=timestamp).rows] == [1]


def test_keep_scan_open_only_while_rows_are_taken(client: jovial.Client, table: str) -> None:
    abandoned_table, row_count = f"{table}-abandoned", 4 * LARGE_ROW_COUNT
    client.create_collections(abandoned_table)
    for name in (table, abandoned_table):
        with client.transaction() as transaction:
            for index in range(row_count):
                transaction.write(name, f"{index:05}", LARGE_VALUE)
    steady_rows, abandoned_rows, keys = client.scan(table), client.scan(abandoned_table), []

    def take_row_until_abandoned_scan_ends() -> bool:
        keys.append(next(steady_rows).key)
        return client.describe_collection(abandoned_table).since > timestamp

    keys.append(next(steady_rows).key)
    # As after a transient error, further calls use the other session.
    client._connection.leave_session(client._connection.find_live_session())
    next(abandoned_rows)
    timestamp = commit_row(client, abandoned_table, "later")
    wait_until(take_row_until_abandoned_scan_ends)
    assert len(keys) + sum(1 for _ in steady_rows) == row_count
    with pytest.raises(jovial.UnavailableError, match="not read"):
        list(abandoned_rows)


def test_leave_limits_of_transaction_to_caller() -> None:
    names = [f"a/table{index}" for index in range(4096)]
    with start_cluster() as cluster, jovial.Client(cluster.sessions, timeout=90) as client:
        client.create_collections(*names, retention_ms=600_000)
        read_timestamp = client.read(names[0]).timestamp
        with client.transaction("a/key") as transaction:
            for name in names:
                transaction.require_unchanged(name, read_timestamp)
                transaction.write(name, "key", "")
        assert read_keys(client, names[-1]) == [b"key"]


def test_resume_listen_of_slow_caller(client: jovial.Client, table: str) -> None:
    batches, commit_count, keys = client.listen(table), 400, list[bytes]()
    next(batches)

    def take_batch() -> bool:
        keys.extend(update.key for update in next(batches).updates)
        return len(keys) == commit_count

    # Small batches free too little of the channel's buffers for the session to see any progress.
    for index in range(commit_count):
        with client.transaction() as transaction:
            transaction.write(table, f"{index:05}", bytes(100_000 if index >= 100 else 1))
        time.sleep(0.02 if index < 100 else 0)
        if index % 50 == 0:
            take_batch()
    # The session ends the listen after 20 s, and its position is then compacted.
    for _ in range(15):
        time.sleep(2)
        take_batch()
    while not take_batch():
        pass
    assert keys == [b"%05d" % index for index in range(commit_count)]


def test_date_only_a_generated_key_after_its_refusal(client: jovial.Client, table: str) -> None:
    call, dates = Session.call, []

    def refuse_undated_keys(session: Session, request: Any, *arguments: Any) -> Any:
        if getattr(request, "idempotency_key", None):
            dates.append(request.key_created_at)
            if not request.key_created_at:
                raise jovial.CompactedError("a forced recovery may have lost the idempotency_key")
        return call(session, request, *arguments)

    with mock.patch.object(Session, "call", refuse_undated_keys):
        with client.transaction() as generated:
            generated.write(table, "generated", "")
        with pytest.raises(jovial.CompactedError), client.transaction(table) as given:
            given.write(table, "given", "")
    assert dates[0] == dates[2] == 0 < dates[1] < generated.timestamp
    assert [row.key for row in client.scan(table)] == [b"generated"]
