"""Runs a cluster with two database sources and optional failover hosts. Signals go only to descendants."""
import collections
import contextlib
import ctypes
import itertools
import json
import os
import random
import shutil
import signal
import subprocess
import sys
import tempfile
import time
import tomllib
import traceback
from collections.abc import Callable
from dataclasses import dataclass, field
from pathlib import Path
from typing import Any

sys.dont_write_bytecode = True
sys.path.insert(0, str(Path(os.environ.get("CROSSCUT_REPRO", "../shared/repro")).resolve() / "lib"))
from fault_harness import (JAVA_OPTIONS, LAUNCHER, Client, CommandResult, FaultDetected, SetupError,  # noqa: E402,F401
                           TcpProxy, find_java_runtime, require_setup, run_setup_command, wait_until)

JsonObject = dict[str, Any]
Contents = collections.Counter[tuple[str, str]]
ROLES = ("standby", "coordinator", "standin", "agent", "host")
PR_SET_CHILD_SUBREAPER = 36
START_TIME = time.monotonic()


def print_progress(*fields: object) -> None:
    print(f"[{time.monotonic() - START_TIME:6.1f}]", *fields, flush=True)


def format_value(value: object) -> str:
    if isinstance(value, dict):
        return "{ " + ", ".join(f"{key} = {format_value(item)}" for key, item in value.items()) + " }"
    return json.dumps(value)


def write_config(path: Path, config: JsonObject) -> None:
    lines = [f"{key} = {format_value(value)}" for key, value in config.items() if key not in ROLES]
    for role in ROLES:
        for table in config.get(role, []):
            lines += [f"[[{role}]]", *(f"{key} = {format_value(value)}" for key, value in table.items())]
    path.with_suffix(".staging").write_text("\n".join(lines) + "\n")
    path.with_suffix(".staging").replace(path)


def list_descendants() -> dict[int, str]:
    """Returns the command line of each descendant. This process is a subreaper, so detached nodes count."""
    children = collections.defaultdict(list)
    for entry in Path("/proc").glob("[0-9]*"):
        with contextlib.suppress(OSError):
            children[int((entry / "stat").read_text().rpartition(")")[2].split()[1])].append(int(entry.name))
    commands: dict[int, str] = {}
    pending = list(children[os.getpid()])
    while pending:
        pid = pending.pop()
        pending += children[pid]
        with contextlib.suppress(OSError):
            if command := Path(f"/proc/{pid}/cmdline").read_text().replace("\0", " "):
                commands[pid] = command
    return commands


def signal_descendants(signal_number: int, text: str = "") -> None:
    for pid, command in list_descendants().items():
        if text in command:
            with contextlib.suppress(ProcessLookupError):
                os.kill(pid, signal_number)


@dataclass
class History:
    """The payments of the load, by key."""

    timelines: dict[str, int] = field(default_factory=dict)
    tokens: dict[str, str] = field(default_factory=dict)
    saved_epochs: dict[str, int] = field(default_factory=dict)


def is_payment_complete(contents: Contents, key: str) -> bool:
    return (contents["objects", key], contents["database", key], contents["queue", key]) == (1, 2, 1)


def list_unclosed_payments(contents: Contents) -> list[str]:
    """A payment is an object, then two rows atomically, then a message."""
    return sorted(key for key in {key for _, key in contents if "/" in key}
                  if (contents["objects", key], contents["database", key], contents["queue", key])
                  not in {(1, 0, 0), (1, 2, 0), (1, 2, 1)})


class Cluster:
    """database-0 has the shards 0 and 1, and database-1 has 2 and 3."""

    def __init__(self, directory: Path) -> None:
        self.directory = directory
        self.runtime = find_java_runtime()
        self.subnet = f"127.{random.randrange(1, 255)}.{random.randrange(1, 255)}"
        self.ports = itertools.count(random.randrange(15000, 30000), 2)
        self.indexes = itertools.count()
        self.environment = os.environ | {"CROSSCUT_JAVA_OPTIONS": JAVA_OPTIONS,
                                         "CROSSCUT_LOOPBACK_ADDRESS": f"{self.subnet}.1"}
        self.config_path = directory / "crosscut.toml"
        self.history_path = directory / "history.txt"
        self.config: JsonObject = {}
        self.processes: dict[str, subprocess.Popen[str]] = {}
        run_setup_command(self.runtime.home / "bin/javac", "-J-XX:TieredStopAtLevel=1", "-proc:none", "-cp",
                          self.runtime.class_path, "-d", directory / "classes",
                          Path(__file__).with_name("PaymentDriver.java"))

    def allocate_address(self) -> str:
        return f"{self.subnet}.1:{next(self.ports)}"

    def configure_nodes(self, failover_count: int = 0, failback_count: int = 0, **settings: object) -> None:
        options: list[str] = []
        for option, first, count in (("--failover-hosts", 10, failover_count), ("--failback-hosts", 20, failback_count)):
            if count:
                options += [option, ",".join(f"{self.subnet}.{first + index}" for index in range(count))]
        result = self.run_launcher("init", "--dir", self.directory, "--shards", "4", "--topic", "events=2",
                                   "--object-partitions", "1", "--database-hosts", "127.0.0.1,127.0.0.1", *options)
        require_setup(result.exit_code == 0, f"init failed: {result.stderr}")
        self.config = tomllib.loads(self.config_path.read_text()) | settings
        for role in ROLES[:-1]:
            for table in self.config[role]:
                for key in {"http_address", *(key for key in table if key.endswith("address"))}:
                    table[key] = self.allocate_address()
        write_config(self.config_path, self.config)

    def list_nodes(self, *roles: str) -> list[str]:
        return [table["name"] for role in roles for table in self.config.get(role, [])]

    def list_hosts(self, region: str) -> list[str]:
        return [table["name"] for table in self.config["host"] if table["region"] == region]

    def get_table(self, name: str, config: JsonObject | None = None) -> JsonObject:
        return next(table for role in ROLES for table in (config or self.config).get(role, []) if table["name"] == name)

    def get_data_directory(self, name: str) -> Path:
        return self.directory / str(self.get_table(name)["data_directory"])

    def spawn_process(self, log_name: str, *command: object, pipe: bool = False) -> subprocess.Popen[str]:
        with (self.directory / f"{log_name}.log").open("a") as log:
            return subprocess.Popen([str(word) for word in command], env=self.environment, text=True,
                                    cwd=self.directory, stdin=subprocess.PIPE if pipe else subprocess.DEVNULL,
                                    stdout=subprocess.PIPE if pipe else log, stderr=log)

    def start_nodes(self, *names: str, config_path: Path | None = None, suffix: str = "") -> None:
        """Starts each node as the process name + suffix."""
        for name in names:
            role = next(role for role in ROLES if name in self.list_nodes(role))
            self.processes[name + suffix] = self.spawn_process(
                name + suffix, LAUNCHER, role, "--config", config_path or self.config_path, "--name", name)

    def kill_nodes(self, *names: str, config_path: Path | None = None) -> None:
        """Also kills the spare of an agent."""
        for _ in range(2):
            for name in names:
                signal_descendants(signal.SIGKILL, f"--config {config_path or self.config_path} --name {name} ")
            time.sleep(0.1)

    def signal_machine(self, signal_number: int, host: str) -> None:
        """Signals a failover host and all its nodes."""
        self.processes[host].send_signal(signal_number)
        signal_descendants(signal_number, f"{self.get_data_directory(host)}/")

    def start_cluster(self) -> None:
        self.start_nodes(*self.list_nodes(*ROLES[:-1]))
        require_setup(wait_until(lambda: self.get_status().get("state") == "healthy", 180, 1),
                      "the new cluster was not healthy within 180 s")
        print_progress("the cluster is healthy")

    def run_launcher(self, *arguments: object, timeout_s: float = 180) -> CommandResult:
        try:
            result = subprocess.run([LAUNCHER, *map(str, arguments)], env=self.environment, cwd=self.directory,
                                    capture_output=True, text=True, timeout=timeout_s)
        except subprocess.TimeoutExpired as timeout:
            return CommandResult(124, "", f"no exit within {timeout_s} s: {(timeout.stderr or b'')[-600:]!r}")
        return CommandResult(result.returncode, result.stdout, result.stderr.strip())

    def run_command(self, *arguments: object, config_path: Path | None = None, timeout_s: float = 180) -> CommandResult:
        return self.run_launcher(*arguments, "--config", config_path or self.config_path, "--json", timeout_s=timeout_s)

    def require_report(self, *arguments: object, config_path: Path | None = None) -> JsonObject:
        result = self.run_command(*arguments, config_path=config_path)
        require_setup(result.exit_code == 0, f"{arguments} exited {result.exit_code}: {result.stderr} {result.stdout}")
        return result.parse_json()

    def get_status(self, config_path: Path | None = None) -> JsonObject:
        return self.run_command("status", config_path=config_path).parse_json()

    def require_saved(self, token: str, config_path: Path | None = None) -> int:
        return int(self.require_report("wait", "--token", token, "--timeout", "120s", config_path=config_path)["epoch"])

    def start_client(self, addresses_by_source: dict[str, str] | None = None) -> Client:
        """Uses a FailoverClient, unless addresses_by_source overrides addresses of timeline 1."""
        if addresses_by_source is None:
            targets = json.loads(self.run_command("config", "seeds").stdout)
        else:
            targets = [f"{stream}={addresses_by_source.get(table['name'], table['address'])}"
                       for table in self.config["standin"] for stream in table["streams"]]
        return Client(self.spawn_process(
            "client", self.runtime.home / "bin/java", *JAVA_OPTIONS.split(), "-XX:+UseSerialGC", "-XX:-UsePerfData",
            "-Xmx400m", "-cp", f"{self.directory / 'classes'}{os.pathsep}{self.runtime.class_path}", "PaymentDriver",
            self.config["cluster_id"], self.directory / "tls/trust.pem",
            ",".join(table["wait_address"] for table in self.config["standby"]), self.history_path, *targets, pipe=True))

    def allocate_path(self, prefix: str = "output") -> Path:
        return self.directory / f"{prefix}-{next(self.indexes)}"

    def scan_production(self, client: Client) -> Contents:
        path = self.allocate_path("scan")
        response = client.run_request("scan", path, timeout_s=90)
        require_setup(response.is_ok, f"scan failed: {response.value}")
        return collections.Counter((line.split()[0], line.split()[1]) for line in path.read_text().splitlines())

    def dump_records(self, directory: Path) -> list[JsonObject]:
        result = self.run_launcher("dump", "--data", directory)
        require_setup(result.exit_code == 0, f"dump failed: {result.stderr}")
        return [json.loads(line) for line in result.stdout.splitlines()]

    def restore_contents(self, cut: object, config_path: Path | None = None) -> Contents:
        output = self.allocate_path()
        self.require_report("restore", "--cut", cut, "--accept-flagged", "--output", output, config_path=config_path)
        return collections.Counter((record["service"], record["key"]) for record in self.dump_records(output)
                                   if record["kind"] in ("value", "message"))

    def read_history(self) -> History:
        history = History()
        for fields in (line.split() for line in self.history_path.read_text().split("\n")[:-1]):
            if fields[0] == "ACK":
                history.timelines[fields[1]], history.tokens[fields[1]] = int(fields[2]), fields[3]
            elif fields[0] == "SAVED":
                history.saved_epochs[fields[1]] = int(fields[2])
        return history

    def release_resources(self) -> None:
        for _ in range(3):
            signal_descendants(signal.SIGKILL)
            time.sleep(0.3)
        if self.config:
            for control_directory in Path("/dev/shm").glob(f"crosscut-{self.config['cluster_id']}*"):
                shutil.rmtree(control_directory, ignore_errors=True)
        if log_directory := os.environ.get("FAILOVER_LOG_DIRECTORY"):
            Path(log_directory).mkdir(parents=True, exist_ok=True)
            for path in [*self.directory.glob("*.log"), *self.directory.glob("*.txt"), *self.directory.rglob("logs/*")]:
                shutil.copy(path, Path(log_directory) / "_".join(path.relative_to(self.directory).parts))


def run_check(check: Callable[[Cluster, bool], None]) -> None:
    """Calls check(cluster, is_control), and exits with 0 (correct), 1 (FaultDetected) or 2 (set-up failure)."""
    signal.signal(signal.SIGTERM, lambda *_: sys.exit(2))
    ctypes.CDLL(None).prctl(PR_SET_CHILD_SUBREAPER, 1, 0, 0, 0)
    try:
        with tempfile.TemporaryDirectory(prefix="crosscut-fleet-") as directory:
            cluster = Cluster(Path(directory))
            try:
                check(cluster, "--control" in sys.argv)
            finally:
                cluster.release_resources()
    except FaultDetected as fault:
        print(" ".join(str(fault).split()))
        sys.exit(1)
    except Exception as error:
        traceback.print_exc()
        print(f"set-up failed: {error}")
        sys.exit(2)
    print("the product behaved correctly")
