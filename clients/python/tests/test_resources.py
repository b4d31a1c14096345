"""What the client frees when a caller abandons a call or a handle."""

import contextlib
import gc
from collections.abc import Callable

import pytest
from conftest import wait_until

import jovial

CALL_COUNT = 100


def close_listen(client: jovial.Client, table: str) -> None:
    with contextlib.closing(client.listen(table)) as batches:
        next(batches)


def drop_scan(client: jovial.Client, table: str) -> None:
    next(client.scan(table))


def count_grpc_objects() -> int:
    gc.collect()
    return sum(type(entry).__module__ == "grpc._cython.cygrpc" for entry in gc.get_objects())


@pytest.mark.parametrize("cancel_call", [close_listen, drop_scan])
def test_free_cancelled_calls(
    client: jovial.Client, table: str, cancel_call: Callable[[jovial.Client, str], None]
) -> None:
    with client.transaction() as transaction:
        for index in range(4):
            transaction.write(table, str(index), bytes(200_000))
    initial_count = count_grpc_objects()
    for _ in range(CALL_COUNT):
        cancel_call(client, table)
    assert count_grpc_objects() - initial_count < CALL_COUNT / 4


def test_end_hold_without_reference(client: jovial.Client, table: str) -> None:
    kept = f"{table}-kept"
    client.create_collections(kept)
    with client.hold(kept) as hold:
        timestamp = client.hold(table).timestamp
        wait_until(lambda: client.describe_collection(table).since > timestamp)
        assert client.describe_collection(kept).since <= hold.timestamp
