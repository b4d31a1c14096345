"""A private cluster of real processes, started with the binary that `JOVIAL_BINARY` names.

Nothing here uses `assert`, since an `AssertionError` counts as a test's expected failure.
"""

import contextlib
import http.client
import json
import os
import re
import shutil
import signal
import ssl
import subprocess
import tempfile
import threading
import time
from dataclasses import dataclass
from pathlib import Path

REPOSITORY = Path(__file__).resolve().parents[2]
BINARY = Path(os.environ.get("JOVIAL_BINARY", REPOSITORY / "target/debug/jovial")).resolve()
# A cluster's ports are those of its nodes, followed by those of its sessions and its console.
PORT_COUNT = 17
SESSION_INDEX = 12
CONSOLE_INDEX = 16
# The timeouts of a set-up allow for a machine without spare CPU.
CALL_TIMEOUT_SECS = 60
WAIT_TIMEOUT_SECS = 180
TRANSIENT_ERRORS = {"unavailable", "indeterminate", "overloaded", "no_response"}


class SetupError(Exception):
    """The test did not reach the state that it checks, or saw another fault than its own."""


def require_condition(condition, message):
    if not condition:
        raise SetupError(message)


def poll_until(predicate, timeout_secs, interval_secs=0.2):
    """Returns the first true result of `predicate`, or None after `timeout_secs`."""
    deadline = time.monotonic() + timeout_secs
    while not (result := predicate()):
        if time.monotonic() >= deadline:
            return None
        time.sleep(interval_secs)
    return result


def wait_until(description, predicate, interval_secs=0.2):
    """Returns the first true result of `predicate`, or raises `SetupError`."""
    result = poll_until(predicate, WAIT_TIMEOUT_SECS, interval_secs)
    require_condition(result, f"timed out after {WAIT_TIMEOUT_SECS} s: expected {description}")
    return result


def start_thread(target, *arguments):
    thread = threading.Thread(target=target, args=arguments, daemon=True)
    thread.start()
    return thread


def build_write(table, key="k", value="v", **fields):
    return {"table": table, "key": key, "value": value, **fields}


def format_line(writes):
    """Returns one transaction for `jovial commit`."""
    return json.dumps({"writes": writes}) + "\n"


@dataclass(repr=False)
class Response:
    """The result of a command or a session call. `error` is None, its kind, or "no_response"."""

    error: str | None
    text: str
    duration_secs: float

    @property
    def is_ok(self):
        return self.error is None

    @property
    def lines(self):
        documents = []
        for line in self.text.splitlines():
            with contextlib.suppress(ValueError):
                documents.append(json.loads(line))
        return documents

    @property
    def body(self):
        return (self.lines or [{}])[-1]

    def require_success(self, unless=None):
        """Raises `SetupError` for an error, except one whose text has `unless`."""
        require_condition(self.is_ok or (unless and unless in self.text), f"failed: {self}")
        return self

    def __repr__(self):
        return f"<{self.error or 'ok'} after {self.duration_secs:.1f} s: {self.text[:400]}>"


def retry_request(send_request):
    """Repeats a request after transient errors, and returns the response that ends it."""
    deadline = time.monotonic() + WAIT_TIMEOUT_SECS
    while (response := send_request()).error in TRANSIENT_ERRORS and time.monotonic() < deadline:
        time.sleep(0.2)
    return response


class Cluster:
    """Owns the processes, threads and directories of one test."""

    def __init__(self, first_port):
        self.first_port = first_port
        self.directory = Path(tempfile.mkdtemp(prefix="jovial-")).resolve()
        self.marker_directory = Path(tempfile.mkdtemp(prefix="jovial-", dir="/dev/shm"))
        self.seeds = ",".join(map(self.get_address, range(3)))
        self.tls_directory = None
        self.processes = {}
        # The processes whose exit fails the test.
        self.server_names = set()
        self.children = set()
        self.lock = threading.Lock()
        self.is_closed = threading.Event()
        self.cleanup_stack = contextlib.ExitStack()

    def close(self):
        with self.lock:
            self.is_closed.set()
            children = list(self.children)
        for child in children:
            child.kill()
        for child in children:
            child.wait()
        self.cleanup_stack.close()
        shutil.rmtree(self.directory)
        shutil.rmtree(self.marker_directory)

    def get_address(self, index):
        return f"127.0.0.1:{self.first_port + index}"

    def repeat_in_background(self, action, interval_secs):
        """Calls `action` in a thread until the cluster closes."""

        def repeat_action():
            try:
                while not self.is_closed.wait(interval_secs):
                    action()
            except (OSError, SetupError, http.client.HTTPException):
                if not self.is_closed.is_set():
                    raise

        start_thread(repeat_action)

    def spawn_child(self, arguments, environment=None, prefix=(), **options):
        """Starts `PREFIX jovial ARGUMENTS`, without the caller's JOVIAL_* variables."""
        variables = {key: value for key, value in os.environ.items() if "JOVIAL_" not in key}
        variables["JOVIAL_STORE"] = self.seeds
        if self.tls_directory:
            variables["JOVIAL_TLS_DIR"] = str(self.tls_directory / "operator")
        variables.update(environment or {})
        command = list(map(str, [*prefix, BINARY, *arguments]))
        with self.lock:
            require_condition(not self.is_closed.is_set(), "the cluster is closed")
            child = subprocess.Popen(command, env=variables, **options)
            self.children.add(child)
        return child

    def start_process(self, name, *arguments, **options):
        with open(self.directory / f"{name}.log", "ab") as log:
            options = {"stdin": subprocess.DEVNULL, "stdout": log, "stderr": log, **options}
            self.processes[name] = self.spawn_child(arguments, **options)
        return self.processes[name]

    def start_server(self, name, role, *arguments, **options):
        if self.tls_directory:
            arguments += ("--tls-dir", self.tls_directory / role)
        process = self.start_process(name, role, *arguments, **options)
        self.server_names.add(name)
        return process

    def start_commit_stream(self, *arguments):
        """Starts `jovial commit` as the process `stream`. Returns a function to submit writes."""
        arguments = ("--json", "commit", *arguments)
        process = self.start_process("stream", *arguments, stdin=subprocess.PIPE, bufsize=0)
        return lambda writes: process.stdin.write(format_line(writes).encode())

    def count_stream_commits(self):
        return self.read_log("stream").count('"timestamp"')

    def allow_exit(self, name):
        self.server_names.discard(name)

    def stop_process(self, name, signal_number=signal.SIGKILL):
        self.allow_exit(name)
        self.processes[name].send_signal(signal_number)
        self.processes[name].wait(WAIT_TIMEOUT_SECS)

    def kill_nodes(self, indexes):
        """Sends SIGKILL to all of the nodes before it waits for any."""
        for index in indexes:
            self.processes[f"node{index}"].kill()
        for index in indexes:
            self.stop_process(f"node{index}")

    def start_node(self, index, *arguments, **options):
        self.start_server(
            f"node{index}", "store", "--listen", self.get_address(index), "--join", self.seeds,
            "--data-dir", self.directory / f"node{index}", "--marker-dir", self.marker_directory,
            *arguments, **options,
        )  # fmt: skip

    def start_store(self, *arguments, node_count=3, node_arguments=None, **options):
        """`node_arguments` has further arguments by node index."""
        self.seeds = ",".join(map(self.get_address, range(node_count)))
        for index in range(node_count):
            self.start_node(index, *arguments, *(node_arguments or {}).get(index, ()), **options)
        self.run_step("init")
        self.wait_until_healthy()

    def is_healthy(self):
        status = self.run_command("status", "--timeout", "10s").body
        return status.get("health") == "healthy"

    def wait_until_healthy(self):
        wait_until("a healthy store", self.is_healthy)

    def start_session(self, *arguments, index=SESSION_INDEX, timeout_secs=CALL_TIMEOUT_SECS):
        options = ("--listen", self.get_address(index), "--timeout", f"{timeout_secs}s")
        self.start_server(f"session{index}", "session", *options, *arguments)
        wait_until("a ready session", lambda: self.call_session("commit", index=index).is_ok)

    def start_compute_cluster(self, **worker_options):
        self.start_server("controller", "controller", "--cluster", "c1")
        self.start_server("worker", "worker", "--cluster", "c1", **worker_options)

    def enable_tls(self, *tenants):
        """Issues the credentials of the servers and of `tenants`. Commands run as an operator."""
        self.run_step("cert", "create-ca", "--ca-dir", self.directory / "tls/ca")
        for role in ("operator", "store", "controller:c1", "worker:c1", "monitor"):
            self.issue_credential(role.partition(":")[0], role)
        self.issue_credential("session", "session", "--host", "127.0.0.1")
        for tenant in tenants:
            self.issue_credential(tenant, f"tenant:{tenant}")
        self.tls_directory = self.directory / "tls"

    def issue_credential(self, name, role, *arguments):
        directory = self.directory / "tls"
        self.run_step(
            "cert", "issue", name, "--role", role, "--ca-dir", directory / "ca",
            "--output-dir", directory / name, *arguments,
        )  # fmt: skip

    def run_command(self, *arguments, stdin_text="", kill_after_secs=WAIT_TIMEOUT_SECS):
        """Runs `jovial --json ARGUMENTS` once. A usage error raises `SetupError`."""
        started_at = time.monotonic()
        pipes = dict.fromkeys(("stdin", "stdout", "stderr"), subprocess.PIPE)
        environment = {"JOVIAL_TIMEOUT": f"{CALL_TIMEOUT_SECS}s"}
        child = self.spawn_child(["--json", *arguments], environment, text=True, **pipes)
        try:
            output, diagnostics = child.communicate(stdin_text, kill_after_secs)
        except subprocess.TimeoutExpired:
            child.kill()
            child.communicate()
            output, diagnostics = "", f"no result within {kill_after_secs} s"
        with self.lock:
            self.children.discard(child)
        require_condition(child.returncode != 2, f"usage error: {diagnostics}")
        duration_secs = time.monotonic() - started_at
        if child.returncode == 0:
            return Response(None, output, duration_secs)
        match = re.search(r"^error: (\w+):.*", diagnostics, re.MULTILINE)
        if match:
            return Response(match[1], match[0], duration_secs)
        return Response("no_response", diagnostics, duration_secs)

    def run_step(self, *arguments, **options):
        """Runs an idempotent command of a set-up until it has succeeded."""
        response = retry_request(lambda: self.run_command(*arguments, **options))
        return response.require_success(unless="already_exists")

    def upsert_rows(self, table, keys=("k",), value="v"):
        """Returns the commit's timestamp."""
        line = format_line([build_write(table, key, value, op="upsert") for key in keys])
        return self.run_step("commit", stdin_text=line).body["timestamp"]

    def connect_session(self, credential="operator", index=SESSION_INDEX):
        address = {"host": "127.0.0.1", "port": self.first_port + index}
        if not self.tls_directory:
            return http.client.HTTPConnection(**address, timeout=WAIT_TIMEOUT_SECS)
        directory = self.tls_directory / credential
        context = ssl.create_default_context(cafile=directory / "ca.crt")
        context.verify_flags &= ~ssl.VERIFY_X509_STRICT
        context.load_cert_chain(directory / "tls.crt", directory / "tls.key")
        return http.client.HTTPSConnection(**address, timeout=WAIT_TIMEOUT_SECS, context=context)

    def call_session(self, call_name, /, credential="operator", index=SESSION_INDEX, **fields):
        """Posts `fields` once, on a new connection."""
        started_at = time.monotonic()
        with contextlib.closing(self.connect_session(credential, index)) as connection:
            try:
                connection.request("POST", f"/v1/{call_name}", json.dumps(fields))
                response = connection.getresponse()
                text = response.read().decode()
                kind = None if response.status == 200 else json.loads(text)["error"]
            except (OSError, ValueError, http.client.HTTPException) as error:
                kind, text = "no_response", repr(error)
        return Response(kind, text, time.monotonic() - started_at)

    def call_step(self, call_name, /, **fields):
        """Makes an idempotent call of a set-up until it has succeeded. Returns its body."""
        response = retry_request(lambda: self.call_session(call_name, **fields))
        return response.require_success(unless="already_exists").body

    def open_lease(self):
        """Returns the handle of a lease that is renewed until the cluster closes."""
        lease = self.call_step("open-lease", name="test")["lease"]
        self.repeat_in_background(lambda: self.call_session("renew-lease", lease=lease), 1)
        return lease

    def list_groups(self):
        """Returns, by group id, the leader's node index and the set of the voters' indexes."""
        status = self.run_step("status", "--details").body
        ports = {node["id"]: int(node["address"].rpartition(":")[2]) for node in status["nodes"]}
        indexes = {node_id: port - self.first_port for node_id, port in ports.items()}
        return {
            group["id"]: (indexes.get(group["leader"]), {indexes.get(it) for it in group["voters"]})
            for group in status["groups"]
        }

    def list_partitions(self):
        """Returns `list_groups` without the authority and the catalog."""
        return {group_id: it for group_id, it in self.list_groups().items() if group_id >= 2}

    def list_files_with_text(self, text):
        """Returns the nodes' files that contain `text`."""
        paths = []
        for parent, _, names in os.walk(self.directory):
            for path in (Path(parent, name) for name in names if Path(parent) != self.directory):
                with contextlib.suppress(FileNotFoundError):
                    if text.encode() in path.read_bytes():
                        paths.append(str(path.relative_to(self.directory)))
        return sorted(paths)

    def list_exited_servers(self):
        return sorted(name for name in self.server_names if self.processes[name].poll() is not None)

    def get_peak_memory_mib(self, name):
        status = Path(f"/proc/{self.processes[name].pid}/status").read_text()
        return int(re.search(r"VmHWM:\s*(\d+)", status)[1]) >> 10

    def get_cpu_secs(self, name, thread_name):
        for path in Path(f"/proc/{self.processes[name].pid}/task").glob("*/stat"):
            # Another thread may end meanwhile.
            with contextlib.suppress(FileNotFoundError, ProcessLookupError):
                fields = path.read_text().partition(f"({thread_name})")[2].split()
                if fields:
                    user_ticks, system_ticks = map(int, fields[11:13])
                    return (user_ticks + system_ticks) / os.sysconf("SC_CLK_TCK")
        raise SetupError(f"{name} has no thread with thread_name={thread_name}")

    def read_log(self, name):
        return (self.directory / f"{name}.log").read_text(errors="replace")
