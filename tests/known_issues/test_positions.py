"""Positions of imports, streams and reads must be judged by the history that they belong to."""

import json

import pytest

from cluster import build_write, format_line

TABLE, STREAM = "acme/orders", "acme/stream"


@pytest.fixture(autouse=True)
def store(cluster):
    cluster.start_store(node_count=1)
    cluster.run_step("collection", "create", TABLE, "--retention", "1h")


@pytest.mark.known_issue("A repeat expects each inserted row to have a positive count")
def test_repeat_import_that_cancelled_negative_count(cluster, is_control):
    if not is_control:
        retraction = format_line([build_write(TABLE, diff=-1)])
        cluster.run_command("commit", stdin_text=retraction).require_success()
    path = cluster.directory / "rows.jsonl"
    path.write_text(json.dumps({"key": "k", "value": "v"}) + "\n")
    cluster.run_command("import", TABLE, path).require_success()
    assert cluster.run_command("import", TABLE, path).require_success(unless="compacted").is_ok


def test_keep_position_of_stream_whose_metadata_is_cleared(cluster, is_control):
    line = format_line([build_write(TABLE)])
    cluster.run_command("commit", "--stream", STREAM, stdin_text=line).require_success()
    if not is_control:
        cluster.run_command("collection", "set-metadata", STREAM, "")
    cluster.run_command("collection", "truncate", STREAM)
    assert cluster.run_step("read", STREAM).body["rows"]


@pytest.mark.known_issue("A timestamp of tables does not identify its cluster")
def test_refuse_timestamp_of_another_cluster(cluster, is_control):
    other_store = ("--store", cluster.get_address(1))
    cluster.seeds, own_seeds = cluster.get_address(1), cluster.seeds
    cluster.start_node(1)
    cluster.seeds = own_seeds
    cluster.run_step("init", *other_store)
    cluster.run_step("collection", "create", TABLE, "--retention", "1h", *other_store)
    timestamp = cluster.upsert_rows(TABLE)
    response = cluster.run_command(
        "read", TABLE, "--at", timestamp, *(() if is_control else other_store)
    )
    assert response.error == "compacted" or response.require_success().body["rows"]
