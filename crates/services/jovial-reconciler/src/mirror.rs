//! An in-memory copy of a system table.

use std::collections::BTreeMap;
use std::convert::Infallible;
use std::time::Duration;

use jovial_client::{
    Client, ErrorKind, Lease, ListenOptions, ListenStart, ReadTarget, ReadTime, Result, Row,
};
use serde::de::DeserializeOwned;

use crate::definition::{SYSTEM_TENANT, decode_records};
use crate::retry::RETRY_DELAY;

/// Calls `publish` with the records of the table `table_name`, at first and after each change. A
/// table that does not exist has none. Fails only if the credential may not read it.
pub(crate) async fn follow_table<T: DeserializeOwned + Clone>(
    lease: &Lease,
    table_name: &str,
    publish: impl FnMut(Vec<T>),
) -> Result<Infallible> {
    follow_selected_records(lease, table_name, |_| true, publish).await
}

/// Like [`follow_table`], but keeps only the records for which `is_selected` is true, which must
/// depend on the record alone. A change of other records causes no call of `publish`.
pub(crate) async fn follow_selected_records<T: DeserializeOwned + Clone>(
    lease: &Lease,
    table_name: &str,
    is_selected: impl Fn(&T) -> bool,
    mut publish: impl FnMut(Vec<T>),
) -> Result<Infallible> {
    loop {
        let Err(error) = listen_to_table(lease, table_name, &is_selected, &mut publish).await;
        match error.kind {
            ErrorKind::Denied | ErrorKind::Invalid => return Err(error),
            ErrorKind::NotFound => {
                publish(Vec::new());
                if let Err(error) = wait_for_table(lease.client(), table_name).await {
                    tracing::warn!(table_name, %error, "cannot wait for a system table");
                }
            }
            _ => tracing::warn!(table_name, %error, "reading a system table again"),
        }
        tokio::time::sleep(RETRY_DELAY).await;
    }
}

async fn wait_for_table(client: &Client, table_name: &str) -> Result<()> {
    let mut catalog = client.watch_catalog(Some(SYSTEM_TENANT));
    while !catalog.next_change().await?.created.iter().any(|table| table.name() == table_name) {}
    Ok(())
}

async fn listen_to_table<T: DeserializeOwned + Clone>(
    lease: &Lease,
    table_name: &str,
    is_selected: impl Fn(&T) -> bool,
    publish: &mut impl FnMut(Vec<T>),
) -> Result<Infallible> {
    let targets = [ReadTarget::all(&lease.client().resolve_collection(table_name).await?)];
    // Without a hold, a paused process does not delay the compaction of a shared table.
    let progress_interval = Duration::from_secs(4);
    let options = ListenOptions { progress_interval, is_held: false, ..ListenOptions::default() };
    let start = ListenStart::Snapshot(ReadTime::Latest);
    let mut listen = lease.listen_with(&targets, start, options).await?;
    let mut counts = BTreeMap::<(Vec<u8>, Vec<u8>), (i128, T)>::new();
    let mut unpublished_timestamp = Some(listen.start_timestamp());
    loop {
        let batch = listen.next_batch().await?;
        for chunk in &batch.updates {
            for row in chunk.rows.iter() {
                let record = decode_records([Row { diff: 1, ..row }]).pop().filter(&is_selected);
                if let Some(record) = record {
                    unpublished_timestamp = unpublished_timestamp.max(Some(chunk.timestamp));
                    let entry = counts.entry((row.key.into(), row.value.into()));
                    entry.or_insert((0, record)).0 += i128::from(row.diff);
                }
            }
        }
        if unpublished_timestamp.take_if(|timestamp| *timestamp < batch.upper).is_some() {
            counts.retain(|_, (count, _)| *count != 0);
            let records = counts.values().filter(|(count, _)| *count > 0);
            publish(records.map(|(_, record)| record.clone()).collect());
        }
    }
}
