//! Intervals and timeouts.
//!
//! Failures are detected by one adaptive `FailureDetector` for each peer. Slower housekeeping is
//! counted in ticks, of which a poll runs at most one, however late it is.

use std::time::Duration;

pub const TICK: Duration = Duration::from_millis(50);

/// How one plane watches the peers that it shares a group with.
#[derive(Clone, Copy)]
pub struct PeerTiming {
    /// The longest time in which it sends a peer nothing, not even an empty message.
    pub keepalive_interval: Duration,
    /// The shortest silence after which a peer is suspected.
    pub min_timeout: Duration,
    /// The excess of its quorum delay from which a node is slow.
    pub slow_margin: Duration,
}

pub const DATA_TIMING: PeerTiming = PeerTiming {
    keepalive_interval: Duration::from_millis(20),
    min_timeout: Duration::from_millis(50),
    slow_margin: Duration::from_millis(25),
};
/// No commit waits for the control plane.
pub const CONTROL_TIMING: PeerTiming = PeerTiming {
    keepalive_interval: TICK,
    min_timeout: Duration::from_millis(250),
    slow_margin: Duration::from_millis(100),
};
/// A peer is suspected after this many times the longest recent silence.
pub const SILENCE_FACTOR: u32 = 3;
/// The longest timeout, which also applies to a silent replica on a node that is not silent.
pub const MAX_TIMEOUT_TICKS: u32 = 10;
pub const MAX_TIMEOUT: Duration = TICK.saturating_mul(MAX_TIMEOUT_TICKS);
/// The longest that a replica with slow syncs waits for the result of its vote.
pub const MAX_VOTE_TIMEOUT: Duration = Duration::from_secs(4);
/// The most that a node's own traffic is taken to add to the round trip of a saturated link. Heartbeats
/// overtake its queue, and wait only for about 20 KiB in flight.
pub const MAX_OWN_QUEUE_DELAY: Duration = Duration::from_millis(100);
/// With this excess of its quorum delay, a leader steps down even if every other voter has been slow too.
pub const SEVERE_DELAY: Duration = Duration::from_millis(250);
/// A node whose links were too narrow to lead gets no leadership back for this long, which is 30 s.
pub const NARROW_LINKS_TICKS: u32 = 600;
/// A report of a saturated link or of congested appends lasts for this long. It is repeated with each ping of their link.
pub const CONGESTION_TICKS: u32 = 3;
/// The longest round trip, in heartbeats, at which a follower can count as caught up.
pub const MAX_ROUND_TRIP_HEARTBEATS: usize = 10;
/// The interval between the heartbeats of a group's leader.
pub const HEARTBEAT_TICKS: u32 = 2;
/// The interval at which a follower that lags behind a slow leader campaigns. It is no multiple of
/// `HEARTBEAT_TICKS`, or a heartbeat could end each campaign at once.
pub const SLOW_LEADER_CAMPAIGN_TICKS: u32 = 9;
/// A sync that takes this long makes the node unhealthy.
pub const SYNC_STALL_TICKS: u32 = 10;
/// A node must be healthy for this long before it gets back the leaderships that it is preferred for.
/// A replica that has not been caught up for this long reports that it lags.
pub const STABLE_TICKS: u32 = 40;
/// A peer that has been unreachable for this long is reported as disconnected.
pub const DISCONNECTED_TICKS: u32 = 20;
/// A leadership transfer is aborted after this long.
pub const TRANSFER_TICKS: u32 = 8;
/// The wait for a follower's acknowledgement of a delivered snapshot, before the leader probes it.
pub const SNAPSHOT_INSTALL_TICKS: u32 = 20;
/// The wait after a failed snapshot transfer.
pub const SNAPSHOT_RETRY_TICKS: u32 = 6;
