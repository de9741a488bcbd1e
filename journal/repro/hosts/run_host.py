"""Runs one host's share of a load test of PostgreSQL shards, Kafka and MinIO with their backup.

Start it on every host with the same arguments, except `--host`. The report host prints the results.
The servers have no TLS and trust every client, so use a private network. See journal/real-services-on-hosts.md.
"""

import argparse
import base64
import contextlib
import glob
import io
import json
import os
import re
import secrets
import shutil
import signal
import socket
import subprocess
import sys
import tarfile
import threading
import time
import traceback
import urllib.error
import urllib.request
import uuid
from collections.abc import Callable, Sequence
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path
from typing import Any

import report
import resource_usage
from result_store import AbortedError, StoreClient, start_store

Json = dict[str, Any]
SCRIPT_DIRECTORY = Path(__file__).resolve().parent
SERVER_USER = "postgres" if os.geteuid() == 0 else None
SCHEMA = """CREATE ROLE crosscut LOGIN REPLICATION;
CREATE TABLE ledger (payment bigint, step int, row_index int, payload bytea, PRIMARY KEY (payment, step, row_index));
CREATE TABLE balance (merchant int, slot int, update_count bigint, payload bytea, PRIMARY KEY (merchant, slot));"""
PORT_OFFSETS = {"store": 0, "link": 1, "coordinator": 10, "standby": 20, "relay": 30, "kafka": 40, "controller": 50, "minio": 60,
                "restored-kafka": 70, "restored-controller": 71, "restored-minio": 80, "postgres": 100, "restored-postgres": 200, "http": 300}
HTTP = urllib.request.build_opener(urllib.request.ProxyHandler({}))


def parse_arguments() -> argparse.Namespace:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--host", required=True)
    for role in ("postgres", "kafka", "s3", "load", "postgres-agent", "bulk-agent", "coordinator", "standby", "restore", "report"):
        parser.add_argument(f"--{role}-hosts", type=lambda text: text.split(","), help="default: --host")
    parser.add_argument("--installation", type=Path, required=True, help="has ./crosscut and lib/")
    parser.add_argument("--directory", type=Path, required=True, help="for the data; created and deleted")
    parser.add_argument("--s3-directory", type=Path, help="the same for MinIO's data; default: within --directory")
    parser.add_argument("--output", type=Path, required=True, help="for the logs")
    parser.add_argument("--base-port", type=int, default=12000, help="the first of 800 ports")
    parser.add_argument("--shard-count", type=int, default=40)
    parser.add_argument("--partition-count", type=int, default=64)
    parser.add_argument("--replication-factor", type=int, default=1)
    parser.add_argument("--transaction-count", type=int, default=3, choices=[1, 2, 3, 5, 6, 10, 15, 30], help="for a payment's 30 rows")
    parser.add_argument("--rate", type=float, default=4000, help="payments per second")
    parser.add_argument("--warm-up-s", type=int, default=24)
    parser.add_argument("--duration-s", type=int, default=40, help="of the measurement; the load continues for later faults")
    parser.add_argument("--mode", choices=["plain", "wrappers", "backup"], default="backup")
    parser.add_argument("--candidates", default=".*", help="a regular expression for the sources that have a second agent")
    parser.add_argument("--link-rtt-ms", type=int, default=0, help="starts the link emulator on the report host")
    parser.add_argument("--fault", action="append", default=[], metavar="SECOND:kill|pause:PREFIX",
                        help="hits the shipping agent, the leader or the standby whose name starts with PREFIX")
    parser.add_argument("--fault-duration-s", type=int, default=4)
    parser.add_argument("--restore-at-s", type=int, action="append", default=[], help="restores the cut of this second after the warm-up")
    parser.add_argument("--control", action="store_true", help="restores Kafka from a later cut, which the check must detect")
    parser.add_argument("--profile", default="", help="a regular expression for the nodes that run a flight recording")
    parser.add_argument("--drain-timeout-s", type=int, default=15)
    parser.add_argument("--timeout-s", type=int, default=560)
    arguments = parser.parse_args()
    for name, value in vars(arguments).items():
        if name.endswith("_hosts") and value is None:
            setattr(arguments, name, [arguments.host])
    arguments.load_s = max([arguments.duration_s, *(int(fault.split(":")[0]) + 2 * arguments.fault_duration_s for fault in arguments.fault)])
    arguments.s3_directory = arguments.s3_directory or arguments.directory / "s3"
    return arguments


def run_command(arguments: Sequence[object], **options: Any) -> str:
    result = subprocess.run([str(argument) for argument in arguments], stdin=subprocess.DEVNULL, capture_output=True, text=True, **options)
    if result.returncode != 0:
        raise RuntimeError(f"{arguments[:3]} exited with {result.returncode}: {result.stdout[-500:]}{result.stderr[-1500:]}")
    return result.stdout


def wait_until(description: str, condition: Callable[[], object], timeout_s: float = 120) -> None:
    deadline = time.monotonic() + timeout_s
    last_error = None
    while time.monotonic() < deadline:
        try:
            if condition():
                return
        except (OSError, RuntimeError, ValueError) as error:
            last_error = error
        time.sleep(0.3)
    raise RuntimeError(f"timeout of {timeout_s} s until {description}; last error: {last_error}")


def wait_for_port(host: str, port: int) -> None:
    wait_until(f"{host}:{port} accepts connections", lambda: socket.create_connection((host, port), 2).close() is None)


def sleep_until(time_ns: float) -> None:
    time.sleep(max(0, (time_ns - time.monotonic_ns()) / 1e9))


def select_host(hosts: list[str], index: int) -> str:
    return hosts[index % len(hosts)]


def find_postgres_program(name: str) -> str:
    return max(glob.glob(f"/usr/lib/postgresql/*/bin/{name}"), default=name)


class HostRun:
    def __init__(self, options: argparse.Namespace) -> None:
        self.options = options
        self.host: str = options.host
        self.directory: Path = options.directory
        self.hosts = sorted({host for name, value in vars(options).items() if name.endswith("_hosts") for host in value})
        self.is_reporter = self.host == options.report_hosts[0]
        self.java = Path(os.environ["JAVA_HOME"]) / "bin/java"
        self.children: dict[str, subprocess.Popen[bytes]] = {}
        self.store = StoreClient(options.report_hosts[0], self.get_port("store"))
        self.settings: Json = {}
        self.databases = [(select_host(options.postgres_hosts, index), self.get_port("postgres", index)) for index in range(options.shard_count)]
        self.brokers = [f"{host}:{self.get_port('kafka', index)}" for index, host in enumerate(options.kafka_hosts)]
        self.buckets = {f"receipts{index}": f"http://{host}:{self.get_port('minio', index)}" for index, host in enumerate(options.s3_hosts)}
        self.nodes = self.list_nodes()

    def get_port(self, kind: str, index: int = 0) -> int:
        return self.options.base_port + PORT_OFFSETS[kind] + index

    def list_nodes(self) -> dict[str, Json]:
        """Returns the table of each node, with its role and host. A candidate runs on the next host of its list."""
        options = self.options
        nodes: dict[str, Json] = {}
        for role, hosts in (("coordinator", options.coordinator_hosts), ("standby", options.standby_hosts)):
            for index in range(3):
                host = select_host(hosts, index)
                nodes[f"{role}-{index}"] = {"role": role, "host": host, "address": f"{host}:{self.get_port(role, index)}"}
                if role == "standby" and options.link_rtt_ms:
                    nodes[f"{role}-{index}"]["link_address"] = f"{options.report_hosts[0]}:{self.get_port('relay', index)}"
        for sources, hosts in (([f"ledger{index}" for index in range(options.shard_count)], options.postgres_agent_hosts),
                               (["queue", *self.buckets], options.bulk_agent_hosts)):
            for index, source in enumerate(sources):
                for offset, suffix in enumerate(["", ".b"] if re.fullmatch(options.candidates, source) else [""]):
                    nodes[f"agent-{source}{suffix}"] = {"role": "agent", "host": select_host(hosts, index + offset), "source": source}
        for index, (name, node) in enumerate(nodes.items()):
            node.update(name=name, data_directory=f"data/{name}", http_address=f"{node['host']}:{self.get_port('http', 2 * index)}")
        return nodes

    def format_config(self, brokers: list[str], buckets: dict[str, str], has_backup: bool) -> str:
        tables: list[tuple[str, Json]] = [("[[kafka]]", {"name": "queue", "bootstrap_servers": brokers, "topics": ["settlement"]})] if brokers else []
        tables += [("[[s3]]", {"name": (source := bucket.removeprefix("restored-")), "host": self.nodes[f"agent-{source}"]["host"], "bucket": bucket,
                               "endpoints": [endpoint], "region": "us-east-1", "credentials_file": "credentials", "journal_servers": self.brokers})
                   for bucket, endpoint in buckets.items()]
        if has_backup:
            tables.insert(0, ("", {"cluster_id": self.settings["cluster_id"], "control_directory": "control"}))
            tables += [("[[postgres]]", {"name": f"ledger{index}", "host": self.nodes[f"agent-ledger{index}"]["host"], "user": "crosscut",
                                         "addresses": [f"{host}:{port}"], "ssl_mode": "disable", "spool_directory": f"spool/{index}"})
                       for index, (host, port) in enumerate(self.databases)]
            tables += [(f"[[{node['role']}]]", {key: value for key, value in node.items() if key != "role" and (key != "host" or "source" in node)})
                       for node in self.nodes.values()]
            if self.options.link_rtt_ms:
                tables.append(("[link]", {"name": "link", "control_address": f"127.0.0.1:{self.get_port('link')}",
                                          "rtt_ms": self.options.link_rtt_ms, "mbit_s": 10000}))
        return "".join(header + "\n" + "".join(f"{key} = {json.dumps(value)}\n" for key, value in table.items()) for header, table in tables)

    def start_process(self, name: str, arguments: Sequence[object], **options: Any) -> subprocess.Popen[bytes]:
        with (self.directory / f"{name}.log").open("ab") as log:
            self.children[name] = subprocess.Popen([str(argument) for argument in arguments], cwd=self.directory,
                                                   **{"stdin": subprocess.DEVNULL, "stdout": log, "stderr": log, **options})
        return self.children[name]

    def stop_processes(self, pattern: str) -> None:
        stopped = {name: self.children.pop(name) for name in list(self.children) if re.match(pattern, name)}
        for name, child in stopped.items():
            child.send_signal(signal.SIGQUIT if "postgres" in name else signal.SIGKILL)
        for child in stopped.values():
            child.wait()

    def create_java_command(self, file_name: str, *jvm_options: str) -> list[object]:
        library = self.options.installation / "lib"
        return [self.java, *jvm_options, "-Dorg.slf4j.simpleLogger.defaultLogLevel=warn", "-cp", f"{library}/*:{library}/connectors/*",
                SCRIPT_DIRECTORY / file_name]

    def run_tool(self, command: str, **settings: Any) -> str:
        return run_command([*self.create_java_command("ServiceTool.java", "-Xmx2g"), command, json.dumps(self.settings | settings)])

    def run_cli(self, *arguments: object) -> str:
        return run_command([self.options.installation / "crosscut", *arguments, "--config", self.directory / "crosscut.toml"])

    def start_postgres(self, name: str, data_directory: Path, host: str, port: int) -> None:
        is_new = not data_directory.exists()
        data_directory.mkdir(exist_ok=True)
        if SERVER_USER:
            run_command(["chown", "-R", f"{SERVER_USER}:", data_directory])
        if is_new:
            run_command([find_postgres_program("initdb"), "-D", data_directory, "--username=postgres", "--data-checksums", "--no-sync",
                         "--encoding=UTF8", "--locale=C"], user=SERVER_USER, cwd=self.directory)
            (data_directory / "pg_hba.conf").write_text("host all all all trust\nhost replication all all trust\n")
        self.start_process(name, [find_postgres_program("postgres"), "-D", data_directory, f"--port={port}", f"--listen_addresses={host}",
                                  "--unix_socket_directories=", "--max_slot_wal_keep_size=10GB", "--max_wal_size=4GB"], user=SERVER_USER)
        wait_until(f"{name} listens", lambda: "listening on" in (self.directory / f"{name}.log").read_text())
        psql = [find_postgres_program("psql"), "-XAtq", "-h", host, "-p", port, "-U", "postgres", "-c"]
        wait_until(f"{name} is a primary", lambda: run_command([*psql, "SELECT pg_is_in_recovery()"]) == "f\n")
        if is_new:
            run_command([*psql, SCHEMA])

    def start_kafka(self, prefix: str, hosts: list[str], index: int) -> None:
        name = f"{prefix}kafka-{index}"
        controllers = [f"{host}:{self.get_port(prefix + 'controller', other)}" for other, host in enumerate(hosts)]
        port = self.get_port(prefix + "kafka", index)
        replica_count = min(len(hosts), self.options.replication_factor)
        properties_file = self.directory / f"{name}.properties"
        properties_file.write_text("".join(f"{key}={value}\n" for key, value in {
            "node.id": index, "process.roles": "broker,controller", "log.dirs": self.directory / name, "controller.listener.names": "CONTROLLER",
            "listeners": f"PLAINTEXT://{self.host}:{port},CONTROLLER://{controllers[index]}",
            "controller.quorum.voters": ",".join(f"{other}@{address}" for other, address in enumerate(controllers)),
            "auto.create.topics.enable": "false", "min.insync.replicas": min(replica_count, 2), "offsets.topic.replication.factor": replica_count,
            "transaction.state.log.replication.factor": replica_count, "transaction.state.log.min.isr": 1,
            "socket.send.buffer.bytes": -1, "socket.receive.buffer.bytes": -1, "replica.socket.receive.buffer.bytes": -1}.items()))
        java_command = [self.java, "-Xmx1g", "-XX:MaxGCPauseMillis=20", "-Dorg.slf4j.simpleLogger.defaultLogLevel=warn",
                        "-cp", self.options.installation / "lib/kafka-broker/*"]
        cluster_id = base64.urlsafe_b64encode(b"\x10" + uuid.uuid5(uuid.UUID(self.settings["cluster_id"]), prefix).bytes[1:]).decode().rstrip("=")
        run_command([*java_command, "kafka.tools.StorageTool", "format", "-t", cluster_id, "-c", properties_file])
        self.start_process(name, [*java_command, "kafka.Kafka", properties_file])
        wait_for_port(self.host, port)

    def start_minio(self, prefix: str, index: int) -> dict[str, str]:
        name, port = f"{prefix}minio-{index}", self.get_port(prefix + "minio", index)
        self.start_process(name, ["minio", "server", "--quiet", f"--address={self.host}:{port}", self.options.s3_directory / name], env={
            "PATH": os.environ["PATH"], "HOME": str(self.directory), "MINIO_ROOT_USER": "root", "MINIO_ROOT_PASSWORD": self.settings["secret_key"],
            "MINIO_BROWSER": "off", "MINIO_UPDATE": "off", "MINIO_CALLHOME_ENABLE": "off", "MINIO_CI_CD": "on", "AWS_EC2_METADATA_DISABLED": "true"})
        buckets = {f"{prefix}receipts{index}": f"http://{self.host}:{port}"}
        wait_until(f"{name} serves", lambda: HTTP.open(f"http://{self.host}:{port}/minio/health/cluster", timeout=2))
        self.run_tool("create-buckets", buckets=buckets)
        return buckets

    def start_servers(self) -> None:
        options = self.options
        with ThreadPoolExecutor(resource_usage.count_cores() + len(self.brokers)) as executor:
            tasks: list[Any] = [executor.submit(self.start_kafka, "", options.kafka_hosts, index)
                                for index, host in enumerate(options.kafka_hosts) if host == self.host]
            tasks += [executor.submit(self.start_minio, "", index) for index, host in enumerate(options.s3_hosts) if host == self.host]
            tasks += [executor.submit(self.start_postgres, f"postgres-{index}", self.directory / f"postgres-{index}", host, port)
                      for index, (host, port) in enumerate(self.databases) if host == self.host]
            for task in tasks:
                task.result()
        if self.host == options.kafka_hosts[0]:
            self.run_tool("create-topics")

    def share_configuration(self) -> None:
        options = self.options
        if self.is_reporter:
            self.store.put_file("settings", json.dumps({
                "seed": secrets.randbits(60), "secret_key": secrets.token_hex(16), "cluster_id": str(uuid.uuid4()),
                "transaction_count": options.transaction_count, "partition_count": options.partition_count,
                "replication_factor": options.replication_factor, "kafka": ",".join(self.brokers), "buckets": self.buckets,
                "databases": [f"{host}:{port}" for host, port in self.databases]}).encode())
        self.settings = json.loads(self.store.get_file("settings"))
        (self.directory / "credentials").write_text(f"[default]\naws_access_key_id = root\naws_secret_access_key = {self.settings['secret_key']}\n")
        (self.directory / "crosscut.toml").write_text(self.format_config(self.brokers, self.buckets, True))
        if self.is_reporter and options.mode == "backup":
            self.run_cli("certificates", "issue")
            with tarfile.open(fileobj=(content := io.BytesIO()), mode="w") as archive:
                archive.add(self.directory / "tls", "tls")
            self.store.put_file("tls", content.getvalue())

    def start_node(self, role: str, name: str) -> None:
        java_options = f"{os.environ.get('CROSSCUT_JAVA_OPTIONS', '')} -Djava.io.tmpdir={self.directory} -Xlog:gc:file={name}.gc:uptimenanos"
        if re.fullmatch(self.options.profile, name):
            java_options += " -XX:StartFlightRecording:name=load,settings=profile"
        self.start_process(name, [self.options.installation / "crosscut", role, "--name", name, "--config", "crosscut.toml"],
                           env={**os.environ, "CROSSCUT_TRACE": "1", "CROSSCUT_JAVA_OPTIONS": java_options})

    def read_endpoint(self, name: str, path: str) -> str:
        try:
            return HTTP.open(f"http://{self.nodes[name]['http_address']}{path}", timeout=2).read().decode()
        except urllib.error.HTTPError as error:
            return error.read().decode()

    def read_dashboard(self, history_s: int = 0) -> Json:
        for index in range(3):
            with contextlib.suppress(OSError, ValueError):
                return json.loads(self.read_endpoint(f"standby-{index}", f"/status.json?history_s={history_s}"))
        return {"status": {"state": "unknown", "age_ms": None, "nodes": []}}

    def start_backup(self) -> None:
        """Starts the candidates after the first cut, so that the other agents are the writers."""
        if not self.is_reporter:
            tarfile.open(fileobj=io.BytesIO(self.store.get_file("tls"))).extractall(self.directory, filter="data")
        elif self.options.link_rtt_ms:
            self.start_node("link", "link")
        for starts_candidates in (False, True):
            for name, node in self.nodes.items():
                if node["host"] == self.host and name.endswith(".b") == starts_candidates:
                    self.start_node(node["role"], name)
            if self.is_reporter:
                candidate_count = sum(name.endswith(".b") for name in self.nodes) * starts_candidates

                def is_ready() -> bool:
                    status = self.read_dashboard()["status"]
                    (self.options.output / "first-status.json").write_text(json.dumps(status))
                    return status["state"] in ("healthy", "degraded") and sum(node["state"] == "candidate" for node in status["nodes"]) >= candidate_count

                wait_until("the backup is fresh; see first-status.json", is_ready, 180)
            self.pass_barrier(f"backup-{starts_candidates}")

    def pass_barrier(self, name: str) -> int:
        time_ns = self.store.wait_for_hosts(name)
        if self.is_reporter:
            print(time.strftime("%T"), name, file=sys.stderr, flush=True)
        return time_ns

    def inject_fault(self, fault: str, start_ns: int, events: list[Json]) -> None:
        second, action, prefix = fault.split(":")
        fault_ns = start_ns + int(second) * 10**9
        sleep_until(fault_ns - 0.5e9)
        names = [name for name in self.nodes if name in self.children and re.match(re.escape(prefix) + r"\b", name)
                 and (name.startswith("standby") or re.search("shipping|lead", self.read_endpoint(name, "/health/ready")))]
        sleep_until(fault_ns)
        for name in names:
            events.append({"action": action, "node": name, "time_ns": time.monotonic_ns()})
            self.children[name].send_signal(signal.SIGKILL if action == "kill" else signal.SIGSTOP)
            time.sleep(self.options.fault_duration_s)
            if action == "kill":
                self.children[name].wait()
                self.start_node(self.nodes[name]["role"], name)
            else:
                self.children[name].send_signal(signal.SIGCONT)

    def read_counters(self) -> Any:
        kinds = {"standby": 3, "relay": 3, "coordinator": 3, "kafka": len(self.brokers), "minio": len(self.buckets), "postgres": len(self.databases)}
        return resource_usage.read_counters({name: child.pid for name, child in self.children.items()},
                                            {self.get_port(kind, index): kind for kind, count in kinds.items() for index in range(count)})

    def read_pauses(self) -> dict[str, dict[str, float]]:
        """Returns the duration in ms of each line of each node's garbage collection log."""
        return {name: {match[0]: float(match[1]) for match in re.finditer(r".*Pause.* ([\d.]+)ms", (self.directory / f"{name}.gc").read_text())}
                for name in self.nodes if name in self.children}

    def run_load(self) -> Json:
        """Returns this host's measurements."""
        options = self.options
        load = None
        if self.host in options.load_hosts:
            load = self.start_process("load", [*self.create_java_command("PaymentLoad.java", "-XX:+UseZGC", "-Xmx2g"), json.dumps(self.settings | {
                "is_tracked": options.mode != "plain", "rate_per_s": options.rate / len(options.load_hosts), "warm_up_s": options.warm_up_s,
                "duration_s": options.load_s + 1, "first_payment": options.load_hosts.index(self.host) * 10**9, "history_file": "history",
                "connection_count": 6})], stdin=subprocess.PIPE, stdout=subprocess.PIPE)
        if options.mode == "backup":
            self.start_backup()
        if load and load.stdout and load.stdout.readline() != b"ready\n":
            raise RuntimeError((self.directory / "load.log").read_text()[-1500:])
        clocks = [self.store.measure_clock()]
        start_ns = self.pass_barrier("load") - clocks[0][2] + (options.warm_up_s + 1) * 10**9
        if load and load.stdin:
            load.stdin.write(b"%d\n" % (start_ns - options.warm_up_s * 10**9))
            load.stdin.flush()
        faults: list[Json] = []
        for fault in options.fault:
            threading.Thread(target=self.inject_fault, args=(fault, start_ns, faults), daemon=True).start()
        sleep_until(start_ns)
        first_counters = self.read_counters()
        first_pauses = self.read_pauses()
        for second in range(options.duration_s):
            sleep_until(start_ns + (second + 0.3) * 1e9)
            if self.is_reporter and options.mode == "backup" and second % 5 == 4:
                (options.output / f"status-{second}.json").write_text(json.dumps(self.read_dashboard()["status"]))
        sleep_until(start_ns + options.duration_s * 1e9)
        result: Json = {"counters": self.read_counters() - first_counters, "faults": faults, "start_ns": start_ns,
                        "pauses_ms": {name: [pause for line, pause in pauses.items() if line not in first_pauses[name]] for name, pauses in self.read_pauses().items()}}
        sleep_until(start_ns + options.load_s * 1e9)
        if self.is_reporter and options.mode == "backup":
            result["dashboard"] = self.read_dashboard(options.load_s)
        if load:
            load.wait()
            self.children.pop("load")
            result["history"] = (self.directory / "history").read_text()
        self.pass_barrier("loaded")
        if self.is_reporter and options.mode == "backup":
            drain_start = time.monotonic()
            with contextlib.suppress(RuntimeError):
                wait_until("the backlog is saved", lambda: (self.read_dashboard()["status"]["age_ms"] or 1e9) < 1000, options.drain_timeout_s)
            result.update(drain_s=time.monotonic() - drain_start, cuts=json.loads(self.run_cli("cuts", "list", "--limit", 10000, "--json")),
                          status=json.loads(self.run_cli("status", "--json")))
        self.pass_barrier("drained")
        for name in self.children:
            if re.fullmatch(options.profile, name):
                run_command([self.java.with_name("jcmd"), self.children[name].pid, "JFR.dump", "name=load", f"filename={options.output}/{name}.jfr"])
        logs = {name: (self.directory / f"{name}.log").read_text(errors="replace") for name in self.children if name in self.nodes}
        result.update(clocks=[*clocks, self.store.measure_clock()], exited=[name for name, child in self.children.items() if child.poll() is not None],
                      traces={name: re.findall(r"CutTrace - (\w+) cut (\d+) at (-?\d+) ns of '(.*)'", text) for name, text in logs.items()},
                      warnings={name: re.findall(r"(?:WARN|ERROR|OutOfMemory).*", text) for name, text in logs.items()})
        return result

    def restore_source_kind(self, kind: str, epoch: int, streams: dict[str, list[str]]) -> str:
        """Restores the sources of `kind` on this host, and returns the lines of their scan."""
        output_directory = self.directory / f"restored-{kind}-files"
        brokers, buckets = [], {}
        if kind == "postgres":
            sources = [f"ledger{index}" for index in range(len(self.databases))]
        elif kind == "queue":
            self.start_kafka("restored-", [self.host], 0)
            sources, brokers = [kind], [f"{self.host}:{self.get_port('restored-kafka')}"]
            epoch += 20 * self.options.control
        else:
            sources, buckets = [kind], self.start_minio("restored-", list(self.buckets).index(kind))
        (destination_file := self.directory / f"{kind}.toml").write_text(self.format_config(brokers, buckets, False))
        restore = json.loads(self.run_cli("restore", "--cut", epoch, "--output", output_directory, "--json",
                                          "--stream", ",".join(stream for source in sources for stream in streams[source]),
                                          *(["--destination", destination_file] if kind != "postgres" else [])))
        if kind == "postgres":
            output_directory.chmod(0o755)
            with ThreadPoolExecutor(resource_usage.count_cores()) as executor:
                list(executor.map(lambda index: self.start_postgres(f"restored-postgres-{index}", output_directory / sources[index], "127.0.0.1",
                                                                    self.get_port("restored-postgres", index)), range(len(sources))))
            lines = self.run_tool("scan-postgres", databases=[f"127.0.0.1:{self.get_port('restored-postgres', index)}" for index in range(len(sources))])
        else:
            lines = self.run_tool("scan-kafka", kafka=brokers[0]) if brokers else self.run_tool("scan-s3", buckets=buckets)
        self.stop_processes("restored-")
        for path in [*self.directory.glob("restored-*/"), *self.options.s3_directory.glob("restored-*/")]:
            shutil.rmtree(path)
        return f"restored {kind} {restore['bytes'] / 1e6:.0f} MB in {restore['duration_s']:.0f} s\n{lines}"

    def check_restores(self, measurements: report.Measurements | None) -> None:
        kinds = ["postgres", "queue", *self.buckets]
        for second in self.options.restore_at_s:
            if measurements:
                self.store.put_file(f"cut-{second}", json.dumps([measurements.select_cut(second), measurements.list_streams()]).encode())
            epoch, streams = json.loads(self.store.get_file(f"cut-{second}"))
            for index, kind in enumerate(kinds):
                if select_host(self.options.restore_hosts, index) == self.host:
                    self.store.put_file(f"scan-{second}-{kind}", self.restore_source_kind(kind, epoch, streams).encode())
            if measurements:
                measurements.check_cut(epoch, "".join(self.store.get_file(f"scan-{second}-{kind}").decode() for kind in kinds))

    def run_test(self) -> None:
        if self.is_reporter:
            start_store((self.host, self.get_port("store")), len(self.hosts))
        wait_for_port(self.options.report_hosts[0], self.get_port("store"))
        self.share_configuration()
        self.start_servers()
        self.pass_barrier("servers")
        self.store.put_file(f"result-{self.host}", json.dumps(self.run_load()).encode())
        self.stop_processes("agent|coordinator|postgres|kafka|minio")
        measurements = None
        if self.is_reporter:
            print(f"seed {self.settings['seed']}")
            measurements = report.Measurements(self.options, {host: json.loads(self.store.get_file(f"result-{host}")) for host in self.hosts})
            measurements.print_report()
        if self.host in self.options.standby_hosts + self.options.restore_hosts + self.options.report_hosts:
            self.check_restores(measurements)
            if self.is_reporter:
                self.store.put_file("end", b"")
            self.store.get_file("end")

    def release_resources(self) -> None:
        self.stop_processes("")
        for log_file in self.directory.glob("*.log"):
            lines = [line for line in log_file.read_text(errors="replace").splitlines(True) if "CutTrace" not in line]
            (self.options.output / log_file.name).write_text("".join(lines)[-40000:])
        for directory in (self.options.s3_directory, self.directory):
            shutil.rmtree(directory, ignore_errors=True)


def main() -> None:
    options = parse_arguments()
    os.environ.update(AWS_EC2_METADATA_DISABLED="true", AWS_CONFIG_FILE=os.devnull, AWS_SHARED_CREDENTIALS_FILE=os.devnull, CROSSCUT_STARTUP_CACHE="off")
    for port in range(options.base_port, options.base_port + 800):
        for address in (options.host, "127.0.0.1"):
            with socket.socket() as probe:
                probe.setsockopt(socket.SOL_SOCKET, socket.SO_REUSEADDR, 1)
                # Fails if another program listens there, before any client of this test connects to it.
                probe.bind((address, port))
    options.directory.mkdir(parents=True)
    options.s3_directory.mkdir(parents=True)
    options.output.mkdir(parents=True, exist_ok=True)
    for signal_number in (signal.SIGTERM, signal.SIGALRM):
        signal.signal(signal_number, lambda number, _: sys.exit(f"stopped by signal {number}"))
    signal.alarm(options.timeout_s)
    run = HostRun(options)
    try:
        run.run_test()
    except AbortedError as error:
        sys.exit(str(error) if run.is_reporter else 1)
    except BaseException:
        with contextlib.suppress(OSError):
            StoreClient(options.report_hosts[0], run.get_port("store")).put_file("abort", f"{run.host}: {traceback.format_exc()}".encode())
        raise
    finally:
        signal.alarm(0)
        run.release_resources()
        # The store must outlive its last replies.
        time.sleep(run.is_reporter)


if __name__ == "__main__":
    main()
