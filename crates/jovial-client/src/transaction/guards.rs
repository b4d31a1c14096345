//! Fits any number of key ranges into the preconditions of a commit, or into a reservation.

use std::borrow::Cow;

use jovial_types::limits::MAX_PRECONDITIONS;

use crate::ReadTarget;

/// Returns ranges that cover `targets`, and that fit beside `used_count` other preconditions if
/// there are that few collections. It merges as few neighbouring ranges as a power of two allows.
pub(super) fn cover_targets(targets: &[ReadTarget], used_count: usize) -> Cow<'_, [ReadTarget]> {
    let max_count = MAX_PRECONDITIONS.saturating_sub(used_count);
    if targets.len() <= max_count {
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
    list_groups(group_size).map(merge_group).collect()
}

#[cfg(test)]
mod tests {
    use jovial_types::{CollectionId, CollectionKind, GroupId, KeyRange};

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
}
