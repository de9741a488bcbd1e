#!/usr/bin/env python3
"""Upgrades standbys with compacted bases and holds from 8636c883 under load, and then adds an archive and eviction.

CROSSCUT_OLD_CHECKOUT names a checkout of 8636c883. The control adds no archive.
"""
import os
import shutil
import sys
import time

sys.dont_write_bytecode = True
from archive_support import *
import fault_harness

fault_harness.LAUNCHER = Path(os.environ.get("CROSSCUT_OLD_CHECKOUT", "absent")).absolute() / "crosscut"


def check_upgrade(cluster: StandbyCluster, is_control: bool) -> None:
    digests_by_epoch: dict[int, str] = {}

    def check_cut(epoch: int, uses_nodes: bool = True) -> None:
        def run_command(*arguments: str | Path) -> JsonObject:
            result = cluster.run_command(*arguments) if uses_nodes else run_without_nodes(cluster, *arguments)
            if result.exit_code:
                raise FaultDetected(f"{arguments[:3]} failed, uses_nodes={uses_nodes}: {result.stderr[-600:]}")
            return result.parse_json()

        output = cluster.allocate_output_directory()
        digest = run_command("restore", "--cut", str(epoch), "--output", output)["digest"]
        if digests_by_epoch.setdefault(epoch, digest) != digest:
            raise FaultDetected(f"the digest of cut {epoch} changed")
        print_progress(f"cut {epoch}: {check_content(cluster, output, run_command('cuts', 'show', str(epoch)))}")
        shutil.rmtree(output)

    def hold_newest_cut() -> None:
        time.sleep(12)
        check_cut(require_success(cluster.run_command("cuts", "hold", "latest"), "cuts hold")["epoch"])
        print_progress(f"{describe_status(cluster.get_status())} {get_retention(cluster)} {list_layers(cluster)}")

    cluster.config |= {"retention": "5s", "epoch_interval": "300ms"}
    find_node_table(cluster.config, "queue-0")["retention"] = "8s"
    set_disk_limit(cluster, 400 * MB)
    cluster.start_cluster()
    cluster.start_load("mixed")
    hold_newest_cut()
    hold_newest_cut()
    time.sleep(10)
    names = cluster.list_nodes("standby", "coordinator", "agent")
    cluster.stop_nodes(*names)
    fault_harness.LAUNCHER = LAUNCHER
    enable_optimizing_compiler(cluster)
    cluster.start_nodes(*names)
    require_setup(cluster.wait_for_state("healthy", timeout_s=90), f"not healthy after the upgrade: {cluster.get_status()}")
    hold_newest_cut()
    if not is_control:
        configure_archive(cluster, retention="20s")
        set_disk_limit(cluster, 200 * MB)
        cluster.write_configs()
    for _ in range(3):
        hold_newest_cut()
    print_progress(f"verify: {require_success(cluster.run_command('verify'), 'verify')}")
    for epoch in list(digests_by_epoch):
        check_cut(epoch)
    if not is_control:
        cluster.stop_nodes(*cluster.standbys)
        for epoch in list(digests_by_epoch)[:-1]:
            check_cut(epoch, uses_nodes=False)


run_check(__doc__, check_upgrade, timeout_s=600)
