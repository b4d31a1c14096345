//! `jovial store`.

use std::path::{Path, PathBuf};

use anyhow::{Context, Result};
use clap::Args;
use jovial_cluster::AdminClient;
use jovial_net::{SecurityArgs, parse_address};
use jovial_store::{NodeHandle, StoreConfig};
use serde::Serialize;

use crate::options::GlobalOptions;
use crate::runtime;

/// The serialized fields override the keys of the same names in the configuration file.
#[derive(Debug, Args, Serialize)]
#[serde(rename_all = "kebab-case")]
pub struct StoreArgs {
    /// A TOML file whose keys are the options below, tls-dir and cluster-id. Options override it
    #[arg(long, env = "JOVIAL_CONFIG", value_name = "FILE")]
    #[serde(skip)]
    config: Option<PathBuf>,
    /// The directory of the node's data, which is created if it is missing (required)
    #[arg(long, value_name = "DIR")]
    data_dir: Option<PathBuf>,
    /// The address to listen on. One beyond loopback needs --tls-dir [default: 127.0.0.1:7400]
    #[arg(long, value_name = "HOST:PORT", value_parser = parse_address)]
    listen: Option<String>,
    /// The address at which others reach the node, and which identifies it [default: --listen]
    #[arg(long, value_name = "HOST:PORT", value_parser = parse_address)]
    advertise: Option<String>,
    /// The address of metrics, probes and the web console [default: none]
    #[arg(long, value_name = "HOST:PORT", value_parser = parse_address)]
    http: Option<String>,
    /// Nodes to ask for the cluster when the data directory is empty
    #[arg(long, value_name = "HOST:PORT", value_delimiter = ',', value_parser = parse_address)]
    join: Option<Vec<String>>,
    /// The node's failure domain. A group's replicas spread over zones
    #[arg(long, value_parser = clap::builder::NonEmptyStringValueParser::new())]
    zone: Option<String>,
    /// A directory that survives a restart of the process, and not a reboot [default: /dev/shm]
    #[arg(long, value_name = "DIR")]
    marker_dir: Option<PathBuf>,
    /// The target for the node's resident memory
    /// [default: up to 2GiB, plus twice what the collections and holds need, within 3/4 of the machine]
    #[arg(long, value_name = "SIZE")]
    memory_limit: Option<String>,
    /// The bytes per second of all outgoing snapshots together [default: 64MiB]
    #[arg(long, value_name = "SIZE")]
    snapshot_rate: Option<String>,
    /// How long a node may be silent before its replicas are rebuilt on others [default: 60s]
    #[arg(long, value_name = "DURATION")]
    rebuild_delay: Option<String>,
    /// The most small packets per second to all relays together, and from them
    /// [default: 750 per core, at most 12000]
    #[arg(long, value_name = "COUNT")]
    relay_packet_rate: Option<u32>,
    /// The threads that decode client requests. With 0, the data thread serves clients itself
    /// [default: 1, or 0 on up to 2 cores]
    #[arg(long, value_name = "COUNT")]
    client_threads: Option<u8>,
}

pub fn run_node(arguments: StoreArgs, options: &GlobalOptions) -> Result<()> {
    let mut settings =
        arguments.config.as_deref().map(read_config_file).transpose()?.unwrap_or_default();
    for (key, value) in &settings {
        let is_empty = value.as_str().is_some_and(|text| text.trim().is_empty());
        anyhow::ensure!(!is_empty, "invalid configuration: {key} is empty");
    }
    let tls_dir = settings
        .remove("tls-dir")
        .map(|value| value.try_into())
        .transpose()
        .context("invalid tls-dir")?;
    let security = SecurityArgs { tls_dir: options.security.tls_dir.clone().or(tls_dir) }.load()?;
    settings.extend(toml::Table::try_from(&arguments)?);
    let mut config: StoreConfig = settings.try_into().context("invalid configuration")?;
    config.cluster_id = options.cluster_id.or(config.cluster_id);
    config.set_log_filter = crate::options::set_log_filter;
    config.validate()?;
    crate::allocator::configure_for_store(*config.get_memory_limit_range().start())?;
    let handle = NodeHandle::default();
    if let Some(address) = &config.http {
        let (security, address_map) = (security.clone(), options.address_map.clone());
        let admin = AdminClient::new(security, address_map, options.timeout);
        let (node_address, handle) = (config.get_node_address().address, handle.clone());
        let activity_handle = handle.clone();
        let request_activity = move |query| activity_handle.clone().list_activity(query);
        let request_status = move || handle.clone().get_status();
        jovial_console::start_console(
            address,
            &node_address,
            admin,
            request_status,
            request_activity,
        )?;
    }
    runtime::block_on(async {
        let stop = runtime::catch_server_signals()?;
        jovial_store::run_store(config, security, options.address_map.clone(), handle, stop).await
    })
}

fn read_config_file(path: &Path) -> Result<toml::Table> {
    let read =
        || anyhow::Ok(std::fs::read_to_string(path)?.trim_start_matches('\u{feff}').parse()?);
    read().with_context(|| format!("cannot read {}", path.display()))
}
