use super::*;
use crate::ConnectionId;
use crate::gateway::grants::RATE_PERIOD;

const NOW: Monotonic = Monotonic::from_secs(10);
const TIMEOUT: Duration = Duration::from_secs(4);
const GRANT: Grant = Grant { total: 90, dominant: 1000, bulk: 32, read_rate: 100 };

/// Each request is the key of its flow.
struct Fixture {
    queue: GatewayQueue<u64>,
    request_count: u64,
}

impl Fixture {
    fn new(grant: Grant) -> Self {
        let mut queue = GatewayQueue::default();
        (1..=2).for_each(|node| queue.set_grant(NOW, NodeId(node), grant));
        Self { queue, request_count: 0 }
    }

    /// Submits `count` requests with `cost` on each of `leaders`, and returns those that start.
    fn submit_requests(
        &mut self,
        (class, key): (WorkClass, u64),
        (leaders, cost): (&[u32], u64),
        count: usize,
    ) -> Vec<Caller> {
        let submit = |_| {
            self.request_count += 1;
            let caller = Caller::new(ConnectionId(1), self.request_count);
            let mut ticket = Ticket::new(Flow { class, key }, NOW + TIMEOUT);
            leaders.iter().for_each(|node| ticket.add_cost(NodeId(*node), cost));
            self.queue.submit_request(NOW, (caller, key), ticket).map(|_| caller)
        };
        (0..count).filter_map(submit).collect()
    }

    fn submit_writes(&mut self, tenant: u64, leaders: &[u32], count: usize) -> Vec<Caller> {
        self.submit_requests((WorkClass::Write, tenant), (leaders, 1), count)
    }

    /// Answers `count` requests in order, starting with `in_flight`. Returns the flows of those that start.
    fn serve_requests(&mut self, in_flight: Vec<Caller>, count: usize) -> Vec<u64> {
        let (mut in_flight, mut keys) = (VecDeque::from(in_flight), Vec::new());
        for _ in 0..count {
            let Some(caller) = in_flight.pop_front() else { break };
            let ticket = self.queue.release_request(caller).unwrap();
            self.queue.record_success(NOW, &ticket);
            while let Some((caller, key)) = self.queue.pop_request(NOW) {
                in_flight.push_back(caller);
                keys.push(key);
            }
        }
        keys
    }

    /// Answers each request as it starts, for `duration`. Returns their flows.
    fn serve_paced_requests(&mut self, duration: Duration) -> Vec<u64> {
        let (mut now, mut keys) = (NOW, Vec::new());
        while now <= NOW + duration {
            while let Some((caller, key)) = self.queue.pop_request(now) {
                self.queue.release_request(caller).unwrap();
                keys.push(key);
            }
            assert!(self.queue.get_deadline() > now);
            now = self.queue.get_deadline();
        }
        keys
    }

    fn assert_idle(&self) {
        assert!(self.queue.tickets.is_empty() && self.queue.count_waiters() == 0);
        for LeaderQueue { usage, .. } in self.queue.leaders.values() {
            assert!(usage.in_flight.iter().all(|cost| *cost == 0) && usage.by_flow.is_empty());
        }
    }
}

#[test]
fn leave_capacity_for_other_tenants_classes_and_leaders() {
    let mut fixture = Fixture::new(GRANT);
    assert_eq!(fixture.submit_writes(1, &[1], 1000).len(), 45);
    assert_eq!(fixture.submit_writes(2, &[1], 1000).len(), 23);
    let reserved = fixture.submit_requests((WorkClass::ReservedCommit, 1), (&[1], 1), 1);
    assert_eq!((reserved.len(), fixture.submit_writes(1, &[2], 1000).len()), (1, 45));
}

#[test]
fn keep_dominant_tenant_near_others() {
    let mut fixture = Fixture::new(Grant { total: 10_000, dominant: 100, ..GRANT });
    assert_eq!(fixture.submit_writes(2, &[1], 10).len(), 10);
    assert_eq!(fixture.submit_writes(1, &[1], 1000).len(), 110);
}

#[test]
fn start_backlog_only_as_fast_as_leader_answers() {
    let mut fixture = Fixture::new(Grant::default());
    let started = fixture.submit_writes(1, &[1], 10_000);
    assert_eq!(started.len(), 256);
    assert_eq!(fixture.serve_requests(started, 256).len(), 384);
}

#[test]
fn start_other_flows_beside_many_that_get_no_answer() {
    let mut fixture = Fixture::new(Grant::default());
    (1..=512).for_each(|tenant| assert_eq!(fixture.submit_writes(tenant, &[1], 1).len(), 1));
    assert_eq!(fixture.submit_writes(0, &[1], 1), []);
    fixture.queue.review_limits(NOW, 3);
    assert!(fixture.queue.pop_request(NOW).is_some());
}

#[test]
fn start_request_above_every_limit() {
    let mut fixture = Fixture::new(GRANT);
    for class in [WorkClass::BulkWrite, WorkClass::Write] {
        assert_eq!(
            fixture.submit_requests((class, 1), (&[1, 1, 2], 5000), 2).len(),
            1,
            "{class:?}"
        );
    }
}

#[test]
fn limit_bulk_writes_of_all_tenants_together_and_serve_each() {
    let mut fixture = Fixture::new(GRANT);
    let submit = |tenant| fixture.submit_requests((WorkClass::BulkWrite, tenant), (&[1], 256), 3);
    let started = Vec::from_iter((1..=3).flat_map(submit));
    assert_eq!(started.len(), 1);
    fixture.queue.release_request(started[0]).unwrap();
    assert_eq!(fixture.serve_paced_requests(TIMEOUT), [1, 2, 3, 1, 2, 3, 2, 3]);
    fixture.assert_idle();
}

#[test]
fn start_reads_and_bulk_work_at_their_rates() {
    for (class, cost, rate) in [
        (WorkClass::Read, 2, GRANT.read_rate),
        (WorkClass::Scan, 16, GRANT.read_rate),
        (WorkClass::BulkWrite, 256, GRANT.get_rate(WorkClass::BulkWrite)),
    ] {
        let mut fixture = Fixture::new(GRANT);
        let started = fixture.submit_requests((class, 1), (&[1], cost), 5000);
        assert_eq!(fixture.submit_writes(1, &[1], 1).len(), 1, "{class:?}");
        started.iter().for_each(|caller| drop(fixture.queue.release_request(*caller)));
        let started_cost = fixture.serve_paced_requests(40 * RATE_PERIOD).len() as u64 * cost;
        assert!((39 * rate..=42 * rate).contains(&started_cost), "{class:?}: {started_cost}");
    }
}

#[test]
fn start_waiting_reads_at_new_rate() {
    let mut fixture = Fixture::new(Grant { read_rate: 1, ..GRANT });
    assert_eq!(fixture.submit_requests((WorkClass::Read, 1), (&[1], 64), 10).len(), 1);
    assert_eq!(fixture.serve_paced_requests(RATE_PERIOD), []);
    fixture.queue.set_grant(NOW, NodeId(1), Grant::default());
    assert_eq!(fixture.serve_paced_requests(Duration::ZERO).len(), 9);
}

#[test]
fn finish_transactions_that_name_their_leaders_in_any_order() {
    let mut fixture = Fixture::new(Grant { total: 4, ..GRANT });
    let leaders: [&[u32]; 4] = [&[2], &[1, 2], &[2, 1], &[1]];
    let submit = |index: usize| fixture.submit_writes(index as u64 % 3, leaders[index % 4], 1);
    let started = Vec::from_iter((0..100).flat_map(submit));
    assert_eq!(started.len() + fixture.serve_requests(started, 1000).len(), 100);
    fixture.assert_idle();
}

#[test]
fn refuse_after_half_of_timeout_and_return_partial_credits() {
    let mut fixture = Fixture::new(GRANT);
    let started = fixture.submit_writes(1, &[2], 45);
    assert_eq!(fixture.submit_writes(1, &[1, 2], 1), []);
    assert_eq!(fixture.queue.take_expired(NOW + TIMEOUT / 3), []);
    let expired = fixture.queue.take_expired(NOW + TIMEOUT / 2);
    assert_eq!(expired, [(Caller::new(ConnectionId(1), 46), NodeId(2))]);
    assert_eq!(fixture.serve_requests(started, 100), []);
    fixture.assert_idle();
}

#[test]
fn take_back_credits_of_requests_past_their_deadline() {
    let mut fixture = Fixture::new(GRANT);
    assert_eq!(fixture.submit_writes(1, &[1], 46).len(), 45);
    assert_eq!(fixture.queue.take_expired(NOW + TIMEOUT).len(), 1);
    fixture.assert_idle();
}

#[test]
fn start_writes_and_narrow_reads_beside_wide_reads_that_wait_for_their_timestamp() {
    let mut fixture = Fixture::new(GRANT);
    let submit = |tenant| fixture.submit_requests((WorkClass::Read, tenant), (&[1], 2000), 1);
    assert_eq!((1..=24).flat_map(submit).count(), 2);
    assert_eq!(fixture.submit_writes(25, &[1], 45).len(), 45);
    assert_eq!(fixture.submit_requests((WorkClass::Read, 25), (&[1], 2), 1), []);
    assert_eq!(fixture.serve_paced_requests(RATE_PERIOD)[0], 25);
}

#[test]
fn end_grant_that_is_not_repeated() {
    let mut fixture = Fixture::new(GRANT);
    fixture.queue.take_expired(NOW + GRANT_TIMEOUT);
    assert_eq!(fixture.submit_writes(1, &[1], 200).len(), 200);
}

#[test]
fn limit_wide_listens_under_default_grant() {
    let mut fixture = Fixture::new(Grant::default());
    assert_eq!(fixture.submit_requests((WorkClass::Listen, 1), (&[1], 32), 100).len(), 5);
}

#[test]
fn start_every_wide_listen_once_in_each_round() {
    let mut fixture = Fixture::new(GRANT);
    let started = fixture.submit_requests((WorkClass::Listen, 1), (&[1], 125), 100);
    assert_eq!(fixture.submit_requests((WorkClass::Listen, 2), (&[1], 125), 1).len(), 1);
    assert_eq!(started.len(), 1);
    for request_id in 2..=100 {
        let now = fixture.queue.get_deadline();
        assert_eq!(now, NOW + LISTEN_DURATION * (request_id as u32 - 1));
        assert_eq!(fixture.queue.pop_request(now).unwrap().0.request_id, request_id);
        assert!(fixture.queue.pop_request(now).is_none());
        // The listen polls again at once.
        fixture.submit_requests((WorkClass::Listen, 1), (&[1], 125), 1);
    }
}
