//! The timing of links between processes, for clients and nodes alike.
//!
//! Nothing here performs I/O or reads a clock. A time is a `Duration` since any fixed origin.
#![warn(missing_docs)]

mod failure_detector;
mod fair_queue;
mod scheduler;

pub use failure_detector::{FailureDetector, RunningClock};
pub use fair_queue::FairQueue;
pub use scheduler::{LinkScheduler, MAX_WRITE_DELAY, WriteBudget, WriteClass};
