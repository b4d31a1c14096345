"""Channels to sessions, failover between them, and the translation of gRPC errors."""

import contextlib
import math
import random
import ssl
import threading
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


def read_credential_files(tls_directory: Path) -> list[bytes]:
    return [(tls_directory / name).read_bytes() for name in ("ca.crt", "tls.key", "tls.crt")]


class Session:
    """The channel to one session."""

    def __init__(self, address: str, tls_directory: Path | None) -> None:
        self._address = address
        self._tls_directory = tls_directory
        self._files = None if tls_directory is None else read_credential_files(tls_directory)
        self._lock = threading.Lock()
        self._channels: list[grpc.Channel] = []
        self._open_channel()

    def _open_channel(self) -> None:
        if self._files is None:
            channel = grpc.insecure_channel(self._address, CHANNEL_OPTIONS)
        else:
            credentials = grpc.ssl_channel_credentials(*self._files)
            channel = grpc.secure_channel(self._address, credentials, CHANNEL_OPTIONS)
        # The previous channel stays open for the calls in progress on it.
        self._channels = [*self._channels[-1:], channel]
        self._methods: dict[str, Any] = {}

    def reload_credential(self) -> None:
        """Opens a new channel if the files have changed. Ignores a renewal that is incomplete."""
        if (directory := self._tls_directory) is None:
            return
        with self._lock, contextlib.suppress(OSError):
            files = read_credential_files(directory)
            if self._tls_directory is not None and files != self._files:
                # Raises unless the key matches the certificate.
                context = ssl.SSLContext(ssl.PROTOCOL_TLS_CLIENT)
                context.load_cert_chain(directory / "tls.crt", directory / "tls.key")
                self._files = files
                self._open_channel()

    def close(self) -> None:
        with self._lock:
            self._tls_directory = None
            for channel in self._channels:
                channel.close()

    def _get_method(self, request_type: type[Message], response_type: type[Message]) -> Any:
        """Returns the stub of the call that takes `request_type`, which is named after it."""
        name = request_type.__name__.removesuffix("Request")
        methods = self._methods
        if name not in methods:
            service = api.DESCRIPTOR.services_by_name["Session"]
            method = service.methods_by_name[name]
            arities = [
                "stream" if flag else "unary"
                for flag in (method.client_streaming, method.server_streaming)
            ]
            methods[name] = getattr(self._channels[-1], "_".join(arities))(
                f"/{service.full_name}/{name}",
                request_serializer=request_type.SerializeToString,
                response_deserializer=response_type.FromString,
            )
        return methods[name]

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
        addresses = [address.strip() for address in addresses]
        if not addresses or not all(addresses):
            raise InvalidError(f"addresses must be one or more HOST:PORT: addresses={addresses}")
        if not (timeout > 0 and math.isfinite(timeout)):
            raise InvalidError(f"timeout must be a finite number above 0: timeout={timeout}")
        self.timeout = timeout
        self._sessions = [Session(address, tls_directory) for address in addresses]
        self._index = 0

    def close(self) -> None:
        for session in self._sessions:
            session.close()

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
                self._sessions[index].reload_credential()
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

    def get_outcome(self, idempotency_key: str, attempt_id: str | None = None) -> int | None:
        request = api.GetOutcomeRequest(idempotency_key=idempotency_key, attempt_id=attempt_id)
        _, response = self.query(request, api.GetOutcomeResponse)
        return response.timestamp if response.is_committed else None
