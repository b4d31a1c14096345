//! The savepoint that keeps the history while the capturing process is down.
//!
//! It is scoped, so it also holds the collections that are created meanwhile, and makes the partitions
//! log what else changes. It only delays compaction: the planner detects any history that is gone.

use std::time::Duration;

use jovial_client::{Client, ErrorKind, Result, Savepoint, Timestamp};
use jovial_proto::control::{CatalogMutation, MAX_SAVEPOINT_TTL};
use jovial_types::ClusterVersion;
use tokio::time::Instant;

use super::range_savepoints::{RangeSavepoints, drop_if_present};
use super::state::State;
use crate::cut::VIEWS_TABLE_NAME;

/// How often it advances, which bounds the history that it keeps beyond the holds.
const ADVANCE_INTERVAL: Duration = Duration::from_secs(5);
/// Bounds how long the next segment waits for one mutation.
pub(super) const MUTATION_TIMEOUT: Duration = Duration::from_secs(1);

pub(super) struct Savepoints {
    client: Client,
    name: String,
    scopes: Vec<String>,
    max_hold: Duration,
    /// `None` while the scoped savepoint does not exist, or must be created again.
    since: Option<Timestamp>,
    /// A timestamp from after every partition had the scoped savepoint.
    logged_after: Option<Timestamp>,
    /// When its time to live last started.
    refreshed_at: Instant,
    /// When it last moved to a durable state, which a renewal does not do.
    advanced_at: Instant,
    /// They stand in for it until the cluster has version 7.
    ranges: RangeSavepoints,
    /// The names of those that it replaces.
    obsolete: Vec<String>,
}

impl Savepoints {
    /// Adopts those that an earlier process has left, or creates one. Their names start with `prefix`.
    /// Also returns whether the store has kept the history after `state`.
    pub async fn open(
        client: &Client,
        prefix: &str,
        state: &State,
        max_hold: Duration,
    ) -> Result<(Self, bool)> {
        let name = format!("{prefix}.{}", state.backup_id.unwrap_or_default());
        let (range_prefix, legacy_prefix) = (format!("{name}-"), format!("{prefix}-"));
        let mut listed = client.list_savepoints(prefix).await?;
        // Release 0.6.0 named them by the location alone.
        let is_legacy = |it: &Savepoint| {
            it.name.starts_with(&legacy_prefix)
                && !state.is_empty()
                && state.restorable_upper.is_none()
        };
        listed.retain(|it| it.name == name || it.name.starts_with(&range_prefix) || is_legacy(it));
        let is_held = listed.iter().any(|it| it.since < state.upper);
        let scopes = match &state.tenant {
            Some(tenant) => vec![format!("{tenant}/"), VIEWS_TABLE_NAME.to_owned()],
            None => vec![String::new()],
        };
        let mut savepoints = Self {
            client: client.clone(),
            since: listed.iter().find(|it| it.name == name).map(|it| it.since),
            obsolete: listed.iter().filter(|it| is_legacy(it)).map(|it| it.name.clone()).collect(),
            ranges: RangeSavepoints::new(listed, range_prefix, max_hold),
            name,
            scopes,
            max_hold,
            logged_after: None,
            refreshed_at: Instant::now(),
            advanced_at: Instant::now(),
        };
        savepoints.create_if_missing(state).await?;
        Ok((savepoints, is_held))
    }

    pub fn get_logged_after(&self) -> Option<Timestamp> {
        self.logged_after
    }

    /// The time to live starts at the latest advance, which may precede the end of the process.
    fn get_ttl(&self) -> Duration {
        (self.max_hold + self.get_advance_interval()).min(MAX_SAVEPOINT_TTL)
    }

    fn get_advance_interval(&self) -> Duration {
        ADVANCE_INTERVAL.min(self.max_hold / 4)
    }

    /// It starts at the present, so its since tells from when it has held every collection.
    async fn create_if_missing(&mut self, state: &State) -> Result<()> {
        let client = &self.client;
        if self.since.is_none() {
            if client.get_topology().await?.get_cluster_version() < ClusterVersion::V7 {
                return Ok(());
            }
            drop_if_present(client, &self.name).await?;
            let (since, scopes) =
                (client.get_timestamp().await?.max(state.upper), self.scopes.clone());
            client.create_scoped_savepoint(&self.name, scopes, since, self.get_ttl()).await?;
            (self.since, self.refreshed_at) = (Some(since), Instant::now());
        }
        if self.logged_after.is_none() {
            self.logged_after = Some(client.get_timestamp().await?);
        }
        Ok(())
    }

    /// Returns whether it has held every collection from before `start` until now.
    pub async fn has_held(&mut self, start: Timestamp) -> Result<bool> {
        let savepoint = match self.client.find_savepoint(&self.name).await {
            Err(error) if error.kind == ErrorKind::NotFound => None,
            result => Some(result?).filter(|it| !it.is_outdated),
        };
        self.since = savepoint.map(|it| it.since);
        Ok(self.since.is_some_and(|since| since < start))
    }

    async fn advance(&mut self, since: Timestamp) -> Result<()> {
        let Some(since) = self.since.map(|it| it.max(since)) else { return Ok(()) };
        let (name, collections, ttl) = (self.name.clone(), Vec::new(), Some(self.get_ttl()));
        // One that timed out may have taken effect, and a savepoint cannot move back.
        (self.since, self.refreshed_at) = (Some(since), Instant::now());
        let mutation = CatalogMutation::AdvanceSavepoint { name, collections, since, ttl };
        let result = self.client.with_timeout(MUTATION_TIMEOUT).change_catalog(mutation).await;
        if result.as_ref().is_err_and(|error| error.kind == ErrorKind::NotFound) {
            self.since = None;
        }
        result.map(drop)
    }

    /// Restarts the time to live during a long segment that makes progress.
    pub async fn renew(&mut self) -> Result<()> {
        match self.refreshed_at.elapsed() >= self.max_hold / 4 {
            true => self.advance(Timestamp::MIN).await,
            false => Ok(()),
        }
    }

    /// Moves it to the durable `state`, if that is due or `is_forced`.
    pub async fn refresh(&mut self, state: &State, is_forced: bool) -> Result<()> {
        if is_forced || self.advanced_at.elapsed() >= self.get_advance_interval() {
            self.advanced_at = Instant::now();
            self.advance(state.upper.previous()).await?;
        }
        self.create_if_missing(state).await?;
        let is_replaced = match self.since {
            Some(since) => since < state.upper,
            None => self.ranges.refresh(&self.client, state).await,
        };
        if is_replaced && self.since.is_some() {
            self.obsolete.extend(self.ranges.take_names());
        }
        if is_replaced { self.drop_obsolete().await } else { Ok(()) }
    }

    async fn drop_obsolete(&mut self) -> Result<()> {
        while let Some(name) = self.obsolete.last() {
            drop_if_present(&self.client, name).await?;
            self.obsolete.pop();
        }
        Ok(())
    }

    /// Drops those that have the backup's id in their names.
    pub async fn drop_own(&mut self) -> Result<()> {
        self.obsolete = self.ranges.take_names();
        self.obsolete.extend(self.since.take().map(|_| self.name.clone()));
        self.drop_obsolete().await
    }
}
