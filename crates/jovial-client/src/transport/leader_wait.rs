//! The wait for a usable leader. One task follows the routes and links for all calls that wait for
//! the same thing, so the cost of a change does not grow with the backlog. See journal/overload.md.

use std::sync::Arc;
use std::time::Duration;

use jovial_types::{GroupId, NodeId};
use parking_lot::Mutex;
use rustc_hash::FxHashMap;
use tokio::sync::watch;

use super::router::{Route, Router};

/// A group, and the node that does not count as its leader.
type WaitKey = (GroupId, Option<NodeId>);

/// Each entry has a task, which closes the channel when it finds a leader.
#[derive(Default)]
pub(super) struct LeaderWaits(Mutex<FxHashMap<WaitKey, watch::Sender<()>>>);

impl Router {
    /// Waits for a responsive leader of `group` other than `excluded`. Probes the replicas while
    /// the leader is unknown or has failed, and in any case once `probe_delay` has elapsed.
    pub async fn wait_for_leader(
        self: &Arc<Self>,
        group: GroupId,
        excluded: Option<NodeId>,
        probe_delay: Duration,
    ) -> Route {
        match self.get_usable_leader((group, excluded)) {
            Some(route) => route,
            None => Box::pin(self.search_for_leader((group, excluded), probe_delay)).await,
        }
    }

    fn get_usable_leader(&self, (group, excluded): WaitKey) -> Option<Route> {
        self.get_leader(group).filter(|(node, link)| link.ensure_ready() && Some(*node) != excluded)
    }

    async fn search_for_leader(self: &Arc<Self>, key: WaitKey, probe_delay: Duration) -> Route {
        let find_route = async {
            loop {
                let _ = self.join_wait(key).changed().await;
                if let Some(route) = self.get_usable_leader(key) {
                    return route;
                }
            }
        };
        let probe_when_overdue = async {
            tokio::time::sleep(probe_delay).await;
            let _demand = self.demand_probes(key.0);
            std::future::pending().await
        };
        tokio::select! {
            route = find_route => route,
            route = probe_when_overdue => route,
        }
    }

    fn join_wait(self: &Arc<Self>, key: WaitKey) -> watch::Receiver<()> {
        let mut waits = self.leader_waits.0.lock();
        if let Some(sender) = waits.get(&key) {
            return sender.subscribe();
        }
        let (sender, receiver) = watch::channel(());
        waits.insert(key, sender.clone());
        self.runtime().spawn(self.clone().follow_route(key, sender));
        receiver
    }

    /// Runs until there is a usable leader or `sender` has no receiver.
    async fn follow_route(self: Arc<Self>, key: WaitKey, sender: watch::Sender<()>) {
        loop {
            let changed = self.wait_for_change();
            let is_found = self.get_usable_leader(key).is_some();
            {
                let mut waits = self.leader_waits.0.lock();
                if is_found || sender.is_closed() {
                    waits.remove(&key);
                    return;
                }
            }
            let is_in_doubt = self.get_leader(key.0).is_none_or(|(_, link)| link.has_failed());
            let _demand = is_in_doubt.then(|| self.demand_probes(key.0));
            tokio::select! {
                () = changed => {}
                () = sender.closed() => {}
            }
        }
    }
}
