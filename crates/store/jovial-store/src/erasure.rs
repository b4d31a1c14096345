//! Removes the rows of dropped tenants from all of the node's files, whenever the catalog demands it.
//!
//! 1. Every partition applies the deletions, takes a checkpoint, and truncates its log there.
//! 2. The write-ahead log relocates its live entries, and overwrites the old segments and the tail copy.
//! 3. The storage engine rewrites the batch files that have dropped runs.
//!
//! A restart begins again. No step has a deadline, so a failing disk keeps the erasure pending.

use std::sync::Arc;
use std::sync::atomic::Ordering;
use std::time::{Duration, Instant};

use jovial_core::data::DataPlane;
use tokio::task::spawn_blocking;
use tokio::time::sleep;

use crate::member::Member;
use crate::node::Node;

const IDLE_INTERVAL: Duration = Duration::from_millis(500);
const POLL_INTERVAL: Duration = Duration::from_millis(100);

/// Runs until the process exits.
pub async fn erase_dropped_tenants(node: Arc<Node>, member: Arc<Member>) {
    let (planes, clock, reader) = (&member.planes, member.clock, node.clone());
    let saved = spawn_blocking(move || reader.directory.read_erased_version()).await;
    // Another erasure is harmless, so an unreadable record counts as none.
    let saved_version = saved.ok().and_then(Result::ok).unwrap_or(0);
    planes.update(move |plane: &mut DataPlane| plane.set_erased_version(saved_version));
    loop {
        let due = planes.inspect(move |plane: &mut DataPlane| plane.get_due_erasure(clock.read()));
        let Some(mark) = due.await else {
            sleep(IDLE_INTERVAL).await;
            continue;
        };
        let started_at = Instant::now();
        // A snapshot may have brought back rows that the saved version covers.
        save_erased_version(&node, 0).await;
        wait_for_plane(&member, move |plane| plane.try_begin_erasure(mark.timestamp)).await;
        wait_for_plane(&member, |plane| plane.replicas_mut().check_erasure()).await;
        erase_log(&member).await;
        erase_batch_files(&member).await;
        let finish = move |plane: &mut DataPlane| {
            plane.set_erased_version(mark.version);
            plane.get_erased_version()
        };
        save_erased_version(&node, planes.inspect(finish).await).await;
        let (catalog_version, duration) = (mark.version, started_at.elapsed());
        tracing::info!(catalog_version, ?duration, "erased the rows of dropped tenants");
    }
}

async fn wait_for_plane(
    member: &Member,
    is_done: impl FnOnce(&mut DataPlane) -> bool + Copy + Send + 'static,
) {
    while !member.planes.inspect(is_done).await {
        sleep(POLL_INTERVAL).await;
    }
}

async fn erase_log(member: &Member) {
    member.is_log_erasure_due.store(true, Ordering::Release);
    while member.is_log_erasure_due.load(Ordering::Acquire) {
        member.log_commands.wake_receiver();
        sleep(POLL_INTERVAL).await;
    }
}

async fn erase_batch_files(member: &Member) {
    let mut erasure = member.engine.begin_erasure();
    loop {
        let check = spawn_blocking(move || (erasure.check_completion(), erasure));
        let result;
        (result, erasure) = check.await.expect("the runtime runs until the process exits");
        match result {
            Ok(true) => return,
            Ok(false) => sleep(POLL_INTERVAL).await,
            Err(error) => {
                tracing::warn!(%error, "cannot check the erasure of the data directory");
                sleep(10 * IDLE_INTERVAL).await;
            }
        }
    }
}

async fn save_erased_version(node: &Arc<Node>, version: u64) {
    let writer = node.clone();
    if let Ok(Err(error)) =
        spawn_blocking(move || writer.directory.write_erased_version(version)).await
    {
        tracing::warn!("{error:#}");
    }
}
