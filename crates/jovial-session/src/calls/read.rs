//! `Read` and `Listen`.

use std::mem;

use bytes::Bytes;
use futures::{StreamExt, TryStreamExt};
use jovial_api as api;
use jovial_client::{
    Collection, Error, ListenStart, ReadChunk, ReadTarget, ReadTime, Result, Row, Timestamp,
};

use super::{ResponseStream, check_entry_count, retry_stale_names, to_key_range, to_read_time};
use crate::access::Caller;
use crate::limits::PAGE_BYTES;
use crate::session::{Session, translate_fenced};

/// An upper bound on the tags, lengths and integers of one encoded row.
const ROW_OVERHEAD_BYTES: usize = 40;

impl Session {
    pub async fn read(
        &self,
        caller: &Caller,
        request: api::ReadRequest,
    ) -> Result<ResponseStream<api::ReadResponse>> {
        retry_stale_names(|| self.start_read(caller, &request)).await.map_err(translate_fenced)
    }

    /// Answers a read of one page at once. A longer one has a hold, and so needs a task.
    async fn start_read(
        &self,
        caller: &Caller,
        request: &api::ReadRequest,
    ) -> Result<ResponseStream<api::ReadResponse>> {
        let time = to_read_time(request.timestamp, request.freshness)?;
        let names = list_names(&request.targets)?;
        caller.authorize_collections(&names)?;
        let targets =
            to_read_targets(&request.targets, self.client.resolve_collections(&names).await?)?;
        let mut reservation = 0;
        if request.reserve {
            let handle = self.get_lease().await?.reserve(&targets).await?;
            reservation = self.reservations.insert_handle(caller, handle)?;
        }
        let mut scan = self.client.scan(&targets, time).await?;
        let timestamp = scan.timestamp();

        // Each item is a page and whether it is the last.
        let mut pages = Box::pin(async_stream::try_stream! {
            let mut page = PageBuilder::default();
            while let Some(chunk) = scan.next_chunk().await? {
                for row in chunk.rows.iter() {
                    let api::Update { collection, key, value, diff, .. } =
                        page.convert_row(&targets, &chunk, row);
                    if let Some(rows) = page.push(api::Row { collection, key, value, count: diff }) {
                        yield (rows, false);
                    }
                }
            }
            yield (page.take_rows(), true);
        });
        let to_response =
            move |rows| api::ReadResponse { timestamp: timestamp.0, rows, reservation };
        let first: Result<_> = pages.next().await.expect("a read has at least one page");
        let (rows, is_last) = first?;
        let first = futures::stream::iter([Ok(to_response(rows))]);
        if is_last {
            return Ok(first.boxed());
        }
        self.spawn_stream(caller, first.chain(pages.map_ok(move |(rows, _)| to_response(rows))))
    }

    pub async fn listen(
        &self,
        caller: &Caller,
        request: api::ListenRequest,
    ) -> Result<ResponseStream<api::ListenResponse>> {
        let start = match request.from_timestamp.map(Timestamp) {
            None => ListenStart::Snapshot(ReadTime::Latest),
            Some(Timestamp::MIN) => return Err(Error::invalid("from_timestamp must be above 0")),
            Some(timestamp) => ListenStart::After(timestamp.previous()),
        };
        let names = list_names(&request.targets)?;
        let targets = to_read_targets(
            &request.targets,
            self.resolve_current_collections(caller, &names).await?,
        )?;
        let mut listen =
            self.get_lease().await?.listen(&targets, start).await.map_err(translate_fenced)?;
        self.spawn_stream(caller, async_stream::try_stream! {
            // An upper at or below the snapshot's timestamp is not a point to resume from.
            let mut sent_upper = listen.start_timestamp();
            let mut page = PageBuilder::default();
            loop {
                let batch = listen.next_batch().await?;
                let complete_count = batch.updates.partition_point(|c| c.timestamp < batch.upper);
                let (complete, partial) = batch.updates.split_at(complete_count);
                let upper = (batch.upper > sent_upper).then_some(batch.upper.0);
                sent_upper = sent_upper.max(batch.upper);
                for (chunks, upper) in [(complete, upper), (partial, None)] {
                    for chunk in chunks {
                        for row in chunk.rows.iter() {
                            let update = page.convert_row(&targets, chunk, row);
                            if let Some(updates) = page.push(update) {
                                yield api::ListenResponse { updates, upper: None };
                            }
                        }
                    }
                    if upper.is_some() {
                        yield api::ListenResponse { updates: page.take_rows(), upper };
                    }
                }
            }
        })
    }
}

/// Returns the collection of each target.
fn list_names(targets: &[api::Target]) -> Result<Vec<&String>> {
    check_entry_count("targets", targets.len())?;
    Ok(targets.iter().map(|target| &target.collection).collect())
}

fn to_read_targets(
    targets: &[api::Target],
    collections: Vec<Collection>,
) -> Result<Vec<ReadTarget>> {
    let converted = targets.iter().zip(collections).map(|(target, collection)| {
        let range = to_key_range(&target.key, &target.range)?;
        let shard = target.shard.map(|shard| (shard.index, shard.count));
        Ok(ReadTarget { collection, range, shard })
    });
    converted.collect()
}

/// Groups rows into messages of about `PAGE_BYTES`.
#[derive(Default)]
struct PageBuilder<T> {
    rows: Vec<T>,
    byte_count: usize,
}

impl<T> PageBuilder<T> {
    /// Converts a row of `chunk`, and counts its size toward the page.
    fn convert_row(&mut self, targets: &[ReadTarget], chunk: &ReadChunk, row: Row) -> api::Update {
        let collection = targets[chunk.target_index as usize].collection.name();
        self.byte_count += ROW_OVERHEAD_BYTES + collection.len() + row.key.len() + row.value.len();
        api::Update {
            collection: collection.to_owned(),
            key: Bytes::copy_from_slice(row.key),
            value: Bytes::copy_from_slice(row.value),
            timestamp: chunk.timestamp.0,
            diff: row.diff,
        }
    }

    /// Returns the page if `row` fills it.
    fn push(&mut self, row: T) -> Option<Vec<T>> {
        self.rows.push(row);
        (self.byte_count >= PAGE_BYTES).then(|| self.take_rows())
    }

    fn take_rows(&mut self) -> Vec<T> {
        self.byte_count = 0;
        mem::take(&mut self.rows)
    }
}
