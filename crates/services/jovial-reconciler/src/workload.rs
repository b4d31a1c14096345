//! What an embedding program supplies.

use std::io;
use std::time::Duration;

use futures::future::LocalBoxFuture;
use jovial_client::{Error, Lease, LeaseOptions, OwnerKind, Result, Rows, Timestamp};

use crate::ViewDefinition;

/// The meaning of a view's `plan`. No method may block.
pub trait Workload: Send + Sync + 'static {
    /// Fails with `invalid` unless the workload can run `plan` over `input_count` inputs. The other
    /// methods get only views that have passed it.
    fn validate_plan(&self, plan: &str, input_count: usize) -> Result<()>;

    /// Builds the dataflow of `view`, with empty inputs. Called on the thread that then runs it.
    fn build_dataflow(&self, view: &ViewDefinition) -> Result<Box<dyn Dataflow>>;

    /// Returns the relative cost of `view`. The controller balances the sum of it over workers.
    fn estimate_load(&self, _view: &ViewDefinition) -> u32 {
        1
    }

    /// Returns whether the messages of a [`Dataflow`]'s errors and panics never quote a row. A view's cause
    /// has them only then, since it is logged and stored where the erasure of its tenant does not remove it.
    /// A panic's message without arguments is always kept.
    fn has_row_free_messages(&self) -> bool {
        false
    }

    /// Returns the stack size of a dataflow's thread, or `None` for the standard library's default.
    fn get_stack_bytes(&self) -> Option<usize> {
        None
    }

    /// Returns the memory for the input pages that all views of a worker fetch ahead, or `None` for no
    /// limit. Beyond it, each view has one page, and a dataflow must not keep the [`Rows`] that it gets.
    fn get_input_buffer_bytes(&self) -> Option<usize> {
        None
    }

    /// Runs `task`, which builds and drives one dataflow. By default it gets a thread of its own.
    fn spawn_dataflow(&self, task: DataflowTask) -> io::Result<()> {
        let mut thread = std::thread::Builder::new().name("dataflow".into());
        if let Some(stack_bytes) = self.get_stack_bytes() {
            thread = thread.stack_size(stack_bytes);
        }
        thread.spawn(move || futures::executor::block_on(task())).map(drop)
    }
}

/// The workload of a process that defines views for the workers of another. It accepts any plan, so
/// one that those workers refuse makes a failed view.
pub struct ExternalWorkload;

impl Workload for ExternalWorkload {
    fn validate_plan(&self, _plan: &str, _input_count: usize) -> Result<()> {
        Ok(())
    }

    fn build_dataflow(&self, _view: &ViewDefinition) -> Result<Box<dyn Dataflow>> {
        Err(Error::invalid("an external workload has no dataflows"))
    }
}

/// Creates the future that runs one dataflow. The future needs no runtime, and may block.
pub type DataflowTask = Box<dyn FnOnce() -> LocalBoxFuture<'static, ()> + Send>;

/// The incremental computation of one view. It has its own thread, so its methods may block.
///
/// The output at a timestamp must be a function of the inputs' contents at that timestamp, and
/// empty for empty inputs. A replacement worker relies on that to continue another's output.
pub trait Dataflow {
    /// Adds updates to one input. `timestamp` is at or above the last `upper`.
    fn insert_rows(&mut self, input_index: usize, timestamp: Timestamp, rows: &Rows);

    /// Declares the inputs complete below `upper`, and returns the new output updates below it.
    /// Not called while the inputs have no updates.
    fn advance_to(&mut self, upper: Timestamp) -> Vec<(Timestamp, Rows)>;

    /// Called after each [`Self::advance_to`]. An error means that the output cannot be computed,
    /// as after an overflow. The worker then discards that output and the dataflow, and refuses
    /// reads of the view until a new dataflow succeeds at a later timestamp. After `overloaded`,
    /// it instead resumes the view with a new dataflow, and loses no timestamp.
    fn check_output(&self) -> Result<()> {
        Ok(())
    }

    /// Returns a function that the worker calls, on another thread, once it no longer needs this
    /// dataflow. One whose calls can block uses it to return early, and so to release its memory.
    fn create_canceller(&self) -> Option<Box<dyn FnOnce() + Send + Sync>> {
        None
    }
}

/// The identity and the lease of a controller or a worker.
#[derive(Clone, Debug)]
pub struct ProcessOptions {
    /// The compute cluster.
    pub cluster: String,
    /// The name that lists of leases and holds show.
    pub name: String,
    /// How long after a crash the process is replaced.
    pub lease_duration: Duration,
}

/// With the 20 s for which holds outlive the last renewal, this releases a hung process's holds
/// within 30 s.
const WATCHDOG_TIMEOUT: Duration = Duration::from_secs(5);

impl ProcessOptions {
    pub(crate) fn to_lease_options(&self, kind: OwnerKind) -> LeaseOptions {
        let mut options = LeaseOptions::new(kind, &self.name);
        options.cluster = Some(self.cluster.clone());
        options.duration = self.lease_duration;
        options.watchdog = Some(WATCHDOG_TIMEOUT);
        options
    }
}

/// Resets the watchdog until `lease` ends. Poll it from the task of the main loop, so that it stops
/// when that loop hangs.
pub(crate) async fn reset_watchdog_until_ended(lease: &Lease) {
    loop {
        lease.reset_watchdog();
        if tokio::time::timeout(WATCHDOG_TIMEOUT / 10, lease.wait_until_ended()).await.is_ok() {
            return;
        }
    }
}
