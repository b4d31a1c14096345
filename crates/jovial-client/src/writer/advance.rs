//! Advances the uppers of many idle sources with one mutation for each partition.

use futures::stream::FuturesUnordered;
use futures::{Stream, StreamExt};
use jovial_proto::data::{Append, Mutation, Outcome, SourceAdvance};
use jovial_types::limits::MAX_MUTATION_COLLECTIONS;
use jovial_types::{Error, ErrorKind, GroupId, Timestamp};
use tokio::time::Instant;

use super::{AppendError, PendingAppend, WriteHandle};
use crate::Client;
use crate::backoff::is_transient;
use crate::transport::extract_response;

/// What an advance did to one source.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum AdvanceOutcome {
    /// The source has the new upper.
    Advanced,
    /// Nothing was sent, because the source is not idle or its handle has seen that upper already.
    Skipped,
}

type AdvanceResult = Result<AdvanceOutcome, AppendError>;

/// The advance of one idle source.
struct Member<'a> {
    /// Its position in the caller's list.
    index: usize,
    partition: GroupId,
    advance: SourceAdvance,
    pending: PendingAdvance<'a>,
}

/// An advance in flight. Dropping it leaves the advance unanswered.
struct PendingAdvance<'a> {
    handle: &'a WriteHandle,
    is_answered: bool,
    _append: PendingAppend<'a>,
}

impl PendingAdvance<'_> {
    /// Returns the advance's result, which covers the copy that an append may have sent.
    fn finish(mut self, result: Result<(), AppendError>) -> AdvanceResult {
        let running = self.handle.state.lock().running_advance;
        let copied = running.filter(|(_, is_copied)| *is_copied).map(|(advance, _)| advance);
        let result = match (result, copied) {
            (Err(AppendError::UpperMismatch { current_upper }), Some(advance))
                if current_upper >= advance.new_upper =>
            {
                Ok(())
            }
            (Err(AppendError::Other(error)), Some(_)) if is_transient(&error) => {
                Err(Error::new(ErrorKind::Indeterminate, error.message).into())
            }
            (result, _) => result,
        };
        self.is_answered = !matches!(
            result,
            Err(AppendError::Other(Error { kind: ErrorKind::Indeterminate, .. }))
        );
        result.map(|()| AdvanceOutcome::Advanced)
    }
}

impl Drop for PendingAdvance<'_> {
    fn drop(&mut self) {
        let mut state = self.handle.state.lock();
        if let Some((advance, _)) = state.running_advance.take().filter(|_| !self.is_answered) {
            state.unanswered_advance = Some(advance);
        }
    }
}

impl Client {
    /// Raises the upper of each handle's source to the timestamp beside it, as an append with no updates
    /// from [`WriteHandle::upper`] does. Returns one result for each, in order.
    ///
    /// A source is skipped unless it is *idle*: its handle has no append in flight or in preparation,
    /// and none whose unknown outcome a repeat has yet to settle. So a timer may pass all its handles.
    /// It returns when the last partition has answered, or at this client's timeout.
    pub async fn advance_sources(
        &self,
        advances: &[(&WriteHandle, Timestamp)],
    ) -> Vec<AdvanceResult> {
        let mut results: Vec<_> = self.stream_advances(advances).collect().await;
        results.sort_unstable_by_key(|(index, _)| *index);
        results.into_iter().map(|(_, result)| result).collect()
    }

    /// Like [`Self::advance_sources`], but yields each result with its index as soon as it is known.
    pub fn stream_advances<'a>(
        &self,
        advances: &[(&'a WriteHandle, Timestamp)],
    ) -> impl Stream<Item = (usize, AdvanceResult)> + Send + Unpin + use<'a> {
        let (mut members, mut skipped) = (Vec::with_capacity(advances.len()), Vec::new());
        for (index, &(handle, new_upper)) in advances.iter().enumerate() {
            match handle.begin_advance(new_upper) {
                Some((advance, pending)) => members.push(Member {
                    index,
                    partition: handle.source.partition(),
                    advance,
                    pending,
                }),
                None => skipped.push((index, Ok(AdvanceOutcome::Skipped))),
            }
        }
        let get_key = |member: &Member<'_>| (member.pending.handle.lease.id(), member.partition);
        members.sort_unstable_by_key(|member| (get_key(member), member.advance.source));
        let (mut members, mutations) = (members.into_iter().peekable(), FuturesUnordered::new());
        let deadline = self.get_deadline();
        while let Some(key) = members.peek().map(get_key) {
            let group = std::iter::from_fn(|| members.next_if(|member| get_key(member) == key));
            mutations.push(send_advances(group.take(MAX_MUTATION_COLLECTIONS).collect(), deadline));
        }
        futures::stream::iter(skipped).chain(mutations.flatten_unordered(None))
    }
}

/// Sends `members`, which have one lease and one partition. A source that the partition refuses
/// gets an append of its own, which follows a move or reports the cause.
async fn send_advances(
    members: Vec<Member<'_>>,
    deadline: Instant,
) -> impl Stream<Item = (usize, AdvanceResult)> + Send + Unpin {
    let Member { partition, ref pending, .. } = members[0];
    let mutation = Mutation::AdvanceSources(members.iter().map(|it| it.advance).collect());
    let outcome = pending.handle.lease.mutate_partition(partition, mutation, deadline).await;
    let refused_indexes = outcome
        .map_err(Into::into)
        .and_then(|outcome| extract_response!(outcome, Outcome::Refused(indexes) => indexes));
    let (mut results, appends) = (Vec::with_capacity(members.len()), FuturesUnordered::new());
    for (Member { index, advance, pending, .. }, position) in members.into_iter().zip(0..) {
        match &refused_indexes {
            Ok(indexes) if indexes.binary_search(&position).is_ok() => appends.push(async move {
                let result = pending.handle.mutate_source(Append::from(advance), deadline).await;
                (index, pending.finish(result))
            }),
            Ok(_) => {
                pending.handle.record_upper(advance.new_upper);
                results.push((index, pending.finish(Ok(()))));
            }
            Err(error) => results.push((index, pending.finish(Err(error.clone().into())))),
        }
    }
    futures::stream::iter(results).chain(appends)
}

impl WriteHandle {
    /// Returns `None` unless the source is idle and below `new_upper`.
    fn begin_advance(&self, new_upper: Timestamp) -> Option<(SourceAdvance, PendingAdvance<'_>)> {
        let mut state = self.state.lock();
        let expected_upper = state.upper;
        let is_idle = state.pending_count == 0 && state.unsettled_upper < Some(expected_upper);
        (is_idle && expected_upper < new_upper).then(|| {
            let Self { generation, is_derived, .. } = *self;
            let source = self.source.id();
            let advance =
                SourceAdvance { source, generation, expected_upper, new_upper, is_derived };
            state.running_advance = Some((advance, false));
            let _append = PendingAppend::new(self, &mut state);
            (advance, PendingAdvance { handle: self, is_answered: false, _append })
        })
    }

    /// Returns an advance that may still take effect, for `complete_advance`. If it did so between an
    /// unanswered append and its repeat, the append would look applied.
    pub(super) fn claim_unsettled_advance(&self) -> Option<SourceAdvance> {
        let state = &mut *self.state.lock();
        let running = state.running_advance.as_mut().map(|(advance, is_copied)| {
            *is_copied = true;
            *advance
        });
        running.or(state.unanswered_advance).filter(|it| it.expected_upper == state.upper)
    }

    /// Sends a copy of `advance`, after which no earlier advance can take effect.
    pub(super) async fn complete_advance(
        &self,
        advance: SourceAdvance,
        deadline: Instant,
    ) -> Result<(), Error> {
        match self.mutate_source(Append::from(advance), deadline).await {
            Ok(()) | Err(AppendError::UpperMismatch { .. }) => Ok(()),
            Err(AppendError::Other(error)) if error.kind == ErrorKind::Indeterminate => {
                let message = format!("an earlier advance has no outcome: {}", error.message);
                Err(Error::new(ErrorKind::Unavailable, message))
            }
            Err(AppendError::Other(error)) => Err(error),
        }
    }
}
