#!/usr/bin/env python3
"""KB2703: an unlogged sequence that is newer than the base backup, and that the cut has no value for, is unreadable.

The agent's role lacks pg_read_all_data, for which the reference says that the sequence starts again. The control
creates the table before the base backup.
"""

from connector_support import Cluster, Environment, ProductError, connect_server, log_message, query_value, run_scenario

import psycopg

CREATE_TABLE = "CREATE UNLOGGED TABLE session (id serial PRIMARY KEY); INSERT INTO session DEFAULT VALUES"
INSERT = "INSERT INTO session DEFAULT VALUES RETURNING id"


def check_sequence(environment: Environment, has_trigger: bool) -> None:
    cluster = Cluster(environment)
    if not has_trigger:
        cluster.postgres.run_sql(CREATE_TABLE)
    cluster.start_backup()
    if has_trigger:
        cluster.postgres.run_sql(CREATE_TABLE)
    cluster.postgres.run_sql("CHECKPOINT")
    epoch = cluster.wait_for_new_cut()
    cluster.stop_postgres()
    cluster.start_postgres()
    log_message(f"after a crash, production returns the id {cluster.postgres.run_sql(INSERT)}")
    with cluster.open_restored_cut(epoch), connect_server(cluster.copy_port) as copy:
        try:
            log_message(f"the copy returns the id {query_value(copy, INSERT)}")
        except psycopg.errors.InternalError_ as error:
            raise ProductError(f"an insert into the copy of cut {epoch} fails: {error}") from None


run_scenario(check_sequence)
