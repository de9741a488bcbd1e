"""Tracks a synchronous psycopg connection. docs/reference/postgres.md specifies the SQL."""

import re
from collections.abc import Callable, Generator, Iterable, Iterator
from contextlib import AbstractContextManager, closing, contextmanager
from typing import Any, NoReturn, Self, cast

import psycopg
from psycopg import sql
from psycopg.pq import ExecStatus, TransactionStatus
from psycopg.rows import Row

from crosscut.context import PendingWrite, get_current_context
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
_FAILING_QUERY = "SELECT 'crosscut: this transaction stays aborted after its error'::int"
_CURRENT_ID = "pg_catalog.pg_current_xact_id_if_assigned()::pg_catalog.xid"
_NO_ID = "'0'::pg_catalog.xid"
_PAGE_HEADER_BYTES = 24
_SEGMENT_HEADER_BYTES = 40
_REPLICA_BIT = 1 << 30
_COMMIT_BIT = 1 << 31
_ASYNCHRONOUS_BIT = 1 << 32

_KEYWORD = re.compile(r"(?:\s|\(|--[^\n]*+|/\*(?:(?!/\*|\*/).)*+\*/)*+([a-z]+)", re.I | re.S)
_DATA_KEYWORDS = {"select", "insert", "update", "delete", "merge", "with", "values", "copy"}
# These reveal no data. A query after one could take the transaction's snapshot too early.
_SETUP_KEYWORDS = {"begin", "start", "set", "reset", "show", "lock", "savepoint", "rollback"}
# "" stands for several statements, and for one that is not recognized.
_COMMITTING_KEYWORDS = {"commit", "end", "prepare", ""}


class TrackedConnection(psycopg.Connection[Row]):
    """Stores the token before each commit, and reads the WAL position after each reply."""

    def __init__(self, *args: Any, **kwargs: Any) -> None:
        super().__init__(*args, **kwargs)
        self.cursor_factory = TrackedCursor
        self.server_cursor_factory = TrackedServerCursor
        identity = self._execute_sql(_IDENTITY_QUERY)
        self._stream_id = compute_stream_id("postgres", identity[0])
        self._page_bytes, self._segment_bytes = int(identity[1]), int(identity[2])
        self._savepoint_names: list[str] = []
        self._are_savepoints_known = True

    def cursor(self, *args: Any, **kwargs: Any) -> Any:
        cursor = super().cursor(*args, **kwargs)
        if not isinstance(cursor, TrackedCursor | TrackedServerCursor):
            raise psycopg.ProgrammingError(
                f"{type(cursor).__name__} is not tracked; derive it from TrackedCursor"
            )
        return cursor

    def commit(self) -> None:
        if self.pgconn.transaction_status != TransactionStatus.INTRANS:
            super().commit()
            return
        with self._track_commit() as store_token:
            store_token(_CURRENT_ID)
            super().commit()

    @contextmanager
    def transaction(
        self, savepoint_name: str | None = None, force_rollback: bool = False
    ) -> Iterator[psycopg.Transaction]:
        block = super().transaction(savepoint_name, force_rollback)
        if self.pgconn.transaction_status != TransactionStatus.IDLE:
            with block as transaction:
                self._savepoint_names.append(transaction.savepoint_name or "")
                try:
                    yield transaction
                finally:
                    self._savepoint_names.pop()
            return
        self._are_savepoints_known = not savepoint_name
        with self._track_commit() as store_token, block as transaction:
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

    def _track_statement(self, query: Any) -> AbstractContextManager[object]:
        if self.pgconn.transaction_status == TransactionStatus.IDLE:
            self._are_savepoints_known = True
        keyword = _read_keyword(query, self)
        if keyword in ("savepoint", "release", ""):
            self._are_savepoints_known = False
        return self._run_statement(keyword)

    @contextmanager
    def _run_statement(self, keyword: str) -> Iterator[None]:
        status = self.pgconn.transaction_status
        is_autocommitting = self.autocommit and status == TransactionStatus.IDLE
        if keyword in _SETUP_KEYWORDS or (status == TransactionStatus.INERROR and keyword):
            yield
        elif is_autocommitting and keyword in _DATA_KEYWORDS:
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
            with self._track_commit() as store_token:
                if is_autocommitting or keyword in _COMMITTING_KEYWORDS:
                    store_token(f"COALESCE({_CURRENT_ID}, {_NO_ID})")
                yield

    @contextmanager
    def _track_commit(self) -> Iterator[Callable[[str], None]]:
        """Record the position after the block, which calls the result before any commit."""
        stored_write: PendingWrite | None = None
        history_bits = 0

        def store_token(transaction_id_sql: str) -> None:
            nonlocal stored_write, history_bits
            if self.pgconn.transaction_status == TransactionStatus.INERROR:
                return
            write = get_current_context().start_write()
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

        try:
            yield store_token
        except BaseException:
            self._record_position(None, 0)
            raise
        if self.pgconn.transaction_status == TransactionStatus.INTRANS:
            # A failure aborts the transaction, so the application gets it instead of the result.
            get_current_context().add_dependency(self._read_position(history_bits & ~_COMMIT_BIT))
        else:
            self._record_position(stored_write, history_bits)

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
        if not self._are_savepoints_known:
            get_current_context().record_omission()
            return
        if self._savepoint_names:
            name = sql.Identifier(self._savepoint_names[-1]).as_string(self)
            rollback, restart = f"ROLLBACK TO {name}", ""
        else:
            rollback, restart = "ROLLBACK", "BEGIN;"
        self._execute_sql(rollback)
        try:
            get_current_context().add_dependency(self._read_position(0))
        finally:
            with self.lock:
                self.pgconn.exec_((restart + _FAILING_QUERY).encode())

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

    def _is_in_transaction(self) -> bool:
        status = self.pgconn.transaction_status
        return status in (TransactionStatus.INTRANS, TransactionStatus.INERROR)

    def _execute_sql(self, query: str) -> list[str]:
        """Return the first row, if any. Unlike a cursor, this starts no transaction."""
        with self.lock:
            result = self.pgconn.exec_(query.encode(self.info.encoding))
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
        with _track_statement(self.connection, query), closing(rows):
            # The application sees rows while the connection can run no other query.
            for row in rows:
                get_current_context().record_omission()
                yield row

    @contextmanager
    def copy(self, statement: Any, *args: Any, **kwargs: Any) -> Iterator[psycopg.Copy]:
        with (
            _track_statement(self.connection, statement),
            super().copy(statement, *args, **kwargs) as copy,
        ):
            if self.pgresult and self.pgresult.status != ExecStatus.COPY_IN:
                get_current_context().record_omission()
            yield copy


class TrackedServerCursor(psycopg.ServerCursor[Row]):
    """A named cursor. Its rows are those of the snapshot that its DECLARE has taken."""

    def execute(self, query: Any, *args: Any, **kwargs: Any) -> Self:
        with _track_statement(self.connection, "SELECT"):
            return super().execute(query, *args, **kwargs)


def _track_statement(
    connection: psycopg.Connection[Any], query: Any
) -> AbstractContextManager[object]:
    if not isinstance(connection, TrackedConnection):
        raise psycopg.ProgrammingError("a tracked cursor needs a TrackedConnection")
    return connection._track_statement(query)


def _read_keyword(query: Any, connection: psycopg.Connection[Any]) -> str:
    """Return the first word in lower case, or "" if ``query`` can have several statements."""
    if isinstance(query, bytes):
        text = query.decode(connection.info.encoding)
    else:
        text = query if isinstance(query, str) else sql.as_string(query, connection)
    match = _KEYWORD.match(text)
    # SET CONSTRAINTS runs the deferred checks, whose errors reveal data.
    if not match or ";" in text.rstrip("; \t\r\n") or re.match(r"(?i)\s*set\s+constraints", text):
        return ""
    return match[1].lower()
