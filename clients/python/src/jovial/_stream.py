"""Ordered streams: transactions that are submitted without waiting, and commit in order."""

import functools
import threading
import weakref
from collections.abc import Iterator
from typing import NamedTuple, Self

import grpc

from jovial._connection import TRANSIENT_ERRORS, Route, Session, assume_no_effect
from jovial._errors import (
    ConflictError,
    IndeterminateError,
    InvalidError,
    JovialError,
    UnavailableError,
)
from jovial._monitor import start_thread
from jovial._transaction import HEARTBEAT_INTERVAL_SECS
from jovial._types import Data, encode_data
from jovial._writes import PART_BYTES, WRITE_OVERHEAD_BYTES, Writes
from jovial.v1 import session_pb2 as api

MAX_MESSAGE_PARTS = 1024
MAX_ENTRY_COUNT = 16
"""A batch is cheaper for each further row, but costs more than a few single entries."""


class StreamPosition(NamedTuple):
    """What had committed when a stream was opened, which is where its writer resumes."""

    transaction_count: int
    token: bytes


class _OrderedCall:
    """One `CommitOrdered` call. gRPC's thread sends its queue, and another receives."""

    def __init__(self, session: Session, options: api.StreamOptions) -> None:
        self.committed_count = self._submitted_count = 0
        self.last_timestamp: int | None = None
        self.is_input_ended = False
        self._session = session
        self._condition = threading.Condition()
        self._queued: list[api.CommitRequest] = []
        self._queued_bytes = 0
        self._error: JovialError | None = None
        self._call = session.start_ordered_stream(self._generate_requests(options))
        try:
            position = next(self._call.rpc).position
            self.position = StreamPosition(position.transaction_count, position.token)
            start_thread(self._receive_responses)
        except BaseException as error:
            self.cancel()
            if isinstance(error, grpc.RpcError):
                raise session.handle_failure(error) from None
            raise

    def submit_part(self, part: api.CommitRequest, byte_count: int) -> None:
        """Blocks while a message is full."""
        with self._condition:
            while not (self._error or self.is_input_ended or self._has_room(byte_count)):
                self._condition.wait()
            if self.is_input_ended:
                raise InvalidError("the stream is closed")
            if self._error is not None:
                raise self._error
            self._queued.append(part)
            self._queued_bytes += byte_count
            self._submitted_count += not part.is_continued
            if len(self._queued) == 1:
                self._condition.notify_all()

    def flush(self) -> None:
        with self._condition:
            while self.committed_count < self._submitted_count:
                if self._error is not None:
                    raise self._error
                self._condition.wait()

    def end_input(self) -> None:
        with self._condition:
            self.is_input_ended = True
            self._condition.notify_all()

    def cancel(self) -> None:
        self.end_input()
        self._call.cancel()

    def _has_room(self, byte_count: int) -> bool:
        return not self._queued or (
            len(self._queued) < MAX_MESSAGE_PARTS and self._queued_bytes + byte_count <= PART_BYTES
        )

    def _generate_requests(self, options: api.StreamOptions) -> Iterator[api.CommitOrderedRequest]:
        yield api.CommitOrderedRequest(options=options)
        while True:
            with self._condition:
                self._condition.wait_for(
                    lambda: self._queued or self.is_input_ended or self._error,
                    HEARTBEAT_INTERVAL_SECS,
                )
                if self._error or (self.is_input_ended and not self._queued):
                    return
                parts, self._queued, self._queued_bytes = self._queued, [], 0
                self._condition.notify_all()
            yield api.CommitOrderedRequest(transactions=parts)

    def _receive_responses(self) -> None:
        error: JovialError = IndeterminateError("the session ended the stream")
        try:
            for response in self._call.rpc:
                with self._condition:
                    self.committed_count += len(response.timestamps)
                    self.last_timestamp = response.timestamps[-1]
                    self._condition.notify_all()
        except grpc.RpcError as failure:
            error = self._session.handle_failure(failure)
        finally:
            with self._condition:
                self._error = error
                self._condition.notify_all()


def _open_call(options: api.StreamOptions, session: Session, timeout: float) -> _OrderedCall:
    """Names the opening that it fences, so that it cannot fence a later one if it is delayed."""
    if not options.HasField("name"):
        return _OrderedCall(session, options)
    attempt = api.StreamOptions(expected_epoch=0)
    attempt.MergeFrom(options)
    try:
        request = api.DescribeCollectionRequest(name=options.name)
        description = session.call(request, api.DescribeCollectionResponse, timeout)
        attempt.expected_epoch = description.metadata_version
    except TRANSIENT_ERRORS as error:
        raise assume_no_effect(error) from None
    except JovialError:
        # The opening creates the table, or reports why it cannot.
        pass
    try:
        return _OrderedCall(session, attempt)
    except ConflictError as error:
        raise UnavailableError(f"other writers keep opening the stream: {error}") from None


class StreamTransaction(Writes):
    """Is submitted when its block ends without an error.

    Past 1 MiB it is sent as it is written, and an error in its block then closes the stream.
    """

    def __init__(self, stream: "OrderedStream", token: Data | None) -> None:
        super().__init__(api.CommitRequest(token=None if token is None else encode_data(token)))
        self._stream = stream
        self._entry_count = 0
        if token is not None:
            self._part_bytes = len(self._part.token)

    def write(self, table: str, key: Data, value: Data, diff: int = 1) -> None:
        if not self._add_entry(table, api.OPERATION_WRITE, key, value, diff):
            super().write(table, key, value, diff)

    def upsert(self, table: str, key: Data, value: Data) -> None:
        if not self._add_entry(table, api.OPERATION_UPSERT, key, value, None):
            super().upsert(table, key, value)

    def _add_entry(
        self, table: str, operation: api.Operation, key: Data, value: Data, diff: int | None
    ) -> bool:
        """Adds one of the first changes to `writes`, which apply before the batches."""
        if self._runs or self._is_finished or self._entry_count == MAX_ENTRY_COUNT:
            return False
        if isinstance(key, str):
            key = key.encode()
        if isinstance(value, str):
            value = value.encode()
        byte_count = self._part_bytes + WRITE_OVERHEAD_BYTES + len(table) + len(key) + len(value)
        if byte_count >= PART_BYTES or (diff is None and operation == api.OPERATION_WRITE):
            return False
        self._part.writes.add(table=table, key=key, value=value, diff=diff, op=operation)
        self._entry_count, self._part_bytes = self._entry_count + 1, byte_count
        return True

    def __enter__(self) -> Self:
        return self

    def __exit__(self, _: object, exception: BaseException | None, __: object) -> None:
        try:
            if exception is None:
                self._check_not_finished()
                self._submit_part()
        finally:
            self._is_finished = True
            if self._stream._partial_transaction is self:
                self._stream._call.end_input()

    def _submit_part(self) -> None:
        stream = self._stream
        if stream._partial_transaction not in (None, self):
            raise InvalidError("a larger transaction of the stream has not ended")
        stream._route.check_lease()
        self._flush_columns()
        stream._call.submit_part(self._part, self._part_bytes)
        stream._partial_transaction = self if self._part.is_continued else None

    def _send_part(self) -> None:
        self._part.is_continued, self._is_finished = True, True
        self._submit_part()
        self._part, self._part_bytes, self._is_finished = api.CommitRequest(), 0, False


class OrderedStream:
    """Commits transactions in order, exactly once, each at its own timestamp. For one thread.

    The first failure ends the stream, and nothing commits after it. It is raised by a later
    transaction, `flush` or `close`. After `IndeterminateError`, as when the session fails, some
    prefix of the unanswered transactions commits. Opening a named stream again tells which.
    """

    def __init__(self, route: Route, options: api.StreamOptions) -> None:
        self._route = route
        self._call = route.retry_change(functools.partial(_open_call, options))
        self._partial_transaction: StreamTransaction | None = None
        self.position = self._call.position
        # A finalizer must take no lock. The call notices this at its next heartbeat.
        weakref.finalize(self, setattr, self._call, "is_input_ended", True)

    def __enter__(self) -> Self:
        return self

    def __exit__(self, _: object, exception: BaseException | None, __: object) -> None:
        try:
            self.close()
        except JovialError:
            if exception is None:
                raise

    @property
    def committed_count(self) -> int:
        """How many of the submitted transactions are known to have committed."""
        return self._call.committed_count

    @property
    def last_timestamp(self) -> int | None:
        """The commit timestamp of the last of those."""
        return self._call.last_timestamp

    def transaction(self, token: Data | None = None) -> StreamTransaction:
        """Begins a transaction. `token` becomes that of a named stream's position with it."""
        return StreamTransaction(self, token)

    def flush(self) -> int | None:
        """Waits until every submitted transaction has committed. Returns the last timestamp."""
        self._call.flush()
        return self.last_timestamp

    def close(self) -> None:
        """Like `flush`, and then ends the stream."""
        try:
            self._call.flush()
        finally:
            self._call.cancel()
