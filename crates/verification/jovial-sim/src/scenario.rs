//! The parameters that a seed selects. Each seed enables its own subset of the faults, which finds
//! more bugs than a fixed mix, in which one fault masks another.

use std::time::Duration;

use rand::Rng;
use rand::seq::IndexedRandom;
use rand_chacha::ChaCha8Rng;

use self::SourceMode::{Closed, FarAhead, Offsets, Present};
use crate::faults::Fault;
use crate::network::ZONE_COUNT;

/// What is simulated, and how hard it is disturbed.
#[derive(Clone, Copy, Debug, PartialEq, Eq, clap::ValueEnum)]
pub enum Profile {
    /// The whole store, with overlapping faults, moves and membership changes.
    Store,
    /// The whole store, with one faulty node at a time, for long enough to check the release of holds.
    SingleFault,
    /// The replica layer alone, with denser faults and random placements.
    Replica,
    /// Three nodes, of which two lose their disks. An operator forces every group onto the third.
    Recovery,
    /// Nine nodes, of which one cell loses two disks, and perhaps the catalog its majority. An operator
    /// forces only those groups. No seed selects it.
    PartialRecovery,
    /// Six to ten nodes, each the only gateway of a client. One node is killed or removed.
    LostNode,
    /// Three nodes that are limited by their CPU, no faults, and a burst of load. No seed selects it.
    Burst,
    /// Steady load, while the busiest node has the fault `crash`, `pause` or `slow-node` and then
    /// returns. No seed selects it.
    Failover,
    /// Like `Store`, with swaps, renames and drops beside calls by name. No seed selects it.
    Names,
}

/// The uppers to which writers advance a source.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum SourceMode {
    /// The present, or up to 3 s ahead of it.
    Present,
    /// Offsets, which stay below `Timestamp::TIMELINE_START`.
    Offsets,
    /// Like `Present`, and eventually an hour ahead.
    FarAhead,
    /// Like `Present`, and eventually `Timestamp::MAX`.
    Closed,
}

/// Overrides what a seed would select.
#[derive(Clone, Copy, Debug, Default, clap::Args)]
pub struct Selection {
    /// Use this profile.
    #[arg(long)]
    pub profile: Option<Profile>,
    /// Inject this fault alone.
    #[arg(long)]
    pub fault: Option<Fault>,
}

/// A steady load, and what disturbs it.
#[derive(Clone, Copy, Debug)]
pub struct OpenLoop {
    /// The steady load divided by the peak of a closed loop.
    pub steady_load_share: f64,
    /// The load of the burst divided by the steady load.
    pub burst_multiplier: f64,
    /// For this long from the start of the burst, no node has power.
    pub outage_duration: Duration,
    /// Of a commit writing the tables of two tenants.
    pub cross_tenant_probability: f64,
    /// Of a commit being that of the first tenant, besides its equal share.
    pub hot_tenant_probability: f64,
}

impl Default for OpenLoop {
    fn default() -> Self {
        Self {
            steady_load_share: 0.6,
            burst_multiplier: 5.0,
            outage_duration: Duration::ZERO,
            cross_tenant_probability: 0.05,
            hot_tenant_probability: 0.0,
        }
    }
}

#[derive(Clone, Debug)]
pub struct Scenario {
    pub profile: Profile,
    pub node_count: u32,
    pub faults: Vec<Fault>,
    pub fault_phase: Duration,
    /// The mean interval between the starts of faults.
    pub fault_interval: Duration,
    /// Whether a disk may lose data before the previous one has recovered. An operator may then have to act.
    pub has_overlapping_disk_loss: bool,
    pub has_membership_changes: bool,
    pub has_moves: bool,
    pub has_drops: bool,
    pub has_views: bool,
    pub has_backups: bool,
    pub has_clock_drift: bool,
    pub has_busy_session: bool,
    pub has_trailing_holds: bool,
    /// Gateways defer and merge mutations, as if they had many clients.
    pub has_busy_gateways: bool,
    /// A grid has hubs however few its nodes are. No seed selects it.
    pub forces_hubs: bool,
    pub has_late_release: bool,
    pub has_quotas: bool,
    /// A client commits 300 kB at a time, in the others' partitions. No seed selects it.
    pub has_large_commits: bool,
    /// No message between two nodes overtakes another, as over one connection.
    pub has_ordered_links: bool,
    /// Multiplies the CPU costs of the nodes. At 0, work takes no time.
    pub cpu_cost_factor: u32,
    /// Of each direction between two data planes. `None` is unlimited.
    pub link_bytes_per_sec: Option<u32>,
    /// The load of `Profile::Burst`.
    pub open_loop: OpenLoop,
    /// Of every source but that of the first tenant.
    pub source_mode: SourceMode,
    /// Of a client's request being overtaken or repeated.
    pub late_request_probability: f64,
    pub network_latency: Duration,
    /// Added between nodes and clients of different zones.
    pub zone_round_trip: Duration,
    /// Limits the one-way delay of a slow link.
    pub max_link_delay: Duration,
    /// The deadline of a client's call. A short one makes faults cause indeterminate outcomes.
    pub call_timeout: Duration,
    /// The most cost that a leader lets one gateway have in flight.
    pub max_grant: u64,
    pub max_catalog_outcomes: usize,
    pub sync_latency: Duration,
    pub log_memory_bytes: usize,
    pub page_row_count: usize,
    pub rebuild_delay: Duration,
    pub retention: Duration,
    /// The mean interval between the operations of one client task.
    pub operation_interval: Duration,
}

fn choose<T: Copy>(random: &mut ChaCha8Rng, options: &[T]) -> T {
    *options.choose(random).expect("options is not empty")
}

fn choose_millis(random: &mut ChaCha8Rng, options: &[u64]) -> Duration {
    Duration::from_millis(choose(random, options))
}

impl Scenario {
    pub fn has_correct_clocks(&self) -> bool {
        let clock_faults = [Fault::StepClock, Fault::StepAllClocks, Fault::LagTimeline];
        !self.has_clock_drift && !clock_faults.iter().any(|fault| self.faults.contains(fault))
    }

    /// Returns the name of the zone of the node with id `node_number`.
    pub fn get_zone(&self, node_number: u32) -> String {
        if self.zone_round_trip.is_zero() {
            return String::new();
        }
        format!("zone-{}", node_number % ZONE_COUNT)
    }

    /// Sets one of six combinations of a short timeout and low limits, by `seed`.
    pub fn use_low_limits(&mut self, seed: u64) {
        let index = (seed % 6) as usize;
        self.call_timeout = Duration::from_millis([300, 1000, 2500][index % 3]);
        self.max_grant = [16, 32_768][index / 3];
        self.log_memory_bytes = [32 << 10, 128 << 20][index % 2];
    }

    /// Replaces the drawn limits with those of production.
    fn use_production_limits(self, cpu_cost_factor: u32) -> Self {
        Self {
            cpu_cost_factor,
            has_clock_drift: false,
            late_request_probability: 0.0,
            zone_round_trip: Duration::ZERO,
            network_latency: Duration::from_micros(200),
            sync_latency: Duration::from_millis(2),
            call_timeout: Duration::from_secs(10),
            max_grant: 32_768,
            max_catalog_outcomes: 1000,
            log_memory_bytes: 128 << 20,
            page_row_count: 1000,
            rebuild_delay: Duration::from_secs(60),
            retention: Duration::from_secs(2),
            ..self
        }
    }

    pub fn draw(random: &mut ChaCha8Rng, selection: Selection) -> Self {
        let drawn_profile = match random.random_range(0..50) {
            0 => Profile::SingleFault,
            1..4 => Profile::Recovery,
            4..21 => Profile::Replica,
            21 => Profile::LostNode,
            _ => Profile::Store,
        };
        let profile = selection.profile.unwrap_or(drawn_profile);
        let is_single_fault =
            matches!(profile, Profile::SingleFault | Profile::LostNode | Profile::PartialRecovery);
        let candidates = match profile {
            Profile::SingleFault => Fault::OF_ONE_NODE,
            Profile::Recovery => Fault::OF_TIMING,
            Profile::PartialRecovery => &[Fault::LossyNetwork, Fault::ResetClients],
            Profile::LostNode | Profile::Burst => &[Fault::StepClock, Fault::ResetClients],
            Profile::Failover => &[Fault::Crash, Fault::Pause, Fault::SlowNode],
            Profile::Store | Profile::Replica | Profile::Names => Fault::ALL,
        };
        let mut faults: Vec<Fault> =
            candidates.iter().copied().filter(|_| random.random_bool(0.5)).collect();
        faults.push(choose(random, candidates));
        let (fault_phase, fault_intervals, operation_intervals): (_, &[u64], &[u64]) = match profile
        {
            Profile::Store => (choose(random, &[3, 4, 4, 8]), &[200, 500, 1200], &[30, 100, 200]),
            // A rebuilt authority waits for 12 of these seconds.
            Profile::Recovery => (18, &[1000], &[20, 60]),
            Profile::LostNode | Profile::PartialRecovery => (12, &[2000], &[100, 300]),
            Profile::Names => (6, &[500, 1200, 3000], &[100]),
            Profile::Burst | Profile::Failover => (50, &[2000], &[300]),
            Profile::SingleFault => (34, &[2000], &[300]),
            Profile::Replica => (20, &[100, 250, 600], &[10, 50, 400]),
        };
        // A stream of its own, so that a seed without limits on resources has the same other draws.
        let resources = &mut random.clone();
        resources.set_stream(1);
        let has_limits = matches!(profile, Profile::Store) && resources.random_bool(0.5);
        let scenario = Self {
            has_quotas: has_limits && resources.random_bool(0.4),
            cpu_cost_factor: if has_limits { choose(resources, &[0, 1, 5, 20]) } else { 0 },
            link_bytes_per_sec: choose(resources, &[None, Some(100_000), Some(2_000_000)])
                .filter(|_| has_limits),
            open_loop: OpenLoop::default(),
            has_large_commits: false,
            forces_hubs: false,
            has_ordered_links: profile == Profile::Failover,
            profile,
            node_count: choose(
                random,
                match profile {
                    Profile::Replica => &[3, 4, 5, 6],
                    Profile::Recovery | Profile::Burst | Profile::Failover => &[3],
                    Profile::PartialRecovery => &[9],
                    Profile::LostNode => &[6, 7, 8, 10],
                    _ => &[3, 3, 3, 3, 4, 5, 6, 7],
                },
            ),
            faults: selection.fault.map_or(faults, |fault| vec![fault]),
            fault_phase: Duration::from_secs(fault_phase),
            fault_interval: choose_millis(random, fault_intervals),
            has_overlapping_disk_loss: profile == Profile::Replica && random.random_ratio(1, 8),
            has_membership_changes: !is_single_fault && random.random_bool(0.4),
            has_moves: random.random_bool(0.5),
            has_drops: !is_single_fault && random.random_bool(0.5),
            has_views: !is_single_fault && random.random_bool(0.25),
            has_late_release: !is_single_fault && random.random_bool(0.05),
            has_busy_session: !is_single_fault && random.random_bool(0.25),
            has_clock_drift: !is_single_fault && random.random_bool(0.3),
            has_backups: !is_single_fault && random.random_bool(0.15),
            late_request_probability: choose(
                random,
                if is_single_fault { &[0.0] } else { &[0.0, 0.0, 0.03, 0.2] },
            ),
            zone_round_trip: choose_millis(random, &[0, 0, 20]),
            max_link_delay: Duration::MAX,
            call_timeout: choose_millis(random, &[300, 1000, 2500]),
            max_catalog_outcomes: choose(random, &[2, 1000]),
            max_grant: choose(random, &[16, 32_768, 32_768]),
            network_latency: Duration::from_micros(choose(random, &[50, 500, 3000])),
            sync_latency: Duration::from_micros(choose(random, &[200, 2000, 15_000])),
            log_memory_bytes: choose(random, &[32 << 10, 128 << 10, 128 << 20])
                >> if profile == Profile::Replica { 3 } else { 0 },
            page_row_count: choose(random, &[5, 20, 1000]),
            rebuild_delay: choose_millis(
                random,
                if is_single_fault { &[60_000] } else { &[2000, 60_000] },
            ),
            retention: choose_millis(
                random,
                if profile == Profile::Recovery { &[60_000] } else { &[0, 200, 2000] },
            ),
            operation_interval: choose_millis(random, operation_intervals),
            source_mode: choose(random, &[Present, Present, Offsets, FarAhead, Closed]),
            has_trailing_holds: random.random_bool(0.4),
            has_busy_gateways: profile == Profile::Store && resources.random_bool(0.4),
        };
        if profile == Profile::Burst {
            return scenario.use_production_limits(40);
        }
        if profile == Profile::Failover {
            return scenario.use_production_limits(2);
        }
        if !matches!(scenario.faults[..], [Fault::SlowNetwork | Fault::LowBandwidth]) {
            return scenario;
        }
        // A slow node's commits can exceed the shortest timeouts and the lowest limits, so these are
        // as in production. A move refuses staged writes for up to 5 s even without a fault.
        let (call_timeout, max_grant) = (Duration::from_secs(10), 32_768);
        Self { call_timeout, max_grant, log_memory_bytes: 128 << 20, has_moves: false, ..scenario }
    }
}
