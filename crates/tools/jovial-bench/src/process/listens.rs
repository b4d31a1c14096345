//! Listens to a sample of the tables, and records when each one's rows arrive.

use jovial_check::history::{Call, Reply};
use jovial_client::{
    Collection, ErrorKind, Lease, ListenOptions, ListenStart, ReadChunk, ReadTarget, Result,
    Timestamp,
};
use tokio::sync::watch;

use super::RETRY_INTERVAL;
use super::context::Context;
use super::lease::wait_for_lease;
use crate::clock::{Micros, SECOND};
use crate::history::Contents;
use crate::measurement::Measurement;

/// How often the history gets the sum of a listen's updates.
const HISTORY_INTERVAL: Micros = 2 * SECOND;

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
        updates.iter().for_each(|chunk| self.contents.add_rows(chunk.rows.iter()));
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
