//! Consolidates more updates than fit in memory, through sorted runs in temporary files.

use std::fs::File;
use std::io::{BufRead, BufReader, BufWriter, Read, Seek, Write};
use std::ops::Range;
use std::path::{Path, PathBuf};

use anyhow::Result;
use itertools::Itertools;
use jovial_client::Timestamp;
use serde::{Deserialize, Serialize};

/// The updates of one row that a restore adds at one timestamp.
#[derive(Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub(crate) struct Entry {
    pub collection_index: usize,
    /// `MIN` for the contents, as opposed to a later update of a source.
    pub timestamp: Timestamp,
    pub key: Vec<u8>,
    pub value: Vec<u8>,
    pub diff: i128,
    /// The timestamp of its latest insertion after the snapshot, or `MIN`.
    pub inserted_at: Timestamp,
}

impl Entry {
    fn get_row(&self) -> (usize, Timestamp, &[u8], &[u8]) {
        (self.collection_index, self.timestamp, &self.key, &self.value)
    }
}

type Entries = Box<dyn Iterator<Item = Result<Entry>> + Send>;

/// Sums adjacent entries of one row. A sum of 0 is kept for its `inserted_at`.
#[allow(clippy::result_large_err, reason = "`coalesce` returns a pair as its error")]
fn consolidate(
    entries: impl Iterator<Item = Result<Entry>>,
) -> impl Iterator<Item = Result<Entry>> {
    entries.coalesce(|left, right| match (left, right) {
        (Ok(mut left), Ok(right)) if left.get_row() == right.get_row() => {
            left.diff += right.diff;
            left.inserted_at = left.inserted_at.max(right.inserted_at);
            Ok(Ok(left))
        }
        pair => Err(pair),
    })
}

fn read_run(file: File) -> Entries {
    let mut reader = BufReader::new(file);
    let mut read_entry = move || {
        if reader.fill_buf()?.is_empty() {
            return Ok(None);
        }
        let mut length = [0; 4];
        reader.read_exact(&mut length)?;
        let mut encoded = vec![0; u32::from_be_bytes(length) as usize];
        reader.read_exact(&mut encoded)?;
        Ok(Some(postcard::from_bytes(&encoded)?))
    };
    Box::new(std::iter::from_fn(move || read_entry().transpose()))
}

/// An [`Entry`] whose key and value are adjacent in [`Buffer::bytes`].
struct BufferedEntry {
    collection_index: usize,
    timestamp: Timestamp,
    key: Range<usize>,
    value_end: usize,
    diff: i128,
    inserted_at: Timestamp,
}

/// Two allocations that never grow. One for each row, or a growing one, left the process with three times
/// the buffered bytes, because the allocator keeps freed memory.
struct Buffer {
    entries: Vec<BufferedEntry>,
    bytes: Vec<u8>,
}

impl Buffer {
    fn sort_entries(&mut self) {
        let get_row = |it: &BufferedEntry| {
            let (key, value) = (&self.bytes[it.key.clone()], &self.bytes[it.key.end..it.value_end]);
            (it.collection_index, it.timestamp, key, value)
        };
        self.entries.sort_unstable_by(|left, right| get_row(left).cmp(&get_row(right)));
    }

    fn get_entry(&self, index: usize) -> Entry {
        let BufferedEntry { collection_index, timestamp, ref key, value_end, diff, inserted_at } =
            self.entries[index];
        let (key, value) =
            (self.bytes[key.clone()].to_vec(), self.bytes[key.end..value_end].to_vec());
        Entry { collection_index, timestamp, key, value, diff, inserted_at }
    }
}

pub(crate) struct Sorter {
    directory: PathBuf,
    buffer: Buffer,
    runs: Vec<File>,
}

impl Sorter {
    pub fn new(directory: &Path, max_buffered_bytes: usize) -> Self {
        let entries = Vec::with_capacity(max_buffered_bytes / 2 / size_of::<BufferedEntry>());
        let buffer = Buffer { entries, bytes: Vec::with_capacity(max_buffered_bytes / 2) };
        Self { directory: directory.into(), buffer, runs: Vec::new() }
    }

    pub fn push(&mut self, entry: Entry) -> Result<()> {
        let Entry { collection_index, timestamp, key, value, diff, inserted_at } = entry;
        let Buffer { entries, bytes } = &self.buffer;
        if entries.len() == entries.capacity()
            || bytes.len() + key.len() + value.len() > bytes.capacity()
        {
            self.write_run()?;
        }
        let Buffer { entries, bytes } = &mut self.buffer;
        let start = bytes.len();
        bytes.extend_from_slice(&key);
        bytes.extend_from_slice(&value);
        let (key, value_end) = (start..start + key.len(), bytes.len());
        entries.push(BufferedEntry {
            collection_index,
            timestamp,
            key,
            value_end,
            diff,
            inserted_at,
        });
        Ok(())
    }

    fn write_run(&mut self) -> Result<()> {
        let buffer = &mut self.buffer;
        buffer.sort_entries();
        let mut writer = BufWriter::new(tempfile::tempfile_in(&self.directory)?);
        for entry in consolidate((0..buffer.entries.len()).map(|index| Ok(buffer.get_entry(index))))
        {
            let encoded = postcard::to_stdvec(&entry?)?;
            writer.write_all(&u32::try_from(encoded.len())?.to_be_bytes())?;
            writer.write_all(&encoded)?;
        }
        let mut file = writer.into_inner()?;
        file.rewind()?;
        self.runs.push(file);
        buffer.entries.clear();
        buffer.bytes.clear();
        Ok(())
    }

    /// Returns one entry for each row whose sum is not 0, in order.
    pub fn finish(self) -> impl Iterator<Item = Result<Entry>> {
        let Self { mut buffer, runs, .. } = self;
        buffer.sort_entries();
        let buffered: Entries =
            Box::new((0..buffer.entries.len()).map(move |index| Ok(buffer.get_entry(index))));
        let runs = runs.into_iter().map(read_run).chain([buffered]);
        let merged = runs.kmerge_by(|left, right| left.as_ref().ok() < right.as_ref().ok());
        consolidate(merged).filter_ok(|entry| entry.diff != 0)
    }
}

#[cfg(test)]
mod tests {
    use std::collections::BTreeMap;

    use super::*;

    #[test]
    fn consolidate_across_runs() {
        let directory = tempfile::tempdir().unwrap();
        let (mut sorter, mut expected) = (Sorter::new(directory.path(), 4096), BTreeMap::new());
        for index in 0..2000_u64 {
            let (key, diff) = (vec![(index * 7 % 101) as u8], i128::from(index % 5) - 2);
            let (count, last_index) = expected.entry(key.clone()).or_insert((0, 0));
            (*count, *last_index) = (*count + diff, index);
            let (timestamp, inserted_at, value) = (Timestamp::MIN, Timestamp(index), Vec::new());
            sorter
                .push(Entry { collection_index: 0, timestamp, key, value, diff, inserted_at })
                .unwrap();
        }
        assert!(sorter.buffer.bytes.capacity() <= 2048);
        expected.retain(|_, (count, _)| *count != 0);
        assert!(sorter.runs.len() > 10 && (1..101).contains(&expected.len()));
        let actual = sorter.finish().map(Result::unwrap);
        assert!(actual.map(|it| (it.key, (it.diff, it.inserted_at.0))).eq(expected));
    }
}
