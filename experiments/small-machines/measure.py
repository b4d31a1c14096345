#!/usr/bin/env python3
"""Runs a workload on separate machines, once for each variant, each on a new store with mutual TLS.

Run `prepare.sh`, copy its directory to every machine, and start this script from it on all of
them at once, with the same arguments but for --index. The first --store-count hosts run a store node each,
and the others the clients. The last one writes a directory for each run, which `summarize.py` prints.

A variant is one argument: the name of a binary in the directory, and then any of `NAME=value` for the
environment, `workload.key=value` for `jovial bench --set`, and `--option=value` for `jovial store`.
The binary `skeleton` is the message skeleton, and takes only options.

    measure.py --index 0 --hosts a,b,c,d,e,f --data-dir /data --output-dir out --repeat 3 old new
"""

import argparse
import collections
import concurrent.futures
import contextlib
import json
import os
import socket
import subprocess
import tarfile
import tempfile
import time
from pathlib import Path

from machine_load import (
    RoundTripProbe,
    WallClock,
    fold_profile,
    sample_counters,
    start_profile,
)
from summarize import describe_report

DIRECTORY = Path(__file__).resolve().parent
STORE_PORT, HTTP_PORT, TRANSFER_PORT, BARRIER_PORT, PROBE_PORT = range(2400, 2405)
# The skeleton's set-up, and the periods of its load.
SKELETON_SETUP_SECS, SKELETON_BOUNDARY_SECS = 14, (3, 17, 27)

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
        self.output_directory = options.output_dir / str(number)
        self.data_directory = self.create_directory(options.data_dir)
        self.work_directory = self.create_directory(None)
        # Its contents go to the last host.
        self.sent_directory = self.work_directory / "sent"
        self.sent_directory.mkdir()
        self.log_path = self.sent_directory / f"machine-{options.index}.log"
        self.log = self.enter_context(self.log_path.open("w"))
        self.addresses = options.store or [
            f"{host}:{STORE_PORT}" for host in options.hosts[: options.store_count]
        ]
        self.part_index = options.index - options.store_count
        self.part_count = len(options.hosts) - options.store_count

    def create_directory(self, parent):
        return Path(self.enter_context(tempfile.TemporaryDirectory(dir=parent)))

    def start_process(self, *arguments, output=None):
        process = subprocess.Popen(
            [self.variant.binary, *arguments],
            env=self.variant.environment,
            stdout=output or self.log,
            stderr=self.log,
        )
        self.callback(process.wait)
        self.callback(process.terminate if arguments[0] == "bench" else process.kill)
        return process

    def start_command(self, role, *arguments, output=None):
        store = "--store=" + ",".join(self.addresses)
        tls = f"--tls-dir={DIRECTORY}/tls/{role}"
        return self.start_process(*arguments, tls, store, output=output)

    def start_store(self):
        is_traced = "trace_hops=true" in self.variant.settings
        return self.start_command(
            "store", "store", f"--listen=0.0.0.0:{STORE_PORT}", f"--http=127.0.0.1:{HTTP_PORT}",
            f"--advertise={self.addresses[self.options.index]}", "--join=" + ",".join(self.addresses),
            f"--data-dir={self.data_directory}/store", f"--marker-dir={self.create_directory('/dev/shm')}",
            f"--zone=zone-{self.options.index % self.options.zone_count}", *self.variant.store_options,
            "--log=info,hop=trace" if is_traced else "--log=info",
        )  # fmt: skip

    def start_clients(self, start_time):
        options = self.options
        settings = [f"warmup_secs={options.warmup_secs}"]
        settings += [f"duration_secs={options.duration_secs}", *self.variant.settings]
        return self.start_command(
            "operator", "bench", DIRECTORY / options.workload, *(f"--set={it}" for it in settings),
            f"--part={self.part_index + 1}/{self.part_count}", f"--start-at={start_time}",
            f"--relay-tls-dir={DIRECTORY}/tls/relay", f"--output-dir={self.sent_directory}/part-{self.part_index + 1}",
        )  # fmt: skip

    def start_skeleton(self, start_time):
        arguments = ["--nodes=" + ",".join(self.addresses), f"--start-at={start_time}"]
        arguments += ["--gateway", "--mirror", "--follower-reads"]
        arguments += self.variant.store_options
        if self.part_index >= 0:
            part = f"--index={self.part_index}", f"--part-count={self.part_count}"
            return self.start_process("clients", *part, *arguments)
        log_file = f"--log-file={self.data_directory}/log"
        return self.start_process(
            "node", f"--index={self.options.index}", log_file, *arguments
        )

    def query_store(self, suffix):
        for name, *arguments in ["status"], ["top", "--limit=10"]:
            with (self.sent_directory / f"{name}-{suffix}.json").open("w") as output:
                self.start_command(
                    "operator", name, *arguments, "--json", output=output
                )

    def measure_periods(self, boundary_times, store_pid, probe):
        """Returns this machine's load between each two of the Unix times `boundary_times`."""
        time.sleep(max(0, boundary_times[0] - 2 - time.time()))
        profile_path = self.work_directory / "perf.data"
        is_profiled = self.options.profile and self.variant.binary.name != "skeleton"
        profile = start_profile(DIRECTORY, profile_path) if is_profiled else None
        time.sleep(max(0, boundary_times[0] - time.time()))
        tls_directory, periods = DIRECTORY / "tls/operator", []
        first = sample_counters(store_pid, HTTP_PORT, tls_directory)
        for end_time in boundary_times[1:]:
            round_trips = probe.measure_round_trips(end_time - time.time())
            last = sample_counters(store_pid, HTTP_PORT, tls_directory)
            deltas = {key: value - first[key] for key, value in last.items()}
            periods.append(deltas | round_trips | {"start_time": first["secs"]})
            first = last
            if self.part_index == self.part_count - 1 and self.options.profile:
                self.query_store(len(periods))
        if profile:
            profile.terminate()
            profile.wait()
        return periods

    def receive_directory(self, connection):
        with (
            connection,
            tarfile.open(fileobj=connection.makefile("rb"), mode="r|") as archive,
        ):
            archive.extractall(self.sent_directory, filter="data")

    def gather_files(self, barrier):
        """Copies each machine's `sent_directory` into that of the last host."""
        if not barrier.is_listener:
            barrier.wait_for_all()
            with (
                socket.create_connection(
                    (self.options.hosts[-1], TRANSFER_PORT)
                ) as connection,
                connection.makefile("wb") as stream,
                tarfile.open(fileobj=stream, mode="w|", bufsize=1 << 18) as archive,
            ):
                for path in self.sent_directory.iterdir():
                    archive.add(path, path.name)
            return
        with (
            socket.create_server(("", TRANSFER_PORT), backlog=1024) as listener,
            concurrent.futures.ThreadPoolExecutor(4) as pool,
        ):
            barrier.wait_for_all()
            connections = (listener.accept()[0] for _ in self.options.hosts[1:])
            list(pool.map(self.receive_directory, connections))

    def merge_parts(self):
        """Writes the report, and the other files without the histories and the trace events."""
        self.output_directory.mkdir(parents=True, exist_ok=True)
        copy = "for f in *.*; do grep -av ' TRACE hop:' $f | head -c 4000000 >$0/$f; done; cp *.gz $0"
        subprocess.run(
            ["sh", "-c", copy, self.output_directory],
            cwd=self.sent_directory,
            stderr=subprocess.DEVNULL,
            check=False,
        )
        parts = sorted(self.sent_directory.glob("part-*"))
        if not parts:
            return ""
        for index in range(self.options.store_count):
            # The store's clocks are those of the last host, whose part this is.
            log = (
                self.sent_directory
                / f"part-{self.part_count}/logs/store-{index + 1}.log"
            )
            (self.sent_directory / f"machine-{index}.log").rename(log)
        path = self.output_directory / "report.json"
        with (self.output_directory / "report.txt").open("w") as output:
            self.start_process(
                "bench", "merge", *parts, f"--report={path}", output=output
            ).wait()
        if not path.exists():
            return "the benchmark failed:\n" + self.log_path.read_text()[-2000:]
        return describe_report(json.loads(path.read_text()))


def measure_variant(run, barrier, probe, clock):
    """Returns what the last host prints."""
    options, store, load = run.options, None, None
    clock.adjust_to_reference()
    if run.variant.binary.name == "skeleton":
        start_time = barrier.wait_for_all() + SKELETON_SETUP_SECS
        load = run.start_skeleton(start_time)
        boundary_times = [start_time + secs for secs in SKELETON_BOUNDARY_SECS]
    else:
        store = run.start_store() if run.part_index < 0 else None
        time.sleep(0.3)
        barrier.wait_for_all()
        if barrier.is_listener:
            run.start_command("operator", "init").wait()
        start_time = barrier.wait_for_all() + options.setup_secs
        load = None if store else run.start_clients(start_time)
        if barrier.is_listener:
            print(f"start_time={start_time}", flush=True)
        boundary_secs = [0, *options.period_secs, options.duration_secs]
        boundary_times = [start_time + options.warmup_secs + it for it in boundary_secs]
    periods = run.measure_periods(boundary_times, store and store.pid, probe)
    if load:
        load.wait()
    barrier.wait_for_all()
    if store:
        store.kill()
    machine = {"is_store": run.part_index < 0, "periods": periods}
    machine["clock_offset_ms"] = 1000 * clock.measure_offset()
    prefix = run.sent_directory / f"machine-{options.index}"
    prefix.with_suffix(".json").write_text(json.dumps(machine))
    if (profile_path := run.work_directory / "perf.data").exists():
        fold_profile(DIRECTORY, profile_path, periods, prefix.with_suffix(".gz"))
    run.gather_files(barrier)
    return run.merge_parts() if barrier.is_listener else ""


def main():
    parser = argparse.ArgumentParser(
        description=__doc__, formatter_class=argparse.RawTextHelpFormatter
    )
    add_argument = parser.add_argument
    add_argument("--index", type=int, required=True, help="of this machine in --hosts")
    add_argument("--hosts", type=lambda text: text.split(","), required=True)
    add_argument("--store-count", type=int, default=3)
    add_argument(
        "--store",
        type=lambda text: text.split(","),
        help="the addresses of blank nodes that you run yourself, as for faults; needs --store-count 0",
    )
    add_argument("--zone-count", type=int, default=1)
    add_argument("--data-dir", type=Path, required=True)
    add_argument("--output-dir", type=Path, required=True)
    add_argument("--workload", default="brief.toml")
    add_argument("--setup-secs", type=int, default=8)
    add_argument("--warmup-secs", type=int, default=10)
    add_argument("--duration-secs", type=int, default=60)
    add_argument(
        "--period-secs",
        type=lambda text: [int(word) for word in text.split(",")],
        default=[],
        help="the seconds of the run at which the machines' figures start a new period",
    )
    add_argument("--profile", action="store_true", help="samples all cores with perf")
    add_argument(
        "--set-clock",
        action="store_true",
        help="sets this machine's clock to the last host's, which trace_hops=true needs",
    )
    add_argument("--repeat", type=int, default=1, help="passes over all variants")
    add_argument("variants", nargs="+")
    options = parser.parse_args()
    probed_index = (options.index + 1) % (options.store_count or len(options.hosts))
    probe = RoundTripProbe(options.hosts[probed_index], PROBE_PORT)
    barrier = Barrier(options.hosts, options.index)
    is_adjusted = options.set_clock and not barrier.is_listener
    clock = WallClock((options.hosts[-1], PROBE_PORT), is_adjusted)
    barrier.wait_for_all()
    idle_round_trips = probe.measure_round_trips(2)
    if barrier.is_listener:
        print("idle:", idle_round_trips, flush=True)
    for number, text in enumerate(options.variants * options.repeat):
        barrier.wait_for_all()
        with Run(options, parse_variant(text), number) as run:
            result = measure_variant(run, barrier, probe, clock)
        if barrier.is_listener:
            print(f"{number} {text}: {result}", flush=True)


if __name__ == "__main__":
    main()
