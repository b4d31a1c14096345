//! Chooses the history versions that a request carries.
//!
//! A drop and a create, a restore, a forced recovery and a new cluster each start a new history of a
//! name, which refuses the past times that it cannot vouch for. A source also has positions that are
//! *off the timeline*: offsets, times before its cluster, and times ahead of the present. Its
//! partition serves those only to a request with the source's history version.
//!
//! A `Timestamp` does not say which history it came from, and its caller may have stored it earlier.
//! So a position that the caller gives carries only a version that the caller has given. A version
//! that a handle has observed can only refuse a request.
//!
//! A call that picks its own position uses the current version *implicitly*. It then reveals no
//! time that has yet to pass, since a successor would answer for that time without any version.

use std::collections::BTreeMap;
use std::sync::OnceLock;
use std::sync::atomic::{AtomicBool, Ordering};
use std::time::Duration;

use jovial_proto::data::CollectionDescription;
use jovial_proto::read::{MAX_UNVERSIONED_LEAD, ReadTime};
use jovial_types::{CollectionKind, Error, ErrorKind, Result, Timestamp};

use super::list_collections;
use super::time::list_sources;
use crate::{Client, Collection, ReadTarget};

/// 2^64 divided by the golden ratio. The top 53 bits of a product with it are a hash.
const NAME_MIX_FACTOR: u64 = 0x9E37_79B9_7F4A_7C15;

/// What one handle of a collection and its clones know of its history.
#[derive(Debug, Default)]
pub(crate) struct HandleHistory {
    /// A read, a listen, a hold, a watch or a writer has given a position of the collection through
    /// this handle, or the handle is from its creation.
    is_observed: AtomicBool,
    /// Set by the caller, or by the first position off the timeline. Every later request at a given
    /// position is checked against it, since that position may have become a past time.
    version: OnceLock<u64>,
    origin: VersionOrigin,
}

/// Where the version of a handle comes from.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
enum VersionOrigin {
    /// No request carries it.
    #[default]
    Observed,
    Given,
    /// See `jovial_proto::read::ReadTarget::is_version_implicit`.
    Implicit,
}

impl Collection {
    /// Returns the history version that the caller has given, or else that of the first offset or
    /// future time that was used through this handle. Reads, listens, holds and preconditions at a
    /// given timestamp fail in any other history.
    pub fn history_version(&self) -> Option<u64> {
        self.history()?.version.get().copied()
    }

    /// Returns a handle for positions that came with `history_version`, which is that of this one
    /// collection. With `None`, the handle is like one that was just resolved.
    #[must_use]
    pub fn with_history_version(&self, history_version: Option<u64>) -> Self {
        match history_version {
            Some(version) => self.with_version_from(VersionOrigin::Given, version),
            None => self
                .with_history((self.kind() == CollectionKind::Source).then(HandleHistory::default)),
        }
    }

    fn with_version_from(&self, origin: VersionOrigin, version: u64) -> Self {
        let is_observed = AtomicBool::new(false);
        self.with_history(Some(HandleHistory { is_observed, version: version.into(), origin }))
    }

    /// Returns the one version that stands for those of `collections`: the exclusive or over the
    /// distinct collections that have one. For a single collection, that is its own. Among several, the
    /// version of a renamed one is mixed with its name version, so that a swap changes the result.
    pub fn combine_history_versions<'a>(
        collections: impl IntoIterator<Item = &'a Self>,
    ) -> Option<u64> {
        Self::combine_versions(collections, |_| true)
    }

    /// Only the name versions of the collections for which `is_mixed` is true count.
    fn combine_versions<'a>(
        collections: impl IntoIterator<Item = &'a Self>,
        is_mixed: impl Fn(&Self) -> bool,
    ) -> Option<u64> {
        let versions = collections.into_iter().filter_map(|it| {
            let name_version = if is_mixed(it) { it.resolved_name().version() } else { 0 };
            Some((it.id(), (it.history_version()?, name_version)))
        });
        let versions = BTreeMap::from_iter(versions);
        let mix_name = |&(version, name_version): &(u64, u64)| match name_version {
            0 => version,
            _ if versions.len() == 1 => version,
            _ => (version ^ name_version).wrapping_mul(NAME_MIX_FACTOR) >> 11,
        };
        versions.values().map(mix_name).reduce(|left, right| left ^ right)
    }

    /// Records that the caller learns positions of the present history through this handle.
    pub(crate) fn mark_observed(&self) {
        if let Some(history) = self.history() {
            history.is_observed.store(true, Ordering::Relaxed);
        }
    }

    /// Has no effect on a handle that has a version.
    pub(super) fn bind_history_version(&self, version: Option<u64>) {
        if let Some((history, version)) = self.history().zip(version) {
            history.version.get_or_init(|| version);
        }
    }

    fn is_observed(&self) -> bool {
        self.history().is_some_and(|history| history.is_observed.load(Ordering::Relaxed))
    }

    fn has_usable_version(&self) -> bool {
        self.history().is_some_and(|history| history.origin != VersionOrigin::Observed)
    }

    pub(super) fn has_implicit_version(&self) -> bool {
        self.history().is_some_and(|history| history.origin == VersionOrigin::Implicit)
    }

    /// Returns a handle with the version of `description`, for a call that picks its own position.
    fn with_current_version(&self, description: &CollectionDescription) -> Self {
        let version = description.history_version;
        match self.has_usable_version() && self.history_version() == Some(version) {
            true => self.clone(),
            false => self.with_version_from(VersionOrigin::Implicit, version),
        }
    }

    fn is_unversioned_source(&self) -> bool {
        self.kind() == CollectionKind::Source && self.history_version().is_none()
    }

    /// Fails with `Compacted` if the handle has another version than `description`.
    fn check_history_version(&self, description: &CollectionDescription) -> Result<()> {
        match self.history_version() {
            Some(version) if version != description.history_version => {
                Err(build_replaced_error(self, version))
            }
            _ => Ok(()),
        }
    }

    /// Returns a handle that has this one's version only if requests may carry it.
    fn remove_unusable_version(&self) -> Self {
        self.with_history_version(self.history_version().filter(|_| self.has_usable_version()))
    }
}

/// Returns `targets` with the histories of the equal handles among `replacements`.
fn replace_handles(targets: &[ReadTarget], replacements: &[Collection]) -> Vec<ReadTarget> {
    let by_id = BTreeMap::from_iter(replacements.iter().map(|it| (it.id(), it)));
    let replace = |target: &ReadTarget| {
        let collection = by_id.get(&target.collection.id()).map_or(&target.collection, |it| it);
        ReadTarget { collection: target.collection.with_history_of(collection), ..target.clone() }
    };
    targets.iter().map(replace).collect()
}

fn build_replaced_error(collection: &Collection, history_version: u64) -> Error {
    let message = format!(
        "the history version is not that of {collection}, which may have been created again, \
         restored or recovered, so resolve it again and start with a new snapshot: \
         history_version={history_version}"
    );
    Error::new(ErrorKind::Compacted, message)
}

impl Client {
    /// Sends no request. The system clock may be ahead, so it proves nothing.
    pub(super) fn may_be_off_timeline(&self, source: &Collection, timestamp: Timestamp) -> bool {
        let has_passed = self.shared.clock.has_sample() && timestamp <= self.estimate_timestamp();
        !has_passed || source.get_unversioned_since().is_none_or(|since| timestamp < since)
    }

    /// Returns the `positions` of sources whose handles lack a version, and that are before the
    /// source's `unversioned_since` or more than `allowed_lead` ahead of the present.
    async fn select_off_timeline<'a>(
        &self,
        mut positions: Vec<(&'a Collection, Timestamp)>,
        allowed_lead: Duration,
    ) -> Result<Vec<(&'a Collection, Timestamp)>> {
        positions.retain(|(source, _)| source.is_unversioned_source());
        let undescribed = positions.iter().filter(|(it, _)| it.get_unversioned_since().is_none());
        let undescribed = Vec::from_iter(undescribed.map(|(source, _)| (*source).clone()));
        if !undescribed.is_empty() {
            self.describe_collections(&undescribed).await?;
        }
        positions.retain(|(source, timestamp)| self.may_be_off_timeline(source, *timestamp));
        let is_early = |(source, timestamp): &(&Collection, Timestamp)| {
            Some(*timestamp) < source.get_unversioned_since()
        };
        if !positions.iter().all(is_early) {
            let limit = self.get_timestamp().await? + allowed_lead;
            positions.retain(|position| is_early(position) || position.1 > limit);
        }
        Ok(positions)
    }

    /// Returns a new handle with the current history version for each of `collections`.
    pub(super) async fn fetch_versioned_handles(
        &self,
        collections: &[Collection],
    ) -> Result<Vec<Collection>> {
        if collections.is_empty() {
            return Ok(Vec::new());
        }
        let descriptions = self.describe_collections(collections).await?;
        let pairs = collections.iter().zip(descriptions);
        Ok(pairs.map(|(it, state)| it.with_history_version(Some(state.history_version))).collect())
    }

    /// Returns `targets` with the current versions of `sources`, and the time of their latest rows
    /// that a `Freshest` read should wait for.
    async fn add_current_versions(
        &self,
        targets: &[ReadTarget],
        sources: &[Collection],
    ) -> Result<(Vec<ReadTarget>, Option<Timestamp>)> {
        let descriptions = self.describe_collections(sources).await?;
        let pairs = sources.iter().zip(&descriptions);
        let current = Vec::from_iter(pairs.map(|(it, state)| it.with_current_version(state)));
        let pairs = current.iter().zip(&descriptions);
        let last_write = pairs.filter_map(|(it, state)| self.find_awaited_write(it, state)).max();
        Ok((replace_handles(targets, &current), last_write))
    }

    /// Returns the last write of `source` if it is just ahead of the present, where its implicit
    /// version hides it. A `Freshest` read waits for it, so that a writer that leads reads its own rows.
    fn find_awaited_write(
        &self,
        source: &Collection,
        state: &CollectionDescription,
    ) -> Option<Timestamp> {
        let limit = state.closed + MAX_UNVERSIONED_LEAD.min(self.timeout() / 2);
        Some(state.last_write).filter(|last_write| {
            source.has_implicit_version()
                && state.upper < Timestamp::MAX
                && (state.closed.next()..=limit).contains(last_write)
        })
    }

    /// Like `describe_live_collections`, but each upper is the one that a read through its handle sees.
    pub(super) async fn describe_readable_times(
        &self,
        collections: &[Collection],
    ) -> Result<Vec<CollectionDescription>> {
        let mut descriptions = self.describe_live_collections(collections).await?;
        for (source, state) in collections.iter().zip(&mut descriptions) {
            if source.has_implicit_version() && state.upper < Timestamp::MAX {
                let last = self.find_awaited_write(source, state).unwrap_or(state.closed);
                state.upper = state.upper.min(last.next());
            }
        }
        Ok(descriptions)
    }

    async fn wait_for_timestamp(&self, timestamp: Timestamp) -> Result<()> {
        loop {
            let present = self.get_timestamp().await?;
            if present >= timestamp {
                return Ok(());
            }
            tokio::time::sleep(timestamp.duration_since(present)).await;
        }
    }

    /// Gives the current version to each handle that has none, and whose position is off the timeline.
    async fn bind_handles(&self, positions: Vec<(&Collection, Timestamp)>) -> Result<()> {
        let selected = self.select_off_timeline(positions, Duration::ZERO).await?;
        let sources = Vec::from_iter(selected.into_iter().map(|(source, _)| source.clone()));
        for (source, description) in sources.iter().zip(self.describe_collections(&sources).await?)
        {
            source.bind_history_version(Some(description.history_version));
            source.check_history_version(&description)?;
        }
        Ok(())
    }

    /// Returns handles of `collections` that carry the history versions that `timestamp` needs.
    ///
    /// `timestamp` must be of their present histories, as a position is that a watch, a hold, a read
    /// or a writer has just given through them. Pass a stored position with its stored version instead.
    pub async fn attach_history_versions(
        &self,
        collections: &[Collection],
        timestamp: Timestamp,
    ) -> Result<Vec<Collection>> {
        Box::pin(self.bind_handles(collections.iter().map(|it| (it, timestamp)).collect())).await?;
        let attach = |handle: &Collection| match handle.history_version() {
            None => handle.clone(),
            version => handle.with_history_version(version),
        };
        Ok(collections.iter().map(attach).collect())
    }

    /// Returns a handle for each of `positions`, which the caller has given, with the version that a
    /// request may carry. Fails with `Compacted` if a handle has observed an earlier history.
    async fn choose_usable_versions(
        &self,
        positions: &[(&Collection, Timestamp)],
    ) -> Result<Vec<Collection>> {
        let handles = || positions.iter().map(|(handle, _)| *handle);
        let unconfirmed = Vec::from_iter(handles().filter(|it| !it.has_usable_version()));
        self.check_history_versions(&unconfirmed).await?;
        self.bind_handles(positions.iter().filter(|(it, _)| it.is_observed()).copied().collect())
            .await?;
        Ok(handles().map(Collection::remove_unusable_version).collect())
    }

    /// Records that a call has picked `timestamp` for `targets`, in the histories of `versioned`.
    pub(super) async fn record_picked_position(
        &self,
        targets: &[ReadTarget],
        versioned: &[ReadTarget],
        timestamp: Timestamp,
    ) -> Result<()> {
        let positions = targets.iter().map(|target| (&target.collection, timestamp));
        let versions =
            versioned.iter().map(|it| (it.collection.id(), it.collection.history_version()));
        let versions = BTreeMap::from_iter(versions);
        for (source, _) in self.select_off_timeline(positions.collect(), Duration::ZERO).await? {
            source.bind_history_version(versions[&source.id()]);
        }
        Ok(())
    }

    /// Fails with `Compacted` unless a read through each handle could be served at its position.
    /// It is for the calls whose requests carry no version.
    pub(crate) async fn check_positions(
        &self,
        positions: &[(&Collection, Timestamp)],
    ) -> Result<()> {
        let usable = positions.iter().map(|(it, _)| *it).filter(|it| it.has_usable_version());
        self.check_history_versions(&Vec::from_iter(usable)).await?;
        let handles = self.choose_usable_versions(positions).await?;
        let positions = handles.iter().zip(positions).map(|(handle, (_, at))| (handle, *at));
        positions.clone().try_for_each(|(handle, at)| handle.check_name_since(at))?;
        self.refuse_off_timeline(positions.collect()).await
    }

    /// Fails with `Compacted` if one of `positions`, which came without a history version, needs one.
    /// The lowest and the highest timestamp need none as the bound of a hold: they mean all and nothing.
    #[doc(hidden)]
    pub async fn check_unversioned_bounds(
        &self,
        positions: &[(&Collection, Timestamp)],
    ) -> Result<()> {
        let bounds =
            positions.iter().filter(|(_, at)| ![Timestamp::MIN, Timestamp::MAX].contains(at));
        let bounds = Vec::from_iter(bounds.map(|(it, at)| (it.with_history_version(None), *at)));
        Box::pin(self.refuse_off_timeline(bounds.iter().map(|(it, at)| (it, *at)).collect())).await
    }

    async fn refuse_off_timeline(&self, positions: Vec<(&Collection, Timestamp)>) -> Result<()> {
        let selected = self.select_off_timeline(positions, MAX_UNVERSIONED_LEAD).await?;
        let Some((source, timestamp)) = selected.first() else { return Ok(()) };
        let message = format!(
            "an offset, a time before the cluster's creation or a time ahead of the present needs \
             the history version of source {source}: timestamp={timestamp}"
        );
        Err(Error::new(ErrorKind::Compacted, message))
    }

    /// Records that a hold has picked `timestamp`. Fails with `Compacted` if one of `collections` has
    /// another version than its partition.
    pub(crate) async fn record_held_position(
        &self,
        collections: &[Collection],
        timestamp: Timestamp,
    ) -> Result<()> {
        self.check_history_versions(&Vec::from_iter(collections)).await?;
        self.bind_handles(collections.iter().map(|it| (it, timestamp)).collect()).await
    }

    /// Fails with `Conflict` if one of `tables` has another version than its partition. A later forced
    /// recovery leaves a gap, which fails the precondition too.
    pub(crate) async fn check_precondition_versions(&self, tables: &[&Collection]) -> Result<()> {
        Box::pin(self.check_history_versions(tables)).await.map_err(|error| match error.kind {
            ErrorKind::Compacted => {
                Error::new(ErrorKind::Conflict, format!("precondition failed: {}", error.message))
            }
            _ => error,
        })
    }

    /// Fails with `Compacted` if one of `collections` has another version than its partition.
    async fn check_history_versions(&self, collections: &[&Collection]) -> Result<()> {
        let versioned = collections.iter().filter(|it| it.history_version().is_some());
        let versioned = Vec::from_iter(versioned.copied().cloned());
        let descriptions = self.describe_collections(&versioned).await?;
        versioned
            .iter()
            .zip(&descriptions)
            .try_for_each(|(it, state)| it.check_history_version(state))
    }

    /// Returns handles of `collections` for a position that came with the `combined` version, as that
    /// of a read or a listen of them does. It covers the sources, or the tables if there is no source.
    /// Fails with `Compacted` if it covers several collections, which now have another.
    pub async fn apply_history_version(
        &self,
        collections: &[Collection],
        combined: u64,
    ) -> Result<Vec<Collection>> {
        let has_source = collections.iter().any(|it| it.kind() == CollectionKind::Source);
        let is_covered = |it: &Collection| !has_source || it.kind() == CollectionKind::Source;
        let covered = Vec::from_iter(collections.iter().filter(|it| is_covered(it)).cloned());
        let versioned = if covered.iter().all(|collection| *collection == covered[0]) {
            covered.iter().map(|it| it.with_history_version(Some(combined))).collect()
        } else {
            self.fetch_versioned_handles(&covered).await?
        };
        // A rename to a name that no other collection has had confuses none, so a version from before passes.
        let before_renames =
            Collection::combine_versions(&versioned, |it| it.resolved_name().is_reused());
        if Collection::combine_history_versions(&versioned).is_some_and(|it| it != combined)
            && before_renames != Some(combined)
        {
            let message = format!(
                "the history version is not that of these collections together, so one may have been \
                 created again, restored or recovered: history_version={combined}, first_collection={}",
                covered[0]
            );
            return Err(Error::new(ErrorKind::Compacted, message));
        }
        let mut versioned = versioned.into_iter();
        let select =
            |it: &Collection| if is_covered(it) { versioned.next() } else { Some(it.clone()) };
        Ok(collections.iter().filter_map(select).collect())
    }

    async fn distribute_history_version(
        &self,
        targets: &[ReadTarget],
        combined: u64,
    ) -> Result<Vec<ReadTarget>> {
        let versioned = self.apply_history_version(&list_collections(targets), combined).await?;
        Ok(replace_handles(targets, &versioned))
    }

    /// Returns `targets` with handles whose versions a read at `time` must carry.
    pub(super) async fn choose_read_versions(
        &self,
        targets: &[ReadTarget],
        after: Option<Timestamp>,
        time: ReadTime,
        combined: Option<u64>,
    ) -> Result<Vec<ReadTarget>> {
        if let Some(combined) = combined {
            return self.distribute_history_version(targets, combined).await;
        }
        let explicit = if let ReadTime::At(timestamp) = time { Some(timestamp) } else { None };
        let handles = || targets.iter().map(|target| &target.collection);
        let timestamps = after.into_iter().chain(explicit);
        let positions = Vec::from_iter(timestamps.flat_map(|at| handles().map(move |it| (it, at))));
        match (time, after) {
            // The version of a handle applies only to a position that the caller gives.
            (ReadTime::Latest, None) => {
                let unversioned = Vec::from_iter(handles().map(|it| it.with_history_version(None)));
                Ok(replace_handles(targets, &unversioned))
            }
            (ReadTime::Freshest, None) => {
                self.choose_freshest_versions(targets, &list_sources(handles())).await
            }
            (ReadTime::Freshest, Some(_)) => {
                self.check_positions(&positions).await?;
                let sources = list_sources(handles().filter(|it| !it.has_usable_version()));
                self.choose_freshest_versions(targets, &sources).await
            }
            (ReadTime::At(_) | ReadTime::Latest, _) => {
                let handles = self.choose_usable_versions(&positions).await?;
                let replace = |(target, collection): (&ReadTarget, _)| ReadTarget {
                    collection,
                    ..target.clone()
                };
                Ok(targets.iter().zip(handles).map(replace).collect())
            }
        }
    }

    async fn choose_freshest_versions(
        &self,
        targets: &[ReadTarget],
        sources: &[Collection],
    ) -> Result<Vec<ReadTarget>> {
        let (targets, last_write) = self.add_current_versions(targets, sources).await?;
        // A table among the targets stops the read at the present anyway.
        let has_table = targets.iter().any(|it| it.collection.kind() == CollectionKind::Table);
        if let Some(last_write) = last_write.filter(|_| !has_table) {
            self.wait_for_timestamp(last_write).await?;
        }
        Ok(targets)
    }

    /// Returns `targets` with the versions that each request of a listen must carry. `time` is that
    /// of its snapshot, or the timestamp after which it resumes.
    pub(super) async fn choose_listen_versions(
        &self,
        targets: &[ReadTarget],
        time: ReadTime,
        is_resumed: bool,
        combined: Option<u64>,
    ) -> Result<Vec<ReadTarget>> {
        let handles = || targets.iter().map(|target| &target.collection);
        let ReadTime::At(timestamp) = time else {
            let (current, _) = self.add_current_versions(targets, &list_sources(handles())).await?;
            let sources = list_sources(&list_collections(&current));
            // A snapshot needs no version, but the current one lets the listen read ahead.
            return match Collection::combine_history_versions(&sources) {
                Some(version) if combined == Some(version) => {
                    self.distribute_history_version(targets, version).await
                }
                _ => Ok(current),
            };
        };
        if let Some(combined) = combined {
            return self.distribute_history_version(targets, combined).await;
        }
        let sources = list_sources(handles().filter(|it| !it.has_usable_version()));
        let descriptions = self.describe_collections(&sources).await?;
        let mut states = sources.iter().zip(&descriptions).filter(|_| is_resumed);
        // The upper of an earlier history's listen may have been ahead. That of a view never is.
        if let Some((source, _)) = states.find(|(_, it)| it.is_replacement && !it.is_derived) {
            let message = format!(
                "source {source} was created again, restored or recovered, so a listen needs the \
                 history version that came with its upper: after={timestamp}"
            );
            return Err(Error::new(ErrorKind::Compacted, message));
        }
        self.check_positions(&Vec::from_iter(sources.iter().map(|it| (it, timestamp)))).await?;
        let pairs = sources.iter().zip(&descriptions);
        let current = pairs.map(|(it, state)| it.with_current_version(state));
        Ok(replace_handles(targets, &Vec::from_iter(current)))
    }
}
