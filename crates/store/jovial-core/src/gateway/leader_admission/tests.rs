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
pub const ORDERS: CollectionId = CollectionId(1);
pub const KEYS: CollectionId = CollectionId(2);
const RIVAL: CollectionId = CollectionId(3);
const FIRST_KEY_TABLE: u32 = 100;

/// `quota` is that of the owner of `ORDERS` and `KEYS`, which is over it if it limits storage.
fn create_catalog(quota: Quota) -> CatalogView {
    create_catalog_at(1, quota)
}

pub fn create_catalog_at(version: u64, quota: Quota) -> CatalogView {
    let create_tenant = |id, name: &str, quota: Quota| TenantEntry {
        id: TenantId(id),
        name: name.into(),
        quota,
        is_over_storage_quota: quota.storage_bytes.is_some(),
        partition: GroupId(2),
        state: Default::default(),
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
        savepoint_since: None,
        naming: None,
        cluster: None,
    };
    let mut catalog = CatalogView::default();
    assert!(catalog.apply_delta(&CatalogDelta {
        version,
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
fn apply_raised_write_rate_while_tenant_is_idle() {
    let [catalog, raised_catalog] = [(1, 1000), (2, 100_000)].map(|(version, rate)| {
        create_catalog_at(version, Quota { write_bytes_per_sec: Some(rate), storage_bytes: None })
    });
    let mut admission = create_admission();
    admission.check_timeouts(NOW, &catalog);
    let share = create_share(1, ORDERS, 1_000_000, 1);
    let touch = Touch::from_rows(ORDERS, &share.part.writes[0].1);
    admission.write_rates.debit_rows(NOW, &catalog, &touch);
    admission.check_timeouts(NOW, &raised_catalog);
    let is_admitted_after = |secs| {
        let (now, caller) = (NOW + Duration::from_secs(secs), (create_caller(2), Monotonic::MAX));
        admission.admit_request(now, &raised_catalog, caller, &create_commit(ORDERS, 1)).is_ok()
    };
    assert_eq!([8, 10].map(is_admitted_after), [false, true]);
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

#[test]
fn refuse_only_bulk_writes_near_backlog() {
    let (catalog, mut admission) = (create_catalog(Quota::default()), create_admission());
    admission.grants.has_backlog = true;
    for (sequence, value_bytes, is_admitted) in [(1, 1000, true), (2, 100_000, false)] {
        let share = create_share(sequence, ORDERS, value_bytes, 1);
        assert_eq!(admission.admit_part(NOW, &catalog, NodeId(1), &share).is_ok(), is_admitted);
        assert_eq!(admit_commit(&mut admission, &catalog, share), is_admitted);
    }
}

#[test]
fn reduce_no_grant_for_parts_that_lost_their_leader() {
    let (catalog, mut admission) = (create_catalog(Quota::default()), create_admission());
    admission.admit_part(NOW, &catalog, NodeId(1), &create_share(1, ORDERS, 1, 1)).unwrap();
    let grant = admission.grants.grant();
    admission.check_timeouts(NOW + PART_TIMEOUT, &catalog);
    admission.grants.update_grant(NOW + PART_TIMEOUT, Duration::ZERO);
    assert_eq!(admission.grants.grant(), grant);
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
