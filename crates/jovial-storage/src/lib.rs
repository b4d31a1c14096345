//! The storage engine for collection data and checkpoints.
