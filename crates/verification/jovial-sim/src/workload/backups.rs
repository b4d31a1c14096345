//! Takes backups with the production code, records their contents for the checker, and restores one.

use std::future::poll_fn;
use std::sync::mpsc;
use std::time::Duration;

use jovial_backup::{Backup, create_backup, restore_backup};
use jovial_check::history::{Call, Failure, KeyRange, Reply};
use jovial_client::{CollectionId, CollectionKind, Lease, ReadTarget, ReadTime};
use jovial_proto::control::DEFAULT_LEASE_DURATION;
use tempfile::TempDir;
use tokio::task::spawn_blocking;

use super::process::Process;
use super::reads::Contents;
use super::{COLLECTIONS, RETRY_INTERVAL};
use crate::history::TEMPORARY_DIRECTORY;

const BACKUP_INTERVAL: Duration = Duration::from_millis(1500);
/// A restore copies the first tenant to the second, which no other client uses.
const RESTORED_TENANTS: (&str, &str) = ("t1", "restored");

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

/// Returns the directory of the backup.
async fn take_backup(process: &Process, lease: &Lease) -> Result<TempDir, String> {
    let directory = TempDir::with_prefix_in("jovial-sim-", TEMPORARY_DIRECTORY)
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
    Ok(directory)
}

/// Checks that the store has all collections of `backup`, with the saved rows of its tables. Unless
/// the restore `is_complete`, it may instead have none.
async fn check_restored_collections(process: &Process, backup: &Backup, is_complete: bool) {
    let (client, saved) = (&process.client, backup.list_collections());
    let list_restored = async || client.list_collections(Some(RESTORED_TENANTS.1)).await;
    let restored = process.retry_call(list_restored).await;
    assert!(
        restored.len() == saved.len() || (restored.is_empty() && !is_complete),
        "a restore is visible in part: restored={restored:?}, saved_count={}",
        saved.len()
    );
    for table in restored.iter().filter(|it| it.kind() == CollectionKind::Table) {
        let updates = backup.read_updates(table.name()).await.expect("the backup has the table");
        let expected = Contents::from_rows(updates.iter().flat_map(|(_, rows)| rows.iter()));
        let read_table = async || client.read(&[ReadTarget::all(table)], ReadTime::Latest).await;
        let actual = Contents::from_rows(process.retry_call(read_table).await.rows(0));
        assert!(actual == expected, "a restored table differs from its backup: table={table}");
    }
}

/// Repeats a restore of the backup in `directory` until it succeeds. Some attempts are interrupted.
async fn restore_tenant(process: &Process, directory: TempDir) {
    let simulation = &process.simulation;
    let mut backup = Backup::open(directory.path()).await.expect("a complete backup opens");
    backup.select_tenant(RESTORED_TENANTS.0, RESTORED_TENANTS.1).expect("it has the tenant");
    loop {
        let lease = open_backup_lease(process).await;
        let is_interrupted = simulation.is_fault_phase() && simulation.draw_bool(0.5);
        let timeout = match is_interrupted {
            true => simulation.draw_delay(Duration::from_millis(200)),
            false => Duration::MAX,
        };
        let result = tokio::time::timeout(timeout, restore_backup(&lease, &backup)).await;
        check_restored_collections(process, &backup, matches!(result, Ok(Ok(())))).await;
        match result {
            Ok(Ok(())) => return simulation.record_coverage("restores"),
            Ok(Err(cause)) => {
                simulation.report_obstacle(format!("restores keep failing: {cause:#}"))
            }
            Err(_) => simulation.record_coverage("interrupted restores"),
        }
        simulation.sleep_about(RETRY_INTERVAL).await;
    }
}

async fn open_backup_lease(process: &Process) -> Lease {
    process.open_lease(DEFAULT_LEASE_DURATION).await.with_timeout(DEFAULT_LEASE_DURATION)
}

/// A backup may fail during the faults. After them, one must succeed. The first that does is restored.
pub async fn run_backups(process: &Process) {
    let (simulation, mut is_restored) = (&process.simulation, false);
    loop {
        simulation.sleep_about(BACKUP_INTERVAL).await;
        let lease = open_backup_lease(process).await;
        match serialize_file_operations(take_backup(process, &lease)).await {
            Ok(directory) => {
                let is_last = !simulation.is_fault_phase();
                if !std::mem::replace(&mut is_restored, true) {
                    serialize_file_operations(restore_tenant(process, directory)).await;
                }
                if is_last {
                    return;
                }
            }
            Err(cause) => {
                tracing::debug!(cause, "a backup failed");
                simulation.record_coverage("failed backups");
                simulation.report_obstacle(format!("backups keep failing: {cause}"));
            }
        }
    }
}
