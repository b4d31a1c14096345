"""Ordered streams."""

import json
import signal
import subprocess
from collections.abc import Callable, Iterable

import pytest
from conftest import Cluster, start_cluster, wait_until
from test_keyed import read_rows

import jovial

MAX_ORDERED_STREAMS = 64


def submit_counters(stream: jovial.OrderedStream, table: str, numbers: Iterable[int]) -> None:
    """Each transaction replaces the previous number, so any other order leaves further rows."""
    for number in numbers:
        with stream.transaction(token=str(number)) as transaction:
            if number > 0:
                transaction.write(table, "counter", str(number - 1), -1)
            transaction.write(table, "counter", str(number))


def test_commit_in_order_at_rising_timestamps(client: jovial.Client, table: str) -> None:
    batches = client.listen(table)
    next(batches)
    with client.open_stream() as stream:
        submit_counters(stream, table, range(3000))
    assert stream.committed_count == 3000
    insertions: list[jovial.Update] = []
    while len(insertions) < 3000:
        insertions += [update for update in next(batches).updates if update.diff > 0]
    batches.close()
    assert [int(update.value) for update in insertions] == list(range(3000))
    assert len({update.timestamp for update in insertions}) == 3000
    assert insertions[-1].timestamp == stream.last_timestamp


@pytest.mark.parametrize(
    ("fail", "error_type"),
    [
        (lambda it, table: it.require_absent(table, "counter"), jovial.ConflictError),
        (lambda it, table: it.write(f"{table}-missing", "", ""), jovial.NotFoundError),
        (lambda it, table: it.write("system/views", "", ""), jovial.DeniedError),
        (lambda it, table: it.write(table, "", bytes(5 << 20)), jovial.InvalidError),
    ],
)
def test_commit_nothing_after_failure(
    client: jovial.Client,
    table: str,
    fail: Callable[[jovial.StreamTransaction, str], None],
    error_type: type[Exception],
) -> None:
    with pytest.raises(error_type), client.open_stream() as stream:
        submit_counters(stream, table, range(100))
        with stream.transaction() as transaction:
            fail(transaction, table)
        submit_counters(stream, table, range(100, 200))
    assert stream.committed_count == 100
    assert read_rows(client, table) == [(b"counter", b"99", 1)]


def test_commit_large_transaction_whole_or_not_at_all(client: jovial.Client, table: str) -> None:
    with client.open_stream(f"{table}-stream") as stream:
        with stream.transaction("large") as transaction:
            for index in range(12):
                transaction.write(table, f"large-{index}", bytes(900_000))
        with pytest.raises(ZeroDivisionError), stream.transaction("abandoned") as transaction:
            for index in range(12):
                transaction.write(table, f"abandoned-{index}", bytes(900_000))
            raise ZeroDivisionError
        with pytest.raises(jovial.InvalidError):
            submit_counters(stream, table, [0])
    with client.open_stream(f"{table}-stream") as stream:
        assert stream.position == (1, b"large")
    assert {key for key, _, _ in read_rows(client, table)} == {b"large-%d" % i for i in range(12)}


def test_fence_previous_writer_and_ended_lease(client: jovial.Client, table: str) -> None:
    first, lease = client.open_stream(f"{table}-stream"), client.open_lease("writer")
    submit_counters(first, table, range(5))
    first.flush()
    second = lease.open_stream(f"{table}-stream")
    assert second.position == (5, b"4")
    with pytest.raises(jovial.FencedError), first:
        submit_counters(first, table, [5])
    submit_counters(second, table, [5])
    second.flush()
    lease.close()
    with pytest.raises(jovial.FencedError), second:
        submit_counters(second, table, [6])
    assert read_rows(client, table) == [(b"counter", b"5", 1)]


def test_end_stream_at_drop_of_its_table(client: jovial.Client, table: str) -> None:
    with pytest.raises(jovial.NotFoundError), client.open_stream() as stream:
        submit_counters(stream, table, [0])
        stream.flush()
        client.drop_collections(table)
        client.create_collections(table)
        submit_counters(stream, table, [1])
    assert read_rows(client, table) == []


def test_free_streams_without_reference() -> None:
    with start_cluster() as cluster, jovial.Client(cluster.sessions[0], timeout=1) as client:
        streams = [client.open_stream() for _ in range(MAX_ORDERED_STREAMS)]

        def can_open_stream() -> bool:
            try:
                client.open_stream().close()
            except jovial.OverloadedError:
                return False
            return True

        assert not can_open_stream()
        streams.clear()
        wait_until(can_open_stream)


@pytest.mark.parametrize("signal_number", [signal.SIGKILL, signal.SIGTERM])
def test_resume_exactly_after_session_ends(signal_number: signal.Signals) -> None:
    with start_cluster() as cluster, jovial.Client(cluster.sessions) as client:
        client.create_collections("t/table")
        ending_errors = (jovial.IndeterminateError, jovial.UnavailableError)
        with pytest.raises(ending_errors) as failure, client.open_stream("t/stream") as first:
            submit_counters(first, "t/table", range(2000))
            cluster.signal_session(0, signal_number)
            submit_counters(first, "t/table", range(2000, 10**9))
        with client.open_stream("t/stream") as second:
            count = second.position.transaction_count
            assert count >= first.committed_count
            assert count == first.committed_count or failure.type is jovial.IndeterminateError
            submit_counters(second, "t/table", range(count, count + 5000))
            cluster.signal_processes([cluster.store[0]], signal.SIGKILL)
            submit_counters(second, "t/table", range(count + 5000, count + 10_000))
        assert read_rows(client, "t/table") == [(b"counter", b"%d" % (count + 9999), 1)]


def test_report_prefix_and_failed_line_over_http(
    cluster: Cluster, client: jovial.Client, table: str
) -> None:
    def encode_line(value: int) -> str:
        write = {"table": table, "op": "upsert", "key": "counter", "value": str(value)}
        return json.dumps({"transactions": [{"writes": [write]}]})

    lines = [*map(encode_line, range(500)), "{", *map(encode_line, range(500, 50_000))]
    command = ["curl", "-s", "-X", "POST", "-T", "-", f"{cluster.sessions[0]}/v1/commit-ordered"]
    output = subprocess.run(command, input="\n".join(lines), text=True, capture_output=True).stdout
    first, *outcomes, last = map(json.loads, output.splitlines())
    assert first["position"] == {"transaction_count": 0, "token": ""}
    assert sum(len(outcome["timestamps"]) for outcome in outcomes) == 500
    assert (last["error"], last["message"][:8]) == ("invalid", "line 501")
    assert read_rows(client, table) == [(b"counter", b"499", 1)]


def test_count_preconditions_toward_message_size(client: jovial.Client, table: str) -> None:
    value = bytes(900_000)
    with client.transaction() as transaction:
        transaction.write(table, "large", value)
    with client.open_stream() as stream:
        # Keeps gRPC's thread from sending, unless the queue is full.
        with stream._call._condition:
            for index in range(6):
                with stream.transaction() as part:
                    part.require_value(table, "large", value)
                    part.write(table, str(index), "")
        stream.flush()
        assert stream.committed_count == 6
