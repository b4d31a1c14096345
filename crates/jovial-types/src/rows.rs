use std::fmt;

use bytes::Bytes;
use serde::{Deserialize, Serialize};

use crate::limits::{MAX_KEY_BYTES, MAX_ROW_BYTES};
use crate::{Error, Result};

/// One row of a [`Rows`] batch.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub struct Row<'a> {
    /// The key, which key ranges select on.
    #[serde(serialize_with = "serialize_bytes")]
    pub key: &'a [u8],
    /// The value.
    #[serde(serialize_with = "serialize_bytes")]
    pub value: &'a [u8],
    /// The change in the row's count. In a snapshot, the count itself. Sums wrap at 64 bits.
    pub diff: i64,
}

impl Row<'_> {
    /// Checks the key and the value against the size limits.
    pub fn validate(&self) -> Result<()> {
        let (key_bytes, row_bytes) = (self.key.len(), self.key.len() + self.value.len());
        if key_bytes > MAX_KEY_BYTES {
            return Err(Error::invalid(format!(
                "key is too large: key_bytes={key_bytes}, limit={MAX_KEY_BYTES}"
            )));
        }
        if row_bytes > MAX_ROW_BYTES {
            return Err(Error::invalid(format!(
                "row is too large: row_bytes={row_bytes}, limit={MAX_ROW_BYTES}"
            )));
        }
        Ok(())
    }
}

fn serialize_bytes<S: serde::Serializer>(bytes: &&[u8], serializer: S) -> Result<S::Ok, S::Error> {
    serializer.serialize_bytes(bytes)
}

/// An immutable batch of rows in one buffer, which passes from the client to the storage engine
/// without being decoded. Cloning shares the buffer.
#[derive(Clone, Default, PartialEq, Eq, Serialize, Deserialize)]
#[serde(transparent)]
pub struct Rows(Bytes);

impl Rows {
    /// Returns whether the batch has no rows.
    pub fn is_empty(&self) -> bool {
        self.0.is_empty()
    }

    /// Returns the encoded size in bytes.
    pub fn byte_count(&self) -> usize {
        self.0.len()
    }

    /// Returns the buffer: each [`Row`] in `postcard` encoding, with nothing between them.
    pub fn as_bytes(&self) -> &[u8] {
        &self.0
    }

    /// Iterates over the rows. Stops at the first malformed one, which [`Rows::validate`] reports.
    pub fn iter(&self) -> impl Iterator<Item = Row<'_>> + Clone {
        let mut remaining = &self.0[..];
        std::iter::from_fn(move || {
            let (row, rest) = postcard::take_from_bytes(remaining).ok()?;
            remaining = rest;
            Some(row)
        })
    }

    /// Checks the encoding, and each row against the size limits.
    pub fn validate(&self) -> Result<()> {
        let mut remaining = &self.0[..];
        while !remaining.is_empty() {
            let (row, rest) = postcard::take_from_bytes::<Row<'_>>(remaining)
                .map_err(|error| Error::invalid(format!("malformed row: {error}")))?;
            row.validate()?;
            remaining = rest;
        }
        Ok(())
    }
}

impl fmt::Debug for Rows {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        formatter.debug_list().entries(self.iter()).finish()
    }
}

impl<'a> FromIterator<Row<'a>> for Rows {
    fn from_iter<I: IntoIterator<Item = Row<'a>>>(rows: I) -> Self {
        let mut builder = RowsBuilder::default();
        for row in rows {
            builder.push(row.key, row.value, row.diff);
        }
        builder.finish()
    }
}

/// Builds a [`Rows`] batch.
#[derive(Clone, Debug, Default)]
pub struct RowsBuilder(Vec<u8>);

impl RowsBuilder {
    /// Appends a row.
    pub fn push(&mut self, key: &[u8], value: &[u8], diff: i64) {
        postcard::to_io(&Row { key, value, diff }, &mut self.0).expect("a Vec accepts every write");
    }

    /// Returns the encoded size in bytes.
    pub fn byte_count(&self) -> usize {
        self.0.len()
    }

    /// Returns the batch.
    pub fn finish(self) -> Rows {
        Rows(self.0.into())
    }
}
