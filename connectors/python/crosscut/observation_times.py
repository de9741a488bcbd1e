"""The times that tell a lost Kafka record's position from the same one in a later history.

A token has a time as a position that falls as the time grows, so that every merge keeps the oldest.
"""

from collections import deque

from crosscut.tokens import Dependency, Position

_HISTORY = 1 << 31
_MAX_SECOND = 1 << 32
_MAX_STREAM_COUNT = 64
_MAX_ENTRIES_PER_STREAM = 64


def create_time(stream_id: int, unix_ms: int) -> Position:
    return Position(stream_id, _HISTORY, max(0, _MAX_SECOND - unix_ms // 1000))


def is_time(dependency: Dependency) -> bool:
    return isinstance(dependency, Position) and dependency.history == _HISTORY


class ObservationTimes:
    """For each stream, a time before the oldest observation that no acknowledged write carried."""

    def __init__(self) -> None:
        self.sequence = 0
        # Each queue has growing times, each with the number of its last observation.
        self._entries: dict[int, deque[tuple[Position, int]]] = {}

    def add_time(self, time: Position) -> None:
        if time.stream_id not in self._entries and len(self._entries) == _MAX_STREAM_COUNT:
            return
        entries = self._entries.setdefault(time.stream_id, deque())
        self.sequence += 1
        while entries and entries[-1][0] <= time:
            entries.pop()
        if len(entries) == _MAX_ENTRIES_PER_STREAM:
            time = entries.pop()[0]
        entries.append((time, self.sequence))

    def remove_through_sequence(self, carried_sequence: int) -> None:
        """Remove the times that a write has carried, which started at ``carried_sequence``."""
        for stream_id, entries in list(self._entries.items()):
            while entries and entries[0][1] <= carried_sequence:
                entries.popleft()
            if not entries:
                del self._entries[stream_id]

    def list_oldest(self) -> list[Position]:
        return [entries[0][0] for entries in self._entries.values()]
