//! The savepoints of a capture in a cluster of version 6, which has no scoped ones.
//!
//! A change of a savepoint rewrites the catalog entry of each of its collections. So there is one for
//! each range of ids, and a segment refreshes at most one. They only delay compaction: the planner
//! detects any history that is gone, so a failure here costs no correctness.
//!
//! The collections of a savepoint are fixed. So a range alternates between two names, and its old
//! savepoint is dropped only once the new one exists.

use std::collections::BTreeMap;
use std::time::Duration;

use jovial_client::{Client, CollectionId, ErrorKind, Result, Savepoint, Timestamp};
use jovial_proto::control::CatalogMutation;
use tokio::time::Instant;

use super::savepoints::MUTATION_TIMEOUT;
use super::state::State;

const IDS_PER_SAVEPOINT: u32 = 1024;
/// How often a savepoint advances, which bounds the history that it keeps beyond the holds.
const ADVANCE_INTERVAL: Duration = Duration::from_secs(30);
/// How often a savepoint is replaced for a create or a drop, which adds two events to the log.
const REPLACEMENT_INTERVAL: Duration = Duration::from_secs(5);
const NAME_SUFFIXES: [char; 2] = ['a', 'b'];

pub(super) struct RangeSavepoints {
    /// The index of a range of ids and one of `NAME_SUFFIXES` complete a name.
    prefix: String,
    ttl: Duration,
    slots: BTreeMap<u32, Slot>,
}

#[derive(Default)]
struct Slot {
    /// That of the latest savepoint that is known to have been created.
    suffix_index: usize,
    /// `None` if they are unknown, or if a savepoint may have the other name.
    collections: Option<Vec<CollectionId>>,
    refreshed_at: Option<Instant>,
}

impl RangeSavepoints {
    /// Adopts those of `savepoints` that an earlier process has left under `prefix`.
    pub fn new(mut savepoints: Vec<Savepoint>, prefix: String, ttl: Duration) -> Self {
        savepoints.sort_by_key(|savepoint| savepoint.since);
        let parse_name = |name: &str| {
            let digits = name.strip_prefix(&prefix)?.strip_suffix(NAME_SUFFIXES)?;
            Some((digits.parse().ok()?, NAME_SUFFIXES.iter().position(|it| name.ends_with(*it))?))
        };
        let mut slots = BTreeMap::new();
        for savepoint in savepoints {
            let Some((index, suffix_index)) = parse_name(&savepoint.name) else { continue };
            let ids = savepoint.collections.iter().map(|it| it.id());
            let collections = (!slots.contains_key(&index)).then(|| ids.collect());
            slots.insert(index, Slot { suffix_index, collections, refreshed_at: None });
        }
        Self { slots, prefix, ttl }
    }

    /// Forgets the savepoints, and returns every name that they may have.
    pub fn take_names(&mut self) -> Vec<String> {
        let list_names = |index| NAME_SUFFIXES.map(|it| format!("{}{index}{it}", self.prefix));
        std::mem::take(&mut self.slots).into_keys().flat_map(list_names).collect()
    }

    /// Moves the savepoint that has waited longest, if it is due, to the durable `state`. Returns whether
    /// none was due.
    pub async fn refresh(&mut self, client: &Client, state: &State) -> bool {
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
        let Some((_, index, is_unchanged, collections)) = due else { return true };
        let client = client.with_timeout(MUTATION_TIMEOUT);
        let result = self.write_savepoint(&client, index, &collections, is_unchanged, state).await;
        if let Err(error) = &result {
            tracing::warn!(%error, index, "cannot refresh a savepoint, and will try again");
        } else if collections.is_empty() {
            self.slots.remove(&index);
            return false;
        }
        let slot = self.slots.entry(index).or_default();
        (slot.collections, slot.refreshed_at) =
            (result.ok().map(|()| collections), Some(Instant::now()));
        false
    }

    /// The client's calls would wait for every source to pass the timestamp, so it sends the mutations.
    async fn write_savepoint(
        &mut self,
        client: &Client,
        index: u32,
        ids: &[CollectionId],
        is_unchanged: bool,
        state: &State,
    ) -> Result<()> {
        // A source that lags by more is copied again after a restart, and misses no timestamp.
        let oldest = state.start - ADVANCE_INTERVAL.min(self.ttl / 4);
        let uppers = ids.iter().filter_map(|id| state.source_uppers.get(id).copied());
        let since =
            uppers.filter(|upper| *upper > oldest).fold(state.upper, Timestamp::min).previous();
        let (slot, collections, ttl) =
            (self.slots.entry(index).or_default(), ids.to_vec(), self.ttl);
        let [old_name, name] = [slot.suffix_index, 1 - slot.suffix_index]
            .map(|it| format!("{}{index}{}", self.prefix, NAME_SUFFIXES[it]));
        if is_unchanged {
            let (name, collections) = (old_name.clone(), collections.clone());
            let mutation =
                CatalogMutation::AdvanceSavepoint { name, collections, since, ttl: Some(ttl) };
            match client.change_catalog(mutation).await {
                // It has expired, or is above a source that lags.
                Err(error) if matches!(error.kind, ErrorKind::NotFound | ErrorKind::Invalid) => {}
                result => return result.map(drop),
            }
        }
        drop_if_present(client, &name).await?;
        if !ids.is_empty() {
            let history_versions =
                ids.iter().map(|id| state.collections[id].history_version).collect();
            // It fails if one of `ids` has been dropped since `state`.
            let mutation = CatalogMutation::CreateSavepoint {
                name,
                collections,
                history_versions,
                since,
                ttl,
            };
            client.change_catalog(mutation).await?;
            slot.suffix_index = 1 - slot.suffix_index;
        }
        drop_if_present(client, &old_name).await
    }
}

pub(super) async fn drop_if_present(client: &Client, name: &str) -> Result<()> {
    match client.drop_savepoint(name).await {
        Err(error) if error.kind == ErrorKind::NotFound => Ok(()),
        result => result,
    }
}
