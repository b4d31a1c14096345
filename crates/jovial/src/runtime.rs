//! The async runtime and signals of a command.

use std::io::{self, Write};
use std::sync::atomic::{AtomicBool, Ordering};
use std::time::Duration;

use tokio::runtime::Builder;
use tokio::signal::unix::{SignalKind, signal};

use crate::output;

const BLOCKED_OUTPUT_TIMEOUT: Duration = Duration::from_secs(1);
const FAILURE_REPORT_TIMEOUT: Duration = Duration::from_secs(1);

static IS_SERVER: AtomicBool = AtomicBool::new(false);

/// Runs `future` on a new single-threaded runtime. Does not wait for blocking tasks that remain,
/// such as a read of standard input.
pub fn block_on<T>(future: impl Future<Output = anyhow::Result<T>>) -> anyhow::Result<T> {
    run_on(Builder::new_current_thread(), future)
}

/// Like [`block_on`], with another thread for the tasks. A client's calls and connections then go on
/// while `future` waits for the reader of its output.
pub fn block_on_with_worker<T>(
    future: impl Future<Output = anyhow::Result<T>>,
) -> anyhow::Result<T> {
    let mut builder = Builder::new_multi_thread();
    builder.worker_threads(1);
    run_on(builder, future)
}

fn run_on<T>(
    mut builder: Builder,
    future: impl Future<Output = anyhow::Result<T>>,
) -> anyhow::Result<T> {
    let runtime = builder.enable_all().build()?;
    let result = runtime.block_on(future);
    runtime.shutdown_background();
    result
}

/// Catches SIGINT and SIGTERM from now on. The returned future completes at the first one. From
/// then on, the process exits if the reader of its standard output takes nothing for
/// `BLOCKED_OUTPUT_TIMEOUT`, since the command may be unable to poll that future.
pub fn catch_stop_signals() -> io::Result<impl Future<Output = ()>> {
    let runtime = Builder::new_current_thread().enable_io().build()?;
    let stop = {
        let _context = runtime.enter();
        listen_for_stop_signals()?
    };
    std::thread::Builder::new().name("stop-signals".into()).spawn(move || {
        runtime.block_on(stop);
        output::wait_until_blocked(BLOCKED_OUTPUT_TIMEOUT);
        exit_after_report_timeout();
        let message = "stopped by a signal while standard output is not read, so it is incomplete";
        let _ = writeln!(io::stderr(), "error: indeterminate: {message}");
        std::process::exit(1);
    })?;
    listen_for_stop_signals()
}

fn listen_for_stop_signals() -> io::Result<impl Future<Output = ()> + use<>> {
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
    IS_SERVER.store(true, Ordering::Relaxed);
    let mut hangup = signal(SignalKind::hangup())?;
    tokio::spawn(async move {
        while hangup.recv().await.is_some() {
            tracing::info!("ignoring SIGHUP: credentials reload by themselves");
        }
    });
    listen_for_stop_signals()
}

/// Makes a server that has failed exit, even if the report of its failure blocks on a full pipe.
pub fn limit_time_to_exit() {
    if IS_SERVER.load(Ordering::Relaxed) {
        exit_after_report_timeout();
    }
}

fn exit_after_report_timeout() {
    let _ = std::thread::Builder::new().spawn(|| {
        std::thread::sleep(FAILURE_REPORT_TIMEOUT);
        std::process::exit(1);
    });
}
