//! The faults that wait for a step of a protocol, which random timing would rarely hit.

use std::time::Duration;

use futures::channel::oneshot;
use futures::future::{Either, join, select};
use jovial_types::NodeId;

use super::{Fault, Injector};
use crate::network::{Cut, CutMode, MessageClass};
use crate::world::Trigger;

impl Injector {
    /// Returns the node that reaches `trigger` next, or a little later, unless none does within a second.
    pub(super) async fn wait_for_trigger(&self, trigger: Trigger) -> Option<NodeId> {
        let (sender, receiver) = oneshot::channel();
        self.simulation.world().environment.triggers.push((trigger, sender));
        match select(receiver, self.simulation.sleep(Duration::from_secs(1))).await {
            Either::Left((node, _)) => node.ok(),
            Either::Right(_) => None,
        }
    }

    pub(super) async fn crash_at(
        &self,
        trigger: Trigger,
        mean_delay: Duration,
        downtime: Duration,
    ) {
        if let Some(id) = self.wait_for_trigger(trigger).await {
            self.simulation.sleep_about(mean_delay).await;
            self.restart_node(id, self.simulation.now() + downtime, |_| {}).await;
        }
    }

    pub(super) async fn hand_over_in_commit(&self, node: NodeId, until: Duration) {
        let simulation = &self.simulation;
        self.wait_for_trigger(Trigger::CommitMessage).await;
        let stall = simulation.draw_delay(simulation.choose_millis(&[30, 100]));
        self.stall_messages(MessageClass::Data, None, simulation.now() + stall);
        simulation.sleep_about(stall / 3).await;
        self.shut_down_node(node, until).await;
    }

    pub(super) async fn stall_in_drop(&self, node: NodeId) {
        let simulation = &self.simulation;
        if self.wait_for_trigger(Trigger::Drop).await.is_some() {
            // Long enough for the partitions to finish the move, and then to advance their sinces.
            let stall = Duration::from_secs(1) + simulation.draw_delay(Duration::from_millis(400));
            let end = simulation.now() + stall + simulation.draw_delay(Duration::from_millis(200));
            self.stall_messages(MessageClass::ControlReplication, None, end);
            simulation.sleep(stall).await;
            self.stall_messages(MessageClass::Data, None, end + simulation.draw_delay(stall));
            self.shut_down_node(node, end).await;
        }
    }

    pub(super) async fn wipe_in_membership_change(&self) {
        let simulation = &self.simulation;
        let Some(leader) = self.wait_for_trigger(Trigger::MembershipChange).await else { return };
        let mut peers = self.list_nodes();
        peers.retain(|node| *node != leader);
        let Some(peer) = simulation.choose(&peers) else { return };
        let until =
            simulation.now() + simulation.draw_delay(simulation.choose_millis(&[20, 60, 150]));
        join(
            self.apply_cut(Cut { until, mode: CutMode::Drop }, |from, to| {
                from == leader && to != peer
            }),
            self.apply_cut(Cut { until, mode: CutMode::Buffer }, |_, to| to == leader),
        )
        .await;
        let scenario = &simulation.scenario;
        simulation.sleep_about(scenario.network_latency * 2 + scenario.zone_round_trip / 2).await;
        let cut = Cut {
            until: until + simulation.draw_delay(Duration::from_secs(1)),
            mode: CutMode::Drop,
        };
        let isolate = self.apply_cut(cut, |from, to| from == peer || to == peer);
        join(isolate, self.lose_data(Fault::WipeDisk, leader, until)).await;
    }
}
