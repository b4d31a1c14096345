//! Makes a node that cannot do a leader's job give up its leaderships, until it can again.

use std::sync::Arc;
use std::time::{Duration, Instant};

use jovial_core::control::ControlPlane;
use jovial_core::data::DataPlane;
use jovial_storage::WritePressure;
use parking_lot::Mutex;

use crate::member::Member;
use crate::node::Node;
use crate::reachability::check_reachability;

const CHECK_INTERVAL: Duration = Duration::from_millis(250);
/// During a backlog, a disk that works finishes a data file sooner, however overloaded it is.
const MAX_STALL_DURATION: Duration = Duration::from_secs(5);
/// A check costs the cluster two handshakes.
const REACHABILITY_INTERVAL: Duration = Duration::from_secs(5);

/// Runs until the process exits.
pub async fn monitor_fitness(node: Arc<Node>, member: Arc<Member>) {
    let unreachable_reason = Mutex::new(None);
    let monitor_reachability = async {
        loop {
            tokio::time::sleep(REACHABILITY_INTERVAL).await;
            let topology = member.topology.borrow().clone();
            if let Some(result) = check_reachability(&node, &topology).await {
                *unreachable_reason.lock() = result.err();
            }
        }
    };
    let monitor_disk = async {
        let mut stall = None;
        loop {
            let pressure = measure_pressure(&member).await;
            let disk_reason = check_disk(pressure, || count_written_bytes(&member), &mut stall);
            set_unfit_reason(&member, disk_reason.or_else(|| unreachable_reason.lock().clone()));
            tokio::time::sleep(CHECK_INTERVAL).await;
        }
    };
    tokio::join!(monitor_reachability, monitor_disk);
}

/// If checkpoints fail or hang, a Raft log can reach its memory limit before the memtables do.
async fn measure_pressure(member: &Member) -> Option<WritePressure> {
    let groups: Vec<_> = member.topology.borrow().groups.iter().map(|it| it.group).collect();
    let has_full_log = member.planes.inspect(move |plane: &mut DataPlane| {
        groups.into_iter().any(|group| plane.replicas().is_backlogged(group))
    });
    let log_pressure = has_full_log.await.then_some(WritePressure::FlushBacklog);
    member.engine.write_pressure().or(log_pressure)
}

fn count_written_bytes(member: &Member) -> u64 {
    let statistics = member.engine.statistics();
    statistics.flushed_bytes + statistics.compacted_bytes
}

/// Returns why the disk cannot take a leader's writes, if it cannot. `stall` has the bytes written
/// to data files, and since when they have not changed during a backlog.
fn check_disk(
    pressure: Option<WritePressure>,
    count_written_bytes: impl FnOnce() -> u64,
    stall: &mut Option<(u64, Instant)>,
) -> Option<String> {
    let previous = stall.take();
    if pressure? == WritePressure::DiskNearlyFull {
        return Some("its disk is nearly full".into());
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
    member.planes.update(move |plane: &mut ControlPlane| plane.host_mut().set_unfit(is_unfit));
    member.planes.update(move |plane: &mut DataPlane| plane.replicas_mut().set_unfit(is_unfit));
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn report_full_disk_at_once_and_backlog_only_without_progress() {
        assert!(check_disk(Some(WritePressure::DiskNearlyFull), || 0, &mut None).is_some());
        let backlog = Some(WritePressure::FlushBacklog);
        let old_stall = Some((7, Instant::now() - MAX_STALL_DURATION));
        assert_eq!(check_disk(backlog, || 7, &mut None), None);
        assert!(check_disk(backlog, || 7, &mut old_stall.clone()).is_some());
        assert_eq!(check_disk(backlog, || 8, &mut old_stall.clone()), None);
        let mut stall = old_stall;
        assert_eq!(check_disk(None, || 7, &mut stall), None);
        assert_eq!(check_disk(backlog, || 7, &mut stall), None);
    }
}
