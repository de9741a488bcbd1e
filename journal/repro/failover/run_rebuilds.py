#!/usr/bin/env python3
"""Rebuilds random sources under load, and checks production, the dependent writes, the flags and the waits.

Usage: run_rebuilds.py [--control] VARIANT... A variant is host (all of a host is lost), disk (the agent keeps running),
empty (the service restarts empty first), old (it restarts from an old disk first), cut (rebuilds from an older cut)
or two (both databases are lost). --control uses only the variant host.
"""
import json
import random
import shutil
import signal
import sys
import time

from fleet_harness import (Cluster, FaultDetected, list_unclosed_payments, print_progress, require_setup, run_check,
                           run_setup_command, signal_descendants, wait_until)


def check_rebuilds(cluster: Cluster, is_control: bool) -> None:
    cluster.configure_nodes()
    cluster.start_cluster()
    client = cluster.start_client()
    for index, variant in enumerate(["host"] if is_control else sys.argv[1:]):
        sources = ["database-0", "database-1"] if variant == "two" else [random.choice(cluster.list_nodes("standin"))]
        nodes = sources + ([] if variant == "disk" else [f"agent-{source}" for source in sources])
        print_progress(f"variant {variant}: {sources}")
        client.require_success("start-load", f"r{index}", "6", "5")
        time.sleep(2)
        earlier_epoch = cluster.require_saved(client.require_success("pay", f"mark/r{index}-0"))
        image = cluster.allocate_path("image")
        if variant == "old":
            image.mkdir()
            for name in nodes:
                signal_descendants(signal.SIGSTOP, f"--name {name} ")
            time.sleep(0.2)
            run_setup_command("cp", "-a", *map(cluster.get_data_directory, nodes), image)
            signal_descendants(signal.SIGCONT)
        time.sleep(4)
        if variant != "disk":
            signal_descendants(signal.SIGSTOP, f"--name agent-{sources[0]} ")
            time.sleep(0.5)
        cluster.kill_nodes(*nodes)
        for name in nodes:
            shutil.rmtree(cluster.get_data_directory(name))
        if variant in ("old", "empty"):
            for name in nodes if variant == "old" else []:
                (image / name).rename(cluster.get_data_directory(name))
            cluster.start_nodes(*nodes)
            require_setup(wait_until(lambda: cluster.get_status().get("state") == "diverged", 60, 1), "not diverged")
            cluster.kill_nodes(sources[0])
            nodes = sources
            if variant == "old":
                shutil.rmtree(cluster.get_data_directory(sources[0]))
        confirmed_keys = set(cluster.read_history().saved_epochs)
        options = ["--cut", earlier_epoch] if variant == "cut" else []
        reports = {source: cluster.require_report("restore", "--source", source, "--timeout", "40s", *options)
                   for source in sources}
        print_progress({source: (report["epoch"], report["dependents"]["write_count"], report["dependents"]["problems"])
                        for source, report in reports.items()})
        cluster.start_nodes(*nodes)
        time.sleep(5)
        # An agent exits if its service's directory is replaced, and a supervisor restarts it.
        cluster.start_nodes(*(name for name in cluster.list_nodes("agent") if cluster.processes[name].poll() is not None))
        newest_epoch = max(report["epoch"] for report in reports.values())
        if not wait_until(lambda: (status := cluster.get_status()).get("saved_epoch", 0) > newest_epoch + 60
                          and (status.get("age_ms") or 1e9) < 3000 and status["state"] != "diverged", 90, 1):
            raise FaultDetected(f"the backup did not resume: {cluster.get_status()}")
        time.sleep(2)
        require_setup(client.run_request("stop-load", timeout_s=90).is_ok, "the load did not stop")
        time.sleep(5)
        contents, history = cluster.scan_production(client), cluster.read_history()
        listed_keys: set[tuple[str, str]] = set()
        for source, report in reports.items():
            path = cluster.allocate_path("dependents")
            result = cluster.run_command("dependents", "--source", source, "--cut", report["epoch"], "--output", path)
            print_progress(f"dependents exited {result.exit_code}: {result.parse_json().get('problems')} {result.stderr}")
            listed_keys |= {(line["service"], line["key"]) for line in map(json.loads, path.read_text().splitlines())}
        counts = {key: (contents["objects", key], contents["database", key], contents["queue", key])
                  for key in {*history.timelines, *(key for _, key in contents)} if f"/r{index}-" in key}
        damaged_keys = {key for key in history.timelines if counts.get(key, (1, 2, 1)) != (1, 2, 1)}
        unclosed_keys = [key for key in list_unclosed_payments(contents) if key in counts]
        print_progress(f"{len(counts)} payments, {len(damaged_keys)} damaged, {len(unclosed_keys)} unclosed, "
                       f"{len(listed_keys)} listed")
        if variant != "cut" and (lost_keys := damaged_keys & (confirmed_keys | history.saved_epochs.keys())):
            raise FaultDetected(f"confirmed payments are lost: {[(key, counts[key]) for key in lost_keys][:5]}")
        lost_service = cluster.get_table(sources[0])["service"]
        for key in unclosed_keys:
            dependent_services = ["database", "queue"] if not counts[key][0] else ["database"] * (counts[key][1] == 1) + ["queue"]
            for service in dependent_services:
                if contents[service, key] and (service, key) not in listed_keys:
                    print_progress(f"UNLISTED {service} {key} {counts[key]} after the loss of {lost_service}")
        if unclosed_keys and cluster.run_command("restore", "--cut", "latest", "--dry-run", "--output",
                                                 cluster.allocate_path()).exit_code == 0:
            raise FaultDetected("the newest cut is unclosed and not flagged")
        cluster.require_report("acknowledge")
        cluster.require_saved(client.require_success("put", "0", "probe"))
        for key in random.sample(sorted(damaged_keys), min(3, len(damaged_keys))):
            if cluster.run_command("wait", "--token", history.tokens[key], "--timeout", "3s").exit_code == 0:
                raise FaultDetected(f"wait confirms the lost payment {key}")
        restored = cluster.restore_contents("latest")
        if difference := set((restored - contents) + (contents - restored)) - {("database", "probe")}:
            raise FaultDetected(f"the newest cut differs from idle production: {list(difference)[:5]}")


run_check(check_rebuilds)
