//! Commands of the services: `controller`, `worker`, `session`, `view` and `cluster`.

use std::sync::Arc;
use std::time::Duration;

use clap::{Args, Subcommand};
use jovial_client::{Client, Error};
use jovial_console::{Registry, start_service_monitoring};
use jovial_services::metrics::{
    get_unready_reason, register_controller_metrics, register_worker_metrics,
};
use jovial_services::{
    CancellationToken, OperatorWorkload, ProcessOptions, SessionOptions, TraceExporter,
    register_session_metrics, retry_transient, run_controller, run_session, run_worker,
};

use super::view::{ClusterCommand, ViewCommand};
use crate::options::GlobalOptions;
use crate::runtime;

/// Enough for one connection's bulk transfer not to delay the other callers.
const SESSION_THREAD_COUNT: usize = 4;

#[derive(Debug, Subcommand)]
pub enum Command {
    /// Run a controller of one compute cluster: the elected one, or a standby
    Controller {
        #[command(flatten)]
        process: ProcessArguments,
        /// How long after a crash a standby takes over
        #[arg(long, value_name = "DURATION", default_value = "10s")]
        lease: humantime::Duration,
    },
    /// Run a worker of one compute cluster
    Worker {
        #[command(flatten)]
        process: ProcessArguments,
        /// How long after a crash the worker's views are reassigned
        #[arg(long, value_name = "DURATION", default_value = "3s")]
        lease: humantime::Duration,
    },
    /// Run a front end that serves gRPC and HTTP
    Session(SessionArguments),
    /// Create, replace, list or drop views
    #[command(subcommand)]
    View(ViewCommand),
    /// List compute clusters, or set their replicas
    #[command(subcommand)]
    Cluster(ClusterCommand),
}

#[derive(Debug, Args)]
pub struct ProcessArguments {
    /// The compute cluster
    #[arg(long, env = "JOVIAL_CLUSTER", value_name = "NAME")]
    cluster: String,
    /// The name that lists of leases and holds show [default: ROLE-CLUSTER]
    #[arg(long)]
    name: Option<String>,
    #[command(flatten)]
    monitoring: MonitoringArguments,
}

#[derive(Debug, Args)]
pub struct MonitoringArguments {
    /// The address of metrics and probes [default: none]
    #[arg(long, env = "JOVIAL_HTTP", value_name = "HOST:PORT")]
    http: Option<String>,
}

impl MonitoringArguments {
    pub fn start_server(
        &self,
        options: &GlobalOptions,
        get_unready_reason: fn() -> Option<&'static str>,
        register_metrics: fn(&mut Registry),
    ) -> anyhow::Result<()> {
        let Some(address) = &self.http else { return Ok(()) };
        let security = options.security.load()?;
        Ok(start_service_monitoring(address, security, get_unready_reason, register_metrics)?)
    }
}

#[derive(Debug, Args)]
pub struct SessionArguments {
    /// The address of both gRPC and HTTP; beyond loopback it needs --tls-dir
    #[arg(long, value_name = "HOST:PORT", default_value = "127.0.0.1:7480")]
    listen: String,
    /// The name that lists of leases and holds show
    #[arg(long, default_value = "session")]
    name: String,
    /// How long an idempotency key is kept; give every session the same value
    #[arg(long, value_name = "DURATION", default_value = "1h")]
    idempotency_retention: humantime::Duration,
    /// A collector's OTLP/HTTP address, which gets a span for each traced call [default: none]
    #[arg(long, env = "JOVIAL_OTLP_ENDPOINT", value_name = "URL")]
    otlp_endpoint: Option<String>,
    /// The share of the calls without a `traceparent` header that are traced
    #[arg(long, value_name = "RATIO", default_value_t = 0.0, requires = "otlp_endpoint")]
    trace_sample_ratio: f64,
    #[command(flatten)]
    monitoring: MonitoringArguments,
}

impl Command {
    pub fn run(self, options: &GlobalOptions) -> anyhow::Result<()> {
        let workload = Arc::new(jovial_services::OperatorWorkload);
        match self {
            Self::Controller { process, lease } => {
                process.monitoring.start_server(
                    options,
                    get_unready_reason,
                    register_controller_metrics,
                )?;
                let process = process.into_options("controller", *lease);
                runtime::block_on(run_service(options, async |client, shutdown| {
                    run_controller(client, &process, workload, shutdown).await
                }))
            }
            Self::Worker { process, lease } => {
                crate::allocator::configure_for_worker();
                process.monitoring.start_server(
                    options,
                    get_unready_reason,
                    register_worker_metrics,
                )?;
                let process = process.into_options("worker", *lease);
                runtime::block_on(run_service(options, async |client, shutdown| {
                    run_worker(client, &process, workload, shutdown).await
                }))
            }
            Self::Session(arguments) => {
                arguments.monitoring.start_server(
                    options,
                    get_unready_reason,
                    register_session_metrics,
                )?;
                let start_exporter = |endpoint| {
                    TraceExporter::start(endpoint, arguments.trace_sample_ratio, &arguments.name)
                };
                let _exporter =
                    arguments.otlp_endpoint.as_deref().map(start_exporter).transpose()?;
                let mut builder = tokio::runtime::Builder::new_multi_thread();
                let runtime = builder.worker_threads(SESSION_THREAD_COUNT).enable_all().build()?;
                runtime.block_on(arguments.run(options))
            }
            Self::View(command) => runtime::block_on(command.run(options)),
            Self::Cluster(command) => runtime::block_on(command.run(options)),
        }
    }
}

/// Waits for the store, and then runs `serve` with a token that SIGINT and SIGTERM cancel.
async fn run_service(
    options: &GlobalOptions,
    serve: impl AsyncFnOnce(&Client, &CancellationToken) -> jovial_client::Result<()>,
) -> anyhow::Result<()> {
    let (signal, shutdown) = (runtime::catch_server_signals()?, CancellationToken::new());
    let guard = shutdown.clone().drop_guard();
    tokio::spawn(async move {
        signal.await;
        drop(guard);
    });
    let config = options.client_config()?;
    let connect = retry_transient("reach the store", || Client::connect(config.clone()));
    if let Some(client) = shutdown.run_until_cancelled(connect).await {
        serve(&client?, &shutdown).await?;
    }
    Ok(())
}

impl ProcessArguments {
    fn into_options(self, role: &str, lease_duration: Duration) -> ProcessOptions {
        let name = self.name.unwrap_or_else(|| format!("{role}-{}", self.cluster));
        ProcessOptions { cluster: self.cluster, name, lease_duration }
    }
}

impl SessionArguments {
    async fn run(self, options: &GlobalOptions) -> anyhow::Result<()> {
        if *self.idempotency_retention < Duration::from_secs(1) {
            let retention = self.idempotency_retention;
            let message = format!("--idempotency-retention must be at least 1s, not {retention}");
            return Err(Error::invalid(message).into());
        }
        let security = options.security.load()?;
        let listener = security.listen(&self.listen).await?;
        tracing::info!(address = %listener.local_addr()?, "serving gRPC and HTTP");
        let session = SessionOptions {
            name: self.name,
            security,
            idempotency_retention: *self.idempotency_retention,
            workload: Arc::new(OperatorWorkload),
        };
        run_service(options, async |client, shutdown| {
            run_session(client, listener, session, shutdown).await
        })
        .await
    }
}
