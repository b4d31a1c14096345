//! How to reach the store.

use std::sync::Arc;
use std::time::Duration;

use jovial_net::{AddressMap, Security};
use tokio::runtime::Handle;

use crate::transport::{Connector, TcpConnector};

/// How to reach the store. Start from [`ClientConfig::new`].
#[derive(Clone, Debug)]
#[non_exhaustive]
pub struct ClientConfig {
    /// Addresses of store nodes, as `HOST:PORT`. Any one live node is enough.
    pub store: Vec<String>,
    /// Addresses of relays (`jovial relay`), in order of preference. Connections to the nodes pass
    /// through the first one that responds, and are direct while none does. Empty by default.
    pub relays: Vec<String>,
    /// The id of the cluster. Nodes of any other are refused. Without it, the cluster is the one
    /// that most addresses in `store` belong to.
    pub cluster_id: Option<u64>,
    /// The deadline of each call, 10 s by default.
    pub timeout: Duration,
    /// The credential for mutual TLS. The default is plaintext, for a store on loopback.
    pub security: Security,
    /// The addresses to dial in place of advertised ones, and of those in `store` and `relays`.
    pub address_map: AddressMap,
    /// Opens the streams to nodes. The default uses TCP.
    pub connector: Arc<dyn Connector>,
    /// The runtime that renews leases. By default the client starts a thread for that.
    pub heartbeat_runtime: Option<Handle>,
}

impl ClientConfig {
    /// Returns the defaults for the nodes at `store`.
    pub fn new(store: impl IntoIterator<Item = impl Into<String>>) -> Self {
        Self {
            store: store.into_iter().map(Into::into).collect(),
            relays: Vec::new(),
            cluster_id: None,
            timeout: Duration::from_secs(10),
            security: Security::plaintext(),
            address_map: AddressMap::default(),
            connector: Arc::new(TcpConnector),
            heartbeat_runtime: None,
        }
    }
}
