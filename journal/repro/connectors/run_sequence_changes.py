#!/usr/bin/env python3
"""KB2704: changes unlogged sequences and their databases, and checks that restored cuts repeat no value that a row has.

STEPS selects the changes. The control makes none.
"""

import os
import time

from connector_support import (Cluster, Environment, ProductError, connect_server, list_epochs, log_message, query_value, run_command,
                               run_scenario)

import psycopg

STEPS = os.environ.get("STEPS", "agent alter tablespace base reseed rename").split()
FILE_QUERY = "SELECT pg_relation_filepath(seqrelid) FROM pg_sequence"
DATABASE = "app ü+%"


def connect_database(port: int) -> psycopg.Connection:
    with connect_server(port) as server:
        name = query_value(server, "SELECT datname FROM pg_database WHERE datname LIKE 'app%'")
    return psycopg.connect(host="127.0.0.1", port=port, user="postgres", dbname=name, autocommit=True)


def check_sequences(environment: Environment, has_trigger: bool) -> None:
    cluster = Cluster(environment, postgres_settings={"checkpoint_completion_target": "0"}, postgres_keys="new_base_wal_bytes = 67108864")
    space_directory = environment.directory / "postgres/space"
    run_command(["install", "-d", "-o", "postgres", space_directory])
    server = environment.enter_context(connect_server(cluster.postgres_port))
    for statement in ("GRANT pg_read_all_data TO crosscut", f'CREATE DATABASE "{DATABASE}"', f"CREATE TABLESPACE space LOCATION '{space_directory}'"):
        server.execute(statement)
    with connect_database(cluster.postgres_port) as database:
        database.execute("""CREATE SCHEMA "a b"; CREATE UNLOGGED SEQUENCE "a b"."t?'"; CREATE TABLE issued (id bigint PRIMARY KEY)""")
    next_value = """nextval('"a b"."t?''"')"""

    def run_in_database(statement: str) -> None:
        with connect_database(cluster.postgres_port) as connection:
            connection.execute(statement)

    cluster.start_backup()
    problems = []
    for step in STEPS if has_trigger else ["none"]:
        run_in_database(f"INSERT INTO issued SELECT {next_value} FROM generate_series(1, 100)")
        first_epoch, start_s = cluster.wait_for_new_cut(), time.time()
        if step == "agent":
            environment.processes["agent-ledger"].stop_process()
            environment.processes["agent-ledger"].start_process()
        elif step == "alter":
            run_in_database("""ALTER SEQUENCE "a b"."t?'" INCREMENT BY 2""")
        elif step == "tablespace":
            server.execute(f'ALTER DATABASE "{DATABASE}" SET TABLESPACE space')
        elif step == "rename":
            server.execute(f'ALTER DATABASE "{DATABASE}" RENAME TO app_renamed')
        elif step == "reseed":
            cluster.run_cli("reseed", "--source", "ledger")
        elif step == "base":
            while "has replaced the WAL" not in environment.processes["agent-ledger"].read_log():
                server.execute("SELECT pg_logical_emit_message(true, 'other', 'x'), pg_switch_wal()")
                time.sleep(1)
        end_s = time.time()
        last_epoch = cluster.wait_for_new_cut()
        epochs = list_epochs(cluster, first_epoch, end_s)
        log_message(f"{step} took {end_s - start_s:.1f} s")
        for epoch in sorted({*epochs[:2], last_epoch}):
            with cluster.open_restored_cut(epoch) as cut, connect_database(cluster.copy_port) as copy:
                highest, path = query_value(copy, "SELECT max(id) FROM issued"), query_value(copy, FILE_QUERY)
                try:
                    value = query_value(copy, f"SELECT {next_value}")
                except psycopg.errors.InternalError_ as error:
                    value = str(error)
            log_message(f"  cut {epoch}: highest id {highest}, nextval {value}, file {path}, flagged {cut.report['flagged']}")
            if isinstance(value, str) or value <= highest:
                problems.append(f"after the step {step}, cut {epoch} has the id {highest}, and its sequence returns {value}")
    if problems:
        raise ProductError("; ".join(problems))


run_scenario(check_sequences)
