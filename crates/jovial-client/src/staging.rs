//! The rows of a transaction or an append. What does not fit in one request is staged: stored on
//! the partition in chunks, invisibly, until the commit names them.

use std::collections::{BTreeMap, VecDeque};
use std::sync::Arc;

use jovial_proto::Refusal;
use jovial_proto::data::{Mutation, StagedRows};
use jovial_types::limits::{MAX_REQUEST_ROW_BYTES, MAX_STAGED_BYTES};
use jovial_types::{CollectionId, Error, ErrorKind, GroupId, Result, Rows, RowsBuilder, Timestamp};
use parking_lot::Mutex;
use tokio::sync::OnceCell;
use tokio::task::JoinSet;

use crate::backoff::Backoff;
use crate::transport::Failure;
use crate::{Collection, Lease};

/// Small enough that other requests on the connection, and in the partition's log, wait little.
const CHUNK_BYTES: usize = 512 << 10;
const MAX_IN_FLIGHT_BYTES: usize = 4 * CHUNK_BYTES;

/// A collection and, for a source, the timestamp of the rows.
type Destination = (CollectionId, Timestamp);

/// The rows for one destination, ready to commit.
pub(crate) struct Write {
    pub collection: Collection,
    pub timestamp: Timestamp,
    pub rows: Rows,
    pub staged: Option<Stage>,
}

#[derive(Clone, Copy)]
pub(crate) struct Stage {
    pub partition: GroupId,
    pub rows: StagedRows,
}

/// A stage whose chunks are being uploaded.
struct Upload {
    rows: StagedRows,
    placement: Arc<Placement>,
}

/// Where a stage is. Its first chunk follows the collection's moves, and the others wait for it.
struct Placement {
    /// The only partition that may have chunks.
    partition: Mutex<GroupId>,
    /// Set once a chunk is stored, which makes `partition` final.
    first_chunk: OnceCell<()>,
}

impl Upload {
    fn get_stage(&self) -> Stage {
        Stage { partition: *self.placement.partition.lock(), rows: self.rows }
    }
}

struct Buffer {
    collection: Collection,
    builder: RowsBuilder,
}

/// Dropping it drops its stages, unless [`RowBuffer::mark_committed`] was called.
pub(crate) struct RowBuffer {
    lease: Lease,
    buffers: BTreeMap<Destination, Buffer>,
    /// The size of the builders in `buffers`, which is at most `MAX_REQUEST_ROW_BYTES`.
    buffered_bytes: usize,
    total_bytes: u64,
    unsent_chunks: VecDeque<(Destination, Rows)>,
    stages: BTreeMap<Destination, Upload>,
    /// Each task returns the size of its chunk. Tasks outlive a cancelled `stage` call.
    uploads: JoinSet<Result<usize>>,
    in_flight_bytes: usize,
    /// The first error. Nothing is committed after it.
    error: Option<Error>,
}

impl RowBuffer {
    pub fn new(lease: Lease) -> Self {
        Self {
            lease,
            buffers: BTreeMap::new(),
            buffered_bytes: 0,
            total_bytes: 0,
            unsent_chunks: VecDeque::new(),
            stages: BTreeMap::new(),
            uploads: JoinSet::new(),
            in_flight_bytes: 0,
            error: None,
        }
    }

    pub fn lease(&self) -> &Lease {
        &self.lease
    }

    pub fn is_empty(&self) -> bool {
        self.buffers.is_empty() && self.error.is_none()
    }

    /// Makes `stage` and `finish` fail if `result` is an error.
    pub fn record_result(&mut self, result: Result<()>) {
        if self.error.is_none() {
            self.error = result.err();
        }
    }

    fn get_builder(&mut self, collection: &Collection, timestamp: Timestamp) -> &mut RowsBuilder {
        let create = || Buffer { collection: collection.clone(), builder: RowsBuilder::default() };
        &mut self.buffers.entry((collection.id(), timestamp)).or_insert_with(create).builder
    }

    /// Makes room for `rows`, which the caller pushes next, unless they need more than one chunk.
    pub fn reserve(&mut self, collection: &Collection, timestamp: Timestamp, rows: &Rows) {
        if (1..=CHUNK_BYTES).contains(&rows.byte_count()) {
            self.get_builder(collection, timestamp).reserve(1, rows.byte_count());
        }
    }

    pub fn push(
        &mut self,
        collection: &Collection,
        timestamp: Timestamp,
        key: &[u8],
        value: &[u8],
        diff: i64,
    ) {
        if self.error.is_some() {
            return;
        }
        let builder = self.get_builder(collection, timestamp);
        let previous_bytes = builder.byte_count();
        builder.push(key, value, diff);
        let row_bytes = builder.byte_count() - previous_bytes;
        self.buffered_bytes += row_bytes;
        self.total_bytes += row_bytes as u64;
        if self.total_bytes > MAX_STAGED_BYTES {
            self.error =
                Some(Error::invalid(format!("write is too large: limit_bytes={MAX_STAGED_BYTES}")));
        } else if self.buffered_bytes > MAX_REQUEST_ROW_BYTES {
            let result = self.cut_chunks();
            self.record_result(result);
        }
    }

    /// Moves all buffered rows to `unsent_chunks`.
    pub fn cut_chunks(&mut self) -> Result<()> {
        self.buffered_bytes = 0;
        for (destination, buffer) in &mut self.buffers {
            let rows = std::mem::take(&mut buffer.builder).finish();
            rows.validate()?;
            let (mut rows, mut chunk) = (rows.iter().peekable(), RowsBuilder::default());
            while let Some(row) = rows.next() {
                chunk.push(row.key, row.value, row.diff);
                if chunk.byte_count() >= CHUNK_BYTES || rows.peek().is_none() {
                    self.unsent_chunks
                        .push_back((*destination, std::mem::take(&mut chunk).finish()));
                }
            }
        }
        Ok(())
    }

    /// Starts to upload every chunk, a few at a time. Cancelling the call loses nothing.
    pub async fn stage(&mut self) -> Result<()> {
        loop {
            self.wait_for_uploads(MAX_IN_FLIGHT_BYTES).await?;
            let Some((destination, rows)) = self.unsent_chunks.pop_front() else { return Ok(()) };
            let collection = self.buffers[&destination].collection.clone();
            let stage = self.stages.entry(destination).or_insert_with(|| Upload {
                placement: Arc::new(Placement {
                    partition: Mutex::new(collection.partition()),
                    first_chunk: OnceCell::new(),
                }),
                rows: StagedRows { stage: self.lease.allocate_handle_id(), chunk_count: 0 },
            });
            stage.rows.chunk_count += 1;
            self.in_flight_bytes += rows.byte_count();
            let (lease, placement) = (self.lease.clone(), stage.placement.clone());
            let upload = upload_chunk(lease, collection, stage.rows.stage, placement, rows);
            self.uploads.spawn_on(upload, self.lease.client().router().runtime());
        }
    }

    async fn wait_for_uploads(&mut self, max_in_flight_bytes: usize) -> Result<()> {
        while self.error.is_none() && self.in_flight_bytes > max_in_flight_bytes {
            let upload = self.uploads.join_next().await.and_then(Result::ok);
            let stopped =
                || Err(Error::new(ErrorKind::Unavailable, "the client's runtime has stopped"));
            let result = upload
                .unwrap_or_else(stopped)
                .map(|chunk_bytes| self.in_flight_bytes -= chunk_bytes)
                .map_err(|error| {
                    let collections = self.buffers.values().map(|buffer| &buffer.collection);
                    self.lease.client().shared.names.interpret_error(error, collections)
                });
            self.record_result(result);
        }
        self.error.clone().map_or(Ok(()), Err)
    }

    /// Waits until every chunk is staged. Returns the writes, in order of collection and timestamp.
    pub async fn finish(&mut self) -> Result<Vec<Write>> {
        self.stage().await?;
        self.wait_for_uploads(0).await?;
        let buffers = std::mem::take(&mut self.buffers).into_iter();
        buffers
            .map(|(destination, Buffer { collection, builder })| {
                let (rows, staged) =
                    (builder.finish(), self.stages.get(&destination).map(Upload::get_stage));
                rows.validate()?;
                Ok(Write { collection, timestamp: destination.1, rows, staged })
            })
            .collect()
    }

    pub fn mark_committed(&mut self) {
        self.stages.clear();
    }
}

impl Drop for RowBuffer {
    fn drop(&mut self) {
        if self.stages.is_empty() {
            return;
        }
        self.uploads.abort_all();
        let (mut uploads, stages) =
            (std::mem::take(&mut self.uploads), std::mem::take(&mut self.stages));
        let lease = self.lease.clone();
        self.lease.client().spawn_cleanup(async move {
            // An upload that is still running could begin an attempt after the `DropStage`.
            uploads.shutdown().await;
            for Stage { partition, rows } in stages.values().map(Upload::get_stage) {
                lease.spawn_cleanup(move |lease| async move {
                    lease.wait_for_earlier_attempts().await;
                    let mutation = Mutation::DropStage { stage: rows.stage };
                    let deadline = lease.client().get_deadline();
                    lease.mutate_partition(partition, mutation, deadline).await?;
                    Ok(())
                });
            }
        });
    }
}

impl Write {
    /// Fails if the collection has left the partition that has its staged rows.
    pub fn check_stage(&self, partition: GroupId) -> Result<()> {
        match self.staged {
            Some(stage) if stage.partition != partition => Err(build_moved_error(&self.collection)),
            _ => Ok(()),
        }
    }
}

fn build_moved_error(collection: &Collection) -> Error {
    let message = format!("collection {collection} moved while its rows were being staged");
    Error::new(ErrorKind::Unavailable, message)
}

async fn upload_chunk(
    lease: Lease,
    collection: Collection,
    stage: u64,
    placement: Arc<Placement>,
    rows: Rows,
) -> Result<usize> {
    let (chunk_bytes, deadline) = (rows.byte_count(), lease.client().get_deadline());
    let mutation = Mutation::Stage { collection: collection.id(), stage, rows };
    let mut is_stored = false;
    let store_first_chunk = async {
        let backoff = Backoff::default();
        loop {
            let partition = collection.partition();
            *placement.partition.lock() = partition;
            match lease.mutate_partition(partition, mutation.clone(), deadline).await {
                Err(Failure::Refused(Refusal::Moved { .. })) => {
                    let tried = [(&collection, partition)];
                    lease.client().follow_moves(&tried, &backoff, deadline).await?;
                }
                result => return result.map(|_| is_stored = true),
            }
        }
    };
    let mut result = placement.first_chunk.get_or_try_init(|| store_first_chunk).await.map(drop);
    let partition = *placement.partition.lock();
    if result.is_ok() && !is_stored {
        let deadline = lease.client().get_deadline();
        result = lease.mutate_partition(partition, mutation, deadline).await.map(drop);
    }
    match result {
        Ok(()) => Ok(chunk_bytes),
        Err(Failure::Refused(Refusal::Moved { .. })) => {
            let (tried, deadline) = ([(&collection, partition)], lease.client().get_deadline());
            let exists = lease.client().relocate_collections(&tried, deadline).await?[0];
            Err(if exists {
                build_moved_error(&collection)
            } else {
                collection.build_dropped_error()
            })
        }
        // A staged chunk is invisible, so the write as a whole has certainly not happened.
        Err(Failure::Error(error)) if error.kind == ErrorKind::Indeterminate => {
            Err(Error::new(ErrorKind::Unavailable, format!("cannot stage rows: {}", error.message)))
        }
        Err(failure) => Err(failure.into()),
    }
}
