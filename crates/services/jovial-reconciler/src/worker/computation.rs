//! A dataflow with its inputs, and its output that is not yet appended.

use std::collections::VecDeque;

use jovial_client::{Result, Rows, Timestamp};

use super::dataflow_thread::DataflowThread;
use super::inputs::ViewInputs;

pub(super) struct Computation {
    pub dataflow: DataflowThread,
    pub inputs: ViewInputs,
    /// In order of timestamp. At first they start with the contents at the snapshot's timestamp.
    pub updates: VecDeque<(Timestamp, Rows)>,
    /// The view's updates are known below this.
    pub upper: Timestamp,
}

impl Computation {
    /// Returns once the dataflow has computed the snapshot of `inputs`.
    pub async fn hydrate(dataflow: DataflowThread, inputs: ViewInputs) -> Result<Self> {
        let (updates, upper) = (VecDeque::new(), Timestamp::MIN);
        let mut computation = Self { dataflow, inputs, updates, upper };
        while computation.upper <= computation.inputs.snapshot_timestamp() {
            computation.process_batch().await?;
        }
        Ok(computation)
    }

    /// `updates` must be empty, since the dataflow may wait for their memory.
    async fn process_batch(&mut self) -> Result<()> {
        let (updates, upper) = self.dataflow.process_batch(self.inputs.next_batch().await?).await?;
        (self.updates, self.upper) = (updates.into(), upper);
        Ok(())
    }

    /// Removes and returns the contents at the snapshot's timestamp.
    pub fn take_contents(&mut self) -> Vec<Rows> {
        let count = self.iter_contents().count();
        self.updates.drain(..count).map(|(_, rows)| rows).collect()
    }

    pub fn iter_contents(&self) -> impl Iterator<Item = &Rows> {
        let timestamp = self.inputs.snapshot_timestamp();
        self.updates.iter().take_while(move |update| update.0 == timestamp).map(|update| &update.1)
    }

    /// Removes the next updates below `end`, which it computes if necessary. Returns `None` after the last.
    pub async fn take_rows_below(&mut self, end: Timestamp) -> Result<Option<Rows>> {
        while self.updates.is_empty() && self.upper < end {
            self.inputs.request_progress(end.previous());
            self.process_batch().await?;
        }
        Ok(self.updates.pop_front_if(|update| update.0 < end).map(|(_, rows)| rows))
    }
}
