from jovial.v1 import session_pb2 as _session_pb2
from google.protobuf.internal import containers as _containers
from google.protobuf import descriptor as _descriptor
from google.protobuf import message as _message
from collections.abc import Iterable as _Iterable, Mapping as _Mapping
from typing import ClassVar as _ClassVar, Optional as _Optional, Union as _Union

DESCRIPTOR: _descriptor.FileDescriptor

class OpenLeaseRequest(_message.Message):
    __slots__ = ("name", "cluster", "address", "duration_ms")
    NAME_FIELD_NUMBER: _ClassVar[int]
    CLUSTER_FIELD_NUMBER: _ClassVar[int]
    ADDRESS_FIELD_NUMBER: _ClassVar[int]
    DURATION_MS_FIELD_NUMBER: _ClassVar[int]
    name: str
    cluster: str
    address: str
    duration_ms: int
    def __init__(self, name: _Optional[str] = ..., cluster: _Optional[str] = ..., address: _Optional[str] = ..., duration_ms: _Optional[int] = ...) -> None: ...

class OpenLeaseResponse(_message.Message):
    __slots__ = ("lease", "lease_id", "renew_interval_ms", "timeout_ms")
    LEASE_FIELD_NUMBER: _ClassVar[int]
    LEASE_ID_FIELD_NUMBER: _ClassVar[int]
    RENEW_INTERVAL_MS_FIELD_NUMBER: _ClassVar[int]
    TIMEOUT_MS_FIELD_NUMBER: _ClassVar[int]
    lease: int
    lease_id: int
    renew_interval_ms: int
    timeout_ms: int
    def __init__(self, lease: _Optional[int] = ..., lease_id: _Optional[int] = ..., renew_interval_ms: _Optional[int] = ..., timeout_ms: _Optional[int] = ...) -> None: ...

class RenewLeaseRequest(_message.Message):
    __slots__ = ("lease",)
    LEASE_FIELD_NUMBER: _ClassVar[int]
    lease: int
    def __init__(self, lease: _Optional[int] = ...) -> None: ...

class RenewLeaseResponse(_message.Message):
    __slots__ = ("is_active",)
    IS_ACTIVE_FIELD_NUMBER: _ClassVar[int]
    is_active: bool
    def __init__(self, is_active: _Optional[bool] = ...) -> None: ...

class CloseLeaseRequest(_message.Message):
    __slots__ = ("lease",)
    LEASE_FIELD_NUMBER: _ClassVar[int]
    lease: int
    def __init__(self, lease: _Optional[int] = ...) -> None: ...

class CloseLeaseResponse(_message.Message):
    __slots__ = ("ended_lease_id",)
    ENDED_LEASE_ID_FIELD_NUMBER: _ClassVar[int]
    ended_lease_id: int
    def __init__(self, ended_lease_id: _Optional[int] = ...) -> None: ...

class CampaignRequest(_message.Message):
    __slots__ = ("lease", "role")
    LEASE_FIELD_NUMBER: _ClassVar[int]
    ROLE_FIELD_NUMBER: _ClassVar[int]
    lease: int
    role: str
    def __init__(self, lease: _Optional[int] = ..., role: _Optional[str] = ...) -> None: ...

class CampaignResponse(_message.Message):
    __slots__ = ("lease", "lease_id", "epoch")
    LEASE_FIELD_NUMBER: _ClassVar[int]
    LEASE_ID_FIELD_NUMBER: _ClassVar[int]
    EPOCH_FIELD_NUMBER: _ClassVar[int]
    lease: int
    lease_id: int
    epoch: int
    def __init__(self, lease: _Optional[int] = ..., lease_id: _Optional[int] = ..., epoch: _Optional[int] = ...) -> None: ...

class WatchMembershipRequest(_message.Message):
    __slots__ = ("cluster",)
    CLUSTER_FIELD_NUMBER: _ClassVar[int]
    cluster: str
    def __init__(self, cluster: _Optional[str] = ...) -> None: ...

class Member(_message.Message):
    __slots__ = ("lease_id", "kind", "name", "cluster", "address", "is_leaving")
    LEASE_ID_FIELD_NUMBER: _ClassVar[int]
    KIND_FIELD_NUMBER: _ClassVar[int]
    NAME_FIELD_NUMBER: _ClassVar[int]
    CLUSTER_FIELD_NUMBER: _ClassVar[int]
    ADDRESS_FIELD_NUMBER: _ClassVar[int]
    IS_LEAVING_FIELD_NUMBER: _ClassVar[int]
    lease_id: int
    kind: str
    name: str
    cluster: str
    address: str
    is_leaving: bool
    def __init__(self, lease_id: _Optional[int] = ..., kind: _Optional[str] = ..., name: _Optional[str] = ..., cluster: _Optional[str] = ..., address: _Optional[str] = ..., is_leaving: _Optional[bool] = ...) -> None: ...

class Leader(_message.Message):
    __slots__ = ("role", "epoch", "member", "standby_count")
    ROLE_FIELD_NUMBER: _ClassVar[int]
    EPOCH_FIELD_NUMBER: _ClassVar[int]
    MEMBER_FIELD_NUMBER: _ClassVar[int]
    STANDBY_COUNT_FIELD_NUMBER: _ClassVar[int]
    role: str
    epoch: int
    member: Member
    standby_count: int
    def __init__(self, role: _Optional[str] = ..., epoch: _Optional[int] = ..., member: _Optional[_Union[Member, _Mapping]] = ..., standby_count: _Optional[int] = ...) -> None: ...

class WatchMembershipResponse(_message.Message):
    __slots__ = ("members", "leaders")
    MEMBERS_FIELD_NUMBER: _ClassVar[int]
    LEADERS_FIELD_NUMBER: _ClassVar[int]
    members: _containers.RepeatedCompositeFieldContainer[Member]
    leaders: _containers.RepeatedCompositeFieldContainer[Leader]
    def __init__(self, members: _Optional[_Iterable[_Union[Member, _Mapping]]] = ..., leaders: _Optional[_Iterable[_Union[Leader, _Mapping]]] = ...) -> None: ...

class WatchCatalogRequest(_message.Message):
    __slots__ = ("tenant",)
    TENANT_FIELD_NUMBER: _ClassVar[int]
    tenant: str
    def __init__(self, tenant: _Optional[str] = ...) -> None: ...

class CreatedCollection(_message.Message):
    __slots__ = ("name", "kind", "collection_id")
    NAME_FIELD_NUMBER: _ClassVar[int]
    KIND_FIELD_NUMBER: _ClassVar[int]
    COLLECTION_ID_FIELD_NUMBER: _ClassVar[int]
    name: str
    kind: _session_pb2.CollectionKind
    collection_id: int
    def __init__(self, name: _Optional[str] = ..., kind: _Optional[_Union[_session_pb2.CollectionKind, str]] = ..., collection_id: _Optional[int] = ...) -> None: ...

class WatchCatalogResponse(_message.Message):
    __slots__ = ("created", "dropped")
    CREATED_FIELD_NUMBER: _ClassVar[int]
    DROPPED_FIELD_NUMBER: _ClassVar[int]
    created: _containers.RepeatedCompositeFieldContainer[CreatedCollection]
    dropped: _containers.RepeatedScalarFieldContainer[str]
    def __init__(self, created: _Optional[_Iterable[_Union[CreatedCollection, _Mapping]]] = ..., dropped: _Optional[_Iterable[str]] = ...) -> None: ...

class WatchFrontiersRequest(_message.Message):
    __slots__ = ("collections", "interval_ms")
    COLLECTIONS_FIELD_NUMBER: _ClassVar[int]
    INTERVAL_MS_FIELD_NUMBER: _ClassVar[int]
    collections: _containers.RepeatedScalarFieldContainer[str]
    interval_ms: int
    def __init__(self, collections: _Optional[_Iterable[str]] = ..., interval_ms: _Optional[int] = ...) -> None: ...

class WatchFrontiersResponse(_message.Message):
    __slots__ = ("indexes", "sinces", "uppers", "history_versions")
    INDEXES_FIELD_NUMBER: _ClassVar[int]
    SINCES_FIELD_NUMBER: _ClassVar[int]
    UPPERS_FIELD_NUMBER: _ClassVar[int]
    HISTORY_VERSIONS_FIELD_NUMBER: _ClassVar[int]
    indexes: _containers.RepeatedScalarFieldContainer[int]
    sinces: _containers.RepeatedScalarFieldContainer[int]
    uppers: _containers.RepeatedScalarFieldContainer[int]
    history_versions: _containers.RepeatedScalarFieldContainer[int]
    def __init__(self, indexes: _Optional[_Iterable[int]] = ..., sinces: _Optional[_Iterable[int]] = ..., uppers: _Optional[_Iterable[int]] = ..., history_versions: _Optional[_Iterable[int]] = ...) -> None: ...

class AddHoldsRequest(_message.Message):
    __slots__ = ("lease", "sinces", "at_least", "history_versions", "sequence")
    class SincesEntry(_message.Message):
        __slots__ = ("key", "value")
        KEY_FIELD_NUMBER: _ClassVar[int]
        VALUE_FIELD_NUMBER: _ClassVar[int]
        key: str
        value: int
        def __init__(self, key: _Optional[str] = ..., value: _Optional[int] = ...) -> None: ...
    class HistoryVersionsEntry(_message.Message):
        __slots__ = ("key", "value")
        KEY_FIELD_NUMBER: _ClassVar[int]
        VALUE_FIELD_NUMBER: _ClassVar[int]
        key: str
        value: int
        def __init__(self, key: _Optional[str] = ..., value: _Optional[int] = ...) -> None: ...
    LEASE_FIELD_NUMBER: _ClassVar[int]
    SINCES_FIELD_NUMBER: _ClassVar[int]
    AT_LEAST_FIELD_NUMBER: _ClassVar[int]
    HISTORY_VERSIONS_FIELD_NUMBER: _ClassVar[int]
    SEQUENCE_FIELD_NUMBER: _ClassVar[int]
    lease: int
    sinces: _containers.ScalarMap[str, int]
    at_least: bool
    history_versions: _containers.ScalarMap[str, int]
    sequence: int
    def __init__(self, lease: _Optional[int] = ..., sinces: _Optional[_Mapping[str, int]] = ..., at_least: _Optional[bool] = ..., history_versions: _Optional[_Mapping[str, int]] = ..., sequence: _Optional[int] = ...) -> None: ...

class AddHoldsResponse(_message.Message):
    __slots__ = ("sinces", "history_versions")
    class SincesEntry(_message.Message):
        __slots__ = ("key", "value")
        KEY_FIELD_NUMBER: _ClassVar[int]
        VALUE_FIELD_NUMBER: _ClassVar[int]
        key: str
        value: int
        def __init__(self, key: _Optional[str] = ..., value: _Optional[int] = ...) -> None: ...
    class HistoryVersionsEntry(_message.Message):
        __slots__ = ("key", "value")
        KEY_FIELD_NUMBER: _ClassVar[int]
        VALUE_FIELD_NUMBER: _ClassVar[int]
        key: str
        value: int
        def __init__(self, key: _Optional[str] = ..., value: _Optional[int] = ...) -> None: ...
    SINCES_FIELD_NUMBER: _ClassVar[int]
    HISTORY_VERSIONS_FIELD_NUMBER: _ClassVar[int]
    sinces: _containers.ScalarMap[str, int]
    history_versions: _containers.ScalarMap[str, int]
    def __init__(self, sinces: _Optional[_Mapping[str, int]] = ..., history_versions: _Optional[_Mapping[str, int]] = ...) -> None: ...

class DowngradeHoldsRequest(_message.Message):
    __slots__ = ("lease", "sinces", "sequence", "history_versions")
    class SincesEntry(_message.Message):
        __slots__ = ("key", "value")
        KEY_FIELD_NUMBER: _ClassVar[int]
        VALUE_FIELD_NUMBER: _ClassVar[int]
        key: str
        value: int
        def __init__(self, key: _Optional[str] = ..., value: _Optional[int] = ...) -> None: ...
    class HistoryVersionsEntry(_message.Message):
        __slots__ = ("key", "value")
        KEY_FIELD_NUMBER: _ClassVar[int]
        VALUE_FIELD_NUMBER: _ClassVar[int]
        key: str
        value: int
        def __init__(self, key: _Optional[str] = ..., value: _Optional[int] = ...) -> None: ...
    LEASE_FIELD_NUMBER: _ClassVar[int]
    SINCES_FIELD_NUMBER: _ClassVar[int]
    SEQUENCE_FIELD_NUMBER: _ClassVar[int]
    HISTORY_VERSIONS_FIELD_NUMBER: _ClassVar[int]
    lease: int
    sinces: _containers.ScalarMap[str, int]
    sequence: int
    history_versions: _containers.ScalarMap[str, int]
    def __init__(self, lease: _Optional[int] = ..., sinces: _Optional[_Mapping[str, int]] = ..., sequence: _Optional[int] = ..., history_versions: _Optional[_Mapping[str, int]] = ...) -> None: ...

class DowngradeHoldsResponse(_message.Message):
    __slots__ = ()
    def __init__(self) -> None: ...

class SetHoldLagsRequest(_message.Message):
    __slots__ = ("lease", "lags_ms", "sequence")
    class LagsMsEntry(_message.Message):
        __slots__ = ("key", "value")
        KEY_FIELD_NUMBER: _ClassVar[int]
        VALUE_FIELD_NUMBER: _ClassVar[int]
        key: str
        value: int
        def __init__(self, key: _Optional[str] = ..., value: _Optional[int] = ...) -> None: ...
    LEASE_FIELD_NUMBER: _ClassVar[int]
    LAGS_MS_FIELD_NUMBER: _ClassVar[int]
    SEQUENCE_FIELD_NUMBER: _ClassVar[int]
    lease: int
    lags_ms: _containers.ScalarMap[str, int]
    sequence: int
    def __init__(self, lease: _Optional[int] = ..., lags_ms: _Optional[_Mapping[str, int]] = ..., sequence: _Optional[int] = ...) -> None: ...

class SetHoldLagsResponse(_message.Message):
    __slots__ = ()
    def __init__(self) -> None: ...

class AdvanceHoldsRequest(_message.Message):
    __slots__ = ("lease", "frontier", "limits", "sequence")
    class LimitsEntry(_message.Message):
        __slots__ = ("key", "value")
        KEY_FIELD_NUMBER: _ClassVar[int]
        VALUE_FIELD_NUMBER: _ClassVar[int]
        key: str
        value: int
        def __init__(self, key: _Optional[str] = ..., value: _Optional[int] = ...) -> None: ...
    LEASE_FIELD_NUMBER: _ClassVar[int]
    FRONTIER_FIELD_NUMBER: _ClassVar[int]
    LIMITS_FIELD_NUMBER: _ClassVar[int]
    SEQUENCE_FIELD_NUMBER: _ClassVar[int]
    lease: int
    frontier: int
    limits: _containers.ScalarMap[str, int]
    sequence: int
    def __init__(self, lease: _Optional[int] = ..., frontier: _Optional[int] = ..., limits: _Optional[_Mapping[str, int]] = ..., sequence: _Optional[int] = ...) -> None: ...

class AdvanceHoldsResponse(_message.Message):
    __slots__ = ("kept_back",)
    class KeptBackEntry(_message.Message):
        __slots__ = ("key", "value")
        KEY_FIELD_NUMBER: _ClassVar[int]
        VALUE_FIELD_NUMBER: _ClassVar[int]
        key: str
        value: int
        def __init__(self, key: _Optional[str] = ..., value: _Optional[int] = ...) -> None: ...
    KEPT_BACK_FIELD_NUMBER: _ClassVar[int]
    kept_back: _containers.ScalarMap[str, int]
    def __init__(self, kept_back: _Optional[_Mapping[str, int]] = ...) -> None: ...

class RemoveHoldsRequest(_message.Message):
    __slots__ = ("lease", "collections", "sequence")
    LEASE_FIELD_NUMBER: _ClassVar[int]
    COLLECTIONS_FIELD_NUMBER: _ClassVar[int]
    SEQUENCE_FIELD_NUMBER: _ClassVar[int]
    lease: int
    collections: _containers.RepeatedScalarFieldContainer[str]
    sequence: int
    def __init__(self, lease: _Optional[int] = ..., collections: _Optional[_Iterable[str]] = ..., sequence: _Optional[int] = ...) -> None: ...

class RemoveHoldsResponse(_message.Message):
    __slots__ = ()
    def __init__(self) -> None: ...

class OpenWriterRequest(_message.Message):
    __slots__ = ("lease", "source", "expected_generation")
    LEASE_FIELD_NUMBER: _ClassVar[int]
    SOURCE_FIELD_NUMBER: _ClassVar[int]
    EXPECTED_GENERATION_FIELD_NUMBER: _ClassVar[int]
    lease: int
    source: str
    expected_generation: int
    def __init__(self, lease: _Optional[int] = ..., source: _Optional[str] = ..., expected_generation: _Optional[int] = ...) -> None: ...

class OpenWriterResponse(_message.Message):
    __slots__ = ("generation", "upper", "source_id")
    GENERATION_FIELD_NUMBER: _ClassVar[int]
    UPPER_FIELD_NUMBER: _ClassVar[int]
    SOURCE_ID_FIELD_NUMBER: _ClassVar[int]
    generation: int
    upper: int
    source_id: int
    def __init__(self, generation: _Optional[int] = ..., upper: _Optional[int] = ..., source_id: _Optional[int] = ...) -> None: ...

class CloseWriterRequest(_message.Message):
    __slots__ = ("lease", "source_id", "generation")
    LEASE_FIELD_NUMBER: _ClassVar[int]
    SOURCE_ID_FIELD_NUMBER: _ClassVar[int]
    GENERATION_FIELD_NUMBER: _ClassVar[int]
    lease: int
    source_id: int
    generation: int
    def __init__(self, lease: _Optional[int] = ..., source_id: _Optional[int] = ..., generation: _Optional[int] = ...) -> None: ...

class CloseWriterResponse(_message.Message):
    __slots__ = ()
    def __init__(self) -> None: ...

class AppendRequest(_message.Message):
    __slots__ = ("lease", "source_id", "generation", "expected_upper", "new_upper", "batches", "readable_from")
    LEASE_FIELD_NUMBER: _ClassVar[int]
    SOURCE_ID_FIELD_NUMBER: _ClassVar[int]
    GENERATION_FIELD_NUMBER: _ClassVar[int]
    EXPECTED_UPPER_FIELD_NUMBER: _ClassVar[int]
    NEW_UPPER_FIELD_NUMBER: _ClassVar[int]
    BATCHES_FIELD_NUMBER: _ClassVar[int]
    READABLE_FROM_FIELD_NUMBER: _ClassVar[int]
    lease: int
    source_id: int
    generation: int
    expected_upper: int
    new_upper: int
    batches: _containers.RepeatedCompositeFieldContainer[UpdateBatch]
    readable_from: int
    def __init__(self, lease: _Optional[int] = ..., source_id: _Optional[int] = ..., generation: _Optional[int] = ..., expected_upper: _Optional[int] = ..., new_upper: _Optional[int] = ..., batches: _Optional[_Iterable[_Union[UpdateBatch, _Mapping]]] = ..., readable_from: _Optional[int] = ...) -> None: ...

class UpdateBatch(_message.Message):
    __slots__ = ("timestamp", "keys", "values", "diffs", "op")
    TIMESTAMP_FIELD_NUMBER: _ClassVar[int]
    KEYS_FIELD_NUMBER: _ClassVar[int]
    VALUES_FIELD_NUMBER: _ClassVar[int]
    DIFFS_FIELD_NUMBER: _ClassVar[int]
    OP_FIELD_NUMBER: _ClassVar[int]
    timestamp: int
    keys: _containers.RepeatedScalarFieldContainer[bytes]
    values: _containers.RepeatedScalarFieldContainer[bytes]
    diffs: _containers.RepeatedScalarFieldContainer[int]
    op: _session_pb2.Operation
    def __init__(self, timestamp: _Optional[int] = ..., keys: _Optional[_Iterable[bytes]] = ..., values: _Optional[_Iterable[bytes]] = ..., diffs: _Optional[_Iterable[int]] = ..., op: _Optional[_Union[_session_pb2.Operation, str]] = ...) -> None: ...

class AppendStreamRequest(_message.Message):
    __slots__ = ("part", "is_last")
    PART_FIELD_NUMBER: _ClassVar[int]
    IS_LAST_FIELD_NUMBER: _ClassVar[int]
    part: AppendRequest
    is_last: bool
    def __init__(self, part: _Optional[_Union[AppendRequest, _Mapping]] = ..., is_last: _Optional[bool] = ...) -> None: ...

class AppendResponse(_message.Message):
    __slots__ = ()
    def __init__(self) -> None: ...

class AdvanceSourcesRequest(_message.Message):
    __slots__ = ("lease", "writers", "new_upper")
    LEASE_FIELD_NUMBER: _ClassVar[int]
    WRITERS_FIELD_NUMBER: _ClassVar[int]
    NEW_UPPER_FIELD_NUMBER: _ClassVar[int]
    lease: int
    writers: _containers.RepeatedCompositeFieldContainer[WriterId]
    new_upper: int
    def __init__(self, lease: _Optional[int] = ..., writers: _Optional[_Iterable[_Union[WriterId, _Mapping]]] = ..., new_upper: _Optional[int] = ...) -> None: ...

class WriterId(_message.Message):
    __slots__ = ("source_id", "generation")
    SOURCE_ID_FIELD_NUMBER: _ClassVar[int]
    GENERATION_FIELD_NUMBER: _ClassVar[int]
    source_id: int
    generation: int
    def __init__(self, source_id: _Optional[int] = ..., generation: _Optional[int] = ...) -> None: ...

class AdvanceSourcesResponse(_message.Message):
    __slots__ = ("results",)
    RESULTS_FIELD_NUMBER: _ClassVar[int]
    results: _containers.RepeatedCompositeFieldContainer[AdvanceResult]
    def __init__(self, results: _Optional[_Iterable[_Union[AdvanceResult, _Mapping]]] = ...) -> None: ...

class AdvanceResult(_message.Message):
    __slots__ = ("upper", "error", "message")
    UPPER_FIELD_NUMBER: _ClassVar[int]
    ERROR_FIELD_NUMBER: _ClassVar[int]
    MESSAGE_FIELD_NUMBER: _ClassVar[int]
    upper: int
    error: str
    message: str
    def __init__(self, upper: _Optional[int] = ..., error: _Optional[str] = ..., message: _Optional[str] = ...) -> None: ...
