"""Before the finalization, the commands of release 0.6.0 must work on what this one has written."""

import os
from pathlib import Path

import pytest

from cluster import BINARY, build_write, format_line, poll_until, wait_until

TABLE = "acme/orders"


@pytest.fixture
def select_release(cluster, monkeypatch):
    """Starts a store of release 0.6.0. Returns a function that selects the commands' binary."""
    previous_executable = os.environ.get("JOVIAL_PREVIOUS_EXECUTABLE")
    if not previous_executable:
        pytest.skip("JOVIAL_PREVIOUS_EXECUTABLE is not set")

    def select_binary(is_previous):
        binary = Path(previous_executable).resolve() if is_previous else BINARY
        monkeypatch.setattr("cluster.BINARY", binary)

    select_binary(is_previous=True)
    cluster.start_store(node_count=1)
    cluster.run_step("collection", "create", TABLE)
    return select_binary


@pytest.mark.known_issue("release 0.6.0 takes a token with `lines:` for another writer's")
def test_refuse_other_input_of_stream_after_roll_back(cluster, is_control, select_release):
    def commit_stream(keys):
        lines = "".join(format_line([build_write(TABLE, key)]) for key in keys)
        return cluster.run_command("commit", "--stream", "acme/stream", stdin_text=lines)

    select_release(is_previous=is_control)
    commit_stream("ab").require_success()
    select_release(is_previous=True)
    assert not commit_stream("xyz").require_success(unless="conflict").is_ok


@pytest.mark.known_issue("release 0.6.0 does not know the names of a later backup's savepoints")
def test_keep_one_savepoint_of_backup_after_roll_back(cluster, is_control, select_release):
    def list_savepoints():
        return [savepoint["name"] for savepoint in cluster.run_step("savepoint", "list").lines]

    def start_backup(name):
        location = cluster.directory / "backup"
        cluster.start_process(name, "--json", "backup", location, "--continuous")
        wait_until("an upper", lambda: '"upper"' in cluster.read_log(name))

    select_release(is_previous=is_control)
    start_backup("first")
    wait_until("a savepoint", list_savepoints)
    cluster.stop_process("first")
    select_release(is_previous=True)
    start_backup("second")
    # Only the names of this release have a dot.
    wait_until("the savepoint of 0.6.0", lambda: any("." not in it for it in list_savepoints()))
    assert poll_until(lambda: len(list_savepoints()) == 1, 2), list_savepoints()


def test_accept_calls_of_earlier_clients_before_finalization(cluster, select_release):
    def call_as_earlier_client():
        """Returns the errors of an append that an advance has passed, and of two plain offsets."""
        calls = {
            "append": {"lease": lease, "expected_upper": 0, "new_upper": 1, **writer},
            "downgrade-holds": {"lease": lease, "sinces": {source: (offset := next(offsets))}},
            "advance-savepoint": {"name": source, "timestamp": offset},
        }
        return [cluster.call_session(name, **request).error for name, request in calls.items()]

    source, offsets = "acme/events", iter([4, 5])
    create = ("collection", "create", source, "--kind", "source", "--retention", "1h")
    for arguments in [create, ("collection", "drop", source), create]:
        cluster.run_step(*arguments)
    select_release(is_previous=False)
    cluster.kill_nodes([0])
    cluster.start_node(0)
    cluster.start_session()
    lease = cluster.open_lease()
    writer = cluster.call_step("open-writer", lease=lease, source=source)
    del writer["upper"]
    cluster.call_step("advance-sources", lease=lease, writers=[writer], new_upper=9)
    held = cluster.call_step("add-holds", lease=lease, sinces={source: 0}, at_least=True)
    start = {"timestamp": 3, "history_versions": held["history_versions"]}
    cluster.call_step("create-savepoint", name=source, collections=[source], ttl_ms=10**6, **start)
    assert call_as_earlier_client() == ["conflict", None, None]
    cluster.run_step("upgrade", "finalize")
    assert call_as_earlier_client() == ["compacted"] * 3
