#!/usr/bin/env python3
"""The automatic hold of a break erases the label and the end of an operator's hold on the same cut.

A database returns with an old disk. The operator holds the newest cut until 2034, reseeds and acknowledges. The control
holds the cut before the newest one.
"""
import sys
import time

sys.dont_write_bytecode = True
from archive_support import *


def check_hold(cluster: StandbyCluster, is_control: bool) -> None:
    cluster.start_cluster()
    client = cluster.start_client()
    client.require_success("put", "first", b"1")
    cluster.require_saved(client)
    snapshot = cluster.snapshot_host("database-0", include_memory=False)
    client.require_success("put", "second", b"2")
    cluster.require_saved(client)
    names = cluster.list_host_nodes("database-0")
    cluster.stop_nodes(*names)
    time.sleep(3)
    epoch = get_saved_epoch(cluster) - is_control
    require_success(cluster.run_command("cuts", "hold", str(epoch), "--label", "audit 41", "--until", "2034-12-31"),
                    "cuts hold")
    require_setup(cluster.run_command("cuts", "release", str(epoch)).exit_code, "the hold has no effective end")
    print_progress(f"before the break: {cluster.list_cuts()['holds']}")
    cluster.reboot_host("database-0")
    cluster.revert_snapshot(snapshot)
    cluster.start_nodes(*names)
    require_setup(cluster.wait_for_state("diverged", timeout_s=40), f"no divergence: {cluster.get_status()}")
    print_progress(str(require_success(cluster.run_command("reseed", "--source", "database-0"), "reseed")))
    require_setup(wait_until(lambda: get_saved_epoch(cluster) > epoch + 5, 60), f"cuts did not resume: {cluster.get_status()}")
    require_success(cluster.run_command("acknowledge"), "acknowledge")
    listing = cluster.list_cuts()
    print_progress(f"after the break: { {key: value for key, value in listing.items() if 'hold' in key} }")
    if cluster.run_command("cuts", "release", str(epoch), "--now").exit_code == 0:
        raise FaultDetected(f"cut {epoch} was held until 2034, and 'cuts release' removed it without --before-end")


run_check(__doc__, check_hold)
