"""The clients' record, and the checks of restored content against it."""

import json
import math
from collections import Counter
from collections.abc import Iterable, Iterator
from dataclasses import dataclass, field, replace
from pathlib import Path
from typing import Any

Key = tuple[str, str]
"""A service and a key."""
Content = dict[Key, tuple[str, int | None]]
"""The SHA-256 of each element, and the offset of a message."""


@dataclass(eq=False)
class Operation:
    id: str
    predecessors: list[str]
    hashes: dict[Key, str | None]
    streams: set[str]
    start_ns: float
    end_ns: float = math.inf
    offset: int | None = None
    is_covered_by_age: bool = True


@dataclass
class StatusSample:
    start_ns: int
    end_ns: int
    epoch: int
    age_ms: float | None


@dataclass
class Loss:
    """Writes that production has lost. Flagged cuts and those from waived_epoch may lack them."""

    certain_ids: set[str]
    possible_ids: set[str]
    last_containing_epoch: int
    waived_epoch: int


@dataclass
class Cut:
    epoch: int
    is_flagged: bool
    content: Content
    digest: str = ""


def parse_content(lines: Iterable[str]) -> Content:
    """Reads lines in the format of `crosscut dump`. A duplicate gets a hash that no write has."""
    content: Content = {}
    for element in map(json.loads, lines):
        key = (element["service"], element["key"])
        content[key] = ("duplicate" if key in content else element["sha256"], element.get("offset"))
    return content


@dataclass
class History:
    operations: dict[str, Operation] = field(default_factory=dict)
    waits: list[dict[str, Any]] = field(default_factory=list)
    samples: list[StatusSample] = field(default_factory=list)
    losses: list[Loss] = field(default_factory=list)
    # A key has one writer thread, distinct values, and at most one delete.
    writers: dict[tuple[Key, str | None], Operation] = field(default_factory=dict)

    def read_record(self, path: Path) -> None:
        # The last line is empty, or is still being written.
        for event in map(json.loads, path.read_text().split("\n")[:-1]):
            if event["event"] == "start":
                changes = event["changes"]
                operation = self.operations[event["id"]] = Operation(
                    event["id"],
                    event["after"],
                    {(change["service"], change["key"]): change["hash"] for change in changes},
                    {change["stream"] for change in changes},
                    event["time"],
                    is_covered_by_age=event.get("covered_by_age", True),
                )
                self.writers |= dict.fromkeys(operation.hashes.items(), operation)
            elif event["event"] == "end":
                self.operations[event["id"]].end_ns = event["time"]
                self.operations[event["id"]].offset = event["offset"]
            else:
                self.waits.append(event)

    def list_acknowledged(self) -> list[Operation]:
        return [operation for operation in self.operations.values() if operation.end_ns < math.inf]

    def is_applied(self, operation: Operation, key: Key, content: Content) -> bool:
        """Returns whether key shows the operation's version or a later one."""
        writer = self.writers.get((key, content[key][0] if key in content else None))
        return writer is not None and writer.start_ns >= operation.start_ns

    def is_present(self, operation: Operation, content: Content) -> bool:
        return all(self.is_applied(operation, key, content) for key in operation.hashes)

    def find_violations(self, cut: Cut) -> Iterator[tuple[str, str]]:
        """Yields the check and the subject of each violation in the cut."""
        excused_ids: set[str] = set()
        for loss in self.losses:
            if cut.is_flagged or cut.epoch >= loss.waived_epoch:
                excused_ids |= loss.possible_ids
        announced_ns = min(
            (sample.end_ns for sample in self.samples if sample.epoch >= cut.epoch),
            default=math.inf,
        )
        visible_ids = set()
        for key, (visible_hash, offset) in cut.content.items():
            writer = self.writers.get((key, visible_hash))
            if writer is None or writer.offset not in (None, offset):
                yield "unexpected_content", f"{key} at offset {offset}"
            elif writer.start_ns > announced_ns:
                yield "write_after_announcement", writer.id
            else:
                visible_ids.add(writer.id)
        confirmed_ids = {
            operation_id
            for wait in self.waits
            if wait["outcome"] == "SAVED" and wait["epoch"] <= cut.epoch
            for operation_id in wait["operations"]
        }
        covered_ns = max(
            (
                sample.start_ns - sample.age_ms * 1e6
                for sample in self.samples
                if sample.age_ms is not None and sample.epoch <= cut.epoch
            ),
            default=0,
        )
        lost_ids = {operation_id for loss in self.losses for operation_id in loss.possible_ids}
        covered_ids = {
            operation.id
            for operation in self.operations.values()
            if operation.end_ns < covered_ns and operation.is_covered_by_age
        }
        for check, required_ids in (
            ("not_closed", self.find_closure(visible_ids)),
            ("confirmed_write_missing", confirmed_ids),
            ("age_understated", covered_ids - lost_ids),
        ):
            for operation_id in required_ids - excused_ids:
                if not self.is_present(self.operations[operation_id], cut.content):
                    yield check, operation_id

    def find_closure(self, operation_ids: set[str]) -> set[str]:
        closure, pending = set(operation_ids), list(operation_ids)
        while pending:
            predecessors = set(self.operations[pending.pop()].predecessors) - closure
            closure |= predecessors
            pending += predecessors
        return closure

    def find_wrong_confirmations(self) -> Iterator[tuple[str, str]]:
        for wait in self.waits:
            for loss in self.losses:
                is_late = wait["outcome"] == "SAVED" and wait["epoch"] > loss.last_containing_epoch
                if is_late and (lost_ids := loss.certain_ids.intersection(wait["operations"])):
                    yield "lost_write_confirmed", f"{sorted(lost_ids)} in cut {wait['epoch']}"

    def find_undetected_falsifications(self, cut: Cut) -> Iterator[str]:
        """Falsifies a correct cut or the record once for each check, which must then fail."""
        version_counts = Counter(key for key, _ in self.writers)
        present = [
            operation
            for operation in self.list_acknowledged()
            if all(version_counts[key] == 1 and key in cut.content for key in operation.hashes)
            and operation.is_covered_by_age
            and not any(operation.id in loss.possible_ids for loss in self.losses)
        ]
        present_ids = {operation.id for operation in present}
        predecessor_id = next(
            other for item in present for other in item.predecessors if other in present_ids
        )
        operation = self.operations[predecessor_id]
        key = next(iter(operation.hashes))
        incomplete = replace(cut, content={k: v for k, v in cut.content.items() if k != key})
        wait = {"outcome": "SAVED", "epoch": cut.epoch, "operations": [operation.id]}
        late_ns, early_ns = int(operation.end_ns) + 1, int(operation.start_ns) - 1
        loss = Loss({operation.id}, {operation.id}, cut.epoch - 1, cut.epoch)
        for check, violations in {
            "not_closed": self.find_violations(incomplete),
            "unexpected_content": self.find_violations(
                replace(cut, content=cut.content | {key: ("0" * 64, None)})
            ),
            "confirmed_write_missing": replace(self, waits=[wait]).find_violations(incomplete),
            "age_understated": replace(
                self, samples=[StatusSample(late_ns, 2**62, cut.epoch, 0)]
            ).find_violations(incomplete),
            "write_after_announcement": replace(
                self, samples=[StatusSample(early_ns, early_ns, cut.epoch, None)]
            ).find_violations(cut),
            "lost_write_confirmed": replace(
                self, waits=[wait], losses=[loss]
            ).find_wrong_confirmations(),
        }.items():
            if check not in dict(violations):
                yield check

    def count_events(self) -> dict[str, object]:
        return {
            "acknowledged_writes": len(self.list_acknowledged()),
            "waits": dict(Counter(wait["outcome"] for wait in self.waits)),
            "status_samples": len(self.samples),
            "lost_writes": [len(loss.certain_ids) for loss in self.losses],
        }
