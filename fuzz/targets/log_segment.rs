#![no_main]

use jovial_fuzz::{get_scratch_directory, write_seed};
use jovial_log::fuzzing::{build_seed_input, check_segment};

libfuzzer_sys::fuzz_target!(
    init: write_seed("log_segment", &build_seed_input(get_scratch_directory())),
    |input: &[u8]| check_segment(get_scratch_directory(), input)
);
