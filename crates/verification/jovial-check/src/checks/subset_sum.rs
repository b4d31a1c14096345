//! Finds which indeterminate writes explain the difference between two digests.

use rustc_hash::FxHashMap;

/// The search is exhaustive for this many terms, in `2^16` steps. A subset that matches by chance
/// has a probability of `2^-32`.
pub const MAX_EXHAUSTIVE_TERMS: usize = 32;

/// Returns the indexes of `terms` whose wrapping sum is `target`. Prefers early terms. Beyond
/// [`MAX_EXHAUSTIVE_TERMS`], tries only single terms and prefixes.
pub fn find_subset(terms: &[u64], target: u64) -> Option<Vec<usize>> {
    if target == 0 {
        return Some(Vec::new());
    }
    let mut prefix_sum = 0u64;
    for (index, term) in terms.iter().enumerate() {
        prefix_sum = prefix_sum.wrapping_add(*term);
        if *term == target {
            return Some(vec![index]);
        } else if prefix_sum == target {
            return Some((0..=index).collect());
        }
    }
    let search_prefix = |count: usize| search_halves(&terms[..count.min(terms.len())], target);
    [8, 16, MAX_EXHAUSTIVE_TERMS].into_iter().find_map(search_prefix)
}

/// Searches by meeting in the middle.
fn search_halves(terms: &[u64], target: u64) -> Option<Vec<usize>> {
    let (low, high) = terms.split_at(terms.len() / 2);
    let low_masks: FxHashMap<_, _> = list_sums(low).into_iter().zip(0u64..).collect();
    let mask = list_sums(high).into_iter().zip(0u64..).find_map(|(sum, high_mask)| {
        Some(low_masks.get(&target.wrapping_sub(sum))? | high_mask << low.len())
    })?;
    Some((0..terms.len()).filter(|index| mask >> index & 1 == 1).collect())
}

/// Returns the sum of each subset of `terms`, at the index of its bit mask.
fn list_sums(terms: &[u64]) -> Vec<u64> {
    let mut sums = vec![0u64];
    for term in terms {
        for index in 0..sums.len() {
            sums.push(sums[index].wrapping_add(*term));
        }
    }
    sums
}
