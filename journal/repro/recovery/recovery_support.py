"""Adds the shared harnesses to sys.path, and provides the steps that the scripts on returning standbys share."""
import os
import subprocess
import sys
from pathlib import Path

sys.dont_write_bytecode = True
sys.path.insert(0, str(Path(os.environ.get("CROSSCUT_REPRO", "../shared/repro")).resolve() / "promises"))
from promise_support import (LAUNCHER, STANDBYS, PromiseCluster, check_promise, describe_result,  # noqa: E402,F401
                             describe_status, format_toml, print_progress, require_setup, run_checks, stop_client)


def start_standbys(cluster: PromiseCluster, *names: str) -> None:
    cluster.start_nodes(*names)
    for name in names:
        cluster.wait_for_startup(name, 60)


def recover_group(cluster: PromiseCluster, absent_name: str) -> None:
    print_progress(cluster.require_report("recover", "--without", absent_name))


def reboot_and_recover(cluster: PromiseCluster, absent_name: str) -> None:
    """Reboots the other two standbys with intact disks, and recovers them without absent_name."""
    names = [name for name in STANDBYS if name != absent_name]
    for name in names:
        cluster.reboot_host(name)
    start_standbys(cluster, *names)
    recover_group(cluster, absent_name)


def promote_and_save_row(cluster: PromiseCluster, key: str) -> tuple[Path, list[subprocess.Popen[str]]]:
    """Promotes, backs up the new timeline, and waits until the row key is saved. Returns its file and processes."""
    output_directory = cluster.allocate_output_directory()
    cluster.require_report("promote", "--no-start", "--output", output_directory)
    config_path = output_directory / "crosscut.toml"
    config = cluster.load_config(config_path) | {"control_directory": str(output_directory / "control"),
                                                 "standby": cluster.config["standby"]}
    config_path.write_text(format_toml(config))
    processes = [cluster._spawn_process(f"{key}-{table['name']}", [LAUNCHER, role, "--config", config_path, "--name", table["name"]])
                 for role in ("standin", "coordinator", "agent") for table in config[role]]
    client = cluster.start_client(config)
    require_setup(client.run_request("put", key, b"1", timeout_s=90).is_ok, "the promoted database took no write")
    token = client.export_token()
    stop_client(client)
    result = cluster.run_with_config(config_path, "wait", "--token", token, "--timeout", "60s")
    require_setup(result.exit_code == 0, describe_result(result))
    print_progress(f"a wait confirmed the row {key} in cut {result.parse_json()['epoch']}")
    return config_path, processes


def describe_standbys(cluster: PromiseCluster, config_path: Path) -> dict[str, str]:
    """Returns the state and the obstacle of each standby, from `crosscut status`."""
    result = cluster.run_with_config(config_path, "status")
    print_progress(f"status: {describe_result(result)}")
    return {node["name"]: f"{node['state']}: {node.get('obstacle')}"
            for node in result.parse_json().get("nodes", []) if node["name"] in STANDBYS}
