//! Finds the keys that split a target into ranges of about equal stored size, from samples.
//!
//! Each source is sampled at equal distances, so the cost depends on the number of ranges and of
//! sources, and not on the size. Updates that cancel count too, since a read passes over them.

use jovial_proto::read::Query;
use jovial_types::limits::MAX_SPLIT_KEY_BYTES;

use super::page::PageBuilder;
use super::{PinnedCollection, PinnedData, choose_view};
use crate::error::Result;
use crate::source::Source;
use crate::update::Update;

const SAMPLES_PER_RANGE: u64 = 64;
/// A sample on disk reads one block.
const MAX_SAMPLE_COUNT: u64 = 8192;
/// Its multiples spread the first samples of the sources, which would otherwise all be their medians.
const GOLDEN_RATIO: f64 = 1.618_033_988_749_895;

/// Adds a row with an empty value for the first key of each range but the first.
pub(super) fn read_split_keys(
    mut data: PinnedData,
    query: &Query,
    page: &mut PageBuilder<'_>,
) -> Result<()> {
    let (target, timestamp) = (&query.targets[0], data.window.max);
    let PinnedCollection { sources, aliases } = &mut data.collections[0];
    data.version.collect_runs(aliases, data.window, sources);
    let locate_range =
        |source| Source::locate_range(source, choose_view(source, timestamp), &target.range);
    let extents = sources.iter().map(locate_range).collect::<Result<Vec<_>>>()?;
    let range_count = u64::from(query.options.split_count);
    let total_bytes: u64 = extents.iter().map(|extent| extent.byte_count).sum();
    let stride_bytes = (total_bytes / MAX_SAMPLE_COUNT.min(range_count * SAMPLES_PER_RANGE)).max(1);
    let mut samples = Vec::new();
    for (source_index, mut extent) in extents.into_iter().enumerate() {
        let sample_count = extent.byte_count.div_ceil(stride_bytes);
        let offset = (source_index as f64 * GOLDEN_RATIO + 0.5).fract();
        for index in 0..sample_count {
            let key = extent.find_key((index as f64 + offset) / sample_count as f64)?;
            let key = key[..key.len().min(MAX_SPLIT_KEY_BYTES)].to_vec();
            let weight = extent.byte_count as f64 / sample_count as f64;
            samples.extend(target.range.contains(&key).then_some((key, weight)));
        }
    }
    samples.sort_unstable_by(|left, right| left.0.cmp(&right.0));
    let mut remaining_weight: f64 = samples.iter().map(|(_, weight)| weight).sum();
    let (mut remaining_count, mut range_weight) = (range_count, 0.0);
    for equal in samples.chunk_by(|left, right| left.0 == right.0) {
        let weight: f64 = equal.iter().map(|(_, weight)| weight).sum();
        // The key starts a range if over half of it is beyond the share of the current one.
        let share = remaining_weight / remaining_count as f64;
        if remaining_count > 1 && range_weight > 0.0 && range_weight + weight / 2.0 > share {
            page.add_row(0, &Update { key: &equal[0].0, timestamp, ..Update::default() }, 1);
            remaining_weight -= std::mem::take(&mut range_weight);
            remaining_count -= 1;
        }
        range_weight += weight;
    }
    Ok(())
}
