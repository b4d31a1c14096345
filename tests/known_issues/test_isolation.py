"""One tenant must not exhaust a shared worker, session or catalog (docs/limits.md)."""

import threading
from concurrent.futures import ThreadPoolExecutor

import grpc
from jovial.v1 import control_pb2

from cluster import SESSION_INDEX, WAIT_TIMEOUT_SECS, poll_until, require_condition


def create_views(cluster, view_count, **definition):
    """Creates `view_count` views of the table `busy/orders`."""

    def create_view(index):
        fields = {"name": f"busy/view-{index}", "cluster": "c1", "inputs": ["busy/orders"]}
        cluster.call_step("create-view", **fields, **definition)

    with ThreadPoolExecutor(8) as executor:
        list(executor.map(create_view, range(view_count)))


def start_control_call(channel, call_name, **fields):
    """Returns the future of a call of the control API, on the connection of `channel`."""
    request, response = (getattr(control_pb2, call_name + it) for it in ("Request", "Response"))
    path = f"/jovial.v1.Control/{call_name}"
    method = channel.unary_unary(path, request.SerializeToString, response.FromString)
    return method.future(request(**fields), timeout=WAIT_TIMEOUT_SECS)


def start_store_with_view(cluster):
    cluster.start_store()
    cluster.start_session()
    cluster.run_step("collection", "create", "busy/orders", "shop/orders")
    view = {"name": "shop/totals", "cluster": "c1", "op": "count", "inputs": ["shop/orders"]}
    cluster.call_step("create-view", **view)


def test_keep_worker_alive_beside_failed_views_of_other_tenant(cluster, is_control):
    """With thousands of small failed views, the same reads stall the healthy views."""
    start_store_with_view(cluster)
    # The worker refuses a custom plan, so these views fail.
    create_views(cluster, 64, plan="p" * (10 if is_control else 131_000))
    cluster.start_compute_cluster(prefix=("prlimit", f"--data={384 << 20}", "--core=0"))
    cluster.allow_exit("worker")
    if poll_until(lambda: cluster.processes["worker"].poll() is not None, 40):
        log = cluster.read_log("worker")
        assert "memory allocation" not in log
        require_condition(False, f"the worker has exited: {log[-2000:]}")


def test_list_views_without_loading_plans_of_other_tenants(cluster, is_control):
    plan_mib, caller_count = 8, 8
    start_store_with_view(cluster)
    create_views(cluster, plan_mib * 8, plan="p" * (10 if is_control else 131_000))
    cluster.stop_process("session12")
    cluster.start_session()
    initial_mib = cluster.get_peak_memory_mib("session12")
    with ThreadPoolExecutor(caller_count) as executor:
        calls = [
            executor.submit(cluster.call_step, "list-views", tenant="shop")
            for _ in range(caller_count)
        ]
    require_condition(all(len(call.result()["views"]) == 1 for call in calls), "expected one view")
    assert cluster.get_peak_memory_mib("session12") - initial_mib < 4 * plan_mib


def test_limit_view_definitions_of_each_tenant(cluster):
    start_store_with_view(cluster)
    create_views(cluster, 120, plan="p" * 131_000)

    def create_view(name):
        fields = {"cluster": "c1", "inputs": ["busy/orders"], "plan": "p" * 131_000}
        return cluster.call_session("create-view", name=name, **fields)

    with ThreadPoolExecutor(8) as executor:
        creations = list(executor.map(create_view, [f"busy/more-{index}" for index in range(24)]))
    assert any(it.error == "invalid" and "definition_bytes" in repr(it) for it in creations)
    assert len(cluster.call_step("list-views", tenant="busy")["views"]) * 131_000 <= 16 << 20
    create_view("shop/large").require_success()


def test_count_closed_leases_toward_share_of_tenant(cluster):
    """The authority keeps each for 20 s, in the share of the sessions' common credential."""
    cluster.enable_tls("busy", "shop")
    cluster.start_store()
    cluster.start_session()
    directory = cluster.tls_directory / "busy"
    files = [(directory / name).read_bytes() for name in ("ca.crt", "tls.key", "tls.crt")]
    address, credentials = cluster.get_address(SESSION_INDEX), grpc.ssl_channel_credentials(*files)
    with grpc.secure_channel(address, credentials) as channel:
        errors = []
        for _ in range(20):
            opens = [start_control_call(channel, "OpenLease", name="job") for _ in range(500)]
            errors += [call.details() for call in opens if call.exception()]
            leases = [call.result().lease for call in opens if not call.exception()]
            for call in [start_control_call(channel, "CloseLease", lease=it) for it in leases]:
                call.exception()
            if any("max_unreleased_leases" in error for error in errors):
                break
        else:
            raise AssertionError(f"no lease was refused for the tenant's share: {errors[:1]}")
    assert cluster.call_session("open-lease", credential="shop", name="loader").is_ok


def test_renew_lease_beside_waiting_calls_of_same_connection(cluster):
    cluster.start_store()
    cluster.start_session()
    holder, *candidates = (cluster.open_lease() for _ in range(4))
    child = cluster.call_step("campaign", lease=holder, role="service/job")["lease"]
    cluster.repeat_in_background(lambda: cluster.call_session("renew-lease", lease=child), 1)
    with grpc.insecure_channel(cluster.get_address(SESSION_INDEX)) as channel:
        # A lease may have 1,024 campaigns.
        campaigns = [
            start_control_call(channel, "Campaign", lease=lease, role="service/job")
            for lease in candidates * 800
        ]
        assert not start_control_call(channel, "RenewLease", lease=candidates[0]).exception()
        assert sum(not call.done() for call in campaigns) > 2048


def test_bound_session_memory_for_savepoint_calls(cluster, is_control):
    """1 GiB suffices for a session, and one tenant gets a quarter of each budget."""
    caller_count, max_growth_mib = 300, 256
    cluster.enable_tls("busy")
    cluster.start_store()
    cluster.start_session()
    tables = [f"busy/orders-of-region-{index}" for index in range(1 if is_control else 4096)]
    cluster.run_step("collection", "create", *tables)
    cluster.call_step("create-savepoint", name="busy/sink", collections=tables, ttl_ms=3_600_000)
    initial_mib, barrier = cluster.get_peak_memory_mib("session12"), threading.Barrier(caller_count)

    def get_savepoint(connection):
        barrier.wait(WAIT_TIMEOUT_SECS)
        connection.request("POST", "/v1/get-savepoint", '{"name": "busy/sink"}')
        connection.getresponse().read()
        connection.close()

    connections = [cluster.connect_session("busy") for _ in range(caller_count)]
    with ThreadPoolExecutor(caller_count) as executor:
        list(executor.map(get_savepoint, connections))
    assert cluster.get_peak_memory_mib("session12") - initial_mib < max_growth_mib


def test_create_table_beside_tenant_with_most_tables(cluster, is_control):
    cluster.start_store("--memory-limit", "64MiB")
    cluster.run_step("collection", "create", "shop/orders")
    # A storage quota does not count empty tables.
    table_count = 0
    for batch_size, name_bytes in [] if is_control else [(1000, 240), (30, 240), (1, 0)]:
        while True:
            indexes = range(table_count, table_count + batch_size)
            names = [f"busy/{index}".ljust(name_bytes, "x") for index in indexes]
            table_count += batch_size
            creation = cluster.run_command("collection", "create", *names)
            if not creation.require_success(unless="memory").is_ok:
                break
    creation = cluster.run_command("collection", "create", "shop/invoices")
    assert creation.require_success(unless="memory").is_ok


def test_change_savepoint_at_cost_independent_of_other_savepoints(cluster, is_control):
    """A restart spends that time again for each logged change, and serves nothing meanwhile."""
    cluster.start_store()
    cluster.start_session()
    tables = [f"shop/t{index}" for index in range(2048)]
    cluster.run_step("collection", "create", *tables)

    def create_savepoint(name, collections):
        cluster.call_step("create-savepoint", name=name, collections=collections, ttl_ms=3_600_000)

    def measure_advances():
        initial_secs = cluster.get_cpu_secs("node0", "control")
        for _ in range(30):
            cluster.call_step("advance-savepoint", name="shop/sink")
        return cluster.get_cpu_secs("node0", "control") - initial_secs

    # An earlier savepoint keeps the tables' sinces, so no advance changes them.
    create_savepoint("shop/earlier", tables)
    create_savepoint("shop/sink", tables)
    baseline_secs = measure_advances()
    with ThreadPoolExecutor(8) as executor:
        names = [f"sink-{index}" for index in range(0 if is_control else 384)]
        list(executor.map(lambda name: create_savepoint(name, tables), names))
    # The bug delays every advance, and a checkpoint or a busy machine only some.
    loaded_secs = min(measure_advances() for _ in range(3))
    # CPU time varies twofold with the machine's load. The bug adds a baseline per 32 savepoints.
    assert loaded_secs < 4 * baseline_secs + 0.05
