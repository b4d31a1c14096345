//! The sending direction of a connection.

use std::future::poll_fn;
use std::io;
use std::pin::{Pin, pin};
use std::sync::Arc;
use std::task::{Context, Poll, Waker, ready};
use std::time::Duration;

use bytes::{Buf, BytesMut};
use jovial_types::schema::Converter;
use parking_lot::Mutex;
use serde::Serialize;
use tokio::io::AsyncWrite;
use tokio::sync::Notify;

use crate::buffer_size::{BufferSize, allocate_send_buffer};
use crate::frame::encode_frame;
use crate::stream::WriteHalf;

/// How long queued frames may take to drain after the last sender is dropped.
const LINGER_TIMEOUT: Duration = Duration::from_secs(2);

/// Queues frames in one buffer, so that frames queued together share one system call. It never
/// blocks and works on any thread. The caller bounds the queue, with [`Self::queued_bytes`] or
/// [`Self::wait_for_capacity`].
#[derive(Clone)]
pub struct FrameSender(Arc<SenderHandle>);

/// Tells the writer task when the last sender is dropped.
struct SenderHandle(Arc<Shared>);

struct Shared {
    state: Mutex<State>,
    /// Set if the other side has an earlier version.
    downgrade: Option<&'static Converter>,
    /// Wakes the writer task.
    work: Notify,
    /// Signals that the queue shrank or the connection closed.
    progress: Notify,
    /// Signals that the connection closed or the last sender was dropped.
    end: Notify,
}

struct State {
    /// `None` once the connection is closed.
    stream: Option<WriteHalf>,
    /// It is freed whenever it is empty.
    buffer: BytesMut,
    buffer_size: BufferSize,
    next_frame_index: u32,
    /// While set, only the writer task polls `stream`, so that its waker stays registered.
    is_task_writing: bool,
}

impl FrameSender {
    pub(crate) fn spawn(stream: WriteHalf, downgrade: Option<&'static Converter>) -> Self {
        let state = State {
            stream: Some(stream),
            buffer: BytesMut::new(),
            buffer_size: BufferSize::default(),
            next_frame_index: 0,
            is_task_writing: false,
        };
        let shared = Arc::new(Shared {
            state: Mutex::new(state),
            downgrade,
            work: Notify::new(),
            progress: Notify::new(),
            end: Notify::new(),
        });
        tokio::spawn(run_writer(shared.clone()));
        Self(Arc::new(SenderHandle(shared)))
    }

    fn shared(&self) -> &Shared {
        &self.0.0
    }

    /// Queues `frame` and wakes the writer task. Returns the frame's size in bytes. On an error, none
    /// of it was sent: `BrokenPipe` if the connection is closed, and `Unsupported` if the other side's
    /// version lacks a part of the frame.
    pub fn send<T: Serialize + ?Sized>(&self, frame: &T) -> io::Result<usize> {
        let frame_bytes = self.enqueue(frame)?;
        self.shared().work.notify_one();
        Ok(frame_bytes)
    }

    /// Like [`Self::send`], but leaves the frame queued until the next [`Self::flush`] or `send`.
    pub fn enqueue<T: Serialize + ?Sized>(&self, frame: &T) -> io::Result<usize> {
        let mut state = self.shared().state.lock();
        if state.stream.is_none() {
            return Err(io::Error::new(io::ErrorKind::BrokenPipe, "connection closed"));
        }
        if state.buffer.capacity() == 0 {
            state.buffer = allocate_send_buffer(state.buffer_size.get());
        }
        let frame_index = state.next_frame_index;
        let frame_bytes =
            encode_frame(frame, frame_index, self.shared().downgrade, &mut state.buffer)?;
        state.next_frame_index = frame_index.wrapping_add(1);
        Ok(frame_bytes)
    }

    /// Writes the queue on the calling thread, which saves waking another one, and leaves what the
    /// socket does not take to the writer task. Returns the bytes still queued.
    pub fn flush(&self) -> usize {
        let shared = self.shared();
        let mut state = shared.state.lock();
        if !state.is_task_writing
            && !state.buffer.is_empty()
            && shared.poll_drain(&mut state, &mut Context::from_waker(Waker::noop())).is_pending()
        {
            state.is_task_writing = true;
            shared.work.notify_one();
        }
        state.buffer.len()
    }

    /// Returns the number of frames that were ever queued, modulo 2^32.
    pub fn frame_count(&self) -> u32 {
        self.shared().state.lock().next_frame_index
    }

    /// Returns the bytes that the socket has not taken yet.
    pub fn queued_bytes(&self) -> usize {
        self.shared().state.lock().buffer.len()
    }

    /// Waits until at most `max_queued_bytes` are queued, which includes a closed connection.
    pub async fn wait_for_capacity(&self, max_queued_bytes: usize) {
        while self.queued_bytes() > max_queued_bytes {
            let progress = self.shared().progress.notified();
            if self.queued_bytes() > max_queued_bytes {
                progress.await;
            }
        }
    }

    /// Returns whether a write failed or [`Self::close`] was called.
    pub fn is_closed(&self) -> bool {
        self.shared().state.lock().stream.is_none()
    }

    /// Waits until [`Self::is_closed`].
    pub async fn wait_until_closed(&self) {
        let end = self.shared().end.notified();
        if !self.is_closed() {
            end.await;
        }
    }

    /// Discards the queue and closes the sending direction, for all clones.
    pub fn close(&self) {
        self.shared().close(&mut self.shared().state.lock());
    }
}

impl Drop for SenderHandle {
    fn drop(&mut self) {
        self.0.end.notify_one();
    }
}

impl Shared {
    fn close(&self, state: &mut State) {
        (state.stream, state.buffer) = (None, BytesMut::new());
        self.progress.notify_waiters();
        self.end.notify_waiters();
    }

    /// Writes until the queue is empty. A failure closes the connection.
    fn poll_drain(&self, state: &mut State, context: &mut Context<'_>) -> Poll<()> {
        let poll = state.poll_write_buffer(context);
        self.progress.notify_waiters();
        if ready!(poll).is_err() {
            self.close(state);
        }
        state.is_task_writing = false;
        Poll::Ready(())
    }

    async fn drain(&self) {
        poll_fn(|context| {
            let mut state = self.state.lock();
            state.is_task_writing = true;
            self.poll_drain(&mut state, context)
        })
        .await;
    }
}

impl State {
    fn poll_write_buffer(&mut self, context: &mut Context<'_>) -> Poll<io::Result<()>> {
        let Some(stream) = &mut self.stream else { return Poll::Ready(Ok(())) };
        self.buffer_size.record_use(self.buffer.len());
        while !self.buffer.is_empty() {
            match ready!(Pin::new(&mut *stream).poll_write(context, &self.buffer))? {
                0 => return Poll::Ready(Err(io::ErrorKind::WriteZero.into())),
                byte_count => self.buffer.advance(byte_count),
            }
        }
        self.buffer = BytesMut::new();
        Pin::new(stream).poll_flush(context)
    }
}

async fn run_writer(shared: Arc<Shared>) {
    let mut end = pin!(shared.end.notified());
    let write_forever = async {
        loop {
            shared.work.notified().await;
            shared.drain().await;
        }
    };
    tokio::select! {
        () = &mut end => {}
        () = write_forever => {}
    }
    let _ = tokio::time::timeout(LINGER_TIMEOUT, shared.drain()).await;
    shared.close(&mut shared.state.lock());
}

#[cfg(test)]
mod tests {
    use super::*;

    #[tokio::test]
    async fn free_large_buffer_once_it_is_written() {
        let sender = FrameSender::spawn(Box::new(tokio::io::sink()), None);
        sender.enqueue(&vec![0_u8; 100_000]).unwrap();
        assert_eq!(sender.flush(), 0);
        assert!(!sender.shared().state.lock().buffer.try_reclaim(32 << 10));
    }
}
