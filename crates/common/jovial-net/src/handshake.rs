//! Opening and accepting connections. Neither side has a timeout of its own.

use std::io;
use std::sync::Arc;

use bytes::BytesMut;
use jovial_types::{Error, ErrorKind, NodeId, Result};
use rustls::pki_types::ServerName;
use serde::de::DeserializeOwned;
use serde::{Deserialize, Serialize};
use tokio::io::{AsyncRead, AsyncReadExt, AsyncWrite, AsyncWriteExt};
use tokio::net::TcpStream;
use tokio_rustls::{TlsAcceptor, TlsConnector, TlsStream};
use tokio_util::either::Either;

use crate::dial::{connect_to_any, list_socket_addresses, open_socket};
use crate::frame::{HEADER_BYTES, Header, encode_frame};
use crate::principal::read_principal;
use crate::read_ahead::ReadAhead;
use crate::security::{Credentials, PeerKind};
use crate::stream::{Stream, Transport};
use crate::version::{FrameRoots, Greeting};
use crate::{Connection, Principal, RemoteProcess, Role, Security};

/// Starts each direction, followed by `HANDSHAKE_VERSION` as a little-endian `u32`, and a [`Greeting`].
const MAGIC: [u8; 4] = *b"JOVL";
/// Releases up to 0.5.0 sent their only wire version here. Later ones negotiate it.
const HANDSHAKE_VERSION: u32 = 5;
const MAX_HANDSHAKE_FRAME_BYTES: usize = 8192;
/// The first byte of a TLS handshake record.
const TLS_HANDSHAKE_BYTE: u8 = 0x16;

/// What a connection carries, which selects the thread that serves it.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum Purpose {
    /// `RequestFrame` and `ResponseFrame`.
    Client,
    /// Like `Client`, but for small control and admin requests only, such as lease renewals. The
    /// node serves it on a thread that data traffic cannot delay.
    Heartbeat,
    /// Messages for the control plane of node `to`.
    ControlPeer { from: NodeId, to: NodeId },
    /// Messages for the data plane of node `to`.
    DataPeer { from: NodeId, to: NodeId },
    /// One snapshot for node `to`.
    Snapshot { from: NodeId, to: NodeId },
    /// A relay's channels, each of which carries one `Client` or one `Heartbeat` connection.
    Relay { is_heartbeat: bool },
    /// One frame for a relay, with the cluster's topology less its groups.
    NodeAddresses,
    /// Like `Heartbeat`, for one renewal of a client whose `Heartbeat` connections are refused. It
    /// is outside the node's limit on client connections, and the node closes it soon.
    Renewal,
}

/// The first frame of the side that connects.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Hello {
    pub purpose: Purpose,
    /// The cluster that the node must belong to. A client sets it once it has learned it.
    pub cluster_id: Option<u64>,
}

/// The node's answer to a [`Hello`]. Both fields are `None` while the node is blank.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Welcome {
    pub cluster_id: Option<u64>,
    pub node: Option<NodeId>,
}

impl Welcome {
    /// Fails with `Unavailable` if this answer from `address` differs from a field that is set in
    /// `expected`. A stale DNS record or a reused IP address can lead to another node.
    pub fn check_identity(self, expected: Self, address: &str) -> Result<()> {
        if expected.cluster_id.is_none_or(|id| self.cluster_id == Some(id))
            && expected.node.is_none_or(|node| self.node == Some(node))
        {
            return Ok(());
        }
        let message =
            format!("{address} leads to another node: expected={expected:?}, actual={self:?}");
        Err(Error::new(ErrorKind::Unavailable, message))
    }
}

/// Connects to the store node at `address` (`HOST:PORT`).
///
/// Fails with `Denied` if either side refuses the other's credential, `Invalid` for another
/// protocol, wire version or cluster, `Overloaded` if the node is at its connection limit, and
/// `Unavailable` otherwise.
pub async fn connect(
    address: &str,
    security: &Security,
    hello: &Hello,
) -> Result<(Connection, Welcome)> {
    let connect = |socket_address: String| async move {
        let transport = async { Ok(open_socket(&socket_address).await?.into()) };
        connect_over(transport, address, security, hello).await
    };
    connect_to_any(list_socket_addresses(address).await?, connect).await
}

/// Like [`connect`], over the transport to `address` that `transport` opens.
pub async fn connect_over(
    transport: impl Future<Output = Result<Transport>>,
    address: &str,
    security: &Security,
    hello: &Hello,
) -> Result<(Connection, Welcome)> {
    let open = async { greet(transport.await?, &Role::Store, security, hello).await };
    open.await.map_err(|error| Error {
        message: format!("cannot connect to {address}: {}", error.message),
        ..error
    })
}

/// Runs the connecting side of the handshake. The other side must have `role`.
pub(crate) async fn greet(
    transport: Transport,
    role: &Role,
    security: &Security,
    hello: &Hello,
) -> Result<(Connection, Welcome)> {
    let (name, description) = match role {
        Role::Relay => (Security::RELAY_DNS_NAME, "a relay"),
        _ => (Security::STORE_DNS_NAME, "a store node"),
    };
    let mut stream = connect_tls(transport, security, name).await?;
    let principal = get_peer_principal(&stream)?;
    if principal.role != *role && principal.role != Role::Local {
        return Err(Error::new(ErrorKind::Denied, format!("{principal} is not {description}")));
    }
    write_handshake(&mut stream, "Hello", hello).await?;
    let (welcome, remote) = read_handshake::<Result<Welcome>>(&mut stream, "Welcome").await?;
    let (welcome, roots) = (welcome?, FrameRoots::new(hello.purpose));
    Ok((Connection { stream, welcome, remote, roots }, welcome))
}

/// Connects to the monitoring port of a service, under the same rules.
pub async fn connect_to_monitoring_port(
    address: &str,
    security: &Security,
) -> Result<impl AsyncRead + AsyncWrite + Send + Unpin + use<>> {
    connect_tls(open_socket(address).await?.into(), security, Security::MONITORING_DNS_NAME).await
}

/// Leaves `transport` as it is in plaintext.
async fn connect_tls(
    transport: Transport,
    security: &Security,
    dns_name: &'static str,
) -> Result<Stream> {
    let Some(credentials) = security.get_credentials() else {
        return Ok(Stream::Left(transport.0));
    };
    let name = ServerName::try_from(dns_name).expect("a DNS name");
    let connector = TlsConnector::from(credentials.client.clone());
    let tls = connector.connect(name.clone(), ReadAhead::new(transport.0)).await;
    let tls = TlsStream::from(tls.map_err(convert_io_error)?);
    Ok(Stream::Right(Box::new(security.monitor_peer(tls, PeerKind::Server(name), &credentials))))
}

/// An authenticated connection whose [`Hello`] awaits an answer.
pub struct Incoming {
    pub principal: Principal,
    pub hello: Hello,
    pub remote: RemoteProcess,
    stream: Stream,
}

/// Authenticates an accepted socket or channel and reads its [`Hello`]. Sends the cause of a
/// failure to the other side too.
pub async fn accept(transport: impl Into<Transport>, security: &Security) -> Result<Incoming> {
    let transport = transport.into();
    let mut first_byte = [0];
    match &transport.0 {
        Either::Left(socket) => {
            socket.set_nodelay(true).map_err(convert_io_error)?;
            socket.peek(&mut first_byte).await.map_err(convert_io_error)?;
        }
        Either::Right(Either::Left(channel)) => {
            first_byte = [channel.peek_byte().await.unwrap_or(0)]
        }
        Either::Right(Either::Right(_pipe)) => {}
    }
    let credentials = security.get_credentials();
    let requires_tls = credentials.is_some();
    let credentials = credentials.filter(|_| first_byte == [TLS_HANDSHAKE_BYTE]);
    let mut stream = accept_tls(transport, security, credentials, &[]).await?;
    let identity = read_handshake(&mut stream, "Hello").await.and_then(|hello| match &stream {
        Stream::Left(_) if requires_tls => {
            Err(Error::new(ErrorKind::Denied, "the node requires TLS: pass --tls-dir"))
        }
        _ => Ok((hello, get_peer_principal(&stream)?)),
    });
    match identity {
        Ok(((hello, remote), principal)) => Ok(Incoming { principal, hello, remote, stream }),
        Err(error) => {
            send_refusal(stream, &error).await;
            Err(error)
        }
    }
}

/// Authenticates a socket that carries another protocol, such as HTTP. The caller authorizes it.
/// Reads and writes fail once the other side's credential expires or is revoked.
pub async fn accept_foreign_protocol(
    socket: TcpStream,
    security: &Security,
    alpn_protocols: &[&str],
) -> Result<(impl AsyncRead + AsyncWrite + Send + Unpin + use<>, Principal)> {
    socket.set_nodelay(true).map_err(convert_io_error)?;
    let stream =
        accept_tls(socket.into(), security, security.get_credentials(), alpn_protocols).await?;
    let principal = get_peer_principal(&stream)?;
    Ok((stream, principal))
}

/// Leaves `transport` as it is if `credentials` is `None`.
async fn accept_tls(
    transport: Transport,
    security: &Security,
    credentials: Option<Arc<Credentials>>,
    alpn_protocols: &[&str],
) -> Result<Stream> {
    let Some(credentials) = credentials else { return Ok(Stream::Left(transport.0)) };
    let mut config = credentials.server.clone();
    if !alpn_protocols.is_empty() {
        let protocols = alpn_protocols.iter().map(|protocol| protocol.as_bytes().to_vec());
        Arc::make_mut(&mut config).alpn_protocols = protocols.collect();
    }
    let tls = TlsAcceptor::from(config).accept(ReadAhead::new(transport.0)).await;
    let tls = TlsStream::from(tls.map_err(convert_io_error)?);
    Ok(Stream::Right(Box::new(security.monitor_peer(tls, PeerKind::Client, &credentials))))
}

impl Incoming {
    /// Completes the handshake.
    pub async fn welcome(mut self, welcome: Welcome) -> Result<Connection> {
        write_handshake(&mut self.stream, "Welcome", &Ok::<_, Error>(welcome)).await?;
        let roots = FrameRoots::new(self.hello.purpose).reverse();
        Ok(Connection { stream: self.stream, welcome, remote: self.remote, roots })
    }

    /// Sends `error` and closes the connection.
    pub async fn refuse(self, error: &Error) {
        send_refusal(self.stream, error).await;
    }
}

/// Reads until the other side closes, because closing with unread input would reset the
/// connection and could discard the refusal.
async fn send_refusal(mut stream: Stream, error: &Error) {
    if write_handshake(&mut stream, "Welcome", &Err::<Welcome, _>(error)).await.is_ok()
        && stream.shutdown().await.is_ok()
    {
        let _ = tokio::io::copy(&mut stream.take(64 << 10), &mut tokio::io::sink()).await;
    }
}

fn get_peer_principal(stream: &Stream) -> Result<Principal> {
    let Stream::Right(tls) = stream else { return Ok(Principal::local()) };
    let certificate = tls.inner.get_ref().1.peer_certificates().and_then(<[_]>::first);
    read_principal(certificate.expect("mutual TLS requires a certificate"))
}

/// `root` is the name of `T` in the schemas.
pub(crate) async fn write_handshake<T: Serialize>(
    stream: &mut (impl AsyncWrite + Unpin),
    root: &str,
    message: &T,
) -> Result<()> {
    let mut buffer = BytesMut::from(&MAGIC[..]);
    buffer.extend_from_slice(&HANDSHAKE_VERSION.to_le_bytes());
    encode_frame(&Greeting::new(root, message), 0, None, &mut buffer).map_err(convert_io_error)?;
    stream.write_all(&buffer).await.map_err(convert_io_error)?;
    stream.flush().await.map_err(convert_io_error)
}

pub(crate) async fn read_handshake<T: DeserializeOwned>(
    stream: &mut (impl AsyncRead + Unpin),
    root: &str,
) -> Result<(T, RemoteProcess)> {
    let mut preamble = [[0; 4]; 2];
    stream.read_exact(preamble.as_flattened_mut()).await.map_err(convert_io_error)?;
    if preamble[0] != MAGIC {
        let start = preamble.as_flattened().escape_ascii();
        return Err(Error::invalid(format!("not the Jovial store protocol: received \"{start}\"")));
    }
    let version = u32::from_le_bytes(preamble[1]);
    if version != HANDSHAKE_VERSION {
        return Err(Error::invalid(format!(
            "unsupported wire version: received={version}, supported={HANDSHAKE_VERSION}"
        )));
    }
    let read_frame = async {
        let mut header = [0; HEADER_BYTES];
        stream.read_exact(&mut header).await?;
        let header = Header::parse(&header, 0, MAX_HANDSHAKE_FRAME_BYTES)?;
        let mut payload = vec![0; header.payload_bytes];
        stream.read_exact(&mut payload).await?;
        header.decode_payload::<Greeting>(&payload, None)
    };
    read_frame.await.map_err(convert_io_error)?.open(root)
}

pub(crate) fn convert_io_error(error: io::Error) -> Error {
    match error.get_ref().and_then(|inner| inner.downcast_ref::<rustls::Error>()) {
        Some(rustls::Error::InvalidMessage(_)) => {
            Error::invalid(format!("TLS failed, so the other side may not use TLS: {error}"))
        }
        Some(_) => Error::new(ErrorKind::Denied, format!("TLS failed: {error}")),
        None => Error::new(ErrorKind::Unavailable, error.to_string()),
    }
}
