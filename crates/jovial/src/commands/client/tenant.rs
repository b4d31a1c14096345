//! The `tenant` command.

use std::time::{Duration, Instant};

use bytesize::ByteSize;
use clap::Subcommand;
use jovial_client::diagnosis::format_variant;
use jovial_client::{Client, ErasureProgress, Error, ErrorKind, Quota, TenantId, TenantState};
use jovial_proto::control::{CatalogMutation, TenantDescription, Traffic};
use serde::Serialize;
use serde_json::json;

use super::{format_bytes, format_optional};
use crate::output::{Output, escape_control_characters};

const POLL_INTERVAL: Duration = Duration::from_millis(250);
/// How often `drop --wait` may say what it waits for.
const PROGRESS_INTERVAL: Duration = Duration::from_secs(3);

#[derive(Debug, Subcommand)]
pub enum Command {
    /// List tenants, with their states, usage and quotas
    List,
    /// Show one tenant's state, usage and quotas
    Show { tenant: String },
    /// Change a tenant's quotas; one that is not given stays as it is
    #[command(group = clap::ArgGroup::new("limit").required(true).multiple(true))]
    SetQuota {
        tenant: String,
        /// The most data that it may store, such as 10GiB, or `none`
        #[arg(long, value_name = "SIZE", value_parser = parse_limit, group = "limit")]
        storage: Option<Limit>,
        /// The most data that it may write each second, such as 5MiB, or `none`
        #[arg(long, value_name = "SIZE", value_parser = parse_limit, group = "limit")]
        write_rate: Option<Limit>,
    },
    /// Drop everything of a tenant, and erase its rows once their holds are gone
    Drop {
        tenant: String,
        /// Return only when no live node's disk has any of its rows
        #[arg(long)]
        wait: bool,
        /// Drop it although other tenants' views read it, which then fail and keep their contents
        #[arg(long)]
        force: bool,
    },
}

#[derive(Clone, Copy, Debug)]
pub struct Limit(Option<u64>);

fn parse_limit(text: &str) -> Result<Limit, String> {
    match text {
        "none" => Ok(Limit(None)),
        size => Ok(Limit(Some(size.parse::<ByteSize>()?.0))),
    }
}

#[derive(Serialize)]
struct TenantRecord {
    name: String,
    state: TenantState,
    collection_count: u64,
    stored_bytes: Option<u64>,
    #[serde(flatten)]
    traffic: Traffic,
    quota: Quota,
    is_over_storage_quota: bool,
}

impl From<TenantDescription> for TenantRecord {
    fn from(tenant: TenantDescription) -> Self {
        Self {
            name: tenant.entry.name.to_string(),
            state: tenant.entry.state,
            collection_count: tenant.collection_count,
            stored_bytes: tenant.stored_bytes,
            traffic: tenant.traffic,
            quota: tenant.entry.quota,
            is_over_storage_quota: tenant.entry.is_over_storage_quota,
        }
    }
}

impl Command {
    pub async fn run(self, client: &Client, output: Output) -> anyhow::Result<()> {
        let tenants = match self {
            Self::List => client.list_tenants().await?,
            Self::Show { tenant } => vec![client.describe_tenant(&tenant).await?],
            Self::SetQuota { tenant: name, storage, write_rate } => {
                let mutation = CatalogMutation::UpdateQuota {
                    tenant: name.clone(),
                    storage_bytes: storage.map(|limit| limit.0),
                    write_bytes_per_sec: write_rate.map(|limit| limit.0),
                };
                client.change_catalog(mutation).await?;
                let mut tenants = client.list_tenants().await.map_err(|error| {
                    let message = format!("the quota is set, but cannot be shown: {error}");
                    Error::new(ErrorKind::Indeterminate, message)
                })?;
                tenants.retain(|tenant| *tenant.entry.name == name);
                tenants
            }
            Self::Drop { tenant, wait, force } => {
                let id = jovial_services::drop_tenant(client, &tenant, force).await?;
                let progress = match wait {
                    true => wait_for_erasure(client, &tenant, id).await?,
                    false => (client.get_erasure_progress(&tenant, id).await)
                        .unwrap_or(ErasureProgress::Dropping(Vec::new())),
                };
                return Ok(print_drop(&tenant, &progress, output)?);
            }
        };
        let records: Vec<_> = tenants.into_iter().map(TenantRecord::from).collect();
        let header = [
            "TENANT",
            "STATE",
            "COLLECTIONS",
            "STORED",
            "WRITTEN",
            "READ",
            "STORAGE QUOTA",
            "WRITE QUOTA",
        ];
        Ok(output.print_table(&records, header, |tenant| {
            [
                tenant.name.clone(),
                format_variant(&tenant.state),
                tenant.collection_count.to_string(),
                format_optional(tenant.stored_bytes.map(format_bytes)),
                format_bytes(tenant.traffic.written_bytes),
                format_bytes(tenant.traffic.read_bytes),
                format_optional(tenant.quota.storage_bytes.map(format_bytes)),
                format_optional(
                    tenant.quota.write_bytes_per_sec.map(|rate| format_bytes(rate) + "/s"),
                ),
            ]
        })?)
    }
}

fn print_drop(name: &str, progress: &ErasureProgress, output: Output) -> std::io::Result<()> {
    let mut record = json!({"name": name, "dropped": true, "erased": false});
    match progress {
        ErasureProgress::Dropping(holds) => record["holds"] = json!(holds),
        ErasureProgress::AwaitingSessions(holds) => {
            (record["holds"], record["session_holds"]) = (json!([]), json!(holds));
        }
        ErasureProgress::AwaitingBackup(savepoints) => {
            (record["holds"], record["savepoints"]) = (json!([]), json!(savepoints));
        }
        ErasureProgress::Erasing(_) => {}
        ErasureProgress::Erased { unerased_nodes } => {
            record["erased"] = true.into();
            record["unerased_nodes"] = json!(unerased_nodes);
        }
    }
    output.print(&record, escape_control_characters(&format!("dropped tenant {name}; {progress}")))
}

/// Waits without a deadline, also through outages, and says on standard error what for.
async fn wait_for_erasure(
    client: &Client,
    name: &str,
    id: TenantId,
) -> Result<ErasureProgress, Error> {
    let (mut report_at, mut reported) = (Instant::now() + PROGRESS_INTERVAL, String::new());
    loop {
        let obstacle = match client.get_erasure_progress(name, id).await {
            Ok(progress @ ErasureProgress::Erased { .. }) => return Ok(progress),
            Ok(progress) => progress.to_string(),
            Err(error) if matches!(error.kind, ErrorKind::Unavailable | ErrorKind::Overloaded) => {
                format!("its progress is unknown: {}", error.message)
            }
            Err(error) if error.kind == ErrorKind::Conflict => return Err(error),
            Err(error) => {
                let message = format!("the tenant is dropped, but its erasure is unknown: {error}");
                return Err(Error::new(ErrorKind::Indeterminate, message));
            }
        };
        if Instant::now() >= report_at && obstacle != reported {
            eprintln!("{}", escape_control_characters(&format!("tenant {name}: {obstacle}")));
            (report_at, reported) = (Instant::now() + PROGRESS_INTERVAL, obstacle);
        }
        tokio::time::sleep(POLL_INTERVAL).await;
    }
}
