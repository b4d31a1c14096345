"""Watches on the membership, the catalog and frontiers. They move on if their session fails."""

import contextlib
from collections.abc import Generator, Sequence
from dataclasses import dataclass
from itertools import repeat
from typing import NamedTuple

from google.protobuf.message import Message

from jovial._connection import TRANSIENT_ERRORS, Connection, Response
from jovial._decoding import decode_kind
from jovial._errors import NotFoundError
from jovial._types import Collection
from jovial.v1 import control_pb2 as control


class Frontier(NamedTuple):
    """A collection is readable at `t` when `since <= t < upper`."""

    since: int
    upper: int
    history_version: int
    """A read at an offset of a source needs it."""


@dataclass(frozen=True)
class Member:
    """A process whose lease has not ended. One that is no longer a member is fenced."""

    lease_id: int
    kind: str
    name: str
    cluster: str | None
    address: str | None
    is_leaving: bool


@dataclass(frozen=True)
class Leader:
    epoch: int
    member: Member
    standby_count: int


@dataclass(frozen=True)
class Membership:
    members: list[Member]
    leaders: dict[str, Leader]
    """By role."""


@dataclass(frozen=True)
class CatalogChange:
    created: list[Collection]
    """Apply these after `dropped`, since a name can be in both."""
    dropped: list[str]


def _follow_watch(
    connection: Connection, request: Message, response_type: type[Response]
) -> contextlib.closing[Generator[tuple[bool, Response], None, None]]:
    """Gives each response, and whether it is the first of its call, which has the whole state."""

    def receive_responses() -> Generator[tuple[bool, Response], None, None]:
        while True:
            with (
                connection.open_stream(request, response_type) as (_, responses),
                contextlib.suppress(*TRANSIENT_ERRORS),
            ):
                for index, response in enumerate(responses):
                    yield index == 0, response

    return contextlib.closing(receive_responses())


def watch_membership(
    connection: Connection, cluster: str | None
) -> Generator[Membership, None, None]:
    request = control.WatchMembershipRequest(cluster=cluster)
    with _follow_watch(connection, request, control.WatchMembershipResponse) as responses:
        for _, response in responses:
            leaders = {
                leader.role: Leader(
                    leader.epoch, _decode_member(leader.member), leader.standby_count
                )
                for leader in response.leaders
            }
            yield Membership([_decode_member(member) for member in response.members], leaders)


def watch_catalog(connection: Connection, tenant: str) -> Generator[CatalogChange, None, None]:
    request = control.WatchCatalogRequest(tenant=tenant)
    ids_by_name: dict[str, int] = {}
    with _follow_watch(connection, request, control.WatchCatalogResponse) as responses:
        for index, (is_whole, response) in enumerate(responses):
            dropped = list(response.dropped)
            if is_whole:
                listed = {entry.name: entry.collection_id for entry in response.created}
                dropped = [name for name in ids_by_name if listed.get(name) != ids_by_name[name]]
            for name in dropped:
                del ids_by_name[name]
            created = [entry for entry in response.created if entry.name not in ids_by_name]
            ids_by_name.update((entry.name, entry.collection_id) for entry in created)
            if index == 0 or created or dropped:
                yield CatalogChange(
                    [Collection(entry.name, decode_kind(entry.kind)) for entry in created], dropped
                )


def watch_frontiers(
    connection: Connection, names: Sequence[str], interval_ms: int | None
) -> Generator[dict[str, Frontier], None, None]:
    request = control.WatchFrontiersRequest(collections=names, interval_ms=interval_ms)
    versions: list[int] = []
    latest: dict[str, Frontier] = {}
    # After a move to another session, a frontier may be reported below the last one for a while.
    has_moved = False
    with _follow_watch(connection, request, control.WatchFrontiersResponse) as responses:
        for is_whole, response in responses:
            if is_whole:
                has_moved, new_versions = bool(versions), response.history_versions[:]
                for name, version, new_version in zip(names, versions, new_versions, strict=False):
                    if version != new_version:
                        raise NotFoundError(f"collection {name} was replaced during the watch")
                versions = new_versions
            indexes = response.indexes[:]
            columns = (response.sinces[:], response.uppers[:], map(versions.__getitem__, indexes))
            # As for rows, no Python code runs for each collection.
            frontiers = map(tuple.__new__, repeat(Frontier), zip(*columns, strict=True))
            changes = dict(zip(map(names.__getitem__, indexes), frontiers, strict=True))
            if has_moved:
                changes = {
                    name: Frontier(*map(max, frontier, latest[name]))
                    for name, frontier in changes.items()
                }
            latest.update(changes)
            yield changes


def _decode_member(member: control.Member) -> Member:
    cluster, address = member.cluster or None, member.address or None
    return Member(member.lease_id, member.kind, member.name, cluster, address, member.is_leaving)
