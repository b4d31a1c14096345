"""A refusal must have a true cause and the right kind, and must not be omitted."""

import json
import shutil

import pytest

from cluster import (
    build_write,
    format_line,
    poll_until,
    require_condition,
    retry_request,
    wait_until,
)

TABLE, STREAM = "acme/orders", "acme/stream"
# Both have the same word and the same bits in the catalog's filter of dropped names.
COLLIDING_NAMES = ("acme/events-1386260", "acme/events-3502780")


@pytest.mark.known_issue("the filter of a tenant's dropped names has false positives")
def test_continue_stream_on_table_with_unused_name(cluster, is_control):
    """Arbitrary names collide only after hundreds of thousands of drops."""
    former_table, new_table = COLLIDING_NAMES
    if is_control:
        former_table = "acme/events-0"
    cluster.start_store(node_count=1)
    cluster.start_session()
    cluster.run_step("collection", "create", TABLE, former_table)

    def write_table(table):
        transactions = [{"writes": [build_write(table)]}]
        options = {"name": STREAM}
        return cluster.call_session("commit-ordered", options=options, transactions=transactions)

    require_condition("error" not in write_table(TABLE).require_success().body, "no stream began")
    # A rename adds the name to the filter at once, and a drop only at the table's removal.
    cluster.run_command("collection", "rename", former_table, "acme/renamed").require_success()
    cluster.run_step("collection", "create", new_table)
    stream = write_table(new_table)
    assert "fenced" not in stream.text
    require_condition("error" not in stream.require_success().body, f"failed: {stream}")


@pytest.mark.known_issue(
    "an import that has created `_imports` reports each error as incomplete", strict=False
)
def test_report_kind_of_refused_first_import(cluster, is_control):
    other_table, path = "acme/other", cluster.directory / "rows.jsonl"
    path.write_text(json.dumps({"key": "k", "value": "v"}) + "\n")
    cluster.start_store("--rebuild-delay", "1h", node_count=4)
    cluster.run_step("config", "set", "balancer", "off")
    cluster.run_step("collection", "create", TABLE, other_table)
    # The catalog is group 1.
    catalog_voters, partitions = cluster.list_groups()[1][1], cluster.list_partitions()
    survivor, *lost_indexes = sorted(catalog_voters)
    for table, is_suitable in (
        (TABLE, lambda voters: survivor not in voters),
        (other_table, lambda voters: voters == catalog_voters),
    ):
        partition = min(key for key, (_, voters) in partitions.items() if is_suitable(voters))
        cluster.run_step("collection", "move", table, "--to", partition)
    # The recovery keeps this commit only in `TABLE`, as it could keep the rows of an import.
    cluster.kill_nodes([survivor])
    line = format_line([build_write(TABLE), build_write(other_table)])
    cluster.run_step("commit", stdin_text=line)
    cluster.kill_nodes(lost_indexes)
    for index in lost_indexes:
        shutil.rmtree(cluster.directory / f"node{index}")
    for index in catalog_voters:
        cluster.start_node(index, "--rebuild-delay", "1h")
    cluster.run_step("recover", "quorum", "--accept-risk", "--trust-clocks")
    cluster.run_step("recover", "accept", "--all", "--accept-risk")
    cluster.upsert_rows(TABLE)

    def find_refusal():
        response = cluster.run_command("import", TABLE, path)
        require_condition(not response.is_ok, "expected a refusal of the import")
        return "may have lost the progress" in response.text and response

    if is_control:
        wait_until("the creation of `_imports`", find_refusal)
    assert wait_until("a refusal", find_refusal).error == "compacted"


@pytest.mark.parametrize("name", ["acme/_idempotency", "system/clusters"])
def test_refuse_restore_as_reserved_name(cluster, is_control, name):
    """The control renames the table, which is refused."""
    backup = cluster.directory / "backup"
    cluster.start_store(node_count=1)
    cluster.run_step("collection", "create", TABLE)
    cluster.upsert_rows(TABLE)
    cluster.run_command("backup", backup).require_success()
    restore = ("restore", backup, "--collection", TABLE, "--as", name)
    command = ("collection", "rename", TABLE, name) if is_control else restore
    response = retry_request(lambda: cluster.run_command(*command))
    assert not response.require_success(unless="invalid").is_ok


@pytest.mark.known_issue("`system/copies` has the names of tenants, and not their ids")
def test_drop_later_tenant_beside_view_of_erased_one(cluster, is_control):
    cluster.start_store(node_count=1)
    cluster.run_step("collection", "create", TABLE)
    if not is_control:
        cluster.run_step(
            "view", "create", "partner/v", "--cluster=c1", "--op=count", "--input", TABLE
        )
    erasure = retry_request(
        lambda: cluster.run_command("tenant", "drop", "acme", "--force", "--wait")
    )
    erasure.require_success(unless="not_found")
    cluster.run_step("collection", "create", "acme/other")
    drop = retry_request(lambda: cluster.run_command("tenant", "drop", "acme"))
    assert drop.require_success(unless="may have rows").is_ok


def test_refuse_invalid_zone_at_restart(cluster, is_control):
    cluster.start_store(node_count=1)
    # The control is a new node.
    index = 1 if is_control else 0
    if not is_control:
        cluster.kill_nodes([0])
    cluster.start_node(index, "--zone", "z" * 300)
    name = f"node{index}"
    cluster.allow_exit(name)
    wait_until("a refusal", lambda: "zone name must have" in cluster.read_log(name))
    assert poll_until(lambda: cluster.processes[name].poll(), 2)


def test_refuse_large_commit_over_quota_within_timeout(cluster, is_control):
    timeout_secs = 6
    cluster.start_store(node_count=1)
    cluster.run_step("collection", "create", TABLE)
    cluster.upsert_rows(TABLE, "abc", "v" * 900_000)
    cluster.run_step("tenant", "set-quota", "acme", "--storage", "1MiB")

    def commit_rows(row_count):
        line = format_line([build_write(TABLE, str(it), "v" * 100_000) for it in range(row_count)])
        arguments = ("commit", "--timeout", f"{timeout_secs}s")
        return cluster.run_command(*arguments, stdin_text=line, kill_after_secs=2 * timeout_secs)

    wait_until("an enforced quota", lambda: "storage quota" in commit_rows(1).text)
    assert commit_rows(1 if is_control else 100).error == "overloaded"


def test_name_precondition_as_cause_of_refusal_on_source(cluster, is_control):
    source = "acme/events"
    cluster.start_store(node_count=1)
    cluster.start_session()
    cluster.call_step("create-collections", names=[TABLE])
    cluster.call_step("create-collections", names=[source], kind="source")
    timestamp = cluster.upsert_rows(TABLE)
    precondition = {"table": TABLE if is_control else source, "read_timestamp": timestamp}
    fields = {"preconditions": [precondition], "writes": [build_write(TABLE)]}
    commit = retry_request(lambda: cluster.call_session("commit", **fields))
    assert commit.error != "invalid" or "precondition" in commit.text, commit


@pytest.mark.known_issue("a new table of keys does not show that an earlier one was dropped")
def test_apply_key_once_after_drop_of_its_table_of_keys(cluster, is_control):
    """The manual of release 0.6.0 has that drop as a step of a tenant's restore."""
    ledger = "billing/ledger"
    cluster.start_store(node_count=1)
    cluster.start_session()
    cluster.run_step("collection", "create", TABLE, ledger)
    fields = {"idempotency_key": "acme/order-17", "writes": [build_write(ledger)]}
    cluster.call_step("commit", **fields)
    if not is_control:
        drop = retry_request(lambda: cluster.run_command("collection", "drop", "acme/_idempotency"))
        drop.require_success(unless="not_found")
    repeat = retry_request(lambda: cluster.call_session("commit", **fields))
    repeat.require_success(unless="compacted")
    assert [row["count"] for row in cluster.run_step("read", ledger).body["rows"]] == [1]
