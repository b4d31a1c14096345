//! Requests that the node answers itself, with or without a quorum.

use std::sync::Arc;
use std::sync::atomic::Ordering;
use std::time::Duration;

use jovial_cluster::read_memory_field;
use jovial_core::Now;
use jovial_core::control::{ControlPlane, force_quorum};
use jovial_core::data::DataPlane;
use jovial_core::replica::{GroupStatus, ReplicaHost, Trust};
use jovial_proto::activity::{ActivityListing, ActivityQuery};
use jovial_proto::admin::{AdminRequest, AdminResponse, DataStatus, NodeStatus, ReplicaStatus};
use jovial_types::{Error, ErrorKind, GroupId, Result, Timestamp};
use nix::sys::resource::{UsageWho, getrusage};
use nix::sys::time::TimeValLike;

use crate::fitness::get_unfit_reason;
use crate::member::Member;
use crate::node::Node;
use crate::write_pressure::describe_pressure;

/// The status is reported without the replicas if a plane takes longer.
const INSPECTION_TIMEOUT: Duration = Duration::from_secs(2);
/// A node that no majority of the timeline's replicas has answered for this long is not ready.
const MAX_TIMELINE_SILENCE: Duration = Duration::from_secs(3);
/// The most names in a `RefusalSummary`.
const MAX_REFUSED_NAMES: usize = 5;

pub async fn handle_admin_request(
    node: &Arc<Node>,
    request: AdminRequest,
) -> Result<AdminResponse> {
    let own = node.config.get_node_address();
    match request {
        AdminRequest::Ping => Ok(AdminResponse::Pong),
        AdminRequest::GetInstanceId => Ok(AdminResponse::InstanceId(node.instance_id)),
        AdminRequest::ListProcesses => Ok(AdminResponse::Processes(node.versions.list_processes())),
        AdminRequest::ProbeAddress(address) => crate::reachability::probe_address(node, &address)
            .await
            .map(AdminResponse::Reachability),
        AdminRequest::GetNodeStatus => {
            Ok(AdminResponse::NodeStatus(Box::new(get_node_status(node).await)))
        }
        AdminRequest::PrepareInitialize { cluster_id } => {
            if let Some(pinned_id) = node.config.cluster_id.filter(|_| node.initializer.is_blank())
            {
                return Err(Error::invalid(format!(
                    "init draws a new cluster id, so start {} without --cluster-id: cluster_id={pinned_id}",
                    own.address
                )));
            }
            node.initializer.prepare(&own, cluster_id)?;
            let bound = node.timestamp_marker.get_bound();
            Ok(AdminResponse::Prepared {
                node: own,
                version: jovial_types::ClusterVersion::LATEST,
                timestamp_bound: (bound > node.clock.read().wall).then_some(bound),
            })
        }
        AdminRequest::Initialize(bootstrap) => {
            node.initializer.initialize(&own, bootstrap).map(|()| AdminResponse::Done)
        }
        AdminRequest::VouchForDisk => {
            let groups = repair_replicas(node, ReplicaHost::vouch_for_disk).await?;
            tracing::warn!(?groups, "an operator vouched for the disk");
            Ok(AdminResponse::Groups(groups))
        }
        AdminRequest::ForceSoleVoter(groups, bounds) => {
            let force = move |host: &mut ReplicaHost| {
                groups.into_iter().filter(|group| force_quorum(host, *group, bounds)).collect()
            };
            Ok(AdminResponse::Groups(repair_replicas(node, force).await?))
        }
        AdminRequest::UpdateLosses(update) => {
            let update_losses = move |plane: &mut DataPlane| plane.update_losses(&update);
            Ok(AdminResponse::LossesUpdated(get_member(node)?.planes.inspect(update_losses).await))
        }
        AdminRequest::ListActivity(query) => {
            Ok(AdminResponse::Activity(Box::new(list_activity(node, query).await?)))
        }
        AdminRequest::ListLosses(intervals) => {
            let list_losses = move |plane: &mut DataPlane| plane.list_losses(&intervals);
            Ok(AdminResponse::Losses(get_member(node)?.planes.inspect(list_losses).await))
        }
    }
}

pub async fn list_activity(node: &Node, query: ActivityQuery) -> Result<ActivityListing> {
    node.counters.activity.list_activity(get_member(node)?, query).await
}

fn get_member(node: &Node) -> Result<&Arc<Member>> {
    match node.member.get() {
        Some(member) => Ok(member),
        None => Err(Error::new(ErrorKind::Unavailable, node.describe_absent_member())),
    }
}

/// Runs `repair` on the replicas of both planes, and returns the groups that it changed.
async fn repair_replicas(
    node: &Node,
    repair: impl FnOnce(&mut ReplicaHost) -> Vec<GroupId> + Clone + Send + 'static,
) -> Result<Vec<GroupId>> {
    let member = get_member(node)?;
    let repair_control = repair.clone();
    let control =
        member.planes.inspect(|plane: &mut ControlPlane| repair_control(plane.host_mut()));
    let data = member.planes.inspect(|plane: &mut DataPlane| repair(plane.replicas_mut()));
    Ok([control.await, data.await].concat())
}

pub async fn get_node_status(node: &Arc<Node>) -> NodeStatus {
    let measured = node.clone();
    let space = tokio::task::spawn_blocking(move || measured.directory.measure_space());
    let space = tokio::time::timeout(INSPECTION_TIMEOUT, space).await.ok().and_then(Result::ok);
    let (disk_used_bytes, disk_available_bytes) = space.unwrap_or_default();
    let usage = getrusage(UsageWho::RUSAGE_SELF).expect("the arguments are valid");
    let mut status = NodeStatus {
        is_blank: node.initializer.is_blank(),
        address: node.config.get_node_address().address,
        version: env!("CARGO_PKG_VERSION").into(),
        max_cluster_version: jovial_types::ClusterVersion::LATEST,
        cluster_version: node.versions.get_cluster_version(),
        pid: std::process::id(),
        instance_id: node.instance_id,
        cpu_time: Duration::from_micros(
            (usage.user_time() + usage.system_time()).num_microseconds().unsigned_abs(),
        ),
        rss_bytes: read_memory_field(std::process::id(), "VmRSS:").unwrap_or(0),
        peak_rss_bytes: read_memory_field(std::process::id(), "VmHWM:").unwrap_or(0),
        disk_used_bytes,
        disk_available_bytes,
        unready_reason: Some(node.describe_absent_member().into()),
        client_connection_count: node.client_connection_count.load(Ordering::Relaxed),
        relayed_connection_count: node.relayed_connection_count.load(Ordering::Relaxed),
        certificate_validity: node.seed_client.security.get_remaining_validity(),
        counters: node.counters.read(),
        latencies: node.counters.read_latencies(),
        timeline_sample: node.timestamp_marker.get_sample(),
        ..NodeStatus::default()
    };
    if let Some(member) = node.member.get() {
        (status.node, status.cluster_id) =
            (Some(member.dialer.node), Some(member.dialer.cluster_id));
        status.corruption_count = member.engine.statistics().corruption_count
            + node.directory.corruption_count.load(Ordering::Relaxed)
            + node.counters.log_corruptions.load(Ordering::Relaxed);
        status.write_refusal =
            member.engine.write_pressure().map(|pressure| describe_pressure(pressure).message);
        status.unfit_reason = get_unfit_reason(member);
        status.unready_reason =
            Some(format!("a plane did not answer within {INSPECTION_TIMEOUT:?}"));
        let _ = tokio::time::timeout(INSPECTION_TIMEOUT, add_replicas(member, &mut status)).await;
        // Two nodes that nobody can dial have no link, so the next stop of a node could end a quorum.
        let address_reason = match &*node.reachability.lock() {
            Some(result) => result.clone().err(),
            None => Some("no other node has probed its advertised address yet".into()),
        };
        status.unready_reason = status.unready_reason.or(address_reason);
    }
    let now = node.clock.read();
    NodeStatus { uptime: now.monotonic, wall_clock: now.wall, ..status }
}

async fn add_replicas(member: &Member, status: &mut NodeStatus) {
    let (node, clock) = (member.dialer.node, member.clock);
    status.data = member
        .planes
        .inspect(move |plane: &mut DataPlane| summarize_data(plane, clock.read()))
        .await;
    if status.write_refusal.is_none() {
        status.write_refusal = member.planes.inspect(describe_log_backlog).await;
    }
    let get_silence =
        move |plane: &mut DataPlane| plane.link().timeline().get_silence(clock.read().monotonic);
    status.lacks_timeline = member.planes.inspect(get_silence).await >= MAX_TIMELINE_SILENCE;
    let plane_reason = member.planes.inspect(get_unready_reason).await.or(status
        .lacks_timeline
        .then_some("it does not reach a majority of the timeline's replicas"));
    status.has_timeline_estimate =
        member.planes.inspect(|plane: &mut DataPlane| plane.link().has_timeline_estimate()).await;
    status.highest_timestamp = member.planes.inspect(get_highest_timestamp).await;
    status.suspended_partitions = member.planes.inspect(list_suspended_partitions).await;
    let summarize_refusals = |plane: &mut DataPlane| plane.summarize_refusals(MAX_REFUSED_NAMES);
    status.refusals = member.planes.inspect(summarize_refusals).await;
    let replicas: Vec<_> = member.list_replicas().await.into_iter().map(convert_replica).collect();
    let topology = member.topology.borrow();
    let mut assigned =
        topology.groups.iter().filter(|placement| placement.replicas.contains(&node));
    let replica_reason = assigned.find_map(|placement| {
        let group = placement.group;
        match replicas.iter().find(|replica| replica.group == group) {
            None => Some(format!("it has no replica of group {group} yet")),
            Some(ReplicaStatus { leader: None, .. }) => {
                Some(format!("group {group} has no leader"))
            }
            Some(_) if status.suspended_partitions.contains(&group) => {
                Some(format!("partition {group} waits for the end of `jovial recover quorum`"))
            }
            Some(replica) if !replica.voters.contains(&node) => {
                Some(format!("its replica of group {group} is not a voter yet"))
            }
            Some(replica) if replica.is_recovering => {
                Some(format!("its replica of group {group} is recovering"))
            }
            Some(replica) => replica
                .is_catching_up()
                .then(|| format!("its replica of group {group} is catching up")),
        }
    });
    status.unready_reason = replica_reason.or(plane_reason.map(String::from));
    let led = replicas.iter().filter(|replica| replica.leader == Some(node));
    status.led_groups = led.map(|replica| replica.group).collect();
    status.replicas = replicas;
    status.has_listed_replicas = true;
}

fn list_suspended_partitions(plane: &mut DataPlane) -> Vec<GroupId> {
    let partitions = plane.list_partition_stats().into_iter();
    partitions.filter(|stats| stats.is_suspended).map(|stats| stats.partition).collect()
}

fn get_highest_timestamp(plane: &mut DataPlane) -> Timestamp {
    let closed = plane.list_partition_stats().into_iter().map(|stats| stats.closed);
    // A recovery adds the margin again, and would lead the clocks if it were included twice.
    closed
        .fold(plane.link().timeline().ceiling() - jovial_core::authority::CEILING_MARGIN, Ord::max)
}

/// If checkpoints fail or hang, a Raft log can reach its memory limit before the memtables do.
fn describe_log_backlog(plane: &mut DataPlane) -> Option<String> {
    let mut partitions = plane.list_partition_stats().into_iter().map(|stats| stats.partition);
    let replicas = plane.replicas();
    match partitions.find(|partition| replicas.is_backlogged(*partition)) {
        Some(id) => Some(format!("the log of partition {id} is growing faster than it is stored")),
        None => replicas.is_near_backlog().then(|| {
            "its logs are growing faster than they are stored, so only small writes pass".into()
        }),
    }
}

fn get_unready_reason(plane: &mut DataPlane) -> Option<&'static str> {
    if plane.link().catalog().version() == 0 {
        return Some("it has not heard from the catalog's leader");
    }
    (!plane.link().timeline().is_synchronized()).then_some("it has not reached the timeline")
}

fn summarize_data(plane: &DataPlane, now: Now) -> DataStatus {
    let (timeline, partitions) = (plane.link().timeline(), plane.list_partition_stats());
    let mut data = DataStatus {
        timeline_round_trip: timeline.get_round_trip(),
        compaction_lag: plane.get_compaction_lag(),
        saturated_resource: plane.find_saturated_resource(now.monotonic).map(str::to_owned),
        ..DataStatus::default()
    };
    // The current timestamp stops at the ceiling while the authority is unavailable.
    let present = timeline.current_timestamp(now).max(timeline.get_clock(now));
    let mut statuses = plane.replicas().list_statuses();
    statuses.retain(|status| status.leader.is_none());
    for partition in partitions {
        if partition.is_leader {
            data.hold_count += partition.hold_count as u64;
            data.undecided_count += partition.undecided_count as u64;
        }
        // A follower may be behind by itself, so it leaves this to its leader if it has one.
        let is_leaderless = statuses.iter().any(|status| status.group == partition.partition);
        if (partition.is_leader || is_leaderless) && partition.collection_count > 0 {
            let upper = partition.lowest_proposal.unwrap_or(partition.closed).min(partition.closed);
            data.closed_lag = data.closed_lag.max(present.duration_since(upper));
        }
    }
    data
}

fn convert_replica(status: GroupStatus) -> ReplicaStatus {
    let voters = status.members.iter().filter(|member| member.is_voter);
    let disconnected = status.members.iter().filter(|member| member.is_disconnected);
    ReplicaStatus {
        group: status.group,
        leader: status.leader,
        term: status.term,
        applied_index: status.applied_index,
        last_entry: (status.last_entry.term, status.last_entry.index),
        is_recovering: status.trust != Trust::Trusted,
        is_stale: status.trust == Trust::Stale,
        is_corrupt: status.is_corrupt,
        is_repairing: status.is_repairing,
        is_lagging: status.is_lagging,
        voters: voters.map(|member| member.node).collect(),
        waiting_for: status.waiting_for,
        disconnected_members: disconnected.map(|member| member.node).collect(),
    }
}
