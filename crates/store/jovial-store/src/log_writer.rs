//! The thread that writes the log. All commands that arrive during one sync share the next.
//!
//! A sync takes as much CPU time as several commits, and a commit waits for one. So under pressure, syncs
//! start at most once in the policy's background interval.

use std::sync::atomic::{AtomicBool, Ordering};
use std::time::{Duration, Instant};

use jovial_core::replica::LogCommand;
use jovial_core::{Input, PlaneKind};
use jovial_link::MIN_PAUSE;
use jovial_log::{Log, LogError, SyncMode};

use crate::batching::Batching;
use crate::counters::Counters;
use crate::mailbox::Mailbox;
use crate::plane::PlaneMailboxes;

/// During an erasure, the log gets an empty write after this long without a command.
const ERASURE_WRITE_INTERVAL: Duration = Duration::from_millis(10);

/// Returns whether an erasure is in progress, which `is_erasing` says of the previous call.
fn advance_erasure(log: &mut Log, is_due: &AtomicBool, is_erasing: bool) -> Result<bool, LogError> {
    if !is_due.load(Ordering::Acquire) {
        return Ok(false);
    }
    if !is_erasing {
        log.begin_erasure()?;
    }
    let is_complete = log.advance_erasure()?;
    is_due.store(!is_complete, Ordering::Release);
    Ok(!is_complete)
}

/// Returns only when a write fails, after which the node must stop.
pub fn run_log_writer(
    mut log: Log,
    (commands, is_erasure_due): (&Mailbox<LogCommand>, &AtomicBool),
    planes: &PlaneMailboxes,
    batching: &Batching,
    counters: &Counters,
) -> LogError {
    let (mut batch, mut is_erasing) = (Vec::new(), false);
    loop {
        counters.log_corruptions.store(log.corruption_count(), Ordering::Relaxed);
        is_erasing = match advance_erasure(&mut log, is_erasure_due, is_erasing) {
            Ok(is_erasing) => is_erasing,
            Err(error) => return error,
        };
        commands.block_until_nonempty(is_erasing.then_some(ERASURE_WRITE_INTERVAL));
        commands.take_all(&mut batch);
        if batch.is_empty() && !is_erasing {
            continue;
        }
        log.set_sync_mode(match batching.get_policy().round_interval.is_zero() {
            true => SyncMode::TwoThreads,
            false => SyncMode::OneThread,
        });
        let started_at = Instant::now();
        if let Err(error) = log.write(&batch) {
            return error;
        }
        counters.log_sync_latency.record(started_at.elapsed());
        for plane in [PlaneKind::Data, PlaneKind::Control] {
            if let Some(command) = batch.iter().rfind(|command| command.plane == plane) {
                planes.send_input(plane, Input::Log(command.to_event()));
            }
        }
        batch.clear();
        let pause =
            batching.get_policy().get_background_interval().saturating_sub(started_at.elapsed());
        if pause >= MIN_PAUSE {
            std::thread::sleep(pause);
        }
    }
}
