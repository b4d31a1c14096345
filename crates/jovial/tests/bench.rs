//! `jovial bench` and `jovial demo`, on real processes.

mod common;

use std::path::Path;
use std::process::Command;
use std::time::{Duration, SystemTime};

use common::{Running, TestCluster, create_command, run_command, wait_until};
use jovial_cluster::{ReservedPort, Signal};
use serde_json::Value;
use tempfile::NamedTempFile;

const WORKLOAD: &str = concat!(env!("CARGO_MANIFEST_DIR"), "/../../workloads/small.toml");

fn create_bench_command(work_directory: &Path, overrides: &[&str]) -> Command {
    let mut command = create_command(&["bench", WORKLOAD]);
    command.arg("--work-dir").arg(work_directory);
    command.args(overrides.iter().flat_map(|assignment| ["--set", assignment]));
    command
}

/// Runs the small workload, and returns its report. Checks that it left no file behind.
#[track_caller]
fn run_workload(overrides: &[&str]) -> Value {
    run_workload_with_page(overrides).0
}

/// Like [`run_workload`], and also returns the HTML report.
#[track_caller]
fn run_workload_with_page(overrides: &[&str]) -> (Value, String) {
    let (directory, page_file) = (tempfile::tempdir().unwrap(), NamedTempFile::new().unwrap());
    let mut command = create_bench_command(directory.path(), overrides);
    command.arg("--html").arg(page_file.path());
    let report = run_command(command, "").expect_success().remove(0);
    assert_eq!(directory.path().read_dir().unwrap().count(), 0);
    assert_complete(&report);
    (report, std::fs::read_to_string(page_file).unwrap())
}

#[track_caller]
fn assert_complete(report: &Value) {
    let collections = &report["workload"]["collections"];
    let collection_count = get_count(&collections["tables"]) + get_count(&collections["sources"]);
    assert!(get_count(&report["collections_audited"]) > collection_count);
    assert_eq!(report["collections_not_audited"], 0);
    assert_eq!(report["violations"], 0);
    assert_eq!(report["failed_operations"], 0, "{}", report["failures_by_kind"]);
    assert!(report["commit_to_visible_ms"]["max"].as_f64().unwrap() > 0.0);
}

fn get_count(value: &Value) -> u64 {
    value.as_u64().unwrap()
}

fn format_fault(at_secs: u32, duration_secs: u32, action: &str, role: &str) -> String {
    format!(
        "{{at_secs = {at_secs}, duration_secs = {duration_secs}, action = '{action}', role = '{role}'}}"
    )
}

#[test]
fn report_every_field_of_run_with_burst_churn_and_tls() {
    let report = run_workload(&[
        "duration_secs=4",
        "topology.tls=true",
        "churn.worker_exits_per_sec=2",
        "bursts=[{at_secs = 2, duration_secs = 2, rate_multiplier = 3, hot_tenant_rotation = 5}]",
        "large_table={rows = 5000, read_fraction = 0.2, scan = true}",
    ]);
    for latency in [
        "commit_ms",
        "read_ms",
        "append_ms",
        "commit_to_visible_ms",
        "commit_to_rows_ms",
        "append_with_rows_ms",
        "range_read_with_rows_ms",
    ] {
        let values =
            ["p50", "p99", "p999", "max"].map(|key| report[latency][key].as_f64().unwrap());
        assert!(values[0] > 0.0 && values.is_sorted(), "{latency}: {values:?}");
    }
    for field in [
        "table_writes_per_sec",
        "worst_window_p99_ms",
        "bystander_p99_ms",
        "longest_stall_ms",
        "frontier_messages_per_sec",
        "frontier_bytes_per_sec",
        "heartbeats_per_sec",
        "store_cpu_cores",
        "store_rss_bytes_max",
        "store_disk_bytes",
        "operations_checked",
    ] {
        assert!(report[field].as_f64().unwrap() > 0.0, "{field}");
    }
    assert_eq!((&report["holds"], &report["false_expirations"]), (&260.into(), &0.into()));
    assert!((850.0..1150.0).contains(&report["offered_table_writes_per_sec"].as_f64().unwrap()));
    let get_offered =
        |second: usize| get_count(&report["timeline"][second]["offered_table_writes_per_sec"]);
    assert!(get_offered(3) > 2 * get_offered(0));
}

#[test]
fn delay_links_between_zones_through_partition() {
    let fault = format!("faults=[{}]", format_fault(2, 1, "partition", "store"));
    let report = run_workload(&[
        "network={round_trip_ms = 20, zone_count = 3}",
        "topology.sessions=3",
        "reads.key_skew=2",
        &fault,
    ]);
    // A commit needs a replica in another zone.
    let round_trips = report["round_trips"]["commit"]["p50"].as_f64().unwrap();
    assert!(round_trips >= 1.0);
    assert!((20.0 * round_trips - report["commit_ms"]["p50"].as_f64().unwrap()).abs() < 1e-6);
    let counts = report["classes"].as_array().unwrap().iter();
    let counts: Vec<_> = counts.map(|class| get_count(&class["commit_ms"]["count"])).collect();
    let commit_count = get_count(&report["commit_ms"]["count"]);
    assert_eq!([&counts[..3], &counts[3..]].map(|it| it.iter().sum::<u64>()), [commit_count; 2]);
    assert!(get_count(&report["faults"][0]["other_zone_commit_ms"]["count"]) > 0);
    assert!(
        get_count(&report["range_read_with_rows_ms"]["count"])
            > 4 * get_count(&report["empty_range_read_ms"]["count"])
    );
    assert!(report["warnings"][0].as_str().unwrap().contains("at least 60 s"));
}

#[test]
fn fail_run_whose_audit_is_incomplete() {
    let (cluster, directory) = (TestCluster::start(1), tempfile::tempdir().unwrap());
    let mut command = cluster.create_command(&["bench", WORKLOAD, "--work-dir"]);
    let page_file = NamedTempFile::new().unwrap();
    command.arg(directory.path()).arg("--html").arg(page_file.path());
    for assignment in ["listens.tables=0", "topology.controllers=0"] {
        command.args(["--set", assignment]);
    }
    let bench = std::thread::spawn(|| run_command(command, ""));
    // Both sessions have resolved and preloaded their tables once the load writes a further row.
    let mut name = String::new();
    wait_until("the load has started", || {
        let tables = cluster.run(&["collection", "list"]);
        let mut names = tables.iter().filter_map(|table| table["name"].as_str());
        name = names.find(|name| name.ends_with("/table0")).unwrap_or_default().into();
        !name.is_empty() && cluster.run(&["read", &name])[0]["rows"].as_array().unwrap().len() > 10
    });
    cluster.run(&["collection", "drop", &name]);
    let finished = bench.join().unwrap();
    assert!(!finished.0.status.success());
    assert!(
        finished.get_stderr().contains("the final audit is incomplete"),
        "{}",
        finished.get_stderr()
    );
    let page = std::fs::read_to_string(page_file).unwrap();
    assert!(page.contains(r#"<p class="fail">Not verified: the final audit"#), "{page}");
    assert!(!page.contains(r#"class="pass""#), "{page}");
}

#[test]
fn check_every_operator_task_under_fault() {
    let fault = format!("faults=[{}]", format_fault(3, 2, "kill", "store"));
    let report = run_workload(&[
        "duration_secs=40",
        "topology.store_nodes=4",
        "operator={recreate_interval_ms = 400, move_interval_ms = 400, view_interval_ms = 1000, \
         backup_interval_ms = 1000, membership_interval_ms = 1000}",
        &fault,
    ]);
    for task in ["recreate", "access_recreated", "move", "membership", "view", "backup"] {
        assert!(get_count(&report["operator_tasks"][task]["completed"]) > 0, "{task}");
    }
}

#[test]
fn inject_every_store_fault() {
    let actions = ["kill", "pause", "partition", "wipe_disk", "rollback_disk"];
    let faults =
        (0..).zip(actions).map(|(index, action)| format_fault(1 + 4 * index, 2, action, "store"));
    let faults = format!("faults=[{}]", Vec::from_iter(faults).join(","));
    let (report, page) =
        run_workload_with_page(&["duration_secs=21", "topology.store_nodes=5", &faults]);
    assert!(page.contains(r#"<p class="pass">0 violations"#) && !page.contains("NaN"), "{page}");
    for (index, action) in actions.into_iter().enumerate() {
        let label = report["timeline"][2 + 4 * index]["faults"][0].as_str();
        assert_eq!(label, report["faults"][index]["description"].as_str());
        assert_eq!(report["faults"][index]["action"], action);
        // The fault is shaded in each of the four charts, and has a row in the table.
        let label = label.unwrap();
        assert_eq!(page.matches(&format!("<title>{label}</title></rect>")).count(), 4, "{page}");
        assert!(page.contains(&format!("<tr><td>{label}</td>")), "{page}");
    }
}

#[test]
fn replace_and_fence_silent_clients() {
    let faults = [
        format_fault(1, 24, "pause", "controller"),
        format_fault(1, 14, "partition", "worker"),
        format_fault(1, 14, "pause", "worker"),
        format_fault(1, 14, "partition", "session"),
        format_fault(20, 2, "kill", "session"),
        format_fault(20, 2, "kill", "worker"),
    ];
    let report = run_workload(&["duration_secs=28", &format!("faults=[{}]", faults.join(","))]);
    assert_eq!(
        (&report["fenced_calls_refused"], &report["fenced_calls_accepted"]),
        (&2.into(), &0.into())
    );
    assert_eq!((&report["hold_releases"], &report["false_expirations"]), (&1.into(), &0.into()));
    assert!(report["hold_release_secs_max"].is_number());
    assert_eq!(report["check"]["coverage"]["elections"], 3);
    assert_eq!(report["holds"], 390);
}

#[test]
fn keep_leases_through_faults_of_relays_and_of_nodes_behind_them() {
    let faults = [
        format_fault(1, 2, "kill", "relay"),
        format_fault(6, 8, "pause", "relay"),
        format_fault(9, 2, "kill", "relay"),
        format_fault(17, 2, "pause", "store"),
        format_fault(21, 2, "kill", "store"),
    ];
    let faults = format!("faults=[{}]", faults.join(","));
    let report =
        run_workload(&["duration_secs=25", "topology.relays=2", "topology.tls=true", &faults]);
    assert_eq!((&report["false_expirations"], &report["hold_releases"]), (&0.into(), &0.into()));
    assert!(report["relay_cpu_cores"].as_f64().unwrap() > 0.0);
    assert!(get_count(&report["relay_rss_bytes_max"]) > 0);
}

#[test]
fn make_commits_visible_with_and_without_client_threads() {
    for (thread_count, relay_count) in [(0, 0), (0, 1), (1, 1)] {
        let report = run_workload(&[
            "duration_secs=2",
            &format!("topology.store_arguments=['--client-threads={thread_count}']"),
            &format!("topology.relays={relay_count}"),
        ]);
        assert!(report["frontier_messages_per_sec"].as_f64().unwrap() > 0.0);
    }
}

#[test]
fn exclude_killed_controller_from_later_visibility() {
    let fault = format!("faults=[{}]", format_fault(1, 1, "kill", "controller"));
    let report = run_workload(&["duration_secs=10", &fault]);
    assert!(report["timeline"][9]["p99_ms"].is_number());
    assert_eq!(report["hold_releases"], 1);
}

#[test]
fn merge_parts_from_network_and_from_directories() {
    let (cluster, directory) = (TestCluster::start(3), tempfile::tempdir().unwrap());
    let format_path = |name: &str| directory.path().join(name).display().to_string();
    let port = ReservedPort::new().unwrap();
    let (address, html_path) = (port.get_address(), format_path("report.html"));
    let merge = cluster.spawn(&["bench", "merge", "--listen", &address]);
    let start_at =
        humantime::format_rfc3339(SystemTime::now() + Duration::from_secs(2)).to_string();
    let parts = ["1", "2"].map(|number| {
        let mut command = cluster.create_command(&["bench", WORKLOAD, "--start-at", &start_at]);
        command.args(["--set", "name=<b>&", "--set", "warmup_secs=10", "--set", "duration_secs=2"]);
        command.args(["--part", &format!("{number}/2"), "--send-to", &address]);
        command.args(["--output-dir", &format_path(number)]);
        Running::spawn(command)
    });
    let report = merge.read_line();
    parts.into_iter().for_each(|mut part| assert!(part.wait_for_exit().success()));
    assert_complete(&report);
    assert!(report["clock_error_ms"].as_f64().unwrap() > 0.0);

    let merged = cluster.run(&[
        "bench",
        "merge",
        &format_path("2"),
        &format_path("1"),
        "--html",
        &html_path,
    ]);
    assert_eq!(merged[0]["commit_to_visible_ms"], report["commit_to_visible_ms"]);
    assert!(std::fs::read_to_string(html_path).unwrap().contains("<h1>&lt;b&gt;&amp;</h1>"));
    let mut built =
        jovial_bench::Report::build(&["1", "2"].map(|it| format_path(it).into())).unwrap();
    built.timeline.iter_mut().for_each(|entry| entry.store_rss_bytes_max = 1 << 30);
    built.timeline[1].store_rss_bytes_max = 0;
    let page = built.render_html();
    assert!(page.contains(r#"<p class="pass">0 violations"#));
    assert!(page.contains("largest node at 0 s") && !page.contains("largest node at 1 s"));
    (built.failure_ms.count, built.commit_ms.count) = (5, 10);
    assert!(
        built.render_html().contains(r#"</h1><p class="warning">5 of 10 measured commits failed"#)
    );
    built.collections_not_audited = 1;
    assert!(built.render_html().contains(r#"<p class="fail">Not verified: the final audit"#));
    let incomplete = cluster.run_with_input(&["bench", "merge", &format_path("1")], "");
    assert!(incomplete.expect_error("invalid").contains("parts 1 to 2"));
}

/// Returns the number of processes that log to a file in `directory`.
fn count_processes(directory: &Path) -> usize {
    let entries = std::fs::read_dir("/proc").unwrap().flatten();
    let logs = entries.filter_map(|entry| entry.path().join("fd/2").read_link().ok());
    logs.filter(|log| log.starts_with(directory)).count()
}

#[test]
fn clean_up_after_interrupt() {
    let directory = tempfile::tempdir().unwrap();
    let fault = format!("faults=[{}]", format_fault(0, 600, "pause", "controller"));
    let overrides = ["duration_secs=600", "churn.worker_exits_per_sec=0", &fault];
    let mut bench = Running::spawn(create_bench_command(directory.path(), &overrides));
    // 3 nodes, 7 clients and the paused controller's successor.
    wait_until("the fault has started", || count_processes(directory.path()) == 11);
    bench.send_signal(Signal::SIGINT);
    assert!(!bench.wait_for_exit().success());
    assert_eq!(count_processes(directory.path()), 0);
    assert_eq!(directory.path().read_dir().unwrap().count(), 0);
}

#[test]
fn refuse_bad_arguments_before_starting() {
    let cases: [(&[&str], &str); 5] = [
        (&["missing.toml"], "cannot read workload missing.toml"),
        (&[WORKLOAD, "--set", "topology.node=1"], "unknown field `node`"),
        (&[WORKLOAD, "--report", "missing/report.json"], "cannot write missing/report.json"),
        (&[WORKLOAD, "--part", "3/2", "--start-at", "0"], "1 <= I <= N"),
        (&[WORKLOAD, "--part", "1/2", "--start-at", "0"], "needs --store"),
    ];
    for (arguments, expected) in cases {
        let finished = run_command(create_command(&[&["bench"], arguments].concat()), "");
        let message = finished.expect_error("invalid");
        assert!(message.contains(expected), "expected {expected:?} in {message:?}");
    }
}

#[test]
fn run_demo() {
    let finished = run_command(create_command(&["demo"]), "");
    let report = finished.expect_success().remove(0);
    assert_complete(&report);
    assert_eq!(report["fenced_calls_refused"], 2);
    assert!(finished.get_stderr().contains("the view was right at every step"));
}
