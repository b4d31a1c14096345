//! Joins a listen's batches into ones that have only whole timestamps.

use jovial_proto::read::ReadChunk;
use jovial_types::Rows;

use crate::ListenBatch;

/// The updates of a timestamp that is not complete yet.
#[derive(Debug, Default)]
pub(super) struct WholeTimestamps(Vec<ReadChunk>);

impl WholeTimestamps {
    /// Returns the updates since the previous result, unless `batch` ends within a timestamp.
    pub fn add_batch(&mut self, batch: ListenBatch) -> Option<ListenBatch> {
        let is_complete = batch.get_progress().is_some();
        self.0.extend(batch.updates);
        is_complete.then(|| ListenBatch {
            updates: put_retractions_first(&std::mem::take(&mut self.0)),
            upper: batch.upper,
        })
    }
}

/// Within each timestamp of `chunks`, moves the rows with a negative diff before the others.
fn put_retractions_first(chunks: &[ReadChunk]) -> Vec<ReadChunk> {
    let mut ordered = Vec::with_capacity(chunks.len());
    for chunks in chunks.chunk_by(|left, right| left.timestamp == right.timestamp) {
        for is_retraction in [true, false] {
            let select_rows = |chunk: &ReadChunk| {
                let selected = chunk.rows.iter().filter(|row| (row.diff < 0) == is_retraction);
                let rows: Rows = selected.collect();
                (!rows.is_empty()).then_some(ReadChunk { rows, ..*chunk })
            };
            ordered.extend(chunks.iter().filter_map(select_rows));
        }
    }
    ordered
}

#[cfg(test)]
mod tests {
    use jovial_types::{Row, Timestamp};

    use super::*;

    /// Each update is a timestamp and the diffs of one chunk.
    fn build_batch(updates: &[(u64, &[i64])], upper: u64) -> ListenBatch {
        let build_chunk = |(timestamp, diffs): &(u64, &[i64])| ReadChunk {
            target_index: 0,
            timestamp: Timestamp(*timestamp),
            rows: diffs.iter().map(|diff| Row { key: b"k", value: b"v", diff: *diff }).collect(),
        };
        let updates = updates.iter().map(build_chunk).collect();
        ListenBatch { updates, upper: Timestamp(upper) }
    }

    #[test]
    fn join_split_timestamp_with_retractions_first() {
        let mut joiner = WholeTimestamps::default();
        assert!(joiner.add_batch(build_batch(&[(5, &[1, -2, 3])], 5)).is_none());
        let batch = joiner.add_batch(build_batch(&[(5, &[-4]), (6, &[5, -6])], 7)).unwrap();
        let updates: &[(u64, &[i64])] =
            &[(5, &[-2]), (5, &[-4]), (5, &[1, 3]), (6, &[-6]), (6, &[5])];
        assert_eq!((batch.updates, batch.upper), (build_batch(updates, 7).updates, Timestamp(7)));
        assert_eq!(joiner.add_batch(build_batch(&[], 9)).unwrap().updates, []);
    }
}
