#!/usr/bin/env python3
"""A PostgreSQL server starts from an old disk, takes a write, and is then restarted with its agent from its real disk.

A tracked payment in another source depends on the old disk's write. The control starts the real disk both times.
"""

import argparse
import time

from operator_support import (BackupCluster, Environment, JdbcShell, PostgresServer, log_message, run_logged_command,
                              run_scenario, wait_until)


def check_image_writes(environment: Environment, arguments: argparse.Namespace) -> bool:
    receipts = PostgresServer(environment, "receipts").initialize_primary()
    ledger = PostgresServer(environment, "ledger").initialize_primary()
    receipts.run_sql("CREATE TABLE receipt (id int); INSERT INTO receipt VALUES (0)", "application")
    ledger.run_sql("CREATE TABLE payment (receipt_id int)", "application")
    cluster = BackupCluster(environment, {"receipts": [receipts], "ledger": [ledger]}, 'epoch_interval = "300ms"').start_cluster()
    image = PostgresServer(environment, "image", environment.directory / "image", receipts.port)
    receipts.stop_server()
    environment.run_program(["cp", "-a", receipts.data_directory, image.data_directory])
    receipts.start_server()
    receipts.run_sql("INSERT INTO receipt SELECT 0 FROM generate_series(1, 10000)", "application")
    cluster.wait_for_new_cut()

    receipts.stop_server()
    interim_server = receipts if arguments.control else image
    interim_server.start_server()
    shell = JdbcShell(environment)
    shell.run_command("connect", "receipts", receipts.get_url(), "context")
    shell.run_command("connect", "ledger", ledger.get_url(), "context")
    shell.run_command("execute", "receipts", "INSERT INTO receipt VALUES (1)")
    shell.run_command("execute", "ledger", "INSERT INTO payment VALUES (1)")
    if not arguments.control:
        wait_until("the source has diverged", lambda: cluster.fetch_status()["state"] == "diverged")
        run_logged_command(cluster, "status")
    cluster.kill_node("agent-receipts")
    interim_server.stop_server()
    receipts.start_server()
    cluster.start_node("agent-receipts")

    started_at = time.time()
    while not cluster.has_cut_after(started_at) and time.time() < started_at + 30:
        time.sleep(0.5)
    if cluster.fetch_status()["state"] == "diverged":
        run_logged_command(cluster, "status")
        run_logged_command(cluster, "reseed", "--source", "receipts")
    cut = cluster.run_json_command("cuts", "show", cluster.wait_for_new_cut())
    run_logged_command(cluster, "status")
    with cluster.restore_cut(cut["epoch"], "--accept-flagged") as copies:
        receipt_count = int(copies["receipts"].run_sql("SELECT count(*) FROM receipt WHERE id = 1"))
        payment_count = int(copies["ledger"].run_sql("SELECT count(*) FROM payment"))
    log_message(f"cut {cut['epoch']}: {payment_count} payments, {receipt_count} receipts, flagged={cut['flagged']}")
    return bool(cut["flagged"]) or payment_count == receipt_count


run_scenario(__doc__, check_image_writes)
