//! `Commit`, `CommitStream` and `GetOutcome`.

use std::pin::pin;

use futures::{Stream, TryStreamExt};
use jovial_api as api;
use jovial_client::{Collection, Error, ErrorKind, Result, Timestamp, Transaction};

use super::{retry_stale_names, to_key_range};
use crate::access::Caller;
use crate::idempotency::{IdempotencyKey, KeyState};
use crate::session::{Session, translate_fenced};

impl Session {
    pub async fn commit(
        &self,
        caller: &Caller,
        request: api::CommitRequest,
    ) -> Result<api::CommitResponse> {
        retry_stale_names(|| async {
            let mut commit = PendingCommit::begin(self, caller).await?;
            match commit.add_part(&request).await? {
                Some(duplicate) => Ok(duplicate),
                None => commit.finish().await,
            }
        })
        .await
    }

    /// Stages each part as it arrives, so the session buffers one chunk whatever the total size.
    pub async fn commit_stream(
        &self,
        caller: &Caller,
        requests: impl Stream<Item = Result<api::CommitStreamRequest>>,
    ) -> Result<api::CommitResponse> {
        let mut requests = pin!(requests);
        let mut commit = PendingCommit::begin(self, caller).await?;
        while let Some(request) = requests.try_next().await? {
            if let Some(duplicate) = commit.add_part(&request.part.unwrap_or_default()).await? {
                return Ok(duplicate);
            }
            if request.is_last {
                return commit.finish().await;
            }
            commit.transaction.stage().await.map_err(translate_fenced)?;
        }
        // A cancelled gRPC stream is indistinguishable from one that ended, hence the marker.
        Err(Error::invalid("the stream ended before a message with is_last: nothing was committed"))
    }

    pub async fn get_outcome(
        &self,
        caller: &Caller,
        request: api::GetOutcomeRequest,
    ) -> Result<api::GetOutcomeResponse> {
        let key = IdempotencyKey::resolve(self, caller, &request.idempotency_key).await?;
        let timestamp = key.decide_outcome().await.map_err(translate_fenced)?;
        Ok(api::GetOutcomeResponse {
            is_committed: timestamp.is_some(),
            timestamp: timestamp.unwrap_or_default().0,
        })
    }
}

struct PendingCommit<'a> {
    session: &'a Session,
    caller: &'a Caller,
    transaction: Transaction,
    /// Whether no part has had a write, a condition or a key.
    is_empty: bool,
    /// The idempotency key, and a timestamp at which it was unused.
    key: Option<(IdempotencyKey, Timestamp)>,
}

impl<'a> PendingCommit<'a> {
    async fn begin(session: &'a Session, caller: &'a Caller) -> Result<Self> {
        let transaction = session.get_lease().await?.begin_transaction();
        Ok(Self { session, caller, transaction, is_empty: true, key: None })
    }

    /// Returns the earlier commit if the part's idempotency key has one. The key is checked first,
    /// because that commit may be the reason why the rest of the part no longer applies.
    async fn add_part(&mut self, part: &api::CommitRequest) -> Result<Option<api::CommitResponse>> {
        let Self { session, caller, transaction, is_empty, key } = self;
        *is_empty &=
            *part == api::CommitRequest { reservation: part.reservation, ..Default::default() };
        if !part.idempotency_key.is_empty() {
            if key.is_some() {
                return Err(Error::invalid("more than one part has an idempotency_key"));
            }
            let resolved = IdempotencyKey::resolve(session, caller, &part.idempotency_key).await?;
            match resolved.read_state().await? {
                KeyState::Unused(timestamp) => *key = Some((resolved, timestamp)),
                state => return get_earlier_commit(state),
            }
        }
        for writes in part.writes.chunk_by(|left, right| left.table == right.table) {
            let table = session.resolve_collection(caller, &writes[0].table).await?;
            for write in writes {
                transaction.write(&table, &write.key, &write.value, write.diff.unwrap_or(1));
            }
        }
        for batch in &part.batches {
            write_batch(
                transaction,
                &session.resolve_collection(caller, &batch.table).await?,
                batch,
            )?;
        }
        for precondition in &part.preconditions {
            let table = session.resolve_collection(caller, &precondition.table).await?;
            let range = to_key_range(&precondition.key, &precondition.range)?;
            transaction.require_unchanged(&table, range, Timestamp(precondition.read_timestamp));
        }
        for requirement in &part.metadata_versions {
            let collection = session.resolve_collection(caller, &requirement.collection).await?;
            transaction.require_metadata_version(&collection, requirement.version);
        }
        if let Some(reservation) = session.reservations.remove_handle(caller, part.reservation) {
            transaction.use_reservation(reservation);
        }
        Ok(None)
    }

    async fn finish(mut self) -> Result<api::CommitResponse> {
        if let Some((key, read_timestamp)) = &self.key {
            key.claim_for_commit(&mut self.transaction, *read_timestamp);
        }
        let result = if self.is_empty {
            self.session.client.get_timestamp().await
        } else {
            self.transaction.commit().await
        };
        match (result, self.key) {
            (Ok(timestamp), _) => {
                Ok(api::CommitResponse { timestamp: timestamp.0, is_duplicate: false })
            }
            (Err(error), Some((key, _))) if error.kind == ErrorKind::Conflict => {
                get_earlier_commit(key.read_state().await?)?.ok_or(error)
            }
            (Err(error), _) => Err(translate_fenced(error)),
        }
    }
}

fn write_batch(
    transaction: &mut Transaction,
    table: &Collection,
    batch: &api::WriteBatch,
) -> Result<()> {
    let (key_count, value_count, diff_count) =
        (batch.keys.len(), batch.values.len(), batch.diffs.len());
    if key_count != value_count || key_count != diff_count {
        return Err(Error::invalid(format!(
            "the columns of a batch differ in length: key_count={key_count}, \
             value_count={value_count}, diff_count={diff_count}"
        )));
    }
    for ((key, value), diff) in batch.keys.iter().zip(&batch.values).zip(&batch.diffs) {
        transaction.write(table, key, value, *diff);
    }
    Ok(())
}

fn get_earlier_commit(state: KeyState) -> Result<Option<api::CommitResponse>> {
    match state {
        KeyState::Unused(_) => Ok(None),
        KeyState::Committed(timestamp) => {
            Ok(Some(api::CommitResponse { timestamp: timestamp.0, is_duplicate: true }))
        }
        KeyState::Aborted => Err(Error::new(
            ErrorKind::Fenced,
            "GetOutcome has reported the idempotency key as not committed: use a new key",
        )),
    }
}
