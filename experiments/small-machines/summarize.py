#!/usr/bin/env python3
"""Prints what `measure.py` wrote for one run: the machines' load in each period, and their profiles.

summarize.py DIRECTORY [INDEX...]

The tables have the median, the 90th percentile and the highest of the machines, and a column for each INDEX.
"""

import collections
import gzip
import json
import math
import re
import sys
from pathlib import Path

# A sample belongs to the first term whose pattern occurs in its thread or its frames.
RULES = [
    (None, r"^swapper\t(?!.*softirq)"),
    ("measuring: perf, trace, this script", r"^(perf|python|stderr)|tracing_|hops::"),
    ("sending: tunnel", r"^mesh"),
    ("disk: kernel threads", r"^(jbd2|loop|kcryptd|dmcrypt)|^kworker.*(blk_|loop_|dm_|ext4|writeback|bio_)"),
    ("disk: interrupts", r"blk_done_softirq|blk_mq_complete|virtblk_done"),
    ("sending: kernel threads and interrupts", r"^(swapper|ksoftirqd|kworker)"),
    ("disk: log writes and syncs", r"^log"),
    ("disk: flush and merge", r"^storage"),
    ("computing: control plane", r"^control"),
    ("computing: heap growth", r"^(prefault|memory)"),
    ("computing: scans", r"^scan"),
    ("sending: frames", r"k:.*(writev|sendto|sendmsg).*send_due_frames"),
    ("sending: writes to peers", r"k:.*(writev|sendto|sendmsg).*(write_peers|flush_link|PeerLinks)"),
    ("sending: other writes", r"k:.*(writev|sendto|sendmsg)"),
    ("sending: socket reads", r"k:.*(recvfrom|recvmsg)"),
    ("computing: wake-ups", r"k:.*(epoll_|futex|nanosleep|exit_to_user_mode)"),
    ("computing: page faults", r"k:.*page_fault"),
    ("computing: TLS", r"rustls|ring_core|ring::|aes_gcm"),
    ("computing: client library", r"jovial_client"),
    ("computing: generator", r"jovial_(bench|check)"),
    ("computing: reads", r"^read\t|serve_reads|pin_read|read_page|ReadPool|data::reads|ReadPage|storage::read"),
    ("computing: frame building", r"Publisher::poll|build_frame|enqueue_frame.*send_due_frames"),
    ("computing: mirroring", r"send_due_frames|frontier::|mirroring"),
    ("computing: holds and sinces", r"advance_sinces|CompactionRounds|holds::|downgrade|compaction::"),
    ("computing: memtable", r"^apply|StorageQueue|Engine::execute"),
    ("computing: apply", r"apply_entry|handle_effect|answer_entry"),
    ("computing: message codec", r"take_buffered|encode_frame|FrameSender::enqueue|decode_payload|postcard"),
    ("computing: admission and routing", r"gateway::|routing::|data::(requests|forwarding|credits)|handle_frame"),
    ("computing: Raft", r"replica::"),
    ("computing: timeline", r"timeline::"),
    ("computing: leaders and event loop", r"^(data|output|link|client|front)"),
    ("computing: other threads", r""),
]  # fmt: skip
RULES = [(name, re.compile(pattern)) for name, pattern in RULES]


def describe_report(report):
    def describe_latency(name):
        values = (report[f"{name}_ms"][key] for key in ("p50", "p99", "p999"))
        return f"{name}=" + "/".join(f"{value or math.inf:.1f}" for value in values)

    names = "commit_to_visible", "commit", "read", "append", "append_with_rows"
    latencies = (describe_latency(name) for name in names if report.get(f"{name}_ms"))
    keys = "table_writes_per_sec failed_operations false_expirations violations clock_error_ms"
    totals = (f"{key}={report[key]:.0f}" for key in keys.split())
    seconds = (
        f"{entry['table_writes_per_sec'] // 1000}k:{entry['p99_ms'] or math.inf:.0f}"
        for entry in report["timeline"]
    )
    return " ".join([*latencies, *totals, "\n   ", *seconds])


def compute_rates(period):
    """Returns millicores, counts per second, and mean latencies in milliseconds."""
    rates = {}
    for key, value in period.items():
        kind, _, name = key.partition(".")
        if kind in ("cpu", "running", "runnable"):
            rates[key] = 1000 * value / period["secs"]
        elif kind in ("tcp", "net", "count"):
            rates[key] = value / period["secs"] / (1000 if "bytes" in name else 1)
        elif kind == "sum" and period[f"count.{name}"]:
            rates[f"mean_ms.{name}"] = 1000 * value / period[f"count.{name}"]
        elif kind == "round_trip":
            rates[key] = value
    return rates


def read_profile(path):
    """Returns the millicores of each term and of each kind of term, by period."""
    terms = collections.defaultdict(collections.Counter)
    with gzip.open(path, "rt") as lines:
        for millicores, period, stack in (line.split("\t", 2) for line in lines):
            if term := next(name for name, pattern in RULES if pattern.search(stack)):
                for key in term, term.split(":")[0], "all samples":
                    terms[int(period)][key] += float(millicores)
    return terms


def print_table(title, machines, listed_indexes):
    listed_indexes = [index for index in listed_indexes if index in machines]
    columns = ["median", "90%", "highest", "at", *listed_indexes]
    print(f"\n{title:42}", *(f"{column:>8}" for column in columns))
    for key in sorted({key for figures in machines.values() for key in figures}):
        values = sorted((it.get(key, 0), index) for index, it in machines.items())
        row = [values[len(values) * percent // 100][0] for percent in (50, 90)]
        row += [*values[-1], *(machines[it].get(key, 0) for it in listed_indexes)]
        if values[-1][0] >= 1:
            print(
                f"{key:42}", *(f"{it:8.{int(it % 1 > 0 and it < 20)}f}" for it in row)
            )


def main():
    directory, listed_indexes = Path(sys.argv[1]), [int(it) for it in sys.argv[2:]]
    tables = collections.defaultdict(dict)
    for path in directory.glob("machine-*.json"):
        machine, index = json.loads(path.read_text()), int(path.stem.split("-")[1])
        profile_path = path.with_suffix(".gz")
        profile = read_profile(profile_path) if profile_path.exists() else {}
        for number, period in enumerate(machine["periods"]):
            role = "store" if machine["is_store"] else "client"
            figures = compute_rates(period) | profile.get(number, {})
            figures["clock error, us"] = 1000 * abs(machine["clock_offset_ms"])
            tables[f"{role} machines, period {number}"][index] = figures
    for title, machines in sorted(tables.items(), reverse=True):
        print_table(title, machines, listed_indexes)
    if (path := directory / "report.json").exists():
        print("\n" + describe_report(json.loads(path.read_text())))


if __name__ == "__main__":
    main()
