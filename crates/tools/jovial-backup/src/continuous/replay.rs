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
use super::parts::{decompress_part, take_chunk};
use super::selection::{Scope, Selection};
use crate::archive::{Backup, PartWriter};
use crate::backup::{find_last_readable, read_wall_clock};
use crate::capture::{State, Uncovered};
use crate::restore::{create_floors, estimate_floor};
use crate::sorter::Sorter;

const SORT_BUFFER_BYTES: usize = 256 << 20;
const CONCURRENT_DOWNLOAD_COUNT: usize = 8;

/// A continuous backup, as it was when it was opened.
#[derive(Debug)]
pub struct ContinuousBackup {
    location: BackupLocation,
    bases: Vec<u64>,
    last_index: u64,
    /// What is wrong with the segment after `last_index`, if there is one.
    damage: Option<String>,
    cluster_id: u64,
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
        let mut bases = location.list_bases().await?;
        let Some(&last_base) = bases.last() else { return Ok(None) };
        let (mut last_index, mut damage) = (location.find_last_segment(last_base).await?, None);
        let since = loop {
            match location.try_read_manifest(BASES, bases[0]).await? {
                Ok(base) => break base.state.start,
                Err(error) if bases.len() == 1 => return Err(error),
                Err(error) => tracing::warn!("starting at the next base: {error:#}"),
            }
            bases.remove(0);
        };
        let State { cluster_id, upper, wall_clock, .. } = loop {
            let directory = if last_index == bases[0] { BASES } else { SEGMENTS };
            match location.try_read_manifest(directory, last_index).await? {
                Ok(manifest) => break manifest.state,
                Err(error) if last_index == bases[0] => return Err(error),
                Err(error) => (last_index, damage) = (last_index - 1, Some(format!("{error:#}"))),
            }
        };
        bases.retain(|index| *index <= last_index);
        let (location, coverage) = (location.clone(), Coverage { since, upper });
        Ok(Some(Self { location, bases, last_index, damage, cluster_id, wall_clock, coverage }))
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

    /// Returns the cluster that the backup came from.
    pub fn cluster_id(&self) -> u64 {
        self.cluster_id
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
        // The segments also lead from an earlier base to a damaged one.
        let (mut candidates, mut base) = (self.bases[1..].to_vec(), None);
        while let Some(&index) = candidates.get(candidates.len() / 2) {
            match location.try_read_manifest(BASES, index).await? {
                Ok(manifest) if manifest.state.start > timestamp => {
                    candidates.retain(|it| *it < index)
                }
                Ok(manifest) => {
                    base = Some(manifest);
                    candidates.retain(|it| *it > index);
                }
                Err(error) => {
                    tracing::warn!("using an earlier base: {error:#}");
                    candidates.retain(|it| *it != index);
                }
            }
        }
        let base = match base {
            Some(base) => base,
            None => location.read_manifest(BASES, self.bases[0]).await?,
        };
        let (parts, snapshots, previous_uppers) = Default::default();
        let mut chain = Chain { state: base.state, parts, snapshots, previous_uppers };
        let mut segments = pin!(location.read_segments(chain.state.index, self.last_index));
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

    /// Writes `scope` as of `timestamp` to the empty `directory`, which also takes temporary files.
    /// `None` is the latest timestamp, which is never below the last upper that the backup has reported.
    ///
    /// Fails with `compacted` if `timestamp` is before the backup or in an interval that it lacks,
    /// and with `invalid` if it is at or above the upper.
    pub async fn extract_backup(
        &self,
        timestamp: Option<Timestamp>,
        scope: Scope<'_>,
        directory: &Path,
    ) -> Result<Backup> {
        let mut candidate = timestamp.unwrap_or(self.coverage.upper.previous());
        if let Some(damage) = &self.damage
            && timestamp.is_none_or(|it| it >= self.coverage.upper)
        {
            let last = self.coverage.upper.previous();
            anyhow::bail!("{damage}. Pass `--at` with a timestamp up to {last}");
        }
        loop {
            let chain = self.read_chain(candidate).await?;
            let Some((gap, name)) = scope.find_gap(&chain.state, candidate) else {
                return self.replay_chain(chain, candidate, scope, directory).await;
            };
            let reported = chain.state.restorable_upper.filter(|it| *it > self.coverage.since);
            if let Some(upper) = reported.filter(|it| timestamp.is_none() && *it <= candidate) {
                candidate = upper.previous();
                continue;
            }
            let Uncovered { cause, start, end, .. } = gap;
            let advice = match timestamp {
                None if *start > self.coverage.since => {
                    ". Pass `--at` with a timestamp below the gap"
                }
                _ => "",
            };
            let message = format!(
                "{} lacks an interval of {name}, because {cause}{advice}: timestamp={candidate}, \
                 gap_start={start}, gap_end={end}",
                self.location
            );
            return Err(Error::new(ErrorKind::Compacted, message).into());
        }
    }

    async fn replay_chain(
        &self,
        Chain { state, mut parts, snapshots, previous_uppers }: Chain,
        timestamp: Timestamp,
        scope: Scope<'_>,
        directory: &Path,
    ) -> Result<Backup> {
        // The state has only the gaps that end above the hold of its segment, which is below the source's
        // previous upper. A restore in one returns to the time before it.
        let get_source_since = |id| {
            let uppers = [&previous_uppers, &state.source_uppers].map(|it| it.get(&id).copied());
            let uppers = uppers.into_iter().chain([state.find_off_timeline_upper(id, timestamp)]);
            let held = uppers.flatten().fold(state.start, Timestamp::min).previous();
            let readable = find_last_readable(&state.collections[&id].gaps, held);
            snapshots.get(&id).map_or(Timestamp::MIN, |it| it.1).max(readable.unwrap_or(held))
        };
        let mut selection = Selection::new(&state, get_source_since, timestamp, scope)?;
        let tenant = scope.get_tenant();
        let is_selected =
            |name: &String| tenant.is_none_or(|it| it == name || name == SYSTEM_TENANT);
        parts.retain(|(_, part)| part.tenants.iter().any(is_selected));
        let downloads = parts.iter().map(async |(position, part)| {
            let object = self.location.read_object(&part.name.as_str().into()).await?;
            anyhow::Ok((*position, part, object))
        });
        let mut downloads = futures::stream::iter(downloads).buffered(CONCURRENT_DOWNLOAD_COUNT);
        let (mut sorter, mut contents) = (Sorter::new(directory, SORT_BUFFER_BYTES), Vec::new());
        while let Some((position, part, object)) = downloads.try_next().await? {
            let describe_damage = || format!("{}/{} is damaged", self.location, part.name);
            decompress_part(part, &object, &mut contents).with_context(describe_damage)?;
            let mut remaining = &contents[..];
            while !remaining.is_empty() {
                let chunk = take_chunk(&mut remaining).with_context(describe_damage)?;
                if snapshots.get(&chunk.collection).is_some_and(|snapshot| snapshot.0 <= position) {
                    selection.add_chunk(&chunk, &mut sorter)?;
                }
            }
        }
        let mut writer = PartWriter::create(directory, 0).await?;
        selection.write_rows(sorter.finish(), &mut writer).await?;
        writer.finish().await?;
        let backup =
            Backup { directory: directory.to_owned(), manifest: selection.build_manifest(scope)? };
        backup.write_manifest().await?;
        Ok(backup)
    }
}
