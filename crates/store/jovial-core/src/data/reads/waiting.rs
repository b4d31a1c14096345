//! The reads that a replica has not answered, by the event that they wait for.

use std::collections::{BTreeMap, BTreeSet, VecDeque};

use jovial_proto::read::ReadRequest;
use jovial_types::{CollectionId, Timestamp};

use crate::{Caller, Monotonic};

#[derive(Debug)]
pub struct WaitingRead {
    pub caller: Caller,
    pub request: ReadRequest,
    /// It must be closed first. If the request needs a floor, its read began after the request arrived.
    pub floor: Timestamp,
    pub arrived_at: Monotonic,
    pub deadline: Monotonic,
    /// The timestamp that it waits for a source to reach, if writers are told of it.
    pub awaited: Option<Timestamp>,
}

#[derive(Debug, Default)]
pub struct WaitingReads {
    last_id: u64,
    /// Reads that are checked on the next poll.
    active: VecDeque<WaitingRead>,
    /// Reads that are checked when `progress` changes, or at `next_check_at`.
    awaiting_progress: Vec<WaitingRead>,
    /// The applied log index and the revealed closed timestamp at the latest poll.
    progress: (u64, Timestamp),
    next_check_at: Option<Monotonic>,
    /// Reads that are checked only after a write to one of their targets, or at their deadline.
    parked: BTreeMap<u64, WaitingRead>,
    parked_by_collection: BTreeSet<(CollectionId, u64)>,
    parked_by_deadline: BTreeSet<(Monotonic, u64)>,
}

impl WaitingReads {
    pub fn is_empty(&self) -> bool {
        self.active.is_empty() && self.awaiting_progress.is_empty() && self.parked.is_empty()
    }

    pub fn has_parked(&self) -> bool {
        !self.parked.is_empty()
    }

    fn iter_parked_ids(&self, collection: CollectionId) -> impl Iterator<Item = u64> {
        self.parked_by_collection.range((collection, 0)..=(collection, u64::MAX)).map(|it| it.1)
    }

    pub fn iter_parked_on(&self, collection: CollectionId) -> impl Iterator<Item = &WaitingRead> {
        self.iter_parked_ids(collection).map(|id| &self.parked[&id])
    }

    pub fn get_deadline(&self) -> Option<Monotonic> {
        let parked = self.parked_by_deadline.first().map(|(deadline, _)| *deadline);
        parked.into_iter().chain(self.next_check_at).min()
    }

    pub fn push_active(&mut self, read: WaitingRead) {
        self.active.push_back(read);
    }

    pub fn pop_active(&mut self) -> Option<WaitingRead> {
        self.active.pop_front()
    }

    pub fn await_progress(&mut self, read: WaitingRead, check_at: Monotonic) {
        self.next_check_at = Some(self.next_check_at.map_or(check_at, |it| it.min(check_at)));
        self.awaiting_progress.push(read);
    }

    pub fn park_read(&mut self, read: WaitingRead) {
        self.last_id += 1;
        let targets = read.request.query.targets.iter();
        self.parked_by_collection.extend(targets.map(|target| (target.collection, self.last_id)));
        self.parked_by_deadline.insert((read.deadline, self.last_id));
        self.parked.insert(self.last_id, read);
    }

    fn unpark_read(&mut self, id: u64) {
        let read = self.parked.remove(&id).expect("the indexes name parked reads");
        for target in &read.request.query.targets {
            self.parked_by_collection.remove(&(target.collection, id));
        }
        self.parked_by_deadline.remove(&(read.deadline, id));
        self.active.push_back(read);
    }

    pub fn wake_reads(&mut self, collection: CollectionId) {
        while let Some(id) = { self.iter_parked_ids(collection).next() } {
            self.unpark_read(id);
        }
    }

    /// Activates the reads whose time has come, and those that wait for a change of `progress`.
    pub fn wake_due(&mut self, now: Monotonic, progress: (u64, Timestamp)) {
        while let Some(&(_, id)) = self.parked_by_deadline.first().filter(|it| now >= it.0) {
            self.unpark_read(id);
        }
        if std::mem::replace(&mut self.progress, progress) != progress
            || self.next_check_at.is_some_and(|check_at| now >= check_at)
        {
            self.active.extend(self.awaiting_progress.drain(..));
            self.next_check_at = None;
        }
    }

    pub fn wake_all(&mut self) {
        self.wake_due(Monotonic::MAX, self.progress);
    }
}
