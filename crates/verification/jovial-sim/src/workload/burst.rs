//! The workload of `Profile::Burst`. A closed loop measures the peak. Then an open loop offers
//! a share of it, and more in `BURST_SECS`. `Scenario::open_loop` has the parameters.

use std::cell::RefCell;
use std::collections::BTreeMap;
use std::fmt;
use std::ops::Range;
use std::rc::Rc;
use std::time::Duration;

use futures::future::join_all;
use jovial_client::{Collection, Lease, LeaseState, ReadTime, Result};
use jovial_proto::Role;
use jovial_proto::control::DEFAULT_LEASE_DURATION;

use super::process::{Fleet, Process};
use super::writes::Writer;
use crate::history::History;
use crate::scenario::OpenLoop;
use crate::simulation::Simulation;

const SESSION_COUNT: usize = 30;
const TENANT_COUNT: usize = 100;
const TABLES_PER_TENANT: usize = 4;
const CALIBRATION_CALLERS_PER_SESSION: usize = 10;
const CALIBRATION_WARMUP: Duration = Duration::from_secs(1);
const CALIBRATION_DURATION: Duration = Duration::from_secs(2);
/// The seconds of the open loop.
const BURST_SECS: Range<usize> = 3..13;
const TOTAL_SECS: usize = 33;
/// By this second the calls of the burst have reached their timeout of 10 s, and 3 s more have passed.
const RECOVERED_SECS: usize = BURST_SECS.end + 13;
/// After an outage, each node starts at a random time within this.
const MAX_BOOT_DURATION: Duration = Duration::from_secs(5);
const WINDOW_SECS: usize = 5;
const MIN_GOODPUT_SHARE: f64 = 0.8;

/// One second of the open loop.
#[derive(Clone, Debug, Default)]
struct Second {
    /// The commits that were acknowledged in it.
    commit_count: u32,
    /// Of the commits that started in it. A failure counts as `Duration::MAX`.
    latencies: Vec<Duration>,
}

impl Second {
    fn compute_p99(&self) -> Duration {
        let mut latencies = self.latencies.clone();
        latencies.sort_unstable();
        latencies.get(latencies.len() * 99 / 100).copied().unwrap_or_default()
    }
}

/// The measurements of `Profile::Burst`. Rates are in commits a second.
#[derive(Clone, Debug, Default)]
pub struct BurstReport {
    peak_rate: f64,
    steady_rate: f64,
    burst_rate: f64,
    seconds: Vec<Second>,
    /// By the kind of the error.
    pub failure_counts: BTreeMap<String, u64>,
    pub ended_lease_count: usize,
}

impl BurstReport {
    fn compute_min_goodput(&self, seconds: Range<usize>) -> f64 {
        let count_commits = |window: &[Second]| window.iter().map(|it| it.commit_count).sum();
        let counts = self.seconds[seconds].windows(WINDOW_SECS).map(count_commits);
        f64::from(counts.min().unwrap_or(0u32)) / WINDOW_SECS as f64
    }

    /// Returns the goodput of the burst's worst two consecutive seconds, divided by the peak.
    pub fn compute_min_peak_share(&self) -> f64 {
        let pairs = self.seconds[BURST_SECS].windows(2);
        let count = pairs.map(|it| it[0].commit_count + it[1].commit_count).min().unwrap_or(0);
        f64::from(count) / 2.0 / self.peak_rate
    }

    /// Returns the seconds from the first commit after an outage to the last second in which over 1%
    /// of the new commits failed.
    pub fn count_failing_secs_after_outage(&self) -> usize {
        let later = self.seconds[BURST_SECS.start + 1..].iter();
        let resumed = Vec::from_iter(later.skip_while(|it| it.commit_count == 0));
        assert!(!resumed.is_empty(), "commits have not resumed: {self}");
        resumed.iter().rposition(|it| it.compute_p99() == Duration::MAX).unwrap_or(0)
    }

    /// Returns the targets that the run has missed: 80% of the peak in every 5 s of the burst, 80% of the
    /// steady rate in every later 5 s, a normal p99 3 s after the burst's last timeout, and no ended lease.
    pub fn list_misses(&self) -> Vec<String> {
        let mut misses = Vec::new();
        for (phase, seconds, expected) in [
            ("in", BURST_SECS, self.peak_rate.min(self.burst_rate)),
            ("after", BURST_SECS.end..TOTAL_SECS, self.steady_rate),
        ] {
            let goodput = self.compute_min_goodput(seconds);
            if goodput < MIN_GOODPUT_SHARE * expected {
                misses.push(format!(
                    "goodput is too low {phase} the burst: goodput={goodput:.0}, expected={expected:.0}"
                ));
            }
        }
        let baseline_p99 = self.seconds[BURST_SECS.start - 2].compute_p99();
        assert!(baseline_p99.as_secs() < 1, "the steady load is an overload: {self}");
        let normal_p99 = (3 * baseline_p99).max(baseline_p99 + Duration::from_millis(100));
        let last_seconds = &self.seconds[RECOVERED_SECS..TOTAL_SECS];
        let slow_count = last_seconds.iter().filter(|it| it.compute_p99() > normal_p99).count();
        if slow_count > 1 {
            misses.push(format!(
                "the p99 has not recovered: slow_second_count={slow_count}, normal_p99={normal_p99:.0?}"
            ));
        }
        if self.ended_lease_count > 0 {
            misses.push(format!("healthy leases ended: count={}", self.ended_lease_count));
        }
        misses
    }
}

impl fmt::Display for BurstReport {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        let Self { peak_rate, burst_rate, failure_counts, .. } = self;
        let describe_p99 = |second: &Second| match second.compute_p99() {
            Duration::MAX => "failed".to_owned(),
            p99 => p99.as_millis().to_string(),
        };
        let commit_counts = Vec::from_iter(self.seconds.iter().map(|it| it.commit_count));
        let p99s = Vec::from_iter(self.seconds.iter().map(describe_p99)).join(", ");
        writeln!(
            formatter,
            "peak_rate={peak_rate:.0}, burst_rate={burst_rate:.0}, burst_secs={BURST_SECS:?}"
        )?;
        writeln!(formatter, "commits by second: {commit_counts:?}")?;
        writeln!(formatter, "p99 by second, ms: [{p99s}]")?;
        write!(formatter, "failures: {failure_counts:?}")
    }
}

struct Session {
    process: Rc<Process>,
    lease: Lease,
    /// Those of each tenant are adjacent.
    tables: Vec<Collection>,
}

impl Session {
    /// Commits to all tables of a tenant, or rarely to one table of each of two.
    async fn commit_rows(&self) -> Result<()> {
        let simulation = &self.process.simulation;
        let OpenLoop { cross_tenant_probability, hot_tenant_probability, .. } =
            simulation.scenario.open_loop;
        let is_hot = hot_tenant_probability > 0.0 && simulation.draw_bool(hot_tenant_probability);
        let tenant = if is_hot { 0 } else { simulation.draw(0..TENANT_COUNT) };
        let mut tables = self.tables[tenant * TABLES_PER_TENANT..][..TABLES_PER_TENANT].to_vec();
        if simulation.draw_bool(cross_tenant_probability) {
            let other = (tenant + simulation.draw(1..TENANT_COUNT)) % TENANT_COUNT;
            tables = vec![tables[0].clone(), self.tables[other * TABLES_PER_TENANT].clone()];
        }
        Writer::new(&self.process, &self.lease).insert_into_all(tables).await
    }
}

/// Returns the commits a second of a closed loop.
async fn measure_peak(simulation: &Simulation, sessions: &[Rc<Session>]) -> f64 {
    let start = simulation.now() + CALIBRATION_WARMUP;
    let measured = start..start + CALIBRATION_DURATION;
    let count_commits = async |session: &Rc<Session>| {
        let mut commit_count = 0;
        while simulation.now() < measured.end {
            let is_committed = session.commit_rows().await.is_ok();
            commit_count += u32::from(is_committed && measured.contains(&simulation.now()));
        }
        commit_count
    };
    let callers = sessions.iter().flat_map(|it| [it; CALIBRATION_CALLERS_PER_SESSION]);
    let commit_count: u32 = join_all(callers.map(count_commits)).await.into_iter().sum();
    f64::from(commit_count) / CALIBRATION_DURATION.as_secs_f64()
}

/// Cuts the power of all nodes at the start of the burst, for `OpenLoop::outage_duration`.
async fn inject_outage(simulation: Simulation) {
    let duration = simulation.scenario.open_loop.outage_duration;
    if duration.is_zero() {
        return;
    }
    simulation.sleep(Duration::from_secs(BURST_SECS.start as u64)).await;
    let ids = Vec::from_iter(simulation.world().nodes.keys().copied());
    for id in &ids {
        let mut world = simulation.world();
        let (node, environment) = world.get_node(*id);
        node.end_process(environment, false);
    }
    simulation.sleep(duration).await;
    for id in ids {
        let simulation = simulation.clone();
        simulation.clone().spawn_detached(async move {
            simulation.sleep(simulation.draw(Duration::ZERO..MAX_BOOT_DURATION)).await;
            let mut world = simulation.world();
            let (node, environment) = world.get_node(id);
            node.start(environment);
        });
    }
}

/// Starts commits at random times, however many are in flight, and waits for the last.
async fn run_open_loop(simulation: &Simulation, sessions: &[Rc<Session>]) -> BurstReport {
    let peak_rate = measure_peak(simulation, sessions).await;
    let steady_rate = simulation.scenario.open_loop.steady_load_share * peak_rate;
    let burst_rate = simulation.scenario.open_loop.burst_multiplier * steady_rate;
    let outage = simulation.spawn(inject_outage(simulation.clone()));
    let seconds = vec![Second::default(); TOTAL_SECS];
    let report =
        BurstReport { peak_rate, steady_rate, burst_rate, seconds, ..BurstReport::default() };
    let (report, origin, mut calls) = (Rc::new(RefCell::new(report)), simulation.now(), Vec::new());
    let get_second = move |time: Duration| (time - origin).as_secs() as usize;
    while get_second(simulation.now()) < TOTAL_SECS {
        let started_at = simulation.now();
        let session = simulation.choose(sessions).expect("there are sessions");
        let report = report.clone();
        calls.push(simulation.spawn(async move {
            let result = session.commit_rows().await;
            let (now, mut report) = (session.process.simulation.now(), report.borrow_mut());
            let latency = if result.is_ok() { now - started_at } else { Duration::MAX };
            report.seconds[get_second(started_at)].latencies.push(latency);
            if let Err(error) = result {
                *report.failure_counts.entry(format!("{:?}", error.kind)).or_default() += 1;
            } else if let Some(second) = report.seconds.get_mut(get_second(now)) {
                second.commit_count += 1;
            }
        }));
        let is_burst = BURST_SECS.contains(&get_second(started_at));
        let rate = if is_burst { burst_rate } else { steady_rate };
        simulation.sleep_about(Duration::from_secs(1).div_f64(rate)).await;
    }
    outage.await;
    join_all(calls).await;
    report.take()
}

/// Runs the load, and then reads every table, so that the checker sees each commit's effect.
pub async fn run_burst_workload(simulation: &Simulation, history: &History) -> BurstReport {
    let fleet = Fleet::new(simulation, history);
    let operator = fleet.start_process("operator", Role::Operator).await;
    let create_name = |index| format!("tenant-{}/{index}", index / TABLES_PER_TENANT);
    let names = Vec::from_iter((0..TENANT_COUNT * TABLES_PER_TENANT).map(create_name));
    let names = Vec::from_iter(names.iter().map(String::as_str));
    operator.create_collections(&names).await;
    let start_session = async |_| {
        let process = fleet.start_process("session", Role::Session).await;
        let lease = process.open_lease(DEFAULT_LEASE_DURATION).await;
        let resolve = async || process.client.resolve_collections(&names).await;
        let tables = process.retry_call(resolve).await;
        Rc::new(Session { process, lease, tables })
    };
    let sessions = join_all((0..SESSION_COUNT).map(start_session)).await;
    let report = run_open_loop(simulation, &sessions).await;
    let ended_lease_count =
        sessions.iter().filter(|it| it.lease.state() == LeaseState::Fenced).count();
    let reader = &sessions[0];
    let read_tables = async |tables| {
        let read = async || reader.process.read_snapshot(tables, ReadTime::Latest).await;
        reader.process.retry_call(read).await
    };
    join_all(reader.tables.chunks(TABLES_PER_TENANT).map(read_tables)).await;
    BurstReport { ended_lease_count, ..report }
}
