//! Writes and reads the objects that have the rows.

use std::collections::BTreeSet;

use anyhow::{Result, ensure};
use futures::{Stream, StreamExt, TryStreamExt};
use sha2::{Digest, Sha256};

use super::format::{Part, compress_object};
use super::location::{BackupLocation, PARTS};
use crate::capture::{Chunk, State};

/// The size at which a part ends, before compression.
const PART_BYTES: usize = 4 << 20;
const CONCURRENT_UPLOAD_COUNT: usize = 4;

/// Returns the start of the names of a manifest's parts. `writer` tells them from those of every other
/// attempt at that manifest.
pub(super) fn get_part_prefix(index: u64, writer: &str) -> String {
    format!("{PARTS}/{index:012}-{writer}-")
}

/// Writes `chunks` as the parts of the manifest of `state`, under names that start with `prefix`.
pub(super) fn write_parts(
    location: &BackupLocation,
    state: &State,
    chunks: impl Stream<Item = Result<Chunk>> + Unpin,
    prefix: &str,
) -> impl Stream<Item = Result<Part>> {
    let contents = futures::stream::try_unfold(chunks.fuse(), async |mut chunks| {
        let (mut contents, mut tenants) = (Vec::new(), BTreeSet::new());
        while contents.len() < PART_BYTES
            && let Some(chunk) = chunks.try_next().await?
        {
            tenants.insert(state.collections[&chunk.collection].get_tenant());
            postcard::to_io(&chunk, &mut contents)?;
        }
        anyhow::Ok((!contents.is_empty()).then_some(((contents, tenants), chunks)))
    });
    let uploads = contents.enumerate().map(move |(number, result)| async move {
        let (contents, tenants) = result?;
        let encode = move || compress_object(&contents).map(|it| (Sha256::digest(&it), it));
        let (digest, object) = tokio::task::spawn_blocking(encode).await??;
        let part = Part {
            name: format!("{prefix}{number}"),
            sha256: format!("{digest:x}"),
            byte_count: object.len() as u64,
            tenants: tenants.into_iter().map(str::to_owned).collect(),
        };
        location.write_object(&part.name.as_str().into(), object).await?;
        Ok(part)
    });
    uploads.buffered(CONCURRENT_UPLOAD_COUNT)
}

/// Checks `object` against `part`, and decompresses it into `contents`.
///
/// A restore decodes one part at a time into one buffer. On a pool of threads, each would keep freed memory.
pub(super) fn decompress_part(part: &Part, object: &[u8], contents: &mut Vec<u8>) -> Result<()> {
    ensure!(format!("{:x}", Sha256::digest(object)) == part.sha256, "it fails its checksum");
    contents.clear();
    Ok(zstd::stream::copy_decode(object, contents)?)
}

/// Removes the first chunk from `contents`, which is the rest of a decompressed part.
pub(super) fn take_chunk(contents: &mut &[u8]) -> Result<Chunk> {
    let chunk: Chunk;
    (chunk, *contents) = postcard::take_from_bytes(contents)?;
    chunk.rows.validate()?;
    Ok(chunk)
}
