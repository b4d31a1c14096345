#!/usr/bin/env python3
"""Times `jovial commit` on a file of five-table transactions, and checks the result.

Usage: commit_rate.py JOVIAL LINE_COUNT [COMMIT_OPTION...], with the store in JOVIAL_STORE.
"""

import itertools
import json
import os
import subprocess
import sys
import tempfile
import time

jovial, line_count, options = sys.argv[1], int(sys.argv[2]), sys.argv[3:]
tables = [f"rate{os.getpid()}/t{index}" for index in range(5)]


def run_command(*arguments: str) -> list[bytes]:
    return subprocess.check_output([jovial, "--json", *arguments]).splitlines()


run_command("collection", "create", *tables)
keys = [os.urandom(8).hex() for _ in range(line_count)]
with tempfile.NamedTemporaryFile("w") as file:
    for key in keys:
        writes = [
            {"table": table, "key": key, "value": os.urandom(32).hex()}
            for table in tables
        ]
        print(json.dumps({"writes": writes}), file=file)
    file.flush()
    started_at = time.monotonic()
    lines = run_command("commit", file.name, *options)
    elapsed_secs = time.monotonic() - started_at
timestamps = [json.loads(line)["timestamp"] for line in lines]
assert len(timestamps) == line_count
assert all(earlier < later for earlier, later in itertools.pairwise(timestamps))
rows = json.loads(run_command("read", tables[-1])[0])["rows"]
assert [(row["key"], row["count"]) for row in rows] == [
    (key, 1) for key in sorted(keys)
]
run_command("collection", "drop", *tables)
print(f"{line_count / elapsed_secs:.0f} transactions/s")
