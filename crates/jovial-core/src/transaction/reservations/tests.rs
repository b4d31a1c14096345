use jovial_proto::LeaseToken;
use jovial_proto::data::{Attempt, Precondition};
use jovial_types::{GroupId, Row, Rows, Timestamp};

use jovial_types::{CollectionId, KeyRange};

use super::*;

const TABLE: CollectionId = CollectionId(1);
const START: Monotonic = Monotonic::ZERO;

/// A waiting write is answered with its name.
type Queue = ReservationQueue<&'static str>;

fn request_turn(queue: &mut Queue, owner: u64, key: &'static str) {
    let (connection, ranges) =
        (ConnectionId(owner), RangeSet::from_iter([(TABLE, KeyRange::single(key))]));
    let reservation =
        Reservation { id: (LeaseId(owner), 1), owner: (None, connection), ranges, extension: None };
    queue.request_turn(reservation, Caller::new(connection, 1));
}

fn grant_turns(queue: &mut Queue, now: Monotonic) -> Vec<u64> {
    queue.grant_turns(now).iter().map(|caller| caller.connection.0).collect()
}

fn start_turns(keys: &[&'static str]) -> Queue {
    let mut queue = Queue::default();
    (1..).zip(keys).for_each(|(owner, key)| request_turn(&mut queue, owner, key));
    queue.grant_turns(START);
    queue
}

fn end_turn(queue: &mut Queue, owner: u64) {
    queue.finish_turn(START, &build_write(owner, &[]));
}

fn release_writes(queue: &mut Queue, now: Monotonic) -> Vec<&'static str> {
    queue.release_writes(now).into_iter().map(|(_, name)| name).collect()
}

/// The transaction uses the turn of `owner`, if that has one.
fn build_write(owner: u64, keys: &[&str]) -> Transaction {
    let rows: Rows =
        keys.iter().map(|key| Row { key: key.as_bytes(), value: b"", diff: 1 }).collect();
    let lease_token =
        LeaseToken { lease: LeaseId(owner), expiry: Timestamp::MAX, signature: [0; 16] };
    Transaction {
        attempt: Attempt { lease_token, sequence: 1, watermark: 1 },
        part: TransactionPart {
            writes: vec![(TABLE, rows)],
            reservation: Some(1),
            ..Default::default()
        },
        participants: Vec::new(),
        is_conditional: false,
        conflict: None,
        digest: 0,
    }
}

#[test]
fn skip_waiting_turn_of_closed_connection() {
    let mut queue = start_turns(&["a", "a", "a"]);
    assert_eq!(queue.cancel_turns((None, ConnectionId(2))).len(), 1);
    assert!(queue.cancel_turns((None, ConnectionId(1))).is_empty());
    assert_eq!(grant_turns(&mut queue, START), [3]);
}

#[test]
fn alternate_turns_and_writes_that_span_them() {
    let mut queue = start_turns(&["a", "b", "a", "c"]);
    queue.yield_write(START, build_write(9, &["a", "b"]), "write");
    for unrelated_or_first in [4, 1] {
        end_turn(&mut queue, unrelated_or_first);
        assert!(release_writes(&mut queue, START).is_empty());
        assert!(grant_turns(&mut queue, START).is_empty());
    }
    end_turn(&mut queue, 2);
    assert_eq!(release_writes(&mut queue, START), ["write"]);
    assert_eq!(grant_turns(&mut queue, START), [3]);
}

#[test]
fn let_owner_wait_for_an_older_one_without_deadlock() {
    let mut queue = start_turns(&["a", "b"]);
    let [older, younger] = [1, 2].map(|owner| build_write(owner, &["a", "b"]));
    assert!(queue.must_yield(&younger));
    queue.yield_write(START, younger, "younger");
    assert!(!queue.must_yield(&older) && !queue.is_out_of_turn(&older));
    end_turn(&mut queue, 1);
    assert_eq!(release_writes(&mut queue, START), ["younger"]);
}

#[test]
fn grant_turn_to_the_oldest_request() {
    let mut queue = start_turns(&["a"]);
    [4, 2, 3].into_iter().for_each(|owner| request_turn(&mut queue, owner, "a"));
    assert_eq!(queue.release_turn(START, (LeaseId(3), 1)).len(), 1);
    for (owner, successor) in [(1, 2), (2, 4)] {
        assert!(queue.release_turn(START, (LeaseId(owner), 1)).is_empty());
        assert_eq!(grant_turns(&mut queue, START), [successor]);
    }
}

#[test]
fn keep_turn_of_aborted_commit_until_an_older_request_waits() {
    let mut queue = Queue::default();
    [2, 3].into_iter().for_each(|owner| request_turn(&mut queue, owner, "a"));
    assert_eq!(grant_turns(&mut queue, START), [2]);
    queue.yield_write(START, build_write(9, &["a"]), "write");
    queue.extend_turn(START + TURN_TIMEOUT / 2, &build_write(2, &["a"]));
    let now = START + TURN_TIMEOUT;
    assert!(release_writes(&mut queue, now).is_empty() && grant_turns(&mut queue, now).is_empty());
    request_turn(&mut queue, 1, "a");
    queue.extend_turn(now, &build_write(2, &["a"]));
    assert_eq!(release_writes(&mut queue, now), ["write"]);
    assert_eq!(grant_turns(&mut queue, now), [1]);
}

#[test]
fn refuse_at_once_only_what_has_read_a_reserved_range() {
    let queue = start_turns(&["a"]);
    for (read_key, must_yield) in [("a", false), ("b", true)] {
        let mut write = build_write(9, &["a"]);
        let (range, read_timestamp) = (KeyRange::single(read_key), Timestamp::MIN);
        write.part.preconditions.push(Precondition { collection: TABLE, range, read_timestamp });
        assert_eq!((queue.must_yield(&write), queue.is_out_of_turn(&write)), (must_yield, true));
    }
}

#[test]
fn abort_participant_and_pause_for_its_retry() {
    let mut queue = start_turns(&["a", "a"]);
    let share =
        Transaction { participants: vec![GroupId(2), GroupId(3)], ..build_write(8, &["a"]) };
    let vote = queue.yield_write(START, share, "share");
    assert!(matches!(vote, Some((Command::ForceVote { .. }, "share"))), "{vote:?}");
    let duration = Duration::from_millis(10);
    queue.finish_turn(START + duration, &build_write(1, &["a"]));
    assert!(grant_turns(&mut queue, START + duration).is_empty());
    let resume_at = START + 2 * duration;
    assert_eq!(queue.get_deadline(), Some(resume_at));
    assert!(release_writes(&mut queue, resume_at).is_empty());
    assert_eq!(grant_turns(&mut queue, resume_at), [2]);
}

#[test]
fn bound_wait_for_stuck_owner() {
    let mut queue = start_turns(&["a", "a"]);
    queue.yield_write(START, build_write(9, &["a"]), "write");
    let expired_at = START + TURN_TIMEOUT;
    assert_eq!(release_writes(&mut queue, expired_at), ["write"]);
    assert!(grant_turns(&mut queue, expired_at).is_empty());
    assert!(release_writes(&mut queue, expired_at + COOLDOWN).is_empty());
    assert_eq!(grant_turns(&mut queue, expired_at + COOLDOWN), [2]);
}

#[test]
fn cancel_queued_requests_of_lease_whose_turn_ran_out() {
    let mut queue = start_turns(&["a"]);
    let (connection, ranges) =
        (ConnectionId(1), RangeSet::from_iter([(TABLE, KeyRange::single("a"))]));
    let reservation =
        Reservation { id: (LeaseId(1), 2), owner: (None, connection), ranges, extension: None };
    queue.request_turn(reservation, Caller::new(connection, 2));
    request_turn(&mut queue, 2, "a");
    release_writes(&mut queue, START + TURN_TIMEOUT);
    assert_eq!(grant_turns(&mut queue, START + TURN_TIMEOUT), [2]);
    assert_eq!(queue.take_cancelled(), [Caller::new(connection, 2)]);
}

#[test]
fn keep_renewed_turn_up_to_its_maximum_duration() {
    let mut queue = start_turns(&["a", "a", "b", "b"]);
    let mut grants = Vec::new();
    for now in (1..100).map(|index| START + index * TURN_TIMEOUT / 2) {
        queue.renew_turn(now, (LeaseId(1), 1));
        release_writes(&mut queue, now);
        grants.extend(grant_turns(&mut queue, now).into_iter().map(|owner| (owner, now)));
    }
    assert_eq!(grants, [(4, START + TURN_TIMEOUT), (2, START + MAX_TURN_DURATION)]);
}

#[test]
fn bound_wait_for_paused_owner_of_extended_turn() {
    let mut queue = start_turns(&["a", "a", "b", "b", "b"]);
    queue.yield_write(START, build_write(8, &["a"]), "before");
    queue.extend_turn_for_plan(START, (LeaseId(1), 1), Duration::MAX);
    queue.renew_turn(START, (LeaseId(1), 1));
    queue.yield_write(START, build_write(9, &["a"]), "after");
    let (mut grants, mut writes) = (Vec::new(), Vec::new());
    while let Some(now) = queue.get_deadline() {
        writes.extend(release_writes(&mut queue, now).into_iter().map(|name| (name, now - START)));
        grants.extend(grant_turns(&mut queue, now).into_iter().map(|owner| (owner, now - START)));
    }
    assert_eq!(writes, [("before", MAX_EXTENDED_DURATION), ("after", MAX_EXTENDED_DURATION)]);
    assert_eq!(grants, [(4, TURN_TIMEOUT), (5, 2 * TURN_TIMEOUT), (2, MAX_TURN_DURATION)]);
}

#[test]
fn grant_turn_with_requested_extension() {
    let (mut queue, duration) = (Queue::default(), 8 * TURN_TIMEOUT);
    let (connection, ranges) =
        (ConnectionId(1), RangeSet::from_iter([(TABLE, KeyRange::single("a"))]));
    let (id, owner, extension) = ((LeaseId(1), 1), (None, connection), Some(duration));
    queue.request_turn(Reservation { id, owner, ranges, extension }, Caller::new(connection, 1));
    assert_eq!(grant_turns(&mut queue, START), [1]);
    assert_eq!(queue.get_deadline(), Some(START + duration));
}

#[test]
fn admit_write_whose_partitions_all_have_turns() {
    let build_share =
        || Transaction { participants: vec![GroupId(2), GroupId(3)], ..build_write(8, &["a"]) };
    for turn_ms in [3, 25, 200] {
        // Each queue has the end and the owner of its active turn. Owners 1 and 2 alternate.
        let mut partitions =
            Vec::from_iter((1..=6).map(|index| (start_turns(&["a"]), turn_ms * index / 6, 1)));
        let mut retry_ms = 0;
        let is_admitted = (0..4000).any(|now_ms| {
            let age = Duration::from_millis(now_ms);
            let (now, is_retry, mut is_refused) = (START + age, now_ms == retry_ms, false);
            for (index, (queue, end_ms, owner)) in (0..).zip(&mut partitions) {
                if now_ms == *end_ms {
                    queue.finish_turn(now, &build_write(*owner, &[]));
                    *owner = 3 - *owner;
                    request_turn(queue, *owner, "a");
                }
                release_writes(queue, now);
                if !grant_turns(queue, now).is_empty() {
                    *end_ms = now_ms + turn_ms + index;
                }
                if is_retry && queue.must_yield(&build_share()) {
                    queue.align_pauses(&build_share(), START);
                    is_refused = queue.yield_write(now, build_share(), "share").is_some();
                }
            }
            retry_ms += u64::from(is_retry) * (now_ms / 8).clamp(20, 400);
            is_retry && !is_refused
        });
        assert!(is_admitted, "turn_ms={turn_ms}");
    }
}

/// Returns whether the queue admits a write to several partitions that began at `started_at`.
fn try_share(queue: &mut Queue, now: Monotonic, started_at: Monotonic) -> bool {
    let share =
        Transaction { participants: vec![GroupId(2), GroupId(3)], ..build_write(8, &["a"]) };
    let timestamp = Timestamp((started_at - START).as_micros() as u64);
    let part = TransactionPart { reservation: None, started_at: timestamp, ..share.part };
    let share = Transaction { part, ..share };
    if !queue.must_yield(&share) {
        return true;
    }
    queue.align_pauses(&share, started_at);
    matches!(queue.yield_write(now, share, "share"), Some((Command::Transaction(_), _)))
}

#[test]
fn admit_write_whose_partitions_all_have_extended_turns() {
    // The owner of a plan of 60 s is paused, so its turn runs out.
    for plan_durations_ms in [[3500, 3000, 2500, 2000, 1500, 1000], [4400; 6], [60_000; 6]] {
        for first_attempt_ms in (5000..15_000).step_by(700) {
            // Each queue has the end of its current plan, and that plan's owner.
            let mut partitions = plan_durations_ms.map(|_| (Queue::default(), u64::MAX, 10));
            let started_at = START + Duration::from_millis(first_attempt_ms);
            let is_admitted = (0..first_attempt_ms + 7000).step_by(10).any(|now_ms| {
                let now = START + Duration::from_millis(now_ms);
                let is_retry = now_ms >= first_attempt_ms && (now_ms - first_attempt_ms) % 400 == 0;
                let mut is_admitted = is_retry;
                for (index, (queue, end_ms, owner)) in partitions.iter_mut().enumerate() {
                    if now_ms == 800 * index as u64 {
                        request_turn(queue, *owner + 1, "a");
                    }
                    if now_ms == *end_ms {
                        queue.finish_turn(now, &build_write(*owner, &[]));
                    }
                    release_writes(queue, now);
                    if let [granted] = grant_turns(queue, now)[..] {
                        (*owner, *end_ms) = (granted, now_ms + plan_durations_ms[index]);
                        queue.extend_turn_for_plan(now, (LeaseId(granted), 1), Duration::MAX);
                        request_turn(queue, granted + 1, "a");
                    }
                    is_admitted &= is_retry && try_share(queue, now, started_at);
                }
                is_admitted
            });
            assert!(is_admitted, "{plan_durations_ms:?}, first_attempt_ms={first_attempt_ms}");
        }
    }
}

#[test]
fn keep_extended_turn_against_write_that_is_not_older() {
    let (mut queue, granted_at) = (Queue::default(), START + 4 * TURN_TIMEOUT);
    request_turn(&mut queue, 1, "a");
    assert_eq!(grant_turns(&mut queue, granted_at), [1]);
    queue.extend_turn_for_plan(granted_at, (LeaseId(1), 1), Duration::MAX);
    let now = granted_at + 16 * TURN_TIMEOUT;
    let first_attempts = [now, START + 3 * TURN_TIMEOUT, START];
    assert_eq!(first_attempts.map(|it| try_share(&mut queue, now, it)), [false, false, true]);
}

/// Runs an extended turn at `now_ms`, and returns whether a write that began at `write_ms` preempts it.
fn try_preemption(queue: &mut Queue, now_ms: u64, first_request_ms: u64, write_ms: u64) -> bool {
    let [now, write_started_at] = [now_ms, write_ms].map(|it| START + Duration::from_millis(it));
    let id = (LeaseId(1), first_request_ms << SEQUENCE_BITS | now_ms);
    let (owner, extension) = ((None, ConnectionId(1)), Some(Duration::MAX));
    let ranges = RangeSet::from_iter([(TABLE, KeyRange::single("a"))]);
    queue.request_turn(Reservation { id, owner, ranges, extension }, Caller::new(owner.1, 1));
    release_writes(queue, now);
    assert_eq!(grant_turns(queue, now), [1]);
    let is_admitted = try_share(queue, now, write_started_at);
    // The write is retried if another partition refuses it.
    assert_eq!(try_share(queue, now, write_started_at), is_admitted);
    queue.release_turn(now, id);
    is_admitted
}

#[test]
fn protect_preempted_transaction_from_younger_writes() {
    let mut queue = Queue::default();
    for (now_ms, first_request_ms, write_ms, expected) in [
        (1500, 500, 1000, true),
        (3000, 500, 2000, false),
        // The write is older than the transaction.
        (4500, 500, 400, true),
        // Another transaction has not been preempted.
        (6000, 600, 5000, true),
        (7500, 500, 3000, false),
        // The write has been retried for `MAX_TURN_DURATION`.
        (9000, 500, 4000, true),
    ] {
        let is_preempted = try_preemption(&mut queue, now_ms, first_request_ms, write_ms);
        assert_eq!(is_preempted, expected, "now_ms={now_ms}");
    }
}

/// An open bug: see `journal/bugs/blind-writes-starve-slow-plan.md`.
#[test]
#[should_panic(expected = "every turn was preempted")]
fn keep_some_turn_against_writes_that_other_partitions_delay() {
    let mut queue = Queue::default();
    let is_preempted = |now_ms| try_preemption(&mut queue, now_ms, 500, now_ms - 5000);
    assert!(!(6000..60_000).step_by(6000).all(is_preempted), "every turn was preempted");
}

#[test]
#[should_panic(expected = "the turn ended before the plan")]
fn keep_turn_for_plan_after_wait_for_second_partition() {
    let (mut queue, id) = (start_turns(&["a"]), (LeaseId(1), 1));
    // The owner renews this turn while another plan runs on its second partition.
    let plan_duration = 12 * TURN_TIMEOUT;
    (1..=24).for_each(|index| queue.renew_turn(START + index * TURN_TIMEOUT / 2, id));
    let plan_started_at = START + plan_duration;
    queue.extend_turn_for_plan(plan_started_at, id, 4 * plan_duration);
    queue.yield_write(plan_started_at, build_write(9, &["a"]), "write");
    let released = release_writes(&mut queue, plan_started_at + plan_duration);
    assert!(released.is_empty(), "the turn ended before the plan");
}

#[test]
#[should_panic(expected = "the paused caller blocked the key")]
fn bound_wait_for_queued_turns_of_paused_caller() {
    let request_session_turn = |queue: &mut Queue, number| {
        let (id, owner) = ((LeaseId(1), number), (None, ConnectionId(number)));
        let ranges = RangeSet::from_iter([(TABLE, KeyRange::single("a"))]);
        let reservation = Reservation { id, owner, ranges, extension: None };
        queue.request_turn(reservation, Caller::new(owner.1, 1));
    };
    // Requests 1 to 4 belong to the paused caller, and request 5 to another.
    let mut queue = Queue::default();
    (1..=5).for_each(|number| request_session_turn(&mut queue, number));
    assert_eq!(grant_turns(&mut queue, START), [1]);
    queue.extend_turn_for_plan(START, (LeaseId(1), 1), Duration::MAX);
    queue.yield_write(START, build_write(9, &["a"]), "write");
    while let Some(now) = queue.get_deadline() {
        assert!(now <= START + MAX_TURN_DURATION, "the paused caller blocked the key");
        release_writes(&mut queue, now);
        if grant_turns(&mut queue, now) == [5] {
            break;
        }
        // The session still runs, and sends the cancelled requests again.
        for caller in queue.take_cancelled() {
            request_session_turn(&mut queue, caller.connection.0);
        }
    }
}
