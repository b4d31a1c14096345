//! The calls of `proto/jovial/v1`, independent of the protocol.

mod catalog;
mod changes;
mod commit;
mod control;
mod history;
mod hold;
mod listen;
mod ordered;
mod page;
mod read;
mod savepoint;
mod split;
mod stream;
mod tenant;
mod transaction;
mod view;

use bytes::Bytes;
use jovial_api as api;
use jovial_client::limits::MAX_KEY_BYTES;
use jovial_client::{
    Collection, Error, ErrorKind, KeyRange, ReadTime, Result, Timestamp, is_rename_error,
};

pub use self::control::{CallerLease, EndedHandles};
pub use self::stream::ResponseStream;
use crate::access::Caller;
use crate::budget::Permit;
use crate::limits::{CALL_OVERHEAD_BYTES, TARGET_OVERHEAD_BYTES};
use crate::session::Session;

const MAX_RENAME_RETRIES: usize = 16;

impl Session {
    async fn resolve_collection(&self, caller: &Caller, name: &str) -> Result<Collection> {
        caller.authorize_collection(name)?;
        self.client.resolve_collection(name).await
    }

    /// Resolves `names` at the cost of a request, for a call that a dropped collection accepts.
    async fn resolve_current_collections(
        &self,
        caller: &Caller,
        names: &[impl AsRef<str> + Sync],
    ) -> Result<Vec<Collection>> {
        caller.authorize_collections(names)?;
        self.client.resolve_current_collections(names).await
    }

    /// Takes the memory for a change that keeps `names`, or their collections.
    fn take_name_memory(&self, caller: &Caller, names: &[String]) -> Result<Permit> {
        self.write_state.take_units(caller, names.len() * TARGET_OVERHEAD_BYTES)
    }

    /// Runs a `change` of several steps in a task, which a cancellation of the call does not stop.
    async fn run_to_completion<T: Send + 'static>(
        &self,
        caller: &Caller,
        mut permit: Permit,
        change: impl Future<Output = Result<T>> + Send + 'static,
    ) -> Result<T> {
        permit.merge(self.write_state.take_units(caller, CALL_OVERHEAD_BYTES)?);
        let task = self.detached_calls.spawn(async move {
            let _permit = permit;
            change.await
        });
        task.await.map_err(|error| {
            Error::new(ErrorKind::Indeterminate, format!("the change was interrupted: {error}"))
        })?
    }
}

fn check_entry_count(field: &str, entry_count: usize, limit: usize) -> Result<()> {
    if !(1..=limit).contains(&entry_count) {
        return Err(Error::invalid(format!(
            "{field} must have 1 to {limit} entries: entry_count={entry_count}"
        )));
    }
    Ok(())
}

/// Repeats `call` once after `not_found`, which evicts the client's cached name of a collection
/// that was dropped, and may have been created again, through another process. Renames may follow each
/// other quickly, so it repeats it more often after those.
pub async fn retry_stale_names<T, F: Future<Output = Result<T>>>(
    call: impl Fn() -> F,
) -> Result<T> {
    let (mut rename_count, mut has_retried) = (0, false);
    loop {
        match call().await {
            Err(error) if is_rename_error(&error) && rename_count < MAX_RENAME_RETRIES => {
                rename_count += 1
            }
            Err(error) if error.kind == ErrorKind::NotFound && !has_retried => has_retried = true,
            result => return result,
        }
    }
}

/// Copies the keys, since a slice would keep its whole message in memory.
fn to_key_range(key: &Option<Bytes>, range: &Option<api::KeyRange>) -> Result<KeyRange> {
    let copy_key = |key: &Bytes| match key.len() {
        // The bound that follows the longest key has one more byte.
        key_bytes if key_bytes > MAX_KEY_BYTES + 1 => Err(Error::invalid(format!(
            "key is too large: key_bytes={key_bytes}, limit={MAX_KEY_BYTES}"
        ))),
        _ => Ok(Bytes::copy_from_slice(key)),
    };
    match (key, range) {
        (None, None) => Ok(KeyRange::all()),
        (Some(key), None) => Ok(KeyRange::single(copy_key(key)?)),
        (None, Some(range)) => {
            let start = copy_key(&range.start)?;
            match range.end.as_ref().map(copy_key).transpose()? {
                Some(end) if end < start => Err(Error::invalid(format!(
                    "the range is reversed: start={start:?}, end={end:?}"
                ))),
                end => Ok(KeyRange { start, end }),
            }
        }
        (Some(_), Some(_)) => Err(Error::invalid("give either key or range, not both")),
    }
}

fn count_key_bytes(range: &KeyRange) -> usize {
    range.start.len() + range.end.as_ref().map_or(0, Bytes::len)
}

fn to_read_time(timestamp: Option<u64>, freshness: i32) -> Result<ReadTime> {
    match (timestamp, api::Freshness::try_from(freshness)) {
        (None, Ok(api::Freshness::Latest)) => Ok(ReadTime::Latest),
        (None, Ok(api::Freshness::Available)) => Ok(ReadTime::Freshest),
        (Some(timestamp), Ok(api::Freshness::Latest)) => Ok(ReadTime::At(Timestamp(timestamp))),
        (Some(_), Ok(_)) => Err(Error::invalid("give either timestamp or freshness, not both")),
        (_, Err(_)) => Err(Error::invalid(format!("unknown freshness: freshness={freshness}"))),
    }
}
