"""`tenant drop --wait` must end, leave no row or key, and spare other tenants (docs/tenants.md)."""

import contextlib
import http.client
import itertools
import json
import signal
import subprocess
import time
from pathlib import Path

import jovial
import pytest

from cluster import (
    SESSION_INDEX,
    build_write,
    poll_until,
    require_condition,
    wait_until,
)
from links import Link

KEY = "customer-7f3a9c51e2d84b60@example.com"
ERASURE_TIMEOUT_SECS = 30


def start_overflowing_view(cluster, is_control):
    """Creates the view `acme/copy`, which fails unless `is_control`. The cause quotes `KEY`."""
    cluster.start_session()
    cluster.start_compute_cluster()
    cluster.run_step("collection", "create", "acme/orders")
    write = build_write("acme/orders", KEY, diff=1 if is_control else 2**63 - 1)
    for index in range(2):
        cluster.call_step("commit", writes=[write], idempotency_key=f"acme/{index}")
    view = {"name": "acme/copy", "cluster": "c1", "op": "union", "inputs": ["acme/orders"]}
    cluster.call_step("create-view", **view)
    state = "current" if is_control else "failed"
    wait_until(f"a {state} view", lambda: cluster.run_step("view", "list").body["state"] == state)


def erase_tenant(cluster, tenant):
    cluster.run_step("tenant", "drop", tenant, "--wait")


def is_erased(cluster, tenant):
    return cluster.run_command("tenant", "show", tenant).error == "not_found"


def test_erase_key_of_failed_view(cluster, is_control):
    cluster.start_store()
    start_overflowing_view(cluster, is_control)
    require_condition(cluster.list_files_with_text(KEY), "no file has the key as plain bytes")
    cluster.stop_process("controller")
    cluster.stop_process("worker")
    erase_tenant(cluster, "acme")
    assert cluster.list_files_with_text(KEY) == []


def test_hide_key_of_failed_view_from_monitor(cluster, is_control):
    cluster.enable_tls()
    cluster.start_store()
    start_overflowing_view(cluster, is_control)
    credential = ("--tls-dir", cluster.tls_directory / "monitor")
    assert KEY not in cluster.run_step("read", "system/replicas.c1", *credential).text


def test_log_no_late_write_to_erased_table(cluster, is_control):
    """A frozen gateway's late copy of an acknowledged commit takes the same path."""
    cluster.start_store()
    cluster.run_step("collection", "create", "acme/orders")
    submit_writes = cluster.start_commit_stream("--timeout", "60s")
    submit_writes([build_write("acme/orders", KEY)])
    wait_until("a commit", cluster.count_stream_commits)
    erase_tenant(cluster, "acme")
    if not is_control:
        submit_writes([build_write("acme/orders", KEY)])
        wait_until("a refusal", lambda: cluster.processes["stream"].poll() is not None)
    assert cluster.list_files_with_text(KEY) == []


def test_refuse_erasure_while_view_has_rows_of_dropped_table(cluster, is_control):
    cluster.start_store()
    cluster.start_compute_cluster()
    cluster.run_step("collection", "create", "acme/orders")
    cluster.upsert_rows("acme/orders", [KEY])
    view = ("analytics/orders", "--cluster", "c1", "--op", "union", "--input", "acme/orders")
    cluster.run_step("view", "create", *view)
    cluster.run_step("collection", "set-retention", "analytics/orders", "1h")
    wait_until("the view's row", lambda: KEY in cluster.run_command("read", view[0]).text)
    timestamp = cluster.run_step("read", view[0]).body["timestamp"]
    if not is_control:
        # A tenant's own credential always forces the drop.
        cluster.run_step("collection", "drop", "acme/orders", "--force")
    drop = cluster.run_command("tenant", "drop", "acme", "--wait").require_success("conflict")
    assert not drop.is_ok or KEY not in cluster.run_step("read", view[0], "--at", timestamp).text


def test_confirm_no_erasure_for_unknown_tenant_id(cluster, is_control):
    cluster.start_store()
    cluster.start_session()
    cluster.run_step("collection", "create", "acme/orders")
    cluster.upsert_rows("acme/orders")
    cluster.call_step("create-savepoint", name="sink", collections=["acme/orders"], ttl_ms=600_000)
    tenant_id = cluster.call_step("drop-tenant", tenant="acme")["tenant_id"] if is_control else 0
    erasure = cluster.call_session("get-erasure", tenant="acme", tenant_id=tenant_id)
    require_condition(erasure.error in (None, "invalid", "not_found"), f"failed: {erasure}")
    assert not erasure.body.get("is_erased")


def test_confirm_erasure_only_for_the_id_and_the_name_of_the_drop(cluster):
    cluster.start_store(node_count=1)
    cluster.start_session()
    cluster.run_step("collection", "create", "acme/orders", "shop/orders")
    tenant_id = cluster.call_step("drop-tenant", tenant="acme")["tenant_id"]
    request = {"tenant": "acme", "tenant_id": tenant_id}
    wait_until("the erasure", lambda: cluster.call_step("get-erasure", **request)["is_erased"])
    cluster.run_step("collection", "create", "acme/orders")
    assert cluster.call_step("get-erasure", **request)["is_erased"]
    for tenant, other_id in [("shop", tenant_id), ("acne", tenant_id), ("acme", tenant_id + 99)]:
        erasure = cluster.call_session("get-erasure", tenant=tenant, tenant_id=other_id)
        assert erasure.error == "not_found"


def test_finish_erasure_after_failed_unlink(cluster, is_control):
    library, fault_path = cluster.directory / "failing_unlink.so", cluster.directory / "fault"
    source = Path(__file__).with_name("failing_unlink.c")
    subprocess.run(["cc", "-shared", "-fPIC", "-o", library, source], check=True)
    environment = {"LD_PRELOAD": str(library), "UNLINK_FAULT_FILE": str(fault_path)}
    cluster.start_store(environment=environment)
    cluster.run_step("collection", "create", "acme/orders", "earlier/orders")
    cluster.upsert_rows("acme/orders", [KEY])
    # An erasure flushes every partition.
    erase_tenant(cluster, "earlier")
    wait_until("a flush", lambda: any(".batch" in it for it in cluster.list_files_with_text(KEY)))
    if not is_control:
        fault_path.touch()
    cluster.run_step("tenant", "drop", "acme")
    if not is_control:
        wait_until("a failed deletion", fault_path.read_bytes)
        time.sleep(2)
        fault_path.unlink()
    assert poll_until(lambda: is_erased(cluster, "acme"), ERASURE_TIMEOUT_SECS, 1)


def test_finish_erasure_beside_log_archive_of_catalog(cluster, is_control):
    cluster.start_store("--memory-limit", "64MiB")
    cluster.run_step("collection", "create", "acme/orders")
    cluster.upsert_rows("acme/orders")
    cluster.stop_process("node2")
    # The catalog's leader archives what exceeds 1/32 of the memory limit for the stopped node.
    for round_index in range(0 if is_control else 12):
        names = [f"other/{round_index}-{index}-".ljust(240, "x") for index in range(1000)]
        cluster.run_step("collection", "create", *names)
        cluster.run_command("collection", "drop", *names)
    cluster.run_step("tenant", "drop", "acme")
    assert poll_until(lambda: is_erased(cluster, "acme"), ERASURE_TIMEOUT_SECS, 1)


def test_keep_other_holds_when_lease_that_delays_erasure_is_revoked(cluster, is_control):
    cluster.start_store()
    cluster.start_session()
    cluster.run_step("collection", "create", "acme/orders", "shop/orders")
    with (
        jovial.Client(cluster.get_address(SESSION_INDEX)) as client,
        client.hold("shop/orders" if is_control else "acme/orders"),
        client.hold("shop/orders") as hold,
    ):
        drop = cluster.run_step("tenant", "drop", "acme").body
        named_leases = {hold["lease"] for hold in drop.get("holds", [])}
        holds = cluster.run_step("hold", "list", "shop/orders").lines
        assert named_leases.isdisjoint(it["lease"] for it in holds)
        assert poll_until(lambda: is_erased(cluster, "acme"), ERASURE_TIMEOUT_SECS, 1)
        assert len(cluster.run_step("hold", "list", "shop/orders").lines) == 1
        assert client.read("shop/orders", timestamp=hold.timestamp).rows == []


def test_end_slow_read_of_dropped_tenant(cluster):
    cluster.start_store(node_count=1)
    cluster.start_session()
    cluster.run_step("collection", "create", "acme/orders")
    cluster.upsert_rows("acme/orders", map(str, range(4000)), "v" * 10_000)
    with contextlib.closing(cluster.connect_session()) as connection:
        # The hold keeps the session from ending a stream that is not read.
        hold = cluster.call_step("acquire-hold", collections=["acme/orders"])
        renewal = {"hold": hold["hold"]}
        cluster.repeat_in_background(lambda: cluster.call_session("renew-hold", **renewal), 1)
        request = {"targets": [{"collection": "acme/orders"}], "timestamp": hold["timestamp"]}
        connection.request("POST", "/v1/read", json.dumps(request))
        response = connection.getresponse()
        require_condition(response.status == 200, "the read has failed")
        cluster.run_step("tenant", "drop", "acme")
        assert poll_until(lambda: is_erased(cluster, "acme"), ERASURE_TIMEOUT_SECS, 1)


def test_end_slow_listen_of_dropped_tenant(cluster, is_control):
    cluster.start_store(node_count=1)
    cluster.start_session()
    cluster.run_step("collection", "create", "acme/orders")
    cluster.upsert_rows("acme/orders", map(str, range(4000)), "v" * 10_000)
    with contextlib.closing(cluster.connect_session()) as connection:
        request = {"targets": [{"collection": "acme/orders"}]}
        connection.request("POST", "/v1/listen", json.dumps(request))
        response = connection.getresponse()
        require_condition(response.status == 200, "the listen has failed")
        cluster.run_step("tenant", "drop", "acme")

        def read_and_check_erasure():
            response.read(10**8 if is_control else 300_000)
            return is_erased(cluster, "acme")

        assert poll_until(read_and_check_erasure, 30, 1)


LATE_DROPS = {
    "drop-tenant": ({"tenant": "acme"}, ("tenant", "drop", "acme", "--wait")),
    "drop-collections": ({"names": ["acme/orders"]}, ("collection", "drop", "acme/orders")),
}

TRUNCATION = {"writes": [{"table": "acme/orders", "op": "truncate"}]}
LATE_CALLS = {**LATE_DROPS, "commit": (TRUNCATION, ("collection", "drop", "acme/orders"))}


def reuse_dropped_name(cluster, call_name):
    cluster.run_step(*LATE_CALLS[call_name][1])
    cluster.run_step("collection", "create", "acme/orders")
    cluster.upsert_rows("acme/orders", [KEY])


@pytest.mark.parametrize("call_name", LATE_CALLS)
def test_drop_no_later_owner_of_name_after_pause_of_session(cluster, call_name):
    cluster.start_store(node_count=1)
    cluster.start_session()
    cluster.run_step("collection", "create", "acme/orders")
    session = cluster.processes[f"session{SESSION_INDEX}"]
    with contextlib.closing(cluster.connect_session()) as connection:
        session.send_signal(signal.SIGSTOP)
        body = json.dumps(LATE_CALLS[call_name][0])
        connection.request("POST", f"/v1/{call_name}", body, {"grpc-timeout": "2S"})
        # The caller's deadline passes.
        time.sleep(2)
        reuse_dropped_name(cluster, call_name)
        session.send_signal(signal.SIGCONT)
        connection.getresponse().read()
    assert KEY in cluster.run_command("read", "acme/orders").text


def test_truncate_no_later_table_after_pause_between_headers_and_body(cluster):
    timeout_secs = 3
    cluster.start_store(node_count=1)
    cluster.start_session(timeout_secs=timeout_secs)
    cluster.run_step("collection", "create", "acme/orders")
    session, body = cluster.processes[f"session{SESSION_INDEX}"], json.dumps(TRUNCATION).encode()
    with contextlib.closing(cluster.connect_session()) as connection:
        connection.putrequest("POST", "/v1/commit")
        connection.putheader("Content-Length", str(len(body)))
        connection.putheader("Expect", "100-continue")
        connection.endheaders()
        require_condition(b" 100 " in connection.sock.recv(1000), "the headers were refused")
        session.send_signal(signal.SIGSTOP)
        # The session's timeout passes.
        time.sleep(timeout_secs + 0.5)
        connection.send(body)
        reuse_dropped_name(cluster, "commit")
        session.send_signal(signal.SIGCONT)
        connection.getresponse().read()
    assert KEY in cluster.run_command("read", "acme/orders").text


@pytest.mark.known_issue("a request without issued_at does not show its age", strict=False)
def test_keep_later_table_despite_delayed_request_without_issue_time(cluster, is_control):
    cluster.start_store(node_count=1)
    cluster.start_session()
    cluster.run_step("collection", "create", "acme/orders")
    link = Link(cluster)
    proxy_address = link.add_proxy(SESSION_INDEX).rpartition("=")[2]
    request = {"names": ["acme/orders"]}
    if is_control:
        request["issued_at"] = cluster.call_step("commit")["timestamp"]
    link.is_open.clear()
    with contextlib.closing(http.client.HTTPConnection(proxy_address)) as connection:
        headers = {"grpc-timeout": "2S"}
        connection.request("POST", "/v1/drop-collections", json.dumps(request), headers)
        # The caller's deadline passes.
        time.sleep(2)
        reuse_dropped_name(cluster, "drop-collections")
        link.is_open.set()
        connection.getresponse().read()
    assert KEY in cluster.run_command("read", "acme/orders").text


def test_drop_no_later_table_whose_partition_is_silent(cluster):
    """The drop arrives within 1 s of its `issued_at`, unless the machine is loaded."""
    cluster.start_store(node_count=6)
    cluster.run_step("config", "set", "balancer", "off")
    cluster.start_session()
    groups = cluster.list_groups()
    # These nodes stop the partition, and as few of the authority's and the catalog's as possible.
    choices = [
        (max(len({*pair} & groups[it][1]) for it in (0, 1)), group_id, pair)
        for group_id, (_, voters) in cluster.list_partitions().items()
        for pair in itertools.combinations(voters, 2)
    ]
    _, partition, paused_indexes = min(choices)
    for index in range(100):
        name = f"tenant{index}/orders"
        issued_at = cluster.call_step("commit")["timestamp"]
        if cluster.run_step("collection", "create", name).body["partition"] == partition:
            break
    nodes = [cluster.processes[f"node{index}"] for index in paused_indexes]
    try:
        for node in nodes:
            node.send_signal(signal.SIGSTOP)
        with contextlib.closing(cluster.connect_session()) as connection:
            body = json.dumps({"names": [name], "force": True, "issued_at": issued_at})
            connection.request("POST", "/v1/drop-collections", body, {"grpc-timeout": "3S"})
            connection.getresponse().read()
    finally:
        for node in nodes:
            node.send_signal(signal.SIGCONT)
    assert name in cluster.run_step("collection", "list").text


def test_refuse_late_keyed_commit_in_later_tenant(cluster):
    def build_request(key):
        timestamp = cluster.call_step("commit")["timestamp"]
        return {**TRUNCATION, "idempotency_key": key, "key_created_at": timestamp}

    cluster.start_store(node_count=1)
    cluster.start_session()
    cluster.run_step("collection", "create", "acme/orders")
    request = build_request("acme/first")
    cluster.call_step("commit", **request)
    reuse_dropped_name(cluster, "drop-tenant")
    assert cluster.call_session("commit", **request).error == "compacted"
    assert KEY in cluster.run_command("read", "acme/orders").text
    assert cluster.call_session("commit", **build_request("acme/second")).is_ok


def test_create_no_view_of_later_table_after_its_deadline(cluster):
    cluster.start_store(node_count=1)
    link = Link(cluster)
    cluster.start_session(link.add_proxy(0))
    cluster.run_step("collection", "create", "acme/orders")
    session = cluster.processes[f"session{SESSION_INDEX}"]
    view = {"name": "partner/report", "cluster": "c1", "op": "union", "inputs": ["acme/orders"]}
    link.is_open.clear()
    # Whatever the call has started still waits for the store at its deadline.
    with contextlib.closing(cluster.connect_session()) as connection:
        connection.request("POST", "/v1/create-view", json.dumps(view), {"grpc-timeout": "500m"})
        connection.getresponse().read()
    reuse_dropped_name(cluster, "drop-collections")
    link.is_open.set()
    # The session completes its changes before it exits.
    cluster.stop_process(f"session{SESSION_INDEX}", signal.SIGTERM)
    require_condition(session.poll() is not None, "the session still runs")
    assert "partner/report" not in cluster.run_step("collection", "list").text


@pytest.mark.parametrize("call_name", LATE_DROPS)
def test_drop_no_later_owner_of_name_with_issue_time(cluster, call_name):
    cluster.start_store(node_count=1)
    cluster.start_session()
    cluster.run_step("collection", "create", "acme/orders")
    request = LATE_DROPS[call_name][0]
    issued_at = cluster.call_step("commit")["timestamp"]
    reuse_dropped_name(cluster, call_name)
    later = cluster.call_step("commit")["timestamp"]
    assert cluster.call_session(call_name, **request, issued_at=issued_at).error == "conflict"
    assert KEY in cluster.run_command("read", "acme/orders").text
    assert cluster.call_session(call_name, **request, issued_at=later).is_ok
