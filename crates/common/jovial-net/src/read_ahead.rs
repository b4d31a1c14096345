//! Reads a backlog from a socket in large pieces, since rustls asks for only 4 KiB at a time.

use std::io;
use std::pin::{Pin, pin};
use std::task::{Context, Poll, ready};

use bytes::{Buf, BytesMut};
use tokio::io::{AsyncRead, AsyncReadExt, AsyncWrite, ReadBuf};

const READ_AHEAD_BYTES: usize = 64 << 10;

/// Unlike a `BufReader`, it has a buffer only while that has unread bytes, and copies no short message.
pub(crate) struct ReadAhead<T> {
    pub inner: T,
    buffer: BytesMut,
    /// The latest read of `inner` filled its space.
    has_backlog: bool,
}

impl<T> ReadAhead<T> {
    pub fn new(inner: T) -> Self {
        Self { inner, buffer: BytesMut::new(), has_backlog: false }
    }
}

impl<T: AsyncRead + Unpin> AsyncRead for ReadAhead<T> {
    fn poll_read(
        self: Pin<&mut Self>,
        context: &mut Context<'_>,
        output: &mut ReadBuf<'_>,
    ) -> Poll<io::Result<()>> {
        let Self { inner, buffer, has_backlog } = self.get_mut();
        if buffer.is_empty() {
            if !std::mem::take(has_backlog) {
                ready!(Pin::new(inner).poll_read(context, output))?;
                *has_backlog = output.remaining() == 0;
                return Poll::Ready(Ok(()));
            }
            let mut bytes = BytesMut::with_capacity(READ_AHEAD_BYTES);
            let byte_count = ready!(pin!(inner.read_buf(&mut bytes)).poll(context))?;
            (*buffer, *has_backlog) = (bytes, byte_count == READ_AHEAD_BYTES);
        }
        let byte_count = buffer.len().min(output.remaining());
        output.put_slice(&buffer[..byte_count]);
        buffer.advance(byte_count);
        if buffer.is_empty() {
            *buffer = BytesMut::new();
        }
        Poll::Ready(Ok(()))
    }
}

impl<T: AsyncWrite + Unpin> AsyncWrite for ReadAhead<T> {
    fn poll_write(
        mut self: Pin<&mut Self>,
        context: &mut Context<'_>,
        bytes: &[u8],
    ) -> Poll<io::Result<usize>> {
        Pin::new(&mut self.inner).poll_write(context, bytes)
    }

    /// Writes a single record with `send`, which skips the kernel's file layer.
    fn poll_write_vectored(
        mut self: Pin<&mut Self>,
        context: &mut Context<'_>,
        slices: &[io::IoSlice<'_>],
    ) -> Poll<io::Result<usize>> {
        match slices {
            [bytes] => self.poll_write(context, bytes),
            _ => Pin::new(&mut self.inner).poll_write_vectored(context, slices),
        }
    }

    fn is_write_vectored(&self) -> bool {
        self.inner.is_write_vectored()
    }

    fn poll_flush(mut self: Pin<&mut Self>, context: &mut Context<'_>) -> Poll<io::Result<()>> {
        Pin::new(&mut self.inner).poll_flush(context)
    }

    fn poll_shutdown(mut self: Pin<&mut Self>, context: &mut Context<'_>) -> Poll<io::Result<()>> {
        Pin::new(&mut self.inner).poll_shutdown(context)
    }
}

#[cfg(test)]
mod tests {
    use tokio::io::AsyncWriteExt;

    use super::*;

    #[tokio::test]
    async fn deliver_a_backlog_in_order_and_keep_no_buffer_after_it() {
        let (mut writer, reader) = tokio::io::duplex(1 << 20);
        let mut reader = ReadAhead::new(reader);
        for byte_count in [10, 4096, 4097, 4096 + READ_AHEAD_BYTES, 300_000, 10] {
            let expected = Vec::from_iter((0..byte_count).map(|index| (index % 251) as u8));
            writer.write_all(&expected).await.unwrap();
            let (mut received, mut has_read_ahead) = (vec![0; byte_count], false);
            for piece in received.chunks_mut(4096) {
                reader.read_exact(piece).await.unwrap();
                has_read_ahead |= !reader.buffer.is_empty();
            }
            assert_eq!(received, expected);
            assert!(has_read_ahead || byte_count < READ_AHEAD_BYTES);
            assert!(!reader.buffer.try_reclaim(1));
        }
        drop(writer);
        assert_eq!(reader.read(&mut [0]).await.unwrap(), 0);
    }
}
