//! The data plane.

#[derive(Clone, Debug, serde::Serialize, serde::Deserialize)]
pub enum DataMessage {}

#[derive(Clone, Debug, serde::Serialize, serde::Deserialize)]
pub enum FrontierUpdate {}
