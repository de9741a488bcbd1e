#!/usr/bin/env python3
"""KB2361: a standby that `recover` omitted returns, and the standbys with the real promotion exclude themselves.

While standby-2 is down, its peers reboot, and need `recover`. standby-0 then fails, standby-1 loses its
disk, and standby-2 returns. After `recover --without standby-0` and the only promotion, standby-0 returns.
With --paused the primary runs until standby-0 fails, which is paused instead of killed. The control omits the reboot.
"""
import shutil
import signal
import sys
import time

from recovery_support import (STANDBYS, PromiseCluster, check_promise, describe_result, describe_standbys, print_progress,
                              promote_and_save_row, reboot_and_recover, recover_group, run_checks, start_standbys)


def check_return(cluster: PromiseCluster, is_control: bool) -> None:
    is_paused = "--paused" in sys.argv
    primary_nodes = cluster.list_nodes("agent", "coordinator", "standin")
    cluster.start_cluster()
    cluster.save_row(cluster.start_client(), "first-primary")
    if not is_paused:
        cluster.stop_nodes(*primary_nodes)
        time.sleep(1)
    cluster.stop_nodes("standby-2")
    if not is_control:
        reboot_and_recover(cluster, "standby-2")
        time.sleep(3)
    if is_paused:
        cluster.await_new_cuts()
        cluster.stop_nodes(*primary_nodes)
        cluster.signal_nodes(signal.SIGSTOP, "standby-0")
    else:
        cluster.stop_nodes("standby-0")
    cluster.reboot_host("standby-1")
    shutil.rmtree(cluster.get_data_directory("standby-1"))
    start_standbys(cluster, "standby-1", "standby-2")
    recover_group(cluster, "standby-0")
    config_path, _ = promote_and_save_row(cluster, "after-recover")

    if is_paused:
        cluster.signal_nodes(signal.SIGCONT, "standby-0")
    else:
        start_standbys(cluster, "standby-0")
    time.sleep(8)
    states = describe_standbys(cluster, config_path)
    for name in STANDBYS:
        print_progress(f"{name}: {states.get(name)}")
    check_promise("RC4, RC5", states and not any("has dropped" in states[name] for name in STANDBYS[1:]),
                  "standby-1 and standby-2 must stay members")
    output_directory = cluster.allocate_output_directory()
    result = cluster.run_with_config(config_path, "restore", "--cut", "latest", "--output", output_directory)
    keys = sorted(cluster.dump_records(output_directory)) if result.exit_code == 0 else []
    check_promise("B3, C4", "after-recover" in keys, f"the newest cut has {keys}: {describe_result(result)}")


run_checks(check_return)
