"""Starts a local cluster, runs commands against it, and injects faults into its processes."""

import contextlib
import json
import os
import shutil
import signal
import subprocess
import time
import tomllib
import urllib.request
from collections.abc import Callable, Iterator
from dataclasses import dataclass
from pathlib import Path
from typing import Any, TypeVar

LAUNCHER = Path(__file__).resolve().parents[2] / "crosscut"
WORKLOAD = """name = "fault-check"
duration_s = 1
link = { rtt_ms = 80, mbit_s = 1000 }
data = { row = { dist = "fixed", bytes = 1 } }
chain = [{ name = "a", rate = [[0, 1]], steps = [{ op = "db.put", key = "new", data = "row" }] }]
[topology]
db_shards = 4
topics = { settlement = 3 }
object_partitions = 2
"""
START_S = time.monotonic()
OPENER = urllib.request.build_opener(urllib.request.ProxyHandler({}))
T = TypeVar("T")


@dataclass
class Options:
    directory: Path
    duration_s: int
    evicts_layers: bool


class CommandError(Exception):
    pass


def log_message(message: str) -> None:
    print(f"{time.monotonic() - START_S:6.1f} {time.strftime('%T')} {message}")


def wait_until(description: str, get_result: Callable[[], T], timeout_s: float = 180) -> T:
    deadline = time.monotonic() + timeout_s
    while not (result := get_result()):
        if time.monotonic() > deadline:
            raise TimeoutError(f"no {description} within {timeout_s} s")
        time.sleep(0.1)
    return result


def run_program(*command: object, **options: Any) -> str:
    arguments = list(map(str, command))
    result = subprocess.run(arguments, capture_output=True, text=True, timeout=400, **options)
    if result.returncode:
        output = result.stdout[-800:] + result.stderr[-1200:]
        raise CommandError(f"{' '.join(arguments)[:400]} exited with {result.returncode}: {output}")
    return str(result.stdout)


def get_port(address: str) -> int:
    return int(address.rsplit(":", 1)[1])


def is_running(pid: int) -> bool:
    with contextlib.suppress(OSError):
        threads = list(Path(f"/proc/{pid}/task").iterdir())
        return len(threads) > 1 or ") Z" not in (threads[0] / "stat").read_text()
    return False


def send_signal(pids: list[int], signal_number: int) -> None:
    for pid in pids:
        with contextlib.suppress(ProcessLookupError):
            os.kill(pid, signal_number)


def kill_processes(pids: list[int]) -> None:
    send_signal(pids, signal.SIGKILL)
    wait_until(f"exit of {pids}", lambda: not any(map(is_running, pids)))


class Cluster:
    def __init__(self, directory: Path, topology: str, *options: object) -> None:
        self.directory = directory
        self.config_path = directory / "cluster/crosscut.toml"
        workload_path = directory / "workload.toml"
        workload_path.write_text(WORKLOAD + topology)
        arguments = ["--dir", self.config_path.parent, "--json"]
        run_program(LAUNCHER, "local", "up", *arguments, "--workload", workload_path, *options)
        self.config = tomllib.loads(self.config_path.read_text())
        self.pids: dict[str, list[int]] = {}
        self.roles: dict[str, str] = {}
        for process in json.loads(run_program(LAUNCHER, "local", "ps", *arguments)):
            self.pids.setdefault(process["name"], []).append(process["pid"])
            self.roles[process["name"]] = process["role"]
        self.trust_file = directory / "cluster/tls/trust.pem"
        self.wait_addresses = [table["wait_address"] for table in self.config["standby"]]
        log_message(f"started {' '.join(self.pids)}")

    def list_nodes(self, *roles: str) -> list[str]:
        return [name for name, role in self.roles.items() if role in roles]

    def get_table(self, name: str) -> dict[str, Any]:
        return next(table for table in self.config[self.roles[name]] if table["name"] == name)

    def get_data_directory(self, name: str) -> Path:
        return Path(self.get_table(name)["data_directory"])

    def replace_config_text(self, old_text: str, new_text: str) -> None:
        text = self.config_path.read_text()
        assert old_text in text, f"{self.config_path} lacks {old_text}"
        staging_path = self.config_path.with_suffix(".staging")
        staging_path.write_text(text.replace(old_text, new_text))
        staging_path.replace(self.config_path)

    def run_command(self, *arguments: object) -> Any:
        has_origin = "--archive" in arguments or "--config" in arguments
        origin = [] if has_origin else ["--config", self.config_path]
        return json.loads(run_program(LAUNCHER, *arguments, *origin, "--json", cwd=self.directory))

    def start_program(self, log_name: str, *command: object, **options: Any) -> int:
        with (self.directory / f"{log_name}.log").open("a") as log:
            defaults: dict[str, Any] = {"stdout": log, "stderr": log, "cwd": self.directory}
            return subprocess.Popen(list(map(str, command)), **(defaults | options)).pid

    def interrupt_command(self, is_due: Callable[[], object], *arguments: object) -> None:
        """Kills the command once is_due returns true, unless it has ended."""
        pid = self.start_program("interrupted", LAUNCHER, *arguments)
        wait_until("progress of the command", lambda: is_due() or not is_running(pid))
        log_message(f"kill {arguments[0]}; running: {is_running(pid)}")
        kill_processes([pid])

    def start_nodes(self, *names: str) -> None:
        for name in names:
            command = [LAUNCHER, self.roles[name], "--config", self.config_path, "--name", name]
            self.pids[name] = [
                pid if is_running(pid) else self.start_program(name, *command)
                for pid in self.pids[name]
            ]

    def kill_nodes(self, *names: str) -> None:
        kill_processes([pid for name in names for pid in self.pids[name]])

    @contextlib.contextmanager
    def pause_nodes(self, *names: str) -> Iterator[None]:
        pids = [pid for name in names for pid in self.pids[name]]
        send_signal(pids, signal.SIGSTOP)
        try:
            yield
        finally:
            send_signal(pids, signal.SIGCONT)

    @contextlib.contextmanager
    def drop_packets(self, addresses: list[str]) -> Iterator[None]:
        ports = "{" + ",".join(str(get_port(address)) for address in addresses) + "}"
        rules = f"tcp dport {ports} drop; tcp sport {ports} drop;"
        chain = f"chain input {{ type filter hook input priority 0; {rules} }}"
        run_program("nft", "-f", "-", input=f"table inet faults {{\n{chain}\n}}\n")
        try:
            yield
        finally:
            run_program("nft", "delete table inet faults")

    def copy_disks(self, *names: str) -> None:
        with self.pause_nodes(*names):
            time.sleep(0.3)
            for name in names:
                shutil.rmtree(self.directory / f"copy-{name}", ignore_errors=True)
                run_program(
                    "cp", "-a", self.get_data_directory(name), self.directory / f"copy-{name}"
                )

    def roll_back_disks(self, *names: str) -> None:
        for name in names:
            shutil.rmtree(self.get_data_directory(name))
            (self.directory / f"copy-{name}").rename(self.get_data_directory(name))

    def delete_control_block(self, source: str) -> None:
        for path in Path(f"/dev/shm/crosscut-{self.config['cluster_id']}").glob(f"{source}*"):
            path.unlink()

    def fetch_status(self, standby_index: int | None = None) -> dict[str, Any]:
        """Returns the status of that standby, or of the first that answers, or no field."""
        for index in range(3) if standby_index is None else [standby_index]:
            url = f"http://{self.config['standby'][index]['http_address']}/status.json"
            with contextlib.suppress(Exception), OPENER.open(url, timeout=2) as response:
                report = json.load(response)
                if status := report.get("status", report):
                    return dict(status)
        return {}

    def is_ready(self, name: str) -> bool:
        url = f"http://{self.get_table(name)['http_address']}/health/ready"
        with contextlib.suppress(Exception), OPENER.open(url, timeout=2):
            return True
        return False

    def wait_for_fresh_cut(self) -> int:
        """Returns a cut with every earlier write, once the standbys and coordinators are ready."""
        start_s = time.monotonic()

        def find_epoch() -> int:
            elapsed_ms = (time.monotonic() - start_s) * 1000
            status = self.fetch_status()
            if status.get("age_ms") is None or status["age_ms"] > min(elapsed_ms, 5000):
                return 0
            is_ready = all(map(self.is_ready, self.list_nodes("standby", "coordinator")))
            return int(status["saved_epoch"]) if is_ready else 0

        return wait_until("fresh cut", find_epoch)
