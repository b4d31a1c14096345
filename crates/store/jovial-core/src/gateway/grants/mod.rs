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
/// The time in which a rate is a cost.
pub const RATE_PERIOD: Duration = Duration::from_millis(50);
/// A leader is saturated if three quarters of its writes take this much more than twice the base latency.
/// A node reaches its peak only with large batches, which take far longer than its base latency.
const MAX_QUEUE_DELAY: Duration = Duration::from_millis(100);
/// Bulk work, or a dominant tenant, may add this much to the slowest tenth of the other tenants' writes,
/// or double their usual latency. On a busy machine that varies by far more than this from one interval to the next.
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
/// One gateway's least `Grant::bulk`, which is about 3 MB of writes a second, and its most.
const BULK_LIMITS: (u64, u64) = (16, 8192);
/// The rate of bulk work in a `RATE_PERIOD` is this many times `Grant::bulk`.
const BULK_RATE_FACTOR: u64 = 10;
/// On a saturated node, reads get the cost of its small writes divided by this.
const WRITES_PER_READ: f64 = 2.0;
/// While reads have this many times that share, they alone are reduced.
const MIN_READ_EXCESS: f64 = 1.25;
/// A gateway gets grants for this long after its latest request.
const GATEWAY_TIMEOUT: Duration = Duration::from_secs(2);
/// A grant that has changed by less than an eighth is repeated at this interval.
const REPEAT_INTERVAL: Duration = Duration::from_secs(1);
/// Less bulk work, or work of one tenant, than this in an interval delays nobody.
const MIN_INTERFERING_COST: u64 = 64;
/// Writes of this mean cost can fill a disk or a link while the CPU has time to spare.
const MIN_LARGE_WRITE_COST: u64 = 16;
/// A limit that gateways have used up for this long, with no gap of half that, shows saturation.
const SATURATION_DURATION: Duration = Duration::from_secs(2);
const MAX_SAMPLE_COUNT: usize = 256;

/// What one gateway may send to one leader. A request starts while the cost is below the limit.
///
/// A write is limited by its cost in flight. A read is limited by a rate, since it is in flight
/// longest while it waits for its timestamp, which is no load.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Grant {
    /// In flight, for small writes and maintenance together.
    pub total: u64,
    /// In flight, for one flow of those, beyond the cost of all others.
    pub dominant: u64,
    /// In flight, for all bulk writes together, and for each tenant's wide listens. See `get_bulk_rate`.
    pub bulk: u64,
    /// The rate of key-range reads.
    pub read_rate: u64,
}

impl Grant {
    /// Returns the rate of bulk writes, and that of scans. Even one request at a time can saturate a disk.
    pub fn get_bulk_rate(&self) -> u64 {
        BULK_RATE_FACTOR * self.bulk
    }

    fn list_limits(&self) -> [u64; 4] {
        [self.total, self.dominant, self.bulk, self.read_rate]
    }
}

impl Default for Grant {
    /// A bulk load starts below its highest limit, so that its first requests delay nobody.
    fn default() -> Self {
        Self { total: 32_768, dominant: 16_384, bulk: 1024, read_rate: 262_144 }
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
    reads: Rate,
    bulk: Rate,
}

/// A moving average of the cost that starts in a `RATE_PERIOD`.
#[derive(Default)]
struct Rate {
    interval_cost: u64,
    mean: f64,
}

impl Rate {
    /// Ends an interval of `duration`, and returns the average.
    fn update_mean(&mut self, duration: Duration) -> f64 {
        let period_count = duration.div_duration_f64(RATE_PERIOD);
        let rate = std::mem::take(&mut self.interval_cost) as f64 / period_count;
        self.mean += (rate - self.mean) * (period_count / 3.0).min(1.0);
        self.mean
    }
}

/// The demand of an interval. A limit is compared with the highest of one gateway.
#[derive(Default)]
struct Demand {
    /// In the units of the fields of `Grant`.
    total: u64,
    bulk: u64,
    read_rate: f64,
    /// Of all gateways.
    read_rate_sum: f64,
}

/// The 90th percentile of the other tenants' writes when some work cannot be its cause.
#[derive(Default)]
struct UsualLatency(Duration);

impl UsualLatency {
    /// Returns `tail` divided by its target, or 0 if the work is absent. `is_least` tells that its limit cannot shrink.
    fn measure_excess(
        &mut self,
        (tail, base): (Option<Duration>, Duration),
        is_present: bool,
        is_least: bool,
    ) -> f64 {
        let Some(tail) = tail else { return 0.0 };
        let target = (base.max(self.0) + MAX_INTERFERENCE_DELAY).max(2 * self.0);
        if !is_present || is_least {
            self.0 = (7 * self.0 + tail) / 8;
        } else if tail < self.0 {
            // The work's own backlog of flushes may have raised it.
            self.0 = (31 * self.0 + tail) / 32;
        }
        if is_present { tail.div_duration_f64(target) } else { 0.0 }
    }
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
    majority_count: u64,
}

/// The first and the latest time at which a condition held, with no gap of half of `SATURATION_DURATION`.
#[derive(Default)]
struct Episode(Option<(Monotonic, Monotonic)>);

impl Episode {
    fn extend(&mut self, now: Monotonic) {
        let current = self.0.filter(|_| self.is_recent(now, SATURATION_DURATION / 2));
        self.0 = Some((current.map_or(now, |(first, _)| first), now));
    }

    fn is_recent(&self, now: Monotonic, max_age: Duration) -> bool {
        self.0.is_some_and(|(_, last)| now < last + max_age)
    }

    fn is_lasting(&self, now: Monotonic) -> bool {
        self.is_recent(now, SATURATION_DURATION / 2)
            && self.0.is_some_and(|(first, last)| last >= first + SATURATION_DURATION)
    }
}

#[derive(Default)]
pub struct GrantController {
    /// How long a sync of this node's log takes.
    pub sync_latency: Duration,
    /// Whether a log is near its memory limit, at which it would refuse every tenant's rows.
    pub has_backlog: bool,
    /// Whether the data thread is idle so often that no tenant's requests queue behind another's.
    pub has_spare_cpu: bool,
    grant: Grant,
    max_grant: Grant,
    /// The grant that was sent last, and when.
    sent: (Grant, Monotonic),
    gateways: BTreeMap<NodeId, GatewayLoad>,
    interval: Interval,
    updated_at: Monotonic,
    /// Earlier admissions do not show the effect of the latest reduction for latency.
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
    writes: Rate,
    latency_without_dominant: UsualLatency,
    latency_without_bulk: UsualLatency,
    /// Of `grant.total` being nearly used up.
    saturation: Episode,
    backlog: Episode,
}

/// Returns the next value of `limit`. `excess` is the measured latency divided by its target.
fn adjust_limit(limit: u64, excess: f64, used: u64, (min, max): (u64, u64)) -> u64 {
    let limit = if excess > 1.0 {
        // A gateway also counts the time on its link, so it has more in flight than `used`.
        (limit.min(2 * used) as f64 / excess.min(2.0)) as u64
    } else {
        limit + limit.div_ceil(if excess < 0.5 { 4 } else { 16 })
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
        load.used_at = now;
        match class {
            WorkClass::Read => load.reads.interval_cost += charge.get_rate_cost(),
            _ if class.is_bulk() => {
                load.bulk.interval_cost += charge.get_rate_cost();
                self.interval.bulk_cost += charge.cost;
            }
            _ => self.writes.interval_cost += charge.cost,
        }
        let index = usize::from(class.is_bulk());
        if class != WorkClass::Read {
            load.peak[index] = load.peak[index].max(load.in_flight[index] + charge.cost);
        }
        if matches!(class, WorkClass::Read | WorkClass::Scan | WorkClass::Listen) {
            return None;
        }
        load.in_flight[index] += charge.cost;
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
                let count = u64::from(self.majority_tenant == charge.flow.key);
                self.interval.majority_cost += count * charge.cost;
                self.interval.majority_count += count;
            }
        }
        let min_total = self.get_min_total();
        let is_unloaded = self.in_flight[0] < min_total * self.gateways.len() as u64
            && (self.in_flight[1] == 0 || self.grant.total <= min_total);
        self.in_flight[index] += charge.cost;
        Some(Work { gateway, charge, admitted_at: now, is_unloaded })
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
            // A repeated part gets its earlier vote at once.
            _ if !is_logged || latency.is_zero() || admitted_at < self.reduced_at => return,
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
        let duration = now - std::mem::replace(&mut self.updated_at, now);
        (self.majority_tenant, self.vote.1) = (self.vote.0, self.vote.1 / 2);
        let mut interval = std::mem::take(&mut self.interval);
        let demand = self.measure_demand(now, duration);
        let base = 2 * self.get_base_latency(now, round_trip);
        let write_rate = self.writes.update_mean(duration);
        // A dominant tenant's writes may wait for each other's keys while the node is idle.
        let latency = interval.others.get_percentile(25).or(interval.majority.get_percentile(25));
        if 2 * demand.total >= self.grant.total && self.grant.total < self.max_grant.total {
            self.saturation.extend(now);
        }
        if self.has_backlog {
            self.backlog.extend(now);
        }
        let is_stalled = latency.is_none() && self.in_flight[0] > 0;
        if !is_stalled {
            let excess = latency.unwrap_or_default().div_duration_f64(base + MAX_QUEUE_DELAY);
            self.adjust_small_limits(now, excess, &demand, write_rate);
        }
        self.adjust_interfering_limits(&mut interval, base, &demand);
        self.list_recipients(now)
    }

    /// Ends the interval of each gateway, which has lasted for `duration`.
    fn measure_demand(&mut self, now: Monotonic, duration: Duration) -> Demand {
        self.gateways.retain(|_, it| it.in_flight != [0; 2] || now < it.used_at + GATEWAY_TIMEOUT);
        let mut demand = Demand::default();
        for load in self.gateways.values_mut() {
            let [total, bulk] = std::mem::replace(&mut load.peak, load.in_flight);
            let (read_rate, bulk_rate) =
                (load.reads.update_mean(duration), load.bulk.update_mean(duration));
            demand.total = demand.total.max(total);
            demand.bulk = demand.bulk.max(bulk).max(bulk_rate as u64 / BULK_RATE_FACTOR);
            demand.read_rate = demand.read_rate.max(read_rate);
            demand.read_rate_sum += read_rate;
        }
        demand
    }

    /// Adjusts `total` and `read_rate` to the `excess` of the latency. Reads above their share give way first.
    fn adjust_small_limits(
        &mut self,
        now: Monotonic,
        excess: f64,
        demand: &Demand,
        write_rate: f64,
    ) {
        let (previous, max) = (self.grant, self.max_grant);
        let read_excess =
            demand.read_rate_sum / (write_rate / WRITES_PER_READ).max(MIN_LIMIT as f64);
        let do_writes_wait = self.saturation.is_recent(now, 4 * UPDATE_INTERVAL);
        let do_reads_give_way = !do_writes_wait && excess > 1.0 && read_excess > MIN_READ_EXCESS;
        if !do_reads_give_way {
            let limits = (self.get_min_total(), max.total);
            self.grant.total = adjust_limit(previous.total, excess, demand.total, limits);
        }
        let read_excess = if do_writes_wait { read_excess } else { read_excess.min(excess.sqrt()) };
        self.grant.read_rate = if read_excess > 1.0 {
            previous.read_rate.min((demand.read_rate / read_excess) as u64).max(1)
        } else {
            // A rate above the capacity adds to the queue for as long as it lasts, so one that is in use grows slowly.
            let is_in_use = 2.0 * demand.read_rate >= previous.read_rate as f64;
            (previous.read_rate + previous.read_rate.div_ceil(if is_in_use { 16 } else { 4 }))
                .min(max.read_rate)
        };
        if self.grant.total < previous.total
            || !do_writes_wait && self.grant.read_rate < previous.read_rate
        {
            self.reduced_at = now;
        }
    }

    /// Adjusts `dominant` and `bulk` to the latency of the other tenants' writes.
    fn adjust_interfering_limits(
        &mut self,
        interval: &mut Interval,
        base: Duration,
        demand: &Demand,
    ) {
        let (previous, max) = (self.grant, self.max_grant);
        let tail = interval.others.get_percentile(90).or(interval.forwarded.get_percentile(90));
        let backlog_excess = if self.has_backlog { 2.0 } else { 0.0 };

        let has_dominant_tenant = 2 * interval.majority_cost > interval.write_cost
            && interval.majority_cost >= MIN_INTERFERING_COST;
        let is_least = previous.dominant.min(demand.total) <= MIN_LIMIT;
        // Otherwise a slow sync would count against the tenant, and its limit would shrink for nothing.
        let can_cause_delay = !self.has_spare_cpu
            || interval.majority_cost >= MIN_LARGE_WRITE_COST * interval.majority_count;
        let excess = self.latency_without_dominant.measure_excess(
            (tail, base),
            has_dominant_tenant,
            is_least,
        );
        let excess = if can_cause_delay { excess } else { excess.min(1.0) };
        let excess = if has_dominant_tenant { excess.max(backlog_excess) } else { excess };
        self.grant.dominant =
            adjust_limit(previous.dominant, excess, demand.total, (MIN_LIMIT, max.dominant));

        let has_bulk_work = interval.bulk_cost.max(demand.bulk) >= MIN_INTERFERING_COST;
        let is_least = previous.bulk <= 2 * BULK_LIMITS.0;
        let excess =
            self.latency_without_bulk.measure_excess((tail, base), has_bulk_work, is_least);
        let own_latency = interval.bulk_writes.get_percentile(25);
        if tail.or(own_latency).is_some() || self.in_flight[1] == 0 || self.has_backlog {
            let own_excess =
                own_latency.unwrap_or_default().div_duration_f64(base + MAX_BULK_LATENCY);
            let excess = excess.max(own_excess).max(backlog_excess);
            // Only a limit that is in use exceeds the default.
            let max_limit =
                (4 * demand.bulk).max(previous.bulk / 8 * 7).clamp(max.bulk, BULK_LIMITS.1);
            self.grant.bulk =
                adjust_limit(previous.bulk, excess, demand.bulk, (BULK_LIMITS.0, max_limit));
        }
    }

    /// Returns whether small requests have lately had to wait for this leader.
    pub fn is_saturated(&self, now: Monotonic) -> bool {
        self.saturation.is_lasting(now)
    }

    /// Returns whether bulk writes have lately had to wait for this node's checkpoints.
    pub fn is_backlog_lasting(&self, now: Monotonic) -> bool {
        self.backlog.is_lasting(now)
    }

    fn list_recipients(&mut self, now: Monotonic) -> Vec<NodeId> {
        let (grant, (sent, sent_at)) = (self.grant, self.sent);
        let mut limits = grant.list_limits().into_iter().zip(sent.list_limits());
        let has_changed = limits.any(|(limit, sent)| 8 * limit.abs_diff(sent) > sent);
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
