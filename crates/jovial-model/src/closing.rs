//! Closing timestamps and announcing a decision ahead of the log, across a change of leader.
//!
//! One partition has one table, with an undecided transaction whose votes are all yes. The deposed
//! leader never learns that it is deposed. A write's floor may be arbitrarily old.
//!
//! Properties: no write is added below an announced upper, no read misses an update, and a query
//! for the upper returns at least what was announced before it began.

use crate::explore::{Protocol, Rules, Steps, assert_each_rule_needed, assert_safe};

const MARGIN: u8 = 1;
const PROPOSAL: u8 = 1;
const MAX_PUBLISHED: u8 = 4;
const MAX_ENTRY_COUNT: u8 = 3;

#[derive(Clone, Copy, Debug, PartialEq, strum::VariantArray)]
enum Rule {
    /// A leader closes at most `MARGIN` above the logged closed timestamp.
    CloseWithinMargin,
    /// A new leader stamps more than `MARGIN` above the closed timestamp that it found.
    StartAboveMargin,
    StampAbovePublished,
    CloseBelowEntriesInFlight,
    /// A decision is announced only once it is proposed, so that every later query follows it.
    AnnounceProposedDecision,
    ReadAppliedDecision,
    /// A new leader answers no query for the upper until the inherited transaction is decided.
    RecoverBeforeQuery,
}

#[derive(Clone, Copy, Debug, Hash, PartialEq, Eq)]
enum Command {
    Write,
    Decide,
    /// With the highest upper that was announced when the query began.
    Query(u8),
}

#[derive(Clone, Debug, Hash, PartialEq, Eq)]
struct Leader {
    closed: u8,
    is_undecided: bool,
    first_stamp: u8,
    /// What the leader's node knows to be published.
    published: u8,
    /// With their stamps, oldest first.
    in_flight: Vec<(u8, Command)>,
}

impl Leader {
    fn get_closed(&self, rules: Rules<Rule>) -> u8 {
        let oldest = self.in_flight.first().filter(|_| rules.has(Rule::CloseBelowEntriesInFlight));
        let margin = if rules.has(Rule::CloseWithinMargin) { MARGIN } else { MAX_PUBLISHED };
        let below_in_flight = oldest.map_or(u8::MAX, |(stamp, _)| stamp - 1);
        below_in_flight.clamp(self.closed, self.closed + margin).min(self.published)
    }

    fn get_upper(&self, closed: u8, is_decided: bool) -> u8 {
        if self.is_undecided && !is_decided { PROPOSAL.min(closed + 1) } else { closed + 1 }
    }
}

#[derive(Clone, Debug, Hash, PartialEq, Eq)]
struct Closing {
    commit_timestamp: u8,
    /// The last one leads, and its applied state is that of the log.
    leaders: Vec<Leader>,
    entry_count: u8,
    announced_upper: u8,
    /// The upper of the times that were read.
    read_upper: u8,
    violation: Option<&'static str>,
}

impl Closing {
    fn new(commit_timestamp: u8) -> Self {
        let leader = Leader {
            closed: PROPOSAL,
            is_undecided: true,
            first_stamp: 1,
            published: 0,
            in_flight: Vec::new(),
        };
        Self {
            commit_timestamp,
            leaders: vec![leader],
            entry_count: 0,
            announced_upper: 0,
            read_upper: 0,
            violation: None,
        }
    }

    fn propose_entry(&mut self, index: usize, command: Command, rules: Rules<Rule>) {
        let leader = &mut self.leaders[index];
        let floor = leader.published * u8::from(rules.has(Rule::StampAbovePublished));
        leader.in_flight.push((leader.first_stamp.max(floor + 1), command));
        self.entry_count += 1;
    }

    fn apply_entry(&mut self, index: usize) {
        let leader = &mut self.leaders[index];
        let (stamp, command) = leader.in_flight.remove(0);
        leader.closed = stamp.max(leader.closed + u8::from(command == Command::Write));
        match command {
            Command::Write if leader.closed < self.announced_upper.max(self.read_upper) => {
                self.violation = Some("a write is added below a revealed upper");
            }
            Command::Decide if std::mem::take(&mut leader.is_undecided) => {
                leader.closed = leader.closed.max(self.commit_timestamp);
                if self.commit_timestamp < self.read_upper {
                    self.violation = Some("a read missed a transaction");
                }
            }
            Command::Query(announced) if leader.get_upper(leader.closed, false) < announced => {
                self.violation = Some("a query returns an upper below an announced one");
            }
            _ => {}
        }
    }

    fn add_leader_steps(&self, index: usize, rules: Rules<Rule>, steps: &mut Steps<'_, Self>) {
        let leader = &self.leaders[index];
        if leader.published < MAX_PUBLISHED {
            steps.add("publish", index, |next| next.leaders[index].published += 1);
        }
        let is_outcome_known = leader.published >= self.commit_timestamp;
        if self.entry_count < MAX_ENTRY_COUNT {
            steps.add("write", index, |next| next.propose_entry(index, Command::Write, rules));
            if is_outcome_known {
                steps
                    .add("decide", index, |next| next.propose_entry(index, Command::Decide, rules));
            }
            if index == 0 || !leader.is_undecided || !rules.has(Rule::RecoverBeforeQuery) {
                let query = Command::Query(self.announced_upper);
                steps.add("query", index, |next| next.propose_entry(index, query, rules));
            }
        }
        let is_proposed = leader.in_flight.iter().any(|(_, command)| *command == Command::Decide);
        let closed = leader.get_closed(rules);
        steps.add("announce", index, |next| {
            let is_decided =
                is_proposed || is_outcome_known && !rules.has(Rule::AnnounceProposedDecision);
            next.announced_upper = self.announced_upper.max(leader.get_upper(closed, is_decided));
        });
        steps.add("read", index, |next| {
            let is_decided = is_proposed && !rules.has(Rule::ReadAppliedDecision);
            next.read_upper = self.read_upper.max(leader.get_upper(closed, is_decided));
        });
    }
}

impl Protocol for Closing {
    type Rule = Rule;

    fn add_steps(&self, rules: Rules<Rule>, steps: &mut Steps<'_, Self>) {
        (0..self.leaders.len()).for_each(|index| self.add_leader_steps(index, rules, steps));
        let index = self.leaders.len() - 1;
        if !self.leaders[index].in_flight.is_empty() {
            steps.add("apply", index, |next| next.apply_entry(index));
        }
        if let [deposed] = &self.leaders[..] {
            // The successor may have entries that the deposed leader has not applied.
            for applied_count in 0..=deposed.in_flight.len() {
                steps.add("elect", applied_count, |next| {
                    next.leaders.push(Leader { published: 0, ..deposed.clone() });
                    (0..applied_count).for_each(|_| next.apply_entry(1));
                    let successor = &mut next.leaders[1];
                    let margin = MARGIN * u8::from(rules.has(Rule::StartAboveMargin));
                    successor.first_stamp = successor.closed + margin + 1;
                    successor.in_flight.clear();
                });
            }
        }
    }

    fn find_violation(&self) -> Option<&'static str> {
        self.violation
    }

    /// The commit is announced before its decision is applied.
    fn is_goal_reached(&self) -> bool {
        self.announced_upper > self.commit_timestamp
            && self.leaders.iter().all(|leader| leader.is_undecided)
    }
}

fn list_scenarios() -> [Closing; 2] {
    [PROPOSAL + MARGIN, PROPOSAL + MARGIN + 1].map(Closing::new)
}

#[test]
fn reveal_only_final_uppers() {
    assert_safe(&list_scenarios());
}

#[test]
fn fail_without_each_rule() {
    assert_each_rule_needed(&list_scenarios());
}
