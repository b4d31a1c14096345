"""The reports behind the console's panels must agree with the commands (docs/monitoring.md)."""

import contextlib
import http.client
import json

import pytest

from cluster import CONSOLE_INDEX, WAIT_TIMEOUT_SECS, poll_until, wait_until


def start_console(cluster, *tables):
    cluster.start_store(node_arguments={0: ["--http", cluster.get_address(CONSOLE_INDEX)]})
    cluster.run_step("collection", "create", *tables)


def get_report(cluster, path):
    """Returns the body of `/api/PATH`, once the console can build it."""

    def fetch_body():
        address = cluster.get_address(CONSOLE_INDEX)
        connection = http.client.HTTPConnection(address, timeout=WAIT_TIMEOUT_SECS)
        with contextlib.closing(connection):
            connection.request("GET", f"/api/{path}")
            response = connection.getresponse()
            return response.status == 200 and response.read().decode()

    return wait_until(f"the report {path}", fetch_body)


@pytest.mark.known_issue("the console's list of holds omits savepoints")
def test_list_savepoint_among_holds(cluster, is_control):
    start_console(cluster, "acme/orders")
    if is_control:
        cluster.start_process("holder", "hold", "acquire", "acme/orders")
    else:
        cluster.run_step("savepoint", "create", "sink", "acme/orders", "--ttl", "1h")
    wait_until("the hold", lambda: cluster.run_step("hold", "list").lines)
    assert poll_until(lambda: json.loads(get_report(cluster, "frontiers"))["holds"], 10, 1)


@pytest.mark.known_issue("the console shows a tenant that is being dropped as an ordinary one")
def test_show_that_tenant_is_dropping(cluster, is_control):
    start_console(cluster, "acme/orders")
    cluster.run_step("savepoint", "create", "sink", "acme/orders", "--ttl", "1h")
    if not is_control:
        cluster.run_step("tenant", "drop", "acme")
    is_dropping = cluster.run_step("tenant", "show", "acme").body["state"] == "dropping"
    assert ("dropping" in get_report(cluster, "lookup/acme")) == is_dropping


@pytest.mark.known_issue("a lookup takes a prefix for a name if a collection has that name")
def test_find_every_collection_by_prefix(cluster, is_control):
    """The console lists 100 collections, and advises a lookup of a prefix for the others."""
    names = {f"acme/c{index}" for index in range(100 if is_control else 1, 301)}
    start_console(cluster, *names)
    paths = ["lookup/acme", *(f"lookup/acme/c{digit}" for digit in "123")]
    reports = [json.loads(get_report(cluster, path)) for path in paths]
    listed_names = {it["name"] for report in reports for it in report["collections"]}
    assert "acme/c200" in listed_names
