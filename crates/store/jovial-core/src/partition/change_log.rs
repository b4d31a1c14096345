//! Scoped savepoints, and the *change log*: the values that a collection had at the times that they hold.
//!
//! A scoped savepoint holds every collection of the store or of a tenant, also one that is created
//! later. While one does, each change of a collection's metadata, retention, name or off-timeline upper
//! logs the replaced value. So a backup that was down finds those as it finds the rows. A change that
//! is not logged, or no longer, raises `ChangeLog::complete_after`.

use std::collections::{BTreeMap, VecDeque};
use std::sync::Arc;

use jovial_proto::control::list_scopes;
use jovial_proto::data::{CollectionChangeLog, ReplacedValue};
use jovial_types::{CollectionId, CollectionKind, Timestamp};
use serde::{Deserialize, Serialize};

use super::{Collection, Partition, Placement, Rules};

/// A description, and the last page of a move, must fit in a frame.
const MAX_COLLECTION_BYTES: usize = 2 << 20;
/// Above this, the largest logs are shortened.
const MAX_PARTITION_BYTES: usize = 64 << 20;
const ENTRY_OVERHEAD_BYTES: usize = 64;

/// The lowest savepoint of each scope.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct ScopedSinces(pub BTreeMap<Arc<str>, Timestamp>);

impl ScopedSinces {
    /// Returns the lowest one that holds `state`. It holds a collection that existed at its time or later.
    fn find_since(&self, state: &Collection) -> Option<Timestamp> {
        self.0.first_key_value()?;
        let sinces = list_scopes(&state.name).into_iter().filter_map(|scope| self.0.get(scope));
        let has_existed = |since: &&Timestamp| {
            state.dropped_at.is_none_or(|dropped_at| dropped_at >= **since && !state.is_hidden())
        };
        sinces.filter(has_existed).min().copied()
    }

    /// Returns the timestamp at which savepoints of either kind hold `state`.
    pub(super) fn find_savepoint_since(&self, state: &Collection) -> Option<Timestamp> {
        // A source with offsets is held at the last offset that it had then.
        let convert = |since: Timestamp| {
            let upper = state.get_off_timeline_upper_at(since);
            upper.filter(|it| *it < Timestamp::TIMELINE_START).map_or(since, Timestamp::previous)
        };
        self.find_since(state).map(convert).into_iter().chain(state.savepoint_since).min()
    }
}

#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct ChangeLog {
    /// `entries` has every change with a higher stamp that was applied under the rules of version 6.
    complete_after: Timestamp,
    /// In order of stamp.
    entries: VecDeque<(Timestamp, ReplacedValue)>,
    byte_count: usize,
}

fn count_bytes(value: &ReplacedValue) -> usize {
    match value {
        ReplacedValue::Metadata { metadata, .. } => ENTRY_OVERHEAD_BYTES + metadata.len(),
        ReplacedValue::Name { name, .. } => ENTRY_OVERHEAD_BYTES + name.len(),
        _ => ENTRY_OVERHEAD_BYTES,
    }
}

impl ChangeLog {
    fn iter_after(&self, after: Timestamp) -> impl Iterator<Item = &(Timestamp, ReplacedValue)> {
        self.entries.range(self.entries.partition_point(|(stamp, _)| *stamp <= after)..)
    }

    /// Forgets the changes through `last`, and the oldest others until `max_bytes` remain.
    fn truncate(&mut self, last: Timestamp, max_bytes: usize) {
        while let Some((stamp, value)) =
            self.entries.pop_front_if(|(stamp, _)| *stamp <= last || self.byte_count > max_bytes)
        {
            self.complete_after = self.complete_after.max(stamp);
            self.byte_count -= count_bytes(&value);
        }
        self.entries.shrink_to(2 * self.entries.len());
    }

    pub(super) fn byte_count(&self) -> usize {
        self.byte_count
    }
}

impl Collection {
    /// Returns the upper of a source if it is an offset, or was ahead of the latest append's stamp.
    pub(super) fn get_off_timeline_upper(&self) -> Option<Timestamp> {
        let (upper, (appended_at, _)) = (self.source_upper, self.unconfirmed_append);
        let is_off_timeline = upper < Timestamp::TIMELINE_START || upper > appended_at.next();
        (self.kind == CollectionKind::Source && !self.is_derived && is_off_timeline)
            .then_some(upper)
    }

    fn get_off_timeline_upper_at(&self, timestamp: Timestamp) -> Option<Timestamp> {
        let replaced = self.change_log.iter_after(timestamp).find_map(|(_, value)| match value {
            ReplacedValue::OffTimelineUpper(upper) => Some(*upper),
            _ => None,
        });
        replaced.unwrap_or_else(|| self.get_off_timeline_upper())
    }

    /// Returns `None` if it is on the timeline, and has had no change above `after`.
    pub(super) fn describe_changes(&self, after: Timestamp) -> Option<Box<CollectionChangeLog>> {
        let (log, off_timeline_upper) = (&self.change_log, self.get_off_timeline_upper());
        let entries = Vec::from_iter(log.iter_after(after).cloned());
        let (complete_after, name) = (log.complete_after, &self.name);
        (complete_after > after || !entries.is_empty() || off_timeline_upper.is_some()).then(|| {
            let name = name.clone();
            Box::new(CollectionChangeLog { complete_after, entries, name, off_timeline_upper })
        })
    }
}

impl Partition {
    pub fn scoped_sinces(&self) -> &ScopedSinces {
        &self.scoped_sinces
    }

    /// Records that the change at the current stamp has replaced `value` of the collection `id`.
    pub(super) fn log_change(&mut self, id: CollectionId, value: ReplacedValue) {
        let state = self.collections.get_mut(&id).expect("the changed collection exists");
        if self.rules < Rules::Version6 || state.is_hidden() {
            return;
        }
        let is_held = self.scoped_sinces.find_since(state).is_some();
        let log = &mut state.change_log;
        if !is_held {
            *log = ChangeLog { complete_after: self.closed, ..ChangeLog::default() };
            return;
        }
        log.byte_count += count_bytes(&value);
        log.entries.push_back((self.closed, value));
        log.truncate(Timestamp::MIN, MAX_COLLECTION_BYTES);
        self.index.logged.insert(id);
    }

    /// Records the metadata of `id`, which the change at the current `stamp` is about to replace.
    pub(super) fn record_replaced_metadata(&mut self, id: CollectionId, stamp: Timestamp) {
        let replaced = self.collections[&id].get_metadata_version();
        let (version, metadata) = (replaced.version, replaced.metadata.clone());
        self.metadata_history.add_version(id, stamp, replaced);
        self.log_change(id, ReplacedValue::Metadata { version, metadata });
    }

    /// Logs the retention and the name of `id` that `placement` is about to replace.
    pub(super) fn log_placement(&mut self, id: CollectionId, placement: &Placement) {
        let state = &self.collections[&id];
        // A collection has no name until its first placement is applied.
        if self.rules < Rules::Version6 || state.name.is_empty() {
            return;
        }
        let retention = (state.retention != placement.retention).then_some(state.retention);
        let is_renamed = placement.role.is_owner() && state.name != placement.name;
        let name = is_renamed.then(|| {
            let [former, current] = [&state.naming, &placement.naming]
                .map(|naming| naming.as_ref().map_or(Timestamp::MIN, |it| it.renamed_at));
            // A forced recovery changes a name without a rename.
            let last = if current > former { current } else { self.closed };
            ReplacedValue::Name { name: state.name.clone(), last }
        });
        for value in retention.map(ReplacedValue::Retention).into_iter().chain(name) {
            self.take_stamp();
            self.log_change(id, value);
        }
    }

    /// Logs the off-timeline upper that an append to `source` has replaced.
    pub(super) fn log_append(&mut self, source: CollectionId, replaced: Option<Timestamp>) {
        let current = self.collections[&source].get_off_timeline_upper();
        // The first append of a source that is on the timeline shows that it always was.
        if replaced != current && (replaced, current) != (Some(Timestamp::MIN), None) {
            self.log_change(source, ReplacedValue::OffTimelineUpper(replaced));
        }
    }

    /// Forgets the changes that no savepoint holds, and those above the partition's limit.
    pub(super) fn truncate_change_logs(&mut self) {
        let (mut max_bytes, collections) = (MAX_COLLECTION_BYTES, &mut self.collections);
        loop {
            let mut byte_count = 0;
            self.index.logged.retain(|id| {
                let Some(state) = collections.get_mut(id) else { return false };
                let since = self.scoped_sinces.find_since(state);
                state.change_log.truncate(since.unwrap_or(Timestamp::MAX), max_bytes);
                byte_count += state.change_log.byte_count;
                state.change_log.byte_count > 0
            });
            if byte_count <= MAX_PARTITION_BYTES {
                return;
            }
            max_bytes /= 2;
        }
    }
}
