//! What workers record about their views, in the table `system/replicas.CLUSTER`.
//!
//! A *replica* is one worker's copy of a view. A view has two while it moves. Each worker writes the
//! rows under its own key, and the elected controller removes those of workers that have left.

use std::fmt;

use jovial_client::{CollectionId, LeaseId};
use serde::{Deserialize, Serialize};

/// The state of a view, or of one of its replicas.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
#[serde(tag = "state", rename_all = "snake_case")]
pub enum ViewState {
    /// It has yet to build its state from the inputs, or waits for a worker.
    #[default]
    Hydrating,
    /// It follows its inputs, however far behind those are.
    Current,
    /// It cannot be computed, and is retried. Reads are refused meanwhile.
    Failed {
        /// The cause.
        error: String,
    },
}

/// Formats as `hydrating`, `current` or `failed`.
impl fmt::Display for ViewState {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        formatter.write_str(match self {
            Self::Hydrating => "hydrating",
            Self::Current => "current",
            Self::Failed { .. } => "failed",
        })
    }
}

/// The default value has no row.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub(crate) struct Replica {
    pub state: ViewState,
    /// The error that ended the previous run of a hydrating replica.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub restart_cause: Option<String>,
}

impl Replica {
    /// A view has the state of its replica with the highest rank, which decides what readers get.
    pub fn get_rank(&self) -> u8 {
        match self.state {
            ViewState::Hydrating => 0,
            ViewState::Failed { .. } => 1,
            ViewState::Current => 2,
        }
    }
}

/// A row of the table.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[serde(tag = "kind", rename_all = "snake_case")]
pub(crate) enum Report {
    Replica { worker: LeaseId, view: CollectionId, replica: Replica },
}

/// Returns the key of the rows of `worker`.
pub(crate) fn encode_worker_key(worker: LeaseId) -> Vec<u8> {
    format!("{:020}", worker.0).into_bytes()
}
