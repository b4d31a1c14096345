//! The creator's hold on the inputs of new views, for the time until their cluster holds them.
//!
//! The creation does not wait for the cluster. If the creator closes its lease or crashes, the store
//! keeps the hold until 20 s after the lease's last renewal.

use std::time::Duration;

use jovial_client::{Client, Collection, HoldMode, Lease, ReadHold, Result, Timestamp};

use crate::catalog::select_live_ids;

/// Twice the longest lease of a controller. Bounds how long a cluster that is not running delays
/// the compaction of the inputs.
const HOLD_TIMEOUT: Duration = Duration::from_secs(20);
const POLL_INTERVAL: Duration = Duration::from_secs(1);

pub(crate) struct CreationHold {
    lease: Lease,
    hold: ReadHold,
    /// The first timestamp of the views. The inputs are not compacted past it.
    pub created_at: Timestamp,
}

impl CreationHold {
    pub async fn acquire(lease: &Lease, inputs: &[Collection]) -> Result<Self> {
        let since = lease.client().get_timestamp().await?;
        let sinces: Vec<_> = inputs.iter().map(|input| (input.clone(), since)).collect();
        let hold = lease.acquire_holds(&sinces, HoldMode::Skippable).await?;
        // An input may have been compacted past `since` before the hold was granted.
        let created_at = lease.client().get_timestamp().await?;
        Ok(Self { lease: lease.clone(), hold, created_at })
    }

    /// Releases the hold once each of `outputs` is computed or dropped, or after `HOLD_TIMEOUT`.
    pub fn release_in_background(self, outputs: Vec<Collection>) {
        let Self { lease, hold, created_at } = self;
        tokio::spawn(async move {
            let wait_for_outputs = async {
                loop {
                    tokio::time::sleep(POLL_INTERVAL).await;
                    if has_pending_output(lease.client(), &outputs, created_at).await == Ok(false) {
                        return;
                    }
                }
            };
            tokio::select! {
                _ = tokio::time::timeout(HOLD_TIMEOUT, wait_for_outputs) => {}
                () = lease.wait_until_ended() => {}
            }
            drop(hold);
        });
    }
}

/// Returns whether one of `outputs` is not dropped, and has an upper of at most `created_at`.
async fn has_pending_output(
    client: &Client,
    outputs: &[Collection],
    created_at: Timestamp,
) -> Result<bool> {
    let live_ids = select_live_ids(client, outputs.iter().map(Collection::id)).await?;
    let mut live_outputs = outputs.to_vec();
    live_outputs.retain(|output| live_ids.contains(&output.id()));
    let descriptions = client.describe_collections(&live_outputs).await?;
    Ok(descriptions.iter().any(|description| description.upper <= created_at))
}
