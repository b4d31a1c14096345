"""The example controller and the watches, while controllers, sessions and nodes fail."""

import contextlib
import signal
import socket
import subprocess
import sys
from collections.abc import Iterator
from concurrent.futures import ThreadPoolExecutor
from unittest import mock

import pytest
from conftest import REPOSITORY, WAIT_TIMEOUT_SECS, Cluster, start_cluster, wait_until

import jovial
from jovial import _connection

TABLE, OUTPUT = "t/table", "t/count"


@contextlib.contextmanager
def start_controller(cluster: Cluster) -> Iterator[subprocess.Popen[str]]:
    script = REPOSITORY / "clients/python/examples/controller.py"
    command = [sys.executable, str(script), ",".join(cluster.sessions), TABLE, OUTPUT]
    with subprocess.Popen(command, stdout=subprocess.PIPE, text=True) as process:
        try:
            yield process
        finally:
            process.kill()


def wait_for_line(process: subprocess.Popen[str], prefix: str) -> None:
    assert process.stdout is not None
    assert any(line.startswith(prefix) for line in process.stdout)


def test_example_controller_counts_through_failures() -> None:
    def commit_and_expect(count: int) -> None:
        with client.transaction() as transaction:
            transaction.write(TABLE, str(count), "")
        expected = [(str(count).encode(), 1)]
        assert [row[2:] for row in client.read(OUTPUT).rows] == expected

    with start_cluster() as cluster, jovial.Client(cluster.sessions, timeout=60) as client:
        client.create_collections(TABLE)
        client.create_collections(OUTPUT, kind="source")
        with start_controller(cluster) as first:
            wait_for_line(first, "leading")
            commit_and_expect(1)
            with start_controller(cluster) as second:
                first.send_signal(signal.SIGSTOP)
                wait_for_line(second, "leading")
                commit_and_expect(2)
                first.send_signal(signal.SIGCONT)
                wait_for_line(first, "starting again")
                commit_and_expect(3)
                cluster.signal_processes([cluster.store[0]], signal.SIGKILL)
                commit_and_expect(4)
                cluster.signal_session(0, signal.SIGKILL)
                commit_and_expect(5)
                client.create_collections("t/empty")
                client.swap_collections(TABLE, "t/empty")
                commit_and_expect(1)
                assert (first.poll(), second.poll()) == (None, None)


def test_keep_epoch_while_each_node_is_paused() -> None:
    with start_cluster() as cluster, jovial.Client(cluster.sessions) as client:
        client.create_collections(OUTPUT, kind="source")
        leadership = client.open_lease("controller").campaign("service/controller")
        writer = leadership.open_writer(OUTPUT)
        for upper, address in enumerate(cluster.store, start=1):
            cluster.signal_processes([address], signal.SIGSTOP)
            try:
                assert not leadership.wait_until_ended(4)
                writer.append([], upper)
            finally:
                cluster.signal_processes([address], signal.SIGCONT)


@pytest.mark.parametrize("signal_number", [signal.SIGKILL, signal.SIGTERM, signal.SIGSTOP])
def test_take_holds_again_after_session_ends(signal_number: signal.Signals) -> None:
    with start_cluster() as cluster, jovial.Client(cluster.sessions) as client:
        client.create_collections(TABLE, "t/replaced", retention_ms=1)
        lease = client.open_lease("first", duration_ms=4000)
        sinces = lease.add_holds({TABLE: client.read(TABLE).timestamp}, at_least=True)
        catalog, memberships = client.watch_catalog("t"), client.watch_membership()
        frontiers, replaced = client.watch_frontiers(TABLE), client.watch_frontiers("t/replaced")
        next(catalog), next(memberships), next(frontiers), next(replaced)
        cluster.signal_session(0, signal_number)
        try:
            assert lease.wait_until_ended(WAIT_TIMEOUT_SECS)
            with pytest.raises(jovial.FencedError):
                lease.downgrade_holds(sinces)
            with client.open_lease("second") as successor:
                assert successor.add_holds(sinces) == sinces
                client.drop_collections("t/replaced")
                client.create_collections("t/replaced")
                expected = jovial.CatalogChange(
                    [jovial.Collection("t/replaced", "table")], ["t/replaced"]
                )
                assert next(catalog) == expected
                with pytest.raises(jovial.NotFoundError):
                    list(replaced)
                next(it for it in memberships if successor.id in [m.lease_id for m in it.members])
                wait_until(lambda: len(cluster.run_command("hold", "list", TABLE)) == 1)
                timestamp = client.read(TABLE).timestamp
                frontier = next(it[TABLE] for it in frontiers if it[TABLE].upper > timestamp)
                assert frontier.since == sinces[TABLE]
        finally:
            with contextlib.suppress(ProcessLookupError):
                cluster.signal_session(0, signal.SIGKILL)


def test_give_up_lease_that_its_session_cannot_renew() -> None:
    with start_cluster() as cluster, jovial.Client(cluster.sessions) as client:
        lease, role = client.open_lease("first", duration_ms=2000), "service/controller"
        epoch = (leadership := lease.campaign(role)).epoch
        with ThreadPoolExecutor() as executor:
            standby = executor.submit(lease.campaign, role)
            for address in cluster.store:
                cluster.signal_processes([address], signal.SIGSTOP)
            try:
                assert leadership.wait_until_ended(WAIT_TIMEOUT_SECS)
                assert isinstance(standby.exception(WAIT_TIMEOUT_SECS), jovial.FencedError)
            finally:
                for address in cluster.store:
                    cluster.signal_processes([address], signal.SIGCONT)
        assert client.open_lease("second").campaign(role, timeout=WAIT_TIMEOUT_SECS).epoch > epoch


def test_send_creation_to_next_session_after_refused_connection(
    cluster: Cluster, table: str
) -> None:
    with socket.socket() as unlistening:
        unlistening.bind(("127.0.0.1", 0))
        addresses = [f"127.0.0.1:{unlistening.getsockname()[1]}", cluster.sessions[0]]
        # The first session stops listening just after its health check.
        skip_check = mock.patch.object(_connection.Connection, "find_live_session")
        with jovial.Client(addresses) as client, skip_check:
            client.create_collections(f"{table}-created")
            client.drop_collections(f"{table}-created")
