//! Appends to the output of a view.
//!
//! At every readable timestamp, the output equals the view's function of its inputs. Updates that
//! another worker has already appended are therefore skipped.

use std::hash::{BuildHasher, RandomState};

use jovial_client::{
    AdvanceOutcome, AppendBatch, AppendError, Client, Collection, CollectionDescription, Error,
    ErrorKind, Lease, QueryOptions, ReadTarget, ReadTime, Result, Rows, Scan, Timestamp,
    WriteHandle,
};

use super::computation::Computation;
use super::dataflow_thread::Updates;
use super::retraction_slots::{RetractionSlot, RetractionSlots};
use crate::metrics::METRICS;
use crate::retry::{RETRY_DELAY, is_transient};

/// A retraction of at most this many bytes takes no slot.
const SMALL_RETRACTION_BYTES: usize = 64 << 10;

pub(super) struct ViewOutput {
    lease: Lease,
    writer: WriteHandle,
    /// Whether `skip_through` has failed to retract the contents.
    is_retraction_refused: bool,
    retraction_slots: RetractionSlots,
}

/// Returns whether the output has a readable timestamp just below its upper.
pub(super) fn has_contents(description: &CollectionDescription) -> bool {
    description.upper > Timestamp::MIN
        && description.gaps.iter().all(|(_, end)| *end != description.upper)
}

impl ViewOutput {
    pub fn new(lease: &Lease, writer: WriteHandle, retraction_slots: &RetractionSlots) -> Self {
        Self {
            lease: lease.clone(),
            writer: writer.mark_derived(),
            is_retraction_refused: false,
            retraction_slots: retraction_slots.clone(),
        }
    }

    pub fn writer(&self) -> &WriteHandle {
        &self.writer
    }

    /// Returns the highest upper that the output is known to have.
    pub fn upper(&self) -> Timestamp {
        self.writer.upper()
    }

    /// Appends the `updates` at or above the upper, until that is at least `new_upper`. Outlasts store
    /// outages, so that they do not cost a rebuild of the view's state.
    pub async fn append_updates(&mut self, updates: Updates, new_upper: Timestamp) -> Result<()> {
        while self.upper() < new_upper {
            let upper = self.upper();
            let append = async {
                let mut batch = self.writer.begin_append();
                for (timestamp, rows) in updates.iter().filter(|update| update.0 >= upper) {
                    write_rows(&mut batch, *timestamp, rows, 1)
                        .await
                        .map_err(AppendError::Other)?;
                }
                batch.compare_and_append(upper, new_upper).await
            };
            match append.await {
                Ok(()) => _ = METRICS.appends.inc(),
                // Another replica was first, or an earlier attempt with an unknown outcome took
                // effect. A lower upper means that the store has lost appends, which `updates` lacks.
                Err(AppendError::UpperMismatch { current_upper }) if current_upper > upper => {}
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
            METRICS.appends.inc();
        }
        // This settles any other result.
        self.append_updates(Updates::new(), new_upper).await
    }

    /// Writes the whole contents of `computation` at its snapshot's timestamp, or at the upper if that
    /// is later, and marks the timestamps in between as never computed. The handle must be exclusive.
    pub async fn replace_contents(&mut self, computation: &mut Computation) -> Result<()> {
        let timestamp = computation.inputs.snapshot_timestamp().max(self.upper());
        let (mut batch, _slot) = self.retract_contents(timestamp).await?;
        while let Some(rows) = computation.take_rows_below(timestamp.next()).await? {
            write_rows(&mut batch, timestamp, &rows, 1).await?;
        }
        batch.set_readable_from(timestamp);
        Ok(batch.compare_and_append(self.upper(), timestamp.next()).await?)
    }

    /// Marks the timestamps from the upper through `timestamp` as never computed, and empties the
    /// output. If a storage quota refuses that, the rows stay inside the gap, where nobody reads
    /// them, for a later `ViewOutput` to retract: the gap must not wait, as it releases the inputs.
    pub async fn skip_through(&mut self, timestamp: Timestamp) -> Result<()> {
        if self.upper() > timestamp {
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
        Ok(())
    }

    async fn append_gap(&self, mut batch: AppendBatch<'_>, timestamp: Timestamp) -> Result<()> {
        batch.set_readable_from(timestamp.next());
        Ok(batch.compare_and_append(self.upper(), timestamp.next()).await?)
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
            if self.upper() > Timestamp::MIN {
                let (client, source) = (self.lease.client(), self.writer.source());
                let mut contents = scan_contents(client, source, self.upper().previous()).await?;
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
}

/// Returns whether `source` has the checksum of `contents` at `timestamp`.
pub(super) async fn matches_contents(
    client: &Client,
    source: &Collection,
    timestamp: Timestamp,
    contents: &[&Rows],
) -> Result<bool> {
    let (hasher, mut difference) = (RandomState::new(), 0i128);
    for rows in contents {
        difference = difference.wrapping_add(compute_checksum(&hasher, rows).await);
    }
    let mut stored = scan_contents(client, source, timestamp).await?;
    while let Some(chunk) = stored.next_chunk().await? {
        difference = difference.wrapping_sub(compute_checksum(&hasher, &chunk.rows).await);
    }
    Ok(difference == 0)
}

async fn scan_contents(client: &Client, source: &Collection, timestamp: Timestamp) -> Result<Scan> {
    // The upper may be inside the gap that a publication or a forced recovery left.
    let options = QueryOptions { can_read_gaps: true, ..QueryOptions::default() };
    let versioned = client.attach_history_versions(std::slice::from_ref(source), timestamp).await?;
    client.scan_with(&[ReadTarget::all(&versioned[0])], ReadTime::At(timestamp), options).await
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
    sign: i128,
) -> Result<()> {
    for row in rows.iter() {
        let diff = narrow_count(i128::from(row.diff) * sign)?;
        batch.write(timestamp, row.key, row.value, diff);
        batch.stage().await?;
    }
    Ok(())
}

pub(super) fn narrow_count(count: i128) -> Result<i64> {
    i64::try_from(count)
        .map_err(|_| Error::invalid(format!("a change of a count exceeds 64 bits: count={count}")))
}
