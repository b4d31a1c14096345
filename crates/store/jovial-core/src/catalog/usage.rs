//! The tenants' traffic, for billing. Nodes resend each report until it is applied here, once.

use std::collections::BTreeMap;

use jovial_proto::control::Traffic;
use jovial_types::{NodeId, TenantId};
use serde::{Deserialize, Serialize};

use super::{CatalogState, CatalogView};
use crate::control::{UsageReportId, WriteReport};

/// The part of a [`crate::control::UsageReport`] that is logged.
pub(super) type TrafficReports = BTreeMap<(NodeId, UsageReportId), Vec<(TenantId, Traffic)>>;

#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub(super) struct TrafficTotals {
    pub tenants: BTreeMap<TenantId, Traffic>,
    /// The latest report of each node that is in the totals.
    pub report_ids: BTreeMap<NodeId, UsageReportId>,
}

impl TrafficTotals {
    pub fn has_report(&self, node: NodeId, id: UsageReportId) -> bool {
        self.report_ids.get(&node).is_some_and(|last| last.covers(id))
    }

    pub fn add_reports(&mut self, view: &CatalogView, reports: TrafficReports) {
        for ((node, id), traffic) in reports {
            if self.has_report(node, id) {
                continue;
            }
            self.report_ids.insert(node, id);
            for (tenant, added) in traffic.into_iter().filter(|it| view.get_tenant(it.0).is_some())
            {
                *self.tenants.entry(tenant).or_default() += added;
            }
        }
        self.report_ids.retain(|node, _| view.topology().get_node(*node).is_some());
    }
}

impl CatalogState {
    pub(super) fn has_writes(&self, report: &WriteReport) -> bool {
        self.billed_times.get(&report.partition) >= Some(&report.sealed_at)
    }

    pub(super) fn add_writes(&mut self, reports: Vec<WriteReport>) {
        for report in reports {
            if self.has_writes(&report) {
                continue;
            }
            self.billed_times.insert(report.partition, report.sealed_at);
            for (name, byte_count) in report.tenants.iter() {
                if let Some(tenant) = self.view.find_tenant(name) {
                    self.traffic.tenants.entry(tenant.id).or_default().written_bytes += byte_count;
                }
            }
        }
    }
}

#[test]
fn add_each_report_once() {
    let mut catalog = super::tests::TestCatalog::with_zones(&[""]);
    let tenant = catalog.create(&["t/table"]).unwrap()[0].tenant;
    let mut totals = TrafficTotals::default();
    for (process, sequence, expected_bytes) in
        [(7, 1, 1), (7, 1, 1), (7, 2, 2), (7, 1, 2), (3, 1, 3)]
    {
        let traffic = vec![(tenant, Traffic { written_bytes: 1, read_bytes: 0 })];
        let key = (NodeId(1), UsageReportId { process, sequence });
        totals.add_reports(&catalog.state.view, [(key, traffic)].into());
        assert_eq!(totals.tenants[&tenant].written_bytes, expected_bytes);
    }
}

#[test]
fn add_each_seal_once() {
    use jovial_types::{GroupId, Timestamp};

    let mut catalog = super::tests::TestCatalog::with_zones(&[""]);
    let tenant = catalog.create(&["t/table"]).unwrap()[0].tenant;
    for (partition, sealed_at, expected_bytes) in
        [(2, 5, 1), (2, 5, 1), (2, 9, 2), (2, 5, 2), (3, 5, 3)]
    {
        let (partition, sealed_at) = (GroupId(partition), Timestamp(sealed_at));
        let report =
            WriteReport { partition, sealed_at, tenants: BTreeMap::from([("t".into(), 1)]).into() };
        catalog.apply(super::state::Action::AddWrites(vec![report])).unwrap();
        assert_eq!(catalog.state.traffic.tenants[&tenant].written_bytes, expected_bytes);
    }
}
