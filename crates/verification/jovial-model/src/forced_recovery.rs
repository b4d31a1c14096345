//! Which collections a forced recovery must refuse, with three partitions of one table each.
//!
//! This follows `partition/losses.rs`. Table 0 may move. The survivor of a rebuilt partition has any
//! earlier state of it, or an entry that was refused. The catalog then assigns each table to its most
//! recent copy, since it may have lost its own record. A copy that is served must equal what the
//! clients were told, and must have no transaction whose other part the rebuilt partition has lost.

use self::Rule::*;
use crate::explore::{Model, Rules, Steps, assert_each_rule_needed, assert_safe};
use crate::property::{Property, find_first};

const PARTITION_COUNT: usize = 3;
const MAX_MOVE_COUNT: u8 = 2;
const MAX_WRITE_COUNT: u8 = 2;

#[derive(Clone, Copy, Debug, PartialEq, strum::VariantArray)]
enum Rule {
    /// Every collection of a rebuilt partition is refused.
    RefuseRebuiltPartition,
    /// So is one that it creates again, because its survivor missed the creation.
    IncludeLostCreations,
    /// Every copy that is frozen when a loss is recorded is refused, in any partition.
    RefuseFrozenCopies,
    /// A table with a commit that it shares with a rebuilt partition is refused.
    RefuseSharedCommits,
    /// Every table is refused if an origin has deleted its copy of one whose import may be lost.
    RefuseAfterLostDeparture,
}

#[derive(Clone, Copy, Debug)]
struct Scenario;

#[derive(Clone, Copy, Default, Hash)]
struct TableCopy {
    /// A bit for each write that it has.
    writes: u8,
    /// A bit for each partition that one of those writes had a part in.
    shared_partitions: u8,
    move_count: u8,
    is_frozen: bool,
    /// That of its move, if it is frozen.
    destination: usize,
    is_refused: bool,
}

/// The copy of each table.
type Partition = [Option<TableCopy>; 2];

#[derive(Clone, Copy, Default, Hash)]
struct State {
    partitions: [Partition; PARTITION_COUNT],
    /// The partition that will be rebuilt, and the state of its survivor.
    survivor: Option<(usize, Partition)>,
    /// For each table, a bit for each acknowledged write.
    acknowledged: [u8; 2],
    write_count: u8,
    /// A copy that had moved to the survivor's partition was deleted after the survivor's state.
    has_lost_departure: bool,
    is_recovered: bool,
}

impl State {
    /// Returns the partition with the most recent copy of `table`, and that copy.
    fn find_latest(&self, table: usize) -> Option<(usize, TableCopy)> {
        let copies = (0..PARTITION_COUNT).filter_map(|it| Some((it, self.partitions[it][table]?)));
        copies.max_by_key(|(_, copy)| copy.move_count)
    }

    fn commit_write(&mut self, tables: &[usize]) {
        let owners = Vec::from_iter(tables.iter().filter_map(|it| Some(self.find_latest(*it)?.0)));
        for (&table, &owner) in tables.iter().zip(&owners) {
            let copy = self.partitions[owner][table].as_mut().expect("an owner has a copy");
            copy.writes |= 1 << self.write_count;
            copy.shared_partitions |= owners.iter().fold(0, |mask, it| mask | 1 << it);
            self.acknowledged[table] |= 1 << self.write_count;
        }
        self.write_count += 1;
    }

    fn delete_frozen_copy(&mut self, partition: usize) {
        let destination = self.partitions[partition][0].take().map(|copy| copy.destination);
        self.has_lost_departure |= self.survivor.is_some_and(|it| Some(it.0) == destination);
    }

    fn recover_partition(&mut self, rules: Rules<Rule>, rebuilt: usize, survivor: Partition) {
        self.partitions[rebuilt] = survivor;
        for (partition, copies) in self.partitions.iter_mut().enumerate() {
            for copy in copies.iter_mut().flatten() {
                let is_shared = partition != rebuilt && copy.shared_partitions >> rebuilt & 1 == 1;
                copy.is_refused = partition == rebuilt && rules.has(RefuseRebuiltPartition)
                    || copy.is_frozen && rules.has(RefuseFrozenCopies)
                    || is_shared && rules.has(RefuseSharedCommits)
                    || self.has_lost_departure && rules.has(RefuseAfterLostDeparture);
            }
        }
        if self.find_latest(1).is_none() {
            let is_refused = rules.has(IncludeLostCreations);
            self.partitions[rebuilt][1] = Some(TableCopy { is_refused, ..TableCopy::default() });
        }
        self.is_recovered = true;
    }
}

impl Model for Scenario {
    type State = State;
    type Rule = Rule;

    fn create_initial_state(&self) -> State {
        let mut state = State::default();
        state.partitions[0][0] = Some(TableCopy::default());
        state
    }

    fn add_steps(&self, rules: Rules<Rule>, state: &State, steps: &mut Steps<'_, State>) {
        let Some((owner, copy)) = state.find_latest(0).filter(|_| !state.is_recovered) else {
            return;
        };
        let is_created = state.find_latest(1).is_some();
        if !is_created {
            steps.add("create table 1", |next| next.partitions[1][1] = Some(TableCopy::default()));
        }
        for tables in [&[0][..], &[1], &[0, 1]] {
            if state.write_count < MAX_WRITE_COUNT && (is_created || tables == [0]) {
                steps.add(("commit", tables), |next| next.commit_write(tables));
            }
        }
        for partition in 0..PARTITION_COUNT {
            if partition != owner && copy.move_count < MAX_MOVE_COUNT {
                steps.add(("move table 0 to", partition), |next| {
                    let move_count = copy.move_count + 1;
                    next.delete_frozen_copy(partition);
                    next.partitions[partition][0] = Some(TableCopy { move_count, ..copy });
                    next.partitions[owner][0] =
                        Some(TableCopy { is_frozen: true, destination: partition, ..copy });
                });
            }
            if state.partitions[partition][0].is_some_and(|it| it.is_frozen) {
                steps.add(("delete the frozen copy in", partition), |next| {
                    next.delete_frozen_copy(partition);
                });
            }
            for has_refused_entry in [false, true].into_iter().filter(|_| state.survivor.is_none())
            {
                steps.add(("isolate a voter of", partition, has_refused_entry), |next| {
                    let mut copies = state.partitions[partition];
                    for copy in copies.iter_mut().flatten().filter(|it| !it.is_frozen) {
                        copy.writes |= u8::from(has_refused_entry) << MAX_WRITE_COUNT;
                    }
                    next.survivor = Some((partition, copies));
                });
            }
        }
        if let Some((rebuilt, survivor)) = state.survivor {
            steps.add("recover", |next| next.recover_partition(rules, rebuilt, survivor));
        }
    }

    fn find_violation(&self, state: &State) -> Option<Property> {
        let copies = [0, 1].map(|table| state.find_latest(table).map(|(_, copy)| copy));
        let served_writes = copies.map(|it| it.filter(|it| !it.is_refused).map(|it| it.writes));
        let shared_writes = state.acknowledged[0] & state.acknowledged[1];
        let is_changed = |table: usize| {
            served_writes[table].is_some_and(|writes| writes != state.acknowledged[table])
        };
        let has_lost_part = |table: usize| {
            let other_writes = copies[1 - table].map_or(0, |it| it.writes);
            served_writes[table].is_some_and(|writes| writes & shared_writes & !other_writes != 0)
        };
        find_first([
            ((0..2).any(is_changed), Property::ExactRead),
            ((0..2).any(has_lost_part), Property::Atomicity),
        ])
    }

    /// A written table is served after the recovery, and the other one is refused.
    fn is_goal(&self, state: &State) -> bool {
        let [first, second] = [0, 1].map(|table| state.find_latest(table).map(|(_, copy)| copy));
        first.is_some_and(|it| it.is_refused)
            && second.is_some_and(|it| !it.is_refused && it.writes != 0)
    }
}

#[test]
fn serve_only_what_the_clients_were_told() {
    assert_safe(Scenario);
}

#[test]
fn fail_without_each_rule() {
    assert_each_rule_needed(&[
        (
            Scenario,
            Property::ExactRead,
            &[RefuseRebuiltPartition, IncludeLostCreations, RefuseFrozenCopies],
        ),
        (Scenario, Property::Atomicity, &[RefuseSharedCommits, RefuseAfterLostDeparture]),
    ]);
}
