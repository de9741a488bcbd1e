#!/usr/bin/env python3
"""KB2105: the dependent writes omit those that depend on a later log than that of the selected cut.

objects-0 is rebuilt and acknowledged, and takes one receipt. It is then rebuilt with --cut from before the first
rebuild, which loses that receipt but keeps its rows and message. The control omits the first rebuild.
"""
import json
import shutil
import time
from pathlib import Path

from fleet_harness import Cluster, FaultDetected, print_progress, require_setup, run_check, wait_until

SOURCE_NODES = ("objects-0", "agent-objects-0")


def rebuild_source(cluster: Cluster, *options: object) -> dict[str, object]:
    cluster.kill_nodes(*SOURCE_NODES)
    for name in SOURCE_NODES:
        shutil.rmtree(cluster.get_data_directory(name))
    report = cluster.require_report("restore", "--source", "objects-0", "--timeout", "60s", *options)
    cluster.start_nodes(*SOURCE_NODES)
    require_setup(wait_until(lambda: cluster.run_command(
        "restore", "--cut", "latest", "--dry-run", "--accept-flagged", "--output", "unused").parse_json().get("breaks"), 120, 1),
        "the backup did not resume with flagged cuts")
    return dict(report["dependents"])


def count_lines(path: Path, key: str) -> int:
    return sum(json.loads(line)["key"] == key for line in path.read_text().splitlines())


def check_dependents(cluster: Cluster, is_control: bool) -> None:
    cluster.configure_nodes()
    cluster.start_cluster()
    client = cluster.start_client({})
    cluster.require_saved([client.require_success("pay", f"pay/{index}") for index in range(20)][-1])
    time.sleep(1)
    epoch = cluster.get_status()["saved_epoch"]
    if not is_control:
        rebuild_source(cluster)
        cluster.require_report("acknowledge")
    client = cluster.start_client({})
    cluster.require_saved(client.require_success("pay", "pay/dependent"))
    report = rebuild_source(cluster, "--cut", epoch)
    later_report = cluster.require_report("dependents", "--source", "objects-0", "--cut", epoch, "--output", "later.jsonl")
    contents = cluster.scan_production(cluster.start_client({}))
    counts = [contents[service, "pay/dependent"] for service in ("objects", "database", "queue")]
    require_setup(counts == [0, 2, 1], f"production has {counts} of the payment's object, rows and message")
    line_counts = [count_lines(cluster.directory / str(each["file"]), "pay/dependent") for each in (report, later_report)]
    print_progress(report, later_report)
    if line_counts != [3, 3] and not (report["problems"] and later_report["problems"]):
        raise FaultDetected(f"2 rows and 1 message have lost their receipt; the rebuild lists {line_counts[0]} of them, "
                            f"and 'dependents' {line_counts[1]}, without a problem")


run_check(check_dependents)
