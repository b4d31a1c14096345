//! Lets a task that always has work wait until its runtime has polled the sockets.
//!
//! `yield_now` does not promise that. An event that only the poll can deliver does.

use std::io;

use nix::sys::eventfd::{EfdFlags, EventFd};
use tokio::io::Interest;
use tokio::io::unix::AsyncFd;

pub struct IoPoll(AsyncFd<EventFd>);

impl IoPoll {
    /// Registers with the current runtime.
    pub fn new() -> io::Result<Self> {
        let event = EventFd::from_flags(EfdFlags::EFD_NONBLOCK | EfdFlags::EFD_CLOEXEC)?;
        // SAFETY: `event` owns its descriptor, and never replaces it.
        Ok(Self(unsafe { AsyncFd::register_with_interest(event, Interest::READABLE) }?))
    }

    /// Returns after the runtime has woken the tasks whose sockets were ready at the call.
    pub async fn wait_for_poll(&self) {
        // Each write is a new edge for epoll, so the counter is never read.
        self.0.get_ref().write(1).expect("a counter of 64 bits does not overflow");
        self.0.readable().await.expect("the runtime outlives its task").clear_ready();
    }
}

#[cfg(test)]
mod tests {
    use std::io::Write;
    use std::os::unix::net::UnixStream;

    use tokio::io::AsyncReadExt;
    use tokio::sync::mpsc;

    use super::*;

    #[tokio::test]
    async fn run_reader_of_ready_socket_before_returning() {
        let (mut writer, reader) = UnixStream::pair().unwrap();
        reader.set_nonblocking(true).unwrap();
        let mut reader = tokio::net::UnixStream::from_std(reader).unwrap();
        let (sender, mut receiver) = mpsc::unbounded_channel();
        tokio::spawn(async move {
            while let Ok(byte) = reader.read_u8().await {
                sender.send(byte).unwrap();
            }
        });
        let busy_task = tokio::spawn(async move {
            let io_poll = IoPoll::new().unwrap();
            for byte in 0..200 {
                writer.write_all(&[byte]).unwrap();
                io_poll.wait_for_poll().await;
                assert_eq!(receiver.try_recv(), Ok(byte));
            }
        });
        busy_task.await.unwrap();
    }
}
