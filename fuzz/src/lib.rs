//! What the fuzz targets share.

use std::path::{Path, PathBuf};
use std::sync::LazyLock;

/// Returns the directory for this process's files. `TMPDIR` should be on a memory file system.
pub fn get_scratch_directory() -> &'static Path {
    static PATH: LazyLock<PathBuf> = LazyLock::new(|| {
        let path = std::env::temp_dir().join(format!("jovial-fuzz-{}", std::process::id()));
        std::fs::create_dir_all(&path).unwrap();
        path
    });
    &PATH
}

/// Adds a valid input to the corpus of `target`, before the fuzzer reads it.
pub fn write_seed(target: &str, input: &[u8]) {
    let directory = Path::new(env!("CARGO_MANIFEST_DIR")).join("corpus").join(target);
    std::fs::create_dir_all(&directory).unwrap();
    std::fs::write(directory.join(format!("seed-{}", input.len())), input).unwrap();
}

pub fn block_on<T>(future: impl Future<Output = T>) -> T {
    static RUNTIME: LazyLock<tokio::runtime::Runtime> = LazyLock::new(|| {
        tokio::runtime::Builder::new_current_thread().enable_all().build().unwrap()
    });
    RUNTIME.block_on(future)
}

/// Returns a wire frame with `payload` and valid checksums.
pub fn build_frame(payload: &[u8]) -> Vec<u8> {
    let fields = [payload.len() as u32, crc32fast::hash(payload)].map(u32::to_le_bytes).concat();
    [&fields, &crc32fast::hash(&fields).to_le_bytes()[..], payload].concat()
}

/// Returns what each side of a connection sends first, with `message` in the latest version.
pub fn build_handshake(message: &[u8]) -> Vec<u8> {
    let greeting = ("", [0_u8; 4], &[(jovial_types::ClusterVersion::LATEST, message)][..]);
    [&b"JOVL\x05\0\0\0"[..], &build_frame(&postcard::to_stdvec(&greeting).unwrap())].concat()
}
