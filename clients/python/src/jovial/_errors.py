"""Errors, by what the caller should do. Only `IndeterminateError` may have changed anything."""

from typing import ClassVar


class JovialError(Exception):
    """A failed call. `retry_after` is in seconds, if the store knows when to retry."""

    kind: ClassVar[str]

    def __init__(self, message: str, retry_after: float | None = None) -> None:
        super().__init__(message)
        self.retry_after = retry_after


class InvalidError(JovialError):
    """The request is malformed or over a limit."""

    kind = "invalid"


class NotFoundError(JovialError):
    """The named object does not exist."""

    kind = "not_found"


class AlreadyExistsError(JovialError):
    """An object with that name exists."""

    kind = "already_exists"


class CompactedError(JovialError):
    """The timestamp is not readable. Use a later one."""

    kind = "compacted"


class ConflictError(JovialError):
    """A precondition does not hold. Read again and retry."""

    kind = "conflict"


class FencedError(JovialError):
    """The lease, write handle or stream is superseded, or the idempotency key is aborted."""

    kind = "fenced"


class DeniedError(JovialError):
    """The credential does not permit the request."""

    kind = "denied"


class OverloadedError(JovialError):
    """The session, the store or a quota stayed at capacity until the timeout."""

    kind = "overloaded"


class UnavailableError(JovialError):
    """The timeout passed and nothing happened."""

    kind = "unavailable"


class IndeterminateError(JovialError):
    """The request may have taken effect, and may still do so."""

    kind = "indeterminate"


ERRORS_BY_KIND = {error.kind: error for error in JovialError.__subclasses__()}
