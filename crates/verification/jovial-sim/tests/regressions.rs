//! Seeds that once failed. They repeat their events only under `cargo sim-test`, and only until a
//! change shifts the random draws.

use jovial_sim::{Fault, Profile, Selection, run_seed};

const DRAWN_SCENARIO: Selection = Selection { profile: None, fault: None };
const RECOVERY_WITH_CLOCK_STEPS: Selection =
    Selection { profile: Some(Profile::Recovery), fault: Some(Fault::StepClock) };

#[test]
fn resume_above_published_timestamps_after_brief_clock_steps() {
    for seed in [7008475, 7017852] {
        run_seed(seed, DRAWN_SCENARIO);
    }
}

#[test]
fn report_a_freshest_read_of_a_replaced_source_to_its_writer() {
    run_seed(7037117, DRAWN_SCENARIO);
}

#[test]
fn repeat_no_metadata_version_in_the_answer_to_a_resend() {
    run_seed(9003428, RECOVERY_WITH_CLOCK_STEPS);
}

#[test]
fn read_a_source_that_was_closed_again_with_its_new_history_version() {
    run_seed(9001482, RECOVERY_WITH_CLOCK_STEPS);
}

#[test]
fn elect_after_voter_removal_beside_a_damaged_log() {
    run_seed(7203131, DRAWN_SCENARIO);
}

#[test]
fn report_a_listen_before_the_gap_of_a_replaced_source_to_its_writer() {
    run_seed(7245893, DRAWN_SCENARIO);
}
