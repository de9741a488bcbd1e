#!/usr/bin/env python3
"""Follows rebuild.md for two lost databases with an open transfer, and expects a resumed backup with an atomic result.

The control has no open transfer.
"""
import shutil
import signal
import sys
import time
from pathlib import Path

sys.dont_write_bytecode = True
sys.path.insert(0, str(Path(__file__).absolute().parent.parent / "failover"))
from fleet_harness import Cluster, FaultDetected, print_progress, run_check, wait_until  # noqa: E402

HOSTS = [(f"database-{index}", f"agent-database-{index}") for index in range(2)]


def rebuild_source(cluster: Cluster, name: str) -> None:
    result = cluster.run_command("restore", "--source", name, "--timeout", "20s")
    print_progress(f"the rebuild of {name} exited {result.exit_code}: {' '.join(result.stdout.split())} {result.stderr}")
    if result.exit_code != 0:
        raise FaultDetected(f"the rebuild of {name} failed: {result.stderr}; sources: {cluster.get_status().get('sources')}")
    print_progress([(record["kind"], record["key"]) for record in cluster.dump_records(cluster.get_data_directory(name))])


def check_rebuilds(cluster: Cluster, is_control: bool) -> None:
    cluster.configure_nodes()
    cluster.start_cluster()
    client = cluster.start_client({})
    cluster.require_saved(client.require_success("transfer", "warm-up", "0", "2"))
    if not is_control:
        cluster.processes["database-1"].send_signal(signal.SIGSTOP)
        client.submit_request("transfer", "payment", "0", "2")
        time.sleep(0.5)
        cluster.processes["database-0"].send_signal(signal.SIGSTOP)
        cluster.processes["database-1"].send_signal(signal.SIGCONT)
        time.sleep(1.2)
    client._process.kill()
    cluster.kill_nodes(*HOSTS[0], *HOSTS[1])
    for name in (*HOSTS[0], *HOSTS[1]):
        shutil.rmtree(cluster.get_data_directory(name))

    cluster.start_nodes(*HOSTS[1])
    rebuild_source(cluster, "database-0")
    cluster.start_nodes(*HOSTS[0])
    cluster.kill_nodes(*HOSTS[1])
    rebuild_source(cluster, "database-1")
    saved_epoch = cluster.get_status()["saved_epoch"]
    cluster.start_nodes(*HOSTS[1])
    if not wait_until(lambda: cluster.get_status().get("saved_epoch", 0) > saved_epoch + 50, 30, 1):
        raise FaultDetected(f"the backup did not resume: {cluster.get_status()}")
    reader = cluster.start_client({})
    rows = [reader.require_success("get", shard, key) for key in ("warm-up", "payment") for shard in ("0", "2")]
    if rows[:2] != ["true", "true"] or rows[2] != rows[3]:
        raise FaultDetected(f"the shards 0 and 2 have the rows warm-up and payment: {rows}")


run_check(check_rebuilds)
