//! Admits the data requests that this node leads or coordinates, from all gateways together.
//!
//! A node may coordinate a transaction and lead several of its parts. No limit counts those charges
//! against each other: the transaction could be refused at every attempt, on an idle node.

use std::collections::BTreeMap;
use std::time::Duration;

use jovial_proto::data::{DataRequest, Mutation};
use jovial_proto::read::Query;
use jovial_types::{Error, GroupId, Result};
use rustc_hash::FxHashMap;

use super::access_set::{AccessSet, Touch, try_visit_part};
use super::admission::{Admission, AdmissionLimits, Permit, get_connection_key};
use super::charge::{
    REQUEST_OVERHEAD_BYTES, estimate_data_memory, get_data_charge, get_part_charge,
    measure_encoded_bytes,
};
use super::disk_reserve::{DiskReserve, find_exemption};
use super::listen_pacer::ListenPacer;
use super::quotas::{Quotas, TenantBytes, WriteRole};
use crate::catalog::CatalogView;
use crate::partition::{Transaction, TransactionId};
use crate::storage::StorageCommand;
use crate::{Caller, Monotonic, Output};

/// A part whose vote has not been sent after this long has probably lost its leader.
const PART_TIMEOUT: Duration = Duration::from_secs(2);
/// The limiter is told of one applied write in this many. A prime avoids transactions' patterns.
const WRITE_SAMPLE_PERIOD: u64 = 61;

type PartId = (TransactionId, GroupId);

pub struct LeaderAdmission {
    admission: Admission,
    pub quotas: Quotas,
    listen_pacer: ListenPacer,
    pub tenant_bytes: TenantBytes,
    /// The error that new rows get while the node's storage cannot take them.
    pub storage_refusal: Option<Error>,
    /// Whether `storage_refusal` is for disk space, and so spares the rows that `disk_reserve` limits.
    pub is_disk_nearly_full: bool,
    pub disk_reserve: DiskReserve,
    requests: FxHashMap<Caller, Permit>,
    /// The key in `requests` of each transaction that this node coordinates, until `check_timeouts`
    /// finds it released.
    coordinated: FxHashMap<TransactionId, Caller>,
    /// With the time of admission.
    parts: BTreeMap<PartId, (Permit, Monotonic)>,
    applied_write_count: u64,
}

impl LeaderAdmission {
    pub fn new(limits: AdmissionLimits) -> Self {
        Self {
            admission: Admission::new(limits),
            quotas: Quotas::default(),
            listen_pacer: ListenPacer::default(),
            tenant_bytes: TenantBytes::new(),
            storage_refusal: None,
            is_disk_nearly_full: false,
            disk_reserve: DiskReserve::default(),
            requests: FxHashMap::default(),
            coordinated: FxHashMap::default(),
            parts: BTreeMap::new(),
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
        let is_deferrable = matches!(request, DataRequest::Mutate { mutation, .. } if Mutation::is_deferrable(mutation));
        let coordinated: Option<TransactionId> = match request {
            DataRequest::Commit { attempt, parts } if parts.len() > 1 => Some(attempt.into()),
            _ => None,
        };
        if coordinated.is_some() || is_deferrable {
            permit.exclude_from_latency();
        }
        if !is_deferrable && self.must_check_rows(catalog) {
            let mut touches = Vec::new();
            AccessSet(request).try_visit(|touch| collect_rows(&mut touches, touch))?;
            let role = match coordinated {
                Some(_) => WriteRole::Coordinator(caller, request),
                None => WriteRole::Leader(caller, request),
            };
            self.check_rows(now, catalog, &touches, role)?;
        }
        self.coordinated.extend(coordinated.map(|id| (id, caller)));
        if self.requests.insert(caller, permit).is_some() {
            // The request id was reused, so an answer does not tell which request had no effect.
            self.quotas.settle_charges(now, caller, true);
        }
        Ok(())
    }

    /// Returns when the leader may first look at the targets of an admitted `query`.
    pub fn schedule_read(
        &mut self,
        now: Monotonic,
        catalog: &CatalogView,
        query: &Query,
    ) -> Result<Monotonic> {
        let Some(after) = query.updates_after else { return Ok(now) };
        match query.targets.first().and_then(|target| catalog.get_collection(target.collection)) {
            Some(entry) => {
                self.listen_pacer.schedule_poll(now, entry.tenant, after, query.targets.len())
            }
            None => Ok(now),
        }
    }

    /// Like `admit_request`, until `release_part`. A copy of a part that is in flight is free.
    pub fn admit_part(
        &mut self,
        now: Monotonic,
        catalog: &CatalogView,
        transaction: &Transaction,
    ) -> Result<()> {
        let (part, id) = (&transaction.part, transaction.id());
        if self.parts.contains_key(&(id, part.partition)) {
            return Ok(());
        }
        let part_bytes = measure_encoded_bytes(part);
        let charge = get_part_charge(catalog, part, part_bytes);
        self.admission.set_time(now);
        // A process has one lease, which here stands for its connection.
        let (key, byte_count) = (!id.lease.0, part_bytes + REQUEST_OVERHEAD_BYTES);
        let permit = self.admission.admit_excluding(
            key,
            Some(charge),
            byte_count,
            &self.list_permits(id),
        )?;
        if self.must_check_rows(catalog) {
            let mut touches = Vec::new();
            try_visit_part(part, &mut |touch| collect_rows(&mut touches, touch))?;
            self.check_rows(now, catalog, &touches, WriteRole::Participant)?;
        }
        self.parts.insert((id, part.partition), (permit, now));
        Ok(())
    }

    /// Lists the permits of the coordinator and the parts of `id` on this node.
    fn list_permits(&self, id: TransactionId) -> Vec<&Permit> {
        let coordinator = self
            .coordinated
            .get(&TransactionId { digest: 0, ..id })
            .and_then(|caller| self.requests.get(caller));
        let parts = self.parts.range((id, GroupId(0))..).take_while(|((other, _), _)| *other == id);
        parts.map(|(_, (permit, _))| permit).chain(coordinator).collect()
    }

    fn must_check_rows(&mut self, catalog: &CatalogView) -> bool {
        self.quotas.follow_catalog(catalog) || self.storage_refusal.is_some()
    }

    fn check_rows(
        &mut self,
        now: Monotonic,
        catalog: &CatalogView,
        touches: &[Touch<'_>],
        role: WriteRole<'_>,
    ) -> Result<()> {
        let is_exempt = || match role {
            WriteRole::Coordinator(..) => true,
            WriteRole::Leader(_, request) => {
                self.is_disk_nearly_full && find_exemption(catalog, request).is_some()
            }
            WriteRole::Participant => false,
        };
        match &self.storage_refusal {
            Some(error) if !touches.is_empty() && !is_exempt() => Err(error.clone()),
            _ => self.quotas.charge_rows(now, catalog, &self.tenant_bytes, touches, role),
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
        self.parts.remove(&(id, partition));
    }

    /// `round_trip` is the network's, without queueing.
    pub fn check_timeouts(&mut self, now: Monotonic, catalog: &CatalogView, round_trip: Duration) {
        // A raised write rate also applies to an idle tenant's debt.
        self.quotas.follow_catalog(catalog);
        self.quotas.apply_debt_factors(now);
        self.admission.set_round_trip(round_trip);
        self.coordinated.retain(|_, caller| self.requests.contains_key(caller));
        let expired =
            self.parts.extract_if(.., |_, (_, admitted_at)| now >= *admitted_at + PART_TIMEOUT);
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
