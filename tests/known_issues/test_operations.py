"""The operator's commands and the services' signals must do what the manual says."""

import signal
import time

import pytest

from cluster import poll_until, retry_request, wait_until


def list_node_states(cluster):
    return [node["state"] for node in cluster.run_step("node", "list").lines]


def test_remove_no_node_if_removal_is_refused(cluster, is_control):
    node_count, removed_count = (3, 1) if is_control else (5, 3)
    cluster.start_store(node_count=node_count)
    cluster.server_names.clear()
    addresses = map(cluster.get_address, range(removed_count))
    cluster.run_command("node", "remove", *addresses).require_success("too few active nodes")
    assert list_node_states(cluster) == ["active"] * node_count


def test_repair_new_partitions_after_aborted_scale_out(cluster, is_control):
    cluster.start_store("--rebuild-delay", "5s", node_count=6)
    time.sleep(4)
    for index in (6, 7, 8):
        cluster.start_node(index, "--rebuild-delay", "5s")
    wait_until("nine nodes", lambda: len(list_node_states(cluster)) == 9, 0.02)
    # The balancer adds partitions about 3 s after the nodes have joined.
    time.sleep(2.2)
    killed_indexes = [6] if is_control else [6, 7]
    cluster.kill_nodes(killed_indexes)
    time.sleep(8)
    addresses = map(cluster.get_address, killed_indexes)
    cluster.run_command("node", "remove", *addresses, kill_after_secs=30)

    def list_leaderless_partitions():
        return [key for key, (leader, _) in cluster.list_partitions().items() if leader is None]

    assert poll_until(lambda: not list_leaderless_partitions(), 20, 1)


@pytest.mark.known_issue("after a vouch, a new source can begin with a gap", strict=False)
def test_read_backfill_of_new_source_after_vouch(cluster, is_control):
    source = "newcomer/events"
    cluster.start_store()
    cluster.run_step("collection", "create", "acme/orders")
    cluster.upsert_rows("acme/orders")
    cluster.kill_nodes(range(3))
    # A reboot deletes the markers.
    for marker in cluster.marker_directory.iterdir():
        marker.unlink()
    for index in range(2):
        cluster.start_node(index)
    for index in [] if is_control else range(2):
        arguments = ("recover", "vouch", cluster.get_address(index), "--accept-risk")
        wait_until("a vouch", lambda arguments=arguments: cluster.run_command(*arguments).is_ok)
    cluster.start_node(2)
    timestamp = cluster.upsert_rows("acme/orders") - 3600 * 10**6
    cluster.start_session()
    cluster.call_step("create-collections", names=[source], kind="source")
    lease = cluster.open_lease()
    writer = cluster.call_step("open-writer", lease=lease, source=source)
    cluster.call_step(
        "append", lease=lease, source_id=writer["source_id"], generation=writer["generation"],
        expected_upper=writer["upper"], new_upper=timestamp + 1,
        batches=[{"timestamp": timestamp, "keys": ["event"], "values": ["v"], "diffs": [1]}],
    )  # fmt: skip
    version = cluster.run_step("collection", "show", source).body["history_version"]
    arguments = ("read", source, "--at", timestamp, "--history-version", version)
    read = retry_request(lambda: cluster.run_command(*arguments))
    assert read.require_success(unless="compacted").is_ok


def test_stop_controller_while_store_is_down(cluster, is_control):
    """After SIGTERM it acts for up to one lease of 10 s (docs/views.md)."""
    cluster.start_store()
    cluster.start_compute_cluster()
    wait_until("an election", lambda: "elected" in cluster.read_log("controller"))
    cluster.start_server("standby", "controller", "--cluster", "c1")

    def count_controllers():
        return cluster.run_step("cluster", "list").body.get("controller_count")

    wait_until("a standby", lambda: count_controllers() == 2)
    time.sleep(2)
    if not is_control:
        cluster.kill_nodes(range(3))
    time.sleep(3)
    cluster.allow_exit("controller")
    controller = cluster.processes["controller"]
    controller.send_signal(signal.SIGTERM)
    assert poll_until(lambda: controller.poll() is not None, 35)
