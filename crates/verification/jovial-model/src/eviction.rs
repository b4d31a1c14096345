//! Catalog mutations and campaigns, whose tables of outcomes are bounded, here to one entry each.
//!
//! Every request that was issued may arrive any number of times.

use self::Rule::*;
use crate::explore::{Model, Rules, Steps, assert_each_rule_needed, assert_safe};
use crate::property::Property;

const REQUEST_COUNT: usize = 4;

#[derive(Clone, Copy, Debug, PartialEq, strum::VariantArray)]
enum Rule {
    /// An unknown token is refused if its outcome count is below the number of evicted outcomes.
    RefuseEvictedTokens,
    /// A resignation that overtakes its campaign is recorded.
    RecordEarlyResignation,
    RefuseEvictedCampaigns,
}

#[derive(Clone, Copy, Debug)]
struct Scenario;

#[derive(Clone, Copy, Default, Hash, PartialEq, Eq)]
struct State {
    /// For each token, the number of recorded outcomes that its client knew of when it was issued.
    known_counts: [Option<u8>; REQUEST_COUNT],
    is_applied: [bool; REQUEST_COUNT],
    outcome_count: u8,
    retained_token: Option<u8>,
    is_open: [bool; REQUEST_COUNT],
    has_resigned: [bool; REQUEST_COUNT],
    ended_campaign: Option<u8>,
    evicted_campaign: Option<u8>,
}

impl Model for Scenario {
    type State = State;
    type Rule = Rule;

    fn create_initial_state(&self) -> State {
        State::default()
    }

    fn add_steps(&self, rules: Rules<Rule>, state: &State, steps: &mut Steps<'_, State>) {
        for (id, index) in (0..).zip(0..REQUEST_COUNT) {
            for known_count in
                (0..=state.outcome_count).filter(|_| state.known_counts[index].is_none())
            {
                let mut next = *state;
                next.known_counts[index] = Some(known_count);
                steps.push(("IssueMutation", id), next, None);
            }
            let evicted_count = if rules.has(RefuseEvictedTokens) {
                state.outcome_count.saturating_sub(1)
            } else {
                0
            };
            if state.known_counts[index] >= Some(evicted_count) && state.retained_token != Some(id)
            {
                let mut next = State {
                    outcome_count: state.outcome_count + 1,
                    retained_token: Some(id),
                    ..*state
                };
                next.is_applied[index] = true;
                steps.push(
                    ("ApplyMutation", id),
                    next,
                    state.is_applied[index].then_some(Property::AtMostOnce),
                );
            }
            let is_evicted =
                Some(id) <= state.evicted_campaign && rules.has(RefuseEvictedCampaigns);
            if state.ended_campaign != Some(id) && !is_evicted {
                let mut next = *state;
                next.is_open[index] = true;
                steps.push(
                    ("ApplyCampaign", id),
                    next,
                    state.has_resigned[index].then_some(Property::NoLeak),
                );
            }
            let mut next = *state;
            (next.is_open[index], next.has_resigned[index]) = (false, true);
            if (state.is_open[index] || rules.has(RecordEarlyResignation))
                && state.ended_campaign != Some(id)
            {
                next.evicted_campaign =
                    state.evicted_campaign.max(state.ended_campaign.min(Some(id)));
                next.ended_campaign = state.ended_campaign.max(Some(id));
            }
            steps.push(("ApplyResignation", id), next, None);
        }
    }

    /// Every mutation was applied, and a campaign is open after an eviction.
    fn is_goal(&self, state: &State) -> bool {
        !state.is_applied.contains(&false)
            && state.evicted_campaign.is_some()
            && state.is_open.contains(&true)
    }
}

#[test]
fn apply_once_after_eviction() {
    assert_safe(Scenario);
}

#[test]
fn fail_without_each_rule() {
    assert_each_rule_needed(&[
        (Scenario, Property::AtMostOnce, &[RefuseEvictedTokens]),
        (Scenario, Property::NoLeak, &[RecordEarlyResignation, RefuseEvictedCampaigns]),
    ]);
}
