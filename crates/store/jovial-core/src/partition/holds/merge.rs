//! Searches in slices that are sorted by collection.

use std::cmp::Ordering;

use jovial_types::CollectionId;

/// Returns the number of leading `entries` below `collection`, in time logarithmic in the result.
fn count_lower<T>(entries: &[(CollectionId, T)], collection: CollectionId) -> usize {
    let mut bound = 1;
    while entries.get(bound).is_some_and(|(other, _)| *other < collection) {
        bound *= 2;
    }
    let candidates = &entries[bound / 2..bound.min(entries.len())];
    bound / 2 + candidates.partition_point(|(other, _)| *other < collection)
}

/// Finds increasing collections in a sorted slice. A lookup is O(1) when the next entry matches.
#[derive(Default)]
pub struct MergeCursor(usize);

impl MergeCursor {
    pub fn find_index<T>(
        &mut self,
        entries: &[(CollectionId, T)],
        collection: CollectionId,
    ) -> Option<usize> {
        if entries.get(self.0)?.0 < collection {
            self.0 += count_lower(&entries[self.0..], collection);
        }
        let index = self.0;
        (entries.get(index)?.0 == collection).then(|| {
            self.0 += 1;
            index
        })
    }
}

/// Iterates over the indexes in `left` and in `right` of each collection that both have. It skips
/// a run that only one has in logarithmic time.
pub fn iter_matches<Left, Right>(
    left: &[(CollectionId, Left)],
    right: &[(CollectionId, Right)],
) -> impl Iterator<Item = (usize, usize)> {
    let (mut left_index, mut right_index) = (0, 0);
    std::iter::from_fn(move || {
        loop {
            let (left_id, right_id) = (left.get(left_index)?.0, right.get(right_index)?.0);
            match left_id.cmp(&right_id) {
                Ordering::Less => left_index += count_lower(&left[left_index..], right_id),
                Ordering::Greater => right_index += count_lower(&right[right_index..], left_id),
                Ordering::Equal => {
                    (left_index, right_index) = (left_index + 1, right_index + 1);
                    return Some((left_index - 1, right_index - 1));
                }
            }
        }
    })
}
