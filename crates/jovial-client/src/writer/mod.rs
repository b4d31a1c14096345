//! Write handles, which append to sources.

mod advance;
mod untimed;

use std::ops::Range;
use std::sync::atomic::{AtomicBool, Ordering};
use std::time::Duration;

use jovial_proto::Refusal;
use jovial_proto::data::{Append, DataRequest, DataResponse, Mutation, Outcome, SourceAdvance};
use jovial_types::limits::MAX_REQUEST_ROW_BYTES;
use jovial_types::{CollectionKind, Error, ErrorKind, Result, Row, Rows, Timestamp};
use parking_lot::Mutex;
use rustc_hash::FxHashSet;
use tokio::time::Instant;

pub use self::advance::AdvanceOutcome;
pub use self::untimed::UntimedUpdates;
use crate::backoff::{Backoff, retry_transient};
use crate::collection::require_all;
use crate::keyed_append::KeyedUpdates;
use crate::retry::Effect;
use crate::staging::{RowBuffer, TIMESTAMP_OVERHEAD_BYTES};
use crate::transport::{Call, Failure, extract_response};
use crate::{Client, Collection, Lease};

/// How long the leader keeps one long poll for readers.
const READER_POLL_WAIT: Duration = Duration::from_secs(5);

/// A failed append.
#[derive(Clone, Debug, PartialEq, Eq, thiserror::Error)]
pub enum AppendError {
    /// Nothing was appended, because the source's upper is not the expected one.
    #[error("the upper is not the expected one: current_upper={current_upper}")]
    UpperMismatch {
        /// The upper when the append was refused.
        current_upper: Timestamp,
    },
    /// Any other failure. After `Indeterminate`, repeating the append is safe: it either applies
    /// or reports the upper.
    #[error(transparent)]
    Other(#[from] Error),
}

/// `UpperMismatch` becomes `Conflict`.
impl From<AppendError> for Error {
    fn from(error: AppendError) -> Self {
        match error {
            AppendError::Other(error) => error,
            AppendError::UpperMismatch { .. } => Self::new(ErrorKind::Conflict, error.to_string()),
        }
    }
}

/// The right to append to one source. Appends fail with `Fenced` once another handle has been
/// opened on the source, or the lease has ended.
#[derive(Debug)]
pub struct WriteHandle {
    lease: Lease,
    source: Collection,
    generation: u64,
    is_derived: bool,
    revision: Option<u64>,
    state: Mutex<WriterState>,
}

#[derive(Debug, Default)]
struct WriterState {
    /// The highest upper that the handle has seen.
    upper: Timestamp,
    /// The number of its `PendingAppend`s.
    pending_count: usize,
    /// The highest expected upper of an append whose outcome is unknown. Its caller reads the outcome
    /// from the next upper, so no advance may move that.
    unsettled_upper: Option<Timestamp>,
    /// Only advances have raised the upper above this, unless `sent_count` is above 0.
    appended_upper: Timestamp,
    /// The number of its `SentAppend`s.
    sent_count: usize,
    /// The advance in flight, and whether an append has sent a copy of it.
    running_advance: Option<(SourceAdvance, bool)>,
    /// The latest advance that has timed out or was cancelled.
    unanswered_advance: Option<SourceAdvance>,
    /// Whether an append can succeed above its expected upper. See [`WriteHandle::share`].
    is_shared: bool,
}

/// An append or an advance in preparation or in flight, during which its source is not idle.
struct PendingAppend<'a> {
    handle: &'a WriteHandle,
    /// The expected upper, while the append may take effect unobserved.
    unsettled_upper: Option<Timestamp>,
}

impl<'a> PendingAppend<'a> {
    /// `state` is that of `handle`.
    fn new(handle: &'a WriteHandle, state: &mut WriterState) -> Self {
        state.pending_count += 1;
        Self { handle, unsettled_upper: None }
    }
}

impl Drop for PendingAppend<'_> {
    fn drop(&mut self) {
        let mut state = self.handle.state.lock();
        state.pending_count -= 1;
        state.unsettled_upper = state.unsettled_upper.max(self.unsettled_upper);
    }
}

/// An append in flight that can take effect.
struct SentAppend<'a> {
    handle: &'a WriteHandle,
    /// What `WriterState::appended_upper` is raised to when this is dropped.
    appended_upper: Timestamp,
}

impl Drop for SentAppend<'_> {
    fn drop(&mut self) {
        let mut state = self.handle.state.lock();
        state.sent_count -= 1;
        state.appended_upper = state.appended_upper.max(self.appended_upper);
    }
}

impl Lease {
    /// Opens the write handle of `source`, which supersedes the previous one at once.
    pub async fn open_writer(&self, source: &Collection) -> Result<WriteHandle> {
        Ok(self.open_writers(std::slice::from_ref(source)).await?.swap_remove(0))
    }

    /// Like [`Self::open_writer`], but fails with `Conflict` unless the generation of the previous
    /// handle is `expected_generation`, which is 0 if there was none.
    pub async fn open_writer_if(
        &self,
        source: &Collection,
        expected_generation: u64,
    ) -> Result<WriteHandle> {
        let sources = std::slice::from_ref(source);
        Ok(self.supersede_writers(sources, Some(expected_generation)).await?.swap_remove(0))
    }

    /// Like [`Self::open_writer`], with one request per partition. An error is `Indeterminate` if
    /// the previous handles on some partitions may have been superseded.
    pub async fn open_writers(&self, sources: &[Collection]) -> Result<Vec<WriteHandle>> {
        self.supersede_writers(sources, None).await
    }

    /// Returns another handle of `generation`, which fences nobody. Fails with `Conflict` unless that
    /// is the current generation of `source`, and is [shared](WriteHandle::share).
    pub async fn join_writer(&self, source: &Collection, generation: u64) -> Result<WriteHandle> {
        let call = async {
            self.client().check_kind(source, CollectionKind::Source).await?;
            source.mark_observed();
            // The store would take the request of the opener's own lease for that of `share`.
            let sources = std::slice::from_ref(source);
            if !self.client().describe_live_collections(sources).await?[0].is_writer_shared {
                let message =
                    format!("the write handle of {source} is not shared: generation={generation}");
                return Err(Error::new(ErrorKind::Conflict, message));
            }
            let upper = self.share_generation(source, generation).await?;
            let handle = WriteHandle::new(self, source, generation, upper);
            handle.state.lock().is_shared = true;
            Ok(handle)
        };
        self.client().limit_call(call).await
    }

    /// Returns the upper of `source`.
    async fn share_generation(&self, source: &Collection, generation: u64) -> Result<Timestamp> {
        let name_version = (!source.follows_renames()).then(|| source.get_name_version());
        let mutation = Mutation::ShareWriter { source: source.id(), generation, name_version };
        let outcome = self.mutate_collection(source, mutation, self.client().get_deadline()).await;
        let writers = extract_response!(outcome?, Outcome::Writers(writers) => writers)?;
        Ok(writers.first().map_or(Timestamp::MIN, |(_, upper)| *upper))
    }

    async fn supersede_writers(
        &self,
        sources: &[Collection],
        expected_generation: Option<u64>,
    ) -> Result<Vec<WriteHandle>> {
        let mut distinct = FxHashSet::default();
        for source in sources {
            self.client().check_kind(source, CollectionKind::Source).await?;
            source.mark_observed();
            if !distinct.insert(source.id()) {
                return Err(Error::invalid(format!("source {source} is listed twice")));
            }
        }
        let (deadline, may_have_effect) = (self.client().get_deadline(), &AtomicBool::new(false));
        let open = |partition, indexes: Vec<usize>| async move {
            let sources = Vec::from_iter(indexes.into_iter().map(|index| &sources[index]));
            // The request has no name versions, so a renamed source needs its current generation. The
            // caller's generation may be from after a rename, so the description then checks the name.
            let needs_description = |it: &&&Collection| {
                it.has_been_renamed() || (expected_generation.is_some() && !it.follows_renames())
            };
            let renamed =
                Vec::from_iter(sources.iter().filter(needs_description).copied().cloned());
            let descriptions = self.client().describe_live_collections(&renamed).await?;
            let mut generations = descriptions.iter().map(|it| it.writer.map_or(0, |it| it.0));
            let choose_generation = |source: &&Collection| {
                let current = renamed.contains(source).then(|| generations.next()).flatten();
                (source.id(), expected_generation.or(current))
            };
            let writers = sources.iter().map(choose_generation).collect();
            let outcome =
                self.mutate_partition(partition, Mutation::OpenWriters(writers), deadline).await;
            if expected_generation.is_none()
                && matches!(&outcome, Err(Failure::Error(Error { kind: ErrorKind::Conflict, .. })))
                && !renamed.is_empty()
            {
                return Ok(Vec::new());
            }
            if matches!(
                &outcome,
                Ok(_) | Err(Failure::Error(Error { kind: ErrorKind::Indeterminate, .. }))
            ) {
                may_have_effect.store(true, Ordering::Relaxed);
            }
            Ok(
                extract_response!(outcome?, Outcome::Writers(writers) => writers.into_iter().map(Some).collect())?,
            )
        };
        let writers = self.client().call_partitions(sources, deadline, open).await;
        let writers =
            writers.and_then(|writers| require_all(sources, writers)).map_err(|error| {
                if error.kind == ErrorKind::Indeterminate
                    || !may_have_effect.load(Ordering::Relaxed)
                {
                    return error;
                }
                let message = format!("some write handles may have been superseded: {error}");
                Error::new(ErrorKind::Indeterminate, message)
            })?;
        let build_handle =
            |(source, (generation, upper))| WriteHandle::new(self, source, generation, upper);
        Ok(sources.iter().zip(writers).map(build_handle).collect())
    }
}

impl Client {
    /// Waits, without a deadline, until a read waits for `source` to reach a timestamp above
    /// `above`, and returns that timestamp. An append with a higher upper answers the read.
    ///
    /// It is a hint, which can be missed, so also advance the upper now and then. It needs the
    /// right to write to `source`.
    pub async fn wait_for_reader(
        &self,
        source: &Collection,
        above: Timestamp,
    ) -> Result<Timestamp> {
        self.check_kind(source, CollectionKind::Source).await?;
        loop {
            let timestamp = retry_transient(|| self.poll_readers(source, above))
                .await
                .map_err(|error| self.shared.names.interpret_error(error, [source]))?;
            if timestamp > above {
                return Ok(timestamp);
            }
        }
    }

    async fn poll_readers(&self, source: &Collection, above: Timestamp) -> Result<Timestamp> {
        let (partition, deadline) = (source.partition(), self.get_deadline() + READER_POLL_WAIT);
        let request = DataRequest::AwaitReader {
            partition,
            source: source.id(),
            above,
            max_wait: READER_POLL_WAIT,
        };
        let call = Call::new(partition, Effect::Query, deadline).with_max_wait(READER_POLL_WAIT);
        match self.call_data(call, request).await {
            Err(Failure::Refused(Refusal::Moved { .. })) => {
                self.follow_moves(&[(source, partition)], &Backoff::default(), deadline).await?;
                Ok(above)
            }
            result => extract_response!(result?, DataResponse::Timestamp(timestamp) => timestamp),
        }
    }
}

impl WriteHandle {
    fn new(lease: &Lease, source: &Collection, generation: u64, upper: Timestamp) -> Self {
        let state =
            Mutex::new(WriterState { upper, appended_upper: upper, ..WriterState::default() });
        let (lease, source) = (lease.clone(), source.clone());
        Self { lease, source, generation, is_derived: false, revision: None, state }
    }

    /// Lets other leases [join](Lease::join_writer) this generation, until a handle is opened again.
    /// Fails with `Conflict` if one has been.
    ///
    /// It is for replicas that compute the same updates for each timestamp. An append then succeeds
    /// if the upper is anywhere in `expected_upper..new_upper`, and skips its updates below the
    /// upper. One that is staged or leaves a gap still needs `expected_upper` itself.
    pub async fn share(&self) -> Result<()> {
        self.state.lock().is_shared = true;
        self.record_upper(self.lease.share_generation(&self.source, self.generation).await?);
        Ok(())
    }

    /// Has each append set the `revision` in the source's description, atomically.
    /// A view records in this way which of its definitions its contents follow.
    #[must_use]
    pub fn with_revision(self, revision: u64) -> Self {
        Self { revision: Some(revision), ..self }
    }

    /// Returns the source.
    pub fn source(&self) -> &Collection {
        &self.source
    }

    /// Returns the generation, which is above that of every earlier handle on the source.
    pub fn generation(&self) -> u64 {
        self.generation
    }

    /// Returns the highest upper that this handle has seen.
    pub fn upper(&self) -> Timestamp {
        self.state.lock().upper
    }

    fn record_upper(&self, upper: Timestamp) {
        let mut state = self.state.lock();
        state.upper = state.upper.max(upper);
    }

    /// Declares that the source is computed from collections that its writer holds, as a view is.
    /// Its appends then pass a storage quota, because they let retractions be compacted, until they
    /// have used up an allowance and fail with `Invalid`.
    /// They may exceed 2 GiB. If the source was created hidden, they may leave gaps under holds.
    #[must_use]
    pub fn mark_derived(self) -> Self {
        Self { is_derived: true, ..self }
    }

    /// If the upper is `expected_upper`, adds `updates` and sets the upper to `new_upper`,
    /// atomically. Each timestamp must be in `expected_upper..new_upper`. Large updates are staged.
    pub async fn compare_and_append(
        &self,
        expected_upper: Timestamp,
        new_upper: Timestamp,
        updates: Vec<(Timestamp, Rows)>,
    ) -> Result<(), AppendError> {
        let sizes = updates.iter().map(|(_, rows)| rows.byte_count() + TIMESTAMP_OVERHEAD_BYTES);
        if sizes.sum::<usize>() <= MAX_REQUEST_ROW_BYTES {
            return self
                .send_append(Append { expected_upper, new_upper, updates, ..Append::default() })
                .await;
        }
        let mut batch = self.begin_append();
        for (timestamp, rows) in updates {
            rows.validate()?;
            for row in rows.iter() {
                batch.write(timestamp, row.key, row.value, row.diff);
                batch.stage().await?;
            }
        }
        batch.compare_and_append(expected_upper, new_upper).await
    }

    /// Starts an append that is built row by row.
    pub fn begin_append(&self) -> AppendBatch<'_> {
        let mut rows = RowBuffer::new(self.lease.clone());
        rows.is_derived = self.is_derived;
        let (keyed, _pending) =
            (KeyedUpdates::default(), PendingAppend::new(self, &mut self.state.lock()));
        AppendBatch { handle: self, rows, keyed, readable_from: None, _pending }
    }

    /// Fails with `UpperMismatch` unless the source's upper is `expected_upper` now.
    pub(crate) async fn check_upper(&self, expected_upper: Timestamp) -> Result<(), AppendError> {
        let current_upper = self.lease.client().describe_collection(&self.source).await?.upper;
        self.record_upper(current_upper);
        if current_upper != expected_upper {
            return Err(AppendError::UpperMismatch { current_upper });
        }
        Ok(())
    }

    /// Runs `attempt`, which prepares or sends an append of `uppers`. If it is cancelled or fails with
    /// `Indeterminate`, advances skip the source until a repeat has settled the outcome.
    #[doc(hidden)]
    pub async fn track_append<E: Clone + Into<Error>>(
        &self,
        uppers: Range<Timestamp>,
        attempt: impl Future<Output = Result<(), E>>,
    ) -> Result<(), E> {
        let mut pending = PendingAppend::new(self, &mut self.state.lock());
        pending.unsettled_upper = (!uppers.is_empty()).then_some(uppers.start);
        let result = attempt.await;
        if !result.clone().is_err_and(|error| error.into().kind == ErrorKind::Indeterminate) {
            pending.unsettled_upper = None;
        }
        result
    }

    async fn send_append(&self, append: Append) -> Result<(), AppendError> {
        let (uppers, deadline) =
            (append.expected_upper..append.new_upper, self.lease.client().get_deadline());
        match append.updates.is_empty() && append.staged_updates.is_empty() {
            true => self.track_append(uppers, self.send_tracked(append, deadline)).await,
            false => self.track_append(uppers, self.append_rows(append, deadline)).await,
        }
    }

    /// Fails with `Indeterminate` only if the mismatch of a repeat then shows that `append` has applied.
    async fn append_rows(&self, append: Append, deadline: Instant) -> Result<(), AppendError> {
        if let Some(advance) = self.claim_unsettled_advance() {
            Box::pin(self.complete_advance(advance, deadline)).await?;
        }
        let (current_upper, is_shared) = {
            let state = self.state.lock();
            (state.upper, state.is_shared)
        };
        let is_outdated = append.expected_upper < current_upper && !is_shared;
        match self.send_tracked(append, deadline).await {
            Err(AppendError::Other(Error { kind: ErrorKind::Indeterminate, .. }))
                if is_outdated =>
            {
                Err(AppendError::UpperMismatch { current_upper })
            }
            result => result,
        }
    }

    /// Sends `append`, and records whether it may have raised the upper.
    async fn send_tracked(&self, append: Append, deadline: Instant) -> Result<(), AppendError> {
        let Append { expected_upper, new_upper, .. } = append;
        let sent = {
            let mut state = self.state.lock();
            (state.upper <= expected_upper).then(|| {
                state.sent_count += 1;
                let appended_upper = Timestamp(expected_upper.0.saturating_add(1));
                SentAppend { handle: self, appended_upper }
            })
        };
        let result = self.mutate_source(append, deadline).await;
        if let Some(mut sent) = sent {
            sent.appended_upper = match &result {
                Ok(()) => new_upper,
                Err(AppendError::Other(error)) if error.kind == ErrorKind::Indeterminate => {
                    sent.appended_upper
                }
                Err(_) => Timestamp::MIN,
            };
        }
        result
    }

    /// Returns whether the upper has passed `expected_upper`, and no append from there has applied.
    /// The handle must not be shared.
    #[doc(hidden)]
    pub fn is_passed_by_advance(&self, expected_upper: Timestamp) -> bool {
        let state = self.state.lock();
        state.sent_count == 0 && (state.appended_upper..state.upper).contains(&expected_upper)
    }

    async fn mutate_source(&self, append: Append, deadline: Instant) -> Result<(), AppendError> {
        let new_upper = append.new_upper;
        let append = Append {
            collection: self.source.id(),
            generation: self.generation,
            is_derived: self.is_derived,
            revision: self.revision,
            ..append
        };
        let (upper, result) = match self
            .lease
            .mutate_collection(&self.source, Mutation::Append(append), deadline)
            .await
        {
            Ok(_) => (new_upper, Ok(())),
            Err(Failure::Refused(Refusal::UpperMismatch { current_upper })) => {
                (current_upper, Err(AppendError::UpperMismatch { current_upper }))
            }
            Err(failure) => return Err(AppendError::Other(failure.into())),
        };
        self.record_upper(upper);
        result
    }
}

/// An append in preparation. See [`WriteHandle::begin_append`]. Dropping it abandons it.
pub struct AppendBatch<'a> {
    handle: &'a WriteHandle,
    rows: RowBuffer,
    keyed: KeyedUpdates,
    readable_from: Option<Timestamp>,
    _pending: PendingAppend<'a>,
}

impl AppendBatch<'_> {
    /// Adds `diff` to the count of the row `(key, value)` at `timestamp`.
    pub fn write(&mut self, timestamp: Timestamp, key: &[u8], value: &[u8], diff: i64) {
        self.rows.push(&self.handle.source, timestamp, key, value, diff);
    }

    /// From `timestamp` on, replaces every row of `key` by one with `value`. Of several changes of a
    /// key at one timestamp, the last counts.
    ///
    /// The append reads the old rows first. A batch has either writes, or upserts, deletes and
    /// truncations, which it keeps in memory.
    pub fn upsert(&mut self, timestamp: Timestamp, key: &[u8], value: &[u8]) {
        self.rows.record_result(Row { key, value, diff: 1 }.validate());
        self.keyed.set_value(timestamp, key, Some(value));
    }

    /// From `timestamp` on, removes every row of `key`. See [`Self::upsert`].
    pub fn delete(&mut self, timestamp: Timestamp, key: &[u8]) {
        self.rows.record_result(Row { key, value: b"", diff: 1 }.validate());
        self.keyed.set_value(timestamp, key, None);
    }

    /// From `timestamp` on, removes every row of the source. See [`Self::upsert`].
    pub fn truncate(&mut self, timestamp: Timestamp) {
        self.keyed.add_truncation(timestamp);
    }

    /// Marks `expected_upper..readable_from` as never computed. Reads at those times, and listens
    /// across them, fail with `Compacted`.
    pub fn set_readable_from(&mut self, readable_from: Timestamp) {
        self.readable_from = Some(readable_from);
    }

    /// Like [`Transaction::stage`](crate::Transaction::stage).
    pub async fn stage(&mut self) -> Result<()> {
        self.rows.stage().await
    }

    /// Like [`WriteHandle::compare_and_append`].
    pub async fn compare_and_append(
        mut self,
        expected_upper: Timestamp,
        new_upper: Timestamp,
    ) -> Result<(), AppendError> {
        let client = self.handle.lease.client();
        let mut deadline = client.get_deadline();
        if !self.keyed.is_empty() {
            self.rows.stage().await?;
            if !self.rows.is_empty() {
                let message = "an append has both writes and upserts, deletes or truncations";
                return Err(Error::invalid(message).into());
            }
            let uppers = expected_upper..new_upper;
            Box::pin(self.keyed.write_rows(self.handle, &uppers, &mut self.rows, &mut deadline))
                .await?;
        }
        let readable_from = self.readable_from;
        let mut append = Append { expected_upper, new_upper, readable_from, ..Append::default() };
        for mut write in self.rows.finish().await? {
            if self.rows.is_untimed {
                write.timestamp = expected_upper;
            }
            write.check_stage(self.handle.source.partition())?;
            append.staged_updates.extend(write.staged.map(|stage| (write.timestamp, stage.rows)));
            if !write.rows.is_empty() {
                append.updates.push((write.timestamp, write.rows));
            }
        }
        if !append.staged_updates.is_empty() {
            deadline = client.get_deadline();
        }
        while let Err(error) =
            Client::run_with_deadline(deadline, self.handle.send_append(append.clone())).await
        {
            let AppendError::Other(error) = error else { return Err(error) };
            self.rows.wait_to_retry(error).await?;
            deadline = client.get_deadline();
        }
        self.rows.mark_committed();
        Ok(())
    }
}
