//! The catalog and the frontiers of a store at the end of a segment.

use std::collections::BTreeMap;
use std::sync::Arc;
use std::time::Duration;

use anyhow::{Result, ensure};
use bytes::Bytes;
use jovial_api::json::text;
use jovial_client::{CollectionId, CollectionKind, Quota, Settings, TableOrigin, Timestamp};
use jovial_reconciler::SYSTEM_TENANT;
use serde::{Deserialize, Serialize};

use crate::names::LaterNames;

/// The store at every timestamp of one segment, without its rows.
#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub(crate) struct State {
    pub index: u64,
    pub cluster_id: u64,
    /// The only tenant that is captured, unless the whole store is.
    pub tenant: Option<String>,
    /// The segment covers `start..upper`.
    pub start: Timestamp,
    pub upper: Timestamp,
    /// The store nodes' system clock when `upper` was chosen.
    pub wall_clock: Timestamp,
    pub catalog_version: u64,
    /// The intervals that end above `start`.
    pub uncovered: Vec<Uncovered>,
    /// In a difference, `None` unless they have changed.
    pub quotas: Option<Arc<BTreeMap<String, Quota>>>,
    /// Complete in a difference too.
    #[serde(default, skip_serializing_if = "Settings::is_empty")]
    pub settings: Settings,
    /// In a difference, this and the later maps have only the entries that have changed.
    pub collections: BTreeMap<CollectionId, Arc<CollectionState>>,
    /// The saved updates of a source are those below this.
    pub source_uppers: BTreeMap<CollectionId, Timestamp>,
    /// Whether each collection of another tenant than `tenant` still exists, since a view may read it.
    pub foreign_collections: BTreeMap<CollectionId, bool>,
    /// The latest name of each of those that has been renamed.
    #[serde(default, skip_serializing_if = "BTreeMap::is_empty")]
    pub foreign_names: BTreeMap<CollectionId, Arc<str>>,
}

/// The timestamps `start..end`, which cannot be restored.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub(crate) struct Uncovered {
    /// `None` for every tenant.
    pub tenant: Option<Arc<str>>,
    pub start: Timestamp,
    pub end: Timestamp,
    pub cause: String,
}

impl Uncovered {
    /// Returns whether it prevents a restore of `tenant`, or of the whole store, at `timestamp`.
    pub fn affects(&self, tenant: Option<&str>, timestamp: Timestamp) -> bool {
        // The system tenant has the definitions of every tenant's views.
        let own_tenant = self.tenant.as_deref().filter(|name| *name != SYSTEM_TENANT);
        (self.start..self.end).contains(&timestamp)
            && own_tenant.zip(tenant).is_none_or(|(own, tenant)| own == tenant)
    }
}

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub(crate) struct CollectionState {
    /// The first that the capture saw.
    pub name: Arc<str>,
    #[serde(default, skip_serializing_if = "LaterNames::is_empty")]
    pub later_names: LaterNames,
    pub kind: CollectionKind,
    pub retention: Duration,
    pub created_at: Timestamp,
    /// The last timestamp at which it existed.
    pub dropped_at: Option<Timestamp>,
    pub metadata: Versions<Metadata>,
    /// Whether a snapshot of it was captured, and every update since.
    pub has_rows: bool,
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

    fn is_default(&self) -> bool
    where
        T: Default + PartialEq,
    {
        *self == Self::default()
    }

    pub fn push(&mut self, timestamp: Timestamp, value: T) {
        self.later.push((timestamp, value));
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

    /// Removes what ended before `start`.
    pub fn forget_before_start(&mut self) {
        let start = self.start;
        self.collections.retain(|_, it| it.dropped_at.is_none_or(|time| time >= start));
        self.source_uppers.retain(|id, _| self.collections.contains_key(id));
        self.foreign_collections.retain(|_, exists| *exists);
        self.foreign_names.retain(|id, _| self.foreign_collections.contains_key(id));
        self.uncovered.retain(|interval| interval.end > start);
    }

    /// Returns the difference that leads from `previous` to this one.
    pub fn subtract(&self, previous: &Self) -> Self {
        let mut change = self.clone();
        change.collections.retain(|id, it| previous.collections.get(id) != Some(it));
        change.source_uppers.retain(|id, it| previous.source_uppers.get(id) != Some(it));
        change.foreign_names.retain(|id, it| previous.foreign_names.get(id) != Some(it));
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
        previous.collections.extend(std::mem::take(&mut self.collections));
        previous.source_uppers.extend(std::mem::take(&mut self.source_uppers));
        (self.collections, self.source_uppers) = (previous.collections, previous.source_uppers);
        self.forget_before_start();
        Ok(())
    }
}
