//! Decides where replicas, leaders and collections should be.

use jovial_proto::control::Topology;
use jovial_types::{CollectionId, GroupId};

use super::CatalogView;
use super::health::ClusterHealth;
use crate::Monotonic;

#[derive(Debug)]
pub(super) struct Balancer {}

impl Balancer {
    pub fn new(_now: Monotonic) -> Self {
        Self {}
    }

    pub fn plan_topology(
        &mut self,
        _now: Monotonic,
        topology: &Topology,
        health: &ClusterHealth,
    ) -> Option<(Topology, Vec<String>)> {
        let mut planned = topology.clone();
        for placement in &mut planned.groups {
            placement.is_new &= !health.groups.contains_key(&placement.group);
        }
        (planned != *topology).then_some((planned, Vec::new()))
    }

    pub fn plan_moves(
        &mut self,
        _now: Monotonic,
        _view: &CatalogView,
        _health: &ClusterHealth,
    ) -> Vec<(CollectionId, GroupId)> {
        Vec::new()
    }
}
