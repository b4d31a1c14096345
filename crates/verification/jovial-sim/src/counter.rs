//! A minimal plane for testing the replica layer alone. Its state is a hash of the applied entries.

use std::cell::RefCell;
use std::collections::{BTreeMap, VecDeque};
use std::hash::BuildHasher;
use std::rc::Rc;
use std::time::Duration;

use jovial_core::replica::{
    Entry, EntryKind, GroupLog, GroupWrite, NodeConfig, Position, ReplicaEvent, ReplicaHost,
    RestoredState, Trust,
};
use jovial_core::{Input, Monotonic, Now, Output, PeerMessage, Plane, PlaneKind};
use jovial_proto::control::Topology;
use jovial_types::{GroupId, NodeId};
use rand::seq::IteratorRandom;
use rand::{Rng, SeedableRng};
use rand_chacha::ChaCha8Rng;
use rustc_hash::{FxBuildHasher, FxHashMap};

use crate::node::HostedPlane;
use crate::simulation::Simulation;
use crate::world::Environment;

const GROUP_COUNT: usize = 3;

/// An entry that some disk has synced.
#[derive(Default)]
struct SyncedEntry {
    /// The nodes that have synced it, whatever became of their disks.
    nodes: Vec<NodeId>,
    /// The voters of the last membership entry before it.
    voters: Rc<[NodeId]>,
    /// The same for the entry after it.
    next_voters: Rc<[NodeId]>,
}

/// What any replica has done, by group.
#[derive(Default)]
pub struct Ledger {
    /// The state after each delivered entry, by index and term.
    states: BTreeMap<GroupId, BTreeMap<(u64, u64), u64>>,
    leaders: BTreeMap<(GroupId, u64), NodeId>,
    synced: FxHashMap<(GroupId, u64, u64), SyncedEntry>,
    /// An operator has recovered a group at the risk of losing committed entries.
    pub is_loss_accepted: bool,
}

impl Ledger {
    /// Records that `node` has synced `write`, which resulted in `log`.
    pub fn record_sync(&mut self, node: NodeId, write: &GroupWrite, log: &GroupLog) {
        let get_key = |position: Position| (write.group, position.term, position.index);
        let kept = &log.entries[..log.entries.len() - write.entries.len()];
        let mut previous = kept.last().map_or(log.state.truncated, Entry::position);
        for entry in &write.entries {
            let voters = self
                .synced
                .get(&get_key(previous))
                .map(|it| it.next_voters.clone())
                .unwrap_or_default();
            let next_voters = match entry.kind {
                // The voters are the first field of a membership.
                EntryKind::Membership => postcard::from_bytes::<Vec<NodeId>>(&entry.data)
                    .expect("a membership decodes")
                    .into(),
                _ => voters.clone(),
            };
            previous = entry.position();
            let new = SyncedEntry { nodes: Vec::new(), voters, next_voters };
            self.synced.entry(get_key(previous)).or_insert(new).nodes.push(node);
        }
    }

    /// Checks that the recovering `node`, if it is the first to apply an entry, did not rely on its own disk.
    fn check_recovering_commit(
        &self,
        group: GroupId,
        Position { term, index }: Position,
        node: NodeId,
    ) {
        let is_first =
            self.states.get(&group).is_none_or(|states| !states.contains_key(&(index, term)));
        if let Some(SyncedEntry { nodes, voters, .. }) = self.synced.get(&(group, term, index))
            && is_first
            && voters.len() > 1
            && !self.is_loss_accepted
        {
            let others = voters.iter().filter(|voter| **voter != node && nodes.contains(voter));
            assert!(
                others.count() >= voters.len().div_ceil(2),
                "a recovering replica committed: group={group}, index={index}, node={node}, synced={nodes:?}"
            );
        }
    }

    /// Finds a premature commit without the rare faults that would then lose the entry.
    fn check_durability(&self, group: GroupId, Position { term, index }: Position) {
        let unsynced = SyncedEntry::default();
        let SyncedEntry { nodes, voters, .. } =
            self.synced.get(&(group, term, index)).unwrap_or(&unsynced);
        assert!(
            self.is_loss_accepted
                || voters.iter().filter(|voter| nodes.contains(voter)).count() > voters.len() / 2,
            "an entry was applied before a majority synced it: group={group}, index={index}, synced={nodes:?}, voters={voters:?}"
        );
    }

    fn get_last_index(&self, group: GroupId) -> u64 {
        let last = self.states.get(&group).and_then(|states| states.keys().next_back());
        last.filter(|_| !self.is_loss_accepted).map_or(0, |(index, _)| *index)
    }

    /// Checks that the entry at `position`, which a replica delivered next after `previous_index`, gave `state`.
    fn check_entry(&mut self, group: GroupId, previous_index: u64, position: Position, state: u64) {
        self.check_durability(group, position);
        let (states, Position { term, index }) = (self.states.entry(group).or_default(), position);
        let expected = *states.entry((index, term)).or_insert(state);
        assert!(state == expected, "replicas diverged: group={group}, index={index}");
        let mut others =
            states.range((previous_index + 1, 0)..=(index, u64::MAX)).map(|(key, _)| *key);
        let lost = others.find(|other| *other != (index, term) && !self.is_loss_accepted);
        assert!(
            lost.is_none(),
            "a committed entry was lost: group={group}, index and term={lost:?}"
        );
    }

    fn has_had_leader(&self, group: GroupId) -> bool {
        self.leaders.range((group, 0)..=(group, u64::MAX)).next().is_some()
    }
}

#[derive(Default)]
struct Counter {
    index: u64,
    state: u64,
    /// While it leads: the index and value of each pending proposal.
    proposals: Option<VecDeque<(u64, u64)>>,
}

pub struct CounterPlane {
    node: NodeId,
    host: ReplicaHost,
    counters: BTreeMap<GroupId, Counter>,
    ledger: Rc<RefCell<Ledger>>,
    random: ChaCha8Rng,
    proposal_interval: Duration,
    next_proposal_at: Monotonic,
}

impl CounterPlane {
    pub fn new(
        config: &NodeConfig,
        restored: RestoredState,
        topology: &Topology,
        environment: &Environment,
    ) -> Self {
        let mut plane = Self {
            node: config.node,
            host: ReplicaHost::new(config, PlaneKind::Data, Monotonic::ZERO, restored),
            counters: BTreeMap::new(),
            ledger: environment.invariants.ledger.clone(),
            random: ChaCha8Rng::seed_from_u64(!config.seed),
            proposal_interval: environment.scenario.operation_interval,
            next_proposal_at: Monotonic::ZERO,
        };
        plane.set_targets(topology);
        plane
    }

    fn set_targets(&mut self, topology: &Topology) {
        topology
            .partitions()
            .iter()
            .for_each(|placement| self.host.set_target(placement.group, placement.into()));
    }

    /// Proposes a value and starts a read in each group that it leads. The token is the index that the read must see.
    fn start_operations(&mut self) {
        for (&group, counter) in &mut self.counters {
            let Some(proposals) = &mut counter.proposals else { continue };
            let value: u64 = self.random.random();
            if self.random.random_bool(0.7)
                && let Ok(index) = self.host.propose(group, value.to_le_bytes().to_vec().into())
            {
                proposals.push_back((index, value));
            }
            if self.random.random_bool(0.3) {
                let _ = self.host.read_index(group, self.ledger.borrow().get_last_index(group));
            }
        }
    }

    fn handle_event(&mut self, event: ReplicaEvent, outputs: &mut Vec<Output>) {
        let decode =
            |bytes: &[u8]| u64::from_le_bytes(bytes.try_into().expect("a value has 8 bytes"));
        let (mut ledger, node) = (self.ledger.borrow_mut(), self.node);
        match event {
            ReplicaEvent::Restored { group, index, state } => {
                let counter =
                    Counter { index, state: state.as_deref().map_or(0, decode), proposals: None };
                let previous = self.counters.insert(group, counter);
                assert!(
                    previous.is_none_or(|it| it.proposals.is_none()),
                    "Restored before LeaderLost: group={group}"
                );
            }
            ReplicaEvent::Committed { group, index, term, data } => {
                let counter = self.counters.get_mut(&group).expect("a replica is restored first");
                if let Some(proposals) = &mut counter.proposals {
                    assert_eq!(
                        proposals.pop_front(),
                        Some((index, decode(&data))),
                        "not the next proposal: group={group}"
                    );
                }
                if self.host.get_status(group).is_some_and(|status| status.trust != Trust::Trusted)
                {
                    ledger.check_recovering_commit(group, Position { term, index }, node);
                }
                let previous_index = counter.index;
                (counter.index, counter.state) =
                    (index, FxBuildHasher.hash_one((counter.state, data)));
                ledger.check_entry(group, previous_index, Position { term, index }, counter.state);
            }
            ReplicaEvent::LeaderReady { group, term } => {
                let first = *ledger.leaders.entry((group, term)).or_insert(node);
                assert!(
                    first == node || ledger.is_loss_accepted,
                    "a term had two leaders: group={group}, term={term}, nodes={first} and {node}"
                );
                let previous = self
                    .counters
                    .get_mut(&group)
                    .and_then(|it| it.proposals.replace(VecDeque::new()));
                assert!(previous.is_none(), "LeaderReady before LeaderLost: group={group}");
            }
            ReplicaEvent::LeaderLost { group } => {
                self.counters
                    .get_mut(&group)
                    .and_then(|it| it.proposals.take())
                    .expect("LeaderLost follows LeaderReady");
            }
            ReplicaEvent::ReadReady { group, token } => {
                let index = self.counters[&group].index;
                assert!(
                    index >= token,
                    "a read is stale: group={group}, index={index}, expected={token}, node={node}"
                );
            }
            ReplicaEvent::CheckpointDue { group, index } => {
                self.host.checkpoint(
                    group,
                    index,
                    self.counters[&group].state.to_le_bytes().to_vec().into(),
                    outputs,
                );
            }
            ReplicaEvent::Removed { group } => drop(self.counters.remove(&group)),
        }
    }
}

impl HostedPlane for CounterPlane {
    fn host(&mut self) -> &mut ReplicaHost {
        &mut self.host
    }
}

impl Plane for CounterPlane {
    fn handle_input(&mut self, _: Now, input: Input, _: &mut Vec<Output>) {
        match input {
            Input::Peer { from, message: PeerMessage::Replica(message) } => {
                self.host.handle_message(from, message)
            }
            Input::PeerDisconnected { node } => self.host.handle_disconnect(node),
            Input::PeerMessagesLost { .. } => {}
            Input::Log(event) => self.host.handle_log_event(event),
            Input::Storage(event) => self.host.handle_storage_event(event),
            Input::BeginShutdown => self.host.begin_shutdown(),
            other => unreachable!("unexpected input={other:?}"),
        }
    }

    fn poll(&mut self, now: Now, outputs: &mut Vec<Output>) -> Monotonic {
        if now.monotonic >= self.next_proposal_at {
            self.next_proposal_at =
                now.monotonic + self.proposal_interval.mul_f64(self.random.random_range(0.0..2.0));
            self.start_operations();
        }
        let mut events = Vec::new();
        let deadline = self.host.poll(now.monotonic, outputs, &mut events);
        events.into_iter().for_each(|event| self.handle_event(event, outputs));
        if self.host.needs_poll() { now.monotonic } else { deadline.min(self.next_proposal_at) }
    }
}

/// Keeps a few partitions of `topology`, and gives each a random set of voters.
pub fn place_groups(topology: &mut Topology, random: &mut ChaCha8Rng) {
    topology.groups.truncate(GroupId::FIRST_PARTITION.0 as usize + GROUP_COUNT);
    (0..GROUP_COUNT).for_each(|index| place_group(topology, index, random));
}

fn place_group(topology: &mut Topology, partition_index: usize, random: &mut ChaCha8Rng) {
    let voter_count = if random.random_bool(0.6) { 3 } else { 5 };
    let mut voters = topology.nodes.iter().map(|node| node.id).choose_multiple(random, voter_count);
    voters.sort_unstable();
    let placement = &mut topology.groups[GroupId::FIRST_PARTITION.0 as usize + partition_index];
    placement.preferred_leader = voters[random.random_range(0..voters.len())];
    placement.replicas = voters;
}

/// Acts as the catalog: changes placements, and tells each node of them late.
pub async fn run_placement(simulation: Simulation) {
    loop {
        simulation.sleep_about(Duration::from_millis(100)).await;
        let world = &mut *simulation.world();
        let environment = &mut world.environment;
        let index = environment.random.random_range(0..GROUP_COUNT);
        let placement =
            &mut environment.topology.groups[GroupId::FIRST_PARTITION.0 as usize + index];
        placement.is_new = !environment.invariants.ledger.borrow().has_had_leader(placement.group);
        let can_change = !placement.is_new && environment.scenario.has_membership_changes;
        if can_change
            && environment.now < environment.scenario.fault_phase
            && environment.random.random_ratio(1, 6)
        {
            place_group(&mut environment.topology, index, &mut environment.random);
        }
        for node in world.nodes.values_mut() {
            if environment.random.random_ratio(1, 3)
                && let Some(plane) = node.get_data_plane::<CounterPlane>()
            {
                plane.set_targets(&environment.topology);
                node.save_topology(environment, environment.topology.clone());
            }
        }
    }
}
