//! The `lease` and `events` commands.

use clap::{Args, Subcommand};
use jovial_client::diagnosis::{LeaseReport, format_duration, format_variant};
use jovial_client::{Client, LeaseId};
use serde_json::json;

use super::format_optional;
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
