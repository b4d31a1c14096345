#!/usr/bin/env python3
"""Runs a workload on separate machines, once for each variant, each on a new store with mutual TLS.

Run `prepare.sh`, copy its directory to every machine, and start this script from it on all of
them at once, with the same arguments but for --index. The first --store-count hosts run a store node each,
and the others the clients. Each machine prints its own load, and the last also the benchmark's figures.

A variant is one argument: the name of a binary in the directory, and then any of `NAME=value` for the
environment, `workload.key=value` for `jovial bench --set`, and `--option=value` for `jovial store`.

    measure.py --index 0 --hosts a,b,c,d,e,f --data-dir /data --output-dir out --repeat 3 old new
"""

import argparse
import collections
import contextlib
import json
import math
import os
import socket
import subprocess
import tempfile
import time
from pathlib import Path

from machine_load import RoundTripProbe, describe_load, sample_counters

DIRECTORY = Path(__file__).resolve().parent
STORE_PORT, HTTP_PORT, MERGE_PORT, BARRIER_PORT, PROBE_PORT = (
    7400,
    7401,
    7500,
    7501,
    7502,
)

Variant = collections.namedtuple("Variant", "binary environment settings store_options")


def parse_variant(text):
    binary, *words = text.split()
    variables = dict(word.split("=", 1) for word in words if word[0].isupper())
    settings = [word for word in words if word[0].islower()]
    store_options = [word for word in words if word.startswith("--")]
    return Variant(DIRECTORY / binary, os.environ | variables, settings, store_options)


class Barrier:
    """Keeps the machines in step. The last host listens."""

    def __init__(self, hosts, index):
        self.is_listener = index == len(hosts) - 1
        if self.is_listener:
            with socket.create_server(("", BARRIER_PORT)) as listener:
                self.sockets = [listener.accept()[0] for _ in hosts[1:]]
            return
        while True:
            with contextlib.suppress(ConnectionRefusedError):
                self.sockets = [socket.create_connection((hosts[-1], BARRIER_PORT))]
                return
            time.sleep(0.1)

    def wait_for_all(self):
        """Returns the same Unix time, in seconds, on every machine."""
        if not self.is_listener:
            self.sockets[0].sendall(b".")
            return int(self.sockets[0].recv(64))
        if not all(peer.recv(1) for peer in self.sockets):
            raise ConnectionError("another machine's script has ended")
        now = round(time.time())
        for peer in self.sockets:
            peer.sendall(str(now).encode())
        return now


class Run(contextlib.ExitStack):
    """One machine's part in the run of one variant. Leaving it ends the processes that it started."""

    def __init__(self, options, variant, number):
        super().__init__()
        self.options, self.variant = options, variant
        self.report_path = options.output_dir / f"{number}.json"
        self.log = self.enter_context((options.output_dir / f"{number}.log").open("w"))
        self.work_directory = Path(
            self.enter_context(tempfile.TemporaryDirectory(dir=options.data_dir))
        )
        self.marker_directory = self.enter_context(
            tempfile.TemporaryDirectory(dir="/dev/shm")
        )
        self.addresses = [
            f"{host}:{STORE_PORT}" for host in options.hosts[: options.store_count]
        ]

    def start_process(self, role, *arguments):
        command = [self.variant.binary, *arguments, f"--tls-dir={DIRECTORY}/tls/{role}"]
        command.append("--store=" + ",".join(self.addresses))
        process = subprocess.Popen(
            command, env=self.variant.environment, stdout=self.log, stderr=self.log
        )
        self.callback(process.wait)
        self.callback(process.kill if arguments[0] == "store" else process.terminate)
        return process

    def start_store(self):
        return self.start_process(
            "store", "store", f"--listen=0.0.0.0:{STORE_PORT}", f"--http=127.0.0.1:{HTTP_PORT}",
            f"--advertise={self.addresses[self.options.index]}", "--join=" + ",".join(self.addresses),
            f"--data-dir={self.work_directory}/store", f"--marker-dir={self.marker_directory}",
            f"--zone=zone-{self.options.index % self.options.zone_count}", *self.variant.store_options,
        )  # fmt: skip

    def start_clients(self, start_time):
        options = self.options
        settings = [f"warmup_secs={options.warmup_secs}"]
        settings += [f"duration_secs={options.duration_secs}", *self.variant.settings]
        part = f"{options.index - options.store_count + 1}/{len(options.hosts) - options.store_count}"
        return self.start_process(
            "operator", "bench", options.workload, *(f"--set={setting}" for setting in settings),
            f"--part={part}", f"--start-at={start_time}", f"--relay-tls-dir={DIRECTORY}/tls/relay",
            f"--output-dir={self.work_directory}/part", f"--send-to={options.hosts[-1]}:{MERGE_PORT}",
        )  # fmt: skip

    def start_collector(self):
        return self.start_process(
            "store",
            "bench",
            "merge",
            f"--listen=0.0.0.0:{MERGE_PORT}",
            f"--report={self.report_path}",
        )


def describe_report(report):
    def describe_latency(name):
        values = (report[f"{name}_ms"][key] for key in ("p50", "p99", "p999"))
        return f"{name}=" + "/".join(
            "inf" if value is None else f"{value:.1f}" for value in values
        )

    names = ("commit_to_visible", "commit", "read", "append", "append_with_rows")
    latencies = (describe_latency(name) for name in names if report.get(f"{name}_ms"))
    keys = (
        "table_writes_per_sec",
        "failed_operations",
        "false_expirations",
        "violations",
    )
    seconds = (
        f"{entry['table_writes_per_sec'] // 1000}k:{entry['p99_ms'] or math.inf:.0f}"
        for entry in report["timeline"]
    )
    return " ".join(
        [*latencies, *(f"{key}={report[key]:.0f}" for key in keys), "\n   ", *seconds]
    )


def measure_variant(run, barrier, probe):
    """Returns the line that this machine prints."""
    options = run.options
    store = run.start_store() if options.index < options.store_count else None
    time.sleep(0.3)
    barrier.wait_for_all()
    processes = []
    if barrier.is_listener:
        run.start_process("operator", "init").wait()
        run.report_path.unlink(missing_ok=True)
        processes.append(run.start_collector())
    start_time = barrier.wait_for_all() + options.setup_secs
    if not store:
        processes.append(run.start_clients(start_time))
    time.sleep(start_time + options.warmup_secs - time.time())
    first = sample_counters(store and store.pid, HTTP_PORT, DIRECTORY / "tls/operator")
    round_trips = probe.measure_round_trips(options.duration_secs)
    last = sample_counters(store and store.pid, HTTP_PORT, DIRECTORY / "tls/operator")
    line = f"{round_trips} {describe_load(first, last)}"
    if any(process.wait() for process in reversed(processes)):
        raise RuntimeError(
            "the benchmark failed:\n" + Path(run.log.name).read_text()[-2000:]
        )
    barrier.wait_for_all()
    if barrier.is_listener:
        line += "\n    " + describe_report(json.loads(run.report_path.read_text()))
    return line


def main():
    parser = argparse.ArgumentParser(
        description=__doc__, formatter_class=argparse.RawTextHelpFormatter
    )
    parser.add_argument(
        "--index", type=int, required=True, help="of this machine in --hosts"
    )
    parser.add_argument("--hosts", type=lambda text: text.split(","), required=True)
    parser.add_argument("--store-count", type=int, default=3)
    parser.add_argument("--zone-count", type=int, default=1)
    parser.add_argument("--data-dir", type=Path, required=True)
    parser.add_argument(
        "--output-dir", type=Path, required=True, help="for each run's log and report"
    )
    parser.add_argument("--workload", default=DIRECTORY / "brief.toml")
    parser.add_argument("--setup-secs", type=int, default=8)
    parser.add_argument("--warmup-secs", type=int, default=10)
    parser.add_argument("--duration-secs", type=int, default=60)
    parser.add_argument(
        "--repeat", type=int, default=1, help="passes over all variants"
    )
    parser.add_argument("variants", nargs="+")
    options = parser.parse_args()
    probe = RoundTripProbe(
        options.hosts[(options.index + 1) % options.store_count], PROBE_PORT
    )
    barrier = Barrier(options.hosts, options.index)
    barrier.wait_for_all()
    print("idle:", probe.measure_round_trips(2), flush=True)
    for number, text in enumerate(options.variants * options.repeat):
        with Run(options, parse_variant(text), number) as run:
            label = f"{number} {text}:" if barrier.is_listener else number
            print(label, measure_variant(run, barrier, probe), flush=True)


if __name__ == "__main__":
    main()
