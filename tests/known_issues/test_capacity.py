"""A tenant's data must count once toward its size, and must not delay other tenants or views."""

import itertools
import threading

import pytest

from cluster import build_write, poll_until, retry_request, start_thread, wait_until
from links import Link

PLAN_BYTES = 131_000


def create_views(cluster, view_count, plan_bytes):
    cluster.run_step("collection", "create", "busy/orders")
    fields = {"cluster": "c1", "inputs": ["busy/orders"], "plan": "p" * plan_bytes}
    for index in range(view_count):
        cluster.call_step("create-view", name=f"busy/view-{index}", **fields)


def get_stored_bytes(cluster, tenant):
    return cluster.call_step("list-tenants", tenant=tenant)["tenants"][0].get("stored_bytes")


def commit_writes(cluster, key, **fields):
    """Commits exactly once, and returns the timestamp."""
    return cluster.call_step("commit", idempotency_key=f"keys/{key}", **fields)["timestamp"]


@pytest.mark.known_issue("a drop and a replacement scan the definitions of all tenants for readers")
def test_drop_table_without_reading_plans_of_other_tenant(cluster, is_control):
    view_count, link = 8, Link(cluster)
    cluster.start_store(node_count=1)
    cluster.start_session(link.add_proxy(0))
    cluster.run_step("collection", "create", "shop/scratch")
    create_views(cluster, view_count, 10 if is_control else PLAN_BYTES)
    initial_bytes = link.received_bytes
    drop = retry_request(lambda: cluster.call_session("drop-collections", names=["shop/scratch"]))
    drop.require_success(unless="not_found")
    assert link.received_bytes - initial_bytes < view_count * PLAN_BYTES / 2


@pytest.mark.known_issue("view definitions are rows of the tenant `system`")
def test_count_view_definitions_toward_size_of_tenant(cluster, is_control):
    cluster.start_store(node_count=1)
    cluster.start_session()
    create_views(cluster, 1, PLAN_BYTES)
    row_bytes = 1000 + (PLAN_BYTES if is_control else 0)
    cluster.upsert_rows("busy/orders", value="v" * row_bytes)
    wait_until("the row's size", lambda: (get_stored_bytes(cluster, "busy") or 0) >= row_bytes)
    assert poll_until(lambda: (get_stored_bytes(cluster, "busy") or 0) >= PLAN_BYTES, 5)


@pytest.mark.known_issue("a first scan also finds rows that count as later writes", strict=False)
def test_count_rows_that_are_written_during_first_scan_once(cluster, is_control):
    table, row_bytes, max_row_count = "acme/orders", 20_000, 1000
    cluster.start_store(node_count=1)
    cluster.start_session()
    cluster.call_step("create-collections", names=[table], retention_ms=0)
    # The garbage makes the scan take several steps, and keeps the files above the reported size.
    for diff, batch_index in itertools.product((1, -1), range(5)):
        keys = [f"a{batch_index}{index:05}" for index in range(20_000)]
        columns = {"keys": keys, "values": ["v" * 100] * len(keys), "diffs": [diff] * len(keys)}
        timestamp = commit_writes(
            cluster, f"{diff}/{batch_index}", batches=[{"table": table, **columns}]
        )
    wait_until(
        "a since above the retractions",
        lambda: cluster.run_step("collection", "show", table).body["since"] >= timestamp,
    )
    # No further scan corrects the size while the since stands still.
    cluster.call_step("create-savepoint", name=table, collections=[table], ttl_ms=3_600_000)
    keys, is_scanned = [], threading.Event()

    def write_rows():
        while not is_scanned.wait(0.01) and len(keys) < max_row_count:
            keys.append(f"z{len(keys)}")
            commit_writes(cluster, keys[-1], writes=[build_write(table, keys[-1], "v" * row_bytes)])

    def wait_for_scan():
        wait_until("the first scan", lambda: get_stored_bytes(cluster, "acme") is not None)

    cluster.kill_nodes([0])
    cluster.start_node(0)
    if is_control:
        wait_for_scan()
    writer = start_thread(write_rows)
    wait_until("a write", lambda: keys)
    wait_for_scan()
    is_scanned.set()
    writer.join()
    min_bytes = len(keys) * row_bytes
    wait_until("the rows' size", lambda: (get_stored_bytes(cluster, "acme") or 0) >= min_bytes)
    assert poll_until(lambda: (get_stored_bytes(cluster, "acme") or 0) < min_bytes + row_bytes, 6)


@pytest.mark.known_issue("only a view that grows restarts to free its rows", strict=False)
def test_advance_growing_view_beside_fragmented_heap(cluster, is_control):
    commit_count, commit_bytes, max_restart_count = 10, 1_000_000, 3
    cluster.start_store(node_count=1)
    cluster.start_session()
    cluster.start_server("controller", "controller", "--cluster", "c1")
    limits = ("prlimit", f"--data={320 << 20}", "--core=0")
    cluster.start_server("worker", "worker", "--cluster", "c1", "--lease", "10s", prefix=limits)
    cluster.allow_exit("worker")
    cluster.run_step("collection", "create", "shop/empty")

    def update_rows(value_bytes, diff, is_selected=lambda index: True):
        """Changes the table of `value_bytes`, and expects its view to follow each commit."""
        table, view = f"shop/rows-{value_bytes}", f"shop/join-{value_bytes}"
        cluster.call_step("create-collections", names=[table])
        # The join keeps eight copies of each row, and has no output.
        inputs = [table] * 8 + ["shop/empty"]
        cluster.call_step("create-view", name=view, cluster="c1", op="join", inputs=inputs)

        def count_restarts():
            lines = cluster.read_log("worker").splitlines()
            return sum(f'"{view}"' in line and "heap is full" in line for line in lines)

        def wait_for_view(timestamp):
            def has_reached():
                return cluster.call_step("describe-collection", name=view)["upper"] > timestamp

            def is_stalled():
                has_exited = cluster.processes["worker"].poll() is not None
                return has_exited or count_restarts() > max_restart_count

            wait_until("the view's progress", lambda: has_reached() or is_stalled(), 0.05)
            assert has_reached(), cluster.read_log("worker")[-500:]

        for batch_index in range(commit_count):
            indexes = filter(is_selected, range(commit_bytes // value_bytes))
            keys, value = [f"{batch_index}/{index:04}" for index in indexes], "v" * value_bytes
            writes = [build_write(table, key, value, diff=diff) for key in keys]
            wait_for_view(commit_writes(cluster, f"{table}/{diff}/{batch_index}", writes=writes))

    # The free blocks between the remaining rows of each size are too small for the next size.
    for value_bytes, stride in ((1000, 12), (16_000, 8), (125_000, 8)):
        update_rows(value_bytes, 1)
        update_rows(value_bytes, -1, lambda index, stride=stride: is_control or index % stride)
    update_rows(commit_bytes, 1)
