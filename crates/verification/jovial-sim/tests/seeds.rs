//! Fixed seeds. A failure names its seed; `docs/simulation.md` shows how to replay it.

use std::sync::atomic::{AtomicU64, Ordering};
use std::time::Duration;

use jovial_sim::{Fault, Profile, Scenario, Selection, Summary, run_modified_seed, run_seed};

fn run_logged_seed(seed: u64, profile: Profile, fault: Option<Fault>) -> Summary {
    println!("seed={seed}, profile={profile:?}, fault={fault:?}");
    run_seed(seed, Selection { profile: Some(profile), fault })
}

fn run_seeds(profile: Profile, fault: Option<Fault>, seed_count: u64) -> Vec<Summary> {
    (0..seed_count).map(|seed| run_logged_seed(seed, profile, fault)).collect()
}

fn sum_counts(summaries: &[Summary], get_count: impl Fn(&Summary) -> u64) -> u64 {
    summaries.iter().map(get_count).sum()
}

fn is_covered(summaries: &[Summary], name: &str) -> bool {
    summaries.iter().any(|summary| summary.counts.contains_key(name))
}

fn assert_covered(summaries: &[Summary], name: &str) {
    assert!(is_covered(summaries, name), "no seed had {name}");
}

fn assert_commits_survive(fault: Fault, seed_count: u64) {
    let summaries = run_seeds(Profile::Store, Some(fault), seed_count);
    let commit_count = sum_counts(&summaries, |summary| summary.coverage.acknowledged_commits);
    assert!(commit_count > 300, "too few commits were checked: commit_count={commit_count}");
}

#[test]
#[cfg_attr(not(tokio_unstable), ignore = "needs a seeded Tokio: run `cargo sim-test`")]
fn replay_seed_exactly() {
    for (profile, seed_count) in [(Profile::Store, 24), (Profile::Replica, 4)] {
        let run = || run_seeds(profile, None, seed_count);
        let list_digests =
            |summaries: &[Summary]| Vec::from_iter(summaries.iter().map(|it| it.trace_digest));
        let (first, second) = (run(), std::thread::scope(|scope| scope.spawn(run).join().unwrap()));
        assert_eq!(list_digests(&first), list_digests(&second));
        assert_ne!(first[0].trace_digest, first[1].trace_digest);
        if profile == Profile::Store {
            assert_covered(&first, "backups");
            assert_covered(&first, "reads of views");
        }
    }
}

#[test]
fn give_each_name_one_owner_at_each_timestamp() {
    let summaries = run_seeds(Profile::Names, None, 20);
    for name in [
        "holds that passed to a new name",
        "reads at the last use of a former owner",
        "reads of dropped tables by name",
        "renames during a drop",
        "swaps",
    ] {
        assert_covered(&summaries, name);
    }
}

#[test]
fn keep_promises_under_overlapping_faults() {
    let mut summaries = run_seeds(Profile::Store, None, 40);
    assert!(sum_counts(&summaries, |summary| summary.coverage.indeterminate_writes) > 0);
    assert!(sum_counts(&summaries, |summary| summary.coverage.live_hold_intervals) > 0);
    assert!(sum_counts(&summaries, |summary| summary.coverage.calls_after_fence) > 0);
    assert!(sum_counts(&summaries, |summary| summary.coverage.frontier_changes) > 0);
    for name in [
        "appends at an offset",
        "appends far ahead",
        "backups",
        "checked appends by key",
        "checked changes by key",
        "closed sources",
        "commits during a re-creation",
        "increments under a lock",
        "interrupted restores",
        "commits of streams",
        "fenced streams",
        "membership changes",
        "merged requests",
        "split downgrades",
        "moves",
        "mutations that reached a node after their lease's end",
        "overtaken requests",
        "quota changes",
        "re-created collections",
        "readers reported to writers",
        "reads of replicas that miss a drop",
        "reads of views",
        "reads under a hold",
        "repeated requests",
        "requests refused as overloaded",
        "restores",
        "resumed listens",
        "sink batches",
        "staged transactions",
    ] {
        // Some of these occur in few seeds, so further seeds run until each has occurred.
        while !is_covered(&summaries, name) && summaries.len() < 400 {
            summaries.push(run_logged_seed(summaries.len() as u64, Profile::Store, None));
        }
        assert_covered(&summaries, name);
    }
}

#[test]
fn release_holds_and_keep_healthy_leases_under_single_faults() {
    for summary in run_seeds(Profile::SingleFault, None, 4) {
        assert_eq!(summary.coverage.released_owners, 1);
    }
}

fn assert_commits_are_prompt(fault: Fault) {
    let summaries = run_seeds(Profile::SingleFault, Some(fault), 8);
    let waits = Vec::from_iter(summaries.iter().map(|summary| summary.longest_commit_wait));
    assert!(waits.iter().all(|wait| wait.as_secs() < 5), "longest_commit_waits={waits:?}");
}

#[test]
fn commit_across_partitions_while_one_link_is_slow() {
    assert_commits_are_prompt(Fault::SlowLink);
}

#[test]
fn commit_while_all_links_of_one_node_are_slow() {
    assert_commits_are_prompt(Fault::SlowNetwork);
}

#[test]
fn commit_while_one_node_has_low_bandwidth() {
    assert_commits_are_prompt(Fault::LowBandwidth);
}

/// Runs the two faults whose drawn scenarios have production limits and no moves.
fn assert_commits_on_slow_networks(max_wait_secs: u64, modify_scenario: fn(usize, &mut Scenario)) {
    for fault in [Fault::SlowNetwork, Fault::LowBandwidth] {
        let selection = Selection { profile: Some(Profile::SingleFault), fault: Some(fault) };
        for seed in 0..6 {
            println!("seed={seed}, fault={fault:?}, with a modified scenario");
            let summary = run_modified_seed(seed as u64, selection, |it| modify_scenario(seed, it));
            let wait = summary.longest_commit_wait;
            assert!(wait.as_secs() < max_wait_secs, "longest_commit_wait={wait:?}");
        }
    }
}

#[test]
fn keep_promises_of_moves_on_slow_networks() {
    assert_commits_on_slow_networks(5, |_, scenario| scenario.has_moves = true);
}

#[test]
#[cfg_attr(not(tokio_unstable), ignore = "needs a seeded Tokio: run `cargo sim-test`")]
fn commit_on_slow_networks_with_short_timeouts_and_low_limits() {
    assert_commits_on_slow_networks(5, |seed, scenario| scenario.use_low_limits(seed as u64));
}

fn assert_commits_with_a_timeout_of_300_ms(seed_count: u64, max_link_delay: Duration) {
    let selection =
        Selection { profile: Some(Profile::SingleFault), fault: Some(Fault::SlowNetwork) };
    let measure_longest_wait = |seed| {
        let summary = run_modified_seed(seed, selection, |scenario| {
            scenario.call_timeout = Duration::from_millis(300);
            scenario.max_link_delay = max_link_delay;
            (scenario.max_grant, scenario.log_memory_bytes) = (16, 32 << 10);
        });
        summary.longest_commit_wait
    };
    // A seed takes several seconds, so each core runs one at a time.
    let next_seed = AtomicU64::new(0);
    let run_seeds = || {
        let seeds = std::iter::repeat_with(|| next_seed.fetch_add(1, Ordering::Relaxed));
        for seed in seeds.take_while(|seed| *seed < seed_count) {
            let wait = measure_longest_wait(seed);
            println!("seed={seed}, longest_commit_wait={wait:?}");
            assert!(wait.as_secs() < 5, "a commit waited for 5 s: seed={seed}");
        }
    };
    let thread_count = std::thread::available_parallelism().unwrap().get();
    std::thread::scope(|scope| (0..thread_count).for_each(|_| _ = scope.spawn(run_seeds)));
}

#[test]
#[cfg_attr(not(tokio_unstable), ignore = "needs a seeded Tokio: run `cargo sim-test`")]
fn commit_beside_a_slow_node_with_a_timeout_of_300_ms() {
    assert_commits_with_a_timeout_of_300_ms(40, Duration::MAX);
}

/// See `journal/bugs/short-timeouts-fail-beside-slow-node.md`.
#[test]
#[cfg_attr(not(tokio_unstable), ignore = "needs a seeded Tokio: run `cargo sim-test`")]
fn commit_beside_a_leader_below_the_slow_margin_with_a_timeout_of_300_ms() {
    assert_commits_with_a_timeout_of_300_ms(150, Duration::from_millis(120));
}

#[test]
#[cfg_attr(not(tokio_unstable), ignore = "needs a seeded Tokio: run `cargo sim-test`")]
fn commit_within_the_failover_limit_when_the_busiest_node_fails_and_returns() {
    for (node_count, zone_round_trip_ms, limit_ms) in [(3, 0, 100), (12, 0, 100), (3, 20, 250)] {
        for fault in [Fault::Crash, Fault::Pause] {
            let selection = Selection { profile: Some(Profile::Failover), fault: Some(fault) };
            let summary = run_modified_seed(0, selection, |scenario| {
                scenario.node_count = node_count;
                scenario.zone_round_trip = Duration::from_millis(zone_round_trip_ms);
            });
            let report = summary.failover.expect("the profile has a report");
            let longest =
                [report.during_fault, report.after_fault].map(|it| it.longest_blind_commit);
            assert!(
                longest.iter().all(|it| it.as_millis() <= limit_ms) && report.election_count == 2,
                "node_count={node_count}, fault={fault:?}, limit_ms={limit_ms}: {report}"
            );
        }
    }
}

/// An open bug: see `journal/slow-nodes.md`.
#[test]
#[cfg_attr(not(tokio_unstable), ignore = "needs a seeded Tokio: run `cargo sim-test`")]
#[should_panic(expected = "a commit waited for longer than one election")]
fn commit_within_the_failover_limit_beside_a_starved_node() {
    let selection = Selection { profile: Some(Profile::Failover), fault: Some(Fault::SlowNode) };
    let summary = run_modified_seed(0, selection, |it| it.zone_round_trip = Duration::ZERO);
    let report = summary.failover.expect("the profile has a report");
    let longest_ms = report.during_fault.longest_blind_commit.as_millis();
    assert!(longest_ms < 1000, "the stall has grown: {report}");
    assert!(longest_ms <= 100, "a commit waited for longer than one election: {report}");
}

#[test]
fn keep_replicas_identical() {
    assert_covered(&run_seeds(Profile::Replica, None, 150), "snapshots");
}

/// See `journal/bugs/only-current-replica-is-damaged.md`.
#[test]
fn converge_after_a_sole_damaged_copy_is_readable_again() {
    for seed in [7016877, 7019603, 7043798, 7067213, 7097633] {
        println!("seed={seed}");
        run_seed(seed, Selection { profile: None, fault: None });
    }
    // Any change of timing alters what a seed does. About 6% of these have a sole damaged copy.
    [Fault::Isolate, Fault::Pause, Fault::StallSync, Fault::CutLink]
        .into_iter()
        .for_each(converge_after_five_sole_damaged_copies);
}

fn converge_after_five_sole_damaged_copies(fault: Fault) {
    let selection = Selection { profile: Some(Profile::Replica), fault: None };
    let summaries = (0..300).map(|seed| {
        println!("seed={seed}, fault={fault:?}, with a modified scenario");
        run_modified_seed(seed, selection, |scenario| {
            scenario.faults = vec![Fault::CorruptData, Fault::WipeDisk, fault];
            (scenario.node_count, scenario.log_memory_bytes) = (3, 4 << 10);
            scenario.fault_interval = Duration::from_millis(100);
            scenario.operation_interval = Duration::from_millis(10);
            (scenario.has_overlapping_disk_loss, scenario.has_membership_changes) = (false, false);
        })
    });
    let covered = summaries.filter(|it| it.counts.contains_key("restored sole damaged copies"));
    assert_eq!(covered.take(5).count(), 5, "too few seeds had a sole damaged copy");
}

#[test]
fn keep_revealed_since_after_crash_in_downgrade() {
    assert_commits_survive(Fault::CrashInDowngrade, 24);
}

#[test]
fn ignore_delayed_packets() {
    assert_commits_survive(Fault::LossyNetwork, 24);
}

#[test]
fn decide_transaction_after_crash_at_any_step() {
    assert_commits_survive(Fault::CrashInCommit, 24);
}

#[test]
fn keep_commits_after_power_loss_in_sync_and_two_restarts() {
    // This fault stops every node for most of a run, so each seed has few commits.
    assert_commits_survive(Fault::PowerLossInSync, 48);
}

#[test]
fn refuse_history_that_forced_recovery_has_lost() {
    let summaries = run_seeds(Profile::Recovery, None, 40);
    assert!(sum_counts(&summaries, |summary| summary.coverage.acknowledged_commits) > 300);
    assert_covered(&summaries, "forced recoveries");
    assert_covered(&summaries, "repeated reads");
    assert_covered(&summaries, "repeated reads at an offset");
}

#[test]
fn name_what_a_recovery_of_some_partitions_has_changed() {
    let summaries = run_seeds(Profile::PartialRecovery, None, 20);
    for name in ["recoveries with unnamed tables", "recoveries from an image", "repeated reads"] {
        assert_covered(&summaries, name);
    }
}

#[test]
fn commit_through_every_gateway_after_a_node_is_lost() {
    let summaries = run_seeds(Profile::LostNode, None, 12);
    assert_covered(&summaries, "killed nodes");
    assert_covered(&summaries, "removed nodes");
}
