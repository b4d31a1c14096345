//! A gateway's filter in front of a partition that serves what the gateway's catalog lacks.

use std::time::Duration;

use jovial_proto::control::{CollectionEntry, Predecessor};
use jovial_proto::data::{Attempt, Outcome, TransactionPart};
use jovial_proto::frontier::PartitionSubscription;
use jovial_proto::{CollectionTimes, LeaseToken, Refusal, Rejection};
use jovial_types::{CollectionKind, GroupId, KeyRange, LeaseId, Row, Rows, Timestamp};

use super::*;
use crate::catalog::CatalogDelta;
use crate::frontier::{FrontierChange, FrontierUpdate, Publisher};
use crate::gateway::{RequestFilter, Requester, VerifiedTokens};
use crate::partition::{
    Applied, Command, Entry, Partition, Placement, PlacementRole, Transaction, TransactionId,
};
use crate::{Caller, ConnectionId};

const PARTITION: GroupId = GroupId::FIRST_PARTITION;
const TABLE: CollectionId = CollectionId(1);
const SOURCE: CollectionId = CollectionId(2);
const ACME_TABLE: CollectionId = CollectionId(3);
const MASKED: Rejection =
    Rejection::Refused(Refusal::Moved { collection: CollectionId::UNASSIGNED });

struct Fixture {
    filter: RequestFilter,
    partition: Partition,
    requester: Requester,
    last_sequence: u64,
}

impl Fixture {
    fn new(role: &str) -> Self {
        let principal = Principal { name: "app".into(), role: role.parse().unwrap() };
        let mut fixture = Self {
            filter: RequestFilter::new(1 << 30),
            partition: Partition::default(),
            requester: Requester { connection: ConnectionId(1), principal, identity: role.into() },
            last_sequence: 0,
        };
        let collections = vec![
            build_entry(TABLE, "rival/table"),
            CollectionEntry { kind: CollectionKind::Source, ..build_entry(SOURCE, "rival/source") },
            build_entry(ACME_TABLE, "acme/table"),
        ];
        let build_placement = |entry: &CollectionEntry| Placement {
            name: entry.name.clone(),
            kind: entry.kind,
            retention: entry.retention,
            is_dropped: entry.is_dropped,
            role: PlacementRole::Owner(None),
            move_count: entry.move_count,
            arrival: entry.arrival,
            predecessor: entry.predecessor,
            is_hidden: entry.is_hidden,
            savepoint_since: None,
            naming: None,
        };
        let placements = collections.iter().map(|it| (it.id, Some(build_placement(it)))).collect();
        fixture.apply_command(Command::ApplyCatalog { version: 1, placements });
        fixture.filter.set_secret(&Default::default());
        fixture.filter.apply_catalog_delta(&CatalogDelta { collections, ..Default::default() });
        fixture
    }

    /// Removes `collections` from the gateway's catalog only.
    fn update_catalog(&self, collections: &[CollectionId], recovery_version: Option<u64>) {
        self.filter.apply_catalog_delta(&CatalogDelta {
            base_version: 1,
            removed_collections: collections.to_vec(),
            recovery_version,
            ..Default::default()
        });
    }

    fn apply_command(&mut self, command: Command) -> Applied {
        let stamp = Timestamp(10 * self.last_sequence);
        let (entry, mut result) = (Entry::new(stamp, self.partition.closed(), vec![command]), None);
        self.partition.apply_entry(&entry, &mut Vec::new(), |applied| result = Some(applied));
        result.unwrap()
    }

    fn begin_attempt(&mut self) -> Attempt {
        let lease_token =
            LeaseToken { lease: LeaseId(7), expiry: Timestamp(1_000), signature: [0; 16] };
        let signer = self.filter.get_signer().unwrap();
        let signature = signer.compute_signature(&lease_token, &self.requester.identity);
        self.last_sequence += 1;
        let lease_token = LeaseToken { signature, ..lease_token };
        Attempt { lease_token, sequence: self.last_sequence, watermark: 0 }
    }

    fn build_commit(&mut self, table: CollectionId) -> DataRequest {
        let writes = vec![(table, build_rows())];
        let parts = vec![TransactionPart { partition: PARTITION, writes, ..Default::default() }];
        DataRequest::Commit { attempt: self.begin_attempt(), parts }
    }

    fn filter_request(&self, mut request: DataRequest) -> Result<DataRequest, Rejection> {
        let verified = &mut VerifiedTokens::default();
        self.filter.check_data_request(&self.requester, verified, &mut request, 0)?;
        crate::data::validate_request(&request).unwrap();
        Ok(request)
    }

    fn send_request(&mut self, request: DataRequest) -> Result<Outcome, Rejection> {
        let command = match self.filter_request(request)? {
            DataRequest::Commit { attempt, mut parts } => Command::Transaction(Transaction {
                attempt,
                digest: TransactionId::from_commit(&attempt, &parts).digest,
                part: parts.remove(0),
                participants: Vec::new(),
                is_conditional: false,
                conflict: None,
            }),
            DataRequest::Mutate { attempt, mutation, .. } => Command::Mutate(attempt, mutation),
            request => panic!("request has no attempt: {request:?}"),
        };
        match self.apply_command(command) {
            Applied::Outcome(result) => result,
            applied => panic!("command has no outcome: {applied:?}"),
        }
    }

    fn commit_row(&mut self, table: CollectionId) -> Result<Outcome, Rejection> {
        let request = self.build_commit(table);
        self.send_request(request)
    }

    fn send_mutation(&mut self, mutation: Mutation) -> Result<Outcome, Rejection> {
        let attempt = self.begin_attempt();
        self.send_request(DataRequest::Mutate { partition: PARTITION, attempt, mutation })
    }
}

fn build_entry(id: CollectionId, name: &str) -> CollectionEntry {
    CollectionEntry {
        id,
        tenant: Default::default(),
        name: name.into(),
        kind: CollectionKind::Table,
        retention: Duration::ZERO,
        partition: PARTITION,
        is_dropped: false,
        is_hidden: false,
        moving_to: None,
        move_count: 0,
        arrival: None,
        former_owner: None,
        predecessor: Predecessor::None,
        savepoint_since: None,
        naming: None,
        cluster: None,
    }
}

fn build_rows() -> Rows {
    [Row { key: b"key", value: b"value", diff: 1 }].into_iter().collect()
}

#[test]
fn authorize_no_id_while_catalog_recovers() {
    for role in ["tenant:acme", "session", "worker", "controller:c1"] {
        let mut fixture = Fixture::new(role);
        fixture.update_catalog(&[TABLE], Some(2));
        for table in [TABLE, ACME_TABLE] {
            let result = fixture.commit_row(table);
            assert!(matches!(result, Err(Rejection::NotReady { .. })), "{role}: {result:?}");
        }
        fixture.update_catalog(&[], None);
        let is_allowed = ["tenant:acme", "session"].contains(&role);
        assert_eq!(fixture.commit_row(ACME_TABLE).is_ok(), is_allowed, "{role}");
    }
    let mut fixture = Fixture::new("operator");
    fixture.update_catalog(&[TABLE], Some(2));
    fixture.commit_row(TABLE).unwrap();
}

#[test]
fn refuse_writes_to_collection_whose_drop_was_lost() {
    for role in ["tenant:acme", "session", "worker", "controller:c1"] {
        let mut fixture = Fixture::new(role);
        fixture.update_catalog(&[TABLE, SOURCE], None);
        assert_eq!(fixture.commit_row(TABLE), Err(MASKED), "{role}");
        let updates = vec![(Timestamp(1), build_rows())];
        for mutation in [
            Mutation::OpenWriters(vec![(SOURCE, None), (TABLE, None)]),
            Mutation::Append(Append { collection: SOURCE, ..Append::default() }),
            Mutation::SetMetadata {
                collection: TABLE,
                expected_version: 0,
                metadata: "m".into(),
                name_version: 0,
            },
            Mutation::Stage { collection: TABLE, stage: 1, rows: build_rows() },
            Mutation::StageUpdates { collection: SOURCE, stage: 2, updates, is_derived: false },
        ] {
            assert_eq!(
                fixture.send_mutation(mutation.clone()),
                Err(MASKED),
                "{role}: {mutation:?}"
            );
        }
    }
}

#[test]
fn return_outcome_of_commit_that_is_resent_after_removal() {
    let mut fixture = Fixture::new("tenant:rival");
    let request = fixture.build_commit(TABLE);
    let expected = fixture.send_request(request.clone()).unwrap();
    fixture.update_catalog(&[TABLE], None);
    assert_eq!(fixture.send_request(request), Ok(expected));
}

#[test]
fn refuse_reads_of_collection_whose_drop_was_lost() {
    let mut fixture = Fixture::new("tenant:acme");
    fixture.update_catalog(&[TABLE, SOURCE], None);
    let sinces = CollectionTimes::new(vec![(TABLE, Timestamp::MIN)]);
    for mutation in [
        Mutation::AcquireHolds {
            hold: 1,
            sinces: sinces.clone(),
            is_exact: false,
            name_versions: Vec::new(),
        },
        Mutation::AcquireSkippableHolds { hold: 1, sinces, name_versions: Vec::new() },
    ] {
        assert_eq!(fixture.send_mutation(mutation), Err(MASKED));
    }
    let reservation = DataRequest::Reserve {
        partition: PARTITION,
        lease_token: fixture.begin_attempt().lease_token,
        reservation: 1,
        ranges: vec![(TABLE, KeyRange::all())],
        action: jovial_proto::lock::LockAction::Acquire { updates_after: Some(Timestamp::MIN) },
        timeout: Duration::ZERO,
    };
    let expected = Rejection::Refused(Refusal::Moved { collection: TABLE });
    assert_eq!(fixture.filter_request(reservation).unwrap_err(), expected);

    let sinces = CollectionTimes::new(vec![(ACME_TABLE, Timestamp::MIN)]);
    fixture
        .send_mutation(Mutation::AcquireSkippableHolds {
            hold: 1,
            sinces,
            name_versions: Vec::new(),
        })
        .unwrap();
    let request = fixture.filter_request(DataRequest::Describe {
        partition: PARTITION,
        collections: vec![TABLE, SOURCE, ACME_TABLE],
        catalog_version: 0,
        waits_for_drops: false,
        metadata_at: Timestamp::MAX,
        changes_after: None,
    });
    let Ok(DataRequest::Describe { collections, .. }) = request else { panic!("{request:?}") };
    let descriptions =
        fixture.partition.describe_collections(1, &collections, Timestamp::MAX, None);
    assert!(matches!(&descriptions[..], [None, None, Some(own)] if own.lowest_hold.is_some()));
}

#[test]
fn publish_no_frontier_of_collection_whose_drop_was_lost() {
    let fixture = Fixture::new("tenant:acme");
    fixture.update_catalog(&[SOURCE], None);
    let mut publisher = Publisher::default();
    let collections = vec![SOURCE, ACME_TABLE];
    let partitions = vec![PartitionSubscription { partition: PARTITION, version: 0, collections }];
    let masked = fixture.filter.check_subscription(&fixture.requester, &partitions).unwrap();
    publisher.subscribe(Caller::new(ConnectionId(1), 1), partitions, true, &masked);
    publisher.apply_update(FrontierUpdate {
        partition: PARTITION,
        is_snapshot: true,
        version: 1,
        changes: vec![
            (SOURCE, FrontierChange::SourceUpper(Timestamp(5))),
            (ACME_TABLE, FrontierChange::TableAdded),
        ],
        sinces: Some(Default::default()),
        ..FrontierUpdate::default()
    });
    let mut frames = Vec::new();
    publisher.poll(Duration::ZERO, Duration::ZERO, &mut frames);
    let frontier = &frames[0].1.partitions[0];
    assert_eq!((&frontier.departed[..], &frontier.source_uppers[..]), (&[SOURCE][..], &[][..]));
}

#[test]
fn mask_catalog_mutations_of_collection_whose_drop_was_lost() {
    let fixture = Fixture::new("tenant:acme");
    fixture.update_catalog(&[TABLE], None);
    for mutation in [
        CatalogMutation::DropCollections(vec![TABLE]),
        CatalogMutation::PublishCollections(vec![TABLE]),
        CatalogMutation::SetRetention { collections: vec![TABLE], retention: Duration::ZERO },
    ] {
        let mut request = ControlRequest::Catalog(CatalogRequest::Mutate {
            token: 1,
            mutation,
            name_versions: Default::default(),
        });
        fixture.filter.check_control_request(&fixture.requester, &mut request, 0).unwrap();
        assert!(matches!(request, ControlRequest::Catalog(CatalogRequest::Mutate { mutation, .. })
            if mutation.get_collection_ids() == [TABLE, CollectionId::UNASSIGNED]));
    }
}
