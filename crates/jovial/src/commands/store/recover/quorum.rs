//! `jovial recover quorum`: fences the leases, rebuilds the planned groups, and resumes the partitions.

use anyhow::{Result, bail};
use clap::Args;
use jovial_client::Client;
use jovial_cluster::AdminClient;
use jovial_proto::admin::{
    AdminRequest, LOST_COLLECTIONS_SUFFIX, LostInterval, RefusedCollection, TimelineBounds,
};
use jovial_proto::control::LeaseState;
use jovial_types::{Error, ErrorKind, GroupId, LeaseId, Timestamp};
use serde_json::json;

use super::losses::LossCheck;
use super::plan::plan_recovery;
use super::{
    POLL_INTERVAL, RECOVERY_TIMEOUT, VIEWS_TABLE_NAME, format_groups, reassign_views,
    request_repair,
};
use crate::commands::store::create_admin_client;
use crate::options::GlobalOptions;
use crate::output::escape_control_characters;

/// The most plans that one command makes. The last must find that every group serves.
const MAX_PLAN_COUNT: usize = 5;
const MAX_CONCURRENT_REVOCATIONS: usize = 256;
const MAX_EVENT_COUNT: u32 = 1000;

#[derive(Debug, Args)]
pub struct QuorumArgs {
    /// Act, instead of only describing the plan and the risk
    #[arg(long)]
    accept_risk: bool,
    /// Resume above the nodes' clocks. Pass it only if, since shortly before the first node failed,
    /// most clocks were never ahead of those that the nodes have now: none were set back, and no lost
    /// machine's was fast. A rebuilt authority needs this or --min-timestamp
    #[arg(long, conflicts_with = "min_timestamp")]
    trust_clocks: bool,
    /// Resume above the nodes' clocks and above this bound on the lost timestamps: the present time,
    /// plus the most that the clocks can have been ahead
    #[arg(long, value_name = "MICROSECONDS")]
    #[arg(value_parser = clap::value_parser!(u64).range(1..1 << 53))]
    min_timestamp: Option<u64>,
}

pub async fn recover_quorum(arguments: &QuorumArgs, options: &GlobalOptions) -> Result<()> {
    let mut is_changed = false;
    match rebuild_groups(arguments, options, &mut is_changed).await {
        Err(error) if is_changed => {
            let message = format!("the recovery has begun, and is not complete: {error:#}");
            bail!(Error::new(ErrorKind::Indeterminate, message))
        }
        Ok(()) if !is_changed => {
            Ok(options.output().print(&json!({"groups": []}), "Every group has a leader.")?)
        }
        result => result,
    }
}

/// Sets `is_changed` before the first request that may have an effect.
async fn rebuild_groups(
    arguments: &QuorumArgs,
    options: &GlobalOptions,
    is_changed: &mut bool,
) -> Result<()> {
    let is_risk_accepted = arguments.accept_risk;
    let min_timestamp = Timestamp(arguments.min_timestamp.unwrap_or_default());
    let admin = create_admin_client(options)?;
    for _ in 0..MAX_PLAN_COUNT {
        // A rebuilt catalog may know of other groups than the topology that was saved.
        let client = Client::connect(options.client_config()?).await?;
        let mut topology = client.get_topology().await?;
        let pinned_admin = AdminClient { cluster_id: Some(topology.cluster_id), ..admin.clone() };
        let plan = plan_recovery(&admin, &options.get_store_addresses(), &mut topology).await?;
        let loss = (!plan.unrecoverable.is_empty()).then(|| {
            format!(
                "no node has an intact replica of groups {}: restore a backup into a new cluster",
                format_groups(&plan.unrecoverable)
            )
        });
        if plan.survivors.is_empty() {
            let client = client.with_timeout(RECOVERY_TIMEOUT);
            // A rebuilt authority serves once the clocks have passed its lost ceiling.
            if (*is_changed || min_timestamp > Timestamp::MIN)
                && !plan.unrecoverable.contains(&GroupId::AUTHORITY)
            {
                check_timeline(&client, min_timestamp).await?;
            }
            let partitions = topology.partitions().iter().map(|placement| placement.group);
            let partitions =
                Vec::from_iter(partitions.filter(|it| !plan.unrecoverable.contains(it)));
            let check = LossCheck { client: &pinned_admin, topology: &topology, partitions };
            let catalog_client =
                (!plan.unrecoverable.contains(&GroupId::CATALOG)).then_some(&client);
            check.resume_partitions(catalog_client, is_risk_accepted, is_changed).await?;
            let intervals = check.list_intervals().await?;
            // Only the catalog shows which frozen copies are served again. A rebuilt one needs every group.
            if !intervals.is_empty() && plan.unrecoverable.is_empty() {
                let version = client.get_cluster_status().await?.catalog_version;
                client.wait_for_catalog_version(version).await?;
            }
            let mut has_refused_views = false;
            for refused in check.list_refused(intervals).await? {
                has_refused_views |= refused.name == VIEWS_TABLE_NAME;
                print_refusal(&refused, options)?;
            }
            if plan.unrecoverable.is_empty() {
                print_lost_collections(&client, options).await?;
                if !has_refused_views {
                    reassign_views(&client).await;
                }
            }
            return loss.map_or(Ok(()), |loss| bail!(Error::new(ErrorKind::Unavailable, loss)));
        }
        let lacks_bound = plan.survivors.values().flatten().any(|it| *it == GroupId::AUTHORITY)
            && arguments.min_timestamp.is_none()
            && !arguments.trust_clocks;
        if !is_risk_accepted || lacks_bound {
            let instruction = match lacks_bound {
                true => describe_timeline_choice(plan.timeline_bounds),
                false => "To proceed, pass --accept-risk".to_owned(),
            };
            let steps = plan.survivors.iter().map(|(address, groups)| {
                format!("groups {} from {address}", format_groups(groups))
            });
            bail!(Error::invalid(format!(
                "nothing was changed. The plan is to rebuild {}. {}Whatever only the lost disks had is \
                 lost for good: acknowledged writes can vanish, writes that had failed can take effect, and \
                 recently created or moved collections can be lost. Each collection that may have \
                 changed is named, and is refused until `jovial recover accept`. \
                 Stop all clients first, and never start a lost disk again. {instruction}",
                steps.collect::<Vec<_>>().join("; "),
                loss.map_or(String::new(), |loss| format!(
                    "The cluster cannot be made whole, since {loss}. "
                ))
            )));
        }
        // A forced authority fences every lease by itself, and one without a replica grants none.
        let mut lost_groups = plan.survivors.values().flatten().chain(&plan.unrecoverable);
        let keeps_leases = lost_groups.all(|group| *group != GroupId::AUTHORITY);
        *is_changed = true;
        if keeps_leases && plan.survivors.values().flatten().any(|group| group.is_partition()) {
            fence_leases(&client).await?;
        }
        let mut bounds = plan.timeline_bounds;
        bounds.min_timestamp = bounds.min_timestamp.max(min_timestamp);
        for (address, groups) in plan.survivors {
            let request = AdminRequest::ForceSoleVoter(groups, bounds);
            let groups = request_repair(&pinned_admin, &address, request).await?;
            if !groups.is_empty() {
                let text = format!(
                    "Rebuilding groups {} from {address}. They accept writes once a second node has a copy.",
                    format_groups(&groups)
                );
                options.output().print(&json!({"address": address, "groups": groups}), text)?;
            }
        }
    }
    bail!(Error::new(
        ErrorKind::Unavailable,
        format!(
            "some groups still have no leader after {MAX_PLAN_COUNT} attempts: see `jovial status`"
        )
    ))
}

fn print_refusal(refused: &RefusedCollection, options: &GlobalOptions) -> Result<()> {
    let RefusedCollection { name, interval: interval @ LostInterval { partition, start, end } } =
        refused;
    let (partition, reason) = match interval.is_of_moved_table() {
        true => (None, "it may share a transaction with a moved table that is lost".to_owned()),
        false => (
            Some(partition),
            format!("lost_partition={partition}, gap_start={start}, gap_end={end}"),
        ),
    };
    let record =
        json!({"table": name, "lost_partition": partition, "gap_start": start, "gap_end": end});
    let text = format!(
        "{} is refused until `jovial recover accept`: {reason}",
        escape_control_characters(name)
    );
    Ok(options.output().print(&record, text)?)
}

/// Prints the catalog's events about collections that it has dropped because no partition has them.
async fn print_lost_collections(client: &Client, options: &GlobalOptions) -> Result<()> {
    for event in client.list_events(MAX_EVENT_COUNT).await? {
        if event.principal.is_none() && event.message.ends_with(LOST_COLLECTIONS_SUFFIX) {
            let record = json!({"timestamp": event.timestamp, "event": event.message});
            let text = format!("The catalog has {}.", escape_control_characters(&event.message));
            options.output().print(&record, text)?;
        }
    }
    Ok(())
}

/// Asks for what no remaining node can know: whether the lost ones followed clocks that were ahead.
fn describe_timeline_choice(bounds: TimelineBounds) -> String {
    format!(
        "Only the lost disks had the latest timestamps. To proceed, pass --accept-risk, and either \
         --trust-clocks, if most clocks have not been ahead of the nodes' present ones since shortly \
         before the first node failed, or --min-timestamp with the present time plus the most that \
         they can have been ahead: median_clock={}, \
         highest_known_timestamp={}",
        bounds.wall_clock, bounds.min_timestamp
    )
}

/// Fails unless the timeline is above `min_timestamp`. An earlier command may have rebuilt it without that bound.
async fn check_timeline(client: &Client, min_timestamp: Timestamp) -> Result<()> {
    let timestamp = client.get_timestamp().await?;
    if timestamp <= min_timestamp {
        let message = format!(
            "the timeline runs, and is not above --min-timestamp: timestamp={timestamp}, \
             min_timestamp={min_timestamp}. Keep the clients stopped, and repeat this command once the \
             nodes' clocks have passed that time"
        );
        bail!(Error::new(ErrorKind::Conflict, message));
    }
    Ok(())
}

/// Revokes every lease, and waits until each has ended. A rebuilt partition may lack a lease's holds
/// and the outcomes of its writes, so no owner may go on relying on them.
async fn fence_leases(client: &Client) -> Result<()> {
    let list_live = async |leases: &[LeaseId]| {
        let live = client
            .list_leases(leases)
            .await?
            .into_iter()
            .filter(|it| it.state != LeaseState::Ended);
        anyhow::Ok(Vec::from_iter(live.map(|it| it.lease)))
    };
    let mut leases = list_live(&[]).await?;
    for batch in leases.chunks(MAX_CONCURRENT_REVOCATIONS) {
        futures::future::try_join_all(batch.iter().map(|lease| client.revoke_lease(*lease)))
            .await?;
    }
    while !leases.is_empty() {
        tokio::time::sleep(POLL_INTERVAL).await;
        leases = list_live(&leases).await?;
    }
    Ok(())
}
