"""Turns the columns of responses into rows, with no Python code run for each row."""

import functools
import operator
from collections.abc import Iterable, Iterator, Sized
from itertools import chain, repeat
from typing import Any, TypeVar

from jovial._errors import InvalidError
from jovial._types import Kind, Position, Row, Snapshot, Update
from jovial.v1 import session_pb2 as api

T = TypeVar("T", Row, Update)


def decode_rows(pages: Iterable[api.ReadResponse]) -> Iterator[Row]:
    return chain.from_iterable(chain.from_iterable(map(_decode_page, pages)))


def create_snapshot(first_page: api.ReadResponse, rows: list[Row]) -> Snapshot:
    versions = first_page.history_versions
    # A session of release 0.6.0 or earlier sends only the version of each source.
    combined = first_page.history_version or functools.reduce(operator.xor, versions.values(), 0)
    return Snapshot(Position(first_page.timestamp, versions), rows, combined or None)


def decode_target_rows(pages: Iterable[api.ReadResponse]) -> Iterator[tuple[int, Iterator[Row]]]:
    """Yields the rows of each batch, with the index of its target."""
    for page in pages:
        yield from zip([b.target_index for b in page.batches], _decode_page(page), strict=True)


def decode_updates(response: api.ListenResponse) -> Iterator[Update]:
    _check_batched(response.updates)
    return chain.from_iterable(
        _create_tuples(Update, batch, repeat(batch.timestamp), batch.diffs[:])
        for batch in response.batches
    )


def decode_kind(kind: api.CollectionKind) -> Kind:
    return "source" if kind == api.COLLECTION_KIND_SOURCE else "table"


def _decode_page(page: api.ReadResponse) -> Iterator[Iterator[Row]]:
    _check_batched(page.rows)
    return (_create_tuples(Row, batch, batch.diffs[:]) for batch in page.batches)


def _create_tuples(row_type: type[T], batch: api.RowBatch, *columns: Iterable[Any]) -> Iterator[T]:
    # A slice converts a whole column at once, and `tuple.__new__` skips the generated constructor.
    fields = zip(repeat(batch.collection), batch.keys[:], batch.values[:], *columns, strict=False)
    return map(tuple.__new__, repeat(row_type), fields)


def _check_batched(rows: Sized) -> None:
    if len(rows) > 0:
        raise InvalidError("the session is of release 0.1.0, and is too old for this client")
