//! The control plane.

#[derive(Clone, Debug, serde::Serialize, serde::Deserialize)]
pub enum ControlMessage {}

#[derive(Clone, Debug, serde::Serialize, serde::Deserialize)]
pub enum ControlOutput {}
