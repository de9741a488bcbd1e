#!/usr/bin/env python3
"""KB2104: a failover host promotes a warm copy that was damaged after the host opened it.

One bit of an object flips in the warm copy, while all standbys stay intact. The control flips none.
"""
import os
import time
from pathlib import Path

from fleet_harness import Cluster, FaultDetected, print_progress, require_setup, run_check, wait_until
from fault_harness import flip_bit


def check_promotion(cluster: Cluster, is_control: bool) -> None:
    cluster.configure_nodes(failover_count=1)
    cluster.start_cluster()
    cluster.start_nodes("standby-host-0")
    client = cluster.start_client()
    content = os.urandom(1 << 20)
    (cluster.directory / "receipt").write_bytes(content)
    cluster.require_saved(client.require_success("upload", "receipt", cluster.directory / "receipt"))
    pattern = content[500_000:500_032]
    copy_directory = cluster.get_data_directory("standby-host-0") / "copy"

    def list_object_files() -> list[Path]:
        return [path for path in copy_directory.rglob("*") if path.is_file() and pattern in path.read_bytes()]

    require_setup(wait_until(list_object_files, 90, 1), "the warm copy did not receive the object")
    time.sleep(5)
    for path in [] if is_control else list_object_files():
        flip_bit(path, path.read_bytes().find(pattern))
    cluster.require_report("promote", "--dry-run")
    cluster.kill_nodes(*cluster.list_nodes("standin", "agent", "coordinator"))
    promoted_path = Path(cluster.require_report("promote")["config"])
    require_setup(wait_until(lambda: client.require_success("get-timeline") == "2", 15), "no client of timeline 2")
    response = client.run_request("get-object-size", "receipt", timeout_s=30)
    verdict = cluster.run_command("wait", "--token", client.require_success("put", "0", "after-promotion"),
                                  "--timeout", "60s", config_path=promoted_path)
    print_progress(cluster.run_launcher("status", "--config", promoted_path).stdout)
    if response.value != str(len(content)) or verdict.exit_code != 0:
        raise FaultDetected(f"promote exited 0; the get of a confirmed object returns {response.value}; a wait of 60 s "
                            f"on the new timeline exits {verdict.exit_code}")


run_check(check_promotion)
