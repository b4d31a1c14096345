//! The controller, worker and session processes, with the built-in operators as their workload.

mod memory_limit;

use std::sync::{Arc, LazyLock};

use jovial_client::{Error, Result, Rows, Timestamp, split_collection_name};
use jovial_dataflow::{MemoryBudget, Operator, OperatorDataflow};
pub use jovial_reconciler::*;
pub use jovial_session::{SessionOptions, TraceExporter, register_session_metrics, run_session};

static MEMORY_BUDGET: LazyLock<Arc<MemoryBudget>> =
    LazyLock::new(|| Arc::new(memory_limit::create_budget()));

/// No operator is recursive.
const STACK_BYTES: usize = 256 << 10;
/// What a view takes besides its dataflow: its thread's stack and heap, and its listen's buffers.
const VIEW_OVERHEAD_BYTES: usize = 1 << 20;

/// The workload whose plans are `count`, `sum`, `union` and `join`. All its dataflows in a process
/// share one memory budget.
pub struct OperatorWorkload;

impl Workload for OperatorWorkload {
    fn validate_plan(&self, plan: &str, input_count: usize) -> Result<()> {
        let min_input_count = plan.parse::<Operator>()?.get_min_input_count();
        if input_count < min_input_count {
            return Err(Error::invalid(format!(
                "{plan} needs at least {min_input_count} inputs: input_count={input_count}"
            )));
        }
        Ok(())
    }

    fn build_dataflow(&self, view: &ViewDefinition) -> Result<Box<dyn Dataflow>> {
        let budget = Arc::clone(&MEMORY_BUDGET);
        let (tenant, _) = split_collection_name(&view.output.name)?;
        let mut dataflow =
            OperatorDataflow::with_tenant(view.plan.parse()?, view.inputs.len(), budget, tenant)
                .with_view_id(u128::from(view.output.id.0) << 64 | u128::from(view.revision));
        dataflow.reserve_overhead(VIEW_OVERHEAD_BYTES)?;
        Ok(Box::new(OperatorAdapter { dataflow, error: None }))
    }

    fn has_row_free_messages(&self) -> bool {
        true
    }

    fn get_stack_bytes(&self) -> Option<usize> {
        Some(STACK_BYTES)
    }

    fn get_input_buffer_bytes(&self) -> Option<usize> {
        Some(memory_limit::read_input_buffer_bytes())
    }
}

struct OperatorAdapter {
    dataflow: OperatorDataflow,
    error: Option<Error>,
}

impl Dataflow for OperatorAdapter {
    fn insert_rows(&mut self, input_index: usize, timestamp: Timestamp, rows: &Rows) {
        self.dataflow.insert_rows(input_index, timestamp, rows);
    }

    fn advance_to(&mut self, upper: Timestamp) -> Vec<(Timestamp, Rows)> {
        self.dataflow.advance_to(upper).unwrap_or_else(|error| {
            self.error = Some(error);
            Vec::new()
        })
    }

    fn check_output(&self) -> Result<()> {
        self.error.clone().map_or_else(|| self.dataflow.check_insertions(), Err)
    }

    fn create_canceller(&self) -> Option<Box<dyn FnOnce() + Send + Sync>> {
        Some(Box::new(self.dataflow.create_canceller()))
    }
}

#[cfg(doctest)]
#[doc = include_str!("../../../../docs/embedding.md")]
struct EmbeddingGuide;
