//! Many byte streams, called channels, on one connection, so that they share packets.
//!
//! - Writes are paced: at most one per send interval, unless a full batch is waiting. Busy
//!   connections write at the same ticks, so that their senders and receivers wake once for all.
//! - Each channel has its own flow control, so one that is not read delays no other.
//! - Channels take turns in small chunks, so a bulk transfer delays the others only briefly.
//!
//! One side opens channels, and the other accepts them. `journal/relay.md` has the reasons.

mod channel;
mod state;

use std::convert::Infallible;
use std::io;
use std::sync::Arc;
use std::sync::atomic::{AtomicU64, Ordering};
use std::time::Duration;

use parking_lot::Mutex;
use tokio::runtime::Handle;
use tokio::sync::Notify;
use tokio::time::Instant;

pub use self::channel::Channel;
pub(crate) use self::state::Frame;
use self::state::{BATCH_BYTES, MAX_FRAME_BYTES, State};
use crate::{Connection, FrameReader, FrameSender, get_time_to_next_tick};

/// Well below the time after which a client suspects a silent node.
const MAX_SEND_INTERVAL: Duration = Duration::from_millis(40);

/// One end of a multiplexed connection. Clones share it.
#[derive(Clone)]
pub struct Multiplexer(Arc<Shared>);

struct Shared {
    state: Mutex<State>,
    sender: FrameSender,
    /// Wakes the writer task.
    work: Notify,
    /// The number of reads from the socket.
    input_count: AtomicU64,
}

/// Receives for all channels. Dropping it closes the connection.
pub struct Demultiplexer {
    multiplexer: Multiplexer,
    reader: FrameReader,
}

impl Multiplexer {
    /// Takes over `connection`, and spawns the task that writes on `writer_runtime`. The side that
    /// opens channels must pass no higher a `max_channel_count` than the other.
    pub fn start(
        mut connection: Connection,
        max_channel_count: usize,
        writer_runtime: &Handle,
    ) -> (Self, Demultiplexer) {
        connection.limit_unsent_bytes(BATCH_BYTES);
        connection.roots = crate::version::FrameRoots::MULTIPLEXER;
        let (reader, sender) = connection.split(MAX_FRAME_BYTES);
        let multiplexer = Self(Arc::new(Shared {
            state: Mutex::new(State::new(max_channel_count)),
            sender,
            work: Notify::new(),
            input_count: AtomicU64::new(0),
        }));
        let writer = multiplexer.clone();
        writer_runtime.spawn(async move {
            tokio::select! {
                () = writer.wait_until_closed() => {}
                () = writer.write_batches() => {}
            }
        });
        (multiplexer.clone(), Demultiplexer { multiplexer, reader })
    }

    /// Fails if the connection is closed or has its maximum number of channels.
    pub fn open_channel(&self) -> io::Result<Channel> {
        let id = self.update(State::open_channel)?;
        Ok(Channel::new(self.clone(), id))
    }

    pub fn channel_count(&self) -> usize {
        self.0.state.lock().channel_count()
    }

    pub fn send_interval(&self) -> Duration {
        self.0.state.lock().send_interval
    }

    /// Sets the least average time between this side's writes, which is 0 at first.
    pub fn set_send_interval(&self, interval: Duration) {
        self.update(|state| state.send_interval = interval.min(MAX_SEND_INTERVAL));
    }

    /// Calls [`Self::set_send_interval`], and has the side that opens channels do the same.
    pub fn share_send_interval(&self, interval: Duration) {
        self.set_send_interval(interval);
        self.update(State::announce_send_interval);
    }

    /// Returns whether anything arrives within `tick_count` ticks after a ping. Sends no ping if
    /// something arrives during the first tick. A pause of this process counts as one tick.
    pub async fn probe(&self, tick: Duration, tick_count: u32) -> bool {
        let input_count = self.0.input_count.load(Ordering::Relaxed);
        for index in 0..=tick_count {
            if index == 1 {
                self.update(State::request_ping);
            }
            tokio::time::sleep(tick).await;
            if self.0.input_count.load(Ordering::Relaxed) != input_count {
                return true;
            }
        }
        false
    }

    /// Ends the connection and every channel.
    pub fn close(&self) {
        self.0.sender.close();
        self.0.state.lock().close();
    }

    pub fn is_closed(&self) -> bool {
        self.0.sender.is_closed()
    }

    pub async fn wait_until_closed(&self) {
        self.0.sender.wait_until_closed().await;
    }

    /// Changes the state, and wakes the writer task if that made a write necessary or urgent.
    fn update<T>(&self, change: impl FnOnce(&mut State) -> T) -> T {
        let mut state = self.0.state.lock();
        let previous = (state.has_output(), state.is_urgent());
        let result = change(&mut state);
        let should_wake = (state.has_output(), state.is_urgent()) != previous;
        drop(state);
        if should_wake {
            self.0.work.notify_one();
        }
        result
    }

    async fn write_batches(&self) {
        let Shared { state, sender, work, .. } = &*self.0;
        let (mut frames, mut next_write_at) = (Vec::new(), Instant::now());
        loop {
            while !state.lock().has_output() {
                work.notified().await;
            }
            while Instant::now() < next_write_at && !state.lock().is_urgent() {
                let _ = tokio::time::timeout_at(next_write_at, work.notified()).await;
            }
            let interval = {
                let mut state = state.lock();
                state.take_batch(&mut frames);
                state.send_interval
            };
            frames.drain(..).for_each(|frame| drop(sender.enqueue(&frame)));
            sender.flush();
            // After an idle time two writes may follow each other, such as a reply and its frame.
            let now = Instant::now();
            let was_idle = now > next_write_at + interval;
            next_write_at = if was_idle { now } else { now + get_time_to_next_tick(interval) };
            sender.wait_for_capacity(0).await;
            tokio::task::coop::consume_budget().await;
        }
    }
}

impl Demultiplexer {
    /// Passes each new channel to `accept`, until the connection ends. Returns why it ended.
    pub async fn accept_channels(self, mut accept: impl FnMut(Channel)) -> io::Error {
        let multiplexer = self.multiplexer.clone();
        self.receive(|frame| match frame {
            Frame::Open { channel } => {
                multiplexer.update(|state| state.accept_channel(channel))?;
                accept(Channel::new(multiplexer.clone(), channel));
                Ok(())
            }
            frame => multiplexer.update(|state| state.handle_frame(frame)),
        })
        .await
    }

    /// Serves the channels that this side opens, until the connection ends. Returns why it ended.
    pub async fn serve_opened_channels(self) -> io::Error {
        let multiplexer = self.multiplexer.clone();
        self.receive(|frame| match frame {
            Frame::SendInterval(interval) => {
                multiplexer.set_send_interval(interval);
                Ok(())
            }
            frame => multiplexer.update(|state| state.handle_frame(frame)),
        })
        .await
    }

    async fn receive(mut self, mut handle_frame: impl FnMut(Frame) -> io::Result<()>) -> io::Error {
        let (multiplexer, reader) = (&self.multiplexer, &mut self.reader);
        let receive_frames = async {
            loop {
                reader.fill_buffer().await?;
                multiplexer.0.input_count.fetch_add(1, Ordering::Relaxed);
                while let Some(frame) = reader.take_buffered()? {
                    handle_frame(frame)?;
                }
            }
        };
        let Err::<Infallible, _>(error) = tokio::select! {
            result = receive_frames => result,
            () = multiplexer.wait_until_closed() => Err(io::ErrorKind::ConnectionAborted.into()),
        };
        error
    }
}

impl Drop for Demultiplexer {
    fn drop(&mut self) {
        self.multiplexer.close();
    }
}
