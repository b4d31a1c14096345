//! Stamps, acknowledgements, uppers and queries on two partitions with one table each.
//!
//! A floor is any value at or above what was published when its request was issued. An entry is
//! committed before its leader knows. Every acknowledgement and upper is revealed at the earliest
//! step that the rules permit, which is the worst case for each property. The parts of a
//! transaction arrive independently, also at a later leader, and each takes any permitted stamp.
//! Partition 0 has changes of leader, closing ahead of the log and queries. Partition 1 applies at
//! once.

use self::Rule::*;
use crate::contains_bit;
use crate::explore::{Model, Rules, Steps, assert_each_rule_needed, assert_safe, assert_violated};
use crate::property::Property;

const EXPIRY: u8 = 2;
const INITIAL_MARGIN: u8 = 1;

#[derive(Clone, Copy, Debug, PartialEq, strum::VariantArray)]
enum Rule {
    WitnessAfterIssue,
    RenumberRetry,
    AcknowledgeAfterPublication,
    /// An acknowledgement waits for the stamp that the command took, which may be above its
    /// entry's.
    AwaitTakenStamp,
    VoteAfterPublication,
    VoteAfterCommit,
    AnnounceOnlyPublished,
    /// A leader stamps above everything that its node knows to be published.
    StampAboveNodeFloor,
    CloseBelowEntriesInFlight,
    CloseAheadOnlyOnLeader,
    /// Without it, a follower with all votes announces the commit timestamp plus 1.
    CapFollowerUpperAtClosed,
    /// A node releases an undecided table only if it has every participant's yes, or one no.
    ReleaseOnlyKnownOutcome,
    /// A read of a released table waits for the decision to be applied.
    AwaitDecisionInRead,
    /// A query waits for the outcome of each undecided transaction that precedes its entry.
    AwaitOutcomesInQuery,
    /// Without it, a query waits only for what the leader had applied when the query arrived.
    AwaitPreparesInFlight,
    UseAppliedMargin,
    StartAboveMargin,
}

#[derive(Clone, Copy, Debug)]
struct Scenario {
    /// The participants of each transaction, as bit masks.
    transactions: &'static [u8],
    /// The transactions whose lease has ended once `EXPIRY` is published, as a bit mask.
    expiring_mask: u8,
    /// The participants that take a floor for a transaction on both partitions, as a bit mask.
    floor_mask: u8,
    max_timestamp: u8,
    max_failover_count: u8,
    has_queries: bool,
    has_margin_changes: bool,
    checks_arrival: bool,
}

#[derive(Clone, Copy, Debug, Default, Hash, PartialEq)]
enum Command {
    #[default]
    Tick,
    Transaction(u8),
    ForceVote(u8),
    /// With the commit timestamp, or 0 for an abort.
    Decide(u8, u8),
    /// With the highest upper that was announced when the query began, and the transactions whose
    /// outcomes it waits for, as a bit mask.
    Query(u8, u8),
    SetMargin(u8),
}

#[derive(Clone, Copy, Default, Hash, PartialEq)]
enum Status {
    #[default]
    Absent,
    Undecided(u8),
    Committed(u8),
    Refused,
}

/// The replicated state of a partition.
#[derive(Clone, Copy, Default, Hash)]
struct Machine {
    closed: u8,
    margin: u8,
    statuses: [Status; 3],
}

impl Machine {
    fn get_undecided_mask(&self) -> u8 {
        (0..3)
            .filter(|id| matches!(self.statuses[*id], Status::Undecided(_)))
            .fold(0, |mask, id| mask | 1 << id)
    }

    /// Returns the table's upper at `closed`. `is_released` selects the votes that do not hold it
    /// back.
    fn get_upper(&self, closed: u8, is_released: impl Fn(usize) -> bool) -> u8 {
        let get_proposal = |id: usize| match self.statuses[id] {
            Status::Undecided(proposal) if !is_released(id) => Some(proposal),
            _ => None,
        };
        (0..3).filter_map(get_proposal).fold(closed + 1, u8::min)
    }
}

#[derive(Clone, Copy, Default, Hash)]
struct Request {
    is_issued: bool,
    floor: u8,
    /// The highest timestamp that was revealed before the issue.
    revealed_before: u8,
    is_after_fence: bool,
    has_arrived_after_fence: bool,
    is_acknowledged: bool,
}

#[derive(Clone, Copy, Default, Hash)]
struct State {
    published: u8,
    /// The highest timestamp that is published, in any acknowledgement or below any upper.
    revealed: u8,
    requests: [Request; 3],
    /// As applied by each partition's leader.
    machines: [Machine; 2],
    // The remaining fields describe partition 0.
    revealed_upper: u8,
    in_flight: [(u8, Command); 2],
    in_flight_count: u8,
    /// The entries in flight that are committed, and that a follower has applied.
    committed_count: u8,
    /// What the leader's node knows to be published.
    known_published: u8,
    first_stamp: u8,
    failover_count: u8,
    /// The state and the closing limit of the latest deposed leader, which goes on announcing.
    deposed: Option<(Machine, u8)>,
}

#[derive(Clone, Copy, Debug)]
#[expect(dead_code, reason = "only a counterexample prints the fields")]
enum Action {
    Publish(u8),
    LeaderLearnsPublished(u8),
    Issue(u8),
    Retry(u8),
    Propose { partition: u8, stamp: u8, command: Command },
    FollowerApplies,
    LeaderApplies,
    Failover,
}

impl Scenario {
    fn apply_entry(&self, machine: &mut Machine, (stamp, command): (u8, Command)) {
        machine.closed = machine.closed.max(stamp - 1);
        match command {
            Command::Transaction(id) if machine.statuses[id as usize] == Status::Absent => {
                machine.closed += 1;
                machine.statuses[id as usize] =
                    if contains_bit(self.expiring_mask, id as usize) && machine.closed >= EXPIRY {
                        Status::Refused
                    } else if self.transactions[id as usize] == 0b11 {
                        Status::Undecided(machine.closed)
                    } else {
                        Status::Committed(machine.closed)
                    };
            }
            Command::ForceVote(id) if machine.statuses[id as usize] == Status::Absent => {
                machine.statuses[id as usize] = Status::Refused
            }
            Command::Decide(id, timestamp)
                if matches!(machine.statuses[id as usize], Status::Undecided(_)) =>
            {
                machine.closed = machine.closed.max(timestamp);
                machine.statuses[id as usize] =
                    if timestamp == 0 { Status::Refused } else { Status::Committed(timestamp) };
            }
            Command::SetMargin(margin) => machine.margin = margin,
            _ => {}
        }
        machine.closed = machine.closed.max(stamp);
    }

    /// Returns both partitions' states after `entry_count` of partition 0's entries in flight.
    fn compute_machines(&self, state: &State, entry_count: u8) -> [Machine; 2] {
        let mut machines = state.machines;
        state.in_flight[..entry_count as usize]
            .iter()
            .for_each(|entry| self.apply_entry(&mut machines[0], *entry));
        machines
    }

    /// Returns the commit timestamp of transaction `id`, if every participant has voted yes.
    fn find_commit(&self, machines: &[Machine; 2], id: usize) -> Option<u8> {
        let mut participants =
            (0..2).filter(|partition| contains_bit(self.transactions[id], *partition));
        participants.try_fold(0, |highest: u8, partition| match machines[partition].statuses[id] {
            Status::Undecided(stamp) | Status::Committed(stamp) => Some(highest.max(stamp)),
            _ => None,
        })
    }

    /// Returns the commit timestamp of transaction `id`, if a node may know it from the votes sent.
    fn find_voted_commit(&self, rules: Rules<Rule>, state: &State, id: usize) -> Option<u8> {
        let entry_count =
            if rules.has(VoteAfterCommit) { state.committed_count } else { state.in_flight_count };
        let commit = (self.transactions.get(id) == Some(&0b11))
            .then(|| self.find_commit(&self.compute_machines(state, entry_count), id))?;
        commit.filter(|timestamp| *timestamp <= state.published || !rules.has(VoteAfterPublication))
    }

    /// Returns whether a node may release the tables of transaction `id`. `committed` has the
    /// votes.
    fn can_release(&self, rules: Rules<Rule>, committed: &[Machine; 2], id: usize) -> bool {
        committed.iter().any(|machine| machine.statuses[id] == Status::Refused)
            || self.find_commit(committed, id).is_some()
            || !rules.has(ReleaseOnlyKnownOutcome)
    }

    /// Returns the highest timestamp that partition 0's leader may close once it is published.
    fn get_closing_limit(&self, rules: Rules<Rule>, state: &State) -> u8 {
        let machine = state.machines[0];
        let margin = if rules.has(UseAppliedMargin) {
            machine.margin
        } else {
            self.compute_machines(state, state.in_flight_count)[0].margin
        };
        let is_limited = state.in_flight_count > 0 && rules.has(CloseBelowEntriesInFlight);
        (if is_limited { state.in_flight[0].0 - 1 } else { u8::MAX })
            .clamp(machine.closed, machine.closed + margin)
    }

    fn compute_highest_upper(
        &self,
        rules: Rules<Rule>,
        state: &State,
        committed: &[Machine; 2],
    ) -> u8 {
        let (follower, is_released) = (committed[0], |id| self.can_release(rules, committed, id));
        let leader_upper = state.machines[0].get_upper(
            self.get_closing_limit(rules, state).min(state.known_published),
            is_released,
        );
        let deposed_upper = state.deposed.map_or(0, |(machine, limit)| {
            machine.get_upper(limit.min(state.published), is_released)
        });
        let mut closed =
            follower.closed + if rules.has(CloseAheadOnlyOnLeader) { 0 } else { follower.margin };
        if !rules.has(CapFollowerUpperAtClosed) {
            closed = (0..3)
                .filter_map(|id| self.find_voted_commit(rules, state, id))
                .fold(closed, u8::max);
        }
        if rules.has(AnnounceOnlyPublished) {
            closed = closed.min(state.published);
        }
        follower.get_upper(closed, is_released).max(leader_upper).max(deposed_upper)
    }

    /// Checks the transition from `state` to `next`, and reveals everything that `next` permits.
    fn finish_step(
        &self,
        rules: Rules<Rule>,
        state: &State,
        mut next: State,
        mut violation: Option<Property>,
    ) -> (State, Option<Property>) {
        let before = self.compute_machines(state, state.committed_count);
        let after = self.compute_machines(&next, next.committed_count);
        let is_released = |id| self.can_release(rules, &after, id);
        let closed = self.get_closing_limit(rules, &next).min(next.known_published);
        let readable_upper = next.machines[0]
            .get_upper(closed, |id| is_released(id) && !rules.has(AwaitDecisionInRead));
        for (id, participants) in self.transactions.iter().enumerate() {
            let (request, commit) = (next.requests[id], self.find_commit(&after, id));
            let mut check_property = |is_violated: bool, property| {
                violation = violation.or(is_violated.then_some(property))
            };
            let is_refused = after.iter().any(|machine| machine.statuses[id] == Status::Refused);
            check_property(request.is_acknowledged && is_refused, Property::NoAcknowledgedLoss);
            if let Some(timestamp) = commit {
                let is_on_first = contains_bit(*participants, 0);
                if self.find_commit(&before, id).is_none() {
                    check_property(request.is_after_fence, Property::Fencing);
                    check_property(request.has_arrived_after_fence, Property::FencingOnArrival);
                    check_property(
                        is_on_first && timestamp < state.revealed_upper,
                        Property::FinalUpper,
                    );
                    check_property(timestamp <= request.revealed_before, Property::RealTimeOrder);
                }
                let is_included = next.machines[0].statuses[id] == Status::Committed(timestamp);
                check_property(
                    is_on_first && timestamp < readable_upper && !is_included,
                    Property::ExactRead,
                );
            }
            let acknowledged = if *participants == 0b11 {
                self.find_voted_commit(rules, &next, id)
            } else {
                let entry =
                    next.in_flight.iter().find(|(_, it)| *it == Command::Transaction(id as u8));
                let entry_stamp =
                    entry.filter(|_| !rules.has(AwaitTakenStamp)).map(|(stamp, _)| *stamp);
                commit.filter(|it| {
                    entry_stamp.unwrap_or(*it) <= next.published
                        || !rules.has(AcknowledgeAfterPublication)
                })
            };
            next.revealed = next.revealed.max(acknowledged.unwrap_or(0));
            next.requests[id].is_acknowledged |= acknowledged.is_some();
            if commit.is_some() || is_refused {
                // No later step reads the other fields, so equivalent states merge.
                next.requests[id] = Request {
                    is_issued: true,
                    is_acknowledged: next.requests[id].is_acknowledged,
                    ..Request::default()
                };
            }
        }
        next.revealed_upper =
            next.revealed_upper.max(self.compute_highest_upper(rules, &next, &after));
        let second_upper = after[1].get_upper(after[1].closed.min(next.published), is_released);
        // A third partition may reveal anything that is published.
        next.revealed =
            next.revealed.max(next.revealed_upper.max(second_upper) - 1).max(next.published);
        self.clear_unread_fields(&mut next);
        (next, violation)
    }

    /// Merges states that differ only in values that cannot cause a violation any more.
    fn clear_unread_fields(&self, state: &mut State) {
        if state.requests[..self.transactions.len()].iter().all(|request| request.is_issued) {
            state.revealed = 0;
        }
        let machine = state.machines[0];
        if state.first_stamp <= machine.closed {
            state.first_stamp = 0;
        }
        state.deposed = state.deposed.filter(|(_, limit)| *limit >= state.revealed_upper).map(
            |(machine, limit)| {
                let statuses = machine
                    .statuses
                    .map(|it| if matches!(it, Status::Undecided(_)) { it } else { Status::Absent });
                (Machine { statuses, ..Machine::default() }, limit)
            },
        );
    }

    /// Lists the commands that the leader of `partition` may propose, each with its floor.
    fn list_commands(
        &self,
        rules: Rules<Rule>,
        state: &State,
        partition: usize,
    ) -> Vec<(Command, u8)> {
        let committed = self.compute_machines(state, state.committed_count);
        let proposed = self.compute_machines(state, state.in_flight_count)[partition];
        let mut commands = Vec::new();
        for (id, participants) in
            self.transactions.iter().enumerate().filter(|(_, it)| contains_bit(**it, partition))
        {
            let other_status = committed[1 - partition].statuses[id];
            if state.requests[id].is_issued && proposed.statuses[id] == Status::Absent {
                let has_floor = *participants != 0b11 || contains_bit(self.floor_mask, partition);
                commands.push((
                    Command::Transaction(id as u8),
                    if has_floor { state.requests[id].floor } else { 0 },
                ));
                if matches!(other_status, Status::Undecided(_)) {
                    commands.push((Command::ForceVote(id as u8), 0));
                }
            }
            if [proposed, state.machines[partition]]
                .iter()
                .all(|it| matches!(it.statuses[id], Status::Undecided(_)))
            {
                let decision = self
                    .find_voted_commit(rules, state, id)
                    .or((other_status == Status::Refused).then_some(0));
                commands.extend(
                    decision.map(|timestamp| (Command::Decide(id as u8, timestamp), timestamp)),
                );
            }
        }
        if partition == 0 {
            let awaited =
                if rules.has(AwaitPreparesInFlight) { proposed } else { state.machines[0] };
            let awaited_mask =
                if rules.has(AwaitOutcomesInQuery) { awaited.get_undecided_mask() } else { 0 };
            let query = Command::Query(state.revealed_upper, awaited_mask);
            commands.push((if self.has_queries { query } else { Command::Tick }, 0));
            commands.extend(
                (0..=2)
                    .filter(|it| self.has_margin_changes && *it != proposed.margin)
                    .map(|it| (Command::SetMargin(it), 0)),
            );
        }
        commands
    }
}

impl Model for Scenario {
    type State = State;
    type Rule = Rule;

    fn create_initial_state(&self) -> State {
        let machine = Machine { margin: INITIAL_MARGIN, ..Machine::default() };
        State { machines: [machine; 2], revealed_upper: 1, ..State::default() }
    }

    fn add_steps(&self, rules: Rules<Rule>, state: &State, steps: &mut Steps<'_, State>) {
        let mut add_step = |action, next, violation| {
            let (next, violation) = self.finish_step(rules, state, next, violation);
            steps.push(action, next, violation);
        };
        let is_fenced =
            |id: usize| contains_bit(self.expiring_mask, id) && state.published >= EXPIRY;
        if state.published < self.max_timestamp {
            add_step(
                Action::Publish(state.published + 1),
                State { published: state.published + 1, ..*state },
                None,
            );
        }
        for known_published in state.known_published + 1..=state.published {
            add_step(
                Action::LeaderLearnsPublished(known_published),
                State { known_published, ..*state },
                None,
            );
        }
        let proposed = self.compute_machines(state, state.in_flight_count);
        for id in 0..self.transactions.len() {
            let (mut next, request) = (*state, state.requests[id]);
            let floor = if rules.has(WitnessAfterIssue) { state.published } else { 0 };
            if !request.is_issued {
                next.requests[id] = Request {
                    is_issued: true,
                    floor,
                    revealed_before: state.revealed,
                    is_after_fence: is_fenced(id),
                    ..request
                };
                add_step(Action::Issue(id as u8), next, None);
            } else if is_fenced(id)
                && proposed.iter().all(|machine| machine.statuses[id] == Status::Absent)
            {
                // Every earlier send was rejected without an effect.
                next.requests[id] = Request {
                    floor: if rules.has(RenumberRetry) { floor } else { request.floor },
                    is_after_fence: true,
                    ..request
                };
                add_step(Action::Retry(id as u8), next, None);
            }
        }
        for partition in (0..2).filter(|partition| *partition == 1 || state.in_flight_count < 2) {
            for (command, floor) in self.list_commands(rules, state, partition) {
                let node_floor =
                    if rules.has(StampAboveNodeFloor) { state.known_published } else { 0 };
                let lowest = if partition == 0 {
                    (floor.max(node_floor) + 1).max(state.first_stamp)
                } else {
                    floor + 1
                };
                for stamp in lowest..=self.max_timestamp + 1 {
                    let mut next = *state;
                    if partition == 0 {
                        next.in_flight[state.in_flight_count as usize] = (stamp, command);
                        next.in_flight_count += 1;
                    } else {
                        self.apply_entry(&mut next.machines[1], (stamp, command));
                    }
                    if let Command::Transaction(id) = command {
                        next.requests[id as usize].has_arrived_after_fence |=
                            self.checks_arrival && is_fenced(id as usize);
                    }
                    add_step(
                        Action::Propose { partition: partition as u8, stamp, command },
                        next,
                        None,
                    );
                }
            }
        }
        if state.committed_count < state.in_flight_count {
            add_step(
                Action::FollowerApplies,
                State { committed_count: state.committed_count + 1, ..*state },
                None,
            );
        }
        if state.committed_count > 0 {
            let mut next = State {
                machines: self.compute_machines(state, 1),
                in_flight: [state.in_flight[1], Default::default()],
                ..*state
            };
            (next.in_flight_count, next.committed_count) =
                (state.in_flight_count - 1, state.committed_count - 1);
            // Later entries stamp above `closed`, so this is the lowest answer that can follow the
            // wait.
            let get_answer = |mask| {
                next.machines[0].get_upper(next.machines[0].closed, |id| contains_bit(mask, id))
            };
            let has_fallen = match state.in_flight[0].1 {
                Command::Query(announced, mask) => get_answer(mask) < announced,
                _ => false,
            };
            add_step(
                Action::LeaderApplies,
                next,
                has_fallen.then_some(Property::LinearizableUpper),
            );
        }
        if state.failover_count < self.max_failover_count {
            let machines = self.compute_machines(state, state.committed_count);
            let margin = if rules.has(StartAboveMargin) { machines[0].margin } else { 0 };
            let next = State {
                machines,
                in_flight: Default::default(),
                in_flight_count: 0,
                committed_count: 0,
                known_published: 0,
                first_stamp: machines[0].closed + margin + 1,
                failover_count: state.failover_count + 1,
                deposed: Some((state.machines[0], self.get_closing_limit(rules, state))),
                ..*state
            };
            add_step(Action::Failover, next, None);
        }
    }

    /// Every transaction is acknowledged or fenced, after every change of leader.
    fn is_goal(&self, state: &State) -> bool {
        let is_finished = |id: usize| {
            let is_refused = state.machines.iter().any(|it| it.statuses[id] == Status::Refused);
            state.requests[id].is_acknowledged
                || is_refused && id > 0 && contains_bit(self.expiring_mask, id)
        };
        (0..self.transactions.len()).all(is_finished)
            && state.failover_count == self.max_failover_count
    }
}

const ORDER: Scenario = Scenario {
    transactions: &[0b11, 0b01],
    expiring_mask: 0,
    floor_mask: 0b01,
    max_timestamp: 2,
    max_failover_count: 0,
    has_queries: false,
    has_margin_changes: false,
    checks_arrival: false,
};
const THREE_TRANSACTIONS: Scenario = Scenario { transactions: &[0b11, 0b01, 0b10], ..ORDER };
const UPPERS: Scenario = Scenario { max_failover_count: 1, has_queries: true, ..ORDER };
const FENCING: Scenario = Scenario { expiring_mask: 0b11, ..ORDER };
const MARGIN: Scenario = Scenario {
    transactions: &[0b01],
    max_timestamp: 3,
    max_failover_count: 1,
    has_margin_changes: true,
    ..ORDER
};

#[test]
fn reveal_only_final_uppers() {
    assert_safe(UPPERS);
    assert_safe(MARGIN);
}

#[test]
fn keep_order_and_fence_with_floor_on_either_participant() {
    for floor_mask in [0b01, 0b10] {
        assert_safe(Scenario { floor_mask, ..ORDER });
        assert_safe(Scenario { floor_mask, ..FENCING });
    }
}

#[test]
#[ignore = "takes minutes"]
fn stay_safe_at_larger_bounds() {
    assert_safe(Scenario { max_failover_count: 1, ..THREE_TRANSACTIONS });
    assert_safe(Scenario { transactions: &[0b11, 0b11], ..UPPERS });
    assert_safe(Scenario { max_timestamp: 4, max_failover_count: 2, ..MARGIN });
    for floor_mask in [0b01, 0b10] {
        assert_safe(Scenario { floor_mask, max_timestamp: 3, ..UPPERS });
        assert_safe(Scenario { floor_mask, max_timestamp: 3, expiring_mask: 0b11, ..UPPERS });
    }
}

#[test]
fn permit_request_that_arrives_after_its_lease_ended() {
    assert_violated(Scenario { checks_arrival: true, ..FENCING }, Property::FencingOnArrival);
}

#[test]
fn fail_without_each_rule() {
    assert_each_rule_needed(&[
        (
            THREE_TRANSACTIONS,
            Property::RealTimeOrder,
            &[
                WitnessAfterIssue,
                AcknowledgeAfterPublication,
                AwaitTakenStamp,
                VoteAfterPublication,
                AnnounceOnlyPublished,
            ],
        ),
        (FENCING, Property::Fencing, &[WitnessAfterIssue, RenumberRetry]),
        (UPPERS, Property::NoAcknowledgedLoss, &[VoteAfterCommit]),
        (
            UPPERS,
            Property::FinalUpper,
            &[
                StampAboveNodeFloor,
                CloseAheadOnlyOnLeader,
                CapFollowerUpperAtClosed,
                ReleaseOnlyKnownOutcome,
                StartAboveMargin,
            ],
        ),
        (UPPERS, Property::ExactRead, &[CloseBelowEntriesInFlight, AwaitDecisionInRead]),
        (UPPERS, Property::LinearizableUpper, &[AwaitOutcomesInQuery, AwaitPreparesInFlight]),
        (MARGIN, Property::FinalUpper, &[UseAppliedMargin]),
    ]);
}
