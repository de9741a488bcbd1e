#!/usr/bin/env python3
"""Promotes between two regions of failover hosts under load, with faults during each promotion.

Usage: run_fleet_faults.py [--control] STEP... A step is unplanned, planned, rewind or undo. --control injects no
fault. After each step, production must be causally closed, and must have every payment that the step promises to keep.
"""
import json
import os
import random
import signal
import sys
import time
from pathlib import Path

from fleet_harness import (LAUNCHER, Cluster, FaultDetected, is_payment_complete, list_unclosed_payments, print_progress,
                           require_setup, run_check, signal_descendants, wait_until)

SEED = int(os.environ.get("SEED", random.randrange(10**6)))
RANDOM = random.Random(SEED)


def inject_fault(cluster: Cluster, arguments: list[object], config_path: Path, hosts: list[str]) -> None:
    """Starts promote, injects one fault, and kills the command unless it ends soon."""
    command = cluster.spawn_process("promote", LAUNCHER, *arguments, "--config", config_path)
    time.sleep(RANDOM.uniform(0.8, 4))
    fault = RANDOM.choice(["kill-controller", "kill-machine", "pause-machine", "kill-standby", "kill-command"])
    host, standby = RANDOM.choice(hosts), RANDOM.choice(cluster.list_nodes("standby"))
    print_progress(f"fault {fault} ({host}, {standby}); promote has exited: {command.poll()}")
    if fault == "kill-controller":
        cluster.processes[host].kill()
        cluster.processes[host].wait()
        cluster.start_nodes(host)
    elif fault == "kill-machine":
        cluster.signal_machine(signal.SIGKILL, host)
        time.sleep(RANDOM.choice([0.5, 13]))
        cluster.start_nodes(host)
    elif fault == "pause-machine":
        cluster.signal_machine(signal.SIGSTOP, host)
        time.sleep(RANDOM.choice([2, 14]))
        cluster.signal_machine(signal.SIGCONT, host)
    elif fault == "kill-standby":
        cluster.kill_nodes(standby)
        time.sleep(2)
        cluster.start_nodes(standby)
    if fault != "kill-command":
        time.sleep(RANDOM.uniform(0, 3))
    command.kill()
    command.wait()


def check_promotions(cluster: Cluster, is_control: bool) -> None:
    print_progress(f"SEED={SEED}")
    cluster.configure_nodes(2, 2)
    cluster.start_cluster()
    cluster.start_nodes(*cluster.list_nodes("host"))
    client = cluster.start_client()
    config_path, timeline, region = cluster.config_path, 1, "primary"
    dropped_keys: set[str] = set()
    final_epoch = 0
    for step in (argument for argument in sys.argv[1:] if argument != "--control"):
        client.require_success("start-load", f"s{timeline}", "3", "20")
        time.sleep(3)
        earlier_epoch = cluster.require_saved(client.require_success("pay", f"mark/{timeline}"), config_path)
        time.sleep(3)
        region = "standby" if timeline == 1 else RANDOM.choice(["standby", "primary"])
        arguments: list[object] = ["promote", "--to", region]
        if step == "unplanned":
            if timeline == 1:
                cluster.kill_nodes(*cluster.list_nodes("standin", "agent", "coordinator"))
        else:
            arguments.append("--planned")
        cut = {"rewind": earlier_epoch, "undo": final_epoch}.get(step)
        if cut:
            arguments += ["--cut", cut]
            expected_contents = cluster.restore_contents(cut, config_path)
        print_progress(f"step {step}: {arguments}")
        if not is_control:
            inject_fault(cluster, arguments, config_path, cluster.list_hosts(region))
        for _ in range(3):
            result = cluster.run_command(*arguments, config_path=config_path)
            print_progress(f"promote exited {result.exit_code}: {' '.join(result.stdout.split())[:500]} {result.stderr}")
            if result.exit_code == 0:
                break
        else:
            raise FaultDetected(f"three repeated promotions failed: {result.stderr}")
        report = result.parse_json()
        if timeline == 1:
            cluster.kill_nodes(*cluster.list_nodes("standin", "agent", "coordinator"))
        timeline, config_path, final_epoch = report["timeline"], Path(report["config"]), report["final_epoch"]
        if not wait_until(lambda: client.require_success("get-timeline") == str(timeline), 15):
            raise FaultDetected(f"the FailoverClient did not find timeline {timeline}")
        time.sleep(2)
        require_setup(client.run_request("stop-load", timeout_s=90).is_ok, "the load did not stop")
        contents, history = cluster.scan_production(client), cluster.read_history()
        if unclosed_keys := list_unclosed_payments(contents):
            raise FaultDetected(f"timeline {timeline} has unclosed payments: {unclosed_keys[:5]}")
        missing_keys = {key for key in history.timelines if not is_payment_complete(contents, key)}
        new_keys = {key for key in missing_keys - dropped_keys}
        if cut:
            listed_keys = {json.loads(line)["key"]
                           for line in (cluster.directory / report["dropped_writes"]["file"]).read_text().splitlines()}
            forbidden_keys = {key for key in new_keys if is_payment_complete(expected_contents, key)}
            if (unlisted_keys := new_keys - listed_keys) and not report["dropped_writes"]["problems"]:
                raise FaultDetected(f"the list of dropped writes lacks {sorted(unlisted_keys)[:5]}")
            if lost := expected_contents - contents:
                raise FaultDetected(f"timeline {timeline} lacks writes of cut {cut}: {list(lost)[:5]}")
            if extra := [entry for entry in contents - expected_contents
                         if history.timelines.get(entry[1], timeline) < timeline]:
                raise FaultDetected(f"timeline {timeline} has writes from after cut {cut}: {extra[:5]}")
        else:
            forbidden_keys = new_keys if step == "planned" else new_keys & history.saved_epochs.keys()
        forbidden_keys |= {key for key in missing_keys if history.timelines[key] == timeline}
        if forbidden_keys:
            raise FaultDetected(f"timeline {timeline} lacks {len(forbidden_keys)}: {sorted(forbidden_keys)[:5]}")
        dropped_keys = missing_keys
        if not wait_until(lambda: cluster.run_command("wait", "--token", client.require_success("put", "0", "probe"),
                                                      "--timeout", "5s", config_path=config_path).exit_code == 0, 150):
            raise FaultDetected(f"the backup of timeline {timeline} did not resume: {cluster.get_status(config_path)}")
        difference = (restored := cluster.restore_contents("latest", config_path)) - contents + (contents - restored)
        if set(difference) - {("database", "probe")}:
            raise FaultDetected(f"the newest cut differs from idle production: {list(difference)[:5]}")
        kept_keys = sorted(history.timelines.keys() - missing_keys)
        ordered_keys = [key for key in history.timelines if key in missing_keys]
        for key in ordered_keys[:1] + ordered_keys[-1:] + RANDOM.sample(ordered_keys, min(2, len(ordered_keys))) \
                + RANDOM.sample(kept_keys, 2):
            verdict = cluster.run_command("wait", "--token", history.tokens[key], "--timeout", "5s", config_path=config_path)
            if verdict.exit_code == 0 and key in missing_keys:
                raise FaultDetected(f"wait confirms the dropped payment {key}: {verdict.stdout}")
            if verdict.exit_code != 0 and key not in missing_keys:
                print_progress(f"wait refuses the kept payment {key}: {' '.join(verdict.stdout.split())}")
        print_progress(f"timeline {timeline}: {len(history.timelines)} acknowledged, {len(history.saved_epochs)} "
                       f"confirmed, {len(missing_keys)} dropped")
    signal_descendants(signal.SIGKILL)


run_check(check_promotions)
