"""Checks restored cuts against the record of run_fault_load.py."""

from dataclasses import dataclass, field


@dataclass
class Operation:
    """One request. It depends on each earlier acknowledged request of its client, and on `read_ids`."""

    client: int
    index: int
    kind: str
    start_s: float
    end_s: float = float("inf")
    is_acknowledged: bool = False
    is_aborted: bool = False
    rows: list[str] = field(default_factory=list)
    messages: list[str] = field(default_factory=list)
    keys: list[str] = field(default_factory=list)
    deleted_key: str | None = None
    read_ids: list[str] = field(default_factory=list)
    confirmed_epoch: int = 0
    committed_offset: tuple[int, int] | None = None

    def get_id(self) -> str:
        return f"{self.client}-{self.index}"


@dataclass
class CutContent:
    epoch: int
    rows: set[str]
    messages: set[str]
    keys: set[str]
    group_offsets: dict[int, int]
    ended_s: float
    claimed_s: float


def find_violations(histories: list[list[Operation]], cut: CutContent, previous: CutContent | None) -> list[str]:
    """A row, message or key is named `CLIENT-INDEX.SUFFIX`. Each key has one put and at most one deletion."""
    operations = {each.get_id(): each for history in histories for each in history}
    deletions = {each.deleted_key: each for each in operations.values() if each.deleted_key}
    violations: list[str] = []
    pending: list[tuple[Operation, str]] = []
    for name in cut.rows | cut.messages | cut.keys:
        writer = operations.get(name.split(".")[0])
        if writer is None or writer.is_aborted:
            violations.append(f"invented or aborted: {name}")
        elif writer.start_s > cut.ended_s:
            violations.append(f"issued after ended_at: {name}")
        elif writer.is_acknowledged or not writer.keys:
            pending.append((writer, f"present {name}"))
    for each in operations.values():
        if each.confirmed_epoch and each.confirmed_epoch <= cut.epoch:
            pending.append((each, f"wait {each.get_id()} of cut {each.confirmed_epoch}"))
        if each.committed_offset and cut.group_offsets.get(each.committed_offset[0]) == each.committed_offset[1] and each.is_acknowledged:
            first = next(other for other in histories[each.client] if other.committed_offset == each.committed_offset)
            pending.append((first, f"group offset {each.committed_offset}"))
        if each.is_acknowledged and (each.rows or each.messages) and not each.is_aborted and each.end_s < cut.claimed_s:
            pending.append((each, f"the age, by {cut.claimed_s - each.end_s:.3f} s"))
    checked_ids: set[str] = set()
    while pending:
        operation, reason = pending.pop()
        if operation.get_id() in checked_ids:
            continue
        checked_ids.add(operation.get_id())
        missing = [] if operation.is_aborted else [
            *(set(operation.rows) - cut.rows), *(set(operation.messages) - cut.messages)]
        for key in set(operation.keys) - cut.keys:
            if key not in deletions:
                missing.append(key)
            elif deletions[key].is_acknowledged:
                pending.append((deletions[key], f"deleted {key}"))
        if operation.deleted_key in cut.keys:
            missing.append(f"the deletion of {operation.deleted_key}")
        if operation.is_acknowledged and (offset := operation.committed_offset) and cut.group_offsets.get(offset[0], -1) < offset[1]:
            missing.append(f"group offset {offset}")
        if missing:
            violations.append(f"lacks {missing} of {operation.kind} {operation.get_id()}, required by {reason}")
        pending += [(operations[read_id], reason) for read_id in operation.read_ids]
        earlier = (each for each in reversed(histories[operation.client][:operation.index]) if each.is_acknowledged)
        if cause := next(earlier, None):
            pending.append((cause, reason))
    if previous and (vanished := (previous.rows - cut.rows) | (previous.messages - cut.messages) | (previous.keys - cut.keys - set(deletions))):
        violations.append(f"vanished since cut {previous.epoch}: {sorted(vanished)[:5]}")
    return violations
