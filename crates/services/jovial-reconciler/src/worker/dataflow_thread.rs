//! Runs a [`Dataflow`] on its own thread, so that a large view does not delay the
//! other views of the worker.

use std::panic::{AssertUnwindSafe, catch_unwind};
use std::sync::Arc;

use jovial_client::{Error, ErrorKind, ListenBatch, Result, Rows, Timestamp};
use tokio::sync::{mpsc, oneshot};

use crate::metrics::METRICS;
use crate::{Dataflow, ViewDefinition, Workload};

pub(super) type Updates = Vec<(Timestamp, Rows)>;

const PANIC_PREFIX: &str = "the dataflow panicked: ";
const OMITTED_MESSAGE: &str =
    "its message may quote a row, so it is omitted unless `Workload::has_row_free_messages`";

/// Dropping it cancels the dataflow, and ends the thread after the current batch.
pub(super) struct DataflowThread {
    batches: mpsc::Sender<(ListenBatch, oneshot::Sender<Result<Updates>>)>,
    /// The highest timestamp of an input update whose output has not been returned.
    pending_timestamp: Option<Timestamp>,
    canceller: Option<Box<dyn FnOnce() + Send + Sync>>,
}

impl Drop for DataflowThread {
    fn drop(&mut self) {
        if let Some(cancel) = self.canceller.take() {
            cancel();
        }
    }
}

impl DataflowThread {
    pub async fn start(workload: Arc<dyn Workload>, view: ViewDefinition) -> Result<Self> {
        let (batches, mut receiver) = mpsc::channel::<(ListenBatch, oneshot::Sender<_>)>(1);
        let (build_sender, build_result) = oneshot::channel();
        let builder = Arc::clone(&workload);
        let run = move || async move {
            let build_dataflow = || {
                builder.validate_plan(&view.plan, view.inputs.len())?;
                builder.build_dataflow(&view)
            };
            let mut dataflow = match catch_panic(true, build_dataflow) {
                Ok(dataflow) => dataflow,
                Err(error) => return drop(build_sender.send(Err(error))),
            };
            let _ = build_sender.send(Ok(dataflow.create_canceller()));
            let (mut upper, is_row_free) = (Timestamp::MIN, builder.has_row_free_messages());
            while let Some((batch, reply)) = receiver.recv().await {
                let has_advanced = batch.upper > std::mem::replace(&mut upper, batch.upper);
                let run = || run_batch(&mut *dataflow, &batch, has_advanced);
                let _ = reply.send(catch_panic(is_row_free, run));
            }
        };
        workload.spawn_dataflow(Box::new(move || Box::pin(run()))).map_err(describe_failure)?;
        let canceller = build_result.await.map_err(describe_failure)??;
        Ok(Self { batches, pending_timestamp: None, canceller })
    }

    /// Returns `batch.upper` and the new output updates below it. Progress alone does not wake the
    /// thread. Fails with `invalid` if the output cannot be computed or the dataflow panics, and
    /// must not be called after an error.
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

fn run_batch(
    dataflow: &mut dyn Dataflow,
    batch: &ListenBatch,
    has_advanced: bool,
) -> Result<Updates> {
    for chunk in &batch.updates {
        dataflow.insert_rows(chunk.target_index as usize, chunk.timestamp, &chunk.rows);
        METRICS.input_bytes.inc_by(chunk.rows.byte_count() as u64);
    }
    let updates = if has_advanced { dataflow.advance_to(batch.upper) } else { vec![] };
    dataflow.check_output().map(|()| updates).map_err(|error| match error.kind {
        ErrorKind::Overloaded => error,
        _ => Error::invalid(error.message),
    })
}

/// Converts a panic in `call` to `invalid`. Omits any message but a literal, unless `is_row_free`.
fn catch_panic<T>(is_row_free: bool, call: impl FnOnce() -> Result<T>) -> Result<T> {
    match catch_unwind(AssertUnwindSafe(call)) {
        Ok(Err(error)) if !is_row_free => {
            Err(Error { message: format!("the dataflow failed: {OMITTED_MESSAGE}"), ..error })
        }
        Ok(result) => result,
        Err(payload) => {
            let formatted = payload.downcast_ref::<String>();
            let formatted = formatted.map(|it| if is_row_free { it } else { OMITTED_MESSAGE });
            let message = formatted.or(payload.downcast_ref().copied()).unwrap_or("no message");
            Err(Error::invalid(format!("{PANIC_PREFIX}{message}")))
        }
    }
}

pub(super) fn is_panic(error: &Error) -> bool {
    error.message.starts_with(PANIC_PREFIX)
}

fn describe_failure(cause: impl std::fmt::Display) -> Error {
    Error::new(ErrorKind::Unavailable, format!("the dataflow thread is not running: {cause}"))
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn omit_messages_that_may_quote_a_row() {
        let key = String::from("secret");
        for is_row_free in [false, true] {
            let calls: [&dyn Fn() -> Result<()>; 2] =
                [&|| Err(Error::invalid(format!("bad row {key}"))), &|| panic!("bad row {key}")];
            for (call, expects_panic) in calls.into_iter().zip([false, true]) {
                let error = catch_panic(is_row_free, call).unwrap_err();
                assert_eq!(error.message.contains(&key), is_row_free, "error={error}");
                assert_eq!(is_panic(&error), expects_panic, "error={error}");
            }
        }
        let error = catch_panic::<()>(false, || panic!("a literal")).unwrap_err();
        assert_eq!(error.message, "the dataflow panicked: a literal");
    }
}
