//! Intervals and timeouts.
//!
//! Failures are detected by one adaptive `FailureDetector` for each peer. Slower housekeeping is
//! counted in ticks, of which a poll runs at most one, however late it is.

use std::time::Duration;

pub const TICK: Duration = Duration::from_millis(50);
/// The interval at which a data plane sends each peer something, if only an empty message.
pub const DATA_KEEPALIVE_INTERVAL: Duration = Duration::from_millis(20);
/// The same for the control plane, which no commit waits for.
pub const CONTROL_KEEPALIVE_INTERVAL: Duration = TICK;
/// The shortest silence after which a peer is suspected, in keepalive intervals.
pub const MIN_TIMEOUT_INTERVALS: u32 = 5;
/// The longest, which also applies to a silent replica on a node that is not silent.
pub const MAX_TIMEOUT_TICKS: u32 = 10;
pub const MAX_TIMEOUT: Duration = TICK.saturating_mul(MAX_TIMEOUT_TICKS);
/// The longest that a replica with slow syncs waits for the result of its vote.
pub const MAX_VOTE_TIMEOUT: Duration = Duration::from_secs(4);
/// A leader whose round trip exceeds twice that of a quorum by this steps down, once the excess has
/// been over half of it for `STABLE_TICKS`. Half of it suffices once the round trip has risen for that long.
/// The leader gets the leadership back within half of this margin.
pub const SLOW_LEADER_MARGIN: Duration = Duration::from_millis(250);
/// A round trip is rising while it gains more than this within every two heartbeats.
pub const MIN_ROUND_TRIP_RISE: Duration = Duration::from_millis(2);
/// The timeouts of a group are this many times longer while a large message delays the others on a link.
pub const BUSY_LINK_FACTOR: u32 = 20;
/// The longest round trip, in heartbeats, at which a follower can count as caught up.
pub const MAX_ROUND_TRIP_HEARTBEATS: usize = 10;
/// The interval between the heartbeats of a group's leader.
pub const HEARTBEAT_TICKS: u32 = 2;
/// A sync that takes this long makes the node unhealthy.
pub const SYNC_STALL_TICKS: u32 = 10;
/// A node must be healthy for this long before it gets back the leaderships that it is preferred for.
/// A replica that has not been caught up for this long reports that it lags.
pub const STABLE_TICKS: u32 = 40;
/// A leadership transfer is aborted after this long.
pub const TRANSFER_TICKS: u32 = 8;
/// The wait for a follower's acknowledgement of a delivered snapshot, before the leader probes it.
pub const SNAPSHOT_INSTALL_TICKS: u32 = 20;
/// The wait after a failed snapshot transfer.
pub const SNAPSHOT_RETRY_TICKS: u32 = 6;
