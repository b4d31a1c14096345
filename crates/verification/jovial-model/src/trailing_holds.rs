//! One trailing hold, with late advances, changes of its lag, a new acquire and moves.
//!
//! This follows `partition/holds/set.rs` and the client's `hold/downgrades.rs`. The owner's set has
//! other holds on both partitions, so each gets advances wherever this collection is. Acquires and
//! declarations are single steps: `attempts` has their late copies.

use self::Rule::*;
use crate::explore::{Model, Rules, Steps, assert_each_rule_needed, assert_safe};
use crate::property::{Property, find_first};

#[derive(Clone, Copy, Debug, PartialEq, strum::VariantArray)]
enum Rule {
    /// An advance lists a hold that is below the frontier less its lag.
    ListExceptions,
    /// An advance applies only to the declaration that it names.
    CheckGeneration,
    /// The owner declares again after it changes a lag.
    DeclareChangedLag,
    EndDeclarationAtAcquire,
    /// Otherwise the origin would accept advances for a hold that has left.
    EndDeclarationAtFreeze,
    /// A hold that becomes an exception keeps what earlier advances gave it.
    KeepHoldOfException,
    /// A late advance does not lower the frontier.
    KeepHighestFrontier,
}

#[derive(Clone, Copy, Debug)]
struct Scenario {
    max_frontier: u8,
    max_generation: u8,
    has_moves: bool,
}

#[derive(Clone, Copy, Debug, Hash)]
struct Advance {
    partition: usize,
    generation: u8,
    frontier: u8,
    exception: Option<u8>,
    /// What the owner takes as confirmed if this is accepted while it still waits for the answer.
    confirms: Option<u8>,
}

#[derive(Clone, Copy, Hash)]
struct Declaration {
    generation: u8,
    /// `None` if it does not have the collection.
    lag: Option<u8>,
    frontier: u8,
    is_exception: bool,
}

#[derive(Clone, Copy, Default, Hash)]
struct Owner {
    since: u8,
    confirmed_since: u8,
    lag: u8,
    frontier: u8,
    /// Where it last found the collection.
    partition: usize,
    generations: [Option<u8>; 2],
    last_generation: u8,
}

#[derive(Clone, Copy, Default, Hash)]
struct State {
    owner: Owner,
    in_flight: [Option<Advance>; 2],
    /// The partition that has the collection, and the entry of the hold in its array.
    partition: usize,
    stored_since: u8,
    declarations: [Option<Declaration>; 2],
}

impl State {
    fn get_hold(&self) -> u8 {
        let declaration = self.declarations[self.partition].filter(|it| !it.is_exception);
        let trailing = declaration.and_then(|it| Some(it.frontier.saturating_sub(it.lag?)));
        self.stored_since.max(trailing.unwrap_or(0))
    }

    fn end_declaration(&mut self, partition: usize) {
        self.stored_since = self.get_hold();
        self.declarations[partition] = None;
    }

    fn declare_lags(&mut self, partition: usize) {
        self.end_declaration(partition);
        let owner = &mut self.owner;
        owner.last_generation += 1;
        let (generation, is_listed) = (owner.last_generation, owner.partition == partition);
        let is_served = is_listed && self.partition == partition;
        let lag = is_served.then_some(owner.lag);
        self.declarations[partition] =
            Some(Declaration { generation, lag, frontier: 0, is_exception: false });
        owner.generations[partition] = Some(generation);
        if is_served {
            self.stored_since = self.stored_since.max(owner.since);
            owner.confirmed_since = owner.since;
        } else if is_listed {
            (owner.partition, owner.generations) = (self.partition, [None; 2]);
        }
    }

    fn apply_advance(&mut self, rules: Rules<Rule>, advance: Advance) {
        let (hold, is_served) = (self.get_hold(), self.partition == advance.partition);
        let is_named = |it: &&mut Declaration| {
            it.generation == advance.generation || !rules.has(CheckGeneration)
        };
        let Some(declaration) = self.declarations[advance.partition].as_mut().filter(is_named)
        else {
            return;
        };
        if declaration.frontier <= advance.frontier || !rules.has(KeepHighestFrontier) {
            declaration.frontier = advance.frontier;
            declaration.is_exception = advance.exception.is_some();
            if is_served && declaration.is_exception && rules.has(KeepHoldOfException) {
                self.stored_since = hold;
            }
        }
        match advance.exception {
            Some(since) if is_served => self.stored_since = self.stored_since.max(since),
            // The answer is `Missing`.
            Some(_) => return,
            None => {}
        }
        self.owner.confirmed_since = self.owner.confirmed_since.max(advance.confirms.unwrap_or(0));
    }

    /// The owner has one batch in flight, and ignores the answers to those that it gave up.
    fn abandon_advances(&mut self) {
        self.in_flight.iter_mut().flatten().for_each(|advance| advance.confirms = None);
    }
}

impl Scenario {
    fn add_owner_steps(&self, rules: Rules<Rule>, owner: Owner, steps: &mut Steps<'_, State>) {
        for frontier in owner.frontier..=self.max_frontier {
            for limit in owner.since..=frontier.saturating_sub(owner.lag).max(owner.since) {
                steps.add(("advance", frontier, limit), |next| {
                    (next.owner.frontier, next.owner.since) = (frontier, limit);
                });
            }
        }
        steps.add("change lag", |next| {
            next.owner.lag ^= 1;
            if rules.has(DeclareChangedLag) {
                next.owner.generations[owner.partition] = None;
            }
        });
        steps.add("release and acquire at 0", |next| {
            next.abandon_advances();
            if rules.has(EndDeclarationAtAcquire) {
                next.end_declaration(next.partition);
            }
            (next.stored_since, next.owner.since, next.owner.confirmed_since) = (0, 0, 0);
            next.owner.partition = next.partition;
            next.owner.generations[next.partition] = None;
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
        let owner = state.owner;
        self.add_owner_steps(rules, owner, steps);
        for partition in 0..1 + usize::from(self.has_moves) {
            if owner.last_generation < self.max_generation {
                steps.add(("declare", partition), |next| next.declare_lags(partition));
            }
            let free_index = state.in_flight.iter().position(Option::is_none);
            let Some((generation, index)) = owner.generations[partition].zip(free_index) else {
                continue;
            };
            let (frontier, since) = (owner.frontier, owner.since);
            let confirms = (owner.partition == partition).then_some(since);
            let implied = frontier.saturating_sub(owner.lag);
            let exception = confirms.filter(|_| {
                since < implied && rules.has(ListExceptions)
                    || since > implied.max(owner.confirmed_since)
            });
            let advance = Advance { partition, generation, frontier, exception, confirms };
            steps.add(advance, |next| {
                next.abandon_advances();
                next.in_flight[index] = Some(advance);
            });
        }
        for (index, advance) in state.in_flight.into_iter().enumerate() {
            let Some(advance) = advance else { continue };
            steps.add(("lose", index), |next| next.in_flight[index] = None);
            steps.add(("apply", index), |next| {
                next.in_flight[index] = None;
                next.apply_advance(rules, advance);
            });
        }
        if self.has_moves {
            steps.add("move", |next| {
                next.stored_since = next.get_hold();
                if rules.has(EndDeclarationAtFreeze) {
                    next.declarations[state.partition] = None;
                }
                // The import is an acquire.
                next.partition ^= 1;
                next.declarations[next.partition] = None;
            });
        }
    }

    fn find_violation(&self, state: &State) -> Option<Property> {
        find_first([
            (state.get_hold() > state.owner.since, Property::HoldProtection),
            (state.get_hold() < state.owner.confirmed_since, Property::ConfirmedDowngrade),
        ])
    }

    /// The frontier alone has raised the hold, on the destination of a move.
    fn is_goal(&self, state: &State) -> bool {
        state.get_hold() > state.stored_since && state.partition == usize::from(self.has_moves)
    }
}

const STATIONARY: Scenario = Scenario { max_frontier: 3, max_generation: 2, has_moves: false };
const MOVES: Scenario = Scenario { max_frontier: 2, max_generation: 3, has_moves: true };

#[test]
fn keep_trailing_hold_between_confirmed_and_requested_timestamp() {
    assert_safe(STATIONARY);
    assert_safe(MOVES);
}

#[test]
fn fail_without_each_rule() {
    assert_each_rule_needed(&[
        (
            STATIONARY,
            Property::HoldProtection,
            &[ListExceptions, CheckGeneration, EndDeclarationAtAcquire],
        ),
        (
            STATIONARY,
            Property::ConfirmedDowngrade,
            &[DeclareChangedLag, KeepHoldOfException, KeepHighestFrontier],
        ),
        (MOVES, Property::ConfirmedDowngrade, &[EndDeclarationAtFreeze]),
    ]);
}
