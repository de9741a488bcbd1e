"""The dependencies that acknowledged writes have stored where the backup may not read them."""

from collections.abc import Callable, Iterator
from dataclasses import dataclass

from crosscut.tokens import Dependency, Position

DependencyKey = tuple[int, int | str]


@dataclass(frozen=True)
class WriteDestination:
    """Logs that are either all backed up or not at all, such as a topic's partitions.

    ``is_own`` may reject a dependency on these logs, but must accept no other.
    """

    id: int
    is_own: Callable[[Dependency], bool]


@dataclass(frozen=True)
class _Entry:
    dependency: Dependency
    sequence: int
    destination_id: int
    carried_at_s: float


class CarriedDependencies:
    """Gives each dependency once to each other destination, until it expires. Not thread-safe.

    An expired dependency is remembered until it is evicted. Otherwise two processes that exchange
    tokens would renew each other's copy for ever, also one of a lost write.
    """

    def __init__(self, max_remembered_bytes: int, max_exported_bytes: int) -> None:
        self._max_remembered_bytes = max_remembered_bytes
        self._max_exported_bytes = max_exported_bytes
        # Both are in the order of the sequence numbers.
        self._entries: dict[DependencyKey, _Entry] = {}
        self._live_entries: dict[DependencyKey, _Entry] = {}
        self._remembered_bytes = 0

    def add_dependency(
        self, dependency: Dependency, sequence: int, destination_id: int, now_s: float
    ) -> None:
        key = get_key(dependency)
        if known := self._entries.get(key):
            # A lower position than an expired one is of a log that was rewound or created again.
            if known.dependency == dependency or (
                key in self._live_entries and _implies_dependency(known.dependency, dependency)
            ):
                return
            self._forget_entry(key)
        entry = _Entry(dependency, sequence, destination_id, now_s)
        self._entries[key] = self._live_entries[key] = entry
        self._remembered_bytes += count_bytes(dependency)
        while self._remembered_bytes > self._max_remembered_bytes:
            self._forget_entry(next(iter(self._entries)))

    def expire_dependency(self, dependency: Dependency) -> None:
        """Expire what ``dependency`` implies."""
        known = self._live_entries.get(get_key(dependency))
        if known and _implies_dependency(dependency, known.dependency):
            del self._live_entries[get_key(dependency)]

    def expire_oldest(self, through_sequence: int, before_s: float) -> None:
        while self._live_entries:
            key, entry = next(iter(self._live_entries.items()))
            if entry.sequence > through_sequence and entry.carried_at_s >= before_s:
                return
            del self._live_entries[key]

    def list_unstored(
        self, destination_id: int | None, stored_sequence: int
    ) -> Iterator[Dependency]:
        """Yield those after ``stored_sequence`` that another destination has stored."""
        for entry in reversed(self._live_entries.values()):
            if entry.sequence <= stored_sequence:
                return
            if entry.destination_id != destination_id:
                yield entry.dependency

    def list_exported(self) -> Iterator[Dependency]:
        """Yield as many of the newest as fit into ``max_exported_bytes``."""
        byte_count = 0
        for entry in reversed(self._live_entries.values()):
            byte_count += count_bytes(entry.dependency)
            if byte_count > self._max_exported_bytes:
                return
            yield entry.dependency

    def _forget_entry(self, key: DependencyKey) -> None:
        self._remembered_bytes -= count_bytes(self._entries.pop(key).dependency)
        self._live_entries.pop(key, None)


def get_key(dependency: Dependency) -> DependencyKey:
    if isinstance(dependency, Position):
        return dependency.stream_id, dependency.history
    return dependency.stream_id, dependency.item_id


def count_bytes(dependency: Dependency) -> int:
    """Return an upper bound on the encoding: a stream id, and two varints or a length and an id."""
    return 26 if isinstance(dependency, Position) else 10 + len(dependency.item_id.encode())


def _implies_dependency(left: Dependency, right: Dependency) -> bool:
    """Require that both have the same key."""
    if isinstance(left, Position) and isinstance(right, Position):
        return left.position >= right.position
    return True
