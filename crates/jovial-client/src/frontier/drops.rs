//! Notices a drop that no frontier shows: a dropped collection stays on its partition while it is held.

use std::time::Duration;

use jovial_types::Error;

use crate::backoff::{add_jitter, is_transient};
use crate::{Client, Collection};

const CHECK_INTERVAL: Duration = Duration::from_secs(1);

impl Client {
    /// Waits, without a deadline, until one of `collections` is dropped, and returns `NotFound`, or
    /// any other error that no retry resolves. It asks their partitions once a second.
    pub async fn wait_for_drop(&self, collections: &[Collection]) -> Error {
        loop {
            tokio::time::sleep(add_jitter(CHECK_INTERVAL)).await;
            match self.describe_live_collections(collections).await {
                Err(error) if !is_transient(&error) => return error,
                _ => {}
            }
        }
    }
}
