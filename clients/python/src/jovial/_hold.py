"""Holds that are renewed in the background."""

import contextlib
import threading
import time
import weakref
from collections.abc import Callable, Iterable, Iterator
from typing import Self

from jovial._connection import TRANSIENT_ERRORS, Connection, Session
from jovial._errors import CompactedError, JovialError, NotFoundError
from jovial._monitor import start_thread
from jovial._types import Position, get_history_versions
from jovial.v1 import session_pb2 as api

Grant = tuple[Session, api.AcquireHoldResponse]
"""The session that has a hold, and its response."""

RENEWALS_PER_TIMEOUT = 4
RETRY_DELAY_SECS = 0.5
HOLD_DELAY_SECS = 0.25
"""A block gets its deferred hold after one to two times this, within the default retention."""


def create_hold_request(names: Iterable[str], timestamp: int | None) -> api.AcquireHoldRequest:
    return api.AcquireHoldRequest(
        collections=names, timestamp=timestamp, history_versions=get_history_versions(timestamp)
    )


class Hold:
    """Keeps `timestamp` readable in some collections, until the block ends or `release`.

    If its session fails, the hold moves to another. If none can be reached for about 20 s, it ends
    early. A read at `timestamp` is then still exact, or raises `CompactedError`. A hold
    that loses its last reference is no longer renewed, and ends within 20 s.
    """

    def __init__(
        self,
        connection: Connection,
        request: api.AcquireHoldRequest,
        is_in_use: Callable[[], bool] = lambda: True,
        session: Session | None = None,
    ) -> None:
        """With `session`, the hold stays on that session."""
        self._is_in_use = is_in_use
        self._connection = connection
        self._session = session
        self._grant = self._acquire_grant(request, connection.timeout)
        # Holds the remaining collections while `_grant` is not renewed and cannot move whole.
        self._partial_grant: Grant | None = None
        self._names = list(request.collections)
        # A session of release 0.4.0 or earlier gives no ids.
        self._ids_by_name = dict(zip(self._names, self._grant[1].collection_ids, strict=False))
        self.timestamp: int = Position(self._grant[1].timestamp, self._grant[1].history_versions)
        self._interval = self._grant[1].timeout_ms / 1000 / RENEWALS_PER_TIMEOUT
        self._is_released = threading.Event()
        start_thread(_renew_until_released, weakref.ref(self), self._is_released, self._interval)

    def __enter__(self) -> Self:
        return self

    def __exit__(self, *exception: object) -> None:
        self.release()

    def release(self) -> None:
        """Never raises: a hold that is not renewed expires by itself."""
        if not self._is_released.is_set():
            self._is_released.set()
            self._release_grants(self._partial_grant, self._grant)

    def _acquire_grant(self, request: api.AcquireHoldRequest, timeout: float) -> Grant:
        return self._connection.query(request, api.AcquireHoldResponse, timeout, self._session)

    def _acquire_again(self, names: list[str]) -> Grant | None:
        """Returns None if one of `names` was dropped or compacted."""
        request = create_hold_request(names, self.timestamp)
        if self._ids_by_name:
            request.collection_ids.extend(self._ids_by_name[name] for name in names)
        try:
            return self._acquire_grant(request, self._interval)
        except (CompactedError, NotFoundError):
            return None

    def _filter_readable(self, names: list[str]) -> list[str]:
        """Returns those of `names` in which `timestamp` can still be held."""
        if grant := self._acquire_again(names):
            self._release_grants(grant)
            return names
        if not (middle := len(names) // 2):
            return []
        return self._filter_readable(names[:middle]) + self._filter_readable(names[middle:])

    def _renew_grant(self, session: Session, response: api.AcquireHoldResponse) -> bool:
        request = api.RenewHoldRequest(hold=response.hold)
        try:
            session.call(request, api.RenewHoldResponse, self._interval)
        except JovialError:
            return False
        return True

    def _release_grants(self, *grants: Grant | None) -> None:
        for session, response in filter(None, grants):
            with contextlib.suppress(JovialError):
                request = api.ReleaseHoldRequest(hold=response.hold)
                session.call(request, api.ReleaseHoldResponse, self._interval)

    def _renew_once(self) -> float | None:
        """Returns the seconds until the next renewal, or None if the client is closed."""
        if self._connection.is_closed:
            return None
        try:
            if self._is_in_use():
                self._renew_or_move()
        except TRANSIENT_ERRORS:
            return RETRY_DELAY_SECS
        except JovialError:
            # The next renewal may succeed.
            pass
        return self._interval

    def _renew_or_move(self) -> None:
        previous = [self._partial_grant, self._grant]
        if any(self._renew_grant(*grant) for grant in reversed(previous) if grant):
            return
        if grant := self._acquire_again(self._names):
            self._partial_grant, self._grant = None, grant
        elif names := self._filter_readable(self._names):
            # If its session recovers, `_grant` still keeps a dropped collection readable.
            self._partial_grant = self._acquire_again(names)
        current = [self._partial_grant, self._grant]
        if self._is_released.is_set():
            self._release_grants(*current)
        self._release_grants(*(grant for grant in previous if grant not in current))


def _renew_until_released(
    reference: weakref.ref[Hold], is_released: threading.Event, delay: float | None
) -> None:
    while delay is not None and not is_released.wait(delay) and (hold := reference()):
        delay = hold._renew_once()
        del hold


class DeferredHolds:
    """Acquires holds for blocks that run long. A short block costs no request and no thread."""

    def __init__(self) -> None:
        # The garbage collector may end a generator's block on a thread that has the lock, or on
        # one that `start_thread` waits for. So no thread is started under the lock.
        self._lock = threading.RLock()
        # The start time and the function of each block that has no hold yet, by its end event.
        self._pending: dict[threading.Event, tuple[float, Callable[[], Hold]]] = {}
        self._is_polling = False

    @contextlib.contextmanager
    def defer_hold(self, acquire_hold: Callable[[], Hold]) -> Iterator[None]:
        """Calls `acquire_hold` if the block runs long, and releases that hold at its end."""
        has_ended = threading.Event()
        with self._lock:
            self._pending[has_ended] = (time.monotonic(), acquire_hold)
            was_polling, self._is_polling = self._is_polling, True
        if not was_polling:
            try:
                start_thread(self._poll_until_idle)
            except RuntimeError:
                self._is_polling = False
        try:
            yield
        finally:
            with self._lock:
                self._pending.pop(has_ended, None)
            has_ended.set()

    def _poll_until_idle(self) -> None:
        while True:
            time.sleep(HOLD_DELAY_SECS)
            due = []
            with self._lock:
                for has_ended, (started_at, acquire_hold) in list(self._pending.items()):
                    if time.monotonic() - started_at >= HOLD_DELAY_SECS:
                        self._pending.pop(has_ended, None)
                        due.append((acquire_hold, has_ended))
                is_polling = self._is_polling = bool(self._pending)
            for acquire_hold, has_ended in due:
                start_thread(_keep_hold, acquire_hold, has_ended)
            if not is_polling:
                return


def _keep_hold(acquire_hold: Callable[[], Hold], has_ended: threading.Event) -> None:
    # Without the hold, the block's calls are still exact or refused.
    with contextlib.suppress(JovialError), acquire_hold():
        has_ended.wait()
