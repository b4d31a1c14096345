//! What a commit does between attempts whose conditions were refused.
//!
//! The store may refuse a condition that holds: it checks only recent writes, and the conditions that
//! it gets may be wider than the caller's. The client checks the caller's exactly. If the refusals go
//! on, it locks the keys that it replaces, for as long as its attempts take.

use std::collections::BTreeMap;
use std::time::Duration;

use jovial_proto::Refusal;
use jovial_proto::read::{QueryOptions, ReadTime};
use jovial_types::{Error, ErrorKind, Result};
use tokio::time::Instant;

use super::Transaction;
use super::locks::estimate_lock_duration;
use super::reservation::ReserveOptions;
use crate::Client;
use crate::backoff::Backoff;
use crate::transport::Failure;

/// The refused attempts after which a transaction locks the keys that it replaces.
const CONFLICTS_BEFORE_RESERVING: u32 = 2;

/// The refused attempts of one transaction.
#[derive(Default)]
pub(super) struct Conflicts {
    refusal_count: u32,
    /// When the current attempt began, unless it is the first.
    attempt_started_at: Option<Instant>,
    max_attempt_duration: Duration,
    /// The caller has locked the targets of its preconditions, so every later lock includes them.
    pub has_caller_locks: bool,
}

impl Conflicts {
    /// Returns whether no attempt has failed under the transaction's own locks yet.
    pub fn is_before_locked_failure(&self) -> bool {
        self.refusal_count <= CONFLICTS_BEFORE_RESERVING
    }
}

impl Transaction {
    /// Returns once a new attempt may succeed where one has ended in `failure`, or else the error.
    pub(crate) async fn prepare_retry(
        &mut self,
        failure: Failure,
        backoff: &Backoff,
        deadline: Instant,
    ) -> Result<()> {
        let conflicts = &mut self.conflicts;
        let duration = conflicts.attempt_started_at.map_or(Duration::ZERO, |it| it.elapsed());
        conflicts.max_attempt_duration = conflicts.max_attempt_duration.max(duration);
        let prepare = async {
            let cause = self.classify_failure(failure).await?;
            self.conflicts.refusal_count += 1;
            if self.conflicts.refusal_count > 1 {
                backoff.wait_within(deadline, cause).await?;
            }
            self.lock_contended_ranges().await?;
            if Instant::now() >= deadline {
                return Err(Error::new(ErrorKind::Unavailable, format!("timed out: {cause}")));
            }
            self.conflicts.attempt_started_at = Some(Instant::now());
            if self.preconditions.is_empty() {
                return Ok(());
            }
            self.advance_preconditions().await
        };
        Client::run_with_deadline(deadline, prepare).await
    }

    /// Returns the cause for the message of a timeout, or the error if a retry is futile.
    async fn classify_failure(&mut self, failure: Failure) -> Result<&'static str> {
        match failure {
            Failure::Refused(Refusal::HistoryUnavailable) => {
                Ok("the preconditions cannot be checked")
            }
            // The old rows may be all that has changed, and they are read again.
            Failure::Error(error)
                if error.kind == ErrorKind::Conflict && !self.keyed.is_empty() =>
            {
                let (collections, versions): (Vec<_>, Vec<u64>) =
                    self.metadata_versions.iter().cloned().unzip();
                let current = self.lease().client().describe_collections(&collections).await?;
                if current.iter().map(|it| it.metadata_version).ne(versions) {
                    return Err(error);
                }
                Ok("the rows that the transaction replaces keep changing")
            }
            failure => Err(failure.into()),
        }
    }

    /// Replaces the reservation, if the rows that the transaction replaces have caused several refusals.
    async fn lock_contended_ranges(&mut self) -> Result<()> {
        let Conflicts { refusal_count, max_attempt_duration, .. } = self.conflicts;
        let guards = self.keyed.guards();
        if refusal_count < CONFLICTS_BEFORE_RESERVING || guards.is_empty() {
            return Ok(());
        }
        let locks_reads = self.conflicts.has_caller_locks || self.must_merge_preconditions();
        let sent = self.list_sent_preconditions();
        let read = sent.iter().map(|(target, _)| target).filter(|_| locks_reads);
        let targets = Vec::from_iter(read.chain(guards).cloned());
        // The new lock would wait for the previous one.
        let started_at = self.reservation.take().map(|it| it.started_at());
        let duration = estimate_lock_duration(max_attempt_duration);
        let options = ReserveOptions { started_at, duration, ..ReserveOptions::default() };
        self.reservation = match self.lease().reserve_with(&targets, options).await {
            // A credential may have a precondition on a table that it cannot lock.
            Err(error) if error.kind == ErrorKind::Denied => None,
            result => Some(result?),
        };
        Ok(())
    }

    /// Checks the preconditions against stored updates, and moves them to the time of that check.
    /// History that is compacted or in a gap may have had updates, so it is a conflict.
    async fn advance_preconditions(&mut self) -> Result<()> {
        let client = self.lease().client().clone();
        let present = client.get_timestamp().await?;
        let options = QueryOptions { includes_cancelled_rows: true, ..QueryOptions::default() };
        let mut pending = Vec::from_iter(self.preconditions.iter().filter(|it| it.1 < present));
        pending.sort_by_key(|(_, read_timestamp)| *read_timestamp);
        // Each table is scanned once, from the lowest of its read timestamps.
        let (mut start_by_table, mut scans) =
            (BTreeMap::new(), BTreeMap::<_, (Vec<_>, Vec<_>)>::new());
        for (target, read_timestamp) in pending {
            let start = start_by_table.entry(target.collection.id()).or_insert(*read_timestamp);
            scans.entry(*start).or_default().extend([(target.clone(), *read_timestamp)]);
        }
        for (start, (targets, read_timestamps)) in scans {
            let find_conflict = async {
                let mut scan = client
                    .scan_updates_with(&targets, start, ReadTime::At(present), options)
                    .await?;
                while let Some(chunk) = scan.next_chunk().await? {
                    let index = chunk.target_index as usize;
                    if chunk.timestamp > read_timestamps[index] {
                        let problem =
                            format!("{} changed at {}", targets[index].collection, chunk.timestamp);
                        return Ok(Some((problem, read_timestamps[index])));
                    }
                }
                Ok::<_, Error>(None)
            };
            let (problem, read_timestamp) = match find_conflict.await {
                Ok(None) => continue,
                Ok(Some(conflict)) => conflict,
                Err(error) if error.kind == ErrorKind::Compacted => (error.message, start),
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
