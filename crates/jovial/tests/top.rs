//! `jovial top`.

mod common;

use std::sync::atomic::{AtomicBool, Ordering};
use std::time::Duration;

use common::{TestCluster, wait_for};
use jovial_client::{Client, ClientConfig, CollectionSpec, LeaseOptions, OwnerKind, Timestamp};
use jovial_net::Role;
use serde_json::{Value, json};

fn format_commit(table: &str, value_bytes: usize) -> String {
    json!({"writes": [{"table": table, "key": "k", "value": "v".repeat(value_bytes)}]}).to_string()
}

/// Runs `check` while `step` is repeated on another thread.
fn run_under_load(step: impl Fn() + Sync, check: impl FnOnce()) {
    let is_done = AtomicBool::new(false);
    let result = std::thread::scope(|scope| {
        scope.spawn(|| {
            while !is_done.load(Ordering::Relaxed) {
                step();
            }
        });
        let result = std::panic::catch_unwind(std::panic::AssertUnwindSafe(check));
        is_done.store(true, Ordering::Relaxed);
        result
    });
    result.unwrap_or_else(|panic| std::panic::resume_unwind(panic));
}

/// Returns the first report whose first row is `name`, with each of `fields` above 0.
fn wait_for_first_row(
    cluster: &TestCluster,
    options: &[&str],
    name: &str,
    fields: &[&str],
) -> Value {
    wait_for(&format!("{name} to lead top {options:?} with {fields:?}"), || {
        let report = cluster.run(&[&["top"], options].concat()).remove(0);
        let row = &report["rows"][0];
        let is_expected =
            row["name"] == name && fields.iter().all(|it| row[it].as_f64() > Some(0.0));
        is_expected.then_some(report)
    })
}

#[test]
fn name_the_busiest_among_many_tenants_and_report_a_missing_node() {
    let mut cluster = TestCluster::start(3);
    let names = Vec::from_iter((0..600).map(|index| format!("t{index}/rows")));
    let names = Vec::from_iter(names.iter().map(String::as_str));
    cluster.run(&[&["collection", "create", "t417/other"], &names[..]].concat());
    let commit_and_read = || {
        let others = names.iter().step_by(20).map(|name| format_commit(name, 10));
        let lines = others.flat_map(|line| [line, format_commit("t417/rows", 1000)]);
        cluster.run_with_input(&["commit"], Vec::from_iter(lines).join("\n")).expect_success();
        cluster.run(&["read", "t417/rows"]);
    };
    run_under_load(commit_and_read, || {
        let fields = ["writes_per_sec", "read_bytes_per_sec", "latency_secs", "load_share"];
        let report = wait_for_first_row(&cluster, &["--limit=2"], "t417", &fields);
        assert!(report["rows"].as_array().unwrap().len() <= 2, "{report}");
        assert_eq!(report["missing_nodes"], json!({}));
        wait_for_first_row(&cluster, &["--by=collection"], "t417/rows", &fields);
        wait_for_first_row(&cluster, &["--by=collection", "--tenant=t20"], "t20/rows", &[]);
    });
    cluster.run_with_input(&["top", "--limit=0"], "").expect_error("invalid");
    cluster.nodes[2].kill();
    let report = cluster.run(&["top"]).remove(0);
    assert_eq!(report["missing_nodes"].as_object().unwrap().len(), 1, "{report}");
}

#[test]
fn show_the_refusals_of_a_quota() {
    let cluster = TestCluster::start(1);
    cluster.run(&["collection", "create", "limited/rows"]);
    cluster.run(&["tenant", "set-quota", "limited", "--write-rate=1KB"]);
    let commit = || {
        cluster.run_with_input(&["commit", "--timeout=1s"], format_commit("limited/rows", 5000));
    };
    run_under_load(commit, || {
        wait_for_first_row(&cluster, &["--sort=refusals"], "limited", &["refusals_per_sec"]);
    });
}

#[tokio::test(flavor = "multi_thread")]
async fn show_the_lag_of_a_source_without_a_writer() {
    let cluster = TestCluster::start(1);
    let client = Client::connect(ClientConfig::new(cluster.addresses())).await.unwrap();
    let lease = client.open_lease(LeaseOptions::new(OwnerKind::Client, "test")).await.unwrap();
    let hour_ago = client.get_timestamp().await.unwrap() - Duration::from_secs(3600);
    for (name, upper) in [("acme/stalled", hour_ago), ("acme/offsets", Timestamp(5))] {
        let source = client.create_collections(&[CollectionSpec::source(name)]).await.unwrap();
        let writer = lease.open_writer(&source[0]).await.unwrap();
        writer.begin_append().compare_and_append(writer.upper(), upper).await.unwrap();
    }
    let report = wait_for_first_row(
        &cluster,
        &["--by=collection", "--sort=lag"],
        "acme/stalled",
        &["lag_secs"],
    );
    assert!(report["rows"][0]["lag_secs"].as_f64() >= Some(3600.0), "{report}");
    assert!(
        report["total"]["lag_secs"].as_f64() < Some(7200.0),
        "offsets count as a lag: {report}"
    );
}

#[test]
fn show_a_tenant_only_its_own_activity() {
    let cluster = TestCluster::start_with(1, |options| options.is_tls_enabled = true);
    cluster.run(&["collection", "create", "acme/rows", "acme2/rows"]);
    let run_top = |role: Role, options: &[&str]| {
        let directory = cluster.issue_credential(&role.to_string().replace(':', "-"), &role);
        let option = format!("--tls-dir={}", directory.unwrap().unwrap().display());
        cluster.run_with_input(&[&["top", &option], options].concat(), "")
    };
    let tenant = Role::Tenant { tenant: "acme".into() };
    let commit = || {
        let lines = ["acme/rows", "acme2/rows", "acme2/rows"].map(|it| format_commit(it, 10));
        cluster.run_with_input(&["commit"], lines.join("\n")).expect_success();
    };
    run_under_load(commit, || {
        for (option, expected_name) in [("--by=tenant", "acme"), ("--by=collection", "acme/rows")] {
            let report = wait_for("the tenant's activity", || {
                let report = run_top(tenant.clone(), &[option]).expect_success().remove(0);
                (report["total"]["writes_per_sec"].as_f64() > Some(0.0)).then_some(report)
            });
            let [row] = &report["rows"].as_array().unwrap()[..] else { panic!("{report}") };
            assert_eq!(row["name"], expected_name);
            assert_eq!(row["writes_per_sec"], report["total"]["writes_per_sec"]);
        }
    });
    run_top(tenant, &["--tenant=acme2"]).expect_error("denied");
    run_top(Role::Worker, &[]).expect_error("denied");
}
