//! Many Raft groups on one node.

#[derive(Clone, Debug, serde::Serialize, serde::Deserialize)]
pub enum ReplicaMessage {}

#[derive(Clone, Debug, serde::Serialize, serde::Deserialize)]
pub enum LogCommand {}

#[derive(Clone, Debug, serde::Serialize, serde::Deserialize)]
pub enum LogEvent {}
