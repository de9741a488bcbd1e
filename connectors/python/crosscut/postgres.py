"""Tracks a synchronous psycopg connection. docs/reference/postgres.md specifies the SQL."""

import re
import threading
from collections.abc import Callable, Generator, Iterable, Iterator
from contextlib import AbstractContextManager, closing, contextmanager
from functools import partial
from itertools import takewhile
from typing import Any, NoReturn, Self, TypeVar, cast

import psycopg
from psycopg import sql
from psycopg.pq import ExecStatus, PGnotify, TransactionStatus
from psycopg.rows import Row

from crosscut.carried import WriteDestination
from crosscut.context import PendingWrite, get_current_context
from crosscut.open_transaction import OpenTransaction
from crosscut.sql_statements import (
    CONTROL_KINDS,
    END_KINDS,
    SAVEPOINT_KINDS,
    SNAPSHOT_KINDS,
    Kind,
    Statement,
    split_statements,
)
from crosscut.tokens import Position, compute_stream_id

_IS_ASYNCHRONOUS = """CASE pg_catalog.current_setting('synchronous_commit') WHEN 'off' THEN true
  WHEN 'local' THEN pg_catalog.current_setting('synchronous_standby_names') <> '' ELSE false END"""
_IDENTITY_QUERY = """SELECT system_identifier, wal_block_size, bytes_per_wal_segment
  FROM pg_catalog.pg_control_system(), pg_catalog.pg_control_init()"""
_POSITION_QUERY = f"""SELECT CASE WHEN is_replica THEN ''
    ELSE pg_catalog.pg_walfile_name(pg_catalog.pg_current_wal_insert_lsn()) END,
  CASE WHEN NOT is_replica THEN pg_catalog.pg_current_wal_insert_lsn()
    WHEN receive >= replay THEN receive ELSE replay + 1 END - '0/0',
  (pg_catalog.trunc(EXTRACT(epoch FROM pg_catalog.pg_postmaster_start_time()) * 1000000)
    + CASE WHEN is_replica THEN 0 ELSE COALESCE(replay - '0/0', 0) END) % 1073741824,
  {_IS_ASYNCHRONOUS},
  CASE WHEN is_replica THEN (pg_catalog.pg_control_recovery()).min_recovery_end_timeline ELSE 0 END
  FROM pg_catalog.pg_is_in_recovery() is_replica, pg_catalog.pg_last_wal_replay_lsn() replay,
    pg_catalog.pg_last_wal_receive_lsn() receive"""
# Unlike a SELECT, it takes no snapshot.
_FAILING_QUERY = 'SHOW "crosscut: this transaction stays aborted after its error"'
_CURRENT_ID = "pg_catalog.pg_current_xact_id_if_assigned()::pg_catalog.xid"
_NO_ID = "'0'::pg_catalog.xid"
_CURRENT_OR_NO_ID = f"COALESCE({_CURRENT_ID}, {_NO_ID})"
_PAGE_HEADER_BYTES = 24
_SEGMENT_HEADER_BYTES = 40
_REPLICA_BIT = 1 << 30
_COMMIT_BIT = 1 << 31
_ASYNCHRONOUS_BIT = 1 << 32

_Result = TypeVar("_Result")

# The server refuses these after the transaction's first query, even if they change nothing.
_UNREPEATABLE_SETUP = re.compile("deferrable|snapshot", re.IGNORECASE)


class TrackedConnection(psycopg.Connection[Row]):
    """Stores the token before each commit, and reads the WAL position after each reply."""

    def __init__(self, *args: Any, **kwargs: Any) -> None:
        super().__init__(*args, **kwargs)
        self.cursor_factory = TrackedCursor
        self.server_cursor_factory = TrackedServerCursor
        identity = self._execute_sql(_IDENTITY_QUERY)
        self._stream_id = compute_stream_id("postgres", identity[0])
        self._page_bytes, self._segment_bytes = int(identity[1]), int(identity[2])
        self._open_transaction = OpenTransaction()
        # Keeps the statements of other threads out of the wrapper's sequences of round trips.
        self._tracking_lock = threading.Lock()
        self._destination = self._create_destination()
        # A cancel request can end a commit's wait for its synchronous replica, with only a warning.
        self._replication_skipped = replication_skipped = threading.Event()

        def check_notice(notice: psycopg.errors.Diagnostic) -> None:
            if notice.source_function == "SyncRepWaitForLSN":
                replication_skipped.set()

        self.add_notice_handler(check_notice)
        dispatch_notification = self.pgconn.notify_handler

        def record_notification(notification: PGnotify) -> None:
            # The handlers run while the connection can run no query.
            get_current_context().record_omission()
            if dispatch_notification:
                dispatch_notification(notification)

        self.pgconn.notify_handler = record_notification

    def cursor(self, *args: Any, **kwargs: Any) -> Any:
        cursor = super().cursor(*args, **kwargs)
        if not isinstance(cursor, TrackedCursor | TrackedServerCursor):
            raise psycopg.ProgrammingError(
                f"{type(cursor).__name__} is not tracked; derive it from TrackedCursor"
            )
        return cursor

    def commit(self) -> None:
        with self._tracking_lock:
            if self.pgconn.transaction_status != TransactionStatus.INTRANS:
                super().commit()
                return
            with self._track_commit() as store_token:
                store_token(_CURRENT_ID)
                super().commit()

    def rollback(self) -> None:
        with self._tracking_lock:
            super().rollback()

    @contextmanager
    def transaction(
        self, savepoint_name: str | None = None, force_rollback: bool = False
    ) -> Iterator[psycopg.Transaction]:
        with self._tracking_lock:
            block = super().transaction(savepoint_name, force_rollback)
            if self.pgconn.transaction_status != TransactionStatus.IDLE:
                with block as transaction:
                    name = transaction.savepoint_name or ""
                    self._open_transaction.savepoint_names.append(name)
                    try:
                        with self._release_lock():
                            yield transaction
                    finally:
                        self._open_transaction.release_savepoint(name)
                return
            self._open_transaction.record_end()
            if savepoint_name:
                self._open_transaction.savepoint_names.append(savepoint_name)
            with self._track_commit() as store_token, block as transaction:
                with self._release_lock():
                    yield transaction
                if not force_rollback:
                    store_token(_CURRENT_ID)

    def tpc_prepare(self) -> None:
        with self._track_statement("PREPARE TRANSACTION"):
            super().tpc_prepare()

    def tpc_commit(self, xid: psycopg.Xid | str | None = None) -> None:
        with self._track_statement("COMMIT"):
            super().tpc_commit(xid)

    def notifies(self, **kwargs: Any) -> Generator[psycopg.Notify, None, None]:
        for notification in super().notifies(**kwargs):
            get_current_context().record_omission()
            yield notification

    def pipeline(self) -> NoReturn:
        raise psycopg.NotSupportedError(
            "a TrackedConnection has no pipeline mode, because it reads a position after each reply"
        )

    @contextmanager
    def _release_lock(self) -> Iterator[None]:
        self._tracking_lock.release()
        try:
            yield
        finally:
            self._tracking_lock.acquire()

    @contextmanager
    def _track_statement(self, query: Any) -> Iterator[None]:
        statements = _split_query(query, self)
        with self._tracking_lock:
            if self.pgconn.transaction_status == TransactionStatus.IDLE:
                self._open_transaction.record_end()
            with self._run_statements(statements):
                try:
                    yield
                except BaseException:
                    self._open_transaction.record_failure(statements)
                    raise
                self._open_transaction.record_success(statements)

    @contextmanager
    def _run_statements(self, statements: list[Statement]) -> Iterator[None]:
        status = self.pgconn.transaction_status
        is_autocommitting = self.autocommit and status == TransactionStatus.IDLE
        kinds = {statement.kind for statement in statements}
        # A statement outside a transaction block commits by itself.
        can_commit = (
            Kind.COMMIT in kinds
            or (is_autocommitting and Kind.SNAPSHOTLESS in kinds and Kind.BEGIN not in kinds)
            or bool(kinds & SNAPSHOT_KINDS and (is_autocommitting or Kind.ROLLBACK in kinds))
        )
        reveals_data = (
            can_commit
            or bool(kinds & SNAPSHOT_KINDS)
            or (Kind.SNAPSHOTLESS in kinds and self._open_transaction.has_snapshot)
        )
        if not reveals_data or (
            status == TransactionStatus.INERROR and not _can_leave_failure(statements)
        ):
            yield
        elif is_autocommitting and _can_share_block(statements):
            with self._track_commit() as store_token:
                self._execute_sql("BEGIN")
                try:
                    yield
                    store_token(_CURRENT_ID)
                    self._execute_sql("COMMIT")
                finally:
                    if self._is_in_transaction():
                        self._execute_sql("ROLLBACK")
        else:
            with self._track_commit(statements) as store_token:
                if can_commit:
                    self._store_token_before(statements, store_token)
                yield

    def _store_token_before(
        self, statements: list[Statement], store_token: Callable[[str], None]
    ) -> None:
        """Store the token for ``statements``, which can commit, without changing their effect."""
        status, first = self.pgconn.transaction_status, statements[0]
        if status == TransactionStatus.INERROR:
            # The first statement discards the same work.
            has_savepoint = first.kind == Kind.ROLLBACK_TO_SAVEPOINT
            self._execute_sql(first.text if has_savepoint else "ROLLBACK AND CHAIN")
            try:
                if not has_savepoint or self._prepare_for_snapshot(statements):
                    store_token(_CURRENT_OR_NO_ID)
            finally:
                self._fail_transaction()
        elif status == TransactionStatus.IDLE or self._prepare_for_snapshot(statements):
            store_token(_CURRENT_OR_NO_ID)

    def _prepare_for_snapshot(self, statements: list[Statement]) -> bool:
        """Run the leading LOCK and SET TRANSACTION of ``statements``, which then repeat them.

        Return False if a query of the wrapper would still change their effect.
        """
        if self._open_transaction.has_snapshot:
            return True
        setup = list(
            takewhile(lambda each: each.kind not in SNAPSHOT_KINDS | END_KINDS, statements)
        )
        while setup and not setup[-1].must_precede_snapshot():
            setup.pop()
        text = ";".join(each.text for each in setup if each.kind != Kind.SNAPSHOTLESS)
        if any(
            each.kind in SAVEPOINT_KINDS
            or (each.words[0] != "lock" and _UNREPEATABLE_SETUP.search(each.text))
            for each in setup
        ):
            return all(
                each.words[0] == "lock" for each in setup if each.must_precede_snapshot()
            ) and self._execute_sql("SHOW transaction_isolation")[0].startswith("read ")
        if text:
            self._execute_sql(text)
        return True

    @contextmanager
    def _track_commit(
        self, statements: list[Statement] | None = None
    ) -> Iterator[Callable[[str], None]]:
        """Record the position after the block, which calls the result before any commit.

        ``statements`` are those of the block, if it can leave a transaction open.
        """
        stored_write: PendingWrite | None = None
        history_bits = 0

        def store_token(transaction_id_sql: str) -> None:
            nonlocal stored_write, history_bits
            if self.pgconn.transaction_status == TransactionStatus.INERROR:
                return
            write = get_current_context().start_write(self._destination)
            # Outside a transaction block, the message commits by itself.
            if row := self._execute_sql(
                f"SELECT pg_catalog.pg_logical_emit_message({not self._is_in_transaction()},"
                " 'crosscut', pg_catalog.xidsend(id)"
                f" || pg_catalog.decode('{write.token.encode_bytes().hex()}', 'hex')),"
                f" {_IS_ASYNCHRONOUS} FROM (SELECT {transaction_id_sql} AS id"
                " WHERE NOT pg_catalog.pg_is_in_recovery()) transaction WHERE id IS NOT NULL"
            ):
                stored_write = write
                if row[1] == "t":
                    history_bits = _ASYNCHRONOUS_BIT
                elif transaction_id_sql == _CURRENT_ID:
                    # Only a plain commit follows, which reveals nothing after its record.
                    history_bits = _COMMIT_BIT

        self._replication_skipped.clear()
        try:
            yield store_token
        except BaseException:
            self._record_position(None, 0)
            raise
        if self._replication_skipped.is_set():
            history_bits = _ASYNCHRONOUS_BIT
        if self.pgconn.transaction_status != TransactionStatus.INTRANS:
            self._record_position(stored_write, history_bits)
        elif self._open_transaction.has_snapshot or not statements:
            # A failure aborts the transaction, so the application gets it instead of the result.
            get_current_context().add_dependency(self._read_position(history_bits & ~_COMMIT_BIT))
        else:
            self._record_position_before_snapshot(statements, history_bits)

    def _record_position_before_snapshot(
        self, statements: list[Statement], history_bits: int
    ) -> None:
        """Follow ``statements``, which have ended one transaction and started the next."""
        last = next((each for each in reversed(statements) if each.kind != Kind.BEGIN), None)
        if not last or last.kind not in END_KINDS:
            get_current_context().record_omission()
            return
        get_current_context().add_dependency(self._read_position(history_bits))
        # An empty transaction can be replaced by another with the same characteristics.
        if not self._execute_sql(f"SELECT {_CURRENT_ID}")[0]:
            self._execute_sql("ROLLBACK AND CHAIN")

    def _record_fetch(self) -> None:
        with self._tracking_lock:
            self._record_position(None, 0)

    def _record_position(self, stored_write: PendingWrite | None, history_bits: int) -> None:
        """Never raise, because the statement has already committed or failed."""
        context = get_current_context()
        try:
            if self.pgconn.transaction_status == TransactionStatus.INERROR:
                self._record_position_in_failed_transaction()
            elif stored_write:
                stored_write.record_acknowledgement(self._read_position(history_bits))
            else:
                context.add_dependency(self._read_position(history_bits))
        except psycopg.Error:
            context.record_omission()

    def _record_position_in_failed_transaction(self) -> None:
        """Roll back what the server has already undone, read the position, and fail again."""
        transaction = self._open_transaction
        if not transaction.are_savepoints_known:
            get_current_context().record_omission()
            return
        if not transaction.savepoint_names:
            self._execute_sql("ROLLBACK AND CHAIN")
        elif transaction.has_snapshot:
            name = sql.Identifier(transaction.savepoint_names[-1]).as_string(self)
            self._execute_sql(f"ROLLBACK TO {name}")
        else:
            # An error before the first query reveals no row, and the application can retry.
            return
        try:
            get_current_context().add_dependency(self._read_position(0))
        finally:
            self._fail_transaction()

    def _fail_transaction(self) -> None:
        with self.lock:
            self.pgconn.exec_(_FAILING_QUERY.encode())

    def _read_position(self, history_bits: int) -> Position:
        row = self._execute_sql(_POSITION_QUERY)
        segment_name, lsn_text, run_id, is_asynchronous, replica_timeline = row
        lsn = int(lsn_text)
        if not segment_name:
            # A replica reports a lower bound on its timeline.
            history = int(run_id) << 33 | _REPLICA_BIT | int(replica_timeline)
            return Position(self._stream_id, history, lsn)
        # After a record that fills its page, the insert position is past the next page's header.
        if lsn % self._segment_bytes == _SEGMENT_HEADER_BYTES:
            lsn -= _SEGMENT_HEADER_BYTES
        elif lsn % self._page_bytes == _PAGE_HEADER_BYTES:
            lsn -= _PAGE_HEADER_BYTES
        if is_asynchronous == "t":
            history_bits |= _ASYNCHRONOUS_BIT
        history = int(run_id) << 33 | history_bits | int(segment_name[:8], 16)
        return Position(self._stream_id, history, lsn)

    def _create_destination(self) -> WriteDestination:
        """Clones share a stream id, and only some may be backed up, so a destination is one run."""
        stream_id, run_id = self._stream_id, self._read_position(0).history >> 33
        return WriteDestination(
            compute_stream_id("postgres-run", str(stream_id), str(run_id)),
            lambda dependency: (
                isinstance(dependency, Position)
                and dependency.stream_id == stream_id
                and dependency.history >> 33 == run_id
            ),
        )

    def _is_in_transaction(self) -> bool:
        status = self.pgconn.transaction_status
        return status in (TransactionStatus.INTRANS, TransactionStatus.INERROR)

    def _execute_sql(self, query: str) -> list[str]:
        """Return the first row, if any. Unlike a cursor, this starts no transaction."""
        with self.lock:
            result = self.pgconn.exec_(query.encode(self.info.encoding))
            # psycopg dispatches only the notifications that arrive during its own calls.
            while notification := self.pgconn.notifies():
                if self.pgconn.notify_handler:
                    self.pgconn.notify_handler(notification)
        if result.status not in (ExecStatus.COMMAND_OK, ExecStatus.TUPLES_OK):
            raise psycopg.errors.error_from_result(result, self.info.encoding)
        columns = range(result.nfields if result.ntuples else 0)
        return [(result.get_value(0, column) or b"").decode() for column in columns]


class TrackedCursor(psycopg.Cursor[Row]):
    """The cursor of a ``TrackedConnection``."""

    def execute(self, query: Any, *args: Any, **kwargs: Any) -> Self:
        with _track_statement(self.connection, query):
            return super().execute(query, *args, **kwargs)

    def executemany(self, query: Any, params_seq: Iterable[Any], **kwargs: Any) -> None:
        with _track_statement(self.connection, query):
            super().executemany(query, params_seq, **kwargs)

    def stream(self, query: Any, *args: Any, **kwargs: Any) -> Iterator[Row]:
        # The generator holds the connection's lock until it is closed.
        rows = cast(Generator[Row, None, None], super().stream(query, *args, **kwargs))
        with _track_streamed_rows(self.connection, query) as record_rows, closing(rows):
            for row in rows:
                record_rows()
                yield row

    @contextmanager
    def copy(self, statement: Any, *args: Any, **kwargs: Any) -> Iterator[psycopg.Copy]:
        with (
            _track_streamed_rows(self.connection, statement) as record_rows,
            super().copy(statement, *args, **kwargs) as copy,
        ):
            if self.pgresult and self.pgresult.status != ExecStatus.COPY_IN:
                record_rows()
            yield copy


class TrackedServerCursor(psycopg.ServerCursor[Row]):
    """A named cursor. Row locks and volatile functions let each fetch reveal later commits."""

    def execute(self, query: Any, *args: Any, **kwargs: Any) -> Self:
        with _track_statement(self.connection, "SELECT"):
            return super().execute(query, *args, **kwargs)

    def fetchone(self) -> Row | None:
        return self._run_fetch(super().fetchone)

    def fetchmany(self, size: int = 0) -> list[Row]:
        return self._run_fetch(partial(super().fetchmany, size))

    def fetchall(self) -> list[Row]:
        return self._run_fetch(super().fetchall)

    def __next__(self) -> Row:
        return self._run_fetch(super().__next__)

    def scroll(self, value: int, mode: str = "relative") -> None:
        self._run_fetch(partial(super().scroll, value, mode))
        _require_tracked(self.connection)._record_fetch()

    def _run_fetch(self, fetch: Callable[[], _Result]) -> _Result:
        previous_result = self.pgresult
        has_failed = False
        try:
            return fetch()
        except psycopg.DatabaseError:
            has_failed = True
            raise
        finally:
            # An iteration fetches many rows at once.
            if has_failed or self.pgresult is not previous_result:
                _require_tracked(self.connection)._record_fetch()


def _require_tracked(connection: psycopg.Connection[Any]) -> TrackedConnection[Any]:
    if not isinstance(connection, TrackedConnection):
        raise psycopg.ProgrammingError("a tracked cursor needs a TrackedConnection")
    return connection


def _track_statement(
    connection: psycopg.Connection[Any], query: Any
) -> AbstractContextManager[object]:
    return _require_tracked(connection)._track_statement(query)


@contextmanager
def _track_streamed_rows(
    connection: psycopg.Connection[Any], query: Any
) -> Iterator[Callable[[], None]]:
    """The application sees the rows while the connection can run no query for their position."""
    read = object()
    try:
        with _track_statement(connection, query):
            yield lambda: get_current_context().record_provisional_omission(read)
    finally:
        get_current_context().withdraw_omission(read)


def _split_query(query: Any, connection: psycopg.Connection[Any]) -> list[Statement]:
    if isinstance(query, bytes):
        text = query.decode(connection.info.encoding)
    else:
        text = query if isinstance(query, str) else sql.as_string(query, connection)
    setting = connection.pgconn.parameter_status(b"standard_conforming_strings")
    return split_statements(text, has_standard_strings=setting != b"off")


def _can_leave_failure(statements: list[Statement]) -> bool:
    """Return whether a statement after the first can succeed in a failed transaction."""
    return len(statements) > 1 and statements[0].kind in END_KINDS | {Kind.ROLLBACK_TO_SAVEPOINT}


def _can_share_block(statements: list[Statement]) -> bool:
    """The server runs several statements in one block too, unless they control the transaction."""
    if len(statements) == 1:
        return statements[0].kind == Kind.DATA
    return all(statement.kind not in CONTROL_KINDS for statement in statements)
