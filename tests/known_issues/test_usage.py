"""A tenant's usage is exact or unknown, and counted once (docs/tenants.md, docs/limits.md)."""

import random
import time
from concurrent.futures import ThreadPoolExecutor

import pytest

from cluster import build_write, poll_until, wait_until

TABLE = "acme/orders"
ROW_BYTES = 100_000
# The leaders report their usage at least this often.
REPORT_INTERVAL_SECS = 5


def get_usage(cluster, field):
    return cluster.call_step("list-tenants", tenant="acme")["tenants"][0].get(field)


def start_store_with_rows(cluster, byte_count):
    """Returns the ids of the partitions that do not have `TABLE`."""
    cluster.start_store()
    cluster.start_session()
    cluster.run_step("config", "set", "balancer", "off")
    cluster.run_step("collection", "create", TABLE)
    for batch_index in range(byte_count // (10 * ROW_BYTES)):
        keys = [f"{batch_index:04}{index}" for index in range(10)]
        cluster.upsert_rows(TABLE, keys, "v" * ROW_BYTES)
    wait_until("the table's size", lambda: (get_usage(cluster, "stored_bytes") or 0) >= byte_count)
    partition = cluster.run_step("collection", "show", TABLE).body["partition"]
    return sorted(set(cluster.list_partitions()) - {partition})


def test_count_moving_table_once(cluster, is_control):
    byte_count, sizes = 30_000_000, []
    partitions = start_store_with_rows(cluster, byte_count)
    cluster.run_step("tenant", "set-quota", "acme", "--storage", "10GiB")
    cluster.repeat_in_background(lambda: sizes.append(get_usage(cluster, "stored_bytes") or 0), 0.1)
    # The size can include history that is not compacted yet.
    time.sleep(REPORT_INTERVAL_SECS)
    max_bytes = max([byte_count, *sizes]) + byte_count // 2
    for partition in partitions[:4]:
        if not is_control:
            cluster.run_step("collection", "move", TABLE, "--to", partition)
        assert not poll_until(lambda: max(sizes, default=0) > max_bytes, 3), max(sizes)


def test_bill_no_reads_for_cancelled_move(cluster, is_control):
    partitions = start_store_with_rows(cluster, 30_000_000)
    for partition in partitions[:5]:
        if is_control:
            cluster.run_step("collection", "move", TABLE, "--to", partition)
            continue
        # Either command is refused if the previous move has not ended, or this one already has.
        cluster.run_command("collection", "move", TABLE, "--to", partition, "--no-wait")
        time.sleep(0.05)
        cluster.run_command("collection", "move", TABLE, "--cancel")
        time.sleep(1)
    time.sleep(REPORT_INTERVAL_SECS)
    assert get_usage(cluster, "read_bytes") == 0


def test_bill_writes_of_dropped_tables(cluster, is_control):
    cluster.start_store()
    cluster.start_session()
    cluster.run_step("collection", "create", TABLE)
    tables = [f"acme/scratch-{index}" for index in range(80)]

    def use_table(table):
        cluster.call_step("create-collections", names=[table])
        # The writes fall on every phase of the nodes' periodic reports.
        time.sleep(random.random())
        cluster.call_step("commit", writes=[build_write(table, "k", "v" * ROW_BYTES)])
        if not is_control:
            cluster.call_session("drop-collections", names=[table])

    with ThreadPoolExecutor(8) as executor:
        list(executor.map(use_table, tables))
    expected_bytes = len(tables) * ROW_BYTES
    poll_until(lambda: get_usage(cluster, "written_bytes") >= expected_bytes, 15)
    assert get_usage(cluster, "written_bytes") >= expected_bytes


def test_report_unmeasured_size_as_unknown(cluster, is_control):
    byte_count, sizes = 1_000_000, set()
    start_store_with_rows(cluster, byte_count)
    cluster.repeat_in_background(lambda: sizes.add(get_usage(cluster, "stored_bytes")), 0.01)
    if not is_control:
        cluster.run_step("tenant", "set-quota", "acme", "--storage", "10GiB")
    for _ in range(3):
        # The catalog is group 1.
        index = wait_until("the catalog's leader", lambda: {cluster.list_groups()[1][0]} - {None})
        cluster.kill_nodes(index)
        time.sleep(2)
        cluster.start_node(*index)
        cluster.wait_until_healthy()
        assert min(sizes - {None}, default=byte_count) >= byte_count


def test_keep_storage_quota_across_restart(cluster, is_control):
    start_store_with_rows(cluster, 2_000_000)
    cluster.run_step("tenant", "set-quota", "acme", "--storage", "1MiB")

    def commit_row():
        return cluster.call_session("commit", writes=[build_write(TABLE)])

    wait_until("an enforced quota", lambda: "storage quota" in commit_row().text)
    time.sleep(2)
    for _ in range(3):
        if not is_control:
            cluster.kill_nodes(range(3))
            for index in range(3):
                cluster.start_node(index)
            cluster.run_step("read", TABLE, "--key", "k")
        assert not poll_until(lambda: commit_row().is_ok, 4, 0.02)
        assert "within its storage quota" not in cluster.run_step("events", "--limit", 200).text


@pytest.mark.known_issue("A node keeps its count of reads in memory until its report", strict=False)
def test_bill_reads_of_crashed_node(cluster, is_control):
    cluster.start_store(node_count=1)
    cluster.start_session()
    cluster.run_step("collection", "create", TABLE)
    cluster.upsert_rows(TABLE, value="v" * ROW_BYTES)
    cluster.run_step("read", TABLE)
    if not is_control:
        cluster.kill_nodes([0])
        cluster.start_node(0)
        cluster.wait_until_healthy()
    timeout_secs = 3 * REPORT_INTERVAL_SECS
    assert poll_until(lambda: get_usage(cluster, "read_bytes") >= ROW_BYTES, timeout_secs)
