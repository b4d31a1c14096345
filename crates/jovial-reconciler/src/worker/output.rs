//! Appends to the output of a view.
//!
//! At every readable timestamp, the output equals the view's function of its inputs. Updates that
//! another worker has already appended are therefore skipped.

use std::hash::{BuildHasher, RandomState};

use jovial_client::{
    AdvanceOutcome, AppendBatch, AppendError, Collection, CollectionDescription, CollectionId,
    Error, ErrorKind, Lease, LeaseOptions, OwnerKind, QueryOptions, ReadTarget, ReadTime, Result,
    Rows, Scan, Timestamp, WriteHandle,
};

use super::dataflow_thread::Updates;
use super::retraction_slots::{RetractionSlot, RetractionSlots};
use crate::list_assignments;
use crate::metrics::METRICS;
use crate::retry::{RETRY_DELAY, is_transient};

/// A retraction of at most this many bytes takes no slot.
const SMALL_RETRACTION_BYTES: usize = 64 << 10;

pub(super) struct ViewOutput {
    lease: Lease,
    writer: WriteHandle,
    upper: Timestamp,
    /// Whether `skip_through` has failed to retract the contents.
    is_retraction_refused: bool,
    retraction_slots: RetractionSlots,
}

/// Returns whether the output has a readable timestamp just below its upper.
pub(super) fn has_contents(description: &CollectionDescription) -> bool {
    description.upper > Timestamp::MIN
        && description.gaps.iter().all(|(_, end)| *end != description.upper)
}

/// Returns whether `source` has contents, and another live worker of `cluster` has its write handle.
/// A worker that stops a view which is assigned elsewhere calls [`release_writer`].
pub(super) async fn is_maintained_by_other_worker(
    lease: &Lease,
    cluster: &str,
    source: &Collection,
) -> Result<bool> {
    let description = lease.client().describe_collection(source).await?;
    match description.writer {
        Some((_, writer)) if writer != lease.id() && has_contents(&description) => {
            let membership =
                lease.client().watch_membership(Some(cluster)).next_membership().await?;
            Ok(membership.members.iter().any(|it| it.lease == writer && !it.is_leaving))
        }
        _ => Ok(false),
    }
}

/// If `lease` has the write handle of `output`, passes it to a new lease and closes that. The store
/// has no other way to release a handle.
pub(super) async fn release_writer(lease: &Lease, output: CollectionId) -> Result<()> {
    let client = lease.client();
    let source = client.resolve_collection_ids(&[output]).await?.remove(0);
    let writer = client.describe_collection(&source).await?.writer;
    let Some((generation, _)) = writer.filter(|(_, writer)| *writer == lease.id()) else {
        return Ok(());
    };
    let options = LeaseOptions::new(OwnerKind::Client, "stopped-view");
    let temporary_lease = client.open_lease(options).await?;
    let result = temporary_lease.open_writer_if(&source, generation).await.map(drop);
    result.and(temporary_lease.close().await)
}

impl ViewOutput {
    /// Supersedes the previous write handle. Fails with `fenced` if the view is assigned to another
    /// worker, and with `conflict` if another worker opens a handle meanwhile.
    ///
    /// A worker that is paused in here cannot supersede its successor. It reads the generation,
    /// then the assignment, and then opens by compare-and-set. If the successor opened before the
    /// first step, the second sees the new assignment; otherwise the third fails.
    pub async fn open(
        lease: &Lease,
        cluster: &str,
        source: &Collection,
        retraction_slots: &RetractionSlots,
    ) -> Result<Self> {
        let description = lease.client().describe_collection(source).await?;
        let generation = description.writer.map_or(0, |(generation, _)| generation);
        let assignments = list_assignments(lease.client(), cluster).await?;
        if !assignments.iter().any(|a| a.view.output.id == source.id() && a.worker == lease.id()) {
            return Err(Error::new(ErrorKind::Fenced, "the view is assigned to another worker"));
        }
        let writer = lease.open_writer_if(source, generation).await?.mark_derived();
        Ok(Self {
            lease: lease.clone(),
            upper: writer.upper(),
            writer,
            is_retraction_refused: false,
            retraction_slots: retraction_slots.clone(),
        })
    }

    pub fn upper(&self) -> Timestamp {
        self.upper
    }

    /// Appends the `updates` at or above the upper, and advances it to `new_upper`. Outlasts store
    /// outages, so that they do not cost a rebuild of the view's state.
    pub async fn append_updates(&mut self, updates: Updates, new_upper: Timestamp) -> Result<()> {
        while self.upper < new_upper {
            let append = async {
                let mut batch = self.writer.begin_append();
                for (timestamp, rows) in updates.iter().filter(|update| update.0 >= self.upper) {
                    write_rows(&mut batch, *timestamp, rows, 1)
                        .await
                        .map_err(AppendError::Other)?;
                }
                batch.compare_and_append(self.upper, new_upper).await
            };
            match append.await {
                Ok(()) => {
                    self.upper = new_upper;
                    METRICS.appends.inc();
                }
                // An earlier attempt with an unknown outcome took effect. Any other upper means
                // that the store has lost appends, which `updates` does not have.
                Err(AppendError::UpperMismatch { current_upper }) if current_upper == new_upper => {
                    self.upper = new_upper;
                }
                Err(AppendError::Other(error)) if is_transient(error.kind) => {
                    tracing::warn!(%error, "retrying an append");
                    tokio::time::sleep(error.get_retry_delay().unwrap_or(RETRY_DELAY)).await;
                }
                Err(error) => return Err(error.into()),
            }
        }
        Ok(())
    }

    /// Like `append_updates` with no updates and no waiting read, so it shares packets with the other views.
    pub async fn advance_upper(&mut self, new_upper: Timestamp) -> Result<()> {
        let results = self.lease.client().advance_sources(&[(&self.writer, new_upper)]).await;
        if results == [Ok(AdvanceOutcome::Advanced)] {
            self.upper = new_upper;
            METRICS.appends.inc();
        }
        // This settles any other result.
        self.append_updates(Updates::new(), new_upper).await
    }

    /// Makes `contents` the output at `timestamp`, which must be at or above the upper, and marks
    /// the timestamps from the upper to `timestamp` as never computed.
    pub async fn replace_contents(
        &mut self,
        timestamp: Timestamp,
        contents: &[(Timestamp, Rows)],
    ) -> Result<()> {
        let (mut batch, _slot) = self.retract_contents(timestamp).await?;
        for (_, rows) in contents {
            write_rows(&mut batch, timestamp, rows, 1).await?;
        }
        batch.set_readable_from(timestamp);
        batch.compare_and_append(self.upper, timestamp.next()).await?;
        self.upper = timestamp.next();
        Ok(())
    }

    /// Marks the timestamps from the upper through `timestamp` as never computed, and empties the
    /// output. If a storage quota refuses that, the rows stay inside the gap, where nobody reads
    /// them, for a later `ViewOutput` to retract: the gap must not wait, as it releases the inputs.
    pub async fn skip_through(&mut self, timestamp: Timestamp) -> Result<()> {
        if self.upper > timestamp {
            return Ok(());
        }
        if !self.is_retraction_refused {
            match async {
                let (batch, _slot) = self.retract_contents(timestamp).await?;
                self.append_gap(batch, timestamp).await
            }
            .await
            {
                Err(error) if error.kind == ErrorKind::Invalid => {
                    tracing::warn!(%error, "cannot retract the rows of the view");
                    self.is_retraction_refused = true;
                }
                result => result?,
            }
        }
        if self.is_retraction_refused {
            self.append_gap(self.writer.begin_append(), timestamp).await?;
        }
        self.upper = timestamp.next();
        Ok(())
    }

    async fn append_gap(&self, mut batch: AppendBatch<'_>, timestamp: Timestamp) -> Result<()> {
        batch.set_readable_from(timestamp.next());
        Ok(batch.compare_and_append(self.upper, timestamp.next()).await?)
    }

    /// Begins an append that empties the output at `timestamp`. Keep the slot until the append has ended.
    async fn retract_contents(
        &self,
        timestamp: Timestamp,
    ) -> Result<(AppendBatch<'_>, Option<RetractionSlot>)> {
        let name = self.writer.source().name();
        let tenant = name.split_once('/').map_or(name, |(tenant, _)| tenant);
        let mut slot = None;
        'scan: loop {
            let (mut batch, mut byte_count) = (self.writer.begin_append(), 0);
            if self.upper > Timestamp::MIN {
                let mut contents = self.scan_contents().await?;
                while let Some(chunk) = contents.next_chunk().await? {
                    byte_count += chunk.rows.byte_count();
                    if byte_count > SMALL_RETRACTION_BYTES && slot.is_none() {
                        // A view that waits keeps no rows in memory.
                        drop((batch, contents, chunk));
                        slot = Some(self.retraction_slots.acquire_slot(tenant).await);
                        continue 'scan;
                    }
                    write_rows(&mut batch, timestamp, &chunk.rows, -1).await?;
                }
            }
            return Ok((batch, slot));
        }
    }

    /// Returns whether the output just below its upper has the checksum of `contents`.
    pub async fn matches_contents(&self, contents: &[(Timestamp, Rows)]) -> Result<bool> {
        let (hasher, mut difference) = (RandomState::new(), 0i128);
        for (_, rows) in contents {
            difference = difference.wrapping_add(compute_checksum(&hasher, rows).await);
        }
        let mut stored = self.scan_contents().await?;
        while let Some(chunk) = stored.next_chunk().await? {
            difference = difference.wrapping_sub(compute_checksum(&hasher, &chunk.rows).await);
        }
        Ok(difference == 0)
    }

    async fn scan_contents(&self) -> Result<Scan> {
        // The upper may be inside the gap that a publication or a forced recovery left.
        let options = QueryOptions { can_read_gaps: true, ..QueryOptions::default() };
        let (client, timestamp) = (self.lease.client(), self.upper.previous());
        let outputs = std::slice::from_ref(self.writer.source());
        let output = &client.attach_history_versions(outputs, timestamp).await?[0];
        client.scan_with(&[ReadTarget::all(output)], ReadTime::At(timestamp), options).await
    }
}

/// The checksum is linear in the counts, so the order and consolidation of `rows` do not affect it.
async fn compute_checksum(hasher: &RandomState, rows: &Rows) -> i128 {
    let mut checksum = 0i128;
    for row in rows.iter() {
        let hash = i128::from(hasher.hash_one((row.key, row.value)));
        checksum = checksum.wrapping_add(hash * i128::from(row.diff));
        tokio::task::coop::consume_budget().await;
    }
    checksum
}

async fn write_rows(
    batch: &mut AppendBatch<'_>,
    timestamp: Timestamp,
    rows: &Rows,
    sign: i64,
) -> Result<()> {
    for row in rows.iter() {
        let diff = row.diff.checked_mul(sign).ok_or_else(|| {
            Error::invalid(format!("a count cannot be negated in 64 bits: count={}", row.diff))
        })?;
        batch.write(timestamp, row.key, row.value, diff);
        batch.stage().await?;
    }
    Ok(())
}
