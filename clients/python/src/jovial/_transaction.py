"""Transactions that commit exactly once, through any session, at any size."""

import contextlib
import queue
import uuid
from collections.abc import Callable, Iterator
from types import TracebackType
from typing import Self

from jovial._connection import Route, Session, assume_no_effect
from jovial._errors import (
    CompactedError,
    IndeterminateError,
    InvalidError,
    JovialError,
    OverloadedError,
    UnavailableError,
)
from jovial._writes import Writes
from jovial.v1 import session_pb2 as api

STREAM_POLL_INTERVAL_SECS = 0.1
HEARTBEAT_INTERVAL_SECS = 10.0
"""Well below the 60 s after which a session ends a stream that sends nothing."""
MAX_KEPT_BYTES = 16 << 20
"""A stream is repeated after a transient refusal only within this size. It exceeds what is in
transit when the session stores the first rows, after which the session itself waits."""


class _CommitStream:
    """A `CommitStream` call. `send_part` blocks while the session is behind."""

    def __init__(self, session: Session, count_unsent_bytes: Callable[[], int]) -> None:
        self._session = session
        self._requests: queue.Queue[api.CommitStreamRequest | None] = queue.Queue(maxsize=2)
        self._future = session.start_request_stream(
            "CommitStream", self._generate_requests(count_unsent_bytes), api.CommitResponse
        )

    def _generate_requests(
        self, count_unsent_bytes: Callable[[], int]
    ) -> Iterator[api.CommitStreamRequest]:
        """Yields the parts, and empty messages while the caller is filling one slowly."""
        reported_bytes = 0
        while True:
            try:
                request = self._requests.get(timeout=HEARTBEAT_INTERVAL_SECS)
            except queue.Empty:
                if self._future.done():
                    return
                if reported_bytes != (reported_bytes := count_unsent_bytes()):
                    yield api.CommitStreamRequest()
                continue
            if request is None:
                return
            reported_bytes = 0
            yield request

    def send_part(self, request: api.CommitStreamRequest) -> bool:
        """Returns False if the call has ended."""
        while not self._future.done():
            with contextlib.suppress(queue.Full):
                self._requests.put(request, timeout=STREAM_POLL_INTERVAL_SECS)
                return True
        return False

    def wait_for_response(self) -> api.CommitResponse:
        return self._session.wait_for_response(self._future)

    def close(self) -> None:
        self._future.cancel()
        # Ends gRPC's thread if it waits for a request. If the queue is full, it is not waiting.
        with contextlib.suppress(queue.Full):
            self._requests.put_nowait(None)


class Transaction(Writes):
    """Writes to several tables that commit atomically. For use by one thread.

    As a context manager, it commits when the block ends, and commits nothing if the block raises.
    """

    def __init__(self, route: Route, idempotency_key: str | None, reservation: int = 0):
        if idempotency_key is not None and not idempotency_key:
            raise InvalidError("idempotency_key must be TENANT/KEY or None, not empty")
        self.idempotency_key = idempotency_key
        """`TENANT/KEY`. If none was given, it is generated when the transaction is sent."""
        self.key_created_at = 0
        """A timestamp from before the first use of a given key. Set it before the first write.

        For an hour after some forced recoveries, an unknown key without it is `CompactedError`.
        """
        self.is_duplicate = False
        """Whether another transaction had committed with the key, so this one wrote nothing."""
        self.is_timestamp_inexact = False
        """Whether `timestamp` is only a time at which that other transaction is visible."""
        self._route = route
        # An unanswered commit is aborted by this name, so that the caller's key stays usable.
        self._attempt_id = None if idempotency_key is None else uuid.uuid4().hex
        self._request = api.CommitStreamRequest(
            part=api.CommitRequest(reservation=reservation, lease=route.lease_handle)
        )
        super().__init__(self._request.part)
        self._stream: _CommitStream | None = None
        self._kept_requests: list[api.CommitStreamRequest] = []
        self._streamed_bytes = 0
        self._has_failed_write = False
        self._is_outcome_unknown = False
        self._timestamp: int | None = None

    def __enter__(self) -> Self:
        return self

    def __exit__(
        self,
        exception_type: type[BaseException] | None,
        exception: BaseException | None,
        traceback: TracebackType | None,
    ) -> None:
        if exception is None and self._has_failed_write:
            raise InvalidError("the transaction was aborted by an earlier error in a write")
        if exception is None and not self._is_finished:
            self.commit()
        else:
            self.abort()

    @property
    def timestamp(self) -> int:
        """The commit timestamp."""
        if self._timestamp is None:
            raise InvalidError("the transaction has not committed")
        return self._timestamp

    def abort(self) -> None:
        """Discards the transaction, unless it has committed."""
        self._is_finished = True
        self._kept_requests.clear()
        if self._stream is not None:
            self._stream.close()

    def commit(self) -> int:
        """Returns the commit timestamp.

        Every error but `IndeterminateError` means that this transaction did not commit and never
        will. After that one, repeat it with the same `idempotency_key`, or pass that to
        `Client.get_outcome`. No error makes a key that the caller gave unusable.
        A second call repeats a timestamp or an `IndeterminateError`, and sends nothing.
        """
        if self._timestamp is not None:
            return self._timestamp
        if self._is_outcome_unknown:
            raise IndeterminateError(self._describe_unknown_outcome("an earlier commit failed"))
        self._check_not_finished()
        try:
            self._complete_part()
            response = self._send_commit()
        finally:
            self.abort()
        # After a lost response, a repeat finds the transaction's own commit.
        is_own = self._attempt_id in (None, response.attempt_id)
        self.is_duplicate = response.is_duplicate and not is_own
        self._timestamp, self.is_timestamp_inexact = (
            response.timestamp,
            response.is_timestamp_inexact,
        )
        return response.timestamp

    def _send_commit(self) -> api.CommitResponse:
        """An exception that interrupts the wait, as from a signal handler, leaves it unsettled."""
        self._is_outcome_unknown = True
        try:
            return self._commit_at_once() if self._stream is None else self._commit_stream()
        except JovialError as error:
            self._is_outcome_unknown = isinstance(error, IndeterminateError)
            raise
        except Exception as error:
            raise IndeterminateError(self._describe_unknown_outcome(repr(error))) from error
        except BaseException as error:
            error.add_note(self._describe_unknown_outcome("the commit was interrupted"))
            raise

    def _describe_unknown_outcome(self, cause: object) -> str:
        return f"the outcome is unknown: idempotency_key={self.idempotency_key}: {cause}"

    def _complete_part(self) -> None:
        """Moves the buffered rows into `_part`. The first part also gets the idempotency key."""
        if self._stream is None:
            if self.idempotency_key is None and self._runs:
                tenant = self._runs[0][0].partition("/")[0]
                self.idempotency_key = f"{tenant}/{uuid.uuid4().hex}"
            if self.idempotency_key is not None:
                self._part.idempotency_key = self.idempotency_key
                self._part.key_created_at = self.key_created_at
            if self._attempt_id is not None:
                self._part.attempt_id = self._attempt_id
        self._flush_columns()

    def _date_generated_key(self) -> bool:
        """Sets `key_created_at` of a generated key, which must have had no effect so far."""
        if self._attempt_id is not None or not self.idempotency_key or self._part.key_created_at:
            return False
        _, response = self._route.query(api.CommitRequest(), api.CommitResponse)
        self._part.key_created_at = response.timestamp
        return True

    def _send_part(self) -> None:
        try:
            self._complete_part()
            if self._stream is None:
                # A large stream cannot be repeated with the date, as in `_commit_at_once`.
                self._date_generated_key()
                self._open_stream(self._route.find_live_session())
            self._stream_request()
        except BaseException as error:
            self.abort()
            self._has_failed_write = True
            if isinstance(error, JovialError):
                raise assume_no_effect(error) from None
            raise
        self._streamed_bytes += self._request.ByteSize()
        self._kept_requests.append(self._request)
        if self._streamed_bytes > MAX_KEPT_BYTES:
            self._kept_requests.clear()
        self._request = api.CommitStreamRequest()
        self._part, self._part_bytes = self._request.part, 0

    def _open_stream(self, session: Session) -> None:
        self._stream = _CommitStream(session, lambda: self._part_bytes)

    def _stream_request(self) -> api.CommitResponse | None:
        """Sends `_request`, and returns the response if the call has ended.

        After a transient refusal, it repeats the kept requests in a new call, until the timeout.
        """
        refusals: list[JovialError] = []

        def send_requests(*requests: api.CommitStreamRequest) -> api.CommitResponse | None:
            assert self._stream is not None
            if all(map(self._stream.send_part, requests)) and not self._request.is_last:
                return None
            # An early end is an error, unless the key is a duplicate.
            return self._stream.wait_for_response()

        def repeat_stream(session: Session, _: float) -> api.CommitResponse | None:
            if refusals:
                # `retry` then waits as the first refusal asks.
                raise refusals.pop()
            assert self._stream is not None
            self._stream.close()
            self._open_stream(session)
            return send_requests(*self._kept_requests, self._request)

        try:
            return send_requests(self._request)
        except (OverloadedError, UnavailableError) as error:
            if self._streamed_bytes > MAX_KEPT_BYTES:
                raise
            refusals.append(error)
        return self._route.retry(repeat_stream, (OverloadedError, UnavailableError))

    def _commit_at_once(self) -> api.CommitResponse:
        may_have_committed = False

        def attempt_commit(session: Session, timeout: float) -> api.CommitResponse:
            nonlocal may_have_committed
            try:
                return session.call(self._part, api.CommitResponse, timeout)
            except IndeterminateError:
                may_have_committed = True
                raise

        try:
            return self._route.retry(attempt_commit)
        except JovialError as error:
            if may_have_committed:
                return self._resolve_outcome(error)
            if isinstance(error, CompactedError) and self._date_generated_key():
                return self._commit_at_once()
            raise

    def _commit_stream(self) -> api.CommitResponse:
        self._route.check_lease()
        self._request.is_last = True
        try:
            response = self._stream_request()
        except IndeterminateError as error:
            return self._resolve_outcome(error)
        assert response is not None
        return response

    def _resolve_outcome(self, cause: JovialError) -> api.CommitResponse:
        """Makes the outcome final after an unanswered attempt. Raises `cause` if it failed."""
        try:
            key = self.idempotency_key
            outcome = None if key is None else self._route.get_outcome(key, self._attempt_id)
        except JovialError as error:
            raise IndeterminateError(self._describe_unknown_outcome(cause)) from error
        if outcome is None or not outcome.is_committed:
            raise assume_no_effect(cause) from None
        return api.CommitResponse(
            timestamp=outcome.timestamp,
            is_duplicate=True,
            attempt_id=outcome.attempt_id,
            is_timestamp_inexact=outcome.is_timestamp_inexact,
        )
