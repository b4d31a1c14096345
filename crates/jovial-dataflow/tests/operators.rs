//! Compares each operator with a recomputation from its inputs.

use std::collections::BTreeMap;

use jovial_dataflow::{Operator, OperatorDataflow};
use jovial_types::{Row, Rows, Timestamp};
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
                let batches = dataflow.advance_to(timestamp);
                prop_assert!(batches.iter().all(|batch| batch.0 < timestamp));
                output.extend(batches);
            }
        }
        output.extend(dataflow.advance_to(Timestamp(updates.len() as u64)));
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
    assert_eq!(dataflow.advance_to(Timestamp(2)), [(Timestamp(1), create_rows("k", "NaN", 1))]);
    dataflow.insert_rows(0, Timestamp(2), &create_rows("k", "text", -1));
    let expected =
        [Row { key: b"k", value: b"4.5", diff: 1 }, Row { key: b"k", value: b"NaN", diff: -1 }];
    assert_eq!(dataflow.advance_to(Timestamp(3)), [(Timestamp(2), Rows::from_iter(expected))]);
}

#[test]
fn escape_separators_in_joined_values() {
    let mut dataflow = OperatorDataflow::new(Operator::Join, 3);
    for (input_index, value) in ["a,b", r"c\", ""].into_iter().enumerate() {
        dataflow.insert_rows(input_index, Timestamp(1), &create_rows("k", value, 2));
    }
    let expected = create_rows("k", r"a\,b,c\\,", 8);
    assert_eq!(dataflow.advance_to(Timestamp(2)), [(Timestamp(1), expected)]);
}
