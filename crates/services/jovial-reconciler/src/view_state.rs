//! The state of each view and its cause, for every interface that shows them.

use std::collections::{BTreeMap, BTreeSet};
use std::time::Duration;

use futures::{StreamExt, TryStreamExt};
use jovial_client::diagnosis::{CURRENT_UPPER_LAG, QUERY_TIMEOUT, is_upper_in_gap};
use jovial_client::{
    Client, CollectionDescription, CollectionId, LeaseId, Member, OwnerKind, Result, Timestamp,
};

use crate::ViewDefinition;
use crate::catalog::{select_live_ids, select_visible};
use crate::definition::DefinitionRecord;
use crate::outlines::{extend_upstream, read_definitions};
use crate::replica::{Replica, Reports, ViewState, read_view_reports};

/// A tenant chooses the names of its views' clusters, and so the number of tables to read.
const MAX_CONCURRENT_REPORT_READS: usize = 16;

/// See [`list_view_statuses`].
#[derive(Clone, Debug)]
pub struct ViewStatus {
    /// What the view computes.
    pub definition: ViewDefinition,
    /// What its workers have recorded. A view that depends on a failed view has failed too.
    pub state: ViewState,
    /// How far its upper, or its creation if that is later, is behind the present. `None` if it has
    /// failed, or if a partition does not answer.
    pub lag: Option<Duration>,
    /// Why it has failed, is hydrating or is over 2 s behind, or else the state of `replacement`.
    pub cause: Option<String>,
    /// The live workers whose replicas are current.
    pub current_replica_count: usize,
    /// The definition that has yet to replace `definition`, with its state.
    pub replacement: Option<(ViewDefinition, ViewState)>,
}

/// Returns every view with its state, in order of name.
pub async fn list_view_statuses(client: &Client) -> Result<Vec<ViewStatus>> {
    compute_visible_statuses(client, read_definitions(client, None).await?).await
}

/// Like [`list_view_statuses`] for the views of `tenant`, and those of the tenants that they depend on.
/// The latter have empty plans. It reads no other tenant's definitions.
pub async fn list_upstream_view_statuses(client: &Client, tenant: &str) -> Result<Vec<ViewStatus>> {
    let records = read_definitions(client, Some(tenant)).await?;
    compute_visible_statuses(client, extend_upstream(client, records, BTreeSet::new()).await?).await
}

async fn compute_visible_statuses(
    client: &Client,
    records: Vec<DefinitionRecord>,
) -> Result<Vec<ViewStatus>> {
    let records = select_visible(client, records).await?;
    Ok(Observation::collect(client, &records).await?.compute_statuses(&records))
}

/// What the store has about a set of views.
#[derive(Default)]
pub(crate) struct Observation {
    /// The clusters and kinds that have a process which is not leaving.
    processes: Vec<(String, OwnerKind)>,
    /// Those of live workers.
    reports: Reports,
    live_ids: BTreeSet<CollectionId>,
    /// Empty if a partition does not answer.
    pub descriptions: BTreeMap<CollectionId, CollectionDescription>,
    pub present: Timestamp,
}

impl Observation {
    pub async fn collect(client: &Client, records: &[DefinitionRecord]) -> Result<Self> {
        let views = Vec::from_iter(records.iter().flat_map(DefinitionRecord::iter_definitions));
        if views.is_empty() {
            return Ok(Self::default());
        }
        let clusters = BTreeSet::from_iter(views.iter().map(|view| &view.cluster));
        let outputs = BTreeSet::from_iter(views.iter().map(|view| view.output.id));
        let reads = clusters.into_iter().map(|it| read_view_reports(client, it, &outputs));
        let reads = futures::stream::iter(Vec::from_iter(reads));
        let ids = Vec::from_iter(views.iter().flat_map(|it| it.iter_collections()).map(|it| it.id));
        let mut membership = client.watch_membership(None);
        let (reports, membership, live_ids) = tokio::try_join!(
            reads.buffer_unordered(MAX_CONCURRENT_REPORT_READS).try_collect::<Vec<_>>(),
            membership.next_membership(),
            select_live_ids(client, ids.into_iter())
        )?;
        let mut members: Vec<Member> = membership.members;
        members.retain(|member| !member.is_leaving);
        let leases: BTreeSet<LeaseId> = members.iter().map(|member| member.lease).collect();
        let mut reports = Reports::from_iter(reports.into_iter().flatten());
        reports.retain_workers(&leases);
        let present = client.get_timestamp().await?;
        let describe = async {
            let client = client.with_timeout(client.timeout().min(QUERY_TIMEOUT));
            let found = client.find_collections(&Vec::from_iter(live_ids.iter().copied())).await?;
            let collections = Vec::from_iter(found.into_iter().flatten());
            let descriptions = client.describe_collections(&collections).await?;
            Result::<_>::Ok(collections.iter().map(|it| it.id()).zip(descriptions).collect())
        };
        let descriptions = describe.await.unwrap_or_else(|error| {
            tracing::warn!(%error, "cannot determine the lags of the views");
            BTreeMap::new()
        });
        let processes = members.into_iter().filter_map(|it| Some((it.cluster?, it.kind))).collect();
        Ok(Self { processes, reports, live_ids, descriptions, present })
    }

    pub fn has_process(&self, cluster: &str, kind: OwnerKind) -> bool {
        self.processes.iter().any(|process| process.1 == kind && process.0 == cluster)
    }

    pub fn compute_statuses(&self, records: &[DefinitionRecord]) -> Vec<ViewStatus> {
        let views = Vec::from_iter(records.iter().map(|record| {
            let description = self.descriptions.get(&record.view.output.id);
            record.select_definition(description.map(|it| it.revision))
        }));
        let mut errors = self.find_failures(&views);
        let compute_status = |(view, record): (&ViewDefinition, &DefinitionRecord)| {
            let replacement = (*view != record.view).then(|| {
                let state = match self.reports.get_failure(&record.view) {
                    Some(error) => ViewState::Failed { error: error.to_owned() },
                    None => ViewState::Hydrating,
                };
                (record.view.clone(), state)
            });
            let (state, lag, cause) = match errors.remove(&view.output.id) {
                Some(error) => (ViewState::Failed { error: error.clone() }, None, Some(error)),
                None => {
                    let replica = self.find_best_replica(view).cloned().unwrap_or_default();
                    let description = self.descriptions.get(&view.output.id);
                    let upper = description.map(|it| it.upper.max(view.created_at));
                    let lag = upper.map(|upper| self.present.duration_since(upper));
                    let has_cause = !replica.is_current() || lag > Some(CURRENT_UPPER_LAG);
                    let cause = has_cause.then(|| self.explain_delay(view, &replica));
                    (replica.state, lag, cause)
                }
            };
            let cause = cause.or_else(|| {
                let (successor, state) = replacement.as_ref()?;
                let description = describe_replacement(state);
                let replica =
                    self.find_best_replica(successor).filter(|_| *state == ViewState::Hydrating);
                Some(match replica.map(|it| (&it.state, &it.restart_cause)) {
                    Some((ViewState::Failed { error }, _)) => {
                        format!("{description}, and one replica has stopped: {error}")
                    }
                    Some((_, Some(error))) => {
                        format!("{description} again after an error: {error}")
                    }
                    _ => description,
                })
            });
            let current_replica_count =
                self.reports.iter_replicas(view).filter(|it| it.is_current()).count();
            let definition = view.clone();
            ViewStatus { definition, state, lag, cause, current_replica_count, replacement }
        };
        views.iter().copied().zip(records).map(compute_status).collect()
    }

    fn find_best_replica(&self, view: &ViewDefinition) -> Option<&Replica> {
        self.reports.iter_replicas(view).max_by_key(|replica| replica.get_rank())
    }

    /// Returns the error of each failed view. Downstream of one, it names the first that has failed.
    fn find_failures(&self, views: &[&ViewDefinition]) -> BTreeMap<CollectionId, String> {
        let mut readers = BTreeMap::<_, Vec<_>>::new();
        for view in views {
            view.inputs
                .iter()
                .for_each(|it| readers.entry(it.id).or_default().push(view.output.id));
        }
        let mut failed =
            Vec::from_iter(views.iter().filter_map(|it| Some((it, self.find_own_error(it)?))));
        // An input is older than its reader, unless it was replaced, so it comes first.
        failed.sort_by_key(|(view, _)| (view.created_at, view.output.id));
        let mut errors = BTreeMap::new();
        for (view, error) in failed {
            if errors.contains_key(&view.output.id) {
                continue;
            }
            let inherited =
                format!("it depends on view {}, which has failed: {error}", view.output.name);
            errors.insert(view.output.id, error);
            let mut pending = vec![view.output.id];
            while let Some(id) = pending.pop() {
                for reader in readers.remove(&id).unwrap_or_default() {
                    errors.insert(reader, inherited.clone());
                    pending.push(reader);
                }
            }
        }
        errors
    }

    fn find_own_error(&self, view: &ViewDefinition) -> Option<String> {
        if let Some(input) = view.inputs.iter().find(|input| !self.live_ids.contains(&input.id)) {
            return Some(format!("{} was dropped", input.name));
        }
        match &self.find_best_replica(view)?.state {
            ViewState::Failed { error } => Some(error.clone()),
            // A full disk refuses the record of a failure, but not the gap.
            ViewState::Current
                if self.descriptions.get(&view.output.id).is_some_and(is_upper_in_gap) =>
            {
                Some(
                    "its latest timestamps are in a gap, and its worker has recorded no cause"
                        .into(),
                )
            }
            ViewState::Current | ViewState::Hydrating => None,
        }
    }

    fn explain_delay(&self, view: &ViewDefinition, replica: &Replica) -> String {
        let cluster = &view.cluster;
        let uppers = view
            .inputs
            .iter()
            .filter_map(|it| Some((self.descriptions.get(&it.id)?.upper, &it.name)));
        let lagging = uppers
            .min()
            .filter(|(upper, _)| self.present.duration_since(*upper) > CURRENT_UPPER_LAG);
        match (&replica.restart_cause, lagging) {
            _ if !self.has_process(cluster, OwnerKind::Worker) => {
                format!("cluster {cluster} has no live worker")
            }
            (Some(error), _) => format!("its worker is rebuilding it after an error: {error}"),
            (None, Some((_, name))) => {
                format!("input {name} is behind; see `jovial explain {name}`")
            }
            _ if replica.state == ViewState::Current => {
                "its inputs are current, so its worker is overloaded or stuck".into()
            }
            _ if !self.has_process(cluster, OwnerKind::Controller) => {
                format!("cluster {cluster} has no controller to assign it")
            }
            _ => "its worker is building its state from the inputs".into(),
        }
    }
}

pub(crate) fn describe_replacement(state: &ViewState) -> String {
    match state {
        ViewState::Failed { error } => {
            format!("its replacement has failed, so it keeps its definition: {error}")
        }
        _ => "its replacement is hydrating".into(),
    }
}
