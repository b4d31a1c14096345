//! Passes the batches of a listen to its caller, within the session's memory for listens.
//!
//! A snapshot or a transaction cannot be resumed from its middle. So a listen takes its memory
//! before it sends the first row of a large batch, and keeps it until it has sent an upper. While it
//! waits for memory, it keeps only its hold and its position. Small batches need no memory.

use std::collections::BTreeSet;
use std::pin::pin;
use std::sync::Arc;
use std::time::Duration;

use futures::FutureExt;
use jovial_api as api;
use jovial_client::{
    CollectionId, Error, ErrorKind, Lease, Listen, ListenBatch, Result, Timestamp,
    split_collection_name,
};
use tokio::time::{Instant, timeout};

use super::hold::is_tenant_dropped;
use super::page::PageBuilder;
use super::read::count_excess_bytes;
use super::stream::ResponseSender;
use crate::limits::SMALL_RESPONSE_BYTES;
use crate::listen_budget::ListenBudget;
use crate::session::run_under_lease;

/// How long a listen without memory fetches ahead of a caller who does not read, and how long one
/// with memory keeps it without a further batch.
const IDLE_TIMEOUT: Duration = Duration::from_millis(20);
/// A listen that stays behind returns its memory at its first upper after this long.
const TIME_SLICE: Duration = Duration::from_secs(1);
/// A listen checks for a drop of its tenants each time that it has waited this long for its caller.
const DROP_CHECK_INTERVAL: Duration = Duration::from_secs(5);

pub(super) struct ListenForwarder {
    pub lease: Lease,
    pub listen: Listen,
    pub builder: PageBuilder,
    pub sender: ResponseSender<api::ListenResponse>,
    pub page_budget: Arc<ListenBudget>,
    /// The memory of the pages in flight, if none exceeds `PAGE_BYTES`.
    pub prefetch_bytes: usize,
    pub collections: Vec<CollectionId>,
    /// The time that sends have taken since the last check for a drop.
    pub send_duration: Duration,
}

impl ListenForwarder {
    /// Returns only with an error.
    pub async fn run(mut self) -> Result<()> {
        // The start is not progress, and during a snapshot there is none.
        let mut sent_upper = self.listen.start_timestamp();
        let mut batch = self.receive_batch().await?;
        loop {
            let sizes = batch.updates.iter().map(|chunk| self.builder.count_chunk_bytes(chunk));
            if sizes.sum::<usize>() <= SMALL_RESPONSE_BYTES && batch.get_progress().is_some() {
                self.send_batch(batch, &mut sent_upper, false).await?;
            } else if let Some(next) = self.send_large_batches(batch, &mut sent_upper).await? {
                batch = next;
                continue;
            }
            batch = self.receive_batch().await?;
        }
    }

    /// Sends batches for one time slice, and through an upper. Returns a batch that is still unsent.
    async fn send_large_batches(
        &mut self,
        mut batch: ListenBatch,
        sent_upper: &mut Timestamp,
    ) -> Result<Option<ListenBatch>> {
        let (budget, caller) = (self.page_budget.clone(), self.sender.caller.clone());
        let mut wait = pin!(budget.wait_for_bytes(&caller, self.count_required_bytes(&batch)));
        let mut permit = match (&mut wait).now_or_never() {
            Some(permit) => permit,
            None => {
                drop(batch);
                self.listen.pause_at(*sent_upper);
                let permit = run_under_lease(&self.lease, wait.map(Ok)).await?;
                batch = self.receive_batch().await?;
                permit
            }
        };
        let started_at = Instant::now();
        loop {
            // Larger rows take more memory if there is any.
            let _ = budget.extend_permit(&caller, &mut permit, self.count_required_bytes(&batch));
            let has_upper = batch.get_progress().is_some();
            self.send_batch(batch, sent_upper, true).await?;
            batch = match has_upper {
                false => self.receive_batch().await?,
                true => match timeout(IDLE_TIMEOUT, self.receive_batch()).await {
                    Ok(next) if started_at.elapsed() < TIME_SLICE => next?,
                    next => return next.ok().transpose(),
                },
            };
        }
    }

    fn count_required_bytes(&self, batch: &ListenBatch) -> usize {
        self.prefetch_bytes + batch.updates.iter().map(count_excess_bytes).max().unwrap_or(0)
    }

    async fn receive_batch(&mut self) -> Result<ListenBatch> {
        run_under_lease(&self.lease, self.listen.next_batch()).await
    }

    /// Fails with `not_found` if the tenant of a collection is dropped. The listen itself reports that only
    /// after its backlog, and its hold delays the erasure until then.
    async fn record_send(&mut self, started_at: Instant) -> Result<()> {
        self.send_duration += started_at.elapsed();
        if self.send_duration < DROP_CHECK_INTERVAL {
            return Ok(());
        }
        self.send_duration = Duration::ZERO;
        // An outage of the catalog must not end the listen.
        let client = self.lease.client().with_timeout(DROP_CHECK_INTERVAL / 5);
        let entries = client.get_catalog_entries(&self.collections).await.unwrap_or_default();
        let mut checked_tenants = BTreeSet::new();
        for entry in entries.iter().flatten().filter(|entry| entry.is_dropped) {
            let (tenant, _) = split_collection_name(&entry.name)?;
            if checked_tenants.insert(tenant)
                && is_tenant_dropped(&client, tenant).await == Ok(true)
            {
                let message = format!("collection {} was dropped with its tenant", entry.name);
                return Err(Error::new(ErrorKind::NotFound, message));
            }
        }
        Ok(())
    }

    async fn send_batch(
        &mut self,
        batch: ListenBatch,
        sent_upper: &mut Timestamp,
        has_memory: bool,
    ) -> Result<()> {
        for chunk in &batch.updates {
            for page in self.builder.add_chunk(chunk) {
                let started_at = Instant::now();
                self.sender.send_message(page.into_listen_response(None, None)).await?;
                self.record_send(started_at).await?;
            }
        }
        let Some(upper) = batch.get_progress().filter(|upper| upper > sent_upper) else {
            return Ok(());
        };
        *sent_upper = upper;
        let page = self.builder.take_page();
        let message = page.into_listen_response(Some(upper.0), self.listen.history_version());
        let started_at = Instant::now();
        let send = async {
            let mut send = pin!(self.sender.send_message(message));
            if !has_memory {
                match timeout(IDLE_TIMEOUT, &mut send).await {
                    Ok(result) => return result,
                    Err(_) => self.listen.pause_at(upper),
                }
            }
            send.await
        };
        send.await?;
        self.record_send(started_at).await
    }
}
