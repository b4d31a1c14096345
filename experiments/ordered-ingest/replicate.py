#!/usr/bin/env python3
"""Replicates pgbench into a store, measures the lag, and checks the result against PostgreSQL.

--binary-dir must have jovial, postgres-replicator and sqlite_sink. Without --store, it starts a local
cluster. With --faults, it kills and pauses replicators and sinks, and that cluster's nodes and sessions.

The commit order and the commit times come from a slot of its own, through test_decoding. The lag of a
transaction lasts from its commit in PostgreSQL until `jovial listen` has printed its row.
"""

import argparse
import collections
import contextlib
import datetime
import itertools
import json
import os
import random
import re
import signal
import sqlite3
import subprocess
import tempfile
import threading
import time
import urllib.request
from collections.abc import Callable
from pathlib import Path
from typing import Any

Arguments = list[str | Path]
Record = dict[str, Any]
Commit = tuple[list[str], float]

AMOUNT_COLUMNS = {
    "accounts": "abalance",
    "tellers": "tbalance",
    "branches": "bbalance",
    "history": "delta",
}
HISTORY_COLUMNS = ["tid", "bid", "aid", "delta"]
POSTGRES_DIRECTORY = max(Path("/usr/lib/postgresql").iterdir()) / "bin"
# PostgreSQL refuses to run as root.
POSTGRES_USER = {"user": "nobody"} if os.geteuid() == 0 else {}


def wait_until(
    description: str, condition: Callable[[], object], timeout_secs: float = 180
) -> object:
    deadline = time.monotonic() + timeout_secs
    while not (value := condition()):
        assert time.monotonic() < deadline, f"timed out waiting for {description}"
        time.sleep(0.1)
    return value


class Process:
    """A process that this script has started, directly or through `jovial up`."""

    def __init__(
        self, run: "Run", role: str, argv: Arguments, pid: int | None = None
    ) -> None:
        self.run, self.role, self.argv, self.pid = run, role, argv, pid
        if pid is None:
            self.start()

    def start(self) -> None:
        with (self.run.directory / f"{self.role}.log").open("a") as log:
            self.pid = self.run.spawn(self.argv, stdout=log, stderr=log).pid

    def inject_fault(self, is_kill: bool, duration_secs: float) -> None:
        os.kill(self.pid, signal.SIGKILL if is_kill else signal.SIGSTOP)
        time.sleep(duration_secs)
        self.start() if is_kill else os.kill(self.pid, signal.SIGCONT)


class Run(contextlib.ExitStack):
    def __init__(self, options: argparse.Namespace, directory: Path) -> None:
        super().__init__()
        self.options, self.directory, self.processes, self.sessions = (
            options,
            directory,
            [],
            [],
        )
        self.jovial = options.binary_dir / "jovial"
        self.tenant = f"pg{os.getpid()}"
        self.names = {
            table: f"{self.tenant}/public.pgbench_{table}" for table in AMOUNT_COLUMNS
        }
        self.is_finished = threading.Event()
        os.environ.update(
            PGHOST=str(directory), PGUSER="postgres", PGDATA=str(directory / "pg")
        )

    def spawn(
        self, argv: Arguments, stop_signal: int = signal.SIGKILL, **arguments: Any
    ) -> subprocess.Popen[bytes]:
        process = subprocess.Popen(argv, cwd=self.directory, **arguments)
        self.callback(process.wait)
        self.callback(process.send_signal, stop_signal)
        return process

    def run_postgres_tool(self, program: str, *arguments: str) -> str:
        argv = [POSTGRES_DIRECTORY / program, *arguments]
        return subprocess.check_output(
            argv, text=True, cwd=self.directory, **POSTGRES_USER
        )

    def run_sql(self, sql: str) -> list[str]:
        return self.run_postgres_tool("psql", "-XAtqc", sql).splitlines()

    def read_snapshot(self, *names: str) -> Record | None:
        result = subprocess.run(
            [self.jovial, "--json", "read", *names], capture_output=True, check=False
        )
        return json.loads(result.stdout) if result.returncode == 0 else None

    def start_store(self) -> None:
        os.environ["JOVIAL_STORE"] = self.options.store
        if self.options.store:
            return
        port, manifest = self.options.port, self.directory / "store/cluster.json"
        os.environ["JOVIAL_STORE"] = ",".join(
            f"127.0.0.1:{port + index}" for index in range(3)
        )
        argv = [self.jovial, "up", f"--port={port}", "--sessions=2", "--data-dir=store"]
        self.spawn(
            argv, signal.SIGTERM, stdout=subprocess.DEVNULL, stderr=subprocess.DEVNULL
        )
        wait_until("the store", manifest.exists)
        for entry in json.loads(manifest.read_text())["processes"]:
            self.processes.append(
                Process(self, entry["role"], entry["argv"], entry["pid"])
            )
            self.sessions += [entry["address"]] if entry["role"] == "session" else []

    def start_postgres(self) -> None:
        self.directory.chmod(0o777)
        self.run_postgres_tool("initdb", "-Upostgres", "-EUTF8", "-Atrust")
        settings = [
            "listen_addresses=",
            "wal_level=logical",
            "shared_buffers=512MB",
            "timezone=UTC",
        ]
        argv = [POSTGRES_DIRECTORY / "postgres", "-k", self.directory]
        argv += [f"-c{setting}" for setting in settings]
        self.spawn(argv, signal.SIGQUIT, stderr=subprocess.DEVNULL, **POSTGRES_USER)
        is_ready = [POSTGRES_DIRECTORY / "pg_isready", "-q"]
        wait_until("PostgreSQL", lambda: subprocess.call(is_ready) == 0)
        self.run_postgres_tool("pgbench", "-iq", f"--scale={self.options.scale}")
        for table in AMOUNT_COLUMNS if self.options.full_identity else []:
            self.run_sql(f"ALTER TABLE pgbench_{table} REPLICA IDENTITY FULL")
        self.run_sql("CREATE PUBLICATION everything FOR ALL TABLES")
        self.run_sql(
            "SELECT pg_create_logical_replication_slot('oracle', 'test_decoding')"
        )

    def start_replication(self) -> int:
        """Returns a timestamp at which the tables have the snapshot."""
        binaries, store = self.options.binary_dir, os.environ["JOVIAL_STORE"]
        argv = [binaries / "postgres-replicator", f"--tenant={self.tenant}"]
        for _ in range(2):
            self.processes.append(
                Process(self, "replicator", [*argv, "--publication=everything"])
            )
        started_at, position = time.monotonic(), f"{self.tenant}/slot-jovial"
        wait_until(
            "the snapshot", lambda: (self.read_snapshot(position) or {}).get("rows")
        )
        print(f"the snapshot took {time.monotonic() - started_at:.1f} s")
        argv = [binaries / "sqlite_sink", f"--store={store}", "--database=sink.db"]
        for _ in range(2 if self.options.sink else 0):
            self.processes.append(Process(self, "sink", [*argv, *self.names.values()]))
        if self.options.sink:
            wait_until("the sink's snapshot", self.get_sink_upper)
        return self.read_snapshot(position)["timestamp"]

    def get_sink_upper(self) -> int:
        with (
            contextlib.suppress(sqlite3.OperationalError),
            contextlib.closing(sqlite3.connect(self.directory / "sink.db")) as database,
        ):
            return (database.execute("SELECT upper FROM sink_state").fetchone() or [0])[
                0
            ]
        return 0

    def inject_faults(self, counts: collections.Counter[str]) -> None:
        generator = random.Random(self.options.seed)
        roles = sorted({process.role for process in self.processes})
        for index in itertools.count():
            if self.is_finished.wait(generator.uniform(0.5, 1.5)):
                return
            role, is_kill = roles[index % len(roles)], index // len(roles) % 2 == 0
            candidates = [process for process in self.processes if process.role == role]
            # One of two replicators or sinks is a standby, so both get the fault, in turn.
            count = 2 if role in ("replicator", "sink") else 1
            for process in generator.sample(candidates, count):
                process.inject_fault(
                    is_kill, generator.uniform(1, 2 if is_kill else 4.5)
                )
                counts[f"{role} {'kills' if is_kill else 'pauses'}"] += 1

    def read_through_sessions(self, totals: list[collections.Counter[str]]) -> None:
        """Adds the sums of the tellers and of the branches in each snapshot to `totals`."""
        tables = ["tellers", "branches"]
        request = json.dumps(
            {"targets": [{"collection": self.names[it]} for it in tables]}
        )
        for address in itertools.cycle(self.sessions):
            if self.is_finished.wait(0.05):
                return
            with contextlib.suppress(OSError):
                response = urllib.request.urlopen(
                    f"http://{address}/v1/read", request.encode(), 1
                )
                totals.append(self.sum_amounts(json.load(response)["rows"], "count"))

    def sum_amounts(
        self, rows: list[Record], count_field: str
    ) -> collections.Counter[str]:
        sums = collections.Counter()
        for row in rows:
            table = row["collection"].rpartition("_")[2]
            sums[table] += (
                int(json.loads(row["value"])[AMOUNT_COLUMNS[table]]) * row[count_field]
            )
        return sums

    def list_upstream_commits(self) -> list[Commit]:
        """Returns the history row and the commit time of each transaction, in order of commit."""
        query = "SELECT data FROM pg_logical_slot_get_changes('oracle', NULL, NULL, "
        query += "'include-timestamp', 'on', 'skip-empty-xacts', 'on') "
        query += "WHERE data ~ '^(COMMIT|table public.pgbench_history)'"
        lines = self.run_sql(query)
        return [
            (
                re.findall(r"\[integer\]:(-?\d+)", row),
                datetime.datetime.fromisoformat(
                    re.search(r"\(at (.*)\)", commit)[1]
                ).timestamp(),
            )
            for row, commit in zip(lines[::2], lines[1::2], strict=True)
        ]

    def check_transactions(self, commits: list[Commit]) -> None:
        """Checks that each timestamp has one whole transaction, in PostgreSQL's order."""
        updates, actual = collections.defaultdict(list), []
        for line in (self.directory / "updates").open():
            record = json.loads(line) if line.endswith("\n") else {}
            assert "error" not in record, record
            if "diff" in record:
                updates[record["timestamp"]].append(record)
            for _, rows in sorted(updates.items()) if "upper" in record else []:
                sums = self.sum_amounts(rows, "diff")
                assert len({sums[table] for table in AMOUNT_COLUMNS}) == 1, rows
                (history,) = (
                    row for row in rows if row["collection"] == self.names["history"]
                )
                value = json.loads(history["value"])
                actual.append([value[column] for column in HISTORY_COLUMNS])
            if "upper" in record:
                updates.clear()
        assert actual == [row for row, _ in commits], (
            "the transactions or their order differ"
        )

    def check_final_tables(self) -> None:
        for table, name in self.names.items():
            columns = self.run_sql(
                "SELECT string_agg(format('%L, nullif(concat(%I), CASE WHEN %2$I IS NULL THEN %L END)', "
                "attname, attname, ''), ',' ORDER BY attnum) FROM pg_attribute "
                f"WHERE attrelid = 'pgbench_{table}'::regclass AND attnum > 0"
            )[0]
            lines = self.run_sql(
                f"SELECT json_build_object({columns}) FROM pgbench_{table}"
            )
            expected = collections.Counter(
                tuple(json.loads(line).items()) for line in lines
            )
            results = {
                "store": [
                    (row["value"], row["count"])
                    for row in self.read_snapshot(name)["rows"]
                ]
            }
            if self.options.sink:
                query = "SELECT value, count FROM rows WHERE collection = ?"
                with contextlib.closing(
                    sqlite3.connect(self.directory / "sink.db")
                ) as database:
                    results["sink"] = database.execute(query, [name]).fetchall()
            for label, rows in results.items():
                actual = {
                    tuple(json.loads(value).items()): count for value, count in rows
                }
                assert actual == expected and len(rows) == len(expected), (
                    f"{label}: {table} differs"
                )


def run_experiment(run: Run, options: argparse.Namespace) -> None:
    run.start_store()
    run.start_postgres()
    listen = [run.jovial, "--json", "listen", f"--after={run.start_replication()}"]
    updates_path = run.directory / "updates"
    run.spawn([*listen, *run.names.values()], stdout=updates_path.open("w"))
    history = run.spawn([*listen, run.names["history"]], stdout=subprocess.PIPE).stdout
    arrivals, fault_counts, totals = [], collections.Counter(), []
    arrival_times = (time.time() for line in history if b'"diff"' in line)
    threading.Thread(target=arrivals.extend, args=[arrival_times], daemon=True).start()
    threads = [threading.Thread(target=run.read_through_sessions, args=[totals])]
    if options.faults:
        threads.append(threading.Thread(target=run.inject_faults, args=[fault_counts]))
    for thread in threads:
        thread.start()
    try:
        load = [
            f"--client={options.client_count}",
            "--jobs=2",
            f"--time={options.duration_secs}",
        ]
        output = run.run_postgres_tool(
            "pgbench", "--no-vacuum", "--protocol=prepared", *load
        )
    finally:
        run.is_finished.set()
        for thread in threads:
            thread.join()
    print(re.search(r"tps = \d+", output)[0], dict(fault_counts))
    transaction_count = int(run.run_sql("SELECT count(*) FROM pgbench_history")[0])
    wait_until("the last transaction", lambda: len(arrivals) >= transaction_count)
    commits = run.list_upstream_commits()
    lags = sorted(
        arrival - commit[1] for arrival, commit in zip(arrivals, commits, strict=True)
    )
    p50, p99, maximum = (
        1000 * lags[int(share * (len(lags) - 1))] for share in (0.5, 0.99, 1)
    )
    print(
        f"{len(commits)} transactions, lag in ms: {p50=:.1f}, {p99=:.1f}, {maximum=:.1f}"
    )
    timestamp = run.read_snapshot(run.names["branches"])["timestamp"]
    if options.sink:
        wait_until("the sink", lambda: run.get_sink_upper() > timestamp)

    def has_all_updates() -> bool:
        tail = subprocess.check_output(["tail", "-n2", updates_path], text=True)
        return any(
            int(upper) > timestamp for upper in re.findall(r'"upper":(\d+)', tail)
        )

    wait_until("the listener", has_all_updates)
    assert all(sums["tellers"] == sums["branches"] for sums in totals), (
        "a read is unbalanced"
    )
    run.check_transactions(commits)
    run.check_final_tables()
    print(
        f"every timestamp, {len(totals)} reads through sessions and the final tables are right"
    )


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument(
        "--binary-dir", type=lambda path: Path(path).resolve(), required=True
    )
    parser.add_argument("--store", default=os.environ.get("JOVIAL_STORE", ""))
    parser.add_argument("--port", type=int, default=7400)
    parser.add_argument("--scale", type=int, default=10)
    parser.add_argument("--client-count", type=int, default=8)
    parser.add_argument("--duration-secs", type=int, default=60)
    parser.add_argument("--full-identity", action="store_true")
    parser.add_argument("--sink", action="store_true")
    parser.add_argument("--faults", action="store_true")
    parser.add_argument("--seed", type=int, default=1)
    options = parser.parse_args()
    with (
        tempfile.TemporaryDirectory() as directory,
        Run(options, Path(directory)) as run,
    ):
        try:
            run_experiment(run, options)
        finally:
            subprocess.run(
                "tail -n 12 replicator.log sink.log",
                shell=True,
                cwd=directory,
                check=False,
            )


if __name__ == "__main__":
    main()
