#!/usr/bin/env python3
"""The host of a PostgreSQL source and its agent is lost during a seeding, and is replaced.

The replacement has an empty agent directory, and a server that lacks the receipt of a saved cut: a new one, an old disk
or a rebuild (--replacement). The source must be reported as diverged. The control omits the seeding.
"""

import argparse
import shutil
import time

from operator_support import (BackupCluster, Environment, JdbcShell, PostgresServer, SetupError, log_message,
                              run_logged_command, run_scenario, start_restored_server, wait_until)


def check_replacement(environment: Environment, arguments: argparse.Namespace) -> bool:
    receipts = PostgresServer(environment, "receipts").initialize_primary()
    ledger = PostgresServer(environment, "ledger").initialize_primary()
    receipts.run_sql("CREATE TABLE receipt (id int); INSERT INTO receipt VALUES (0)", "application")
    ledger.run_sql("CREATE TABLE payment (receipt_id int)", "application")
    image = PostgresServer(environment, "image", environment.directory / "image", receipts.port)
    receipts.stop_server()
    environment.run_program(["cp", "-a", receipts.data_directory, image.data_directory])
    receipts.start_server()
    cluster = BackupCluster(environment, {"receipts": [receipts], "ledger": [ledger]}, 'epoch_interval = "300ms"').start_cluster()
    shell = JdbcShell(environment)
    shell.run_command("connect", "receipts", receipts.get_url(), "context")
    shell.run_command("connect", "ledger", ledger.get_url(), "context")

    def run_payment() -> None:
        shell.run_command("execute", "receipts", "INSERT INTO receipt VALUES (1)")
        shell.run_command("execute", "ledger", "INSERT INTO payment VALUES (1)")

    run_payment()
    log_message(f"cut {cluster.wait_for_new_cut()} has the first receipt and its payment")
    if not arguments.control:
        # An incompressible file in the data directory makes the seeding last several seconds.
        environment.run_program(["dd", "if=/dev/urandom", f"of={receipts.data_directory}/padding", "bs=1M", "count=300"], True)
        seeding_count = environment.read_log("agent-receipts").count("seeding a snapshot")
        cluster.run_command("reseed", "--source", "receipts")
        wait_until("the seeding starts", lambda: environment.read_log("agent-receipts").count("seeding a snapshot") > seeding_count)
        time.sleep(1)
    cluster.kill_node("agent-receipts")
    run_payment()
    receipts.crash_server()
    shutil.rmtree(environment.directory / "data/agent-receipts")
    for path in (environment.directory / "spool").glob("*receipts*"):
        shutil.rmtree(path) if path.is_dir() else path.unlink()
    run_logged_command(cluster, "topology", "show")

    if arguments.replacement == "empty":
        replacement = PostgresServer(environment, "replacement", port=receipts.port).initialize_primary()
        replacement.run_sql("CREATE TABLE receipt (id int)", "application")
    elif arguments.replacement == "old":
        image.start_server()
    else:
        output_directory = environment.directory / "rebuilt"
        if run_logged_command(cluster, "restore", "--source", "receipts", "--output", output_directory).returncode != 0:
            run_logged_command(cluster, "restore", "--source", "receipts", "--output", output_directory,
                               "--cut", cluster.fetch_status()["saved_epoch"]).check_returncode()
        start_restored_server(environment, "rebuilt", output_directory / "receipts", receipts.port)
    started_at = time.time()
    cluster.start_node("agent-receipts")
    wait_until("the backup resumes or diverges",
               lambda: cluster.has_cut_after(started_at) or cluster.fetch_status()["state"] == "diverged", 90)
    run_logged_command(cluster, "status")
    if cluster.fetch_status()["state"] == "diverged":
        return True
    cut = cluster.run_json_command("cuts", "show", cluster.wait_for_new_cut())
    with cluster.restore_cut(cut["epoch"], "--accept-flagged") as copies:
        receipt_count = int(copies["receipts"].run_sql("SELECT count(*) FROM receipt WHERE id = 1"))
        payment_count = int(copies["ledger"].run_sql("SELECT count(*) FROM payment"))
    log_message(f"cut {cut['epoch']}: {payment_count} payments, {receipt_count} receipts, flagged={cut['flagged']}")
    if payment_count == receipt_count:
        raise SetupError("the replacement has lost no receipt")
    return bool(cut["flagged"])


run_scenario(__doc__, check_replacement, lambda parser: parser.add_argument(
    "--replacement", choices=["empty", "old", "rebuild"], default="old"))
