//! Checks on what no client can see. A violation panics at the event that causes it.

use std::cell::RefCell;
use std::collections::BTreeMap;
use std::rc::Rc;

use bytes::Bytes;
use jovial_core::replica::{Entry, EntryKind, GroupLog, GroupWrite, Position};
use jovial_core::{TransactionId, TransactionStep, list_transaction_steps};
use jovial_proto::data::DataRequest;
use jovial_proto::read::{ReadRequest, ReadTime};
use jovial_types::{CollectionId, GroupId, LeaseId, NodeId, Rows, Timestamp};
use rustc_hash::{FxHashMap, FxHashSet};

use crate::counter::Ledger;
use crate::timeline::TimelineMonitor;

#[derive(Default)]
pub struct Invariants {
    /// Whether the data planes host partitions, as opposed to the counters of `Profile::Replica`.
    has_partitions: bool,
    entries: FxHashMap<(GroupId, u64, u64), Bytes>,
    committed_terms: FxHashMap<(GroupId, u64), u64>,
    /// The highest upper of each collection that a client has seen.
    revealed_uppers: FxHashMap<CollectionId, Timestamp>,
    /// The nodes that have synced each prepare, by its partition and position.
    synced_prepares: FxHashMap<(GroupId, u64, u64, TransactionId), FxHashSet<NodeId>>,
    /// The participants whose prepare two nodes have synced, which is the least that commits it.
    prepared: FxHashSet<(GroupId, TransactionId)>,
    /// `revealed_uppers` when the last participant of a transaction became `prepared`.
    uppers_at_last_vote: FxHashMap<TransactionId, FxHashMap<CollectionId, Timestamp>>,
    /// The tables that each prepare writes, each with its distance below the commit timestamp.
    prepared_tables: FxHashMap<(GroupId, TransactionId), Vec<(CollectionId, u64)>>,
    /// Those uppers, by the partition, the timestamp and each table of a commit decision. Two
    /// transactions can share a timestamp.
    uppers_at_decision: FxHashMap<(GroupId, Timestamp, CollectionId), Timestamp>,
    /// The highest timestamp at which a client has read each collection.
    read_timestamps: FxHashMap<CollectionId, Timestamp>,
    /// Each timestamp that a client has named in a read of a collection.
    requested_reads: FxHashSet<(CollectionId, Timestamp)>,
    /// The collections on which a listen from an offset has requested a time of the timeline.
    listens_past_offsets: FxHashSet<CollectionId>,
    /// The collections of which the freshest contents have been requested.
    freshest_reads: FxHashSet<CollectionId>,
    /// The value and diff of each update that some replica has applied. The workload never repeats
    /// a pair in a collection, but a move applies it again.
    applied_updates: FxHashSet<(CollectionId, Vec<u8>, i64)>,
    pub timeline: TimelineMonitor,
    pub ledger: Rc<RefCell<Ledger>>,
    /// The leases that a client knows to be over.
    pub ended_leases: FxHashSet<LeaseId>,
    /// How often each kind of event that a run should exercise has occurred.
    pub coverage: BTreeMap<&'static str, u64>,
}

impl Invariants {
    pub fn record_coverage(&mut self, name: &'static str) {
        *self.coverage.entry(name).or_default() += 1;
    }

    /// Checks that a term has one entry at each index, and that a committed entry never changes.
    pub fn check_log(
        &mut self,
        node: NodeId,
        write: &GroupWrite,
        previous_commit: u64,
        log: &GroupLog,
    ) {
        self.record_synced_prepares(node, write);
        if self.ledger.borrow().is_loss_accepted {
            return;
        }
        self.ledger.borrow_mut().record_sync(node, write, log);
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

    pub fn record_request(&mut self, request: &DataRequest) {
        match request {
            DataRequest::Read(ReadRequest { time: ReadTime::At(timestamp), query, .. }) => {
                // A listen stops before a gap. One that a replacement leaves in a source with offsets
                // begins above its upper, so the listen waits for the last offset.
                let last_offset = Timestamp::TIMELINE_START.previous();
                let is_past_offsets = query.options.is_listen
                    && query.updates_after.is_some_and(|after| after < last_offset)
                    && *timestamp > last_offset;
                let collections = query.targets.iter().map(|it| it.collection);
                self.requested_reads.extend(collections.clone().map(|it| (it, *timestamp)));
                self.listens_past_offsets.extend(collections.filter(|_| is_past_offsets));
            }
            // If a replaced source has no readable time, the read waits for the end of the gap that
            // precedes its history.
            DataRequest::Read(ReadRequest { time: ReadTime::Freshest, query, .. })
                if query.updates_after.is_none() =>
            {
                self.freshest_reads.extend(query.targets.iter().map(|it| it.collection));
            }
            DataRequest::Commit { attempt, .. }
            | DataRequest::Mutate { attempt, .. }
            | DataRequest::DowngradeEach { attempt, .. }
                if self.ended_leases.contains(&attempt.lease_token.lease) =>
            {
                self.record_coverage("mutations that reached a node after their lease's end")
            }
            _ => {}
        }
    }

    /// Checks that `awaited`, a result of `wait_for_reader`, is the timestamp of a read above `above`.
    pub fn check_reported_reader(
        &mut self,
        source: CollectionId,
        above: Timestamp,
        awaited: Timestamp,
        gaps: &[(Timestamp, Timestamp)],
    ) {
        let is_before_gap = awaited == Timestamp::TIMELINE_START.previous()
            && self.listens_past_offsets.contains(&source)
            && (self.ledger.borrow().is_loss_accepted
                || gaps.iter().any(|(start, _)| *start == Timestamp::TIMELINE_START));
        let is_after_gap =
            self.freshest_reads.contains(&source) && gaps.iter().any(|(_, end)| *end == awaited);
        assert!(
            awaited > above
                && (is_before_gap
                    || is_after_gap
                    || self.requested_reads.contains(&(source, awaited))),
            "a writer was told of a read that does not wait: source={source}, above={above}, awaited={awaited}"
        );
        self.record_coverage("readers reported to writers");
    }

    /// Must see each write to a partition's log when it is issued, before it is synced.
    pub fn record_decisions(&mut self, write: &GroupWrite) {
        self.has_partitions = true;
        let commands = write.entries.iter().filter(|entry| entry.kind == EntryKind::Command);
        for (id, step) in commands.flat_map(|entry| list_transaction_steps(&entry.data)) {
            match step {
                TransactionStep::Prepare { tables, .. } => {
                    self.prepared_tables.entry((write.group, id)).or_default().extend(tables);
                }
                TransactionStep::Commit(timestamp) => {
                    let uppers = self.uppers_at_last_vote.get(&id).unwrap_or(&self.revealed_uppers);
                    for (table, distance) in
                        self.prepared_tables.get(&(write.group, id)).into_iter().flatten()
                    {
                        let upper = uppers.get(table).copied().unwrap_or_default();
                        self.uppers_at_decision
                            .entry((write.group, Timestamp(timestamp.0 - distance), *table))
                            .or_insert(upper);
                    }
                }
            }
        }
    }

    fn record_synced_prepares(&mut self, node: NodeId, write: &GroupWrite) {
        let is_command =
            |entry: &&Entry| write.group.is_partition() && entry.kind == EntryKind::Command;
        for entry in write.entries.iter().filter(|entry| self.has_partitions && is_command(entry)) {
            for (id, step) in list_transaction_steps(&entry.data) {
                let TransactionStep::Prepare { participants, .. } = step else { continue };
                let nodes = self
                    .synced_prepares
                    .entry((write.group, entry.term, entry.index, id))
                    .or_default();
                if nodes.insert(node) && nodes.len() == 2 {
                    self.prepared.insert((write.group, id));
                }
                if participants
                    .iter()
                    .all(|participant| self.prepared.contains(&(*participant, id)))
                {
                    self.uppers_at_last_vote
                        .entry(id)
                        .or_insert_with(|| self.revealed_uppers.clone());
                }
            }
        }
    }

    /// Checks that no update is added below an upper that was revealed. An update of a transaction
    /// with several participants is added when its last vote is durable, which fixes its outcome,
    /// and any other when it is first applied. Every update must be applied
    /// before a read at or above its timestamp returns.
    pub fn check_write(
        &mut self,
        group: GroupId,
        collection: CollectionId,
        timestamp: Timestamp,
        rows: &Rows,
    ) {
        let upper = self.uppers_at_decision.get(&(group, timestamp, collection));
        let upper = upper.or(self.revealed_uppers.get(&collection)).copied().unwrap_or_default();
        let read_timestamp = self.read_timestamps.get(&collection).copied();
        for row in rows.iter() {
            let is_new = self.applied_updates.insert((collection, row.value.to_vec(), row.diff));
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

#[cfg(test)]
mod tests {
    use jovial_proto::read::{Query, QueryOptions, ReadTarget};
    use jovial_types::KeyRange;

    use super::*;

    const SOURCE: CollectionId = CollectionId(1);
    const GAP_END: Timestamp = Timestamp(Timestamp::TIMELINE_START.0 + 100);
    const GAPS: [(Timestamp, Timestamp); 1] = [(Timestamp::TIMELINE_START, GAP_END)];

    fn check_report_after_freshest_read(awaited: Timestamp) {
        record_read_request(ReadTime::Freshest, None).check_reported_reader(
            SOURCE,
            Timestamp::TIMELINE_START,
            awaited,
            &GAPS,
        );
    }

    fn check_report_of_last_offset_after_listen(gaps: &[(Timestamp, Timestamp)]) {
        record_read_request(ReadTime::At(GAP_END.next()), Some(Timestamp(0)))
            .check_reported_reader(
                SOURCE,
                Timestamp(0),
                Timestamp::TIMELINE_START.previous(),
                gaps,
            );
    }

    fn record_read_request(time: ReadTime, updates_after: Option<Timestamp>) -> Invariants {
        let is_listen = updates_after.is_some();
        let query = Query {
            targets: vec![ReadTarget {
                collection: SOURCE,
                range: KeyRange::new("a", "b"),
                ..ReadTarget::default()
            }],
            updates_after,
            cursor: None,
            options: QueryOptions { is_listen, ..QueryOptions::default() },
        };
        let mut invariants = Invariants::default();
        invariants.record_request(&DataRequest::Read(ReadRequest::new(GroupId(2), time, query)));
        invariants
    }

    #[test]
    fn accept_a_report_of_a_listen_before_the_gap_of_a_replaced_source() {
        check_report_of_last_offset_after_listen(&GAPS);
    }

    #[test]
    #[should_panic(expected = "a writer was told of a read that does not wait")]
    fn reject_a_report_of_the_last_offset_without_a_gap() {
        check_report_of_last_offset_after_listen(&[]);
    }

    #[test]
    fn accept_a_report_of_a_freshest_read_at_the_end_of_the_gap() {
        check_report_after_freshest_read(GAP_END);
    }

    #[test]
    #[should_panic(expected = "a writer was told of a read that does not wait")]
    fn reject_a_report_of_a_freshest_read_at_another_timestamp() {
        check_report_after_freshest_read(GAP_END.next());
    }
}
