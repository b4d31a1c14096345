#!/usr/bin/env python3
"""Runs `jovial bench` once for each named scenario, and prints one line of results for each.

Latencies are in milliseconds, as p50/p99. The scenarios with a delay have a round trip of 20 ms.
To compare `loopback` with release 0.3.0, which has no listeners, give the newer binary
`--set listens.tables=0`. The exit status is 1 if any run failed.
"""

import argparse
import json
import pathlib
import subprocess
import sys
import tempfile
from typing import Any

WORKLOAD_DIRECTORY = pathlib.Path(__file__).resolve().parents[2] / "workloads"
THREE_NODES = "topology.store_nodes=3"
FIVE_NODES = "topology.store_nodes=5"
DELAY = "network.round_trip_ms=20"
ZONES = "network.zone_count=3"
BLIND_WRITES = "transactions.read_write_fraction=0"
SCENARIO_SETTINGS = {
    "zones-3": [THREE_NODES, DELAY, ZONES, BLIND_WRITES],
    "zones-5": [FIVE_NODES, DELAY, ZONES, BLIND_WRITES],
    "flat-3": [THREE_NODES, DELAY, BLIND_WRITES],
    "flat-5": [FIVE_NODES, DELAY, BLIND_WRITES],
    "zones-3-read-write": [THREE_NODES, DELAY, ZONES],
    "zones-3-frozen": [THREE_NODES, DELAY, ZONES, BLIND_WRITES],
    "loopback": [THREE_NODES],
    "unmodified": [],
}
PAUSE_FAULT = """
[[faults]]
at_secs = 20
duration_secs = 20
action = "pause"
role = "store"
select = "busiest"
"""
LATENCY_FIELDS = {
    "commit": "commit_ms",
    "visible": "commit_to_visible_ms",
    "append": "append_ms",
    "append_with_rows": "append_with_rows_ms",
    "latest_read": "latest_range_read",
    "rows": "commit_to_rows_ms",
    "delay_error": "delay_error_ms",
    "other_zone": "other_zone_commit_ms",
    "other_zone_before": "other_zone_baseline_ms",
}


def format_milliseconds(value: float | None) -> str:
    return "inf" if value is None else f"{value:.2f}"


def format_latencies(fields: dict[str, Any]) -> list[str]:
    """Formats each of `LATENCY_FIELDS` that has samples in `fields`."""
    return [
        f"{label} {format_milliseconds(latency['p50'])}/{format_milliseconds(latency['p99'])}"
        for label, name in LATENCY_FIELDS.items()
        if (latency := fields.get(name)) and latency["count"] > 0
    ]


def format_report(report: dict[str, Any]) -> str:
    parts = format_latencies(report | report["operation_ms"])
    parts += [
        f"bystander_p99 {format_milliseconds(report['bystander_p99_ms'])}",
        f"writes/s {report['table_writes_per_sec']:.0f}",
        f"cores {report['store_cpu_cores']:.2f}+{report['client_cpu_cores']:.2f}",
        f"MiB {report['store_rss_bytes_max'] >> 20}",
        f"failed {report['failures_by_kind'] or report['failed_operations']}",
        f"expired {report['false_expirations']}",
        f"violations {report['violations']}",
    ]
    for fault in report["faults"]:
        parts += [
            f"{fault['description']}: stall {format_milliseconds(fault['longest_stall_ms'])}",
            f"return {format_milliseconds(fault['return_stall_ms'])}",
            *format_latencies(fault),
        ]
    return "; ".join(parts)


def run_scenario(
    binary: str, scenario: str, workload: pathlib.Path, settings: list[str]
) -> bool:
    """Runs `scenario`, prints its results, and returns whether the benchmark succeeded."""
    with tempfile.TemporaryDirectory() as directory:
        workload_copy = pathlib.Path(directory, workload.name)
        fault = PAUSE_FAULT if scenario.endswith("-frozen") else ""
        workload_copy.write_text(workload.read_text() + fault)
        command = [binary, "bench", str(workload_copy), "--json"]
        for setting in SCENARIO_SETTINGS[scenario] + settings:
            command += ["--set", setting]
        result = subprocess.run(command, capture_output=True, text=True, check=False)
    label = f"{workload.stem} {scenario}"
    if result.stdout.strip():
        print(f"{label}: {format_report(json.loads(result.stdout))}", flush=True)
    if result.returncode != 0:
        print(f"{label}: exit {result.returncode}: {result.stderr[-400:]}", flush=True)
    return result.returncode == 0


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("binary", help="the path of the jovial executable")
    parser.add_argument("scenarios", nargs="+", choices=SCENARIO_SETTINGS)
    parser.add_argument(
        "--workload", type=pathlib.Path, default=WORKLOAD_DIRECTORY / "brief.toml"
    )
    parser.add_argument("--set", action="append", default=[], metavar="KEY=VALUE")
    arguments = parser.parse_args()
    successes = [
        run_scenario(arguments.binary, scenario, arguments.workload, arguments.set)
        for scenario in arguments.scenarios
    ]
    sys.exit(0 if all(successes) else 1)


if __name__ == "__main__":
    main()
