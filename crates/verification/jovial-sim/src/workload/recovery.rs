//! The workload of `Profile::Recovery`, in which an operator forces every group onto one node that
//! has fallen behind. Acknowledged writes are then lost, so the history checker applies only to
//! the clients that start afterwards. For the others, what must still hold is that lost history is refused
//! and never rewritten:
//!
//! - Two answers for one collection and timestamp are equal, whether from a read or from a listen.
//!   Only a listen with a later history version may get another answer for an offset.
//! - Every collection is named, and refused until the operator accepts it.
//! - The tables that are named for no shared commit have each transaction whole or not at all.
//! - A precondition passes only if the range still has what was read.
//! - A metadata version, a generation, an epoch or a lease id is never used for two things.

use std::cell::RefCell;
use std::collections::{BTreeMap, BTreeSet};
use std::rc::Rc;
use std::slice::from_ref;
use std::time::Duration;

use futures::future::join_all;
use jovial_client::{
    Collection, CollectionId, CollectionKind, KeyRange, Lease, LeaseState, ReadTarget, ReadTime,
    Result, Timestamp,
};
use jovial_proto::Role;
use jovial_proto::admin::{LossUpdate, RefusedCollection};
use jovial_types::GroupId;

use super::process::Process;
use super::reads::Contents;
use super::writes::Writer;
use super::{actor, commit_to_all_tables, listener, read_name, watchers};
use crate::history::History;
use crate::world::World;

const LEASE_DURATION: Duration = Duration::from_secs(1);
const POLL_INTERVAL: Duration = Duration::from_millis(50);
/// Only `commit_same_row` writes this key.
const SAME_ROW_KEY: [u8; 8] = u64::MAX.to_be_bytes();
const CAMPAIGN_TIMEOUT: Duration = Duration::from_millis(200);
const REFUSAL_TIMEOUT: Duration = Duration::from_millis(100);

/// What each number that must be unique was first used for.
#[derive(Clone, Default)]
pub struct Identifiers(Rc<RefCell<BTreeMap<String, String>>>);

impl Identifiers {
    fn record_use(&self, identifier: String, meaning: String) {
        let mut meanings = self.0.borrow_mut();
        let first = meanings.entry(identifier.clone()).or_insert_with(|| meaning.clone());
        assert!(*first == meaning, "{identifier} was used twice: first={first}, second={meaning}");
    }

    fn record_new(&self, process: &Process, identifier: String) {
        self.record_use(identifier, format!("{} at {:?}", process.name, process.simulation.now()));
    }
}

struct Answer {
    collection: Collection,
    timestamp: Timestamp,
    history_version: u64,
    contents: Contents,
}

/// Returns contents that some client has received.
async fn choose_earlier_answer(process: &Process) -> Result<Option<Answer>> {
    let collection = process.choose_collection(None).await?;
    let answers = process.fleet.answers.borrow();
    let list_answers = |end| {
        Vec::from_iter(
            answers.range((collection.id(), Timestamp::MIN, 0)..=(collection.id(), end, u64::MAX)),
        )
    };
    // Answers at offsets are few beside those on the timeline.
    let at_offsets = list_answers(Timestamp::TIMELINE_START.previous());
    let prefers_offset = !at_offsets.is_empty() && process.simulation.draw_bool(0.7);
    let answer = process.simulation.choose(&if prefers_offset {
        at_offsets
    } else {
        list_answers(Timestamp::MAX)
    });
    Ok(answer.map(|(&(_, timestamp, history_version), contents)| Answer {
        collection,
        timestamp,
        history_version,
        contents: contents.clone(),
    }))
}

/// Repeats a read with the history version of its first answer, or without one.
async fn repeat_read(process: &Process) -> Result<()> {
    let Some(Answer { collection, timestamp, history_version, .. }) =
        choose_earlier_answer(process).await?
    else {
        return Ok(());
    };
    let (time, version) = (ReadTime::At(timestamp), Some(history_version));
    let version = version.filter(|version| *version > 0 && process.simulation.draw_bool(0.5));
    process.read_versioned_snapshot(from_ref(&collection), time, version).await?;
    if timestamp < Timestamp::TIMELINE_START {
        process.simulation.record_coverage("repeated reads at an offset");
    }
    process.simulation.record_coverage("repeated reads");
    Ok(())
}

/// Commits nothing but the condition that a table has not changed since an earlier answer.
async fn validate_read(process: &Process, lease: &Lease) -> Result<()> {
    let answer = choose_earlier_answer(process).await?;
    let Some(Answer { collection: table, timestamp: read_timestamp, contents: expected, .. }) =
        answer.filter(|it| it.collection.kind() == CollectionKind::Table)
    else {
        return Ok(());
    };
    let mut transaction = lease.begin_transaction();
    transaction.require_unchanged(&table, KeyRange::default(), read_timestamp);
    let timestamp = transaction.commit().await?.previous();
    let snapshot = process.client.read(&[ReadTarget::all(&table)], ReadTime::At(timestamp)).await?;
    assert!(
        Contents::from_rows(snapshot.rows(0)) == expected,
        "a precondition passed on lost history: table={table}, read_timestamp={read_timestamp}, timestamp={timestamp}"
    );
    Ok(())
}

async fn change_metadata(
    process: &Process,
    lease: &Lease,
    identifiers: &Identifiers,
) -> Result<()> {
    let collection = process.choose_collection(Some(CollectionKind::Table)).await?;
    let record_version = |id: CollectionId, version, metadata| {
        identifiers.record_use(format!("metadata version {version} of collection {id}"), metadata)
    };
    let description = process.client.describe_collection(&collection).await?;
    let metadata = String::from_utf8_lossy(&description.metadata).into_owned();
    record_version(collection.id(), description.metadata_version, metadata);
    let metadata = format!("{}/{}", process.name, process.allocate_number());
    let version =
        lease.set_metadata(&collection, description.metadata_version, metadata.clone()).await?;
    record_version(collection.id(), version, metadata);
    Ok(())
}

async fn run_operation(
    process: &Process,
    lease: &Lease,
    writer: &Writer<'_>,
    identifiers: &Identifiers,
) -> Result<()> {
    match process.simulation.draw(0..16) {
        0..4 => writer.commit_blind().await?,
        4 | 5 => writer.write_source().await?,
        6 | 7 => {
            let tables = process.choose_collections(Some(CollectionKind::Table), 3).await?;
            process.read_snapshot(&tables, ReadTime::Latest).await?;
        }
        8..11 => repeat_read(process).await?,
        11 | 12 => validate_read(process, lease).await?,
        13 => change_metadata(process, lease, identifiers).await?,
        14 => {
            let source = process.choose_collection(Some(CollectionKind::Source)).await?;
            let generation = lease.open_writer(&source).await?.generation();
            identifiers.record_new(process, format!("generation {generation} of {source}"));
        }
        _ => {
            let election =
                lease.open_election(&format!("session/role-{}", process.simulation.draw(0..4)));
            if let Ok(leadership) =
                tokio::time::timeout(CAMPAIGN_TIMEOUT, election.campaign()).await
            {
                let leadership = leadership?;
                identifiers.record_new(
                    process,
                    format!("epoch {} of {}", leadership.epoch(), leadership.role()),
                );
                identifiers.record_new(process, format!("lease {}", leadership.id()));
            }
        }
    }
    Ok(())
}

pub async fn run_session(process: &Process, identifiers: &Identifiers) {
    loop {
        let lease = process.open_lease(LEASE_DURATION).await;
        identifiers.record_new(process, format!("lease {}", lease.id()));
        let writer = Writer::new(process, &lease);
        while lease.state() != LeaseState::Fenced {
            let _ = Box::pin(commit_same_row(process, &lease)).await;
            let _ = Box::pin(run_operation(process, &lease, &writer, identifiers)).await;
            process.simulation.sleep_about(process.simulation.scenario.operation_interval).await;
        }
    }
}

/// Starts the clients whose `history` must keep every promise after a forced recovery.
pub async fn run_recovered_clients(operator: &Process, history: &History) {
    accept_collections(operator).await;
    // The interval that a partition has lost ends below its first commit.
    commit_to_all_tables(operator).await;
    let recovered_at = operator.get_present();
    let fleet = operator.fleet.create_successor(history, recovered_at);
    let (operator, observer, session, candidate) = futures::join!(
        fleet.start_process("operator", Role::Operator),
        fleet.start_process("observer", Role::Session),
        fleet.start_process("session", Role::Session),
        fleet.start_process("candidate", Role::Session),
    );
    let (first_operator, second_operator) = (operator.clone(), operator.clone());
    join_all([
        observer.spawn(watchers::watch_frontiers),
        observer.spawn_for_fault_phase(listener::run_listener),
        session
            .spawn_for_fault_phase(async move |it| actor::run_session(it, &first_operator).await),
        candidate.spawn_for_fault_phase(async move |it| {
            actor::run_candidate(it, &second_operator).await
        }),
    ])
    .await;
    for name in operator.list_names(None) {
        read_name(&operator, name).await;
    }
}

/// Now and then before the loss, adds one row to all tables in one transaction.
async fn commit_same_row(process: &Process, lease: &Lease) -> Result<()> {
    let is_lost =
        process.simulation.world().environment.invariants.ledger.borrow().is_loss_accepted;
    if is_lost || !process.simulation.draw_bool(0.15) {
        return Ok(());
    }
    let names = process.list_names(Some(CollectionKind::Table));
    let mut transaction = lease.begin_transaction();
    for table in process.client.resolve_collections(&names).await? {
        transaction.write(&table, &SAME_ROW_KEY, &[0; 8], 1);
    }
    transaction.commit().await.map(drop)
}

pub(super) async fn poll_world<T>(process: &Process, poll: impl Fn(&mut World) -> Option<T>) -> T {
    loop {
        if let Some(result) = poll(&mut process.simulation.world()) {
            return result;
        }
        process.simulation.sleep(POLL_INTERVAL).await;
    }
}

/// Ends a forced recovery as `recover quorum` does. Returns what it names, each with its partition.
pub(super) async fn list_refused_collections(
    operator: &Process,
) -> Vec<(GroupId, RefusedCollection)> {
    let intervals = poll_world(operator, World::resume_partitions).await;
    let client = &operator.client;
    let wait_for_catalog = async || {
        client.wait_for_catalog_version(client.get_cluster_status().await?.catalog_version).await
    };
    operator.retry_call(wait_for_catalog).await;
    let losses = poll_world(operator, |world| world.list_losses(&intervals)).await.into_iter();
    losses.flat_map(|it| std::iter::repeat(it.partition).zip(it.refused)).collect()
}

/// Ends a forced recovery, checks what it refuses, and accepts that.
async fn accept_collections(operator: &Process) {
    let (mut named, mut partial) = (BTreeSet::new(), BTreeSet::new());
    for (partition, refused) in list_refused_collections(operator).await {
        partial.extend((refused.interval.partition != partition).then(|| refused.name.clone()));
        named.insert(refused.name);
    }
    // A client repeats a refused call until its timeout.
    let client = operator.client.with_timeout(REFUSAL_TIMEOUT);
    let check_refusal = async |name: &str| {
        assert!(named.contains(name), "a rebuilt collection is not named: name={name}");
        let collection = operator.resolve_name(name).await;
        let targets = [ReadTarget::all(&collection)];
        let (read, description) = futures::join!(
            client.read(&targets, ReadTime::Freshest),
            client.describe_collection(&collection)
        );
        assert!(read.is_err(), "a collection is read before its acceptance: name={name}");
        assert!(
            description.is_err(),
            "a collection is described before its acceptance: name={name}"
        );
    };
    join_all(operator.list_names(None).into_iter().map(check_refusal)).await;
    let accept_names = async |names: Vec<String>| {
        let update = LossUpdate::Accept(names);
        poll_world(operator, |world| world.update_losses(&update)).await;
    };
    accept_names(named.difference(&partial).cloned().collect()).await;
    // A table that has moved can also lack the commits of a partition that has no record of them.
    if !operator.simulation.scenario.has_moves {
        let mut names = operator.list_names(Some(CollectionKind::Table));
        names.retain(|name| !partial.contains(*name));
        check_atomicity(operator, &names).await;
    }
    if !partial.is_empty() {
        operator.simulation.record_coverage("recoveries with partial tables");
    }
    accept_names(partial.into_iter().collect()).await;
}

/// Checks that the tables `names` all have the same transactions of `commit_same_row`.
async fn check_atomicity(operator: &Process, names: &[&str]) {
    let read_counts = async || {
        let tables = operator.client.resolve_collections(names).await?;
        let range = KeyRange::single(SAME_ROW_KEY.to_vec());
        let create_target = |table| ReadTarget { range: range.clone(), ..ReadTarget::all(table) };
        let targets = Vec::from_iter(tables.iter().map(create_target));
        let snapshot = operator.client.read(&targets, ReadTime::Latest).await?;
        let sum_diffs = |index| snapshot.rows(index).map(|row| row.diff).sum::<i64>();
        Ok(BTreeSet::from_iter((0..tables.len()).map(sum_diffs)))
    };
    if !names.is_empty() {
        let counts = operator.retry_call(read_counts).await;
        assert!(counts.len() == 1, "a transaction is partial: tables={names:?}, counts={counts:?}");
    }
}
