"""Measures one machine during a run: its network, its CPU and the stages of its store node."""

import collections
import contextlib
import os
import re
import socket
import ssl
import statistics
import threading
import time
import urllib.request
from pathlib import Path

PROBE_INTERVAL_SECS = 0.07
# Threads that take fewer cores are not listed.
MIN_THREAD_CORES = 0.015


class RoundTripProbe:
    """Times datagrams to the probe on `host`, and echoes those of other machines."""

    def __init__(self, host, port):
        self.address = (socket.gethostbyname(host), port)
        self.echo_socket = socket.socket(type=socket.SOCK_DGRAM)
        self.echo_socket.bind(("", port))
        threading.Thread(target=self.echo_datagrams, daemon=True).start()

    def echo_datagrams(self):
        while True:
            self.echo_socket.sendto(*self.echo_socket.recvfrom(16))

    def measure_round_trips(self, duration_secs):
        """Returns the p50 and the p99 in milliseconds, as text."""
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
        return f"rtt={percentiles[49]:.1f}/{percentiles[98]:.1f}"


def read_metrics(port, tls_directory):
    context = ssl.create_default_context(cafile=tls_directory / "ca.crt")
    context.load_cert_chain(tls_directory / "tls.crt", tls_directory / "tls.key")
    return (
        urllib.request.urlopen(f"https://127.0.0.1:{port}/metrics", context=context)
        .read()
        .decode()
    )


def sample_counters(store_pid, http_port, tls_directory):
    """Returns totals by kind and name. `store_pid` is None on a machine without a store node."""
    counters = collections.Counter({("machine", "secs"): time.monotonic()})
    ticks = [
        int(field) / os.sysconf("SC_CLK_TCK")
        for field in Path("/proc/stat").read_text().split()[1:9]
    ]
    counters["cores", "busy"], counters["cores", "steal"] = (
        sum(ticks[:3] + ticks[5:7]),
        ticks[7],
    )
    lines = Path("/proc/net/snmp").read_text().splitlines()
    tcp = dict(zip(*(line.split() for line in lines if line.startswith("Tcp:"))))
    for name, key in ("in", "InSegs"), ("out", "OutSegs"), ("resent", "RetransSegs"):
        counters["segments", name] = int(tcp[key])
    if store_pid is None:
        return counters
    for task in Path(f"/proc/{store_pid}/task").iterdir():
        with contextlib.suppress(FileNotFoundError, ProcessLookupError):
            name = (task / "comm").read_text().strip()
            for kind, nanos in zip(
                ("running", "runnable"), (task / "schedstat").read_text().split()
            ):
                counters[kind, name] += int(nanos) / 1e9
    pattern = r'latency_seconds_(sum|count)\{stage="(\w+)"\} (\S+)'
    for kind, stage, value in re.findall(
        pattern, read_metrics(http_port, tls_directory)
    ):
        counters[kind, stage] = float(value)
    return counters


def describe_load(first, last):
    """Lists cores, TCP segments per second, each thread's percent of a core running and waiting to
    run, and each stage's mean in milliseconds."""
    delta = {key: value - first[key] for key, value in last.items()}
    secs, words = delta["machine", "secs"], []
    for (kind, name), value in delta.items():
        if kind == "cores":
            words.append(f"{name}={value / secs:.2f}")
        elif kind == "segments":
            words.append(f"{name}={value / secs:.0f}")
        elif kind == "running" and value / secs >= MIN_THREAD_CORES:
            words.append(
                f"{name}={100 * value / secs:.0f}+{100 * delta['runnable', name] / secs:.0f}%"
            )
        elif kind == "sum" and delta["count", name]:
            words.append(f"{name}={1000 * value / delta['count', name]:.1f}ms")
    return " ".join(words)
