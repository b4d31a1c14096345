//! What workers record about their views, in the table `system/replicas.CLUSTER`.
//!
//! A *replica* is one worker's copy of a view. Each worker writes the rows under its own key, and
//! the elected controller removes those of workers that have left. A replacement that has failed
//! on every replica has a row under a key of its own, which stays for as long as its definition does.

use std::collections::{BTreeMap, BTreeSet};
use std::fmt;

use jovial_client::{Client, CollectionId, KeyRange, LeaseId, Result, Row};
use serde::{Deserialize, Serialize};

use crate::ViewDefinition;
use crate::catalog::read_records;
use crate::definition::{DefinitionId, decode_records, get_replicas_table_spec};
use crate::outlines::scan_table;

/// No lease has this id. Release 0.6.0 ignores its rows, as those of a worker that has left.
const ALL_WORKERS: LeaseId = LeaseId(0);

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
    /// It has built its state, and needs the output's exclusive write handle to become current.
    #[serde(default)]
    pub needs_writer: bool,
}

impl Replica {
    pub fn is_current(&self) -> bool {
        self.state == ViewState::Current
    }

    pub fn has_failed(&self) -> bool {
        matches!(self.state, ViewState::Failed { .. })
    }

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
    Replica {
        worker: LeaseId,
        view: CollectionId,
        #[serde(default)]
        revision: u64,
        replica: Replica,
    },
    /// The worker exits once it has no assignment.
    Draining { worker: LeaseId },
}

impl Report {
    /// Returns the row that records the final failure of the replacement `view`.
    pub fn for_failure(view: &ViewDefinition, error: String) -> Self {
        let replica = Replica { state: ViewState::Failed { error }, ..Replica::default() };
        Self::Replica {
            worker: ALL_WORKERS,
            view: view.output.id,
            revision: view.revision,
            replica,
        }
    }
}

/// The rows of one or several tables, indexed.
#[derive(Debug, Default)]
pub(crate) struct Reports {
    replicas: BTreeMap<(DefinitionId, LeaseId), Replica>,
    /// The cause of each replacement that has failed for good.
    failures: BTreeMap<DefinitionId, String>,
    pub draining_workers: BTreeSet<LeaseId>,
}

impl FromIterator<Report> for Reports {
    fn from_iter<I: IntoIterator<Item = Report>>(rows: I) -> Self {
        let mut reports = Self::default();
        for report in rows {
            match report {
                Report::Replica { worker: ALL_WORKERS, view, revision, replica } => {
                    if let ViewState::Failed { error } = replica.state {
                        reports.failures.insert((view, revision), error);
                    }
                }
                Report::Replica { worker, view, revision, replica } => {
                    reports.replicas.insert(((view, revision), worker), replica);
                }
                Report::Draining { worker } => _ = reports.draining_workers.insert(worker),
            }
        }
        reports
    }
}

impl Reports {
    pub fn get_replica(&self, view: &ViewDefinition, worker: LeaseId) -> &Replica {
        static UNREPORTED: Replica =
            Replica { state: ViewState::Hydrating, restart_cause: None, needs_writer: false };
        self.replicas.get(&(view.get_id(), worker)).unwrap_or(&UNREPORTED)
    }

    pub fn get_failure(&self, view: &ViewDefinition) -> Option<&str> {
        self.failures.get(&view.get_id()).map(String::as_str)
    }

    pub fn has_failures(&self) -> bool {
        !self.failures.is_empty()
    }

    pub fn iter_replicas(&self, view: &ViewDefinition) -> impl Iterator<Item = &Replica> {
        let id = view.get_id();
        self.replicas.range((id, LeaseId(0))..=(id, LeaseId(u64::MAX))).map(|(_, replica)| replica)
    }

    pub fn retain_workers(&mut self, workers: &BTreeSet<LeaseId>) {
        self.replicas.retain(|(_, worker), _| workers.contains(worker));
    }
}

pub(crate) async fn read_reports(client: &Client, cluster: &str) -> Result<Vec<Report>> {
    read_records(client, &get_replicas_table_spec(cluster).name).await
}

/// Returns the reports of `cluster` on the views whose outputs are `outputs`.
pub(crate) async fn read_view_reports(
    client: &Client,
    cluster: &str,
    outputs: &BTreeSet<CollectionId>,
) -> Result<Vec<Report>> {
    let is_selected =
        |it: &Report| matches!(it, Report::Replica { view, .. } if outputs.contains(view));
    let mut reports = Vec::new();
    let visit =
        |row: Row<'_>| reports.extend(decode_records([row]).into_iter().filter(is_selected));
    scan_table(client, &get_replicas_table_spec(cluster).name, KeyRange::all(), visit).await?;
    Ok(reports)
}

/// Returns the key of the rows of `worker`.
pub(crate) fn encode_worker_key(worker: LeaseId) -> Vec<u8> {
    format!("{:020}", worker.0).into_bytes()
}

/// Returns the key of the row that records the final failure of the replacement `view`.
pub(crate) fn encode_failure_key(view: &ViewDefinition) -> Vec<u8> {
    format!("failure/{}/{}", view.output.id.0, view.revision).into_bytes()
}
