#!/usr/bin/env python3
"""KB2101: `restore --source` keeps the data of an earlier rebuild that was never started.

The source's host fails, an operator rebuilds the source on a new host, and the original returns first. Later it
fails permanently, and the operator runs the same command again. The control deletes the first result before that.
"""
import copy
import shutil

from fleet_harness import Cluster, FaultDetected, print_progress, require_setup, run_check, wait_until, write_config

SOURCE_NODES = ("database-0", "agent-database-0")


def check_rebuild(cluster: Cluster, is_control: bool) -> None:
    cluster.configure_nodes()
    cluster.start_cluster()
    client = cluster.start_client({})
    cluster.require_saved(client.require_success("put", "0", "before-outage"))

    new_config = copy.deepcopy(cluster.config) | {"control_directory": str(cluster.directory / "new-host/control")}
    for name in SOURCE_NODES:
        cluster.get_table(name, new_config)["data_directory"] = f"new-host/{name}"
    new_config_path = cluster.directory / "new-host.toml"
    write_config(new_config_path, new_config)

    cluster.kill_nodes(*SOURCE_NODES)
    first = cluster.require_report("restore", "--source", "database-0", "--timeout", "60s", config_path=new_config_path)
    cluster.start_nodes(*SOURCE_NODES)
    confirmed_epoch = cluster.require_saved(client.require_success("put", "0", "confirmed"))
    print_progress(f"first rebuild at epoch {first['epoch']}; a wait confirmed a row in cut {confirmed_epoch}")

    cluster.kill_nodes(*SOURCE_NODES)
    if is_control:
        shutil.rmtree(cluster.directory / "new-host")
    second = cluster.run_command("restore", "--source", "database-0", "--timeout", "60s", config_path=new_config_path)
    print_progress(f"second rebuild exited {second.exit_code}: {second.stdout} {second.stderr}")
    if second.exit_code == 2 and "new-host" in second.stderr and not is_control:
        return
    require_setup(second.exit_code == 0, f"the second rebuild failed: {second.stderr}")
    cluster.start_nodes(*SOURCE_NODES, config_path=new_config_path)
    require_setup(wait_until(lambda: cluster.get_status().get("saved_epoch", 0) > confirmed_epoch + 100, 120, 1),
                  f"the backup did not resume: {cluster.get_status()}")
    is_served = cluster.start_client({}).require_success("get", "0", "confirmed") == "true"
    is_backed_up = cluster.restore_contents("latest")["database", "confirmed"] == 1
    if not (is_served and is_backed_up):
        raise FaultDetected(f"restore --source exited 0 with epoch {second.parse_json()['epoch']}, although cut "
                            f"{confirmed_epoch} was confirmed; the confirmed row is in production: {is_served}, "
                            f"in the newest cut: {is_backed_up}")


run_check(check_rebuild)
