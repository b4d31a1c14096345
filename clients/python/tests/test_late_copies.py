"""Calls that the client repeats, whose earlier copies arrive after later calls."""

import contextlib
import copy
import http.client
import json
import random
import threading
import time
from collections.abc import Callable, Iterator
from concurrent.futures import ThreadPoolExecutor
from typing import Any
from unittest import mock

import pytest
from conftest import Cluster, wait_until

import jovial
from jovial import _connection, _stream
from jovial.v1 import control_pb2 as control
from jovial.v1 import session_pb2 as api

REPEATED_REQUESTS = (
    api.AdvanceSavepointRequest,
    api.ReplaceViewRequest,
    api.SetReplicaCountRequest,
    control.AddHoldsRequest,
    control.AdvanceHoldsRequest,
    control.AdvanceSourcesRequest,
    control.AppendRequest,
    control.DowngradeHoldsRequest,
    control.RemoveHoldsRequest,
    control.SetHoldLagsRequest,
)
STEP_COUNT = 40
TTL_MS = 600_000


class Network:
    """Keeps a copy of each request. `choose_fault` tells whether it is lost, or its response."""

    def __init__(self) -> None:
        self.choose_fault: Callable[[object], str | None] = lambda _: None
        self.copies: list[Callable[[], object]] = []

    def send_request(self, request: object, send: Callable[[], Any]) -> Any:
        fault = self.choose_fault(request)
        if isinstance(request, (*REPEATED_REQUESTS, api.StreamOptions)):
            self.copies.append(send)
        if fault is None:
            return send()
        if fault == "response":
            deliver_copy(send)
        raise jovial.IndeterminateError(f"the {fault} was lost")

    def deliver_copies(self, generator: random.Random, count: int) -> None:
        for send in generator.sample(self.copies, min(count, len(self.copies))):
            deliver_copy(send)


def deliver_copy(send: Callable[[], object]) -> None:
    with contextlib.suppress(jovial.JovialError):
        if isinstance(result := send(), _stream._OrderedCall):
            result.cancel()


@pytest.fixture
def network() -> Iterator[Network]:
    network, call, open_call = Network(), _connection.Session.call, _stream._OrderedCall.__init__

    def send_call(session: Any, request: Any, *arguments: Any, **options: Any) -> Any:
        sent = copy.deepcopy(request)
        return network.send_request(sent, lambda: call(session, sent, *arguments, **options))

    def send_opening(ordered_call: Any, session: Any, options: Any) -> None:
        unused_calls = [ordered_call]

        def open_stream() -> Any:
            target = unused_calls.pop() if unused_calls else object.__new__(type(ordered_call))
            open_call(target, session, options)
            return target

        network.send_request(options, open_stream)

    with (
        mock.patch.object(_connection.Session, "call", send_call),
        mock.patch.object(_stream._OrderedCall, "__init__", send_opening),
    ):
        yield network


def run_steps(
    network: Network, seed: int, step_count: int, run_step: Callable[[random.Random], None]
) -> None:
    """Each step checks its model and then changes it. Copies arrive between and within steps."""
    generator = random.Random(seed)

    def choose_fault(request: object) -> str | None:
        if not isinstance(request, (*REPEATED_REQUESTS, api.StreamOptions)):
            return None
        network.deliver_copies(generator, 1)
        return generator.choice([None, None, None, "request", "response"])

    network.choose_fault = choose_fault
    for _ in range(step_count):
        run_step(generator)
        network.deliver_copies(generator, 4)


@pytest.mark.parametrize("seed", range(2))
def test_keep_holds_despite_late_copies(
    network: Network, client: jovial.Client, table: str, seed: int
) -> None:
    names = [f"{table}-{index}" for index in range(2)]
    client.create_collections(*names, retention_ms=TTL_MS)
    sinces: dict[str, int] = {}
    lags_ms: dict[str, int] = {}

    def find_hold(name: str) -> int | None:
        """Neither call changes a hold."""
        try:
            lease.downgrade_holds({name: 0})
        except jovial.NotFoundError:
            return None
        return lease.add_holds({name: 0}, at_least=True)[name]

    def run_step(generator: random.Random) -> None:
        assert {name: find_hold(name) for name in names} == {it: sinces.get(it) for it in names}
        name, now = generator.choice(names), client.read(table).timestamp
        operation = generator.choice(["remove", "downgrade", "set_lag", "advance"])
        if name not in sinces:
            sinces.update(lease.add_holds({name: generator.randint(start, now)}))
        elif operation == "remove":
            lease.remove_holds(name)
            del sinces[name]
            lags_ms.pop(name, None)
        elif operation == "downgrade":
            lease.downgrade_holds({name: now})
            sinces[name] = max(sinces[name], now)
        elif operation == "set_lag" or not lags_ms:
            lags_ms[name] = generator.randrange(20)
            lease.set_hold_lags({name: lags_ms[name]})
        else:
            lease.advance_holds(now)
            sinces.update({it: max(sinces[it], now - lag * 1000) for it, lag in lags_ms.items()})

    start = client.read(*names).timestamp
    with client.open_lease("holder") as lease:
        run_steps(network, seed, STEP_COUNT, run_step)


@pytest.mark.parametrize("seed", range(2))
def test_resolve_appends_despite_late_advances(
    network: Network, client: jovial.Client, source: str, seed: int
) -> None:
    keys: list[bytes] = []

    def append_row(expected_upper: int) -> bool:
        """Returns whether the outcomes tell the caller that the row was appended."""
        key, is_repeat = b"%05d" % expected_upper, False
        while True:
            try:
                rows = [(key, b"", expected_upper, 1)]
                writer.append(rows, expected_upper + 1, expected_upper=expected_upper)
                return True
            except jovial.ConflictError:
                return is_repeat
            except jovial.IndeterminateError:
                is_repeat = True
                lease.advance_sources([writer], expected_upper + 5)

    def run_step(generator: random.Random) -> None:
        upper = client.describe_collection(source).upper
        if generator.random() < 0.5:
            lease.advance_sources([writer], upper + 2)
        elif append_row(upper):
            keys.append(b"%05d" % upper)

    with client.open_lease("writer") as lease, lease.open_writer(source) as writer:
        run_steps(network, seed, STEP_COUNT, run_step)
    assert keys == [row.key for row in client.read(source, freshness="available").rows] != []


def test_complete_unanswered_advance_before_append(
    network: Network, client: jovial.Client, source: str
) -> None:
    is_advance_lost, has_appended = threading.Event(), threading.Event()

    def choose_fault(request: object) -> str | None:
        if isinstance(request, control.AdvanceSourcesRequest) and not is_advance_lost.is_set():
            is_advance_lost.set()
            has_appended.wait()
            return "request"
        return "request" if isinstance(request, control.AppendRequest) else None

    with client.open_lease("writer") as lease, ThreadPoolExecutor() as executor:
        writer = lease.open_writer(source)
        network.choose_fault = choose_fault
        advance = executor.submit(lease.advance_sources, [writer], 100)
        is_advance_lost.wait()
        try:
            with pytest.raises(jovial.ConflictError):
                writer.append([("key", "", 0, 1)], 1)
        finally:
            has_appended.set()
        assert advance.result() == {}


def test_report_late_advance_that_passes_lost_append(
    network: Network, client: jovial.Client, source: str
) -> None:
    """Calls as a gRPC client would that does not repeat the unanswered advance first."""
    with client.open_lease("writer") as lease:
        writer = lease.open_writer(source)
        writer_id = control.WriterId(source_id=writer._source_id, generation=writer.generation)
        advance = control.AdvanceSourcesRequest(
            lease=lease._route.lease_handle, writers=[writer_id], new_upper=5
        )
        network.choose_fault = lambda _: "request"
        with pytest.raises(jovial.IndeterminateError):
            lease._route.session.call(advance, control.AdvanceSourcesResponse, None)
        faults: dict[type, str] = {control.AppendRequest: "request"}
        network.choose_fault = lambda it: faults.pop(type(it), None)
        with pytest.raises(jovial.IndeterminateError):
            writer.append([("key", "", 0, 1)], 1, expected_upper=0)
        deliver_copy(network.copies[0])
        with pytest.raises(jovial.CompactedError, match="current_upper=5"):
            writer.append([("key", "", 0, 1)], 1, expected_upper=0)
        # An append that has applied stays a conflict, also after an advance.
        writer.append([("later", "", 5, 1)], 6, expected_upper=5)
        assert lease.advance_sources([writer], 9) == {}
        repeat = control.AppendRequest(
            lease=advance.lease, source_id=writer_id.source_id, generation=writer.generation
        )
        for repeat.expected_upper, error in [(5, jovial.ConflictError), (6, jovial.CompactedError)]:
            repeat.new_upper = repeat.expected_upper + 1
            with pytest.raises(error):
                lease._route.session.call(repeat, control.AppendResponse, None)
    assert [row.key for row in client.read(source, freshness="available").rows] == [b"later"]


def test_keep_savepoint_despite_late_copies(
    network: Network, client: jovial.Client, table: str
) -> None:
    expected = client.create_savepoint(f"{table}-savepoint", table, ttl_ms=TTL_MS)

    def run_step(generator: random.Random) -> None:
        nonlocal expected
        assert client.get_savepoint(expected.name).since == expected.since
        freshness: Any = generator.choice(["latest", "available"])
        ttl_ms = generator.choice([None, TTL_MS])
        expected = client.advance_savepoint(expected.name, freshness=freshness, ttl_ms=ttl_ms)

    run_steps(network, 0, 10, run_step)


@pytest.mark.parametrize("has_timestamp", [False, True])
def test_keep_recreated_savepoint_despite_late_advance(
    network: Network, client: jovial.Client, table: str, has_timestamp: bool
) -> None:
    name, history = f"{table}-savepoint", f"{table}-history"
    client.create_collections(history, retention_ms=TTL_MS)
    since = client.create_savepoint(name, history, ttl_ms=TTL_MS).since
    timestamp = since + 1 if has_timestamp else None
    wait_until(lambda: client.advance_savepoint(name, timestamp=timestamp).since > since)
    client.drop_savepoint(name)
    client.create_savepoint(name, history, ttl_ms=TTL_MS, timestamp=since)
    network.deliver_copies(random.Random(0), len(network.copies))
    assert client.get_savepoint(name).since == since


def test_send_new_time_to_live_once(network: Network, client: jovial.Client, table: str) -> None:
    name = client.create_savepoint(f"{table}-savepoint", table, ttl_ms=TTL_MS).name
    network.choose_fault = lambda it: "response" if getattr(it, "ttl_ms", 0) else None
    with pytest.raises(jovial.IndeterminateError):
        client.advance_savepoint(name, ttl_ms=2 * TTL_MS)
    assert len(network.copies) == 2, "one dry run and one advance"
    assert client.get_savepoint(name).ttl_ms == 2 * TTL_MS


def test_keep_stream_open_despite_late_copies(
    network: Network, client: jovial.Client, table: str
) -> None:
    streams: list[jovial.OrderedStream] = []

    def run_step(_: random.Random) -> None:
        if streams:
            with streams[-1] as stream, stream.transaction() as transaction:
                transaction.write(table, "key", "")
        streams.append(client.open_stream(f"{table}-stream"))
        assert streams[-1].position.transaction_count == len(streams) - 1

    run_steps(network, 0, 10, run_step)
    streams[-1].close()


def test_keep_replica_count_despite_late_copies(
    network: Network, client: jovial.Client, table: str
) -> None:
    name, expected = table.partition("/")[0], 1

    def run_step(generator: random.Random) -> None:
        nonlocal expected
        counts = [it.replica_count for it in client.list_clusters() if it.name == name]
        assert counts == [expected][: expected > 1]
        client.set_replica_count(name, expected := generator.randint(1, 3))

    run_steps(network, 0, 15, run_step)
    client.set_replica_count(name, 1)


def test_keep_view_definitions_despite_late_copies(
    network: Network, client: jovial.Client, table: str
) -> None:
    tenant, names = table.partition("/")[0], [f"{table}-{index}" for index in range(2)]
    expected = dict.fromkeys(names, "count")
    for name in names:
        client.create_view(name, cluster="c1", op="count", inputs=[table])

    def run_step(generator: random.Random) -> None:
        # A view that is hydrating or being replaced has a cause.
        wait_until(lambda: not any(view.cause for view in client.list_views(tenant)))
        assert {view.name: view.op for view in client.list_views(tenant)} == expected
        name, op = generator.choice(names), generator.choice(["count", "sum", "union", "swap"])
        if op == "swap":
            client.swap_collections(*names)
            expected.update(zip(names, [expected[it] for it in reversed(names)], strict=True))
        else:
            client.replace_view(name, plan=op, inputs=[table])
            expected[name] = op

    run_steps(network, 0, 12, run_step)
    client.drop_collections(table, cascade=True)


def test_end_children_and_streams_of_lease_whose_close_is_lost(
    network: Network, client: jovial.Client, table: str
) -> None:
    lease = client.open_lease("leader", duration_ms=4000)
    leadership = lease.campaign(f"tenant/{table}")
    network.choose_fault = lambda it: (
        "request" if isinstance(it, control.CloseLeaseRequest) else None
    )
    with leadership.open_stream() as stream:
        lease.close()
        assert leadership.wait_until_ended(0)
        with pytest.raises(jovial.FencedError), stream.transaction() as transaction:
            transaction.write(table, "key", "")


def test_refuse_late_append_after_close_whose_first_request_is_lost(
    network: Network, client: jovial.Client, source: str
) -> None:
    lease = client.open_lease("writer")
    writer = lease.open_writer(source)
    faults = {control.AppendRequest: "request", control.CloseLeaseRequest: "request"}
    network.choose_fault = lambda it: faults.pop(type(it), None)
    with pytest.raises(jovial.IndeterminateError):
        writer.append([("key", "", 0, 1)], 1)
    lease.close()
    network.deliver_copies(random.Random(0), len(network.copies))
    assert client.describe_collection(source).upper == 0


def test_close_unrenewed_leadership_that_has_stream(client: jovial.Client, table: str) -> None:
    role = f"tenant/{table}"
    with client.open_lease("leader", duration_ms=3000) as lease:
        leadership = lease.campaign(role)
        # Only the session may end the leadership.
        with mock.patch.object(leadership._route, "renew_lease"):
            stream = leadership.open_stream()
            wait_until(lambda: role not in next(client.watch_membership()).leaders)
            with pytest.raises(jovial.FencedError), stream, stream.transaction() as transaction:
                transaction.write(table, "key", "")
    assert client.read(table).rows == []


def test_skip_source_whose_append_passed_its_deadline(
    client: jovial.Client, cluster: Cluster, source: str
) -> None:
    with jovial.Client(cluster.sessions[0]) as owner, owner.open_lease("writer") as lease:
        writer = lease.open_writer(source)
        part = {"lease": lease._route.lease_handle, "expected_upper": 0, "new_upper": 1}
        part |= {"source_id": writer._source_id, "generation": writer.generation}
        line = json.dumps({"part": part}).encode() + b"\n"
        with contextlib.closing(http.client.HTTPConnection(cluster.sessions[0])) as connection:
            # The body lacks its last byte, so the call ends at its deadline.
            headers = {"grpc-timeout": "2S", "Content-Length": str(len(line) + 1)}
            connection.request("POST", "/v1/append-stream", line, headers)
            assert json.load(connection.getresponse())["error"] == "indeterminate"
        assert lease.advance_sources([writer], 100) == {}
        writer.append([("key", "", 0, 1)], 1, expected_upper=0)
        assert lease.advance_sources([writer], 100) == {}
    assert client.describe_collection(source).upper == 100


def test_report_lease_of_closed_client_as_ended_only_at_its_expiry(client: jovial.Client) -> None:
    started_at = time.monotonic()
    lease = client.open_lease("leader", duration_ms=4000)
    client.close()
    assert lease.wait_until_ended(60)
    assert time.monotonic() - started_at >= 4


def test_keep_name_of_later_table_despite_late_rename(client: jovial.Client, table: str) -> None:
    """A proxy delivers the first attempt after the caller has used the name again."""
    deliver = delay_request(
        api.RenameCollectionRequest, lambda: client.rename_collection(table, f"{table}-old")
    )
    client.rename_collection(table, f"{table}-archive")
    client.create_collections(table)
    deliver()
    assert table in [it.name for it in client.list_collections(table.partition("/")[0])]


def delay_request(request_type: type, change: Callable[[], object]) -> Callable[[], None]:
    """Fails `change`, and returns the function that delivers its request as a proxy would."""
    call, copies = _connection.Session.call, []

    def keep_request(session: Any, request: Any, *arguments: Any, **options: Any) -> Any:
        if type(request).__name__ != request_type.__name__:
            return call(session, request, *arguments, **options)
        copies.append(lambda: call(session, request, *arguments, **options))
        raise jovial.IndeterminateError("the request was delayed")

    with (
        mock.patch.object(_connection.Session, "call", keep_request),
        pytest.raises(jovial.IndeterminateError),
    ):
        change()
    return lambda: deliver_copy(copies[0])


def test_keep_repeated_swap_despite_late_swap(client: jovial.Client, table: str) -> None:
    client.create_collections(other := f"{table}-other")
    expected_version = client.describe_collection(other).history_version
    deliver = delay_request(
        api.SwapCollectionsRequest, lambda: client.swap_collections(table, other)
    )
    client.swap_collections(table, other)
    deliver()
    assert client.describe_collection(table).history_version == expected_version


def test_refuse_creations_and_drop_of_savepoint_after_their_deadline(
    client: jovial.Client, cluster: Cluster, table: str
) -> None:
    tenant, name, timeout_secs = table.partition("/")[0], f"{table}-late", 3
    savepoint = client.create_savepoint(f"{table}-savepoint", table, ttl_ms=TTL_MS).name
    with jovial.Client(cluster.sessions, timeout=timeout_secs) as caller:
        changes: dict[type, Callable[[], object]] = {
            api.CreateCollectionsRequest: lambda: caller.create_collections(name),
            api.CreateSavepointRequest: lambda: caller.create_savepoint(name, table, ttl_ms=TTL_MS),
            api.CreateViewRequest: lambda: caller.create_view(
                name, cluster="c1", op="count", inputs=[table]
            ),
            api.DropSavepointRequest: lambda: caller.drop_savepoint(savepoint),
        }
        deliveries = [delay_request(*it) for it in changes.items()]
        deadline = client.read(table).timestamp + timeout_secs * 10**6
        wait_until(lambda: client.read(table).timestamp > deadline)
        for deliver in deliveries:
            deliver()
    assert [it.name for it in client.list_collections(tenant)] == [table]
    assert [it.name for it in client.list_savepoints(tenant)] == [savepoint]


def test_refuse_late_append_after_end_of_lease_whose_responses_are_lost(
    network: Network, client: jovial.Client, source: str
) -> None:
    lease = client.open_lease("writer", duration_ms=3000)
    writer = lease.open_writer(source)
    faults: dict[type, str] = {control.AppendRequest: "request"}
    faults[control.RenewLeaseRequest] = "response"
    # The first request to close the lease is lost too.
    lost_closes: dict[type, str] = {control.CloseLeaseRequest: "request"}
    network.choose_fault = lambda it: faults.get(type(it)) or lost_closes.pop(type(it), None)
    with pytest.raises(jovial.IndeterminateError):
        writer.append([("key", "", 0, 1)], 1)
    assert lease.wait_until_ended(60)
    network.deliver_copies(random.Random(0), len(network.copies))
    assert client.describe_collection(source).upper == 0


def test_refuse_late_append_after_close_that_earlier_release_confirms(
    network: Network, client: jovial.Client, source: str
) -> None:
    """A session of release 0.6.0 answers `CloseLease` for a lease that it does not know."""
    lease = client.open_lease("writer")
    writer = lease.open_writer(source)
    faults: dict[type, str] = {control.AppendRequest: "request"}
    faults[control.CloseLeaseRequest] = "request"
    network.choose_fault = lambda it: faults.pop(type(it), None)
    with pytest.raises(jovial.IndeterminateError):
        writer.append([("key", "", 0, 1)], 1)
    (other,) = (it for it in client._connection.list_sessions() if it is not lease._route.session)
    with mock.patch.object(other, "call", return_value=control.CloseLeaseResponse()):
        lease.close()
    network.deliver_copies(random.Random(0), len(network.copies))
    assert client.describe_collection(source).upper == 0
