//! Keeps a tenant's excess commits and reads in this process once the store has refused one.
//!
//! A refusal costs a node almost as much as decoding a request, and delays the other tenants on the
//! same connection. So the calls of one tenant to one partition form a *flow*, which has no limit
//! until a refusal, and then a window: the number of calls that the store did accept. Further calls
//! wait in order. When the queue would take long to empty, new calls fail at once, without a send.
//!
//! A queue can also grow where no node refuses anything. Then slow successes or timeouts make new
//! calls fail, and so does a long queue of tasks in this process.
//!
//! The backlog of a stall is not overload, so no flow starts to fail calls during one or soon after.
//! journal/isolation.md has the measurements.

mod congestion;
mod flow;
mod scheduling;
mod stall;

use std::collections::BTreeSet;
use std::hash::BuildHasher;
use std::sync::Arc;
use std::time::Duration;

use jovial_types::{Error, ErrorKind, GroupId};
use parking_lot::Mutex;
use rustc_hash::{FxBuildHasher, FxHashMap};
use tokio::runtime::Handle;
use tokio::sync::Notify;
use tokio::time::Instant;

use self::congestion::{CongestionDetector, MIN_IN_FLIGHT_COUNT, RETRY_AFTER, is_slow};
use self::flow::{Flow, Queue};
use self::scheduling::SchedulingMonitor;
use self::stall::StallDetector;
use crate::Collection;
use crate::transport::Failure;

/// A refusal with a longer retry-after, such as for a quota or a full disk, goes to the caller.
const MAX_RETRY_AFTER: Duration = Duration::from_millis(100);
/// The refusals of one call after which it fails, unless the partition is recovering from a stall.
const MAX_REFUSAL_COUNT: u32 = 8;

/// The kinds of work that a node limits separately.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash)]
pub(crate) enum CallClass {
    Commit,
    /// It must not wait behind the writes that wait for its turn to end.
    ReservedCommit,
    RangeRead,
    Scan,
    UpdateRead,
}

#[derive(Clone, Copy, Debug)]
pub(crate) struct FlowKey {
    partition: GroupId,
    class: CallClass,
    /// Tenants whose names collide only share a window.
    tenant_hash: u64,
    /// Identifies the partitions of a commit that has several. Any of them may cause its timeout.
    participants_hash: Option<u64>,
}

impl FlowKey {
    /// `collection` is the first of the request, whose tenant the node charges.
    pub fn new(partition: GroupId, class: CallClass, collection: &Collection) -> Self {
        let tenant = collection.name().split('/').next();
        Self {
            partition,
            class,
            tenant_hash: FxBuildHasher.hash_one(tenant),
            participants_hash: None,
        }
    }

    pub fn with_participants(self, partitions: impl ExactSizeIterator<Item = GroupId>) -> Self {
        let participants_hash =
            (partitions.len() > 1).then(|| FxBuildHasher.hash_one(BTreeSet::from_iter(partitions)));
        Self { participants_hash, ..self }
    }
}

/// What a call does when its flow is overloaded.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(crate) enum OverloadPolicy {
    Fail,
    /// Wait, because earlier work would be lost.
    Wait,
}

/// Tells a read's wait for its timestamp, as for a source that lags, from a wait in a queue.
#[derive(Default)]
pub(crate) struct TimestampWait {
    /// How long the leader may keep one send for that reason.
    pub max_wait: Duration,
    /// Notified when the leader then answers `NotReady`, and the read is sent again.
    pub not_ready: Notify,
}

/// The calls of one class to one partition.
#[derive(Default)]
struct Destination {
    stalls: StallDetector,
    congestion: CongestionDetector,
    /// The sum of the flows' `not_ready_count`.
    not_ready_count: usize,
    /// By tenant hash. A flow exists while it has a call.
    flows: FxHashMap<u64, Flow>,
}

pub(crate) struct Throttle {
    destinations: Mutex<FxHashMap<(GroupId, CallClass), Destination>>,
    scheduling: SchedulingMonitor,
}

impl Throttle {
    /// `runtime` serves the connections.
    pub fn new(runtime: Handle) -> Self {
        Self { destinations: Mutex::default(), scheduling: SchedulingMonitor::new(runtime) }
    }

    /// Calls `send` when the flow's window allows, and again after each brief refusal for load.
    /// `send` must return such a refusal only if the request had no effect.
    pub async fn run_call<T, F: Future<Output = Result<T, Failure>>>(
        &self,
        key: FlowKey,
        policy: OverloadPolicy,
        deadline: Instant,
        send: impl FnMut() -> F,
    ) -> Result<T, Failure> {
        self.run_call_with_wait(key, policy, deadline, &TimestampWait::default(), send).await
    }

    /// Like `run_call`, for a call whose `wait` is no sign of congestion.
    pub async fn run_call_with_wait<T, F: Future<Output = Result<T, Failure>>>(
        &self,
        key: FlowKey,
        policy: OverloadPolicy,
        deadline: Instant,
        wait: &TimestampWait,
        mut send: impl FnMut() -> F,
    ) -> Result<T, Failure> {
        let timeout = deadline - Instant::now();
        self.check_scheduling(key, policy, timeout)?;
        let (mut call, mut queue) = ThrottledCall::begin(self, key, policy)?;
        // A send shortly before the deadline would turn a refusal into an unknown outcome.
        let send_deadline = match (policy, key.class) {
            (OverloadPolicy::Fail, _) | (_, CallClass::Commit | CallClass::ReservedCommit) => {
                deadline - timeout / 2
            }
            (OverloadPolicy::Wait, _) => deadline,
        };
        let mut refusal_count = 0;
        loop {
            if let Some(queue) = &queue {
                Box::pin(call.wait_for_window(queue, send_deadline)).await?;
            }
            // Boxed, so that a call that waits or fails here takes little memory.
            let (result, latency) = Box::pin(call.measure_send(wait, &mut send)).await;
            let refusal = match result {
                Err(Failure::Error(error)) if is_brief_refusal(&error) => error,
                result => {
                    call.has_succeeded = result.is_ok();
                    if call.has_succeeded && key.class != CallClass::ReservedCommit {
                        self.record_success(key, latency, timeout);
                    } else if matches!(&result, Err(Failure::Error(error)) if error.kind == ErrorKind::Indeterminate)
                    {
                        self.record_unknown_outcome(key, latency, deadline);
                    }
                    return result;
                }
            };
            let is_recovering;
            (queue, is_recovering) = call.requeue(&refusal);
            refusal_count += u32::from(policy == OverloadPolicy::Fail && !is_recovering);
            if refusal_count >= MAX_REFUSAL_COUNT {
                return Err(refusal.into());
            }
        }
    }

    /// Fails if a new call of the flow would fail without a send.
    pub fn check_capacity(&self, key: FlowKey, timeout: Duration) -> Result<(), Error> {
        self.check_scheduling(key, OverloadPolicy::Fail, timeout)?;
        self.check_congestion(key)?;
        self.update_flow(key, |flow, stalls, now| {
            flow.check_capacity(now, stalls.is_recovering(now))
        })
    }

    /// Fails if this process would not read the answer to a send before `deadline`.
    pub fn check_deadline(&self, deadline: Instant) -> Result<(), Error> {
        let (latency, remaining) = (self.scheduling.estimate_latency(), deadline - Instant::now());
        if latency > remaining {
            return Err(build_scheduling_error(latency, remaining));
        }
        Ok(())
    }

    /// Fails if this process alone makes calls slow, and the partition has enough in flight.
    fn check_scheduling(
        &self,
        key: FlowKey,
        policy: OverloadPolicy,
        timeout: Duration,
    ) -> Result<(), Error> {
        let latency = self.scheduling.estimate_latency();
        let count_calls = || {
            let destinations = self.destinations.lock();
            let destination = destinations.get(&(key.partition, key.class));
            destination.map_or(0, |it| it.stalls.get_in_flight_count() - it.not_ready_count)
        };
        if policy == OverloadPolicy::Fail
            && is_slow(latency, timeout)
            && count_calls() >= MIN_IN_FLIGHT_COUNT
        {
            return Err(build_scheduling_error(latency, timeout));
        }
        Ok(())
    }

    fn check_congestion(&self, key: FlowKey) -> Result<(), Error> {
        let mut destinations = self.destinations.lock();
        let Some(Destination { stalls, congestion, not_ready_count, flows }) =
            destinations.get_mut(&(key.partition, key.class))
        else {
            return Ok(());
        };
        let flow_call_count = flows.get(&key.tenant_hash).map_or(0, Flow::count_ready_calls);
        // A tenant below an equal share of the limit passes, so the busiest are refused first.
        let in_flight_count =
            (stalls.get_in_flight_count() - *not_ready_count).min(flow_call_count * flows.len());
        congestion.check_capacity(Instant::now(), in_flight_count, key.participants_hash)
    }

    fn record_success(&self, key: FlowKey, latency: Duration, timeout: Duration) {
        let (mut destinations, now) = (self.destinations.lock(), Instant::now());
        let destination = destinations.entry((key.partition, key.class)).or_default();
        destination.congestion.record_success(now, latency, timeout);
    }

    fn record_unknown_outcome(&self, key: FlowKey, latency: Duration, deadline: Instant) {
        let (mut destinations, now) = (self.destinations.lock(), Instant::now());
        let destination = destinations.entry((key.partition, key.class)).or_default();
        if key.class == CallClass::Commit
            && now >= deadline
            && destination.stalls.get_in_flight_count() >= MIN_IN_FLIGHT_COUNT
        {
            destination.congestion.record_timeout(now, latency, key.participants_hash);
        }
    }

    fn update_flow<T>(
        &self,
        key: FlowKey,
        update: impl FnOnce(&mut Flow, &mut StallDetector, Instant) -> T,
    ) -> T {
        let mut destinations = self.destinations.lock();
        let Destination { stalls, flows, .. } =
            destinations.entry((key.partition, key.class)).or_default();
        let flow = flows.entry(key.tenant_hash).or_default();
        let result = update(flow, stalls, Instant::now());
        if flow.is_idle() {
            flows.remove(&key.tenant_hash);
        }
        result
    }
}

fn build_scheduling_error(latency: Duration, timeout: Duration) -> Error {
    let message = format!(
        "the client's runtime lacks CPU, and delays each call: delay={latency:.0?}, timeout={timeout:.0?}"
    );
    Error::overloaded(message, RETRY_AFTER)
}

fn is_brief_refusal(error: &Error) -> bool {
    error.kind == ErrorKind::Overloaded && error.retry_after <= Some(MAX_RETRY_AFTER)
}

/// A call that its flow counts, as waiting or as in flight, until it is dropped.
struct ThrottledCall<'a> {
    throttle: &'a Throttle,
    key: FlowKey,
    is_in_flight: bool,
    is_not_ready: bool,
    has_succeeded: bool,
}

impl<'a> ThrottledCall<'a> {
    /// Also returns the queue, if the call must wait in it.
    fn begin(
        throttle: &'a Throttle,
        key: FlowKey,
        policy: OverloadPolicy,
    ) -> Result<(Self, Option<Arc<Queue>>), Error> {
        if policy == OverloadPolicy::Fail {
            throttle.check_congestion(key)?;
        }
        let queue = throttle.update_flow(key, |flow, stalls, now| {
            if policy == OverloadPolicy::Fail {
                flow.check_capacity(now, stalls.is_recovering(now))?;
            }
            let queue = flow.add_call(now);
            if queue.is_none() {
                stalls.record_send(now);
            }
            Ok::<_, Error>(queue)
        })?;
        let is_in_flight = queue.is_none();
        Ok((Self { throttle, key, is_in_flight, is_not_ready: false, has_succeeded: false }, queue))
    }

    /// Returns the result of `send`, and the part of its latency that `wait` does not explain.
    async fn measure_send<F: Future>(
        &mut self,
        wait: &TimestampWait,
        send: &mut impl FnMut() -> F,
    ) -> (F::Output, Duration) {
        let mut sent_at = Instant::now();
        let mut reply = std::pin::pin!(send());
        let result = loop {
            tokio::select! {
                biased;
                result = &mut reply => break result,
                () = wait.not_ready.notified() => sent_at = Instant::now(),
            }
            self.set_not_ready(true);
        };
        self.set_not_ready(false);
        (result, sent_at.elapsed().saturating_sub(wait.max_wait))
    }

    fn set_not_ready(&mut self, is_not_ready: bool) {
        if std::mem::replace(&mut self.is_not_ready, is_not_ready) == is_not_ready {
            return;
        }
        let (mut destinations, key) = (self.throttle.destinations.lock(), self.key);
        let destination = destinations.entry((key.partition, key.class)).or_default();
        let flow = destination.flows.entry(key.tenant_hash).or_default();
        for count in [&mut destination.not_ready_count, &mut flow.not_ready_count] {
            *count = if is_not_ready { *count + 1 } else { *count - 1 };
        }
    }

    async fn wait_for_window(&mut self, queue: &Queue, deadline: Instant) -> Result<(), Error> {
        let wait = async {
            let _head = queue.head.lock().await;
            // A timeout polls its future once more, however late its task runs.
            while Instant::now() < deadline {
                let Err(retry_at) = self.try_start() else { return true };
                let _ = tokio::time::timeout_at(retry_at, queue.window_opened.notified()).await;
            }
            false
        };
        match tokio::time::timeout_at(deadline, wait).await {
            Ok(true) => Ok(()),
            _ => Err(self.throttle.update_flow(self.key, |flow, _, _| flow.get_refusal())),
        }
    }

    fn try_start(&mut self) -> Result<(), Instant> {
        self.throttle.update_flow(self.key, |flow, stalls, now| {
            flow.start_waiting_call(now).map(|()| stalls.record_send(now))
        })?;
        self.is_in_flight = true;
        Ok(())
    }

    /// Returns the queue, and whether the partition is stalled or was a moment ago.
    fn requeue(&mut self, refusal: &Error) -> (Option<Arc<Queue>>, bool) {
        self.is_in_flight = false;
        self.throttle.update_flow(self.key, |flow, stalls, now| {
            stalls.record_completion(now, false);
            (Some(flow.requeue_call(now, refusal)), stalls.is_recovering(now))
        })
    }
}

impl Drop for ThrottledCall<'_> {
    fn drop(&mut self) {
        self.set_not_ready(false);
        self.throttle.update_flow(self.key, |flow, stalls, now| {
            if self.is_in_flight {
                stalls.record_completion(now, self.has_succeeded);
                flow.finish_call(self.has_succeeded);
            } else {
                flow.cancel_waiting_call();
            }
        });
    }
}

#[cfg(test)]
mod tests;
