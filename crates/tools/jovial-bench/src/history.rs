//! Records calls and their results for the checker.

use std::collections::BTreeMap;
use std::io;

use jovial_check::history::{
    self, Call, CallId, FILE_EXTENSION, Failure, KeyRange, Observation, Recorder, Reply, Slice,
    SliceBuilder,
};
use jovial_client::{ErrorKind, Result, Row, Rows};

use crate::protocol::RunSettings;

/// Ends the process if it cannot record, because it must not send an unrecorded mutation.
pub fn exit_on_error<T>(result: io::Result<T>) -> T {
    result.unwrap_or_else(|error| {
        eprintln!("error: cannot write to the output directory: {error}");
        std::process::exit(1)
    })
}

/// Converts a row. A key of another length than the generated ones gets a number that none has.
pub fn convert_row(row: Row<'_>) -> history::Row {
    history::Row::new(row.key.try_into().map_or(u64::MAX, u64::from_be_bytes), row.value, row.diff)
}

pub fn convert_rows(rows: &Rows) -> Vec<history::Row> {
    rows.iter().map(convert_row).collect()
}

/// A sum of updates, by key and hash.
#[derive(Default)]
pub struct Contents(BTreeMap<(u64, u64), i64>);

impl Contents {
    pub fn from_rows<'a>(rows: impl Iterator<Item = Row<'a>>) -> Self {
        let mut contents = Self::default();
        contents.add_rows(rows);
        contents
    }

    pub fn add_rows<'a>(&mut self, rows: impl Iterator<Item = Row<'a>>) {
        for history::Row { key, hash, diff } in rows.map(convert_row) {
            let count = self.0.entry((key, hash)).or_default();
            *count += diff;
            if *count == 0 {
                self.0.remove(&(key, hash));
            }
        }
    }

    /// Returns the contents as a read of the whole of `collection` has them.
    pub fn build_slices(&self, collection: u32) -> Vec<Slice> {
        let mut builder = SliceBuilder::new(collection, KeyRange::ALL);
        for (&(key, hash), &diff) in &self.0 {
            builder.push(history::Row { key, hash, diff });
        }
        builder.finish()
    }
}

/// The history of one process.
pub struct History(Recorder);

impl History {
    pub fn create(settings: &RunSettings, process: &str) -> io::Result<Self> {
        let path = settings.output_directory.join(format!("{process}.{FILE_EXTENSION}"));
        Recorder::create(path, settings.clock.build_header(process)).map(Self)
    }

    /// Records `call`, then awaits `future`, which must send nothing before it is polled.
    pub async fn record<T>(
        &self,
        call: Call,
        future: impl Future<Output = Result<T>>,
        build_reply: impl FnOnce(&T) -> Reply,
    ) -> Result<T> {
        let call_id = self.record_call(call);
        let result = future.await;
        self.record_reply(call_id, result.as_ref().map(build_reply).map_err(|error| error.kind));
        result
    }

    pub fn record_call(&self, call: Call) -> CallId {
        exit_on_error(self.0.record_call(call))
    }

    pub fn record_reply(&self, call_id: CallId, result: Result<Reply, ErrorKind>) {
        let reply = result.unwrap_or_else(|kind| {
            Reply::Failed(match kind {
                ErrorKind::Indeterminate => Failure::Indeterminate,
                ErrorKind::Compacted => Failure::Compacted,
                ErrorKind::Conflict => Failure::Conflict,
                ErrorKind::Fenced => Failure::Fenced,
                _ => Failure::Other,
            })
        });
        exit_on_error(self.0.record_reply(call_id, reply));
    }

    pub fn record_observation(&self, observation: Observation) {
        exit_on_error(self.0.record_observation(observation));
    }

    pub fn flush(&self) {
        exit_on_error(self.0.flush());
    }
}
