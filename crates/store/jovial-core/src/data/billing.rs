//! Passes the seals of the partitions' write meters to the catalog.

use std::time::Duration;

use jovial_proto::control::TenantState;

use super::DataPlane;
use super::leader::Responder;
use crate::control::WriteReport;
use crate::partition::Command;

const SEAL_INTERVAL: Duration = Duration::from_secs(4);

impl DataPlane {
    /// Lists the leaders' seals that the catalog may lack. The other leaders propose a new one if it is
    /// due, as it always is while a tenant is dropped, whose erasure waits for it.
    pub(super) fn seal_writes(&mut self) -> Vec<WriteReport> {
        let has_dropped_tenant = self.link.catalog().iter_dropped_tenants().next().is_some();
        let mut reports = Vec::new();
        for (&partition, replica) in &mut self.partitions {
            let Some(leader) = &mut replica.leader else { continue };
            let meter = replica.state.write_meter();
            let sealed_at = meter.sealed_at;
            if self.link.get_billed_at(partition) < sealed_at {
                reports.push(WriteReport { partition, sealed_at, tenants: meter.sealed.clone() });
            } else if meter.has_unsealed_bytes()
                && (has_dropped_tenant || replica.state.closed() >= sealed_at + SEAL_INTERVAL)
            {
                let command = Command::SealWrites { billed_at: sealed_at };
                leader.proposals.submit_command(command, Responder::Nobody);
            }
        }
        reports
    }

    /// Returns whether a leader may have writes of a tenant that is being erased which the catalog
    /// lacks. The event of the erasure has the tenant's final usage.
    pub(super) fn has_unbilled_erased_writes(&self) -> bool {
        let catalog = self.link.catalog();
        catalog.iter_dropped_tenants().any(|tenant| tenant.state == TenantState::Erasing)
            && self.partitions.iter().filter(|it| it.1.leader.is_some()).any(|(id, replica)| {
                let meter = replica.state.write_meter();
                let billed_at = self.link.get_billed_at(*id);
                billed_at < catalog.erasure().timestamp
                    && (billed_at < meter.sealed_at || meter.has_unsealed_bytes())
            })
    }
}
