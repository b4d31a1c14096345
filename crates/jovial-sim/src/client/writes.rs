//! Transactions and appends. Every inserted value is unique, and is retracted at most once.

use std::collections::BTreeMap;

use jovial_check::history::{self, Call, Reply};
use jovial_proto::Refusal;
use jovial_proto::data::{
    Append, DataRequest, DataResponse, Mutation, Outcome, Precondition, StagedRows, TransactionPart,
};
use jovial_types::{
    CollectionId, CollectionKind, ErrorKind, GroupId, KeyRange, Rows, RowsBuilder, Timestamp,
};

use super::Client;
use super::lease::Lease;
use super::transport::{Failure, MAX_WAIT};

/// Few keys, so that conditional transactions conflict.
pub const KEY_COUNT: u64 = 6;

#[derive(Clone, Copy, Debug)]
pub struct Update {
    pub key: u64,
    pub value: u64,
    pub diff: i64,
}

impl Update {
    fn to_rows(self) -> Rows {
        let mut builder = RowsBuilder::default();
        builder.push(&self.key.to_be_bytes(), &self.value.to_be_bytes(), self.diff);
        builder.finish()
    }

    pub fn to_history(self) -> history::Row {
        history::Row::new(self.key, &self.value.to_be_bytes(), self.diff)
    }
}

/// Requires that `key` of `table` has not changed since `read_timestamp`.
#[derive(Clone, Copy)]
pub struct Condition {
    pub table: CollectionId,
    pub key: u64,
    pub read_timestamp: Timestamp,
}

#[derive(Default)]
pub struct Transaction {
    pub updates: BTreeMap<CollectionId, Update>,
    pub condition: Option<Condition>,
    /// Whether the first update is sent ahead of the commit.
    pub is_staged: bool,
}

/// An open write handle.
#[derive(Clone, Copy)]
pub struct Writer {
    pub source: CollectionId,
    generation: u64,
    pub upper: Timestamp,
}

impl Transaction {
    fn to_call(&self, lease: &Lease) -> Call {
        let to_write = |(table, update): (&CollectionId, &Update)| history::Write {
            collection: table.0,
            rows: vec![update.to_history()],
        };
        let to_precondition = |Condition { table, key, read_timestamp }| history::Precondition {
            collection: table.0,
            range: history::KeyRange { first: key, last: key },
            read_timestamp: read_timestamp.0,
        };
        let (writes, preconditions) =
            (self.updates.iter().map(to_write), self.condition.map(to_precondition));
        Call::Commit {
            lease: lease.id().0,
            writes: writes.collect(),
            preconditions: Vec::from_iter(preconditions),
        }
    }
}

impl Client {
    pub(super) fn draw_insertion(&self) -> Update {
        Update {
            key: self.simulation.draw(0..KEY_COUNT),
            value: self.simulation.draw(0..u64::MAX),
            diff: 1,
        }
    }

    fn build_parts(&self, transaction: &Transaction, stage: Option<u64>) -> Vec<TransactionPart> {
        let mut parts = BTreeMap::<GroupId, TransactionPart>::new();
        for (index, (table, update)) in transaction.updates.iter().enumerate() {
            let part = parts.entry(self.get_partition(*table)).or_default();
            match stage.filter(|_| index == 0) {
                Some(stage) => {
                    part.staged_writes.push((*table, StagedRows { stage, chunk_count: 1 }))
                }
                None => part.writes.push((*table, update.to_rows())),
            }
        }
        if let Some(Condition { table, key, read_timestamp }) = transaction.condition {
            let range = KeyRange::single(key.to_be_bytes().to_vec());
            let part = parts.entry(self.get_partition(table)).or_default();
            part.preconditions.push(Precondition { collection: table, range, read_timestamp });
        }
        let mut parts: Vec<_> = parts
            .into_iter()
            .map(|(partition, part)| TransactionPart { partition, ..part })
            .collect();
        let coordinator_index = self.simulation.draw(0..parts.len());
        parts.swap(0, coordinator_index);
        parts
    }

    pub(super) async fn commit(
        &self,
        lease: &Lease,
        transaction: &Transaction,
    ) -> Result<Timestamp, Failure> {
        let Some((&collection, update)) =
            transaction.updates.first_key_value().filter(|_| transaction.is_staged)
        else {
            return self.commit_parts(lease, transaction, None).await;
        };
        let stage = self.take_number();
        let result = match self
            .mutate(
                lease,
                collection,
                Mutation::Stage { collection, stage, rows: update.to_rows() },
            )
            .await
        {
            Ok(_) => self.commit_parts(lease, transaction, Some(stage)).await,
            Err(failure) => Err(failure),
        };
        // An abandoned stage would keep its collection from moving for as long as the lease lasts.
        while result.is_err()
            && let Err(Failure::Error(error)) =
                self.mutate(lease, collection, Mutation::DropStage { stage }).await
            && matches!(error.kind, ErrorKind::Indeterminate | ErrorKind::Unavailable)
        {}
        result
    }

    async fn commit_parts(
        &self,
        lease: &Lease,
        transaction: &Transaction,
        stage: Option<u64>,
    ) -> Result<Timestamp, Failure> {
        let commit = self.follow_moves(async || {
            let parts = self.build_parts(transaction, stage);
            let build_request = |attempt| DataRequest::Commit { attempt, parts: parts.clone() };
            match self.run_attempts(lease, parts[0].partition, build_request).await? {
                Outcome::Committed(timestamp) => Ok(timestamp),
                other => panic!("unexpected outcome={other:?}"),
            }
        });
        self.record_operation(transaction.to_call(lease), commit, |timestamp| Reply::Committed {
            timestamp: timestamp.0,
        })
        .await
    }

    pub(super) async fn open_writer(&self, lease: &Lease) -> Result<Writer, Failure> {
        let source = self.choose_collection(Some(CollectionKind::Source));
        let open = async {
            match self.mutate(lease, source, Mutation::OpenWriters(vec![(source, None)])).await? {
                Outcome::Writers(writers) => {
                    Ok(Writer { source, generation: writers[0].0, upper: writers[0].1 })
                }
                other => panic!("unexpected outcome={other:?}"),
            }
        };
        let call = Call::OpenWriters { lease: lease.id().0, collections: vec![source.0] };
        self.record_operation(call, open, |writer| {
            Reply::Writers(vec![(writer.generation, writer.upper.0)])
        })
        .await
    }

    /// Returns a timestamp above `above` that a read waits for `source` to reach, or else `above`.
    pub(super) async fn await_reader(
        &self,
        source: CollectionId,
        above: Timestamp,
    ) -> Result<Timestamp, Failure> {
        let poll = async || {
            let partition = self.get_partition(source);
            let request = DataRequest::AwaitReader { partition, source, above, max_wait: MAX_WAIT };
            self.query_partition(partition, request).await
        };
        let DataResponse::Timestamp(awaited) = self.follow_moves(poll).await? else {
            panic!("expected a timestamp")
        };
        self.simulation
            .world()
            .environment
            .invariants
            .check_reported_reader(source, above, awaited);
        Ok(awaited)
    }

    /// Advances the writer's source to at least `present`, usually with an update.
    pub(super) async fn append(
        &self,
        lease: &Lease,
        writer: &mut Writer,
        present: Timestamp,
    ) -> Result<(), Failure> {
        let Writer { source, generation, upper: expected_upper } = *writer;
        let new_upper = present.max(expected_upper.next());
        let update =
            self.simulation.draw_bool(0.6).then(|| (new_upper.previous(), self.draw_insertion()));
        let call = Call::Append {
            lease: lease.id().0,
            collection: source.0,
            generation,
            expected_upper: expected_upper.0,
            new_upper: new_upper.0,
            updates: update
                .iter()
                .map(|(timestamp, update)| (timestamp.0, vec![update.to_history()]))
                .collect(),
        };
        let updates =
            update.iter().map(|(timestamp, update)| (*timestamp, update.to_rows())).collect();
        let append = Append {
            collection: source,
            generation,
            expected_upper,
            new_upper,
            updates,
            ..Append::default()
        };
        let result = self
            .record_operation(call, self.mutate(lease, source, Mutation::Append(append)), |_| {
                Reply::Done
            })
            .await;
        match result {
            Ok(_) => writer.upper = new_upper,
            Err(Failure::Refused(Refusal::UpperMismatch { current_upper })) => {
                writer.upper = current_upper
            }
            Err(failure) => return Err(failure),
        }
        Ok(())
    }
}
