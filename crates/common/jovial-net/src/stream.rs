//! A connection whose handshake is complete.

use std::io;
use std::os::fd::AsFd;
use std::time::Duration;

use socket2::{SockRef, TcpKeepalive};
use tokio::io::{AsyncRead, AsyncWrite, DuplexStream};
use tokio::net::TcpStream;
use tokio_util::either::Either;

use crate::read_ahead::ReadAhead;
use crate::security::MonitoredStream;
use crate::version::FrameRoots;
use crate::{Channel, FrameReader, FrameSender, RemoteProcess, Welcome};

/// A connection whose machine has vanished is closed after about this long.
const DEAD_PEER_TIMEOUT: Duration = Duration::from_secs(60);

pub(crate) type ReadHalf = Box<dyn AsyncRead + Send + Sync + Unpin>;
pub(crate) type WriteHalf = Box<dyn AsyncWrite + Send + Unpin>;
type SocketOrChannel = Either<TcpStream, Either<Channel, DuplexStream>>;
pub(crate) type Stream = Either<SocketOrChannel, Box<MonitoredStream<ReadAhead<SocketOrChannel>>>>;

/// What carries a connection: a socket of its own, or a channel of a relay's.
pub struct Transport(pub(crate) SocketOrChannel);

impl From<TcpStream> for Transport {
    fn from(socket: TcpStream) -> Self {
        Self(Either::Left(socket))
    }
}

impl From<Channel> for Transport {
    fn from(channel: Channel) -> Self {
        Self(Either::Right(Either::Left(channel)))
    }
}

/// A pipe within the process, which is accepted in plaintext only.
impl From<DuplexStream> for Transport {
    fn from(pipe: DuplexStream) -> Self {
        Self(Either::Right(Either::Right(pipe)))
    }
}

/// A connection whose handshake is complete.
pub struct Connection {
    pub(crate) stream: Stream,
    pub(crate) welcome: Welcome,
    pub(crate) remote: RemoteProcess,
    pub(crate) roots: FrameRoots,
}

impl Connection {
    /// Returns the accepting side's answer in the handshake.
    pub fn welcome(&self) -> Welcome {
        self.welcome
    }

    pub fn remote(&self) -> &RemoteProcess {
        &self.remote
    }

    /// Returns whether a channel carries the connection, so that it shares its packets.
    pub fn is_relayed(&self) -> bool {
        let transport = match &self.stream {
            Stream::Left(transport) => transport,
            Stream::Right(tls) => &tls.inner.get_ref().0.inner,
        };
        matches!(transport, Either::Right(Either::Left(_)))
    }

    /// Returns `None` if a channel carries the connection, or it is closed.
    pub fn get_remote_ip_address(&mut self) -> Option<std::net::IpAddr> {
        Some(self.get_socket()?.peer_addr().ok()?.ip())
    }

    /// Returns `None` if a channel carries the connection.
    fn get_socket(&mut self) -> Option<&mut TcpStream> {
        let transport = match &mut self.stream {
            Stream::Left(transport) => transport,
            Stream::Right(tls) => &mut tls.inner.get_mut().0.inner,
        };
        match transport {
            Either::Left(socket) => Some(socket),
            Either::Right(_) => None,
        }
    }

    /// Makes the kernel close the connection if the other side's machine vanishes.
    pub fn enable_keepalive(&mut self) -> io::Result<()> {
        let keepalive = TcpKeepalive::new()
            .with_time(DEAD_PEER_TIMEOUT / 2)
            .with_interval(DEAD_PEER_TIMEOUT / 6)
            .with_retries(3);
        self.get_socket()
            .map_or(Ok(()), |socket| SockRef::from(&*socket).set_tcp_keepalive(&keepalive))
    }

    /// Keeps a backlog out of the kernel, where nothing can overtake it. A failure costs only that.
    pub(crate) fn limit_unsent_bytes(&mut self, byte_count: usize) {
        if let Some(socket) = self.get_socket() {
            let _ = SockRef::from(&*socket).set_tcp_notsent_lowat(byte_count as u32);
        }
    }

    /// Registers the socket with the current runtime instead of the one that opened it, so that
    /// the other runtime's thread takes no further part in its traffic.
    pub fn move_to_current_runtime(&mut self) -> io::Result<()> {
        if let Some(socket) = self.get_socket() {
            *socket = TcpStream::from_std(socket.as_fd().try_clone_to_owned()?.into())?;
        }
        Ok(())
    }

    /// Returns the two directions, and spawns the task that writes. The reader refuses frames
    /// longer than `max_frame_bytes`. Dropping the reader and every sender closes the connection.
    pub fn split(self, max_frame_bytes: usize) -> (FrameReader, FrameSender) {
        let (read_half, write_half): (ReadHalf, WriteHalf) = match self.stream {
            Stream::Left(Either::Left(socket)) => {
                let (read_half, write_half) = socket.into_split();
                (Box::new(read_half), Box::new(write_half))
            }
            stream => {
                let (read_half, write_half) = tokio::io::split(stream);
                (Box::new(read_half), Box::new(write_half))
            }
        };
        let [upgrade, downgrade] = self.roots.find_converters(&self.remote);
        (
            FrameReader::new(read_half, max_frame_bytes, upgrade),
            FrameSender::spawn(write_half, downgrade),
        )
    }
}
