//! Finds the timestamps at which the store had only a part of a restore.
//!
//! The catalog publishes a restore's collections in one step, but each partition stamps its own.

use std::ops::Range;

use jovial_client::{Collection, CollectionDescription, CollectionId, CollectionKind, Timestamp};

/// A collection that a restore has published.
#[derive(Clone, Copy, Debug)]
pub(crate) struct RestoredCollection {
    id: CollectionId,
    pub published_at: Timestamp,
    /// A timestamp at which it was being loaded, or `MIN` if none is known.
    loaded_at: Timestamp,
}

impl RestoredCollection {
    /// Returns `None` for any other collection, and for a view, which is defined after its publication.
    pub fn new(collection: &Collection, it: &CollectionDescription) -> Option<Self> {
        let published_at = it.created_at;
        // The partition has skipped the publication, so no timestamp has the collection.
        if published_at == Timestamp::MAX && it.dropped_at.is_some() {
            return None;
        }
        let (is_restored, loaded_at) = match collection.kind() {
            CollectionKind::Table => {
                // A publication adds a gap that ends at the last write.
                let writes = it.gaps.iter().map(|(_, end)| *end).chain([it.last_write]);
                (it.is_derived, writes.filter(|time| *time < published_at).max())
            }
            CollectionKind::Source => {
                let is_published = it.unversioned_since == published_at && it.is_replacement;
                // Its updates have the backup's times, but its generations count from its hidden creation.
                let created_at = it.writer.map(|(generation, _)| Timestamp(generation));
                (is_published && !it.is_derived, created_at.filter(|time| *time < published_at))
            }
        };
        let (id, loaded_at) = (collection.id(), loaded_at.unwrap_or_default());
        is_restored.then_some(Self { id, published_at, loaded_at })
    }
}

/// Returns each collection that was not the first of its publication, with the timestamps at which that
/// was incomplete.
///
/// It is for the restores of release 0.6.0, which wrote no record. Restores run one at a time, and publish after their last write, so such a write separates two
/// publications. Two without a known write between them count as one, which only widens an interval.
pub(crate) fn find_partial_intervals(
    mut collections: Vec<RestoredCollection>,
) -> Vec<(CollectionId, Range<Timestamp>)> {
    collections.sort_unstable_by_key(|it| it.published_at);
    let mut writes = Vec::from_iter(collections.iter().map(|it| it.loaded_at));
    writes.sort_unstable();
    let count_writes =
        |it: &RestoredCollection| writes.partition_point(|at| *at <= it.published_at);
    let mut intervals = Vec::new();
    for publication in collections.chunk_by(|left, right| count_writes(left) == count_writes(right))
    {
        let interval = publication[0].published_at..publication[publication.len() - 1].published_at;
        let later = publication.iter().filter(|it| it.published_at > interval.start);
        intervals.extend(later.map(|it| (it.id, interval.clone())));
    }
    intervals
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn separate_publications_at_a_write_of_the_later_restore() {
        let times = [(1, 12, 0), (2, 10, 8), (3, 10, 9), (4, 50, 0), (5, 53, 40), (6, 90, 80)];
        let collections = times.map(|(id, published_at, loaded_at)| RestoredCollection {
            id: CollectionId(id),
            published_at: Timestamp(published_at),
            loaded_at: Timestamp(loaded_at),
        });
        let expected = [(1, 10, 12), (5, 50, 53)]
            .map(|(id, start, end)| (CollectionId(id), Timestamp(start)..Timestamp(end)));
        assert_eq!(find_partial_intervals(collections.into()), expected);
    }
}
