"""Replicas, custom plans, replacements and cascading drops of views."""

import dataclasses
from pathlib import Path

import pytest
from conftest import Cluster, start_cluster, wait_until
from test_security import secure_cluster, tenant_client

import jovial

__all__ = ["secure_cluster", "tenant_client"]


def commit_value(client: jovial.Client, table: str, value: str) -> None:
    with client.transaction() as transaction:
        transaction.write(table, "key", value)


def read_values(client: jovial.Client, name: str) -> list[bytes]:
    return [row.value for row in client.read(name).rows]


def test_replace_view(client: jovial.Client, cluster: Cluster, table: str) -> None:
    view = f"{table}-view"
    commit_value(client, table, "5")
    client.create_view(view, cluster="c1", plan="count", inputs=[table])
    assert read_values(client, view) == [b"1"]
    client.replace_view(view, op="sum", inputs=[table])
    assert read_values(client, view) == [b"5"]
    with pytest.raises(jovial.InvalidError, match="keeps its definition"):
        client.replace_view(view, plan="SELECT 1", inputs=[table])
    with pytest.raises(jovial.InvalidError, match="not both"):
        client.replace_view(view, op="sum", plan="sum", inputs=[table])
    with pytest.raises(jovial.InvalidError, match="plan_bytes"):
        client.replace_view(view, plan="p" * (1 << 18), inputs=[table])
    assert read_values(client, view) == [b"5"]
    cluster.run_command("view", "replace", view, "--op", "sum", "--input", table, table)
    assert read_values(client, view) == [b"10"]


def test_fail_view_with_unknown_custom_plan(
    client: jovial.Client, cluster: Cluster, table: str
) -> None:
    plan, tenant = "-- comment\nSELECT 'é'", table.partition("/")[0]
    cluster.run_command(
        "view", "create", f"{table}-view", "--cluster=c1", "--plan", plan, "--input", table
    )
    wait_until(lambda: client.list_views(tenant)[0].state == "failed")
    assert client.list_views(tenant)[0].op == plan
    client.drop_view(f"{table}-view")


def test_restore_replicas_and_replaced_definition(tmp_path: Path) -> None:
    with start_cluster("--workers", "2") as cluster, jovial.Client(cluster.sessions) as client:
        client.create_collections("a/table")
        commit_value(client, "a/table", "5")
        client.create_view("a/view", cluster="c1", op="count", inputs=["a/table"])
        client.set_replica_count("c1", 2)
        client.replace_view("a/view", op="sum", inputs=["a/table"])
        expected = jovial.Cluster("c1", 2, 1, 2, 1, 0, 0, 0)
        wait_until(lambda: client.list_clusters() == [expected])
        wait_until(lambda: cluster.run_command("cluster", "list") == [dataclasses.asdict(expected)])
        cluster.run_command("backup", tmp_path)
        cluster.run_command("cluster", "set-replicas", "c1", 1)
        wait_until(lambda: client.list_views()[0].current_replica_count == 1)
    with start_cluster("--workers", "2") as cluster, jovial.Client(cluster.sessions) as client:
        cluster.run_command("restore", tmp_path)
        wait_until(lambda: client.list_clusters() == [expected])
        commit_value(client, "a/table", "2")
        assert read_values(client, "a/view") == [b"7"]


def test_limit_tenant_to_own_views(tenant_client: jovial.Client) -> None:
    with pytest.raises(jovial.DeniedError):
        tenant_client.set_replica_count("c1", 2)
    with pytest.raises(jovial.DeniedError):
        tenant_client.list_clusters()
    tenant_client.create_collections("own/view-input")
    tenant_client.create_view("own/view", cluster="c1", op="count", inputs=["own/view-input"])
    for name, source in [("other/view", "own/view-input"), ("own/view", "other/table")]:
        with pytest.raises(jovial.DeniedError):
            tenant_client.replace_view(name, op="sum", inputs=[source])
    tenant_client.replace_view("own/view", op="sum", inputs=["own/view-input"])
    assert [view.op for view in tenant_client.list_views()] == ["sum"]


def test_drop_input_only_with_its_views(
    client: jovial.Client, cluster: Cluster, table: str
) -> None:
    tenant = table.partition("/")[0]
    other, first, second, kept = (f"{tenant}/{it}" for it in ("other", "first", "second", "kept"))
    client.create_collections(other)
    for name, inputs in [(first, [table]), (second, [first, other]), (kept, [other])]:
        client.create_view(name, cluster="c1", op="union", inputs=inputs)
    for names, reader in [([table], first), ([table, first], second), ([first], second)]:
        with pytest.raises(jovial.ConflictError, match=reader):
            client.drop_collections(*names)
    assert len(client.list_collections(tenant)) == 5

    assert client.drop_collections(table, cascade=True) == [first, second]
    assert [it.name for it in client.list_collections(tenant)] == [kept, other]
    client.create_collections(table)
    client.create_view(first, cluster="c1", op="union", inputs=[table])
    client.replace_view(kept, op="union", inputs=[table])
    client.drop_collections(other)
    lines = cluster.run_command("collection", "drop", table, kept, "--cascade")
    assert [line["name"] for line in lines] == [table, kept, first]
    assert client.list_collections(tenant) == []


def test_never_cascade_to_view_of_another_tenant(
    secure_cluster: Cluster, tenant_client: jovial.Client
) -> None:
    tenant_client.create_collections("own/shared")
    tenant_client.create_view("own/copy", cluster="c1", op="union", inputs=["own/shared"])
    directory = secure_cluster.directory / "tls/operator"
    with jovial.Client(secure_cluster.sessions, tls_directory=directory) as operator:
        operator.create_view("other/secret", cluster="c1", op="union", inputs=["own/copy"])
        with pytest.raises(jovial.ConflictError, match="another tenant") as error:
            tenant_client.drop_collections("own/shared", cascade=True)
        assert "secret" not in str(error.value)
        assert read_values(operator, "other/secret") == []
        tenant_client.drop_collections("own/shared", "own/copy", force=True)
        assert operator.list_views("other")[0].state == "failed"


def test_refuse_writer_on_view(client: jovial.Client, table: str) -> None:
    view = f"{table}-view"
    client.create_view(view, cluster="c1", plan="count", inputs=[table])
    with client.open_lease("writer") as lease, pytest.raises(jovial.DeniedError, match="is a view"):
        lease.open_writer(view)
