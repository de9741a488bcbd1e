#!/usr/bin/env python3
"""Rebuilds a source on another host (KB2103) in a partly upgraded cluster under load, and checks the restored payments.

Usage: run_rebuild_during_upgrade.py EARLIER_LAUNCHER [--control]. The former host returns with an empty disk, and its agent
keeps running. Two coordinators still run the earlier build during the rebuild. The control uses only this build.
"""
import copy
import shutil
import sys
import time
from pathlib import Path

sys.dont_write_bytecode = True
sys.path.insert(0, str(Path(__file__).absolute().parent.parent / "failover"))
import fleet_harness  # noqa: E402
from fleet_harness import (Cluster, FaultDetected, is_payment_complete, list_unclosed_payments, print_progress,  # noqa: E402
                           require_setup, run_check, wait_until, write_config)

SOURCE_NODES = ("database-1", "agent-database-1")


def await_new_cuts(cluster: Cluster, step: str) -> None:
    saved_epoch = cluster.get_status().get("saved_epoch", 0)
    if not wait_until(lambda: cluster.get_status().get("saved_epoch", 0) > saved_epoch + 20, 60, 1):
        raise FaultDetected(f"no new cuts after {step}: {cluster.get_status()}")
    print_progress(f"new cuts after {step}")


def restart_nodes(cluster: Cluster, *names: str) -> None:
    cluster.kill_nodes(*names)
    cluster.start_nodes(*names)
    time.sleep(3)
    await_new_cuts(cluster, f"the upgrade of {names}")


def check_rebuild(cluster: Cluster, is_control: bool) -> None:
    launcher = fleet_harness.LAUNCHER
    fleet_harness.LAUNCHER = launcher if is_control else Path(sys.argv[1]).absolute()
    cluster.configure_nodes()
    cluster.start_cluster()
    client = cluster.start_client({})
    client.require_success("start-load", "before", "3", "20")
    time.sleep(3)
    first_epoch = cluster.get_status()["saved_epoch"]
    first_contents = cluster.restore_contents(first_epoch)
    fleet_harness.LAUNCHER = launcher
    for name in cluster.list_nodes("standby"):
        restart_nodes(cluster, name)
    restart_nodes(cluster, "coordinator-0", *cluster.list_nodes("agent", "standin"))

    cluster.kill_nodes(*SOURCE_NODES)
    client._process.kill()
    for name in SOURCE_NODES:
        shutil.rmtree(cluster.get_data_directory(name))
    cluster.start_nodes(*SOURCE_NODES)
    require_setup(wait_until(lambda: any(source["diverged"] for source in cluster.get_status()["sources"]), 60, 1),
                  "the empty source did not diverge")
    cluster.get_table(SOURCE_NODES[0])["address"] = cluster.allocate_address()
    write_config(cluster.config_path, cluster.config)
    new_config = copy.deepcopy(cluster.config) | {"control_directory": str(cluster.directory / "new-host/control")}
    for name in SOURCE_NODES:
        cluster.get_table(name, new_config).update(data_directory=f"new-host/{name}", http_address=cluster.allocate_address())
    new_config_path = cluster.directory / "new-host.toml"
    write_config(new_config_path, new_config)
    print_progress(cluster.require_report("restore", "--source", SOURCE_NODES[0], config_path=new_config_path))
    cluster.start_nodes(*SOURCE_NODES, config_path=new_config_path, suffix="-new")
    await_new_cuts(cluster, "the rebuild")
    print_progress(cluster.run_launcher("status", "--config", cluster.config_path).stdout)
    for name in ("coordinator-1", "coordinator-2"):
        restart_nodes(cluster, name)
    restart_nodes(cluster, SOURCE_NODES[1])

    writer = cluster.start_client({})
    writer.require_success("pay", "pay/after")
    time.sleep(5)
    contents = cluster.restore_contents("latest")
    lost_keys = [key for key in [*cluster.read_history().saved_epochs, "pay/after"] if not is_payment_complete(contents, key)]
    print_progress(f"{len(cluster.read_history().saved_epochs)} confirmed payments; lost: {lost_keys}; "
                   f"unclosed: {list_unclosed_payments(contents)}")
    if lost_keys or cluster.restore_contents(first_epoch) != first_contents:
        raise FaultDetected(f"the payments {lost_keys} are lost, or cut {first_epoch} has changed")


run_check(check_rebuild)
