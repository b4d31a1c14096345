"""Whole programs, which must exit."""

import subprocess
import sys

from conftest import Cluster

import jovial


def run_program(source: str, *arguments: str) -> str:
    command = [sys.executable, "-c", f"import jovial, sys, time\n{source}", *arguments]
    return subprocess.check_output(command, text=True, timeout=60)


def test_hold_is_released_during_interpreter_shutdown(cluster: Cluster, table: str) -> None:
    source = """
client = jovial.Client(sys.argv[1])
def generate_timestamps():
    with client.hold(sys.argv[2]) as hold:
        yield hold.timestamp
timestamps = generate_timestamps()
next(timestamps)
while client._connection.monitor._running_lock.locked():
    time.sleep(0.1)
"""
    run_program(source, cluster.sessions[0], table)


def test_timeout_beyond_any_deadline_is_accepted(cluster: Cluster) -> None:
    source = "jovial.Client(sys.argv[1], timeout=sys.maxsize).list_collections()"
    run_program(source, cluster.sessions[0])


def test_signal_handler_makes_call_while_thread_starts(cluster: Cluster) -> None:
    source = """
import signal, threading
client, start, listings = jovial.Client(sys.argv[1]), threading.Thread.start, []
def start_with_signal(thread):
    if thread.name == "jovial":
        threading.Thread.start = start
        signal.raise_signal(signal.SIGALRM)
    start(thread)
signal.signal(signal.SIGALRM, lambda *_: listings.append(client.list_collections()))
threading.Thread.start = start_with_signal
client.list_collections()
assert listings
"""
    run_program(source, cluster.sessions[0])


def test_scan_is_finalized_on_thread_that_is_starting(
    cluster: Cluster, client: jovial.Client, table: str
) -> None:
    with client.transaction() as transaction:
        transaction.write(table, "key", "value")
    source = """
import threading
client, start = jovial.Client(sys.argv[1]), threading.Thread.start
is_closed = threading.Event()
def start_with_finalizer(thread):
    if thread._target.__name__ == "_keep_hold":
        is_suspended.wait()
        start(finalizer := threading.Thread(target=rows.close, daemon=True))
        finalizer.join()
        is_closed.set()
    start(thread)
threading.Thread.start, is_suspended = start_with_finalizer, threading.Event()
rows = client.scan(sys.argv[2])
next(rows)
is_suspended.set()
is_closed.wait()
"""
    run_program(source, cluster.sessions[0], table)


def test_streamed_commit_is_refused_during_interpreter_shutdown(
    cluster: Cluster, table: str
) -> None:
    source = """
client = jovial.Client(sys.argv[1])
client.list_collections()
while client._connection.monitor._running_lock.locked():
    time.sleep(0.1)
class Writer:
    def __del__(self, client=client, table=sys.argv[2]):
        try:
            with client.transaction() as transaction:
                for index in range(6):
                    transaction.write(table, str(index), bytes(10**6))
        except Exception as error:
            print(error, flush=True)
writer = Writer()
"""
    assert "interpreter shutdown" in run_program(source, cluster.sessions[0], table)
