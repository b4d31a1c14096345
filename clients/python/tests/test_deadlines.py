"""The header `grpc-timeout`. gRPC libraries enforce it too, so these calls use HTTP."""

import http.client
import json
import signal
import time
from collections.abc import Iterable, Iterator
from typing import Any
from unittest import mock

from conftest import WAIT_TIMEOUT_SECS, Cluster, start_cluster, wait_until

import jovial


def call_session(cluster: Cluster, call: str, body: Iterable[bytes], timeout: str) -> list[Any]:
    connection = http.client.HTTPConnection(cluster.sessions[0], timeout=WAIT_TIMEOUT_SECS)
    connection.request("POST", f"/v1/{call}", body, {"grpc-timeout": timeout})
    return [json.loads(line) for line in connection.getresponse()]


def encode_commit(table: str) -> bytes:
    return json.dumps({"writes": [{"table": table, "key": "k", "value": "v"}]}).encode()


def test_commit_nothing_whose_body_follows_its_deadline(
    cluster: Cluster, client: jovial.Client, table: str
) -> None:
    def delay_body() -> Iterator[bytes]:
        time.sleep(2)
        yield encode_commit(table)

    try:
        assert "error" in call_session(cluster, "commit", delay_body(), "200m")[0]
    except ConnectionError:
        # The session has answered, and has closed the connection.
        time.sleep(1)
    assert client.read(table).rows == []
    assert call_session(cluster, "commit", [b"{}"], "soon")[0]["error"] == "invalid"


def test_end_listen_at_its_deadline(cluster: Cluster, table: str) -> None:
    body = json.dumps({"targets": [{"collection": table}]}).encode()
    lines = call_session(cluster, "listen", [body], "2S")
    assert lines[-1]["error"] == "unavailable"


def test_report_sent_commit_as_indeterminate() -> None:
    with start_cluster() as cluster, jovial.Client(cluster.sessions[0]) as client:
        read = json.dumps({"targets": [{"collection": "t/table"}]}).encode()
        commit = [encode_commit("t/table")]
        client.create_collections("t/table")
        assert "timestamp" in call_session(cluster, "commit", commit, "1M")[0]

        def is_commit_sent() -> bool:
            """A session that has already noticed the silence of every node sends nothing."""
            expected_rows = client.read("t/table").rows
            cluster.signal_processes(cluster.store, signal.SIGSTOP)
            try:
                (commit_result,) = call_session(cluster, "commit", commit, "1S")
                (read_result,) = call_session(cluster, "read", [read], "1S")
            finally:
                cluster.signal_processes(cluster.store, signal.SIGCONT)
            assert read_result["error"] == "unavailable"
            if commit_result["error"] == "indeterminate":
                return True
            assert "no store node is reachable" in commit_result["message"]
            assert client.read("t/table").rows == expected_rows
            return False

        wait_until(is_commit_sent)


def test_repeat_large_transaction_that_is_unavailable(client: jovial.Client, table: str) -> None:
    """Its first call is refused, as just after a long pause of the session."""
    stream_type = jovial._transaction._CommitStream
    wait_for_response, refusals = stream_type.wait_for_response, ["the session was stalled"]

    def refuse_once(stream: Any) -> Any:
        if refusals:
            raise jovial.UnavailableError(refusals.pop())
        return wait_for_response(stream)

    send_part = stream_type.send_part
    with (
        mock.patch.object(stream_type, "send_part", lambda *it: not refusals and send_part(*it)),
        mock.patch.object(stream_type, "wait_for_response", refuse_once),
        client.transaction() as transaction,
    ):
        for index in range(30):
            transaction.write(table, str(index), "v" * 50_000)
    assert [row.row_count for row in client.read(table).rows] == [1] * 30
