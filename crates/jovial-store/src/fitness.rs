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
/// A disk that works ends a backlog sooner, because new rows are refused during it.
const MAX_BACKLOG_DURATION: Duration = Duration::from_secs(5);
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
        let mut backlog_started_at = None;
        loop {
            let disk_reason = check_disk(measure_pressure(&member).await, &mut backlog_started_at);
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

/// Returns why the disk cannot take a leader's writes, if it cannot.
fn check_disk(
    pressure: Option<WritePressure>,
    backlog_started_at: &mut Option<Instant>,
) -> Option<String> {
    *backlog_started_at = pressure.map(|_| backlog_started_at.unwrap_or_else(Instant::now));
    if pressure? == WritePressure::DiskNearlyFull {
        return Some("its disk is nearly full".into());
    }
    let is_stalled = (*backlog_started_at)?.elapsed() >= MAX_BACKLOG_DURATION;
    is_stalled.then(|| format!("its data files have been behind for over {MAX_BACKLOG_DURATION:?}"))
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
    fn report_full_disk_at_once_and_backlog_only_if_it_lasts() {
        assert!(check_disk(Some(WritePressure::DiskNearlyFull), &mut None).is_some());
        let (backlog, mut started_at) = (Some(WritePressure::FlushBacklog), None);
        assert_eq!(check_disk(backlog, &mut started_at), None);
        started_at = started_at.map(|at| at - MAX_BACKLOG_DURATION);
        assert!(check_disk(backlog, &mut started_at).is_some());
        assert_eq!(check_disk(None, &mut started_at), None);
        assert_eq!(check_disk(backlog, &mut started_at), None);
    }
}
