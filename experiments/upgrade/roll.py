"""Rolls a store with TLS forward, back and forward under `jovial bench`, and finalizes it.

Each of the three phases has its own run of workloads/brief.toml, whose history is checked. The clients
of the first have the old binary, and the others the new one. The last phase kills a node, and
finalizes. It prints one line for each phase, and fails if a run does.

Usage: python experiments/upgrade/roll.py OLD_JOVIAL NEW_JOVIAL DIRECTORY [BENCH_ARGUMENT...]
"""

import argparse
import json
import signal
import subprocess
import time
from pathlib import Path

WORKLOAD = Path(__file__).parents[2] / "workloads/brief.toml"
# The benchmark's setup and its warm-up take less.
START_SECS = 16
WARMUP_SECS = 10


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

    def run_command(self, binary: str, *arguments: str) -> None:
        process = self.spawn_process("commands", binary, *arguments, "--timeout=60s")
        assert process.wait() == 0, f"a command failed: arguments={arguments}"

    def start_node(self, index: int, binary: str) -> None:
        self.nodes[index] = self.spawn_process(
            f"store-{index}",
            binary,
            "store",
            f"--listen={self.addresses[index]}",
            f"--join={','.join(self.addresses)}",
            f"--data-dir={self.directory / f'store-{index}'}",
            f"--marker-dir={self.directory}",
        )

    def initialize(self, binary: str) -> None:
        authority = f"--ca-dir={self.directory}/ca"
        commands = [["create-ca"]] + [
            ["issue", role, f"--role={role}", f"--output-dir={self.directory / role}"]
            for role in ["store", "operator"]
        ]
        for command in commands:
            subprocess.check_output([binary, "cert", *command, authority])
        for index in range(len(self.addresses)):
            self.start_node(index, binary)
        self.run_command(binary, "init")

    def replace_node(self, index: int, binary: str, stop_signal: int) -> float:
        """Returns the time of the signal."""
        address = self.addresses[index]
        self.run_command(binary, "node", "safe-to-stop", "--wait", address)
        stopped_at = time.time()
        self.nodes[index].send_signal(stop_signal)
        self.nodes[index].wait()
        self.start_node(index, binary)
        self.run_command(binary, "ready", address)
        return stopped_at


def run_phase(
    cluster: Cluster, name: str, clients: str, nodes: str, arguments: list[str]
) -> bool:
    """Replaces each node with the binary `nodes`. Returns whether the benchmark succeeded."""
    report_path = cluster.directory / f"{name}.json"
    measured_from = int(time.time()) + START_SECS
    bench = cluster.spawn_process(
        name,
        clients,
        "bench",
        str(WORKLOAD),
        f"--start-at={measured_from - WARMUP_SECS}",
        f"--work-dir={cluster.directory}",
        f"--report={report_path}",
        *arguments,
    )
    time.sleep(measured_from + 2 - time.time())
    step_times = []
    for index in range(len(cluster.addresses)):
        is_killed = (name, index) == ("finalize", 1)
        stop_signal = signal.SIGKILL if is_killed else signal.SIGTERM
        step_times.append(cluster.replace_node(index, nodes, stop_signal))
    if name == "finalize":
        step_times.append(time.time())
        cluster.run_command(nodes, "upgrade", "finalize")
    roll_secs = time.time() - measured_from
    is_successful = bench.wait() == 0
    report = json.loads(report_path.read_text())
    assert roll_secs < len(report["timeline"]), "the load ended before the roll"
    fields = [
        "operations_checked",
        "violations",
        "failed_operations",
        "false_expirations",
        "table_writes_per_sec",
        "commit_ms",
    ]
    summary = {"phase": name, **{field: report[field] for field in fields}}
    summary["step_secs"] = [round(at - measured_from, 1) for at in step_times]
    print(json.dumps(summary), flush=True)
    return is_successful


def main() -> None:
    parser = argparse.ArgumentParser()
    parser.add_argument("old")
    parser.add_argument("new")
    parser.add_argument("directory", type=Path)
    parser.add_argument("--port", type=int, default=7600)
    parser.add_argument("--nodes", type=int, default=5)
    parser.add_argument("--phases", default="forward,back,finalize")
    options, arguments = parser.parse_known_args()
    old, new = options.old, options.new
    binaries = {"forward": (old, new), "back": (new, old), "finalize": (new, new)}
    options.directory.mkdir()
    cluster = Cluster(options.directory, options.port, options.nodes)
    try:
        cluster.initialize(old)
        results = [
            run_phase(cluster, name, *binaries[name], arguments)
            for name in options.phases.split(",")
        ]
    finally:
        for process in cluster.processes:
            process.terminate() if "bench" in process.args else process.kill()
    assert all(results), "a benchmark failed"


if __name__ == "__main__":
    main()
