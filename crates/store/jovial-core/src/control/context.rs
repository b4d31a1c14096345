//! What the leaders of the authority and the catalog may use of their plane.

use jovial_proto::control::{Bootstrap, ControlResponse, Topology};
use jovial_proto::{Rejection, Response};
use jovial_types::{ClusterVersion, GroupId, NodeId, Result};
use rand_chacha::ChaCha8Rng;

use super::stored::get_cluster_version;
use super::{ControlMessage, GroupReport, Stored};
use crate::replica::ReplicaHost;
use crate::{Caller, Now, Output, PlaneKind};

pub(crate) struct Context<'a> {
    pub node: NodeId,
    pub now: Now,
    pub host: &'a mut ReplicaHost,
    pub random: &'a mut ChaCha8Rng,
    /// The newest topology that the node knows.
    pub topology: &'a Topology,
    /// See [`crate::control::write_version`].
    pub cluster_version: &'a mut ClusterVersion,
    pub bootstrap: Option<&'a Bootstrap>,
    /// See [`crate::control::ControlPlane::set_seen_collection`].
    pub seen_collection: jovial_types::CollectionId,
    pub outputs: &'a mut Vec<Output>,
}

impl<'a> Context<'a> {
    /// Appends `command` to the log of `group`. If that fails, `LeaderLost` follows, and the
    /// proposal is treated like any other whose outcome is unknown.
    pub fn propose(&mut self, group: GroupId, command: &impl Stored) {
        let data = command.encode_for(*self.cluster_version);
        self.observe_version(&data);
        let _ = self.host.propose(group, data);
    }

    /// Raises the cluster version to that of `data`, which is a log entry or a checkpoint.
    pub fn observe_version(&mut self, data: &[u8]) {
        *self.cluster_version = get_cluster_version(data).max(*self.cluster_version);
    }

    pub fn get_target_voters(&self, group: GroupId) -> &'a [NodeId] {
        self.topology.get_group(group).map_or(&[], |placement| &placement.replicas)
    }

    pub fn create_group_report(&self, group: GroupId) -> GroupReport {
        self.host.get_status(group).as_ref().map(GroupReport::from).unwrap_or_default()
    }

    /// Sends `message` to the data plane of `node`.
    pub fn send(&mut self, node: NodeId, message: ControlMessage) {
        message.send(node, PlaneKind::Data, self.outputs);
    }

    pub fn reply(&mut self, caller: Caller, result: Result<ControlResponse>) {
        let result = result.map(Response::Control).map_err(Rejection::Failed);
        self.outputs.push(Output::Reply { caller, result });
    }

    /// Returns another node that probably leads `group`.
    pub fn get_leader_hint(&self, group: GroupId) -> Option<NodeId> {
        let leader = match self.host.get_status(group) {
            Some(status) => status.leader,
            None => self
                .topology
                .get_group(group)
                .map(|it| it.leader_hint.unwrap_or(it.preferred_leader)),
        };
        leader.filter(|&leader| leader != self.node)
    }

    pub fn reject_as_follower(&mut self, caller: Caller, group: GroupId) {
        self.reject(caller, Rejection::NotLeader { group, leader: self.get_leader_hint(group) });
    }

    pub fn reject_as_not_ready(&mut self, caller: Caller, reason: &str) {
        self.reject(caller, Rejection::NotReady { reason: reason.to_owned() });
    }

    pub fn reject_as_unknown(&mut self, caller: Caller) {
        self.reject(caller, Rejection::Unknown);
    }

    fn reject(&mut self, caller: Caller, rejection: Rejection) {
        self.outputs.push(Output::Reply { caller, result: Err(rejection) });
    }
}
