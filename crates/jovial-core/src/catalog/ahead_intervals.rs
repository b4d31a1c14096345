//! For each name, the times that a source may have answered for in advance before it was replaced.

use std::collections::BTreeMap;

use jovial_proto::control::AheadInterval;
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

fn get_tenant(name: &str) -> &str {
    name.split_once('/').map_or(name, |(tenant, _)| tenant)
}

impl AheadIntervals {
    pub fn record_interval(&mut self, name: &str, interval: AheadInterval) {
        let TenantIntervals { by_name_hash, merged } =
            self.0.entry(get_tenant(name).into()).or_default();
        let recorded = by_name_hash.entry(xxh3_64(name.as_bytes())).or_insert(interval);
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
    }
}
