//! Reconstructs damaged blocks, for a key range that no copy of the checkpoint has intact.
//!
//! Where two copies agree on a row, the updates that the third lacks are probably those of its
//! damaged block. So are those that only an earlier checkpoint has, if the block has no later one.
//! Either is only a guess. It is used only if its encoding has the length and the
//! checksum of the damaged block, which is the test that every block passes before it is read.

use std::collections::BTreeMap;

use bytes::Bytes;
use jovial_types::Timestamp;

use crate::batch::DamagedBlock;
use crate::consolidation::PROGRESS_INTERVAL_BYTES;
use crate::error::Result;
use crate::salvage::{RowReader, SalvagedRow};
use crate::source::Source;
use crate::update::{TimeBounds, Update, split_sum};

/// Each row is compared with each candidate, so those of a copy have at most this many blocks.
const MAX_BLOCK_COUNT: usize = 256;

/// The diffs of one row in one copy, by timestamp.
type RowSums<'a> = &'a [(Timestamp, i128)];

/// The probable payloads of consecutive damaged blocks, between which no key is known to be a boundary.
struct Candidate {
    source_index: usize,
    blocks: Vec<DamagedBlock>,
    /// The sum of the sizes of their payloads.
    expected_bytes: usize,
    /// The timestamps of the source. Those of a committed stage differ from the stored ones.
    bounds: TimeBounds,
    stored_bounds: TimeBounds,
    payload: Vec<u8>,
}

/// Returns `sums` with the timestamps raised to `since`, in which form intact copies are equal.
fn consolidate_sums(sums: RowSums<'_>, since: Timestamp) -> BTreeMap<Timestamp, i128> {
    let mut consolidated = BTreeMap::from([(since, 0)]);
    for &(timestamp, sum) in sums {
        *consolidated.entry(timestamp.max(since)).or_default() += sum;
    }
    consolidated
}

impl Candidate {
    fn accepts_row(&self, row: Update<'_>) -> bool {
        self.blocks[0].may_have_key(&self.blocks[self.blocks.len() - 1], row.key)
            && self.payload.len() <= self.expected_bytes
    }

    /// Appends the updates of `row` that both `peers` have, and that `own` lacks.
    fn add_row(
        &mut self,
        row: Update<'_>,
        own: RowSums<'_>,
        peers: [RowSums<'_>; 2],
        since: Timestamp,
    ) {
        if !self.accepts_row(row) {
            return;
        }
        let [mut expected, other] = peers.map(|sums| consolidate_sums(sums, since));
        if expected != other {
            return;
        }
        let actual = if self.bounds.is_single() {
            expected.retain(|timestamp, _| *timestamp == self.bounds.min.max(since));
            consolidate_sums(own, since)
        } else {
            // The block may have timestamps below `since`, which either peer may have kept.
            expected = BTreeMap::from_iter(peers.concat());
            expected.retain(|timestamp, _| self.bounds.contains(*timestamp));
            own.iter().copied().collect()
        };
        self.add_difference(row, expected, &actual);
    }

    /// Appends the updates of `row` that an earlier checkpoint has, and that `own` lacks. Either copy may
    /// have summed those up to its since.
    fn add_earlier_row(
        &mut self,
        row: Update<'_>,
        (own, own_since): (RowSums<'_>, Timestamp),
        (earlier, earlier_since): (RowSums<'_>, Timestamp),
    ) {
        if !self.accepts_row(row) {
            return;
        }
        let since = if self.bounds.is_single() { own_since } else { Timestamp::MIN };
        let floor = since.max(self.bounds.min);
        let mut expected = consolidate_sums(earlier, floor);
        expected.retain(|timestamp, _| *timestamp <= self.bounds.max.max(floor));
        let last = earlier.iter().map(|(timestamp, _)| *timestamp).fold(earlier_since, Ord::max);
        let own = Vec::from_iter(own.iter().copied().filter(|(timestamp, _)| *timestamp <= last));
        self.add_difference(row, expected, &consolidate_sums(&own, floor));
    }

    fn add_difference(
        &mut self,
        row: Update<'_>,
        expected: BTreeMap<Timestamp, i128>,
        actual: &BTreeMap<Timestamp, i128>,
    ) {
        for (timestamp, sum) in expected.into_iter().filter(|it| actual.get(&it.0) != Some(&it.1)) {
            let missing_sum = sum - actual.get(&timestamp).unwrap_or(&0);
            let timestamp = timestamp.clamp(self.stored_bounds.min, self.stored_bounds.max);
            for diff in split_sum(missing_sum) {
                Update { timestamp, diff, ..row }.encode(&mut self.payload);
            }
        }
    }
}

/// Returns a reader of the intact blocks of `sources`, and empty candidates for the damaged ones.
fn scan_copy(
    sources: &[Source],
    on_progress: &mut impl FnMut(usize) -> Result<()>,
) -> Result<(RowReader, Vec<Candidate>)> {
    let (mut sources, mut candidates) = (sources.to_vec(), Vec::<Candidate>::new());
    let mut block_count = 0;
    for (source_index, source) in sources.iter_mut().enumerate() {
        let Some((reader, stored_bounds)) = source.open_key_section() else { continue };
        for block in reader.list_damaged_blocks(on_progress)? {
            source.replace_block(block.handle, Bytes::new());
            block_count += 1;
            if block_count > MAX_BLOCK_COUNT {
                continue;
            }
            let previous = candidates.pop_if(|it| {
                it.source_index == source_index && it.blocks[it.blocks.len() - 1].overlaps(&block)
            });
            let mut candidate = previous.unwrap_or_else(|| Candidate {
                source_index,
                blocks: Vec::new(),
                expected_bytes: 0,
                bounds: source.bounds(),
                stored_bounds,
                payload: Vec::new(),
            });
            candidate.expected_bytes += block.get_payload_bytes();
            candidate.blocks.push(block);
            candidates.push(candidate);
        }
    }
    Ok((RowReader::new(vec![sources]), candidates))
}

/// Replaces each damaged block of `copies` that can be reconstructed. They are the sources of one
/// owner, whose since is `since`. Calls `pause` after each `PROGRESS_INTERVAL_BYTES` of input.
pub(crate) fn reconstruct_blocks(
    copies: &mut [Vec<Source>; 3],
    since: Timestamp,
    pause: impl Fn() -> Result<()>,
) -> Result<()> {
    let mut on_progress = pause_at_intervals(pause);
    let (mut scans, mut next_rows) = (Vec::new(), Vec::new());
    for sources in &*copies {
        let (mut reader, candidates) = scan_copy(sources, &mut on_progress)?;
        next_rows.push(reader.read_from_current_copy()?);
        scans.push((reader, candidates));
    }
    while let Some(row) = next_rows.iter().flatten().min_by_key(|it| (&it.key, &it.value)) {
        let row = row.to_update();
        let get_row = |index: usize| -> Option<&SalvagedRow> {
            next_rows[index % 3].as_ref().filter(|it| it.to_update().has_same_row(&row))
        };
        for (index, (_, candidates)) in scans.iter_mut().enumerate() {
            let [own, peers @ ..] =
                [0, 1, 2].map(|offset| get_row(index + offset).map_or(&[][..], |it| &it.sums));
            candidates.iter_mut().for_each(|candidate| candidate.add_row(row, own, peers, since));
        }
        on_progress(3 * row.byte_count())?;
        for index in [0, 1, 2].map(|index| get_row(index).map(|_| index)).into_iter().flatten() {
            next_rows[index] = scans[index].0.read_from_current_copy()?;
        }
    }
    for (sources, (_, candidates)) in copies.iter_mut().zip(scans) {
        replace_confirmed_blocks(sources, candidates);
    }
    Ok(())
}

/// Like `reconstruct_blocks` for the sources `own`, from those of an earlier checkpoint.
pub(crate) fn reconstruct_from_earlier_copy(
    (own, own_since): (&mut [Source], Timestamp),
    (earlier, earlier_since): (Vec<Source>, Timestamp),
    pause: impl Fn() -> Result<()>,
) -> Result<()> {
    let mut on_progress = pause_at_intervals(pause);
    let (mut own_reader, mut candidates) = scan_copy(own, &mut on_progress)?;
    let (mut earlier_reader, mut own_row) =
        (RowReader::new(vec![earlier]), own_reader.read_from_current_copy()?);
    while let Some(earlier_row) = earlier_reader.read_from_current_copy()? {
        let row = earlier_row.to_update();
        while let Some(lower) = own_row.take_if(|it| (&*it.key, &*it.value) < (row.key, row.value))
        {
            on_progress(lower.to_update().byte_count())?;
            own_row = own_reader.read_from_current_copy()?;
        }
        let same_row = own_row.as_ref().filter(|it| it.to_update().has_same_row(&row));
        let own_sums = same_row.map_or(&[][..], |it| &it.sums);
        for candidate in &mut candidates {
            candidate.add_earlier_row(
                row,
                (own_sums, own_since),
                (&earlier_row.sums, earlier_since),
            );
        }
        on_progress(row.byte_count())?;
    }
    replace_confirmed_blocks(own, candidates);
    Ok(())
}

/// Returns a function that counts bytes, and calls `pause` after each `PROGRESS_INTERVAL_BYTES`.
fn pause_at_intervals(pause: impl Fn() -> Result<()>) -> impl FnMut(usize) -> Result<()> {
    let mut unreported_bytes = 0;
    move |byte_count| {
        unreported_bytes += byte_count;
        if unreported_bytes < PROGRESS_INTERVAL_BYTES {
            return Ok(());
        }
        unreported_bytes = 0;
        pause()
    }
}

fn replace_confirmed_blocks(sources: &mut [Source], candidates: Vec<Candidate>) {
    for Candidate { source_index, blocks, expected_bytes, payload, .. } in candidates {
        let (payload, mut offset) = (Bytes::from(payload), 0);
        for block in blocks {
            // If the guess for one block has a wrong size, the later ones are found from the end.
            let starts = [Some(offset), (payload.len() + offset).checked_sub(expected_bytes)];
            let ranges = starts.into_iter().flatten().map(|it| it..it + block.get_payload_bytes());
            let mut ranges = ranges.filter(|range| range.end <= payload.len());
            if let Some(range) = ranges.find(|it| block.matches_payload(&payload[it.clone()])) {
                sources[source_index].replace_block(block.handle, payload.slice(range));
            }
            offset += block.get_payload_bytes();
        }
    }
}
