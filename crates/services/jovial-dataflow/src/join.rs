//! A join of all inputs at once, which builds no intermediate result.

use jovial_types::limits::MAX_ROW_BYTES;
use jovial_types::{Error, Result};

use crate::integer::CheckedInteger;
use crate::memory::MemoryAccount;
use crate::output::Output;
use crate::row_counts::RowCounts;

/// The most output of one timestamp.
const MAX_JOIN_OUTPUT_BYTES: usize = 1 << 30;
/// What an update counts toward that limit, apart from the bytes of its key and value.
const UPDATE_OVERHEAD_BYTES: usize = 128;
/// The memory of a listed `Factor` and of the references to it, in vectors that double.
const FACTOR_BYTES: usize = 128;

/// A row of one input, with its counts before and at a timestamp.
struct Factor<'a> {
    value: &'a [u8],
    old_count: CheckedInteger,
    new_count: CheckedInteger,
}

type Predicate = fn(&Factor<'_>) -> bool;

/// The combinations that may change, as two disjoint classes: those that existed, and the new ones.
/// All factors of a combination satisfy the first predicate, and at least one the second.
const CLASSES: [(Predicate, Predicate); 2] = [
    (|it| it.old_count != CheckedInteger::ZERO, |it| it.old_count != it.new_count),
    (|it| it.new_count != CheckedInteger::ZERO, |it| it.old_count == CheckedInteger::ZERO),
];

pub(crate) fn escape_value(value: &[u8]) -> Vec<u8> {
    let is_special = |byte: &u8| matches!(byte, b',' | b'\\');
    let special_count = value.iter().filter(|byte| is_special(byte)).count();
    let mut escaped = Vec::with_capacity(value.len() + special_count);
    for byte in value {
        if is_special(byte) {
            escaped.push(b'\\');
        }
        escaped.push(*byte);
    }
    escaped
}

/// Applies the `changes` of one timestamp to `inputs`, and adds the join's updates to `output`.
pub(crate) fn apply_changes(
    inputs: &mut RowCounts,
    input_count: usize,
    changes: RowCounts,
    output: &mut Output<'_>,
    memory: &MemoryAccount,
) -> Result<()> {
    let mut remaining_bytes = MAX_JOIN_OUTPUT_BYTES;
    for key in changes.iter_keys() {
        let factors = list_factors(inputs, input_count, &changes, key, memory)?;
        for (is_member, is_changed) in CLASSES {
            // Each combination belongs to its first input with a changed factor.
            for first_changed in (0..factors.len()).filter(|it| factors[*it].iter().any(is_changed))
            {
                let lists = factors.iter().enumerate().map(|(index, factors)| {
                    let is_selected = |it: &&Factor<'_>| {
                        is_member(it)
                            && (index > first_changed || is_changed(it) == (index == first_changed))
                    };
                    factors.iter().filter(is_selected).collect()
                });
                push_product(key, &Vec::from_iter(lists), &mut remaining_bytes, output)?;
            }
        }
        memory.release_bytes(factors.iter().map(Vec::len).sum::<usize>() * FACTOR_BYTES);
    }
    changes
        .drain_rows(memory)
        .try_for_each(|(row, diff)| inputs.add_row(row, diff, memory).map(drop))
}

/// Lists each input's rows of `key` that may be in a changed combination. Returns no list if an
/// input lacks `key`.
fn list_factors<'a>(
    inputs: &'a RowCounts,
    input_count: usize,
    changes: &'a RowCounts,
    key: &'a [u8],
    memory: &MemoryAccount,
) -> Result<Vec<Vec<Factor<'a>>>> {
    let has_key = |rows: &RowCounts, index| rows.iter_rows(key, index).next().is_some();
    let changed_inputs = Vec::from_iter((0..input_count).filter(|it| has_key(changes, *it)));
    if (0..input_count).any(|it| !changed_inputs.contains(&it) && !has_key(inputs, it)) {
        return Ok(Vec::new());
    }
    let list_input = |index| {
        let changed = changes.iter_rows(key, index).map(|(row, diff)| {
            let old_count = inputs.get_count(row);
            Factor { value: &row.2, old_count, new_count: old_count + *diff }
        });
        let stored = (changed_inputs != [index]).then(|| inputs.iter_rows(key, index));
        let unchanged = stored
            .into_iter()
            .flatten()
            .filter(|(row, _)| changes.get_count(row) == CheckedInteger::ZERO)
            .map(|(row, count)| Factor { value: &row.2, old_count: *count, new_count: *count });
        changed.chain(unchanged).map(|it| memory.acquire_bytes(FACTOR_BYTES).map(|()| it)).collect()
    };
    (0..input_count).map(list_input).collect()
}

/// Adds to `output` the update of every combination of one factor from each of `lists`. Subtracts
/// their size from `remaining_bytes` before it enumerates them.
fn push_product(
    key: &[u8],
    lists: &[Vec<&Factor<'_>>],
    remaining_bytes: &mut usize,
    output: &mut Output<'_>,
) -> Result<()> {
    let row_count = lists.iter().map(Vec::len).fold(1, usize::saturating_mul);
    if row_count == 0 {
        return Ok(());
    }
    let mut max_row_bytes = key.len() + lists.len() - 1;
    let mut byte_count = row_count.saturating_mul(UPDATE_OVERHEAD_BYTES + key.len());
    for list in lists {
        let sizes = list.iter().map(|factor| factor.value.len());
        max_row_bytes += sizes.clone().max().unwrap_or(0);
        let value_bytes = sizes.sum::<usize>().saturating_mul(row_count / list.len());
        byte_count = byte_count.saturating_add(value_bytes);
    }
    if byte_count > *remaining_bytes || max_row_bytes > MAX_ROW_BYTES {
        return Err(Error::invalid(format!(
            "the output of the join is too large: timestamp={}, limit_bytes={MAX_JOIN_OUTPUT_BYTES}, \
             row_bytes={max_row_bytes}, row_limit_bytes={MAX_ROW_BYTES}",
            output.timestamp
        )));
    }
    *remaining_bytes -= byte_count;
    let mut value = Vec::new();
    for mut index in 0..row_count {
        let (mut retracted_count, mut count) = (CheckedInteger::new(-1), CheckedInteger::new(1));
        value.clear();
        for list in lists {
            let factor = list[index % list.len()];
            index /= list.len();
            (retracted_count, count) =
                (retracted_count * factor.old_count, count * factor.new_count);
            value.extend_from_slice(factor.value);
            value.push(b',');
        }
        value.pop();
        count.to_count().ok_or_else(|| output.describe_overflow())?;
        output.push_row(key, &value, count + retracted_count)?;
    }
    Ok(())
}
