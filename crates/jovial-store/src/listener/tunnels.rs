//! Carries the connection of a client that cannot reach another node itself.

use std::sync::Arc;
use std::sync::atomic::Ordering;

use jovial_net::tunnel::accept_tunnel;
use jovial_net::{Incoming, PoolShare, Welcome, open_socket};
use jovial_types::{NodeId, Result};

use crate::dialer::Dialer;
use crate::node::Node;

/// A tunnel has two sockets, so it counts as this many client connections.
pub const CONNECTIONS_PER_TUNNEL: u64 = 2;

/// Answers `incoming`, and serves the tunnel on the current thread. Only a node of the cluster can
/// be the `destination`.
pub async fn start_tunnel(
    node: Arc<Node>,
    dialer: &Dialer,
    incoming: Incoming,
    welcome: Welcome,
    destination: NodeId,
    connection_share: Option<PoolShare>,
) -> Result<()> {
    let socket = match async { open_socket(&dialer.get_address(destination)?).await }.await {
        Ok(socket) => socket,
        Err(error) => {
            incoming.refuse(&error).await;
            return Err(error);
        }
    };
    let copy_bytes = accept_tunnel(incoming, welcome, socket).await?;
    tokio::spawn(async move {
        node.client_connection_count.fetch_add(CONNECTIONS_PER_TUNNEL, Ordering::Relaxed);
        copy_bytes.await;
        drop(connection_share);
        node.client_connection_count.fetch_sub(CONNECTIONS_PER_TUNNEL, Ordering::Relaxed);
    });
    Ok(())
}
