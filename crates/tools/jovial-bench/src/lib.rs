//! The benchmark: runs a [`Workload`] on real processes, injects its faults, records every
//! operation and reports what it measured. `docs/benchmark.md` is the manual.
//!
//! [`run_part`] is the launcher. It starts each session, controller and worker as a process that
//! calls [`run_client_process`]. Each process writes a history for the checker and a file of
//! measurements, and [`Report::build`] analyzes those files after the run, so that the analysis
//! takes no time from the load.

mod clock;
mod generator;
mod history;
mod measurement;
mod peak;
mod process;
mod protocol;
mod record;
mod report;
mod run;
mod transfer;
pub mod workload;

pub use peak::{PeakSearch, Trial};
pub use process::run_client_process;
pub use record::{Part, Slot, Target, TaskCounts};
pub use report::{ClassReport, FaultReport, HopReport, Latency, PathReport, Report, TimelineEntry};
pub use run::{Network, RunOptions, run_part};
pub use transfer::{receive_parts, send_part};
pub use workload::Workload;
