#!/usr/bin/env python3
"""KB18: a returning standby must replace the deltas of a history that `recover` has forgotten.

Only standby-0 stores the row "forgotten". The primary region is rolled back, and the other standbys recover without it.
After its return and a restart, standby-0 alone must restore the same rows as its peers. The control writes no such row.
"""
import os
import subprocess
import time

from recovery_support import (STANDBYS, PromiseCluster, check_promise, describe_result, describe_status, print_progress,
                              reboot_and_recover, require_setup, run_checks, start_standbys, stop_client)
from promise_support import list_files


def restore_keys(cluster: PromiseCluster, epoch: int) -> list[str] | str:
    output_directory = cluster.allocate_output_directory()
    result = cluster.run_command("restore", "--cut", str(epoch), "--accept-flagged", "--output", output_directory)
    return sorted(cluster.dump_records(output_directory)) if result.exit_code == 0 else describe_result(result)


def drop_inbound_data(cluster: PromiseCluster, names: list[str]) -> None:
    """Drops packets with a payload, so that the agents still receive acknowledgements and keep sending frames."""
    lines = subprocess.run(["ss", "-Htnp"], capture_output=True, text=True, check=True).stdout.splitlines()
    ports = {line.split()[3].rpartition(":")[2] for line in lines
             if any(f"pid={cluster.get_process_id(name)}," in line for name in names)}
    rule = f"tcp dport {{ {', '.join(ports)} }} ip length > 64 drop"
    subprocess.run(["nft", "-f", "-"], text=True, check=True,
                   input=f"table ip one_way {{\nchain input {{\ntype filter hook input priority 0;\n{rule}\n}}\n}}\n")


def check_return(cluster: PromiseCluster, is_control: bool) -> None:
    primary_nodes = cluster.list_nodes("agent", "coordinator", "standin")
    cluster.start_cluster()
    client = cluster.start_client()
    cluster.save_row(client, "first")
    snapshot = {cluster.get_data_directory(name): cluster.allocate_output_directory() for name in primary_nodes}
    drop_inbound_data(cluster, STANDBYS[1:])
    # The services are idle, and a pause would cause elections, so the copies are taken while the nodes run.
    for copier in [subprocess.Popen(["cp", "-a", directory, copy_directory]) for directory, copy_directory in snapshot.items()]:
        copier.wait()
    value = os.urandom(200)
    if not is_control:
        client.require_success("put", "forgotten", value)
    time.sleep(3)
    holders = [name for name in STANDBYS if any(value in path.read_bytes() for path in list_files(cluster.get_data_directory(name)))]
    require_setup(is_control or holders == ["standby-0"], f"the standbys {holders} store the row")
    cluster.stop_nodes(*STANDBYS[1:])
    stop_client(client)
    for host in {cluster.hosts[name] for name in primary_nodes}:
        cluster.reboot_host(host)
    cluster.reboot_host("standby-0")
    subprocess.run(["nft", "delete", "table", "ip", "one_way"], check=True)
    cluster.revert_snapshot(snapshot)
    reboot_and_recover(cluster, "standby-0")
    first_epoch = cluster.await_status(lambda status: True)["saved_epoch"]
    cluster.start_nodes(*primary_nodes)
    cluster.await_new_cuts(45)
    _, last_epoch = cluster.save_row(cluster.start_client(), "second")
    intervals = cluster.list_cuts()["restorable"]
    print_progress(f"cut {first_epoch} was the newest at the recovery; restorable: {intervals}")
    saved_epochs = [epoch for interval in intervals for epoch in range(interval["first"], interval["last"] + 1)
                    if first_epoch < epoch <= last_epoch]
    require_setup(len(saved_epochs) > 25, f"too few cuts: {intervals}")
    epochs = [saved_epochs[8], saved_epochs[20], last_epoch]
    expected_keys = [restore_keys(cluster, epoch) for epoch in epochs]

    start_standbys(cluster, "standby-0")
    time.sleep(8)
    cluster.stop_nodes("standby-0")
    start_standbys(cluster, "standby-0")
    time.sleep(5)
    print_progress(f"{cluster.read_log('standby-0').count('does not continue the preceding')} links were discarded; "
                   f"{describe_status(cluster.fetch_status())}")
    cluster.stop_nodes(*STANDBYS[1:])
    actual_keys = [restore_keys(cluster, epoch) for epoch in epochs]
    check_promise("B3", actual_keys == expected_keys, f"cuts {epochs} had {expected_keys}, and standby-0 restores {actual_keys}")


run_checks(check_return)
