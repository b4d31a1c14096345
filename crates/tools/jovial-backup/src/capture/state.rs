//! The catalog and the frontiers of a store at the end of a segment.

use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;
use std::time::Duration;

use anyhow::{Result, ensure};
use bytes::Bytes;
use jovial_api::json::text;
use jovial_client::{
    CollectionEntry, CollectionId, CollectionKind, Quota, Settings, TableOrigin, TenantId,
    Timestamp,
};
use serde::{Deserialize, Serialize};

use super::foreign::ForeignName;
use super::gaps::Uncovered;
use crate::cut::VIEWS_TABLE_NAME;
use crate::names::{LaterNames, PendingRenames};

/// The store at every timestamp of one segment, without its rows.
///
/// Release 0.6.0 ignores the fields that have a default, and omits them if it continues the backup.
#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub(crate) struct State {
    pub index: u64,
    pub cluster_id: u64,
    /// The only tenant that is captured, unless the whole store is.
    pub tenant: Option<String>,
    #[serde(default)]
    pub tenant_id: Option<TenantId>,
    #[serde(default)]
    pub is_tenant_dropped: bool,
    /// Tells the backup's savepoints from those of every other backup of the cluster.
    #[serde(default)]
    pub backup_id: Option<u64>,
    /// The segment covers `start..upper`.
    pub start: Timestamp,
    pub upper: Timestamp,
    /// The store nodes' system clock when `upper` was chosen.
    pub wall_clock: Timestamp,
    /// For how long the capture has run until `upper`. It omits outages and jumps of the timeline.
    #[serde(default)]
    pub elapsed: Duration,
    pub catalog_version: u64,
    #[serde(default, skip_serializing_if = "PendingRenames::is_empty")]
    pub pending_renames: PendingRenames,
    /// The segment was planned from the partitions' change logs, which had begun before `start`.
    #[serde(default)]
    pub has_change_logs: bool,
    /// The latest upper below which the last timestamp has no gap, or `MIN` before the first.
    #[serde(default)]
    pub restorable_upper: Option<Timestamp>,
    /// The intervals that end above `start`.
    pub uncovered: Vec<Uncovered>,
    /// In a difference, `None` unless they have changed.
    pub quotas: Option<Arc<BTreeMap<String, Quota>>>,
    /// Complete in a difference too.
    #[serde(default, skip_serializing_if = "Settings::is_empty")]
    pub settings: Settings,
    /// In a difference, this and the later maps have only the entries that have changed.
    pub collections: BTreeMap<CollectionId, Arc<CollectionState>>,
    /// The tenant of each of `collections` and `foreign_collections`.
    #[serde(default, skip_serializing_if = "BTreeMap::is_empty")]
    pub tenant_ids: BTreeMap<CollectionId, TenantId>,
    /// See `ViewRecord::origins`.
    #[serde(default, skip_serializing_if = "BTreeMap::is_empty")]
    pub view_origins: BTreeMap<CollectionId, BTreeSet<String>>,
    /// The saved updates of a source are those below this.
    pub source_uppers: BTreeMap<CollectionId, Timestamp>,
    /// The upper that a source had at each timestamp, while that was an offset or ahead of the present.
    /// It is valid if `has_change_logs`.
    #[serde(default, skip_serializing_if = "BTreeMap::is_empty")]
    pub off_timeline_uppers: BTreeMap<CollectionId, Versions<Option<Timestamp>>>,
    /// Whether each collection of another tenant than `tenant` still exists, since a view may read it.
    pub foreign_collections: BTreeMap<CollectionId, bool>,
    /// The latest name of each of those that has been renamed.
    #[serde(default, skip_serializing_if = "BTreeMap::is_empty")]
    pub foreign_names: BTreeMap<CollectionId, Arc<str>>,
    /// The names over time of those that were renamed or dropped above `start`. Complete in a difference too.
    #[serde(default, skip_serializing_if = "BTreeMap::is_empty")]
    pub foreign_changes: BTreeMap<CollectionId, Versions<ForeignName>>,
}

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub(crate) struct CollectionState {
    /// The first that the capture saw.
    pub name: Arc<str>,
    #[serde(default, skip_serializing_if = "LaterNames::is_empty")]
    pub later_names: LaterNames,
    pub kind: CollectionKind,
    pub retention: Duration,
    /// Each with the timestamp that replaced it.
    #[serde(default, skip_serializing_if = "Vec::is_empty")]
    pub former_retentions: Vec<(Timestamp, Duration)>,
    pub created_at: Timestamp,
    /// The last timestamp at which it existed.
    pub dropped_at: Option<Timestamp>,
    pub metadata: Versions<Metadata>,
    /// Whether a snapshot of it was captured, and every update since.
    pub has_rows: bool,
    /// Its snapshot is left to a later segment.
    #[serde(default, skip_serializing_if = "std::ops::Not::not")]
    pub is_deferred: bool,
    pub history_version: u64,
    pub origin: Option<TableOrigin>,
    /// The remaining fields are a source's.
    pub gaps: Vec<(Timestamp, Timestamp)>,
    /// Its upper is ahead of the timeline, so a restore keeps its later updates.
    pub is_ahead: bool,
    /// Each revision of a view's output, from the timestamp at which it took effect.
    #[serde(default, skip_serializing_if = "Versions::is_default")]
    pub revisions: Versions<u64>,
}

impl CollectionState {
    pub fn new(entry: &CollectionEntry) -> Self {
        Self {
            kind: entry.kind,
            retention: entry.retention,
            former_retentions: Vec::new(),
            created_at: Timestamp::MIN,
            dropped_at: None,
            name: entry.name.clone(),
            later_names: LaterNames::default(),
            metadata: Versions::default(),
            has_rows: false,
            is_deferred: false,
            history_version: 0,
            origin: None,
            gaps: Vec::new(),
            is_ahead: false,
            revisions: Versions::default(),
        }
    }

    pub fn get_retention_at(&self, timestamp: Timestamp) -> Duration {
        let former = self.former_retentions.iter().find(|(end, _)| timestamp < *end);
        former.map_or(self.retention, |(_, retention)| *retention)
    }

    pub fn get_tenant(&self) -> &str {
        self.name.split('/').next().unwrap_or_default()
    }

    pub fn get_name_at(&self, timestamp: Timestamp) -> &Arc<str> {
        self.later_names.find_name(timestamp).unwrap_or(&self.name)
    }

    pub fn exists_at(&self, timestamp: Timestamp) -> bool {
        self.created_at <= timestamp && self.dropped_at.is_none_or(|time| time >= timestamp)
    }
}

#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub(crate) struct Metadata {
    pub version: u64,
    #[serde(with = "text")]
    pub value: Bytes,
}

/// A value over time: the first one, and each later one with the timestamp from which it holds.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub(crate) struct Versions<T> {
    first: T,
    later: Vec<(Timestamp, T)>,
}

impl<T> Versions<T> {
    pub fn new(first: T) -> Self {
        Self { first, later: Vec::new() }
    }

    /// `replaced` has each former value with the timestamp of its replacement, in order.
    pub fn from_replaced(replaced: Vec<(Timestamp, T)>, current: T) -> Self {
        let mut versions = Self::new(current);
        for (timestamp, former) in replaced.into_iter().rev() {
            versions.later.push((timestamp, std::mem::replace(&mut versions.first, former)));
        }
        versions.later.reverse();
        versions
    }

    /// Iterates over the value at `start` and the later ones, each with its first timestamp from `start` on.
    pub fn iter_from(&self, start: Timestamp) -> impl Iterator<Item = (Timestamp, &T)> {
        let later = self.later.iter().filter(move |(from, _)| *from > start);
        std::iter::once((start, self.get_at(start))).chain(later.map(|(from, it)| (*from, it)))
    }

    pub fn is_equal_from(&self, start: Timestamp, other: &Self) -> bool
    where
        T: PartialEq,
    {
        self.iter_from(start).eq(other.iter_from(start))
    }

    fn is_default(&self) -> bool
    where
        T: Default + PartialEq,
    {
        *self == Self::default()
    }

    pub fn push(&mut self, timestamp: Timestamp, value: T) {
        self.later.push((timestamp, value));
    }

    pub fn pop(&mut self) {
        self.later.pop();
    }

    pub fn get_at(&self, timestamp: Timestamp) -> &T {
        self.later.iter().rfind(|(from, _)| *from <= timestamp).map_or(&self.first, |it| &it.1)
    }

    pub fn get_latest(&self) -> &T {
        self.get_at(Timestamp::MAX)
    }

    /// Forgets the values that were replaced at or below `timestamp`.
    pub fn forget_through(&mut self, timestamp: Timestamp) {
        let count = self.later.iter().rposition(|it| it.0 <= timestamp).map_or(0, |it| it + 1);
        if let Some((_, value)) = self.later.drain(..count).next_back() {
            self.first = value;
        }
    }
}

impl State {
    /// Returns whether it precedes the first segment.
    pub fn is_empty(&self) -> bool {
        self.upper == Timestamp::MIN
    }

    /// Returns the upper of the source `id` at `timestamp`, if it is known to have been off the timeline.
    pub fn find_off_timeline_upper(
        &self,
        id: CollectionId,
        timestamp: Timestamp,
    ) -> Option<Timestamp> {
        let uppers = self.off_timeline_uppers.get(&id).filter(|_| self.has_change_logs)?;
        uppers
            .get_at(timestamp)
            .filter(|it| *it < Timestamp::TIMELINE_START || *it > timestamp.next())
    }

    /// Sets the clocks of a state whose upper was chosen after the capture had run for `run_time` since
    /// that of `previous`. `wall_clock` is `None` until the nodes' clocks are measured.
    pub fn set_clocks(
        &mut self,
        previous: &Self,
        wall_clock: Option<Timestamp>,
        run_time: Duration,
    ) {
        let step = self.upper.duration_since(previous.upper);
        self.wall_clock = wall_clock.unwrap_or(previous.wall_clock + step);
        self.elapsed = previous.elapsed + step.min(run_time);
    }

    /// Returns whether every collection can be restored at the last timestamp.
    pub fn is_restorable(&self) -> bool {
        !self.is_empty() && !self.uncovered.iter().any(|it| it.contains(self.upper.previous()))
    }

    /// Returns whether it has the drop of the captured tenant, and of all its collections.
    pub fn has_tenant_ended(&self) -> bool {
        let has_ended = |it: &Arc<CollectionState>| {
            &*it.name == VIEWS_TABLE_NAME
                || it.dropped_at.is_some_and(|it| it < self.upper.previous())
        };
        self.is_tenant_dropped && self.collections.values().all(has_ended)
    }

    /// Removes what ended before `start`.
    pub fn forget_before_start(&mut self) {
        let start = self.start;
        self.collections.retain(|_, it| it.dropped_at.is_none_or(|time| time >= start));
        self.source_uppers.retain(|id, _| self.collections.contains_key(id));
        self.off_timeline_uppers.retain(|id, _| self.collections.contains_key(id));
        self.foreign_collections.retain(|_, exists| *exists);
        self.foreign_names.retain(|id, _| self.foreign_collections.contains_key(id));
        self.foreign_changes.retain(|_, names| names.iter_from(start).count() > 1);
        self.tenant_ids.retain(|id, _| {
            self.collections.contains_key(id)
                || self.foreign_collections.contains_key(id)
                || self.foreign_changes.contains_key(id)
        });
        self.view_origins.retain(|id, _| self.collections.contains_key(id));
        self.uncovered.retain(|interval| interval.end > start);
    }

    /// Returns the difference that leads from `previous` to this one.
    pub fn subtract(&self, previous: &Self) -> Self {
        let mut change = self.clone();
        change.collections.retain(|id, it| previous.collections.get(id) != Some(it));
        change.source_uppers.retain(|id, it| previous.source_uppers.get(id) != Some(it));
        change
            .off_timeline_uppers
            .retain(|id, it| previous.off_timeline_uppers.get(id) != Some(it));
        change.foreign_names.retain(|id, it| previous.foreign_names.get(id) != Some(it));
        change.tenant_ids.retain(|id, it| previous.tenant_ids.get(id) != Some(it));
        change.view_origins.retain(|id, it| previous.view_origins.get(id) != Some(it));
        change.quotas.take_if(|_| self.quotas == previous.quotas);
        change
            .foreign_collections
            .retain(|id, it| previous.foreign_collections.get(id) != Some(it));
        change
    }

    /// Applies `change`, from [`Self::subtract`].
    pub fn apply_difference(&mut self, change: Self) -> Result<()> {
        ensure!(
            (change.cluster_id, change.index, change.start)
                == (self.cluster_id, self.index + 1, self.upper),
            "a segment does not follow its predecessor: index={}, start={}, expected_start={}",
            change.index,
            change.start,
            self.upper
        );
        let mut previous = std::mem::replace(self, change);
        self.quotas = self.quotas.take().or(previous.quotas);
        previous.foreign_collections.extend(std::mem::take(&mut self.foreign_collections));
        self.foreign_collections = previous.foreign_collections;
        previous.foreign_names.extend(std::mem::take(&mut self.foreign_names));
        self.foreign_names = previous.foreign_names;
        previous.tenant_ids.extend(std::mem::take(&mut self.tenant_ids));
        self.tenant_ids = previous.tenant_ids;
        previous.view_origins.extend(std::mem::take(&mut self.view_origins));
        self.view_origins = previous.view_origins;
        self.tenant_id = self.tenant_id.or(previous.tenant_id);
        previous.off_timeline_uppers.extend(std::mem::take(&mut self.off_timeline_uppers));
        self.off_timeline_uppers = previous.off_timeline_uppers;
        previous.collections.extend(std::mem::take(&mut self.collections));
        previous.source_uppers.extend(std::mem::take(&mut self.source_uppers));
        (self.collections, self.source_uppers) = (previous.collections, previous.source_uppers);
        self.forget_before_start();
        Ok(())
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    const SECOND: Duration = Duration::from_secs(1);

    fn advance_state(previous: &State, step: Duration, run_time: Duration) -> State {
        let mut state = State { upper: previous.upper + step, ..State::default() };
        state.set_clocks(previous, None, run_time);
        state
    }

    #[test]
    fn count_neither_a_jump_nor_an_outage_as_elapsed() {
        let after_jump = advance_state(&State::default(), 3600 * SECOND, SECOND);
        let after_outage = advance_state(&after_jump, 600 * SECOND, Duration::ZERO);
        assert_eq!(advance_state(&after_outage, SECOND, 2 * SECOND).elapsed, 2 * SECOND);
    }

    #[test]
    fn keep_the_lead_of_the_timeline_until_the_clocks_are_measured() {
        let previous =
            State { upper: Timestamp(900), wall_clock: Timestamp(400), ..State::default() };
        let state = advance_state(&previous, SECOND, Duration::ZERO);
        assert_eq!(state.upper.0 - state.wall_clock.0, 500);
    }
}
