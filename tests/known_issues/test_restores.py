"""Backups must release their history, and a repeat after a restore must apply at most once."""

import bisect
import json
import os
import re
import shutil
import signal
import time

import jovial
import pytest

from cluster import (
    SESSION_INDEX,
    build_write,
    format_line,
    poll_until,
    require_condition,
    retry_request,
    wait_until,
)

ORDERS, LEDGER = "acme/orders", "billing/ledger"


def create_empty_cluster(cluster, *init_options):
    """Stops every process, and creates a new cluster of one node."""
    for name in list(cluster.processes):
        cluster.stop_process(name)
    shutil.rmtree(cluster.directory / "node0")
    cluster.start_node(0)
    cluster.run_step("init", *init_options)
    cluster.wait_until_healthy()


def replace_cluster(cluster, initial_backup, restored_backup):
    create_empty_cluster(cluster, "--from-backup", initial_backup, "--trust-clocks")
    run_restore(cluster, restored_backup)


def run_restore(cluster, *arguments):
    """Unlike `run_step`, it does not accept `already_exists`."""
    retry_request(lambda: cluster.run_command("restore", *arguments)).require_success()


def take_backup(cluster, name, *options):
    cluster.run_command("backup", cluster.directory / name, *options).require_success()
    return cluster.directory / name


def count_rows(cluster, table):
    return {row["key"]: row["count"] for row in cluster.run_step("read", table).body["rows"]}


def build_keyed_commit(key, *tables):
    return {"idempotency_key": f"acme/{key}", "writes": [build_write(it, key) for it in tables]}


def start_continuous_backup(cluster, *options):
    cluster.start_store(node_count=1)
    cluster.run_step("collection", "create", ORDERS, "--retention", "0s")
    location = cluster.directory / "backup"
    process = cluster.start_process(
        "backup", "--json", "backup", location, "--continuous", *options
    )
    wait_until("an upper", lambda: '"upper"' in cluster.read_log("backup"))
    cluster.repeat_in_background(lambda: cluster.upsert_rows(ORDERS), 0.1)
    return process


def is_compacted_soon(cluster):
    timestamp = cluster.upsert_rows(ORDERS)
    return poll_until(
        lambda: cluster.run_step("collection", "show", ORDERS).body["since"] > timestamp, 90
    )


def test_release_history_after_pause_of_backup(cluster, is_control):
    process = start_continuous_backup(cluster, "--retention", "5s", "--max-hold", "1m")
    if not is_control:
        process.send_signal(signal.SIGSTOP)
        # The pause outlasts the backup's lease, and a base is due after it.
        time.sleep(14)
        process.send_signal(signal.SIGCONT)
    time.sleep(8)
    assert is_compacted_soon(cluster)
    wait_until(
        "a new base", lambda: min((cluster.directory / "backup/bases").iterdir()).name.strip("0")
    )


def test_release_history_with_short_max_hold(cluster, is_control):
    start_continuous_backup(cluster, "--max-hold", "10m" if is_control else "10s")
    assert is_compacted_soon(cluster)


def test_apply_saved_key_once_after_restore_of_its_table(cluster, is_control):
    cluster.start_store(node_count=1)
    cluster.start_session()
    cluster.run_step("collection", "create", ORDERS)
    nightly = take_backup(cluster, "nightly")
    cluster.call_step("commit", **build_keyed_commit("first", ORDERS))
    newer = take_backup(cluster, "newer")
    replace_cluster(cluster, newer, newer if is_control else nightly)
    if not is_control:
        cluster.run_step("collection", "drop", ORDERS)
        cluster.run_step("restore", newer, "--collection", ORDERS)
    cluster.start_session()
    cluster.call_session("commit", **build_keyed_commit("first", ORDERS)).require_success(
        "compacted"
    )
    assert count_rows(cluster, ORDERS) == {"first": 1}


def test_keep_later_keys_in_restore_of_tenant_into_restored_cluster(cluster, is_control):
    cluster.start_store(node_count=1)
    cluster.start_session()
    cluster.run_step("collection", "create", ORDERS, LEDGER)
    cluster.call_step("commit", **build_keyed_commit("early", ORDERS, LEDGER))
    backup = take_backup(cluster, "backup")
    if not is_control:
        replace_cluster(cluster, backup, backup)
        cluster.start_session()
    cluster.call_step("commit", **build_keyed_commit("late", ORDERS, LEDGER))
    cluster.run_step("collection", "drop", ORDERS)
    restore = cluster.run_command("restore", backup, "--tenant", "acme")
    assert restore.require_success("already_exists").is_ok


@pytest.mark.parametrize("successor", [None, "created", "restored"])
def test_restore_no_key_of_erased_tenant(cluster, successor):
    def is_listed():
        return any(it["name"] == "billing" for it in cluster.run_step("tenant", "list").lines)

    cluster.start_store(node_count=1)
    cluster.start_session()
    cluster.run_step("collection", "create", ORDERS, LEDGER)
    cluster.call_step("commit", idempotency_key="billing/key", writes=[build_write(ORDERS)])
    backup = take_backup(cluster, "backup")
    cluster.run_step("tenant", "drop", "billing")
    wait_until("the erasure", lambda: not is_listed())
    if successor == "created":
        cluster.run_step("collection", "create", LEDGER)
    elif successor == "restored":
        cluster.run_step("collection", "create", "billing/new")
        later_backup = take_backup(cluster, "later")
        cluster.run_step("restore", later_backup, "--collection", "billing/new", "--as", LEDGER)
    cluster.run_step("restore", backup, "--collection", ORDERS, "--as", "acme/copy")
    assert is_listed() == bool(successor)
    assert cluster.run_command("read", "billing/_idempotency").error == "not_found"


@pytest.mark.parametrize("successor", ["created", "moved_in", "restored"])
def test_restore_nothing_into_later_tenant_with_erased_name(cluster, successor):
    is_restored = successor == "restored"
    cluster.start_store(node_count=1)
    cluster.run_step("collection", "create", ORDERS, "acme/items", LEDGER)
    view = ("billing/report", "--cluster", "c1", "--op", "union", "--input", ORDERS)
    cluster.run_step("view", "create", *view)
    backup = take_backup(cluster, "backup")
    cluster.run_step("view", "drop", view[0])
    cluster.run_step("tenant", "drop", "acme", "--wait")
    if is_restored:
        cluster.run_step("restore", backup, "--collection", ORDERS)
    elif successor == "moved_in":
        cluster.run_step("restore", backup, "--collection", LEDGER, "--as", ORDERS)
    else:
        cluster.run_step("collection", "create", ORDERS)
    restore = cluster.run_command("restore", backup, "--tenant", "billing")
    assert restore.error == (None if is_restored else "indeterminate")
    assert len(cluster.run_step("view", "list").lines) == int(is_restored)
    restore = cluster.run_command("restore", backup, "--collection", "acme/items")
    assert restore.error == (None if is_restored else "already_exists")


@pytest.mark.parametrize("is_continuous", [False, True])
def test_restore_into_empty_later_tenant_only_if_accepted(cluster, is_continuous):
    cluster.start_store(node_count=1)
    cluster.run_step("collection", "create", ORDERS)
    backup = cluster.directory / "backup"
    if is_continuous:
        cluster.start_process("backup", "--json", "backup", backup, "--continuous")
        wait_until("an upper", lambda: '"upper"' in cluster.read_log("backup"))
        cluster.stop_process("backup", signal.SIGTERM)
        for savepoint in cluster.run_step("savepoint", "list").lines:
            cluster.run_step("savepoint", "drop", savepoint["name"])
    else:
        take_backup(cluster, "backup")
    cluster.run_step("tenant", "drop", "acme", "--wait")
    cluster.run_step("tenant", "set-quota", "acme", "--storage", "1GiB")
    for options in ([], ["--collection", ORDERS, "--as", "acme/copy"]):
        assert cluster.run_command("restore", backup, *options).error == "already_exists"
    assert cluster.run_command("read", ORDERS).error == "not_found"
    for options in (["--accept-tenant", "acme"], []):
        run_restore(cluster, backup, *options)
        cluster.run_step("collection", "drop", ORDERS)


def test_refuse_backup_of_dropped_tenant(cluster):
    cluster.start_store(node_count=1)
    cluster.run_step("collection", "create", ORDERS)
    cluster.start_process("hold", "--json", "hold", "acquire", ORDERS)
    wait_until("the hold", lambda: '"since"' in cluster.read_log("hold"))
    cluster.run_step("tenant", "drop", "acme")
    backup = cluster.run_command("backup", cluster.directory / "backup", "--tenant", "acme")
    assert backup.error == "not_found"


def test_tell_later_tenant_from_erased_one_in_restored_cluster(cluster):
    cluster.start_store(node_count=1)
    cluster.run_step("collection", "create", ORDERS, LEDGER, "shop/items")
    view = ("billing/report", "--cluster", "c1", "--op", "union", "--input", ORDERS)
    cluster.run_step("view", "create", *view)
    older, only_billing = take_backup(cluster, "older"), cluster.directory / "billing"
    take_backup(cluster, only_billing.name, "--tenant", "billing")
    cluster.run_step("view", "drop", view[0])
    cluster.run_step("tenant", "drop", "acme", "--wait")
    cluster.run_step("collection", "create", ORDERS)
    newer = take_backup(cluster, "newer")

    # The tenants get their quotas first, and are restored one by one.
    create_empty_cluster(cluster, "--from-backup", newer, "--trust-clocks")
    for tenant in ("acme", "billing", "shop"):
        cluster.run_step("tenant", "set-quota", tenant, "--storage", "1GiB")
    for tenant in ("acme", "billing", "shop"):
        run_restore(cluster, newer, "--tenant", tenant)
    for arguments in ([older, "--tenant", "billing"], [only_billing]):
        assert "--accept-tenant" in cluster.run_command("restore", *arguments).text
        assert cluster.run_step("view", "list").lines == []
    cluster.run_step("collection", "drop", ORDERS, "shop/items")
    assert cluster.run_command("restore", older, "--tenant", "acme").error == "already_exists"
    run_restore(cluster, older, "--tenant", "shop")

    cluster.run_step("tenant", "drop", "acme", "--wait")
    run_restore(cluster, older, "--tenant", "acme")
    run_restore(cluster, only_billing)
    assert len(cluster.run_step("view", "list").lines) == 1


@pytest.mark.parametrize("key_table", ["new", "older_first", "older_last", "newer_last"])
def test_apply_other_tenants_key_once_after_restores_of_single_tenants(cluster, key_table):
    cluster.start_store(node_count=1)
    cluster.start_session()
    cluster.run_step("collection", "create", ORDERS, LEDGER)
    cluster.call_step("commit", **build_keyed_commit("early", ORDERS))
    older = take_backup(cluster, "older", "--tenant", "acme")
    commit = build_keyed_commit("first", LEDGER)
    cluster.call_step("commit", **commit)
    billing = take_backup(cluster, "billing", "--tenant", "billing")
    newer = take_backup(cluster, "newer", "--tenant", "acme")
    create_empty_cluster(cluster)
    backups = {
        "new": [billing],
        "older_first": [older, billing],
        "older_last": [billing, older],
        "newer_last": [billing, newer],
    }
    for backup in backups[key_table]:
        run_restore(cluster, backup)
    cluster.start_session()
    assert cluster.call_session("commit", **commit).error == "compacted"
    assert cluster.call_session("get-outcome", idempotency_key="acme/first").error == "compacted"
    key_created_at = 0 if key_table == "newer_last" else cluster.call_step("commit")["timestamp"]
    second = build_keyed_commit("second", LEDGER)
    cluster.call_step("commit", **second, key_created_at=key_created_at)
    assert count_rows(cluster, LEDGER) == {"first": 1, "second": 1}


@pytest.mark.known_issue("a backup omits `system/restore_records`")
def test_apply_other_tenants_key_once_after_second_restore(cluster, is_control):
    cluster.start_store(node_count=1)
    cluster.start_session()
    cluster.run_step("collection", "create", ORDERS, LEDGER)
    commit = build_keyed_commit("first", LEDGER)
    cluster.call_step("commit", **commit)
    backup = take_backup(cluster, "billing", "--tenant", "billing")
    for name in ["second"] if is_control else ["second", "third"]:
        create_empty_cluster(cluster)
        run_restore(cluster, backup)
        backup = take_backup(cluster, name)
    cluster.start_session()
    cluster.call_session("commit", **commit).require_success("compacted")
    assert count_rows(cluster, LEDGER) == {"first": 1}


def test_restore_keys_of_tenant_that_was_erased_and_restored(cluster):
    cluster.start_store(node_count=1)
    cluster.start_session()
    cluster.run_step("collection", "create", ORDERS, LEDGER)
    commit = {"idempotency_key": "billing/key", "writes": [build_write(ORDERS)]}
    cluster.call_step("commit", **commit)
    backup = take_backup(cluster, "backup")
    cluster.run_step("tenant", "drop", "billing", "--wait")
    cluster.run_step("collection", "drop", ORDERS)
    for name in (LEDGER, ORDERS):
        cluster.run_step("restore", backup, "--collection", name)
    assert cluster.call_session("commit", **commit).error == "compacted"


def test_keep_keys_in_full_restore_after_copy_of_one_table(cluster):
    cluster.start_store(node_count=1)
    cluster.start_session()
    cluster.run_step("collection", "create", ORDERS)
    commit = build_keyed_commit("first", ORDERS)
    cluster.call_step("commit", **commit)
    backup = take_backup(cluster, "backup")
    cluster.run_step("collection", "drop", ORDERS, "acme/_idempotency")
    cluster.run_step("restore", backup, "--collection", ORDERS, "--as", "acme/copy")
    assert cluster.call_session("get-outcome", idempotency_key="acme/first").error == "compacted"
    cluster.run_step("restore", backup)
    assert cluster.call_session("commit", **commit).body.get("is_duplicate")
    assert count_rows(cluster, ORDERS) == {"first": 1}


@pytest.mark.parametrize("kind", ["source", "table"])
def test_cover_time_between_restores_in_backup_outage(cluster, is_control, kind):
    def save_through(timestamp):
        name = f"backup{timestamp}"
        cluster.start_process(name, "--json", "backup", location, "--continuous")

        def is_covered():
            uppers = re.findall(r'"upper": ?(\d+)', cluster.read_log(name))
            return any(int(upper) > timestamp for upper in uppers)

        wait_until("an upper", is_covered)
        cluster.stop_process(name)

    cluster.start_store(node_count=1)
    cluster.run_step("collection", "create", ORDERS)
    cluster.run_step("collection", "create", "acme/other", "--kind", kind)
    if kind == "source":
        cluster.start_session()
        address = cluster.get_address(SESSION_INDEX)
        with jovial.Client(address) as client, client.open_lease("loader") as lease:
            lease.open_writer("acme/other").append([("k", "", 1)], 10)
    timestamp = cluster.upsert_rows(ORDERS)
    backup, location = take_backup(cluster, "backup"), cluster.directory / "continuous"
    save_through(timestamp)
    cluster.run_step("restore", backup, "--collection", ORDERS, "--as", "acme/first")
    timestamp = cluster.upsert_rows(ORDERS)
    name = ORDERS if is_control else "acme/other"
    cluster.run_step("restore", backup, "--collection", name, "--as", "acme/second")
    save_through(cluster.upsert_rows(ORDERS))
    options = ["--tenant", "acme", "--as", "copy", "--at", timestamp]
    assert cluster.run_command("restore", location, *options).is_ok


def test_extract_point_in_time_within_memory_of_sort(cluster):
    """The rows compress well, so the backup is small, and its parts are full when decoded."""
    path, location = cluster.directory / "rows.jsonl", cluster.directory / "backup"
    with open(path, "w") as file:
        file.writelines(f'{{"key": "{it}", "value": "{"v" * 1000}"}}\n' for it in range(200_000))
    cluster.start_store(node_count=1)
    cluster.run_step("import", ORDERS, path)
    cluster.start_process("backup", "--json", "backup", location, "--continuous")
    wait_until("an upper", lambda: '"upper"' in cluster.read_log("backup"))
    cluster.stop_process("backup")
    restore = cluster.start_process("restore", "restore", location, "--verify-only")
    _, status, usage = os.wait4(restore.pid, 0)
    restore.returncode = status
    require_condition(status == 0, cluster.read_log("restore"))
    assert usage.ru_maxrss >> 10 < 350


def test_refuse_restored_stream_on_recreated_table(cluster, is_control):
    def commit_lines(line_count):
        lines = "".join(format_line([build_write(ORDERS, f"k{it}")]) for it in range(line_count))
        return cluster.run_command("commit", "--stream", "acme/loader", stdin_text=lines)

    cluster.start_store(node_count=1)
    cluster.run_step("collection", "create", ORDERS)
    commit_lines(2).require_success()
    cluster.run_step("collection", "drop", ORDERS)
    if not is_control:
        backup = take_backup(cluster, "backup")
        replace_cluster(cluster, backup, backup)
    cluster.run_step("collection", "create", ORDERS)
    repeat = commit_lines(3).require_success("fenced")
    assert not repeat.is_ok or len(count_rows(cluster, ORDERS)) == 3


def test_resume_listen_of_two_tables_after_rename(cluster, is_control):
    def read_progress(name, **fields):
        targets = [{"collection": it} for it in [name, *([] if is_control else ["acme/items"])]]
        connection = cluster.connect_session()
        cluster.cleanup_stack.callback(connection.close)
        connection.request("POST", "/v1/listen", json.dumps({"targets": targets, **fields}))
        messages = map(json.loads, connection.getresponse())
        return next(it for it in messages if "upper" in it or "error" in it)

    cluster.start_store(node_count=1)
    cluster.start_session()
    cluster.run_step("collection", "create", ORDERS, "acme/items", "--retention", "10m")
    first = read_progress(ORDERS)
    cluster.run_step("collection", "rename", ORDERS, "acme/sales")
    position = {"from_timestamp": first["upper"], "history_version": first["history_version"]}
    assert "upper" in read_progress("acme/sales", **position)


def test_report_no_abort_for_key_that_backup_of_one_tenant_lacks(cluster, is_control):
    cluster.start_store(node_count=1)
    cluster.start_session()
    cluster.run_step("collection", "create", ORDERS, LEDGER)
    commit = build_keyed_commit("first", LEDGER)
    cluster.call_step("commit", **commit)
    backup, options = cluster.directory / "backup", [] if is_control else ["--tenant", "billing"]
    cluster.run_command("backup", backup, *options).require_success()
    replace_cluster(cluster, backup, backup)
    cluster.start_session()
    cluster.call_session("commit", **commit).require_success("compacted")
    require_condition(count_rows(cluster, LEDGER) == {"first": 1}, "the repeat has applied")
    outcome = cluster.call_session("get-outcome", idempotency_key="acme/first")
    assert outcome.require_success("compacted").error or outcome.body.get("is_committed")


def test_restore_view_at_time_of_its_publication(cluster, is_control):
    def is_covered():
        uppers = re.findall(r'"upper": ?(\d+)', cluster.read_log("backup"))
        return any(int(upper) > end for upper in uppers)

    def is_published(timestamp):
        arguments = ["restore", location, "--verify-only", "--at", timestamp, "--collection"]
        names = ("first/all", "first/orders")
        return all(cluster.run_command(*arguments, name).is_ok for name in names)

    start_continuous_backup(cluster)
    view_options = ["--cluster", "c1", "--op", "union", "--input", ORDERS]
    cluster.run_step("view", "create", "acme/all", *view_options)
    location, nightly = cluster.directory / "backup", take_backup(cluster, "nightly")
    start = cluster.upsert_rows(ORDERS)
    cluster.run_step("restore", nightly, "--tenant", "acme", "--as", "first")
    end = cluster.upsert_rows(ORDERS)
    wait_until("an upper", is_covered)
    require_condition(is_published(end), "the backup lacks the restored collections")
    timestamp = end if is_control else bisect.bisect_left(range(end), True, start, key=is_published)
    options = ["--tenant", "first", "--as", "second", "--at", timestamp]
    restore = cluster.run_command("restore", location, *options)
    is_refused = not restore.require_success("compacted").is_ok
    assert is_refused or "second/all" in str(cluster.run_step("view", "list").lines)
