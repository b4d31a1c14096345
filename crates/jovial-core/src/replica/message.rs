//! Messages between hosts.

/// All that one host has to tell another after one poll.
#[derive(Clone, Debug, serde::Serialize, serde::Deserialize)]
pub struct ReplicaMessage {}
