"""A session's spans, as a collector receives them."""

import http.server
import queue
import subprocess
import threading
from collections.abc import Iterator

import pytest
from conftest import BINARY, WAIT_TIMEOUT_SECS, Cluster, reserve_ports
from test_client import commit_row

import jovial

SAMPLED_TRACE, UNSAMPLED_TRACE, PARENT_SPAN = "1a" * 16, "2b" * 16, "3c" * 8

Collector = tuple[str, "queue.Queue[bytes]"]


@pytest.fixture
def collector() -> Iterator[Collector]:
    exports: queue.Queue[bytes] = queue.Queue()

    class Handler(http.server.BaseHTTPRequestHandler):
        def do_POST(self) -> None:
            assert self.path == "/v1/traces"
            exports.put(self.rfile.read(int(self.headers["content-length"])))
            self.send_response(200)
            self.send_header("content-length", "0")
            self.end_headers()

    with http.server.HTTPServer(("127.0.0.1", 0), Handler) as server:
        threading.Thread(target=server.serve_forever, daemon=True).start()
        yield f"http://127.0.0.1:{server.server_port}", exports
        server.shutdown()


def test_export_only_sampled_calls(cluster: Cluster, table: str, collector: Collector) -> None:
    endpoint, exports = collector
    with reserve_ports(1) as port:
        address = f"127.0.0.1:{port}"
        command = [str(BINARY), "session", "--listen", address, "--otlp-endpoint", endpoint]
        with subprocess.Popen([*command, "--store", ",".join(cluster.store)]) as session:
            try:
                with jovial.Client(address, timeout=WAIT_TIMEOUT_SECS) as client:
                    client.list_collections()
                    for context in ["malformed", f"00-{UNSAMPLED_TRACE}-{PARENT_SPAN}-00"]:
                        with jovial.trace_calls(context):
                            client.list_views()
                    with jovial.trace_calls(f"00-{SAMPLED_TRACE}-{PARENT_SPAN}-01"):
                        commit_row(client, table, "key")
                        with pytest.raises(jovial.NotFoundError):
                            client.describe_collection(f"{table}-missing")
                spans = b""
                while b"describe_collection" not in spans:
                    spans += exports.get(timeout=WAIT_TIMEOUT_SECS)
            finally:
                session.terminate()
    assert bytes.fromhex(SAMPLED_TRACE) in spans
    assert all(text in spans for text in [bytes.fromhex(PARENT_SPAN), b"commit", b"not_found"])
    assert b"list_" not in spans


@pytest.mark.parametrize(("scheme", "sample_ratio"), [("", 1), ("http://", 2)])
def test_refuse_invalid_options(
    cluster: Cluster, collector: Collector, scheme: str, sample_ratio: int
) -> None:
    endpoint = scheme + collector[0].removeprefix("http://")
    options = [f"--otlp-endpoint={endpoint}", f"--trace-sample-ratio={sample_ratio}"]
    with pytest.raises(subprocess.CalledProcessError) as failure:
        cluster.run_command("session", "--listen=127.0.0.1:0", *options)
    assert b'"invalid"' in failure.value.output
