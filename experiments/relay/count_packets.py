#!/usr/bin/env python3
"""Runs `jovial bench` on one machine, and prints its figures with the TCP segments per store node.

Usage: count_packets.py JOVIAL WORKLOAD [ARGUMENT...]. The measured period must last 10 s or more.
"""

import json
import re
import subprocess
import sys
import time
from pathlib import Path

SAMPLE_SECS = 6
SOCKET = re.compile(
    r"(\S+:\d+) +(\S+:\d+) +users:.*?pid=(\d+).*?segs_out:(\d+) segs_in:(\d+)"
)


def list_node_pids(launcher_pid):
    command = ["pgrep", "-P", str(launcher_pid), "-f", " store --"]
    return set(
        subprocess.run(
            command, check=False, capture_output=True, text=True
        ).stdout.split()
    )


def read_client_segments(node_pids):
    """Returns the segments in both directions of each node's socket that leads to no other node."""
    output = subprocess.check_output(["ss", "-tinpHO"], text=True)
    matches = filter(None, map(SOCKET.search, output.splitlines()))
    sockets = [match.groups() for match in matches if match[3] in node_pids]
    endpoints = {(local, remote) for local, remote, *_ in sockets}
    return {
        (local, remote): int(sent) + int(received)
        for local, remote, _, sent, received in sockets
        if (remote, local) not in endpoints
    }


def main():
    executable, *arguments = sys.argv[1:]
    command = [Path(executable).resolve(), "--json", "bench", *arguments]
    bench = subprocess.Popen(
        command, stdout=subprocess.PIPE, stderr=subprocess.PIPE, text=True
    )
    if not any("running:" in (last_line := line) for line in bench.stderr):
        sys.exit(last_line)
    node_pids = list_node_pids(bench.pid)
    start_time, before = time.monotonic(), read_client_segments(node_pids)
    time.sleep(SAMPLE_SECS)
    end_time, after = time.monotonic(), read_client_segments(node_pids)
    segment_count = sum(
        count - before.get(socket, 0) for socket, count in after.items()
    )
    report = json.loads(bench.communicate()[0])
    print(
        f"per node: {len(after) / len(node_pids):.0f} client sockets,",
        f"{segment_count / len(node_pids) / (end_time - start_time):.0f} segments/s;",
        *(
            f"{key}={report[key]['p50']}/{report[key]['p99']}"
            for key in ["commit_ms", "commit_to_visible_ms"]
        ),
        *(
            f"{key}={value:.2f}"
            for key, value in report.items()
            if key.endswith("cpu_cores")
        ),
        *(
            f"{key}={report[key]:.0f}"
            for key in [
                "setup_secs",
                "failed_operations",
                "false_expirations",
                "violations",
            ]
        ),
        *(
            f"[{fault['description']}: {fault['longest_stall_ms']}/{fault['return_stall_ms']} ms]"
            for fault in report["faults"]
        ),
    )


if __name__ == "__main__":
    main()
