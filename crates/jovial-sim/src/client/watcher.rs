//! Subscribes to frontiers and to the membership, and records what they reveal.

use std::cell::RefCell;
use std::collections::BTreeMap;
use std::rc::Rc;
use std::time::Duration;

use futures::future::join_all;
use jovial_check::history::Observation;
use jovial_proto::control::{AuthorityRequest, ControlResponse, MemberFilter, MembershipFilter};
use jovial_proto::frontier::{FrontierRequest, PartitionFrontier, PartitionSubscription};
use jovial_proto::{Request, Response};
use jovial_types::{CollectionId, CollectionKind, Timestamp};
use rand::Rng;

use super::Client;
use super::transport::MAX_WAIT;

const FRAME_TIMEOUT: Duration = Duration::from_millis(500);
const SUBSCRIPTION_DURATION: Duration = Duration::from_secs(1);

/// Watches the partition of one collection after another, on all its replicas.
pub async fn watch_frontiers(client: Rc<Client>) {
    let (simulation, mut uppers) = (&client.simulation, BTreeMap::new());
    while simulation.is_fault_phase() {
        let partition = client.get_partition(client.choose_collection(None));
        let mut collections = client.list_collections(None);
        collections.retain(|collection| client.get_partition(*collection) == partition);
        let seed =
            simulation.draw_bool(0.8).then(|| simulation.world().environment.random.random());
        let subscription =
            PartitionSubscription { partition, version: 0, collections: collections.clone(), seed };
        let request = Request::Frontier(FrontierRequest::Subscribe {
            partitions: vec![subscription],
            include_sinces: true,
        });
        let (state, end) =
            (RefCell::new((0, collections, &mut uppers)), simulation.now() + SUBSCRIPTION_DURATION);
        let receive_frames = async |node| {
            let Some(mut exchange) = client.send_request(node, request.clone()) else { return };
            while simulation.now() < end
                && let Some(Ok(Response::Frontier(frame))) =
                    exchange.receive_reply(FRAME_TIMEOUT).await
            {
                let (version, collections, uppers) = &mut *state.borrow_mut();
                for frontier in frame.partitions {
                    if let Some(new_version) = frontier.advance_version(*version) {
                        *version = new_version;
                        collections.retain(|collection| !frontier.departed.contains(collection));
                        client.record_frontier(&frontier, collections, uppers);
                    }
                }
            }
            let request = FrontierRequest::Unsubscribe { subscription: exchange.request_id };
            drop(client.send_request(node, Request::Frontier(request)));
        };
        join_all(client.list_replicas(partition).into_iter().map(&receive_frames)).await;
        if simulation.draw_bool(0.3) {
            client.resolve_collections().await;
        }
        client.sleep_about(Duration::from_millis(20)).await;
    }
}

impl Client {
    fn record_frontier(
        &self,
        frontier: &PartitionFrontier,
        collections: &[CollectionId],
        uppers: &mut BTreeMap<CollectionId, Timestamp>,
    ) {
        let get_table_upper = |table: CollectionId| {
            let held = frontier.lagging_tables.iter().find(|(held_table, _)| *held_table == table);
            (table, held.map_or(frontier.table_upper, |(_, upper)| *upper))
        };
        let mut raise_upper = |(collection, upper): (CollectionId, Timestamp)| {
            self.simulation.world().environment.invariants.record_upper(collection, upper);
            let known = uppers.entry(collection).or_default();
            *known = upper.max(*known);
            (collection.0, known.0)
        };
        let tables = self
            .list_collections(Some(CollectionKind::Table))
            .into_iter()
            .filter(|id| collections.contains(id));
        self.record_observation(Observation::Frontiers {
            table_groups: Vec::new(),
            table_uppers: tables.map(get_table_upper).map(&mut raise_upper).collect(),
            source_uppers: frontier.source_uppers.iter().copied().map(&mut raise_upper).collect(),
        });
        if !frontier.sinces.is_empty() {
            self.record_observation(Observation::Sinces(
                frontier.sinces.iter().map(|(id, since)| (id.0, since.0)).collect(),
            ));
        }
    }
}

pub async fn watch_membership(client: Rc<Client>) {
    let (filter, mut version) =
        (MembershipFilter { members: Some(MemberFilter::default()), role_prefix: None }, 0);
    while client.simulation.is_fault_phase() {
        let request = AuthorityRequest::WatchMembership {
            filter: filter.clone(),
            version,
            max_wait: MAX_WAIT,
        };
        if let Ok(ControlResponse::Membership(delta)) = client.call_authority(request).await {
            version = delta.version;
            delta.departed.iter().for_each(|lease| {
                client.record_observation(Observation::LeaseEnded { lease: lease.0 })
            });
        }
    }
}
