"""The read-only, monitoring and per-cluster roles, through a session and the command line."""

import http.client
import json
import re
import ssl
import subprocess
from collections.abc import Callable
from pathlib import Path
from typing import Any

import pytest
from conftest import Cluster
from test_client import commit_row
from test_security import issue_credential, secure_cluster

import jovial
from jovial.v1 import control_pb2, session_pb2

__all__ = ["secure_cluster"]

LISTINGS = {
    "DescribeCollection",
    "GetSavepoint",
    "ListCollections",
    "ListSavepoints",
    "ListTenants",
    "ListViews",
    "WatchCatalog",
    "WatchFrontiers",
    "WatchMembership",
}
READS = {
    *("Read", "SplitSnapshot", "Listen", "AcquireHold", "RenewHold", "ReleaseHold"),
    *("OpenLease", "RenewLease", "CloseLease"),
    *("AddHolds", "DowngradeHolds", "SetHoldLags", "AdvanceHolds", "RemoveHolds"),
}


def post_call(cluster: Cluster, credential: Path, call: str, body: str) -> int:
    context = ssl.create_default_context(cafile=credential / "ca.crt")
    context.load_cert_chain(credential / "tls.crt", credential / "tls.key")
    connection = http.client.HTTPSConnection(cluster.sessions[0], context=context)
    connection.request("POST", "/v1/" + re.sub("(?<=.)(?=[A-Z])", "-", call).lower(), body)
    status = connection.getresponse().status
    connection.close()
    return status


def run_command(cluster: Cluster, credential: Path, *arguments: object) -> list[Any]:
    return cluster.run_command(*arguments, "--tls-dir", credential)


@pytest.mark.parametrize(
    ("role", "expected"),
    [("monitor", LISTINGS), ("reader", LISTINGS | READS), ("reader:own", LISTINGS | READS)],
)
def test_authorize_each_call(
    secure_cluster: Cluster, tmp_path: Path, role: str, expected: set[str]
) -> None:
    credential = issue_credential(secure_cluster, role, tmp_path)
    files = [session_pb2.DESCRIPTOR, control_pb2.DESCRIPTOR]
    services = [service for file in files for service in file.services_by_name.values()]
    calls = [method.name for service in services for method in service.methods]
    # An allowed call gets as far as decoding the body.
    allowed = {call for call in calls if post_call(secure_cluster, credential, call, "[") != 403}
    assert allowed == expected | {"ListClusters"}


def test_limit_reader_to_reading_its_tenant(secure_cluster: Cluster, tmp_path: Path) -> None:
    operator = secure_cluster.directory / "tls/operator"
    with jovial.Client(secure_cluster.sessions, tls_directory=operator) as client:
        commit_row(client, "own/table", "key")
    credential = issue_credential(secure_cluster, "reader:own", tmp_path)
    with jovial.Client(secure_cluster.sessions, tls_directory=credential) as client:
        assert [row.key for row in client.read("own/table").rows] == [b"key"]
        assert next(client.listen("own/table")).updates
        assert [tenant.name for tenant in client.list_tenants()] == ["own"]
        calls: list[Callable[[], object]] = [
            lambda: client.read("other/table"),
            lambda: commit_row(client, "own/table", "key"),
            lambda: client.open_lease("member", cluster="tenant/own/cluster"),
        ]
        for call in calls:
            with pytest.raises(jovial.DeniedError):
                call()
    reservation = {"targets": [{"collection": "own/table"}], "reserve": True}
    assert post_call(secure_cluster, credential, "Read", json.dumps(reservation)) == 403
    assert len(run_command(secure_cluster, credential, "read", "own/table")[0]["rows"]) == 1
    with pytest.raises(subprocess.CalledProcessError):
        run_command(secure_cluster, credential, "collection", "truncate", "own/table")


def test_let_monitor_see_the_state_and_no_rows(secure_cluster: Cluster, tmp_path: Path) -> None:
    credential = issue_credential(secure_cluster, "monitor", tmp_path)
    status = run_command(secure_cluster, credential, "status")[0]
    assert (status["unknown"], status["view_count"]) == ([], 1)
    for command in [
        *("top", "events", "upgrade status", "explain other/view", "collection show own/table"),
        *(f"{noun} list" for noun in ["tenant", "view", "cluster", "hold", "lease", "node"]),
    ]:
        run_command(secure_cluster, credential, *command.split())
    for command in ["read own/table", "hold acquire own/table", "tenant drop own", "node drain 1"]:
        with pytest.raises(subprocess.CalledProcessError) as failure:
            run_command(secure_cluster, credential, *command.split())
        assert json.loads(failure.value.output)["error"] == "denied"
