//! The addresses of the store's nodes. The relay connects to no other, whatever a client asks for.

use std::time::Duration;

use futures::StreamExt;
use jovial_net::{Connection, Hello, Purpose, SeedAnswers, Welcome};
use jovial_proto::control::Topology;
use jovial_types::{Error, ErrorKind, Result};
use parking_lot::Mutex;
use rand::seq::SliceRandom;
use tokio::time::Instant;

use crate::RelayConfig;

const MIN_REFRESH_INTERVAL: Duration = Duration::from_millis(250);
const QUERY_TIMEOUT: Duration = Duration::from_secs(2);
/// A frozen node then does not delay a refresh.
const CONCURRENT_QUERY_COUNT: usize = 2;
const MAX_LIST_BYTES: usize = 1 << 20;

pub struct NodeDirectory {
    config: RelayConfig,
    /// What a node listed last, without the groups. Its cluster never changes.
    topology: Mutex<Option<Topology>>,
    /// When the latest refresh started. It is locked during a refresh.
    refreshed_at: tokio::sync::Mutex<Option<Instant>>,
}

impl NodeDirectory {
    pub fn new(config: RelayConfig) -> Self {
        Self { config, topology: Mutex::default(), refreshed_at: tokio::sync::Mutex::default() }
    }

    /// Returns whether `address` is a seed or a node. Asks the store before it returns `false`.
    pub async fn is_known(&self, address: &String) -> bool {
        let is_listed = |topology: &Topology| topology.find_node(address).is_some();
        let is_known = || {
            self.config.store.contains(address)
                || self.topology.lock().as_ref().is_some_and(is_listed)
        };
        self.refresh_unless(is_known).await
    }

    /// Connects to the node that has `address`, and to no other that the address may lead to.
    pub async fn connect(&self, address: &str, purpose: Purpose) -> Result<Connection> {
        if !self.refresh_unless(|| self.topology.lock().is_some()).await {
            return Err(Error::new(ErrorKind::Unavailable, "the relay has not found its cluster"));
        }
        let (connection, welcome) = self.open_connection(address, purpose).await?;
        let check_node = || {
            let topology = self.topology.lock();
            let expected = topology.as_ref().and_then(|topology| topology.find_node(address));
            let expected = Welcome { node: expected.map(|entry| entry.id), ..welcome };
            welcome.check_identity(expected, address)
        };
        // A new node may have replaced the listed one.
        self.refresh_unless(|| check_node().is_ok()).await;
        check_node().map(|()| connection)
    }

    pub async fn is_store_reachable(&self) -> bool {
        let _refresh_guard = self.refreshed_at.lock().await;
        self.refresh_topology().await
    }

    /// Returns `condition`, after a refresh if it is `false` at first.
    async fn refresh_unless(&self, condition: impl Fn() -> bool) -> bool {
        if condition() {
            return true;
        }
        let called_at = Instant::now();
        let mut refreshed_at = self.refreshed_at.lock().await;
        if !condition() && *refreshed_at < Some(called_at) {
            if let Some(refreshed_at) = *refreshed_at {
                tokio::time::sleep_until(refreshed_at + MIN_REFRESH_INTERVAL).await;
            }
            *refreshed_at = Some(Instant::now());
            self.refresh_topology().await;
        }
        condition()
    }

    /// Returns whether a node of the cluster answered.
    async fn refresh_topology(&self) -> bool {
        let nodes = self.topology.lock().as_ref().map(|topology| topology.nodes.clone());
        let topology = match nodes {
            None => self.find_cluster().await,
            Some(nodes) => {
                let mut candidates = self.config.store.clone();
                candidates.extend(nodes.into_iter().map(|node| node.address));
                candidates.shuffle(&mut rand::rng());
                let results = futures::stream::iter(candidates)
                    .map(|address| self.fetch_topology(address))
                    .buffer_unordered(CONCURRENT_QUERY_COUNT);
                results.filter_map(std::future::ready).next().await
            }
        };
        topology.map(|topology| *self.topology.lock() = Some(topology)).is_some()
    }

    async fn find_cluster(&self) -> Option<Topology> {
        let mut answers = SeedAnswers::new(&self.config.store);
        answers.ask_until_majority(|seed| self.fetch_topology(seed)).await;
        let topology = answers.choose_topology();
        topology
            .inspect_err(|error| tracing::warn!(%error, "cannot choose a cluster"))
            .ok()?
            .cloned()
    }

    async fn fetch_topology(&self, address: String) -> Option<Topology> {
        let query = async {
            let (connection, _) = self.open_connection(&address, Purpose::NodeAddresses).await?;
            let (mut reader, _sender) = connection.split(MAX_LIST_BYTES);
            anyhow::Ok(reader.receive().await?)
        };
        let result = tokio::time::timeout(QUERY_TIMEOUT, query).await;
        let result = result.map_err(anyhow::Error::from).flatten();
        result.inspect_err(|error| tracing::warn!(%error, "cannot list the store's nodes")).ok()
    }

    async fn open_connection(
        &self,
        address: &str,
        purpose: Purpose,
    ) -> Result<(Connection, Welcome)> {
        let cluster_id = self.topology.lock().as_ref().map(|topology| topology.cluster_id);
        let hello = Hello { purpose, cluster_id: cluster_id.or(self.config.cluster_id) };
        let address = self.config.address_map.translate(address);
        jovial_net::connect(address, &self.config.security, &hello).await
    }
}
