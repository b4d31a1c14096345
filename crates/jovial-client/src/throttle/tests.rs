//! Open-loop callers against a model of a node, in virtual time.

use std::sync::atomic::{AtomicUsize, Ordering::Relaxed};

use futures::FutureExt;
use jovial_types::{CollectionId, CollectionKind};
use tokio::sync::Semaphore;
use tokio::time::{sleep, sleep_until};

use super::*;

const LATENCY: Duration = Duration::from_millis(10);
const TIMEOUT: Duration = Duration::from_secs(30);
/// With `LATENCY`, the node takes 2 calls per millisecond.
const NODE_LIMIT: usize = 20;

struct Node {
    throttle: Throttle,
    permits: Semaphore,
    stalled_until: Instant,
    refusal_count: AtomicUsize,
}

fn build_key(name: &str) -> FlowKey {
    let table = Collection::new(CollectionId(1), name.into(), CollectionKind::Table, GroupId(2));
    FlowKey::new(GroupId(2), CallClass::Commit, &table)
}

impl Node {
    fn new(limit: usize, stall_duration: Duration) -> Arc<Self> {
        Arc::new(Self {
            throttle: Throttle::new(Handle::current()),
            permits: Semaphore::new(limit),
            stalled_until: Instant::now() + stall_duration,
            refusal_count: AtomicUsize::new(0),
        })
    }

    /// Returns the latency of the call, as an error if it failed.
    async fn call(self: Arc<Self>, policy: OverloadPolicy) -> Result<Duration, Duration> {
        let send = || async {
            let Ok(_permit) = self.permits.try_acquire() else {
                self.refusal_count.fetch_add(1, Relaxed);
                return Err(Error::overloaded("busy", 2 * LATENCY).into());
            };
            sleep_until(Instant::now().max(self.stalled_until) + LATENCY).await;
            Ok(())
        };
        let start = Instant::now();
        match self.throttle.run_call(build_key("a/t"), policy, start + TIMEOUT, send).await {
            Ok(()) => Ok(start.elapsed()),
            Err(failure) => {
                assert_eq!(Error::from(failure).kind, ErrorKind::Overloaded);
                Err(start.elapsed())
            }
        }
    }

    /// Starts `calls_per_ms` calls each millisecond for 3 s. Returns the latencies of the failures.
    async fn offer_load(self: &Arc<Self>, calls_per_ms: usize) -> Vec<Duration> {
        let mut calls = tokio::task::JoinSet::new();
        for _ in 0..3000 {
            for _ in 0..calls_per_ms {
                calls.spawn(self.clone().call(OverloadPolicy::Fail));
            }
            sleep(Duration::from_millis(1)).await;
        }
        calls.join_all().await.into_iter().filter_map(Result::err).collect()
    }

    fn count_flows(&self) -> usize {
        self.throttle.destinations.lock().values().map(|destination| destination.flows.len()).sum()
    }
}

#[tokio::test(start_paused = true)]
async fn fail_excess_at_once_and_keep_goodput() {
    let node = Node::new(NODE_LIMIT, Duration::ZERO);
    let failures = node.offer_load(10).await;
    let success_count = 30_000 - failures.len();
    assert!((5400..6600).contains(&success_count), "success_count={success_count}");
    assert_eq!(failures.iter().max(), Some(&Duration::ZERO));
    assert!(node.refusal_count.load(Relaxed) < success_count / 6);
    assert_eq!(node.count_flows(), 0);
}

#[tokio::test(start_paused = true)]
async fn queue_mild_excess_without_failure() {
    let node = Node::new(NODE_LIMIT * 9 / 10, Duration::ZERO);
    assert_eq!(node.offer_load(2).await.len(), 0);
    assert!(node.refusal_count.load(Relaxed) > 0);
}

#[tokio::test(start_paused = true)]
async fn lengthen_retry_after_while_overload_lasts() {
    let node = Node::new(NODE_LIMIT, Duration::ZERO);
    let get_retry_after = async {
        sleep(Duration::from_millis(2500)).await;
        loop {
            match node.throttle.check_capacity(build_key("a/t"), TIMEOUT) {
                Err(error) => return error.retry_after,
                Ok(()) => drop(tokio::spawn(node.clone().call(OverloadPolicy::Fail))),
            }
            tokio::task::yield_now().await;
        }
    };
    let (_, retry_after) = tokio::join!(node.offer_load(10), get_retry_after);
    assert!(retry_after > Some(Duration::from_secs(1)), "retry_after={retry_after:?}");
}

#[tokio::test(start_paused = true)]
async fn fail_no_call_in_backlog_of_stall() {
    let node = Node::new(NODE_LIMIT, Duration::from_secs(1));
    assert_eq!(node.offer_load(1).await.len(), 0);
    assert!(node.refusal_count.load(Relaxed) > 0);
}

#[tokio::test(start_paused = true)]
async fn end_call_that_is_always_refused_by_its_policy() {
    let node = Node::new(0, Duration::ZERO);
    assert_eq!(node.clone().call(OverloadPolicy::Fail).await, Err(14 * LATENCY));
    assert_eq!(node.clone().call(OverloadPolicy::Wait).await, Err(TIMEOUT / 2));
    let (key, start) = (FlowKey { class: CallClass::Scan, ..build_key("a/t") }, Instant::now());
    let send = || async { Err::<(), _>(Error::overloaded("busy", LATENCY).into()) };
    node.throttle.run_call(key, OverloadPolicy::Wait, start + TIMEOUT, send).await.unwrap_err();
    assert_eq!(start.elapsed(), TIMEOUT);
    assert_eq!(node.count_flows(), 0);
}

#[tokio::test(start_paused = true)]
async fn send_calls_of_other_tenant_at_once() {
    let node = Node::new(0, Duration::ZERO);
    let waiting = tokio::spawn(node.clone().call(OverloadPolicy::Wait));
    sleep(LATENCY).await;
    let (key, now) = (build_key("b/t"), Instant::now());
    let send = || async { Ok(Instant::now()) };
    let sent_at = node.throttle.run_call(key, OverloadPolicy::Fail, now + TIMEOUT, send).await;
    assert_eq!(sent_at.unwrap(), now);
    waiting.abort();
    assert!(waiting.await.is_err());
    assert_eq!(node.count_flows(), 0);
}

#[tokio::test(start_paused = true)]
async fn return_long_refusal_without_retry() {
    let (throttle, start) = (Throttle::new(Handle::current()), Instant::now());
    let send = || async { Err::<(), _>(Error::overloaded("quota", TIMEOUT).into()) };
    let result =
        throttle.run_call(build_key("a/t"), OverloadPolicy::Fail, start + TIMEOUT, send).await;
    assert_eq!(Error::from(result.unwrap_err()).retry_after, Some(TIMEOUT));
    assert_eq!(start.elapsed(), Duration::ZERO);
}

/// Offers `calls_per_ms` for 20 s to a node that refuses nothing, serves one call per millisecond
/// in order, and starts after `stall_duration`. Returns the longest latency and the refusal count.
async fn offer_load_to_queue(
    class: CallClass,
    calls_per_ms: f64,
    stall_duration: Duration,
) -> (Duration, usize) {
    let (throttle, start) = (Arc::new(Throttle::new(Handle::current())), Instant::now());
    let busy_until = Arc::new(Mutex::new(start + stall_duration));
    let mut calls = tokio::task::JoinSet::new();
    for elapsed_ms in 0..20_000 {
        while (calls.len() as f64) < f64::from(elapsed_ms) * calls_per_ms {
            let (throttle, busy_until, now) =
                (throttle.clone(), busy_until.clone(), Instant::now());
            calls.spawn(async move {
                let send = || {
                    let mut busy_until = busy_until.lock();
                    *busy_until = Instant::now().max(*busy_until) + Duration::from_millis(1);
                    sleep_until(*busy_until).map(Ok)
                };
                let call = throttle.run_call(
                    FlowKey { class, ..build_key("a/t") },
                    OverloadPolicy::Fail,
                    now + TIMEOUT,
                    send,
                );
                call.await.ok().map(|()| now.elapsed())
            });
        }
        sleep(Duration::from_millis(1)).await;
    }
    let latencies = calls.join_all().await;
    (*latencies.iter().flatten().max().unwrap(), latencies.iter().filter(|it| it.is_none()).count())
}

#[tokio::test(start_paused = true)]
async fn bound_queue_that_node_never_refuses() {
    let (max_latency, refusal_count) =
        offer_load_to_queue(CallClass::Commit, 4.0, Duration::ZERO).await;
    assert!(max_latency < TIMEOUT / 2, "max_latency={max_latency:?}");
    assert!((50_000..62_000).contains(&refusal_count), "refusal_count={refusal_count}");
}

#[tokio::test(start_paused = true)]
async fn refuse_nothing_while_backlog_of_stall_drains() {
    assert_eq!(offer_load_to_queue(CallClass::Commit, 0.7, Duration::from_secs(3)).await.1, 0);
}

#[tokio::test(start_paused = true)]
async fn send_no_waiting_call_in_second_half_of_timeout() {
    let (node, start) = (Node::new(1, 2 * TIMEOUT), Instant::now());
    let calls = (0..1000).map(|_| node.clone().call(OverloadPolicy::Fail));
    let failures = futures::future::join_all(calls).await.into_iter().filter_map(Result::err);
    assert_eq!(failures.max(), Some(TIMEOUT / 2), "elapsed={:?}", start.elapsed());
}

#[tokio::test(start_paused = true)]
async fn bound_queue_of_reads_that_node_never_refuses() {
    for class in [CallClass::RangeRead, CallClass::Scan, CallClass::UpdateRead] {
        let (max_latency, refusal_count) = offer_load_to_queue(class, 4.0, Duration::ZERO).await;
        assert!(max_latency < TIMEOUT / 2, "{class:?}: max_latency={max_latency:?}");
        assert!(refusal_count < 62_000, "{class:?}: refusal_count={refusal_count}");
    }
}

/// Runs a read whose timestamp is readable from `ready_at`, and whose page then takes `latency`.
async fn run_read(throttle: &Throttle, name: &str, ready_at: Instant, latency: Duration) -> bool {
    let key = FlowKey { class: CallClass::RangeRead, ..build_key(name) };
    let wait = &TimestampWait { max_wait: Duration::from_millis(500), not_ready: Notify::new() };
    let send = || async move {
        while tokio::time::timeout(wait.max_wait, sleep_until(ready_at)).await.is_err() {
            wait.not_ready.notify_one();
        }
        sleep(latency).map(Ok).await
    };
    let deadline = Instant::now() + TIMEOUT;
    throttle.run_call_with_wait(key, OverloadPolicy::Fail, deadline, wait, send).await.is_ok()
}

#[tokio::test(start_paused = true)]
async fn refuse_no_read_of_source_that_falls_behind() {
    let (throttle, start) = (&Throttle::new(Handle::current()), Instant::now());
    let read = |index: u32| async move {
        sleep(LATENCY * index).await;
        assert!(run_read(throttle, "a/t", start + 3 * LATENCY * index, LATENCY).await);
    };
    futures::future::join_all((0..1000).map(read)).await;
}

#[tokio::test(start_paused = true)]
async fn admit_reads_of_tenant_that_waits_for_source_during_congestion() {
    let (throttle, start) = (&Throttle::new(Handle::current()), Instant::now());
    let run_queued_read = |index: u32| async move {
        sleep(LATENCY * index).await;
        run_read(throttle, "a/t", start, 3 * LATENCY * index).await
    };
    let run_waiting_read = |_| run_read(throttle, "b/source", start + TIMEOUT, LATENCY);
    let run_probe = |_| async {
        sleep(TIMEOUT / 4).await;
        run_read(throttle, "b/t", start, LATENCY).await
    };
    let (queued, _, probes) = tokio::join!(
        futures::future::join_all((0..1000).map(run_queued_read)),
        tokio::time::timeout(
            TIMEOUT / 2,
            futures::future::join_all((0..1000).map(run_waiting_read))
        ),
        futures::future::join_all((0..4).map(run_probe)),
    );
    assert!(!queued[700..800].contains(&true), "the partition was not congested");
    assert_eq!(probes, [true; 4]);
    let is_idle = |it: &Destination| it.not_ready_count == 0 && it.flows.is_empty();
    assert!(throttle.destinations.lock().values().all(is_idle));
}

#[tokio::test(start_paused = true)]
async fn refuse_no_slow_call_that_is_far_from_its_timeout() {
    let throttle = &Throttle::new(Handle::current());
    let repeat_call = |index: u32| async move {
        sleep(LATENCY * index).await;
        for _ in 0..10 {
            let (key, deadline) = (build_key("a/t"), Instant::now() + TIMEOUT);
            let send = || sleep(TIMEOUT / 15).map(Ok);
            throttle.run_call(key, OverloadPolicy::Fail, deadline, send).await.unwrap();
        }
    };
    futures::future::join_all((0..64).map(repeat_call)).await;
}

#[tokio::test(start_paused = true)]
async fn send_no_waiting_call_whose_task_runs_late() {
    let node = Node::new(0, Duration::ZERO);
    let mut call = std::pin::pin!(node.clone().call(OverloadPolicy::Fail));
    assert!(call.as_mut().now_or_never().is_none());
    node.permits.add_permits(1);
    sleep(TIMEOUT - LATENCY).await;
    assert_eq!(call.await, Err(TIMEOUT - LATENCY));
}

/// Makes each of the next `turn_count` turns of the runtime take `delay`.
async fn delay_turns(throttle: &Throttle, turn_count: usize, delay: Duration) {
    throttle.check_deadline(Instant::now() + TIMEOUT).unwrap();
    for _ in 0..turn_count {
        tokio::time::advance(delay).await;
    }
}

#[tokio::test(start_paused = true)]
async fn refuse_calls_only_while_runtime_stays_slow() {
    let throttle = &Throttle::new(Handle::current());
    let count_sent_calls = || {
        let (deadline, send) = (Instant::now() + TIMEOUT, std::future::pending::<Result<(), _>>);
        let start_call =
            |_| Box::pin(throttle.run_call(build_key("a/t"), OverloadPolicy::Fail, deadline, send));
        let mut calls = Vec::from_iter((0..100).map(start_call));
        calls.iter_mut().filter_map(|call| call.now_or_never().is_none().then_some(())).count()
    };
    delay_turns(throttle, 1, TIMEOUT).await;
    assert_eq!(count_sent_calls(), 100);
    sleep(TIMEOUT).await;
    delay_turns(throttle, 4, TIMEOUT / 100).await;
    assert_eq!(count_sent_calls(), 100);
    delay_turns(throttle, 4, TIMEOUT / 20).await;
    assert_eq!(count_sent_calls(), MIN_IN_FLIGHT_COUNT);
    assert!(throttle.check_deadline(Instant::now() + TIMEOUT / 10).is_err());
    sleep(LATENCY).await;
    assert_eq!(count_sent_calls(), 100);
}

#[tokio::test(start_paused = true)]
async fn refuse_calls_to_partition_whose_nodes_have_almost_no_cpu() {
    let (throttle, start) = (&Throttle::new(Handle::current()), Instant::now());
    let run_call = |index: u32| async move {
        sleep(10 * LATENCY * index).await;
        let (key, deadline) = (build_key("a/t"), Instant::now() + TIMEOUT);
        let time_out = |()| Err::<(), _>(Error::new(ErrorKind::Indeterminate, "timed out").into());
        let send = || sleep_until(deadline).map(time_out);
        let result = throttle.run_call(key, OverloadPolicy::Fail, deadline, send).await;
        // Earlier calls had timed out when this one began.
        Error::from(result.unwrap_err()).kind == ErrorKind::Indeterminate
            && deadline > start + 2 * TIMEOUT
    };
    let results = futures::future::join_all((0..600).map(run_call)).await;
    let sent_count = results.into_iter().filter(|is_sent| *is_sent).count();
    assert!(
        sent_count <= 2 * MIN_IN_FLIGHT_COUNT,
        "calls were sent to a partition that finishes none: sent_count={sent_count}"
    );
}

/// An open bug: see `journal/bugs/overload-ends-in-timeouts.md`.
#[tokio::test(start_paused = true)]
#[should_panic(expected = "commits before the first timeout ended as indeterminate")]
async fn refuse_calls_before_first_timeout_if_nodes_have_almost_no_cpu() {
    let (throttle, start) = (&Throttle::new(Handle::current()), Instant::now());
    let run_call = |index: u32| async move {
        sleep(TIMEOUT * index / 300).await;
        run_stalled_call(throttle, build_key("a/t"), TIMEOUT, start + 3 * TIMEOUT).await
    };
    let results = futures::future::join_all((0..300).map(run_call)).await;
    // These calls began after the partition had answered nothing for half of `TIMEOUT`.
    let sent_count =
        results[150..].iter().filter(|it| **it == Err(ErrorKind::Indeterminate)).count();
    assert!(
        sent_count <= 2 * MIN_IN_FLIGHT_COUNT,
        "commits before the first timeout ended as indeterminate: sent_count={sent_count}"
    );
}

/// Runs a call of `key` that gets no answer before `stalled_until`.
async fn run_stalled_call(
    throttle: &Throttle,
    key: FlowKey,
    timeout: Duration,
    stalled_until: Instant,
) -> Result<(), ErrorKind> {
    let deadline = Instant::now() + timeout;
    let send = || async {
        let answer = sleep_until(stalled_until.max(Instant::now()) + LATENCY);
        let result = tokio::time::timeout_at(deadline, answer).await;
        result.map_err(|_| Error::new(ErrorKind::Indeterminate, "timed out").into())
    };
    let result = throttle.run_call(key, OverloadPolicy::Fail, deadline, send).await;
    result.map_err(|failure| Error::from(failure).kind)
}

/// Calls `run_call` every `LATENCY` for `duration`. Returns when each refused call began.
async fn list_refusal_times(
    duration: Duration,
    run_call: impl AsyncFn() -> Result<(), ErrorKind>,
) -> Vec<Duration> {
    let offsets = (0..).map(|index| LATENCY * index).take_while(|offset| *offset < duration);
    let calls = offsets.map(async |offset| {
        sleep(offset).await;
        (run_call().await == Err(ErrorKind::Overloaded)).then_some(offset)
    });
    futures::future::join_all(calls).await.into_iter().flatten().collect()
}

#[tokio::test(start_paused = true)]
async fn refuse_calls_only_between_first_timeout_and_end_of_long_stall() {
    for (timeout_secs, stall_secs, is_refusal_expected) in
        [(1, 4, false), (10, 9, false), (10, 25, true)]
    {
        let [timeout, stall] = [timeout_secs, stall_secs].map(Duration::from_secs);
        let (throttle, stalled_until) = (Throttle::new(Handle::current()), Instant::now() + stall);
        let run_call =
            async || run_stalled_call(&throttle, build_key("a/t"), timeout, stalled_until).await;
        let times = list_refusal_times(stall + timeout, run_call).await;
        assert_eq!(!times.is_empty(), is_refusal_expected, "stall={stall:?}");
        assert!(times.iter().all(|time| (timeout..=stall + LATENCY).contains(time)), "{times:?}");
    }
}

#[tokio::test(start_paused = true)]
async fn refuse_only_commits_that_include_unresponsive_participant() {
    let (throttle, start) = (&Throttle::new(Handle::current()), Instant::now());
    let run_call = async |partitions: &[_], stalled_until| {
        let key = build_key("a/t").with_participants(partitions.iter().copied().map(GroupId));
        run_stalled_call(throttle, key, TIMEOUT, stalled_until).await
    };
    let stalled =
        list_refusal_times(2 * TIMEOUT, async || run_call(&[2, 3], start + 3 * TIMEOUT).await);
    let healthy = async {
        sleep(TIMEOUT * 3 / 2).await;
        tokio::join!(run_call(&[2], start), run_call(&[2, 4], start))
    };
    let (refusal_times, results) = tokio::join!(stalled, healthy);
    assert!(!refusal_times.is_empty());
    assert_eq!(results, (Ok(()), Ok(())));
}
