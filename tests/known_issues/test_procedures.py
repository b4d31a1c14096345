"""Runs the manual's shell procedures as written, also on a table that a swap has given its name."""

import json
import os
import re
import shlex
import signal
import subprocess

import pytest

from cluster import BINARY, CALL_TIMEOUT_SECS, REPOSITORY, WAIT_TIMEOUT_SECS, wait_until

TABLE = "acme/orders"
VIEW = "acme/totals"


def find_block(page, text, language="sh"):
    """Returns the one block of code in `page` that contains `text`."""
    pattern = rf"```{language}\n(.*?)```"
    blocks = re.findall(pattern, (REPOSITORY / page).read_text(), re.DOTALL)
    (block,) = (it for it in blocks if text in it)
    return block


def find_commands(cluster, page, text):
    """Returns the lines of `find_block`, with `/backups` in the cluster's directory."""
    return find_block(page, text).replace("/backups/", f"{cluster.directory}/").splitlines()


def run_commands(cluster, *commands, **variables):
    """Runs `commands` in one shell, and returns their output. Each must succeed."""
    script = "\n".join([f'jovial() {{ {shlex.quote(str(BINARY))} "$@"; }}', *commands])
    environment = {
        "PATH": os.environ["PATH"],
        "JOVIAL_STORE": cluster.seeds,
        "JOVIAL_TIMEOUT": f"{CALL_TIMEOUT_SECS}s",
        **{name: str(value) for name, value in variables.items()},
    }
    options = {"cwd": cluster.directory, "env": environment, "timeout": WAIT_TIMEOUT_SECS}
    return subprocess.check_output(["bash", "-ec", script], text=True, **options)


def read_rows(cluster, name, *options):
    rows = cluster.run_step("read", name, *options).body["rows"]
    return [(row["key"], row["value"]) for row in rows for _ in range(row["count"])]


def create_view(cluster):
    cluster.start_compute_cluster()
    cluster.run_step("view", "create", VIEW, "--cluster=c1", "--op=sum", "--input", TABLE)
    cluster.run_step("read", VIEW)


@pytest.fixture(params=["created", "swapped"])
def store(cluster, request):
    """A cluster whose `TABLE` has the row ("pen", "1")."""
    cluster.start_store(node_count=1)
    cluster.run_step("collection", "create", TABLE, "acme/staging")
    if request.param == "swapped":
        cluster.upsert_rows(TABLE, ["former"], "7")
        cluster.run_command("collection", "swap", TABLE, "acme/staging").require_success()
    cluster.run_command("collection", "drop", "acme/staging").require_success()
    cluster.upsert_rows(TABLE, ["pen"], "1")
    return cluster


def test_restore_collection_tenant_and_cluster(store):
    page, saved_rows = "docs/backup.md", [("pen", "1")]
    run_commands(store, *find_commands(store, page, "--verify-only"))
    store.upsert_rows(TABLE, ["ink"], "2")
    run_commands(store, *find_commands(store, page, "--as acme/orders-monday"))
    assert read_rows(store, TABLE) == read_rows(store, "acme/orders-monday") == saved_rows
    exported_lines = (store.directory / "orders.jsonl").read_text().splitlines()
    assert [json.loads(line)["key"] for line in exported_lines] == ["ink", "pen"]

    restore_copy, restore_tenant = find_commands(store, page, "--as acme-monday")
    run_commands(store, restore_copy, f"jovial collection drop {TABLE}", restore_tenant)
    assert read_rows(store, TABLE) == read_rows(store, "acme-monday/orders") == saved_rows

    store.stop_process("node0")
    store.seeds = store.get_address(1)
    store.start_node(1)
    _, init, restore = find_commands(store, page, "--from-backup")
    run_commands(store, f"{init} --trust-clocks", restore)
    assert read_rows(store, TABLE) == saved_rows


def test_undo_bad_write(store):
    page = "docs/continuous-backup.md"
    create_view(store)
    backup, *restores = find_commands(store, page, "--retention 7d")
    store.start_process("backup", *shlex.split(backup, comments=True)[1:])

    def wait_for_backup(timestamp):
        def is_covered():
            uppers = re.findall(r'"upper": ?(\d+)', store.read_log("backup"))
            return any(int(upper) > timestamp for upper in uppers)

        wait_until("the backup's upper", is_covered)

    wait_for_backup(0)
    bad_timestamp = store.upsert_rows(TABLE, ["pen"], "999")
    wait_for_backup(bad_timestamp)
    run_commands(store, *(re.sub(r"\d{16}", str(bad_timestamp - 1), it) for it in restores))
    for name in ("acme-before/orders", "acme/orders-before", "acme-before/totals"):
        assert read_rows(store, name) == [("pen", "1")]

    store.run_command("collection", "drop", "acme/orders-before").require_success()
    run_commands(store, *find_commands(store, page, "BAD_TIMESTAMP"), BAD_TIMESTAMP=bad_timestamp)
    assert read_rows(store, TABLE) == read_rows(store, VIEW) == [("pen", "1")]
    wait_for_backup(store.upsert_rows(TABLE, ["ink"], "2"))
    store.stop_process("backup", signal.SIGTERM)
    assert store.processes["backup"].returncode == 0


def test_import_check_and_drop_tenant(store):
    page = "docs/backup.md"
    files = {"orders": [("ink", "2", 1)], "orders-updates": [("ink", "2", -1), ("ink", "3", 2)]}
    for name, rows in files.items():
        lines = (json.dumps(dict(zip(("key", "value", "count"), it, strict=True))) for it in rows)
        (store.directory / f"{name}.jsonl").write_text("\n".join(lines))
        command = find_block(page, f"import acme/orders {name}.jsonl")
        run_commands(store, command, command)
    store.run_step("collection", "create", "acme/customers")
    output = run_commands(store, find_block(page, "jovial checksum"))

    definitions = {}
    exec(find_block(page, "compute_checksum", "python"), definitions)
    assert definitions["compute_checksum"]([(b"pen", b"1", 1), (b"ink", b"3", 2)]) in output

    run_commands(store, find_block("docs/tenants.md", "tenant drop"))
    assert store.run_command("tenant", "show", "acme").error == "not_found"


def test_keep_savepoint_and_move_table(store):
    create_view(store)
    create, read, advance, *others = find_commands(store, "docs/savepoints.md", "--ttl 24h")
    run_commands(store, create)
    since = store.run_step("savepoint", "list").body["since"]
    later = store.upsert_rows(TABLE, ["pen"], "222")
    assert re.search(r"pen +1\b", run_commands(store, read.replace("--at T", f"--at {since}")))
    run_commands(store, advance.replace("LATER", str(later)), *others)
    assert store.run_step("savepoint", "list").lines == []

    origin = store.run_step("collection", "show", TABLE).body["partition"]
    destination = min(set(store.list_partitions()) - {origin})
    move, cancel = find_commands(store, "docs/scaling.md", "--cancel")
    run_commands(store, move.replace("--to 9", f"--to {destination}"), cancel)
    assert read_rows(store, VIEW) == [("pen", "222")]


def test_run_introductory_examples(cluster):
    cluster.start_store(node_count=1)
    for page, value in (("README.md", "sold"), ("docs/cli.md", "paid")):
        commands = find_block(page, "jovial up &").partition("jovial up &")[2]
        assert value in run_commands(cluster, commands, "jovial tenant drop acme --wait")

    assert "30m" in run_commands(cluster, find_block("docs/configuration.md", "config set"))

    cluster.run_step("collection", "create", "shop/orders")
    cluster.upsert_rows("shop/orders")
    run_commands(cluster, find_block("docs/renames.md", "collection swap"))
    assert read_rows(cluster, "shop/orders") == []
    assert read_rows(cluster, "shop/orders_old") == [("k", "v")]


def test_issue_and_revoke_credentials(cluster):
    *issue_commands, status = find_commands(cluster, "docs/security.md", "create-ca")
    run_commands(cluster, *issue_commands)
    directory = cluster.directory / "tls"
    cluster.seeds = cluster.get_address(0)
    cluster.start_node(0, "--tls-dir", directory / "store-1")
    cluster.run_step("init", "--tls-dir", directory / "alice")
    run_commands(cluster, status.replace("store-1.example.com:7400", cluster.seeds))

    listing = ("collection", "list", "--tenant=acme", "--tls-dir", directory / "shop")
    cluster.run_step(*listing)
    run_commands(cluster, find_block("docs/security.md", "cert revoke"))
    wait_until("a refusal", lambda: cluster.run_command(*listing).error == "denied")
