#!/usr/bin/env python3
"""Upgrades a PostgreSQL backup from 8636c883 under the load of that release's wrapper, and checks old and new cuts.

CROSSCUT_OLD_CHECKOUT names a checkout of 8636c883. The control restarts the nodes in the old release.
"""

import argparse
import os
import time
from pathlib import Path

import postgres_support  # noqa: F401
import postgres_harness
from chain_checker import CREATE_TABLE, ChainLoad, check_cut
from postgres_harness import BackupCluster, Environment, PostgresServer, log_message, run_scenario

NEW_LAUNCHER = postgres_harness.LAUNCHER
postgres_harness.LAUNCHER = Path(os.environ.get("CROSSCUT_OLD_CHECKOUT", "absent")).absolute() / "crosscut"


def check_upgrade(environment: Environment, arguments: argparse.Namespace) -> bool:
    first, second = (PostgresServer(environment, name).initialize_primary() for name in ("first", "second"))
    for server in (first, second):
        server.run_sql(CREATE_TABLE, "application")
    replica = PostgresServer(environment, "replica").initialize_replica(second)
    second.reload_settings({"synchronous_standby_names": "*"})
    sources = {"shard0": [first], "shard1": [second, replica]}
    cluster = BackupCluster(environment, sources).start_cluster()
    load = ChainLoad(environment, sources, worker_count=2, pause_ms=20)
    time.sleep(5)
    epochs = [cluster.wait_for_new_cut()]

    def restore_digest(name: str) -> str:
        return str(cluster.run_json_command("restore", "--cut", epochs[0], "--output", environment.directory / name)["digest"])

    def record_cut(label: str) -> None:
        epochs.append(cluster.wait_for_new_cut(90))
        status = cluster.get_status()
        untracked_count = sum(cut["untracked_write_count"] for cut in cluster.list_cuts(epochs[-2]))
        log_message(f"{label}: cut {epochs[-1]}, {status['state']}, {untracked_count} untracked writes, {status['restorable']}")

    old_digest = restore_digest("old")
    if not arguments.control:
        postgres_harness.LAUNCHER = NEW_LAUNCHER
    for name in cluster.node_names:
        cluster.kill_node(name)
    for name in cluster.node_names:
        cluster.start_node(name)
    record_cut("after the upgrade")
    results = [restore_digest("new") == old_digest]
    first.stop_server()
    first.start_server()
    second.crash_server()
    replica.promote_server()
    record_cut("after a restart and a failover")
    cluster.run_command("reseed", "--source", "shard0")
    record_cut("after a reseed")
    history = load.stop_load()
    results.append(not cluster.run_json_command("cuts", "show", epochs[-1])["flagged"])
    cluster.stop_primary_region()
    results += [check_cut(cluster, epoch, history, "--accept-flagged", "--read-back") for epoch in epochs]
    log_message(f"results {results}")
    return all(results)


run_scenario(__doc__, check_upgrade)
