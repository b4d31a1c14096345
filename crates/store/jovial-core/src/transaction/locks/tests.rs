use jovial_proto::data::{Attempt, Precondition, TransactionPart};
use jovial_proto::{LeaseToken, Refusal};
use jovial_types::{KeyRange, Row};

use super::*;

const TABLE: CollectionId = CollectionId(1);
const START: Monotonic = Monotonic::ZERO;
/// The time of the timeline at `START`.
const ORIGIN: Timestamp = Timestamp::TIMELINE_START;
const ACQUIRE: LockAction = LockAction::Acquire { updates_after: None };

/// A waiting write is answered with its name.
type Table = LockTable<&'static str>;

/// Each owner has its own lease and connection, and began `owner` milliseconds after `START`.
fn build_id(owner: u64) -> LockId {
    let number = encode_lock_number(ORIGIN + Duration::from_millis(owner), 0);
    LockId { number, lease: LeaseId(owner) }
}

fn build_request(owner: u64, action: LockAction, key: &'static str) -> LockRequest {
    LockRequest {
        id: build_id(owner),
        caller: Caller::new(ConnectionId(owner), 1),
        action,
        ranges: RangeSet::from_iter([(TABLE, KeyRange::single(key))]),
        timeout: Duration::ZERO,
    }
}

fn send_request(table: &mut Table, owner: u64, action: LockAction, key: &'static str) {
    table.handle_request(START, build_request(owner, action, key));
}

fn renew_lock(table: &mut Table, now: Monotonic, owner: u64, timeout: Duration) {
    table.handle_request(
        now,
        LockRequest { timeout, ..build_request(owner, LockAction::Renew, "") },
    );
    table.take_answers();
}

/// Returns the released writes and the answers, in that order.
fn poll_table(table: &mut Table, now: Monotonic) -> Vec<String> {
    let describe_write = |(transaction, name): (Transaction, &str)| match transaction.conflict {
        Some(refusal) if *refusal == Refusal::Aborted => format!("{name} aborted"),
        _ => name.to_owned(),
    };
    let mut events = Vec::from_iter(table.release_writes(now).into_iter().map(describe_write));
    table.grant_requests(now, |_| true);
    events.extend(table.take_answers().into_iter().map(|(caller, answer)| match answer {
        LockAnswer::Locked(..) => format!("{} Locked", caller.connection.0),
        answer => format!("{} {answer:?}", caller.connection.0),
    }));
    events
}

/// Owner `n` requests the `n`th of `keys`.
fn start_locks(keys: &[&'static str]) -> Table {
    let mut table = Table::default();
    (1..).zip(keys).for_each(|(owner, key)| send_request(&mut table, owner, ACQUIRE, key));
    poll_table(&mut table, START);
    table
}

fn release_lock(table: &mut Table, owner: u64) -> Vec<String> {
    table.release_lock(build_id(owner));
    poll_table(table, START)
}

/// The transaction has the priority and the lock of `owner`, if any.
fn build_write(owner: Option<u64>, keys: &[&str]) -> Transaction {
    let rows = keys.iter().map(|key| Row { key: key.as_bytes(), value: b"", diff: 1 });
    let lease = LeaseId(owner.unwrap_or(0));
    let lease_token = LeaseToken { lease, expiry: Timestamp::MAX, signature: [0; 16] };
    Transaction {
        attempt: Attempt { lease_token, sequence: 1, watermark: 1 },
        part: TransactionPart {
            writes: vec![(TABLE, rows.collect())],
            reservation: owner.map(|owner| build_id(owner).number),
            ..Default::default()
        },
        participants: Vec::new(),
        is_conditional: false,
        conflict: None,
        digest: 0,
    }
}

fn delay_write(table: &mut Table, now: Monotonic, write: Transaction, name: &'static str) {
    assert_eq!(table.check_write(&write), WriteVerdict::Wait, "name={name}");
    table.delay_write((now, ORIGIN + (now - START)), write, name);
}

const NO_EVENTS: [&str; 0] = [];

#[test]
fn grant_lock_to_the_oldest_request() {
    let mut table = start_locks(&["a"]);
    [4, 2, 3].into_iter().for_each(|owner| send_request(&mut table, owner, ACQUIRE, "a"));
    assert_eq!(poll_table(&mut table, START), NO_EVENTS);
    assert_eq!(release_lock(&mut table, 3), ["3 Replaced"]);
    assert_eq!(release_lock(&mut table, 1), ["2 Locked"]);
    assert_eq!(release_lock(&mut table, 2), ["4 Locked"]);
}

#[test]
fn overtake_later_writes_unless_the_plan_is_slow() {
    for (timeout, expected) in
        [(MIN_LOCK_TIMEOUT, &["3 Done", "100 Locked"][..]), (MAX_LOCK_TIMEOUT, &["3 Done"])]
    {
        let mut table = start_locks(&["a"]);
        table.handle_request(START, LockRequest { timeout, ..build_request(100, ACQUIRE, "a") });
        // Each claim has a priority above the request's, and overlaps its predecessor in time.
        let mut replace_predecessor = |owner: u64| {
            let now = START + Duration::from_millis(owner);
            table.handle_request(now, build_request(owner, LockAction::ClaimWrite, "a"));
            table.release_lock(build_id(owner - 1));
            poll_table(&mut table, now)
        };
        assert_eq!(replace_predecessor(2), ["2 Done"]);
        assert_eq!(replace_predecessor(3), expected, "timeout={timeout:?}");
    }
}

#[test]
fn skip_request_of_closed_connection() {
    let mut table = start_locks(&["a", "a", "a"]);
    [2, 1].into_iter().for_each(|owner| table.release_connection(None, ConnectionId(owner)));
    assert_eq!(poll_table(&mut table, START), ["2 Replaced", "3 Locked"]);
}

#[test]
fn refuse_requests_for_moved_table() {
    let mut table = start_locks(&["a", "a", "a"]);
    table.release_lock(build_id(1));
    table.grant_requests(START, |_| false);
    let answers = table.take_answers();
    assert!(matches!(answers[..], [(_, LockAnswer::Moved(TABLE)), (_, LockAnswer::Moved(TABLE))]));
}

#[test]
fn alternate_locks_and_writes_that_span_them() {
    let mut table = start_locks(&["a", "b", "a", "c"]);
    delay_write(&mut table, START, build_write(None, &["a", "b"]), "write");
    assert_eq!(release_lock(&mut table, 4), NO_EVENTS);
    assert_eq!(release_lock(&mut table, 1), NO_EVENTS);
    assert_eq!(release_lock(&mut table, 2), ["write", "3 Locked"]);
}

#[test]
fn let_owner_wait_for_an_older_one_without_deadlock() {
    let mut table = start_locks(&["a", "b"]);
    let [older, younger] = [1, 2].map(|owner| build_write(Some(owner), &["a", "b"]));
    delay_write(&mut table, START, younger, "younger");
    assert_eq!(table.check_write(&older), WriteVerdict::Proceed);
    assert_eq!(release_lock(&mut table, 1), ["younger"]);
}

#[test]
fn refuse_at_once_only_what_has_read_a_reserved_range() {
    let table = start_locks(&["a"]);
    for (read_key, expected) in [("a", WriteVerdict::Conflict), ("b", WriteVerdict::Wait)] {
        let mut write = build_write(None, &["a"]);
        let (range, read_timestamp) = (KeyRange::single(read_key), Timestamp::MIN);
        write.part.preconditions.push(Precondition { collection: TABLE, range, read_timestamp });
        assert_eq!(table.check_write(&write), expected);
    }
}

#[test]
fn abort_write_that_waits_too_long_and_admit_its_retry() {
    let mut table = start_locks(&["a", "a"]);
    delay_write(&mut table, START, build_write(None, &["a"]), "write");
    assert_eq!(table.get_deadline(), Some(START + MAX_WRITE_WAIT));
    assert_eq!(poll_table(&mut table, START + MAX_WRITE_WAIT), ["write aborted"]);
    send_request(&mut table, 0, LockAction::ClaimWrite, "a");
    assert_eq!(poll_table(&mut table, START), NO_EVENTS);
    assert_eq!(release_lock(&mut table, 1), ["0 Done"]);
    assert_eq!(table.check_write(&build_write(None, &["a"])), WriteVerdict::Proceed);
    assert_eq!(release_lock(&mut table, 0), ["2 Locked"]);
}

#[test]
fn share_claims_of_writes_only_up_to_an_older_request() {
    let mut table = Table::default();
    let write = LockAction::ClaimWrite;
    for (owner, action) in (1..).zip([write, write, ACQUIRE, write]) {
        send_request(&mut table, owner, action, "a");
    }
    assert_eq!(poll_table(&mut table, START), ["1 Done", "2 Done"]);
    assert_eq!(release_lock(&mut table, 2), NO_EVENTS);
    assert_eq!(release_lock(&mut table, 1), ["3 Locked"]);
    assert_eq!(release_lock(&mut table, 3), ["4 Done"]);
}

#[test]
fn overtake_younger_claim_and_refuse_its_lock() {
    let mut table = Table::default();
    send_request(&mut table, 2, LockAction::Claim, "a");
    send_request(&mut table, 3, ACQUIRE, "a");
    assert_eq!(poll_table(&mut table, START), ["2 Done"]);
    send_request(&mut table, 1, ACQUIRE, "a");
    assert_eq!(poll_table(&mut table, START), ["1 Locked"]);
    send_request(&mut table, 2, LockAction::TryAcquire, "a");
    assert_eq!(poll_table(&mut table, START), ["2 Refused"]);
    assert_eq!(release_lock(&mut table, 1), NO_EVENTS);
    send_request(&mut table, 2, LockAction::TryAcquire, "a");
    assert_eq!(poll_table(&mut table, START), ["2 Locked"]);
}

#[test]
fn admit_writes_when_a_lock_becomes_a_claim() {
    let mut table = start_locks(&["a", "a"]);
    delay_write(&mut table, START, build_write(None, &["a"]), "write");
    send_request(&mut table, 1, LockAction::Claim, "a");
    assert_eq!(poll_table(&mut table, START), ["write", "1 Done"]);
}

#[test]
fn bound_wait_for_stuck_owner() {
    for timeout in [MIN_LOCK_TIMEOUT, MAX_LOCK_TIMEOUT] {
        let mut table = start_locks(&["a", "a"]);
        renew_lock(
            &mut table,
            START,
            1,
            if timeout == MIN_LOCK_TIMEOUT { Duration::ZERO } else { Duration::MAX },
        );
        let last_instant = START + (timeout - Duration::from_millis(1));
        assert_eq!(poll_table(&mut table, last_instant), NO_EVENTS);
        delay_write(&mut table, last_instant, build_write(None, &["a"]), "write");
        assert_eq!(table.get_deadline(), Some(START + timeout));
        assert_eq!(poll_table(&mut table, START + timeout), ["write", "2 Locked"]);
    }
}

#[test]
fn grant_lock_with_requested_timeout() {
    let (mut table, timeout) = (Table::default(), 8 * MIN_LOCK_TIMEOUT);
    table.handle_request(START, LockRequest { timeout, ..build_request(1, ACQUIRE, "a") });
    assert_eq!(poll_table(&mut table, START), ["1 Locked"]);
    assert_eq!(table.get_deadline(), Some(START + timeout));
}

#[test]
fn keep_renewed_lock_up_to_its_maximum_duration() {
    let (mut table, mut events) = (start_locks(&["a", "a", "b", "b"]), Vec::new());
    for now in (1..1000).map(|index| START + index * MIN_LOCK_TIMEOUT / 2) {
        renew_lock(&mut table, now, 1, MIN_LOCK_TIMEOUT);
        events.extend(poll_table(&mut table, now).into_iter().map(|event| (event, now - START)));
    }
    assert_eq!(
        events,
        [("4 Locked".into(), MIN_LOCK_TIMEOUT), ("2 Locked".into(), MAX_LOCK_DURATION)]
    );
}

/// Other partitions may have delayed a write for any time.
#[test]
fn keep_lock_against_writes_that_other_partitions_delay() {
    let mut table = Table::default();
    send_request(&mut table, 9000, ACQUIRE, "a");
    assert_eq!(poll_table(&mut table, START), ["9000 Locked"]);
    send_request(&mut table, 0, LockAction::ClaimWrite, "a");
    for now in (1..10).map(|index| START + index * MIN_LOCK_TIMEOUT * 4) {
        renew_lock(&mut table, now - MIN_LOCK_TIMEOUT * 4, 9000, MAX_LOCK_TIMEOUT);
        assert_eq!(poll_table(&mut table, now), NO_EVENTS);
        assert_eq!(table.check_write(&build_write(None, &["a"])), WriteVerdict::Wait);
    }
}

#[test]
fn keep_lock_for_plan_after_wait_for_second_partition() {
    let (mut table, plan_duration) = (Table::default(), 12 * MIN_LOCK_TIMEOUT);
    send_request(&mut table, 1, LockAction::Claim, "a");
    send_request(&mut table, 2, ACQUIRE, "a");
    assert_eq!(poll_table(&mut table, START), ["1 Done"]);
    // The owner renews this claim while another plan runs on its second partition.
    for now in (1..=24).map(|index| START + index * MIN_LOCK_TIMEOUT / 2) {
        renew_lock(&mut table, now, 1, MIN_LOCK_TIMEOUT);
        assert_eq!(poll_table(&mut table, now), NO_EVENTS);
        assert_eq!(table.check_write(&build_write(None, &["a"])), WriteVerdict::Proceed);
    }
    let (request, now) = (build_request(1, LockAction::TryAcquire, "a"), START + plan_duration);
    table.handle_request(now, LockRequest { timeout: 4 * plan_duration, ..request });
    assert_eq!(poll_table(&mut table, now), ["1 Locked"]);
    assert_eq!(poll_table(&mut table, now + plan_duration), NO_EVENTS);
    assert_eq!(table.check_write(&build_write(None, &["a"])), WriteVerdict::Wait);
}

#[test]
fn cancel_queued_requests_of_lease_whose_lock_timed_out() {
    let mut table = start_locks(&["a"]);
    send_request(&mut table, 8, ACQUIRE, "b");
    poll_table(&mut table, START);
    renew_lock(&mut table, START, 8, MAX_LOCK_TIMEOUT);
    for (owner, key) in [(2, "a"), (3, "a"), (4, "b")] {
        let request = build_request(owner, ACQUIRE, key);
        let id = LockId { lease: LeaseId(1), ..request.id };
        table.handle_request(START, LockRequest { id, ..request });
    }
    send_request(&mut table, 5, ACQUIRE, "a");
    let events = poll_table(&mut table, START + MIN_LOCK_TIMEOUT);
    assert_eq!(events, ["2 Refused", "3 Refused", "5 Locked"]);
}

/// The callers of a session share its lease, so the timeout of one's lock refuses the others' requests.
#[test]
fn bound_wait_for_queued_locks_of_paused_caller() {
    let request_session_lock = |table: &mut Table, now, owner| {
        let request = build_request(owner, ACQUIRE, "a");
        let id = LockId { lease: LeaseId(1), ..request.id };
        table.handle_request(now, LockRequest { id, ..request });
    };
    // Requests 1 to 4 belong to the paused caller, and request 5 to another.
    let mut table = Table::default();
    (1..=5).for_each(|owner| request_session_lock(&mut table, START, owner));
    assert_eq!(poll_table(&mut table, START), ["1 Locked"]);
    renew_lock(&mut table, START, 1, Duration::MAX);
    let now = START + MAX_LOCK_TIMEOUT;
    let write_at = START + (MAX_LOCK_TIMEOUT - MAX_WRITE_WAIT / 2);
    assert_eq!(poll_table(&mut table, write_at), NO_EVENTS);
    delay_write(&mut table, write_at, build_write(None, &["a"]), "write");
    assert_eq!(table.get_deadline(), Some(now));
    let expected = ["write", "2 Refused", "3 Refused", "4 Refused", "5 Refused"];
    assert_eq!(poll_table(&mut table, now), expected);
    // The session returns those reads without locks, so only the running caller asks again.
    request_session_lock(&mut table, now, 5);
    assert_eq!(poll_table(&mut table, now), ["5 Locked"]);
}

/// Returns how long a write waits for its claims on partitions whose key is always locked, each by
/// plans of its duration in `plan_durations_ms`. The write is first aborted at `aborted_at_ms`.
fn measure_wait_for_claims(plan_durations_ms: [u64; 6], aborted_at_ms: u64) -> Option<Duration> {
    const WRITER: u64 = 0;
    let claim = |action| {
        let started_at = ORIGIN + Duration::from_millis(aborted_at_ms) - WRITE_PRIORITY_LEAD;
        let id = LockId { number: encode_lock_number(started_at, 0), lease: LeaseId(WRITER) };
        LockRequest { id, ..build_request(WRITER, action, "a") }
    };
    // Each has the owner and the end of its current plan, and whether it has granted the claim.
    let mut partitions = plan_durations_ms.map(|_| (Table::default(), 0, u64::MAX, false));
    for now_ms in 1..aborted_at_ms + 7000 {
        let now = START + Duration::from_millis(now_ms);
        for (index, (table, owner, end_ms, is_claimed)) in partitions.iter_mut().enumerate() {
            if now_ms == 1 + 800 * index as u64 {
                table.handle_request(now, build_request(now_ms, ACQUIRE, "a"));
            }
            if now_ms == *end_ms {
                table.release_lock(build_id(*owner));
            }
            if now_ms == aborted_at_ms {
                table.handle_request(now, claim(LockAction::ClaimWrite));
            } else if *is_claimed && now_ms % 100 == 0 {
                table.handle_request(now, claim(LockAction::Renew));
            }
            for event in poll_table(table, now) {
                let Some(granted) = event.strip_suffix(" Locked") else {
                    assert_eq!(event, format!("{WRITER} Done"));
                    *is_claimed = true;
                    continue;
                };
                (*owner, *end_ms) = (granted.parse().unwrap(), now_ms + plan_durations_ms[index]);
                renew_lock(table, now, *owner, Duration::MAX);
                table.handle_request(now, build_request(now_ms + 1, ACQUIRE, "a"));
            }
        }
        if partitions.iter().all(|(.., is_claimed)| *is_claimed) {
            for (table, ..) in &partitions {
                assert_eq!(table.check_write(&build_write(None, &["a"])), WriteVerdict::Proceed);
            }
            return Some(Duration::from_millis(now_ms - aborted_at_ms));
        }
    }
    None
}

#[test]
fn admit_write_whose_partitions_all_have_locks() {
    let short_plans = [3, 25, 200].map(|it| std::array::from_fn(|index| it + index as u64));
    // The owner of a plan of 60 s is paused, so its lock times out.
    let long_plans = [[3500, 3000, 2500, 2000, 1500, 1000], [4400; 6], [60_000; 6]];
    for plan_durations_ms in short_plans.into_iter().chain(long_plans) {
        let longest_plan = Duration::from_millis(plan_durations_ms.into_iter().max().unwrap());
        for aborted_at_ms in (5000..15_000).step_by(700) {
            let wait = measure_wait_for_claims(plan_durations_ms, aborted_at_ms);
            assert!(
                wait.is_some_and(|wait| wait <= longest_plan.min(MAX_LOCK_TIMEOUT)),
                "{plan_durations_ms:?}, aborted_at_ms={aborted_at_ms}, wait={wait:?}"
            );
        }
    }
}

#[test]
fn find_held_and_waiting_requests_of_a_lease() {
    let mut table = start_locks(&["a", "a"]);
    let list_owners = |table: &Table| [1, 2, 3].map(|owner| table.has_request_of(LeaseId(owner)));
    assert_eq!(list_owners(&table), [true, true, false]);
    release_lock(&mut table, 1);
    assert_eq!(list_owners(&table), [false, true, false]);
}
