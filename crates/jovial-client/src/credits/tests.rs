//! Open-loop callers against a model of a node, in virtual time.

use std::ops::Range;

use futures::FutureExt;
use futures::future::join_all;
use tokio::time::{sleep, sleep_until};

use super::*;

const LATENCY: Duration = Duration::from_millis(10);
const TIMEOUT: Duration = Duration::from_secs(30);
const MAX_WAIT: Duration = Duration::from_millis(22_500);
const MILLISECOND: Duration = Duration::from_millis(1);

fn build_flow(tenant: u64, partitions: &[u32]) -> Flow {
    Flow::new(WorkClass::Write, tenant, &Vec::from_iter(partitions.iter().copied().map(GroupId)))
}

/// Starts one request each millisecond, in order, and refuses nothing.
struct Node {
    busy_until: Mutex<Instant>,
    service_time: Duration,
    max_queue_delay: Mutex<Duration>,
}

#[derive(Debug, Default)]
struct Summary {
    success_count: usize,
    max_latency: Duration,
    refusal_count: usize,
    max_refusal_latency: Duration,
    max_retry_after: Duration,
}

/// Returns a credit as the transport does for a new call.
async fn acquire_credit(credits: &Credits, flow: Flow) -> Result<Credit, Error> {
    if let Some(credit) = credits.try_acquire(flow) {
        return Ok(credit);
    }
    credits
        .check_capacity(flow, if flow.class == WorkClass::BulkWrite { 64 << 10 } else { 200 })?;
    let now = Instant::now();
    credits.acquire(flow, now..now + TIMEOUT, now + MAX_WAIT).await
}

impl Node {
    fn new(stall_duration: Duration, service_time: Duration) -> Arc<Self> {
        let busy_until = Mutex::new(Instant::now() + stall_duration);
        Arc::new(Self { busy_until, service_time, max_queue_delay: Mutex::default() })
    }

    async fn serve_call(&self, credits: &Credits, flow: Flow) -> Result<(), Error> {
        let (credit, now) = (acquire_credit(credits, flow).await?, Instant::now());
        let start_at = {
            let (mut busy_until, mut max_delay) =
                (self.busy_until.lock(), self.max_queue_delay.lock());
            *busy_until = now.max(*busy_until) + MILLISECOND;
            *max_delay = (*max_delay).max(*busy_until - now);
            *busy_until
        };
        sleep_until(start_at + self.service_time).await;
        credit.record_answer(self.service_time);
        Ok(())
    }

    /// Starts `calls_per_ms` calls each millisecond for 20 s, in each of `flows` in turn.
    async fn offer_load(
        self: &Arc<Self>,
        credits: &Arc<Credits>,
        flows: &[Flow],
        calls_per_ms: f64,
    ) -> Summary {
        let mut calls = tokio::task::JoinSet::new();
        for elapsed_ms in 0..20_000 {
            while (calls.len() as f64) < f64::from(elapsed_ms) * calls_per_ms {
                let (node, credits, start) = (self.clone(), credits.clone(), Instant::now());
                let flow = flows[calls.len() % flows.len()];
                calls
                    .spawn(async move { (node.serve_call(&credits, flow).await, start.elapsed()) });
            }
            sleep(MILLISECOND).await;
        }
        let mut summary = Summary::default();
        for (result, latency) in calls.join_all().await {
            let Err(error) = result else {
                summary.success_count += 1;
                summary.max_latency = summary.max_latency.max(latency);
                continue;
            };
            summary.refusal_count += 1;
            summary.max_refusal_latency = summary.max_refusal_latency.max(latency);
            summary.max_retry_after = summary.max_retry_after.max(error.retry_after.unwrap());
        }
        summary
    }
}

fn create_credits() -> Arc<Credits> {
    Arc::new(Credits::new(Handle::current()))
}

#[track_caller]
fn assert_millis(duration: Duration, expected: Range<u128>) {
    assert!(
        expected.contains(&duration.as_millis()),
        "duration={duration:?}, expected={expected:?}"
    );
}

async fn assert_idle(credits: &Credits) {
    sleep(3 * COLLECTION_INTERVAL).await;
    for lane in &credits.lanes {
        let State { in_flight, queue, unclaimed, has_collector, .. } = &*lane.lock();
        assert!(in_flight.shares.is_empty() && queue.is_empty());
        assert!(in_flight.count == 0 && unclaimed.is_empty() && !has_collector);
    }
}

#[tokio::test(start_paused = true)]
async fn bound_queue_that_node_never_refuses() {
    for class in [WorkClass::Write, WorkClass::Read, WorkClass::Scan] {
        let (node, credits) = (Node::new(Duration::ZERO, LATENCY), create_credits());
        let summary =
            node.offer_load(&credits, &[Flow { class, ..build_flow(1, &[2]) }], 4.0).await;
        // The node serves 20,000 in 20 s, and then what waits for it.
        assert!((24_000..24_400).contains(&summary.success_count), "{summary:?}");
        assert_millis(summary.max_latency, 4000..4400);
        assert_millis(*node.max_queue_delay.lock(), 90..140);
        assert_eq!(summary.max_refusal_latency, Duration::ZERO);
        assert_eq!(summary.max_retry_after, MAX_RETRY_AFTER);
        assert_idle(&credits).await;
    }
}

#[tokio::test(start_paused = true)]
async fn bound_queue_of_many_clients_with_many_flows() {
    let node = Node::new(Duration::ZERO, LATENCY);
    let flows = Vec::from_iter((0..50).map(|index| build_flow(index, &[index as u32 % 12])));
    let offer_load = async |_| node.offer_load(&create_credits(), &flows, 0.4).await.success_count;
    let reset_delay = async {
        sleep(Duration::from_secs(10)).await;
        *node.max_queue_delay.lock() = Duration::ZERO;
    };
    let (counts, ()) = tokio::join!(join_all((0..10).map(offer_load)), reset_delay);
    assert!(counts.iter().all(|count| (3600..4900).contains(count)), "{counts:?}");
    assert_millis(*node.max_queue_delay.lock(), 90..200);
}

#[tokio::test(start_paused = true)]
async fn keep_queue_of_bulk_writes_short() {
    let (node, flow) = (Node::new(Duration::ZERO, LATENCY), build_flow(1, &[2]));
    let flows = [Flow { class: WorkClass::BulkWrite, ..flow }];
    let summary = node.offer_load(&create_credits(), &flows, 1.3).await;
    assert_millis(summary.max_latency, 1000..1600);
}

#[tokio::test(start_paused = true)]
async fn queue_mild_excess_without_failure() {
    let node = Node::new(Duration::ZERO, LATENCY);
    let summary = node.offer_load(&create_credits(), &[build_flow(1, &[2])], 1.04).await;
    assert_eq!(summary.refusal_count, 0);
}

#[tokio::test(start_paused = true)]
async fn refuse_nothing_in_burst_that_can_finish_in_time() {
    let node = Node::new(Duration::ZERO, LATENCY);
    let flows = Vec::from_iter((0..4).map(|tenant| build_flow(tenant, &[2])));
    let summary = node.offer_load(&create_credits(), &flows, 1.3).await;
    assert_eq!(summary.refusal_count, 0);
    assert_millis(summary.max_latency, 5900..6300);
}

#[tokio::test(start_paused = true)]
async fn serve_new_calls_beside_backlog_that_cannot_drain_in_time() {
    let (stall_duration, start) = (Duration::from_secs(20), Instant::now());
    let (node, clients) = (Node::new(stall_duration, LATENCY), [(); 5].map(|()| create_credits()));
    let mut calls = tokio::task::JoinSet::new();
    // The load is 90% of the capacity, so the backlog would take three minutes to drain.
    for index in 0..50_000 {
        sleep_until(start + MILLISECOND * index * 10 / 9).await;
        let (node, credits) = (node.clone(), clients[index as usize % clients.len()].clone());
        calls.spawn(async move {
            let started_at = Instant::now();
            let result =
                node.serve_call(&credits, build_flow(u64::from(index) / 5 % 300, &[2])).await;
            (started_at - start, result.map(|()| started_at.elapsed()))
        });
    }
    for (start_time, latency) in calls.join_all().await {
        // The calls of the stall's last second are not deferred, and take 10 s to drain.
        let is_expected = match start_time.saturating_sub(stall_duration).as_secs() {
            0 => true,
            1..12 => latency.is_ok(),
            _ => latency.as_ref().is_ok_and(|it| *it < Duration::from_secs(1)),
        };
        assert!(is_expected, "start_time={start_time:?}, latency={latency:?}");
    }
}

#[tokio::test(start_paused = true)]
async fn refuse_nothing_while_backlog_of_stall_drains() {
    let node = Node::new(Duration::from_secs(3), LATENCY);
    let summary = node.offer_load(&create_credits(), &[build_flow(1, &[2])], 0.7).await;
    assert_eq!(summary.refusal_count, 0);
}

#[tokio::test(start_paused = true)]
async fn grow_window_with_bandwidth_times_delay() {
    let node = Node::new(Duration::ZERO, Duration::from_millis(300));
    let summary = node.offer_load(&create_credits(), &[build_flow(1, &[2])], 0.9).await;
    assert_eq!(summary.refusal_count, 0);
    assert_millis(summary.max_latency, 300..1100);
}

#[tokio::test(start_paused = true)]
async fn refuse_no_slow_call_that_waits_in_no_queue() {
    let (node, credits) = (Node::new(Duration::ZERO, TIMEOUT / 15), create_credits());
    let repeat_call = async |index: u32| {
        sleep(LATENCY * index).await;
        for _ in 0..10 {
            node.serve_call(&credits, build_flow(1, &[2])).await.unwrap();
        }
    };
    join_all((0..256).map(repeat_call)).await;
}

#[tokio::test(start_paused = true)]
async fn send_calls_of_other_tenant_class_or_partition_at_once() {
    let (node, credits) = (Node::new(Duration::ZERO, LATENCY), create_credits());
    let (flow, other_class) = (build_flow(1, &[2]), Flow::new(WorkClass::Read, 1, &[GroupId(2)]));
    let probe = async {
        for _ in 0..100 {
            sleep(10 * LATENCY).await;
            for other in [build_flow(2, &[2]), build_flow(1, &[3]), other_class] {
                assert!(credits.try_acquire(other).is_some(), "{other:?}");
            }
        }
    };
    let flows = [flow];
    let (summary, ()) = tokio::join!(node.offer_load(&credits, &flows, 4.0), probe);
    assert!(summary.refusal_count > 50_000);
}

#[tokio::test(start_paused = true)]
async fn keep_goodput_of_other_partitions_beside_saturated_one() {
    // The other partitions need 45 calls in flight.
    let (credits, service_time) = (create_credits(), 5 * LATENCY);
    let [saturated_node, node] = [(); 2].map(|()| Node::new(Duration::ZERO, service_time));
    let offer_background_load = async {
        // Other clients keep the queue of the saturated partition at 1 s, whatever this one sends.
        for _ in 0..2000 {
            let busy_until = *saturated_node.busy_until.lock();
            *saturated_node.busy_until.lock() =
                busy_until.max(Instant::now() + Duration::from_secs(1));
            sleep(LATENCY).await;
        }
    };
    let hot_flows = [build_flow(0, &[2])];
    let flows = Vec::from_iter((1..50).map(|index| build_flow(index, &[3 + index as u32 % 11])));
    let (hot, others, ()) = tokio::join!(
        saturated_node.offer_load(&credits, &hot_flows, 4.0),
        node.offer_load(&credits, &flows, 0.9),
        offer_background_load
    );
    assert!(hot.refusal_count > 50_000, "{hot:?}");
    assert_eq!(others.refusal_count, 0, "{others:?}");
    assert_millis(others.max_latency, 50..100);
    assert_idle(&credits).await;
}

#[tokio::test(start_paused = true)]
async fn keep_window_of_small_writes_while_other_lanes_wait_in_nodes() {
    for class in [WorkClass::Read, WorkClass::Scan, WorkClass::BulkWrite] {
        let (node, credits) = (Node::new(Duration::ZERO, LATENCY), create_credits());
        let flows = Vec::from_iter((0..50).map(|index| Flow { class, ..build_flow(index, &[2]) }));
        node.offer_load(&credits, &flows, 1.5).await;
        assert_eq!(fill_share(&credits, build_flow(1, &[2])).len(), DEFAULT_SIZE.div_ceil(3));
    }
}

#[tokio::test(start_paused = true)]
async fn leave_half_of_window_beside_stalled_partition() {
    let credits = create_credits();
    let stalled = (0..1000).filter_map(|tenant| credits.try_acquire(build_flow(tenant, &[2, 3])));
    let stalled = Vec::from_iter(stalled);
    assert_eq!(stalled.len(), DEFAULT_SIZE / 2);
    sleep(STALL_DURATION).await;
    assert!(credits.try_acquire(build_flow(1, &[2])).is_some());
    assert!(credits.try_acquire(build_flow(1, &[2, 4])).is_some());
}

#[tokio::test(start_paused = true)]
async fn refuse_calls_before_first_timeout_if_nodes_have_almost_no_cpu() {
    let (node, credits) = (Node::new(3 * TIMEOUT, LATENCY), create_credits());
    let run_call = async |index: u32| {
        sleep(TIMEOUT * index / 300).await;
        let started_at = Instant::now();
        let is_sent = node.serve_call(&credits, build_flow(index.into(), &[2])).await.is_ok();
        assert!(is_sent || started_at.elapsed() == MAX_WAIT);
        is_sent
    };
    let results = join_all((0..600).map(run_call)).await;
    assert_eq!(results.into_iter().filter(|is_sent| *is_sent).count(), MAX_STALLED_COUNT);
    assert_idle(&credits).await;
}

/// Takes every credit that `flow` may have.
fn fill_share(credits: &Credits, flow: Flow) -> Vec<Credit> {
    std::iter::from_fn(|| credits.try_acquire(flow)).collect()
}

#[tokio::test(start_paused = true)]
async fn send_no_waiting_call_whose_task_runs_late() {
    let (credits, flow) = (create_credits(), build_flow(1, &[2]));
    let in_flight = fill_share(&credits, flow);
    let mut call = std::pin::pin!(acquire_credit(&credits, flow));
    assert!(call.as_mut().now_or_never().is_none());
    drop(in_flight);
    sleep(TIMEOUT - LATENCY).await;
    assert!(call.await.is_err());
    assert_idle(&credits).await;
}

#[tokio::test(start_paused = true)]
async fn send_no_overdue_call_that_would_probably_time_out() {
    for (service_time, is_sent) in [(LATENCY, true), (TIMEOUT / 5, false)] {
        let (credits, flow) = (create_credits(), build_flow(1, &[2]));
        let credit = credits.try_acquire(flow).unwrap();
        sleep(service_time).await;
        credit.record_answer(service_time);
        let in_flight = fill_share(&credits, flow);
        let release_credits = async {
            sleep(TIMEOUT * 2 / 3).await;
            drop(in_flight);
        };
        let (result, ()) = tokio::join!(acquire_credit(&credits, flow), release_credits);
        assert_eq!(result.map(drop).is_ok(), is_sent);
        assert_idle(&credits).await;
    }
}

#[tokio::test(start_paused = true)]
async fn defer_only_independent_calls_of_overdue_backlog() {
    let (mut queue, start) = (WaitQueue::default(), Instant::now());
    let (flow, mut receivers) = (build_flow(1, &[2]), Vec::new());
    for (id, flow) in (0..).zip([flow, build_flow(2, &[2]), flow, flow.in_order(), flow.in_order()])
    {
        let (wake, woken) = oneshot::channel();
        receivers.push(woken);
        queue.push(Waiter { id, flow, call: start..start + TIMEOUT, wake });
    }
    queue.review_waiters(start + TIMEOUT / 2);
    let ids = std::iter::from_fn(|| queue.pop(|_| true)).map(|waiter| waiter.id);
    assert_eq!(Vec::from_iter(ids), [3, 4, 2, 1, 0]);
}

#[tokio::test(start_paused = true)]
async fn take_back_credits_of_waiters_that_are_not_polled() {
    let (credits, flow) = (create_credits(), build_flow(1, &[2]));
    let in_flight = fill_share(&credits, flow);
    let mut waiters = Vec::from_iter((0..100).map(|_| Box::pin(acquire_credit(&credits, flow))));
    assert!(waiters.iter_mut().all(|waiter| waiter.now_or_never().is_none()));
    drop(in_flight);
    let started_at = Instant::now();
    acquire_credit(&credits, flow).await.unwrap();
    assert!(started_at.elapsed() <= 2 * COLLECTION_INTERVAL);
    assert!(join_all(waiters).await.into_iter().all(|result| result.is_ok()));
    assert_idle(&credits).await;
}

#[tokio::test(start_paused = true)]
async fn refuse_writes_only_while_queue_delay_lasts() {
    let (credits, delay) = (create_credits(), Duration::from_secs(2));
    let answer_late = async || {
        let credit = credits.try_acquire(build_flow(1, &[2])).unwrap();
        sleep(delay).await;
        credit.record_answer(Duration::ZERO);
    };
    let is_accepted = |timeout| credits.check_deadline(Instant::now() + timeout, || {}).is_ok();
    answer_late().await;
    assert!(is_accepted(delay / 2), "one pause is no lasting delay");
    answer_late().await;
    assert_eq!([delay / 2, TIMEOUT].map(is_accepted), [false, true]);
    sleep(2 * delay).await;
    assert!(is_accepted(delay / 2));

    answer_late().await;
    let mut probes = Vec::new();
    for _ in 0..2 {
        let send_probe = || probes.extend(credits.try_acquire(build_flow(0, &[])));
        assert!(credits.check_deadline(Instant::now() + delay / 2, send_probe).is_err());
    }
    assert_eq!(probes.len(), 1);
    sleep(LATENCY).await;
    probes.remove(0).record_answer(LATENCY);
    assert!(is_accepted(delay / 2), "a prompt answer ends the refusals");
}

#[tokio::test(start_paused = true)]
async fn share_one_retry_budget_among_calls() {
    let credits = create_credits();
    let count_retries = || (0..1000).filter(|_| credits.try_spend_retry()).count();
    assert_eq!(count_retries(), 100);
    (0..50).for_each(|_| credits.try_acquire(build_flow(1, &[2])).unwrap().record_answer(LATENCY));
    assert_eq!(count_retries(), 5);
}

/// The machine's other processes delay every answer by 400 ms, however few requests this client sends.
#[tokio::test(start_paused = true)]
#[should_panic(expected = "calls wait for a window that shortens no queue")]
async fn limit_no_call_for_delay_of_starved_machine() {
    let (credits, delay) = (create_credits(), 400 * MILLISECOND);
    let mut calls = tokio::task::JoinSet::new();
    for index in 0..1000 {
        let (credits, start) = (credits.clone(), Instant::now());
        calls.spawn(async move {
            let flow = build_flow(index % 100, &[index as u32 % 12]);
            if let Ok(credit) = acquire_credit(&credits, flow).await {
                sleep(LATENCY + delay).await;
                credit.record_answer(LATENCY);
            }
            start.elapsed()
        });
        sleep(10 * MILLISECOND).await;
    }
    let max_latency = calls.join_all().await.into_iter().max().unwrap();
    assert!(
        max_latency < 3 * delay,
        "calls wait for a window that shortens no queue: max_latency={max_latency:?}"
    );
}
