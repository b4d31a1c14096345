//! The immutable, durable state of a group.

use std::collections::BTreeSet;
use std::sync::Arc;
use std::sync::atomic::Ordering::Relaxed;

use jovial_core::storage::Checkpoint;
use jovial_types::{CollectionId, Timestamp};
use rustc_hash::FxHashMap;

use crate::batch::{BatchFile, Run};
use crate::edits::{Alias, Edits, Owner};
use crate::source::Source;
use crate::update::TimeBounds;

#[derive(Clone, Debug, Default)]
pub(crate) struct Sinces(pub FxHashMap<CollectionId, Timestamp>);

impl Sinces {
    pub fn get(&self, owner: Owner) -> Timestamp {
        match owner {
            Owner::Collection(collection) => self.0.get(&collection).copied().unwrap_or_default(),
            Owner::Stage(_) => Timestamp::MIN,
        }
    }
}

/// A batch file, with the edits since it was written.
#[derive(Clone)]
pub(crate) struct Batch {
    pub file: Arc<BatchFile>,
    pub edits: Arc<Edits>,
    /// True if the file is the result of merging all files of its group.
    pub is_fully_merged: bool,
}

impl Batch {
    pub fn new(file: Arc<BatchFile>, is_fully_merged: bool) -> Self {
        Self { file, edits: Arc::default(), is_fully_merged }
    }

    /// Returns the batch after `later`, or `None` if none of its data is left.
    pub fn apply_edits(&self, later: &Edits) -> Option<Self> {
        let mut batch = self.clone();
        if !later.is_empty() {
            let edits = Arc::make_mut(&mut batch.edits);
            edits.extend(later);
            edits.restrict(|owner| !self.file.find_runs(owner).is_empty());
            batch.file = self.file.drop_owners(&edits.list_dropped_owners());
        }
        let has_data = batch.list_live_runs().next().is_some();
        has_data.then_some(batch)
    }

    /// Returns the runs that were not dropped, each with its present owner and highest timestamp.
    pub fn list_live_runs(&self) -> impl Iterator<Item = (Owner, Timestamp, &Run)> {
        let unedited = self.file.runs.iter().filter(|run| !self.edits.is_cleared(run.owner));
        let committed = self.edits.list_commits().flat_map(|(collection, stage, timestamp)| {
            let runs = &self.file.runs[self.file.find_runs(Owner::Stage(stage))];
            runs.iter().map(move |run| {
                (Owner::Collection(collection), timestamp.unwrap_or(run.bounds.max), run)
            })
        });
        unedited.map(|run| (run.owner, run.bounds.max, run)).chain(committed)
    }

    /// Adds to `sources` the runs of `alias` that overlap `window`.
    pub fn collect_runs(&self, alias: Alias, window: TimeBounds, sources: &mut Vec<Source>) {
        for Alias { owner, timestamp } in self.edits.translate(alias) {
            if timestamp.unwrap_or(self.file.max_timestamp) >= window.min {
                let runs = self.file.find_runs(owner);
                let runs = runs.map(|index| Source::from_run(self.file.clone(), index, timestamp));
                sources.extend(runs.filter(|source| window.overlaps(source.bounds())));
            }
        }
    }
}

/// A checkpoint with its data. Only the empty version has no checkpoint.
#[derive(Clone, Default)]
pub(crate) struct Version {
    pub checkpoint: Option<Checkpoint>,
    pub sinces: Arc<Sinces>,
    pub batches: Vec<Batch>,
}

impl Version {
    pub fn collect_runs(&self, aliases: &[Alias], window: TimeBounds, sources: &mut Vec<Source>) {
        for batch in &self.batches {
            aliases.iter().for_each(|alias| batch.collect_runs(*alias, window, sources));
        }
    }

    /// Starts to load what a search for a key range of `collection` needs. Each pass has independent
    /// misses of the CPU's cache, so its time hardly depends on the number of files.
    pub fn prefetch_runs(&self, collection: CollectionId) {
        let files = self.batches.iter().map(|batch| &*batch.file);
        let runs =
            Vec::from_iter(files.map(|it| (it, it.find_runs(Owner::Collection(collection)))));
        let runs = runs.iter().filter(|(_, indexes)| !indexes.is_empty());
        runs.clone().for_each(|(file, indexes)| file.prefetch_runs(indexes.clone()));
        runs.for_each(|(file, indexes)| file.prefetch_summaries(indexes.clone()));
    }

    /// Lists the collections that have runs here and that `edits` drop.
    pub fn list_dropped_collections(&self, edits: &Edits) -> BTreeSet<CollectionId> {
        let runs = self.batches.iter().flat_map(Batch::list_live_runs);
        let dropped = runs.filter_map(|(owner, ..)| match owner {
            Owner::Collection(collection) if edits.is_cleared(owner) => Some(collection),
            _ => None,
        });
        dropped.collect()
    }

    pub fn disk_bytes(&self) -> u64 {
        let files = self.batches.iter().map(|batch| &batch.file);
        files.map(|batch| batch.size() - batch.file.punched_bytes.load(Relaxed)).sum()
    }
}
