//! A leader that gets the floor of a forwarded request from its hub.
//!
//! A replica witnesses the request by hearing its gateway's batch, which another hub relays, or a batch
//! of the leader's hub. Restarts and generations are left to the `timeline` model.

use self::Rule::*;
use crate::explore::{Model, Rules, Steps, assert_each_rule_needed, assert_safe};
use crate::property::Property;

const REPLICA_COUNT: usize = 3;
const MAJORITY: usize = 2;
const MAX_HUB_BATCH: u8 = 2;

#[derive(Clone, Copy, Debug, PartialEq, strum::VariantArray)]
enum Rule {
    /// Without it, a hub takes the report of the relaying hub for that of a majority.
    CountMajorityAtHub,
    /// A member's wait joins a batch that the hub has not announced yet.
    JoinLaterHubBatch,
    /// Without it, the leader keeps the floor of an earlier summary.
    SendFloorWithWitness,
}

#[derive(Clone, Copy, Debug)]
struct Scenario;

/// A replica's state, and also its report.
#[derive(Clone, Copy, Default, Hash, PartialEq, Eq)]
struct Replica {
    has_value: bool,
    has_gateway_batch: bool,
    hub_batch: u8,
}

#[derive(Clone, Copy, Default, Hash, PartialEq, Eq)]
struct State {
    replicas: [Replica; REPLICA_COUNT],
    /// The hub's latest report from each.
    reports: [Replica; REPLICA_COUNT],
    /// Whether the value was published when the request was issued.
    was_published: Option<bool>,
    /// The latest batch that the hub has announced.
    hub_batch: u8,
    /// The hub's batch that the leader's wait has joined.
    ticket: Option<u8>,
    /// Whether the leader's floor has the value.
    has_floor: bool,
    is_witnessed: bool,
}

impl Model for Scenario {
    type State = State;
    type Rule = Rule;

    fn create_initial_state(&self) -> State {
        State::default()
    }

    fn add_steps(&self, rules: Rules<Rule>, state: &State, steps: &mut Steps<'_, State>) {
        let is_issued = state.was_published.is_some();
        for index in 0..REPLICA_COUNT {
            steps.add(("Accept", index), |it| it.replicas[index].has_value = true);
            steps
                .add(("HearGateway", index), |it| it.replicas[index].has_gateway_batch = is_issued);
            steps.add(("HearHub", index), |it| it.replicas[index].hub_batch = it.hub_batch);
            steps.add(("Report", index), |it| it.reports[index] = it.replicas[index]);
        }
        steps.add("HubAnnounces", |it| it.hub_batch = MAX_HUB_BATCH.min(it.hub_batch + 1));
        if !is_issued {
            let value_count = state.replicas.iter().filter(|it| it.has_value).count();
            steps.add("Issue", |it| it.was_published = Some(value_count >= MAJORITY));
        } else if state.ticket.is_none() {
            let ticket = state.hub_batch + u8::from(rules.has(JoinLaterHubBatch));
            steps.add("LeaderAsks", |it| it.ticket = Some(ticket));
        }
        let hub_floor = state.reports.iter().any(|report| report.has_value);
        steps.add("EarlierSummary", |it| it.has_floor |= hub_floor);
        let Some(ticket) = state.ticket else { return };
        let is_witness = |it: &&Replica| it.has_gateway_batch || it.hub_batch >= ticket;
        let required_count = if rules.has(CountMajorityAtHub) { MAJORITY } else { 1 };
        if state.reports.iter().filter(is_witness).count() >= required_count {
            steps.add("Summary", |it| {
                it.is_witnessed = true;
                it.has_floor |= hub_floor && rules.has(SendFloorWithWitness);
            });
        }
    }

    fn find_violation(&self, state: &State) -> Option<Property> {
        (state.is_witnessed && state.was_published == Some(true) && !state.has_floor)
            .then_some(Property::RealTimeOrder)
    }

    /// The relayed batch alone has given the floor.
    fn is_goal(&self, state: &State) -> bool {
        state.is_witnessed && state.was_published == Some(true) && state.hub_batch == 0
    }
}

#[test]
fn read_floor_through_hub() {
    assert_safe(Scenario);
}

#[test]
fn fail_without_each_rule() {
    assert_each_rule_needed(&[(
        Scenario,
        Property::RealTimeOrder,
        &[CountMajorityAtHub, JoinLaterHubBatch, SendFloorWithWitness],
    )]);
}
