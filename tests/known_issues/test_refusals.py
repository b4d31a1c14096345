"""A refusal must have a true cause and the right kind, and must not be omitted."""

import json
import os
import shutil
from pathlib import Path

import pytest

from cluster import build_write, format_line, require_condition, wait_until

TABLE, STREAM = "acme/orders", "acme/stream"
# Both have the same word and the same bits in the catalog's filter of dropped names.
COLLIDING_NAMES = ("acme/events-1386260", "acme/events-3502780")


def commit_stream(cluster, table, keys):
    lines = "".join(format_line([build_write(table, key)]) for key in keys)
    return cluster.run_command("commit", "--stream", STREAM, stdin_text=lines)


@pytest.mark.known_issue("the filter of a tenant's dropped names has false positives")
def test_continue_stream_on_table_with_unused_name(cluster, is_control):
    """Arbitrary names collide only after hundreds of thousands of drops."""
    former_table, new_table = COLLIDING_NAMES
    if is_control:
        former_table = "acme/events-0"
    cluster.start_store(node_count=1)
    cluster.start_session()
    cluster.run_step("collection", "create", TABLE, former_table)

    def write_table(table):
        transactions = [{"writes": [build_write(table)]}]
        options = {"name": STREAM}
        return cluster.call_session("commit-ordered", options=options, transactions=transactions)

    require_condition("error" not in write_table(TABLE).require_success().body, "no stream began")
    # A rename adds the name to the filter at once, and a drop only at the table's removal.
    cluster.run_command("collection", "rename", former_table, "acme/renamed").require_success()
    cluster.run_step("collection", "create", new_table)
    stream = write_table(new_table)
    assert "fenced" not in stream.text
    require_condition("error" not in stream.require_success().body, f"failed: {stream}")


@pytest.mark.known_issue(
    "an import that has created `_imports` reports each error as incomplete", strict=False
)
def test_report_kind_of_refused_first_import(cluster, is_control):
    other_table, path = "acme/other", cluster.directory / "rows.jsonl"
    path.write_text(json.dumps({"key": "k", "value": "v"}) + "\n")
    cluster.start_store("--rebuild-delay", "1h", node_count=4)
    cluster.run_step("config", "set", "balancer", "off")
    cluster.run_step("collection", "create", TABLE, other_table)
    # The catalog is group 1.
    catalog_voters, partitions = cluster.list_groups()[1][1], cluster.list_partitions()
    survivor, *lost_indexes = sorted(catalog_voters)
    for table, is_suitable in (
        (TABLE, lambda voters: survivor not in voters),
        (other_table, lambda voters: voters == catalog_voters),
    ):
        partition = min(key for key, (_, voters) in partitions.items() if is_suitable(voters))
        cluster.run_step("collection", "move", table, "--to", partition)
    # The recovery keeps this commit only in `TABLE`, as it could keep the rows of an import.
    cluster.kill_nodes([survivor])
    line = format_line([build_write(TABLE), build_write(other_table)])
    cluster.run_step("commit", stdin_text=line)
    cluster.kill_nodes(lost_indexes)
    for index in lost_indexes:
        shutil.rmtree(cluster.directory / f"node{index}")
    for index in catalog_voters:
        cluster.start_node(index, "--rebuild-delay", "1h")
    cluster.run_step("recover", "quorum", "--accept-risk", "--trust-clocks")
    cluster.run_step("recover", "accept", "--all", "--accept-risk")
    cluster.upsert_rows(TABLE)

    def find_refusal():
        response = cluster.run_command("import", TABLE, path)
        require_condition(not response.is_ok, "expected a refusal of the import")
        return "may have lost the progress" in response.text and response

    if is_control:
        wait_until("the creation of `_imports`", find_refusal)
    assert wait_until("a refusal", find_refusal).error == "compacted"


@pytest.mark.known_issue("release 0.6.0 takes a token with `lines:` for another writer's")
def test_refuse_other_input_of_stream_after_roll_back(cluster, is_control, monkeypatch):
    previous_executable = os.environ.get("JOVIAL_PREVIOUS_EXECUTABLE")
    if not previous_executable:
        pytest.skip("JOVIAL_PREVIOUS_EXECUTABLE is not set")

    def select_previous_release():
        monkeypatch.setattr("cluster.BINARY", Path(previous_executable).resolve())

    select_previous_release()
    cluster.start_store(node_count=1)
    cluster.run_step("collection", "create", TABLE)
    if not is_control:
        monkeypatch.undo()
    commit_stream(cluster, TABLE, "ab").require_success()
    select_previous_release()
    assert not commit_stream(cluster, TABLE, "xyz").require_success(unless="conflict").is_ok
