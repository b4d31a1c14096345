//! The integer of every count and sum in a dataflow.

use std::ops::{Add, Mul};

/// A 128-bit integer that is exact or has overflowed. Every operation on an overflowed value
/// overflows, and such a value is not zero, so consolidation cannot hide it.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub(crate) struct CheckedInteger(i128);

impl CheckedInteger {
    pub const ZERO: Self = Self(0);
    const OVERFLOW: Self = Self(i128::MIN);

    pub fn new(value: impl Into<i128>) -> Self {
        Self(value.into())
    }

    /// Returns `None` after an overflow.
    pub fn get_value(self) -> Option<i128> {
        (self != Self::OVERFLOW).then_some(self.0)
    }

    /// Returns `None` if the magnitude is above `i64::MAX`.
    pub fn to_count(self) -> Option<i64> {
        i64::try_from(self.0).ok().filter(|count| *count != i64::MIN)
    }

    fn apply_operation(self, other: Self, operation: fn(i128, i128) -> Option<i128>) -> Self {
        let operands = self.get_value().zip(other.get_value());
        operands.and_then(|(left, right)| operation(left, right)).map_or(Self::OVERFLOW, Self)
    }
}

impl Add for CheckedInteger {
    type Output = Self;

    fn add(self, other: Self) -> Self {
        self.apply_operation(other, i128::checked_add)
    }
}

impl Mul for CheckedInteger {
    type Output = Self;

    fn mul(self, other: Self) -> Self {
        self.apply_operation(other, i128::checked_mul)
    }
}
