#!/usr/bin/env python3
"""KB2804: a replica that is not beyond the cut cannot stream from the promoted copy, which has skipped timelines.

The control makes the replica with pg_basebackup after the promotion. --rewinds-primary also attaches the former primary.
"""

import argparse
import time

from operator_support import (BackupCluster, Environment, PostgresServer, SetupError, log_message, run_logged_command, run_scenario,
                              start_restored_server, wait_until)


def has_followed(environment: Environment, replica: PostgresServer) -> bool:
    try:
        wait_until(f"{replica.name} has the new row", lambda: replica.run_sql("SELECT max(id) FROM payment") == "2", 15)
        log_message(f"{replica.name} follows the copy")
        return True
    except SetupError:
        log_message(f"{replica.name} does not follow the copy:\n{environment.read_log(replica.name)[-700:]}")
        return False


def check_replica(environment: Environment, arguments: argparse.Namespace) -> bool:
    ledger = PostgresServer(environment, "ledger").initialize_primary({"wal_keep_size": "256MB"})
    ledger.run_sql("CREATE TABLE payment (id int); INSERT INTO payment VALUES (1)")
    cluster = BackupCluster(environment, {"ledger": [ledger]}, 'epoch_interval = "300ms"').start_cluster()
    replica = PostgresServer(environment, "replica").initialize_replica(ledger)
    replica.stop_server()
    cluster.wait_for_new_cut()
    cluster.stop_primary_region()
    ledger.stop_server()
    output_directory = environment.directory / "promoted"
    run_logged_command(cluster, "promote", "--output", output_directory).check_returncode()
    with (output_directory / "ledger/postgresql.conf").open("a") as file:
        file.write("wal_keep_size = '256MB'\n")
    copy = start_restored_server(environment, "copy", output_directory / "ledger", environment.allocate_port())
    log_message(f"the copy writes {copy.run_sql('SELECT pg_walfile_name(pg_current_wal_lsn())')}")
    if arguments.control:
        followers = [PostgresServer(environment, "new-replica").initialize_replica(copy)]
    else:
        followers = [replica]
        if arguments.rewinds_primary:
            ledger.run_tool("pg_rewind", "-D", ledger.data_directory, "--source-server", f"host=127.0.0.1 port={copy.port} user=postgres")
            followers.append(ledger)
        for follower in followers:
            follower.follow_primary(copy)
            follower.try_start_server(20)
    time.sleep(1)
    copy.run_sql("INSERT INTO payment VALUES (2)")
    return all([has_followed(environment, follower) for follower in followers])


def add_arguments(parser: argparse.ArgumentParser) -> None:
    parser.add_argument("--rewinds-primary", action="store_true", help="also attach the former primary after pg_rewind")


run_scenario(__doc__, check_replica, add_arguments)
