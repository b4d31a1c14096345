//! `Read`, the calls on its reservation, and `Listen`.

use std::collections::HashSet;
use std::time::Duration;

use futures::{StreamExt, TryStreamExt};
use jovial_api as api;
use jovial_client::{
    Collection, CollectionKind, Error, ErrorKind, ListenOptions, ListenStart, QueryOptions,
    ReadChunk, ReadTarget, ReadTime, Reservation, Result, Timestamp,
};

use super::history::{apply_history_versions, list_history_versions};
use super::listen::ListenForwarder;
use super::page::{Page, PageBuilder};
use super::tenant::wait_for_tenant_drop;
use super::{
    ResponseStream, check_entry_count, count_key_bytes, retry_stale_names, to_key_range,
    to_read_time,
};
use crate::access::Caller;
use crate::budget::Permit;
use crate::limits::{
    CALLER_TIMEOUT, MAX_STREAMS, MAX_TARGETS, PAGE_BYTES, PARTITIONS_PER_STREAM,
    SMALL_RESPONSE_BYTES, TARGET_OVERHEAD_BYTES, TENANT_SHARE_DIVISOR,
};
use crate::session::{Session, translate_query_error};

const TARGET_COPY_COUNT: usize = 3;
/// The pages per partition that a long read has in flight.
const SCAN_PAGE_COUNT: usize = 3;
/// The pages per partition that a listen fetches ahead of a caller who does not read.
const PREFETCH_PAGE_COUNT: usize = 6;
/// The pages of one partition in all the buffers between the store and a caller who does not read.
const BUFFERED_PAGE_COUNT: usize = 10;
/// No more partitions are counted, so that any one call fits in a tenant's share.
const MAX_COUNTED_PARTITIONS: usize = 16;
/// How long a paused caller keeps its locks at most.
const MAX_EXTENSION: Duration = Duration::from_millis(4750);
/// Longer than `MAX_EXTENSION`.
const EXTENDED_RESERVATION_TIMEOUT: Duration = Duration::from_secs(5);

impl Session {
    pub async fn read(
        &self,
        caller: &Caller,
        request: api::ReadRequest,
    ) -> Result<ResponseStream<api::ReadResponse>> {
        let time = to_read_time(request.timestamp, request.freshness)?;
        let names = list_names(&request.targets)?;
        caller.authorize_collections(&names)?;
        if request.reserve {
            caller.authorize_change("a reservation")?;
        }
        if !request.history_versions.is_empty() {
            check_entry_count("history_versions", request.history_versions.len(), MAX_TARGETS)?;
        }
        let versions = request.history_versions.values().copied().chain(request.history_version);
        let versions = Vec::from_iter(versions);
        let mut result = retry_stale_names(|| async {
            let collections = self.resolve_read_names(&names, time, !versions.is_empty()).await?;
            self.start_read(caller, &request, collections, time).await
        })
        .await;
        // A drop frees the name. A successor refuses the times before it had the name, the history
        // version of its predecessor, and the times at which that was far ahead.
        if let Some(kind @ (ErrorKind::NotFound | ErrorKind::Compacted | ErrorKind::Invalid)) =
            result.as_ref().err().map(|error| error.kind)
            && let ReadTime::At(timestamp) = time
            && !request.reserve
        {
            let _permit =
                self.read_state.take_units(caller, names.len() * TARGET_OVERHEAD_BYTES)?;
            let may_be_dropped = match kind {
                _ if !versions.is_empty() => true,
                ErrorKind::Compacted => !self.check_created_by(&names, timestamp).await,
                _ => kind == ErrorKind::NotFound,
            };
            if may_be_dropped
                && let Some(collections) =
                    Box::pin(self.client.resolve_dropped_collections(&names, timestamp, &versions))
                        .await?
            {
                result = Box::pin(self.start_read(caller, &request, collections, time)).await;
            }
        }
        result.map_err(translate_query_error)
    }

    async fn resolve_read_names(
        &self,
        names: &[&String],
        time: ReadTime,
        has_history_version: bool,
    ) -> Result<Vec<Collection>> {
        let collections = self.client.resolve_collections(names).await?;
        // A cached predecessor would accept its own version, and refuse that of its successor.
        let is_offset = matches!(time, ReadTime::At(it) if it < Timestamp::TIMELINE_START);
        let has_source = collections.iter().any(|it| it.kind() == CollectionKind::Source);
        if has_history_version || (is_offset && has_source) {
            return self.client.resolve_current_collections(names).await;
        }
        Ok(collections)
    }

    /// Returns whether each of `names` is known to have had its collection at `timestamp` already.
    /// Names that are cached need no request to the catalog.
    async fn check_created_by(&self, names: &[&String], timestamp: Timestamp) -> bool {
        let Ok(collections) = self.client.resolve_collections(names).await else { return false };
        if collections.iter().any(|it| timestamp < it.get_name_since()) {
            return false;
        }
        let descriptions = self.client.describe_collections(&collections).await;
        descriptions.is_ok_and(|states| states.iter().all(|state| state.created_at <= timestamp))
    }

    /// Answers a read of one page at once. A longer one has a hold, and so needs a task.
    async fn start_read(
        &self,
        caller: &Caller,
        request: &api::ReadRequest,
        collections: Vec<Collection>,
        time: ReadTime,
    ) -> Result<ResponseStream<api::ReadResponse>> {
        let collections = apply_history_versions(collections, &request.history_versions);
        let targets = to_read_targets(&request.targets, collections)?;
        let permit = self.take_target_memory(caller, &targets)?;
        let page_bytes = count_page_bytes(&targets);
        let reservation = match request.reserve {
            true => {
                Some(self.choose_lease(caller, request.lease).await?.lease.reserve(&targets).await?)
            }
            false => None,
        };
        let _first_page_permit = self.read_state.take_units(caller, page_bytes)?;
        let options =
            QueryOptions { history_version: request.history_version, ..QueryOptions::default() };
        let updates_after = request.updates_after;
        let mut scan = match updates_after.map(Timestamp) {
            None => self.client.scan_with(&targets, time, options).await?,
            Some(after) => self.client.scan_updates_with(&targets, after, time, options).await?,
        };
        // After an earlier error, the locks are released at once.
        let reservation =
            reservation.map_or(Ok(0), |handle| self.reservations.insert_handle(caller, handle))?;
        let timestamp = scan.timestamp();
        let history_versions = list_history_versions(scan.versioned_collections());
        let history_version = scan.history_version();

        let mut builder = PageBuilder::new(targets, request.as_batches);

        // Each item is a page and, unless it is the last, the excess bytes of its chunk.
        let mut pages = Box::pin(async_stream::try_stream! {
            let _permit = permit;
            while let Some(chunk) = scan.next_chunk().await? {
                for page in builder.add_chunk(&chunk) {
                    yield (page, Some(count_excess_bytes(&chunk)));
                }
            }
            yield (builder.take_page(), None);
        });
        let to_response = move |page: Page, history_versions| {
            page.into_read_response(timestamp.0, reservation, updates_after, history_versions)
        };
        let first: Result<_> = pages.next().await.expect("a read has at least one page");
        let (page, excess_bytes) = first?;
        if page.byte_count > SMALL_RESPONSE_BYTES {
            self.connection_backlog.check_capacity(caller)?;
        }
        let first = api::ReadResponse { history_version, ..to_response(page, history_versions) };
        let first = futures::stream::iter([Ok(first)]);
        let Some(excess_bytes) = excess_bytes else { return Ok(first.boxed()) };
        let page_permit =
            self.scan_pages.take_units(caller, SCAN_PAGE_COUNT * page_bytes + excess_bytes)?;
        let names = request.targets.iter().filter_map(|it| it.collection.split_once('/'));
        let (client, tenants) = (self.client.clone(), names.map(|it| it.0.to_owned()).collect());
        let mut responses =
            first.chain(pages.map_ok(move |(page, _)| to_response(page, Default::default())));
        Ok(self.spawn_stream(caller, self.streams.take_units(caller, 1)?, async move |sender| {
            let _permit = page_permit;
            let send_pages = async {
                while let Some(response) = responses.try_next().await? {
                    sender.send_held_message(response, Some(timestamp)).await?;
                }
                Ok(())
            };
            tokio::select! {
                result = send_pages => result,
                error = Box::pin(wait_for_tenant_drop(&client, &tenants)) => Err(error),
            }
        }))
    }

    pub async fn extend_reservation(
        &self,
        caller: &Caller,
        request: api::ExtendReservationRequest,
    ) -> Result<api::ExtendReservationResponse> {
        let (id, timeout) = (request.reservation, EXTENDED_RESERVATION_TIMEOUT);
        let duration = Duration::from_millis(request.duration_ms.into()).min(MAX_EXTENSION);
        let extend = |reservation: &mut Reservation| reservation.extend_turn(duration);
        if let Some(extension) = self.reservations.update_handle(caller, id, timeout, extend) {
            extension.await;
        }
        Ok(api::ExtendReservationResponse {})
    }

    pub async fn release_reservation(
        &self,
        caller: &Caller,
        request: api::ReleaseReservationRequest,
    ) -> Result<api::ReleaseReservationResponse> {
        drop(self.reservations.remove_handle(caller, request.reservation));
        Ok(api::ReleaseReservationResponse {})
    }

    pub async fn listen(
        &self,
        caller: &Caller,
        request: api::ListenRequest,
    ) -> Result<ResponseStream<api::ListenResponse>> {
        let start = match request.from_timestamp.map(Timestamp) {
            None => ListenStart::Snapshot(ReadTime::Latest),
            Some(Timestamp::MIN) => return Err(Error::invalid("from_timestamp must be above 0")),
            Some(timestamp) => ListenStart::resume_at(timestamp),
        };
        let names = list_names(&request.targets)?;
        let collections = self.resolve_current_collections(caller, &names).await?;
        let collections = apply_history_versions(collections, &request.history_versions);
        let targets = to_read_targets(&request.targets, collections)?;
        let permit = self.take_target_memory(caller, &targets)?;
        let stream_count = count_partitions(&targets).div_ceil(PARTITIONS_PER_STREAM);
        let stream_permit = self
            .streams
            .take_units(caller, stream_count.min(MAX_STREAMS / TENANT_SHARE_DIVISOR))?;
        let (lease, as_batches) = (self.get_lease().await?, request.as_batches);
        let options =
            ListenOptions { history_version: request.history_version, ..ListenOptions::default() };
        let mut listen =
            lease.listen_with(&targets, start, options).await.map_err(translate_query_error)?;
        // What was sent may be lost in a connection that has failed silently.
        listen.set_hold_delay(CALLER_TIMEOUT);
        let (page_budget, prefetch_bytes) =
            (self.listen_pages.clone(), PREFETCH_PAGE_COUNT * count_page_bytes(&targets));
        let collections = Vec::from_iter(targets.iter().map(|target| target.collection.id()));
        let builder = PageBuilder::new(targets, as_batches);
        Ok(self.spawn_stream(caller, stream_permit, async move |sender| {
            let _permit = permit;
            ListenForwarder {
                lease,
                listen,
                builder,
                sender,
                page_budget,
                prefetch_bytes,
                collections,
                send_duration: Default::default(),
            }
            .run()
            .await
        }))
    }

    /// Takes the memory of `targets`, of which the library and its requests keep several copies.
    fn take_target_memory(&self, caller: &Caller, targets: &[ReadTarget]) -> Result<Permit> {
        let sizes = targets.iter().map(|it| TARGET_OVERHEAD_BYTES + count_key_bytes(&it.range));
        self.read_state.take_units(caller, TARGET_COPY_COUNT * sizes.sum::<usize>())
    }
}

/// A page has at least one row, so it can exceed `PAGE_BYTES`. Returns the memory that this adds to
/// a stream whose pages are like `chunk`.
pub(super) fn count_excess_bytes(chunk: &ReadChunk) -> usize {
    BUFFERED_PAGE_COUNT * chunk.rows.byte_count().saturating_sub(PAGE_BYTES)
}

/// Returns the size of one page from each partition of `targets`.
fn count_page_bytes(targets: &[ReadTarget]) -> usize {
    count_partitions(targets).min(MAX_COUNTED_PARTITIONS) * PAGE_BYTES
}

fn count_partitions(targets: &[ReadTarget]) -> usize {
    targets.iter().map(|target| target.collection.partition()).collect::<HashSet<_>>().len()
}

/// Returns the collection of each target.
fn list_names(targets: &[api::Target]) -> Result<Vec<&String>> {
    check_entry_count("targets", targets.len(), MAX_TARGETS)?;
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
