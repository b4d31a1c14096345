//! How a client reaches a node through another node, when only its peers can reach it.
//!
//! The client shakes hands with the intermediate node, which opens a socket to the destination
//! before it answers. Both then leave their TLS session, and the intermediate node copies bytes.
//! The client and the destination shake hands as usual, so TLS and authorization are end to end.
//!
//! Neither side sends between its handshake frame and the other's next message, so no byte of the
//! inner connection is left in the buffers of the outer one.

use jovial_types::{NodeId, Result};
use tokio::net::TcpStream;

use crate::handshake::greet;
use crate::{Connection, Hello, Incoming, Purpose, Role, Security, Transport, Welcome};

/// Like [`connect`](crate::connect), but to `destination` through the node at the other end of
/// `intermediate`.
pub async fn connect_through_node(
    intermediate: Transport,
    destination: NodeId,
    security: &Security,
    hello: &Hello,
) -> Result<Connection> {
    let outer_hello = Hello { purpose: Purpose::Tunnel { to: destination }, ..*hello };
    let (outer, _) = greet(intermediate, &Role::Store, security, &outer_hello).await?;
    Ok(greet(outer.into_transport(), &Role::Store, security, hello).await?.0)
}

/// Completes the handshake of `incoming`, and returns the future that then copies bytes between it
/// and `destination` until either closes.
pub async fn accept_tunnel(
    incoming: Incoming,
    welcome: Welcome,
    mut destination: TcpStream,
) -> Result<impl Future<Output = ()>> {
    let mut connection = incoming.welcome(welcome).await?;
    // Without it, a client whose machine has vanished would keep the tunnel for good.
    connection.enable_keepalive().map_err(crate::handshake::convert_io_error)?;
    let mut client = connection.into_transport().0;
    Ok(async move {
        let (mut client_reader, mut client_writer) = tokio::io::split(&mut client);
        let (mut destination_reader, mut destination_writer) = destination.split();
        tokio::select! {
            _ = tokio::io::copy(&mut client_reader, &mut destination_writer) => {}
            _ = tokio::io::copy(&mut destination_reader, &mut client_writer) => {}
        }
    })
}
