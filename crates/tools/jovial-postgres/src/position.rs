//! The token of the stream.
//!
//! A log sequence number does not identify a history: a server that is restored from a copy of its
//! volume keeps its system identifier, its timeline and the slot, and writes other transactions at the
//! same numbers. So a position names a transaction, which the slot is never allowed to discard. If a
//! stream begins with exactly that one, the server's log is the same up to there, and the slot has
//! skipped nothing.

use jovial_client::Bytes;
use pgwire_replication::Lsn;
use serde::{Deserialize, Serialize};

use crate::catalog::CatalogVersion;

/// Identifies a transaction among all histories of all servers.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Deserialize, Serialize)]
pub struct CommitRecord {
    /// Where the record begins.
    #[serde(with = "lsn_text")]
    pub lsn: Lsn,
    pub transaction_id: u32,
    pub time_micros: i64,
}

#[derive(Clone, Copy, Debug, Deserialize, Serialize)]
pub struct Position {
    #[serde(flatten)]
    pub commit: CommitRecord,
    /// The tables are as of just after `commit`. Otherwise they have a snapshot that it follows.
    pub is_applied: bool,
    pub catalog_version: CatalogVersion,
    /// See [`crate::schema::Schema::hash`].
    pub schema_hash: u64,
}

impl Position {
    pub fn encode(&self) -> serde_json::Result<Bytes> {
        Ok(serde_json::to_vec(self)?.into())
    }

    /// Returns `None` for an empty token, and for one of release 0.6.0, which identifies no history.
    pub fn decode(token: &[u8]) -> Option<Self> {
        serde_json::from_slice(token).ok()
    }
}

mod lsn_text {
    use pgwire_replication::Lsn;
    use serde::de::Error;
    use serde::{Deserialize, Deserializer, Serializer};

    pub fn serialize<S: Serializer>(lsn: &Lsn, serializer: S) -> Result<S::Ok, S::Error> {
        serializer.collect_str(lsn)
    }

    pub fn deserialize<'de, D: Deserializer<'de>>(deserializer: D) -> Result<Lsn, D::Error> {
        Lsn::parse(&String::deserialize(deserializer)?).map_err(D::Error::custom)
    }
}
