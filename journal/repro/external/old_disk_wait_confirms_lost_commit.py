#!/usr/bin/env python3
"""KB2203: PostgreSQL returns with a disk snapshot that is newer than the last marker, and a wait confirms a lost commit.

The agent is down from before the snapshot until after the return. The control restarts the server on its own disk.
"""

import os
import signal
from pathlib import Path

from external_harness import Cluster, Environment, ProductError, log_message, run_command, run_scenario

from crosscut import DependencyContext
from crosscut.postgres import TrackedConnection


def copy_paused_server(cluster: Cluster, destination: Path) -> None:
    """Takes a crash-consistent copy, like a snapshot of the volume."""
    parent_id = cluster.postgres.process.child.pid
    os.kill(parent_id, signal.SIGSTOP)
    child_ids = [int(word) for word in Path(f"/proc/{parent_id}/task/{parent_id}/children").read_text().split()]
    for process_id in child_ids:
        os.kill(process_id, signal.SIGSTOP)
    run_command(["cp", "-a", cluster.ledger_directory, destination])
    for process_id in [*child_ids, parent_id]:
        os.kill(process_id, signal.SIGCONT)


def check_old_disk(environment: Environment, has_trigger: bool) -> None:
    cluster = Cluster(environment)
    cluster.start_backup()
    agent = environment.processes["agent-ledger"]
    agent.stop_process()
    cluster.postgres.run_sql("INSERT INTO payment (id) VALUES ('before-snapshot')")
    snapshot_directory = environment.directory / "snapshot"
    copy_paused_server(cluster, snapshot_directory)
    with DependencyContext().make_current() as context:
        with TrackedConnection.connect(cluster.ledger_url, autocommit=True) as connection:
            connection.execute("INSERT INTO payment (id) VALUES ('payout')")
        wait_token = context.export_wait_token()
        cluster.stop_postgres()
        if has_trigger:
            cluster.ledger_directory.rename(environment.directory / "failed-disk")
            snapshot_directory.rename(cluster.ledger_directory)
        cluster.start_postgres()
        with TrackedConnection.connect(cluster.ledger_url, autocommit=True) as connection:
            connection.execute("INSERT INTO payment (id) VALUES ('dependent')")
    agent.start_process()
    verdict = cluster.wait_for_verdict(wait_token, 60)
    log_message(f"wait: {verdict}\n{cluster.get_status_text()}")
    if verdict["state"] != "saved":
        if not has_trigger:
            raise ProductError("the wait has not confirmed a surviving commit")
        return
    with cluster.open_restored_cut(verdict["epoch"]) as cut:
        log_message(f"rows {sorted(cut.rows)}; {cut.report}")
        if "payout" not in cut.rows:
            raise ProductError(f"the wait confirmed 'payout' in cut {verdict['epoch']}, which has only {sorted(cut.rows)}")


run_scenario(check_old_disk)
