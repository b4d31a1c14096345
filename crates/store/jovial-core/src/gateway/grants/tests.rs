//! A leader that works in order of arrival, with one gateway that uses all of its credits.

use std::collections::VecDeque;

use rand::{Rng, SeedableRng};
use rand_chacha::ChaCha8Rng;

use super::*;
use crate::gateway::Flow;

const STEP: Duration = Duration::from_millis(1);

struct Model {
    controller: GrantController,
    now: Monotonic,
    /// The latency on an idle node.
    delay: Duration,
    /// The part of `delay` that is the network's.
    round_trip: Duration,
    /// Is added to a third of the requests.
    jitter: Duration,
    /// A share of it, which changes every 50 ms, is added to all requests.
    noise: Duration,
    cost_per_step: u64,
    busy_until: Monotonic,
    in_flight: Vec<(Monotonic, Work)>,
    message_count: usize,
}

/// Of the second half of a run.
#[derive(Debug, Default)]
struct Summary {
    /// The share of the node's capacity that the busy tenants used.
    busy_percent: u64,
    /// Of the tenant that writes once in 10 ms.
    mean_latency_ms: u64,
}

impl Model {
    fn new(delay_ms: u64, cost_per_step: u64) -> Self {
        Self {
            controller: GrantController::new(Grant::default().total),
            now: Monotonic::ZERO,
            delay: Duration::from_millis(delay_ms),
            round_trip: Duration::from_millis(delay_ms) / 2,
            jitter: Duration::ZERO,
            noise: Duration::ZERO,
            cost_per_step,
            busy_until: Monotonic::ZERO,
            in_flight: Vec::new(),
            message_count: 0,
        }
    }

    fn start_work(&mut self, class: WorkClass, key: u64, cost: u64) -> Duration {
        let charge = Charge { flow: Flow { class, key }, cost };
        self.busy_until =
            self.busy_until.max(self.now) + STEP * cost as u32 / self.cost_per_step as u32;
        let work = self.controller.begin_work(self.now, NodeId(1), charge).unwrap();
        let jitter = self.jitter * u32::from(self.now.as_millis().is_multiple_of(3));
        let noise_percent = (self.now.as_millis() / 50).pow(3) % 101;
        let noise = self.noise * noise_percent as u32 / 100;
        self.in_flight.push((self.busy_until + self.delay + jitter + noise, work));
        self.busy_until + self.delay - self.now
    }

    /// Runs for 30 s, in which `tenant_count` tenants offer twice the capacity in requests of `class`.
    fn run_load(&mut self, class: WorkClass, tenant_count: u64, cost: u64) -> Summary {
        let (mut summary, mut offered_cost) = (Summary::default(), 0);
        for step in 0..30_000 {
            self.now += STEP;
            for (_, work) in self.in_flight.extract_if(.., |(at, _)| *at <= self.now) {
                self.controller.finish_work(self.now, work, true);
            }
            self.message_count += self.controller.update_grant(self.now, self.round_trip).len();
            let weight = u64::from(step >= 15_000);
            if step % 10 == 0 {
                summary.mean_latency_ms +=
                    weight * self.start_work(WorkClass::Write, 0, 1).as_millis() as u64;
            }
            let Grant { total, dominant, bulk, .. } = self.controller.grant();
            let limit = match (class, tenant_count) {
                (_, 0) => 0,
                (WorkClass::BulkWrite, _) => bulk,
                (_, 1) => dominant.min(total / 2),
                _ => total,
            };
            offered_cost =
                (offered_cost + 2 * self.cost_per_step).min(cost.max(2 * self.cost_per_step));
            while offered_cost >= cost
                && self.controller.gateways[&NodeId(1)].in_flight[usize::from(class.is_bulk())]
                    < limit
            {
                self.start_work(class, 1 + step % tenant_count, cost);
                (offered_cost, summary.busy_percent) =
                    (offered_cost - cost, summary.busy_percent + weight * cost);
            }
        }
        Summary {
            busy_percent: summary.busy_percent / (150 * self.cost_per_step),
            mean_latency_ms: summary.mean_latency_ms / 1500,
        }
    }
}

#[test]
fn send_no_grant_below_capacity() {
    for delay_ms in [2, 44, 400] {
        let mut model = Model::new(delay_ms, 10);
        model.run_load(WorkClass::Write, 0, 1);
        assert_eq!(model.message_count, 0, "delay_ms={delay_ms}");
    }
}

#[test]
fn follow_bandwidth_times_delay_under_overload() {
    for (delay_ms, cost_per_step) in [(2, 10), (2, 100), (44, 10), (44, 100), (200, 50)] {
        let mut model = Model::new(delay_ms, cost_per_step);
        let summary = model.run_load(WorkClass::Write, 20, 4);
        let is_expected =
            summary.busy_percent >= 95 && summary.mean_latency_ms < 130 + 3 * delay_ms;
        assert!(is_expected, "delay_ms={delay_ms}, cost_per_step={cost_per_step}: {summary:?}");
        assert!(model.controller.is_saturated(model.now));
        model.run_load(WorkClass::Write, 0, 1);
        assert!(!model.controller.is_saturated(model.now));
        assert_eq!(model.controller.sent.0, Grant::default());
    }
}

#[test]
fn keep_throughput_when_syncs_become_slow() {
    for sync_ms in [120, 300] {
        let mut model = Model::new(2, 10);
        model.run_load(WorkClass::Write, 20, 4);
        model.controller.sync_latency = Duration::from_millis(sync_ms - 50);
        model.delay = Duration::from_millis(3 * sync_ms);
        let summary = model.run_load(WorkClass::Write, 20, 4);
        assert!(summary.busy_percent >= 90, "sync_ms={sync_ms}: {summary:?}");
    }
}

#[test]
fn keep_latency_of_others_beside_dominant_tenant_or_bulk_load() {
    for (class, tenant_count, cost) in [(WorkClass::Write, 1, 4), (WorkClass::BulkWrite, 24, 256)] {
        let summary = Model::new(2, 100).run_load(class, tenant_count, cost);
        assert!(
            summary.busy_percent >= 90 && summary.mean_latency_ms <= 12,
            "{class:?}: {summary:?}"
        );
    }
}

#[test]
fn widen_dominant_share_again_if_least_share_does_not_help_others() {
    let mut model = Model::new(2, 100);
    model.run_load(WorkClass::Write, 1, 4);
    // The base latency stays low, as on a node whose disk is slow for most syncs.
    model.delay = Duration::from_millis(20);
    model.round_trip = model.delay / 2;
    let summary = model.run_load(WorkClass::Write, 1, 4);
    assert!(summary.busy_percent >= 90, "{summary:?}");
}

#[test]
fn limit_dominant_tenant_for_writes_that_node_only_forwards() {
    for (forwarded_latency_ms, is_limited) in [(3, false), (30, true)] {
        let mut controller = GrantController::new(Grant::default().total);
        let charge = Charge { flow: Flow { class: WorkClass::Write, key: 1 }, cost: 500 };
        for now in (0..4).map(|index| UPDATE_INTERVAL * index) {
            let work = controller.begin_work(now, NodeId(1), charge).unwrap();
            controller.finish_work(now + 2 * STEP, work, true);
            controller.record_forwarded_write(2, Duration::from_millis(forwarded_latency_ms));
            controller.update_grant(now + UPDATE_INTERVAL, Duration::ZERO);
        }
        assert_eq!(controller.grant().dominant < 500, is_limited);
    }
}

#[test]
fn limit_dominant_tenant_beside_spare_cpu_only_for_large_writes() {
    for (cost, is_limited) in [(5, false), (50, true)] {
        let mut controller = GrantController::new(Grant::default().total);
        controller.has_spare_cpu = true;
        let charge = Charge { flow: Flow { class: WorkClass::Write, key: 1 }, cost };
        for now in (0..4).map(|index| UPDATE_INTERVAL * index) {
            for _ in 0..20 {
                let work = controller.begin_work(now, NodeId(1), charge).unwrap();
                controller.finish_work(now + 2 * STEP, work, true);
            }
            controller.record_forwarded_write(2, 30 * STEP);
            controller.update_grant(now + UPDATE_INTERVAL, Duration::ZERO);
        }
        assert_eq!(controller.grant().dominant < 500, is_limited, "cost={cost}");
    }
}

#[test]
fn widen_bulk_limit_again_if_least_limit_does_not_help_others() {
    let mut model = Model::new(2, 100);
    model.run_load(WorkClass::BulkWrite, 24, 256);
    // Another process delays a third of the syncs.
    model.jitter = Duration::from_millis(30);
    let summary = model.run_load(WorkClass::BulkWrite, 24, 256);
    assert!(summary.busy_percent >= 80, "{summary:?}");
}

#[test]
fn limit_bulk_writes_and_dominant_tenant_before_log_is_full() {
    for (class, cost) in [(WorkClass::Write, 4), (WorkClass::BulkWrite, 256)] {
        let mut model = Model::new(2, 100);
        (model.controller.has_backlog, model.controller.is_log_nearly_full) = (true, true);
        model.run_load(class, 1, cost);
        let Grant { total, dominant, bulk, .. } = model.controller.grant();
        assert_eq!(total, Grant::default().total);
        assert_eq!(if class.is_bulk() { bulk - BULK_LIMITS.0 } else { dominant - MIN_LIMIT }, 0);
    }
}

/// Returns the percentages of a node's capacity that writes and reads get, when they offer `percents`.
/// Each has a gateway of its own, as with three nodes, and the node works in batches of 30 ms.
fn divide_capacity(percents: [u64; 2]) -> [u64; 2] {
    const BATCH_DURATION: Duration = Duration::from_millis(30);
    const COST: u64 = 4;
    // At this cost, 100 requests are the capacity of one batch.
    let (mut controller, mut counts) = (GrantController::new(Grant::default().total), [0; 2]);
    let mut queue = VecDeque::new();
    for (index, now) in (0..2000).map(|index| (index, BATCH_DURATION * index)) {
        for work in Vec::from_iter((0..100).map_while(|_| queue.pop_front())) {
            counts[usize::from(Option::is_none(&work))] += u64::from(index >= 1000);
            work.into_iter().for_each(|work| controller.finish_work(now, work, true));
        }
        controller.update_grant(now, Duration::ZERO);
        let Grant { total, read_rate, .. } = controller.grant();
        let write_count = percents[0].min(total.saturating_sub(controller.in_flight[0]) / COST);
        let read_count = percents[1].min((read_rate * 3 / 5).div_ceil(COST));
        for (gateway, class, count) in
            [(1, WorkClass::Write, write_count), (2, WorkClass::Read, read_count)]
        {
            let build_charge = |key| Charge { flow: Flow { class, key }, cost: COST };
            let begin_work = |key| controller.begin_work(now, NodeId(gateway), build_charge(key));
            queue.extend((0..count).map(begin_work));
        }
    }
    counts.map(|count| count / 1000)
}

#[test]
fn serve_writes_before_reads_without_starving_them() {
    for (offered, min_served) in [
        ([40, 40], [40, 40]),
        ([150, 150], [60, 25]),
        ([300, 10], [85, 10]),
        ([50, 300], [48, 40]),
        ([5, 300], [4, 85]),
    ] {
        let served = divide_capacity(offered);
        let is_expected = served[0] >= min_served[0] && served[1] >= min_served[1];
        assert!(is_expected, "offered={offered:?}, served={served:?}");
    }
}

#[test]
fn keep_dominant_share_while_latency_of_others_varies_for_other_reasons() {
    let mut model = Model::new(50, 10);
    model.noise = Duration::from_millis(100);
    let summary = model.run_load(WorkClass::Write, 1, 4);
    assert!(summary.busy_percent >= 90, "{summary:?}");
}

/// Open-loop flows on a leader with capacity to spare, whose latency varies as on a shared machine.
struct NoisyLeader {
    controller: GrantController,
    now: Monotonic,
    random: ChaCha8Rng,
    /// The latency of the writes that begin now, and when it changes.
    latency: (Duration, Monotonic),
    /// Multiplies the latency of the leader and of its links.
    slowdown: u32,
    /// When each write ends at the leader, and when its gateway learns of that.
    in_flight: Vec<(Monotonic, Work)>,
    answers: Vec<(Monotonic, usize)>,
    /// Of the dominant tenant, at each gateway.
    used_costs: [u64; Self::GATEWAY_COUNT],
    /// The waiting writes of that tenant, reads and pages of scans.
    backlogs: [u64; 3],
    /// What the rates of reads and scans still allow.
    allowances: [u64; 2],
}

impl NoisyLeader {
    const GATEWAY_COUNT: usize = 16;
    const COST: u64 = 4;

    fn new() -> Self {
        Self {
            controller: GrantController::new(Grant::default().total),
            now: Monotonic::ZERO,
            random: ChaCha8Rng::seed_from_u64(1),
            latency: Default::default(),
            slowdown: 1,
            in_flight: Vec::new(),
            answers: Vec::new(),
            used_costs: Default::default(),
            backlogs: [0; 3],
            allowances: [0; 2],
        }
    }

    fn start_work(&mut self, gateway: usize, (class, key): (WorkClass, u64), cost: u64) {
        let charge = Charge { flow: Flow { class, key }, cost };
        let work = self.controller.begin_work(self.now, NodeId(gateway as u32), charge);
        let latency = self.latency.0.mul_f64(self.random.random_range(0.1..1.9));
        self.in_flight.extend(work.map(|work| (self.now + latency, work)));
    }

    /// Offers `rate` writes of the dominant tenant and one read in each millisecond, and a page of a scan in
    /// four. Returns the longest wait of each for credits, in milliseconds.
    fn run_load(&mut self, duration_ms: u64, rate: u64) -> [u64; 3] {
        let mut max_waits = [0; 3];
        for step in 0..duration_ms {
            self.now += STEP;
            if self.now >= self.latency.1 {
                // Half of the episodes add under 10 ms, and one in fifty over 250 ms.
                let noise = 15.0 / self.random.random_range(0.01..1.0f64).powf(0.75) - 15.0;
                let latency = 30.0 * f64::from(self.slowdown) + noise;
                let duration = STEP * self.random.random_range(20..300);
                self.latency = (STEP.mul_f64(latency), self.now + duration);
            }
            for (_, work) in self.in_flight.extract_if(.., |(at, _)| *at <= self.now) {
                self.controller.finish_work(self.now, work, true);
            }
            for (_, gateway) in self.answers.extract_if(.., |(at, _)| *at <= self.now) {
                self.used_costs[gateway] -= Self::COST;
            }
            self.controller.update_grant(self.now, STEP);
            let grant = self.controller.grant();
            if step % 4 == 0 {
                self.start_work(0, (WorkClass::Write, 2 + step), Self::COST);
            }
            let arrivals = [rate, 1, u64::from(step % 4 == 0)];
            (0..3).for_each(|index| self.backlogs[index] += arrivals[index]);
            for gateway in (0..4 * Self::GATEWAY_COUNT).map(|it| (it + 5 * step as usize) % 16) {
                let limit = grant.dominant.min(grant.total / 2);
                if self.backlogs[0] > 0 && self.used_costs[gateway] < limit {
                    self.start_work(gateway, (WorkClass::Write, 1), Self::COST);
                    self.answers
                        .push((self.now + self.latency.0 + 30 * STEP * self.slowdown, gateway));
                    self.used_costs[gateway] += Self::COST;
                    self.backlogs[0] -= 1;
                }
            }
            let lanes = [
                (WorkClass::Read, grant.read_rate, 4),
                (WorkClass::Scan, grant.get_rate(WorkClass::Scan), 64),
            ];
            for (index, (class, rate, cost)) in lanes.into_iter().enumerate() {
                let period = RATE_PERIOD.as_millis() as u64;
                self.allowances[index] =
                    (self.allowances[index] + rate).min(period * rate.max(cost));
                while self.backlogs[index + 1] > 0 && self.allowances[index] >= period * cost {
                    self.start_work(0, (class, 1), cost);
                    self.allowances[index] -= period * cost;
                    self.backlogs[index + 1] -= 1;
                }
            }
            let waits = [self.backlogs[0] / rate, self.backlogs[1], 4 * self.backlogs[2]];
            max_waits = std::array::from_fn(|index| max_waits[index].max(waits[index]));
        }
        max_waits
    }
}

#[test]
fn delay_no_steady_work_for_latency_that_it_does_not_cause() {
    let mut leader = NoisyLeader::new();
    leader.run_load(15_000, 2);
    assert_eq!(leader.run_load(30_000, 2), [0; 3]);
}

#[test]
fn carry_burst_of_dominant_tenant_while_whole_cluster_is_slow() {
    let mut leader = NoisyLeader::new();
    leader.run_load(15_000, 2);
    leader.slowdown = 8;
    let [write_wait_ms, ..] = leader.run_load(15_000, 6);
    assert!(write_wait_ms < 300, "write_wait_ms={write_wait_ms}");
}

/// Starts scans of `cost` in each interval of 10 s, as far as the grant allows. Returns their last rate.
fn run_scans(model: &mut Model, cost: u64, mut run_interval: impl FnMut(&mut Model)) -> u64 {
    for _ in 0..200 {
        let rate = cost.min(model.controller.grant().get_rate(WorkClass::Scan));
        let charge = Charge { flow: Flow { class: WorkClass::Scan, key: 1 }, cost: 1 };
        (0..rate).for_each(|_| _ = model.controller.begin_work(model.now, NodeId(1), charge));
        run_interval(model);
        model.now += UPDATE_INTERVAL;
        model.controller.update_grant(model.now, Duration::ZERO);
    }
    cost.min(model.controller.grant().get_rate(WorkClass::Scan))
}

#[test]
fn limit_no_scan_for_backlog_of_log() {
    let mut model = Model::new(2, 100);
    model.controller.has_backlog = true;
    assert_eq!(run_scans(&mut model, 2000, |_| {}), 2000);
}

#[test]
fn hold_scans_to_share_of_reads_while_writes_wait() {
    let mut model = Model::new(2, 100);
    assert_eq!(run_scans(&mut model, 2000, |_| {}), 2000);
    model.controller.is_log_nearly_full = true;
    let commit_writes = |model: &mut Model| {
        let charge = Charge { flow: Flow { class: WorkClass::Write, key: 1 }, cost: 4 };
        for _ in 0..25 {
            let work = model.controller.begin_work(model.now, NodeId(1), charge).unwrap();
            model.controller.finish_work(model.now + STEP, work, true);
        }
    };
    let rate = run_scans(&mut model, 2000, commit_writes);
    assert!((25..=60).contains(&rate), "rate={rate}");
}

#[test]
fn restore_read_rate_beside_requests_that_give_no_latency() {
    let mut model = Model::new(2, 100);
    model.controller.grant.read_rate = 1;
    model.start_work(WorkClass::Maintenance, 1, 1);
    run_scans(&mut model, 0, |_| {});
    assert_eq!(model.controller.grant().read_rate, Grant::default().read_rate);
}
