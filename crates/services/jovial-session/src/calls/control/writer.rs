//! `OpenWriter`, `CloseWriter`, the appends and `AdvanceSources`: the write handles under a caller's lease.

use std::collections::HashMap;
use std::pin::pin;
use std::sync::Arc;

use futures::{Stream, TryStreamExt};
use jovial_api as api;
use jovial_client::{AppendBatch, AppendError, Error, ErrorKind, Result, Timestamp, WriteHandle};

use super::lease::translate_closed;
use crate::access::Caller;
use crate::budget::Permit;
use crate::calls::changes::{Change, Columns, count_column_bytes};
use crate::limits::{MAX_CHANGED_COLLECTIONS, TARGET_OVERHEAD_BYTES};
use crate::session::Session;

/// The latest write handle of each source, by id.
pub type WriterSet = HashMap<u32, (Arc<WriteHandle>, Permit)>;

fn find_writer(writers: &WriterSet, id: api::WriterId) -> Result<Arc<WriteHandle>> {
    let api::WriterId { source_id, generation } = id;
    let writer = writers.get(&source_id).filter(|(writer, _)| writer.generation() == generation);
    writer.map(|(writer, _)| Arc::clone(writer)).ok_or_else(|| {
        let message = format!(
            "the lease has no such write handle: source_id={source_id}, generation={generation}"
        );
        Error::new(ErrorKind::Fenced, message)
    })
}

impl Session {
    pub async fn open_writer(
        &self,
        caller: &Caller,
        request: api::OpenWriterRequest,
    ) -> Result<api::OpenWriterResponse> {
        let entry = self.find_lease(caller, request.lease).await?;
        let permit = self.write_state.take_units(caller, TARGET_OVERHEAD_BYTES)?;
        let source = self.resolve_current_collections(caller, &[&request.source]).await?.remove(0);
        let catalog_entry = self.client.get_catalog_entries(&[source.id()]).await?.remove(0);
        if catalog_entry.is_some_and(|it| it.cluster.is_some()) {
            return Err(
                caller.deny(&format!("{source}, which is a view that only its workers may write"))
            );
        }
        let writer = match request.expected_generation {
            Some(generation) => entry.lease.open_writer_if(&source, generation).await,
            None => entry.lease.open_writer(&source).await,
        };
        let writer =
            writer.map_err(|error| translate_closed(error, &entry.lease, request.lease))?;
        let (source_id, generation, upper) = (source.id().0, writer.generation(), writer.upper().0);
        let mut writers = entry.writers.lock();
        // A concurrent call may have opened a later handle.
        if writers.get(&source_id).is_none_or(|(other, _)| other.generation() < generation) {
            writers.insert(source_id, (Arc::new(writer), permit));
        }
        Ok(api::OpenWriterResponse { generation, upper, source_id })
    }

    pub async fn close_writer(
        &self,
        caller: &Caller,
        request: api::CloseWriterRequest,
    ) -> Result<api::CloseWriterResponse> {
        if let Some(entry) = self.leases.get_handle(caller, request.lease) {
            let mut writers = entry.writers.lock();
            let writer = writers.get(&request.source_id);
            if writer.is_some_and(|(writer, _)| writer.generation() == request.generation) {
                writers.remove(&request.source_id);
            }
        }
        Ok(api::CloseWriterResponse {})
    }

    pub async fn append(
        &self,
        caller: &Caller,
        request: api::AppendRequest,
    ) -> Result<api::AppendResponse> {
        let message = api::AppendStreamRequest { part: Some(request), is_last: true };
        self.append_stream(caller, futures::stream::iter([Ok(message)])).await
    }

    /// Stages each part as it arrives.
    pub async fn append_stream(
        &self,
        caller: &Caller,
        requests: impl Stream<Item = Result<api::AppendStreamRequest>>,
    ) -> Result<api::AppendResponse> {
        let mut requests = pin!(requests);
        let mut receive_part = async || match requests.try_next().await? {
            Some(api::AppendStreamRequest { part: Some(mut part), is_last }) => {
                Ok((std::mem::take(&mut part.batches), part, is_last))
            }
            Some(_) => Err(Error::invalid("a message has no part: nothing was appended")),
            None => Err(Error::invalid(
                "the stream ended before a message with is_last: nothing was appended",
            )),
        };
        let (mut batches, header, mut is_last) = receive_part().await?;
        let api::AppendRequest { lease: handle, source_id, generation, .. } = header;
        let entry = self.find_lease(caller, handle).await?;
        let writer = find_writer(&entry.writers.lock(), api::WriterId { source_id, generation })?;
        let translate = |error| translate_closed(error, &entry.lease, handle);
        let (expected_upper, new_upper) =
            (Timestamp(header.expected_upper), Timestamp(header.new_upper));
        // A call that is cancelled at any point is `indeterminate` to its caller.
        let attempt = async {
            let mut append = writer.begin_append();
            let mut kept_memory = self.write_state.take_units(caller, 0)?;
            loop {
                self.add_batches(caller, &mut append, batches, &mut kept_memory)?;
                if is_last {
                    break;
                }
                append.stage().await.map_err(translate)?;
                let next_header;
                (batches, next_header, is_last) = receive_part().await?;
                if next_header != header {
                    return Err(Error::invalid(
                        "the parts differ in more than their batches: nothing was appended",
                    ));
                }
            }
            if let Some(timestamp) = header.readable_from {
                append.set_readable_from(Timestamp(timestamp));
            }
            let result = append.compare_and_append(expected_upper, new_upper).await;
            result.map_err(|error| translate(error.into()))
        };
        match writer.track_append(expected_upper..new_upper, attempt).await {
            // A caller takes the `conflict` of a repeat for the effect of its first attempt.
            Err(error)
                if error.kind == ErrorKind::Conflict
                    && writer.is_passed_by_advance(expected_upper)
                    && self.may_have_earlier_sessions().await != Ok(true) =>
            {
                let message = format!(
                    "an advance has passed the append, so no attempt of it has applied: \
                     expected_upper={expected_upper}, current_upper={}",
                    writer.upper()
                );
                Err(Error::new(ErrorKind::Compacted, message))
            }
            result => result.map(|()| api::AppendResponse {}),
        }
    }

    pub async fn advance_sources(
        &self,
        caller: &Caller,
        request: api::AdvanceSourcesRequest,
    ) -> Result<api::AdvanceSourcesResponse> {
        let (entry, writer_count) =
            (self.find_lease(caller, request.lease).await?, request.writers.len());
        if writer_count > MAX_CHANGED_COLLECTIONS {
            return Err(Error::invalid(format!(
                "too many write handles: writer_count={writer_count}, limit={MAX_CHANGED_COLLECTIONS}"
            )));
        }
        let _permit = self.take_decoded_memory(caller, writer_count * TARGET_OVERHEAD_BYTES)?;
        let writers: Vec<_> = {
            let open_writers = entry.writers.lock();
            request.writers.iter().map(|id| find_writer(&open_writers, *id)).collect()
        };
        let new_upper = Timestamp(request.new_upper);
        let advances = Vec::from_iter(writers.iter().flatten().map(|it| (&**it, new_upper)));
        let client = entry.lease.client();
        let mut results = client.advance_sources(&advances).await.into_iter();
        let build_result = |writer: Result<Arc<WriteHandle>>| {
            let upper = writer.as_ref().map_or(0, |writer| writer.upper().0);
            let error = writer.err().or_else(|| match results.next()? {
                // An earlier advance with an unknown outcome took effect.
                Err(AppendError::UpperMismatch { current_upper }) if current_upper >= new_upper => {
                    None
                }
                result => Some(translate_closed(result.err()?.into(), &entry.lease, request.lease)),
            });
            let (error, message) =
                error.map(|it| (it.kind.to_string(), it.message)).unwrap_or_default();
            api::AdvanceResult { upper, error, message }
        };
        Ok(api::AdvanceSourcesResponse { results: writers.into_iter().map(build_result).collect() })
    }

    /// The library keeps changes by key in memory, so they are added to `kept_memory`.
    fn add_batches(
        &self,
        caller: &Caller,
        append: &mut AppendBatch<'_>,
        batches: Vec<api::UpdateBatch>,
        kept_memory: &mut Permit,
    ) -> Result<()> {
        let sizes = batches
            .iter()
            .map(|it| size_of_val(it) + count_column_bytes(&it.keys, &it.values, &it.diffs));
        let _permit = self.take_decoded_memory(caller, sizes.sum())?;
        for api::UpdateBatch { timestamp, keys, values, diffs, op } in &batches {
            let (columns, timestamp) =
                (Columns { op: *op, keys, values, diffs }, Timestamp(*timestamp));
            if columns.is_keyed() {
                self.extend_write_memory(caller, kept_memory, columns.count_row_bytes())?;
            }
            columns.visit_changes(|change| match change {
                Change::Write { key, value, diff } => append.write(timestamp, key, value, diff),
                Change::Upsert { key, value } => append.upsert(timestamp, key, value),
                Change::Delete { key } => append.delete(timestamp, key),
                Change::Truncate => append.truncate(timestamp),
            })?;
        }
        Ok(())
    }
}
