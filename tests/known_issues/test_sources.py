"""Listens and views must follow a source exactly, and no further than the present."""

import contextlib
import itertools
import json

import jovial
import pytest

from cluster import CALL_TIMEOUT_SECS, SESSION_INDEX, require_condition, retry_request, wait_until
from links import Link

SOURCE, VIEW = "shop/events", "shop/copy"
HOUR_MICROS = 3600 * 10**6
# The upper of a closed source.
MAX_TIMESTAMP = 2**64 - 1


def start_store_with_session(cluster, node_count=1):
    cluster.start_store(node_count=node_count)
    cluster.start_session()


def create_source(cluster, source):
    cluster.call_step("create-collections", names=[source], kind="source", retention_ms=3_600_000)


def open_source(cluster, source=SOURCE):
    """Creates `source` if it is missing, and returns a function that appends up to a new upper."""
    create_source(cluster, source)
    lease = cluster.open_lease()
    writer = cluster.call_step("open-writer", lease=lease, source=source)
    handle = {"lease": lease, "source_id": writer["source_id"], "generation": writer["generation"]}

    def append_updates(new_upper, **fields):
        bounds = {"expected_upper": writer["upper"], "new_upper": new_upper}
        # A `conflict` shows that an unanswered attempt has applied.
        append = retry_request(lambda: cluster.call_session("append", **handle, **bounds, **fields))
        append.require_success(unless="conflict")
        writer["upper"] = new_upper

    return append_updates


def read_collection(cluster, name, timestamp):
    fields = {"targets": [{"collection": name}], "timestamp": timestamp}
    return retry_request(lambda: cluster.call_session("read", **fields))


def get_timestamp(cluster):
    return cluster.call_step("commit")["timestamp"]


@pytest.mark.known_issue("a closed source is exempt from the limit of a listen without a version")
def test_report_no_future_upper_of_closed_source(cluster, is_control):
    start_store_with_session(cluster)
    append_updates, row_count = open_source(cluster), 4
    first_timestamp = get_timestamp(cluster) + (0 if is_control else HOUR_MICROS)
    # Each row fills a page, so the listen has an upper between them.
    for timestamp in range(first_timestamp, first_timestamp + row_count):
        batch = {"timestamp": timestamp, "keys": ["k"], "values": ["v" * 900_000], "diffs": [1]}
        append_updates(timestamp + 1, batches=[batch])
    append_updates(MAX_TIMESTAMP)
    with (
        jovial.Client(cluster.get_address(SESSION_INDEX), timeout=CALL_TIMEOUT_SECS) as client,
        contextlib.closing(client.listen(SOURCE)) as batches,
    ):
        for batch in itertools.islice(batches, 2 * row_count):
            if batch.upper == MAX_TIMESTAMP:
                break
            assert batch.upper < get_timestamp(cluster) + 10 * 10**6


@pytest.mark.known_issue("a view skips to the last gap once its backlog grows", strict=False)
def test_read_view_between_frequent_gaps(cluster, is_control):
    start_store_with_session(cluster)
    append_updates, timestamps = open_source(cluster), []
    # The delay makes each rebuild slower than an append.
    link = Link(cluster, delay_secs=0.01)
    proxy_option = link.add_proxy(0)
    cluster.start_server("controller", "controller", "--cluster", "c1")
    cluster.start_server("worker", "worker", "--cluster", "c1", "--lease", "10s", proxy_option)
    cluster.call_step("create-view", name=VIEW, cluster="c1", op="union", inputs=[SOURCE])

    def get_view_upper():
        return cluster.run_step("collection", "show", VIEW).body["upper"]

    def advance_source():
        """Returns the source's last timestamp if the view had begun before it."""
        has_begun, timestamp = get_view_upper() > created_at, get_timestamp(cluster)
        append_updates(timestamp + 1)
        return has_begun and timestamp

    created_at = get_timestamp(cluster)
    start = wait_until("the view's first timestamp", advance_source)
    wait_until("the view at the source's upper", lambda: get_view_upper() > start)
    savepoint = {"name": VIEW, "collections": [VIEW], "ttl_ms": 3_600_000}
    cluster.call_step("create-savepoint", **savepoint, timestamp=start)

    def append_gaps(gap_count):
        """The worker sees all of them at once."""
        link.is_open.clear()
        for _ in range(gap_count):
            timestamps.append(start + 2 * (len(timestamps) + 1))
            append_updates(timestamps[-1] + 1, readable_from=timestamps[-1])
        link.is_open.set()

    append_gaps(6)
    wait_until("the end of the first gap", lambda: get_view_upper() > timestamps[0], 0.02)
    append_gaps(2 if is_control else 24)
    wait_until("the view's last timestamp", lambda: get_view_upper() > timestamps[-1])

    def is_readable(name, timestamp):
        return read_collection(cluster, name, timestamp).require_success(unless="compacted").is_ok

    require_condition(all(is_readable(SOURCE, it) for it in timestamps), "the source lacks a time")
    assert [it - start for it in timestamps if not is_readable(VIEW, it)] == []


@pytest.mark.known_issue("a partition takes its own first entry for the cluster's creation")
def test_read_source_at_time_before_its_partition(cluster, is_control):
    """In a new cluster, `estimate_timestamp` can return such a time for the first partitions."""
    start_store_with_session(cluster, node_count=3)
    first_partitions = set(cluster.list_partitions())
    timestamp = get_timestamp(cluster)
    for index in range(3, 6):
        cluster.start_node(index)
    wait_until("new partitions", lambda: set(cluster.list_partitions()) - first_partitions)
    cluster.run_step("config", "set", "balancer", "off")
    indexes = itertools.count()

    def place_source():
        """Creates a source of a new tenant, and returns it if it is on the expected partition."""
        source = f"tenant-{next(indexes)}/events"
        create_source(cluster, source)
        partition = cluster.run_step("collection", "show", source).body["partition"]
        return (partition in first_partitions) == is_control and source

    source = wait_until("a source on the expected partition", place_source, 0.02)
    open_source(cluster, source)(timestamp + 1)
    read = read_collection(cluster, source, timestamp)
    assert read.require_success(unless="history version").is_ok


RENAME_ISSUE = pytest.mark.known_issue("a combined history version has the former name version")


@pytest.mark.parametrize("was_renamed", [False, pytest.param(True, marks=RENAME_ISSUE)])
def test_resume_listen_of_two_sources_after_rename(cluster, is_control, was_renamed):
    def read_progress(name, **fields):
        targets = [{"collection": it} for it in [name, *([] if is_control else ["acme/second"])]]
        connection = cluster.connect_session()
        cluster.cleanup_stack.callback(connection.close)
        connection.request("POST", "/v1/listen", json.dumps({"targets": targets, **fields}))
        messages = map(json.loads, connection.getresponse())
        return next(it for it in messages if "upper" in it or "error" in it)

    cluster.start_store(node_count=1)
    cluster.start_session()
    lease, new_upper = cluster.open_lease(), cluster.call_step("commit")["timestamp"] + 3600 * 10**6
    for name in ["acme/first", "acme/second"]:
        cluster.run_step("collection", "create", name, "--kind", "source", "--retention", "10m")
        writer = cluster.call_step("open-writer", lease=lease, source=name)
        expected_upper = writer.pop("upper")
        cluster.call_step(
            "append", lease=lease, expected_upper=expected_upper, new_upper=new_upper, **writer
        )
    name = "acme/first"
    if was_renamed:
        cluster.run_step("collection", "rename", name, name := "acme/earlier")
    first = read_progress(name)
    cluster.run_step("collection", "rename", name, "acme/renamed")
    position = {"from_timestamp": first["upper"], "history_version": first["history_version"]}
    assert "upper" in read_progress("acme/renamed", **position)
