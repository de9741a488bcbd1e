#!/usr/bin/env python3
"""KB2731: a PostgreSQL source with a synchronous replica is rebuilt from the backup, and no loss is recorded.

The agent stops, both servers acknowledge further commits, and then lose their disks. Tracked payments in another source
depend on the lost receipts. The operator follows docs/guides/rebuild.md. The control has no synchronous replica.
"""

import argparse
import time

from operator_support import (BackupCluster, Environment, JdbcShell, PostgresServer, log_message, run_logged_command,
                              run_scenario, start_restored_server, wait_until)


def check_rebuild(environment: Environment, arguments: argparse.Namespace) -> bool:
    receipts = PostgresServer(environment, "receipts").initialize_primary()
    ledger = PostgresServer(environment, "ledger").initialize_primary()
    receipts.run_sql("CREATE TABLE receipt (id int); INSERT INTO receipt VALUES (0)", "application")
    ledger.run_sql("CREATE TABLE payment (receipt_id int)", "application")
    servers = [receipts]
    if not arguments.control:
        servers.append(PostgresServer(environment, "replica").initialize_replica(receipts))
        receipts.reload_settings({"synchronous_standby_names": "replica"})
    cluster = BackupCluster(environment, {"receipts": servers, "ledger": [ledger]}, 'epoch_interval = "500ms"').start_cluster()
    shell = JdbcShell(environment)
    shell.run_command("connect", "receipts", receipts.get_url(), "context")
    shell.run_command("connect", "ledger", ledger.get_url(), "context")

    # Stops the agent between two epochs, when it has shipped its last marker.
    saved_epoch = cluster.fetch_status()["saved_epoch"]
    while cluster.fetch_status()["saved_epoch"] == saved_epoch:
        time.sleep(0.01)
    cluster.kill_node("agent-receipts")
    shell.run_command("execute", "receipts", "INSERT INTO receipt SELECT generate_series(1, 100)")
    shell.run_command("execute", "ledger", "INSERT INTO payment SELECT generate_series(1, 100)")
    for server in servers:
        server.crash_server()

    output_directory = environment.directory / "rebuilt"
    run_logged_command(cluster, "restore", "--source", "receipts", "--output", output_directory).check_returncode()
    start_restored_server(environment, "rebuilt", output_directory / "receipts", receipts.port)
    started_at = time.time()
    cluster.start_node("agent-receipts")
    wait_until("the backup resumes or diverges",
               lambda: cluster.has_cut_after(started_at) or cluster.fetch_status()["state"] == "diverged")
    if cluster.fetch_status()["state"] == "diverged":
        run_logged_command(cluster, "reseed", "--source", "receipts")
    cut = cluster.run_json_command("cuts", "show", cluster.wait_for_new_cut())
    run_logged_command(cluster, "status")
    run_logged_command(cluster, "dependents", "--source", "receipts", "--output", environment.directory / "dependents.jsonl")
    with cluster.restore_cut(cut["epoch"], "--accept-flagged") as copies:
        receipt_count = int(copies["receipts"].run_sql("SELECT count(*) FROM receipt WHERE id > 0"))
        payment_count = int(copies["ledger"].run_sql("SELECT count(*) FROM payment"))
    log_message(f"cut {cut['epoch']}: {payment_count} payments, {receipt_count} receipts, flagged={cut['flagged']}")
    return bool(cut["flagged"])


run_scenario(__doc__, check_rebuild)
