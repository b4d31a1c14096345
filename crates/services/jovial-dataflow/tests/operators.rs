//! Compares each operator with a recomputation from its inputs.

use std::collections::BTreeMap;
use std::sync::Arc;
use std::time::Duration;

use jovial_dataflow::{MemoryBudget, Operator, OperatorDataflow};
use jovial_types::{ErrorKind, Row, Rows, Timestamp};
use proptest::prelude::*;
use proptest::test_runner::RngSeed;

type Contents = BTreeMap<(String, String), i64>;

fn add_row(contents: &mut Contents, key: &str, value: &str, diff: i64) {
    *contents.entry((key.to_owned(), value.to_owned())).or_default() += diff;
    contents.retain(|_, count| *count != 0);
}

fn add_rows(contents: &mut Contents, rows: &Rows) {
    for row in rows.iter() {
        let (key, value) = (str::from_utf8(row.key).unwrap(), str::from_utf8(row.value).unwrap());
        add_row(contents, key, value, row.diff);
    }
}

fn create_rows(key: &str, value: &str, diff: i64) -> Rows {
    Rows::from_iter([Row { key: key.as_bytes(), value: value.as_bytes(), diff }])
}

fn recompute_output(operator: Operator, [left, right]: &[Contents; 2]) -> Contents {
    let mut output = Contents::new();
    let mut totals = BTreeMap::<&str, (i64, i64)>::new();
    for ((key, value), count) in left.iter().chain(right) {
        let total = totals.entry(key).or_default();
        *total = (total.0 + count, total.1 + count * value.parse::<i64>().unwrap());
        if operator == Operator::Union {
            add_row(&mut output, key, value, *count);
        }
    }
    for (key, (count, sum)) in totals {
        match operator {
            Operator::Count if count != 0 => add_row(&mut output, key, &count.to_string(), 1),
            Operator::Sum if (count, sum) != (0, 0) => {
                add_row(&mut output, key, &sum.to_string(), 1)
            }
            _ => {}
        }
    }
    for ((key, left_value), left_count) in left.iter().filter(|_| operator == Operator::Join) {
        for ((_, right_value), right_count) in right.iter().filter(|(row, _)| row.0 == *key) {
            let value = format!("{left_value},{right_value}");
            add_row(&mut output, key, &value, left_count * right_count);
        }
    }
    output
}

proptest! {
    #![proptest_config(ProptestConfig { rng_seed: RngSeed::Fixed(1), ..ProptestConfig::default() })]

    #[test]
    fn match_recomputation_at_every_timestamp(
        operator in prop::sample::select(
            &[Operator::Count, Operator::Sum, Operator::Union, Operator::Join][..]
        ),
        updates in prop::collection::vec((0..2usize, "[a-c]", -2..3i64, -2..3i64), 1..40),
        batch_size in 1..8usize,
    ) {
        let mut dataflow = OperatorDataflow::new(operator, 2);
        let mut output = BTreeMap::new();
        for (index, (input_index, key, value, diff)) in updates.iter().enumerate() {
            let timestamp = Timestamp(index as u64);
            dataflow.insert_rows(*input_index, timestamp, &create_rows(key, &value.to_string(), *diff));
            if index % batch_size == 0 {
                let batches = dataflow.advance_to(timestamp).unwrap();
                prop_assert!(batches.iter().all(|batch| batch.0 < timestamp));
                output.extend(batches);
            }
        }
        output.extend(dataflow.advance_to(Timestamp(updates.len() as u64)).unwrap());
        let (mut inputs, mut actual) = (<[Contents; 2]>::default(), Contents::new());
        for (index, (input_index, key, value, diff)) in updates.iter().enumerate() {
            add_row(&mut inputs[*input_index], key, &value.to_string(), *diff);
            add_rows(&mut actual, &output.remove(&Timestamp(index as u64)).unwrap_or_default());
            prop_assert_eq!(&actual, &recompute_output(operator, &inputs));
        }
    }
}

#[test]
fn report_nan_until_malformed_number_is_retracted() {
    let mut dataflow = OperatorDataflow::new(Operator::Sum, 1);
    dataflow.insert_rows(0, Timestamp(1), &create_rows("k", "1.5", 3));
    dataflow.insert_rows(0, Timestamp(1), &create_rows("k", "text", 1));
    assert_eq!(
        dataflow.advance_to(Timestamp(2)).unwrap(),
        [(Timestamp(1), create_rows("k", "NaN", 1))]
    );
    dataflow.insert_rows(0, Timestamp(2), &create_rows("k", "text", -1));
    let expected =
        [Row { key: b"k", value: b"4.5", diff: 1 }, Row { key: b"k", value: b"NaN", diff: -1 }];
    assert_eq!(
        dataflow.advance_to(Timestamp(3)).unwrap(),
        [(Timestamp(2), Rows::from_iter(expected))]
    );
}

#[test]
fn report_nan_when_counts_of_malformed_values_cancel() {
    let updates: &[_] = &[(0, "5", 1), (0, "n/a", 1), (0, "N/A", -1)];
    assert_eq!(compute_output(Operator::Sum, 1, &[updates]), Ok(vec![("NaN".to_owned(), 1)]));
    let corrections: &[_] = &[(0, "n/a", -1), (0, "N/A", 1)];
    let actual = compute_output(Operator::Sum, 1, &[updates, corrections]);
    assert_eq!(actual, Ok(vec![("5".to_owned(), 1)]));
}

#[test]
fn escape_separators_in_joined_values() {
    let mut dataflow = OperatorDataflow::new(Operator::Join, 3);
    for (input_index, value) in ["a,b", r"c\", ""].into_iter().enumerate() {
        dataflow.insert_rows(input_index, Timestamp(1), &create_rows("k", value, 2));
    }
    let expected = create_rows("k", r"a\,b,c\\,", 8);
    assert_eq!(dataflow.advance_to(Timestamp(2)).unwrap(), [(Timestamp(1), expected)]);
}

/// Applies each list of `(input_index, value, diff)` at its own timestamp, all with one key.
fn compute_output(
    operator: Operator,
    input_count: usize,
    steps: &[&[(usize, &str, i64)]],
) -> Result<Vec<(String, i64)>, String> {
    let (mut dataflow, mut output) =
        (OperatorDataflow::new(operator, input_count), Contents::new());
    for (updates, timestamp) in steps.iter().zip((0..).map(Timestamp)) {
        for (input_index, value, diff) in *updates {
            dataflow.insert_rows(*input_index, timestamp, &create_rows("k", value, *diff));
        }
        let batches = dataflow.advance_to(timestamp.next()).map_err(|error| error.message)?;
        batches.iter().for_each(|(_, rows)| add_rows(&mut output, rows));
    }
    Ok(output.into_iter().map(|((_, value), count)| (value, count)).collect())
}

const MAX: i64 = i64::MAX;
const MAX_TEXT: &str = "9223372036854775807";

#[test]
fn compute_exact_results_from_counts_at_the_limit() {
    let wrapping_to_zero: &[_] = &[(0, "1", MAX), (0, "2", MAX), (1, "3", 2)];
    let cases: [(_, &[&[_]], _); 5] = [
        (Operator::Count, &[wrapping_to_zero], ("18446744073709551616", 1)),
        (Operator::Sum, &[wrapping_to_zero], ("27670116110564327427", 1)),
        (Operator::Sum, &[&[(0, MAX_TEXT, MAX)]], ("85070591730234615847396907784232501249", 1)),
        (Operator::Union, &[&[(0, "v", MAX)], &[(1, "v", -MAX)], &[(1, "v", MAX)]], ("v", MAX)),
        (Operator::Join, &[&[(0, "a", MAX), (1, "b", -1)]], ("a,b", -MAX)),
    ];
    for (operator, steps, (value, count)) in cases {
        assert_eq!(compute_output(operator, 2, steps), Ok(vec![(value.to_owned(), count)]));
    }
}

#[test]
fn refuse_results_that_overflow() {
    let cases: [(_, _, &[&[_]]); 8] = [
        (Operator::Sum, 3, &[&[(0, MAX_TEXT, MAX), (1, MAX_TEXT, MAX), (2, MAX_TEXT, MAX)]]),
        (Operator::Union, 2, &[&[(0, "v", MAX), (1, "v", MAX)]]),
        (Operator::Union, 2, &[&[(0, "v", MAX)], &[(1, "v", 1)]]),
        (Operator::Union, 2, &[&[(0, "v", 1)], &[(1, "v", MAX)]]),
        (Operator::Union, 1, &[&[(0, "v", i64::MIN)]]),
        (Operator::Join, 2, &[&[(0, "a", 1 << 32), (1, "b", 1 << 32)]]),
        (Operator::Join, 2, &[&[(0, "a", 1 << 31), (1, "b", 1 << 31)], &[(0, "a", 1 << 31)]]),
        // The product is 2^186, which is 0 modulo 2^128.
        (Operator::Join, 3, &[&[(0, "a", 1 << 62), (1, "b", 1 << 62), (2, "c", 1 << 62)]]),
    ];
    for (operator, input_count, steps) in cases {
        let message = compute_output(operator, input_count, steps).unwrap_err();
        assert!(message.contains("overflow"), "steps={steps:?}: {message}");
    }
}

#[test]
fn refuse_join_whose_output_exceeds_the_memory_limit() {
    let values: Vec<_> = (0..400).map(|index| format!("{index:050000}")).collect();
    let updates = (0..2).flat_map(|input| values.iter().map(move |value| (input, &**value, 1)));
    let message = compute_output(Operator::Join, 2, &[&updates.collect::<Vec<_>>()]).unwrap_err();
    assert!(message.contains("too large"), "{message}");
}

/// Enumerating the pairs would take most of an hour.
#[test]
fn refuse_join_of_skewed_key_without_enumerating_its_pairs() {
    let (sender, receiver) = std::sync::mpsc::channel();
    std::thread::spawn(move || {
        let values: Vec<_> = (0..1_000_000).map(|index| index.to_string()).collect();
        let updates = (0..2).flat_map(|input| values.iter().map(move |value| (input, &**value, 1)));
        sender.send(compute_output(Operator::Join, 2, &[&updates.collect::<Vec<_>>()]))
    });
    let message = receiver.recv_timeout(Duration::from_secs(120)).unwrap().unwrap_err();
    assert!(message.contains("too large"), "{message}");
}

#[test]
fn compute_empty_join_whose_first_inputs_share_a_skewed_key() {
    let values: Vec<_> = (0..3000).map(|index| index.to_string()).collect();
    let updates = (0..2).flat_map(|input| values.iter().map(move |value| (input, &**value, 1)));
    assert_eq!(compute_output(Operator::Join, 3, &[&updates.collect::<Vec<_>>()]), Ok(Vec::new()));
}

#[test]
fn compute_empty_join_whose_skewed_key_moves_to_the_other_input() {
    let values: Vec<_> = (0..3000).map(|index| index.to_string()).collect();
    let list_updates = |input, diff| values.iter().map(move |value| (input, &**value, diff));
    let first = Vec::from_iter(list_updates(1, 1));
    let second = Vec::from_iter(list_updates(0, 1).chain(list_updates(1, -1)));
    assert_eq!(compute_output(Operator::Join, 2, &[&first, &second]), Ok(Vec::new()));
}

const OPERATORS: [Operator; 4] = [Operator::Count, Operator::Sum, Operator::Union, Operator::Join];

proptest! {
    #![proptest_config(ProptestConfig { rng_seed: RngSeed::Fixed(1), ..ProptestConfig::default() })]

    #[test]
    fn match_product_of_three_inputs_that_change_together(
        steps in prop::collection::vec(
            prop::collection::vec((0..3usize, prop::sample::select(&["a", "b", "c"][..]), -1..2i64), 0..16),
            1..8,
        ),
    ) {
        let mut expected = Contents::new();
        let list_updates = |input| steps.iter().flatten().filter(move |update| update.0 == input);
        for (_, first, first_diff) in list_updates(0) {
            for (_, second, second_diff) in list_updates(1) {
                for (_, third, third_diff) in list_updates(2) {
                    let value = format!("{first},{second},{third}");
                    add_row(&mut expected, "k", &value, first_diff * second_diff * third_diff);
                }
            }
        }
        let expected = expected.into_iter().map(|((_, value), count)| (value, count)).collect();
        let steps = Vec::from_iter(steps.iter().map(Vec::as_slice));
        prop_assert_eq!(compute_output(Operator::Join, 3, &steps), Ok(expected));
    }

    /// A panic would end the worker, with its other views.
    #[test]
    fn compute_or_refuse_extreme_inputs(
        operator in prop::sample::select(&OPERATORS[..]),
        updates in prop::collection::vec(
            (
                0..3usize,
                prop::sample::select(
                    &["", "-", "é.é", "-0.999999999999999999", "-9223372036854775808", MAX_TEXT][..]
                ),
                prop::sample::select(&[i64::MIN, -MAX, -1, 0, 1, 1 << 20, MAX][..]),
            ),
            1..24,
        ),
        step_size in 1..8usize,
    ) {
        if let Err(message) = compute_output(operator, 3, &Vec::from_iter(updates.chunks(step_size))) {
            prop_assert!(message.contains("overflow"), "{message}");
        }
    }
}

const BUDGET_BYTES: usize = 8 << 20;

/// Adds `diff` to a row of 1 KB in both inputs for each of `keys`, and advances past `timestamp`.
fn apply_keys(
    dataflow: &mut OperatorDataflow,
    timestamp: u64,
    keys: std::ops::Range<u64>,
    diff: i64,
) -> jovial_types::Result<()> {
    for rows in keys.map(|key| create_rows(&format!("{key:01000}"), "text", diff)) {
        (0..2).for_each(|input| dataflow.insert_rows(input, Timestamp(timestamp), &rows));
    }
    dataflow.advance_to(Timestamp(timestamp + 1)).map(drop)
}

#[test]
fn fail_only_the_dataflow_that_exceeds_the_memory_budget() {
    let budget = Arc::new(MemoryBudget::new(BUDGET_BYTES));
    for (operator, step_size) in OPERATORS.into_iter().flat_map(|it| [(it, 10), (it, 10_000)]) {
        let create_dataflow = || OperatorDataflow::with_budget(operator, 2, Arc::clone(&budget));
        let (mut large, mut small) = (create_dataflow(), create_dataflow());
        let mut starts = (0..10_000).step_by(step_size as usize);
        let result =
            starts.try_for_each(|it| apply_keys(&mut large, it, it..it + step_size, 1 << 20));
        assert!(result.unwrap_err().message.contains("worker's memory"), "{operator:?}");
        apply_keys(&mut small, 0, 0..10, 1).unwrap();
        drop(large);
        apply_keys(&mut small, 1, 0..1000, 1).unwrap();
    }
}

#[test]
fn release_memory_of_retracted_rows() {
    for operator in OPERATORS {
        let budget = Arc::new(MemoryBudget::new(BUDGET_BYTES / 32));
        let mut dataflow = OperatorDataflow::with_budget(operator, 2, budget);
        for key in 0..3000 {
            apply_keys(&mut dataflow, 2 * key, key..key + 1, 1 << 20).unwrap();
            apply_keys(&mut dataflow, 2 * key + 1, key..key + 1, -1 << 20).unwrap();
        }
    }
}

/// Inserts a row of 1 KB for each of `keys`. A union needs 1.5 KB for each, and then 2 KB.
fn insert_keys(dataflow: &mut OperatorDataflow, timestamp: u64, keys: std::ops::Range<u64>) {
    for rows in keys.map(|key| create_rows(&format!("{key:01000}"), "text", 1)) {
        dataflow.insert_rows(0, Timestamp(timestamp), &rows);
    }
}

/// Asserts that a running dataflow waits for the memory of 1,500 keys until `release_memory`.
fn assert_waits_for_memory(budget: &Arc<MemoryBudget>, release_memory: impl FnOnce()) {
    let mut dataflow = OperatorDataflow::with_budget(Operator::Union, 1, Arc::clone(budget));
    dataflow.advance_to(Timestamp(1)).unwrap();
    let (sender, receiver) = std::sync::mpsc::channel();
    std::thread::spawn(move || {
        insert_keys(&mut dataflow, 1, 0..1500);
        sender.send(dataflow.advance_to(Timestamp(2)).map(drop))
    });
    let early_result = receiver.recv_timeout(Duration::from_millis(500));
    assert!(early_result.is_err(), "the dataflow did not wait: {early_result:?}");
    release_memory();
    receiver.recv().unwrap().unwrap();
}

#[test]
fn wait_for_pending_input_of_dataflow_that_does_not_fit() {
    let budget = Arc::new(MemoryBudget::new(BUDGET_BYTES));
    let mut large = OperatorDataflow::with_budget(Operator::Union, 1, Arc::clone(&budget));
    insert_keys(&mut large, 0, 0..4500);
    large.check_insertions().unwrap();
    assert_waits_for_memory(&budget, || {
        insert_keys(&mut large, 0, 4500..9000);
        assert!(large.check_insertions().unwrap_err().message.contains("does not fit"));
        drop(large);
    });
}

#[test]
fn wait_until_output_of_other_dataflow_is_dropped() {
    let budget = Arc::new(MemoryBudget::new(BUDGET_BYTES));
    let mut other = OperatorDataflow::with_budget(Operator::Union, 1, Arc::clone(&budget));
    insert_keys(&mut other, 0, 0..3000);
    let output = other.advance_to(Timestamp(1)).unwrap();
    assert_waits_for_memory(&budget, || drop(output));
}

#[test]
fn complete_concurrent_batches_that_each_need_most_of_the_budget() {
    let budget = Arc::new(MemoryBudget::new(BUDGET_BYTES));
    std::thread::scope(|scope| {
        for thread_index in 0..12 {
            let mut dataflow = OperatorDataflow::with_budget(Operator::Union, 1, budget.clone());
            scope.spawn(move || {
                for timestamp in 0..20 {
                    let key_count = [1, 30, 100, 1000, 3400][(thread_index + timestamp) % 5];
                    insert_keys(&mut dataflow, timestamp as u64, 0..key_count);
                    dataflow.advance_to(Timestamp(timestamp as u64 + 1)).unwrap();
                }
            });
        }
    });
}

#[test]
fn fail_dataflow_without_waiting_for_small_output() {
    let budget = Arc::new(MemoryBudget::new(BUDGET_BYTES));
    let mut other = OperatorDataflow::with_budget(Operator::Union, 1, Arc::clone(&budget));
    insert_keys(&mut other, 0, 0..100);
    let _output = other.advance_to(Timestamp(1)).unwrap();
    let (sender, receiver) = std::sync::mpsc::channel();
    std::thread::spawn(move || {
        let mut large = OperatorDataflow::with_budget(Operator::Union, 1, budget);
        insert_keys(&mut large, 0, 0..9000);
        sender.send(large.check_insertions())
    });
    let result = receiver.recv_timeout(Duration::from_secs(60)).unwrap();
    assert!(result.unwrap_err().message.contains("does not fit"));
}

/// Starts a union of `tenant` that sends its output for `key_count` keys to `sender`.
fn spawn_union(
    budget: &Arc<MemoryBudget>,
    tenant: &str,
    key_count: u64,
    sender: &std::sync::mpsc::Sender<Vec<(Timestamp, Rows)>>,
) {
    let mut dataflow = OperatorDataflow::with_tenant(Operator::Union, 1, budget.clone(), tenant);
    let sender = sender.clone();
    std::thread::spawn(move || {
        insert_keys(&mut dataflow, 0, 0..key_count);
        sender.send(dataflow.advance_to(Timestamp(1)).unwrap())
    });
}

#[test]
fn pass_queued_dataflows_of_backlogged_tenant() {
    let (budget, timeout) = (Arc::new(MemoryBudget::new(BUDGET_BYTES)), Duration::from_secs(60));
    let _idle = OperatorDataflow::with_tenant(Operator::Union, 1, budget.clone(), "quiet");
    let (noisy_sender, noisy_outputs) = std::sync::mpsc::channel();
    (0..8).for_each(|_| spawn_union(&budget, "noisy", 1500, &noisy_sender));
    let stalled_output = noisy_outputs.recv_timeout(timeout).unwrap();
    assert!(noisy_outputs.recv_timeout(Duration::from_millis(500)).is_err());

    let (quiet_sender, quiet_outputs) = std::sync::mpsc::channel();
    spawn_union(&budget, "quiet", 1000, &quiet_sender);
    quiet_outputs.recv_timeout(timeout).unwrap();
    drop(stalled_output);
    (1..8).for_each(|_| drop(noisy_outputs.recv_timeout(timeout).unwrap()));
}

#[test]
fn count_append_buffers_of_undropped_outputs() {
    let (budget, timeout) = (Arc::new(MemoryBudget::new(64 << 20)), Duration::from_secs(60));
    let (sender, outputs) = std::sync::mpsc::channel();
    // Each output has 12 MB, and its append 16 MiB.
    (0..4).for_each(|_| spawn_union(&budget, "t", 6000, &sender));
    let first_outputs = Vec::from_iter((0..3).map(|_| outputs.recv_timeout(timeout).unwrap()));
    assert!(outputs.recv_timeout(Duration::from_secs(1)).is_err(), "no dataflow waits");
    drop(first_outputs);
    outputs.recv_timeout(timeout).unwrap();
}

#[test]
fn pass_first_dataflow_that_waits_for_outputs_of_other_tenants() {
    let budget = Arc::new(MemoryBudget::new(BUDGET_BYTES));
    let (sender, outputs) = std::sync::mpsc::channel();
    spawn_union(&budget, "throttled", 2500, &sender);
    let stalled_output = outputs.recv().unwrap();
    // Its pending input makes it first, and the rest of its batch does not fit beside that output.
    let mut large = OperatorDataflow::with_tenant(Operator::Union, 1, budget.clone(), "large");
    insert_keys(&mut large, 0, 0..500);
    let large = std::thread::spawn(move || {
        insert_keys(&mut large, 0, 500..3000);
        large.check_insertions()
    });
    spawn_union(&budget, "quiet", 300, &sender);
    let timeout = Duration::from_secs(60);
    outputs.recv_timeout(timeout).expect("the small batch waits for other tenants");
    assert_eq!(large.join().unwrap().unwrap_err().kind, ErrorKind::Overloaded);

    // The restarted dataflow waits for the output, behind the other tenants.
    spawn_union(&budget, "large", 3000, &sender);
    spawn_union(&budget, "quiet", 300, &sender);
    let count_rows = |output: Vec<(_, Rows)>| output.iter().flat_map(|it| it.1.iter()).count();
    assert_eq!(count_rows(outputs.recv_timeout(timeout).unwrap()), 300);
    drop(stalled_output);
    assert_eq!(count_rows(outputs.recv_timeout(timeout).unwrap()), 3000);
}

/// Returns whether a third tenant's batch has passed a dataflow that cannot restart, while that waits.
/// Its rows have the counts 1 and `other_count`.
fn run_batch_behind_dataflow_whose_snapshot_exceeds_the_budget(other_count: i64) -> bool {
    let budget = Arc::new(MemoryBudget::new(BUDGET_BYTES));
    let mut large = OperatorDataflow::with_tenant(Operator::Union, 1, budget.clone(), "large");
    for timestamp in 0..20 {
        for key in 500 * timestamp..500 * (timestamp + 1) {
            let rows =
                create_rows(&format!("{key:01000}"), "text", [1, other_count][key as usize % 2]);
            large.insert_rows(0, Timestamp(timestamp), &rows);
        }
        large.advance_to(Timestamp(timestamp + 1)).unwrap();
    }
    let (sender, outputs) = std::sync::mpsc::channel();
    spawn_union(&budget, "throttled", 2500, &sender);
    let stalled_output = outputs.recv().unwrap();
    insert_keys(&mut large, 20, 0..500);
    let large = std::thread::spawn(move || {
        insert_keys(&mut large, 20, 500..3000);
        large.check_insertions()
    });
    spawn_union(&budget, "quiet", 300, &sender);
    // A restart would come after 2 s, and the expected one may take longer on a busy machine.
    let timeout = Duration::from_secs(if other_count < 0 { 60 } else { 4 });
    let has_passed = outputs.recv_timeout(timeout).is_ok();
    drop(stalled_output);
    large.join().unwrap().expect("the dataflow has restarted");
    has_passed
}

#[test]
fn restart_no_dataflow_whose_snapshot_exceeds_the_budget() {
    run_batch_behind_dataflow_whose_snapshot_exceeds_the_budget(1);
}

/// A known issue: the estimate of a snapshot takes those rows for retractions.
#[test]
#[should_panic(expected = "the dataflow has restarted")]
fn restart_no_dataflow_whose_snapshot_has_negative_counts() {
    run_batch_behind_dataflow_whose_snapshot_exceeds_the_budget(-1);
}

/// A known issue: only a restart lets other tenants pass the first dataflow.
#[test]
#[should_panic(expected = "a third tenant's batch waits")]
fn pass_dataflow_whose_snapshot_exceeds_the_budget() {
    let has_passed = run_batch_behind_dataflow_whose_snapshot_exceeds_the_budget(1);
    assert!(has_passed, "a third tenant's batch waits");
}

#[test]
fn complete_batch_of_tenant_whose_restarted_dataflow_is_gone() {
    let budget = Arc::new(MemoryBudget::new(BUDGET_BYTES));
    let (sender, outputs) = std::sync::mpsc::channel();
    spawn_union(&budget, "throttled", 2500, &sender);
    let _stalled_output = outputs.recv().unwrap();
    let mut large =
        OperatorDataflow::with_tenant(Operator::Union, 1, budget.clone(), "large").with_view_id(1);
    insert_keys(&mut large, 0, 0..500);
    spawn_union(&budget, "quiet", 300, &sender);
    insert_keys(&mut large, 0, 500..3000);
    drop(large);
    drop(outputs.recv_timeout(Duration::from_secs(60)).unwrap());
    spawn_union(&budget, "large", 300, &sender);
    outputs.recv_timeout(Duration::from_secs(60)).expect("the tenant is still backlogged");
}

#[test]
fn end_wait_of_cancelled_dataflow() {
    let (budget, timeout) = (Arc::new(MemoryBudget::new(BUDGET_BYTES)), Duration::from_secs(60));
    let (sender, outputs) = std::sync::mpsc::channel();
    spawn_union(&budget, "throttled", 2500, &sender);
    let _stalled_output = outputs.recv().unwrap();
    let mut large = OperatorDataflow::with_tenant(Operator::Union, 1, budget.clone(), "large");
    let cancel = large.create_canceller();
    let (result_sender, results) = std::sync::mpsc::channel();
    std::thread::spawn(move || {
        insert_keys(&mut large, 0, 0..3000);
        result_sender.send(large.check_insertions())
    });
    assert!(results.recv_timeout(Duration::from_millis(300)).is_err(), "the batch does not wait");
    cancel();
    assert_eq!(results.recv_timeout(timeout).unwrap().unwrap_err().kind, ErrorKind::Overloaded);
}

/// A known issue: an output keeps its memory for as long as its append waits.
#[test]
#[should_panic(expected = "the batch waits for other tenants' outputs")]
fn complete_batch_that_does_not_fit_beside_outputs_of_other_tenants() {
    let budget = Arc::new(MemoryBudget::new(BUDGET_BYTES));
    let (sender, outputs) = std::sync::mpsc::channel();
    spawn_union(&budget, "throttled", 2500, &sender);
    let _stalled_output = outputs.recv().unwrap();
    spawn_union(&budget, "large", 3000, &sender);
    let result = outputs.recv_timeout(Duration::from_secs(3));
    result.expect("the batch waits for other tenants' outputs");
}

#[test]
fn restart_only_growing_dataflow_while_heap_has_no_room() {
    let budget = Arc::new(MemoryBudget::new(BUDGET_BYTES).with_heap_check(|| false));
    let mut dataflow = OperatorDataflow::with_budget(Operator::Join, 2, budget);
    for timestamp in 0..100 {
        apply_keys(&mut dataflow, timestamp, 0..10, [1, -1][timestamp as usize % 2]).unwrap();
    }
    assert_eq!(apply_keys(&mut dataflow, 100, 0..500, 1).unwrap_err().kind, ErrorKind::Overloaded);
}
