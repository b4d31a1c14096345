//! Chooses the relay through which a router's links connect.
//!
//! It is the first configured relay that responds. Without one, links connect directly. A better
//! relay is looked for in the background, and the links move to it.

use std::sync::Arc;
use std::time::Duration;

use futures::FutureExt;
use jovial_net::relay::{connect_through_relay, connect_to_relay};
use jovial_net::{Connection, Hello, Multiplexer, Purpose};
use jovial_types::{ErrorKind, Result};
use tokio::runtime::Handle;
use tokio::sync::{Notify, watch};
use tokio::task::JoinSet;
use tokio_util::task::AbortOnDropHandle;

use crate::ClientConfig;
use crate::backoff::add_jitter;

/// A relay that leaves a ping unanswered for `PROBE_TICK_COUNT` ticks is abandoned.
const PROBE_TICK: Duration = Duration::from_millis(50);
const PROBE_TICK_COUNT: u32 = 8;
/// How long links wait for the handshake with one relay.
const CONNECT_TIMEOUT: Duration = Duration::from_millis(750);
/// Nothing waits for a handshake in the background, so a busy relay gets longer.
const BACKGROUND_CONNECT_TIMEOUT: Duration = Duration::from_secs(10);
const RECONNECT_INTERVAL: Duration = Duration::from_secs(2);
/// How long the previous relay stays connected while the links move.
const RETIREMENT_DELAY: Duration = Duration::from_secs(5);

#[derive(Clone)]
enum Selection {
    Pending,
    Relay(Multiplexer),
    Direct,
}

pub(crate) struct RelaySelector {
    selection: watch::Receiver<Selection>,
    silence: Arc<Notify>,
    _task: Option<AbortOnDropHandle<()>>,
}

impl RelaySelector {
    pub fn start(config: &ClientConfig, purpose: Purpose, runtime: &Handle) -> Self {
        let has_relays = !config.relays.is_empty();
        let (sender, selection) =
            watch::channel(if has_relays { Selection::Pending } else { Selection::Direct });
        let silence = Arc::<Notify>::default();
        let task = has_relays.then(|| {
            let (config, silence) = (config.clone(), silence.clone());
            let task = SelectorTask { config, purpose, selection: sender, silence };
            AbortOnDropHandle::new(runtime.spawn(task.run()))
        });
        Self { selection, silence, _task: task }
    }

    /// Reports that a node has not answered for a while, which may be the relay's fault.
    pub fn report_silence(&self) {
        self.silence.notify_waiters();
    }

    /// Waits for a selection. The returned future completes when a later one names a relay.
    pub async fn watch_for_better_relay(&self) -> impl Future<Output = ()> + use<> {
        let mut selection = self.selection.clone();
        let _ = selection.wait_for(|selection| !matches!(selection, Selection::Pending)).await;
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
        let (selection, direct_address) =
            (self.selection.borrow().clone(), config.address_map.translate(address));
        if let Selection::Relay(relay) = selection
            && direct_address == address
        {
            let report_delay = async {
                loop {
                    tokio::time::sleep(2 * PROBE_TICK).await;
                    self.report_silence();
                }
            };
            let result = tokio::select! {
                result = connect_through_relay(&relay, address, &config.security, hello) => result,
                never = report_delay => never,
            };
            if !matches!(&result, Err(error) if error.kind == ErrorKind::NotFound) {
                return result;
            }
        }
        Ok(jovial_net::connect(direct_address, &config.security, hello).await?.0)
    }
}

struct SelectorTask {
    config: ClientConfig,
    purpose: Purpose,
    selection: watch::Sender<Selection>,
    silence: Arc<Notify>,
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

    /// Returns the relay's index once it has closed the connection or is silent.
    async fn wait_for_failure(&self, relay: &ConnectedRelay) -> usize {
        let wait_for_silence = async {
            self.silence.notified().await;
            while relay.multiplexer.probe(PROBE_TICK, PROBE_TICK_COUNT).await {
                self.silence.notified().await;
            }
        };
        tokio::select! {
            () = relay.multiplexer.wait_until_closed() => {}
            () = wait_for_silence => {}
        }
        relay.index
    }

    async fn connect_to_first(&self, failed_index: Option<usize>) -> Option<ConnectedRelay> {
        for index in (0..self.config.relays.len()).filter(|index| Some(*index) != failed_index) {
            match self.connect(index, CONNECT_TIMEOUT).await {
                Ok(relay) => return Some(relay),
                Err(error) => tracing::warn!(%error, "cannot use a relay"),
            }
        }
        None
    }

    /// Waits until one of the first `relay_count` relays accepts a connection.
    async fn reconnect_to_any(&self, relay_count: usize) -> ConnectedRelay {
        let reconnect = async |index| loop {
            tokio::time::sleep(add_jitter(RECONNECT_INTERVAL)).await;
            if let Ok(relay) = self.connect(index, BACKGROUND_CONNECT_TIMEOUT).await {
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

    async fn connect(&self, index: usize, timeout: Duration) -> Result<ConnectedRelay> {
        let address = self.config.address_map.translate(&self.config.relays[index]);
        let connect = connect_to_relay(address, &self.config.security, self.purpose);
        let (multiplexer, demultiplexer) =
            tokio::time::timeout(timeout, connect).await.map_err(|_| {
                let message = format!("{address} does not respond: timeout={timeout:?}");
                jovial_types::Error::new(ErrorKind::Unavailable, message)
            })??;
        let reader = AbortOnDropHandle::new(tokio::spawn(demultiplexer.serve_opened_channels()));
        Ok(ConnectedRelay { index, multiplexer, _reader: reader })
    }
}
