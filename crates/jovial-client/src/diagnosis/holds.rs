//! Who holds what, and for how long.

use std::collections::BTreeMap;
use std::time::Duration;

use jovial_types::{CollectionId, LeaseId, Result, Timestamp};
use serde::Serialize;

use super::{LeaseReport, format_duration, serialize_seconds};
use crate::{Client, Collection};

/// The holds of one lease.
#[derive(Clone, Debug, Serialize)]
pub struct HoldReport {
    /// The lease.
    pub lease: LeaseId,
    /// `None` if the authority did not answer, or has just released the lease.
    pub owner: Option<LeaseReport>,
    /// The number of holds. A collection counts once for each hold set that has it.
    pub hold_count: usize,
    /// The collection with the lowest hold.
    pub collection: String,
    /// The lowest hold.
    pub since: Timestamp,
    /// How far `since` is behind the present.
    #[serde(rename = "lag_secs", serialize_with = "serialize_seconds")]
    pub lag: Duration,
    /// How long ago that hold was acquired.
    #[serde(rename = "age_secs", serialize_with = "serialize_seconds")]
    pub age: Duration,
}

impl HoldReport {
    /// Returns the owner, or the lease if the owner is unknown.
    pub fn describe_owner(&self) -> String {
        self.owner.as_ref().map_or_else(|| format!("lease {}", self.lease), LeaseReport::to_string)
    }
}

impl std::fmt::Display for HoldReport {
    fn fmt(&self, formatter: &mut std::fmt::Formatter<'_>) -> std::fmt::Result {
        let (owner, lag, age) =
            (self.describe_owner(), format_duration(self.lag), format_duration(self.age));
        let Self { collection, since, .. } = self;
        write!(formatter, "{owner} holds {collection} at {since}, {lag} behind; acquired {age} ago")
    }
}

/// Ordered by `since`.
#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
struct LowestHold {
    since: Timestamp,
    collection: CollectionId,
    acquired_at: Timestamp,
}

impl Client {
    /// Summarizes the holds on `collections`, or on all if it is empty, by lease, lowest first.
    pub async fn report_holds(&self, collections: &[Collection]) -> Result<Vec<HoldReport>> {
        let mut by_lease = BTreeMap::<LeaseId, (usize, LowestHold)>::new();
        for set in self.list_holds(collections).await? {
            let Some(&(collection, since)) = set.sinces.iter().min_by_key(|(_, since)| *since)
            else {
                continue;
            };
            let candidate = LowestHold { since, collection, acquired_at: set.acquired_at };
            let (hold_count, lowest) = by_lease.entry(set.lease).or_insert((0, candidate));
            (*hold_count, *lowest) = (*hold_count + set.sinces.len(), candidate.min(*lowest));
        }
        if by_lease.is_empty() {
            return Ok(Vec::new());
        }
        let lease_ids: Vec<_> = by_lease.keys().copied().collect();
        let collection_ids: Vec<_> =
            by_lease.values().map(|(_, lowest)| lowest.collection).collect();
        let lookup = self.with_timeout(self.timeout().min(super::QUERY_TIMEOUT));
        let (present, leases, found) = tokio::join!(
            self.get_timestamp(),
            lookup.list_leases(&lease_ids),
            lookup.find_collections(&collection_ids)
        );
        let (present, mut found) = (present?, found.unwrap_or_default().into_iter());
        let mut owners: BTreeMap<_, _> = leases
            .unwrap_or_default()
            .into_iter()
            .map(|lease| (lease.lease, LeaseReport::from(lease)))
            .collect();
        let build_report =
            |(lease, (hold_count, lowest)): (LeaseId, (usize, LowestHold))| HoldReport {
                lease,
                owner: owners.remove(&lease),
                hold_count,
                collection: found
                    .next()
                    .flatten()
                    .map_or_else(|| format!("#{}", lowest.collection), |found| found.to_string()),
                since: lowest.since,
                lag: present.duration_since(lowest.since),
                age: present.duration_since(lowest.acquired_at),
            };
        let mut reports: Vec<_> = by_lease.into_iter().map(build_report).collect();
        reports.sort_by_key(|report| report.since);
        Ok(reports)
    }
}
