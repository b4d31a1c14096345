//! A checksum of a collection's contents that does not depend on the order of the rows.

use std::fmt;

use jovial_client::{
    Client, Collection, QueryOptions, ReadTarget, ReadTime, Result, Row, Rows, Scan, Timestamp,
};
use serde::{Deserialize, Serialize};
use sha2::{Digest, Sha256};

/// The sum over all rows of the count times the row's hash, modulo 2^128.
///
/// A row's hash is the first 16 bytes of the SHA-256 of the key's length as 8 bytes, the key and the
/// value. Integers are big-endian. Since it is a sum, updates have the checksum of their result.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
#[serde(into = "String", try_from = "String")]
pub struct Checksum(u128);

impl Checksum {
    /// Adds `row.diff` copies of a row.
    pub fn add_row(&mut self, row: Row<'_>) {
        let key_length = (row.key.len() as u64).to_be_bytes();
        let hash = Sha256::new().chain_update(key_length).chain_update(row.key);
        let hash = hash.chain_update(row.value).finalize();
        let hash = u128::from_be_bytes(*hash.first_chunk().expect("a SHA-256 has 32 bytes"));
        self.0 = self.0.wrapping_add(hash.wrapping_mul(i128::from(row.diff).cast_unsigned()));
    }
}

impl std::iter::Sum for Checksum {
    fn sum<I: Iterator<Item = Self>>(checksums: I) -> Self {
        Self(checksums.fold(0, |sum, checksum| sum.wrapping_add(checksum.0)))
    }
}

impl fmt::Display for Checksum {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        write!(formatter, "{:032x}", self.0)
    }
}

impl From<Checksum> for String {
    fn from(checksum: Checksum) -> Self {
        checksum.to_string()
    }
}

impl TryFrom<String> for Checksum {
    type Error = std::num::ParseIntError;

    fn try_from(text: String) -> Result<Self, Self::Error> {
        u128::from_str_radix(&text, 16).map(Self)
    }
}

/// The number of rows in a collection or a file, whatever their counts, and their checksum.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Contents {
    /// The number of rows.
    pub row_count: u64,
    /// Their checksum.
    pub checksum: Checksum,
}

impl Contents {
    pub(crate) fn add_row(&mut self, row: Row<'_>) {
        self.row_count += 1;
        self.checksum.add_row(row);
    }

    pub(crate) fn add_rows(&mut self, rows: &Rows) {
        rows.iter().for_each(|row| self.add_row(row));
    }
}

impl fmt::Display for Contents {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        write!(formatter, "{} rows with checksum {}", self.row_count, self.checksum)
    }
}

/// Reads `collection` at `time`, and returns the timestamp with the checksum.
pub async fn compute_collection_checksum(
    client: &Client,
    collection: &Collection,
    time: ReadTime,
    history_version: Option<u64>,
) -> Result<(Timestamp, Contents)> {
    let options = QueryOptions { history_version, ..QueryOptions::default() };
    let scan = client.scan_with(&[ReadTarget::all(collection)], time, options).await?;
    Ok((scan.timestamp(), compute_scan_checksum(scan).await?))
}

/// Reads what a backup saves of `collection` in its present history, with counts beyond 64 bits.
pub(crate) async fn scan_stored_rows(
    client: &Client,
    collection: &Collection,
    timestamp: Timestamp,
    can_read_gaps: bool,
) -> Result<Scan> {
    let options = QueryOptions { can_split_counts: true, can_read_gaps, ..QueryOptions::default() };
    let collections = std::slice::from_ref(collection);
    let collection = &client.attach_history_versions(collections, timestamp).await?[0];
    client.scan_with(&[ReadTarget::all(collection)], ReadTime::At(timestamp), options).await
}

pub(crate) async fn compute_scan_checksum(mut scan: Scan) -> Result<Contents> {
    let mut contents = Contents::default();
    while let Some(chunk) = scan.next_chunk().await? {
        contents.add_rows(&chunk.rows);
    }
    Ok(contents)
}

#[cfg(test)]
mod tests {
    use super::*;

    fn compute_checksum(rows: &[(&str, &str, i64)]) -> Checksum {
        let mut checksum = Checksum::default();
        for &(key, value, diff) in rows {
            checksum.add_row(Row { key: key.as_bytes(), value: value.as_bytes(), diff });
        }
        checksum
    }

    /// The expected value is from the Python function in docs/backup.md.
    #[test]
    fn match_the_documented_definition() {
        let checksum = compute_checksum(&[("tea", "2.50", 3), ("pen", "", -1)]);
        assert_eq!(checksum.to_string(), "bd19d0a2d1fd4a3f3fef5410604e3459");
    }

    #[test]
    fn ignore_order_and_consolidation() {
        let updates = [("b", "2", 1), ("a", "1", 1), ("c", "3", 1), ("a", "1", 1), ("c", "3", -1)];
        assert_eq!(compute_checksum(&updates), compute_checksum(&[("a", "1", 2), ("b", "2", 1)]));
    }

    #[test]
    fn distinguish_key_from_value() {
        assert_ne!(compute_checksum(&[("ab", "c", 1)]), compute_checksum(&[("a", "bc", 1)]));
    }
}
