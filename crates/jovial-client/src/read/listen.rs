//! Listens: every update of several collections, in timestamp order, with progress.
//!
//! Each partition has a long poll for its next update. An update at `t` can be delivered only when
//! every other partition is complete below `t`, so its arrival replaces their long polls with
//! reads at `t`, which close their tables on demand. That costs one round trip, not a poll interval.
//! A busy listen on one partition keeps several polls outstanding: see `pushed`.
//!
//! Progress never covers an undelivered update, and never follows only a part of a timestamp. A
//! batch either raises the upper above everything delivered, or leaves the upper as it was.

use std::collections::VecDeque;
use std::task::{Context, Poll, ready};
use std::time::Duration;

use futures::FutureExt;
use futures::future::OptionFuture;
use jovial_proto::read::{PAGE_BYTES, QueryOptions, ReadChunk, ReadPage, ReadRequest, ReadTime};
use jovial_types::{CollectionKind, Error, ErrorKind, KeyRange, Result, Timestamp};
use tokio::sync::{mpsc, watch};
use tokio::time::Instant;
use tokio_util::task::AbortOnDropHandle;

use super::buffer_pool::{BufferPool, ListenMemory, PageContext, PageMemory, count_bytes};
use super::pager::{Pager, request_page};
use super::pushed::{PageFuture, PushedPolls};
use super::time::list_sources;
use super::{ReadTarget, Scan, build_stopped_error, list_collections};
use crate::backoff::{Backoff, is_transient};
use crate::{Client, Collection, HoldMode, Lease, ReadHold};

/// A replica waits no longer than this for an update.
const MAX_PROGRESS_INTERVAL: Duration = jovial_proto::read::MAX_READ_WAIT;
/// The least time that a read of a source at a given timestamp waits for the source's upper.
const MIN_CATCH_UP_WAIT: Duration = Duration::from_millis(250);

/// Where a listen begins.
#[derive(Clone, Copy, Debug)]
pub enum ListenStart {
    /// With the contents at this time, as updates at that timestamp.
    Snapshot(ReadTime),
    /// With the updates above this timestamp. After 0, the listen fails with `Invalid` if a target
    /// has rows at 0, because `upper.previous()` is also 0 before a snapshot is complete.
    After(Timestamp),
    /// With the updates at and above this timestamp, which must not be 0.
    From(Timestamp),
}

impl ListenStart {
    /// Continues a listen for a consumer that has kept exactly the updates below `upper`, which is
    /// a [`ListenBatch::upper`]. For `Timestamp::MIN`, it starts with a new snapshot.
    pub fn resume_at(upper: Timestamp) -> Self {
        match upper {
            Timestamp::MIN => Self::Snapshot(ReadTime::Latest),
            upper => Self::From(upper),
        }
    }
}

/// How a listen polls and holds.
#[derive(Clone, Copy, Debug)]
pub struct ListenOptions {
    /// How often progress is reported while there are no updates: 250 ms by default, 5 s at most.
    pub progress_interval: Duration,
    /// How long after a batch with updates the listen waits before it polls for more. It bounds the
    /// request rate on a busy collection, and adds up to that much latency. Zero by default.
    pub min_poll_interval: Duration,
    /// Whether the listen holds its targets at what it has delivered, which is the default. With
    /// `false`, the caller must hold them, or a slow listen fails with `Compacted`.
    pub is_held: bool,
    /// For a start at a given timestamp: the [`Listen::history_version`] under which that timestamp
    /// was read. The listen fails with `Compacted` if the targets have another. With `None`, the default,
    /// it also fails wherever the timestamp may come from another history of a source.
    /// A snapshot at `Latest` or `Freshest` ignores any version but the current one, with which the
    /// listen also delivers a source's rows that are ahead of the present.
    pub history_version: Option<u64>,
    /// Whether a source that is closed or ahead of the timeline is followed only up to the present,
    /// so that the upper never passes its drop or a forced recovery. A listen with a table among its
    /// targets always does so, and so does one whose caller gives no history version, until the source
    /// is closed. `false` by default.
    pub stops_at_present: bool,
}

impl Default for ListenOptions {
    fn default() -> Self {
        Self {
            progress_interval: Duration::from_millis(250),
            min_poll_interval: Duration::ZERO,
            is_held: true,
            history_version: None,
            stops_at_present: false,
        }
    }
}

/// Updates in timestamp order, and progress.
#[derive(Clone, Debug)]
pub struct ListenBatch {
    /// None is below the previous batch's `upper`. Either all are below this batch's `upper`, or
    /// they are a part of one timestamp, such as a large snapshot or transaction, and `upper` has
    /// not changed.
    pub updates: Vec<ReadChunk>,
    /// Every update below this has now been delivered. It is `Timestamp::MIN` until the snapshot is
    /// complete.
    pub upper: Timestamp,
}

impl ListenBatch {
    /// Returns `upper` if the listen has delivered exactly the updates below it, so that a consumer
    /// can store its state with it. Returns `None` within a timestamp.
    pub fn get_progress(&self) -> Option<Timestamp> {
        self.updates.last().is_none_or(|chunk| chunk.timestamp < self.upper).then_some(self.upper)
    }
}

/// A stream of updates. It is complete, or it ends with an error. See [`Lease::listen`].
pub struct Listen {
    lease: Lease,
    /// What ended the listen. Every later call returns it.
    error: Option<Error>,
    start_timestamp: Timestamp,
    history_version: Option<u64>,
    /// The caller's handles of the sources whose uppers may leave the timeline, each with its version.
    unbound_sources: Vec<(Collection, Option<u64>)>,
    /// The `upper` of the previous batch.
    upper: Timestamp,
    hold: Option<ReadHold>,
    hold_delay: Duration,
    /// The uppers that the hold has yet to move to, and when each was consumed.
    delayed_uppers: VecDeque<(Instant, Timestamp)>,
    controls: watch::Sender<Controls>,
    plan: FetchPlan,
    /// `None` while the listen is paused, and after an error.
    fetcher: Option<Fetcher>,
}

/// What a [`Fetcher`] reads.
#[derive(Clone)]
struct FetchPlan {
    targets: Vec<ReadTarget>,
    start: ListenStart,
    start_timestamp: Timestamp,
    options: QueryOptions,
    progress_interval: Duration,
    memory: Option<ListenMemory>,
}

/// The task that fetches batches ahead of the caller.
struct Fetcher {
    batches: mpsc::Receiver<Result<ListenBatch>>,
    _task: AbortOnDropHandle<()>,
}

impl FetchPlan {
    fn spawn_fetcher(
        &self,
        client: &Client,
        controls: watch::Receiver<Controls>,
    ) -> Result<Fetcher> {
        let Self { targets, start, start_timestamp, options, progress_interval, memory } =
            self.clone();
        let pagers = Pager::partition_targets(&targets, Some(start_timestamp), options)?;
        let (sender, batches) = mpsc::channel(1);
        let mut merger = Merger {
            client: client.clone(),
            feeds: pagers.into_iter().map(Feed::new).collect(),
            progress_interval,
            controls,
            next_poll_at: Instant::now(),
            upper: start_timestamp.next(),
            memory,
            sender,
        };
        let task = client.router().runtime().spawn(async move {
            let Err(error) = merger.deliver_all(&targets, start, start_timestamp, options).await;
            let _ = merger.sender.send(Err(error)).await;
        });
        Ok(Fetcher { batches, _task: AbortOnDropHandle::new(task) })
    }
}

/// What the owner of a listen can change while it runs.
#[derive(Clone, Copy, Debug)]
struct Controls {
    min_poll_interval: Duration,
    /// Progress through this timestamp is reported without waiting for the progress interval.
    required_timestamp: Timestamp,
}

impl Lease {
    /// Starts to listen to `targets`, under a hold. Fails with `Compacted` if `start` is below the
    /// since of a target, and with `Invalid` if it is far in the future. The listen ends with the
    /// lease.
    pub async fn listen(&self, targets: &[ReadTarget], start: ListenStart) -> Result<Listen> {
        self.listen_with(targets, start, ListenOptions::default()).await
    }

    /// Like [`Self::listen`], with `options`.
    pub async fn listen_with(
        &self,
        targets: &[ReadTarget],
        start: ListenStart,
        options: ListenOptions,
    ) -> Result<Listen> {
        self.listen_with_pool(targets, start, options, None).await
    }

    /// Like [`Self::listen_with`], but the pages that it has fetched count toward `pool` until their rows
    /// are dropped. Beyond the pool it has one page, so the caller must drop the rows of a batch
    /// before it waits for the next. It never waits for other listens, and fetches some pages twice instead.
    pub async fn listen_with_pool(
        &self,
        targets: &[ReadTarget],
        start: ListenStart,
        options: ListenOptions,
        pool: Option<BufferPool>,
    ) -> Result<Listen> {
        if targets.is_empty() {
            return Err(Error::invalid("a listen needs at least one target"));
        }
        targets.iter().try_for_each(ReadTarget::validate)?;
        self.get_lease_token()?;
        let (client, collections) = (self.client(), list_collections(targets));
        let time = match start {
            ListenStart::Snapshot(time) => time,
            ListenStart::After(timestamp) => ReadTime::At(timestamp),
            ListenStart::From(Timestamp::MIN) => {
                return Err(Error::invalid("a listen from timestamp 0 must start with a snapshot"));
            }
            ListenStart::From(timestamp) => ReadTime::At(timestamp.previous()),
        };
        let is_resumed = !matches!(start, ListenStart::Snapshot(_));
        let choose_versions = || {
            let combined = options.history_version;
            Box::pin(client.choose_listen_versions(targets, time, is_resumed, combined))
        };
        // The freshest time of a source depends on whether its version is implicit.
        let current =
            if time == ReadTime::Freshest { Some(choose_versions().await?) } else { None };
        let handles = list_collections(current.as_deref().unwrap_or(targets));
        let mut start_timestamp =
            client.choose_timestamp(&handles, time, client.get_deadline()).await?;
        let mut hold = None;
        // Not an `Exact` hold, which would wait for sources within the timeout. A listen has none.
        if options.is_held {
            let held;
            (start_timestamp, held) = match time {
                ReadTime::At(start) => (start, self.hold_listen_start(&collections, start).await?),
                _ => self.hold_at_least(&collections, start_timestamp).await?,
            };
            hold = Some(held);
        }
        let targets = match current {
            Some(current) => current,
            None => choose_versions().await?,
        };
        collections.iter().for_each(Collection::mark_observed);
        let versioned = list_collections(&targets);
        versioned.iter().try_for_each(|it| it.check_name_since(start_timestamp))?;
        // Another cluster may have tables of these names, and the same timestamps.
        let covered = match list_sources(&versioned) {
            sources if sources.is_empty() => {
                Box::pin(client.fetch_versioned_handles(&versioned)).await?
            }
            sources => sources,
        };
        let history_version = Collection::combine_history_versions(&covered);
        let has_table = collections.iter().any(|it| it.kind() == CollectionKind::Table);
        let stops_at_present = options.stops_at_present || has_table;
        let versions =
            collections.into_iter().zip(versioned.iter().map(Collection::history_version));
        let unbound_sources = versions.filter(|_| !stops_at_present).collect();
        let query_options =
            QueryOptions { is_listen: true, stops_at_present, ..QueryOptions::default() };
        let progress_interval =
            options.progress_interval.clamp(Duration::from_millis(1), MAX_PROGRESS_INTERVAL);
        let controls = watch::Sender::new(Controls {
            min_poll_interval: options.min_poll_interval,
            required_timestamp: Timestamp::MIN,
        });
        let plan = FetchPlan {
            targets,
            start,
            start_timestamp,
            options: query_options,
            memory: pool.map(ListenMemory::new),
            progress_interval,
        };
        Ok(Listen {
            lease: self.clone(),
            error: None,
            start_timestamp,
            history_version,
            unbound_sources,
            upper: start_timestamp,
            hold,
            hold_delay: Duration::ZERO,
            delayed_uppers: VecDeque::new(),
            fetcher: Some(plan.spawn_fetcher(client, controls.subscribe())?),
            controls,
            plan,
        })
    }

    async fn hold_listen_start(
        &self,
        collections: &[Collection],
        start: Timestamp,
    ) -> Result<ReadHold> {
        let hold = self.hold_all_at(collections, start, HoldMode::Skippable).await?;
        let Some((collection, since)) =
            hold.list_sinces().into_iter().find(|(_, since)| *since > start)
        else {
            return Ok(hold);
        };
        // A dropped collection is `NotFound` however far it has been compacted.
        self.client().describe_live_collections(collections).await?;
        let message = format!(
            "collection {collection} is compacted or has a gap: timestamp={start}, readable_from={since}"
        );
        Err(Error::new(ErrorKind::Compacted, message))
    }
}

impl Listen {
    /// Returns the timestamp of the snapshot, or the one that the updates follow.
    pub fn start_timestamp(&self) -> Timestamp {
        self.start_timestamp
    }

    /// Returns the [`ListenOptions::history_version`] with which to resume from any upper of this
    /// listen. It is never `None`.
    pub fn history_version(&self) -> Option<u64> {
        self.history_version
    }

    /// Asks for progress through `timestamp` now, not at the next progress interval. Tables are
    /// closed on demand. Until the present reaches `timestamp`, updates may wait for it.
    pub fn request_progress(&self, timestamp: Timestamp) {
        self.controls.send_modify(|controls| {
            controls.required_timestamp = controls.required_timestamp.max(timestamp);
        });
    }

    /// Changes [`ListenOptions::min_poll_interval`], from the next batch on.
    pub fn set_min_poll_interval(&self, interval: Duration) {
        self.controls.send_if_modified(|controls| {
            controls.min_poll_interval = interval;
            false
        });
    }

    /// Moves the hold up to a batch only `delay` after the next one was asked for. A consumer that
    /// passes batches on without acknowledgements uses it, so that their receiver can still resume.
    pub fn set_hold_delay(&mut self, delay: Duration) {
        self.hold_delay = delay;
    }

    /// Frees the pages that were fetched ahead, and keeps the hold. The next [`Self::next_batch`]
    /// continues with the updates at `upper`, so it repeats those that were returned at or above it.
    ///
    /// `upper` is the progress of the last batch or the one before it, or else the start timestamp.
    pub fn pause_at(&mut self, upper: Timestamp) {
        if upper > self.start_timestamp {
            self.plan.start = ListenStart::From(upper);
            self.plan.start_timestamp = upper.previous();
        }
        (self.upper, self.fetcher) = (upper, None);
    }

    /// Waits, without a deadline, for updates or progress. The hold moves up to the previous batch.
    /// Cancelling the call loses nothing.
    ///
    /// Fails with `NotFound` when a target was dropped, and with `Fenced` when the lease was. An
    /// error is final: every later call returns it.
    pub async fn next_batch(&mut self) -> Result<ListenBatch> {
        if let Some(error) = &self.error {
            return Err(error.clone());
        }
        let result = self.receive_batch().await;
        if let Err(error) = &result {
            self.error = Some(error.clone());
            self.fetcher = None;
        }
        result
    }

    async fn receive_batch(&mut self) -> Result<ListenBatch> {
        if let Some(hold) = &self.hold {
            let (uppers, now) = (&mut self.delayed_uppers, Instant::now());
            if uppers.back().is_none_or(|(_, upper)| *upper < self.upper) {
                uppers.push_back((now, self.upper));
            }
            let due_count = uppers.partition_point(|(time, _)| now - *time >= self.hold_delay);
            if let Some((_, upper)) = uppers.drain(..due_count).next_back() {
                hold.downgrade_all(upper.previous());
            }
        }
        let fetcher = match &mut self.fetcher {
            Some(fetcher) => fetcher,
            paused => paused
                .insert(self.plan.spawn_fetcher(self.lease.client(), self.controls.subscribe())?),
        };
        let batch = tokio::select! {
            biased;
            batch = fetcher.batches.recv() => batch,
            () = self.lease.wait_until_ended() => None,
        };
        self.lease.get_lease_token()?;
        let batch = batch.ok_or_else(build_stopped_error)??;
        self.upper = batch.upper;
        let (client, last) = (self.lease.client(), batch.upper.previous());
        let is_off_timeline = |(source, _): &mut (Collection, _)| {
            batch.upper > Timestamp::MIN && client.may_be_off_timeline(source, last)
        };
        for (source, version) in self.unbound_sources.extract_if(.., is_off_timeline) {
            source.bind_history_version(version);
        }
        Ok(batch)
    }
}

impl std::fmt::Debug for Listen {
    fn fmt(&self, formatter: &mut std::fmt::Formatter<'_>) -> std::fmt::Result {
        formatter.debug_struct("Listen").field("upper", &self.upper).finish_non_exhaustive()
    }
}

/// The updates of one partition.
struct Feed {
    pager: Pager,
    /// Fetched and not delivered, in timestamp order.
    chunks: VecDeque<ReadChunk>,
    request: Option<PendingRequest>,
    /// They take the place of `request`.
    pushed: Option<PushedPolls>,
    /// The previous request was a read of sources at a timestamp.
    has_waited_for_sources: bool,
    /// Set while requests fail.
    backoff: Option<Backoff>,
    /// The `Compacted` that ends the listen once the other feeds have reached this one's upper.
    error: Option<Error>,
    /// The timestamp at the feed's upper, if it has updates that were discarded for lack of memory.
    discarded_timestamp: Option<Timestamp>,
    /// For the page that fetches them again.
    reserved: Option<PageMemory>,
}

struct PendingRequest {
    kind: RequestKind,
    /// `None` after the targets were found to have moved, and were resolved again.
    page: PageFuture,
}

#[derive(Clone, Copy, PartialEq, Eq)]
enum RequestKind {
    Read,
    /// It is replaced when another feed's update waits for this one.
    LongPoll,
    /// It ends only with an error, and is replaced when the feed has room again.
    DropCheck,
}

impl Feed {
    fn new(pager: Pager) -> Self {
        Self {
            pager,
            chunks: VecDeque::new(),
            request: None,
            pushed: None,
            has_waited_for_sources: false,
            backoff: None,
            error: None,
            discarded_timestamp: None,
            reserved: None,
        }
    }

    fn get_upper(&self) -> Timestamp {
        self.pager.fetched_through().unwrap_or_default().next()
    }

    /// Returns the answer to a request, or `None` if the pushed polls have ended without a page.
    fn poll_response(
        &mut self,
        context: &mut Context<'_>,
    ) -> Poll<Option<Result<Option<ReadPage>>>> {
        if let Some(pushed) = &mut self.pushed {
            let page = ready!(pushed.poll_page(context, self.pager.fetched_through()));
            return Poll::Ready(page.map(|page| Ok(Some(page))));
        }
        self.request.as_mut().map_or(Poll::Pending, |it| it.page.poll_unpin(context).map(Some))
    }

    fn is_full(&self) -> bool {
        count_bytes(&self.chunks) >= PAGE_BYTES
    }

    fn lacks_memory(&self) -> bool {
        self.discarded_timestamp.is_some() && self.reserved.is_none()
    }
}

/// Merges the feeds into batches.
struct Merger {
    client: Client,
    feeds: Vec<Feed>,
    progress_interval: Duration,
    controls: watch::Receiver<Controls>,
    /// No long poll is sent before this.
    next_poll_at: Instant,
    /// The `upper` of the previous batch.
    upper: Timestamp,
    /// `None` if the listen has no pool.
    memory: Option<ListenMemory>,
    sender: mpsc::Sender<Result<ListenBatch>>,
}

impl Merger {
    /// Starts to read `targets` at `timestamp`, without a deadline.
    async fn start_snapshot(
        &mut self,
        targets: &[ReadTarget],
        timestamp: Timestamp,
        options: QueryOptions,
    ) -> Result<Scan> {
        let (client, time) = (self.client.with_timeout(Duration::MAX), ReadTime::At(timestamp));
        let start_scan =
            || client.start_scan(targets, None, time, options, true, client.get_deadline());
        let collections = list_collections(targets);
        // One partition may wait for a stalled source after the others have answered.
        tokio::select! {
            biased;
            scan = crate::backoff::retry_transient(start_scan) => scan,
            error = self.client.wait_for_drop(&collections) => Err(error),
        }
    }

    /// Delivers the contents of `targets` one page at a time, each within `memory`.
    async fn deliver_pages(
        &mut self,
        memory: &ListenMemory,
        targets: &[ReadTarget],
        timestamp: Timestamp,
        options: QueryOptions,
    ) -> Result<()> {
        let client = self.client.with_timeout(Duration::MAX);
        let mut pagers = Pager::partition_targets(targets, None, options)?;
        while let Some(pager) = pagers.pop() {
            let reserved = loop {
                match memory.try_reserve_page(true) {
                    Some(reserved) => break reserved,
                    None => memory.wait_for_own_page().await,
                }
            };
            let advance = || pager.clone().advance(&client, timestamp, client.get_deadline());
            let (mut updates, remaining) = crate::backoff::retry_transient(advance).await?;
            pagers.extend(remaining.into_iter().filter(|it| !it.is_complete_through(timestamp)));
            reserved.attach_to(&mut updates);
            let upper = if pagers.is_empty() { timestamp.next() } else { Timestamp::MIN };
            if pagers.is_empty() || !updates.is_empty() {
                let batch = ListenBatch { updates, upper };
                self.sender.send(Ok(batch)).await.map_err(|_| build_stopped_error())?;
            }
        }
        Ok(())
    }

    async fn deliver_all(
        &mut self,
        targets: &[ReadTarget],
        start: ListenStart,
        start_timestamp: Timestamp,
        options: QueryOptions,
    ) -> Result<std::convert::Infallible> {
        match start {
            ListenStart::Snapshot(time) => {
                let client = self.client.clone();
                let sources = list_sources(&list_collections(targets));
                let may_wait_in_vain = time == ReadTime::Latest && !sources.is_empty();
                let memory = self.memory.clone();
                let guard = memory.as_ref().and_then(|it| it.try_reserve_scan(self.feeds.len()));
                // Without memory for all first pages, a scan of no key checks and awaits the timestamp.
                let memory = memory.filter(|_| guard.is_none());
                let clear_range =
                    |it: &ReadTarget| ReadTarget { range: KeyRange::new("", ""), ..it.clone() };
                let empty_targets =
                    memory.as_ref().map(|_| Vec::from_iter(targets.iter().map(clear_range)));
                let scanned = empty_targets.as_deref().unwrap_or(targets);
                let scan = tokio::select! {
                    biased;
                    scan = self.start_snapshot(scanned, start_timestamp, options) => scan?,
                    error = wait_for_offsets(&client, &sources), if may_wait_in_vain => return Err(error),
                };
                match memory {
                    Some(memory) => {
                        Box::pin(self.deliver_pages(&memory, targets, start_timestamp, options))
                            .await?
                    }
                    None => deliver_snapshot(scan, &self.sender).await?,
                }
            }
            ListenStart::After(Timestamp::MIN) => {
                let mut scan = self.start_snapshot(targets, start_timestamp, options).await?;
                if scan.next_chunk().await?.is_some() {
                    return Err(Error::invalid(
                        "a listen after timestamp 0 would skip the rows at 0: use ListenStart::resume_at",
                    ));
                }
            }
            ListenStart::After(_) | ListenStart::From(_) => {}
        }
        loop {
            let batch = self.take_batch();
            for index in 0..self.feeds.len() {
                self.ensure_request(index);
            }
            if let Some(batch) = batch {
                self.send_batch(batch).await?;
                continue;
            }
            let is_reached = |feed: &Feed| feed.get_upper() <= self.upper;
            if let Some(error) =
                self.feeds.iter().find_map(|feed| feed.error.clone().filter(|_| is_reached(feed)))
            {
                return Err(error);
            }
            let needs_page = self.feeds.iter().any(|it| it.lacks_memory() && is_reached(it));
            let own_page =
                self.memory.as_ref().filter(|_| needs_page).map(|it| it.wait_for_own_page());
            tokio::select! {
                biased;
                (index, result) = receive_response(&mut self.feeds) => {
                    result.map_or(Ok(()), |it| self.handle_result(index, it))?
                }
                Ok(()) = self.controls.changed() => {}
                Some(()) = OptionFuture::from(own_page) => {}
            }
        }
    }

    /// With a pool, it takes the responses that arrive meanwhile, so that no page stays uncounted.
    async fn send_batch(&mut self, batch: ListenBatch) -> Result<()> {
        let (sender, mut result) = (self.sender.clone(), Ok(()));
        loop {
            let is_receiving = self.memory.is_some() && result.is_ok();
            tokio::select! {
                biased;
                permit = sender.reserve() => {
                    permit.map_err(|_| build_stopped_error())?.send(Ok(batch));
                    return result;
                }
                (index, response) = receive_response(&mut self.feeds), if is_receiving => match response {
                    Some(response) => result = self.handle_result(index, response),
                    None => self.feeds[index].pushed = None,
                },
            }
        }
    }

    /// Returns the highest timestamp whose updates of feed `index` need no further page of another.
    fn find_last_due(&self, index: usize) -> Timestamp {
        let others = self.feeds.iter().enumerate().filter(|(other, _)| *other != index);
        others.map(|(_, feed)| feed.get_upper()).min().unwrap_or(Timestamp::MAX)
    }

    /// Adds the part of `page` for which the listen has memory to feed `index`.
    fn add_page(&mut self, index: usize, mut page: ReadPage) {
        let reserved = self.feeds[index].reserved.take();
        let end = self.memory.as_ref().and_then(|memory| {
            let context = PageContext {
                last_due: self.find_last_due(index),
                buffered_bytes: count_bytes(&self.feeds[index].chunks),
                partition_count: self.feeds.len(),
                reserved,
            };
            memory.admit_page(&mut page.chunks, context)
        });
        let feed = &mut self.feeds[index];
        feed.discarded_timestamp = end;
        feed.chunks.extend(match end {
            None => feed.pager.apply_page(page),
            Some(end) => {
                feed.pushed = None;
                feed.pager.apply_page_below(page, end)
            }
        });
    }

    fn handle_result(&mut self, index: usize, result: Result<Option<ReadPage>>) -> Result<()> {
        let feed = &mut self.feeds[index];
        let kind = feed.request.take().map(|request| request.kind);
        match result {
            Ok(Some(page)) => {
                if kind == Some(RequestKind::LongPoll) {
                    feed.pushed = PushedPolls::start_after(&page);
                }
                feed.backoff = None;
                self.add_page(index, page);
            }
            Ok(None) => {
                feed.backoff.get_or_insert_default();
                let mut pagers = feed.pager.clone().regroup();
                // The first pager is the least advanced, so its updates follow the fetched chunks.
                feed.pager = pagers.remove(0);
                self.feeds.extend(pagers.into_iter().map(Feed::new));
            }
            Err(_) if feed.has_waited_for_sources && result.as_ref().is_err_and(is_transient) => {}
            Err(error) if is_transient(&error) => drop(feed.backoff.get_or_insert_default()),
            Err(error) => {
                let collections = self.feeds.iter().flat_map(|feed| feed.pager.collections());
                let error = self.client.shared.names.interpret_error(error, collections);
                if error.kind != ErrorKind::Compacted {
                    return Err(error);
                }
                self.feeds[index].error = Some(error);
            }
        }
        Ok(())
    }

    /// Takes the updates below a new upper, or if the upper is unchanged, those at the upper.
    fn take_batch(&mut self) -> Option<ListenBatch> {
        let upper = self.feeds.iter().map(Feed::get_upper).min()?;
        let has_progress = std::mem::replace(&mut self.upper, upper) < upper;
        let last_timestamp = if has_progress { upper.previous() } else { upper };
        let mut updates = Vec::new();
        for feed in &mut self.feeds {
            let count = feed.chunks.partition_point(|chunk| chunk.timestamp <= last_timestamp);
            updates.extend(feed.chunks.drain(..count));
        }
        updates.sort_by_key(|chunk| chunk.timestamp);
        if !updates.is_empty() {
            self.next_poll_at = Instant::now()
                + self.controls.borrow().min_poll_interval.min(MAX_PROGRESS_INTERVAL);
        }
        (has_progress || !updates.is_empty()).then_some(ListenBatch { updates, upper })
    }

    /// Returns the lowest and the highest timestamp, at or above `upper`, of undelivered updates
    /// and of requested progress.
    fn find_blocked_updates(&self, upper: Timestamp) -> Option<(Timestamp, Timestamp)> {
        let ranges = self.feeds.iter().filter_map(|feed| {
            let first =
                feed.chunks.get(feed.chunks.partition_point(|chunk| chunk.timestamp < upper))?;
            Some((first.timestamp, feed.chunks.back()?.timestamp))
        });
        // A feed with discarded updates at `upper` itself is complete below them.
        let discarded = self.feeds.iter().filter_map(|feed| feed.discarded_timestamp);
        let ranges = ranges.chain(discarded.filter(|it| *it > upper).map(|it| (it, it)));
        let required = self.controls.borrow().required_timestamp;
        let ranges = ranges.chain((required >= upper).then_some((required, required)));
        ranges.reduce(|left, right| (left.0.min(right.0), left.1.max(right.1)))
    }

    /// Keeps the pushed polls of a feed outstanding, and returns whether it has any. A listen that is
    /// paced, or that replaces its polls to make progress, has none.
    fn ensure_pushed_polls(&mut self, index: usize) -> bool {
        let Controls { min_poll_interval, required_timestamp } = *self.controls.borrow();
        let may_push = self.feeds.len() == 1 && min_poll_interval.is_zero();
        let (Feed { pager, pushed, .. }, max_wait) =
            (&mut self.feeds[index], self.progress_interval);
        let may_push = may_push && Some(required_timestamp) <= pager.fetched_through();
        let start_poll = |listen_id| {
            let client = self.client.clone();
            let deadline = Instant::now() + max_wait + client.timeout();
            let (call, request) = pager.build_request(ReadTime::Freshest, max_wait, deadline);
            let request = ReadRequest { listen_id: Some(listen_id), ..request };
            async move { request_page(&client, call.with_max_wait(max_wait), request).await }
                .boxed()
        };
        pushed.take_if(|pushed| !(may_push && pushed.fill_window(start_poll)));
        pushed.is_some()
    }

    fn ensure_request(&mut self, index: usize) {
        if self.ensure_pushed_polls(index) {
            return;
        }
        let blocked = self.find_blocked_updates(self.feeds[index].get_upper());
        if let Some(memory) = self.memory.as_ref().filter(|_| self.feeds[index].lacks_memory()) {
            let is_due = self.feeds[index].get_upper() <= self.upper;
            self.feeds[index].reserved = memory.try_reserve_page(is_due);
        }
        let feed = &mut self.feeds[index];
        let is_paused = feed.is_full() || feed.error.is_some() || feed.lacks_memory();
        let is_replaceable = |request: &PendingRequest| match request.kind {
            RequestKind::Read => false,
            RequestKind::LongPoll => blocked.is_some(),
            RequestKind::DropCheck => !is_paused,
        };
        if !feed.request.as_ref().is_none_or(is_replaceable) {
            return;
        }
        if is_paused {
            let (client, collections) =
                (self.client.clone(), Vec::from_iter(feed.pager.collections().cloned()));
            let page = async move { Err(client.wait_for_drop(&collections).await) }.boxed();
            feed.request = Some(PendingRequest { kind: RequestKind::DropCheck, page });
            return;
        }
        let has_sources =
            feed.pager.collections().any(|collection| collection.kind() == CollectionKind::Source);
        let catch_up_wait = self.progress_interval.max(MIN_CATCH_UP_WAIT);
        // A source cannot be closed on demand. Waiting for the lowest blocked timestamp alternates
        // with taking whatever is readable, which may be less or much more.
        let has_waited_for_sources = std::mem::take(&mut feed.has_waited_for_sources);
        let (time, max_wait) = match blocked.filter(|_| !feed.pager.has_more_pages()) {
            None => (ReadTime::Freshest, self.progress_interval),
            Some((_, highest)) if !has_sources => (ReadTime::At(highest), catch_up_wait),
            Some(_) if has_waited_for_sources => (ReadTime::Freshest, Duration::ZERO),
            Some((lowest, _)) => {
                feed.has_waited_for_sources = true;
                (ReadTime::At(lowest), catch_up_wait)
            }
        };
        let is_long_poll = blocked.is_none() && !feed.pager.has_more_pages();
        let pacing =
            self.next_poll_at.checked_duration_since(Instant::now()).filter(|_| is_long_poll);
        let delay = feed.backoff.as_ref().map(Backoff::draw_delay).max(pacing);
        let timeout =
            if feed.has_waited_for_sources { max_wait } else { max_wait + self.client.timeout() };
        let deadline = Instant::now() + delay.unwrap_or_default() + timeout;
        let (call, request) = feed.pager.build_request(time, max_wait, deadline);
        let (client, pager) = (self.client.clone(), feed.pager.clone());
        let page = async move {
            if let Some(delay) = delay {
                tokio::time::sleep(delay).await;
            }
            let page = request_page(&client, call.with_max_wait(max_wait), request).await?;
            if page.is_none() {
                pager
                    .follow_moves(&client, time, &Backoff::default(), client.get_deadline())
                    .await?;
            }
            Ok(page)
        };
        let kind = if is_long_poll { RequestKind::LongPoll } else { RequestKind::Read };
        feed.request = Some(PendingRequest { kind, page: page.boxed() });
    }
}

/// Returns the index of a feed, with the result of its [`Feed::poll_response`].
async fn receive_response(feeds: &mut [Feed]) -> (usize, Option<Result<Option<ReadPage>>>) {
    std::future::poll_fn(|context| {
        let mut feeds = feeds.iter_mut().enumerate();
        let ready = feeds.find_map(|(index, feed)| match feed.poll_response(context) {
            Poll::Ready(result) => Some((index, result)),
            Poll::Pending => None,
        });
        ready.map_or(Poll::Pending, Poll::Ready)
    })
    .await
}

/// Returns `Invalid` once one of `sources` has offsets, which never reach the latest time.
async fn wait_for_offsets(client: &Client, sources: &[Collection]) -> Error {
    loop {
        tokio::time::sleep(MAX_PROGRESS_INTERVAL).await;
        let descriptions = client.describe_collections(sources).await.unwrap_or_default();
        let offsets = Timestamp::MIN.next()..Timestamp::TIMELINE_START;
        let mut uppers = sources.iter().zip(descriptions.iter().map(|it| it.upper));
        if let Some((source, upper)) = uppers.find(|(_, upper)| offsets.contains(upper)) {
            return Error::invalid(format!(
                "source {source} has offsets, so a listen must start at one of them or at the \
                 freshest, and not at the latest time: upper={upper}"
            ));
        }
    }
}

async fn deliver_snapshot(
    mut scan: Scan,
    sender: &mpsc::Sender<Result<ListenBatch>>,
) -> Result<()> {
    loop {
        let first = scan.next_chunk().await?;
        let updates = first.into_iter().chain(scan.chunks.drain(..)).collect();
        let is_complete = scan.later_pages.is_none();
        // The snapshot stands for every earlier update, so no upper is reached before its end.
        let upper = if is_complete { scan.timestamp.next() } else { Timestamp::MIN };
        sender.send(Ok(ListenBatch { updates, upper })).await.map_err(|_| build_stopped_error())?;
        if is_complete {
            return Ok(());
        }
    }
}
