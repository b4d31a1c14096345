//! Transactions over any tables.

mod read_then_write;
mod recent_commits;
mod reservation;

use std::collections::BTreeMap;

use jovial_proto::Refusal;
use jovial_proto::data::{DataRequest, Outcome, Precondition, TransactionPart};
use jovial_proto::read::{QueryOptions, ReadTime};
use jovial_types::limits::{
    MAX_COMMIT_COLLECTIONS, MAX_COMMIT_PRECONDITIONS, MAX_PRECONDITIONS,
    MAX_TRANSACTION_COLLECTIONS,
};
use jovial_types::{CollectionKind, Error, ErrorKind, GroupId, KeyRange, Result, Rows, Timestamp};
use tokio::time::Instant;

pub(crate) use self::recent_commits::RecentCommits;
pub use self::reservation::Reservation;
pub(crate) use self::reservation::SavedPriorities;
use crate::backoff::Backoff;
use crate::retry::Effect;
use crate::staging::{RowBuffer, Write};
use crate::throttle::{CallClass, FlowKey, OverloadPolicy};
use crate::transport::{Call, Failure, extract_response};
use crate::{Collection, Lease, ReadTarget};

/// Writes that become visible at one timestamp, in all their tables, or not at all.
///
/// Bad input, such as an oversized row, is reported by [`Self::stage`] or [`Self::commit`].
/// Dropping the transaction abandons it.
pub struct Transaction {
    rows: RowBuffer,
    preconditions: Vec<(ReadTarget, Timestamp)>,
    metadata_versions: Vec<(Collection, u64)>,
    reservation: Option<Reservation>,
    has_idempotency_key: bool,
    /// The first source that was written as if it were a table.
    written_source: Option<Collection>,
}

impl Lease {
    /// Starts a transaction. Nothing is sent until it stages or commits.
    pub fn begin_transaction(&self) -> Transaction {
        Transaction {
            rows: RowBuffer::new(self.clone()),
            preconditions: Vec::new(),
            metadata_versions: Vec::new(),
            reservation: None,
            has_idempotency_key: false,
            written_source: None,
        }
    }
}

impl Transaction {
    /// Adds `diff` to the count of the row `(key, value)`: 1 inserts it, and -1 retracts it.
    pub fn write(&mut self, table: &Collection, key: &[u8], value: &[u8], diff: i64) {
        if table.kind() != CollectionKind::Table {
            self.written_source.get_or_insert_with(|| table.clone());
        }
        self.rows.push(table, Timestamp::MIN, key, value, diff);
    }

    /// Writes each of `rows`.
    pub fn write_rows(&mut self, table: &Collection, rows: &Rows) {
        self.rows.record_result(rows.validate());
        self.rows.reserve(table, Timestamp::MIN, rows);
        for row in rows.iter() {
            self.write(table, row.key, row.value, row.diff);
        }
    }

    /// Makes the commit fail with `Conflict` if `range` has an update above `read_timestamp`, or if
    /// that history has been compacted or lost.
    pub fn require_unchanged(
        &mut self,
        table: &Collection,
        range: KeyRange,
        read_timestamp: Timestamp,
    ) {
        let target = ReadTarget::range(table, range);
        let count = self.preconditions.len() + 1;
        let limit =
            if self.has_idempotency_key { MAX_COMMIT_PRECONDITIONS } else { MAX_PRECONDITIONS };
        match target.validate().and(check_count("precondition", count, limit)) {
            Ok(()) => self.preconditions.push((target, read_timestamp)),
            error => self.rows.record_result(error),
        }
    }

    /// Raises the limits by the table and the preconditions with which a session claims a key.
    #[doc(hidden)]
    pub fn allow_idempotency_key(&mut self) {
        self.has_idempotency_key = true;
    }

    /// Writes the record of an idempotency key, which must be the last row. The store adds the commit
    /// timestamp only to a record that is not staged.
    #[doc(hidden)]
    pub fn write_key_record(&mut self, table: &Collection, key: &[u8], value: &[u8]) {
        let record = Rows::from_iter([jovial_types::Row { key, value, diff: 1 }]);
        self.rows.reserve_request_bytes(record.byte_count());
        self.write_rows(table, &record);
    }

    /// Makes the commit fail with `Conflict` unless the metadata of `collection` has `version`.
    pub fn require_metadata_version(&mut self, collection: &Collection, version: u64) {
        let count = self.metadata_versions.len() + 1;
        match check_count("metadata_version", count, MAX_TRANSACTION_COLLECTIONS) {
            Ok(()) => self.metadata_versions.push((collection.clone(), version)),
            error => self.rows.record_result(error),
        }
    }

    /// Commits in the turn of `reservation`, which must be of the same lease.
    pub fn use_reservation(&mut self, reservation: Reservation) {
        self.reservation = Some(reservation);
    }

    /// Sends the rows written so far to the store, invisibly, if they exceed one request. Calling
    /// it between writes keeps only about 10 MiB of a transaction's rows in memory. Cancelling
    /// the call loses nothing.
    pub async fn stage(&mut self) -> Result<()> {
        self.check_kinds().await?;
        self.rows.stage().await
    }

    /// Like [`Self::stage`], however few the rows are. The simulator tests staging with it.
    #[doc(hidden)]
    pub async fn stage_all(&mut self) -> Result<()> {
        let result = self.rows.cut_chunks();
        self.rows.record_result(result);
        self.stage().await
    }

    async fn check_kinds(&self) -> Result<()> {
        let Some(source) = &self.written_source else { return Ok(()) };
        Box::pin(self.rows.lease().client().check_kind(source, CollectionKind::Table)).await
    }

    /// Commits, and returns the timestamp. It is above that of every commit acknowledged before.
    ///
    /// After an error of any kind but `Indeterminate`, the transaction has not committed and never
    /// will. If the call is cancelled, the outcome is unknown. The timeout applies to each staged
    /// chunk, and then to the commit.
    pub async fn commit(self) -> Result<Timestamp> {
        self.commit_with_policy(OverloadPolicy::Fail).await
    }

    async fn commit_with_policy(mut self, policy: OverloadPolicy) -> Result<Timestamp> {
        // A caller that cannot use a turn in time must not precede the others again and again.
        let is_in_time = self.reservation.as_ref().is_some_and(|it| !it.has_expired());
        let result = self.send_commit(policy).await;
        if let (Err(error), Some(reservation)) = (&result, &self.reservation)
            && error.kind == ErrorKind::Conflict
            && is_in_time
        {
            reservation.save_priority();
        }
        result
    }

    async fn send_commit(&mut self, policy: OverloadPolicy) -> Result<Timestamp> {
        self.check_kinds().await?;
        let writes = Box::pin(self.rows.finish()).await?;
        let client = self.rows.lease().client().clone();
        // No update is above a timestamp in the future, so its precondition would always pass.
        if let Some((target, timestamp)) = self.preconditions.iter().max_by_key(|(_, time)| *time) {
            client.check_reachable([&target.collection], *timestamp).await?;
        }
        let timestamp = loop {
            let error = match self.commit_writes(&writes, client.get_deadline(), policy).await {
                Ok(timestamp) => break timestamp,
                Err(error) => {
                    client.shared.names.interpret_error(error, self.list_collections(&writes))
                }
            };
            Box::pin(self.rows.wait_to_retry(error)).await?;
        };
        self.rows.mark_committed();
        for write in &writes {
            client.shared.recent_commits.record_commit(write.collection.id(), timestamp);
        }
        Ok(timestamp)
    }

    async fn commit_writes(
        &mut self,
        writes: &[Write],
        deadline: Instant,
        policy: OverloadPolicy,
    ) -> Result<Timestamp> {
        let (lease, backoff) = (self.rows.lease().clone(), Backoff::default());
        let mut history_check_count = 0;
        let mut started_at = self.reservation.as_ref().map(Reservation::started_at);
        loop {
            let placement: BTreeMap<_, _> = self
                .list_collections(writes)
                .map(|collection| (collection.id(), (collection, collection.partition())))
                .collect();
            let limit = if self.has_idempotency_key {
                MAX_COMMIT_COLLECTIONS
            } else {
                MAX_TRANSACTION_COLLECTIONS
            };
            check_count("collection", placement.len(), limit)?;
            let mut parts = self.build_parts(writes, |collection| placement[&collection.id()].1)?;
            if parts.len() > 1 {
                let clock = &lease.client().shared.clock;
                let started_at = *started_at.get_or_insert_with(|| clock.estimate_present());
                parts.iter_mut().for_each(|part| part.started_at = started_at);
            }
            if let Some(reservation) = &self.reservation {
                reservation.attach_to_parts(&mut parts);
            }
            let Some(partition) = parts.first().map(|part| part.partition) else {
                return Err(Error::invalid("the transaction has no write and no precondition"));
            };
            let first_collection = self
                .list_collections(writes)
                .find(|collection| placement[&collection.id()].1 == partition)
                .expect("each part has a collection");
            let class = if self.reservation.is_some() {
                CallClass::ReservedCommit
            } else {
                CallClass::Commit
            };
            let flow = FlowKey::new(partition, class, first_collection)
                .with_participants(parts.iter().map(|part| part.partition));
            let call = Call::new(partition, Effect::Sequenced, deadline).without_overload_retries();
            let send = || {
                lease.run_attempts(call, |attempt| DataRequest::Commit {
                    attempt,
                    parts: parts.clone(),
                })
            };
            let throttle = &lease.client().shared.throttle;
            match throttle.run_call(flow, policy, deadline, send).await {
                Err(Failure::Refused(Refusal::Moved { .. })) => {
                    let tried: Vec<_> = placement.into_values().collect();
                    Box::pin(lease.client().follow_moves(&tried, &backoff, deadline)).await?;
                }
                Err(Failure::Refused(Refusal::HistoryUnavailable)) => {
                    if history_check_count > 0 {
                        backoff
                            .wait_within(deadline, "the preconditions cannot be checked")
                            .await?;
                    }
                    history_check_count += 1;
                    Box::pin(self.advance_preconditions(deadline)).await?;
                }
                result => {
                    let outcome = result?;
                    if let Some(reservation) = &self.reservation {
                        reservation.mark_committed(&parts);
                    }
                    return extract_response!(outcome, Outcome::Committed(timestamp) => timestamp);
                }
            }
        }
    }

    fn list_collections<'a>(&'a self, writes: &'a [Write]) -> impl Iterator<Item = &'a Collection> {
        let written = writes.iter().map(|write| &write.collection);
        let read = self.preconditions.iter().map(|(target, _)| &target.collection);
        written.chain(read).chain(self.metadata_versions.iter().map(|(collection, _)| collection))
    }

    fn build_parts(
        &self,
        writes: &[Write],
        get_partition: impl Fn(&Collection) -> GroupId,
    ) -> Result<Vec<TransactionPart>> {
        let mut parts = Vec::new();
        for write in writes {
            let part = get_or_add_part(&mut parts, get_partition(&write.collection));
            write.check_stage(part.partition)?;
            if !write.rows.is_empty() {
                part.writes.push((write.collection.id(), write.rows.clone()));
            }
            part.staged_writes
                .extend(write.staged.map(|stage| (write.collection.id(), stage.rows)));
        }
        for (ReadTarget { collection, range, .. }, read_timestamp) in &self.preconditions {
            let precondition = Precondition {
                collection: collection.id(),
                range: range.clone(),
                read_timestamp: *read_timestamp,
            };
            get_or_add_part(&mut parts, get_partition(collection)).preconditions.push(precondition);
        }
        for (collection, version) in &self.metadata_versions {
            get_or_add_part(&mut parts, get_partition(collection))
                .metadata_versions
                .push((collection.id(), *version));
        }
        Ok(parts)
    }

    /// Checks the preconditions against stored updates, and moves them to the time of that check.
    /// History that is compacted or in a gap may have had updates, so it is a conflict.
    async fn advance_preconditions(&mut self, deadline: Instant) -> Result<()> {
        let client = self
            .rows
            .lease()
            .client()
            .with_timeout(deadline.saturating_duration_since(Instant::now()));
        let present = client.get_timestamp().await?;
        let options = QueryOptions {
            includes_cancelled_rows: true,
            history_version: Some(u64::MAX),
            ..QueryOptions::default()
        };
        let mut targets_by_time = BTreeMap::<_, Vec<_>>::new();
        for (target, read_timestamp) in
            self.preconditions.iter().filter(|(_, time)| *time < present)
        {
            targets_by_time.entry(*read_timestamp).or_default().push(target.clone());
        }
        let scans = targets_by_time.iter().flat_map(|(read_timestamp, targets)| {
            targets.chunks(MAX_PRECONDITIONS).map(|targets| (*read_timestamp, targets))
        });
        for (read_timestamp, targets) in Vec::from_iter(scans) {
            let first_update = async {
                client
                    .scan_updates_with(targets, read_timestamp, ReadTime::At(present), options)
                    .await?
                    .next_chunk()
                    .await
            };
            let problem = match first_update.await {
                Ok(None) => continue,
                Ok(Some(chunk)) => {
                    let collection = &targets[chunk.target_index as usize].collection;
                    format!("{collection} changed at {}", chunk.timestamp)
                }
                Err(error) if error.kind == ErrorKind::Compacted => error.message,
                Err(error) => return Err(error),
            };
            let message =
                format!("precondition failed: {problem}: read_timestamp={read_timestamp}");
            return Err(Error::new(ErrorKind::Conflict, message));
        }
        for (_, read_timestamp) in &mut self.preconditions {
            *read_timestamp = present.max(*read_timestamp);
        }
        Ok(())
    }
}

fn check_count(subject: &str, count: usize, limit: usize) -> Result<()> {
    if count > limit {
        return Err(Error::invalid(format!(
            "transaction is too large: {subject}_count={count}, limit={limit}"
        )));
    }
    Ok(())
}

fn get_or_add_part(parts: &mut Vec<TransactionPart>, partition: GroupId) -> &mut TransactionPart {
    let index = parts.iter().position(|part| part.partition == partition).unwrap_or_else(|| {
        parts.push(TransactionPart { partition, ..TransactionPart::default() });
        parts.len() - 1
    });
    &mut parts[index]
}
