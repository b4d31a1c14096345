//! Admits the data requests that this node leads or coordinates, from all gateways together.

use std::time::Duration;

use jovial_proto::data::{DataRequest, Mutation};
use jovial_types::{Error, GroupId, Result};
use rustc_hash::FxHashMap;

use super::access_set::{AccessSet, Touch, try_visit_part};
use super::admission::{Admission, AdmissionLimits, Permit, get_connection_key};
use super::charge::{
    REQUEST_OVERHEAD_BYTES, estimate_data_memory, get_data_charge, get_part_charge,
    measure_encoded_bytes,
};
use super::quotas::{Quotas, TenantBytes};
use crate::catalog::CatalogView;
use crate::partition::{Transaction, TransactionId};
use crate::storage::StorageCommand;
use crate::{Caller, Monotonic, Output};

/// A part whose vote has not been sent after this long has probably lost its leader.
const PART_TIMEOUT: Duration = Duration::from_secs(2);
/// The limiter is told of one applied write in this many. A prime avoids transactions' patterns.
const WRITE_SAMPLE_PERIOD: u64 = 61;

pub struct LeaderAdmission {
    admission: Admission,
    quotas: Quotas,
    pub tenant_bytes: TenantBytes,
    /// The error that new rows get while the node's storage cannot take them.
    pub storage_refusal: Option<Error>,
    requests: FxHashMap<Caller, Permit>,
    /// With the time of admission.
    parts: FxHashMap<(GroupId, TransactionId), (Permit, Monotonic)>,
    applied_write_count: u64,
}

impl LeaderAdmission {
    pub fn new(limits: AdmissionLimits) -> Self {
        Self {
            admission: Admission::new(limits),
            quotas: Quotas::default(),
            tenant_bytes: TenantBytes::new(),
            storage_refusal: None,
            requests: FxHashMap::default(),
            parts: FxHashMap::default(),
            applied_write_count: 0,
        }
    }

    /// Holds a share of the limits for `caller`, until `release_request` or its `Output::Read`.
    pub fn admit_request(
        &mut self,
        now: Monotonic,
        catalog: &CatalogView,
        caller: Caller,
        request: &DataRequest,
    ) -> Result<()> {
        let (key, request_bytes) = (get_connection_key(caller), measure_encoded_bytes(request));
        let charge = get_data_charge(catalog, key, request, request_bytes);
        // This node's request filter has charged for the memory of its own clients.
        let byte_count = caller.gateway.map_or(0, |_| estimate_data_memory(request, request_bytes));
        self.admission.set_time(now);
        let mut permit = self.admission.admit(key, charge, byte_count)?;
        let is_coordinated =
            matches!(request, DataRequest::Commit { parts, .. } if parts.len() > 1);
        let is_deferrable = matches!(request, DataRequest::Mutate { mutation, .. } if Mutation::is_deferrable(mutation));
        if is_coordinated || is_deferrable {
            permit.exclude_from_latency();
        } else if self.must_check_rows(catalog) {
            let mut touches = Vec::new();
            AccessSet(request).try_visit(|touch| collect_rows(&mut touches, touch))?;
            self.check_rows(now, catalog, &touches)?;
        }
        self.requests.insert(caller, permit);
        Ok(())
    }

    /// Like `admit_request`, until `release_part`. A copy of a part that is in flight is free.
    pub fn admit_part(
        &mut self,
        now: Monotonic,
        catalog: &CatalogView,
        transaction: &Transaction,
    ) -> Result<()> {
        let (part, id) = (&transaction.part, transaction.id());
        if self.parts.contains_key(&(part.partition, id)) {
            return Ok(());
        }
        let part_bytes = measure_encoded_bytes(part);
        let charge = get_part_charge(catalog, part, part_bytes);
        self.admission.set_time(now);
        // A process has one lease, which here stands for its connection.
        let permit =
            self.admission.admit(!id.lease.0, Some(charge), part_bytes + REQUEST_OVERHEAD_BYTES)?;
        if self.must_check_rows(catalog) {
            let mut touches = Vec::new();
            try_visit_part(part, &mut |touch| collect_rows(&mut touches, touch))?;
            self.check_rows(now, catalog, &touches)?;
        }
        self.parts.insert((part.partition, id), (permit, now));
        Ok(())
    }

    fn must_check_rows(&mut self, catalog: &CatalogView) -> bool {
        self.quotas.follow_catalog(catalog) || self.storage_refusal.is_some()
    }

    fn check_rows(
        &mut self,
        now: Monotonic,
        catalog: &CatalogView,
        touches: &[Touch<'_>],
    ) -> Result<()> {
        match &self.storage_refusal {
            Some(error) if !touches.is_empty() => Err(error.clone()),
            _ => self.quotas.charge_rows(now, catalog, &self.tenant_bytes, touches),
        }
    }

    /// Sets the time at which the following releases happen.
    pub fn set_time(&self, now: Monotonic) {
        self.admission.set_time(now);
    }

    pub fn release_request(&mut self, caller: Caller) {
        self.requests.remove(&caller);
    }

    pub fn release_part(&mut self, partition: GroupId, id: TransactionId) {
        self.parts.remove(&(partition, id));
    }

    /// `round_trip` is the network's, without queueing.
    pub fn check_timeouts(&mut self, now: Monotonic, round_trip: Duration) {
        self.admission.set_round_trip(round_trip);
        let expired =
            self.parts.extract_if(|_, (_, admitted_at)| now >= *admitted_at + PART_TIMEOUT);
        expired.for_each(|(_, (mut permit, _))| permit.exclude_from_latency());
    }

    /// Hands each read its permit, and counts the writes that this node's replicas apply.
    pub fn process_outputs(&mut self, catalog: &CatalogView, outputs: &mut [Output]) {
        for output in outputs {
            match output {
                Output::Read { caller, permit: permit @ None, .. } => {
                    *permit = self.requests.remove(caller);
                }
                Output::Storage { command: StorageCommand::Write { collection, .. }, .. } => {
                    self.applied_write_count += 1;
                    if self.applied_write_count.is_multiple_of(WRITE_SAMPLE_PERIOD)
                        && let Some(entry) = catalog.get_collection(*collection)
                    {
                        self.admission.record_applied_writes(entry.tenant, WRITE_SAMPLE_PERIOD);
                    }
                }
                _ => {}
            }
        }
    }
}

fn collect_rows<'a>(touches: &mut Vec<Touch<'a>>, touch: Touch<'a>) -> Result<()> {
    touches.extend((touch.row_bytes > 0).then_some(touch));
    Ok(())
}

#[cfg(test)]
mod tests;
