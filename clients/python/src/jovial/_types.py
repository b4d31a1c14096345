"""Arguments and results. Timestamps are in microseconds since the Unix epoch."""

from collections.abc import Mapping
from dataclasses import dataclass, field
from typing import Literal, NamedTuple, Self

from jovial._errors import InvalidError
from jovial.v1 import session_pb2 as api

Data = bytes | str
"""A key, a value or metadata. A `str` is encoded as UTF-8."""

Freshness = Literal["latest", "available"]
"""`latest` is at or above every acknowledged commit. `available` needs no wait."""

Kind = Literal["table", "source"]


class CommitTimestamp(int):
    """The timestamp of an idempotency key's commit.

    With `is_inexact`, the store has lost it, and this is an estimate or a later time.
    """

    is_inexact: bool = False


class Position(int):
    """A timestamp with the history versions that came with it, by the name of each source.

    A read, a hold or a precondition at it sends those versions too. Arithmetic gives a plain `int`.
    """

    history_versions: Mapping[str, int]

    def __new__(cls, timestamp: int, history_versions: Mapping[str, int] | None = None) -> Self:
        position = super().__new__(cls, timestamp)
        position.history_versions = dict(history_versions or {})
        return position


class ResumePoint(int):
    """The `upper` of a batch. A listen from it sends the batch's `history_version` too."""

    history_version: int | None = None


def get_history_versions(timestamp: int | None) -> Mapping[str, int]:
    return timestamp.history_versions if isinstance(timestamp, Position) else {}


def require_arguments(**arguments: object) -> None:
    """Refuses None, which protobuf would send as an empty string or as 0."""
    for name, argument in arguments.items():
        if argument is None:
            raise InvalidError(f"{name} must not be None")


def encode_data(data: Data) -> bytes:
    return data.encode() if isinstance(data, str) else data


@dataclass(frozen=True)
class Target:
    """The rows of `collection` with one `key`, or with keys in `start..end`, or else all.

    `shard=(index, count)` keeps one of `count` disjoint parts, split by a hash of the key.
    """

    collection: str
    key: Data | None = None
    start: Data | None = None
    end: Data | None = None
    shard: tuple[int, int] | None = None


def encode_target(target: Target | str) -> api.Target:
    if isinstance(target, str):
        return api.Target(collection=target)
    message = api.Target(collection=target.collection)
    if target.key is not None:
        message.key = encode_data(target.key)
    if target.start is not None:
        message.range.start = encode_data(target.start)
    if target.end is not None:
        message.range.end = encode_data(target.end)
    if target.shard is not None:
        message.shard.index, message.shard.count = target.shard
    return message


@dataclass(frozen=True)
class SnapshotSplit:
    """Disjoint `targets` in order of key, whose sizes were about equal at `timestamp`."""

    timestamp: int
    targets: list[Target]


class Row(NamedTuple):
    """A row, and how many copies of it the collection has."""

    collection: str
    key: bytes
    value: bytes
    row_count: int


class Update(NamedTuple):
    """A change to the count of a row."""

    collection: str
    key: bytes
    value: bytes
    timestamp: int
    diff: int


@dataclass(frozen=True)
class Snapshot:
    """The rows of the targets at `timestamp`. Those of a target are in order of key and value."""

    timestamp: int
    rows: list[Row]
    history_version: int | None = field(default=None, compare=False, repr=False)
    """Store it with `timestamp`. `None` if every target is a table, or if none was needed."""


@dataclass(frozen=True)
class Batch:
    """The updates below `upper` that earlier batches did not have, in timestamp order."""

    updates: list[Update]
    upper: int
    history_version: int | None = None
    """Resume with it and `upper`. `None` if every target is a table."""


@dataclass(frozen=True)
class Collection:
    name: str
    kind: Kind


@dataclass(frozen=True)
class CollectionDescription(Collection):
    """The collection is readable at `t` when `since <= t < upper`."""

    since: int
    upper: int
    retention_ms: int
    metadata: bytes
    metadata_version: int
    history_version: int = 0
    is_replacement: bool = False
    """The name had, or may have had, another history."""


@dataclass(frozen=True)
class View:
    name: str
    cluster: str
    op: str
    inputs: list[str]
    state: str = field(default="", compare=False)
    """`hydrating`, `current` or `failed`."""
    cause: str | None = field(default=None, compare=False)
    """Why it has failed, is hydrating or is behind."""
    current_replica_count: int = field(default=0, compare=False)


@dataclass(frozen=True)
class Tenant:
    """A tenant and its usage."""

    name: str
    state: str
    """`active`, `dropping` or `erasing`."""
    collection_count: int
    stored_bytes: int | None
    """The size of one replica of its data, or `None` while that is unknown."""
    written_bytes: int
    """The rows that were written to its collections since its creation."""
    read_bytes: int


@dataclass(frozen=True)
class Cluster:
    """A compute cluster."""

    name: str
    replica_count: int
    controller_count: int
    worker_count: int
    view_count: int
    hydrating_view_count: int
    failed_view_count: int
    under_replicated_view_count: int
    """The current views that have fewer than `replica_count` current replicas."""
