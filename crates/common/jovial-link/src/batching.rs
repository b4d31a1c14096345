//! Decides how long a node waits in order to batch.
//!
//! A round of work has a fixed cost: a wake-up, a read and a write for each busy socket, and a sync.
//! A thread that never waits spends all that it saves on more and smaller rounds. So a
//! [`LoadMeter`] measures the data thread, and derives one [`BatchPolicy`] for the whole node from
//! two shares of the time: that in which the thread ran, and that in which it waited for a CPU. The
//! second shows other processes, a CPU quota and a busy hypervisor alike.

use std::time::Duration;

use crate::MAX_WRITE_DELAY;

/// The interval between rounds under full pressure. The slowest commits take about a dozen rounds.
pub const MAX_ROUND_INTERVAL: Duration = Duration::from_millis(4);
/// A shorter sleep costs more than it saves.
pub const MIN_PAUSE: Duration = Duration::from_micros(100);
/// The pressure is full from this share of waiting, and this share of running. A thread that runs
/// much less has nothing to save, however long it waits.
const FULL_PRESSURE_SHARE: f64 = 0.15;
/// A process that runs for this share of one CPU is not starved, even if its threads delay each other.
const BUSY_PROCESS_SHARE: f64 = 0.3;
/// It also needs this sum of both shares. Below it the thread has time for more rounds.
const FULL_PRESSURE_BUSY_SHARE: f64 = 0.75;
/// A thread on a free CPU waits for up to this fraction of its running time, as for interrupts.
const FREE_WAIT_RATIO: f64 = 0.1;
/// The least interval between rounds while other threads help the data thread. Each round wakes most of them,
/// and the data thread would spend what they save it on smaller rounds. See journal/data-threads.md.
pub const MIN_OFFLOADED_ROUND_INTERVAL: Duration = Duration::from_micros(1500);
/// Other threads take work from the data thread once it runs for a share above the range, and return
/// it below the range. Its batches must also take `MIN_OFFLOADED_ROUND_INTERVAL` for most of the time,
/// because a light load fills the thread too, with many short batches. See journal/commit-path.md.
const OFFLOAD_CPU_SHARES: std::ops::Range<f64> = 0.4..0.8;
/// Three times the cost of a frame, so that frames take at most a third of a free CPU.
const MIN_FRAME_SPACING: Duration = Duration::from_micros(75);
/// The same with spare CPUs, where frames have a thread of their own.
const MIN_PARALLEL_FRAME_SPACING: Duration = Duration::from_micros(45);
/// The frames that one round's interval pays for.
const FRAMES_PER_ROUND: u32 = 8;
const SAMPLE_INTERVAL: Duration = Duration::from_millis(25);
/// The time constant of the mean shares. It spans two periods of a CPU quota.
const SMOOTHING_DURATION: Duration = Duration::from_millis(200);

/// How long each kind of work may wait for more of its kind. The default waits for nothing.
///
/// Each interval counts from the previous batch, so work that follows a quiet time starts at once.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub struct BatchPolicy {
    /// Between the data thread's rounds. In each it reads its sockets, runs its plane, starts a sync
    /// and writes its sockets.
    pub round_interval: Duration,
    /// Whether other threads serve the clients, which costs more CPU time and raises the peak.
    pub should_offload: bool,
    /// Whether threads get a CPU as soon as they have work. Another thread then writes the frames,
    /// so that no commit waits behind them.
    pub has_spare_cpu: bool,
}

impl BatchPolicy {
    /// Returns the interval between rounds of work that a commit waits for at most once.
    pub fn get_background_interval(self) -> Duration {
        2 * self.round_interval
    }

    /// Returns the least interval between rounds of frames to `subscriber_count` subscribers.
    pub fn get_frame_interval(self, subscriber_count: usize) -> Duration {
        let min_spacing =
            if self.has_spare_cpu { MIN_PARALLEL_FRAME_SPACING } else { MIN_FRAME_SPACING };
        let spacing = min_spacing.max(self.round_interval / FRAMES_PER_ROUND);
        let interval = spacing * u32::try_from(subscriber_count).unwrap_or(u32::MAX);
        interval.max(self.get_background_interval()).min(MAX_WRITE_DELAY)
    }
}

/// The totals of a thread since its start.
#[derive(Clone, Copy, Debug, Default)]
pub struct ThreadTimes {
    /// The time in which it ran.
    pub cpu_time: Duration,
    /// The time in which it had work, whether or not it ran.
    pub busy_time: Duration,
    /// The time in which any thread of its process ran, summed over them.
    pub process_cpu_time: Duration,
}

/// Derives a [`BatchPolicy`] from samples of the data thread's times.
#[derive(Debug, Default)]
pub struct LoadMeter {
    sampled_at: Duration,
    times: ThreadTimes,
    cpu_share: f64,
    wait_share: f64,
    process_share: f64,
    /// The share of the samples whose mean batch took `MIN_OFFLOADED_ROUND_INTERVAL`.
    long_batch_share: f64,
    /// Since `sampled_at`.
    batch_count: u32,
    policy: BatchPolicy,
}

impl LoadMeter {
    /// Returns the policy that the latest sample gave.
    pub fn policy(&self) -> BatchPolicy {
        self.policy
    }

    /// Returns whether the thread or its process runs for a good share of the time, unlike one that is idle or starved.
    pub fn is_busy(&self) -> bool {
        self.cpu_share >= FULL_PRESSURE_SHARE || self.process_share >= BUSY_PROCESS_SHARE
    }

    /// Counts a batch, and takes a sample with `read_times` if one is due.
    pub fn poll(&mut self, now: Duration, read_times: impl FnOnce() -> ThreadTimes) {
        self.batch_count += 1;
        let elapsed = now.saturating_sub(self.sampled_at);
        if elapsed < SAMPLE_INTERVAL {
            return;
        }
        let times = read_times();
        let cpu_time = times.cpu_time.saturating_sub(self.times.cpu_time);
        let wait_time = times.busy_time.saturating_sub(self.times.busy_time + cpu_time);
        let process_time = times.process_cpu_time.saturating_sub(self.times.process_cpu_time);
        (self.sampled_at, self.times) = (now, times);
        let weight = elapsed.div_duration_f64(SMOOTHING_DURATION).min(1.0);
        for (share, time) in [
            (&mut self.cpu_share, cpu_time),
            (&mut self.wait_share, wait_time),
            (&mut self.process_share, process_time),
        ] {
            *share += weight * (time.div_duration_f64(elapsed).min(1.0) - *share);
        }
        let mean_batch_time = cpu_time / std::mem::take(&mut self.batch_count);
        let is_long = f64::from(mean_batch_time >= MIN_OFFLOADED_ROUND_INTERVAL);
        self.long_batch_share += weight * (is_long - self.long_batch_share);
        self.policy = self.derive_policy();
    }

    fn derive_policy(&self) -> BatchPolicy {
        let scale_share = |share: f64, full_share: f64| (share / full_share).min(1.0).powi(2);
        let excess_wait_share = (self.wait_share - FREE_WAIT_RATIO * self.cpu_share).max(0.0);
        let pressure = scale_share(self.cpu_share, FULL_PRESSURE_SHARE)
            * scale_share(excess_wait_share, FULL_PRESSURE_SHARE)
            * scale_share(self.cpu_share + self.wait_share, FULL_PRESSURE_BUSY_SHARE);
        let interval = MAX_ROUND_INTERVAL.mul_f64(pressure);
        let should_offload = match self.policy.should_offload {
            true => self.cpu_share > OFFLOAD_CPU_SHARES.start,
            false => self.cpu_share > OFFLOAD_CPU_SHARES.end && self.long_batch_share > 0.5,
        };
        BatchPolicy {
            round_interval: if interval < MIN_PAUSE { Duration::ZERO } else { interval },
            should_offload,
            has_spare_cpu: excess_wait_share == 0.0,
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    const FREE: BatchPolicy =
        BatchPolicy { round_interval: Duration::ZERO, should_offload: false, has_spare_cpu: true };

    fn run_load(meter: &mut LoadMeter, cpu_share: f64, wait_share: f64) -> BatchPolicy {
        run_batches(meter, cpu_share, wait_share, 2000)
    }

    /// Runs `meter` for 2 s, in which its thread runs and waits for the given shares.
    fn run_batches(
        meter: &mut LoadMeter,
        cpu_share: f64,
        wait_share: f64,
        batch_interval_micros: usize,
    ) -> BatchPolicy {
        let (started_at, start) = (meter.sampled_at, meter.times);
        for elapsed in (0..=2_000_000).step_by(batch_interval_micros).map(Duration::from_micros) {
            meter.poll(started_at + elapsed, || ThreadTimes {
                cpu_time: start.cpu_time + elapsed.mul_f64(cpu_share),
                busy_time: start.busy_time + elapsed.mul_f64(cpu_share + wait_share),
                ..start
            });
        }
        meter.policy()
    }

    #[test]
    fn count_thread_as_busy_while_its_own_process_takes_its_cpu() {
        for (process_share, is_busy) in [(0.1, false), (0.5, true)] {
            let (mut meter, now) = (LoadMeter::default(), Duration::from_secs(1));
            let process_cpu_time = now.mul_f64(process_share);
            meter.poll(now, || ThreadTimes {
                cpu_time: now / 10,
                busy_time: now,
                process_cpu_time,
            });
            assert_eq!(meter.is_busy(), is_busy, "process_share={process_share}");
        }
    }

    #[test]
    fn wait_for_nothing_under_light_load_even_on_a_busy_machine() {
        for (cpu_share, wait_share) in [(0.25, 0.04), (0.02, 0.9)] {
            let policy = run_load(&mut LoadMeter::default(), cpu_share, wait_share);
            assert_eq!(policy, BatchPolicy::default(), "{cpu_share}, {wait_share}");
            assert_eq!(policy.get_frame_interval(40), Duration::from_millis(3));
        }
    }

    #[test]
    fn neither_pause_nor_offload_a_thread_that_short_batches_fill() {
        for (cpu_share, wait_share) in [(0.0, 0.0), (0.7, 0.06), (1.0, 0.0)] {
            let policy = run_batches(&mut LoadMeter::default(), cpu_share, wait_share, 250);
            assert_eq!(policy, FREE, "{cpu_share}, {wait_share}");
            assert_eq!(policy.get_frame_interval(40), Duration::from_micros(1800));
        }
    }

    #[test]
    fn batch_fully_under_pressure_and_stop_after_it() {
        let mut meter = LoadMeter::default();
        let policy = run_load(&mut meter, 0.2, 0.6);
        assert_eq!(policy.round_interval, MAX_ROUND_INTERVAL);
        assert!(!policy.should_offload);
        let frame_intervals = [1, 64, 10_000].map(|count| policy.get_frame_interval(count));
        assert_eq!(frame_intervals, [8, 32, 50].map(Duration::from_millis));
        assert_eq!(run_load(&mut meter, 0.35, 0.2).round_interval.as_millis(), 2);
        assert_eq!(run_load(&mut meter, 0.01, 0.0), FREE);
    }

    #[test]
    fn offload_from_high_load_until_low_load_and_never_pause_on_a_free_cpu() {
        let mut meter = LoadMeter::default();
        for (cpu_share, expected) in [(0.6, false), (1.0, true), (0.6, true), (0.3, false)] {
            let policy = run_load(&mut meter, cpu_share, 0.0);
            let expected = BatchPolicy { should_offload: expected, ..FREE };
            assert_eq!(policy, expected, "cpu_share={cpu_share}");
        }
    }

    #[test]
    fn ignore_a_pause_of_the_process() {
        let mut meter = LoadMeter::default();
        run_load(&mut meter, 0.2, 0.0);
        let times = ThreadTimes { busy_time: Duration::from_secs(5), ..meter.times };
        meter.poll(Duration::from_secs(6), || times);
        assert_eq!(meter.policy(), BatchPolicy::default());
    }
}
