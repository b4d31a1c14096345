//! Who holds what, and for how long.

use std::cmp::Reverse;
use std::collections::{BTreeMap, BTreeSet};
use std::time::Duration;

use jovial_proto::data::HoldDescription;
use jovial_types::{CollectionId, CollectionKind, LeaseId, Result, Timestamp};
use serde::Serialize;

use super::{LeaseReport, format_duration, serialize_seconds};
use crate::{Client, Collection};

/// A hold this close to the present is reported without asking for the upper of its collection.
const CURRENT_HOLD_LAG: Duration = Duration::from_secs(10);

/// The most collections that a report names beside its first.
const MAX_OTHER_COLLECTIONS: usize = 4;

/// The holds of one lease.
#[derive(Clone, Debug, Serialize)]
pub struct HoldReport {
    /// The lease.
    pub lease: LeaseId,
    /// `None` if the authority did not answer, or has just released the lease.
    pub owner: Option<LeaseReport>,
    /// The number of holds. A collection counts once for each hold set that has it.
    pub hold_count: usize,
    /// The collection of the hold with the highest `lag`.
    pub collection: String,
    /// The timestamp of that hold.
    pub since: Timestamp,
    /// Up to four other collections that the lease holds.
    pub other_collections: Vec<String>,
    /// It holds further ones.
    pub has_more_collections: bool,
    /// The history that the hold keeps: from `since` to the present, or to a source's upper if that
    /// is earlier. A hold at 0 counts from its acquisition.
    #[serde(rename = "lag_secs", serialize_with = "serialize_seconds")]
    pub lag: Duration,
    /// How long ago its hold set was acquired.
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
        write!(
            formatter,
            "{owner} holds {collection} at {since}, {lag} behind; acquired {age} ago"
        )?;
        if !self.other_collections.is_empty() {
            let more = if self.has_more_collections { " and more" } else { "" };
            write!(formatter, "; also holds {}{more}", self.other_collections.join(", "))?;
        }
        Ok(())
    }
}

/// The highest `lag` comes first.
#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
struct LowestHold {
    lag: Reverse<Duration>,
    since: Timestamp,
    collection: CollectionId,
    acquired_at: Timestamp,
}

/// Returns the number of holds of each lease, and the one that keeps the most history.
fn summarize_holds(
    sets: &[HoldDescription],
    source_uppers: &BTreeMap<CollectionId, Timestamp>,
    present: Timestamp,
) -> BTreeMap<LeaseId, (usize, LowestHold)> {
    let mut by_lease = BTreeMap::new();
    for set in sets {
        let candidates = set.sinces.iter().map(|&(collection, since)| {
            let start = if since == Timestamp::MIN { set.acquired_at } else { since };
            let end = source_uppers.get(&collection).map_or(present, |upper| present.min(*upper));
            let lag = Reverse(end.duration_since(start));
            LowestHold { lag, since, collection, acquired_at: set.acquired_at }
        });
        let Some(candidate) = candidates.min() else { continue };
        let (hold_count, lowest) = by_lease.entry(set.lease).or_insert((0, candidate));
        (*hold_count, *lowest) = (*hold_count + set.sinces.len(), candidate.min(*lowest));
    }
    by_lease
}

impl Client {
    /// Returns the uppers of the sources that `sets` hold below `limit`.
    async fn find_source_uppers(
        &self,
        sets: &[HoldDescription],
        limit: Timestamp,
    ) -> Result<BTreeMap<CollectionId, Timestamp>> {
        let holds = sets.iter().flat_map(|set| set.sinces.iter());
        let ids: BTreeSet<_> =
            holds.filter(|(_, since)| *since < limit).map(|(id, _)| *id).collect();
        if ids.is_empty() {
            return Ok(BTreeMap::new());
        }
        let found = self.find_collections(&Vec::from_iter(ids)).await?.into_iter().flatten();
        let sources = Vec::from_iter(found.filter(|it| it.kind() == CollectionKind::Source));
        let descriptions = self.describe_collections(&sources).await?;
        Ok(sources.iter().zip(descriptions).map(|(source, it)| (source.id(), it.upper)).collect())
    }

    /// Summarizes the holds on `collections`, or on all if it is empty, by lease, highest lag first.
    pub async fn report_holds(&self, collections: &[Collection]) -> Result<Vec<HoldReport>> {
        let sets = self.list_holds(collections).await?;
        if sets.is_empty() {
            return Ok(Vec::new());
        }
        let present = self.get_timestamp().await?;
        let lookup = self.with_timeout(self.timeout().min(super::QUERY_TIMEOUT));
        let source_uppers = lookup.find_source_uppers(&sets, present - CURRENT_HOLD_LAG).await;
        let by_lease = summarize_holds(&sets, &source_uppers.unwrap_or_default(), present);
        let lease_ids: Vec<_> = by_lease.keys().copied().collect();
        // The lowest hold comes first, and one more than is named shows that there are more.
        let mut ids_by_lease = BTreeMap::from_iter(
            by_lease.iter().map(|(lease, (_, it))| (*lease, vec![it.collection])),
        );
        for set in &sets {
            let Some(ids) = ids_by_lease.get_mut(&set.lease) else { continue };
            for (id, _) in set.sinces.iter() {
                if ids.len() < MAX_OTHER_COLLECTIONS + 2 && !ids.contains(id) {
                    ids.push(*id);
                }
            }
        }
        let collection_ids =
            Vec::from_iter(BTreeSet::from_iter(ids_by_lease.values().flatten().copied()));
        let (leases, found) =
            tokio::join!(lookup.list_leases(&lease_ids), lookup.find_collections(&collection_ids));
        let found = found.unwrap_or_default().into_iter().flatten();
        let names = BTreeMap::from_iter(found.map(|found| (found.id(), found.to_string())));
        let get_name =
            |id: &CollectionId| names.get(id).cloned().unwrap_or_else(|| format!("#{id}"));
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
                collection: get_name(&lowest.collection),
                other_collections: ids_by_lease[&lease][1..]
                    .iter()
                    .take(MAX_OTHER_COLLECTIONS)
                    .map(get_name)
                    .collect(),
                has_more_collections: ids_by_lease[&lease].len() > MAX_OTHER_COLLECTIONS + 1,
                since: lowest.since,
                lag: lowest.lag.0,
                age: present.duration_since(lowest.acquired_at),
            };
        let mut reports: Vec<_> = by_lease.into_iter().map(build_report).collect();
        reports.sort_by_key(|report| (Reverse(report.lag), report.since));
        Ok(reports)
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn report_only_history_that_holds_keep() {
        let present = Timestamp(1_800_000_000_000_000);
        let subtract_secs = |secs| present - Duration::from_secs(secs);
        let [unwritten, offset, started, table] = [1, 2, 3, 4].map(CollectionId);
        let uppers = [(unwritten, Timestamp::MIN), (offset, Timestamp(100)), (started, present)];
        let find_worst = |sinces: &[(CollectionId, Timestamp)]| {
            let (lease, acquired_at) = (LeaseId(1), subtract_secs(5));
            let set = HoldDescription {
                gap_protection: Default::default(),
                lease,
                hold: 1,
                acquired_at,
                sinces: sinces.iter().copied().collect(),
            };
            let (_, worst) = summarize_holds(&[set], &uppers.into(), present)[&lease];
            (worst.collection, worst.lag.0.as_secs())
        };
        assert_eq!(find_worst(&[(unwritten, Timestamp::MIN)]), (unwritten, 0));
        assert_eq!(find_worst(&[(offset, Timestamp(7))]), (offset, 0));
        assert_eq!(find_worst(&[(started, Timestamp::MIN)]), (started, 5));
        assert_eq!(
            find_worst(&[(unwritten, Timestamp::MIN), (table, subtract_secs(90))]),
            (table, 90)
        );
    }
}
