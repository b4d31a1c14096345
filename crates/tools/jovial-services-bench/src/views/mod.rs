//! Views under an open-loop load through the sessions.
//!
//! *Commit-to-view* is the time from a transaction's scheduled send until a subscriber has seen the
//! upper of a view pass its timestamp. There is one sample for each view that depends on a table of
//! the transaction, directly or through another view.

mod faults;
mod layout;
mod load;
mod observer;
mod oracle;

use std::collections::BTreeMap;
use std::path::Path;
use std::time::{Duration, Instant};

use anyhow::{Context, Result, ensure};
use clap::Args;
use futures::StreamExt;
use jovial_client::ReadTime;
use serde::Serialize;

pub use self::faults::{ControllerFault, start_hanging_controller};
use self::layout::Layout;
use self::load::Commit;
use self::observer::UpperHistory;
pub use self::oracle::check_view;
use crate::{Fleet, Latency};

/// The index of the cluster whose controller fails.
const FAULTED_CLUSTER: usize = 0;

const CATCH_UP_TIMEOUT: Duration = Duration::from_secs(60);

#[derive(Clone, Debug, Args)]
pub struct Options {
    #[arg(long, default_value_t = 3)]
    pub nodes: usize,
    #[arg(long, default_value_t = 40)]
    pub clusters: usize,
    /// Workers per cluster
    #[arg(long, default_value_t = 5)]
    pub workers: usize,
    #[arg(long, default_value_t = 30)]
    pub sessions: usize,
    #[arg(long, default_value_t = 1000)]
    pub views: usize,
    /// Table writes a second; each transaction writes two tables
    #[arg(long, default_value_t = 8000.0)]
    pub writes_per_sec: f64,
    #[arg(long, default_value = "60s", value_parser = humantime::parse_duration)]
    pub duration: Duration,
    /// How often a worker is replaced, alternately after SIGKILL and SIGTERM; 0s for never
    #[arg(long, default_value = "2s", value_parser = humantime::parse_duration)]
    pub worker_exit_interval: Duration,
    /// Fails the only controller of cluster c1 for the second half of the run
    #[arg(long)]
    pub controller_fault: Option<ControllerFault>,
    #[arg(long, default_value_t = 1)]
    pub seed: u64,
}

#[derive(Debug, Serialize)]
pub struct Report {
    pub table_writes_per_sec: f64,
    pub commit_ms: Latency,
    pub commit_to_view_ms: Latency,
    /// For the clusters other than c1, in each half of the run.
    pub other_clusters_commit_to_view_ms: [Latency; 2],
    /// For c1, in each half of the run.
    pub first_cluster_commit_to_view_ms: [Latency; 2],
    /// The longest that the since of a table of c1, and of any other cluster, stood still.
    pub first_cluster_pinned_secs: f64,
    pub other_clusters_pinned_secs: f64,
    pub replaced_worker_count: usize,
    pub checked_view_count: usize,
    /// Checks that the store refused or did not answer in time.
    pub refused_check_count: usize,
    pub cpu_cores: BTreeMap<String, f64>,
    pub peak_memory_mib: BTreeMap<String, u64>,
    pub violations: Vec<String>,
}

pub async fn run_scenario(executable: &Path, options: &Options) -> Result<Report> {
    let counts = [options.clusters, options.workers, options.sessions, options.views];
    ensure!(!counts.contains(&0), "clusters, workers, sessions and views must be above 0");
    let mut fleet = Fleet::start(executable, options.nodes).await?;
    let mut faults = faults::Faults::start_clusters(&mut fleet, options)?;
    let mut sessions = Vec::new();
    for _ in 0..options.sessions {
        sessions.push(fleet.spawn_session(&[]).await?.1);
    }
    let layout = Layout::create(&fleet.lease, options).await?;
    let uppers = UpperHistory::start(&fleet.client, &layout);
    uppers.wait_for_views(&fleet.client).await.context("the views did not start")?;

    let (client, lease) = (fleet.client.clone(), fleet.lease.clone());
    let (start, initial_cpu_seconds) = (Instant::now(), fleet.measure_cpu_seconds());
    let end = start + options.duration;
    let (commits, pinned_secs, mut checks, replaced_worker_count) = tokio::join!(
        tokio::spawn(load::run_load(sessions, layout.get_table_names(), options.clone(), start)),
        observer::measure_pinned_secs(&client, &layout, end),
        oracle::sample_views(&lease, &layout, options.seed, end),
        faults.inject_faults(&mut fleet, start),
    );
    let mut cpu_cores = BTreeMap::<String, f64>::new();
    for (process, seconds) in fleet.measure_cpu_seconds() {
        let used = seconds - initial_cpu_seconds.get(&process).unwrap_or(&0.0);
        *cpu_cores.entry(process.0).or_default() += used / start.elapsed().as_secs_f64();
    }
    faults.repair_controller(&mut fleet)?;
    uppers.wait_for_views(&client).await.context("the views did not catch up")?;
    let final_checks = layout.views.iter().map(|view| {
        check_view(&lease, &view.output, view.operator, &view.inputs, ReadTime::Latest)
    });
    for result in futures::stream::iter(final_checks).buffer_unordered(64).collect::<Vec<_>>().await
    {
        checks.push(Ok(result?));
    }

    let commits = commits??;
    let measure =
        |select: &dyn Fn(usize, &Commit) -> bool| uppers.measure(&layout, &commits, select);
    let measure_halves = |is_faulted: bool| {
        [true, false].map(|is_first_half| {
            measure(&|cluster, commit| {
                (cluster == FAULTED_CLUSTER) == is_faulted
                    && (commit.scheduled_at < start + options.duration / 2) == is_first_half
            })
        })
    };
    let acknowledged = commits.iter().filter(|commit| commit.outcome.is_some());
    let table_write_count: usize = acknowledged.map(|commit| commit.tables.len()).sum();
    let [first_cluster_pinned_secs, other_clusters_pinned_secs] = pinned_secs;
    Ok(Report {
        table_writes_per_sec: table_write_count as f64 / options.duration.as_secs_f64(),
        commit_ms: commits.iter().map(|commit| commit.outcome.map(|outcome| outcome.1)).collect(),
        commit_to_view_ms: measure(&|_, _| true),
        other_clusters_commit_to_view_ms: measure_halves(false),
        first_cluster_commit_to_view_ms: measure_halves(true),
        first_cluster_pinned_secs,
        other_clusters_pinned_secs,
        replaced_worker_count: replaced_worker_count?,
        checked_view_count: checks.iter().flatten().count(),
        refused_check_count: checks.iter().filter(|check| check.is_err()).count(),
        cpu_cores,
        peak_memory_mib: fleet.measure_peak_memory_mib(),
        violations: checks.into_iter().flatten().flatten().collect(),
    })
}
