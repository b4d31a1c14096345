//! The requests by which partitions refuse, list and accept what a forced recovery may have changed.

use std::collections::{BTreeMap, BTreeSet};
use std::time::Instant;

use anyhow::{Result, bail};
use futures::StreamExt;
use futures::stream::FuturesUnordered;
use jovial_client::Client;
use jovial_cluster::AdminClient;
use jovial_proto::admin::{
    AdminRequest, AdminResponse, LossUpdate, LostInterval, PartitionLosses, RefusedCollection,
};
use jovial_proto::control::Topology;
use jovial_types::{Error, ErrorKind, GroupId, Timestamp};

use super::{POLL_INTERVAL, RECOVERY_TIMEOUT, format_groups};

/// Sends its requests to every node, until each of `partitions` has answered.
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
                    "partitions {} cannot be checked for losses yet: repeat this command later",
                    format_groups(&Vec::from_iter(missing))
                );
                bail!(Error::new(ErrorKind::Unavailable, message));
            }
            tokio::time::sleep(POLL_INTERVAL).await;
        }
    }

    /// Waits until each partition has applied `update`, and returns those that are suspended.
    pub async fn update_losses(&self, update: LossUpdate) -> Result<Vec<GroupId>> {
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
        let losses = self.list_losses(Vec::new()).await?;
        let intervals = BTreeSet::from_iter(losses.into_iter().flat_map(|it| it.intervals));
        Ok(Vec::from_iter(intervals))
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
                "nothing was changed. Partitions {} were rebuilt, and serve only once the collections \
                 that may have changed are refused. To proceed, pass --accept-risk",
                format_groups(&suspended)
            )));
        }
        *is_changed = true;
        let mut intervals = Vec::new();
        // A partition may conclude from one interval that a moved table is lost, which is another.
        for _ in 0..2 {
            intervals = self.list_intervals().await?;
            self.update_losses(LossUpdate::Record(intervals.clone())).await?;
        }
        let Some(catalog_client) = catalog_client else { return Ok(()) };
        let catalog_version = catalog_client.get_cluster_status().await?.catalog_version;
        let last_moved_write = Timestamp::MIN;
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

    /// Lists each collection once for each of `intervals`, although a moved one may have two copies.
    /// An interval of a moved table is listed only for a collection that has no other.
    pub async fn list_refused(
        &self,
        intervals: Vec<LostInterval>,
    ) -> Result<BTreeSet<RefusedCollection>> {
        let refused = self.list_losses(intervals).await?.into_iter().flat_map(|it| it.refused);
        let (mut of_moved_tables, mut others): (BTreeSet<_>, BTreeSet<_>) =
            refused.partition(|it| it.interval.is_of_moved_table());
        let names = BTreeSet::from_iter(others.iter().map(|it| &it.name));
        of_moved_tables.retain(|it| !names.contains(&it.name));
        others.append(&mut of_moved_tables);
        Ok(others)
    }
}
