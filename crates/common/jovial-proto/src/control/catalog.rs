//! Tenants, collections and changes to the cluster.

use std::collections::BTreeMap;
use std::sync::Arc;
use std::time::Duration;

use jovial_types::limits::MAX_NAME_BYTES;
use jovial_types::{
    ClusterVersion, CollectionId, CollectionKind, Epoch, Error, GroupId, NodeId, Result, TenantId,
    Timestamp,
};
use serde::{Deserialize, Serialize};

use super::{IdempotencyToken, NodeAddress};

/// The retention of a collection whose creator does not choose one.
pub const DEFAULT_RETENTION: Duration = Duration::from_secs(5);
/// The most collections in one request or one page.
pub const MAX_CATALOG_BATCH: usize = 16_384;
/// The most collections in a cluster, with the dropped ones that are still held.
pub const MAX_COLLECTIONS: usize = 2_000_000;
/// The longest time to live of a savepoint.
pub const MAX_SAVEPOINT_TTL: Duration = Duration::from_secs(366 * 24 * 3600);

/// Returns the token of a catalog mutation. `outcome_count` comes from any earlier
/// `ControlResponse::Collections`, and `nonce` is random.
pub fn create_catalog_token(outcome_count: u64, nonce: u64) -> IdempotencyToken {
    u128::from(outcome_count) << 64 | u128::from(nonce)
}

/// Returns the `outcome_count` of [`create_catalog_token`].
pub fn get_token_outcome_count(token: IdempotencyToken) -> u64 {
    (token >> 64) as u64
}

/// Queries are linearizable, except `GetClusterStatus`. A drop takes effect when its partition applies
/// it, so a client uses a response only once its `affected_partitions` have applied its `version`.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum CatalogRequest {
    /// `token` is from [`create_catalog_token`]. If the catalog may have evicted its outcome, this
    /// send has no effect and fails with `indeterminate`.
    /// It fails with `not_found` if a collection has another name version than in `name_versions`.
    Mutate {
        token: IdempotencyToken,
        mutation: CatalogMutation,
        name_versions: BTreeMap<CollectionId, u64>,
    },
    /// Returns `Collections`. Each name is `TENANT/NAME`. A dropped collection has no name.
    ResolveNames(Vec<String>),
    /// Returns `Collections`, with the dropped ones that are still held.
    ResolveIds(Vec<CollectionId>),
    /// Returns `CollectionPage`: up to `limit` collections with names above `after`, in order of
    /// name, without the dropped ones.
    ListCollections { tenant: Option<String>, after: Option<String>, limit: u32 },
    /// Returns `CollectionChanges`, when a collection of `tenant` (or of any) has changed since
    /// `version` or after `max_wait`. Start from the version of a listing's first page.
    WatchCollections { tenant: Option<String>, version: u64, max_wait: Duration },
    /// Returns `Tenants`: up to [`super::MAX_LISTED_ENTRIES`] with names above `after`, in order.
    ListTenants { after: String },
    /// Returns `ClusterStatus`.
    GetClusterStatus,
    /// Like `ListCollections`, for the hidden collections of every tenant.
    ListHiddenCollections { after: Option<String> },
    /// Returns `Events`: the latest `limit` with a sequence number above `after`, oldest first.
    ListEvents { after: u64, limit: u32 },
    /// Returns `Collections`: for each name and id, the latest dropped collection that had the name,
    /// has a lower id, and is not removed yet.
    ResolveDroppedNames(Vec<(String, CollectionId)>),
    /// Returns `Savepoints`: up to `limit` whose names start with `prefix` and are above `after`, in
    /// order of name. A page may be shorter, and is empty only at the end.
    ListSavepoints { prefix: String, after: String, limit: u32 },
    /// Returns `Tenant`.
    DescribeTenant(String),
    /// Returns `Settings`.
    GetSettings,
    /// Returns `CollectionPage`: the dropped collections that are still held and have ids above `after`,
    /// in order of id.
    ListDroppedCollections { after: CollectionId },
}

/// A change to the catalog. It applies to all of its collections or to none.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum CatalogMutation {
    /// Returns `Collections`. Creates missing tenants. A name that exists is `already_exists`,
    /// unless `allow_existing` is set and the kind is the same.
    CreateCollections { collections: Vec<NewCollection>, allow_existing: bool },
    /// Returns `Collections`. Frees the names at once. The entries stay until their holds are gone.
    DropCollections(Vec<CollectionId>),
    /// Returns `Collections`.
    SetRetention { collections: Vec<CollectionId>, retention: Duration },
    /// Returns `Collections`. Starts to move them. A move has ended when `moving_to` is `None`, and
    /// `partition` then tells whether it finished or was cancelled or abandoned.
    MoveCollections { collections: Vec<CollectionId>, partition: GroupId },
    /// Returns `Done`. Creates the tenant if it is missing.
    SetQuota { tenant: String, quota: Quota },
    /// Returns `Registered`. An address that is registered keeps its node id.
    RegisterNode(NodeAddress),
    /// Returns `Done`. Starts to move everything off the node, or with `false` stops doing so.
    DrainNode { node: NodeId, is_draining: bool },
    /// Returns `Done`. Drains the node, alive or dead, and then deletes it from the topology.
    RemoveNode { node: NodeId },
    /// Like `CreateCollections`, but the collections are hidden until `PublishCollections`. Drops
    /// the hidden collections that have these names and kinds, unless a restore created them.
    CreateHiddenCollections(Vec<NewCollection>),
    /// Returns `Collections` with no entries. Reveals up to [`MAX_COLLECTIONS`] at one version.
    PublishCollections(Vec<CollectionId>),
    /// Returns `Collections`. Those that are moving stay in their partitions. A drop or a publication
    /// cancels a move too.
    CancelMoves(Vec<CollectionId>),
    /// Like `SetQuota`, but a limit that is `None` keeps its value.
    UpdateQuota {
        tenant: String,
        storage_bytes: Option<Option<u64>>,
        write_bytes_per_sec: Option<Option<u64>>,
    },
    /// Fails with `fenced` if a step of a higher `epoch`, which is that of the restore's election,
    /// has been applied.
    Restore { epoch: Epoch, step: RestoreStep },
    /// Raises the cluster version, which cannot be undone. The caller checks that every process supports it.
    FinalizeUpgrade(ClusterVersion),
    /// Returns `Collections` with no entries. The caller has an exact hold on `collections` at `since`
    /// until the mutation is complete. The fields are those of [`SavepointEntry`].
    CreateSavepoint {
        name: String,
        collections: Vec<CollectionId>,
        history_versions: Vec<u64>,
        since: Timestamp,
        ttl: Duration,
    },
    /// Returns `Done`. Raises the since to a time that is readable in `collections`, and restarts the
    /// time to live, which `ttl` replaces. Fails with `conflict` if the savepoint has other collections.
    AdvanceSavepoint {
        name: String,
        collections: Vec<CollectionId>,
        since: Timestamp,
        ttl: Option<Duration>,
    },
    /// Returns `Done`.
    DropSavepoint { name: String },
    /// Returns `Collections` with no entries. Drops the tenant's collections, its quota and its part in
    /// every savepoint. Changes nothing if the tenant is already dropped or removed.
    DropTenant(TenantId),
    /// Returns `Done`. `key` names a [`super::Setting`], and `None` restores its default.
    ChangeSetting { key: String, value: Option<String> },
    /// Returns `Collections`. Starts to give the collection a free name of the same tenant. The rename
    /// has ended when the entry has no pending name.
    RenameCollection { collection: CollectionId, name: String },
    /// Like `RenameCollection`, for two collections that exchange their names.
    SwapCollections(Vec<CollectionId>),
    /// Returns `Done`. Sets the `cluster` of those of `collections` that are not dropped.
    AssignSources { collections: Vec<CollectionId>, cluster: String },
    /// Returns `Done`. The fields are those of [`SavepointEntry`]. It holds whatever each partition still
    /// has when that applies the version. An advance names no collections.
    CreateScopedSavepoint { name: String, scopes: Vec<String>, since: Timestamp, ttl: Duration },
}

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum RestoreStep {
    /// Returns `Done`. Only fences the earlier restores.
    Begin,
    /// Returns `Done`. Another cluster may have used any name until then. Release 0.6.0 refuses it.
    RecordEarlierCluster(Timestamp),
    /// Like `CreateHiddenCollections`, but only another restore can replace these.
    Create(Vec<NewCollection>),
    /// Like `PublishCollections`. Also gives each tenant of `quotas` its quota, unless it has one.
    Publish {
        collections: Vec<CollectionId>,
        quotas: Vec<(String, Quota)>,
    },
    /// This and the following steps are only in the log of release 0.5.0.
    RecordAheadIntervals(Vec<(String, AheadInterval)>),
    RecordHashedIntervals(Vec<HashedInterval>),
    AwaitReplicas,
    MarkSuccessors(Vec<CollectionId>),
}

impl CatalogMutation {
    /// Returns the existing collections that the mutation names.
    pub fn get_collection_ids(&self) -> &[CollectionId] {
        match self {
            Self::DropCollections(collections)
            | Self::SetRetention { collections, .. }
            | Self::AssignSources { collections, .. }
            | Self::MoveCollections { collections, .. }
            | Self::PublishCollections(collections)
            | Self::CreateSavepoint { collections, .. }
            | Self::AdvanceSavepoint { collections, .. }
            | Self::Restore { step: RestoreStep::Publish { collections, .. }, .. }
            | Self::SwapCollections(collections)
            | Self::CancelMoves(collections) => collections,
            Self::RenameCollection { collection, .. } => std::slice::from_ref(collection),
            Self::CreateCollections { .. }
            | Self::CreateHiddenCollections(_)
            | Self::Restore { .. }
            | Self::SetQuota { .. }
            | Self::UpdateQuota { .. }
            | Self::RegisterNode(_)
            | Self::DrainNode { .. }
            | Self::FinalizeUpgrade(_)
            | Self::ChangeSetting { .. }
            | Self::CreateScopedSavepoint { .. }
            | Self::DropSavepoint { .. }
            | Self::DropTenant(_)
            | Self::RemoveNode { .. } => &[],
        }
    }
}

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct NewCollection {
    /// `TENANT/NAME`.
    pub name: String,
    pub kind: CollectionKind,
    pub retention: Duration,
}

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct CollectionEntry {
    pub id: CollectionId,
    pub tenant: TenantId,
    /// `TENANT/NAME`.
    pub name: Arc<str>,
    pub kind: CollectionKind,
    pub retention: Duration,
    /// The partition that owns the collection, or that owned it when the current move began.
    pub partition: GroupId,
    /// The destination of the current move. It serves the collection only once it is `partition`.
    pub moving_to: Option<GroupId>,
    /// The id of the current or next move. It rises with each move, and jumps after a recovery.
    pub move_count: u32,
    /// The id of the move that brought the collection to `partition`, unless it was created there.
    pub arrival: Option<u32>,
    pub is_dropped: bool,
    pub predecessor: Predecessor,
    /// It occupies its name and is writable by id, but no lookup, listing or watch shows it.
    pub is_hidden: bool,
    /// The partition that `arrival` came from. It keeps its frozen copy until every voter of
    /// `partition` has the collection, in case a forced recovery loses the import.
    pub former_owner: Option<GroupId>,
    /// The lowest since among the savepoints that have the collection.
    pub savepoint_since: Option<Timestamp>,
    /// `None` until its first rename.
    pub naming: Option<Arc<Naming>>,
    /// The compute cluster whose view it is. A `worker:CLUSTER` credential of another may not write it.
    pub cluster: Option<Arc<str>>,
}

impl CollectionEntry {
    /// Returns [`Naming::version`], or 0 if it was never renamed.
    pub fn get_name_version(&self) -> u64 {
        Naming::get_version(&self.naming)
    }

    /// Returns the name that a rename in progress will give it.
    pub fn get_pending_name(&self) -> Option<&Arc<str>> {
        self.naming.as_ref().filter(|_| !self.is_dropped)?.pending_name.as_ref()
    }
}

/// The state of the name of a collection that has been renamed.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Naming {
    /// The *name version*: the catalog version at which the latest rename began or, later, ended. A
    /// partition refuses a read or a write that carries another.
    pub version: u64,
    /// The name version before the latest rename began.
    pub former_version: u64,
    /// Set from the beginning of a rename to its end.
    pub pending_name: Option<Arc<str>>,
    /// The last timestamp before the collection had its current name.
    pub renamed_at: Timestamp,
    /// Another collection may have had the current name until `renamed_at`.
    pub is_reused: bool,
    /// The `former_version` and `renamed_at` of the last few renames before the latest, oldest first.
    pub earlier_renames: Vec<(u64, Timestamp)>,
}

impl Naming {
    /// Returns the last timestamp of the name that had `name_version`, if a rename is known to have ended it.
    pub fn find_name_end(&self, name_version: u64) -> Option<Timestamp> {
        // While a rename is pending, `renamed_at` is that of the one before it.
        let latest = self.pending_name.is_none().then_some((self.former_version, self.renamed_at));
        let mut renames = self.earlier_renames.iter().copied().chain(latest);
        renames.find(|(version, _)| *version == name_version).map(|(_, end)| end)
    }

    /// Returns 0 for a collection that was never renamed.
    pub fn get_version(naming: &Option<Arc<Self>>) -> u64 {
        naming.as_ref().map_or(0, |naming| naming.version)
    }
}

/// A named, durable hold that belongs to no process.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct SavepointEntry {
    /// If it is `TENANT/NAME`, the savepoint and all its collections are that tenant's.
    pub name: String,
    /// In increasing order.
    pub collections: Vec<CollectionId>,
    /// That of each of `collections` when the savepoint was created.
    pub history_versions: Vec<u64>,
    /// The collections stay readable from this timestamp.
    pub since: Timestamp,
    pub ttl: Duration,
    pub remaining_ttl: Duration,
    /// A forced recovery of the catalog may have lost an advance or the drop.
    pub is_outdated: bool,
    /// A *scoped* savepoint has these in place of `collections`. It holds every collection that has one of
    /// them among its [`list_scopes`], also one that is created later, or dropped with its tenant.
    pub scopes: Vec<String>,
}

/// Returns the scopes that have the collection `name`: the empty one, `TENANT/` and `TENANT/NAME`.
pub fn list_scopes(name: &str) -> [&str; 3] {
    ["", &name[..name.find('/').map_or(0, |index| index + 1)], name]
}

/// Whether another collection may have had a collection's name.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub enum Predecessor {
    #[default]
    None,
    /// Only before the catalog began to record names: before the upgrade from stored version 1, the
    /// start from a backup, or the latest forced recovery.
    Unrecorded,
    /// At any time before the collection's creation.
    Recent,
    /// From release 0.5.0. A partition treats it as `Recent`.
    Ahead { is_recent: bool, interval: AheadInterval },
    /// From cluster version 7: only before `end`, in an erased tenant, or as in `Unrecorded`. Every name
    /// of the later tenant has it, so it tells nothing about the erased one's.
    ErasedTenant { end: Timestamp, is_unrecorded: bool },
}

impl Predecessor {
    /// Returns whether this cluster may have used the name.
    pub fn is_recent(self) -> bool {
        matches!(self, Self::Recent | Self::Ahead { is_recent: true, .. })
    }
}

/// In the data of release 0.5.0, the times `start..end` that a replaced source may have answered for.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct AheadInterval {
    pub start: Timestamp,
    pub end: Timestamp,
}

impl AheadInterval {
    /// Returns the shortest interval that covers both.
    #[must_use]
    pub fn merge(self, other: Self) -> Self {
        Self { start: self.start.min(other.start), end: self.end.max(other.end) }
    }
}

/// The [`AheadInterval`] of a name, as the catalog of release 0.5.0 stored it.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct HashedInterval {
    pub tenant: String,
    /// The XXH3 hash of `TENANT/NAME`, or [`Self::EVERY_NAME`].
    pub name_hash: u64,
    pub interval: AheadInterval,
}

impl HashedInterval {
    pub const EVERY_NAME: u64 = u64::MAX;
}

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct TenantEntry {
    pub id: TenantId,
    pub name: Arc<str>,
    /// The partition that receives the tenant's new collections.
    pub partition: GroupId,
    pub quota: Quota,
    /// The tenant stores more than `quota.storage_bytes`, so new data is refused.
    pub is_over_storage_quota: bool,
    pub state: TenantState,
}

/// A dropped tenant gets no collection and no quota, and is removed after `Erasing`.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
#[serde(rename_all = "snake_case")]
pub enum TenantState {
    #[default]
    Active,
    /// The partitions delete its collections once their holds are gone.
    Dropping,
    /// The nodes remove its rows from their disks.
    Erasing,
}

/// Limits on one tenant. `None` is no limit.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Quota {
    pub storage_bytes: Option<u64>,
    pub write_bytes_per_sec: Option<u64>,
}

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct TenantDescription {
    pub entry: TenantEntry,
    pub collection_count: u64,
    /// The size of one replica of the tenant's data without garbage, as of the last 5 s. `None` while
    /// that is unknown.
    pub stored_bytes: Option<u64>,
    /// Since the tenant's creation.
    pub traffic: Traffic,
}

/// Sizes of encoded rows.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Traffic {
    /// Committed, appended or staged.
    pub written_bytes: u64,
    /// Returned by reads and listens.
    pub read_bytes: u64,
}

impl std::ops::AddAssign for Traffic {
    fn add_assign(&mut self, other: Self) {
        self.written_bytes = self.written_bytes.saturating_add(other.written_bytes);
        self.read_bytes = self.read_bytes.saturating_add(other.read_bytes);
    }
}

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct TenantDetails {
    /// `None` if no tenant has the name.
    pub description: Option<TenantDescription>,
    /// The first of its dropped collections that the partitions have not deleted yet.
    pub dropped_collections: Vec<CollectionId>,
    /// While it is `Erasing`, the live nodes that have not finished.
    pub erasing_nodes: Vec<NodeId>,
    /// The nodes that were silent during the erasure of any tenant, and have not completed it since.
    pub unerased_nodes: Vec<NodeId>,
    /// The id of each erased tenant that had the name, with the time at which its erasure finished. The
    /// catalog keeps the latest 4,096 of all names. `None` before cluster version 7.
    pub erasures: Option<Vec<(TenantId, Timestamp)>>,
}

#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct CollectionPage {
    pub version: u64,
    pub collections: Vec<CollectionEntry>,
    /// Another page follows the last name.
    pub has_more: bool,
    /// The partitions that may still accept writes to a collection that the listing omits.
    pub affected_partitions: Vec<GroupId>,
}

#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct CollectionChanges {
    pub version: u64,
    /// The changes since the requested version are no longer known. List the collections again.
    pub is_reset: bool,
    /// The entries that were created, changed or dropped, in the order of the changes.
    pub collections: Vec<CollectionEntry>,
    /// The partitions that may still accept writes to a dropped one of `collections`.
    pub affected_partitions: Vec<GroupId>,
}

/// Splits `TENANT/NAME` at the first slash, and checks both parts with [`validate_name`].
pub fn split_collection_name(name: &str) -> Result<(&str, &str)> {
    let (tenant, collection) = name.split_once('/').ok_or_else(|| {
        Error::invalid(format!(
            "a collection is named TENANT/NAME: name={:?}",
            &name[..name.floor_char_boundary(MAX_NAME_BYTES)]
        ))
    })?;
    validate_name("tenant", tenant)?;
    validate_name("collection", collection)?;
    Ok((tenant, collection))
}

/// Checks that `name` has 1 to `MAX_NAME_BYTES` bytes and no control character. `subject` says
/// what it names.
pub fn validate_name(subject: &str, name: &str) -> Result<()> {
    if name.is_empty() || name.len() > MAX_NAME_BYTES {
        return Err(Error::invalid(format!(
            "{subject} name must have 1 to {MAX_NAME_BYTES} bytes: name_bytes={}",
            name.len()
        )));
    }
    if name.contains(char::is_control) {
        return Err(Error::invalid(format!(
            "{subject} name has a control character: name={name:?}"
        )));
    }
    Ok(())
}
