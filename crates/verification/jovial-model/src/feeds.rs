//! The feeds of several partitions on one numbered stream between two nodes.
//!
//! This follows `frontier/feed_server.rs` and `frontier/mirror.rs`. `mirrors` shows that an update
//! that is applied to any table list but its predecessor's can reveal a false upper, and this model
//! shows that none is. Batches are lost, repeated and reordered. A server may get any `Subscribe`
//! at any time, so those messages are not modelled.

use self::Rule::*;
use crate::contains_bit;
use crate::explore::{Model, Rules, Steps, assert_each_rule_needed, assert_safe};
use crate::property::Property;

#[derive(Clone, Copy, Debug, PartialEq, strum::VariantArray)]
enum Rule {
    CompareSequence,
    CompareStream,
    /// A gap interrupts every feed from its node, and not only those in the batch after it.
    InterruptAllFeeds,
    /// A mirror ignores the updates from nodes other than the feed's.
    MatchNode,
    /// A feed that a mirror opens takes no update before a snapshot.
    AwaitSnapshot,
    /// A server starts a feed with a snapshot.
    StartWithSnapshot,
    /// A replica that has installed a checkpoint sends a snapshot.
    RestartAfterRestore,
}

#[derive(Clone, Copy, Debug)]
struct Scenario {
    node_count: usize,
    partition_count: usize,
    max_version: u8,
    max_batch_count: usize,
}

#[derive(Clone, Copy, Default, Hash, PartialEq)]
enum ServedFeed {
    #[default]
    Absent,
    NeedsSnapshot,
    Started,
}

#[derive(Clone, Copy, Default, Hash)]
struct Server {
    stream: u8,
    next_sequence: u8,
    /// By partition, like `versions`.
    feeds: [ServedFeed; 2],
    versions: [u8; 2],
}

#[derive(Clone, Copy, Hash, PartialEq, Eq, PartialOrd, Ord)]
struct Batch {
    node: usize,
    position: (u8, u8),
    is_snapshot: bool,
    /// The version that each partition's update leads to.
    versions: [Option<u8>; 2],
}

#[derive(Clone, Copy, Default, Hash)]
struct Feed {
    node: usize,
    is_continuous: bool,
    /// That of the publisher's table list.
    version: u8,
}

#[derive(Clone, Default, Hash)]
struct State {
    servers: [Server; 2],
    batches: Vec<Batch>,
    expected_positions: [Option<(u8, u8)>; 2],
    feeds: [Feed; 2],
}

impl State {
    fn send_batch(&mut self, node: usize, is_snapshot: bool, partitions: u8) {
        let server = &mut self.servers[node];
        let versions = [0, 1].map(|it| contains_bit(partitions, it).then_some(server.versions[it]));
        let position = (server.stream, server.next_sequence);
        server.next_sequence += 1;
        self.batches.push(Batch { node, position, is_snapshot, versions });
    }

    /// This is `Mirror::handle_batch`.
    fn receive_batch(&mut self, rules: Rules<Rule>, batch: Batch) -> Option<Property> {
        let (stream, sequence) = batch.position;
        let expected = self.expected_positions[batch.node].replace((stream, sequence + 1));
        let is_next = expected.is_some_and(|expected| {
            (expected.0 == stream || !rules.has(CompareStream))
                && (expected.1 == sequence || !rules.has(CompareSequence))
        });
        let mut violation = None;
        for (feed, version) in self.feeds.iter_mut().zip(batch.versions) {
            if feed.node != batch.node && rules.has(MatchNode) {
                continue;
            }
            if !is_next && sequence > 0 && (version.is_some() || rules.has(InterruptAllFeeds)) {
                feed.is_continuous = false;
            }
            if let Some(version) = version.filter(|_| feed.is_continuous || batch.is_snapshot) {
                if !batch.is_snapshot && version != feed.version + 1 {
                    violation = Some(Property::FinalUpper);
                }
                (feed.is_continuous, feed.version) = (true, version);
            }
        }
        violation
    }
}

impl Scenario {
    fn add_server_steps(
        &self,
        rules: Rules<Rule>,
        state: &State,
        node: usize,
        steps: &mut Steps<'_, State>,
    ) {
        let server = state.servers[node];
        if server.next_sequence > 0 {
            steps.add(("expire subscription", node), |next| {
                let stream = server.stream + 1;
                next.servers[node] =
                    Server { stream, versions: server.versions, ..Server::default() }
            });
        }
        for partitions in 1..1 << self.partition_count {
            let changed = (0..self.partition_count).filter(|it| contains_bit(partitions, *it));
            if changed.clone().all(|it| server.versions[it] < self.max_version) {
                steps.add(("apply entries", node, partitions), |next| {
                    changed.clone().for_each(|it| next.servers[node].versions[it] += 1);
                    let started = changed.filter(|it| server.feeds[*it] == ServedFeed::Started);
                    match started.map(|it| 1 << it).sum() {
                        0 => {}
                        partitions => next.send_batch(node, false, partitions),
                    }
                });
            }
        }
        for partition in 0..self.partition_count {
            let label = |name| (name, node, partition);
            steps.add(label("remove feed"), |next| {
                next.servers[node].feeds[partition] = ServedFeed::Absent
            });
            steps.add(label("add feed"), |next| {
                next.servers[node].feeds[partition] = match rules.has(StartWithSnapshot) {
                    true => ServedFeed::NeedsSnapshot,
                    false => ServedFeed::Started,
                }
            });
            if server.feeds[partition] != ServedFeed::Absent {
                steps.add(label("send snapshot"), |next| {
                    next.servers[node].feeds[partition] = ServedFeed::Started;
                    next.send_batch(node, true, 1 << partition);
                });
            }
            if server.feeds[partition] == ServedFeed::Started
                && server.versions[partition] < self.max_version
            {
                steps.add(label("install checkpoint"), |next| {
                    next.servers[node].versions[partition] += 1;
                    if rules.has(RestartAfterRestore) {
                        next.servers[node].feeds[partition] = ServedFeed::NeedsSnapshot;
                    }
                });
            }
        }
    }
}

impl Model for Scenario {
    type State = State;
    type Rule = Rule;

    fn create_initial_state(&self) -> State {
        State::default()
    }

    fn add_steps(&self, rules: Rules<Rule>, state: &State, steps: &mut Steps<'_, State>) {
        for node in 0..self.node_count {
            if state.batches.len() < self.max_batch_count {
                self.add_server_steps(rules, state, node, steps);
            }
            steps.add(("forget position", node), |next| next.expected_positions[node] = None);
            for partition in 0..self.partition_count {
                steps.add(("open feed", node, partition), |next| {
                    next.feeds[partition].node = node;
                    next.feeds[partition].is_continuous &= !rules.has(AwaitSnapshot);
                });
            }
        }
        for batch in &state.batches {
            let label = ("receive", batch.node, batch.position);
            steps.add_checked(label, |next| next.receive_batch(rules, *batch));
        }
    }

    /// Clears what no later step reads.
    fn normalize_state(&self, rules: Rules<Rule>, state: &mut State) {
        state.batches.sort_unstable();
        if state.batches.len() == self.max_batch_count {
            state.servers = Default::default();
        }
        for feed in state.feeds.iter_mut().filter(|_| rules.has(AwaitSnapshot)) {
            feed.version *= u8::from(feed.is_continuous);
        }
    }

    /// Every partition has reached the highest version, and some batch is an update.
    fn is_goal(&self, state: &State) -> bool {
        let feeds = &state.feeds[..self.partition_count];
        feeds.iter().all(|feed| feed.is_continuous && feed.version == self.max_version)
            && state.batches.iter().any(|batch| !batch.is_snapshot)
    }
}

const TWO_PARTITIONS: Scenario =
    Scenario { node_count: 1, partition_count: 2, max_version: 2, max_batch_count: 4 };
const TWO_NODES: Scenario = Scenario { node_count: 2, partition_count: 1, ..TWO_PARTITIONS };

#[test]
fn apply_each_update_to_its_predecessor() {
    assert_safe(TWO_PARTITIONS);
    assert_safe(TWO_NODES);
}

#[test]
fn fail_without_each_rule() {
    let stream_rules =
        [CompareSequence, CompareStream, InterruptAllFeeds, StartWithSnapshot, RestartAfterRestore];
    assert_each_rule_needed(&[
        (TWO_PARTITIONS, Property::FinalUpper, &stream_rules),
        (TWO_NODES, Property::FinalUpper, &[MatchNode, AwaitSnapshot]),
    ]);
}
