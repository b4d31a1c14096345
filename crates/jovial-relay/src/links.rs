//! One lane's links to the store nodes. Each is opened on demand, and closed when it is unused.

use std::sync::Arc;
use std::time::Duration;

use jovial_net::relay::{MAX_RELAY_CHANNELS, RouteFailure};
use jovial_net::{Channel, Demultiplexer, Multiplexer, Purpose};
use jovial_types::Result;
use parking_lot::Mutex;
use rustc_hash::FxHashMap;
use tokio::runtime::Handle;
use tokio::time::Instant;

use crate::directory::NodeDirectory;
use crate::metrics::METRICS;

/// A link that leaves a ping unanswered for `PROBE_TICK_COUNT` ticks is closed, so that a new one
/// replaces TCP's exponential backoff. Clients notice a silent node much sooner by themselves.
const PROBE_TICK: Duration = Duration::from_secs(1);
const PROBE_TICK_COUNT: u32 = 2;
const IDLE_TIMEOUT: Duration = Duration::from_secs(10);
/// A failure to connect is also the answer to the clients that ask this soon after it.
const MIN_RECONNECT_DELAY: Duration = Duration::from_millis(30);

/// The result of the latest attempt to connect, and when it ended. It is locked during an attempt.
type LinkSlot = tokio::sync::Mutex<Option<(Result<Multiplexer>, Instant)>>;

pub struct NodeLinks {
    directory: Arc<NodeDirectory>,
    is_heartbeat: bool,
    slots: Mutex<FxHashMap<String, Arc<LinkSlot>>>,
}

impl NodeLinks {
    pub fn new(directory: Arc<NodeDirectory>, is_heartbeat: bool) -> Self {
        Self { directory, is_heartbeat, slots: Mutex::default() }
    }

    /// Opens a channel to the node at `address`.
    pub async fn open_channel(&self, address: String) -> Result<Channel, RouteFailure> {
        if !self.directory.is_known(&address).await {
            return Err(RouteFailure::UnknownNode);
        }
        let channel = self.get_link(&address).await.map_err(|error| error.message);
        let channel =
            channel.and_then(|link| link.open_channel().map_err(|error| error.to_string()));
        channel.map_err(|cause| match self.list_open_links().is_empty() {
            false => RouteFailure::Unreachable { cause },
            true => RouteFailure::CutOff { cause },
        })
    }

    /// Returns the mean interval at which the nodes write to their links.
    pub fn compute_send_interval(&self) -> Duration {
        let links = self.list_open_links();
        let sum: Duration = links.iter().map(Multiplexer::send_interval).sum();
        sum.checked_div(links.len() as u32).unwrap_or_default()
    }

    pub fn list_open_links(&self) -> Vec<Multiplexer> {
        let get_link = |slot: &Arc<LinkSlot>| slot.try_lock().ok()?.as_ref()?.0.clone().ok();
        self.slots.lock().values().filter_map(get_link).filter(|link| !link.is_closed()).collect()
    }

    async fn get_link(&self, address: &str) -> Result<Multiplexer> {
        let called_at = Instant::now();
        let slot = self.slots.lock().entry(address.into()).or_default().clone();
        let mut slot = slot.lock().await;
        match &*slot {
            Some((Ok(link), _)) if !link.is_closed() => Ok(link.clone()),
            Some((Err(error), at)) if called_at < *at + MIN_RECONNECT_DELAY => Err(error.clone()),
            _ => slot.insert((self.connect(address).await, Instant::now())).0.clone(),
        }
    }

    async fn connect(&self, address: &str) -> Result<Multiplexer> {
        let purpose = Purpose::Relay { is_heartbeat: self.is_heartbeat };
        let connection = self.directory.connect(address, purpose).await;
        METRICS.record_link_attempt(address, connection.is_ok());
        let (link, demultiplexer) =
            Multiplexer::start(connection?, MAX_RELAY_CHANNELS, &Handle::current());
        tokio::spawn(serve_link(address.into(), link.clone(), demultiplexer));
        Ok(link)
    }
}

async fn serve_link(address: String, link: Multiplexer, demultiplexer: Demultiplexer) {
    let wait_until_idle = async {
        tokio::time::sleep(IDLE_TIMEOUT).await;
        while link.channel_count() > 0 {
            tokio::time::sleep(IDLE_TIMEOUT).await;
        }
    };
    tokio::select! {
        error = demultiplexer.serve_opened_channels() => {
            tracing::info!(address, %error, "lost the link to a node")
        }
        () = async { while link.probe(PROBE_TICK, PROBE_TICK_COUNT).await {} } => {
            tracing::info!(address, "closing the link to a silent node")
        }
        () = wait_until_idle => {}
    }
    METRICS.record_closed_link(address);
}
