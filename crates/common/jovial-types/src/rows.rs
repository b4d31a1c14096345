use std::cell::RefCell;
use std::fmt;

use bytes::Bytes;
use serde::de::Visitor;
use serde::{Deserialize, Deserializer, Serialize};

use crate::limits::{MAX_KEY_BYTES, MAX_ROW_BYTES};
use crate::{Error, Result};

/// The two lengths and the diff of an encoded row that is within the size limits.
const MAX_ROW_OVERHEAD_BYTES: usize = 20;

/// One row of a [`Rows`] batch.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub struct Row<'a> {
    /// The key, which key ranges select on.
    #[serde(serialize_with = "serialize_bytes")]
    pub key: &'a [u8],
    /// The value.
    #[serde(serialize_with = "serialize_bytes")]
    pub value: &'a [u8],
    /// The change in the row's count. In a snapshot, the count itself.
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
#[derive(Clone, Default, PartialEq, Eq, Serialize)]
#[serde(transparent)]
pub struct Rows(Bytes);

thread_local! {
    /// The argument of the running [`Rows::share_buffer`]. Serde passes no context to a field.
    static SHARED_BUFFER: RefCell<Bytes> = const { RefCell::new(Bytes::new()) };
}

impl Rows {
    /// Runs `deserialize`, whose input is `buffer`. Each batch that it decodes is a slice of
    /// `buffer` instead of a copy, and so keeps all of `buffer` allocated.
    pub fn share_buffer<T>(buffer: &Bytes, deserialize: impl FnOnce() -> T) -> T {
        let previous = SHARED_BUFFER.replace(buffer.clone());
        let result = deserialize();
        SHARED_BUFFER.set(previous);
        result
    }

    /// Makes the buffer own `guard`, which is dropped after the last clone of the batch.
    pub fn attach_guard(self, guard: impl Send + 'static) -> Self {
        struct GuardedBuffer<T> {
            buffer: Bytes,
            _guard: T,
        }
        impl<T> AsRef<[u8]> for GuardedBuffer<T> {
            fn as_ref(&self) -> &[u8] {
                &self.buffer
            }
        }
        Self(Bytes::from_owner(GuardedBuffer { buffer: self.0, _guard: guard }))
    }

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

impl<'de> Deserialize<'de> for Rows {
    fn deserialize<D: Deserializer<'de>>(deserializer: D) -> Result<Self, D::Error> {
        deserializer.deserialize_bytes(RowsVisitor)
    }
}

struct RowsVisitor;

impl Visitor<'_> for RowsVisitor {
    type Value = Rows;

    fn expecting(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        formatter.write_str("encoded rows")
    }

    fn visit_bytes<E>(self, bytes: &[u8]) -> Result<Rows, E> {
        Ok(Rows(SHARED_BUFFER.with_borrow(|buffer| {
            let (outer, inner) = (buffer.as_ptr_range(), bytes.as_ptr_range());
            if outer.start <= inner.start && inner.end <= outer.end {
                buffer.slice_ref(bytes)
            } else {
                Bytes::copy_from_slice(bytes)
            }
        })))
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
    /// Makes room for `row_count` more rows, whose keys and values have `row_bytes` together.
    pub fn reserve(&mut self, row_count: usize, row_bytes: usize) {
        self.0.reserve(row_bytes + row_count * MAX_ROW_OVERHEAD_BYTES);
    }

    /// Appends a row.
    pub fn push(&mut self, key: &[u8], value: &[u8], diff: i64) {
        self.reserve(1, key.len() + value.len());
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

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn share_only_the_named_buffer() {
        let rows = Rows::from_iter([Row { key: b"key", value: b"value", diff: 1 }]);
        let encoded = Bytes::from(postcard::to_stdvec(&rows).unwrap());
        let is_shared = || {
            let decoded: Rows = postcard::from_bytes(&encoded).unwrap();
            assert_eq!(decoded, rows);
            encoded.as_ptr_range().contains(&decoded.as_bytes().as_ptr())
        };
        assert!(Rows::share_buffer(&encoded, is_shared));
        assert!(!Rows::share_buffer(&Bytes::copy_from_slice(&encoded), is_shared));
        assert!(!is_shared());
    }
}
