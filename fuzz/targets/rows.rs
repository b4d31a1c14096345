//! The storage engine has its own decoder of rows, which must agree with that of `Rows`.
#![no_main]

libfuzzer_sys::fuzz_target!(|input: &[u8]| jovial_storage::fuzzing::check_rows(input));
