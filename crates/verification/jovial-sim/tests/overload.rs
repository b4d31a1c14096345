//! Open-loop load on nodes whose CPU is the limit. `cargo sim --profile burst` prints the same report.

use std::time::Duration;

use jovial_sim::{BurstReport, Profile, Scenario, Selection, run_modified_seed};

fn run_open_loop(modify_scenario: impl FnOnce(&mut Scenario)) -> BurstReport {
    let selection = Selection { profile: Some(Profile::Burst), fault: None };
    run_modified_seed(0, selection, modify_scenario).burst.expect("the profile has a report")
}

fn assert_goodput_survives(burst_multiplier: f64) {
    let report = run_open_loop(|it| it.open_loop.burst_multiplier = burst_multiplier);
    let misses = report.list_misses();
    assert!(misses.is_empty(), "the burst missed its targets: {misses:#?}\n{report}");
}

#[test]
fn keep_goodput_in_a_burst_below_the_peak() {
    assert_goodput_survives(1.3);
}

#[test]
fn keep_goodput_in_a_burst_of_three_times_the_peak() {
    assert_goodput_survives(5.0);
}

#[test]
#[should_panic(expected = "goodput has fallen below the peak")]
fn keep_goodput_at_the_start_of_a_burst_of_nine_times_the_peak() {
    let report = run_open_loop(|it| it.open_loop.burst_multiplier = 15.0);
    assert!(report.compute_min_peak_share() >= 0.8, "goodput has fallen below the peak: {report}");
}

/// Without the outage, no call fails at this load.
#[test]
#[should_panic(expected = "calls fail long after commits have resumed")]
fn stop_failing_distributed_commits_within_10_s_of_a_power_loss() {
    let report = run_open_loop(|scenario| {
        scenario.node_count = 12;
        let load = &mut scenario.open_loop;
        (load.steady_load_share, load.burst_multiplier) = (0.95, 1.0);
        (load.cross_tenant_probability, load.outage_duration) = (0.5, Duration::from_secs(5));
    });
    let failing_secs = report.count_failing_secs_after_outage();
    assert!(failing_secs <= 10, "calls fail long after commits have resumed: {report}");
}
