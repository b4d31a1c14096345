//! Sends the rises of a set's holds to their partitions.
//!
//! The set has the exact timestamp of every hold, and each partition gets the shorter of two encodings:
//!
//! - *Explicit:* the timestamps that changed. The store logs those once in `LOGGING_INTERVAL`. In
//!   between only the leaders keep them, so a last downgrade is sent again, to be logged, in case a
//!   leader has changed.
//! - *Trailing:* the set's frontier, and the holds that are not at that less their lag. A hold without
//!   a lag counts as one with a lag of 0. This is always logged. The partition must have a declaration
//!   of the lags, and ends it when a collection leaves, so a move is never overlooked.

use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;
use std::time::Duration;

use jovial_proto::CollectionTimes;
use jovial_proto::data::{LagDeclaration, Mutation, Outcome};
use jovial_types::limits::MAX_MUTATION_COLLECTIONS;
use jovial_types::{CollectionId, Error, GroupId, Result, Timestamp};
use rustc_hash::FxHashMap;
use tokio::time::Instant;

use super::{Hold, HoldSet, State};
use crate::Collection;
use crate::backoff::Backoff;
use crate::collection::wait_unless_moved;
use crate::transport::extract_response;

/// Bounds how far a change of leader can set a hold back. See `journal/holds.md`.
const LOGGING_INTERVAL: Duration = Duration::from_secs(5);
/// How long after `LOGGING_INTERVAL` the owner's own next downgrade may still do the logging.
const LOGGING_GRACE_PERIOD: Duration = Duration::from_secs(2);

/// The lags that a partition was sent. It is removed when they or the partition's holds change.
#[derive(Clone, Copy)]
pub(super) struct Declaration {
    generation: u64,
    /// The partition has answered that it serves every collection.
    is_confirmed: bool,
}

#[derive(Clone, Copy, Default, PartialEq)]
enum Encoding {
    #[default]
    Explicit,
    Declaration(u64),
    Advance(u64),
}

/// What one partition is sent.
#[derive(Default)]
struct Batch {
    /// The holds that have risen to the frontier less their lag, and those that an advance would list.
    implied_count: usize,
    exception_count: usize,
    encoding: Encoding,
    sinces: Vec<(CollectionId, Timestamp)>,
    lags_ms: Vec<u32>,
}

impl Batch {
    fn build_mutations(&self, hold: u64, frontier: Timestamp, is_logged: bool) -> Vec<Mutation> {
        let chunks = self.sinces.chunks(MAX_MUTATION_COLLECTIONS);
        let chunks = chunks.map(|chunk| CollectionTimes::new(chunk.to_vec()));
        match self.encoding {
            Encoding::Explicit if is_logged => {
                chunks.map(|sinces| Mutation::DowngradeHolds { hold, sinces }).collect()
            }
            Encoding::Explicit => {
                chunks.map(|sinces| Mutation::DowngradeHoldsUnlogged { hold, sinces }).collect()
            }
            Encoding::Declaration(generation) => {
                let total_count = self.sinces.len() as u32;
                let lags = self.lags_ms.chunks(MAX_MUTATION_COLLECTIONS).map(<[u32]>::to_vec);
                let declare = |(sinces, lags_ms)| Mutation::DeclareLags {
                    hold,
                    declaration: LagDeclaration { generation, total_count, sinces, lags_ms },
                };
                chunks.zip(lags).map(declare).collect()
            }
            Encoding::Advance(generation) => {
                let exceptions = CollectionTimes::new(self.sinces.clone());
                vec![Mutation::AdvanceHolds { hold, generation, frontier, exceptions }]
            }
        }
    }
}

impl Hold {
    /// Returns whether a batch of downgrades must include this hold.
    pub(super) fn is_due(&self, is_batch_logged: bool) -> bool {
        !self.is_gone && (self.confirmed_since < self.since || is_batch_logged && !self.is_logged)
    }

    pub(super) fn subtract_lag(&self, frontier: Timestamp) -> Timestamp {
        Timestamp(frontier.0.saturating_sub(u64::from(self.lag_ms.unwrap_or(0)) * 1000))
    }

    /// Returns whether an advance to `frontier` must list this hold.
    fn is_exception(&self, frontier: Timestamp) -> bool {
        let implied = self.subtract_lag(frontier);
        self.since < implied || self.since > implied && self.is_due(true)
    }
}

/// What the partitions answered in one round.
#[derive(Default)]
struct Answers {
    /// For each partition that accepted its batch, whether it logged it.
    accepted: FxHashMap<GroupId, bool>,
    missing: BTreeSet<CollectionId>,
    undeclared: BTreeSet<GroupId>,
    error: Option<Error>,
}

impl State {
    /// Returns `None` if a downgrade that is sent now must be logged.
    pub(super) fn get_unlogged_until(&self) -> Option<Instant> {
        self.unlogged_until.filter(|until| Instant::now() < *until)
    }

    /// Plans the batches of `partitions`, or of all, and sets `sent_since` in the holds that they raise.
    fn build_batches(
        &mut self,
        partitions: Option<&BTreeSet<GroupId>>,
        is_logged: bool,
    ) -> BTreeMap<GroupId, Batch> {
        let (mut batches, frontier) = (FxHashMap::<GroupId, Batch>::default(), self.frontier);
        // An owner that has only ever raised single holds has no frontier.
        for hold in self.holds.values().take_while(|_| frontier > Timestamp::MIN) {
            let batch = batches.entry(hold.partition).or_default();
            match !hold.is_gone && hold.is_exception(frontier) {
                true => batch.exception_count += 1,
                false => batch.implied_count += usize::from(hold.is_due(true)),
            }
        }
        let is_selected = |partition| partitions.is_none_or(|it| it.contains(&partition));
        for (partition, batch) in &mut batches {
            if is_selected(*partition)
                && batch.exception_count < batch.implied_count.min(MAX_MUTATION_COLLECTIONS)
            {
                batch.encoding = match self.declarations.get(partition) {
                    Some(it) if it.is_confirmed => Encoding::Advance(it.generation),
                    _ => Encoding::Declaration(self.last_generation + 1),
                };
            }
        }
        self.last_generation += 1;
        for (id, hold) in &mut self.holds {
            hold.sent_since = None;
            if hold.is_gone || !is_selected(hold.partition) {
                continue;
            }
            let batch = batches.entry(hold.partition).or_default();
            let is_listed = match batch.encoding {
                Encoding::Explicit if !hold.is_due(is_logged) => continue,
                Encoding::Explicit => true,
                Encoding::Declaration(_) => {
                    batch.lags_ms.push(hold.lag_ms.unwrap_or(0));
                    true
                }
                Encoding::Advance(_) => hold.is_exception(frontier),
            };
            hold.sent_since = Some(hold.since);
            if is_listed {
                batch.sinces.push((*id, hold.since));
            }
        }
        batches.retain(|_, it| it.encoding != Encoding::Explicit || !it.sinces.is_empty());
        for (partition, batch) in &batches {
            if let Encoding::Declaration(generation) = batch.encoding {
                self.declarations
                    .insert(*partition, Declaration { generation, is_confirmed: false });
            }
        }
        batches.into_iter().collect()
    }

    /// Returns the collections that their partitions do not serve.
    fn apply_answers(
        &mut self,
        batches: &BTreeMap<GroupId, Batch>,
        answers: &Answers,
    ) -> Vec<(Collection, GroupId)> {
        for (partition, batch) in batches {
            if answers.undeclared.contains(partition) {
                self.declarations.remove(partition);
            } else if answers.accepted.contains_key(partition)
                && matches!(batch.encoding, Encoding::Declaration(_))
            {
                self.declarations.entry(*partition).and_modify(|it| it.is_confirmed = true);
            }
        }
        let mut unserved = Vec::new();
        for (id, hold) in &mut self.holds {
            let Some(since) = hold.sent_since.take() else { continue };
            if answers.missing.contains(id) {
                unserved.push((hold.collection.clone(), hold.partition));
            } else if let Some(is_logged) = answers.accepted.get(&hold.partition) {
                (hold.confirmed_since, hold.is_logged) = (since, *is_logged);
                if *is_logged {
                    hold.min_logged_since = since;
                }
            }
        }
        // Another call may have located them, which helps even if this one fails.
        for (collection, _) in &unserved {
            self.relocate_hold(collection, true);
        }
        unserved
    }

    /// Assigns a hold to the last known partition of its collection, and returns that.
    fn relocate_hold(&mut self, collection: &Collection, exists: bool) -> GroupId {
        let partition = collection.partition();
        if let Some(hold) = self.holds.get_mut(&collection.id()) {
            self.declarations.remove(&std::mem::replace(&mut hold.partition, partition));
            self.declarations.remove(&partition);
            // A move carries the holds, but may lose an unlogged downgrade.
            (hold.is_gone, hold.is_logged) = (!exists, false);
            hold.confirmed_since = hold.min_logged_since;
        }
        partition
    }
}

impl HoldSet {
    pub(super) async fn send_downgrades(
        self: &Arc<Self>,
        has_unresolved_batch: &mut bool,
        deadline: Instant,
    ) -> Result<()> {
        // The caller may have just passed over every hold too. Frames get a turn between the passes.
        tokio::task::yield_now().await;
        let unlogged_until = self.state.lock().get_unlogged_until();
        let (is_logged, was_unresolved) = (unlogged_until.is_none(), *has_unresolved_batch);
        let (mut retried_partitions, backoff) = (None, Backoff::default());
        loop {
            let (batches, frontier) = {
                let state = &mut *self.state.lock();
                let batches = state.build_batches(retried_partitions.as_ref(), is_logged);
                if let Some(unlogged_until) = unlogged_until
                    && batches.values().any(|batch| batch.encoding == Encoding::Explicit)
                {
                    self.schedule_logging(state, unlogged_until);
                }
                (batches, state.frontier)
            };
            if batches.is_empty() && retried_partitions.is_none() {
                return Ok(());
            }
            *has_unresolved_batch = true;
            let answers = self.send_batches(&batches, frontier, is_logged, deadline).await;
            let unserved = self.state.lock().apply_answers(&batches, &answers);
            answers.error.map_or(Ok(()), Err)?;
            *has_unresolved_batch = was_unresolved;
            let mut partitions = answers.undeclared;
            if !unserved.is_empty() {
                partitions.extend(self.locate_holds(&unserved, &backoff, deadline).await?);
            }
            if partitions.is_empty() {
                break;
            }
            retried_partitions = Some(partitions);
        }
        if is_logged {
            let mut state = self.state.lock();
            state.unlogged_until = Some(Instant::now() + LOGGING_INTERVAL);
            state.is_logging_scheduled = false;
        }
        Ok(())
    }

    /// A failure on one partition does not cancel the requests to the others.
    async fn send_batches(
        &self,
        batches: &BTreeMap<GroupId, Batch>,
        frontier: Timestamp,
        is_logged: bool,
        deadline: Instant,
    ) -> Answers {
        let (mut answers, mut downgrades) = (Answers::default(), Vec::new());
        for (&partition, batch) in batches {
            answers.accepted.insert(partition, is_logged || batch.encoding != Encoding::Explicit);
            let mutations = batch.build_mutations(self.id, frontier, is_logged);
            downgrades.extend(mutations.into_iter().map(|mutation| (partition, mutation)));
        }
        for (partition, result) in self.lease.send_downgrades(downgrades, deadline).await {
            let is_advance = || matches!(batches[&partition].encoding, Encoding::Advance(_));
            let result = match result {
                Ok(Outcome::Undeclared) if is_advance() => Ok(None),
                Ok(outcome) => extract_response!(outcome, Outcome::Missing(it) => Some(it)),
                Err(failure) => Err(failure.into()),
            };
            match result {
                Ok(Some(missing)) => {
                    answers.missing.extend(missing);
                    continue;
                }
                Ok(None) => drop(answers.undeclared.insert(partition)),
                Err(error) => drop(answers.error.get_or_insert(error)),
            }
            answers.accepted.remove(&partition);
        }
        answers
    }

    /// Looks up the collections that their partitions do not serve. Returns the partitions to try next.
    async fn locate_holds(
        &self,
        unserved: &[(Collection, GroupId)],
        backoff: &Backoff,
        deadline: Instant,
    ) -> Result<Vec<GroupId>> {
        let unserved = Vec::from_iter(unserved.iter().map(|(it, partition)| (it, *partition)));
        let exists = self.lease.client().relocate_collections(&unserved, deadline).await?;
        let (mut existing, mut partitions) = (Vec::new(), Vec::new());
        for (entry, exists) in unserved.into_iter().zip(exists) {
            let partition = self.state.lock().relocate_hold(entry.0, exists);
            if exists {
                existing.push(entry);
                partitions.push(partition);
            }
        }
        if !existing.is_empty() {
            wait_unless_moved(&existing, backoff, deadline).await?;
        }
        Ok(partitions)
    }

    /// Starts a flush when the downgrades that were not logged are due to be.
    fn schedule_logging(self: &Arc<Self>, state: &mut State, unlogged_until: Instant) {
        if std::mem::replace(&mut state.is_logging_scheduled, true) {
            return;
        }
        let set = Arc::downgrade(self);
        tokio::spawn(async move {
            tokio::time::sleep_until(unlogged_until + LOGGING_GRACE_PERIOD).await;
            let Some(set) = set.upgrade() else { return };
            let mut state = set.state.lock();
            if state.unlogged_until == Some(unlogged_until) {
                set.schedule_flush(&mut state, Duration::ZERO);
            }
        });
    }
}
