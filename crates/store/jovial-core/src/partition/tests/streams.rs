use jovial_proto::data::{STREAM_METADATA_PREFIX, StreamBatch};

use super::*;

/// Returns a batch of three transactions, of which each writes one row.
fn create_batch(sequence: u64, predecessor: Option<u64>) -> Transaction {
    let mut transaction = create_write(sequence, "a");
    transaction.part.writes.extend(["b", "c"].map(|key| (TABLE, create_rows(key))));
    transaction.part.batch = Some(Box::new(StreamBatch {
        timestamp_count: 3,
        write_offsets: vec![0, 1, 2],
        predecessor,
        epoch: None,
        started_at: Timestamp::MAX,
        is_named: false,
    }));
    transaction
}

fn require_epoch(mut transaction: Transaction, epoch: u64) -> Transaction {
    transaction.part.metadata_versions.push((OTHER_TABLE, epoch));
    transaction.part.batch.as_mut().unwrap().epoch = Some((OTHER_TABLE, epoch));
    transaction
}

fn raise_epoch(expected_version: u64) -> Mutation {
    let metadata = STREAM_METADATA_PREFIX.into();
    Mutation::SetMetadata { collection: OTHER_TABLE, expected_version, metadata, name_version: 0 }
}

impl Fixture {
    fn commit(&mut self, stamp: u64, transaction: Transaction) -> Applied {
        self.apply(stamp, Command::Transaction(transaction))
    }

    fn list_write_timestamps(&self) -> Vec<u64> {
        let get_timestamp = |effect: &Effect| match effect {
            Effect::Storage(StorageCommand::Write { timestamp, .. }) => Some(timestamp.0),
            _ => None,
        };
        self.effects.iter().filter_map(get_timestamp).collect()
    }
}

#[test]
fn commit_batch_only_after_its_predecessor() {
    let mut fixture = Fixture::new();
    assert_eq!(fixture.commit(10, create_batch(2, Some(1))), refused_with(Refusal::Aborted));
    assert_eq!(fixture.commit(20, create_batch(1, None)), committed_at(22));
    assert_eq!(fixture.list_write_timestamps(), [20, 21, 22]);
    assert_eq!(fixture.commit(20, create_batch(2, Some(1))), refused_with(Refusal::Aborted));
    assert_eq!(fixture.commit(20, create_batch(3, Some(2))), refused_with(Refusal::Aborted));
    assert_eq!(fixture.commit(30, create_batch(4, Some(1))), committed_at(32));
    assert_eq!(fixture.commit(40, create_batch(4, Some(1))), committed_at(32));
    assert_eq!(fixture.count_writes(), 0);
}

#[test]
fn refuse_batch_whose_last_stamp_reaches_the_expiry() {
    let mut fixture = Fixture::new();
    let applied = fixture.commit(EXPIRY.0 - 2, create_batch(1, None));
    assert_eq!(applied, refused_with(Refusal::StaleLeaseToken));
}

#[test]
fn keep_upper_at_first_stamp_of_undecided_batch() {
    let mut fixture = Fixture::new();
    for _ in 0..2 {
        let applied = fixture.commit(10, distribute(create_batch(1, None)));
        assert_eq!(applied, Applied::Vote(Vote::Yes { proposal: Timestamp(12) }));
    }
    assert_eq!(fixture.get_frontiers(TABLE).1, 10);
    fixture.decide(1, Decision::Commit(Timestamp(13)));
    assert_eq!(fixture.list_write_timestamps(), [11, 12, 13]);
    assert_eq!(fixture.get_frontiers(TABLE).1, 14);
}

#[test]
fn raise_epoch_only_after_the_decision_and_then_fence() {
    let mut fixture = Fixture::new();
    fixture.mutate(10, raise_epoch(0));
    fixture.commit(20, distribute(require_epoch(create_batch(1, None), 1)));
    assert_eq!(fixture.mutate(30, raise_epoch(1)), Applied::Blocked);
    fixture.decide(1, Decision::Commit(Timestamp(22)));
    assert_eq!(
        fixture.mutate(40, raise_epoch(1)),
        Applied::Outcome(Ok(Outcome::MetadataVersion(2)))
    );
    assert_error_kind(
        fixture.commit(50, require_epoch(create_batch(2, None), 1)),
        ErrorKind::Fenced,
    );
}

#[test]
fn accept_only_positions_in_the_table_of_a_stream() {
    let mut fixture = Fixture::new();
    let build_batch = |sequence, epoch, rows: &[(&str, i64)]| {
        let rows =
            rows.iter().map(|(key, diff)| Row { key: key.as_bytes(), value: b"", diff: *diff });
        let mut transaction = require_epoch(create_batch(sequence, None), epoch);
        transaction.part.writes[0] = (OTHER_TABLE, rows.collect());
        transaction
    };
    assert_error_kind(fixture.commit(10, build_batch(1, 0, &[("1", 1)])), ErrorKind::Invalid);
    fixture.mutate(20, raise_epoch(0));
    assert_eq!(fixture.commit(30, build_batch(2, 1, &[("1", 1)])), committed_at(32));
    assert_eq!(fixture.commit(40, build_batch(3, 1, &[("1", -1), ("2", 1)])), committed_at(42));
    let insertions: [&[_]; 3] = [&[("3", 1)], &[("2", -1), ("key", 1)], &[("2", -1), ("3", 2)]];
    for (sequence, rows) in (4..).zip(insertions) {
        assert_error_kind(fixture.commit(50, build_batch(sequence, 1, rows)), ErrorKind::Invalid);
    }
}

#[test]
fn fence_stream_that_predates_a_forced_recovery_even_after_a_move() {
    let mut origin = Fixture::new();
    origin.apply(100, Command::BeginTerm { term: crate::replica::FORCED_TERM_INCREMENT });
    let mut destination = Fixture::new();
    destination.partition.collections.insert(TABLE, origin.partition.collections[&TABLE].clone());
    for mut fixture in [origin, destination] {
        let create_started_at = |started_at| {
            let mut transaction = create_batch(started_at, None);
            transaction.part.batch.as_mut().unwrap().started_at = Timestamp(started_at);
            transaction
        };
        assert_error_kind(fixture.commit(200, create_started_at(99)), ErrorKind::Fenced);
        assert_eq!(fixture.commit(300, create_started_at(100)), committed_at(302));
    }
}

#[test]
fn refuse_a_write_to_the_table_of_a_stream_without_its_epoch() {
    let mut fixture = Fixture::new();
    let write_position = |mut transaction: Transaction| {
        transaction.part.writes[0] = (OTHER_TABLE, create_rows("1"));
        transaction
    };
    assert_eq!(fixture.commit(10, write_position(create_write(1, "a"))), committed_at(10));
    fixture.mutate(20, raise_epoch(0));
    for transaction in [create_write(2, "a"), create_batch(3, None)] {
        assert_error_kind(fixture.commit(30, write_position(transaction)), ErrorKind::Invalid);
    }
}
