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

/// A timestamp that another history of a source may have answered for, if it is off the timeline.
pub(super) struct AmbiguousTime {
    source: Collection,
    history_version: u64,
    timestamp: Timestamp,
    is_derived: bool,
}

impl Client {
    /// Sends no request. The system clock may be ahead, so it proves nothing.
    fn may_be_off_timeline(&self, timestamp: Timestamp) -> bool {
        !self.shared.clock.has_sample()
            || !(Timestamp::TIMELINE_START..=self.estimate_timestamp()).contains(&timestamp)
    }

    async fn is_off_timeline(&self, timestamp: Timestamp) -> Result<bool> {
        Ok(timestamp < Timestamp::TIMELINE_START
            || (self.may_be_off_timeline(timestamp) && timestamp > self.get_timestamp().await?))
    }

    /// Fails with `Compacted` if `time` is off the timeline. Call it after the source's upper was
    /// seen above `time`, so that a writer that follows the timeline causes no refusal.
    pub(super) async fn check_ambiguous_time(&self, time: &AmbiguousTime) -> Result<()> {
        let AmbiguousTime { source, history_version, timestamp, is_derived } = time;
        if !self.is_off_timeline(*timestamp).await? {
            return Ok(());
        }
        // Every view has a history version, even if it replaced nothing.
        let reason = if *is_derived {
            "is a view, which has no contents at an offset or ahead of the present, or was restored \
             empty and needs its history version there"
        } else {
            "was created again, restored or recovered, so a read at an offset or ahead of the \
             present needs its history version"
        };
        let message = format!(
            "source {source} {reason}: timestamp={timestamp}, history_version={history_version}"
        );
        Err(Error::new(ErrorKind::Compacted, message))
    }

    /// Returns the history version for the pages of a read whose caller gave none, if they need one,
    /// and a time to pass to [`Self::check_ambiguous_time`] once the first pages have arrived.
    /// Fails with `Compacted` if another history may have answered for `after` or `time`.
    pub(super) async fn choose_read_version(
        &self,
        collections: &[Collection],
        after: Option<Timestamp>,
        time: ReadTime,
    ) -> Result<(Option<u64>, Option<AmbiguousTime>)> {
        let explicit = if let ReadTime::At(timestamp) = time { Some(timestamp) } else { None };
        let mut timestamps = Vec::from_iter(after.into_iter().chain(explicit));
        timestamps.retain(|timestamp| self.may_be_off_timeline(*timestamp));
        if timestamps.is_empty() && time != ReadTime::Freshest {
            return Ok((None, None));
        }
        let descriptions = self.describe_collections(collections).await?;
        let mut awaited_time = None;
        for timestamp in timestamps {
            let states = collections.iter().zip(&descriptions);
            let replaced = states.filter(|(_, state)| timestamp >= state.stable_upper);
            let Some((source, state)) = replaced.max_by_key(|(_, state)| state.upper) else {
                continue;
            };
            let (source, history_version) = (source.clone(), state.history_version);
            let time =
                AmbiguousTime { source, history_version, timestamp, is_derived: state.is_derived };
            // A time above the upper is not answered yet, and the writer may follow the timeline.
            // That never reaches the last timestamp, which no predecessor's interval covers.
            if timestamp < state.upper.max(Timestamp::TIMELINE_START)
                || timestamp == Timestamp::MAX.previous()
            {
                self.check_ambiguous_time(&time).await?;
            } else {
                awaited_time = Some(time);
            }
        }
        Ok((find_highest_version(&descriptions), awaited_time))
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
