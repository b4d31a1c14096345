#!/usr/bin/env python3
"""Runs a workload on store nodes that share a few cores, and prints latencies and CPU time by thread."""

import argparse
import collections
import contextlib
import json
import subprocess
import tempfile
import time
from pathlib import Path

# A quarter of growth.toml. Each controller holds as many collections as there.
QUARTER_SETTINGS = [
    "topology.sessions=75",
    "topology.controllers=100",
    "topology.workers=500",
    "collections.tenants=1500",
    "collections.tables=22500",
    "collections.sources=15000",
    "transactions.table_writes_per_sec=20000",
    "holds.collection_fraction=0.4",
    "reads.per_sec=5000",
    "churn.worker_exits_per_sec=1.25",
    "bursts=[]",
    "timeout_secs=10",
]
WORKLOAD = Path(__file__).resolve().parents[2] / "workloads/growth.toml"


def read_threads(pid):
    """Returns the nanoseconds on a CPU, the time slices and the write calls of each thread name."""
    totals = collections.defaultdict(collections.Counter)
    for task in Path(f"/proc/{pid}/task").glob("*"):
        with contextlib.suppress(OSError):
            name = (task / "comm").read_text().strip().rstrip("0123456789-")
            run_ns, _, slice_count = map(int, (task / "schedstat").read_text().split())
            write_count = int((task / "io").read_text().split()[7])
            totals[name].update(
                run_ns=run_ns, slice_count=slice_count, write_count=write_count
            )
    return totals


def print_cpu(first, last, seconds):
    threads, node_millicores = collections.defaultdict(collections.Counter), []
    for before, after in zip(first, last, strict=True):
        differences = {name: counts - before[name] for name, counts in after.items()}
        node_millicores.append(
            sum(it["run_ns"] for it in differences.values()) / 1e6 / seconds
        )
        for name, counts in differences.items():
            threads[name].update(counts)
    scale = seconds * len(first)
    mean = sum(node_millicores) / len(first)
    print(
        f"millicores per node: mean {mean:.0f}, max {max(node_millicores):.0f}; by thread, with slices/s and writes/s:",
        end="",
    )
    for name, counts in sorted(threads.items(), key=lambda item: -item[1]["run_ns"]):
        if counts["run_ns"] / 1e6 / scale >= 1:
            print(
                f" {name} {counts['run_ns'] / 1e6 / scale:.0f} ({counts['slice_count'] / scale:.0f}, {counts['write_count'] / scale:.0f})",
                end="",
            )
    print()


def print_report(report):
    for name in ("commit_ms", "commit_to_visible_ms", "read_ms"):
        print(f"{name} {report[name]['p50']} / {report[name]['p99']}", end="; ")
    for name in (
        "table_writes_per_sec",
        "client_cpu_cores",
        "failed_operations",
        "false_expirations",
        "violations",
    ):
        print(f"{name} {round(report[name], 1)}", end="; ")
    p99s = (second["p99_ms"] for second in report["timeline"])
    print(
        "\nvisible p99 by second:",
        *("inf" if p99 is None else round(p99) for p99 in p99s),
    )


def parse_options():
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("binary")
    parser.add_argument("settings", nargs="*", help="KEY=VALUE for jovial bench --set")
    parser.add_argument("--nodes", type=int, default=12)
    parser.add_argument(
        "--node-cpus", required=True, help="a taskset list, which all nodes share"
    )
    parser.add_argument("--client-cpus", required=True)
    parser.add_argument("--port", type=int, default=3000)
    parser.add_argument("--warmup-secs", type=int, default=6)
    parser.add_argument("--duration-secs", type=int, default=30)
    parser.add_argument(
        "--idle", action="store_true", help="stop the clients after the set-up"
    )
    parser.add_argument(
        "--profile", action="store_true", help="write perf.data to the output directory"
    )
    parser.add_argument(
        "--output-dir", type=Path, help="keep the log and the report there"
    )
    return parser.parse_intermixed_args()


def main():
    options = parse_options()
    addresses = [f"127.0.0.1:{options.port + index}" for index in range(options.nodes)]
    with contextlib.ExitStack() as stack:
        directory = Path(stack.enter_context(tempfile.TemporaryDirectory()))
        marker_directory = stack.enter_context(
            tempfile.TemporaryDirectory(dir="/dev/shm")
        )
        output_directory = options.output_dir or directory
        output_directory.mkdir(exist_ok=True)
        log_path, report_path = (
            output_directory / "log",
            output_directory / "report.json",
        )
        log = stack.enter_context(log_path.open("w"))
        for arguments in (
            ["create-ca"],
            [
                "issue",
                "--role=store",
                f"--output-dir={directory}/store",
                "store",
                "--host=127.0.0.1",
            ],
            [
                "issue",
                "--role=operator",
                f"--output-dir={directory}/operator",
                "operator",
            ],
        ):
            subprocess.run(
                [options.binary, "cert", *arguments, f"--ca-dir={directory}/ca"],
                stdout=log,
                stderr=log,
                check=True,
            )

        def start_process(cpus, role, *arguments):
            command = [
                "taskset",
                "-c",
                cpus,
                options.binary,
                *arguments,
                "--store=" + ",".join(addresses),
                f"--tls-dir={directory / role}",
            ]
            process = subprocess.Popen(command, stdout=log, stderr=log)
            stack.callback(process.wait)
            stack.callback(process.kill if role == "store" else process.terminate)
            return process

        nodes = [
            start_process(
                options.node_cpus, "store", "store", f"--listen={address}", f"--zone=zone-{index % 3}", "--join=" + ",".join(addresses),
                f"--data-dir={directory}/node-{index}", f"--marker-dir={marker_directory}",
            )
            for index, address in enumerate(addresses)
        ]  # fmt: skip
        time.sleep(0.5 + 0.03 * len(nodes))
        start_process(options.client_cpus, "operator", "init").wait()
        settings = [
            *QUARTER_SETTINGS,
            f"warmup_secs={options.warmup_secs}",
            f"duration_secs={options.duration_secs}",
            *options.settings,
        ]
        arguments = [
            WORKLOAD,
            *(f"--set={it}" for it in settings),
            f"--report={report_path}",
            f"--work-dir={directory}",
        ]
        launcher = start_process(options.client_cpus, "operator", "bench", *arguments)
        while "set-up took" not in log_path.read_text():
            if launcher.poll() is not None:
                raise RuntimeError(log_path.read_text()[-2000:])
            time.sleep(0.1)
        if options.idle:
            launcher.kill()
        time.sleep(options.warmup_secs)
        first, started_at = [read_threads(node.pid) for node in nodes], time.monotonic()
        window = ["sleep", str(options.duration_secs - 1)]
        if options.profile:
            pids = ",".join(str(node.pid) for node in nodes[-12:])
            window = [
                "perf",
                "record",
                "-qNBg",
                "-e",
                "cpu-clock",
                "-F",
                "499",
                "-p",
                pids,
                "-o",
                output_directory / "perf.data",
                "--",
                *window,
            ]
        subprocess.run(window, check=True)
        print_cpu(
            first,
            [read_threads(node.pid) for node in nodes],
            time.monotonic() - started_at,
        )
        launcher.wait()
        if not options.idle:
            print_report(json.loads(report_path.read_text()))


if __name__ == "__main__":
    main()
