#!/usr/bin/env python3
"""KB2362: a rebuild aborts a decided transfer while the other database's service is down and its agent runs.

database-1 dies after its prepare. database-0 decides to commit, and loses its disk before it ships that decision.
The client resends its commit to database-1 when that restarts. The control restarts it before the rebuild.
"""
import shutil
import signal
import sys
import time
from pathlib import Path

sys.dont_write_bytecode = True
sys.path.insert(0, str(Path(__file__).absolute().parent.parent / "failover"))
from fleet_harness import Cluster, FaultDetected, print_progress, require_setup, run_check, signal_descendants  # noqa: E402

LOST_NODES = ("database-0", "agent-database-0")


def check_transfer(cluster: Cluster, is_control: bool) -> None:
    cluster.configure_nodes()
    cluster.start_cluster()
    client = cluster.start_client({})
    cluster.require_saved(client.require_success("transfer", "warm-up", "0", "2"))

    # The pauses only order the steps of the two-phase commit and the two failures.
    decision_server, other_server = cluster.processes["database-0"], cluster.processes["database-1"]
    other_server.send_signal(signal.SIGSTOP)
    transfer = client.submit_request("transfer", "payment", "0", "2")
    time.sleep(1)
    signal_descendants(signal.SIGSTOP, "--name agent-database-0 ")
    decision_server.send_signal(signal.SIGSTOP)
    other_server.send_signal(signal.SIGCONT)
    time.sleep(0.4)
    other_server.kill()
    decision_server.send_signal(signal.SIGCONT)
    time.sleep(0.5)
    cluster.kill_nodes(*LOST_NODES)
    for name in LOST_NODES:
        shutil.rmtree(cluster.get_data_directory(name))

    if is_control:
        cluster.start_nodes("database-1")
        client.await_response(transfer, 15)
    result = cluster.run_command("restore", "--source", "database-0", "--timeout", "15s")
    print_progress(f"the rebuild exited {result.exit_code}: {' '.join(result.stdout.split())} {result.stderr}")
    if not is_control:
        cluster.start_nodes("database-1")
        client.await_response(transfer, 15)
        if result.exit_code != 0:
            result = cluster.run_command("restore", "--source", "database-0", "--timeout", "15s")
    require_setup(result.exit_code == 0, f"the rebuild failed: {result.stderr}")
    kinds = [record["kind"] for record in cluster.dump_records(cluster.get_data_directory("database-0"))
             if record["kind"] == "prepare" or record["key"] == "payment"]
    require_setup(kinds, "the rebuilt data has neither the prepare nor the row")
    cluster.start_nodes(*LOST_NODES)
    response = client.await_response(transfer, 30)
    reader = cluster.start_client({})
    rows = [reader.require_success("get", shard, "payment") for shard in ("0", "2")]
    outcome = f"the rebuilt directory had {kinds}, and the transfer returned {response.code}; the shards 0 and 2 have the row: {rows}"
    print_progress(outcome)
    if rows[0] != rows[1] or (response.is_ok and rows[0] != "true"):
        raise FaultDetected(outcome)


run_check(check_transfer)
