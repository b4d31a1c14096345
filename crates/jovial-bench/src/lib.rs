//! Workloads, fault injection and history recording.
