//! The catalog's savepoints, with indexes that make the cost of a change independent of the others.
//! A restart replays every change since the last checkpoint before it serves a request.

use std::collections::btree_map::Entry;
use std::collections::{BTreeMap, BTreeSet};
use std::ops::Bound;
use std::time::Duration;

use jovial_proto::control::{MAX_CATALOG_BATCH, MAX_LISTED_ENTRIES, SavepointEntry};
use jovial_types::{CollectionId, Error, Result, Timestamp};
use serde::{Deserialize, Serialize, Serializer};

use crate::partition::ScopedSinces;

const MAX_SAVEPOINTS: usize = 16_384;
/// The most collections of all savepoints together.
const MAX_SAVEPOINT_COLLECTIONS: usize = 1 << 20;
/// The savepoints whose names start with one `TENANT/` get one part in this many of both limits.
const TENANT_SHARE_DIVISOR: usize = 16;

/// The form in a checkpoint.
#[derive(Serialize, Deserialize)]
#[serde(rename = "Savepoints")]
struct StoredSavepoints(BTreeMap<String, SavepointEntry>);

#[derive(Clone, Debug, Default, Deserialize)]
#[serde(from = "StoredSavepoints")]
pub(super) struct Savepoints {
    /// Each `remaining_ttl` is the value of `age` at which the savepoint expires.
    entries: BTreeMap<String, SavepointEntry>,
    /// The time that has passed since this table was loaded.
    age: Duration,
    expiries: BTreeSet<(Duration, String)>,
    /// The number of savepoints that hold a collection at a timestamp. Has no zero.
    hold_counts: BTreeMap<(CollectionId, Timestamp), u32>,
    /// The sum of `hold_counts`.
    collection_count: usize,
    scoped_names: BTreeSet<String>,
}

impl From<StoredSavepoints> for Savepoints {
    fn from(stored: StoredSavepoints) -> Self {
        let mut savepoints = Self::default();
        stored.0.into_values().for_each(|savepoint| savepoints.insert(savepoint));
        savepoints
    }
}

impl Serialize for Savepoints {
    fn serialize<S: Serializer>(&self, serializer: S) -> Result<S::Ok, S::Error> {
        let entries = self.entries.values().map(|it| (it.name.clone(), self.copy_entry(it)));
        StoredSavepoints(entries.collect()).serialize(serializer)
    }
}

impl Savepoints {
    pub fn is_empty(&self) -> bool {
        self.entries.is_empty()
    }

    fn copy_entry(&self, entry: &SavepointEntry) -> SavepointEntry {
        SavepointEntry { remaining_ttl: entry.remaining_ttl - self.age, ..entry.clone() }
    }

    pub fn contains(&self, name: &str) -> bool {
        self.entries.contains_key(name)
    }

    pub fn get(&self, name: &str) -> Option<SavepointEntry> {
        self.entries.get(name).map(|entry| self.copy_entry(entry))
    }

    /// Replaces any savepoint of the same name.
    pub fn insert(&mut self, mut savepoint: SavepointEntry) {
        self.remove(&savepoint.name);
        savepoint.remaining_ttl += self.age;
        self.expiries.insert((savepoint.remaining_ttl, savepoint.name.clone()));
        for id in &savepoint.collections {
            *self.hold_counts.entry((*id, savepoint.since)).or_default() += 1;
        }
        self.collection_count += savepoint.collections.len();
        if !savepoint.scopes.is_empty() {
            self.scoped_names.insert(savepoint.name.clone());
        }
        self.entries.insert(savepoint.name.clone(), savepoint);
    }

    pub fn remove(&mut self, name: &str) -> Option<SavepointEntry> {
        let (name, mut savepoint) = self.entries.remove_entry(name)?;
        self.scoped_names.remove(&name);
        self.expiries.remove(&(savepoint.remaining_ttl, name));
        for id in &savepoint.collections {
            let Entry::Occupied(mut count) = self.hold_counts.entry((*id, savepoint.since)) else {
                panic!("the hold is not counted: name={:?}, collection={id}", savepoint.name);
            };
            *count.get_mut() -= 1;
            if *count.get() == 0 {
                count.remove();
            }
        }
        self.collection_count -= savepoint.collections.len();
        savepoint.remaining_ttl = savepoint.remaining_ttl.saturating_sub(self.age);
        Some(savepoint)
    }

    /// Ages all savepoints by `elapsed`, and returns those that have expired, in order of name.
    pub fn remove_expired(&mut self, elapsed: Duration) -> Vec<SavepointEntry> {
        self.age += elapsed;
        let expired = self.expiries.iter().take_while(|(expiry, _)| *expiry <= self.age);
        let names = BTreeSet::from_iter(expired.map(|(_, name)| name.clone()));
        names.iter().filter_map(|name| self.remove(name)).collect()
    }

    /// Returns the lowest `since` of the savepoints that name `id`.
    pub fn find_lowest_since(&self, id: CollectionId) -> Option<Timestamp> {
        let mut holds = self.hold_counts.range((id, Timestamp::MIN)..=(id, Timestamp::MAX));
        holds.next().map(|((_, since), _)| *since)
    }

    pub fn compute_scoped_sinces(&self) -> ScopedSinces {
        let mut sinces = BTreeMap::<_, Timestamp>::new();
        for name in &self.scoped_names {
            let SavepointEntry { scopes, since, .. } = &self.entries[name];
            for scope in scopes {
                let lowest = sinces.entry(scope.as_str().into()).or_insert(*since);
                *lowest = (*lowest).min(*since);
            }
        }
        ScopedSinces(sinces)
    }

    /// Iterates in order of name over those above `after` whose names start with `prefix`.
    fn iter_after<'a>(
        &'a self,
        prefix: &'a str,
        after: &str,
    ) -> impl Iterator<Item = &'a SavepointEntry> + use<'a> {
        let start = if after < prefix { Bound::Included(prefix) } else { Bound::Excluded(after) };
        let savepoints = self.entries.range::<str, _>((start, Bound::Unbounded));
        savepoints.map(|(_, it)| it).take_while(move |it| it.name.starts_with(prefix))
    }

    pub fn check_capacity(&self, name: &str, added_count: usize) -> Result<()> {
        let tenant = name.find('/').map(|index| {
            let prefix = &name[..=index];
            let sizes = Vec::from_iter(self.iter_after(prefix, "").map(|it| it.collections.len()));
            (prefix, TENANT_SHARE_DIVISOR, sizes.len(), sizes.iter().sum())
        });
        let cluster = ("", 1, self.entries.len(), self.collection_count);
        for (prefix, divisor, count, collection_count) in tenant.into_iter().chain([cluster]) {
            let counts = (count + 1, collection_count + added_count);
            let limits = (MAX_SAVEPOINTS / divisor, MAX_SAVEPOINT_COLLECTIONS / divisor);
            if counts.0 > limits.0 || counts.1 > limits.1 {
                return Err(Error::invalid(format!(
                    "too many savepoints: prefix={prefix:?}, savepoint_count={}, limit={}, \
                     collection_count={}, limit={}",
                    counts.0, limits.0, counts.1, limits.1
                )));
            }
        }
        Ok(())
    }

    /// Ends a page at `limit` savepoints, or once it has a batch of collections.
    pub fn list_page(&self, prefix: &str, after: &str, limit: u32) -> Vec<SavepointEntry> {
        let mut collection_count = 0;
        let fits = |savepoint: &&SavepointEntry| {
            let is_below_limit = collection_count < MAX_CATALOG_BATCH;
            collection_count += savepoint.collections.len();
            is_below_limit
        };
        let limit = (limit as usize).clamp(1, MAX_LISTED_ENTRIES);
        let page = self.iter_after(prefix, after).take(limit).take_while(fits);
        page.map(|entry| self.copy_entry(entry)).collect()
    }

    /// Removes `ids` from every savepoint. Drops those that become empty, and those whose names
    /// start with `prefix`. Keeps the scoped ones, since a backup has yet to save what they hold.
    pub fn remove_collections(&mut self, prefix: &str, ids: &BTreeSet<CollectionId>) {
        let is_affected = |it: &&SavepointEntry| {
            it.name.starts_with(prefix) || it.collections.iter().any(|id| ids.contains(id))
        };
        let affected = self.entries.values().filter(is_affected);
        for name in Vec::from_iter(affected.map(|it| it.name.clone())) {
            let mut savepoint = self.remove(&name).expect("the savepoint was listed");
            let SavepointEntry { collections, history_versions, scopes, .. } = &mut savepoint;
            let pairs = collections.iter().copied().zip(history_versions.iter().copied());
            (*collections, *history_versions) = pairs.filter(|(id, _)| !ids.contains(id)).unzip();
            if !scopes.is_empty() || (!collections.is_empty() && !name.starts_with(prefix)) {
                self.insert(savepoint);
            }
        }
    }

    /// They go on holding, since their owners may still need that history.
    pub fn mark_outdated(&mut self) {
        self.entries.values_mut().for_each(|savepoint| savepoint.is_outdated = true);
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::catalog::savepoints::build_empty_savepoint;

    fn build_entry(name: &str, ids: std::ops::Range<u32>, since: u64, ttl: u64) -> SavepointEntry {
        SavepointEntry {
            history_versions: vec![0; ids.len()],
            collections: ids.map(CollectionId).collect(),
            ..build_empty_savepoint(name, Timestamp(since), Duration::from_secs(ttl))
        }
    }

    fn build_savepoints(names: impl Iterator<Item = String>, collection_count: u32) -> Savepoints {
        let entries = names.map(|it| (it.clone(), build_entry(&it, 0..collection_count, 0, 1)));
        StoredSavepoints(entries.collect()).into()
    }

    #[test]
    fn limit_the_savepoints_of_each_tenant_and_of_the_cluster() {
        let tenant = build_savepoints((0..1024).map(|index| format!("a/{index}")), 1);
        assert!(tenant.check_capacity("a/next", 1).is_err());
        assert!(tenant.check_capacity("ab/next", 65_536).is_ok());
        assert!(tenant.check_capacity("ab/next", 65_537).is_err());
        let cluster = build_savepoints((0..MAX_SAVEPOINTS).map(|index| index.to_string()), 1);
        assert!(cluster.check_capacity("a/next", 1).is_err());
    }

    #[test]
    fn end_a_page_at_a_batch_of_collections() {
        let names = ["a/1", "b/1", "b/2", "b/3", "c/1"].map(String::from);
        let savepoints = build_savepoints(names.into_iter(), 10_000);
        let list_names = |after| {
            Vec::from_iter(
                savepoints.list_page("b/", after, u32::MAX).into_iter().map(|it| it.name),
            )
        };
        assert_eq!(list_names(""), ["b/1", "b/2"]);
        assert_eq!(list_names("b/2"), ["b/3"]);
        assert!(list_names("b/3").is_empty());
    }

    #[test]
    fn match_a_plain_map_across_changes_and_checkpoints() {
        let (mut table, mut model) =
            (Savepoints::default(), BTreeMap::<String, SavepointEntry>::new());
        for step in 0..2000u64 {
            let hash = step.wrapping_mul(0x9e37_79b9_7f4a_7c15) >> 24;
            let (name, first_id) = (format!("t{}/{}", hash % 3, hash % 5), (hash % 7) as u32);
            match hash % 11 {
                0 => assert_eq!(table.remove(&name), model.remove(&name)),
                1 | 2 => {
                    let elapsed = Duration::from_secs(hash % 4);
                    let expired = model.extract_if(.., |_, it| {
                        it.remaining_ttl = it.remaining_ttl.saturating_sub(elapsed);
                        it.remaining_ttl.is_zero()
                    });
                    assert_eq!(
                        table.remove_expired(elapsed),
                        Vec::from_iter(expired.map(|it| it.1))
                    );
                }
                3 => table = postcard::from_bytes(&postcard::to_stdvec(&table).unwrap()).unwrap(),
                _ => {
                    let entry = build_entry(&name, first_id..first_id + 3, hash % 13, 1 + hash % 8);
                    table.insert(entry.clone());
                    model.insert(name, entry);
                }
            }
            assert_eq!(table.list_page("", "", u32::MAX), Vec::from_iter(model.values().cloned()));
            for id in (0..10).map(CollectionId) {
                let holders = model.values().filter(|it| it.collections.contains(&id));
                assert_eq!(table.find_lowest_since(id), holders.map(|it| it.since).min());
            }
        }
    }
}
