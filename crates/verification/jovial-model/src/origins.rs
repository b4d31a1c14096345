//! The batch that a gateway gives a request, across a restart and a second hop.
//!
//! One report stands for the reports of a majority. The origins are the gateway, the gateway after
//! a restart, and the node of the second hop.

use self::Rule::*;
use crate::explore::{Model, Rules, Steps, assert_each_rule_needed, assert_safe};
use crate::property::Property;

const MAX_BATCH: u8 = 3;
const MAX_TIMESTAMP: u8 = 3;
const SECOND_HOP: usize = 2;

#[derive(Clone, Copy, Debug, PartialEq, strum::VariantArray)]
enum Rule {
    /// Without it, the leader takes the origin from the connection of the last hop.
    CarryOriginWithBatch,
    /// A request joins a batch that the gateway has not announced yet.
    NumberOnArrival,
    UseUniqueIncarnation,
}

#[derive(Clone, Copy, Debug)]
struct Scenario;

#[derive(Clone, Copy, Default, Hash, PartialEq, Eq)]
struct Report {
    published: u8,
    batches: [u8; 3],
}

#[derive(Clone, Copy, Default, Hash, PartialEq, Eq)]
struct State {
    timeline: Report,
    leader_report: Report,
    has_restarted: bool,
    /// The latest batch that the gateway has announced.
    batch: u8,
    published_at_issue: Option<u8>,
    /// The origin and the batch of a send, which may reach the leader at any later time.
    send: Option<(u8, u8)>,
}

impl Model for Scenario {
    type State = State;
    type Rule = Rule;

    fn create_initial_state(&self) -> State {
        State::default()
    }

    fn add_steps(&self, rules: Rules<Rule>, state: &State, steps: &mut Steps<'_, State>) {
        let mut add_step = |action, is_enabled: bool, change: &dyn Fn(&mut State)| {
            let mut next = *state;
            change(&mut next);
            let is_early = next.send.is_some_and(|(origin, batch)| {
                let origin =
                    if rules.has(CarryOriginWithBatch) { origin as usize } else { SECOND_HOP };
                let Report { published, batches } = next.leader_report;
                batches[origin] >= batch && Some(published) < next.published_at_issue
            });
            if is_enabled {
                steps.push(action, next, is_early.then_some(Property::RealTimeOrder));
            }
        };
        let (timeline, origin) =
            (state.timeline, u8::from(state.has_restarted && rules.has(UseUniqueIncarnation)));
        add_step("Publish", timeline.published < MAX_TIMESTAMP, &|it| it.timeline.published += 1);
        add_step("Issue", state.published_at_issue.is_none(), &|it| {
            it.published_at_issue = Some(timeline.published)
        });
        let batch = state.batch + u8::from(rules.has(NumberOnArrival));
        add_step("GatewayForwards", state.published_at_issue.is_some() && batch > 0, &|it| {
            it.send = Some((origin, batch))
        });
        add_step("GatewayAnnounces", state.batch < MAX_BATCH, &|it| {
            it.batch += 1;
            it.timeline.batches[origin as usize] = timeline.batches[origin as usize].max(it.batch);
        });
        add_step("GatewayRestarts", !state.has_restarted, &|it| {
            (it.has_restarted, it.batch) = (true, 0)
        });
        add_step("HopAnnounces", timeline.batches[SECOND_HOP] < MAX_BATCH, &|it| {
            it.timeline.batches[SECOND_HOP] += 1
        });
        add_step("LeaderGetsReport", true, &|it| it.leader_report = timeline);
    }

    /// A restarted gateway's send has a floor above the time of its issue, and below the present.
    fn is_goal(
        &self,
        State { send, leader_report: report, published_at_issue, timeline, .. }: &State,
    ) -> bool {
        let is_covered =
            send.is_some_and(|(origin, batch)| origin == 1 && report.batches[1] >= batch);
        is_covered
            && *published_at_issue < Some(report.published)
            && report.published < timeline.published
    }
}

#[test]
fn read_floor_after_issue() {
    assert_safe(Scenario);
}

#[test]
fn fail_without_each_rule() {
    assert_each_rule_needed(&[(
        Scenario,
        Property::RealTimeOrder,
        &[CarryOriginWithBatch, NumberOnArrival, UseUniqueIncarnation],
    )]);
}
