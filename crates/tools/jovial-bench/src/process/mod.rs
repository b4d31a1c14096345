//! One session, controller or worker of a workload, on the public client library.
//!
//! Load is open loop: every operation starts at its scheduled time in a task of its own, and its
//! latency counts from that time. A process that loses its lease opens a new one and goes on.

mod context;
mod controller;
mod frontiers;
mod holds;
mod lease;
mod listens;
mod load;
mod reads;
mod session;
mod transaction;
mod worker;

use std::path::Path;
use std::time::Duration;

use anyhow::{Context as _, Result};
use jovial_client::{Client, ClientConfig, ErrorKind};
use nix::time::{ClockId, clock_gettime};
use tokio::net::UnixStream;
use tokio::sync::{mpsc, watch};
use tokio::time::Instant;

use self::context::Context;
use crate::measurement::Measurement;
use crate::protocol::{Assignment, MessageReader, MessageWriter, Notice, Stage, split_stream};
use crate::workload::{Role, Workload};

const FLUSH_INTERVAL: Duration = Duration::from_millis(500);
const RETRY_INTERVAL: Duration = Duration::from_millis(50);

/// Runs the process that the launcher at `socket_path` assigns. It deregisters and returns when
/// the run finishes or `stop` completes.
pub async fn run_client_process(
    socket_path: &Path,
    mut config: ClientConfig,
    stop: impl Future<Output = ()>,
) -> Result<()> {
    let stream = UnixStream::connect(socket_path).await;
    let stream = stream.with_context(|| format!("cannot connect to {}", socket_path.display()))?;
    let (mut reader, writer) = split_stream(stream);
    let assignment: Assignment = reader.receive().await?;
    config.timeout = assignment.settings.workload.get_timeout();
    let client = retry_until_available(|| Client::connect(config.clone())).await?;
    let (stage_sender, stage) = watch::channel(reader.receive().await?);
    let (notice_sender, notices) = mpsc::channel(1024);
    let context = Context::create(assignment, client, stage, notice_sender)?;

    let run_role = async {
        match context.slot.role {
            Role::Session => session::run_session(context).await,
            Role::Controller => controller::run_controller(context).await,
            Role::Worker => worker::run_worker(context).await,
        }
    };
    let result = tokio::select! {
        result = run_role => result,
        result = lease::maintain_lease(context) => result,
        result = receive_stages(reader, stage_sender) => result,
        result = send_notices(context, writer, notices) => result,
        () = stop => Ok(()),
    };
    context.flush();
    result?;
    lease::close_lease(context).await;
    context.flush();
    Ok(())
}

async fn receive_stages(mut reader: MessageReader, stage: watch::Sender<Stage>) -> Result<()> {
    loop {
        stage.send_replace(reader.receive().await?);
    }
}

/// Forwards `notices`, and periodically reports progress and flushes the files.
async fn send_notices(
    context: &Context,
    mut writer: MessageWriter,
    mut notices: mpsc::Receiver<Notice>,
) -> Result<()> {
    let mut interval = tokio::time::interval(FLUSH_INTERVAL);
    interval.set_missed_tick_behavior(tokio::time::MissedTickBehavior::Delay);
    let mut reported_cpu_time = Duration::ZERO;
    loop {
        tokio::select! {
            Some(notice) = notices.recv() => writer.send(&notice).await?,
            _ = interval.tick() => {
                let cpu_time = Duration::from(clock_gettime(ClockId::CLOCK_PROCESS_CPUTIME_ID)?);
                let cpu_micros = (cpu_time - reported_cpu_time).as_micros() as u64;
                reported_cpu_time = cpu_time;
                context.measure(&Measurement::CpuUsage { time: context.now(), cpu_micros });
                context.flush();
                let progress = context.take_progress();
                if progress != Default::default() {
                    writer.send(&Notice::Progress(progress)).await?;
                }
            }
        }
    }
}

/// Repeats `call` while it is refused as `overloaded`, if the workload allows, until `deadline`. Each
/// call gets the time that remains as its timeout.
async fn retry_overloaded<T, F: Future<Output = jovial_client::Result<T>>>(
    workload: &Workload,
    deadline: Instant,
    mut call: impl FnMut(Duration) -> F,
) -> jovial_client::Result<T> {
    let start_instant = Instant::now();
    loop {
        match call(deadline - Instant::now()).await {
            Err(error) if error.kind == ErrorKind::Overloaded && workload.retry_overloaded => {
                // The delay grows with the wait so far, so that retries cannot multiply the load.
                let delay =
                    error.retry_after.unwrap_or(RETRY_INTERVAL).max(start_instant.elapsed() / 8);
                let delay = delay.mul_f64(rand::random_range(1.0..2.0));
                if Instant::now() + delay >= deadline {
                    return Err(error);
                }
                tokio::time::sleep(delay).await;
            }
            result => return result,
        }
    }
}

/// Repeats `call` while it fails for a reason that a fault can cause.
pub async fn retry_until_available<T, F: Future<Output = jovial_client::Result<T>>>(
    mut call: impl FnMut() -> F,
) -> jovial_client::Result<T> {
    use ErrorKind::{Indeterminate, Overloaded, Unavailable};
    loop {
        match call().await {
            Err(error) if matches!(error.kind, Unavailable | Indeterminate | Overloaded) => {
                tracing::warn!(%error, "retrying");
                tokio::time::sleep(RETRY_INTERVAL).await;
            }
            result => return result,
        }
    }
}

#[tokio::test(start_paused = true)]
async fn end_repeated_calls_at_deadline_of_operation() {
    let workload = Workload::default();
    let (deadline, mut call_count) = (Instant::now() + workload.get_timeout(), 0);
    let refuse_late = |timeout: Duration| {
        call_count += 1;
        assert_eq!(Instant::now() + timeout, deadline);
        async move {
            tokio::time::sleep(timeout / 2).await;
            Err::<(), _>(jovial_client::Error::overloaded("no capacity", RETRY_INTERVAL))
        }
    };
    retry_overloaded(&workload, deadline, refuse_late).await.unwrap_err();
    assert!(call_count > 1 && Instant::now() <= deadline, "call_count={call_count}");
}
