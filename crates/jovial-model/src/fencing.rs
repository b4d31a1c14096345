//! A leader's lease ends while its mutations are in flight to two partitions.
//!
//! Properties: a mutation that is sent after the end is refused, even by a partition that the
//! successor never touches; every accepted one is stamped below the successor's; and none takes a
//! hold after its partition has applied the release. Each node's clock may read anything.

use crate::explore::{Protocol, Rules, Steps, assert_each_rule_needed, assert_safe};

const CLOCK_READINGS: [u8; 3] = [0, 2, 4];
const LEASE_DURATION: u8 = 2;

#[derive(Clone, Copy, Debug, PartialEq, strum::VariantArray)]
enum Rule {
    /// A stamp is above a floor whose read began after the mutation arrived.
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
    certified_expiry: u8,
    published: u8,
    partitions: [Partition; 2],
    /// The stamp of the successor's write to partition 0.
    successor_stamp: Option<u8>,
    violation: Option<&'static str>,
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
        let stamp = self.take_stamp(index, floor * u8::from(rules.has(Rule::ReadFloor)), clock);
        let partition = &mut self.partitions[index];
        if stamp >= expiry && rules.has(Rule::CheckExpiry) {
            partition.mutation = Mutation::Refused;
            return;
        }
        partition.mutation = Mutation::Accepted(stamp);
        if is_sent_after_end {
            self.violation = Some("a fenced owner's mutation is accepted");
        } else if partition.is_lease_released {
            self.violation = Some("a hold is taken after the release");
        }
    }

    fn add_authority_steps(&self, rules: Rules<Rule>, steps: &mut Steps<'_, Self>) {
        if self.state == LeaseState::Active || !rules.has(Rule::StopRenewing) {
            for clock in CLOCK_READINGS {
                steps.add("renew", clock.into(), |next| {
                    let lowest = self.expiry * u8::from(rules.has(Rule::KeepHighestExpiry));
                    next.expiry = lowest.max(clock + LEASE_DURATION);
                    next.certified_expiry = self.certified_expiry.max(next.expiry);
                });
            }
        }
        steps.add("publish expiry", 0, |next| next.published = self.published.max(self.expiry));
        if self.state == LeaseState::Active {
            steps.add("stop renewing", 0, |next| next.state = LeaseState::Ending);
        } else if self.published >= self.expiry || !rules.has(Rule::PublishExpiry) {
            steps.add("end lease", 0, |next| next.state = LeaseState::Ended);
        }
    }
}

impl Protocol for Fencing {
    type Rule = Rule;

    fn add_steps(&self, rules: Rules<Rule>, steps: &mut Steps<'_, Self>) {
        self.add_authority_steps(rules, steps);
        let is_ended = self.state == LeaseState::Ended;
        for (index, partition) in self.partitions.into_iter().enumerate() {
            steps.add("publish", index, |next| {
                next.published = self.published.max(partition.closed)
            });
            if partition.mutation == Mutation::Unsent {
                steps.add("send and read floor", index, |next| {
                    next.partitions[index].mutation = Mutation::InFlight {
                        floor: self.published,
                        expiry: self.certified_expiry,
                        is_sent_after_end: is_ended,
                    };
                });
            }
            for clock in CLOCK_READINGS {
                steps.add("apply", index, |next| next.apply_mutation(index, clock, rules));
            }
            if is_ended {
                steps.add("release", index, |next| {
                    let expiry = self.expiry * u8::from(rules.has(Rule::CloseExpiryOnRelease));
                    next.partitions[index].closed = partition.closed.max(expiry);
                    next.partitions[index].is_lease_released = true;
                });
            }
        }
        if is_ended && self.successor_stamp.is_none() {
            steps.add("successor writes", 0, |next| {
                next.successor_stamp = Some(next.take_stamp(0, self.published, 0));
            });
        }
    }

    fn find_violation(&self) -> Option<&'static str> {
        let is_overlapping = self.partitions.iter().any(|partition| {
            matches!((partition.mutation, self.successor_stamp),
                (Mutation::Accepted(stamp), Some(successor)) if stamp >= successor)
        });
        self.violation.or(is_overlapping.then_some("two epochs overlap"))
    }

    fn is_goal_reached(&self) -> bool {
        let mutations = self.partitions.map(|partition| partition.mutation);
        self.successor_stamp.is_some()
            && matches!(mutations, [Mutation::Accepted(_), Mutation::Refused])
    }
}

#[test]
fn fence_ended_lease() {
    assert_safe(&[Fencing::default()]);
}

#[test]
fn fail_without_each_rule() {
    assert_each_rule_needed(&[Fencing::default()]);
}
