//! The thread that writes the log. All commands that arrive during one sync share the next.
//!
//! A sync takes as much CPU time as several commits, and a commit waits for one. So under pressure, syncs
//! start at most once in the policy's background interval.

use std::sync::atomic::Ordering;
use std::time::Instant;

use jovial_core::replica::LogCommand;
use jovial_core::{Input, PlaneKind};
use jovial_link::MIN_PAUSE;
use jovial_log::{Log, LogError};

use crate::batching::Batching;
use crate::counters::Counters;
use crate::mailbox::Mailbox;
use crate::plane::PlaneMailboxes;

/// Returns only when a write fails, after which the node must stop.
pub fn run_log_writer(
    mut log: Log,
    commands: &Mailbox<LogCommand>,
    planes: &PlaneMailboxes,
    batching: &Batching,
    counters: &Counters,
) -> LogError {
    let mut batch = Vec::new();
    loop {
        counters.log_corruptions.store(log.corruption_count(), Ordering::Relaxed);
        commands.block_until_nonempty(None);
        commands.take_all(&mut batch);
        if batch.is_empty() {
            continue;
        }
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
