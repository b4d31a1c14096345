//! Keeps a client's excess load in its own process, where it costs the store nothing.
//!
//! Every send of a data request takes one credit of its lane's [`Window`] until it is answered, and
//! so does every retry. Lanes share nothing, so nodes alone decide how their capacity is divided. A send may start while its tenant and its partitions together have fewer in
//! flight than are free. One tenant thus takes at most a third of the window, and one stalled partition half.
//!
//! The lane's window follows only the queues that all its sends share. Partitions whose answers are
//! overtaken by later sends get a window of their own, so that a saturated one slows no other.
//!
//! Other sends wait in their lane's [`WaitQueue`].
//! journal/flow-control.md has the measurements.

mod partition_windows;
mod queue;
mod window;

use std::hash::{BuildHasher, Hash};
use std::ops::Range;
use std::sync::atomic::{AtomicU32, Ordering};
use std::sync::{Arc, Weak};
use std::time::Duration;

use jovial_proto::WorkClass;
use jovial_types::{Error, GroupId};
use parking_lot::Mutex;
use rustc_hash::{FxBuildHasher, FxHashMap};
use tokio::runtime::Handle;
use tokio::sync::oneshot;
use tokio::time::Instant;

use self::partition_windows::PartitionWindows;
use self::queue::{WaitQueue, Waiter};
use self::window::{DEFAULT_BULK_SIZE, DEFAULT_SIZE, MIN_SIZE, Window};

/// After this long without an answer, the store may have an outage.
const OUTAGE_DURATION: Duration = Duration::from_millis(200);
/// A refusal's retry-after is half of the time that its flow has waited, within these bounds.
const MIN_RETRY_AFTER: Duration = Duration::from_millis(20);
const MAX_RETRY_AFTER: Duration = Duration::from_secs(2);
/// Partitions that have not answered for this long get no more than `MAX_STALLED_COUNT` requests,
/// since each may end as `indeterminate`.
const STALL_DURATION: Duration = Duration::from_secs(1);
const MAX_STALLED_COUNT: usize = 16;
/// In the second half of its timeout, a call that may give up is sent only if this many mean latencies remain.
const MIN_REMAINING_LATENCIES: u32 = 4;
/// The least time between two probes of the queue delay.
const PROBE_INTERVAL: Duration = Duration::from_millis(100);
/// While calls wait, cancelled ones and unclaimed credits are collected at this interval.
const COLLECTION_INTERVAL: Duration = Duration::from_millis(100);
/// A search that finds no flow to start visits all of them. The next one then waits for an answer for this
/// many flows, but for at most one in `SENDS_PER_SKIPPED_ANSWER` of the sends in flight.
const FLOWS_PER_SKIPPED_ANSWER: usize = 16;
const SENDS_PER_SKIPPED_ANSWER: usize = 8;
/// The retry budget gains one retry of a refusal in this many answers, up to `MAX_RETRY_COUNT`.
const ANSWERS_PER_RETRY: u32 = 10;
const MAX_RETRY_COUNT: u32 = 100;

/// The sends that share a turn in the queue.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash)]
pub(crate) struct Flow {
    class: WorkClass,
    /// Tenants whose hashes collide only share their credits.
    tenant_hash: u64,
    partitions_hash: u64,
    /// Its sends belong to calls that have begun in the store, which finish before new ones start.
    is_resend: bool,
    /// Its calls are independent, so newer ones may pass a backlog of them.
    may_be_deferred: bool,
}

impl Flow {
    pub fn new(class: WorkClass, tenant_hash: u64, partitions: &[GroupId]) -> Self {
        let partitions_hash = FxBuildHasher.hash_one(partitions);
        let may_be_deferred = matches!(class, WorkClass::Write | WorkClass::Read | WorkClass::Scan);
        Self { class, tenant_hash, partitions_hash, is_resend: false, may_be_deferred }
    }

    pub fn for_resend(self) -> Self {
        Self { is_resend: true, ..self.in_order() }
    }

    /// Returns the flow for calls that later ones depend on, such as the batches of a stream.
    pub fn in_order(self) -> Self {
        Self { may_be_deferred: false, ..self }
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

struct State {
    window: Window,
    partition_windows: PartitionWindows,
    in_flight: InFlight,
    queue: WaitQueue,
    last_waiter_id: u64,
    /// The credits of woken waiters, and since when. A future that is no longer polled loses its credit.
    unclaimed: FxHashMap<u64, (Flow, Instant, RequiredSizes)>,
    /// The latest answer, or the first send since nothing was in flight.
    silent_since: Instant,
    /// That of the client, in units of one answer.
    retry_budget: Arc<AtomicU32>,
    has_collector: bool,
    /// When a request was last sent only to measure the queue delay.
    probed_at: Option<Instant>,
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
            let Some(Waiter { id, flow, wake, .. }) = next else {
                if is_limited {
                    self.window.record_wait();
                }
                self.skipped_answer_count = (self.queue.count_flows() / FLOWS_PER_SKIPPED_ANSWER)
                    .min(self.in_flight.count / SENDS_PER_SKIPPED_ANSWER);
                break;
            };
            if wake.send(()).is_ok() {
                let used_sizes = self.start_send(now, flow);
                self.unclaimed.insert(id, (flow, now, used_sizes));
            }
        }
    }

    fn check_capacity(&self, now: Instant, call: (Flow, usize)) -> Result<(), Error> {
        let is_outage = now >= self.silent_since + OUTAGE_DURATION;
        self.queue.check_room(now, call, is_outage).map_err(|wait| self.build_refusal(wait))
    }

    fn build_refusal(&self, wait: Duration) -> Error {
        let message = format!(
            "the store takes requests more slowly than this client makes them: \
             waiting_count={}, in_flight_count={}",
            self.queue.len(),
            self.in_flight.count
        );
        Error::overloaded(message, (wait / 2).clamp(MIN_RETRY_AFTER, MAX_RETRY_AFTER))
    }

    /// Removes cancelled waiters and old unclaimed credits. Returns whether any of either kind remain.
    fn collect_waiters(&mut self, now: Instant) -> bool {
        self.queue.review_waiters(now);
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
            queue: WaitQueue::default(),
            last_waiter_id: 0,
            unclaimed: FxHashMap::default(),
            silent_since: now,
            retry_budget: retry_budget.clone(),
            has_collector: false,
            probed_at: None,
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
        if state.queue.has_current_call(flow) || !state.can_start(now, flow) {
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

    /// Waits for a credit for the call that lasts for `call`, and fails with `Overloaded` at `expires_at`.
    pub async fn acquire(
        &self,
        flow: Flow,
        call: Range<Instant>,
        expires_at: Instant,
    ) -> Result<Credit, Error> {
        let (wake, woken) = oneshot::channel();
        let id = self.enqueue_waiter(flow, &call, wake);
        let _ = tokio::time::timeout_at(expires_at, woken).await;
        let (mut state, now) = (self.get_lane(flow.class).lock(), Instant::now());
        // A timeout polls its future once more, however late its task runs.
        if now >= expires_at {
            return Err(state.build_refusal(now - call.start));
        }
        let unclaimed = state.unclaimed.remove(&id).map(|(.., used_sizes)| used_sizes);
        let used_sizes = unclaimed.unwrap_or_else(|| state.start_send(now, flow));
        let required_time =
            (MIN_REMAINING_LATENCIES * state.window.latency()).min(now - call.start);
        if expires_at < call.end && call.end - now < required_time {
            state.in_flight.remove_send(flow, None);
            state.wake_waiters(now);
            return Err(state.build_refusal(now - call.start));
        }
        Ok(Credit {
            state: Some(self.get_lane(flow.class).clone()),
            flow,
            sent_at: now,
            used_sizes: RequiredSizes { lane: state.window.size(), ..used_sizes },
        })
    }

    fn enqueue_waiter(&self, flow: Flow, call: &Range<Instant>, wake: oneshot::Sender<()>) -> u64 {
        let (mut state, now) = (self.get_lane(flow.class).lock(), Instant::now());
        state.last_waiter_id += 1;
        let id = state.last_waiter_id;
        state.queue.push(Waiter { id, flow, call: call.clone(), wake });
        if state.can_start(now, flow) {
            state.wake_waiters(now);
        }
        if !std::mem::replace(&mut state.has_collector, true) {
            self.runtime.spawn(run_collector(Arc::downgrade(self.get_lane(flow.class))));
        }
        id
    }

    /// Fails with `Overloaded` if the queue has no room for a new call of `flow`.
    pub fn check_capacity(&self, flow: Flow, request_bytes: usize) -> Result<(), Error> {
        let (state, now) = (self.get_lane(flow.class).lock(), Instant::now());
        if state.can_start(now, flow) {
            Ok(())
        } else {
            state.check_capacity(now, (flow, request_bytes))
        }
    }

    /// Fails with `Overloaded` if the answer to a write would not be read before `deadline`. A refused
    /// write measures nothing, so `send_probe` is then called at intervals, to send a request of its lane.
    pub fn check_deadline(
        &self,
        deadline: Instant,
        send_probe: impl FnOnce(),
    ) -> Result<(), Error> {
        let (mut state, now) = (self.get_lane(WorkClass::Write).lock(), Instant::now());
        let (delay, timeout) = (state.window.get_lasting_delay(now), deadline - now);
        // A call that has timed out gets the error of its timeout.
        if delay <= timeout || timeout.is_zero() {
            return Ok(());
        }
        if state.in_flight.count == 0 && state.probed_at.is_none_or(|it| now >= it + PROBE_INTERVAL)
        {
            state.probed_at = Some(now);
            drop(state);
            send_probe();
        }
        let message = format!(
            "every request waits in queues, in the store or for this client's CPU: \
             delay={delay:.0?}, timeout={timeout:.0?}"
        );
        Err(Error::overloaded(message, (delay / 2).min(MAX_RETRY_AFTER)))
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
