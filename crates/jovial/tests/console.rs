//! The HTTP port of nodes and services: probes, metrics and the web console.

mod common;

use std::time::{Duration, Instant};

use common::{TIMEOUT, TestCluster, wait_until};
use jovial_net::relay::{connect_to_relay, open_route, reach_relay};
use jovial_net::{Purpose, Role, Security};
use jovial_services_bench::connect_session;
use serde_json::Value;
use tokio::io::{AsyncRead, AsyncReadExt, AsyncWrite, AsyncWriteExt};
use tokio::net::TcpStream;

const MARKUP_NAME: &str = "acme/<img src=x>";

/// Returns a cluster with a commit, and the HTTP address of its first node.
fn start_cluster(node_count: usize, is_tls_enabled: bool) -> (TestCluster, String) {
    let mut cluster =
        TestCluster::prepare(node_count, |options| options.is_tls_enabled = is_tls_enabled);
    let address = cluster.allocate_address().unwrap();
    cluster
        .start_nodes(|index| Vec::from_iter((index == 0).then(|| format!("--http={address}"))))
        .unwrap();
    cluster.run(&["collection", "create", MARKUP_NAME]);
    cluster.commit_row(MARKUP_NAME, "a", "1");
    (cluster, address)
}

/// Returns the status code and the body. With TLS, the certificate must have the name `host`.
async fn get_path(security: &Security, address: &str, host: &str, path: &str) -> (u16, String) {
    async fn exchange(mut stream: impl AsyncRead + AsyncWrite + Unpin, request: String) -> String {
        let mut response = String::new();
        stream.write_all(request.as_bytes()).await.unwrap();
        stream.read_to_string(&mut response).await.unwrap();
        response
    }
    let request = format!("GET {path} HTTP/1.1\r\nHost: {host}\r\nConnection: close\r\n\r\n");
    let socket = TcpStream::connect(address).await.unwrap();
    let response = match security.get_client_config() {
        None => exchange(socket, request).await,
        Some(config) => {
            let connector = tokio_rustls::TlsConnector::from(config);
            exchange(
                connector.connect(host.to_owned().try_into().unwrap(), socket).await.unwrap(),
                request,
            )
            .await
        }
    };
    (response[9..12].parse().unwrap(), response.split_once("\r\n\r\n").unwrap().1.into())
}

/// Starts `jovial ARGUMENTS` with a credential of `role`, and returns its HTTP address.
fn start_service(cluster: &mut TestCluster, role: &str, arguments: &[&str]) -> String {
    let address = cluster.allocate_address().unwrap();
    let options = ["--http", &address];
    let command_line = arguments.iter().chain(&options).map(ToString::to_string).collect();
    cluster.spawn_service(arguments[0], &role.parse().unwrap(), None, command_line).unwrap();
    wait_until("the HTTP port", || std::net::TcpStream::connect(&address).is_ok());
    address
}

/// Returns the body of `path`, once it contains `expected`.
async fn wait_for_body(address: &str, path: &str, expected: &str) -> String {
    let deadline = Instant::now() + TIMEOUT;
    loop {
        let (_, body) = get_path(&Security::plaintext(), address, address, path).await;
        if body.contains(expected) {
            return body;
        }
        assert!(Instant::now() < deadline, "expected {expected:?} in {body}");
        tokio::time::sleep(Duration::from_millis(100)).await;
    }
}

/// Returns the value of the first line of `metrics` that starts with `series`.
fn get_count(metrics: &str, series: &str) -> u64 {
    let line = metrics.lines().find(|line| line.starts_with(series));
    let count = line.and_then(|line| line.rsplit_once(' ')?.1.parse().ok());
    count.unwrap_or_else(|| panic!("expected {series} in {metrics}"))
}

/// Runs a controller, a worker behind a relay and a session, and returns their metrics.
async fn collect_service_metrics(cluster: &mut TestCluster) -> String {
    cluster.run(&[
        "view",
        "create",
        "acme/v",
        "--cluster=c1",
        "--op=count",
        "--input",
        MARKUP_NAME,
    ]);
    let controller = start_service(cluster, "controller:c1", &["controller", "--cluster", "c1"]);
    let relay_address = cluster.allocate_address().unwrap();
    let relay = start_service(cluster, "relay", &["relay", "--listen", &relay_address]);
    let worker =
        start_service(cluster, "worker", &["worker", "--cluster=c1", "--relay", &relay_address]);
    let api_address = cluster.allocate_address().unwrap();
    let session = start_service(cluster, "session", &["session", "--listen", &api_address]);
    wait_for_body(&session, "/metrics", "\njovial_ready 1").await;
    let mut stub = connect_session(&api_address).unwrap();
    stub.list_views(jovial_api::ListViewsRequest::default()).await.unwrap();
    stub.drop_view(jovial_api::DropViewRequest { name: "acme/missing".into(), issued_at: None })
        .await
        .unwrap_err();
    get_path(&Security::plaintext(), &api_address, &api_address, "/v1/commit-stream").await;

    let mut metrics = String::new();
    for (address, expected) in [
        (&controller, "\njovial_controller_elected 1"),
        (&controller, "jovial_controller_views 1"),
        (&controller, "jovial_controller_workers 1"),
        (&worker, "jovial_worker_views 1"),
        (&relay, "jovial_relay_link_failures_total{"),
        (&session, r#"calls_total{call="list_views",outcome="ok"} 1"#),
        (&session, r#"calls_total{call="drop_view",outcome="not_found"} 1"#),
        (&session, r#"calls_total{call="commit_stream",outcome="not_found"} 1"#),
    ] {
        metrics += &wait_for_body(address, "/metrics", expected).await;
    }
    metrics
}

#[tokio::test]
async fn report_service_as_ready_only_while_lease_is_renewed() {
    let (mut cluster, _) = start_cluster(1, false);
    let worker = start_service(&mut cluster, "worker", &["worker", "--cluster", "c1"]);
    wait_for_body(&worker, "/metrics", "\njovial_ready 1").await;
    cluster.nodes[0].kill();
    wait_for_body(&worker, "/readyz", "not ready: its lease has not been renewed").await;
    wait_for_body(&worker, "/healthz", "ok").await;
    cluster.nodes[0].restart().unwrap();
    wait_for_body(&worker, "/metrics", "\njovial_ready 1").await;
}

#[tokio::test]
async fn probe_service_and_report_expiring_credential_with_tls() {
    let (mut cluster, address) = start_cluster(1, true);
    let worker = start_service(&mut cluster, "worker", &["worker", "--cluster", "c1"]);
    cluster.run(&["ready", "--service", &worker]);

    let (authority, credential) =
        (cluster.directory().join("tls/ca"), cluster.directory().join("tls/store-1"));
    let mut issue = common::create_command(&[
        "cert",
        "issue",
        "store-1",
        "--role=store",
        "--valid-for=2days",
        "--host=localhost",
    ]);
    issue.arg("--ca-dir").arg(authority).arg("--output-dir").arg(credential);
    common::run_command(issue, "").expect_success();
    let attention = cluster.run(&["status"])[0]["attention"].to_string();
    assert!(attention.contains("has a credential that expires in 1day 23h"), "{attention}");
    let (_, metrics) = get_path(&cluster.admin().security, &address, "localhost", "/metrics").await;
    assert!(metrics.contains("jovial_certificate_validity_seconds 172"), "{metrics}");

    cluster.nodes[0].kill();
    wait_until("the lease to run out", || {
        let finished = cluster.run_with_input(&["ready", "--service", &worker, "--timeout=1s"], "");
        finished.get_stderr().contains("its lease has not been renewed")
    });
}

#[tokio::test]
async fn report_traffic_links_and_readiness_of_relay() {
    let (mut cluster, _) = start_cluster(1, false);
    let (node, address) = (cluster.addresses()[0].clone(), cluster.allocate_address().unwrap());
    let relay = start_service(&mut cluster, "relay", &["relay", "--listen", &address]);
    let wait_for_metric =
        async |line: &str| wait_for_body(&relay, "/metrics", &format!("\njovial_{line}\n")).await;
    wait_for_metric("ready 1").await;

    start_service(&mut cluster, "worker", &["worker", "--cluster=c1", "--relay", &address]);
    wait_for_metric("relay_client_connections 2").await;
    wait_for_metric("relay_channels 2").await;
    let metrics = wait_for_metric(&format!(r#"relay_links{{node="{node}"}} 2"#)).await;
    assert!(get_count(&metrics, "jovial_relay_client_bytes_total") > 0);
    assert!(get_count(&metrics, "jovial_relay_node_bytes_total") > 0);
    assert_eq!(get_count(&metrics, "jovial_relay_link_failures_total"), 0);

    cluster.nodes[0].kill();
    wait_for_body(&relay, "/readyz", "not ready: it reaches no store node").await;
    let metrics = wait_for_metric(&format!(r#"relay_links{{node="{node}"}} 0"#)).await;
    assert!(get_count(&metrics, "jovial_relay_link_failures_total") > 0);

    // The relay must become ready again without a client.
    cluster.services[1].kill();
    wait_for_metric("relay_client_connections 0").await;
    wait_for_metric("relay_channels 0").await;
    cluster.nodes[0].restart().unwrap();
    wait_for_metric("ready 1").await;
}

#[tokio::test]
async fn probe_relay_and_count_refusals_with_tls() {
    let (mut cluster, _) = start_cluster(1, true);
    let [address, unknown_node] = [(); 2].map(|()| cluster.allocate_address().unwrap());
    let relay = start_service(&mut cluster, "relay", &["relay", "--listen", &address]);
    cluster.run(&["ready", "--service", &relay]);

    let operator = cluster.admin().security.clone();
    let connect =
        async |purpose| connect_to_relay(reach_relay(&address).await?, &operator, purpose).await;
    assert!(connect(Purpose::NodeAddresses).await.is_err());
    let (connection, reader) = connect(Purpose::Client).await.unwrap();
    tokio::spawn(reader.serve_opened_channels());
    assert!(open_route(&connection, &unknown_node).await.is_err());
    let (_, metrics) = get_path(&operator, &relay, Security::MONITORING_DNS_NAME, "/metrics").await;
    for reason in ["denied", "not_found"] {
        let series = format!(r#"jovial_relay_refused_connections_total{{reason="{reason}"}}"#);
        assert_eq!(get_count(&metrics, &series), 1, "{reason}");
    }
    assert!(!metrics.contains(&unknown_node), "{metrics}");

    let directory = cluster.issue_credential("viewer", &Role::Worker).unwrap().unwrap();
    let worker = Security::from_directory(&directory).unwrap();
    assert_eq!(get_path(&worker, &relay, Security::MONITORING_DNS_NAME, "/metrics").await.0, 403);

    let directory = cluster.issue_credential("scraper", &Role::Monitor).unwrap().unwrap();
    let monitor = Security::from_directory(&directory).unwrap();
    assert_eq!(get_path(&monitor, &relay, Security::MONITORING_DNS_NAME, "/metrics").await.0, 200);

    // A relay's pod has no other credential for its probe.
    let directory = cluster.issue_credential("probe", &Role::Relay).unwrap().unwrap();
    cluster.run(&["ready", "--service", &relay, "--tls-dir", directory.to_str().unwrap()]);
    let own = Security::from_directory(&directory).unwrap();
    assert_eq!(get_path(&own, &relay, Security::MONITORING_DNS_NAME, "/metrics").await.0, 403);
}

#[tokio::test]
async fn export_every_metric_that_alerts_use() {
    let (mut cluster, address) = start_cluster(1, false);
    let (code, mut metrics) =
        get_path(&Security::plaintext(), &address, &address, "/metrics").await;
    assert_eq!(code, 200);
    assert!(metrics.contains("jovial_commits_total 1"), "{metrics}");
    assert!(metrics.contains(r#"jovial_latency_seconds_count{stage="commit"} 1"#), "{metrics}");

    let last_bucket = metrics.lines().rfind(|line| line.contains("latency_seconds_bucket"));
    assert!(last_bucket.unwrap().contains(r#"le="+Inf""#), "{metrics}");
    assert!(metrics.contains("jovial_corruptions_total 0"), "{metrics}");

    metrics += &collect_service_metrics(&mut cluster).await;

    let (rules, runbook) = (
        include_str!("../../../deploy/prometheus/alerts.yaml"),
        include_str!("../../../docs/runbook.md"),
    );
    let words = rules.split(|character: char| !character.is_alphanumeric() && character != '_');
    // Only a process with TLS has the metric of its certificate.
    for name in words.filter(|word| word.starts_with("jovial_") && !word.contains("certificate")) {
        assert!(metrics.lines().any(|line| line.split([' ', '{']).next() == Some(name)), "{name}");
    }
    for alert in rules.lines().filter_map(|line| line.trim().strip_prefix("- alert: ")) {
        assert!(runbook.contains(&format!("## {alert}\n")), "{alert}");
    }
}

#[tokio::test]
async fn export_only_the_few_tenants_that_stand_out() {
    let (cluster, address) = start_cluster(1, false);
    let names = Vec::from_iter((0..40).map(|index| format!("t{index}/\"rows\"")));
    let names = Vec::from_iter(names.iter().map(String::as_str));
    cluster.run(&[&["collection", "create"], &names[..]].concat());
    let format_commit = |(index, table)| {
        let value = "v".repeat(if index == 7 { 900_000 } else { 20_000 });
        serde_json::json!({"writes": [{"table": table, "key": "k", "value": value}]}).to_string()
    };
    let input = Vec::from_iter(names.iter().enumerate().map(format_commit)).join("\n");
    let deadline = Instant::now() + TIMEOUT;
    let metrics = loop {
        cluster.run_with_input(&["commit"], &input).expect_success();
        let (_, metrics) = get_path(&Security::plaintext(), &address, &address, "/metrics").await;
        if metrics.contains(r#"jovial_collection_load_cores{collection="t7/\"rows\""}"#) {
            break metrics;
        }
        assert!(Instant::now() < deadline, "{metrics}");
        tokio::time::sleep(Duration::from_millis(300)).await;
    };
    assert!((1..=20).contains(&metrics.matches("\njovial_collection_load_cores{").count()));
    assert!(metrics.contains("# TYPE jovial_tenant_refusals_per_second gauge"), "{metrics}");
}

#[tokio::test]
async fn report_compaction_lag_while_hold_lasts() {
    let (cluster, address) = start_cluster(1, false);
    cluster.run(&["collection", "set-retention", MARKUP_NAME, "0s"]);
    let hold = cluster.spawn(&["hold", "acquire", MARKUP_NAME]);
    hold.read_line();
    let get_lag = || cluster.get_node_status(0).unwrap().data.compaction_lag;
    wait_until("the lag to grow", || get_lag() > Duration::from_secs(3));
    hold.send_signal(jovial_cluster::Signal::SIGTERM);
    wait_for_body(&address, "/metrics", "jovial_compaction_lag_seconds 0.").await;
}

#[tokio::test]
async fn report_lost_quorum() {
    let (mut cluster, address) = start_cluster(3, false);
    let get = async |path| get_path(&Security::plaintext(), &address, &address, path).await;
    assert_eq!(get("/readyz").await.0, 200);
    cluster.nodes[1..].iter_mut().for_each(|node| node.kill());
    let wait_until_unavailable = async {
        let get_health =
            |body: &str| serde_json::from_str::<Value>(body).unwrap()["status"]["health"].clone();
        while get("/readyz").await.0 != 503
            || get_health(&get("/api/overview").await.1) != "unavailable"
        {
            tokio::time::sleep(Duration::from_millis(100)).await;
        }
    };
    tokio::time::timeout(TIMEOUT, wait_until_unavailable).await.unwrap();
    assert_eq!(get("/healthz").await.0, 200);
    assert!(get("/metrics").await.1.contains("jovial_ready 0"));
    let get_lag = || cluster.get_node_status(0).unwrap().data.closed_lag;
    wait_until("the lag to grow", || get_lag() > Duration::from_secs(5));
}

#[tokio::test]
async fn describe_own_node_wherever_its_address_leads() {
    let (mut cluster, _) = start_cluster(1, false);
    let [listen, address] = [(); 2].map(|()| cluster.allocate_address().unwrap());
    let directory = cluster.directory().join("blank").display().to_string();
    let mut command = common::create_command(&["store", "--data-dir", &directory]);
    command.args(["--listen", &listen, "--http", &address, "--advertise", &cluster.addresses()[0]]);
    let _node = common::Running::spawn(command);
    wait_until("the HTTP port", || std::net::TcpStream::connect(&address).is_ok());
    wait_for_body(&address, "/readyz", "belongs to no cluster yet").await;
    wait_for_body(&address, "/metrics", "jovial_ready 0").await;
    wait_for_body(&address, "/api/overview", "belongs to no cluster yet").await;
}

#[tokio::test]
async fn count_call_that_its_caller_abandons() {
    let (mut cluster, _) = start_cluster(1, false);
    let api_address = cluster.allocate_address().unwrap();
    let session = start_service(&mut cluster, "session", &["session", "--listen", &api_address]);
    wait_for_body(&session, "/metrics", "\njovial_ready 1").await;
    let mut stub = connect_session(&api_address).unwrap();
    stub.list_views(jovial_api::ListViewsRequest::default()).await.unwrap();
    cluster.nodes[0].kill();
    let deadline = Instant::now() + TIMEOUT;
    let get_metrics =
        async || get_path(&Security::plaintext(), &session, &session, "/metrics").await.1;
    while !get_metrics().await.contains(r#"{call="list_views",outcome="cancelled"}"#) {
        assert!(Instant::now() < deadline, "no call was counted as cancelled");
        let call = stub.list_views(jovial_api::ListViewsRequest::default());
        let _ = tokio::time::timeout(Duration::from_millis(100), call).await;
    }
}

#[tokio::test]
async fn list_unwritten_sources_after_other_uppers() {
    let (cluster, address) = start_cluster(1, false);
    for index in 0..10 {
        cluster.run(&["collection", "create", &format!("acme/s{index}"), "--kind=source"]);
    }
    let hold = cluster.spawn(&["hold", "acquire", "acme/s0"]);
    hold.read_line();
    let report: Value = wait_for_body(&address, "/api/frontiers", "lagging").await.parse().unwrap();
    assert_eq!(report["lagging"][0]["collection"], MARKUP_NAME, "{report}");
    assert!(report["holds"][0]["lag_secs"].as_f64().unwrap() < 60.0, "{report}");
}

#[tokio::test]
async fn show_state_to_operators_only() {
    let (cluster, address) = start_cluster(1, true);
    for (role, expected) in [("operator", 200), ("tenant:acme", 403), ("session", 403)] {
        let directory =
            cluster.issue_credential("viewer", &role.parse().unwrap()).unwrap().unwrap();
        let security = Security::from_directory(&directory).unwrap();
        for path in [
            "/",
            "/metrics",
            "/api/overview",
            "/api/frontiers",
            "/api/lookup/acme",
            "/api/top/tenant/load",
        ] {
            assert_eq!(
                get_path(&security, &address, "localhost", path).await.0,
                expected,
                "{role} {path}"
            );
        }
        assert_eq!(get_path(&security, &address, "localhost", "/readyz").await.0, 200);
    }
}

#[tokio::test]
async fn refuse_foreign_host_without_tls() {
    let (_cluster, address) = start_cluster(1, false);
    for (host, expected) in [("localhost:1", 200), ("[::1]:1", 200), ("example.com", 403)] {
        assert_eq!(
            get_path(&Security::plaintext(), &address, host, "/api/overview").await.0,
            expected,
            "{host}"
        );
    }
}

/// Returns the document at `url` after `duration_ms` of Chromium's virtual time.
fn render_page(cluster: &TestCluster, url: &str, duration_ms: u32) -> String {
    let mut browser = std::process::Command::new("chromium");
    browser.args([
        "--headless",
        "--disable-gpu",
        "--no-first-run",
        "--disable-background-networking",
    ]);
    browser.args(["--disable-quic", "--disable-component-update", "--disable-sync"]);
    browser.args(nix::unistd::geteuid().is_root().then_some("--no-sandbox"));
    browser.arg(format!("--user-data-dir={}", cluster.directory().join("browser").display()));
    let (url, budget_ms) = match url.split_once(".html") {
        Some((path, rest)) => {
            (format!("{path}.html?{duration_ms}{rest}"), START_DELAY_MS + duration_ms + 1000)
        }
        None => (url.to_owned(), duration_ms),
    };
    browser.args([&format!("--virtual-time-budget={budget_ms}"), "--dump-dom", &url]);
    String::from_utf8(browser.output().unwrap().stdout).unwrap()
}

/// Real time passes until a page has loaded, and virtual time only afterwards. So a written page starts
/// after this delay, and ends its timers by itself after the duration in its query.
const START_DELAY_MS: u32 = 60_000;

/// Writes the console's page with `prelude` before its script, and returns its URL. Virtual time stops
/// during a real request, so `prelude` must replace `fetch`.
async fn write_page(cluster: &TestCluster, address: &str, prelude: &str) -> String {
    let script = wait_for_body(address, "/console.js", "fetch").await;
    let document = wait_for_body(address, "/", "console.js").await;
    let path = cluster.directory().join("console.html");
    let inline_script = format!(
        ">await new Promise((resolve) => setTimeout(resolve, {START_DELAY_MS}));
        setTimeout(() => {{ for (let id = setTimeout(() => {{}}); id > 0; id--) clearTimeout(id); }}, Number(location.search.slice(1)));
        {prelude}\n{script}"
    );
    std::fs::write(&path, document.replace(r#"src="console.js">"#, &inline_script)).unwrap();
    format!("file://{}", path.display())
}

/// Returns a real overview that has nothing to attend to, whatever this machine's free disk space.
async fn get_healthy_overview(address: &str) -> Value {
    let mut overview: Value =
        wait_for_body(address, "/api/overview", r#""healthy""#).await.parse().unwrap();
    overview["status"]["attention"] = Value::Array(Vec::new());
    overview["status"]["unknown"] = Value::Array(Vec::new());
    overview
}

#[tokio::test]
#[ignore = "needs chromium on the PATH"]
async fn show_unknown_health_in_browser_once_node_hangs() {
    let (cluster, address) = start_cluster(1, false);
    let overview = get_healthy_overview(&address).await;
    let prelude = format!(
        r#"const responses = [{{ ok: true, json: async () => ({overview}) }}];
        window.fetch = async () => responses.pop() ?? new Promise(() => {{}});"#
    );
    let url = write_page(&cluster, &address, &prelude).await;
    for (duration_ms, expected) in [(3000, ">healthy</strong>"), (6000, ">unknown</strong>")] {
        let page = render_page(&cluster, &url, duration_ms);
        assert!(page.contains(expected), "duration_ms={duration_ms}: {page}");
    }
}

#[test]
#[ignore = "needs chromium on the PATH"]
fn render_names_as_text_in_browser() {
    let (cluster, address) = start_cluster(1, false);
    let hold = cluster.spawn(&["hold", "acquire", MARKUP_NAME]);
    hold.read_line();
    let page = render_page(&cluster, &format!("http://{address}/"), 3000);
    assert!(page.contains("Tenants: 1") && page.contains(&cluster.addresses()[0]), "{page}");
    assert_eq!(page.matches("acme/&lt;img src=x&gt;").count(), 2, "{page}");
    assert!(!page.contains("<img"), "{page}");
}

#[tokio::test]
#[ignore = "needs chromium on the PATH"]
async fn keep_selection_and_hide_outdated_frontiers_in_browser() {
    let (cluster, address) = start_cluster(1, false);
    let overview = get_healthy_overview(&address).await;
    let frontiers = wait_for_body(&address, "/api/frontiers", "lagging").await;
    // Each overview has another warning, and from the fifth on the store is unavailable.
    let prelude = format!(
        r#"let overviewCount = 0;
        const buildOverview = (overview = {overview}) => {{
          overview.status.attention = [`warning ${{++overviewCount}}`];
          overview.status.available = overviewCount < 5;
          overview.status.roles = ["c1", "c10", "c2"].map((role) => ({{ role, epoch: 1, leader: {{}} }}));
          return overview;
        }};
        window.fetch = async (path) => ({{ ok: true, json: async () => path.endsWith("overview") ? buildOverview() : {frontiers} }});
        setTimeout(() => document.getSelection().selectAllChildren(document.querySelector("li")), 1500);
        setInterval(() => document.body.dataset.selection = document.getSelection(), 100);"#
    );
    let url = write_page(&cluster, &address, &prelude).await;
    let page = render_page(&cluster, &url, 3500);
    assert!(page.contains(r#"data-selection="warning 2""#), "{page}");
    assert!(page.contains(">needs attention</strong>"), "{page}");
    assert!(page.find(">c2<").unwrap() < page.find(">c10<").unwrap(), "{page}");
    let unknown = ">Unknown: a group is unavailable.</span>";
    assert!(!page.contains(unknown), "{page}");
    assert_eq!(render_page(&cluster, &url, 6500).matches(unknown).count(), 2);
}

#[tokio::test]
#[ignore = "needs chromium on the PATH"]
async fn look_up_tenant_and_collection_and_name_failed_view_in_browser() {
    let (cluster, address) = start_cluster(1, false);
    let names = ["acme/a\u{202e}b", "acme/50%+&?#", "acme/input"];
    cluster.run(&[&["collection", "create"], &names[..]].concat());
    cluster.run(&["tenant", "set-quota", "acme", "--storage", "2MiB"]);
    cluster.run(&["view", "create", "acme/v", "--cluster=c1", "--op=count", "--input=acme/input"]);
    cluster.run(&["collection", "drop", "--force", "acme/input"]);
    let hold = cluster.spawn(&["hold", "acquire", names[0], names[1], MARKUP_NAME]);
    hold.read_line();
    wait_for_body(&address, "/api/overview", "acme/input was dropped").await;
    for (fragment, section_id, expected) in [
        ("", "views", &[">acme/v<", ">failed<", "acme/input was dropped"][..]),
        ("", "holds", &[r"acme/a\u{202e}b", "acme/50%+&amp;?#", "acme/&lt;img"]),
        ("acme", "lookup", &[">2 MiB<", ">acme/v<", ">failed<", r"acme/a\u{202e}b"]),
        ("acme%2F50%25%2B%26%3F%23", "lookup", &[">table<", "current (", "Oldest on"]),
        ("acme/x", "lookup", &["there is no collection"]),
        ("..", "lookup", &["there is no tenant"]),
    ] {
        let page = render_page(&cluster, &format!("http://{address}/#{fragment}"), 500);
        let (_, section) = page.split_once(&format!(r#"id="{section_id}""#)).unwrap();
        let (section, _) = section.split_once("</section>").unwrap();
        assert!(expected.iter().all(|text| section.contains(text)), "{fragment}: {section}");
        assert!(!page.contains('\u{202e}'), "{page}");
    }
}

#[tokio::test]
#[ignore = "needs chromium on the PATH"]
async fn show_busiest_tenants_and_collections_in_browser() {
    let (cluster, address) = start_cluster(1, false);
    cluster.run(&["collection", "create", "noisy/<b>"]);
    let write = serde_json::json!({"table": "noisy/<b>", "key": "k", "value": "v".repeat(100_000)});
    let input = serde_json::json!({"writes": [write]}).to_string();
    let deadline = Instant::now() + TIMEOUT;
    let get_busiest = async |path: &str, pointer: &str, expected: &str| loop {
        cluster.run_with_input(&["commit"], &input).expect_success();
        let report: Value = wait_for_body(&address, path, "rows").await.parse().unwrap();
        if report.pointer(pointer).is_some_and(|name| name == expected) {
            break report;
        }
        assert!(Instant::now() < deadline, "{report}");
    };
    let tenants = get_busiest("/api/top/tenant/load", "/rows/0/name", "noisy").await;
    let collections =
        get_busiest("/api/top/collection/requests", "/rows/0/name", "noisy/<b>").await;
    let lookup = get_busiest("/api/lookup/noisy", "/top/rows/0/name", "noisy/<b>").await;
    let unknown_key =
        get_path(&Security::plaintext(), &address, &address, "/api/top/tenant/x").await;
    assert!(unknown_key.0 == 400 && unknown_key.1.contains("`load`"), "{unknown_key:?}");

    // A report covers only 2 s, so the page gets the saved ones.
    let prelude = format!(
        r#"const reports = {{ "api/top/tenant/load": {tenants}, "api/top/collection/requests": {collections}, "api/lookup/noisy%2F": {lookup} }};
        window.fetch = async (path) => path in reports ? {{ ok: true, json: async () => reports[path] }} : new Promise(() => {{}});
        setTimeout(() => {{ topOptions.by.value = "collection"; topOptions.sort.value = "requests"; }}, 1500);"#
    );
    let url = write_page(&cluster, &address, &prelude).await + "#noisy";
    for (duration_ms, section_id, expected) in [
        (1000, "top", [">Busiest tenants<", ">noisy</a>"]),
        (1000, "lookup", [">Busiest collections<", ">noisy/&lt;b&gt;</a>"]),
        (3000, "top", [">Busiest collections<", ">noisy/&lt;b&gt;</a>"]),
    ] {
        let page = render_page(&cluster, &url, duration_ms);
        let (_, section) = page.rsplit_once(&format!(r#"<div id="{section_id}""#)).unwrap();
        let (section, _) = section.split_once("</section>").unwrap();
        assert!(expected.iter().all(|text| section.contains(text)), "{section_id}: {section}");
    }
}

#[tokio::test]
async fn list_frontiers_while_a_collection_is_refused() {
    let (mut cluster, address) = start_cluster(3, false);
    wait_until("node 0 to have every entry", || {
        let list_applied = |index| {
            let replicas = cluster.get_node_status(index).unwrap().replicas;
            Vec::from_iter(replicas.into_iter().map(|replica| replica.applied_index))
        };
        let others = [list_applied(1), list_applied(2)];
        let own = list_applied(0);
        others.iter().all(|other| own.iter().zip(other).all(|(own, other)| own >= other))
    });
    cluster.nodes[1..].iter_mut().for_each(|node| node.kill());
    for index in 1..3 {
        std::fs::remove_dir_all(cluster.get_data_directory(index)).unwrap();
        cluster.nodes[index].restart().unwrap();
    }
    wait_until("the nodes to start", || {
        (1..3).all(|index| cluster.get_node_status(index).is_ok_and(|it| it.node.is_some()))
    });
    cluster.run(&["recover", "quorum", "--accept-risk", "--trust-clocks"]);
    cluster.run(&["collection", "create", "acme/later"]);
    let report: Value = wait_for_body(&address, "/api/frontiers", "lagging").await.parse().unwrap();
    let expected = serde_json::json!({"collection": MARKUP_NAME, "is_refused": true});
    assert_eq!(report["lagging"][0], expected, "{report}");
    assert_eq!(report["lagging"][1]["collection"], "acme/later", "{report}");
}
