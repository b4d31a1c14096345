"""Savepoints: named holds that need no running process."""

from dataclasses import dataclass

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
