"""Real clusters, started with the binary that `JOVIAL_BINARY` names."""

import contextlib
import errno
import json
import os
import random
import signal
import socket
import subprocess
import tempfile
import time
import uuid
from collections.abc import Callable, Iterator
from dataclasses import dataclass
from pathlib import Path
from typing import Any

import pytest

import jovial

REPOSITORY = Path(__file__).resolve().parents[3]
BINARY = Path(os.environ.get("JOVIAL_BINARY", REPOSITORY / "target/debug/jovial")).resolve()
STORE_COUNT = 3
SESSION_COUNT = 2
WAIT_TIMEOUT_SECS = 90


@dataclass(frozen=True)
class Cluster:
    directory: Path
    store: list[str]
    sessions: list[str]

    def run_command(self, *arguments: object) -> list[Any]:
        """Runs `jovial ARGUMENTS` against the store, and returns its JSON lines."""
        command = [str(BINARY), *map(str, arguments), "--json", "--store", ",".join(self.store)]
        return [json.loads(line) for line in subprocess.check_output(command).splitlines()]

    def signal_session(self, index: int, signal_number: signal.Signals) -> None:
        self.signal_processes([self.sessions[index]], signal_number)

    def signal_processes(self, addresses: list[str], signal_number: signal.Signals) -> None:
        processes = json.loads((self.directory / "cluster.json").read_text())["processes"]
        pids = [entry["pid"] for entry in processes if entry["address"] in addresses]
        assert len(pids) == len(addresses)
        for pid in pids:
            os.kill(pid, signal_number)
        if signal_number == signal.SIGSTOP:
            # Other threads go on until the one that takes the signal gets a CPU.
            wait_until(lambda: all(map(is_stopped, pids)), interval_secs=0.001)


def is_stopped(pid: int) -> bool:
    for path in Path(f"/proc/{pid}/task").glob("*/status"):
        # A thread may end meanwhile.
        with contextlib.suppress(FileNotFoundError, ProcessLookupError):
            if "State:\tT" not in path.read_text():
                return False
    return True


def wait_until(condition: Callable[[], object], interval_secs: float = 0.1) -> None:
    deadline = time.monotonic() + WAIT_TIMEOUT_SECS
    while not condition():
        assert time.monotonic() < deadline, f"timed out: condition={condition}"
        time.sleep(interval_secs)


@contextlib.contextmanager
def reserve_ports(count: int) -> Iterator[int]:
    """Yields the first of `count` adjacent free ports, below the ephemeral range.

    The UDP port of the same number is the lock that excludes other test processes.
    """
    while True:
        first_port = random.randrange(12000, 32000)
        with contextlib.ExitStack() as locks:
            try:
                for port in range(first_port, first_port + count):
                    lock = locks.enter_context(socket.socket(type=socket.SOCK_DGRAM))
                    lock.bind(("127.0.0.1", port))
                    socket.create_server(("127.0.0.1", port)).close()
            except OSError as error:
                if error.errno != errno.EADDRINUSE:
                    raise
                continue
            yield first_port
            return


@contextlib.contextmanager
def start_cluster(*options: str) -> Iterator[Cluster]:
    with (
        tempfile.TemporaryDirectory() as directory,
        tempfile.TemporaryDirectory(dir="/dev/shm") as marker_directory,
        reserve_ports(STORE_COUNT + SESSION_COUNT) as first_port,
    ):
        command = [str(BINARY), "up", "--json", "--data-dir", directory, *options]
        command += ["--port", str(first_port), "--clusters", "1"]
        command += ["--sessions", str(SESSION_COUNT), "--", "--marker-dir", marker_directory]
        with subprocess.Popen(command, stdout=subprocess.PIPE) as process:
            try:
                assert process.stdout is not None
                summary = json.loads(process.stdout.readline())
                assert "error" not in summary, f"`jovial up` failed: {summary}"
                yield Cluster(Path(directory), summary["store"], summary["sessions"])
            finally:
                process.terminate()


@pytest.fixture(scope="session")
def cluster() -> Iterator[Cluster]:
    with start_cluster() as cluster:
        yield cluster


@pytest.fixture
def client(cluster: Cluster) -> Iterator[jovial.Client]:
    with jovial.Client(cluster.sessions) as client:
        yield client


@pytest.fixture
def source(client: jovial.Client, table: str) -> str:
    """An empty source in the tenant of `table`, which keeps its history for the test."""
    client.create_collections(f"{table}-source", kind="source", retention_ms=600_000)
    return f"{table}-source"


@pytest.fixture
def table(client: jovial.Client) -> str:
    """An empty table in a tenant of its own."""
    name = f"{uuid.uuid4().hex}/table"
    client.create_collections(name)
    return name
