//! How a client opens the byte streams of its connections to nodes.

use futures::future::BoxFuture;
use jovial_net::{Connection, Hello, Transport, Welcome};
use jovial_types::Result;

use crate::ClientConfig;

/// Opens byte streams to store nodes. A simulation replaces the network by implementing it.
pub trait Connector: std::fmt::Debug + Send + Sync {
    /// Opens a stream to the node at `address`. The client runs the handshake over it.
    fn open_transport<'a>(&'a self, address: &'a str) -> BoxFuture<'a, Result<Transport>>;
}

#[derive(Debug)]
pub(crate) struct TcpConnector;

impl Connector for TcpConnector {
    fn open_transport<'a>(&'a self, address: &'a str) -> BoxFuture<'a, Result<Transport>> {
        Box::pin(async move { Ok(jovial_net::open_socket(address).await?.into()) })
    }
}

impl ClientConfig {
    /// Connects to the node at `address`, which `address_map` has already translated.
    pub(crate) async fn connect(
        &self,
        address: &str,
        hello: &Hello,
    ) -> Result<(Connection, Welcome)> {
        let transport = self.connector.open_transport(address);
        jovial_net::connect_over(transport, address, &self.security, hello).await
    }
}
