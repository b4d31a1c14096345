//! The async runtime and signals of a command.

use std::io;

use tokio::signal::unix::{SignalKind, signal};

/// Runs `future` on a new single-threaded runtime. Does not wait for blocking tasks that remain,
/// such as a read of standard input.
pub fn block_on<T>(future: impl Future<Output = anyhow::Result<T>>) -> anyhow::Result<T> {
    let runtime = tokio::runtime::Builder::new_current_thread().enable_all().build()?;
    let result = runtime.block_on(future);
    runtime.shutdown_background();
    result
}

/// Catches SIGINT and SIGTERM from now on. The returned future completes at the first one.
pub fn catch_stop_signals() -> io::Result<impl Future<Output = ()>> {
    let mut interrupt = signal(SignalKind::interrupt())?;
    let mut terminate = signal(SignalKind::terminate())?;
    Ok(async move {
        tokio::select! {
            _ = interrupt.recv() => {}
            _ = terminate.recv() => {}
        }
    })
}

/// Like [`catch_stop_signals`], and ignores SIGHUP, which operators send to servers for a reload.
pub fn catch_server_signals() -> io::Result<impl Future<Output = ()>> {
    let mut hangup = signal(SignalKind::hangup())?;
    tokio::spawn(async move {
        while hangup.recv().await.is_some() {
            tracing::info!("ignoring SIGHUP: credentials reload by themselves");
        }
    });
    catch_stop_signals()
}
