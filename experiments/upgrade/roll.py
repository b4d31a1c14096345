"""Rolls a store with TLS forward, back and forward under `jovial bench`, and finalizes it.

The benchmark runs with each binary at once, so clients of both releases are connected. One node is
killed on the way. A third run, of the new binary alone, spans the finalization.

Usage: python experiments/upgrade/roll.py OLD_JOVIAL NEW_JOVIAL DIRECTORY [BENCH_ARGUMENT...]
"""

import argparse
import signal
import subprocess
import time
from pathlib import Path

WORKLOAD = Path(__file__).parents[2] / "workloads/brief.toml"
# A node is safe to stop about 11 s after the previous one has started.
STEP_SECS = 14


class Cluster:
    def __init__(self, directory: Path, port: int, node_count: int) -> None:
        self.directory = directory
        self.addresses = [f"127.0.0.1:{port + index}" for index in range(node_count)]
        self.nodes: dict[int, subprocess.Popen[bytes]] = {}
        self.processes: list[subprocess.Popen[bytes]] = []

    def spawn_process(
        self, name: str, binary: str, *arguments: str
    ) -> subprocess.Popen[bytes]:
        role = "store" if arguments[0] == "store" else "operator"
        options = [
            f"--tls-dir={self.directory / role}",
            f"--store={','.join(self.addresses)}",
        ]
        with open(self.directory / f"{name}.log", "ab") as log:
            process = subprocess.Popen(
                [binary, *arguments, *options], stdout=log, stderr=log
            )
        self.processes.append(process)
        return process

    def run_command(self, binary: str, *arguments: str) -> int:
        return self.spawn_process(
            "commands", binary, *arguments, "--timeout=60s"
        ).wait()

    def start_node(self, index: int, binary: str) -> None:
        self.nodes[index] = self.spawn_process(
            f"store-{index}",
            binary,
            "store",
            f"--listen={self.addresses[index]}",
            f"--join={','.join(self.addresses)}",
            f"--data-dir={self.directory / f'store-{index}'}",
        )

    def replace_node(self, index: int, binary: str, stop_signal: int) -> None:
        address = self.addresses[index]
        assert self.run_command(binary, "node", "safe-to-stop", "--wait", address) == 0
        self.nodes[index].send_signal(stop_signal)
        self.nodes[index].wait()
        self.start_node(index, binary)
        assert self.run_command(binary, "ready", address) == 0

    def start_bench(
        self, name: str, binary: str, duration_secs: int, arguments: list[str]
    ) -> subprocess.Popen[bytes]:
        return self.spawn_process(
            name,
            binary,
            "bench",
            str(WORKLOAD),
            f"--set=duration_secs={duration_secs}",
            f"--work-dir={self.directory}",
            f"--report={self.directory / name}.json",
            *arguments,
        )


def roll_cluster(cluster: Cluster, old: str, new: str, arguments: list[str]) -> None:
    directory, node_count = cluster.directory, len(cluster.addresses)
    subprocess.run([old, "cert", "create-ca", f"--ca-dir={directory}/ca"], check=True)
    for role in ["store", "operator"]:
        options = [
            f"--role={role}",
            f"--ca-dir={directory}/ca",
            f"--output-dir={directory / role}",
        ]
        subprocess.run([old, "cert", "issue", role, *options], check=True)
    for index in range(node_count):
        cluster.start_node(index, old)
    assert cluster.run_command(old, "init") == 0
    duration_secs = 3 * node_count * STEP_SECS + 20
    benches = [
        cluster.start_bench(name, binary, duration_secs, arguments)
        for name, binary in [("old", old), ("new", new)]
    ]
    time.sleep(25)
    for step, binary in enumerate([new, old, new]):
        for index in range(node_count):
            is_killed = (step, index) == (2, 1)
            cluster.replace_node(
                index, binary, signal.SIGKILL if is_killed else signal.SIGTERM
            )
    assert all(bench.poll() is None for bench in benches), (
        "the load ended before the roll"
    )
    assert cluster.run_command(new, "upgrade", "finalize") != 0, (
        "old clients were ignored"
    )
    statuses = [bench.wait() for bench in benches]
    bench = cluster.start_bench("finalization", new, 40, arguments)
    time.sleep(35)
    assert cluster.run_command(new, "upgrade", "finalize") == 0
    assert [*statuses, bench.wait()] == [0, 0, 0], "a benchmark failed"


def main() -> None:
    parser = argparse.ArgumentParser()
    parser.add_argument("old")
    parser.add_argument("new")
    parser.add_argument("directory", type=Path)
    parser.add_argument("--port", type=int, default=7600)
    parser.add_argument("--nodes", type=int, default=5)
    options, arguments = parser.parse_known_args()
    options.directory.mkdir()
    cluster = Cluster(options.directory, options.port, options.nodes)
    try:
        roll_cluster(cluster, options.old, options.new, arguments)
    finally:
        for process in cluster.processes:
            process.kill()


if __name__ == "__main__":
    main()
