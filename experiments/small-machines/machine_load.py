"""Measures one machine during a run: its network, its CPU and the stages of its store node."""

import collections
import contextlib
import ctypes
import gzip
import os
import re
import socket
import ssl
import statistics
import struct
import subprocess
import threading
import time
import urllib.request
from pathlib import Path

PROBE_INTERVAL_SECS = 0.07
PROFILE_FREQUENCY = 199
CLOCK_EXCHANGE_COUNT = 150


class RoundTripProbe:
    """Times datagrams to the probe on `host`, and echoes those of other machines."""

    def __init__(self, host, port):
        self.address = (socket.gethostbyname(host), port)
        self.echo_socket = socket.socket(type=socket.SOCK_DGRAM)
        self.echo_socket.bind(("", port))
        threading.Thread(target=self.echo_datagrams, daemon=True).start()

    def echo_datagrams(self):
        while True:
            _, address = self.echo_socket.recvfrom(16)
            self.echo_socket.sendto(struct.pack("d", time.time()), address)

    def measure_round_trips(self, duration_secs):
        """Returns the p50 and the p99 in milliseconds."""
        samples, end_time = [], time.monotonic() + duration_secs
        while (send_time := time.monotonic()) < end_time:
            with (
                socket.socket(type=socket.SOCK_DGRAM) as client,
                contextlib.suppress(TimeoutError),
            ):
                client.settimeout(0.5)
                client.sendto(b".", self.address)
                client.recv(16)
            samples.append(1000 * (time.monotonic() - send_time))
            time.sleep(PROBE_INTERVAL_SECS)
        percentiles = statistics.quantiles(samples, n=100, method="inclusive")
        return {"round_trip.p50": percentiles[49], "round_trip.p99": percentiles[98]}


class WallClock:
    """Compares this machine's clock with that of the probe at `address`."""

    def __init__(self, address, is_adjusted):
        self.address, self.is_adjusted, self.adjustment_time = (
            address,
            is_adjusted,
            None,
        )

    def measure_offset(self):
        """Returns the seconds that this clock is behind, from the exchanges with the shortest round trips."""
        samples = []
        for _ in range(CLOCK_EXCHANGE_COUNT):
            with (
                socket.socket(type=socket.SOCK_DGRAM) as client,
                contextlib.suppress(TimeoutError),
            ):
                client.settimeout(0.1)
                client.connect(self.address)
                send_time = time.time()
                client.send(b".")
                (remote_time,) = struct.unpack("d", client.recv(16))
                round_trip = time.time() - send_time
                samples.append((round_trip, remote_time - send_time - round_trip / 2))
            time.sleep(0.01)
        return statistics.median(offset for _, offset in sorted(samples)[:9])

    def adjust_to_reference(self):
        """Steps the clock. From the second call on, it also corrects the frequency."""
        if not self.is_adjusted:
            return
        offset = self.measure_offset()
        time.clock_settime(time.CLOCK_REALTIME, time.time() + offset)
        if self.adjustment_time:
            # The `modes` and `freq` of a `struct timex`. The unit of `freq` is 2^-16 ppm.
            timex, adjtimex = (ctypes.c_long * 32)(), ctypes.CDLL(None).adjtimex
            adjtimex(timex)
            drift = offset / (time.monotonic() - self.adjustment_time)
            timex[0], timex[2] = 2, timex[2] + round(drift * 1e6 * 65536)
            adjtimex(timex)
        self.adjustment_time = time.monotonic()


def read_metrics(port, tls_directory):
    context = ssl.create_default_context(cafile=tls_directory / "ca.crt")
    context.load_cert_chain(tls_directory / "tls.crt", tls_directory / "tls.key")
    return (
        urllib.request.urlopen(
            f"https://127.0.0.1:{port}/metrics", context=context, timeout=3
        )
        .read()
        .decode()
    )


def sample_counters(store_pid, http_port, tls_directory):
    """Returns totals by name. `store_pid` is None on a machine without a store node."""
    counters = collections.Counter(secs=time.monotonic())
    fields = Path("/proc/stat").read_text().split()[1:9]
    ticks = [int(field) / os.sysconf("SC_CLK_TCK") for field in fields]
    counters["cpu.busy"] = sum(ticks[:3] + ticks[5:7])
    counters["cpu.idle"], counters["cpu.iowait"] = ticks[3:5]
    counters["cpu.steal"] = ticks[7]
    lines = Path("/proc/net/snmp").read_text().splitlines()
    tcp = dict(zip(*(line.split() for line in lines if line.startswith("Tcp:"))))
    for key in "InSegs", "OutSegs", "RetransSegs":
        counters[f"tcp.{key}"] = int(tcp[key])
    for line in Path("/proc/net/dev").read_text().splitlines()[2:]:
        name, *values = line.replace(":", " ").split()
        for key, index in ("bytes_in", 0), ("in", 1), ("bytes_out", 8), ("out", 9):
            counters[f"net.{name}.{key}"] = int(values[index])
    if store_pid is None:
        return counters
    for task in Path(f"/proc/{store_pid}/task").iterdir():
        with contextlib.suppress(FileNotFoundError, ProcessLookupError):
            name = (task / "comm").read_text().strip().rstrip("-0123456789")
            values = (task / "schedstat").read_text().split()
            for kind, nanos in zip(("running", "runnable"), values):
                counters[f"{kind}.{name}"] += int(nanos) / 1e9
    pattern = r'latency_seconds_(sum|count)\{stage="(\w+)"\} (\S+)'
    with contextlib.suppress(OSError):
        metrics = read_metrics(http_port, tls_directory)
        for kind, stage, value in re.findall(pattern, metrics):
            counters[f"{kind}.{stage}"] = float(value)
    return counters


def run_perf(directory, *arguments, **options):
    environment = os.environ | {"LD_LIBRARY_PATH": str(directory / "perf-libraries")}
    command = [directory / "perf", *arguments]
    return subprocess.Popen(
        command, env=environment, stderr=subprocess.DEVNULL, **options
    )


def start_profile(directory, path):
    return run_perf(
        directory, "record", "-a", "-g", "-e", "cpu-clock", f"-F{PROFILE_FREQUENCY}", "-kCLOCK_MONOTONIC",
        "-B", "-N", "--no-bpf-event", "-o", path,
    )  # fmt: skip


def fold_profile(directory, path, periods, output_path):
    """Writes a line for each stack: millicores, period, thread, and the frames from the leaf to the root.

    A kernel frame starts with `k:`. The stacks need a build with `-C force-frame-pointers=yes`."""
    script = run_perf(
        directory, "script", "-i", path, "--no-inline", "-F", "comm,time,ip,sym",
        stdout=subprocess.PIPE, text=True, errors="replace",
    )  # fmt: skip
    stacks = collections.Counter()
    for sample in script.communicate()[0].strip().split("\n\n"):
        header, *lines = sample.strip("\n").split("\n")
        thread, _, sample_time = header.strip(": ").rpartition(" ")
        frames = [thread.strip().rstrip("-0123456789")]
        for address, symbol in (line.split(None, 1) for line in lines):
            prefix = "k:" if address.startswith("ffffffff") else ""
            frames.append(prefix + re.sub(r"::h[0-9a-f]{16}|\.llvm\.\d+", "", symbol))
        for index, period in enumerate(periods):
            if 0 <= float(sample_time or 0) - period["start_time"] < period["secs"]:
                millicores = 1000 / PROFILE_FREQUENCY / period["secs"]
                stacks["\t".join([str(index), *frames])] += millicores
    with gzip.open(output_path, "wt") as output:
        output.writelines(f"{stacks[it]:.3f}\t{it}\n" for it in sorted(stacks))
