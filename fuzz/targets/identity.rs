#![no_main]

#[allow(dead_code)]
#[path = "../../crates/store/jovial-store/src/directory.rs"]
mod directory;

use jovial_fuzz::{get_scratch_directory, write_seed};

const IDENTITY: &str =
    r#"{"cluster_id":1,"node":1,"address":"a:1","secret":null,"bootstrap":null}"#;

libfuzzer_sys::fuzz_target!(init: write_seed("identity", IDENTITY.as_bytes()), |input: &[u8]| {
    let path = get_scratch_directory();
    static DIRECTORY: std::sync::OnceLock<directory::DataDirectory> = std::sync::OnceLock::new();
    let directory = DIRECTORY.get_or_init(|| directory::DataDirectory::open(path).unwrap());
    let header = format!("jovial 5 {:08x}\n", crc32fast::hash(input));
    for contents in [input, &[header.as_bytes(), input].concat()] {
        std::fs::write(path.join("identity"), contents).unwrap();
        std::fs::write(path.join("identity.copy"), contents).unwrap();
        std::fs::write(path.join("topology"), contents).unwrap();
        drop((directory.read_identity(), directory.read_topology()));
    }
});
