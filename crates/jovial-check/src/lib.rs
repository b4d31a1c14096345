//! Records what clients send and receive, and checks the record against the store's promises.
//!
//! This crate depends on no other crate of the workspace, so that a bug in the system cannot hide
//! behind the same bug in the checker.

pub mod history;
