"""Keeps the rows of a read, so that a repeat needs only the updates since."""

import bisect
from collections import Counter
from collections.abc import Iterable, Sequence

from jovial._decoding import create_snapshot, decode_target_rows
from jovial._types import Row, Snapshot
from jovial.v1 import session_pb2 as api


class SnapshotCache:
    """The rows of each target at the timestamp of the latest read, in order of key and value."""

    def __init__(self, target_count: int) -> None:
        self._rows_by_target: list[list[Row]] = [[] for _ in range(target_count)]

    def apply_pages(self, pages: Sequence[api.ReadResponse]) -> Snapshot:
        """Returns the snapshot after a read of the contents, or of the updates since the last."""
        received: list[list[Row]] = [[] for _ in self._rows_by_target]
        for target_index, rows in decode_target_rows(pages):
            received[target_index].extend(rows)
        # A session of release 0.4.0 ignores `updates_after`, and returns the contents.
        if pages[0].HasField("updates_after"):
            received = list(map(_apply_updates, self._rows_by_target, received))
        self._rows_by_target = received
        # A copy, because the caller may change it.
        all_rows: list[Row] = []
        for target_rows in received:
            all_rows += target_rows
        return create_snapshot(pages[0], all_rows)


def _apply_updates(rows: list[Row], updates: Iterable[Row]) -> list[Row]:
    """Runs no Python code for an unchanged row. The `row_count` of an update is its diff."""
    diffs: Counter[tuple[str, bytes, bytes]] = Counter()
    for collection, key, value, diff in updates:
        diffs[collection, key, value] += diff
    merged: list[Row] = []
    start = 0
    for fields, row_count in sorted(diffs.items()):
        end = bisect.bisect_left(rows, fields, start, key=lambda row: row[:3])
        merged += rows[start:end]
        start = end
        if end < len(rows) and rows[end][:3] == fields:
            row_count += rows[end].row_count
            start += 1
        if row_count != 0:
            merged.append(Row(*fields, row_count))
    merged += rows[start:]
    return merged
