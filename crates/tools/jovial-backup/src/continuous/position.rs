//! Where a backup stands in its location.

use std::pin::pin;
use std::time::Duration;

use anyhow::{Result, ensure};
use futures::TryStreamExt;
use jovial_client::{Client, Error, ErrorKind};
use jovial_reconciler::retry_transient;

use super::ContinuousOptions;
use super::location::{BASES, BackupLocation};
use crate::capture::State;

/// What the requests for one segment cost a restore, in bytes of transfer.
const SEGMENT_OVERHEAD_BYTES: u64 = 64 << 10;
/// 18 hours. A restart reads every manifest since the base.
const MAX_SEGMENTS_PER_BASE: u64 = 86_400;

/// The latest durable state, and what a restore of it has to read.
#[derive(Default)]
pub(super) struct Position {
    pub state: State,
    pub base_index: u64,
    base_elapsed: Duration,
    /// With the segments that complete the first base.
    pub base_bytes: u64,
    segment_bytes: u64,
}

pub(super) fn create_dropped_tenant_error(state: &State, location: &BackupLocation) -> Error {
    let message = format!(
        "the tenant {:?} of {location} was dropped, so the backup has ended. A later tenant of that \
         name needs a new location",
        state.tenant.as_deref().unwrap_or_default()
    );
    Error::new(ErrorKind::NotFound, message)
}

impl Position {
    /// Reads the manifests of `location`, and checks that they are of this cluster and `tenant`.
    pub async fn read(
        client: &Client,
        location: &BackupLocation,
        tenant: Option<&str>,
    ) -> Result<Self> {
        let cluster_id = client.get_cluster_id();
        // First, since another writer may complete a base between the two listings.
        let unused_result = location.ensure_unused().await;
        let mut position = Self::default();
        if let Some(base_index) = location.list_bases().await?.pop() {
            let base = location.read_manifest(BASES, base_index).await?;
            let State { cluster_id: backup_cluster_id, tenant: backup_tenant, .. } = &base.state;
            ensure!(
                *backup_cluster_id == cluster_id,
                "{location} is a backup of another cluster, so choose a new location: \
                 backup_cluster_id={backup_cluster_id}, cluster_id={cluster_id}"
            );
            ensure!(
                backup_tenant.as_deref() == tenant,
                "{location} is a backup of {}",
                backup_tenant
                    .as_ref()
                    .map_or("the whole store".into(), |it| format!("the tenant {it:?}"))
            );
            (position.base_bytes, position.state) = (base.count_part_bytes(), base.state);
            position.start_base();
            let last_index = location.find_last_segment(base_index).await?;
            let mut segments = pin!(location.read_segments(base_index, last_index));
            while let Some(segment) = segments.try_next().await? {
                position.count_bytes(segment.count_part_bytes());
                position.state.apply_difference(segment.state)?;
            }
            tracing::info!(upper = %position.state.upper, "resuming the backup");
        } else {
            unused_result?;
            (position.state.cluster_id, position.state.tenant) =
                (cluster_id, tenant.map(Into::into));
            // Release 0.6.0 has none.
            position.state.restorable_upper = Some(Default::default());
        }
        let state = &mut position.state;
        if state.has_tenant_ended() {
            return Err(create_dropped_tenant_error(state, location).into());
        }
        if let Some(tenant) = tenant.filter(|_| state.tenant_id.is_none()) {
            let tenants = retry_transient("find the tenant", || client.list_tenants()).await?;
            let found =
                tenants.into_iter().find(|it| *it.entry.name == *tenant).ok_or_else(|| {
                    Error::new(
                        ErrorKind::NotFound,
                        format!("tenant does not exist: name={tenant:?}"),
                    )
                })?;
            state.tenant_id = Some(found.entry.id);
        }
        Ok(position)
    }

    /// Counts the parts of the manifest that follows `state`.
    pub fn count_bytes(&mut self, byte_count: u64) {
        match self.state.restorable_upper == Some(Default::default()) {
            true => self.base_bytes += byte_count,
            false => self.segment_bytes += byte_count + SEGMENT_OVERHEAD_BYTES,
        }
    }

    /// Records that a base has, or will have, the current state.
    pub fn start_base(&mut self) {
        (self.base_index, self.base_elapsed) = (self.state.index, self.state.elapsed);
        self.segment_bytes = 0;
    }

    pub fn is_base_due(&self, options: &ContinuousOptions) -> bool {
        let base_age = self.state.elapsed.abs_diff(self.base_elapsed);
        self.state.is_restorable()
            && (self.state.index >= self.base_index + MAX_SEGMENTS_PER_BASE
                || self.segment_bytes > self.base_bytes.max(options.min_bytes_between_bases)
                // Only a base lets earlier objects be deleted.
                || options.retention.is_some_and(|retention| base_age > retention))
    }
}
