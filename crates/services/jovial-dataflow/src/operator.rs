use std::str::FromStr;

use jovial_types::{Error, Result};

/// An error quotes no more of a plan, since a worker logs it at each retry.
const MAX_QUOTED_BYTES: usize = 64;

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
                "unknown view operator {:?}: expected count, sum, union or join",
                &name[..name.floor_char_boundary(MAX_QUOTED_BYTES)]
            ))),
        }
    }
}

impl Operator {
    /// Returns the lowest number of inputs that the operator accepts.
    pub fn get_min_input_count(self) -> usize {
        if self == Self::Join { 2 } else { 1 }
    }
}
