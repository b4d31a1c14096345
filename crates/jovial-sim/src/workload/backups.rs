//! Takes backups with the production code, and records their contents for the checker.

use std::future::poll_fn;
use std::sync::mpsc;
use std::time::Duration;

use jovial_backup::{Backup, create_backup};
use jovial_check::history::{Call, Failure, KeyRange, Reply};
use jovial_client::{CollectionId, CollectionKind, Lease};
use jovial_proto::control::DEFAULT_LEASE_DURATION;
use tokio::task::spawn_blocking;

use super::COLLECTIONS;
use super::process::Process;
use super::reads::Contents;
use crate::history::TEMPORARY_DIRECTORY;

const BACKUP_INTERVAL: Duration = Duration::from_millis(1500);

/// Makes the file operations of `task` deterministic. They run on the runtime's only blocking
/// thread, which is occupied during each poll and drained after it, so all complete between polls.
async fn serialize_file_operations<T>(task: impl Future<Output = T>) -> T {
    let mut task = Box::pin(task);
    poll_fn(|context| {
        let ((resume, resumed), (report_drained, drained)) =
            (mpsc::channel::<()>(), mpsc::channel());
        spawn_blocking(move || resumed.recv());
        let poll = task.as_mut().poll(context);
        spawn_blocking(move || report_drained.send(()));
        drop(resume);
        drained.recv().expect("the blocking thread runs every task");
        poll
    })
    .await
}

async fn describe_backup(process: &Process, backup: &Backup) -> Reply {
    let mut tables = Vec::new();
    for saved in backup.list_collections() {
        if !COLLECTIONS.iter().any(|(name, _)| *name == saved.name) {
            continue;
        }
        let updates =
            backup.read_updates(&saved.name).await.expect("a complete backup is readable");
        let contents = Contents::from_rows(updates.iter().flat_map(|(_, rows)| rows.iter()));
        if let Some(update) = contents.iter_updates().next() {
            let contents = [(update.get_collection(), &contents)];
            process.record_contents(saved.upper.previous(), KeyRange::ALL, contents);
        }
        if saved.kind == CollectionKind::Table {
            tables.push((saved.name, contents.build_slices(CollectionId(0), KeyRange::ALL)));
        }
    }
    Reply::BackedUp { timestamp: backup.summarize().timestamp.0, tables }
}

async fn take_backup(process: &Process, lease: &Lease) -> Result<(), String> {
    let directory = tempfile::TempDir::with_prefix_in("jovial-sim-", TEMPORARY_DIRECTORY)
        .expect("the temporary directory is writable");
    let call_id = process.record_call(Call::CreateBackup);
    match create_backup(lease, directory.path(), None).await {
        Ok(backup) => process.record_reply(call_id, describe_backup(process, &backup).await),
        Err(error) => {
            process.record_reply(call_id, Reply::Failed(Failure::Other));
            return Err(format!("{error:#}"));
        }
    }
    process.simulation.record_coverage("backups");
    Ok(())
}

/// A backup may fail during the faults. After them, one must succeed.
pub async fn run_backups(process: &Process) {
    let simulation = &process.simulation;
    loop {
        simulation.sleep_about(BACKUP_INTERVAL).await;
        let lease = process.open_lease(DEFAULT_LEASE_DURATION).await;
        let lease = lease.with_timeout(DEFAULT_LEASE_DURATION);
        match serialize_file_operations(take_backup(process, &lease)).await {
            Ok(()) if !simulation.is_fault_phase() => return,
            Ok(()) => {}
            Err(cause) => {
                tracing::debug!(cause, "a backup failed");
                simulation.record_coverage("failed backups");
                simulation.report_obstacle(format!("backups keep failing: {cause}"));
            }
        }
    }
}
