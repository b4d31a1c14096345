//! The timing of leases, the timeline and the catalog across failures, in virtual time.

mod cluster;
mod names;

use std::time::Duration;

use jovial_proto::admin::TimelineBounds;
use jovial_proto::control::{
    AuthorityRequest, CampaignState, CatalogMutation, CatalogRequest, ControlRequest,
    ControlResponse, DEFAULT_LEASE_DURATION, DEFAULT_RETENTION, Leadership, LeaseGrant,
    NewCollection, NodeAddress, Owner, create_catalog_token,
};
use jovial_types::{
    CollectionId, CollectionKind, ErrorKind, GroupId, LeaseId, NodeId, Result, Timestamp,
};

use self::cluster::Cluster;
use super::{NodeReport, REPORT_INTERVAL};

const SECOND: Duration = Duration::from_secs(1);

impl Cluster {
    fn request_lease(&mut self, request: AuthorityRequest) -> Result<LeaseGrant> {
        self.call(ControlRequest::Authority(request)).map(|response| match response {
            ControlResponse::Lease(grant) => grant,
            other => panic!("{other:?}"),
        })
    }

    fn open_lease(&mut self, duration: Duration) -> LeaseId {
        let request = AuthorityRequest::OpenLease {
            token: self.now.as_micros(),
            owner: Owner::default(),
            duration,
        };
        self.request_lease(request).unwrap().lease_token.lease
    }

    fn renew_lease(&mut self, lease: LeaseId) -> Result<LeaseGrant> {
        self.request_lease(AuthorityRequest::RenewLease {
            lease,
            number: self.now.as_micros() as u64,
        })
    }

    fn win_election(&mut self, lease: LeaseId) -> Leadership {
        match self.call(create_campaign(lease)) {
            Ok(ControlResponse::Campaign(CampaignState::Elected(leadership))) => leadership,
            other => panic!("{other:?}"),
        }
    }

    fn mutate_catalog(&mut self, mutation: CatalogMutation) -> ControlResponse {
        let response = self.call(ControlRequest::Catalog(CatalogRequest::ResolveIds(Vec::new())));
        let Ok(ControlResponse::Collections { outcome_count, .. }) = response else {
            panic!("{response:?}")
        };
        let token = create_catalog_token(outcome_count, self.now.as_micros() as u64);
        self.call(ControlRequest::Catalog(CatalogRequest::Mutate {
            token,
            mutation,
            name_versions: Default::default(),
        }))
        .unwrap()
    }

    fn create_table(&mut self, name: &str) {
        let table = NewCollection {
            name: name.to_owned(),
            kind: CollectionKind::Table,
            retention: DEFAULT_RETENTION,
        };
        self.mutate_catalog(CatalogMutation::CreateCollections {
            collections: vec![table],
            allow_existing: false,
        });
    }

    /// Does on `node` what a commit does: reads the floor, takes a stamp and publishes it.
    fn publish_stamp(&mut self, node: u32) -> Timestamp {
        let node = NodeId(node);
        let ticket = self.get_process(node).link.timeline_mut().request_floor();
        self.run_until(|it| it.get_process(node).link.timeline().completed_floor() >= ticket);
        let now = self.get_now(node);
        let timeline = self.get_process(node).link.timeline_mut();
        let stamp = timeline.current_timestamp(now);
        timeline.request_publish(stamp);
        self.run_until(|it| it.get_process(node).link.timeline().published() >= stamp);
        stamp
    }

    fn is_released(&mut self, node: u32, lease: LeaseId) -> bool {
        self.get_process(NodeId(node)).link.get_release_expiry(lease).is_some()
    }
}

fn create_campaign(lease: LeaseId) -> ControlRequest {
    let (role, max_wait) = ("controller/c1".to_owned(), 30 * SECOND);
    ControlRequest::Authority(AuthorityRequest::Campaign { lease, campaign: 1, role, max_wait })
}

#[test]
fn start_on_the_wall_clock_without_estimates() {
    let mut cluster = Cluster::start(5);
    for node in 1..=5 {
        assert!(!cluster.get_process(NodeId(node)).link.has_timeline_estimate());
        let stamp = cluster.publish_stamp(node);
        assert!(cluster.get_now(NodeId(node)).wall.duration_since(stamp) < SECOND / 10);
    }
}

#[test]
fn hand_over_within_a_few_round_trips_of_the_expiry() {
    let mut cluster = Cluster::start(3);
    let leader = cluster.open_lease(2 * SECOND);
    let standby = cluster.open_lease(DEFAULT_LEASE_DURATION);
    let expiry = cluster.win_election(leader).lease_token.expiry;
    let campaign = cluster.send(create_campaign(standby));
    cluster
        .call(ControlRequest::Authority(AuthorityRequest::Resign { lease: leader, campaign: 1 }))
        .unwrap();
    cluster.run_until(|it| it.take_reply(campaign).is_some());
    let wall = cluster.get_now(NodeId(1)).wall;
    assert!(expiry <= wall && wall < expiry + Duration::from_millis(25), "{expiry}, {wall}");
    assert!((1..=3).all(|node| cluster.publish_stamp(node) > expiry));
}

#[test]
fn release_a_silent_lease_while_the_leader_keeps_changing() {
    for interval in [3 * SECOND / 2, 3 * SECOND, 5 * SECOND] {
        let mut cluster = Cluster::start(5);
        let healthy = cluster.open_lease(DEFAULT_LEASE_DURATION);
        let silent = cluster.open_lease(DEFAULT_LEASE_DURATION);
        let silent_since = cluster.now;
        while !(1..=5).any(|node| cluster.is_released(node, silent)) {
            let change_at = cluster.now + interval;
            assert!(!cluster.renew_lease(healthy).unwrap().is_ending);
            cluster.isolated = cluster.find_leader(GroupId::AUTHORITY).into_iter().collect();
            cluster.run_until(|it| {
                it.now >= change_at || (1..=5).any(|node| it.is_released(node, silent))
            });
        }
        let silence = cluster.now - silent_since;
        assert!(
            (19 * SECOND..23 * SECOND).contains(&silence),
            "interval={interval:?}, silence={silence:?}"
        );
    }
}

#[test]
fn resume_after_a_long_outage_with_every_lease() {
    for is_restart in [false, true] {
        let mut cluster = Cluster::start(5);
        let lease = cluster.open_lease(SECOND);
        let before = cluster.publish_stamp(1);
        cluster.isolated = cluster.nodes.keys().copied().collect();
        cluster.run_for(60 * SECOND);
        for node in std::mem::take(&mut cluster.isolated).into_iter().filter(|_| is_restart) {
            cluster.restart_node(node);
        }
        let resumed_at = cluster.now;
        assert!(cluster.publish_stamp(2) > before);
        assert!(cluster.now - resumed_at < 2 * SECOND);
        cluster.run_until(|it| it.find_leader(GroupId::AUTHORITY).is_some());
        cluster.run_for(SECOND);
        let grant = cluster.renew_lease(lease).unwrap();
        assert!(!grant.is_ending && cluster.publish_stamp(3) < grant.lease_token.expiry);
    }
}

#[test]
fn count_no_silence_while_nodes_get_no_cpu() {
    for node_count in [1, 3, 5] {
        let mut cluster = Cluster::start(node_count);
        let healthy = cluster.open_lease(3 * SECOND);
        let silent = cluster.open_lease(DEFAULT_LEASE_DURATION);
        // Each time slice is long enough for a batch, and too short for a client to connect.
        for _ in 0..50 {
            cluster.now += 4 * SECOND;
            cluster.run_for(SECOND / 50);
        }
        assert!(!cluster.renew_lease(healthy).unwrap().is_ending, "node_count={node_count}");
        let silence = cluster.run_until(|it| it.is_released(1, silent));
        assert!(silence < 21 * SECOND, "node_count={node_count}, silence={silence:?}");
    }
}

#[test]
fn stamp_without_a_wait_after_a_restart_with_markers_and_clocks_an_hour_behind() {
    let mut cluster = Cluster::start(3);
    let silent = cluster.open_lease(DEFAULT_LEASE_DURATION);
    let before = cluster.publish_stamp(1);
    let restarted_at = cluster.now;
    for id in (1..=3).map(NodeId) {
        let node = cluster.nodes.get_mut(&id).unwrap();
        node.wall_origin = node.wall_origin - 3600 * SECOND;
        cluster.restart_node(id);
    }
    let after = cluster.publish_stamp(2);
    assert!(before < after && after < before + 13 * SECOND);
    assert!(cluster.now < restarted_at + 2 * SECOND, "wait={:?}", cluster.now - restarted_at);
    let release_delay = cluster.run_until(|it| it.is_released(3, silent));
    assert!(release_delay < 22 * SECOND, "release_delay={release_delay:?}");
    assert!(cluster.publish_stamp(3) > after + 17 * SECOND);
}

#[test]
fn keep_the_order_through_a_restart_with_clocks_an_hour_behind() {
    let mut cluster = Cluster::start(3);
    let silent = cluster.open_lease(DEFAULT_LEASE_DURATION);
    let before = cluster.publish_stamp(1);
    let restarted_at = cluster.now;
    for id in (1..=3).map(NodeId) {
        let node = cluster.nodes.get_mut(&id).unwrap();
        node.wall_origin = node.wall_origin - 3600 * SECOND;
        cluster.reboot_node(id);
    }
    let after = cluster.publish_stamp(2);
    assert!(before < after && after < before + 13 * SECOND);
    // The timeline is ahead of the clocks, so it waits for `CEILING_MARGIN` before its jump.
    assert!(cluster.now < restarted_at + 13 * SECOND);
    let release_delay = cluster.run_until(|it| it.is_released(3, silent));
    assert!(release_delay < 22 * SECOND);
    assert!((restarted_at + 20 * SECOND..restarted_at + 30 * SECOND).contains(&cluster.now));
    assert!(cluster.publish_stamp(3) > after + release_delay.mul_f64(0.89));
}

#[test]
fn ignore_one_clock_that_is_an_hour_ahead_on_the_leader() {
    let mut cluster = Cluster::start(3);
    let leader = cluster.find_leader(GroupId::AUTHORITY).unwrap();
    let wall = cluster.get_now(leader).wall;
    cluster.nodes.get_mut(&leader).unwrap().wall_origin = wall + 3600 * SECOND;
    cluster.run_for(SECOND);
    let lease = cluster.open_lease(SECOND);
    assert!(cluster.renew_lease(lease).unwrap().lease_token.expiry < wall + 3 * SECOND);
    assert!(cluster.publish_stamp(leader.0) < wall + 2 * SECOND);
}

#[test]
fn replace_every_node_without_a_stall_or_a_jump() {
    let mut cluster = Cluster::start(3);
    let lease = cluster.open_lease(DEFAULT_LEASE_DURATION);
    cluster.create_table("t/a");
    for id in 4..=6 {
        let node = NodeAddress { address: format!("node:{id}"), zone: String::new() };
        let ControlResponse::Registered { node, topology } =
            cluster.mutate_catalog(CatalogMutation::RegisterNode(node))
        else {
            panic!("not registered");
        };
        cluster.add_node(node, topology);
    }
    (1..=3).for_each(|node| {
        drop(cluster.mutate_catalog(CatalogMutation::RemoveNode { node: NodeId(node) }))
    });
    cluster.run_for(SECOND);
    let (mut previous, mut round) = (Timestamp::MIN, 0);
    cluster.run_until(|it| {
        let started_at = it.now;
        round += 1;
        let stamp = it.publish_stamp(4 + round % 3);
        assert!(previous < stamp && stamp <= it.get_now(NodeId(4)).wall);
        assert!(it.now - started_at < SECOND / 4, "stall={:?}", it.now - started_at);
        previous = stamp;
        assert!(round % 100 != 0 || !it.renew_lease(lease).unwrap().is_ending);
        it.get_process(NodeId(4)).link.catalog().topology().nodes.len() == 3
    });
    (1..=3).for_each(|node| cluster.stop_node(NodeId(node)));
    assert!(cluster.publish_stamp(5) > previous);
    assert!(!cluster.renew_lease(lease).unwrap().is_ending);
    cluster.create_table("t/b");
    cluster.run_until(|it| it.get_process(NodeId(6)).link.catalog().iter_collections().len() == 2);
}

#[test]
fn change_the_timeline_while_batches_are_always_in_flight() {
    let mut cluster = Cluster::start(3);
    for id in 4..=5 {
        let node = NodeAddress { address: format!("node:{id}"), zone: String::new() };
        let response = cluster.mutate_catalog(CatalogMutation::RegisterNode(node));
        let ControlResponse::Registered { node, topology } = response else {
            panic!("{response:?}")
        };
        cluster.add_node(node, topology);
    }
    let duration = DEFAULT_LEASE_DURATION;
    let request = AuthorityRequest::OpenLease { token: 1, owner: Owner::default(), duration };
    let duration = cluster.run_until(|it| {
        it.send(ControlRequest::Authority(request.clone()));
        it.get_process(NodeId(1)).plane.get_stats().timeline_generation > 1
    });
    assert!(duration < 10 * SECOND, "duration={duration:?}");
}

#[test]
fn push_catalog_changes_and_repair_lost_ones() {
    let mut cluster = Cluster::start(3);
    let leader = cluster.find_leader(GroupId::CATALOG).unwrap();
    let follower = NodeId(leader.0 % 3 + 1);
    let has_table = |it: &mut Cluster, name| {
        it.get_process(follower).link.catalog().find_collection(name).is_some()
    };
    cluster.create_table("t/a");
    assert!(cluster.run_until(|it| has_table(it, "t/a")) < Duration::from_millis(5));

    cluster.isolated.insert(follower);
    cluster.create_table("t/b");
    cluster.isolated.clear();
    cluster.create_table("t/c");
    assert!(cluster.run_until(|it| has_table(it, "t/c")) < SECOND);
    assert!(has_table(&mut cluster, "t/b"));

    cluster.restart_node(follower);
    assert!(cluster.run_until(|it| has_table(it, "t/c")) < SECOND / 4);
}

#[test]
fn send_only_changes_in_a_large_cluster() {
    let mut cluster = Cluster::start(100);
    cluster.run_for(3 * SECOND);
    let leader = cluster.find_leader(GroupId::CATALOG).unwrap();
    let measure_second = |cluster: &mut Cluster, change: &dyn Fn(&mut Cluster)| {
        let end = cluster.now + SECOND;
        cluster.sent_bytes.clear();
        change(cluster);
        cluster.run_until(|it| it.now >= end);
        cluster.sent_bytes[&leader] / 100
    };
    let idle_bytes = measure_second(&mut cluster, &|_| {});
    let create_bytes = measure_second(&mut cluster, &|it| it.create_table("t/a"));
    assert!(idle_bytes < 500 && create_bytes < idle_bytes + 200, "{idle_bytes}, {create_bytes}");

    let drain = CatalogMutation::DrainNode { node: NodeId(50), is_draining: true };
    let drain_bytes = measure_second(&mut cluster, &|it| drop(it.mutate_catalog(drain.clone())));
    let topology = cluster.get_process(NodeId(7)).link.catalog().topology().clone();
    assert!(topology.groups.iter().all(|it| !it.replicas.contains(&NodeId(50))));
    assert!(drain_bytes < postcard::to_stdvec(&topology).unwrap().len(), "{drain_bytes}");
}

#[test]
fn skip_what_a_lost_majority_issued() {
    let mut cluster = Cluster::start(3);
    let survivor = NodeId(3);
    cluster.create_table("t/kept");
    cluster.run_for(SECOND);
    cluster.isolated.insert(survivor);
    cluster.create_table("t/lost");
    let lease = cluster.open_lease(DEFAULT_LEASE_DURATION);
    let old = cluster.win_election(lease);
    let lost = cluster.get_process(NodeId(1)).link.catalog().find_collection("t/lost").unwrap().id;
    let topology = cluster.get_process(survivor).plane.get_topology();
    (1..=2).for_each(|node| cluster.add_node(NodeId(node), topology.clone()));
    cluster.isolated.clear();
    cluster.run_for(2 * SECOND);

    for group in [GroupId::AUTHORITY, GroupId::CATALOG] {
        assert!(cluster.get_process(survivor).plane.host_mut().force_sole_voter(group));
    }
    assert!(cluster.publish_stamp(3) > old.lease_token.expiry);
    assert_eq!(cluster.renew_lease(lease).unwrap_err().kind, ErrorKind::Fenced);
    assert!(cluster.is_released(3, lease));
    let new_lease = cluster.open_lease(DEFAULT_LEASE_DURATION);
    assert!(new_lease > old.lease_token.lease && cluster.win_election(new_lease).epoch > old.epoch);
    cluster.create_table("t/new");
    cluster.run_for(SECOND);
    let catalog = cluster.get_process(survivor).link.catalog();
    assert!(
        catalog.find_collection("t/new").unwrap().id > lost
            && catalog.find_collection("t/kept").is_some()
    );
}

impl Cluster {
    /// Replaces the disks of nodes 1 and 2, and forces the control groups onto node 3.
    fn recover_from_last_node(&mut self) {
        self.recover_with_bounds(TimelineBounds::default());
    }

    fn recover_with_bounds(&mut self, bounds: TimelineBounds) {
        let survivor = NodeId(3);
        self.restart_node(survivor);
        let topology = self.get_process(survivor).plane.get_topology();
        (1..=2).for_each(|node| self.add_node(NodeId(node), topology.clone()));
        self.isolated.clear();
        self.run_for(2 * SECOND);
        for group in [GroupId::AUTHORITY, GroupId::CATALOG] {
            assert!(super::force_quorum(
                self.get_process(survivor).plane.host_mut(),
                group,
                bounds
            ));
        }
    }
}

#[test]
fn resume_above_the_jumps_that_a_survivor_missed() {
    let mut cluster = Cluster::start(3);
    cluster.stop_node(NodeId(3));
    for _ in 0..9 {
        (1..=2).for_each(|node| cluster.reboot_node(NodeId(node)));
        cluster.publish_stamp(1);
        cluster.run_for(SECOND);
    }
    let lost = cluster.publish_stamp(1);
    cluster.recover_from_last_node();
    assert!(cluster.publish_stamp(3) > lost);
}

#[test]
fn gain_no_lead_from_crashes_reboots_or_a_forced_recovery() {
    let mut cluster = Cluster::start(3);
    let mut previous = cluster.publish_stamp(1);
    let mut check_stamp = |cluster: &mut Cluster, max_stall: Duration| {
        let started_at = cluster.now;
        let stamp = cluster.publish_stamp(3);
        let lead = stamp.duration_since(cluster.get_now(NodeId(3)).wall);
        let stall = cluster.now - started_at;
        assert!(stamp > previous && lead < SECOND / 100, "stamp={stamp}, lead={lead:?}");
        assert!(stall < max_stall, "stall={stall:?}");
        previous = stamp;
        cluster.run_for(SECOND);
    };
    for _ in 0..4 {
        for _ in 0..2 {
            (1..=3).for_each(|node| cluster.restart_node(NodeId(node)));
            check_stamp(&mut cluster, SECOND);
        }
        (1..=3).for_each(|node| cluster.reboot_node(NodeId(node)));
        check_stamp(&mut cluster, 12 * SECOND);
    }
    (1..=3).for_each(|node| cluster.stop_node(NodeId(node)));
    cluster.now += 11 * SECOND;
    (1..=3).for_each(|node| cluster.reboot_node(NodeId(node)));
    check_stamp(&mut cluster, SECOND);
    let wall_clock = cluster.get_now(NodeId(3)).wall;
    cluster.recover_with_bounds(TimelineBounds { wall_clock, ..TimelineBounds::default() });
    check_stamp(&mut cluster, 13 * SECOND);
}

#[test]
fn resume_at_once_after_a_crash_of_all_nodes_although_the_timeline_is_ahead() {
    let mut cluster = Cluster::start(3);
    let (before, restarted_at) = (cluster.publish_stamp(1), cluster.now);
    for id in (1..=3).map(NodeId) {
        let node = cluster.nodes.get_mut(&id).unwrap();
        node.wall_origin = node.wall_origin - 3600 * SECOND;
        cluster.restart_node(id);
    }
    let after = cluster.publish_stamp(2);
    assert!(before < after && after < before + SECOND && cluster.now < restarted_at + SECOND);
}

#[test]
fn resume_above_a_timeline_that_was_ahead_of_the_clocks() {
    let mut cluster = Cluster::start(3);
    let origin = cluster.nodes[&NodeId(1)].wall_origin;
    for origin in [origin + 3600 * SECOND, origin] {
        cluster.nodes.values_mut().for_each(|node| node.wall_origin = origin);
        cluster.run_for(3 * SECOND);
    }
    cluster.stop_node(NodeId(3));
    cluster.run_for(100 * SECOND);
    let lost = cluster.publish_stamp(1);
    cluster.recover_from_last_node();
    assert!(cluster.publish_stamp(3) > lost);
}

#[test]
fn resume_above_lost_timestamps_although_the_clock_of_the_survivor_is_behind() {
    let (mut cluster, survivor) = (Cluster::start(3), NodeId(3));
    cluster.stop_node(survivor);
    cluster.run_for(100 * SECOND);
    let lost = cluster.publish_stamp(1);
    let node = cluster.nodes.get_mut(&survivor).unwrap();
    node.wall_origin = node.wall_origin - 3600 * SECOND;
    let wall_clock = cluster.get_now(NodeId(1)).wall;
    let bounds = TimelineBounds { wall_clock, ..TimelineBounds::default() };
    cluster.recover_with_bounds(bounds);
    assert!(cluster.publish_stamp(3) > lost);
    let lease = cluster.open_lease(SECOND);
    assert!(
        lease.0 > lost.0,
        "the counters follow the survivor's clock: lease={lease}, lost={lost}"
    );
}

#[test]
fn resume_above_min_timestamp_after_a_crash_of_the_survivor() {
    for delay_millis in [1, 20, 100, 300, 600, 1500] {
        let mut cluster = Cluster::start(3);
        let min_timestamp = cluster.publish_stamp(1) + 3600 * SECOND;
        cluster.recover_with_bounds(TimelineBounds { min_timestamp, ..TimelineBounds::default() });
        cluster.run_for(Duration::from_millis(delay_millis));
        cluster.restart_node(NodeId(3));
        assert!(cluster.publish_stamp(3) > min_timestamp, "delay_millis={delay_millis}");
    }
}

#[test]
fn resume_above_lost_timestamps_if_one_clock_at_a_time_was_ahead() {
    let (mut cluster, survivor) = (Cluster::start(3), NodeId(3));
    let origin = cluster.nodes[&survivor].wall_origin;
    cluster.nodes.get_mut(&survivor).unwrap().wall_origin = origin + 3600 * SECOND;
    cluster.run_for(SECOND);
    cluster.stop_node(survivor);
    cluster.nodes.get_mut(&survivor).unwrap().wall_origin = origin;
    cluster.nodes.get_mut(&NodeId(1)).unwrap().wall_origin = origin + 3600 * SECOND;
    cluster.run_for(5 * SECOND);
    let lost = cluster.publish_stamp(1);
    cluster.recover_from_last_node();
    let resumed = cluster.publish_stamp(3);
    assert!(resumed > lost, "resumed={resumed}, lost={lost}");
}

/// Only the operator's bound can cover this step, so `recover quorum` asks for one.
#[test]
fn resume_above_a_clock_step_that_only_the_lost_disks_saw() {
    let mut cluster = Cluster::start(3);
    cluster.stop_node(NodeId(3));
    let origin = cluster.nodes[&NodeId(1)].wall_origin;
    for origin in [origin + 3600 * SECOND, origin] {
        cluster.nodes.values_mut().for_each(|node| node.wall_origin = origin);
        cluster.run_for(15 * SECOND);
    }
    let lost = cluster.publish_stamp(1);
    cluster.recover_with_bounds(TimelineBounds { min_timestamp: lost, ..<_>::default() });
    let resumed = cluster.publish_stamp(3);
    assert!(
        resumed > lost,
        "the timeline resumed below a published timestamp: resumed={resumed:?}, lost={lost:?}"
    );
}

impl Cluster {
    /// Returns the highest of the ids, or `None` if the catalog does not answer within 5 s.
    fn try_create_tables(&mut self, count: usize) -> Option<CollectionId> {
        (0..50).find_map(|_| {
            let key = self.send(build_create_request(count));
            self.run_for(SECOND / 10);
            match self.take_reply(key)? {
                Ok(ControlResponse::Collections { collections, .. }) => {
                    collections.iter().flatten().map(|entry| entry.id).max()
                }
                other => panic!("{other:?}"),
            }
        })
    }

    fn register_node(&mut self, address: &str) -> NodeId {
        let address = NodeAddress { address: address.into(), zone: String::new() };
        match self.mutate_catalog(CatalogMutation::RegisterNode(address)) {
            ControlResponse::Registered { node, .. } => node,
            other => panic!("{other:?}"),
        }
    }

    /// Returns the sequence numbers of the latest events of the authority and of the catalog.
    fn get_event_sequences(&mut self) -> [u64; 2] {
        let requests = [
            ControlRequest::Authority(AuthorityRequest::ListEvents { after: 0, limit: 1 }),
            ControlRequest::Catalog(CatalogRequest::ListEvents { after: 0, limit: 1 }),
        ];
        requests.map(|request| match self.call(request) {
            Ok(ControlResponse::Events(events)) => events[0].sequence,
            other => panic!("{other:?}"),
        })
    }
}

fn build_create_request(count: usize) -> ControlRequest {
    let create_table = |index| NewCollection {
        name: format!("t/{index}"),
        kind: CollectionKind::Table,
        retention: DEFAULT_RETENTION,
    };
    let collections = (0..count).map(create_table).collect();
    ControlRequest::Catalog(CatalogRequest::Mutate {
        token: create_catalog_token(u64::MAX, count as u64),
        mutation: CatalogMutation::CreateCollections { collections, allow_existing: false },
        name_versions: Default::default(),
    })
}

#[test]
fn reissue_no_id_that_followed_a_vouch_which_the_survivor_missed() {
    let mut cluster = Cluster::start(3);
    (1..=3).for_each(|node| cluster.stop_node(NodeId(node)));
    for node in [NodeId(1), NodeId(2)] {
        let log = cluster.nodes.get_mut(&node).unwrap().logs.get_mut(&GroupId::CATALOG).unwrap();
        log.state.trust = crate::replica::Trust::Unverified;
        cluster.restart_node(node);
        cluster.run_for(SECOND);
        assert!(cluster.get_process(node).plane.host_mut().vouch_for_replica(GroupId::CATALOG));
    }
    cluster.get_process(NodeId(1)).leads_all_partitions = true;
    let lost = (cluster.try_create_tables(1000).unwrap(), cluster.register_node("node:lost"));
    cluster.recover_from_last_node();
    assert!(cluster.try_create_tables(1).unwrap() > lost.0);
    assert!(cluster.register_node("node:new") > lost.1);
}

#[test]
fn reissue_no_id_that_only_the_lost_disks_saw() {
    let mut cluster = Cluster::start(3);
    cluster.run_for(2 * SECOND);
    cluster.stop_node(NodeId(3));
    let topology = cluster.get_process(NodeId(1)).plane.get_topology();
    cluster.add_node(NodeId(2), topology);
    cluster.run_for(3 * SECOND);
    assert!(cluster.get_process(NodeId(1)).plane.host_mut().force_sole_voter(GroupId::CATALOG));
    cluster.get_process(NodeId(1)).leads_all_partitions = true;
    assert_eq!(cluster.try_create_tables(1000), None);
    let key = cluster.send(build_create_request(1000));
    cluster.run_for(SECOND / 10);
    let reply = cluster.replies.remove(&key);
    let Some(Err(jovial_proto::Rejection::NotReady { reason })) = reply else {
        panic!("reply={reply:?}")
    };
    assert!(reason.contains("issues no id until nodes [3] have a copy"), "reason={reason}");
    cluster.recover_from_last_node();
    assert!(cluster.try_create_tables(1).is_some());
}

#[test]
fn reissue_no_sequence_number_of_a_lost_event() {
    let mut cluster = Cluster::start(3);
    cluster.stop_node(NodeId(3));
    for index in 0..20 {
        cluster.create_table(&format!("t/{index}"));
        let lease = cluster.open_lease(SECOND);
        cluster.call(ControlRequest::Authority(AuthorityRequest::RevokeLease { lease })).unwrap();
    }
    let lost = cluster.get_event_sequences();
    cluster.recover_from_last_node();
    cluster.publish_stamp(3);
    cluster.run_for(2 * SECOND);
    let resumed = cluster.get_event_sequences();
    assert!(resumed[0] > lost[0] && resumed[1] > lost[1], "resumed={resumed:?}, lost={lost:?}");
}

#[test]
fn keep_the_nodes_that_a_forced_catalog_had_missed() {
    let mut cluster = Cluster::start(3);
    let survivor = NodeId(3);
    cluster.stop_node(survivor);
    let address = NodeAddress { address: "node:4".into(), zone: String::new() };
    let response = cluster.mutate_catalog(CatalogMutation::RegisterNode(address));
    let ControlResponse::Registered { node, topology } = response else { panic!("{response:?}") };
    cluster.add_node(node, topology);
    cluster.run_for(6 * SECOND);
    let expected = cluster.get_process(node).plane.get_topology();
    cluster.recover_from_last_node();
    cluster.run_until(|it| it.get_process(node).link.catalog().version() > 1_000_000);
    let actual = cluster.get_process(node).link.catalog().topology();
    assert_eq!((&actual.nodes, actual.groups.len()), (&expected.nodes, expected.groups.len()));
}

#[test]
fn skip_what_a_wrongly_vouched_catalog_lost() {
    let mut cluster = Cluster::start(3);
    let (stopped, vouched) = (NodeId(1), NodeId(2));
    cluster.isolated.insert(NodeId(3));
    cluster.run_for(2 * SECOND);
    let mut image = cluster.nodes[&vouched].logs[&GroupId::CATALOG].clone();
    cluster.create_table("t/lost");
    cluster.run_for(SECOND);
    let lost = cluster.get_process(stopped).link.catalog().find_collection("t/lost").unwrap().id;
    cluster.stop_node(stopped);
    image.state.trust = crate::replica::Trust::Unverified;
    cluster.nodes.get_mut(&vouched).unwrap().logs.insert(GroupId::CATALOG, image);
    cluster.restart_node(vouched);
    cluster.isolated.clear();
    cluster.run_for(2 * SECOND);

    assert!(cluster.get_process(vouched).plane.host_mut().vouch_for_replica(GroupId::CATALOG));
    cluster.run_until(|it| it.get_process(vouched).link.catalog().recovery_version().is_some());
    cluster.restart_node(stopped);
    cluster.create_table("t/new");
    cluster.run_for(SECOND);
    assert!(
        cluster.get_process(vouched).link.catalog().find_collection("t/new").unwrap().id > lost
    );
}

#[test]
fn report_a_step_of_every_clock() {
    let mut cluster = Cluster::start(3);
    let get_jump = |cluster: &mut Cluster| {
        cluster.run_for(3 * SECOND);
        match cluster.call(ControlRequest::Catalog(CatalogRequest::GetClusterStatus)) {
            Ok(ControlResponse::ClusterStatus(status)) => status.latest_timeline_jump,
            other => panic!("{other:?}"),
        }
    };
    assert_eq!(get_jump(&mut cluster), None);
    for node in cluster.nodes.values_mut() {
        node.wall_origin = node.wall_origin + 120 * SECOND;
    }
    let jump = get_jump(&mut cluster).unwrap();
    assert!(jump.to.duration_since(jump.from).abs_diff(120 * SECOND) < 2 * SECOND, "{jump:?}");
    let request = AuthorityRequest::ListEvents { after: 0, limit: 1 };
    let Ok(ControlResponse::Events(events)) = cluster.call(ControlRequest::Authority(request))
    else {
        panic!("no events")
    };
    assert!(events[0].message.starts_with("the timeline jumped forward"), "{events:?}");
}

#[test]
fn name_unused_partitions_only_with_a_quorum() {
    let mut cluster = Cluster::start(3);
    let node = NodeAddress { address: "node:4".into(), zone: String::new() };
    let ControlResponse::Registered { node, topology } =
        cluster.mutate_catalog(CatalogMutation::RegisterNode(node))
    else {
        panic!("not registered");
    };
    let initial_count = topology.groups.len();
    cluster.add_node(node, topology);
    let leader = cluster.find_leader(GroupId::CATALOG).unwrap();
    cluster
        .run_until(|it| it.get_process(leader).plane.get_topology().groups.len() > initial_count);
    cluster.stop_node(node);
    // The balancer stops once the node is suspect, so no change of the catalog replaces the report.
    cluster.run_for(3 * SECOND);

    let link = &mut cluster.get_process(leader).link;
    link.set_report(NodeReport { read_token: Some(link.read_token()), ..Default::default() });
    let mut unused = Vec::new();
    cluster.run_until(|it| {
        unused = it.get_process(leader).link.take_unused_partitions();
        !unused.is_empty()
    });
    assert!(unused.iter().all(|group| group.0 as usize >= initial_count), "{unused:?}");

    // The next request arrives while the isolated node still believes that it leads.
    cluster.run_for(REPORT_INTERVAL - SECOND / 10);
    cluster.isolated.insert(leader);
    cluster.run_for(2 * SECOND);
    assert_eq!(cluster.get_process(leader).link.take_unused_partitions(), []);
}
