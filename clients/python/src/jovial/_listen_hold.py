"""The hold that lets a slow listen resume.

The channel's buffers hide a slow caller's progress, so its session may end the listen while the
caller still works through them. It then resumes from the last timestamp that the session sent.
"""

import contextlib
import time

from jovial._connection import Connection
from jovial._errors import CompactedError, JovialError
from jovial._hold import Hold, create_hold_request
from jovial._types import Position
from jovial.v1 import session_pb2 as api

CHECK_INTERVAL_SECS = 2
"""A caller is slow if it took over half of such an interval."""
IDLE_TIMEOUT_SECS = 5
"""The hold is not renewed while the caller has taken no batch for this long."""


class ListenHold:
    def __init__(self, connection: Connection, names: set[str]) -> None:
        self._connection = connection
        self._names = names
        self._hold: Hold | None = None
        self._checked_at = self._advanced_at = time.monotonic()
        self._busy_secs = 0.0

    def record_batch(self, upper: int, yielded_at: float) -> None:
        """Records that the caller has finished with the batch that ends at `upper`."""
        now = self._advanced_at = time.monotonic()
        self._busy_secs += now - yielded_at
        if (elapsed_secs := now - self._checked_at) < CHECK_INTERVAL_SECS:
            return
        if self._busy_secs > elapsed_secs / 2:
            # Without the hold, the listen is still exact or refused.
            with contextlib.suppress(JovialError):
                self._advance_hold(max(upper - 1, 0))
        else:
            self.close()
        self._checked_at, self._busy_secs = time.monotonic(), 0.0

    def close(self) -> None:
        hold, self._hold = self._hold, None
        if hold is not None:
            hold.release()

    def _advance_hold(self, timestamp: int) -> None:
        if self._hold is not None and timestamp <= self._hold.timestamp:
            return
        try:
            hold = self._acquire_hold(timestamp)
        except CompactedError:
            # The session keeps each since at or below the last timestamp that it has sent. An
            # offset needs a history version, and the listen itself checks its own.
            states = {name: self._describe_collection(name) for name in self._names}
            since = max(state.since for state in states.values())
            versions = {name: state.history_version for name, state in states.items()}
            hold = self._acquire_hold(Position(max(timestamp, since), versions))
        self.close()
        self._hold = hold

    def _acquire_hold(self, timestamp: int) -> Hold:
        request = create_hold_request(self._names, timestamp)
        return Hold(self._connection, request, self._is_advancing)

    def _is_advancing(self) -> bool:
        return time.monotonic() - self._advanced_at <= IDLE_TIMEOUT_SECS

    def _describe_collection(self, name: str) -> api.DescribeCollectionResponse:
        request = api.DescribeCollectionRequest(name=name)
        return self._connection.query(request, api.DescribeCollectionResponse)[1]
