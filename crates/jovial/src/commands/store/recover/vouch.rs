//! `jovial recover vouch`.

use anyhow::{Result, bail};
use jovial_proto::admin::AdminRequest;
use jovial_types::Error;
use serde_json::json;

use super::{format_groups, request_repair};
use crate::commands::store::create_admin_client;
use crate::options::GlobalOptions;

pub async fn vouch_for_disk(
    address: &str,
    is_risk_accepted: bool,
    options: &GlobalOptions,
) -> Result<()> {
    let client = create_admin_client(options)?;
    let replicas = client.get_node_status(address).await?.replicas;
    let stuck = replicas.iter().filter(|replica| replica.is_recovering && replica.leader.is_none());
    let list_stuck = |is_stale| {
        Vec::from_iter(stuck.clone().filter(|it| it.is_stale == is_stale).map(|it| it.group))
    };
    let (mut groups, stale_groups) = (list_stuck(false), list_stuck(true));
    let stale_text = format!(
        "{address} is known to have lost writes or to have no copy of groups {}, so a vouch does \
         not apply to those. Start their other voters, vouch for the ones that merely rebooted, or \
         run `jovial recover quorum`",
        format_groups(&stale_groups)
    );
    if groups.is_empty() && !stale_groups.is_empty() {
        bail!(Error::invalid(format!("nothing was changed. {stale_text}")));
    }
    if !groups.is_empty() {
        if !is_risk_accepted {
            bail!(Error::invalid(format!(
                "nothing was changed. {address} cannot prove that its disk has all that it \
                 acknowledged in groups {}. Vouch only if the machine merely rebooted. If the disk \
                 was wiped, was restored from an image or lost synced writes, vouching can silently \
                 lose acknowledged transactions and let timestamps and epochs repeat. Starting the \
                 missing nodes is always safe. To proceed, pass --accept-risk",
                format_groups(&groups)
            )));
        }
        groups = request_repair(&client, address, AdminRequest::VouchForDisk).await?;
    }
    let mut text = match &groups[..] {
        [] => format!("No replica on {address} waits for a vouch."),
        groups => format!("{address} now votes in groups {}.", format_groups(groups)),
    };
    if !stale_groups.is_empty() {
        text += &format!(" {stale_text}.");
    }
    Ok(options.output().print(&json!({"groups": groups, "stale_groups": stale_groups}), text)?)
}
