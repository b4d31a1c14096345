//! Runs the services as real processes under load and faults, and checks what they answer.
//!
//! Each scenario starts its own store on loopback and returns a report. The end-to-end tests run
//! the same scenarios at a smaller size.

pub mod api;
mod fleet;
mod latency;
pub mod replicas;
pub mod restarts;
pub mod transfers;
pub mod views;

pub use fleet::{Fleet, SessionStub, connect_session};
pub use latency::Latency;
