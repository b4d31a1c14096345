//! How a connection to a store node passes through a relay.
//!
//! A client opens a channel to its relay and names a node. The relay opens a channel to that node,
//! answers, and from then on copies bytes. The client and the node then shake hands as on a socket,
//! so TLS and authorization are end to end.

use jovial_types::{Error, ErrorKind, Result};
use serde::{Deserialize, Serialize};
use tokio::io::AsyncReadExt;
use tokio::net::TcpStream;
use tokio::runtime::Handle;

use crate::handshake::{convert_io_error, greet, read_handshake, write_handshake};
use crate::{Channel, Connection, Demultiplexer, Hello, Multiplexer, Purpose, Role, Security};

/// The `max_channel_count` between a client and a relay.
pub const MAX_CLIENT_CHANNELS: usize = 4096;
/// The `max_channel_count` between a relay and a node.
pub const MAX_RELAY_CHANNELS: usize = 65_536;

/// A relay sends this as soon as it accepts a socket, which tells a busy relay from a frozen one.
pub const GREETING_BYTE: u8 = b'R';

/// Opens a socket to the relay at `address`, and waits until its process has accepted it.
pub async fn reach_relay(address: &str) -> Result<TcpStream> {
    let reach = |socket_address: String| async move {
        let mut socket = crate::open_socket(&socket_address).await?;
        match socket.read_u8().await.map_err(convert_io_error)? {
            GREETING_BYTE => Ok(socket),
            byte => Err(Error::invalid(format!("not a relay: first_byte={byte}"))),
        }
    };
    crate::connect_to_any(crate::list_socket_addresses(address).await?, reach).await
}

/// Shakes hands on the `socket` that [`reach_relay`] returned. `purpose` is that of the connections
/// that the relay will carry.
pub async fn connect_to_relay(
    socket: TcpStream,
    security: &Security,
    purpose: Purpose,
) -> Result<(Multiplexer, Demultiplexer)> {
    let hello = Hello { purpose, cluster_id: None };
    let (connection, _) = greet(socket.into(), &Role::Relay, security, &hello).await?;
    Ok(Multiplexer::start(connection, MAX_CLIENT_CHANNELS, &Handle::current()))
}

/// Why a relay opened no channel to a node.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum RouteFailure {
    /// The address is neither a seed of the relay nor a node's.
    UnknownNode,
    Unreachable {
        cause: String,
    },
    /// The relay has no link to any other node either.
    CutOff {
        cause: String,
    },
}

impl From<RouteFailure> for Error {
    fn from(failure: RouteFailure) -> Self {
        match failure {
            RouteFailure::UnknownNode => {
                Self::new(ErrorKind::NotFound, "the relay knows no such node")
            }
            RouteFailure::Unreachable { cause } | RouteFailure::CutOff { cause } => {
                Self::new(ErrorKind::Unavailable, format!("through a relay: {cause}"))
            }
        }
    }
}

/// Opens a channel through `relay` to the node at `address`.
pub async fn open_route(relay: &Multiplexer, address: &str) -> Result<Channel, RouteFailure> {
    let exchange = async {
        let mut channel = relay.open_channel().map_err(convert_io_error)?;
        write_handshake(&mut channel, "Route", &address).await?;
        let (answer, _): (Result<(), RouteFailure>, _) =
            read_handshake(&mut channel, "RouteAnswer").await?;
        Ok(answer.map(|()| channel))
    };
    exchange.await.map_err(|error: Error| RouteFailure::Unreachable {
        cause: format!("cannot connect to {address}: {}", error.message),
    })?
}

/// Like [`connect`](crate::connect), but on the `channel` that [`open_route`] returned for `address`.
pub async fn connect_on_route(
    channel: Channel,
    address: &str,
    security: &Security,
    hello: &Hello,
) -> Result<Connection> {
    let result = greet(channel.into(), &Role::Store, security, hello).await;
    result.map(|(connection, _)| connection).map_err(|error| Error {
        message: format!("cannot connect to {address} through a relay: {}", error.message),
        ..error
    })
}

/// The relay's side of [`open_route`]: reads the address from a client's `channel`, calls
/// `open_channel` with it, and sends the outcome to the client.
pub async fn answer_route<F: Future<Output = Result<Channel, RouteFailure>>>(
    channel: &mut Channel,
    open_channel: impl FnOnce(String) -> F,
) -> Result<Channel> {
    let result = open_channel(read_handshake(channel, "Route").await?.0).await;
    write_handshake(channel, "RouteAnswer", &result.as_ref().map(drop)).await?;
    Ok(result?)
}
