//! Checks the claims of keys and streams against a model that knows the commits of every table.

use std::collections::{BTreeMap, BTreeSet};

use rand::rngs::StdRng;
use rand::{Rng, SeedableRng};

use super::*;

const NAMES: [&str; 4] = ["t/a", "t/b", "t/c", "t/d"];
const KEY_TABLE: TableOrigin = TableOrigin {
    id: CollectionId(0),
    created_at: Timestamp::MIN,
    is_restored: false,
    lost_until: Timestamp::MIN,
    recovered_partition: None,
    name_version: 0,
    renamed_at: None,
    is_name_reused: false,
    shared_loss_end: Timestamp::MIN,
    rebuilt_until: Timestamp::MIN,
    recreated_at: Timestamp::MIN,
    erased_until: Timestamp::MIN,
    restored_loss_end: Timestamp::MIN,
};

struct Commit {
    timestamp: Timestamp,
    name: String,
    id: CollectionId,
    /// A restore has given `name` to a table.
    is_marked: bool,
}

#[derive(Default)]
struct Model {
    tables: BTreeMap<String, TableOrigin>,
    /// The timestamps of the commits that each table has.
    contents: BTreeMap<CollectionId, BTreeSet<Timestamp>>,
    used_names: BTreeSet<String>,
    commits: Vec<Commit>,
}

impl Model {
    fn rename_table(&mut self, table: TableOrigin, name: &str, now: Timestamp) {
        let is_name_reused = !self.used_names.insert(name.into());
        let table = TableOrigin { renamed_at: Some(now), is_name_reused, ..table };
        self.tables.insert(name.into(), table);
    }

    fn apply_random_step(&mut self, random: &mut StdRng, now: Timestamp) {
        let [name, other] = [(); 2].map(|()| NAMES[random.random_range(0..NAMES.len())]);
        let Some(table) = self.tables.get(name).copied() else {
            let (id, is_restored) = (CollectionId(now.0 as u32), random.random_bool(0.3));
            let is_name_reused = !self.used_names.insert(name.into());
            let table =
                TableOrigin { id, created_at: now, is_restored, is_name_reused, ..KEY_TABLE };
            self.tables.insert(name.into(), table);
            self.contents.insert(id, BTreeSet::new());
            self.commits.iter_mut().for_each(|it| it.is_marked |= is_restored && it.name == name);
            return;
        };
        match random.random_range(0..10) {
            0 => _ = self.tables.remove(name),
            1 => {
                self.contents.get_mut(&table.id).unwrap().pop_last();
                self.tables.insert(name.into(), TableOrigin { lost_until: now, ..table });
            }
            2..5 if name != other => {
                self.tables.remove(name);
                if let Some(partner) = self.tables.remove(other) {
                    self.rename_table(partner, name, now);
                }
                self.rename_table(table, other, now);
            }
            _ => {
                self.contents.get_mut(&table.id).unwrap().insert(now);
                let (timestamp, name, id) = (now, name.into(), table.id);
                self.commits.push(Commit { timestamp, name, id, is_marked: false });
            }
        }
    }

    /// Returns whether the table with the commit's name, or else the one that it wrote, has it.
    fn has_commit(&self, commit: &Commit) -> Option<bool> {
        let written = self.tables.values().find(|it| it.id == commit.id);
        let table = self.tables.get(&commit.name).or(written)?;
        Some(self.contents[&table.id].contains(&commit.timestamp))
    }

    fn check_keys(&self, seed: u64) {
        for commit in self.commits.iter().filter(|it| !it.is_marked) {
            let (names, ids) = ([commit.name[1..].to_owned()], [commit.id]);
            let is_accepted = |ids| {
                let (timestamp, names, restored_ids) =
                    (commit.timestamp, Some(&names[..]), &vec![]);
                let keyed = KeyedCommit { tenant: "t", timestamp, names, ids, restored_ids };
                keyed.find_loss(&KEY_TABLE, &self.tables, &[]).is_none()
            };
            let has_commit = self.has_commit(commit);
            for ids in [&ids[..], &[]] {
                assert!(has_commit != Some(false) || !is_accepted(ids), "seed={seed}, ids={ids:?}");
            }
            // A key of release 0.5.0 has no names, and a query for its outcome adds none.
            let (timestamp, restored_ids) = (commit.timestamp, &vec![]);
            let unnamed =
                KeyedCommit { tenant: "t", timestamp, names: None, ids: &[], restored_ids };
            for repeated_names in [std::slice::from_ref(&commit.name), &[]] {
                let loss = unnamed.find_loss(&KEY_TABLE, &self.tables, repeated_names);
                assert!(has_commit != Some(false) || loss.is_some(), "seed={seed}");
            }
            let has_loss = self.tables.values().any(|it| it.lost_until > commit.timestamp);
            assert!(has_commit != Some(true) || has_loss || is_accepted(&ids), "seed={seed}");
        }
    }

    /// Checks a stream that has made every commit from `timestamp` on.
    fn check_stream(&self, timestamp: Timestamp, seed: u64) {
        let (written, restores) = (WrittenHistory::AnyOwner, RestoreEvidence::NONE);
        let claim = CommitClaim { timestamp, written, restores, record_table: None };
        for (name, table) in &self.tables {
            let mut commits = self.commits.iter().filter(|it| it.timestamp >= timestamp);
            let is_complete = commits
                .all(|it| it.name != *name || self.contents[&table.id].contains(&it.timestamp));
            let is_accepted = table.find_commit_loss(&claim).is_none();
            assert!(is_complete || !is_accepted, "seed={seed}, name={name}");
            let changed_at = table.created_at.max(table.lost_until);
            let is_unchanged = changed_at.max(table.renamed_at.unwrap_or_default()) < timestamp;
            assert!(is_accepted || !is_unchanged, "seed={seed}, name={name}");
        }
    }
}

#[test]
fn accept_a_claim_only_if_the_table_has_its_commits() {
    for seed in 0..2000 {
        let (mut model, mut random) = (Model::default(), StdRng::seed_from_u64(seed));
        for now in 1..30 {
            model.apply_random_step(&mut random, Timestamp(now));
            model.check_keys(seed);
            model.check_stream(Timestamp(random.random_range(1..=now)), seed);
        }
    }
}

#[test]
fn find_orphans_only_in_a_table_that_shared_a_commit_with_lost_records() {
    let (end, partition) = (Timestamp(10), Some(GroupId::FIRST_PARTITION));
    let rebuilt = TableOrigin { lost_until: end, rebuilt_until: end, ..KEY_TABLE };
    let partner = TableOrigin { lost_until: end, shared_loss_end: end, ..KEY_TABLE };
    let in_one_log = |table| TableOrigin { recovered_partition: partition, ..table };
    let created_at = |time| TableOrigin { recreated_at: Timestamp(time), ..KEY_TABLE };
    for (table, record_table, expected) in [
        (partner, rebuilt, end),
        (partner, created_at(11), end),
        (partner, created_at(9), Timestamp::MIN),
        (partner, partner, Timestamp::MIN),
        (rebuilt, rebuilt, Timestamp::MIN),
        (in_one_log(partner), in_one_log(rebuilt), Timestamp::MIN),
    ] {
        assert_eq!(table.get_orphan_end(&record_table), expected, "{table:?}, {record_table:?}");
    }
}

#[test]
fn refuse_an_unlisted_table_that_was_published_with_a_restored_record() {
    let (timestamp, written) = (Timestamp(10), WrittenHistory::AnyOwner);
    let restores = RestoreEvidence::Listed { ids: &[], restored_at: timestamp };
    let claim = CommitClaim { timestamp, written, restores, record_table: None };
    // Each partition publishes at its own stamp.
    for created_at in [9, 10, 11].map(Timestamp) {
        let table = TableOrigin { created_at, is_restored: true, ..KEY_TABLE };
        assert_eq!(table.find_commit_loss(&claim), Some(CommitLoss::Restore));
    }
}

#[test]
fn distrust_the_records_of_a_restore_that_precedes_their_recovery() {
    let end = Timestamp(10);
    let rebuilt = TableOrigin { lost_until: end, rebuilt_until: end, ..KEY_TABLE };
    for (created_at, is_lost) in [(Timestamp(9), true), (Timestamp(11), false)] {
        let table = TableOrigin { id: CollectionId(2), created_at, is_restored: true, ..KEY_TABLE };
        let claim = CommitClaim {
            timestamp: Timestamp(5),
            written: WrittenHistory::Id(CollectionId(1)),
            restores: RestoreEvidence::Unmarked,
            record_table: Some(&rebuilt),
        };
        assert_eq!(table.find_commit_loss(&claim), is_lost.then_some(CommitLoss::Restore));
        assert_eq!(table.get_orphan_end(&rebuilt) > claim.timestamp, is_lost);
    }
}

#[test]
fn bound_the_orphans_of_an_origin_without_loss_ends_by_its_recoveries() {
    let decode_origin = |lost_until: u64| -> TableOrigin {
        let fields = serde_json::json!({
            "id": 1, "created_at": 0, "is_restored": false, "lost_until": lost_until,
        });
        serde_json::from_value(fields).unwrap()
    };
    let (intact, recovered) = (decode_origin(0), decode_origin(10));
    assert_eq!(recovered.get_orphan_end(&recovered), Timestamp(10));
    assert_eq!(recovered.get_orphan_end(&intact), Timestamp::MIN);
    assert_eq!(intact.get_orphan_end(&recovered), Timestamp::MIN);
}
