//! Small models of the store's protocols, which `stateright` checks exhaustively.
//!
//! Each model lists the rules that its safety rests on. Its tests show that no reachable state is
//! unsafe, that the protocol can finish, and that removing any one rule yields a counterexample.
//! `cargo test -p jovial-model -- --nocapture` prints the state counts and the counterexamples.
//!
//! A Raft group is one atomic state machine in all models but `disk_recovery`, and the timeline is
//! one register in all but `timeline`.
#![cfg(test)]

mod closing;
mod commit;
mod conditional;
mod disk_recovery;
mod explore;
mod fencing;
mod ordering;
mod timeline;
