//! Listens to a sample of the tables, and records when each one's rows arrive.

use std::collections::BTreeMap;

use jovial_check::history::{Call, KeyRange, Reply, Row, Slice, SliceBuilder};
use jovial_client::{
    Collection, ErrorKind, Lease, ListenOptions, ListenStart, ReadChunk, ReadTarget, Result, Rows,
    Timestamp,
};
use tokio::sync::watch;

use super::RETRY_INTERVAL;
use super::context::Context;
use super::lease::wait_for_lease;
use crate::clock::{Micros, SECOND};
use crate::history::convert_row;
use crate::measurement::Measurement;

/// How often the history gets the sum of a listen's updates.
const HISTORY_INTERVAL: Micros = 2 * SECOND;

/// A sum of updates, by key and hash.
#[derive(Default)]
pub struct Contents(BTreeMap<(u64, u64), i64>);

impl Contents {
    pub fn add_rows(&mut self, rows: &Rows) {
        for Row { key, hash, diff } in rows.iter().map(convert_row) {
            let count = self.0.entry((key, hash)).or_default();
            *count += diff;
            if *count == 0 {
                self.0.remove(&(key, hash));
            }
        }
    }

    pub fn build_slices(&self, collection: u32) -> Vec<Slice> {
        let mut builder = SliceBuilder::new(collection, KeyRange::ALL);
        self.0.iter().for_each(|(&(key, hash), &diff)| builder.push(Row { key, hash, diff }));
        builder.finish()
    }
}

/// Follows one table through every interruption.
pub struct Listener<'a> {
    context: &'a Context,
    number: u32,
    table: &'a Collection,
    /// The sum of exactly the updates below `upper`.
    contents: Contents,
    upper: Timestamp,
    next_history_time: Micros,
}

impl<'a> Listener<'a> {
    pub fn new(context: &'a Context, number: u32, table: &'a Collection) -> Self {
        let (contents, upper) = (Contents::default(), Timestamp::MIN);
        Self { context, number, table, contents, upper, next_history_time: 0 }
    }

    /// Listens until it has every update through `end`, which may change meanwhile.
    pub async fn listen_through(&mut self, end: &watch::Receiver<Timestamp>) {
        loop {
            match self.listen(&wait_for_lease(self.context).await, end).await {
                Ok(()) => return self.record_contents(),
                Err(error) if error.kind == ErrorKind::Compacted => {
                    (self.contents, self.upper) = (Contents::default(), Timestamp::MIN);
                }
                Err(error) => tracing::warn!(%error, table = %self.table, "resuming a listen"),
            }
            tokio::time::sleep(RETRY_INTERVAL).await;
        }
    }

    async fn listen(&mut self, lease: &Lease, end: &watch::Receiver<Timestamp>) -> Result<()> {
        // A hold would change the number of holds and the sinces that the report gives.
        let options = ListenOptions { is_held: false, ..ListenOptions::default() };
        let (targets, start) = ([ReadTarget::all(self.table)], ListenStart::resume_at(self.upper));
        let mut listen = lease.listen_with(&targets, start, options).await?;
        let mut updates = Vec::new();
        while self.upper <= *end.borrow() {
            let batch = listen.next_batch().await?;
            let progress = batch.get_progress().filter(|upper| *upper > self.upper);
            updates.extend(batch.updates);
            if let Some(upper) = progress {
                self.apply_updates(&std::mem::take(&mut updates), upper);
            }
        }
        Ok(())
    }

    fn apply_updates(&mut self, updates: &[ReadChunk], upper: Timestamp) {
        let time = self.context.now();
        self.context.measure(&Measurement::ListenUpper {
            time,
            table: self.number,
            upper: upper.0,
        });
        updates.iter().for_each(|chunk| self.contents.add_rows(&chunk.rows));
        self.upper = upper;
        if time >= self.next_history_time {
            self.next_history_time = time + HISTORY_INTERVAL;
            self.record_contents();
        }
    }

    /// Records `contents` as a read, so that the checker finds a missing or repeated update.
    fn record_contents(&self) {
        let (history, timestamp) = (&self.context.history, self.upper.previous().0);
        let call = Call::Read { collections: vec![self.number], timestamp: Some(timestamp) };
        let reply = Reply::Read { timestamp, slices: self.contents.build_slices(self.number) };
        history.record_reply(history.record_call(call), Ok(reply));
    }
}
