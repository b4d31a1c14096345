//! Response streams that cannot pin history for a caller who has stopped reading.

use std::sync::Arc;
use std::time::Duration;

use futures::StreamExt;
use futures::stream::BoxStream;
use jovial_client::{Error, ErrorKind, Result, Timestamp};
use tokio::sync::mpsc;
use tokio_util::task::AbortOnDropHandle;

use crate::access::Caller;
use crate::budget::Permit;
use crate::deadline::limit_to_deadline;
use crate::limits::CALLER_TIMEOUT;
use crate::registry::Registry;
use crate::session::{CallerHold, Session, translate_query_error};

pub(super) const STOP_CAUSE: &str = "the session is stopping";
const HOLD_CHECK_INTERVAL: Duration = Duration::from_secs(1);

/// Ends after its first error.
pub type ResponseStream<T> = BoxStream<'static, Result<T>>;

/// The producer's end of a [`ResponseStream`].
pub(super) struct ResponseSender<T> {
    pub caller: Caller,
    messages: mpsc::Sender<T>,
    holds: Arc<Registry<Arc<CallerHold>>>,
    interruption_kind: ErrorKind,
}

impl<T> ResponseSender<T> {
    /// Fails if the caller takes no message for `CALLER_TIMEOUT`.
    pub async fn send_message(&self, message: T) -> Result<()> {
        self.send_held_message(message, None).await
    }

    /// The buffers of a slow caller hide its progress, so this also waits while that caller has a
    /// hold at `timestamp`.
    pub async fn send_held_message(&self, message: T, timestamp: Option<Timestamp>) -> Result<()> {
        let wait_for_timeout = async {
            tokio::time::sleep(CALLER_TIMEOUT).await;
            while self.holds.has_handle(&self.caller, |hold| Some(hold.timestamp) == timestamp) {
                tokio::time::sleep(HOLD_CHECK_INTERVAL).await;
            }
        };
        tokio::select! {
            biased;
            _ = self.messages.send(message) => Ok(()),
            () = wait_for_timeout => {
                Err(describe_interruption(self.interruption_kind, &format!("it was not read for {CALLER_TIMEOUT:?}")))
            }
        }
    }
}

impl Session {
    /// Runs the future of `produce` in a task of its own, so that it can end, and release its holds,
    /// while the caller does not read.
    pub(super) fn spawn_stream<T: Send + 'static, F>(
        &self,
        caller: &Caller,
        permit: Permit,
        produce: impl FnOnce(ResponseSender<T>) -> F,
    ) -> ResponseStream<T>
    where
        F: Future<Output = Result<()>> + Send + 'static,
    {
        let (shutdown, interrupted_sources) =
            (self.shutdown.clone(), self.interrupted_sources.clone());
        self.spawn_producer(caller, permit, ErrorKind::Unavailable, |sender| {
            let mut producer = Box::pin(produce(sender));
            async move {
                shutdown.run_until_cancelled(&mut producer).await.map_or_else(
                    || {
                        interrupted_sources.lock().push(Box::new(producer));
                        Err(describe_interruption(ErrorKind::Unavailable, STOP_CAUSE))
                    },
                    |result| result.map_err(translate_query_error),
                )
            }
        })
    }

    /// Like [`Self::spawn_stream`], for a producer that handles the session's shutdown itself. A
    /// deadline, or a caller who does not read, ends the stream with `interruption_kind`.
    pub(super) fn spawn_producer<T: Send + 'static, F>(
        &self,
        caller: &Caller,
        permit: Permit,
        interruption_kind: ErrorKind,
        produce: impl FnOnce(ResponseSender<T>) -> F,
    ) -> ResponseStream<T>
    where
        F: Future<Output = Result<()>> + Send + 'static,
    {
        let (messages, mut receiver) = mpsc::channel(1);
        let (caller, holds) = (caller.clone(), self.holds.clone());
        let producer = produce(ResponseSender { caller, messages, holds, interruption_kind });
        let mut task =
            AbortOnDropHandle::new(tokio::spawn(limit_to_deadline(producer, interruption_kind)));
        let messages = async_stream::try_stream! {
            let _permit = permit;
            let result = loop {
                let message = tokio::select! {
                    biased;
                    Some(message) = receiver.recv() => message,
                    result = &mut task => break result,
                };
                yield message;
            };
            while let Ok(message) = receiver.try_recv() {
                yield message;
            }
            result.unwrap_or_else(|_| Err(describe_interruption(interruption_kind, STOP_CAUSE)))?;
        };
        messages.boxed()
    }
}

pub(super) fn describe_interruption(kind: ErrorKind, cause: &str) -> Error {
    Error::new(kind, format!("the stream was interrupted: {cause}"))
}
