//! A follower that reads ahead of its log, on a promise of its leader.
//!
//! This follows `data/reads/promises.rs`. The first leader is replaced at any time and never learns
//! of it, so it goes on appending and promising. Its successor keeps any prefix of its log that has
//! the committed entries. Their clocks are unrelated, and a promise may be delayed for any time.

use self::Rule::*;
use crate::explore::{Model, Rules, Steps, assert_each_rule_needed, assert_safe};
use crate::property::{Property, find_first};

const ENTRY_COUNT: usize = 3;
const MAX_TIMESTAMP: u8 = 4;
const MARGIN: u8 = 1;

#[derive(Clone, Copy, Debug, PartialEq, strum::VariantArray)]
enum Rule {
    PromiseWithinMargin,
    StampAbovePromise,
    StartAboveMargin,
    AwaitPromisedEntry,
    MatchPromiseTerm,
    ReadOnlyPublished,
    /// The storage engine reads the data of a destroyed replica as empty.
    SuspendReadsAtDestruction,
    /// A read of the present waits until its floor is closed.
    AwaitClosedFloor,
}

#[derive(Clone, Copy, Debug)]
struct Scenario;

/// Each entry has an update, and any may be a drop.
#[derive(Clone, Copy, Default, Hash)]
struct Entry {
    term: u8,
    stamp: u8,
}

#[derive(Clone, Copy, Default, Hash)]
struct Leader {
    log: [Entry; ENTRY_COUNT],
    entry_count: u8,
    /// Its next stamp is above this, and above its last entry's.
    reserved: u8,
}

#[derive(Clone, Copy, Debug, Default, Hash)]
struct Promise {
    term: u8,
    index: u8,
    closed: u8,
}

#[derive(Clone, Copy, Default, Hash)]
struct State {
    /// By term.
    leaders: [Leader; 2],
    term: u8,
    commit_index: u8,
    published: u8,
    promise: Promise,
    applied_index: u8,
    promised_closed: u8,
    is_destroyed: bool,
    /// The highest timestamp at which the follower has served a read.
    revealed: u8,
}

impl Leader {
    fn get_entry(&self, index: u8) -> Entry {
        index.checked_sub(1).map_or(Entry::default(), |offset| self.log[usize::from(offset)])
    }
}

fn add_leader_steps(rules: Rules<Rule>, state: &State, term: u8, steps: &mut Steps<'_, State>) {
    let leader = state.leaders[usize::from(term)];
    let (index, last_stamp) = (leader.entry_count, leader.get_entry(leader.entry_count).stamp);
    for stamp in last_stamp.max(leader.reserved) + 1..=MAX_TIMESTAMP {
        if usize::from(index) < ENTRY_COUNT {
            steps.add(("append", term, stamp), |next| {
                let leader = &mut next.leaders[usize::from(term)];
                leader.log[usize::from(index)] = Entry { term, stamp };
                leader.entry_count += 1;
            });
        }
    }
    let margin = if rules.has(PromiseWithinMargin) { MARGIN } else { MAX_TIMESTAMP };
    for closed in last_stamp..=MAX_TIMESTAMP.min(last_stamp + margin) {
        steps.add(("promise", term, closed), |next| {
            next.promise = Promise { term, index, closed };
            if rules.has(StampAbovePromise) {
                next.leaders[usize::from(term)].reserved = leader.reserved.max(closed);
            }
        });
    }
}

fn add_follower_steps(rules: Rules<Rule>, state: &State, steps: &mut Steps<'_, State>) {
    let (leader, promise) = (state.leaders[usize::from(state.term)], state.promise);
    let applied = leader.get_entry(state.applied_index);
    if state.applied_index < state.commit_index && !state.is_destroyed {
        steps.add("apply", |next| next.applied_index += 1);
    }
    steps.add("destroy replica", |next| next.is_destroyed = true);
    if (promise.index <= state.applied_index || !rules.has(AwaitPromisedEntry))
        && (promise.term == applied.term || !rules.has(MatchPromiseTerm))
    {
        let closed = state.promised_closed.max(promise.closed);
        steps.add(("accept", promise), |next| next.promised_closed = closed);
    }
    if state.is_destroyed && rules.has(SuspendReadsAtDestruction) {
        return;
    }
    let closed = applied.stamp.max(state.promised_closed);
    let timestamp = if rules.has(ReadOnlyPublished) { closed.min(state.published) } else { closed };
    let stored_count = if state.is_destroyed { 0 } else { state.applied_index };
    let lacks_entry_through = |timestamp| {
        (stored_count + 1..=state.commit_index).any(|it| leader.get_entry(it).stamp <= timestamp)
    };
    // The lowest floor that a request can get now. Every acknowledged entry is at or below it.
    let floor = state.published;
    let is_present_served = floor <= closed || !rules.has(AwaitClosedFloor);
    steps.add_checked(("read", timestamp), |next| {
        next.revealed = state.revealed.max(timestamp);
        find_first([
            (lacks_entry_through(timestamp), Property::ExactRead),
            (timestamp > floor, Property::RealTimeOrder),
            (is_present_served && lacks_entry_through(floor), Property::LatestRead),
        ])
    });
}

impl Model for Scenario {
    type State = State;
    type Rule = Rule;

    fn create_initial_state(&self) -> State {
        State::default()
    }

    fn add_steps(&self, rules: Rules<Rule>, state: &State, steps: &mut Steps<'_, State>) {
        (0..=state.term).for_each(|term| add_leader_steps(rules, state, term, steps));
        add_follower_steps(rules, state, steps);
        if state.published < MAX_TIMESTAMP {
            steps.add("publish", |next| next.published += 1);
        }
        let leader = state.leaders[usize::from(state.term)];
        if state.commit_index < leader.entry_count {
            steps.add_checked("commit", |next| {
                next.commit_index += 1;
                let is_below_read = leader.get_entry(next.commit_index).stamp <= state.revealed;
                is_below_read.then_some(Property::FinalUpper)
            });
        }
        for entry_count in (state.commit_index..=leader.entry_count).filter(|_| state.term == 0) {
            let margin = if rules.has(StartAboveMargin) { MARGIN } else { 0 };
            let reserved = leader.get_entry(entry_count).stamp + margin;
            let mut successor = Leader { entry_count, reserved, ..leader };
            successor.log[usize::from(entry_count)..].fill(Entry::default());
            steps.add(("elect with entries", entry_count), |next| {
                (next.term, next.leaders[1]) = (1, successor)
            });
        }
    }

    /// A read was served above the follower's last entry, which is the successor's.
    fn is_goal(&self, state: &State) -> bool {
        let applied = state.leaders[1].get_entry(state.applied_index);
        applied.term == 1 && state.revealed > applied.stamp
    }
}

#[test]
fn read_exactly_on_promise() {
    assert_safe(Scenario);
}

#[test]
fn fail_without_each_rule() {
    let upper_rules = [
        PromiseWithinMargin,
        StampAbovePromise,
        StartAboveMargin,
        AwaitPromisedEntry,
        MatchPromiseTerm,
    ];
    assert_each_rule_needed(&[
        (Scenario, Property::FinalUpper, &upper_rules),
        (Scenario, Property::RealTimeOrder, &[ReadOnlyPublished]),
        (Scenario, Property::ExactRead, &[SuspendReadsAtDestruction]),
        (Scenario, Property::LatestRead, &[AwaitClosedFloor]),
    ]);
}
