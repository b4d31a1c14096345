//! Witnessed requests and publication by reports, with restarts and a change of generation.
//!
//! A floor must reach every timestamp that any node took for published before its request was
//! issued. The leader counts a replica whose report covers either the gateway's batch, or its own
//! batch of the request's arrival. The model checks the lower of the two floors, which is that of a
//! read.
//!
//! A report is a copy of a replica's state that its recipient may use at any later time or never,
//! which covers delay, loss, duplication and forwarding. The same holds for the notice of a batch.
//! Wherever the protocol reads a clock, the model takes every value.

use self::Rule::*;
use crate::contains_bit;
use crate::explore::{Model, Rules, Steps, assert_each_rule_needed, assert_safe};
use crate::property::Property;

/// The partition leader's node, whose replica is the local one.
const LOCAL_NODE: usize = 0;

#[derive(Clone, Copy, Debug, PartialEq, strum::VariantArray)]
enum Rule {
    /// A request joins a batch whose number the gateway has not announced yet.
    CloseBatchBeforeNotice,
    UseUniqueIncarnation,
    /// Only an origin announces its batch numbers.
    BindOriginToConnection,
    TakeReportAtomically,
    /// The leader's own batch, which also counts the local replica, closes after the arrival.
    JoinLeaderBatchOnArrival,
    /// A read's floor covers the local replica's value at the arrival.
    IncludeLocalValue,
    /// If that replica has an estimate at the arrival, the read takes the whole floor.
    TakeOnlyExactLocalValue,
    /// The remote floor covers the initial value of the generation.
    RaiseFloorToInitialValue,
    ReadFloorFromMajority,
    PublishOnMajority,
    NeverLowerValue,
    KeepValueBelowCeiling,
    /// A restarted replica counts only with its estimate.
    CoverEstimate,
    ReadConfigLinearizably,
    /// The marker covers a value before any report has it.
    RecordBoundBeforeReport,
    /// A marker from before a reboot, or from another machine, is not complete.
    ClearBoundAtReboot,
    /// A marker becomes complete only once its replica has no estimate.
    CompleteOnlyExactBound,
    /// The authority logs the seal before any replica gets it, so a restart does not undo it.
    CommitSealFirst,
    FreezeValueWhenSealed,
    SendNoReportWhenSealed,
    SealMajority,
    /// A generation starts with the final value of the previous one.
    CarryValueOver,
    CountOneGeneration,
}

#[derive(Clone, Copy, Debug)]
struct Scenario {
    /// The replicas of each generation, as bit masks. The second is 0 if there is no change.
    generations: [u8; 2],
    max_batch: u8,
    max_restart_count: u8,
    /// The first ceiling. Only this value needs a higher one.
    max_value: u8,
}

#[derive(Clone, Copy, Default, Hash)]
struct Replica {
    generation: u8,
    is_sealed: bool,
    value: u8,
    estimate: u8,
    heard_batch: u8,
    /// The marker has no bound on the values of earlier processes.
    is_bound_incomplete: bool,
}

/// The reports that a node has selected for one majority.
#[derive(Clone, Copy, Default, Hash)]
struct Tally {
    nodes: u8,
    generation: u8,
    value: u8,
    /// Like `value`, without the local replica's value.
    remote_value: u8,
    /// The lowest of the gateway's batches in the reports that do not cover the leader's own.
    lowest_batch: u8,
}

#[derive(Clone, Copy, Default, Hash)]
struct State {
    replicas: [Replica; 5],
    ceiling: u8,
    restart_count: u8,
    generation: u8,
    sealed_nodes: u8,
    initial_value: u8,
    origin_batch: u8,
    /// The highest batch number in any notice that names the origin's incarnation.
    noticed_batch: u8,
    /// The batch of the request, or 0 before it is issued.
    request_batch: u8,
    /// The highest timestamp that any node took for published before the request was issued.
    revealed: u8,
    /// From the request's arrival at the leader on, the result of `get_local_floor`.
    local_floor: Option<u8>,
    publication: Tally,
    floor: Tally,
}

#[derive(Clone, Copy, Debug)]
#[expect(dead_code, reason = "only a counterexample prints the fields")]
enum Action {
    FollowClock { node: u8, clock: u8 },
    RaiseCeiling,
    RestartReplica { node: u8, is_reboot: bool, bound: u8 },
    Seal(u8),
    StartGeneration(u8),
    SendEarlierBatch,
    RestartOrigin,
    ForgeNotice,
    IssueRequest { batch: u8 },
    HearBatch { node: u8, batch: u8 },
    ReportToPublisher(u8),
    Arrive,
    ReportGatewayBatch(u8),
    ReportLeaderBatch(u8),
    TakeFloor(u8),
}

impl Scenario {
    fn has_majority(&self, nodes: u8, generation: u8) -> bool {
        let members = self.generations[generation as usize];
        (nodes & members).count_ones() > members.count_ones() / 2
    }

    fn add_report_steps(
        &self,
        rules: Rules<Rule>,
        state: &State,
        node: usize,
        steps: &mut Steps<'_, State>,
    ) {
        let replica = state.replicas[node];
        let is_member = contains_bit(self.generations[replica.generation as usize], node);
        if !is_member
            || (replica.is_sealed
                && rules.has(SendNoReportWhenSealed)
                && rules.has(FreezeValueWhenSealed))
        {
            return;
        }
        let can_join = |tally: Tally| {
            !contains_bit(tally.nodes, node)
                && (tally.nodes == 0
                    || tally.generation == replica.generation
                    || !rules.has(CountOneGeneration))
        };
        if state.request_batch == 0 && can_join(state.publication) {
            let (mut next, tally) = (*state, state.publication);
            let value =
                if tally.nodes == 0 { replica.value } else { tally.value.min(replica.value) };
            next.publication = Tally {
                nodes: tally.nodes | 1 << node,
                generation: replica.generation,
                value,
                ..tally
            };
            if self.has_majority(next.publication.nodes, replica.generation)
                || !rules.has(PublishOnMajority)
            {
                (next.revealed, next.publication) = (state.revealed.max(value), Tally::default());
            }
            // A tally at or below `revealed` can reveal nothing.
            if value > state.revealed {
                steps.push(Action::ReportToPublisher(node as u8), next, None);
            }
        }
        // The variant without `FreezeValueWhenSealed` publishes, but witnesses nothing.
        let is_witnessed = self.has_majority(state.floor.nodes, state.floor.generation);
        if is_witnessed
            || !can_join(state.floor)
            || (replica.is_sealed && rules.has(SendNoReportWhenSealed))
        {
            return;
        }
        let mut add_report = |action, value: u8, batch: u8| {
            let (mut next, tally) = (*state, state.floor);
            let is_estimate = replica.estimate > value && rules.has(CoverEstimate);
            let estimate = replica.estimate * u8::from(is_estimate);
            let initial_value = state.initial_value
                * u8::from(replica.generation == 1 && rules.has(RaiseFloorToInitialValue));
            let remote_value =
                estimate.max(initial_value).max(value * u8::from(node != LOCAL_NODE));
            next.floor = Tally {
                nodes: tally.nodes | 1 << node,
                generation: replica.generation,
                value: tally.value.max(remote_value).max(value),
                remote_value: tally.remote_value.max(remote_value),
                lowest_batch: if tally.nodes == 0 { batch } else { tally.lowest_batch.min(batch) },
            };
            steps.push(action, next, None);
        };
        // A report that is not atomic pairs the batch with the value of the earliest report.
        let value = if rules.has(TakeReportAtomically) { replica.value } else { 0 };
        if replica.heard_batch > 0 {
            add_report(Action::ReportGatewayBatch(node as u8), value, replica.heard_batch);
        }
        if state.local_floor.is_some() || !rules.has(JoinLeaderBatchOnArrival) {
            add_report(Action::ReportLeaderBatch(node as u8), value, self.max_batch);
        }
    }

    fn add_leader_steps(&self, rules: Rules<Rule>, state: &State, steps: &mut Steps<'_, State>) {
        let Some(local_floor) = state.local_floor else {
            let local = state.replicas[LOCAL_NODE];
            let has_estimate = local.estimate > local.value && rules.has(TakeOnlyExactLocalValue);
            let local_floor = if local.is_sealed || has_estimate { u8::MAX } else { local.value };
            let local_floor = local_floor * u8::from(rules.has(IncludeLocalValue));
            return steps.add(Action::Arrive, |next| next.local_floor = Some(local_floor));
        };
        let floor = state.floor;
        let has_quorum = self.has_majority(floor.nodes, floor.generation)
            || (floor.nodes != 0 && !rules.has(ReadFloorFromMajority));
        if has_quorum && floor.lowest_batch >= state.request_batch {
            // This is `get_lowest_floor`, which a read takes. A stamp is above `floor.value`.
            let lowest_floor = floor.remote_value.max(local_floor).min(floor.value);
            let violation = (lowest_floor < state.revealed).then_some(Property::RealTimeOrder);
            steps.push(Action::TakeFloor(lowest_floor), *state, violation);
        }
    }

    fn add_restart_step(
        &self,
        rules: Rules<Rule>,
        state: &State,
        node: usize,
        steps: &mut Steps<'_, State>,
    ) {
        let config =
            if rules.has(ReadConfigLinearizably) { *state } else { self.create_initial_state() };
        let replica = state.replicas[node];
        let is_complete = !replica.is_bound_incomplete
            || replica.estimate <= replica.value
            || !rules.has(CompleteOnlyExactBound);
        // A complete marker is at or above the estimate that it gave, and any margin is safe.
        let min_bound = match rules.has(RecordBoundBeforeReport) {
            true if replica.is_bound_incomplete => replica.value,
            true => replica.value.max(replica.estimate),
            false => 0,
        };
        let crashes = (min_bound..=self.max_value).map(|bound| (false, bound, is_complete));
        for (is_reboot, bound, is_complete) in
            crashes.chain([(true, 0, !rules.has(ClearBoundAtReboot))])
        {
            steps.add(Action::RestartReplica { node: node as u8, is_reboot, bound }, |next| {
                next.restart_count += 1;
                next.replicas[node] = Replica {
                    generation: config.generation,
                    is_sealed: config.generation == 0
                        && config.sealed_nodes != 0
                        && rules.has(CommitSealFirst),
                    value: config.initial_value * config.generation,
                    estimate: (config.ceiling - 1).min(if is_complete { bound } else { u8::MAX }),
                    heard_batch: 0,
                    is_bound_incomplete: !is_complete,
                };
                if node == LOCAL_NODE {
                    (next.local_floor, next.floor) = (None, Tally::default());
                }
            });
        }
    }

    fn add_generation_steps(
        &self,
        rules: Rules<Rule>,
        state: &State,
        node: usize,
        steps: &mut Steps<'_, State>,
    ) {
        let replica = state.replicas[node];
        if self.generations[1] != 0
            && state.generation == 0
            && contains_bit(self.generations[0] & !state.sealed_nodes, node)
        {
            let mut next = *state;
            next.replicas[node].is_sealed = true;
            next.sealed_nodes |= 1 << node;
            let final_value =
                replica.value.max(replica.estimate) * u8::from(rules.has(CarryValueOver));
            next.initial_value = state.initial_value.max(final_value);
            next.generation =
                u8::from(self.has_majority(next.sealed_nodes, 0) || !rules.has(SealMajority));
            steps.push(Action::Seal(node as u8), next, None);
        }
        if replica.generation < state.generation && contains_bit(self.generations[1], node) {
            let mut next = *state;
            next.replicas[node] = Replica {
                generation: 1,
                value: state.initial_value,
                heard_batch: replica.heard_batch,
                ..Replica::default()
            };
            steps.push(Action::StartGeneration(node as u8), next, None);
        }
    }

    fn add_origin_steps(&self, rules: Rules<Rule>, state: &State, steps: &mut Steps<'_, State>) {
        let send_batch = |batch: u8| State {
            origin_batch: batch,
            noticed_batch: state.noticed_batch.max(batch),
            ..*state
        };
        if state.origin_batch + 1 < self.max_batch {
            steps.push(Action::SendEarlierBatch, send_batch(state.origin_batch + 1), None);
        }
        if state.origin_batch > 0 {
            let mut next = State { origin_batch: 0, ..*state };
            if rules.has(UseUniqueIncarnation) {
                (next.noticed_batch, next.floor) = (0, Tally::default());
                next.replicas.iter_mut().for_each(|replica| replica.heard_batch = 0);
            }
            steps.push(Action::RestartOrigin, next, None);
        }
        if !rules.has(BindOriginToConnection) {
            steps.push(
                Action::ForgeNotice,
                State { noticed_batch: self.max_batch, ..*state },
                None,
            );
        }
        let batch = if rules.has(CloseBatchBeforeNotice) {
            state.origin_batch + 1
        } else {
            state.origin_batch.max(1)
        };
        let next =
            State { request_batch: batch, publication: Tally::default(), ..send_batch(batch) };
        steps.push(Action::IssueRequest { batch }, next, None);
    }
}

impl Model for Scenario {
    type State = State;
    type Rule = Rule;

    fn create_initial_state(&self) -> State {
        State { ceiling: self.max_value, ..State::default() }
    }

    fn add_steps(&self, rules: Rules<Rule>, state: &State, steps: &mut Steps<'_, State>) {
        if state.request_batch == 0 {
            self.add_origin_steps(rules, state, steps);
        } else {
            self.add_leader_steps(rules, state, steps);
        }
        if state.ceiling <= self.max_value {
            steps.push(Action::RaiseCeiling, State { ceiling: state.ceiling + 1, ..*state }, None);
        }
        for node in
            (0..5).filter(|node| contains_bit(self.generations[0] | self.generations[1], *node))
        {
            let replica = state.replicas[node];
            self.add_generation_steps(rules, state, node, steps);
            if state.restart_count < self.max_restart_count {
                self.add_restart_step(rules, state, node, steps);
            }
            if !contains_bit(self.generations[replica.generation as usize], node) {
                continue;
            }
            for clock in (0..=self.max_value)
                .filter(|_| !replica.is_sealed || !rules.has(FreezeValueWhenSealed))
            {
                if (clock > replica.value || !rules.has(NeverLowerValue))
                    && (clock < state.ceiling || !rules.has(KeepValueBelowCeiling))
                {
                    let mut next = *state;
                    next.replicas[node].value = clock;
                    steps.push(Action::FollowClock { node: node as u8, clock }, next, None);
                }
            }
            // The local replica's reports cover only the leader's own batches.
            for batch in
                (replica.heard_batch + 1..=state.noticed_batch).filter(|_| node != LOCAL_NODE)
            {
                let mut next = *state;
                next.replicas[node].heard_batch = batch;
                steps.push(Action::HearBatch { node: node as u8, batch }, next, None);
            }
            self.add_report_steps(rules, state, node, steps);
        }
    }

    /// The last generation has witnessed a request that followed the highest value and all
    /// restarts.
    fn is_goal(&self, state: &State) -> bool {
        let (floor, last_generation) = (state.floor, u8::from(self.generations[1] != 0));
        state.local_floor.is_some()
            && floor.generation == last_generation
            && self.has_majority(floor.nodes, last_generation)
            && floor.lowest_batch >= state.request_batch
            && (state.revealed, state.restart_count) == (self.max_value, self.max_restart_count)
    }
}

const THREE_REPLICAS: Scenario =
    Scenario { generations: [0b111, 0], max_batch: 2, max_restart_count: 1, max_value: 1 };
const LOCAL_REPLICA_STAYS: Scenario =
    Scenario { generations: [0b0111, 0b1101], max_batch: 1, ..THREE_REPLICAS };
const LOCAL_REPLICA_JOINS: Scenario =
    Scenario { generations: [0b1110, 0b0111], ..LOCAL_REPLICA_STAYS };
const LOCAL_REPLICA_LEAVES: Scenario =
    Scenario { generations: [0b0111, 0b1110], ..LOCAL_REPLICA_STAYS };
const LOCAL_REPLICA_REMAINS_ALONE: Scenario =
    Scenario { generations: [0b111, 0b001], ..LOCAL_REPLICA_STAYS };
const FIVE_REPLICAS: Scenario = Scenario { generations: [0b11111, 0], ..LOCAL_REPLICA_STAYS };
const GENERATION_CHANGES: [Scenario; 4] =
    [LOCAL_REPLICA_STAYS, LOCAL_REPLICA_JOINS, LOCAL_REPLICA_LEAVES, LOCAL_REPLICA_REMAINS_ALONE];

#[test]
fn reach_published_values() {
    assert_safe(Scenario { max_restart_count: 2, ..THREE_REPLICAS });
    assert_safe(FIVE_REPLICAS);
}

#[test]
fn reach_published_values_across_generations() {
    GENERATION_CHANGES.into_iter().for_each(assert_safe);
}

#[test]
#[ignore = "takes minutes"]
fn reach_published_values_at_larger_bounds() {
    assert_safe(Scenario { max_restart_count: 2, max_value: 2, ..THREE_REPLICAS });
    for scenario in GENERATION_CHANGES.into_iter().chain([FIVE_REPLICAS]) {
        assert_safe(Scenario { max_value: 2, ..scenario });
    }
}

#[test]
fn fail_without_each_rule() {
    let property = Property::RealTimeOrder;
    assert_each_rule_needed(&[
        (
            THREE_REPLICAS,
            property,
            &[
                CloseBatchBeforeNotice,
                UseUniqueIncarnation,
                BindOriginToConnection,
                TakeReportAtomically,
                JoinLeaderBatchOnArrival,
                IncludeLocalValue,
                TakeOnlyExactLocalValue,
                ReadFloorFromMajority,
                PublishOnMajority,
                NeverLowerValue,
                KeepValueBelowCeiling,
                CoverEstimate,
                ReadConfigLinearizably,
                RecordBoundBeforeReport,
                ClearBoundAtReboot,
            ],
        ),
        (Scenario { max_restart_count: 2, ..THREE_REPLICAS }, property, &[CompleteOnlyExactBound]),
        (
            LOCAL_REPLICA_LEAVES,
            property,
            &[
                CommitSealFirst,
                FreezeValueWhenSealed,
                SendNoReportWhenSealed,
                SealMajority,
                CarryValueOver,
                CountOneGeneration,
            ],
        ),
        (LOCAL_REPLICA_REMAINS_ALONE, property, &[RaiseFloorToInitialValue]),
    ]);
}
