"""Restores of the backups that release 0.6.0 takes."""

import json
import os
import shutil
from pathlib import Path

import pytest

from cluster import BINARY, build_write, retry_request, wait_until

TABLE = "acme/orders"


@pytest.fixture
def previous_binary():
    previous_executable = os.environ.get("JOVIAL_PREVIOUS_EXECUTABLE")
    if not previous_executable:
        pytest.skip("JOVIAL_PREVIOUS_EXECUTABLE is not set")
    return Path(previous_executable).resolve()


@pytest.fixture
def lose_records(cluster, monkeypatch, is_control, previous_binary):
    """Returns a function that calls `write_rows` in a store of release 0.6.0, and loses that write
    in `record_table` alone. It returns a backup by 0.6.0, and selects this release's commands."""

    def run_recovery(record_table, write_rows):
        monkeypatch.setattr("cluster.BINARY", previous_binary)
        cluster.start_store("--rebuild-delay", "1h", node_count=4)
        cluster.run_step("collection", "create", TABLE, record_table)
        # The catalog is group 1.
        catalog_voters, partitions = cluster.list_groups()[1][1], cluster.list_partitions()
        survivor, *lost_indexes = sorted(catalog_voters)
        for table, is_suitable in (
            (TABLE, lambda voters: survivor not in voters),
            (record_table, lambda voters: voters == catalog_voters),
        ):
            partition = min(key for key, (_, voters) in partitions.items() if is_suitable(voters))
            cluster.run_step("collection", "move", table, "--to", partition)
        if not is_control:
            cluster.kill_nodes([survivor])
        write_rows()
        if not is_control:
            cluster.kill_nodes(lost_indexes)
            for index in lost_indexes:
                shutil.rmtree(cluster.directory / f"node{index}")
            for index in catalog_voters:
                cluster.start_node(index, "--rebuild-delay", "1h")
            cluster.run_step("recover", "quorum", "--accept-risk", "--trust-clocks")
            cluster.run_step("recover", "accept", "--all", "--accept-risk")
        backup = cluster.directory / "backup"

        def run_backup():
            shutil.rmtree(backup, ignore_errors=True)
            return cluster.run_command("backup", backup)

        retry_request(run_backup).require_success()
        monkeypatch.setattr("cluster.BINARY", BINARY)
        return backup

    return run_recovery


def restore_table(cluster, backup):
    drop = retry_request(lambda: cluster.run_command("collection", "drop", TABLE))
    drop.require_success(unless="not_found")
    retry_request(lambda: cluster.run_command("restore", backup, "--collection", TABLE))


def list_counts(cluster):
    return [row["count"] for row in cluster.run_step("read", TABLE).body["rows"]]


@pytest.mark.known_issue("a restored table keeps its loss only from cluster version 7")
def test_apply_lost_key_once_after_restore_of_its_table(cluster, lose_records):
    fields = {"idempotency_key": "acme/order-17", "writes": [build_write(TABLE)]}

    def commit_row():
        cluster.start_session()
        cluster.call_step("commit", **fields)
        cluster.stop_process("session12")

    restore_table(cluster, lose_records("acme/_idempotency", commit_row))
    cluster.start_session()
    retry_request(lambda: cluster.call_session("commit", **fields)).require_success("compacted")
    assert list_counts(cluster) == [1]


@pytest.mark.known_issue("a backup of release 0.6.0 does not mark the progress that was lost")
def test_import_once_after_restore_of_backup_that_lacks_its_progress(cluster, lose_records):
    path = cluster.directory / "rows.jsonl"
    path.write_text(json.dumps({"key": "k", "value": "v"}) + "\n")
    restore_table(
        cluster, lose_records("acme/_imports", lambda: cluster.run_step("import", TABLE, path))
    )
    retry_request(lambda: cluster.run_command("import", TABLE, path)).require_success("compacted")
    assert list_counts(cluster) == [1]


@pytest.mark.parametrize("is_continuous", [False, True])
def test_restore_backup_that_previous_release_took_after_restore(
    cluster, monkeypatch, previous_binary, is_continuous
):
    first, second = cluster.directory / "first", cluster.directory / "second"
    monkeypatch.setattr("cluster.BINARY", previous_binary)
    cluster.start_store(node_count=1)
    cluster.run_step("collection", "create", TABLE)
    cluster.upsert_rows(TABLE)
    cluster.run_command("backup", first).require_success()
    monkeypatch.setattr("cluster.BINARY", BINARY)
    restore_table(cluster, first)
    monkeypatch.setattr("cluster.BINARY", previous_binary)
    if is_continuous:
        cluster.start_process("backup", "--json", "backup", second, "--continuous")
        wait_until("an upper", lambda: '"upper"' in cluster.read_log("backup"))
        cluster.stop_process("backup")
    else:
        cluster.run_command("backup", second).require_success()

    monkeypatch.setattr("cluster.BINARY", BINARY)
    cluster.stop_process("node0")
    shutil.rmtree(cluster.directory / "node0")
    cluster.start_store(node_count=1)
    assert retry_request(lambda: cluster.run_command("restore", second)).is_ok
    assert list_counts(cluster) == [1]
