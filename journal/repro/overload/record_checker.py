"""Checks the content of a restored cut against the histories of RecordedLoad."""

import bisect
import collections
from pathlib import Path


class Request:
    __slots__ = ("id", "context", "kind", "start_s", "end_s", "is_acknowledged", "write", "reads")

    def __init__(self, line: str) -> None:
        self.id, self.context, self.kind, start, end, acknowledgement, write, self.reads = line.rstrip("\n").split(" ")
        self.start_s, self.end_s, self.is_acknowledged, self.write = int(start) / 1e6, int(end) / 1e6, acknowledgement == "1", write.split(":")

    def __repr__(self) -> str:
        return f"{self.kind} {self.id} [{self.start_s % 1000:.3f}, {self.end_s % 1000:.3f}, acknowledged {self.is_acknowledged}]"


class Content:
    def __init__(self, lines: list[str]) -> None:
        self.masks: dict[str, int] = collections.defaultdict(int)
        self.objects: dict[str, str] = {}
        self.offsets: dict[str, int] = {}
        self.problems: list[str] = []
        for line in lines:
            kind, name, *rest = line.split(" ")
            if kind == "part":
                writer, index = name.split(".")
                if self.masks[writer] >> int(index) & 1:
                    self.problems.append(f"duplicate: {name}")
                self.masks[writer] |= 1 << int(index)
            elif kind == "object" and rest[0] != "corrupt":
                self.objects[name] = rest[0]
            elif kind == "offset":
                self.offsets[name] = int(rest[0])
            else:
                self.problems.append(f"corrupt: {line}")
        self.masks = dict(self.masks)


class History:
    """A request depends on its reads, and on each request of its context that was acknowledged before it started."""

    def __init__(self, directory: Path) -> None:
        self.requests = {each.id: each for path in directory.glob("history-*") for each in map(Request, path.open())}
        self.contexts: dict[str, list[Request]] = collections.defaultdict(list)
        self.deletions = {each.write[1]: each for each in self.requests.values() if each.write[0] == "delete"}
        self.first_commits: dict[tuple[str, int], Request] = {}
        for each in sorted(self.requests.values(), key=lambda each: each.end_s):
            if each.is_acknowledged:
                self.contexts[each.context].append(each)
            if each.write[0] == "offset":
                self.first_commits.setdefault((each.write[1], int(each.write[2])), each)

    def is_present(self, request: Request, content: Content, mask: int = 0) -> bool:
        kind, *arguments = request.write
        if kind == "-" or request.kind in ("abort", "rollback"):
            return True
        if kind in ("rows", "messages"):
            mask = mask or (1 << int(arguments[0])) - 1
            return content.masks.get(request.id, 0) & mask == mask
        if kind == "offset":
            return content.offsets.get(arguments[0], -1) >= int(arguments[1])
        if kind == "delete":
            return arguments[0] not in content.objects
        if (writer_id := content.objects.get(arguments[0])) is None:
            return arguments[0] in self.deletions
        writer = self.requests.get(writer_id)
        return writer is None or not writer.is_acknowledged or writer.end_s >= request.start_s

    def find_violations(self, content: Content, ended_s: float, claimed_s: float, confirmed_ids: list[str]) -> list[str]:
        violations = list(content.problems)
        pending: list[tuple[Request, str]] = []
        for writer_id in [*content.masks, *content.objects.values()]:
            writer = self.requests.get(writer_id)
            if writer is None:
                continue  # Its thread was still blocked when the load ended.
            if writer.kind in ("abort", "rollback"):
                violations.append(f"aborted: {writer}")
            elif writer.start_s > ended_s:
                violations.append(f"after ended_at: {writer} by {writer.start_s - ended_s:.3f} s")
            elif writer.kind in ("insert", "commit") and not self.is_present(writer, content):
                violations.append(f"partial transaction: {writer}")
            if writer.is_acknowledged or writer.write[0] != "object":
                pending.append((writer, "closure"))
        pending += [(self.first_commits[commit], "group offset") for commit in content.offsets.items() if commit in self.first_commits]
        pending += [(self.requests[wait_id], "wait") for wait_id in confirmed_ids if wait_id in self.requests]
        violations += [f"age: lacks {each} by {claimed_s - each.end_s:.3f} s" for each in self.requests.values()
                       if each.end_s < claimed_s and each.is_acknowledged and each.kind in ("insert", "send", "commit", "update", "create", "tombstone") and not self.is_present(each, content)]
        checked_counts: dict[str, int] = collections.defaultdict(int)
        while pending:
            dependent, reason = pending.pop()
            causes, first_index = self.contexts[dependent.context], checked_counts[dependent.context]
            if first_index == len(causes) or causes[first_index].end_s >= dependent.start_s:
                continue
            checked_counts[dependent.context] = bisect.bisect_left(causes, dependent.start_s, key=lambda each: each.end_s)
            for cause in causes[first_index:checked_counts[dependent.context]]:
                if not self.is_present(cause, content):
                    violations.append(f"{reason}: lacks {cause}, a cause of {dependent}")
                for part in filter(None, cause.reads.split(",")):
                    writer_id, index = part.split(".")
                    # A consumer with read_uncommitted can read a record of a transaction that a cut drops.
                    if (writer := self.requests.get(writer_id)) is None or writer.kind in ("commit", "abort"):
                        continue
                    if not self.is_present(writer, content, 1 << int(index)):
                        violations.append(f"{reason}: lacks {writer}, read by {cause}, a cause of {dependent}")
                    elif writer.is_acknowledged or writer.write[0] != "object":
                        pending.append((writer, reason))
        return violations
