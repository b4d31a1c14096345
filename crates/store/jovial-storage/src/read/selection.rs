//! Finds the targets that select a key.

use jovial_proto::read::ReadTarget;
use jovial_types::KeyRange;

pub(super) fn is_selected(target: &ReadTarget, key: &[u8]) -> bool {
    target.range.contains(key) && is_in_shard(target, key)
}

#[inline]
pub(super) fn is_in_shard(target: &ReadTarget, key: &[u8]) -> bool {
    target.shard.is_none_or(|(index, count)| compute_shard_index(key, count) == index)
}

fn compute_shard_index(key: &[u8], shard_count: u32) -> u32 {
    if shard_count == 1 { 0 } else { crc32fast::hash(key) % shard_count }
}

/// A target, as its range, its shard count, its shard index and its index in the query.
type Entry<'a> = (&'a KeyRange, u32, u32, u32);

/// The targets with one range and one shard count.
struct Node<'a> {
    range: &'a KeyRange,
    /// Their indexes in `TargetIndex::entries`.
    entries: std::ops::Range<usize>,
    /// The highest end in the subtree, or `None` if a range there has no end.
    max_end: Option<&'a [u8]>,
}

/// An interval tree of the targets of one collection. A search takes logarithmic time for each
/// range that contains the key.
pub(super) struct TargetIndex<'a> {
    entries: Vec<Entry<'a>>,
    /// In order of start. The root of a subtree is the middle of its slice.
    nodes: Vec<Node<'a>>,
    /// The smallest range that contains all others.
    pub bounds: KeyRange,
}

impl<'a> TargetIndex<'a> {
    /// `targets` has at least one target, and the index of each in the query.
    pub fn new(targets: impl Iterator<Item = (u32, &'a ReadTarget)>) -> Self {
        let mut entries = Vec::from_iter(targets.map(|(target_index, target)| {
            let (shard_index, shard_count) = target.shard.unwrap_or((0, 1));
            (&target.range, shard_count, shard_index, target_index)
        }));
        entries.sort_unstable_by_key(|&(range, count, index, _)| {
            (&range.start[..], range.end.as_deref(), count, index)
        });
        let (mut nodes, mut end) = (Vec::with_capacity(entries.len()), 0);
        for equal in entries.chunk_by(|left, right| (left.0, left.1) == (right.0, right.1)) {
            nodes.push(Node { range: equal[0].0, entries: end..end + equal.len(), max_end: None });
            end += equal.len();
        }
        let end = compute_max_ends(&mut nodes).map(bytes::Bytes::copy_from_slice);
        let bounds = KeyRange { start: nodes[0].range.start.clone(), end };
        Self { entries, nodes, bounds }
    }

    /// Calls `visit` with the index of each target that selects `key`.
    pub fn visit_targets(&self, key: &[u8], visit: &mut impl FnMut(u32)) {
        self.visit_subtree(&self.nodes, key, visit);
    }

    pub fn has_target(&self, key: &[u8]) -> bool {
        let mut is_found = false;
        self.visit_targets(key, &mut |_| is_found = true);
        is_found
    }

    fn visit_subtree(&self, mut nodes: &[Node<'a>], key: &[u8], visit: &mut impl FnMut(u32)) {
        while let (left, [root, right @ ..]) = nodes.split_at(nodes.len() / 2) {
            if key < &root.range.start[..] {
                nodes = left;
                continue;
            }
            if root.max_end.is_some_and(|end| end <= key) {
                return;
            }
            self.visit_subtree(left, key, visit);
            if root.range.contains(key) {
                let entries = &self.entries[root.entries.clone()];
                let shard_index = compute_shard_index(key, entries[0].1);
                let entries = &entries[entries.partition_point(|entry| entry.2 < shard_index)..];
                entries
                    .iter()
                    .take_while(|entry| entry.2 == shard_index)
                    .for_each(|it| visit(it.3));
            }
            nodes = right;
        }
    }
}

/// Sets `max_end` in all `nodes`, and returns that of their root.
fn compute_max_ends<'a>(nodes: &mut [Node<'a>]) -> Option<&'a [u8]> {
    let (left, [root, right @ ..]) = nodes.split_at_mut(nodes.len() / 2) else { return Some(&[]) };
    let ends = [compute_max_ends(left), root.range.end.as_deref(), compute_max_ends(right)];
    root.max_end = ends.into_iter().try_fold(&[][..], |max_end, end| Some(max_end.max(end?)));
    root.max_end
}
