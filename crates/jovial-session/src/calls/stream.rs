//! Response streams that cannot pin history for a caller who has stopped reading.

use std::pin::pin;

use futures::stream::BoxStream;
use futures::{Stream, StreamExt, TryStreamExt};
use jovial_client::{Error, ErrorKind, Result};
use tokio::sync::mpsc;
use tokio_util::task::AbortOnDropHandle;

use crate::access::Caller;
use crate::limits::CALLER_TIMEOUT;
use crate::session::{Session, translate_fenced};

/// Ends after its first error.
pub type ResponseStream<T> = BoxStream<'static, Result<T>>;

impl Session {
    /// Polls `source` from a task of its own. The task drops it, and with it its holds, if the
    /// caller takes no message for `CALLER_TIMEOUT` or the session stops.
    pub(super) fn spawn_stream<T: Send + 'static>(
        &self,
        caller: &Caller,
        source: impl Stream<Item = Result<T>> + Send + 'static,
    ) -> Result<ResponseStream<T>> {
        let permit = self.streams.take_units(caller, 1)?;
        let (sender, mut receiver) = mpsc::channel(1);
        let forward = async move {
            let mut source = pin!(source);
            while let Some(message) = source.try_next().await.map_err(translate_fenced)? {
                sender.send_timeout(message, CALLER_TIMEOUT).await.map_err(|_| {
                    describe_interruption(&format!("it was not read for {CALLER_TIMEOUT:?}"))
                })?;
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
        Ok(messages.boxed())
    }
}

fn describe_interruption(cause: &str) -> Error {
    Error::new(ErrorKind::Unavailable, format!("the stream was interrupted: {cause}"))
}
