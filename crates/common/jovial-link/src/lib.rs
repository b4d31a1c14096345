//! The timing and the flow control of links between processes, for clients and nodes alike.
//!
//! Nothing here performs I/O or reads a clock. A time is a `Duration` since any fixed origin.
#![warn(missing_docs)]

mod batching;
mod chunk_queue;
mod credit_window;
mod failure_detector;
mod fair_queue;
mod keepalive;
mod scheduler;

pub use batching::{
    BatchPolicy, LoadMeter, MAX_ROUND_INTERVAL, MIN_OFFLOADED_ROUND_INTERVAL, MIN_PAUSE,
    ThreadTimes,
};
pub use chunk_queue::{ChunkQueue, Divisible};
pub use credit_window::{CreditWindow, MAX_SMALL_MESSAGE_BYTES};
pub use failure_detector::{FailureDetector, RunningClock};
pub use fair_queue::FairQueue;
pub use keepalive::{KEEPALIVE_INTERVAL, Keepalive};
pub use scheduler::{LinkScheduler, MAX_WRITE_DELAY, WriteClass};
