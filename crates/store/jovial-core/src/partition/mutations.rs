//! Appends, write handles, hold changes, metadata and staging. A refused mutation changes nothing.

use jovial_proto::data::{Append, Attempt, GapProtection, LagDeclaration, Mutation, Outcome};
use jovial_proto::{CollectionTimes, Refusal};
use jovial_types::{CollectionId, CollectionKind, ErrorKind, LeaseId, Timestamp};

use super::holds::{Durability, HoldSetId};
use super::stages::Chunk;
use super::{Applied, Collection, Effect, Partition, Rules, TransactionId, refuse};
use crate::storage::StageId;

/// The most gaps above a source's since.
const MAX_GAP_COUNT: usize = 1024;

impl Partition {
    pub(super) fn apply_mutation(
        &mut self,
        attempt: &Attempt,
        mutation: &Mutation,
        effects: &mut Vec<Effect>,
    ) -> Applied {
        if let Some(result) = self.attempts.begin_attempt(attempt.into(), attempt) {
            return Applied::Outcome(result);
        }
        if let Mutation::SetMetadata { collection, .. } = mutation
            && self.is_metadata_guarded(*collection)
        {
            return Applied::Blocked;
        }
        let id = TransactionId::from(attempt);
        let result = self
            .take_lease_stamp(attempt)
            .and_then(|stamp| self.execute_mutation(id, stamp, mutation, effects));
        Applied::Outcome(self.attempts.record_result(id, result))
    }

    /// Returns `Done` only once for an attempt, so that a duplicate cannot raise a hold that was
    /// released and acquired again.
    pub(super) fn admit_downgrade(&mut self, attempt: &Attempt) -> Applied {
        if let Some(result) = self.attempts.begin_attempt(attempt.into(), attempt) {
            return Applied::Outcome(result);
        }
        let id = TransactionId::from(attempt);
        let result = self.take_lease_stamp(attempt).map(|_| Outcome::Missing(Vec::new()));
        match self.attempts.record_result(id, result) {
            Ok(_) => Applied::Done,
            refused => Applied::Outcome(refused),
        }
    }

    /// Returns whether no gap can cover one of `sinces`. Only such a downgrade may stay out of the
    /// log, because every replica checks a gap against the holds.
    pub fn is_below_source_uppers(&self, sinces: &CollectionTimes) -> bool {
        self.collections.is_below_source_uppers(sinces)
    }

    /// Applies an admitted downgrade to this replica alone. The replicated state does not change.
    pub fn downgrade_unlogged(&mut self, id: HoldSetId, sinces: &CollectionTimes) -> Outcome {
        self.downgrade_holds(id, sinces, Durability::Unlogged)
    }

    fn downgrade_holds(
        &mut self,
        id: HoldSetId,
        sinces: &CollectionTimes,
        durability: Durability,
    ) -> Outcome {
        let (frozen, collections, rules) = (&self.frozen, &self.collections, self.rules);
        let dropped = &self.index.dropped;
        let can_raise = |collection, since| {
            // A held time is readable, and one after the drop belongs to the successor.
            let is_past_drop = rules >= Rules::Version3
                && dropped.contains(&collection)
                && collections[&collection].is_ahead_of_drop(since);
            !is_past_drop && !frozen.contains(&collection)
        };
        let mut absent = self.holds.downgrade_holds(id, sinces, durability, can_raise);
        absent.retain(|collection| self.get_served(*collection).is_err());
        Outcome::Missing(absent)
    }

    fn declare_lags(&mut self, id: HoldSetId, declaration: &LagDeclaration) -> Outcome {
        let (frozen, dropped, collections) = (&self.frozen, &self.index.dropped, &self.collections);
        // Each rise of a hold on a dropped source must be checked against the drop.
        let is_dropped_source =
            |id| dropped.contains(&id) && collections[&id].kind == CollectionKind::Source;
        let can_trail = |id| !frozen.contains(&id) && !is_dropped_source(id);
        self.holds.declare_lags(id, declaration, can_trail);
        self.downgrade_holds(id, &declaration.sinces, Durability::Logged)
    }

    /// Takes a stamp, and refuses it unless it is below the lease token's expiry. This is the fence.
    pub(super) fn take_lease_stamp(&mut self, attempt: &Attempt) -> Result<Timestamp, Refusal> {
        let stamp = self.take_stamp();
        if stamp < attempt.lease_token.expiry { Ok(stamp) } else { Err(Refusal::StaleLeaseToken) }
    }

    fn execute_mutation(
        &mut self,
        id @ TransactionId { lease, sequence, .. }: TransactionId,
        stamp: Timestamp,
        mutation: &Mutation,
        effects: &mut Vec<Effect>,
    ) -> Result<Outcome, Refusal> {
        let rules = self.rules;
        match mutation {
            Mutation::OpenWriters(sources) => return self.open_writers(lease, sequence, sources),
            Mutation::ShareWriter { source, generation, name_version } => {
                let name_version = name_version.filter(|_| rules >= Rules::Version6);
                return self.share_writer(lease, *source, *generation, name_version);
            }
            Mutation::CancelAttempt { sequence } => return self.cancel_attempt(id, *sequence),
            Mutation::AcquireHolds { hold, sinces, is_exact, name_versions } => {
                self.check_held_names(sinces, name_versions)?;
                let protection =
                    if *is_exact { GapProtection::All } else { GapProtection::AboveZero };
                return self.acquire_holds((lease, *hold), sinces, protection, stamp);
            }
            Mutation::AcquireSkippableHolds { hold, sinces, name_versions } => {
                self.check_held_names(sinces, name_versions)?;
                return self.acquire_holds((lease, *hold), sinces, GapProtection::None, stamp);
            }
            Mutation::DowngradeHolds { hold, sinces }
            | Mutation::DowngradeHoldsUnlogged { hold, sinces } => {
                return Ok(self.downgrade_holds((lease, *hold), sinces, Durability::Logged));
            }
            Mutation::DeclareLags { hold, declaration } => {
                return Ok(self.declare_lags((lease, *hold), declaration));
            }
            Mutation::AdvanceHolds { hold, generation, frontier, exceptions } => {
                let id = (lease, *hold);
                return Ok(
                    match self.holds.advance_frontier(id, *generation, *frontier, exceptions) {
                        true => self.downgrade_holds(id, exceptions, Durability::Logged),
                        false => Outcome::Undeclared,
                    },
                );
            }
            Mutation::ReleaseHolds { hold, collections } => {
                let (served, missing): (Vec<_>, _) =
                    collections.iter().partition(|id| self.get_served(**id).is_ok());
                self.holds.release_holds((lease, *hold), &served);
                return Ok(Outcome::Missing(missing));
            }
            Mutation::Append(append) => self.append_updates(lease, append, effects)?,
            Mutation::AdvanceSources(advances) => {
                let is_refused = |index: &u32| {
                    self.append_updates(lease, &advances[*index as usize].into(), effects).is_err()
                };
                return Ok(Outcome::Refused(
                    (0..advances.len() as u32).filter(is_refused).collect(),
                ));
            }
            Mutation::SetMetadata { collection, expected_version, metadata, name_version } => {
                self.get_live(*collection)?.check_name_version(*collection, *name_version)?;
                self.check_metadata_version(*collection, *expected_version)?;
                self.check_stream_metadata(*collection, metadata)?;
                if rules >= Rules::Version2 {
                    self.record_replaced_metadata(*collection, stamp);
                }
                let state = self.get_checked_mut(*collection);
                state.metadata_version = state.get_next_version(state.metadata_version);
                state.metadata = metadata.clone();
                if rules >= Rules::Version2 {
                    state.metadata_changed_at = stamp;
                    return Ok(Outcome::MetadataVersion(state.metadata_version));
                }
            }
            Mutation::RestoreMetadata { collection, version, metadata } => {
                if !self.get_live(*collection)?.is_hidden() || *version > stamp.0 {
                    let message = format!(
                        "only a hidden collection takes a version, which must be below the current timestamp: collection={collection}, version={version}"
                    );
                    return Err(refuse(ErrorKind::Invalid, message));
                }
                let state = self.get_checked_mut(*collection);
                (state.metadata_version, state.metadata) = (*version, metadata.clone());
            }
            Mutation::RestoreLoss { collection, shared_loss_end } => {
                if !self.get_live(*collection)?.is_hidden() || *shared_loss_end > stamp {
                    let message = format!(
                        "only a hidden collection takes a loss, which must be in the past: collection={collection}, shared_loss_end={shared_loss_end}"
                    );
                    return Err(refuse(ErrorKind::Invalid, message));
                }
                let state = self.get_checked_mut(*collection);
                state.shared_loss_end = state.shared_loss_end.max(Some(*shared_loss_end));
            }
            Mutation::DeferDeletions { duration } => {
                self.deletions_deferred_until =
                    self.deletions_deferred_until.max(stamp + *duration);
            }
            Mutation::Stage { collection, stage, rows } => {
                let stage = StageId { lease, stage: *stage };
                self.stage_chunk(stage, *collection, Chunk::Rows(rows), stamp, effects)?;
            }
            Mutation::StageUpdates { collection, stage, updates, is_derived } => {
                let chunk = Chunk::Updates { updates, is_derived: *is_derived };
                let stage = StageId { lease, stage: *stage };
                self.stage_chunk(stage, *collection, chunk, stamp, effects)?;
            }
            Mutation::DropStage { stage } => {
                self.drop_stage(StageId { lease, stage: *stage }, effects);
            }
        }
        Ok(Outcome::Done)
    }

    fn get_checked_mut(&mut self, collection: CollectionId) -> &mut Collection {
        self.collections.get_mut(&collection).expect("the mutation checked the collection")
    }

    pub(super) fn check_metadata_version(
        &self,
        collection: CollectionId,
        expected_version: u64,
    ) -> Result<(), Refusal> {
        let current_version = self.get_live(collection)?.metadata_version;
        self.check_condition_target(collection)?;
        if current_version != expected_version {
            let message = format!(
                "the metadata of collection {collection} changed: expected_version={expected_version}, current_version={current_version}"
            );
            return Err(refuse(ErrorKind::Conflict, message));
        }
        Ok(())
    }

    fn open_writers(
        &mut self,
        lease: LeaseId,
        sequence: u64,
        sources: &[(CollectionId, Option<u64>)],
    ) -> Result<Outcome, Refusal> {
        for (source, expected_generation) in sources {
            let state = self.get_writable(*source, CollectionKind::Source)?;
            self.check_condition_target(*source)?;
            // A rename raises the generation, so an expected one stands for the name version.
            if expected_generation.is_none() {
                state.check_name_version(*source, 0)?;
            }
            // A late send of an attempt that its owner gave up must not fence the owner's next handle.
            let opener = state.opener.or(state.writer.map(|(_, it)| it));
            if opener == Some(lease) && sequence < state.writer_sequence {
                return Err(Refusal::Aborted);
            }
            let current_generation = state.generation();
            if let Some(expected_generation) =
                expected_generation.filter(|expected| *expected != current_generation)
            {
                let message = format!(
                    "source {source} has another writer: expected_generation={expected_generation}, current_generation={current_generation}"
                );
                return Err(refuse(ErrorKind::Conflict, message));
            }
        }
        let sequence = if self.rules >= Rules::Version2 { sequence } else { 0 };
        let opener = (self.rules >= Rules::Version5).then_some(lease);
        let open_writer = |(source, _): &(CollectionId, _)| {
            let state = self.get_checked_mut(*source);
            state.writer = Some((state.get_next_generation(), lease));
            (state.writer_sequence, state.is_writer_shared) = (sequence, false);
            state.opener = opener;
            (state.generation(), state.source_upper)
        };
        Ok(Outcome::Writers(sources.iter().map(open_writer).collect()))
    }

    fn share_writer(
        &mut self,
        lease: LeaseId,
        source: CollectionId,
        generation: u64,
        name_version: Option<u64>,
    ) -> Result<Outcome, Refusal> {
        let state = self.get_writable(source, CollectionKind::Source)?;
        name_version.map_or(Ok(()), |it| state.check_name_version(source, it))?;
        if !state.accepts_writer(generation, lease) {
            let message = format!(
                "source {source} has another writer: generation={generation}, current_generation={}",
                state.generation()
            );
            return Err(refuse(ErrorKind::Conflict, message));
        }
        let state = self.get_checked_mut(source);
        state.is_writer_shared = true;
        if name_version.is_some() {
            state.named_generation = Some(generation);
        }
        if state.opener.is_none() {
            // The sequence number means nothing for the lease of the next append.
            state.writer_sequence = 0;
        }
        Ok(Outcome::Writers(vec![(generation, state.source_upper)]))
    }

    fn append_updates(
        &mut self,
        lease: LeaseId,
        append: &Append,
        effects: &mut Vec<Effect>,
    ) -> Result<(), Refusal> {
        let source = append.collection;
        let state = self.get_writable(source, CollectionKind::Source)?;
        if !state.accepts_writer(append.generation, lease) {
            let message = format!(
                "the write handle of source {source} is superseded: handle_generation={}, current_generation={}",
                append.generation,
                state.generation()
            );
            return Err(refuse(ErrorKind::Fenced, message));
        }
        let current_upper = state.source_upper;
        let can_skip = state.is_writer_shared
            && (append.expected_upper..append.new_upper).contains(&current_upper)
            && append.staged_updates.is_empty()
            && append.readable_from.is_none();
        if current_upper != append.expected_upper && !can_skip {
            return Err(Refusal::UpperMismatch { current_upper });
        }
        for (timestamp, staged) in &append.staged_updates {
            self.stages.check_complete(lease, source, *staged)?;
            let stage = StageId { lease, stage: staged.stage };
            self.stages.check_bounds(stage, append.expected_upper, *timestamp)?;
        }
        let gap_end = append.readable_from.filter(|from| *from > append.expected_upper);
        let is_current = self.rules >= Rules::Version2;
        if let Some(gap_end) = gap_end.filter(|_| is_current) {
            self.check_gap(source, state, gap_end)?;
        }
        for (timestamp, rows) in &append.updates {
            if !rows.is_empty() && (!can_skip || *timestamp >= current_upper) {
                self.write_rows(source, *timestamp, rows, effects);
            }
        }
        for (timestamp, staged) in &append.staged_updates {
            self.commit_stage(StageId { lease, stage: staged.stage }, source, *timestamp, effects);
        }
        let (stamp, confirmed, rules) = (self.closed, self.confirmed, self.rules);
        let state = self.get_checked_mut(source);
        let (replaced_upper, mut evicted_revision) = (state.get_off_timeline_upper(), None);
        state.is_derived = append.is_derived;
        state.writer = Some((append.generation, lease));
        if let Some(revision) = append.revision.filter(|it| *it != state.revision) {
            if rules >= Rules::Version5 {
                evicted_revision = state.record_revision(current_upper, revision);
            }
            state.revision = revision;
        }
        if is_current {
            state.unconfirmed_append = (stamp, state.get_confirmed_upper(confirmed));
        }
        state.protects_holds |= rules >= Rules::Version3 && !append.is_derived;
        let is_first = state.source_upper == Timestamp::MIN && append.new_upper > Timestamp::MIN;
        state.protects_holds |= is_first && gap_end.is_none() && is_current;
        let state = self.collections.set_source_upper(source, append.new_upper);
        if let Some(gap_end) = gap_end {
            match state.gaps.iter_mut().find(|(_, end)| *end == append.expected_upper) {
                Some((_, end)) if is_current => *end = gap_end,
                _ => state.add_gap(append.expected_upper, gap_end),
            }
            state.last_write = state.last_write.max(gap_end);
        }
        if state.has_garbage() {
            self.index.active.insert(source);
        }
        self.log_append(source, replaced_upper);
        if let Some(evicted) = evicted_revision {
            self.log_change(source, evicted);
        }
        effects.push(Effect::Appended(source));
        Ok(())
    }

    /// Refuses a gap from the upper of `source` to `end` that would make a granted hold unreadable.
    fn check_gap(
        &self,
        source: CollectionId,
        state: &Collection,
        end: Timestamp,
    ) -> Result<(), Refusal> {
        let start = state.source_upper;
        if state.protects_holds
            && let Some(owner) = self.holds.find_owner_between(source, start, end)
        {
            let message = format!(
                "lease {owner} holds source {source} at a time that the append skips: gap_start={start}, gap_end={end}"
            );
            return Err(refuse(ErrorKind::Conflict, message));
        }
        let is_extension =
            self.rules >= Rules::Version3 && state.gaps.iter().any(|(_, end)| *end == start);
        if state.gaps.len() >= MAX_GAP_COUNT && !is_extension {
            let message =
                format!("source {source} has too many gaps above its since: limit={MAX_GAP_COUNT}");
            return Err(refuse(ErrorKind::Invalid, message));
        }
        Ok(())
    }

    fn acquire_holds(
        &mut self,
        id: HoldSetId,
        sinces: &CollectionTimes,
        protection: GapProtection,
        stamp: Timestamp,
    ) -> Result<Outcome, Refusal> {
        let is_exact = protection == GapProtection::All;
        let grant_hold = |&(collection, requested): &(CollectionId, Timestamp)| {
            let state = self.get_served(collection)?;
            // A dropped collection is readable while it is held, and a long read takes a hold.
            if state.is_dropped()
                && self.closed >= self.deletions_deferred_until
                && self.scoped_sinces.find_savepoint_since(state).is_none()
                && self.holds.find_lowest(&[collection])[0].is_none()
            {
                self.get_live(collection)?;
            }
            if is_exact && requested < state.since {
                let message = format!(
                    "collection {collection} is compacted: timestamp={requested}, since={}",
                    state.since
                );
                return Err(refuse(ErrorKind::Compacted, message));
            }
            let timestamp = requested.max(state.since);
            if self.rules == Rules::Version1 {
                return Ok((collection, timestamp));
            }
            let granted = if is_exact { timestamp } else { state.skip_gaps(timestamp) };
            let is_past_drop = state.dropped_at.is_some_and(|dropped_at| match state.kind {
                CollectionKind::Table => timestamp > dropped_at,
                // A held time is readable, and one after the drop belongs to the successor.
                CollectionKind::Source => {
                    timestamp >= state.source_upper
                        || (self.rules >= Rules::Version3
                            && granted > dropped_at
                            && !self.holds.has_logged_hold_at(collection, granted))
                }
            });
            if is_past_drop {
                self.get_live(collection)?;
            }
            if !is_exact {
                return Ok((collection, granted));
            }
            state.check_history(collection, timestamp, timestamp).map_err(Refusal::Error)?;
            let may_be_skipped = state.kind == CollectionKind::Source && !state.protects_holds;
            if may_be_skipped && timestamp >= state.source_upper {
                return Err(Refusal::NotComputed { collection, timestamp });
            }
            Ok((collection, timestamp))
        };
        let granted: CollectionTimes = sinces.iter().map(grant_hold).collect::<Result<_, _>>()?;
        // A backup reads a source that is still inside a gap just below its upper.
        let choose_held =
            |(&(collection, requested), &(_, granted)): (&(_, Timestamp), &(_, _))| {
                let state = &self.collections[&collection];
                let last_stored = match state.kind {
                    CollectionKind::Table => granted,
                    CollectionKind::Source => state.source_upper.previous(),
                };
                (collection, last_stored.max(requested).max(state.since).min(granted))
            };
        let held: CollectionTimes = sinces.iter().zip(granted.iter()).map(choose_held).collect();
        let protection = if self.rules >= Rules::Version3 { protection } else { <_>::default() };
        self.holds.acquire_holds(id, &held, stamp, protection);
        Ok(Outcome::Sinces(granted))
    }
}
