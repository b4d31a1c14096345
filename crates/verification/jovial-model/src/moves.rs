//! A table that moves between two partitions, with cancellations, a hold and a drop.
//!
//! This follows `partition/{placement,moves}.rs`, `data/leader/moves.rs` and `catalog/moves.rs`. A
//! partition applies any catalog version at any time, and so skips and repeats versions. A page and
//! a report may arrive at any later time, any number of times. Each round of a copy is one page.
//! `attempts` has the watermarks that a move carries.

use self::Rule::*;
use crate::explore::{Model, Rules, Steps, assert_each_rule_needed, assert_safe, assert_violated};
use crate::property::{Property, find_first};

/// The snapshot, a round of updates, the last page, and a duplicate if `MatchPageIndex` is removed.
const MAX_PAGE_COUNT: u8 = 4;

#[derive(Clone, Copy, Debug, PartialEq, strum::VariantArray)]
enum Rule {
    IgnoreOlderCatalog,
    /// The origin does not advance the since while the collection is exported.
    StopCompaction,
    RefuseWhileFrozen,
    /// The last page waits for the transactions that are undecided at the origin.
    DrainUndecided,
    MatchPageIndex,
    MatchPageMove,
    RaiseClosedOnImport,
    MoveHolds,
    /// The destination's copy is frozen until the catalog assigns the collection to it.
    ServeAfterAssignment,
    /// The catalog finishes a move only on a report of that same move.
    MatchReportedMove,
    /// A cancelled move's id is not used again.
    RenumberAfterCancellation,
    /// An import first deletes what an earlier move left on the partition.
    DiscardEarlierCopy,
    CancelMoveOnDrop,
    KeepDroppedWhileHeld,
}

#[derive(Clone, Copy, Debug)]
struct Scenario {
    /// The moves that start, whether they finish or not.
    max_move_count: u8,
    max_timestamp: u8,
    has_cancellations: bool,
    has_transaction: bool,
    has_hold: bool,
    has_drop: bool,
    /// As in release 0.3.0, a destination serves from the last page on, and a drop cancels no move.
    is_version_1: bool,
}

/// The collection's entry in one version of the catalog.
#[derive(Clone, Copy, Default, Hash)]
struct CatalogEntry {
    owner: u8,
    is_moving: bool,
    move_count: u8,
    /// The move that brought it to `owner`.
    arrival: Option<u8>,
    is_dropped: bool,
    is_removed: bool,
}

#[derive(Clone, Copy, Default, Hash)]
struct Collection {
    since: u8,
    export: Option<u8>,
    dropped_at: Option<u8>,
    hold: Option<u8>,
}

#[derive(Clone, Copy, Default, Hash)]
struct Import {
    move_id: u8,
    page_count: u8,
    through: Option<u8>,
    is_caught_up: bool,
}

#[derive(Clone, Copy, Default, Hash)]
struct Partition {
    catalog_version: u8,
    closed: u8,
    collection: Option<Collection>,
    is_frozen: bool,
    import: Option<Import>,
    /// How many times the storage engine has the update.
    row_count: u8,
    /// The proposal of the undecided transaction.
    proposal: Option<u8>,
}

#[derive(Clone, Copy, Hash)]
struct Page {
    destination: u8,
    move_id: u8,
    index: u8,
    timestamp: u8,
    row_count: u8,
    /// On the last page, the collection and the origin's closed timestamp.
    moved: Option<(Collection, u8)>,
}

#[derive(Clone, Copy, Default, Hash)]
struct State {
    /// By version.
    catalog: [CatalogEntry; 9],
    catalog_version: u8,
    started_move_count: u8,
    partitions: [Partition; 2],
    page: Option<Page>,
    /// The move whose import each partition has reported last.
    reported_imports: [Option<u8>; 2],
    has_reported_removal: [bool; 2],
    // The remaining fields are what clients know.
    /// The timestamp of the one update, from its commit or its last vote on.
    commit: Option<u8>,
    revealed_upper: u8,
    hold: Option<u8>,
    has_acquired_hold: bool,
    /// The timestamp at which a partition first applied the drop.
    dropped_at: Option<u8>,
}

impl Partition {
    fn get_served(&self) -> Option<Collection> {
        self.collection.filter(|_| !self.is_frozen)
    }

    fn get_upper(&self, collection: &Collection) -> u8 {
        let upper = collection.dropped_at.unwrap_or(self.closed) + 1;
        self.proposal.map_or(upper, |proposal| proposal.min(upper))
    }

    fn has_imported(&self, move_id: u8) -> bool {
        self.import.is_some_and(|import| import.move_id == move_id) && self.collection.is_some()
    }

    fn remove_collection(&mut self) {
        (self.collection, self.import, self.is_frozen, self.row_count) = (None, None, false, 0);
    }
}

impl State {
    fn get_entry(&self) -> CatalogEntry {
        self.catalog[self.catalog_version as usize]
    }

    fn change_entry(&mut self, change: impl FnOnce(&mut CatalogEntry)) {
        let mut entry = self.get_entry();
        change(&mut entry);
        self.catalog_version += 1;
        self.catalog[self.catalog_version as usize] = entry;
    }

    fn is_written(&self) -> bool {
        self.commit.is_some() || self.partitions.iter().any(|it| it.proposal.is_some())
    }

    /// Records the update at `timestamp`.
    fn commit_update(&mut self, timestamp: u8) -> Option<Property> {
        self.commit = Some(timestamp);
        (timestamp < self.revealed_upper).then_some(Property::FinalUpper)
    }
}

fn cancel_move(rules: Rules<Rule>, entry: &mut CatalogEntry) {
    entry.move_count += u8::from(entry.is_moving && rules.has(RenumberAfterCancellation));
    entry.is_moving = false;
}

impl Scenario {
    fn add_catalog_steps(&self, rules: Rules<Rule>, state: &State, steps: &mut Steps<'_, State>) {
        let entry = state.get_entry();
        if entry.is_removed {
            return;
        }
        let (owner, destination) = (entry.owner as usize, 1 - entry.owner as usize);
        if !entry.is_moving && !entry.is_dropped && state.started_move_count < self.max_move_count {
            steps.add("start move", |next| {
                next.started_move_count += 1;
                next.change_entry(|entry| entry.is_moving = true);
            });
        }
        if entry.is_moving && self.has_cancellations {
            steps.add("cancel move", |next| next.change_entry(|entry| cancel_move(rules, entry)));
        }
        let is_reported = state.reported_imports[destination]
            .is_some_and(|move_id| move_id == entry.move_count || !rules.has(MatchReportedMove));
        if entry.is_moving && is_reported {
            steps.add("finish move", |next| {
                next.change_entry(|entry| {
                    (entry.owner, entry.is_moving) = (destination as u8, false);
                    (entry.arrival, entry.move_count) =
                        (Some(entry.move_count), entry.move_count + 1);
                });
            });
        }
        if self.has_drop && !entry.is_dropped {
            steps.add("drop", |next| {
                next.change_entry(|entry| {
                    entry.is_dropped = true;
                    if rules.has(CancelMoveOnDrop) && !self.is_version_1 {
                        cancel_move(rules, entry);
                    }
                });
            });
        }
        let removals = state.has_reported_removal;
        if entry.is_dropped && (removals[owner] || entry.is_moving && removals[destination]) {
            steps.add("remove entry", |next| next.change_entry(|entry| entry.is_removed = true));
        }
    }

    /// This is `Partition::apply_placement`.
    fn apply_catalog(
        &self,
        rules: Rules<Rule>,
        state: &mut State,
        id: usize,
        version: u8,
    ) -> Option<Property> {
        let (entry, partition) = (state.catalog[version as usize], &mut state.partitions[id]);
        partition.catalog_version = version;
        let is_owner = entry.owner as usize == id;
        if entry.is_removed || !is_owner && !entry.is_moving {
            partition.remove_collection();
            return None;
        }
        let is_served_early = self.is_version_1 && partition.get_served().is_some();
        if !is_owner && !is_served_early {
            if partition.import.is_none_or(|import| import.move_id != entry.move_count) {
                let earlier_row_count =
                    partition.row_count * u8::from(!rules.has(DiscardEarlierCopy));
                partition.remove_collection();
                partition.row_count = earlier_row_count;
                partition.import = Some(Import { move_id: entry.move_count, ..Import::default() });
            }
            return None;
        }
        if partition.import.is_some() {
            // Release 0.3.0 asserts this. The code now deletes the copy, which only a forced
            // recovery or a move from that release should cause.
            if !entry.arrival.is_some_and(|move_id| partition.has_imported(move_id)) {
                return Some(Property::NoPanic);
            }
            (partition.import, partition.is_frozen) = (None, false);
        }
        let Some(collection) = &mut partition.collection else {
            state.has_reported_removal[id] = true;
            return (!entry.is_dropped).then_some(Property::NoAcknowledgedLoss);
        };
        let export = (is_owner && entry.is_moving).then_some(entry.move_count);
        partition.is_frozen &= std::mem::replace(&mut collection.export, export) == export;
        if entry.is_dropped {
            let dropped_at = *collection.dropped_at.get_or_insert(partition.closed);
            state.dropped_at.get_or_insert(dropped_at);
        }
        None
    }

    /// Adds the origin's answer to a pull, as in `Exports::handle_pull`.
    fn add_pull_step(
        &self,
        rules: Rules<Rule>,
        state: &State,
        id: usize,
        steps: &mut Steps<'_, State>,
    ) {
        let (origin, destination) = (state.partitions[id], state.partitions[1 - id]);
        let import = destination.import.filter(|_| destination.collection.is_none());
        let Some((collection, import)) = origin.collection.zip(import) else { return };
        if collection.export != Some(import.move_id) || import.page_count == MAX_PAGE_COUNT {
            return;
        }
        let is_drained =
            origin.is_frozen && (origin.proposal.is_none() || !rules.has(DrainUndecided));
        if import.is_caught_up && !is_drained {
            return steps.add(("freeze", id), |next| next.partitions[id].is_frozen = true);
        }
        let last_write = state.commit.filter(|_| origin.row_count > 0).unwrap_or(0);
        let timestamp = match import.through {
            None => collection.since,
            Some(through) if is_drained => last_write.max(through),
            Some(through) => (origin.get_upper(&collection) - 1).max(through),
        };
        // Compaction advances an update to the since.
        let update = last_write.max(collection.since);
        let page = Page {
            destination: 1 - id as u8,
            move_id: import.move_id,
            index: import.page_count,
            timestamp,
            row_count: origin.row_count
                * u8::from(import.through < Some(update) && update <= timestamp),
            moved: (is_drained && timestamp >= last_write).then_some((collection, origin.closed)),
        };
        steps.add(("send page", id), |next| next.page = Some(page));
    }

    /// This is `Partition::import_page`.
    fn import_page(&self, rules: Rules<Rule>, state: &mut State, page: Page) {
        let partition = &mut state.partitions[page.destination as usize];
        let Some(import) = partition.import.as_mut().filter(|import| {
            partition.collection.is_none()
                && import.page_count < MAX_PAGE_COUNT
                && (import.move_id == page.move_id || !rules.has(MatchPageMove))
                && (import.page_count == page.index || !rules.has(MatchPageIndex))
        }) else {
            return;
        };
        import.page_count += 1;
        import.is_caught_up = import.through.replace(page.timestamp).is_some();
        partition.row_count += page.row_count;
        let Some((collection, closed)) = page.moved else { return };
        let hold = collection.hold.filter(|_| rules.has(MoveHolds));
        partition.collection = Some(Collection { export: None, hold, ..collection });
        partition.closed = partition.closed.max(closed * u8::from(rules.has(RaiseClosedOnImport)));
        state.reported_imports[page.destination as usize] = Some(import.move_id);
        if self.is_version_1 {
            partition.import = None;
        } else {
            *import = Import { move_id: import.move_id, ..Import::default() };
            partition.is_frozen = rules.has(ServeAfterAssignment);
        }
    }

    fn add_client_steps(
        &self,
        rules: Rules<Rule>,
        state: &State,
        id: usize,
        steps: &mut Steps<'_, State>,
    ) {
        let partition = state.partitions[id];
        if let Some(proposal) = partition.proposal {
            for timestamp in (proposal..=self.max_timestamp).filter(|_| state.commit.is_none()) {
                steps.add_checked(("complete votes", timestamp), |next| {
                    next.commit_update(timestamp)
                });
            }
            if let Some(timestamp) = state.commit {
                steps.add(("decide", id), |next| {
                    let partition = &mut next.partitions[id];
                    (partition.proposal, partition.closed) =
                        (None, partition.closed.max(timestamp));
                    partition.row_count += u8::from(partition.collection.is_some());
                });
            }
        }
        let served =
            partition.collection.filter(|_| !partition.is_frozen || !rules.has(RefuseWhileFrozen));
        let Some(collection) = served else { return };
        let is_live = collection.dropped_at.is_none();
        if is_live && !state.is_written() && partition.closed < self.max_timestamp {
            let stamp = partition.closed + 1;
            steps.add_checked(("write", id), |next| {
                next.partitions[id].closed = stamp;
                if self.has_transaction {
                    next.partitions[id].proposal = Some(stamp);
                    return None;
                }
                next.partitions[id].row_count += 1;
                next.commit_update(stamp)
            });
        }
        let change_hold = |next: &mut State, hold| {
            next.partitions[id].collection = Some(Collection { hold, ..collection });
            (next.hold, next.has_acquired_hold) = (hold, true);
        };
        if self.has_hold && is_live && !state.has_acquired_hold {
            steps.add(("acquire hold", id), |next| change_hold(next, Some(collection.since)));
        } else if state.hold.is_some() {
            steps.add(("release hold", id), |next| change_hold(next, None));
        }
    }

    /// Adds `AdvanceSinces`, which also deletes a dropped collection.
    fn add_compaction_step(
        &self,
        rules: Rules<Rule>,
        state: &State,
        id: usize,
        steps: &mut Steps<'_, State>,
    ) {
        let partition = state.partitions[id];
        let Some(collection) = partition.collection else { return };
        let is_moving = collection.export.is_some() || partition.import.is_some();
        if is_moving && rules.has(StopCompaction) {
            return;
        }
        let is_held = collection.hold.is_some() && rules.has(KeepDroppedWhileHeld);
        if collection.dropped_at.is_some() && !is_held && partition.proposal.is_none() {
            steps.add(("delete", id), |next| {
                next.partitions[id].remove_collection();
                next.has_reported_removal[id] = true;
            });
        } else {
            let since =
                (partition.get_upper(&collection) - 1).min(collection.hold.unwrap_or(u8::MAX));
            let collection = Collection { since: since.max(collection.since), ..collection };
            steps.add(("compact", id), |next| next.partitions[id].collection = Some(collection));
        }
    }
}

impl Model for Scenario {
    type State = State;
    type Rule = Rule;

    fn create_initial_state(&self) -> State {
        let mut state = State::default();
        state.partitions[0].collection = Some(Collection::default());
        state
    }

    fn add_steps(&self, rules: Rules<Rule>, state: &State, steps: &mut Steps<'_, State>) {
        self.add_catalog_steps(rules, state, steps);
        if let Some(page) = state.page {
            steps.add("import page", |next| self.import_page(rules, next, page));
        }
        for (id, partition) in state.partitions.iter().enumerate() {
            let oldest_version =
                partition.catalog_version * u8::from(rules.has(IgnoreOlderCatalog));
            for version in oldest_version..=state.catalog_version {
                steps.add_checked(("apply catalog", id, version), |next| {
                    self.apply_catalog(rules, next, id, version)
                });
            }
            if partition.collection.is_some() && partition.closed < self.max_timestamp {
                steps.add(("tick", id), |next| next.partitions[id].closed += 1);
            }
            self.add_pull_step(rules, state, id, steps);
            self.add_client_steps(rules, state, id, steps);
            self.add_compaction_step(rules, state, id, steps);
        }
    }

    fn find_violation(&self, state: &State) -> Option<Property> {
        let has_copy = state.partitions.iter().any(|it| it.collection.is_some());
        let is_hold_lost = state.hold.is_some() && (!has_copy || state.get_entry().is_removed);
        let check_served = |partition: &Partition| {
            let collection = partition.get_served()?;
            let is_readable = state.commit.is_some_and(|it| it < partition.get_upper(&collection));
            let is_protected = state
                .hold
                .is_none_or(|hold| collection.hold == Some(hold) && collection.since <= hold);
            find_first([
                (
                    partition.row_count > 1 || is_readable && partition.row_count == 0,
                    Property::ExactRead,
                ),
                (!is_protected, Property::HoldProtection),
                (state.hold.is_none() && collection.hold.is_some(), Property::NoLeak),
                (
                    state.dropped_at.is_some() && collection.dropped_at != state.dropped_at,
                    Property::FinalDrop,
                ),
            ])
        };
        let violation = state.partitions.iter().find_map(check_served);
        violation.or(is_hold_lost.then_some(Property::HoldProtection))
    }

    /// Reveals every served upper at once, and clears the catalog versions that nothing reads.
    fn normalize_state(&self, rules: Rules<Rule>, state: &mut State) {
        let uppers = state.partitions.iter().filter_map(|it| Some(it.get_upper(&it.get_served()?)));
        state.revealed_upper =
            uppers.fold(state.revealed_upper, u8::max) * u8::from(state.commit.is_none());
        if rules.has(IgnoreOlderCatalog) {
            let [first, second] = state.partitions.map(|it| it.catalog_version as usize);
            state.catalog[..first.min(second)].fill(CatalogEntry::default());
        }
    }

    /// The update has arrived in the last move, and everything that the scenario permits has
    /// followed.
    fn is_goal(&self, state: &State) -> bool {
        let entry = state.get_entry();
        let is_finished = match self.has_drop {
            true => entry.is_removed,
            false => state.partitions[entry.owner as usize].get_served().is_some(),
        };
        is_finished
            && state.commit.is_some()
            && state.has_acquired_hold == self.has_hold
            && entry.arrival == Some(self.max_move_count - 1)
    }
}

const ONE_MOVE: Scenario = Scenario {
    max_move_count: 1,
    max_timestamp: 2,
    has_cancellations: true,
    has_transaction: true,
    has_hold: true,
    has_drop: true,
    is_version_1: false,
};
/// The table returns, or its second move follows a cancelled one.
const TWO_MOVES: Scenario = Scenario {
    max_move_count: 2,
    has_transaction: false,
    has_hold: false,
    has_drop: false,
    ..ONE_MOVE
};

#[test]
fn keep_rows_and_holds_across_move_and_drop() {
    assert_safe(Scenario { max_timestamp: 3, ..ONE_MOVE });
}

#[test]
fn keep_rows_and_holds_across_two_moves() {
    assert_safe(Scenario { max_move_count: 2, ..ONE_MOVE });
}

#[test]
#[ignore = "takes minutes"]
fn keep_rows_and_holds_at_larger_bounds() {
    assert_safe(Scenario { max_move_count: 3, max_timestamp: 3, ..ONE_MOVE });
}

#[test]
fn fail_on_drop_during_move_of_version_1() {
    let scenario =
        Scenario { is_version_1: true, has_cancellations: false, has_hold: false, ..ONE_MOVE };
    for property in [Property::NoPanic, Property::FinalDrop, Property::ExactRead] {
        assert_violated(scenario, property);
    }
}

#[test]
fn fail_without_each_rule() {
    assert_each_rule_needed(&[
        (
            ONE_MOVE,
            Property::ExactRead,
            &[StopCompaction, RefuseWhileFrozen, DrainUndecided, MatchPageIndex],
        ),
        (ONE_MOVE, Property::FinalUpper, &[RaiseClosedOnImport, ServeAfterAssignment]),
        (ONE_MOVE, Property::HoldProtection, &[MoveHolds, KeepDroppedWhileHeld]),
        (ONE_MOVE, Property::FinalDrop, &[CancelMoveOnDrop]),
        (TWO_MOVES, Property::NoAcknowledgedLoss, &[IgnoreOlderCatalog, MatchReportedMove]),
        (
            TWO_MOVES,
            Property::ExactRead,
            &[MatchPageMove, RenumberAfterCancellation, DiscardEarlierCopy],
        ),
    ]);
}
