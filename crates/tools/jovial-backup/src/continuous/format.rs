//! The objects of a continuous backup. Each is written once, and is one Zstandard frame.
//!
//! | Object | Contents |
//! |---|---|
//! | `bases/INDEX` | A JSON [`Manifest`] with every collection at one timestamp |
//! | `segments/INDEX` | A JSON [`Manifest`] with what changed since the previous index |
//! | `parts/INDEX-WRITER-NUMBER` | Chunks in `postcard` encoding, written before their manifest |
//!
//! A base has the state after the segment of its index, so the earlier objects are not needed for it.

use std::collections::{BTreeMap, BTreeSet};

use anyhow::{Result, ensure};
use bytes::Bytes;
use jovial_client::{CollectionId, Timestamp};
use serde::{Deserialize, Serialize};

use crate::capture::State;

const FORMAT_VERSION: u32 = 1;

#[derive(Debug, Serialize, Deserialize)]
pub(super) struct Manifest {
    /// In a segment, its difference from the previous one.
    pub state: State,
    /// The collections whose chunks start with a snapshot, each with its timestamp.
    pub snapshots: BTreeMap<CollectionId, Timestamp>,
    pub parts: Vec<Part>,
}

#[derive(Clone, Debug, Serialize, Deserialize)]
pub(super) struct Part {
    pub name: String,
    /// Of the compressed object, as `byte_count` is.
    pub sha256: String,
    pub byte_count: u64,
    /// The tenants that have chunks in it.
    pub tenants: BTreeSet<String>,
}

#[derive(Serialize, Deserialize)]
struct Versioned<T> {
    format_version: u32,
    manifest: T,
}

pub(super) fn compress_object(contents: &[u8]) -> Result<Bytes> {
    let mut compressor = zstd::bulk::Compressor::new(zstd::DEFAULT_COMPRESSION_LEVEL)?;
    compressor.include_checksum(true)?;
    Ok(compressor.compress(contents)?.into())
}

impl Manifest {
    pub fn encode(&self) -> Result<Bytes> {
        let versioned = Versioned { format_version: FORMAT_VERSION, manifest: self };
        compress_object(&serde_json::to_vec(&versioned)?)
    }

    pub fn decode(object: &[u8]) -> Result<Self> {
        let text = zstd::decode_all(object)?;
        let Versioned { format_version, manifest } =
            serde_json::from_slice::<Versioned<&serde_json::value::RawValue>>(&text)?;
        ensure!(
            format_version == FORMAT_VERSION,
            "unsupported format: format_version={format_version}, supported_version={FORMAT_VERSION}"
        );
        Ok(serde_json::from_str(manifest.get())?)
    }

    pub fn count_part_bytes(&self) -> u64 {
        self.parts.iter().map(|part| part.byte_count).sum()
    }
}
