//! The part of a plan that finds each collection's metadata, retention, name, off-timeline upper and
//! revision at every timestamp of the segment.

use std::slice;
use std::sync::Arc;

use futures::{StreamExt, TryStreamExt};
use jovial_client::{Collection, CollectionDescription, CollectionId, Result, Timestamp};
use jovial_proto::data::ReplacedValue;

use super::planner::Planner;
use super::state::{CollectionState, Metadata, Versions};
use crate::names::LaterNames;

/// The most earlier versions of one collection's metadata that one segment fetches without a log.
const MAX_METADATA_STEPS: usize = 256;
const CONCURRENT_METADATA_COUNT: usize = 32;

/// Returns the revisions of a view from `start` on, and the first timestamp whose revision is known.
fn find_revisions(it: &CollectionDescription, start: Timestamp) -> (Versions<u64>, Timestamp) {
    let entries = it.change_log.iter().flat_map(|log| &log.entries);
    let evicted = entries.filter_map(|(_, value)| match *value {
        ReplacedValue::Revision { start, revision } => Some((start, revision)),
        _ => None,
    });
    let mut history = evicted.chain(it.revision_history.iter().copied());
    let (known_from, first) = history.next().unwrap_or((Timestamp::MIN, it.revision));
    let mut revisions = Versions::new(first);
    history.for_each(|(from, revision)| revisions.push(from, revision));
    revisions.forget_through(start);
    (revisions, known_from)
}

impl Planner<'_> {
    /// Stores `versions` in the field that `get_field` returns, unless that is the same from the start on.
    fn store_versions<T: PartialEq>(
        &mut self,
        id: CollectionId,
        versions: Versions<T>,
        get_field: impl Fn(&CollectionState) -> &Versions<T>,
        set_field: impl FnOnce(&mut CollectionState, Versions<T>),
    ) {
        if !get_field(&self.state.collections[&id]).is_equal_from(self.state.start, &versions) {
            set_field(self.get_mut(id), versions);
        }
    }

    pub(super) fn apply_revisions(&mut self, id: CollectionId, it: &CollectionDescription) {
        let (revisions, known_from) = find_revisions(it, self.state.start);
        self.store_versions(id, revisions, |it| &it.revisions, |it, new| it.revisions = new);
        self.mark_uncovered(id, known_from, "had definitions that the backup has not seen");
    }

    /// Applies the change log of `id`, which is above the segment's start. The catalog's feed has given the
    /// names, unless `needs_names`.
    pub(super) fn apply_change_log(
        &mut self,
        id: CollectionId,
        it: &CollectionDescription,
        needs_names: bool,
    ) {
        let (mut metadata, mut retentions, mut names, mut uppers) =
            (Vec::new(), Vec::new(), Vec::new(), Vec::new());
        for (stamp, value) in it.change_log.iter().flat_map(|log| log.entries.iter().cloned()) {
            match value {
                ReplacedValue::Metadata { version, metadata: value } => {
                    metadata.push((stamp, Metadata { version, value }))
                }
                ReplacedValue::Retention(retention) => retentions.push((stamp, retention)),
                ReplacedValue::Name { name, last } => names.push((last.next(), name)),
                ReplacedValue::OffTimelineUpper(upper) => uppers.push((stamp, upper)),
                ReplacedValue::Revision { .. } => {}
            }
        }
        let current = Metadata { version: it.metadata_version, value: it.metadata.clone() };
        let metadata = Versions::from_replaced(metadata, current);
        self.store_versions(id, metadata, |it| &it.metadata, |it, new| it.metadata = new);
        if self.state.collections[&id].former_retentions != retentions {
            self.get_mut(id).former_retentions = retentions;
        }
        let upper = it.change_log.as_ref().and_then(|log| log.off_timeline_upper);
        let (uppers, known) =
            (Versions::from_replaced(uppers, upper), &mut self.state.off_timeline_uppers);
        if known.contains_key(&id) || uppers != Versions::default() {
            known.insert(id, uppers);
        }
        let Some(log) = &it.change_log else { return };
        if needs_names && !names.is_empty() {
            let collection = self.get_mut(id);
            (collection.name, collection.later_names) =
                LaterNames::from_replaced(names, Arc::clone(&log.name));
        }
        self.mark_uncovered(id, log.complete_after, "had changes that no savepoint kept");
    }

    /// Adds each version of the metadata since the previous segment, as far as the partitions have
    /// cached them. It is for a segment without change logs.
    pub(super) async fn read_cached_metadata(
        &mut self,
        described: &[(Collection, CollectionDescription)],
    ) -> Result<()> {
        let (client, start) = (self.client, self.state.start);
        let changed = described.iter().filter_map(|(collection, description)| {
            let known = self.state.collections[&collection.id()].metadata.get_latest();
            let is_changed = (known.version, &known.value)
                != (description.metadata_version, &description.metadata);
            is_changed.then_some((collection, description, known.version))
        });
        let reads = changed.map(async |(collection, description, known_version)| {
            // Newest first.
            let mut versions = vec![description.clone()];
            while let Some(last) = versions.last().filter(|last| {
                last.metadata_changed_at > start.max(last.created_at)
                    && !(known_version..=known_version + 1).contains(&last.metadata_version)
            }) {
                let (changed_at, collections) =
                    (last.metadata_changed_at, slice::from_ref(collection));
                let earlier = client.describe_with_metadata_at(collections, changed_at.previous());
                let earlier = earlier.await?.remove(0);
                if earlier.metadata_changed_at >= changed_at || versions.len() > MAX_METADATA_STEPS
                {
                    return Ok((collection.id(), versions, Some(changed_at)));
                }
                versions.push(earlier);
            }
            Result::<_>::Ok((collection.id(), versions, None))
        });
        let reads = futures::stream::iter(reads).buffered(CONCURRENT_METADATA_COUNT);
        for (id, versions, unknown_below) in reads.try_collect::<Vec<_>>().await? {
            let metadata = &mut self.get_mut(id).metadata;
            metadata.forget_through(start);
            for it in versions.into_iter().rev() {
                let version = Metadata { version: it.metadata_version, value: it.metadata };
                metadata.push(it.metadata_changed_at, version);
            }
            if let Some(end) = unknown_below {
                self.mark_uncovered(id, end, "had metadata that the backup has not seen");
            }
        }
        Ok(())
    }
}
