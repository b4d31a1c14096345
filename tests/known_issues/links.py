"""TCP proxies that cut, delay or limit the links to a cluster's nodes."""

import contextlib
import queue
import socket
import threading
import time

from cluster import start_thread


class Link:
    """The state that the proxies of one link share. A cut link's bytes wait, as they do in TCP.

    `delay_secs` applies to each direction, and `bytes_per_sec` to all that is sent to the nodes.
    """

    def __init__(self, cluster, delay_secs=0, bytes_per_sec=None):
        self.cluster, self.delay_secs, self.bytes_per_sec = cluster, delay_secs, bytes_per_sec
        self.is_open, self.lock = threading.Event(), threading.Lock()
        self.free_at, self.sent_bytes, self.received_bytes = 0.0, 0, 0
        self.is_open.set()
        cluster.cleanup_stack.callback(self.is_open.set)

    def add_proxy(self, node_index):
        """Returns the option with which a process reaches that node through this link."""
        listener = socket.socket()
        if self.bytes_per_sec:
            # The backlog stays in the sender's socket, as on a real link.
            listener.setsockopt(socket.SOL_SOCKET, socket.SO_RCVBUF, 32768)
            listener.setsockopt(socket.IPPROTO_TCP, socket.TCP_MAXSEG, 1400)
        listener.bind(("127.0.0.1", 0))
        listener.listen()
        self.cluster.cleanup_stack.callback(listener.shutdown, socket.SHUT_RDWR)
        start_thread(self.accept_connections, listener, self.cluster.first_port + node_index)
        proxy_address = f"127.0.0.1:{listener.getsockname()[1]}"
        return f"--address-map={self.cluster.get_address(node_index)}={proxy_address}"

    def accept_connections(self, listener, node_port):
        with contextlib.suppress(OSError), listener:
            while True:
                client = listener.accept()[0]
                try:
                    node = socket.create_connection(("127.0.0.1", node_port))
                except OSError:
                    client.close()
                    continue
                start_thread(self.forward_connection, client, node)

    def forward_connection(self, client, node):
        with client, node:
            replies = start_thread(self.forward_bytes, node, client, True)
            self.forward_bytes(client, node, False)
            replies.join()

    def forward_bytes(self, source, destination, is_reply):
        is_limited = self.bytes_per_sec and not is_reply
        with contextlib.suppress(OSError):
            destination.setsockopt(socket.IPPROTO_TCP, socket.TCP_NODELAY, 1)
            chunks = receive_chunks(source, 8192 if is_limited else 65536)
            for chunk in self.delay_chunks(chunks) if self.delay_secs else chunks:
                if is_limited:
                    self.wait_for_capacity(len(chunk))
                if is_reply:
                    with self.lock:
                        self.received_bytes += len(chunk)
                self.is_open.wait()
                destination.sendall(chunk)
        self.is_open.wait()
        with contextlib.suppress(OSError):
            destination.shutdown(socket.SHUT_RDWR)

    def delay_chunks(self, chunks):
        pending = queue.SimpleQueue()

        def enqueue_chunks():
            for chunk in chunks:
                pending.put((time.monotonic() + self.delay_secs, chunk))
            pending.put(None)

        start_thread(enqueue_chunks)
        for send_at, chunk in iter(pending.get, None):
            time.sleep(max(0, send_at - time.monotonic()))
            yield chunk

    def wait_for_capacity(self, byte_count):
        with self.lock:
            now = time.monotonic()
            self.free_at = max(self.free_at, now - 0.005) + byte_count / self.bytes_per_sec
            self.sent_bytes += byte_count
            delay_secs = self.free_at - now
        time.sleep(max(0, delay_secs))


def receive_chunks(source, max_bytes):
    with contextlib.suppress(OSError):
        while chunk := source.recv(max_bytes):
            yield chunk


def start_store_with_links(cluster, node_count, pairs):
    """Returns the `Link` of each of `pairs` of node indexes, by frozenset. Clients dial directly.

    The balancer is off, so replicas stay where `init` has put them.
    """
    links = {frozenset(pair): Link(cluster) for pair in pairs}
    node_arguments = {index: [] for index in range(node_count)}
    for (first, second), link in links.items():
        node_arguments[first].append(link.add_proxy(second))
        node_arguments[second].append(link.add_proxy(first))
    arguments = ("--memory-limit", "256MiB", "--rebuild-delay", "1h")
    cluster.start_store(*arguments, node_count=node_count, node_arguments=node_arguments)
    cluster.run_step("config", "set", "balancer", "off")
    return links
