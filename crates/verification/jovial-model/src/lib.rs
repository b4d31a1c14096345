//! Small models of the store's protocols, which the tests check exhaustively.
//!
//! Each model lists the rules that its safety rests on. Its tests show that no reachable state is
//! unsafe, that the protocol can finish, and that removing any one rule yields a counterexample.
//! `docs/models.md` says what each model covers, and what none does.
#![cfg(test)]

mod advances;
mod attempts;
mod commit;
mod conditional;
mod coordinator;
mod disk_recovery;
mod eviction;
mod explore;
mod feeds;
mod fencing;
mod forced_recovery;
mod gateways;
mod histories;
mod holds;
mod hubs;
mod locks;
mod mirrors;
mod moves;
mod origins;
mod partition_log;
mod promises;
mod property;
mod reads;
mod replication;
mod streams;
mod timeline;
mod trailing_holds;
mod votes;
mod witnesses;

/// Returns whether the set `mask` has the element `index`.
fn contains_bit(mask: u8, index: usize) -> bool {
    mask >> index & 1 == 1
}
