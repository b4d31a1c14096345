//! Holds on one source, with unlogged downgrades, entries in flight, changes of leader and gaps.
//!
//! This follows `partition/{holds,compaction,mutations}.rs`. Two replicas apply each entry, and
//! either may lead. A deposed leader keeps its unlogged downgrades. Each owner has one request in
//! flight at a time: `attempts` has the late copies.
//!
//! A hold at 0 stands for whichever time becomes readable first, so a gap may cover it.

use self::Rule::*;
use crate::contains_bit;
use crate::explore::{Model, Rules, Steps, assert_each_rule_needed, assert_safe};
use crate::property::{Property, find_first};

const MAX_IN_FLIGHT_COUNT: usize = 2;

#[derive(Clone, Copy, Debug, PartialEq, strum::VariantArray)]
enum Rule {
    RefuseHoldBelowSince,
    /// The entry that advances the sinces has the leader's lowest hold, so that no replica reads
    /// its own.
    LogLowestHold,
    /// That lowest hold includes the acquires in flight.
    IncludeAcquiresInFlight,
    /// It includes the holds that an import in flight brings.
    IncludeImportsInFlight,
    ClearUnloggedOnRelease,
    RefuseHoldInGap,
    /// A source that may skip a time grants no exact hold at or above its upper.
    RefuseUncomputedHold,
    /// An append may not skip the time of an exact hold that was granted above the upper.
    RefuseGapOverHold,
    /// That holds after the source's first gap too.
    RefuseLaterGapOverHold,
    /// That check reads only logged holds.
    CheckGapAgainstLoggedHolds,
}

#[derive(Clone, Copy, Debug)]
struct Scenario {
    owner_count: usize,
    max_upper: u8,
    has_downgrades: bool,
    has_gaps: bool,
    /// The source is created hidden, as a view is.
    is_hidden: bool,
    /// The source arrives in a move, with a hold of owner 0.
    has_import: bool,
}

#[derive(Clone, Copy, Debug, Hash, PartialEq)]
enum Command {
    Import,
    Acquire {
        owner: usize,
        timestamp: u8,
    },
    Downgrade {
        owner: usize,
        timestamp: u8,
        is_logged: bool,
    },
    Release {
        owner: usize,
    },
    /// With a gap, the times from the old upper to `upper - 1` are skipped.
    Append {
        upper: u8,
        has_gap: bool,
    },
    AdvanceSinces,
    AdvanceSincesBelow(u8),
}

impl Command {
    fn get_owner(&self) -> Option<usize> {
        match *self {
            Self::Acquire { owner, .. }
            | Self::Downgrade { owner, .. }
            | Self::Release { owner } => Some(owner),
            _ => None,
        }
    }
}

/// The replicated state of the source.
#[derive(Clone, Copy, Default, Hash, PartialEq)]
struct Source {
    is_served: bool,
    since: u8,
    upper: u8,
    /// A bit for each skipped time.
    gaps: u8,
    /// Its writers may leave no gap under a hold. A hidden source gets this from a first append
    /// without a gap.
    protects_holds: bool,
    holds: [Option<u8>; 2],
}

#[derive(Clone, Copy, Default, Hash)]
struct Replica {
    source: Source,
    /// For each hold, a timestamp that counts in its place if it is higher.
    unlogged: [u8; 2],
}

/// The hold that an owner relies on.
#[derive(Clone, Copy, Hash)]
struct Grant {
    timestamp: u8,
    /// A downgrade may name any time, so it promises only the since.
    is_downgraded: bool,
}

#[derive(Clone, Copy, Default, Hash)]
struct State {
    /// The first one leads.
    replicas: [Replica; 2],
    in_flight: [Option<Command>; MAX_IN_FLIGHT_COUNT],
    grants: [Option<Grant>; 2],
}

impl Replica {
    fn iter_holds(&self, is_logged: bool) -> impl Iterator<Item = u8> {
        let holds = self.source.holds.into_iter().zip(self.unlogged);
        holds.filter_map(move |(hold, unlogged)| Some(hold?.max(unlogged * u8::from(!is_logged))))
    }

    /// Returns whether the hold is granted.
    fn acquire_hold(&mut self, rules: Rules<Rule>, owner: usize, timestamp: u8) -> bool {
        let source = &mut self.source;
        let is_computed = timestamp < source.upper;
        if timestamp < source.since && rules.has(RefuseHoldBelowSince)
            || contains_bit(source.gaps, timestamp.into()) && rules.has(RefuseHoldInGap)
            || !is_computed && !source.protects_holds && rules.has(RefuseUncomputedHold)
        {
            return false;
        }

        source.holds[owner] = Some(timestamp);
        true
    }

    fn append_updates(&mut self, rules: Rules<Rule>, upper: u8, has_gap: bool) {
        let source = self.source;
        let skipped = source.upper..if has_gap { upper - 1 } else { 0 };
        let is_checked =
            source.protects_holds && (source.gaps == 0 || rules.has(RefuseLaterGapOverHold));
        let is_held = self
            .iter_holds(rules.has(CheckGapAgainstLoggedHolds))
            .any(|hold| hold > 0 && skipped.contains(&hold));
        if upper <= source.upper || is_checked && is_held && rules.has(RefuseGapOverHold) {
            return;
        }
        self.source = Source {
            upper,
            protects_holds: source.protects_holds || source.upper == 0 && skipped.is_empty(),
            gaps: skipped.fold(source.gaps, |gaps, timestamp| gaps | 1 << timestamp),
            ..source
        };
    }

    fn advance_since(&mut self, lowest_hold: u8) {
        let source = &mut self.source;
        source.since = source.since.max(lowest_hold.min(source.upper.saturating_sub(1)));
    }

    /// Returns whether `command` grants a hold.
    fn apply_command(&mut self, rules: Rules<Rule>, command: Command, is_leader: bool) -> bool {
        match command {
            Command::Import if !self.source.is_served => {
                self.source = Source {
                    is_served: true,
                    upper: 2,
                    holds: [Some(0), None],
                    ..Source::default()
                };
            }
            Command::Acquire { owner, timestamp } if self.source.is_served => {
                return self.acquire_hold(rules, owner, timestamp);
            }
            Command::Downgrade { owner, timestamp, is_logged } => match &mut self.source.holds
                [owner]
            {
                Some(hold) if is_logged => *hold = timestamp.max(*hold),
                Some(_) if is_leader => self.unlogged[owner] = self.unlogged[owner].max(timestamp),
                _ => {}
            },
            Command::Release { owner } => {
                self.source.holds[owner] = None;
                self.unlogged[owner] *= u8::from(!rules.has(ClearUnloggedOnRelease));
            }
            Command::Append { upper, has_gap } => self.append_updates(rules, upper, has_gap),
            Command::AdvanceSinces => {
                self.advance_since(
                    self.iter_holds(rules.has(LogLowestHold)).min().unwrap_or(u8::MAX),
                );
            }
            Command::AdvanceSincesBelow(lowest_hold) => self.advance_since(lowest_hold),
            Command::Import | Command::Acquire { .. } => {}
        }
        false
    }
}

/// This is `Partition::build_since_command`. The leader may have unlogged holds on other
/// collections.
fn build_since_command(rules: Rules<Rule>, state: &State) -> Command {
    let get_new_hold = |command: &Command| match *command {
        Command::Acquire { timestamp, .. } if rules.has(IncludeAcquiresInFlight) => Some(timestamp),
        Command::Import if rules.has(IncludeImportsInFlight) => Some(0),
        _ => None,
    };
    let new_holds = state.in_flight.iter().flatten().filter_map(get_new_hold);
    Command::AdvanceSincesBelow(
        state.replicas[0].iter_holds(false).chain(new_holds).min().unwrap_or(u8::MAX),
    )
}

impl Scenario {
    fn list_commands(&self, rules: Rules<Rule>, state: &State) -> Vec<Command> {
        let source = state.replicas[0].source;
        let mut commands = vec![Command::AdvanceSinces, build_since_command(rules, state)];
        if !source.is_served {
            commands.push(Command::Import);
            return commands;
        }
        for upper in source.upper + 1..=self.max_upper {
            commands.push(Command::Append { upper, has_gap: false });
            commands.extend(self.has_gaps.then_some(Command::Append { upper, has_gap: true }));
        }
        let is_idle = |owner: &usize| {
            state.in_flight.iter().flatten().all(|it| it.get_owner() != Some(*owner))
        };
        for owner in (0..self.owner_count).filter(is_idle) {
            if source.holds[owner].is_none() {
                commands.extend(
                    (0..self.max_upper).map(|timestamp| Command::Acquire { owner, timestamp }),
                );
                continue;
            }
            commands.push(Command::Release { owner });
            let Some(grant) = state.grants[owner].filter(|_| self.has_downgrades) else { continue };
            for timestamp in grant.timestamp + u8::from(!grant.is_downgraded)..self.max_upper {
                commands.extend([false, true].map(|is_logged| Command::Downgrade {
                    owner,
                    timestamp,
                    is_logged,
                }));
            }
        }
        commands
    }
}

impl Model for Scenario {
    type State = State;
    type Rule = Rule;

    fn create_initial_state(&self) -> State {
        let source = Source {
            is_served: !self.has_import,
            protects_holds: !self.is_hidden,
            ..Source::default()
        };
        let mut state =
            State { replicas: [Replica { source, unlogged: [0; 2] }; 2], ..State::default() };
        state.grants[0] = self.has_import.then_some(Grant { timestamp: 0, is_downgraded: false });
        state
    }

    fn add_steps(&self, rules: Rules<Rule>, state: &State, steps: &mut Steps<'_, State>) {
        if let Some(index) = state.in_flight.iter().position(Option::is_none) {
            for command in self.list_commands(rules, state) {
                steps.add(command, |next| {
                    next.in_flight[index] = Some(command);
                    // An owner gives up its hold when it sends the request.
                    match command {
                        Command::Downgrade { owner, timestamp, .. } => {
                            next.grants[owner] = Some(Grant { timestamp, is_downgraded: true });
                        }
                        Command::Release { owner } => next.grants[owner] = None,
                        _ => {}
                    }
                });
            }
        }
        let Some(command) = state.in_flight[0] else {
            return steps.add("change leader", |next| next.replicas.reverse());
        };
        steps.add("lose entries and change leader", |next| {
            next.in_flight = Default::default();
            next.replicas.reverse();
        });
        for is_leader in [true, false] {
            // A deposed leader's entries may still commit, and its successor proposes after them.
            let label = if is_leader { "apply" } else { "apply as a follower" };
            steps.add(label, |next| {
                next.in_flight.rotate_left(1);
                next.in_flight[MAX_IN_FLIGHT_COUNT - 1] = None;
                next.replicas[1].apply_command(rules, command, false);
                let is_granted = next.replicas[0].apply_command(rules, command, is_leader);
                if let (true, Command::Acquire { owner, timestamp }) = (is_granted, command) {
                    next.grants[owner] = Some(Grant { timestamp, is_downgraded: false });
                }
            });
        }
    }

    fn find_violation(&self, state: &State) -> Option<Property> {
        let [source, other] = state.replicas.map(|replica| replica.source);
        let mut grants = state.grants.iter().flatten();
        find_first([
            (source != other, Property::ReplicaAgreement),
            (grants.clone().any(|it| source.since > it.timestamp), Property::HoldProtection),
            (
                grants.any(|it| {
                    !it.is_downgraded
                        && it.timestamp > 0
                        && contains_bit(source.gaps, it.timestamp.into())
                }),
                Property::ReadableHold,
            ),
        ])
    }

    /// Every owner has a hold after a gap, and the since has passed a logged hold.
    fn is_goal(&self, state: &State) -> bool {
        let source = state.replicas[0].source;
        let has_passed_logged_hold = source.holds.iter().flatten().any(|hold| *hold < source.since);
        state.grants[..self.owner_count].iter().all(Option::is_some)
            && (source.gaps != 0) == self.has_gaps
            && has_passed_logged_hold == self.has_downgrades
    }
}

const DOWNGRADES: Scenario = Scenario {
    owner_count: 2,
    max_upper: 3,
    has_downgrades: true,
    has_gaps: false,
    is_hidden: false,
    has_import: false,
};
const IMPORT: Scenario = Scenario { has_import: true, ..DOWNGRADES };
const GAPS: Scenario = Scenario { owner_count: 1, max_upper: 5, has_gaps: true, ..DOWNGRADES };
const HIDDEN: Scenario = Scenario { is_hidden: true, ..GAPS };

#[test]
fn keep_since_below_holds() {
    assert_safe(DOWNGRADES);
    assert_safe(IMPORT);
}

#[test]
fn keep_granted_holds_readable() {
    assert_safe(GAPS);
    assert_safe(HIDDEN);
}

#[test]
#[ignore = "takes minutes"]
fn keep_holds_of_two_owners_readable() {
    for scenario in [GAPS, HIDDEN] {
        assert_safe(Scenario { owner_count: 2, max_upper: 3, ..scenario });
        assert_safe(Scenario { owner_count: 2, has_downgrades: false, ..scenario });
    }
}

#[test]
fn fail_without_each_rule() {
    assert_each_rule_needed(&[
        (
            DOWNGRADES,
            Property::HoldProtection,
            &[RefuseHoldBelowSince, IncludeAcquiresInFlight, ClearUnloggedOnRelease],
        ),
        (IMPORT, Property::HoldProtection, &[IncludeImportsInFlight]),
        (GAPS, Property::ReplicaAgreement, &[LogLowestHold, CheckGapAgainstLoggedHolds]),
        (HIDDEN, Property::ReadableHold, &[RefuseUncomputedHold]),
        (
            GAPS,
            Property::ReadableHold,
            &[RefuseHoldInGap, RefuseGapOverHold, RefuseLaterGapOverHold],
        ),
    ]);
}
