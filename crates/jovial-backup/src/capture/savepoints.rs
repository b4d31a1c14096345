//! The savepoints that keep the history while the capturing process is down.
//!
//! A change of a savepoint rewrites the catalog entry of each of its collections. So there is one for
//! each range of ids, and a segment refreshes at most one. They only delay compaction: the planner
//! detects any history that is gone, so a failure here costs no correctness.

use std::collections::BTreeMap;
use std::time::Duration;

use jovial_client::{Client, CollectionId, ErrorKind, Result, Timestamp};
use jovial_proto::control::CatalogMutation;
use tokio::time::Instant;

use super::state::State;

const IDS_PER_SAVEPOINT: u32 = 1024;
/// How often a savepoint advances, which bounds the history that it keeps beyond the holds.
const ADVANCE_INTERVAL: Duration = Duration::from_secs(30);
/// How often a savepoint is replaced for a create or a drop, which adds two events to the log.
const REPLACEMENT_INTERVAL: Duration = Duration::from_secs(5);
/// Bounds how long the next segment waits for one mutation.
const MUTATION_TIMEOUT: Duration = Duration::from_secs(1);

pub(super) struct Savepoints {
    /// The index of a range of ids completes a name.
    prefix: String,
    ttl: Duration,
    slots: BTreeMap<u32, Slot>,
}

#[derive(Default)]
struct Slot {
    /// `None` if they are unknown.
    collections: Option<Vec<CollectionId>>,
    refreshed_at: Option<Instant>,
}

impl Savepoints {
    /// Adopts the savepoints that an earlier process has left.
    pub async fn list(client: &Client, prefix: String, ttl: Duration) -> Result<Self> {
        let savepoints = client.list_savepoints(&prefix).await?.into_iter();
        let slots = savepoints.filter_map(|savepoint| {
            let collections = Some(savepoint.collections.iter().map(|it| it.id()).collect());
            let index = savepoint.name.strip_prefix(&prefix)?.parse().ok()?;
            Some((index, Slot { collections, refreshed_at: None }))
        });
        Ok(Self { slots: slots.collect(), prefix, ttl })
    }

    /// Moves the savepoint that has waited longest, if it is due, to the durable `state`.
    pub async fn refresh(&mut self, client: &Client, state: &State) {
        let mut expected = BTreeMap::from_iter(self.slots.keys().map(|index| (*index, Vec::new())));
        let live = state
            .collections
            .iter()
            .filter(|(_, it)| it.dropped_at.is_none() && it.created_at < state.upper);
        for (id, _) in live {
            expected.entry(id.0 / IDS_PER_SAVEPOINT).or_default().push(*id);
        }
        let find_refresh_time = |(index, collections): (u32, Vec<CollectionId>)| {
            let slot = self.slots.entry(index).or_default();
            let is_unchanged = slot.collections.as_ref() == Some(&collections);
            let interval = if is_unchanged { ADVANCE_INTERVAL } else { REPLACEMENT_INTERVAL };
            let is_due =
                slot.refreshed_at.is_none_or(|it| it.elapsed() >= interval.min(self.ttl / 4));
            is_due.then_some((slot.refreshed_at, index, is_unchanged, collections))
        };
        let due = expected.into_iter().filter_map(find_refresh_time).min();
        let Some((_, index, is_unchanged, collections)) = due else { return };
        let (client, name) =
            (client.with_timeout(MUTATION_TIMEOUT), format!("{}{index}", self.prefix));
        let result = self.write_savepoint(&client, &name, &collections, is_unchanged, state).await;
        if let Err(error) = &result {
            tracing::warn!(%error, name, "cannot refresh a savepoint, so a long restart may leave an interval uncovered");
        } else if collections.is_empty() {
            self.slots.remove(&index);
            return;
        }
        let collections = result.ok().map(|()| collections);
        self.slots.insert(index, Slot { collections, refreshed_at: Some(Instant::now()) });
    }

    /// The client's calls would wait for every source to pass the timestamp, so it sends the mutations.
    async fn write_savepoint(
        &self,
        client: &Client,
        name: &str,
        ids: &[CollectionId],
        is_unchanged: bool,
        state: &State,
    ) -> Result<()> {
        // A source that lags by more is copied again after a restart, and misses no timestamp.
        let oldest = state.start - ADVANCE_INTERVAL.min(self.ttl / 4);
        let uppers = ids.iter().filter_map(|id| state.source_uppers.get(id).copied());
        let since =
            uppers.filter(|upper| *upper > oldest).fold(state.upper, Timestamp::min).previous();
        let (name, collections, ttl) = (name.to_owned(), ids.to_vec(), self.ttl);
        if is_unchanged {
            let (name, collections) = (name.clone(), collections.clone());
            let mutation =
                CatalogMutation::AdvanceSavepoint { name, collections, since, ttl: Some(ttl) };
            match client.change_catalog(mutation).await {
                // It has expired, or is above a source that lags.
                Err(error) if matches!(error.kind, ErrorKind::NotFound | ErrorKind::Invalid) => {}
                result => return result.map(drop),
            }
        }
        match client.drop_savepoint(&name).await {
            Err(error) if error.kind != ErrorKind::NotFound => return Err(error),
            _ if ids.is_empty() => return Ok(()),
            _ => {}
        }
        let history_versions = ids.iter().map(|id| state.collections[id].history_version).collect();
        let mutation =
            CatalogMutation::CreateSavepoint { name, collections, history_versions, since, ttl };
        client.change_catalog(mutation).await.map(drop)
    }
}
