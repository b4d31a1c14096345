//! What the servers of the protocol share: accepting sockets, and handing them to other threads.

use std::fmt::Display;
use std::io;
use std::sync::Arc;
use std::time::Duration;

use jovial_types::{ErrorKind, Result};
use tokio::net::{TcpListener, TcpStream};
use tokio::runtime::Handle;
use tokio::sync::Semaphore;

use crate::Connection;

/// In a storm a handshake waits behind `MAX_HANDSHAKES` others, and one that is cut short is wasted.
const HANDSHAKE_TIMEOUT: Duration = Duration::from_secs(20);
/// Further connections wait in the kernel's backlog.
const MAX_HANDSHAKES: usize = 1024;
const ACCEPT_RETRY_INTERVAL: Duration = Duration::from_millis(100);

/// Spawns `handshake` for each socket of `listener`. Never returns.
pub async fn accept_sockets<F>(listener: TcpListener, handshake: impl Fn(TcpStream) -> F)
where
    F: Future<Output = Result<()>> + Send + 'static,
{
    let handshakes = Arc::new(Semaphore::new(MAX_HANDSHAKES));
    loop {
        let permit = handshakes.clone().acquire_owned().await;
        match listener.accept().await {
            Ok((socket, address)) => {
                let handshake = run_handshake(address, handshake(socket));
                tokio::spawn(async move {
                    handshake.await;
                    drop(permit);
                });
            }
            Err(error) => {
                tracing::warn!(%error, "cannot accept a connection");
                tokio::time::sleep(ACCEPT_RETRY_INTERVAL).await;
            }
        }
    }
}

/// Runs `handshake` with `source` under a timeout, and logs its failure.
pub async fn run_handshake<T>(
    source: impl Display,
    handshake: impl Future<Output = Result<T>>,
) -> Option<T> {
    let result = tokio::time::timeout(HANDSHAKE_TIMEOUT, handshake).await.ok()?;
    let log_failure = |error: &jovial_types::Error| match error.kind {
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
    let runtime = tokio::runtime::Builder::new_current_thread().enable_all().build()?;
    let handle = runtime.handle().clone();
    let run = move || runtime.block_on(std::future::pending::<()>());
    std::thread::Builder::new().name(name.into()).spawn(run)?;
    Ok(handle)
}
