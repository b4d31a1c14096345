"""A session's pause must refuse exactly the calls that have waited past their timeout."""

import contextlib
import json
import signal
import time

import pytest

from cluster import SESSION_INDEX, build_write, require_condition, retry_request

TABLE = "acme/orders"
TIMEOUT_SECS = 5


@pytest.fixture
def session(cluster):
    cluster.start_store(node_count=1)
    cluster.run_step("collection", "create", TABLE)
    cluster.start_session()
    return cluster.processes[f"session{SESSION_INDEX}"]


@contextlib.contextmanager
def pause_process(process, min_duration_secs):
    """Stops `process` for the body of the `with`, and for at least `min_duration_secs`."""
    process.send_signal(signal.SIGSTOP)
    resume_at = time.monotonic() + min_duration_secs
    yield
    time.sleep(max(0, resume_at - time.monotonic()))
    process.send_signal(signal.SIGCONT)


def send_call(cluster, call_name, body, timeout_ms=1000 * TIMEOUT_SECS):
    """Returns the connection, which has the response."""
    connection = cluster.connect_session()
    cluster.cleanup_stack.callback(connection.close)
    # The session may respond before the end of `body`.
    with contextlib.suppress(BrokenPipeError, ConnectionResetError):
        connection.request("POST", f"/v1/{call_name}", body, {"grpc-timeout": f"{timeout_ms}m"})
    return connection


def read_response(connection):
    try:
        return connection.getresponse().read().decode()
    except ConnectionError as error:
        return repr(error)


@pytest.mark.known_issue("a stall counts until the session has run for 2 s", strict=False)
def test_accept_commit_after_several_short_pauses(cluster, session, is_control):
    for _ in range(1 if is_control else 5):
        with pause_process(session, 1.2):
            pass
        time.sleep(0.25)
    commit = send_call(cluster, "commit", json.dumps({"writes": [build_write(TABLE)]}))
    assert "while the session was stalled" not in read_response(commit)


@pytest.mark.known_issue("a deadline counts from the start of a recent pause", strict=False)
def test_give_whole_timeout_to_call_after_pause(cluster, session, is_control):
    def generate_parts():
        for index in range(6):
            time.sleep(0.5)
            part = {"part": {"writes": [build_write(TABLE, str(index))]}, "is_last": index == 5}
            yield json.dumps(part).encode() + b"\n"

    with pause_process(session, 3):
        pass
    time.sleep(3 if is_control else 0.2)
    started_at = time.monotonic()
    response = read_response(send_call(cluster, "commit-stream", generate_parts()))
    has_timeout_passed = time.monotonic() - started_at >= TIMEOUT_SECS
    assert "deadline" not in response or has_timeout_passed, response


@pytest.mark.known_issue("a session does not notice a pause of less than 1 s", strict=False)
def test_drop_no_later_owner_of_name_after_short_pause(cluster, session, is_control):
    other_index, timeout_ms = SESSION_INDEX + 1, 100
    cluster.start_session(index=other_index)
    with pause_process(session, 1.5 if is_control else 0):
        time.sleep(0.02)
        drop = send_call(cluster, "drop-collections", json.dumps({"names": [TABLE]}), timeout_ms)
        time.sleep(2 * timeout_ms / 1000)
        fields = {"index": other_index, "names": [TABLE]}
        repeat = retry_request(lambda: cluster.call_session("drop-collections", **fields))
        repeat.require_success(unless="not_found")
        cluster.call_step("create-collections", **fields)
    require_condition(read_response(drop), "the late drop has no response")
    # A drop that has missed its deadline can still be in flight.
    time.sleep(1)
    read = retry_request(lambda: cluster.run_command("read", TABLE))
    assert read.require_success(unless="not_found").is_ok
