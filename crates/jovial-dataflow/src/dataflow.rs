use std::cell::{Cell, RefCell};
use std::rc::Rc;

use differential_dataflow::consolidation::consolidate;
use differential_dataflow::input::{Input, InputSession};
use jovial_types::{Error, Result, Rows, Timestamp};
use timely::WorkerConfig;
use timely::communication::Allocator;
use timely::dataflow::ProbeHandle;
use timely::worker::Worker;

use crate::join::MAX_JOIN_OUTPUT_BYTES;
use crate::operator::{Diff, KeyValue, Operator};
use crate::output_counts::OutputCounts;

type OutputBuffer = Vec<((u64, KeyValue), Diff)>;

/// One running operator. It computes on the calling thread, and keeps its state in memory.
pub struct OperatorDataflow {
    inputs: Vec<InputSession<u64, KeyValue, Diff>>,
    output: Rc<RefCell<OutputBuffer>>,
    output_counts: OutputCounts,
    /// The size of the rows that joins have produced since the previous advance.
    joined_bytes: Rc<Cell<usize>>,
    probe: ProbeHandle<u64>,
    worker: Worker,
}

impl OperatorDataflow {
    /// Builds the dataflow of `operator`, with empty inputs.
    ///
    /// # Panics
    ///
    /// If `input_count` is 0.
    pub fn new(operator: Operator, input_count: usize) -> Self {
        let allocator = Allocator::Thread(Default::default());
        let mut worker = Worker::new(WorkerConfig::default(), allocator, None);
        let output = Rc::new(RefCell::new(OutputBuffer::new()));
        let sink = Rc::clone(&output);
        let joined_bytes = Rc::new(Cell::new(0));
        let sink_joined_bytes = Rc::clone(&joined_bytes);
        let (inputs, probe) = worker.dataflow::<u64, _, _>(|scope| {
            let (inputs, relations) = (0..input_count).map(|_| scope.new_collection()).unzip();
            let captured =
                operator.render(relations, &joined_bytes).inspect(move |(row, timestamp, diff)| {
                    if sink_joined_bytes.get() <= MAX_JOIN_OUTPUT_BYTES {
                        sink.borrow_mut().push(((*timestamp, row.clone()), *diff));
                    }
                });
            (inputs, captured.probe().0)
        });
        Self { inputs, output, output_counts: OutputCounts::default(), joined_bytes, probe, worker }
    }

    /// Adds updates to one input. `timestamp` must be at or above the last `upper` passed to
    /// [`Self::advance_to`].
    pub fn insert_rows(&mut self, input_index: usize, timestamp: Timestamp, rows: &Rows) {
        /// Larger batches are consolidated at once, so that a snapshot is not buffered whole.
        const MAX_BUFFERED_BYTES: usize = 64 << 10;
        let input = &mut self.inputs[input_index];
        for row in rows.iter() {
            input.update_at((row.key.into(), row.value.into()), timestamp.0, Diff::new(row.diff));
        }
        if rows.byte_count() > MAX_BUFFERED_BYTES {
            input.flush();
            self.worker.step();
        }
    }

    /// Declares the inputs complete below `upper`. Returns the new output updates below `upper`,
    /// consolidated and in timestamp order.
    ///
    /// Fails with `invalid` if a count or a sum overflows, or a join's output is too large. The
    /// dataflow must then be discarded.
    pub fn advance_to(&mut self, upper: Timestamp) -> Result<Vec<(Timestamp, Rows)>> {
        for input in &mut self.inputs {
            input.advance_to(upper.0);
            input.flush();
        }
        let is_too_large = || self.joined_bytes.get() > MAX_JOIN_OUTPUT_BYTES;
        self.worker.step_while(|| self.probe.less_than(&upper.0) && !is_too_large());
        if is_too_large() {
            return Err(Error::invalid(format!(
                "the output of the join is too large: upper={upper}, limit_bytes={MAX_JOIN_OUTPUT_BYTES}"
            )));
        }
        self.joined_bytes.set(0);
        let mut updates = self.output.take();
        consolidate(&mut updates);
        let complete_count = updates.partition_point(|((timestamp, _), _)| *timestamp < upper.0);
        self.output.replace(updates.split_off(complete_count));
        let batches = updates.chunk_by(|(left, _), (right, _)| left.0 == right.0).map(|batch| {
            let timestamp = Timestamp(batch[0].0.0);
            let updates = batch.iter().map(|((_, row), diff)| (row, *diff));
            Ok((timestamp, self.output_counts.convert_updates(timestamp, updates)?))
        });
        batches.collect()
    }
}
