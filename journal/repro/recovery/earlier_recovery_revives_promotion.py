#!/usr/bin/env python3
"""KB2363: after an earlier `recover`, a returning standby's forgotten promotion still deletes confirmed cuts.

While standby-2 is down, its peers reboot, recover and promote. standby-0 then fails and standby-1 loses its disk, so
`recover --without standby-0` forgets that promotion, and the first primary continues. The two standbys' processes
restart, one at a time, before standby-0 returns. The control omits the first reboot and recovery.
"""
import shutil
import time

from recovery_support import (STANDBYS, PromiseCluster, check_promise, describe_result, describe_standbys, print_progress,
                              reboot_and_recover, recover_group, run_checks, start_standbys)


def check_return(cluster: PromiseCluster, is_control: bool) -> None:
    primary_nodes = cluster.list_nodes("agent", "coordinator", "standin")
    cluster.start_cluster()
    client = cluster.start_client()
    cluster.save_row(client, "first-primary")
    cluster.stop_nodes(*primary_nodes)
    time.sleep(1)
    cluster.stop_nodes("standby-2")
    if not is_control:
        reboot_and_recover(cluster, "standby-2")
    cluster.require_report("promote", "--no-start", "--output", cluster.allocate_output_directory())
    cluster.stop_nodes("standby-0")
    cluster.reboot_host("standby-1")
    shutil.rmtree(cluster.get_data_directory("standby-1"))
    start_standbys(cluster, "standby-1", "standby-2")
    recover_group(cluster, "standby-0")
    cluster.start_nodes(*primary_nodes)
    cluster.await_new_cuts()
    for name in STANDBYS[1:]:
        cluster.stop_nodes(name)
        start_standbys(cluster, name)
        cluster.await_new_cuts()
    token, epoch = cluster.save_row(client, "after-recover")
    print_progress(f"a wait confirmed the row after-recover in cut {epoch}")

    start_standbys(cluster, "standby-0")
    time.sleep(8)
    print_progress(f"{describe_standbys(cluster, cluster.config_path)}; wait: {cluster.request_wait(1, token)}")
    output_directory = cluster.allocate_output_directory()
    result = cluster.run_command("restore", "--cut", str(epoch), "--output", output_directory)
    keys = sorted(cluster.dump_records(output_directory)) if result.exit_code == 0 else []
    check_promise("B3, C4, RC4", "after-recover" in keys, f"cut {epoch} has {keys}: {describe_result(result)}")


run_checks(check_return)
