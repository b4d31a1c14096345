//! The credits that a leader grants to gateways, from the latency of the writes that it leads.
//!
//! All gateways get the same [`Grant`], and those that need less leave the rest to the others. A
//! leader that keeps up grants the default and sends nothing. journal/flow-control.md has the measurements.

mod usual;

use std::collections::BTreeMap;
use std::time::Duration;

use jovial_proto::WorkClass;
use jovial_types::NodeId;
use serde::{Deserialize, Serialize};

use self::usual::{Activity, Interference, UsualLatency, UsualRate, is_limit_unused};
use super::charge::Charge;
use crate::Monotonic;

const UPDATE_INTERVAL: Duration = Duration::from_millis(50);
/// The time in which a rate is a cost.
pub const RATE_PERIOD: Duration = Duration::from_millis(50);
/// A leader is saturated if three quarters of its writes take this much more than twice the base latency.
/// A node reaches its peak only with large batches, which take far longer than its base latency.
const MAX_QUEUE_DELAY: Duration = Duration::from_millis(100);
/// Small writes are held below their usual rate only at this many times that latency, which has another cause.
const USUAL_RATE_LATENCY_FACTOR: f64 = 1.5;
/// Bulk writes are limited for their own sake once they take this long.
const MAX_BULK_LATENCY: Duration = Duration::from_millis(400);
/// The base latency is that of the writes which begin with the least work in flight. Other leaders' load can raise it,
/// so it counts up to this plus two round trips and `SYNCS_PER_WRITE` syncs, which a lower load would not shorten.
const MAX_BASE_LATENCY: Duration = Duration::from_millis(60);
/// A write waits for the sync in progress and for its own, and the measured duration is a lower bound.
const SYNCS_PER_WRITE: u32 = 3;
/// All gateways together may always have this cost in flight, and each one `MIN_LIMIT`.
const MIN_TOTAL_COST: u64 = 256;
const MIN_LIMIT: u64 = 32;
/// A latency is measured up to this many times a least limit. At the least alone, that would end as soon as the limit grew.
const LOW_LIMIT_FACTOR: u64 = 2;
/// One gateway's least `Grant::bulk`, which is about 3 MB of writes a second, and its most.
const BULK_LIMITS: (u64, u64) = (16, 8192);
/// The rate of bulk work in a `RATE_PERIOD` is this many times `Grant::bulk`.
const BULK_RATE_FACTOR: u64 = 10;
/// On a saturated node, reads and scans get the cost of its small writes divided by this.
const WRITES_PER_READ: f64 = 2.0;
/// While reads have this many times that share, they alone are reduced.
const MIN_READ_EXCESS: f64 = 1.25;
/// Unless the latency is far too high, one interval divides their rate by this at most, so that a brief wait of writes costs them little.
const MAX_READ_REDUCTION: f64 = 1.5;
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
    /// In flight, for all bulk writes together, and for each tenant's wide listens. See `get_rate`.
    pub bulk: u64,
    /// The rate of key-range reads, and separately the highest of scans.
    pub read_rate: u64,
}

impl Grant {
    /// Returns the rate of a `class` that has one. Even one bulk request at a time can saturate a disk.
    pub fn get_rate(&self, class: WorkClass) -> u64 {
        match class {
            WorkClass::Read => self.read_rate,
            WorkClass::Scan => self.read_rate.min(BULK_RATE_FACTOR * self.bulk),
            _ => BULK_RATE_FACTOR * self.bulk,
        }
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
    /// Little more was in flight than a leader always grants.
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
    scans: Rate,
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
#[derive(Debug, Default)]
struct Demand {
    /// In the units of the fields of `Grant`.
    total: u64,
    bulk: u64,
    read_rate: f64,
    /// Of all gateways.
    read_rate_sum: f64,
    /// As in `UsualRate`.
    are_writes_elevated: bool,
    are_reads_elevated: bool,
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
    /// Of the small writes that began with the least work in flight.
    unloaded: Samples,
    bulk_writes: Samples,
    bulk_cost: u64,
    read_cost: u64,
    write_cost: u64,
    majority_cost: u64,
    majority_count: u64,
}

impl Interval {
    fn has_dominant_tenant(&self) -> bool {
        2 * self.majority_cost > self.write_cost && self.majority_cost >= MIN_INTERFERING_COST
    }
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
    /// Whether the logs exceed their target size, above which bulk writes wait for checkpoints.
    pub has_backlog: bool,
    /// Whether a log is near its memory limit, at which it would refuse every tenant's rows.
    pub is_log_nearly_full: bool,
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
    /// The small writes in flight. Each gives a latency when it ends.
    pending_write_count: usize,
    /// When a bulk write last arrived.
    bulk_writes: Episode,
    base_latency: UsualLatency,
    writes: Rate,
    usual_writes: UsualRate,
    usual_reads: UsualRate,
    dominant: Interference,
    bulk: Interference,
    /// Of `grant.total` being nearly used up.
    saturation: Episode,
    backlog: Episode,
}

/// Returns a larger `limit`. It grows by less as `excess`, the latency divided by its target, approaches 1.
fn raise_limit(limit: u64, excess: f64) -> u64 {
    limit + (limit as f64 * ((1.0 - excess) / 2.0).clamp(1.0 / 16.0, 1.0 / 4.0)).ceil() as u64
}

/// Returns the next value of `limit`.
fn adjust_limit(limit: u64, excess: f64, used: u64, (min, max): (u64, u64)) -> u64 {
    let limit = if excess > 1.0 {
        // Below this, one tenant may be waiting with half of the limit.
        let is_far_too_high = excess >= 2.0 || is_limit_unused(limit, 2 * used);
        let limit = if is_far_too_high { limit.min(2 * used) } else { limit };
        (limit as f64 / excess.min(2.0)) as u64
    } else {
        raise_limit(limit, excess)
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
            WorkClass::Read => {
                load.reads.interval_cost += charge.get_rate_cost();
                self.interval.read_cost += charge.get_rate_cost();
            }
            _ if class.is_bulk() => {
                load.bulk.interval_cost += charge.get_rate_cost();
                self.interval.bulk_cost += charge.cost;
                if class == WorkClass::Scan {
                    load.scans.interval_cost += charge.get_rate_cost();
                    self.interval.read_cost += charge.get_rate_cost();
                }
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
            if class == WorkClass::BulkWrite {
                self.bulk_writes.extend(now);
            } else {
                self.pending_write_count += 1;
                self.interval.write_cost += charge.cost;
                let count = u64::from(self.majority_tenant == charge.flow.key);
                self.interval.majority_cost += count * charge.cost;
                self.interval.majority_count += count;
            }
        }
        let min_total = self.get_min_total();
        let is_unloaded = self.grant.total <= LOW_LIMIT_FACTOR * min_total
            || self.in_flight[1] == 0 && self.in_flight[0] < min_total * self.gateways.len() as u64;
        self.in_flight[index] += charge.cost;
        Some(Work { gateway, charge, admitted_at: now, is_unloaded })
    }

    /// Returns whether `charge` is that of a bulk write which must wait for checkpoints.
    pub fn check_backlog(&mut self, now: Monotonic, charge: Charge) -> bool {
        let must_wait = self.has_backlog && charge.flow.class == WorkClass::BulkWrite;
        if must_wait {
            self.bulk_writes.extend(now);
        }
        must_wait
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
        self.pending_write_count -= usize::from(flow.class == WorkClass::Write);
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
        if is_unloaded && flow.class == WorkClass::Write {
            self.interval.unloaded.add_latency(latency);
        }
    }

    /// Records the latency of a small write of `tenant` whose gateway this node was.
    pub fn record_forwarded_write(&mut self, tenant: u64, latency: Duration) {
        if tenant != self.majority_tenant {
            self.interval.forwarded.add_latency(latency);
        }
    }

    /// Returns the base latency. `latency` is that of all small writes in `interval`.
    fn update_base_latency(
        &mut self,
        interval: &mut Interval,
        latency: Option<Duration>,
        (duration, round_trip): (Duration, Duration),
    ) -> Duration {
        let max_latency = MAX_BASE_LATENCY + 2 * round_trip + SYNCS_PER_WRITE * self.sync_latency;
        // The lowest latency would not do: on a busy machine it is a fraction of the typical one.
        match (interval.unloaded.get_percentile(25), latency) {
            (Some(it), _) => self.base_latency.record_measurement(it.min(max_latency)),
            (None, Some(it)) => self.base_latency.record_upper_bound(it, duration),
            (None, None) => {}
        }
        self.base_latency.mean().max(round_trip)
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
        let demand = self.measure_demand(now, duration, &interval);
        let write_rate = self.writes.update_mean(duration);
        // A dominant tenant's writes may wait for each other's keys while the node is idle.
        let latency = interval.others.get_percentile(25).or(interval.majority.get_percentile(25));
        let base = 2 * self.update_base_latency(&mut interval, latency, (duration, round_trip));
        if !is_limit_unused(self.grant.total, demand.total)
            && self.grant.total < self.max_grant.total
        {
            self.saturation.extend(now);
        }
        if self.has_backlog {
            self.backlog.extend(now);
        }
        let do_all_writes_wait = self.saturation.is_recent(now, 4 * UPDATE_INTERVAL);
        let does_dominant_tenant_wait =
            interval.has_dominant_tenant() && self.grant.dominant <= LOW_LIMIT_FACTOR * MIN_LIMIT;
        let do_writes_wait = do_all_writes_wait || does_dominant_tenant_wait;
        if do_writes_wait {
            // Reads that used to be harmless must not keep their rate at the expense of writes.
            self.usual_reads.decay_rate(duration);
        }
        let is_stalled = latency.is_none() && self.pending_write_count > 0;
        if !is_stalled {
            let excess = latency.unwrap_or_default().div_duration_f64(base + MAX_QUEUE_DELAY);
            if excess <= 1.0 && !do_writes_wait {
                self.usual_writes.record_interval(interval.write_cost, duration);
                if is_limit_unused(self.grant.read_rate, demand.read_rate as u64) {
                    self.usual_reads.record_interval(interval.read_cost, duration);
                }
            }
            self.adjust_small_limits(now, excess, &demand, (write_rate, do_writes_wait));
        }
        self.adjust_interfering_limits((now, duration), &mut interval, base, &demand);
        if self.grant != self.max_grant && now.as_secs() != (now - duration).as_secs() {
            tracing::debug!(grant = ?self.grant, ?demand, write_rate, ?latency, ?base, "limiting requests");
        }
        self.list_recipients(now)
    }

    /// Ends the interval of each gateway, which has lasted for `duration`.
    fn measure_demand(
        &mut self,
        now: Monotonic,
        duration: Duration,
        interval: &Interval,
    ) -> Demand {
        self.gateways.retain(|_, it| it.in_flight != [0; 2] || now < it.used_at + GATEWAY_TIMEOUT);
        let mut demand = Demand {
            are_writes_elevated: self.usual_writes.charge_interval(interval.write_cost, duration),
            are_reads_elevated: self.usual_reads.charge_interval(interval.read_cost, duration),
            ..Demand::default()
        };
        for load in self.gateways.values_mut() {
            let [total, bulk] = std::mem::replace(&mut load.peak, load.in_flight);
            let [read_rate, scan_rate, bulk_rate] =
                [&mut load.reads, &mut load.scans, &mut load.bulk]
                    .map(|it| it.update_mean(duration));
            demand.total = demand.total.max(total);
            demand.bulk = demand.bulk.max(bulk).max(bulk_rate as u64 / BULK_RATE_FACTOR);
            demand.read_rate = demand.read_rate.max(read_rate).max(scan_rate);
            demand.read_rate_sum += read_rate + scan_rate;
        }
        demand
    }

    /// Adjusts `total` and `read_rate` to the `excess` of the latency. Elevated reads above their share give way first.
    fn adjust_small_limits(
        &mut self,
        now: Monotonic,
        excess: f64,
        demand: &Demand,
        (write_rate, do_writes_wait): (f64, bool),
    ) {
        let (previous, max) = (self.grant, self.max_grant);
        let read_share = (write_rate / WRITES_PER_READ).max(MIN_LIMIT as f64);
        let read_excess =
            if demand.are_reads_elevated { demand.read_rate_sum / read_share } else { 0.0 };
        let do_reads_give_way = !do_writes_wait && excess > 1.0 && read_excess > MIN_READ_EXCESS;
        if !do_reads_give_way {
            let limits = (self.get_min_total(), max.total);
            let excess = if demand.are_writes_elevated {
                excess
            } else {
                excess / USUAL_RATE_LATENCY_FACTOR
            };
            self.grant.total = adjust_limit(previous.total, excess, demand.total, limits);
        }
        let read_excess = if do_writes_wait { read_excess } else { read_excess.min(excess.sqrt()) };
        self.grant.read_rate = if read_excess > 1.0 {
            let divisor = read_excess.min(MAX_READ_REDUCTION.max(excess.sqrt()));
            previous.read_rate.min((demand.read_rate / divisor) as u64).max(1)
        } else {
            // A rate above the capacity adds to the queue for as long as it lasts, so an elevated one grows slowly.
            let is_in_use = 2.0 * demand.read_rate >= previous.read_rate as f64;
            raise_limit(previous.read_rate, f64::from(is_in_use && demand.are_reads_elevated))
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
        (now, duration): (Monotonic, Duration),
        interval: &mut Interval,
        base: Duration,
        demand: &Demand,
    ) {
        let (previous, max) = (self.grant, self.max_grant);
        let tail = interval.others.get_percentile(90).or(interval.forwarded.get_percentile(90));

        let activity = Activity {
            duration,
            cost: interval.majority_cost,
            is_present: interval.has_dominant_tenant(),
            is_least: previous.dominant <= LOW_LIMIT_FACTOR * MIN_LIMIT,
            is_unlimited: is_limit_unused(previous.dominant, demand.total),
        };
        let excess = self.dominant.measure_excess(tail, base, activity);
        // Otherwise a slow sync would count against the tenant, and its limit would shrink for nothing.
        let can_cause_delay = !self.has_spare_cpu
            || interval.majority_cost >= MIN_LARGE_WRITE_COST * interval.majority_count;
        let excess = if can_cause_delay { excess } else { excess.min(1.0) };
        let excess = if activity.is_present && self.is_log_nearly_full { 2.0 } else { excess };
        self.grant.dominant =
            adjust_limit(previous.dominant, excess, demand.total, (MIN_LIMIT, max.dominant));

        // Scans have the same limit, and add nothing to a log.
        let must_wait = self.has_backlog && self.bulk_writes.is_recent(now, GATEWAY_TIMEOUT);
        let activity = Activity {
            duration,
            cost: interval.bulk_cost,
            is_present: interval.bulk_cost.max(demand.bulk) >= MIN_INTERFERING_COST,
            is_least: previous.bulk <= LOW_LIMIT_FACTOR * BULK_LIMITS.0,
            is_unlimited: is_limit_unused(previous.bulk, demand.bulk),
        };
        let excess = self.bulk.measure_excess(tail, base, activity);
        let own_latency = interval.bulk_writes.get_percentile(25);
        if tail.or(own_latency).is_some() || self.in_flight[1] == 0 || must_wait {
            let own_excess =
                own_latency.unwrap_or_default().div_duration_f64(base + MAX_BULK_LATENCY);
            let excess = if must_wait { 2.0 } else { excess.max(own_excess) };
            // Only a limit that is in use exceeds the default.
            let max_limit =
                (5 * demand.bulk).max(previous.bulk / 8 * 7).clamp(max.bulk, BULK_LIMITS.1);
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
