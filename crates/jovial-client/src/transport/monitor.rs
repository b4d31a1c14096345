//! Decides when a connection pings its node, finds it silent, and is given up. It has no I/O.
//!
//! A node answers pings ahead of its queues, so they tell a silent node from a slow one, and their
//! minimum latency is the distance to it.

use std::collections::VecDeque;
use std::ops::RangeInclusive;
use std::time::Duration;

use tokio::time::Instant;

use super::suspicion::{DelayHistory, Probe};

/// The least silence after which a node is pinged, while a prompt answer is expected. It
/// grows with the timeout, so that a slow node gets fewer pings.
pub const MIN_PING_DELAY: Duration = Duration::from_millis(30);
const FRAME_PING_DELAY: Duration = Duration::from_millis(60);
const LONG_POLL_PING_DELAY: Duration = Duration::from_millis(250);
/// A new connection sends this many pings in a row. Their interval then doubles up to the maximum.
const INITIAL_PING_COUNT: u32 = 3;
const MIN_PING_INTERVAL: Duration = Duration::from_millis(250);
const MAX_PING_INTERVAL: Duration = Duration::from_secs(4);
/// The spread of this many consecutive samples estimates the queueing that their minimum contains.
const SPREAD_SAMPLE_COUNT: usize = 3;
/// A sample counts toward the distance for between one and two such periods. Overloads are shorter.
const DISTANCE_PERIOD: Duration = Duration::from_secs(300);
/// The bounds on how late a ping's answer may be, beyond the round trip.
pub const MIN_PING_TIMEOUT: Duration = Duration::from_millis(30);
const MAX_PING_TIMEOUT: Duration = Duration::from_secs(2);
/// How long a silent connection stays open.
const CLOSE_DELAY: Duration = Duration::from_secs(3);
/// A ping waits behind earlier requests, which are assumed to leave at 10 MB/s.
const TRANSMISSION_TIME_PER_BYTE: Duration = Duration::from_nanos(100);
/// The longest pause of a slow upload that counts as loss or jitter on the link.
const MAX_UPLOAD_PAUSE: Duration = Duration::from_secs(1);
/// A send queue of this size waits for the socket, so its progress shows that the node reads.
const MIN_BACKLOG_BYTES: usize = 64 << 10;

/// What the client waits for on a connection.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord)]
pub enum Expectation {
    #[default]
    Nothing,
    LongPoll,
    /// The answer to a request that only moves a frontier, which may wait to share a packet.
    Deferrable,
    /// The frames of a subscription.
    Frames,
    Prompt,
}

#[derive(Debug, PartialEq, Eq)]
pub enum Action {
    WaitUntil(Instant),
    Ping,
    ReportSilence,
    Close,
}

/// The latencies of a node's pings. They outlast its connections.
#[derive(Clone)]
pub struct RoundTrips {
    recent_samples: VecDeque<Duration>,
    /// The lowest samples of the present period and of the previous one.
    minimums: [Option<Duration>; 2],
    period_started_at: Instant,
    /// The highest latency that consecutive samples have shown to be no queueing.
    proven_distance: Option<Duration>,
    /// Observes how much each sample exceeds the minimum.
    delays: DelayHistory,
}

impl Default for RoundTrips {
    fn default() -> Self {
        Self {
            recent_samples: VecDeque::new(),
            minimums: [None; 2],
            period_started_at: Instant::now(),
            proven_distance: None,
            delays: DelayHistory::new(MIN_PING_TIMEOUT, MAX_PING_TIMEOUT),
        }
    }
}

impl RoundTrips {
    /// Records an upper bound of the round trip, which serves until the first ping is answered.
    pub fn record_handshake(&mut self, duration: Duration) {
        self.minimums[0].get_or_insert(duration);
    }

    /// Counts the loss of a connection as one late answer.
    pub fn record_reconnection(&mut self, now: Instant) {
        self.delays.record_delay(now, MAX_PING_TIMEOUT);
    }

    fn record_sample(&mut self, now: Instant, sample: Duration) {
        if now >= self.period_started_at + DISTANCE_PERIOD {
            (self.minimums, self.period_started_at) = ([None, self.minimums[0]], now);
        }
        self.minimums[0] = Some(self.minimums[0].map_or(sample, |minimum| minimum.min(sample)));
        self.delays.record_delay(now, sample - self.get_minimum().unwrap_or_default());
        self.recent_samples.push_back(sample);
        if self.recent_samples.len() == SPREAD_SAMPLE_COUNT {
            let samples = || self.recent_samples.iter().copied();
            let spread = samples().max().unwrap_or(sample) - samples().min().unwrap_or(sample);
            let distance = self.get_minimum().map(|minimum| minimum.saturating_sub(spread));
            self.proven_distance = self.proven_distance.max(distance).min(self.get_minimum());
            self.recent_samples.pop_front();
        }
    }

    pub fn get_minimum(&self) -> Option<Duration> {
        self.minimums.into_iter().flatten().min()
    }

    /// Returns the range of the distance to the node. It is wide if every ping has met a queue.
    pub fn get_distance(&self) -> Option<RangeInclusive<Duration>> {
        self.get_minimum().map(|minimum| self.proven_distance.unwrap_or(minimum)..=minimum)
    }
}

/// The state of one connection.
pub struct Monitor {
    /// The latest input, progress of the send queue, or rise of the expectation.
    silent_since: Instant,
    last_input_at: Instant,
    /// The bytes of the requests since the latest response.
    sent_bytes: usize,
    queued_bytes: usize,
    /// The first and the latest progress frame of the latest slow upload.
    upload: Option<(Instant, Instant)>,
    ping_sent_at: Option<Instant>,
    next_ping_at: Instant,
    pong_count: u32,
    overdue_at: Option<Instant>,
}

impl Monitor {
    pub fn new(now: Instant) -> Self {
        Self {
            silent_since: now,
            last_input_at: now,
            sent_bytes: 0,
            queued_bytes: 0,
            upload: None,
            ping_sent_at: None,
            next_ping_at: now,
            pong_count: 0,
            overdue_at: None,
        }
    }

    pub fn get_probe(&self, now: Instant, round_trips: &RoundTrips) -> Probe {
        let timeout = round_trips.delays.get_timeout();
        Probe {
            lateness: self.overdue_at.map(|since| (since, timeout + (now - since))),
            is_pending: self.overdue_at.is_some(),
            is_overdue: self.overdue_at.is_some(),
            answered_at: Some(self.last_input_at),
            answer_delay: Duration::ZERO,
            timeout,
        }
    }

    /// Returns whether the first pings have been answered.
    pub fn is_measured(&self) -> bool {
        self.pong_count >= INITIAL_PING_COUNT
    }

    /// `raises_expectation` says that the request needs an answer sooner than all earlier ones.
    pub fn record_request(&mut self, now: Instant, byte_count: usize, raises_expectation: bool) {
        self.sent_bytes += byte_count;
        if raises_expectation && self.ping_sent_at.is_none() {
            self.silent_since = now;
        }
    }

    /// Returns whether the node was silent.
    pub fn record_input(&mut self, now: Instant) -> bool {
        (self.silent_since, self.last_input_at) = (now, now);
        self.overdue_at.take().is_some()
    }

    /// Records a frame other than a progress frame.
    pub fn record_response(&mut self) {
        self.sent_bytes = 0;
    }

    /// Records that the node is still receiving a request.
    pub fn record_progress(&mut self, now: Instant) {
        let current = self.upload.filter(|(_, latest_at)| now <= *latest_at + MAX_UPLOAD_PAUSE);
        self.upload = Some((current.map_or(now, |(started_at, _)| started_at), now));
    }

    /// Returns until when a slow upload explains a silence: it may pause for as long as it has lasted.
    fn get_upload_deadline(&self) -> Option<Instant> {
        let (started_at, latest_at) = self.upload?;
        Some(latest_at + (latest_at - started_at).min(MAX_UPLOAD_PAUSE))
    }

    /// Returns whether the ping counts as the periodic or a requested one. One that was due to silence
    /// replaces the periodic one from the middle of its interval on.
    pub fn record_pong(&mut self, now: Instant, round_trips: &mut RoundTrips) -> bool {
        let Some(sent_at) = self.ping_sent_at.take() else { return false };
        round_trips.record_sample(now, now - sent_at);
        if now + self.get_ping_interval() / 2 < self.next_ping_at {
            return false;
        }
        self.pong_count = self.pong_count.saturating_add(1);
        self.next_ping_at = now + self.get_ping_interval();
        true
    }

    fn get_ping_interval(&self) -> Duration {
        match self.pong_count.checked_sub(INITIAL_PING_COUNT) {
            None => Duration::ZERO,
            Some(exponent) => (MIN_PING_INTERVAL * (1 << exponent.min(8))).min(MAX_PING_INTERVAL),
        }
    }

    pub fn request_ping(&mut self, now: Instant) {
        self.next_ping_at = self.next_ping_at.min(now);
    }

    /// Call it again after any action but `WaitUntil` and `Close`.
    pub fn poll(
        &mut self,
        now: Instant,
        expectation: Expectation,
        queued_bytes: usize,
        round_trips: &RoundTrips,
    ) -> Action {
        let previous_bytes = std::mem::replace(&mut self.queued_bytes, queued_bytes);
        if queued_bytes < previous_bytes && previous_bytes >= MIN_BACKLOG_BYTES {
            self.silent_since = now;
        }
        if let Some(overdue_at) = self.overdue_at {
            let close_at = overdue_at.max(self.silent_since) + CLOSE_DELAY;
            return if now < close_at { Action::WaitUntil(close_at) } else { Action::Close };
        }
        if let Some(sent_at) = self.ping_sent_at {
            let byte_count = u32::try_from(self.sent_bytes).unwrap_or(u32::MAX);
            let timeout = round_trips.get_minimum().unwrap_or_default()
                + round_trips.delays.get_timeout()
                + TRANSMISSION_TIME_PER_BYTE * byte_count;
            let silent_since = self.get_upload_deadline().unwrap_or(sent_at).max(self.silent_since);
            let due_at = sent_at.max(silent_since) + timeout;
            if now < due_at {
                return Action::WaitUntil(due_at);
            }
            self.overdue_at = Some(now);
            return Action::ReportSilence;
        }
        let min_delay = match expectation {
            Expectation::Nothing => MAX_PING_INTERVAL,
            Expectation::LongPoll | Expectation::Deferrable => LONG_POLL_PING_DELAY,
            Expectation::Frames => FRAME_PING_DELAY,
            Expectation::Prompt => MIN_PING_DELAY,
        };
        let delay = min_delay.max(round_trips.delays.get_timeout());
        let ping_at = self.next_ping_at.min(self.silent_since + delay);
        if now < ping_at {
            return Action::WaitUntil(ping_at);
        }
        self.ping_sent_at = Some(now);
        Action::Ping
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    /// Runs a connection with a prompt request for 10 s. Its node answers the ping at `index` after
    /// `get_latency_ms(index)`, if ever. Returns the other actions, each with its time in ms.
    fn run_connection(get_latency_ms: impl Fn(u32) -> Option<u64>) -> Vec<(u128, Action)> {
        let started_at = Instant::now();
        let (mut monitor, mut round_trips) = (Monitor::new(started_at), RoundTrips::default());
        let (mut now, mut pong_at, mut actions) = (started_at, None, Vec::new());
        let mut indexes = 0..;
        while now < started_at + Duration::from_secs(10) {
            match monitor.poll(now, Expectation::Prompt, 0, &round_trips) {
                Action::Ping => {
                    let latency =
                        get_latency_ms(indexes.next().unwrap()).map(Duration::from_millis);
                    pong_at = latency.map(|latency| now + latency);
                }
                Action::WaitUntil(deadline) => match pong_at.take_if(|at| *at <= deadline) {
                    Some(at) => {
                        now = at;
                        monitor.record_input(now);
                        monitor.record_pong(now, &mut round_trips);
                    }
                    None => now = deadline,
                },
                action => {
                    let is_closed = action == Action::Close;
                    actions.push(((now - started_at).as_millis(), action));
                    if is_closed {
                        break;
                    }
                }
            }
        }
        actions
    }

    #[test]
    fn suspect_then_close_silent_node() {
        let actions = run_connection(|index| (index < 3).then_some(20));
        let suspect_ms = 3 * 20 + 30 + 30 + 20;
        assert_eq!(
            actions,
            [(suspect_ms, Action::ReportSilence), (suspect_ms + 3000, Action::Close)]
        );
    }

    #[test]
    fn suspect_node_that_stops_during_upload() {
        for (upload_ms, expected_silence_ms) in [(10, 60), (500, 520), (5000, 1030)] {
            let (mut now, round_trips) = (Instant::now(), RoundTrips::default());
            let mut monitor = Monitor::new(now);
            for _ in 0..upload_ms / 10 {
                now += Duration::from_millis(10);
                monitor.record_input(now);
                monitor.record_progress(now);
            }
            let stopped_at = now;
            // Only the silence causes a ping.
            monitor.next_ping_at = now + MAX_PING_INTERVAL;
            loop {
                match monitor.poll(now, Expectation::Prompt, 0, &round_trips) {
                    Action::WaitUntil(deadline) => now = deadline,
                    Action::Ping => {}
                    _ => break,
                }
            }
            assert_eq!((now - stopped_at).as_millis(), expected_silence_ms);
        }
    }

    #[test]
    fn never_suspect_node_that_answers_pings() {
        assert_eq!(run_connection(|index| Some(1 + u64::from(index % 40))), []);
    }

    #[test]
    fn send_no_periodic_ping_soon_after_one_for_silence() {
        let (mut now, mut round_trips) = (Instant::now(), RoundTrips::default());
        let mut monitor = Monitor::new(now);
        // Returns how long the monitor has waited before the ping.
        let mut answer_next_ping = |now: &mut Instant, expectation| {
            let started_at = *now;
            monitor.record_request(*now, 0, true);
            while let Action::WaitUntil(deadline) = monitor.poll(*now, expectation, 0, &round_trips)
            {
                *now = deadline;
            }
            monitor.record_input(*now);
            monitor.record_pong(*now, &mut round_trips);
            *now - started_at
        };
        while answer_next_ping(&mut now, Expectation::Nothing) < MAX_PING_INTERVAL {}
        now += MAX_PING_INTERVAL / 2;
        assert_eq!(answer_next_ping(&mut now, Expectation::Prompt), MIN_PING_DELAY);
        assert_eq!(answer_next_ping(&mut now, Expectation::Nothing), MAX_PING_INTERVAL);
    }

    #[test]
    fn tell_queueing_from_distance() {
        for (samples_ms, expected_ms) in
            [(&[20, 21, 20][..], 19..=20), (&[20, 90, 45], 0..=20), (&[1, 1, 1, 80, 80, 80], 1..=1)]
        {
            let mut round_trips = RoundTrips::default();
            round_trips.record_handshake(Duration::from_secs(1));
            for sample_ms in samples_ms {
                round_trips.record_sample(Instant::now(), Duration::from_millis(*sample_ms));
            }
            let (lower, upper) = round_trips.get_distance().unwrap().into_inner();
            assert_eq!(lower.as_millis()..=upper.as_millis(), expected_ms);
        }
    }

    #[test]
    fn adapt_timeout_to_slow_node() {
        let actions = run_connection(|index| Some(if index < 3 { 1 } else { 300 }));
        assert!(actions.len() <= 4, "actions={actions:?}");
        assert!(actions.iter().all(|(time_ms, _)| *time_ms < 2000), "actions={actions:?}");
    }
}
