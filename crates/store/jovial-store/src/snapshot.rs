//! Snapshot transfer, each on a connection of its own.
//!
//! The sender offers files, the receiver answers with what it already has, and the rest follows in
//! chunks under a node-wide rate limit. A failed transfer is resumed by the next one.

use std::sync::Arc;
use std::time::Duration;

use anyhow::{Context, Result, bail};
use bytes::Bytes;
use jovial_core::storage::StorageEvent;
use jovial_core::{Input, PlaneKind};
use jovial_net::{Connection, Purpose};
use jovial_storage::{Engine, SnapshotChunk, SnapshotSource};
use jovial_types::{GroupId, NodeId};
use parking_lot::Mutex;
use tokio::runtime::Handle;
use tokio::sync::Semaphore;
use tokio::task::spawn_blocking;
use tokio::time::{Instant, timeout};

use crate::dialer::Dialer;
use crate::paced_stream::{PacedSender, SnapshotFrame, confirm_transfer, receive_value};
use crate::plane::PlaneMailboxes;

/// The longest that connecting or the wait for a credit may take.
const STEP_TIMEOUT: Duration = Duration::from_secs(10);
/// The longest that the receiver may take to verify and sync the files.
const FINISH_TIMEOUT: Duration = Duration::from_secs(120);
/// The most partitions in transfer to one node. The authority and the catalog never wait.
const MAX_TRANSFERS_PER_PEER: usize = 4;

pub struct SnapshotSender {
    dialer: Arc<Dialer>,
    mailboxes: PlaneMailboxes,
    runtime: Handle,
    /// Applies unless the cluster has the setting.
    bytes_per_sec: u64,
    next_chunk_at: Mutex<Instant>,
    /// Per peer, so that transfers to a frozen node delay no others.
    permits: Mutex<rustc_hash::FxHashMap<NodeId, Arc<Semaphore>>>,
}

impl SnapshotSender {
    /// Transfers run on the current runtime.
    pub fn new(dialer: Arc<Dialer>, mailboxes: PlaneMailboxes, bytes_per_sec: u64) -> Self {
        let (runtime, next_chunk_at) = (Handle::current(), Mutex::new(Instant::now()));
        let permits = Mutex::default();
        Self { dialer, mailboxes, runtime, bytes_per_sec, next_chunk_at, permits }
    }

    /// Starts a transfer, which ends with `StorageEvent::SnapshotSent`.
    pub fn start_transfer(
        self: &Arc<Self>,
        group: GroupId,
        to: NodeId,
        is_optional: bool,
        header: Bytes,
        source: Option<SnapshotSource>,
    ) {
        let sender = self.clone();
        self.runtime.spawn(async move {
            let result = match source.context("the group has no checkpoint") {
                Ok(source) => sender.send_snapshot(group, to, is_optional, header, source).await,
                Err(error) => Err(error),
            };
            match &result {
                Ok(sent_bytes) => tracing::info!(%group, %to, sent_bytes, "sent a snapshot"),
                Err(error) => tracing::info!(%group, %to, "cannot send a snapshot: {error:#}"),
            }
            let event = StorageEvent::SnapshotSent { group, to, is_delivered: result.is_ok() };
            sender.mailboxes.send_input(PlaneKind::for_group(group), Input::Storage(event));
        });
    }

    async fn send_snapshot(
        &self,
        group: GroupId,
        to: NodeId,
        is_optional: bool,
        header: Bytes,
        mut source: SnapshotSource,
    ) -> Result<usize> {
        let create_permits = || Arc::new(Semaphore::new(MAX_TRANSFERS_PER_PEER));
        let permits = self.permits.lock().entry(to).or_insert_with(create_permits).clone();
        let _permit = permits.acquire_many(group.is_partition().into()).await?;
        let purpose = Purpose::Snapshot { from: self.dialer.node, to };
        let connection = timeout(STEP_TIMEOUT, self.dialer.dial(to, purpose)).await??;
        let (mut reader, sender) = connection.split(usize::MAX);
        let mut offer = source.offer();
        offer.is_optional = is_optional;
        let mut sent_bytes = sender.send(&SnapshotFrame::Offer(header, offer))?;
        let SnapshotFrame::Answer(answer) = timeout(STEP_TIMEOUT, reader.receive()).await?? else {
            bail!("the receiver did not answer the offer")
        };
        source.resume_from(answer.map_err(anyhow::Error::msg)?);
        let mut sender = PacedSender::new(reader, sender);
        loop {
            let chunk;
            let read = spawn_blocking(move || (source.read_chunk(), source));
            (chunk, source) = sender.run_task(read).await??;
            let chunk = chunk?;
            let chunk_bytes = sender.send_value(&chunk, STEP_TIMEOUT).await?;
            sent_bytes += chunk_bytes;
            if chunk.is_none() {
                timeout(FINISH_TIMEOUT, sender.wait_for_confirmation()).await??;
                return Ok(sent_bytes);
            }
            sender.run_task(tokio::time::sleep_until(self.reserve_bandwidth(chunk_bytes))).await?;
        }
    }

    /// Returns the time at which `byte_count` bytes are paid for.
    fn reserve_bandwidth(&self, byte_count: usize) -> Instant {
        let setting = self.dialer.topology.borrow().settings.get_snapshot_rate();
        let bytes_per_sec = setting.unwrap_or(self.bytes_per_sec);
        let cost = Duration::from_secs_f64(byte_count as f64 / bytes_per_sec as f64);
        let mut next_chunk_at = self.next_chunk_at.lock();
        *next_chunk_at = Instant::now().max(*next_chunk_at + cost);
        *next_chunk_at
    }
}

/// Receives one snapshot. The engine then tells the plane.
pub async fn receive_snapshot(
    connection: Connection,
    from: NodeId,
    engine: Arc<Engine>,
) -> Result<()> {
    let (mut reader, sender) = connection.split(usize::MAX);
    let SnapshotFrame::Offer(header, offer) = timeout(STEP_TIMEOUT, reader.receive()).await??
    else {
        bail!("the first frame is not an offer")
    };
    let sink = spawn_blocking(move || engine.receive_snapshot(offer)).await?;
    let answer = sink.as_ref().map(|it| it.progress()).map_err(ToString::to_string);
    sender.send(&SnapshotFrame::Answer(answer))?;
    let mut sink = sink?;
    // The sender's rate limit is shared with its other transfers, so a chunk can take long.
    while let Some(chunk) =
        receive_value::<Option<SnapshotChunk>>(&mut reader, &sender, FINISH_TIMEOUT).await?
    {
        sink = spawn_blocking(move || sink.write_chunk(chunk).map(|()| sink)).await??;
    }
    spawn_blocking(move || sink.finish(from, header)).await??;
    confirm_transfer(&sender)
}
