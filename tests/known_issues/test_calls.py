"""Fences, history versions and timestamps must hold for every call (docs/guarantees.md)."""

import contextlib
import shutil
import time

import jovial
import pytest

from cluster import (
    CALL_TIMEOUT_SECS,
    SESSION_INDEX,
    build_write,
    poll_until,
    start_thread,
)
from links import Link

TABLE, SOURCE = "shop/orders", "shop/events"
HOUR_MICROS = 3600 * 10**6


@pytest.fixture
def client(cluster):
    cluster.start_store()
    cluster.start_session()
    with jovial.Client(cluster.get_address(SESSION_INDEX), timeout=CALL_TIMEOUT_SECS) as client:
        yield client


def load_source(client, lease, key, timestamp):
    """Creates `SOURCE` with one row, and returns its history version."""
    client.create_collections(SOURCE, kind="source", retention_ms=600_000)
    lease.open_writer(SOURCE).append([(key, "", timestamp, 1)], timestamp + 1)
    return client.describe_collection(SOURCE).history_version


def replace_machines(cluster, indexes):
    """Restarts the nodes without their data directories and markers."""
    cluster.kill_nodes(indexes)
    for index in indexes:
        shutil.rmtree(cluster.directory / f"node{index}")
        for path in cluster.marker_directory.glob(f"*{cluster.first_port + index}.*"):
            path.unlink()
    for index in indexes:
        cluster.start_node(index)


@pytest.mark.known_issue(
    "a session reports a lease as ended before the store has received its close", strict=False
)
def test_refuse_delayed_commit_after_reported_fence(cluster, is_control):
    cluster.start_store()
    cluster.run_step("collection", "create", TABLE)
    link = Link(cluster)
    cluster.start_session(*(link.add_proxy(index) for index in range(3)))
    lease = cluster.open_lease()
    cluster.call_step("commit", lease=lease, writes=[build_write(TABLE, "first")])
    if not is_control:
        link.is_open.clear()
    writes = [build_write(TABLE, "late")]
    commit = start_thread(lambda: cluster.call_session("commit", lease=lease, writes=writes))
    commit.join(CALL_TIMEOUT_SECS if is_control else 0.5)
    close = start_thread(lambda: cluster.call_session("close-lease", lease=lease))
    is_reported = poll_until(
        lambda: cluster.call_session("renew-lease", lease=lease).error == "fenced", 3
    )
    expected_rows = cluster.run_step("read", TABLE).body["rows"]
    link.is_open.set()
    commit.join()
    close.join()
    assert not is_reported or cluster.run_step("read", TABLE).body["rows"] == expected_rows


@pytest.mark.known_issue("`--trust-clocks` misses the lead of a recovery after the backup")
def test_restore_above_bound_of_forced_recovery(cluster, is_control):
    cluster.start_store()
    cluster.run_step("collection", "create", TABLE)
    backup = cluster.directory / "backup"
    cluster.run_command("backup", backup).require_success()
    if not is_control:
        replace_machines(cluster, [1, 2])
        bound = int(time.time() * 1e6) + HOUR_MICROS
        cluster.run_step("recover", "quorum", "--accept-risk", "--min-timestamp", bound)
        cluster.run_step("recover", "accept", "--all", "--accept-risk")
    lost_timestamp = cluster.upsert_rows(TABLE)

    replace_machines(cluster, [0, 1, 2])
    cluster.run_step("init", "--from-backup", backup, "--trust-clocks")
    cluster.run_step("restore", backup)
    assert cluster.upsert_rows(TABLE) > lost_timestamp


def test_deliver_future_row_to_listen_with_version(cluster, client, is_control):
    with client.open_lease("loader") as lease:
        present = cluster.call_step("commit")["timestamp"]
        version = load_source(client, lease, "future", present + HOUR_MICROS)
    start = present if is_control else None
    batches = client.listen(SOURCE, history_version=version, from_timestamp=start)
    with contextlib.closing(batches):
        assert any(next(batches).updates for _ in range(5))


@pytest.mark.known_issue("the call takes an offset without checking its history version")
@pytest.mark.parametrize("call_name", ["add_holds", "downgrade_holds", "advance_savepoint"])
def test_refuse_offset_of_dropped_source(cluster, client, is_control, call_name):
    with client.open_lease("loader") as lease:
        version = load_source(client, lease, "old", 7)
        offset = jovial.Position(7, {SOURCE: version})
        if not is_control:
            client.drop_collections(SOURCE)
            version = load_source(client, lease, "new", 7)
        start = jovial.Position(3, {SOURCE: version})
        with contextlib.suppress(jovial.CompactedError):
            if call_name == "add_holds":
                since = lease.add_holds({SOURCE: int(offset)}, at_least=True)[SOURCE]
            elif call_name == "downgrade_holds":
                lease.add_holds({SOURCE: start})
                lease.downgrade_holds({SOURCE: offset})
                since = lease.add_holds({SOURCE: start}, at_least=True)[SOURCE]
            else:
                client.create_savepoint(SOURCE, SOURCE, ttl_ms=600_000, timestamp=start)
                since = client.advance_savepoint(SOURCE, timestamp=offset).since
            assert [row.key for row in client.read(SOURCE, timestamp=since).rows] == [b"old"]
