//! Connections to other nodes, by id.

use jovial_net::{AddressMap, Connection, Hello, Purpose, Security};
use jovial_proto::control::Topology;
use jovial_types::{Error, ErrorKind, NodeId, Result};
use tokio::sync::watch;

pub struct Dialer {
    pub cluster_id: u64,
    /// This node.
    pub node: NodeId,
    pub security: Security,
    pub address_map: AddressMap,
    pub topology: watch::Receiver<Topology>,
}

impl Dialer {
    /// Has no timeout of its own.
    pub async fn dial(&self, peer: NodeId, purpose: Purpose) -> Result<Connection> {
        let hello = Hello { purpose, cluster_id: Some(self.cluster_id) };
        Ok(jovial_net::connect(&self.get_address(peer)?, &self.security, &hello).await?.0)
    }

    /// Returns the address to dial for `peer`.
    pub fn get_address(&self, peer: NodeId) -> Result<String> {
        let topology = self.topology.borrow();
        let entry = topology.get_node(peer).ok_or_else(|| {
            Error::new(ErrorKind::Unavailable, format!("the address of node {peer} is unknown"))
        })?;
        Ok(self.address_map.translate(&entry.address).into())
    }
}
