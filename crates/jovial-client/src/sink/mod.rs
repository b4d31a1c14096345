//! Keeps an external system equal to some collections, through failovers.
//!
//! Any number of processes call [`Client::run_sink`] for one role. The elected one listens and
//! writes. Every one holds the collections at the resume point that the external system has, so
//! that a successor continues with no new snapshot.
//!
//! The store cannot fence the external system: a paused process may write there after its epoch
//! has ended. So a [`Sink`] stores a fencing token there too, and checks it in each write.

mod whole_timestamps;

use std::convert::Infallible;
use std::pin::pin;
use std::time::Duration;

use jovial_proto::read::{ReadChunk, ReadTime};
use jovial_types::{Error, ErrorKind, Result, Timestamp};

use self::whole_timestamps::WholeTimestamps;
use crate::backoff::{Backoff, is_transient};
use crate::read::list_collections;
use crate::{
    Client, Collection, HoldMode, Leadership, Lease, LeaseOptions, Listen, ListenOptions,
    ListenStart, OwnerKind, ReadHold, ReadTarget,
};

/// How often a standby loads the resume point, and an idle leader stores it.
const PROGRESS_INTERVAL: Duration = Duration::from_secs(1);
const DEFAULT_WATCHDOG: Duration = Duration::from_secs(30);
const MIN_RETRY_DELAY: Duration = Duration::from_millis(100);

/// Where a sink continues. It is stored atomically with the updates below it. The default starts
/// with a snapshot.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub struct ResumePoint {
    /// The external system has exactly the updates below this.
    pub upper: Timestamp,
    /// See [`Listen::history_version`]. Without it, `upper` may be of any history, so the sink starts
    /// with a snapshot.
    pub history_version: Option<u64>,
}

/// An external system that [`Client::run_sink`] writes. Each method is one transaction there.
///
/// After `Unavailable`, `Overloaded` or `Indeterminate`, the sink continues from the stored resume
/// point, so a write with an unknown outcome is neither lost nor repeated. After `Fenced`, it
/// becomes a standby. Any other error ends it.
pub trait Sink: Send {
    /// Returns the stored resume point, or the default if there is none.
    fn load_resume_point(&mut self) -> impl Future<Output = Result<ResumePoint>> + Send;

    /// Stores `fencing_token`, and returns the stored resume point. Fails with `Fenced` if the stored
    /// token is higher. A token is a time, so it also rises from a cluster to its replacement. One
    /// leader calls this again, with a higher token, after each failure and before each new snapshot.
    fn begin_epoch(
        &mut self,
        fencing_token: u64,
    ) -> impl Future<Output = Result<ResumePoint>> + Send;

    /// Applies `batch` and stores its resume point. Fails with `Fenced` if the stored token is not
    /// the batch's, or the stored resume point is not its `previous_point`.
    fn apply_batch(&mut self, batch: SinkBatch) -> impl Future<Output = Result<()>> + Send;
}

/// One atomic write to a [`Sink`].
#[derive(Clone, Debug)]
#[non_exhaustive]
pub struct SinkBatch {
    /// The token that [`Sink::begin_epoch`] stored.
    pub fencing_token: u64,
    /// The batch begins a snapshot, so delete every row first. That happens at the first start,
    /// and when the history since the resume point is compacted or replaced.
    pub replaces_contents: bool,
    /// Whole timestamps in order, each with its retractions first, or a part of a snapshot.
    pub updates: Vec<ReadChunk>,
    /// The resume point that `updates` follow.
    pub previous_point: ResumePoint,
    /// The default until a snapshot is complete. Meanwhile, the external system has only a part of it.
    pub resume_point: ResumePoint,
}

/// What a sink follows, and under which role. Start from [`SinkOptions::new`].
#[derive(Clone, Debug)]
#[non_exhaustive]
pub struct SinkOptions {
    /// The role whose leader writes, such as `tenant/shop/sink`. The credential must allow it.
    pub role: String,
    /// A resume point is valid only for the same targets.
    pub targets: Vec<ReadTarget>,
    /// The process's lease. Its `watchdog`, 30 s by default, bounds each call of the [`Sink`].
    pub lease: LeaseOptions,
}

impl SinkOptions {
    /// Returns the defaults for a candidate for `role`.
    pub fn new(role: impl Into<String>, targets: Vec<ReadTarget>) -> Self {
        let mut lease = LeaseOptions::new(OwnerKind::Client, "sink");
        lease.watchdog = Some(DEFAULT_WATCHDOG);
        Self { role: role.into(), targets, lease }
    }
}

impl Client {
    /// Runs `sink` as the leader of its role, or as a standby until it is elected. It outlasts
    /// outages of the store and the end of its lease. Cancelling the call resigns.
    ///
    /// Fails with `NotFound` when a target is dropped, and with a permanent error of `sink`.
    pub async fn run_sink(
        &self,
        options: &SinkOptions,
        sink: &mut impl Sink,
    ) -> Result<Infallible> {
        if options.targets.is_empty() {
            return Err(Error::invalid("a sink needs at least one target"));
        }
        let collections = list_collections(&options.targets);
        loop {
            let open_lease = || self.open_lease(options.lease.clone());
            let lease = crate::backoff::retry_transient(open_lease).await?;
            let reset_interval = options.lease.watchdog.unwrap_or(DEFAULT_WATCHDOG) / 4;
            let watchdog = Watchdog { lease: lease.clone(), reset_interval };
            let mut process = SinkProcess {
                options,
                collections: &collections,
                lease,
                watchdog,
                hold: None,
                sink,
            };
            let Err(error) = process.run().await;
            if error.kind != ErrorKind::Fenced {
                return Err(error);
            }
            tracing::warn!(role = options.role, %error, "the sink was fenced, and becomes a standby");
            tokio::time::sleep(MIN_RETRY_DELAY).await;
        }
    }
}

#[derive(Clone)]
struct Watchdog {
    lease: Lease,
    reset_interval: Duration,
}

impl Watchdog {
    /// Awaits `future`, which waits for the store, and resets the watchdog while it is polled.
    async fn reset_during<T>(&self, future: impl Future<Output = T>) -> T {
        let mut future = pin!(future);
        loop {
            self.lease.reset_watchdog();
            if let Ok(output) = tokio::time::timeout(self.reset_interval, &mut future).await {
                self.lease.reset_watchdog();
                return output;
            }
        }
    }
}

/// A sink under one lease.
struct SinkProcess<'a, S> {
    options: &'a SinkOptions,
    collections: &'a [Collection],
    lease: Lease,
    watchdog: Watchdog,
    /// At or below the stored resume point. It is the process's, so it spans the election.
    hold: Option<ReadHold>,
    sink: &'a mut S,
}

impl<S: Sink> SinkProcess<'_, S> {
    async fn run(&mut self) -> Result<Infallible> {
        let leadership = self.wait_as_standby().await?;
        tracing::info!(role = self.options.role, epoch = %leadership.epoch(), "the sink was elected");
        let (mut fencing_token, mut needs_snapshot) = (0, false);
        loop {
            // The parts of all snapshots have the same `previous_point`, so only a new token refuses a
            // delayed one. A successor is elected only after this expiry has been published, so its own
            // is higher.
            fencing_token = leadership.get_lease_token()?.expiry.0.max(fencing_token + 1);
            match self.lead(&leadership, fencing_token, &mut needs_snapshot).await {
                Ok(error) if error.kind == ErrorKind::Compacted => {
                    tracing::warn!(role = self.options.role, %error, "the sink starts over with a snapshot");
                    needs_snapshot = true;
                }
                Ok(error) | Err(error) if is_transient(&error) => {
                    tracing::warn!(role = self.options.role, %error, "the sink continues from its resume point")
                }
                Ok(error) | Err(error) => return Err(error),
            }
            self.watchdog.reset_during(Backoff::new(MIN_RETRY_DELAY).wait()).await;
        }
    }

    async fn wait_as_standby(&mut self) -> Result<Leadership> {
        let election = self.lease.open_election(&self.options.role);
        let mut campaign = pin!(election.campaign());
        loop {
            let result = match self.sink.load_resume_point().await {
                Ok(point) => self.hold_resume_point(point).await,
                Err(error) => Err(error),
            };
            match result {
                Err(error) if is_transient(&error) => {
                    tracing::warn!(role = self.options.role, %error, "the standby cannot move its hold")
                }
                result => result?,
            }
            let wait = tokio::time::timeout(PROGRESS_INTERVAL, &mut campaign);
            if let Ok(result) = self.watchdog.reset_during(wait).await {
                return result;
            }
        }
    }

    async fn hold_resume_point(&mut self, point: ResumePoint) -> Result<()> {
        let since = point.upper.previous();
        match &self.hold {
            // A snapshot needs no history.
            _ if point.upper == Timestamp::MIN => self.hold = None,
            Some(hold) => hold.downgrade_all(since),
            None => {
                let acquire = self.lease.hold_all_at(self.collections, since, HoldMode::AtLeast);
                self.hold = Some(self.watchdog.reset_during(acquire).await?);
            }
        }
        Ok(())
    }

    /// Returns the error that ended the listen, or fails with that of the sink. It clears
    /// `needs_snapshot` once the sink has begun one.
    async fn lead(
        &mut self,
        leadership: &Leadership,
        fencing_token: u64,
        needs_snapshot: &mut bool,
    ) -> Result<Error> {
        let watchdog = self.watchdog.clone();
        let mut stored_point = self.sink.begin_epoch(fencing_token).await?;
        *needs_snapshot |=
            stored_point.upper == Timestamp::MIN || stored_point.history_version.is_none();
        let start_point = (!*needs_snapshot).then_some(stored_point);
        // The hold may be at a position of a replaced history, above the snapshot.
        self.hold_resume_point(start_point.unwrap_or_default()).await?;
        let listen = start_listen(leadership, &self.options.targets, start_point);
        let mut listen = match watchdog.reset_during(listen).await {
            Ok(listen) => listen,
            Err(error) => return Ok(error),
        };
        // The last readable time of a failed view precedes its gap, so a snapshot would gain nothing.
        if *needs_snapshot
            && listen.history_version() == stored_point.history_version
            && listen.start_timestamp() < stored_point.upper
        {
            drop(listen);
            watchdog.reset_during(tokio::time::sleep(PROGRESS_INTERVAL)).await;
            let message = format!("no later time is readable yet: upper={}", stored_point.upper);
            return Ok(Error::new(ErrorKind::Unavailable, message));
        }
        let mut joiner = WholeTimestamps::default();
        loop {
            let batch = match watchdog.reset_during(listen.next_batch()).await {
                // A snapshot may be larger than memory.
                Ok(batch) if batch.upper == Timestamp::MIN => Some(batch),
                Ok(batch) => joiner.add_batch(batch),
                Err(error) => return Ok(error),
            };
            let Some(batch) = batch else { continue };
            let resume_point = match batch.upper {
                Timestamp::MIN => ResumePoint::default(),
                upper => ResumePoint { upper, history_version: listen.history_version() },
            };
            let batch = SinkBatch {
                fencing_token,
                replaces_contents: *needs_snapshot,
                updates: batch.updates,
                previous_point: stored_point,
                resume_point,
            };
            self.sink.apply_batch(batch).await?;
            (stored_point, *needs_snapshot) = (resume_point, false);
            self.hold_resume_point(resume_point).await?;
        }
    }
}

/// Starts with a snapshot if there is no `point`.
async fn start_listen(
    lease: &Lease,
    targets: &[ReadTarget],
    point: Option<ResumePoint>,
) -> Result<Listen> {
    let options = ListenOptions {
        progress_interval: PROGRESS_INTERVAL,
        history_version: point.and_then(|point| point.history_version),
        ..ListenOptions::default()
    };
    // A source whose timestamps are offsets never reaches the latest time.
    let start =
        point.map_or(ListenStart::Snapshot(ReadTime::Freshest), |it| ListenStart::From(it.upper));
    lease.listen_with(targets, start, options).await
}
