//! Leases, fencing and the authority's failures.

use std::time::{Duration, Instant};

use jovial_client::*;
use jovial_proto::control::{AuthorityRequest, CampaignState, ControlResponse};
use jovial_proto::data::{Append, Attempt, DataRequest, Mutation, Outcome};
use jovial_proto::{CollectionTimes, Refusal, Rejection};
use tokio::time::{sleep, timeout};

use crate::common::TIMEOUT;
use crate::load::Load;
use crate::store::*;

/// Longer than the default lease.
const LONG_FAULT: Duration = Duration::from_secs(12);

#[tokio::test(flavor = "multi_thread")]
async fn release_silent_owner_while_authority_leader_keeps_changing() {
    let mut store = Store::start().await;
    let load = Load::start(&store).await;
    let (client, target) = store.connect().await;
    let _hold = hold_history(&open_lease(&client, "silent").await, load.tables()).await;

    store.cut_off(&[target]);
    let silenced_at = Instant::now();
    while store.count_holds().await > 0 {
        assert!(silenced_at.elapsed() < RELEASE_DEADLINE);
        let leader = store.find_leader(GroupId::AUTHORITY, &[]).await;
        store.cluster.nodes[leader].kill();
        store.find_leader(GroupId::AUTHORITY, &[leader]).await;
        store.restart_node(leader);
        sleep(Duration::from_secs(2)).await;
    }
    load.finish().await;
}

#[tokio::test(flavor = "multi_thread")]
async fn replace_leader_stuck_in_fsync_and_revoke_nothing() {
    let store = Store::start().await;
    let load = Load::start(&store).await;
    let leader = store.find_leader(GroupId::AUTHORITY, &[]).await;

    store.set_fault(leader, Fault::SyncDelayMs, i64::MAX);
    store.find_leader(GroupId::AUTHORITY, &[leader]).await;
    sleep(LONG_FAULT).await;
    load.wait_for_progress().await;
    store.set_fault(leader, Fault::SyncDelayMs, 0);

    sleep(Duration::from_secs(3)).await;
    let leases = store.client.list_leases(&[]).await.unwrap();
    assert!(
        leases.iter().all(|it| it.state == jovial_proto::control::LeaseState::Active),
        "{leases:?}"
    );
    load.finish().await;
}

#[tokio::test(flavor = "multi_thread")]
async fn keep_lease_of_saturated_runtime_and_end_that_of_hung_owner() {
    let store = Store::start().await;
    let (addresses, runtime) = (
        store.cluster.addresses().to_vec(),
        tokio::runtime::Builder::new_current_thread().enable_all().build(),
    );
    let run_application = async move {
        let client = connect_client(&addresses, Vec::new()).await;
        let mut options = LeaseOptions::new(OwnerKind::Client, "hung");
        (options.duration, options.watchdog) =
            (Duration::from_secs(1), Some(Duration::from_secs(1)));
        let hung = client.open_lease(options).await.unwrap();
        let busy = open_lease(&client, "busy").await;
        // Blocks the only thread of the application's runtime.
        std::thread::sleep(LONG_FAULT);
        timeout(TIMEOUT, hung.wait_until_ended()).await.unwrap();
        let leases = client.list_leases(&[busy.id()]).await.unwrap();
        assert_eq!(leases[0].state, jovial_proto::control::LeaseState::Active);
        assert_eq!((busy.state(), hung.state()), (LeaseState::Active, LeaseState::Fenced));
    };
    std::thread::spawn(move || runtime.unwrap().block_on(run_application)).join().unwrap();
}

#[tokio::test(flavor = "multi_thread")]
async fn refuse_every_mutation_of_replaced_leader_on_untouched_partitions() {
    let store = Store::start().await;
    let tables = store.create_table_pair("t").await;
    let source =
        store.client.create_collections(&[CollectionSpec::source("t0/s")]).await.unwrap().remove(0);
    let lease = store.open_raw_lease(1).await.lease;
    let campaign =
        AuthorityRequest::Campaign { lease, campaign: 1, role: "role".into(), max_wait: TIMEOUT };
    let ControlResponse::Campaign(CampaignState::Elected(zombie)) =
        store.call_authority(campaign).await
    else {
        panic!("the only candidate is not elected");
    };
    let mut attempts =
        (1..).map(|sequence| Attempt { lease_token: zombie.lease_token, sequence, watermark: 0 });
    let mut mutate = |mutation| DataRequest::Mutate {
        partition: source.partition(),
        attempt: attempts.next().unwrap(),
        mutation,
    };
    let at = |timestamp| CollectionTimes::new(vec![(source.id(), Timestamp(timestamp))]);
    let acquire = |hold| Mutation::AcquireHolds {
        hold,
        sinces: at(1),
        is_exact: false,
        name_versions: Vec::new(),
    };
    let open_writer = Mutation::OpenWriters(vec![(source.id(), None)]);
    store.send_attempt(&mutate(acquire(1))).await.unwrap();
    assert_eq!(
        store.send_attempt(&mutate(open_writer.clone())).await,
        Ok(Outcome::Writers(vec![(1, Timestamp::MIN)]))
    );

    // The successor touches no partition.
    let successor = open_lease(&store.client, "successor").await;
    assert!(successor.open_election("role").campaign().await.unwrap().epoch() > zombie.epoch);

    let append = Append {
        collection: source.id(),
        generation: 1,
        new_upper: Timestamp(5),
        ..Append::default()
    };
    let mutations = [
        Mutation::Append(append),
        open_writer,
        acquire(2),
        Mutation::DowngradeHolds { hold: 1, sinces: at(9) },
        Mutation::DowngradeHoldsUnlogged { hold: 1, sinces: at(9) },
        Mutation::ReleaseHolds { hold: 1, collections: vec![source.id()] },
        Mutation::SetMetadata {
            collection: source.id(),
            expected_version: 0,
            metadata: "m".into(),
            name_version: 0,
        },
    ];
    let mut requests = mutations.map(mutate).to_vec();
    requests.extend(
        [&tables[..1], &tables[1..], &tables]
            .map(|tables| build_commit(attempts.next().unwrap(), tables, 1)),
    );
    for request in requests {
        let answer = store.send_attempt(&request).await;
        assert_eq!(answer, Err(Rejection::Refused(Refusal::StaleLeaseToken)), "{request:?}");
    }
    store.assert_keys(&tables, &[]).await;
}

#[tokio::test(flavor = "multi_thread")]
async fn never_run_old_requests_under_new_lease() {
    let store = Store::start().await;
    let tables = store.create_table_pair("t").await;
    let mut ended_leases = Vec::new();
    for round in 0..4 {
        let mut options = LeaseOptions::new(OwnerKind::Worker, "same-name");
        (options.duration, options.cluster) = (SHORT_LEASE, Some("c1".into()));
        let lease = store.client.open_lease(options).await.unwrap();
        assert!(ended_leases.iter().all(|ended: &Lease| ended.id() < lease.id()));
        let mut unsent = lease.begin_transaction();
        unsent.write(&tables[0], &u64::to_be_bytes(round), b"", 1);
        let (_, hold) = tokio::join!(
            async { store.client.revoke_lease(lease.id()).await.unwrap() },
            hold_all(&lease, &tables, Timestamp::MIN, HoldMode::AtLeast),
        );
        lease.wait_until_ended().await;

        let _replacement = open_lease(&store.client, "same-name").await;
        assert_eq!(unsent.commit().await.unwrap_err().kind, ErrorKind::Fenced);
        store.wait_for_release().await;
        drop(hold);
        ended_leases.push(lease);
    }
    store.assert_keys(&tables, &[]).await;
}

#[tokio::test(flavor = "multi_thread")]
async fn move_on_from_leader_frozen_with_open_sockets() {
    let mut store = Store::start().await;
    let load = Load::start(&store).await;
    let lease = open_lease(&store.client, "owner").await;
    let leader = store.find_leader(GroupId::AUTHORITY, &[]).await;

    store.cluster.nodes[leader].send_signal(jovial_cluster::Signal::SIGSTOP);
    let change = timeout(LONG_FAULT, lease.wait_for_state_change(LeaseState::Active));
    let (change, ()) = tokio::join!(change, load.wait_for_progress());
    assert!(change.is_err(), "the lease became {change:?}");
    store.cluster.nodes[leader].send_signal(jovial_cluster::Signal::SIGCONT);
    store.wait_until_ready();
    load.finish().await;
}
