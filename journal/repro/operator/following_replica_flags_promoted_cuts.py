#!/usr/bin/env python3
"""KB2806: after a promotion, a read on an existing replica that now follows the copy flags cuts that lack nothing.

The application starts after the promotion. The control makes the replica with pg_basebackup after it.
"""

import argparse
import tomllib

from operator_support import (BackupCluster, Environment, JdbcShell, PostgresServer, log_message, run_scenario, start_restored_server,
                              wait_until)


def check_flags(environment: Environment, arguments: argparse.Namespace) -> bool:
    ledger = PostgresServer(environment, "ledger").initialize_primary({"wal_keep_size": "256MB"})
    ledger.run_sql("CREATE TABLE payment (id int)", "application")
    cluster = BackupCluster(environment, {"ledger": [ledger]}, 'epoch_interval = "300ms"').start_cluster()
    replica = PostgresServer(environment, "replica").initialize_replica(ledger)
    replica.stop_server()
    cluster.wait_for_new_cut()
    cluster.stop_primary_region()
    ledger.stop_server()
    output_directory = environment.directory / "promoted"
    cluster.run_command("promote", "--output", output_directory)
    cluster.config_file = output_directory / "crosscut.toml"
    with (output_directory / "ledger/postgresql.conf").open("a") as file:
        file.write("wal_keep_size = '256MB'\n")
    port = int(tomllib.loads(cluster.config_file.read_text())["postgres"][0]["addresses"][0].rpartition(":")[2])
    copy = start_restored_server(environment, "copy", output_directory / "ledger", port)
    if arguments.control:
        replica = PostgresServer(environment, "new-replica").initialize_replica(copy)
    else:
        replica.follow_primary(copy)
        replica.start_server()
    for name in cluster.node_names:
        if not name.startswith("standby"):
            cluster.start_node(name)
    wait_until("ledger is adopted", lambda: cluster.run_command("adopt", "--source", "ledger"))
    cluster.wait_for_new_cut()

    shell = JdbcShell(environment)
    shell.run_command("connect", "primary", copy.get_url(), "context")
    shell.run_command("connect", "replica", replica.get_url(), "context")
    shell.run_command("execute", "primary", "INSERT INTO payment VALUES (1)")
    wait_until("the replica has the row", lambda: shell.run_command("execute", "replica", "SELECT max(id) FROM payment") == "1")
    log_message(f"the replica reports timeline {replica.run_sql('SELECT min_recovery_end_timeline FROM pg_control_recovery()')}")
    shell.run_command("execute", "primary", "INSERT INTO payment VALUES (2)")
    cut = cluster.run_json_command("cuts", "show", cluster.wait_for_new_cut())
    log_message(f"cut {cut['epoch']}: flagged={cut['flagged']}\n{cluster.run_command('status', check=False).stdout}")
    return not cut["flagged"]


run_scenario(__doc__, check_flags)
