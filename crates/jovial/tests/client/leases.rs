use jovial_client::{LeaseState, Membership, MembershipWatch};

use super::*;

const SHORT_DURATION: Duration = Duration::from_secs(3);

async fn open_short_lease(fixture: &Fixture, watchdog: Option<Duration>) -> Lease {
    let mut options = LeaseOptions::new(OwnerKind::Worker, "worker");
    (options.cluster, options.duration, options.watchdog) =
        (Some("c1".into()), SHORT_DURATION, watchdog);
    fixture.client.open_lease(options).await.unwrap()
}

async fn wait_for_membership(watch: &mut MembershipWatch, condition: impl Fn(&Membership) -> bool) {
    within_timeout(async { while !condition(&watch.next_membership().await.unwrap()) {} }).await;
}

#[tokio::test]
async fn renew_while_runtime_is_blocked() {
    let fixture = Fixture::start().await;
    let table = fixture.create_table("a/table").await;
    let lease = open_short_lease(&fixture, None).await;
    std::thread::sleep(2 * SHORT_DURATION);
    commit_key(&lease, &[&table], "key").await.unwrap();
}

#[tokio::test]
async fn lose_lease_when_watchdog_is_not_reset() {
    let fixture = Fixture::start().await;
    let table = fixture.create_table("a/table").await;
    let mut watch = fixture.client.watch_membership(Some("c1"));
    let lease = open_short_lease(&fixture, Some(Duration::from_millis(100))).await;
    wait_for_membership(&mut watch, |membership| membership.members.len() == 1).await;
    assert_eq!(
        within_timeout(lease.wait_for_state_change(LeaseState::Active)).await,
        LeaseState::Stale
    );
    wait_for_membership(&mut watch, |membership| membership.members.is_empty()).await;
    assert_error_kind(commit_key(&lease, &[&table], "key").await, ErrorKind::Fenced);
    assert_eq!(lease.state(), LeaseState::Fenced);
}

#[tokio::test]
async fn fence_children_and_release_holds_of_revoked_lease() {
    let fixture = Fixture::start().await;
    let tables = [fixture.create_table("a/table").await];
    let lease = open_short_lease(&fixture, None).await;
    let leadership = within_timeout(lease.open_election("role").campaign()).await.unwrap();
    let (_, hold) = leadership.hold_timestamp(&tables, ReadTime::Latest).await.unwrap();
    fixture.client.revoke_lease(lease.id()).await.unwrap();
    within_timeout(leadership.wait_until_ended()).await;
    assert_error_kind(commit_key(&leadership, &[&tables[0]], "key").await, ErrorKind::Fenced);
    assert_error_kind(hold.flush().await, ErrorKind::Fenced);
    wait_until("the release", async || fixture.count_holds().await == 0).await;
}

#[tokio::test]
async fn skip_cancelled_campaign_and_dropped_leadership() {
    let fixture = Fixture::start().await;
    let mut watch = fixture.client.watch_membership(None);
    let (first, cancelled) =
        (open_short_lease(&fixture, None).await, open_short_lease(&fixture, None).await);
    let leadership = within_timeout(first.open_election("role").campaign()).await.unwrap();
    let has_standbys = |count| {
        move |membership: &Membership| {
            membership.leaders.first().is_some_and(|leader| leader.standby_count == count)
        }
    };
    let cancelled_election = cancelled.open_election("role");
    tokio::select! {
        _ = cancelled_election.campaign() => panic!("two leaders"),
        () = wait_for_membership(&mut watch, has_standbys(1)) => {}
    }
    wait_for_membership(&mut watch, has_standbys(0)).await;

    let first_epoch = leadership.epoch();
    drop(leadership);
    let successor = within_timeout(fixture.lease.open_election("role").campaign()).await.unwrap();
    assert!(successor.epoch() > first_epoch);
    assert_eq!(first.state(), LeaseState::Active);
}

#[tokio::test]
async fn refuse_invalid_options_and_closed_lease() {
    let fixture = Fixture::start().await;
    let table = fixture.create_table("a/table").await;
    let mut options = LeaseOptions::new(OwnerKind::Client, "test");
    options.duration = Duration::ZERO;
    assert_error_kind(fixture.client.open_lease(options).await, ErrorKind::Invalid);
    assert_error_kind(fixture.lease.open_election("").campaign().await, ErrorKind::Invalid);
    fixture.lease.close().await.unwrap();
    assert_eq!(fixture.lease.state(), LeaseState::Closed);
    assert_error_kind(commit_key(&fixture.lease, &[&table], "key").await, ErrorKind::Invalid);
}

#[tokio::test]
async fn end_closed_lease_only_once_its_writes_are_settled() {
    let fixture = Fixture::start().await;
    let table = &fixture.create_table("a/table").await;
    for is_abandoned in [false, true] {
        let lease = open_short_lease(&fixture, None).await;
        let leadership = lease.open_election(&is_abandoned.to_string()).campaign().await.unwrap();
        commit_key(&leadership, &[table], "first").await.unwrap();
        // On this runtime's one thread, no response is read before the next `await`.
        let tables = [table];
        let mut commit = Box::pin(commit_key(&leadership, &tables, "late"));
        assert!(futures::poll!(&mut commit).is_pending());
        let commit = (!is_abandoned).then_some(commit);
        assert!(futures::poll!(Box::pin(lease.close())).is_pending());
        assert_eq!(leadership.state(), LeaseState::Closed);
        assert!(!lease.has_ended() && !leadership.has_ended());
        if let Some(commit) = commit {
            let _ = commit.await;
        } else {
            lease.close().await.unwrap();
        }
        assert!(lease.has_ended() && leadership.has_ended());
    }
}

#[tokio::test]
async fn skip_victory_that_ended_before_the_candidate_saw_it() {
    let fixture = Fixture::start().await;
    let open_election = async || open_short_lease(&fixture, None).await.open_election("role");
    let first = open_election().await.campaign().await.unwrap();
    let paused_election = open_election().await;
    let mut paused = Box::pin(paused_election.campaign());
    let mut watch = fixture.client.watch_membership(None);
    tokio::select! {
        result = &mut paused => panic!("elected beside a leader: {result:?}"),
        () = wait_for_membership(&mut watch, |it| it.leaders[0].standby_count == 1) => {}
    }

    // `paused` is not polled while it wins, is revoked and is succeeded.
    first.hand_over().await.unwrap();
    let leases = fixture.client.list_leases(&[]).await.unwrap();
    let won = leases.iter().find(|it| it.election.as_ref().is_some_and(|it| it.2 > first.epoch()));
    fixture.client.revoke_lease(won.unwrap().lease).await.unwrap();
    let third = within_timeout(open_election().await.campaign()).await.unwrap();
    let (leadership, _) = within_timeout(async { tokio::join!(paused, third.hand_over()) }).await;
    assert!(leadership.unwrap().epoch() > third.epoch());
}

#[tokio::test]
async fn elect_standby_after_failed_resignation() {
    let fixture = Fixture::start().await;
    let open_election = async || open_short_lease(&fixture, None).await.open_election("role");
    let leadership = open_election().await.campaign().await.unwrap();
    leadership.with_timeout(Duration::ZERO).close().await.unwrap_err();
    let successor = within_timeout(open_election().await.campaign()).await.unwrap();
    assert!(successor.epoch() > leadership.epoch());
}

#[tokio::test]
async fn list_more_leases_and_roles_than_one_page() {
    let fixture = Fixture::start().await;
    let count = jovial_proto::control::MAX_LISTED_ENTRIES + 10;
    let roles = Vec::from_iter((0..count).map(|index| format!("role/{index:05}")));
    let (mut leases, mut leaderships) = (vec![fixture.lease.clone()], Vec::new());
    for batch in roles.chunks(500) {
        let options = LeaseOptions::new(OwnerKind::Client, "candidate");
        let lease = fixture.client.open_lease(options).await.unwrap();
        let campaigns = batch.iter().map(async |role| lease.open_election(role).campaign().await);
        leaderships.extend(futures::future::try_join_all(campaigns).await.unwrap());
        leases.push(lease);
    }
    let membership = fixture.client.watch_membership(None).next_membership().await.unwrap();
    assert!(membership.members.iter().map(|it| it.lease).eq(leases.iter().map(Lease::id)));
    assert!(membership.leaders.iter().map(|leader| &leader.role).eq(&roles));
    let listed = fixture.client.list_leases(&[]).await.unwrap();
    let ids = Vec::from_iter(listed.iter().map(|description| description.lease));
    assert!(ids.len() == count + leases.len() && ids.is_sorted_by(|left, right| left < right));
    assert_eq!(fixture.client.list_leases(&ids).await.unwrap().len(), ids.len());
}

#[tokio::test]
async fn end_lease_of_hung_leader_that_campaigns_for_another_role() {
    let fixture = Fixture::start().await;
    let _other = within_timeout(fixture.lease.open_election("other").campaign()).await.unwrap();
    let mut options = LeaseOptions::new(OwnerKind::Controller, "hung");
    (options.duration, options.watchdog) = (2 * SHORT_DURATION, Some(SHORT_DURATION / 2));
    let lease = fixture.client.open_lease(options).await.unwrap();
    let _leadership = within_timeout(lease.open_election("role").campaign()).await.unwrap();
    let result = within_timeout(lease.open_election("other").campaign()).await;
    assert_eq!(result.map(drop).unwrap_err().kind, ErrorKind::Fenced);
}

#[tokio::test]
async fn keep_lease_with_watchdog_during_campaign_and_hand_over() {
    let fixture = Fixture::start().await;
    let first = within_timeout(fixture.lease.open_election("role").campaign()).await.unwrap();
    let mut options = LeaseOptions::new(OwnerKind::Controller, "standby");
    (options.duration, options.watchdog) = (2 * SHORT_DURATION, Some(SHORT_DURATION / 2));
    let lease = fixture.client.open_lease(options).await.unwrap();
    // The first epoch lasts longer than the standby's lease and its watchdog together.
    drop(first);
    let leadership = within_timeout(lease.open_election("role").campaign()).await.unwrap();
    within_timeout(leadership.hand_over()).await.unwrap();
    within_timeout(lease.open_election("role").campaign()).await.unwrap();
}
