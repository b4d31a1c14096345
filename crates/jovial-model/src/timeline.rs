//! The timeline's replicas, with the ceiling, restarts and a change of generation.
//!
//! Property: a floor read that begins after a value was published returns at least that value.
//! Generation 0 runs on nodes 0 to 2, and generation 1 on nodes 1 to 3. Any node may restart at any
//! time, any number of times.

use crate::explore::{Protocol, Rules, Steps, assert_each_rule_needed, assert_safe};

const MAX_NODES: usize = 4;

#[derive(Clone, Copy, Debug, PartialEq, strum::VariantArray)]
enum Rule {
    PublishToMajority,
    ReadFromMajority,
    /// A replica accepts only values below a committed ceiling.
    AcceptBelowCeiling,
    /// A restarted replica answers with the ceiling.
    EstimateAfterRestart,
    ReadConfigLinearizably,
    /// The authority logs the seal before any replica gets it, so a restart does not undo it.
    CommitSealFirst,
    RefuseWhenSealed,
    SealMajority,
    /// A generation starts with the final value of the previous one.
    CarryValueOver,
    /// A replica answers requests of its own generation only.
    MatchGeneration,
}

#[derive(Clone, Copy, Debug, Hash, PartialEq, Eq)]
struct Config {
    generation: u8,
    is_sealing: bool,
    initial: u8,
    ceiling: u8,
}

const FIRST_CONFIG: Config = Config { generation: 0, is_sealing: false, initial: 0, ceiling: 2 };

#[derive(Clone, Copy, Debug, Hash, PartialEq, Eq)]
struct Replica {
    generation: u8,
    is_sealed: bool,
    value: u8,
    estimate: u8,
    ceiling: u8,
}

impl Replica {
    fn new(config: Config, estimate: u8) -> Self {
        let Config { generation, is_sealing: is_sealed, initial: value, ceiling } = config;
        Self { generation, is_sealed, value, estimate, ceiling }
    }
}

/// A publish, a floor read or a seal.
#[derive(Clone, Copy, Debug, Default, Hash, PartialEq, Eq)]
struct Exchange {
    generation: u8,
    /// The value to publish, or the highest answer.
    value: u8,
    /// A bit for each node that has answered.
    answered: u8,
}

impl Exchange {
    fn has_quorum(&self, needs_majority: bool) -> bool {
        self.answered.count_ones() > u32::from(needs_majority)
    }

    fn add_answer(&mut self, node: usize, replica: Replica) {
        self.value = self.value.max(replica.value).max(replica.estimate);
        self.answered |= 1 << node;
    }
}

#[derive(Clone, Debug, Hash, PartialEq, Eq)]
struct Timeline {
    /// Only a value of 2 is above the first ceiling.
    max_value: u8,
    last_generation: u8,
    config: Config,
    replicas: [Replica; MAX_NODES],
    publish: Exchange,
    seal: Exchange,
    published: u8,
    /// The read, and what was published when it began.
    read: Option<(Exchange, u8)>,
    is_read_complete: bool,
}

impl Timeline {
    fn new(max_value: u8, last_generation: u8) -> Self {
        Self {
            max_value,
            last_generation,
            config: FIRST_CONFIG,
            replicas: [Replica::new(FIRST_CONFIG, 0); MAX_NODES],
            publish: Exchange::default(),
            seal: Exchange::default(),
            published: 0,
            read: None,
            is_read_complete: false,
        }
    }

    fn add_authority_steps(&self, rules: Rules<Rule>, steps: &mut Steps<'_, Self>) {
        steps.add("raise ceiling", 0, |next| next.config.ceiling = self.max_value + 1);
        if self.config.generation == self.last_generation {
            return;
        }
        steps.add("commit seal", 0, |next| next.config.is_sealing = true);
        if self.seal.has_quorum(rules.has(Rule::SealMajority)) {
            steps.add("start generation", 1, |next| {
                let initial = if rules.has(Rule::CarryValueOver) { self.seal.value } else { 0 };
                next.config = Config { generation: 1, is_sealing: false, initial, ..self.config };
                next.seal = Exchange::default();
            });
        }
    }

    fn add_client_steps(&self, rules: Rules<Rule>, steps: &mut Steps<'_, Self>) {
        if self.read.is_some_and(|(read, _)| read.has_quorum(rules.has(Rule::ReadFromMajority))) {
            steps.add("complete read", 0, |next| next.is_read_complete = true);
        }
        // Only what is published before the read begins matters.
        if self.read.is_some() {
            return;
        }
        if self.publish.has_quorum(rules.has(Rule::PublishToMajority)) {
            steps.add("complete publish", 0, |next| {
                next.published = self.published.max(self.publish.value);
                next.publish = Exchange::default();
            });
        }
        for generation in 0..=self.config.generation {
            let exchange = Exchange { generation, ..Exchange::default() };
            steps.add("begin read", generation.into(), |next| {
                (next.read, next.publish) = (Some((exchange, self.published)), Exchange::default());
            });
            for value in self.published + 1..=self.max_value {
                steps.add("begin publish", value.into(), |next| {
                    next.publish = Exchange { value, ..exchange };
                });
            }
        }
    }

    fn add_replica_steps(&self, node: usize, rules: Rules<Rule>, steps: &mut Steps<'_, Self>) {
        let (replica, config) = (self.replicas[node], self.config);
        steps.add("restart", node, |next| {
            let config =
                if rules.has(Rule::ReadConfigLinearizably) { config } else { FIRST_CONFIG };
            let estimate = (config.ceiling - 1) * u8::from(rules.has(Rule::EstimateAfterRestart));
            next.replicas[node] = Replica::new(config, estimate);
        });
        steps.add("learn ceiling", node, |next| next.replicas[node].ceiling = config.ceiling);
        if config.generation > replica.generation {
            steps.add("learn generation", node, |next| {
                next.replicas[node] = Replica::new(config, 0)
            });
        }
        let is_member = |generation: u8| (0..3).contains(&node.wrapping_sub(generation.into()));
        let may_seal = config.is_sealing || !rules.has(Rule::CommitSealFirst);
        if may_seal && config.generation == 0 && replica.generation == 0 && is_member(0) {
            steps.add("seal", node, |next| {
                next.replicas[node].is_sealed = true;
                next.seal.add_answer(node, replica);
            });
        }
        let is_served = |exchange: Exchange| {
            is_member(exchange.generation)
                && (exchange.generation == replica.generation || !rules.has(Rule::MatchGeneration))
                && !(replica.is_sealed && rules.has(Rule::RefuseWhenSealed))
        };
        let is_accepted =
            self.publish.value < replica.ceiling || !rules.has(Rule::AcceptBelowCeiling);
        if self.publish.value > 0 && is_served(self.publish) && is_accepted {
            steps.add("accept", node, |next| {
                next.replicas[node].value = replica.value.max(self.publish.value);
                next.publish.answered |= 1 << node;
            });
        }
        if let Some((mut read, required)) = self.read.filter(|(read, _)| is_served(*read)) {
            read.add_answer(node, replica);
            steps.add("answer read", node, |next| next.read = Some((read, required)));
        }
    }
}

impl Protocol for Timeline {
    type Rule = Rule;

    fn add_steps(&self, rules: Rules<Rule>, steps: &mut Steps<'_, Self>) {
        if !self.is_read_complete {
            self.add_authority_steps(rules, steps);
            self.add_client_steps(rules, steps);
            (0..3 + usize::from(self.last_generation))
                .for_each(|node| self.add_replica_steps(node, rules, steps));
        }
    }

    fn find_violation(&self) -> Option<&'static str> {
        let (read, required) = self.read.filter(|_| self.is_read_complete)?;
        (read.value < required).then_some("a floor is below a published value")
    }

    fn is_goal_reached(&self) -> bool {
        self.is_read_complete
            && self.config.generation == self.last_generation
            && self.published == self.max_value
    }
}

/// A rising ceiling, and a change of generation.
fn list_scenarios() -> [Timeline; 2] {
    [Timeline::new(2, 0), Timeline::new(1, 1)]
}

#[test]
fn keep_published_values() {
    assert_safe(&list_scenarios());
}

#[test]
#[ignore = "26 million states: takes minutes"]
fn keep_published_values_while_ceiling_and_generation_change() {
    assert_safe(&[Timeline::new(2, 1)]);
}

#[test]
fn fail_without_each_rule() {
    assert_each_rule_needed(&list_scenarios());
}
