//! The input has a backup's manifest, a newline, and the contents of its first part.
#![no_main]

use jovial_backup::Backup;
use jovial_fuzz::{block_on, get_scratch_directory, write_seed};
use sha2::{Digest, Sha256};

const SEED: &[u8] = include_bytes!("../seeds/backup");

libfuzzer_sys::fuzz_target!(init: write_seed("backup", SEED), |input: &[u8]| block_on(async {
    let mut pieces = input.splitn(2, |byte| *byte == b'\n');
    let Some(Ok(manifest)) = pieces.next().map(str::from_utf8) else { return };
    let sha256 = Sha256::digest(manifest);
    let text = format!(r#"{{"format_version":2,"sha256":"{sha256:x}","manifest":{manifest}}}"#);
    let directory = get_scratch_directory();
    std::fs::write(directory.join("manifest.json"), text).unwrap();
    std::fs::write(directory.join("part-0.rows"), pieces.next().unwrap_or_default()).unwrap();
    let Ok(backup) = Backup::open(directory).await else { return };
    backup.summarize();
    drop(backup.verify_rows().await);
    for collection in backup.list_collections() {
        drop(backup.read_updates(&collection.name).await);
    }
}));
