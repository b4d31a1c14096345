//! Keeps a tenant's excess commits and reads in this process once the store has refused one.
//!
//! A refusal costs a node almost as much as decoding a request, and delays the other tenants on the
//! same connection. So the calls of one tenant to one partition form a *flow*, which has no limit
//! until a refusal, and then a window: the number of calls that the store did accept. Further calls
//! wait in order. When the queue would take long to empty, new calls fail at once, without a send.
//!
//! A queue can also grow where no node refuses anything. Then slow successes make new commits fail.
//!
//! The backlog of a stall is not overload, so no flow starts to fail calls during one or soon after.
//! journal/isolation.md has the measurements.

mod congestion;
mod flow;
mod stall;

use std::hash::BuildHasher;
use std::sync::Arc;
use std::time::Duration;

use jovial_types::{Error, ErrorKind, GroupId};
use parking_lot::Mutex;
use rustc_hash::{FxBuildHasher, FxHashMap};
use tokio::time::Instant;

use self::congestion::CongestionDetector;
use self::flow::{Flow, Queue};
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
}

impl FlowKey {
    /// `collection` is the first of the request, whose tenant the node charges.
    pub fn new(partition: GroupId, class: CallClass, collection: &Collection) -> Self {
        let tenant = collection.name().split('/').next();
        Self { partition, class, tenant_hash: FxBuildHasher.hash_one(tenant) }
    }
}

/// What a call does when its flow is overloaded.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(crate) enum OverloadPolicy {
    Fail,
    /// Wait until the deadline, because earlier work would be lost.
    Wait,
}

/// The calls of one class to one partition.
#[derive(Default)]
struct Destination {
    stalls: StallDetector,
    congestion: CongestionDetector,
    /// By tenant hash. A flow exists while it has a call.
    flows: FxHashMap<u64, Flow>,
}

#[derive(Default)]
pub(crate) struct Throttle {
    destinations: Mutex<FxHashMap<(GroupId, CallClass), Destination>>,
}

impl Throttle {
    /// Calls `send` when the flow's window allows, and again after each brief refusal for load.
    /// `send` must return such a refusal only if the request had no effect.
    pub async fn run_call<T, F: Future<Output = Result<T, Failure>>>(
        &self,
        key: FlowKey,
        policy: OverloadPolicy,
        deadline: Instant,
        mut send: impl FnMut() -> F,
    ) -> Result<T, Failure> {
        let (mut call, mut queue) = ThrottledCall::begin(self, key, policy)?;
        let timeout = deadline - Instant::now();
        // A send shortly before the deadline would turn a refusal into an unknown outcome.
        let send_deadline = match policy {
            OverloadPolicy::Fail => deadline - timeout / 2,
            OverloadPolicy::Wait => deadline,
        };
        let mut refusal_count = 0;
        loop {
            if let Some(queue) = &queue {
                Box::pin(call.wait_for_window(queue, send_deadline)).await?;
            }
            let sent_at = Instant::now();
            // Boxed, so that a call that waits or fails here takes little memory.
            let refusal = match Box::pin(send()).await {
                Err(Failure::Error(error)) if is_brief_refusal(&error) => error,
                result => {
                    call.has_succeeded = result.is_ok();
                    if call.has_succeeded && key.class == CallClass::Commit {
                        self.record_success(key, sent_at, timeout);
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
    pub fn check_capacity(&self, key: FlowKey) -> Result<(), Error> {
        self.check_congestion(key)?;
        self.update_flow(key, |flow, stalls, now| {
            flow.check_capacity(now, stalls.is_recovering(now))
        })
    }

    /// A tenant with no call passes, so the busiest are refused first.
    fn check_congestion(&self, key: FlowKey) -> Result<(), Error> {
        match self.destinations.lock().get_mut(&(key.partition, key.class)) {
            Some(Destination { stalls, congestion, flows })
                if flows.contains_key(&key.tenant_hash) =>
            {
                congestion.check_capacity(Instant::now(), stalls.get_in_flight_count())
            }
            _ => Ok(()),
        }
    }

    fn record_success(&self, key: FlowKey, sent_at: Instant, timeout: Duration) {
        let (mut destinations, now) = (self.destinations.lock(), Instant::now());
        let destination = destinations.entry((key.partition, key.class)).or_default();
        destination.congestion.record_success(now, now - sent_at, timeout);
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

fn is_brief_refusal(error: &Error) -> bool {
    error.kind == ErrorKind::Overloaded && error.retry_after <= Some(MAX_RETRY_AFTER)
}

/// A call that its flow counts, as waiting or as in flight, until it is dropped.
struct ThrottledCall<'a> {
    throttle: &'a Throttle,
    key: FlowKey,
    is_in_flight: bool,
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
        Ok((Self { throttle, key, is_in_flight: queue.is_none(), has_succeeded: false }, queue))
    }

    async fn wait_for_window(&mut self, queue: &Queue, deadline: Instant) -> Result<(), Error> {
        let wait = async {
            let _head = queue.head.lock().await;
            while let Err(retry_at) = self.try_start() {
                let _ = tokio::time::timeout_at(retry_at, queue.window_opened.notified()).await;
            }
        };
        let result = tokio::time::timeout_at(deadline, wait).await;
        result.map_err(|_| self.throttle.update_flow(self.key, |flow, _, _| flow.get_refusal()))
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
