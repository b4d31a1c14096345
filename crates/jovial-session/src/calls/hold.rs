//! `AcquireHold`, `RenewHold` and `ReleaseHold`.

use jovial_api as api;
use jovial_client::{Error, ErrorKind, Result};

use super::{check_entry_count, to_read_time};
use crate::access::Caller;
use crate::limits::{CALLER_TIMEOUT, MAX_TARGETS, TARGET_OVERHEAD_BYTES};
use crate::session::{Session, translate_fenced};

impl Session {
    pub async fn acquire_hold(
        &self,
        caller: &Caller,
        request: api::AcquireHoldRequest,
    ) -> Result<api::AcquireHoldResponse> {
        let time = to_read_time(request.timestamp, request.freshness)?;
        check_entry_count("collections", request.collections.len(), MAX_TARGETS)?;
        let byte_count = request.collections.len() * TARGET_OVERHEAD_BYTES;
        let permit = self.read_state.take_units(caller, byte_count)?;
        let collections = self.resolve_current_collections(caller, &request.collections).await?;
        let lease = self.get_lease().await?;
        let (timestamp, hold) =
            lease.hold_timestamp(&collections, time).await.map_err(translate_fenced)?;
        Ok(api::AcquireHoldResponse {
            hold: self.holds.insert_handle(caller, (lease, hold, permit))?,
            timestamp: timestamp.0,
            timeout_ms: CALLER_TIMEOUT.as_millis() as u32,
        })
    }

    pub async fn renew_hold(
        &self,
        caller: &Caller,
        request: api::RenewHoldRequest,
    ) -> Result<api::RenewHoldResponse> {
        if self.holds.renew_handle(caller, request.hold) {
            return Ok(api::RenewHoldResponse {});
        }
        Err(Error::new(
            ErrorKind::NotFound,
            format!("the hold has expired or belongs to another session: hold={}", request.hold),
        ))
    }

    /// Succeeds if the hold is already gone.
    pub async fn release_hold(
        &self,
        caller: &Caller,
        request: api::ReleaseHoldRequest,
    ) -> Result<api::ReleaseHoldResponse> {
        drop(self.holds.remove_handle(caller, request.hold));
        Ok(api::ReleaseHoldResponse {})
    }
}
