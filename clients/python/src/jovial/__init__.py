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
from jovial._lease import Leadership, Lease
from jovial._savepoint import Savepoint
from jovial._stream import OrderedStream, StreamPosition, StreamTransaction
from jovial._trace import trace_calls
from jovial._transaction import Transaction
from jovial._types import (
    Batch,
    Cluster,
    Collection,
    CollectionDescription,
    CommitTimestamp,
    Position,
    Row,
    Snapshot,
    SnapshotSplit,
    Target,
    Tenant,
    Update,
    View,
)
from jovial._watches import CatalogChange, Frontier, Leader, Member, Membership
from jovial._writer import Writer

__all__ = [
    "AlreadyExistsError",
    "Batch",
    "CatalogChange",
    "Client",
    "Cluster",
    "Collection",
    "CollectionDescription",
    "CommitTimestamp",
    "CompactedError",
    "ConflictError",
    "DeniedError",
    "FencedError",
    "Frontier",
    "Hold",
    "IndeterminateError",
    "InvalidError",
    "JovialError",
    "Leader",
    "Leadership",
    "Lease",
    "Member",
    "Membership",
    "NotFoundError",
    "OrderedStream",
    "OverloadedError",
    "Position",
    "Row",
    "Savepoint",
    "Snapshot",
    "SnapshotSplit",
    "StreamPosition",
    "StreamTransaction",
    "Target",
    "Tenant",
    "Transaction",
    "UnavailableError",
    "Update",
    "View",
    "Writer",
    "trace_calls",
]
