//! Fits any number of key ranges into the preconditions of a commit, or into a reservation.

use std::borrow::Cow;
use std::collections::BTreeMap;

use jovial_types::limits::{
    MAX_COMMIT_PRECONDITIONS, MAX_FRAME_BYTES, MAX_PRECONDITIONS, MAX_REQUEST_ROW_BYTES,
};
use jovial_types::{KeyRange, Timestamp};

use super::Transaction;
use crate::ReadTarget;

/// The most bytes of the bounds of one cover. A request has room beside its rows for that of a read, that
/// of the changes by key, and as much again for the rest.
const MAX_BOUND_BYTES: usize = (MAX_FRAME_BYTES - MAX_REQUEST_ROW_BYTES) / 3;

/// A table with this few preconditions keeps them exact, as that of idempotency keys must.
const MAX_UNMERGED_PER_TABLE: usize = MAX_COMMIT_PRECONDITIONS - MAX_PRECONDITIONS;

impl Transaction {
    /// Returns whether the caller's preconditions leave no room for those of the changes by key.
    pub(super) fn must_merge_preconditions(&self) -> bool {
        self.preconditions.len() + self.keyed.guards().len() > MAX_COMMIT_PRECONDITIONS
    }

    /// Returns preconditions that imply the caller's, and fit beside those of the changes by key.
    pub(super) fn list_sent_preconditions(&self) -> Cow<'_, [(ReadTarget, Timestamp)]> {
        if !self.must_merge_preconditions() {
            return Cow::Borrowed(&self.preconditions);
        }
        let mut tables = BTreeMap::new();
        for (target, timestamp) in &self.preconditions {
            let (count, oldest) = tables.entry(target.collection.id()).or_insert((0, *timestamp));
            (*count, *oldest) = (*count + 1, *timestamp.min(oldest));
        }
        let is_exact = |it: &ReadTarget| tables[&it.collection.id()].0 <= MAX_UNMERGED_PER_TABLE;
        let (mut sent, merged): (Vec<_>, Vec<_>) =
            self.preconditions.iter().cloned().partition(|(target, _)| is_exact(target));
        let merged = Vec::from_iter(merged.into_iter().map(|(target, _)| target));
        let cover = cover_targets(&merged, sent.len() + self.keyed.guards().len());
        sent.extend(cover.iter().map(|it| (it.clone(), tables[&it.collection.id()].1)));
        sent.into()
    }
}

fn count_bound_bytes(targets: &[ReadTarget]) -> usize {
    let ranges = targets.iter().map(|target| &target.range);
    ranges.map(|range| range.start.len() + range.end.as_ref().map_or(0, |end| end.len())).sum()
}

/// Returns ranges that cover `targets`, that fit in a request, and that fit beside `used_count` other
/// preconditions if there are that few collections. It merges as few neighbouring ranges as a power of
/// two allows.
pub(super) fn cover_targets(targets: &[ReadTarget], used_count: usize) -> Cow<'_, [ReadTarget]> {
    let max_count = MAX_PRECONDITIONS.saturating_sub(used_count);
    if targets.len() <= max_count && count_bound_bytes(targets) <= MAX_BOUND_BYTES {
        return targets.into();
    }
    let mut sorted = Vec::from_iter(targets);
    sorted.sort_unstable_by_key(|it| {
        (it.collection.id(), &it.range.start[..], it.range.end.as_deref())
    });
    sorted.dedup_by_key(|it| (it.collection.id(), &it.range));
    let list_groups = |group_size| {
        let tables = sorted.chunk_by(|left, right| left.collection == right.collection);
        tables.flat_map(move |targets| targets.chunks(group_size))
    };
    let mut group_size = 1;
    while group_size < sorted.len() && list_groups(group_size).count() > max_count {
        group_size *= 2;
    }
    let merge_group = |group: &[&ReadTarget]| {
        let mut range = group[0].range.clone();
        for target in group {
            range.end =
                range.end.zip(target.range.end.clone()).map(|(left, right)| left.max(right));
        }
        ReadTarget::range(&group[0].collection, range)
    };
    loop {
        let mut cover = Vec::from_iter(list_groups(group_size).map(merge_group));
        if count_bound_bytes(&cover) <= MAX_BOUND_BYTES {
            return cover.into();
        }
        if group_size >= sorted.len() {
            cover.iter_mut().for_each(|target| target.range = KeyRange::all());
            return cover.into();
        }
        group_size *= 2;
    }
}

#[cfg(test)]
mod tests {
    use jovial_types::{CollectionId, CollectionKind, GroupId};

    use super::*;
    use crate::Collection;

    #[test]
    fn merge_neighbours_within_each_table() {
        let [first, second] = [1, 2].map(|id| {
            Collection::new(CollectionId(id), "a/b".into(), CollectionKind::Table, GroupId(2))
        });
        let mut targets = Vec::from_iter(
            ["e", "a", "d", "d", "f"].map(|key| ReadTarget::key(&first, key.as_bytes())),
        );
        targets.push(ReadTarget::range(&first, KeyRange::new("", "c")));
        targets.extend([ReadTarget::key(&second, b"a"), ReadTarget::all(&second)]);
        let covering = cover_targets(&targets, MAX_PRECONDITIONS - 4);
        let ranges =
            Vec::from_iter(covering.iter().map(|it| (it.collection.id().0, it.range.clone())));
        let expected = [
            (1, KeyRange::new("", "c")),
            (1, KeyRange::new("d", "e\0")),
            (1, KeyRange::single("f")),
            (2, KeyRange::all()),
        ];
        assert_eq!(ranges, expected);
    }

    #[test]
    fn bound_bytes_of_cover_with_long_keys() {
        for table_count in [1, 4000] {
            let create_target = |index: u32| {
                let id = CollectionId(index % table_count);
                let table = Collection::new(id, "a/b".into(), CollectionKind::Table, GroupId(2));
                ReadTarget::key(&table, format!("{index:01100}").as_bytes())
            };
            let targets = Vec::from_iter((0..4000).map(create_target));
            let cover = cover_targets(&targets, 0);
            assert!(count_bound_bytes(&cover) <= MAX_BOUND_BYTES, "table_count={table_count}");
            assert!(cover.len() >= 500, "range_count={}", cover.len());
            for ReadTarget { collection, range, .. } in targets.iter().step_by(7) {
                let mut ranges = cover.iter().filter(|it| it.collection == *collection);
                assert!(ranges.any(|it| it.range.contains(&range.start)));
            }
        }
    }
}
