//! How a connection to a store node passes through a relay.
//!
//! A client opens a channel to its relay and names a node. The relay opens a channel to that node,
//! answers, and from then on copies bytes. The client and the node then shake hands as on a socket,
//! so TLS and authorization are end to end.

use jovial_types::{Error, Result};
use tokio::runtime::Handle;

use crate::handshake::{convert_io_error, dial, read_handshake, write_handshake};
use crate::{Channel, Connection, Demultiplexer, Hello, Multiplexer, Purpose, Role, Security};

/// The `max_channel_count` between a client and a relay.
pub const MAX_CLIENT_CHANNELS: usize = 4096;
/// The `max_channel_count` between a relay and a node.
pub const MAX_RELAY_CHANNELS: usize = 65_536;

/// Connects to the relay at `address`. `purpose` is that of the connections that it will carry.
pub async fn connect_to_relay(
    address: &str,
    security: &Security,
    purpose: Purpose,
) -> Result<(Multiplexer, Demultiplexer)> {
    let hello = Hello { purpose, cluster_id: None };
    let (connection, _) = dial(address, &Role::Relay, security, &hello).await?;
    Ok(Multiplexer::start(connection, MAX_CLIENT_CHANNELS, &Handle::current()))
}

/// Like [`connect`](crate::connect), but through `relay`. Fails with `NotFound` if the relay knows
/// no node at `address`.
pub async fn connect_through_relay(
    relay: &Multiplexer,
    address: &str,
    security: &Security,
    hello: &Hello,
) -> Result<Connection> {
    let open = async {
        let mut channel = relay.open_channel().map_err(convert_io_error)?;
        write_handshake(&mut channel, &address).await?;
        read_handshake::<Result<()>>(&mut channel).await??;
        crate::handshake::greet(channel.into(), &Role::Store, security, hello).await
    };
    let (connection, _) = open.await.map_err(|error| Error {
        message: format!("cannot connect to {address} through a relay: {}", error.message),
        ..error
    })?;
    Ok(connection)
}

/// Reads the address of the node that a client's `channel` is for, and calls `open_channel` with it.
/// Sends the outcome to the client too.
pub async fn route_channel<F: Future<Output = Result<Channel>>>(
    channel: &mut Channel,
    open_channel: impl FnOnce(String) -> F,
) -> Result<Channel> {
    let result = open_channel(read_handshake(channel).await?).await;
    write_handshake(channel, &result.as_ref().map(drop)).await?;
    result
}
