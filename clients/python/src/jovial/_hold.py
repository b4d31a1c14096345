"""Holds that are renewed in the background."""

import contextlib
import threading
from typing import Self

from jovial._connection import Session
from jovial._errors import JovialError
from jovial.v1 import session_pb2 as api

RENEWALS_PER_TIMEOUT = 4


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
        threading.Thread(target=self._renew_until_released, name="jovial-hold", daemon=True).start()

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
