use std::cell::Cell;
use std::rc::Rc;
use std::str::FromStr;

use differential_dataflow::operators::CountTotal;
use differential_dataflow::{AsCollection, VecCollection};
use jovial_types::{Error, Result};
use timely::dataflow::operators::OkErr;
use timely::dataflow::operators::vec::Map;

use crate::decimal::{Decimal, format_decimal, parse_decimal};
use crate::integer::CheckedInteger;
use crate::join::join_by_key;

pub(crate) type KeyValue = (Vec<u8>, Vec<u8>);
pub(crate) type Diff = CheckedInteger;
pub(crate) type Relation<'scope> = VecCollection<'scope, u64, KeyValue, Diff>;

/// The count of a key's numbers, the number of its distinct other values, and the sum of the numbers.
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
    ///
    /// A join adds the size of its rows to `joined_bytes`, and omits them once that is above
    /// `MAX_JOIN_OUTPUT_BYTES`. The output is then invalid.
    pub(crate) fn render<'scope>(
        self,
        inputs: Vec<Relation<'scope>>,
        joined_bytes: &Rc<Cell<usize>>,
    ) -> Relation<'scope> {
        let inputs = inputs.into_iter();
        let output = match self {
            Self::Count | Self::Sum => inputs.reduce(Relation::concat).map(|i| self.aggregate(i)),
            Self::Union => inputs.reduce(Relation::concat),
            Self::Join => inputs
                .map(escape_values)
                .reduce(|left, right| join_by_key(left, right, Rc::clone(joined_bytes))),
        };
        output.expect("a view has at least one input")
    }

    /// Accumulates in the difference, so the state is one entry per key, and one per row that is not
    /// a number. Those are counted apart, or a negative count of one value would cancel another.
    fn aggregate(self, input: Relation<'_>) -> Relation<'_> {
        let (numbers, malformed_rows) =
            input.inner.ok_err(move |((key, value), timestamp, diff)| {
                match if self == Self::Sum {
                    parse_decimal(&value)
                } else {
                    Some(Decimal::default())
                } {
                    Some((integer, fraction)) => Ok((
                        key,
                        timestamp,
                        (diff, Diff::default(), (integer * diff, fraction * diff)),
                    )),
                    None => Err(((key, value), timestamp, diff)),
                }
            });
        let malformed_values = malformed_rows.as_collection().count_total().inner.map(
            |(((key, _), _), timestamp, diff)| {
                (key, timestamp, (Diff::default(), Diff::new(diff as i64), Decimal::default()))
            },
        );
        let totals = numbers.as_collection().concat(malformed_values.as_collection()).count_total();
        let output = totals.inner.map(move |((key, total), timestamp, diff)| {
            match self.format_total(total) {
                Some(text) => ((key, text.into_bytes()), timestamp, Diff::new(diff as i64)),
                None => ((key, Vec::new()), timestamp, Diff::OVERFLOW),
            }
        });
        output.as_collection()
    }

    /// Returns `None` after an overflow.
    fn format_total(self, (row_count, malformed_count, sum): Accumulator) -> Option<String> {
        match self {
            Self::Sum if malformed_count.get_value()? != 0 => Some("NaN".to_owned()),
            Self::Sum => format_decimal(sum),
            _ => Some(row_count.get_value()?.to_string()),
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
