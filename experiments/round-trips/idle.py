#!/usr/bin/env python3
"""Times one committer on an idle store behind a delay, through `jovial commit` and `jovial frontiers`.

With --zones, node N is in zone N modulo 3, the committer is in the first zone, and there is a watcher
in each. Otherwise every link is delayed. Prints commit/visible medians in round trips, with
"visible" at the worst watcher.
"""

import argparse
import asyncio
import contextlib
import json
import selectors
import statistics
import tempfile
import time
from collections.abc import Sequence
from subprocess import DEVNULL, PIPE

TABLES = [f"tenant-{index}/table" for index in range(6)]
PROXY_PORT_OFFSET = 10


async def copy_with_delay(
    reader: asyncio.StreamReader, writer: asyncio.StreamWriter, delay_secs: float
) -> None:
    loop = asyncio.get_running_loop()
    with contextlib.suppress(OSError):
        while data := await reader.read(1 << 16):
            loop.call_later(delay_secs, writer.write, data)
    loop.call_later(delay_secs, writer.close)


async def start_proxy(port: int, delay_secs: float) -> asyncio.Server:
    async def forward(
        reader: asyncio.StreamReader, writer: asyncio.StreamWriter
    ) -> None:
        with contextlib.suppress(OSError, asyncio.CancelledError):
            node_reader, node_writer = await asyncio.open_connection("127.0.0.1", port)
            await asyncio.gather(
                copy_with_delay(reader, node_writer, delay_secs),
                copy_with_delay(node_reader, writer, delay_secs),
            )
        writer.close()

    return await asyncio.start_server(forward, "127.0.0.1", port + PROXY_PORT_OFFSET)


class Cluster(contextlib.AsyncExitStack):
    def __init__(self, options: argparse.Namespace) -> None:
        super().__init__()
        self.options = options
        self.ports = [options.port + index for index in range(options.nodes)]
        self.seeds = ",".join(f"127.0.0.1:{port}" for port in self.ports)

    async def start_process(
        self, zone: int, *arguments: str, own_port: int | None = None
    ) -> asyncio.subprocess.Process:
        mappings = [
            f"--address-map=127.0.0.1:{port}=127.0.0.1:{port + PROXY_PORT_OFFSET}"
            for index, port in enumerate(self.ports)
            if port != own_port and not (self.options.zones and index % 3 == zone)
        ]
        process = await asyncio.create_subprocess_exec(
            self.options.binary, *arguments, "--json", f"--store={self.seeds}", *mappings,
            stdin=PIPE, stdout=PIPE, stderr=DEVNULL,
        )  # fmt: skip
        self.push_async_callback(process.wait)
        self.callback(lambda: process.returncode is None and process.kill())
        return process

    async def start_store(self) -> None:
        directory = self.enter_context(tempfile.TemporaryDirectory())
        for index, port in enumerate(self.ports):
            proxy = await start_proxy(port, self.options.round_trip_ms / 2000)
            self.callback(proxy.close)
            zone = [f"--zone=zone-{index % 3}"] if self.options.zones else []
            await self.start_process(
                index % 3, "store", f"--listen=127.0.0.1:{port}", f"--join={self.seeds}",
                f"--data-dir={directory}/{index}", *zone, own_port=port,
            )  # fmt: skip
        for arguments in (["init"], ["collection", "create", *TABLES]):
            if await (await self.start_process(0, *arguments)).wait():
                raise RuntimeError(f"a command failed: arguments={arguments}")


async def read_record(process: asyncio.subprocess.Process) -> dict:
    assert process.stdout is not None
    return json.loads(await process.stdout.readline())


async def wait_until_visible(
    uppers: dict[str, list[tuple[int, float]]],
    tables: Sequence[str],
    timestamp: int,
) -> float:
    """Returns when the upper of each of `tables` first passed `timestamp`."""
    while not all(uppers[table][-1][0] > timestamp for table in tables):
        await asyncio.sleep(0.01)
    return max(
        next(at for upper, at in uppers[table] if upper > timestamp) for table in tables
    )


async def record_uppers(
    watcher: asyncio.subprocess.Process, uppers: dict[str, list[tuple[int, float]]]
) -> None:
    while True:
        record = await read_record(watcher)
        uppers[record["name"]].append((record["upper"], time.monotonic()))


def format_medians(latencies: Sequence[Sequence[float]], round_trip_ms: float) -> str:
    """Each of `latencies` has the seconds until the acknowledgement, and until each watcher's line."""
    commit, *visible = (
        statistics.median(column) * 1000 / round_trip_ms for column in zip(*latencies)
    )
    return f"{commit:.2f}/{max(visible):.2f}"


async def measure_commits(options: argparse.Namespace) -> None:
    async with Cluster(options) as cluster:
        await cluster.start_store()
        committer = await cluster.start_process(0, "commit")
        assert committer.stdin is not None
        histories = []
        for zone in range(3):
            arguments = ["frontiers", "--interval=1ms", *TABLES]
            watcher = await cluster.start_process(zone, *arguments)
            uppers = {table: [(0, 0.0)] for table in TABLES}
            cluster.callback(asyncio.create_task(record_uppers(watcher, uppers)).cancel)
            histories.append(uppers)
        await asyncio.sleep(3)
        for table_count in (1, 2):
            latencies: list[list[float]] = []
            for index in range(options.count):
                tables = (TABLES * 2)[index % len(TABLES) :][:table_count]
                writes = [
                    {"table": it, "key": str(index), "value": ""} for it in tables
                ]
                sent_at = time.monotonic()
                committer.stdin.write(json.dumps({"writes": writes}).encode() + b"\n")
                timestamp = (await read_record(committer))["timestamp"]
                acknowledged_at = time.monotonic()
                visible_at = [
                    await wait_until_visible(uppers, tables, timestamp)
                    for uppers in histories
                ]
                latencies.append(
                    [at - sent_at for at in (acknowledged_at, *visible_at)]
                )
                await asyncio.sleep(options.pause_ms / 1000)
            by_table = (latencies[it :: len(TABLES)] for it in range(len(TABLES)))
            overall, *others = (
                format_medians(it, options.round_trip_ms)
                for it in [latencies, *by_table]
            )
            print(f"table_count={table_count}: {overall}; by first table:", *others)


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("binary")
    parser.add_argument("--nodes", type=int, default=3)
    parser.add_argument("--zones", action="store_true")
    parser.add_argument("--round-trip-ms", type=float, default=20)
    parser.add_argument("--pause-ms", type=float, default=50, help="between commits")
    parser.add_argument("--count", type=int, default=60, help="commits of each size")
    parser.add_argument("--port", type=int, default=7600, help="the first of 20 ports")
    # The timeout of `select` has microseconds, and that of `epoll` only milliseconds.
    loop = asyncio.SelectorEventLoop(selectors.SelectSelector())
    with asyncio.Runner(loop_factory=lambda: loop) as runner:
        asyncio.set_event_loop(loop)
        runner.run(measure_commits(parser.parse_args()))


if __name__ == "__main__":
    main()
