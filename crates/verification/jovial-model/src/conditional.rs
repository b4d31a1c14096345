//! Read-then-write transactions on two partitions with one key each.
//!
//! Property: between a committed transaction's read and its commit timestamp, inclusive, no other
//! transaction writes the key that it read. The leader checks applied and proposed writes when it
//! proposes a vote, and the state machine checks undecided transactions when it applies one.

use self::Rule::*;
use crate::explore::{Model, Rules, Steps, assert_each_rule_needed, assert_safe};
use crate::property::Property;

const MAX_IN_FLIGHT_COMMANDS: usize = 2;
/// How far the clock of partition 1 is ahead.
const CLOCK_SKEW: u8 = 4;

#[derive(Clone, Copy, Debug, PartialEq, strum::VariantArray)]
enum Rule {
    CheckAppliedWrites,
    CheckProposedWrites,
    CheckProposedDecisions,
    CheckUndecidedWrites,
    /// A blind write waits while an undecided transaction guards its key.
    BlockBlindWrite,
    /// A conditional write is refused while an undecided transaction guards its key.
    RefuseGuardedWrite,
    /// A decision raises the closed timestamp to the commit timestamp.
    CloseCommitTimestamp,
}

#[derive(Clone, Copy, Debug, Default, Hash, PartialEq, Eq)]
enum Share {
    #[default]
    Unsent,
    Proposed,
    Yes(u8),
    No,
    Decided(u8),
}

#[derive(Clone, Copy, Debug, Default, Hash, PartialEq, Eq)]
struct Transaction {
    read_partition: Option<usize>,
    is_written: [bool; 2],
    read_timestamp: Option<u8>,
    shares: [Share; 2],
}

impl Transaction {
    fn is_participant(&self, partition: usize) -> bool {
        self.is_written[partition] || self.read_partition == Some(partition)
    }

    fn get_commit_timestamp(&self) -> Option<u8> {
        let mut participants = (0..2).filter(|partition| self.is_participant(*partition));
        participants.try_fold(0, |highest, partition| match self.shares[partition] {
            Share::Yes(proposal) | Share::Decided(proposal) => Some(proposal.max(highest)),
            _ => None,
        })
    }

    fn is_undecided(&self, partition: usize) -> bool {
        matches!(self.shares[partition], Share::Yes(_))
    }
}

#[derive(Clone, Copy, Debug, Hash, PartialEq, Eq)]
enum Command {
    Vote { index: usize, has_conflict: bool },
    Decide { index: usize },
}

#[derive(Clone, Debug, Default, Hash, PartialEq, Eq)]
struct Partition {
    closed: u8,
    last_write: u8,
    proposed: Vec<Command>,
}

#[derive(Clone, Debug, Hash, PartialEq, Eq)]
struct Conditional {
    transactions: Vec<Transaction>,
    partitions: [Partition; 2],
}

impl Conditional {
    fn new(transactions: &[(Option<usize>, [bool; 2])]) -> Self {
        let transactions = transactions.iter().map(|&(read_partition, is_written)| Transaction {
            read_partition,
            is_written,
            ..Transaction::default()
        });
        let partitions = [0, CLOCK_SKEW].map(|closed| Partition { closed, ..Partition::default() });
        Self { transactions: transactions.collect(), partitions }
    }

    fn get_upper(&self, partition: usize) -> u8 {
        let writers = self.transactions.iter().filter(|other| other.is_written[partition]);
        writers.fold(self.partitions[partition].closed + 1, |upper, other| {
            match other.shares[partition] {
                Share::Yes(proposal) => upper.min(proposal),
                _ => upper,
            }
        })
    }

    /// The leader's check.
    fn has_conflict(&self, index: usize, partition: usize, rules: Rules<Rule>) -> bool {
        let (transaction, state) = (self.transactions[index], &self.partitions[partition]);
        let is_overwriting = |command: &Command| match *command {
            Command::Vote { index, has_conflict } => {
                rules.has(CheckProposedWrites)
                    && !has_conflict
                    && self.transactions[index].is_written[partition]
            }
            Command::Decide { index } => {
                rules.has(CheckProposedDecisions)
                    && self.transactions[index].get_commit_timestamp().is_some()
                    && self.transactions[index].is_written[partition]
            }
        };
        transaction.read_partition == Some(partition)
            && (rules.has(CheckAppliedWrites)
                && Some(state.last_write) > transaction.read_timestamp
                || state.proposed.iter().any(is_overwriting))
    }

    fn apply_vote(
        &mut self,
        index: usize,
        partition: usize,
        has_conflict: bool,
        rules: Rules<Rule>,
    ) {
        let transaction = self.transactions[index];
        let undecided = || self.transactions.iter().filter(|other| other.is_undecided(partition));
        let is_guarded = transaction.is_written[partition]
            && undecided().any(|other| other.read_partition == Some(partition));
        let is_being_written = transaction.read_partition == Some(partition)
            && undecided().any(|other| other.is_written[partition]);
        let is_blind = transaction.read_partition.is_none();
        self.transactions[index].shares[partition] =
            if is_blind && is_guarded && rules.has(BlockBlindWrite) {
                Share::Unsent
            } else if has_conflict
                || !is_blind && is_guarded && rules.has(RefuseGuardedWrite)
                || is_being_written && rules.has(CheckUndecidedWrites)
            {
                Share::No
            } else {
                let closed = &mut self.partitions[partition].closed;
                *closed = (*closed).max(transaction.read_timestamp.unwrap_or(0)) + 1;
                Share::Yes(*closed)
            };
        if !transaction.is_participant(1 - partition) {
            self.apply_decision(index, partition, rules);
        }
    }

    fn apply_decision(&mut self, index: usize, partition: usize, rules: Rules<Rule>) {
        let (transaction, state) = (&mut self.transactions[index], &mut self.partitions[partition]);
        let Share::Yes(proposal) = transaction.shares[partition] else { return };
        transaction.shares[partition] = Share::Decided(proposal);
        if let Some(timestamp) = transaction.get_commit_timestamp() {
            state.closed = state.closed.max(timestamp * u8::from(rules.has(CloseCommitTimestamp)));
            state.last_write =
                state.last_write.max(timestamp * u8::from(transaction.is_written[partition]));
        }
    }

    fn find_next_command(
        &self,
        index: usize,
        partition: usize,
        rules: Rules<Rule>,
    ) -> Option<Command> {
        let transaction = self.transactions[index];
        let has_outcome =
            transaction.get_commit_timestamp().is_some() || transaction.shares.contains(&Share::No);
        match transaction.shares[partition] {
            Share::Unsent if transaction.is_participant(partition) => Some(Command::Vote {
                index,
                has_conflict: self.has_conflict(index, partition, rules),
            }),
            Share::Yes(_) if has_outcome => Some(Command::Decide { index }),
            _ => None,
        }
    }
}

/// For each transaction, the partition that it reads and those that it writes.
#[derive(Clone, Copy, Debug)]
struct Scenario([(Option<usize>, [bool; 2]); 3]);

impl Model for Scenario {
    type State = Conditional;
    type Rule = Rule;

    fn create_initial_state(&self) -> Conditional {
        Conditional::new(&self.0)
    }

    fn add_steps(
        &self,
        rules: Rules<Rule>,
        state: &Conditional,
        steps: &mut Steps<'_, Conditional>,
    ) {
        for (partition, Partition { proposed, .. }) in state.partitions.iter().enumerate() {
            if !proposed.is_empty() {
                steps.add(("apply", partition), |next| {
                    match next.partitions[partition].proposed.remove(0) {
                        Command::Vote { index, has_conflict } => {
                            next.apply_vote(index, partition, has_conflict, rules);
                        }
                        Command::Decide { index } => next.apply_decision(index, partition, rules),
                    }
                });
            }
            for (index, transaction) in state.transactions.iter().enumerate() {
                if transaction.read_partition.is_some() && transaction.read_timestamp.is_none() {
                    if transaction.read_partition == Some(partition) {
                        steps.add(("read", index), |next| {
                            next.transactions[index].read_timestamp =
                                Some(state.get_upper(partition) - 1);
                        });
                    }
                } else if let Some(command) = state.find_next_command(index, partition, rules)
                    && proposed.len() < MAX_IN_FLIGHT_COMMANDS
                    && !proposed.contains(&command)
                {
                    steps.add(("propose", index), |next| {
                        next.partitions[partition].proposed.push(command);
                        if let Command::Vote { .. } = command {
                            next.transactions[index].shares[partition] = Share::Proposed;
                        }
                    });
                }
            }
        }
    }

    fn find_violation(&self, state: &Conditional) -> Option<Property> {
        state.transactions.iter().enumerate().find_map(|(index, reader)| {
            let unchanged = reader.read_timestamp? + 1..=reader.get_commit_timestamp()?;
            let partition = reader.read_partition?;
            let mut others =
                state.transactions.iter().enumerate().filter(|(other, _)| *other != index);
            let is_changed = others.any(|(_, writer)| {
                writer.is_written[partition]
                    && writer.get_commit_timestamp().is_some_and(|at| unchanged.contains(&at))
            });
            is_changed.then_some(Property::Serializability)
        })
    }

    fn is_goal(&self, state: &Conditional) -> bool {
        state.transactions.iter().all(|transaction| transaction.get_commit_timestamp().is_some())
    }
}

const FIRST: [bool; 2] = [true, false];
const SECOND: [bool; 2] = [false, true];
const BOTH: [bool; 2] = [true, true];
const WRITE_SKEW: Scenario = Scenario([(Some(0), SECOND), (Some(1), FIRST), (None, BOTH)]);
const SAME_KEY: Scenario = Scenario([(Some(0), BOTH), (Some(0), FIRST), (None, FIRST)]);
const BOTH_KEYS: Scenario = Scenario([(Some(0), BOTH), (Some(1), BOTH), (None, BOTH)]);

#[test]
fn commit_only_if_unchanged() {
    [WRITE_SKEW, SAME_KEY, BOTH_KEYS].into_iter().for_each(assert_safe);
}

#[test]
fn fail_without_each_rule() {
    assert_each_rule_needed(&[
        (
            SAME_KEY,
            Property::Serializability,
            &[CheckAppliedWrites, CheckProposedWrites, BlockBlindWrite, CloseCommitTimestamp],
        ),
        (
            WRITE_SKEW,
            Property::Serializability,
            &[CheckProposedDecisions, CheckUndecidedWrites, RefuseGuardedWrite],
        ),
    ]);
}
