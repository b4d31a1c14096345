#![no_main]

use jovial_storage::fuzzing::{build_files_input, check_files};

libfuzzer_sys::fuzz_target!(
    init: jovial_fuzz::write_seed("storage_files", &build_files_input()),
    |input: &[u8]| check_files(input)
);
