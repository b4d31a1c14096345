//! Failures that systems of this kind have had, each provoked on real processes.
//! `docs/guarantees.md` lists the scenarios.

#[path = "../common/mod.rs"]
mod common;

mod commits;
mod disks;
mod fitness;
mod founders;
mod fuzz;
mod grey;
mod holds;
mod leases;
mod load;
mod routing;
mod store;
mod subscribers;
mod upgrades;
