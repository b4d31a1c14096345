//! Captures every change of a store, as a sequence of *segments*. It knows no storage format.
//!
//! A consumer keeps the [`State`] of its latest durable segment, and repeats these steps:
//!
//! 1. [`Capture::plan_segment`] returns the next state, and the reads that lead to it.
//! 2. [`Plan::scan_chunks`] yields their rows. The consumer makes them durable with that state.
//! 3. [`Capture::confirm_segment`] releases the history that is no longer needed.
//!
//! The segments are exact at every timestamp, except in the intervals that a state names as
//! uncovered. Holds keep the history while the process runs, and savepoints while it is down.

mod holds;
mod planner;
mod savepoints;
mod scan;
mod state;

use std::cell::Cell;
use std::convert::Infallible;
use std::time::Duration;

use jovial_client::{Lease, Result};
use tokio::sync::Mutex;

use self::holds::CaptureHolds;
use self::savepoints::Savepoints;
pub(crate) use self::scan::{Chunk, Plan};
pub(crate) use self::state::{CollectionState, State};
use crate::backup::{read_store_wall_clock, read_wall_clock};

const CLOCK_INTERVAL: Duration = Duration::from_secs(10);

/// The capture of one store or tenant, under one lease.
pub(crate) struct Capture {
    lease: Lease,
    holds: CaptureHolds,
    savepoints: Option<Mutex<Savepoints>>,
    /// How far the nodes' system clocks are ahead of this machine's, in microseconds.
    clock_offset: Cell<i64>,
}

/// A state, held so that [`HeldState::plan_base`] can copy it beside the later segments.
pub(crate) struct HeldState {
    state: State,
    holds: CaptureHolds,
}

impl Capture {
    /// Holds the history after `state`, but none older than `max_hold` that its retention does not
    /// keep. With a `savepoint_prefix`, the history stays for `max_hold` after the process has ended.
    pub async fn start(
        lease: &Lease,
        state: &State,
        max_hold: Duration,
        savepoint_prefix: Option<String>,
    ) -> Result<Self> {
        let holds = CaptureHolds::new(lease, state.tenant.as_deref()).await?;
        let oldest = lease.client().get_timestamp().await? - max_hold;
        holds.add_listed_collections(Some(oldest).filter(|it| state.upper < *it)).await?;
        let savepoints = match savepoint_prefix {
            Some(prefix) => Some(Savepoints::list(lease.client(), prefix, max_hold).await?.into()),
            None => None,
        };
        let capture = Self { lease: lease.clone(), holds, savepoints, clock_offset: Cell::new(0) };
        // A silent node delays the measurement, so a restart leaves it to the background.
        if state.is_empty() {
            capture.measure_clock_offset().await;
        }
        Ok(capture)
    }

    async fn measure_clock_offset(&self) {
        let local_clock = read_wall_clock();
        let store_clock = read_store_wall_clock(self.lease.client()).await;
        self.clock_offset.set(store_clock.0.wrapping_sub(local_clock.0).cast_signed());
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
        let mut wall_clock = read_wall_clock();
        wall_clock.0 = wall_clock.0.saturating_add_signed(self.clock_offset.get());
        planner::plan_segment(self.lease.client(), &self.holds, previous, wall_clock).await
    }

    /// Holds `state`, which must be that of the latest segment, and not yet confirmed.
    pub async fn hold_state(&self, state: &State) -> Result<HeldState> {
        let holds = CaptureHolds::new(&self.lease, None).await?;
        holds.add_collections(state.collections.keys().copied().collect()).await?;
        Ok(HeldState { state: state.clone(), holds })
    }

    /// Releases the history below `state`, which is durable.
    pub async fn confirm_segment(&self, state: &State) -> Result<()> {
        if let Some(savepoints) = &self.savepoints {
            savepoints.lock().await.refresh(self.lease.client(), state).await;
        }
        self.holds.downgrade(state).await
    }
}

impl HeldState {
    /// Plans a copy of all contents at the state's last timestamp. Keep `self` until it is read.
    pub async fn plan_base(&self, lease: &Lease) -> Result<Plan> {
        planner::plan_base(lease.client(), &self.holds, self.state.clone()).await
    }
}
