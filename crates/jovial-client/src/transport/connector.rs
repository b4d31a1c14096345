//! How a client opens the byte streams of its connections to nodes.

use futures::future::BoxFuture;
use jovial_net::{Connection, Hello, Transport, Welcome};
use jovial_types::Result;

use crate::ClientConfig;

/// Opens byte streams to store nodes. A simulation replaces the network by implementing it.
pub trait Connector: std::fmt::Debug + Send + Sync {
    /// Opens a stream to the node at `address`. The client runs the handshake over it.
    fn open_transport<'a>(&'a self, address: &'a str) -> BoxFuture<'a, Result<Transport>>;

    /// Returns the addresses to pass to [`Self::open_transport`] for `address`. The first one that
    /// completes the handshake is used.
    fn resolve_address<'a>(&'a self, address: &'a str) -> BoxFuture<'a, Result<Vec<String>>> {
        Box::pin(std::future::ready(Ok(vec![address.to_owned()])))
    }
}

#[derive(Debug)]
pub(crate) struct TcpConnector;

impl Connector for TcpConnector {
    fn open_transport<'a>(&'a self, address: &'a str) -> BoxFuture<'a, Result<Transport>> {
        Box::pin(async move { Ok(jovial_net::open_socket(address).await?.into()) })
    }

    fn resolve_address<'a>(&'a self, address: &'a str) -> BoxFuture<'a, Result<Vec<String>>> {
        Box::pin(jovial_net::list_socket_addresses(address))
    }
}

impl ClientConfig {
    /// Connects to the node at `address`, which `address_map` has already translated.
    pub(crate) async fn connect(
        &self,
        address: &str,
        hello: &Hello,
    ) -> Result<(Connection, Welcome)> {
        let connect = |resolved_address: String| async move {
            let transport = self.connector.open_transport(&resolved_address);
            jovial_net::connect_over(transport, address, &self.security, hello).await
        };
        jovial_net::connect_to_any(self.connector.resolve_address(address).await?, connect).await
    }
}
