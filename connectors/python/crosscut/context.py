"""What an application has seen, and so what its next write depends on."""

import sys
import threading
import time
from collections.abc import Callable, Iterable, Iterator
from contextlib import contextmanager
from contextvars import ContextVar
from dataclasses import dataclass
from itertools import chain
from typing import Self

from crosscut.carried import CarriedDependencies, WriteDestination, count_bytes, get_key
from crosscut.observation_times import ObservationTimes, create_time, is_time
from crosscut.tokens import Dependency, DependencyToken, Item, Position

MAX_DEPENDENCY_BYTES = 64 << 10

CARRIED_RETENTION_S = 60
"""How long other destinations and processes still get what an acknowledged write has carried.

No cut reads the token of a write that is not backed up. A cut can lack a dependency only if its
source proposed before that dependency existed, so this must exceed the duration of a closure.
"""

_MAX_CARRIED_BYTES = 16 << 10
# Each write has these until one is acknowledged, and one poll can bring hundreds.
_MAX_INHERITED_ITEM_BYTES = 1 << 10
# Together these leave room in the 8 KiB that many servers allow for HTTP headers.
_MAX_EXPORTED_POSITION_BYTES = 4 << 10
_MAX_EXPORTED_ITEM_BYTES = 1 << 10
# A forgotten destination gets the carried dependencies again.
_MAX_DESTINATION_COUNT = 1024
_UNKNOWN_DESTINATION = WriteDestination(0, lambda _: False)

ItemLog = Callable[[list[Item]], Position | None]
"""Stores items in a backed-up log, and returns that position; None after a failure."""


@dataclass(frozen=True)
class PendingWrite:
    """The token that one write carries."""

    context: "DependencyContext"
    token: DependencyToken
    omission_count: int
    started_at_ms: int
    destination: WriteDestination | None
    uncarried_token: DependencyToken
    carried_sequence: int
    provisional_omission_count: int
    import_count: int
    time_sequence: int

    def record_acknowledgement(self, position: Position, time_stream_id: int | None = None) -> None:
        """Replace the carried dependencies by ``position``, which covers the stored token.

        The start of this write becomes an observation time of ``time_stream_id``.
        """
        with self.context._lock:
            self.context._replace_carried(self, position)
            if time_stream_id is not None:
                self.context.add_dependency(create_time(time_stream_id, self.started_at_ms))


class DependencyContext:
    """The dependencies of a process or of one request. Thread-safe."""

    def __init__(self) -> None:
        self._lock = threading.RLock()
        self._dependencies: dict[tuple[int, int | str], Dependency] = {}
        self._byte_count = 0
        # No dependency was observed earlier; 0 before the first one.
        self._observed_since_ms = 0
        # The same for other contexts' dependencies, until a write has carried every import.
        self._imported_since_ms = sys.maxsize
        self._import_count = 0
        self._item_logs: dict[int, ItemLog] = {}
        # Of the items at the last store_items, those that a log has.
        self._stored_items: frozenset[Item] = frozenset()
        # The token is complete while acknowledged writes have carried every omission.
        self._omission_count = 0
        self._carried_omission_count = 0
        # The number of each read's last provisional omission.
        self._provisional_omissions: dict[object, int] = {}
        self._provisional_omission_count = 0
        # Separate, so that many items evict no position.
        self._carried_positions = CarriedDependencies(
            _MAX_CARRIED_BYTES, _MAX_EXPORTED_POSITION_BYTES
        )
        self._carried_items = CarriedDependencies(_MAX_CARRIED_BYTES, _MAX_EXPORTED_ITEM_BYTES)
        self._inherited_items = CarriedDependencies(
            _MAX_INHERITED_ITEM_BYTES, _MAX_EXPORTED_ITEM_BYTES
        )
        self._carried_sequence = 0
        self._observation_times = ObservationTimes()
        # The sequence number through which each destination has the carried dependencies.
        self._stored_sequences: dict[int, int] = {}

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
        key = get_key(dependency)
        with self._lock:
            if isinstance(dependency, Position) and is_time(dependency):
                self._observation_times.add_time(dependency)
                return
            self._observed_since_ms = self._observed_since_ms or _read_clock_ms()
            known = self._dependencies.get(key)
            if known is None:
                if self._byte_count + count_bytes(dependency) > MAX_DEPENDENCY_BYTES:
                    self.record_omission()
                    return
                self._byte_count += count_bytes(dependency)
            elif isinstance(known, Position) and isinstance(dependency, Position):
                dependency = max(known, dependency)
            self._dependencies[key] = dependency

    def add_timed_dependency(self, position: Position, observation_time: Position) -> None:
        """Add ``position`` together with a result of ``create_time``."""
        with self._lock:
            self.add_dependency(position)
            self.add_dependency(observation_time)

    def add_item(self, item: Item, log: ItemLog) -> None:
        """Add an item that a wait can confirm only once ``log`` has stored it."""
        with self._lock:
            self._item_logs[item.stream_id] = log
            self.add_dependency(item)

    def record_omission(self) -> None:
        """Record a reply whose dependency is unknown. The next write then counts as untracked."""
        with self._lock:
            self._omission_count += 1

    def record_provisional_omission(self, read: object) -> None:
        """Act like ``record_omission``, for a ``read`` whose dependency is known at its end."""
        with self._lock:
            self._provisional_omission_count += 1
            self._provisional_omissions[read] = self._provisional_omission_count

    def withdraw_omission(self, read: object) -> None:
        """Call it after adding the dependency of ``read``."""
        with self._lock:
            self._provisional_omissions.pop(read, None)

    def merge_token(self, token: DependencyToken, observed_since_ms: int = 0) -> None:
        """``observed_since_ms`` precedes every observation of ``token``; 0 if it is unknown."""
        with self._lock:
            for dependency in chain(
                token.dependencies, filter(is_time, token.carried_dependencies)
            ):
                known = self._dependencies.get(get_key(dependency))
                self.add_dependency(dependency)
                if self._dependencies.get(get_key(dependency)) != known:
                    self._import_count += 1
                    self._imported_since_ms = min(self._imported_since_ms, observed_since_ms)
            carried = DependencyToken(token.carried_dependencies)
            self.add_carried_dependencies(carried, _UNKNOWN_DESTINATION)
            if not token.is_complete:
                self.record_omission()

    def add_carried_dependencies(
        self, token: DependencyToken, destination: WriteDestination
    ) -> None:
        """Add what a recent write to ``destination`` has stored. Also add that write's position."""
        self._add_carried(token, destination, self._inherited_items)

    def _add_carried(
        self, token: DependencyToken, destination: WriteDestination, items: CarriedDependencies
    ) -> None:
        with self._lock:
            now_s = time.monotonic()
            for dependency in token.dependencies:
                # The closure has checked a stored time with the write that has it.
                if not is_time(dependency) and not destination.is_own(dependency):
                    self._carried_sequence += 1
                    carried = self._carried_positions if isinstance(dependency, Position) else items
                    carried.add_dependency(
                        dependency, self._carried_sequence, destination.id, now_s
                    )

    def merge_context(self, other: "DependencyContext") -> None:
        with other._lock:
            token, item_logs = other.get_token(), dict(other._item_logs)
            start_ms = min(other._observed_since_ms, other._imported_since_ms)
        with self._lock:
            self._item_logs.update(item_logs)
            self.merge_token(token, start_ms)

    def import_token(self, text: str) -> None:
        """Add the result of ``export_token``, or raise ``InvalidTokenError``."""
        self.merge_token(DependencyToken.decode_text(text, separates_carried=True))

    def export_token(self) -> str:
        """Return the token as text, for an HTTP or message header."""
        return self.get_token().encode_text()

    def export_wait_token(self) -> str:
        """Return the token for a wait. If it names S3 versions, this waits for one Kafka write."""
        with self._lock:
            # A wait refuses a position that is not backed up, so it needs no carried dependency.
            token = self._create_token(())
            item_logs = dict(self._item_logs)
            start_ms = min(self._observed_since_ms, self._imported_since_ms)
        named = set(token.dependencies)
        for stream_id, log in item_logs.items():
            items = [
                each for each in named if isinstance(each, Item) and each.stream_id == stream_id
            ]
            if items and (position := log(items)):
                named = named.difference(items) | {position}
        text = DependencyToken.create_token(named, token.is_complete).encode_text()
        return f"{text}.{start_ms:013d}.{_read_clock_ms():013d}"

    def store_items(self) -> None:
        """Wait until the logs of ``add_item`` have this context's items, if they are available.

        Call it before a write that stores no token, so that each later cut has them.
        """
        with self._lock:
            items = {each for each in self._dependencies.values() if isinstance(each, Item)}
            item_logs = dict(self._item_logs)
            stored_items = items & self._stored_items
        for stream_id, log in item_logs.items():
            new_items = [each for each in items - stored_items if each.stream_id == stream_id]
            if new_items and log(new_items):
                stored_items.update(new_items)
        self._stored_items = frozenset(stored_items)

    def get_token(self) -> DependencyToken:
        """Return the token for another context."""
        with self._lock:
            exported = (carried.list_exported() for carried in self._list_carried())
            return self._create_token(()).add_carried(
                chain(*exported, self._observation_times.list_oldest())
            )

    def count_dependencies(self) -> int:
        return len(self._dependencies)

    def start_write(self, destination: WriteDestination | None = None) -> PendingWrite:
        """Return the token for a write that is about to be sent to ``destination``.

        None stands for a log that is certain to be backed up.
        """
        with self._lock:
            destination_id = destination.id if destination else None
            stored_sequence = self._stored_sequences.get(destination.id, 0) if destination else 0
            unstored = [
                dependency
                for carried in self._list_carried()
                for dependency in carried.list_unstored(destination_id, stored_sequence)
            ]
            unstored += self._observation_times.list_oldest()
            uncarried_token = self._create_token(())
            return PendingWrite(
                self,
                self._create_token(unstored) if unstored else uncarried_token,
                self._omission_count,
                _read_clock_ms(),
                destination,
                uncarried_token,
                self._carried_sequence,
                self._provisional_omission_count,
                self._import_count,
                self._observation_times.sequence,
            )

    def _create_token(self, carried: Iterable[Dependency]) -> DependencyToken:
        return DependencyToken.create_token(
            chain(self._dependencies.values(), carried),
            self._omission_count == self._carried_omission_count
            and not self._provisional_omissions,
        )

    def _list_carried(self, expired_sequence: int = 0) -> list[CarriedDependencies]:
        """Return all sets, without their old dependencies."""
        sets = [self._carried_positions, self._carried_items, self._inherited_items]
        for carried in sets:
            carried.expire_oldest(expired_sequence, time.monotonic() - CARRIED_RETENTION_S)
        return sets

    def _retain_carried(self, write: PendingWrite, destination: WriteDestination) -> None:
        # Removing it first makes the dictionary's order that of the last use.
        previous = self._stored_sequences.pop(destination.id, 0)
        self._stored_sequences[destination.id] = max(previous, write.carried_sequence)
        if len(self._stored_sequences) > _MAX_DESTINATION_COUNT:
            del self._stored_sequences[next(iter(self._stored_sequences))]
        self._add_carried(write.uncarried_token, destination, self._carried_items)
        sets = self._list_carried()
        for dependency in write.token.dependencies:
            # It matters only if the destination is backed up, and then the position covers it.
            if destination.is_own(dependency):
                for carried in sets:
                    carried.expire_dependency(dependency)

    def _replace_carried(self, write: PendingWrite, position: Position) -> None:
        with self._lock:
            if write.destination:
                self._retain_carried(write, write.destination)
            else:
                self._list_carried(write.carried_sequence)
            for dependency in write.uncarried_token.dependencies:
                # A position that was raised since start_write stays.
                if self._dependencies.get(get_key(dependency)) == dependency:
                    del self._dependencies[get_key(dependency)]
                    self._byte_count -= count_bytes(dependency)
            self._observation_times.remove_through_sequence(write.time_sequence)
            self._provisional_omissions = {
                read: number
                for read, number in self._provisional_omissions.items()
                if number > write.provisional_omission_count
            }
            if write.import_count == self._import_count:
                self._imported_since_ms = sys.maxsize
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
