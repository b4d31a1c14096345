//! Options that every command accepts.

use std::io::IsTerminal;
use std::sync::OnceLock;
use std::time::Duration;

use clap::{Args, ValueEnum};
use jovial_client::ClientConfig;
use jovial_net::{AddressMap, SecurityArgs, parse_address};
use tracing_subscriber::prelude::*;
use tracing_subscriber::{EnvFilter, Registry, reload};

use crate::log_queue::{LogWriter, start_log_thread};
use crate::output::Output;

const DEFAULT_STORE_ADDRESS: &str = "127.0.0.1:7400";

/// Replaces the filter of the logs, and the value of `--log`.
static LOG_FILTER: OnceLock<(reload::Handle<EnvFilter, Registry>, String)> = OnceLock::new();

#[derive(Clone, Debug, Args)]
#[command(next_help_heading = "Global options")]
pub struct GlobalOptions {
    /// Store nodes to contact; any one live node is enough [default: 127.0.0.1:7400]
    #[arg(long, global = true, env = "JOVIAL_STORE")]
    #[arg(value_name = "HOST:PORT", value_delimiter = ',', value_parser = parse_address)]
    pub store: Vec<String>,
    /// Relays to connect through, in order of preference; connections are direct while none responds
    #[arg(long, global = true, env = "JOVIAL_RELAY")]
    #[arg(value_name = "HOST:PORT", value_delimiter = ',', value_parser = parse_address)]
    pub relay: Vec<String>,
    /// Use only the cluster with this id, which `jovial init` prints
    #[arg(long, global = true, env = "JOVIAL_CLUSTER_ID", value_name = "ID")]
    pub cluster_id: Option<u64>,
    /// Print JSON Lines instead of tables
    #[arg(long, global = true)]
    pub json: bool,
    /// The deadline of each call to the store
    #[arg(long, global = true, env = "JOVIAL_TIMEOUT", value_name = "DURATION")]
    #[arg(default_value = "10s", value_parser = parse_timeout)]
    pub timeout: Duration,
    /// Which logs go to standard error, such as `debug` or `jovial_client=debug`
    #[arg(long, global = true, env = "JOVIAL_LOG", value_name = "FILTER")]
    #[arg(default_value = "info", value_parser = parse_log_filter)]
    pub log: String,
    /// The format of logs
    #[arg(long, global = true, env = "JOVIAL_LOG_FORMAT", default_value = "text")]
    pub log_format: LogFormat,
    #[command(flatten)]
    pub security: SecurityArgs,
    #[command(flatten)]
    pub address_map: AddressMap,
}

#[derive(Clone, Copy, Debug, ValueEnum)]
pub enum LogFormat {
    Text,
    Json,
}

/// Cuts a timeout to what a deadline can hold.
pub fn parse_timeout(text: &str) -> Result<Duration, humantime::DurationError> {
    Ok(humantime::parse_duration(text)?.min(jovial_client::MAX_TIMEOUT))
}

impl GlobalOptions {
    /// Returns the addresses in `--store`, or the default address if there are none.
    pub fn get_store_addresses(&self) -> Vec<String> {
        if self.store.is_empty() { vec![DEFAULT_STORE_ADDRESS.into()] } else { self.store.clone() }
    }

    pub fn client_config(&self) -> anyhow::Result<ClientConfig> {
        let mut config = ClientConfig::new(self.get_store_addresses());
        config.relays.clone_from(&self.relay);
        config.cluster_id = self.cluster_id;
        config.timeout = self.timeout;
        config.security = self.security.load()?;
        config.address_map = self.address_map.clone();
        Ok(config)
    }

    pub fn output(&self) -> Output {
        Output::new(self.json)
    }

    pub fn start_logging(&self) {
        start_log_thread();
        let (filter, handle) = reload::Layer::new(EnvFilter::new(&self.log));
        LOG_FILTER.get_or_init(|| (handle, self.log.clone()));
        let subscriber = tracing_subscriber::registry().with(filter);
        let layer = tracing_subscriber::fmt::layer()
            .with_ansi(std::io::stderr().is_terminal())
            // They would bypass the queue.
            .log_internal_errors(false)
            .with_writer(|| LogWriter);
        match self.log_format {
            LogFormat::Text => subscriber.with(layer).init(),
            LogFormat::Json => subscriber.with(layer.json()).init(),
        }
    }
}

/// Replaces the filter of this process's logs. `None` restores that of `--log`.
pub fn set_log_filter(filter: Option<&str>) {
    if let Some((handle, option)) = LOG_FILTER.get() {
        let filter = EnvFilter::new(filter.unwrap_or(option));
        handle.reload(filter).expect("the global subscriber is never dropped");
    }
}

fn parse_log_filter(text: &str) -> Result<String, String> {
    let directives: Vec<_> = text.split(',').map(str::trim).filter(|it| !it.is_empty()).collect();
    if directives.is_empty() {
        return Err("expected a filter such as `info`, or `off`".into());
    }
    let filter = directives.join(",");
    EnvFilter::try_new(&filter).map_err(|error| error.to_string())?;
    Ok(filter)
}
