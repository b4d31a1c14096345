"""Times this client for `jovial-services-bench api python`, which creates the tables.

Usage: python measure.py SESSION_ADDRESS small|large SMALL_CALL_COUNT LARGE_MIB ROW_BYTES
"""

import json
import random
import resource
import statistics
import sys
import time
from collections.abc import Iterator

import jovial

KEY_BYTES = 12
MIB = 1 << 20
VIEW_CALL_COUNT = 20
BULK_TABLE_COUNT = 15_000


def commit_row(client: jovial.Client, table: str, index: int) -> None:
    with client.transaction() as transaction:
        transaction.write(table, str(index), "value")


def time_commits_and_reads(
    client: jovial.Client, table: str, result: str, call_count: int
) -> tuple[float, float]:
    """Returns the median milliseconds of a commit to `table` and of a read of `result` after it."""
    commit_secs, read_secs = [], []
    for index in range(call_count):
        started_at = time.perf_counter()
        commit_row(client, table, index)
        committed_at = time.perf_counter()
        assert len(client.read(jovial.Target(result, key=str(index))).rows) == 1
        commit_secs.append(committed_at - started_at)
        read_secs.append(time.perf_counter() - committed_at)
    return statistics.median(commit_secs) * 1000, statistics.median(read_secs) * 1000


def count_next_updates(batches: Iterator[jovial.Batch]) -> int:
    return next(len(batch.updates) for batch in batches if batch.updates)


def time_commits_to_listener(client: jovial.Client, call_count: int) -> float:
    batches, samples = client.listen("small/table"), []
    assert count_next_updates(batches) == call_count
    for index in range(call_count):
        started_at = time.perf_counter()
        commit_row(client, "small/table", index)
        assert count_next_updates(batches) == 1
        samples.append(time.perf_counter() - started_at)
    batches.close()
    return statistics.median(samples) * 1000


def time_small_calls(client: jovial.Client, call_count: int) -> dict[str, float]:
    commit_ms, read_ms = time_commits_and_reads(client, "small/table", "small/table", call_count)
    _, view_read_ms = time_commits_and_reads(client, "small/input", "small/view", VIEW_CALL_COUNT)
    listener_ms = time_commits_to_listener(client, call_count)
    names = [f"bulk{index // 25}/table{index}" for index in range(BULK_TABLE_COUNT)]
    started_at = time.perf_counter()
    client.create_collections(*names)
    return {
        "small_commit_ms": commit_ms,
        "small_read_ms": read_ms,
        "view_read_ms": view_read_ms,
        "commit_to_listener_ms": listener_ms,
        "bulk_create_ms": (time.perf_counter() - started_at) * 1000,
    }


def time_large_calls(client: jovial.Client, large_mib: int, row_bytes: int) -> dict[str, float]:
    values = [random.randbytes(row_bytes - KEY_BYTES) for _ in range(MIB // row_bytes)]
    row_count = large_mib * len(values)
    started_at = time.perf_counter()
    with client.transaction() as transaction:
        for index in range(row_count):
            transaction.write("large/collection", b"%012d" % index, values[index % len(values)])
    committed_at = time.perf_counter()
    assert sum(1 for _ in client.scan("large/collection")) == row_count
    read_at = time.perf_counter()
    peak_memory_mib = resource.getrusage(resource.RUSAGE_SELF).ru_maxrss >> 10
    # A listen's first batch has the whole table in memory.
    assert count_next_updates(client.listen("large/collection")) == row_count
    return {
        "large_write_mib_per_sec": large_mib / (committed_at - started_at),
        "large_read_mib_per_sec": large_mib / (read_at - committed_at),
        "large_listen_mib_per_sec": large_mib / (time.perf_counter() - read_at),
        "python_peak_memory_mib": peak_memory_mib,
    }


address, size = sys.argv[1:3]
small_call_count, large_mib, row_bytes = map(int, sys.argv[3:])
with jovial.Client(address) as client:
    if size == "small":
        print(json.dumps(time_small_calls(client, small_call_count)))
    else:
        print(json.dumps(time_large_calls(client, large_mib, row_bytes)))
