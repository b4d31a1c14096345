//! The scenarios of `jovial-services-bench`, at a size that fits two cores.

use std::path::Path;
use std::time::Duration;

use jovial_services_bench::api::Interface;
use jovial_services_bench::{api, restarts, transfers, views};

const EXECUTABLE: &str = env!("CARGO_BIN_EXE_jovial");

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn match_recomputation_while_workers_are_replaced() {
    let options = views::Options {
        nodes: 3,
        clusters: 2,
        workers: 2,
        sessions: 2,
        views: 20,
        writes_per_sec: 200.0,
        duration: Duration::from_secs(10),
        worker_exit_interval: Duration::from_secs(1),
        controller_fault: None,
        seed: 1,
    };
    let report = views::run_scenario(Path::new(EXECUTABLE), &options).await.unwrap();
    assert!(report.violations.is_empty(), "{report:#?}");
    assert!(report.checked_view_count > options.views, "{report:#?}");
    assert!(report.commit_to_view_ms.max.is_finite(), "{report:#?}");
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn apply_each_transfer_once_while_sessions_and_nodes_are_killed() {
    let options = transfers::Options {
        nodes: 3,
        sessions: 5,
        accounts: 3,
        duration: Duration::from_secs(12),
        session_kill_interval: Duration::from_millis(300),
        node_kill_interval: Duration::from_secs(6),
        seed: 1,
    };
    let report = transfers::run_scenario(Path::new(EXECUTABLE), &options).await.unwrap();
    assert!(report.violations.is_empty(), "{report:#?}");
    assert!(report.min_transfers_per_session > 0, "{report:#?}");
    assert!(report.checked_snapshot_count > 0, "{report:#?}");
}

/// The scenario fails unless the write is atomic and the read is complete.
#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn commit_large_write_through_each_interface() {
    for interface in [Interface::Append, Interface::Grpc, Interface::Http, Interface::Cli] {
        let options = api::Options {
            interface,
            large_mib: 24,
            row_bytes: 1024,
            small_calls: 10,
            python_script: Default::default(),
        };
        let report = api::run_scenario(Path::new(EXECUTABLE), &options).await.unwrap();
        assert!(report.bystander_commit_ms.max.is_finite(), "{report:#?}");
    }
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn resume_after_each_restart() {
    let options = restarts::Options { rows: 10_000 };
    let timings = restarts::run_scenario(Path::new(EXECUTABLE), &options).await.unwrap();
    assert!(timings.contains_key("store_killed_to_view_read"), "{timings:?}");
}
