//! Replays the entries of stored version 3 (release 0.5.0), which recorded for each name the times that
//! a replaced source may have answered for in advance. They decide which entries change the catalog.

use std::collections::{BTreeMap, BTreeSet};

use jovial_proto::control::{AheadInterval, HashedInterval, Predecessor};
use jovial_types::CollectionId;
use serde::{Deserialize, Serialize};
use xxhash_rust::xxh3::xxh3_64;

use super::CatalogState;
use super::collections::Creation;
use super::state::Change;

/// Beyond this, the half of a tenant's intervals that ends first is merged into one.
const MAX_TENANT_NAME_COUNT: usize = 1 << 18;

/// By the name of the tenant.
#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub(super) struct AheadIntervals(BTreeMap<String, TenantIntervals>);

#[derive(Clone, Debug, Default, Serialize, Deserialize)]
struct TenantIntervals {
    by_name_hash: BTreeMap<u64, AheadInterval>,
    /// Covers the intervals that were evicted from `by_name_hash`.
    merged: Option<AheadInterval>,
}

fn get_tenant(name: &str) -> &str {
    name.split_once('/').map_or(name, |(tenant, _)| tenant)
}

impl AheadIntervals {
    pub fn record_interval(&mut self, name: &str, interval: AheadInterval) {
        let (tenant, name_hash) = (get_tenant(name).into(), xxh3_64(name.as_bytes()));
        self.record_hashed_interval(HashedInterval { tenant, name_hash, interval });
    }

    pub fn record_hashed_interval(&mut self, hashed: HashedInterval) {
        let HashedInterval { tenant, name_hash, interval } = hashed;
        let TenantIntervals { by_name_hash, merged } = self.0.entry(tenant).or_default();
        let recorded = match name_hash {
            HashedInterval::EVERY_NAME => merged.get_or_insert(interval),
            _ => by_name_hash.entry(name_hash).or_insert(interval),
        };
        *recorded = recorded.merge(interval);
        if by_name_hash.len() > MAX_TENANT_NAME_COUNT {
            let mut ends = Vec::from_iter(by_name_hash.values().map(|it| it.end));
            let median = *ends.select_nth_unstable(MAX_TENANT_NAME_COUNT / 2).1;
            let evicted = by_name_hash.extract_if(.., |_, it| it.end <= median);
            *merged = evicted.map(|(_, it)| it).chain(*merged).reduce(AheadInterval::merge);
        }
    }

    /// Returns an interval that covers every one that was recorded for `name`.
    pub fn get_interval(&self, name: &str) -> Option<AheadInterval> {
        let tenant = self.0.get(get_tenant(name))?;
        let own = tenant.by_name_hash.get(&xxh3_64(name.as_bytes())).copied();
        own.into_iter().chain(tenant.merged).reduce(AheadInterval::merge)
    }

    /// `init --from-backup` recorded a saved collection's interval under its name and a NUL. That
    /// applies to every creation but a restore, which may load the same collection.
    pub fn get_creation_interval(&self, name: &str, creation: Creation) -> Option<AheadInterval> {
        let saved =
            self.get_interval(&format!("{name}\0")).filter(|_| creation != Creation::Restored);
        self.get_interval(name).into_iter().chain(saved).reduce(AheadInterval::merge)
    }
}

impl CatalogState {
    pub(super) fn plan_successors(&self, collections: &[CollectionId]) -> Change {
        let mark_successor = |id: &CollectionId| {
            let mut entry = self.view.get_collection(*id).filter(|it| !it.is_dropped)?.clone();
            let mut interval = self.ahead_intervals.get_interval(&entry.name)?;
            if let Predecessor::Ahead { interval: earlier, .. } = entry.predecessor {
                interval = Some(interval.merge(earlier)).filter(|merged| *merged != earlier)?;
            }
            entry.predecessor =
                Predecessor::Ahead { is_recent: entry.predecessor.is_recent(), interval };
            Some(entry)
        };
        let ids = collections
            .iter()
            .filter(|id| Some(**id) > self.last_legacy_collection)
            .filter(|id| self.first_restored_collection.is_none_or(|it| **id < it));
        let mut change = Change::default();
        change.delta.collections =
            BTreeSet::from_iter(ids).into_iter().filter_map(mark_successor).collect();
        change
    }
}
