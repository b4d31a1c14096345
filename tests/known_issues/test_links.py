"""One cut link or frozen node is tolerated, and health means that calls succeed."""

import itertools
import signal
import time

from cluster import poll_until, require_condition
from links import start_store_with_links


def create_tables(cluster, node_count):
    """Creates tables on every partition. Returns the set of the voters' indexes by table."""
    cluster.run_step("collection", "create", *(f"tenant{it}/t" for it in range(4 * node_count)))
    partitions = cluster.list_partitions()
    entries = cluster.run_step("collection", "list").lines
    return {entry["name"]: partitions[entry["partition"]][1] for entry in entries}


def find_table(tables, voters):
    table = next((name for name, it in tables.items() if it == voters), None)
    require_condition(table, f"no table has voters={voters}: {tables}")
    return table


def is_readable(cluster, table):
    return cluster.run_command("read", table, "--timeout", "3s").is_ok


def test_finish_drain_beside_cut_link(cluster, is_control):
    """Nodes 0 and 3 are in different cells, and nodes 4 and 5 could take each replica of node 2."""
    (link,) = start_store_with_links(cluster, 6, [(0, 3)]).values()
    cluster.run_step("config", "set", "balancer", "on")
    create_tables(cluster, 6)
    if not is_control:
        link.is_open.clear()
    time.sleep(3)
    cluster.run_step("node", "drain", cluster.get_address(2), "--no-wait")

    def is_drained():
        return all(2 not in voters for _, voters in cluster.list_partitions().values())

    assert poll_until(is_drained, 30, 2)


def test_refuse_stop_that_leaves_two_disconnected_voters(cluster, is_control):
    links = start_store_with_links(cluster, 5, itertools.combinations(range(5), 2))
    tables = create_tables(cluster, 5)
    leaders = {}
    for leader, voters in cluster.list_partitions().values():
        leaders.setdefault(frozenset(voters), set()).add(min(voters) if leader is None else leader)
    voters = min(leaders, key=lambda it: len(leaders[it]))
    index, table = min(leaders[voters]), find_table(tables, voters)
    if not is_control:
        links[voters - {index}].is_open.clear()
    time.sleep(10)
    approval = cluster.run_command("node", "safe-to-stop", cluster.get_address(index))
    if approval.require_success(unless="unavailable").is_ok:
        cluster.stop_process(f"node{index}", signal.SIGTERM)
        time.sleep(3)
    assert poll_until(lambda: is_readable(cluster, table), 15)


def test_report_disconnected_cell_as_unavailable(cluster, is_control):
    cell = {6, 7, 8}
    links = start_store_with_links(cluster, 9, itertools.product(cell, range(6)))
    table = find_table(create_tables(cluster, 9), cell)
    for link in [] if is_control else links.values():
        link.is_open.clear()
    time.sleep(15)
    was_readable = is_readable(cluster, table)
    health = cluster.run_step("status").body["health"]
    assert was_readable or health == "unavailable" or is_readable(cluster, table)
