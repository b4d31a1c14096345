//! A node's reports of the tenants' usage, which `catalog/usage.rs` sums.

use std::collections::BTreeMap;
use std::sync::Arc;

use jovial_proto::control::Traffic;
use jovial_types::{GroupId, TenantId};
use serde::{Deserialize, Serialize};

use crate::catalog::CatalogView;

/// While this many reports are unacknowledged, further traffic is summed for a later one.
const MAX_PENDING_REPORTS: usize = 2;

/// The bytes that each tenant has in each partition.
pub type TenantSizes = Vec<(GroupId, Vec<(TenantId, u64)>)>;

#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub struct UsageReportId {
    /// Drawn at the start of the node's process.
    pub process: u64,
    pub sequence: u64,
}

impl UsageReportId {
    /// Returns whether `other` is this report, or an earlier one of its process.
    pub fn covers(self, other: Self) -> bool {
        self.process == other.process && self.sequence >= other.sequence
    }
}

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct UsageReport {
    pub id: UsageReportId,
    /// Since the previous report.
    pub traffic: Vec<(TenantId, Traffic)>,
}

#[derive(Debug)]
pub(super) struct UsageReporter {
    last_id: UsageReportId,
    unreported: BTreeMap<TenantId, Traffic>,
    /// The oldest first. Each is sent until it is acknowledged.
    pub pending: Vec<Arc<UsageReport>>,
    /// Sent once.
    pub sizes: TenantSizes,
}

impl UsageReporter {
    pub fn new(process: u64) -> Self {
        let (unreported, pending, sizes) = Default::default();
        Self { last_id: UsageReportId { process, sequence: 0 }, unreported, pending, sizes }
    }

    /// Adds `traffic`. Returns whether it has made a report, as it does if one `is_due` or a tenant
    /// with traffic is dropped, so that the event of its erasure has its final usage.
    pub fn add_traffic(
        &mut self,
        catalog: &CatalogView,
        traffic: Vec<(TenantId, Traffic)>,
        is_due: bool,
    ) -> bool {
        for (tenant, added) in traffic {
            *self.unreported.entry(tenant).or_default() += added;
        }
        let mut dropped = catalog.iter_dropped_tenants();
        let is_due = is_due || dropped.any(|tenant| self.unreported.contains_key(&tenant.id));
        if !is_due || self.unreported.is_empty() || self.pending.len() >= MAX_PENDING_REPORTS {
            return false;
        }
        self.last_id.sequence += 1;
        let traffic = Vec::from_iter(std::mem::take(&mut self.unreported));
        self.pending.push(Arc::new(UsageReport { id: self.last_id, traffic }));
        true
    }

    pub fn acknowledge_reports(&mut self, last_id: UsageReportId) {
        self.pending.retain(|report| !last_id.covers(report.id));
    }
}
