//! The links from relays. Each channel of a link is a client's connection, with its own handshake.
//!
//! The links share one budget of packets, so a node's packets do not grow with its clients. A long
//! round trip between nodes shows that packets are scarce, so the links then write less often still.

use std::sync::atomic::{AtomicU32, Ordering};
use std::time::Duration;

use jovial_core::data::DataPlane;
use jovial_net::relay::MAX_RELAY_CHANNELS;
use jovial_net::{Channel, Connection, Multiplexer};

use crate::node::Node;

/// Heartbeats have seconds to spare, so their links get this fraction of the data links' budget.
const HEARTBEAT_BUDGET_DIVISOR: u32 = 4;
/// A longer round trip is from a failure, not from load.
const MAX_ROUND_TRIP: Duration = Duration::from_millis(16);
const ADJUSTMENT_INTERVAL: Duration = Duration::from_secs(1);

#[derive(Default)]
pub struct RelayLinks {
    /// The numbers of data links and of heartbeat links.
    link_counts: [AtomicU32; 2],
}

impl RelayLinks {
    /// Passes each channel of `connection` to `accept`, until the connection ends.
    pub async fn serve_link(
        &self,
        node: &Node,
        mut connection: Connection,
        is_heartbeat: bool,
        accept: impl FnMut(Channel),
    ) {
        if connection.enable_keepalive().is_err() {
            return;
        }
        let (link, demultiplexer) =
            Multiplexer::start(connection, MAX_RELAY_CHANNELS, &node.runtimes.relay_writer);
        let link_count = &self.link_counts[usize::from(is_heartbeat)];
        let divisor = if is_heartbeat { HEARTBEAT_BUDGET_DIVISOR } else { 1 };
        let write_cost = Duration::from_secs(1) * divisor / node.config.relay_packet_rate;
        link_count.fetch_add(1, Ordering::Relaxed);
        let adjust_interval = async {
            loop {
                let round_trip = node
                    .planes
                    .inspect(|plane: &mut DataPlane| plane.link().timeline().get_round_trip());
                let min_interval = round_trip.await.min(MAX_ROUND_TRIP) / 2;
                let interval = min_interval.max(write_cost * link_count.load(Ordering::Relaxed));
                // Whole milliseconds, so that links and nodes with similar intervals share ticks.
                let interval_ms = (interval + Duration::from_micros(500)).as_millis() as u64;
                link.share_send_interval(match interval_ms {
                    0 => interval,
                    _ => Duration::from_millis(interval_ms),
                });
                tokio::time::sleep(ADJUSTMENT_INTERVAL).await;
            }
        };
        tokio::select! {
            error = demultiplexer.accept_channels(accept) => {
                tracing::debug!(%error, "a relay's link ended")
            }
            () = adjust_interval => {}
        }
        link_count.fetch_sub(1, Ordering::Relaxed);
    }
}
