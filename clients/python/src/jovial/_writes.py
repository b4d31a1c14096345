"""The changes and conditions of a transaction, as a request."""

from typing import Any

from jovial._errors import InvalidError
from jovial._types import (
    Data,
    Target,
    encode_data,
    encode_target,
    get_history_versions,
    require_arguments,
)
from jovial.v1 import session_pb2 as api

PART_BYTES = 1 << 20
"""A larger transaction is streamed to the session in parts of this size."""

WRITE_OVERHEAD_BYTES = 24

ExpectedValue = tuple[str, bytes, bytes | None]
"""A table, a key, and the value of its only row, or None for no row."""

_Run = tuple[str, api.Operation, list[bytes], list[bytes], list[int]]
"""Consecutive changes of one table with one operation: their keys, values and diffs."""


class Writes:
    """Changes to several tables, which apply in the order of the calls."""

    def __init__(self, part: api.CommitRequest) -> None:
        self._part = part
        # The changes that are not in `_part` yet, and the last run of each table among them.
        self._runs: list[_Run] = []
        self._last_runs: dict[str, _Run] = {}
        self._part_bytes = 0
        self._metadata_versions: list[tuple[str, int]] = []
        self._expected_values: list[ExpectedValue] = []
        self._is_finished = False

    def write(self, table: str, key: Data, value: Data, diff: int = 1) -> None:
        """Adds `diff` copies of the row. A negative `diff` retracts it."""
        # Function calls would double the cost of a small row.
        if self._is_finished:
            self._check_not_finished()
        if isinstance(key, str):
            key = key.encode()
        if isinstance(value, str):
            value = value.encode()
        self._part_bytes += WRITE_OVERHEAD_BYTES + len(key) + len(value)
        run = self._last_runs.get(table)
        if run is None or run[1] != api.OPERATION_WRITE:
            run = self._start_run(table, api.OPERATION_WRITE)
        run[2].append(key)
        run[3].append(value)
        run[4].append(diff)
        if self._part_bytes >= PART_BYTES:
            self._send_part()

    def upsert(self, table: str, key: Data, value: Data) -> None:
        """Replaces every row of `key` by one with `value`."""
        self._change_key(table, api.OPERATION_UPSERT, encode_data(key), encode_data(value))

    def delete(self, table: str, key: Data) -> None:
        """Removes every row of `key`, if it has any."""
        self._change_key(table, api.OPERATION_DELETE, encode_data(key), b"")

    def truncate(self, table: str) -> None:
        """Removes every row of `table`."""
        self._check_not_finished()
        self._start_run(table, api.OPERATION_TRUNCATE)

    def require_value(self, table: str, key: Data, value: Data) -> None:
        """Makes the commit raise `ConflictError` unless `key` has one row, with `value`."""
        self._check_not_finished()
        require_arguments(key=key, value=value)
        self._add_precondition(table=table, key=encode_data(key), value=encode_data(value))
        self._expected_values.append((table, encode_data(key), encode_data(value)))

    def require_absent(self, table: str, key: Data) -> None:
        """Makes the commit raise `ConflictError` if `key` has a row."""
        self._check_not_finished()
        require_arguments(key=key)
        self._add_precondition(table=table, key=encode_data(key), absent=True)
        self._expected_values.append((table, encode_data(key), None))

    def require_unchanged(self, target: Target | str, read_timestamp: int) -> None:
        """Makes the commit raise `ConflictError` if `target` changed after `read_timestamp`."""
        self._check_not_finished()
        require_arguments(read_timestamp=read_timestamp)
        encoded = encode_target(target)
        self._add_precondition(
            table=encoded.collection,
            key=encoded.key if encoded.HasField("key") else None,
            range=encoded.range if encoded.HasField("range") else None,
            read_timestamp=read_timestamp,
            history_version=get_history_versions(read_timestamp).get(encoded.collection),
        )

    def require_metadata_version(self, collection: str, version: int) -> None:
        """Makes the commit raise `ConflictError` unless the metadata has `version`."""
        self._check_not_finished()
        require_arguments(version=version)
        self._part.metadata_versions.add(collection=collection, version=version)
        self._metadata_versions.append((collection, version))
        self._part_bytes += WRITE_OVERHEAD_BYTES + len(collection)

    def _add_precondition(self, **fields: Any) -> None:
        self._part_bytes += WRITE_OVERHEAD_BYTES + self._part.preconditions.add(**fields).ByteSize()

    def _change_key(self, table: str, operation: api.Operation, key: bytes, value: bytes) -> None:
        self._check_not_finished()
        self._part_bytes += WRITE_OVERHEAD_BYTES + len(key) + len(value)
        run = self._last_runs.get(table)
        if run is None or run[1] != operation:
            run = self._start_run(table, operation)
        run[2].append(key)
        if operation == api.OPERATION_UPSERT:
            run[3].append(value)
        if self._part_bytes >= PART_BYTES:
            self._send_part()

    def _check_not_finished(self) -> None:
        if self._is_finished:
            raise InvalidError("the transaction is already committed or aborted")

    def _start_run(self, table: str, operation: api.Operation) -> _Run:
        self._part_bytes += len(table)
        run = self._last_runs[table] = (table, operation, [], [], [])
        self._runs.append(run)
        return run

    def _flush_columns(self) -> None:
        add_batch = self._part.batches.add
        for table, operation, keys, values, diffs in self._runs:
            add_batch(table=table, op=operation, keys=keys, values=values, diffs=diffs)
        self._runs.clear()
        self._last_runs.clear()

    def _send_part(self) -> None:
        """Is called when the part is full. A transaction that cannot be streamed goes on."""
