#!/usr/bin/env python3
"""Times one ordered stream of five-table transactions through a session, and checks the result.

It starts a session for the store in JOVIAL_STORE, and needs the package in clients/python.
The interface `grpc` sends serialized messages to `CommitOrdered`, and `python` uses
`Client.open_stream`. Each row has a key of 16 bytes and a value of 64, which are generated before
the timed interval. That interval includes opening the stream and waiting for the last commit.
"""

import argparse
import contextlib
import itertools
import os
import subprocess
import time
from collections.abc import Iterator

import grpc
import jovial
from jovial.v1 import session_pb2 as api

TABLE_COUNT = 5
KEY_BYTES = 16
VALUE_BYTES = 64
TRANSACTIONS_PER_MESSAGE = 100

Transaction = list[tuple[str, bytes, bytes]]


def generate_transaction(tables: list[str]) -> Transaction:
    key = os.urandom(KEY_BYTES)
    return [(table, key, os.urandom(VALUE_BYTES)) for table in tables]


def serialize_message(transactions: list[Transaction]) -> bytes:
    message = api.CommitOrderedRequest()
    for transaction in transactions:
        batches = message.transactions.add().batches
        for table, key, value in transaction:
            batches.add(table=table, keys=[key], values=[value], diffs=[1])
    return message.SerializeToString()


def time_grpc_stream(address: str, transactions: list[Transaction]) -> float:
    """Returns the seconds that `CommitOrdered` takes to commit `transactions`."""
    messages = [
        serialize_message(transactions[start : start + TRANSACTIONS_PER_MESSAGE])
        for start in range(0, len(transactions), TRANSACTIONS_PER_MESSAGE)
    ]
    service = api.DESCRIPTOR.services_by_name["Session"].full_name
    with grpc.insecure_channel(address) as channel:
        commit_ordered = channel.stream_stream(
            f"/{service}/CommitOrdered",
            response_deserializer=api.CommitOrderedResponse.FromString,
        )
        started_at = time.monotonic()
        responses = list(commit_ordered(iter(messages)))
        elapsed_secs = time.monotonic() - started_at
    timestamps = [value for response in responses for value in response.timestamps]
    assert len(timestamps) == len(transactions)
    assert all(earlier < later for earlier, later in itertools.pairwise(timestamps))
    return elapsed_secs


def time_python_stream(address: str, transactions: list[Transaction]) -> float:
    """Returns the seconds that `Client.open_stream` takes to commit `transactions`."""
    with jovial.Client(address) as client:
        started_at = time.monotonic()
        with client.open_stream() as stream:
            for rows in transactions:
                with stream.transaction() as transaction:
                    for table, key, value in rows:
                        transaction.write(table, key, value)
        elapsed_secs = time.monotonic() - started_at
    assert stream.committed_count == len(transactions)
    return elapsed_secs


TIMERS_BY_INTERFACE = {"grpc": time_grpc_stream, "python": time_python_stream}


@contextlib.contextmanager
def start_session(binary: str, address: str) -> Iterator[jovial.Client]:
    argv = [binary, "session", f"--listen={address}", "--log=error"]
    with subprocess.Popen(argv, stdout=subprocess.DEVNULL) as session:
        try:
            with jovial.Client(address) as client:
                yield client
        finally:
            session.terminate()


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("binary", help="the path of the jovial executable")
    parser.add_argument("transaction_count", type=int)
    parser.add_argument("interfaces", nargs="+", choices=TIMERS_BY_INTERFACE)
    parser.add_argument("--port", type=int, default=7480, help="the session's port")
    arguments = parser.parse_args()
    address = f"127.0.0.1:{arguments.port}"
    tables = [f"rate{os.getpid()}/t{index}" for index in range(TABLE_COUNT)]
    transactions = [
        generate_transaction(tables) for _ in range(arguments.transaction_count)
    ]
    expected = sorted((rows[-1][1], rows[-1][2], 1) for rows in transactions)
    with start_session(arguments.binary, address) as client:
        for interface in arguments.interfaces:
            client.create_collections(*tables)
            elapsed_secs = TIMERS_BY_INTERFACE[interface](address, transactions)
            rate = len(transactions) / elapsed_secs
            rows = client.scan(tables[-1])
            assert [(row.key, row.value, row.row_count) for row in rows] == expected
            client.drop_collections(*tables)
            print(f"{interface}: {rate:.0f} transactions/s", flush=True)


if __name__ == "__main__":
    main()
