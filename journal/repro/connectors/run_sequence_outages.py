#!/usr/bin/env python3
"""KB2803: makes an unlogged sequence unreadable or new, and checks that restored cuts repeat no value that a row has.

STEPS selects the changes. The control makes none.
"""

import os
import time

from connector_support import Cluster, Environment, ProductError, connect_server, log_message, query_value, run_scenario

import psycopg

STEPS = os.environ.get("STEPS", "closed template limit persistence prepared").split()
CREATE = "CREATE UNLOGGED SEQUENCE ticket; CREATE TABLE issued (id bigint PRIMARY KEY)"
INSERT = "INSERT INTO issued SELECT nextval('ticket') FROM generate_series(1, 100)"


def connect_database(port: int, name: str) -> psycopg.Connection:
    return psycopg.connect(host="127.0.0.1", port=port, user="postgres", dbname=name, autocommit=True)


def check_sequences(environment: Environment, has_trigger: bool) -> None:
    cluster = Cluster(environment, postgres_settings={"max_prepared_transactions": "5"})
    server = environment.enter_context(connect_server(cluster.postgres_port))
    server.execute("GRANT pg_read_all_data TO crosscut")
    databases = {}
    for step in STEPS:
        server.execute(f'CREATE DATABASE "{step}"')
        databases[step] = environment.enter_context(connect_database(cluster.postgres_port, step))
        databases[step].execute({"persistence": CREATE.replace("UNLOGGED", ""), "limit": "", "prepared": ""}.get(step, CREATE))
    cluster.start_backup()
    for step, database in databases.items():
        if step not in ("limit", "prepared") or not has_trigger:
            database.execute(f"{CREATE if step in ('limit', 'prepared') else ''}; {INSERT}")
    cluster.wait_for_new_cut()
    for step, database in databases.items() if has_trigger else ():
        if step == "closed":
            server.execute("ALTER DATABASE closed ALLOW_CONNECTIONS false")
        elif step == "template":
            server.execute("ALTER DATABASE template IS_TEMPLATE true")
        elif step == "limit":
            server.execute('ALTER DATABASE "limit" CONNECTION LIMIT 1')
            database.execute(f"{CREATE}; {INSERT}")
    time.sleep(3)
    for step, database in databases.items() if has_trigger else ():
        if step == "persistence":
            database.execute(f"ALTER SEQUENCE ticket SET UNLOGGED; {INSERT}")
        elif step == "prepared":
            database.execute(f"BEGIN; {CREATE}; {INSERT}; PREPARE TRANSACTION 'create'")
            database.execute("COMMIT PREPARED 'create'")
    problems = []
    with cluster.open_restored_cut(epoch := cluster.wait_for_new_cut()) as cut, connect_server(cluster.copy_port) as copy:
        log_message((environment.directory / cut.bucket / "ledger/crosscut-omissions.txt").read_text()
                    if hasattr(cut, "bucket") else str(cut.report))
        for step in STEPS:
            copy.execute(f'ALTER DATABASE "{step}" ALLOW_CONNECTIONS true')
            with connect_database(cluster.copy_port, step) as database:
                highest, value = query_value(database, "SELECT max(id) FROM issued"), query_value(database, "SELECT nextval('ticket')")
            log_message(f"{step}: cut {epoch} has the highest id {highest}, and nextval returns {value}")
            if value <= highest:
                problems.append(step)
    log_message(cluster.run_cli("doctor", check=False).stdout[-2500:])
    if problems:
        raise ProductError(f"the copy repeats values after the steps {problems}")


run_scenario(check_sequences)
