"""Holds that are renewed in the background."""

import contextlib
import threading
import time
from collections.abc import Callable, Iterator
from typing import Self

from jovial._connection import Session
from jovial._errors import JovialError
from jovial.v1 import session_pb2 as api

RENEWALS_PER_TIMEOUT = 4
HOLD_DELAY_SECS = 0.25
"""A block gets its deferred hold after one to two times this, within the default retention."""


class Hold:
    """Keeps `timestamp` readable in some collections, until the block ends or `release`.

    The hold ends early if its session dies. A read at `timestamp` is then still exact, or raises
    `CompactedError`.
    """

    def __init__(self, session: Session, response: api.AcquireHoldResponse) -> None:
        self.timestamp = response.timestamp
        self._session = session
        self._id = response.hold
        self._interval = response.timeout_ms / 1000 / RENEWALS_PER_TIMEOUT
        self._is_released = threading.Event()
        _start_thread(self._renew_until_released)

    def __enter__(self) -> Self:
        return self

    def __exit__(self, *exception: object) -> None:
        self.release()

    def release(self) -> None:
        """Never raises: a hold that is not renewed expires by itself."""
        if not self._is_released.is_set():
            self._is_released.set()
            self._notify_session(api.ReleaseHoldRequest(hold=self._id), api.ReleaseHoldResponse)

    def _renew_until_released(self) -> None:
        while not self._is_released.wait(self._interval):
            self._notify_session(api.RenewHoldRequest(hold=self._id), api.RenewHoldResponse)

    def _notify_session(
        self,
        request: api.RenewHoldRequest | api.ReleaseHoldRequest,
        response_type: type[api.RenewHoldResponse] | type[api.ReleaseHoldResponse],
    ) -> None:
        # gRPC raises ValueError once the client is closed.
        with contextlib.suppress(JovialError, ValueError):
            self._session.call(request, response_type, self._interval)


class DeferredHolds:
    """Acquires holds for blocks that run long. A short block costs no request and no thread."""

    def __init__(self) -> None:
        self._lock = threading.Lock()
        # The start time and the function of each block that has no hold yet, by its end event.
        self._pending: dict[threading.Event, tuple[float, Callable[[], Hold]]] = {}
        self._is_polling = False

    @contextlib.contextmanager
    def defer_hold(self, acquire_hold: Callable[[], Hold]) -> Iterator[None]:
        """Calls `acquire_hold` if the block runs long, and releases that hold at its end."""
        has_ended = threading.Event()
        with self._lock:
            self._pending[has_ended] = (time.monotonic(), acquire_hold)
            if not self._is_polling:
                _start_thread(self._poll_until_idle)
                self._is_polling = True
        try:
            yield
        finally:
            with self._lock:
                self._pending.pop(has_ended, None)
            has_ended.set()

    def _poll_until_idle(self) -> None:
        while True:
            time.sleep(HOLD_DELAY_SECS)
            with self._lock:
                for has_ended, (started_at, acquire_hold) in list(self._pending.items()):
                    if time.monotonic() - started_at >= HOLD_DELAY_SECS:
                        del self._pending[has_ended]
                        _start_thread(_keep_hold, acquire_hold, has_ended)
                if not self._pending:
                    self._is_polling = False
                    return


def _start_thread(target: Callable[..., None], *arguments: object) -> None:
    threading.Thread(target=target, args=arguments, name="jovial-hold", daemon=True).start()


def _keep_hold(acquire_hold: Callable[[], Hold], has_ended: threading.Event) -> None:
    # Without the hold, the block's calls are still exact or refused.
    with contextlib.suppress(JovialError, ValueError), acquire_hold():
        has_ended.wait()
