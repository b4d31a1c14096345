//! Upserts, deletes and truncations of a source. They need no precondition: an append that finds
//! its expected upper also finds the contents that were read just below it.

use std::collections::{BTreeMap, BTreeSet};
use std::ops::Range;

use jovial_proto::read::{QueryOptions, ReadTime};
use jovial_types::limits::MAX_TRANSACTION_COLLECTIONS;
use jovial_types::{Error, ErrorKind, Result, Timestamp};
use tokio::time::Instant;

use crate::staging::RowBuffer;
use crate::{AppendError, Client, ReadTarget, WriteHandle};

/// The value that a key has from each timestamp on.
type Versions = BTreeMap<Timestamp, Option<Vec<u8>>>;

#[derive(Default)]
pub(crate) struct KeyedUpdates {
    keys: BTreeMap<Vec<u8>, Versions>,
    /// A truncation precedes the entries of `keys` that have its timestamp.
    truncations: BTreeSet<Timestamp>,
}

impl KeyedUpdates {
    pub fn is_empty(&self) -> bool {
        self.keys.is_empty() && self.truncations.is_empty()
    }

    pub fn set_value(&mut self, timestamp: Timestamp, key: &[u8], value: Option<&[u8]>) {
        self.keys.entry(key.to_vec()).or_default().insert(timestamp, value.map(<[u8]>::to_vec));
    }

    pub fn add_truncation(&mut self, timestamp: Timestamp) {
        self.truncations.insert(timestamp);
        let values = self.keys.values_mut().filter_map(|versions| versions.get_mut(&timestamp));
        values.for_each(|value| *value = None);
    }

    /// Adds the updates of an append from `uppers.start` to `uppers.end` to `rows`. The time from the first
    /// page of old rows on is added to `deadline`.
    pub async fn write_rows(
        &self,
        handle: &WriteHandle,
        uppers: &Range<Timestamp>,
        rows: &mut RowBuffer,
        deadline: &mut Instant,
    ) -> Result<(), AppendError> {
        // The store sees no timestamp of a delete that finds nothing.
        let mut timestamps = self.keys.values().flat_map(Versions::keys).chain(&self.truncations);
        if let Some(timestamp) = timestamps.find(|it| !uppers.contains(it)) {
            let Range { start, end } = uppers;
            return Err(AppendError::Other(Error::invalid(format!(
                "timestamp is outside the append: timestamp={timestamp}, expected_upper={start}, new_upper={end}"
            ))));
        }
        // A read above the upper would wait.
        if uppers.start > handle.upper() {
            Client::run_with_deadline(*deadline, handle.check_upper(uppers.start)).await?;
        }
        if uppers.start > Timestamp::MIN
            && let Err(error) =
                self.retract_old_rows(handle, uppers.start.previous(), rows, deadline).await
        {
            if error.kind == ErrorKind::Compacted {
                Client::run_with_deadline(*deadline, handle.check_upper(uppers.start)).await?;
            }
            return Err(error.into());
        }
        for (key, versions) in &self.keys {
            for (timestamp, value) in versions {
                let Some(value) = value else { continue };
                rows.push(handle.source(), *timestamp, key, value, 1);
                if let Some(removed_at) = self.find_next_change(key, timestamp.next()) {
                    rows.push(handle.source(), removed_at, key, value, -1);
                }
            }
            rows.stage().await?;
        }
        Ok(())
    }

    /// Returns the first timestamp from `start` on at which the rows of `key` are removed.
    fn find_next_change(&self, key: &[u8], start: Timestamp) -> Option<Timestamp> {
        let version = self.keys.get(key).and_then(|versions| versions.range(start..).next());
        let truncation = self.truncations.range(start..).next();
        version.map(|(timestamp, _)| timestamp).into_iter().chain(truncation).min().copied()
    }

    /// Retracts the rows that each key has at `timestamp`, at the time of the key's first change.
    async fn retract_old_rows(
        &self,
        handle: &WriteHandle,
        timestamp: Timestamp,
        rows: &mut RowBuffer,
        deadline: &mut Instant,
    ) -> Result<()> {
        let client = rows.lease().client().clone();
        // The append fails unless `timestamp` precedes the upper of the writer's own history.
        let sources = std::slice::from_ref(handle.source());
        let attach = client.attach_history_versions(sources, timestamp);
        let source = &Client::run_with_deadline(*deadline, attach).await?[0];
        // Later contents are the sum of all stored updates, those below a gap too.
        let options =
            QueryOptions { can_read_gaps: true, can_split_counts: true, ..QueryOptions::default() };
        let targets = match self.truncations.is_empty() {
            true => Vec::from_iter(self.keys.keys().map(|key| ReadTarget::key(source, key))),
            false => vec![ReadTarget::all(source)],
        };
        let mut first_page_at = None;
        for targets in targets.chunks(MAX_TRANSACTION_COLLECTIONS) {
            let start_scan = client.scan_with(targets, ReadTime::At(timestamp), options);
            let page_deadline = first_page_at.map_or(*deadline, |_| client.get_deadline());
            let mut scan = Client::run_with_deadline(page_deadline, start_scan).await?;
            first_page_at.get_or_insert_with(Instant::now);
            while let Some(chunk) = scan.next_chunk().await? {
                for row in chunk.rows.iter() {
                    let changed_at = self.find_next_change(row.key, Timestamp::MIN);
                    rows.push_negation(source, changed_at.expect("each key has a change"), row);
                }
                rows.stage().await?;
            }
        }
        if let Some(started_at) = first_page_at {
            client.extend_deadline(deadline, started_at);
        }
        Ok(())
    }
}
