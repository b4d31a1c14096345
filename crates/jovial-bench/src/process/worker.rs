//! A worker: owns sources through write handles, and advances each one's upper periodically.

use std::sync::Arc;

use anyhow::Result;
use jovial_check::history::{Call, Reply};
use jovial_client::{AppendError, Error, ErrorKind, Lease, WriteHandle};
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
        retry_until_available(|| call_with_lease(self.context, |lease| self.open_writers(lease)))
            .await
    }

    /// Returns the write handles of `lease`, which it opens at the first call.
    async fn open_writers(&self, lease: Lease) -> Result<Arc<Writers>, Error> {
        let mut writers = self.writers.lock().await;
        if let Some(writers) = writers.as_ref().filter(|writers| writers.lease.id() >= lease.id()) {
            return Ok(writers.clone());
        }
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

    /// Starts an append for each source once per interval, each at its own random phase.
    async fn schedule_appends(&'static self, appends: &TaskTracker) -> Result<()> {
        let interval = Micros::from(self.context.workload().sources.append_interval_ms) * 1000;
        let mut rng = self.context.create_rng("phases");
        let mut phases: Vec<(Micros, usize)> =
            (0..self.sources.len()).map(|index| (rng.random_range(0..interval), index)).collect();
        phases.sort_unstable();
        let mut timer = PreciseTimer::new(self.context.settings.clock)?;
        let mut cycle_time = self.context.now();
        while !phases.is_empty() {
            for &(phase, index) in &phases {
                let scheduled_time = cycle_time + phase;
                timer.sleep_until(scheduled_time).await?;
                let is_empty = !rng.random_bool(self.context.workload().sources.nonempty_fraction);
                appends.spawn(async move {
                    let result = self.advance_source(index, scheduled_time, is_empty).await;
                    let kind = OperationKind::Append;
                    self.context.measure_row_operation(kind, scheduled_time, &result, is_empty);
                });
            }
            cycle_time += interval;
        }
        std::future::pending().await
    }

    /// Returns once an append that started at or after `scheduled_time` has succeeded. So after a
    /// stall, one append serves all the intervals that were missed.
    async fn advance_source(
        &self,
        index: usize,
        scheduled_time: Micros,
        is_empty: bool,
    ) -> Result<(), Error> {
        let context = self.context;
        let lock = self.sources[index].last_append_time.lock();
        let mut last_append_time =
            tokio::time::timeout(context.workload().get_timeout(), lock).await.map_err(|_| {
                Error::new(ErrorKind::Unavailable, "an earlier append is still in flight")
            })?;
        if *last_append_time < scheduled_time {
            let start_time = context.now();
            call_with_lease(context, |lease| async move {
                let writers = self.open_writers(lease).await?;
                match self.append(&writers, index, is_empty).await {
                    // An earlier append with an unknown outcome took effect.
                    Err(AppendError::UpperMismatch { .. }) => {
                        self.append(&writers, index, is_empty).await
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

    async fn append(
        &self,
        writers: &Writers,
        index: usize,
        is_empty: bool,
    ) -> Result<(), AppendError> {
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
        let result = handle.compare_and_append(expected_upper, new_upper, updates).await;
        let reply = result.clone().map(|()| Reply::Done);
        history.record_reply(call_id, reply.map_err(|error| Error::from(error).kind));
        result
    }

    fn draw_rows(&self) -> jovial_client::Rows {
        let row_count = self.context.workload().sources.rows_per_append;
        encode_rows(&self.rows.lock().draw_insertions(row_count))
    }
}
