"""A session with mutual TLS, called with the credentials of different roles."""

import contextlib
import http.client
import itertools
import json
import resource
import shutil
import signal
import socket
import ssl
import subprocess
import time
from collections import deque
from collections.abc import Callable, Iterator
from pathlib import Path

import pytest
from conftest import BINARY, Cluster, reserve_ports, start_cluster, wait_until
from test_client import commit_row, write_large_rows

import jovial
from jovial._credential import CredentialDirectory


@pytest.fixture(scope="module")
def secure_cluster() -> Iterator[Cluster]:
    with start_cluster("--tls") as cluster:
        with jovial.Client(cluster.sessions, tls_directory=cluster.directory / "tls/operator") as c:
            c.create_collections("own/table", "other/table")
            c.create_view("other/view", cluster="c1", op="count", inputs=["other/table"])
        yield cluster


def issue_credential(cluster: Cluster, role: str, directory: Path, *options: str) -> Path:
    command = [str(BINARY), "cert", "issue", "test", "--role", role, *options]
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
        lambda: client.open_stream("other/stream"),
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


def test_name_no_table_of_other_tenant_in_outcome(
    secure_cluster: Cluster, tenant_client: jovial.Client
) -> None:
    directory = secure_cluster.directory / "tls/operator"
    with jovial.Client(secure_cluster.sessions, tls_directory=directory) as operator:
        operator.create_collections("other/secret")
        with operator.transaction("own/foreign") as transaction:
            transaction.write("other/secret", "key", "")
        operator.drop_collections("other/secret")
        operator.create_collections("other/secret")
        with pytest.raises(jovial.CompactedError, match="other/secret"):
            operator.get_outcome("own/foreign")
    with pytest.raises(jovial.CompactedError) as refusal:
        tenant_client.get_outcome("own/foreign")
    assert "secret" not in str(refusal.value)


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


def test_end_listen_when_credential_expires(secure_cluster: Cluster, tmp_path: Path) -> None:
    issue_credential(secure_cluster, "tenant:own", tmp_path, "--valid-for", "5s")
    deadline = time.monotonic() + 60
    with jovial.Client(secure_cluster.sessions, tls_directory=tmp_path, timeout=3) as client:
        batches = client.listen("own/table")
        next(batches)
        with pytest.raises(jovial.UnavailableError):
            for _ in batches:
                assert time.monotonic() < deadline
        issue_credential(secure_cluster, "tenant:own", tmp_path)
        assert client.describe_collection("own/table").name == "own/table"


def test_leave_connections_for_other_tenants(secure_cluster: Cluster, tmp_path: Path) -> None:
    _, hard_limit = resource.getrlimit(resource.RLIMIT_NOFILE)
    resource.setrlimit(resource.RLIMIT_NOFILE, (hard_limit, hard_limit))

    def create_context(tenant: str) -> ssl.SSLContext:
        directory = issue_credential(secure_cluster, f"tenant:{tenant}", tmp_path / tenant)
        context = ssl.create_default_context(cafile=directory / "ca.crt")
        context.verify_flags &= ~ssl.VERIFY_X509_STRICT
        context.load_cert_chain(directory / "tls.crt", directory / "tls.key")
        return context

    def send_call(connection: http.client.HTTPSConnection) -> bytes:
        """Returns the response, or nothing if the session has closed the connection."""
        try:
            connection.request("POST", "/v1/commit", "{}")
            return connection.getresponse().read()
        except OSError:
            return b""

    def open_connection(context: ssl.SSLContext) -> http.client.HTTPSConnection:
        connection = http.client.HTTPSConnection(secure_cluster.sessions[1], context=context)
        stack.callback(connection.close)
        return connection

    busy_context, other_context = create_context("busy"), create_context("other")
    # The open connections with their latest use, oldest first.
    connections: deque[tuple[float, http.client.HTTPSConnection]] = deque()
    deadline = time.monotonic() + 600
    with contextlib.ExitStack() as stack:
        for call_count in itertools.count():
            assert len(connections) < 1100 and time.monotonic() < deadline
            # The session closes a connection that is idle for 30 s, and a refused one after 0.5 s.
            is_idle = bool(connections) and time.monotonic() > connections[0][0] + 15
            is_reused = is_idle and call_count % 8 > 0
            connection = connections.popleft()[1] if is_reused else open_connection(busy_context)
            response = send_call(connection)
            if b"max_connections" in response:
                break
            if b"timestamp" in response:
                connections.append((time.monotonic(), connection))
            else:
                connection.close()
        assert b"timestamp" in send_call(open_connection(other_context))


def test_end_listen_when_credential_is_revoked(secure_cluster: Cluster, tmp_path: Path) -> None:
    revoked, other = (issue_credential(secure_cluster, "tenant:own", tmp_path / n) for n in "ab")
    tls_directory = secure_cluster.directory / "tls"
    command = [str(BINARY), "cert", "revoke", str(revoked), f"--ca-dir={tls_directory}/ca"]
    outputs = [f"--output-dir={path}" for path in tls_directory.glob("session*")]
    assert outputs
    deadline = time.monotonic() + 60
    with jovial.Client(secure_cluster.sessions, tls_directory=revoked, timeout=3) as client:
        batches = client.listen("own/table")
        next(batches)
        subprocess.check_call([*command, *outputs])
        with pytest.raises(jovial.UnavailableError):
            for _ in batches:
                assert time.monotonic() < deadline
    with jovial.Client(secure_cluster.sessions, tls_directory=other) as client:
        assert client.describe_collection("own/table").name == "own/table"


def test_tenant_drops_view_through_session(tenant_client: jovial.Client) -> None:
    tenant_client.create_view("own/temporary", cluster="c1", op="union", inputs=["own/table"])
    tenant_client.drop_view("own/temporary")
    with pytest.raises(jovial.NotFoundError):
        tenant_client.drop_view("own/temporary")


@pytest.mark.parametrize("role", ["worker", "controller:c1", "store"])
def test_deny_service_role_every_call(secure_cluster: Cluster, tmp_path: Path, role: str) -> None:
    directory = issue_credential(secure_cluster, role, tmp_path)
    command = ["curl", "-s", "--cacert", f"{directory}/ca.crt", "--cert", f"{directory}/tls.crt"]
    command += ["--key", f"{directory}/tls.key", "-d", "{}"]
    output = subprocess.check_output([*command, f"https://{secure_cluster.sessions[0]}/v1/commit"])
    assert json.loads(output)["error"] == "denied"


def test_expire_idempotency_key_with_session_role(tmp_path: Path) -> None:
    with reserve_ports(1) as port, start_cluster("--tls") as cluster:
        address = f"127.0.0.1:{port}"
        for index in range(len(cluster.sessions)):
            cluster.signal_session(index, signal.SIGSTOP)
        directory = issue_credential(cluster, "session", tmp_path, "--host", "127.0.0.1")
        command = [str(BINARY), "session", "--listen", address, "--idempotency-retention", "1s"]
        command += ["--store", ",".join(cluster.store), "--tls-dir", str(directory)]
        with (
            subprocess.Popen(command) as session,
            contextlib.ExitStack() as stack,
            jovial.Client(address, tls_directory=directory) as client,
        ):
            stack.callback(session.kill)
            for index in range(len(cluster.sessions)):
                stack.callback(cluster.signal_session, index, signal.SIGCONT)

            def commit_key() -> bool:
                with client.transaction("own/key") as transaction:
                    pass
                return not transaction.is_duplicate

            assert commit_key()
            wait_until(commit_key)


def revoke_credential(cluster: Cluster, credential: Path, output_directory: Path) -> None:
    command = [str(BINARY), "cert", "revoke", str(credential), f"--output-dir={output_directory}"]
    subprocess.check_call([*command, f"--ca-dir={cluster.directory}/tls/ca"])


@pytest.mark.parametrize("has_list", [False, True])
def test_refuse_revoked_session(tmp_path: Path, has_list: bool) -> None:
    with start_cluster("--tls") as cluster:
        directory = issue_credential(cluster, "tenant:own", tmp_path / "own")
        if has_list:
            other = issue_credential(cluster, "tenant:own", tmp_path / "other")
            revoke_credential(cluster, other, directory)
        with jovial.Client(cluster.sessions[0], tls_directory=directory, timeout=5) as client:
            client.create_collections("own/table")
            batches = client.listen("own/table")
            next(batches)
            revoke_credential(cluster, cluster.directory / "tls/session-1", directory)
            with pytest.raises(jovial.UnavailableError, match="revoked"):
                wait_until(lambda: not next(batches))
        with jovial.Client(cluster.sessions, tls_directory=directory) as client:
            assert client.read("own/table").rows == []
            # The channel trusts only the certificate that was checked, and follows its renewal.
            session_directory = cluster.directory / "tls/session-2"
            old_certificate = shutil.copy(session_directory / "tls.crt", tmp_path)
            issue_credential(cluster, "session", session_directory, "--host", "127.0.0.1")
            revoke_credential(cluster, Path(old_certificate), directory)
            batches = client.listen("own/table")
            end = next(batches).upper + 3_000_000
            wait_until(lambda: next(batches).upper > end)


def test_keep_hold_when_renewed_credential_expires(secure_cluster: Cluster, tmp_path: Path) -> None:
    issue_credential(secure_cluster, "tenant:own", tmp_path, "--valid-for", "5s")
    operator_directory = secure_cluster.directory / "tls/operator"
    with (
        jovial.Client(secure_cluster.sessions[0], tls_directory=tmp_path) as client,
        jovial.Client(secure_cluster.sessions, tls_directory=operator_directory) as observer,
    ):
        observer.create_collections("held/witness", retention_ms=0)
        hold = client.hold("own/table")
        issue_credential(secure_cluster, "tenant:own", tmp_path)
        # Without renewals, the hold would end 20 s after the expiry.
        since = hold.timestamp + 28_000_000
        wait_until(lambda: observer.describe_collection("held/witness").since > since)
        assert observer.describe_collection("own/table").since <= hold.timestamp
        hold.release()


def test_serve_callers_after_session_is_renamed() -> None:
    with start_cluster("--tls") as cluster:
        operator, session = (cluster.directory / "tls" / name for name in ("operator", "session-1"))
        command = [str(BINARY), "lease", "list", "--json", "--store", ",".join(cluster.store)]

        def list_leases() -> set[int]:
            output = subprocess.check_output([*command, "--tls-dir", operator])
            return {json.loads(line)["lease"] for line in output.splitlines()}

        with jovial.Client(cluster.sessions[0], tls_directory=operator) as client:
            client.create_collections("own/table")
            commit_row(client, "own/table", "first")
            leases = list_leases()
            old_certificate = Path(shutil.copy(session / "tls.crt", cluster.directory))
            issue_credential(cluster, "session", session, "--host", "127.0.0.1")
            # The revocation ends the connections that have the previous name.
            for directory in cluster.directory.glob("tls/store-*"):
                revoke_credential(cluster, old_certificate, directory)
            wait_until(lambda: commit_row(client, "own/table", "key") and list_leases() - leases)
            commit_row(client, "own/table", "last")


def test_leave_session_that_store_has_revoked() -> None:
    with start_cluster("--tls") as cluster:
        operator, session = (cluster.directory / "tls" / name for name in ("operator", "session-1"))
        with jovial.Client(cluster.sessions, tls_directory=operator) as client:
            client.create_collections("own/table")
            for directory in cluster.directory.glob("tls/store-*"):
                revoke_credential(cluster, session, directory)
            end = client.read("own/table").timestamp + 3_000_000
            wait_until(lambda: client.read("own/table").timestamp > end)


def test_report_status_beside_node_with_refused_certificate() -> None:
    with start_cluster("--tls") as cluster:
        operator = cluster.directory / "tls/operator"
        revoke_credential(cluster, cluster.directory / "tls/store-3", operator)
        command = [str(BINARY), "status", "--json", "--store", ",".join(cluster.store)]
        report = json.loads(subprocess.check_output([*command, "--tls-dir", operator]))
        assert report["health"] != "healthy"
        assert any(cluster.store[2] in line for line in report["attention"])


def test_admit_parallel_streams_of_tenant(secure_cluster: Cluster, tmp_path: Path) -> None:
    directory = issue_credential(secure_cluster, "tenant:streams", tmp_path)
    with jovial.Client(secure_cluster.sessions[0], tls_directory=directory) as client:
        client.create_collections("streams/table")
        with contextlib.ExitStack() as stack:
            for index in range(24):
                transaction = stack.enter_context(client.transaction())
                for _ in range(11):
                    transaction.write("streams/table", str(index), bytes(105_000))
        assert len(client.read("streams/table").rows) == 24


def test_verify_session_behind_silent_address_of_its_name(
    secure_cluster: Cluster, monkeypatch: pytest.MonkeyPatch
) -> None:
    address, resolve = secure_cluster.sessions[0], socket.getaddrinfo
    port = int(address.rpartition(":")[2])
    trust = CredentialDirectory(secure_cluster.directory / "tls/operator").get_credential().trust
    expected = trust.fetch_chain(address, 30)
    entries = [
        resolve(host, port, type=socket.SOCK_STREAM)[0] for host in ("127.0.0.2", "127.0.0.1")
    ]
    answers = iter([entries])
    monkeypatch.setattr(socket, "getaddrinfo", lambda *key: next(answers, None) or resolve(*key))
    with socket.create_server(("127.0.0.2", port)):
        assert trust.fetch_chain(address, 30) == expected


def test_close_channel_of_unknown_certificate_at_first_revocation(tmp_path: Path) -> None:
    with start_cluster("--tls") as cluster:
        directory = issue_credential(cluster, "tenant:own", tmp_path / "own")
        address, session_directory = cluster.sessions[0], cluster.directory / "tls/session-1"
        trust = CredentialDirectory(directory).get_credential().trust
        with jovial.Client(address, tls_directory=directory) as client:
            client.create_collections("own/table", retention_ms=600_000)
            batches = client.listen("own/table")
            next(batches)
            (call,) = client._connection.find_live_session().list_calls()
            old_chain = trust.fetch_chain(address, 30)
            old_certificate = Path(shutil.copy(session_directory / "tls.crt", tmp_path))
            issue_credential(cluster, "session", session_directory, "--host", "127.0.0.1")
            wait_until(lambda: trust.fetch_chain(address, 30) != old_chain)
            revoke_credential(cluster, old_certificate, directory)
            wait_until(lambda: next(batches) and not call.rpc.is_active())


def test_keep_certificate_beside_replacement_of_unknown_authority(
    secure_cluster: Cluster, tmp_path: Path, caplog: pytest.LogCaptureFixture
) -> None:
    directory = CredentialDirectory(issue_credential(secure_cluster, "tenant:own", tmp_path))
    expected = directory.get_credential()
    with start_cluster("--tls") as other_cluster:
        for name in ("tls.crt", "tls.key"):
            shutil.copy(other_cluster.directory / "tls/operator" / name, tmp_path)
    wait_until(lambda: directory.get_credential() != expected or "no authority" in caplog.text)
    assert directory.get_credential() == expected


def test_leave_connection_before_former_certificate_of_session_expires() -> None:
    with start_cluster("--tls") as cluster:
        operator, session = (cluster.directory / "tls" / name for name in ("operator", "session-1"))
        address = cluster.sessions[0]
        trust = CredentialDirectory(operator).get_credential().trust

        def renew_certificate(*options: str) -> None:
            previous = trust.fetch_chain(address, 30)
            command = [str(BINARY), "cert", "issue", "session-1", "--role", "session", *options]
            command += ["--host", "127.0.0.1", f"--ca-dir={cluster.directory}/tls/ca"]
            subprocess.check_call([*command, "--output-dir", session])
            wait_until(lambda: trust.fetch_chain(address, 30) != previous)

        renew_certificate("--valid-for", "30s")
        expiry = trust.fetch_chain(address, 30)[0].not_valid_after_utc.timestamp()
        with jovial.Client(address, tls_directory=operator) as client:
            client.create_collections("own/table", retention_ms=600_000)
            batches = client.listen("own/table")
            next(batches)
            (call,) = client._connection.find_live_session().list_calls()
            renew_certificate()
            wait_until(lambda: next(batches) and time.time() > expiry - 3)
            # The listen keeps its connection until the expiry. A later call has a new one.
            with client.transaction() as transaction:
                write_large_rows(transaction, "own/table")
                wait_until(lambda: next(batches) and not call.rpc.is_active())


def test_hide_cause_of_failed_view_that_names_other_tenant(
    secure_cluster: Cluster, tmp_path: Path
) -> None:
    directory = issue_credential(secure_cluster, "tenant:reader", tmp_path)
    operator_directory = secure_cluster.directory / "tls/operator"
    with (
        jovial.Client(secure_cluster.sessions, tls_directory=directory) as tenant,
        jovial.Client(secure_cluster.sessions, tls_directory=operator_directory) as operator,
    ):
        operator.create_collections("secret/table", "reader/table")
        inputs = {"a": "secret/table", "b": "reader/a", "c": "reader/table"}
        for name, input_name in inputs.items():
            operator.create_view(f"reader/{name}", cluster="c1", op="union", inputs=[input_name])
        wait_until(lambda: {view.state for view in tenant.list_views()} == {"current"})
        visible_inputs = [list(view.inputs) for view in tenant.list_views()]
        assert visible_inputs == [[""], ["reader/a"], ["reader/table"]]
        operator.drop_collections("secret/table", "reader/table", force=True)
        assert [(view.state, view.cause) for view in tenant.list_views()] == [
            ("failed", None),
            ("failed", None),
            ("failed", "reader/table was dropped"),
        ]
        assert "secret/table" in str(operator.list_views("reader")[1].cause)
