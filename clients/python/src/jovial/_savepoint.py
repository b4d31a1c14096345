"""Savepoints: named holds that need no running process."""

from dataclasses import dataclass

from jovial._connection import Connection
from jovial._errors import InvalidError
from jovial._types import Position
from jovial.v1 import session_pb2 as api


@dataclass(frozen=True)
class Savepoint:
    name: str
    since: Position
    """The collections stay readable from this timestamp, which carries their history versions."""
    collections: list[str]
    ttl_ms: int
    remaining_ttl_ms: int
    is_outdated: bool
    """A forced recovery may have lost an advance, the drop, or one of the collections."""


def decode_savepoint(message: api.Savepoint) -> Savepoint:
    return Savepoint(
        name=message.name,
        since=Position(message.since, message.history_versions),
        collections=list(message.collections),
        ttl_ms=message.ttl_ms,
        remaining_ttl_ms=message.remaining_ttl_ms,
        is_outdated=message.is_outdated,
    )


def advance_savepoint(connection: Connection, request: api.AdvanceSavepointRequest) -> Savepoint:
    """Picks the timestamp and an id first, with which a late copy of the advance has no effect."""
    dry_run = api.AdvanceSavepointRequest(is_dry_run=True)
    dry_run.MergeFrom(request)
    dry_run.ClearField("ttl_ms")
    _, plan = connection.query(dry_run, api.Savepoint)
    advance_id = plan.advance_id
    while True:
        advance = api.AdvanceSavepointRequest(
            name=request.name,
            timestamp=plan.since,
            history_versions=plan.history_versions,
            advance_id=advance_id,
        )
        send_advance = connection.repeat_change
        if request.HasField("ttl_ms") and request.ttl_ms != plan.ttl_ms:
            # A late copy would replace the time to live of a later call, so it is not repeated.
            advance.ttl_ms, send_advance = request.ttl_ms, connection.mutate
        try:
            return decode_savepoint(send_advance(advance, api.Savepoint))
        except InvalidError:
            # Another caller may have moved it past the picked timestamp.
            if request.HasField("timestamp"):
                raise
            _, current = connection.query(api.GetSavepointRequest(name=plan.name), api.Savepoint)
            if current.since <= plan.since:
                raise
            plan = current
