//! Exact sums of decimal numbers.

use crate::integer::CheckedInteger;

const FRACTION_DIGITS: usize = 18;
const FRACTION_UNITS: i128 = 10i128.pow(FRACTION_DIGITS as u32);

/// An integer part, and a fraction in units of 10^-18. The two are summed separately, so the
/// fraction of a sum can exceed one and differ in sign from the integer part.
pub type Decimal = (CheckedInteger, CheckedInteger);

/// Parses `[+-]DIGITS[.DIGITS]`, with an integer part of 64 bits and at most 18 fraction digits.
pub fn parse_decimal(text: &[u8]) -> Option<Decimal> {
    let text = str::from_utf8(text).ok()?;
    let (integer, fraction) = text.split_once('.').unwrap_or((text, "0"));
    if fraction.len() > FRACTION_DIGITS || !fraction.bytes().all(|byte| byte.is_ascii_digit()) {
        return None;
    }
    let sign = if integer.starts_with('-') { -1 } else { 1 };
    let scale = 10i128.pow((FRACTION_DIGITS - fraction.len()) as u32);
    let fraction = sign * fraction.parse::<i128>().ok()? * scale;
    Some((CheckedInteger::new(integer.parse::<i64>().ok()?), CheckedInteger::new(fraction)))
}

/// Formats a sum with no trailing zeros, and with no decimal point if it is an integer. Returns
/// `None` if the sum has overflowed.
pub fn format_decimal((integer, fraction): Decimal) -> Option<String> {
    let fraction = fraction.get_value()?;
    let floor = (integer + CheckedInteger::new(fraction.div_euclid(FRACTION_UNITS))).get_value()?;
    let fraction = fraction.rem_euclid(FRACTION_UNITS);
    let text = match (fraction, floor < 0) {
        (0, _) => return Some(floor.to_string()),
        (_, false) => format!("{floor}.{fraction:0FRACTION_DIGITS$}"),
        (_, true) => format!("-{}.{:0FRACTION_DIGITS$}", -(floor + 1), FRACTION_UNITS - fraction),
    };
    Some(text.trim_end_matches('0').to_owned())
}

#[cfg(test)]
mod tests {
    use super::*;

    fn sum_numbers(numbers: &[&str]) -> String {
        let parsed = numbers.iter().map(|number| parse_decimal(number.as_bytes()).unwrap());
        format_decimal(parsed.fold(Decimal::default(), |a, b| (a.0 + b.0, a.1 + b.1))).unwrap()
    }

    #[test]
    fn sum_exactly() {
        assert_eq!(sum_numbers(&["0.1", "0.2"]), "0.3");
        assert_eq!(sum_numbers(&["9.50", "+0.5"]), "10");
        assert_eq!(sum_numbers(&["1", "-1.25"]), "-0.25");
        assert_eq!(sum_numbers(&["-0.75", "-0.75", "-010"]), "-11.5");
        assert_eq!(sum_numbers(&["9223372036854775807", "1"]), "9223372036854775808");
    }

    #[test]
    fn reject_malformed_numbers() {
        let too_precise = "0.1234567890123456789";
        for text in ["", "a", "1.", ".5", "1.-5", "1e3", " 1", "9223372036854775808", too_precise] {
            assert_eq!(parse_decimal(text.as_bytes()), None, "text={text:?}");
        }
    }
}
