use std::collections::BTreeMap;
use std::sync::Arc;

use jovial_types::{Result, Row, Rows, Timestamp};

use crate::aggregate::{Total, Totals};
use crate::decimal::{Decimal, parse_decimal};
use crate::integer::CheckedInteger;
use crate::join;
use crate::memory::{MemoryAccount, MemoryBudget};
use crate::operator::Operator;
use crate::output::Output;
use crate::output_counts::OutputCounts;
use crate::row_counts::RowCounts;

/// The memory of the root nodes of a pending timestamp's maps.
const TIMESTAMP_OVERHEAD_BYTES: usize = 2 << 10;

/// What an operator keeps of its inputs, or of their changes at one timestamp.
#[derive(Default)]
struct InputState {
    rows: RowCounts,
    totals: Totals,
}

/// One running operator. It computes on the calling thread, and keeps its state in memory.
pub struct OperatorDataflow {
    operator: Operator,
    input_count: usize,
    state: InputState,
    pending: BTreeMap<Timestamp, InputState>,
    union_counts: OutputCounts,
    /// The first error of an insertion.
    insertion_result: Result<()>,
    /// Declared last, so that the budget is returned after the state is freed.
    memory: MemoryAccount,
}

impl OperatorDataflow {
    /// Builds the dataflow of `operator`, with empty inputs and no limit on its memory.
    pub fn new(operator: Operator, input_count: usize) -> Self {
        Self::with_budget(operator, input_count, Arc::new(MemoryBudget::new(usize::MAX)))
    }

    /// Like [`Self::new`], but takes its memory from `budget`. Its methods then block while they need
    /// memory that the pending input or the undropped output of another dataflow occupies.
    pub fn with_budget(operator: Operator, input_count: usize, budget: Arc<MemoryBudget>) -> Self {
        Self::with_tenant(operator, input_count, budget, "")
    }

    /// Like [`Self::with_budget`], but the undropped outputs of `tenant` delay its own dataflows
    /// before those of other tenants.
    pub fn with_tenant(
        operator: Operator,
        input_count: usize,
        budget: Arc<MemoryBudget>,
        tenant: &str,
    ) -> Self {
        Self {
            operator,
            input_count,
            state: InputState::default(),
            pending: BTreeMap::new(),
            union_counts: OutputCounts::default(),
            insertion_result: Ok(()),
            memory: MemoryAccount::new(budget, tenant.into()),
        }
    }

    /// Distinguishes this dataflow and its restarts from its tenant's other definitions, which then do not
    /// wait with it after it has restarted for other tenants.
    pub fn with_view_id(mut self, view_id: u128) -> Self {
        self.memory.owner.view_id = view_id;
        self
    }

    /// Returns a function with which another thread ends this dataflow's waits for memory. The call
    /// that waits then fails with `overloaded`, and the dataflow must be dropped.
    pub fn create_canceller(&self) -> impl FnOnce() + Send + Sync + use<> {
        self.memory.create_canceller()
    }

    /// Counts `byte_count` as state, for memory that the caller keeps as long as the dataflow. Call
    /// it before the first insertion. Fails like [`Self::check_insertions`].
    pub fn reserve_overhead(&mut self, byte_count: usize) -> Result<()> {
        self.memory.acquire_bytes(byte_count)?;
        self.memory.complete_batch();
        Ok(())
    }

    /// Adds updates to one input. `timestamp` must be at or above the last `upper` passed to
    /// [`Self::advance_to`]. If they exceed the budget, [`Self::check_insertions`] fails from then on.
    pub fn insert_rows(&mut self, input_index: usize, timestamp: Timestamp, rows: &Rows) {
        if self.insertion_result.is_ok() {
            self.insertion_result = self.add_pending_rows(input_index, timestamp, rows);
        }
    }

    /// Fails with `invalid` if inserted rows have exceeded the budget, and with `overloaded` if the
    /// dataflow must be discarded so that others can continue.
    pub fn check_insertions(&self) -> Result<()> {
        self.insertion_result.clone()
    }

    fn add_pending_rows(
        &mut self,
        input_index: usize,
        timestamp: Timestamp,
        rows: &Rows,
    ) -> Result<()> {
        if !self.pending.contains_key(&timestamp) {
            self.memory.acquire_bytes(TIMESTAMP_OVERHEAD_BYTES)?;
        }
        let changes = self.pending.entry(timestamp).or_default();
        for Row { key, value, diff } in rows.iter() {
            let diff = CheckedInteger::new(diff);
            let number = match self.operator {
                Operator::Count => Some(Decimal::default()),
                Operator::Sum => parse_decimal(value),
                Operator::Union | Operator::Join => None,
            };
            if let Some((integer, fraction)) = number {
                let sum = (integer * diff, fraction * diff);
                let change = Total { row_count: diff, sum, ..Total::default() };
                changes.totals.add_change(key, change, &self.memory)?;
            } else {
                let row = match self.operator {
                    Operator::Join => (key.to_vec(), input_index, join::escape_value(value)),
                    _ => (key.to_vec(), 0, value.to_vec()),
                };
                changes.rows.add_row(row, diff, &self.memory)?;
            }
        }
        Ok(())
    }

    /// Declares the inputs complete below `upper`. Returns the new output updates below `upper`,
    /// consolidated and in timestamp order. A timestamp with many updates has several batches.
    ///
    /// Fails with `invalid` if a count or a sum overflows or a join's output is too large, and like
    /// [`Self::check_insertions`]. The dataflow must then be discarded.
    pub fn advance_to(&mut self, upper: Timestamp) -> Result<Vec<(Timestamp, Rows)>> {
        self.check_insertions()?;
        let (InputState { rows, totals }, memory) = (&mut self.state, &self.memory);
        let mut output = Output::new(memory);
        for (timestamp, mut changes) in self.pending.extract_if(..upper, |_, _| true) {
            output.timestamp = timestamp;
            match self.operator {
                Operator::Count | Operator::Sum => {
                    for (row, diff) in changes.rows.drain_rows(memory) {
                        let key = row.0.clone();
                        let malformed_count = CheckedInteger::new(rows.add_row(row, diff, memory)?);
                        let change = Total { malformed_count, ..Total::default() };
                        changes.totals.add_change(&key, change, memory)?;
                    }
                    totals.apply_changes(self.operator, changes.totals, &mut output, memory)
                }
                Operator::Union => {
                    self.union_counts.apply_changes(changes.rows, &mut output, memory)
                }
                Operator::Join => {
                    join::apply_changes(rows, self.input_count, changes.rows, &mut output, memory)
                }
            }?;
            output.finish_batch()?;
            memory.release_bytes(TIMESTAMP_OVERHEAD_BYTES);
        }
        let batches = output.into_batches();
        if self.pending.is_empty() {
            self.memory.complete_batch();
            self.memory.is_running = true;
        }
        Ok(batches)
    }
}

impl Drop for OperatorDataflow {
    fn drop(&mut self) {
        self.memory.mark_discarded();
    }
}
