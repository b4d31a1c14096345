//! Checks on what no client can see. A violation panics at the event that causes it.

use std::cell::RefCell;
use std::rc::Rc;

use bytes::Bytes;
use jovial_core::list_decided_timestamps;
use jovial_core::replica::{EntryKind, GroupLog, GroupWrite, Position};
use jovial_types::{CollectionId, GroupId, NodeId, Rows, Timestamp};
use rustc_hash::{FxHashMap, FxHashSet};

use crate::counter::Ledger;

#[derive(Default)]
pub struct Invariants {
    entries: FxHashMap<(GroupId, u64, u64), Bytes>,
    committed_terms: FxHashMap<(GroupId, u64), u64>,
    /// The highest upper of each collection that a client has seen.
    revealed_uppers: FxHashMap<CollectionId, Timestamp>,
    /// `revealed_uppers` when a partition first proposed a commit decision with this timestamp.
    uppers_at_decision: FxHashMap<(GroupId, Timestamp), FxHashMap<CollectionId, Timestamp>>,
    /// The highest timestamp at which a client has read each collection.
    read_timestamps: FxHashMap<CollectionId, Timestamp>,
    /// Each timestamp that a client has named in a read of a collection.
    requested_reads: FxHashSet<(CollectionId, Timestamp)>,
    /// The value and diff of each update that some replica has applied. Clients never repeat a pair.
    applied_updates: FxHashSet<(Vec<u8>, i64)>,
    pub ledger: Rc<RefCell<Ledger>>,
    pub snapshot_count: u64,
    pub archive_load_count: u64,
    pub reported_reader_count: u64,
}

impl Invariants {
    /// Checks that a term has one entry at each index, and that a committed entry never changes.
    pub fn check_log(
        &mut self,
        node: NodeId,
        write: &GroupWrite,
        previous_commit: u64,
        log: &GroupLog,
    ) {
        if self.ledger.borrow().is_loss_accepted {
            return;
        }
        let group = write.group;
        for entry in &write.entries {
            let Position { term, index } = entry.position();
            let first =
                self.entries.entry((group, term, index)).or_insert_with(|| entry.data.clone());
            assert!(
                *first == entry.data,
                "a term had two leaders: group={group}, term={term}, index={index}, node={node}"
            );
        }
        let unchecked = log.entries.iter().rev().take_while(|entry| entry.index > previous_commit);
        for Position { term, index } in
            unchecked.map(|entry| entry.position()).filter(|it| it.index <= log.state.commit)
        {
            let first_term = *self.committed_terms.entry((group, index)).or_insert(term);
            assert!(
                first_term == term,
                "a committed entry was replaced: group={group}, index={index}, terms={first_term} and {term}, node={node}"
            );
        }
    }

    pub fn record_upper(&mut self, collection: CollectionId, upper: Timestamp) {
        let revealed = self.revealed_uppers.entry(collection).or_default();
        *revealed = upper.max(*revealed);
    }

    pub fn record_read(&mut self, collection: CollectionId, timestamp: Timestamp) {
        let highest = self.read_timestamps.entry(collection).or_default();
        *highest = timestamp.max(*highest);
    }

    pub fn record_read_request(&mut self, collection: CollectionId, timestamp: Timestamp) {
        self.requested_reads.insert((collection, timestamp));
    }

    /// Checks that `awaited`, an answer to `AwaitReader`, is `above` or the higher timestamp of a read.
    pub fn check_reported_reader(
        &mut self,
        source: CollectionId,
        above: Timestamp,
        awaited: Timestamp,
    ) {
        let is_reader = awaited > above && self.requested_reads.contains(&(source, awaited));
        assert!(
            is_reader || awaited == above,
            "a writer was told of a read that does not wait: source={source}, above={above}, awaited={awaited}"
        );
        self.reported_reader_count += u64::from(is_reader);
    }

    /// Must see each write to a partition's log when it is issued, before it is synced.
    pub fn record_decisions(&mut self, write: &GroupWrite) {
        let commands = write.entries.iter().filter(|entry| entry.kind == EntryKind::Command);
        for timestamp in commands.flat_map(|entry| list_decided_timestamps(&entry.data)) {
            let uppers = self.uppers_at_decision.entry((write.group, timestamp));
            uppers.or_insert_with(|| self.revealed_uppers.clone());
        }
    }

    /// Checks that no update is added below an upper that was revealed. An update of a transaction
    /// with several participants is added when its decision is first proposed, since the votes are
    /// durable by then, and any other when it is first applied. Every update must be applied
    /// before a read at or above its timestamp returns.
    pub fn check_write(
        &mut self,
        group: GroupId,
        collection: CollectionId,
        timestamp: Timestamp,
        rows: &Rows,
    ) {
        let uppers =
            self.uppers_at_decision.get(&(group, timestamp)).unwrap_or(&self.revealed_uppers);
        let upper = uppers.get(&collection).copied().unwrap_or_default();
        let read_timestamp = self.read_timestamps.get(&collection).copied();
        for row in rows.iter() {
            let is_new = self.applied_updates.insert((row.value.to_vec(), row.diff));
            assert!(
                !is_new || timestamp >= upper,
                "an update was added below a revealed upper: collection={collection}, timestamp={timestamp}, upper={upper}"
            );
            assert!(
                !is_new || Some(timestamp) > read_timestamp,
                "an update was applied after a read that covers it: collection={collection}, timestamp={timestamp}, read_timestamp={read_timestamp:?}"
            );
        }
    }
}
