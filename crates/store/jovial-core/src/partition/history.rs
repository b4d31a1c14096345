//! Marks history that a collection cannot vouch for, so that it is refused instead of rewritten.
//!
//! Callers name collections, and keep timestamps, metadata versions and generations across a drop
//! and a create, a restore or a forced recovery. None of these may match something else afterwards.
//!
//! Each of those events starts a new history, with another [`Collection::get_history_version`]. Only
//! the times up to the event are marked here, since any later or off-timeline answer of the earlier
//! history came with that one's version.

use jovial_proto::control::Predecessor;
use jovial_types::{CollectionId, CollectionKind, LeaseId, Timestamp};

use super::{Collection, Effect, Partition, Placement, Rules};
use crate::control::is_forced_term;
use crate::replica::FORCED_TERM_INCREMENT;

impl Partition {
    /// Returns the state of a collection that the catalog has created.
    pub(super) fn create_collection(&mut self, placement: &Placement) -> Collection {
        let mut state = Collection::new(placement.kind, placement.retention, self.closed);
        if self.rules == Rules::Version1 {
            return state;
        }
        let stamp = self.take_stamp();
        state.created_at = if placement.is_hidden { Timestamp::MAX } else { stamp };
        state.protects_holds = !placement.is_hidden;
        state.is_derived = placement.is_hidden && self.rules >= Rules::Version3;
        let predecessor_end = match placement.predecessor {
            _ if placement.is_hidden => Some(stamp),
            Predecessor::Ahead { .. } | Predecessor::Recent => Some(stamp),
            Predecessor::Unrecorded => self.unrecorded_until,
            Predecessor::ErasedTenant { end, is_unrecorded } => {
                let end = end.min(stamp);
                let other_end = self.unrecorded_until.filter(|_| is_unrecorded);
                // No offset of a table lacks a timestamp, so `since` refuses each of the erased tenant's.
                if state.kind == CollectionKind::Table {
                    state.unversioned_since = end;
                    state.is_first_history = other_end.or(self.lost_until).is_none();
                }
                Some(end).max(self.unrecorded_until)
            }
            Predecessor::None => None,
        };
        // The predecessor may also be this collection itself, whose creation a recovery has lost.
        if let Some(start) = predecessor_end.max(self.lost_until) {
            state.version_floor = start.0;
            match state.kind {
                CollectionKind::Table => state.since = state.since.max(start),
                // A restore appends the history that its backup has.
                CollectionKind::Source if placement.is_hidden => {}
                CollectionKind::Source => state.add_gap(Timestamp::TIMELINE_START, start),
            }
        } else if let Some(start) = self.unrecorded_until
            && start >= Timestamp::TIMELINE_START
            && self.rules >= Rules::Version4
        {
            // Any cluster may replace another. A gap would end the listens of a new source.
            (state.version_floor, state.is_first_history) = (start.0, true);
            match state.kind {
                CollectionKind::Table => state.since = state.since.max(start),
                CollectionKind::Source => state.unversioned_since = start,
            }
        }
        state
    }

    /// Keeps unreadable the times at which a hidden table was only partly loaded, and those that a
    /// source had reached after its backup. Another history may have answered for any earlier time.
    pub(super) fn publish_collection(&mut self, id: CollectionId) {
        if !self.collections[&id].is_hidden() {
            return;
        }
        let (stamp, has_undecided) = (self.take_stamp(), self.find_lowest_undecided(id).is_some());
        let state = self.collections.get_mut(&id).expect("the collection exists");
        state.created_at = stamp;
        if self.rules >= Rules::Version4 {
            state.unversioned_since = stamp;
        }
        match state.kind {
            CollectionKind::Table => {
                state.add_gap(state.since, if has_undecided { stamp } else { state.last_write })
            }
            CollectionKind::Source => {
                state.add_gap(state.source_upper.max(Timestamp::TIMELINE_START), stamp)
            }
        }
    }

    /// In a new cluster, the first term can begin before any timestamp is published. Its stamp is
    /// then below the times of every earlier cluster, so the first on the timeline replaces it.
    pub(super) fn record_cluster_start(&mut self) {
        if self.closed >= Timestamp::TIMELINE_START
            && let Some(until) = &mut self.unrecorded_until
            && *until < Timestamp::TIMELINE_START
        {
            *until = self.closed.next();
        }
    }

    /// Returns whether a forced recovery precedes `term`, and `begin_term` has yet to mark its gaps.
    /// Nothing may be read until then.
    pub fn has_unmarked_loss(&self, term: u64) -> bool {
        self.is_term_forced(term, Rules::Version3)
    }

    /// Returns the end of the history that the latest forced recovery may have lost.
    pub fn get_lost_until(&self) -> Option<Timestamp> {
        self.lost_until
    }

    /// Stored version 1 has no term, so its first one may include the recoveries of that release.
    fn is_term_forced(&self, term: u64, rules: Rules) -> bool {
        match self.term {
            0 if rules >= Rules::Version3 => term >= FORCED_TERM_INCREMENT,
            previous_term => is_forced_term(previous_term, term),
        }
    }

    /// After a forced recovery, records that the history from `confirmed` to the current timestamp
    /// may differ from what was revealed.
    pub(super) fn begin_term(&mut self, term: u64, effects: &mut Vec<Effect>) {
        if self.term == 0 {
            self.unrecorded_until = Some(self.closed.next());
        }
        let is_forced = self.is_term_forced(term, self.rules);
        self.term = term;
        if !is_forced {
            return;
        }
        let lagging_tables = self.list_lagging_tables(|_| false);
        let (table_upper, end) = (self.confirmed.next(), self.take_stamp());
        self.lost_until = Some(end);
        self.record_lost_interval(end);
        self.write_meter.discard_unsealed_bytes();
        if self.rules >= Rules::Version3 {
            self.attempts.forget_numbered_outcomes();
        }
        if self.rules == Rules::Version3 {
            self.mark_unconfirmed_writes();
        }
        let exports = self.collections.iter().filter_map(|(id, state)| Some((*id, state.export?)));
        // The destination may have copied lost entries.
        for (id, export) in Vec::from_iter(exports) {
            self.fail_move(id, export.move_id, "its origin had a forced recovery", effects);
        }
        for (id, state) in self.collections.iter_mut() {
            let upper = lagging_tables.get(id).map_or(table_upper, |it| table_upper.min(*it));
            state.mark_lost_history(self.rules, self.confirmed, upper, end);
        }
    }

    /// Records that another partition has served the frozen `id`, and has lost what it did.
    pub(super) fn mark_undone_move(&mut self, id: CollectionId) {
        let (confirmed, end) = (self.closed, self.take_stamp());
        let state = &self.collections[&id];
        let table_upper = self.get_table_upper(id, state, self.get_freeze_time(id));
        let state = self.collections.get_mut(&id).expect("the collection exists");
        state.mark_lost_history(self.rules, confirmed, table_upper, end);
    }
}

impl Collection {
    /// Refuses what may have changed between the stamps `confirmed` and `end`. For a table, that
    /// is the history from `table_upper` on.
    fn mark_lost_history(
        &mut self,
        rules: Rules,
        confirmed: Timestamp,
        table_upper: Timestamp,
        end: Timestamp,
    ) {
        self.is_first_history = false;
        // The lost entries may have replaced a source that was ahead, and no gap covers those times.
        if rules >= Rules::Version4 && self.get_confirmed_upper(confirmed) > confirmed.next() {
            self.unversioned_since = end;
        }
        self.raise_version_floor(rules, end);
        // Another leader may have given this version to other metadata.
        if self.metadata_changed_at > confirmed {
            self.metadata_version = self.get_next_version(self.metadata_version);
        }
        match self.kind {
            CollectionKind::Table => self.add_gap(table_upper, end),
            CollectionKind::Source => {
                let upper = self.get_confirmed_upper(confirmed);
                // The lost appends of a writer that runs ahead of the present were ahead too.
                let (appended_at, _) = self.unconfirmed_append;
                let has_lead = rules >= Rules::Version3 && appended_at > Timestamp::MIN;
                let lead = self.source_upper.duration_since(appended_at);
                let lead_end = if has_lead { end + lead } else { end };
                let end = if upper < self.source_upper { end.max(self.source_upper) } else { end };
                let end = end.max(lead_end);
                self.add_gap(upper.max(Timestamp::TIMELINE_START), end);
                // A lost entry may have superseded the write handle. No lease has the id 0.
                self.writer = self.writer.map(|(generation, _)| (generation, LeaseId(0)));
                self.is_writer_shared = false;
            }
        }
    }
}
