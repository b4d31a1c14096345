//! Turns the frontiers that a node mirrors into frames for its subscribers.
//!
//! A subscriber has a cursor in each of its partitions and no queue, so a congested one costs little
//! and gets the newest state when it drains. Frames leave in rounds. A commit on a subscribed table
//! makes its partition *urgent*, and the next round has only those. The others wait for a *paced* round.

mod change_log;
mod cursor;
mod cursor_set;
mod demand;
mod partition;

use std::collections::{BTreeMap, BTreeSet};
use std::ops::RangeInclusive;
use std::time::Duration;

use jovial_proto::Rejection;
use jovial_proto::frontier::{
    FrontierFrame, FrontierRequest, PartitionSubscription, ReplacedStream,
};
use jovial_types::{CollectionId, GroupId};
use rustc_hash::FxHashMap;

use self::cursor::Cursor;
use self::cursor_set::CursorIndex;
use self::demand::DemandTracker;
use self::partition::PublishedPartition;
use super::{FrontierDemand, FrontierUpdate};
use crate::{Caller, ConnectionId, Monotonic};

/// The shortest interval between paced rounds.
const MIN_PACED_INTERVAL: Duration = Duration::from_millis(50);
/// The longest interval between frames, so that a subscriber can detect a dead node.
const KEEPALIVE_INTERVAL: Duration = Duration::from_millis(400);
/// Between those bounds, a node sends one paced frame in this time.
const PACED_FRAME_SPACING: Duration = Duration::from_millis(1);
/// How often the demand is compared with the cursors.
const DEMAND_CHECK_INTERVAL: Duration = Duration::from_secs(1);

type Partitions = FxHashMap<GroupId, PublishedPartition>;

#[derive(Debug)]
struct Subscriber {
    /// In order of partition.
    cursors: Vec<(GroupId, CursorIndex)>,
    urgent_cursors: Vec<(GroupId, CursorIndex)>,
    /// The next frame has every partition that has changed.
    needs_full_frame: bool,
    /// The next round has a frame for it, even an empty one.
    is_due: bool,
    is_congested: bool,
    /// Before the first frame, the time of the first paced round.
    last_frame_at: Option<Monotonic>,
}

impl Subscriber {
    /// One that has just had a frame will probably have another, so its paced changes wait one round.
    fn begin_paced_round(&mut self, now: Monotonic, interval: Duration, partitions: &Partitions) {
        let silence = now.saturating_sub(*self.last_frame_at.get_or_insert(now));
        let has_news = has_news(&self.cursors, partitions);
        self.is_due |= silence + interval > KEEPALIVE_INTERVAL
            || has_news && (self.needs_full_frame || silence >= interval / 2);
        self.needs_full_frame |= has_news;
    }

    fn build_frame(&mut self, now: Monotonic, partitions: &mut Partitions) -> FrontierFrame {
        let is_full = std::mem::take(&mut self.needs_full_frame);
        let cursors = if is_full { &self.cursors } else { &self.urgent_cursors };
        let mut frame = FrontierFrame { partitions: Vec::with_capacity(cursors.len()) };
        for (id, index) in cursors {
            frame.partitions.extend(get_partition(partitions, *id).take_frontier(*id, *index));
        }
        self.urgent_cursors.clear();
        (self.is_due, self.last_frame_at) = (false, Some(now));
        frame
    }
}

fn has_news(cursors: &[(GroupId, CursorIndex)], partitions: &Partitions) -> bool {
    cursors.iter().any(|(id, index)| partitions[id].has_news(*index))
}

fn get_partition(partitions: &mut Partitions, id: GroupId) -> &mut PublishedPartition {
    partitions.get_mut(&id).expect("a partition outlives its cursors")
}

/// The frontier publisher of one node.
#[derive(Debug, Default)]
pub struct Publisher {
    /// Those of `demand`.
    partitions: Partitions,
    demand: DemandTracker,
    subscribers: BTreeMap<Caller, Subscriber>,
    /// A subscriber that is not congested may be due.
    is_round_due: bool,
    round_count: usize,
    last_round_at: Monotonic,
    next_paced_round_at: Monotonic,
    next_demand_check_at: Monotonic,
}

impl Publisher {
    pub fn subscriber_count(&self) -> usize {
        self.subscribers.len()
    }

    /// Returns whether it has neither a subscriber nor a demand that must time out.
    pub fn is_idle(&self) -> bool {
        self.subscribers.is_empty() && self.partitions.is_empty()
    }

    /// Returns the argument for `DataPlane::set_frontier_demand`, if it has changed. Call it after `poll`.
    pub fn take_demand(&mut self) -> Option<FrontierDemand> {
        self.demand.take_demand()
    }

    /// Loads what `apply_update` will read into the CPU's cache. Calls for many updates overlap their misses.
    pub fn prefetch_update(&self, update: &FrontierUpdate) {
        if let Some(partition) = self.partitions.get(&update.partition) {
            partition.prefetch_collections(update.committed_tables.iter().copied());
        }
    }

    pub fn apply_update(&mut self, update: FrontierUpdate) {
        let id = update.partition;
        let Some(partition) = self.partitions.get_mut(&id) else { return };
        partition.apply_update(update, |caller, index| {
            let subscriber = self.subscribers.get_mut(&caller).expect("a cursor has a subscriber");
            subscriber.urgent_cursors.push((id, index));
            subscriber.is_due = true;
            self.is_round_due |= !subscriber.is_congested;
        });
    }

    /// Starts or ends a stream of frames. A new one reports each of `masked_collections` as departed,
    /// even if a partition serves it.
    pub fn handle_request(
        &mut self,
        caller: Caller,
        request: FrontierRequest,
        masked_collections: &BTreeSet<CollectionId>,
    ) -> Result<(), Rejection> {
        match request {
            FrontierRequest::Subscribe { partitions, include_sinces } => {
                self.subscribe(caller, partitions, include_sinces, masked_collections)
            }
            FrontierRequest::Resubscribe { partitions, include_sinces, replaced } => {
                let retained = self.take_over_cursors(caller, replaced)?;
                self.start_stream(
                    (caller, retained),
                    partitions,
                    include_sinces,
                    masked_collections,
                )
            }
            FrontierRequest::Unsubscribe { subscription } => {
                self.unsubscribe(Caller { request_id: subscription, ..caller })
            }
        }
        Ok(())
    }

    pub(crate) fn subscribe(
        &mut self,
        caller: Caller,
        partitions: Vec<PartitionSubscription>,
        include_sinces: bool,
        masked_collections: &BTreeSet<CollectionId>,
    ) {
        self.start_stream((caller, BTreeMap::new()), partitions, include_sinces, masked_collections)
    }

    /// `partitions` are added to `cursors`, or replace them.
    fn start_stream(
        &mut self,
        (caller, mut cursors): (Caller, BTreeMap<GroupId, CursorIndex>),
        partitions: Vec<PartitionSubscription>,
        include_sinces: bool,
        masked_collections: &BTreeSet<CollectionId>,
    ) {
        self.unsubscribe(caller);
        for PartitionSubscription { partition: id, version, collections } in partitions {
            self.demand.record_use(self.next_demand_check_at, id, include_sinces);
            let lists = collections.into_iter().partition(|id| !masked_collections.contains(id));
            let cursor = Cursor::new(caller, lists, version, include_sinces);
            let index = self.partitions.entry(id).or_default().add_cursor(cursor);
            self.remove_cursors(cursors.insert(id, index).map(|earlier| (id, earlier)));
        }
        let cursors = Vec::from_iter(cursors);
        for (id, _) in &cursors {
            get_partition(&mut self.partitions, *id).apply_queued_changes();
        }
        let subscriber = Subscriber {
            urgent_cursors: Vec::new(),
            needs_full_frame: true,
            is_due: has_news(&cursors, &self.partitions),
            is_congested: false,
            last_frame_at: None,
            cursors,
        };
        self.subscribers.insert(caller, subscriber);
        self.is_round_due = true;
    }

    /// Ends the stream `replaced`, and returns the cursors that `caller` retains.
    fn take_over_cursors(
        &mut self,
        caller: Caller,
        mut replaced: ReplacedStream,
    ) -> Result<BTreeMap<GroupId, CursorIndex>, Rejection> {
        let earlier =
            self.subscribers.remove(&Caller { request_id: replaced.subscription, ..caller });
        let earlier = earlier.ok_or_else(|| reject_unknown_stream(&replaced))?;
        replaced.retained_partitions.sort_unstable();
        let (retained, removed): (BTreeMap<_, _>, _) = (earlier.cursors.into_iter())
            .partition(|(id, _)| replaced.retained_partitions.binary_search(id).is_ok());
        self.remove_cursors(removed);
        for (id, index) in &retained {
            get_partition(&mut self.partitions, *id).reassign_cursor(*index, caller);
        }
        Ok(retained)
    }

    fn unsubscribe(&mut self, caller: Caller) {
        let subscriber = self.subscribers.remove(&caller);
        self.remove_cursors(subscriber.into_iter().flat_map(|it| it.cursors));
    }

    fn remove_cursors(&mut self, cursors: impl IntoIterator<Item = (GroupId, CursorIndex)>) {
        for (id, index) in cursors {
            let partition = get_partition(&mut self.partitions, id);
            partition.remove_cursor(index);
            // It may not exist, and only the cursors count toward a connection's limits.
            if partition.is_empty() {
                self.partitions.remove(&id);
                self.demand.remove_partition(id);
            }
        }
    }

    pub fn close_connection(&mut self, connection: ConnectionId) {
        while let Some((&caller, _)) = self.subscribers.range(get_caller_range(connection)).next() {
            self.unsubscribe(caller);
        }
    }

    /// Stops or resumes frames to a connection whose send buffer is full.
    pub fn set_congested(&mut self, connection: ConnectionId, is_congested: bool) {
        for (_, subscriber) in self.subscribers.range_mut(get_caller_range(connection)) {
            subscriber.is_congested = is_congested;
        }
        self.is_round_due |= !is_congested;
    }

    /// Adds the frames that are due to `frames`, unless the latest round was less than
    /// `min_round_interval` ago. Each must be delivered, or its connection closed. Returns the latest
    /// time for the next call.
    pub fn poll(
        &mut self,
        now: Monotonic,
        min_round_interval: Duration,
        frames: &mut Vec<(Caller, FrontierFrame)>,
    ) -> Monotonic {
        if now >= self.next_demand_check_at {
            self.next_demand_check_at = now + DEMAND_CHECK_INTERVAL;
            self.check_demand(now);
        }
        if self.subscribers.is_empty() {
            self.is_round_due = false;
            return self.next_demand_check_at;
        }
        if now >= self.next_paced_round_at {
            self.begin_paced_round(now);
        }
        let next_round_at = self.last_round_at + min_round_interval;
        if self.is_round_due && now < next_round_at {
            return next_round_at;
        }
        if std::mem::take(&mut self.is_round_due) {
            self.build_round(now, frames);
        }
        self.next_paced_round_at
    }

    fn begin_paced_round(&mut self, now: Monotonic) {
        let interval = PACED_FRAME_SPACING * self.subscribers.len() as u32;
        let interval = interval.clamp(MIN_PACED_INTERVAL, KEEPALIVE_INTERVAL);
        self.next_paced_round_at = now + interval;
        self.partitions.values_mut().for_each(PublishedPartition::apply_queued_changes);
        for subscriber in self.subscribers.values_mut() {
            subscriber.begin_paced_round(now, interval, &self.partitions);
            self.is_round_due |= subscriber.is_due && !subscriber.is_congested;
        }
    }

    fn build_round(&mut self, now: Monotonic, frames: &mut Vec<(Caller, FrontierFrame)>) {
        let start = frames.len();
        for (caller, subscriber) in &mut self.subscribers {
            if subscriber.is_due && !subscriber.is_congested {
                frames.push((*caller, subscriber.build_frame(now, &mut self.partitions)));
            }
        }
        // Sending takes a while, so subscribers take turns to be last.
        (self.round_count, self.last_round_at) = (self.round_count + 1, now);
        let offset = self.round_count.checked_rem(frames.len() - start).unwrap_or(0);
        frames[start..].rotate_left(offset);
    }

    /// Forgets the partitions and the sinces that no subscriber has used lately.
    fn check_demand(&mut self, now: Monotonic) {
        self.partitions.retain(|id, partition| {
            if let Some(include_sinces) = partition.iter_cursors().map(|it| it.include_sinces).max()
            {
                self.demand.record_use(now, *id, include_sinces);
            }
            let include_sinces = self.demand.expire_demand(now, *id);
            if include_sinces == Some(false) {
                partition.forget_sinces();
            }
            include_sinces.is_some()
        });
    }
}

/// Answers a subscription that replaces a stream which was rejected. The client then sends a whole one.
pub fn reject_unknown_stream(replaced: &ReplacedStream) -> Rejection {
    let id = replaced.subscription;
    Rejection::NotReady { reason: format!("the replaced stream has ended: subscription={id}") }
}

fn get_caller_range(connection: ConnectionId) -> RangeInclusive<Caller> {
    Caller::new(connection, 0)..=Caller::new(connection, u64::MAX)
}

#[cfg(test)]
mod tests;
