//! The controller, worker and session processes.
