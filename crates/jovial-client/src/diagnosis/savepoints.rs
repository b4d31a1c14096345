//! Which savepoints keep which history.

use std::collections::{BTreeMap, BTreeSet};
use std::time::Duration;

use jovial_types::{CollectionKind, ErrorKind, Result, Timestamp};
use serde::Serialize;

use super::{format_duration, serialize_seconds};
use crate::{Client, Collection, Savepoint};

/// One savepoint.
#[derive(Clone, Debug, Serialize)]
pub struct SavepointReport {
    /// The name.
    pub name: String,
    /// Its collections stay readable from this timestamp.
    pub since: Timestamp,
    /// How far `since` is behind the present, unless it is an offset.
    #[serde(rename = "lag_secs", serialize_with = "serialize_seconds")]
    pub lag: Duration,
    /// The time to live that an advance restarts.
    #[serde(rename = "ttl_secs", serialize_with = "serialize_seconds")]
    pub ttl: Duration,
    /// The time until it expires.
    #[serde(rename = "remaining_ttl_secs", serialize_with = "serialize_seconds")]
    pub remaining_ttl: Duration,
    /// The names of its collections.
    pub collections: Vec<String>,
    /// The version for a read of all its collections together.
    pub history_version: Option<u64>,
    /// The version for a read of each one.
    pub history_versions: BTreeMap<String, u64>,
    /// See [`Savepoint::is_outdated`].
    pub is_outdated: bool,
    /// See [`Savepoint::scopes`].
    #[serde(skip_serializing_if = "Vec::is_empty")]
    pub scopes: Vec<String>,
}

impl SavepointReport {
    /// Describes `savepoint` at the timestamp `present`.
    pub fn new(savepoint: Savepoint, present: Timestamp) -> Self {
        let Savepoint { name, since, collections, ttl, remaining_ttl, is_outdated, scopes } =
            savepoint;
        let sources = collections.iter().filter(|it| it.kind() == CollectionKind::Source);
        let versions =
            collections.iter().filter_map(|it| Some((it.to_string(), it.history_version()?)));
        let is_offset = since < Timestamp::TIMELINE_START;
        Self {
            name,
            since,
            lag: if is_offset { Duration::ZERO } else { present.duration_since(since) },
            ttl,
            remaining_ttl,
            collections: collections.iter().map(Collection::to_string).collect(),
            history_version: Collection::combine_history_versions(sources)
                .or_else(|| Collection::combine_history_versions(&collections)),
            history_versions: versions.collect(),
            is_outdated,
            scopes,
        }
    }
}

impl std::fmt::Display for SavepointReport {
    fn fmt(&self, formatter: &mut std::fmt::Formatter<'_>) -> std::fmt::Result {
        let (lag, remaining) = (format_duration(self.lag), format_duration(self.remaining_ttl));
        let Self { name, since, .. } = self;
        write!(formatter, "savepoint {name} is at {since}, {lag} behind; it expires in {remaining}")
    }
}

impl Client {
    /// Describes the savepoints whose names start with `prefix`, in order of name.
    pub async fn report_savepoints(&self, prefix: &str) -> Result<Vec<SavepointReport>> {
        self.describe_savepoints(self.list_savepoints(prefix).await?).await
    }

    /// Describes the savepoints on `collections`, or on any if it is empty, lowest first. A tenant's
    /// credential gets only its own.
    pub async fn report_collection_savepoints(
        &self,
        collections: &[Collection],
    ) -> Result<Vec<SavepointReport>> {
        let tenant = collections.first().and_then(|it| it.name().split_once('/'));
        let mut savepoints = match (self.list_savepoints("").await, tenant) {
            (Err(error), Some((tenant, _))) if error.kind == ErrorKind::Denied => {
                self.list_savepoints(&format!("{tenant}/")).await?
            }
            (result, _) => result?,
        };
        let ids = BTreeSet::from_iter(collections.iter().map(Collection::id));
        savepoints.retain(|savepoint| {
            ids.is_empty()
                || savepoint.collections.iter().any(|it| ids.contains(&it.id()))
                || collections.iter().any(|it| savepoint.has_in_scope(it.name()))
        });
        savepoints.sort_by_key(|savepoint| savepoint.since);
        self.describe_savepoints(savepoints).await
    }

    async fn describe_savepoints(
        &self,
        savepoints: Vec<Savepoint>,
    ) -> Result<Vec<SavepointReport>> {
        if savepoints.is_empty() {
            return Ok(Vec::new());
        }
        let present = self.get_timestamp().await?;
        Ok(savepoints.into_iter().map(|it| SavepointReport::new(it, present)).collect())
    }
}
