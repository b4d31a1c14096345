//! Writes a transaction's commit timestamp into the record of its idempotency key.
//!
//! The record outlives the history of its table, and its writer may end right after the commit.

use jovial_types::{Row, Rows, RowsBuilder, Timestamp};

/// What follows the tenant in the name of the table with its idempotency keys.
pub const KEY_TABLE_SUFFIX: &str = "/_idempotency";
/// The end of a record that asks for the timestamp. No release before 0.5.0 writes it.
const PLACEHOLDER: &[u8] = br#""committed_at":null}}"#;

/// Returns `rows` with `timestamp` in each inserted record that has the placeholder.
pub(super) fn fill_commit_timestamps(rows: &Rows, timestamp: Timestamp) -> Rows {
    let suffix = format!(r#""committed_at":{}}}}}"#, timestamp.0);
    let mut filled = RowsBuilder::default();
    for row in rows.iter() {
        let prefix = row.value.strip_suffix(PLACEHOLDER).filter(|_| row.diff > 0);
        let value = prefix.map(|prefix| [prefix, suffix.as_bytes()].concat());
        let value = value.filter(|value| Row { value, ..row }.validate().is_ok());
        filled.push(row.key, value.as_deref().unwrap_or(row.value), row.diff);
    }
    filled.finish()
}

#[cfg(test)]
mod tests {
    use jovial_types::limits::MAX_ROW_BYTES;

    use super::*;

    #[test]
    fn fill_only_inserted_placeholders_that_fit_in_a_row() {
        let record = &br#"{"v1":{"committed_at":null}}"#[..];
        let longest = &[&vec![b' '; MAX_ROW_BYTES - record.len()], record].concat()[..];
        let build_rows = |first| {
            let rows = [(first, 1), (record, -1), (br#"{"v1":{}}"#, 1), (longest, 1)];
            Rows::from_iter(rows.map(|(value, diff)| Row { key: b"", value, diff }))
        };
        let filled = fill_commit_timestamps(&build_rows(record), Timestamp(12345));
        assert!(filled == build_rows(br#"{"v1":{"committed_at":12345}}"#));
    }
}
