//! Requests that the contacted node answers itself.

use serde::{Deserialize, Serialize};

#[derive(Clone, Debug, Serialize, Deserialize)]
pub enum AdminRequest {
    Ping,
}

#[derive(Clone, Debug, Serialize, Deserialize)]
pub enum AdminResponse {
    Pong,
}
