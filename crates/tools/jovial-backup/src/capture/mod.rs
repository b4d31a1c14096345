//! Captures every change of a store, as a sequence of *segments*. It knows no storage format.
//!
//! A consumer keeps the [`State`] of its latest durable segment, and repeats these steps:
//!
//! 1. [`Capture::plan_segment`] returns the next state, and the reads that lead to it.
//! 2. [`Plan::scan_chunks`] yields their rows. The consumer makes them durable with [`Plan::finish`].
//! 3. [`Capture::confirm_segment`] releases the history that is no longer needed.
//!
//! The segments are exact at every timestamp, except in the intervals that a state names as
//! uncovered. Holds keep the history while the process runs, and a savepoint while it is down.

mod catalog;
mod changes;
mod foreign;
mod gaps;
mod holds;
mod planner;
mod range_savepoints;
mod restores;
mod savepoints;
mod scan;
mod state;

use std::cell::Cell;
use std::convert::Infallible;
use std::time::Duration;

use jovial_client::{Lease, Result, Timestamp};
use tokio::sync::Mutex;
use tokio::time::Instant;

pub(crate) use self::foreign::ForeignName;
pub use self::gaps::Uncovered;
use self::holds::CaptureHolds;
use self::savepoints::Savepoints;
pub(crate) use self::scan::{Chunk, Plan, ScanPacing};
pub(crate) use self::state::{CollectionState, State};
use crate::backup::{read_store_wall_clock, read_wall_clock};

const CLOCK_INTERVAL: Duration = Duration::from_secs(10);

pub(crate) struct CaptureOptions {
    /// The history that is held for a capture that is behind, and for how long a savepoint keeps it.
    pub max_hold: Duration,
    /// The start of the savepoints' names. `None` creates none.
    pub savepoint_prefix: Option<String>,
    /// The previous capture could not catch up, so this one holds nothing below the present.
    pub skips_history: bool,
}

/// The capture of one store or tenant, under one lease.
pub(crate) struct Capture {
    lease: Lease,
    holds: CaptureHolds,
    /// On the inputs that the tenant's views have in other tenants.
    input_holds: CaptureHolds,
    savepoints: Option<Mutex<Savepoints>>,
    /// How far the nodes' system clocks are ahead of this machine's, in microseconds.
    clock_offset: Cell<Option<i64>>,
    /// When the upper of the latest confirmed segment was chosen. `None` before the first.
    confirmed_at: Cell<Option<Instant>>,
    /// Its holds began above the state that it started from.
    started_behind: bool,
}

/// A state, held so that [`HeldState::plan_base`] can copy it beside the later segments.
pub(crate) struct HeldState {
    state: State,
    holds: CaptureHolds,
}

impl Capture {
    /// Holds the history after `state` that a savepoint has kept. Without one, it holds none older than
    /// `max_hold`, unless a retention keeps that.
    pub async fn start(lease: &Lease, state: &State, options: CaptureOptions) -> Result<Self> {
        let CaptureOptions { max_hold, savepoint_prefix, skips_history } = options;
        let client = lease.client();
        let (savepoints, is_held) = match &savepoint_prefix {
            Some(prefix) => Some(Savepoints::open(client, prefix, state, max_hold).await?).unzip(),
            None => (None, None),
        };
        let present = client.get_timestamp().await?;
        let oldest = if skips_history { present } else { present - max_hold };
        let started_behind = state.upper < oldest && (skips_history || is_held != Some(true));
        let holds = CaptureHolds::new(lease, state.tenant.as_deref()).await?;
        holds.add_listed_collections(started_behind.then_some(oldest)).await?;
        let input_holds = CaptureHolds::new(lease, None).await?;
        let (lease, savepoints) = (lease.clone(), savepoints.map(Mutex::new));
        let (clock_offset, confirmed_at) = Default::default();
        let capture = Self {
            lease,
            holds,
            input_holds,
            savepoints,
            clock_offset,
            confirmed_at,
            started_behind,
        };
        // A silent node delays the measurement, so a restart leaves it to the background.
        if state.is_empty() || savepoint_prefix.is_none() {
            capture.measure_clock_offset().await;
        }
        Ok(capture)
    }

    async fn measure_clock_offset(&self) {
        let local_clock = read_wall_clock();
        let store_clock = read_store_wall_clock(self.lease.client()).await;
        self.clock_offset.set(Some(store_clock.0.wrapping_sub(local_clock.0).cast_signed()));
    }

    /// Must be polled beside the other methods.
    pub async fn run_background_tasks(&self) -> Result<Infallible> {
        let follow_clocks = async {
            loop {
                self.measure_clock_offset().await;
                tokio::time::sleep(CLOCK_INTERVAL).await;
            }
        };
        tokio::select! {
            result = self.holds.follow_creations() => result,
            result = follow_clocks => result,
        }
    }

    /// Plans the segment after `previous`, through the present. After an empty state, that is a copy
    /// of all contents.
    pub async fn plan_segment(&self, previous: &State) -> Result<Plan> {
        planner::plan_segment(self, previous).await
    }

    /// Sets the clocks of `state`, whose upper has just been chosen, and returns the monotonic one.
    fn record_clocks(&self, previous: &State, state: &mut State) -> Instant {
        let now = Instant::now();
        let add_offset = |offset| Timestamp(read_wall_clock().0.saturating_add_signed(offset));
        let run_time = self.confirmed_at.get().map_or(Duration::ZERO, |it| now - it);
        state.set_clocks(previous, self.clock_offset.get().map(add_offset), run_time);
        now
    }

    /// Returns whether the next segment spans an outage.
    fn is_resuming(&self) -> bool {
        self.confirmed_at.get().is_none()
    }

    /// Returns whether the next segment spans history that is not held.
    fn is_behind(&self) -> bool {
        self.is_resuming() && self.started_behind
    }

    async fn get_logged_after(&self) -> Option<Timestamp> {
        self.savepoints.as_ref()?.lock().await.get_logged_after()
    }

    /// Returns whether no collection that existed at `start` or later can have been deleted.
    async fn is_history_held(&self, start: Timestamp) -> Result<bool> {
        let Some(savepoints) = &self.savepoints else { return Ok(false) };
        savepoints.lock().await.has_held(start).await
    }

    /// Holds `state`, which must be that of the latest segment, and not yet confirmed.
    pub async fn hold_state(&self, state: &State) -> Result<HeldState> {
        let holds = CaptureHolds::new(&self.lease, None).await?;
        holds.add_collections(state.collections.keys().copied().collect()).await?;
        Ok(HeldState { state: state.clone(), holds })
    }

    /// Keeps the savepoint from expiring during a segment that makes progress.
    pub async fn renew_savepoint(&self) {
        if let Some(savepoints) = &self.savepoints
            && let Err(error) = savepoints.lock().await.renew().await
        {
            tracing::warn!(%error, "cannot renew the savepoint, and will try again");
        }
    }

    /// Records that the segment of `plan` is durable.
    pub fn record_segment(&self, plan: &Plan) {
        self.confirmed_at.set(Some(plan.planned_at));
    }

    /// Releases the history below `state`, which is durable. After the last segment of a process, the
    /// savepoint has all its time to live.
    pub async fn confirm_segment(&self, state: &State, is_last: bool) -> Result<()> {
        if let Some(savepoints) = &self.savepoints
            && let Err(error) = savepoints.lock().await.refresh(state, is_last).await
        {
            tracing::warn!(%error, "cannot refresh the savepoint, and will try again");
        }
        if is_last {
            return Ok(());
        }
        self.input_holds.downgrade_inputs(state).await?;
        self.holds.downgrade(state).await
    }

    /// Releases the history that no later capture will read.
    pub async fn drop_savepoints(&self) {
        if let Some(savepoints) = &self.savepoints
            && let Err(error) = savepoints.lock().await.drop_own().await
        {
            tracing::warn!(%error, "leaving the savepoint to expire");
        }
    }
}

impl HeldState {
    /// Plans a copy of all contents at the state's last timestamp. Keep `self` until it is read.
    pub async fn plan_base(&self, lease: &Lease) -> Result<Plan> {
        planner::plan_base(lease.client(), &self.holds, self.state.clone()).await
    }
}
