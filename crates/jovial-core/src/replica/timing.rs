//! Timeouts, counted in ticks.
//!
//! A poll runs at most one tick, however late it is. A starved or paused process therefore reads
//! its queued messages before it suspects anyone.

use std::time::Duration;

pub const TICK: Duration = Duration::from_millis(50);
pub const HEARTBEAT_TICKS: u32 = 2;
/// A follower ignores candidates for this long after it heard from its leader.
pub const VOTE_LEASE_TICKS: u32 = 7;
/// The silence after which a leader, a follower or a node is considered to have failed.
pub const FAILURE_TICKS: u32 = 10;
/// The same for the leader of a partition whose node has been punctual for `PUNCTUAL_TICKS`.
pub const EARLY_FAILURE_TICKS: u32 = 6;
/// A node is punctual after this long without a missed heartbeat.
pub const PUNCTUAL_TICKS: u32 = 60;
/// The interval between the campaigns of successive voters, which avoids split votes.
pub const CAMPAIGN_STAGGER_TICKS: u32 = 2;
/// A sync that takes this long makes the node unhealthy.
pub const SYNC_STALL_TICKS: u32 = 10;
/// A node must be healthy for this long before it gets back the leaderships that it is preferred for.
pub const STABLE_TICKS: u32 = 40;
/// A leadership transfer is aborted after this long.
pub const TRANSFER_TICKS: u32 = 8;
/// The wait for a follower's acknowledgement of a delivered snapshot, before the leader probes it.
pub const SNAPSHOT_INSTALL_TICKS: u32 = 20;
/// The wait after a failed snapshot transfer.
pub const SNAPSHOT_RETRY_TICKS: u32 = 6;
