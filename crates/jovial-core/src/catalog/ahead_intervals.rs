//! For each name, the times that a source may have answered for in advance before it was replaced.

use std::collections::BTreeMap;
use std::ops::Bound;

use jovial_proto::control::{AheadInterval, HashedInterval};
use serde::{Deserialize, Serialize};
use xxhash_rust::xxh3::xxh3_64;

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

pub(crate) fn get_tenant(name: &str) -> &str {
    name.split_once('/').map_or(name, |(tenant, _)| tenant)
}

pub(super) fn hash_interval(name: &str, interval: AheadInterval) -> HashedInterval {
    HashedInterval {
        tenant: get_tenant(name).into(),
        name_hash: xxh3_64(name.as_bytes()),
        interval,
    }
}

impl AheadIntervals {
    pub fn record_interval(&mut self, name: &str, interval: AheadInterval) {
        self.record_hashed_interval(hash_interval(name, interval));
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

    /// Iterates over the intervals of `tenant`, or of every tenant, above `after`. A tenant's merged
    /// interval is its last, so it covers those that are evicted between two pages.
    pub fn iter_intervals<'a>(
        &'a self,
        tenant: Option<&'a str>,
        after: Option<&'a (String, u64)>,
    ) -> impl Iterator<Item = HashedInterval> {
        let first_tenant = tenant.max(after.map(|it| it.0.as_str())).unwrap_or_default();
        let tenants = self.0.range::<str, _>((Bound::Included(first_tenant), Bound::Unbounded));
        let tenants = tenants.take_while(move |(name, _)| tenant.is_none_or(|it| it == *name));
        tenants.flat_map(move |(tenant, TenantIntervals { by_name_hash, merged })| {
            let after_hash = after.filter(|it| it.0 == *tenant).map(|it| it.1);
            let start = after_hash.map_or(Bound::Unbounded, Bound::Excluded);
            let merged =
                merged.iter().filter(move |_| after_hash < Some(HashedInterval::EVERY_NAME));
            let intervals = by_name_hash.range((start, Bound::Unbounded));
            intervals.chain(merged.map(|it| (&HashedInterval::EVERY_NAME, it))).map(
                |(&name_hash, &interval)| HashedInterval {
                    tenant: tenant.clone(),
                    name_hash,
                    interval,
                },
            )
        })
    }

    pub fn covers_interval(&self, name: &str, interval: AheadInterval) -> bool {
        self.get_interval(name).is_some_and(|it| it.merge(interval) == it)
    }
}

#[cfg(test)]
mod tests {
    use jovial_types::Timestamp;

    use super::*;

    #[test]
    fn cover_every_interval_beyond_the_limit() {
        let (mut intervals, indexes) = (AheadIntervals::default(), 0..2 * MAX_TENANT_NAME_COUNT);
        let build_entry = |index| {
            let start = Timestamp(index as u64);
            (format!("a/{index}"), AheadInterval { start, end: start.next() })
        };
        let entries = Vec::from_iter(indexes.map(build_entry));
        entries.iter().for_each(|(name, interval)| intervals.record_interval(name, *interval));
        assert!(intervals.0["a"].by_name_hash.len() <= MAX_TENANT_NAME_COUNT);
        assert!(entries.iter().all(|(name, interval)| intervals.covers_interval(name, *interval)));
        assert_eq!(intervals.get_interval("b/0"), None);

        let (name, interval) = ("c/0", entries[0].1);
        intervals.record_interval(name, interval);
        let (mut copy, mut after) = (AheadIntervals::default(), None);
        loop {
            let Some(hashed) = intervals.iter_intervals(None, after.as_ref()).next() else { break };
            after = Some((hashed.tenant.clone(), hashed.name_hash));
            copy.record_hashed_interval(hashed);
        }
        assert!(entries.iter().all(|(name, interval)| copy.covers_interval(name, *interval)));
        assert_eq!(copy.get_interval(name), Some(interval));
        let counts = ["b", "c"].map(|it| intervals.iter_intervals(Some(it), None).count());
        assert_eq!(counts, [0, 1]);
    }
}
