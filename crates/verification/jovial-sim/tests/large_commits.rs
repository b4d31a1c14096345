//! Small commits that share their partitions with large ones, on links that lose their bandwidth.

use std::sync::atomic::{AtomicU64, Ordering};

use jovial_sim::{Fault, Profile, Selection, run_modified_seed};

/// A rare seed can still stall for 7 s: see `journal/slow-nodes.md`.
#[test]
#[cfg_attr(not(tokio_unstable), ignore = "needs a seeded Tokio: run `cargo sim-test`")]
fn commit_beside_large_commits_while_one_node_has_low_bandwidth() {
    let selection =
        Selection { profile: Some(Profile::SingleFault), fault: Some(Fault::LowBandwidth) };
    let next_seed = AtomicU64::new(0);
    let run_seeds = || {
        let seeds = std::iter::repeat_with(|| next_seed.fetch_add(1, Ordering::Relaxed));
        for seed in seeds.take_while(|seed| *seed < 100) {
            let summary = run_modified_seed(seed, selection, |it| it.has_large_commits = true);
            let wait = summary.longest_commit_wait;
            assert!(wait.as_secs() < 5, "seed={seed}, longest_commit_wait={wait:?}");
        }
    };
    let thread_count = std::thread::available_parallelism().unwrap().get();
    std::thread::scope(|scope| (0..thread_count).for_each(|_| _ = scope.spawn(run_seeds)));
}
