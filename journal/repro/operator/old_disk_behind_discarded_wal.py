#!/usr/bin/env python3
"""KB2734: a PostgreSQL server returns with a disk snapshot from before the last saved cut while its agent is down.

It then exceeds max_slot_wal_keep_size before the agent returns. A saved cut has a receipt that the snapshot lacks, and a
tracked payment in another source depends on it. The control stays below the limit.
"""

import argparse
import shutil
import time

from operator_support import (BackupCluster, Environment, JdbcShell, PostgresServer, log_message, run_logged_command,
                              run_scenario, wait_until)


def check_old_disk(environment: Environment, arguments: argparse.Namespace) -> bool:
    settings = {"max_slot_wal_keep_size": "1GB" if arguments.control else "64MB"}
    receipts = PostgresServer(environment, "receipts").initialize_primary(settings)
    ledger = PostgresServer(environment, "ledger").initialize_primary()
    receipts.run_sql("CREATE TABLE receipt (id int); INSERT INTO receipt VALUES (0)", "application")
    ledger.run_sql("CREATE TABLE payment (receipt_id int)", "application")
    cluster = BackupCluster(environment, {"receipts": [receipts], "ledger": [ledger]}, 'epoch_interval = "300ms"').start_cluster()
    agent_directory = environment.directory / "data/agent-receipts"
    image_directory = environment.directory / "image"
    image_directory.mkdir()
    receipts.crash_server()
    environment.run_program(["cp", "-a", receipts.data_directory, agent_directory, image_directory])
    receipts.start_server()
    shell = JdbcShell(environment)
    shell.run_command("connect", "receipts", receipts.get_url(), "context")
    shell.run_command("connect", "ledger", ledger.get_url(), "context")
    shell.run_command("execute", "receipts", "INSERT INTO receipt VALUES (1)")
    shell.run_command("execute", "ledger", "INSERT INTO payment VALUES (1)")
    log_message(f"cut {cluster.wait_for_new_cut()} has the receipt and its payment")

    cluster.kill_node("agent-receipts")
    receipts.crash_server()
    shutil.rmtree(receipts.data_directory)
    (image_directory / "receipts").rename(receipts.data_directory)
    if arguments.reverts_agent:
        shutil.rmtree(agent_directory)
        (image_directory / agent_directory.name).rename(agent_directory)
    receipts.start_server()
    for _ in range(10):
        receipts.run_sql("INSERT INTO receipt VALUES (0); SELECT pg_switch_wal()")
    receipts.run_sql("CHECKPOINT")
    log_message(f"the recovery has ended at {receipts.run_sql('SELECT pg_last_wal_replay_lsn()')}")
    run_logged_command(cluster, "cuts", "show", "latest")
    started_at = time.time()
    cluster.start_node("agent-receipts")
    wait_until("the backup resumes or diverges",
               lambda: cluster.has_cut_after(started_at) or cluster.fetch_status()["state"] == "diverged")
    run_logged_command(cluster, "status")
    if cluster.fetch_status()["state"] == "diverged":
        return True
    cut = cluster.run_json_command("cuts", "show", cluster.wait_for_new_cut())
    with cluster.restore_cut(cut["epoch"], "--accept-flagged") as copies:
        receipt_count = int(copies["receipts"].run_sql("SELECT count(*) FROM receipt WHERE id = 1"))
        payment_count = int(copies["ledger"].run_sql("SELECT count(*) FROM payment"))
    log_message(f"cut {cut['epoch']}: {payment_count} payments, {receipt_count} receipts, flagged={cut['flagged']}")
    return bool(cut["flagged"])


run_scenario(__doc__, check_old_disk, lambda parser: parser.add_argument(
    "--reverts-agent", action="store_true", help="the snapshot also has the agent's directory"))
