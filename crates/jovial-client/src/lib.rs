//! The client library: leases, elections, transactions, holds and frontiers.
//!
//! Every handle is `Send + Sync`, and every future is `Send` and may be cancelled.
#![allow(unused_variables)]

use std::collections::BTreeMap;
use std::sync::Arc;
use std::time::{Duration, Instant};

pub use bytes::Bytes;
pub use jovial_proto::data::CollectionDescription;
pub use jovial_proto::read::{ReadChunk, ReadTime};
pub use jovial_types::*;

/// How to reach the store. Start from [`ClientConfig::new`].
#[derive(Clone, Debug)]
#[non_exhaustive]
pub struct ClientConfig {
    /// Addresses of store nodes. Any one live node is enough.
    pub store: Vec<String>,
    /// The deadline of each call, 10 s by default.
    pub timeout: Duration,
    /// Maps an advertised address to the address to dial.
    pub address_map: BTreeMap<String, String>,
}
impl ClientConfig {
    pub fn new(store: impl IntoIterator<Item = impl Into<String>>) -> Self {
        todo!()
    }
}

/// Counters since the client connected.
#[derive(Clone, Copy, Debug, Default)]
pub struct Statistics {
    pub heartbeats: u64,
    pub frontier_frames: u64,
    pub frontier_bytes: u64,
}

/// A connection to the store. Cheap to clone.
#[derive(Clone)]
pub struct Client;
impl Client {
    pub async fn connect(config: ClientConfig) -> Result<Self> {
        todo!()
    }
    /// Returns a clone whose calls have another deadline.
    pub fn with_timeout(&self, timeout: Duration) -> Self {
        todo!()
    }
    pub fn get_statistics(&self) -> Statistics {
        todo!()
    }
    /// Returns a time at or above every acknowledged commit.
    pub async fn get_timestamp(&self) -> Result<Timestamp> {
        todo!()
    }
    /// Returns the present on the timeline, without a request. Never decreases.
    pub fn estimate_timestamp(&self) -> Timestamp {
        todo!()
    }
    /// Creates all or none. Fails with `already_exists`.
    pub async fn create_collections(&self, specs: &[CollectionSpec]) -> Result<Vec<Collection>> {
        todo!()
    }
    /// Creates those that do not exist, and returns all.
    pub async fn ensure_collections(&self, specs: &[CollectionSpec]) -> Result<Vec<Collection>> {
        todo!()
    }
    /// Looks up `TENANT/NAME`, from the cache if possible. A `not_found` call evicts the name.
    pub async fn resolve_collection(&self, name: &str) -> Result<Collection> {
        todo!()
    }
    pub async fn resolve_collections(
        &self,
        names: &[impl AsRef<str> + Sync],
    ) -> Result<Vec<Collection>> {
        todo!()
    }
    pub async fn list_collections(&self, tenant: Option<&str>) -> Result<Vec<Collection>> {
        todo!()
    }
    pub fn watch_catalog(&self, tenant: Option<&str>) -> CatalogWatch {
        todo!()
    }
    pub async fn drop_collections(&self, collections: &[Collection]) -> Result<()> {
        todo!()
    }
    pub async fn set_retention(&self, collection: &Collection, retention: Duration) -> Result<()> {
        todo!()
    }
    /// Returns since, upper, metadata and more, linearizably, with one request per partition.
    pub async fn describe_collections(
        &self,
        collections: &[Collection],
    ) -> Result<Vec<CollectionDescription>> {
        todo!()
    }
    pub async fn describe_collection(
        &self,
        collection: &Collection,
    ) -> Result<CollectionDescription> {
        todo!()
    }
    /// Reads `targets` at one timestamp, into memory.
    pub async fn read(&self, targets: &[ReadTarget], time: ReadTime) -> Result<Snapshot> {
        todo!()
    }
    /// Reads `targets` at one timestamp, page by page.
    pub async fn scan(&self, targets: &[ReadTarget], time: ReadTime) -> Result<Scan> {
        todo!()
    }
    pub async fn open_lease(&self, options: LeaseOptions) -> Result<Lease> {
        todo!()
    }
    /// Follows the live leases and the leaders of `cluster`, or of all clusters.
    pub fn watch_membership(&self, cluster: Option<&str>) -> MembershipWatch {
        todo!()
    }
    /// Subscribes in the background. Uppers are `Timestamp::MIN` until the first frame.
    pub fn watch_frontiers(
        &self,
        collections: &[Collection],
        options: FrontierOptions,
    ) -> FrontierWatch {
        todo!()
    }
    /// Returns the hold sets on `collections`, or on all if it is empty: one per set and partition.
    pub async fn list_holds(
        &self,
        collections: &[Collection],
    ) -> Result<Vec<jovial_proto::data::HoldDescription>> {
        todo!()
    }
    /// Returns the nodes and the groups that each leads.
    pub async fn list_nodes(&self) -> Result<Vec<NodeSummary>> {
        todo!()
    }
}

#[derive(Clone, Debug)]
pub struct NodeSummary {
    pub id: NodeId,
    pub address: String,
    pub led_groups: Vec<GroupId>,
}

/// A resolved collection. Cheap to clone; compares and hashes by id.
#[derive(Clone, Debug, PartialEq, Eq, PartialOrd, Ord, Hash)]
pub struct Collection;
impl Collection {
    pub fn id(&self) -> CollectionId {
        todo!()
    }
    /// `TENANT/NAME`.
    pub fn name(&self) -> &str {
        todo!()
    }
    pub fn kind(&self) -> CollectionKind {
        todo!()
    }
    /// The last known partition.
    pub fn partition(&self) -> GroupId {
        todo!()
    }
}

#[derive(Clone, Debug)]
pub struct CollectionSpec {
    pub name: String,
    pub kind: CollectionKind,
    pub retention: Duration,
}
impl CollectionSpec {
    pub fn table(name: impl Into<String>) -> Self {
        todo!()
    }
    pub fn source(name: impl Into<String>) -> Self {
        todo!()
    }
    pub fn with_retention(self, retention: Duration) -> Self {
        todo!()
    }
}

pub struct CatalogWatch;
#[derive(Clone, Debug, Default)]
pub struct CatalogChange {
    pub created: Vec<Collection>,
    pub dropped: Vec<Collection>,
}
impl CatalogWatch {
    /// The first change has every collection as created. Waits without a deadline.
    pub async fn next_change(&mut self) -> Result<CatalogChange> {
        todo!()
    }
}

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum OwnerKind {
    Client,
    Session,
    Controller,
    Worker,
}

#[derive(Clone, Debug)]
#[non_exhaustive]
pub struct LeaseOptions {
    pub kind: OwnerKind,
    pub name: String,
    /// The compute cluster, for controllers and workers.
    pub cluster: Option<String>,
    /// Where the owner accepts connections, for those who watch the membership.
    pub address: Option<String>,
    /// 10 s by default.
    pub duration: Duration,
    /// Stops renewing while `Lease::reset_watchdog` has not been called for this long.
    pub watchdog: Option<Duration>,
}
impl LeaseOptions {
    pub fn new(kind: OwnerKind, name: impl Into<String>) -> Self {
        todo!()
    }
}

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum LeaseState {
    Active,
    /// The certificate ran out and the authority has not answered. May become active again.
    Stale,
    /// The authority ended the lease. Final.
    Fenced,
    /// The owner closed the lease. Final.
    Closed,
}

/// A process's lease, or an election's child lease. Cheap to clone; the last drop closes it.
#[derive(Clone)]
pub struct Lease;
impl Lease {
    pub fn id(&self) -> LeaseId {
        todo!()
    }
    pub fn client(&self) -> &Client {
        todo!()
    }
    pub fn with_timeout(&self, timeout: Duration) -> Self {
        todo!()
    }
    pub fn state(&self) -> LeaseState {
        todo!()
    }
    /// Waits until the state differs from `state`, and returns the new one.
    pub async fn wait_for_state_change(&self, state: LeaseState) -> LeaseState {
        todo!()
    }
    /// Waits until the lease is fenced or closed.
    pub async fn wait_until_ended(&self) {
        todo!()
    }
    pub fn reset_watchdog(&self) {
        todo!()
    }
    /// Ends the lease and releases its holds.
    pub async fn close(&self) -> Result<()> {
        todo!()
    }
    pub fn open_election(&self, role: &str) -> Election {
        todo!()
    }
    pub fn begin_transaction(&self) -> Transaction {
        todo!()
    }
    /// Reads `targets`, calls `plan`, and commits only if `targets` are unchanged; else repeats.
    /// Returns the commit timestamp (the read timestamp if nothing was written) and `plan`'s value.
    pub async fn read_then_write<T: Send>(
        &self,
        targets: &[ReadTarget],
        plan: impl FnMut(&Snapshot, &mut Transaction) -> Result<T> + Send,
    ) -> Result<(Timestamp, T)> {
        todo!()
    }
    /// Fails with `conflict` unless the version is `expected_version`. Returns the new version.
    pub async fn set_metadata(
        &self,
        collection: &Collection,
        expected_version: u64,
        metadata: impl Into<Bytes> + Send,
    ) -> Result<u64> {
        todo!()
    }
    /// Holds all or none, with one request per partition.
    pub async fn acquire_holds(
        &self,
        sinces: &[(Collection, Timestamp)],
        mode: HoldMode,
    ) -> Result<ReadHold> {
        todo!()
    }
    /// Picks one timestamp for `collections` and holds all of them there.
    pub async fn hold_timestamp(
        &self,
        collections: &[Collection],
        time: ReadTime,
    ) -> Result<(Timestamp, ReadHold)> {
        todo!()
    }
    /// Supersedes the previous write handle of `source`.
    pub async fn open_writer(&self, source: &Collection) -> Result<WriteHandle> {
        todo!()
    }
    pub async fn open_writers(&self, sources: &[Collection]) -> Result<Vec<WriteHandle>> {
        todo!()
    }
    pub async fn listen(&self, targets: &[ReadTarget], start: ListenStart) -> Result<Listen> {
        todo!()
    }
}

pub struct Election;
impl Election {
    /// Waits, without a deadline, until this process leads the role.
    pub async fn campaign(&self) -> Result<Leadership> {
        todo!()
    }
}

/// A won election. Dereferences to the child lease, whose writes and holds the epoch fences.
#[derive(Clone)]
pub struct Leadership(Lease);
impl std::ops::Deref for Leadership {
    type Target = Lease;
    fn deref(&self) -> &Lease {
        &self.0
    }
}
impl Leadership {
    pub fn epoch(&self) -> Epoch {
        todo!()
    }
    pub fn role(&self) -> &str {
        todo!()
    }
    /// Stops renewing the epoch, and returns when it has ended. The leader can act meanwhile.
    pub async fn hand_over(&self) -> Result<()> {
        todo!()
    }
}

#[derive(Clone, Debug, PartialEq, Eq)]
pub struct Member {
    pub lease: LeaseId,
    pub kind: OwnerKind,
    pub name: String,
    pub cluster: Option<String>,
    pub address: Option<String>,
    pub host: String,
    pub pid: u32,
}
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct Leader {
    pub role: String,
    pub epoch: Epoch,
    /// The child lease.
    pub lease: LeaseId,
    /// The process's lease.
    pub owner: LeaseId,
}
#[derive(Clone, Debug, Default, PartialEq, Eq)]
pub struct Membership {
    pub members: Vec<Member>,
    pub leaders: Vec<Leader>,
}
pub struct MembershipWatch;
impl MembershipWatch {
    /// Returns the current membership at first, then each later one. Waits without a deadline.
    pub async fn next_membership(&mut self) -> Result<Membership> {
        todo!()
    }
}

pub struct Transaction;
impl Transaction {
    pub fn write(&mut self, table: &Collection, key: &[u8], value: &[u8], diff: i64) {
        todo!()
    }
    pub fn write_rows(&mut self, table: &Collection, rows: &Rows) {
        todo!()
    }
    pub fn require_unchanged(
        &mut self,
        table: &Collection,
        range: KeyRange,
        read_timestamp: Timestamp,
    ) {
        todo!()
    }
    pub fn require_metadata_version(&mut self, collection: &Collection, version: u64) {
        todo!()
    }
    /// Sends the buffered rows to the store if they fill a chunk. Call it to bound memory.
    pub async fn stage(&mut self) -> Result<()> {
        todo!()
    }
    pub async fn commit(self) -> Result<Timestamp> {
        todo!()
    }
}

#[derive(Clone, Debug)]
pub struct ReadTarget {
    pub collection: Collection,
    pub range: KeyRange,
    pub shard: Option<(u32, u32)>,
}
impl ReadTarget {
    pub fn all(collection: &Collection) -> Self {
        todo!()
    }
    pub fn range(collection: &Collection, range: KeyRange) -> Self {
        todo!()
    }
    pub fn key(collection: &Collection, key: &[u8]) -> Self {
        todo!()
    }
    pub fn with_shard(self, index: u32, count: u32) -> Self {
        todo!()
    }
}

#[derive(Clone, Debug)]
pub struct Snapshot;
impl Snapshot {
    pub fn timestamp(&self) -> Timestamp {
        todo!()
    }
    /// In order of key and value. `diff` is the count.
    pub fn rows(&self, target_index: usize) -> impl Iterator<Item = Row<'_>> {
        std::iter::empty()
    }
}

pub struct Scan;
impl Scan {
    pub fn timestamp(&self) -> Timestamp {
        todo!()
    }
    pub async fn next_chunk(&mut self) -> Result<Option<ReadChunk>> {
        todo!()
    }
}

#[derive(Clone, Copy, Debug)]
pub enum ListenStart {
    /// The contents at this time, as updates at that timestamp, and then the later updates.
    Snapshot(ReadTime),
    /// The updates above this timestamp. To resume, pass the last `upper.previous()`.
    After(Timestamp),
}
/// Updates in timestamp order. With this batch, every update below `upper` has been delivered.
#[derive(Clone, Debug)]
pub struct ListenBatch {
    pub updates: Vec<ReadChunk>,
    pub upper: Timestamp,
}
pub struct Listen;
impl Listen {
    /// The timestamp of the snapshot, or the one that the updates follow.
    pub fn start_timestamp(&self) -> Timestamp {
        todo!()
    }
    /// Waits, without a deadline, for updates or progress. Cancelling loses nothing.
    pub async fn next_batch(&mut self) -> Result<ListenBatch> {
        todo!()
    }
}

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum HoldMode {
    /// Fails with `compacted` if a since is above the requested timestamp.
    Exact,
    /// Holds at the since if it is above the requested timestamp.
    AtLeast,
}
/// Holds on a set of collections. Dropping it releases them in the background.
pub struct ReadHold;
impl ReadHold {
    pub fn get_since(&self, collection: &Collection) -> Option<Timestamp> {
        todo!()
    }
    pub fn list_sinces(&self) -> Vec<(Collection, Timestamp)> {
        todo!()
    }
    /// Raises a hold, and ignores a lower `since`. Changes are coalesced and sent within 250 ms.
    pub fn downgrade(&self, collection: &Collection, since: Timestamp) {
        todo!()
    }
    pub fn downgrade_all(&self, since: Timestamp) {
        todo!()
    }
    /// Raises each hold to `get_since(collection)`.
    pub fn downgrade_each(&self, get_since: impl FnMut(&Collection) -> Timestamp) {
        todo!()
    }
    /// Sends pending downgrades now, and waits until the store has accepted them.
    pub async fn flush(&self) -> Result<()> {
        todo!()
    }
    pub async fn release(self) -> Result<()> {
        todo!()
    }
}

#[derive(Clone, Debug)]
pub enum AppendError {
    UpperMismatch { current_upper: Timestamp },
    Other(Error),
}
impl From<AppendError> for Error {
    fn from(error: AppendError) -> Self {
        todo!()
    }
}
pub struct WriteHandle;
impl WriteHandle {
    pub fn source(&self) -> &Collection {
        todo!()
    }
    pub fn generation(&self) -> u64 {
        todo!()
    }
    /// The highest upper that this handle has seen.
    pub fn upper(&self) -> Timestamp {
        todo!()
    }
    pub async fn compare_and_append(
        &self,
        expected_upper: Timestamp,
        new_upper: Timestamp,
        updates: Vec<(Timestamp, Rows)>,
    ) -> Result<(), AppendError> {
        todo!()
    }
    /// Starts an append that is built row by row, or is large.
    pub fn begin_append(&self) -> AppendBatch<'_> {
        todo!()
    }
}
pub struct AppendBatch<'a>(std::marker::PhantomData<&'a ()>);
impl AppendBatch<'_> {
    pub fn write(&mut self, timestamp: Timestamp, key: &[u8], value: &[u8], diff: i64) {
        todo!()
    }
    /// Marks `expected_upper..readable_from` as never computed.
    pub fn set_readable_from(&mut self, readable_from: Timestamp) {
        todo!()
    }
    /// Sends the buffered rows to the store if they fill a chunk. Call it to bound memory.
    pub async fn stage(&mut self) -> Result<()> {
        todo!()
    }
    pub async fn compare_and_append(
        self,
        expected_upper: Timestamp,
        new_upper: Timestamp,
    ) -> Result<(), AppendError> {
        todo!()
    }
}

#[derive(Clone, Copy, Debug, Default)]
pub struct FrontierOptions {
    pub include_sinces: bool,
}
/// What changed on one partition since its previous change. Slow consumers get the newest state.
#[derive(Clone, Debug)]
pub struct FrontierChange {
    pub partition: GroupId,
    pub received_at: Instant,
    /// The watched tables of the partition, sorted. The same allocation until the set changes.
    pub tables: Arc<[CollectionId]>,
    /// A lower bound on the upper of each of `tables` that is not in `held_tables`.
    pub table_upper: Timestamp,
    pub held_tables: Vec<(CollectionId, Timestamp)>,
    pub source_uppers: Vec<(CollectionId, Timestamp)>,
    pub sinces: Vec<(CollectionId, Timestamp)>,
}
/// A cache of frontiers that the store keeps current. Cheap to clone.
#[derive(Clone)]
pub struct FrontierWatch;
impl FrontierWatch {
    pub fn get_upper(&self, collection: &Collection) -> Timestamp {
        todo!()
    }
    pub fn get_since(&self, collection: &Collection) -> Timestamp {
        todo!()
    }
    pub fn add_collections(&self, collections: &[Collection]) {
        todo!()
    }
    pub fn remove_collections(&self, collections: &[Collection]) {
        todo!()
    }
    /// Waits until the upper of `collection` is above `timestamp`, and returns it.
    pub async fn wait_for_upper(
        &self,
        collection: &Collection,
        timestamp: Timestamp,
    ) -> Result<Timestamp> {
        todo!()
    }
    /// Waits, without a deadline, for a change. Clones share one stream. Cancelling loses nothing.
    pub async fn next_change(&self) -> Result<FrontierChange> {
        todo!()
    }
}
