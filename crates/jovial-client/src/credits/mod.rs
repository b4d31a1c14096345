//! Keeps a client's excess load in its own process, where it costs the store nothing.
//!
//! Every send of a data request takes one credit of its lane's [`Window`] until it is answered, and
//! so does every retry. Lanes share nothing, so nodes alone decide how their capacity is divided. A send may start while its tenant and its partitions together have fewer in
//! flight than are free. One tenant thus takes at most a third of the window, and one stalled partition half.
//!
//! The lane's window follows only the queues that all its sends share. Partitions whose answers are
//! overtaken by later sends get a window of their own, so that a saturated one slows no other.
//!
//! Other sends wait in their lane's fair queue. A new call fails without a send if its flow's queue would
//! take over `MAX_EXPECTED_WAIT`, unless that is the backlog of an outage.
//! journal/flow-control.md has the measurements.

mod partition_windows;
mod window;

use std::hash::{BuildHasher, Hash};
use std::sync::atomic::{AtomicU32, Ordering};
use std::sync::{Arc, Weak};
use std::time::Duration;

use jovial_link::FairQueue;
use jovial_proto::WorkClass;
use jovial_types::{Error, GroupId};
use parking_lot::Mutex;
use rustc_hash::{FxBuildHasher, FxHashMap};
use tokio::runtime::Handle;
use tokio::sync::oneshot;
use tokio::time::Instant;

use self::partition_windows::PartitionWindows;
use self::window::{DEFAULT_BULK_SIZE, DEFAULT_SIZE, MIN_SIZE, Window};

const MAX_EXPECTED_WAIT: Duration = Duration::from_secs(1);
/// A call with fewer ahead of it is never refused, however slow they are.
const MIN_REFUSING_LENGTH: usize = 8;
/// New calls fail at this length of a flow's queue even during an outage.
const MAX_FLOW_LENGTH: usize = 8192;
/// The rate of a flow is unknown until it has waited this long. After this long without an answer, the store may have an outage.
const MEASUREMENT_DURATION: Duration = Duration::from_millis(200);
/// A refusal's retry-after is half of the time that its flow has waited, within these bounds.
const MIN_RETRY_AFTER: Duration = Duration::from_millis(20);
const MAX_RETRY_AFTER: Duration = Duration::from_secs(2);
/// Partitions that have not answered for this long get no more than `MAX_STALLED_COUNT` requests,
/// since each may end as `indeterminate`.
const STALL_DURATION: Duration = Duration::from_secs(1);
const MAX_STALLED_COUNT: usize = 16;
/// While calls wait, cancelled ones and unclaimed credits are collected at this interval.
const COLLECTION_INTERVAL: Duration = Duration::from_millis(100);
/// A search that finds no flow to start visits all of them. The next one then waits for an answer for this
/// many flows, but for at most one in `SENDS_PER_SKIPPED_ANSWER` of the sends in flight.
const FLOWS_PER_SKIPPED_ANSWER: usize = 16;
const SENDS_PER_SKIPPED_ANSWER: usize = 8;
/// The retry budget gains one retry of a refusal in this many answers, up to `MAX_RETRY_COUNT`.
const ANSWERS_PER_RETRY: u32 = 10;
const MAX_RETRY_COUNT: u32 = 100;

/// The sends that are served in order.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash)]
pub(crate) struct Flow {
    class: WorkClass,
    /// Tenants whose hashes collide only share their credits.
    tenant_hash: u64,
    partitions_hash: u64,
    /// Its sends belong to calls that have been sent before, which finish before new ones start.
    is_resend: bool,
}

impl Flow {
    pub fn new(class: WorkClass, tenant_hash: u64, partitions: &[GroupId]) -> Self {
        let partitions_hash = FxBuildHasher.hash_one(partitions);
        Self { class, tenant_hash, partitions_hash, is_resend: false }
    }

    pub fn for_resend(self) -> Self {
        Self { is_resend: true, ..self }
    }

    pub fn class(self) -> WorkClass {
        self.class
    }

    fn get_share_keys(self) -> [ShareKey; 2] {
        [
            ShareKey::Tenant(self.class, self.tenant_hash),
            ShareKey::Partitions(self.class, self.partitions_hash),
        ]
    }
}

#[derive(Clone, Copy, PartialEq, Eq, Hash)]
enum ShareKey {
    Tenant(WorkClass, u64),
    Partitions(WorkClass, u64),
}

struct Share {
    in_flight_count: usize,
    /// The latest answer, or the first send since nothing was in flight.
    silent_since: Instant,
}

/// The smallest windows in which a send may start.
#[derive(Clone, Copy, Default)]
struct RequiredSizes {
    lane: usize,
    partitions: usize,
}

#[derive(Default)]
struct InFlight {
    count: usize,
    /// Has only those with a send in flight.
    shares: FxHashMap<ShareKey, Share>,
}

impl InFlight {
    /// Returns `None` if the partitions of `flow` are stalled.
    fn get_required_sizes(&self, now: Instant, flow: Flow) -> Option<RequiredSizes> {
        let [tenant, partitions] = flow.get_share_keys().map(|key| self.shares.get(&key));
        let is_stalled = |share: &Share| {
            share.in_flight_count >= MAX_STALLED_COUNT && now >= share.silent_since + STALL_DURATION
        };
        let count_sends = |share: Option<&Share>| share.map_or(0, |it| it.in_flight_count);
        let (tenant_count, partitions_count) = (count_sends(tenant), count_sends(partitions));
        (!partitions.is_some_and(is_stalled)).then(|| RequiredSizes {
            lane: self.count + tenant_count + partitions_count + 1,
            partitions: partitions_count + tenant_count.min(partitions_count) + 1,
        })
    }

    fn add_send(&mut self, now: Instant, flow: Flow) {
        self.count += 1;
        for key in flow.get_share_keys() {
            let share = Share { in_flight_count: 0, silent_since: now };
            self.shares.entry(key).or_insert(share).in_flight_count += 1;
        }
    }

    fn remove_send(&mut self, flow: Flow, answered_at: Option<Instant>) {
        self.count -= 1;
        for key in flow.get_share_keys() {
            let share = self.shares.get_mut(&key).expect("a send in flight has its shares");
            share.in_flight_count -= 1;
            share.silent_since = answered_at.unwrap_or(share.silent_since);
            if share.in_flight_count == 0 {
                self.shares.remove(&key);
            }
        }
    }
}

/// The recent history of a queue, since it was last empty.
struct Backlog {
    since: Instant,
    /// `started_count` calls have left it since then.
    measured_from: Instant,
    started_count: u32,
}

impl Backlog {
    fn new(now: Instant) -> Self {
        Self { since: now, measured_from: now, started_count: 0 }
    }

    fn record_start(&mut self, now: Instant) {
        self.started_count += 1;
        let duration = now - self.measured_from;
        if duration >= 2 * MAX_EXPECTED_WAIT && self.started_count.is_multiple_of(2) {
            (self.measured_from, self.started_count) = (now - duration / 2, self.started_count / 2);
        }
    }

    /// Returns whether `call_count` calls would take over `MAX_EXPECTED_WAIT` to leave it.
    fn is_too_slow(&self, now: Instant, call_count: usize) -> bool {
        let duration = now - self.measured_from;
        call_count >= MIN_REFUSING_LENGTH
            && duration >= MEASUREMENT_DURATION
            && duration * call_count as u32 > MAX_EXPECTED_WAIT * self.started_count
    }
}

struct Waiter {
    id: u64,
    wake: oneshot::Sender<()>,
}

struct State {
    window: Window,
    partition_windows: PartitionWindows,
    in_flight: InFlight,
    queue: FairQueue<Flow, Waiter>,
    /// That of all of `queue`.
    backlog: Backlog,
    backlogs: FxHashMap<Flow, Backlog>,
    last_waiter_id: u64,
    /// The credits of woken waiters, and since when. A future that is no longer polled loses its credit.
    unclaimed: FxHashMap<u64, (Flow, Instant, RequiredSizes)>,
    /// The latest answer, or the first send since nothing was in flight.
    silent_since: Instant,
    /// The length of `queue` that an outage or a growing window explains: twice its calls, less a quarter of those served
    /// since. A store at 80% of its capacity clears them in that time.
    outage_allowance: f64,
    /// That of the client, in units of one answer.
    retry_budget: Arc<AtomicU32>,
    has_collector: bool,
    /// How many more answers wake no waiter.
    skipped_answer_count: usize,
}

impl State {
    fn can_start(&self, now: Instant, flow: Flow) -> bool {
        self.in_flight.get_required_sizes(now, flow).is_some_and(|required| {
            required.lane <= self.window.size()
                && required.partitions <= self.partition_windows.get_size(flow)
        })
    }

    /// Returns whether a window of `flow` is as large as the store allows.
    fn is_saturated(&self, now: Instant, flow: Flow) -> bool {
        self.window.is_saturated(now) || self.partition_windows.is_saturated(now, flow)
    }

    fn start_send(&mut self, now: Instant, flow: Flow) -> RequiredSizes {
        if self.in_flight.count == 0 {
            self.silent_since = now;
        }
        let used_sizes = self.in_flight.get_required_sizes(now, flow).unwrap_or_default();
        self.in_flight.add_send(now, flow);
        used_sizes
    }

    /// Gives the free credits to waiters.
    fn wake_waiters(&mut self, now: Instant) {
        while !self.queue.is_empty() {
            let (in_flight, size) = (&self.in_flight, self.window.size());
            let mut is_limited = in_flight.count >= size;
            let is_eligible = |flow: &Flow| {
                let Some(required) = in_flight.get_required_sizes(now, *flow) else {
                    return false;
                };
                if !self.partition_windows.check_size(*flow, required.partitions) {
                    return false;
                }
                is_limited |= required.lane > size;
                required.lane <= size
            };
            let next = (in_flight.count < size).then(|| self.queue.pop(is_eligible)).flatten();
            let Some((flow, waiter)) = next else {
                if is_limited {
                    self.window.record_wait();
                }
                self.skipped_answer_count = (self.backlogs.len() / FLOWS_PER_SKIPPED_ANSWER)
                    .min(self.in_flight.count / SENDS_PER_SKIPPED_ANSWER);
                break;
            };
            if self.queue.count_items(&flow) == 0 {
                self.backlogs.remove(&flow);
            }
            if waiter.wake.send(()).is_ok() {
                self.backlogs.entry(flow).and_modify(|backlog| backlog.record_start(now));
                self.backlog.record_start(now);
                let used_sizes = self.start_send(now, flow);
                self.unclaimed.insert(waiter.id, (flow, now, used_sizes));
                self.outage_allowance -= 0.25;
            }
        }
        self.outage_allowance = self.outage_allowance.clamp(0.0, 2.0 * self.queue.len() as f64);
    }

    fn is_silent(&self, now: Instant) -> bool {
        now >= self.silent_since + MEASUREMENT_DURATION
    }

    fn check_capacity(&self, now: Instant, flow: Flow) -> Result<(), Error> {
        let length = self.queue.count_items(&flow);
        // Each flow has one turn for each of this flow's.
        let preceding_count = self.queue.len().min((length + 1) * self.backlogs.len());
        let is_too_slow = self.backlog.is_too_slow(now, preceding_count)
            || self.backlogs.get(&flow).is_some_and(|backlog| backlog.is_too_slow(now, length));
        let is_excess = is_too_slow
            && self.is_saturated(now, flow)
            && self.queue.len() as f64 > self.outage_allowance
            && !self.is_silent(now);
        if is_excess || length >= MAX_FLOW_LENGTH {
            return Err(self.build_refusal(now, flow));
        }
        Ok(())
    }

    fn build_refusal(&self, now: Instant, flow: Flow) -> Error {
        let duration = now - self.backlogs.get(&flow).unwrap_or(&self.backlog).since;
        let message = format!(
            "the store takes requests more slowly than this client makes them: \
             waiting_count={}, in_flight_count={}",
            self.queue.len(),
            self.in_flight.count
        );
        Error::overloaded(message, (duration / 2).clamp(MIN_RETRY_AFTER, MAX_RETRY_AFTER))
    }

    /// Removes cancelled waiters and old unclaimed credits. Returns whether any of either kind remain.
    fn collect_waiters(&mut self, now: Instant) -> bool {
        self.queue.extract_if(|waiter| waiter.wake.is_closed());
        self.backlogs.retain(|flow, _| self.queue.count_items(flow) > 0);
        let is_old =
            |_: &u64, (_, since, _): &mut (_, Instant, _)| now >= *since + COLLECTION_INTERVAL;
        for (_, (flow, ..)) in self.unclaimed.extract_if(is_old) {
            self.in_flight.remove_send(flow, None);
        }
        self.wake_waiters(now);
        self.has_collector = !self.queue.is_empty() || !self.unclaimed.is_empty();
        self.has_collector
    }
}

pub(crate) struct Credits {
    lanes: [Arc<Mutex<State>>; WorkClass::LANE_COUNT],
    retry_budget: Arc<AtomicU32>,
    runtime: Handle,
}

impl Credits {
    pub fn new(runtime: Handle) -> Self {
        let now = Instant::now();
        let retry_budget = Arc::new(AtomicU32::new(MAX_RETRY_COUNT * ANSWERS_PER_RETRY));
        let is_bulk = |lane| lane == WorkClass::BulkWrite.get_lane();
        let get_default_size = |lane| if is_bulk(lane) { DEFAULT_BULK_SIZE } else { DEFAULT_SIZE };
        let create_state = |lane| State {
            window: Window::new(now, MIN_SIZE, get_default_size(lane)),
            partition_windows: PartitionWindows::default(),
            in_flight: InFlight::default(),
            queue: FairQueue::default(),
            backlog: Backlog::new(now),
            backlogs: FxHashMap::default(),
            last_waiter_id: 0,
            unclaimed: FxHashMap::default(),
            silent_since: now,
            outage_allowance: 0.0,
            retry_budget: retry_budget.clone(),
            has_collector: false,
            skipped_answer_count: 0,
        };
        let lanes = std::array::from_fn(|lane| Arc::new(Mutex::new(create_state(lane))));
        Self { lanes, retry_budget, runtime }
    }

    fn get_lane(&self, class: WorkClass) -> &Arc<Mutex<State>> {
        &self.lanes[class.get_lane()]
    }

    /// Returns a credit if a send of `flow` need not wait.
    pub fn try_acquire(&self, flow: Flow) -> Option<Credit> {
        let (mut state, now) = (self.get_lane(flow.class).lock(), Instant::now());
        if state.backlogs.contains_key(&flow) || !state.can_start(now, flow) {
            return None;
        }
        let used_sizes = state.start_send(now, flow);
        Some(Credit {
            state: Some(self.get_lane(flow.class).clone()),
            flow,
            sent_at: now,
            used_sizes,
        })
    }

    /// Waits for a credit, and fails with `Overloaded` at `deadline`. `follows_outage` tells that the
    /// send has waited for its partitions already.
    pub async fn acquire(
        &self,
        flow: Flow,
        deadline: Instant,
        follows_outage: bool,
    ) -> Result<Credit, Error> {
        let (wake, woken) = oneshot::channel();
        let id = self.enqueue_waiter(flow, wake, follows_outage);
        let _ = tokio::time::timeout_at(deadline, woken).await;
        let (mut state, now) = (self.get_lane(flow.class).lock(), Instant::now());
        // A timeout polls its future once more, however late its task runs.
        if now >= deadline {
            return Err(state.build_refusal(now, flow));
        }
        let unclaimed = state.unclaimed.remove(&id).map(|(.., used_sizes)| used_sizes);
        let used_sizes = unclaimed.unwrap_or_else(|| state.start_send(now, flow));
        Ok(Credit {
            state: Some(self.get_lane(flow.class).clone()),
            flow,
            sent_at: now,
            used_sizes: RequiredSizes { lane: state.window.size(), ..used_sizes },
        })
    }

    fn enqueue_waiter(&self, flow: Flow, wake: oneshot::Sender<()>, follows_outage: bool) -> u64 {
        let (mut state, now) = (self.get_lane(flow.class).lock(), Instant::now());
        state.last_waiter_id += 1;
        let id = state.last_waiter_id;
        let cost = if flow.is_resend { 1 } else { 4 * flow.class.get_cost_factor() };
        if state.queue.is_empty() {
            state.backlog = Backlog::new(now);
        }
        state.queue.push(flow, cost, Waiter { id, wake });
        state.backlogs.entry(flow).or_insert(Backlog::new(now));
        if follows_outage || state.is_silent(now) {
            state.outage_allowance += 2.0;
        } else if !state.is_saturated(now, flow) {
            state.outage_allowance += 1.0;
        }
        if state.can_start(now, flow) {
            state.wake_waiters(now);
        }
        if !std::mem::replace(&mut state.has_collector, true) {
            self.runtime.spawn(run_collector(Arc::downgrade(self.get_lane(flow.class))));
        }
        id
    }

    /// Fails with `Overloaded` if a new call of `flow` would wait too long.
    pub fn check_capacity(&self, flow: Flow) -> Result<(), Error> {
        let (state, now) = (self.get_lane(flow.class).lock(), Instant::now());
        if state.can_start(now, flow) { Ok(()) } else { state.check_capacity(now, flow) }
    }

    /// Fails with `Overloaded` if the answer to a send would not be read before `deadline`.
    pub fn check_deadline(&self, deadline: Instant) -> Result<(), Error> {
        let now = Instant::now();
        let (delay, timeout) =
            (self.get_lane(WorkClass::Write).lock().window.get_lasting_delay(now), deadline - now);
        if delay > timeout {
            let message = format!(
                "every request waits in queues, in the store or for this client's CPU: \
                 delay={delay:.0?}, timeout={timeout:.0?}"
            );
            return Err(Error::overloaded(message, delay));
        }
        Ok(())
    }

    /// Returns whether the client's retry budget allows one more retry of a refusal for load.
    pub fn try_spend_retry(&self) -> bool {
        let spend = |budget: u32| budget.checked_sub(ANSWERS_PER_RETRY);
        self.retry_budget.fetch_update(Ordering::Relaxed, Ordering::Relaxed, spend).is_ok()
    }
}

async fn run_collector(state: Weak<Mutex<State>>) {
    loop {
        tokio::time::sleep(COLLECTION_INTERVAL).await;
        if !state.upgrade().is_some_and(|state| state.lock().collect_waiters(Instant::now())) {
            return;
        }
    }
}

/// The right to have one send in flight, until it is answered or this is dropped.
pub(crate) struct Credit {
    /// `None` once it is returned.
    state: Option<Arc<Mutex<State>>>,
    flow: Flow,
    sent_at: Instant,
    used_sizes: RequiredSizes,
}

impl Credit {
    /// Returns the credit. `service_time` is the part of the send's latency that no queue caused.
    pub fn record_answer(mut self, service_time: Duration) {
        let Some(state) = self.state.take() else { return };
        let (mut state, now) = (state.lock(), Instant::now());
        let queue_delay = (now - self.sent_at).saturating_sub(service_time);
        let send = (self.sent_at, self.used_sizes.partitions);
        let shared_delay = state.partition_windows.record_answer(now, self.flow, send, queue_delay);
        state.window.record_answer(now, (self.sent_at, self.used_sizes.lane), shared_delay);
        state.in_flight.remove_send(self.flow, Some(now));
        state.silent_since = now;
        let earn = |budget| (budget < MAX_RETRY_COUNT * ANSWERS_PER_RETRY).then_some(budget + 1);
        let _ = state.retry_budget.fetch_update(Ordering::Relaxed, Ordering::Relaxed, earn);
        match state.skipped_answer_count.checked_sub(1) {
            Some(count) => state.skipped_answer_count = count,
            None => state.wake_waiters(now),
        }
    }
}

impl Drop for Credit {
    fn drop(&mut self) {
        if let Some(state) = self.state.take() {
            let mut state = state.lock();
            state.in_flight.remove_send(self.flow, None);
            state.wake_waiters(Instant::now());
        }
    }
}

#[cfg(test)]
mod tests;
