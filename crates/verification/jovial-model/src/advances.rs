//! The advance of idle sources, which a gateway merges across writers, beside appends with rows.
//!
//! Two writers compete for one source. A send may arrive late and more than once, and its reply may be
//! lost. A writer that repeats an append takes an upper at or above its own for proof that it has applied.

use self::Rule::*;
use crate::explore::{Model, Rules, Steps, assert_each_rule_needed, assert_safe};
use crate::property::{Property, find_first};

const MAX_UPPER: u8 = 3;

#[derive(Clone, Copy, Debug, PartialEq, strum::VariantArray)]
enum Rule {
    /// Without it, a merged command is fenced by its first member's lease alone.
    CheckEachLease,
    CheckGeneration,
    /// A forced recovery that starts another history fences the write handle.
    FenceReplacedHistory,
    CheckExpectedUpper,
    /// A writer skips a source whose append is in flight or has an unknown outcome.
    SkipBusySource,
    /// Without it, every member gets the result of the first.
    SplitReply,
}

#[derive(Clone, Copy, Debug)]
struct Scenario;

#[derive(Clone, Copy, Debug, Hash, PartialEq, Eq)]
struct Send {
    expected_upper: u8,
    new_upper: u8,
}

#[derive(Clone, Copy, Default, Hash, PartialEq, Eq)]
struct Writer {
    /// The generation and the history in which it opened its handle.
    handle: Option<(u8, u8)>,
    has_expired: bool,
    /// The highest upper that its handle has seen.
    upper: u8,
    /// Its latest advance, which stays in the network.
    advance: Option<Send>,
    /// Its one append with rows, until it knows the outcome.
    append: Option<Send>,
    has_stored_rows: bool,
}

#[derive(Clone, Copy, Default, Hash, PartialEq, Eq)]
struct State {
    upper: u8,
    generation: u8,
    history: u8,
    is_handle_fenced: bool,
    writers: [Writer; 2],
    has_merged_advance: bool,
}

impl State {
    fn has_handle(&self, index: usize) -> bool {
        self.writers[index].handle == Some((self.generation, self.history))
    }

    /// Applies the advance of writer `index`, in a command whose first member is that of `first`.
    fn apply_advance(
        &mut self,
        rules: Rules<Rule>,
        (first, index): (usize, usize),
    ) -> (bool, Option<Property>) {
        let Writer { handle: Some((generation, _)), advance: Some(advance), has_expired, .. } =
            self.writers[index]
        else {
            return (false, None);
        };
        let fenced = if rules.has(CheckEachLease) { index } else { first };
        let is_accepted = !self.writers[fenced].has_expired
            && (generation == self.generation || !rules.has(CheckGeneration))
            && !self.is_handle_fenced
            && (advance.expected_upper == self.upper || !rules.has(CheckExpectedUpper));
        if !is_accepted {
            return (false, None);
        }
        let violation = find_first([
            (has_expired || !self.has_handle(index), Property::Fencing),
            (advance.new_upper < self.upper, Property::FinalUpper),
        ]);
        self.upper = advance.new_upper;
        (true, violation)
    }

    /// Applies the advances of `members` as one command, and answers them if `has_reply`.
    fn apply_command(
        &mut self,
        rules: Rules<Rule>,
        members: &[usize],
        has_reply: bool,
    ) -> Option<Property> {
        let (mut first_result, mut violation) = (None, None);
        for &index in members {
            let (is_accepted, found) = self.apply_advance(rules, (members[0], index));
            let first_result = *first_result.get_or_insert(is_accepted);
            let result = if rules.has(SplitReply) { is_accepted } else { first_result };
            self.has_merged_advance |= is_accepted && index != members[0];
            let writer = &mut self.writers[index];
            if has_reply && result {
                writer.upper = writer.upper.max(writer.advance?.new_upper);
            }
            let is_lost = has_reply && result && !is_accepted;
            violation = violation.or(found).or(is_lost.then_some(Property::NoAcknowledgedLoss));
        }
        violation
    }

    fn apply_append(&mut self, index: usize, append: Send, has_reply: bool) -> Option<Property> {
        if !self.has_handle(index) || self.writers[index].has_expired {
            return None;
        }
        let writer = &mut self.writers[index];
        if self.upper == append.expected_upper {
            (self.upper, writer.has_stored_rows) = (append.new_upper, true);
        }
        if !has_reply {
            return None;
        }
        (writer.append, writer.upper) = (None, writer.upper.max(self.upper));
        (self.upper >= append.new_upper && !writer.has_stored_rows)
            .then_some(Property::NoAcknowledgedLoss)
    }
}

impl Model for Scenario {
    type State = State;
    type Rule = Rule;

    fn create_initial_state(&self) -> State {
        State::default()
    }

    fn add_steps(&self, rules: Rules<Rule>, state: &State, steps: &mut Steps<'_, State>) {
        if state.history == 0 {
            steps.add("Recover", |it| {
                (it.history, it.is_handle_fenced) = (1, rules.has(FenceReplacedHistory))
            });
        }
        for (index, writer) in state.writers.iter().enumerate() {
            steps.add(("Expire", index), |it| it.writers[index].has_expired = true);
            if writer.handle.is_none() {
                steps.add(("Open", index), |it| {
                    (it.generation, it.is_handle_fenced) = (it.generation + 1, false);
                    let writer = &mut it.writers[index];
                    (writer.handle, writer.upper) = (Some((it.generation, it.history)), it.upper);
                });
                continue;
            }
            for new_upper in writer.upper + 1..=MAX_UPPER {
                let send = Some(Send { expected_upper: writer.upper, new_upper });
                if writer.append.is_none() || !rules.has(SkipBusySource) {
                    steps.add(("Advance", index, new_upper), |it| it.writers[index].advance = send);
                }
                // An advance promises that no rows follow below its upper.
                let is_promised = writer.advance.is_some_and(|it| it.new_upper > writer.upper);
                if writer.append.is_none() && !writer.has_stored_rows && !is_promised {
                    steps.add(("Append", index, new_upper), |it| it.writers[index].append = send);
                }
            }
            for has_reply in [false, true] {
                if let Some(append) = writer.append {
                    steps.add_checked(("ApplyAppend", index, has_reply), |it| {
                        it.apply_append(index, append, has_reply)
                    });
                }
                for members in [&[index][..], &[index, 1 - index]] {
                    if members.iter().all(|member| state.writers[*member].advance.is_some()) {
                        steps.add_checked(("ApplyAdvances", members, has_reply), |it| {
                            it.apply_command(rules, members, has_reply)
                        });
                    }
                }
            }
        }
    }

    /// An advance has applied behind a refused member, and rows are stored too.
    fn is_goal(&self, state: &State) -> bool {
        state.has_merged_advance && state.writers.iter().any(|writer| writer.has_stored_rows)
    }
}

#[test]
fn advance_only_idle_sources_of_current_writers() {
    assert_safe(Scenario);
}

#[test]
fn fail_without_each_rule() {
    assert_each_rule_needed(&[
        (Scenario, Property::Fencing, &[CheckEachLease, CheckGeneration, FenceReplacedHistory]),
        (Scenario, Property::FinalUpper, &[CheckExpectedUpper]),
        (Scenario, Property::NoAcknowledgedLoss, &[SkipBusySource, SplitReply]),
    ]);
}
