#!/usr/bin/env python3
"""KB2303: while its agent is down, a server exceeds max_slot_wal_keep_size, and then loses an asynchronous commit in a crash.

A payment in another source depends on that commit. The control stays below the limit.
"""

import argparse
import os
import signal

import postgres_support  # noqa: F401
from postgres_harness import BackupCluster, Environment, JdbcShell, PostgresServer, SetupError, log_message, run_scenario


def check_lost_commit(environment: Environment, arguments: argparse.Namespace) -> bool:
    settings = {"max_slot_wal_keep_size": "1GB" if arguments.control else "64MB"}
    receipts = PostgresServer(environment, "receipts").initialize_primary(settings)
    ledger = PostgresServer(environment, "ledger").initialize_primary()
    receipts.run_sql("CREATE TABLE receipt (id int)", "application")
    ledger.run_sql("CREATE TABLE payment (receipt_id int)", "application")
    cluster = BackupCluster(environment, {"receipts": [receipts], "ledger": [ledger]}, 'epoch_interval = "500ms"').start_cluster()
    shell = JdbcShell(environment)
    shell.run_command("connect", "write", receipts.get_url("&options=-c%20synchronous_commit=off"), "context")
    shell.run_command("connect", "pay", ledger.get_url(), "context")

    cluster.kill_node("agent-receipts")
    for _ in range(10):
        receipts.run_sql("INSERT INTO receipt VALUES (0); SELECT pg_switch_wal()")
    receipts.run_sql("CHECKPOINT")
    # The pause of the WAL writer only widens the interval in which a crash loses the commit.
    writer_id = int(receipts.run_sql("SELECT pid FROM pg_stat_activity WHERE backend_type = 'walwriter'"))
    os.kill(writer_id, signal.SIGSTOP)
    shell.run_command("execute", "write", "INSERT INTO receipt VALUES (1)")
    shell.run_command("execute", "pay", "INSERT INTO payment VALUES (1)")
    os.kill(writer_id, signal.SIGKILL)
    receipts.crash_server()
    receipts.start_server()
    if receipts.run_sql("SELECT count(*) FROM receipt WHERE id = 1") != "0":
        raise SetupError("the crash has not lost the commit")
    cluster.start_node("agent-receipts")

    cut = cluster.run_json_command("cuts", "show", cluster.wait_for_new_cut())
    status = cluster.fetch_status()
    untracked_count = sum(listed["untracked_write_count"] for listed in cluster.list_cuts(status["restorable"]["first_epoch"]))
    log_message(f"state {status['state']}, {status['restorable']}, {untracked_count} untracked writes in all cuts")
    with cluster.restore_cut(cut["epoch"], "--accept-flagged") as copies:
        receipt_count = int(copies["receipts"].run_sql("SELECT count(*) FROM receipt WHERE id = 1"))
        payment_count = int(copies["ledger"].run_sql("SELECT count(*) FROM payment"))
    log_message(f"cut {cut['epoch']}: {payment_count} payments, {receipt_count} receipts, flagged={cut['flagged']}")
    return bool(cut["flagged"]) or payment_count == receipt_count


run_scenario(__doc__, check_lost_commit)
