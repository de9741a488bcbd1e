"""Tracks a synchronous psycopg connection. docs/reference/postgres.md specifies the SQL."""

import re
import threading
from collections.abc import Callable, Generator, Iterable, Iterator
from contextlib import AbstractContextManager, closing, contextmanager, suppress
from functools import partial
from itertools import takewhile
from typing import Any, NoReturn, Self, TypeVar, cast

import psycopg
from psycopg import generators, sql
from psycopg.pq import DiagnosticField, ExecStatus, PGnotify, TransactionStatus
from psycopg.pq.abc import PGresult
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
    list_called_names,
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
# Yields the bodies of all procedures with a name, in any schema.
_BODY_QUERY = """SELECT pg_catalog.encode(pg_catalog.convert_to(pg_catalog.string_agg(
    CASE WHEN lanname IN ('sql', 'plpgsql') THEN prosrc ELSE 'commit' END, pg_catalog.chr(10)),
    'UTF8'), 'hex')
  FROM pg_catalog.pg_proc JOIN pg_catalog.pg_language ON pg_language.oid = prolang
  WHERE prokind = 'p'
    AND proname = pg_catalog.convert_from(pg_catalog.decode('{}', 'hex'), 'UTF8')::name"""
# The errors of VACUUM and the like, and of a procedure's COMMIT, in a transaction block.
_BLOCK_ERRORS = (psycopg.errors.ActiveSqlTransaction, psycopg.errors.InvalidTransactionTermination)
_CURRENT_ID = "pg_catalog.pg_current_xact_id_if_assigned()::pg_catalog.xid"
# The function fails on a replica, and the planner would evaluate it before a WHERE clause.
_ASSIGNED_ID = """CASE WHEN NOT pg_catalog.pg_is_in_recovery()
  THEN pg_catalog.pg_current_xact_id()::pg_catalog.xid END"""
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
_CHARACTERISTIC = re.compile("isolation|read", re.IGNORECASE)
_NAME_RESOLUTION = re.compile(
    r"\b(?:role|authorization|session_authorization|search_path|schema|all)\b", re.IGNORECASE
)
_MESSAGE_LEVEL = re.compile(r"client_min_messages|reset\s+all", re.IGNORECASE)


class _BlockRefusedError(Exception):
    """The server has refused a statement because of the wrapper's transaction block."""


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
        # The reply of _end_transaction, which the next _read_position takes.
        self._end_position_row: list[str] | None = None
        self._last_position: Position | None = None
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
    def _track_statement(self, query: Any, is_repeatable: bool = False) -> Iterator[None]:
        """If ``is_repeatable``, the caller must run ``query`` again after _BlockRefusedError."""
        statements = _split_query(query, self)
        with self._tracking_lock:
            if self.pgconn.transaction_status == TransactionStatus.IDLE:
                self._open_transaction.record_end()
            if self._last_position and self._is_held_fetch(statements):
                # The cursor's rows precede the position after its commit.
                get_current_context().add_dependency(self._last_position)
                statements = [Statement(Kind.SNAPSHOTLESS, statements[0].words)]
            with self._run_statements(statements, is_repeatable):
                try:
                    yield
                except BaseException:
                    self._open_transaction.record_failure(statements)
                    raise
                self._open_transaction.record_success(statements)

    def _is_held_fetch(self, statements: list[Statement]) -> bool:
        """Before a transaction's first query, only a cursor WITH HOLD exists."""
        return (
            [each.words[0] for each in statements] in (["fetch"], ["move"])
            and not self._open_transaction.has_snapshot
            and (self._is_in_transaction() or not self.autocommit)
        )

    @contextmanager
    def _run_statements(self, statements: list[Statement], is_repeatable: bool) -> Iterator[None]:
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
            with self._run_in_block():
                yield
        elif is_autocommitting and is_repeatable and self._may_run_in_block(statements):
            try:
                with self._run_in_block():
                    yield
            except _BLOCK_ERRORS as error:
                raise _BlockRefusedError from error
        elif status == TransactionStatus.IDLE and self._can_begin_script(statements):
            with self._track_commit(statements) as store_token, self._begin_script(statements):
                store_token(_ASSIGNED_ID)
                yield
        else:
            with self._track_commit(statements) as store_token:
                if can_commit:
                    self._store_token_before(statements, store_token)
                yield

    @contextmanager
    def _run_in_block(self) -> Iterator[None]:
        with self._track_commit() as store_token:
            self._execute_sql("BEGIN")
            try:
                yield
                store_token(_CURRENT_ID)
                self._end_transaction("COMMIT")
            finally:
                if self._is_in_transaction():
                    self._end_transaction("ROLLBACK")

    def _end_transaction(self, command: str) -> None:
        """Read the position in the same message, because a pooler then releases the server."""
        with self.lock:
            self.pgconn.send_query(f"{command}; {_POSITION_QUERY}".encode())
            results = self.wait(generators.execute(self.pgconn))
        if results[0].status != ExecStatus.COMMAND_OK:
            raise psycopg.errors.error_from_result(results[0], self.info.encoding)
        if results[-1].status == ExecStatus.TUPLES_OK:
            self._end_position_row = _decode_first_row(results[-1])
        else:
            get_current_context().record_omission()

    def _may_run_in_block(self, statements: list[Statement]) -> bool:
        """A procedure that commits is not tried there, because it would partly run twice."""
        if len(statements) != 1 or not statements[0].may_run_in_block():
            return False
        names = statements[0].list_called_names()
        inspected_names = set()
        while names:
            name = names.pop()
            if not name:
                return False
            if name not in inspected_names:
                inspected_names.add(name)
                try:
                    body = self._execute_sql(_BODY_QUERY.format(name.encode().hex()))[0]
                except (psycopg.DataError, psycopg.ProgrammingError):
                    # The body is not UTF-8, or the role may not read the catalog.
                    return False
                names += list_called_names(bytes.fromhex(body).decode())
        return True

    def _can_begin_script(self, statements: list[Statement]) -> bool:
        setup = _list_setup(statements)
        if not _commits_first_query(statements) or not _is_repeatable_setup(setup):
            return False
        # Only its warning shows that the script's own BEGIN has run.
        return not self.autocommit or (
            statements[0].kind == Kind.BEGIN
            and not any(_MESSAGE_LEVEL.search(each.text) for each in setup)
            and self._execute_sql("SHOW client_min_messages") != ["error"]
        )

    @contextmanager
    def _begin_script(self, statements: list[Statement]) -> Iterator[None]:
        """Start the first transaction of ``statements``, so that the token can name its id."""
        if not self.autocommit:
            # A cursor sends the connection's BEGIN first.
            psycopg.Cursor(self).execute("SHOW transaction_isolation", prepare=False).close()
            self._prepare_for_snapshot(statements)
            yield
            return
        self._prepare_for_snapshot(statements)
        dispatch_notice = self.pgconn.notice_handler
        has_begun = False

        def filter_notice(notice: PGresult) -> None:
            nonlocal has_begun
            function = notice.error_field(DiagnosticField.SOURCE_FUNCTION)
            if not has_begun and function == b"BeginTransactionBlock":
                has_begun = True
            elif dispatch_notice:
                dispatch_notice(notice)

        self.pgconn.notice_handler = filter_notice
        try:
            yield
        except BaseException:
            # A syntax error precedes the script's BEGIN.
            if not has_begun and self._is_in_transaction():
                self._execute_sql("ROLLBACK")
            raise
        finally:
            self.pgconn.notice_handler = dispatch_notice

    def _store_token_before(
        self, statements: list[Statement], store_token: Callable[[str], None]
    ) -> None:
        """Store the token for ``statements``, which can commit, without changing their effect."""
        status, first = self.pgconn.transaction_status, statements[0]
        has_id = status != TransactionStatus.IDLE and _commits_first_query(statements)
        transaction_id_sql = _ASSIGNED_ID if has_id else _CURRENT_OR_NO_ID
        if status == TransactionStatus.INERROR:
            # The first statement discards the same work.
            has_savepoint = first.kind == Kind.ROLLBACK_TO_SAVEPOINT
            self._execute_sql(first.text if has_savepoint else "ROLLBACK AND CHAIN")
            try:
                if not has_savepoint or self._prepare_for_snapshot(statements):
                    store_token(transaction_id_sql)
            finally:
                self._fail_transaction()
        elif status == TransactionStatus.IDLE or self._prepare_for_snapshot(statements):
            store_token(transaction_id_sql)

    def _prepare_for_snapshot(self, statements: list[Statement]) -> bool:
        """Run the leading LOCK and SET TRANSACTION of ``statements``, which then repeat them.

        Return False if a query of the wrapper would still change their effect.
        """
        if self._open_transaction.has_snapshot:
            return True
        setup = _list_setup(statements)
        if not _is_repeatable_setup(setup):
            return all(
                each.words[0] == "lock" for each in setup if each.must_precede_snapshot()
            ) and self._execute_sql("SHOW transaction_isolation")[0].startswith("read ")
        # Within a transaction, such a BEGIN would only add a warning.
        start_index = 0 if self._is_in_transaction() else 1
        setup[start_index:] = [
            each for each in setup[start_index:] if each.kind != Kind.BEGIN or _sets_mode(each)
        ]
        if text := ";".join(each.text for each in setup if each.kind != Kind.SNAPSHOTLESS):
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
        self._last_position = None
        row = self._end_position_row or self._execute_sql(_POSITION_QUERY)
        self._end_position_row = None
        self._last_position = self._parse_position(row, history_bits)
        return self._last_position

    def _parse_position(self, row: list[str], history_bits: int) -> Position:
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
        return _decode_first_row(result)


class TrackedCursor(psycopg.Cursor[Row]):
    """The cursor of a ``TrackedConnection``."""

    def execute(self, query: Any, *args: Any, **kwargs: Any) -> Self:
        with (
            suppress(_BlockRefusedError),
            _require_tracked(self.connection)._track_statement(query, is_repeatable=True),
        ):
            return super().execute(query, *args, **kwargs)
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


def _decode_first_row(result: PGresult) -> list[str]:
    columns = range(result.nfields if result.ntuples else 0)
    return [(result.get_value(0, column) or b"").decode() for column in columns]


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


def _list_setup(statements: list[Statement]) -> list[Statement]:
    """Return the leading statements, up to the last one that must precede the first query."""
    setup = list(takewhile(lambda each: each.kind not in SNAPSHOT_KINDS | END_KINDS, statements))
    while setup and not setup[-1].must_precede_snapshot():
        setup.pop()
    return setup


def _is_repeatable_setup(setup: list[Statement]) -> bool:
    """Return whether ``setup`` can run again after a query."""
    # Such a statement would change how an earlier one runs again.
    later = [each for each in setup if each.kind != Kind.BEGIN][1:]
    if any(each.words[0] != "lock" and _NAME_RESOLUTION.search(each.text) for each in later):
        return False
    # The first of two modes would change the second back.
    return sum(map(_sets_mode, setup)) <= 1 and not any(
        each.kind in SAVEPOINT_KINDS
        or (each.words[0] != "lock" and _UNREPEATABLE_SETUP.search(each.text))
        for each in setup
    )


def _sets_mode(statement: Statement) -> bool:
    """Return whether ``statement`` names an isolation level or an access mode."""
    return (
        statement.must_precede_snapshot()
        and statement.words[0] != "lock"
        and bool(_CHARACTERISTIC.search(statement.text))
    )


def _commits_first_query(statements: list[Statement]) -> bool:
    """Return whether the first transaction that ends is committed after a query of its own."""
    first = list(takewhile(lambda each: each.kind not in END_KINDS, statements))
    return (
        len(first) < len(statements)
        and statements[len(first)].kind == Kind.COMMIT
        and any(each.kind in SNAPSHOT_KINDS for each in first)
        # These functions fail in a transaction that has an id.
        and not any("logical_replication_slot" in each.text.lower() for each in first)
    )


def _can_share_block(statements: list[Statement]) -> bool:
    """The server runs several statements in one block too, unless they control the transaction."""
    if len(statements) == 1:
        return statements[0].kind == Kind.DATA
    return all(statement.kind not in CONTROL_KINDS for statement in statements)
