"""The client when its session, or the connection to it, fails."""

import contextlib
import signal
import socket
import threading
import time
from collections.abc import Iterator
from concurrent.futures import ThreadPoolExecutor
from typing import Any
from unittest import mock

import grpc
import pytest
from conftest import Cluster, start_cluster, wait_until
from test_client import LARGE_ROW_COUNT, commit_row, read_keys, write_large_rows

import jovial
from jovial import _connection, _transaction


class Proxy:
    """Forwards connections to `target`. While `is_mute`, it discards the responses."""

    def __init__(self, target: str) -> None:
        host, _, port = target.rpartition(":")
        self._target = (host, int(port))
        self._listener = socket.create_server(("127.0.0.1", 0))
        self._sockets = [self._listener]
        self.address = f"127.0.0.1:{self._listener.getsockname()[1]}"
        self.is_mute = False
        threading.Thread(target=self._accept_connections, daemon=True).start()

    def close(self) -> None:
        for entry in self._sockets:
            with contextlib.suppress(OSError):
                entry.shutdown(socket.SHUT_RDWR)
            entry.close()

    def _accept_connections(self) -> None:
        with contextlib.suppress(OSError):
            while True:
                pair = (self._listener.accept()[0], socket.create_connection(self._target))
                self._sockets += pair
                for arguments in ((*pair, False), (*reversed(pair), True)):
                    threading.Thread(target=self._copy_bytes, args=arguments, daemon=True).start()

    def _copy_bytes(self, source: socket.socket, sink: socket.socket, is_response: bool) -> None:
        with contextlib.suppress(OSError):
            while data := source.recv(1 << 16):
                if not (is_response and self.is_mute):
                    sink.sendall(data)


@pytest.fixture
def proxy(cluster: Cluster) -> Iterator[Proxy]:
    with contextlib.closing(Proxy(cluster.sessions[0])) as proxy:
        yield proxy


def test_raise_indeterminate_for_commit_that_close_interrupts(
    proxy: Proxy, client: jovial.Client, table: str
) -> None:
    with jovial.Client(proxy.address) as writer, ThreadPoolExecutor() as executor:
        commit_row(writer, table, "first")
        proxy.is_mute = True
        commit = executor.submit(commit_row, writer, table, "second")
        wait_until(lambda: b"second" in read_keys(client, table))
        writer.close()
        with pytest.raises(jovial.IndeterminateError):
            commit.result()
        with pytest.raises(jovial.InvalidError, match="closed"):
            commit_row(writer, table, "third")


@pytest.mark.parametrize("has_key", [False, True])
def test_report_own_commit_after_lost_response(
    cluster: Cluster, proxy: Proxy, client: jovial.Client, table: str, has_key: bool
) -> None:
    with (
        jovial.Client([proxy.address, cluster.sessions[1]]) as writer,
        writer.transaction(f"{table}-key" if has_key else None) as transaction,
    ):
        commit_row(writer, table, "first")
        proxy.is_mute = True
        transaction.write(table, "second", "")
    assert not transaction.is_duplicate
    assert [row.row_count for row in client.read(table).rows] == [1, 1]


def test_report_duplicate_after_lost_stream(
    cluster: Cluster, proxy: Proxy, client: jovial.Client, table: str
) -> None:
    key = f"{table}-key"
    with (
        jovial.Client([proxy.address, cluster.sessions[1]]) as writer,
        writer.transaction(key) as transaction,
    ):
        transaction.write(table, "streamed", bytes(600_000))
        transaction.write(table, "streamed", bytes(600_000))
        proxy.close()
        with client.transaction(key) as other:
            other.write(table, "other", "")
    assert (transaction.is_duplicate, transaction.timestamp) == (True, other.timestamp)
    assert read_keys(client, table) == [b"other"]


def test_leave_silent_session_within_timeout(cluster: Cluster, proxy: Proxy, table: str) -> None:
    proxy.is_mute = True
    # Each silent session would otherwise take the whole timeout.
    addresses = [proxy.address] * 8 + [cluster.sessions[1]]
    with (
        jovial.Client(addresses, timeout=15) as writer,
        jovial.Client(addresses, timeout=15) as reader,
    ):
        commit_row(writer, table, "key")
        assert read_keys(reader, table) == [b"key"]


def test_resume_listen_after_silent_session(
    cluster: Cluster, proxy: Proxy, client: jovial.Client, table: str
) -> None:
    name = f"{table}-retained"
    client.create_collections(name, retention_ms=20_000)
    with jovial.Client([proxy.address] * 8 + [cluster.sessions[1]]) as listener:
        batches = listener.listen(name)
        next(batches)
        proxy.is_mute = True
        commit_row(client, name, "key")
        updates = next(batch.updates for batch in batches if batch.updates)
        assert [update.key for update in updates] == [b"key"]


@pytest.mark.parametrize("is_silent", [False, True])
def test_resume_listen_that_was_idle_for_longer_than_timeout(
    cluster: Cluster, proxy: Proxy, client: jovial.Client, table: str, is_silent: bool
) -> None:
    name = f"{table}-source"
    client.create_collections(name, kind="source")
    with (
        ThreadPoolExecutor() as executor,
        jovial.Client([proxy.address, cluster.sessions[1]]) as listener,
        mock.patch.object(_connection, "time", wraps=time) as clock,
    ):

        def has_started() -> bool:
            calls = [call for it in listener._connection._sessions for call in it.list_calls()]
            listens = [call for call in calls if call.repeatable_since is not None]
            return any(call.rpc._state.initial_metadata for call in listens)

        clock.monotonic = lambda: time.monotonic() - 3600
        version = client.describe_collection(name).history_version
        batches = listener.listen(name, from_timestamp=1, history_version=version)
        batch = executor.submit(next, batches)
        wait_until(has_started)
        clock.monotonic = time.monotonic
        proxy.is_mute = True
        if not is_silent:
            proxy.close()
        client.drop_collections(name)
        with pytest.raises(jovial.NotFoundError):
            batch.result()


@pytest.mark.parametrize("has_expired", [False, True])
def test_exclude_recreated_source_from_moved_hold(
    client: jovial.Client, table: str, has_expired: bool
) -> None:
    replaced, kept = f"{table}-replaced", f"{table}-kept"
    client.create_collections(replaced, kept, kind="source")
    versions = {name: client.describe_collection(name).history_version for name in (replaced, kept)}
    with client.hold(replaced, kept, timestamp=jovial.Position(5, versions)) as hold:
        first_grant = hold._grant
        client.drop_collections(replaced)
        client.create_collections(replaced, kind="source")
        if has_expired:
            hold._release_grants(first_grant)
        wait_until(lambda: hold._partial_grant or hold._grant != first_grant)
        assert hold._partial_grant, "the hold has moved to the new source"


def test_move_hold_to_second_session() -> None:
    with start_cluster() as cluster, jovial.Client(cluster.sessions) as client:
        client.create_collections("a/table", retention_ms=0)
        commit_row(client, "a/table", "key")
        with client.hold("a/table") as hold, jovial.Client(cluster.sessions[0]) as other:
            # The first session's holds end together, so this one shows when that has happened.
            other.create_collections("a/witness", retention_ms=0)
            witness = other.hold("a/witness")
            cluster.signal_session(0, signal.SIGKILL)
            wait_until(lambda: client.describe_collection("a/witness").since > witness.timestamp)
            assert len(client.read("a/table", timestamp=hold.timestamp).rows) == 1


def test_move_hold_of_which_one_collection_was_dropped() -> None:
    with start_cluster() as cluster, jovial.Client(cluster.sessions) as client:
        client.create_collections("a/first", "a/dropped", "a/last", "a/witness", retention_ms=0)
        with (
            client.hold("a/first", "a/dropped", "a/last") as hold,
            jovial.Client(hold._grant[0]._address) as other,
        ):
            witness = other.hold("a/witness")
            client.drop_collections("a/dropped")
            cluster.signal_session(cluster.sessions.index(hold._grant[0]._address), signal.SIGKILL)
            since = witness.timestamp
            for _ in range(2):
                wait_until(lambda: client.describe_collection("a/witness").since > since)  # noqa: B023
                since = client.read("a/witness").timestamp
            assert client.read("a/first", "a/last", timestamp=hold.timestamp).rows == []


def test_send_heartbeats_while_streamed_transaction_is_written(
    client: jovial.Client, table: str, monkeypatch: pytest.MonkeyPatch
) -> None:
    generate_requests, empty_requests = _transaction._CommitStream._generate_requests, []

    def record_requests(*arguments: Any) -> Iterator[object]:
        for request in generate_requests(*arguments):
            if request.ByteSize() == 0:
                empty_requests.append(request)
            yield request

    monkeypatch.setattr(_transaction, "HEARTBEAT_INTERVAL_SECS", 0.01)
    monkeypatch.setattr(_transaction._CommitStream, "_generate_requests", record_requests)
    with client.transaction() as transaction:
        transaction.write(table, "first", bytes(600_000))
        transaction.write(table, "second", bytes(600_000))
        for _ in range(3):
            previous_count = len(empty_requests)
            transaction.write(table, "slow", "")
            wait_until(lambda: len(empty_requests) > previous_count)  # noqa: B023
    assert read_keys(client, table) == [b"first", b"second", b"slow"]


@pytest.mark.parametrize("is_kept", [False, True])
def test_repeat_large_transaction_through_second_session(
    cluster: Cluster, table: str, is_kept: bool
) -> None:
    """The client repeats a transaction whose rows it has kept, and the caller any other."""
    with jovial.Client(cluster.sessions) as writer, contextlib.ExitStack() as stack:
        # Open streams fill the first session's request budget, but leave room for a small call.
        channel = stack.enter_context(grpc.insecure_channel(cluster.sessions[0]))
        has_ended = threading.Event()
        stack.callback(has_ended.set)
        method: Any = channel.stream_unary("/jovial.v1.Session/CommitStream")
        streams = [method.future(iter(has_ended.wait, True)) for _ in range(128)]
        wait_until(lambda: any(stream.done() for stream in streams))
        next(stream for stream in streams if not stream.done()).cancel()
        with jovial.Client(cluster.sessions[0]) as first:
            first.describe_collection(table)
        if not is_kept:
            stack.enter_context(mock.patch("jovial._transaction.MAX_KEPT_BYTES", 0))
            with pytest.raises(jovial.OverloadedError), writer.transaction() as transaction:
                write_large_rows(transaction, table)
        with writer.transaction() as transaction:
            write_large_rows(transaction, table)
        assert [row.row_count for row in writer.read(table).rows] == [1] * LARGE_ROW_COUNT


def test_resume_listens_after_session_is_terminated() -> None:
    with start_cluster() as cluster, jovial.Client(cluster.sessions) as client:
        client.create_collections("a/table", "a/witness", retention_ms=0)
        batches = client.listen("a/table")
        next(batches)
        # This call keeps the session running while it stops, so a release would reach the store.
        host, port = cluster.sessions[0].split(":")
        with socket.create_connection((host, int(port))) as call:
            call.sendall(b"POST /v1/commit HTTP/1.1\r\nHost: a\r\nContent-Length: 9\r\n\r\n")
            next(batches)
            cluster.signal_session(0, signal.SIGTERM)
            with jovial.Client(cluster.sessions[1]) as other:
                end = other.read("a/witness").timestamp + 2_000_000
                wait_until(lambda: other.describe_collection("a/witness").since > end)
                commit_row(other, "a/table", "key")
        updates = next(batch.updates for batch in batches if batch.updates)
        assert [update.key for update in updates] == [b"key"]


def test_retry_before_long_retry_after_ends(cluster: Cluster) -> None:
    attempt = mock.Mock(side_effect=[jovial.OverloadedError("over the write quota", 1000), None])
    with (
        contextlib.closing(_connection.Connection(cluster.sessions, None, 2000)) as connection,
        mock.patch.object(_connection, "time", monotonic=lambda: 0) as clock,
    ):
        connection.retry(attempt)
    clock.sleep.assert_called_once_with(5)
