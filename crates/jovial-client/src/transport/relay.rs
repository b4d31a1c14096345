//! Chooses the relay through which a router's links connect.
//!
//! It is the first configured relay that responds. Without one, links connect directly. A better
//! relay is looked for in the background, and the links move to it.

use std::sync::Arc;
use std::time::Duration;

use futures::FutureExt;
use jovial_net::relay::{
    RouteFailure, connect_on_route, connect_to_relay, open_route, reach_relay,
};
use jovial_net::{Connection, Hello, Multiplexer, Purpose};
use jovial_types::{Error, ErrorKind, Result};
use tokio::runtime::Handle;
use tokio::sync::{Notify, watch};
use tokio::task::JoinSet;
use tokio_util::task::AbortOnDropHandle;

use crate::ClientConfig;
use crate::backoff::add_jitter;

/// Time is counted in ticks, so that a pause of this process is not held against a relay.
const TICK: Duration = Duration::from_millis(50);
/// A relay is frozen if it answers no ping for `PING_TICKS`, and then accepts no socket for
/// `LIVENESS_TICKS`. One that accepts sockets is only busy, and has `BUSY_TICKS` to answer, because
/// direct connections would add to the load.
const PING_TICKS: u32 = 2;
const LIVENESS_TICKS: u32 = 8;
const BUSY_TICKS: u32 = 80;
/// How long a relay may take to accept the first socket.
const GREETING_TICKS: u32 = 15;
const HANDSHAKE_TICKS: u32 = 160;
const DIRECT_PROBE_TIMEOUT: Duration = Duration::from_secs(1);
const RECONNECT_INTERVAL: Duration = Duration::from_secs(2);
const CUT_OFF_CHECK_INTERVAL: Duration = Duration::from_secs(1);
/// How long the previous relay stays connected while the links move.
const RETIREMENT_DELAY: Duration = Duration::from_secs(5);

#[derive(Clone)]
enum Selection {
    Pending,
    Relay(Multiplexer),
    Direct,
}

impl Selection {
    fn is_usable(&self) -> bool {
        match self {
            Self::Pending => false,
            Self::Relay(relay) => !relay.is_closed(),
            Self::Direct => true,
        }
    }
}

/// What the links tell the task that selects.
#[derive(Default)]
struct Reports {
    silence: Notify,
    /// The latest node for which a relay answered that it is cut off.
    unreached_node: watch::Sender<Option<String>>,
}

pub(crate) struct RelaySelector {
    selection: watch::Receiver<Selection>,
    reports: Arc<Reports>,
    _task: Option<AbortOnDropHandle<()>>,
}

impl RelaySelector {
    pub fn start(config: &ClientConfig, purpose: Purpose, runtime: &Handle) -> Self {
        let has_relays = !config.relays.is_empty();
        let (sender, selection) =
            watch::channel(if has_relays { Selection::Pending } else { Selection::Direct });
        let reports = Arc::<Reports>::default();
        let task = has_relays.then(|| {
            let (config, reports) = (config.clone(), reports.clone());
            let task = SelectorTask { config, purpose, selection: sender, reports };
            AbortOnDropHandle::new(runtime.spawn(task.run()))
        });
        Self { selection, reports, _task: task }
    }

    /// Reports that a node has not answered for a while, which may be the relay's fault.
    pub fn report_silence(&self) {
        self.reports.silence.notify_waiters();
    }

    /// Returns the connection to the selected relay, if there is one.
    pub fn get_relay(&self) -> Option<Multiplexer> {
        match &*self.selection.borrow() {
            Selection::Relay(relay) => Some(relay.clone()),
            Selection::Pending | Selection::Direct => None,
        }
    }

    /// Waits for a selection. The returned future completes when a later one names a relay.
    pub async fn watch_for_better_relay(&self) -> impl Future<Output = ()> + use<> {
        let mut selection = self.selection.clone();
        let _ = selection.wait_for(Selection::is_usable).await;
        async move {
            while selection.changed().await.is_ok() {
                if matches!(*selection.borrow_and_update(), Selection::Relay(_)) {
                    return;
                }
            }
            std::future::pending().await
        }
    }

    /// Connects to the node at `address`: directly if no relay is selected, if the address map
    /// has an entry for the node, or if the relay does not know it.
    pub async fn connect(
        &self,
        address: &str,
        config: &ClientConfig,
        hello: &Hello,
    ) -> Result<Connection> {
        let direct_address = config.address_map.translate(address);
        if let Some(relay) = self.get_relay()
            && direct_address == address
        {
            let report_delay = async {
                loop {
                    tokio::time::sleep(2 * TICK).await;
                    self.report_silence();
                }
            };
            let result = tokio::select! {
                result = self.connect_through(&relay, address, config, hello) => result,
                never = report_delay => never,
            };
            if let Some(connection) = result? {
                return Ok(connection);
            }
        }
        Ok(config.connect(direct_address, hello).await?.0)
    }

    /// Returns `None` if `relay` does not know `address`.
    async fn connect_through(
        &self,
        relay: &Multiplexer,
        address: &str,
        config: &ClientConfig,
        hello: &Hello,
    ) -> Result<Option<Connection>> {
        match open_route(relay, address).await {
            Ok(channel) => {
                connect_on_route(channel, address, &config.security, hello).await.map(Some)
            }
            Err(RouteFailure::UnknownNode) => Ok(None),
            Err(failure) => {
                if matches!(failure, RouteFailure::CutOff { .. }) {
                    self.reports.unreached_node.send_replace(Some(address.into()));
                }
                Err(failure.into())
            }
        }
    }
}

struct SelectorTask {
    config: ClientConfig,
    purpose: Purpose,
    selection: watch::Sender<Selection>,
    reports: Arc<Reports>,
}

/// A connection to `config.relays[index]`, which ends when this is dropped.
struct ConnectedRelay {
    index: usize,
    multiplexer: Multiplexer,
    _reader: AbortOnDropHandle<std::io::Error>,
}

impl SelectorTask {
    async fn run(self) {
        let mut retirements = JoinSet::new();
        let mut current = self.connect_to_first(None).await;
        loop {
            let get_selection =
                |relay: &ConnectedRelay| Selection::Relay(relay.multiplexer.clone());
            self.selection.send_replace(current.as_ref().map_or(Selection::Direct, get_selection));
            let better_count = current.as_ref().map_or(self.config.relays.len(), |it| it.index);
            tokio::select! {
                better = self.reconnect_to_any(better_count) => {
                    tracing::info!(relay = self.config.relays[better.index], "returning to a relay");
                    self.reports.unreached_node.send_replace(None);
                    let previous = current.replace(better);
                    while retirements.try_join_next().is_some() {}
                    retirements.spawn(tokio::time::sleep(RETIREMENT_DELAY).map(|()| drop(previous)));
                }
                Some(index) = async { Some(self.wait_for_failure(current.as_ref()?).await) } => {
                    tracing::warn!(relay = self.config.relays[index], "lost a relay");
                    self.selection.send_replace(Selection::Pending);
                    drop(current);
                    current = self.connect_to_first(Some(index)).await;
                }
            }
        }
    }

    /// Returns the relay's index once it has closed the connection, is silent or is cut off.
    async fn wait_for_failure(&self, relay: &ConnectedRelay) -> usize {
        let wait_for_silence = async {
            self.reports.silence.notified().await;
            while self.is_responsive(relay).await {
                self.reports.silence.notified().await;
            }
        };
        let wait_until_cut_off = async {
            let mut unreached_node = self.reports.unreached_node.subscribe();
            while unreached_node.changed().await.is_ok() && !self.is_cut_off(relay).await {
                tokio::time::sleep(add_jitter(CUT_OFF_CHECK_INTERVAL)).await;
                unreached_node.mark_unchanged();
            }
        };
        tokio::select! {
            () = relay.multiplexer.wait_until_closed() => {}
            () = wait_until_cut_off => {}
            () = wait_for_silence => {}
        }
        relay.index
    }

    async fn is_responsive(&self, relay: &ConnectedRelay) -> bool {
        let wait_until_frozen = async {
            for _ in 0..=PING_TICKS {
                tokio::time::sleep(TICK).await;
            }
            let address = self.get_address(relay.index);
            while run_within(LIVENESS_TICKS, reach_relay(address)).await.is_ok() {
                tokio::time::sleep(TICK * LIVENESS_TICKS).await;
            }
        };
        tokio::select! {
            biased;
            has_input = relay.multiplexer.probe(TICK, BUSY_TICKS) => has_input,
            () = wait_until_frozen => false,
        }
    }

    /// Returns whether this process reaches a node while `relay` reaches none. If neither does, the
    /// relay stays, so that the end of a partition brings no storm of direct connections.
    async fn is_cut_off(&self, relay: &ConnectedRelay) -> bool {
        let Some(address) = self.reports.unreached_node.borrow().clone() else { return false };
        let hello = Hello { purpose: self.purpose, cluster_id: None };
        let connect = self.config.connect(&address, &hello);
        matches!(tokio::time::timeout(DIRECT_PROBE_TIMEOUT, connect).await, Ok(Ok(_)))
            && matches!(
                open_route(&relay.multiplexer, &address).await,
                Err(RouteFailure::CutOff { .. })
            )
    }

    async fn connect_to_first(&self, failed_index: Option<usize>) -> Option<ConnectedRelay> {
        for index in (0..self.config.relays.len()).filter(|index| Some(*index) != failed_index) {
            match self.connect(index).await {
                Ok(relay) => return Some(relay),
                Err(error) => {
                    tracing::warn!(relay = self.config.relays[index], %error, "cannot use a relay")
                }
            }
        }
        None
    }

    /// Waits until one of the first `relay_count` relays accepts a connection.
    async fn reconnect_to_any(&self, relay_count: usize) -> ConnectedRelay {
        let reconnect = async |index| loop {
            tokio::time::sleep(add_jitter(RECONNECT_INTERVAL)).await;
            if let Ok(relay) = self.connect(index).await
                && !self.is_cut_off(&relay).await
            {
                return relay;
            }
        };
        if relay_count == 0 {
            return std::future::pending().await;
        }
        futures::future::select_all((0..relay_count).map(|index| Box::pin(reconnect(index))))
            .await
            .0
    }

    async fn connect(&self, index: usize) -> Result<ConnectedRelay> {
        let socket = run_within(GREETING_TICKS, reach_relay(self.get_address(index))).await?;
        let connect = connect_to_relay(socket, &self.config.security, self.purpose);
        let (multiplexer, demultiplexer) = run_within(HANDSHAKE_TICKS, connect).await?;
        let reader = AbortOnDropHandle::new(tokio::spawn(demultiplexer.serve_opened_channels()));
        Ok(ConnectedRelay { index, multiplexer, _reader: reader })
    }

    fn get_address(&self, index: usize) -> &str {
        self.config.address_map.translate(&self.config.relays[index])
    }
}

async fn run_within<T>(tick_count: u32, future: impl Future<Output = Result<T>>) -> Result<T> {
    let mut future = std::pin::pin!(future);
    for _ in 0..tick_count {
        if let Ok(result) = tokio::time::timeout(TICK, &mut future).await {
            return result;
        }
    }
    Err(Error::new(ErrorKind::Unavailable, format!("no answer within {:?}", TICK * tick_count)))
}
