//! Makes a node that cannot do a leader's job give up its leaderships, until it can again.

use std::sync::Arc;
use std::time::{Duration, Instant};

use jovial_core::control::ControlPlane;
use jovial_core::data::DataPlane;
use jovial_core::storage::DiskLevel;
use jovial_storage::WritePressure;

use crate::member::Member;
use crate::node::Node;
use crate::reachability::check_reachability;

const CHECK_INTERVAL: Duration = Duration::from_millis(250);
/// During a backlog, a disk that works finishes a data file sooner, however overloaded it is.
const MAX_STALL_DURATION: Duration = Duration::from_secs(5);
/// The longest that a client may wait for one read of a file.
const MAX_READ_DURATION: Duration = Duration::from_secs(1);
/// A check costs the cluster two handshakes.
const REACHABILITY_INTERVAL: Duration = Duration::from_secs(5);

/// Runs until the process exits.
pub async fn monitor_fitness(node: Arc<Node>, member: Arc<Member>) {
    let monitor_reachability = async {
        loop {
            let topology = member.topology.borrow().clone();
            check_reachability(&node, &topology).await;
            tokio::time::sleep(REACHABILITY_INTERVAL).await;
        }
    };
    let monitor_disk = async {
        let mut stall = None;
        loop {
            let has_backlog = has_backlog(&member).await;
            let failure = check_reads(&member)
                .await
                .or(check_flushes(has_backlog, || count_written_bytes(&member), &mut stall))
                .or_else(|| node.reachability.lock().clone()?.err());
            // The planes know the disk's level, and rank a nearly full node above one that has failed.
            let is_unfit = failure.is_some();
            member
                .planes
                .update(move |plane: &mut ControlPlane| plane.host_mut().set_unfit(is_unfit));
            member
                .planes
                .update(move |plane: &mut DataPlane| plane.replicas_mut().set_unfit(is_unfit));
            set_unfit_reason(&member, failure);
            tokio::time::sleep(CHECK_INTERVAL).await;
        }
    };
    tokio::join!(monitor_reachability, monitor_disk);
}

/// Returns why the node gives up its leaderships, if it does.
pub fn get_unfit_reason(member: &Member) -> Option<String> {
    let is_nearly_full = member.engine.get_disk_level() != DiskLevel::Normal;
    let space_reason = is_nearly_full.then(|| "its disk is nearly full".into());
    space_reason.or_else(|| member.unfit_reason.lock().clone())
}

/// If checkpoints fail or hang, a Raft log can reach its memory limit before the memtables do.
async fn has_backlog(member: &Member) -> bool {
    let groups: Vec<_> = member.topology.borrow().groups.iter().map(|it| it.group).collect();
    let has_full_log = member.planes.inspect(move |plane: &mut DataPlane| {
        let replicas = plane.replicas();
        replicas.is_near_backlog() || groups.into_iter().any(|group| replicas.is_backlogged(group))
    });
    has_full_log.await || member.engine.write_pressure() == Some(WritePressure::FlushBacklog)
}

/// Returns why the disk cannot serve reads, if it cannot. The node's connections are healthy, so its
/// clients would wait: their reads are refused once other nodes lead the partitions.
async fn check_reads(member: &Member) -> Option<String> {
    let blocked_threads = member.engine.list_blocked_threads(MAX_READ_DURATION);
    blocked_threads.into_iter().find(|thread| member.reads.is_reading(*thread))?;
    let partitions = member.planes.inspect(|plane: &mut DataPlane| plane.list_partition_stats());
    if partitions.await.iter().all(|partition| !partition.is_leader) {
        member.reads.abort_reads();
    }
    Some(format!("a read of a data file has taken over {MAX_READ_DURATION:?}"))
}

fn count_written_bytes(member: &Member) -> u64 {
    let statistics = member.engine.statistics();
    statistics.flushed_bytes + statistics.compacted_bytes
}

/// Returns why the disk cannot take a leader's writes, if it cannot. `stall` has the bytes written
/// to data files, and since when they have not changed during a backlog.
fn check_flushes(
    has_backlog: bool,
    count_written_bytes: impl FnOnce() -> u64,
    stall: &mut Option<(u64, Instant)>,
) -> Option<String> {
    let previous = stall.take();
    if !has_backlog {
        return None;
    }
    let written_bytes = count_written_bytes();
    let unchanged = previous.filter(|(previous_bytes, _)| *previous_bytes == written_bytes);
    let (_, started_at) = stall.insert(unchanged.unwrap_or((written_bytes, Instant::now())));
    (started_at.elapsed() >= MAX_STALL_DURATION).then(|| {
        format!("its data files have been behind and unchanged for over {MAX_STALL_DURATION:?}")
    })
}

fn set_unfit_reason(member: &Member, reason: Option<String>) {
    let is_unfit = reason.is_some();
    if std::mem::replace(&mut *member.unfit_reason.lock(), reason.clone()).is_some() == is_unfit {
        return;
    }
    match reason {
        Some(reason) => tracing::warn!(reason, "the node is unfit to lead"),
        None => tracing::info!("the node is fit to lead again"),
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn report_backlog_only_without_progress() {
        let old_stall = Some((7, Instant::now() - MAX_STALL_DURATION));
        assert_eq!(check_flushes(true, || 7, &mut None), None);
        assert!(check_flushes(true, || 7, &mut old_stall.clone()).is_some());
        assert_eq!(check_flushes(true, || 8, &mut old_stall.clone()), None);
        let mut stall = old_stall;
        assert_eq!(check_flushes(false, || 7, &mut stall), None);
        assert_eq!(check_flushes(true, || 7, &mut stall), None);
    }
}
