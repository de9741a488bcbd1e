#!/usr/bin/env python3
"""KB2103: after a rebuild on a new host, the former host's agent keeps the source, and the backup does not resume.

The operator follows the guide, which stops only the former service. The control also stops the former agent.
"""
import copy
import time

from fleet_harness import Cluster, FaultDetected, print_progress, run_check, wait_until, write_config

SOURCE_NODES = ("objects-0", "agent-objects-0")


def check_rebuild(cluster: Cluster, is_control: bool) -> None:
    cluster.configure_nodes()
    cluster.start_cluster()
    cluster.require_saved(cluster.start_client({}).require_success("pay", "pay/before"))
    cluster.kill_nodes(*SOURCE_NODES[:2 if is_control else 1])

    cluster.get_table("objects-0")["address"] = cluster.allocate_address()
    write_config(cluster.config_path, cluster.config)
    new_config = copy.deepcopy(cluster.config) | {"control_directory": str(cluster.directory / "new-host/control")}
    for name in SOURCE_NODES:
        cluster.get_table(name, new_config).update(data_directory=f"new-host/{name}", http_address=cluster.allocate_address())
    new_config_path = cluster.directory / "new-host.toml"
    write_config(new_config_path, new_config)
    result = cluster.run_launcher("restore", "--source", "objects-0", "--timeout", "60s", "--config", new_config_path)
    print_progress(f"the rebuild exited {result.exit_code}: {result.stdout} {result.stderr}")
    if result.exit_code == 2 and "agent" in result.stderr and not is_control:
        return
    cluster.start_nodes(*SOURCE_NODES, config_path=new_config_path, suffix="-new")
    cluster.start_client({}).require_success("put-object", "after-rebuild")
    time.sleep(15)
    if not wait_until(lambda: cluster.restore_contents("latest")["objects", "after-rebuild"], 45, 5):
        status = cluster.get_status()
        print_progress(cluster.run_launcher("status", "--config", cluster.config_path).stdout)
        exit_code = cluster.run_command("status", "--max-age", "2s").exit_code
        raise FaultDetected(f"60 s after an acknowledged write to the rebuilt source, the newest cut lacks it; status is "
                            f"{status['state']} with age_ms {status['age_ms']}, and status --max-age exits {exit_code}")


run_check(check_rebuild)
