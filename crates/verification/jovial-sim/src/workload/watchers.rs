//! Watches frontiers and the membership, and records what they reveal.

use std::collections::{BTreeMap, BTreeSet};
use std::time::Duration;

use jovial_check::history::{CollectionTimes, Observation};
use jovial_client::{
    Collection, CollectionId, CollectionKind, Error, ErrorKind, FrontierChange, FrontierOptions,
    FrontierWatch, Timestamp,
};

use super::process::Process;

/// The mean interval between additions to the watch.
const ADDITION_INTERVAL: Duration = Duration::from_millis(400);

fn convert_times(times: &[(CollectionId, Timestamp)]) -> CollectionTimes {
    times.iter().map(|(collection, timestamp)| (collection.0, timestamp.0)).collect()
}

/// Records every change of one watch, which keeps gaining collections. After the faults, the watch
/// must reach each collection's upper by itself.
pub async fn watch_frontiers(process: &Process) {
    let simulation = &process.simulation;
    let watch = process.client.watch_frontiers(&[], FrontierOptions { include_sinces: true });
    let mut watched = BTreeMap::new();
    while simulation.is_fault_phase() {
        if let Ok(collections) = process.choose_collections(None, 2).await {
            watch.add_collections(&collections);
            watched.extend(collections.into_iter().map(|collection| (collection.id(), collection)));
        }
        let end = simulation.now() + simulation.draw_delay(ADDITION_INTERVAL);
        simulation.run_until(end, record_changes(process, &watch, &watched)).await;
    }
    for collection in watched.values() {
        let catch_up = async || {
            let description = process.describe_collection(collection).await?;
            if !description.is_dropped && description.upper > Timestamp::MIN {
                watch.wait_for_upper(collection, description.upper.previous()).await?;
            }
            Ok(())
        };
        let catch_up_unless_dropped = async || match catch_up().await {
            Err(Error { kind: ErrorKind::NotFound, .. }) => Ok(()),
            result => result,
        };
        process.retry_call(catch_up_unless_dropped).await;
    }
}

async fn record_changes(
    process: &Process,
    watch: &FrontierWatch,
    watched: &BTreeMap<CollectionId, Collection>,
) {
    loop {
        let change = watch.next_change().await.expect("the watch is authorized");
        record_change(process, &change);
        check_cached_uppers(&change, watched, |collection| watch.get_upper(collection));
        if process.simulation.draw_bool(0.05) {
            process.simulation.sleep_about(Duration::from_millis(50)).await;
        }
    }
}

fn list_table_uppers(change: &FrontierChange) -> Vec<(CollectionId, Timestamp)> {
    let get_upper = |table: &CollectionId| {
        let lagging = change.lagging_tables.iter().find(|(other, _)| other == table);
        lagging.copied().unwrap_or((*table, change.table_upper))
    };
    change.tables.iter().map(get_upper).collect()
}

fn check_cached_uppers(
    change: &FrontierChange,
    watched: &BTreeMap<CollectionId, Collection>,
    get_upper: impl Fn(&Collection) -> Timestamp,
) {
    for (table, upper) in list_table_uppers(change) {
        assert_eq!(watched[&table].kind(), CollectionKind::Table);
        let cached_upper = get_upper(&watched[&table]);
        assert!(
            cached_upper >= upper,
            "get_upper is below a change: collection={table}, get_upper={cached_upper}, changed_upper={upper}"
        );
    }
}

fn record_change(process: &Process, change: &FrontierChange) {
    let table_uppers = list_table_uppers(change);
    for (collection, upper) in table_uppers.iter().chain(&change.source_uppers) {
        process.simulation.world().environment.invariants.record_upper(*collection, *upper);
    }
    process.record_observation(Observation::Frontiers {
        table_groups: Vec::new(),
        table_uppers: convert_times(&table_uppers),
        source_uppers: convert_times(&change.source_uppers),
    });
    if !change.sinces.is_empty() {
        process.record_observation(Observation::Sinces(convert_times(&change.sinces)));
    }
}

pub async fn watch_membership(process: &Process) {
    let (mut watch, mut leases) = (process.client.watch_membership(None), BTreeSet::new());
    loop {
        let membership = watch.next_membership().await.expect("the watch is authorized");
        let leaders = membership.leaders.iter().map(|leader| &leader.member);
        let current = membership.members.iter().chain(leaders).map(|member| member.lease).collect();
        leases.difference(&current).for_each(|lease| process.record_lease_end(*lease));
        leases = current;
    }
}
