#!/usr/bin/env python3
"""KB2801, KB2802: sends fixed SQL with and without the wrappers, and compares the replies and the server's state.

CASES selects cases by name, and WRAPPER_CHECKOUT names another built checkout. The control omits the wrappers.
"""

import os
import subprocess
import sys
from pathlib import Path
from typing import Any

from connector_support import CHECKOUT, Cluster, Environment, ProductError, connect_server, log_message, run_scenario

WRAPPER_CHECKOUT = Path(os.environ.get("WRAPPER_CHECKOUT", CHECKOUT))
sys.path.insert(0, str(WRAPPER_CHECKOUT / "connectors/python"))
import psycopg
from crosscut.postgres import TrackedConnection

RESET = """SELECT pg_drop_replication_slot(slot_name) FROM pg_replication_slots; DROP SCHEMA public CASCADE; CREATE SCHEMA public;
  GRANT USAGE ON SCHEMA public TO tenant; CREATE TABLE item (id serial); CREATE TABLE other (id int); GRANT ALL ON other TO tenant"""
STATE = """SELECT (SELECT array_agg(id ORDER BY id) FROM item), (SELECT count(*) FROM other),
  (SELECT count(*) FROM pg_locks WHERE locktype = 'advisory'), (SELECT count(*) FROM pg_stat_activity WHERE state LIKE 'idle in%')"""


def format_procedure(message: str) -> str:
    return (f"CREATE PROCEDURE run_job() LANGUAGE plpgsql AS $body$ BEGIN PERFORM pg_advisory_lock(1); RAISE DEBUG {message};"
            " INSERT INTO item DEFAULT VALUES; COMMIT; RAISE DEBUG 'done'; PERFORM pg_advisory_unlock(1); END $body$")


# Each has its set-up, its autocommit mode and its calls.
CASES_BY_NAME = {
    "standard-string": (format_procedure("'today''s job'"), True, ["CALL run_job()"]),
    "escape-string": (format_procedure("E'today\\'s job'"), True, ["CALL run_job()"]),
    "dollar-string": (format_procedure("$$today's job$$"), True, ["CALL run_job()"]),
    "dollar-dashes": (format_procedure("$$-- job$$"), True, ["CALL run_job()"]),
    "nested-comment": (format_procedure("/* a /* b */ it's */ 'job'"), True, ["CALL run_job()"]),
    "do-block": ("", True, ["DO $b$ BEGIN PERFORM pg_advisory_lock(1), 1 AS \"it's\"; INSERT INTO item DEFAULT VALUES; COMMIT;"
                            " RAISE DEBUG 'done'; PERFORM pg_advisory_unlock(1); END $b$"]),
    "logical-slot": ("", True, ["BEGIN; SELECT slot_name FROM pg_create_logical_replication_slot('changes', 'pgoutput'); COMMIT"]),
    "logical-slot-manual": ("", False, ["SELECT slot_name FROM pg_create_logical_replication_slot('changes', 'pgoutput'); COMMIT"]),
    "lock-then-role": ("", True, ["BEGIN; LOCK item; SET LOCAL ROLE tenant; LOCK other; INSERT INTO other VALUES (1); COMMIT"]),
    "role-then-lock": ("", True,
                       ["BEGIN; SET LOCAL lock_timeout = '1s'; SET LOCAL ROLE tenant; LOCK other; INSERT INTO other VALUES (1); COMMIT"]),
    "snapshot-after-path": ("", False, ["SET lock_timeout = '1s'; SET search_path = public; SET TRANSACTION ISOLATION LEVEL SERIALIZABLE;"
                                        " INSERT INTO item DEFAULT VALUES; COMMIT"]),
    "odd-text": ("", False, ["SELECT 1", "COMMIT", "(SELECT 1)", ";", "/* x */", "1", "ROLLBACK", "((", "ROLLBACK", "'a'", "ROLLBACK"]),
    "repeated-index": ("", True, ["CREATE INDEX CONCURRENTLY IF NOT EXISTS item_id ON item (id)"] * 9),
    "utility": ("", True, ["CREATE DATABASE extra", "DROP DATABASE extra", "ALTER SYSTEM RESET work_mem", "CREATE TYPE mood AS ENUM ('a')",
                           "ALTER TYPE mood ADD VALUE 'b'", "SELECT 'b'::mood", "PREPARE next AS INSERT INTO item DEFAULT VALUES", "EXECUTE next",
                           "CREATE TEMP TABLE scratch ON COMMIT DROP AS SELECT 1", "SELECT * FROM scratch", "DEALLOCATE next",
                           "CREATE FUNCTION one() RETURNS int BEGIN ATOMIC SELECT 1; END", "SELECT one()"]),
    "atomic-body": ("", False, ["CREATE FUNCTION one() RETURNS int BEGIN ATOMIC SELECT 1; END", "INSERT INTO item DEFAULT VALUES", "ROLLBACK"]),
    "held-cursor": ("", False, ["DECLARE held CURSOR WITH HOLD FOR SELECT generate_series(1, 3)", "COMMIT", "FETCH held",
                                "SET TRANSACTION ISOLATION LEVEL SERIALIZABLE", "FETCH held", "FETCH missing", "ROLLBACK", "CLOSE held", "COMMIT"]),
    "characteristics": ("", True, ["BEGIN; SET SESSION CHARACTERISTICS AS TRANSACTION READ ONLY; INSERT INTO item DEFAULT VALUES; COMMIT",
                                   "BEGIN READ WRITE; INSERT INTO item DEFAULT VALUES; COMMIT", "RESET ALL"]),
    "isolation-reset": ("", True, ["BEGIN ISOLATION LEVEL SERIALIZABLE; RESET ALL; INSERT INTO item DEFAULT VALUES; COMMIT"]),
    "savepoint-lock": ("", True, ["BEGIN; SAVEPOINT a; INSERT INTO item DEFAULT VALUES; ROLLBACK TO a; INSERT INTO item DEFAULT VALUES; COMMIT"]),
}


class PythonClient:
    def __init__(self, port: int, is_tracked: bool, is_autocommit: bool) -> None:
        self.connection = (TrackedConnection if is_tracked else psycopg.Connection).connect(
            f"host=127.0.0.1 port={port} user=postgres", autocommit=is_autocommit)

    def execute_sql(self, statement: str) -> str:
        try:
            return f"ok {[each.fetchall() if each.description else each.statusmessage for each in self.connection.execute(statement).results()]}"
        except Exception as error:
            return f"error {getattr(error, 'sqlstate', type(error))} {str(error)[:80]}"


class JavaClient:
    def __init__(self, shell: Any, port: int, is_tracked: bool, is_autocommit: bool) -> None:
        self.shell = shell
        self.run_command("connect", f"jdbc:postgresql://127.0.0.1:{port}/postgres?user=postgres\t{'c' if is_tracked else 'none'}")
        self.run_command("autocommit", str(is_autocommit))

    def run_command(self, command: str, argument: str) -> str:
        self.shell.stdin.write(f"{command}\tc\t{argument}\n")
        self.shell.stdin.flush()
        return self.shell.stdout.readline().strip()[:100] or "exited"

    def execute_sql(self, statement: str) -> str:
        return self.run_command("execute", statement)


def compare_cases(environment: Environment, has_wrapper: bool) -> None:
    port = Cluster(environment, postgres_settings={"fsync": "off", "wal_level": "logical"}).postgres_port
    libraries = max(WRAPPER_CHECKOUT.glob("target/builds/*/lib"), key=lambda path: path.stat().st_mtime)
    shell_file = Path(os.environ.get("CROSSCUT_REPRO", "../shared/repro")).resolve() / "postgres/JdbcShell.java"
    shell = environment.start_process("shell", [environment.java, "-XX:TieredStopAtLevel=1", "-cp", f"{libraries}/*:{libraries}/connectors/*", shell_file],
                                      stdin=subprocess.PIPE, stdout=subprocess.PIPE, text=True).child
    observer, failed_names = connect_server(port), []
    observer.execute("CREATE ROLE tenant")

    def run_case(language: str, name: str, is_tracked: bool) -> list[Any]:
        setup, is_autocommit, statements = CASES_BY_NAME[name]
        observer.execute(f"{RESET}; {setup}")
        client = PythonClient(port, is_tracked, is_autocommit) if language == "python" else JavaClient(shell, port, is_tracked, is_autocommit)
        replies = [client.execute_sql(each) for each in statements]
        observer.execute("SET lock_timeout = '1s'")
        try:
            state = observer.execute(STATE).fetchone()
        except psycopg.errors.LockNotAvailable:
            state = "locked"
        observer.execute("SELECT pg_terminate_backend(pid, 5000) FROM pg_stat_activity WHERE backend_type = 'client backend' AND pid <> pg_backend_pid()")
        return [*replies, f"ids, rows, advisory locks, open transactions: {state}"]

    for language in ("python", "java"):
        for name in os.environ.get("CASES", "").split() or CASES_BY_NAME:
            expected, actual = run_case(language, name, False), run_case(language, name, has_wrapper)
            if expected != actual:
                failed_names.append(f"{language} {name}")
                log_message(f"{language} {name}:" + "".join(f"\n  plain   {a}\n  tracked {b}" for a, b in zip(expected, actual) if a != b))
    if failed_names:
        raise ProductError(f"the wrappers change {', '.join(failed_names)}")


run_scenario(compare_cases)
