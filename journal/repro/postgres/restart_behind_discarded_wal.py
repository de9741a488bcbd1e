#!/usr/bin/env python3
"""Checks that the fix of KB2734 reports no false divergence: the server keeps its disk, restarts or fails over while its agent is down,
and then discards the last cut's WAL. The control omits the restart.
"""

import argparse
import sys
from pathlib import Path

sys.dont_write_bytecode = True
sys.path.append(str(Path(__file__).resolve().parent.parent / "operator"))
from operator_support import BackupCluster, Environment, PostgresServer, SetupError, log_message, run_scenario


def check_restarts(environment: Environment, arguments: argparse.Namespace) -> bool:
    ledger = PostgresServer(environment, "ledger").initialize_primary(
        {"max_slot_wal_keep_size": "8MB", "max_wal_size": "16MB", "min_wal_size": "2MB"}, ["--wal-segsize=1"])
    ledger.run_sql("CREATE TABLE payment (id int)")
    replica = PostgresServer(environment, "replica").initialize_replica(ledger)
    ledger.reload_settings({"synchronous_standby_names": "replica", "wal_keep_size": "0"})
    cluster = BackupCluster(environment, {"ledger": [ledger, replica]}, 'epoch_interval = "200ms"').start_cluster()
    for step in ["none"] if arguments.control else ["crash", "restart", "failover"]:
        cluster.wait_for_new_cut()
        cluster.kill_node("agent-ledger")
        if step == "crash":
            ledger.crash_server()
        elif step != "none":
            ledger.stop_server()
        if step == "failover":
            replica.promote_server()
            ledger = replica
        elif step != "none":
            ledger.start_server()
        for _ in range(30):
            ledger.run_sql("INSERT INTO payment VALUES (1); SELECT pg_switch_wal(); CHECKPOINT")
        log_message(f"{step}: the slots are {ledger.run_sql('SELECT array_agg(wal_status) FROM pg_replication_slots')}")
        cluster.start_node("agent-ledger")
        try:
            cluster.wait_for_new_cut(40)
        except SetupError:
            log_message(f"no cut follows the step {step}:\n{cluster.run_command('status', check=False).stdout}")
            return False
    with cluster.restore_cut(cluster.wait_for_new_cut()) as copies:
        return copies["ledger"].run_sql("SELECT count(*) FROM payment") == ledger.run_sql("SELECT count(*) FROM payment")


run_scenario(__doc__, check_restarts)
