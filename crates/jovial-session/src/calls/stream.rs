//! Response streams that cannot pin history for a caller who has stopped reading.

use std::pin::pin;
use std::sync::Arc;
use std::sync::atomic::{AtomicUsize, Ordering};
use std::time::Duration;

use futures::stream::BoxStream;
use futures::{Stream, StreamExt, TryStreamExt};
use jovial_client::{Error, ErrorKind, Result};
use tokio::sync::mpsc;
use tokio_util::sync::CancellationToken;
use tokio_util::task::AbortOnDropHandle;

use crate::access::Caller;
use crate::backlog::Backlog;
use crate::budget::Permit;
use crate::limits::{CALLER_TIMEOUT, MAX_UNSENT_RESPONSE_BYTES};
use crate::session::{Session, translate_fenced};

/// A stream that waits for its caller for less than this is not part of the backlog.
const BACKLOG_DELAY: Duration = Duration::from_millis(100);

/// Ends after its first error.
pub type ResponseStream<T> = BoxStream<'static, Result<T>>;

impl Session {
    /// Polls `source` from a task of its own. The task drops it, and with it its holds, if the
    /// caller takes no message for `CALLER_TIMEOUT`, the backlog evicts it, or the session stops.
    /// `prefetch_bytes` is the memory of a listen while it is not polled. A read cannot be resumed,
    /// so it takes its memory in advance and is never evicted.
    pub(super) fn spawn_stream<T: Send + 'static>(
        &self,
        caller: &Caller,
        permit: Permit,
        prefetch_bytes: Option<Arc<AtomicUsize>>,
        source: impl Stream<Item = Result<T>> + Send + 'static,
    ) -> ResponseStream<T> {
        let (sender, mut receiver) = mpsc::channel(1);
        let (backlog, caller) = (self.listen_backlog.clone(), caller.clone());
        let forward = async move {
            let mut source = pin!(source);
            while let Some(message) = source.try_next().await.map_err(translate_fenced)? {
                let byte_count = prefetch_bytes.as_ref().map(|bytes| bytes.load(Ordering::Relaxed));
                tokio::select! {
                    biased;
                    _ = sender.send(message) => {}
                    error = wait_for_interruption(&backlog, &caller, byte_count) => return Err(error),
                }
            }
            Ok(())
        };
        let task = tokio::spawn(self.shutdown.clone().run_until_cancelled_owned(forward));
        let task = AbortOnDropHandle::new(task);
        let messages = async_stream::try_stream! {
            let _permit = permit;
            while let Some(message) = receiver.recv().await {
                yield message;
            }
            let result = task.await.ok().flatten();
            result.unwrap_or_else(|| Err(describe_interruption("the session is stopping")))?;
        };
        messages.boxed()
    }
}

/// Returns the error for a stream whose caller has taken no message since this call.
async fn wait_for_interruption(
    backlog: &Backlog,
    caller: &Caller,
    byte_count: Option<usize>,
) -> Error {
    tokio::time::sleep(BACKLOG_DELAY).await;
    let eviction = CancellationToken::new();
    let _guard = byte_count.map(|byte_count| backlog.add_entry(caller, byte_count, &eviction));
    describe_interruption(&match tokio::time::timeout(CALLER_TIMEOUT, eviction.cancelled()).await {
        Ok(()) => format!(
            "it was not read while the session was at capacity: \
             max_unsent_response_bytes={MAX_UNSENT_RESPONSE_BYTES}"
        ),
        Err(_) => format!("it was not read for {CALLER_TIMEOUT:?}"),
    })
}

fn describe_interruption(cause: &str) -> Error {
    Error::new(ErrorKind::Unavailable, format!("the stream was interrupted: {cause}"))
}
