//! Clusters that are large enough for a grid.

use std::time::Duration;

use jovial_sim::{Fault, Profile, Selection, run_modified_seed};

fn count_commits_under_faults(seeds: std::ops::Range<u64>, forces_hubs: bool) -> u64 {
    let selection = Selection { profile: Some(Profile::Store), fault: None };
    let count_commits = |seed: u64| {
        println!("seed={seed}, forces_hubs={forces_hubs}");
        let summary = run_modified_seed(seed, selection, |scenario| {
            (scenario.node_count, scenario.forces_hubs) = (12 + seed as u32 % 3, forces_hubs);
        });
        summary.coverage.acknowledged_commits
    };
    seeds.map(count_commits).sum()
}

#[test]
fn keep_promises_on_grid_with_hubs_under_faults() {
    assert!(count_commits_under_faults(0..12, true) > 100);
}

#[test]
fn keep_promises_on_grid_under_faults() {
    assert!(count_commits_under_faults(12..24, false) > 100);
}

/// A message takes 1 ms on average, a sync half as long, and work no time. See `journal/fewer-hops.md`.
#[test]
fn commit_and_announce_in_few_hops_on_grid() {
    let hop = Duration::from_millis(1);
    let selection = Selection { profile: Some(Profile::Failover), fault: Some(Fault::Crash) };
    let summary = run_modified_seed(1, selection, |scenario| {
        (scenario.node_count, scenario.cpu_cost_factor) = (12, 0);
        (scenario.network_latency, scenario.sync_latency) = (hop, hop / 2);
    });
    let report = summary.failover.expect("the profile has a report").before_fault;
    assert!(report.one_partition.commit < hop * 8, "{report:?}");
    // The votes release the tables, which the decision would do two messages and a sync later.
    let delay = report.several_partitions.visible - report.several_partitions.commit;
    assert!(delay < hop * 2, "{report:?}");
}
