"""Records the clients and status of one timeline, restores its cuts, and collects violations."""

import json
import os
import random
import shutil
import ssl
import threading
import time
import tomllib
import urllib.error
import urllib.request
from collections import Counter
from pathlib import Path
from typing import Any

from cluster import LAUNCHER, Cluster, get_port, kill_processes, log_message, run_program
from history import Content, Cut, History, Loss, StatusSample, parse_content

JAVA_DIRECTORY = Path(os.environ["JAVA_HOME"], "bin")
LIBRARIES = os.environ["CROSSCUT_BUILD"] + "/lib/*"
WAIT_OUTCOMES = {409: "HISTORY_BREAK", 410: "LOST", 412: "UNPROVEN", 422: "INVALID", 503: "TIMEOUT"}

violation_counts: Counter[str] = Counter()


def report_violation(check: str, detail: object) -> None:
    violation_counts[check] += 1
    if violation_counts[check] <= 5:
        log_message(f"VIOLATION {check}: {str(detail)[:1500]}")


def check_condition(check: str, is_met: object, detail: object = "") -> None:
    if is_met:
        log_message(f"passed {check}")
    else:
        report_violation(check, detail)


def check_equal_content(check: str, actual: Content, expected: Content) -> None:
    differences = sorted(set(actual.items()) ^ set(expected.items()), key=str)
    check_condition(check, expected and not differences, (len(differences), differences[:4]))


def dump_directory(directory: Path) -> Content:
    return parse_content(run_program(LAUNCHER, "dump", "--data", directory).splitlines())


def request_wait(address: str, trust_file: Path, token: str) -> dict[str, Any]:
    context = ssl.create_default_context(cafile=trust_file)
    opener = urllib.request.build_opener(
        urllib.request.ProxyHandler({}), urllib.request.HTTPSHandler(context=context)
    )
    try:
        with opener.open(f"https://{address}/v1/wait?token={token}", timeout=5) as response:
            return {"outcome": "SAVED", "epoch": int(response.headers["Crosscut-Epoch"])}
    except urllib.error.HTTPError as error:
        return {"outcome": WAIT_OUTCOMES.get(error.code, str(error.code)), "epoch": None}
    except OSError:
        return {"outcome": "TIMEOUT", "epoch": None}


class Recording:
    def __init__(self, cluster: Cluster, name: str = "record") -> None:
        self.cluster = cluster
        self.directory = cluster.directory / name
        (self.directory / "tokens").mkdir(parents=True)
        self.config = tomllib.loads(cluster.config_path.read_text())
        self.samples: list[StatusSample] = []
        self.losses: list[Loss] = []
        self.cuts: list[Cut] = []
        self.repeated_waits: list[dict[str, Any]] = []
        self.client_pids: dict[str, int] = {}
        self.inherited_content: Content = {}
        self.is_observing = True
        for index in range(3):
            threading.Thread(target=self._observe_status, args=[index], daemon=True).start()

    def _observe_status(self, standby_index: int) -> None:
        while self.is_observing:
            previous_epoch = max((sample.epoch for sample in self.samples[-50:]), default=0)
            start_ns = time.monotonic_ns()
            status = self.cluster.fetch_status(standby_index)
            if status.get("saved_epoch") and status["state"] != "promoted" and self.is_observing:
                epoch = status["saved_epoch"]
                if not status["newer_cuts_may_exist"]:
                    if epoch < previous_epoch:
                        report_violation("saved_epoch_decreased", (previous_epoch, status))
                    sample = StatusSample(start_ns, time.monotonic_ns(), epoch, status["age_ms"])
                    self.samples.append(sample)
            time.sleep(0.2)

    def get_saved_epoch(self) -> int:
        return max(sample.epoch for sample in self.samples)

    def list_stalled_epochs(self, count: int) -> list[int]:
        """Returns the cuts that were the newest for the longest time."""
        counts = Counter(sample.epoch for sample in self.samples)
        return [epoch for epoch, _ in counts.most_common(count)]

    def _create_client_command(self, **settings: object) -> list[object]:
        classes = self.cluster.directory / "classes"
        if not classes.exists():
            source = Path(__file__).with_name("ChainClient.java")
            run_program(JAVA_DIRECTORY / "javac", "-cp", LIBRARIES, "-d", classes, source)
        defaults = {
            "clusterId": self.config["cluster_id"],
            "timeline": self.config.get("timeline", 1),
            "portsByStream": self.map_streams_to_ports(),
            "waitAddresses": self.cluster.wait_addresses,
            "trustFile": str(self.cluster.trust_file),
            "tokenDirectory": str(self.directory / "tokens"),
            "objectBytes": 2000,
            "pauseMs": 150,
        }
        options = ["-XX:+UseSerialGC", "-XX:TieredStopAtLevel=1", "-Xmx500m"]
        return [
            *(JAVA_DIRECTORY / "java", *options, "-cp", f"{classes}:{LIBRARIES}", "ChainClient"),
            json.dumps(defaults | settings),
        ]

    def map_streams_to_ports(self) -> dict[str, int]:
        tables = self.config["standin"]
        return {name: get_port(table["address"]) for table in tables for name in table["streams"]}

    def start_client(self, name: str, **settings: object) -> None:
        self.start_recorder(name, *self._create_client_command(mode="write", name=name, **settings))

    def start_recorder(self, name: str, *command: object) -> None:
        with (self.directory / f"{name}.jsonl").open("w") as record:
            self.client_pids[name] = self.cluster.start_program(
                f"client-{name}", *command, stdout=record
            )

    def wait_for_writes(self, client_name: str, count: int) -> None:
        path = self.directory / f"{client_name}.jsonl"
        target_count = path.read_bytes().count(b'"end"') + count
        deadline = time.monotonic() + 120
        while path.read_bytes().count(b'"end"') < target_count:
            if time.monotonic() > deadline:
                raise TimeoutError(f"client {client_name} made no {count} writes in 120 s")
            time.sleep(0.3)

    def stop_clients(self) -> None:
        kill_processes(list(self.client_pids.values()))

    def read_services(self) -> Content:
        return parse_content(run_program(*self._create_client_command(mode="read")).splitlines())

    def read_history(self) -> History:
        history = History(waits=list(self.repeated_waits), samples=self.samples, losses=self.losses)
        for path in self.directory.glob("*.jsonl"):
            history.read_record(path)
        return history

    def repeat_waits(self, waits: list[dict[str, Any]], count: int = 12) -> list[dict[str, Any]]:
        """Waits again for a sample of old tokens. The results are checked like the first ones."""
        results = [
            wait
            | request_wait(
                random.choice(self.cluster.wait_addresses), self.cluster.trust_file, wait["token"]
            )
            for wait in random.sample(waits, min(count, len(waits)))
        ]
        log_message(f"old tokens: {Counter(result['outcome'] for result in results)}")
        self.repeated_waits += results
        return results

    def restore_cut(self, cut: object, *options: object) -> Cut:
        output = self.cluster.directory / f"restored-{time.monotonic_ns()}"
        try:
            arguments = ["--cut", cut, "--output", output, "--accept-flagged", *options]
            report = self.cluster.run_command("restore", *arguments)
            return self.add_cut(report, dump_directory(output))
        finally:
            shutil.rmtree(output, ignore_errors=True)

    def add_cut(self, report: dict[str, Any], content: Content) -> Cut:
        cut = Cut(report["epoch"], report["flagged"], content, report["digest"])
        log_message(f"restored {cut.epoch}: {len(content)} elements, flagged {cut.is_flagged}")
        for other in self.cuts:
            if other.epoch == cut.epoch and (other.digest, other.content) != (cut.digest, content):
                report_violation("restores_differ", cut.epoch)
        if cut.is_flagged and not self.losses:
            report_violation("flag_without_loss", report)
        self.cuts.append(cut)
        return cut

    def check_final_cut(self, cut: Cut) -> None:
        confirmed_epoch = max(wait["epoch"] or 0 for wait in self.read_history().waits)
        epoch = max(confirmed_epoch, self.get_saved_epoch())
        check_condition("final_cut_has_announced_cuts", cut.epoch >= epoch, epoch)

    def check_cuts(self) -> None:
        self.is_observing = False
        history = self.read_history()
        distinct_cuts = {cut.epoch: cut for cut in self.cuts}
        for cut in distinct_cuts.values():
            if self.inherited_content:
                inherited = {k: v for k, v in cut.content.items() if k in self.inherited_content}
                check_equal_content("inherited_content", inherited, self.inherited_content)
                cut.content = {k: v for k, v in cut.content.items() if k not in inherited}
            for check, subject in history.find_violations(cut):
                report_violation(check, f"cut {cut.epoch}: {subject}")
        for check, subject in history.find_wrong_confirmations():
            report_violation(check, subject)
        largest_cut = max(self.cuts, key=lambda cut: len(cut.content))
        undetected = list(history.find_undetected_falsifications(largest_cut))
        check_condition("falsifications_detected", not undetected, undetected)
        counts = history.count_events() | {"restores": len(self.cuts), "cuts": len(distinct_cuts)}
        log_message(f"COUNTS {self.directory.name} {json.dumps(counts)}")
