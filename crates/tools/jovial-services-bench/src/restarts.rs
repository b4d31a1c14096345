//! Times how long after the restart of each kind of process its work resumes.

use std::collections::BTreeMap;
use std::path::Path;
use std::time::{Duration, Instant};

use anyhow::Result;
use clap::Args;
use jovial_api::ListViewsRequest;
use jovial_client::{Collection, CollectionSpec, Lease, ReadTarget, ReadTime};
use jovial_cluster::Signal;
use jovial_services::{OperatorWorkload, ViewSpec, create_views};

use crate::Fleet;

const TIMEOUT: Duration = Duration::from_secs(120);

#[derive(Clone, Debug, Args)]
pub struct Options {
    /// The rows of the table, each with its own key, that one view counts
    #[arg(long, default_value_t = 1_000_000)]
    pub rows: usize,
}

/// Returns milliseconds, by event.
pub async fn run_scenario(
    executable: &Path,
    options: &Options,
) -> Result<BTreeMap<&'static str, u128>> {
    let mut fleet = Fleet::start(executable, 3).await?;
    let lease = fleet.lease.with_timeout(TIMEOUT);
    let table =
        lease.client().create_collections(&[CollectionSpec::table("t/table")]).await?.remove(0);
    commit_rows(&lease, &table, options.rows).await?;
    let (session, mut stub) = fleet.spawn_session(&[]).await?;
    fleet.spawn_controller("c1", &[])?;
    let mut worker = fleet.spawn_worker("c1")?;
    let mut timings = BTreeMap::new();

    let (started_at, inputs) = (Instant::now(), vec![table.name().into()]);
    let spec =
        ViewSpec { name: "t/view".into(), cluster: "c1".into(), plan: "count".into(), inputs };
    create_views(&lease, &OperatorWorkload, &[spec]).await?;
    let view = [ReadTarget::key(&lease.client().resolve_collection("t/view").await?, b"0")];
    let read_view = async || lease.client().read(&view, ReadTime::Latest).await;
    read_view().await?;
    timings.insert("view_created_to_read", started_at.elapsed().as_millis());

    for (name, signal) in [
        ("worker_stopped_to_view_read", Signal::SIGTERM),
        ("worker_killed_to_view_read", Signal::SIGKILL),
    ] {
        let started_at = Instant::now();
        fleet.cluster.services[worker].send_signal(signal);
        fleet.cluster.services[worker].wait_for_exit(started_at + TIMEOUT);
        worker = fleet.spawn_worker("c1")?;
        commit_rows(&lease, &table, 1).await?;
        read_view().await?;
        timings.insert(name, started_at.elapsed().as_millis());
    }

    let started_at = Instant::now();
    fleet.cluster.services[session].restart()?;
    while stub.list_views(ListViewsRequest::default()).await.is_err() {
        fleet.cluster.services[session].ensure_running()?;
        tokio::time::sleep(Duration::from_millis(1)).await;
    }
    timings.insert("session_killed_to_call", started_at.elapsed().as_millis());

    let started_at = Instant::now();
    fleet.cluster.nodes.iter_mut().for_each(|node| node.kill());
    fleet.cluster.nodes.iter_mut().try_for_each(|node| node.restart())?;
    commit_rows(&lease, &table, 1).await?;
    timings.insert("store_killed_to_commit", started_at.elapsed().as_millis());
    read_view().await?;
    timings.insert("store_killed_to_view_read", started_at.elapsed().as_millis());
    Ok(timings)
}

async fn commit_rows(lease: &Lease, table: &Collection, row_count: usize) -> Result<()> {
    let mut transaction = lease.begin_transaction();
    for index in 0..row_count {
        transaction.write(table, index.to_string().as_bytes(), &[b'v'; 52], 1);
        transaction.stage().await?;
    }
    Ok(transaction.commit().await.map(drop)?)
}
