//! Merges the sources of each owner into the runs of a new batch file, for flushes and compaction.
//!
//! Above the since, a row whose diffs cancel at one timestamp stays with a diff of 0. It is a write that
//! a precondition must see.

use std::sync::Arc;

use jovial_types::{GroupId, Timestamp};

use crate::batch::{BatchFile, BatchWriter, Run, Section, SectionWriter};
use crate::edits::Owner;
use crate::error::Result;
use crate::file_store::{FileStore, FileWriter};
use crate::merge::Merge;
use crate::source::Source;
use crate::update::{TimeBounds, Update, View, split_sum};

/// The input consumed between calls of the progress callback.
pub(crate) const PROGRESS_INTERVAL_BYTES: usize = 512 << 10;

#[derive(Default)]
struct RunWriter {
    section: SectionWriter,
    bounds: TimeBounds,
    retraction_bytes: u64,
}

impl RunWriter {
    fn push(&mut self, output: &mut FileWriter, update: Update<'_>, sum: i128) -> Result<()> {
        self.bounds.include(update.timestamp);
        if sum <= 0 {
            self.retraction_bytes += update.byte_count() as u64;
        }
        self.push_to_section(output, update, sum)
    }

    /// Writes the row and the timestamp of `update`, as often as `sum` needs.
    fn push_to_section(
        &mut self,
        output: &mut FileWriter,
        update: Update<'_>,
        sum: i128,
    ) -> Result<()> {
        split_sum(sum).try_for_each(|diff| self.section.push(output, &Update { diff, ..update }))
    }

    /// Returns the run unless it is empty, and resets the writer.
    fn finish(&mut self, output: &mut FileWriter, owner: Owner) -> Result<Option<Run>> {
        let by_key = self.section.finish(output)?;
        let bounds = std::mem::take(&mut self.bounds);
        let retraction_bytes = std::mem::take(&mut self.retraction_bytes);
        let run = Run { owner, bounds, retraction_bytes, by_key, by_time: None, net: None };
        Ok((by_key.byte_count > 0).then_some(run))
    }
}

pub(crate) struct Consolidator<F> {
    writer: BatchWriter,
    base: RunWriter,
    history: RunWriter,
    unreported_bytes: usize,
    /// Gets the size of the output so far. An error abandons the file.
    on_progress: F,
}

impl<F: FnMut(u64) -> Result<()>> Consolidator<F> {
    pub fn create(store: &Arc<FileStore>, group: GroupId, on_progress: F) -> Result<Self> {
        let writer = BatchWriter::create(store, group)?;
        let (base, history) = Default::default();
        Ok(Self { writer, base, history, unreported_bytes: 0, on_progress })
    }

    /// Writes the runs of `owner`. Owners must be added in increasing order.
    pub fn add_owner(&mut self, owner: Owner, sources: &[Source], since: Timestamp) -> Result<()> {
        self.base.section.summary.get_or_insert_default();
        self.history.section.summary.get_or_insert_default();
        let max_cancelled_bytes = self.write_key_sections(owner, sources, since)?;
        if let Some(base) = self.base.finish(&mut self.writer.output, owner)? {
            self.writer.add_run(base, self.base.section.summary.get_or_insert_default());
        }
        let Some(mut run) = self.history.finish(&mut self.writer.output, owner)? else {
            return Ok(());
        };
        let mut summary = self.history.section.summary.take().unwrap_or_default();
        let tuning = &self.writer.output.file.store.tuning;
        let needs_net = max_cancelled_bytes > tuning.cancelled_limit_bytes;
        if !run.bounds.is_single() && run.by_key.byte_count > tuning.sortable_run_bytes {
            run.by_time = Some(Box::new(self.write_time_section(sources, since)?));
        }
        if needs_net {
            run.net = Some(Box::new(self.write_net_section(sources, since)?));
        }
        self.writer.add_run(run, &mut summary);
        self.history.section.summary = Some(summary);
        Ok(())
    }

    /// Fills `base` and `history`. Returns the most by which the cancelled bytes of `history` exceed
    /// its live bytes in any key range: what a read of that range would scan in vain.
    fn write_key_sections(
        &mut self,
        owner: Owner,
        sources: &[Source],
        since: Timestamp,
    ) -> Result<u64> {
        let mut merge = Merge::open(sources, View::Key, None)?;
        let (mut base_sum, mut history_sum) = (None, 0);
        let (mut cancelled_bytes, mut max_cancelled_bytes) = (0_u64, 0);
        while merge.advance()? {
            let update = merge.update();
            let byte_count = update.byte_count() as u64;
            if update.timestamp <= since {
                *base_sum.get_or_insert(0) += merge.sum;
            } else {
                history_sum += merge.sum;
                cancelled_bytes += byte_count;
                self.history.push(&mut self.writer.output, update, merge.sum)?;
            }
            if !merge.has_more_of_row {
                let base_update = Update { timestamp: Timestamp::MIN, ..update };
                // A stage's rows get their timestamp later.
                if let Some(sum) =
                    base_sum.filter(|it| *it != 0 || matches!(owner, Owner::Stage(_)))
                {
                    self.base.push(&mut self.writer.output, base_update, sum)?;
                }
                if history_sum != 0 {
                    cancelled_bytes = cancelled_bytes.saturating_sub(2 * byte_count);
                }
                max_cancelled_bytes = max_cancelled_bytes.max(cancelled_bytes);
                (base_sum, history_sum) = (None, 0);
            }
            self.report_progress(&mut merge)?;
        }
        Ok(max_cancelled_bytes)
    }

    fn write_time_section(&mut self, sources: &[Source], since: Timestamp) -> Result<Section> {
        let start = Update { timestamp: since.next(), ..Update::default() };
        let mut merge = Merge::open(sources, View::Time, Some(start))?;
        while merge.advance()? {
            self.history.push_to_section(&mut self.writer.output, merge.update(), merge.sum)?;
            self.report_progress(&mut merge)?;
        }
        self.history.section.finish(&mut self.writer.output)
    }

    fn write_net_section(&mut self, sources: &[Source], since: Timestamp) -> Result<Section> {
        let sources = sources.iter().filter(|source| source.bounds().max > since);
        let mut merge = Merge::open(&sources.cloned().collect::<Vec<_>>(), View::Key, None)?;
        while let Some(sum) = merge.sum_next_row(|timestamp| timestamp > since)? {
            if sum != 0 {
                let update = Update { timestamp: Timestamp::MIN, ..merge.update() };
                self.history.push_to_section(&mut self.writer.output, update, sum)?;
            }
            self.report_progress(&mut merge)?;
        }
        self.history.section.finish(&mut self.writer.output)
    }

    fn report_progress(&mut self, merge: &mut Merge) -> Result<()> {
        self.unreported_bytes += std::mem::take(&mut merge.scanned_bytes);
        if self.unreported_bytes < PROGRESS_INTERVAL_BYTES {
            return Ok(());
        }
        self.unreported_bytes = 0;
        (self.on_progress)(self.writer.output.size())
    }

    /// Syncs and returns the file, unless it would be empty.
    pub fn finish(self) -> Result<Option<Arc<BatchFile>>> {
        self.writer.finish()
    }
}
