//! The reference model: every update in a list, never consolidated.

use std::collections::BTreeMap;

use jovial_core::storage::{StageId, StorageCommand};
use jovial_proto::read::Query;
use jovial_types::{CollectionId, Rows, Timestamp};

/// The timestamp, target index, key, value and diff of a row that a read returns.
pub type ResultRow = (Timestamp, u32, Vec<u8>, Vec<u8>, i64);

#[derive(Clone, Default)]
pub struct Model {
    writes: Vec<(CollectionId, Timestamp, Rows)>,
    stages: BTreeMap<StageId, Vec<(Timestamp, Rows)>>,
    sinces: BTreeMap<CollectionId, Timestamp>,
}

impl Model {
    pub fn execute(&mut self, command: StorageCommand) {
        match command {
            StorageCommand::Write { collection, timestamp, rows } => {
                self.writes.push((collection, timestamp, rows));
            }
            StorageCommand::Stage { stage, timestamp, rows } => {
                self.stages.entry(stage).or_default().push((timestamp, rows))
            }
            StorageCommand::CommitStage { stage, collection, timestamp } => {
                let chunks = self.stages.remove(&stage).unwrap_or_default();
                self.writes.extend(
                    chunks
                        .into_iter()
                        .map(|(own, rows)| (collection, timestamp.unwrap_or(own), rows)),
                );
            }
            StorageCommand::DropStage { stage } => drop(self.stages.remove(&stage)),
            StorageCommand::AdvanceSinces(sinces) => {
                for (collection, since) in sinces {
                    self.sinces.insert(collection, since.max(self.get_since(collection)));
                }
            }
            StorageCommand::DropCollection { collection } => {
                self.writes.retain(|write| write.0 != collection);
                self.sinces.remove(&collection);
            }
            other => panic!("the model has no such command: {other:?}"),
        }
    }

    pub fn get_since(&self, collection: CollectionId) -> Timestamp {
        self.sinces.get(&collection).copied().unwrap_or_default()
    }

    /// Returns a count beyond 64 bits as several rows.
    pub fn read(&self, timestamp: Timestamp, query: &Query) -> Vec<ResultRow> {
        let mut sums = BTreeMap::<_, i128>::new();
        for (target_index, target) in (0..).zip(&query.targets) {
            for (collection, write_timestamp, rows) in &self.writes {
                let is_too_old = query.updates_after.is_some_and(|after| *write_timestamp <= after);
                if *collection != target.collection || *write_timestamp > timestamp || is_too_old {
                    continue;
                }
                let timestamp = query.updates_after.map_or(timestamp, |_| *write_timestamp);
                for row in rows.iter().filter(|row| target.range.contains(row.key)) {
                    let (index, count) = target.shard.unwrap_or((0, 1));
                    if crc32fast::hash(row.key) % count == index {
                        let sum = sums.entry((timestamp, target_index, row.key, row.value));
                        let sum = sum.or_default();
                        *sum += i128::from(row.diff);
                    }
                }
            }
        }
        let mut rows = Vec::new();
        for ((timestamp, index, key, value), mut sum) in sums {
            if sum == 0 && query.updates_after.is_some() && query.options.includes_cancelled_rows {
                rows.push((timestamp, index, key.to_vec(), value.to_vec(), 0));
            }
            while sum != 0 {
                let diff = i64::try_from(sum).unwrap_or(if sum > 0 { i64::MAX } else { i64::MIN });
                rows.push((timestamp, index, key.to_vec(), value.to_vec(), diff));
                sum -= i128::from(diff);
            }
        }
        rows
    }
}
