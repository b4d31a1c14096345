//! Blind and conditional transactions, recorded for the checker.

use jovial_check::history::{self, Call, CallId, Precondition, Reply, SliceBuilder};
use jovial_client::{ErrorKind, Lease, Result, Rows, Snapshot, Timestamp, Transaction};

use super::context::{Collections, Context};
use super::reads::build_target;
use crate::generator::{GeneratedRow, encode_rows};
use crate::history::{convert_row, convert_rows};

/// The rows of one transaction, by table.
pub type Writes = [(u32, Vec<GeneratedRow>)];

/// Adds `writes` to `transaction`, and returns them as the history has them.
fn add_writes(
    transaction: &mut Transaction,
    collections: &Collections,
    writes: &Writes,
) -> Vec<history::Write> {
    let add_write = |(table, rows): &(u32, Vec<GeneratedRow>)| {
        let rows: Rows = encode_rows(rows);
        transaction.write_rows(&collections[*table], &rows);
        history::Write { collection: *table, rows: convert_rows(&rows) }
    };
    writes.iter().map(add_write).collect()
}

pub async fn commit_blind(
    context: &Context,
    collections: &Collections,
    lease: Lease,
    writes: &Writes,
) -> Result<Timestamp> {
    let mut transaction = lease.begin_transaction();
    let writes = add_writes(&mut transaction, collections, writes);
    let call = Call::Commit { lease: lease.id().0, writes, preconditions: Vec::new() };
    let build_reply = |timestamp: &Timestamp| Reply::Committed { timestamp: timestamp.0 };
    // `History::record` would hold two copies of the commit's future.
    let call_id = context.history.record_call(call);
    let result = transaction.commit().await;
    context
        .history
        .record_reply(call_id, result.as_ref().map(build_reply).map_err(|error| error.kind));
    result
}

/// Reads the first key of `writes`, and commits only if it is unchanged. Retries after a conflict.
pub async fn commit_conditional(
    context: &Context,
    collections: &Collections,
    lease: Lease,
    writes: &Writes,
) -> Result<Timestamp> {
    let (collection, key) = (writes[0].0, u64::from(writes[0].1[0].key_index));
    let range = history::KeyRange { first: key, last: key };
    let history = &context.history;
    // The library repeats the read by itself, so only the first one has a known start time.
    let read_id = history.record_call(Call::ReadFreshest { collections: vec![collection] });
    let mut commit_id: Option<CallId> = None;
    let plan = |snapshot: &Snapshot, transaction: &mut Transaction| {
        let read_timestamp = snapshot.timestamp().0;
        if let Some(commit_id) = commit_id {
            history.record_reply(commit_id, Err(ErrorKind::Conflict));
        } else {
            let mut builder = SliceBuilder::new(collection, range);
            snapshot.rows(0).for_each(|row| builder.push(convert_row(row)));
            let reply = Reply::Read { timestamp: read_timestamp, slices: builder.finish() };
            history.record_reply(read_id, Ok(reply));
        }
        commit_id = Some(history.record_call(Call::Commit {
            lease: lease.id().0,
            writes: add_writes(transaction, collections, writes),
            preconditions: vec![Precondition { collection, range, read_timestamp }],
        }));
        Ok(())
    };
    let result =
        lease.read_then_write(&[build_target(&collections[collection], range)], plan).await;
    let result = result.map(|(timestamp, ())| timestamp);
    let reply = result.as_ref().map(|timestamp| Reply::Committed { timestamp: timestamp.0 });
    history.record_reply(commit_id.unwrap_or(read_id), reply.map_err(|error| error.kind));
    result
}
