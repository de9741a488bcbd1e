#!/usr/bin/env python3
"""KB2102: a rebuilt database aborts a committed transfer if the other database's commit is not on the standbys yet.

A saved cut has the prepare on database-0. The transfer commits, and both database hosts fail before they ship the
commit. database-0 loses its disk, and is rebuilt before the host of database-1 returns. The control starts that host first.
"""
import shutil
import signal
import time

from fleet_harness import (Cluster, FaultDetected, print_progress, require_setup, run_check, signal_descendants,
                           wait_until)

LOST_NODES = ("database-0", "agent-database-0")
INTACT_NODES = ("database-1", "agent-database-1")


def check_transfer(cluster: Cluster, is_control: bool) -> None:
    cluster.configure_nodes()
    cluster.start_cluster()
    client, other_client = cluster.start_client({}), cluster.start_client({})
    cluster.require_saved(client.require_success("transfer", "warm-up", "0", "2"))
    other_client.require_success("put", "0", "warm-up-row")

    # The pause of database-1 keeps the transfer open until the standbys have its prepare on database-0.
    cluster.processes["database-1"].send_signal(signal.SIGSTOP)
    transfer = client.submit_request("transfer", "payment", "0", "2")
    time.sleep(1.5)
    for agent in ("agent-database-0", "agent-database-1"):
        signal_descendants(signal.SIGSTOP, f"--name {agent} ")
    cluster.processes["database-1"].send_signal(signal.SIGCONT)
    require_setup(client.await_response(transfer, 30).is_ok, "the transfer failed")
    time.sleep(0.5)
    cluster.kill_nodes(*LOST_NODES, *INTACT_NODES)
    for name in LOST_NODES:
        shutil.rmtree(cluster.get_data_directory(name))

    if is_control:
        cluster.start_nodes(*INTACT_NODES)
        require_setup(wait_until(lambda: (status := cluster.get_status()) and any(
            source["name"] == "database-1" and source["replicated_epoch"] > status["saved_epoch"] + 50
            for source in status["sources"]), 60, 1), "database-1 did not ship again")
    result = cluster.run_command("restore", "--source", "database-0", "--timeout", "30s")
    print_progress(f"the rebuild exited {result.exit_code}: {result.stdout} {result.stderr}")
    if not is_control:
        cluster.start_nodes(*INTACT_NODES)
        if result.exit_code != 0:
            time.sleep(15)
            result = cluster.run_command("restore", "--source", "database-0", "--timeout", "30s")
    require_setup(result.exit_code == 0, f"the rebuild failed: {result.stderr}")
    kinds = [record["kind"] for record in cluster.dump_records(cluster.get_data_directory("database-0"))
             if record["kind"] == "prepare" or record["key"] == "payment"]
    require_setup(kinds, "the rebuilt data has neither the prepare nor the row")
    cluster.start_nodes(*LOST_NODES)
    reader = cluster.start_client({})
    rows = [reader.require_success("get", shard, "payment") for shard in ("0", "2")]
    print_progress(f"the rebuilt directory had {kinds}; the shards 0 and 2 have the row: {rows}")
    if rows != ["true", "true"]:
        raise FaultDetected(f"the rebuilt directory had {kinds} of an acknowledged transfer, and the report has the "
                            f"problems {result.parse_json()['dependents']['problems']}; its row is on shard 0: "
                            f"{rows[0]}, on shard 2: {rows[1]}")


run_check(check_transfer)
