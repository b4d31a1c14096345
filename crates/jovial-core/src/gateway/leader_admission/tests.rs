use jovial_proto::LeaseToken;
use jovial_proto::control::{Bootstrap, CollectionEntry, NodeAddress, Quota, TenantEntry};
use jovial_proto::data::{Attempt, TransactionPart};
use jovial_types::{CollectionId, CollectionKind, LeaseId, NodeId, Row, TenantId, Timestamp};

use super::*;
use crate::catalog::{CatalogDelta, create_initial_topology};
use crate::data::DataPlane;
use crate::replica::{NodeConfig, RestoredState};
use crate::storage::DiskLevel;
use crate::{ConnectionId, Now, Plane};

const NOW: Monotonic = Monotonic::from_secs(10);
const ORDERS: CollectionId = CollectionId(1);
const KEYS: CollectionId = CollectionId(2);
const RIVAL: CollectionId = CollectionId(3);
const FIRST_KEY_TABLE: u32 = 100;

/// `quota` is that of the owner of `ORDERS` and `KEYS`, which is over it if it limits storage.
fn create_catalog(quota: Quota) -> CatalogView {
    let create_tenant = |id, name: &str, quota: Quota| TenantEntry {
        id: TenantId(id),
        name: name.into(),
        quota,
        is_over_storage_quota: quota.storage_bytes.is_some(),
        partition: GroupId(2),
    };
    let create_entry = |id, tenant, name: &str| CollectionEntry {
        id,
        name: name.into(),
        tenant: TenantId(tenant),
        kind: CollectionKind::Table,
        is_dropped: false,
        is_hidden: false,
        retention: Default::default(),
        partition: Default::default(),
        moving_to: Default::default(),
        move_count: Default::default(),
        predecessor: Default::default(),
        arrival: Default::default(),
        former_owner: None,
    };
    let mut catalog = CatalogView::default();
    assert!(catalog.apply_delta(&CatalogDelta {
        version: 1,
        tenants: vec![create_tenant(1, "acme", quota), create_tenant(2, "rival", Quota::default())],
        collections: vec![
            create_entry(ORDERS, 1, "acme/orders"),
            create_entry(KEYS, 1, "acme/_idempotency"),
            create_entry(RIVAL, 2, "rival/orders"),
        ],
        ..CatalogDelta::default()
    }));
    catalog
}

fn create_share(sequence: u64, table: CollectionId, value_bytes: usize, diff: i64) -> Transaction {
    let rows = [Row { key: b"key", value: &vec![0; value_bytes], diff }].into_iter().collect();
    let lease_token = LeaseToken { lease: LeaseId(1), expiry: Timestamp::MAX, signature: [0; 16] };
    Transaction {
        attempt: Attempt { lease_token, sequence, watermark: 0 },
        part: TransactionPart { writes: vec![(table, rows)], ..TransactionPart::default() },
        participants: Vec::new(),
        is_conditional: false,
        conflict: None,
        digest: 0,
    }
}

fn create_admission() -> LeaderAdmission {
    LeaderAdmission::new(NodeId(1), AdmissionLimits::default())
}

/// Each sequence number comes from another gateway.
fn create_caller(sequence: u64) -> Caller {
    Caller { gateway: Some(NodeId(sequence as u32)), connection: ConnectionId(1), request_id: 1 }
}

fn admit_commit(
    admission: &mut LeaderAdmission,
    catalog: &CatalogView,
    share: Transaction,
) -> bool {
    let request = DataRequest::Commit { attempt: share.attempt, parts: vec![share.part] };
    admission
        .admit_request(
            NOW,
            catalog,
            (create_caller(share.attempt.sequence), Monotonic::MAX),
            &request,
        )
        .is_ok()
}

#[test]
fn share_one_write_rate_among_gateways_and_parts() {
    let catalog = create_catalog(Quota { write_bytes_per_sec: Some(10_000), storage_bytes: None });
    let mut admission = create_admission();
    let admit = |sequence: &u64| match sequence % 2 {
        0 => admit_commit(&mut admission, &catalog, create_share(*sequence, ORDERS, 1000, 1)),
        _ => admit_transaction(&mut admission, &catalog, &create_shares(*sequence, 2, 500)).is_ok(),
    };
    assert_eq!((0..100).filter(admit).count(), 10);
    assert!(admit_commit(&mut admission, &catalog, create_share(100, RIVAL, 1000, 1)));
}

#[test]
fn refuse_rows_under_storage_pressure() {
    let catalog = create_catalog(Quota::default());
    let mut admission = create_admission();
    admission.storage_refusal = Some(Error::overloaded("full", Duration::ZERO));
    assert!(!admit_commit(&mut admission, &catalog, create_share(1, ORDERS, 1, 1)));
    assert!(
        admission.admit_part(NOW, &catalog, NodeId(1), &create_share(2, ORDERS, 1, 1)).is_err()
    );
    assert!(
        admission
            .admit_request(
                NOW,
                &catalog,
                (create_caller(3), Monotonic::MAX),
                &DataRequest::GetTimestamp
            )
            .is_ok()
    );
}

fn create_commit(table: CollectionId, value_bytes: usize) -> DataRequest {
    let share = create_share(1, table, value_bytes, 1);
    DataRequest::Commit { attempt: share.attempt, parts: vec![share.part] }
}

#[test]
fn exempt_key_record_from_full_disk_but_not_from_flush_backlog() {
    let catalog = create_catalog(Quota::default());
    let mut admission = create_admission();
    admission.storage_refusal = Some(Error::overloaded("full", Duration::ZERO));
    assert!(!admit_commit(&mut admission, &catalog, create_share(1, KEYS, 1, 1)));
    admission.is_disk_nearly_full = true;
    assert!(admit_commit(&mut admission, &catalog, create_share(2, KEYS, 1, 1)));
    assert!(!admit_commit(&mut admission, &catalog, create_share(3, KEYS, 2000, 1)));
    assert!(!admit_commit(&mut admission, &catalog, create_share(4, ORDERS, 1, 1)));
}

#[test]
fn limit_key_records_in_disk_reserve_by_tenant_and_by_node() {
    let mut catalog = create_catalog(Quota::default());
    let ids = FIRST_KEY_TABLE..FIRST_KEY_TABLE + 9;
    let create_entry = |id| CollectionEntry {
        id: CollectionId(id),
        tenant: TenantId(id),
        name: format!("t{id}/_idempotency").as_str().into(),
        ..catalog.get_collection(KEYS).unwrap().clone()
    };
    let collections = ids.clone().map(create_entry).collect();
    assert!(catalog.apply_delta(&CatalogDelta { version: 2, collections, ..Default::default() }));
    let count_admitted = |reserve: &mut DiskReserve, id| {
        let request = create_commit(CollectionId(id), 700);
        (0..2000).filter(|_| reserve.admit_rows(&catalog, GroupId(2), &request)).count()
    };
    let mut reserve = DiskReserve::default();
    let admitted_counts = Vec::from_iter(ids.map(|id| count_admitted(&mut reserve, id)));
    assert_eq!(admitted_counts, [1000, 1000, 1000, 1000, 1000, 1000, 1000, 1000, 0]);
    for (partition, expected_count) in [(3, 0), (2, 1000)] {
        reserve.reset_counts(|id| id == GroupId(partition));
        assert_eq!(count_admitted(&mut reserve, FIRST_KEY_TABLE), expected_count);
    }
}

#[test]
fn reset_key_record_counts_without_a_write_when_the_partition_has_space() {
    let (catalog, request) = (create_catalog(Quota::default()), create_commit(KEYS, 1));
    // Node 1 leads only in the cluster of one node.
    for node_count in [1, 3] {
        let create_address = |id| NodeAddress { address: format!("n{id}:1"), zone: String::new() };
        let nodes = (1..=node_count).map(create_address).collect();
        let topology = create_initial_topology(&Bootstrap { nodes, ..Bootstrap::default() });
        let mut now = Now { monotonic: NOW, wall: Timestamp::MIN };
        let config = NodeConfig::new(NodeId(1), 1);
        let mut restored = RestoredState::default();
        let voters = Vec::from_iter((1..=node_count).map(NodeId));
        restored.bootstrap_group(GroupId::FIRST_PARTITION, &voters);
        let mut plane = DataPlane::new(&config, now, restored, topology);
        for (level, expected_count) in
            [(DiskLevel::NearlyFull, 1000), (DiskLevel::NearlyFull, 0), (DiskLevel::Normal, 1000)]
        {
            plane.replicas_mut().set_disk_level(level);
            for _ in 0..200 {
                now = Now { monotonic: now.monotonic + Duration::from_millis(10), ..now };
                plane.poll(now, &mut Vec::new());
            }
            let reserve = &mut plane.admission_mut().disk_reserve;
            let admitted_count = (0..2000)
                .filter(|_| reserve.admit_rows(&catalog, GroupId::FIRST_PARTITION, &request))
                .count();
            assert_eq!(admitted_count, expected_count, "node_count={node_count}, level={level:?}");
        }
    }
}

#[test]
fn allow_bounded_retractions_and_outcomes_over_storage_quota() {
    let catalog = create_catalog(Quota { write_bytes_per_sec: None, storage_bytes: Some(1) });
    let mut admission = create_admission();
    admission.tenant_bytes = [(GroupId(2), vec![(TenantId(1), 1 << 20)])].into();
    let mut admit = |table, value_bytes, diff| {
        let is_admitted =
            admit_commit(&mut admission, &catalog, create_share(1, table, value_bytes, diff));
        admission.release_request(NOW, create_caller(1), true);
        is_admitted
    };
    assert!(!admit(ORDERS, 1, 1) && admit(KEYS, 1, 1));
    assert_eq!((0..100).filter(|_| admit(ORDERS, 100 << 10, -1)).count(), 30);
}

/// Returns the shares of a transaction that writes `value_bytes` to `ORDERS` on each partition.
fn create_shares(sequence: u64, partition_count: u32, value_bytes: usize) -> Vec<Transaction> {
    let create_partition_share = |index| {
        let mut share = create_share(sequence, ORDERS, value_bytes, 1);
        share.part.partition = GroupId(2 + index);
        share
    };
    (0..partition_count).map(create_partition_share).collect()
}

/// Admits the coordinator and every part of a transaction on one node.
fn admit_transaction(
    admission: &mut LeaderAdmission,
    catalog: &CatalogView,
    shares: &[Transaction],
) -> Result<()> {
    let attempt = shares[0].attempt;
    let parts = shares.iter().map(|share| share.part.clone()).collect();
    let caller = Caller::new(ConnectionId(1), attempt.sequence);
    admission.admit_request(
        NOW,
        catalog,
        (caller, Monotonic::MAX),
        &DataRequest::Commit { attempt, parts },
    )?;
    shares.iter().try_for_each(|share| admission.admit_part(NOW, catalog, NodeId(1), share))
}

#[test]
fn count_charges_of_transaction_only_against_other_requests() {
    let defaults = AdmissionLimits::default();
    let (no_quota, write_rate) =
        (Quota::default(), Quota { write_bytes_per_sec: Some(1000), storage_bytes: None });
    // Each transaction's earlier charges reach a limit before its last part is admitted.
    for (limits, quota, partition_count, value_bytes, expected_message) in [
        (AdmissionLimits { max_bytes: 2 << 20, ..defaults }, no_quota, 2, 1 << 19, "bytes"),
        (defaults, write_rate, 2, 2000, "write quota"),
    ] {
        let case =
            format!("{limits:?} partition_count={partition_count} value_bytes={value_bytes}");
        let (catalog, mut admission) =
            (create_catalog(quota), LeaderAdmission::new(NodeId(1), limits));
        let mut admit = |sequence| {
            let shares = create_shares(sequence, partition_count, value_bytes);
            admit_transaction(&mut admission, &catalog, &shares).map_err(|error| error.to_string())
        };
        assert_eq!(admit(1), Ok(()), "{case}");
        let message = admit(2).expect_err(&case);
        assert!(message.contains(expected_message), "{case}: {message}");
    }
}

#[test]
fn admit_part_after_its_coordinator_has_stopped_counting() {
    let catalog = create_catalog(Quota::default());
    let mut admission = create_admission();
    let shares = create_shares(1, 3, 1);
    admit_transaction(&mut admission, &catalog, &shares[..2]).unwrap();
    let later = NOW + PART_TIMEOUT;
    admission.admit_part(later, &catalog, NodeId(1), &shares[2]).unwrap();
    admission.release_request(NOW, Caller::new(ConnectionId(1), 1), true);
    admission.check_timeouts(later, &catalog);
    assert_eq!((admission.coordinated.len(), admission.parts.len()), (0, 1));
}

#[test]
fn refuse_part_over_write_rate_after_part_without_rows() {
    let catalog = create_catalog(Quota { write_bytes_per_sec: Some(1000), storage_bytes: None });
    let mut admission = create_admission();
    assert!(admit_commit(&mut admission, &catalog, create_share(1, ORDERS, 2000, 1)));
    let mut shares = create_shares(2, 2, 1);
    shares[0].part.writes.clear();
    let error = admit_transaction(&mut admission, &catalog, &shares).unwrap_err();
    assert!(error.to_string().contains("write quota"), "{error}");
}

#[test]
fn admit_only_resent_transaction_over_write_rate() {
    let catalog = create_catalog(Quota { write_bytes_per_sec: Some(1000), storage_bytes: None });
    let mut admission = create_admission();
    let shares = create_shares(1, 2, 2000);
    admit_transaction(&mut admission, &catalog, &shares).unwrap();
    admission.release_request(NOW, Caller::new(ConnectionId(1), 1), true);
    shares.iter().for_each(|share| admission.release_part(NOW, share.part.partition, share.id()));
    admit_transaction(&mut admission, &catalog, &shares).unwrap();
    let error =
        admit_transaction(&mut admission, &catalog, &create_shares(2, 2, 2000)).unwrap_err();
    assert!(error.to_string().contains("write quota"), "{error}");
}

/// Makes `request` a new attempt, and not a resend.
fn advance_sequence(request: &mut DataRequest) {
    if let DataRequest::Commit { attempt, .. } = request {
        attempt.sequence += 1;
    }
}

/// Runs 100 s in which node `index` is offered a write of `value_bytes` every `periods_ms[index]`,
/// under a rate of 100,000. Returns the percentage of that rate that each node admits.
fn measure_shares_of_rate(periods_ms: &[u64], value_bytes: usize, copy_count: usize) -> Vec<usize> {
    let catalog = create_catalog(Quota { write_bytes_per_sec: Some(100_000), storage_bytes: None });
    let create_node = |_| (create_admission(), 0);
    let mut nodes: Vec<_> = periods_ms.iter().map(create_node).collect();
    let share = create_share(1, ORDERS, value_bytes, 1);
    let mut request = DataRequest::Commit { attempt: share.attempt, parts: vec![share.part] };
    for elapsed_ms in 0..100_000 {
        let now = NOW + Duration::from_millis(elapsed_ms);
        for (index, period_ms) in periods_ms.iter().enumerate() {
            let (admission, byte_count) = &mut nodes[index];
            advance_sequence(&mut request);
            if elapsed_ms % period_ms == 0
                && admission
                    .admit_request(now, &catalog, (create_caller(1), Monotonic::MAX), &request)
                    .is_ok()
            {
                admission.quotas.settle_charges(now, create_caller(1), true);
                *byte_count += value_bytes;
            }
            let Some(charges) = admission.quotas.take_charges(now) else { continue };
            for (_, (other, _)) in nodes.iter_mut().enumerate().filter(|(it, _)| *it != index) {
                other.quotas.follow_catalog(&catalog);
                for _ in 0..copy_count {
                    other.quotas.add_charges(now, NodeId(index as u32), &charges);
                }
            }
        }
    }
    nodes.iter().map(|(_, byte_count)| byte_count / 100_000).collect()
}

#[test]
fn share_one_write_rate_among_nodes() {
    for (periods_ms, value_bytes, min_share) in [
        (&[1][..], 1000, 100),
        (&[1, 1, 1], 1000, 20),
        // Each is below the rate.
        (&[12, 12], 1000, 40),
        (&[1, 50], 1000, 10),
        (&[1, 50], 150_000, 40),
    ] {
        let shares = measure_shares_of_rate(periods_ms, value_bytes, 1);
        let is_fair = shares.iter().all(|share| *share >= min_share);
        assert!(is_fair && (98..=104).contains(&shares.iter().sum::<usize>()), "{shares:?}");
    }
}

#[test]
fn leave_whole_write_rate_to_only_busy_node_despite_duplicated_charges() {
    let shares = measure_shares_of_rate(&[1, 100_000], 1000, 2);
    assert!(shares[0] >= 99, "{shares:?}");
}

#[test]
fn add_no_debt_for_old_charges_that_arrive_together() {
    let catalog = create_catalog(Quota { write_bytes_per_sec: Some(1000), storage_bytes: None });
    let [mut sender, mut receiver] = [(); 2].map(|()| create_admission());
    assert!(admit_commit(&mut sender, &catalog, create_share(1, ORDERS, 500, 1)));
    sender.quotas.settle_charges(NOW, create_caller(1), true);
    let charges = sender.quotas.take_charges(sender.quotas.get_send_time().unwrap()).unwrap();
    receiver.quotas.follow_catalog(&catalog);
    (0..100).for_each(|_| receiver.quotas.add_charges(NOW, NodeId(1), &charges));
    let admit = |sequence: &u64| {
        admit_commit(&mut receiver, &catalog, create_share(*sequence, ORDERS, 100, 1))
    };
    assert_eq!((0..100).filter(admit).count(), 6);
}

#[test]
fn limit_maintenance_of_keys_apart_from_write_rate() {
    let catalog = create_catalog(Quota { write_bytes_per_sec: Some(1000), storage_bytes: None });
    let mut admission = create_admission();
    let mut admit = |sequence, table, value_bytes, diff| {
        let share = create_share(sequence, table, value_bytes, diff);
        let is_admitted = admit_commit(&mut admission, &catalog, share);
        admission.release_request(NOW, create_caller(sequence), true);
        is_admitted
    };
    assert_eq!((0..100).filter(|sequence| admit(*sequence, KEYS, 10_000, -1)).count(), 30);
    assert!(admit(100, ORDERS, 1, 1));
    // New keys count toward the write rate.
    assert!(admit(101, KEYS, 2000, 1));
    assert!(!admit(102, ORDERS, 1, 1));
}

#[test]
fn admit_small_writes_beside_large_ones_at_write_rate() {
    let catalog = create_catalog(Quota { write_bytes_per_sec: Some(100_000), storage_bytes: None });
    for small_bytes in [100, 10_000] {
        let mut admission = create_admission();
        // The large writer is always the first to retry.
        let mut writers = [(150_000, 1), (small_bytes, 200)].map(|(value_bytes, period_ms)| {
            let share = create_share(1, ORDERS, value_bytes, 1);
            let request = DataRequest::Commit { attempt: share.attempt, parts: vec![share.part] };
            (request, value_bytes, period_ms, 0)
        });
        let mut total_bytes = 0;
        for elapsed_ms in 0..100_000 {
            let now = NOW + Duration::from_millis(elapsed_ms);
            for (request, value_bytes, period_ms, admitted_ms) in &mut writers {
                advance_sequence(request);
                if elapsed_ms % *period_ms == 0
                    && admission
                        .admit_request(now, &catalog, (create_caller(1), Monotonic::MAX), request)
                        .is_ok()
                {
                    (*admitted_ms, total_bytes) = (elapsed_ms, total_bytes + *value_bytes);
                }
                let wait_ms = elapsed_ms - *admitted_ms;
                assert!(wait_ms < 3000, "a writer starves: value_bytes={value_bytes}");
            }
        }
        assert!((98..=104).contains(&(total_bytes / 100_000)), "total_bytes={total_bytes}");
    }
}

#[test]
fn bound_retractions_of_absent_rows_although_they_are_measured() {
    let catalog = create_catalog(Quota { write_bytes_per_sec: None, storage_bytes: Some(1) });
    for (value_bytes, stored_row_bytes) in [(100_000, 100_020), (100_000, 200_000), (0, 40)] {
        let mut admission = create_admission();
        let mut stored_bytes = 1000;
        for _ in 0..100 {
            admission.tenant_bytes = [(GroupId(2), vec![(TenantId(1), stored_bytes)])].into();
            admission.quotas.apply_measurement(&admission.tenant_bytes, std::iter::empty());
            for _ in 0..1000 {
                if !admit_commit(&mut admission, &catalog, create_share(1, ORDERS, value_bytes, -1))
                {
                    break;
                }
                admission.release_request(NOW, create_caller(1), true);
                stored_bytes += stored_row_bytes;
            }
        }
        assert!((1_000_000..=2_100_000).contains(&stored_bytes), "stored_bytes={stored_bytes}");
    }
}

fn build_catalog(version: u64, write_bytes_per_sec: Option<u64>) -> CatalogView {
    let quota = Quota { write_bytes_per_sec, storage_bytes: Some(u64::MAX) };
    let mut catalog = create_catalog(quota);
    let tenant = catalog.get_tenant(TenantId(1)).unwrap().clone();
    let tenants = vec![TenantEntry { is_over_storage_quota: false, ..tenant }];
    let delta = CatalogDelta { base_version: 1, version, tenants, ..CatalogDelta::default() };
    assert!(catalog.apply_delta(&delta));
    catalog
}

fn admit_commit_after(
    admission: &mut LeaderAdmission,
    catalog: &CatalogView,
    elapsed_secs: u64,
    sequence: u64,
    value_bytes: usize,
) -> bool {
    let share = create_share(sequence, ORDERS, value_bytes, 1);
    let request = DataRequest::Commit { attempt: share.attempt, parts: vec![share.part] };
    let now = NOW + Duration::from_secs(elapsed_secs);
    admission
        .admit_request(now, catalog, (create_caller(sequence), Monotonic::MAX), &request)
        .is_ok()
}

#[test]
fn refund_aborted_transaction_without_charging_other_nodes() {
    let catalog = build_catalog(2, Some(1000));
    let mut admission = create_admission();
    for (sequence, may_have_effect) in [(1, false), (2, false), (3, true)] {
        admit_transaction(&mut admission, &catalog, &create_shares(sequence, 2, 10_000)).unwrap();
        assert_eq!(admission.quotas.get_send_time(), None);
        assert!(!admit_commit_after(&mut admission, &catalog, 0, 9, 10_000));
        admission.quotas.settle_charges(
            NOW,
            Caller::new(ConnectionId(1), sequence),
            may_have_effect,
        );
        assert_eq!(admission.quotas.take_charges(NOW).is_some(), may_have_effect);
    }
    assert!(!admit_commit_after(&mut admission, &catalog, 18, 9, 10_000));
}

#[test]
fn refund_no_debt_of_another_write() {
    // The first charge is paid for by time, by a raise, or by a removal of the rate.
    for (elapsed_secs, later_rates) in
        [(100, &[][..]), (1, &[Some(100_000)]), (0, &[None, Some(1000)])]
    {
        let mut catalog = build_catalog(2, Some(1000));
        let mut admission = create_admission();
        assert!(admit_commit_after(&mut admission, &catalog, 0, 1, 100_000));
        for (version, rate) in (3..).zip(later_rates) {
            catalog = build_catalog(version, *rate);
            admission.check_timeouts(NOW, &catalog);
        }
        assert!(admit_commit_after(&mut admission, &catalog, elapsed_secs, 2, 100_000));
        admission.quotas.settle_charges(
            NOW + Duration::from_secs(elapsed_secs),
            create_caller(1),
            false,
        );
        let is_admitted = admit_commit_after(&mut admission, &catalog, elapsed_secs, 3, 100_000);
        assert!(!is_admitted, "later_rates={later_rates:?}");
    }
}

#[test]
fn refund_nothing_for_reused_request_id() {
    let catalog = build_catalog(2, Some(1000));
    let mut admission = create_admission();
    assert!(admit_commit_after(&mut admission, &catalog, 0, 1, 1));
    assert!(admit_commit_after(&mut admission, &catalog, 0, 1, 100_000));
    admission.quotas.settle_charges(NOW, create_caller(1), false);
    assert!(!admit_commit_after(&mut admission, &catalog, 0, 2, 100_000));
}

#[test]
fn admit_resend_of_attempt_with_unknown_outcome() {
    let catalog = build_catalog(2, Some(1000));
    let mut admission = create_admission();
    assert!(admit_commit_after(&mut admission, &catalog, 0, 1, 100_000));
    admission.quotas.settle_charges(NOW, create_caller(1), true);
    admission.release_request(NOW, create_caller(1), true);
    let is_admitted = admit_commit_after(&mut admission, &catalog, 0, 1, 100_000);
    assert!(is_admitted, "the resend was refused for the charge of its own attempt");
    assert!(!admit_commit_after(&mut admission, &catalog, 0, 1, 100_001));
    assert!(!admit_commit_after(&mut admission, &catalog, 98, 2, 100_000));
    assert!(admit_commit_after(&mut admission, &catalog, 100, 2, 100_000));
}

/// Admits a send of one attempt that takes 100 s of a write rate of 1,000.
fn admit_send(admission: &mut LeaderAdmission, catalog: &CatalogView, caller: Caller) {
    let share = create_share(1, ORDERS, 100_000, 1);
    let request = DataRequest::Commit { attempt: share.attempt, parts: vec![share.part] };
    admission.admit_request(NOW, catalog, (caller, Monotonic::MAX), &request).unwrap();
}

#[test]
fn refund_attempt_only_if_none_of_its_sends_has_effect() {
    let catalog = build_catalog(2, Some(1000));
    for effects in [[false, false], [false, true], [true, false], [true, true]] {
        let mut admission = create_admission();
        (1..=2).for_each(|index| admit_send(&mut admission, &catalog, create_caller(index)));
        for (index, may_have_effect) in (1..).zip(effects) {
            admission.quotas.settle_charges(NOW, create_caller(index), may_have_effect);
        }
        let has_effect = effects.contains(&true);
        let charge_count = admission.quotas.take_charges(NOW).map_or(0, |it| it.len());
        assert_eq!(charge_count, usize::from(has_effect), "effects={effects:?}");
        assert_eq!(admit_commit_after(&mut admission, &catalog, 98, 3, 1), !has_effect);
        assert!(admit_commit_after(&mut admission, &catalog, 100, 4, 1), "effects={effects:?}");
    }
}

#[test]
fn count_attempt_once_that_two_leaders_admit() {
    let catalog = build_catalog(2, Some(1000));
    // The first step of a node admits a send, the second answers it, and the third sends the charge.
    for steps in [[0, 0, 0, 1, 1, 1], [0, 1, 0, 0, 1, 1], [0, 1, 0, 1, 0, 1]] {
        let mut nodes = [(); 3].map(|()| create_admission());
        nodes.iter_mut().for_each(|node| assert!(node.quotas.follow_catalog(&catalog)));
        let mut step_counts = [0; 2];
        for index in steps {
            step_counts[index] += 1;
            match step_counts[index] {
                1 => admit_send(&mut nodes[index], &catalog, create_caller(1)),
                2 => nodes[index].quotas.settle_charges(NOW, create_caller(1), true),
                _ => {
                    let charges = nodes[index].quotas.take_charges(NOW).unwrap_or_default();
                    for other in [1 - index, 2] {
                        nodes[other].quotas.add_charges(NOW, NodeId(index as u32), &charges);
                    }
                }
            }
        }
        for node in &mut nodes {
            let results = [98, 100].map(|secs| admit_commit_after(node, &catalog, secs, 2, 1));
            assert_eq!(results, [false, true], "steps={steps:?}");
        }
    }
}

/// An open bug: see `journal/bugs/abort-after-unknown-outcome-stays-charged.md`.
#[test]
#[should_panic(expected = "the retry was refused for the charge of its aborted attempt")]
fn admit_retry_of_attempt_that_is_aborted_after_unknown_outcome() {
    let catalog = build_catalog(2, Some(1000));
    let mut admission = create_admission();
    for (index, may_have_effect) in [(1, true), (2, false)] {
        admit_send(&mut admission, &catalog, create_caller(index));
        admission.quotas.settle_charges(NOW, create_caller(index), may_have_effect);
    }
    let is_admitted = admit_commit_after(&mut admission, &catalog, 0, 3, 100_000);
    assert!(is_admitted, "the retry was refused for the charge of its aborted attempt");
}

#[test]
fn apply_raised_write_rate_while_tenant_is_idle() {
    let mut admission = create_admission();
    assert!(admit_commit_after(&mut admission, &build_catalog(2, Some(1000)), 0, 1, 1_000_000));
    let catalog = build_catalog(3, Some(100_000));
    admission.check_timeouts(NOW, &catalog);
    assert!(!admit_commit_after(&mut admission, &catalog, 8, 2, 1));
    assert!(admit_commit_after(&mut admission, &catalog, 10, 2, 1));
}

#[test]
fn keep_debt_when_write_rate_is_lowered_and_raised() {
    // Each step sets a rate and writes that many bytes.
    for (steps, debt_secs) in [
        (&[(1000, 100_000), (10, 0), (1000, 0)][..], 100),
        (&[(1000, 100_000), (100, 0), (10, 0), (500, 0), (10, 0), (1000, 0)], 100),
        (&[(1000, 100_000), (10, 0), (2000, 0), (4000, 0)], 25),
        (&[(1000, 100), (10, 100_000), (1000, 0)], 100),
    ] {
        let mut admission = create_admission();
        let mut catalog = CatalogView::default();
        for (version, (rate, value_bytes)) in (2..).zip(steps) {
            catalog = build_catalog(version, Some(*rate));
            admission.check_timeouts(NOW, &catalog);
            if *value_bytes > 0 {
                assert!(admit_commit_after(&mut admission, &catalog, 0, version, *value_bytes));
            }
        }
        let admit = |secs| admit_commit_after(&mut admission, &catalog, secs, 1, 1);
        assert_eq!([debt_secs - 2, debt_secs].map(admit), [false, true], "steps={steps:?}");
    }
}

/// Lowers a write rate of 1,000 to 10 and restores it. Returns the final catalog.
fn lower_and_restore_write_rate(admission: &mut LeaderAdmission) -> CatalogView {
    admission.check_timeouts(NOW, &build_catalog(3, Some(10)));
    let catalog = build_catalog(4, Some(1000));
    admission.check_timeouts(NOW, &catalog);
    catalog
}

#[test]
fn refund_whole_charge_after_write_rate_is_lowered_and_restored() {
    let mut admission = create_admission();
    admit_send(&mut admission, &build_catalog(2, Some(1000)), create_caller(1));
    let catalog = lower_and_restore_write_rate(&mut admission);
    admission.quotas.settle_charges(NOW, create_caller(1), false);
    assert!(admit_commit_after(&mut admission, &catalog, 0, 2, 100_000));
}

#[test]
fn send_whole_charge_after_write_rate_is_lowered_and_restored() {
    let [mut sender, mut peer] = [(); 2].map(|()| create_admission());
    admit_send(&mut sender, &build_catalog(2, Some(1000)), create_caller(1));
    sender.quotas.settle_charges(NOW, create_caller(1), true);
    let catalog = lower_and_restore_write_rate(&mut sender);
    peer.quotas.follow_catalog(&catalog);
    peer.quotas.add_charges(NOW, NodeId(1), &sender.quotas.take_charges(NOW).unwrap());
    let results = [98, 100].map(|secs| admit_commit_after(&mut peer, &catalog, secs, 2, 1));
    assert_eq!(results, [false, true]);
}

/// An open bug: see `journal/bugs/restored-write-rate-shrinks-charges.md`.
#[test]
#[should_panic(expected = "the peer's debt was shortened: interim_rate=10 B/s")]
fn keep_whole_charge_that_is_sent_while_write_rate_is_lowered() {
    // The first rate is the control, which changes nothing.
    for interim_rate in [1000, 10] {
        let mut nodes = [(); 2].map(|()| create_admission());
        let set_write_rate = |nodes: &mut [LeaderAdmission; 2], version, rate| {
            let catalog = build_catalog(version, Some(rate));
            for node in nodes {
                node.check_timeouts(NOW, &catalog);
            }
            catalog
        };
        let catalog = set_write_rate(&mut nodes, 2, 1000);
        admit_send(&mut nodes[0], &catalog, create_caller(1));
        nodes[0].quotas.settle_charges(NOW, create_caller(1), true);
        set_write_rate(&mut nodes, 3, interim_rate);
        let charges = nodes[0].quotas.take_charges(NOW).unwrap();
        nodes[1].quotas.add_charges(NOW, NodeId(1), &charges);
        let catalog = set_write_rate(&mut nodes, 4, 1000);
        let [sender, peer] = &mut nodes;
        assert!(!admit_commit_after(sender, &catalog, 98, 2, 1));
        let is_admitted = admit_commit_after(peer, &catalog, 98, 2, 1);
        assert!(!is_admitted, "the peer's debt was shortened: interim_rate={interim_rate} B/s");
    }
}

#[test]
fn ignore_repeated_charge_after_write_rate_is_lowered_and_restored() {
    let [mut sender, mut peer] = [(); 2].map(|()| create_admission());
    let catalog = build_catalog(2, Some(1000));
    // Their sum is between half of the burst and the burst, and their charge names no attempt.
    for sequence in 1..=10 {
        assert!(admit_commit_after(&mut sender, &catalog, 0, sequence, 70));
        sender.quotas.settle_charges(NOW, create_caller(sequence), true);
    }
    let sent_at = sender.quotas.get_send_time().unwrap();
    let charges = sender.quotas.take_charges(sent_at).unwrap();
    peer.quotas.follow_catalog(&catalog);
    peer.quotas.add_charges(sent_at, NodeId(1), &charges);
    let catalog = lower_and_restore_write_rate(&mut peer);
    peer.quotas.add_charges(sent_at, NodeId(1), &charges);
    assert!(admit_commit_after(&mut peer, &catalog, 0, 11, 1000));
}

#[test]
fn keep_maintenance_debt_after_write_rate_is_lowered_and_restored() {
    let mut admission = create_admission();
    let catalog = build_catalog(2, Some(1000));
    assert!(admit_commit(&mut admission, &catalog, create_share(1, KEYS, 500_000, -1)));
    let catalog = lower_and_restore_write_rate(&mut admission);
    assert!(!admit_commit(&mut admission, &catalog, create_share(2, KEYS, 1, -1)));
}

#[test]
fn pay_debt_at_raised_write_rate() {
    // The debt is 1,000 s at the first rate. The last node receives the charge after the changes.
    for (later_rates, expected) in [
        (&[Some(1 << 30)][..], [true; 3]),
        (&[Some(100_000)], [false; 3]),
        (&[Some(0), Some(1 << 30)], [true; 3]),
        (&[None, Some(1000)], [true, true, false]),
    ] {
        let mut catalog = build_catalog(2, Some(1000));
        let mut nodes = [(); 3].map(|()| create_admission());
        assert!(admit_commit(&mut nodes[0], &catalog, create_share(1, ORDERS, 1_000_000, 1)));
        nodes[0].quotas.settle_charges(NOW, create_caller(1), true);
        let charges = nodes[0].quotas.take_charges(NOW).unwrap();
        nodes[1].quotas.follow_catalog(&catalog);
        nodes[1].quotas.add_charges(NOW, NodeId(0), &charges);
        for (version, rate) in (3..).zip(later_rates) {
            catalog = build_catalog(version, *rate);
            nodes.iter_mut().for_each(|node| assert!(node.quotas.follow_catalog(&catalog)));
        }
        nodes[2].quotas.add_charges(NOW, NodeId(0), &charges);
        let admit = |mut node| admit_commit(&mut node, &catalog, create_share(2, ORDERS, 1, 1));
        assert_eq!(nodes.map(admit), expected, "later_rates={later_rates:?}");
    }
}
