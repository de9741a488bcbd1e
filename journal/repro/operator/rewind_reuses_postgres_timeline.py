#!/usr/bin/env python3
"""KB2732, KB2735: after a rewind to before a PostgreSQL failover, a tracked write that depends on a dropped commit flags no cut.

The application keeps its context across the rewind. The control omits the failover. With --reads-replica there is no
failover either, and the context has read the dropped commit on a replica (KB2735). --promotes-newest replaces the rewind
by an unplanned promotion.
"""

import argparse
import tomllib

from operator_support import (BackupCluster, Environment, JdbcShell, PostgresServer, log_message, run_logged_command,
                              run_scenario, start_restored_server, wait_until)


def check_rewind(environment: Environment, arguments: argparse.Namespace) -> bool:
    receipts = PostgresServer(environment, "receipts").initialize_primary()
    ledger = PostgresServer(environment, "ledger").initialize_primary()
    receipts.run_sql("CREATE TABLE receipt (id int); INSERT INTO receipt VALUES (0)", "application")
    ledger.run_sql("CREATE TABLE payment (receipt_id int); INSERT INTO payment VALUES (0)", "application")
    replica = PostgresServer(environment, "replica").initialize_replica(receipts)
    cluster = BackupCluster(environment, {"receipts": [receipts, replica], "ledger": [ledger]},
                            'epoch_interval = "300ms"').start_cluster()
    earlier_epoch = cluster.wait_for_new_cut()
    if not (arguments.control or arguments.reads_replica):
        receipts.stop_server()
        replica.promote_server()
        receipts = replica
    if arguments.promotes_newest:
        cluster.stop_primary_region()
    reads_replica = arguments.reads_replica and not arguments.control
    shell = JdbcShell(environment)
    shell.run_command("connect", "receipts", receipts.get_url(), "writer" if reads_replica else "context")
    shell.run_command("execute", "receipts", "INSERT INTO receipt VALUES (1)")
    if reads_replica:
        shell.run_command("connect", "replica", replica.get_url(), "context")
        wait_until("the replica has the receipt", lambda: shell.run_command("execute", "replica", "SELECT max(id) FROM receipt") == "1")
    if not arguments.promotes_newest:
        cluster.wait_for_new_cut()

    output_directory = environment.directory / "promoted"
    cut_options = [] if arguments.promotes_newest else ["--cut", earlier_epoch]
    run_logged_command(cluster, "promote", *cut_options, "--output", output_directory).check_returncode()
    cluster.stop_primary_region()
    cluster.config_file = output_directory / "crosscut.toml"
    servers = {table["name"]: start_restored_server(environment, f"promoted-{table['name']}", output_directory / table["name"],
                                                    int(table["addresses"][0].rpartition(":")[2]))
               for table in tomllib.loads(cluster.config_file.read_text())["postgres"]}
    for name in cluster.node_names:
        if not name.startswith("standby"):
            cluster.start_node(name)
    for name in servers:
        wait_until(f"{name} is adopted", lambda: cluster.run_command("adopt", "--source", name))
    cluster.wait_for_new_cut()

    shell.run_command("connect", "ledger", servers["ledger"].get_url(), "context")
    shell.run_command("execute", "ledger", "INSERT INTO payment VALUES (1)")
    cut = cluster.run_json_command("cuts", "show", cluster.wait_for_new_cut())
    with cluster.restore_cut(cut["epoch"], "--accept-flagged") as copies:
        receipt_count = int(copies["receipts"].run_sql("SELECT count(*) FROM receipt WHERE id = 1"))
        payment_count = int(copies["ledger"].run_sql("SELECT count(*) FROM payment WHERE receipt_id = 1"))
    log_message(f"cut {cut['epoch']}: {payment_count} payments, {receipt_count} receipts, flagged={cut['flagged']}")
    return bool(cut["flagged"])


def add_arguments(parser: argparse.ArgumentParser) -> None:
    parser.add_argument("--reads-replica", action="store_true", help="use a replica's position instead of a failover")
    parser.add_argument("--promotes-newest", action="store_true", help="promote the newest cut instead of an earlier one")


run_scenario(__doc__, check_rewind, add_arguments)
