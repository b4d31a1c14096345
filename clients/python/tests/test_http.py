"""Malformed and unusual HTTP requests."""

import http.client
import json
import socket
import subprocess
from pathlib import Path
from typing import Any

import pytest
from conftest import Cluster, wait_until

import jovial


def post(cluster: Cluster, call: str, body: bytes, **headers: str) -> tuple[int, Any]:
    connection = http.client.HTTPConnection(cluster.sessions[0])
    connection.request("POST", f"/v1/{call}", body, headers)
    response = connection.getresponse()
    return response.status, json.load(response)


@pytest.mark.parametrize(
    ("call", "body", "expected_message"),
    [
        ("commit", b'{"writes": [', "malformed JSON"),
        ("commit", b'{"wrties": []}', "unknown field `wrties`"),
        ("commit", b"\xff\xfe{}", "UTF-8"),
        ("commit", b'{"writes": ' + b"[" * 100_000, "malformed JSON"),
        ("commit", b" " * ((4 << 20) + 1), "at most 4194304 bytes"),
        ("commit", b'{"idempotency_key": "no-tenant"}', "TENANT/KEY"),
        ("commit", b'{"idempotency_key": "", "attempt_id": "a"}', "idempotency_key is empty"),
        ("commit", b'{"idempotency_key": ""}', "idempotency_key is empty"),
        ("commit-stream", b'{"part": {"idempotency_key": ""}}', "idempotency_key is empty"),
        ("commit", b'{"idempotency_key": null}', "null"),
        ("commit", b'{"attempt_id": "first"}', "needs an idempotency_key"),
        ("commit", b"", "expected an object"),
        ("commit", b"[]", "expected an object"),
        ("commit", b'{"writes": [{"table": "a/t", "key": "k"}]}', "missing field `value`"),
        ("commit", b'{"writes": [{"table": "a/t", "value": "v"}]}', "missing field `key`"),
        ("commit", b'{"preconditions": [{"table": "a/t"}]}', "missing field `read_timestamp`"),
        ("commit", b'{"metadata_versions": [{"collection": "a/t"}]}', "missing field `version`"),
        ("commit-stream", b"{}\n{\n", "line 2"),
        ("commit-stream", b'{"is_last": true}\n{}\n', "follows the one with is_last"),
        ("set-metadata", b'{"name": "a/t", "expected_version": 0}', "missing field `metadata`"),
        ("release-hold", b"", "missing field `hold`"),
        ("drop-collections", b'{"names": []}', "names must have 1 to"),
        ("read", b'{"timestamp": null}', "null"),
        ("acquire-hold", b'{"timestamp": null}', "null"),
        ("listen", b'{"from_timestamp": null}', "null"),
        ("create-collections", b'{"retention_ms": null}', "null"),
        ("read", b"{}", "targets must have 1 to 4096"),
        ("read", b'{"freshness": "stale"}', "expected `latest` or `available`"),
        (
            "create-view",
            b'{"name": "a/v", "cluster": "c1", "op": "join", "inputs": ["a/t"]}',
            "2 inputs",
        ),
    ],
    ids=lambda value: value if isinstance(value, str) else "body",
)
def test_reject_invalid_request(
    cluster: Cluster, call: str, body: bytes, expected_message: str
) -> None:
    status, response = post(cluster, call, body)
    assert (status, response["error"]) == (400, "invalid")
    assert expected_message in response["message"]


def test_commit_stream_only_with_last_part(
    cluster: Cluster, client: jovial.Client, table: str
) -> None:
    write = {"table": table, "key": "ключ", "value": ""}
    part = json.dumps({"part": {"writes": [write]}}, ensure_ascii=False)
    lines = f"\ufeff{part}\r\n\r\n".encode()
    assert post(cluster, "commit-stream", lines)[0] == 400
    assert client.read(table).rows == []
    assert post(cluster, "commit-stream", lines + b'{"is_last": true}')[0] == 200
    assert client.read(table).rows == [jovial.Row(table, "ключ".encode(), b"", 1)]


def test_return_many_pages_as_one_document(
    cluster: Cluster, client: jovial.Client, table: str
) -> None:
    with client.transaction() as transaction:
        for index in range(20):
            transaction.write(table, b"\xff%02d" % index, "v" * 100_000)
    _, response = post(cluster, "read", json.dumps({"targets": [{"collection": table}]}).encode())
    assert len(response["rows"]) == 20
    assert response["rows"][0]["key"] == {"base64": "/zAw"}


def test_commit_batch_only_with_equal_columns(
    cluster: Cluster, client: jovial.Client, table: str
) -> None:
    for diffs, expected_status in (([1], 400), ([1, 2], 200)):
        batch = {"table": table, "keys": ["a", "b"], "values": ["", ""], "diffs": diffs}
        assert (
            post(cluster, "commit", json.dumps({"batches": [batch]}).encode())[0] == expected_status
        )
    assert [row.row_count for row in client.read(table).rows] == [1, 2]


@pytest.mark.parametrize(
    ("fields", "part_count", "expected_message"),
    [
        ({"range": {"start": "b", "end": "a"}}, 1, "range is reversed"),
        ({"range": {"start": "", "end": ""}}, 1, "end of the range is empty"),
        ({"read_timestamp": 0}, 1, "no read_timestamp"),
        ({"read_timestamp": 1 << 62}, 1, "in the future"),
        ({"key": "k" * 9000}, 1, "key is too large"),
        ({}, 4097, "precondition_count=4097"),
        ({"key": "k" * 8000}, 525, "precondition_key_bytes"),
    ],
)
def test_reject_invalid_preconditions(
    cluster: Cluster,
    client: jovial.Client,
    table: str,
    fields: dict[str, Any],
    part_count: int,
    expected_message: str,
) -> None:
    precondition = {"table": table, "read_timestamp": client.read(table).timestamp} | fields
    lines = f"{json.dumps({'part': {'preconditions': [precondition]}})}\n" * part_count
    status, response = post(cluster, "commit-stream", f'{lines}{{"is_last": true}}'.encode())
    assert (status, response["error"]) == (400, "invalid")
    assert expected_message in response["message"]


def test_abort_attempt_and_keep_key_usable(cluster: Cluster, table: str) -> None:
    first, second = (
        json.dumps({"idempotency_key": f"{table}-key", "attempt_id": attempt_id}).encode()
        for attempt_id in ("first", "second")
    )
    assert not post(cluster, "get-outcome", first)[1]["is_committed"]
    assert post(cluster, "commit", first)[1]["error"] == "fenced"
    commit = post(cluster, "commit", second)[1]
    assert not commit["is_duplicate"]
    assert post(cluster, "get-outcome", second)[1]["timestamp"] == commit["timestamp"]


def test_refuse_unknown_call_and_browser_request(cluster: Cluster) -> None:
    assert post(cluster, "unknown", b"{}")[1]["error"] == "not_found"
    assert post(cluster, "list-collections", b"{}", Origin="null")[1]["error"] == "denied"


def test_enable_keepalive_on_connection(cluster: Cluster) -> None:
    """An HTTP/1 listen without progress sends nothing else that would detect a dead caller."""
    host, port = cluster.sessions[0].split(":")
    with socket.create_connection((host, int(port))) as connection:
        ports = [f"{int(port):04X}", f"{connection.getsockname()[1]:04X}"]

        def has_keepalive_timer() -> bool:
            rows = [line.split() for line in Path("/proc/net/tcp").read_text().splitlines()]
            return any(
                [row[1][-4:], row[2][-4:]] == ports and row[5].startswith("02:") for row in rows
            )

        wait_until(has_keepalive_timer)


def test_refuse_latest_updates_after_future_time(
    cluster: Cluster, client: jovial.Client, table: str
) -> None:
    # The session asks the timeline for the latest time of a source, as for several partitions.
    client.create_collections(f"{table}-source", kind="source")
    future = client.read(table).timestamp + 9_000_000
    request = {"targets": [{"collection": f"{table}-source"}], "updates_after": future}
    status, response = post(cluster, "read", json.dumps(request).encode())
    assert (status, response.get("error")) == (400, "invalid")
    assert "above the latest time" in response["message"]


def test_early_response_reaches_caller_that_is_still_sending(cluster: Cluster, table: str) -> None:
    def build_body(idempotency_key: str) -> bytes:
        writes = [{"table": table, "key": str(index), "value": "v" * 10**6} for index in range(20)]
        parts = [{"idempotency_key": idempotency_key}, *({"writes": [write]} for write in writes)]
        lines = [*({"part": part} for part in parts), {"is_last": True}]
        return "\n".join(map(json.dumps, lines)).encode()

    status, first = post(cluster, "commit-stream", build_body(f"{table}-stream"))
    assert status == 200, first
    _, repeat = post(cluster, "commit-stream", build_body(f"{table}-stream"))
    assert (repeat["is_duplicate"], repeat["timestamp"]) == (True, first["timestamp"])
    assert "TENANT/KEY" in post(cluster, "commit-stream", build_body("no-tenant"))[1]["message"]
    command = ["curl", "-sS", "--max-time", "30", "--http2-prior-knowledge", "--data-binary", "@-"]
    command.append(f"http://{cluster.sessions[0]}/v1/commit-stream")
    output = subprocess.check_output(command, input=build_body(f"{table}-stream"))
    assert json.loads(output) == repeat
