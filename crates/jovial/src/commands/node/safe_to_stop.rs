//! `jovial node safe-to-stop`.
//!
//! The catalog's reports can be a second old, so a voter counts as healthy only if its leader has
//! reported it so and it also answers now. The healthy voters must also reach each other.

use std::collections::BTreeMap;

use anyhow::Result;
use jovial_client::diagnosis::CutLinks;
use jovial_client::{Client, name_group};
use jovial_proto::admin::NodeStatus;
use jovial_proto::control::{ClusterStatus, GroupHealth};
use jovial_types::{Error, ErrorKind, GroupId, NodeId};
use serde_json::json;

use super::{NodeArgs, POLL_INTERVAL};
use crate::output::Output;

/// The most reasons that a refusal spells out.
const MAX_REASONS: usize = 3;

pub async fn check_nodes(
    client: &Client,
    output: Output,
    arguments: &NodeArgs,
    should_wait: bool,
) -> Result<()> {
    let mut logged = String::new();
    loop {
        match check_once(client, arguments).await {
            Ok(nodes) => {
                return Ok(
                    output.print(&json!({"nodes": nodes, "is_safe": true}), "Safe to stop.")?
                );
            }
            Err(error) if should_wait && error.kind == ErrorKind::Unavailable => {
                if logged != error.message {
                    tracing::info!("waiting: {}", error.message);
                    logged = error.message;
                }
                tokio::time::sleep(POLL_INTERVAL).await;
            }
            Err(error) => return Err(error.into()),
        }
    }
}

async fn check_once(client: &Client, arguments: &NodeArgs) -> Result<Vec<NodeId>, Error> {
    let status = client.get_cluster_status().await?;
    let stopping: Vec<NodeId> =
        arguments.find_entries(&status.nodes)?.iter().map(|it| it.id).collect();
    let answers = client.get_node_statuses().await?.into_iter();
    let remaining = answers.filter(|(entry, _)| !stopping.contains(&entry.id));
    let remaining =
        remaining.filter_map(|(entry, status)| Some((entry.id, status.ok()?))).collect();
    let reasons = list_reasons(&status, &stopping, &remaining);
    if reasons.is_empty() {
        return Ok(stopping);
    }
    let mut message =
        format!("not safe to stop: {}", reasons[..reasons.len().min(MAX_REASONS)].join("; "));
    if reasons.len() > MAX_REASONS {
        message += &format!("; and {} more", reasons.len() - MAX_REASONS);
    }
    Err(Error::new(ErrorKind::Unavailable, message))
}

/// `remaining` has the other nodes that answer.
fn list_reasons(
    status: &ClusterStatus,
    stopping: &[NodeId],
    remaining: &BTreeMap<NodeId, NodeStatus>,
) -> Vec<String> {
    let groups = status.groups.iter().filter_map(|group| check_group(group, stopping, remaining));
    let is_exact = |node: &NodeId| {
        remaining.get(node).is_some_and(|it| !it.has_timeline_estimate && !it.lacks_timeline)
    };
    let timeline = check_majority("the timeline", &status.timeline_replicas, stopping, is_exact);
    groups.chain(timeline).collect()
}

fn check_group(
    group: &GroupHealth,
    stopping: &[NodeId],
    remaining: &BTreeMap<NodeId, NodeStatus>,
) -> Option<String> {
    let name = name_group(group.group);
    let is_member = group.voters.iter().chain(&group.target_voters).any(|it| stopping.contains(it));
    // Without the authority's report, the timeline's replicas are unknown.
    if group.leader.is_none() && (is_member || group.group == GroupId::AUTHORITY) {
        return Some(format!("{name} has no leader"));
    }
    let replicas = BTreeMap::from_iter(remaining.iter().filter_map(|(node, status)| {
        Some((*node, status.replicas.iter().find(|it| it.group == group.group)?))
    }));
    let is_healthy = |node: &NodeId| {
        group.healthy_voters.contains(node)
            && replicas.get(node).is_some_and(|it| it.leader.is_some() && !it.is_recovering)
    };
    let cut_links = CutLinks::from_replicas(replicas.iter().map(|(node, it)| (*node, *it)));
    let check_links = |voters: &[NodeId]| {
        let healthy = Vec::from_iter(voters.iter().copied().filter(is_healthy));
        let [first, second] = *cut_links.list_links(&healthy).first()?;
        let is_stopped = voters.iter().any(|node| stopping.contains(node))
            && !cut_links.has_connected_majority(&healthy, voters.len() / 2 + 1);
        is_stopped.then(|| {
            format!("{name} could not elect a leader: node {first} does not reach node {second}")
        })
    };
    // A change of membership may complete at any moment, so both sets of voters must survive.
    [&group.voters, &group.target_voters].into_iter().find_map(|voters| {
        check_majority(&name, voters, stopping, is_healthy).or_else(|| check_links(voters))
    })
}

fn check_majority(
    name: &str,
    members: &[NodeId],
    stopping: &[NodeId],
    is_healthy: impl Fn(&NodeId) -> bool,
) -> Option<String> {
    let (healthy, others): (Vec<NodeId>, Vec<NodeId>) =
        members.iter().partition(|it| is_healthy(it));
    if healthy.len() > members.len() / 2 || !members.iter().any(|node| stopping.contains(node)) {
        return None;
    }
    let mut reason =
        format!("{name} would have {} healthy replicas of {}", healthy.len(), members.len());
    let unhealthy: Vec<String> =
        others.iter().filter(|it| !stopping.contains(it)).map(|it| format!("node {it}")).collect();
    if !unhealthy.is_empty() {
        reason += &format!(" (down or catching up: {})", unhealthy.join(", "));
    }
    Some(reason)
}
