//! Forced recoveries from a survivor whose log ends differently from the lost majority's.

use jovial_proto::admin::LossUpdate;

use super::*;
use crate::replica::FORCED_TERM_INCREMENT;

impl Fixture {
    /// Makes every later entry unconfirmed.
    fn isolate_leader(&mut self) {
        self.confirmed = Some(self.partition.closed());
    }

    /// Forces the partition at `stamp`, and returns the tables that `recover quorum` names.
    fn force_recovery(&mut self, stamp: u64) -> Vec<String> {
        self.confirmed = None;
        let term = self.partition.term + 1 + FORCED_TERM_INCREMENT;
        self.apply(stamp, Command::BeginCheckedTerm { term });
        let intervals = self.partition.list_lost_intervals(GroupId(2), term).unwrap();
        self.apply(stamp, Command::UpdateLosses(LossUpdate::Record(intervals.clone())));
        let votes = self.partition.undecided().iter().map(|(id, it)| (id.sequence, it.proposal));
        for (sequence, proposal) in Vec::from_iter(votes) {
            self.decide(sequence, Decision::Commit(proposal));
        }
        let commits = self.partition.list_shared_commits(GroupId(2), &intervals).unwrap();
        commits.into_iter().map(|it| it.table).collect()
    }

    fn advance_source(&mut self, new_upper: Timestamp) {
        self.mutate(90, Mutation::OpenWriters(vec![(SOURCE, None)]));
        let generation = self.partition.collections[&SOURCE].generation();
        let append = Append { collection: SOURCE, generation, new_upper, ..Append::default() };
        self.mutate(100, Mutation::Append(append));
    }

    fn get_source_upper(&self) -> Timestamp {
        self.partition.collections[&SOURCE].source_upper
    }

    fn is_refused(&self, collection: CollectionId) -> bool {
        self.partition.check_atomicity(collection, Timestamp::MAX).is_err()
    }
}

#[test]
fn refuse_a_table_with_an_unconfirmed_write_or_vote_until_it_is_accepted() {
    for mut transaction in [create_write(1, "a"), distribute(create_write(1, "a"))] {
        let mut fixture = Fixture::new();
        transaction.part.partition = GroupId(2);
        fixture.isolate_leader();
        fixture.apply(100, Command::Transaction(transaction));
        fixture.apply(110, Command::Barrier);
        assert_eq!(fixture.force_recovery(200), ["tenant/1"]);
        assert_eq!([TABLE, OTHER_TABLE].map(|it| fixture.is_refused(it)), [true, false]);
        fixture.apply(300, Command::UpdateLosses(LossUpdate::Accept(vec!["tenant/1".into()])));
        assert!(!fixture.is_refused(TABLE));
        fixture.apply(310, Command::Barrier);
        assert!(fixture.force_recovery(400).is_empty());
    }
}

#[test]
fn serve_a_table_whose_last_write_a_later_entry_confirms() {
    let mut fixture = Fixture::new();
    fixture.apply(100, Command::Transaction(create_write(1, "a")));
    fixture.isolate_leader();
    fixture.apply(110, Command::Barrier);
    assert!(fixture.force_recovery(200).is_empty());
    assert!(!fixture.is_refused(TABLE));
}

#[test]
#[should_panic(expected = "an unconfirmed append is served")]
fn refuse_a_source_with_an_unconfirmed_append() {
    let mut fixture = Fixture::new();
    fixture.isolate_leader();
    fixture.advance_source(Timestamp(50));
    let is_named = !fixture.force_recovery(200).is_empty();
    let is_applied = fixture.get_source_upper() == Timestamp(50);
    assert!(is_named || !is_applied, "an unconfirmed append is served");
}

#[test]
#[should_panic(expected = "unconfirmed metadata is served")]
fn refuse_a_collection_with_unconfirmed_metadata() {
    let mut fixture = Fixture::new();
    fixture.isolate_leader();
    let metadata = "refused".into();
    fixture.mutate(100, Mutation::SetMetadata { collection: TABLE, expected_version: 0, metadata });
    let is_named = !fixture.force_recovery(200).is_empty();
    let is_applied = !fixture.partition.collections[&TABLE].metadata.is_empty();
    assert!(is_named || !is_applied, "unconfirmed metadata is served");
}

#[test]
#[should_panic(expected = "the upper decreased")]
fn keep_the_upper_of_a_source_across_a_forced_recovery() {
    let (mut leader, mut survivor) = (Fixture::new(), Fixture::new());
    leader.advance_source(Timestamp(50));
    survivor.force_recovery(200);
    assert!(survivor.get_source_upper() >= leader.get_source_upper(), "the upper decreased");
}
