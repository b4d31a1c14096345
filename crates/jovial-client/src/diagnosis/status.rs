//! The health of the store. Availability comes from asking every node directly, so that it is
//! known without a quorum. The rest needs a quorum, and is listed as unknown without one.

use std::collections::{BTreeMap, BTreeSet};
use std::time::Duration;

use jovial_proto::admin::{NodeStatus, ReplicaStatus};
use jovial_proto::control::{
    ClusterStatus, GroupPlacement, LeaseState, NodeEntry, NodeState, TenantDescription,
};
use jovial_types::{Epoch, Error, ErrorKind, GroupId, NodeId, Result};
use serde::Serialize;

use super::{
    CutLinks, HoldReport, LeaseReport, QUERY_TIMEOUT, format_duration, format_variant, join_values,
    serialize_seconds,
};
use crate::{Client, OwnerKind, name_group};

/// A hold that is further behind the present needs attention.
const STUCK_HOLD_LAG: Duration = Duration::from_secs(60);
/// An active lease that was not renewed for longer needs attention.
const SILENT_LEASE_DURATION: Duration = Duration::from_secs(5);
/// A node with less free space needs attention.
const LOW_DISK_BYTES: u64 = 2 << 30;
/// A node whose credential expires sooner needs attention.
const LOW_CERTIFICATE_VALIDITY: Duration = Duration::from_secs(14 * 24 * 3600);
/// The most holds in a report, and the most items of one kind that need attention.
const MAX_LISTED_ITEMS: usize = 5;

/// Whether the store serves requests.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize)]
#[serde(rename_all = "snake_case")]
pub enum Availability {
    /// Every group has a leader and all its voters.
    Healthy,
    /// Every group has a leader and a majority, but a node is missing, unfit or cut off, a voter is
    /// missing, or a link between two voters is cut.
    Degraded,
    /// At least one group serves nothing.
    Unavailable,
}

/// See [`Client::report_status`].
#[derive(Clone, Debug, Serialize)]
pub struct StatusReport {
    /// The summary.
    pub health: Availability,
    /// Every group serves requests.
    pub available: bool,
    /// How many more nodes, whichever they are, can fail. `None` if a group is unavailable.
    pub failures_survivable: Option<usize>,
    /// What an operator should look at, most serious first.
    pub attention: Vec<String>,
    /// What could not be found out, and why.
    pub unknown: Vec<String>,
    /// In order of id.
    pub nodes: Vec<NodeReport>,
    /// The authority, the catalog and the partitions.
    pub groups: Vec<GroupReport>,
    /// The number of tenants.
    pub tenant_count: Option<u64>,
    /// The number of collections.
    pub collection_count: Option<u64>,
    /// The number of views. [`Client::report_status`] does not know views, and leaves it `None`.
    pub view_count: Option<usize>,
    /// All views that have failed or are over 30 s behind, most serious first. It is filled together
    /// with `view_count`.
    pub unhealthy_views: Vec<ViewReport>,
    /// The number of live processes of each kind.
    pub process_counts: Option<BTreeMap<String, usize>>,
    /// The same, for each release.
    pub process_versions: BTreeMap<String, BTreeMap<String, usize>>,
    /// The roles that have a leader.
    pub roles: Vec<RoleReport>,
    /// The number of holds.
    pub hold_count: Option<usize>,
    /// The leases with the lowest holds, lowest first.
    pub lowest_holds: Vec<HoldReport>,
}

/// One store node. The figures are 0 if it does not answer.
#[derive(Clone, Debug, Serialize)]
pub struct NodeReport {
    /// The id.
    pub id: NodeId,
    /// The advertised address.
    pub address: String,
    /// The failure domain, which may be empty.
    pub zone: String,
    /// `up`, `unfit`, `not ready`, `draining`, `removing` or `unreachable`.
    pub state: &'static str,
    /// The release of its binary.
    pub version: String,
    /// The time since its process started.
    #[serde(rename = "uptime_secs", serialize_with = "serialize_seconds")]
    pub uptime: Duration,
    /// The groups that it has a replica of.
    pub replica_count: usize,
    /// The groups that it leads.
    pub leader_count: usize,
    /// The resident memory of its process.
    pub rss_bytes: u64,
    /// The size of its data directory.
    pub disk_used_bytes: u64,
    /// The free space on that file system.
    pub disk_available_bytes: u64,
}

/// One replicated group.
#[derive(Clone, Debug, Serialize)]
pub struct GroupReport {
    /// The id.
    pub id: GroupId,
    /// `the authority`, `the catalog` or `partition N`.
    pub name: String,
    /// The node that says it leads the group.
    pub leader: Option<NodeId>,
    /// The highest Raft term among the replicas.
    pub term: u64,
    /// The voters.
    pub voters: Vec<NodeId>,
    /// The number of voters in its placement.
    pub target_voter_count: usize,
    /// The voters that answer, are caught up and are neither recovering nor corrupt.
    pub healthy_voters: Vec<NodeId>,
    /// The voters that wait to show that their disks lost nothing.
    pub recovering_voters: Vec<NodeId>,
    /// The voters whose stored data is damaged. They still vote.
    pub corrupt_voters: Vec<NodeId>,
    /// The other voters that answer, which are behind the leader or do not hear it.
    pub lagging_voters: Vec<NodeId>,
    /// The pairs of voters that answer and do not reach each other.
    pub cut_links: Vec<[NodeId; 2]>,
    /// Its leader does not reach the timeline, and so can neither commit nor serve a latest read.
    pub lacks_timeline: bool,
    /// The partition was rebuilt, and waits for the end of `jovial recover quorum`.
    pub is_suspended: bool,
    /// How many more voters can fail. `None` if the group is unavailable.
    pub failures_survivable: Option<usize>,
}

/// A role and its leader.
#[derive(Clone, Debug, Serialize)]
pub struct RoleReport {
    /// The role.
    pub role: String,
    /// The current epoch.
    pub epoch: Epoch,
    /// The leader, with its child lease.
    pub leader: LeaseReport,
}

/// The state of a view.
#[derive(Clone, Debug, Serialize)]
pub struct ViewReport {
    /// `TENANT/NAME`.
    pub name: String,
    /// The compute cluster that maintains it.
    pub cluster: String,
    /// `hydrating`, `current` or `failed`.
    pub state: String,
    /// How far it is behind the present. `None` if it has failed, or a partition does not answer.
    pub lag_secs: Option<f64>,
    /// Why it has failed, is hydrating or is behind.
    pub cause: Option<String>,
}

type NodeAnswer = (NodeEntry, Result<NodeStatus>);

impl Client {
    /// Reports availability, how many more failures can be survived, and what needs attention.
    /// It needs one reachable node. A silent node delays it by about a second.
    ///
    /// It lists every hold, so do not call it many times a second.
    pub async fn report_status(&self) -> Result<StatusReport> {
        let answers = self.get_node_statuses().await?;
        let mut errors = answers.iter().filter_map(|(_, status)| status.as_ref().err());
        // A node with a bad certificate or clock refuses a caller that the others accept.
        if !answers.iter().any(|(_, status)| status.is_ok())
            && let Some(denial) = errors.find(|error| error.kind == ErrorKind::Denied)
        {
            return Err(denial.clone());
        }
        let mut report = StatusReport::from_nodes(&self.router().get_topology().groups, &answers);
        let client = self.with_timeout(self.timeout().min(QUERY_TIMEOUT));
        let (catalog, leases, holds) = tokio::join!(
            report.query_if_available(|id| id == GroupId::CATALOG, async {
                tokio::try_join!(client.get_cluster_status(), client.list_tenants())
            }),
            report.query_if_available(|id| id == GroupId::AUTHORITY, client.list_leases(&[])),
            report.query_if_available(GroupId::is_partition, client.report_holds(&[])),
        );
        if let Some((status, tenants)) = report.note_unknown("collections and quotas", catalog) {
            report.add_catalog(&status, &tenants);
        }
        if let Some(leases) = report.note_unknown("leases and leaders", leases) {
            report.add_leases(leases.into_iter().map(LeaseReport::from).collect());
        }
        if let Some(holds) = report.note_unknown("holds", holds) {
            report.add_holds(holds);
        }
        Ok(report)
    }
}

impl StatusReport {
    fn from_nodes(placements: &[GroupPlacement], answers: &[NodeAnswer]) -> Self {
        let groups: Vec<_> = placements
            .iter()
            .map(|placement| GroupReport::from_replicas(placement, answers))
            .collect();
        // `None` is below every number.
        let failures_survivable =
            groups.iter().map(|group| group.failures_survivable).min().flatten();
        let is_complete = answers.iter().all(|(_, status)| {
            status.as_ref().is_ok_and(|it| it.unfit_reason.is_none() && !it.lacks_timeline)
        }) && groups.iter().all(|group| {
            group.healthy_voters.len() == group.voters.len().max(group.target_voter_count)
                && group.cut_links.is_empty()
        });
        let health = match failures_survivable {
            None => Availability::Unavailable,
            Some(_) if is_complete => Availability::Healthy,
            Some(_) => Availability::Degraded,
        };
        let mut attention = list_group_problems(&groups);
        attention.extend(describe_cut_links(&groups));
        attention.extend(describe_refused_collections(answers));
        attention.extend(answers.iter().flat_map(list_node_problems));
        attention.extend(describe_zone_majorities(&groups, answers));
        Self {
            health,
            available: failures_survivable.is_some(),
            failures_survivable,
            attention,
            unknown: Vec::new(),
            nodes: answers.iter().map(NodeReport::from_answer).collect(),
            groups,
            tenant_count: None,
            collection_count: None,
            view_count: None,
            unhealthy_views: Vec::new(),
            process_counts: None,
            process_versions: BTreeMap::new(),
            roles: Vec::new(),
            hold_count: None,
            lowest_holds: Vec::new(),
        }
    }

    /// Runs `query`, unless a group that it needs is known to be unavailable.
    async fn query_if_available<T>(
        &self,
        is_needed: impl Fn(GroupId) -> bool,
        query: impl Future<Output = Result<T>>,
    ) -> Result<T> {
        match self
            .groups
            .iter()
            .find(|group| is_needed(group.id) && group.failures_survivable.is_none())
        {
            Some(group) => {
                Err(Error::new(ErrorKind::Unavailable, format!("{} is unavailable", group.name)))
            }
            None => query.await,
        }
    }

    /// Returns the value of `result`, or lists `subject` as unknown.
    pub fn note_unknown<T>(&mut self, subject: &str, result: Result<T>) -> Option<T> {
        result.inspect_err(|error| self.unknown.push(format!("{subject}: {}", error.message))).ok()
    }

    /// Asks for attention to the first few of `problems`, and counts the others.
    pub fn add_problems(&mut self, problems: impl Iterator<Item = String>) {
        let mut problems = problems.fuse();
        self.attention.extend(problems.by_ref().take(MAX_LISTED_ITEMS));
        match problems.count() {
            0 => {}
            count => self.attention.push(format!("... and {count} more of that kind")),
        }
    }

    fn add_catalog(&mut self, status: &ClusterStatus, tenants: &[TenantDescription]) {
        (self.tenant_count, self.collection_count) =
            (Some(status.tenant_count), Some(status.collection_count));
        self.attention.extend(status.latest_timeline_jump.map(|jump| {
            format!(
                "the timeline jumped forward by {}, so check the nodes' clocks: from={}, to={}",
                format_duration(jump.to.duration_since(jump.from)),
                jump.from,
                jump.to
            )
        }));
        self.add_problems(status.unerased_nodes.iter().map(|node| {
            format!(
                "node {node} missed the erasure of a dropped tenant, and may still have its rows"
            )
        }));
        self.add_problems(tenants.iter().filter(|tenant| tenant.entry.is_over_storage_quota).map(|tenant| {
            let (name, stored_bytes) = (&tenant.entry.name, tenant.stored_bytes);
            let stored_bytes = stored_bytes.map_or("unknown".into(), |count| count.to_string());
            format!("tenant {name} is over its storage quota, so its writes are refused: stored_bytes={stored_bytes}")
        }));
    }

    fn add_leases(&mut self, mut leases: Vec<LeaseReport>) {
        leases.retain(|lease| lease.state != LeaseState::Ended);
        let processes =
            leases.iter().filter(|lease| lease.role.is_none() && lease.state == LeaseState::Active);
        let counts = self.process_counts.insert(BTreeMap::new());
        for process in processes.clone() {
            *counts.entry(format_variant(&process.kind)).or_default() += 1;
            let counts = self.process_versions.entry(process.version.clone()).or_default();
            *counts.entry(format_variant(&process.kind)).or_default() += 1;
        }
        self.add_problems(processes.filter(|lease| lease.silence > SILENT_LEASE_DURATION).map(
            |lease| {
                format!("{lease} has not renewed its lease for {}", format_duration(lease.silence))
            },
        ));
        let to_role = |leader: LeaseReport| {
            Some(RoleReport { role: leader.role.clone()?, epoch: leader.epoch?, leader })
        };
        self.roles = leases.into_iter().filter_map(to_role).collect();
        self.roles.sort_by(|left, right| left.role.cmp(&right.role));
    }

    fn add_holds(&mut self, mut holds: Vec<HoldReport>) {
        self.hold_count = Some(holds.iter().map(|hold| hold.hold_count).sum());
        let stuck_holds = holds.iter().filter(|hold| hold.lag > STUCK_HOLD_LAG);
        self.add_problems(stuck_holds.map(describe_stuck_hold));
        holds.truncate(MAX_LISTED_ITEMS);
        self.lowest_holds = holds;
    }
}

/// Takes each partition's refused collections from its leader, or else from its most current replica.
fn describe_refused_collections(answers: &[NodeAnswer]) -> Option<String> {
    let statuses = answers.iter().filter_map(|(_, status)| status.as_ref().ok());
    let partitions = statuses.clone().flat_map(|it| &it.refusals).map(|it| it.partition);
    let summaries = BTreeSet::from_iter(partitions).into_iter().filter_map(|partition| {
        let status = statuses.clone().max_by_key(|status| {
            let replica = status.replicas.iter().find(|it| it.group == partition);
            replica.map(|it| (it.term, status.led_groups.contains(&partition), it.applied_index))
        })?;
        status.refusals.iter().find(|it| it.partition == partition)
    });
    // Both partitions of a move may list its collection.
    let (mut names, mut unlisted_count) = (BTreeSet::new(), 0);
    for summary in summaries {
        names.extend(&summary.names);
        unlisted_count += summary.count.saturating_sub(summary.names.len());
    }
    let suffix = match unlisted_count + names.len().saturating_sub(MAX_LISTED_ITEMS) {
        0 => String::new(),
        count => format!(", and {count} more, which `jovial recover quorum` lists"),
    };
    (!names.is_empty()).then(|| {
        format!(
            "collections that a forced recovery may have changed are refused until `jovial recover accept`: {}{suffix}",
            join_values(Vec::from_iter(names.into_iter().take(MAX_LISTED_ITEMS)))
        )
    })
}

impl NodeReport {
    fn from_answer((entry, answer): &NodeAnswer) -> Self {
        let state = match (answer, entry.state) {
            (Err(_), _) => "unreachable",
            (_, NodeState::Draining) => "draining",
            (_, NodeState::Removing) => "removing",
            (Ok(status), _) if status.unfit_reason.is_some() => "unfit",
            (Ok(status), _) if status.unready_reason.is_some() => "not ready",
            _ => "up",
        };
        let status = answer.clone().unwrap_or_default();
        Self {
            id: entry.id,
            address: entry.address.clone(),
            zone: entry.zone.clone(),
            state,
            version: status.version,
            uptime: status.uptime,
            replica_count: status.replicas.len(),
            leader_count: status.led_groups.len(),
            rss_bytes: status.rss_bytes,
            disk_used_bytes: status.disk_used_bytes,
            disk_available_bytes: status.disk_available_bytes,
        }
    }
}

impl GroupReport {
    fn from_replicas(placement: &GroupPlacement, answers: &[NodeAnswer]) -> Self {
        let id = placement.group;
        let find_replica = |(entry, status): &'_ NodeAnswer| {
            let replicas = &status.as_ref().ok()?.replicas;
            Some((entry.id, replicas.iter().find(|replica| replica.group == id)?.clone()))
        };
        let mut replicas: BTreeMap<NodeId, ReplicaStatus> =
            answers.iter().filter_map(find_replica).collect();
        let cut_links = CutLinks::from_replicas(replicas.iter().map(|(node, it)| (*node, it)));
        // A node with one stuck plane reports no replica, and one that only its peers reach reports
        // nothing. Either may still lead.
        let reports_nothing = |node| {
            !answers.iter().any(|(entry, status)| {
                entry.id == node && status.as_ref().is_ok_and(|status| !status.replicas.is_empty())
            })
        };
        if let Some(follower) = replicas.values().max_by_key(|replica| replica.term)
            && let Some(leader) = follower.leader.filter(|leader| reports_nothing(*leader))
        {
            replicas.insert(
                leader,
                ReplicaStatus {
                    is_recovering: false,
                    is_lagging: false,
                    is_repairing: false,
                    is_corrupt: false,
                    ..follower.clone()
                },
            );
        }
        let leaders = replicas.iter().filter(|(node, replica)| replica.leader == Some(**node));
        let leader = leaders.max_by_key(|(_, replica)| replica.term);
        let newest = leader
            .map(|(_, replica)| replica)
            .or(replicas.values().max_by_key(|replica| replica.applied_index));
        let voters = newest
            .map(|replica| &replica.voters)
            .filter(|voters| !voters.is_empty())
            .unwrap_or(&placement.replicas);
        let answering = voters.iter().copied().filter(|voter| replicas.contains_key(voter));
        let (recovering_voters, trusted_voters): (Vec<_>, Vec<_>) =
            answering.partition(|voter| replicas[voter].is_recovering);
        let (corrupt_voters, intact_voters): (Vec<_>, Vec<_>) =
            trusted_voters.into_iter().partition(|voter| replicas[voter].is_corrupt);
        let (lagging_voters, healthy_voters): (Vec<_>, Vec<_>) =
            intact_voters.into_iter().partition(|voter| {
                let replica = &replicas[voter];
                leader.is_some() && (replica.is_catching_up() || replica.is_lagging)
            });
        let majority = voters.len() / 2 + 1;
        let leader_status = answers
            .iter()
            .find(|(entry, _)| leader.is_some_and(|(node, _)| *node == entry.id))
            .and_then(|(_, status)| status.as_ref().ok());
        let is_suspended = leader_status.is_some_and(|it| it.suspended_partitions.contains(&id));
        let lacks_timeline = id.is_partition() && leader_status.is_some_and(|it| it.lacks_timeline);
        let is_serving = leader.is_some()
            && !is_suspended
            && !lacks_timeline
            && !healthy_voters.is_empty()
            && healthy_voters.len() + corrupt_voters.len() >= majority;
        Self {
            id,
            name: name_group(id),
            leader: leader.map(|(node, _)| *node),
            term: replicas.values().map(|replica| replica.term).max().unwrap_or(0),
            failures_survivable: is_serving
                .then(|| cut_links.count_survivable_failures(&healthy_voters, majority)),
            voters: voters.clone(),
            target_voter_count: placement.replicas.len(),
            healthy_voters,
            recovering_voters,
            corrupt_voters,
            lagging_voters,
            cut_links: cut_links.list_links(voters),
            lacks_timeline,
            is_suspended,
        }
    }

    fn describe_problem(&self) -> Option<String> {
        let is_missing = |voter: &&NodeId| {
            [
                &self.healthy_voters,
                &self.recovering_voters,
                &self.corrupt_voters,
                &self.lagging_voters,
            ]
            .iter()
            .all(|it| !it.contains(voter))
        };
        let missing = join_values(self.voters.iter().filter(is_missing));
        let recovering = join_values(&self.recovering_voters);
        let has_majority = self.healthy_voters.len() > self.voters.len() / 2;
        let lagging = join_values(&self.lagging_voters);
        let corrupt = join_values(&self.corrupt_voters);
        Some(match self.failures_survivable {
            None if self.is_suspended => {
                "unavailable until the end of `jovial recover quorum --accept-risk`: repeat that \
                 command if it has ended"
                    .into()
            }
            None if self.healthy_voters.is_empty() && !corrupt.is_empty() => format!(
                "unavailable, because its data is corrupt on node {corrupt}: if this lasts, start its \
                 other nodes, or drop and restore the collections that the nodes' logs name"
            ),
            Some(_) if !corrupt.is_empty() => {
                format!("its data is corrupt on node {corrupt}, until that is repaired")
            }
            None if self.lacks_timeline && has_majority => format!(
                "unavailable, because node {} does not reach a majority of the timeline's replicas",
                join_values(self.leader)
            ),
            None if !lagging.is_empty() => {
                format!("unavailable until node {lagging} has caught up")
            }
            Some(0) if !lagging.is_empty() => {
                format!("one more failure would stop it, until node {lagging} has caught up")
            }
            None if has_majority || (missing.is_empty() && recovering.is_empty()) => {
                "unavailable until a leader is elected".into()
            }
            None if missing.is_empty() => format!(
                "unavailable until a leader is elected. The disk of node {recovering} may have lost \
                 writes: if this lasts, see `jovial recover --help`"
            ),
            None if recovering.is_empty() => format!("unavailable, waiting for node {missing}"),
            None => format!(
                "unavailable, waiting for node {missing}, because the disk of node {recovering} may have \
                 lost writes (see `jovial recover --help`)"
            ),
            Some(_) if self.voters.len() < self.target_voter_count => format!(
                "has {} of {} voters, until the others have a copy",
                self.voters.len(),
                self.target_voter_count
            ),
            Some(0) if self.voters.len() > 1 => "one more failure would stop it".into(),
            Some(_) => return None,
        })
    }
}

fn describe_cut_links(groups: &[GroupReport]) -> Option<String> {
    let links = BTreeSet::from_iter(groups.iter().flat_map(|group| &group.cut_links));
    let links =
        Vec::from_iter(links.into_iter().map(|[first, second]| format!("{first}-{second}")));
    (!links.is_empty())
        .then(|| format!("these nodes answer, but do not reach each other: {}", join_values(links)))
}

/// Names the groups that the loss of one zone would stop, in a cluster with the zones to prevent that.
fn describe_zone_majorities(groups: &[GroupReport], answers: &[NodeAnswer]) -> Option<String> {
    let zones = BTreeMap::from_iter(answers.iter().map(|(entry, _)| (entry.id, &entry.zone)));
    let active = answers.iter().filter(|(entry, _)| entry.state == NodeState::Active);
    let zone_count = BTreeSet::from_iter(active.map(|(entry, _)| &entry.zone)).len();
    let has_zone_majority = |group: &&GroupReport| {
        let voter_zones = group.voters.iter().map(|voter| zones.get(voter));
        let count_voters = |zone| voter_zones.clone().filter(|it| *it == zone).count();
        group.voters.len() > 2
            && voter_zones.clone().any(|zone| count_voters(zone) > group.voters.len() / 2)
    };
    let ids = Vec::from_iter(groups.iter().filter(has_zone_majority).map(|group| group.id));
    (zone_count >= 3 && !ids.is_empty()).then(|| {
        format!("{}: most voters are in one zone, whose loss would stop it", name_groups(ids))
    })
}

fn name_groups(ids: Vec<GroupId>) -> String {
    let (partitions, others): (Vec<_>, Vec<_>) = ids.into_iter().partition(|id| id.is_partition());
    let partitions =
        (!partitions.is_empty()).then(|| format!("partition {}", join_values(partitions)));
    join_values(others.into_iter().map(name_group).chain(partitions))
}

fn describe_stuck_hold(hold: &HoldReport) -> String {
    let remedy = match hold.owner.as_ref().map(|owner| owner.kind) {
        Some(OwnerKind::Controller | OwnerKind::Worker) => {
            "A view of it is stale: see jovial view list".into()
        }
        _ => format!("To release it: jovial lease revoke {}", hold.lease),
    };
    format!("compaction is blocked: {hold}. {remedy}")
}

/// Lists the groups that have the same problem together, the unavailable ones first.
fn list_group_problems(groups: &[GroupReport]) -> Vec<String> {
    let mut groups_by_problem = BTreeMap::<_, Vec<GroupId>>::new();
    for group in groups {
        if let Some(problem) = group.describe_problem() {
            groups_by_problem
                .entry((group.failures_survivable, problem))
                .or_default()
                .push(group.id);
        }
    }
    let describe = |((_, problem), ids): ((Option<usize>, String), Vec<GroupId>)| {
        format!("{}: {problem}", name_groups(ids))
    };
    groups_by_problem.into_iter().map(describe).collect()
}

fn list_node_problems((entry, answer): &NodeAnswer) -> Vec<String> {
    let problems = match answer {
        Err(error) => vec![Some(format!("is unreachable: {}", error.message))],
        Ok(status) => vec![
            status.unfit_reason.as_ref().map(|reason| format!("is unfit to lead: {reason}")),
            status.write_refusal.as_ref().map(|reason| format!("refuses new rows: {reason}")),
            status
                .data
                .saturated_resource
                .as_ref()
                .map(|resource| format!("is saturated, so requests wait for its {resource}")),
            status.unready_reason.as_ref().map(|reason| format!("is not ready: {reason}")),
            (status.node.is_some() && status.disk_available_bytes < LOW_DISK_BYTES).then(|| {
                format!("is low on disk space: available_bytes={}", status.disk_available_bytes)
            }),
            status.certificate_validity.filter(|it| *it < LOW_CERTIFICATE_VALIDITY).map(
                |validity| {
                    format!("has a credential that expires in {}", format_duration(validity))
                },
            ),
        ],
    };
    problems
        .into_iter()
        .flatten()
        .map(|problem| format!("node {} ({}) {problem}", entry.id, entry.address))
        .collect()
}

#[cfg(test)]
mod tests {
    use super::*;

    #[derive(Clone, Copy, PartialEq)]
    enum Replica {
        Leader,
        SoleVoter,
        Follower,
        Recovering,
        Lagging,
        Corrupt,
        CorruptLeader,
        Down,
        /// A follower that does not reach the last replica.
        Disconnected,
        LeaderWithoutTimeline,
    }

    /// Reports on one partition, whose replica on node `i + 1` is `replicas[i]`.
    fn report_on(replicas: &[Replica]) -> StatusReport {
        let last_node = NodeId(replicas.len() as u32);
        let (group, voters) =
            (GroupId(2), (1..).map(NodeId).take(replicas.len()).collect::<Vec<_>>());
        let build_answer = |(&id, &replica): (&NodeId, &Replica)| {
            let entry = NodeEntry {
                id,
                address: format!("host{id}:7400"),
                zone: String::new(),
                state: NodeState::Active,
            };
            let lacks_timeline = replica == Replica::LeaderWithoutTimeline;
            let (leader, is_recovering) = (
                (lacks_timeline
                    || matches!(
                        replica,
                        Replica::Leader | Replica::SoleVoter | Replica::CorruptLeader
                    ))
                .then_some(id),
                replica == Replica::Recovering,
            );
            let is_lagging = replica == Replica::Lagging;
            let replicas = vec![ReplicaStatus {
                group,
                leader,
                is_recovering,
                is_lagging,
                is_corrupt: matches!(replica, Replica::Corrupt | Replica::CorruptLeader),
                voters: Vec::from_iter((replica == Replica::SoleVoter).then_some(id)),
                disconnected_members: Vec::from_iter(
                    (replica == Replica::Disconnected).then_some(last_node),
                ),
                ..ReplicaStatus::default()
            }];
            match replica {
                Replica::Down => (entry, Err(Error::new(ErrorKind::Unavailable, "refused"))),
                _ => (entry, Ok(NodeStatus { replicas, lacks_timeline, ..NodeStatus::default() })),
            }
        };
        let answers: Vec<_> = voters.iter().zip(replicas).map(build_answer).collect();
        StatusReport::from_nodes(
            &[GroupPlacement { group, replicas: voters, ..GroupPlacement::default() }],
            &answers,
        )
    }

    #[test]
    fn count_survivable_failures() {
        use Replica::*;
        for (replicas, expected_health, expected_count) in [
            (&[Leader, Follower, Follower][..], Availability::Healthy, Some(1)),
            (&[Leader, Follower, Recovering], Availability::Degraded, Some(0)),
            (&[Leader, Follower, Follower, Follower, Down], Availability::Degraded, Some(1)),
            (&[Leader, Follower, Lagging], Availability::Degraded, Some(0)),
            (&[Leader, Lagging, Down], Availability::Unavailable, None),
            (&[Leader, Corrupt, Corrupt], Availability::Degraded, Some(0)),
            (&[CorruptLeader, Corrupt, Corrupt], Availability::Unavailable, None),
            (&[Leader, Disconnected, Follower], Availability::Degraded, Some(0)),
            (&[LeaderWithoutTimeline, Follower, Follower], Availability::Unavailable, None),
            (&[Leader, Down, Down], Availability::Unavailable, None),
            (&[Follower, Follower, Follower], Availability::Unavailable, None),
        ] {
            let report = report_on(replicas);
            assert_eq!(
                (report.health, report.failures_survivable),
                (expected_health, expected_count)
            );
        }
    }

    #[test]
    fn report_a_group_with_fewer_voters_than_its_placement() {
        let report = report_on(&[Replica::SoleVoter, Replica::Recovering, Replica::Recovering]);
        assert_eq!(report.health, Availability::Degraded);
        assert!(report.attention[0].contains("has 1 of 3 voters"), "{:?}", report.attention);
    }

    #[test]
    fn name_cut_link_only_between_nodes_that_answer() {
        let report = report_on(&[Replica::Leader, Replica::Disconnected, Replica::Follower]);
        assert!(report.attention[1].ends_with("each other: 2-3"), "{:?}", report.attention);
        let report = report_on(&[Replica::Leader, Replica::Disconnected, Replica::Down]);
        assert!(report.groups[0].cut_links.is_empty());
    }

    #[test]
    fn name_group_with_a_majority_in_one_of_three_zones() {
        let groups = report_on(&[Replica::Leader, Replica::Follower, Replica::Follower]).groups;
        for (zones, is_named) in [("aabc", true), ("abca", false), ("aabb", false)] {
            let answers = Vec::from_iter((1..).zip(zones.chars()).map(|(id, zone)| {
                let (id, zone, state) = (NodeId(id), zone.into(), NodeState::Active);
                (NodeEntry { id, address: String::new(), zone, state }, Ok(NodeStatus::default()))
            }));
            assert_eq!(describe_zone_majorities(&groups, &answers).is_some(), is_named, "{zones}");
        }
    }

    #[test]
    fn name_node_that_recovery_waits_for() {
        let report = report_on(&[Replica::Down, Replica::Recovering, Replica::Follower]);
        let expected = "partition 2: unavailable, waiting for node 1, because the disk of node 2";
        assert!(report.attention[0].starts_with(expected), "{:?}", report.attention);
    }
}
