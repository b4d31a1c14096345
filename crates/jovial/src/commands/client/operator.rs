//! The `lease`, `tenant` and `events` commands.

use bytesize::ByteSize;
use clap::{Args, Subcommand};
use jovial_client::diagnosis::{LeaseReport, format_duration, format_variant};
use jovial_client::{Client, Error, ErrorKind, LeaseId, Quota};
use jovial_proto::control::{CatalogMutation, TenantDescription};
use serde::Serialize;
use serde_json::json;

use super::{format_bytes, format_optional};
use crate::output::Output;

#[derive(Debug, Subcommand)]
pub enum LeaseCommand {
    /// List the leases whose holds have not been released
    List,
    /// End a lease at its expiry, which fences its owner, and then release its holds
    Revoke {
        /// The id that `lease list`, `hold list` or `explain` shows
        lease: u64,
    },
}

impl LeaseCommand {
    pub async fn run(self, client: &Client, output: Output) -> anyhow::Result<()> {
        match self {
            Self::List => {
                let leases: Vec<_> =
                    client.list_leases(&[]).await?.into_iter().map(LeaseReport::from).collect();
                let header = [
                    "LEASE", "STATE", "KIND", "NAME", "CLUSTER", "ROLE", "EPOCH", "HOST", "PID",
                    "VERSION", "SILENT",
                ];
                output.print_table(&leases, header, |lease| {
                    [
                        lease.lease.to_string(),
                        format_variant(&lease.state),
                        format_variant(&lease.kind),
                        lease.name.clone(),
                        format_optional(lease.cluster.as_ref()),
                        format_optional(lease.role.as_ref()),
                        format_optional(lease.epoch),
                        lease.host.clone(),
                        lease.pid.to_string(),
                        lease.version.clone(),
                        format_duration(lease.silence),
                    ]
                })?;
            }
            Self::Revoke { lease } => {
                client.revoke_lease(LeaseId(lease)).await?;
                let text =
                    format_args!("revoked lease {lease}; it ends, and its holds go, within 10 s");
                output.print(&json!({"lease": lease, "revoked": true}), text)?;
            }
        }
        Ok(())
    }
}

#[derive(Debug, Subcommand)]
pub enum TenantCommand {
    /// List tenants, with their sizes and quotas
    List,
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
    collection_count: u64,
    stored_bytes: Option<u64>,
    quota: Quota,
    is_over_storage_quota: bool,
}

impl From<TenantDescription> for TenantRecord {
    fn from(
        TenantDescription { entry, collection_count, stored_bytes }: TenantDescription,
    ) -> Self {
        let (quota, is_over_storage_quota) = (entry.quota, entry.is_over_storage_quota);
        Self {
            name: entry.name.to_string(),
            collection_count,
            stored_bytes,
            quota,
            is_over_storage_quota,
        }
    }
}

impl TenantCommand {
    pub async fn run(self, client: &Client, output: Output) -> anyhow::Result<()> {
        let tenants = match self {
            Self::List => client.list_tenants().await?,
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
        };
        let records: Vec<_> = tenants.into_iter().map(TenantRecord::from).collect();
        let header = ["TENANT", "COLLECTIONS", "STORED", "STORAGE QUOTA", "WRITE QUOTA"];
        Ok(output.print_table(&records, header, |tenant| {
            [
                tenant.name.clone(),
                tenant.collection_count.to_string(),
                format_optional(tenant.stored_bytes.map(format_bytes)),
                format_optional(tenant.quota.storage_bytes.map(format_bytes)),
                format_optional(
                    tenant.quota.write_bytes_per_sec.map(|rate| format_bytes(rate) + "/s"),
                ),
            ]
        })?)
    }
}

#[derive(Debug, Args)]
pub struct EventsArguments {
    /// How many of the latest events to show
    #[arg(long, default_value_t = 50)]
    limit: u32,
}

impl EventsArguments {
    pub async fn run(self, client: &Client, output: Output) -> anyhow::Result<()> {
        let events = client.list_events(self.limit).await?;
        Ok(output.print_table(&events, ["TIME", "KIND", "BY", "EVENT"], |event| {
            let time = std::time::UNIX_EPOCH + std::time::Duration::from_micros(event.timestamp.0);
            [
                humantime::format_rfc3339_millis(time).to_string(),
                format_variant(&event.kind),
                format_optional(event.principal.as_ref()),
                event.message.clone(),
            ]
        })?)
    }
}
