//! Measures how long this process's tasks wait for their turn.
//!
//! A runtime that lacks CPU delays the calls that it has sent, whatever the store does. They then
//! time out with their answers unread, so further calls must be refused before they are sent.

use std::sync::Arc;
use std::time::Duration;

use parking_lot::Mutex;
use tokio::runtime::Handle;
use tokio::time::Instant;

/// A send waits for the connection's writer, for its reader, and for the caller's task.
const TURNS_PER_SEND: u32 = 3;
/// The least time between probes. A probe ends with its first turn that is shorter than this.
const PROBE_INTERVAL: Duration = Duration::from_millis(50);

pub struct SchedulingMonitor {
    runtime: Handle,
    probe: Arc<Mutex<Probe>>,
}

/// A task that does nothing but wait for turns. Only a call starts one.
#[derive(Default)]
struct Probe {
    waiting_since: Option<Instant>,
    ended_at: Option<Instant>,
    /// Of its latest two turns, the older first.
    delays: [Duration; 2],
}

impl SchedulingMonitor {
    /// `runtime` serves the connections.
    pub fn new(runtime: Handle) -> Self {
        Self { runtime, probe: Arc::default() }
    }

    /// Returns the time that the runtime adds to a send. A delay counts only if two consecutive turns
    /// have it, so a pause of the process or one burst of tasks does not.
    pub fn estimate_latency(&self) -> Duration {
        let (mut probe, now) = (self.probe.lock(), Instant::now());
        if let Probe { waiting_since: Some(since), delays: [older, latest], .. } = *probe {
            return TURNS_PER_SEND * latest.min(older.max(now - since));
        }
        if probe.ended_at.is_none_or(|ended_at| now >= ended_at + PROBE_INTERVAL) {
            probe.waiting_since = Some(now);
            drop(probe);
            self.runtime.spawn(run_probe(self.probe.clone()));
        }
        Duration::ZERO
    }
}

async fn run_probe(probe: Arc<Mutex<Probe>>) {
    // A runtime may run a new task ahead of its queue, so a short first turn shows nothing.
    for is_first_turn in std::iter::once(true).chain(std::iter::repeat(false)) {
        {
            let (mut probe, now) = (probe.lock(), Instant::now());
            let delay = now - probe.waiting_since.replace(now).unwrap_or(now);
            probe.delays = [probe.delays[1], delay];
            if delay < PROBE_INTERVAL && !is_first_turn {
                *probe = Probe { ended_at: Some(now), ..Probe::default() };
                return;
            }
        }
        tokio::task::yield_now().await;
    }
}
