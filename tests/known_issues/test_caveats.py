"""Bugs that the manual describes beside the features that have them."""

import itertools

import pytest

from cluster import build_write, poll_until, require_condition, wait_until

TABLE = "acme/orders"


def test_refuse_recent_late_drop_of_later_table(cluster, is_control):
    cluster.start_store(node_count=1)
    cluster.start_session()
    cluster.call_step("create-collections", names=[TABLE])
    issued_at = cluster.call_step("commit")["timestamp"]
    request = {"names": [TABLE], "issued_at": issued_at}
    cluster.call_session("drop-collections", **request).require_success()
    cluster.call_step("create-collections", names=[TABLE])
    if is_control:
        wait_until(
            "1 s to pass", lambda: cluster.call_step("commit")["timestamp"] > issued_at + 10**6
        )
    assert cluster.call_session("drop-collections", **request).error == "conflict"


def test_refuse_erasure_while_restored_view_has_rows_of_tenant(cluster, is_control):
    key, inner_view, outer_view = "customer-7f3a9c51", "analytics/inner", "analytics/outer"
    cluster.start_store(node_count=1)
    cluster.start_compute_cluster()
    cluster.run_step("collection", "create", TABLE)
    cluster.upsert_rows(TABLE, [key])
    for view, input_name in ((inner_view, TABLE), (outer_view, inner_view)):
        cluster.run_step(
            "view", "create", view, "--cluster=c1", "--op=union", "--input", input_name
        )
    require_condition(key in cluster.run_step("read", outer_view).text, "the view lacks the row")
    # A running worker would retract the rows of the view that fails.
    cluster.stop_process("controller")
    cluster.stop_process("worker")
    cluster.run_step("collection", "drop", inner_view, "--force")
    if not is_control:
        backup = cluster.directory / "backup"
        cluster.run_step("backup", backup)
        cluster.stop_process("node0")
        cluster.seeds = cluster.get_address(1)
        cluster.start_node(1)
        cluster.run_step("init", "--from-backup", backup, "--trust-clocks")
        cluster.run_step("restore", backup)
    version = cluster.run_step("collection", "show", outer_view).body["history_version"]
    drop = cluster.run_command("tenant", "drop", "acme", "--wait").require_success("conflict")
    options = ("--freshest", "--history-version", version)
    assert not drop.is_ok or key not in cluster.run_step("read", outer_view, *options).text


@pytest.mark.known_issue(
    "a collection is not scanned while it is written, until 1/32 of it has changed", strict=False
)
def test_count_no_deleted_rows_of_table_with_steady_writes(cluster, is_control):
    row_count, row_bytes, deleted_count = 200, 10_000, 4
    cluster.start_store(node_count=1)
    cluster.start_session()
    cluster.call_step("create-collections", names=[TABLE], retention_ms=2000)
    cluster.upsert_rows(TABLE, map(str, range(row_count)), "v" * row_bytes)

    def count_stored_rows():
        tenant = cluster.call_step("list-tenants", tenant="acme")["tenants"][0]
        return (tenant.get("stored_bytes") or 0) // row_bytes

    def wait_for_since(timestamp):
        def has_passed():
            return cluster.call_step("describe-collection", name=TABLE)["since"] > timestamp

        wait_until("a since above the last write", has_passed)

    wait_for_since(cluster.call_step("commit")["timestamp"] + 2_000_000)
    wait_until("the table's size", lambda: count_stored_rows() == row_count)
    if not is_control:
        small_writes = ([build_write(TABLE, f"small-{index}")] for index in itertools.count())
        cluster.repeat_in_background(
            lambda: cluster.call_session("commit", writes=next(small_writes)), 0.3
        )
    deletes = [{"table": TABLE, "op": "delete", "key": str(it)} for it in range(deleted_count)]
    wait_for_since(cluster.call_step("commit", writes=deletes)["timestamp"])
    expected = row_count - deleted_count
    assert poll_until(lambda: count_stored_rows() == expected, 12), count_stored_rows()
