//! One lane's links to the store nodes. Each is opened on demand, and closed when it is unused.

use std::sync::Arc;
use std::time::Duration;

use jovial_net::relay::{MAX_RELAY_CHANNELS, RouteFailure};
use jovial_net::{Channel, Demultiplexer, Multiplexer, Purpose};
use jovial_types::{Error, ErrorKind, Result};
use parking_lot::Mutex;
use rustc_hash::FxHashMap;
use tokio::runtime::Handle;
use tokio::sync::watch;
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
/// An attempt to connect counts as failed for its clients once it has taken this long.
const SLOW_CONNECT_DURATION: Duration = Duration::from_secs(2);
/// A busy node is given time to finish a handshake, because a new one would add to its load.
const CONNECT_TIMEOUT: Duration = Duration::from_secs(20);

/// The latest attempt to connect to a node.
#[derive(Clone)]
struct LinkSlot {
    started_at: Instant,
    /// The result, and when the attempt ended.
    outcome: watch::Receiver<Option<(Result<Multiplexer>, Instant)>>,
}

impl LinkSlot {
    fn is_obsolete(&self) -> bool {
        self.outcome.borrow().as_ref().is_some_and(|(result, ended_at)| match result {
            Ok(link) => link.is_closed(),
            Err(_) => ended_at.elapsed() >= MIN_RECONNECT_DELAY,
        })
    }
}

pub struct NodeLinks {
    directory: Arc<NodeDirectory>,
    is_heartbeat: bool,
    slots: Mutex<FxHashMap<String, LinkSlot>>,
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
        let get_link = |slot: &LinkSlot| slot.outcome.borrow().as_ref()?.0.clone().ok();
        self.slots.lock().values().filter_map(get_link).filter(|link| !link.is_closed()).collect()
    }

    async fn get_link(&self, address: &str) -> Result<Multiplexer> {
        let LinkSlot { started_at, mut outcome } = {
            let mut slots = self.slots.lock();
            if slots.get(address).is_none_or(LinkSlot::is_obsolete) {
                slots.insert(address.into(), self.start_connection(address.into()));
            }
            slots[address].clone()
        };
        let wait = outcome.wait_for(Option::is_some);
        let outcome = tokio::time::timeout_at(started_at + SLOW_CONNECT_DURATION, wait).await;
        let outcome = outcome.ok().and_then(|outcome| outcome.ok()?.clone());
        outcome.map_or_else(|| Err(describe_silence(address)), |(result, _)| result)
    }

    fn start_connection(&self, address: String) -> LinkSlot {
        let (directory, purpose) =
            (self.directory.clone(), Purpose::Relay { is_heartbeat: self.is_heartbeat });
        let (sender, outcome) = watch::channel(None);
        tokio::spawn(async move {
            let connect = directory.connect(&address, purpose);
            let connection = tokio::time::timeout(CONNECT_TIMEOUT, connect).await;
            let connection = connection.unwrap_or_else(|_| Err(describe_silence(&address)));
            METRICS.record_link_attempt(&address, connection.is_ok());
            let link = connection.map(|connection| {
                let (link, demultiplexer) =
                    Multiplexer::start(connection, MAX_RELAY_CHANNELS, &Handle::current());
                tokio::spawn(serve_link(address, link.clone(), demultiplexer));
                link
            });
            sender.send_replace(Some((link, Instant::now())));
        });
        LinkSlot { started_at: Instant::now(), outcome }
    }
}

fn describe_silence(address: &str) -> Error {
    Error::new(ErrorKind::Unavailable, format!("{address} does not respond"))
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
