//! The controller of one cluster.
//!
//! Every controller, elected or standby, follows the view definitions and holds the inputs under
//! its own process lease, so a successor has its holds before it is elected. Only the elected one
//! writes assignments, and it does so under the election's child lease, which the epoch fences.
//!
//! All of it runs in one task together with the watchdog's reset, so a hang in any part ends the
//! lease.

mod holds;
mod placement;

use std::collections::BTreeSet;
use std::convert::Infallible;
use std::sync::Arc;

use jovial_client::{
    Client, CollectionId, ErrorKind, Leadership, Lease, Member, OwnerKind, ReadTarget, ReadTime,
    Result, Snapshot, Transaction,
};
use tokio::sync::watch;
use tokio_util::sync::CancellationToken;

use self::holds::InputHolds;
use crate::catalog::{ensure_table, replace_contents};
use crate::cluster::{ClusterSettings, DEFAULT_REPLICA_COUNT};
use crate::definition::{
    DefinitionRecord, decode_records, encode_record, get_assignments_table_spec,
    get_clusters_table_spec, get_replicas_table_spec, get_views_table_spec, validate_cluster_name,
};
use crate::metrics::{GaugeShare, METRICS};
use crate::mirror::{follow_selected_records, follow_table};
use crate::outlines::read_outlines;
use crate::replica::{Reports, encode_failure_key, encode_worker_key};
use crate::retry::{RETRY_DELAY, serve_under_leases};
use crate::{ProcessOptions, ViewDefinition, Workload, retry_transient};

/// Runs a controller of `options.cluster` until `shutdown`. If it is elected then and there is a
/// standby, it first hands over: it acts until its epoch expires, and the standby acts from then.
///
/// It outlasts store outages and the loss of its lease. It fails only on an error that no retry
/// can resolve, such as `denied`.
pub async fn run_controller(
    client: &Client,
    options: &ProcessOptions,
    workload: Arc<dyn Workload>,
    shutdown: &CancellationToken,
) -> Result<()> {
    validate_cluster_name(&options.cluster)?;
    let lease_options = options.to_lease_options(OwnerKind::Controller);
    serve_under_leases(client, lease_options, shutdown, |lease| {
        let controller = Controller {
            lease,
            cluster: &options.cluster,
            workload: &*workload,
            views: watch::Sender::default(),
            replica_count: watch::Sender::default(),
            reports: watch::Sender::default(),
            dropped_outputs: watch::Sender::default(),
            members: watch::Sender::default(),
        };
        controller.run(shutdown)
    })
    .await
}

struct Controller<'a> {
    lease: Lease,
    cluster: &'a str,
    workload: &'a dyn Workload,
    /// The cluster's views, or `None` until they are read.
    views: watch::Sender<Option<Arc<[DefinitionRecord]>>>,
    /// `None` until it is read.
    replica_count: watch::Sender<Option<usize>>,
    /// Empty until they are read, which only keeps the replicas that are moving.
    reports: watch::Sender<Arc<Reports>>,
    /// The outputs of those `views` that were dropped as collections, and are not assigned.
    dropped_outputs: watch::Sender<BTreeSet<CollectionId>>,
    /// The cluster's processes that are not leaving, or `None` until they are read.
    members: watch::Sender<Option<Vec<Member>>>,
}

impl Controller<'_> {
    async fn run(self, shutdown: &CancellationToken) -> Result<()> {
        tokio::select! {
            Err(error) = self.follow_views() => Err(error),
            Err(error) = self.follow_settings() => Err(error),
            Err(error) = self.follow_reports() => Err(error),
            Err(error) = self.follow_members() => Err(error),
            Err(error) = self.maintain_holds() => Err(error),
            result = self.campaign_until(shutdown) => result,
        }
    }

    async fn follow_views(&self) -> Result<Infallible> {
        let client = self.lease.client();
        let create = || ensure_table(client, get_views_table_spec());
        let table = retry_transient("create the table of views", create).await?;
        let is_own = |record: &DefinitionRecord| record.view.cluster == self.cluster;
        follow_selected_records(&self.lease, table.name(), is_own, |views| {
            self.views.send_replace(Some(views.into()));
        })
        .await
    }

    async fn follow_settings(&self) -> Result<Infallible> {
        let table_name = get_clusters_table_spec().name;
        follow_table(&self.lease, &table_name, |settings: Vec<ClusterSettings>| {
            let own = settings.iter().find(|it| it.cluster == self.cluster);
            let replica_count = own.map_or(DEFAULT_REPLICA_COUNT, |it| it.replica_count);
            self.replica_count.send_replace(Some(replica_count));
        })
        .await
    }

    async fn follow_reports(&self) -> Result<Infallible> {
        follow_table(&self.lease, &get_replicas_table_spec(self.cluster).name, |reports| {
            self.reports.send_replace(Arc::new(Reports::from_iter(reports)));
        })
        .await
    }

    async fn follow_members(&self) -> Result<Infallible> {
        let mut membership = self.lease.client().watch_membership(Some(self.cluster));
        let mut worker_count = GaugeShare::new(&METRICS.cluster_workers, 0);
        loop {
            let mut members = membership.next_membership().await?.members;
            members.retain(|member| !member.is_leaving);
            worker_count
                .set_value(members.iter().filter(|it| it.kind == OwnerKind::Worker).count());
            self.members.send_replace(Some(members));
        }
    }

    async fn maintain_holds(&self) -> Result<Infallible> {
        let mut holds = InputHolds::new(&self.lease);
        let mut changes = self.views.subscribe();
        let mut view_count = GaugeShare::new(&METRICS.cluster_views, 0);
        loop {
            let views = changes.borrow_and_update().clone().unwrap_or_default();
            let definitions = views.iter().flat_map(DefinitionRecord::iter_definitions).cloned();
            holds.reconcile(&Vec::from_iter(definitions)).await?;
            if *self.dropped_outputs.borrow() != *holds.dropped_outputs() {
                self.dropped_outputs.send_replace(holds.dropped_outputs().clone());
            }
            view_count.set_value(views.len());
            METRICS.view_lag_seconds.set(holds.get_view_lag().as_secs_f64());
            let _ = tokio::time::timeout(holds::DOWNGRADE_INTERVAL, changes.changed()).await;
        }
    }

    async fn campaign_until(&self, shutdown: &CancellationToken) -> Result<()> {
        let election = self.lease.open_election(&format!("controller/{}", self.cluster));
        while let Some(result) = shutdown.run_until_cancelled(election.campaign()).await {
            let leadership = result?;
            let epoch = leadership.epoch();
            tracing::info!(cluster = self.cluster, %epoch, "elected");
            let _elected = GaugeShare::new(&METRICS.elected, 1);
            tokio::select! {
                Err(error) = self.maintain_assignments(&leadership) => {
                    if error.kind != ErrorKind::Fenced {
                        return Err(error);
                    }
                }
                () = self.maintain_replica_table(&leadership) => {}
                () = leadership.wait_until_ended() => {}
                () = self.hand_over_after(shutdown, &leadership) => {}
            }
            tracing::info!(cluster = self.cluster, %epoch, "no longer elected");
        }
        Ok(())
    }

    async fn hand_over_after(&self, shutdown: &CancellationToken, leadership: &Leadership) {
        shutdown.cancelled().await;
        let mut members = self.members.subscribe();
        let is_standby = |member: &Member| {
            member.kind == OwnerKind::Controller && member.lease != self.lease.id()
        };
        let has_no_standby = |members: &Option<Vec<_>>| !members.iter().flatten().any(is_standby);
        let result = tokio::select! {
            biased;
            _ = members.wait_for(has_no_standby) => Ok(()),
            result = leadership.hand_over() => result,
        };
        if let Err(error) = result {
            tracing::warn!(%error, "handover failed");
        }
    }

    async fn maintain_assignments(&self, leadership: &Leadership) -> Result<Infallible> {
        let (mut view_changes, mut member_changes) =
            (self.views.subscribe(), self.members.subscribe());
        let mut drop_changes = self.dropped_outputs.subscribe();
        let (mut count_changes, mut report_changes) =
            (self.replica_count.subscribe(), self.reports.subscribe());
        loop {
            let replica_count = *count_changes.borrow_and_update();
            let reports = report_changes.borrow_and_update().clone();
            let dropped_outputs = drop_changes.borrow_and_update().clone();
            let views = view_changes.borrow_and_update().clone();
            let members = member_changes.borrow_and_update().clone();
            if let (Some(views), Some(members), Some(replica_count)) =
                (views, members, replica_count)
            {
                let mut views = views.to_vec();
                views.retain(|record| !dropped_outputs.contains(&record.view.output.id));
                let workers = members.iter().filter(|member| member.kind == OwnerKind::Worker);
                let request = placement::Request {
                    epoch: leadership.epoch(),
                    views: &views,
                    workers: &workers.map(|member| member.lease).collect(),
                    replica_count,
                    reports: &reports,
                };
                if let Err(error) = self.write_assignments(leadership, &request).await {
                    if matches!(error.kind, ErrorKind::Fenced | ErrorKind::Denied) {
                        return Err(error);
                    }
                    tracing::warn!(%error, "retrying to write assignments");
                    tokio::time::sleep(RETRY_DELAY).await;
                    continue;
                }
            }
            tokio::select! {
                _ = view_changes.changed() => {}
                _ = drop_changes.changed() => {}
                _ = count_changes.changed() => {}
                _ = report_changes.changed() => {}
                _ = member_changes.changed() => {}
            }
        }
    }

    /// Creates the table of the workers' reports, and removes those of workers that have left and of
    /// failed replacements that have been withdrawn. No assignment waits for that.
    async fn maintain_replica_table(&self, leadership: &Leadership) {
        let (mut changes, mut view_changes) = (self.members.subscribe(), self.views.subscribe());
        loop {
            let members = changes.borrow_and_update().clone();
            if let Some(members) = members
                && let Err(error) = self.remove_old_reports(leadership, &members).await
            {
                tracing::warn!(%error, "retrying to remove the reports of old workers");
                changes.mark_changed();
                tokio::time::sleep(RETRY_DELAY).await;
            }
            loop {
                tokio::select! {
                    _ = changes.changed() => break,
                    _ = view_changes.changed() => if self.reports.borrow().has_failures() { break },
                }
            }
        }
    }

    async fn remove_old_reports(&self, leadership: &Leadership, members: &[Member]) -> Result<()> {
        let table =
            ensure_table(self.lease.client(), get_replicas_table_spec(self.cluster)).await?;
        let targets = [ReadTarget::all(&table)];
        let snapshot = self.lease.client().read(&targets, ReadTime::Latest).await?;
        let mut keys = BTreeSet::from_iter(snapshot.rows(0).map(|row| row.key));
        members.iter().for_each(|member| _ = keys.remove(&encode_worker_key(member.lease)[..]));
        if Reports::from_iter(decode_records(snapshot.rows(0))).has_failures() {
            // `self.views` may be older than the snapshot.
            for record in read_outlines(self.lease.client(), None).await? {
                keys.remove(&encode_failure_key(&record.view)[..]);
            }
        }
        // One key at a time, so that the reports of live workers cause no conflict.
        for key in keys {
            let plan = |snapshot: &Snapshot, transaction: &mut Transaction| {
                Ok(replace_contents(transaction, &table, snapshot, std::iter::empty()))
            };
            leadership.read_then_write(&[ReadTarget::key(&table, key)], plan).await?;
        }
        Ok(())
    }

    /// Reads the assignments and commits the difference, so a retry or a successor needs no state.
    async fn write_assignments(
        &self,
        leadership: &Leadership,
        request: &placement::Request<'_>,
    ) -> Result<()> {
        let spec = get_assignments_table_spec(self.cluster);
        let table = ensure_table(self.lease.client(), spec).await?;
        let plan = |snapshot: &Snapshot, transaction: &mut Transaction| {
            let current = decode_records(snapshot.rows(0));
            let assignments = request.assign_views(&current, |view| self.estimate_load(view));
            let rows = assignments.iter().map(|assignment| {
                (assignment.view.output.name.as_bytes(), encode_record(assignment))
            });
            Ok(replace_contents(transaction, &table, snapshot, rows))
        };
        let targets = [ReadTarget::all(&table)];
        let (_, changed_row_count) = leadership.read_then_write(&targets, plan).await?;
        if changed_row_count > 0 {
            let worker_count = request.workers.len();
            tracing::info!(changed_row_count, worker_count, "assigned views");
        }
        Ok(())
    }

    fn estimate_load(&self, view: &ViewDefinition) -> u32 {
        let validation = self.workload.validate_plan(&view.plan, view.inputs.len());
        validation.map_or(1, |()| self.workload.estimate_load(view))
    }
}
