//! `SplitSnapshot`.

use jovial_api as api;
use jovial_client::limits::{MAX_SPLIT_COUNT, MAX_SPLIT_KEY_BYTES};
use jovial_client::{KeyRange, ReadTarget, Result};

use super::history::apply_history_versions;
use super::{to_key_range, to_read_time};
use crate::access::Caller;
use crate::session::Session;

/// The page, the ranges and the response each have the keys.
const KEY_COPY_COUNT: usize = 4;

impl Session {
    pub async fn split_snapshot(
        &self,
        caller: &Caller,
        request: api::SplitSnapshotRequest,
    ) -> Result<api::SplitSnapshotResponse> {
        let time = to_read_time(request.timestamp, request.freshness)?;
        let range = to_key_range(&None, &request.range)?;
        let key_bytes = request.count.min(MAX_SPLIT_COUNT) as usize * MAX_SPLIT_KEY_BYTES;
        let _permit = self.read_state.take_units(caller, KEY_COPY_COUNT * key_bytes)?;
        let collections = self.resolve_current_collections(caller, &[&request.collection]).await?;
        let collections = apply_history_versions(collections, &request.history_versions);
        let target = ReadTarget::range(&collections[0], range);
        let split = self.client.split_snapshot(&target, time, request.count).await?;
        let ranges = split.targets.into_iter().map(|target| target.range);
        let history_version = split.history_version.map(|version| (request.collection, version));
        Ok(api::SplitSnapshotResponse {
            timestamp: split.timestamp.0,
            ranges: ranges.map(|KeyRange { start, end }| api::KeyRange { start, end }).collect(),
            history_versions: history_version.into_iter().collect(),
        })
    }
}
