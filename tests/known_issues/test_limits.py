"""Calls within the documented limits must succeed, and others must not (docs/limits.md)."""

import time
from concurrent.futures import ThreadPoolExecutor

import jovial
import pytest

from cluster import SESSION_INDEX, build_write, format_line, poll_until, require_condition

METADATA_BYTES = 64 << 10
# A partition accepts 8 MiB of metadata for each tenant.
MAX_METADATA_COUNT = (8 << 20) // METADATA_BYTES


def start_store_with_tables(cluster, table_count):
    """Returns the tables, which are in one partition."""
    cluster.start_store()
    cluster.run_step("config", "set", "balancer", "off")
    cluster.start_session()
    tables = [f"shop/table-{index}" for index in range(table_count)]
    cluster.call_step("create-collections", names=tables)
    return tables


def set_metadata(cluster, table, byte_count, version=0):
    fields = {"name": table, "metadata": "x" * byte_count, "expected_version": version}
    return cluster.call_session("set-metadata", **fields)


def test_commit_upserts_with_long_keys(cluster, is_control):
    (table,) = start_store_with_tables(cluster, 1)
    operation = "write" if is_control else "upsert"
    writes = [build_write(table, f"{it:04}".ljust(1100, "k"), op=operation) for it in range(4000)]
    commit = cluster.run_command("commit", stdin_text=format_line(writes))
    assert commit.require_success(unless="invalid").is_ok


def test_stream_required_values_from_python(cluster, is_control):
    (table,) = start_store_with_tables(cluster, 1)
    keys, value = list(map(str, range(1500))), "v" * 10_000
    cluster.upsert_rows(table, keys, value)
    errors = []
    with jovial.Client(cluster.get_address(SESSION_INDEX), timeout=120) as client:
        try:
            with client.open_stream() as stream:
                for index, key in enumerate(keys):
                    with stream.transaction() as transaction:
                        transaction.require_value(table, key, value)
                        transaction.delete(table, key)
                    if is_control and index % 100 == 0:
                        stream.flush()
        except jovial.JovialError as error:
            errors.append(error)
    assert errors == []


def test_limit_tables_for_each_transaction_of_stream(cluster, is_control):
    tables = start_store_with_tables(cluster, 4200)
    parts = (tables[:2000], tables[:2200] if is_control else tables[2000:])
    transactions = [{"writes": list(map(build_write, part))} for part in parts]
    stream = cluster.call_session("commit-ordered", transactions=transactions).require_success()
    assert stream.body.get("error") != "invalid", stream.body
    commit_count = sum(len(line.get("timestamps", [])) for line in stream.lines)
    require_condition(commit_count == 2, f"failed: {stream.body}")


def test_count_no_replaced_metadata(cluster, is_control):
    tables = start_store_with_tables(cluster, MAX_METADATA_COUNT - 8)
    for table in tables[1:]:
        set_metadata(cluster, table, METADATA_BYTES).require_success()
    version = 0
    for index in range(100):
        byte_count = METADATA_BYTES if is_control or index % 2 == 0 else 100
        change = set_metadata(cluster, tables[0], byte_count, version)
        assert change.require_success(unless="invalid").is_ok
        version = change.body["metadata_version"]


def test_limit_concurrent_metadata(cluster, is_control):
    tables = start_store_with_tables(cluster, 2 * MAX_METADATA_COUNT)
    with ThreadPoolExecutor(1 if is_control else 64) as executor:
        changes = list(executor.map(lambda it: set_metadata(cluster, it, METADATA_BYTES), tables))
    accepted_count = sum(change.is_ok for change in changes)
    require_condition(accepted_count, f"failed: {changes[0]}")
    assert accepted_count <= MAX_METADATA_COUNT


@pytest.mark.known_issue("an advance of a trailing hold knows a source's upper, and not its gaps")
def test_keep_trailing_hold_out_of_gap(cluster, is_control):
    source = "shop/events"
    cluster.start_store()
    cluster.start_session()
    cluster.call_step("create-collections", names=[source], kind="source")
    lease = {"lease": cluster.open_lease()}
    writer = cluster.call_step("open-writer", **lease, source=source)
    handle = {**lease, "source_id": writer["source_id"], "generation": writer["generation"]}
    start = cluster.call_step("commit")["timestamp"]
    cluster.call_step("append", **handle, expected_upper=writer["upper"], new_upper=start + 1)
    cluster.call_step("add-holds", **lease, sinces={source: start})
    cluster.call_step("set-hold-lags", **lease, lags_ms={source: 1000})
    time.sleep(2)
    frontier = cluster.call_step("commit")["timestamp"]
    gap = {} if is_control else {"readable_from": frontier}
    cluster.call_step("append", **handle, expected_upper=start + 1, new_upper=frontier + 1, **gap)

    def advance_hold():
        advance = cluster.call_step("advance-holds", **lease, frontier=frontier)
        return advance.get("kept_back", {}).get(source, frontier - 1_000_000)

    # The hold stays at `start` until the session has seen the new upper.
    poll_until(lambda: advance_hold() != start, 60)
    read = cluster.run_command("read", source, "--at", advance_hold())
    assert read.require_success(unless="compacted").is_ok
