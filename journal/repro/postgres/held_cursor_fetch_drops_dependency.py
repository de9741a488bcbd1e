#!/usr/bin/env python3
"""KB2301: a request fetches a page from a cursor WITH HOLD that an earlier request has declared, and writes to another source.

The pause of one agent only widens the interval between the proposals of the two sources. The control
runs `SELECT 1` after the FETCH. It restarts itself in the interpreter of scripts/python-environment.
"""

import argparse
import os
import signal
import subprocess
import sys
import time
from pathlib import Path

import postgres_support  # noqa: F401
from postgres_harness import BackupCluster, Environment, PostgresServer, SetupError, log_message, parse_time, run_scenario

if not os.environ.get("CROSSCUT_REPRO_RESTARTED"):
    interpreter = subprocess.check_output(["scripts/python-environment"], text=True).strip() + "/python"
    os.execve(interpreter, [interpreter, "-B", *sys.argv], {**os.environ, "CROSSCUT_REPRO_RESTARTED": "1"})
sys.path.insert(1, str(Path("connectors/python").resolve()))

from crosscut import DependencyContext  # noqa: E402
from crosscut.postgres import TrackedConnection  # noqa: E402


def check_fetch(environment: Environment, arguments: argparse.Namespace) -> bool:
    receipts, ledger = (PostgresServer(environment, name).initialize_primary() for name in ("receipts", "ledger"))
    receipts.run_sql("CREATE TABLE receipt (id int)", "application")
    ledger.run_sql("CREATE TABLE payment (receipt_id int)", "application")
    cluster = BackupCluster(environment, {"receipts": [receipts], "ledger": [ledger]}, 'epoch_interval = "500ms"').start_cluster()
    reader, writer = (TrackedConnection.connect(host="127.0.0.1", port=server.port, user="application", dbname="postgres")
                      for server in (receipts, ledger))
    previous_epoch = cluster.wait_for_new_cut()
    cluster.signal_node("agent-ledger", signal.SIGSTOP)
    time.sleep(1)
    with DependencyContext().make_current():
        reader.execute("INSERT INTO receipt VALUES (1)")
        reader.commit()
        reader.execute("DECLARE page CURSOR WITH HOLD FOR SELECT id FROM receipt")
        reader.commit()
    with DependencyContext().make_current() as context:
        row = reader.execute("FETCH 10 FROM page").fetchone()
        if arguments.control:
            reader.execute("SELECT 1")
        log_message(f"the FETCH has returned {row}, and the token is {context.get_token()}")
        writer.execute("INSERT INTO payment VALUES (%s)", row)
        writer.commit()
        reader.commit()
    resumed_at = time.time()
    cluster.signal_node("agent-ledger", signal.SIGCONT)
    cluster.wait_for_new_cut()
    cuts = sorted((cut for cut in cluster.list_cuts(previous_epoch) if parse_time(cut["ended_at"]) > resumed_at),
                  key=lambda cut: cut["epoch"])
    cluster.stop_primary_region()
    for cut in cuts[:5]:
        with cluster.restore_cut(cut["epoch"], "--accept-flagged") as copies:
            payment_count = int(copies["ledger"].run_sql("SELECT count(*) FROM payment"))
            receipt_count = int(copies["receipts"].run_sql("SELECT count(*) FROM receipt"))
        log_message(f"cut {cut['epoch']}: {payment_count} payments, {receipt_count} receipts,"
                    f" flagged={cut['flagged']}, untracked={cut['untracked_write_count']}")
        if payment_count:
            return payment_count == receipt_count or bool(cut["untracked_write_count"])
    raise SetupError("none of the first cuts after the pause has the payment")


run_scenario(__doc__, check_fetch)
