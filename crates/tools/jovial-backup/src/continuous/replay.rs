//! Turns one timestamp of a continuous backup into an ordinary [`Backup`], which is then restored.

use std::collections::BTreeMap;
use std::path::Path;
use std::pin::pin;

use anyhow::{Context, Result};
use futures::{StreamExt, TryStreamExt};
use jovial_client::{CollectionId, Error, ErrorKind, Timestamp};
use jovial_proto::control::Floors;
use jovial_reconciler::SYSTEM_TENANT;
use serde::Serialize;

use super::format::Part;
use super::location::{BASES, BackupLocation, SEGMENTS};
use super::parts::read_part;
use super::selection::{Scope, Selection};
use super::sorter::Sorter;
use crate::archive::{Backup, PartWriter};
use crate::backup::read_wall_clock;
use crate::capture::State;
use crate::restore::{create_floors, estimate_floor};

const SORT_BUFFER_BYTES: usize = 256 << 20;
const CONCURRENT_DOWNLOAD_COUNT: usize = 8;

/// A continuous backup, as it was when it was opened.
#[derive(Debug)]
pub struct ContinuousBackup {
    location: BackupLocation,
    bases: Vec<u64>,
    last_index: u64,
    wall_clock: Timestamp,
    coverage: Coverage,
}

/// The timestamps that a continuous backup spans. A restore names any interval that it lacks.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize)]
pub struct Coverage {
    /// The first timestamp.
    pub since: Timestamp,
    /// The first timestamp that it does not have yet.
    pub upper: Timestamp,
}

/// A base and the segments after it, through the one that has a timestamp.
struct Chain {
    state: State,
    /// Each with its position in the chain.
    parts: Vec<(usize, Part)>,
    /// The position and the timestamp of each collection's latest snapshot.
    snapshots: BTreeMap<CollectionId, (usize, Timestamp)>,
    /// The `source_uppers` before the last segment. Empty if the chain is only a base.
    previous_uppers: BTreeMap<CollectionId, Timestamp>,
}

impl ContinuousBackup {
    /// Returns `None` if `location` has no complete base.
    pub async fn open(location: &BackupLocation) -> Result<Option<Self>> {
        let bases = location.list_bases().await?;
        let (Some(&first_base), Some(&last_base)) = (bases.first(), bases.last()) else {
            return Ok(None);
        };
        let last_index = location.find_last_segment(last_base).await?;
        let directory = if last_index == last_base { BASES } else { SEGMENTS };
        let State { upper, wall_clock, .. } =
            location.read_manifest(directory, last_index).await?.state;
        let since = location.read_manifest(BASES, first_base).await?.state.start;
        let (location, coverage) = (location.clone(), Coverage { since, upper });
        Ok(Some(Self { location, bases, last_index, wall_clock, coverage }))
    }

    /// Opens the directory or the URL `location`. Returns `None` for a directory that has no
    /// continuous backup, since it may have an ordinary one.
    pub async fn find(location: &Path) -> Result<Option<Self>> {
        let is_url = BackupLocation::is_url(location);
        if !is_url && !location.join(BASES).is_dir() {
            return Ok(None);
        }
        let backup = Self::open(&BackupLocation::open(location)?).await?;
        let message = format!("{} has no complete backup", location.display());
        Ok(Some(backup.ok_or_else(|| Error::new(ErrorKind::NotFound, message))?))
    }

    /// Returns the timestamps that it spans.
    pub fn coverage(&self) -> Coverage {
        self.coverage
    }

    /// Like [`compute_floors`](crate::compute_floors), for a restore at any timestamp.
    pub fn compute_floors(&self, min_timestamp: Option<Timestamp>) -> Result<Floors> {
        estimate_floor(self.coverage.upper, self.wall_clock, read_wall_clock(), min_timestamp)
            .map(create_floors)
    }

    async fn read_chain(&self, timestamp: Timestamp) -> Result<Chain> {
        let (location, Coverage { since, upper }) = (&self.location, self.coverage);
        if !(since..upper).contains(&timestamp) {
            let kind = if timestamp < since { ErrorKind::Compacted } else { ErrorKind::Invalid };
            let message = format!(
                "{location} does not cover the timestamp: timestamp={timestamp}, since={since}, upper={upper}"
            );
            return Err(Error::new(kind, message).into());
        }
        let (mut low, mut high) = (0, self.bases.len());
        while high - low > 1 {
            let middle = low.midpoint(high);
            let start = location.read_manifest(BASES, self.bases[middle]).await?.state.start;
            *(if start <= timestamp { &mut low } else { &mut high }) = middle;
        }
        let base = location.read_manifest(BASES, self.bases[low]).await?;
        let (parts, snapshots, previous_uppers) = Default::default();
        let mut chain = Chain { state: base.state, parts, snapshots, previous_uppers };
        let mut segments = pin!(location.read_segments(self.bases[low], self.last_index));
        let (mut parts, mut snapshots) = (base.parts, base.snapshots);
        for position in 0.. {
            chain.parts.extend(parts.into_iter().map(|part| (position, part)));
            chain.snapshots.extend(snapshots.into_iter().map(|(id, time)| (id, (position, time))));
            if timestamp < chain.state.upper {
                break;
            }
            let segment = segments.try_next().await?.context("the last segment has changed")?;
            if timestamp < segment.state.upper {
                chain.previous_uppers = chain.state.source_uppers.clone();
            }
            chain.state.apply_difference(segment.state)?;
            (parts, snapshots) = (segment.parts, segment.snapshots);
        }
        Ok(chain)
    }

    /// Writes `scope` as of `timestamp` to the empty `directory`, which also
    /// takes temporary files. `None` is the latest timestamp that the backup covers for it.
    ///
    /// Fails with `compacted` if `timestamp` is before the backup or in an interval that it lacks,
    /// and with `invalid` if it is at or above the upper.
    pub async fn extract_backup(
        &self,
        timestamp: Option<Timestamp>,
        scope: Scope<'_>,
        directory: &Path,
    ) -> Result<Backup> {
        let tenant = scope.get_tenant();
        let mut candidate = timestamp.unwrap_or(self.coverage.upper.previous());
        loop {
            let chain = self.read_chain(candidate).await?;
            let Some(gap) = chain.state.uncovered.iter().find(|it| it.affects(tenant, candidate))
            else {
                return self.replay_chain(chain, candidate, scope, directory).await;
            };
            if timestamp.is_some() || gap.start <= self.coverage.since {
                let message = format!(
                    "{} lacks an interval, because {}: timestamp={candidate}, gap_start={}, gap_end={}",
                    self.location, gap.cause, gap.start, gap.end
                );
                return Err(Error::new(ErrorKind::Compacted, message).into());
            }
            candidate = gap.start.previous();
        }
    }

    async fn replay_chain(
        &self,
        Chain { state, mut parts, snapshots, previous_uppers }: Chain,
        timestamp: Timestamp,
        scope: Scope<'_>,
        directory: &Path,
    ) -> Result<Backup> {
        // The state has only the gaps above the hold of its segment, which is below the source's
        // previous upper. A restore in a later gap returns to that time, and not to the gap's end.
        let get_source_since = |id| {
            let uppers = [&previous_uppers, &state.source_uppers].map(|it| it.get(&id).copied());
            let upper = uppers.into_iter().min().flatten().unwrap_or_default().min(state.start);
            snapshots.get(&id).map_or(Timestamp::MIN, |it| it.1).max(upper.previous())
        };
        let mut selection = Selection::new(&state, get_source_since, timestamp, scope);
        let tenant = scope.get_tenant();
        let is_selected =
            |name: &String| tenant.is_none_or(|it| it == name || name == SYSTEM_TENANT);
        parts.retain(|(_, part)| part.tenants.iter().any(is_selected));
        let downloads = parts.iter().map(async |(position, part)| {
            read_part(&self.location, part).await.map(|chunks| (*position, chunks))
        });
        let mut downloads = futures::stream::iter(downloads).buffered(CONCURRENT_DOWNLOAD_COUNT);
        let mut sorter = Sorter::new(directory, SORT_BUFFER_BYTES);
        while let Some((position, chunks)) = downloads.try_next().await? {
            for chunk in chunks {
                if snapshots.get(&chunk.collection).is_some_and(|snapshot| snapshot.0 <= position) {
                    selection.add_chunk(&chunk, &mut sorter)?;
                }
            }
        }
        let mut writer = PartWriter::create(directory, 0).await?;
        selection.write_rows(sorter.finish(), &mut writer).await?;
        writer.finish().await?;
        let backup =
            Backup { directory: directory.to_owned(), manifest: selection.build_manifest(scope) };
        backup.write_manifest().await?;
        Ok(backup)
    }
}
