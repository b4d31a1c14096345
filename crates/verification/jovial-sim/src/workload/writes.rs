//! Transactions and appends. Every inserted value is unique, and is retracted at most once.

pub mod contention;

use std::cell::{Cell, RefCell};
use std::time::Duration;

use futures::{FutureExt, StreamExt};
use jovial_check::history::{self, Call, CallId, Event, Failure, Reply};
use jovial_client::{
    AdvanceOutcome, AppendError, Collection, CollectionId, CollectionKind, KeyRange, Lease,
    ReadTarget, ReadTime, Result, RowsBuilder, Timestamp, Transaction, WriteHandle,
};

use super::process::{Process, classify_error};
use super::reads::Contents;
use crate::scenario::SourceMode;

/// Few keys, so that conditional transactions conflict.
const KEY_COUNT: u64 = 6;
const MAX_IDLE_HANDLE_COUNT: usize = 3;
const FAR_LEAD: Duration = Duration::from_secs(3600);
const MAX_READER_WAIT: Duration = Duration::from_millis(200);

/// The high half of `value` is the id of the collection, so a view's rows show their input.
#[derive(Clone, Copy, Debug)]
pub struct Update {
    pub key: u64,
    pub value: u64,
    pub diff: i64,
}

impl Update {
    pub fn get_collection(self) -> CollectionId {
        CollectionId((self.value >> 32) as u32)
    }

    pub fn get_insertion_number(self) -> u64 {
        self.value & u64::from(u32::MAX)
    }

    pub fn to_history(self) -> history::Row {
        history::Row::new(self.key, &self.value.to_be_bytes(), self.diff)
    }
}

/// Requires that `key` of `table` has not changed since `read_timestamp`.
pub struct Condition {
    table: Collection,
    key: u64,
    read_timestamp: Timestamp,
}

impl Condition {
    fn to_history(&self) -> history::Precondition {
        history::Precondition {
            collection: self.table.id().0,
            range: history::KeyRange { first: self.key, last: self.key },
            read_timestamp: self.read_timestamp.0,
        }
    }
}

/// At most one update of each table.
type Updates = Vec<(Collection, Update)>;

pub fn write_updates(transaction: &mut Transaction, updates: &Updates) {
    for (table, Update { key, value, diff }) in updates {
        transaction.write(table, &key.to_be_bytes(), &value.to_be_bytes(), *diff);
    }
}

/// Writes under one lease.
pub struct Writer<'a> {
    process: &'a Process,
    lease: &'a Lease,
    retractable: RefCell<Updates>,
    handle: Cell<Option<WriteHandle>>,
    /// Handles that only advances use. Other writers soon supersede some of them.
    idle_handles: Cell<Vec<WriteHandle>>,
}

impl<'a> Writer<'a> {
    pub fn new(process: &'a Process, lease: &'a Lease) -> Self {
        let (retractable, handle, idle_handles) = Default::default();
        Self { process, lease, retractable, handle, idle_handles }
    }

    /// Returns a number that no other call returns in this run.
    pub fn allocate_value(&self) -> u64 {
        let fleet = &self.process.fleet;
        fleet.insertion_count.update(|count| count + 1);
        fleet.insertion_count.get()
    }

    fn draw_insertion(&self, collection: &Collection) -> Update {
        let value = u64::from(collection.id().0) << 32 | self.allocate_value();
        Update { key: self.process.simulation.draw(0..KEY_COUNT), value, diff: 1 }
    }

    pub fn draw_insertions(&self, tables: Vec<Collection>) -> Updates {
        tables.into_iter().map(|table| (table.clone(), self.draw_insertion(&table))).collect()
    }

    async fn draw_updates(&self) -> Result<Updates> {
        let tables = self.process.choose_collections(Some(CollectionKind::Table), 3).await?;
        let mut updates = self.draw_insertions(tables);
        let should_retract = |_: &mut _| self.process.simulation.draw_bool(0.6);
        if let Some((table, update)) = self.retractable.borrow_mut().pop_if(should_retract) {
            updates.retain(|(other, _)| *other != table);
            updates.push((table, Update { diff: -1, ..update }));
        }
        Ok(updates)
    }

    pub fn build_call(&self, updates: &Updates, condition: Option<&Condition>) -> Call {
        let writes = updates.iter().map(|(table, update)| history::Write {
            collection: table.id().0,
            rows: vec![update.to_history()],
        });
        let preconditions = Vec::from_iter(condition.map(Condition::to_history));
        Call::Commit { lease: self.lease.id().0, writes: writes.collect(), preconditions }
    }

    fn record_commit(&self, timestamp: Timestamp, updates: Updates) {
        self.process.observe_timestamp(timestamp);
        self.retractable.borrow_mut().extend(updates.into_iter().filter(|it| it.1.diff > 0));
    }

    async fn commit_updates(&self, updates: Updates, condition: Option<Condition>) -> Result<()> {
        let mut transaction = self.lease.begin_transaction();
        write_updates(&mut transaction, &updates);
        if self.process.simulation.draw_bool(0.1) {
            transaction.stage_all().await?;
            self.process.simulation.record_coverage("staged transactions");
        }
        if let Some(Condition { table, key, read_timestamp }) = &condition {
            let range = KeyRange::single(key.to_be_bytes().to_vec());
            transaction.require_unchanged(table, range, *read_timestamp);
        }
        let call = self.build_call(&updates, condition.as_ref());
        let describe = |timestamp: &Timestamp| Reply::Committed { timestamp: timestamp.0 };
        let timestamp = self.process.record_operation(call, transaction.commit(), describe).await?;
        self.record_commit(timestamp, updates);
        Ok(())
    }

    pub async fn insert_into_all(&self, tables: Vec<Collection>) -> Result<()> {
        self.commit_updates(self.draw_insertions(tables), None).await
    }

    pub async fn commit_blind(&self) -> Result<()> {
        self.commit_updates(self.draw_updates().await?, None).await
    }

    /// Commits on the condition that a key has not changed since a latest read, or since any time.
    pub async fn commit_conditional(&self) -> Result<()> {
        let (process, simulation) = (self.process, &self.process.simulation);
        let table = process.choose_collection(Some(CollectionKind::Table)).await?;
        let read_timestamp = match simulation.draw_bool(0.6) {
            true => process.read_snapshot(std::slice::from_ref(&table), ReadTime::Latest).await?,
            false => process.draw_recent_timestamp(),
        };
        let condition = Condition { table, key: simulation.draw(0..KEY_COUNT), read_timestamp };
        self.commit_updates(self.draw_updates().await?, Some(condition)).await
    }

    /// The library's repeats all write the same updates, so they are recorded as one call, with the
    /// precondition of the last.
    pub async fn read_then_write(&self) -> Result<()> {
        let process = self.process;
        let table = process.choose_collection(Some(CollectionKind::Table)).await?;
        let (key, updates) = (process.simulation.draw(0..KEY_COUNT), self.draw_updates().await?);
        let call_id = process.record_call(self.build_call(&updates, None));
        let targets = [ReadTarget::key(&table, &key.to_be_bytes())];
        let commit = self.lease.read_then_write(&targets, |snapshot, transaction| {
            write_updates(transaction, &updates);
            Ok((snapshot.timestamp(), Contents::from_rows(snapshot.rows(0))))
        });
        let (timestamp, (read_timestamp, contents)) = commit.await.inspect_err(|error| {
            process.record_reply(call_id, Reply::Failed(classify_error(error)));
        })?;
        process.record_reply(call_id, Reply::Committed { timestamp: timestamp.0 });
        let range = history::KeyRange { first: key, last: key };
        process.record_contents(read_timestamp, range, [(table.id(), &contents)]);
        let call = self.build_call(&updates, Some(&Condition { table, key, read_timestamp }));
        let complete_call = |event: &mut Event| *event = Event::Call(call_id, call);
        process.fleet.history.update_event(&process.name, call_id, complete_call);
        self.record_commit(timestamp, updates);
        Ok(())
    }

    /// Appends to a source, through the open handle or a new one.
    pub async fn write_source(&self) -> Result<()> {
        let handle = match self.handle.take() {
            Some(handle) => handle,
            None => self.open_handle().await?,
        };
        let (simulation, present) = (&self.process.simulation, self.process.get_present());
        let mode = match handle.source().name().starts_with("t0/") {
            true => SourceMode::Present,
            false => simulation.scenario.source_mode,
        };
        let has_reader = handle.upper() <= present && simulation.draw_bool(0.3);
        match mode {
            _ if handle.upper() == Timestamp::MAX => return Ok(()),
            SourceMode::Offsets if has_reader => {
                self.append_for_reader(&handle, handle.upper()).await?
            }
            SourceMode::Offsets => {
                self.append(&handle, Timestamp(handle.upper().0 + simulation.draw(1..=3))).await?;
                simulation.record_coverage("appends at an offset");
            }
            _ if has_reader => self.append_for_reader(&handle, present).await?,
            SourceMode::Present if simulation.draw_bool(0.4) => {
                let advance = self.advance_sources(&handle, present);
                if simulation.draw_bool(0.5) {
                    let results = futures::join!(self.append(&handle, present), advance);
                    results.0.and(results.1)?;
                } else {
                    advance.await?;
                }
            }
            SourceMode::FarAhead if simulation.draw_bool(0.3) => {
                self.append(&handle, present + FAR_LEAD).await?;
                simulation.record_coverage("appends far ahead");
            }
            SourceMode::Closed if simulation.draw_bool(0.3) => {
                self.append(&handle, Timestamp::MAX).await?;
                simulation.record_coverage("closed sources");
            }
            _ => {
                self.append(&handle, present + simulation.choose_millis(&[0, 0, 0, 0, 3000]))
                    .await?
            }
        }
        self.handle.set(Some(handle));
        Ok(())
    }

    async fn open_handle(&self) -> Result<WriteHandle> {
        let source = self.process.choose_collection(Some(CollectionKind::Source)).await?;
        let call = Call::OpenWriters { lease: self.lease.id().0, collections: vec![source.id().0] };
        let describe = |it: &WriteHandle| Reply::Writers(vec![(it.generation(), it.upper().0)]);
        self.process.record_operation(call, self.lease.open_writer(&source), describe).await
    }

    /// Advances `handle` and the idle handles together. Each source's advance is recorded as an append.
    async fn advance_sources(&self, handle: &WriteHandle, new_upper: Timestamp) -> Result<()> {
        let (process, mut idle_handles) = (self.process, self.idle_handles.take());
        if idle_handles.len() < MAX_IDLE_HANDLE_COUNT
            && process.simulation.scenario.source_mode == SourceMode::Present
            && process.simulation.draw_bool(0.3)
        {
            idle_handles.push(self.open_handle().await?);
        }
        let handles = idle_handles.iter().chain([handle]).filter(|it| it.upper() < new_upper);
        let advances = Vec::from_iter(handles.map(|handle| (handle, new_upper)));
        let record_call =
            |(handle, _): &(&WriteHandle, _)| self.record_append(handle, new_upper, Vec::new());
        let call_ids = Vec::from_iter(advances.iter().map(record_call));
        let (mut results, mut errors) = (process.client.stream_advances(&advances), Vec::new());
        while let Some((index, result)) = results.next().await {
            let (event, reply) = match &result {
                Ok(AdvanceOutcome::Advanced) => ("advanced sources", Reply::Done),
                Ok(AdvanceOutcome::Skipped) => {
                    ("sources that an advance skipped", Reply::Failed(Failure::Other))
                }
                Err(error) => {
                    ("failed advances", Reply::Failed(classify_error(&error.clone().into())))
                }
            };
            process.simulation.record_coverage(event);
            process.record_reply(call_ids[index], reply);
            if let Err(AppendError::Other(error)) = result {
                let handle = advances[index].0;
                errors.push(((handle.source().id(), handle.generation()), error));
            }
        }
        drop(results);
        let find_error = |handle: &WriteHandle| {
            errors.iter().find(|(id, _)| *id == (handle.source().id(), handle.generation()))
        };
        idle_handles.retain(|handle| find_error(handle).is_none());
        self.idle_handles.set(idle_handles);
        find_error(handle).map_or(Ok(()), |(_, error)| Err(error.clone()))
    }

    fn record_append(
        &self,
        handle: &WriteHandle,
        new_upper: Timestamp,
        updates: Vec<(u64, Vec<history::Row>)>,
    ) -> CallId {
        self.process.record_call(Call::Append {
            lease: self.lease.id().0,
            collection: handle.source().id().0,
            generation: handle.generation(),
            expected_upper: handle.upper().0,
            new_upper: new_upper.0,
            updates,
        })
    }

    /// Starts a read at `timestamp`, which the source has not reached, waits to be told of it, and
    /// appends past it.
    async fn append_for_reader(&self, handle: &WriteHandle, timestamp: Timestamp) -> Result<()> {
        let (process, source, above) = (self.process, handle.source(), handle.upper().previous());
        // The checker would take the refusal of an offset without its version for a compaction.
        let sources =
            process.client.attach_history_versions(std::slice::from_ref(source), timestamp);
        let sources = sources.await?;
        let read = process.read_snapshot(&sources, ReadTime::At(timestamp));
        let append = async {
            let wait = process.client.wait_for_reader(source, above);
            let mut upper = timestamp.next();
            if let Ok(awaited) = tokio::time::timeout(MAX_READER_WAIT, wait).await {
                let (awaited, gaps) = (awaited?, process.describe_collection(source).await?.gaps);
                let invariants = &mut process.simulation.world().environment.invariants;
                invariants.check_reported_reader(source.id(), above, awaited, &gaps);
                upper = upper.max(awaited.next());
            }
            self.append(handle, upper).await
        };
        // A failed append cancels the read, but not the reverse.
        futures::future::try_join(read.map(Ok), append).await.map(drop)
    }

    /// Advances the source to at least `min_upper`, usually with an update.
    async fn append(&self, handle: &WriteHandle, min_upper: Timestamp) -> Result<()> {
        let (process, source, expected_upper) = (self.process, handle.source(), handle.upper());
        let new_upper = min_upper.max(expected_upper.next());
        let update = process.simulation.draw_bool(0.6).then(|| self.draw_insertion(source));
        let timestamp = match new_upper {
            Timestamp::MAX => expected_upper.max(process.get_present()),
            _ => new_upper.previous(),
        };
        let recorded = update.map(|update| (timestamp.0, vec![update.to_history()]));
        let call_id = self.record_append(handle, new_upper, Vec::from_iter(recorded));
        let updates = Vec::from_iter(update.map(|Update { key, value, diff }| {
            let mut builder = RowsBuilder::default();
            builder.push(&key.to_be_bytes(), &value.to_be_bytes(), diff);
            (timestamp, builder.finish())
        }));
        let (reply, result) = match handle
            .compare_and_append(expected_upper, new_upper, updates)
            .await
        {
            Ok(()) => (Reply::Done, Ok(())),
            Err(AppendError::UpperMismatch { .. }) => (Reply::Failed(Failure::Conflict), Ok(())),
            Err(AppendError::Other(error)) => (Reply::Failed(classify_error(&error)), Err(error)),
        };
        process.record_reply(call_id, reply);
        result
    }
}
