"""The header `grpc-timeout`. gRPC libraries enforce it too, so these calls use HTTP."""

import http.client
import json
import signal
import time
from collections.abc import Iterable, Iterator
from typing import Any

from conftest import WAIT_TIMEOUT_SECS, Cluster, start_cluster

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
        client.create_collections("t/table")
        assert "timestamp" in call_session(cluster, "commit", [encode_commit("t/table")], "1M")[0]
        read = json.dumps({"targets": [{"collection": "t/table"}]}).encode()
        for address in cluster.store:
            cluster.signal_process(address, signal.SIGSTOP)
        try:
            (commit_result,) = call_session(cluster, "commit", [encode_commit("t/table")], "1S")
            (read_result,) = call_session(cluster, "read", [read], "1S")
        finally:
            for address in cluster.store:
                cluster.signal_process(address, signal.SIGCONT)
        assert (commit_result["error"], read_result["error"]) == ("indeterminate", "unavailable")
