//! Runs a [`Dataflow`](crate::Dataflow) on its own thread, so that a large view does not delay the
//! other views of the worker.

use std::sync::Arc;

use jovial_client::{Error, ErrorKind, ListenBatch, Result, Rows, Timestamp};
use tokio::sync::{mpsc, oneshot};

use crate::metrics::METRICS;
use crate::{ViewDefinition, Workload};

pub(super) type Updates = Vec<(Timestamp, Rows)>;

/// Dropping it ends the thread after the current batch.
pub(super) struct DataflowThread {
    batches: mpsc::Sender<(ListenBatch, oneshot::Sender<Result<Updates>>)>,
    /// The highest timestamp of an input update whose output has not been returned.
    pending_timestamp: Option<Timestamp>,
}

impl DataflowThread {
    pub async fn start(workload: Arc<dyn Workload>, view: ViewDefinition) -> Result<Self> {
        let (batches, mut receiver) = mpsc::channel::<(ListenBatch, oneshot::Sender<_>)>(1);
        let (build_sender, build_result) = oneshot::channel();
        let builder = Arc::clone(&workload);
        let run = move || async move {
            let mut dataflow = match builder.build_dataflow(&view) {
                Ok(dataflow) => dataflow,
                Err(error) => return drop(build_sender.send(Err(error))),
            };
            let _ = build_sender.send(Ok(()));
            let mut upper = Timestamp::MIN;
            while let Some((batch, reply)) = receiver.recv().await {
                for chunk in &batch.updates {
                    dataflow.insert_rows(chunk.target_index as usize, chunk.timestamp, &chunk.rows);
                    METRICS.input_bytes.inc_by(chunk.rows.byte_count() as u64);
                }
                let has_advanced = batch.upper > upper;
                upper = batch.upper;
                let updates = if has_advanced { dataflow.advance_to(upper) } else { vec![] };
                let result = dataflow.check_output().map_err(|error| match error.kind {
                    ErrorKind::Overloaded => error,
                    _ => Error::invalid(error.message),
                });
                let _ = reply.send(result.map(|()| updates));
            }
        };
        workload.spawn_dataflow(Box::new(move || Box::pin(run()))).map_err(describe_failure)?;
        build_result.await.map_err(describe_failure)??;
        Ok(Self { batches, pending_timestamp: None })
    }

    /// Returns `batch.upper` and the new output updates below it. Progress alone does not wake the
    /// thread. Fails with `invalid` if the output cannot be computed.
    pub async fn process_batch(&mut self, batch: ListenBatch) -> Result<(Updates, Timestamp)> {
        let upper = batch.upper;
        let last_timestamp = batch.updates.iter().map(|chunk| chunk.timestamp).max();
        let Some(timestamp) = last_timestamp.max(self.pending_timestamp) else {
            return Ok((Updates::new(), upper));
        };
        self.pending_timestamp = (timestamp >= upper).then_some(timestamp);
        let (reply, updates) = oneshot::channel();
        self.batches.send((batch, reply)).await.map_err(describe_failure)?;
        Ok((updates.await.map_err(describe_failure)??, upper))
    }
}

fn describe_failure(cause: impl std::fmt::Display) -> Error {
    Error::new(ErrorKind::Unavailable, format!("the dataflow thread is not running: {cause}"))
}
