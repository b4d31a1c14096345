//! Reads of several collections at one timestamp. A read is exact or refused.

mod buffer_pool;
mod history;
mod listen;
mod pager;
mod pushed;
mod refresh;
mod split;
mod staleness;
mod time;

use std::collections::VecDeque;
use std::time::Duration;

use jovial_proto::read::{QueryOptions, ReadChunk, ReadTime};
use jovial_types::{CollectionKind, Error, ErrorKind, KeyRange, Result, Row, Rows, Timestamp};
use tokio::sync::{SetOnce, mpsc};
use tokio::time::Instant;
use tokio_util::task::AbortOnDropHandle;

pub use self::buffer_pool::BufferPool;
pub(crate) use self::history::HandleHistory;
pub use self::listen::{Listen, ListenBatch, ListenOptions, ListenStart};
use self::pager::Pager;
pub use self::split::SnapshotSplit;
pub(crate) use self::staleness::StalenessBounds;
use crate::backoff::retry_transient;
use crate::{Client, Collection, HoldMode, ReadHold};

/// How often a read picks a new timestamp because the previous one was compacted meanwhile.
const MAX_TIMESTAMP_CHOICES: u32 = 3;
/// A choice for tables that is compacted after this long, or after a move, does not count toward that limit.
const MIN_COMPACTION_DELAY: Duration = Duration::from_millis(500);
/// How long a read waits for a source before it holds its targets. Sinces advance once a second.
const MAX_UNHELD_WAIT: Duration = Duration::from_millis(500);

type Page = Vec<ReadChunk>;

/// A part of a collection to read.
#[derive(Clone, Debug)]
pub struct ReadTarget {
    /// The collection.
    pub collection: Collection,
    /// The keys.
    pub range: KeyRange,
    /// `Some((index, count))` selects one of `count` disjoint shares of the keys.
    pub shard: Option<(u32, u32)>,
}

impl ReadTarget {
    /// Selects every key.
    pub fn all(collection: &Collection) -> Self {
        Self::range(collection, KeyRange::all())
    }

    /// Selects the keys in `range`.
    pub fn range(collection: &Collection, range: KeyRange) -> Self {
        Self { collection: collection.clone(), range, shard: None }
    }

    /// Selects one key.
    pub fn key(collection: &Collection, key: &[u8]) -> Self {
        Self::range(collection, KeyRange::single(key.to_vec()))
    }

    /// Keeps share `index` of `count`, so that workers can split a snapshot. Equal keys of
    /// different collections are in the same share.
    #[must_use]
    pub fn with_shard(self, index: u32, count: u32) -> Self {
        Self { shard: Some((index, count)), ..self }
    }

    /// Fails with `Invalid` if the range is reversed or the shard does not exist.
    pub(crate) fn validate(&self) -> Result<()> {
        let Self { collection, range: KeyRange { start, end }, shard } = self;
        if let Some(end) = end.as_ref().filter(|end| *end < start) {
            return Err(Error::invalid(format!(
                "a key range of {collection} ends below its start: start=\"{}\", end=\"{}\"",
                start.escape_ascii(),
                end.escape_ascii()
            )));
        }
        match shard {
            Some((index, count)) if index >= count => Err(Error::invalid(format!(
                "shard index must be below the count: index={index}, count={count}"
            ))),
            _ => Ok(()),
        }
    }
}

/// The contents of several targets at one timestamp.
#[derive(Clone, Debug)]
pub struct Snapshot {
    timestamp: Timestamp,
    history_version: Option<u64>,
    rows_by_target: Vec<Vec<Rows>>,
}

impl Snapshot {
    /// Returns the timestamp of the read.
    pub fn timestamp(&self) -> Timestamp {
        self.timestamp
    }

    /// See [`Scan::history_version`].
    pub fn history_version(&self) -> Option<u64> {
        self.history_version
    }

    /// Returns the rows of a target, in order of key and value. `diff` is the row's count, which
    /// is never zero. Panics if the read had no target at `target_index`.
    pub fn rows(&self, target_index: usize) -> impl Iterator<Item = Row<'_>> {
        self.rows_by_target[target_index].iter().flat_map(Rows::iter)
    }
}

/// A read in progress, which keeps about one page per partition in memory.
#[derive(Debug)]
pub struct Scan {
    timestamp: Timestamp,
    /// The targets' sources with their history versions, if all of those are known.
    versioned_collections: Vec<Collection>,
    chunks: VecDeque<ReadChunk>,
    /// The task that fetches the later pages, one ahead of the consumer. An empty page ends them.
    later_pages: Option<(mpsc::Receiver<Result<Page>>, AbortOnDropHandle<()>)>,
    /// What ended the read early. Every later call returns it.
    error: Option<Error>,
}

impl Scan {
    /// Returns the timestamp of the read.
    pub fn timestamp(&self) -> Timestamp {
        self.timestamp
    }

    /// Returns the version to store with [`Self::timestamp`], for the options of a later read or listen
    /// of the same collections. It is `None` if no target is a source, or if the caller gave a
    /// timestamp that needed none.
    pub fn history_version(&self) -> Option<u64> {
        Collection::combine_history_versions(&self.versioned_collections)
    }

    /// Returns the collections that [`Self::history_version`] covers, each with its own version.
    pub fn versioned_collections(&self) -> &[Collection] {
        &self.versioned_collections
    }

    /// Returns more rows, or `None` when the read is complete. The chunks of one target are in
    /// order, and those of different targets interleave. Cancelling the call loses nothing.
    pub async fn next_chunk(&mut self) -> Result<Option<ReadChunk>> {
        if let Some(error) = &self.error {
            return Err(error.clone());
        }
        if let (true, Some((pages, _))) = (self.chunks.is_empty(), &mut self.later_pages) {
            let page = pages.recv().await.unwrap_or_else(|| Err(build_stopped_error()));
            self.chunks = page.inspect_err(|error| self.error = Some(error.clone()))?.into();
            if self.chunks.is_empty() {
                self.later_pages = None;
            }
        }
        Ok(self.chunks.pop_front())
    }

    async fn collect_rows(mut self, target_count: usize) -> Result<Snapshot> {
        let mut rows_by_target = vec![Vec::new(); target_count];
        while let Some(chunk) = self.next_chunk().await? {
            rows_by_target[chunk.target_index as usize].push(chunk.rows);
        }
        Ok(Snapshot {
            timestamp: self.timestamp,
            history_version: self.history_version(),
            rows_by_target,
        })
    }
}

fn build_stopped_error() -> Error {
    Error::new(ErrorKind::Unavailable, "the client's runtime has stopped")
}

impl Client {
    /// Reads `targets` at one timestamp, into memory. See [`Self::scan`].
    pub async fn read(&self, targets: &[ReadTarget], time: ReadTime) -> Result<Snapshot> {
        self.read_with(targets, time, QueryOptions::default()).await
    }

    /// Like [`Self::read`], with `options`, such as a history version.
    pub async fn read_with(
        &self,
        targets: &[ReadTarget],
        time: ReadTime,
        options: QueryOptions,
    ) -> Result<Snapshot> {
        self.scan_with(targets, time, options).await?.collect_rows(targets.len()).await
    }

    /// Reads `targets` at one timestamp, page by page. The timeout applies to each page.
    ///
    /// Fails with `Compacted` below a target's since. At or above its upper, it waits for the
    /// upper, or fails with `Invalid` if the timestamp is far in the future. A dropped target fails
    /// with `NotFound`, unless `time` is `At` a timestamp that it still has. A read of more than
    /// one page, or one that waits for a source, holds its targets until it ends, under the client's
    /// latest lease, or under one that it opens.
    pub async fn scan(&self, targets: &[ReadTarget], time: ReadTime) -> Result<Scan> {
        self.scan_with(targets, time, QueryOptions::default()).await
    }

    /// Like [`Self::scan`], with a history version or the other `options` that a copy needs.
    pub async fn scan_with(
        &self,
        targets: &[ReadTarget],
        time: ReadTime,
        options: QueryOptions,
    ) -> Result<Scan> {
        let deadline = self.get_deadline();
        let (mut choice_count, mut placement) = (1, Vec::new());
        loop {
            let started_at = Instant::now();
            let scan = self.start_scan(targets, None, time, options, false, deadline);
            match Self::run_with_deadline(deadline, scan).await {
                Err(error)
                    if error.kind == ErrorKind::Compacted
                        && !matches!(time, ReadTime::At(_))
                        && choice_count < MAX_TIMESTAMP_CHOICES =>
                {
                    // A table's timestamp is compacted only because the read has waited, as for a move.
                    let current =
                        Vec::from_iter(targets.iter().map(|it| it.collection.partition()));
                    let previous = std::mem::replace(&mut placement, current);
                    let has_moved = !previous.is_empty() && previous != placement;
                    let is_delayed = (has_moved || started_at.elapsed() >= MIN_COMPACTION_DELAY)
                        && targets.iter().all(|it| it.collection.kind() == CollectionKind::Table);
                    choice_count += u32::from(!is_delayed);
                }
                result => return result.map_err(|error| self.interpret_read_error(error, targets)),
            }
        }
    }

    /// Any of the names may be stale, not only those on the partition that failed first.
    fn interpret_read_error(&self, error: Error, targets: &[ReadTarget]) -> Error {
        self.shared.names.interpret_error(error, targets.iter().map(|target| &target.collection))
    }

    /// Like [`Self::scan`], but reads the updates above `after` and at or below the timestamp.
    pub async fn scan_updates(
        &self,
        targets: &[ReadTarget],
        after: Timestamp,
        time: ReadTime,
    ) -> Result<Scan> {
        self.scan_updates_with(targets, after, time, QueryOptions::default()).await
    }

    /// Like [`Self::scan_updates`], with `options`.
    pub async fn scan_updates_with(
        &self,
        targets: &[ReadTarget],
        after: Timestamp,
        time: ReadTime,
        options: QueryOptions,
    ) -> Result<Scan> {
        if let ReadTime::At(timestamp) = time
            && timestamp < after
        {
            return Err(Error::invalid(format!(
                "the updates end before they start: after={after}, timestamp={timestamp}"
            )));
        }
        let scan = self.start_scan(targets, Some(after), time, options, false, self.get_deadline());
        let scan = self.limit_call(scan).await;
        scan.map_err(|error| self.interpret_read_error(error, targets))
    }

    /// Reads no key of `collection` at `timestamp`, which also asks a source's writer to advance.
    /// Fails with `Compacted` if the writer skips `timestamp`.
    pub(crate) async fn wait_until_readable(
        &self,
        collection: &Collection,
        timestamp: Timestamp,
        deadline: Instant,
    ) -> Result<()> {
        let mut collection = collection.follow_renames().with_history_version(None);
        // The wait returns no contents, so it may use any history.
        if self.may_be_off_timeline(&collection, timestamp) {
            collection = self.fetch_versioned_handles(&[collection]).await?.remove(0);
        }
        let targets = [ReadTarget::range(&collection, KeyRange::new("", ""))];
        let pager = Pager::partition_targets(&targets, None, QueryOptions::default())?.remove(0);
        pager.advance(self, timestamp, deadline).await.map(drop)
    }

    async fn start_scan(
        &self,
        targets: &[ReadTarget],
        after: Option<Timestamp>,
        time: ReadTime,
        options: QueryOptions,
        is_held: bool,
        deadline: Instant,
    ) -> Result<Scan> {
        let handles = || targets.iter().map(|target| &target.collection);
        if options.history_version.is_none() && handles().all(|it| it.history().is_none()) {
            return self.start_pagers(targets, after, time, options, is_held, deadline).await;
        }
        let versioned =
            Box::pin(self.choose_read_versions(targets, after, time, options.history_version))
                .await?;
        // A dropped source's upper may be above the latest time.
        let latest_sources = time::list_sources(handles().filter(|_| time == ReadTime::Latest));
        let (mut scan, descriptions) = tokio::try_join!(
            Box::pin(self.start_pagers(&versioned, after, time, options, is_held, deadline)),
            self.describe_live_collections(&latest_sources)
        )?;
        scan.versioned_collections = if time == ReadTime::Latest {
            let pairs = latest_sources.iter().zip(descriptions);
            pairs.map(|(it, state)| it.with_history_version(Some(state.history_version))).collect()
        } else {
            time::list_sources(versioned.iter().map(|target| &target.collection))
        };
        // A part of the versions would be refused as those of other collections.
        if scan.versioned_collections.iter().any(|it| it.history_version().is_none()) {
            scan.versioned_collections.clear();
        }
        if !matches!(time, ReadTime::At(_)) {
            handles().for_each(Collection::mark_observed);
        }
        if time == ReadTime::Freshest {
            Box::pin(self.record_picked_position(targets, &versioned, scan.timestamp)).await?;
        }
        Ok(scan)
    }

    async fn start_pagers(
        &self,
        targets: &[ReadTarget],
        after: Option<Timestamp>,
        time: ReadTime,
        options: QueryOptions,
        is_held: bool,
        deadline: Instant,
    ) -> Result<Scan> {
        let has_source = targets.iter().any(|it| it.collection.kind() == CollectionKind::Source);
        // While one target lags, compaction could pass the timestamp in the others. It could also
        // pass it in a source that catches up between two polls.
        let (mut early_hold, chosen_timestamp) = (None, SetOnce::new());
        let hold_while_waiting = async {
            if has_source && !is_held {
                tokio::time::sleep(MAX_UNHELD_WAIT).await;
                let start = after.map_or(time, ReadTime::At);
                early_hold =
                    Box::pin(self.hold_for_waiting_read(targets, start, &chosen_timestamp)).await;
            }
            std::future::pending().await
        };
        let chosen = &chosen_timestamp;
        // A `Freshest` read waits above the history that only holds keep, which may become readable
        // first. If this attempt fails, as after the release of such a hold, that wait continues.
        let fetch_held_history = async {
            if time != ReadTime::Freshest || !has_source {
                return None;
            }
            let (limit, collections) = (*chosen.wait().await, list_collections(targets));
            let timestamp = Box::pin(self.wait_for_timestamp_below(&collections, limit)).await?;
            let time = ReadTime::At(timestamp.max(after.unwrap_or_default()));
            Box::pin(self.fetch_first_pages(targets, after, time, chosen, options, deadline))
                .await
                .ok()
        };
        let (timestamp, chunks, unfinished) = tokio::select! {
            biased;
            pages = self.fetch_first_pages(targets, after, time, chosen, options, deadline) => pages,
            Some(pages) = fetch_held_history => Ok(pages),
            never = hold_while_waiting => never,
        }?;
        let later_pages = (!unfinished.is_empty()).then(|| {
            let (sender, receiver) = mpsc::channel(1);
            let hold_at = (!is_held).then_some(after.unwrap_or(timestamp));
            let pages = self.clone().fetch_later_pages(unfinished, timestamp, hold_at, sender);
            let task = async move {
                let _hold = early_hold;
                pages.await
            };
            (receiver, AbortOnDropHandle::new(self.router().runtime().spawn(task)))
        });
        Ok(Scan { timestamp, versioned_collections: Vec::new(), chunks, later_pages, error: None })
    }

    /// Holds `targets` at `start`, the lowest time that a read needs. A hold at their sinces would
    /// inherit that of an overlapping read, and so stop compaction.
    async fn hold_for_waiting_read(
        &self,
        targets: &[ReadTarget],
        start: ReadTime,
        chosen_timestamp: &SetOnce<Timestamp>,
    ) -> Option<ReadHold> {
        let collections = list_collections(targets);
        let timestamp = match start {
            ReadTime::At(timestamp) => timestamp,
            // A partition that picks the timestamp itself reports it only with the first page.
            ReadTime::Freshest if !chosen_timestamp.initialized() => {
                retry_transient(|| self.choose_freshest_read_timestamp(&collections)).await.ok()?
            }
            ReadTime::Latest | ReadTime::Freshest => *chosen_timestamp.wait().await,
        };
        // A hold ahead of the present would let a source answer for a time after its drop.
        let present = retry_transient(|| self.get_timestamp()).await.ok()?;
        self.hold_for_read(&collections, timestamp.min(present), HoldMode::Skippable).await
    }

    /// Returns `None` if the hold is refused. Each page is then still exact or refused.
    async fn hold_for_read(
        &self,
        collections: &[Collection],
        timestamp: Timestamp,
        mode: HoldMode,
    ) -> Option<ReadHold> {
        let acquire = || async {
            self.get_or_open_lease().await?.hold_all_at(collections, timestamp, mode).await
        };
        retry_transient(acquire).await.ok()
    }

    /// Returns the timestamp, the first page of every partition, and the pagers that have more.
    /// Sets `chosen_timestamp` as soon as the timestamp is known.
    async fn fetch_first_pages(
        &self,
        targets: &[ReadTarget],
        after: Option<Timestamp>,
        mut time: ReadTime,
        chosen_timestamp: &SetOnce<Timestamp>,
        options: QueryOptions,
        deadline: Instant,
    ) -> Result<(Timestamp, VecDeque<ReadChunk>, Vec<Pager>)> {
        let mut unstarted = Pager::partition_targets(targets, after, options)?;
        let collections = || targets.iter().map(|target| &target.collection);
        if let Some(bound) =
            if let ReadTime::At(timestamp) = time { Some(timestamp) } else { after }
        {
            self.check_reachable(collections(), bound).await?;
            collections().try_for_each(|it| it.check_name_since(after.unwrap_or(bound)))?;
        }
        let (mut chunks, mut unfinished) = (VecDeque::new(), Vec::new());
        // One partition picks the timestamp itself, which saves a round trip. Not so the latest
        // time of a source: each resend would pick a later one, which a lagging source never reaches.
        // Nor the freshest updates, which the leader would serve as a listen's poll, with no floor.
        let is_latest_of_source = time == ReadTime::Latest
            && collections().any(|collection| collection.kind() == CollectionKind::Source);
        if let [pager] = &mut unstarted[..]
            && !is_latest_of_source
            && (time != ReadTime::Freshest || after.is_none())
            && let Some((timestamp, page)) = pager.fetch_page(self, time, deadline).await?
        {
            // A partition does not know from when a handle's name stands for its collection.
            if time == ReadTime::Freshest && collections().any(|it| it.is_before_name(timestamp)) {
                unstarted = Pager::partition_targets(targets, after, options)?;
            } else {
                (time, chunks) = (ReadTime::At(timestamp), page.into());
                unfinished.append(&mut unstarted);
            }
        }
        let timestamp = match time {
            ReadTime::At(timestamp) => timestamp,
            ReadTime::Latest => self.get_timestamp_within(deadline).await?,
            ReadTime::Freshest => {
                self.choose_freshest_read_timestamp(&list_collections(targets)).await?
            }
        };
        let after = after.unwrap_or_default();
        if time == ReadTime::Latest && after > timestamp {
            return Err(Error::invalid(format!(
                "the updates start above the latest time: after={after}, latest={timestamp}"
            )));
        }
        let timestamp = timestamp.max(after);
        collections().try_for_each(|it| it.check_name_since(timestamp))?;
        let _ = chosen_timestamp.set(timestamp);
        while !unstarted.is_empty() {
            let fetch_page = |pager: Pager| pager.advance(self, timestamp, deadline);
            let first_pages = Vec::from_iter(unstarted.drain(..).map(fetch_page));
            for (page, pagers) in futures::future::try_join_all(first_pages).await? {
                chunks.extend(page);
                // A move splits a pager. Only until this returns can the read pick another timestamp.
                for pager in pagers.into_iter().filter(|it| !it.is_complete_through(timestamp)) {
                    if pager.has_more_pages() { &mut unfinished } else { &mut unstarted }
                        .push(pager);
                }
            }
        }
        unfinished.retain(|pager| !pager.is_complete_through(timestamp));
        Ok((timestamp, chunks, unfinished))
    }

    async fn fetch_later_pages(
        self,
        mut pagers: Vec<Pager>,
        timestamp: Timestamp,
        hold_at: Option<Timestamp>,
        sender: mpsc::Sender<Result<Page>>,
    ) {
        let collections = Vec::from_iter(pagers.iter().flat_map(Pager::collections).cloned());
        // The pages do not wait for the hold.
        let keep_hold = async {
            let _hold = match hold_at {
                Some(since) => self.hold_for_read(&collections, since, HoldMode::Exact).await,
                None => None,
            };
            std::future::pending().await
        };
        let fetch_pages = async {
            while let Some(pager) = pagers.pop() {
                let (page, remaining) =
                    pager.advance(&self, timestamp, self.get_deadline()).await?;
                pagers.extend(
                    remaining.into_iter().filter(|pager| !pager.is_complete_through(timestamp)),
                );
                if !page.is_empty() && sender.send(Ok(page)).await.is_err() {
                    break;
                }
            }
            Ok(Vec::new())
        };
        let ending = tokio::select! {
            ending = fetch_pages => ending,
            ending = keep_hold => ending,
        };
        let _ = sender.send(ending).await;
    }
}

pub(crate) fn list_collections(targets: &[ReadTarget]) -> Vec<Collection> {
    targets.iter().map(|target| target.collection.clone()).collect()
}
