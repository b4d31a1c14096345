//! A join whose output is bounded.

use std::cell::Cell;
use std::cmp::Ordering;
use std::rc::Rc;

use differential_dataflow::AsCollection;
use differential_dataflow::consolidation::ConsolidatingContainerBuilder;
use differential_dataflow::operators::cursor::join::CursorTactic;
use differential_dataflow::operators::join::{Fresh, JoinTactic, join_with_tactic};
use differential_dataflow::trace::cursor::cursor_list;
use differential_dataflow::trace::implementations::ValSpine;
use differential_dataflow::trace::{Cursor, TraceReader};
use timely::container::PushInto;

use crate::operator::{Diff, KeyValue, Relation};

/// The memory that the joins of one dataflow may fill with rows between two advances of its upper.
pub(crate) const MAX_JOIN_OUTPUT_BYTES: usize = 1 << 30;
/// The memory of a buffered update, apart from the bytes of its key and value.
const UPDATE_OVERHEAD_BYTES: usize = 128;

type Batch = <ValSpine<Vec<u8>, Vec<u8>, u64, Diff> as TraceReader>::Batch;
type Updates = Vec<(KeyValue, u64, Diff)>;

/// Adds the size of the joined rows to `joined_bytes`, and omits them once that is above
/// `MAX_JOIN_OUTPUT_BYTES`.
pub(crate) fn join_by_key<'scope>(
    left: Relation<'scope>,
    right: Relation<'scope>,
    joined_bytes: Rc<Cell<usize>>,
) -> Relation<'scope> {
    let counter = Rc::clone(&joined_bytes);
    let join_rows = move |key: &Vec<u8>,
                          left: &Vec<u8>,
                          right: &Vec<u8>,
                          timestamp: u64,
                          left_diff: &Diff,
                          right_diff: &Diff,
                          output: &mut ConsolidatingContainerBuilder<Updates>| {
        let row_bytes = UPDATE_OVERHEAD_BYTES + key.len() + left.len() + right.len();
        counter.set(counter.get().saturating_add(row_bytes));
        if counter.get() <= MAX_JOIN_OUTPUT_BYTES {
            let row = (key.clone(), [left, &b","[..], right].concat());
            output.push_into((row, timestamp, *left_diff * *right_diff));
        }
    };
    let inner =
        CursorTactic::<Batch, Batch, _, ConsolidatingContainerBuilder<Updates>>::new(join_rows);
    let tactic = BoundedTactic { inner, joined_bytes };
    join_with_tactic(left.arrange_by_key(), right.arrange_by_key(), "Join", tactic).as_collection()
}

/// Counts the pairs before `inner` enumerates them, which cannot be interrupted within a key.
struct BoundedTactic<T> {
    inner: T,
    joined_bytes: Rc<Cell<usize>>,
}

impl<T: JoinTactic<u64, Batch, Batch, Updates>> JoinTactic<u64, Batch, Batch, Updates>
    for BoundedTactic<T>
{
    fn prep(
        &mut self,
        left: Vec<Batch>,
        right: Vec<Batch>,
        fresh: Fresh,
        meet: u64,
    ) -> Box<dyn Iterator<Item = Updates>> {
        let pair_count = count_pairs(left.clone(), right.clone());
        if pair_count > MAX_JOIN_OUTPUT_BYTES / UPDATE_OVERHEAD_BYTES {
            self.joined_bytes.set(usize::MAX);
            return Box::new(std::iter::empty());
        }
        self.inner.prep(left, right, fresh, meet)
    }
}

/// Returns a lower bound on the number of updates in the join of `left` and `right`.
fn count_pairs(left: Vec<Batch>, right: Vec<Batch>) -> usize {
    let ((mut left, left_storage), (mut right, right_storage)) =
        (cursor_list(left), cursor_list(right));
    let mut pair_count = 0usize;
    while let (Some(left_key), Some(right_key)) =
        (left.get_key(&left_storage), right.get_key(&right_storage))
    {
        match left_key.cmp(right_key) {
            Ordering::Less => left.seek_key(&left_storage, right_key),
            Ordering::Greater => right.seek_key(&right_storage, left_key),
            Ordering::Equal => {
                let left_count = consume_key(&mut left, &left_storage);
                let right_count = consume_key(&mut right, &right_storage);
                pair_count = pair_count.saturating_add(left_count.saturating_mul(right_count));
            }
        }
    }
    pair_count
}

/// Steps `cursor` past its key, and returns the number of the key's rows whose count is not zero.
fn consume_key<C: Cursor<Diff = Diff>>(cursor: &mut C, storage: &C::Storage) -> usize {
    let mut row_count = 0;
    while cursor.val_valid(storage) {
        let mut count = Diff::default();
        cursor.map_times(storage, |_, diff| count = count + C::owned_diff(diff));
        row_count += usize::from(count != Diff::default());
        cursor.step_val(storage);
    }
    cursor.step_key(storage);
    row_count
}
