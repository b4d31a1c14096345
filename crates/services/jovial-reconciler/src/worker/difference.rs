//! What turns the stored output of a view's old definition into the output of its new one.
//!
//! The old definition goes on appending while the difference is staged. Both sides are then followed
//! from the snapshot's timestamp, so only their last updates are staged after the old one is fenced.

use std::collections::BTreeMap;
use std::sync::atomic::{AtomicBool, Ordering};

use jovial_client::{
    Collection, Error, ErrorKind, Lease, Listen, ListenStart, ReadTarget, ReadTime, Result, Row,
    Rows, Timestamp, UntimedUpdates, WriteHandle,
};

use super::computation::Computation;
use super::output::narrow_count;

pub(super) struct Difference {
    staged: UntimedUpdates,
    /// The output's updates, each of which is subtracted.
    stored: Listen,
    stored_upper: Timestamp,
}

impl Difference {
    /// Stages the difference at the snapshot's timestamp, and takes the contents of `computation`.
    pub async fn stage_snapshot(
        lease: &Lease,
        source: &Collection,
        computation: &mut Computation,
    ) -> Result<Self> {
        let timestamp = computation.inputs.snapshot_timestamp();
        let sources = std::slice::from_ref(source);
        let listen = async {
            let versioned = lease.client().attach_history_versions(sources, timestamp).await?;
            let start = ListenStart::Snapshot(ReadTime::At(timestamp));
            lease.listen(&[ReadTarget::all(&versioned[0])], start).await
        };
        let stored = listen.await.map_err(translate_gap)?;
        let staged = lease.begin_untimed_updates(source);
        let mut difference = Self { staged, stored, stored_upper: Timestamp::MIN };
        difference.stage_rows(&computation.take_contents(), timestamp.next()).await?;
        Ok(difference)
    }

    /// Extends the difference to the output's updates below `stored_end`, which must not be above
    /// its upper, and to the computed ones below `computed_end`.
    pub async fn catch_up(
        &mut self,
        computation: &mut Computation,
        stored_end: Timestamp,
        computed_end: Timestamp,
    ) -> Result<()> {
        while let Some(rows) = computation.take_rows_below(computed_end).await? {
            self.stage_rows(&[rows], Timestamp::MIN).await?;
        }
        self.stored.request_progress(stored_end.previous());
        self.stage_rows(&[], stored_end).await
    }

    /// Stages `computed` less the output's next updates below `stored_end`. Equal rows cancel.
    async fn stage_rows(&mut self, computed: &[Rows], stored_end: Timestamp) -> Result<()> {
        // A lookup by a stored row borrows for less time, which only a shared reference allows.
        let mut counts = BTreeMap::<(&[u8], &[u8]), (i64, AtomicBool)>::new();
        for rows in computed {
            for Row { key, value, diff } in rows.iter() {
                let (count, _) = counts.entry((key, value)).or_default();
                *count = narrow_count(i128::from(*count) + i128::from(diff))?;
                tokio::task::coop::consume_budget().await;
            }
        }
        while self.stored_upper < stored_end {
            let batch = self.stored.next_batch().await.map_err(translate_gap)?;
            for chunk in &batch.updates {
                for Row { key, value, diff } in chunk.rows.iter() {
                    let unstaged = counts.get(&(key, value));
                    let unstaged = unstaged.filter(|it| !it.1.swap(true, Ordering::Relaxed));
                    let count = unstaged.map_or(0, |it| i128::from(it.0)) - i128::from(diff);
                    self.stage_row(key, value, count).await?;
                }
            }
            self.stored_upper = batch.upper;
        }
        for ((key, value), (count, is_staged)) in counts {
            self.stage_row(key, value, if is_staged.into_inner() { 0 } else { count.into() })
                .await?;
        }
        Ok(())
    }

    async fn stage_row(&mut self, key: &[u8], value: &[u8], count: i128) -> Result<()> {
        if count != 0 {
            self.staged.write(key, value, narrow_count(count)?);
            self.staged.stage().await?;
        }
        tokio::task::coop::consume_budget().await;
        Ok(())
    }

    /// Appends the difference at the upper of `writer`, which must be exclusive.
    pub async fn append(
        mut self,
        computation: &mut Computation,
        writer: &WriteHandle,
    ) -> Result<()> {
        let timestamp = writer.upper();
        self.catch_up(computation, timestamp, timestamp.next()).await?;
        Ok(writer.append_untimed(self.staged, timestamp).await?)
    }
}

/// A gap that the old definition has left is no failure of the new one, which starts again above it.
fn translate_gap(error: Error) -> Error {
    match error.kind {
        ErrorKind::Compacted => Error::new(ErrorKind::Conflict, error.message),
        _ => error,
    }
}
