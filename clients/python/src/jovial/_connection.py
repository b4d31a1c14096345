"""Channels to sessions, failover between them, and the translation of gRPC errors."""

import random
import time
from collections.abc import Callable, Generator, Iterator, Sequence
from pathlib import Path
from typing import Any, TypeVar

import grpc
from google.protobuf.message import Message

from jovial._errors import (
    ERRORS_BY_KIND,
    IndeterminateError,
    InvalidError,
    JovialError,
    OverloadedError,
    UnavailableError,
)
from jovial.v1 import session_pb2 as api

T = TypeVar("T")
Response = TypeVar("Response", bound=Message)

TRANSIENT_ERRORS = (IndeterminateError, OverloadedError, UnavailableError)
MIN_RETRY_DELAY_SECS = 0.005
MAX_RETRY_DELAY_SECS = 0.5

CHANNEL_OPTIONS = [
    # Detects a frozen session, also during a call that has no deadline.
    ("grpc.keepalive_time_ms", 5000),
    ("grpc.keepalive_timeout_ms", 5000),
    ("grpc.http2.ping_timeout_ms", 5000),
    ("grpc.http2.max_pings_without_data", 0),
    ("grpc.initial_reconnect_backoff_ms", 100),
    ("grpc.max_reconnect_backoff_ms", 1000),
    # Receives a response stream on the calling thread, instead of starting one for each read.
    ("SingleThreadedUnaryStream", 1),
    # A listing of the whole catalog is one message.
    ("grpc.max_receive_message_length", 256 << 20),
]


def translate_error(error: grpc.RpcError) -> JovialError:
    """A failure without the session's trailer says nothing about the outcome."""
    trailers: dict[str, Any] = dict(error.trailing_metadata() or ())  # type: ignore[arg-type]
    message = error.details() or ""
    if error_type := ERRORS_BY_KIND.get(trailers.get("jovial-error-kind", "")):
        retry_after_ms = trailers.get("jovial-retry-after-ms")
        return error_type(message, None if retry_after_ms is None else int(retry_after_ms) / 1000)
    if error.code() in (grpc.StatusCode.OUT_OF_RANGE, grpc.StatusCode.UNIMPLEMENTED):
        return InvalidError(message)
    return IndeterminateError(f"no answer from the session: {error.code().name}: {message}")


class Session:
    """The channel to one session."""

    def __init__(self, address: str, credentials: grpc.ChannelCredentials | None) -> None:
        if credentials is None:
            self.channel = grpc.insecure_channel(address, CHANNEL_OPTIONS)
        else:
            self.channel = grpc.secure_channel(address, credentials, CHANNEL_OPTIONS)
        self._methods: dict[str, Any] = {}

    def _get_method(self, request_type: type[Message], response_type: type[Message]) -> Any:
        """Returns the stub of the call that takes `request_type`, which is named after it."""
        name = request_type.__name__.removesuffix("Request")
        if name not in self._methods:
            service = api.DESCRIPTOR.services_by_name["Session"]
            method = service.methods_by_name[name]
            arities = [
                "stream" if flag else "unary"
                for flag in (method.client_streaming, method.server_streaming)
            ]
            self._methods[name] = getattr(self.channel, "_".join(arities))(
                f"/{service.full_name}/{name}",
                request_serializer=request_type.SerializeToString,
                response_deserializer=response_type.FromString,
            )
        return self._methods[name]

    def call(self, request: Message, response_type: type[Response], timeout: float) -> Response:
        try:
            response: Response = self._get_method(type(request), response_type)(request, timeout)
        except grpc.RpcError as error:
            raise translate_error(error) from None
        return response

    def stream(
        self, request: Message, response_type: type[Response]
    ) -> Generator[Response, None, None]:
        """Yields the responses of a call that writes nothing. Closing it cancels the call."""
        call = self._get_method(type(request), response_type)(request)
        try:
            yield from call
        except grpc.RpcError as error:
            raise assume_no_effect(translate_error(error)) from None
        finally:
            call.cancel()

    def start_commit_stream(
        self, requests: Iterator[api.CommitStreamRequest]
    ) -> "grpc.Future[api.CommitResponse]":
        method = self._get_method(api.CommitStreamRequest, api.CommitResponse)
        future: grpc.Future[api.CommitResponse] = method.future(requests)
        return future


def assume_no_effect(error: JovialError) -> JovialError:
    """Reports an unknown outcome as `UnavailableError`, for a request that changes no data."""
    return UnavailableError(str(error)) if isinstance(error, IndeterminateError) else error


class Connection:
    """Uses one session until it fails, and then the next."""

    def __init__(self, addresses: Sequence[str], tls_directory: Path | None, timeout: float):
        if not addresses:
            raise InvalidError("addresses must name at least one session")
        credentials = None
        if tls_directory is not None:
            files = [
                (tls_directory / name).read_bytes() for name in ("ca.crt", "tls.key", "tls.crt")
            ]
            credentials = grpc.ssl_channel_credentials(*files)
        self.timeout = timeout
        self._sessions = [Session(address, credentials) for address in addresses]
        self._index = 0

    def close(self) -> None:
        for session in self._sessions:
            session.channel.close()

    def retry(
        self,
        attempt: Callable[[Session, float], T],
        retried_errors: tuple[type[JovialError], ...] = TRANSIENT_ERRORS,
    ) -> T:
        """Calls `attempt(session, remaining_secs)` until it succeeds or the timeout passes."""
        deadline = time.monotonic() + self.timeout
        max_delay = MIN_RETRY_DELAY_SECS
        while True:
            index = self._index
            try:
                return attempt(self._sessions[index], deadline - time.monotonic())
            except TRANSIENT_ERRORS as error:
                self._index = (index + 1) % len(self._sessions)
                delay = (error.retry_after or 0) + random.uniform(0, max_delay)
                if not isinstance(error, retried_errors) or time.monotonic() + delay >= deadline:
                    raise
            time.sleep(delay)
            max_delay = min(2 * max_delay, MAX_RETRY_DELAY_SECS)

    def query(self, request: Message, response_type: type[Response]) -> tuple[Session, Response]:
        """Makes a call that is safe to repeat. Also returns the session that answered."""
        try:
            return self.retry(
                lambda session, timeout: (session, session.call(request, response_type, timeout))
            )
        except JovialError as error:
            raise assume_no_effect(error) from None

    def find_live_session(self) -> Session:
        """Returns a session that has just answered, for a call that cannot be repeated."""
        return self.query(api.ReleaseHoldRequest(), api.ReleaseHoldResponse)[0]

    def mutate(self, request: Message, response_type: type[Response]) -> Response:
        """Makes a call that is repeated only when it certainly had no effect."""
        self.find_live_session()
        return self.retry(
            lambda session, timeout: session.call(request, response_type, timeout),
            (OverloadedError, UnavailableError),
        )

    def get_outcome(self, idempotency_key: str) -> int | None:
        request = api.GetOutcomeRequest(idempotency_key=idempotency_key)
        _, response = self.query(request, api.GetOutcomeResponse)
        return response.timestamp if response.is_committed else None
