//! Keeps a caller's timestamp from selecting another history than the one it came from.
//!
//! A drop and a create, a restore or a forced recovery raise a collection's history version, and
//! leave a gap up to the present. That gap does not cover the timestamps of a source that are *off
//! the timeline*: offsets, and times ahead of the present. So there a caller must give the version.
//! It must also do so at a time that has passed since, if the catalog knows that a source was ahead.

use jovial_proto::control::AheadInterval;
use jovial_proto::data::CollectionDescription;
use jovial_proto::read::ReadTime;
use jovial_types::{Error, ErrorKind, Result, Timestamp};

use crate::{Client, Collection, ReadTarget};

/// Versions are timestamps, so a later one of any collection is above the highest.
fn find_highest_version(descriptions: &[CollectionDescription]) -> Option<u64> {
    descriptions.iter().map(|description| description.history_version).max()
}

/// Fails with `Compacted` if a dropped source with the name of one of `targets` may have answered for
/// `timestamp` in advance. It is for a caller that gave no history version.
pub(super) fn check_predecessors(targets: &[ReadTarget], timestamp: Timestamp) -> Result<()> {
    for ReadTarget { collection, .. } in targets {
        if let Some(AheadInterval { start, end }) = collection.get_predecessor_interval()
            && (start..end).contains(&timestamp)
        {
            let message = format!(
                "collection {collection} replaced a source that was closed or ahead of the present, so \
                 the times that it could answer for need the history version: timestamp={timestamp}, \
                 start={start}, end={end}"
            );
            return Err(Error::new(ErrorKind::Compacted, message));
        }
    }
    Ok(())
}

impl Client {
    async fn is_off_timeline(&self, timestamp: Timestamp) -> Result<bool> {
        Ok(timestamp < Timestamp::TIMELINE_START
            || (timestamp > self.estimate_timestamp() && timestamp > self.get_timestamp().await?))
    }

    /// Returns the history version for the pages of a read whose caller gave none, if they need one.
    /// Fails with `Compacted` if another history may have answered for `after` or `time`.
    pub(super) async fn choose_read_version(
        &self,
        collections: &[Collection],
        after: Option<Timestamp>,
        time: ReadTime,
    ) -> Result<Option<u64>> {
        let mut timestamps = Vec::new();
        let explicit = if let ReadTime::At(timestamp) = time { Some(timestamp) } else { None };
        for timestamp in after.into_iter().chain(explicit) {
            if self.is_off_timeline(timestamp).await? {
                timestamps.push(timestamp);
            }
        }
        if timestamps.is_empty() && time != ReadTime::Freshest {
            return Ok(None);
        }
        let descriptions = self.describe_collections(collections).await?;
        for (source, state) in collections.iter().zip(&descriptions) {
            // A time above the upper is not answered yet, and the writer may follow the timeline.
            // That never reaches the last timestamp, which no predecessor's interval covers.
            let is_ambiguous = |timestamp: Timestamp| {
                timestamp >= state.stable_upper
                    && (timestamp < state.upper.max(Timestamp::TIMELINE_START)
                        || timestamp == Timestamp::MAX.previous())
            };
            for timestamp in timestamps.iter().copied() {
                // The time may have passed since the first check, and a writer may have followed it.
                if !is_ambiguous(timestamp) || !self.is_off_timeline(timestamp).await? {
                    continue;
                }
                let message = format!(
                    "source {source} was created again, restored or recovered, so a read at an offset \
                     or ahead of the present needs its history version: timestamp={timestamp}, \
                     history_version={}",
                    state.history_version
                );
                return Err(Error::new(ErrorKind::Compacted, message));
            }
        }
        Ok(find_highest_version(&descriptions))
    }

    /// Returns the history version of a listen whose caller gave none. If it resumes `after` a
    /// timestamp that another history may have reached, that is 0, which the store refuses.
    pub(super) async fn choose_listen_version(
        &self,
        collections: &[Collection],
        after: Option<Timestamp>,
    ) -> Result<Option<u64>> {
        let descriptions = self.describe_collections(collections).await?;
        if let Some(after) = after {
            let is_off_timeline = self.is_off_timeline(after).await?;
            // The replaced source may have been ahead, at a time that has passed since.
            let is_ambiguous = |state: &CollectionDescription| {
                state.stable_upper < Timestamp::MAX
                    && (is_off_timeline || (after >= state.stable_upper && !state.is_derived))
            };
            if descriptions.iter().any(is_ambiguous) {
                return Ok(Some(0));
            }
        }
        Ok(find_highest_version(&descriptions))
    }
}
