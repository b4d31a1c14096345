//! Read holds, which keep sinces from advancing.
//!
//! The changes to one hold set are sent one batch at a time. A send whose outcome is unknown could
//! still arrive after a later batch:
//!
//! 1. An acquire times out or is cancelled, while its send is delayed.
//! 2. The release that cleans up after it is applied, and finds nothing.
//! 3. The acquire arrives, and the hold stays until the lease ends.
//!
//! So after such a batch, an acquire or a release first waits until the lease's watermark has
//! passed it, which makes the partition ignore the delayed send.

mod downgrades;
mod trailing;

use std::collections::BTreeMap;
use std::sync::Arc;
use std::time::Duration;

use jovial_net::Role;
use jovial_proto::Refusal;
use jovial_proto::data::{FIRST_BACKUP_HOLD, Mutation, Outcome};
use jovial_proto::read::ReadTime;
use jovial_types::{CollectionId, CollectionKind, Error, ErrorKind, GroupId, Result, Timestamp};
use parking_lot::Mutex;
use rustc_hash::FxHashSet;
use tokio::time::Instant;

use self::downgrades::Declaration;
use crate::backoff::add_jitter;
use crate::collection::require_all;
use crate::transport::{Failure, extract_response};
use crate::{Collection, Lease};

/// How long a downgrade waits for others to share its request.
const COALESCING_DELAY: Duration = Duration::from_millis(200);
/// Bounds how long an unavailable partition delays the next background batch for the others.
const BACKGROUND_TIMEOUT: Duration = Duration::from_secs(2);

/// What to do when the requested timestamp is below a collection's since, or in one of its gaps.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum HoldMode {
    /// Fail with `Compacted`. The acquire also waits for a source that may still skip the timestamp,
    /// so a hold that is granted is readable. A timestamp far in the future is `Invalid`, as in a read,
    /// and a source needs its history version where a read does.
    Exact,
    /// Hold the collection at its since, or at the end of the gap that has the timestamp. A table
    /// without a history version is held no earlier than [`Collection::get_name_since`].
    AtLeast,
    /// Like `AtLeast`, but a source's writer may still skip the timestamp, unless the same `ReadHold`
    /// has a hold of another mode. Use it to wait for a source without blocking its writer.
    Skippable,
}

/// Holds on a set of collections, each at its own timestamp. While the lease lives, no collection
/// is compacted past its hold.
///
/// Dropping it releases the holds in the background.
///
/// It has one hold for each collection, which stays through a rename. Adding the collection under its
/// new name passes that hold on: a handle of the former name then no longer raises or removes it.
pub struct ReadHold(Arc<HoldSet>, Lease);

struct HoldSet {
    /// It does not keep the lease renewed, because a background release may never succeed.
    lease: Lease,
    id: u64,
    state: Mutex<State>,
    /// Locked while a batch is sent. Says whether an earlier batch has an unknown outcome.
    has_unresolved_batch: tokio::sync::Mutex<bool>,
}

#[derive(Default)]
struct State {
    /// In the order of a request, so that building one is a sequential pass with nothing to sort.
    holds: BTreeMap<CollectionId, Hold>,
    /// Collections that the store may hold, and that the owner does not want held.
    pending_releases: Vec<Collection>,
    /// A background task will send the changes made so far.
    is_flush_scheduled: bool,
    /// Until this time, downgrades are not logged.
    unlogged_until: Option<Instant>,
    /// A timer will start a flush after `unlogged_until`.
    is_logging_scheduled: bool,
    /// The highest argument of `advance` or `downgrade_all`. It only selects how holds are encoded.
    frontier: Timestamp,
    declarations: BTreeMap<GroupId, Declaration>,
    last_generation: u64,
}

struct Hold {
    collection: Collection,
    /// Copied from `collection`, so that a pass over many holds has no cache miss for each.
    kind: CollectionKind,
    /// Where downgrades are sent, until that partition says that it does not serve the collection.
    partition: GroupId,
    /// The collection no longer exists, so nothing is sent.
    is_gone: bool,
    lag_ms: Option<u32>,
    since: Timestamp,
    /// What the batches in flight raise it to.
    sent_since: Option<Timestamp>,
    /// What the store has accepted. It is at most `since`.
    confirmed_since: Timestamp,
    /// Whether `confirmed_since` survives a change of leader.
    is_logged: bool,
    /// The logged hold, which alone can prevent a gap, is at or above this.
    min_logged_since: Timestamp,
}

impl Lease {
    /// Holds each collection at its timestamp, with one request per partition. After an error or a
    /// cancellation, whatever was acquired is released in the background. A handle that has lost its name
    /// fails with `NotFound`, as a read through it at that timestamp does.
    pub async fn acquire_holds(
        &self,
        sinces: &[(Collection, Timestamp)],
        mode: HoldMode,
    ) -> Result<ReadHold> {
        let hold = self.create_hold(0);
        hold.add(sinces, mode).await?;
        Ok(hold)
    }

    /// Returns an empty set for a backup. With an operator's credential, it may exceed the limits on
    /// holds, which tenants may have reached.
    #[doc(hidden)]
    pub fn create_backup_hold(&self) -> ReadHold {
        let role = self.client().router().config().security.get_principal().role;
        self.create_hold(if matches!(role, Role::Local | Role::Operator) {
            FIRST_BACKUP_HOLD
        } else {
            0
        })
    }

    fn create_hold(&self, first_id: u64) -> ReadHold {
        let set = HoldSet {
            lease: self.clone_for_background(),
            id: first_id + self.allocate_handle_id(),
            state: Mutex::default(),
            has_unresolved_batch: tokio::sync::Mutex::default(),
        };
        ReadHold(Arc::new(set), self.clone())
    }

    /// Picks one timestamp for `collections`, as a read at `time` would, and holds them all there.
    /// Like an `Exact` acquire, it waits for a source that may still skip that timestamp.
    pub async fn hold_timestamp(
        &self,
        collections: &[Collection],
        time: ReadTime,
    ) -> Result<(Timestamp, ReadHold)> {
        let call = async {
            let deadline = self.client().get_deadline();
            let mut timestamp = self.client().choose_timestamp(collections, time, deadline).await?;
            if !matches!(time, ReadTime::At(_)) {
                collections.iter().for_each(Collection::mark_observed);
            }
            // It stops the sinces, so that only a new gap can refuse the next `Exact` acquire.
            let mut _lower_hold = None;
            loop {
                match self.hold_all_at(collections, timestamp, HoldMode::Exact).await {
                    Err(error)
                        if error.kind == ErrorKind::Compacted
                            && !matches!(time, ReadTime::At(_))
                            && Instant::now() < deadline => {}
                    result => {
                        let hold = result?;
                        if let ReadTime::At(_) = time {
                            let positions =
                                Vec::from_iter(collections.iter().map(|it| (it, timestamp)));
                            Box::pin(self.client().check_positions(&positions)).await?;
                        } else {
                            Box::pin(self.client().record_held_position(collections, timestamp))
                                .await?;
                        }
                        return Ok((timestamp, hold));
                    }
                }
                let (readable_timestamp, hold) = self.hold_at_least(collections, timestamp).await?;
                (timestamp, _lower_hold) = (readable_timestamp, Some(hold));
            }
        };
        self.client().limit_call(call).await
    }

    /// Holds `collections` at the first timestamp from `timestamp` on that none of them has
    /// compacted or skipped. It does not wait for sources, which may still skip that timestamp.
    pub(crate) async fn hold_at_least(
        &self,
        collections: &[Collection],
        mut timestamp: Timestamp,
    ) -> Result<(Timestamp, ReadHold)> {
        // What one collection was granted may be in another's gap, so it is acquired on all.
        let mut _lower_hold = None;
        loop {
            let hold = self.hold_all_at(collections, timestamp, HoldMode::Skippable).await?;
            let highest = hold.0.state.lock().holds.values().map(|hold| hold.since).max();
            match highest.filter(|highest| *highest > timestamp) {
                None => return Ok((timestamp, hold)),
                Some(highest) => (timestamp, _lower_hold) = (highest, Some(hold)),
            }
        }
    }

    pub(crate) async fn hold_all_at(
        &self,
        collections: &[Collection],
        timestamp: Timestamp,
        mode: HoldMode,
    ) -> Result<ReadHold> {
        let sinces: Vec<_> =
            collections.iter().map(|collection| (collection.clone(), timestamp)).collect();
        let hold = self.create_hold(0);
        hold.acquire(&sinces, mode).await?;
        Ok(hold)
    }
}

impl ReadHold {
    /// Returns its number within its lease, which is `hold` in [`Client::list_holds`](crate::Client::list_holds).
    pub fn id(&self) -> u64 {
        self.0.id
    }

    /// Returns the timestamp at which `collection` is held, with every downgrade applied.
    pub fn get_since(&self, collection: &Collection) -> Option<Timestamp> {
        self.0.state.lock().holds.get(&collection.id()).map(|hold| hold.since)
    }

    /// Returns every hold, in order of collection.
    pub fn list_sinces(&self) -> Vec<(Collection, Timestamp)> {
        let state = self.0.state.lock();
        state.holds.values().map(|hold| (hold.collection.clone(), hold.since)).collect()
    }

    /// Raises the hold on `collection` to `since`. Ignores a lower `since` and a collection that is
    /// not held. Downgrades are coalesced, and sent in the background after about 200 ms.
    ///
    /// `since` is a position of the held history. The call is ignored if `collection` has another history
    /// version than the handle through which the hold was acquired.
    pub fn downgrade(&self, collection: &Collection, since: Timestamp) {
        let mut state = self.0.state.lock();
        if let Some(hold) = state.find_hold_mut(collection).filter(|hold| hold.since < since) {
            let versions = collection.history_version().zip(hold.collection.history_version());
            if let Some((version, held_version)) = versions.filter(|(given, held)| given != held) {
                tracing::warn!(%collection, version, held_version, "ignored a downgrade in another history");
                return;
            }
            hold.since = since;
            self.0.schedule_flush(&mut state, COALESCING_DELAY);
        }
    }

    /// Like [`Self::downgrade`], for every collection. Like [`Self::advance`], it sends one timestamp
    /// for each partition.
    pub fn downgrade_all(&self, since: Timestamp) {
        self.downgrade_each(|_| since);
        let mut state = self.0.state.lock();
        state.frontier = state.frontier.max(since);
    }

    /// Like [`Self::downgrade`], for every collection, in order. `get_since` must not call this `ReadHold`.
    pub fn downgrade_each(&self, mut get_since: impl FnMut(&Collection) -> Timestamp) {
        let mut state = self.0.state.lock();
        let mut has_downgrades = false;
        for hold in state.holds.values_mut() {
            hold.since = hold.since.max(get_since(&hold.collection));
            has_downgrades |= hold.confirmed_since < hold.since;
        }
        if has_downgrades {
            self.0.schedule_flush(&mut state, COALESCING_DELAY);
        }
    }

    /// Sends the pending downgrades and releases now, and waits until the store has accepted them.
    /// If a change of leader then undoes a downgrade, it is repeated in the background within 8 s.
    /// A timeout is `Indeterminate`, because the changes are still sent in the background.
    pub async fn flush(&self) -> Result<()> {
        let result = self.0.flush(self.0.lease.client().get_deadline()).await;
        result.map_err(|error| match error.kind {
            ErrorKind::Unavailable | ErrorKind::Overloaded => Error::new(
                ErrorKind::Indeterminate,
                format!("the holds are changed in the background: {}", error.message),
            ),
            _ => error,
        })
    }

    /// Like [`Lease::acquire_holds`], into this set. A collection that is already held at or below
    /// its timestamp keeps that timestamp, and gets the protection of `mode`. One that is held above
    /// it fails with `Invalid`. A lower hold lets a source's writer skip the timestamp, so `Exact`
    /// then waits for the source to pass it.
    pub async fn add(&self, sinces: &[(Collection, Timestamp)], mode: HoldMode) -> Result<()> {
        self.0.lease.client().limit_call(self.check_and_acquire(sinces, mode)).await
    }

    async fn check_and_acquire(
        &self,
        sinces: &[(Collection, Timestamp)],
        mode: HoldMode,
    ) -> Result<()> {
        let positions =
            Vec::from_iter(sinces.iter().map(|(collection, since)| (collection, *since)));
        let client = self.0.lease.client();
        if mode == HoldMode::Exact {
            client.check_each_reachable(positions.clone()).await?;
            Box::pin(client.check_positions(&positions)).await?;
        } else {
            // The store picks the position.
            sinces.iter().for_each(|(collection, _)| collection.mark_observed());
        }
        // A table has no history version unless its caller gives one, so no read could use an earlier time.
        let raise_to_name = |(collection, since): &(Collection, Timestamp)| {
            let is_bounded = collection.kind() == CollectionKind::Table
                && collection.history_version().is_none();
            let min_since = if is_bounded { collection.get_name_since() } else { Timestamp::MIN };
            (collection.clone(), min_since.max(*since))
        };
        if sinces.iter().any(|(collection, since)| *since < collection.get_name_since()) {
            return self.acquire(&Vec::from_iter(sinces.iter().map(raise_to_name)), mode).await;
        }
        self.acquire(sinces, mode).await
    }

    async fn acquire(&self, sinces: &[(Collection, Timestamp)], mode: HoldMode) -> Result<()> {
        let (set, deadline) = (&self.0, self.0.lease.client().get_deadline());
        let mut has_unresolved_batch = set.lock_batches(deadline).await?;
        let Addition { unheld: (collections, requested), held, unprotected } = loop {
            match set.plan_addition(sinces)? {
                Some(addition) => break addition,
                None => set.send_releases(&mut has_unresolved_batch, deadline).await?,
            }
        };
        if mode == HoldMode::Exact {
            for (source, since) in &unprotected {
                Box::pin(set.lease.client().wait_until_readable(source, *since, deadline)).await?;
            }
        }
        set.resolve_earlier_batches(&mut has_unresolved_batch, deadline).await?;
        let mut acquisition = Acquisition { set, collections };
        *has_unresolved_batch = true;
        let granted =
            set.send_acquires(&acquisition.collections, &requested, mode, deadline).await?;
        if mode != HoldMode::Skippable && !held.0.is_empty() {
            // The store checks the timestamps and records `mode`, but keeps the lower holds.
            set.send_acquires(&held.0, &held.1, mode, deadline).await?;
        }
        *has_unresolved_batch = false;
        let holds = acquisition.collections.drain(..).zip(granted).zip(requested);
        let mut state = set.state.lock();
        for ((collection, since), min_logged_since) in holds {
            let hold = Hold {
                kind: collection.kind(),
                partition: collection.partition(),
                collection,
                is_gone: false,
                lag_ms: None,
                since,
                sent_since: None,
                confirmed_since: since,
                is_logged: true,
                min_logged_since,
            };
            state.declarations.remove(&hold.partition);
            state.holds.insert(hold.collection.id(), hold);
        }
        for collection in held.0 {
            if let Some(hold) = state.holds.get_mut(&collection.id())
                && hold.collection.has_earlier_name_than(&collection)
            {
                hold.collection = collection;
            }
        }
        Ok(())
    }

    /// Releases the holds on `collections`. After an error, that goes on in the background.
    pub async fn remove(&self, collections: &[Collection]) -> Result<()> {
        {
            let state = &mut *self.0.state.lock();
            for collection in collections {
                if state.find_hold_mut(collection).is_some() {
                    let removed = state.holds.remove(&collection.id());
                    state.pending_releases.extend(removed.map(|hold| hold.collection));
                }
            }
            self.0.schedule_flush(state, COALESCING_DELAY);
        }
        self.flush().await
    }

    /// Releases every hold. After an error, that goes on in the background.
    pub async fn release(self) -> Result<()> {
        self.0.state.lock().remove_all();
        self.flush().await
    }
}

impl Drop for ReadHold {
    fn drop(&mut self) {
        let mut state = self.0.state.lock();
        state.remove_all();
        if !state.pending_releases.is_empty() {
            self.0.schedule_flush(&mut state, Duration::ZERO);
        }
    }
}

impl std::fmt::Debug for ReadHold {
    fn fmt(&self, formatter: &mut std::fmt::Formatter<'_>) -> std::fmt::Result {
        formatter
            .debug_struct("ReadHold")
            .field("lease", &self.1.id())
            .field("id", &self.0.id)
            .finish()
    }
}

impl State {
    /// Returns the hold that a call through `collection` may change.
    fn find_hold_mut(&mut self, collection: &Collection) -> Option<&mut Hold> {
        let hold = self.holds.get_mut(&collection.id())?;
        (!collection.has_earlier_name_than(&hold.collection)).then_some(hold)
    }

    fn remove_all(&mut self) {
        self.pending_releases
            .extend(std::mem::take(&mut self.holds).into_values().map(|hold| hold.collection));
    }
}

/// The arguments of [`ReadHold::add`], in order of collection.
#[derive(Default)]
struct Addition {
    /// The collections that the set lacks, each once, and the lowest timestamp of each.
    unheld: (Vec<Collection>, Vec<Timestamp>),
    /// The same for those that it has.
    held: (Vec<Collection>, Vec<Timestamp>),
    /// The timestamps of sources that are above the resulting hold.
    unprotected: Vec<(Collection, Timestamp)>,
}

/// Collections that are being acquired. Those that remain when it is dropped are released.
struct Acquisition<'a> {
    set: &'a Arc<HoldSet>,
    collections: Vec<Collection>,
}

impl Drop for Acquisition<'_> {
    fn drop(&mut self) {
        if !self.collections.is_empty() {
            let mut state = self.set.state.lock();
            state.pending_releases.append(&mut self.collections);
            self.set.schedule_flush(&mut state, Duration::ZERO);
        }
    }
}

impl HoldSet {
    fn schedule_flush(self: &Arc<Self>, state: &mut State, delay: Duration) {
        if std::mem::replace(&mut state.is_flush_scheduled, true) {
            return;
        }
        let set = self.clone();
        self.lease.spawn_cleanup(move |_| set.clone().flush_until_confirmed(delay));
    }

    async fn flush_until_confirmed(self: Arc<Self>, mut delay: Duration) -> Result<()> {
        loop {
            tokio::time::sleep(add_jitter(std::mem::replace(&mut delay, COALESCING_DELAY))).await;
            let result = self.flush(Instant::now() + BACKGROUND_TIMEOUT).await;
            let mut state = self.state.lock();
            let is_logging_due = state.get_unlogged_until().is_none();
            let is_confirmed = state.pending_releases.is_empty()
                && !state.holds.values().any(|hold| hold.is_due(is_logging_due));
            if is_confirmed || result.is_err() {
                // The caller repeats this function after a transient error.
                state.is_flush_scheduled = result.as_ref().is_err_and(crate::backoff::is_transient);
                return result;
            }
        }
    }

    async fn lock_batches(&self, deadline: Instant) -> Result<tokio::sync::MutexGuard<'_, bool>> {
        self.lease.get_lease_token()?;
        tokio::time::timeout_at(deadline, self.has_unresolved_batch.lock())
            .await
            .map_err(|_| build_busy_error())
    }

    async fn resolve_earlier_batches(
        &self,
        has_unresolved_batch: &mut bool,
        deadline: Instant,
    ) -> Result<()> {
        if *has_unresolved_batch {
            tokio::time::timeout_at(deadline, self.lease.wait_for_earlier_attempts())
                .await
                .map_err(|_| build_busy_error())?;
            *has_unresolved_batch = false;
        }
        Ok(())
    }

    async fn flush(self: &Arc<Self>, deadline: Instant) -> Result<()> {
        let mut has_unresolved_batch = self.lock_batches(deadline).await?;
        let downgraded = self.send_downgrades(&mut has_unresolved_batch, deadline).await;
        let released = self.send_releases(&mut has_unresolved_batch, deadline).await;
        downgraded.and(released)
    }

    /// Returns `None` if a collection has a pending release, which would undo the acquire if it came later.
    fn plan_addition(&self, sinces: &[(Collection, Timestamp)]) -> Result<Option<Addition>> {
        let mut sinces = Vec::from_iter(sinces);
        sinces.sort_unstable();
        let state = self.state.lock();
        let released = FxHashSet::from_iter(state.pending_releases.iter().map(Collection::id));
        let mut addition = Addition::default();
        for entries in sinces.chunk_by(|left, right| left.0.id() == right.0.id()) {
            let (collection, since) = entries[0];
            // Only one handle is sent, so the partition could not refuse a second one of a former name.
            let newest =
                entries.iter().map(|it| &it.0).max_by_key(|it| it.resolved_name().version());
            let is_stale =
                |it: &&Collection| newest.is_some_and(|newest| it.has_earlier_name_than(newest));
            if let Some(stale) = entries.iter().map(|it| &it.0).find(is_stale) {
                self.lease.client().shared.names.evict(stale);
                return Err(stale.build_renamed_error());
            }
            let (list, min_logged_since) = match state.holds.get(&collection.id()) {
                None if released.contains(&collection.id()) => return Ok(None),
                None => (&mut addition.unheld, *since),
                Some(hold) if hold.since <= *since => (&mut addition.held, hold.min_logged_since),
                Some(hold) => {
                    return Err(Error::invalid(format!(
                        "cannot lower the hold on {collection}: held_since={}, since={since}",
                        hold.since
                    )));
                }
            };
            list.extend([(collection.clone(), *since)]);
            if collection.kind() == CollectionKind::Source {
                let higher = entries.iter().filter(|(_, since)| *since > min_logged_since);
                addition.unprotected.extend(higher.copied().cloned());
            }
        }
        Ok(Some(addition))
    }

    /// Returns the timestamp at which each of `collections` is held.
    async fn send_acquires(
        &self,
        collections: &[Collection],
        requested: &[Timestamp],
        mode: HoldMode,
        deadline: Instant,
    ) -> Result<Vec<Timestamp>> {
        let acquire = |partition, indexes: Vec<usize>| async move {
            let sinces =
                indexes.iter().map(|index| (collections[*index].id(), requested[*index])).collect();
            let (hold, is_exact) = (self.id, mode == HoldMode::Exact);
            // As for a read, a handle whose name is lost still serves the times at which it had the name.
            let get_name_version = |index: &usize| {
                let (collection, timestamp) = (&collections[*index], Some(requested[*index]));
                collection.check_name_at(timestamp)?;
                Ok((!collection.follows_renames())
                    .then(|| collection.get_name_version_at(timestamp)))
            };
            let name_versions = indexes.iter().map(get_name_version).collect::<Result<_>>()?;
            let mutation = match mode {
                HoldMode::Skippable => {
                    Mutation::AcquireSkippableHolds { hold, sinces, name_versions }
                }
                _ => Mutation::AcquireHolds { hold, sinces, is_exact, name_versions },
            };
            let outcome = loop {
                match self.lease.mutate_partition(partition, mutation.clone(), deadline).await {
                    Err(Failure::Refused(Refusal::NotComputed { collection, timestamp })) => {
                        let source = collections.binary_search_by_key(&collection, Collection::id);
                        let source = extract_response!(source, Ok(index) => &collections[index])?;
                        Box::pin(
                            self.lease.client().wait_until_readable(source, timestamp, deadline),
                        )
                        .await?;
                    }
                    result => break result?,
                }
            };
            // `collections` and `indexes` are sorted, as the outcome is.
            let ids = || indexes.iter().map(|index| collections[*index].id());
            Ok(
                extract_response!(outcome, Outcome::Sinces(sinces) if sinces.iter().map(|(id, _)| *id).eq(ids())
                => sinces.iter().map(|(_, since)| Some(*since)).collect())?,
            )
        };
        require_all(
            collections,
            self.lease.client().call_partitions(collections, deadline, acquire).await?,
        )
    }

    async fn send_releases(
        &self,
        has_unresolved_batch: &mut bool,
        deadline: Instant,
    ) -> Result<()> {
        let collections = self.state.lock().pending_releases.clone();
        if collections.is_empty() {
            return Ok(());
        }
        self.resolve_earlier_batches(has_unresolved_batch, deadline).await?;
        *has_unresolved_batch = true;
        // A collection that is gone needs no release.
        let release = |partition, indexes: Vec<usize>| {
            let ids = Vec::from_iter(indexes.iter().map(|index| collections[*index].id()));
            let mutation = Mutation::ReleaseHolds { hold: self.id, collections: ids.clone() };
            async move {
                let outcome = self.lease.mutate_partition(partition, mutation, deadline).await?;
                let missing = extract_response!(outcome, Outcome::Missing(missing) => FxHashSet::from_iter(missing))?;
                Ok::<_, Failure>(
                    ids.iter().map(|id| (!missing.contains(id)).then_some(())).collect(),
                )
            }
        };
        self.lease.client().call_partitions(&collections, deadline, release).await?;
        *has_unresolved_batch = false;
        self.state.lock().pending_releases.drain(..collections.len());
        Ok(())
    }
}

fn build_busy_error() -> Error {
    Error::new(ErrorKind::Unavailable, "timed out: an earlier change to the holds is unanswered")
}
