//! The input of `jovial import`.
#![no_main]

use jovial_fuzz::{block_on, get_scratch_directory, write_seed};

const SEED: &str = r#"{"key":"k","value":{"base64":"/w=="},"count":9223372036854775807}"#;

libfuzzer_sys::fuzz_target!(init: write_seed("row_file", SEED.as_bytes()), |input: &[u8]| {
    let path = get_scratch_directory().join("rows.jsonl");
    std::fs::write(&path, input).unwrap();
    drop(block_on(jovial_backup::compute_file_checksum(&path)));
});
