//! Delays the release of a hold until its table has moved away, been held again and moved back.
//! Random delays almost never do that, since any other request of the lease makes the partition
//! forget the delayed one.

use std::slice::from_ref;
use std::time::Duration;

use jovial_client::{Collection, GroupId, ReadTime};
use jovial_proto::control::{CatalogMutation, DEFAULT_LEASE_DURATION};

use super::holds::HoldSet;
use super::process::Process;
use super::writes::Writer;

const POLL_INTERVAL: Duration = Duration::from_millis(20);
/// Sinces advance once a second.
const COMPACTION_WAIT: Duration = Duration::from_millis(1200);

/// Returns the partition that `table` is on once it has stopped moving.
async fn wait_for_partition(process: &Process, table: &Collection) -> GroupId {
    loop {
        let get_entries = async || process.client.get_catalog_entries(&[table.id()]).await;
        let entry = process.retry_call(get_entries).await.remove(0).expect("it is never dropped");
        if entry.moving_to.is_none() {
            return entry.partition;
        }
        process.simulation.sleep_about(POLL_INTERVAL).await;
    }
}

async fn move_table(process: &Process, table: &Collection, partition: GroupId) {
    let mutation = CatalogMutation::MoveCollections { collections: vec![table.id()], partition };
    let _ = process.client.change_catalog(mutation).await;
    wait_for_partition(process, table).await;
}

/// `process` needs an operator's credential, and must run nothing else.
pub async fn run_late_release(process: &Process) {
    let simulation = &process.simulation;
    let (table, lease) =
        (process.resolve_name("t0/b").await, process.open_lease(DEFAULT_LEASE_DURATION).await);
    let mut holds = HoldSet::new(process, &lease.with_timeout(DEFAULT_LEASE_DURATION));
    if holds.add_collections(vec![table.clone()]).await.is_err() {
        return;
    }
    let origin = wait_for_partition(process, &table).await;
    let destination =
        GroupId(GroupId::FIRST_PARTITION.0 + u32::from(origin == GroupId::FIRST_PARTITION));

    process.set_intercepting(true);
    holds.remove_collection(&table, POLL_INTERVAL).await;
    move_table(process, &table, destination).await;
    let _ = process.read_snapshot(from_ref(&table), ReadTime::Latest).await;
    process.set_intercepting(false);
    let _ = holds.add_collections(vec![table.clone()]).await;
    move_table(process, &table, origin).await;
    simulation.world().environment.send_intercepted_requests();
    simulation.record_coverage("releases delayed across two moves");

    simulation.sleep(COMPACTION_WAIT).await;
    let _ = process.describe_collection(&table).await;
    // The commit shows the checker that the lease was live.
    let _ = Writer::new(process, &lease).commit_blind().await;
}
