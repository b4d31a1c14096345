use jovial_check::Promise;
use jovial_check::history::*;

use crate::builder::*;

const FAILED: Reply = Reply::Failed(Failure::Conflict);
const UNKNOWN: Reply = Reply::Failed(Failure::Indeterminate);

fn committed_at(timestamp: u64) -> Reply {
    Reply::Committed { timestamp }
}

/// Each of `epochs` is the position that an opening returned, and the replies to its transactions.
/// A transaction writes the key `10 * epoch + position`. All overlap in time.
fn build_history(epochs: &[(u64, &[Reply])]) -> History {
    let mut history = History::default();
    for (epoch, &(position, replies)) in (1..).zip(epochs) {
        history.observe("opener", epoch, Observation::StreamOpened { stream: 1, epoch, position });
        for (position, reply) in (position..).zip(replies) {
            let (key, commit) = (10 * epoch + position, CallId(0));
            let (process, call) =
                (format!("writer-{key}"), build_commit(1, &[(1, build_row(key, ""))]));
            let submitted =
                Observation::Submitted { commit, stream: 1, epoch, position, is_merged: false };
            history.call(&process, 10..20, call, reply.clone()).observe(&process, 10, submitted);
        }
    }
    history
}

fn add_read(mut history: History, keys: &[u64]) -> History {
    let rows = Vec::from_iter(keys.iter().map(|key| build_row(*key, "")));
    let reply = Reply::Read { timestamp: 900, slices: build_slices(1, KeyRange::ALL, &rows) };
    history.call("reader", 30..40, Call::Read { collections: vec![1], timestamp: None }, reply);
    history
}

#[test]
fn accept_prefix_that_the_successor_continues() {
    let first = [committed_at(100), UNKNOWN, UNKNOWN, FAILED];
    add_read(build_history(&[(0, &first), (2, &[committed_at(200)])]), &[10, 11, 22])
        .assert_valid();
}

#[test]
fn report_timestamps_that_do_not_rise() {
    for second in [99, 100] {
        build_history(&[(0, &[committed_at(100), committed_at(second)])])
            .assert_violation(Promise::ForwardOnly, "did not commit after");
    }
}

#[test]
fn report_commit_after_a_failed_or_missing_one() {
    build_history(&[(0, &[FAILED, committed_at(100)])])
        .assert_violation(Promise::SavedAndAtomic, "committed without");
    add_read(build_history(&[(0, &[UNKNOWN, UNKNOWN])]), &[11])
        .assert_violation(Promise::SavedAndAtomic, "committed without");
}

#[test]
fn report_position_that_commits_twice() {
    let history = add_read(build_history(&[(0, &[UNKNOWN]), (0, &[committed_at(100)])]), &[10, 20]);
    history.assert_violation(Promise::SavedAndAtomic, "both committed");
    history.assert_violation(Promise::Fenced, "resumed at 0");
}

#[test]
fn report_opening_that_skips_a_transaction() {
    add_read(build_history(&[(0, &[UNKNOWN]), (1, &[committed_at(100)])]), &[21])
        .assert_violation(Promise::SavedAndAtomic, "resumed at 1");
}
