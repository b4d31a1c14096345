use std::time::Duration;

use jovial_proto::control::{
    AuthorityRequest, CampaignState, ControlResponse, DEFAULT_LEASE_DURATION, EventKind, Floors,
    Leadership, LeaseGrant, MemberFilter, MembershipFilter, Owner, OwnerKind,
};
use jovial_types::{Epoch, ErrorKind, LeaseId, NodeId, Result, Timestamp};

use super::deadlines::LeaseDeadlines;
use super::election::MAX_VACANT_ROLES;
use super::lease::MAX_LEASES;
use super::state::{Batch, Command};
use super::{AuthorityState, ReleaseSet};
use crate::control::{Stored, StoredVersion, parse_golden_file};

const SECOND: Duration = Duration::from_secs(1);

struct TestAuthority {
    state: AuthorityState,
    present: Timestamp,
    /// The timeline follows `present`.
    is_publishing: bool,
    is_grace_period: bool,
    last_token: u128,
}

impl TestAuthority {
    fn new(floors: Floors) -> Self {
        let mut state = AuthorityState::default();
        state.apply_command(
            StoredVersion::CURRENT,
            Command::Initialize { floors, timeline_replicas: vec![NodeId(1)] },
        );
        Self {
            state,
            present: Timestamp(1_000_000),
            is_publishing: true,
            is_grace_period: false,
            last_token: 0,
        }
    }

    fn apply(
        &mut self,
        elapsed: Duration,
        request: Option<(&str, AuthorityRequest)>,
    ) -> Option<Result<ControlResponse>> {
        self.present = self.present + elapsed;
        let batch = Batch {
            lead: Duration::ZERO,
            present: self.present,
            published: if self.is_publishing { self.present } else { Timestamp::MIN },
            elapsed,
            jump: Duration::ZERO,
            is_grace_period: self.is_grace_period,
            requests: request
                .into_iter()
                .map(|(principal, request)| (principal.into(), request))
                .collect(),
        };
        let result = self.apply_batch(batch).pop();
        assert!(self.state.leases.values().all(|lease| lease.expiry < self.state.timeline.ceiling));
        let usage = self.state.leases.values().map(|lease| 1 + lease.campaigns.count_waiting());
        assert_eq!(self.state.shares.total(), usage.sum::<usize>());
        let cached = self.state.deadlines.0.unwrap();
        let exact = LeaseDeadlines::from_iter(self.state.leases.values());
        assert_eq!((cached.fence, cached.release), (exact.fence, exact.release));
        assert!(exact.silence.is_none_or(|it| cached.silence.unwrap() <= it));
        result
    }

    fn apply_batch(&mut self, batch: Batch) -> Vec<Result<ControlResponse>> {
        crate::control::apply_recorded(&mut self.state, Command::Batch(batch), |state, command| {
            state.apply_command(StoredVersion::CURRENT, command)
        })
    }

    fn send_batch(
        &mut self,
        principal: &str,
        requests: impl IntoIterator<Item = AuthorityRequest>,
    ) -> Vec<Result<ControlResponse>> {
        let requests = requests.into_iter().map(|request| (principal.into(), request)).collect();
        let batch =
            Batch { lead: Duration::ZERO, present: self.present, requests, ..Batch::default() };
        self.apply_batch(batch)
    }

    fn send(&mut self, request: AuthorityRequest) -> Result<ControlResponse> {
        self.apply(Duration::ZERO, Some(("owner", request))).unwrap()
    }

    /// Renews `leases` once a second.
    fn advance(&mut self, seconds: u32, leases: &[LeaseId]) {
        for _ in 0..seconds {
            self.apply(SECOND, None);
            leases.iter().for_each(|&lease| drop(self.renew(lease).unwrap()));
        }
    }

    fn open_as(&mut self, token: u128, owner: Owner) -> Result<LeaseId> {
        let request =
            AuthorityRequest::OpenLease { token, owner, duration: DEFAULT_LEASE_DURATION };
        self.send(request).map(|response| get_grant(response).lease_token.lease)
    }

    fn open(&mut self) -> LeaseId {
        self.last_token += 1;
        self.open_as(self.last_token, Owner::default()).unwrap()
    }

    fn renew(&mut self, lease: LeaseId) -> Result<LeaseGrant> {
        self.last_token += 1;
        self.send(AuthorityRequest::RenewLease { lease, number: self.last_token as u64 })
            .map(get_grant)
    }

    fn campaign(&mut self, lease: LeaseId, campaign: u64) -> CampaignState {
        let role = "controller/c1".to_owned();
        match self.send(AuthorityRequest::Campaign { lease, campaign, role, max_wait: SECOND }) {
            Ok(ControlResponse::Campaign(state)) => state,
            other => panic!("{other:?}"),
        }
    }

    fn expect_leader(&mut self, lease: LeaseId, campaign: u64) -> Leadership {
        match self.campaign(lease, campaign) {
            CampaignState::Elected(leadership) => leadership,
            other => panic!("{other:?}"),
        }
    }

    fn is_released(&self, lease: LeaseId) -> bool {
        let mut set = ReleaseSet::default();
        set.apply_update(self.state.releases.create_update(0).unwrap());
        set.contains(lease)
    }
}

fn get_grant(response: ControlResponse) -> LeaseGrant {
    let ControlResponse::Lease(grant) = response else { panic!("{response:?}") };
    grant
}

#[test]
fn fence_only_after_the_expiry_is_published() {
    let mut authority = TestAuthority::new(Floors::default());
    let (leader, standby) = (authority.open(), authority.open());
    let first = authority.expect_leader(leader, 1);
    assert_eq!(authority.campaign(standby, 1), CampaignState::Waiting { position: 0 });

    authority.is_publishing = false;
    authority.advance(25, &[standby]);
    let grant = authority.renew(leader).unwrap();
    assert!(grant.is_ending && grant.leaderships[0].is_ending);
    assert_eq!(grant.leaderships[0].lease_token, first.lease_token);
    assert_eq!(authority.campaign(standby, 1), CampaignState::Waiting { position: 0 });
    assert!(!authority.is_released(leader));

    authority.is_publishing = true;
    authority.advance(1, &[standby]);
    assert_eq!(authority.renew(leader).unwrap_err().kind, ErrorKind::Fenced);
    assert_eq!((first.epoch, authority.expect_leader(standby, 1).epoch), (Epoch(1), Epoch(2)));
    let kinds: Vec<_> =
        authority.state.events.list_events(0, 10).iter().map(|it| it.kind).collect();
    assert_eq!(
        kinds,
        [EventKind::Election, EventKind::Fence, EventKind::Fence, EventKind::Election]
    );
}

#[test]
fn hand_over_at_the_expiry_in_fifo_order() {
    let mut authority = TestAuthority::new(Floors::default());
    let leases = [authority.open(), authority.open(), authority.open()];
    authority.expect_leader(leases[0], 1);
    authority.campaign(leases[2], 1);
    assert_eq!(authority.campaign(leases[1], 1), CampaignState::Waiting { position: 1 });
    authority.advance(3, &leases);
    authority.send(AuthorityRequest::Resign { lease: leases[0], campaign: 1 }).unwrap();
    let expiry = authority.expect_leader(leases[0], 1).lease_token.expiry;

    authority.advance(9, &leases);
    assert_eq!(authority.renew(leases[0]).unwrap().leaderships[0].lease_token.expiry, expiry);
    assert_eq!(authority.campaign(leases[2], 1), CampaignState::Waiting { position: 0 });
    authority.advance(1, &leases);
    assert_eq!(authority.present, expiry);
    assert!(authority.expect_leader(leases[2], 1).lease_token.expiry > expiry);
    assert_eq!(authority.renew(leases[0]).unwrap().leaderships, []);
    assert_eq!(authority.campaign(leases[0], 1), CampaignState::Ended);
}

#[test]
fn ignore_a_campaign_that_arrives_after_its_resignation() {
    let mut authority = TestAuthority::new(Floors::default());
    let lease = authority.open();
    for campaign in 0..200 {
        authority.send(AuthorityRequest::Resign { lease, campaign }).unwrap();
    }
    for campaign in [0, 100, 199] {
        assert_eq!(authority.campaign(lease, campaign), CampaignState::Ended);
    }
    assert_eq!(authority.expect_leader(lease, 200).epoch, Epoch(1));
}

#[test]
fn release_holds_twenty_seconds_after_the_last_renewal() {
    let mut authority = TestAuthority::new(Floors::default());
    let (healthy, silent) = (authority.open(), authority.open());
    let child = authority.expect_leader(silent, 1).lease_token.lease;
    authority.advance(5, &[healthy, silent]);
    authority.advance(19, &[healthy]);
    assert!(!authority.is_released(silent) && !authority.is_released(child));
    authority.advance(1, &[healthy]);
    assert!(authority.is_released(silent) && authority.is_released(child));
    assert!(!authority.is_released(healthy) && !authority.is_released(LeaseId(child.0 + 1)));
}

#[test]
fn protect_a_lease_in_one_grace_period_but_not_in_endless_ones() {
    let mut authority = TestAuthority::new(Floors::default());
    let (late, silent) = (authority.open(), authority.open());
    authority.is_grace_period = true;
    authority.advance(14, &[]);
    assert!(!authority.renew(late).unwrap().is_ending);
    authority.advance(6, &[late]);
    assert!(authority.is_released(silent));
}

#[test]
fn keep_a_healthy_lease_when_the_timeline_jumps() {
    let mut authority = TestAuthority::new(Floors::default());
    let lease = authority.open();
    authority.present = authority.present + 3600 * SECOND;
    authority.advance(2, &[]);
    let grant = authority.renew(lease).unwrap();
    assert!(!grant.is_ending && grant.lease_token.expiry > authority.present);

    authority.present = authority.present - 3600 * SECOND;
    assert_eq!(authority.renew(lease).unwrap().lease_token.expiry, grant.lease_token.expiry);
}

#[test]
fn open_once_per_token_and_refuse_other_principals() {
    let mut authority = TestAuthority::new(Floors::default());
    let lease = authority.open();
    assert_eq!(authority.open_as(1, Owner::default()), Ok(lease));
    for request in [
        AuthorityRequest::RenewLease { lease, number: 1 },
        AuthorityRequest::CloseLease { lease },
        AuthorityRequest::Resign { lease, campaign: 1 },
        AuthorityRequest::Campaign { lease, campaign: 1, role: "r".to_owned(), max_wait: SECOND },
        AuthorityRequest::OpenLease { token: 1, owner: Owner::default(), duration: SECOND },
    ] {
        let result = authority.apply(Duration::ZERO, Some(("other", request))).unwrap();
        assert_eq!(result.unwrap_err().kind, ErrorKind::Denied);
    }
    authority.advance(10, &[]);
    assert_eq!(authority.open_as(1, Owner::default()).unwrap_err().kind, ErrorKind::Fenced);
}

#[test]
fn release_a_revoked_lease_when_it_ends() {
    let mut authority = TestAuthority::new(Floors::default());
    let lease = authority.open();
    let child = authority.expect_leader(lease, 1).lease_token.lease;
    authority
        .apply(Duration::ZERO, Some(("operator", AuthorityRequest::RevokeLease { lease })))
        .unwrap()
        .unwrap();
    authority.advance(9, &[lease]);
    assert!(!authority.is_released(lease));
    authority.advance(1, &[]);
    assert!(authority.is_released(lease) && authority.is_released(child));
    let unknown = AuthorityRequest::RevokeLease { lease: LeaseId(99) };
    assert_eq!(authority.send(unknown).unwrap_err().kind, ErrorKind::NotFound);
}

#[test]
fn watch_filtered_membership_changes() {
    let mut authority = TestAuthority::new(Floors::default());
    let create_worker = |cluster: &str| Owner {
        kind: OwnerKind::Worker,
        cluster: Some(cluster.to_owned()),
        ..Owner::default()
    };
    let worker = authority.open_as(11, create_worker("c1")).unwrap();
    let other = authority.open_as(12, create_worker("c2")).unwrap();
    let members =
        Some(MemberFilter { kind: Some(OwnerKind::Worker), cluster: Some("c1".to_owned()) });
    let filter = MembershipFilter { members, role_prefix: Some("controller/".to_owned()) };
    let snapshot = authority.state.get_membership(&filter, 0);
    assert!(snapshot.is_snapshot && snapshot.members.len() == 1 && !snapshot.members[0].is_leaving);

    authority.send(AuthorityRequest::CloseLease { lease: worker }).unwrap();
    authority.expect_leader(other, 1);
    let delta = authority.state.get_membership(&filter, snapshot.version);
    assert!(!delta.is_snapshot && delta.members[0].is_leaving && delta.departed.is_empty());
    assert_eq!(delta.roles[0].epoch, Epoch(1));

    authority.advance(10, &[other]);
    let delta = authority.state.get_membership(&filter, delta.version);
    assert_eq!((delta.members, delta.departed, delta.roles), (vec![], vec![worker], vec![]));
}

#[test]
fn issue_only_values_above_the_floors() {
    let floors =
        Floors { timestamp: Timestamp(9_000_000_000), epoch: Epoch(7), lease: LeaseId(500) };
    let mut authority = TestAuthority::new(floors);
    let lease = authority.open();
    let leadership = authority.expect_leader(lease, 1);
    assert_eq!((lease, leadership.epoch), (LeaseId(501), Epoch(8)));
    assert!(leadership.lease_token.expiry > floors.timestamp);
    assert!(authority.is_released(floors.lease) && !authority.is_released(lease));
    assert_eq!(authority.renew(floors.lease).unwrap_err().kind, ErrorKind::Fenced);
}

#[test]
fn raise_the_epoch_floor_for_later_elections_only() {
    let mut authority = TestAuthority::new(Floors::default());
    let (leader, standby) = (authority.open(), authority.open());
    authority.expect_leader(leader, 1);
    authority.campaign(standby, 1);
    for floor in [Epoch(100), Epoch(50)] {
        authority.send(AuthorityRequest::RaiseEpochFloor { floor }).unwrap();
    }
    authority.send(AuthorityRequest::RaiseEpochFloor { floor: Epoch(u64::MAX) }).unwrap_err();
    assert_eq!(authority.expect_leader(leader, 1).epoch, Epoch(1));
    authority.advance(15, &[standby]);
    assert_eq!(authority.expect_leader(standby, 1).epoch, Epoch(101));
}

#[test]
fn mirror_releases_through_late_and_repeated_updates() {
    let mut authority = TestAuthority::new(Floors::default());
    let leases: Vec<LeaseId> = (0..6).map(|_| authority.open()).collect();
    let mut mirror = ReleaseSet::default();
    mirror.apply_update(authority.state.releases.create_update(0).unwrap());
    let base_version = mirror.version();
    authority.advance(20, &[leases[0], leases[2], leases[5]]);
    let first = authority.state.releases.create_update(base_version).unwrap();
    authority.advance(20, &[leases[2]]);
    let second = authority.state.releases.create_update(base_version).unwrap();
    let future = authority.state.releases.create_update(base_version + 4).unwrap();
    for update in [future, first.clone(), second, first] {
        mirror.apply_update(update);
    }
    let released: Vec<bool> = leases.iter().map(|&lease| mirror.contains(lease)).collect();
    assert_eq!(released, [true, true, false, true, true, true]);
    assert_eq!(mirror.version(), authority.state.releases.version());
}

#[test]
fn extend_nothing_on_a_late_renewal_or_opening() {
    let mut authority = TestAuthority::new(Floors::default());
    let lease = authority.open();
    let renewal = |number| AuthorityRequest::RenewLease { lease, number };
    let expiry = get_grant(authority.send(renewal(2)).unwrap()).lease_token.expiry;
    authority.advance(9, &[]);
    assert_eq!(authority.open_as(1, Owner::default()).unwrap(), lease);
    for number in [1, 2] {
        assert_eq!(get_grant(authority.send(renewal(number)).unwrap()).lease_token.expiry, expiry);
    }
    authority.advance(11, &[]);
    assert!(authority.is_released(lease));
    assert_eq!(authority.open_as(1, Owner::default()).unwrap_err().kind, ErrorKind::Fenced);
    assert_eq!(authority.state.lease_count(), 0);
}

#[test]
fn forget_vacant_roles_without_repeating_an_epoch() {
    let mut authority = TestAuthority::new(Floors::default());
    let mut last_epoch = Epoch(0);
    for round in 0..110 {
        let lease = authority.open();
        let epoch = authority.expect_leader(lease, 1).epoch;
        assert!(epoch > std::mem::replace(&mut last_epoch, epoch));
        authority.advance(21, &[]);
        let lease = authority.open();
        let campaigns = (1..=1000).map(|campaign| {
            let role = format!("tenant/acme/{round}-{campaign}");
            AuthorityRequest::Campaign { lease, campaign, role, max_wait: SECOND }
        });
        assert!(authority.send_batch("owner", campaigns).iter().all(Result::is_ok));
        authority.apply(21 * SECOND, None);
        assert!(authority.state.roles.len() <= MAX_VACANT_ROLES + 1001);
    }
}

#[test]
fn leave_leases_for_other_principals() {
    let mut authority = TestAuthority::new(Floors::default());
    let openings = (0..MAX_LEASES as u128).map(|index| AuthorityRequest::OpenLease {
        token: 1000 + index,
        owner: Owner::default(),
        duration: DEFAULT_LEASE_DURATION,
    });
    let results = authority.send_batch("greedy", openings);
    assert_eq!(results.iter().flatten().count(), MAX_LEASES / 2);
    assert_eq!(results[MAX_LEASES / 2].as_ref().unwrap_err().kind, ErrorKind::Overloaded);
    let lease = authority.open();
    authority.expect_leader(lease, 1);
}

/// A known issue: sessions open their callers' leases under their own credential.
#[test]
#[should_panic(expected = "other tenants have filled the sessions' share")]
fn leave_leases_for_other_tenants_of_sessions() {
    // Each of two tenants may have 1,600 unreleased leases in each of 16 sessions.
    const LEASE_COUNT: u128 = 2 * 1600 * 16;
    let mut authority = TestAuthority::new(Floors::default());
    let build_opening = |token: u128, tenant: &str| AuthorityRequest::OpenLease {
        token,
        owner: Owner { cluster: Some(format!("tenant/{tenant}/jobs")), ..Owner::default() },
        duration: DEFAULT_LEASE_DURATION,
    };
    let tenants = ["first", "second"].into_iter().cycle();
    let openings = (1..=LEASE_COUNT).zip(tenants).map(|(token, it)| build_opening(token, it));
    authority.send_batch("session", openings);
    let results = authority.send_batch("session", [build_opening(LEASE_COUNT + 1, "quiet")]);
    assert!(results[0].is_ok(), "other tenants have filled the sessions' share");
}

/// The second recovery starts from a replica that lacks the first.
#[test]
fn issue_no_value_twice_across_recoveries() {
    let issued = [0, 60].map(|seconds| {
        let mut authority = TestAuthority::new(Floors::default());
        let wall = Timestamp(1_800_000_000_000_000) + seconds * SECOND;
        let command = Command::Recover { wall, timeline_replicas: vec![NodeId(1)] };
        authority.state.apply_command(StoredVersion::CURRENT, command);
        let lease = authority.open();
        let epoch = authority.expect_leader(lease, 1).epoch;
        let AuthorityState { timeline, membership, releases, .. } = &authority.state;
        [lease.0, epoch.0, timeline.generation, membership.version(), releases.version()]
    });
    assert!((0..5).all(|index| issued[0][index] + 1_000_000 < issued[1][index]), "{issued:?}");
}

#[test]
fn open_every_stored_version() {
    let files: [&[u8]; 2] = [
        include_bytes!("../control/golden/authority.v1"),
        include_bytes!("../control/golden/authority.v2"),
    ];
    for file in files {
        let (entries, checkpoint) = parse_golden_file(file);
        let mut state = AuthorityState::default();
        for entry in entries {
            assert!(state.apply_entry(1, entry).iter().all(Result::is_ok));
        }
        assert_eq!(state, AuthorityState::decode(checkpoint).1);
        let role = &state.roles["controller/c"];
        assert_eq!(state.leases[&role.leader.unwrap()].owner.kind, OwnerKind::Controller);
        assert_eq!((state.lease_count(), role.candidates.len()), (5, 1));
    }
}

#[test]
fn match_the_stored_schema() {
    crate::control::check_stored_schema::<Command, AuthorityState>("schemas/authority");
}

#[test]
fn replay_stored_version_3() {
    let file = include_bytes!("../control/golden/authority.v3");
    crate::control::replay_golden_steps(file, AuthorityState::apply_command);
}

#[test]
fn replay_stored_version_4() {
    let file = include_bytes!("../control/golden/authority.v4");
    crate::control::replay_golden_steps(file, AuthorityState::apply_command);
}

#[test]
fn replay_stored_version_5() {
    let file = include_bytes!("../control/golden/authority.v5");
    crate::control::replay_golden_steps(file, AuthorityState::apply_command);
}

#[test]
fn scan_the_leases_only_at_their_earliest_deadline() {
    let mut authority = TestAuthority::new(Floors::default());
    let (leases, mut deadlines) = ([authority.open(), authority.open()], Vec::new());
    for _ in 0..4 * DEFAULT_LEASE_DURATION.as_secs() {
        authority.advance(1, &leases);
        deadlines.push(authority.state.deadlines.0.unwrap().silence);
    }
    // Each scan finds a later deadline, since the leases were renewed.
    deadlines.dedup();
    assert!((4..=6).contains(&deadlines.len()), "deadlines={deadlines:?}");
}
