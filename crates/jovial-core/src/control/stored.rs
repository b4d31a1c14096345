//! The versioned encoding of the control groups' log entries and checkpoints.
//!
//! Version 1 (up to release 0.3.0) is bare postcard. Later versions start with [`MAGIC`] and the
//! version. The files in `golden/` pin every released version. A field of version 3, in a wire type
//! too, has [`jovial_types::deserialize_since_version_3`].

use bytes::Bytes;
use jovial_types::decode_stored;
use serde::Serialize;
use serde::de::DeserializeOwned;

/// A padded varint, which postcard never writes. Every value of version 1 starts with a varint.
const MAGIC: [u8; 2] = [0x80, 0x00];

/// The version of an entry also selects its semantics, so that it replays with its first result.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub(crate) enum StoredVersion {
    V1 = 1,
    V2 = 2,
    V3 = 3,
    V4 = 4,
}

impl StoredVersion {
    pub const CURRENT: Self = Self::V4;
}

/// A log entry or a checkpoint.
pub(crate) trait Stored: Serialize + DeserializeOwned {
    type V1: DeserializeOwned + Into<Self>;

    fn encode(&self) -> Bytes {
        let header = vec![MAGIC[0], MAGIC[1], StoredVersion::CURRENT as u8];
        postcard::to_extend(self, header).expect("a stored value encodes").into()
    }

    /// Panics if `data`, whose checksum is valid, is from a later release. Skipping it would make
    /// the replicas diverge.
    fn decode(data: &[u8]) -> (StoredVersion, Self) {
        Self::try_decode(data).unwrap_or_else(|| {
            let (name, header) = (std::any::type_name::<Self>(), &data[..data.len().min(3)]);
            panic!(
                "stored value is malformed or from a later release: type={name}, header={header:?}"
            )
        })
    }

    fn try_decode(data: &[u8]) -> Option<(StoredVersion, Self)> {
        match data.strip_prefix(&MAGIC) {
            None => Some((StoredVersion::V1, decode_stored::<Self::V1>(1, data)?.into())),
            Some([2, body @ ..]) => Some((StoredVersion::V2, decode_stored(2, body)?)),
            Some([3, body @ ..]) => Some((StoredVersion::V3, decode_stored(3, body)?)),
            Some([4, body @ ..]) => Some((StoredVersion::V4, decode_stored(4, body)?)),
            Some(_) => None,
        }
    }
}

/// A file of `golden/`: log entries, and the checkpoint that their writer took after them.
#[cfg(test)]
pub(crate) fn parse_golden_file(file: &[u8]) -> (Vec<&[u8]>, &[u8]) {
    postcard::from_bytes(file).unwrap()
}

/// Returns the steps of a golden file: a checkpoint, an entry, and the checkpoint after it.
#[cfg(test)]
pub(crate) fn parse_golden_steps(mut file: &[u8]) -> Vec<(Bytes, Bytes, Bytes)> {
    let mut steps = Vec::new();
    while !file.is_empty() {
        let step;
        (step, file) = postcard::take_from_bytes(file).unwrap();
        steps.push(step);
    }
    assert!(steps.len() > 20);
    steps
}

/// Checks that `apply` takes each step of `file` from its first checkpoint to its second.
#[cfg(test)]
pub(crate) fn replay_golden_steps<State, Command, Output>(
    file: &[u8],
    apply: impl Fn(&mut State, StoredVersion, Command) -> Output,
) where
    State: Stored + std::fmt::Debug,
    Command: Stored + std::fmt::Debug,
{
    for (before, entry, after) in parse_golden_steps(file) {
        let (mut actual, expected) = (State::decode(&before).1, State::decode(&after).1);
        assert!(State::try_decode(&before[..before.len() - 1]).is_none());
        let (version, command) = Command::decode(&entry);
        apply(&mut actual, version, command);
        assert!(
            actual.encode() == expected.encode(),
            "entry={:?}\nactual={actual:?}\nexpected={expected:?}",
            Command::decode(&entry)
        );
    }
}
