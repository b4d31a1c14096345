"""Large, throttled and contended calls must finish, or end by their timeout (docs/client.md)."""

import itertools
import os
import random
import time
from concurrent.futures import ThreadPoolExecutor

import pytest

from cluster import build_write, format_line, poll_until, wait_until
from links import Link

TABLE, OTHER_TABLE = "shop/orders", "shop/archive"


def start_store_with_tables(cluster):
    cluster.start_store()
    cluster.run_step("collection", "create", TABLE, OTHER_TABLE)


def set_write_rate(cluster, rate):
    cluster.run_step("tenant", "set-quota", "shop", "--write-rate", rate)
    # The nodes learn of a quota asynchronously.
    time.sleep(2)


def add_proxies(link):
    return [link.add_proxy(index) for index in range(3)]


def test_send_transaction_once_over_narrow_uplink(cluster, is_control):
    start_store_with_tables(cluster)
    link = Link(cluster, bytes_per_sec=None if is_control else 1_500_000)
    line = format_line([build_write(TABLE, str(it), os.urandom(500).hex()) for it in range(3500)])
    commit = cluster.run_command("commit", "--timeout", "10s", *add_proxies(link), stdin_text=line)
    assert link.sent_bytes < 1.5 * len(line), commit
    if is_control:
        commit.require_success()


@pytest.mark.known_issue("a node closes a connection whose frame takes over 10 s to arrive")
def test_commit_transaction_whose_upload_takes_over_ten_seconds(cluster, is_control):
    start_store_with_tables(cluster)
    link = Link(cluster, bytes_per_sec=1_500_000 if is_control else 250_000)
    line = format_line([build_write(TABLE, str(it), os.urandom(500).hex()) for it in range(3500)])
    commit = cluster.run_command("commit", "--timeout", "20s", *add_proxies(link), stdin_text=line)
    assert commit.is_ok, commit


def test_commit_slow_upsert_beside_inserts(cluster, is_control):
    """A delay makes each attempt as slow as one of 200,000 keys, at a fraction of the CPU time."""
    start_store_with_tables(cluster)
    cluster.start_session()
    keys = [f"k{index:05}" for index in range(10_000)]
    cluster.upsert_rows(TABLE, keys)
    table = OTHER_TABLE if is_control else TABLE

    def insert_row():
        cluster.call_session("commit", writes=[build_write(table, f"{random.choice(keys)}-new")])

    cluster.repeat_in_background(insert_row, 0.05)
    line = format_line([build_write(TABLE, key, "new", op="upsert") for key in keys])
    options = ("--timeout", "20s", *add_proxies(Link(cluster, delay_secs=0.2)))
    commit = cluster.run_command("commit", *options, stdin_text=line)
    assert commit.is_ok, commit


def test_resume_stream_when_write_rate_is_raised(cluster, is_control):
    start_store_with_tables(cluster)
    submit_writes = cluster.start_commit_stream("--timeout", "60s")
    # A stream waits for a write rate only after its first commit.
    submit_writes([build_write(TABLE)])
    wait_until("a commit", cluster.count_stream_commits)
    set_write_rate(cluster, "10KiB")
    # The tenant's debt for this transaction lasts 80 s.
    submit_writes([build_write(TABLE, str(index), "v" * 1000) for index in range(800)])
    wait_until("two commits", lambda: cluster.count_stream_commits() == 2)
    time.sleep(1)
    if is_control:
        set_write_rate(cluster, "100MiB")
    submit_writes([build_write(TABLE)])
    time.sleep(3)
    set_write_rate(cluster, "100MiB")
    cluster.upsert_rows(TABLE)
    assert poll_until(lambda: cluster.count_stream_commits() == 3, 15), cluster.read_log("stream")


def test_end_truncation_by_its_timeout(cluster, is_control):
    timeout_secs = 8
    start_store_with_tables(cluster)
    cluster.start_session(timeout_secs=timeout_secs)
    cluster.call_step("commit", writes=[build_write(TABLE)])
    cluster.kill_nodes(range(3))
    write = build_write(TABLE) if is_control else {"table": TABLE, "op": "truncate"}
    commit = cluster.call_session("commit", writes=[write])
    assert commit.duration_secs < 1.75 * timeout_secs, commit


def test_commit_plan_beside_bulk_load_of_other_keys(cluster, is_control):
    start_store_with_tables(cluster)
    cluster.start_session(*add_proxies(Link(cluster, delay_secs=0.2)), timeout_secs=15)
    submit_writes, diffs = cluster.start_commit_stream("--timeout", "60s"), itertools.cycle([1, -1])

    def load_rows():
        # Every second transaction retracts the previous one, so that the table stays small.
        table, diff = OTHER_TABLE if is_control else TABLE, next(diffs)
        submit_writes([build_write(table, f"z{it}", "v" * 10_000, diff=diff) for it in range(60)])

    cluster.repeat_in_background(load_rows, 0.15)
    wait_until("a commit", cluster.count_stream_commits)
    for _ in range(3):
        read = cluster.call_step("read", targets=[{"collection": TABLE, "key": "a"}])
        precondition = {"table": TABLE, "key": "a", "read_timestamp": read["timestamp"]}
        commit = cluster.call_session(
            "commit", writes=[build_write(TABLE, "a")], preconditions=[precondition]
        )
        assert commit.is_ok, commit


def test_commit_distant_upsert_with_idempotency_key_beside_bulk_load(cluster, is_control):
    start_store_with_tables(cluster)
    cluster.start_session(*add_proxies(Link(cluster, delay_secs=0.2)), timeout_secs=30)
    submit_writes, diffs = cluster.start_commit_stream("--timeout", "60s"), itertools.cycle([1, -1])

    def commit_upsert(key):
        writes = [build_write(TABLE, key, op="upsert")]
        return cluster.call_session("commit", writes=writes, idempotency_key=f"shop/{key}")

    def load_rows():
        # Only a table with a write since the read needs the leader's record.
        rows, diff = [("shop/_idempotency", "z", "v")], next(diffs)
        rows += [(OTHER_TABLE, f"z{it}", "v" * (1 if is_control else 10_000)) for it in range(60)]
        submit_writes([build_write(*row, diff=diff) for row in rows])

    wait_until("the table of keys", lambda: commit_upsert("first").is_ok)
    cluster.repeat_in_background(load_rows, 0.05)
    wait_until("a commit", cluster.count_stream_commits)
    for key in "ab":
        commit = commit_upsert(key)
        assert commit.is_ok, commit


LATER_PAGES_ISSUE = pytest.mark.known_issue("later pages race with the read's hold", strict=False)


@pytest.mark.parametrize("value_bytes", [0, pytest.param(3000, marks=LATER_PAGES_ISSUE)])
def test_read_moving_tables_without_retention(cluster, is_control, value_bytes):
    cluster.start_store()
    cluster.run_step("config", "set", "balancer", "off")
    cluster.start_session()
    tables = [f"shop/t{index}" for index in range(900)]
    cluster.run_step("collection", "create", *tables, "--retention", "1m" if is_control else "0s")
    targets, reads = [{"collection": table} for table in tables], []
    if value_bytes:
        cluster.call_step(
            "commit", writes=[build_write(it, "k", "v" * value_bytes) for it in tables]
        )
    cluster.call_step("read", targets=targets)
    partition = cluster.run_step("collection", "show", tables[0]).body["partition"]
    for _ in range(4):
        cluster.repeat_in_background(
            lambda: reads.append(cluster.call_session("read", targets=targets)), 0.05
        )
    for target in [min(set(cluster.list_partitions()) - {partition}), partition]:
        cluster.run_step("collection", "move", *tables, "--to", target, "--timeout", "60s")
    assert [read for read in reads if read.error == "compacted"] == []
    assert any(read.is_ok for read in reads)


def test_serve_wide_calls_during_bulk_move(cluster, is_control):
    start_store_with_tables(cluster)
    cluster.run_step("config", "set", "balancer", "off")
    cluster.start_session(timeout_secs=10)
    tables = [f"shop/t{index}" for index in range(2000)]
    cluster.run_step("collection", "create", *tables)
    requests = {
        "read": {"targets": [{"collection": table} for table in tables]},
        "commit": {"writes": list(map(build_write, tables))},
    }
    cluster.call_step("read", **requests["read"])
    partition = cluster.run_step("collection", "show", TABLE).body["partition"]
    target = min(set(cluster.list_partitions()) - {partition})
    moved_tables = tables[:1] if is_control else tables
    cluster.run_step("collection", "move", *moved_tables, "--to", target, "--no-wait")

    def has_moved():
        return cluster.run_step("collection", "show", tables[0]).body["partition"] == target

    wait_until("the first move", has_moved)
    with ThreadPoolExecutor() as executor:
        for _ in range(3):
            calls = executor.map(lambda it: cluster.call_session(it, **requests[it]), requests)
            assert [call for call in calls if not call.is_ok] == []


def test_commit_conditional_upserts_without_retention(cluster, is_control):
    cluster.start_store()
    cluster.start_session()
    cluster.call_step("create-collections", names=[TABLE], retention_ms=5000 if is_control else 0)
    deadline, failures = time.monotonic() + 15, []

    def increment_counter(key):
        for count in itertools.count():
            if failures or time.monotonic() > deadline:
                return
            expected = {"value": str(count - 1)} if count else {"absent": True}
            commit = cluster.call_session(
                "commit",
                preconditions=[{"table": TABLE, "key": key, **expected}],
                writes=[build_write(TABLE, key, str(count), op="upsert")],
            )
            if "is compacted" in commit.text:
                failures.append(commit)
            if not commit.is_ok:
                return

    with ThreadPoolExecutor(16) as executor:
        list(executor.map(increment_counter, map(str, range(16))))
    assert failures == []
