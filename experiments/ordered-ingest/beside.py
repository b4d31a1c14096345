#!/usr/bin/env python3
"""Runs shell commands against the store of a running `jovial bench`, over a session's delayed links.

Usage: beside.py JOVIAL WORKLOAD DURATION_SECS ROUND_TRIP_MS COMMAND...

The commands run one after another, after the warm-up. Then it prints the workload's own figures.
"""

import contextlib
import json
import os
import subprocess
import sys
import tempfile
import time
from pathlib import Path

VARIABLES = {
    "--store": "JOVIAL_STORE",
    "--address-map": "JOVIAL_ADDRESS_MAP",
    "--tls-dir": "JOVIAL_TLS_DIR",
}
WARMUP_SECS = 10


def find_client_arguments(parent_id: int) -> list[str] | None:
    for children in Path(f"/proc/{parent_id}/task").glob("*/children"):
        with contextlib.suppress(OSError):
            for child_id in children.read_text().split():
                arguments = Path(f"/proc/{child_id}/cmdline").read_text().split("\0")
                if arguments[1:3] == ["bench", "process"]:
                    return arguments
    return None


jovial, workload, duration_secs, round_trip_ms, *commands = sys.argv[1:]
settings = [
    f"duration_secs={duration_secs}",
    f"warmup_secs={WARMUP_SECS}",
    f"network.round_trip_ms={round_trip_ms}",
    "topology.store_nodes=3",
]
with tempfile.NamedTemporaryFile() as report_file:
    argv = [jovial, "bench", workload, f"--report={report_file.name}"]
    argv += [f"--set={setting}" for setting in settings]
    bench = subprocess.Popen(argv, stdout=subprocess.DEVNULL)
    while not (arguments := find_client_arguments(bench.pid)):
        assert bench.poll() is None, "the benchmark has ended"
        time.sleep(0.2)
    environment = dict(os.environ)
    for option, variable in VARIABLES.items():
        values = [
            it.partition("=")[2] for it in arguments if it.startswith(f"{option}=")
        ]
        environment.update({variable: ",".join(values)} if values else {})
    load_deadline = time.monotonic() + WARMUP_SECS + float(duration_secs)
    time.sleep(WARMUP_SECS + 5)
    for command in commands:
        print(f"$ {command}", flush=True)
        subprocess.run(command, shell=True, env=environment, check=False)
        if (overrun_secs := time.monotonic() - load_deadline) > 0:
            print(f"the command ended up to {overrun_secs:.0f} s after the workload")
    bench.wait()
    report = json.loads(Path(report_file.name).read_text())
    fields = [
        "commit_to_visible_ms",
        "worst_window_p99_ms",
        "failed_operations",
        "violations",
    ]
    print({field: report[field] for field in fields})
