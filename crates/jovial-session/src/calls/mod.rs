//! The calls of `proto/jovial/v1/session.proto`, independent of the protocol.

mod catalog;
mod commit;
mod hold;
mod page;
mod read;
mod stream;

use bytes::Bytes;
use jovial_api as api;
use jovial_client::{Collection, Error, ErrorKind, KeyRange, ReadTime, Result, Timestamp};

pub use self::stream::ResponseStream;
use crate::access::Caller;
use crate::limits::MAX_TARGETS;
use crate::session::Session;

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
}

fn check_entry_count(field: &str, entry_count: usize) -> Result<()> {
    if !(1..=MAX_TARGETS).contains(&entry_count) {
        return Err(Error::invalid(format!(
            "{field} must have 1 to {MAX_TARGETS} entries: entry_count={entry_count}"
        )));
    }
    Ok(())
}

/// Repeats `call` once after `not_found`, which evicts the client's cached name of a collection
/// that was dropped, and may have been created again, through another process.
async fn retry_stale_names<T, F: Future<Output = Result<T>>>(call: impl Fn() -> F) -> Result<T> {
    match call().await {
        Err(error) if error.kind == ErrorKind::NotFound => call().await,
        result => result,
    }
}

fn to_key_range(key: &Option<Bytes>, range: &Option<api::KeyRange>) -> Result<KeyRange> {
    match (key, range) {
        (None, None) => Ok(KeyRange::all()),
        (Some(key), None) => Ok(KeyRange::single(key.clone())),
        (None, Some(range)) => Ok(KeyRange { start: range.start.clone(), end: range.end.clone() }),
        (Some(_), Some(_)) => Err(Error::invalid("give either key or range, not both")),
    }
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
