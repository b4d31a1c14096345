//! The controller and the worker of a compute cluster, for any [`Workload`].
//!
//! A *view* is a source whose contents at every readable timestamp are a function of its inputs'
//! contents at that timestamp. The processes share nothing but the store:
//!
//! 1. [`create_views`] adds a definition to the table `system/views`.
//! 2. The cluster's controller ([`run_controller`]) holds the view's inputs where the view would
//!    resume. The elected one writes the definition and a live worker for each replica to the table
//!    `system/assignments.CLUSTER`, under its epoch.
//! 3. Each such worker ([`run_worker`]) listens to the inputs, runs the workload's [`Dataflow`], and
//!    appends the result through the output's shared write handle. It records the replica's state
//!    in the table `system/replicas.CLUSTER`, for [`list_view_statuses`].
//!
//! Correctness does not depend on the controller. Every worker computes the same updates for a
//! timestamp, and compare-and-append accepts them once.

mod catalog;
mod cluster;
mod controller;
mod copies;
mod creation_hold;
mod definition;
mod drops;
pub mod metrics;
mod mirror;
mod outlines;
mod replacement;
mod replica;
mod restore_record;
mod retry;
mod status;
mod succession;
mod tenants;
mod view_state;
mod worker;
mod workload;

pub use catalog::{
    DefinitionHistory, ViewSpec, create_resolved_views, create_views, define_views, ensure_table,
    list_assignments, list_views, repair_views,
};
pub use cluster::{ClusterStatus, list_clusters, set_issued_replica_count, set_replica_count};
pub use controller::run_controller;
#[doc(hidden)]
pub use copies::{CopyRecord, add_copies, read_view_origins};
pub use definition::{
    Assignment, CollectionReference, SYSTEM_TENANT, Succession, ViewDefinition, decode_definitions,
};
pub use drops::{DropMode, drop_collections, drop_resolved_view, drop_view};
pub use replacement::{
    begin_issued_replacement, begin_replacement, replace_view, wait_for_replacement,
};
pub use replica::ViewState;
#[doc(hidden)]
pub use restore_record::{RESTORE_RECORDS_TABLE_NAME, RestoreRecord, read_restore_records};
pub use retry::{retry_transient, serve_under_leases};
pub use status::report_status;
pub use tenants::{drop_resolved_tenant, drop_tenant};
pub use tokio_util::sync::CancellationToken;
pub use view_state::{ViewStatus, list_upstream_view_statuses, list_view_statuses};
pub use worker::run_worker;
pub use workload::{Dataflow, DataflowTask, ExternalWorkload, ProcessOptions, Workload};
