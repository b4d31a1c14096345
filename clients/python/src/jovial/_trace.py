"""The trace context that calls carry."""

import contextlib
from collections.abc import Iterator
from contextvars import ContextVar

METADATA: ContextVar[tuple[tuple[str, str], ...] | None] = ContextVar("metadata", default=None)


@contextlib.contextmanager
def trace_calls(traceparent: str) -> Iterator[None]:
    """Makes this thread's calls in the block part of the W3C trace context `traceparent`."""
    # gRPC refuses other characters, and a session ignores a malformed context anyway.
    is_sendable = traceparent.isascii() and traceparent.isprintable()
    token = METADATA.set((("traceparent", traceparent),) if is_sendable else None)
    try:
        yield
    finally:
        METADATA.reset(token)
