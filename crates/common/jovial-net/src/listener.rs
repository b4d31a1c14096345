//! What the servers of the protocol share: accepting sockets, and handing them to other threads.

use std::fmt::Display;
use std::io;
use std::sync::Arc;
use std::time::Duration;

use jovial_types::{Error, ErrorKind, Result};
use nix::sys::resource::{Resource, getrlimit, setrlimit};
use tokio::io::AsyncWriteExt;
use tokio::net::{TcpListener, TcpStream};
use tokio::runtime::{Builder, Handle};
use tokio::sync::{Semaphore, watch};

use crate::Connection;
use crate::handshake::convert_io_error;

/// In a storm a handshake waits behind `MAX_HANDSHAKES` others, and one that is cut short is wasted.
const HANDSHAKE_TIMEOUT: Duration = Duration::from_secs(20);
/// Further connections wait in the kernel's backlog.
const MAX_HANDSHAKES: u64 = 1024;
/// How long a socket may take to send its first byte while further connections wait.
const MIN_SILENCE_DURATION: Duration = Duration::from_secs(1);
const ACCEPT_RETRY_INTERVAL: Duration = Duration::from_millis(100);

/// Raises the soft limit of open files to the hard limit, and returns the limit in effect.
pub fn raise_descriptor_limit() -> u64 {
    let (soft_limit, hard_limit) =
        getrlimit(Resource::RLIMIT_NOFILE).expect("the arguments are valid");
    setrlimit(Resource::RLIMIT_NOFILE, hard_limit, hard_limit).map_or(soft_limit, |()| hard_limit)
}

/// Sends `greeting` on each socket of `listener`, and spawns `handshake` once it has input. These
/// sockets take at most an eighth of the process's descriptors. Never returns.
pub async fn accept_sockets<F>(
    listener: TcpListener,
    greeting: &'static [u8],
    handshake: impl Fn(TcpStream) -> F + Clone + Send + 'static,
) where
    F: Future<Output = Result<()>> + Send + 'static,
{
    let max_handshakes = (raise_descriptor_limit() / 8).clamp(1, MAX_HANDSHAKES);
    let handshakes = Arc::new(Semaphore::new(max_handshakes as usize));
    let is_full = watch::Sender::new(false);
    loop {
        is_full.send_if_modified(|is_full| {
            std::mem::replace(is_full, handshakes.available_permits() == 0) != *is_full
        });
        let permit = handshakes.clone().acquire_owned().await;
        match listener.accept().await {
            Ok((mut socket, address)) => {
                let (handshake, is_full) = (handshake.clone(), is_full.subscribe());
                tokio::spawn(run_handshake(address, async move {
                    let _permit = permit;
                    socket.write_all(greeting).await.map_err(convert_io_error)?;
                    wait_for_input(&socket, is_full).await?;
                    handshake(socket).await
                }));
            }
            Err(error) => {
                tracing::warn!(%error, "cannot accept a connection");
                tokio::time::sleep(ACCEPT_RETRY_INTERVAL).await;
            }
        }
    }
}

/// Fails if `socket` is silent while others wait for its permit.
async fn wait_for_input(socket: &TcpStream, mut is_full: watch::Receiver<bool>) -> Result<()> {
    let mut first_byte = [0];
    let wait_for_eviction = async {
        tokio::time::sleep(MIN_SILENCE_DURATION).await;
        let _ = is_full.wait_for(|is_full| *is_full).await;
    };
    tokio::select! {
        biased;
        result = socket.peek(&mut first_byte) => result.map(drop).map_err(convert_io_error),
        () = wait_for_eviction => {
            Err(Error::new(ErrorKind::Unavailable, "the socket is silent, and others wait"))
        }
    }
}

/// Runs `handshake` with `source` under a timeout, and logs its failure.
pub async fn run_handshake<T>(
    source: impl Display,
    handshake: impl Future<Output = Result<T>>,
) -> Option<T> {
    let result = tokio::time::timeout(HANDSHAKE_TIMEOUT, handshake).await.ok()?;
    let log_failure = |error: &Error| match error.kind {
        ErrorKind::Unavailable | ErrorKind::Overloaded | ErrorKind::NotFound => {
            tracing::debug!(%source, %error, "handshake failed")
        }
        _ => tracing::warn!(%source, %error, "refused a connection"),
    };
    result.inspect_err(log_failure).ok()
}

/// Moves `connection` to `runtime`, and calls `serve` there.
pub fn serve_on<F: Future<Output = ()> + Send>(
    runtime: &Handle,
    mut connection: Connection,
    serve: impl FnOnce(Connection) -> F + Send + 'static,
) {
    runtime.spawn(async move {
        match connection.move_to_current_runtime() {
            Ok(()) => serve(connection).await,
            Err(error) => tracing::warn!(%error, "cannot serve a connection"),
        }
    });
}

/// Starts a single-threaded runtime on a new thread, which runs until the process exits.
pub fn start_runtime(name: &str) -> io::Result<Handle> {
    start_runtime_with(name, &mut Builder::new_current_thread())
}

/// Like [`start_runtime`], with the settings of `builder`.
pub fn start_runtime_with(name: &str, builder: &mut Builder) -> io::Result<Handle> {
    let runtime = builder.enable_all().build()?;
    let handle = runtime.handle().clone();
    let run = move || runtime.block_on(std::future::pending::<()>());
    std::thread::Builder::new().name(name.into()).spawn(run)?;
    Ok(handle)
}
