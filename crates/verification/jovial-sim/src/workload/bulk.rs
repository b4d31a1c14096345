//! Large commits to tables of their own, which share partitions with the other clients' tables.

use std::time::Duration;

use jovial_proto::control::DEFAULT_LEASE_DURATION;

use super::process::Process;
use crate::faults::LARGE_MESSAGE_BYTES;

const TABLE_NAMES: [&str; 4] = ["bulk-0/t", "bulk-1/t", "bulk-2/t", "bulk-3/t"];
const MEAN_PAUSE: Duration = Duration::from_secs(3);

/// Its commits are not recorded, and nobody reads their rows. They may time out.
pub async fn run_bulk_writer(process: &Process) {
    let (simulation, value) = (&process.simulation, vec![0; LARGE_MESSAGE_BYTES]);
    process.create_collections(&TABLE_NAMES).await;
    let lease = process.open_lease(DEFAULT_LEASE_DURATION).await;
    loop {
        let name = simulation.choose(&TABLE_NAMES).expect("the list is not empty");
        let (table, mut transaction) =
            (process.resolve_name(name).await, lease.begin_transaction());
        transaction.write(&table, &process.allocate_number().to_be_bytes(), &value, 1);
        if transaction.commit().await.is_ok() {
            simulation.record_coverage("large commits");
        }
        simulation.sleep_about(MEAN_PAUSE).await;
    }
}
