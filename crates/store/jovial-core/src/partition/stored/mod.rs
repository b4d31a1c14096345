//! The stored form of entries and checkpoints: a version byte, and the value in `postcard`.
//!
//! `schemas/partition` defines each version, and golden files pin the results of its entries.

#[cfg(test)]
mod tests;
mod version_1;

use bytes::Bytes;
use jovial_proto::data::GapProtection;
use jovial_types::schema::{FieldRule, FormatHistory};
use jovial_types::{ClusterVersion, Rows};
use serde::de::DeserializeOwned;

use super::{Entry, Partition};
use crate::control::write_version::encode_stored;
use crate::replica::PayloadValidator;
use crate::storage::StateCompletion;

static FORMAT: FormatHistory = FormatHistory::new(
    &[
        (1, include_str!("../../../schemas/partition/1.toml")),
        (2, include_str!("../../../schemas/partition/2.toml")),
        (3, include_str!("../../../schemas/partition/3.toml")),
        (4, include_str!("../../../schemas/partition/4.toml")),
        (5, include_str!("../../../schemas/partition/5.toml")),
        (6, include_str!("../../../schemas/partition/6.toml")),
    ],
    &[
        ("Collection.stable_upper", FieldRule::Discardable),
        ("LossCheck.last_moved_write", FieldRule::Discardable),
        ("Mutation.AcquireHolds.name_versions", FieldRule::Discardable),
        ("Mutation.AcquireSkippableHolds.name_versions", FieldRule::Discardable),
        ("Mutation.ShareWriter.name_version", FieldRule::Discardable),
        ("Partition.ahead_records", FieldRule::Discardable),
        ("Partition.deleted_ahead_intervals", FieldRule::Discardable),
        ("ReadPage.updates_after", FieldRule::Discardable),
        ("HoldDescription.gap_protection", DEFAULT_GAP_PROTECTION),
        ("HoldSet.gap_protection", DEFAULT_GAP_PROTECTION),
    ],
);
const DEFAULT_GAP_PROTECTION: FieldRule = FieldRule::Default(&[GapProtection::AboveZero as u8]);
/// This many holds take about 2 ms to encode.
const MAX_INLINE_HOLD_COUNT: usize = 100_000;
const ENCODED_HOLD_BYTES: usize = 7;
const CURRENT_VERSION: u8 = ClusterVersion::LATEST.to_stored_version();

/// The rules by which an entry is applied. Every replica must get the result that the first one
/// got, so an entry keeps the rules of the release that logged it.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord)]
pub enum Rules {
    /// Releases 0.1.0 to 0.3.0.
    Version1 = 1,
    /// Release 0.4.0.
    Version2,
    /// Release 0.5.0.
    Version3,
    /// Cluster version 5.
    Version4,
    /// Cluster version 6.
    Version5,
    /// Cluster version 7.
    #[default]
    Version6,
}

fn decode_entry(bytes: &[u8]) -> Option<Entry> {
    decode_versioned::<version_1::Entry, _>(["EntryV1", "Entry"], bytes)
}

fn decode_state(bytes: &[u8]) -> Option<Partition> {
    let mut state: Partition =
        decode_versioned::<version_1::Partition, _>(["StateV1", "State"], bytes)?;
    state.rebuild_index();
    Some(state)
}

fn decode_versioned<Version1, Current>(roots: [&str; 2], bytes: &[u8]) -> Option<Current>
where
    Version1: DeserializeOwned + Into<Current>,
    Current: DeserializeOwned,
{
    match bytes.split_first()? {
        (1, body) => FORMAT.decode::<Version1>((roots[0], 1), body).map(Into::into),
        (&version, body) => FORMAT.decode((roots[1], version.into()), body),
    }
}

/// A replica that skipped what it has stored would diverge.
fn fail_decoding(bytes: &[u8]) -> ! {
    panic!(
        "stored partition data does not decode: version={:?}, supported_version={CURRENT_VERSION}",
        bytes.first()
    )
}

/// Keeps out of the log what a partition could not apply.
pub const PAYLOAD_VALIDATOR: PayloadValidator = PayloadValidator {
    is_command_valid: |_, bytes| Entry::try_decode(bytes).is_some(),
    adds_rows: |bytes| Entry::decode(bytes).commands.iter().any(super::Command::adds_rows),
    is_state_valid: |_, bytes| decode_state(bytes).is_some(),
};

impl Entry {
    /// The result has the rules of its version.
    pub fn encode_for(&self, cluster_version: ClusterVersion) -> Bytes {
        encode_stored((&FORMAT, "Entry"), &[], cluster_version, self)
    }

    #[cfg(test)]
    pub fn encode(&self) -> Bytes {
        self.encode_for(ClusterVersion::LATEST)
    }

    /// Returns the version that a decoded entry had.
    pub fn get_cluster_version(&self) -> ClusterVersion {
        ClusterVersion::from_stored_version(self.rules as u8)
    }

    /// The rows of the result share `bytes`.
    pub fn decode(bytes: &Bytes) -> Self {
        Self::try_decode(bytes).unwrap_or_else(|| fail_decoding(bytes))
    }

    fn try_decode(bytes: &Bytes) -> Option<Self> {
        let mut entry: Self = Rows::share_buffer(bytes, || decode_entry(bytes))?;
        entry.rules = match bytes[0] {
            1 => Rules::Version1,
            2 => Rules::Version2,
            3 => Rules::Version3,
            4 => Rules::Version4,
            5 => Rules::Version5,
            6 => Rules::Version6,
            _ => return None,
        };
        Some(entry)
    }
}

impl Partition {
    /// Like `encode_for`, but leaves many holds to the completion, which shares their sets.
    pub fn encode_partially(
        &mut self,
        cluster_version: ClusterVersion,
    ) -> (Bytes, Option<StateCompletion>) {
        let hold_count = self.holds.count_holds();
        if hold_count <= MAX_INLINE_HOLD_COUNT {
            return (self.encode_for(cluster_version), None);
        }
        let holds = std::mem::take(&mut self.holds);
        let partial_state = self.encode_for(ClusterVersion::LATEST);
        self.holds = holds.clone();
        let complete_state = move |state: &[u8]| {
            Self { holds: holds.clone(), ..Self::decode(state) }.encode_for(cluster_version)
        };
        (partial_state, Some(StateCompletion::new(hold_count * ENCODED_HOLD_BYTES, complete_state)))
    }

    pub fn encode_for(&self, cluster_version: ClusterVersion) -> Bytes {
        encode_stored((&FORMAT, "State"), &[], cluster_version, self)
    }

    #[cfg(test)]
    pub fn encode(&self) -> Bytes {
        self.encode_for(ClusterVersion::LATEST)
    }

    /// Returns the cluster version of a valid log entry or checkpoint.
    pub fn get_cluster_version(bytes: &[u8]) -> ClusterVersion {
        ClusterVersion::from_stored_version(bytes[0])
    }

    pub fn decode(bytes: &[u8]) -> Self {
        decode_state(bytes).unwrap_or_else(|| fail_decoding(bytes))
    }
}
