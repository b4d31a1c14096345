//! A breadth-first search of every state that a model can reach.
//!
//! It keeps a 128-bit fingerprint and a parent for each visited state, and rebuilds a
//! counterexample by replaying its steps. `journal/models.md` compares it with `stateright`.

use std::collections::VecDeque;
use std::fmt::Debug;
use std::hash::{Hash, Hasher};

use rustc_hash::FxHashSet;
use strum::VariantArray;
use xxhash_rust::xxh3::xxh3_128;

use crate::property::Property;

/// Ends a search whose bounds are wrong before it uses about 3 GB.
const MAX_STATE_COUNT: usize = 50_000_000;

/// A protocol at fixed bounds.
pub trait Model: Debug {
    type State: Clone + Hash;
    type Rule: VariantArray + Copy + Debug + PartialEq;

    fn create_initial_state(&self) -> Self::State;

    /// Adds every step that is enabled in `state`.
    fn add_steps(
        &self,
        rules: Rules<Self::Rule>,
        state: &Self::State,
        steps: &mut Steps<'_, Self::State>,
    );

    /// Selects states that must be reachable with all rules, so that safety is not vacuous.
    fn is_goal(&self, state: &Self::State) -> bool;

    /// Returns a property that `state` violates, whichever step led to it.
    fn find_violation(&self, _state: &Self::State) -> Option<Property> {
        None
    }

    /// Maps states with the same future behavior to one of them.
    fn normalize_state(&self, _rules: Rules<Self::Rule>, _state: &mut Self::State) {}
}

/// Every rule, except at most one.
#[derive(Clone, Copy)]
pub struct Rules<R>(Option<R>);

impl<R: PartialEq> Rules<R> {
    pub fn has(&self, rule: R) -> bool {
        self.0 != Some(rule)
    }
}

/// Collects the successors of one state.
pub struct Steps<'a, S> {
    state: &'a S,
    successors: &'a mut Vec<(S, Option<Property>)>,
    /// Set only while a counterexample is replayed.
    labels: Option<&'a mut Vec<String>>,
}

impl<S: Clone> Steps<'_, S> {
    /// Adds a step to `next`, which violates `violation`.
    pub fn push(&mut self, label: impl Debug, next: S, violation: Option<Property>) {
        if let Some(labels) = &mut self.labels {
            labels.push(format!("{label:?}").replace('"', ""));
        }
        self.successors.push((next, violation));
    }

    /// Adds the step that `change` makes of the current state.
    pub fn add(&mut self, label: impl Debug, change: impl FnOnce(&mut S)) {
        let mut next = self.state.clone();
        change(&mut next);
        self.push(label, next, None);
    }

    /// Like `add`. `change` returns the property that the step violates.
    pub fn add_checked(
        &mut self,
        label: impl Debug,
        change: impl FnOnce(&mut S) -> Option<Property>,
    ) {
        let mut next = self.state.clone();
        let violation = change(&mut next);
        self.push(label, next, violation);
    }
}

/// Collects the bytes of a state, so that they are hashed in one call.
#[derive(Default)]
struct Fingerprinter(Vec<u8>);

impl Hasher for Fingerprinter {
    #[inline]
    fn write(&mut self, bytes: &[u8]) {
        self.0.extend_from_slice(bytes);
    }

    #[inline]
    fn write_u8(&mut self, byte: u8) {
        self.0.push(byte);
    }

    /// Lengths and indexes take one byte.
    #[inline]
    fn write_usize(&mut self, value: usize) {
        self.0.push(u8::try_from(value).expect("a model's lengths and indexes are below 256"));
    }

    fn finish(&self) -> u64 {
        unreachable!("compute_fingerprint returns the hash")
    }
}

impl Fingerprinter {
    fn compute_fingerprint(&mut self, state: &impl Hash) -> u128 {
        self.0.clear();
        state.hash(self);
        xxh3_128(&self.0)
    }
}

/// Returns the labels of the steps with `step_indexes`, from the initial state on.
fn describe_path<M: Model>(model: &M, rules: Rules<M::Rule>, step_indexes: &[u16]) -> String {
    let (mut state, mut path) = (model.create_initial_state(), Vec::new());
    for index in step_indexes.iter().copied().map(usize::from) {
        let (mut successors, mut labels) = (Vec::new(), Vec::new());
        let mut steps =
            Steps { state: &state, successors: &mut successors, labels: Some(&mut labels) };
        model.add_steps(rules, &state, &mut steps);
        path.push(labels.swap_remove(index));
        state = successors.swap_remove(index).0;
        model.normalize_state(rules, &mut state);
    }
    path.join(", ")
}

struct Summary {
    state_count: usize,
    goal_count: usize,
}

/// Returns a shortest counterexample to `target`, or to any property if `target` is `None`.
fn explore_model<M: Model>(
    model: &M,
    removed: Option<M::Rule>,
    target: Option<Property>,
) -> Result<Summary, String> {
    let (rules, initial) = (Rules(removed), model.create_initial_state());
    let mut fingerprinter = Fingerprinter::default();
    let mut visited = FxHashSet::from_iter([fingerprinter.compute_fingerprint(&initial)]);
    // For each state in order of discovery, its parent and the index of the parent's step.
    let mut parents = vec![(0_u32, 0_u16)];
    let (mut queue, mut successors) = (VecDeque::from([initial]), Vec::new());
    let mut summary = Summary { state_count: 0, goal_count: 0 };
    while let Some(state) = queue.pop_front() {
        let mut steps = Steps { state: &state, successors: &mut successors, labels: None };
        model.add_steps(rules, &state, &mut steps);
        for (step_index, (mut next, violation)) in (0..).zip(successors.drain(..)) {
            let edge = (summary.state_count as u32, step_index);
            let violation = violation.or_else(|| model.find_violation(&next));
            if let Some(property) = violation.filter(|_| target.is_none() || target == violation) {
                let get_parent =
                    |&(index, _): &(u32, u16)| (index > 0).then(|| parents[index as usize]);
                let edges = std::iter::successors(Some(edge), get_parent);
                let mut step_indexes: Vec<_> = edges.map(|(_, step_index)| step_index).collect();
                step_indexes.reverse();
                let path = describe_path(model, rules, &step_indexes);
                return Err(format!("violates {property:?}: {path}"));
            }
            model.normalize_state(rules, &mut next);
            if visited.insert(fingerprinter.compute_fingerprint(&next)) {
                queue.push_back(next);
                parents.push(edge);
            }
        }
        summary.state_count += 1;
        summary.goal_count += usize::from(model.is_goal(&state));
        assert!(parents.len() <= MAX_STATE_COUNT, "too many states: model={model:?}");
    }
    Ok(summary)
}

/// Asserts that with all rules, `model` violates no property and reaches its goal.
pub fn assert_safe<M: Model>(model: M) {
    let Summary { state_count, goal_count } =
        explore_model(&model, None, None).unwrap_or_else(|path| panic!("{model:?} {path}"));
    assert!(
        goal_count > 0,
        "no state reaches the goal: model={model:?}, state_count={state_count}"
    );
    println!("{model:?} is safe: state_count={state_count}, goal_count={goal_count}");
}

fn check_violation<M: Model>(
    model: &M,
    removed: Option<M::Rule>,
    property: Property,
) -> Result<(), String> {
    match explore_model(model, removed, Some(property)) {
        Ok(Summary { state_count, .. }) => Err(format!(
            "{property:?} holds: removed={removed:?}, model={model:?}, state_count={state_count}"
        )),
        Err(path) => {
            println!("removed={removed:?} {path}");
            Ok(())
        }
    }
}

/// Asserts that `model` violates `property` even with all rules.
pub fn assert_violated<M: Model>(model: M, property: Property) {
    check_violation(&model, None, property).unwrap_or_else(|message| panic!("{message}"));
}

/// A model, a property, and rules without any one of which the model violates that property.
pub type Removals<'a, M> = (M, Property, &'a [<M as Model>::Rule]);

/// Asserts that `removals` names every rule, and that each has its counterexample.
pub fn assert_each_rule_needed<M: Model>(removals: &[Removals<'_, M>]) {
    for rule in M::Rule::VARIANTS {
        let is_listed = removals.iter().any(|(.., rules)| rules.contains(rule));
        assert!(is_listed, "no counterexample is listed for {rule:?}");
    }
    let mut failures = Vec::new();
    for (model, property, rules) in removals {
        let check_rule = |rule: &M::Rule| check_violation(model, Some(*rule), *property).err();
        failures.extend(rules.iter().filter_map(check_rule));
    }
    assert!(failures.is_empty(), "{}", failures.join("\n"));
}

#[cfg(test)]
mod tests {
    use super::*;

    #[derive(Clone, Copy, Debug, PartialEq, strum::VariantArray)]
    enum Rule {
        StopAtFour,
    }

    /// A counter that rises by 1 or 2, and must not reach 5.
    #[derive(Debug)]
    struct Counter {
        goal: u8,
    }

    impl Model for Counter {
        type State = u8;
        type Rule = Rule;

        fn create_initial_state(&self) -> u8 {
            0
        }

        fn add_steps(&self, rules: Rules<Rule>, state: &u8, steps: &mut Steps<'_, u8>) {
            for next in [state + 1, state + 2] {
                if next <= 4 || !rules.has(Rule::StopAtFour) {
                    steps.push(next, next, (next == 5).then_some(Property::AtMostOnce));
                }
            }
        }

        fn is_goal(&self, state: &u8) -> bool {
            *state == self.goal
        }
    }

    #[test]
    fn visit_each_state_once() {
        let summary = explore_model(&Counter { goal: 4 }, None, None).unwrap();
        assert_eq!((summary.state_count, summary.goal_count), (5, 1));
    }

    #[test]
    fn report_shortest_counterexample() {
        let result = explore_model(&Counter { goal: 4 }, Some(Rule::StopAtFour), None);
        assert_eq!(result.err().unwrap(), "violates AtMostOnce: 1, 3, 5");
    }

    #[test]
    #[should_panic(expected = "no state reaches the goal")]
    fn reject_unreachable_goal() {
        assert_safe(Counter { goal: 9 });
    }

    #[test]
    #[should_panic(expected = "no counterexample is listed for StopAtFour")]
    fn reject_rule_without_counterexample() {
        assert_each_rule_needed::<Counter>(&[]);
    }
}
