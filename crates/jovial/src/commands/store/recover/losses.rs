//! The last step of `jovial recover quorum`, and `jovial recover accept`.

use std::collections::BTreeMap;
use std::time::Instant;

use anyhow::{Result, bail};
use futures::StreamExt;
use futures::stream::FuturesUnordered;
use jovial_client::{Client, Collection};
use jovial_cluster::AdminClient;
use jovial_proto::admin::{
    AdminRequest, AdminResponse, LossUpdate, LostInterval, PartitionLosses, SharedCommit,
};
use jovial_proto::control::Topology;
use jovial_types::{Error, ErrorKind, GroupId};
use serde_json::json;

use super::{POLL_INTERVAL, RECOVERY_TIMEOUT, format_groups};
use crate::commands::store::create_admin_client;
use crate::options::GlobalOptions;
use crate::output::escape_control_characters;

/// Finds and refuses the tables that may have a transaction whose part in another partition was lost.
pub struct LossCheck<'a> {
    pub client: &'a AdminClient,
    pub topology: &'a Topology,
    pub partitions: Vec<GroupId>,
}

impl LossCheck<'_> {
    /// Repeats `request` until `list_answers` has found an answer of each partition in the responses.
    /// Fails as `denied` if a node denies the request and no other serves it.
    async fn collect_answers<T>(
        &self,
        request: AdminRequest,
        list_answers: impl Fn(AdminResponse) -> Vec<(GroupId, T)>,
    ) -> Result<BTreeMap<GroupId, T>> {
        let (deadline, mut losses) = (Instant::now() + RECOVERY_TIMEOUT, BTreeMap::new());
        loop {
            let nodes = self.topology.nodes.iter();
            let mut responses = FuturesUnordered::from_iter(
                nodes.map(|entry| self.client.call(&entry.address, request.clone())),
            );
            let (mut denial, mut is_authorized) = (None, false);
            while let Some(response) = responses.next().await {
                is_authorized |= response.is_ok();
                match response {
                    Ok(response) => losses.extend(list_answers(response)),
                    Err(error) if error.kind == ErrorKind::Denied => denial = Some(error),
                    Err(_) => {}
                }
                if self.partitions.iter().all(|partition| losses.contains_key(partition)) {
                    return Ok(losses);
                }
            }
            if let Some(error) = denial.filter(|_| !is_authorized) {
                bail!(error);
            }
            if Instant::now() > deadline {
                let missing = self.partitions.iter().copied().filter(|it| !losses.contains_key(it));
                let message = format!(
                    "partitions {} cannot be checked for partial transactions yet: repeat this command later",
                    format_groups(&Vec::from_iter(missing))
                );
                bail!(Error::new(ErrorKind::Unavailable, message));
            }
            tokio::time::sleep(POLL_INTERVAL).await;
        }
    }

    /// Waits until each partition has applied `update`, and returns those that are suspended.
    async fn update_losses(&self, update: LossUpdate) -> Result<Vec<GroupId>> {
        let list_answers = |response| match response {
            AdminResponse::LossesUpdated(answers) => answers,
            _ => Vec::new(),
        };
        let answers =
            self.collect_answers(AdminRequest::UpdateLosses(update), list_answers).await?;
        Ok(answers
            .into_iter()
            .filter_map(|(id, is_suspended)| is_suspended.then_some(id))
            .collect())
    }

    async fn list_losses(&self, intervals: Vec<LostInterval>) -> Result<Vec<PartitionLosses>> {
        let list_answers = |response| match response {
            AdminResponse::Losses(answers) => {
                answers.into_iter().map(|it| (it.partition, it)).collect()
            }
            _ => Vec::new(),
        };
        let answers =
            self.collect_answers(AdminRequest::ListLosses(intervals), list_answers).await?;
        Ok(answers.into_values().collect())
    }

    pub async fn list_intervals(&self) -> Result<Vec<LostInterval>> {
        Ok(self.list_losses(Vec::new()).await?.into_iter().flat_map(|it| it.intervals).collect())
    }

    /// Tells every partition of the lost intervals, and only then lets the rebuilt ones serve.
    /// `catalog_client` is `None` if the catalog is unrecoverable. They then stay suspended.
    pub async fn resume_partitions(
        &self,
        catalog_client: Option<&Client>,
        is_risk_accepted: bool,
        is_changed: &mut bool,
    ) -> Result<()> {
        let suspended = self.update_losses(LossUpdate::None).await?;
        if suspended.is_empty() {
            return Ok(());
        }
        if !is_risk_accepted {
            bail!(Error::invalid(format!(
                "nothing was changed. Partitions {} were rebuilt, and serve only once the tables \
                 with a part of a lost transaction are refused. To proceed, pass --accept-risk",
                format_groups(&suspended)
            )));
        }
        *is_changed = true;
        let losses = self.list_losses(Vec::new()).await?;
        let last_moved_write =
            losses.iter().map(|it| it.last_moved_write).max().unwrap_or_default();
        let intervals = Vec::from_iter(losses.into_iter().flat_map(|it| it.intervals));
        self.update_losses(LossUpdate::Record(intervals.clone())).await?;
        let Some(catalog_client) = catalog_client else { return Ok(()) };
        let catalog_version = catalog_client.get_cluster_status().await?.catalog_version;
        let suspended = self
            .update_losses(LossUpdate::Resume { intervals, catalog_version, last_moved_write })
            .await?;
        if !suspended.is_empty() {
            bail!(
                "partitions {} were rebuilt again: repeat this command",
                format_groups(&suspended)
            );
        }
        Ok(())
    }

    /// Lists one commit for each table and interval, although a moved table may have two copies.
    pub async fn list_shared_commits(
        &self,
        intervals: Vec<LostInterval>,
    ) -> Result<Vec<SharedCommit>> {
        let losses = self.list_losses(intervals).await?;
        let commits = losses.into_iter().flat_map(|it| it.shared_commits);
        let unique = BTreeMap::from_iter(commits.map(|it| ((it.table.clone(), it.interval), it)));
        Ok(unique.into_values().collect())
    }
}

pub fn print_partial(commit: &SharedCommit, options: &GlobalOptions) -> Result<()> {
    let SharedCommit { table, interval: LostInterval { partition, start, end }, .. } = commit;
    let record =
        json!({"table": table, "lost_partition": partition, "gap_start": start, "gap_end": end});
    let text = format!(
        "{} may have a partial transaction, or one that had failed, after the recovery of partition {partition}, and is \
         refused until `jovial recover accept`: gap_start={start}, gap_end={end}",
        escape_control_characters(table)
    );
    Ok(options.output().print(&record, text)?)
}

pub async fn accept_partial_tables(
    names: Vec<String>,
    is_risk_accepted: bool,
    options: &GlobalOptions,
) -> Result<()> {
    let client = Client::connect(options.client_config()?).await?;
    let topology = client.get_topology().await?;
    let ids = Vec::from_iter(client.resolve_collections(&names).await?.iter().map(Collection::id));
    if !is_risk_accepted {
        bail!(Error::invalid(
            "nothing was changed. Reads of these tables would show their parts of transactions whose \
             other parts were lost, or transactions that had failed, until you repair them. A table can be dropped without \
             acceptance, and only then restored. To proceed, pass --accept-risk"
        ));
    }
    let entries = client.get_catalog_entries(&ids).await?;
    let partitions = entries.iter().flatten().map(|entry| entry.partition).collect();
    let admin =
        AdminClient { cluster_id: Some(topology.cluster_id), ..create_admin_client(options)? };
    let check = LossCheck { client: &admin, topology: &topology, partitions };
    // This request has no effect, so its failure is definite.
    check.update_losses(LossUpdate::None).await?;
    if let Err(error) = check.update_losses(LossUpdate::Accept(names.clone())).await {
        let message = format!("only some of the tables may have been accepted: {error:#}");
        bail!(Error::new(ErrorKind::Indeterminate, message));
    }
    for name in names {
        let text = format!("{} is readable.", escape_control_characters(&name));
        options.output().print(&json!({"table": name}), text)?;
    }
    Ok(())
}
