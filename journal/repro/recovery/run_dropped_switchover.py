#!/usr/bin/env python3
"""KB2522: a dropped planned switchover must not seal production, and a valid one must keep it sealed.

standby-2 misses the switchover, and standby-1 loses its disk. `recover --without standby-0` drops the switchover, and
standby-0 then returns. The control omits the recovery, and expects the former primary to stay sealed.
"""
import collections
import shutil
import time

from recovery_support import (STANDBYS, PromiseCluster, check_promise, describe_standbys, recover_group, require_setup,
                              run_checks, start_standbys)
from promise_support import Client, wait_until


def count_write_results(client: Client, duration_s: float) -> collections.Counter[str]:
    counts: collections.Counter[str] = collections.Counter()
    deadline = time.monotonic() + duration_s
    while time.monotonic() < deadline:
        counts[client.run_request("put", "probe", b"1").code] += 1
        time.sleep(0.02)
    return counts


def check_seal(cluster: PromiseCluster, is_control: bool) -> None:
    cluster.start_cluster()
    client = cluster.start_client()
    cluster.save_row(client, "first")
    cluster.stop_nodes("standby-2")
    cluster.require_report("promote", "--planned", "--no-start", "--output", cluster.allocate_output_directory())
    cluster.stop_nodes("standby-0")
    cluster.reboot_host("standby-1")
    shutil.rmtree(cluster.get_data_directory("standby-1"))
    start_standbys(cluster, "standby-1", "standby-2")
    counts = count_write_results(client, 6)
    check_promise("seal without recovery", "OK" not in counts, counts)
    if is_control:
        cluster.start_nodes("standby-0")
        counts = count_write_results(client, 20)
        check_promise("seal after the return", "OK" not in counts, counts)
        return
    recover_group(cluster, "standby-0")
    require_setup(wait_until(lambda: client.run_request("put", "probe", b"1").is_ok, 40), "production stayed sealed")
    cluster.await_new_cuts()
    cluster.start_nodes("standby-0")
    counts = count_write_results(client, 20)
    check_promise("B5 after the return", set(counts) == {"OK"}, f"{counts} {describe_standbys(cluster, cluster.config_path)}")
    cluster.stop_nodes("standby-1")
    counts = count_write_results(client, 5)
    cluster.stop_nodes("standby-0")
    cluster.start_nodes("standby-0")
    counts += count_write_results(client, 20)
    check_promise("B5 after a restart while standby-1 is down", set(counts) == {"OK"}, counts)
    cluster.start_nodes(STANDBYS[1])
    cluster.await_new_cuts()
    cluster.save_row(client, "last")


run_checks(check_seal)
