"""What an application has seen, and so what its next write depends on."""

import threading
import time
from collections.abc import Callable, Iterator
from contextlib import contextmanager
from contextvars import ContextVar
from dataclasses import dataclass
from typing import Self

from crosscut.tokens import Dependency, DependencyToken, Item, Position

MAX_DEPENDENCY_BYTES = 64 << 10

ItemLog = Callable[[list[Item]], Position | None]
"""Stores items in a backed-up log, and returns that position; None after a failure."""


@dataclass(frozen=True)
class PendingWrite:
    """The token that one write carries."""

    context: "DependencyContext"
    token: DependencyToken
    omission_count: int
    started_at_ms: int

    def record_acknowledgement(self, position: Position) -> None:
        """Replace the carried dependencies by ``position``, which covers the stored token."""
        self.context._replace_carried(self, position)


class DependencyContext:
    """The dependencies of a process or of one request. Thread-safe."""

    def __init__(self) -> None:
        self._lock = threading.RLock()
        self._dependencies: dict[tuple[int, int | str], Dependency] = {}
        self._byte_count = 0
        # No dependency was observed earlier; 0 before the first one.
        self._observed_since_ms = 0
        self._item_logs: dict[int, ItemLog] = {}
        # The token is complete while acknowledged writes have carried every omission.
        self._omission_count = 0
        self._carried_omission_count = 0

    @contextmanager
    def make_current(self) -> Iterator[Self]:
        """Make this the result of ``get_current_context`` in this thread or task."""
        previous = _current_context.set(self)
        try:
            yield self
        finally:
            _current_context.reset(previous)

    def add_dependency(self, dependency: Dependency) -> None:
        """Add what a reply reveals. Call it before the application can see that reply."""
        key = _get_key(dependency)
        with self._lock:
            self._observed_since_ms = self._observed_since_ms or _read_clock_ms()
            known = self._dependencies.get(key)
            if known is None:
                if self._byte_count + _count_bytes(dependency) > MAX_DEPENDENCY_BYTES:
                    self.record_omission()
                    return
                self._byte_count += _count_bytes(dependency)
            elif isinstance(known, Position) and isinstance(dependency, Position):
                dependency = max(known, dependency)
            self._dependencies[key] = dependency

    def add_item(self, item: Item, log: ItemLog) -> None:
        """Add an item that a wait can confirm only once ``log`` has stored it."""
        with self._lock:
            self._item_logs[item.stream_id] = log
            self.add_dependency(item)

    def record_omission(self) -> None:
        """Record a reply whose dependency is unknown. The next write then counts as untracked."""
        with self._lock:
            self._omission_count += 1

    def merge_token(self, token: DependencyToken) -> None:
        with self._lock:
            for dependency in token.dependencies:
                self.add_dependency(dependency)
            if not token.is_complete:
                self.record_omission()

    def merge_context(self, other: "DependencyContext") -> None:
        with other._lock:
            token, item_logs = other.get_token(), dict(other._item_logs)
        with self._lock:
            self._item_logs.update(item_logs)
            self.merge_token(token)

    def import_token(self, text: str) -> None:
        """Add the result of ``export_token``, or raise ``InvalidTokenError``."""
        self.merge_token(DependencyToken.decode_text(text))

    def export_token(self) -> str:
        """Return the token as text, for an HTTP or message header."""
        return self.get_token().encode_text()

    def export_wait_token(self) -> str:
        """Return the token for a wait. If it names S3 versions, this waits for one Kafka write."""
        with self._lock:
            token = self.get_token()
            item_logs = dict(self._item_logs)
            start_ms = self._observed_since_ms
        named = set(token.dependencies)
        for stream_id, log in item_logs.items():
            items = [
                each for each in named if isinstance(each, Item) and each.stream_id == stream_id
            ]
            if items and (position := log(items)):
                named = named.difference(items) | {position}
        text = DependencyToken.create_token(named, token.is_complete).encode_text()
        return f"{text}.{start_ms:013d}.{_read_clock_ms():013d}"

    def get_token(self) -> DependencyToken:
        with self._lock:
            return DependencyToken.create_token(
                self._dependencies.values(), self._omission_count == self._carried_omission_count
            )

    def count_dependencies(self) -> int:
        return len(self._dependencies)

    def start_write(self) -> PendingWrite:
        """Return the token for a write that is about to be sent."""
        with self._lock:
            return PendingWrite(self, self.get_token(), self._omission_count, _read_clock_ms())

    def _replace_carried(self, write: PendingWrite, position: Position) -> None:
        with self._lock:
            for dependency in write.token.dependencies:
                # A position that was raised since start_write stays.
                if self._dependencies.get(_get_key(dependency)) == dependency:
                    del self._dependencies[_get_key(dependency)]
                    self._byte_count -= _count_bytes(dependency)
            self._observed_since_ms = max(self._observed_since_ms, write.started_at_ms)
            self._carried_omission_count = max(self._carried_omission_count, write.omission_count)
            self.add_dependency(position)


PROCESS_CONTEXT = DependencyContext()
_current_context = ContextVar("crosscut_context", default=PROCESS_CONTEXT)


def get_current_context() -> DependencyContext:
    """Return the context of the innermost ``make_current``, or else that of the process."""
    return _current_context.get()


def _read_clock_ms() -> int:
    return time.time_ns() // 1_000_000


def _get_key(dependency: Dependency) -> tuple[int, int | str]:
    if isinstance(dependency, Position):
        return dependency.stream_id, dependency.history
    return dependency.stream_id, dependency.item_id


def _count_bytes(dependency: Dependency) -> int:
    """Return an upper bound on the encoding: a stream id, and two varints or a length and an id."""
    return 26 if isinstance(dependency, Position) else 10 + len(dependency.item_id.encode())
