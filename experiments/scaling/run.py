#!/usr/bin/env python3
"""Runs `jovial bench --store` against a local store whose nodes change meanwhile.

    run.py resize     grows from 3 to 12 nodes, kills one for good, and shrinks to 5
    run.py hot-tenant gives one tenant a sudden share of the load on a store of fixed size

Further arguments go to `jovial bench`. Prints the catalog's events, each second's throughput and
p99, and the report's main figures.
"""

import argparse
import json
import os
import signal
import subprocess
import sys
import tempfile
import time
from pathlib import Path

ROOT = Path(__file__).resolve().parents[2]
FIGURES = [
    "offered_table_writes_per_sec",
    "table_writes_per_sec",
    "commit_ms",
    "commit_to_visible_ms",
    "bystander_p99_ms",
    "longest_stall_ms",
    "failed_operations",
    "false_expirations",
    "operations_checked",
    "violations",
]


class Store:
    def __init__(self, options, directory):
        self.options, self.directory, self.processes = options, directory, []
        self.started_at = time.time()

    def get_address(self, index):
        return f"127.0.0.1:{self.options.port + index}"

    def create_command(self, *arguments):
        addresses = ",".join(map(self.get_address, range(len(self.processes))))
        return [self.options.jovial, *map(str, arguments), "--store", addresses]

    def run(self, *arguments):
        command = self.create_command(*arguments, "--json", "--log", "warn")
        output = subprocess.run(command, stdout=subprocess.PIPE, check=True).stdout
        return [json.loads(line) for line in output.splitlines()]

    def log(self, text):
        print(f"{time.time() - self.started_at:6.1f} s  {text}", flush=True)

    def log_nodes(self, text):
        nodes = self.run("node", "list")
        cells = [
            f"{it['id']}:{it['replicas']}/{it['leaders']}/{it['load_per_sec']}"
            for it in nodes
        ]
        self.log(f"{text} (node:replicas/leaders/load) {' '.join(cells)}")

    def add_nodes(self, node_count):
        for index in range(len(self.processes), len(self.processes) + node_count):
            seeds = ",".join(map(self.get_address, range(3)))
            command = [
                self.options.jovial,
                "store",
                "--listen",
                self.get_address(index),
            ]
            command += [
                "--join",
                seeds,
                "--data-dir",
                self.directory / f"store-{index}",
            ]
            command += ["--marker-dir", self.directory, "--rebuild-delay", "10s"]
            if self.options.first_core is not None:
                command = [
                    "taskset",
                    "-c",
                    str(self.options.first_core + index),
                    *command,
                ]
            with open(self.directory / f"store-{index}.log", "w") as log:
                self.processes.append(subprocess.Popen(command, stderr=log))

    def wait_for_load(self):
        while sum(node["load_per_sec"] for node in self.run("node", "list")) < 1000:
            time.sleep(0.5)

    def stop(self):
        for process in self.processes:
            process.kill()
            process.wait()


def resize(store):
    time.sleep(10)
    store.log_nodes("adding 9 nodes")
    store.add_nodes(9)
    time.sleep(35)
    store.log_nodes("killing node 2")
    store.processes[1].kill()
    time.sleep(20)
    store.log_nodes("removing 7 nodes")
    removed = [0, 1, 3, 4, 5, 6, 7]
    store.run("node", "remove", *map(store.get_address, removed))
    for index in removed:
        store.processes[index].kill()
    store.log_nodes("removed")


def print_results(store, report):
    for event in store.run("events", "--limit", 1000):
        if event["kind"] in ("placement", "move", "timeline", "node"):
            message = event["message"].split(' of "')[0]
            print(f"{event['timestamp'] / 1e6 - store.started_at:6.1f} s  {message}")
    seconds = report["timeline"]
    print(
        "thousands of writes:",
        *(round(it["table_writes_per_sec"] / 1000) for it in seconds),
    )
    print(
        "p99 in ms:",
        *("-" if it["p99_ms"] is None else round(it["p99_ms"]) for it in seconds),
    )
    for name in FIGURES:
        print(f"{name}: {report[name]}")


def main():
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("scenario", choices=["resize", "hot-tenant"])
    parser.add_argument("--jovial", default=ROOT / "target/release/jovial")
    parser.add_argument("--port", type=int, default=9000, help="the first node's port")
    parser.add_argument(
        "--nodes", type=int, default=3, help="the initial number of nodes"
    )
    parser.add_argument(
        "--first-core", type=int, help="pin each node to one core, from this one"
    )
    parser.add_argument(
        "--keep", type=Path, help="keep the logs and data in this new directory"
    )
    options, bench_arguments = parser.parse_known_args()
    signal.signal(signal.SIGTERM, lambda *_: sys.exit(1))
    with tempfile.TemporaryDirectory() as temporary:
        directory = options.keep or Path(temporary)
        directory.mkdir(exist_ok=options.keep is None)
        store, bench = Store(options, directory), None
        try:
            store.add_nodes(options.nodes)
            time.sleep(1)
            store.run("init")
            workload = Path(__file__).with_name(f"{options.scenario}.toml")
            report = directory / "report.json"
            command = store.create_command(
                "bench", workload, "--report", report, *bench_arguments
            )
            if options.first_core is not None:
                cores = f"{options.first_core + options.nodes}-{os.cpu_count() - 1}"
                command = ["taskset", "-c", cores, *command]
            with open(directory / "bench.log", "w") as log:
                bench = subprocess.Popen(command, stdout=log, stderr=log)
            if options.scenario == "resize":
                store.wait_for_load()
                resize(store)
                if bench.poll() is not None:
                    store.log("the benchmark ended before the scenario did")
            if bench.wait() != 0:
                print((directory / "bench.log").read_text()[-4000:])
            print_results(store, json.loads(report.read_text()))
        finally:
            if bench is not None:
                bench.terminate()
            store.stop()


if __name__ == "__main__":
    main()
