#!/usr/bin/env python3
"""KB2206: a commit's wait for the synchronous replica is cancelled, the replica is promoted, and a wait confirms it.

The application limits each call with a timer that calls `cancel_safe`. The agent runs throughout. In the control, the
replica stays connected until the commit has returned.
"""

import signal
import threading

from external_harness import Cluster, Environment, PostgresServer, ProductError, log_message, run_scenario, wait_until

from crosscut import DependencyContext
from crosscut.postgres import TrackedConnection


def check_cancelled_commit(environment: Environment, has_trigger: bool) -> None:
    cluster = Cluster(environment)
    primary, replica_port = cluster.postgres, environment.reserve_port()
    cluster.postgres_ports.append(replica_port)
    directory = environment.directory / "postgres/replica"
    primary.run_program("pg_basebackup", "-D", directory, "-h", "127.0.0.1", "-p", primary.port, "-U", "postgres",
                        "--checkpoint=fast", "--no-sync", "--write-recovery-conf")
    replica = environment.start_process(
        "replica", [PostgresServer.find_program("postgres"), "-D", directory, f"--port={replica_port}", "--listen_addresses=127.0.0.1",
                    "--unix_socket_directories=", "--max_slot_wal_keep_size=1GB"], signal.SIGQUIT, user="postgres")
    primary.run_sql("ALTER SYSTEM SET synchronous_standby_names = 'walreceiver'")
    primary.run_sql("SELECT pg_reload_conf()")
    wait_until("the replica is synchronous", lambda: primary.run_sql("SELECT 1 FROM pg_stat_replication WHERE sync_state = 'sync'"))
    cluster.start_backup()
    log_message(cluster.run_cli("doctor").stdout.strip())
    if has_trigger:
        replica.stop_process()
    with DependencyContext().make_current() as context, TrackedConnection.connect(cluster.ledger_url) as connection:
        connection.add_notice_handler(lambda notice: log_message(f"notice: {notice.message_primary}"))
        timer = threading.Timer(1, connection.cancel_safe)
        timer.start()
        connection.execute("INSERT INTO payment (id) VALUES ('payout')")
        connection.commit()
        timer.cancel()
        wait_token = context.export_wait_token()
    log_message("commit() has returned without an error")
    cluster.stop_postgres()
    replica.stop_process()
    replica.start_process()
    primary.port = replica_port
    wait_until("the replica is promoted", lambda: primary.run_sql("SELECT pg_promote()"))
    verdict = cluster.wait_for_verdict(wait_token)
    log_message(f"wait: {verdict}; state {cluster.get_status()['state']}")
    if verdict["state"] == "saved":
        with cluster.open_restored_cut(verdict["epoch"]) as cut:
            if "payout" not in cut.rows:
                raise ProductError(f"the wait confirmed 'payout' in cut {verdict['epoch']}, which has the rows {sorted(cut.rows)}")
    elif not has_trigger:
        raise ProductError("the wait has not confirmed a surviving commit")


run_scenario(check_cancelled_commit)
