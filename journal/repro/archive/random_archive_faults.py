#!/usr/bin/env python3
"""Random faults under a mixed load, with small standbys, evicted layers and an archive in a directory.

Held and random archived cuts are restored through the standbys and from the archive alone. Each restore is compared
with the acknowledged writes up to the cut's markers, and with earlier restores of that cut.
Environment: SEED, DURATION_S (300), DISK_LIMIT_BYTES (200 MB).
"""
import os
import random
import shutil
import signal
import sys
import time

sys.dont_write_bytecode = True
from archive_support import *

DURATION_S = int(os.environ.get("DURATION_S", 300))
RANDOM = random.Random(int(os.environ.get("SEED", 1)))
digests_by_epoch: dict[int, str] = {}
failures: list[str] = []


def check_cut(cluster: StandbyCluster, epoch: int, uses_nodes: bool) -> None:
    def run_command(*arguments: str | Path) -> CommandResult:
        return cluster.run_command(*arguments) if uses_nodes else run_without_nodes(cluster, *arguments)

    output = cluster.allocate_output_directory()
    shown = run_command("cuts", "show", str(epoch))
    result = run_command("restore", "--cut", str(epoch), "--output", output)
    if shown.exit_code or result.exit_code:
        failures.append(f"cut {epoch}, uses_nodes={uses_nodes}: {shown.stderr[-400:]} {result.stderr[-600:]}")
        print_progress(f"UNEXPECTED {failures[-1]}")
    elif digests_by_epoch.setdefault(epoch, digest := result.parse_json()["digest"]) != digest:
        raise FaultDetected(f"the digest of cut {epoch} changed")
    else:
        print_progress(f"cut {epoch}, uses_nodes={uses_nodes}: {check_content(cluster, output, shown.parse_json())}")
    shutil.rmtree(output, ignore_errors=True)


def inject_fault(cluster: StandbyCluster) -> None:
    name = RANDOM.choice(cluster.standbys)
    kind = RANDOM.choice(["kill", "kill-all", "pause", "pause", "wipe", "old-disk", "reseed", "kill-agent", "hide"])
    print_progress(f"fault {kind} on {name}")
    directory = cluster.get_data_directory(name)
    if kind == "pause":
        cluster.signal_nodes(signal.SIGSTOP, name)
        time.sleep(RANDOM.uniform(3, 15))
        cluster.signal_nodes(signal.SIGCONT, name)
    elif kind == "hide":
        hidden_directory = (cluster.directory / "archive").rename(cluster.directory / "hidden")
        time.sleep(RANDOM.uniform(1, 6))
        shutil.rmtree(cluster.directory / "archive", ignore_errors=True)
        hidden_directory.rename(cluster.directory / "archive")
    elif kind == "reseed":
        cluster.run_command("reseed", "--source", RANDOM.choice(["database-0", "queue-0"]))
    elif kind == "old-disk":
        copy_directory = cluster.allocate_output_directory()
        cluster.signal_nodes(signal.SIGSTOP, name)
        time.sleep(0.1)
        run_setup_command("cp", "-a", directory, copy_directory)
        cluster.signal_nodes(signal.SIGCONT, name)
        time.sleep(RANDOM.uniform(5, 15))
        cluster.stop_nodes(name)
        shutil.rmtree(directory)
        copy_directory.rename(directory)
        cluster.start_nodes(name)
    else:
        names = {"kill-all": cluster.standbys, "kill-agent": [RANDOM.choice(cluster.list_nodes("agent"))]}.get(kind, [name])
        cluster.stop_nodes(*names)
        if kind == "wipe":
            shutil.rmtree(directory)
        time.sleep(RANDOM.choice([0, 3, 8]))
        cluster.start_nodes(*names)


def run_faults(cluster: StandbyCluster, is_control: bool) -> None:
    cluster.config |= {"retention": "5s", "epoch_interval": "300ms"}
    find_node_table(cluster.config, "queue-0")["retention"] = "8s"
    set_disk_limit(cluster, int(os.environ.get("DISK_LIMIT_BYTES", 200 * MB)))
    configure_archive(cluster, retention="90s")
    enable_optimizing_compiler(cluster)
    cluster.start_cluster()
    load = cluster.start_load("mixed")
    held_epochs: list[int] = []
    deadline = time.monotonic() + DURATION_S
    while time.monotonic() < deadline:
        if not is_control:
            inject_fault(cluster)
        if not wait_until_archived(cluster, 5) and not wait_until(lambda: wait_until_archived(cluster, 20), 120):
            raise FaultDetected(f"no cut was archived for 120 s after a fault: {json.dumps(cluster.get_status())}")
        require_setup(load.poll() is None, f"the load ended: {cluster.read_log('load')[-1500:]}")
        epoch = RANDOM.choice(["latest", str(max(1, get_archived_epoch(cluster) - RANDOM.randrange(150)))])
        result = cluster.run_command("cuts", "hold", epoch)
        if result.exit_code:
            print_progress(f"hold failed: {result.stderr}")
            continue
        held_epochs.append(result.parse_json()["epoch"])
        check_cut(cluster, held_epochs[-1], True)
        check_cut(cluster, RANDOM.choice(held_epochs[:-1] or held_epochs), RANDOM.random() < 0.4)
        if len(held_epochs) > 3:
            cluster.run_command("cuts", "release", str(held_epochs.pop(RANDOM.randrange(3))), "--now")
        stubs = list_layers(cluster)
        print_progress(f"{describe_status(cluster.get_status())} {get_archive_status(cluster)} {sorted(stubs)[-6:]}")
        wait_until(lambda: cluster.get_state() == "healthy", 60, 2)
    if (result := cluster.run_command("verify")).exit_code:
        failures.append(f"verify: {result.stdout} {result.stderr}")
    cluster.stop_nodes(*cluster.standbys)
    for epoch in held_epochs:
        check_cut(cluster, epoch, False)
    if failures:
        raise FaultDetected("\n".join(failures))


run_check(__doc__, run_faults, timeout_s=DURATION_S + 400)
