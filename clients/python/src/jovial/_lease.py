"""Leases, elections, and the holds and write handles under them."""

import itertools
import threading
import time
import weakref
from collections.abc import Callable, Iterable, Mapping
from typing import TYPE_CHECKING, Self, TypeVar

from jovial._connection import (
    MAX_RETRY_DELAY_SECS,
    TRANSIENT_ERRORS,
    Connection,
    Response,
    Route,
    Session,
    assume_no_effect,
)
from jovial._errors import FencedError, IndeterminateError, JovialError, UnavailableError
from jovial._monitor import start_thread
from jovial._stream import OrderedStream
from jovial._transaction import Transaction
from jovial._types import Data, Position, Snapshot, Target, get_history_versions
from jovial._writer import Writer, advance_writers
from jovial.v1 import control_pb2 as control
from jovial.v1 import session_pb2 as api

if TYPE_CHECKING:
    from jovial._client import Client

T = TypeVar("T")
HoldChange = (
    control.AddHoldsRequest
    | control.DowngradeHoldsRequest
    | control.SetHoldLagsRequest
    | control.AdvanceHoldsRequest
    | control.RemoveHoldsRequest
)

INACTIVE_TIMEOUT_SECS = 10
"""A lease is given up if its session cannot renew it for this long, since another session may."""
MIN_CLOSE_TIMEOUT_SECS = 2
"""The timeout of the first request to close a lease. It doubles with each repeat."""
MAX_CLOSE_TIMEOUT_SECS = 4


class LeaseRoute(Route):
    """Sends calls to the session that keeps a lease. It renews the lease while it is referenced."""

    def __init__(
        self,
        connection: Connection,
        session: Session,
        grant: control.OpenLeaseResponse,
        parent: "LeaseRoute | None" = None,
    ) -> None:
        self.connection, self.session, self.grant = connection, session, grant
        self.timeout, self.lease_handle = connection.timeout, grant.lease
        self.has_ended = threading.Event()
        """Set once no write under the lease can take effect."""
        self._is_closing = False
        self._hold_lock = threading.RLock()
        self._hold_sequences = itertools.count(1)
        self._parent = parent
        self._children: list[weakref.ref[LeaseRoute]] = []
        self._interval_secs = grant.renew_interval_ms / 1000
        self._answered_at = self._active_at = self._renewed_at = time.monotonic()
        """`_renewed_at` also counts a renewal whose response alone may have been lost."""
        if parent is not None:
            parent._add_child(self)
        start_thread(_renew_until_ended, weakref.ref(self), self.has_ended, self._interval_secs)

    def _add_child(self, child: "LeaseRoute") -> None:
        self._children.append(weakref.ref(child, self._children.remove))
        child._is_closing = self._is_closing
        if self.has_ended.is_set():
            child._mark_ended()

    def _list_family(self) -> list["LeaseRoute"]:
        """Lists this lease and its descendants, whose renewals keep it in its session too."""
        children = [child for reference in list(self._children) if (child := reference())]
        return [self, *(route for child in children for route in child._list_family())]

    def _mark_ended(self) -> None:
        self.has_ended.set()
        for route in self._list_family():
            route.has_ended.set()

    def _get_remaining_secs(self) -> float:
        """Returns the time until the lease has ended if its session is silent, or never told."""
        renewed_at = max(route._renewed_at for route in self._list_family())
        # A session closes an unrenewed child after two durations, and it expires after a third.
        timeout_secs = self.grant.timeout_ms / 1000 * (1 if self._parent is None else 2)
        return max(renewed_at + timeout_secs - time.monotonic(), 0)

    def check_lease(self) -> None:
        if self._is_closing:
            self.has_ended.wait(self._get_remaining_secs())
        if self._is_closing or self.has_ended.is_set():
            raise FencedError(f"lease {self.grant.lease_id} has ended")

    def select_session(self) -> Session:
        self.connection.check_open()
        self.check_lease()
        return self.session

    def find_live_session(self) -> Session:
        return self.select_session()

    def get_outcome(
        self, idempotency_key: str, attempt_id: str | None = None
    ) -> api.GetOutcomeResponse:
        return self.connection.get_outcome(idempotency_key, attempt_id)

    def change_holds(self, request: HoldChange, response_type: type[Response]) -> Response:
        """Sends one attempt at a time, each with a sequence that voids the earlier ones."""

        def send_change(session: Session, timeout: float) -> Response:
            deadline = time.monotonic() + timeout
            if not self._hold_lock.acquire(timeout=max(timeout, 0)):
                raise UnavailableError("an earlier hold change of the lease is in progress")
            try:
                request.sequence = next(self._hold_sequences)
                return session.call(request, response_type, deadline - time.monotonic())
            finally:
                self._hold_lock.release()

        return self.retry_change(send_change)

    def close(self, timeout: float = MIN_CLOSE_TIMEOUT_SECS) -> None:
        """Returns once a session has confirmed the end of the lease, or it has expired."""
        self._is_closing = True
        for route in self._list_family():
            route._is_closing = True
        while not self.has_ended.is_set() and self._get_remaining_secs():
            # The other sessions ask the store whether the lease has ended.
            others = [it for it in self.connection.list_sessions() if it is not self.session]
            if any(self._request_close(it, timeout) for it in [self.session, *others]):
                break
            timeout = min(2 * timeout, MAX_CLOSE_TIMEOUT_SECS)
            self.has_ended.wait(min(MAX_RETRY_DELAY_SECS, self._get_remaining_secs()))
        self._mark_ended()

    def _request_close(self, session: Session, timeout: float) -> bool:
        """Returns whether a repeat is of no use."""
        request = control.CloseLeaseRequest(lease=self.lease_handle)
        if not (timeout := min(timeout, self._get_remaining_secs())):
            return True
        try:
            response = session.call(
                request, control.CloseLeaseResponse, timeout, is_repeatable=False
            )
        except JovialError as error:
            is_final = not isinstance(error, TRANSIENT_ERRORS) and not self.connection.is_closed
            return is_final and session is self.session
        # If either session is of release 0.6.0, the other has not looked this lease up.
        return session is self.session or response.ended_lease_id == self.grant.lease_id

    def renew_lease(self) -> None:
        """Closes the lease if it has ended, or if its session cannot serve it."""
        if self._is_closing:
            # The caller of `close` may have been interrupted.
            self.close()
            return
        request = control.RenewLeaseRequest(lease=self.lease_handle)
        timeout_secs = self.grant.timeout_ms / 1000
        sent_at, earlier_renewal = time.monotonic(), self._renewed_at
        remaining_secs = max(self._answered_at + timeout_secs - sent_at, self._interval_secs)
        self._renewed_at = sent_at
        try:
            response = self.session.call(
                request,
                control.RenewLeaseResponse,
                min(timeout_secs / 2, remaining_secs),
                is_repeatable=False,
            )
            self._answered_at = self._renewed_at = time.monotonic()
            if response.is_active:
                self._active_at = self._answered_at
        except TRANSIENT_ERRORS as error:
            if not isinstance(error, IndeterminateError):
                self._renewed_at = earlier_renewal
        except JovialError:
            # A closed client tells the session nothing, so the lease lasts until it expires.
            if self.connection.is_closed:
                self.close()
            self._mark_ended()
            return
        is_cut_off = self._answered_at - self._active_at > INACTIVE_TIMEOUT_SECS
        if is_cut_off or time.monotonic() - self._answered_at >= timeout_secs:
            self.connection.leave_session(self.session)
            # The holds must be taken again soon, so a silent session gets little time.
            self.close(min(MAX_RETRY_DELAY_SECS, self._interval_secs))


def _renew_until_ended(
    reference: weakref.ref[LeaseRoute], has_ended: threading.Event, interval_secs: float
) -> None:
    while not has_ended.wait(interval_secs) and (route := reference()):
        route.renew_lease()
        del route


def _collect_history_versions(sinces: Mapping[str, int]) -> dict[str, int]:
    return {
        name: version
        for name, since in sinces.items()
        if (version := get_history_versions(since).get(name)) is not None
    }


class Lease:
    """The right to write and to hold. One session keeps it, and it ends with that session.

    Every call raises `FencedError` once it has ended: open another. The store checks that as part
    of each write, so a process that was paused cannot write with a lease that it believes live. A
    thread renews it until it is closed, or until it and its handles lose their last reference.
    """

    def __init__(self, client: "Client", route: LeaseRoute) -> None:
        self.id = route.grant.lease_id
        self._route = route
        self._client = client._bind_route(route)

    def __enter__(self) -> Self:
        return self

    def __exit__(self, *exception: object) -> None:
        self.close()

    def close(self) -> None:
        """Ends the lease and its children, and waits until no write under them can take effect.

        Never raises. If no session confirms that, it waits until the lease has expired.
        """
        self._route.close()

    def wait_until_ended(self, timeout: float | None = None) -> bool:
        """Returns whether, within `timeout` seconds, no write can take effect any more."""
        return self._route.has_ended.wait(timeout)

    def campaign(self, role: str, *, timeout: float | None = None) -> "Leadership":
        """Waits until this process leads `role`, such as `tenant/TENANT/NAME`.

        After `timeout` seconds, it withdraws and raises `UnavailableError`.
        """
        route = self._route
        request = control.CampaignRequest(lease=route.lease_handle, role=role)
        deadline = None if timeout is None else time.monotonic() + timeout
        while True:
            remaining_secs = None if deadline is None else deadline - time.monotonic()
            try:
                victory = route.select_session().call(
                    request, control.CampaignResponse, remaining_secs, is_repeatable=False
                )
                break
            except FencedError:
                # A session that shuts down would not answer `close`.
                route._mark_ended()
                raise
            except TRANSIENT_ERRORS as error:
                if deadline is not None and time.monotonic() >= deadline:
                    raise assume_no_effect(error) from None
                route.has_ended.wait(route.grant.renew_interval_ms / 1000)
        grant = control.OpenLeaseResponse()
        grant.CopyFrom(route.grant)
        grant.lease, grant.lease_id = victory.lease, victory.lease_id
        child = LeaseRoute(route.connection, route.session, grant, route)
        return Leadership(self._client, child, role, victory.epoch)

    def transaction(self, idempotency_key: str | None = None) -> Transaction:
        """Like `Client.transaction`, but it commits only while this lease lasts."""
        return self._client.transaction(idempotency_key)

    def read_then_write(
        self, targets: Iterable[Target | str], plan: Callable[[Snapshot, Transaction], T]
    ) -> T:
        """Like `Client.read_then_write`, but it commits only while this lease lasts."""
        return self._client.read_then_write(targets, plan)

    def open_stream(
        self, name: str | None = None, *, allows_merging: bool = False, accepts_loss: bool = False
    ) -> OrderedStream:
        """Like `Client.open_stream`, but it commits only while this lease lasts."""
        return self._client.open_stream(
            name, allows_merging=allows_merging, accepts_loss=accepts_loss
        )

    def set_metadata(self, name: str, metadata: Data, *, expected_version: int) -> int:
        """Like `Client.set_metadata`, but only while this lease lasts."""
        return self._client.set_metadata(name, metadata, expected_version=expected_version)

    def add_holds(self, sinces: Mapping[str, int], *, at_least: bool = False) -> dict[str, int]:
        """Holds each collection at its timestamp, and returns where each is held.

        A timestamp below the since raises `CompactedError`, or with `at_least` becomes the since.
        An offset other than 0 must be a `Position`.
        """
        request = control.AddHoldsRequest(
            lease=self._route.lease_handle,
            sinces=sinces,
            at_least=at_least,
            history_versions=_collect_history_versions(sinces),
        )
        try:
            response = self._route.change_holds(request, control.AddHoldsResponse)
        except JovialError as error:
            raise assume_no_effect(error) from None
        versions = dict(response.history_versions)
        return {
            name: Position(since, {name: versions[name]}) if name in versions else since
            for name, since in response.sinces.items()
        }

    def downgrade_holds(self, sinces: Mapping[str, int]) -> None:
        """Raises the holds on these collections. A lower timestamp changes nothing.

        An offset of a source that has replaced another must be a `Position`.
        """
        request = control.DowngradeHoldsRequest(
            lease=self._route.lease_handle,
            sinces=sinces,
            history_versions=_collect_history_versions(sinces),
        )
        self._route.change_holds(request, control.DowngradeHoldsResponse)

    def set_hold_lags(self, lags_ms: Mapping[str, int]) -> None:
        """Makes the holds on these collections trail the frontier of `advance_holds`."""
        request = control.SetHoldLagsRequest(lease=self._route.lease_handle, lags_ms=lags_ms)
        self._route.change_holds(request, control.SetHoldLagsResponse)

    def advance_holds(
        self, frontier: int, *, limits: Mapping[str, int] | None = None
    ) -> dict[str, int]:
        """Raises each hold that has a lag to `frontier` less that lag, and not above its limit.

        A hold on a source also stops at its last readable time. Returns the holds that stayed back.
        """
        request = control.AdvanceHoldsRequest(
            lease=self._route.lease_handle, frontier=frontier, limits=limits
        )
        return dict(self._route.change_holds(request, control.AdvanceHoldsResponse).kept_back)

    def remove_holds(self, *collections: str) -> None:
        """Releases the holds on these collections, if the lease has them."""
        request = control.RemoveHoldsRequest(
            lease=self._route.lease_handle, collections=collections
        )
        self._route.change_holds(request, control.RemoveHoldsResponse)

    def open_writer(self, source: str, *, expected_generation: int | None = None) -> Writer:
        """Opens the write handle of `source`, which fences the previous one.

        Raises `ConflictError` if the previous handle's generation is not `expected_generation`.
        """
        request = control.OpenWriterRequest(
            lease=self._route.lease_handle, source=source, expected_generation=expected_generation
        )
        return Writer(self._route, source, self._route.mutate(request, control.OpenWriterResponse))

    def advance_sources(
        self, writers: Iterable[Writer], new_upper: int
    ) -> dict[Writer, JovialError]:
        """Raises the uppers of this lease's `writers` in one call. Returns those that failed.

        Skips a writer whose append is in progress, or raised `IndeterminateError` and has not been
        repeated. So a timer may pass all writers.
        """
        return advance_writers(self._route, writers, new_upper)


class Leadership(Lease):
    """The lease of a won election. It is fenced before the next epoch begins. Closing resigns."""

    def __init__(self, client: "Client", route: LeaseRoute, role: str, epoch: int) -> None:
        super().__init__(client, route)
        self.role = role
        self.epoch = epoch
