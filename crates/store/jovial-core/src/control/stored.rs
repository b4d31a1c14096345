//! The versioned encoding of the control groups' log entries and checkpoints.
//!
//! Version 1 (up to release 0.3.0) is bare postcard. Later versions start with [`MAGIC`] and the
//! version. `schemas/` defines each version, and the files in `golden/` pin the results of its entries.

use bytes::Bytes;
use jovial_types::ClusterVersion;
use jovial_types::schema::{FieldRule, FormatHistory};
use serde::Serialize;
use serde::de::DeserializeOwned;

pub(crate) static AUTHORITY_FORMAT: FormatHistory = FormatHistory::new(
    &[
        (1, include_str!("../../schemas/authority/1.toml")),
        (2, include_str!("../../schemas/authority/2.toml")),
        (3, include_str!("../../schemas/authority/3.toml")),
        (4, include_str!("../../schemas/authority/4.toml")),
        (5, include_str!("../../schemas/authority/5.toml")),
        (6, include_str!("../../schemas/authority/6.toml")),
    ],
    &[],
);

pub(crate) static CATALOG_FORMAT: FormatHistory = FormatHistory::new(
    &[
        (1, include_str!("../../schemas/catalog/1.toml")),
        (2, include_str!("../../schemas/catalog/2.toml")),
        (3, include_str!("../../schemas/catalog/3.toml")),
        (4, include_str!("../../schemas/catalog/4.toml")),
        (5, include_str!("../../schemas/catalog/5.toml")),
        (6, include_str!("../../schemas/catalog/6.toml")),
    ],
    &[
        // No collection is renamed under stored version 4.
        ("Action.Mutate.name_versions", FieldRule::Discardable),
    ],
);

/// A padded varint, which postcard never writes. Every value of version 1 starts with a varint.
const MAGIC: [u8; 2] = [0x80, 0x00];

/// The version of an entry also selects its semantics, so that it replays with its first result.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub(crate) enum StoredVersion {
    V1 = 1,
    V2 = 2,
    V3 = 3,
    /// Cluster version 5.
    V4 = 4,
    /// Cluster version 6.
    V5 = 5,
    /// Cluster version 7.
    V6 = 6,
}

impl StoredVersion {
    pub const CURRENT: Self = Self::V6;
}

const _: () = assert!(StoredVersion::CURRENT as u8 == ClusterVersion::LATEST.to_stored_version());

/// Returns the cluster version of a log entry or a checkpoint.
pub(crate) fn get_cluster_version(data: &[u8]) -> ClusterVersion {
    let version = data.strip_prefix(&MAGIC).and_then(<[u8]>::first);
    ClusterVersion::from_stored_version(version.copied().unwrap_or(1))
}

/// A log entry or a checkpoint.
pub(crate) trait Stored: Serialize + DeserializeOwned {
    type V1: DeserializeOwned + Into<Self>;

    const FORMAT: &FormatHistory;
    /// The names of `V1` and of this type in the schemas.
    const ROOTS: [&str; 2];

    fn encode_for(&self, cluster_version: ClusterVersion) -> Bytes {
        crate::control::write_version::encode_stored(
            (Self::FORMAT, Self::ROOTS[1]),
            &MAGIC,
            cluster_version,
            self,
        )
    }

    #[cfg(test)]
    fn encode(&self) -> Bytes {
        self.encode_for(ClusterVersion::LATEST)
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
        let (version, body) = match data.strip_prefix(&MAGIC) {
            None => {
                let value: Self::V1 = Self::FORMAT.decode((Self::ROOTS[0], 1), data)?;
                return Some((StoredVersion::V1, value.into()));
            }
            Some([2, body @ ..]) => (StoredVersion::V2, body),
            Some([3, body @ ..]) => (StoredVersion::V3, body),
            Some([4, body @ ..]) => (StoredVersion::V4, body),
            Some([5, body @ ..]) => (StoredVersion::V5, body),
            Some([6, body @ ..]) => (StoredVersion::V6, body),
            Some(_) => return None,
        };
        Some((version, Self::FORMAT.decode((Self::ROOTS[1], version as u32), body)?))
    }
}

/// Checks the types of a group against its latest schema in `directory`.
#[cfg(test)]
pub(crate) fn check_stored_schema<Command: Stored, State: Stored>(directory: &str) {
    let tracer = jovial_types::schema::Tracer::default()
        .add_root::<Command>(Command::ROOTS[1])
        .add_root::<State>(State::ROOTS[1])
        .add_root::<Command::V1>(Command::ROOTS[0])
        .add_root::<State::V1>(State::ROOTS[0]);
    State::FORMAT.check_schema(&tracer.finish(), directory);
}

/// A file of `golden/`: log entries, and the checkpoint that their writer took after them.
#[cfg(test)]
pub(crate) fn parse_golden_file(file: &[u8]) -> (Vec<&[u8]>, &[u8]) {
    postcard::from_bytes(file).unwrap()
}

/// Appends a step to the file that `JOVIAL_GOLDEN_FILE` names, if it is set. See `docs/formats.md`.
#[cfg(test)]
#[expect(clippy::disallowed_types, reason = "only a developer who records a file gets here")]
pub(crate) fn record_golden_step(before: Bytes, entry: Bytes, after: Bytes) {
    use std::io::Write;
    const MAX_STEP_BYTES: usize = 2048;
    let Some(path) = std::env::var_os("JOVIAL_GOLDEN_FILE") else { return };
    let step = postcard::to_stdvec(&(before, entry, after)).unwrap();
    if step.len() <= MAX_STEP_BYTES {
        let mut file = std::fs::File::options().create(true).append(true).open(path).unwrap();
        file.write_all(&step).unwrap();
    }
}

/// Returns the result of `apply`, and records it as a step if a golden file is being written.
#[cfg(test)]
pub(crate) fn apply_recorded<State: Stored, Command: Stored, Output>(
    state: &mut State,
    command: Command,
    apply: impl FnOnce(&mut State, Command) -> Output,
) -> Output {
    if std::env::var_os("JOVIAL_GOLDEN_FILE").is_none() {
        return apply(state, command);
    }
    let (before, entry) = (state.encode(), command.encode());
    let output = apply(state, command);
    record_golden_step(before, entry, state.encode());
    output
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
