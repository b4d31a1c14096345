//! Seeded generators of a workload's collections, arrivals and rows. They do no I/O.

mod arrivals;
mod layout;
mod rows;
mod tables;

use std::hash::BuildHasher;

use rand::SeedableRng;
use rand::rngs::SmallRng;

pub use arrivals::{Arrivals, Phase, list_phases};
pub use layout::{Layout, format_cluster_name};
pub use rows::{GeneratedRow, KEY_BYTES, RowGenerator, encode_key, encode_rows};
pub use tables::TableSampler;

/// Returns a generator for `purpose` and `index` that is independent of all others of `seed`.
pub fn create_rng(seed: u64, purpose: &str, index: u64) -> SmallRng {
    SmallRng::seed_from_u64(rustc_hash::FxBuildHasher.hash_one((seed, purpose, index)))
}

/// Returns the Zipf weight of the zero-based `rank`.
fn compute_zipf_weight(rank: u32, skew: f64) -> f64 {
    f64::from(rank + 1).powf(-skew)
}
