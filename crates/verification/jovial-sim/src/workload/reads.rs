//! Snapshots and descriptions, and the recording of whatever contents a client receives.

use std::collections::BTreeMap;

use jovial_check::history::{self, Call, Reply, Slice, SliceBuilder};
use jovial_client::{
    Collection, CollectionDescription, CollectionId, QueryOptions, ReadTarget, ReadTime, Result,
    Row, Snapshot, Timestamp,
};

use super::process::{FIRST_INSERTION_AFTER_RECOVERY, Process};
use super::writes::Update;
use crate::scenario::Profile;

/// The count of each (key, value).
#[derive(Clone, Debug, Default, PartialEq, Eq)]
pub struct Contents(BTreeMap<(u64, u64), i64>);

impl Contents {
    pub fn from_rows<'a>(rows: impl Iterator<Item = Row<'a>>) -> Self {
        let mut contents = Self::default();
        contents.add_rows(rows);
        contents
    }

    pub fn add_rows<'a>(&mut self, rows: impl Iterator<Item = Row<'a>>) {
        let decode = |bytes: &[u8]| {
            u64::from_be_bytes(bytes.try_into().expect("a key or value has 8 bytes"))
        };
        for row in rows {
            *self.0.entry((decode(row.key), decode(row.value))).or_default() += row.diff;
        }
        self.0.retain(|_, count| *count != 0);
    }

    pub fn iter_updates(&self) -> impl Iterator<Item = Update> {
        self.0.iter().map(|(&(key, value), &diff)| Update { key, value, diff })
    }

    pub fn build_slices(&self, collection: CollectionId, range: history::KeyRange) -> Vec<Slice> {
        let mut builder = SliceBuilder::new(collection.0, range);
        self.iter_updates().for_each(|update| builder.push(update.to_history()));
        builder.finish()
    }
}

impl FromIterator<Update> for Contents {
    fn from_iter<I: IntoIterator<Item = Update>>(updates: I) -> Self {
        Self(updates.into_iter().map(|it| ((it.key, it.value), it.diff)).collect())
    }
}

pub fn build_targets(collections: &[Collection]) -> Vec<ReadTarget> {
    collections.iter().map(ReadTarget::all).collect()
}

impl Process {
    fn check_repeatable(
        &self,
        collection: CollectionId,
        timestamp: Timestamp,
        history_version: u64,
        contents: &Contents,
    ) {
        // After a recovery, a source's writer may replay its offsets or close it again, under a new
        // history version. The timeline reaches neither an offset nor the last timestamp.
        let timeline = Timestamp::TIMELINE_START..Timestamp::MAX.previous();
        let history_version = if timeline.contains(&timestamp) { 0 } else { history_version };
        let mut answers = self.fleet.answers.borrow_mut();
        let first = answers
            .entry((collection, timestamp, history_version))
            .or_insert_with(|| contents.clone());
        assert!(
            first == contents,
            "an answer changed: collection={collection}, timestamp={timestamp}, first={first:?}, second={contents:?}"
        );
    }

    /// `history_version` is 0 for a read that gave none.
    fn build_read_reply<'a>(
        &self,
        timestamp: Timestamp,
        history_version: u64,
        range: history::KeyRange,
        contents: impl IntoIterator<Item = (CollectionId, &'a Contents)>,
    ) -> Reply {
        let invariants = &mut self.simulation.world().environment.invariants;
        let mut slices = Vec::new();
        for (collection, contents) in contents {
            invariants.record_read(collection, timestamp);
            if self.simulation.scenario.profile == Profile::Recovery
                && range == history::KeyRange::ALL
            {
                self.check_repeatable(collection, timestamp, history_version, contents);
            }
            let is_recorded = |update: &Update| {
                self.fleet.recovered_at.is_none()
                    || update.get_insertion_number() >= FIRST_INSERTION_AFTER_RECOVERY
            };
            let recorded = Contents::from_iter(contents.iter_updates().filter(is_recorded));
            slices.extend(recorded.build_slices(collection, range));
        }
        Reply::Read { timestamp: timestamp.0, slices }
    }

    /// Records `contents`, however they were obtained, as a read at `timestamp`.
    pub fn record_contents<'a>(
        &self,
        timestamp: Timestamp,
        range: history::KeyRange,
        contents: impl IntoIterator<Item = (CollectionId, &'a Contents), IntoIter: Clone>,
    ) {
        self.record_versioned_contents(timestamp, 0, range, contents);
    }

    /// Like [`Self::record_contents`], for contents that were obtained under `history_version`.
    pub fn record_versioned_contents<'a>(
        &self,
        timestamp: Timestamp,
        history_version: u64,
        range: history::KeyRange,
        contents: impl IntoIterator<Item = (CollectionId, &'a Contents), IntoIter: Clone>,
    ) {
        let contents = contents.into_iter();
        let collections = contents.clone().map(|(collection, _)| collection.0).collect();
        let call_id = self.record_call(Call::Read { collections, timestamp: Some(timestamp.0) });
        self.record_reply(
            call_id,
            self.build_read_reply(timestamp, history_version, range, contents),
        );
    }

    pub async fn read_snapshot(
        &self,
        collections: &[Collection],
        time: ReadTime,
    ) -> Result<Timestamp> {
        self.read_versioned_snapshot(collections, time, None).await
    }

    pub async fn read_versioned_snapshot(
        &self,
        collections: &[Collection],
        time: ReadTime,
        history_version: Option<u64>,
    ) -> Result<Timestamp> {
        let targets = build_targets(collections);
        let options = QueryOptions { history_version, ..QueryOptions::default() };
        let read = self.client.read_with(&targets, time, options);
        self.record_read(collections, time, history_version, read).await
    }

    /// Records `read`, which reads all of `collections` at `time`.
    pub async fn record_read(
        &self,
        collections: &[Collection],
        time: ReadTime,
        history_version: Option<u64>,
        read: impl Future<Output = Result<Snapshot>>,
    ) -> Result<Timestamp> {
        let ids = collections.iter().map(Collection::id);
        let describe = |snapshot: &Snapshot| {
            let decode = |index| Contents::from_rows(snapshot.rows(index));
            let contents = Vec::from_iter((0..collections.len()).map(decode));
            self.build_read_reply(
                snapshot.timestamp(),
                history_version.or(snapshot.history_version()).unwrap_or_default(),
                history::KeyRange::ALL,
                ids.clone().zip(&contents),
            )
        };
        let collections = ids.clone().map(|id| id.0).collect();
        let call = match time {
            ReadTime::Latest => Call::Read { collections, timestamp: None },
            ReadTime::At(timestamp) => Call::Read { collections, timestamp: Some(timestamp.0) },
            ReadTime::Freshest => Call::ReadFreshest { collections },
        };
        let timestamp = self.record_operation(call, read, describe).await?.timestamp();
        if time == ReadTime::Latest {
            self.observe_timestamp(timestamp);
        }
        Ok(timestamp)
    }

    pub async fn describe_collection(
        &self,
        collection: &Collection,
    ) -> Result<CollectionDescription> {
        let id = collection.id();
        let describe = |description: &CollectionDescription| {
            // The upper of a dropped table has stopped, while its partition's goes on.
            let upper = Some(description.upper).filter(|_| !description.is_dropped);
            upper.inspect(|upper| {
                self.simulation.world().environment.invariants.record_upper(id, *upper)
            });
            Reply::Described {
                sinces: [(id.0, description.since.0)].into_iter().collect(),
                uppers: upper.map(|upper| (id.0, upper.0)).into_iter().collect(),
            }
        };
        self.record_operation(Call::Describe, self.client.describe_collection(collection), describe)
            .await
    }
}
