"""Promises about holds (docs/guarantees.md) and drops (docs/cli.md) that depend on the caller."""

import time

import pytest

from cluster import require_condition

RELEASE_BOUND_SECS = 30
# Shortly before the session would end the hold, after 20 s.
KILL_DELAY_SECS = 18


@pytest.mark.known_issue("a session's death extends the hold of a silent caller", strict=False)
def test_release_hold_of_silent_caller_whose_session_dies(cluster, is_control):
    cluster.start_store(node_count=1)
    cluster.run_step("collection", "create", "acme/orders")
    cluster.start_session()
    cluster.call_step("acquire-hold", collections=["acme/orders"])
    acquired_at = time.monotonic()
    require_condition(cluster.run_step("hold", "list", "acme/orders").lines, "there is no hold")
    time.sleep(max(0, acquired_at + KILL_DELAY_SECS - time.monotonic()))
    if not is_control:
        [name] = (name for name in cluster.processes if name.startswith("session"))
        cluster.stop_process(name)
    time.sleep(max(0, acquired_at + RELEASE_BOUND_SECS - time.monotonic()))
    assert not cluster.run_step("hold", "list", "acme/orders").lines


FOREIGN_VIEW_ISSUE = pytest.mark.known_issue("a tenant's credential sees no view of another tenant")


@pytest.mark.parametrize("view", ["acme/v", pytest.param("other/v", marks=FOREIGN_VIEW_ISSUE)])
def test_refuse_drop_of_view_input_with_credential_of_tenant(cluster, is_control, view):
    cluster.enable_tls("acme")
    cluster.start_store(node_count=1)
    cluster.run_step("collection", "create", "acme/orders")
    cluster.run_step("view", "create", view, "--cluster=c1", "--op=count", "--input=acme/orders")
    credential = cluster.tls_directory / ("operator" if is_control else "acme")
    response = cluster.run_command("collection", "drop", "acme/orders", "--tls-dir", credential)
    require_condition(response.error in (None, "conflict"), f"failed: {response}")
    assert response.error == "conflict"
    options = ("--force", "--tls-dir", credential)
    assert cluster.run_command("collection", "drop", "acme/orders", *options).is_ok
