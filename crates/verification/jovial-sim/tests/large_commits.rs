//! Small commits that share their partitions with large ones, on links that lose their bandwidth.

use jovial_sim::{Fault, Profile, Selection, run_modified_seed};

/// An open bug, in about one seed of 20: see `journal/link-priorities.md`.
#[test]
#[cfg_attr(not(tokio_unstable), ignore = "needs a seeded Tokio: run `cargo sim-test`")]
#[should_panic(expected = "a commit waited for 5 s")]
fn commit_beside_large_commits_while_one_node_has_low_bandwidth() {
    let selection =
        Selection { profile: Some(Profile::SingleFault), fault: Some(Fault::LowBandwidth) };
    let run_seed = |seed| run_modified_seed(seed, selection, |it| it.has_large_commits = true);
    for seeds in Vec::from_iter(8..200).chunks(8) {
        let summaries = std::thread::scope(|scope| {
            let threads = Vec::from_iter(seeds.iter().map(|seed| scope.spawn(|| run_seed(*seed))));
            Vec::from_iter(threads.into_iter().map(|thread| thread.join().unwrap()))
        });
        for (seed, summary) in seeds.iter().zip(summaries) {
            assert!(
                summary.longest_commit_wait.as_secs() < 5,
                "a commit waited for 5 s: seed={seed}"
            );
        }
    }
}
