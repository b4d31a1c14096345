"""The client."""

import contextlib
import copy
import dataclasses
import functools
import itertools
import os
import threading
import time
from collections.abc import Callable, Generator, Iterable, Iterator, Sequence
from pathlib import Path
from typing import Literal, Self, TypeVar

from jovial._connection import TRANSIENT_ERRORS, Connection, Route
from jovial._decoding import create_snapshot, decode_kind, decode_rows, decode_updates
from jovial._errors import CompactedError, ConflictError, InvalidError, JovialError
from jovial._hold import HOLD_DELAY_SECS, DeferredHolds, Hold, create_hold_request
from jovial._lease import Lease, LeaseRoute
from jovial._listen_hold import ListenHold
from jovial._monitor import start_thread
from jovial._savepoint import Savepoint, advance_savepoint, decode_savepoint
from jovial._snapshot_cache import SnapshotCache
from jovial._stream import OrderedStream
from jovial._transaction import Transaction
from jovial._types import (
    Batch,
    Cluster,
    Collection,
    CollectionDescription,
    CommitTimestamp,
    Data,
    Freshness,
    Kind,
    Position,
    ResumePoint,
    Row,
    Snapshot,
    SnapshotSplit,
    Target,
    Tenant,
    Update,
    View,
    encode_data,
    encode_target,
    get_history_versions,
    require_arguments,
)
from jovial._watches import (
    CatalogChange,
    Frontier,
    Membership,
    watch_catalog,
    watch_frontiers,
    watch_membership,
)
from jovial._writes import ExpectedValue
from jovial.v1 import control_pb2 as control
from jovial.v1 import session_pb2 as api

T = TypeVar("T")

MIN_EXTENDED_PLAN_SECS = 0.05
MAX_EXTENDED_PLAN_SECS = 60
"""A longer plan would overrun its locks, and only delay the other writers."""
EXTENSION_FACTOR = 4
"""An extension allows for a plan that takes this multiple of the previous one's duration."""
LOCK_TIMEOUT_SECS = 0.25
MAX_EXTENSION_SECS = 4.75
EXTENSION_INTERVAL_SECS = 1
RESERVATION_CALL_TIMEOUT_SECS = 1
ERASURE_POLL_SECS = 0.25


class Client:
    """A connection to one or more sessions. Safe to share between threads.

    Each call moves on to the next of `addresses` when a session fails, and retries for `timeout`
    seconds. `tls_directory` has `ca.crt`, `tls.crt` and `tls.key`, as `jovial cert` writes them.
    """

    def __init__(
        self,
        addresses: str | Sequence[str],
        *,
        tls_directory: str | os.PathLike[str] | None = None,
        timeout: float = 30,
    ) -> None:
        if tls_directory == "":
            raise InvalidError("tls_directory must be a directory or None, not empty")
        self._deferred_holds = DeferredHolds()
        self._connection = Connection(
            addresses.split(",") if isinstance(addresses, str) else addresses,
            None if tls_directory is None else Path(tls_directory),
            timeout,
        )
        self._route: Route = self._connection

    def __enter__(self) -> Self:
        return self

    def __exit__(self, *exception: object) -> None:
        self.close()

    def close(self) -> None:
        self._connection.close()

    def transaction(self, idempotency_key: str | None = None) -> Transaction:
        """Begins a transaction. At most one commits with `idempotency_key`, `TENANT/KEY`."""
        return Transaction(self._route, idempotency_key)

    def open_stream(
        self, name: str | None = None, *, allows_merging: bool = False, accepts_loss: bool = False
    ) -> OrderedStream:
        """Opens a stream of transactions that commit in order, without a wait for each.

        With `name`, the table `TENANT/NAME` keeps its position, and its previous writer is fenced.
        """
        options = api.StreamOptions(
            name=name,
            allows_merging=allows_merging,
            accepts_loss=accepts_loss,
            lease=self._route.lease_handle,
        )
        return OrderedStream(self._route, options)

    def get_outcome(self, idempotency_key: str) -> CommitTimestamp | None:
        """Returns the key's commit timestamp, or None if it has not committed and never will.

        After None the key is unusable. To retry a transaction, repeat it with its key instead.
        """
        outcome = self._connection.get_outcome(idempotency_key)
        if not outcome.is_committed:
            return None
        timestamp = CommitTimestamp(outcome.timestamp)
        timestamp.is_inexact = outcome.is_timestamp_inexact
        return timestamp

    def read_then_write(
        self, targets: Iterable[Target | str], plan: Callable[[Snapshot, Transaction], T]
    ) -> T:
        """Reads `targets`, calls `plan`, and commits its writes only if `targets` are unchanged.

        After a conflict it reserves `targets`, fetches their updates and repeats, so `plan` may run
        several times. A slow `plan` gets a hold on its snapshot. Returns what `plan` returned for
        the transaction that committed. Raises `ConflictError` without a further repeat if `plan`
        requires the same stale metadata version or value twice.
        """
        deadline = time.monotonic() + self._connection.timeout
        targets = list(targets)
        request = _create_read_request(targets, None, "latest")
        request.MergeFrom(api.ReadRequest(lease=self._route.lease_handle))
        acquire_hold = functools.partial(self.hold, *{t.collection for t in request.targets})
        cache = SnapshotCache(len(targets))
        is_held, plan_secs = False, 0.0
        stale_conditions: set[object] = set()
        # An attempt's hold also keeps the updates that the next one reads.
        with contextlib.ExitStack() as previous_stack, contextlib.ExitStack() as stack:
            while True:
                if is_held:
                    stack.enter_context(acquire_hold())
                started_at = time.monotonic()
                pages = self._read_updates_or_contents(request)
                timestamp = pages[0].timestamp
                if request.reserve:
                    # The wait for the locks does not age the snapshot.
                    started_at = time.monotonic()
                if not is_held:
                    hold_snapshot = functools.partial(acquire_hold, timestamp=timestamp)
                    stack.enter_context(self._deferred_holds.defer_hold(hold_snapshot))
                with (
                    self._keep_locks(pages[0].reservation, plan_secs),
                    Transaction(self._route, None, pages[0].reservation) as transaction,
                ):
                    plan_started_at = time.monotonic()
                    for target in targets:
                        transaction.require_unchanged(target, timestamp)
                    result = plan(cache.apply_pages(pages), transaction)
                    plan_secs = time.monotonic() - plan_started_at
                    try:
                        transaction.commit()
                        return result
                    except (CompactedError, ConflictError) as error:
                        # The deferred hold may have come after a short retention, which is a
                        # conflict too. So only an attempt that was held from its start is final.
                        now = time.monotonic()
                        is_final = isinstance(error, CompactedError) or now > deadline
                        versions, values = (
                            transaction._metadata_versions,
                            transaction._expected_values,
                        )
                        is_repeat = not stale_conditions.isdisjoint([*versions, *values])
                        if (is_held and is_final) or is_repeat:
                            raise
                        stale_conditions |= self._find_stale_versions(versions)
                        stale_conditions |= self._find_stale_values(values)
                        is_held = is_held or is_final or now - started_at >= HOLD_DELAY_SECS
                request.reserve, request.updates_after = True, timestamp
                previous_stack.close()
                previous_stack.push(stack.pop_all())

    def read(
        self,
        *targets: Target | str,
        timestamp: int | None = None,
        freshness: Freshness = "latest",
        history_version: int | None = None,
    ) -> Snapshot:
        """Reads `targets` at one timestamp, into memory.

        A source needs its history version at an offset or a future time. The `timestamp` of a hold
        or a snapshot has it. With a plain `int`, pass the `history_version` that came with it.
        """
        request = _create_read_request(targets, timestamp, freshness, history_version)
        pages = self._read_pages(request)
        return create_snapshot(pages[0], list(decode_rows(pages)))

    def scan(
        self,
        *targets: Target | str,
        timestamp: int | None = None,
        freshness: Freshness = "latest",
        history_version: int | None = None,
    ) -> Generator[Row, None, None]:
        """Yields the rows of `targets` at one timestamp, in bounded memory.

        The rows are complete only if the iteration ends without an error. It fails if no row is
        taken for about 20 s.
        """
        request = _create_read_request(targets, timestamp, freshness, history_version)
        row_count = checked_row_count = 0

        def has_advanced() -> bool:
            nonlocal checked_row_count
            return checked_row_count != (checked_row_count := row_count)

        with self._connection.open_stream(request, api.ReadResponse) as (session, pages):
            # The channel's buffers hide a slow caller's progress. A hold keeps its read open.
            first = next(pages)
            names = {target.collection for target in request.targets}
            position = Position(first.timestamp, first.history_versions)
            hold_request = create_hold_request(names, position)
            acquire_hold = functools.partial(
                Hold, self._connection, hold_request, has_advanced, session
            )
            with self._deferred_holds.defer_hold(acquire_hold):
                for row in decode_rows(itertools.chain([first], pages)):
                    row_count += 1
                    yield row

    def split_snapshot(
        self,
        collection: str,
        count: int,
        *,
        start: Data | None = None,
        end: Data | None = None,
        timestamp: int | None = None,
        freshness: Freshness = "latest",
        history_version: int | None = None,
    ) -> SnapshotSplit:
        """Splits the keys in `start..end` into at most `count` targets of about equal size.

        A scan of one reads only its own rows. The call takes no hold, so hold `timestamp` first.
        `history_version` is as in `read`.
        """
        require_arguments(collection=collection, count=count)
        versions = dict(get_history_versions(timestamp))
        if history_version is not None:
            versions[collection] = history_version
        request = api.SplitSnapshotRequest(
            collection=collection,
            count=count,
            range=encode_target(Target(collection, start=start, end=end)).range,
            timestamp=timestamp,
            freshness=f"FRESHNESS_{freshness.upper()}",
            history_versions=versions,
        )
        _, response = self._connection.query(request, api.SplitSnapshotResponse)
        targets = [
            Target(collection, start=keys.start, end=keys.end if keys.HasField("end") else None)
            for keys in response.ranges
        ]
        return SnapshotSplit(Position(response.timestamp, response.history_versions), targets)

    def listen(
        self,
        *targets: Target | str,
        from_timestamp: int | None = None,
        history_version: int | None = None,
    ) -> Generator[Batch, None, None]:
        """Yields the latest contents as the first batch, and then every later update once.

        With `from_timestamp`, such as an earlier batch's `upper`, yields only the updates at or
        above it. Resumes through another session if one fails. With an `upper` that was stored as a
        plain `int`, pass its batch's `history_version`, so that a replaced source is refused.
        """
        if history_version is None and isinstance(from_timestamp, ResumePoint):
            history_version = from_timestamp.history_version
        encoded_targets = [encode_target(target) for target in targets]
        request = api.ListenRequest(
            targets=encoded_targets,
            from_timestamp=from_timestamp,
            history_version=history_version,
            history_versions=get_history_versions(from_timestamp),
            as_batches=True,
        )
        names = {target.collection for target in request.targets}
        with (
            contextlib.closing(ListenHold(self._connection, names)) as hold,
            contextlib.closing(self._receive_batches(request)) as batches,
        ):
            for batch in batches:
                yielded_at = time.monotonic()
                yield batch
                hold.record_batch(batch.upper, yielded_at)

    def _receive_batches(self, request: api.ListenRequest) -> Generator[Batch, None, None]:
        history_version = request.history_version if request.HasField("history_version") else None
        while True:
            updates: list[Update] = []
            with (
                self._connection.open_stream(request, api.ListenResponse) as (_, responses),
                contextlib.suppress(*TRANSIENT_ERRORS),
            ):
                for response in responses:
                    updates.extend(decode_updates(response))
                    if response.HasField("upper"):
                        request.from_timestamp = response.upper
                        if response.HasField("history_version"):
                            request.history_version = history_version = response.history_version
                        upper = ResumePoint(response.upper)
                        upper.history_version = history_version
                        yield Batch(updates, upper, history_version)
                        updates = []

    def hold(
        self, *collections: str, timestamp: int | None = None, freshness: Freshness = "latest"
    ) -> Hold:
        """Picks one timestamp that is readable in all of `collections`, and holds it."""
        request = create_hold_request(collections, timestamp)
        request.MergeFrom(api.AcquireHoldRequest(freshness=f"FRESHNESS_{freshness.upper()}"))
        return Hold(self._connection, request)

    def create_savepoint(
        self,
        name: str,
        *collections: str,
        ttl_ms: int,
        timestamp: int | None = None,
        freshness: Freshness = "latest",
    ) -> Savepoint:
        """Keeps `collections` readable from one timestamp, until a drop or `ttl_ms` has passed."""
        request = api.CreateSavepointRequest(
            name=name,
            collections=collections,
            ttl_ms=ttl_ms,
            timestamp=timestamp,
            freshness=f"FRESHNESS_{freshness.upper()}",
            history_versions=get_history_versions(timestamp),
        )
        return decode_savepoint(self._connection.mutate_within_timeout(request, api.Savepoint))

    def advance_savepoint(
        self,
        name: str,
        *,
        timestamp: int | None = None,
        freshness: Freshness = "latest",
        ttl_ms: int | None = None,
    ) -> Savepoint:
        """Moves the savepoint forward, and restarts its time to live, which `ttl_ms` replaces.

        An offset of a source that has replaced another must be a `Position`.
        """
        request = api.AdvanceSavepointRequest(
            name=name,
            timestamp=timestamp,
            freshness=f"FRESHNESS_{freshness.upper()}",
            ttl_ms=ttl_ms,
            history_versions=get_history_versions(timestamp),
        )
        return advance_savepoint(self._connection, request)

    def get_savepoint(self, name: str) -> Savepoint:
        """Raises `NotFoundError` once it has expired, and `CompactedError` if it is outdated."""
        _, response = self._connection.query(api.GetSavepointRequest(name=name), api.Savepoint)
        return decode_savepoint(response)

    def drop_savepoint(self, name: str) -> None:
        self._connection.mutate_within_timeout(
            api.DropSavepointRequest(name=name), api.DropSavepointResponse
        )

    def list_savepoints(self, tenant: str = "") -> list[Savepoint]:
        """Lists the savepoints of `tenant`, or all that the credential may see."""
        request = api.ListSavepointsRequest(tenant=tenant)
        _, response = self._connection.query(request, api.ListSavepointsResponse)
        return [decode_savepoint(savepoint) for savepoint in response.savepoints]

    def open_lease(
        self,
        name: str,
        *,
        cluster: str | None = None,
        address: str | None = None,
        duration_ms: int | None = None,
    ) -> Lease:
        """Opens a lease, which membership watches see. `duration_ms` is 500 to 10,000."""
        request = control.OpenLeaseRequest(
            name=name, cluster=cluster, address=address, duration_ms=duration_ms
        )
        session, grant = self._connection.query(request, control.OpenLeaseResponse)
        return Lease(self, LeaseRoute(self._connection, session, grant))

    def watch_membership(self, cluster: str | None = None) -> Generator[Membership, None, None]:
        """Yields the members of `cluster`, or all, and the leaders: at once and after changes."""
        return watch_membership(self._connection, cluster)

    def watch_catalog(self, tenant: str = "") -> Generator[CatalogChange, None, None]:
        """Yields the collections of `tenant`, or all visible ones, as created, and then changes."""
        return watch_catalog(self._connection, tenant)

    def watch_frontiers(
        self, *collections: str, interval_ms: int | None = None
    ) -> Generator[dict[str, Frontier], None, None]:
        """Yields the frontiers of `collections`, and then those that have risen.

        Raises `NotFoundError` once one of them is dropped.
        """
        return watch_frontiers(self._connection, collections, interval_ms)

    def create_collections(
        self, *names: str, kind: Kind = "table", retention_ms: int | None = None
    ) -> None:
        """Creates the collections `TENANT/NAME`, in atomic batches of 16,000."""
        request = api.CreateCollectionsRequest(
            names=names, kind=f"COLLECTION_KIND_{kind.upper()}", retention_ms=retention_ms
        )
        self._connection.mutate_within_timeout(request, api.CreateCollectionsResponse)

    def drop_collections(
        self, *names: str, cascade: bool = False, force: bool = False
    ) -> list[str]:
        """Drops collections. Raises `ConflictError` while a view reads one of them.

        `cascade` drops the dependent views too, and returns their names. `force` lets them fail.
        """
        request = api.DropCollectionsRequest(names=names, cascade=cascade, force=force)
        request.issued_at = self._fetch_timestamp()
        return list(self._connection.mutate(request, api.DropCollectionsResponse).views)

    def rename_collection(self, name: str, new_name: str) -> None:
        """Gives a table, a source or a view a free name of the same tenant.

        Its data, holds, savepoints and dependent views stay with it.
        """
        request = api.RenameCollectionRequest(name=name, new_name=new_name)
        request.issued_at = self._fetch_timestamp()
        self._connection.mutate(request, api.RenameCollectionResponse)

    def swap_collections(self, first: str, second: str) -> None:
        """Exchanges the names of two collections of one tenant, atomically.

        After `IndeterminateError`, compare their history versions: a second swap undoes the first.
        """
        request = api.SwapCollectionsRequest(first=first, second=second)
        request.issued_at = self._fetch_timestamp()
        self._connection.mutate(request, api.SwapCollectionsResponse)

    def list_collections(self, tenant: str = "") -> list[Collection]:
        """Lists the collections of `tenant`, or of every tenant that the credential may see."""
        request = api.ListCollectionsRequest(tenant=tenant)
        _, response = self._connection.query(request, api.ListCollectionsResponse)
        return [Collection(entry.name, decode_kind(entry.kind)) for entry in response.collections]

    def describe_collection(self, name: str) -> CollectionDescription:
        request = api.DescribeCollectionRequest(name=name)
        _, response = self._connection.query(request, api.DescribeCollectionResponse)
        return CollectionDescription(
            name=response.name,
            kind=decode_kind(response.kind),
            since=response.since,
            upper=response.upper,
            retention_ms=response.retention_ms,
            metadata=response.metadata,
            metadata_version=response.metadata_version,
            history_version=response.history_version,
            is_replacement=response.is_replacement,
        )

    def set_metadata(self, name: str, metadata: Data, *, expected_version: int) -> int:
        """Returns the new version. Raises `ConflictError` if `expected_version` is not current."""
        require_arguments(metadata=metadata, expected_version=expected_version)
        request = api.SetMetadataRequest(
            name=name,
            metadata=encode_data(metadata),
            expected_version=expected_version,
            lease=self._route.lease_handle,
        )
        return self._route.mutate(request, api.SetMetadataResponse).metadata_version

    def create_view(
        self,
        name: str,
        *,
        cluster: str,
        op: Literal["count", "sum", "union", "join"] | None = None,
        plan: str | None = None,
        inputs: Sequence[str],
    ) -> None:
        """Has `cluster` maintain a view of `inputs` as the new source `name`.

        Pass `op`, or else the `plan` of a custom workload, which only its workers check.
        """
        request = api.CreateViewRequest(name=name, cluster=cluster, op=op, plan=plan, inputs=inputs)
        self._connection.mutate_within_timeout(request, api.CreateViewResponse)

    def replace_view(
        self,
        name: str,
        *,
        op: Literal["count", "sum", "union", "join"] | None = None,
        plan: str | None = None,
        inputs: Sequence[str],
    ) -> None:
        """Changes the definition of a view, and waits without a timeout until that has hydrated.

        Raises `InvalidError` if it cannot be computed. The view then keeps its definition. Raises
        `ConflictError` if another call changes the view meanwhile.
        """
        request = api.ReplaceViewRequest(name=name, op=op, plan=plan, inputs=inputs)
        request.issued_at = self._fetch_timestamp()
        while not self._connection.repeat_change(request, api.ReplaceViewResponse).is_replaced:
            pass

    def set_replica_count(self, cluster: str, replica_count: int) -> None:
        """Has `replica_count` workers maintain each view of `cluster`."""
        request = api.SetReplicaCountRequest(cluster=cluster, replica_count=replica_count)
        request.issued_at = self._fetch_timestamp()
        self._connection.repeat_change(request, api.SetReplicaCountResponse)

    def list_clusters(self) -> list[Cluster]:
        """Lists the compute clusters in order of name."""
        _, response = self._connection.query(api.ListClustersRequest(), api.ListClustersResponse)
        return [
            Cluster(*(getattr(cluster, field.name) for field in dataclasses.fields(Cluster)))
            for cluster in response.clusters
        ]

    def list_tenants(self, tenant: str = "") -> list[Tenant]:
        """Lists `tenant` if it exists, or every tenant that the credential may see."""
        request = api.ListTenantsRequest(tenant=tenant)
        _, response = self._connection.query(request, api.ListTenantsResponse)
        return [
            Tenant(
                entry.name,
                entry.state,
                entry.collection_count,
                entry.stored_bytes if entry.HasField("stored_bytes") else None,
                entry.written_bytes,
                entry.read_bytes,
            )
            for entry in response.tenants
        ]

    def drop_tenant(self, tenant: str, *, wait: bool = False, force: bool = False) -> list[int]:
        """Drops everything of `tenant`. Its rows are erased once their holds are gone.

        `wait` returns, without a timeout, only when no live node has any of them. The result then
        has the nodes that were down, which erase them when they are back.

        Raises `ConflictError` while another tenant's view reads it. `force` lets that view fail.
        """
        drop = api.DropTenantRequest(tenant=tenant, force=force, issued_at=self._fetch_timestamp())
        tenant_id = self._connection.mutate(drop, api.DropTenantResponse).tenant_id
        request = api.GetErasureRequest(tenant=tenant, tenant_id=tenant_id)
        while wait:
            with contextlib.suppress(*TRANSIENT_ERRORS):
                _, erasure = self._connection.query(request, api.GetErasureResponse)
                if erasure.is_erased:
                    return list(erasure.unerased_nodes)
            time.sleep(ERASURE_POLL_SECS)
        return []

    def drop_view(self, name: str) -> None:
        request = api.DropViewRequest(name=name, issued_at=self._fetch_timestamp())
        self._connection.mutate(request, api.DropViewResponse)

    def list_views(self, tenant: str = "") -> list[View]:
        """Lists the views of `tenant`, or of every tenant that the credential may see."""
        request = api.ListViewsRequest(tenant=tenant)
        _, response = self._connection.query(request, api.ListViewsResponse)
        return [
            View(
                view.name,
                view.cluster,
                view.op,
                list(view.inputs),
                view.state,
                view.cause or None,
                view.current_replica_count,
            )
            for view in response.views
        ]

    @contextlib.contextmanager
    def _keep_locks(self, reservation: int, plan_secs: float) -> Iterator[None]:
        """Extends `reservation` until the block ends, if a plan of `plan_secs` needs that."""
        if not (reservation and MIN_EXTENDED_PLAN_SECS <= plan_secs < MAX_EXTENDED_PLAN_SECS):
            yield
            return
        query, timeout = self._route.query, RESERVATION_CALL_TIMEOUT_SECS
        end = time.monotonic() + LOCK_TIMEOUT_SECS + EXTENSION_FACTOR * plan_secs
        has_ended = threading.Event()

        def extend_locks() -> bool:
            """Returns whether a further extension is needed."""
            remaining_secs = max(end - time.monotonic(), 0)
            duration_ms = int(min(remaining_secs, MAX_EXTENSION_SECS) * 1000)
            request = api.ExtendReservationRequest(reservation=reservation, duration_ms=duration_ms)
            # Without the locks, the commit is still exact or refused.
            with contextlib.suppress(JovialError):
                query(request, api.ExtendReservationResponse, timeout)
            return remaining_secs > MAX_EXTENSION_SECS

        def extend_periodically() -> None:
            while not has_ended.wait(EXTENSION_INTERVAL_SECS) and extend_locks():
                pass

        try:
            if extend_locks():
                start_thread(extend_periodically)
            yield
        finally:
            has_ended.set()
            with contextlib.suppress(JovialError):
                release = api.ReleaseReservationRequest(reservation=reservation)
                query(release, api.ReleaseReservationResponse, timeout)

    def _fetch_timestamp(self) -> int:
        """Returns the current timestamp, which is what an empty commit has."""
        return self._connection.query(api.CommitRequest(), api.CommitResponse)[1].timestamp

    def _find_stale_versions(self, versions: Iterable[tuple[str, int]]) -> set[tuple[str, int]]:
        return {
            (name, version)
            for name, version in versions
            if self.describe_collection(name).metadata_version != version
        }

    def _find_stale_values(self, values: Sequence[ExpectedValue]) -> set[ExpectedValue]:
        if not values:
            return set()
        rows: dict[tuple[str, bytes], list[tuple[bytes, int]]] = {it[:2]: [] for it in values}
        for row in self.read(*(Target(table, key=key) for table, key in rows)).rows:
            rows[row.collection, row.key].append((row.value, row.row_count))
        return {it for it in values if rows[it[:2]] != ([] if it[2] is None else [(it[2], 1)])}

    def _read_updates_or_contents(self, request: api.ReadRequest) -> list[api.ReadResponse]:
        """Reads the contents if the updates above `request.updates_after` are compacted."""
        if request.HasField("updates_after"):
            with contextlib.suppress(CompactedError):
                return self._read_pages(request)
            request.ClearField("updates_after")
        return self._read_pages(request)

    def _read_pages(self, request: api.ReadRequest) -> list[api.ReadResponse]:
        return self._route.retry(lambda session, _: list(session.stream(request, api.ReadResponse)))

    def _bind_route(self, route: Route) -> "Client":
        """Returns a client whose transactions, streams and changes of metadata use `route`."""
        client = copy.copy(self)
        client._route = route
        return client


def _create_read_request(
    targets: Iterable[Target | str],
    timestamp: int | None,
    freshness: Freshness,
    history_version: int | None = None,
) -> api.ReadRequest:
    return api.ReadRequest(
        targets=[encode_target(target) for target in targets],
        timestamp=timestamp,
        freshness=f"FRESHNESS_{freshness.upper()}",
        as_batches=True,
        history_version=history_version,
        history_versions=get_history_versions(timestamp),
    )
