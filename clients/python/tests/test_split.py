"""Snapshots that are split into key ranges."""

import json

import pytest
from conftest import Cluster
from test_http import post

import jovial

ROW_COUNT = 2000


def test_split_binary_keys_into_equal_ranges(
    cluster: Cluster, client: jovial.Client, table: str
) -> None:
    keys = [b"\xff" + index.to_bytes(4) for index in range(ROW_COUNT)]
    with client.transaction() as transaction:
        for key in keys:
            transaction.write(table, key, bytes(100))
    with client.hold(table) as hold:
        split = client.split_snapshot(table, 4, start=keys[400], timestamp=hold.timestamp)
        parts = [client.read(it, timestamp=split.timestamp).rows for it in split.targets]
        assert [row.key for part in parts for row in part] == keys[400:]
        assert all(abs(len(part) - 400) < 80 for part in parts)

        request = {"collection": table, "count": 2, "timestamp": hold.timestamp}
        status, response = post(cluster, "split-snapshot", json.dumps(request).encode())
        first, second = response["ranges"]
        assert (status, first["start"], first["end"]) == (200, "", second["start"])


def test_return_one_range_for_empty_table(client: jovial.Client, table: str) -> None:
    assert client.split_snapshot(table, 8).targets == [jovial.Target(table, start=b"")]


@pytest.mark.parametrize("count", [0, 1025])
def test_refuse_count_beyond_limits(client: jovial.Client, table: str, count: int) -> None:
    with pytest.raises(jovial.InvalidError, match="1 to 1024 ranges"):
        client.split_snapshot(table, count)
