"""The write handle of a source."""

import contextlib
import threading
from collections.abc import Iterable, Iterator, Sequence
from typing import Self

from jovial._connection import Route, Session, assume_no_effect
from jovial._errors import (
    ERRORS_BY_KIND,
    CompactedError,
    ConflictError,
    IndeterminateError,
    InvalidError,
    JovialError,
    OverloadedError,
    UnavailableError,
)
from jovial._types import Data, require_arguments
from jovial._writes import PART_BYTES, WRITE_OVERHEAD_BYTES
from jovial.v1 import control_pb2 as control
from jovial.v1 import session_pb2 as api

SourceUpdate = tuple[Data, Data, int, int] | tuple[Data, Data | None, int]
"""`(key, value, timestamp, diff)`, or `(key, value, timestamp)` to replace the rows of a key by
one with `value`, or by none. One append has only one of the two forms."""

PASSED_APPEND_PREFIX = "an advance has passed the append"

_STATE_LOCK = threading.RLock()
"""Makes the start of an append atomic with the choice of the writers that an advance passes."""


class Writer:
    """The right to append to `source`, until another handle is opened or the lease ends."""

    def __init__(self, route: Route, source: str, response: control.OpenWriterResponse) -> None:
        self.source = source
        self.generation = response.generation
        self.upper = response.upper
        """The upper at the opening, or after this handle's last successful append or advance."""
        self._route = route
        self._source_id = response.source_id
        self._running_append_count = 0
        self._unresolved_uppers: set[int] = set()
        """The expected upper of each append whose outcome a repeat has yet to settle."""
        self._advance_uppers: list[int] = []
        """The new upper of each advance that is in progress, or may still take effect."""

    def __enter__(self) -> Self:
        return self

    def __exit__(self, *exception: object) -> None:
        self.close()

    def close(self) -> None:
        """Frees the handle in its session. Never raises: the end of the lease frees it too."""
        request = control.CloseWriterRequest(
            lease=self._route.lease_handle, source_id=self._source_id, generation=self.generation
        )
        with contextlib.suppress(JovialError):
            self._route.query(request, control.CloseWriterResponse)

    def append(
        self,
        updates: Iterable[SourceUpdate],
        new_upper: int,
        *,
        expected_upper: int | None = None,
        readable_from: int | None = None,
    ) -> None:
        """Adds `updates` and sets the upper, atomically. They are encoded in memory first.

        Raises `ConflictError` unless the upper is `expected_upper`, by default `self.upper`. So
        after `IndeterminateError`, repeating the call either applies it or raises that. Reads from
        that upper to `readable_from` raise `CompactedError`.
        """
        require_arguments(new_upper=new_upper)
        with _STATE_LOCK:
            expected_upper = self.upper if expected_upper is None else expected_upper
            self._running_append_count += 1
        is_unresolved = False
        try:
            self._complete_advances()
            known_upper = self.upper
            try:
                self._send_append(updates, new_upper, expected_upper, readable_from)
            except IndeterminateError:
                if known_upper <= expected_upper:
                    raise
                # The conflict of a repeat would make it look applied.
                message = f"the upper is not the expected one: known_upper={known_upper}"
                raise ConflictError(message) from None
            except CompactedError as error:
                # Only the conflict of a repeat would make the append look applied.
                is_repeat = expected_upper in self._unresolved_uppers
                if is_repeat or not str(error).startswith(PASSED_APPEND_PREFIX):
                    raise
                raise ConflictError(str(error)) from None
            self._record_upper(new_upper)
        except ConflictError:
            with _STATE_LOCK:
                self._unresolved_uppers.discard(expected_upper)
            raise
        except BaseException as error:
            is_unresolved = isinstance(error, IndeterminateError) or not isinstance(
                error, Exception
            )
            raise
        finally:
            with _STATE_LOCK:
                self._running_append_count -= 1
                if is_unresolved and expected_upper >= self.upper:
                    self._unresolved_uppers.add(expected_upper)

    def _record_upper(self, upper: int) -> None:
        """Forgets the appends and advances that can no longer take effect."""
        with _STATE_LOCK:
            self.upper = max(self.upper, upper)
            self._advance_uppers = [it for it in self._advance_uppers if it > self.upper]
            self._unresolved_uppers = {it for it in self._unresolved_uppers if it >= self.upper}

    def _is_idle(self) -> bool:
        return not (self._running_append_count or self._unresolved_uppers)

    def _complete_advances(self) -> None:
        """Repeats the advances that may still take effect, after which their copies have none.

        One that arrived between a lost append and its repeat would make the append look applied.
        """

        def repeat_advance(session: Session, timeout: float) -> None:
            if (new_upper := max(self._advance_uppers, default=0)) <= self.upper:
                return
            (result,) = _send_advance(session, self._route, [self], new_upper, timeout)
            self._record_upper(result.upper)
            if result.error:
                raise ERRORS_BY_KIND[result.error](result.message)
            if result.upper < new_upper:
                raise UnavailableError(
                    f"an advance of {self.source} is in progress: new_upper={new_upper}"
                )

        try:
            self._route.retry(repeat_advance)
        except JovialError as error:
            raise assume_no_effect(error) from None

    def _send_append(
        self,
        updates: Iterable[SourceUpdate],
        new_upper: int,
        expected_upper: int,
        readable_from: int | None,
    ) -> None:
        parts = [
            control.AppendRequest(
                lease=self._route.lease_handle,
                source_id=self._source_id,
                generation=self.generation,
                expected_upper=expected_upper,
                new_upper=new_upper,
                readable_from=readable_from,
                batches=batches,
            )
            for batches in _encode_parts(updates)
        ]
        if len(parts) == 1:
            self._route.mutate(parts[0], control.AppendResponse)
        else:
            self._route.retry(
                lambda session, _: _send_parts(session, parts), (OverloadedError, UnavailableError)
            )


def advance_writers(
    route: Route, writers: Iterable[Writer], new_upper: int
) -> dict[Writer, JovialError]:
    """Implements `Lease.advance_sources`."""
    require_arguments(new_upper=new_upper)
    writers = list(writers)
    for writer in writers:
        if writer._route is not route:
            raise InvalidError(f"the writer belongs to another lease: source={writer.source}")
    with _STATE_LOCK:
        idle_writers = [writer for writer in writers if writer._is_idle()]
        for writer in idle_writers:
            writer._advance_uppers.append(new_upper)
    # The attempts after which the advance may still take effect.
    unresolved_count = 0

    def attempt_advance(session: Session, timeout: float) -> Sequence[control.AdvanceResult]:
        nonlocal unresolved_count
        unresolved_count += 1
        try:
            results = _send_advance(session, route, idle_writers, new_upper, timeout)
        except Exception as error:
            unresolved_count -= not isinstance(error, IndeterminateError)
            raise
        unresolved_count -= 1
        return results

    errors: dict[Writer, JovialError] = {}
    try:
        for writer, result in zip(idle_writers, route.retry_change(attempt_advance), strict=True):
            if result.error:
                errors[writer] = ERRORS_BY_KIND[result.error](result.message)
            writer._record_upper(result.upper)
    finally:
        with _STATE_LOCK:
            for writer in idle_writers:
                is_unresolved = unresolved_count or isinstance(
                    errors.get(writer), IndeterminateError
                )
                if not is_unresolved and new_upper in writer._advance_uppers:
                    writer._advance_uppers.remove(new_upper)
    return errors


def _send_advance(
    session: Session, route: Route, writers: list[Writer], new_upper: int, timeout: float
) -> Sequence[control.AdvanceResult]:
    ids = [control.WriterId(source_id=it._source_id, generation=it.generation) for it in writers]
    request = control.AdvanceSourcesRequest(
        lease=route.lease_handle, writers=ids, new_upper=new_upper
    )
    return session.call(request, control.AdvanceSourcesResponse, timeout).results


def _send_parts(session: Session, parts: list[control.AppendRequest]) -> None:
    requests = (control.AppendStreamRequest(part=it, is_last=it is parts[-1]) for it in parts)
    future = session.start_request_stream("AppendStream", requests, control.AppendResponse)
    try:
        session.wait_for_response(future)
    finally:
        future.cancel()


def _encode_parts(updates: Iterable[SourceUpdate]) -> Iterator[list[control.UpdateBatch]]:
    """Yields the batches of one or more messages of about `PART_BYTES`."""
    runs: list[tuple[int, api.Operation, list[bytes], list[bytes], list[int]]] = []
    byte_count = 0

    def encode_runs() -> list[control.UpdateBatch]:
        return [
            control.UpdateBatch(timestamp=timestamp, op=op, keys=keys, values=values, diffs=diffs)
            for timestamp, op, keys, values, diffs in runs
        ]

    for key, value, timestamp, *diff in updates:
        if byte_count >= PART_BYTES:
            yield encode_runs()
            runs, byte_count = [], 0
        keyed_op = api.OPERATION_DELETE if value is None else api.OPERATION_UPSERT
        op = api.OPERATION_WRITE if diff else keyed_op
        if not runs or runs[-1][0] != timestamp or runs[-1][1] != op:
            require_arguments(timestamp=timestamp)
            runs.append((timestamp, op, [], [], []))
            _, _, keys, values, diffs = runs[-1]
            byte_count += WRITE_OVERHEAD_BYTES
        keys.append(key := key.encode() if isinstance(key, str) else key)
        byte_count += WRITE_OVERHEAD_BYTES + len(key)
        if value is not None:
            values.append(value := value.encode() if isinstance(value, str) else value)
            byte_count += len(value)
        diffs += diff
    yield encode_runs()
