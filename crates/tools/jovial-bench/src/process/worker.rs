//! A worker: owns sources through write handles, and advances each one's upper periodically.

use std::ops::Range;
use std::sync::Arc;

use anyhow::Result;
use futures::StreamExt;
use jovial_check::history::{Call, CallId, Reply};
use jovial_client::{
    AdvanceOutcome, AppendError, Error, ErrorKind, Lease, Rows, Timestamp, WriteHandle,
};
use parking_lot::Mutex;
use rand::prelude::*;
use tokio_util::task::TaskTracker;

use super::context::{Collections, Context};
use super::lease::{call_with_lease, wait_for_lease};
use super::reads::audit_collections;
use super::retry_until_available;
use crate::clock::{Micros, PreciseTimer};
use crate::generator::{RowGenerator, encode_rows};
use crate::history::convert_rows;
use crate::measurement::OperationKind;
use crate::protocol::Notice;

/// An append that starts with its operation ends by its handle's timeout, with a more exact error.
const TIMEOUT_GRACE: std::time::Duration = std::time::Duration::from_millis(100);

/// The write handles of one lease, in the order of `Worker::sources`.
struct Writers {
    lease: Lease,
    handles: Vec<WriteHandle>,
}

struct Source {
    number: u32,
    /// Serializes the appends, and has the start time of the last one that succeeded.
    last_append_time: tokio::sync::Mutex<Micros>,
}

struct Worker {
    context: &'static Context,
    collections: Collections,
    sources: Vec<Source>,
    writers: tokio::sync::Mutex<Option<Arc<Writers>>>,
    rows: Mutex<RowGenerator>,
}

pub async fn run_worker(context: &'static Context) -> Result<()> {
    let workload = context.workload();
    let numbers = context.layout.list_worker_sources(context.slot.index, workload.topology.workers);
    let rows = RowGenerator::new(&workload.transactions, context.create_rng("rows"));
    let create_source = |&number| Source { number, last_append_time: Default::default() };
    let worker: &Worker = Box::leak(Box::new(Worker {
        context,
        collections: context.resolve_collections(&numbers).await?,
        sources: numbers.iter().map(create_source).collect(),
        writers: Default::default(),
        rows: Mutex::new(rows),
    }));
    worker.open_current_writers().await?;
    context.notify(Notice::Ready).await;

    let appends = TaskTracker::new();
    let drain = async {
        context.wait_for_schedule().await;
        context.notify(Notice::Drained).await;
        context.wait_until_finishing().await;
    };
    tokio::select! {
        result = worker.schedule_appends(&appends) => result?,
        () = drain => {}
    }
    appends.close();
    appends.wait().await;

    let writers = worker.open_current_writers().await?;
    for (number, handle) in numbers.iter().zip(&writers.handles).filter(|(_, h)| h.upper().0 > 0) {
        let timestamp = Some(handle.upper().previous());
        audit_collections(context, &worker.collections, &[*number], timestamp).await;
    }
    Ok(())
}

impl Worker {
    async fn open_current_writers(&self) -> Result<Arc<Writers>, Error> {
        wait_for_lease(self.context).await;
        retry_until_available(|| {
            call_with_lease(self.context, self.context.get_deadline(), |lease| {
                self.open_writers(lease)
            })
        })
        .await
    }

    /// Returns the write handles of `lease`, which it opens at the first call.
    async fn open_writers(&self, lease: Lease) -> Result<Arc<Writers>, Error> {
        let mut writers = self.writers.lock().await;
        if let Some(writers) = writers.as_ref().filter(|writers| writers.lease.id() >= lease.id()) {
            return Ok(writers.clone());
        }
        // The handles keep the timeout of their lease.
        let lease = lease.with_timeout(self.context.workload().get_timeout());
        let numbers: Vec<u32> = self.sources.iter().map(|source| source.number).collect();
        let sources: Vec<_> =
            numbers.iter().map(|number| self.collections[*number].clone()).collect();
        let call = Call::OpenWriters { lease: lease.id().0, collections: numbers };
        let build_reply = |handles: &Vec<WriteHandle>| {
            Reply::Writers(handles.iter().map(|h| (h.generation(), h.upper().0)).collect())
        };
        let handles =
            self.context.history.record(call, lease.open_writers(&sources), build_reply).await?;
        Ok(writers.insert(Arc::new(Writers { lease, handles })).clone())
    }

    /// Gives each source one turn per interval, at its own random phase, in which it may append rows.
    /// Once per interval, one advance serves the sources that lack rows in their previous or next turn.
    async fn schedule_appends(&'static self, appends: &TaskTracker) -> Result<()> {
        let settings = &self.context.workload().sources;
        let interval = Micros::from(settings.append_interval_ms) * 1000;
        let (mut rng, source_count) = (self.context.create_rng("phases"), self.sources.len());
        let mut phases =
            Vec::from_iter((0..source_count).map(|it| (rng.random_range(1..interval), it)));
        phases.sort_unstable();
        let mut timer = PreciseTimer::new(self.context.settings.clock)?;
        let mut cycle_time = self.context.now() + rng.random_range(0..interval);
        let mut had_rows = vec![false; source_count];
        while !phases.is_empty() {
            let has_rows = Vec::from_iter(
                (0..source_count).map(|_| rng.random_bool(settings.nonempty_fraction)),
            );
            timer.sleep_until(cycle_time).await?;
            let idle = (0..source_count).filter(|index| !had_rows[*index] || !has_rows[*index]);
            appends.spawn(self.advance_idle_sources(idle.collect(), cycle_time, appends.clone()));
            for &(phase, index) in phases.iter().filter(|(_, index)| has_rows[*index]) {
                timer.sleep_until(cycle_time + phase).await?;
                appends.spawn(self.measure_append(index, cycle_time + phase, false));
            }
            (cycle_time, had_rows) = (cycle_time + interval, has_rows);
        }
        std::future::pending().await
    }

    async fn measure_append(&self, index: usize, scheduled_time: Micros, is_empty: bool) {
        let result = self.advance_source(index, scheduled_time, is_empty).await;
        self.context.measure_row_operation(
            OperationKind::Append,
            scheduled_time,
            &result,
            is_empty,
        );
    }

    /// Advances the sources at `indexes` together. One that is busy or fails gets an append of its own.
    async fn advance_idle_sources(
        &'static self,
        indexes: Vec<usize>,
        scheduled_time: Micros,
        appends: TaskTracker,
    ) {
        let append_alone =
            |index| drop(appends.spawn(self.measure_append(index, scheduled_time, true)));
        let Some(writers) = self.writers.try_lock().ok().and_then(|writers| writers.clone()) else {
            return indexes.into_iter().for_each(append_alone);
        };
        let (context, start_time) = (self.context, self.context.now());
        let (mut advances, mut pending) = (Vec::new(), Vec::new());
        for index in indexes {
            let Ok(lock) = self.sources[index].last_append_time.try_lock() else {
                append_alone(index);
                continue;
            };
            let (call_id, uppers, _) = self.record_append(&writers, index, true);
            advances.push((&writers.handles[index], uppers.end));
            pending.push(Some((index, call_id, lock)));
        }
        let mut results = context.client.stream_advances(&advances);
        while let Some((position, result)) = results.next().await {
            let (index, call_id, mut last_append_time) =
                pending[position].take().expect("each advance has one result");
            let reply = match result {
                Ok(AdvanceOutcome::Advanced) => Ok(Reply::Done),
                Ok(AdvanceOutcome::Skipped) => Err(ErrorKind::Unavailable),
                Err(error) => Err(Error::from(error).kind),
            };
            let is_advanced = reply.is_ok();
            context.history.record_reply(call_id, reply);
            if is_advanced {
                *last_append_time = start_time;
                context.measure_row_operation(OperationKind::Append, scheduled_time, &Ok(()), true);
            } else {
                append_alone(index);
            }
        }
    }

    /// Returns once an append that started at or after `scheduled_time` has succeeded. So after a
    /// stall, one append serves all the intervals that were missed.
    async fn advance_source(
        &self,
        index: usize,
        scheduled_time: Micros,
        is_empty: bool,
    ) -> Result<(), Error> {
        let (context, deadline) = (self.context, self.context.get_deadline());
        let lock = self.sources[index].last_append_time.lock();
        let mut last_append_time = tokio::time::timeout_at(deadline, lock).await.map_err(|_| {
            Error::new(ErrorKind::Unavailable, "an earlier append is still in flight")
        })?;
        if *last_append_time < scheduled_time {
            let start_time = context.now();
            call_with_lease(context, deadline, |lease| async move {
                let writers = self.open_writers(lease).await?;
                match self.append(&writers, index, is_empty, deadline).await {
                    // An earlier append with an unknown outcome took effect.
                    Err(AppendError::UpperMismatch { .. }) => {
                        self.append(&writers, index, is_empty, deadline).await
                    }
                    result => result,
                }
                .map_err(Error::from)
            })
            .await?;
            *last_append_time = start_time;
        }
        Ok(())
    }

    /// Records the call of the next append to a source. Returns its id, its uppers and its updates.
    fn record_append(
        &self,
        writers: &Writers,
        index: usize,
        is_empty: bool,
    ) -> (CallId, Range<Timestamp>, Vec<(Timestamp, Rows)>) {
        let (handle, history) = (&writers.handles[index], &self.context.history);
        let expected_upper = handle.upper();
        let new_upper = self.context.client.estimate_timestamp().max(expected_upper.next());
        let updates = Vec::from_iter((!is_empty).then(|| (new_upper.previous(), self.draw_rows())));
        let call_id = history.record_call(Call::Append {
            lease: writers.lease.id().0,
            collection: self.sources[index].number,
            generation: handle.generation(),
            expected_upper: expected_upper.0,
            new_upper: new_upper.0,
            updates: updates.iter().map(|(time, rows)| (time.0, convert_rows(rows))).collect(),
        });
        (call_id, expected_upper..new_upper, updates)
    }

    async fn append(
        &self,
        writers: &Writers,
        index: usize,
        is_empty: bool,
        deadline: tokio::time::Instant,
    ) -> Result<(), AppendError> {
        let (call_id, uppers, updates) = self.record_append(writers, index, is_empty);
        let append = writers.handles[index].compare_and_append(uppers.start, uppers.end, updates);
        let result = tokio::time::timeout_at(deadline + TIMEOUT_GRACE, append).await;
        let result = result.unwrap_or_else(|_| {
            Err(Error::new(ErrorKind::Indeterminate, "the append has passed its deadline").into())
        });
        let reply = result.clone().map(|()| Reply::Done);
        self.context.history.record_reply(call_id, reply.map_err(|error| Error::from(error).kind));
        result
    }

    fn draw_rows(&self) -> Rows {
        let row_count = self.context.workload().sources.rows_per_append;
        encode_rows(&self.rows.lock().draw_insertions(row_count))
    }
}
