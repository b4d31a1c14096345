"""A view goes on during `view replace`, which fails only for a bad definition (docs/views.md)."""

import threading
import time

import pytest

from cluster import poll_until, start_thread, wait_until

VIEW = "shop/copy"
PROGRESS_TIMEOUT_SECS = 20


class SourceWriter:
    """Creates a source, whose upper follows the present while `is_following` is set."""

    def __init__(self, cluster, name):
        self.cluster, self.upper, self.lock = cluster, 0, threading.Lock()
        self.is_following = False
        cluster.call_step("create-collections", names=[name], kind="source")
        lease = cluster.open_lease()
        writer = cluster.call_step("open-writer", lease=lease, source=name)
        self.handle = {"lease": lease, **{key: writer[key] for key in ("source_id", "generation")}}
        self.advance_upper()
        cluster.repeat_in_background(self.follow_present, 0.1)

    def follow_present(self):
        with self.lock:
            if self.is_following:
                self.advance_upper()

    def stop_following(self):
        with self.lock:
            self.is_following = False

    def advance_upper(self, timestamp=None, is_gap=False):
        """Completes `timestamp`, by default the present. `is_gap` skips the times before it."""
        timestamp = timestamp or max(self.upper, self.cluster.call_step("commit")["timestamp"])
        fields = {"expected_upper": self.upper, "new_upper": timestamp + 1}
        if is_gap:
            fields["readable_from"] = timestamp
        self.cluster.call_step("append", **self.handle, **fields)
        self.upper = timestamp + 1
        return timestamp


def start_view(cluster):
    """Creates `VIEW` of `shop/old`, and returns the writers of that and of `shop/new`."""
    cluster.start_store()
    cluster.start_session()
    cluster.start_compute_cluster()
    old_input, new_input = (SourceWriter(cluster, name) for name in ("shop/old", "shop/new"))
    old_input.is_following = True
    cluster.call_step("create-view", name=VIEW, cluster="c1", op="union", inputs=["shop/old"])
    cluster.run_step("read", VIEW)
    return old_input, new_input


def begin_replacement(cluster):
    """Replaces the input by `shop/new`, and returns a list that gets the command's result."""
    results, command = [], ("view", "replace", VIEW, "--op", "union", "--input", "shop/new")
    start_thread(lambda: results.append(cluster.run_command(*command)))
    wait_until(
        "the assignment of the replacement",
        lambda: "shop/new" in cluster.run_command("read", "system/assignments.c1").text,
    )
    return results


def stop_view(cluster, old_input):
    """Stops the old input, and returns the view's last timestamp once that is computed."""
    old_input.stop_following()
    timestamp = old_input.advance_upper()
    cluster.call_step("read", targets=[{"collection": VIEW}], timestamp=timestamp)
    return timestamp


def wait_for_takeover(cluster):
    """Gives the successor time to open the write handle, which follows its `needs_writer`."""

    def needs_writer():
        return 'needs_writer\\":true' in cluster.run_command("read", "system/replicas.c1").text

    poll_until(needs_writer, 5)
    time.sleep(1)


def read_latest(cluster):
    return cluster.run_command("read", VIEW, "--timeout", f"{PROGRESS_TIMEOUT_SECS}s")


def test_advance_view_after_gap_of_new_input(cluster, is_control):
    old_input, new_input = start_view(cluster)
    begin_replacement(cluster)
    new_input.advance_upper(stop_view(cluster, old_input))
    wait_for_takeover(cluster)
    new_input.advance_upper(is_gap=not is_control)
    old_input.is_following = new_input.is_following = True
    assert read_latest(cluster).error is None


@pytest.mark.known_issue(
    "a successor waits for its input while it has the exclusive write handle", strict=False
)
def test_advance_view_while_new_input_is_stopped(cluster, is_control):
    old_input, new_input = start_view(cluster)
    begin_replacement(cluster)
    timestamp = stop_view(cluster, old_input)
    new_input.advance_upper(timestamp - 1 if is_control else timestamp)
    wait_for_takeover(cluster)
    old_input.is_following = True
    assert read_latest(cluster).error is None


@pytest.mark.known_issue(
    "a gap at the snapshot's timestamp is a final failure for the successor of a failed view",
    strict=False,
)
def test_replace_failed_view_across_gap_of_new_input(cluster, is_control):
    old_input, new_input = start_view(cluster)
    old_input.stop_following()
    cluster.run_step("collection", "drop", "shop/old", "--force")
    wait_until("a failed view", lambda: cluster.run_command("read", VIEW).error == "compacted")
    results = begin_replacement(cluster)
    # No interface shows when the successor has chosen its snapshot's timestamp.
    time.sleep(3)
    new_input.advance_upper(is_gap=not is_control)
    new_input.is_following = True
    wait_until("the end of the replacement", lambda: results)
    assert results[0].error is None
