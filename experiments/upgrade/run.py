"""Follows the upgrade procedure of docs/formats.md under load, with TLS, and tries each mistake.

Usage: python experiments/upgrade/run.py OLD_JOVIAL NEW_JOVIAL [--port 7600] [--signal KILL]
"""

import argparse
import json
import random
import signal
import subprocess
import tempfile
import threading
import time
from pathlib import Path

TABLES = [f"tenant{index}/table" for index in range(12)]
WRITER_COUNT = 4
LOAD_SECS = 15


class Cluster:
    def __init__(self, directory: Path, port: int) -> None:
        self.directory = directory
        self.addresses = [f"127.0.0.1:{port + index}" for index in range(3)]
        self.processes: list[subprocess.Popen[str]] = []

    def build_command(self, binary: str, role: str, *arguments: str) -> list[str]:
        options = [
            f"--tls-dir={self.directory / role}",
            f"--store={','.join(self.addresses)}",
        ]
        return [binary, "--json", "--timeout=30s", *options, *arguments]

    def run(self, binary: str, *arguments: str) -> list[dict]:
        command = self.build_command(binary, "operator", *arguments)
        return [
            json.loads(line) for line in subprocess.check_output(command).splitlines()
        ]

    def spawn(self, binary: str, role: str, *arguments: str) -> subprocess.Popen[str]:
        command = self.build_command(binary, role, *arguments)
        with (self.directory / "log").open("a") as log:
            pipe = subprocess.PIPE
            process = subprocess.Popen(
                command, stdin=pipe, stdout=pipe, stderr=log, text=True
            )
        self.processes.append(process)
        return process

    def spawn_node(self, binary: str, index: int) -> subprocess.Popen[str]:
        arguments = [
            f"--listen={self.addresses[index]}",
            f"--join={','.join(self.addresses)}",
        ]
        arguments += [
            f"--data-dir={self.directory}/{index}",
            f"--marker-dir={self.directory}",
        ]
        return self.spawn(binary, "store", "store", *arguments)

    def spawn_services(self, binary: str) -> list[subprocess.Popen[str]]:
        return [
            self.spawn(binary, "controller:c1", "controller", "--cluster=c1"),
            self.spawn(binary, "worker", "worker", "--cluster=c1"),
        ]


class Load:
    """Each transaction writes one new key to two tables."""

    def __init__(self) -> None:
        self.sent: dict[str, list[str]] = {}
        self.acknowledged: dict[str, int] = {}
        self.threads: list[threading.Thread] = []

    def start_writers(
        self, cluster: Cluster, binary: str
    ) -> list[subprocess.Popen[str]]:
        writers = [
            cluster.spawn(binary, "operator", "commit") for _ in range(WRITER_COUNT)
        ]
        for writer in writers:
            self.threads.append(
                threading.Thread(target=self.write_until_exit, args=[writer])
            )
            self.threads[-1].start()
        return writers

    def write_until_exit(self, writer: subprocess.Popen[str]) -> None:
        while True:
            key = random.randbytes(8).hex()
            self.sent[key] = random.sample(TABLES, 2)
            writes = [
                {"table": table, "key": key, "value": key * 60}
                for table in self.sent[key]
            ]
            try:
                print(json.dumps({"writes": writes}), file=writer.stdin, flush=True)
                self.acknowledged[key] = json.loads(writer.stdout.readline())[
                    "timestamp"
                ]
            except (OSError, ValueError, KeyError):
                return

    def check_tables(self, cluster: Cluster, binary: str) -> None:
        for thread in self.threads:
            thread.join()
        tables_by_key: dict[str, list[str]] = {}
        for row in cluster.run(binary, "read", *TABLES)[0]["rows"]:
            assert row["count"] == 1, row
            tables_by_key.setdefault(row["key"], []).append(row["collection"])
        assert self.acknowledged.keys() <= tables_by_key.keys(), (
            "an acknowledged commit is lost"
        )
        for key, tables in tables_by_key.items():
            assert sorted(tables) == sorted(self.sent[key]), (
                f"partial commit: key={key}"
            )
        view_rows = cluster.run(binary, "read", "tenant0/view")[0]["rows"]
        assert {row["key"]: row["value"] for row in view_rows} == dict.fromkeys(
            tables_by_key, "2"
        )


def stop_all(
    processes: list[subprocess.Popen[str]], stop_signal: signal.Signals
) -> None:
    for process in processes:
        process.send_signal(stop_signal)
    for process in processes:
        process.wait()


def expect_refusal(process: subprocess.Popen[str], expected: str) -> None:
    message = json.loads(process.communicate(timeout=60)[0])["message"]
    assert expected in message, message
    print(f"refused: {message}")


def start_old_cluster(cluster: Cluster, old: str) -> list[subprocess.Popen[str]]:
    authority = f"--ca-dir={cluster.directory}/ca"
    subprocess.check_output([old, "cert", "create-ca", authority])
    for role in ["store", "operator", "controller:c1", "worker"]:
        output = f"--output-dir={cluster.directory / role}"
        subprocess.check_output(
            [old, "cert", "issue", "name", f"--role={role}", authority, output]
        )
    nodes = [cluster.spawn_node(old, index) for index in range(3)]
    cluster.run(old, "init")
    cluster.run(old, "collection", "create", *TABLES)
    cluster.run(old, "tenant", "set-quota", "tenant1", "--storage=10GB")
    view = ["view", "create", "tenant0/view", "--cluster=c1", "--op=count"]
    cluster.run(old, *view, "--input", *TABLES)
    return nodes


def upgrade(cluster: Cluster, old: str, new: str, stop_signal: signal.Signals) -> None:
    nodes, load = start_old_cluster(cluster, old), Load()
    clients = cluster.spawn_services(old) + load.start_writers(cluster, old)
    holder = cluster.spawn(old, "operator", "hold", "acquire", *TABLES)
    held_timestamp = str(json.loads(holder.stdout.readline())["since"])
    read_held = ["read", *TABLES, "--at", held_timestamp]
    held_rows = cluster.run(old, *read_held)
    expect_refusal(cluster.spawn(new, "operator", "status"), "unsupported wire version")
    stop_all(nodes[:1], signal.SIGTERM)
    expect_refusal(cluster.spawn_node(new, 0), "stop all nodes")
    nodes[0] = cluster.spawn_node(old, 0)
    cluster.run(old, "collection", "move", TABLES[0], "--to=4")
    time.sleep(LOAD_SECS)
    cluster.run(old, "backup", f"{cluster.directory}/backup")

    stopped_at = time.monotonic()
    stop_all([holder], signal.SIGKILL)
    # With SIGKILL the nodes go first, so their logs end with undecided transactions.
    for processes in (
        [nodes, clients] if stop_signal == signal.SIGKILL else [clients, nodes]
    ):
        stop_all(processes, stop_signal)
    old_commits = dict(load.acknowledged)
    nodes = [cluster.spawn_node(new, index) for index in range(3)]
    for address in cluster.addresses:
        cluster.run(new, "ready", address)
    cluster.spawn_services(new)
    writers = load.start_writers(cluster, new)
    while len(load.acknowledged) == len(old_commits):
        time.sleep(0.01)
    print(
        f"outage: {time.monotonic() - stopped_at:.1f} s, after {len(old_commits)} commits"
    )
    assert cluster.run(new, *read_held) == held_rows
    expect_refusal(cluster.spawn(old, "operator", "status"), "unsupported wire version")
    time.sleep(LOAD_SECS)
    stop_all(writers, signal.SIGTERM)
    load.check_tables(cluster, new)
    new_timestamps = [
        value for key, value in load.acknowledged.items() if key not in old_commits
    ]
    assert min(new_timestamps) > max(old_commits.values())
    cluster.run(
        new, "restore", f"{cluster.directory}/backup", "--tenant=tenant1", "--as=copy"
    )

    stop_all(nodes, signal.SIGKILL)
    expect_refusal(cluster.spawn_node(old, 0), "unsupported format version")
    for index in range(3):
        cluster.spawn_node(new, index)
    load.check_tables(cluster, new)
    print(f"passed, with {len(load.acknowledged)} commits")


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("old")
    parser.add_argument("new")
    parser.add_argument("--port", type=int, default=7600)
    parser.add_argument("--signal", choices=["TERM", "KILL"], default="TERM")
    arguments = parser.parse_args()
    with tempfile.TemporaryDirectory() as directory:
        cluster = Cluster(Path(directory), arguments.port)
        try:
            upgrade(
                cluster,
                arguments.old,
                arguments.new,
                signal.Signals[f"SIG{arguments.signal}"],
            )
        except BaseException:
            print((cluster.directory / "log").read_text()[-4000:])
            raise
        finally:
            stop_all(cluster.processes, signal.SIGKILL)


main()
