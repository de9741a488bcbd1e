#!/usr/bin/env python3
"""Sends random SQL with and without a wrapper, and compares the replies and the committed rows.

It also checks that the token covers each value that a reply has shown. CLIENT is python or java, URL_OPTIONS are
appended to the JDBC URL, and POOLER=1 inserts PgBouncer in transaction mode. The control omits the wrapper.
"""

import collections
import os
import random
import re
import subprocess
import time
from pathlib import Path
from typing import Any

from connector_support import (CHECKOUT, Cluster, Environment, ProductError, connect_server, log_message, query_value, run_scenario,
                               start_pooler)

import psycopg
from crosscut import DependencyContext
from crosscut.postgres import TrackedConnection

CLIENT, URL_OPTIONS = os.environ.get("CLIENT", "python"), os.environ.get("URL_OPTIONS", "")
SEED, DURATION_S = int(os.environ.get("SEED", "1")), int(os.environ.get("DURATION_S", "60"))
READ = "SELECT 'counter ' || value FROM counter"
STATEMENTS = [
    *["INSERT INTO {table} VALUES ({number})"] * 8, *[READ] * 4, "BEGIN", "BEGIN", "COMMIT", "COMMIT", "ROLLBACK", "END", "ABORT",
    "BEGIN ISOLATION LEVEL SERIALIZABLE", "START TRANSACTION READ ONLY", "COMMIT AND CHAIN", "ROLLBACK AND CHAIN",
    "SAVEPOINT a", "SAVEPOINT a", 'SAVEPOINT "B"', "RELEASE a", "ROLLBACK TO a", "ROLLBACK TO a", 'ROLLBACK WORK TO SAVEPOINT "B"',
    "SELECT 1/0", "SELECT ('counter ' || value)::int FROM counter", "LOCK {table}", "SET TRANSACTION ISOLATION LEVEL REPEATABLE READ",
    "SET TRANSACTION READ ONLY", "SET LOCAL work_mem = '5MB'", "SHOW work_mem", "SHOW transaction_isolation", "SET CONSTRAINTS ALL IMMEDIATE",
    "NOTIFY other", "/* ; commit */ SELECT ';commit'", "SELECT $$;commit;$$", "SELECT E'\\';commit;'", "INSERT INTO {table} VALUES (0), (0)",
    "DO $$BEGIN INSERT INTO {table} VALUES ({number}); COMMIT; END$$", "DO $$BEGIN INSERT INTO {table} VALUES ({number}); END$$",
    "VACUUM {table}", "-- nothing\n", "SYNTAX ERROR", "SET TRANSACTION NOT DEFERRABLE"]


class PythonClient:
    def __init__(self, port: int, is_tracked: bool) -> None:
        self.context = DependencyContext()
        self.connection = (TrackedConnection if is_tracked else psycopg.Connection).connect(
            f"host=127.0.0.1 port={port} user=postgres", prepare_threshold=None)

    def run_command(self, command: str, argument: str = "") -> str:
        with self.context.make_current():
            try:
                if command == "autocommit":
                    self.connection.autocommit = argument == "true"
                elif command in ("commit", "rollback"):
                    getattr(self.connection, command)()
                else:
                    cursor = self.connection.execute(argument)
                    return f"ok {[each.fetchall() if each.description else each.statusmessage for each in cursor.results()]}"
                return "ok"
            except psycopg.Error as error:
                return f"error {error.sqlstate} {error}"

    def covers_position(self, lsn: int) -> bool:
        token = self.context.get_token()
        return not token.is_complete or any(each.position >= lsn for each in token.dependencies)


class JavaClient:
    def __init__(self, environment: Environment, port: int, is_tracked: bool) -> None:
        libraries = max(CHECKOUT.glob("target/builds/*/lib"), key=lambda path: path.stat().st_mtime)
        shell_file = Path(os.environ.get("CROSSCUT_REPRO", "../shared/repro")).resolve() / "postgres/JdbcShell.java"
        self.child = environment.start_process(
            f"shell-{time.time_ns()}", [environment.java, "-XX:TieredStopAtLevel=1", "-cp", f"{libraries}/*:{libraries}/connectors/*", shell_file],
            stdin=subprocess.PIPE, stdout=subprocess.PIPE, text=True).child
        self.run_command("connect", f"jdbc:postgresql://127.0.0.1:{port}/postgres?user=postgres{URL_OPTIONS}\t{'c' if is_tracked else 'none'}")

    def run_command(self, command: str, argument: str = "") -> str:
        self.child.stdin.write(f"{command}\tc\t{argument.replace('-- nothing' + chr(10), '/* nothing */')}\n")
        self.child.stdin.flush()
        return self.child.stdout.readline().strip().replace("\t", " ") or "exited"

    def covers_position(self, lsn: int) -> bool:
        token = self.run_command("token")
        return "isComplete=false" in token or any(int(each) >= lsn for each in re.findall(r"position=(\d+)", token))


def generate_calls(generator: random.Random) -> list[tuple[str, str]]:
    calls = [("autocommit", generator.choice(["true", "false"]))]
    for index in range(generator.randint(1, 6)):
        statements = [generator.choice(STATEMENTS).replace("{number}", f"{index + 1}{part}") for part in range(generator.choice([1, 1, 1, 2, 3, 4]))]
        calls.append((generator.choice(["commit", "rollback"]), "") if generator.random() < 0.1 else ("execute", "; ".join(statements)))
    return calls + [("execute", "COMMIT")] * generator.randrange(2)


def run_calls(client: Any, table: str, calls: list[tuple[str, str]], observer: Any, checks_token: bool) -> list[str]:
    replies, lsns_by_value = [], {}
    observer.execute(f"DELETE FROM {table}")
    for index, (command, argument) in enumerate(calls):
        observer.execute("UPDATE counter SET value = %s", [index])
        lsns_by_value[index] = int(query_value(observer, "SELECT pg_current_wal_lsn() - '0/0'")) - 40
        reply = client.run_command(command, argument.replace("{table}", table))
        values = re.findall(r"counter (\d+)", reply)
        replies.append(reply[:11] if reply.startswith("error") else reply)
        if checks_token and values and not client.covers_position(lsns_by_value[max(map(int, values))]):
            replies[-1] += " WITHOUT A DEPENDENCY"
    client.run_command("execute", "ROLLBACK")
    return replies + [str(observer.execute(f"SELECT * FROM {table} ORDER BY 1").fetchall())]


def compare_wrapper(environment: Environment, has_wrapper: bool) -> None:
    cluster = Cluster(environment, postgres_settings={"fsync": "off"})
    cluster.postgres.run_sql("CREATE TABLE counter AS SELECT 0 AS value; CREATE TABLE plain (id int UNIQUE DEFERRABLE INITIALLY DEFERRED);"
                             " CREATE TABLE tracked (LIKE plain INCLUDING ALL)")
    port = start_pooler(environment, f"host=127.0.0.1 port={cluster.postgres_port}", "server_round_robin = 1") if os.environ.get("POOLER") else cluster.postgres_port
    plain, tracked = (PythonClient(port, is_tracked) if CLIENT == "python" else JavaClient(environment, port, is_tracked) for is_tracked in (False, has_wrapper))
    observer, generator = connect_server(cluster.postgres_port), random.Random(SEED)
    differences: collections.Counter[str] = collections.Counter()

    def find_difference(calls: list[tuple[str, str]]) -> str:
        expected, actual = run_calls(plain, "plain", calls, observer, False), run_calls(tracked, "tracked", calls, observer, has_wrapper)
        # An autocommit statement runs in a transaction block, where LOCK is allowed.
        is_documented = CLIENT == "java" and "error 25P01" in expected and any("LOCK" in argument for _, argument in calls)
        return "" if expected == actual or is_documented else f"{calls}\n    plain   {expected}\n    tracked {actual}"

    def list_reductions(calls: list[tuple[str, str]]) -> Any:
        for index, (command, argument) in list(enumerate(calls))[1:]:
            yield calls[:index] + calls[index + 1:]
            parts = re.split(r"; (?![^$]*END\$\$(?!B))(?!commit)", argument)
            for part in range(len(parts) if len(parts) > 1 else 0):
                yield calls[:index] + [(command, "; ".join(parts[:part] + parts[part + 1:]))] + calls[index + 1:]

    case_count, deadline = 0, time.monotonic() + DURATION_S
    while time.monotonic() < deadline:
        case_count += 1
        if find_difference(calls := generate_calls(generator)):
            while reduced := next(filter(find_difference, list_reductions(calls)), None):
                calls = reduced
            differences[re.sub(r"\d\d\b(?<!\d\d\d)", "N", find_difference(calls))] += 1
    for difference, count in differences.most_common(30):
        print(count, difference)
    log_message(f"{case_count} cases")
    if differences:
        raise ProductError(f"{len(differences)} kinds of difference")


run_scenario(compare_wrapper)
