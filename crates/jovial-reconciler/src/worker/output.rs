//! Appends to the output of a view.
//!
//! Invariant: at every readable timestamp, and so at `upper - 1`, the output equals the view's
//! function of its inputs. Updates that another worker has already appended are therefore skipped.

use jovial_client::{
    AppendBatch, AppendError, Collection, Error, ErrorKind, Lease, ReadTarget, ReadTime, Result,
    Rows, Timestamp, WriteHandle,
};

use super::dataflow_thread::Updates;
use crate::list_assignments;
use crate::metrics::METRICS;
use crate::retry::{RETRY_DELAY, is_transient};

pub(super) struct ViewOutput {
    lease: Lease,
    writer: WriteHandle,
    upper: Timestamp,
}

impl ViewOutput {
    /// Supersedes the previous write handle. Fails with `fenced` if the view is assigned to another
    /// worker, and with `conflict` if another worker opens a handle meanwhile.
    ///
    /// A worker that is paused in here cannot supersede its successor. It reads the generation,
    /// then the assignment, and then opens by compare-and-set. If the successor opened before the
    /// first step, the second sees the new assignment; otherwise the third fails.
    pub async fn open(lease: &Lease, cluster: &str, source: &Collection) -> Result<Self> {
        let description = lease.client().describe_collection(source).await?;
        let generation = description.writer.map_or(0, |(generation, _)| generation);
        let assignments = list_assignments(lease.client(), cluster).await?;
        if !assignments.iter().any(|a| a.view.output.id == source.id() && a.worker == lease.id()) {
            return Err(Error::new(ErrorKind::Fenced, "the view is assigned to another worker"));
        }
        let writer = lease.open_writer_if(source, generation).await?;
        Ok(Self { lease: lease.clone(), upper: writer.upper(), writer })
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
                // An earlier attempt with an unknown outcome took effect.
                Err(AppendError::UpperMismatch { current_upper }) => self.upper = current_upper,
                Err(AppendError::Other(error)) if is_transient(error.kind) => {
                    tracing::warn!(%error, "retrying an append");
                    tokio::time::sleep(error.retry_after.unwrap_or(RETRY_DELAY)).await;
                }
                Err(AppendError::Other(error)) => return Err(error),
            }
        }
        Ok(())
    }

    /// Makes `contents` the output at `timestamp`, which must be at or above the upper, and marks
    /// the timestamps from the upper to `timestamp` as never computed.
    pub async fn replace_contents(
        &mut self,
        timestamp: Timestamp,
        contents: &[(Timestamp, Rows)],
    ) -> Result<()> {
        let mut batch = self.writer.begin_append();
        if self.upper > Timestamp::MIN {
            let targets = [ReadTarget::all(self.writer.source())];
            let time = ReadTime::At(self.upper.previous());
            let mut previous_contents = self.lease.client().scan(&targets, time).await?;
            while let Some(chunk) = previous_contents.next_chunk().await? {
                write_rows(&mut batch, timestamp, &chunk.rows, -1).await?;
            }
        }
        for (_, rows) in contents {
            write_rows(&mut batch, timestamp, rows, 1).await?;
        }
        batch.set_readable_from(timestamp);
        batch.compare_and_append(self.upper, timestamp.next()).await?;
        self.upper = timestamp.next();
        Ok(())
    }
}

async fn write_rows(
    batch: &mut AppendBatch<'_>,
    timestamp: Timestamp,
    rows: &Rows,
    sign: i64,
) -> Result<()> {
    for row in rows.iter() {
        batch.write(timestamp, row.key, row.value, row.diff.wrapping_mul(sign));
        batch.stage().await?;
    }
    Ok(())
}
