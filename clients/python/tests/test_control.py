"""Leases, elections, watches, holds and write handles, on a live cluster."""

import contextlib
import json
import signal
import subprocess
import sys
import time
from collections.abc import Callable, Iterator
from concurrent.futures import ThreadPoolExecutor
from typing import Any

import pytest
from conftest import WAIT_TIMEOUT_SECS, Cluster, wait_until
from test_http import post

import jovial

CANDIDATE_PROGRAM = """
import sys, jovial
lease = jovial.Client(sys.argv[1]).open_lease(sys.argv[2], duration_ms=2000)
try:
    lease.campaign(sys.argv[2])
except jovial.FencedError:
    print("fenced")
"""


def read_source(client: jovial.Client, name: str, timestamp: int) -> list[tuple[bytes, bytes]]:
    version = client.describe_collection(name).history_version
    rows = client.read(name, timestamp=timestamp, history_version=version).rows
    assert all(row.row_count == 1 for row in rows)
    return [(row.key, row.value) for row in rows]


def get_membership(client: jovial.Client) -> jovial.Membership:
    with contextlib.closing(client.watch_membership()) as memberships:
        return next(memberships)


def list_member_names(client: jovial.Client) -> list[str]:
    return [member.name for member in get_membership(client).members]


def commit_under(lease: jovial.Lease, table: str, key: str, value: bytes = b"") -> None:
    with lease.transaction() as transaction:
        transaction.write(table, key, value)
        transaction.write(table, f"{key}-copy", value)


def test_fence_every_write_of_previous_epoch(
    cluster: Cluster, client: jovial.Client, table: str, source: str
) -> None:
    role = f"tenant/{table}"
    with (
        client.open_lease("first", duration_ms=3000) as first,
        client.open_lease("second") as second,
        ThreadPoolExecutor() as executor,
    ):
        leader = first.campaign(role)
        writer = leader.open_writer(source)
        writer.append([("key", "value", 3, 1)], 5)
        commit_under(leader, table, "small")
        commit_under(leader, table, "streamed", bytes(700_000))
        leader.read_then_write([table], lambda _, it: it.write(table, "planned", ""))
        leader.add_holds({table: 0}, at_least=True)
        successor = executor.submit(second.campaign, role)
        wait_until(lambda: get_membership(client).leaders[role].standby_count == 1)
        assert get_membership(client).leaders[role].member.lease_id == leader.id
        cluster.run_command("lease", "revoke", first.id)
        assert successor.result(WAIT_TIMEOUT_SECS).epoch > leader.epoch
        calls: list[Callable[[], object]] = [
            lambda: commit_under(leader, table, "late"),
            lambda: commit_under(leader, table, "late", bytes(700_000)),
            lambda: leader.read_then_write([table], lambda _, it: it.write(table, "late", "")),
            lambda: writer.append([], 6),
            lambda: leader.open_writer(source),
            lambda: leader.set_metadata(table, "late", expected_version=0),
            lambda: leader.downgrade_holds({table: client.read(table).timestamp}),
            lambda: first.campaign(role),
        ]
        for call in calls:
            with pytest.raises(jovial.FencedError):
                call()
        assert leader.wait_until_ended(WAIT_TIMEOUT_SECS)
    keys = [row.key for row in client.read(table).rows]
    assert keys == [b"planned", b"small", b"small-copy", b"streamed", b"streamed-copy"]
    assert client.describe_collection(source).upper == 5


def test_fence_http_caller_that_writes_but_does_not_renew(
    cluster: Cluster, client: jovial.Client, table: str, source: str
) -> None:
    def call(name: str, /, **fields: object) -> Any:
        return post(cluster, name, json.dumps(fields).encode())[1]

    lease = call("open-lease", name=table, duration_ms=3000)["lease"]
    writer = {"lease": lease, **call("open-writer", lease=lease, source=source)}
    assert writer.pop("upper") == 0
    batches = [{"timestamp": 0, "keys": ["k"], "values": ["v"], "op": "upsert"}]
    assert call("append", **writer, expected_upper=0, new_upper=1, batches=batches) == {}
    assert call("append", **writer, new_upper=2)["error"] == "invalid"
    assert call("commit", lease=None)["error"] == "invalid"
    writes = [{"table": table, "key": "key", "value": ""}]
    wait_until(lambda: call("commit", lease=lease, writes=writes).get("error") == "fenced")
    assert call("renew-lease", lease=lease)["error"] == "fenced"
    assert read_source(client, source, 0) == [(b"k", b"v")]


def test_end_lease_of_candidate_that_is_paused_while_it_campaigns(
    cluster: Cluster, client: jovial.Client, table: str
) -> None:
    role = f"tenant/{table}"
    command = [sys.executable, "-c", CANDIDATE_PROGRAM, cluster.sessions[0], role]
    with (
        client.open_lease("leader") as lease,
        lease.campaign(role),
        subprocess.Popen(command, stdout=subprocess.PIPE, text=True) as candidate,
    ):
        try:
            wait_until(lambda: get_membership(client).leaders[role].standby_count == 1)
            candidate.send_signal(signal.SIGSTOP)
            paused_at = time.monotonic()
            wait_until(lambda: role not in list_member_names(client))
            # The session closes the connection of a paused caller only after 40 s.
            assert time.monotonic() - paused_at < 20
            candidate.send_signal(signal.SIGCONT)
            assert candidate.communicate(timeout=WAIT_TIMEOUT_SECS)[0] == "fenced\n"
        finally:
            candidate.kill()


def test_withdraw_campaign_at_its_timeout(client: jovial.Client, table: str) -> None:
    role = f"tenant/{table}"
    with client.open_lease("first") as first, client.open_lease("second") as second:
        leader = first.campaign(role)
        with pytest.raises(jovial.UnavailableError):
            second.campaign(role, timeout=1)
        wait_until(lambda: get_membership(client).leaders[role].standby_count == 0)
        assert not leader.wait_until_ended(0)


def test_end_lease_and_epoch_without_reference(client: jovial.Client, table: str) -> None:
    role = f"tenant/{table}"
    leadership = client.open_lease(table, duration_ms=2000).campaign(role)
    client.open_lease(f"{table}-dropped", duration_ms=2000).campaign(f"{role}-dropped")
    with client.open_lease("parent", duration_ms=2000) as parent:
        parent.campaign(f"{role}-child")
        wait_until(lambda: f"{role}-child" not in get_membership(client).leaders)
        assert not parent.wait_until_ended(0)
    wait_until(lambda: f"{table}-dropped" not in list_member_names(client))
    commit_under(leadership, table, "key")


@pytest.mark.parametrize(
    "role", ["controller/c1", "session/idempotency", "worker/a", "tenant/system/a", "tenant/a"]
)
def test_refuse_role_of_product(client: jovial.Client, role: str) -> None:
    with client.open_lease("candidate") as lease, pytest.raises(jovial.DeniedError):
        lease.campaign(role)


def test_append_by_compare_and_set(client: jovial.Client, source: str) -> None:
    with client.open_lease("writer") as lease, client.open_lease("other") as other:
        old, new = other.open_writer(source), lease.open_writer(source)
        with pytest.raises(jovial.FencedError):
            old.append([], 1)
        with pytest.raises(jovial.ConflictError):
            lease.open_writer(source, expected_generation=old.generation)
        new.append([("a", "1", 1, 1), ("b", "2", 2, 1), ("a", "1", 2, -1)], 3)
        with pytest.raises(jovial.ConflictError, match="current_upper=3"):
            new.append([], 9, expected_upper=0)
        with pytest.raises(jovial.InvalidError):
            new.append([("c", "3", 1, 1)], 4)
        with pytest.raises(jovial.InvalidError):
            new.append([("c", "3", 3, 1), ("c", "4", 3)], 4)
        new.append([("b", "3", 3), ("c", "4", 3), ("c", None, 4)], 5)
        new.append([], 9, readable_from=7)
        new.close()
        with pytest.raises(jovial.FencedError):
            new.append([], 10)
    assert [read_source(client, source, timestamp) for timestamp in (1, 2, 3, 4)] == [
        [(b"a", b"1")],
        [(b"b", b"2")],
        [(b"b", b"3"), (b"c", b"4")],
        [(b"b", b"3")],
    ]
    with pytest.raises(jovial.CompactedError):
        read_source(client, source, 6)


def test_advance_idle_sources_in_one_call(client: jovial.Client, source: str) -> None:
    names = [f"{source}-{index}" for index in range(4)]
    client.create_collections(*names, kind="source")
    with client.open_lease("writer") as lease, client.open_lease("other") as other:
        writers = [lease.open_writer(name) for name in names]
        foreign = other.open_writer(names[1])
        writers[2].close()
        errors = {}

        def advance_during_append() -> Iterator[tuple[str, str, int, int]]:
            errors.update(lease.advance_sources(writers, 5))
            yield ("key", "value", 1, 1)

        writers[3].append(advance_during_append(), 2)
        assert list(errors) == writers[1:3]
        assert all(isinstance(error, jovial.FencedError) for error in errors.values())
        assert [writer.upper for writer in writers] == [5, 0, 0, 2]
        assert lease.advance_sources(writers[::3], 4) == {}
        with pytest.raises(jovial.InvalidError, match="another lease"):
            lease.advance_sources([foreign], 9)
    assert [client.describe_collection(name).upper for name in names] == [5, 0, 0, 4]


def test_append_more_than_one_message_atomically(client: jovial.Client, source: str) -> None:
    rows = [(b"%05d" % index, bytes(1000)) for index in range(12_000)]
    with client.open_lease("writer") as lease, lease.open_writer(source) as writer:
        with pytest.raises(jovial.InvalidError):
            writer.append([*((*row, 0, 1) for row in rows), ("late", "", 1, 1)], 1)
        assert client.describe_collection(source).upper == 0
        writer.append(((*row, 0, 1) for row in rows), 1)
    assert read_source(client, source, 0) == rows


def test_advance_holds_by_their_lags(client: jovial.Client, table: str, source: str) -> None:
    names = [f"{table}-{index}" for index in range(3)]
    client.create_collections(*names, retention_ms=1)
    with client.open_lease("holder") as lease:
        held = lease.add_holds(dict.fromkeys([*names, source], 0), at_least=True)
        frontier = client.read(table).timestamp + 100_000
        with pytest.raises(jovial.InvalidError, match="SetHoldLags"):
            lease.advance_holds(frontier)
        with pytest.raises(jovial.NotFoundError):
            lease.set_hold_lags({table: 1})
        with pytest.raises(jovial.InvalidError, match="too long"):
            lease.set_hold_lags({source: 2**64 - 1})
        lease.set_hold_lags({names[0]: 10, names[1]: 20, names[2]: 30, source: 40})
        lease.open_writer(source).append([], 10)

        limits = {names[2]: held[names[2]] + 1}
        kept_back = {**limits, source: 9}
        wait_until(lambda: lease.advance_holds(frontier, limits=limits) == kept_back)
        expected = [frontier - 10_000, frontier - 20_000, limits[names[2]]]
        wait_until(lambda: [client.describe_collection(it).since for it in names] == expected)
        lease.remove_holds(source)
        assert lease.advance_holds(frontier) == {}
        wait_until(lambda: client.describe_collection(names[2]).since == frontier - 30_000)


def test_compact_up_to_downgraded_hold(client: jovial.Client, table: str) -> None:
    name = f"{table}-short"
    client.create_collections(name, retention_ms=1)
    with client.open_lease("holder") as lease:
        held = lease.add_holds({name: 0}, at_least=True)[name]
        assert lease.add_holds({name: 0}, at_least=True) == {name: held}
        with pytest.raises(jovial.NotFoundError):
            lease.downgrade_holds({table: held})
        timestamp = client.read(name).timestamp
        lease.downgrade_holds({name: timestamp})
        frontiers = (changes[name] for changes in client.watch_frontiers(name))
        assert next(it for it in frontiers if it.upper > timestamp + 3_000_000).since <= timestamp
        assert next(it for it in frontiers if it.since >= timestamp).since == timestamp
        lease.remove_holds(name)
        next(it for it in frontiers if it.since > timestamp)
        with pytest.raises(jovial.CompactedError):
            lease.add_holds({name: timestamp})


def get_position(client: jovial.Client, source: str, offset: int) -> jovial.Position:
    version = client.describe_collection(source).history_version
    return jovial.Position(offset, {source: version})


def test_keep_handles_off_recreated_source(client: jovial.Client, table: str, source: str) -> None:
    catalog = client.watch_catalog(table.partition("/")[0])
    assert [entry.name for entry in next(catalog).created] == [table, source]
    with client.open_lease("controller") as lease:
        writer = lease.open_writer(source)
        writer.append([("old", "", 1, 1)], 5)
        since = lease.add_holds({source: get_position(client, source, 2)}, at_least=True)[source]
        frontiers = client.watch_frontiers(source)
        assert next(frontiers)[source].upper == 5
        client.drop_collections(source)
        assert next(catalog) == jovial.CatalogChange([], [source])
        client.create_collections(source, kind="source")
        assert next(catalog) == jovial.CatalogChange([jovial.Collection(source, "source")], [])
        with pytest.raises(jovial.NotFoundError):
            for changes in frontiers:
                assert changes[source].upper == 5
        with pytest.raises(jovial.NotFoundError):
            writer.append([], 6)
        new_writer = lease.open_writer(source)
        with pytest.raises(jovial.NotFoundError):
            writer.append([("old", "", 0, 1)], 1, expected_upper=0)
        new_writer.append([("new", "", 1, 1)], 5)
        assert [row.key for row in client.read(source, timestamp=since).rows] == [b"old"]
        with pytest.raises(jovial.ConflictError):
            lease.add_holds({source: 0}, at_least=True)
        lease.remove_holds(source)
        with pytest.raises(jovial.CompactedError):
            lease.add_holds({source: since})
        with pytest.raises(jovial.CompactedError, match="needs the history version"):
            lease.add_holds({source: jovial.Position(since)})
        since = lease.add_holds({source: get_position(client, source, 2)}, at_least=True)[source]
        assert [row.key for row in client.read(source, timestamp=since).rows] == [b"new"]


def test_refuse_plain_offset_that_created_source_answered_before_its_replacement(
    cluster: Cluster, client: jovial.Client, table: str
) -> None:
    name = f"{table}-replaced"
    client.create_collections(name, kind="source")
    with client.open_lease("writer") as lease:
        lease.open_writer(name).append([("old", "", 1, 1)], 5)
        offset = int(client.read(name, freshness="available").timestamp)
        cluster.run_command("collection", "drop", name)
        cluster.run_command("collection", "create", name, "--kind", "source")
        lease.open_writer(name).append([("new", "", 1, 1)], 5)
        with pytest.raises(jovial.CompactedError):
            client.read(name, timestamp=offset)
        with jovial.Client(cluster.sessions) as restarted:
            assert restarted.describe_collection(name).since <= offset
            with pytest.raises(jovial.CompactedError):
                next(restarted.listen(name, from_timestamp=offset))


def test_refuse_plain_offset_of_source_that_the_client_has_created(
    client: jovial.Client, table: str
) -> None:
    name = f"{table}-first"
    client.create_collections(name, kind="source", retention_ms=600_000)
    with client.open_lease("writer") as lease:
        lease.open_writer(name).append([("new", "", 1, 1)], 5)
        position = client.read(name, freshness="available").timestamp
        assert [row.key for row in client.read(name, timestamp=position).rows] == [b"new"]
        with pytest.raises(jovial.CompactedError):
            client.read(name, timestamp=int(position))


def test_refuse_plain_offset_of_replacement_that_the_client_has_created(
    cluster: Cluster, client: jovial.Client, table: str
) -> None:
    name = f"{table}-successor"
    cluster.run_command("collection", "create", name, "--kind", "source")
    client.drop_collections(name)
    client.create_collections(name, kind="source", retention_ms=600_000)
    with client.open_lease("writer") as lease:
        lease.open_writer(name).append([("new", "", 1, 1)], 5)
        position = client.read(name, freshness="available").timestamp
        assert [row.key for row in client.read(name, timestamp=position).rows] == [b"new"]
        with pytest.raises(jovial.CompactedError):
            client.read(name, timestamp=int(position))
        with pytest.raises(jovial.CompactedError):
            client.hold(name, timestamp=int(position))


def test_follow_moved_source(cluster: Cluster, client: jovial.Client, table: str) -> None:
    name = f"{table}-moved"
    client.create_collections(name, kind="source", retention_ms=1)
    with client.open_lease("controller") as lease:
        writer = lease.open_writer(name)
        writer.append([("key", "1", 1)], 2)
        since = lease.add_holds({name: get_position(client, name, 1)}, at_least=True)[name]
        frontiers = (changes[name] for changes in client.watch_frontiers(name))
        next(frontiers)
        (description,) = cluster.run_command("collection", "show", name)
        partition = 2 if description["partition"] != 2 else 3
        cluster.run_command("collection", "move", name, "--to", partition)
        writer.append([("key", "2", 2)], 100_000)
        next(it for it in frontiers if it.upper == 100_000)
        assert [row.value for row in client.read(name, timestamp=since).rows] == [b"1"]
        lease.downgrade_holds({name: 50})
        assert next(it for it in frontiers if it.since >= 50).since == 50


def test_advance_and_delete_over_storage_quota(cluster: Cluster, source: str) -> None:
    cluster.run_command("tenant", "set-quota", source.partition("/")[0], "--storage", "64KiB")
    with jovial.Client(cluster.sessions, timeout=2) as client, client.open_lease("writer") as lease:
        writer = lease.open_writer(source)

        def is_append_refused() -> bool:
            try:
                writer.append([("key", bytes(100_000), writer.upper, 1)], writer.upper + 1)
            except jovial.OverloadedError as error:
                assert "quota" in str(error)
                return True
            return False

        wait_until(is_append_refused)
        assert client.describe_collection(source).upper == writer.upper
        lease.add_holds({source: 0}, at_least=True)
        writer.append([], writer.upper + 1)
        writer.append([("key", None, writer.upper)], writer.upper + 1)
        assert read_source(client, source, writer.upper - 1) == []
