//! `jovial recover`. Each command says what it risks, and acts only when that is accepted.

use std::collections::{BTreeMap, BTreeSet};
use std::time::{Duration, Instant};

use anyhow::{Context, Result, bail};
use clap::Subcommand;
use futures::StreamExt;
use futures::stream::FuturesUnordered;
use jovial_client::{Client, Collection};
use jovial_cluster::AdminClient;
use jovial_proto::admin::{
    AdminRequest, AdminResponse, LossUpdate, LostInterval, NodeStatus, PartitionLosses,
    ReplicaStatus, SharedCommit, TimelineBounds,
};
use jovial_proto::control::{ControlRequest, ControlResponse, LeaseState, Topology};
use jovial_proto::{Request, Response};
use jovial_types::{Error, ErrorKind, GroupId, LeaseId, Timestamp};
use serde_json::json;

use super::create_admin_client;
use crate::options::GlobalOptions;
use crate::output::escape_control_characters;
use crate::runtime;

/// A group counts as lost only if it has no leader for this long, which is several elections.
const OBSERVATION_PERIOD: Duration = Duration::from_secs(3);
/// How long one plan waits for the groups that are recovering unaided.
const RECOVERY_TIMEOUT: Duration = Duration::from_secs(30);
/// The most plans that one command makes. The last must find that every group serves.
const MAX_PLAN_COUNT: usize = 5;
const POLL_INTERVAL: Duration = Duration::from_millis(150);
const MAX_CONCURRENT_REVOCATIONS: usize = 256;

#[derive(Debug, Subcommand)]
pub enum Command {
    /// Declare that a restarted node's disk has lost nothing, so that its replicas may vote
    Vouch {
        /// The node's address
        #[arg(value_name = "HOST:PORT")]
        node: String,
        /// Act, instead of only describing the risk
        #[arg(long)]
        accept_risk: bool,
    },
    /// Rebuild the groups that have lost a majority of their disks from the best remaining replica
    Quorum {
        /// Act, instead of only describing the plan and the risk
        #[arg(long)]
        accept_risk: bool,
        /// If the authority is rebuilt, also resume above this timestamp. Pass it if most clocks
        /// were set back after, or just before, the remaining nodes lost contact with the others
        #[arg(long, value_name = "MICROSECONDS")]
        #[arg(value_parser = clap::value_parser!(u64).range(..1 << 53))]
        min_timestamp: Option<u64>,
    },
    /// Allow reads of tables that `recover quorum` has named as having a partial or failed transaction
    Accept {
        /// Tables, each as TENANT/NAME
        #[arg(value_name = "NAME", required = true)]
        names: Vec<String>,
        /// Act, instead of only describing the risk
        #[arg(long)]
        accept_risk: bool,
    },
}

impl Command {
    pub fn run(self, options: &GlobalOptions) -> Result<()> {
        match self {
            Self::Vouch { node, accept_risk } => {
                runtime::block_on(vouch_for_disk(&node, accept_risk, options))
            }
            Self::Quorum { accept_risk, min_timestamp } => {
                let min_timestamp = Timestamp(min_timestamp.unwrap_or_default());
                runtime::block_on(recover_quorum(accept_risk, min_timestamp, options))
            }
            Self::Accept { names, accept_risk } => {
                runtime::block_on(accept_partial_tables(names, accept_risk, options))
            }
        }
    }
}

async fn vouch_for_disk(
    address: &str,
    is_risk_accepted: bool,
    options: &GlobalOptions,
) -> Result<()> {
    let client = create_admin_client(options)?;
    let replicas = client.get_node_status(address).await?.replicas;
    let stuck = replicas.iter().filter(|replica| replica.is_recovering && replica.leader.is_none());
    let list_stuck = |is_stale| {
        Vec::from_iter(stuck.clone().filter(|it| it.is_stale == is_stale).map(|it| it.group))
    };
    let (mut groups, stale_groups) = (list_stuck(false), list_stuck(true));
    let stale_text = format!(
        "{address} is known to have lost writes or to have no copy of groups {}, so a vouch does \
         not apply to those. Start their other voters, vouch for the ones that merely rebooted, or \
         run `jovial recover quorum`",
        format_groups(&stale_groups)
    );
    if groups.is_empty() && !stale_groups.is_empty() {
        bail!(Error::invalid(format!("nothing was changed. {stale_text}")));
    }
    if !groups.is_empty() {
        if !is_risk_accepted {
            bail!(Error::invalid(format!(
                "nothing was changed. {address} cannot prove that its disk has all that it \
                 acknowledged in groups {}. Vouch only if the machine merely rebooted. If the disk \
                 was wiped, was restored from an image or lost synced writes, vouching can silently \
                 lose acknowledged transactions and let timestamps and epochs repeat. Starting the \
                 missing nodes is always safe. To proceed, pass --accept-risk",
                format_groups(&groups)
            )));
        }
        groups = request_repair(&client, address, AdminRequest::VouchForDisk).await?;
    }
    let mut text = match &groups[..] {
        [] => format!("No replica on {address} waits for a vouch."),
        groups => format!("{address} now votes in groups {}.", format_groups(groups)),
    };
    if !stale_groups.is_empty() {
        text += &format!(" {stale_text}.");
    }
    Ok(options.output().print(&json!({"groups": groups, "stale_groups": stale_groups}), text)?)
}

async fn recover_quorum(
    is_risk_accepted: bool,
    min_timestamp: Timestamp,
    options: &GlobalOptions,
) -> Result<()> {
    let mut is_changed = false;
    match rebuild_groups(is_risk_accepted, min_timestamp, options, &mut is_changed).await {
        Err(error) if is_changed => {
            let message = format!("the recovery has begun, and is not complete: {error:#}");
            bail!(Error::new(ErrorKind::Indeterminate, message))
        }
        Ok(()) if !is_changed => {
            Ok(options.output().print(&json!({"groups": []}), "Every group has a leader.")?)
        }
        result => result,
    }
}

/// Sets `is_changed` before the first request that may have an effect.
async fn rebuild_groups(
    is_risk_accepted: bool,
    min_timestamp: Timestamp,
    options: &GlobalOptions,
    is_changed: &mut bool,
) -> Result<()> {
    let admin = create_admin_client(options)?;
    for _ in 0..MAX_PLAN_COUNT {
        // A rebuilt catalog may know of other groups than the topology that was saved.
        let client = Client::connect(options.client_config()?).await?;
        let mut topology = client.get_topology().await?;
        let pinned_admin = AdminClient { cluster_id: Some(topology.cluster_id), ..admin.clone() };
        let plan = plan_recovery(&admin, &options.get_store_addresses(), &mut topology).await?;
        let loss = (!plan.unrecoverable.is_empty()).then(|| {
            format!(
                "no node has an intact replica of groups {}: restore a backup into a new cluster",
                format_groups(&plan.unrecoverable)
            )
        });
        if plan.survivors.is_empty() {
            if min_timestamp > Timestamp::MIN && !plan.unrecoverable.contains(&GroupId::AUTHORITY) {
                check_timeline(&client, min_timestamp).await?;
            }
            let partitions = topology.partitions().iter().map(|placement| placement.group);
            let partitions =
                Vec::from_iter(partitions.filter(|it| !plan.unrecoverable.contains(it)));
            let check = LossCheck { client: &pinned_admin, topology: &topology, partitions };
            let client = client.with_timeout(RECOVERY_TIMEOUT);
            let catalog_client =
                (!plan.unrecoverable.contains(&GroupId::CATALOG)).then_some(&client);
            check.resume_partitions(catalog_client, is_risk_accepted, is_changed).await?;
            let intervals = check.list_intervals().await?;
            // Only the catalog shows a partition its outdated copies. A rebuilt one needs every group.
            if !intervals.is_empty() && plan.unrecoverable.is_empty() {
                let version = client.get_cluster_status().await?.catalog_version;
                client.wait_for_catalog_version(version).await?;
            }
            for commit in check.list_shared_commits(intervals).await? {
                print_partial(&commit, options)?;
            }
            return loss.map_or(Ok(()), |loss| bail!(Error::new(ErrorKind::Unavailable, loss)));
        }
        if !is_risk_accepted {
            let steps = plan.survivors.iter().map(|(address, groups)| {
                format!("groups {} from {address}", format_groups(groups))
            });
            bail!(Error::invalid(format!(
                "nothing was changed. The plan is to rebuild {}. {}Whatever only the lost disks had is \
                 lost for good: acknowledged transactions can vanish, writes that had failed can take effect, tables with such \
                 a write or with a part of a lost transaction are refused until you accept them, and recently created or moved collections can be lost. \
                 Stop all clients first, and never start a lost disk again. To proceed, pass --accept-risk",
                steps.collect::<Vec<_>>().join("; "),
                loss.map_or(String::new(), |loss| format!(
                    "The cluster cannot be made whole, since {loss}. "
                ))
            )));
        }
        // A forced authority fences every lease by itself, and one without a replica grants none.
        let mut lost_groups = plan.survivors.values().flatten().chain(&plan.unrecoverable);
        let keeps_leases = lost_groups.all(|group| *group != GroupId::AUTHORITY);
        *is_changed = true;
        if keeps_leases && plan.survivors.values().flatten().any(|group| group.is_partition()) {
            fence_leases(&client).await?;
        }
        let mut bounds = plan.timeline_bounds;
        bounds.min_timestamp = bounds.min_timestamp.max(min_timestamp);
        for (address, groups) in plan.survivors {
            let request = AdminRequest::ForceSoleVoter(groups, bounds);
            let groups = request_repair(&pinned_admin, &address, request).await?;
            if !groups.is_empty() {
                let text = format!(
                    "Rebuilding groups {} from {address}. They accept writes once a second node has a copy.",
                    format_groups(&groups)
                );
                options.output().print(&json!({"address": address, "groups": groups}), text)?;
            }
        }
    }
    bail!(Error::new(
        ErrorKind::Unavailable,
        format!(
            "some groups still have no leader after {MAX_PLAN_COUNT} attempts: see `jovial status`"
        )
    ))
}

/// Fails unless the timeline is above `min_timestamp`. An earlier command may have rebuilt it without that bound.
async fn check_timeline(client: &Client, min_timestamp: Timestamp) -> Result<()> {
    let timestamp = client.get_timestamp().await?;
    if timestamp <= min_timestamp {
        let message = format!(
            "the timeline runs, and is not above --min-timestamp: timestamp={timestamp}, \
             min_timestamp={min_timestamp}. Keep the clients stopped, and repeat this command once the \
             nodes' clocks have passed that time"
        );
        bail!(Error::new(ErrorKind::Conflict, message));
    }
    Ok(())
}

/// Finds and refuses the tables that may have a transaction whose part in another partition was lost.
struct LossCheck<'a> {
    client: &'a AdminClient,
    topology: &'a Topology,
    partitions: Vec<GroupId>,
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

    async fn list_intervals(&self) -> Result<Vec<LostInterval>> {
        Ok(self.list_losses(Vec::new()).await?.into_iter().flat_map(|it| it.intervals).collect())
    }

    /// Tells every partition of the lost intervals, and only then lets the rebuilt ones serve.
    /// `catalog_client` is `None` if the catalog is unrecoverable. They then stay suspended.
    async fn resume_partitions(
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
    async fn list_shared_commits(&self, intervals: Vec<LostInterval>) -> Result<Vec<SharedCommit>> {
        let losses = self.list_losses(intervals).await?;
        let commits = losses.into_iter().flat_map(|it| it.shared_commits);
        let unique = BTreeMap::from_iter(commits.map(|it| ((it.table.clone(), it.interval), it)));
        Ok(unique.into_values().collect())
    }
}

fn print_partial(commit: &SharedCommit, options: &GlobalOptions) -> Result<()> {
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

async fn accept_partial_tables(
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

/// Revokes every lease, and waits until each has ended. A rebuilt partition may lack a lease's holds
/// and the outcomes of its writes, so no owner may go on relying on them.
async fn fence_leases(client: &Client) -> Result<()> {
    let list_live = async |leases: &[LeaseId]| {
        let live = client
            .list_leases(leases)
            .await?
            .into_iter()
            .filter(|it| it.state != LeaseState::Ended);
        anyhow::Ok(Vec::from_iter(live.map(|it| it.lease)))
    };
    let mut leases = list_live(&[]).await?;
    for batch in leases.chunks(MAX_CONCURRENT_REVOCATIONS) {
        futures::future::try_join_all(batch.iter().map(|lease| client.revoke_lease(*lease)))
            .await?;
    }
    while !leases.is_empty() {
        tokio::time::sleep(POLL_INTERVAL).await;
        leases = list_live(&leases).await?;
    }
    Ok(())
}

/// What to do about the groups that cannot elect a leader.
#[derive(Default)]
struct Plan {
    /// The groups to rebuild, by the address of the node with the best replica.
    survivors: BTreeMap<String, Vec<GroupId>>,
    unrecoverable: Vec<GroupId>,
    timeline_bounds: TimelineBounds,
}

/// Takes the median of the wall clocks, so that a minority of wrong ones has no effect on it.
fn compute_timeline_bounds(statuses: &[NodeStatus]) -> TimelineBounds {
    let mut clocks = Vec::from_iter(statuses.iter().map(|status| status.wall_clock));
    clocks.sort_unstable();
    TimelineBounds {
        wall_clock: clocks.get(clocks.len() / 2).copied().unwrap_or_default(),
        min_timestamp: statuses.iter().map(|it| it.highest_timestamp).max().unwrap_or_default(),
    }
}

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
enum GroupCondition {
    /// It has a leader, which a majority of trusted voters follow.
    Serving,
    /// It is `Serving` with one voter, and refuses writes until another has a copy.
    Copying,
    /// It may yet serve unaided, or a better replica may appear.
    Recovering,
    Leaderless,
}

fn list_replicas(
    statuses: &[NodeStatus],
    group: GroupId,
) -> impl Iterator<Item = (&NodeStatus, &ReplicaStatus)> + Clone {
    statuses.iter().filter_map(move |node| {
        Some((node, node.replicas.iter().find(|replica| replica.group == group)?))
    })
}

/// A leader's own word is not enough, since it notices the loss of its followers only after a timeout.
fn assess_group(statuses: &[NodeStatus], group: GroupId) -> GroupCondition {
    let replicas = list_replicas(statuses, group);
    let mut leaders = replicas.clone().filter(|(node, _)| node.led_groups.contains(&group));
    let has_majority = |leader: &ReplicaStatus| {
        let supporters = replicas.clone().filter(|(node, replica)| {
            (replica.leader, replica.term) == (leader.leader, leader.term)
                && !replica.is_recovering
                && node.node.is_some_and(|id| leader.voters.contains(&id))
        });
        supporters.count() > leader.voters.len() / 2
    };
    // A node that is still opening its disk may have the best replica.
    let is_complete = statuses.iter().all(|node| node.is_blank || node.has_listed_replicas);
    if let Some((_, leader)) = leaders.clone().find(|(_, leader)| has_majority(leader)) {
        match leader.voters.len() == 1 && replicas.count() > 1 {
            true => GroupCondition::Copying,
            false => GroupCondition::Serving,
        }
    } else if !is_complete
        || leaders.next().is_some()
        || replicas.clone().any(|(_, it)| it.is_repairing)
    {
        GroupCondition::Recovering
    } else {
        GroupCondition::Leaderless
    }
}

/// Returns the address of the intact replica of `group` with the most complete log.
///
/// A corrupt replica with a longer log competes too, once a peer's snapshot has repaired it.
fn choose_survivor(statuses: &[NodeStatus], group: GroupId) -> Option<&str> {
    let replicas = list_replicas(statuses, group);
    // A wiped founder recreates the first entry, so that entry alone is no copy of a group that had more.
    let min_index = replicas.clone().map(|(_, replica)| replica.last_entry.1).max()?.clamp(1, 2);
    let usable =
        replicas.filter(|(_, replica)| !replica.is_corrupt && replica.last_entry.1 >= min_index);
    let (node, _) = usable.max_by_key(|(node, replica)| (replica.last_entry, &node.address))?;
    Some(&node.address)
}

/// Waits until each group either serves or has been leaderless for `OBSERVATION_PERIOD`.
async fn plan_recovery(
    client: &AdminClient,
    seeds: &[String],
    topology: &mut Topology,
) -> Result<Plan> {
    let started_at = Instant::now();
    let mut leaderless_since = BTreeMap::new();
    loop {
        let is_topology_agreed = update_topology(client, seeds, topology).await;
        let (statuses, now) = (get_all_statuses(client, topology).await?, Instant::now());
        let timeline_bounds = compute_timeline_bounds(&statuses);
        let (mut plan, mut undecided) = (Plan { timeline_bounds, ..Plan::default() }, Vec::new());
        let is_overdue = now > started_at + RECOVERY_TIMEOUT;
        for group in topology.groups.iter().map(|placement| placement.group) {
            let condition = match assess_group(&statuses, group) {
                // A rebuilt catalog takes the topology of its node, which must be the newest.
                GroupCondition::Leaderless if group == GroupId::CATALOG && !is_topology_agreed => {
                    GroupCondition::Recovering
                }
                condition => condition,
            };
            if condition != GroupCondition::Leaderless {
                leaderless_since.remove(&group);
                let is_awaited = condition == GroupCondition::Recovering
                    || (condition == GroupCondition::Copying && !is_overdue);
                undecided.extend(is_awaited.then_some(group));
            } else if now < *leaderless_since.entry(group).or_insert(now) + OBSERVATION_PERIOD {
                undecided.push(group);
            } else if let Some(address) = choose_survivor(&statuses, group) {
                plan.survivors.entry(address.to_owned()).or_default().push(group);
            } else {
                plan.unrecoverable.push(group);
            }
        }
        if undecided.is_empty() || (is_overdue && !plan.survivors.is_empty()) {
            return Ok(plan);
        }
        if is_overdue {
            bail!(Error::new(
                ErrorKind::Unavailable,
                format!(
                    "groups {} do not serve yet, because a node is starting, a node cannot reach \
                     the others or a replica is being rebuilt: repeat this command later",
                    format_groups(&undecided)
                )
            ));
        }
        tokio::time::sleep(POLL_INTERVAL).await;
    }
}

/// Replaces `topology` with the newest that its nodes or `seeds` have, since a node that was down
/// does not know those that joined meanwhile. Returns whether each node that answered has that one.
async fn update_topology(client: &AdminClient, seeds: &[String], topology: &mut Topology) -> bool {
    loop {
        let members = BTreeSet::from_iter(topology.nodes.iter().map(|entry| &entry.address));
        let addresses = BTreeSet::from_iter(members.iter().copied().chain(seeds));
        let requests = addresses.into_iter().map(async |address| {
            let request = Request::Control(ControlRequest::GetTopology);
            match client.send_cluster_request(Some(topology.cluster_id), address, request).await {
                Ok(Ok(Response::Control(ControlResponse::Topology(answer)))) => {
                    Some((members.contains(address), answer))
                }
                _ => None,
            }
        });
        let answers = futures::future::join_all(requests).await.into_iter().flatten();
        let (newer, others): (Vec<_>, Vec<_>) =
            answers.partition(|(_, answer)| answer.version > topology.version);
        match newer.into_iter().max_by_key(|(_, answer)| answer.version) {
            Some((_, newest)) => *topology = newest,
            None => {
                return others
                    .iter()
                    .all(|(is_member, it)| !is_member || it.version == topology.version);
            }
        }
    }
}

/// Every node must answer, which shows that no lost majority is merely cut off.
async fn get_all_statuses(client: &AdminClient, topology: &Topology) -> Result<Vec<NodeStatus>> {
    let requests = topology.nodes.iter().map(async |entry| {
        let status = client.get_node_status(&entry.address).await.with_context(|| {
            format!(
                "every node must run: start node {} at {}, with an empty disk if its own is lost",
                entry.id, entry.address
            )
        })?;
        let expected = (topology.cluster_id, entry.id);
        match status.cluster_id.zip(status.node) {
            Some(actual @ (cluster_id, node)) if actual != expected => {
                bail!(Error::invalid(format!(
                    "{} must be node {} of cluster {}, and is node {node} of cluster {cluster_id}",
                    entry.address, entry.id, topology.cluster_id
                )))
            }
            _ => Ok(status),
        }
    });
    futures::future::try_join_all(requests).await
}

async fn request_repair(
    client: &AdminClient,
    address: &str,
    request: AdminRequest,
) -> Result<Vec<GroupId>> {
    match client.call(address, request).await? {
        AdminResponse::Groups(groups) => Ok(groups),
        other => bail!("unexpected response from {address}: {other:?}"),
    }
}

fn format_groups(groups: &[GroupId]) -> String {
    groups.iter().map(GroupId::to_string).collect::<Vec<_>>().join(", ")
}

#[cfg(test)]
mod tests {
    use jovial_types::NodeId;

    use super::*;

    const GROUP: GroupId = GroupId::FIRST_PARTITION;

    /// Returns three nodes whose logs end at `last_indexes`, with no leader.
    fn create_statuses(last_indexes: [u64; 3]) -> Vec<NodeStatus> {
        let create_status = |(id, index)| NodeStatus {
            node: Some(NodeId(id)),
            address: format!("node{id}"),
            has_listed_replicas: true,
            replicas: vec![ReplicaStatus {
                group: GROUP,
                last_entry: (1, index),
                voters: (1..=3).map(NodeId).collect(),
                ..ReplicaStatus::default()
            }],
            ..NodeStatus::default()
        };
        (1..).zip(last_indexes).map(create_status).collect()
    }

    #[test]
    fn choose_longest_log_among_intact_replicas() {
        let mut statuses = create_statuses([9, 8, 1]);
        assert_eq!(choose_survivor(&statuses, GROUP), Some("node1"));
        statuses[0].replicas[0].is_corrupt = true;
        assert_eq!(choose_survivor(&statuses, GROUP), Some("node2"));
        statuses[1].replicas[0].is_corrupt = true;
        assert_eq!(choose_survivor(&statuses, GROUP), None);
        assert_eq!(choose_survivor(&create_statuses([0, 1, 0]), GROUP), Some("node2"));
    }

    #[test]
    fn take_median_clock_and_highest_timestamp_of_all_nodes() {
        let statuses = [(10, 0), (900, 20), (50, 700)].map(|(wall_clock, highest)| NodeStatus {
            wall_clock: Timestamp(wall_clock),
            highest_timestamp: Timestamp(highest),
            ..NodeStatus::default()
        });
        let expected = TimelineBounds { wall_clock: Timestamp(50), min_timestamp: Timestamp(700) };
        assert_eq!(compute_timeline_bounds(&statuses), expected);
    }

    #[test]
    fn wait_for_repairs_and_starting_nodes() {
        let mut statuses = create_statuses([9, 8, 0]);
        assert_eq!(assess_group(&statuses, GROUP), GroupCondition::Leaderless);
        statuses[0].replicas[0].is_repairing = true;
        assert_eq!(assess_group(&statuses, GROUP), GroupCondition::Recovering);
        statuses[0] = NodeStatus::default();
        assert_eq!(assess_group(&statuses, GROUP), GroupCondition::Recovering);
    }

    #[test]
    fn require_trusted_majority_behind_leader() {
        let mut statuses = create_statuses([9, 9, 0]);
        statuses[0].led_groups.push(GROUP);
        statuses[..2].iter_mut().for_each(|node| node.replicas[0].leader = Some(NodeId(1)));
        assert_eq!(assess_group(&statuses, GROUP), GroupCondition::Serving);
        statuses[1].replicas[0].is_recovering = true;
        assert_eq!(assess_group(&statuses, GROUP), GroupCondition::Recovering);
    }
}
