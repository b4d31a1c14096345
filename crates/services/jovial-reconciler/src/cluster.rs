//! The settings of compute clusters, in the table `system/clusters`, and their summaries.

use std::collections::BTreeMap;

use jovial_client::{
    Client, Error, Lease, OwnerKind, ReadTarget, Result, Snapshot, Timestamp, Transaction,
};
use serde::{Deserialize, Serialize};

use crate::ViewState;
use crate::catalog::{ensure_table, list_outlines, read_records, replace_contents};
use crate::definition::{
    decode_records, encode_record, get_clusters_table_spec, validate_cluster_name,
};
use crate::view_state::Observation;

pub(crate) const DEFAULT_REPLICA_COUNT: usize = 1;
/// Each replica reads all inputs and sends every append.
const MAX_REPLICA_COUNT: usize = 16;

/// A row of the table. A cluster without one has the defaults.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub(crate) struct ClusterSettings {
    pub cluster: String,
    pub replica_count: usize,
    /// Above the issue time of every call that began before the one that wrote the row.
    #[serde(default)]
    pub changed_at: Timestamp,
}

/// A compute cluster that has a controller, a worker, a view or a setting.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize)]
pub struct ClusterStatus {
    /// The cluster's name.
    pub name: String,
    /// How many workers maintain each view, if there are that many.
    pub replica_count: usize,
    /// The live controllers, elected or standby.
    pub controller_count: usize,
    /// The live workers.
    pub worker_count: usize,
    /// All views.
    pub view_count: usize,
    /// The views that are [`ViewState::Hydrating`].
    pub hydrating_view_count: usize,
    /// The views that are [`ViewState::Failed`].
    pub failed_view_count: usize,
    /// The current views that have fewer than `replica_count` current replicas.
    pub under_replicated_view_count: usize,
}

/// Has `replica_count` workers maintain each view of `cluster`, which need not be running.
pub async fn set_replica_count(lease: &Lease, cluster: &str, replica_count: usize) -> Result<()> {
    set_issued_replica_count(lease, cluster, replica_count, None).await
}

/// Like [`set_replica_count`] for a request that was issued at the timestamp `issued_at`. A count that
/// has been set since then stays, as if this request had come just before it.
pub async fn set_issued_replica_count(
    lease: &Lease,
    cluster: &str,
    replica_count: usize,
    issued_at: Option<Timestamp>,
) -> Result<()> {
    validate_cluster_name(cluster)?;
    if !(1..=MAX_REPLICA_COUNT).contains(&replica_count) {
        return Err(Error::invalid(format!(
            "a cluster has 1 to {MAX_REPLICA_COUNT} replicas: replica_count={replica_count}"
        )));
    }
    let table = ensure_table(lease.client(), get_clusters_table_spec()).await?;
    let plan = |snapshot: &Snapshot, transaction: &mut Transaction| {
        let current = decode_records::<ClusterSettings>(snapshot.rows(0));
        if current.iter().all(|it| issued_at.is_none_or(|issued_at| it.changed_at <= issued_at)) {
            let changed_at = snapshot.timestamp().next();
            let settings = ClusterSettings { cluster: cluster.into(), replica_count, changed_at };
            let row = (cluster.as_bytes(), encode_record(&settings));
            replace_contents(transaction, &table, snapshot, [row].into_iter());
        }
        Ok(())
    };
    lease.read_then_write(&[ReadTarget::key(&table, cluster.as_bytes())], plan).await.map(drop)
}

/// Returns the compute clusters, in order of name.
pub async fn list_clusters(client: &Client) -> Result<Vec<ClusterStatus>> {
    let table_name = get_clusters_table_spec().name;
    let settings = read_records::<ClusterSettings>(client, &table_name);
    let (settings, records) = tokio::try_join!(settings, list_outlines(client))?;
    let mut membership = client.watch_membership(None);
    let (observation, membership) =
        tokio::try_join!(Observation::collect(client, &records), membership.next_membership())?;
    let mut clusters = BTreeMap::new();
    for settings in settings.into_iter().filter(|it| it.replica_count != DEFAULT_REPLICA_COUNT) {
        ensure_cluster(&mut clusters, &settings.cluster).replica_count = settings.replica_count;
    }
    for member in membership.members.iter().filter(|member| !member.is_leaving) {
        match (&member.cluster, member.kind) {
            (Some(name), OwnerKind::Controller) => {
                ensure_cluster(&mut clusters, name).controller_count += 1;
            }
            (Some(name), OwnerKind::Worker) => {
                ensure_cluster(&mut clusters, name).worker_count += 1
            }
            _ => {}
        }
    }
    for view in observation.compute_statuses(&records) {
        let cluster = ensure_cluster(&mut clusters, &view.definition.cluster);
        cluster.view_count += 1;
        match view.state {
            ViewState::Hydrating => cluster.hydrating_view_count += 1,
            ViewState::Failed { .. } => cluster.failed_view_count += 1,
            ViewState::Current => {
                cluster.under_replicated_view_count +=
                    usize::from(view.current_replica_count < cluster.replica_count);
            }
        }
    }
    Ok(clusters.into_values().collect())
}

fn ensure_cluster<'a>(
    clusters: &'a mut BTreeMap<String, ClusterStatus>,
    name: &str,
) -> &'a mut ClusterStatus {
    clusters.entry(name.to_owned()).or_insert_with(|| ClusterStatus {
        name: name.to_owned(),
        replica_count: DEFAULT_REPLICA_COUNT,
        ..ClusterStatus::default()
    })
}
