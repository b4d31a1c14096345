//! Brings a snapshot to the latest time by reading only what has changed.

use std::collections::BTreeMap;
use std::time::Duration;

use jovial_proto::lock::LockUpdates;
use jovial_proto::read::{QueryOptions, ReadTime};
use jovial_types::{CollectionKind, Error, ErrorKind, Result, Row, Rows, RowsBuilder};

use super::{ReadTarget, Snapshot};
use crate::{Client, Collection};

/// A smaller snapshot is read again, because the store finds updates by time, not by key.
const MIN_REFRESHED_BYTES: usize = 32 << 10;
const REFRESH_INTERVAL: Duration = Duration::from_millis(200);

impl Client {
    /// Reads `targets` with no floor, at a recent timestamp that includes this client's commits to
    /// them. Returns `None` if that takes more than one read, or if a target is a source, which may lag.
    pub(crate) async fn read_recent(&self, targets: &[ReadTarget]) -> Result<Option<Snapshot>> {
        let collections = || targets.iter().map(|target| &target.collection);
        let Some(partition) = collections().next().map(Collection::partition) else {
            return Ok(None);
        };
        if !collections()
            .all(|it| it.kind() == CollectionKind::Table && it.partition() == partition)
        {
            return Ok(None);
        }
        let commits = &self.shared.recent_commits;
        let last_commit = collections().map(|table| commits.get_last_commit(table.id())).max();
        let options = QueryOptions { precedes_commit: true, ..QueryOptions::default() };
        let scan = self.scan_with(targets, ReadTime::Freshest, options).await?;
        let snapshot = scan.collect_rows(targets.len()).await?;
        Ok((Some(snapshot.timestamp) >= last_commit).then_some(snapshot))
    }

    /// Reads `targets` at the latest time. `previous` is an earlier read of the same targets.
    /// A read of updates is not subject to its tenant's share of reads, so a lock's owner always uses one.
    pub(crate) async fn read_latest(
        &self,
        targets: &[ReadTarget],
        previous: Option<Snapshot>,
        has_lock: bool,
    ) -> Result<Snapshot> {
        let is_large = |snapshot: &Snapshot| {
            let chunks = snapshot.rows_by_target.iter().flatten();
            chunks.map(Rows::byte_count).sum::<usize>() >= MIN_REFRESHED_BYTES
        };
        if let Some(previous) = previous.filter(|previous| has_lock || is_large(previous)) {
            match Box::pin(self.refresh_snapshot(targets, previous)).await {
                Err(error) if error.kind == ErrorKind::Compacted => {}
                result => return result,
            }
        }
        // A read that waits for a source must not keep the credits of commits.
        let precedes_commit =
            targets.iter().all(|it| it.collection.kind() == CollectionKind::Table);
        let options = QueryOptions { precedes_commit, ..QueryOptions::default() };
        self.read_with(targets, ReadTime::Latest, options).await
    }

    /// Keeps `snapshot` recent until `event` completes, so that the next refresh is quick.
    pub(crate) async fn refresh_until<T>(
        &self,
        targets: &[ReadTarget],
        snapshot: &mut Option<Snapshot>,
        event: impl Future<Output = T>,
    ) -> T {
        let refresh_periodically = async {
            while let Some(current) = snapshot {
                tokio::time::sleep(REFRESH_INTERVAL).await;
                match self.refresh_snapshot(targets, current.clone()).await {
                    Ok(refreshed) => *current = refreshed,
                    // The next read reports the error if it persists.
                    Err(_) => break,
                }
            }
            std::future::pending().await
        };
        tokio::select! {
            biased;
            output = event => output,
            output = refresh_periodically => output,
        }
    }

    async fn refresh_snapshot(
        &self,
        targets: &[ReadTarget],
        previous: Snapshot,
    ) -> Result<Snapshot> {
        let scan = self.scan_updates(targets, previous.timestamp, ReadTime::Latest).await?;
        let updates = scan.collect_rows(targets.len()).await?;
        let rows_by_target = std::iter::zip(previous.rows_by_target, updates.rows_by_target)
            .map(|(contents, updates)| apply_updates(contents, &updates))
            .collect::<Result<_>>()?;
        Ok(Snapshot { rows_by_target, ..updates })
    }
}

impl Snapshot {
    /// Adds the updates that came with a lock on `targets`, which have no shards.
    pub(crate) fn apply_grant(self, targets: &[ReadTarget], grant: LockUpdates) -> Result<Self> {
        let updates = BTreeMap::from_iter(grant.updates);
        let update_target = |(contents, target): (Vec<Rows>, &ReadTarget)| {
            let rows = updates.get(&target.collection.id()).into_iter().flat_map(Rows::iter);
            apply_updates(contents, &[rows.filter(|row| target.range.contains(row.key)).collect()])
        };
        let rows_by_target = self.rows_by_target.into_iter().zip(targets).map(update_target);
        let rows_by_target = rows_by_target.collect::<Result<_>>()?;
        Ok(Self { timestamp: grant.timestamp, rows_by_target, ..self })
    }
}

/// `contents` and the result are consolidated and sorted. `updates` are in any order. Fails with
/// `Invalid` if a count does not fit in 64 bits.
fn apply_updates(contents: Vec<Rows>, updates: &[Rows]) -> Result<Vec<Rows>> {
    let mut diffs = BTreeMap::<_, i128>::new();
    for Row { key, value, diff } in updates.iter().flat_map(Rows::iter) {
        *diffs.entry((key, value)).or_default() += i128::from(diff);
    }
    if diffs.is_empty() {
        return Ok(contents);
    }
    let (mut diffs, mut merged) = (diffs.into_iter().peekable(), RowsBuilder::default());
    let mut push_row = |((key, value), count): ((&[u8], &[u8]), i128)| {
        let count = i64::try_from(count).map_err(|_| {
            let key = key.escape_ascii();
            Error::invalid(format!("a row's count exceeds 64 bits: key=\"{key}\", count={count}"))
        })?;
        if count != 0 {
            merged.push(key, value, count);
        }
        Ok::<_, Error>(())
    };
    for Row { key, value, diff: count } in contents.iter().flat_map(Rows::iter) {
        while let Some(inserted) = diffs.next_if(|(row, _)| *row < (key, value)) {
            push_row(inserted)?;
        }
        let diff = diffs.next_if(|(row, _)| *row == (key, value)).map_or(0, |(_, diff)| diff);
        push_row(((key, value), i128::from(count) + diff))?;
    }
    diffs.try_for_each(push_row)?;
    Ok(vec![merged.finish()])
}

#[cfg(test)]
mod tests {
    use proptest::array::uniform1;
    use proptest::prelude::*;

    use super::*;

    type TestRow = (([u8; 1], [u8; 1]), i64);

    fn encode_chunks(rows: &[TestRow]) -> Vec<Rows> {
        let encode_chunk = |chunk: &[TestRow]| {
            chunk.iter().map(|((key, value), diff)| Row { key, value, diff: *diff }).collect()
        };
        rows.chunks(3).map(encode_chunk).collect()
    }

    fn consolidate_rows(rows: &[TestRow]) -> Vec<TestRow> {
        let mut counts = BTreeMap::new();
        rows.iter().for_each(|(row, diff)| *counts.entry(*row).or_insert(0) += diff);
        counts.into_iter().filter(|(_, count)| *count != 0).collect()
    }

    fn generate_rows() -> impl Strategy<Value = Vec<TestRow>> {
        prop::collection::vec(((uniform1(0..4u8), uniform1(0..3u8)), -2..3i64), 0..20)
    }

    #[test]
    fn refuse_count_beyond_64_bits() {
        let encode_diffs = |diffs: &[i64]| {
            encode_chunks(&Vec::from_iter(diffs.iter().map(|diff| (([0], [0]), *diff))))
        };
        let apply_diffs = |diffs| apply_updates(encode_diffs(&[i64::MAX]), &encode_diffs(diffs));
        assert_eq!(apply_diffs(&[1]).unwrap_err().kind, ErrorKind::Invalid);
        assert_eq!(apply_diffs(&[i64::MIN, i64::MIN, 2]).unwrap(), encode_diffs(&[i64::MIN + 1]));
    }

    proptest! {
        #[test]
        fn match_consolidation_of_all_updates(earlier in generate_rows(), later in generate_rows()) {
            let actual = apply_updates(encode_chunks(&consolidate_rows(&earlier)), &encode_chunks(&later)).unwrap();
            let expected = encode_chunks(&consolidate_rows(&[earlier, later].concat()));
            prop_assert!(actual.iter().flat_map(Rows::iter).eq(expected.iter().flat_map(Rows::iter)));
        }
    }
}
