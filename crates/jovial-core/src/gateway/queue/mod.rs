//! The queue in which a gateway keeps requests until their leaders have granted credits for them.
//!
//! A request is forwarded only once it has credits, so a leader neither queues nor refuses for load,
//! and no vote waits behind new work. A transaction takes the credits of its leaders in order of their ids.
//! Each leader has its own queue, which serves its flows fairly.

use std::collections::{BTreeMap, VecDeque};
use std::time::Duration;

use jovial_link::FairQueue;
use jovial_proto::WorkClass;
use jovial_types::NodeId;
use rustc_hash::FxHashMap;
use smallvec::SmallVec;

use super::charge::{Charge, Flow};
use super::grants::Grant;
use crate::{Caller, Monotonic};

/// A leader repeats a reduced grant every second, so its return to the default was lost after this long.
const GRANT_TIMEOUT: Duration = Duration::from_secs(5);
/// A listen has its credits for this long, since it costs nothing while it waits for updates.
const LISTEN_DURATION: Duration = Duration::from_millis(20);
/// With `LISTEN_DURATION`, this is about 250,000 targets a second. Polls repeat as fast as they may, so
/// without it they would always use up the delay that `Grant::bulk` allows.
const MAX_LISTEN_COST: u64 = 160;
/// A read may wait for its timestamp, at no cost. So it has at most this many credits, for this
/// long, and all reads together at most half of the total. Its whole cost counts in the queue.
const MAX_READ_COST: u64 = 32;
const MAX_READ_DURATION: Duration = Duration::from_millis(100);

/// The credits of one request.
pub struct Ticket {
    pub flow: Flow,
    /// By leader, in order of their ids.
    costs: SmallVec<[(NodeId, u64); 4]>,
    /// How many of `costs` it has.
    acquired_count: usize,
    pub started_at: Monotonic,
    /// When the client stops waiting.
    deadline: Monotonic,
}

impl Ticket {
    pub fn new(flow: Flow, deadline: Monotonic) -> Self {
        Self {
            flow,
            costs: SmallVec::new(),
            acquired_count: 0,
            started_at: Monotonic::ZERO,
            deadline,
        }
    }

    fn has_expired(&self, now: Monotonic) -> bool {
        let is_read = matches!(self.flow.class, WorkClass::Read | WorkClass::Scan);
        now >= self.deadline || is_read && now >= self.started_at + MAX_READ_DURATION
    }

    pub fn add_cost(&mut self, leader: NodeId, cost: u64) {
        match self.costs.binary_search_by_key(&leader, |(node, _)| *node) {
            Ok(index) => self.costs[index].1 += cost,
            Err(index) => self.costs.insert(index, (leader, cost)),
        }
    }
}

struct Waiter<T> {
    caller: Caller,
    ticket: Ticket,
    expires_at: Monotonic,
    request: T,
}

/// The cost in flight to one leader.
#[derive(Default)]
struct Usage {
    grant: Grant,
    /// Of the classes that `Grant::total` limits.
    total: u64,
    /// The part of `total` that key-range reads have.
    reads: u64,
    bulk_writes: u64,
    /// Has no zero.
    by_flow: FxHashMap<Flow, u64>,
}

impl Usage {
    fn can_start(&self, flow: Flow) -> bool {
        let used = self.by_flow.get(&flow).copied().unwrap_or(0);
        match flow.class {
            WorkClass::BulkWrite => self.bulk_writes < self.grant.bulk,
            WorkClass::Scan => used < self.grant.bulk,
            WorkClass::Listen => used < self.grant.bulk.min(MAX_LISTEN_COST),
            WorkClass::Read if 2 * self.reads >= self.grant.total => false,
            // A flow whose requests wait, as for a key or a timestamp, leaves credits for the others.
            _ => {
                used + self.total < self.grant.total && 2 * used < self.total + self.grant.dominant
            }
        }
    }

    /// Applies `update` to each sum that a charge counts in, and to the cost that it counts as.
    fn update_sums(&mut self, Charge { flow, cost }: Charge, update: impl Fn(&mut u64, u64)) {
        let cost = if flow.class == WorkClass::Read { cost.min(MAX_READ_COST) } else { cost };
        for (sum, is_counted) in [
            (self.by_flow.entry(flow).or_default(), true),
            (&mut self.total, !flow.class.is_bulk()),
            (&mut self.reads, flow.class == WorkClass::Read),
            (&mut self.bulk_writes, flow.class == WorkClass::BulkWrite),
        ] {
            is_counted.then(|| update(sum, cost));
        }
    }

    fn add_charge(&mut self, charge: Charge) {
        self.update_sums(charge, |sum, cost| *sum += cost);
    }

    fn remove_charge(&mut self, charge: Charge) {
        self.update_sums(charge, |sum, cost| *sum -= cost);
        if self.by_flow[&charge.flow] == 0 {
            self.by_flow.remove(&charge.flow);
        }
    }
}

struct LeaderQueue<T> {
    usage: Usage,
    granted_at: Monotonic,
    waiters: FairQueue<Flow, Waiter<T>>,
}

impl<T> Default for LeaderQueue<T> {
    fn default() -> Self {
        Self { usage: Usage::default(), granted_at: Monotonic::ZERO, waiters: FairQueue::default() }
    }
}

pub struct GatewayQueue<T> {
    leaders: BTreeMap<NodeId, LeaderQueue<T>>,
    /// The leaders that have waiters and may have credits for them.
    unchecked: Vec<NodeId>,
    tickets: FxHashMap<Caller, Ticket>,
    /// The tickets of listens, oldest first.
    listens: VecDeque<Ticket>,
}

impl<T> Default for GatewayQueue<T> {
    fn default() -> Self {
        let (leaders, unchecked, tickets, listens) = Default::default();
        Self { leaders, unchecked, tickets, listens }
    }
}

impl<T> GatewayQueue<T> {
    fn count_waiters(&self) -> usize {
        self.leaders.values().map(|leader| leader.waiters.len()).sum()
    }

    /// Returns `request` if it may start now. Otherwise `pop_request` or `take_expired` will return it.
    /// Every cost in `ticket` must be above 0.
    pub fn submit_request(
        &mut self,
        now: Monotonic,
        (caller, request): (Caller, T),
        ticket: Ticket,
    ) -> Option<T> {
        // The refusal must reach the client in time, or it would not know that the request had no effect.
        let expires_at = now + ticket.deadline.saturating_sub(now) / 2;
        let waiter = Waiter { caller, ticket, expires_at, request };
        self.advance_waiter(now, waiter).map(|(_, request)| request)
    }

    /// Takes the credits that `waiter` lacks, or queues it for the first leader that has none.
    fn advance_waiter(&mut self, now: Monotonic, mut waiter: Waiter<T>) -> Option<(Caller, T)> {
        let flow = waiter.ticket.flow;
        while let Some(&(node, cost)) = waiter.ticket.costs.get(waiter.ticket.acquired_count) {
            let leader = self.leaders.entry(node).or_default();
            let must_wait = !leader.usage.can_start(flow)
                || leader.waiters.count_items(&flow) > 0
                || self.unchecked.contains(&node);
            if must_wait {
                leader.waiters.push(flow, cost * flow.class.get_cost_factor(), waiter);
                return None;
            }
            leader.usage.add_charge(Charge { flow, cost });
            waiter.ticket.acquired_count += 1;
        }
        let ticket = Ticket { started_at: now, ..waiter.ticket };
        if flow.class == WorkClass::Listen {
            self.listens.push_back(ticket);
        } else if let Some(replaced) = self.tickets.insert(waiter.caller, ticket) {
            self.return_credits(&replaced);
        }
        Some((waiter.caller, waiter.request))
    }

    /// Returns the next request that has all of its credits.
    pub fn pop_request(&mut self, now: Monotonic) -> Option<(Caller, T)> {
        while let Some(ticket) =
            self.listens.pop_front_if(|it| now >= it.started_at + LISTEN_DURATION)
        {
            self.return_credits(&ticket);
        }
        while let Some(node) = self.unchecked.last() {
            let LeaderQueue { usage, waiters, .. } =
                self.leaders.get_mut(node).expect("a leader with waiters is kept");
            let Some((flow, mut waiter)) = waiters.pop(|flow| usage.can_start(*flow)) else {
                self.unchecked.pop();
                continue;
            };
            let (_, cost) = waiter.ticket.costs[waiter.ticket.acquired_count];
            usage.add_charge(Charge { flow, cost });
            waiter.ticket.acquired_count += 1;
            if let Some(started) = self.advance_waiter(now, waiter) {
                return Some(started);
            }
        }
        None
    }

    /// Returns when the client of a started request stops waiting.
    pub fn get_request_deadline(&self, caller: Caller) -> Monotonic {
        self.tickets.get(&caller).map_or(Monotonic::MAX, |ticket| ticket.deadline)
    }

    /// Returns the credits of `caller`, whose request is answered.
    pub fn release_request(&mut self, caller: Caller) -> Option<Ticket> {
        self.tickets.remove(&caller).inspect(|ticket| self.return_credits(ticket))
    }

    fn return_credits(&mut self, ticket: &Ticket) {
        for &(node, cost) in &ticket.costs[..ticket.acquired_count] {
            let leader = self.leaders.get_mut(&node).expect("a leader with credits in use is kept");
            leader.usage.remove_charge(Charge { flow: ticket.flow, cost });
            self.schedule_check(node);
        }
    }

    fn schedule_check(&mut self, node: NodeId) {
        if !self.leaders[&node].waiters.is_empty() && !self.unchecked.contains(&node) {
            self.unchecked.push(node);
        }
    }

    pub fn set_grant(&mut self, now: Monotonic, node: NodeId, grant: Grant) {
        let leader = self.leaders.entry(node).or_default();
        (leader.usage.grant, leader.granted_at) = (grant, now);
        self.schedule_check(node);
    }

    /// Removes the requests that have waited too long, and returns each with the leader that it waited for.
    /// Also ends the grants that were not repeated, and takes back the credits of overdue requests and of waiting reads.
    pub fn take_expired(&mut self, now: Monotonic) -> Vec<(Caller, NodeId)> {
        if self.count_waiters() > 0 {
            for (_, ticket) in Vec::from_iter(self.tickets.extract_if(|_, it| it.has_expired(now)))
            {
                self.return_credits(&ticket);
            }
        }
        let mut expired = Vec::new();
        for node in Vec::from_iter(self.leaders.keys().copied()) {
            let leader = self.leaders.get_mut(&node).expect("it was listed above");
            let waiters = leader.waiters.extract_if(|waiter| now >= waiter.expires_at);
            if now >= leader.granted_at + GRANT_TIMEOUT {
                self.set_grant(now, node, Grant::default());
            }
            for waiter in waiters {
                self.return_credits(&waiter.ticket);
                expired.push((waiter.caller, node));
            }
        }
        expired
    }

    /// Returns the latest time for the next call of `pop_request`.
    pub fn get_deadline(&self) -> Monotonic {
        match self.listens.front() {
            _ if !self.unchecked.is_empty() => Monotonic::ZERO,
            Some(ticket) => ticket.started_at + LISTEN_DURATION,
            None => Monotonic::MAX,
        }
    }
}

#[cfg(test)]
mod tests;
