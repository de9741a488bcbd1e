"""Random faults of the backup's nodes and the stand-ins. None loses production's data."""

import random
import shutil
import statistics
import time

from cluster import Cluster, kill_processes, log_message
from recording import Recording, check_condition

KINDS = ["kill", "kill", "pause", "cut_off", "link", "kill_role", "empty_disk", "old_disk"]


def inject_fault(cluster: Cluster, kind: str) -> None:
    roles = ["standby", "standby", "coordinator"]
    if kind in ("kill", "pause", "kill_role"):
        roles += ["agent", "agent", "standin"]
    role = random.choice([role for role in roles if cluster.list_nodes(role)])
    name = random.choice(cluster.list_nodes(role))
    duration_s = random.choice([0.3, 1, 2.5, 5])
    log_message(f"fault {kind} {name} for {duration_s} s")
    if kind == "pause":
        with cluster.pause_nodes(name):
            time.sleep(duration_s)
    elif kind in ("cut_off", "link"):
        addresses = [cluster.get_table(name)["address"]]
        if kind == "link":
            addresses = [table["link_address"] for table in cluster.config["standby"]]
        with cluster.drop_packets(addresses):
            time.sleep(duration_s)
    elif kind in ("empty_disk", "old_disk"):
        # Only one node of a role may lack its data at a time.
        cluster.wait_for_fresh_cut()
        if kind == "old_disk":
            cluster.copy_disks(name)
            time.sleep(duration_s)
        cluster.kill_nodes(name)
        if kind == "old_disk":
            cluster.roll_back_disks(name)
        else:
            shutil.rmtree(cluster.get_data_directory(name))
        cluster.start_nodes(name)
        cluster.wait_for_fresh_cut()
    else:
        names = cluster.list_nodes(role) if kind == "kill_role" else [name]
        pids = [pid for victim in names for pid in cluster.pids[victim]]
        kill_processes(pids if kind == "kill_role" else [random.choice(pids)])
        time.sleep(duration_s)
        cluster.start_nodes(*names)


def inject_random_faults(cluster: Cluster, duration_s: float) -> None:
    deadline = time.monotonic() + duration_s
    while time.monotonic() < deadline:
        inject_fault(cluster, random.choice(KINDS))
        if random.random() < 0.4:
            cluster.wait_for_fresh_cut()
    cluster.wait_for_fresh_cut()


def check_writes_without_backup(recording: Recording) -> None:
    """Pauses every backup process for 5 s. A write that waits for one would end after the pause."""
    cluster = recording.cluster
    baseline_ns = time.monotonic_ns()
    time.sleep(5)
    with cluster.pause_nodes(*cluster.list_nodes("standby", "coordinator", "agent")):
        start_ns = time.monotonic_ns()
        time.sleep(5)
        end_ns = time.monotonic_ns()
    cluster.wait_for_fresh_cut()
    operations = recording.read_history().operations.values()
    early = [item for item in operations if start_ns < item.start_ns < end_ns - 3e9]
    stalled_ids = [item.id for item in early if item.end_ns > end_ns]
    check_condition("writes_continue_without_backup", early and not stalled_ids, stalled_ids)
    for label, first_ns, last_ns in (("before", baseline_ns, start_ns), ("in", start_ns, end_ns)):
        latencies_ms = [
            (item.end_ns - item.start_ns) / 1e6
            for item in operations
            if first_ns < item.start_ns < last_ns
        ]
        log_message(
            f"{len(latencies_ms)} writes {label} the pause: median "
            f"{statistics.median(latencies_ms):.1f} ms, maximum {max(latencies_ms):.0f} ms"
        )
