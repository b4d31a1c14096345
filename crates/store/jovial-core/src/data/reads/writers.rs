//! The writers of sources that wait to learn of a read that needs a higher upper.

use std::collections::{BTreeMap, BTreeSet};

use jovial_proto::data::DataResponse;
use jovial_types::{CollectionId, Timestamp};

use crate::data::outbox::{Outbox, Outgoing};
use crate::{Caller, Monotonic};

#[derive(Debug)]
pub struct WaitingWriter {
    pub caller: Caller,
    pub source: CollectionId,
    /// The writer already knows of the reads at or below this.
    pub above: Timestamp,
    pub deadline: Monotonic,
}

impl WaitingWriter {
    pub fn answer(&self, outbox: &mut Outbox, timestamp: Timestamp) {
        outbox.send(Outgoing::Reply(self.caller, Ok(DataResponse::Timestamp(timestamp))));
    }
}

type Key = (CollectionId, u64);

#[derive(Debug, Default)]
pub struct WaitingWriters {
    last_id: u64,
    by_source: BTreeMap<Key, WaitingWriter>,
    by_deadline: BTreeSet<(Monotonic, Key)>,
}

impl WaitingWriters {
    pub fn insert(&mut self, writer: WaitingWriter) {
        self.last_id += 1;
        let key = (writer.source, self.last_id);
        self.by_deadline.insert((writer.deadline, key));
        self.by_source.insert(key, writer);
    }

    pub fn is_empty(&self) -> bool {
        self.by_source.is_empty()
    }

    pub fn get_deadline(&self) -> Option<Monotonic> {
        self.by_deadline.first().map(|(deadline, _)| *deadline)
    }

    /// Tells the writers of `source` that a read waits for `timestamp`.
    pub fn report_reader(
        &mut self,
        outbox: &mut Outbox,
        source: CollectionId,
        timestamp: Timestamp,
    ) {
        let range = (source, 0)..=(source, u64::MAX);
        for (key, writer) in self.by_source.extract_if(range, |_, it| it.above < timestamp) {
            self.by_deadline.remove(&(writer.deadline, key));
            writer.answer(outbox, timestamp);
        }
    }

    pub fn answer_expired(&mut self, outbox: &mut Outbox, now: Monotonic) {
        while let Some(&(deadline, key)) = self.by_deadline.first().filter(|it| now >= it.0) {
            self.by_deadline.remove(&(deadline, key));
            let writer = self.by_source.remove(&key).expect("the index names waiting writers");
            writer.answer(outbox, writer.above);
        }
    }

    pub fn into_values(self) -> impl Iterator<Item = WaitingWriter> {
        self.by_source.into_values()
    }
}
