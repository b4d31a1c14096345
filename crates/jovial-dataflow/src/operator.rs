use std::num::Wrapping;
use std::str::FromStr;

use differential_dataflow::operators::CountTotal;
use differential_dataflow::{AsCollection, VecCollection};
use jovial_types::{Error, Result};
use timely::dataflow::operators::vec::Map;

use crate::decimal::{Decimal, format_decimal, parse_decimal};

pub(crate) type KeyValue = (Vec<u8>, Vec<u8>);
pub(crate) type Diff = Wrapping<i64>;
pub(crate) type Relation<'scope> = VecCollection<'scope, u64, KeyValue, Diff>;

/// The row count of a key, the count of its rows that are not numbers, and the sum of the others.
type Accumulator = (Diff, Diff, Decimal);

/// What a view computes from its inputs.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Operator {
    /// One row per key of the inputs, with its row count in decimal.
    Count,
    /// One row per key of the inputs, with the exact sum of its decimal values. The value is `NaN`
    /// while the key has a row that is not a number.
    Sum,
    /// Every row of every input.
    Union,
    /// One row for each combination of rows, one from each input, that have the same key. Its value
    /// is their values separated by `,`, with `\` before each `,` and `\` in them.
    Join,
}

impl FromStr for Operator {
    type Err = Error;

    fn from_str(name: &str) -> Result<Self> {
        match name {
            "count" => Ok(Self::Count),
            "sum" => Ok(Self::Sum),
            "union" => Ok(Self::Union),
            "join" => Ok(Self::Join),
            _ => Err(Error::invalid(format!(
                "unknown view operator {name:?}: expected count, sum, union or join"
            ))),
        }
    }
}

impl Operator {
    /// Returns the lowest number of inputs that the operator accepts.
    pub fn get_min_input_count(self) -> usize {
        if self == Self::Join { 2 } else { 1 }
    }

    /// Adds the operator to the dataflow of `inputs`, which must not be empty.
    pub(crate) fn render(self, inputs: Vec<Relation<'_>>) -> Relation<'_> {
        let inputs = inputs.into_iter();
        let output = match self {
            Self::Count | Self::Sum => inputs.reduce(Relation::concat).map(|i| self.aggregate(i)),
            Self::Union => inputs.reduce(Relation::concat),
            Self::Join => inputs.map(escape_values).reduce(join_by_key),
        };
        output.expect("a view has at least one input")
    }

    /// Accumulates in the difference, so the state is one entry per key and not one per row.
    fn aggregate(self, input: Relation<'_>) -> Relation<'_> {
        let accumulators = input.inner.map(move |((key, value), timestamp, diff)| {
            (key, timestamp, self.create_accumulator(&value, diff))
        });
        let totals = accumulators.as_collection().count_total();
        let output = totals.inner.map(move |((key, total), timestamp, diff)| {
            ((key, self.format_total(total).into_bytes()), timestamp, Wrapping(diff as i64))
        });
        output.as_collection()
    }

    fn create_accumulator(self, value: &[u8], diff: Diff) -> Accumulator {
        let number =
            if self == Self::Sum { parse_decimal(value) } else { Some(Decimal::default()) };
        let factor = Wrapping(i128::from(diff.0));
        match number {
            Some((integer, fraction)) => (diff, Wrapping(0), (integer * factor, fraction * factor)),
            None => (diff, diff, Decimal::default()),
        }
    }

    fn format_total(self, (row_count, malformed_count, sum): Accumulator) -> String {
        match self {
            Self::Sum if malformed_count.0 != 0 => "NaN".to_owned(),
            Self::Sum => format_decimal(sum),
            _ => row_count.to_string(),
        }
    }
}

fn escape_values(input: Relation<'_>) -> Relation<'_> {
    input.map(|(key, value)| {
        let mut escaped = Vec::with_capacity(value.len());
        for byte in value {
            if matches!(byte, b',' | b'\\') {
                escaped.push(b'\\');
            }
            escaped.push(byte);
        }
        (key, escaped)
    })
}

fn join_by_key<'scope>(left: Relation<'scope>, right: Relation<'scope>) -> Relation<'scope> {
    left.join_map(right, |key, left, right| (key.clone(), [left, &b","[..], right].concat()))
}
