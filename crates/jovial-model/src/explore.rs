//! Runs a protocol through `stateright`.

use std::fmt::Debug;
use std::hash::Hash;

use stateright::{Checker, HasDiscoveries, Model, Property};
use strum::VariantArray;

const SAFETY: &str = "safety";
const GOAL: &str = "goal";

/// The state of a protocol, with its transitions.
pub trait Protocol: Clone + Debug + Hash + Eq + Send + Sync + 'static {
    type Rule: VariantArray + Copy + Debug + PartialEq + Send + Sync + 'static;

    /// Adds every step that is enabled in this state.
    fn add_steps(&self, rules: Rules<Self::Rule>, steps: &mut Steps<'_, Self>);

    /// Describes what is unsafe about this state.
    fn find_violation(&self) -> Option<&'static str>;

    /// Whether the protocol has done its work. Some state must have, or safety would be trivial.
    fn is_goal_reached(&self) -> bool;

    /// Maps states that differ only by a symmetry to the same one.
    fn normalize(&mut self) {}
}

/// Every rule, except at most one.
#[derive(Clone, Copy)]
pub struct Rules<R>(Option<R>);

impl<R: PartialEq> Rules<R> {
    pub fn has(&self, rule: R) -> bool {
        self.0 != Some(rule)
    }
}

/// The name of a step, and the index of the node or operation that takes it.
type Label = (&'static str, usize);

pub struct Steps<'a, P> {
    state: &'a P,
    successors: &'a mut Vec<(Label, P)>,
}

impl<P: Protocol> Steps<'_, P> {
    pub fn add(&mut self, name: &'static str, index: usize, apply: impl FnOnce(&mut P)) {
        let mut successor = self.state.clone();
        apply(&mut successor);
        successor.normalize();
        if successor != *self.state {
            self.successors.push(((name, index), successor));
        }
    }
}

struct Exploration<P: Protocol> {
    initial_states: Vec<P>,
    rules: Rules<P::Rule>,
}

impl<P: Protocol> Model for Exploration<P> {
    type State = P;
    type Action = (Label, P);

    fn init_states(&self) -> Vec<P> {
        self.initial_states.clone()
    }

    fn actions(&self, state: &P, successors: &mut Vec<Self::Action>) {
        state.add_steps(self.rules, &mut Steps { state, successors });
    }

    fn next_state(&self, _: &P, (_, successor): Self::Action) -> Option<P> {
        Some(successor)
    }

    fn properties(&self) -> Vec<Property<Self>> {
        vec![
            Property::<Self>::always(SAFETY, |_, state| state.find_violation().is_none()),
            Property::<Self>::sometimes(GOAL, |_, state| state.is_goal_reached()),
        ]
    }
}

/// Searches breadth first. Returns a shortest counterexample, or else the number of states.
pub fn explore<P: Protocol>(
    initial_states: &[P],
    removed: Option<P::Rule>,
) -> Result<usize, String> {
    let checker = Exploration { initial_states: initial_states.to_vec(), rules: Rules(removed) }
        .checker()
        .threads(std::thread::available_parallelism().map_or(1, |count| count.get().min(4)))
        .finish_when(HasDiscoveries::AnyFailures)
        .spawn_bfs()
        .join();
    let Some(path) = checker.discovery(SAFETY) else {
        assert!(checker.discovery(GOAL).is_some(), "no state reaches the goal");
        return Ok(checker.unique_state_count());
    };
    let violation = path.last_state().find_violation().expect("the path ends in an unsafe state");
    let labels =
        path.into_actions().into_iter().map(|((name, index), _)| format!("{name}({index})"));
    Err(format!("{violation}: {}", labels.collect::<Vec<_>>().join(", ")))
}

pub fn assert_safe<P: Protocol>(initial_states: &[P]) {
    let state_count = explore(initial_states, None).unwrap_or_else(|trace| panic!("{trace}"));
    println!("{}: safe in {state_count} states", std::any::type_name::<P>());
}

pub fn assert_each_rule_needed<P: Protocol>(initial_states: &[P]) {
    assert_rules_needed(initial_states, P::Rule::VARIANTS);
}

pub fn assert_rules_needed<P: Protocol>(initial_states: &[P], rules: &[P::Rule]) {
    for rule in rules {
        match explore(initial_states, Some(*rule)) {
            Ok(state_count) => panic!("safe without {rule:?}: state_count={state_count}"),
            Err(trace) => println!("without {rule:?}, {trace}"),
        }
    }
}
