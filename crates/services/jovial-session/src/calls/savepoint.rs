//! The calls on savepoints.

use std::time::Duration;

use jovial_api as api;
use jovial_client::{Collection, Error, Result, Savepoint, SavepointAdvanceOptions};

use super::history::{apply_history_versions, list_history_versions};
use super::{check_entry_count, to_read_time};
use crate::access::Caller;
use crate::budget::Permit;
use crate::limits::MAX_TARGETS;
use crate::session::{Session, translate_fenced};

/// What a call keeps for one collection with the longest name: its handle, its description, its hold
/// and its part of the response.
const COLLECTION_STATE_BYTES: usize = 2 << 10;
/// The catalog's entry of the widest savepoint, in its frame and decoded.
const ENTRY_BYTES: usize = 512 << 10;

impl Session {
    async fn wait_for_savepoint_state(&self, caller: &Caller, byte_count: usize) -> Result<Permit> {
        self.savepoint_state.wait_with_timeout(caller, byte_count, self.client.timeout()).await
    }

    /// Waits for the memory of a call on the existing savepoint `name`.
    async fn take_savepoint_memory(&self, caller: &Caller, name: &str) -> Result<Permit> {
        let entry_permit = self.wait_for_savepoint_state(caller, ENTRY_BYTES).await?;
        let collection_count = self.client.count_savepoint_collections(name).await?;
        drop(entry_permit);
        self.wait_for_savepoint_state(caller, collection_count * COLLECTION_STATE_BYTES).await
    }

    pub async fn create_savepoint(
        &self,
        caller: &Caller,
        request: api::CreateSavepointRequest,
    ) -> Result<api::Savepoint> {
        caller.authorize_savepoint(&request.name)?;
        let time = to_read_time(request.timestamp, request.freshness)?;
        check_entry_count("collections", request.collections.len(), MAX_TARGETS)?;
        let permit = self.take_name_memory(caller, &request.collections)?;
        self.check_call_age(request.issued_at).await?;
        let state_bytes = request.collections.len() * COLLECTION_STATE_BYTES;
        let state = self.wait_for_savepoint_state(caller, state_bytes).await?;
        let collections = self.resolve_current_collections(caller, &request.collections).await?;
        let collections = apply_history_versions(collections, &request.history_versions);
        let (client, ttl) = (self.client.clone(), Duration::from_millis(request.ttl_ms));
        let create = async move {
            let _state = state;
            client.create_savepoint(&request.name, &collections, time, ttl).await
        };
        let savepoint = self.run_to_completion(caller, permit, create).await;
        Ok(to_api_savepoint(caller, savepoint.map_err(translate_fenced)?))
    }

    pub async fn advance_savepoint(
        &self,
        caller: &Caller,
        request: api::AdvanceSavepointRequest,
    ) -> Result<api::Savepoint> {
        caller.authorize_savepoint(&request.name)?;
        let time = to_read_time(request.timestamp, request.freshness)?;
        let api::AdvanceSavepointRequest { name, mut history_versions, .. } = request;
        let _permit = self.take_savepoint_memory(caller, &name).await?;
        // Earlier sessions refuse `history_versions`, so a plain timestamp is one of the held history.
        if request.timestamp.is_some()
            && history_versions.is_empty()
            && self.may_have_earlier_sessions().await?
        {
            let savepoint = self.client.get_savepoint(&name).await?;
            history_versions = list_history_versions(&savepoint.collections);
        }
        if request.is_dry_run {
            let plan = self.client.plan_savepoint_advance(&name, time, &history_versions);
            let (savepoint, _) = plan.await.map_err(translate_fenced)?;
            let advance_id = format!("{:x}", self.client.fetch_advance_id().await?);
            return Ok(api::Savepoint { advance_id, ..to_api_savepoint(caller, savepoint) });
        }
        let parse_id = || u128::from_str_radix(&request.advance_id, 16);
        let advance_id = (!request.advance_id.is_empty()).then(parse_id).transpose();
        let advance_id =
            advance_id.map_err(|_| Error::invalid("advance_id is not that of a dry run"))?;
        let ttl = request.ttl_ms.map(Duration::from_millis);
        let options = SavepointAdvanceOptions { ttl, history_versions, advance_id };
        let savepoint = self.client.advance_savepoint_with(&name, time, &options).await;
        Ok(to_api_savepoint(caller, savepoint.map_err(translate_fenced)?))
    }

    pub async fn get_savepoint(
        &self,
        caller: &Caller,
        request: api::GetSavepointRequest,
    ) -> Result<api::Savepoint> {
        caller.authorize_savepoint(&request.name)?;
        let _permit = self.take_savepoint_memory(caller, &request.name).await?;
        Ok(to_api_savepoint(caller, self.client.get_savepoint(&request.name).await?))
    }

    pub async fn drop_savepoint(
        &self,
        caller: &Caller,
        request: api::DropSavepointRequest,
    ) -> Result<api::DropSavepointResponse> {
        caller.authorize_savepoint(&request.name)?;
        self.check_call_age(request.issued_at).await?;
        self.client.drop_savepoint(&request.name).await?;
        Ok(api::DropSavepointResponse {})
    }

    pub async fn list_savepoints(
        &self,
        caller: &Caller,
        request: api::ListSavepointsRequest,
    ) -> Result<api::ListSavepointsResponse> {
        let prefix = caller.authorize_listing(&request.tenant)?.map(|tenant| format!("{tenant}/"));
        let _permit = self.listings.take_units(caller, 1)?;
        let _slot = self.listing_slots.wait_for_slot(caller, self.client.timeout()).await?;
        self.connection_backlog.check_capacity(caller)?;
        let mut savepoints = self.client.list_savepoints(&prefix.unwrap_or_default()).await?;
        savepoints.retain(|savepoint| caller.authorize_savepoint(&savepoint.name).is_ok());
        let savepoints = savepoints.into_iter().map(|it| to_api_savepoint(caller, it));
        Ok(api::ListSavepointsResponse { savepoints: savepoints.collect() })
    }
}

fn to_api_savepoint(caller: &Caller, savepoint: Savepoint) -> api::Savepoint {
    let Savepoint { name, since, mut collections, ttl, remaining_ttl, is_outdated, .. } = savepoint;
    collections.retain(|collection| caller.authorize_collection(collection.name()).is_ok());
    api::Savepoint {
        name,
        since: since.0,
        history_versions: list_history_versions(&collections),
        collections: collections.iter().map(Collection::to_string).collect(),
        ttl_ms: ttl.as_millis() as u64,
        remaining_ttl_ms: remaining_ttl.as_millis() as u64,
        is_outdated,
        advance_id: String::new(),
    }
}
