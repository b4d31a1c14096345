"""Times this client for `jovial-services-bench api python`, which creates the tables.

Usage: python measure.py SESSION_ADDRESS small|large SMALL_CALL_COUNT LARGE_MIB ROW_BYTES
"""

import json
import random
import resource
import statistics
import sys
import time

import jovial

KEY_BYTES = 12
MIB = 1 << 20


def time_small_calls(client: jovial.Client, call_count: int) -> dict[str, float]:
    commit_secs, read_secs = [], []
    for index in range(call_count):
        started_at = time.perf_counter()
        with client.transaction() as transaction:
            transaction.write("small/table", str(index), "value")
        committed_at = time.perf_counter()
        assert len(client.read(jovial.Target("small/table", key=str(index))).rows) == 1
        commit_secs.append(committed_at - started_at)
        read_secs.append(time.perf_counter() - committed_at)
    return {
        "small_commit_ms": statistics.median(commit_secs) * 1000,
        "small_read_ms": statistics.median(read_secs) * 1000,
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
    return {
        "large_write_mib_per_sec": large_mib / (committed_at - started_at),
        "large_read_mib_per_sec": large_mib / (time.perf_counter() - committed_at),
        "python_peak_memory_mib": resource.getrusage(resource.RUSAGE_SELF).ru_maxrss >> 10,
    }


address, size = sys.argv[1:3]
small_call_count, large_mib, row_bytes = map(int, sys.argv[3:])
with jovial.Client(address) as client:
    if size == "small":
        print(json.dumps(time_small_calls(client, small_call_count)))
    else:
        print(json.dumps(time_large_calls(client, large_mib, row_bytes)))
