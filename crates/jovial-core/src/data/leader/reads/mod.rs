//! Decides when, and at which timestamp, each read is served.
//!
//! A read is served at `t` only if `since <= t < upper` for every target, and, if any target is a
//! table, lacks a history version or stops at the present, `t` is published. Both hold on a deposed leader too, so serving needs no quorum.
//! `revealed_closed` is the leader's closed timestamp, which is published and may be ahead of the log.

mod writers;

use std::collections::{BTreeMap, BTreeSet};
use std::time::Duration;

use jovial_proto::Rejection;
use jovial_proto::data::DataResponse;
use jovial_proto::read::{
    MAX_UNVERSIONED_LEAD, Query, ReadPage, ReadRequest, ReadTime, find_readable_timestamp,
};
use jovial_types::{CollectionId, CollectionKind, Error, ErrorKind, GroupId, Timestamp};

use self::writers::{WaitingWriter, WaitingWriters};
use super::Context;
use crate::data::outbox::Outgoing;
use crate::partition::{Collection, Partition};
use crate::{Caller, Monotonic, Output};

const MAX_WAIT: Duration = Duration::from_secs(5);
/// How often a read of a table at a future time checks whether the present has reached it.
const FUTURE_CHECK_INTERVAL: Duration = Duration::from_millis(20);
/// A read further ahead of the present is not reported to writers, who cannot hasten it. A lesser
/// lead may be a difference between the nodes' estimates.
const MAX_REPORTED_LEAD: Duration = Duration::from_millis(100);

#[derive(Debug)]
struct WaitingRead {
    caller: Caller,
    time: ReadTime,
    /// A floor whose read began after the request arrived, or `MIN` if the request needs none.
    floor: Timestamp,
    query: Query,
    deadline: Monotonic,
    /// The timestamp that it waits for a source to reach, if writers are told of it.
    awaited: Option<Timestamp>,
}

enum Step {
    Serve(Timestamp),
    /// There is no update to read through this timestamp.
    ReportProgress(Timestamp),
    /// Wait until the closed timestamp reaches this time, and is published.
    AwaitClosed(Timestamp),
    /// Wait for a write to a target.
    AwaitWrite,
    /// Wait for appends that make this time readable.
    AwaitSource(Timestamp),
}

/// The frontiers of all targets of a read together.
struct Window<'a> {
    targets: Vec<(CollectionId, &'a Collection)>,
    since: Timestamp,
    source_upper: Timestamp,
    /// The lowest upper of a table, capped by what is published. That also caps a source without a
    /// history version.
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
        published: Timestamp,
    ) -> Result<Self, Rejection> {
        let (mut since, mut last_write) = (Timestamp::MIN, Timestamp::MIN);
        let (mut source_upper, mut revealed_upper) = (Timestamp::MAX, Timestamp::MAX);
        let (mut targets, mut dropped) = (Vec::with_capacity(query.targets.len()), None);
        for target in &query.targets {
            let state = partition.get_served(target.collection).map_err(Rejection::Refused)?;
            match state.kind {
                CollectionKind::Source => {
                    let last = state.dropped_at.filter(|_| query.options.is_listen);
                    let end = last.map_or(Timestamp::MAX, Timestamp::next);
                    source_upper = source_upper.min(state.source_upper).min(end);
                    if target.history_version.is_none() {
                        revealed_upper = revealed_upper.min(published.next());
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
        context: &Context<'_>,
        closed: Timestamp,
        query: &Query,
        last: Timestamp,
    ) -> Result<(), Error> {
        let first = query.updates_after.unwrap_or(last);
        for ((id, state), target) in self.targets.iter().zip(&query.targets) {
            check_history_version(
                context,
                closed,
                *id,
                state,
                target.history_version,
                (first, last),
            )?;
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

/// Returns `compacted` unless `version` is that of the collection, or is absent where the timeline
/// vouches for the times `first..=last`: no other history of the name has answered or will answer there.
fn check_history_version(
    context: &Context<'_>,
    closed: Timestamp,
    id: CollectionId,
    state: &Collection,
    version: Option<u64>,
    (first, last): (Timestamp, Timestamp),
) -> Result<(), Error> {
    // After a restart, `current_timestamp` is far too low until the timeline has answered.
    let present = context.current_timestamp.max(closed);
    // A read of a time that the source has not reached waits, since its writer may follow the timeline.
    let is_ahead = last > present + MAX_UNVERSIONED_LEAD && last < state.source_upper;
    let message = match version {
        Some(version) if version == state.get_history_version(context.cluster_id, id) => {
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

fn build_dropped_rejection(id: CollectionId) -> Rejection {
    Rejection::Failed(Error::new(ErrorKind::NotFound, format!("collection {id} was dropped")))
}

impl WaitingRead {
    fn choose_step(
        &self,
        partition: &Partition,
        context: &Context<'_>,
        revealed_closed: Timestamp,
        is_expired: bool,
    ) -> Result<Step, Rejection> {
        let window = Window::new(partition, &self.query, revealed_closed, context.published)?;
        let after = self.query.updates_after;
        let freshest = window.source_upper.min(window.revealed_upper).previous();
        let timestamp = match (self.time, after) {
            (ReadTime::At(timestamp), _) => timestamp,
            // Any later time is the latest too.
            (ReadTime::Latest, _) => self.floor.max(window.since).max(after.unwrap_or_default()),
            (ReadTime::Freshest, None) => window.find_freshest(&self.query),
            (ReadTime::Freshest, Some(after)) => freshest.max(after.next()),
        };
        let options = self.query.options;
        // A listen delivers the updates up to a gap, and its next poll is refused.
        let timestamp = match after.filter(|_| options.is_listen && self.query.cursor.is_none()) {
            Some(after) => timestamp.min(window.find_time_before_gap(after)),
            None => timestamp,
        };
        // A dropped collection must not pass for the present one of the same name.
        let is_current = !matches!(self.time, ReadTime::At(_)) && !options.is_listen;
        // A listen with a dropped target does not wait for a source, which may have stalled.
        let is_final = is_current || (options.is_listen && timestamp >= window.source_upper);
        if let Some(id) = window.dropped.filter(|_| is_final) {
            return Err(build_dropped_rejection(id));
        }
        window.check_reachable(&self.query, timestamp)?;
        window
            .check_history(context, partition.closed(), &self.query, timestamp)
            .map_err(Rejection::Failed)?;
        for (id, _) in &window.targets {
            partition.check_acceptance(*id).map_err(Rejection::Failed)?;
        }
        // A deposed leader cannot close the floor, so it serves no collection that has been dropped.
        if revealed_closed < self.floor && timestamp < window.source_upper {
            return Ok(Step::AwaitClosed(self.floor));
        }
        // The latest time orders later operations, so it is published even if no target is a table.
        let is_readable = timestamp < window.source_upper.min(window.revealed_upper)
            && (self.time != ReadTime::Latest || timestamp <= context.published);
        let long_poll_after = after.filter(|_| self.time == ReadTime::Freshest);
        let can_wait = !is_expired && window.dropped.is_none();
        if let Some(after) = long_poll_after.filter(|_| can_wait)
            && let Some(write) = window.find_future_write(after, context.current_timestamp)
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
            (_, false) if timestamp >= window.source_upper => Step::AwaitWrite,
            (_, false) => Step::AwaitClosed(timestamp),
        })
    }

    fn describe_delay(&self, partition: &Partition) -> Rejection {
        let uppers = self.query.targets.iter().filter_map(|target| {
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

#[derive(Debug, Default)]
pub struct Reads {
    next_id: u64,
    /// Reads that are checked on the next poll.
    active: Vec<WaitingRead>,
    /// Reads that are checked when `progress` changes, or at `next_check_at`.
    awaiting_closed: Vec<WaitingRead>,
    /// The applied log index and `revealed_closed` at the latest poll.
    progress: (u64, Timestamp),
    /// Reads that are checked only after a write to one of their targets, or at their deadline.
    parked: BTreeMap<u64, WaitingRead>,
    parked_by_collection: BTreeSet<(CollectionId, u64)>,
    parked_by_deadline: BTreeSet<(Monotonic, u64)>,
    next_check_at: Option<Monotonic>,
    /// Writers that are checked on the next poll.
    new_writers: Vec<WaitingWriter>,
    writers: WaitingWriters,
}

impl Reads {
    pub fn add_read(
        &mut self,
        now: Monotonic,
        caller: Caller,
        request: ReadRequest,
        floor: Timestamp,
    ) {
        let ReadRequest { time, query, max_wait, .. } = request;
        let deadline = now + max_wait.min(MAX_WAIT);
        let read = WaitingRead { caller, time, floor, query, deadline, awaited: None };
        self.active.push(read);
    }

    /// Answers `caller` when a read waits for `source` to reach a timestamp above `above`.
    pub fn add_writer(
        &mut self,
        now: Monotonic,
        caller: Caller,
        source: CollectionId,
        above: Timestamp,
        max_wait: Duration,
    ) {
        let deadline = now + max_wait.min(MAX_WAIT);
        self.new_writers.push(WaitingWriter { caller, source, above, deadline });
    }

    pub fn has_parked(&self) -> bool {
        !self.parked.is_empty()
    }

    pub fn has_parked_on(&self, collection: CollectionId) -> bool {
        self.parked_by_collection.range((collection, 0)..=(collection, u64::MAX)).next().is_some()
    }

    pub fn get_deadline(&self) -> Option<Monotonic> {
        self.parked_by_deadline
            .first()
            .map(|(deadline, _)| *deadline)
            .into_iter()
            .chain(self.next_check_at)
            .chain(self.writers.get_deadline())
            .min()
    }

    fn park_read(&mut self, read: WaitingRead) {
        self.next_id += 1;
        self.parked_by_collection
            .extend(read.query.targets.iter().map(|target| (target.collection, self.next_id)));
        self.parked_by_deadline.insert((read.deadline, self.next_id));
        self.parked.insert(self.next_id, read);
    }

    fn unpark_read(&mut self, id: u64) {
        let read = self.parked.remove(&id).expect("the indexes name parked reads");
        for target in &read.query.targets {
            self.parked_by_collection.remove(&(target.collection, id));
        }
        self.parked_by_deadline.remove(&(read.deadline, id));
        self.active.push(read);
    }

    pub fn wake_readers(&mut self, collection: CollectionId) {
        while let Some(&(_, id)) =
            self.parked_by_collection.range((collection, 0)..=(collection, u64::MAX)).next()
        {
            self.unpark_read(id);
        }
    }

    /// Serves the reads that are ready. Returns the closed timestamp that the others need.
    pub fn serve_reads(
        &mut self,
        context: &mut Context<'_>,
        group: GroupId,
        partition: &Partition,
        version: u64,
        revealed_closed: Timestamp,
    ) -> Timestamp {
        while let Some(&(_, id)) =
            self.parked_by_deadline.first().filter(|(deadline, _)| context.now >= *deadline)
        {
            self.unpark_read(id);
        }
        let mut required_closed = Timestamp::MIN;
        let progress = (version, revealed_closed);
        if std::mem::replace(&mut self.progress, progress) != progress
            || self.next_check_at.is_some_and(|check_at| context.now >= check_at)
        {
            self.active.append(&mut self.awaiting_closed);
            self.next_check_at = None;
        }
        for read in std::mem::take(&mut self.active) {
            let is_expired = context.now >= read.deadline;
            let step = read.choose_step(partition, context, revealed_closed, is_expired);
            if let Ok(Step::AwaitClosed(timestamp)) = step
                && timestamp <= context.current_timestamp
            {
                required_closed = required_closed.max(timestamp);
            }
            match step {
                Ok(Step::Serve(timestamp)) => context.outputs.push(Output::Read {
                    caller: read.caller,
                    group,
                    timestamp,
                    query: read.query,
                    permit: None,
                }),
                Ok(Step::ReportProgress(timestamp)) => {
                    let page = ReadPage { timestamp, ..ReadPage::default() };
                    context.outbox.send(Outgoing::Reply(read.caller, Ok(DataResponse::Page(page))));
                }
                // The error reveals a drop, which every later floor must be above.
                Err(Rejection::Failed(error)) if error.kind == ErrorKind::NotFound => {
                    let reply = Outgoing::Reply(read.caller, Err(Rejection::Failed(error)));
                    context.outbox.send_when_published(context.now, partition.closed(), reply);
                }
                Err(rejection) => context.outbox.reject(read.caller, rejection),
                Ok(_) if is_expired => {
                    context.outbox.reject(read.caller, read.describe_delay(partition))
                }
                Ok(Step::AwaitWrite) => self.park_read(read),
                Ok(Step::AwaitSource(timestamp)) => {
                    self.await_sources(context, partition, read, timestamp);
                }
                Ok(Step::AwaitClosed(timestamp)) => {
                    let mut check_at = read.deadline;
                    if timestamp > context.current_timestamp {
                        check_at = check_at.min(
                            context.now
                                + timestamp
                                    .duration_since(context.current_timestamp)
                                    .min(FUTURE_CHECK_INTERVAL),
                        );
                    }
                    self.next_check_at =
                        Some(self.next_check_at.map_or(check_at, |earlier| earlier.min(check_at)));
                    self.awaiting_closed.push(read);
                }
            }
        }
        self.serve_writers(context, partition);
        required_closed
    }

    fn await_sources(
        &mut self,
        context: &mut Context<'_>,
        partition: &Partition,
        mut read: WaitingRead,
        timestamp: Timestamp,
    ) {
        read.awaited =
            (timestamp <= context.current_timestamp + MAX_REPORTED_LEAD).then_some(timestamp);
        for target in read.query.targets.iter().filter(|_| read.awaited.is_some()) {
            let state = partition.get_served(target.collection);
            if state.is_ok_and(|state| state.source_upper <= timestamp) {
                self.writers.report_reader(context.outbox, target.collection, timestamp);
            }
        }
        self.park_read(read);
    }

    fn serve_writers(&mut self, context: &mut Context<'_>, partition: &Partition) {
        for writer in std::mem::take(&mut self.new_writers) {
            let source = writer.source;
            let readers = self.parked_by_collection.range((source, 0)..=(source, u64::MAX));
            let awaited = readers.filter_map(|(_, id)| self.parked[id].awaited).max();
            match (partition.get_served(source), awaited.filter(|it| *it > writer.above)) {
                (Err(refusal), _) => {
                    context.outbox.reject(writer.caller, Rejection::Refused(refusal))
                }
                (Ok(state), _) if state.is_dropped() => {
                    context.outbox.reject(writer.caller, build_dropped_rejection(source))
                }
                (Ok(_), Some(timestamp)) => writer.answer(context.outbox, timestamp),
                (Ok(_), None) => self.writers.insert(writer),
            }
        }
        self.writers.answer_expired(context.outbox, context.now);
    }

    pub fn into_callers(self) -> impl Iterator<Item = Caller> {
        let writers = self.new_writers.into_iter().chain(self.writers.into_values());
        self.active
            .into_iter()
            .chain(self.awaiting_closed)
            .chain(self.parked.into_values())
            .map(|read| read.caller)
            .chain(writers.map(|writer| writer.caller))
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::data::outbox::Outbox;

    #[test]
    fn require_no_history_version_for_past_time_before_timeline_is_known() {
        let closed = Timestamp(1_800_000_000_000_000);
        let mut source = Collection::new(CollectionKind::Source, Duration::ZERO, closed);
        source.source_upper = Timestamp::MAX;
        let context = Context {
            cluster_id: 1,
            now: Monotonic::ZERO,
            current_timestamp: Timestamp(1),
            published: Timestamp::MIN,
            is_distant: false,
            cluster_version: jovial_types::ClusterVersion::LATEST,
            outbox: &mut Outbox::default(),
            outputs: &mut Vec::new(),
        };
        let ahead = closed + 2 * MAX_UNVERSIONED_LEAD;
        for (time, expected) in [(closed, Ok(())), (ahead, Err(ErrorKind::Compacted))] {
            let result = check_history_version(
                &context,
                closed,
                CollectionId(1),
                &source,
                None,
                (time, time),
            );
            assert_eq!(result.map_err(|error| error.kind), expected, "time={time}");
        }
    }
}
