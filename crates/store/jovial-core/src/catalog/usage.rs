//! The tenants' traffic, for billing. Nodes resend each report until it is applied here, once.

use std::collections::BTreeMap;

use jovial_proto::control::Traffic;
use jovial_types::{NodeId, TenantId};
use serde::{Deserialize, Serialize};

use super::CatalogView;
use crate::control::UsageReportId;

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
