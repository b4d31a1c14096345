//! Failures that systems of this kind have had, each provoked on real processes.
//! `docs/guarantees.md` lists the scenarios.

#[path = "../common/mod.rs"]
mod common;

mod commits;
mod disks;
mod fitness;
mod fuzz;
mod grey;
mod holds;
mod initial_voters;
mod leases;
mod load;
mod routing;
mod store;
mod subscribers;
mod upgrades;
