//! `jovial commit` as an ordered stream, and named streams after restores and recoveries.

mod common;

use jovial_cluster::Signal;
use serde_json::{Value, json};

use crate::common::{TestCluster, wait_until};

fn format_key(number: usize) -> String {
    format!("{number:05}")
}

fn build_line(number: usize) -> Value {
    json!({"writes": [{"table": "a/t", "key": format_key(number), "value": ""}]})
}

fn join_lines(lines: impl IntoIterator<Item = Value>) -> String {
    lines.into_iter().map(|line| format!("{line}\n")).collect()
}

#[test]
fn commit_no_line_after_a_failed_one() {
    let cluster = TestCluster::start(1);
    cluster.run(&["collection", "create", "a/t"]);
    let mut lines = Vec::from_iter((1..=2000).map(build_line));
    lines[999]["preconditions"] = json!([{"table": "a/t", "key": format_key(999), "absent": true}]);
    let finished = cluster.run_with_input(&["commit", "--concurrency=16"], join_lines(lines));
    assert!(finished.expect_error("conflict").starts_with("line 1000: "));
    let timestamps =
        Vec::from_iter(finished.get_lines().iter().map_while(|it| it["timestamp"].as_u64()));
    assert!(timestamps.len() == 999 && timestamps.is_sorted_by(|left, right| left < right));
    assert_eq!(cluster.read_keys("a/t"), Vec::from_iter((1..1000).map(format_key)));
}

#[test]
fn close_the_lease_before_exiting() {
    let cluster = TestCluster::start(1);
    cluster.run(&["collection", "create", "a/t"]);
    for arguments in [&["commit"][..], &["elect", "writer"]] {
        cluster.run_with_input(arguments, join_lines([build_line(1)])).expect_success();
        let leases = cluster.run(&["lease", "list"]);
        assert!(leases.iter().all(|lease| lease["state"] == "ending"), "{arguments:?}: {leases:?}");
    }
    cluster.run_with_input(&["commit"], "not JSON\n").expect_error("invalid");
    let leases = cluster.run(&["lease", "list"]);
    assert!(leases.iter().all(|lease| lease["state"] == "ending"), "{leases:?}");
}

#[test]
fn resume_named_stream_and_after_a_restore() {
    let cluster = TestCluster::start(1);
    cluster.run(&["collection", "create", "a/t"]);
    let commit = |numbers: std::ops::Range<usize>, cluster: &TestCluster| {
        let position = numbers.start.to_string();
        let arguments = ["commit", "--stream", "a/stream", "--input-position", &position];
        cluster.run_with_input(&arguments, join_lines(numbers.map(build_line)))
    };
    assert_eq!(commit(0..100, &cluster).expect_success().len(), 100);
    assert_eq!(commit(0..150, &cluster).expect_success().len(), 50);
    assert!(commit(151..160, &cluster).expect_error("conflict").contains("position=150"));
    assert!(commit(0..149, &cluster).expect_error("conflict").contains("the input ends"));
    let arguments = ["commit", "--stream", "a/stream"];
    let other_input = cluster.run_with_input(&arguments, join_lines((1..200).map(build_line)));
    assert!(other_input.expect_error("conflict").starts_with("line 150: "));
    let directory = tempfile::tempdir().unwrap();
    let backup = directory.path().join("backup");
    cluster.run(&["backup", backup.to_str().unwrap()]);
    assert_eq!(commit(140..200, &cluster).expect_success().len(), 50);

    let restored = TestCluster::start(1);
    restored.run(&["restore", backup.to_str().unwrap()]);
    assert_eq!(commit(0..200, &restored).expect_success().len(), 50);
    for cluster in [&cluster, &restored] {
        let rows = cluster.run(&["read", "a/t"]).remove(0)["rows"].take();
        assert!(rows.as_array().unwrap().iter().map(|row| &row["count"]).eq(&[1; 200]));
        assert_eq!(cluster.read_keys("a/stream"), ["200"]);
    }
}

#[test]
fn name_the_lines_that_are_in_doubt() {
    let mut cluster = TestCluster::start(1);
    cluster.run(&["collection", "create", "a/t"]);
    let mut command = cluster.spawn(&["commit", "--timeout", "5s"]);
    command.write_line(&build_line(1));
    command.read_line();
    cluster.nodes[0].send_signal(Signal::SIGSTOP);
    command.write_line(&join_lines((2..=4).map(build_line)));
    let error = command.read_line();
    cluster.nodes[0].send_signal(Signal::SIGCONT);
    assert_eq!(error["error"], "indeterminate");
    assert!(error["message"].as_str().unwrap().starts_with("lines 2 to 4 are in doubt"), "{error}");
}

#[test]
fn change_rows_by_key() {
    let cluster = TestCluster::start(1);
    cluster.run(&["collection", "create", "a/t", "a/u"]);
    let lines = [
        json!({"writes": [{"table": "a/t", "key": "1", "value": "a"}, {"table": "a/t", "key": "2", "value": "a"}, {"table": "a/u", "key": "1", "value": "a"}]}),
        json!({"writes": [{"table": "a/t", "op": "upsert", "key": "1", "value": "b"}, {"table": "a/t", "op": "delete", "key": "2"}]}),
        json!({"writes": [{"table": "a/u", "op": "truncate"}], "preconditions": [{"table": "a/t", "key": "1", "value": "b"}]}),
    ];
    cluster.run_with_input(&["commit"], join_lines(lines)).expect_success();
    let expected = json!([{"collection": "a/t", "key": "1", "value": "b", "count": 1}]);
    assert_eq!(cluster.run(&["read", "a/t", "a/u"])[0]["rows"], expected);
    cluster.run(&["collection", "truncate", "a/t", "a/u"]);
    assert!(cluster.read_keys("a/t").is_empty());
}

#[test]
fn refuse_table_that_was_restored_without_its_stream() {
    let cluster = TestCluster::start(1);
    cluster.run(&["collection", "create", "a/t"]);
    let directory = tempfile::tempdir().unwrap();
    let backup = directory.path().join("backup");
    cluster.run(&["backup", backup.to_str().unwrap()]);
    let commit = |count, options: &[&str]| {
        let arguments = [&["commit", "--stream", "a/stream"], options].concat();
        cluster.run_with_input(&arguments, join_lines((0..count).map(build_line)))
    };
    commit(1, &[]).expect_success();
    cluster.run(&["collection", "drop", "a/t"]);
    cluster.run(&["restore", backup.to_str().unwrap()]);
    assert!(commit(2, &[]).expect_error("fenced").contains("was restored"));
    commit(2, &["--accept-loss"]).expect_success();
    commit(3, &[]).expect_success();
    assert_eq!(cluster.read_keys("a/t"), [1, 2].map(format_key));
}

#[test]
fn refuse_new_table_only_if_the_catalog_lacks_the_history_of_a_restored_stream() {
    let (old, new) = (TestCluster::start(1), TestCluster::start(1));
    let commit = |cluster: &TestCluster, count, options: &[&str]| {
        let arguments = [&["commit", "--stream", "a/stream"], options].concat();
        cluster.run_with_input(&arguments, join_lines((0..count).map(build_line)))
    };
    old.run(&["collection", "create", "a/t"]);
    commit(&old, 2, &[]).expect_success();
    old.run(&["collection", "drop", "a/t"]);
    let backup = old.directory().join("backup").display().to_string();
    old.run(&["backup", &backup]);
    new.run(&["restore", &backup]);
    new.run(&["collection", "create", "a/t"]);
    assert!(commit(&new, 3, &[]).expect_error("fenced").contains("after the stream's restore"));
    commit(&new, 3, &["--accept-loss"]).expect_success();
    commit(&new, 4, &[]).expect_success();

    old.run(&["collection", "drop", "a/stream"]);
    old.run(&["restore", &backup]);
    old.run(&["collection", "create", "a/unused"]);
    let line = json!({"writes": [{"table": "a/unused", "key": "", "value": ""}]});
    let arguments = ["commit", "--stream", "a/stream", "--input-position", "2"];
    old.run_with_input(&arguments, join_lines([line])).expect_success();
}

#[test]
fn refuse_name_of_an_erased_tenant_only_for_a_stream_that_may_have_written_it() {
    let cluster = TestCluster::start(1);
    let commit = |stream: &str, count| {
        let lines = join_lines((0..count).map(build_line));
        cluster.run_with_input(&["commit", "--stream", stream], lines)
    };
    cluster.run(&["collection", "create", "a/t"]);
    commit("other/stream", 1).expect_success();
    cluster.run(&["tenant", "drop", "a", "--wait"]);
    commit("a/stream", 0).expect_success();
    cluster.run(&["collection", "create", "a/t"]);
    assert_eq!(commit("a/stream", 1).expect_success().len(), 1);
    commit("other/stream", 2).expect_error("fenced");
}

#[test]
fn refuse_restored_table_of_a_stream_that_has_no_opening() {
    let cluster = TestCluster::start(1);
    let backup = cluster.directory().join("backup").display().to_string();
    cluster.run(&["collection", "create", "a/t", "a/stream"]);
    cluster.run(&["backup", &backup]);
    cluster.run(&["collection", "drop", "a/t", "a/stream"]);
    cluster.run(&["restore", &backup]);
    let commit = |options: &[&str]| {
        let arguments = [&["commit", "--stream", "a/stream"], options].concat();
        cluster.run_with_input(&arguments, join_lines([build_line(0)]))
    };
    assert!(commit(&[]).expect_error("compacted").contains("without any opening"));
    assert_eq!(commit(&["--accept-loss"]).expect_success().len(), 1);
}

#[test]
fn refuse_table_that_was_not_restored_with_its_stream() {
    let cluster = TestCluster::start(1);
    cluster.run(&["collection", "create", "a/t"]);
    let commit = |count, options: &[&str]| {
        let arguments = [&["commit", "--stream", "b/stream"], options].concat();
        cluster.run_with_input(&arguments, join_lines((0..count).map(build_line)))
    };
    commit(1, &[]).expect_success();
    let directory = tempfile::tempdir().unwrap();
    let backup = directory.path().join("backup");
    cluster.run(&["backup", backup.to_str().unwrap()]);
    commit(2, &[]).expect_success();
    cluster.run(&["collection", "drop", "b/stream"]);
    cluster.run(&["restore", backup.to_str().unwrap(), "--tenant", "b"]);
    for _ in 0..2 {
        assert!(commit(2, &[]).expect_error("fenced").contains("was restored without a/t"));
    }
    assert_eq!(commit(2, &["--accept-loss"]).expect_success().len(), 1);
    assert_eq!(commit(3, &[]).expect_success().len(), 1);
}

#[test]
fn refuse_table_that_was_restored_from_another_backup_than_its_stream() {
    let cluster = TestCluster::start(1);
    cluster.run(&["collection", "create", "a/t"]);
    let commit = |count, options: &[&str]| {
        let arguments = [&["commit", "--stream", "b/stream"], options].concat();
        cluster.run_with_input(&arguments, join_lines((0..count).map(build_line)))
    };
    let [early, late, mixed] =
        ["early", "late", "mixed"].map(|it| cluster.directory().join(it).display().to_string());
    let restore_all = |restores: &[&[&str]]| {
        cluster.run(&["collection", "drop", "a/t", "b/stream"]);
        for arguments in restores {
            cluster.run(&[&["restore"], *arguments].concat());
        }
    };
    commit(1, &[]).expect_success();
    cluster.run(&["backup", &early]);
    commit(2, &[]).expect_success();
    cluster.run(&["backup", &late]);
    let (table, stream): (&[&str], &[&str]) =
        (&[&early, "--tenant", "a"], &[&late, "--tenant", "b"]);
    for restores in [[table, stream], [stream, table]] {
        restore_all(&restores);
        commit(3, &[]).expect_error("fenced");
    }
    cluster.run(&["backup", &mixed]);
    restore_all(&[&[&mixed]]);
    commit(3, &[]).expect_error("fenced");
    restore_all(&[&[&late], &[&late]]);
    assert_eq!(commit(3, &[]).expect_success().len(), 1);
    assert_eq!(cluster.read_keys("a/t"), [0, 1, 2].map(format_key));
}

#[test]
fn resume_after_a_forced_recovery_only_if_the_loss_is_accepted() {
    let mut cluster = TestCluster::start(3);
    cluster.run(&["collection", "create", "a/t"]);
    let commit = |cluster: &TestCluster, count, options: &[&str]| {
        let arguments = [&["commit", "--stream", "a/stream"], options].concat();
        cluster.run_with_input(&arguments, join_lines((0..count).map(build_line)))
    };
    commit(&cluster, 1, &[]).expect_success();
    let list_applied = |index| {
        let replicas = cluster.get_node_status(index).unwrap().replicas;
        Vec::from_iter(replicas.into_iter().map(|replica| replica.applied_index))
    };
    let committed = [0, 1].map(list_applied);
    wait_until("the last node to have the line", || {
        committed
            .iter()
            .all(|other| list_applied(2).iter().zip(other).all(|(own, other)| own >= other))
    });
    cluster.nodes.iter_mut().for_each(|node| node.kill());
    for index in [2, 0, 1] {
        if index < 2 {
            std::fs::remove_dir_all(cluster.get_data_directory(index)).unwrap();
        }
        cluster.nodes[index].restart().unwrap();
        wait_until("the node", || cluster.get_node_status(index).is_ok_and(|it| it.node.is_some()));
    }
    cluster.run(&["recover", "quorum", "--accept-risk", "--trust-clocks"]);
    cluster.run(&["recover", "accept", "--all", "--accept-risk"]);
    cluster.wait_until_ready().unwrap();
    let directory = tempfile::tempdir().unwrap();
    let backups = ["lost", "accepted"].map(|it| directory.path().join(it).display().to_string());
    let restore_backup = |backup: &str| {
        cluster.run(&["collection", "drop", "a/t", "a/stream"]);
        cluster.run(&["restore", backup]);
    };
    cluster.run(&["backup", &backups[0]]);
    assert!(commit(&cluster, 2, &[]).expect_error("compacted").contains("forced recovery"));
    assert_eq!(commit(&cluster, 2, &["--accept-loss"]).expect_success().len(), 1);
    assert_eq!(commit(&cluster, 3, &[]).expect_success().len(), 1);
    cluster.run(&["backup", &backups[1]]);
    restore_backup(&backups[0]);
    assert!(commit(&cluster, 2, &[]).expect_error("compacted").contains("before its backup"));
    assert_eq!(commit(&cluster, 2, &["--accept-loss"]).expect_success().len(), 1);
    restore_backup(&backups[1]);
    assert_eq!(commit(&cluster, 4, &[]).expect_success().len(), 1);
}

#[test]
fn refuse_table_that_has_taken_the_name_of_a_written_one() {
    let cluster = TestCluster::start(1);
    let backup = cluster.directory().join("backup").display().to_string();
    let commit = |count: usize, options: &[&str]| {
        let arguments = [&["commit", "--stream", "a/stream"], options].concat();
        cluster.run_with_input(&arguments, join_lines((0..count).map(build_line)))
    };
    cluster.run(&["collection", "create", "a/t"]);
    cluster.run(&["backup", &backup]);
    cluster.run(&["restore", &backup, "--collection", "a/t", "--as", "a/before"]);
    commit(2, &[]).expect_success();
    let (swap, drop) = (["collection", "swap", "a/t", "a/before"], ["collection", "drop", "a/t"]);
    let replacements: [&[&[&str]]; 4] = [
        &[&swap],
        &[&swap],
        &[&drop, &["collection", "create", "a/t"]],
        &[&drop, &["restore", &backup, "--collection", "a/t"]],
    ];
    for (count, commands) in (2..).zip(replacements) {
        commands.iter().for_each(|command| _ = cluster.run(command));
        // The first run only skips lines, and the second only writes.
        commit(count, &[]).expect_error("fenced");
        commit(1, &["--input-position", &count.to_string()]).expect_error("fenced");
        assert_eq!(commit(count + 1, &["--accept-loss"]).expect_success().len(), 1);
        assert!(commit(count + 1, &[]).expect_success().is_empty());
    }
}

#[test]
fn keep_position_from_other_writes_and_other_inputs() {
    let cluster = TestCluster::start(1);
    cluster.run(&["collection", "create", "a/t"]);
    let commit = |numbers: [usize; 3]| {
        cluster.run_with_input(
            &["commit", "--stream", "a/stream"],
            join_lines(numbers.map(build_line)),
        )
    };
    commit([1, 2, 9]).expect_success();
    cluster.run_with_input(&["collection", "truncate", "a/stream"], "").expect_error("invalid");
    assert!(commit([1, 3, 9]).expect_error("conflict").contains("an earlier line"));
    assert!(commit([1, 2, 9]).expect_success().is_empty());
}

#[test]
fn give_each_empty_line_its_own_timestamp() {
    let cluster = TestCluster::start(1);
    cluster.run(&["collection", "create", "a/t"]);
    let empty = || json!({"writes": []});
    let lines = [empty(), build_line(1), empty(), empty(), build_line(2)];
    let outcomes = cluster.run_with_input(&["commit"], join_lines(lines)).expect_success();
    let timestamps = Vec::from_iter(outcomes.iter().map_while(|it| it["timestamp"].as_u64()));
    assert!(timestamps.len() == 5 && timestamps.is_sorted_by(|left, right| left < right));
    assert_eq!(cluster.read_keys("a/t"), [1, 2].map(format_key));
}
