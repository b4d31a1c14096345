//! The wound-wait lock table on two partitions, which each have one hot key.
//!
//! Locks affect liveness only, so this checks two conditions for progress: some step is always
//! enabled, and no transaction loses its position or its read to a younger one. The oldest therefore
//! finishes. A timeout ends only the locks and claims of a stuck owner. A commit is one step.

use self::Rule::*;
use crate::contains_bit;
use crate::explore::{Model, Rules, Steps, assert_each_rule_needed, assert_safe};
use crate::property::Property;

const PARTITION_COUNT: usize = 2;
const TRANSACTION_COUNT: usize = 4;

#[derive(Clone, Copy, Debug, PartialEq, strum::VariantArray)]
enum Rule {
    /// A request does not wait for a younger claim.
    OvertakeYoungerClaims,
    /// A request waits for older requests and claims.
    WaitForOlderClaims,
    /// A `TryAcquire` that would wait is refused.
    RefuseBlockedTry,
    /// A `Claim` replaces the lock that its transaction has on the partition.
    RevertLockToClaim,
    WriteThroughYoungerLocks,
    /// A commit waits for older locks on what it writes, and one without a lock for all.
    WaitForOlderLocks,
    ExpireStuckOwner,
}

/// The partitions that a transaction reads and writes, as masks. One that reads none is blind.
#[derive(Clone, Copy, Debug)]
struct Keys {
    reads: u8,
    writes: u8,
}

/// The transactions, oldest first.
#[derive(Clone, Copy, Debug)]
struct Scenario([Keys; TRANSACTION_COUNT]);

#[derive(Clone, Copy, Debug, Default, Hash, PartialEq, Eq)]
enum Phase {
    #[default]
    Idle,
    Claim,
    /// An `Acquire` on one partition, or a `TryAcquire` on several.
    Acquire,
    Commit,
    Done,
    Stuck,
}

#[derive(Clone, Copy, Debug, Default, Hash, PartialEq, Eq)]
enum Entry {
    #[default]
    None,
    Waiting,
    Claimed,
    Locked,
}

#[derive(Clone, Copy, Default, Hash, PartialEq, Eq)]
struct Transaction {
    phase: Phase,
    entries: [Entry; PARTITION_COUNT],
    /// The request of this phase has yet to arrive.
    is_in_transit: [bool; PARTITION_COUNT],
    is_wounded: bool,
}

type State = [Transaction; TRANSACTION_COUNT];

impl Keys {
    fn is_blind(self) -> bool {
        self.reads == 0
    }

    fn is_requested(self, partition: usize) -> bool {
        contains_bit(if self.is_blind() { self.writes } else { self.reads }, partition)
    }

    fn get_first_phase(self) -> Phase {
        if self.reads.count_ones() == 1 { Phase::Acquire } else { Phase::Claim }
    }
}

impl Transaction {
    fn send_requests(&mut self, keys: Keys, phase: Phase) {
        (self.phase, self.is_in_transit) = (phase, std::array::from_fn(|it| keys.is_requested(it)));
    }

    fn has_all_answers(&self) -> bool {
        !self.is_in_transit.contains(&true) && !self.entries.contains(&Entry::Waiting)
    }
}

impl Scenario {
    /// Returns whether the request of `index` conflicts with a lock, an older entry and a younger claim.
    fn find_blockers(&self, state: &State, index: usize, partition: usize) -> [bool; 3] {
        let has_other = |is_match: &dyn Fn(usize, Entry) -> bool| {
            let is_shared = |other: usize| self.0[index].is_blind() && self.0[other].is_blind();
            let mut others = (0..TRANSACTION_COUNT).filter(|it| *it != index && !is_shared(*it));
            others.any(|other| is_match(other, state[other].entries[partition]))
        };
        [
            has_other(&|_, entry| entry == Entry::Locked),
            has_other(&|other, entry| other < index && entry != Entry::None),
            has_other(&|other, entry| other > index && entry == Entry::Claimed),
        ]
    }

    fn step_leader(
        &self,
        rules: Rules<Rule>,
        state: &State,
        (index, partition): (usize, usize),
    ) -> Option<(State, Option<Property>)> {
        let (mut next, Transaction { phase, entries, is_in_transit, .. }) = (*state, state[index]);
        let (entry, mut violation) = (&mut next[index].entries[partition], None);
        if is_in_transit[partition] {
            if entries[partition] != Entry::Locked || rules.has(RevertLockToClaim) {
                *entry = Entry::Waiting;
            }
            next[index].is_in_transit[partition] = false;
        } else if entries[partition] == Entry::Waiting {
            let [has_lock, has_older, has_younger] = self.find_blockers(state, index, partition);
            let is_blocked = has_lock
                || (has_older && rules.has(WaitForOlderClaims))
                || (has_younger && !rules.has(OvertakeYoungerClaims));
            let is_try = phase == Phase::Acquire && self.0[index].reads.count_ones() > 1;
            *entry = match (is_blocked, phase) {
                (true, _) if is_try && rules.has(RefuseBlockedTry) => Entry::Claimed,
                (true, _) => return None,
                (false, Phase::Acquire) => Entry::Locked,
                (false, _) => Entry::Claimed,
            };
            violation = (*entry == Entry::Locked && has_older).then_some(Property::OldestFirst);
        } else if phase == Phase::Stuck && *entry != Entry::None && rules.has(ExpireStuckOwner) {
            *entry = Entry::None;
        } else {
            return None;
        }
        Some((next, violation))
    }

    fn step_client(
        &self,
        rules: Rules<Rule>,
        state: &State,
        index: usize,
    ) -> Option<(State, Option<Property>)> {
        let (mut next, keys) = (*state, self.0[index]);
        let own = &mut next[index];
        match own.phase {
            Phase::Done | Phase::Stuck => return None,
            _ if !own.has_all_answers() => return None,
            Phase::Idle | Phase::Claim if keys.is_blind() => own.phase = Phase::Commit,
            Phase::Idle => own.send_requests(keys, keys.get_first_phase()),
            Phase::Claim => own.send_requests(keys, Phase::Acquire),
            Phase::Acquire if own.entries.contains(&Entry::Claimed) => {
                own.send_requests(keys, Phase::Claim)
            }
            Phase::Acquire => (own.phase, own.is_wounded) = (Phase::Commit, false),
            // It conflicts, and starts again with the same priority.
            Phase::Commit if own.is_wounded => *own = Transaction::default(),
            Phase::Commit => return self.commit_transaction(rules, state, index),
        }
        Some((next, None))
    }

    fn commit_transaction(
        &self,
        rules: Rules<Rule>,
        state: &State,
        index: usize,
    ) -> Option<(State, Option<Property>)> {
        let (mut next, keys) = (*state, self.0[index]);
        let is_written = |other: &usize| {
            let is_locked = |it| state[*other].entries[it] == Entry::Locked;
            *other != index
                && (0..PARTITION_COUNT).any(|it| contains_bit(keys.writes, it) && is_locked(it))
        };
        let owners = (0..TRANSACTION_COUNT).filter(is_written);
        let has_older = owners.clone().any(|other| other < index || keys.is_blind());
        let has_younger = owners.clone().any(|other| other > index);
        if (has_older && rules.has(WaitForOlderLocks))
            || (has_younger && !rules.has(WriteThroughYoungerLocks))
        {
            next[index].send_requests(keys, Phase::Claim);
            return keys.is_blind().then_some((next, None));
        }
        owners.for_each(|other| next[other].is_wounded = true);
        next[index] = Transaction { phase: Phase::Done, ..Transaction::default() };
        Some((next, has_older.then_some(Property::OldestFirst)))
    }
}

impl Model for Scenario {
    type State = State;
    type Rule = Rule;

    fn create_initial_state(&self) -> State {
        State::default()
    }

    fn add_steps(&self, rules: Rules<Rule>, state: &State, steps: &mut Steps<'_, State>) {
        let mut is_deadlocked = !self.is_goal(state);
        for index in 0..TRANSACTION_COUNT {
            for partition in 0..PARTITION_COUNT {
                if let Some((next, violation)) = self.step_leader(rules, state, (index, partition))
                {
                    steps.push(("Leader", partition, index), next, violation);
                    is_deadlocked = false;
                }
            }
            if let Some((next, violation)) = self.step_client(rules, state, index) {
                steps.push((state[index].phase, index), next, violation);
                is_deadlocked = false;
            }
            if state[index].phase != Phase::Done && state.iter().all(|it| it.phase != Phase::Stuck)
            {
                steps.add(("Pause", index), |next| next[index].phase = Phase::Stuck);
            }
        }
        if is_deadlocked {
            steps.push("Deadlock", *state, Some(Property::NoDeadlock));
        }
    }

    fn is_goal(&self, state: &State) -> bool {
        state.iter().all(|it| matches!(it.phase, Phase::Done | Phase::Stuck))
    }
}

const fn build_keys(reads: u8, writes: u8) -> Keys {
    Keys { reads, writes }
}

/// Plans on both partitions and on one, and a blind write to both.
const SPANNING: Scenario =
    Scenario([build_keys(3, 3), build_keys(0, 3), build_keys(3, 3), build_keys(2, 2)]);
/// Plans that each write what another has read, and blind writes that share their claims.
const CROSSING: Scenario =
    Scenario([build_keys(0, 3), build_keys(1, 2), build_keys(2, 1), build_keys(0, 1)]);

#[test]
fn finish_every_transaction() {
    assert_safe(SPANNING);
    assert_safe(CROSSING);
}

#[test]
fn fail_without_each_rule() {
    let deadlock_rules =
        [OvertakeYoungerClaims, RefuseBlockedTry, RevertLockToClaim, ExpireStuckOwner];
    assert_each_rule_needed(&[
        (SPANNING, Property::NoDeadlock, &deadlock_rules),
        (SPANNING, Property::OldestFirst, &[WaitForOlderClaims]),
        (CROSSING, Property::NoDeadlock, &[WriteThroughYoungerLocks]),
        (CROSSING, Property::OldestFirst, &[WaitForOlderLocks]),
    ]);
}
