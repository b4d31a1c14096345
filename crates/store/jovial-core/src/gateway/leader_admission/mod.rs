//! Admits the data requests that this node leads or coordinates, from all gateways together.
//!
//! A node may coordinate a transaction and lead several of its parts. The memory limit does not count
//! those against each other: the transaction could be refused at every attempt, on an idle node.

use std::collections::BTreeMap;
use std::time::Duration;

use jovial_proto::WorkClass;
use jovial_proto::data::{DataRequest, Mutation};
use jovial_types::{Error, GroupId, NodeId, Result};
use rustc_hash::FxHashMap;

use super::access_set::{AccessSet, Touch, WrittenRows, try_visit_part};
use super::admission::{Admission, AdmissionLimits, Permit, get_connection_key};
use super::authorization::Access;
use super::charge::{
    Charge, REQUEST_OVERHEAD_BYTES, estimate_data_memory, get_charge, get_part_charge,
    measure_encoded_bytes,
};
use super::disk_reserve::{DiskReserve, find_exemption};
use super::grants::{GrantController, Work};
use super::quotas::{StorageQuotas, TenantBytes};
use super::write_rates::WriteRates;
use crate::catalog::CatalogView;
use crate::partition::{Applied, Command, Effect, Partition, Transaction, TransactionId, Vote};
use crate::storage::StorageCommand;
use crate::{Caller, Monotonic};

/// A part whose vote has not been sent after this long has probably lost its leader.
const PART_TIMEOUT: Duration = Duration::from_secs(2);
const BACKLOG_RETRY_AFTER: Duration = Duration::from_millis(50);

type PartId = (TransactionId, GroupId);

/// What a node does with the rows that it admits.
#[derive(Clone, Copy)]
enum WriteRole<'a> {
    /// It leads the only partition of the request.
    Leader(Caller, &'a DataRequest),
    /// It checks the write rate for all parts of a transaction, which thus pass it together.
    Coordinator(Caller),
    /// It leads one of those parts.
    Participant,
}

/// A request or a part that this node has admitted and not answered.
struct Admitted {
    permit: Permit,
    /// `None` if it is free or a read, or if this node only coordinates it.
    work: Option<Work>,
    /// When the client stops waiting for a request, or when a part is forgotten.
    deadline: Monotonic,
}

pub struct LeaderAdmission {
    node: NodeId,
    admission: Admission,
    pub quotas: StorageQuotas,
    pub write_rates: WriteRates,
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
            quotas: StorageQuotas::default(),
            write_rates: WriteRates::default(),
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
        let charge = charge.filter(|_| coordinated.is_none());
        charge.map_or(Ok(()), |charge| self.check_backlog(now, charge))?;
        if !is_deferrable && self.must_check_rows(now, catalog) {
            let mut touches = Vec::new();
            AccessSet(request).try_visit(|touch| collect_rows(&mut touches, touch))?;
            let role = match coordinated {
                Some(_) => WriteRole::Coordinator(caller),
                None => WriteRole::Leader(caller, request),
            };
            self.check_rows(now, catalog, &touches, role)?;
        }
        self.coordinated.extend(coordinated.map(|id| (id, caller)));
        let gateway = caller.gateway.unwrap_or(self.node);
        let work = charge.and_then(|mut charge| {
            // The read of a read-then-write queues with the writes, but tells nothing about the log.
            if matches!(request, DataRequest::Read(_)) && charge.flow.class == WorkClass::Write {
                charge.flow.class = WorkClass::Read;
            }
            self.grants.begin_work(now, gateway, charge)
        });
        if let Some(replaced) = self.requests.insert(caller, Admitted { permit, work, deadline }) {
            self.finish_work(now, replaced, false);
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
        self.check_backlog(now, charge)?;
        // A process has one lease, which here stands for its connection.
        let (key, byte_count) = (!id.lease.0, part_bytes + REQUEST_OVERHEAD_BYTES);
        let permit = self.admission.admit_excluding(key, byte_count, &self.list_permits(id))?;
        if self.must_check_rows(now, catalog) {
            let mut touches = Vec::new();
            try_visit_part(part, &mut |touch| collect_rows(&mut touches, touch))?;
            self.check_rows(now, catalog, &touches, WriteRole::Participant)?;
        }
        let work = self.grants.begin_work(now, gateway, charge);
        self.parts
            .insert((id, part.partition), Admitted { permit, work, deadline: now + PART_TIMEOUT });
        Ok(())
    }

    /// Keeps the rest of the logs' memory for small writes. The grant stops later bulk writes at their gateways.
    fn check_backlog(&mut self, now: Monotonic, charge: Charge) -> Result<()> {
        if self.grants.check_backlog(now, charge) {
            let message =
                format!("the logs of node {} are growing faster than they are stored", self.node);
            return Err(Error::overloaded(message, BACKLOG_RETRY_AFTER));
        }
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

    fn must_check_rows(&mut self, now: Monotonic, catalog: &CatalogView) -> bool {
        self.quotas.follow_catalog(catalog) | self.write_rates.follow_catalog(now, catalog)
            || self.storage_refusal.is_some()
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
        if let Some(error) =
            self.storage_refusal.as_ref().filter(|_| !touches.is_empty() && !is_exempt())
        {
            return Err(error.clone());
        }
        let is_coordinator = matches!(role, WriteRole::Coordinator(_));
        let remaining =
            self.quotas.check_rows(catalog, &self.tenant_bytes, touches, is_coordinator)?;
        if let WriteRole::Leader(caller, _) | WriteRole::Coordinator(caller) = role {
            self.write_rates.admit_rows(now, catalog, (caller, is_coordinator), touches)?;
        }
        self.quotas.use_allowances(remaining);
        Ok(())
    }

    /// Debits the write rates for an entry that this node has applied to `partition` as its leader.
    pub fn debit_entry<'a>(
        &mut self,
        now: Monotonic,
        (catalog, partition): (&CatalogView, &Partition),
        results: impl Iterator<Item = (&'a Command, &'a Applied)>,
        effects: &[Effect],
    ) {
        if !self.write_rates.follow_catalog(now, catalog) {
            return;
        }
        let mut debit = |touch: Touch<'_>| self.write_rates.debit_rows(now, catalog, &touch);
        for effect in effects {
            match effect {
                // The rows of a collection that is moving here were paid for.
                Effect::Storage(StorageCommand::Write { collection, rows, .. })
                    if catalog
                        .get_collection(*collection)
                        .is_some_and(|it| it.moving_to.is_none())
                        || partition.get_served(*collection).is_ok() =>
                {
                    debit(Touch::from_rows(*collection, rows))
                }
                Effect::Storage(StorageCommand::Stage { stage, rows, .. }) => {
                    let collection = partition.get_stage_collection(*stage);
                    collection.into_iter().for_each(|id| debit(Touch::from_rows(id, rows)));
                }
                _ => {}
            }
        }
        // Metadata and the states of streams have no effect on the storage engine.
        for result in results {
            match result {
                (
                    Command::Mutate(_, Mutation::SetMetadata { collection, metadata, .. }),
                    Applied::Outcome(Ok(_)),
                ) => debit(Touch::new(*collection, Access::Write, metadata.len())),
                (
                    Command::Transaction(transaction),
                    Applied::Outcome(Ok(_)) | Applied::Vote(Vote::Yes { .. }),
                ) => {
                    let Ok(()) = try_visit_part(&transaction.part, &mut |touch| {
                        matches!(touch.rows, WrittenRows::StreamState).then(|| debit(touch));
                        Ok::<_, std::convert::Infallible>(())
                    });
                }
                _ => {}
            }
        }
    }

    fn finish_work(&mut self, now: Monotonic, admitted: Admitted, is_logged: bool) -> Permit {
        admitted.work.into_iter().for_each(|work| self.grants.finish_work(now, work, is_logged));
        let mut permit = admitted.permit;
        permit.timeout = admitted.deadline.saturating_sub(now);
        permit
    }

    /// `is_logged` tells whether the answer is the result of a log entry.
    pub fn release_request(
        &mut self,
        now: Monotonic,
        caller: Caller,
        is_logged: bool,
    ) -> Option<Permit> {
        self.write_rates.release_rows(now, caller, is_logged);
        self.requests.remove(&caller).map(|request| self.finish_work(now, request, is_logged))
    }

    pub fn release_part(&mut self, now: Monotonic, partition: GroupId, id: TransactionId) {
        self.parts.remove(&(id, partition)).map(|part| self.finish_work(now, part, true));
    }

    pub fn check_timeouts(&mut self, now: Monotonic, catalog: &CatalogView) {
        // A raised write rate also applies to an idle tenant's debt.
        self.write_rates.follow_catalog(now, catalog);
        self.coordinated.retain(|_, caller| self.requests.contains_key(caller));
        for (_, part) in self.parts.extract_if(.., |_, part| now >= part.deadline) {
            part.work.into_iter().for_each(|work| self.grants.finish_work(now, work, false));
        }
    }
}

fn collect_rows<'a>(touches: &mut Vec<Touch<'a>>, touch: Touch<'a>) -> Result<()> {
    touches.extend((touch.row_bytes > 0).then_some(touch));
    Ok(())
}

#[cfg(test)]
pub(super) mod tests;
