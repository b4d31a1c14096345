//! One name whose history is replaced: by a drop and a create, a forced recovery or a new cluster.
//!
//! This follows `partition/history.rs` and `data/leader/reads/`. Position 0 is an offset, and the
//! others are times. The store remembers nothing about a replaced history. A caller keeps one
//! answer, with the history version if its request had one, and later sends both again.

use self::Rule::*;
use crate::explore::{Model, Rules, Steps, assert_each_rule_needed, assert_safe};
use crate::property::Property;

const POSITION_COUNT: u8 = 6;
const MAX_REPLACEMENT_COUNT: u8 = 3;

#[derive(Clone, Copy, Debug, PartialEq, strum::VariantArray)]
enum Rule {
    RequireVersionAtOffset,
    RequireVersionAhead,
    /// A higher version than the collection's does not pass.
    CompareForEquality,
    IncludeClusterInVersion,
    IncludeCollectionInVersion,
    ChangeVersionAtRecovery,
    CheckVersionOfPrecondition,
    RefuseTimesBeforeInit,
    RefuseTimesBeforeRecreation,
    RefuseLostTimes,
    StartMetadataVersionsAtInit,
    RenewRestoredMetadataVersion,
}

#[derive(Clone, Copy, Debug)]
struct Scenario;

/// The cluster, the collection's id in it, and the time of the latest forced recovery.
type Version = (u8, u8, u8);

#[derive(Clone, Copy, Hash)]
struct Answer {
    position: u8,
    version: Option<Version>,
    contents: u8,
}

#[derive(Clone, Copy, Default, Hash)]
struct State {
    present: u8,
    replacement_count: u8,
    version: Version,
    is_table: bool,
    source_upper: u8,
    /// For each position, the `replacement_count` of the history that wrote it.
    contents: [u8; POSITION_COUNT as usize],
    /// The times that no request without a version gets.
    is_refused: [bool; POSITION_COUNT as usize],
    answer: Option<Answer>,
    metadata_floor: u8,
    /// The version of the metadata, and the `replacement_count` of the history that set it.
    metadata: Option<(u8, u8)>,
    known_metadata: Option<(u8, u8)>,
}

impl State {
    fn read(&self, rules: Rules<Rule>, position: u8, version: Option<Version>) -> Option<u8> {
        let upper = if self.is_table { self.present + 1 } else { self.source_upper };
        let is_allowed = match version {
            Some(version) if rules.has(CompareForEquality) => version == self.version,
            Some((_, id, recovered_at)) => (id, recovered_at) >= (self.version.1, self.version.2),
            None if position == 0 => !rules.has(RequireVersionAtOffset),
            None if position > self.present => !rules.has(RequireVersionAhead),
            None => !self.is_refused[usize::from(position)],
        };
        (is_allowed && position < upper).then(|| self.contents[usize::from(position)])
    }

    /// Starts a history that keeps the positions below `kept_upper`. It takes a timestamp.
    fn replace_history(&mut self, kept_upper: u8, refuses_past: bool) {
        self.replacement_count += 1;
        self.present += 1;
        self.source_upper = kept_upper;
        self.contents[kept_upper.into()..].fill(self.replacement_count);
        for position in kept_upper..POSITION_COUNT {
            self.is_refused[usize::from(position)] = refuses_past && position < self.present;
        }
        (self.metadata_floor, self.metadata) = (self.present, None);
    }
}

fn add_replacements(rules: Rules<Rule>, state: &State, steps: &mut Steps<'_, State>) {
    for is_table in [false, true] {
        steps.add(("Recreate", is_table), |next| {
            next.replace_history(0, rules.has(RefuseTimesBeforeRecreation));
            next.version.1 += u8::from(rules.has(IncludeCollectionInVersion));
            next.is_table = is_table;
        });
    }
    for kept_upper in 0..=state.source_upper.min(POSITION_COUNT - 1) {
        steps.add(("Recover", kept_upper), |next| {
            next.replace_history(kept_upper, rules.has(RefuseLostTimes));
            if rules.has(ChangeVersionAtRecovery) {
                next.version.2 = next.present;
            }
        });
    }
    for is_restored in [false, true] {
        steps.add(("Init", is_restored), |next| {
            next.replace_history(0, rules.has(RefuseTimesBeforeInit));
            next.version = (state.version.0 + u8::from(rules.has(IncludeClusterInVersion)), 0, 0);
            next.is_table = false;
            if !rules.has(StartMetadataVersionsAtInit) {
                next.metadata_floor = 0;
            }
            // The backup is from a third cluster, which ran beside the first.
            let version =
                if rules.has(RenewRestoredMetadataVersion) { next.present + 1 } else { 1 };
            next.metadata = is_restored.then_some((version, next.replacement_count));
        });
    }
}

impl Model for Scenario {
    type State = State;
    type Rule = Rule;

    fn create_initial_state(&self) -> State {
        State::default()
    }

    fn add_steps(&self, rules: Rules<Rule>, state: &State, steps: &mut Steps<'_, State>) {
        if state.present + 1 < POSITION_COUNT {
            steps.add("Tick", |next| next.present += 1);
            if state.replacement_count < MAX_REPLACEMENT_COUNT {
                add_replacements(rules, state, steps);
            }
        }
        for upper in (state.source_upper + 1..=POSITION_COUNT).filter(|_| !state.is_table) {
            steps.add(("Append", upper), |next| next.source_upper = upper);
        }
        if state.metadata.is_none() {
            let metadata = (state.metadata_floor + 1, state.replacement_count);
            steps.add("SetMetadata", |next| next.metadata = Some(metadata));
        }
        if let Some(known) = state.known_metadata {
            let is_repeated = state.metadata.is_some_and(|it| it.0 == known.0 && it != known);
            let violation = is_repeated.then_some(Property::UniqueMetadataVersion);
            return steps.push("RequireMetadataVersion", *state, violation);
        }
        if let Some(Answer { position, version, contents }) = state.answer {
            let differs =
                |version| state.read(rules, position, version).is_some_and(|it| it != contents);
            steps.push("RepeatRead", *state, differs(version).then_some(Property::ExactRead));
            let version = version.filter(|_| rules.has(CheckVersionOfPrecondition));
            // A refused time fails a precondition, as it does a read.
            let is_violated = state.is_table && differs(version);
            return steps.push("Commit", *state, is_violated.then_some(Property::Serializability));
        }
        steps.add("ReadMetadata", |next| next.known_metadata = state.metadata);
        for position in 0..POSITION_COUNT {
            for version in [None, Some(state.version)] {
                if let Some(contents) = state.read(rules, position, version) {
                    let answer = Answer { position, version, contents };
                    steps.add(("Read", position, version), |next| next.answer = Some(answer));
                }
            }
        }
    }

    /// A caller without a version gets its answer again after a replacement.
    fn is_goal(&self, state: &State) -> bool {
        state.answer.is_some_and(|Answer { position, version, contents }| {
            version.is_none()
                && contents < state.replacement_count
                && !state.is_refused[usize::from(position)]
                && position < state.source_upper
        })
    }
}

#[test]
fn give_one_answer_for_each_position() {
    assert_safe(Scenario);
}

#[test]
fn fail_without_each_rule() {
    let read_rules = [
        RequireVersionAtOffset,
        RequireVersionAhead,
        CompareForEquality,
        IncludeClusterInVersion,
        IncludeCollectionInVersion,
        ChangeVersionAtRecovery,
        RefuseTimesBeforeInit,
        RefuseTimesBeforeRecreation,
        RefuseLostTimes,
    ];
    let metadata_rules = [StartMetadataVersionsAtInit, RenewRestoredMetadataVersion];
    assert_each_rule_needed(&[
        (Scenario, Property::ExactRead, &read_rules),
        (Scenario, Property::Serializability, &[CheckVersionOfPrecondition]),
        (Scenario, Property::UniqueMetadataVersion, &metadata_rules),
    ]);
}
