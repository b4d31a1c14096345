//! The workload of `Profile::Failover`: an open loop of commits, during which the node with the most
//! leaderships is killed, frozen or starved of CPU, and then returns.

use std::cell::RefCell;
use std::collections::BTreeMap;
use std::fmt;
use std::ops::Range;
use std::rc::Rc;
use std::time::Duration;

use futures::future::{join, join_all};
use jovial_client::{
    Collection, FrontierOptions, FrontierWatch, Lease, ReadTarget, Result, Timestamp,
};
use jovial_proto::Role;
use jovial_proto::control::DEFAULT_LEASE_DURATION;
use jovial_types::{GroupId, NodeId};

use super::process::{Fleet, Process};
use crate::faults::{Fault, report_disconnect};
use crate::history::History;
use crate::simulation::Simulation;

const SESSION_COUNT: usize = 12;
const TABLE_COUNT: usize = 48;
const COMMIT_INTERVAL: Duration = Duration::from_millis(2);
const CROSS_TENANT_PROBABILITY: f64 = 0.1;
const READ_THEN_WRITE_PROBABILITY: f64 = 0.05;
/// The time before the fault, its duration, and the time after it.
const PHASE_DURATION: Duration = Duration::from_secs(4);
/// The failure detectors forget the start of the cluster meanwhile.
const WARM_UP_DURATION: Duration = Duration::from_secs(12);
/// A starved node runs for one time slice and then waits for 20, as beside 20 busy loops.
const TIME_SLICE: Duration = Duration::from_millis(3);
const COMPETITOR_COUNT: u32 = 20;

#[derive(Clone, Copy, Debug)]
struct Sample {
    started_at: Duration,
    commit_latency: Duration,
    /// Until the session's frontier watch has passed the commit.
    visible_latency: Duration,
    is_read_then_write: bool,
    has_several_partitions: bool,
}

/// The latencies of the commits that were in flight at some time of one phase.
#[derive(Clone, Copy, Debug, Default)]
pub struct PhaseReport {
    pub longest_blind_commit: Duration,
    pub longest_read_then_write: Duration,
    pub longest_until_visible: Duration,
    /// The highest among the seconds of the phase.
    pub commit_p99: Duration,
    /// The medians of the blind commits on one partition, and on several.
    pub one_partition: MedianLatencies,
    pub several_partitions: MedianLatencies,
}

#[derive(Clone, Copy, Debug, Default)]
pub struct MedianLatencies {
    pub commit: Duration,
    pub visible: Duration,
}

impl MedianLatencies {
    fn new<'a>(samples: impl Iterator<Item = &'a Sample> + Clone) -> Self {
        let compute_median = |get_latency: fn(&Sample) -> Duration| {
            let mut latencies = Vec::from_iter(samples.clone().map(get_latency));
            latencies.sort_unstable();
            latencies.get(latencies.len() / 2).copied().unwrap_or_default()
        };
        Self {
            commit: compute_median(|it| it.commit_latency),
            visible: compute_median(|it| it.visible_latency),
        }
    }
}

impl PhaseReport {
    fn new(samples: &[Sample], phase: Range<Duration>) -> Self {
        let (mut report, mut seconds) = (Self::default(), BTreeMap::<_, Vec<_>>::new());
        for sample in samples {
            let (ended_at, latency) =
                (sample.started_at + sample.commit_latency, sample.commit_latency);
            if sample.started_at >= phase.end || ended_at < phase.start {
                continue;
            }
            let longest = match sample.is_read_then_write {
                true => &mut report.longest_read_then_write,
                false => &mut report.longest_blind_commit,
            };
            *longest = latency.max(*longest);
            report.longest_until_visible = report.longest_until_visible.max(sample.visible_latency);
            let second = sample.started_at.saturating_sub(phase.start).as_secs();
            seconds.entry(second).or_default().push(latency);
        }
        for mut latencies in seconds.into_values() {
            latencies.sort_unstable();
            report.commit_p99 = report.commit_p99.max(latencies[latencies.len() * 99 / 100]);
        }
        let blind =
            samples.iter().filter(|it| phase.contains(&it.started_at) && !it.is_read_then_write);
        [report.one_partition, report.several_partitions] = [false, true].map(|expected| {
            MedianLatencies::new(blind.clone().filter(|it| it.has_several_partitions == expected))
        });
        report
    }
}

/// The measurements of `Profile::Failover`.
#[derive(Clone, Debug, Default)]
pub struct FailoverReport {
    pub before_fault: PhaseReport,
    pub during_fault: PhaseReport,
    pub after_fault: PhaseReport,
    /// From the start of the fault until each partition of the node had another leader.
    pub replacement_time: Option<Duration>,
    /// The most terms that one partition began during and after the fault.
    pub election_count: u64,
}

impl fmt::Display for FailoverReport {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        let phases = [&self.before_fault, &self.during_fault, &self.after_fault];
        for (name, phase) in ["before", "during", "after"].into_iter().zip(phases) {
            let PhaseReport { longest_blind_commit, longest_read_then_write, .. } = phase;
            write!(
                formatter,
                "{name}: blind={} read_then_write={} visible={} p99={}; ",
                longest_blind_commit.as_millis(),
                longest_read_then_write.as_millis(),
                phase.longest_until_visible.as_millis(),
                phase.commit_p99.as_millis(),
            )?;
        }
        let replacement_ms = self.replacement_time.map(|time| time.as_millis());
        write!(formatter, "replaced={replacement_ms:?} elections={}", self.election_count)
    }
}

struct Session {
    process: Rc<Process>,
    lease: Lease,
    tables: Vec<Collection>,
    watch: FrontierWatch,
}

impl Session {
    async fn commit_row(&self, tables: &[Collection], should_read: bool) -> Result<Timestamp> {
        let key = self.process.simulation.draw(0..u64::MAX).to_be_bytes();
        let write_rows = |transaction: &mut jovial_client::Transaction| {
            tables.iter().for_each(|table| transaction.write(table, &key, b"", 1))
        };
        if should_read {
            let targets = [ReadTarget::key(&tables[0], &key)];
            let commit = self.lease.read_then_write(&targets, |_, transaction| {
                write_rows(transaction);
                Ok(())
            });
            return Ok(commit.await?.0);
        }
        let mut transaction = self.lease.begin_transaction();
        write_rows(&mut transaction);
        transaction.commit().await
    }

    async fn measure_commit(&self) -> Sample {
        let simulation = &self.process.simulation;
        let (started_at, first) = (simulation.now(), simulation.draw(0..TABLE_COUNT));
        let mut tables = vec![self.tables[first].clone()];
        if simulation.draw_bool(CROSS_TENANT_PROBABILITY) {
            tables
                .push(self.tables[(first + simulation.draw(1..TABLE_COUNT)) % TABLE_COUNT].clone());
        }
        let is_read_then_write = simulation.draw_bool(READ_THEN_WRITE_PROBABILITY);
        let result = self.commit_row(&tables, is_read_then_write).await;
        let timestamp = result.expect("one faulty node fails no commit");
        let commit_latency = simulation.now() - started_at;
        self.watch.wait_for_upper(&tables[0], timestamp).await.expect("the table exists");
        let visible_latency = simulation.now() - started_at;
        let has_several_partitions =
            tables.iter().any(|it| it.partition() != tables[0].partition());
        let sample = Sample {
            started_at,
            commit_latency,
            visible_latency,
            is_read_then_write,
            has_several_partitions,
        };
        tracing::debug!(process = %self.process.name, ?tables, ?sample, "measured a commit");
        sample
    }
}

/// Returns the latest term of each partition, and the node that leads it.
fn list_leaders(simulation: &Simulation) -> BTreeMap<GroupId, (u64, NodeId)> {
    let mut leaders = BTreeMap::new();
    for node in simulation.world().nodes.values_mut() {
        for status in node.list_statuses() {
            if status.group.is_partition() && status.leader == Some(node.id) {
                let leader = leaders.entry(status.group).or_insert((status.term, node.id));
                *leader = (status.term, node.id).max(*leader);
            }
        }
    }
    leaders
}

async fn starve_node(simulation: &Simulation, id: NodeId, until: Duration) {
    while simulation.now() < until {
        let wait = TIME_SLICE * COMPETITOR_COUNT / 2 * simulation.draw(2..=6) / 2;
        simulation.world().get_node(id).0.paused_until = simulation.now() + wait;
        simulation.sleep(wait + TIME_SLICE).await;
    }
}

async fn inject_fault(simulation: &Simulation, id: NodeId) {
    let until = simulation.now() + PHASE_DURATION;
    tracing::info!(time = ?simulation.now(), node = %id, "injecting a fault");
    match simulation.scenario.faults[0] {
        Fault::Pause => simulation.world().get_node(id).0.paused_until = until,
        Fault::SlowNode => starve_node(simulation, id, until).await,
        _ => {
            {
                let mut world = simulation.world();
                let (node, environment) = world.get_node(id);
                node.end_process(environment, true);
            }
            report_disconnect(simulation, id);
        }
    }
    simulation.sleep_until(until).await;
    let mut world = simulation.world();
    let (node, environment) = world.get_node(id);
    node.start(environment);
}

/// Injects the fault at `start`. Returns a report without the latencies.
async fn run_fault(simulation: &Simulation, start: Duration) -> FailoverReport {
    simulation.sleep_until(start).await;
    let initial = list_leaders(simulation);
    let count_leaderships = |id: &NodeId| initial.values().filter(|it| it.1 == *id).count();
    let busiest = initial.values().map(|it| it.1).max_by_key(count_leaderships);
    let id = busiest.expect("the partitions have leaders");
    let wait_for_replacement = simulation.run_until(start + PHASE_DURATION, async {
        let is_replaced = |leaders: BTreeMap<_, (_, NodeId)>| {
            leaders.len() >= initial.len() && leaders.values().all(|it| it.1 != id)
        };
        loop {
            simulation.sleep(Duration::from_millis(1)).await;
            if is_replaced(list_leaders(simulation)) {
                return simulation.now() - start;
            }
        }
    });
    let ((), replacement_time) = join(inject_fault(simulation, id), wait_for_replacement).await;
    simulation.sleep(PHASE_DURATION).await;
    let count_terms = |(group, (term, _))| Some(term - initial.get(&group)?.0);
    let election_count = list_leaders(simulation).into_iter().filter_map(count_terms).max();
    let election_count = election_count.unwrap_or(0);
    FailoverReport { replacement_time, election_count, ..FailoverReport::default() }
}

pub async fn run_failover_workload(simulation: &Simulation, history: &History) -> FailoverReport {
    let fleet = Fleet::new(simulation, history);
    let operator = fleet.start_process("operator", Role::Operator).await;
    let names = Vec::from_iter((0..TABLE_COUNT).map(|index| format!("tenant-{index}/table")));
    let names = Vec::from_iter(names.iter().map(String::as_str));
    operator.create_collections(&names).await;
    let start_session = async |_| {
        let process = fleet.start_process("session", Role::Session).await;
        let lease = process.open_lease(DEFAULT_LEASE_DURATION).await;
        let resolve = async || process.client.resolve_collections(&names).await;
        let tables = process.retry_call(resolve).await;
        let watch = process.client.watch_frontiers(&tables, FrontierOptions::default());
        Rc::new(Session { process, lease, tables, watch })
    };
    let sessions = join_all((0..SESSION_COUNT).map(start_session)).await;
    simulation.sleep(WARM_UP_DURATION).await;
    let origin = simulation.now() + simulation.draw_delay(PHASE_DURATION / 8);
    let [fault_start, fault_end, end] = [1, 2, 3].map(|count| origin + PHASE_DURATION * count);
    let samples = Rc::new(RefCell::new(Vec::new()));
    let run_load = async {
        let mut calls = Vec::new();
        while simulation.now() < end {
            let session = simulation.choose(&sessions).expect("there are sessions");
            let samples = samples.clone();
            calls.push(simulation.spawn(async move {
                let sample = session.measure_commit().await;
                samples.borrow_mut().push(sample);
            }));
            simulation.sleep_about(COMMIT_INTERVAL).await;
        }
        join_all(calls).await;
    };
    let (report, ()) = join(run_fault(simulation, fault_start), run_load).await;
    let samples = samples.take();
    FailoverReport {
        before_fault: PhaseReport::new(&samples, origin..fault_start - PHASE_DURATION / 8),
        during_fault: PhaseReport::new(&samples, fault_start..fault_end),
        after_fault: PhaseReport::new(&samples, fault_end..end),
        ..report
    }
}
