#!/usr/bin/env python3
"""Runs one benchmark with TLS, and prints where the time went.

Usage: measure.py JOVIAL WORKLOAD TABLE_WRITES_PER_SEC [KEY=VALUE...]

Prints the CPU of each store thread in percent of a core, for each node; the machine's idle cores and
disk writes; the report's main figures; and the commit-to-visible p99 of each second.
"""

import collections
import json
import os
import pathlib
import re
import subprocess
import sys
import tempfile
import time


def read_thread_ticks(binary):
    """Returns the CPU ticks of the store processes of `binary`, by (thread name, pid, thread id)."""
    ticks = {}
    for process in pathlib.Path("/proc").glob("[0-9]*"):
        try:
            if (process / "cmdline").read_text().split("\0")[:2] != [binary, "store"]:
                continue
            for thread in (process / "task").iterdir():
                name, fields = (
                    (thread / "stat").read_text().split("(", 1)[1].rsplit(")", 1)
                )
                ticks[name, process.name, thread.name] = sum(
                    map(int, fields.split()[11:13])
                )
        except OSError:
            continue
    return ticks


def read_machine_counters():
    """Returns the time, the idle CPU seconds and the MiB written to disk."""
    idle_ticks = sum(map(int, pathlib.Path("/proc/stat").read_text().split()[4:6]))
    counters = dict(
        line.split() for line in pathlib.Path("/proc/vmstat").read_text().splitlines()
    )
    return time.monotonic(), idle_ticks / 100, int(counters["pgpgout"]) / 1024


def print_usage(first, last):
    elapsed_secs, idle_secs, written_mib = (
        end - start for start, end in zip(first[1], last[1])
    )
    usage = collections.defaultdict(collections.Counter)
    for key, ticks in last[0].items():
        usage[key[0]][key[1]] += (ticks - first[0].get(key, 0)) / elapsed_secs
    busy = [
        (name, nodes)
        for name, nodes in sorted(usage.items())
        if sum(nodes.values()) > 6
    ]
    print(
        "; ".join(
            f"{name} {'/'.join(f'{it:.0f}' for it in nodes.values())}"
            for name, nodes in busy
        )
    )
    print(
        f"idle cores {idle_secs / elapsed_secs:.1f}; disk {written_mib / elapsed_secs:.0f} MiB/s"
    )


def format_latency(latency):
    return "/".join(
        "inf" if latency[key] is None else f"{latency[key]:.0f}"
        for key in ("p50", "p99", "max")
    )


def print_report(report):
    print(
        f"acknowledged {report['table_writes_per_sec']:.0f}/s; visible {format_latency(report['commit_to_visible_ms'])};"
        f" commit {format_latency(report['commit_ms'])}; read {format_latency(report['read_ms'])};"
        f" cores {report['store_cpu_cores']:.1f}+{report['client_cpu_cores']:.1f};"
        f" RSS {report['store_rss_bytes_max'] >> 20} MiB; failures {report['failures_by_kind']};"
        f" violations {report['violations']}"
    )
    print(
        "p99:",
        *(
            "inf" if it["p99_ms"] is None else round(it["p99_ms"])
            for it in report["timeline"]
        ),
    )
    for fault in report["faults"]:
        print(
            f"{fault['action']}: stall {fault['longest_stall_ms']}, on return {fault['return_stall_ms']}"
        )


def print_failures(output_directory):
    """Prints the most frequent logged failures, snapshots and dropped archives."""
    counts = collections.Counter()
    for log in pathlib.Path(output_directory, "logs").glob("*"):
        for message in re.findall(
            r"(?:operation failed|sent a snapshot|dropped the log).*", log.read_text()
        ):
            counts[re.sub(r"\d+|operation failed ", "", message)[:140]] += 1
    for message, count in counts.most_common(3):
        print(count, message)


def run_benchmark(output_directory, binary, workload, rate, *settings):
    binary = os.path.realpath(binary)
    command = [binary, "bench", workload, "--json"]
    for setting in [
        "topology.tls=true",
        f"transactions.table_writes_per_sec={rate}",
        *settings,
    ]:
        command += ["--set", setting]
    samples, errors = [], []
    command += ["--output-dir", output_directory]
    with subprocess.Popen(
        command, stdout=subprocess.PIPE, stderr=subprocess.STDOUT, text=True
    ) as bench:
        for line in bench.stdout:
            if "running:" in line:
                samples.append((read_thread_ticks(binary), read_machine_counters()))
            elif line.startswith("{") and "timeline" in line:
                print_usage(samples[len(samples) // 2], samples[-1])
                print_report(json.loads(line))
            else:
                errors.append(line)
    print_failures(output_directory)
    if bench.returncode != 0:
        sys.exit("".join(errors[-5:]))


if __name__ == "__main__":
    with tempfile.TemporaryDirectory() as directory:
        run_benchmark(f"{directory}/output", *sys.argv[1:])
