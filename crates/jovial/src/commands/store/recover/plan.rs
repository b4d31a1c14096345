//! Finds the groups that cannot elect a leader, and the replica to rebuild each from.

use std::collections::{BTreeMap, BTreeSet};
use std::time::{Duration, Instant};

use anyhow::{Context, Result, bail};
use jovial_cluster::AdminClient;
use jovial_proto::admin::{NodeStatus, ReplicaStatus, TimelineBounds};
use jovial_proto::control::{ControlRequest, ControlResponse, Topology};
use jovial_proto::{Request, Response};
use jovial_types::{Error, ErrorKind, GroupId};

use super::{POLL_INTERVAL, RECOVERY_TIMEOUT, format_groups};

/// A group counts as lost only if it has no leader for this long, which is several elections.
const OBSERVATION_PERIOD: Duration = Duration::from_secs(3);

/// What to do about the groups that cannot elect a leader.
#[derive(Default)]
pub struct Plan {
    /// The groups to rebuild, by the address of the node with the best replica.
    pub survivors: BTreeMap<String, Vec<GroupId>>,
    pub unrecoverable: Vec<GroupId>,
    pub timeline_bounds: TimelineBounds,
}

/// Takes the median of the wall clocks, so that a minority of wrong ones has no effect on it.
fn compute_timeline_bounds(cluster_id: u64, statuses: &[NodeStatus]) -> TimelineBounds {
    let mut clocks = Vec::from_iter(statuses.iter().map(|status| status.wall_clock));
    clocks.sort_unstable();
    // The lost timeline may have kept the lead that a node saw last, even one whose disk is empty.
    let find_highest = |status: &NodeStatus| {
        let sample = status.timeline_sample.filter(|it| it.cluster_id == cluster_id);
        sample.map(|it| it.timestamp + it.age).unwrap_or_default().max(status.highest_timestamp)
    };
    TimelineBounds {
        wall_clock: clocks.get(clocks.len() / 2).copied().unwrap_or_default(),
        min_timestamp: statuses.iter().map(find_highest).max().unwrap_or_default(),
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
    // A wiped initial voter recreates the first entry, so that entry alone is no copy of a group that had more.
    let min_index = replicas.clone().map(|(_, replica)| replica.last_entry.1).max()?.clamp(1, 2);
    let usable =
        replicas.filter(|(_, replica)| !replica.is_corrupt && replica.last_entry.1 >= min_index);
    let (node, _) = usable.max_by_key(|(node, replica)| (replica.last_entry, &node.address))?;
    Some(&node.address)
}

/// Waits until each group either serves or has been leaderless for `OBSERVATION_PERIOD`.
pub async fn plan_recovery(
    client: &AdminClient,
    seeds: &[String],
    topology: &mut Topology,
) -> Result<Plan> {
    let started_at = Instant::now();
    let mut leaderless_since = BTreeMap::new();
    loop {
        let is_topology_agreed = update_topology(client, seeds, topology).await;
        let (statuses, now) = (get_all_statuses(client, topology).await?, Instant::now());
        let timeline_bounds = compute_timeline_bounds(topology.cluster_id, &statuses);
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

#[cfg(test)]
mod tests {
    use jovial_proto::admin::TimelineSample;
    use jovial_types::{NodeId, Timestamp};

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
        assert_eq!(compute_timeline_bounds(1, &statuses), expected);
    }

    #[test]
    fn continue_the_timeline_from_the_samples_of_this_cluster() {
        let statuses = [(1, 500), (1, 100), (2, 900)].map(|(cluster_id, timestamp)| {
            let (timestamp, age) = (Timestamp(timestamp), Duration::from_micros(30));
            let sample = TimelineSample { cluster_id, timestamp, age, ..TimelineSample::default() };
            NodeStatus { timeline_sample: Some(sample), ..NodeStatus::default() }
        });
        assert_eq!(compute_timeline_bounds(1, &statuses).min_timestamp, Timestamp(530));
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
