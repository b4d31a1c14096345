//! The links from relays. Each channel of a link is a client's connection, with its own handshake.
//!
//! The links share one budget of packets, so a node's packets do not grow with its clients.

use std::time::Duration;

use jovial_net::relay::MAX_RELAY_CHANNELS;
use jovial_net::{Channel, Connection, Multiplexer};
use tokio::runtime::Handle;
use tokio::sync::watch;

/// Heartbeats have seconds to spare, so their links get this fraction of the data links' budget.
const HEARTBEAT_BUDGET_DIVISOR: u32 = 4;

pub struct RelayLinks {
    writer_runtime: Handle,
    /// The share of the budget that one write uses.
    write_cost: Duration,
    /// The numbers of data links and of heartbeat links.
    link_counts: [watch::Sender<u32>; 2],
}

impl RelayLinks {
    pub fn new(writer_runtime: Handle, max_writes_per_sec: u32) -> Self {
        let write_cost = Duration::from_secs(1) / max_writes_per_sec;
        Self { writer_runtime, write_cost, link_counts: Default::default() }
    }

    /// Passes each channel of `connection` to `accept`, until the connection ends.
    pub async fn serve_link(
        &self,
        mut connection: Connection,
        is_heartbeat: bool,
        accept: impl FnMut(Channel),
    ) {
        if connection.enable_keepalive().is_err() {
            return;
        }
        let (link, demultiplexer) =
            Multiplexer::start(connection, MAX_RELAY_CHANNELS, &self.writer_runtime);
        let link_count = &self.link_counts[usize::from(is_heartbeat)];
        let write_cost = self.write_cost * if is_heartbeat { HEARTBEAT_BUDGET_DIVISOR } else { 1 };
        link_count.send_modify(|count| *count += 1);
        let share_budget = async {
            let mut link_count = link_count.subscribe();
            loop {
                let interval = write_cost * *link_count.borrow_and_update();
                link.set_send_interval(interval);
                link.request_send_interval(interval);
                let _ = link_count.changed().await;
            }
        };
        tokio::select! {
            error = demultiplexer.accept_channels(accept) => {
                tracing::debug!(%error, "a relay's link ended")
            }
            () = share_budget => {}
        }
        link_count.send_modify(|count| *count -= 1);
    }
}
