//! Requests to the authority and the catalog.

use serde::{Deserialize, Serialize};

#[derive(Clone, Debug, Serialize, Deserialize)]
pub enum ControlRequest {}

#[derive(Clone, Debug, Serialize, Deserialize)]
pub enum ControlResponse {}
