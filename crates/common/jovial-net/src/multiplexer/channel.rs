//! One byte stream of a multiplexed connection.

use std::future::poll_fn;
use std::io;
use std::pin::Pin;
use std::task::{Context, Poll};

use bytes::{Buf, BytesMut};
use tokio::io::{AsyncRead, AsyncWrite, ReadBuf};

use super::Multiplexer;

/// A byte stream. It has no half-close: dropping it sends what was written, then ends both
/// directions.
pub struct Channel {
    multiplexer: Multiplexer,
    id: u64,
}

impl Channel {
    pub(super) fn new(multiplexer: Multiplexer, id: u64) -> Self {
        Self { multiplexer, id }
    }

    /// Copies each channel's input to the other, until either ends. `count_input` receives the byte
    /// counts of the input of `self` and of `other`.
    pub async fn splice(self, other: Self, count_input: [impl Fn(u64); 2]) {
        tokio::select! {
            () = self.copy_to(&other, &count_input[0]) => {}
            () = other.copy_to(&self, &count_input[1]) => {}
        }
    }

    /// Returns whether the other side has dropped the channel, or the connection has ended.
    pub fn is_closed(&self) -> bool {
        self.multiplexer.update(|state| state.is_closed_by_peer(self.id))
    }

    /// Returns the next byte without consuming it, or `None` at the end of the stream.
    pub async fn peek_byte(&self) -> Option<u8> {
        poll_fn(|context| self.poll_input(context, |input| input.first().copied())).await
    }

    /// Discards the input once `destination` is closed, whose own input may not have ended yet.
    async fn copy_to(&self, destination: &Self, count_input: impl Fn(u64)) {
        loop {
            let mut bytes = poll_fn(|context| self.poll_input(context, std::mem::take)).await;
            if bytes.is_empty() {
                return;
            }
            count_input(bytes.len() as u64);
            while !bytes.is_empty() {
                let result = poll_fn(|context| destination.poll_output(context, &bytes)).await;
                bytes.advance(result.unwrap_or(bytes.len()));
            }
        }
    }

    fn poll_input<T>(
        &self,
        context: &Context<'_>,
        consume: impl FnOnce(&mut BytesMut) -> T,
    ) -> Poll<T> {
        self.multiplexer.update(|state| state.poll_read(self.id, context, consume))
    }

    fn poll_output(&self, context: &Context<'_>, bytes: &[u8]) -> Poll<io::Result<usize>> {
        self.multiplexer.update(|state| state.poll_write(self.id, context, bytes))
    }
}

impl AsyncRead for Channel {
    fn poll_read(
        self: Pin<&mut Self>,
        context: &mut Context<'_>,
        buffer: &mut ReadBuf<'_>,
    ) -> Poll<io::Result<()>> {
        self.poll_input(context, |input| {
            let byte_count = input.len().min(buffer.remaining());
            buffer.put_slice(&input[..byte_count]);
            input.advance(byte_count);
            Ok(())
        })
    }
}

impl AsyncWrite for Channel {
    fn poll_write(
        self: Pin<&mut Self>,
        context: &mut Context<'_>,
        bytes: &[u8],
    ) -> Poll<io::Result<usize>> {
        self.poll_output(context, bytes)
    }

    fn poll_flush(self: Pin<&mut Self>, _: &mut Context<'_>) -> Poll<io::Result<()>> {
        Poll::Ready(Ok(()))
    }

    fn poll_shutdown(self: Pin<&mut Self>, _: &mut Context<'_>) -> Poll<io::Result<()>> {
        Poll::Ready(Ok(()))
    }
}

impl Drop for Channel {
    fn drop(&mut self) {
        self.multiplexer.update(|state| state.drop_channel(self.id));
    }
}
