"""One host's part of a measurement."""

import contextlib
import gzip
import hashlib
import json
import os
import shutil
import signal
import socket
import subprocess
import threading
import time
from concurrent.futures import CancelledError, ThreadPoolExecutor
from functools import partial
from pathlib import Path

from . import CROSSCUT, PROMISE_CHECK, InputError, RunError, report, workloads
from .configuration import list_nodes, read_configuration
from .processes import ProcessSet
from .rendezvous import Rendezvous, serve_rendezvous
from .toml_files import format_toml, read_toml

LEADER_QUERY_LEAD_S = 3.5
# A phase starts this long before its fault, because hosts leave a barrier up to one trip apart.
PHASE_LEAD_S = 0.3
NEW_NODE_START_S = 4


class HostRun:
    def __init__(self, arguments):
        self.arguments = arguments
        self.is_observer = arguments.host == arguments.observer
        self.config = read_configuration(arguments.config)
        # A run without backup keeps the phases of the backup's faults, as a control for the latency checks.
        fault_targets = list_nodes(self.config)
        if arguments.no_backup:
            if arguments.next_config or arguments.restore:
                raise InputError("--no-backup excludes --next-config and --restore")
            self.config.update(coordinator=[], standby=[], agent=[])
        self.next_config = read_configuration(arguments.next_config) if arguments.next_config else self.config
        self.nodes = list_nodes(self.config)
        self.added_nodes = [node for node in list_nodes(self.next_config) if node not in self.nodes]
        node_hosts = {node.host for node in self.nodes + self.added_nodes}
        self.hosts = node_hosts | {arguments.observer, *arguments.loaders, *arguments.recorders}
        self.workload = {"seed": 0, **read_toml(arguments.workload)}
        if arguments.seed is not None:
            self.workload["seed"] = arguments.seed
        if self.workload.get("duration_s", 0) < workloads.UNMEASURED_S + 1 or "chain" not in self.workload:
            raise InputError(f"{arguments.workload} needs a [[chain]] and a duration_s of at least 6")
        self.duration_s = workloads.stretch_time(self.workload["duration_s"], arguments.warm_up_s)
        self.faults, self.skipped_faults = workloads.plan_faults(self.workload, fault_targets, arguments.warm_up_s)
        self.config_file = arguments.output / "crosscut.toml"
        self.processes = ProcessSet(arguments.output)
        self.stopped = threading.Event()
        self.fault_lock = threading.Lock()
        self.start_s = 0
        self.result = {"host": arguments.host, "core_count": os.cpu_count(), "counters": [], "loads": []}

    def run_all_steps(self, stack):
        arguments = self.arguments
        self.claim_directories(stack)
        address = (arguments.observer, arguments.port)
        run_id = hashlib.sha256(repr({**vars(arguments), "host": None, "function": None}).encode()).hexdigest()
        if self.is_observer:
            stack.enter_context(serve_rendezvous(address, run_id, len(self.hosts), arguments.output))
        stack.enter_context(self.processes)
        rendezvous = stack.enter_context(Rendezvous(address, run_id, 2 * arguments.timeout_s))
        self.install_configuration(self.config, self.nodes)
        if self.is_observer:
            self.start_observer()
        rendezvous.wait_for_all_hosts("healthy")
        # A second process of an agent is its warm spare.
        self.start_nodes(node for node in self.nodes if node.role == "agent")
        self.start_recorders()
        self.run_timeline()
        rendezvous.wait_for_all_hosts("load-finished")
        self.processes.kill_roles("record", "coordinator", "standin", "agent")
        for path in (arguments.output / "history").glob("recorder-*.jsonl"):
            rendezvous.upload_file(f"history/{path.name}.gz", gzip.compress(path.read_bytes(), compresslevel=1))
            path.unlink()
        if self.is_observer and not arguments.no_backup:
            self.read_backup()
        rendezvous.wait_for_all_hosts("backup-read")
        self.result.update(max_rss_bytes=self.processes.get_max_rss_by_role(), failures=self.processes.list_failures())
        rendezvous.upload_file(f"host-{arguments.host}.json", json.dumps(self.result).encode())
        rendezvous.wait_for_all_hosts("results-uploaded")

    def claim_directories(self, stack):
        """Refuses existing directories, so that the clean-up deletes only what this run wrote."""
        local_nodes = [node for node in self.nodes + self.added_nodes if node.host == self.arguments.host]
        directories = [node.data_directory for node in local_nodes]
        if any(node.role == "standin" for node in local_nodes):
            directories.append(Path(self.config["control_directory"]))
        for directory in [*directories, self.arguments.output]:
            if directory.exists():
                raise InputError(f"{directory} exists; a run needs new data, control and --output directories")
        (self.arguments.output / "history").mkdir(parents=True)
        for directory in directories:
            stack.callback(shutil.rmtree, directory, ignore_errors=True)

    def install_configuration(self, config, new_nodes):
        partial_file = self.config_file.with_suffix(".partial")
        partial_file.write_text(format_toml(config))
        partial_file.replace(self.config_file)
        self.start_nodes(new_nodes)

    def start_nodes(self, nodes):
        for node in nodes:
            if node.host == self.arguments.host:
                command = [CROSSCUT, node.role, f"--config={self.config_file}", f"--name={node.name}"]
                self.processes.start_process(node.role, node.name, command)

    def start_checker(self, command, *options):
        common_options = [f"--config={self.config_file}", f"--history={self.arguments.output / 'history'}"]
        return self.processes.start_process(command, command, [PROMISE_CHECK, command, *common_options, *options])

    def run_checker(self, command, *options):
        self.start_checker(command, f"--timeout-s={self.arguments.timeout_s}", *options).handle.wait()

    def query_cluster(self, *command):
        """Returns the JSON output of a crosscut command, which is empty after an error."""
        options = ["--json", f"--config={self.config_file}"]
        return json.loads(subprocess.run([CROSSCUT, *command, *options], capture_output=True).stdout or "{}")

    def start_observer(self):
        arguments = self.arguments
        deadline_s = time.monotonic() + arguments.timeout_s
        while not arguments.no_backup and self.query_cluster("status").get("state") != "healthy":
            if time.monotonic() > deadline_s:
                raise RunError(f"the cluster is not healthy after {arguments.timeout_s} s; see the logs in --output")
        options = ["--no-backup"] if arguments.no_backup else []
        self.start_checker("observe", f"--listen={arguments.observer}:{arguments.port}", *options)

    def start_recorders(self):
        arguments = self.arguments
        addresses = [f"{host}:{arguments.port + 1 + index}" for index, host in enumerate(arguments.recorders)]
        for index in self.list_local_indexes(arguments.recorders):
            self.start_checker(
                "record",
                f"--name=r{index}",
                f"--observer={arguments.observer}:{arguments.port}",
                f"--listen={addresses[index]}",
                f"--peer={addresses[index - 1]}",
                f"--rate={arguments.record_rate}",
            )

    def list_local_indexes(self, hosts):
        return [index for index, host in enumerate(hosts) if host == self.arguments.host]

    def run_timeline(self):
        """Runs the load, the faults and the sampling concurrently, each in a thread."""
        tasks = [self.sample_counters]
        tasks += [partial(self.run_loader, index) for index in self.list_local_indexes(self.arguments.loaders)]
        for fault in self.faults:
            tasks.append(partial(self.start_phase, fault.at_s - PHASE_LEAD_S, fault.phase_kind, fault.phase_name))
            if fault.phase_kind == "backup_outage":
                tasks.append(partial(self.start_phase, fault.at_s + fault.for_s, "backup_outage", "catch-up"))
            tasks += [
                partial(self.inject_fault, fault, node)
                for node in self.nodes
                if node.name in fault.node_names and node.host == self.arguments.host
            ]
        tasks.append(partial(self.start_phase, self.arguments.warm_up_s, "normal", "steady"))
        tasks.append(partial(self.start_phase, self.duration_s, "other", "end"))
        if self.arguments.next_config:
            tasks.append(self.change_configuration)
        self.start_s = time.monotonic()
        with ThreadPoolExecutor(len(tasks)) as executor:
            try:
                for future in [executor.submit(task) for task in tasks]:
                    future.result()
            finally:
                self.stopped.set()
                self.processes.kill_roles("load", "move")

    def sleep_until(self, time_s):
        if self.stopped.wait(self.start_s + time_s - time.monotonic()):
            raise CancelledError

    def sample_counters(self):
        for time_s in range(self.arguments.warm_up_s, int(self.duration_s) + 1):
            self.sleep_until(time_s)
            self.result["counters"].append(self.processes.read_counters())

    def run_loader(self, index):
        arguments = self.arguments
        workload_file = arguments.output / f"load-{index}.toml"
        scale = arguments.scale / len(arguments.loaders)
        workload = workloads.create_loader_workload(self.workload, index, scale, arguments.warm_up_s)
        workload_file.write_text(format_toml(workload))
        command = [
            CROSSCUT,
            "load",
            "--allow-production",
            "--json",
            f"--config={self.config_file}",
            f"--workload={workload_file}",
            f"--scale={scale}",
            f"--warm-up={arguments.warm_up_s}s",
        ]
        process = self.processes.start_process("load", f"load-{index}", command, stdout=subprocess.PIPE)
        if output := process.handle.communicate()[0]:
            self.result["loads"].append(json.loads(output))

    def start_phase(self, time_s, kind, name):
        """Sends the datagram of `promise-check phase`, whose JVM would start too late."""
        if self.is_observer:
            self.sleep_until(time_s)
            notice = {"type": "PhaseNotice", "name": name, "kind": kind, "blocked_streams": []}
            with socket.socket(type=socket.SOCK_DGRAM) as sender:
                sender.sendto(json.dumps(notice).encode(), (self.arguments.observer, self.arguments.port))

    def inject_fault(self, fault, node):
        if fault.leader_only:
            self.sleep_until(fault.at_s - LEADER_QUERY_LEAD_S)
            states = {each["name"]: each["state"] for each in self.query_cluster("status").get("nodes", [])}
            if states.get(node.name) != "leader":
                return
        self.sleep_until(fault.at_s)
        with self.fault_lock:
            # The older of an agent's two processes is the active one.
            running = self.processes.list_running()
            process = next((each for each in running if each.name == node.name and not each.killed), None)
            if process is None:
                raise RunError(f"{node.name} exited before fault {fault.phase_name}; see its log in --output")
            # A spare kills its paused agent.
            process.killed = fault.action == "kill" or node.role == "agent"
        self.result.setdefault("faults", []).append((time.monotonic() - self.start_s, fault.action, node.name))
        process.send_signal(signal.SIGKILL if fault.action == "kill" else signal.SIGSTOP)
        self.sleep_until(fault.at_s + fault.for_s)
        process.send_signal(signal.SIGCONT)
        if fault.action == "kill" or process.handle.poll() is not None:
            process.handle.wait()
            self.start_nodes([node])

    def change_configuration(self):
        time_s = workloads.stretch_time(self.arguments.next_config_at_s, self.arguments.warm_up_s)
        self.start_phase(time_s - PHASE_LEAD_S, "backup_fault", "add-group")
        self.sleep_until(time_s)
        self.install_configuration(self.next_config, self.added_nodes)
        if self.is_observer:
            self.start_phase(time_s + NEW_NODE_START_S, "backup_fault", "move")
            self.run_checker("move")
            if time.monotonic() < self.start_s + self.duration_s - 1:
                self.start_phase(0, "normal", "moved")

    def read_backup(self):
        """Lists the cuts, and restores without the primary region and the first standby of each group."""
        self.result["cuts"] = self.query_cluster("cuts", "list", "--limit=10000").get("cuts", [])
        if self.arguments.restore:
            groups = {}
            for standby in self.next_config["standby"]:
                groups.setdefault(standby.get("group", 1), []).append(standby["name"])
            quorum = ",".join(name for names in groups.values() for name in names[1:])
            options = [f"--cut={self.arguments.restore}", f"--from={quorum}", f"--scratch={self.arguments.output}"]
            self.run_checker("restore", *options)
        observer_log = self.arguments.output / "history" / "observer.jsonl"
        deadline_s = time.monotonic() + self.arguments.timeout_s
        for cut in self.result["cuts"][-1:]:
            while f'"CutMarkers","epoch":{cut["epoch"]},' not in observer_log.read_text():
                if time.monotonic() > deadline_s:
                    raise RunError(f"the observer has no markers of cut {cut['epoch']}; see observe.log in --output")
                time.sleep(0.3)


def run_host(arguments):
    run = HostRun(arguments)
    if arguments.host not in run.hosts:
        print(f"--host {arguments.host} has no role in this run")
        return 0
    with contextlib.ExitStack() as stack:
        run.run_all_steps(stack)
    if not run.is_observer:
        return 0
    return report.print_report(report.write_report(arguments, run.skipped_faults), as_json=False)
