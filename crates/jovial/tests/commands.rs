//! The client and operator commands against real store processes.

mod common;

use std::time::Duration;

use common::{TestCluster, create_command, run_command, wait_for, wait_until};
use jovial_cluster::Signal;
use serde_json::{Value, json};

fn build_line(table: &str, key: &str) -> Value {
    json!({"writes": [{"table": table, "key": key, "value": "v"}]})
}

fn get_number(record: &Value, field: &str) -> u64 {
    record[field].as_u64().unwrap_or_else(|| panic!("no {field} in {record}"))
}

fn wait_until_since_above(cluster: &TestCluster, name: &str, timestamp: u64) {
    wait_until("compaction", || {
        get_number(&cluster.run(&["collection", "show", name])[0], "since") > timestamp
    });
}

/// Returns what the command prints for people.
fn run_without_json(cluster: &TestCluster, arguments: &[&str]) -> String {
    let mut command = std::process::Command::new(common::EXECUTABLE);
    command.args(arguments).args(["--store", &cluster.addresses().join(",")]);
    let finished = run_command(command, "");
    assert!(finished.0.status.success(), "{}", finished.get_stderr());
    String::from_utf8(finished.0.stdout).unwrap()
}

#[test]
fn manage_collections() {
    let cluster = TestCluster::start(3);
    let fail = |arguments: &[&str], kind| cluster.run_with_input(arguments, "").expect_error(kind);
    cluster.run(&["collection", "create", "a/one", "b/two", "--retention", "1m"]);
    cluster.run(&["collection", "create", "a/source", "--kind", "source"]);
    cluster.run(&["collection", "create", "a/one", "--if-not-exists"]);
    fail(&["collection", "create", "a/one"], "already_exists");
    fail(&["collection", "create", "no-tenant"], "invalid");
    fail(&["collection", "create", "a/x", "--retention", "soon"], "invalid");
    assert!(fail(&["collection", "show", "a/missing"], "not_found").contains("a/missing"));

    cluster.run(&["collection", "set-retention", "a/one", "2m"]);
    cluster.run(&["collection", "set-metadata", "a/one", "schema"]);
    fail(&["collection", "set-metadata", "a/one", "other", "--expected-version", "0"], "conflict");
    let shown = &cluster.run(&["collection", "show", "a/one"])[0];
    assert_eq!((&shown["retention_secs"], &shown["metadata"]), (&json!(120.0), &json!("schema")));
    assert!(get_number(shown, "since") < get_number(shown, "upper"));

    cluster.run(&["collection", "drop", "a/one", "a/one"]);
    let names: Vec<_> =
        cluster.run(&["collection", "list"]).iter().map(|line| line["name"].clone()).collect();
    assert_eq!(names, ["a/source", "b/two"]);
    assert!(cluster.run(&["events"]).iter().any(|event| event["kind"] == "collection"));

    cluster.run(&["tenant", "set-quota", "b", "--storage", "1KiB"]);
    let tenant = &cluster.run(&["tenant", "set-quota", "b", "--write-rate", "1MB"])[0];
    assert_eq!(tenant["quota"], json!({"storage_bytes": 1024, "write_bytes_per_sec": 1_000_000}));
}

#[test]
fn commit_lines_and_read_each_timestamp() {
    let cluster = TestCluster::start(3);
    cluster.run(&["collection", "create", "a/t", "b/t", "--retention", "10m"]);
    let first = json!({"writes": [
        {"table": "a/t", "key": "ключ", "value": "\u{1b}[31m", "diff": 2},
        {"table": "b/t", "key": {"base64": "/w=="}, "value": ""},
    ]});
    let second =
        json!({"writes": [{"table": "a/t", "key": "ключ", "value": "\u{1b}[31m", "diff": -2}]});
    let lines = cluster
        .run_with_input(&["commit"], format!("\u{feff}{first}\r\n\r\n{second}"))
        .expect_success();
    let timestamps: Vec<_> = lines.iter().map(|line| get_number(line, "timestamp")).collect();
    assert!(timestamps.len() == 2 && timestamps[0] < timestamps[1]);

    let at_first = timestamps[0].to_string();
    let expected_rows = json!([
        {"collection": "b/t", "key": {"base64": "/w=="}, "value": "", "count": 1},
        {"collection": "a/t", "key": "ключ", "value": "\u{1b}[31m", "count": 2},
    ]);
    assert_eq!(
        cluster.run(&["read", "b/t", "a/t", "--at", &at_first]),
        [json!({"timestamp": timestamps[0], "rows": expected_rows})]
    );
    assert!(cluster.read_keys("a/t").is_empty());
    let text = run_without_json(&cluster, &["read", "a/t", "--at", &at_first]);
    assert!(text.contains(r"ключ  \u{1b}[31m  2"), "{text}");

    let stale = json!({"writes": [], "preconditions": [{"table": "a/t", "key": "ключ", "read_timestamp": timestamps[0]}]});
    cluster.run_with_input(&["commit"], stale.to_string()).expect_error("conflict");
}

#[test]
fn stop_commit_at_first_bad_line() {
    let cluster = TestCluster::start(3);
    cluster.run(&["collection", "create", "a/t"]);
    let valid = json!({"table": "a/t", "key": "partial", "value": ""});
    let oversized = json!({"table": "a/t", "key": "k", "value": "x".repeat(2 << 20)});
    for (bad_line, expected_kind) in [
        (format!(r#"{{"writes": [{valid},"#), "invalid"),
        (json!({"writes": [valid, oversized]}).to_string(), "invalid"),
        (
            json!({"writes": [valid, {"table": "a/missing", "key": "", "value": ""}]}).to_string(),
            "not_found",
        ),
    ] {
        let input = format!(
            "{}\n{bad_line}\n{}\n",
            build_line("a/t", "before"),
            build_line("a/t", "after")
        );
        let finished = cluster.run_with_input(&["commit"], input);
        assert!(finished.expect_error(expected_kind).starts_with("line 2: "));
        assert!(finished.get_stderr().contains("line 2") && finished.get_lines().len() == 2);
    }
    assert_eq!(cluster.read_keys("a/t"), ["before"]);
    assert!(
        cluster
            .run_with_input(&["commit", "/missing/file"], "")
            .expect_error("invalid")
            .contains("/missing/file")
    );
}

#[test]
fn commit_and_read_line_larger_than_one_request() {
    let cluster = TestCluster::start(3);
    cluster.run(&["collection", "create", "a/t"]);
    let keys: Vec<_> = (0..12_000).map(|index| format!("{index:05}")).collect();
    let writes: Vec<_> = keys
        .iter()
        .map(|key| json!({"table": "a/t", "key": key, "value": "x".repeat(1000)}))
        .collect();
    cluster.run_with_input(&["commit"], json!({"writes": writes}).to_string()).expect_success();
    assert!(cluster.read_keys("a/t") == keys);
    assert_eq!(
        cluster.run(&["read", "a/t", "--from", "00010", "--to", "00013"])[0]["rows"]
            .as_array()
            .unwrap()
            .len(),
        3
    );
}

#[test]
fn explain_and_revoke_hold() {
    let cluster = TestCluster::start(3);
    cluster.run(&["collection", "create", "a/held", "a/unheld", "--retention", "100ms"]);
    let mut holder = cluster.spawn(&["hold", "acquire", "a/held", "--lease", "3s"]);
    let acquired = holder.read_line();
    let since = get_number(&acquired, "since");
    wait_until_since_above(&cluster, "a/unheld", cluster.commit_row("a/held", "later", ""));
    assert_eq!(cluster.run(&["read", "a/held", "--at", &since.to_string()])[0]["rows"], json!([]));
    cluster
        .run_with_input(&["hold", "acquire", "a/unheld", "--at", &since.to_string()], "")
        .expect_error("compacted");

    assert_eq!(cluster.run(&["hold", "list"])[0]["owner"]["pid"], holder.child.id());
    let explanation = run_without_json(&cluster, &["explain", "a/held"]);
    assert!(explanation.contains(&format!("pid {}", holder.child.id())), "{explanation}");
    cluster.run(&["lease", "revoke", &acquired["lease"].to_string()]);
    assert_eq!(holder.read_line()["error"], "fenced");
    assert!(!holder.wait_for_exit().success());
    wait_until_since_above(&cluster, "a/held", since);
}

#[test]
fn explain_stale_view() {
    let cluster = TestCluster::start(3);
    cluster.run(&["collection", "create", "a/source", "--kind", "source"]);
    cluster.run(&[
        "view",
        "create",
        "a/view",
        "--cluster",
        "c1",
        "--op",
        "count",
        "--input",
        "a/source",
    ]);
    let get_cause = || cluster.run(&["explain", "a/view"])[0]["view"]["cause"].to_string();
    wait_until("the missing worker", || get_cause().contains("cluster c1 has no live worker"));
    let _worker = cluster.spawn(&["worker", "--cluster", "c1"]);
    wait_until("the lagging input", || get_cause().contains("input a/source is behind"));
    assert!(run_without_json(&cluster, &["explain", "a/source"]).contains("no write handle"));
    let message = cluster
        .run_with_input(&["read", "a/source", "--timeout", "5s"], "")
        .expect_error("unavailable");
    assert!(message.contains("collection a/source has not reached"), "{message}");
}

#[test]
fn list_views_and_their_problems() {
    let cluster = TestCluster::start(1);
    cluster.run(&["collection", "create", "a/input"]);
    cluster.run(&["view", "create", "a/view", "--cluster=c2", "--op=count", "--input=a/input"]);
    let collections = run_without_json(&cluster, &["collection", "list", "--tenant", "a"]);
    let kinds: Vec<_> = collections.lines().filter_map(|it| it.split_whitespace().nth(1)).collect();
    assert_eq!(kinds, ["KIND", "table", "view"]);
    assert_eq!(cluster.run(&["collection", "show", "a/view"])[0]["is_view"], true);

    let wait_for_problem = |expected: &str| {
        wait_until(expected, || {
            cluster.run(&["status"])[0]["attention"].to_string().contains(expected)
        });
    };
    wait_for_problem("cluster c2, with view a/view, has no controller and no live worker");
    let _controller = cluster.spawn(&["controller", "--cluster", "c2"]);
    wait_for_problem("cluster c2, with view a/view, has no live worker");
    let _worker = cluster.spawn(&["worker", "--cluster", "c2"]);
    cluster.run_with_input(&["collection", "drop", "a/input"], "").expect_error("conflict");
    cluster.run(&["collection", "drop", "--force", "a/input"]);
    wait_for_problem("view a/view has stopped, because a/input was dropped");
}

#[test]
fn read_dropped_collection_until_hold_is_released() {
    let cluster = TestCluster::start(3);
    cluster.run(&["collection", "create", "a/t"]);
    cluster.commit_row("a/t", "key", "v");
    let mut holder = cluster.spawn(&["hold", "acquire", "a/t"]);
    let read_held = ["read", "a/t", "--at", &holder.read_line()["since"].to_string()];
    cluster.run(&["collection", "drop", "a/t"]);
    cluster.run_with_input(&["read", "a/t"], "").expect_error("not_found");
    assert_eq!(cluster.run(&read_held)[0]["rows"][0]["key"], "key");
    holder.send_signal(Signal::SIGTERM);
    assert!(holder.wait_for_exit().success());
    assert!(cluster.run(&["hold", "list"]).is_empty());
    cluster.run_with_input(&read_held, "").expect_error("not_found");
}

#[test]
fn fence_paused_leader() {
    let cluster = TestCluster::start(3);
    cluster.run(&["collection", "create", "a/t"]);
    let mut leader = cluster.spawn(&["elect", "controller/c1", "--lease", "3s"]);
    let epoch = get_number(&leader.read_line(), "epoch");
    leader.write_line(&build_line("a/t", "first"));
    get_number(&leader.read_line(), "timestamp");
    leader.send_signal(Signal::SIGSTOP);

    let mut successor = cluster.spawn(&["elect", "controller/c1"]);
    assert!(get_number(&successor.read_line(), "epoch") > epoch);
    assert_eq!(cluster.run(&["status"])[0]["roles"][0]["leader"]["pid"], successor.child.id());
    leader.write_line(&build_line("a/t", "zombie"));
    leader.send_signal(Signal::SIGCONT);
    assert_eq!(leader.read_line()["error"], "fenced");
    successor.stdin = None;
    assert!(successor.wait_for_exit().success());
    assert_eq!(cluster.read_keys("a/t"), ["first"]);
}

#[test]
fn stream_updates_and_frontiers() {
    let cluster = TestCluster::start(3);
    cluster.run(&["collection", "create", "a/t", "--retention", "10m"]);
    let first = cluster.commit_row("a/t", "first", "v");
    let (listener, frontiers) =
        (cluster.spawn(&["listen", "a/t"]), cluster.spawn(&["frontiers", "a/t"]));
    assert_eq!(listener.read_line()["key"], "first");
    let second = cluster.commit_row("a/t", "second", "v");
    let expected =
        json!({"collection": "a/t", "key": "second", "value": "v", "timestamp": second, "diff": 1});
    assert_eq!(
        wait_for("the update", || Some(listener.read_line())
            .filter(|line| line["upper"].is_null())),
        expected
    );
    wait_until("the upper", || get_number(&frontiers.read_line(), "upper") > second);

    cluster.commit_row("a/t", "third", "v");
    let replay = cluster.run(&[
        "listen",
        "a/t",
        "--after",
        &first.to_string(),
        "--until",
        &second.to_string(),
    ]);
    let version = &cluster.run(&["collection", "show", "a/t"])[0]["history_version"];
    assert_eq!(replay, [expected, json!({"upper": second + 1, "history_version": version})]);
}

#[test]
fn report_status_down_to_lost_quorum() {
    let mut cluster = TestCluster::start(3);
    let wait_for_health = |cluster: &TestCluster, health: &str| {
        wait_for(health, || {
            cluster.run(&["status"]).pop().filter(|status| status["health"] == health)
        })
    };
    assert_eq!(wait_for_health(&cluster, "healthy")["failures_survivable"], 1);
    cluster.nodes[0].kill();
    let status = wait_for_health(&cluster, "degraded");
    assert_eq!(status["failures_survivable"], 0);
    assert!(status["attention"].to_string().contains(&cluster.addresses()[0]));

    cluster.nodes[1].send_signal(Signal::SIGSTOP);
    wait_for_health(&cluster, "unavailable");
    let text = run_without_json(&cluster, &["status"]);
    assert!(text.starts_with("UNAVAILABLE") && text.contains("waiting for node 1, 2"), "{text}");
    assert!(text.contains("Cannot be determined"), "{text}");
    cluster.run_with_input(&["status", "--check"], "").expect_error("unavailable");
    cluster.run_with_input(&["read", "a/t", "--timeout", "1s"], "").expect_error("unavailable");
}

#[test]
fn report_usage_errors_as_json() {
    for arguments in
        [&["read"][..], &["read", "a/t", "--at", "noon"], &["status", "--store", "no-port"]]
    {
        run_command(create_command(arguments), "").expect_error("invalid");
    }
}

#[test]
fn print_completions() {
    let finished = run_command(create_command(&["completions", "bash"]), "");
    assert!(String::from_utf8(finished.0.stdout).unwrap().contains("set-retention"));
}

#[test]
fn print_upper_only_between_timestamps_and_refuse_impossible_bounds() {
    let cluster = TestCluster::start(3);
    cluster.run(&["collection", "create", "a/t", "--retention", "10m"]);
    let start = cluster.commit_row("a/t", "first", "v").to_string();
    let build_write =
        |key: u32| json!({"table": "a/t", "key": key.to_string(), "value": "v".repeat(1000)});
    let line = json!({"writes": Vec::from_iter((0..1000).map(build_write))});
    let committed = cluster.run_with_input(&["commit"], line.to_string()).expect_success();
    let end = get_number(&committed[0], "timestamp").to_string();
    for (option, timestamp, expected_count) in [("--after", &start, 1000), ("--at", &end, 1001)] {
        let lines = cluster.run(&["listen", "a/t", option, timestamp, "--until", &end]);
        let mut row_count = 0;
        for line in &lines {
            if line.get("upper").is_some() {
                let is_complete = get_number(line, "upper") > end.parse().unwrap();
                assert_eq!(row_count, if is_complete { expected_count } else { 0 }, "{line}");
            } else {
                row_count += 1;
            }
        }
        let upper = get_number(lines.last().unwrap(), "upper").to_string();
        assert!(cluster.run(&["listen", "a/t", "--after", &upper, "--until", &end]).is_empty());
    }
    for arguments in [
        &["listen", "a/t", "--after", &end, "--until", &start][..],
        &["listen", "a/t", "--until", &start],
        &["listen", "a/t", "--after", &format!("{end}000")],
        &["hold", "acquire", "a/t", "--at", &format!("{end}000")],
        &["read", "a/t", "--from", "b", "--to", "a"],
        &["read", "a/t", "--to", ""],
    ] {
        cluster.run_with_input(arguments, "").expect_error("invalid");
    }
}

#[test]
fn commit_short_and_long_lines_to_recreated_table() {
    let cluster = TestCluster::start(3);
    let mut commit = cluster.spawn(&["commit"]);
    for row_count in [1, 1, 500, 1] {
        cluster.run(&["collection", "create", "a/t"]);
        let build_write =
            |key: usize| json!({"table": "a/t", "key": key.to_string(), "value": "v".repeat(1000)});
        commit.write_line(&json!({"writes": Vec::from_iter((0..row_count).map(build_write))}));
        get_number(&commit.read_line(), "timestamp");
        assert_eq!(cluster.read_keys("a/t").len(), row_count);
        cluster.run(&["collection", "drop", "a/t"]);
    }
}

#[test]
fn report_unwritable_output_after_effect_as_indeterminate() {
    let cluster = TestCluster::start(3);
    let input = tempfile::NamedTempFile::new().unwrap();
    std::fs::write(&input, build_line("a/t", "key").to_string()).unwrap();
    for (arguments, expected_prefix) in [
        (&["collection", "create", "a/t"][..], "error: indeterminate: "),
        (&["commit", input.path().to_str().unwrap()], "error: indeterminate: line 1 committed at "),
        (&["collection", "list"], "error: invalid: "),
    ] {
        let full_device = std::fs::File::options().write(true).open("/dev/full").unwrap();
        let output = cluster.create_command(arguments).stdout(full_device).output().unwrap();
        let message = String::from_utf8(output.stderr).unwrap();
        assert!(!output.status.success() && message.contains(expected_prefix), "{message}");
    }
    assert_eq!(cluster.read_keys("a/t"), ["key"]);
}

#[test]
fn accept_timeout_beyond_any_deadline() {
    let cluster = TestCluster::start(1);
    cluster.run(&["ready", &cluster.addresses()[0], "--timeout=9223372036854775807s"]);
}

#[test]
fn finish_commits_while_reader_of_output_pauses() {
    const LINE_COUNT: usize = 1000;
    const CALL_TIMEOUT: Duration = Duration::from_secs(8);
    let cluster = TestCluster::start(1);
    cluster.run(&["collection", "create", "a/t"]);
    let input = tempfile::NamedTempFile::new().unwrap();
    let lines = (0..LINE_COUNT).map(|index| format!("{}\n", build_line("a/t", &index.to_string())));
    std::fs::write(&input, lines.collect::<String>()).unwrap();
    let (reader, writer) = std::io::pipe().unwrap();
    nix::fcntl::fcntl(&writer, nix::fcntl::FcntlArg::F_SETPIPE_SZ(4096)).unwrap();
    let (path, timeout) = (input.path().to_str().unwrap(), format!("--timeout={CALL_TIMEOUT:?}"));
    let arguments = ["commit", path, "--concurrency=64", &timeout];
    let mut child = cluster.create_command(&arguments).stdout(writer).spawn().unwrap();
    wait_until("a full pipe", || cluster.read_keys("a/t").len() > 4096 / 32);
    std::thread::sleep(CALL_TIMEOUT + Duration::from_secs(1));
    assert_eq!(std::io::read_to_string(reader).unwrap().lines().count(), LINE_COUNT);
    assert!(child.wait().unwrap().success());
}

#[test]
fn fail_listen_that_is_stopped_before_its_end() {
    let cluster = TestCluster::start(1);
    cluster.run(&["collection", "create", "a/t"]);
    let until = format!("--until={}", cluster.commit_row("a/t", "key", "v") + 3_600_000_000);
    for (arguments, expected_code) in [(&["listen", "a/t", &until][..], 1), (&["listen", "a/t"], 0)]
    {
        let mut listen = cluster.spawn(arguments);
        listen.read_line();
        listen.send_signal(Signal::SIGTERM);
        assert_eq!(listen.wait_for_exit().code(), Some(expected_code));
    }
}

/// Starts `command`, and sends SIGTERM once it has printed a part of its output.
fn stop_during_output(mut command: std::process::Command) -> std::process::Child {
    let mut child = command.stdout(std::process::Stdio::piped()).spawn().unwrap();
    std::io::Read::read_exact(child.stdout.as_mut().unwrap(), &mut [0; 1000]).unwrap();
    let pid = nix::unistd::Pid::from_raw(child.id().cast_signed());
    nix::sys::signal::kill(pid, Signal::SIGTERM).unwrap();
    child
}

#[test]
fn stop_listen_whose_output_is_blocked() {
    let cluster = TestCluster::start(1);
    let names = Vec::from_iter((0..500).map(|index| format!("a/{index:0200}")));
    let names = Vec::from_iter(names.iter().map(String::as_str));
    cluster.run(&[&["collection", "create"], &names[..]].concat());
    cluster.commit_row(names[0], "key", &"v".repeat(500_000));
    for arguments in [vec!["listen", names[0]], [&["frontiers"], &names[..]].concat()] {
        let mut child = stop_during_output(cluster.create_command(&arguments));
        let status = wait_for("the command to exit", || child.try_wait().unwrap());
        assert_eq!(status.code(), Some(1));
    }

    // A slow reader still gets whole lines.
    let mut child = stop_during_output(cluster.create_command(&["listen", names[0]]));
    let (mut stdout, mut buffer) = (child.stdout.take().unwrap(), [0; 16 << 10]);
    while std::io::Read::read(&mut stdout, &mut buffer).unwrap() > 0 {
        std::thread::sleep(Duration::from_millis(100));
    }
    assert!(child.wait().unwrap().success());
}
