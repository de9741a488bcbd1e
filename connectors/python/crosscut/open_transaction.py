"""What the statements of a connection's open transaction have done, as far as SQL shows it."""

from dataclasses import dataclass, field

from crosscut.sql_statements import END_KINDS, SAVEPOINT_KINDS, SNAPSHOT_KINDS, Kind, Statement


@dataclass
class OpenTransaction:
    savepoint_names: list[str] = field(default_factory=list)
    """Oldest first."""
    are_savepoints_known: bool = True
    """False after a failed script, which can have set or released any savepoint."""
    has_snapshot: bool = False
    """Until it is true, a query of the wrapper would precede the application's LOCK."""

    def record_end(self) -> None:
        self.savepoint_names.clear()
        self.are_savepoints_known = True
        self.has_snapshot = False

    def record_success(self, statements: list[Statement]) -> None:
        for statement in statements:
            if statement.kind in SNAPSHOT_KINDS:
                self.has_snapshot = True
            elif statement.kind in END_KINDS:
                self.record_end()
            elif statement.kind == Kind.SAVEPOINT:
                self.savepoint_names.append(statement.get_savepoint_name())
            elif statement.kind in SAVEPOINT_KINDS:
                name = statement.get_savepoint_name()
                self.release_savepoint(name)
                if statement.kind == Kind.ROLLBACK_TO_SAVEPOINT:
                    self.savepoint_names.append(name)

    def record_failure(self, statements: list[Statement]) -> None:
        """Follow ``statements``, of which any prefix can have run."""
        kinds = {statement.kind for statement in statements}
        self.has_snapshot |= bool(kinds & SNAPSHOT_KINDS)
        if len(statements) > 1 and kinds & (SAVEPOINT_KINDS | END_KINDS):
            self.are_savepoints_known = False

    def release_savepoint(self, name: str) -> None:
        """Remove the newest savepoint with ``name``, and all later ones."""
        while self.savepoint_names:
            if self.savepoint_names.pop() == name:
                return
        self.are_savepoints_known = False
