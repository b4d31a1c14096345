//! Admits the data requests that this node leads or coordinates, from all gateways together.
//!
//! A node may coordinate a transaction and lead several of its parts. The memory limit does not count
//! those against each other: the transaction could be refused at every attempt, on an idle node.

use std::collections::BTreeMap;
use std::time::Duration;

use jovial_proto::data::{DataRequest, Mutation};
use jovial_types::{Error, GroupId, NodeId, Result};
use rustc_hash::FxHashMap;

use super::access_set::{AccessSet, Touch, try_visit_part};
use super::admission::{Admission, AdmissionLimits, Permit, get_connection_key};
use super::charge::{
    REQUEST_OVERHEAD_BYTES, estimate_data_memory, get_charge, get_part_charge,
    measure_encoded_bytes,
};
use super::disk_reserve::{DiskReserve, find_exemption};
use super::grants::{GrantController, Work};
use super::quotas::{Quotas, TenantBytes, WriteRole};
use crate::catalog::CatalogView;
use crate::partition::{Transaction, TransactionId};
use crate::{Caller, Monotonic};

/// A part whose vote has not been sent after this long has probably lost its leader.
const PART_TIMEOUT: Duration = Duration::from_secs(2);

type PartId = (TransactionId, GroupId);

/// A request or a part that this node has admitted and not answered.
struct Admitted {
    permit: Permit,
    /// `None` if it is free, or if this node only coordinates it.
    work: Option<Work>,
    /// When the client stops waiting for a request, or when a part is forgotten.
    deadline: Monotonic,
}

pub struct LeaderAdmission {
    node: NodeId,
    admission: Admission,
    pub quotas: Quotas,
    pub grants: GrantController,
    pub tenant_bytes: TenantBytes,
    /// The error that new rows get while the node's storage cannot take them.
    pub storage_refusal: Option<Error>,
    /// Whether `storage_refusal` is for disk space, and so spares the rows that `disk_reserve` limits.
    pub is_disk_nearly_full: bool,
    pub disk_reserve: DiskReserve,
    requests: FxHashMap<Caller, Admitted>,
    /// The key in `requests` of each transaction that this node coordinates, until `check_timeouts`
    /// finds it released.
    coordinated: FxHashMap<TransactionId, Caller>,
    parts: BTreeMap<PartId, Admitted>,
}

impl LeaderAdmission {
    pub fn new(node: NodeId, limits: AdmissionLimits) -> Self {
        Self {
            node,
            admission: Admission::new(limits.max_bytes),
            quotas: Quotas::default(),
            grants: GrantController::new(limits.max_cost),
            tenant_bytes: TenantBytes::new(),
            storage_refusal: None,
            is_disk_nearly_full: false,
            disk_reserve: DiskReserve::default(),
            requests: FxHashMap::default(),
            coordinated: FxHashMap::default(),
            parts: BTreeMap::new(),
        }
    }

    /// Holds a share of the limits for `caller`, until `release_request` or its `Output::Read`.
    pub fn admit_request(
        &mut self,
        now: Monotonic,
        catalog: &CatalogView,
        (caller, deadline): (Caller, Monotonic),
        request: &DataRequest,
    ) -> Result<()> {
        let (key, request_bytes) = (get_connection_key(caller), measure_encoded_bytes(request));
        let charge = get_charge(catalog, key, request, request_bytes);
        // This node's request filter has charged for the memory of its own clients.
        let byte_count = caller.gateway.map_or(0, |_| estimate_data_memory(request, request_bytes));
        let mut permit = self.admission.admit(key, byte_count)?;
        permit.flow = charge.map(|charge| charge.flow);
        let is_deferrable = matches!(request, DataRequest::Mutate { mutation, .. } if Mutation::is_deferrable(mutation));
        let coordinated: Option<TransactionId> = match request {
            DataRequest::Commit { attempt, parts } if parts.len() > 1 => Some(attempt.into()),
            _ => None,
        };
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
        let gateway = caller.gateway.unwrap_or(self.node);
        let charge = charge.filter(|_| coordinated.is_none());
        let work = charge.map(|charge| self.grants.begin_work(now, gateway, charge));
        if let Some(replaced) = self.requests.insert(caller, Admitted { permit, work, deadline }) {
            self.finish_work(now, replaced, false);
            // The request id was reused, so an answer does not tell which request had no effect.
            self.quotas.settle_charges(now, caller, true);
        }
        Ok(())
    }

    /// Returns whether the client of an admitted request has stopped waiting.
    pub fn is_overdue(&self, now: Monotonic, caller: Caller) -> bool {
        self.requests.get(&caller).is_some_and(|request| now >= request.deadline)
    }

    /// Like `admit_request`, until `release_part`. A copy of a part that is in flight is free.
    pub fn admit_part(
        &mut self,
        now: Monotonic,
        catalog: &CatalogView,
        gateway: NodeId,
        transaction: &Transaction,
    ) -> Result<()> {
        let (part, id) = (&transaction.part, transaction.id());
        if self.parts.contains_key(&(id, part.partition)) {
            return Ok(());
        }
        let part_bytes = measure_encoded_bytes(part);
        let charge = get_part_charge(catalog, part, part_bytes);
        // A process has one lease, which here stands for its connection.
        let (key, byte_count) = (!id.lease.0, part_bytes + REQUEST_OVERHEAD_BYTES);
        let permit = self.admission.admit_excluding(key, byte_count, &self.list_permits(id))?;
        if self.must_check_rows(catalog) {
            let mut touches = Vec::new();
            try_visit_part(part, &mut |touch| collect_rows(&mut touches, touch))?;
            self.check_rows(now, catalog, &touches, WriteRole::Participant)?;
        }
        let work = Some(self.grants.begin_work(now, gateway, charge));
        self.parts
            .insert((id, part.partition), Admitted { permit, work, deadline: now + PART_TIMEOUT });
        Ok(())
    }

    /// Lists the permits of the coordinator and the parts of `id` on this node.
    fn list_permits(&self, id: TransactionId) -> Vec<&Permit> {
        let coordinator = self
            .coordinated
            .get(&TransactionId { digest: 0, ..id })
            .and_then(|caller| self.requests.get(caller));
        let parts = self.parts.range((id, GroupId(0))..).take_while(|((other, _), _)| *other == id);
        parts.map(|(_, part)| part).chain(coordinator).map(|it| &it.permit).collect()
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

    fn finish_work(&mut self, now: Monotonic, admitted: Admitted, is_logged: bool) -> Permit {
        admitted.work.into_iter().for_each(|work| self.grants.finish_work(now, work, is_logged));
        admitted.permit
    }

    /// `is_logged` tells whether the answer is the result of a log entry.
    pub fn release_request(
        &mut self,
        now: Monotonic,
        caller: Caller,
        is_logged: bool,
    ) -> Option<Permit> {
        self.requests.remove(&caller).map(|request| self.finish_work(now, request, is_logged))
    }

    pub fn release_part(&mut self, now: Monotonic, partition: GroupId, id: TransactionId) {
        self.parts.remove(&(id, partition)).map(|part| self.finish_work(now, part, true));
    }

    pub fn check_timeouts(&mut self, now: Monotonic, catalog: &CatalogView) {
        // A raised write rate also applies to an idle tenant's debt.
        self.quotas.follow_catalog(catalog);
        self.quotas.apply_debt_factors(now);
        self.coordinated.retain(|_, caller| self.requests.contains_key(caller));
        for (_, part) in self.parts.extract_if(.., |_, part| now >= part.deadline) {
            part.work.into_iter().for_each(|work| self.grants.finish_work(now, work, true));
        }
    }
}

fn collect_rows<'a>(touches: &mut Vec<Touch<'a>>, touch: Touch<'a>) -> Result<()> {
    touches.extend((touch.row_bytes > 0).then_some(touch));
    Ok(())
}

#[cfg(test)]
mod tests;
