"""Supplies the history versions of offsets that a caller gives as plain integers."""

import contextlib
from collections.abc import Callable, Iterable

from jovial._errors import NotFoundError
from jovial._types import CollectionDescription, Position

TIMELINE_START = 10**15
"""A source's timestamps below this are offsets."""


class OffsetVersions:
    """The history version of each source that one client has created under an unused name.

    A replacement supplies none, since the caller may have stored its offset in an earlier history.
    """

    def __init__(self) -> None:
        # None until the first call that can return the source's contents, and 0 for a replacement.
        self._versions: dict[str, int | None] = {}

    def record_source(self, name: str, version: int | None = None) -> None:
        if self._versions.get(name) is None:
            self._versions[name] = version

    def add_versions(
        self,
        names: Iterable[str],
        timestamp: int | None,
        describe_collection: Callable[[str], CollectionDescription],
    ) -> int | None:
        """Returns `timestamp`, as a `Position` if it is a plain offset."""
        if not self._versions:
            return timestamp
        versions = {}
        for name in self._versions.keys() & set(names):
            if self._versions[name] is None:
                # A dropped source may still be readable under a hold.
                with contextlib.suppress(NotFoundError):
                    state = describe_collection(name)
                    self.record_source(name, 0 if state.is_replacement else state.history_version)
            if version := self._versions[name]:
                versions[name] = version
        if type(timestamp) is not int or timestamp > TIMELINE_START:
            return timestamp
        return Position(timestamp, versions)
