//! Runs the planes' threads in rounds, at the intervals of the node's [`BatchPolicy`].
//!
//! When such a thread's runtime has no runnable task, the thread sleeps until its next round before
//! it polls the sockets again. What arrives meanwhile wakes nobody, and is handled together.

use std::io;
use std::sync::Arc;
use std::time::Duration;

use jovial_core::{Monotonic, PlaneKind};
use jovial_link::{BatchPolicy, LoadMeter, MIN_OFFLOADED_ROUND_INTERVAL, MIN_PAUSE, ThreadTimes};
use nix::time::{ClockId, clock_gettime};
use parking_lot::{Mutex, MutexGuard};
use tokio::runtime::{Builder, Handle};

use crate::clock::Clock;

/// How late a sleep ends on a free CPU: the kernel's timer slack, and the wake-up.
const SLEEP_TOLERANCE: Duration = Duration::from_micros(150);

pub fn read_thread_cpu_time() -> Duration {
    clock_gettime(ClockId::CLOCK_THREAD_CPUTIME_ID).expect("every thread has a CPU clock").into()
}

/// Adapts the meter's `policy` to the node's threads.
fn adapt_policy(mut policy: BatchPolicy, has_helper_threads: bool) -> BatchPolicy {
    policy.has_spare_cpu &= has_helper_threads;
    if policy.should_offload && has_helper_threads {
        // Shorter rounds cost CPU time, and a commit takes about a dozen. See journal/commit-path.md.
        let divisor = if policy.has_spare_cpu { 2 } else { 1 };
        policy.round_interval = policy.round_interval.max(MIN_OFFLOADED_ROUND_INTERVAL / divisor);
    }
    policy
}

/// The rounds of one thread.
#[derive(Default)]
struct Rounds {
    /// `None` between rounds.
    started_at: Option<Monotonic>,
    /// The time in which the thread had work, before the current round.
    busy_time: Duration,
    should_skip_pause: bool,
}

pub struct Batching {
    clock: Clock,
    has_helper_threads: bool,
    meter: Mutex<LoadMeter>,
    control: Mutex<Rounds>,
    data: Mutex<Rounds>,
}

impl Batching {
    pub fn new(clock: Clock, has_helper_threads: bool) -> Self {
        let (meter, control, data) = Default::default();
        Self { clock, has_helper_threads, meter, control, data }
    }

    pub fn get_policy(&self) -> BatchPolicy {
        adapt_policy(self.meter.lock().policy(), self.has_helper_threads)
    }

    /// See [`LoadMeter::is_busy`].
    pub fn is_data_thread_busy(&self) -> bool {
        self.meter.lock().is_busy()
    }

    /// Updates the policy. Only the data thread calls it, once for each batch.
    pub fn measure_load(&self, now: Monotonic) {
        self.meter.lock().poll(now, || {
            // Waiting for the partitions' jobs is work, and no sign of a starved node.
            let cpu_time = read_thread_cpu_time() + crate::offload::job_pool::get_join_time();
            let process_cpu_time = clock_gettime(ClockId::CLOCK_PROCESS_CPUTIME_ID);
            let process_cpu_time = process_cpu_time.expect("a process has a CPU clock").into();
            ThreadTimes { cpu_time, busy_time: self.get_busy_time(), process_cpu_time }
        });
    }

    /// Returns the total time in which the data thread has had work.
    pub fn get_busy_time(&self) -> Duration {
        let rounds = self.data.lock();
        let current = rounds.started_at.map(|started_at| self.clock.read_monotonic() - started_at);
        rounds.busy_time + current.unwrap_or_default()
    }

    fn lock_rounds(&self, plane: PlaneKind) -> MutexGuard<'_, Rounds> {
        match plane {
            PlaneKind::Control => self.control.lock(),
            PlaneKind::Data => self.data.lock(),
        }
    }

    /// Makes the next round of `plane` start at once.
    pub fn skip_pause(&self, plane: PlaneKind) {
        self.lock_rounds(plane).should_skip_pause = true;
    }

    /// Starts the thread of `plane`, which runs until the process exits.
    pub fn start_runtime(self: &Arc<Self>, plane: PlaneKind, name: &str) -> io::Result<Handle> {
        let (parked, unparked) = (self.clone(), self.clone());
        let mut builder = Builder::new_current_thread();
        builder.on_thread_park(move || parked.finish_round(plane)).on_thread_unpark(move || {
            unparked.lock_rounds(plane).started_at = Some(unparked.clock.read_monotonic());
        });
        jovial_net::start_runtime_with(name, &mut builder)
    }

    /// Accounts for the round that the calling thread has finished, and sleeps until its next one.
    fn finish_round(&self, plane: PlaneKind) {
        let interval = match plane {
            PlaneKind::Control => self.get_policy().get_background_interval(),
            PlaneKind::Data => self.get_policy().round_interval,
        };
        let mut rounds = self.lock_rounds(plane);
        let now = self.clock.read_monotonic();
        let started_at = rounds.started_at.take().unwrap_or(now);
        rounds.busy_time += now - started_at;
        let due_at = started_at + interval;
        if !std::mem::take(&mut rounds.should_skip_pause) && due_at >= now + MIN_PAUSE {
            MutexGuard::unlocked(&mut rounds, || std::thread::sleep(due_at - now));
            rounds.busy_time +=
                self.clock.read_monotonic().saturating_sub(due_at + SLEEP_TOLERANCE);
        }
    }
}

#[test]
fn space_offloaded_rounds_less_with_a_spare_cpu() {
    for (has_spare_cpu, has_helper_threads, expected_micros) in
        [(true, true, 750), (false, true, 1500), (true, false, 0)]
    {
        let policy = BatchPolicy { should_offload: true, has_spare_cpu, ..BatchPolicy::default() };
        let policy = adapt_policy(policy, has_helper_threads);
        assert_eq!(policy.round_interval.as_micros(), expected_micros);
        assert_eq!(policy.has_spare_cpu, has_spare_cpu && has_helper_threads);
    }
}
