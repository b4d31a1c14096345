//! Delays one direction of a TCP connection by a constant time.
//!
//! Each read is due at the kernel's receive time plus the delay, so the time that the proxy takes
//! to wake up for the read adds no error. A `timerfd`, which has no slack, releases it. Reads keep
//! their order, and none waits for a later one.

use std::io::{self, IoSliceMut};
use std::os::fd::AsRawFd;
use std::time::{Duration, Instant, SystemTime};

use hdrhistogram::Histogram;
use nix::sys::socket::{ControlMessageOwned, MsgFlags, recvmsg, setsockopt, sockopt};
use nix::sys::time::TimeSpec;
use parking_lot::Mutex;
use tokio::io::{AsyncWriteExt, Interest};
use tokio::net::TcpStream;
use tokio::net::tcp::WriteHalf;
use tokio::sync::{Semaphore, mpsc};

pub const BUFFER_BYTES: usize = 32 << 10;
/// The most bytes in flight, like Linux's largest TCP send buffer. At this limit the line stops
/// reading.
const WINDOW_BYTES: usize = 4 << 20;

/// How late the deliveries were, in microseconds.
pub struct DelayErrors(pub Mutex<Histogram<u64>>);

impl Default for DelayErrors {
    fn default() -> Self {
        Self(Mutex::new(Histogram::new(2).expect("2 significant digits are valid")))
    }
}

/// Copies `reader` to `writer` until the end of the stream, and delivers each byte `delay` after
/// it arrived. After each read it awaits `wait_until_open`, which returns whether it had to wait.
pub async fn copy_with_delay<F: Future<Output = io::Result<bool>>>(
    reader: &TcpStream,
    mut writer: WriteHalf<'_>,
    delay: Duration,
    errors: &DelayErrors,
    wait_until_open: impl Fn() -> F,
) -> io::Result<()> {
    setsockopt(reader, sockopt::ReceiveTimestampns, &true)?;
    let window = Semaphore::new(WINDOW_BYTES);
    let (sender, mut receiver) = mpsc::unbounded_channel();
    let receive = async {
        let mut buffer = vec![0; BUFFER_BYTES];
        // Bytes that waited in the socket for the handshake, a cut or the window depart after it.
        let mut open_time = Instant::now();
        loop {
            let result = receive_bytes(reader, &mut buffer).await;
            let (byte_count, arrival_time) = *result.as_ref().unwrap_or(&(0, Instant::now()));
            let is_window_full = window.available_permits() < byte_count;
            let permit = window.acquire_many(byte_count as u32).await.map_err(io::Error::other)?;
            if wait_until_open().await? || is_window_full {
                open_time = Instant::now();
            }
            let bytes = result.map(|_| buffer[..byte_count].to_vec());
            drop(sender.send((arrival_time.max(open_time) + delay, bytes, permit)));
            match byte_count {
                0 => return io::Result::Ok(()),
                // A bulk transfer must not delay the other connections of the thread.
                BUFFER_BYTES => tokio::task::yield_now().await,
                _ => {}
            }
        }
    };
    let deliver = async {
        let timer = (!delay.is_zero()).then(|| tokio_timerfd::Delay::new(Instant::now()));
        let mut timer = timer.transpose()?;
        while let Some((due_time, bytes, _permit)) = receiver.recv().await {
            if let Some(timer) = &mut timer {
                if due_time > Instant::now() {
                    timer.reset(due_time);
                    timer.await?;
                }
                let _ = errors.0.lock().record(due_time.elapsed().as_micros() as u64);
            }
            let bytes = bytes?;
            if bytes.is_empty() || writer.write_all(&bytes).await.is_err() {
                break;
            }
        }
        // If the receiver has closed, the other direction reports it, after its bytes in flight.
        writer.shutdown().await.or(Ok(()))
    };
    tokio::select! {
        result = deliver => result,
        Err(error) = receive => Err(error),
    }
}

/// Waits for bytes. Returns their number, and when the kernel received the last of them.
async fn receive_bytes(stream: &TcpStream, buffer: &mut [u8]) -> io::Result<(usize, Instant)> {
    loop {
        stream.readable().await?;
        let mut received = None;
        let result = stream.try_io(Interest::READABLE, || {
            let (byte_count, _) = *received.insert(read_bytes(stream, buffer)?);
            // A short read has emptied the socket. Clearing its readiness saves a system call.
            if byte_count < buffer.len() { Err(io::ErrorKind::WouldBlock.into()) } else { Ok(()) }
        });
        match (received, result) {
            (Some(received), _) => return Ok(received),
            (None, Err(error)) if error.kind() != io::ErrorKind::WouldBlock => return Err(error),
            _ => {}
        }
    }
}

fn read_bytes(stream: &TcpStream, buffer: &mut [u8]) -> io::Result<(usize, Instant)> {
    let (mut slices, mut control) = ([IoSliceMut::new(buffer)], nix::cmsg_space!(TimeSpec));
    let message =
        recvmsg::<()>(stream.as_raw_fd(), &mut slices, Some(&mut control), MsgFlags::empty())?;
    let age = message.cmsgs()?.find_map(|control| match control {
        ControlMessageOwned::ScmTimestampns(time) => {
            (SystemTime::UNIX_EPOCH + Duration::from(time)).elapsed().ok()
        }
        _ => None,
    });
    let now = Instant::now();
    Ok((message.bytes, age.and_then(|age| now.checked_sub(age)).unwrap_or(now)))
}
