//! Open-loop load on nodes whose CPU is the limit. `cargo sim --profile burst` prints the same report.

use jovial_sim::{Profile, Selection, run_modified_seed};

fn assert_goodput_survives(burst_multiplier: f64) {
    let selection = Selection { profile: Some(Profile::Burst), fault: None };
    let summary =
        run_modified_seed(0, selection, |it| it.open_loop.burst_multiplier = burst_multiplier);
    let report = summary.burst.expect("the profile has a report");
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
