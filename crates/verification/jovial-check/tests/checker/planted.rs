//! Each test shows a history to be valid, and then to be invalid after one change.

use std::ops::Range;

use jovial_check::Promise::*;
use jovial_check::history::*;

use crate::builder::*;

const SECOND: u64 = 1_000_000;

fn build_times(entries: &[(u32, u64)]) -> CollectionTimes {
    CollectionTimes(entries.to_vec())
}

/// Asserts that `build(valid)` passes and that `build(invalid)` has the violation.
#[track_caller]
fn assert_detected<T>(
    [valid, invalid]: [T; 2],
    promise: jovial_check::Promise,
    expected_text: &str,
    build: impl Fn(&mut History, T),
) {
    let [mut valid_history, mut invalid_history] = [History::default(), History::default()];
    build(&mut valid_history, valid);
    valid_history.assert_valid();
    build(&mut invalid_history, invalid);
    invalid_history.assert_violation(promise, expected_text);
}

impl History {
    fn commit(&mut self, time: Range<u64>, lease: u64, rows: &[(u32, Row)], timestamp: u64) {
        let process = format!("s{lease}");
        self.call(&process, time, build_commit(lease, rows), Reply::Committed { timestamp });
    }

    fn read(&mut self, time: Range<u64>, collection: u32, timestamp: u64, rows: &[Row]) {
        let call = Call::Read { collections: vec![collection], timestamp: Some(timestamp) };
        let slices = build_slices(collection, KeyRange::ALL, rows);
        self.call("reader", time, call, Reply::Read { timestamp, slices });
    }

    fn describe(&mut self, time: Range<u64>, sinces: &[(u32, u64)], uppers: &[(u32, u64)]) {
        let reply = Reply::Described { sinces: build_times(sinces), uppers: build_times(uppers) };
        self.call("observer", time, Call::Describe, reply);
    }

    fn elect(&mut self, time: Range<u64>, epoch: u64, lease: u64) {
        let call = Call::Campaign { role: "controller/c1".into() };
        self.call(&format!("s{lease}"), time, call, Reply::Elected { epoch, lease });
    }

    fn open_writer(&mut self, time: Range<u64>, generation: u64, upper: u64) {
        let call = Call::OpenWriters { lease: 1, collections: vec![9] };
        self.call("worker", time, call, Reply::Writers(vec![(generation, upper)]));
    }

    fn acquire(&mut self, time: Range<u64>, sinces: &[(u32, u64)]) {
        let call = Call::AcquireHolds { lease: 5, hold: 1 };
        self.call("owner", time, call, Reply::Held(build_times(sinces)));
    }

    fn downgrade(&mut self, time: Range<u64>, sinces: &[(u32, u64)]) {
        let call = Call::DowngradeHolds { lease: 5, hold: 1, sinces: build_times(sinces) };
        self.call("owner", time, call, Reply::Done);
    }

    fn see_group(&mut self, time: u64, upper: u64, lagging_tables: &[(u32, u64)]) {
        let lagging_tables = build_times(lagging_tables);
        let table_groups = vec![TableGroupUpper { group: 0, upper, lagging_tables }];
        let (table_uppers, source_uppers) = Default::default();
        let frontiers = Observation::Frontiers { table_groups, table_uppers, source_uppers };
        self.observe("watcher", time, frontiers);
    }

    fn see_source(&mut self, time: u64, upper: u64) {
        let (table_groups, table_uppers) = Default::default();
        let source_uppers = build_times(&[(9, upper)]);
        let frontiers = Observation::Frontiers { table_groups, table_uppers, source_uppers };
        self.observe("watcher", time, frontiers);
    }
}

fn build_append(generation: u64, uppers: Range<u64>, updates: &[(u64, Row)]) -> Call {
    let updates = updates.iter().map(|(timestamp, row)| (*timestamp, vec![*row])).collect();
    let (expected_upper, new_upper) = (uppers.start, uppers.end);
    Call::Append { lease: 1, collection: 9, generation, expected_upper, new_upper, updates }
}

#[test]
fn detect_lost_commit() {
    let row = build_row(1, "a");
    assert_detected([&[row][..], &[]], SavedAndAtomic, "lacks write", |history, rows| {
        history.commit(1..2, 1, &[(1, row)], 100);
        history.read(3..4, 1, 99, &[]);
        history.read(5..6, 1, 100, rows);
    });
}

#[test]
fn detect_partial_indeterminate_commit() {
    let (first, second) = (build_row(1, "a"), build_row(2, "b"));
    assert_detected([149, 150], SavedAndAtomic, "is partial", |history, absent_at| {
        history.call_without_reply("s1", 1, build_commit(1, &[(1, first), (2, second)]));
        history.read(3..4, 1, 150, &[first]);
        history.read(5..6, 2, absent_at, &[]);
        history.read(7..8, 2, 200, &[second]);
    });
}

#[test]
fn detect_indeterminate_commit_that_disappears() {
    let row = build_row(1, "a");
    assert_detected([&[row][..], &[]], ExactOrRefused, "differs", |history, rows| {
        history.call_without_reply("s1", 1, build_commit(1, &[(1, row)]));
        history.read(3..4, 1, 150, &[row]);
        history.read(5..6, 1, 160, rows);
    });
}

#[test]
fn detect_partial_indeterminate_append() {
    let (first, second) = (build_row(1, "a"), build_row(2, "b"));
    assert_detected(
        [&[first, second][..], &[first]],
        SavedAndAtomic,
        "partial",
        |history, rows| {
            history.call_without_reply(
                "w",
                1,
                build_append(1, 0..30, &[(10, first), (20, second)]),
            );
            history.read(3..4, 9, 15, &[first]);
            history.read(5..6, 9, 25, rows);
        },
    );
}

#[test]
fn detect_append_that_moved_the_upper_without_its_rows() {
    let row = build_row(1, "a");
    assert_detected([&[row][..], &[]], SavedAndAtomic, "lacks write", |history, rows| {
        history.call_without_reply("w", 1, build_append(1, 0..30, &[(10, row)]));
        history.open_writer(2..3, 2, 30);
        history.read(5..6, 9, 25, rows);
    });
}

#[test]
fn detect_upper_that_no_append_set() {
    assert_detected([30, 31], SavedAndAtomic, "which no append set", |history, upper| {
        history.call("w", 1..2, build_append(1, 0..30, &[]), Reply::Done);
        history.open_writer(3..4, 2, upper);
    });
}

#[test]
fn detect_broken_precondition() {
    assert_detected([100, 99], SavedAndAtomic, "broke its", |history, read_timestamp| {
        history.commit(1..2, 1, &[(1, build_row(7, "a"))], 100);
        history.commit(1..2, 1, &[(1, build_row(8, "other key"))], 110);
        let range = KeyRange { first: 7, last: 7 };
        let preconditions = vec![Precondition { collection: 1, range, read_timestamp }];
        let call = build_conditional_commit(2, &[(1, build_row(7, "b"))], preconditions);
        history.call("s2", 3..4, call, Reply::Committed { timestamp: 120 });
    });
}

#[test]
fn detect_write_skew_at_one_timestamp() {
    assert_detected([3, 1], SavedAndAtomic, "broke its", |history, second_read_key| {
        for (lease, read_key) in [(1, 2), (2, second_read_key)] {
            let range = KeyRange { first: read_key, last: read_key };
            let preconditions = vec![Precondition { collection: 1, range, read_timestamp: 90 }];
            let call =
                build_conditional_commit(lease, &[(1, build_row(lease, "a"))], preconditions);
            history.call(&format!("s{lease}"), 1..2, call, Reply::Committed { timestamp: 100 });
        }
    });
}

#[test]
fn detect_commit_ordered_before_an_acknowledged_one() {
    for expected_text in ["is ordered at", "porcupine-rs"] {
        assert_detected([101, 99], ForwardOnly, expected_text, |history, timestamp| {
            history.commit(1..2, 1, &[(1, build_row(1, "a"))], 100);
            history.commit(3..4, 2, &[(2, build_row(1, "b"))], timestamp);
        });
    }
}

#[test]
fn detect_equal_timestamps_unless_concurrent_within_the_clock_error() {
    assert_detected([5, 4], ForwardOnly, "is ordered at", |history, clock_error_micros| {
        history.clock_error_micros = clock_error_micros;
        history.commit(10..20, 1, &[(1, build_row(1, "a"))], 100);
        history.commit(30..40, 2, &[(2, build_row(1, "b"))], 100);
    });
}

#[test]
fn detect_stale_latest_read() {
    for expected_text in ["is ordered at", "porcupine-rs"] {
        assert_detected([100, 99], ForwardOnly, expected_text, |history, timestamp| {
            history.commit(1..2, 1, &[(1, build_row(1, "a"))], 100);
            let call = Call::Read { collections: vec![2], timestamp: None };
            history.call("reader", 3..4, call, Reply::Read { timestamp, slices: Vec::new() });
        });
    }
}

#[test]
fn detect_commit_below_a_revealed_upper() {
    assert_detected([200, 199], ForwardOnly, "table upper=200", |history, timestamp| {
        history.see_group(1, 200, &[]);
        history.commit(2..3, 1, &[(1, build_row(1, "a"))], timestamp);
    });
}

#[test]
fn detect_falling_table_upper() {
    assert_detected([200, 199], ForwardOnly, "collection=2 fall", |history, held_upper| {
        history.observe("watcher", 1, Observation::TableGroup { group: 0, tables: vec![1, 2] });
        history.see_group(2, 200, &[]);
        history.see_group(3, 300, &[(2, held_upper)]);
        history.see_group(4, 400, &[(2, held_upper)]);
        history.describe(5..6, &[], &[(1, 400), (2, 200)]);
    });
    assert_detected([200, 199], ForwardOnly, "group=0 fall", |history, upper| {
        history.see_group(2, 200, &[]);
        history.see_group(3, upper, &[]);
    });
}

#[test]
fn detect_query_below_a_subscribed_upper() {
    assert_detected([200, 199], ForwardOnly, "had seen 200", |history, upper| {
        history.observe("watcher", 1, Observation::TableGroup { group: 0, tables: vec![1] });
        history.see_group(2, 200, &[]);
        history.describe(3..4, &[], &[(1, upper)]);
    });
}

#[test]
fn detect_source_upper_ahead_of_its_appends() {
    assert_detected([4, 2], ForwardOnly, "no append had passed", |history, time| {
        history.call("w", 3..5, build_append(1, 0..30, &[]), Reply::Done);
        history.see_source(time, 30);
    });
}

#[test]
fn detect_overlapping_appends() {
    assert_detected([30, 0], ForwardOnly, "overlap", |history, expected_upper| {
        history.call("w", 1..4, build_append(1, 0..30, &[]), Reply::Done);
        history.call("w", 2..3, build_append(1, expected_upper..40, &[]), Reply::Done);
    });
}

#[test]
fn detect_falling_since() {
    assert_detected([50, 49], ForwardOnly, "got since=49", |history, since| {
        history.describe(1..2, &[(1, 50)], &[]);
        history.acquire(3..4, &[(1, since)]);
    });
}

#[test]
fn detect_wrong_read_results() {
    let row = build_row(1, "a");
    let wrong_results = [
        (vec![build_row(1, "corrupt")], "differs"),
        (vec![Row { diff: 2, ..row }], "duplicated"),
        (vec![row, build_row(2, "later")], "later"),
        (vec![row, build_row(3, "refused")], "refused"),
    ];
    for (wrong_rows, expected_text) in wrong_results {
        assert_detected([vec![row], wrong_rows], ExactOrRefused, expected_text, |history, rows| {
            history.commit(1..2, 1, &[(1, row)], 100);
            history.commit(3..4, 1, &[(1, build_row(2, "later"))], 101);
            let refused = build_commit(1, &[(1, build_row(3, "refused"))]);
            history.call("s1", 1..2, refused, Reply::Failed(Failure::Conflict));
            history.read(5..6, 1, 100, &rows);
        });
    }
}

#[test]
fn detect_compaction_under_a_live_hold() {
    assert_detected([50, 51], ExactOrRefused, "held at 50", |history, since| {
        history.acquire(1..2, &[(1, 50)]);
        history.describe(3..4, &[(1, since)], &[]);
        history.downgrade(5..6, &[(1, 70)]);
        history.describe(7..8, &[(1, 70)], &[]);
        history.downgrade(9..10, &[]);
        // The lease is not known to be live any longer.
        history.describe(11..12, &[(1, 90)], &[]);
    });
}

#[test]
fn detect_refusal_at_a_held_timestamp() {
    for (collections, expected_text) in [(vec![1], "held at 50"), (vec![1, 2], "at the held 50")] {
        assert_detected([49, 50], ExactOrRefused, expected_text, |history, timestamp| {
            history.acquire(1..2, &[(1, 50), (2, 40)]);
            let call = Call::Read { collections: collections.clone(), timestamp: Some(timestamp) };
            history.call("owner", 3..4, call, Reply::Failed(Failure::Compacted));
            history.downgrade(5..6, &[]);
        });
    }
}

#[test]
fn detect_since_above_a_trailing_hold() {
    // Collection 1 is at the frontier less its lag, 2 is at its limit, and 3 has no lag.
    for (collection, held) in [(1, 90), (2, 60), (3, 50)] {
        let expected_text = format!("held at {held}");
        assert_detected([held, held + 1], ExactOrRefused, &expected_text, |history, since| {
            history.acquire(1..2, &[(1, 50), (2, 50), (3, 50)]);
            let set_lags = Call::SetHoldLags { hold: 1, lags: build_times(&[(1, 10), (2, 20)]) };
            history.call("owner", 3..4, set_lags, Reply::Failed(Failure::Indeterminate));
            let limits = build_times(&[(2, 70), (2, 60), (3, 70)]);
            let advance = Call::AdvanceHolds { lease: 5, hold: 1, frontier: 100, limits };
            history.call("owner", 5..6, advance.clone(), Reply::Done);
            history.describe(7..8, &[(collection, since)], &[]);
            history.call("owner", 9..10, advance, Reply::Done);
        });
    }
}

#[test]
fn detect_refusal_between_a_hold_and_the_creation() {
    const TIME: u64 = 1_800_000_000 * SECOND;
    // A hold at an offset does not cover the gap that precedes a source's creation.
    for invalid in [(TIME, TIME + 1), (50, 51)] {
        assert_detected(
            [(50, TIME), invalid],
            ExactOrRefused,
            "held at",
            |history, (held, refused)| {
                let create = Call::CreateCollection { name: "a/s".into() };
                history.call("operator", 1..2, create, Reply::Created { collection: 1 });
                history.acquire(3..4, &[(1, held)]);
                let read = Call::Read { collections: vec![1], timestamp: Some(refused) };
                history.call("reader", 5..6, read, Reply::Failed(Failure::Compacted));
                history.downgrade(7..8, &[]);
            },
        );
    }
}

#[test]
fn detect_two_leaders_in_one_epoch() {
    for expected_text in ["two leaders", "porcupine-rs"] {
        assert_detected([2, 1], Fenced, expected_text, |history, epoch| {
            history.elect(1..2, 1, 1);
            history.elect(1..3, epoch, 2);
        });
    }
}

#[test]
fn detect_commit_of_a_superseded_epoch() {
    assert_detected([4, 6], Fenced, "which was over", |history, start| {
        history.elect(1..2, 1, 1);
        history.elect(3..5, 2, 2);
        history.commit(start..7, 1, &[(1, build_row(1, "a"))], 100);
    });
}

#[test]
fn detect_epochs_out_of_timestamp_order() {
    assert_detected([99, 100], Fenced, "an earlier one at 100", |history, timestamp| {
        history.elect(1..2, 1, 1);
        history.commit(3..9, 1, &[(1, build_row(1, "a"))], timestamp);
        history.elect(4..5, 2, 2);
        history.commit(6..7, 2, &[(2, build_row(1, "b"))], 100);
    });
}

#[test]
fn detect_indeterminate_commit_that_lands_after_its_fence() {
    let row = build_row(1, "a");
    assert_detected([&[row][..], &[]], Fenced, "after its lease was over", |history, rows| {
        history.call_without_reply("s1", 1, build_commit(1, &[(1, row)]));
        history.observe("watcher", 2, Observation::LeaseEnded { lease: 1 });
        history.commit(3..4, 2, &[(2, build_row(1, "b"))], 100);
        history.read(5..6, 1, 100, rows);
        history.read(7..8, 1, 200, &[row]);
    });
}

#[test]
fn detect_hold_change_of_an_ended_lease() {
    assert_detected([6, 4], Fenced, "which was over", |history, end_time| {
        history.acquire(1..2, &[(1, 50)]);
        history.observe("watcher", end_time, Observation::LeaseEnded { lease: 5 });
        history.downgrade(5..7, &[(1, 60)]);
    });
}

#[test]
fn detect_append_of_a_superseded_handle() {
    for expected_text in ["opened generation=2", "after generation=2"] {
        assert_detected([2, 1], Fenced, expected_text, |history, generation| {
            history.open_writer(1..2, 1, 0);
            history.open_writer(3..4, 2, 0);
            history.call("w", 5..6, build_append(generation, 0..30, &[]), Reply::Done);
        });
    }
}

/// Records an owner that is silenced at 1 s and still has holds at `listed_secs`.
fn record_late_release(history: &mut History, listed_secs: u64) {
    history.acquire(1..2, &[(1, 50)]);
    history.observe("parent", SECOND, Observation::Silenced { process: "owner".into() });
    let time = listed_secs * SECOND;
    history.call("parent", time..time + 1, Call::ListHolds, Reply::HoldOwners(vec![5]));
}

#[test]
fn detect_late_release() {
    assert_detected([31, 32], Released, "31.0 s", record_late_release);
}

#[test]
fn extend_release_deadline_by_outages() {
    assert_detected([41, 42], Released, "31.0 s", |history, listed_secs| {
        record_late_release(history, listed_secs);
        history.observe("parent", 5 * SECOND, Observation::OutageStarted);
        history.observe("parent", 15 * SECOND, Observation::OutageEnded);
    });
}

#[test]
fn end_release_deadline_when_the_owner_resumes() {
    assert_detected([5, 50], Released, "still had holds", |history, resumed_secs| {
        record_late_release(history, 40);
        let resumed = Observation::Resumed { process: "owner".into() };
        history.observe("parent", resumed_secs * SECOND, resumed);
    });
}

impl History {
    /// Creates "a/t" as collection 1, writes to it at 100, drops it by time 60, and creates it as 2.
    fn recreate_table(&mut self) {
        let create = || Call::CreateCollection { name: "a/t".into() };
        self.call("operator", 10..20, create(), Reply::Created { collection: 1 });
        self.commit(30..40, 1, &[(1, build_row(1, "old"))], 100);
        self.call("operator", 50..60, Call::DropCollection { collection: 1 }, Reply::Done);
        self.call("operator", 70..80, create(), Reply::Created { collection: 2 });
    }

    fn back_up(&mut self, time: Range<u64>, timestamp: u64, rows: Option<&[Row]>) {
        let tables = rows.map(|rows| ("a/t".into(), build_slices(0, KeyRange::ALL, rows)));
        let reply = Reply::BackedUp { timestamp, tables: Vec::from_iter(tables) };
        self.call("backup", time, Call::CreateBackup, reply);
    }
}

#[test]
fn detect_read_of_successor_at_timestamp_of_predecessor() {
    assert_detected([150, 99], ExactOrRefused, "earlier collection", |history, timestamp| {
        history.recreate_table();
        history.read(90..95, 2, timestamp, &[]);
    });
}

#[test]
fn detect_commit_to_predecessor_in_history_of_successor() {
    assert_detected([149, 150], ExactOrRefused, "earlier collection", |history, timestamp| {
        history.recreate_table();
        history.commit(45..99, 1, &[(1, build_row(2, "slow"))], timestamp);
        history.read(90..95, 2, 150, &[]);
    });
}

#[test]
fn detect_precondition_on_successor_at_timestamp_of_predecessor() {
    assert_detected([150, 99], ExactOrRefused, "earlier collection", |history, read_timestamp| {
        history.recreate_table();
        let precondition = Precondition { collection: 2, range: KeyRange::ALL, read_timestamp };
        let call = build_conditional_commit(1, &[(2, build_row(1, "new"))], vec![precondition]);
        history.call("s1", 90..95, call, Reply::Committed { timestamp: 200 });
    });
}

#[test]
fn detect_dropped_table_that_is_read_as_current() {
    assert_detected([55, 65], ExactOrRefused, "as current", |history, start| {
        history.recreate_table();
        let slices = build_slices(1, KeyRange::ALL, &[build_row(1, "old")]);
        let call = Call::ReadFreshest { collections: vec![1] };
        history.call("reader", start..95, call, Reply::Read { timestamp: 100, slices });
    });
}

#[test]
fn detect_freshest_read_of_dropped_table_from_before_the_drop() {
    assert_detected([55, 65], ExactOrRefused, "as current", |history, start| {
        history.recreate_table();
        let slices = build_slices(1, KeyRange::ALL, &[]);
        let call = Call::ReadFreshest { collections: vec![1] };
        history.call("reader", start..95, call, Reply::Read { timestamp: 99, slices });
    });
}

#[test]
fn detect_commit_to_dropped_table() {
    assert_detected([55, 65], ExactOrRefused, "as current", |history, start| {
        history.recreate_table();
        history.commit(start..68, 1, &[(1, build_row(2, "late"))], 110);
    });
}

#[test]
fn detect_backup_without_table_or_row() {
    let rows = [build_row(1, "new")];
    for (invalid_rows, expected_text) in [(None, "lacks \"a/t\""), (Some(&[][..]), "lacks write")] {
        assert_detected(
            [Some(&rows[..]), invalid_rows],
            SavedAndAtomic,
            expected_text,
            |history, saved| {
                history.recreate_table();
                history.commit(90..95, 1, &[(2, rows[0])], 200);
                history.back_up(100..110, 250, saved);
            },
        );
    }
}

#[test]
fn detect_backup_below_acknowledged_commit() {
    assert_detected([100, 99], ForwardOnly, "is ordered at", |history, timestamp| {
        history.commit(30..40, 1, &[(1, build_row(1, "old"))], 100);
        history.back_up(50..60, timestamp, None);
    });
}
