//! Times the stalls of one large view while its workers fail, and while it is replaced.

use std::cell::Cell;
use std::collections::BTreeMap;
use std::path::Path;
use std::time::{Duration, Instant};

use anyhow::{Context, Result, ensure};
use clap::Args;
use jovial_client::{Collection, CollectionSpec, Lease, LeaseId, ReadTarget, ReadTime};
use jovial_cluster::Signal;
use jovial_services::{
    OperatorWorkload, ViewSpec, create_views, list_assignments, list_view_statuses, replace_view,
    set_replica_count,
};
use serde::Serialize;

use crate::Fleet;

const TIMEOUT: Duration = Duration::from_secs(120);
const PROBE_INTERVAL: Duration = Duration::from_millis(5);
const PROBE_KEY: &[u8] = b"probe";
const VALUE_BYTES: usize = 1000;
const TRANSACTION_ROW_COUNT: usize = 10_000;

#[derive(Clone, Debug, Args)]
pub struct Options {
    /// The rows of the table, each of 1,000 bytes, of which the view is a union
    #[arg(long, default_value_t = 750_000)]
    pub rows: usize,
    /// The cluster's replicas; it has one more worker than that
    #[arg(long, default_value_t = 2)]
    pub replicas: usize,
}

/// What a caller saw from an event until the view had all its replicas again.
#[derive(Debug, Default, Serialize)]
pub struct Phase {
    duration_ms: u128,
    probe_count: usize,
    /// The longest commit, which no view affects.
    max_commit_ms: u128,
    /// The longest time from a commit's acknowledgement to a read of the view at its timestamp.
    max_stall_ms: u128,
}

struct Probe {
    lease: Lease,
    table: Collection,
    view: Collection,
    commit_count: Cell<i64>,
}

/// Returns the phases, by event.
pub async fn run_scenario(
    executable: &Path,
    options: &Options,
) -> Result<BTreeMap<&'static str, Phase>> {
    let mut fleet = Fleet::start(executable, 3).await?;
    let lease = fleet.lease.with_timeout(TIMEOUT);
    let specs = ["t/table", "t/other"].map(CollectionSpec::table);
    let tables = lease.client().create_collections(&specs).await?;
    write_rows(&lease, &tables[0], options.rows).await?;
    write_rows(&lease, &tables[1], options.rows / 100).await?;
    set_replica_count(&lease, "c1", options.replicas).await?;
    fleet.spawn_controller("c1", &[])?;
    for _ in 0..=options.replicas {
        fleet.spawn_worker("c1")?;
    }
    let inputs = Vec::from_iter(tables.iter().map(|table| table.name().to_owned()));
    let (name, cluster, plan) = ("t/view".into(), "c1".into(), "union".into());
    let spec = ViewSpec { name, cluster, plan, inputs: inputs[..1].to_vec() };
    create_views(&lease, &OperatorWorkload, &[spec]).await?;
    let view = lease.client().resolve_collection("t/view").await?;
    wait_for_replicas(&lease, options.replicas, None).await?;
    let probe = Probe { lease, table: tables[0].clone(), view, commit_count: 0.into() };
    let (lease, mut phases) = (&probe.lease, BTreeMap::new());

    let idle = async {
        tokio::time::sleep(Duration::from_secs(5)).await;
        Ok(())
    };
    phases.insert("none", probe.measure_until(idle).await?);
    for (event, signal) in
        [("kill", Signal::SIGKILL), ("freeze", Signal::SIGSTOP), ("drain", Signal::SIGTERM)]
    {
        let worker = list_assignments(lease.client(), "c1").await?[0].worker;
        let membership = lease.client().watch_membership(Some("c1")).next_membership().await?;
        let member = membership.members.iter().find(|it| it.lease == worker);
        let pid = member.context("the worker has lost its lease")?.pid;
        let index = fleet.cluster.services.iter().position(|it| it.pid() == pid);
        let process = &mut fleet.cluster.services[index.context("the worker is unknown")?];
        let inject_fault = async {
            tokio::time::sleep(10 * PROBE_INTERVAL).await;
            process.send_signal(signal);
            wait_for_replicas(lease, options.replicas, Some(worker)).await
        };
        phases.insert(event, probe.measure_until(inject_fault).await?);
        process.kill();
        fleet.spawn_worker("c1")?;
    }
    let replace = async {
        replace_view(lease, &OperatorWorkload, "t/view", "union", &inputs).await?;
        wait_for_replicas(lease, options.replicas, None).await
    };
    phases.insert("replace", probe.measure_until(replace).await?);
    Ok(phases)
}

impl Probe {
    /// Commits a row and reads it from the view, again and again until `event` has completed.
    async fn measure_until(&self, event: impl Future<Output = Result<()>>) -> Result<Phase> {
        let (started_at, is_complete) = (Instant::now(), Cell::new(false));
        let measure = async {
            let mut phase = Phase::default();
            while !is_complete.get() {
                let mut transaction = self.lease.begin_transaction();
                transaction.write(&self.table, PROBE_KEY, b"", 1);
                let sent_at = Instant::now();
                let time = ReadTime::At(transaction.commit().await?);
                let committed_at = Instant::now();
                self.commit_count.set(self.commit_count.get() + 1);
                let targets = [ReadTarget::key(&self.view, PROBE_KEY)];
                let snapshot = self.lease.client().read(&targets, time).await?;
                let (count, expected) =
                    (snapshot.rows(0).map(|row| row.diff).sum::<i64>(), self.commit_count.get());
                ensure!(count == expected, "the view is wrong: count={count}, expected={expected}");
                phase.probe_count += 1;
                phase.max_commit_ms = phase.max_commit_ms.max((committed_at - sent_at).as_millis());
                phase.max_stall_ms = phase.max_stall_ms.max(committed_at.elapsed().as_millis());
                tokio::time::sleep(PROBE_INTERVAL).await;
            }
            Ok(Phase { duration_ms: started_at.elapsed().as_millis(), ..phase })
        };
        let wait = async { event.await.map(|()| is_complete.set(true)) };
        Ok(tokio::try_join!(measure, wait)?.0)
    }
}

/// Waits until the view has `replica_count` current replicas, none of them on `excluded`.
async fn wait_for_replicas(
    lease: &Lease,
    replica_count: usize,
    excluded: Option<LeaseId>,
) -> Result<()> {
    let (client, deadline) = (lease.client(), Instant::now() + TIMEOUT);
    loop {
        let membership = client.watch_membership(Some("c1")).next_membership().await?;
        if membership.members.iter().all(|it| Some(it.lease) != excluded)
            && list_view_statuses(client).await?[0].current_replica_count == replica_count
        {
            return Ok(());
        }
        ensure!(Instant::now() < deadline, "the view lacks a replica: timeout={TIMEOUT:?}");
        tokio::time::sleep(Duration::from_millis(100)).await;
    }
}

async fn write_rows(lease: &Lease, table: &Collection, row_count: usize) -> Result<()> {
    for start in (0..row_count).step_by(TRANSACTION_ROW_COUNT) {
        let mut transaction = lease.begin_transaction();
        for index in start..row_count.min(start + TRANSACTION_ROW_COUNT) {
            transaction.write(table, index.to_string().as_bytes(), &[b'v'; VALUE_BYTES], 1);
            transaction.stage().await?;
        }
        transaction.commit().await?;
    }
    Ok(())
}
