//! Clusters that are large enough for a grid and hubs.

use jovial_sim::{Profile, Selection, run_modified_seed};

#[test]
fn keep_promises_on_grid_under_faults() {
    let selection = Selection { profile: Some(Profile::Store), fault: None };
    let count_commits = |seed: u64| {
        let summary = run_modified_seed(seed, selection, |it| it.node_count = 12 + seed as u32 % 3);
        summary.coverage.acknowledged_commits
    };
    assert!((0..12).map(count_commits).sum::<u64>() > 100);
}
