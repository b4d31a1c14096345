//! Chooses the timestamp of a read, a listen or a hold, and refuses one that cannot be reached.
//!
//! A dropped collection stays readable at its old timestamps while it is held, and a partition
//! cannot tell whether `ReadTime::At` stands for the present. So whoever turns `Latest` or
//! `Freshest` into a timestamp also checks that no collection is dropped. A table at the latest
//! time is the exception: its upper stopped at the drop, so its partition refuses the read or hold.

use std::time::Duration;

use jovial_proto::data::CollectionDescription;
use jovial_proto::read::{ReadTime, find_readable_timestamp};
use jovial_types::{CollectionKind, Error, Result, Timestamp};
use tokio::time::Instant;

use crate::{Client, Collection};

/// A timestamp may be this far ahead of the present, or the client's timeout if that is longer.
const MIN_ALLOWED_LEAD: Duration = Duration::from_secs(10);

impl Client {
    /// Resolves `time` for `collections` on any partitions. Unless `time` is `At`, fails with
    /// `NotFound` if one is dropped and readable at the result.
    pub(crate) async fn choose_timestamp(
        &self,
        collections: &[Collection],
        time: ReadTime,
        deadline: Instant,
    ) -> Result<Timestamp> {
        match time {
            ReadTime::At(timestamp) => {
                self.check_reachable(collections, timestamp).await.map(|()| timestamp)
            }
            ReadTime::Freshest if !collections.is_empty() => {
                let descriptions = self.describe_readable_times(collections).await?;
                Ok(find_freshest_timestamp(collections, &descriptions))
            }
            ReadTime::Latest | ReadTime::Freshest => {
                let timestamp = self.get_timestamp_within(deadline);
                let sources = list_sources(collections);
                Ok(tokio::try_join!(timestamp, self.describe_live_collections(&sources))?.0)
            }
        }
    }

    /// Resolves `Freshest` for a read. One that must wait ignores the history that only holds keep,
    /// or else overlapping reads would each hold the same since while a source is stalled.
    pub(super) async fn choose_freshest_read_timestamp(
        &self,
        collections: &[Collection],
    ) -> Result<Timestamp> {
        if collections.is_empty() {
            return self.get_timestamp().await;
        }
        let mut descriptions = self.describe_readable_times(collections).await?;
        let timestamp = find_freshest_timestamp(collections, &descriptions);
        if !has_lagging_source(collections, &descriptions, timestamp) {
            return Ok(timestamp);
        }
        for state in descriptions.iter_mut().filter(|state| state.get_held_since().is_some()) {
            let last_readable = state.upper.previous().min(state.closed);
            state.since = state.since.max(last_readable - state.retention);
        }
        Ok(find_freshest_timestamp(collections, &descriptions))
    }

    /// Waits until no source lags behind the freshest timestamp of `collections`, held history
    /// included, and returns it. Returns `None` once it reaches `limit`, or if a request fails.
    pub(super) async fn wait_for_timestamp_below(
        &self,
        collections: &[Collection],
        limit: Timestamp,
    ) -> Option<Timestamp> {
        loop {
            tokio::time::sleep(super::MAX_UNHELD_WAIT).await;
            let descriptions = self.describe_readable_times(collections).await.ok()?;
            let timestamp = find_freshest_timestamp(collections, &descriptions);
            if timestamp >= limit {
                return None;
            }
            if !has_lagging_source(collections, &descriptions, timestamp) {
                return Some(timestamp);
            }
        }
    }

    /// Like [`Self::describe_collections`], but fails with `NotFound` if one is dropped or has lost its name.
    pub async fn describe_live_collections(
        &self,
        collections: &[Collection],
    ) -> Result<Vec<CollectionDescription>> {
        let descriptions = self.describe_collections(collections).await?;
        match descriptions.iter().position(|description| description.is_dropped) {
            Some(index) => Err(collections[index].build_dropped_error()),
            None => Ok(descriptions),
        }
    }

    /// Fails with `Invalid` if `timestamp` is far in the future, as one in nanoseconds is, and not
    /// below the upper of each of `collections`. Sends no request for any other timestamp.
    pub(crate) async fn check_reachable<'a>(
        &self,
        collections: impl IntoIterator<Item = &'a Collection>,
        timestamp: Timestamp,
    ) -> Result<()> {
        let targets = collections.into_iter().map(|it| (it, timestamp)).collect();
        self.check_each_reachable(targets).await
    }

    /// Like [`Self::check_reachable`], with a timestamp for each collection.
    pub(crate) async fn check_each_reachable(
        &self,
        mut targets: Vec<(&Collection, Timestamp)>,
    ) -> Result<()> {
        let allowed_lead = self.timeout().max(MIN_ALLOWED_LEAD);
        let limit = self.estimate_timestamp() + allowed_lead;
        targets.retain(|(_, timestamp)| *timestamp > limit);
        if targets.is_empty() {
            return Ok(());
        }
        let present = Box::pin(self.get_timestamp()).await?;
        targets.retain(|(_, timestamp)| *timestamp > present + allowed_lead);
        let collections = Vec::from_iter(targets.iter().map(|(it, _)| (*it).clone()));
        let descriptions = self.describe_collections(&collections).await?;
        match targets.into_iter().zip(descriptions).find(|((_, it), state)| state.upper <= *it) {
            None => Ok(()),
            Some(((collection, _), state)) if state.is_dropped => {
                Err(collection.build_dropped_error())
            }
            Some(((collection, timestamp), state)) => Err(Error::invalid(format!(
                "the timestamp is in the future of {collection}; timestamps are microseconds since \
                 the Unix epoch: timestamp={timestamp}, upper={}, present={present}",
                state.upper
            ))),
        }
    }
}

pub(super) fn list_sources<'a>(
    collections: impl IntoIterator<Item = &'a Collection>,
) -> Vec<Collection> {
    let is_source = |collection: &&Collection| collection.kind() == CollectionKind::Source;
    collections.into_iter().filter(is_source).cloned().collect()
}

fn has_lagging_source(
    collections: &[Collection],
    descriptions: &[CollectionDescription],
    timestamp: Timestamp,
) -> bool {
    collections.iter().zip(descriptions).any(|(collection, state)| {
        collection.kind() == CollectionKind::Source && state.upper <= timestamp
    })
}

/// Returns the highest time that is readable under the name of each of `collections`, or else the first
/// that will be.
fn find_freshest_timestamp(
    collections: &[Collection],
    descriptions: &[CollectionDescription],
) -> Timestamp {
    let since = descriptions.iter().map(|state| state.since).fold(Timestamp::MIN, Timestamp::max);
    let upper = descriptions.iter().map(|state| state.upper).fold(Timestamp::MAX, Timestamp::min);
    let gaps: Vec<_> = descriptions.iter().flat_map(|state| &state.gaps).copied().collect();
    let mut timestamp = find_readable_timestamp(since, upper, &gaps);
    loop {
        let unnamed = collections.iter().filter(|it| it.is_before_name(timestamp));
        match unnamed.map(Collection::get_name_since).max() {
            None => return timestamp,
            Some(name_since) => timestamp = find_readable_timestamp(name_since, upper, &gaps),
        }
    }
}
