//! Decides from one replica's applied state when, and at which timestamp, a read is served.

use jovial_proto::Rejection;
use jovial_proto::read::{
    MAX_UNVERSIONED_LEAD, Query, ReadRequest, ReadTime, find_readable_timestamp,
};
use jovial_types::{CollectionId, CollectionKind, Error, ErrorKind, Timestamp};

use crate::partition::{Collection, Partition};

/// What one replica may reveal.
pub struct ReplicaView<'a> {
    pub cluster_id: u64,
    pub partition: &'a Partition,
    pub current_timestamp: Timestamp,
    pub published: Timestamp,
    /// It is published, and no command that `partition` lacks takes a stamp at or below it.
    pub revealed_closed: Timestamp,
}

pub enum Step {
    Serve(Timestamp),
    /// There is no update to read through this timestamp.
    ReportProgress(Timestamp),
    /// Wait until the closed timestamp reaches this time, and is published.
    AwaitClosed(Timestamp),
    /// Wait for a write to a target.
    AwaitWrite,
    /// Wait for an append to the source that keeps an update of another target back.
    AwaitAppend,
    /// Wait for appends that make this time readable.
    AwaitSource(Timestamp),
}

/// The frontiers of all targets of a read together.
struct Window<'a> {
    targets: Vec<(CollectionId, &'a Collection)>,
    since: Timestamp,
    source_upper: Timestamp,
    /// The lowest upper of a table, capped by `revealed_closed`. That also caps a source without a
    /// history version, whose drop a stale replica may lack.
    revealed_upper: Timestamp,
    last_write: Timestamp,
    /// The first target that is dropped.
    dropped: Option<CollectionId>,
}

impl<'a> Window<'a> {
    fn new(
        partition: &'a Partition,
        query: &Query,
        revealed_closed: Timestamp,
    ) -> Result<Self, Rejection> {
        let (mut since, mut last_write) = (Timestamp::MIN, Timestamp::MIN);
        let (mut source_upper, mut revealed_upper) = (Timestamp::MAX, Timestamp::MAX);
        let (mut targets, mut dropped) = (Vec::with_capacity(query.targets.len()), None);
        for target in &query.targets {
            let state = partition.get_served(target.collection).map_err(Rejection::Refused)?;
            state
                .check_name_version(target.collection, target.name_version)
                .map_err(Rejection::Refused)?;
            match state.kind {
                CollectionKind::Source => {
                    let last = state.dropped_at.filter(|_| query.options.is_listen);
                    let end = last.map_or(Timestamp::MAX, Timestamp::next);
                    source_upper = source_upper.min(state.source_upper).min(end);
                    if target.history_version.is_none()
                        || (target.is_version_implicit
                            && may_reveal_future(state, query, revealed_closed))
                    {
                        revealed_upper = revealed_upper.min(revealed_closed.next());
                    }
                }
                CollectionKind::Table => {
                    let closed = partition.closed().max(revealed_closed);
                    let upper = partition.get_table_upper(target.collection, state, closed);
                    revealed_upper = revealed_upper.min(upper).min(revealed_closed.next());
                }
            }
            (since, last_write) = (since.max(state.since), last_write.max(state.last_write));
            dropped = dropped.or(state.is_dropped().then_some(target.collection));
            targets.push((target.collection, state));
        }
        if query.options.stops_at_present {
            revealed_upper = revealed_upper.min(revealed_closed.next());
        }
        Ok(Self { targets, since, source_upper, revealed_upper, last_write, dropped })
    }

    /// Returns the highest time that is readable in all targets, or else the first that will be.
    fn find_freshest(&self, query: &Query) -> Timestamp {
        let targets = self.targets.iter().filter(|_| !query.options.can_read_gaps);
        let gaps = Vec::from_iter(targets.flat_map(|(_, state)| &state.gaps).copied());
        find_readable_timestamp(self.since, self.source_upper.min(self.revealed_upper), &gaps)
    }

    /// Returns the last time before the first gap that begins above `after + 1`.
    fn find_time_before_gap(&self, after: Timestamp) -> Timestamp {
        let gaps = self.targets.iter().flat_map(|(_, state)| &state.gaps);
        let times = gaps.map(|(start, _)| start.previous()).filter(|time| *time > after);
        times.min().unwrap_or(Timestamp::MAX)
    }

    /// Returns the earliest last write above `after`, if each one is that of a source and lies
    /// beyond `present` and the window. A poll would find such a source written at any time.
    fn find_future_write(&self, after: Timestamp, present: Timestamp) -> Option<Timestamp> {
        let written = self.targets.iter().filter(|(_, state)| state.last_write > after);
        let get_future_write = |(_, state): &(_, &Collection)| {
            let is_future = state.kind == CollectionKind::Source
                && state.last_write > present
                && state.last_write >= self.revealed_upper;
            is_future.then_some(state.last_write)
        };
        written.map(get_future_write).min().flatten()
    }

    /// Refuses a time that a dropped target will never reach, or at which its name may stand for a
    /// successor. A source that was ahead keeps its times after the drop for its history version.
    fn check_reachable(&self, query: &Query, timestamp: Timestamp) -> Result<(), Rejection> {
        for ((id, state), target) in self.targets.iter().zip(&query.targets) {
            let Some(dropped_at) = state.dropped_at else { continue };
            let is_source = state.kind == CollectionKind::Source;
            if (is_source && timestamp >= state.source_upper)
                || (timestamp > dropped_at && !(is_source && target.history_version.is_some()))
            {
                return Err(build_dropped_rejection(*id));
            }
        }
        Ok(())
    }

    fn check_history(
        &self,
        view: &ReplicaView<'_>,
        query: &Query,
        last: Timestamp,
    ) -> Result<(), Error> {
        let first = query.updates_after.unwrap_or(last);
        for ((id, state), target) in self.targets.iter().zip(&query.targets) {
            check_history_version(view, *id, state, target.history_version, (first, last))?;
            if !(query.options.can_read_gaps && state.since <= first) {
                state.check_history(*id, first, last)?;
            }
            if query.options.includes_cancelled_rows {
                state.check_cancelled_rows(*id, first)?;
            }
        }
        Ok(())
    }
}

/// Returns whether a read of `source` beyond `present` could return a timestamp that will pass.
/// The last one of a closed source does not, but a listen also returns those of its rows.
fn may_reveal_future(source: &Collection, query: &Query, present: Timestamp) -> bool {
    let near_future = present.next()..=present + MAX_UNVERSIONED_LEAD;
    source.source_upper < Timestamp::MAX
        || (query.options.is_listen && near_future.contains(&source.last_write))
}

/// Returns `compacted` unless `version` is that of the collection, or is absent where the timeline
/// vouches for the times `first..=last`: no other history of the name has answered or will answer there.
fn check_history_version(
    view: &ReplicaView<'_>,
    id: CollectionId,
    state: &Collection,
    version: Option<u64>,
    (first, last): (Timestamp, Timestamp),
) -> Result<(), Error> {
    // After a restart, `current_timestamp` is far too low until the timeline has answered.
    let present = view.current_timestamp.max(view.partition.closed());
    // A read of a time that the source has not reached waits, since its writer may follow the timeline.
    let is_ahead = last > present + MAX_UNVERSIONED_LEAD && last < state.source_upper;
    let message = match version {
        Some(version) if version == state.get_history_version(view.cluster_id, id) => {
            return Ok(());
        }
        Some(version) => format!(
            "the history version is not that of collection {id}, which may have been created again, restored or recovered, so resolve it again and start with a new snapshot: history_version={version}"
        ),
        None if state.kind == CollectionKind::Table => return Ok(()),
        None if first >= state.get_unversioned_since() && !is_ahead => return Ok(()),
        None if state.is_derived => format!(
            "collection {id} is a view, which has no contents at an offset or before its creation, or was restored and needs its history version there: timestamp={first}"
        ),
        None => format!(
            "an offset, a time before the cluster's creation or a time ahead of the present needs the history version of collection {id}: timestamp={}",
            if is_ahead { last } else { first }
        ),
    };
    Err(Error::new(ErrorKind::Compacted, message))
}

pub fn build_dropped_rejection(id: CollectionId) -> Rejection {
    Rejection::Failed(Error::new(ErrorKind::NotFound, format!("collection {id} was dropped")))
}

impl ReplicaView<'_> {
    /// `request` is served only once `floor` is closed. An expired long poll takes whatever is readable.
    pub fn choose_step(
        &self,
        request: &ReadRequest,
        floor: Timestamp,
        is_expired: bool,
    ) -> Result<Step, Rejection> {
        let (Self { partition, revealed_closed, .. }, ReadRequest { time, query, .. }) =
            (self, request);
        let window = Window::new(partition, query, *revealed_closed)?;
        let after = query.updates_after;
        let freshest = window.source_upper.min(window.revealed_upper).previous();
        let timestamp = match (*time, after) {
            (ReadTime::At(timestamp), _) => timestamp,
            // Any later time is the latest too.
            (ReadTime::Latest, _) => floor.max(window.since).max(after.unwrap_or_default()),
            (ReadTime::Freshest, None) => window.find_freshest(query),
            (ReadTime::Freshest, Some(after)) => freshest.max(after.next()),
        };
        let options = query.options;
        // A listen delivers the updates up to a gap, and its next poll is refused.
        let timestamp = match after.filter(|_| options.is_listen && query.cursor.is_none()) {
            Some(after) => timestamp.min(window.find_time_before_gap(after)),
            None => timestamp,
        };
        // A dropped collection must not pass for the present one of the same name.
        let is_current = !matches!(*time, ReadTime::At(_)) && !options.is_listen;
        // A listen with a dropped target does not wait for a source, which may have stalled.
        let is_final = is_current || (options.is_listen && timestamp >= window.source_upper);
        if let Some(id) = window.dropped.filter(|_| is_final) {
            return Err(build_dropped_rejection(id));
        }
        window.check_reachable(query, timestamp)?;
        window.check_history(self, query, timestamp).map_err(Rejection::Failed)?;
        for (id, _) in &window.targets {
            partition.check_acceptance(*id).map_err(Rejection::Failed)?;
        }
        // A stale replica cannot close the floor, so it serves no collection that has been dropped.
        if *revealed_closed < floor && timestamp < window.source_upper {
            return Ok(Step::AwaitClosed(floor));
        }
        // The latest time orders later operations, so it is published even if no target is a table.
        let is_readable = timestamp < window.source_upper.min(window.revealed_upper)
            && (*time != ReadTime::Latest || timestamp <= self.published);
        let long_poll_after = after.filter(|_| *time == ReadTime::Freshest);
        let can_wait = !is_expired && window.dropped.is_none();
        if let Some(after) = long_poll_after.filter(|_| can_wait)
            && let Some(write) = window.find_future_write(after, self.current_timestamp)
        {
            return Ok(Step::AwaitClosed(write));
        }
        Ok(match (long_poll_after, is_readable) {
            (Some(after), false) if is_expired => Step::ReportProgress(after),
            (Some(after), _) if window.last_write <= after && can_wait => Step::AwaitWrite,
            (_, true) if after.is_some_and(|after| window.last_write <= after) => {
                Step::ReportProgress(timestamp)
            }
            (_, true) => Step::Serve(timestamp),
            (None, false) if timestamp >= window.source_upper => Step::AwaitSource(timestamp),
            (_, false) if timestamp >= window.source_upper => Step::AwaitAppend,
            (_, false) => Step::AwaitClosed(timestamp),
        })
    }

    /// Returns whether a target is being restored. The end of that refuses times which a replica
    /// takes for complete until then.
    pub fn has_hidden_target(&self, query: &Query) -> bool {
        let mut states = query.targets.iter().map(|it| self.partition.get_served(it.collection));
        states.any(|state| state.is_ok_and(Collection::is_hidden))
    }

    pub fn describe_delay(&self, query: &Query) -> Rejection {
        let partition = self.partition;
        let uppers = query.targets.iter().filter_map(|target| {
            let state = partition.get_served(target.collection).ok()?;
            Some((partition.get_upper(target.collection, state), target.collection))
        });
        let (upper, collection) = uppers.min().unwrap_or_default();
        Rejection::NotReady {
            reason: format!(
                "collection {collection} has not reached the read's time: upper={upper}"
            ),
        }
    }
}

#[cfg(test)]
mod tests {
    use std::time::Duration;

    use super::*;
    use crate::partition::Entry;

    #[test]
    fn require_no_history_version_for_past_time_before_timeline_is_known() {
        let (mut partition, closed) = (Partition::default(), Timestamp(1_800_000_000_000_000));
        partition.apply_entry(&Entry::new(closed, closed, Vec::new()), &mut Vec::new(), drop);
        let mut source = Collection::new(CollectionKind::Source, Duration::ZERO, closed);
        source.source_upper = Timestamp::MAX;
        let view = ReplicaView {
            cluster_id: 1,
            partition: &partition,
            current_timestamp: Timestamp(1),
            published: Timestamp::MIN,
            revealed_closed: Timestamp::MIN,
        };
        let ahead = closed + 2 * MAX_UNVERSIONED_LEAD;
        for (time, expected) in [(closed, Ok(())), (ahead, Err(ErrorKind::Compacted))] {
            let result = check_history_version(&view, CollectionId(1), &source, None, (time, time));
            assert_eq!(result.map_err(|error| error.kind), expected, "time={time}");
        }
    }
}
