"""Runs tenants from their creation to their erasure, with every feature, under moves and faults.

After each erasure, no node's file and no process's log may have a key or a value of the tenant, its
successor of the same name inherits nothing, not even from a backup, and a neighbour has all its
rows. The last tenant is restored and erased again. A continuous backup runs throughout, and may
have only the gaps of restores. A seed determines the order of the operations and the faults.
`JOVIAL_TENANT_SEEDS=1,2,3` runs other seeds.
"""

import contextlib
import json
import os
import random
import shutil
import signal

import pytest

from cluster import (
    TRANSIENT_ERRORS,
    build_write,
    format_line,
    require_condition,
    retry_request,
    wait_until,
)

SEEDS = [int(seed) for seed in os.environ.get("JOVIAL_TENANT_SEEDS", "1").split(",")]
GENERATION_COUNT = 2
NODE_COUNT = 3
TENANT = "acme"
TABLES = ["acme/orders", "acme/items"]
SOURCE = "acme/events"
NEIGHBOUR_TABLE = "shop/orders"
# Of the causes of gaps in docs/continuous-backup.md, only these can apply to this test.
DOCUMENTED_GAP_CAUSES = (
    "was published later than other collections of its restore",
    "is from a restore that had yet to define its views",
)


class Nemesis:
    """Has at most one node down or paused."""

    def __init__(self, cluster, generator):
        self.cluster = cluster
        self.generator = generator
        self.recover_node = lambda: None

    def end_fault(self):
        self.recover_node()
        self.recover_node = lambda: None

    def replace_fault(self):
        self.end_fault()
        self.cluster.wait_until_healthy()
        index = self.generator.randrange(NODE_COUNT)
        process = self.cluster.processes[f"node{index}"]
        signal_number = self.generator.choice([signal.SIGSTOP, signal.SIGKILL, signal.SIGTERM])
        print(f"sending {signal_number.name} to node{index}")
        if signal_number == signal.SIGSTOP:
            process.send_signal(signal.SIGSTOP)
            self.recover_node = lambda: process.send_signal(signal.SIGCONT)
        else:
            self.cluster.stop_process(f"node{index}", signal_number)
            self.recover_node = lambda: self.cluster.start_node(index)


class Backups:
    """Keeps its files outside the cluster's directory, since an erasure leaves them."""

    def __init__(self, cluster, generator, directory):
        self.cluster = cluster
        self.generator = generator
        self.directory = directory
        self.backup_count = 0
        self.erased_tenant_backups = []
        self.location = directory / "continuous"
        cluster.start_process("backup", "--json", "backup", self.location, "--continuous")
        self.wait_for_coverage(0)

    def list_reports(self):
        lines = self.cluster.read_log("backup").splitlines(keepends=True)
        return [json.loads(it) for it in lines if it.startswith("{") and it.endswith("\n")]

    def wait_for_coverage(self, timestamp):
        wait_until("an upper", lambda: any(it["upper"] > timestamp for it in self.list_reports()))

    def check_gaps(self):
        self.wait_for_coverage(self.cluster.call_step("commit")["timestamp"])
        gaps = [gap for it in self.list_reports() for gap in it.get("uncovered", [])]
        assert [gap for gap in gaps if not gap["cause"].endswith(DOCUMENTED_GAP_CAUSES)] == []

    def take_backup(self):
        self.backup_count += 1
        path = self.directory / f"backup{self.backup_count}"
        options = self.generator.choice([[], ["--tenant", TENANT]])

        def run_backup():
            shutil.rmtree(path, ignore_errors=True)
            return self.cluster.run_command("backup", path, *options)

        retry_request(run_backup).require_success()
        return path

    def run_restore(self, path, *options):
        return retry_request(lambda: self.cluster.run_command("restore", path, *options))

    def refuse_erased_tenants(self):
        for path in self.erased_tenant_backups:
            for options in (["--tenant", TENANT], ["--collection", f"{TENANT}/counters"]):
                response = self.run_restore(path, *options)
                assert "not known to be the saved tenants" in response.text, response


class Tenant:
    """One tenant of the name `TENANT`. Each key, value and metadata that it sends has `secret`."""

    def __init__(self, cluster, generator, secret, neighbour_keys, backups):
        self.cluster = cluster
        self.backups = backups
        self.generator = generator
        self.secret = secret
        self.neighbour_keys = neighbour_keys
        self.partitions = sorted(cluster.list_partitions())
        self.text_count = 0
        cluster.run_step("collection", "create", *TABLES)
        cluster.run_step("collection", "create", SOURCE, "--kind", "source")

    def create_text(self):
        self.text_count += 1
        return f"{self.secret}-{self.text_count}"

    def create_writes(self, table=None, **fields):
        return [
            build_write(
                table or self.generator.choice(TABLES),
                self.create_text(),
                self.create_text(),
                **fields,
            )
            for _ in range(self.generator.randint(1, 20))
        ]

    def try_command(self, *arguments, refusal=None, **options):
        """Runs a command once. A fault may prevent its effect, which no check depends on."""
        response = self.cluster.run_command(*arguments, **options)
        allowed_errors = {None, refusal, *TRANSIENT_ERRORS}
        require_condition(response.error in allowed_errors, f"{arguments} failed: {response}")

    def create_view(self, name, *inputs):
        self.cluster.call_step("create-view", name=name, cluster="c1", op="union", inputs=inputs)

    def wait_for_view_row(self, view, table):
        key = self.create_text()
        self.cluster.upsert_rows(table, [key])
        wait_until("the view's row", lambda: key in self.cluster.run_command("read", view).text)

    def commit_with_neighbour(self):
        key = f"key{len(self.neighbour_keys)}"
        writes = [*self.create_writes(), build_write(NEIGHBOUR_TABLE, key)]
        self.cluster.call_step("commit", writes=writes, idempotency_key=f"shop/{key}")
        self.neighbour_keys.add(key)

    def commit_with_key(self):
        key = f"{TENANT}/{self.create_text()}"
        request = {"writes": self.create_writes(op="upsert"), "idempotency_key": key}
        for _ in range(2):
            self.cluster.call_step("commit", **request)
        self.cluster.call_step("get-outcome", idempotency_key=f"{TENANT}/{self.create_text()}")

    def commit_conflict(self):
        key = self.create_text()
        timestamp = self.cluster.upsert_rows(TABLES[0], [key]) - 1
        precondition = {"table": TABLES[0], "key": key, "read_timestamp": timestamp}
        response = self.cluster.call_session(
            "commit", writes=self.create_writes(), preconditions=[precondition]
        )
        require_condition(response.error in {"conflict", *TRANSIENT_ERRORS}, f"{response}")

    def commit_staged_rows(self):
        value = self.create_text().ljust(20_000, "x")
        writes = [build_write(TABLES[1], self.create_text(), value) for _ in range(100)]
        self.try_command("commit", stdin_text=format_line(writes))

    def commit_to_named_stream(self):
        lines = "".join(format_line(self.create_writes()) for _ in range(3))
        self.cluster.run_step("commit", "--stream", f"{TENANT}/loader", stdin_text=lines)

    def append_to_source(self):
        lease = self.cluster.open_lease()
        writer = self.cluster.call_step("open-writer", lease=lease, source=SOURCE)
        handle = {"lease": lease, **{key: writer[key] for key in ("source_id", "generation")}}
        batch = {"timestamp": 5, "keys": [self.create_text()], "values": ["v"], "diffs": [1]}
        self.cluster.call_session("append", **handle, new_upper=10, batches=[batch])

    def truncate_table(self):
        self.cluster.run_step("collection", "truncate", self.generator.choice(TABLES))

    def set_metadata(self):
        for name in TABLES:
            self.try_command("collection", "set-metadata", name, self.create_text())

    def swap_tables(self):
        self.try_command("collection", "swap", *TABLES)

    def move_collections(self):
        partition = self.generator.choice(self.partitions)
        names = self.generator.sample([*TABLES, SOURCE, NEIGHBOUR_TABLE], 2)
        self.try_command("collection", "move", *names, "--to", partition, refusal="conflict")

    def drop_held_table(self):
        name = f"{TENANT}/scratch"
        self.cluster.run_step("collection", "create", name)
        self.cluster.upsert_rows(name, [self.create_text()])
        self.cluster.run_step("savepoint", "create", "both", name, NEIGHBOUR_TABLE, "--ttl", "1h")
        self.cluster.run_step("savepoint", "create", f"{TENANT}/own", *TABLES, "--ttl", "1h")
        self.try_command("collection", "drop", name)

    def replace_own_view(self):
        view = f"{TENANT}/copy"
        self.create_view(view, TABLES[0])
        self.cluster.call_step("replace-view", name=view, op="union", inputs=TABLES)
        self.wait_for_view_row(view, TABLES[1])

    def fail_own_view(self):
        name, view = f"{TENANT}/counters", f"{TENANT}/overflow"
        self.cluster.run_step("collection", "create", name)
        self.create_view(view, name)
        write = build_write(name, self.create_text(), diff=2**63 - 1)
        for _ in range(2):
            key = f"{TENANT}/{self.create_text()}"
            self.cluster.call_step("commit", writes=[write], idempotency_key=key)

        def has_failed():
            views = self.cluster.run_step("view", "list").lines
            return any(it["name"] == view and it["state"] == "failed" for it in views)

        wait_until("a failed view", has_failed)

    def copy_to_neighbour(self):
        """The neighbour's view no longer reads the tenant, but has had its rows."""
        self.create_view("shop/copy", TABLES[0])
        self.wait_for_view_row("shop/copy", TABLES[0])
        inputs = [NEIGHBOUR_TABLE]
        self.cluster.call_step("replace-view", name="shop/copy", op="union", inputs=inputs)

    def undo_write(self):
        good_key, bad_key, copy = self.create_text(), self.create_text(), f"{TENANT}/before"
        timestamp = self.cluster.upsert_rows(TABLES[0], [good_key])
        self.backups.wait_for_coverage(self.cluster.upsert_rows(TABLES[0], [bad_key]))
        options = ["--collection", TABLES[0], "--as", copy, "--at", timestamp]
        assert self.backups.run_restore(self.backups.location, *options).is_ok
        keys = {row["key"] for row in self.cluster.run_step("read", copy).body["rows"]}
        assert keys & {good_key, bad_key} == {good_key}

    def restore_dropped_table(self):
        name, key = f"{TENANT}/archive", self.create_text()
        self.cluster.run_step("collection", "create", name)
        self.cluster.upsert_rows(name, [key])
        path = self.backups.take_backup()
        drop = retry_request(lambda: self.cluster.run_command("collection", "drop", name))
        drop.require_success(unless="not_found")
        assert self.backups.run_restore(path, "--collection", name).is_ok
        assert [row["key"] for row in self.cluster.run_step("read", name).body["rows"]] == [key]

    def set_quota(self):
        self.cluster.run_step("tenant", "set-quota", TENANT, "--storage", "1GiB")

    def hold_through_session(self):
        hold = self.cluster.call_step("acquire-hold", collections=[TABLES[0], NEIGHBOUR_TABLE])
        self.cluster.repeat_in_background(
            lambda: self.cluster.call_session("renew-hold", hold=hold["hold"]), 1
        )

    def list_operations(self):
        repeatable = [
            self.commit_with_neighbour,
            self.commit_with_key,
            self.commit_conflict,
            self.move_collections,
            self.swap_tables,
        ]
        single = [
            self.commit_staged_rows,
            self.commit_to_named_stream,
            self.append_to_source,
            self.truncate_table,
            self.set_metadata,
            self.drop_held_table,
            self.replace_own_view,
            self.fail_own_view,
            self.copy_to_neighbour,
            self.set_quota,
            self.hold_through_session,
            self.undo_write,
            self.restore_dropped_table,
            self.backups.refuse_erased_tenants,
        ]
        return repeatable * 2 + single

    def send_late_writes(self, submit_writes):
        """These clients have cached the collections, and have not learned of the drop."""
        with contextlib.suppress(BrokenPipeError):
            submit_writes(self.create_writes(TABLES[0]))
        key = f"{TENANT}/{self.create_text()}"
        for call_name, fields in [
            ("commit", {"writes": self.create_writes()}),
            ("commit", {"writes": self.create_writes(op="upsert"), "idempotency_key": key}),
            ("get-outcome", {"idempotency_key": key}),
        ]:
            assert not self.cluster.call_session(call_name, **fields).is_ok, call_name
        self.cluster.processes["stream"].stdin.close()
        wait_until("a refusal", lambda: self.cluster.processes["stream"].poll() is not None)


def list_copies(cluster, secret, unerased_node_ids=()):
    """Returns the files of the nodes, and the logs of the servers, that have `secret`."""
    nodes = cluster.run_step("status", "--details").body["nodes"]
    ports = [int(it["address"].rpartition(":")[2]) for it in nodes if it["id"] in unerased_node_ids]
    exempt_prefixes = tuple(f"node{port - cluster.first_port}/" for port in ports)
    paths = [
        it for it in cluster.list_files_with_text(secret) if not it.startswith(exempt_prefixes)
    ]
    servers = [name for name in cluster.processes if name != "stream"]
    return paths + [f"{name}.log" for name in servers if secret in cluster.read_log(name)]


def erase_tenant(cluster):
    """Returns the ids of the nodes that were down."""
    drop = cluster.run_command("tenant", "drop", TENANT)
    assert drop.error in {"conflict", *TRANSIENT_ERRORS}, "a neighbour's view has the tenant's rows"
    cluster.run_command("view", "drop", "shop/copy").require_success()
    wait_until("the drop", lambda: cluster.run_command("tenant", "drop", TENANT).is_ok)
    return cluster.run_step("tenant", "drop", TENANT, "--wait").body["unerased_nodes"]


@pytest.mark.parametrize("seed", SEEDS)
def test_leave_nothing_of_erased_tenants(cluster, seed, tmp_path):
    generator, neighbour_keys = random.Random(seed), set()
    nemesis = Nemesis(cluster, generator)
    cluster.start_store(node_count=NODE_COUNT)
    cluster.start_session()
    cluster.start_compute_cluster()
    cluster.run_step("collection", "create", NEIGHBOUR_TABLE)
    backups = Backups(cluster, generator, tmp_path)
    for generation in range(GENERATION_COUNT):
        if generation > 0:
            # A quota creates the successor without a collection.
            cluster.run_step("tenant", "set-quota", TENANT, "--write-rate", "1GiB")
            backups.refuse_erased_tenants()
        tenant = Tenant(cluster, generator, f"secret{seed}x{generation}", neighbour_keys, backups)
        collections = cluster.run_step("collection", "list", "--tenant", TENANT).lines
        assert sorted(it["name"] for it in collections) == sorted([*TABLES, SOURCE])
        assert cluster.run_step("read", *TABLES).body["rows"] == []
        assert cluster.run_step("tenant", "show", TENANT).body["quota"]["storage_bytes"] is None

        operations = [*tenant.list_operations(), nemesis.replace_fault, nemesis.end_fault]
        generator.shuffle(operations)
        for operation in operations:
            print(operation.__name__)
            operation()
        submit_writes = cluster.start_commit_stream("--timeout", "60s")
        commit_count = cluster.count_stream_commits()
        submit_writes(tenant.create_writes(TABLES[0]))
        wait_until("a commit", lambda count=commit_count: cluster.count_stream_commits() > count)
        require_condition(cluster.list_files_with_text(tenant.secret), "no file has the secret")
        saved_rows = cluster.run_step("read", *TABLES).body["rows"]
        backups.erased_tenant_backups.append(backups.take_backup())
        if generator.random() < 0.5:
            nemesis.replace_fault()

        unerased_node_ids = erase_tenant(cluster)
        assert list_copies(cluster, tenant.secret, unerased_node_ids) == []
        nemesis.end_fault()
        tenant.send_late_writes(submit_writes)
        wait_until("every node's erasure", lambda: not has_unerased_node(cluster))
        assert list_copies(cluster, f"secret{seed}x") == []
        assert cluster.run_command("tenant", "show", TENANT).error == "not_found"
        rows = cluster.run_step("read", NEIGHBOUR_TABLE).body["rows"]
        assert {row["key"]: row["count"] for row in rows} == dict.fromkeys(neighbour_keys, 1)
        cluster.run_step("savepoint", "drop", "both")

    assert backups.run_restore(backups.erased_tenant_backups.pop(), "--tenant", TENANT).is_ok
    assert cluster.run_step("read", *TABLES).body["rows"] == saved_rows
    backups.refuse_erased_tenants()
    wait_until("the drop", lambda: cluster.run_command("tenant", "drop", TENANT).is_ok)
    cluster.run_step("tenant", "drop", TENANT, "--wait")
    wait_until("every node's erasure", lambda: not has_unerased_node(cluster))
    assert list_copies(cluster, f"secret{seed}x") == []
    backups.check_gaps()


def has_unerased_node(cluster):
    return "missed the erasure" in cluster.run_step("status").text
