"""Listing and dropping tenants."""

import time
from concurrent.futures import ThreadPoolExecutor

import pytest
from conftest import start_cluster, wait_until
from test_security import secure_cluster, tenant_client

import jovial

__all__ = ["secure_cluster", "tenant_client"]


def test_drop_tenant_with_its_views_and_idempotency_keys() -> None:
    with start_cluster() as cluster, jovial.Client(cluster.sessions) as client:
        client.create_collections("gone/table", "kept/table")
        with client.transaction(idempotency_key="gone/order-1") as transaction:
            transaction.write("gone/table", "key", "first")
        client.create_view("gone/view", cluster="c1", op="count", inputs=["gone/table"])
        client.create_view("kept/view", cluster="c1", op="count", inputs=["gone/view"])
        with pytest.raises(jovial.ConflictError, match="kept/view"):
            client.drop_tenant("gone")
        client.drop_view("kept/view")
        assert [(it.name, it.state) for it in client.list_tenants("gone")] == [("gone", "active")]
        wait_until(lambda: client.list_tenants("gone")[0].written_bytes > 0)

        assert client.drop_tenant("gone", wait=True) == []
        assert [it.name for it in client.list_tenants()] == ["kept"]
        assert client.list_views() == []
        with pytest.raises(jovial.NotFoundError):
            client.drop_tenant("gone")

        client.create_collections("gone/table")
        with client.transaction(idempotency_key="gone/order-1") as transaction:
            transaction.write("gone/table", "key", "second")
        assert [row.value for row in client.read("gone/table").rows] == [b"second"]


def test_limit_tenant_to_listing_itself(tenant_client: jovial.Client) -> None:
    tenant_client.create_collections("own/listed")
    assert [it.name for it in tenant_client.list_tenants()] == ["own"]
    with pytest.raises(jovial.DeniedError):
        tenant_client.list_tenants("other")
    with pytest.raises(jovial.DeniedError):
        tenant_client.drop_tenant("own")


def test_refuse_drop_or_concurrent_view_of_another_tenant() -> None:
    with (
        start_cluster() as cluster,
        jovial.Client(cluster.sessions) as client,
        ThreadPoolExecutor() as pool,
    ):
        for index in range(20):
            tenant = f"gone{index}"
            inputs = [f"{tenant}/table"]
            client.create_collections(*inputs)
            view = f"kept/view{index}"
            creation = pool.submit(
                client.create_view, view, cluster="c1", op="count", inputs=inputs
            )
            time.sleep(index * 0.002)
            drop = pool.submit(client.drop_tenant, tenant)
            errors = [creation.exception(), drop.exception()]
            assert errors != [None, None]
