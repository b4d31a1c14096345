//! The credits that a leader grants to gateways, from the latency of the writes that it leads.
//!
//! All gateways get the same [`Grant`], and those that need less leave the rest to the others. A
//! leader that keeps up grants the default and sends nothing. journal/flow-control.md has the measurements.

use std::collections::BTreeMap;
use std::time::Duration;

use jovial_proto::WorkClass;
use jovial_types::NodeId;
use serde::{Deserialize, Serialize};

use super::charge::Charge;
use crate::Monotonic;

const UPDATE_INTERVAL: Duration = Duration::from_millis(50);
/// A leader is saturated if three quarters of its writes take this much more than twice the base latency.
const MAX_QUEUE_DELAY: Duration = Duration::from_millis(30);
/// The same for a tenth of the other tenants' writes, beside bulk work or a dominant tenant.
const MAX_INTERFERENCE_DELAY: Duration = Duration::from_millis(8);
/// Bulk writes are limited for their own sake once they take this long.
const MAX_BULK_LATENCY: Duration = Duration::from_millis(400);
/// The base latency is the lowest that was seen. It rises to the lowest of such a period among the
/// writes that began with the least work in flight, since the others would raise it without end.
const BASE_LATENCY_PERIOD: Duration = Duration::from_secs(1);
/// Other leaders' load can raise the base latency. It counts up to this plus two round trips and
/// `SYNCS_PER_WRITE` syncs, which a lower load would not shorten.
const MAX_BASE_LATENCY: Duration = Duration::from_millis(100);
/// A write waits for the sync in progress and for its own, and the measured duration is a lower bound.
const SYNCS_PER_WRITE: u32 = 3;
/// All gateways together may always have this cost in flight, and each one `MIN_LIMIT`.
const MIN_TOTAL_COST: u64 = 256;
const MIN_LIMIT: u64 = 32;
/// A gateway gets grants for this long after its latest request.
const GATEWAY_TIMEOUT: Duration = Duration::from_secs(2);
/// A grant that has changed by less than an eighth is repeated at this interval.
const REPEAT_INTERVAL: Duration = Duration::from_secs(1);
/// Less bulk work, or work of one tenant, than this in an interval delays nobody.
const MIN_INTERFERING_COST: u64 = 64;
/// A limit that gateways have used up for this long, with no gap of half that, shows saturation.
const SATURATION_DURATION: Duration = Duration::from_secs(2);
const MAX_SAMPLE_COUNT: usize = 256;

/// The costs that one gateway may have in flight to one leader. A request starts while the cost is below the limit.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Grant {
    /// For small writes, maintenance and key-range reads together.
    pub total: u64,
    /// For one flow of those, beyond the cost of all others.
    pub dominant: u64,
    /// For all bulk writes together, and for each tenant's scans and wide listens.
    pub bulk: u64,
}

impl Default for Grant {
    fn default() -> Self {
        Self { total: 32_768, dominant: 16_384, bulk: 8192 }
    }
}

/// An admitted request or part, until its answer.
#[derive(Clone, Copy)]
pub struct Work {
    gateway: NodeId,
    charge: Charge,
    admitted_at: Monotonic,
    /// No more was in flight than a leader always grants.
    is_unloaded: bool,
}

#[derive(Default)]
struct GatewayLoad {
    /// Indexed by `WorkClass::is_bulk`.
    in_flight: [u64; 2],
    /// The highest `in_flight` of the interval.
    peak: [u64; 2],
    used_at: Monotonic,
}

/// The latest latencies of an interval.
#[derive(Default)]
struct Samples {
    latencies: Vec<Duration>,
    count: usize,
}

impl Samples {
    fn add_latency(&mut self, latency: Duration) {
        match self.latencies.get_mut(self.count % MAX_SAMPLE_COUNT) {
            Some(oldest) => *oldest = latency,
            None => self.latencies.push(latency),
        }
        self.count += 1;
    }

    fn get_percentile(&mut self, percent: usize) -> Option<Duration> {
        let index = self.latencies.len() * percent / 100;
        (!self.latencies.is_empty()).then(|| *self.latencies.select_nth_unstable(index).1)
    }
}

#[derive(Default)]
struct Interval {
    /// Of the small writes of tenants other than `majority_tenant`.
    others: Samples,
    majority: Samples,
    /// Like `others`, for the writes that this node forwarded. It shares their leaders' load as a replica.
    forwarded: Samples,
    bulk_writes: Samples,
    bulk_cost: u64,
    write_cost: u64,
    majority_cost: u64,
}

#[derive(Default)]
pub struct GrantController {
    /// How long a sync of this node's log takes.
    pub sync_latency: Duration,
    grant: Grant,
    max_grant: Grant,
    /// The grant that was sent last, and when.
    sent: (Grant, Monotonic),
    gateways: BTreeMap<NodeId, GatewayLoad>,
    interval: Interval,
    updated_at: Monotonic,
    /// Earlier admissions do not show the effect of the latest reduction of `grant.total`.
    reduced_at: Monotonic,
    /// The tenant with most of the write cost if there is one, and its lead (Boyer and Moore).
    vote: (u64, u64),
    /// The tenant of `vote` when the interval began.
    majority_tenant: u64,
    /// The sum of the gateways' `in_flight`.
    in_flight: [u64; 2],
    base_latency: Option<Duration>,
    /// The lowest latency of unloaded work in the current `BASE_LATENCY_PERIOD`, and when that began.
    next_base_latency: (Option<Duration>, Monotonic),
    /// What the other tenants' 90th percentile is when no dominant tenant can be the cause.
    usual_latency: Duration,
    /// The first and the latest time of the period in which `grant.total` was nearly used up.
    saturated: Option<(Monotonic, Monotonic)>,
}

/// Returns the next value of `limit`. `excess` is the measured latency divided by its target.
fn adjust_limit(limit: u64, excess: f64, used: u64, (min, max): (u64, u64)) -> u64 {
    let limit = if excess > 1.0 {
        // A gateway also counts the time on its link, so it has more in flight than `used`.
        (limit.min(2 * used) as f64 / excess.min(2.0)) as u64
    } else {
        limit + limit / if excess < 0.5 { 4 } else { 16 }
    };
    limit.max(min).min(max)
}

impl GrantController {
    pub fn new(max_total: u64) -> Self {
        let max_grant = Grant { total: max_total, ..Grant::default() };
        Self { grant: max_grant, max_grant, ..Self::default() }
    }

    pub fn grant(&self) -> Grant {
        self.grant
    }

    /// `finish_work` must follow if it returns work.
    pub fn begin_work(&mut self, now: Monotonic, gateway: NodeId, charge: Charge) -> Option<Work> {
        let (load, class) = (self.gateways.entry(gateway).or_default(), charge.flow.class);
        let index = usize::from(class.is_bulk());
        (load.peak[index], load.used_at) =
            (load.peak[index].max(load.in_flight[index] + charge.cost), now);
        // A read is in flight only while it waits for its timestamp, which is no load.
        let is_read = matches!(class, WorkClass::Read | WorkClass::Scan | WorkClass::Listen);
        let held_cost = if is_read { 0 } else { charge.cost };
        load.in_flight[index] += held_cost;
        self.interval.bulk_cost += u64::from(class.is_bulk()) * charge.cost;
        if matches!(class, WorkClass::Write | WorkClass::BulkWrite) {
            let (tenant, lead) = &mut self.vote;
            if *tenant == charge.flow.key {
                *lead += charge.cost;
            } else if *lead >= charge.cost {
                *lead -= charge.cost;
            } else {
                (*tenant, *lead) = (charge.flow.key, charge.cost - *lead);
            }
            if class == WorkClass::Write {
                self.interval.write_cost += charge.cost;
                self.interval.majority_cost +=
                    u64::from(self.majority_tenant == charge.flow.key) * charge.cost;
            }
        }
        let min_total = self.get_min_total();
        let is_unloaded = self.in_flight[0] < min_total * self.gateways.len() as u64
            && (self.in_flight[1] == 0 || self.grant.total <= min_total);
        self.in_flight[index] += held_cost;
        (!is_read).then_some(Work { gateway, charge, admitted_at: now, is_unloaded })
    }

    fn get_min_total(&self) -> u64 {
        (MIN_TOTAL_COST / self.gateways.len().max(1) as u64).max(MIN_LIMIT)
    }

    /// `is_logged` tells whether the time since `work` began is the latency of the log.
    pub fn finish_work(&mut self, now: Monotonic, work: Work, is_logged: bool) {
        let Work { gateway, charge: Charge { flow, cost }, admitted_at, is_unloaded } = work;
        self.in_flight[usize::from(flow.class.is_bulk())] -= cost;
        let load = self.gateways.get_mut(&gateway).expect("a gateway with work in flight is kept");
        load.in_flight[usize::from(flow.class.is_bulk())] -= cost;
        let latency = now.saturating_sub(admitted_at);
        let samples = match flow.class {
            _ if !is_logged || admitted_at < self.reduced_at => return,
            WorkClass::BulkWrite => &mut self.interval.bulk_writes,
            WorkClass::Write if flow.key == self.majority_tenant => &mut self.interval.majority,
            WorkClass::Write => &mut self.interval.others,
            _ => return,
        };
        samples.add_latency(latency);
        let lower = |lowest: Option<Duration>| Some(lowest.map_or(latency, |it| it.min(latency)));
        self.base_latency = lower(self.base_latency);
        if is_unloaded && flow.class == WorkClass::Write {
            self.next_base_latency.0 = lower(self.next_base_latency.0);
        }
    }

    /// Records the latency of a small write of `tenant` whose gateway this node was.
    pub fn record_forwarded_write(&mut self, tenant: u64, latency: Duration) {
        if tenant != self.majority_tenant {
            self.interval.forwarded.add_latency(latency);
        }
    }

    fn get_base_latency(&mut self, now: Monotonic, round_trip: Duration) -> Duration {
        if now >= self.next_base_latency.1 + BASE_LATENCY_PERIOD {
            self.base_latency = self.next_base_latency.0.or(self.base_latency);
            self.next_base_latency = (None, now);
        }
        let max_latency = MAX_BASE_LATENCY + 2 * round_trip + SYNCS_PER_WRITE * self.sync_latency;
        self.base_latency.unwrap_or(round_trip).min(max_latency)
    }

    /// Adjusts the grant if that is due. Returns the gateways that must be sent it. `round_trip` is
    /// the network's, without queueing.
    pub fn update_grant(&mut self, now: Monotonic, round_trip: Duration) -> Vec<NodeId> {
        if now < self.updated_at + UPDATE_INTERVAL {
            return Vec::new();
        }
        self.updated_at = now;
        (self.majority_tenant, self.vote.1) = (self.vote.0, self.vote.1 / 2);
        let (mut interval, previous, max) =
            (std::mem::take(&mut self.interval), self.grant, self.max_grant);
        let is_active =
            |it: &GatewayLoad| it.in_flight != [0; 2] || now < it.used_at + GATEWAY_TIMEOUT;
        self.gateways.retain(|_, load| is_active(load));
        let [used, used_by_bulk] =
            [0, 1].map(|index| self.gateways.values().map(|it| it.peak[index]).max().unwrap_or(0));
        self.gateways.values_mut().for_each(|load| load.peak = load.in_flight);
        let base = 2 * self.get_base_latency(now, round_trip);

        // A dominant tenant's writes may wait for each other's keys while the node is idle.
        let latency = interval.others.get_percentile(25).or(interval.majority.get_percentile(25));
        let is_stalled = latency.is_none() && self.in_flight[0] > 0;
        if !is_stalled {
            let excess = latency.unwrap_or_default().div_duration_f64(base + MAX_QUEUE_DELAY);
            let min = self.get_min_total();
            self.grant.total = adjust_limit(previous.total, excess, used, (min, max.total));
            if self.grant.total < previous.total {
                self.reduced_at = now;
            }
        }

        let tail = interval.others.get_percentile(90).or(interval.forwarded.get_percentile(90));
        let has_dominant_tenant = 2 * interval.majority_cost > interval.write_cost
            && interval.majority_cost >= MIN_INTERFERING_COST;
        if let Some(tail) = tail
            && (!has_dominant_tenant || previous.dominant.min(used) <= MIN_LIMIT)
        {
            self.usual_latency = (7 * self.usual_latency + tail) / 8;
        }
        let target = base.max(self.usual_latency) + MAX_INTERFERENCE_DELAY;
        let excess =
            tail.filter(|_| has_dominant_tenant).unwrap_or_default().div_duration_f64(target);
        self.grant.dominant =
            adjust_limit(previous.dominant, excess, used, (MIN_LIMIT, max.dominant));

        let tail = tail.filter(|_| interval.bulk_cost.max(used_by_bulk) >= MIN_INTERFERING_COST);
        let own_latency = interval.bulk_writes.get_percentile(25);
        let excesses = [(tail, MAX_INTERFERENCE_DELAY), (own_latency, MAX_BULK_LATENCY)]
            .map(|(latency, delay)| latency.unwrap_or_default().div_duration_f64(base + delay));
        if tail.or(own_latency).is_some() || self.in_flight[1] == 0 {
            let excess = excesses[0].max(excesses[1]);
            self.grant.bulk =
                adjust_limit(previous.bulk, excess, used_by_bulk, (MIN_LIMIT, max.bulk));
        }

        if 2 * used >= self.grant.total.min(previous.total) && self.grant.total < max.total {
            let period = self.saturated.filter(|(_, last)| now < *last + SATURATION_DURATION / 2);
            self.saturated = Some((period.map_or(now, |(first, _)| first), now));
        }
        self.list_recipients(now)
    }

    /// Returns whether small requests have lately had to wait for this leader.
    pub fn is_saturated(&self, now: Monotonic) -> bool {
        self.saturated.is_some_and(|(first, last)| {
            last >= first + SATURATION_DURATION && now < last + SATURATION_DURATION / 2
        })
    }

    fn list_recipients(&mut self, now: Monotonic) -> Vec<NodeId> {
        let (grant, (sent, sent_at)) = (self.grant, self.sent);
        let limits =
            [(grant.total, sent.total), (grant.dominant, sent.dominant), (grant.bulk, sent.bulk)];
        let has_changed = limits.iter().any(|(limit, sent)| 8 * limit.abs_diff(*sent) > *sent);
        let is_default = grant == Grant::default() && sent == grant;
        if is_default || !has_changed && now < sent_at + REPEAT_INTERVAL {
            return Vec::new();
        }
        self.sent = (grant, now);
        self.gateways.keys().copied().collect()
    }
}

#[cfg(test)]
mod tests;
