//! Moves a collection between partitions. The catalog decides whether a move finishes.
//!
//! Each step is recorded in a log, so any of the leaders may fail at any point:
//!
//! 1. The origin stops advancing the collection's since. The destination copies the contents at
//!    since, and then the updates in rounds, while the origin goes on serving.
//! 2. When a round is short, the origin waits for the staged writes and *freezes* the collection: it
//!    refuses every request for it, and waits for its undecided transactions.
//! 3. The destination logs the last updates with the collection's state, its holds and the origin's
//!    closed timestamp. Its copy is frozen too.
//! 4. The catalog assigns the collection to the destination, which unfreezes its copy. The origin
//!    deletes its own once every voter of the destination has the import. If a forced recovery loses
//!    the import before that, the catalog gives the collection back. The next move waits until
//!    then, so some partition always has the collection on every voter.
//!
//! Until step 4 the catalog may cancel the move: the origin then unfreezes its copy, and the
//! destination deletes its own. Either of them reports a move that cannot finish.

use std::collections::BTreeMap;
use std::time::Duration;

use jovial_proto::data::HoldDescription;
use jovial_proto::read::{Cursor, ReadPage};
use jovial_types::{CollectionId, GroupId, LeaseId, Timestamp};
use serde::{Deserialize, Serialize};

use super::{Collection, Effect, Export, Partition, Rules, TimelineJumps};
use crate::storage::StorageCommand;

/// A move does not wait for a stage that has been idle for longer. Its commit then fails.
const MAX_STAGE_IDLE_TIME: Duration = Duration::from_secs(10);
/// The longest that a frozen collection refuses requests. It is half of a client's default timeout,
/// so that they are delayed and do not fail.
const MAX_REFUSAL_TIME: Duration = Duration::from_secs(5);
/// The longest that a move refuses new stages. A refused commit then has a second for its backoff
/// and its own round trips before it has waited for [`MAX_REFUSAL_TIME`].
const MAX_DRAIN_TIME: Duration = Duration::from_secs(4);
/// How long a move waits for staged writes to end.
const MAX_STAGE_WAIT: Duration = Duration::from_secs(30);
/// When rounds of at most this many pages stop shrinking, the freeze throttles the writers.
const MAX_FROZEN_PAGE_COUNT: u64 = 16;
/// A move fails after this many longer rounds that did not shrink by a quarter.
const MAX_SLOW_ROUND_COUNT: u32 = 3;

#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Import {
    pub move_id: u32,
    pub origin: GroupId,
    pub progress: ImportProgress,
    pub(super) rounds: RoundHistory,
}

#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct ImportProgress {
    /// The number of pages imported. It orders the pages, so a duplicate is ignored.
    pub page_count: u64,
    /// Every update at or below this time is imported.
    pub through: Option<Timestamp>,
    /// The timestamp and the cursor of an unfinished round.
    pub round: Option<(Timestamp, Cursor)>,
    /// Whether the latest round of updates was so short that the origin should freeze.
    pub is_caught_up: bool,
}

/// Tells whether the rounds of an import converge.
#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub(super) struct RoundHistory {
    page_count: u64,
    previous_page_count: u64,
    slow_round_count: u32,
}

impl RoundHistory {
    /// Returns whether the import has caught up.
    fn finish_round(&mut self, is_snapshot: bool) -> bool {
        let page_count = std::mem::take(&mut self.page_count);
        let previous_page_count = std::mem::replace(&mut self.previous_page_count, page_count);
        let is_slow = !is_snapshot && 4 * page_count > 3 * previous_page_count;
        let is_short = page_count <= if is_slow { MAX_FROZEN_PAGE_COUNT } else { 1 };
        self.slow_round_count += u32::from(is_slow && !is_short);
        is_short && !is_snapshot
    }
}

/// The origin's state from the first request to freeze.
#[derive(Debug, Serialize, Deserialize)]
pub(super) struct Handover {
    /// When the collection was frozen, or else when it began to wait for staged writes.
    pub started_at: Timestamp,
    /// The timestamp of the latest staged write, which is copied before the freeze.
    pub last_staged_write: Timestamp,
}

/// Everything but the data of a collection that is frozen at its origin.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct MovedCollection {
    pub state: Collection,
    pub holds: Vec<HoldDescription>,
    /// At or above every timestamp that the origin revealed for the collection.
    pub closed: Timestamp,
    /// The origin's watermark of each lease. Without them, a delayed send that the origin would
    /// refuse could take effect on a partition that the collection returns to.
    pub watermarks: Vec<(LeaseId, u64)>,
    pub jumps: TimelineJumps,
    /// The latest commit that may also have written a table which stays at the origin.
    pub last_origin_commit: Timestamp,
}

#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct ImportPage {
    pub collection: CollectionId,
    pub move_id: u32,
    /// The `ImportProgress::page_count` that this page continues from.
    pub page_index: u64,
    /// `None` if the collection is a source with no readable time.
    pub page: Option<ReadPage>,
    /// Set on the last page of the move.
    pub moved: Option<MovedCollection>,
}

impl Partition {
    /// Iterates over the imports that lack their last page.
    pub fn iter_unfinished_imports(&self) -> impl Iterator<Item = (&CollectionId, &Import)> {
        self.imports.iter().filter(|(collection, _)| !self.collections.contains_key(*collection))
    }

    pub fn imports(&self) -> &BTreeMap<CollectionId, Import> {
        &self.imports
    }

    /// Returns the id and the reason of each move that the catalog should abandon.
    pub fn failed_moves(&self) -> &BTreeMap<CollectionId, (u32, String)> {
        &self.failed_moves
    }

    /// Returns whether the catalog may finish the move `move_id` of `collection` to this partition.
    pub fn has_imported(&self, collection: CollectionId, move_id: u32) -> bool {
        match self.imports.get(&collection) {
            Some(import) => import.move_id == move_id && self.collections.contains_key(&collection),
            None => self.is_served_since_version_1(collection),
        }
    }

    /// Returns whether this partition has served `collection` since the move `arrival`.
    pub fn has_arrived(&self, collection: CollectionId, arrival: Option<u32>) -> bool {
        !self.imports.contains_key(&collection)
            && self.collections.get(&collection).is_some_and(|it| Some(it.move_count) > arrival)
    }

    /// Under [`Rules::Version1`], a destination serves from the last page on.
    pub(super) fn is_served_since_version_1(&self, collection: CollectionId) -> bool {
        !self.is_frozen(collection)
            && self.collections.get(&collection).is_some_and(|state| state.name.is_empty())
    }

    /// Returns the collection if it is leaving in the move `move_id`.
    pub fn get_exported(&self, collection: CollectionId, move_id: u32) -> Option<&Collection> {
        let is_in_move =
            |state: &&Collection| state.export.is_some_and(|export| export.move_id == move_id);
        self.collections.get(&collection).filter(is_in_move)
    }

    pub fn is_frozen(&self, collection: CollectionId) -> bool {
        self.frozen.contains(&collection)
    }

    /// Lists the frozen collections whose rows the destination of their move has too.
    pub fn list_exported_copies(&self) -> Vec<CollectionId> {
        self.frozen.iter().copied().filter(|it| !self.imports.contains_key(it)).collect()
    }

    /// Returns when each of the exported copies was frozen.
    pub fn list_freeze_times(&self) -> BTreeMap<CollectionId, Timestamp> {
        self.list_exported_copies().into_iter().map(|it| (it, self.get_freeze_time(it))).collect()
    }

    /// No other partition has served the frozen `collection` at or below the result.
    pub(super) fn get_freeze_time(&self, collection: CollectionId) -> Timestamp {
        let last_write = self.collections[&collection].last_write;
        self.handovers.get(&collection).map_or(last_write, |it| it.started_at)
    }

    /// A staged write cannot follow its collection, so the freeze waits while one is active.
    fn has_active_stage(&self, collection: CollectionId) -> bool {
        self.stages.has_stage_after(collection, self.closed - MAX_STAGE_IDLE_TIME)
    }

    /// Returns whether to propose `Freeze` once the destination has the updates through `through`.
    pub fn is_freeze_due(&self, collection: CollectionId, through: Timestamp) -> bool {
        !self.is_frozen(collection)
            && self.handovers.get(&collection).is_none_or(|handover| {
                handover.last_staged_write <= through && !self.has_active_stage(collection)
            })
    }

    /// Returns whether new stages on `collection` are refused, so that the active ones can end.
    pub(super) fn is_draining_stages(&self, collection: CollectionId) -> bool {
        let handover = self.handovers.get(&collection);
        let limit = if self.rules >= Rules::Version6 { MAX_DRAIN_TIME } else { MAX_REFUSAL_TIME };
        handover.is_some_and(|it| self.closed.duration_since(it.started_at) < limit)
    }

    pub(super) fn freeze_collection(
        &mut self,
        collection: CollectionId,
        move_id: u32,
        effects: &mut Vec<Effect>,
    ) {
        if self.get_exported(collection, move_id).is_none() || self.is_frozen(collection) {
            return;
        }
        if !self.has_active_stage(collection) {
            self.frozen.insert(collection);
            self.holds.end_trailing(collection);
            self.handovers.remove(&collection);
            effects.push(Effect::PlacementChanged(collection));
        }
        if self.rules >= Rules::Version2 {
            let handover = Handover { started_at: self.closed, last_staged_write: Timestamp::MIN };
            self.handovers.entry(collection).or_insert(handover);
        }
    }

    /// Only after a forced recovery of this partition is the copy not frozen already.
    pub(super) fn keep_frozen_copy(
        &mut self,
        collection: CollectionId,
        export: Export,
        effects: &mut Vec<Effect>,
    ) {
        if self.imports.contains_key(&collection) {
            return self.remove_collections(&[collection], effects);
        }
        // The assignment of `move_count` erases the evidence that the copy missed earlier moves.
        self.mark_outdated_copy(collection, Some(export.move_id));
        let Some(state) = self.collections.get_mut(&collection) else { return };
        (state.export, state.move_count) = (Some(export), export.move_id);
        if self.frozen.insert(collection) {
            self.holds.end_trailing(collection);
            let handover = Handover { started_at: self.closed, last_staged_write: Timestamp::MIN };
            self.handovers.insert(collection, handover);
            effects.push(Effect::PlacementChanged(collection));
        }
    }

    /// Forgets the move of `collection`, and serves it if it is frozen.
    pub(super) fn end_move(&mut self, collection: CollectionId, effects: &mut Vec<Effect>) {
        self.handovers.remove(&collection);
        self.failed_moves.remove(&collection);
        if self.frozen.remove(&collection) {
            effects.push(Effect::PlacementChanged(collection));
        }
    }

    pub(super) fn fail_move(
        &mut self,
        collection: CollectionId,
        move_id: u32,
        reason: &str,
        effects: &mut Vec<Effect>,
    ) {
        let is_imported = self.imports.get(&collection).is_some_and(|it| it.move_id == move_id);
        if (is_imported || self.get_exported(collection, move_id).is_some())
            && !self.failed_moves.contains_key(&collection)
        {
            self.failed_moves.insert(collection, (move_id, reason.to_owned()));
            effects.push(Effect::ReportChanged);
        }
    }

    pub(super) fn fail_overdue_handovers(&mut self, effects: &mut Vec<Effect>) {
        let check_handover = |(collection, handover): (&CollectionId, &Handover)| {
            let (limit, problem) = match self.is_frozen(*collection) {
                true => (MAX_REFUSAL_TIME, "the collection was frozen"),
                false => (MAX_STAGE_WAIT, "staged writes were in progress"),
            };
            let move_id = self.collections.get(collection)?.export?.move_id;
            (self.closed.duration_since(handover.started_at) > limit)
                .then(|| (*collection, move_id, format!("{problem} for more than {limit:?}")))
        };
        let overdue: Vec<_> = self.handovers.iter().filter_map(check_handover).collect();
        for (collection, move_id, reason) in overdue {
            self.fail_move(collection, move_id, &reason, effects);
        }
    }

    /// Returns the final state of a frozen collection, once no transaction can still write it.
    pub fn export_collection(&self, collection: CollectionId) -> Option<MovedCollection> {
        (self.is_frozen(collection) && !self.has_undecided_on(collection)).then(|| {
            MovedCollection {
                state: self.collections[&collection].clone(),
                holds: self.holds.describe_sets(collection),
                closed: self.closed,
                watermarks: self.attempts.list_watermarks(),
                jumps: self.jumps.clone(),
                last_origin_commit: self.get_last_local_commit(&self.collections[&collection]),
            }
        })
    }

    pub(super) fn import_page(&mut self, imported: &ImportPage, effects: &mut Vec<Effect>) {
        let ImportPage { collection, move_id, page_index, .. } = *imported;
        // A recovered catalog would adopt a complete copy, although its pages may be of two histories.
        if self.rules >= Rules::Version3 && self.failed_moves.contains_key(&collection) {
            return;
        }
        let is_next_page = |import: &&mut Import| {
            (import.move_id, import.progress.page_count) == (move_id, page_index)
                && !self.collections.contains_key(&collection)
        };
        let Some(Import { progress, rounds, .. }) =
            self.imports.get_mut(&collection).filter(is_next_page)
        else {
            return;
        };
        progress.page_count += 1;
        if let Some(page) = &imported.page {
            for chunk in &page.chunks {
                let (timestamp, rows) = (chunk.timestamp, chunk.rows.clone());
                effects.push(Effect::Storage(StorageCommand::Write {
                    collection,
                    timestamp,
                    rows,
                }));
            }
            let (is_snapshot, is_last) = (progress.through.is_none(), page.next.is_none());
            if self.rules == Rules::Version1 {
                progress.is_caught_up |= !is_snapshot && is_last && progress.round.is_none();
            } else {
                rounds.page_count += 1;
                if is_last {
                    progress.is_caught_up = rounds.finish_round(is_snapshot);
                }
            }
            progress.round = page.next.clone().map(|cursor| (page.timestamp, cursor));
            if is_last {
                progress.through = Some(page.timestamp);
            }
        } else {
            progress.is_caught_up = true;
        }
        if let Some(moved) = &imported.moved {
            self.finish_import(collection, moved, effects);
        } else if rounds.slow_round_count >= MAX_SLOW_ROUND_COUNT {
            let reason = "the collection is written faster than it is copied";
            self.fail_move(collection, move_id, reason, effects);
        }
    }

    fn finish_import(
        &mut self,
        collection: CollectionId,
        moved: &MovedCollection,
        effects: &mut Vec<Effect>,
    ) {
        self.raise_closed(moved.closed);
        self.jumps.merge(&moved.jumps);
        for (lease, watermark) in &moved.watermarks {
            self.attempts.raise_watermark(*lease, *watermark);
        }
        let mut state =
            Collection { export: None, has_unconsolidated_updates: true, ..moved.state.clone() };
        self.record_origin(&mut state, self.imports[&collection].origin, moved.last_origin_commit);
        self.index.add_collection(collection, &state);
        self.collections.insert(collection, state);
        self.index_dropped_table(collection);
        for set in &moved.holds {
            self.holds.acquire_holds(
                (set.lease, set.hold),
                &set.sinces,
                set.acquired_at,
                set.gap_protection,
            );
        }
        if self.rules == Rules::Version1 {
            self.imports.remove(&collection);
            effects.extend([Effect::PlacementChanged(collection), Effect::Arrived(collection)]);
        } else {
            self.frozen.insert(collection);
        }
        effects.push(Effect::ReportChanged);
    }
}
