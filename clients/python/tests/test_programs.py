"""Whole programs, which must exit."""

import subprocess
import sys

from conftest import Cluster


def run_program(source: str, *arguments: str) -> None:
    command = [sys.executable, "-c", f"import jovial, sys, time\n{source}", *arguments]
    subprocess.run(command, check=True, timeout=60)


def test_hold_is_released_during_interpreter_shutdown(cluster: Cluster, table: str) -> None:
    source = """
client = jovial.Client(sys.argv[1])
def generate_timestamps():
    with client.hold(sys.argv[2]) as hold:
        yield hold.timestamp
timestamps = generate_timestamps()
next(timestamps)
while client._connection.monitor._is_running:
    time.sleep(0.1)
"""
    run_program(source, cluster.sessions[0], table)


def test_timeout_beyond_any_deadline_is_accepted(cluster: Cluster) -> None:
    source = "jovial.Client(sys.argv[1], timeout=sys.maxsize).list_collections()"
    run_program(source, cluster.sessions[0])
