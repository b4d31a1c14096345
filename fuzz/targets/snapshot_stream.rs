#![no_main]

use jovial_storage::fuzzing::{build_snapshot_input, check_snapshot};

libfuzzer_sys::fuzz_target!(
    init: jovial_fuzz::write_seed("snapshot_stream", &build_snapshot_input()),
    |input: &[u8]| check_snapshot(input)
);
