//! A connection whose handshake is complete.

use std::io;
use std::os::fd::AsFd;

use tokio::io::{AsyncRead, AsyncWrite};
use tokio::net::TcpStream;
use tokio_rustls::TlsStream;

use crate::{FrameReader, FrameSender};

pub(crate) type ReadHalf = Box<dyn AsyncRead + Send + Sync + Unpin>;
pub(crate) type WriteHalf = Box<dyn AsyncWrite + Send + Unpin>;
pub(crate) type Stream = tokio_util::either::Either<TcpStream, Box<TlsStream<TcpStream>>>;

/// A connection whose handshake is complete.
pub struct Connection(pub(crate) Stream);

impl Connection {
    /// Returns the socket, for setting options.
    pub fn socket(&self) -> &TcpStream {
        match &self.0 {
            Stream::Left(socket) => socket,
            Stream::Right(tls) => tls.get_ref().0,
        }
    }

    /// Registers the socket with the current runtime instead of the one that opened it, so that
    /// the other runtime's thread takes no further part in its traffic.
    pub fn move_to_current_runtime(&mut self) -> io::Result<()> {
        let socket = match &mut self.0 {
            Stream::Left(socket) => socket,
            Stream::Right(tls) => tls.get_mut().0,
        };
        *socket = TcpStream::from_std(socket.as_fd().try_clone_to_owned()?.into())?;
        Ok(())
    }

    /// Returns the two directions, and spawns the task that writes. The reader refuses frames
    /// longer than `max_frame_bytes`. Dropping the reader and every sender closes the connection.
    pub fn split(self, max_frame_bytes: usize) -> (FrameReader, FrameSender) {
        let (read_half, write_half): (ReadHalf, WriteHalf) = match self.0 {
            Stream::Left(socket) => {
                let (read_half, write_half) = socket.into_split();
                (Box::new(read_half), Box::new(write_half))
            }
            Stream::Right(tls) => {
                let (read_half, write_half) = tokio::io::split(tls);
                (Box::new(read_half), Box::new(write_half))
            }
        };
        (FrameReader::new(read_half, max_frame_bytes), FrameSender::spawn(write_half))
    }
}
