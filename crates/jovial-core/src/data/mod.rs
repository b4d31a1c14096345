//! The data plane.

mod publisher;
mod validation;

pub use publisher::{FrontierChange, FrontierUpdate, Publisher};
pub use validation::validate_request;

#[derive(Clone, Debug, serde::Serialize, serde::Deserialize)]
pub enum DataMessage {}
