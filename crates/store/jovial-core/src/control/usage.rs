//! A node's reports of the tenants' usage, which `catalog/usage.rs` sums.

use std::collections::BTreeMap;
use std::sync::Arc;

use jovial_proto::control::Traffic;
use jovial_types::{GroupId, TenantId, Timestamp};
use serde::{Deserialize, Serialize};

use crate::catalog::CatalogView;
use crate::partition::TenantWrites;

/// While this many reports are unacknowledged, further traffic is summed for a later one.
const MAX_PENDING_REPORTS: usize = 2;

/// The bytes that each tenant has in each partition, as cluster version 6 reports them.
pub type TenantSizes = Vec<(GroupId, Vec<(TenantId, u64)>)>;

/// The live size of a tenant's collections in one partition.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct MeasuredSize {
    pub tenant: TenantId,
    pub byte_count: u64,
    /// If not, `byte_count` may include any amount of garbage.
    pub is_scanned: bool,
    /// The insertions in open stages, which count only toward the storage quota.
    pub staged_bytes: u64,
}

impl MeasuredSize {
    pub fn new(tenant: TenantId, byte_count: u64) -> Self {
        Self { tenant, byte_count, is_scanned: true, staged_bytes: 0 }
    }
}

/// One measurement of the collections that the catalog assigns to a partition.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct PartitionSizes {
    pub partition: GroupId,
    /// The node had this version before it began to measure.
    pub catalog_version: u64,
    /// In order of tenant. Those without rows may be absent.
    pub tenants: Vec<MeasuredSize>,
}

impl PartitionSizes {
    pub fn get_tenant(&self, tenant: TenantId) -> Option<&MeasuredSize> {
        self.tenants.get(self.tenants.binary_search_by_key(&tenant, |it| it.tenant).ok()?)
    }

    pub fn add_staged_bytes(&mut self, tenant: TenantId, byte_count: u64) {
        let index = self.tenants.partition_point(|size| size.tenant < tenant);
        if self.get_tenant(tenant).is_none() {
            self.tenants.insert(index, MeasuredSize::new(tenant, 0));
        }
        self.tenants[index].staged_bytes += byte_count;
    }

    pub fn iter_bytes(&self) -> impl Iterator<Item = (TenantId, u64)> {
        self.tenants.iter().map(|size| (size.tenant, size.byte_count))
    }
}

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

/// One seal of a partition's write meter.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct WriteReport {
    pub partition: GroupId,
    pub sealed_at: Timestamp,
    pub tenants: Arc<TenantWrites>,
}

#[derive(Debug)]
pub(super) struct UsageReporter {
    last_id: UsageReportId,
    unreported: BTreeMap<TenantId, Traffic>,
    /// The oldest first. Each is sent until it is acknowledged.
    pub pending: Vec<Arc<UsageReport>>,
    /// The latest seal of each partition that the catalog is known to have.
    pub billed_times: BTreeMap<GroupId, Timestamp>,
    /// Sent once.
    pub sizes: Vec<PartitionSizes>,
}

impl UsageReporter {
    pub fn new(process: u64) -> Self {
        let (unreported, pending, billed_times, sizes) = Default::default();
        Self {
            last_id: UsageReportId { process, sequence: 0 },
            unreported,
            pending,
            billed_times,
            sizes,
        }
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
