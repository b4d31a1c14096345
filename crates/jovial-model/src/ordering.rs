//! Commits and latest reads on two partitions, with arbitrary clocks.
//!
//! Properties: timestamps follow real time, and no update is added at or below a timestamp that a
//! read of its partition's table has returned.

use crate::explore::{Protocol, Rules, Steps, assert_each_rule_needed, assert_safe};

/// How far a fast clock is ahead of the floor.
const CLOCK_SKEW: u8 = 3;

#[derive(Clone, Copy, Debug, PartialEq, strum::VariantArray)]
enum Rule {
    /// A stamp is above a floor whose read began after the request arrived.
    ReadFloor,
    StampAboveClosed,
    PublishBeforeVote,
    /// Also if the read has only sources as targets.
    PublishBeforeRead,
    CommitAtHighestProposal,
    /// An undecided transaction keeps its table's upper at its proposal.
    HoldUpperWhileUndecided,
}

#[derive(Clone, Copy, Debug, Hash, PartialEq, Eq)]
enum Kind {
    /// Writes to the table of each partition that is marked.
    Commit([bool; 2]),
    TableRead(usize),
    SourceRead,
}

#[derive(Clone, Copy, Debug, Hash, PartialEq, Eq)]
struct Operation {
    kind: Kind,
    /// The highest timestamp revealed when the operation began, until it is answered.
    revealed_before: Option<u8>,
    floor: Option<u8>,
    proposals: [Option<u8>; 2],
    is_decided: [bool; 2],
    is_answered: bool,
}

#[derive(Clone, Debug, Default, Hash, PartialEq, Eq)]
struct Ordering {
    operations: Vec<Operation>,
    closed: [u8; 2],
    /// The highest timestamp at which each partition's table was read.
    read_through: [u8; 2],
    published: u8,
    revealed: u8,
    violation: Option<&'static str>,
}

impl Ordering {
    fn new(kinds: &[Kind]) -> Self {
        let create_operation = |&kind| Operation {
            kind,
            revealed_before: None,
            floor: None,
            proposals: [None; 2],
            is_decided: [false; 2],
            is_answered: false,
        };
        Self { operations: kinds.iter().map(create_operation).collect(), ..Self::default() }
    }

    /// Answers operation `index` with `timestamp`, which must be `gap` above what it followed.
    fn answer_operation(&mut self, index: usize, timestamp: u8, gap: u8) {
        let operation = &mut self.operations[index];
        operation.is_answered = true;
        if operation.revealed_before.take().is_some_and(|revealed| timestamp < revealed + gap) {
            self.violation = Some("a timestamp is out of real-time order");
        }
        self.revealed = self.revealed.max(timestamp);
    }

    fn add_commit_steps(
        &self,
        (index, floor): (usize, u8),
        is_participant: [bool; 2],
        rules: Rules<Rule>,
        steps: &mut Steps<'_, Self>,
    ) {
        let operation = self.operations[index];
        let participants = (0..2).filter(|partition| is_participant[*partition]);
        for partition in participants.clone().filter(|it| operation.proposals[*it].is_none()) {
            let floor = floor * u8::from(rules.has(Rule::ReadFloor));
            let closed = self.closed[partition] * u8::from(rules.has(Rule::StampAboveClosed));
            for lead in [1, CLOCK_SKEW] {
                steps.add("vote", index, |next| {
                    let proposal = (floor + lead).max(closed + 1);
                    next.closed[partition] = self.closed[partition].max(proposal);
                    next.operations[index].proposals[partition] = Some(proposal);
                });
            }
        }
        let proposals = participants.clone().map(|partition| operation.proposals[partition]);
        let Some(proposals) = proposals.collect::<Option<Vec<_>>>() else { return };
        let highest = *proposals.iter().max().expect("a commit has a participant");
        if rules.has(Rule::PublishBeforeVote) && self.published < highest {
            return;
        }
        let timestamp =
            if rules.has(Rule::CommitAtHighestProposal) { highest } else { proposals[0] };
        if !operation.is_answered {
            steps.add("acknowledge", index, |next| next.answer_operation(index, timestamp, 1));
        }
        for partition in participants.filter(|partition| !operation.is_decided[*partition]) {
            steps.add("decide", index, |next| {
                next.operations[index].is_decided[partition] = true;
                next.closed[partition] = self.closed[partition].max(timestamp);
                if timestamp <= self.read_through[partition] {
                    next.violation = Some("an update is added below a revealed upper");
                }
            });
        }
    }

    fn add_read_steps(
        &self,
        (index, timestamp): (usize, u8),
        table: Option<usize>,
        rules: Rules<Rule>,
        steps: &mut Steps<'_, Self>,
    ) {
        if let Some(partition) = table {
            steps.add("close", partition, |next| {
                next.closed[partition] = self.closed[partition].max(timestamp);
            });
            let mut undecided = self.operations.iter().filter(|it| !it.is_decided[partition]);
            let is_held =
                undecided.any(|it| it.proposals[partition].is_some_and(|at| at <= timestamp));
            if self.closed[partition] < timestamp
                || is_held && rules.has(Rule::HoldUpperWhileUndecided)
            {
                return;
            }
        }
        if self.published >= timestamp || table.is_none() && !rules.has(Rule::PublishBeforeRead) {
            steps.add("serve read", index, |next| {
                next.answer_operation(index, timestamp, 0);
                if let Some(partition) = table {
                    next.read_through[partition] = self.read_through[partition].max(timestamp);
                }
            });
        }
    }
}

impl Protocol for Ordering {
    type Rule = Rule;

    fn add_steps(&self, rules: Rules<Rule>, steps: &mut Steps<'_, Self>) {
        for (partition, closed) in self.closed.into_iter().enumerate() {
            steps.add("publish", partition, |next| next.published = self.published.max(closed));
        }
        for (index, operation) in self.operations.iter().enumerate() {
            match (operation.floor, operation.kind) {
                // A floor read may return a value that is on a minority of the replicas.
                (None, _) => [0, self.closed[0], self.closed[1]].into_iter().for_each(|partial| {
                    steps.add("read floor", index, |next| {
                        next.operations[index].revealed_before = Some(self.revealed);
                        next.operations[index].floor = Some(self.published.max(partial));
                    });
                }),
                (Some(floor), Kind::Commit(is_participant)) => {
                    self.add_commit_steps((index, floor), is_participant, rules, steps);
                }
                _ if operation.is_answered => {}
                (Some(floor), Kind::TableRead(partition)) => {
                    self.add_read_steps((index, floor), Some(partition), rules, steps);
                }
                (Some(floor), Kind::SourceRead) => {
                    self.add_read_steps((index, floor), None, rules, steps);
                }
            }
        }
    }

    fn find_violation(&self) -> Option<&'static str> {
        self.violation
    }

    fn is_goal_reached(&self) -> bool {
        self.operations.iter().all(|operation| operation.is_answered)
    }
}

fn list_scenarios() -> [Ordering; 3] {
    use Kind::*;
    let (first, second, both) = ([true, false], [false, true], [true, true]);
    [
        Ordering::new(&[Commit(both), Commit(first), Commit(second)]),
        Ordering::new(&[Commit(both), Commit(second), TableRead(1), TableRead(0)]),
        Ordering::new(&[Commit(first), Commit(second), SourceRead, TableRead(1)]),
    ]
}

#[test]
fn follow_real_time() {
    assert_safe(&list_scenarios());
}

#[test]
fn fail_without_each_rule() {
    assert_each_rule_needed(&list_scenarios());
}
