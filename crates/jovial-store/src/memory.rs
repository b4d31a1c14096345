//! Tells the data plane how near the process is to its memory limit.

use std::time::Duration;

use jovial_cluster::read_memory_field;
use jovial_core::data::DataPlane;

use crate::plane::PlaneMailboxes;

/// The heap grows by a few percent of the default limit in this time.
const SAMPLE_INTERVAL: Duration = Duration::from_millis(50);

/// Runs until the process exits.
pub async fn monitor_memory(planes: PlaneMailboxes, limit_bytes: u64) {
    let mut reported_percent = 0;
    loop {
        // The read fails while the process has no free file descriptor.
        if let Some(resident_bytes) = read_memory_field(std::process::id(), "VmRSS:") {
            let percent = u8::try_from(100 * resident_bytes / limit_bytes).unwrap_or(u8::MAX);
            if std::mem::replace(&mut reported_percent, percent) != percent {
                planes.update(move |plane: &mut DataPlane| {
                    plane.replicas_mut().set_memory_percent(percent)
                });
            }
        }
        tokio::time::sleep(SAMPLE_INTERVAL).await;
    }
}
