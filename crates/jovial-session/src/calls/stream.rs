//! Response streams that cannot pin history for a caller who has stopped reading.

use std::sync::Arc;
use std::sync::atomic::{AtomicUsize, Ordering};
use std::time::Duration;

use futures::stream::BoxStream;
use futures::{Stream, StreamExt, TryStreamExt};
use jovial_client::{Error, ErrorKind, Result, Timestamp};
use tokio::sync::mpsc;
use tokio_util::sync::CancellationToken;
use tokio_util::task::AbortOnDropHandle;

use crate::access::Caller;
use crate::backlog::Backlog;
use crate::budget::Permit;
use crate::limits::{CALLER_TIMEOUT, MAX_UNSENT_RESPONSE_BYTES};
use crate::registry::Registry;
use crate::session::{CallerHold, Session, translate_fenced};

/// A stream that waits for its caller for less than this is not part of the backlog.
const BACKLOG_DELAY: Duration = Duration::from_millis(100);

const HOLD_CHECK_INTERVAL: Duration = Duration::from_secs(1);

pub(super) enum StreamKind {
    /// It cannot be resumed, so it takes its memory in advance and is never evicted. The buffers of
    /// a slow caller hide its progress, so it also lasts while that caller has a hold at `timestamp`.
    Read { timestamp: Timestamp },
    /// `prefetch_bytes` is its memory while it is not polled.
    Listen { prefetch_bytes: Arc<AtomicUsize> },
}

/// Ends after its first error.
pub type ResponseStream<T> = BoxStream<'static, Result<T>>;

impl Session {
    /// Polls `source` from a task of its own. The task drops it, and with it its holds, if the
    /// caller takes no message for `CALLER_TIMEOUT` or the backlog evicts it.
    pub(super) fn spawn_stream<T: Send + 'static>(
        &self,
        caller: &Caller,
        permit: Permit,
        kind: StreamKind,
        source: impl Stream<Item = Result<T>> + Send + 'static,
    ) -> ResponseStream<T> {
        let (sender, mut receiver) = mpsc::channel(1);
        let (backlog, holds, caller) =
            (self.listen_backlog.clone(), self.holds.clone(), caller.clone());
        let (shutdown, interrupted_sources) =
            (self.shutdown.clone(), self.interrupted_sources.clone());
        let mut source = source.boxed();
        let task = tokio::spawn(async move {
            let forward = async {
                while let Some(message) = source.try_next().await.map_err(translate_fenced)? {
                    tokio::select! {
                        biased;
                        _ = sender.send(message) => {}
                        error = wait_for_interruption(&backlog, &holds, &caller, &kind) => return Err(error),
                    }
                }
                Ok(())
            };
            let result = shutdown.run_until_cancelled(forward).await;
            if result.is_none() {
                interrupted_sources.lock().push(Box::new(source));
            }
            result
        });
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
    holds: &Registry<Arc<CallerHold>>,
    caller: &Caller,
    kind: &StreamKind,
) -> Error {
    tokio::time::sleep(BACKLOG_DELAY).await;
    match kind {
        StreamKind::Read { timestamp } => {
            tokio::time::sleep(CALLER_TIMEOUT).await;
            while holds.has_handle(caller, |hold| hold.timestamp == *timestamp) {
                tokio::time::sleep(HOLD_CHECK_INTERVAL).await;
            }
        }
        StreamKind::Listen { prefetch_bytes } => {
            let eviction = CancellationToken::new();
            let _guard =
                backlog.add_entry(caller, prefetch_bytes.load(Ordering::Relaxed), &eviction);
            if tokio::time::timeout(CALLER_TIMEOUT, eviction.cancelled()).await.is_ok() {
                return describe_interruption(&format!(
                    "it was not read while the session was at capacity: \
                     max_unsent_response_bytes={MAX_UNSENT_RESPONSE_BYTES}"
                ));
            }
        }
    }
    describe_interruption(&format!("it was not read for {CALLER_TIMEOUT:?}"))
}

fn describe_interruption(cause: &str) -> Error {
    Error::new(ErrorKind::Unavailable, format!("the stream was interrupted: {cause}"))
}
