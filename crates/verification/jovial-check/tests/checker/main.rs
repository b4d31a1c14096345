//! The checker accepts correct histories, and finds a planted violation of each promise.

mod builder;
mod format;
mod generated;
mod planted;
mod streams;
