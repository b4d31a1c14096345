"""Times the control API and ordered streams on a running cluster, and prints one JSON line each.

Usage: measure_control.py SESSION_ADDRESS
"""

import itertools
import json
import statistics
import sys
import time
import uuid
from collections.abc import Callable

import jovial

CALL_COUNT = 200
COLLECTION_COUNT = 15_000
APPEND_BYTES = 64 << 20
TRANSACTION_COUNT = 100_000
TABLES_PER_TRANSACTION = 5


def report_duration(name: str, call: Callable[[], object], call_count: int = 1) -> None:
    durations = []
    for _ in range(call_count):
        started_at = time.perf_counter()
        call()
        durations.append(time.perf_counter() - started_at)
    print(json.dumps({f"{name}_ms": round(statistics.median(durations) * 1000, 2)}), flush=True)


def time_leases(client: jovial.Client, lease: jovial.Lease, tenant: str) -> None:
    roles = (f"tenant/{tenant}/{index}" for index in itertools.count())
    report_duration("open_and_close_lease", lambda: client.open_lease("timed").close(), 20)
    report_duration("campaign_and_resign", lambda: lease.campaign(next(roles)).close(), 20)


def time_appends(client: jovial.Client, lease: jovial.Lease, tenant: str) -> None:
    client.create_collections(f"{tenant}/source", kind="source")
    writer = lease.open_writer(f"{tenant}/source")

    def append_rows(row_count: int, row_bytes: int) -> None:
        value, upper = bytes(row_bytes - 12), writer.upper
        writer.append(((b"%012d" % i, value, upper, 1) for i in range(row_count)), upper + 1)

    report_duration("append_1_row", lambda: append_rows(1, 64), CALL_COUNT)
    report_duration("append_64_mib_of_1_kib", lambda: append_rows(APPEND_BYTES // 1024, 1024), 3)
    report_duration("append_64_mib_of_64_bytes", lambda: append_rows(APPEND_BYTES // 64, 64), 3)


def time_holds(client: jovial.Client, lease: jovial.Lease, names: list[str], count: int) -> None:
    def downgrade_holds() -> None:
        lease.downgrade_holds(dict.fromkeys(names, next(timestamps)))

    sinces, timestamps = dict.fromkeys(names, 0), itertools.count(client.read(names[0]).timestamp)
    report_duration(f"add_{len(names)}_holds", lambda: lease.add_holds(sinces, at_least=True))
    report_duration(f"downgrade_{len(names)}_holds", downgrade_holds, count)
    lease.set_hold_lags(dict.fromkeys(names, 0))
    report_duration(
        f"advance_{len(names)}_holds", lambda: lease.advance_holds(next(timestamps)), count
    )
    report_duration(f"remove_{len(names)}_holds", lambda: lease.remove_holds(*names))
    frontiers = client.watch_frontiers(*names, interval_ms=0 if len(names) == 1 else None)
    report_duration(f"start_watch_of_{len(names)}", lambda: next(frontiers))

    def commit_and_watch() -> None:
        with client.transaction() as transaction:
            transaction.write(names[0], "key", "value")
        while names[0] not in (it := next(frontiers)) or it[names[0]][1] <= transaction.timestamp:
            pass

    report_duration(f"commit_to_watch_of_{len(names)}", commit_and_watch, count)
    frontiers.close()


def time_stream(client: jovial.Client, name: str | None, tables: list[str], op: str) -> None:
    started_at = time.perf_counter()
    with client.open_stream(name) as stream:
        for index in range(TRANSACTION_COUNT):
            key = b"%012d" % (index % 10_000 if op == "upsert" else index)
            with stream.transaction() as transaction:
                change = transaction.upsert if op == "upsert" else transaction.write
                for table in tables:
                    change(table, key, b"%052d" % index)
    rate = round(TRANSACTION_COUNT / (time.perf_counter() - started_at))
    print(json.dumps({f"{'named' if name else 'unnamed'}_{op}_transactions_per_sec": rate}))


def run_measurements(address: str) -> None:
    tenant = uuid.uuid4().hex[:8]
    names = [f"{tenant}/table-{index}" for index in range(COLLECTION_COUNT)]
    with jovial.Client(address) as client, client.open_lease("measure") as lease:
        client.create_collections(*names)
        time_leases(client, lease, tenant)
        time_appends(client, lease, tenant)
        time_holds(client, lease, names[:1], CALL_COUNT)
        time_holds(client, lease, names, 20)
        report_duration("start_catalog_watch", lambda: next(client.watch_catalog(tenant)), 3)
        for index, (is_named, op) in enumerate(
            [(False, "write"), (True, "write"), (True, "upsert")]
        ):
            tables = [f"{tenant}-{index}/{n}" for n in range(TABLES_PER_TRANSACTION)]
            client.create_collections(*tables)
            time_stream(client, f"{tenant}-{index}/stream" if is_named else None, tables, op)


if __name__ == "__main__":
    run_measurements(sys.argv[1])
