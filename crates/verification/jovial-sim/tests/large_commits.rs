//! Small commits that share their partitions with large ones, on links that lose their bandwidth.

use std::sync::OnceLock;
use std::sync::atomic::{AtomicU64, Ordering};

use jovial_sim::{Fault, Profile, Selection, run_modified_seed};

/// An open bug, in about one seed of 200: see `journal/slow-nodes.md`.
#[test]
#[cfg_attr(not(tokio_unstable), ignore = "needs a seeded Tokio: run `cargo sim-test`")]
#[should_panic(expected = "a commit waited for 5 s")]
fn commit_beside_large_commits_while_one_node_has_low_bandwidth() {
    let selection =
        Selection { profile: Some(Profile::SingleFault), fault: Some(Fault::LowBandwidth) };
    let run_seed = |seed| run_modified_seed(seed, selection, |it| it.has_large_commits = true);
    let (next_seed, failed_seed) = (AtomicU64::new(0), OnceLock::new());
    let search_seeds = || {
        let seeds = std::iter::repeat_with(|| next_seed.fetch_add(1, Ordering::Relaxed));
        for seed in seeds.take_while(|seed| *seed < 1000 && failed_seed.get().is_none()) {
            if run_seed(seed).longest_commit_wait.as_secs() >= 5 {
                failed_seed.get_or_init(|| seed);
            }
        }
    };
    let thread_count = std::thread::available_parallelism().unwrap().get();
    std::thread::scope(|scope| (0..thread_count).for_each(|_| _ = scope.spawn(search_seeds)));
    assert!(failed_seed.get().is_none(), "a commit waited for 5 s: seed={failed_seed:?}");
}
