//! `CommitOrdered`.

use std::pin::pin;
use std::sync::Arc;

use futures::{Stream, StreamExt, TryStreamExt};
use jovial_api as api;
use jovial_client::{Error, ErrorKind, Lease, OrderedStream, PendingCommit, Result, StreamOptions};
use tokio::sync::mpsc;
use tokio_stream::wrappers::UnboundedReceiverStream;

use super::ResponseStream;
use super::control::WriteLease;
use super::stream::{ResponseSender, STOP_CAUSE, describe_interruption};
use super::transaction::{TransactionBuilder, count_decoded_bytes, iter_changes};
use crate::access::Caller;
use crate::budget::Permit;
use crate::session::{Session, has_ended};

const MAX_TIMESTAMPS_PER_RESPONSE: usize = 4096;
/// The memory of a transaction that has no outcome, beside its rows.
const TRANSACTION_OVERHEAD_BYTES: usize = 512;

/// A transaction with the memory of its message, or the reason why no further one is submitted.
type Submission = Result<(PendingCommit, Arc<Permit>)>;

impl Session {
    pub async fn commit_ordered(
        self: &Arc<Self>,
        caller: &Caller,
        requests: impl Stream<Item = Result<api::CommitOrderedRequest>> + Send + 'static,
    ) -> Result<ResponseStream<api::CommitOrderedResponse>> {
        let permit = self.ordered_streams.take_units(caller, 1)?;
        let mut requests = requests.boxed();
        let first = requests.try_next().await?;
        let mut first = first.ok_or_else(|| Error::invalid("the stream has no message"))?;
        let api::StreamOptions {
            name,
            allows_merging,
            accepts_loss,
            lease: handle,
            expected_epoch,
        } = first.options.take().unwrap_or_default();
        caller.authorize_collections(name.as_slice())?;
        let lease = self.choose_lease(caller, handle).await?;
        let options = StreamOptions { name, allows_merging, accepts_loss };
        let stream = match expected_epoch {
            Some(epoch) => lease.lease.open_stream_if(options, epoch).await,
            None => lease.lease.open_stream(options).await,
        };
        let stream = stream.map_err(|error| lease.translate_error(error))?;
        let position = Some(api::StreamPosition {
            transaction_count: stream.position().transaction_count,
            token: stream.position().token.clone(),
        });
        let session = Arc::clone(self);
        Ok(self.spawn_producer(caller, permit, ErrorKind::Indeterminate, async move |sender| {
            sender
                .send_message(api::CommitOrderedResponse { position, timestamps: Vec::new() })
                .await?;
            let (submissions, receiver) = mpsc::unbounded_channel();
            let submit = async {
                let (submissions, caller) = (submissions, &sender.caller);
                let requests = futures::stream::iter([Ok(first)]).chain(requests);
                let result =
                    session.submit_all(caller, &lease.lease, stream, requests, &submissions).await;
                if let Err(error) = result {
                    let _ = submissions.send(Err(error));
                }
                drop(submissions);
                std::future::pending().await
            };
            tokio::select! {
                result = send_outcomes(receiver, &lease, &sender) => result,
                never = submit => never,
            }
        }))
    }

    /// Submits the transactions of `requests`, until one is invalid or the session stops.
    async fn submit_all(
        &self,
        caller: &Caller,
        lease: &Lease,
        mut stream: OrderedStream,
        mut requests: impl Stream<Item = Result<api::CommitOrderedRequest>> + Unpin,
        submissions: &mpsc::UnboundedSender<Submission>,
    ) -> Result<()> {
        let mut builder = TransactionBuilder::new(self, caller, lease, false)?;
        let (mut token, mut is_continued) = (None, false);
        let describe_stop = || describe_interruption(ErrorKind::Unavailable, STOP_CAUSE);
        while let Some(request) = self
            .shutdown
            .run_until_cancelled(requests.try_next())
            .await
            .ok_or_else(describe_stop)??
        {
            if request.options.is_some() {
                return Err(Error::invalid("only the first message may have options"));
            }
            let parts = &request.transactions;
            let decoded_bytes = parts.iter().map(count_decoded_bytes).sum::<usize>();
            let _permit =
                self.take_decoded_memory(caller, size_of_val(&parts[..]) + decoded_bytes)?;
            let row_bytes = parts.iter().flat_map(iter_changes).map(|(_, it)| it.count_row_bytes());
            let byte_count = parts.len() * TRANSACTION_OVERHEAD_BYTES + row_bytes.sum::<usize>();
            let memory = Arc::new(self.ordered_state.wait_for_units(caller, byte_count).await);
            for part in parts {
                let has_key = !part.idempotency_key.is_empty() || part.attempt_id.is_some();
                if has_key || part.reservation != 0 || part.lease.is_some() {
                    return Err(Error::invalid(
                        "a transaction of a stream takes no idempotency_key, attempt_id, reservation or lease",
                    ));
                }
                builder.add_part(part, builder.list_new_names(part)?).await?;
                // A slice would keep its whole message in memory.
                token = part.token.as_ref().map(|token| token.to_vec().into()).or(token);
                is_continued = part.is_continued;
                if is_continued {
                    builder.transaction.stage().await?;
                    continue;
                }
                let transaction = builder.take_transaction(lease);
                let commit = match token.take() {
                    Some(token) => stream.submit_with_token(transaction, token).await,
                    None => stream.submit(transaction).await,
                };
                let _ = submissions.send(Ok((commit, Arc::clone(&memory))));
            }
        }
        match is_continued {
            true => Err(Error::invalid("the stream ended after a part with is_continued")),
            false => Ok(()),
        }
    }
}

/// Sends the timestamp of each of `submissions`, and returns the first failure.
async fn send_outcomes(
    submissions: mpsc::UnboundedReceiver<Submission>,
    lease: &WriteLease,
    sender: &ResponseSender<api::CommitOrderedResponse>,
) -> Result<()> {
    let outcomes = UnboundedReceiverStream::new(submissions).and_then(async |(commit, memory)| {
        let _memory = memory;
        commit.await
    });
    let mut chunks = pin!(outcomes.ready_chunks(MAX_TIMESTAMPS_PER_RESPONSE));
    while let Some(chunk) = chunks.next().await {
        let committed = chunk.iter().map_while(|outcome| outcome.as_ref().ok());
        let timestamps = Vec::from_iter(committed.map(|timestamp| timestamp.0));
        if !timestamps.is_empty() {
            sender.send_message(api::CommitOrderedResponse { position: None, timestamps }).await?;
        }
        if let Some(error) = chunk.into_iter().find_map(Result::err) {
            // Under a live lease, `fenced` means that a later writer has opened the stream.
            return Err(if has_ended(&lease.lease) { lease.translate_error(error) } else { error });
        }
    }
    Ok(())
}
