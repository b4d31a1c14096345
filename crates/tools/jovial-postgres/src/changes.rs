//! Follows the log from the stored position.
//!
//! Three stages run concurrently: one decodes transactions, one checks the catalog and submits those that
//! were decoded before that check, and one awaits their commits.

use std::convert::Infallible;
use std::sync::atomic::{AtomicU64, Ordering};
use std::time::Duration;

use anyhow::Context;
use jovial_client::{Lease, OrderedStream, PendingCommit, Transaction};
use pg_walstream::protocol::LogicalReplicationParser;
use pgwire_replication::{Lsn, ReplicationEvent};
use tokio::sync::mpsc::{UnboundedReceiver, UnboundedSender, unbounded_channel};
use tokio::sync::{Semaphore, SemaphorePermit};
use tokio::time::{Instant, sleep, timeout};

use crate::messages::TransactionBuilder;
use crate::origin::Origin;
use crate::position::{CommitRecord, Position};
use crate::schema::Schema;
use crate::session::{QUERY_TIMEOUT, Session};
use crate::{Options, SnapshotNeeded, require_continuation};

/// How often the position advances while only other tables change, so that the slot frees the log.
const HEARTBEAT_INTERVAL: Duration = Duration::from_secs(10);
/// How often the catalog is checked without a transaction.
const IDLE_CHECK_INTERVAL: Duration = Duration::from_secs(1);
/// The pause after a check of the catalog, as a multiple of its duration, limits the server's work.
const PAUSE_PER_CHECK_DURATION: u32 = 2;
const MAX_PAUSE: Duration = Duration::from_millis(500);
/// The memory of the transactions that wait for a check, and of each beyond its rows.
const MAX_WAITING_BYTES: usize = 32 << 20;
const TRANSACTION_OVERHEAD_BYTES: usize = 1024;

struct DecodedTransaction<'a> {
    transaction: Transaction,
    commit: CommitRecord,
    _permit: SemaphorePermit<'a>,
}

/// Replicates until an error. `crate::needs_snapshot` tells whether the log can continue after it.
pub async fn follow_log(
    origin: &mut Origin,
    lease: &Lease,
    options: &Options,
) -> anyhow::Result<Infallible> {
    let stream = options.open_stream(lease, false).await?;
    let position = Position::decode(&stream.position().token)
        .ok_or_else(|| SnapshotNeeded("the stream has no position that can be verified".into()))?;
    let lsn = position.commit.lsn;
    check_catalog(origin, &position, &[]).await?;
    // PostgreSQL would wait for its log to reach the position.
    let flushed_lsn = origin.get_flushed_lsn().await?;
    require_continuation(lsn < flushed_lsn, || {
        format!("the server has another history: position={lsn}, flushed_lsn={flushed_lsn}")
    })?;
    let confirmed_lsn = origin.get_slot().await?.and_then(|slot| slot.get_confirmed_lsn());
    require_continuation(confirmed_lsn.is_some_and(|it| it <= lsn), || {
        format!("slot {} no longer has the changes after {lsn}", options.slot)
    })?;
    let mut session = origin.open_session(lsn).await?;
    let schema = Schema::load(origin, &mut session, lease.client(), options).await?;
    require_continuation(schema.hash == position.schema_hash, || {
        "a table has changed in PostgreSQL or in the store".into()
    })?;
    session.start_stream().await?;
    let (capacity, committed_lsn) =
        (Semaphore::new(MAX_WAITING_BYTES), AtomicU64::new(lsn.as_u64()));
    let ((decoded_sender, decoded), (pending_sender, pending)) =
        (unbounded_channel(), unbounded_channel());
    let decoder = Decoder { session, lease, schema: &schema, committed_lsn: &committed_lsn };
    tokio::select! {
        result = decoder.decode_transactions(&position, &capacity, decoded_sender) => result,
        result = submit_transactions(origin, stream, &position, decoded, pending_sender) => result,
        result = await_commits(pending, &committed_lsn) => result,
        result = schema.watch_collections(lease.client(), options) => result,
    }
}

struct Decoder<'a> {
    session: Session,
    lease: &'a Lease,
    schema: &'a Schema,
    /// Where the commit record of the latest transaction that the store has begins.
    committed_lsn: &'a AtomicU64,
}

impl Decoder<'_> {
    async fn decode_transactions<'a>(
        mut self,
        position: &Position,
        capacity: &'a Semaphore,
        decoded: UnboundedSender<DecodedTransaction<'a>>,
    ) -> anyhow::Result<Infallible> {
        let mut commit = self.receive_begin().await?;
        require_continuation(commit == position.commit, || {
            format!(
                "the server or the slot has another history: expected={:?}, actual={commit:?}",
                position.commit
            )
        })?;
        eprintln!("replicating from {}", commit.lsn);
        if position.is_applied {
            commit = self.receive_begin().await?;
        }
        let mut parser = LogicalReplicationParser::with_protocol_version(1);
        loop {
            let TransactionBuilder { transaction, byte_count, .. } =
                self.receive_changes(&mut parser).await?;
            let byte_count = MAX_WAITING_BYTES.min(byte_count + TRANSACTION_OVERHEAD_BYTES);
            let _permit = capacity.acquire_many(byte_count as u32).await?;
            let _ = decoded.send(DecodedTransaction { transaction, commit, _permit });
            commit = self.receive_begin().await?;
        }
    }

    /// Skips to the beginning of the next transaction.
    async fn receive_begin(&mut self) -> anyhow::Result<CommitRecord> {
        loop {
            self.session.confirm_lsn(Lsn::from_u64(self.committed_lsn.load(Ordering::Relaxed)));
            if let ReplicationEvent::Begin { final_lsn, xid, commit_time_micros } =
                self.session.receive_event().await?
            {
                let (lsn, time_micros) = (final_lsn, commit_time_micros);
                return Ok(CommitRecord { lsn, transaction_id: xid, time_micros });
            }
        }
    }

    /// Returns the changes up to the end of the transaction.
    async fn receive_changes(
        &mut self,
        parser: &mut LogicalReplicationParser,
    ) -> anyhow::Result<TransactionBuilder> {
        let mut builder = TransactionBuilder::new(self.lease.begin_transaction());
        loop {
            match self.session.receive_event().await? {
                ReplicationEvent::XLogData { data, .. } => {
                    let message = parser.parse_wal_message_bytes(data).map_err(anyhow::Error::new);
                    message
                        .and_then(|it| builder.apply_message(self.schema, it.message))
                        .map_err(|cause| SnapshotNeeded(format!("{cause:#}")))?;
                    builder.transaction.stage().await?;
                }
                ReplicationEvent::Commit { .. } => return Ok(builder),
                _ => {}
            }
        }
    }
}

/// Returns once the catalog is known to have had the version of `position` up to each of `transactions`.
async fn check_catalog(
    origin: &mut Origin,
    position: &Position,
    transactions: &[DecodedTransaction<'_>],
) -> anyhow::Result<()> {
    let started_at = Instant::now();
    loop {
        let state = origin.read_catalog().await?;
        require_continuation(state.version == position.catalog_version, || {
            "the publication, one of its tables or one of their types has changed".into()
        })?;
        let mut ids = transactions.iter().map(|it| it.commit.transaction_id);
        let Some(obstacle) = ids.find_map(|id| state.find_obstacle(id)) else { return Ok(()) };
        anyhow::ensure!(
            started_at.elapsed() < QUERY_TIMEOUT,
            "replication has waited for {QUERY_TIMEOUT:?}, because {obstacle}"
        );
        sleep(MAX_PAUSE.min(started_at.elapsed())).await;
    }
}

async fn submit_transactions(
    origin: &mut Origin,
    mut stream: OrderedStream,
    position: &Position,
    mut decoded: UnboundedReceiver<DecodedTransaction<'_>>,
    pending: UnboundedSender<(PendingCommit, Lsn)>,
) -> anyhow::Result<Infallible> {
    let (mut transactions, mut active_at) = (Vec::new(), Instant::now());
    loop {
        let _ =
            timeout(IDLE_CHECK_INTERVAL, decoded.recv_many(&mut transactions, usize::MAX)).await;
        let started_at = Instant::now();
        check_catalog(origin, position, &transactions).await?;
        let resume_at =
            Instant::now() + MAX_PAUSE.min(started_at.elapsed() * PAUSE_PER_CHECK_DURATION);
        for DecodedTransaction { transaction, commit, .. } in transactions.drain(..) {
            let token = Position { commit, is_applied: true, ..*position }.encode()?;
            let _ = pending.send((stream.submit_with_token(transaction, token).await, commit.lsn));
            active_at = started_at;
        }
        if active_at.elapsed() >= HEARTBEAT_INTERVAL {
            origin.write_heartbeat().await?;
            active_at = Instant::now();
        }
        tokio::time::sleep_until(resume_at).await;
    }
}

async fn await_commits(
    mut pending: UnboundedReceiver<(PendingCommit, Lsn)>,
    committed_lsn: &AtomicU64,
) -> anyhow::Result<Infallible> {
    loop {
        let (outcome, lsn) = pending.recv().await.context("the submissions have ended")?;
        outcome.await.with_context(|| format!("cannot commit the transaction at {lsn}"))?;
        committed_lsn.store(lsn.as_u64(), Ordering::Relaxed);
    }
}
