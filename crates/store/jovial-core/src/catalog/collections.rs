//! Changes to tenants and collections.

use std::cmp::Reverse;
use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;
use std::time::Duration;

use jovial_proto::control::{
    CollectionEntry, EventKind, MAX_COLLECTIONS, NewCollection, Predecessor, Quota, TenantEntry,
    TenantState, split_collection_name,
};
use jovial_types::{CollectionId, Error, ErrorKind, GroupId, Result, TenantId};

use super::CatalogState;
use super::state::Change;
use crate::control::StoredVersion;

/// A tenant gets another partition for its new collections when its current one has this many, and
/// twice as many as the emptiest.
const SPILL_COLLECTION_COUNT: usize = 16_384;

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(super) enum Creation {
    Exclusive,
    AllowExisting,
    /// Exclusive, except that it replaces hidden collections that no restore has created.
    Hidden,
    /// Like `Hidden`, but replaces all hidden collections.
    Restored,
}

/// The number of collections in each partition that may get more.
pub(super) struct PartitionSizes(BTreeMap<GroupId, usize>);

impl PartitionSizes {
    /// Returns the partition for `count` more collections of a tenant that uses `current`.
    fn place_collections(&mut self, current: Option<GroupId>, count: usize) -> GroupId {
        let smallest = self.0.iter().min_by_key(|(_, size)| **size);
        let (&smallest, &smallest_size) = smallest.expect("a cluster has a partition");
        let limit = SPILL_COLLECTION_COUNT.max(2 * smallest_size);
        let partition = current.filter(|it| self.0.get(it).is_some_and(|&size| size < limit));
        let partition = partition.unwrap_or(smallest);
        *self.0.entry(partition).or_default() += count;
        partition
    }
}

impl CatalogState {
    pub(super) fn is_usable_partition(&self, partition: GroupId) -> bool {
        let placement = self.view.topology().get_group(partition);
        partition.is_partition()
            && placement.is_some_and(|it| !it.is_new || partition.0 < self.initial_group_count)
    }

    pub(super) fn get_partition_sizes(&self) -> PartitionSizes {
        let partitions = self.view.topology().partitions().iter().map(|placement| placement.group);
        let usable = partitions.filter(|&partition| self.is_usable_partition(partition));
        let (damaged, intact): (Vec<_>, Vec<_>) =
            usable.partition(|partition| self.damaged_partitions.contains(partition));
        let partitions = if intact.is_empty() { damaged } else { intact };
        PartitionSizes(
            partitions.into_iter().map(|it| (it, self.view.count_partition(it))).collect(),
        )
    }

    /// Returns the entry of `name` with room for `count` more collections, and adds it to `change`
    /// if it is new or has another partition.
    pub(super) fn place_tenant(
        &self,
        name: &str,
        count: usize,
        sizes: &mut PartitionSizes,
        change: &mut Change,
    ) -> TenantEntry {
        let existing = self.view.find_tenant(name);
        let partition = sizes.place_collections(existing.map(|entry| entry.partition), count);
        let entry = match existing {
            Some(entry) => TenantEntry { partition, ..entry.clone() },
            None => {
                let last = change
                    .delta
                    .tenants
                    .iter()
                    .rev()
                    .map(|it| it.id)
                    .find(|&id| id > self.last_tenant);
                TenantEntry {
                    id: TenantId(last.unwrap_or(self.last_tenant).0 + 1),
                    name: name.into(),
                    partition,
                    quota: Quota::default(),
                    is_over_storage_quota: false,
                    state: TenantState::Active,
                }
            }
        };
        if existing != Some(&entry) {
            change.delta.tenants.push(entry.clone());
        }
        entry
    }

    /// Returns those of `collections` that must be created, each with its tenant's name.
    fn select_missing<'a>(
        &self,
        collections: &'a [NewCollection],
        allow_existing: bool,
    ) -> Result<Vec<(&'a str, &'a NewCollection)>> {
        let mut kinds = BTreeMap::new();
        let mut missing = Vec::new();
        for new in collections {
            let (tenant, _) = split_collection_name(&new.name)?;
            let existing = self.view.find_collection(&new.name).map(|entry| entry.kind);
            match existing.or(kinds.insert(&new.name, new.kind)) {
                None => missing.push((tenant, new)),
                Some(kind) if allow_existing && kind == new.kind => {}
                Some(_) if existing.is_none() => {
                    return Err(Error::invalid(format!(
                        "collection is named twice: name={:?}",
                        new.name
                    )));
                }
                Some(kind) => {
                    let message = format!("collection exists: name={:?}, kind={kind:?}", new.name);
                    return Err(Error::new(ErrorKind::AlreadyExists, message));
                }
            }
        }
        let total = self.view.iter_collections().len() + missing.len();
        if total > MAX_COLLECTIONS
            || self.last_collection.0.checked_add(missing.len() as u32 + 1).is_none()
        {
            return Err(Error::invalid(format!(
                "too many collections: collection_count={total}, limit={MAX_COLLECTIONS}"
            )));
        }
        Ok(missing)
    }

    /// Records that a collection has had `name`.
    pub(super) fn record_used_name(&mut self, version: StoredVersion, name: &str) {
        match version >= StoredVersion::V6 {
            true => self.tenant_tombstones.insert(name),
            false => self.tombstones.insert(name),
        }
    }

    /// Forgets the names of the tenants that `finish_erasure` is about to remove.
    pub(super) fn erase_used_names(&mut self) {
        let tenants = self.view.iter_dropped_tenants();
        for tenant in tenants.filter(|it| it.state == TenantState::Erasing) {
            self.tenant_tombstones.erase_tenant(&tenant.name, self.view.erasure().timestamp);
        }
    }

    pub(super) fn find_predecessor(
        &self,
        version: StoredVersion,
        name: &str,
        creation: Creation,
    ) -> Predecessor {
        // Every id up to `last_collection` has an entry or a tombstone, unless version 1 removed it
        // or it was skipped as possibly lost or as an earlier cluster's.
        let recorded_count =
            self.view.iter_collections().len() as u64 + self.tombstones.insertion_count();
        let has_unrecorded = recorded_count < u64::from(self.last_collection.0);
        let has_unrecorded_own = recorded_count + u64::from(self.earlier_cluster_id_count)
            < u64::from(self.last_collection.0);
        let is_used = match self.view.find_hidden_collection(name) {
            // It has reserved the name since its creation, and has never answered for it.
            Some(hidden) => version < StoredVersion::V3 || hidden.predecessor.is_recent(),
            None => {
                self.tombstones.may_contain(name)
                    || self.tenant_tombstones.may_contain(name)
                    || self.view.iter_dropped(name.into()).next().is_some()
            }
        };
        // A restore takes `Unrecorded` to mean that only an earlier cluster has used the name.
        let is_recent = version == StoredVersion::V1
            || is_used
            || (has_unrecorded_own && creation == Creation::Restored);
        let is_unrecorded = self.restores.earlier_cluster_end.is_some() || has_unrecorded;
        if let Some(interval) = self.ahead_intervals.get_creation_interval(name, creation)
            && (is_recent || is_unrecorded)
        {
            Predecessor::Ahead { is_recent, interval }
        } else if is_recent {
            Predecessor::Recent
        } else if let Some(end) = self.tenant_tombstones.find_erased_end(name) {
            Predecessor::ErasedTenant { end, is_unrecorded }
        } else if is_unrecorded {
            Predecessor::Unrecorded
        } else {
            Predecessor::None
        }
    }

    /// Checks that each tenant of `counts` would use no more entries than remain free, so that no
    /// tenant can take them all.
    fn check_tenant_shares(&self, counts: &BTreeMap<&str, usize>) -> Result<()> {
        let total = self.view.iter_collections().len() + counts.values().sum::<usize>();
        let limit = MAX_COLLECTIONS.saturating_sub(total);
        for (&tenant, count) in counts {
            let existing = self.view.find_tenant(tenant).map(|it| self.view.count_tenant(it.id));
            let collection_count = existing.unwrap_or(0) + count;
            if collection_count > limit {
                return Err(Error::invalid(format!(
                    "tenant has too many collections: tenant={tenant:?}, \
                     collection_count={collection_count}, limit={limit}"
                )));
            }
        }
        Ok(())
    }

    /// Checks that `count` tenants can be created.
    pub(super) fn check_tenant_ids(&self, count: usize) -> Result<()> {
        if u64::from(self.last_tenant.0) + count as u64 > u64::from(u32::MAX) {
            return Err(Error::invalid(format!("no tenant id is left: last={}", self.last_tenant)));
        }
        Ok(())
    }

    pub(super) fn plan_creation(
        &self,
        version: StoredVersion,
        collections: &[NewCollection],
        creation: Creation,
    ) -> Result<Change> {
        let missing = self.select_missing(collections, creation == Creation::AllowExisting)?;
        let mut change = Change::default();
        for (_, new) in &missing {
            self.check_not_pending(&new.name)?;
            let Some(hidden) = self.view.find_hidden_collection(&new.name) else { continue };
            // Version 2 has no record of restores, but only a restore hides a table.
            let is_reserved = version >= StoredVersion::V3
                && (self.restores.has_created(hidden.id) || hidden.kind != new.kind);
            if creation != Creation::Restored && (creation != Creation::Hidden || is_reserved) {
                let message = format!(
                    "an unfinished restore has this name; repeat it, or drop the collection: \
                     name={:?}",
                    new.name
                );
                return Err(Error::new(ErrorKind::AlreadyExists, message));
            }
            let mut hidden = hidden.clone();
            self.mark_dropped(&mut hidden);
            change.delta.collections.push(hidden);
        }
        let mut counts = BTreeMap::<&str, usize>::new();
        for (tenant, _) in &missing {
            *counts.entry(tenant).or_default() += 1;
        }
        counts.keys().try_for_each(|tenant| self.check_tenant_active(tenant))?;
        self.check_tenant_ids(counts.len())?;
        if version > StoredVersion::V1 {
            self.check_tenant_shares(&counts)?;
        }
        // Placing the largest tenants first leaves the small ones to even out the partitions.
        let mut counts = Vec::from_iter(counts);
        counts.sort_by_key(|&(_, count)| Reverse(count));
        let mut sizes = self.get_partition_sizes();
        let place = |(name, count)| (name, self.place_tenant(name, count, &mut sizes, &mut change));
        let tenants: BTreeMap<&str, TenantEntry> = counts.into_iter().map(place).collect();
        for (id, (tenant, new)) in (self.last_collection.0 + 1..).zip(missing) {
            change.delta.collections.push(CollectionEntry {
                id: CollectionId(id),
                tenant: tenants[tenant].id,
                name: new.name.as_str().into(),
                kind: new.kind,
                retention: new.retention,
                partition: tenants[tenant].partition,
                moving_to: None,
                move_count: 0,
                is_dropped: false,
                arrival: None,
                former_owner: None,
                predecessor: self.find_predecessor(version, &new.name, creation),
                is_hidden: matches!(creation, Creation::Hidden | Creation::Restored),
                savepoint_since: None,
                naming: None,
                cluster: None,
            });
        }
        Ok(change)
    }

    /// Applies `update` to each of `collections`, which must not be dropped, and records an event
    /// that starts with `action` for those that it changes.
    pub(super) fn plan_update(
        &self,
        collections: &[CollectionId],
        (kind, action): (EventKind, String),
        update: impl Fn(&mut CollectionEntry) -> Result<()>,
    ) -> Result<Change> {
        let mut change = Change::default();
        for &collection in BTreeSet::from_iter(collections) {
            let entry = self.view.get_collection(collection).filter(|entry| !entry.is_dropped);
            let entry = entry.ok_or_else(|| {
                Error::new(
                    ErrorKind::NotFound,
                    format!("no such collection: collection={collection}"),
                )
            })?;
            let mut updated = entry.clone();
            update(&mut updated)?;
            if updated != *entry {
                change.delta.collections.push(updated);
            }
        }
        change.events.push((kind, format!("{action} {}", format_names(&change.delta.collections))));
        Ok(change)
    }

    /// Cancels a move too, so that the partition which applies the drop is the last one to serve.
    pub(super) fn mark_dropped(&self, entry: &mut CollectionEntry) {
        entry.is_dropped = true;
        self.cancel_move(entry);
    }

    pub(super) fn plan_drop(&self, collections: &[CollectionId]) -> Result<Change> {
        self.plan_update(collections, (EventKind::Collection, "dropped".to_owned()), |entry| {
            self.mark_dropped(entry);
            Ok(())
        })
    }

    pub(super) fn plan_publication(&self, collections: &[CollectionId]) -> Result<Change> {
        self.plan_update(collections, (EventKind::Collection, "published".to_owned()), |entry| {
            // The origin may already have sent the hidden state to the destination.
            if std::mem::take(&mut entry.is_hidden) {
                self.cancel_move(entry);
            }
            Ok(())
        })
    }

    pub(super) fn plan_retention(
        &self,
        collections: &[CollectionId],
        retention: Duration,
    ) -> Result<Change> {
        let event = (EventKind::Collection, format!("set a retention of {retention:?} on"));
        self.plan_update(collections, event, |entry| {
            entry.retention = retention;
            Ok(())
        })
    }

    pub(super) fn plan_assignment(&self, collections: &[CollectionId], cluster: &str) -> Change {
        let (mut change, cluster) = (Change::default(), Some(Arc::from(cluster)));
        let entries = collections.iter().filter_map(|id| self.view.get_collection(*id));
        let entries = entries.filter(|entry| !entry.is_dropped && entry.cluster != cluster);
        let assign =
            |it: &CollectionEntry| CollectionEntry { cluster: cluster.clone(), ..it.clone() };
        change.delta.collections = entries.map(assign).collect();
        change
    }

    pub(super) fn plan_quota(&self, tenant: &str, quota: Quota) -> Result<Change> {
        self.check_tenant_active(tenant)?;
        self.check_tenant_ids(1)?;
        let mut change = Change::default();
        let mut entry = self.place_tenant(tenant, 0, &mut self.get_partition_sizes(), &mut change);
        entry.quota = quota;
        entry.is_over_storage_quota &= quota.storage_bytes.is_some();
        change.delta.tenants = vec![entry];
        let format_limit =
            |limit: Option<u64>| limit.map_or("unlimited".to_owned(), |it| it.to_string());
        let message = format!(
            "set the quota of tenant {tenant:?}: storage_bytes={}, write_bytes_per_sec={}",
            format_limit(quota.storage_bytes),
            format_limit(quota.write_bytes_per_sec)
        );
        change.events.push((EventKind::Quota, message));
        Ok(change)
    }
}

/// Names the first few of `entries`, for the event log.
pub(super) fn format_names(entries: &[CollectionEntry]) -> String {
    let names: Vec<String> =
        entries.iter().take(3).map(|entry| format!("{:?}", entry.name)).collect();
    match entries.len() - names.len() {
        0 => names.join(", "),
        other_count => format!("{} and {other_count} more", names.join(", ")),
    }
}
