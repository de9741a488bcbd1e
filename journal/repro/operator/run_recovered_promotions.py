#!/usr/bin/env python3
"""Runs operator procedures on failover hosts under load, and checks confirmed payments, holds and closure after each.

Usage: run_recovered_promotions.py STEP... The steps are:
  recover:N  kills standby-N, reboots the others (needs root), and runs `recover --without`
  stop:N     kills standby-N
  return     starts the stopped standby, and requires that all three work
  erase:N    restarts standby-N with an empty directory
  hold       holds the newest cut
  unplanned, planned, rewind  promote to the other region
"""
import shutil
import sys
import time
import uuid
from pathlib import Path

sys.dont_write_bytecode = True
sys.path.insert(0, str(Path(__file__).resolve().parent.parent / "failover"))
from fleet_harness import (LAUNCHER, Cluster, FaultDetected, is_payment_complete, list_unclosed_payments, print_progress,  # noqa: E402
                           require_setup, run_check, wait_until)


class Procedures:
    def __init__(self, cluster: Cluster) -> None:
        self.cluster = cluster
        self.client = cluster.start_client()
        self.config_path = cluster.config_path
        self.timeline = 1
        self.stopped_names: set[str] = set()
        self.dropped_keys: set[str] = set()
        self.digests_by_held_epoch: dict[int, str] = {}

    def require_report(self, *arguments: object) -> dict:
        result = self.cluster.run_command(*arguments, config_path=self.config_path)
        if result.exit_code != 0:
            raise FaultDetected(f"{arguments} exited {result.exit_code}: {result.stderr} {self.describe_nodes()}")
        return result.parse_json()

    def describe_nodes(self) -> list[tuple]:
        return [(node["name"], node["state"], node.get("obstacle"))
                for node in self.cluster.get_status(self.config_path).get("nodes", [])
                if node["state"] not in ("up", "leader", "follower", "shipping")]

    def save_probe(self) -> int:
        return int(self.require_report("wait", "--token", self.client.require_success("put", "0", "probe"),
                                       "--timeout", "90s")["epoch"])

    def compute_digest(self, epoch: int) -> str:
        return str(self.require_report("restore", "--cut", epoch, "--output", self.cluster.allocate_path())["digest"])

    def run_stop(self, index: str) -> None:
        self.cluster.kill_nodes(f"standby-{index}")
        self.stopped_names.add(f"standby-{index}")

    def run_recover(self, index: str) -> None:
        names = self.cluster.list_nodes("standby")
        self.cluster.kill_nodes(*names)
        names.remove(f"standby-{index}")
        self.stopped_names = {f"standby-{index}"}
        for name in names:
            boot_id_path = self.cluster.allocate_path("boot-id")
            boot_id_path.write_text(f"{uuid.uuid4()}\n")
            self.cluster.spawn_process(
                name, "unshare", "--mount", "sh", "-c", 'mount --bind "$0" /proc/sys/kernel/random/boot_id && exec "$@"',
                boot_id_path, LAUNCHER, "standby", "--config", self.cluster.config_path, "--name", name)
        time.sleep(6)
        print_progress(self.require_report("recover", "--without", f"standby-{index}", "--timeout", "60s"))

    def run_return(self) -> None:
        self.cluster.start_nodes(*self.stopped_names)
        self.stopped_names.clear()
        if not wait_until(lambda: [node["state"] for node in self.cluster.get_status(self.config_path).get("nodes", [])
                                   if node["name"].startswith("standby")] == ["up"] * 3, 60, 2):
            raise FaultDetected(f"a standby does not work: {self.describe_nodes()}")

    def run_erase(self, index: str) -> None:
        self.run_stop(index)
        shutil.rmtree(self.cluster.get_data_directory(f"standby-{index}"))
        self.run_return()

    def run_hold(self) -> None:
        epoch = self.save_probe()
        self.require_report("cuts", "hold", epoch)
        self.digests_by_held_epoch[epoch] = self.compute_digest(epoch)

    def run_promotion(self, kind: str) -> None:
        cluster = self.cluster
        arguments: list[object] = ["promote", "--to", "standby" if self.timeline % 2 else "primary", "--timeout", "90s"]
        if kind == "rewind":
            confirmed_keys = set(cluster.read_history().saved_epochs)
            arguments += ["--cut", self.save_probe()]
            time.sleep(2)
        primary_nodes = cluster.list_nodes("standin", "agent", "coordinator")
        if kind != "unplanned":
            arguments.append("--planned")
        elif self.timeline == 1:
            cluster.kill_nodes(*primary_nodes)
        report = self.require_report(*arguments)
        cluster.kill_nodes(*primary_nodes)
        self.timeline, self.config_path = report["timeline"], Path(report["config"])
        require_setup(wait_until(lambda: self.client.require_success("get-timeline") == str(self.timeline), 30),
                      "the client did not follow")
        require_setup(self.client.run_request("stop-load", timeout_s=90).is_ok, "the load did not stop")
        contents, history = cluster.scan_production(self.client), cluster.read_history()
        if unclosed_keys := list_unclosed_payments(contents):
            raise FaultDetected(f"timeline {self.timeline} has unclosed payments: {unclosed_keys[:5]}")
        missing_keys = {key for key in history.timelines if not is_payment_complete(contents, key)}
        required_keys = confirmed_keys if kind == "rewind" else history.timelines if kind == "planned" else history.saved_epochs
        if lost_keys := (missing_keys - self.dropped_keys).intersection(required_keys):
            raise FaultDetected(f"timeline {self.timeline} lacks {sorted(lost_keys)[:5]}")
        self.dropped_keys = missing_keys
        print_progress(f"{len(history.timelines)} acknowledged, {len(history.saved_epochs)} confirmed, {len(missing_keys)} dropped")
        self.start_load()

    def start_load(self) -> None:
        self.client.require_success("start-load", f"t{self.timeline}", "2", "100")

    def check_holds(self) -> None:
        held_epochs = self.require_report("cuts", "list", "--limit", "1")["holds"]
        for epoch, digest in self.digests_by_held_epoch.items():
            if epoch not in held_epochs or self.compute_digest(epoch) != digest:
                raise FaultDetected(f"the held cut {epoch} has changed or is not in {held_epochs}")


def check_procedures(cluster: Cluster, is_control: bool) -> None:
    cluster.configure_nodes(1, 1)
    cluster.start_cluster()
    cluster.start_nodes(*cluster.list_nodes("host"))
    procedures = Procedures(cluster)
    procedures.start_load()
    for step in sys.argv[1:]:
        print_progress(f"step {step}")
        name, *operands = step.split(":")
        if name in ("unplanned", "planned", "rewind"):
            procedures.run_promotion(name)
        else:
            getattr(procedures, f"run_{name}")(*operands)
        procedures.save_probe()
    procedures.check_holds()


run_check(check_procedures)
