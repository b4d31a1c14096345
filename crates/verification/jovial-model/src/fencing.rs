//! A leader's lease ends while its mutations are in flight to two partitions.
//!
//! Properties: a mutation that is sent after the end is refused, even by a partition that the
//! successor never touches; every accepted one is stamped below the successor's; and none takes a
//! hold after its partition has applied the release. Each node's clock may read anything.

use self::Rule::*;
use crate::explore::{Model, Rules, Steps, assert_each_rule_needed, assert_safe};
use crate::property::Property;

const CLOCK_READINGS: [u8; 3] = [0, 2, 4];
const LEASE_DURATION: u8 = 2;

#[derive(Clone, Copy, Debug, PartialEq, strum::VariantArray)]
enum Rule {
    /// A stamp is above a floor whose read began after the mutation was sent.
    ReadFloor,
    /// A partition refuses a stamp that is not below the lease token's expiry.
    CheckExpiry,
    /// The authority logs that a lease is never renewed before it publishes the expiry.
    StopRenewing,
    /// A renewal under a slow clock does not lower the expiry.
    KeepHighestExpiry,
    PublishExpiry,
    /// Applying a release raises the closed timestamp to the expiry.
    CloseExpiryOnRelease,
}

#[derive(Clone, Copy, Debug, Default, Hash, PartialEq, Eq, PartialOrd)]
enum LeaseState {
    #[default]
    Active,
    Ending,
    Ended,
}

#[derive(Clone, Copy, Debug, Default, Hash, PartialEq, Eq)]
enum Mutation {
    #[default]
    Unsent,
    InFlight {
        floor: u8,
        expiry: u8,
        is_sent_after_end: bool,
    },
    Accepted(u8),
    Refused,
}

#[derive(Clone, Copy, Debug, Default, Hash, PartialEq, Eq)]
struct Partition {
    closed: u8,
    is_lease_released: bool,
    /// The old leader's mutation.
    mutation: Mutation,
}

#[derive(Clone, Debug, Default, Hash, PartialEq, Eq)]
struct Fencing {
    state: LeaseState,
    expiry: u8,
    /// The highest expiry in a lease token that the old leader has.
    token_expiry: u8,
    published: u8,
    partitions: [Partition; 2],
    /// The stamp of the successor's write to partition 0.
    successor_stamp: Option<u8>,
    violation: Option<Property>,
}

impl Fencing {
    fn take_stamp(&mut self, partition: usize, floor: u8, clock: u8) -> u8 {
        let closed = &mut self.partitions[partition].closed;
        *closed = clock.max(floor + 1).max(*closed + 1);
        *closed
    }

    fn apply_mutation(&mut self, index: usize, clock: u8, rules: Rules<Rule>) {
        let Mutation::InFlight { floor, expiry, is_sent_after_end } =
            self.partitions[index].mutation
        else {
            return;
        };
        let stamp = self.take_stamp(index, floor * u8::from(rules.has(ReadFloor)), clock);
        let partition = &mut self.partitions[index];
        if stamp >= expiry && rules.has(CheckExpiry) {
            partition.mutation = Mutation::Refused;
            return;
        }
        partition.mutation = Mutation::Accepted(stamp);
        if is_sent_after_end {
            self.violation = Some(Property::Fencing);
        } else if partition.is_lease_released {
            self.violation = Some(Property::NoLeak);
        }
    }

    fn add_authority_steps(&self, rules: Rules<Rule>, steps: &mut Steps<'_, Self>) {
        if self.state == LeaseState::Active || !rules.has(StopRenewing) {
            for clock in CLOCK_READINGS {
                steps.add(("renew", clock), |next| {
                    let lowest = self.expiry * u8::from(rules.has(KeepHighestExpiry));
                    next.expiry = lowest.max(clock + LEASE_DURATION);
                    next.token_expiry = self.token_expiry.max(next.expiry);
                });
            }
        }
        steps.add(("publish expiry", 0), |next| next.published = self.published.max(self.expiry));
        if self.state == LeaseState::Active {
            steps.add(("stop renewing", 0), |next| next.state = LeaseState::Ending);
        } else if self.published >= self.expiry || !rules.has(PublishExpiry) {
            steps.add(("end lease", 0), |next| next.state = LeaseState::Ended);
        }
    }
}

#[derive(Clone, Copy, Debug)]
struct Scenario;

impl Model for Scenario {
    type State = Fencing;
    type Rule = Rule;

    fn create_initial_state(&self) -> Fencing {
        Fencing::default()
    }

    fn add_steps(&self, rules: Rules<Rule>, state: &Fencing, steps: &mut Steps<'_, Fencing>) {
        state.add_authority_steps(rules, steps);
        let is_ended = state.state == LeaseState::Ended;
        for (index, partition) in state.partitions.into_iter().enumerate() {
            steps.add(("publish", index), |next| {
                next.published = state.published.max(partition.closed)
            });
            if partition.mutation == Mutation::Unsent {
                steps.add(("send and read floor", index), |next| {
                    next.partitions[index].mutation = Mutation::InFlight {
                        floor: state.published,
                        expiry: state.token_expiry,
                        is_sent_after_end: is_ended,
                    };
                });
            }
            for clock in CLOCK_READINGS {
                steps.add(("apply", index), |next| next.apply_mutation(index, clock, rules));
            }
            if is_ended {
                steps.add(("release", index), |next| {
                    let expiry = state.expiry * u8::from(rules.has(CloseExpiryOnRelease));
                    next.partitions[index].closed = partition.closed.max(expiry);
                    next.partitions[index].is_lease_released = true;
                });
            }
        }
        if is_ended && state.successor_stamp.is_none() {
            steps.add(("successor writes", 0), |next| {
                next.successor_stamp = Some(next.take_stamp(0, state.published, 0));
            });
        }
    }

    fn find_violation(&self, state: &Fencing) -> Option<Property> {
        let is_overlapping = state.partitions.iter().any(|partition| {
            matches!((partition.mutation, state.successor_stamp),
                (Mutation::Accepted(stamp), Some(successor)) if stamp >= successor)
        });
        state.violation.or(is_overlapping.then_some(Property::DisjointEpochs))
    }

    fn is_goal(&self, state: &Fencing) -> bool {
        let mutations = state.partitions.map(|partition| partition.mutation);
        state.successor_stamp.is_some()
            && matches!(mutations, [Mutation::Accepted(_), Mutation::Refused])
    }
}

#[test]
fn fence_ended_lease() {
    assert_safe(Scenario);
}

#[test]
fn fail_without_each_rule() {
    assert_each_rule_needed(&[
        (
            Scenario,
            Property::Fencing,
            &[ReadFloor, CheckExpiry, StopRenewing, KeepHighestExpiry, PublishExpiry],
        ),
        (Scenario, Property::DisjointEpochs, &[CheckExpiry, PublishExpiry]),
        (Scenario, Property::NoLeak, &[CloseExpiryOnRelease]),
    ]);
}
