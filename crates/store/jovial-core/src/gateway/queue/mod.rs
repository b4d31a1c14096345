//! The queue in which a gateway keeps requests until their leaders have granted credits for them.
//!
//! A request is forwarded only once it has credits, so a leader neither queues nor refuses for load,
//! and no vote waits behind new work. A transaction takes the credits of its leaders in order of their ids.
//! Each leader has a queue for each lane, which serves its flows fairly.

mod pacer;
mod slow_start;

use std::collections::{BTreeMap, VecDeque};
use std::time::Duration;

use jovial_link::FairQueue;
use jovial_proto::WorkClass;
use jovial_types::NodeId;
use rustc_hash::FxHashMap;
use smallvec::SmallVec;

use self::pacer::Pacer;
use self::slow_start::SlowStart;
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

/// What this gateway has sent to one leader.
#[derive(Default)]
struct Usage {
    grant: Grant,
    /// The cost in flight of each lane.
    in_flight: [u64; WorkClass::LANE_COUNT],
    /// The same for each flow. Has no zero.
    by_flow: FxHashMap<Flow, u64>,
    pacers: [Pacer; WorkClass::LANE_COUNT],
    slow_start: SlowStart,
}

/// The classes that have a rate. Each is the only one of its lane.
const PACED_CLASSES: [WorkClass; 3] = [WorkClass::Read, WorkClass::Scan, WorkClass::BulkWrite];

/// Returns whether a request of `class` keeps its credits after it has started.
fn counts_in_flight(class: WorkClass) -> bool {
    !matches!(class, WorkClass::Read | WorkClass::Scan)
}

impl Usage {
    /// Returns the limit on small writes and maintenance in flight.
    fn get_total_limit(&self) -> u64 {
        self.grant.total.min(self.slow_start.limit())
    }

    fn advance_time(&mut self, now: Monotonic, class: WorkClass) {
        if PACED_CLASSES.contains(&class) {
            let rate = self.grant.get_rate(class);
            self.pacers[class.get_lane()].advance_time(now, rate);
        }
    }

    /// Returns when the rate of `class` allows another request, if it allows none now.
    fn get_resume_time(&self, class: WorkClass) -> Option<Monotonic> {
        self.pacers[class.get_lane()].get_resume_time(self.grant.get_rate(class))
    }

    /// Returns whether some flow in the lane of `class` may start.
    fn has_credits(&self, class: WorkClass) -> bool {
        let in_flight = self.in_flight[class.get_lane()];
        match class {
            WorkClass::Listen => true,
            WorkClass::BulkWrite if in_flight >= self.grant.bulk => false,
            _ if PACED_CLASSES.contains(&class) => self.get_resume_time(class).is_none(),
            _ => in_flight < self.get_total_limit(),
        }
    }

    /// Returns whether `flow` may start, if its lane has credits.
    fn is_within_share(&self, flow: Flow) -> bool {
        if PACED_CLASSES.contains(&flow.class) {
            return true;
        }
        let (used, total) =
            (self.by_flow.get(&flow).copied().unwrap_or(0), self.in_flight[flow.class.get_lane()]);
        match flow.class {
            WorkClass::Listen => used < self.grant.bulk.min(MAX_LISTEN_COST),
            // A flow whose requests wait, as for a key, leaves credits for the others.
            _ => used + total < self.get_total_limit() && 2 * used < total + self.grant.dominant,
        }
    }

    fn add_charge(&mut self, charge @ Charge { flow, cost }: Charge) {
        if PACED_CLASSES.contains(&flow.class) {
            self.pacers[flow.class.get_lane()].add_cost(charge.get_rate_cost());
        }
        if counts_in_flight(flow.class) {
            self.in_flight[flow.class.get_lane()] += cost;
            *self.by_flow.entry(flow).or_default() += cost;
        }
    }

    fn remove_charge(&mut self, Charge { flow, cost }: Charge) {
        self.in_flight[flow.class.get_lane()] -= cost;
        let used = self.by_flow.get_mut(&flow).expect("a flow with credits has a sum");
        *used -= cost;
        if *used == 0 {
            self.by_flow.remove(&flow);
        }
    }
}

struct LeaderQueue<T> {
    usage: Usage,
    granted_at: Monotonic,
    lanes: [FairQueue<Flow, Waiter<T>>; WorkClass::LANE_COUNT],
}

impl<T> Default for LeaderQueue<T> {
    fn default() -> Self {
        Self { usage: Usage::default(), granted_at: Monotonic::ZERO, lanes: Default::default() }
    }
}

impl<T> LeaderQueue<T> {
    fn count_waiters(&self) -> usize {
        self.lanes.iter().map(FairQueue::len).sum()
    }

    /// Removes a waiter that may take its credits.
    fn pop_waiter(&mut self, now: Monotonic) -> Option<(Flow, Waiter<T>)> {
        let Self { usage, lanes, .. } = self;
        [WorkClass::Write, WorkClass::Listen].into_iter().chain(PACED_CLASSES).find_map(|class| {
            let waiters = Some(&mut lanes[class.get_lane()]).filter(|it| !it.is_empty())?;
            usage.advance_time(now, class);
            usage.has_credits(class).then(|| waiters.pop(|flow| usage.is_within_share(*flow)))?
        })
    }

    /// Returns when a waiter will be within its rate.
    fn get_resume_time(&self) -> Monotonic {
        let waiting = PACED_CLASSES.into_iter().filter(|it| !self.lanes[it.get_lane()].is_empty());
        waiting
            .filter_map(|class| self.usage.get_resume_time(class))
            .min()
            .unwrap_or(Monotonic::MAX)
    }
}

pub struct GatewayQueue<T> {
    leaders: BTreeMap<NodeId, LeaderQueue<T>>,
    /// The leaders that have waiters and may have credits for them.
    unchecked: Vec<NodeId>,
    /// When a waiter of any leader will be within its rate.
    resume_at: Monotonic,
    tickets: FxHashMap<Caller, Ticket>,
    /// The tickets of listens, oldest first.
    listens: VecDeque<Ticket>,
}

impl<T> Default for GatewayQueue<T> {
    fn default() -> Self {
        let (leaders, unchecked, tickets, listens) = Default::default();
        Self { leaders, unchecked, resume_at: Monotonic::MAX, tickets, listens }
    }
}

impl<T> GatewayQueue<T> {
    fn count_waiters(&self) -> usize {
        self.leaders.values().map(LeaderQueue::count_waiters).sum()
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
            leader.usage.advance_time(now, flow.class);
            let waiters = &mut leader.lanes[flow.class.get_lane()];
            // The waiters of a paced lane are all ahead of it.
            let is_behind = match PACED_CLASSES.contains(&flow.class) {
                true => !waiters.is_empty(),
                false => waiters.count_items(&flow) > 0 || self.unchecked.contains(&node),
            };
            let usage = &leader.usage;
            if is_behind || !usage.has_credits(flow.class) || !usage.is_within_share(flow) {
                waiters.push(flow, cost * flow.class.get_cost_factor(), waiter);
                self.resume_at = self.resume_at.min(leader.get_resume_time());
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
        if now >= self.resume_at {
            self.resume_at = Monotonic::MAX;
            Vec::from_iter(self.leaders.keys().copied())
                .into_iter()
                .for_each(|it| self.schedule_check(it));
        }
        while let Some(node) = self.unchecked.last() {
            let leader = self.leaders.get_mut(node).expect("a leader with waiters is kept");
            let Some((flow, mut waiter)) = leader.pop_waiter(now) else {
                self.resume_at = self.resume_at.min(leader.get_resume_time());
                self.unchecked.pop();
                continue;
            };
            let (_, cost) = waiter.ticket.costs[waiter.ticket.acquired_count];
            leader.usage.add_charge(Charge { flow, cost });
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

    /// Records that the request of a released `ticket` has succeeded.
    pub fn record_success(&mut self, now: Monotonic, ticket: &Ticket) {
        let (lane, latency) = (ticket.flow.class.get_lane(), now.saturating_sub(ticket.started_at));
        for (node, cost) in ticket.costs.iter().filter(|_| lane == WorkClass::Write.get_lane()) {
            let usage = &mut self.leaders.get_mut(node).expect("no leader is removed").usage;
            usage.slow_start.record_success(*cost, usage.in_flight[lane], latency);
        }
    }

    fn return_credits(&mut self, ticket: &Ticket) {
        if !counts_in_flight(ticket.flow.class) {
            return;
        }
        for &(node, cost) in &ticket.costs[..ticket.acquired_count] {
            let leader = self.leaders.get_mut(&node).expect("a leader with credits in use is kept");
            leader.usage.remove_charge(Charge { flow: ticket.flow, cost });
            self.schedule_check(node);
        }
    }

    fn schedule_check(&mut self, node: NodeId) {
        if self.leaders[&node].count_waiters() > 0 && !self.unchecked.contains(&node) {
            self.unchecked.push(node);
        }
    }

    pub fn set_grant(&mut self, now: Monotonic, node: NodeId, grant: Grant) {
        let leader = self.leaders.entry(node).or_default();
        PACED_CLASSES.into_iter().for_each(|class| leader.usage.advance_time(now, class));
        (leader.usage.grant, leader.granted_at) = (grant, now);
        self.schedule_check(node);
    }

    /// Adjusts each leader's `SlowStart`, in a cluster of `node_count` nodes.
    pub fn review_limits(&mut self, now: Monotonic, node_count: usize) {
        for (node, leader) in &mut self.leaders {
            let Usage { slow_start, in_flight, .. } = &mut leader.usage;
            slow_start.review_limit(now, in_flight[WorkClass::Write.get_lane()], node_count);
            if leader.count_waiters() > 0 && !self.unchecked.contains(node) {
                self.unchecked.push(*node);
            }
        }
    }

    /// Removes the requests that have waited too long, and returns each with the leader that it waited for.
    /// Also ends the grants that were not repeated, and takes back the credits of overdue requests.
    pub fn take_expired(&mut self, now: Monotonic) -> Vec<(Caller, NodeId)> {
        if self.count_waiters() > 0 {
            for (_, ticket) in Vec::from_iter(self.tickets.extract_if(|_, it| now >= it.deadline)) {
                self.return_credits(&ticket);
            }
        }
        let mut expired = Vec::new();
        for node in Vec::from_iter(self.leaders.keys().copied()) {
            let leader = self.leaders.get_mut(&node).expect("it was listed above");
            let lanes = leader.lanes.iter_mut();
            let waiters = Vec::from_iter(
                lanes.flat_map(|it| it.extract_if(|waiter| now >= waiter.expires_at)),
            );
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
            Some(ticket) => self.resume_at.min(ticket.started_at + LISTEN_DURATION),
            None => self.resume_at,
        }
    }
}

#[cfg(test)]
mod tests;
