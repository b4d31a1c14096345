"""Fences, history versions and timestamps must hold for every call (docs/guarantees.md)."""

import contextlib
import shutil
import signal
import time

import jovial
import pytest

from cluster import (
    CALL_TIMEOUT_SECS,
    SESSION_INDEX,
    build_write,
    poll_until,
    start_thread,
    wait_until,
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


def hold_replacement(client):
    """Creates `SOURCE` twice, and a savepoint at offset 3 of the second. Returns its version."""
    with client.open_lease("loader") as lease:
        load_source(client, lease, "old", 7)
        client.drop_collections(SOURCE)
        version = load_source(client, lease, "new", 7)
    start = jovial.Position(3, {SOURCE: version})
    client.create_savepoint(SOURCE, SOURCE, ttl_ms=600_000, timestamp=start)
    return version


def replace_machines(cluster, indexes):
    """Restarts the nodes without their data directories and markers."""
    cluster.kill_nodes(indexes)
    for index in indexes:
        shutil.rmtree(cluster.directory / f"node{index}")
        for path in cluster.marker_directory.glob(f"*{cluster.first_port + index}.*"):
            path.unlink()
    for index in indexes:
        cluster.start_node(index)


@pytest.mark.parametrize("has_other_session", [False, True])
def test_refuse_delayed_commit_after_reported_fence(cluster, is_control, has_other_session):
    cluster.start_store()
    cluster.run_step("collection", "create", TABLE)
    link = Link(cluster)
    cluster.start_session(*(link.add_proxy(index) for index in range(3)))
    index = SESSION_INDEX + 1 if has_other_session else SESSION_INDEX
    if has_other_session:
        cluster.start_session(index=index)
    lease = cluster.open_lease()
    cluster.call_step("commit", lease=lease, writes=[build_write(TABLE, "first")])
    if not is_control:
        link.is_open.clear()
    writes = [build_write(TABLE, "late")]
    commit = start_thread(lambda: cluster.call_session("commit", lease=lease, writes=writes))
    commit.join(CALL_TIMEOUT_SECS if is_control else 0.5)
    close = start_thread(lambda: cluster.call_session("close-lease", lease=lease))

    def is_fenced():
        return cluster.call_session("renew-lease", index=index, lease=lease).error == "fenced"

    is_reported = poll_until(is_fenced, 3)
    expected_rows = cluster.run_step("read", TABLE).body["rows"]
    link.is_open.set()
    commit.join()
    close.join()
    assert poll_until(is_fenced, 60)
    assert not is_reported or cluster.run_step("read", TABLE).body["rows"] == expected_rows


def test_end_lease_of_candidate_at_shutdown_of_its_session(cluster, client):
    def campaign():
        with pytest.raises(jovial.FencedError) as raised:
            candidate.campaign(role)
        # After an expiry, the client raises its own error, which has no `lease=`.
        outcomes.append("lease=" in str(raised.value) and candidate.wait_until_ended(0))

    def has_candidate():
        with contextlib.closing(client.watch_membership()) as memberships:
            return next(memberships).leaders[role].standby_count == 1

    role, outcomes = "tenant/shop/role", []
    cluster.start_session(index=SESSION_INDEX + 1)
    with jovial.Client(cluster.get_address(SESSION_INDEX + 1)) as other:
        leader = client.open_lease("leader").campaign(role)
        candidate = other.open_lease("candidate")
        thread = start_thread(campaign)
        wait_until("a candidate", has_candidate)
        cluster.stop_process(f"session{SESSION_INDEX + 1}", signal.SIGTERM)
        thread.join(CALL_TIMEOUT_SECS)
        assert outcomes == [True]
        leader.close()


def test_raise_at_least_hold_to_creation_of_view(cluster, client):
    view = "shop/counts"
    cluster.start_compute_cluster()
    client.create_collections(TABLE, retention_ms=600_000)
    timestamp = cluster.upsert_rows(TABLE)
    cluster.call_step("create-view", name=view, cluster="c1", op="count", inputs=[TABLE])
    cluster.run_step("read", view)
    with client.open_lease("reader") as lease:
        sinces = lease.add_holds({TABLE: timestamp, view: timestamp}, at_least=True)
        assert sinces[TABLE] == timestamp < sinces[view]


def test_refuse_plain_offset_of_dropped_source_over_http(cluster, client):
    versions, lease = {SOURCE: hold_replacement(client)}, cluster.open_lease()
    cluster.call_step("add-holds", lease=lease, sinces={SOURCE: 3}, history_versions=versions)
    for call_name, request in {
        "downgrade-holds": {"lease": lease, "sinces": {SOURCE: 7}},
        "advance-savepoint": {"name": SOURCE, "timestamp": 7},
    }.items():
        assert cluster.call_session(call_name, **request).error == "compacted"
        assert cluster.call_session(call_name, **request, history_versions=versions).is_ok


def test_rename_and_drop_refused_table_through_session(cluster):
    def call_with_issue_time(call_name, **request):
        """A call that a loaded machine delays for over 1 s waits for the partition."""
        issued_at = cluster.call_step("commit")["timestamp"]
        return cluster.call_session(call_name, **request, issued_at=issued_at).is_ok

    cluster.start_store()
    cluster.run_step("collection", "create", TABLE)
    replace_machines(cluster, [1, 2])
    cluster.run_step("recover", "quorum", "--accept-risk", "--trust-clocks")
    cluster.start_session()
    rename = {"name": TABLE, "new_name": "shop/damaged"}
    assert poll_until(lambda: call_with_issue_time("rename-collection", **rename), 60)
    assert cluster.call_session("drop-collections", names=["shop/damaged"], force=True).is_ok


def test_restore_above_timestamps_of_forced_recovery(cluster, is_control):
    cluster.start_store()
    cluster.run_step("collection", "create", TABLE)
    backup = cluster.directory / "backup"
    cluster.run_command("backup", backup).require_success()
    if not is_control:
        replace_machines(cluster, [1, 2])
        cluster.run_step("recover", "quorum", "--accept-risk", "--trust-clocks")
        cluster.run_step("recover", "accept", "--all", "--accept-risk")
    lost_timestamp = cluster.upsert_rows(TABLE)
    assert lost_timestamp < (time.time() + 1) * 1e6

    replace_machines(cluster, [0, 1, 2])
    cluster.run_step("init", "--from-backup", backup, "--trust-clocks")
    cluster.run_step("restore", backup)
    assert cluster.upsert_rows(TABLE) > lost_timestamp


@pytest.mark.known_issue("nothing shows a new machine that a recovery put the lost timeline ahead")
def test_restore_above_bound_of_forced_recovery(cluster, is_control):
    cluster.start_store()
    cluster.run_step("collection", "create", TABLE)
    backup = cluster.directory / "backup"
    cluster.run_command("backup", backup).require_success()
    replace_machines(cluster, [1, 2])
    bound = int(time.time() * 1e6) + HOUR_MICROS
    cluster.run_step("recover", "quorum", "--accept-risk", "--min-timestamp", bound)
    cluster.run_step("recover", "accept", "--all", "--accept-risk")
    lost_timestamp = cluster.upsert_rows(TABLE)

    replace_machines(cluster, [0, 1, 2])
    options = ["--min-timestamp", bound + HOUR_MICROS] if is_control else ["--trust-clocks"]
    cluster.run_step("init", "--from-backup", backup, *options)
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


def test_read_future_row_at_freshest_time_with_version(cluster, client):
    with client.open_lease("loader") as lease:
        timestamp = cluster.call_step("commit")["timestamp"] + HOUR_MICROS
        version = load_source(client, lease, "future", timestamp)
    result = cluster.run_step("read", SOURCE, "--freshest", "--history-version", version)
    assert [row["key"] for row in result.body["rows"]] == ["future"]
    split = client.split_snapshot(SOURCE, 2, freshness="available", history_version=version)
    assert split.timestamp == timestamp


@pytest.mark.parametrize("call_name", ["add_holds", "downgrade_holds", "advance_savepoint"])
def test_refuse_offset_of_dropped_source(cluster, client, call_name):
    def move_since(offset):
        if call_name == "advance_savepoint":
            return client.advance_savepoint(SOURCE, timestamp=offset).since
        if call_name == "downgrade_holds":
            lease.downgrade_holds({SOURCE: offset})
            offset = 0
        else:
            lease.remove_holds(SOURCE)
        return lease.add_holds({SOURCE: offset}, at_least=True)[SOURCE]

    with client.open_lease("loader") as lease:
        old_version = load_source(client, lease, "old", 7)
        client.drop_collections(SOURCE)
        version = load_source(client, lease, "new", 7)
        start = jovial.Position(3, {SOURCE: version})
        lease.add_holds({SOURCE: start})
        client.create_savepoint(SOURCE, SOURCE, ttl_ms=600_000, timestamp=start)
        for offset in [7, jovial.Position(7, {SOURCE: old_version})]:
            with pytest.raises(jovial.CompactedError):
                move_since(offset)
        assert move_since(start) == 3
        since = move_since(jovial.Position(7, {SOURCE: version}))
        assert [row.key for row in client.read(SOURCE, timestamp=since).rows] == [b"new"]


def test_refuse_offset_of_dropped_source_in_savepoint_command(cluster, client):
    with client.open_lease("loader") as lease:
        old_version = load_source(client, lease, "old", 7)
        client.drop_collections(SOURCE)
        version = load_source(client, lease, "new", 7)
    start = jovial.Position(3, {SOURCE: version})
    client.create_savepoint(SOURCE, SOURCE, ttl_ms=600_000, timestamp=start)
    advance = ["savepoint", "advance", SOURCE, "--at", 7]
    for options in [[], ["--history-version", old_version]]:
        assert cluster.run_command(*advance, *options).error == "compacted"
    assert cluster.run_step(*advance, "--history-version", version).body["since"] == 7


@pytest.mark.known_issue("a slow check of `issued_at` does not learn of the refusal", strict=False)
def test_drop_refused_table_through_distant_session(cluster, is_control):
    cluster.start_store()
    cluster.run_step("collection", "create", TABLE)
    replace_machines(cluster, [1, 2])
    cluster.run_step("recover", "quorum", "--accept-risk", "--trust-clocks")
    link = Link(cluster, delay_secs=0 if is_control else 0.3)
    cluster.start_session(*map(link.add_proxy, range(3)), timeout_secs=10)
    issued_at = cluster.call_step("commit")["timestamp"]
    drop = cluster.call_session("drop-collections", names=[TABLE], issued_at=issued_at)
    assert drop.is_ok, drop


@pytest.mark.known_issue("every unknown key needs `system/restore_records`", strict=False)
def test_get_outcome_of_accepted_tenant_after_restore_of_another(cluster, is_control):
    cluster.start_store()
    cluster.start_session(timeout_secs=10)
    cluster.run_step("collection", "create", TABLE, "other/orders")
    cluster.call_step("commit", idempotency_key="other/1", writes=[build_write("other/orders")])
    if not is_control:
        backup = cluster.directory / "backup"
        cluster.run_command("backup", backup).require_success()
        cluster.run_step("restore", backup, "--collection", TABLE, "--as", "shop/copy")
    replace_machines(cluster, [1, 2])
    cluster.run_step("recover", "quorum", "--accept-risk", "--trust-clocks")
    names = [it["name"] for it in cluster.run_step("collection", "list").lines]
    names = [it for it in names if not it.startswith("system/")]
    cluster.run_step("recover", "accept", "--accept-risk", *names)
    cluster.call_step("commit")
    outcome = cluster.call_session("get-outcome", idempotency_key="other/2")
    assert outcome.error != "unavailable", outcome
