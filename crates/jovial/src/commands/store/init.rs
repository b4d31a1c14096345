//! `jovial init` and `jovial ready`.

use std::path::PathBuf;
use std::time::Duration;

use anyhow::Result;
use clap::Args;
use futures::future::try_join_all;
use jovial_backup::{Backup, CLOCK_MARGIN, ContinuousBackup, compute_floors, create_floors};
use jovial_cluster::{AdminClient, initialize_cluster};
use jovial_console::check_service_readiness;
use jovial_proto::admin::TimelineSample;
use jovial_types::{Error, ErrorKind, Timestamp};
use serde_json::json;
use tokio::time::Instant;

use super::create_admin_client;
use crate::options::GlobalOptions;
use crate::runtime;

const POLL_INTERVAL: Duration = Duration::from_millis(50);
/// How far the timeline of a replaced cluster may be ahead of this cluster's clocks, if all are correct.
const MAX_PREDECESSOR_LEAD: Duration = Duration::from_secs(1);

#[derive(Debug, Args)]
pub struct InitArgs {
    /// Start timestamps and epochs above those of the cluster that this backup came from.
    /// Follow it with `jovial restore`
    #[arg(long, value_name = "DIRECTORY")]
    from_backup: Option<PathBuf>,
    /// State that since the backup, most clocks of its cluster were never ahead of this machine's, and
    /// that `recover quorum` ran neither with --min-timestamp nor on a release before 0.7.0.
    /// On new or rebooted machines, --from-backup needs this or --min-timestamp
    #[arg(long, requires = "from_backup", conflicts_with = "min_timestamp")]
    trust_clocks: bool,
    /// Start timestamps and epochs above this. If this cluster replaces one whose clocks were ahead,
    /// or whose recovery had a --min-timestamp, pass the present time plus the highest such lead
    #[arg(long, value_name = "MICROSECONDS")]
    #[arg(value_parser = clap::value_parser!(u64).range(..1 << 53))]
    min_timestamp: Option<u64>,
}

pub fn initialize_nodes(arguments: &InitArgs, options: &GlobalOptions) -> Result<()> {
    if let Some(cluster_id) = options.cluster_id {
        let message =
            format!("init draws a new cluster id, so unset --cluster-id: cluster_id={cluster_id}");
        return Err(Error::invalid(message).into());
    }
    let (client, addresses) = (create_admin_client(options)?, options.get_store_addresses());
    let min_timestamp = arguments.min_timestamp.map(Timestamp);
    let floors = match &arguments.from_backup {
        Some(location) => runtime::block_on(async {
            let (floors, cluster_id) = match ContinuousBackup::find(location).await? {
                Some(backup) => (backup.compute_floors(min_timestamp)?, Some(backup.cluster_id())),
                None => {
                    let backup = Backup::open(location).await?;
                    (compute_floors(&backup, min_timestamp)?, backup.cluster_id())
                }
            };
            if min_timestamp.is_none() && !arguments.trust_clocks {
                check_timeline_is_known(&client, &addresses, cluster_id, floors.timestamp).await?;
            }
            Ok(floors)
        })?,
        None => min_timestamp.map(create_floors).unwrap_or_default(),
    };
    // The clocks pass the old timestamps meanwhile, so this cluster has no lead that its successor must know.
    let delay = if arguments.from_backup.is_some() { CLOCK_MARGIN } else { MAX_PREDECESSOR_LEAD };
    let start_at = Instant::now() + delay;
    let cluster_id = runtime::block_on(async {
        wait_for_nodes(&client, &addresses, false).await?;
        tokio::time::sleep_until(start_at).await;
        let cluster_id = initialize_cluster(&client, &addresses, floors).await?;
        wait_for_nodes(&client, &addresses, true).await.map_err(|error| {
            let message = format!(
                "cluster {cluster_id} was created and does not serve yet: {}",
                error.message
            );
            Error::new(ErrorKind::Indeterminate, message)
        })?;
        Ok(cluster_id)
    })?;
    let text = format!("Created cluster {cluster_id} on {}.", addresses.join(", "));
    Ok(options.output().print(&json!({"cluster_id": cluster_id, "nodes": addresses}), text)?)
}

/// Fails unless the machines of `addresses` have a bound on every timestamp of `cluster_id`. Otherwise
/// only the operator can know whether that cluster followed clocks that were ahead.
async fn check_timeline_is_known(
    client: &AdminClient,
    addresses: &[String],
    cluster_id: Option<u64>,
    estimate: Timestamp,
) -> Result<(), Error> {
    wait_for_nodes(client, addresses, false).await?;
    let statuses = try_join_all(addresses.iter().map(|it| client.get_node_status(it))).await?;
    let samples = statuses.iter().filter_map(|status| status.timeline_sample);
    let samples = Vec::from_iter(samples.filter(|it| Some(it.cluster_id) == cluster_id));
    // The initialization reports a node that is not blank.
    if has_replica_majority(&samples) || statuses.iter().any(|status| !status.is_blank) {
        return Ok(());
    }
    Err(Error::invalid(format!(
        "nothing was changed. These machines have no record of the old cluster's last timestamps, so \
         pass either --trust-clocks, if since the backup most of its clocks were never ahead of this \
         machine's and `recover quorum` ran neither with --min-timestamp nor on a release before 0.7.0, \
         or --min-timestamp with the present time plus the most that those clocks, or the timeline \
         after such a recovery, can have been ahead: estimated_timestamp={estimate}"
    )))
}

/// Returns whether `samples` are from a majority of the replicas of their latest generation. Every
/// published value was on one of those, and no later generation began without one of them.
fn has_replica_majority(samples: &[TimelineSample]) -> bool {
    let generation = samples.iter().map(|it| it.generation).max();
    let replicas = samples.iter().filter(|it| Some(it.generation) == generation && it.majority > 0);
    let replica_count = replicas.clone().count() as u64;
    replicas.into_iter().any(|it| replica_count >= it.majority)
}

#[derive(Debug, Args)]
pub struct ReadyArgs {
    /// The node's address
    #[arg(value_name = "HOST:PORT", value_parser = jovial_net::parse_address)]
    address: String,
    /// The address is instead the --http of a session, a controller, a worker or a relay
    #[arg(long)]
    service: bool,
}

pub fn wait_until_ready(
    ReadyArgs { address, service }: ReadyArgs,
    options: &GlobalOptions,
) -> Result<()> {
    let client = create_admin_client(options)?;
    runtime::block_on(async {
        if service {
            let check = async || check_service_readiness(&address, &client.security).await;
            return Ok(
                retry_while_unavailable(&address, Instant::now() + client.timeout, check).await?
            );
        }
        Ok(wait_for_nodes(&client, std::slice::from_ref(&address), true).await?)
    })?;
    Ok(options
        .output()
        .print(&json!({"address": address, "is_ready": true}), format!("{address} is ready."))?)
}

/// Waits up to the client's timeout until every node answers and, if `requires_ready`, is ready.
async fn wait_for_nodes(
    client: &AdminClient,
    addresses: &[String],
    requires_ready: bool,
) -> Result<(), Error> {
    let deadline = Instant::now() + client.timeout;
    for address in addresses {
        let check = async || match client.get_node_status(address).await?.unready_reason {
            Some(reason) if requires_ready => {
                Err(Error::new(ErrorKind::Unavailable, format!("{address}: {reason}")))
            }
            _ => Ok(()),
        };
        retry_while_unavailable(address, deadline, check).await?;
    }
    Ok(())
}

/// Returns the latest failure of `check` if it has not succeeded by `deadline`.
async fn retry_while_unavailable(
    address: &str,
    deadline: Instant,
    check: impl AsyncFn() -> Result<(), Error>,
) -> Result<(), Error> {
    let mut failure = Error::new(ErrorKind::Unavailable, format!("{address} does not respond"));
    while let Ok(result) = tokio::time::timeout_at(deadline, check()).await {
        match result {
            Err(error) if error.kind == ErrorKind::Unavailable && Instant::now() < deadline => {
                failure = error
            }
            result => return result,
        }
        tokio::time::sleep(POLL_INTERVAL).await;
    }
    Err(failure)
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn require_a_majority_of_the_latest_generation() {
        for (samples, expected) in [
            (&[][..], false),
            (&[(1, 1)], true),
            (&[(1, 2), (1, 2)], true),
            (&[(1, 3), (1, 3), (1, 0)], false),
            (&[(1, 2), (2, 2)], false),
            (&[(1, 2), (1, 2), (2, 0)], false),
        ] {
            let samples = Vec::from_iter(samples.iter().map(|&(generation, majority)| {
                TimelineSample { generation, majority, ..TimelineSample::default() }
            }));
            assert_eq!(has_replica_majority(&samples), expected, "samples={samples:?}");
        }
    }
}
