#!/usr/bin/env python3
"""Measures three TLS nodes under overload, beside a heavy tenant, and in reconnections.

    measure.py JOVIAL SCENARIO... [--store-cpus LIST] [--client-cpus LIST] [--peak RATE]

Each scenario has a new store. `twice` and `ten-times` need `--peak`, in table writes a second,
and are meant for one store CPU, like `starved`. The others need about 6, and 12 for the clients.
`failover` runs at 70% of `--peak`. `starved-node` confines one node to `--starved-cpu`.
"""

from __future__ import annotations

import argparse
import contextlib
import json
import math
import statistics
import subprocess
import tempfile
import time
from collections.abc import Callable
from pathlib import Path
from typing import Any

Report = dict[str, Any]

HEAVY_SECS = 20
HEAVY_TENANT = f"""
warmup_secs = 0
duration_secs = {HEAVY_SECS}
timeout_secs = 4
retry_overloaded = false
topology = {{ sessions = 4, controllers = 1, workers = 1 }}
listens = {{ tables = 0 }}
"""
# It offers 420 MB/s, in commits of 256 KiB.
BULK_LOAD = """
collections = { tenants = 1, tables = 48, sources = 1 }
reads = { per_sec = 0 }
[transactions]
table_writes_per_sec = 3200
tables_per_transaction = [2, 2]
rows_per_write = [16, 16]
row_bytes = [8192, 8192]
retraction_fraction = 0.0
read_write_fraction = 0.0
"""
BULK_WRITE_BYTES = 16 * 8192
# It offers 200 scans of 8 MB a second.
SCANS = """
collections = { tenants = 1, tables = 8, sources = 1, preload_rows_per_table = 50000 }
transactions = { table_writes_per_sec = 10 }
reads = { per_sec = 200, full_scan_fraction = 1.0, historical_fraction = 0.0, tables_per_read = [1, 1] }
"""


class Store:
    def __init__(
        self, options: argparse.Namespace, stack: contextlib.ExitStack, node_count: int
    ) -> None:
        self.options, self.stack = options, stack
        self.directory, markers = (
            Path(stack.enter_context(tempfile.TemporaryDirectory(dir=parent)))
            for parent in (options.work_dir, "/dev/shm")
        )
        ports = range(options.base_port, options.base_port + node_count)
        self.addresses = [f"127.0.0.1:{port}" for port in ports]
        self.seeds, self.markers = ",".join(self.addresses), markers
        self.client_arguments = ["--store", self.seeds, "--tls-dir", "operator"]
        self.run_command("cert", "create-ca", "--ca-dir", "ca")
        for role in ("store", "operator"):
            arguments = ["--role", role, "--ca-dir", "ca", "--output-dir", role]
            self.run_command("cert", "issue", role, *arguments)
        self.nodes = [self.start_node(index) for index in range(node_count)]
        time.sleep(1)
        self.run_command("init", *self.client_arguments)
        for address in self.addresses:
            self.run_command("ready", address, *self.client_arguments)

    def start_node(self, index: int) -> subprocess.Popen[bytes]:
        return self.start_process(
            self.options.store_cpus,
            *("store", "--listen", self.addresses[index], "--join", self.seeds),
            *("--tls-dir", "store", "--zone", f"zone-{index % 3}"),
            *("--data-dir", f"node-{index}", "--marker-dir", str(self.markers)),
            *self.options.store_argument,
        )

    def start_process(self, cpus: str, *arguments: str) -> subprocess.Popen[bytes]:
        with (self.directory / f"{arguments[0]}.log").open("a") as log_file:
            command = ["taskset", "-c", cpus, self.options.binary, *arguments]
            process = subprocess.Popen(
                command, cwd=self.directory, stdout=log_file, stderr=log_file
            )
        self.stack.callback(process.wait)
        self.stack.callback(process.terminate)
        return process

    def run_command(self, *arguments: str) -> None:
        if self.start_process(self.options.client_cpus, *arguments).wait() != 0:
            raise RuntimeError(self.read_log(arguments[0]))

    def read_log(self, command: str) -> str:
        return (self.directory / f"{command}.log").read_text()

    def start_benchmark(self, name: str, workload: str) -> Callable[[], Report]:
        """Returns at the start of the warm-up. The result waits for the report."""
        (self.directory / f"{name}.toml").write_text(f'name = "{name}"\n{workload}')
        (self.directory / "bench.log").write_text("")
        process = self.start_process(
            self.options.client_cpus,
            *("bench", f"{name}.toml", "--report", f"{name}.json", "--work-dir", "."),
            *self.client_arguments,
        )
        while "set-up took" not in self.read_log("bench") and process.poll() is None:
            time.sleep(0.1)

        def wait_for_report() -> Report:
            if process.wait() != 0:
                raise RuntimeError(self.read_log("bench")[-2000:])
            report: Report = json.loads((self.directory / f"{name}.json").read_text())
            return report

        return wait_for_report

    def get_peak_memory_mib(self) -> int:
        texts = (Path(f"/proc/{node.pid}/status").read_text() for node in self.nodes)
        return max(int(text.split("VmHWM:")[1].split()[0]) for text in texts) >> 10


def list_values(report: Report, key: str) -> list[float]:
    return [
        math.inf if entry[key] is None else entry[key] for entry in report["timeline"]
    ]


def describe_outcome(report: Report) -> str:
    return (
        f"failures={report['failures_by_kind']} violations={report['violations']} "
        f"false_expirations={report['false_expirations']}"
    )


def measure_burst(
    store: Store, multiplier: float, burst_secs: int, later_secs: int
) -> str:
    """Multiplies 60% of the peak, in the workload of 90 processes that has no scans."""
    peak = store.options.peak
    workload = f"""
warmup_secs = 3
duration_secs = {6 + burst_secs + later_secs}
topology = {{ sessions = 30, controllers = 10, workers = 50 }}
collections = {{ sources = 2000 }}
transactions = {{ table_writes_per_sec = {0.6 * peak:.1f} }}
reads = {{ per_sec = {0.15 * peak:.1f}, full_scan_fraction = 0.0 }}
listens = {{ tables = 10 }}
bursts = [{{ at_secs = 6, duration_secs = {burst_secs}, rate_multiplier = {multiplier:.4f} }}]
"""
    wait_for_report = store.start_benchmark("burst", workload)
    time.sleep(3 + 6 + burst_secs - 3)
    store.start_process(
        store.options.client_cpus, "status", *store.client_arguments
    ).wait()
    report = wait_for_report()
    shares = [
        it / peak for it in list_values(report, "table_writes_per_sec")[6:][:burst_secs]
    ]
    lowest = min(
        statistics.fmean(shares[start : start + 5]) for start in range(burst_secs - 4)
    )
    p99s_ms = list_values(report, "commit_p99_ms")
    baseline_ms = statistics.median(p99s_ms[:5])
    is_normal = [
        it <= max(3 * baseline_ms, baseline_ms + 100)
        for it in p99s_ms[6 + burst_secs :]
    ]
    starts = (
        start for start in range(later_secs - 2) if all(is_normal[start : start + 3])
    )
    return (
        f"goodput_share={statistics.fmean(shares):.2f} lowest_in_5_secs={lowest:.2f} "
        f"recovery_secs={next(starts, math.inf)} "
        f"saturated_node_count={store.read_log('status').count('is saturated')} "
        f"{describe_outcome(report)}"
    )


def measure_isolation(store: Store, heavy_workload: str) -> str:
    """Runs `brief.toml`, and takes the seconds in which the heavy tenant ran too."""
    workload = (
        f"warmup_secs = 3\nduration_secs = {HEAVY_SECS + 14}\n{store.options.others}"
    )
    wait_for_others = store.start_benchmark("others", workload)
    started_at = time.monotonic() + 3
    time.sleep(8)
    wait_for_heavy = store.start_benchmark("heavy", HEAVY_TENANT + heavy_workload)
    first_second = int(time.monotonic() - started_at)
    others, heavy = wait_for_others(), wait_for_heavy()
    p99s_ms = list_values(others, "commit_p99_ms")
    loaded_p99s_ms = p99s_ms[first_second:][: HEAVY_SECS + 1]
    scan_count = heavy["read_ms"]["count"] - heavy["failed_operations"]
    rate = (
        f"bulk_mb_per_sec={heavy['table_writes_per_sec'] * BULK_WRITE_BYTES / 1e6:.0f}"
        if heavy_workload == BULK_LOAD
        else f"scans_per_sec={scan_count / HEAVY_SECS:.0f}"
    )
    return (
        f"p99_ms of a second: before={statistics.median(p99s_ms[:5]):.0f} "
        f"median={statistics.median(loaded_p99s_ms):.0f} worst={max(loaded_p99s_ms):.0f}; "
        f"whole_run_p99_ms={others['commit_ms']['p99']} {rate} {describe_outcome(others)}"
    )


def measure_starvation(store: Store) -> str:
    report = store.start_benchmark("brief", "warmup_secs = 5\nduration_secs = 30")()
    rates = list_values(report, "table_writes_per_sec")
    return (
        f"writes_per_sec: lowest={min(rates)} mean={statistics.fmean(rates):.0f}; "
        f"{describe_outcome(report)}"
    )


def describe_seconds(report: Report, **ranges: slice) -> str:
    """Returns the worst p99 of the seconds in each of `ranges`."""
    parts = (
        f"{label}: "
        + " ".join(
            f"{name}={max(list_values(report, key)[seconds]):.0f}"
            for name, seconds in ranges.items()
        )
        for label, key in (("commit", "commit_p99_ms"), ("visible", "p99_ms"))
    )
    return f"worst p99_ms of a second, {'; '.join(parts)}; {describe_outcome(report)}"


def start_fault_run(store: Store, duration_secs: int) -> Callable[[], Report]:
    """Starts `brief.toml`, and returns 4 s after its warm-up."""
    workload = f"warmup_secs = 8\nduration_secs = {duration_secs}\n"
    wait_for_report = store.start_benchmark("brief", workload + store.options.others)
    time.sleep(12.2)
    return wait_for_report


def measure_starved_node(store: Store) -> str:
    """Runs 20 busy loops on the only CPU of one node for 6 s."""
    cpu = store.options.starved_cpu
    command = ["taskset", "-acp", cpu, str(store.nodes[0].pid)]
    subprocess.run(command, capture_output=True, check=True)
    wait_for_report = start_fault_run(store, 16)
    command = ["timeout", "6", "taskset", "-c", cpu, "sh", "-c", "while :; do :; done"]
    for loop in [subprocess.Popen(command) for _ in range(20)]:
        loop.wait()
    return describe_seconds(
        wait_for_report(),
        before=slice(3),
        onset=slice(3, 6),
        later=slice(6, 10),
        after=slice(10, None),
    )


def measure_zone_return(store: Store) -> str:
    """Kills the nodes of one zone, and restarts them 5 s later."""
    wait_for_report = start_fault_run(store, 24)
    indexes = range(0, len(store.nodes), 3)
    for index in indexes:
        store.nodes[index].kill()
    time.sleep(5)
    for index in indexes:
        store.nodes[index] = store.start_node(index)
    return describe_seconds(
        wait_for_report(), before=slice(3), killed=slice(3, 8), back=slice(8, None)
    )


def measure_failover(options: argparse.Namespace, settings: str) -> str:
    """Kills the busiest node, and later freezes the busiest."""
    faults = ", ".join(
        f'{{ at_secs = {at_secs}, duration_secs = 3, action = "{action}", '
        'role = "store", select = "busiest" }'
        for at_secs, action in ((2, "kill"), (18, "pause"))
    )
    workload = f"warmup_secs = 8\nduration_secs = 27\nfaults = [{faults}]\n{settings}"
    report = run_own_store(options, workload)
    stalls = (
        f"{fault['action']}={fault['longest_stall_ms']} return={fault['return_stall_ms']}"
        for fault in report["faults"]
    )
    return f"longest commit, ms: {' '.join(stalls)}; {describe_outcome(report)}"


def measure_reconnection(
    options: argparse.Namespace, fault: str, duration_secs: int
) -> str:
    report = run_own_store(
        options,
        f"warmup_secs = 3\nduration_secs = {duration_secs + 12}\n{options.others}\n"
        f'faults = [{{ at_secs = 3, duration_secs = {duration_secs}, select = "all", {fault} }}]',
    )
    return (
        f"time_to_current_secs={report['faults'][0]['time_to_current_secs']} "
        f"violations={report['violations']} false_expirations={report['false_expirations']}"
    )


def run_own_store(options: argparse.Namespace, workload: str) -> Report:
    """Runs `workload` on a store of the benchmark's own, which alone it can fault."""
    with tempfile.TemporaryDirectory(dir=options.work_dir) as directory:
        Path(directory, "workload.toml").write_text(f'name = "faults"\n{workload}')
        command = [
            "taskset",
            "-c",
            f"{options.store_cpus},{options.client_cpus}",
            options.binary,
        ]
        command += [
            "bench",
            "workload.toml",
            "--report",
            "report.json",
            "--work-dir",
            ".",
        ]
        command += ["--set=topology.tls=true", "--set=topology.store_nodes=3"]
        subprocess.run(command, cwd=directory, capture_output=True, check=True)
        report: Report = json.loads(Path(directory, "report.json").read_text())
    return report


STORE_SCENARIOS: dict[str, Callable[[Store], str]] = {
    "twice": lambda store: measure_burst(store, 2 / 0.6, 60, 4),
    "ten-times": lambda store: measure_burst(store, 10, 10, 56),
    "bulk": lambda store: measure_isolation(store, BULK_LOAD),
    "scans": lambda store: measure_isolation(store, SCANS),
    "starved": measure_starvation,
    "starved-node": measure_starved_node,
    "zone": measure_zone_return,
}
CUT = 'action = "partition", role = "client"'
FAULTS: dict[str, Callable[[argparse.Namespace], str]] = {
    "cut-5": lambda options: measure_reconnection(options, CUT, 5),
    "cut-40": lambda options: measure_reconnection(options, CUT, 40),
    "restart": lambda options: measure_reconnection(
        options, 'action = "kill", role = "store"', 2
    ),
    "failover": lambda options: measure_failover(
        options, f"transactions.table_writes_per_sec = {0.7 * options.peak:.0f}"
    ),
    "failover-zones": lambda options: measure_failover(
        options, "network = { round_trip_ms = 20, zone_count = 3 }"
    ),
}


def main() -> None:
    parser = argparse.ArgumentParser(
        description=__doc__, formatter_class=argparse.RawDescriptionHelpFormatter
    )
    parser.add_argument("binary", type=lambda path: str(Path(path).absolute()))
    parser.add_argument("scenarios", nargs="+", choices=[*STORE_SCENARIOS, *FAULTS])
    parser.add_argument("--store-cpus", default="0")
    parser.add_argument("--client-cpus", default="1-7")
    parser.add_argument("--starved-cpu", default="0")
    parser.add_argument("--base-port", type=int, default=21000)
    parser.add_argument("--peak", type=float, default=math.nan)
    parser.add_argument(
        "--others", default="", help="TOML that replaces keys of brief.toml"
    )
    parser.add_argument("--store-argument", action="append", default=[])
    parser.add_argument("--work-dir", help="parent of the nodes' data, on a real disk")
    options = parser.parse_args()
    for name in options.scenarios:
        if name in FAULTS:
            print(f"{name}: {FAULTS[name](options)}", flush=True)
            continue
        with contextlib.ExitStack() as stack:
            store = Store(options, stack, 18 if name == "zone" else 3)
            result = STORE_SCENARIOS[name](store)
            print(
                f"{name}: {result} peak_mib={store.get_peak_memory_mib()}", flush=True
            )


if __name__ == "__main__":
    main()
