//! Runs the library's examples.

// Their `main` functions are not called.
#![allow(dead_code)]

#[path = "../../../jovial-client/examples/copy_table.rs"]
mod copy_table;
#[path = "../../../jovial-client/examples/handover.rs"]
mod handover;
#[path = "../../../jovial-client/examples/transfer.rs"]
mod transfer;

use crate::common::TestCluster;
use crate::{build_config, within_timeout};

#[tokio::test]
async fn run_each_example_twice() {
    let cluster = TestCluster::start(3);
    for _ in 0..2 {
        within_timeout(transfer::run_example(build_config(&cluster))).await.unwrap();
        within_timeout(copy_table::run_example(build_config(&cluster))).await.unwrap();
        within_timeout(handover::run_example(build_config(&cluster))).await.unwrap();
    }
}
