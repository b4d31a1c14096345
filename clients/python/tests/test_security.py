"""A session with mutual TLS, called with the credentials of different roles."""

import json
import subprocess
from collections.abc import Callable, Iterator
from pathlib import Path

import pytest
from conftest import BINARY, Cluster, start_cluster

import jovial


@pytest.fixture(scope="module")
def secure_cluster() -> Iterator[Cluster]:
    with start_cluster("--tls") as cluster:
        with jovial.Client(cluster.sessions, tls_directory=cluster.directory / "tls/operator") as c:
            c.create_collections("own/table", "other/table")
            c.create_view("other/view", cluster="c1", op="count", inputs=["other/table"])
        yield cluster


def issue_credential(cluster: Cluster, role: str, directory: Path) -> Path:
    command = [str(BINARY), "cert", "issue", "test", "--role", role]
    subprocess.check_call(
        [*command, "--ca-dir", cluster.directory / "tls/ca", "--output-dir", directory]
    )
    return directory


@pytest.fixture
def tenant_client(secure_cluster: Cluster, tmp_path: Path) -> Iterator[jovial.Client]:
    directory = issue_credential(secure_cluster, "tenant:own", tmp_path)
    with jovial.Client(secure_cluster.sessions, tls_directory=directory) as client:
        yield client


def test_tenant_uses_and_lists_only_own_collections(tenant_client: jovial.Client) -> None:
    tenant_client.create_view("own/view", cluster="c1", op="count", inputs=["own/table"])
    with tenant_client.transaction() as transaction:
        transaction.write("own/table", "key", "value")
    assert tenant_client.read("own/view").rows == [jovial.Row("own/view", b"key", b"1", 1)]
    assert [entry.name for entry in tenant_client.list_collections()] == ["own/table", "own/view"]
    assert [view.name for view in tenant_client.list_views()] == ["own/view"]


def test_tenant_is_denied_every_call_on_other_tenant(tenant_client: jovial.Client) -> None:
    def commit_with(prepare: Callable[[jovial.Transaction], None], key: str = "own/key") -> None:
        with client.transaction(key) as transaction:
            prepare(transaction)

    client, other = tenant_client, "other/table"
    calls: list[Callable[[], object]] = [
        lambda: commit_with(lambda transaction: transaction.write(other, "key", "")),
        lambda: commit_with(lambda transaction: transaction.write(other, "key", bytes(1 << 20))),
        lambda: commit_with(lambda transaction: transaction.require_unchanged(other, 1)),
        lambda: commit_with(lambda transaction: transaction.require_metadata_version(other, 0)),
        lambda: commit_with(lambda transaction: None, "other/key"),
        lambda: client.get_outcome("other/key"),
        lambda: client.read("own/table", other),
        lambda: next(client.listen(other)),
        lambda: client.hold(other),
        lambda: client.create_collections("other/new"),
        lambda: client.drop_collections(other),
        lambda: client.list_collections("other"),
        lambda: client.describe_collection(other),
        lambda: client.set_metadata(other, "", expected_version=0),
        lambda: client.create_view("own/copy", cluster="c1", op="union", inputs=[other]),
        lambda: client.create_view("other/copy", cluster="c1", op="union", inputs=["own/table"]),
        lambda: client.drop_view("other/view"),
        lambda: client.list_views("other"),
    ]
    for call in calls:
        with pytest.raises(jovial.DeniedError):
            call()


def test_http_follows_same_rules(secure_cluster: Cluster, tmp_path: Path) -> None:
    directory = issue_credential(secure_cluster, "tenant:own", tmp_path)
    url = f"https://{secure_cluster.sessions[0]}/v1/describe-collection"
    anonymous = ["curl", "-s", "--cacert", f"{directory}/ca.crt", url]
    command = [*anonymous, "--cert", f"{directory}/tls.crt", "--key", f"{directory}/tls.key"]
    own, other = (
        json.loads(subprocess.check_output([*command, "-d", json.dumps({"name": name})]))
        for name in ("own/table", "other/table")
    )
    assert (own["name"], other["error"]) == ("own/table", "denied")
    assert subprocess.run([*anonymous, "-d", "{}"], capture_output=True).returncode != 0
