"""A typed client for the sessions of the Jovial control layer."""

from jovial._client import Client
from jovial._errors import (
    AlreadyExistsError,
    CompactedError,
    ConflictError,
    DeniedError,
    FencedError,
    IndeterminateError,
    InvalidError,
    JovialError,
    NotFoundError,
    OverloadedError,
    UnavailableError,
)
from jovial._hold import Hold
from jovial._transaction import Transaction
from jovial._types import (
    Batch,
    Collection,
    CollectionDescription,
    CommitTimestamp,
    Position,
    Row,
    Snapshot,
    Target,
    Update,
    View,
)

__all__ = [
    "AlreadyExistsError",
    "Batch",
    "Client",
    "Collection",
    "CollectionDescription",
    "CommitTimestamp",
    "CompactedError",
    "ConflictError",
    "DeniedError",
    "FencedError",
    "Hold",
    "IndeterminateError",
    "InvalidError",
    "JovialError",
    "NotFoundError",
    "OverloadedError",
    "Position",
    "Row",
    "Snapshot",
    "Target",
    "Transaction",
    "UnavailableError",
    "Update",
    "View",
]
