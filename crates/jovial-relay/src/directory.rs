//! The addresses of the store's nodes. The relay connects to no other, whatever a client asks for.

use std::time::Duration;

use futures::StreamExt;
use jovial_net::{Connection, Hello, Purpose};
use jovial_types::Result;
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
    /// What a node listed last.
    addresses: Mutex<Vec<String>>,
    /// When the latest refresh started. It is locked during a refresh.
    refreshed_at: tokio::sync::Mutex<Option<Instant>>,
}

impl NodeDirectory {
    pub fn new(config: RelayConfig) -> Self {
        Self { config, addresses: Mutex::default(), refreshed_at: tokio::sync::Mutex::default() }
    }

    /// Returns whether `address` is a seed or a node. Asks the store before it returns `false`.
    pub async fn is_known(&self, address: &String) -> bool {
        let is_known =
            || self.config.store.contains(address) || self.addresses.lock().contains(address);
        if is_known() {
            return true;
        }
        let called_at = Instant::now();
        let mut refreshed_at = self.refreshed_at.lock().await;
        if !is_known() && *refreshed_at < Some(called_at) {
            if let Some(refreshed_at) = *refreshed_at {
                tokio::time::sleep_until(refreshed_at + MIN_REFRESH_INTERVAL).await;
            }
            *refreshed_at = Some(Instant::now());
            self.refresh_addresses().await;
        }
        is_known()
    }

    pub async fn connect(&self, address: &str, purpose: Purpose) -> Result<Connection> {
        let address = self.config.address_map.translate(address);
        let hello = Hello { purpose, cluster_id: None };
        Ok(jovial_net::connect(address, &self.config.security, &hello).await?.0)
    }

    pub async fn is_store_reachable(&self) -> bool {
        let _refresh_guard = self.refreshed_at.lock().await;
        self.refresh_addresses().await
    }

    /// Returns whether a node answered.
    async fn refresh_addresses(&self) -> bool {
        let mut candidates = [&self.config.store[..], &self.addresses.lock()].concat();
        candidates.shuffle(&mut rand::rng());
        let mut results = futures::stream::iter(candidates)
            .map(|address| tokio::time::timeout(QUERY_TIMEOUT, self.query_addresses(address)))
            .buffer_unordered(CONCURRENT_QUERY_COUNT);
        while let Some(result) = results.next().await {
            match result.map_err(anyhow::Error::from).flatten() {
                Ok(addresses) => {
                    *self.addresses.lock() = addresses;
                    return true;
                }
                Err(error) => tracing::warn!(%error, "cannot list the store's nodes"),
            }
        }
        false
    }

    async fn query_addresses(&self, address: String) -> anyhow::Result<Vec<String>> {
        let connection = self.connect(&address, Purpose::NodeAddresses).await?;
        let (mut reader, _sender) = connection.split(MAX_LIST_BYTES);
        Ok(reader.receive().await?)
    }
}
