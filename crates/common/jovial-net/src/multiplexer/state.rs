//! The buffers and the flow control of a multiplexed connection. It does no I/O.

use std::collections::VecDeque;
use std::io;
use std::task::{Context, Poll, Waker};
use std::time::Duration;

use bytes::{Bytes, BytesMut};
use jovial_link::{ChunkQueue, Divisible};
use rustc_hash::FxHashMap;
use serde::{Deserialize, Serialize};

/// The most bytes of one channel that are written and not yet read, in each direction.
const WINDOW_BYTES: usize = 256 << 10;
/// The reader returns credit in units of at least this.
const MIN_CREDIT_BYTES: usize = WINDOW_BYTES / 4;
/// The most that a channel sends in one turn.
const CHUNK_BYTES: usize = 16 << 10;
/// This much output is written at once, because waiting would not save packets.
pub const BATCH_BYTES: usize = 64 << 10;
pub const MAX_FRAME_BYTES: usize = 2 * CHUNK_BYTES;
/// An empty buffer of this capacity is freed.
const MAX_IDLE_BUFFER_BYTES: usize = 8 << 10;

#[derive(Debug, Serialize, Deserialize)]
pub enum Frame {
    /// Ids are never reused.
    Open {
        channel: u64,
    },
    Data {
        channel: u64,
        bytes: Bytes,
    },
    /// The receiver may send `byte_count` more bytes.
    Credit {
        channel: u64,
        byte_count: u32,
    },
    /// Ends both directions. What was sent before it can still be read.
    Close {
        channel: u64,
    },
    Ping,
    Pong,
    SendInterval(Duration),
}

/// What a channel has yet to send.
struct Unsent(BytesMut);

impl Divisible for Unsent {
    fn byte_count(&self) -> usize {
        self.0.len()
    }

    fn split_chunk(&mut self, byte_count: usize) -> Self {
        Self(self.0.split_to(byte_count))
    }
}

#[derive(Default)]
struct ChannelState {
    incoming: BytesMut,
    unsent_bytes: usize,
    /// The bytes written for which no credit has come back. At most `WINDOW_BYTES`.
    unacknowledged_bytes: usize,
    /// The bytes read for which no credit has been sent.
    consumed_bytes: usize,
    reader: Option<Waker>,
    writer: Option<Waker>,
    is_open_pending: bool,
    is_in_ready_queue: bool,
    /// The `Channel` was dropped. The state is removed once its data and `Close` are sent.
    is_dropped: bool,
    is_closed_by_peer: bool,
}

impl ChannelState {
    fn end(&mut self) {
        self.is_closed_by_peer = true;
        self.reader.take().into_iter().chain(self.writer.take()).for_each(Waker::wake);
    }
}

#[derive(Default)]
pub struct State {
    pub send_interval: Duration,
    max_channel_count: usize,
    channels: FxHashMap<u64, ChannelState>,
    last_id: u64,
    outgoing: ChunkQueue<u64, Unsent>,
    /// The channels that have a frame other than data to send, each once.
    ready: VecDeque<u64>,
    /// The size of `outgoing`.
    outgoing_bytes: usize,
    has_credit: bool,
    is_ping_pending: bool,
    is_pong_pending: bool,
    is_interval_pending: bool,
    is_closed: bool,
}

fn build_protocol_error(message: String) -> io::Error {
    io::Error::new(io::ErrorKind::InvalidData, message)
}

fn release_if_idle(buffer: &mut BytesMut) {
    if buffer.is_empty() && buffer.try_reclaim(MAX_IDLE_BUFFER_BYTES) {
        *buffer = BytesMut::new();
    }
}

impl State {
    pub fn new(max_channel_count: usize) -> Self {
        Self { max_channel_count, ..Self::default() }
    }

    pub fn channel_count(&self) -> usize {
        self.channels.len()
    }

    pub fn has_output(&self) -> bool {
        !self.ready.is_empty()
            || !self.outgoing.is_empty()
            || self.is_ping_pending
            || self.is_pong_pending
            || self.is_interval_pending
    }

    /// Returns whether waiting for the send interval would limit the throughput.
    pub fn is_urgent(&self) -> bool {
        self.has_credit || self.outgoing_bytes >= BATCH_BYTES
    }

    pub fn request_ping(&mut self) {
        self.is_ping_pending = true;
    }

    pub fn announce_send_interval(&mut self) {
        self.is_interval_pending = true;
    }

    pub fn close(&mut self) {
        self.is_closed = true;
        self.channels.values_mut().for_each(ChannelState::end);
    }

    pub fn open_channel(&mut self) -> io::Result<u64> {
        // The other side forgets a channel later than this one, so half of its limit stays free.
        self.insert_channel(self.last_id + 1, self.max_channel_count / 2)?.is_open_pending = true;
        self.last_id += 1;
        self.schedule(self.last_id);
        Ok(self.last_id)
    }

    pub fn accept_channel(&mut self, id: u64) -> io::Result<()> {
        if id <= self.last_id {
            let last_id = self.last_id;
            return Err(build_protocol_error(format!("reused channel: id={id}, last={last_id}")));
        }
        self.last_id = id;
        self.insert_channel(id, self.max_channel_count).map(drop)
    }

    fn insert_channel(&mut self, id: u64, limit: usize) -> io::Result<&mut ChannelState> {
        if self.is_closed {
            return Err(io::ErrorKind::BrokenPipe.into());
        }
        if self.channels.len() >= limit {
            return Err(io::Error::other(format!("too many channels: limit={limit}")));
        }
        Ok(self.channels.entry(id).or_default())
    }

    fn get_channel(&mut self, id: u64) -> &mut ChannelState {
        self.channels.get_mut(&id).expect("a channel has a state until it is dropped")
    }

    fn schedule(&mut self, id: u64) {
        if !std::mem::replace(&mut self.get_channel(id).is_in_ready_queue, true) {
            self.ready.push_back(id);
        }
    }

    pub fn is_closed_by_peer(&mut self, id: u64) -> bool {
        self.get_channel(id).is_closed_by_peer
    }

    pub fn drop_channel(&mut self, id: u64) {
        let channel = self.get_channel(id);
        (channel.is_dropped, channel.incoming) = (true, BytesMut::new());
        self.schedule(id);
    }

    /// Passes the received bytes, which are empty at the end of the stream, to `consume`.
    pub fn poll_read<T>(
        &mut self,
        id: u64,
        context: &Context<'_>,
        consume: impl FnOnce(&mut BytesMut) -> T,
    ) -> Poll<T> {
        let channel = self.get_channel(id);
        let received_bytes = channel.incoming.len();
        if received_bytes == 0 && !channel.is_closed_by_peer {
            channel.reader = Some(context.waker().clone());
            return Poll::Pending;
        }
        let result = consume(&mut channel.incoming);
        channel.consumed_bytes += received_bytes - channel.incoming.len();
        release_if_idle(&mut channel.incoming);
        if channel.consumed_bytes >= MIN_CREDIT_BYTES {
            self.has_credit = true;
            self.schedule(id);
        }
        Poll::Ready(result)
    }

    pub fn poll_write(
        &mut self,
        id: u64,
        context: &Context<'_>,
        bytes: &[u8],
    ) -> Poll<io::Result<usize>> {
        let channel = self.get_channel(id);
        if channel.is_closed_by_peer {
            return Poll::Ready(Err(io::ErrorKind::BrokenPipe.into()));
        }
        if channel.unacknowledged_bytes == WINDOW_BYTES {
            channel.writer = Some(context.waker().clone());
            return Poll::Pending;
        }
        let byte_count = bytes.len().min(WINDOW_BYTES - channel.unacknowledged_bytes);
        channel.unsent_bytes += byte_count;
        channel.unacknowledged_bytes += byte_count;
        self.outgoing_bytes += byte_count;
        match self.outgoing.get_last_mut(id) {
            Some(Unsent(unsent)) => unsent.extend_from_slice(&bytes[..byte_count]),
            None => self.outgoing.push(id, Unsent(bytes[..byte_count].into())),
        }
        Poll::Ready(Ok(byte_count))
    }

    /// Ignores a frame for a channel that this side has closed.
    pub fn handle_frame(&mut self, frame: Frame) -> io::Result<()> {
        match frame {
            Frame::Data { channel: id, bytes } => {
                let channel = self.channels.get_mut(&id).filter(|channel| !channel.is_dropped);
                let Some(channel) = channel else { return Ok(()) };
                if channel.incoming.len() + channel.consumed_bytes + bytes.len() > WINDOW_BYTES {
                    return Err(build_protocol_error(format!(
                        "data beyond the window: channel={id}, window_bytes={WINDOW_BYTES}"
                    )));
                }
                channel.incoming.extend_from_slice(&bytes);
                channel.reader.take().into_iter().for_each(Waker::wake);
            }
            Frame::Credit { channel: id, byte_count } => {
                let Some(channel) = self.channels.get_mut(&id) else { return Ok(()) };
                if byte_count as usize > channel.unacknowledged_bytes - channel.unsent_bytes {
                    return Err(build_protocol_error(format!(
                        "credit for unsent data: channel={id}, byte_count={byte_count}"
                    )));
                }
                channel.unacknowledged_bytes -= byte_count as usize;
                channel.writer.take().into_iter().for_each(Waker::wake);
            }
            Frame::Close { channel } => {
                self.channels.get_mut(&channel).into_iter().for_each(ChannelState::end);
            }
            Frame::Ping => self.is_pong_pending = true,
            Frame::Pong => {}
            Frame::Open { .. } | Frame::SendInterval(_) => {
                return Err(build_protocol_error(format!("unexpected frame: {frame:?}")));
            }
        }
        Ok(())
    }

    /// Appends about `BATCH_BYTES` of output to `frames`, or all of it if there is less.
    pub fn take_batch(&mut self, frames: &mut Vec<Frame>) {
        frames.extend(std::mem::take(&mut self.is_ping_pending).then_some(Frame::Ping));
        frames.extend(std::mem::take(&mut self.is_pong_pending).then_some(Frame::Pong));
        let interval = Frame::SendInterval(self.send_interval);
        frames.extend(std::mem::take(&mut self.is_interval_pending).then_some(interval));
        while let Some(id) = self.ready.pop_front() {
            self.take_control_frames(id, frames);
        }
        self.has_credit = false;
        let remaining_bytes = self.outgoing_bytes.checked_sub(BATCH_BYTES);
        while Some(self.outgoing_bytes) > remaining_bytes
            && let Some((id, Unsent(bytes))) = self.outgoing.pop_chunk(CHUNK_BYTES)
        {
            self.outgoing_bytes -= bytes.len();
            self.get_channel(id).unsent_bytes -= bytes.len();
            frames.push(Frame::Data { channel: id, bytes: bytes.freeze() });
            self.close_if_drained(id, frames);
        }
    }

    fn take_control_frames(&mut self, id: u64, frames: &mut Vec<Frame>) {
        let channel = self.get_channel(id);
        channel.is_in_ready_queue = false;
        if std::mem::take(&mut channel.is_open_pending) {
            frames.push(Frame::Open { channel: id });
        }
        if channel.consumed_bytes >= MIN_CREDIT_BYTES {
            let byte_count = std::mem::take(&mut channel.consumed_bytes) as u32;
            frames.push(Frame::Credit { channel: id, byte_count });
        }
        self.close_if_drained(id, frames);
    }

    fn close_if_drained(&mut self, id: u64, frames: &mut Vec<Frame>) {
        let is_drained = !self.outgoing.contains(id);
        let channel = self.get_channel(id);
        if channel.is_dropped && is_drained {
            frames.extend((!channel.is_closed_by_peer).then_some(Frame::Close { channel: id }));
            self.channels.remove(&id);
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    fn write_bytes(state: &mut State, id: u64, byte_count: usize) {
        let poll = state.poll_write(id, &Context::from_waker(Waker::noop()), &vec![0; byte_count]);
        assert!(matches!(poll, Poll::Ready(Ok(count)) if count == byte_count));
    }

    #[test]
    fn send_small_write_in_first_batch_despite_backlog() {
        let mut state = State::new(8);
        let [bulk, small] = [(); 2].map(|()| state.open_channel().unwrap());
        write_bytes(&mut state, bulk, WINDOW_BYTES);
        write_bytes(&mut state, small, 10);
        let mut frames = Vec::new();
        state.take_batch(&mut frames);
        assert!(
            frames.iter().any(|it| matches!(it, Frame::Data { channel, .. } if *channel == small))
        );
        assert_eq!(state.outgoing_bytes, WINDOW_BYTES - BATCH_BYTES);
        assert!(state.is_urgent());
    }

    #[test]
    fn refuse_frames_that_break_flow_control() {
        let mut state = State::new(2);
        state.accept_channel(1).unwrap();
        assert!(state.accept_channel(1).is_err());
        state.accept_channel(2).unwrap();
        assert!(state.accept_channel(3).is_err());
        let build_data = |count| Frame::Data { channel: 1, bytes: vec![0; count].into() };
        state.handle_frame(build_data(WINDOW_BYTES)).unwrap();
        assert!(state.handle_frame(build_data(1)).is_err());
        write_bytes(&mut state, 1, 10);
        assert!(state.handle_frame(Frame::Credit { channel: 1, byte_count: 1 }).is_err());
    }
}
