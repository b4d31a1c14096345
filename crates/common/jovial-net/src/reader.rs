//! The receiving direction of a connection.

use std::future::poll_fn;
use std::io;
use std::pin::pin;
use std::time::Duration;

use bytes::{Buf, BytesMut};
use jovial_proto::ResponseFrame;
use jovial_types::schema::Converter;
use serde::de::DeserializeOwned;
use tokio::io::AsyncReadExt;
use tokio::time::Instant;

use crate::FrameSender;
use crate::buffer_size::BufferSize;
use crate::frame::{HEADER_BYTES, Header};
use crate::stream::ReadHalf;

/// Well below the least silence after which a client suspects its node.
const PROGRESS_INTERVAL: Duration = Duration::from_millis(10);

/// Decodes frames. Its buffer grows with the bytes received, not with the length announced.
///
/// Errors have the kind `UnexpectedEof` if the other side closed the connection, and `InvalidData`
/// for a corrupt, malformed or oversized frame. The reader is unusable after any error.
pub struct FrameReader {
    stream: ReadHalf,
    buffer: BytesMut,
    max_frame_bytes: usize,
    /// The space offered to the next read.
    read_size: BufferSize,
    last_frame_bytes: usize,
    next_frame_index: u32,
    /// Set if the other side has an earlier version.
    upgrade: Option<&'static Converter>,
    /// See [`Self::enable_progress_frames`].
    progress_sender: Option<FrameSender>,
    /// Set while a frame is incomplete.
    next_progress_at: Option<Instant>,
}

impl FrameReader {
    pub(crate) fn new(
        stream: ReadHalf,
        max_frame_bytes: usize,
        upgrade: Option<&'static Converter>,
    ) -> Self {
        let buffer = BytesMut::new();
        Self {
            stream,
            buffer,
            max_frame_bytes,
            read_size: BufferSize::default(),
            last_frame_bytes: 0,
            next_frame_index: 0,
            upgrade,
            progress_sender: None,
            next_progress_at: None,
        }
    }

    /// Sends [`ResponseFrame::create_progress`] through `sender` while one frame arrives slowly. The
    /// client's pings wait behind that frame, so nothing else shows it that the node is alive.
    pub fn enable_progress_frames(&mut self, sender: FrameSender) {
        self.progress_sender = Some(sender);
    }

    /// Waits for the next frame. Cancelling the call loses nothing.
    pub async fn receive<T: DeserializeOwned>(&mut self) -> io::Result<T> {
        loop {
            if let Some(frame) = self.take_buffered()? {
                return Ok(frame);
            }
            self.fill_buffer().await?;
        }
    }

    /// Returns the next frame if all of it is buffered.
    pub fn take_buffered<T: DeserializeOwned>(&mut self) -> io::Result<Option<T>> {
        self.take_frame(Header::decode_payload)
    }

    /// Like [`Self::take_buffered`], but faster, for a sender whose frames may take any amount of memory.
    pub fn take_buffered_unbounded<T: DeserializeOwned>(&mut self) -> io::Result<Option<T>> {
        self.take_frame(Header::decode_unbounded_payload)
    }

    fn take_frame<T>(
        &mut self,
        decode: impl FnOnce(&Header, &[u8], Option<&Converter>) -> io::Result<T>,
    ) -> io::Result<Option<T>> {
        let Some(header) = self.parse_header()? else { return Ok(None) };
        let frame_bytes = HEADER_BYTES + header.payload_bytes;
        let Some(payload) = self.buffer.get(HEADER_BYTES..frame_bytes) else { return Ok(None) };
        let frame = decode(&header, payload, self.upgrade)?;
        self.next_frame_index = self.next_frame_index.wrapping_add(1);
        (self.last_frame_bytes, self.next_progress_at) = (frame_bytes, None);
        self.buffer.advance(self.last_frame_bytes);
        Ok(Some(frame))
    }

    /// Waits for more bytes. Cancelling the call loses nothing.
    pub async fn fill_buffer(&mut self) -> io::Result<()> {
        self.free_empty_buffer(4 * self.read_size.get());
        if self.progress_sender.is_some() && !self.buffer.is_empty() {
            self.next_progress_at.get_or_insert_with(|| Instant::now() + PROGRESS_INTERVAL);
        }
        let byte_count = poll_fn(|context| {
            self.buffer.reserve(self.read_size.get());
            let poll = pin!(self.stream.read_buf(&mut self.buffer)).poll(context);
            if poll.is_pending() {
                self.free_empty_buffer(0);
            }
            poll
        })
        .await?;
        if byte_count == 0 {
            return Err(io::Error::new(io::ErrorKind::UnexpectedEof, "connection closed"));
        }
        self.read_size.record_use(byte_count);
        self.report_progress();
        Ok(())
    }

    fn report_progress(&mut self) {
        if let (Some(sender), Some(due_at)) = (&self.progress_sender, &mut self.next_progress_at)
            && *due_at <= Instant::now()
            && sender.queued_bytes() == 0
        {
            *due_at = Instant::now() + PROGRESS_INTERVAL;
            let _ = sender.send(&ResponseFrame::create_progress());
        }
    }

    fn free_empty_buffer(&mut self, min_capacity: usize) {
        if self.buffer.is_empty() && self.buffer.try_reclaim(min_capacity) {
            self.buffer = BytesMut::new();
        }
    }

    /// Reads and drops everything until the connection ends.
    pub async fn discard_until_closed(mut self) {
        let _ = tokio::io::copy(&mut self.stream, &mut tokio::io::sink()).await;
    }

    /// Returns the size of the frame that was returned last, with its header.
    pub fn last_frame_bytes(&self) -> usize {
        self.last_frame_bytes
    }

    /// Returns the announced size of the next frame, if a valid header has arrived.
    pub fn next_frame_bytes(&self) -> Option<usize> {
        Some(self.parse_header().ok()??.payload_bytes)
    }

    fn parse_header(&self) -> io::Result<Option<Header>> {
        self.buffer
            .first_chunk()
            .map(|bytes| Header::parse(bytes, self.next_frame_index, self.max_frame_bytes))
            .transpose()
    }

    /// Returns the bytes received and not yet decoded.
    pub fn buffered_bytes(&self) -> usize {
        self.buffer.len()
    }
}

#[cfg(test)]
mod tests {
    use futures::FutureExt;

    use super::*;

    #[tokio::test]
    async fn free_large_buffer_while_waiting_for_next_frame() {
        let (near_end, far_end) = tokio::io::duplex(1 << 20);
        let sender = FrameSender::spawn(Box::new(near_end), None);
        let mut reader = FrameReader::new(Box::new(far_end), 1 << 20, None);
        for byte in 0..3 {
            let frame = vec![byte; 200_000];
            sender.send(&frame).unwrap();
            assert_eq!(reader.receive::<Vec<u8>>().await.unwrap(), frame);
            assert!(reader.fill_buffer().now_or_never().is_none());
            assert!(!reader.buffer.try_reclaim(32 << 10));
        }
    }
}
