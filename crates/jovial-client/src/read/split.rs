//! Splits a snapshot into key ranges that readers can scan in parallel.

use bytes::Bytes;
use jovial_proto::read::{QueryOptions, ReadTime};
use jovial_types::limits::MAX_SPLIT_COUNT;
use jovial_types::{Error, KeyRange, Result, Timestamp};

use super::ReadTarget;
use crate::Client;

/// The parts of one target at one timestamp.
#[derive(Clone, Debug)]
pub struct SnapshotSplit {
    /// The timestamp at which the sizes were estimated.
    pub timestamp: Timestamp,
    /// See [`Scan::history_version`](crate::Scan::history_version).
    pub history_version: Option<u64>,
    /// In order of key. They are disjoint, and together select what the target did, at any timestamp.
    pub targets: Vec<ReadTarget>,
}

impl Client {
    /// Splits `target` into `count` key ranges of about equal stored size, or fewer if it has few keys.
    /// A scan of one reads only its own rows, and the scans spread over the replicas.
    ///
    /// It takes no hold, so hold the timestamp first. Fails with `Invalid` unless `count` is 1 to
    /// 1,024, and otherwise as [`Self::scan`] does.
    pub async fn split_snapshot(
        &self,
        target: &ReadTarget,
        time: ReadTime,
        count: u32,
    ) -> Result<SnapshotSplit> {
        self.split_snapshot_with(target, time, count, QueryOptions::default()).await
    }

    /// Like [`Self::split_snapshot`], with `options`, such as a history version.
    pub async fn split_snapshot_with(
        &self,
        target: &ReadTarget,
        time: ReadTime,
        count: u32,
        options: QueryOptions,
    ) -> Result<SnapshotSplit> {
        if !(1..=MAX_SPLIT_COUNT).contains(&count) {
            return Err(Error::invalid(format!(
                "a snapshot is split into 1 to {MAX_SPLIT_COUNT} ranges: count={count}"
            )));
        }
        let options = QueryOptions { split_count: count, ..options };
        let snapshot = self.read_with(std::slice::from_ref(target), time, options).await?;
        let keys = Vec::from_iter(snapshot.rows(0).map(|row| Bytes::copy_from_slice(row.key)));
        let starts = [&target.range.start].into_iter().chain(&keys).cloned();
        let ends = keys.iter().cloned().map(Some).chain([target.range.end.clone()]);
        let build_target =
            |(start, end)| ReadTarget { range: KeyRange { start, end }, ..target.clone() };
        Ok(SnapshotSplit {
            timestamp: snapshot.timestamp(),
            history_version: snapshot.history_version(),
            targets: starts.zip(ends).map(build_target).collect(),
        })
    }
}
