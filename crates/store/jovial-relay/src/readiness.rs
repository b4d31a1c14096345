//! Whether the relay reaches the store.

use std::sync::atomic::{AtomicBool, Ordering};
use std::time::Duration;

use crate::directory::NodeDirectory;
use crate::links::NodeLinks;

/// A check by a relay without links costs the store up to two handshakes.
const READY_CHECK_INTERVAL: Duration = Duration::from_secs(10);
const UNREADY_CHECK_INTERVAL: Duration = Duration::from_secs(2);

static IS_READY: AtomicBool = AtomicBool::new(false);

/// Returns why clients should not use the relay in this process, or `None` if it is ready.
pub fn get_unready_reason() -> Option<&'static str> {
    (!IS_READY.load(Ordering::Relaxed)).then_some("it reaches no store node")
}

/// Never returns. Without an open link it queries the nodes, because links open on demand and a
/// load balancer sends no client to a relay that is not ready.
pub async fn track_readiness(links: &NodeLinks, directory: &NodeDirectory) {
    loop {
        let is_ready = !links.list_open_links().is_empty() || directory.is_store_reachable().await;
        IS_READY.store(is_ready, Ordering::Relaxed);
        let interval = if is_ready { READY_CHECK_INTERVAL } else { UNREADY_CHECK_INTERVAL };
        tokio::time::sleep(interval).await;
    }
}
