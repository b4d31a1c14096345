#!/usr/bin/env python3
"""Runs a workload under several protocol variants, alternately, and prints one line per run.

Without --binary, it first builds BASE_COMMIT with variants.patch. README.md lists the variants.
"""

import argparse
import collections
import json
import math
import os
import pathlib
import statistics
import subprocess
import tempfile

BASE_COMMIT = "a9c211f"
DIRECTORY = pathlib.Path(__file__).resolve().parent
REPOSITORY = DIRECTORY.parent.parent
# The counters' last seconds cover the reads after the load.
SKIPPED_SECOND_COUNT = 3


def build_binary():
    source = REPOSITORY / "target" / "protocol-variants"
    if not source.exists():
        source.mkdir(parents=True)
        archive = subprocess.check_output(
            ["git", "-C", REPOSITORY, "archive", BASE_COMMIT]
        )
        subprocess.run(["tar", "-x", "-C", source], input=archive, check=True)
        subprocess.run(
            ["patch", "-p1", "-i", DIRECTORY / "variants.patch"], cwd=source, check=True
        )
    subprocess.run(
        ["cargo", "build", "--release", "-p", "jovial"], cwd=source, check=True
    )
    return source / "target" / "release" / "jovial"


def summarize_counters(lines, second_count):
    """Returns each counter's sum per second over all nodes, and its largest sample."""
    samples = [
        (int(second), name, int(total), int(peak))
        for second, name, total, peak in map(str.split, lines)
    ]
    end = max(second for second, *_ in samples) - SKIPPED_SECOND_COUNT
    totals, peaks = collections.defaultdict(collections.Counter), collections.Counter()
    for second, name, total, peak in samples:
        if end - second_count < second <= end:
            totals[name][second] += total
            peaks[name] = max(peaks[name], peak)
    return {
        name: statistics.mean(values.values()) for name, values in totals.items()
    }, peaks


def format_run(report, rates, peaks):
    fields = [
        f"cores={report['store_cpu_cores']:.2f}",
        f"MiB={report['store_rss_bytes_max'] >> 20}",
    ]
    for name, key in [
        ("commit", "commit_ms"),
        ("visible", "commit_to_visible_ms"),
        ("read", "read_ms"),
        ("append", "append_ms"),
    ]:
        p50, p99 = (
            math.inf if report[key][rank] is None else report[key][rank]
            for rank in ["p50", "p99"]
        )
        fields.append(f"{name}={p50:.2f}/{p99:.1f}")
    fields.append(f"lag_s={report['compaction_lag_secs_p99']:.1f}")
    fields.append(
        f"entries={rates['entries']:.0f} log_kB={rates['log_bytes'] / 1000:.0f}"
    )
    fields += [
        f"{name}={rates[name]:.0f}(max {peaks[name]})"
        for name in ["hold_us", "since_us"]
        if name in rates
    ]
    if rates.get("holds"):
        fields.append(f"B/hold={rates['hold_bytes'] / rates['holds']:.1f}")
    if "overlapped_commits" in rates:
        fields.append(
            f"restamped={rates['restamped_commits'] / rates['overlapped_commits']:.0%}"
        )
    return " ".join(
        fields
        + [f"violations={report['violations']} failed={report['failed_operations']}"]
    )


def run_variant(options, variant):
    settings = ["warmup_secs=3", f"duration_secs={options.seconds}", *options.set]
    command = [
        options.binary,
        "bench",
        options.workload,
        "--json",
        *(f"--set={setting}" for setting in settings),
    ]
    with tempfile.NamedTemporaryFile("r") as counter_file:
        environment = {
            **os.environ,
            "JOVIAL_VARIANTS": variant,
            "JOVIAL_COUNTER_FILE": counter_file.name,
        }
        # A violation makes the exit code non-zero, and is reported as a figure.
        result = subprocess.run(
            command, check=False, env=environment, capture_output=True, text=True
        )
        if not result.stdout:
            raise SystemExit(
                f"the benchmark failed: variant={variant}\n{result.stderr}"
            )
        counters = summarize_counters(
            counter_file, options.seconds - SKIPPED_SECOND_COUNT
        )
    print(
        variant,
        format_run(json.loads(result.stdout.splitlines()[-1]), *counters),
        flush=True,
    )


def main():
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument(
        "variants", nargs="+", help="'default', or switches joined by '+'"
    )
    parser.add_argument("--binary", help="a jovial built with variants.patch")
    parser.add_argument("--workload", default=REPOSITORY / "workloads/speed/quiet.toml")
    parser.add_argument("--set", action="append", default=[], metavar="KEY=VALUE")
    parser.add_argument("--seconds", type=int, default=8)
    parser.add_argument("--repeats", type=int, default=3)
    options = parser.parse_args()
    options.binary = options.binary or build_binary()
    for _ in range(options.repeats):
        for variant in options.variants:
            run_variant(options, variant)


if __name__ == "__main__":
    main()
