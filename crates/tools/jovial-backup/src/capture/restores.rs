//! The part of a plan that finds the timestamps at which the store had only a part of a restore.

use std::collections::BTreeMap;
use std::ops::Range;

use jovial_client::{
    Collection, CollectionDescription, CollectionId, CollectionKind, ErrorKind, Result, Timestamp,
};
use jovial_reconciler::{RestoreRecord, read_restore_records};

use super::planner::Planner;
use crate::publication::{RestoredCollection, find_partial_intervals};
use crate::restore_progress::is_restore_running;

const LATE_PUBLICATION: &str = "was published later than other collections of its restore";
const UNDEFINED_VIEW: &str = "is from a restore that had yet to define its views";

type Described = (Collection, CollectionDescription);

impl Planner<'_> {
    /// Marks those timestamps for the collections that are new. The catalog shows all of a restore's at once.
    pub(super) async fn mark_partial_restores(&mut self, described: &[Described]) -> Result<()> {
        let is_new = |(collection, it): &&Described| {
            self.state.collections[&collection.id()].created_at != it.created_at
                && it.created_at < Timestamp::MAX
                && (it.is_derived || collection.kind() == CollectionKind::Source)
        };
        let new = Vec::from_iter(described.iter().filter(is_new));
        if new.is_empty() {
            return Ok(());
        }
        let records = self.read_finished_restores().await?;
        let (mut publications, mut unrecorded) = (BTreeMap::<_, Vec<_>>::new(), Vec::new());
        for (collection, it) in new {
            // A repeat records the tables that it continues again.
            match records.iter().rposition(|record| record.has_collection(collection.id())) {
                Some(index) => {
                    publications.entry(index).or_default().push((collection, it.created_at))
                }
                None => unrecorded.extend(RestoredCollection::new(collection, it)),
            }
        }
        for (index, published) in publications {
            let stamps = published.iter().map(|(_, stamp)| *stamp);
            let (start, end) =
                (stamps.clone().min().unwrap_or_default(), stamps.max().unwrap_or_default());
            for (collection, stamp) in published {
                if stamp > start {
                    self.mark_interval(collection.id(), start..end, LATE_PUBLICATION);
                }
                if let Some(defined_at) = records[index].defined_at
                    && collection.kind() == CollectionKind::Source
                {
                    self.mark_interval(collection.id(), start..defined_at, UNDEFINED_VIEW);
                }
            }
        }
        for (id, interval) in find_partial_intervals(unrecorded) {
            self.mark_interval(id, interval, LATE_PUBLICATION);
        }
        Ok(())
    }

    fn mark_interval(
        &mut self,
        id: CollectionId,
        interval: Range<Timestamp>,
        problem: &'static str,
    ) {
        let name = self.state.collections[&id].get_name_at(interval.start);
        self.gaps.add_gap(
            (id, name),
            (interval.start.max(self.state.start), interval.end),
            problem,
        );
    }

    /// Returns the records of the restores, oldest first, once no running one has views to define. After an
    /// interrupted one, the store has their outputs as sources, and so has the backup.
    async fn read_finished_restores(&self) -> Result<Vec<RestoreRecord>> {
        let mut ended_at = None;
        loop {
            let mut records = match read_restore_records(self.client).await {
                Err(error) if matches!(error.kind, ErrorKind::Denied | ErrorKind::Compacted) => {
                    Vec::new()
                }
                result => result?,
            };
            records.sort_unstable_by_key(|record| record.restored_at);
            let unfinished = records.last().filter(|it| it.has_views && it.defined_at.is_none());
            let restored_at = unfinished.map(|record| record.restored_at);
            let Some(time) = restored_at.filter(|_| restored_at != ended_at) else {
                return Ok(records);
            };
            if is_restore_running(self.client, time).await? {
                self.wait_to_retry(|| "a restore has yet to define its views".into()).await?;
            } else {
                // It may have finished since the read.
                ended_at = restored_at;
            }
        }
    }
}
