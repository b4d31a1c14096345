from google.protobuf.internal import containers as _containers
from google.protobuf.internal import enum_type_wrapper as _enum_type_wrapper
from google.protobuf import descriptor as _descriptor
from google.protobuf import message as _message
from collections.abc import Iterable as _Iterable, Mapping as _Mapping
from typing import ClassVar as _ClassVar, Optional as _Optional, Union as _Union

DESCRIPTOR: _descriptor.FileDescriptor

class Operation(int, metaclass=_enum_type_wrapper.EnumTypeWrapper):
    __slots__ = ()
    OPERATION_WRITE: _ClassVar[Operation]
    OPERATION_UPSERT: _ClassVar[Operation]
    OPERATION_DELETE: _ClassVar[Operation]
    OPERATION_TRUNCATE: _ClassVar[Operation]

class Freshness(int, metaclass=_enum_type_wrapper.EnumTypeWrapper):
    __slots__ = ()
    FRESHNESS_LATEST: _ClassVar[Freshness]
    FRESHNESS_AVAILABLE: _ClassVar[Freshness]

class CollectionKind(int, metaclass=_enum_type_wrapper.EnumTypeWrapper):
    __slots__ = ()
    COLLECTION_KIND_TABLE: _ClassVar[CollectionKind]
    COLLECTION_KIND_SOURCE: _ClassVar[CollectionKind]
OPERATION_WRITE: Operation
OPERATION_UPSERT: Operation
OPERATION_DELETE: Operation
OPERATION_TRUNCATE: Operation
FRESHNESS_LATEST: Freshness
FRESHNESS_AVAILABLE: Freshness
COLLECTION_KIND_TABLE: CollectionKind
COLLECTION_KIND_SOURCE: CollectionKind

class Write(_message.Message):
    __slots__ = ("table", "key", "value", "diff", "op")
    TABLE_FIELD_NUMBER: _ClassVar[int]
    KEY_FIELD_NUMBER: _ClassVar[int]
    VALUE_FIELD_NUMBER: _ClassVar[int]
    DIFF_FIELD_NUMBER: _ClassVar[int]
    OP_FIELD_NUMBER: _ClassVar[int]
    table: str
    key: bytes
    value: bytes
    diff: int
    op: Operation
    def __init__(self, table: _Optional[str] = ..., key: _Optional[bytes] = ..., value: _Optional[bytes] = ..., diff: _Optional[int] = ..., op: _Optional[_Union[Operation, str]] = ...) -> None: ...

class WriteBatch(_message.Message):
    __slots__ = ("table", "keys", "values", "diffs", "op")
    TABLE_FIELD_NUMBER: _ClassVar[int]
    KEYS_FIELD_NUMBER: _ClassVar[int]
    VALUES_FIELD_NUMBER: _ClassVar[int]
    DIFFS_FIELD_NUMBER: _ClassVar[int]
    OP_FIELD_NUMBER: _ClassVar[int]
    table: str
    keys: _containers.RepeatedScalarFieldContainer[bytes]
    values: _containers.RepeatedScalarFieldContainer[bytes]
    diffs: _containers.RepeatedScalarFieldContainer[int]
    op: Operation
    def __init__(self, table: _Optional[str] = ..., keys: _Optional[_Iterable[bytes]] = ..., values: _Optional[_Iterable[bytes]] = ..., diffs: _Optional[_Iterable[int]] = ..., op: _Optional[_Union[Operation, str]] = ...) -> None: ...

class KeyRange(_message.Message):
    __slots__ = ("start", "end")
    START_FIELD_NUMBER: _ClassVar[int]
    END_FIELD_NUMBER: _ClassVar[int]
    start: bytes
    end: bytes
    def __init__(self, start: _Optional[bytes] = ..., end: _Optional[bytes] = ...) -> None: ...

class Shard(_message.Message):
    __slots__ = ("index", "count")
    INDEX_FIELD_NUMBER: _ClassVar[int]
    COUNT_FIELD_NUMBER: _ClassVar[int]
    index: int
    count: int
    def __init__(self, index: _Optional[int] = ..., count: _Optional[int] = ...) -> None: ...

class Target(_message.Message):
    __slots__ = ("collection", "key", "range", "shard")
    COLLECTION_FIELD_NUMBER: _ClassVar[int]
    KEY_FIELD_NUMBER: _ClassVar[int]
    RANGE_FIELD_NUMBER: _ClassVar[int]
    SHARD_FIELD_NUMBER: _ClassVar[int]
    collection: str
    key: bytes
    range: KeyRange
    shard: Shard
    def __init__(self, collection: _Optional[str] = ..., key: _Optional[bytes] = ..., range: _Optional[_Union[KeyRange, _Mapping]] = ..., shard: _Optional[_Union[Shard, _Mapping]] = ...) -> None: ...

class Precondition(_message.Message):
    __slots__ = ("table", "key", "range", "read_timestamp", "history_version", "value", "absent")
    TABLE_FIELD_NUMBER: _ClassVar[int]
    KEY_FIELD_NUMBER: _ClassVar[int]
    RANGE_FIELD_NUMBER: _ClassVar[int]
    READ_TIMESTAMP_FIELD_NUMBER: _ClassVar[int]
    HISTORY_VERSION_FIELD_NUMBER: _ClassVar[int]
    VALUE_FIELD_NUMBER: _ClassVar[int]
    ABSENT_FIELD_NUMBER: _ClassVar[int]
    table: str
    key: bytes
    range: KeyRange
    read_timestamp: int
    history_version: int
    value: bytes
    absent: bool
    def __init__(self, table: _Optional[str] = ..., key: _Optional[bytes] = ..., range: _Optional[_Union[KeyRange, _Mapping]] = ..., read_timestamp: _Optional[int] = ..., history_version: _Optional[int] = ..., value: _Optional[bytes] = ..., absent: _Optional[bool] = ...) -> None: ...

class MetadataVersion(_message.Message):
    __slots__ = ("collection", "version")
    COLLECTION_FIELD_NUMBER: _ClassVar[int]
    VERSION_FIELD_NUMBER: _ClassVar[int]
    collection: str
    version: int
    def __init__(self, collection: _Optional[str] = ..., version: _Optional[int] = ...) -> None: ...

class CommitRequest(_message.Message):
    __slots__ = ("writes", "preconditions", "metadata_versions", "idempotency_key", "reservation", "batches", "attempt_id", "lease", "token", "is_continued", "key_created_at")
    WRITES_FIELD_NUMBER: _ClassVar[int]
    PRECONDITIONS_FIELD_NUMBER: _ClassVar[int]
    METADATA_VERSIONS_FIELD_NUMBER: _ClassVar[int]
    IDEMPOTENCY_KEY_FIELD_NUMBER: _ClassVar[int]
    RESERVATION_FIELD_NUMBER: _ClassVar[int]
    BATCHES_FIELD_NUMBER: _ClassVar[int]
    ATTEMPT_ID_FIELD_NUMBER: _ClassVar[int]
    LEASE_FIELD_NUMBER: _ClassVar[int]
    TOKEN_FIELD_NUMBER: _ClassVar[int]
    IS_CONTINUED_FIELD_NUMBER: _ClassVar[int]
    KEY_CREATED_AT_FIELD_NUMBER: _ClassVar[int]
    writes: _containers.RepeatedCompositeFieldContainer[Write]
    preconditions: _containers.RepeatedCompositeFieldContainer[Precondition]
    metadata_versions: _containers.RepeatedCompositeFieldContainer[MetadataVersion]
    idempotency_key: str
    reservation: int
    batches: _containers.RepeatedCompositeFieldContainer[WriteBatch]
    attempt_id: str
    lease: int
    token: bytes
    is_continued: bool
    key_created_at: int
    def __init__(self, writes: _Optional[_Iterable[_Union[Write, _Mapping]]] = ..., preconditions: _Optional[_Iterable[_Union[Precondition, _Mapping]]] = ..., metadata_versions: _Optional[_Iterable[_Union[MetadataVersion, _Mapping]]] = ..., idempotency_key: _Optional[str] = ..., reservation: _Optional[int] = ..., batches: _Optional[_Iterable[_Union[WriteBatch, _Mapping]]] = ..., attempt_id: _Optional[str] = ..., lease: _Optional[int] = ..., token: _Optional[bytes] = ..., is_continued: _Optional[bool] = ..., key_created_at: _Optional[int] = ...) -> None: ...

class CommitStreamRequest(_message.Message):
    __slots__ = ("part", "is_last")
    PART_FIELD_NUMBER: _ClassVar[int]
    IS_LAST_FIELD_NUMBER: _ClassVar[int]
    part: CommitRequest
    is_last: bool
    def __init__(self, part: _Optional[_Union[CommitRequest, _Mapping]] = ..., is_last: _Optional[bool] = ...) -> None: ...

class CommitResponse(_message.Message):
    __slots__ = ("timestamp", "is_duplicate", "attempt_id", "is_timestamp_inexact")
    TIMESTAMP_FIELD_NUMBER: _ClassVar[int]
    IS_DUPLICATE_FIELD_NUMBER: _ClassVar[int]
    ATTEMPT_ID_FIELD_NUMBER: _ClassVar[int]
    IS_TIMESTAMP_INEXACT_FIELD_NUMBER: _ClassVar[int]
    timestamp: int
    is_duplicate: bool
    attempt_id: str
    is_timestamp_inexact: bool
    def __init__(self, timestamp: _Optional[int] = ..., is_duplicate: _Optional[bool] = ..., attempt_id: _Optional[str] = ..., is_timestamp_inexact: _Optional[bool] = ...) -> None: ...

class StreamOptions(_message.Message):
    __slots__ = ("name", "allows_merging", "accepts_loss", "lease", "expected_epoch")
    NAME_FIELD_NUMBER: _ClassVar[int]
    ALLOWS_MERGING_FIELD_NUMBER: _ClassVar[int]
    ACCEPTS_LOSS_FIELD_NUMBER: _ClassVar[int]
    LEASE_FIELD_NUMBER: _ClassVar[int]
    EXPECTED_EPOCH_FIELD_NUMBER: _ClassVar[int]
    name: str
    allows_merging: bool
    accepts_loss: bool
    lease: int
    expected_epoch: int
    def __init__(self, name: _Optional[str] = ..., allows_merging: _Optional[bool] = ..., accepts_loss: _Optional[bool] = ..., lease: _Optional[int] = ..., expected_epoch: _Optional[int] = ...) -> None: ...

class CommitOrderedRequest(_message.Message):
    __slots__ = ("options", "transactions")
    OPTIONS_FIELD_NUMBER: _ClassVar[int]
    TRANSACTIONS_FIELD_NUMBER: _ClassVar[int]
    options: StreamOptions
    transactions: _containers.RepeatedCompositeFieldContainer[CommitRequest]
    def __init__(self, options: _Optional[_Union[StreamOptions, _Mapping]] = ..., transactions: _Optional[_Iterable[_Union[CommitRequest, _Mapping]]] = ...) -> None: ...

class StreamPosition(_message.Message):
    __slots__ = ("transaction_count", "token")
    TRANSACTION_COUNT_FIELD_NUMBER: _ClassVar[int]
    TOKEN_FIELD_NUMBER: _ClassVar[int]
    transaction_count: int
    token: bytes
    def __init__(self, transaction_count: _Optional[int] = ..., token: _Optional[bytes] = ...) -> None: ...

class CommitOrderedResponse(_message.Message):
    __slots__ = ("position", "timestamps")
    POSITION_FIELD_NUMBER: _ClassVar[int]
    TIMESTAMPS_FIELD_NUMBER: _ClassVar[int]
    position: StreamPosition
    timestamps: _containers.RepeatedScalarFieldContainer[int]
    def __init__(self, position: _Optional[_Union[StreamPosition, _Mapping]] = ..., timestamps: _Optional[_Iterable[int]] = ...) -> None: ...

class GetOutcomeRequest(_message.Message):
    __slots__ = ("idempotency_key", "attempt_id")
    IDEMPOTENCY_KEY_FIELD_NUMBER: _ClassVar[int]
    ATTEMPT_ID_FIELD_NUMBER: _ClassVar[int]
    idempotency_key: str
    attempt_id: str
    def __init__(self, idempotency_key: _Optional[str] = ..., attempt_id: _Optional[str] = ...) -> None: ...

class GetOutcomeResponse(_message.Message):
    __slots__ = ("is_committed", "timestamp", "attempt_id", "is_timestamp_inexact")
    IS_COMMITTED_FIELD_NUMBER: _ClassVar[int]
    TIMESTAMP_FIELD_NUMBER: _ClassVar[int]
    ATTEMPT_ID_FIELD_NUMBER: _ClassVar[int]
    IS_TIMESTAMP_INEXACT_FIELD_NUMBER: _ClassVar[int]
    is_committed: bool
    timestamp: int
    attempt_id: str
    is_timestamp_inexact: bool
    def __init__(self, is_committed: _Optional[bool] = ..., timestamp: _Optional[int] = ..., attempt_id: _Optional[str] = ..., is_timestamp_inexact: _Optional[bool] = ...) -> None: ...

class ReadRequest(_message.Message):
    __slots__ = ("targets", "timestamp", "freshness", "reserve", "as_batches", "history_version", "updates_after", "history_versions", "lease")
    class HistoryVersionsEntry(_message.Message):
        __slots__ = ("key", "value")
        KEY_FIELD_NUMBER: _ClassVar[int]
        VALUE_FIELD_NUMBER: _ClassVar[int]
        key: str
        value: int
        def __init__(self, key: _Optional[str] = ..., value: _Optional[int] = ...) -> None: ...
    TARGETS_FIELD_NUMBER: _ClassVar[int]
    TIMESTAMP_FIELD_NUMBER: _ClassVar[int]
    FRESHNESS_FIELD_NUMBER: _ClassVar[int]
    RESERVE_FIELD_NUMBER: _ClassVar[int]
    AS_BATCHES_FIELD_NUMBER: _ClassVar[int]
    HISTORY_VERSION_FIELD_NUMBER: _ClassVar[int]
    UPDATES_AFTER_FIELD_NUMBER: _ClassVar[int]
    HISTORY_VERSIONS_FIELD_NUMBER: _ClassVar[int]
    LEASE_FIELD_NUMBER: _ClassVar[int]
    targets: _containers.RepeatedCompositeFieldContainer[Target]
    timestamp: int
    freshness: Freshness
    reserve: bool
    as_batches: bool
    history_version: int
    updates_after: int
    history_versions: _containers.ScalarMap[str, int]
    lease: int
    def __init__(self, targets: _Optional[_Iterable[_Union[Target, _Mapping]]] = ..., timestamp: _Optional[int] = ..., freshness: _Optional[_Union[Freshness, str]] = ..., reserve: _Optional[bool] = ..., as_batches: _Optional[bool] = ..., history_version: _Optional[int] = ..., updates_after: _Optional[int] = ..., history_versions: _Optional[_Mapping[str, int]] = ..., lease: _Optional[int] = ...) -> None: ...

class Row(_message.Message):
    __slots__ = ("collection", "key", "value", "count")
    COLLECTION_FIELD_NUMBER: _ClassVar[int]
    KEY_FIELD_NUMBER: _ClassVar[int]
    VALUE_FIELD_NUMBER: _ClassVar[int]
    COUNT_FIELD_NUMBER: _ClassVar[int]
    collection: str
    key: bytes
    value: bytes
    count: int
    def __init__(self, collection: _Optional[str] = ..., key: _Optional[bytes] = ..., value: _Optional[bytes] = ..., count: _Optional[int] = ...) -> None: ...

class RowBatch(_message.Message):
    __slots__ = ("collection", "timestamp", "keys", "values", "diffs", "target_index")
    COLLECTION_FIELD_NUMBER: _ClassVar[int]
    TIMESTAMP_FIELD_NUMBER: _ClassVar[int]
    KEYS_FIELD_NUMBER: _ClassVar[int]
    VALUES_FIELD_NUMBER: _ClassVar[int]
    DIFFS_FIELD_NUMBER: _ClassVar[int]
    TARGET_INDEX_FIELD_NUMBER: _ClassVar[int]
    collection: str
    timestamp: int
    keys: _containers.RepeatedScalarFieldContainer[bytes]
    values: _containers.RepeatedScalarFieldContainer[bytes]
    diffs: _containers.RepeatedScalarFieldContainer[int]
    target_index: int
    def __init__(self, collection: _Optional[str] = ..., timestamp: _Optional[int] = ..., keys: _Optional[_Iterable[bytes]] = ..., values: _Optional[_Iterable[bytes]] = ..., diffs: _Optional[_Iterable[int]] = ..., target_index: _Optional[int] = ...) -> None: ...

class ReadResponse(_message.Message):
    __slots__ = ("timestamp", "rows", "reservation", "batches", "updates_after", "history_versions", "history_version")
    class HistoryVersionsEntry(_message.Message):
        __slots__ = ("key", "value")
        KEY_FIELD_NUMBER: _ClassVar[int]
        VALUE_FIELD_NUMBER: _ClassVar[int]
        key: str
        value: int
        def __init__(self, key: _Optional[str] = ..., value: _Optional[int] = ...) -> None: ...
    TIMESTAMP_FIELD_NUMBER: _ClassVar[int]
    ROWS_FIELD_NUMBER: _ClassVar[int]
    RESERVATION_FIELD_NUMBER: _ClassVar[int]
    BATCHES_FIELD_NUMBER: _ClassVar[int]
    UPDATES_AFTER_FIELD_NUMBER: _ClassVar[int]
    HISTORY_VERSIONS_FIELD_NUMBER: _ClassVar[int]
    HISTORY_VERSION_FIELD_NUMBER: _ClassVar[int]
    timestamp: int
    rows: _containers.RepeatedCompositeFieldContainer[Row]
    reservation: int
    batches: _containers.RepeatedCompositeFieldContainer[RowBatch]
    updates_after: int
    history_versions: _containers.ScalarMap[str, int]
    history_version: int
    def __init__(self, timestamp: _Optional[int] = ..., rows: _Optional[_Iterable[_Union[Row, _Mapping]]] = ..., reservation: _Optional[int] = ..., batches: _Optional[_Iterable[_Union[RowBatch, _Mapping]]] = ..., updates_after: _Optional[int] = ..., history_versions: _Optional[_Mapping[str, int]] = ..., history_version: _Optional[int] = ...) -> None: ...

class SplitSnapshotRequest(_message.Message):
    __slots__ = ("collection", "count", "range", "timestamp", "freshness", "history_versions")
    class HistoryVersionsEntry(_message.Message):
        __slots__ = ("key", "value")
        KEY_FIELD_NUMBER: _ClassVar[int]
        VALUE_FIELD_NUMBER: _ClassVar[int]
        key: str
        value: int
        def __init__(self, key: _Optional[str] = ..., value: _Optional[int] = ...) -> None: ...
    COLLECTION_FIELD_NUMBER: _ClassVar[int]
    COUNT_FIELD_NUMBER: _ClassVar[int]
    RANGE_FIELD_NUMBER: _ClassVar[int]
    TIMESTAMP_FIELD_NUMBER: _ClassVar[int]
    FRESHNESS_FIELD_NUMBER: _ClassVar[int]
    HISTORY_VERSIONS_FIELD_NUMBER: _ClassVar[int]
    collection: str
    count: int
    range: KeyRange
    timestamp: int
    freshness: Freshness
    history_versions: _containers.ScalarMap[str, int]
    def __init__(self, collection: _Optional[str] = ..., count: _Optional[int] = ..., range: _Optional[_Union[KeyRange, _Mapping]] = ..., timestamp: _Optional[int] = ..., freshness: _Optional[_Union[Freshness, str]] = ..., history_versions: _Optional[_Mapping[str, int]] = ...) -> None: ...

class SplitSnapshotResponse(_message.Message):
    __slots__ = ("timestamp", "ranges", "history_versions")
    class HistoryVersionsEntry(_message.Message):
        __slots__ = ("key", "value")
        KEY_FIELD_NUMBER: _ClassVar[int]
        VALUE_FIELD_NUMBER: _ClassVar[int]
        key: str
        value: int
        def __init__(self, key: _Optional[str] = ..., value: _Optional[int] = ...) -> None: ...
    TIMESTAMP_FIELD_NUMBER: _ClassVar[int]
    RANGES_FIELD_NUMBER: _ClassVar[int]
    HISTORY_VERSIONS_FIELD_NUMBER: _ClassVar[int]
    timestamp: int
    ranges: _containers.RepeatedCompositeFieldContainer[KeyRange]
    history_versions: _containers.ScalarMap[str, int]
    def __init__(self, timestamp: _Optional[int] = ..., ranges: _Optional[_Iterable[_Union[KeyRange, _Mapping]]] = ..., history_versions: _Optional[_Mapping[str, int]] = ...) -> None: ...

class ExtendReservationRequest(_message.Message):
    __slots__ = ("reservation", "duration_ms")
    RESERVATION_FIELD_NUMBER: _ClassVar[int]
    DURATION_MS_FIELD_NUMBER: _ClassVar[int]
    reservation: int
    duration_ms: int
    def __init__(self, reservation: _Optional[int] = ..., duration_ms: _Optional[int] = ...) -> None: ...

class ExtendReservationResponse(_message.Message):
    __slots__ = ()
    def __init__(self) -> None: ...

class ReleaseReservationRequest(_message.Message):
    __slots__ = ("reservation",)
    RESERVATION_FIELD_NUMBER: _ClassVar[int]
    reservation: int
    def __init__(self, reservation: _Optional[int] = ...) -> None: ...

class ReleaseReservationResponse(_message.Message):
    __slots__ = ()
    def __init__(self) -> None: ...

class ListenRequest(_message.Message):
    __slots__ = ("targets", "from_timestamp", "as_batches", "history_version", "history_versions")
    class HistoryVersionsEntry(_message.Message):
        __slots__ = ("key", "value")
        KEY_FIELD_NUMBER: _ClassVar[int]
        VALUE_FIELD_NUMBER: _ClassVar[int]
        key: str
        value: int
        def __init__(self, key: _Optional[str] = ..., value: _Optional[int] = ...) -> None: ...
    TARGETS_FIELD_NUMBER: _ClassVar[int]
    FROM_TIMESTAMP_FIELD_NUMBER: _ClassVar[int]
    AS_BATCHES_FIELD_NUMBER: _ClassVar[int]
    HISTORY_VERSION_FIELD_NUMBER: _ClassVar[int]
    HISTORY_VERSIONS_FIELD_NUMBER: _ClassVar[int]
    targets: _containers.RepeatedCompositeFieldContainer[Target]
    from_timestamp: int
    as_batches: bool
    history_version: int
    history_versions: _containers.ScalarMap[str, int]
    def __init__(self, targets: _Optional[_Iterable[_Union[Target, _Mapping]]] = ..., from_timestamp: _Optional[int] = ..., as_batches: _Optional[bool] = ..., history_version: _Optional[int] = ..., history_versions: _Optional[_Mapping[str, int]] = ...) -> None: ...

class Update(_message.Message):
    __slots__ = ("collection", "key", "value", "timestamp", "diff")
    COLLECTION_FIELD_NUMBER: _ClassVar[int]
    KEY_FIELD_NUMBER: _ClassVar[int]
    VALUE_FIELD_NUMBER: _ClassVar[int]
    TIMESTAMP_FIELD_NUMBER: _ClassVar[int]
    DIFF_FIELD_NUMBER: _ClassVar[int]
    collection: str
    key: bytes
    value: bytes
    timestamp: int
    diff: int
    def __init__(self, collection: _Optional[str] = ..., key: _Optional[bytes] = ..., value: _Optional[bytes] = ..., timestamp: _Optional[int] = ..., diff: _Optional[int] = ...) -> None: ...

class ListenResponse(_message.Message):
    __slots__ = ("updates", "upper", "batches", "history_version")
    UPDATES_FIELD_NUMBER: _ClassVar[int]
    UPPER_FIELD_NUMBER: _ClassVar[int]
    BATCHES_FIELD_NUMBER: _ClassVar[int]
    HISTORY_VERSION_FIELD_NUMBER: _ClassVar[int]
    updates: _containers.RepeatedCompositeFieldContainer[Update]
    upper: int
    batches: _containers.RepeatedCompositeFieldContainer[RowBatch]
    history_version: int
    def __init__(self, updates: _Optional[_Iterable[_Union[Update, _Mapping]]] = ..., upper: _Optional[int] = ..., batches: _Optional[_Iterable[_Union[RowBatch, _Mapping]]] = ..., history_version: _Optional[int] = ...) -> None: ...

class AcquireHoldRequest(_message.Message):
    __slots__ = ("collections", "timestamp", "freshness", "collection_ids", "history_versions")
    class HistoryVersionsEntry(_message.Message):
        __slots__ = ("key", "value")
        KEY_FIELD_NUMBER: _ClassVar[int]
        VALUE_FIELD_NUMBER: _ClassVar[int]
        key: str
        value: int
        def __init__(self, key: _Optional[str] = ..., value: _Optional[int] = ...) -> None: ...
    COLLECTIONS_FIELD_NUMBER: _ClassVar[int]
    TIMESTAMP_FIELD_NUMBER: _ClassVar[int]
    FRESHNESS_FIELD_NUMBER: _ClassVar[int]
    COLLECTION_IDS_FIELD_NUMBER: _ClassVar[int]
    HISTORY_VERSIONS_FIELD_NUMBER: _ClassVar[int]
    collections: _containers.RepeatedScalarFieldContainer[str]
    timestamp: int
    freshness: Freshness
    collection_ids: _containers.RepeatedScalarFieldContainer[int]
    history_versions: _containers.ScalarMap[str, int]
    def __init__(self, collections: _Optional[_Iterable[str]] = ..., timestamp: _Optional[int] = ..., freshness: _Optional[_Union[Freshness, str]] = ..., collection_ids: _Optional[_Iterable[int]] = ..., history_versions: _Optional[_Mapping[str, int]] = ...) -> None: ...

class AcquireHoldResponse(_message.Message):
    __slots__ = ("hold", "timestamp", "timeout_ms", "collection_ids", "history_versions")
    class HistoryVersionsEntry(_message.Message):
        __slots__ = ("key", "value")
        KEY_FIELD_NUMBER: _ClassVar[int]
        VALUE_FIELD_NUMBER: _ClassVar[int]
        key: str
        value: int
        def __init__(self, key: _Optional[str] = ..., value: _Optional[int] = ...) -> None: ...
    HOLD_FIELD_NUMBER: _ClassVar[int]
    TIMESTAMP_FIELD_NUMBER: _ClassVar[int]
    TIMEOUT_MS_FIELD_NUMBER: _ClassVar[int]
    COLLECTION_IDS_FIELD_NUMBER: _ClassVar[int]
    HISTORY_VERSIONS_FIELD_NUMBER: _ClassVar[int]
    hold: int
    timestamp: int
    timeout_ms: int
    collection_ids: _containers.RepeatedScalarFieldContainer[int]
    history_versions: _containers.ScalarMap[str, int]
    def __init__(self, hold: _Optional[int] = ..., timestamp: _Optional[int] = ..., timeout_ms: _Optional[int] = ..., collection_ids: _Optional[_Iterable[int]] = ..., history_versions: _Optional[_Mapping[str, int]] = ...) -> None: ...

class RenewHoldRequest(_message.Message):
    __slots__ = ("hold",)
    HOLD_FIELD_NUMBER: _ClassVar[int]
    hold: int
    def __init__(self, hold: _Optional[int] = ...) -> None: ...

class RenewHoldResponse(_message.Message):
    __slots__ = ()
    def __init__(self) -> None: ...

class ReleaseHoldRequest(_message.Message):
    __slots__ = ("hold",)
    HOLD_FIELD_NUMBER: _ClassVar[int]
    hold: int
    def __init__(self, hold: _Optional[int] = ...) -> None: ...

class ReleaseHoldResponse(_message.Message):
    __slots__ = ()
    def __init__(self) -> None: ...

class Savepoint(_message.Message):
    __slots__ = ("name", "since", "collections", "history_versions", "ttl_ms", "remaining_ttl_ms", "is_outdated", "advance_id")
    class HistoryVersionsEntry(_message.Message):
        __slots__ = ("key", "value")
        KEY_FIELD_NUMBER: _ClassVar[int]
        VALUE_FIELD_NUMBER: _ClassVar[int]
        key: str
        value: int
        def __init__(self, key: _Optional[str] = ..., value: _Optional[int] = ...) -> None: ...
    NAME_FIELD_NUMBER: _ClassVar[int]
    SINCE_FIELD_NUMBER: _ClassVar[int]
    COLLECTIONS_FIELD_NUMBER: _ClassVar[int]
    HISTORY_VERSIONS_FIELD_NUMBER: _ClassVar[int]
    TTL_MS_FIELD_NUMBER: _ClassVar[int]
    REMAINING_TTL_MS_FIELD_NUMBER: _ClassVar[int]
    IS_OUTDATED_FIELD_NUMBER: _ClassVar[int]
    ADVANCE_ID_FIELD_NUMBER: _ClassVar[int]
    name: str
    since: int
    collections: _containers.RepeatedScalarFieldContainer[str]
    history_versions: _containers.ScalarMap[str, int]
    ttl_ms: int
    remaining_ttl_ms: int
    is_outdated: bool
    advance_id: str
    def __init__(self, name: _Optional[str] = ..., since: _Optional[int] = ..., collections: _Optional[_Iterable[str]] = ..., history_versions: _Optional[_Mapping[str, int]] = ..., ttl_ms: _Optional[int] = ..., remaining_ttl_ms: _Optional[int] = ..., is_outdated: _Optional[bool] = ..., advance_id: _Optional[str] = ...) -> None: ...

class CreateSavepointRequest(_message.Message):
    __slots__ = ("name", "collections", "ttl_ms", "timestamp", "freshness", "history_versions", "issued_at")
    class HistoryVersionsEntry(_message.Message):
        __slots__ = ("key", "value")
        KEY_FIELD_NUMBER: _ClassVar[int]
        VALUE_FIELD_NUMBER: _ClassVar[int]
        key: str
        value: int
        def __init__(self, key: _Optional[str] = ..., value: _Optional[int] = ...) -> None: ...
    NAME_FIELD_NUMBER: _ClassVar[int]
    COLLECTIONS_FIELD_NUMBER: _ClassVar[int]
    TTL_MS_FIELD_NUMBER: _ClassVar[int]
    TIMESTAMP_FIELD_NUMBER: _ClassVar[int]
    FRESHNESS_FIELD_NUMBER: _ClassVar[int]
    HISTORY_VERSIONS_FIELD_NUMBER: _ClassVar[int]
    ISSUED_AT_FIELD_NUMBER: _ClassVar[int]
    name: str
    collections: _containers.RepeatedScalarFieldContainer[str]
    ttl_ms: int
    timestamp: int
    freshness: Freshness
    history_versions: _containers.ScalarMap[str, int]
    issued_at: int
    def __init__(self, name: _Optional[str] = ..., collections: _Optional[_Iterable[str]] = ..., ttl_ms: _Optional[int] = ..., timestamp: _Optional[int] = ..., freshness: _Optional[_Union[Freshness, str]] = ..., history_versions: _Optional[_Mapping[str, int]] = ..., issued_at: _Optional[int] = ...) -> None: ...

class AdvanceSavepointRequest(_message.Message):
    __slots__ = ("name", "timestamp", "freshness", "ttl_ms", "is_dry_run", "history_versions", "advance_id")
    class HistoryVersionsEntry(_message.Message):
        __slots__ = ("key", "value")
        KEY_FIELD_NUMBER: _ClassVar[int]
        VALUE_FIELD_NUMBER: _ClassVar[int]
        key: str
        value: int
        def __init__(self, key: _Optional[str] = ..., value: _Optional[int] = ...) -> None: ...
    NAME_FIELD_NUMBER: _ClassVar[int]
    TIMESTAMP_FIELD_NUMBER: _ClassVar[int]
    FRESHNESS_FIELD_NUMBER: _ClassVar[int]
    TTL_MS_FIELD_NUMBER: _ClassVar[int]
    IS_DRY_RUN_FIELD_NUMBER: _ClassVar[int]
    HISTORY_VERSIONS_FIELD_NUMBER: _ClassVar[int]
    ADVANCE_ID_FIELD_NUMBER: _ClassVar[int]
    name: str
    timestamp: int
    freshness: Freshness
    ttl_ms: int
    is_dry_run: bool
    history_versions: _containers.ScalarMap[str, int]
    advance_id: str
    def __init__(self, name: _Optional[str] = ..., timestamp: _Optional[int] = ..., freshness: _Optional[_Union[Freshness, str]] = ..., ttl_ms: _Optional[int] = ..., is_dry_run: _Optional[bool] = ..., history_versions: _Optional[_Mapping[str, int]] = ..., advance_id: _Optional[str] = ...) -> None: ...

class GetSavepointRequest(_message.Message):
    __slots__ = ("name",)
    NAME_FIELD_NUMBER: _ClassVar[int]
    name: str
    def __init__(self, name: _Optional[str] = ...) -> None: ...

class DropSavepointRequest(_message.Message):
    __slots__ = ("name", "issued_at")
    NAME_FIELD_NUMBER: _ClassVar[int]
    ISSUED_AT_FIELD_NUMBER: _ClassVar[int]
    name: str
    issued_at: int
    def __init__(self, name: _Optional[str] = ..., issued_at: _Optional[int] = ...) -> None: ...

class DropSavepointResponse(_message.Message):
    __slots__ = ()
    def __init__(self) -> None: ...

class ListSavepointsRequest(_message.Message):
    __slots__ = ("tenant",)
    TENANT_FIELD_NUMBER: _ClassVar[int]
    tenant: str
    def __init__(self, tenant: _Optional[str] = ...) -> None: ...

class ListSavepointsResponse(_message.Message):
    __slots__ = ("savepoints",)
    SAVEPOINTS_FIELD_NUMBER: _ClassVar[int]
    savepoints: _containers.RepeatedCompositeFieldContainer[Savepoint]
    def __init__(self, savepoints: _Optional[_Iterable[_Union[Savepoint, _Mapping]]] = ...) -> None: ...

class CreateCollectionsRequest(_message.Message):
    __slots__ = ("names", "kind", "retention_ms", "issued_at")
    NAMES_FIELD_NUMBER: _ClassVar[int]
    KIND_FIELD_NUMBER: _ClassVar[int]
    RETENTION_MS_FIELD_NUMBER: _ClassVar[int]
    ISSUED_AT_FIELD_NUMBER: _ClassVar[int]
    names: _containers.RepeatedScalarFieldContainer[str]
    kind: CollectionKind
    retention_ms: int
    issued_at: int
    def __init__(self, names: _Optional[_Iterable[str]] = ..., kind: _Optional[_Union[CollectionKind, str]] = ..., retention_ms: _Optional[int] = ..., issued_at: _Optional[int] = ...) -> None: ...

class CreateCollectionsResponse(_message.Message):
    __slots__ = ()
    def __init__(self) -> None: ...

class DropCollectionsRequest(_message.Message):
    __slots__ = ("names", "cascade", "force", "issued_at")
    NAMES_FIELD_NUMBER: _ClassVar[int]
    CASCADE_FIELD_NUMBER: _ClassVar[int]
    FORCE_FIELD_NUMBER: _ClassVar[int]
    ISSUED_AT_FIELD_NUMBER: _ClassVar[int]
    names: _containers.RepeatedScalarFieldContainer[str]
    cascade: bool
    force: bool
    issued_at: int
    def __init__(self, names: _Optional[_Iterable[str]] = ..., cascade: _Optional[bool] = ..., force: _Optional[bool] = ..., issued_at: _Optional[int] = ...) -> None: ...

class DropCollectionsResponse(_message.Message):
    __slots__ = ("views",)
    VIEWS_FIELD_NUMBER: _ClassVar[int]
    views: _containers.RepeatedScalarFieldContainer[str]
    def __init__(self, views: _Optional[_Iterable[str]] = ...) -> None: ...

class RenameCollectionRequest(_message.Message):
    __slots__ = ("name", "new_name", "issued_at")
    NAME_FIELD_NUMBER: _ClassVar[int]
    NEW_NAME_FIELD_NUMBER: _ClassVar[int]
    ISSUED_AT_FIELD_NUMBER: _ClassVar[int]
    name: str
    new_name: str
    issued_at: int
    def __init__(self, name: _Optional[str] = ..., new_name: _Optional[str] = ..., issued_at: _Optional[int] = ...) -> None: ...

class RenameCollectionResponse(_message.Message):
    __slots__ = ()
    def __init__(self) -> None: ...

class SwapCollectionsRequest(_message.Message):
    __slots__ = ("first", "second", "issued_at")
    FIRST_FIELD_NUMBER: _ClassVar[int]
    SECOND_FIELD_NUMBER: _ClassVar[int]
    ISSUED_AT_FIELD_NUMBER: _ClassVar[int]
    first: str
    second: str
    issued_at: int
    def __init__(self, first: _Optional[str] = ..., second: _Optional[str] = ..., issued_at: _Optional[int] = ...) -> None: ...

class SwapCollectionsResponse(_message.Message):
    __slots__ = ()
    def __init__(self) -> None: ...

class ListCollectionsRequest(_message.Message):
    __slots__ = ("tenant",)
    TENANT_FIELD_NUMBER: _ClassVar[int]
    tenant: str
    def __init__(self, tenant: _Optional[str] = ...) -> None: ...

class Collection(_message.Message):
    __slots__ = ("name", "kind")
    NAME_FIELD_NUMBER: _ClassVar[int]
    KIND_FIELD_NUMBER: _ClassVar[int]
    name: str
    kind: CollectionKind
    def __init__(self, name: _Optional[str] = ..., kind: _Optional[_Union[CollectionKind, str]] = ...) -> None: ...

class ListCollectionsResponse(_message.Message):
    __slots__ = ("collections",)
    COLLECTIONS_FIELD_NUMBER: _ClassVar[int]
    collections: _containers.RepeatedCompositeFieldContainer[Collection]
    def __init__(self, collections: _Optional[_Iterable[_Union[Collection, _Mapping]]] = ...) -> None: ...

class DescribeCollectionRequest(_message.Message):
    __slots__ = ("name",)
    NAME_FIELD_NUMBER: _ClassVar[int]
    name: str
    def __init__(self, name: _Optional[str] = ...) -> None: ...

class DescribeCollectionResponse(_message.Message):
    __slots__ = ("name", "kind", "since", "upper", "retention_ms", "metadata", "metadata_version", "history_version", "is_replacement")
    NAME_FIELD_NUMBER: _ClassVar[int]
    KIND_FIELD_NUMBER: _ClassVar[int]
    SINCE_FIELD_NUMBER: _ClassVar[int]
    UPPER_FIELD_NUMBER: _ClassVar[int]
    RETENTION_MS_FIELD_NUMBER: _ClassVar[int]
    METADATA_FIELD_NUMBER: _ClassVar[int]
    METADATA_VERSION_FIELD_NUMBER: _ClassVar[int]
    HISTORY_VERSION_FIELD_NUMBER: _ClassVar[int]
    IS_REPLACEMENT_FIELD_NUMBER: _ClassVar[int]
    name: str
    kind: CollectionKind
    since: int
    upper: int
    retention_ms: int
    metadata: bytes
    metadata_version: int
    history_version: int
    is_replacement: bool
    def __init__(self, name: _Optional[str] = ..., kind: _Optional[_Union[CollectionKind, str]] = ..., since: _Optional[int] = ..., upper: _Optional[int] = ..., retention_ms: _Optional[int] = ..., metadata: _Optional[bytes] = ..., metadata_version: _Optional[int] = ..., history_version: _Optional[int] = ..., is_replacement: _Optional[bool] = ...) -> None: ...

class SetMetadataRequest(_message.Message):
    __slots__ = ("name", "metadata", "expected_version", "lease")
    NAME_FIELD_NUMBER: _ClassVar[int]
    METADATA_FIELD_NUMBER: _ClassVar[int]
    EXPECTED_VERSION_FIELD_NUMBER: _ClassVar[int]
    LEASE_FIELD_NUMBER: _ClassVar[int]
    name: str
    metadata: bytes
    expected_version: int
    lease: int
    def __init__(self, name: _Optional[str] = ..., metadata: _Optional[bytes] = ..., expected_version: _Optional[int] = ..., lease: _Optional[int] = ...) -> None: ...

class SetMetadataResponse(_message.Message):
    __slots__ = ("metadata_version",)
    METADATA_VERSION_FIELD_NUMBER: _ClassVar[int]
    metadata_version: int
    def __init__(self, metadata_version: _Optional[int] = ...) -> None: ...

class CreateViewRequest(_message.Message):
    __slots__ = ("name", "cluster", "op", "inputs", "plan", "issued_at")
    NAME_FIELD_NUMBER: _ClassVar[int]
    CLUSTER_FIELD_NUMBER: _ClassVar[int]
    OP_FIELD_NUMBER: _ClassVar[int]
    INPUTS_FIELD_NUMBER: _ClassVar[int]
    PLAN_FIELD_NUMBER: _ClassVar[int]
    ISSUED_AT_FIELD_NUMBER: _ClassVar[int]
    name: str
    cluster: str
    op: str
    inputs: _containers.RepeatedScalarFieldContainer[str]
    plan: str
    issued_at: int
    def __init__(self, name: _Optional[str] = ..., cluster: _Optional[str] = ..., op: _Optional[str] = ..., inputs: _Optional[_Iterable[str]] = ..., plan: _Optional[str] = ..., issued_at: _Optional[int] = ...) -> None: ...

class CreateViewResponse(_message.Message):
    __slots__ = ()
    def __init__(self) -> None: ...

class ReplaceViewRequest(_message.Message):
    __slots__ = ("name", "op", "inputs", "plan", "issued_at")
    NAME_FIELD_NUMBER: _ClassVar[int]
    OP_FIELD_NUMBER: _ClassVar[int]
    INPUTS_FIELD_NUMBER: _ClassVar[int]
    PLAN_FIELD_NUMBER: _ClassVar[int]
    ISSUED_AT_FIELD_NUMBER: _ClassVar[int]
    name: str
    op: str
    inputs: _containers.RepeatedScalarFieldContainer[str]
    plan: str
    issued_at: int
    def __init__(self, name: _Optional[str] = ..., op: _Optional[str] = ..., inputs: _Optional[_Iterable[str]] = ..., plan: _Optional[str] = ..., issued_at: _Optional[int] = ...) -> None: ...

class ReplaceViewResponse(_message.Message):
    __slots__ = ("is_replaced",)
    IS_REPLACED_FIELD_NUMBER: _ClassVar[int]
    is_replaced: bool
    def __init__(self, is_replaced: _Optional[bool] = ...) -> None: ...

class DropViewRequest(_message.Message):
    __slots__ = ("name", "issued_at")
    NAME_FIELD_NUMBER: _ClassVar[int]
    ISSUED_AT_FIELD_NUMBER: _ClassVar[int]
    name: str
    issued_at: int
    def __init__(self, name: _Optional[str] = ..., issued_at: _Optional[int] = ...) -> None: ...

class DropViewResponse(_message.Message):
    __slots__ = ()
    def __init__(self) -> None: ...

class ListViewsRequest(_message.Message):
    __slots__ = ("tenant",)
    TENANT_FIELD_NUMBER: _ClassVar[int]
    tenant: str
    def __init__(self, tenant: _Optional[str] = ...) -> None: ...

class View(_message.Message):
    __slots__ = ("name", "cluster", "op", "inputs", "state", "cause", "current_replica_count")
    NAME_FIELD_NUMBER: _ClassVar[int]
    CLUSTER_FIELD_NUMBER: _ClassVar[int]
    OP_FIELD_NUMBER: _ClassVar[int]
    INPUTS_FIELD_NUMBER: _ClassVar[int]
    STATE_FIELD_NUMBER: _ClassVar[int]
    CAUSE_FIELD_NUMBER: _ClassVar[int]
    CURRENT_REPLICA_COUNT_FIELD_NUMBER: _ClassVar[int]
    name: str
    cluster: str
    op: str
    inputs: _containers.RepeatedScalarFieldContainer[str]
    state: str
    cause: str
    current_replica_count: int
    def __init__(self, name: _Optional[str] = ..., cluster: _Optional[str] = ..., op: _Optional[str] = ..., inputs: _Optional[_Iterable[str]] = ..., state: _Optional[str] = ..., cause: _Optional[str] = ..., current_replica_count: _Optional[int] = ...) -> None: ...

class ListViewsResponse(_message.Message):
    __slots__ = ("views",)
    VIEWS_FIELD_NUMBER: _ClassVar[int]
    views: _containers.RepeatedCompositeFieldContainer[View]
    def __init__(self, views: _Optional[_Iterable[_Union[View, _Mapping]]] = ...) -> None: ...

class SetReplicaCountRequest(_message.Message):
    __slots__ = ("cluster", "replica_count", "issued_at")
    CLUSTER_FIELD_NUMBER: _ClassVar[int]
    REPLICA_COUNT_FIELD_NUMBER: _ClassVar[int]
    ISSUED_AT_FIELD_NUMBER: _ClassVar[int]
    cluster: str
    replica_count: int
    issued_at: int
    def __init__(self, cluster: _Optional[str] = ..., replica_count: _Optional[int] = ..., issued_at: _Optional[int] = ...) -> None: ...

class SetReplicaCountResponse(_message.Message):
    __slots__ = ()
    def __init__(self) -> None: ...

class ListClustersRequest(_message.Message):
    __slots__ = ()
    def __init__(self) -> None: ...

class Cluster(_message.Message):
    __slots__ = ("name", "replica_count", "controller_count", "worker_count", "view_count", "hydrating_view_count", "failed_view_count", "under_replicated_view_count")
    NAME_FIELD_NUMBER: _ClassVar[int]
    REPLICA_COUNT_FIELD_NUMBER: _ClassVar[int]
    CONTROLLER_COUNT_FIELD_NUMBER: _ClassVar[int]
    WORKER_COUNT_FIELD_NUMBER: _ClassVar[int]
    VIEW_COUNT_FIELD_NUMBER: _ClassVar[int]
    HYDRATING_VIEW_COUNT_FIELD_NUMBER: _ClassVar[int]
    FAILED_VIEW_COUNT_FIELD_NUMBER: _ClassVar[int]
    UNDER_REPLICATED_VIEW_COUNT_FIELD_NUMBER: _ClassVar[int]
    name: str
    replica_count: int
    controller_count: int
    worker_count: int
    view_count: int
    hydrating_view_count: int
    failed_view_count: int
    under_replicated_view_count: int
    def __init__(self, name: _Optional[str] = ..., replica_count: _Optional[int] = ..., controller_count: _Optional[int] = ..., worker_count: _Optional[int] = ..., view_count: _Optional[int] = ..., hydrating_view_count: _Optional[int] = ..., failed_view_count: _Optional[int] = ..., under_replicated_view_count: _Optional[int] = ...) -> None: ...

class ListClustersResponse(_message.Message):
    __slots__ = ("clusters",)
    CLUSTERS_FIELD_NUMBER: _ClassVar[int]
    clusters: _containers.RepeatedCompositeFieldContainer[Cluster]
    def __init__(self, clusters: _Optional[_Iterable[_Union[Cluster, _Mapping]]] = ...) -> None: ...

class ListTenantsRequest(_message.Message):
    __slots__ = ("tenant",)
    TENANT_FIELD_NUMBER: _ClassVar[int]
    tenant: str
    def __init__(self, tenant: _Optional[str] = ...) -> None: ...

class Tenant(_message.Message):
    __slots__ = ("name", "state", "collection_count", "stored_bytes", "written_bytes", "read_bytes")
    NAME_FIELD_NUMBER: _ClassVar[int]
    STATE_FIELD_NUMBER: _ClassVar[int]
    COLLECTION_COUNT_FIELD_NUMBER: _ClassVar[int]
    STORED_BYTES_FIELD_NUMBER: _ClassVar[int]
    WRITTEN_BYTES_FIELD_NUMBER: _ClassVar[int]
    READ_BYTES_FIELD_NUMBER: _ClassVar[int]
    name: str
    state: str
    collection_count: int
    stored_bytes: int
    written_bytes: int
    read_bytes: int
    def __init__(self, name: _Optional[str] = ..., state: _Optional[str] = ..., collection_count: _Optional[int] = ..., stored_bytes: _Optional[int] = ..., written_bytes: _Optional[int] = ..., read_bytes: _Optional[int] = ...) -> None: ...

class ListTenantsResponse(_message.Message):
    __slots__ = ("tenants",)
    TENANTS_FIELD_NUMBER: _ClassVar[int]
    tenants: _containers.RepeatedCompositeFieldContainer[Tenant]
    def __init__(self, tenants: _Optional[_Iterable[_Union[Tenant, _Mapping]]] = ...) -> None: ...

class DropTenantRequest(_message.Message):
    __slots__ = ("tenant", "force", "issued_at")
    TENANT_FIELD_NUMBER: _ClassVar[int]
    FORCE_FIELD_NUMBER: _ClassVar[int]
    ISSUED_AT_FIELD_NUMBER: _ClassVar[int]
    tenant: str
    force: bool
    issued_at: int
    def __init__(self, tenant: _Optional[str] = ..., force: _Optional[bool] = ..., issued_at: _Optional[int] = ...) -> None: ...

class DropTenantResponse(_message.Message):
    __slots__ = ("tenant_id",)
    TENANT_ID_FIELD_NUMBER: _ClassVar[int]
    tenant_id: int
    def __init__(self, tenant_id: _Optional[int] = ...) -> None: ...

class GetErasureRequest(_message.Message):
    __slots__ = ("tenant", "tenant_id")
    TENANT_FIELD_NUMBER: _ClassVar[int]
    TENANT_ID_FIELD_NUMBER: _ClassVar[int]
    tenant: str
    tenant_id: int
    def __init__(self, tenant: _Optional[str] = ..., tenant_id: _Optional[int] = ...) -> None: ...

class GetErasureResponse(_message.Message):
    __slots__ = ("is_erased", "progress", "unerased_nodes")
    IS_ERASED_FIELD_NUMBER: _ClassVar[int]
    PROGRESS_FIELD_NUMBER: _ClassVar[int]
    UNERASED_NODES_FIELD_NUMBER: _ClassVar[int]
    is_erased: bool
    progress: str
    unerased_nodes: _containers.RepeatedScalarFieldContainer[int]
    def __init__(self, is_erased: _Optional[bool] = ..., progress: _Optional[str] = ..., unerased_nodes: _Optional[_Iterable[int]] = ...) -> None: ...
