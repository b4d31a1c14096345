"""Channels to sessions, failover between them, and the translation of gRPC errors."""

import abc
import contextlib
import itertools
import math
import queue
import random
import sys
import threading
import time
from collections.abc import Callable, Generator, Iterator, Sequence
from dataclasses import dataclass, field
from pathlib import Path
from typing import Any, TypeVar

import grpc
from google.protobuf.empty_pb2 import Empty
from google.protobuf.message import Message
from google.protobuf.wrappers_pb2 import Int32Value

from jovial._credential import Chain, Credential, CredentialDirectory, Trust, is_current
from jovial._errors import (
    ERRORS_BY_KIND,
    IndeterminateError,
    InvalidError,
    JovialError,
    OverloadedError,
    UnavailableError,
)
from jovial._monitor import Call, CallMonitor, start_thread
from jovial._trace import METADATA
from jovial.v1 import control_pb2 as control
from jovial.v1 import session_pb2 as api

T = TypeVar("T")
Response = TypeVar("Response", bound=Message)
ExpiringRequest = (
    api.CreateCollectionsRequest
    | api.CreateSavepointRequest
    | api.CreateViewRequest
    | api.DropSavepointRequest
)

TRANSIENT_ERRORS = (IndeterminateError, OverloadedError, UnavailableError)
MIN_RETRY_DELAY_SECS = 0.005
MAX_RETRY_DELAY_SECS = 0.5
MAX_RETRY_SLEEP_SECS = 5
"""Limits the sleep for a `retry_after`, since a change of the quota may end an overload earlier."""
PROBE_DELAY_SECS = 1
"""A call that waits this long starts a health check of its session, which has as long again."""
MAX_CONNECT_TIMEOUT_SECS = 5
MAX_TIMEOUT_SECS = 10**9
"""A call hangs if its deadline overflows the 64 bits of nanoseconds in which gRPC keeps it."""

PATHS_BY_CALL = {
    method.name: f"/{service.full_name}/{method.name}"
    for module in (api, control)
    for service in module.DESCRIPTOR.services_by_name.values()
    for method in service.methods
}
STUB_KINDS_BY_PATH = {
    PATHS_BY_CALL["CommitStream"]: "stream_unary",
    PATHS_BY_CALL["CommitOrdered"]: "stream_stream",
    PATHS_BY_CALL["AppendStream"]: "stream_unary",
}
# Its request is encoded as `Empty` is, and its response as `Int32Value`.
HEALTH_PATH = "/grpc.health.v1.Health/Check"
HEALTH_SERVING = 1
CONNECT_FAILURE_PREFIX = "failed to connect to all addresses"
LISTEN_STARTED_HEADER = "jovial-listen-started"

CHANNEL_OPTIONS = [
    # Detects a frozen session, also during a call that has no deadline.
    ("grpc.keepalive_time_ms", 5000),
    ("grpc.keepalive_timeout_ms", 5000),
    ("grpc.http2.ping_timeout_ms", 5000),
    ("grpc.http2.max_pings_without_data", 0),
    # Despite its name, this is the timeout of an attempt to connect.
    ("grpc.min_reconnect_backoff_ms", MAX_CONNECT_TIMEOUT_SECS * 1000),
    ("grpc.initial_reconnect_backoff_ms", 100),
    ("grpc.max_reconnect_backoff_ms", 1000),
    # Receives a response stream on the calling thread, instead of starting one for each read.
    ("SingleThreadedUnaryStream", 1),
    # A listing of the whole catalog is one message.
    ("grpc.max_receive_message_length", 256 << 20),
]


def _is_connect_failure(error: grpc.RpcError) -> bool:
    """Returns whether the channel failed the call for lack of a connection, so no session got it.

    gRPC repeats a call on a new connection only if it knows that the server has not processed it.
    """
    is_unavailable = error.code() == grpc.StatusCode.UNAVAILABLE
    return is_unavailable and (error.details() or "").startswith(CONNECT_FAILURE_PREFIX)


def translate_error(error: grpc.RpcError) -> JovialError:
    """A failure without the session's trailer says nothing about the outcome of a sent call."""
    trailers: dict[str, Any] = dict(error.trailing_metadata() or ())  # type: ignore[arg-type]
    message = error.details() or ""
    if error_type := ERRORS_BY_KIND.get(trailers.get("jovial-error-kind", "")):
        retry_after_ms = trailers.get("jovial-retry-after-ms")
        return error_type(message, None if retry_after_ms is None else int(retry_after_ms) / 1000)
    if error.code() in (grpc.StatusCode.OUT_OF_RANGE, grpc.StatusCode.UNIMPLEMENTED):
        return InvalidError(message)
    if _is_connect_failure(error):
        return UnavailableError(f"no connection to the session: {message}")
    return IndeterminateError(f"no answer from the session: {error.code().name}: {message}")


@dataclass(eq=False)
class _Channel:
    transport: grpc.Channel
    credential: Credential | None
    chains: frozenset[Chain]
    """The only certificates that it trusts. Empty if it trusts all those of the authorities."""
    methods: dict[str, Any] = field(default_factory=dict)

    def may_be_revoked(self, trust: Trust) -> bool:
        return not self.chains or any(map(trust.is_revoked, self.chains))


class Session:
    """The channel to one session. Tells `connection` of each call and each transient failure."""

    def __init__(self, address: str, connection: "Connection") -> None:
        self._address = address
        self._connection = connection
        # A signal handler may close the client.
        self._lock = threading.RLock()
        # New calls use the last. The others stay open for the calls in progress on them.
        self._channels: list[_Channel] = []
        self._calls: set[Call] = set()
        # One entry for each call that is being started, and is not in `_calls` yet.
        self._starting_channels: list[_Channel] = []
        # Whether the session may have a certificate that the channel does not trust.
        self._has_lost_connection = False

    def list_calls(self) -> list[Call]:
        return [call for call in list(self._calls) if call.rpc.is_active()]

    def close_unused_channels(self) -> None:
        self._calls.difference_update([c for c in list(self._calls) if not c.rpc.is_active()])
        with self._lock:
            used: set[object] = set(list(self._starting_channels))
            used.update(call.channel for call in list(self._calls))
            self._close_channels([entry for entry in self._channels[:-1] if entry not in used])

    def close(self) -> None:
        with self._lock:
            self._close_channels(self._channels)

    def _close_channels(self, channels: Sequence[_Channel]) -> None:
        self._channels = [channel for channel in self._channels if channel not in channels]
        for call in list(self._calls):
            if call.channel in channels:
                call.cancel()
        for channel in channels:
            channel.transport.close()

    def apply_credential(self) -> None:
        """Opens a channel with the current files, and closes those that they no longer trust."""
        if (directory := self._connection.credential_directory) is None:
            return
        credential, channels = directory.get_credential(), self._channels
        trust, current = credential.trust, channels[-1].credential if channels else None
        has_list = trust.revocations is not None
        if credential == current and not (has_list and self._has_lost_connection):
            return
        has_new_trust = current is not None and current.trust != trust
        chains: frozenset[Chain] = frozenset()
        if has_list or has_new_trust:
            try:
                chains = frozenset(
                    [trust.fetch_chain(self._address, self._connection.connect_timeout)]
                )
            except UnavailableError:
                if has_new_trust:
                    self.close()
                raise
        with self._lock:
            self._has_lost_connection = False
            if not has_list:
                chains = frozenset()
            elif has_new_trust:
                self._close_channels([c for c in self._channels if c.may_be_revoked(trust)])
            last = self._channels[-1] if self._channels else None
            if last is not None and last.credential is not None and last.credential.trust == trust:
                if last.credential == credential and chains <= last.chains:
                    return
                # Several sessions may share the address.
                chains |= {chain for chain in last.chains if is_current(chain[0])}
            self._open_channel(credential, chains)

    def _open_channel(self, credential: Credential | None, chains: frozenset[Chain]) -> None:
        self._connection.check_open()
        if credential is None:
            transport = grpc.insecure_channel(self._address, CHANNEL_OPTIONS)
        else:
            credentials = credential.create_channel_credentials(chains)
            transport = grpc.secure_channel(self._address, credentials, CHANNEL_OPTIONS)
        self._channels = [*self._channels, _Channel(transport, credential, chains)]

    def _start_call(
        self, path: str, response_type: type[Message], start: Callable[[Any], Any]
    ) -> Call:
        """Calls `start` with the stub of `path`. Raises only if nothing was sent."""
        self._connection.check_open()
        try:
            self.apply_credential()
            with self._lock:
                if not self._channels:
                    if self._connection.credential_directory is not None:
                        raise UnavailableError(f"the channel to {self._address} was closed")
                    self._open_channel(None, frozenset())
                channel = self._channels[-1]
                if path not in channel.methods:
                    # A response stream of one message is a unary call that can be cancelled.
                    stub_kind = STUB_KINDS_BY_PATH.get(path, "unary_stream")
                    create_stub = getattr(channel.transport, stub_kind)
                    channel.methods[path] = create_stub(path, _serialize, response_type.FromString)
                self._starting_channels.append(channel)
            # gRPC takes locks under which a finalizer may start a call, and so wait for `_lock`.
            try:
                call = Call(start(channel.methods[path]), channel)
                self._calls.add(call)
            except ValueError:
                if channel in self._channels:
                    raise
                self._connection.check_open()
                raise UnavailableError(f"the channel to {self._address} was closed") from None
            finally:
                self._starting_channels.remove(channel)
            if channel not in self._channels:
                call.cancel()
        except UnavailableError:
            self._connection.leave_session(self)
            raise
        self._connection.monitor.ensure_running()
        return call

    def handle_failure(self, failure: grpc.RpcError) -> JovialError:
        """Returns the error of a failed call, and has the next call try another session."""
        error = translate_error(failure)
        if _is_connect_failure(failure) or (
            failure.code() == grpc.StatusCode.UNAVAILABLE and isinstance(error, IndeterminateError)
        ):
            self._has_lost_connection = True
        if isinstance(error, TRANSIENT_ERRORS):
            self._connection.leave_session(self)
        return error

    def _receive_responses(
        self,
        path: str,
        request: Message,
        response_type: type[Response],
        timeout: float | None,
        repeatable_count: float,
    ) -> Generator[Response, None, None]:
        """Another session may take over while fewer than `repeatable_count` have been received."""
        call = self._start_call(
            path, response_type, lambda method: method(request, timeout, METADATA.get())
        )
        try:
            for response_count in itertools.count():
                if response_count < repeatable_count:
                    call.repeatable_since = time.monotonic()
                response = next(call.rpc, None)
                call.repeatable_since = None
                if response is None:
                    break
                yield response
            call.free_response_stream()
        except GeneratorExit:
            call.free_response_stream()
            raise
        except grpc.RpcError as failure:
            call.free_response_stream()
            error = self.handle_failure(failure)
            if isinstance(request, api.ListenRequest) and _has_listen_started(call):
                # An idle listen has no response. This one ends the retries of its start, so that
                # the timeout to resume it counts from the failure.
                yield response_type()
            raise error from None
        finally:
            call.cancel()
            self._calls.discard(call)

    def call(
        self,
        request: Message,
        response_type: type[Response],
        timeout: float | None,
        *,
        is_repeatable: bool = True,
    ) -> Response:
        repeatable_count = math.inf if is_repeatable else 0
        (response,) = self._receive_responses(
            _get_path(request), request, response_type, timeout, repeatable_count
        )
        return response

    def stream(
        self, request: Message, response_type: type[Response], *, is_resumable: bool = True
    ) -> Generator[Response, None, None]:
        """Yields the responses of a call that writes nothing. Closing it cancels the call."""
        repeatable_count = math.inf if is_resumable else 1
        try:
            yield from self._receive_responses(
                _get_path(request), request, response_type, None, repeatable_count
            )
        except IndeterminateError as error:
            raise assume_no_effect(error) from None

    def start_request_stream(
        self, call_name: str, requests: Iterator[Message], response_type: type[Response]
    ) -> "grpc.Future[Response]":
        if sys.is_finalizing():
            raise InvalidError(
                "a streamed transaction needs a thread, which interpreter shutdown prevents"
            )
        call = self._start_call(
            PATHS_BY_CALL[call_name],
            response_type,
            lambda method: method.future(requests, metadata=METADATA.get()),
        )
        future: grpc.Future[Response] = call.rpc
        return future

    def start_ordered_stream(self, requests: Iterator[api.CommitOrderedRequest]) -> Call:
        if sys.is_finalizing():
            raise InvalidError("a stream needs a thread, which interpreter shutdown prevents")
        path = PATHS_BY_CALL["CommitOrdered"]
        return self._start_call(
            path,
            api.CommitOrderedResponse,
            lambda method: method(requests, metadata=METADATA.get()),
        )

    def wait_for_response(self, future: "grpc.Future[Response]") -> Response:
        """Returns the result of `start_request_stream`."""
        try:
            return future.result()
        except grpc.RpcError as error:
            raise self.handle_failure(error) from None
        except grpc.FutureCancelledError:
            raise IndeterminateError("the channel to the session was closed") from None

    def is_serving(self, timeout: float) -> bool:
        """Returns whether the session answers within `timeout`, and has an active lease."""
        try:
            responses = self._receive_responses(HEALTH_PATH, Empty(), Int32Value, timeout, 0)
            return [response.value for response in responses] == [HEALTH_SERVING]
        except JovialError as error:
            return isinstance(error, OverloadedError)


def _has_listen_started(call: Call) -> bool:
    return LISTEN_STARTED_HEADER in dict(call.rpc.initial_metadata() or ())


def _get_path(request: Message) -> str:
    """Returns the path of the call that takes `request`, which is named after it."""
    return PATHS_BY_CALL[type(request).__name__.removesuffix("Request")]


def _serialize(request: Message) -> bytes:
    return request.SerializeToString()


def assume_no_effect(error: JovialError) -> JovialError:
    """Reports an unknown outcome as `UnavailableError`, for a request that changes no data."""
    return UnavailableError(str(error)) if isinstance(error, IndeterminateError) else error


class Route(abc.ABC):
    """Makes calls through the sessions that a subclass selects."""

    timeout: float
    lease_handle: int | None = None
    """The lease under which the calls write."""

    @abc.abstractmethod
    def select_session(self) -> Session:
        """Returns the session for the next attempt."""

    @abc.abstractmethod
    def get_outcome(
        self, idempotency_key: str, attempt_id: str | None = None
    ) -> api.GetOutcomeResponse:
        """Asks any session."""

    def check_lease(self) -> None:  # noqa: B027
        """Raises `FencedError` if the lease has ended, even if its session has not been told."""

    def _record_success(self) -> None:  # noqa: B027
        """Is called after each attempt that succeeds."""

    def retry(
        self,
        attempt: Callable[[Session, float], T],
        retried_errors: tuple[type[JovialError], ...] = TRANSIENT_ERRORS,
        timeout: float | None = None,
    ) -> T:
        """Calls `attempt(session, remaining_secs)` until it succeeds or the timeout passes."""
        deadline = time.monotonic() + (timeout or self.timeout)
        max_delay = MIN_RETRY_DELAY_SECS
        while True:
            try:
                result = attempt(self.select_session(), deadline - time.monotonic())
                self._record_success()
                return result
            except TRANSIENT_ERRORS as error:
                delay = (error.retry_after or 0) + random.uniform(0, max_delay)
                if not isinstance(error, retried_errors) or time.monotonic() + delay >= deadline:
                    raise
            time.sleep(min(delay, MAX_RETRY_SLEEP_SECS))
            max_delay = min(2 * max_delay, MAX_RETRY_DELAY_SECS)

    def query(
        self,
        request: Message,
        response_type: type[Response],
        timeout: float | None = None,
        required_session: Session | None = None,
    ) -> tuple[Session, Response]:
        """Makes a call that is safe to repeat. Also returns the session that answered."""

        def call_session(session: Session, remaining_secs: float) -> tuple[Session, Response]:
            session = required_session or session
            return session, session.call(request, response_type, remaining_secs)

        try:
            return self.retry(call_session, timeout=timeout)
        except JovialError as error:
            raise assume_no_effect(error) from None

    def find_live_session(self) -> Session:
        """Returns a session that has just answered, for a call that cannot be repeated."""
        return self.query(api.ReleaseHoldRequest(), api.ReleaseHoldResponse)[0]

    def mutate(self, request: Message, response_type: type[Response]) -> Response:
        """Makes a call that is repeated only when it certainly had no effect."""
        self.find_live_session()
        return self.retry(
            lambda session, timeout: session.call(
                request, response_type, timeout, is_repeatable=False
            ),
            (OverloadedError, UnavailableError),
        )

    def mutate_within_timeout(
        self, request: ExpiringRequest, response_type: type[Response]
    ) -> Response:
        """Like `mutate`, and an attempt that arrives after its timeout has no effect."""

        def send_change(session: Session, timeout: float) -> Response:
            deadline = time.monotonic() + timeout
            try:
                commit = session.call(api.CommitRequest(), api.CommitResponse, timeout)
            except JovialError as error:
                raise assume_no_effect(error) from None
            request.issued_at = commit.timestamp
            timeout = deadline - time.monotonic()
            return session.call(request, response_type, timeout, is_repeatable=False)

        return self.retry(send_change, (OverloadedError, UnavailableError))

    def repeat_change(self, request: Message, response_type: type[Response]) -> Response:
        """Makes a call whose late copies have no effect, and whose failure may have had one."""
        return self.retry_change(
            lambda session, timeout: session.call(request, response_type, timeout)
        )

    def retry_change(self, attempt: Callable[[Session, float], T]) -> T:
        """Like `retry`, but a timeout is `IndeterminateError` if any attempt was."""
        may_have_effect = False

        def call_session(session: Session, remaining_secs: float) -> T:
            nonlocal may_have_effect
            try:
                return attempt(session, remaining_secs)
            except IndeterminateError:
                may_have_effect = True
                raise

        try:
            return self.retry(call_session)
        except (OverloadedError, UnavailableError) as error:
            raise IndeterminateError(str(error)) if may_have_effect else error from None

    @contextlib.contextmanager
    def open_stream(
        self, request: Message, response_type: type[Response]
    ) -> Iterator[tuple[Session, Iterator[Response]]]:
        """Retries until the first response arrives. Cancels the call when the block ends."""

        def receive_first(
            session: Session, _: float
        ) -> tuple[Session, Response, Generator[Response, None, None]]:
            is_resumable = not isinstance(request, api.ReadRequest)
            responses = session.stream(request, response_type, is_resumable=is_resumable)
            return session, next(responses), responses

        session, first, responses = self.retry(receive_first)
        with contextlib.closing(responses):
            yield session, itertools.chain([first], responses)


class Connection(Route):
    """Uses one session until it fails, and then the next."""

    def __init__(self, addresses: Sequence[str], tls_directory: Path | None, timeout: float):
        addresses = [address.strip() for address in addresses]
        if not addresses or not all(addresses):
            raise InvalidError(f"addresses must be one or more HOST:PORT: addresses={addresses}")
        if not (timeout > 0 and math.isfinite(timeout)):
            raise InvalidError(f"timeout must be a finite number above 0: timeout={timeout}")
        self.timeout = min(timeout, MAX_TIMEOUT_SECS)
        self.connect_timeout = min(MAX_CONNECT_TIMEOUT_SECS, timeout / 3)
        self.credential_directory = (
            None if tls_directory is None else CredentialDirectory(tls_directory)
        )
        self.is_closed = False
        self._min_probe_delay = min(PROBE_DELAY_SECS, timeout / 5)
        # Doubles with each move until a call succeeds, since a slow link fails health checks too.
        self._probe_delay = self._min_probe_delay
        self.monitor = CallMonitor(self._check_calls, self._has_calls, self._probe_delay / 2)
        self._sessions = [Session(address, self) for address in addresses]
        self._index = 0

    def close(self) -> None:
        self.is_closed = True
        for session in self._sessions:
            session.close()

    def check_open(self) -> None:
        if self.is_closed:
            raise InvalidError("the client is closed")

    def select_session(self) -> Session:
        return self._sessions[self._index]

    def list_sessions(self) -> list[Session]:
        """Lists all sessions, from the one that the next call would use."""
        return self._sessions[(index := self._index) :] + self._sessions[:index]

    def _record_success(self) -> None:
        self._probe_delay = self._min_probe_delay

    def leave_session(self, session: Session) -> None:
        """Has further calls use the next session, unless they have left `session` already."""
        if self._sessions[index := self._index] is session:
            self._index = (index + 1) % len(self._sessions)

    def _has_calls(self) -> bool:
        return any(session.list_calls() for session in self._sessions)

    def _check_calls(self) -> None:
        """Applies changes of the credential to the calls in progress, and moves stalled calls.

        A call may be slow for a good reason. So it is cancelled, for its caller to repeat it, only
        if its session fails a health check that another session passes.
        """
        for session in self._sessions:
            session.close_unused_channels()
            if not (calls := session.list_calls()):
                continue
            with contextlib.suppress(JovialError):
                session.apply_credential()
            delay = self._probe_delay
            if (
                len(self._sessions) > 1
                and any(call.has_waited(delay) for call in calls)
                and not session.is_serving(delay)
                and (index := self._find_serving_index(session)) is not None
            ):
                self._index, self._probe_delay = index, 2 * delay
                for call in session.list_calls():
                    if call.repeatable_since is not None:
                        call.cancel()

    def _find_serving_index(self, excluded: Session) -> int | None:
        """Checks the other sessions at once, and returns the index of the first to pass."""
        results: queue.SimpleQueue[int | None] = queue.SimpleQueue()

        def check_session(index: int) -> None:
            results.put(index if self._sessions[index].is_serving(self._probe_delay) else None)

        indexes = [index for index, entry in enumerate(self._sessions) if entry is not excluded]
        for index in indexes:
            start_thread(check_session, index)
        found = (results.get() for _ in indexes)
        return next((index for index in found if index is not None), None)

    def get_outcome(
        self, idempotency_key: str, attempt_id: str | None = None
    ) -> api.GetOutcomeResponse:
        request = api.GetOutcomeRequest(idempotency_key=idempotency_key, attempt_id=attempt_id)
        return self.query(request, api.GetOutcomeResponse)[1]
