#!/usr/bin/env python3
"""Measures the backup of a Kafka cluster. SCENARIO in the environment names a function of SCENARIOS.

Upper-case variables, such as RATE=300000, replace the options that a scenario passes to get_option.
"""

import functools
import os
import re
import signal
import subprocess
import sys
import time
from collections.abc import Callable
from pathlib import Path
from typing import Any

sys.path.insert(1, os.environ["CROSSCUT_REPRO"] + "/limits")
import stress_harness
from stress_harness import CHECKOUT, Deployment, Environment, KafkaCluster, ProductError, log_message, run_scenario

SCRIPT_DIRECTORY = Path(__file__).resolve().parent
stress_harness.JAVA_OPTIONS[:] = ["-XX:+UseParallelGC", "-XX:ParallelGCThreads=2", "-XX:-UsePerfData", "-Xmx1500m"]


def find_libraries() -> Path:
    return max(CHECKOUT.glob("target/builds/*/lib"), key=lambda path: path.stat().st_mtime)


KafkaCluster.resolve_classpath = staticmethod(lambda: f"{find_libraries()}/kafka-broker/*")


def get_option(name: str, fallback: int) -> int:
    return int(os.environ.get(name, fallback))


class KafkaDeployment(Deployment):
    """A backup of `topic_count` topics with `partition_count` partitions each, on nodes with the launcher's options."""

    def __init__(self, environment: Environment, topic_count: int, partition_count: int, broker_count: int = 1, **options: int) -> None:
        stress_harness.KafkaCluster = functools.partial(KafkaCluster, broker_count=broker_count)
        super().__init__(environment, [], kafka_settings="max_partitions = 4096" if topic_count > 1 else "")
        self.sources = ["bus"]
        self.kafka = stress_harness.KafkaCluster(environment, "kafka")
        self.topics = [f"topic-{index}" for index in range(topic_count)]
        self.load_options = {"topics": topic_count, "partitions": partition_count, **options}
        self.run_load("create", brokers=broker_count)
        start_process = environment.start_process

        def start_node(name: str, arguments: Any, *rest: Any, **keywords: Any) -> Any:
            if "env" in keywords:
                variables = keywords["env"]
                variables["CROSSCUT_JAVA_OPTIONS"] = variables["CROSSCUT_JAVA_OPTIONS"].replace(
                    "-XX:TieredStopAtLevel=1", os.environ.get("AGENT_OPTIONS", "") if name.startswith("agent") else "")
            return start_process(name, arguments, *rest, **keywords)

        environment.start_process = start_node

    def start_java(self, file: str, *arguments: object, options: tuple[str, ...] = ("-XX:+UseParallelGC", "-Xmx1500m")) -> subprocess.Popen[str]:
        libraries = find_libraries()
        child = subprocess.Popen(
            [str(self.environment.java), *options, "-Dorg.slf4j.simpleLogger.defaultLogLevel=error", "-cp",
             f"{libraries}/*:{libraries}/connectors/*", str(SCRIPT_DIRECTORY / file), *map(str, arguments)],
            stdout=subprocess.PIPE, text=True)
        self.environment.callback(child.kill)
        return child

    def start_load(self, command: str, **options: object) -> subprocess.Popen[str]:
        merged = {"servers": self.kafka.servers, **self.load_options, **options}
        return self.start_java("KafkaLoad.java", command, *(f"{key}={value}" for key, value in merged.items()))

    def run_load(self, command: str, **options: object) -> str:
        return read_output(self.start_load(command, **options))

    def count_log_bytes(self) -> int:
        return sum(file.stat().st_size for file in self.environment.directory.glob("kafka-*/topic-*/*.log"))

    def count_fetched_bytes(self) -> int:
        """Returns what the agent's present connections to the brokers have received."""
        sockets = stress_harness.run_command(["ss", "-tinpHO"]).stdout.splitlines()
        process_id = self.environment.processes["agent-bus"].child.pid
        return sum(int(match[1]) for line in sockets if f"pid={process_id}," in line and "127.0.0.1:" + line.split()[4].rpartition(":")[2] in self.kafka.addresses
                   if (match := re.search(r"bytes_received:(\d+)", line)))

    def measure_ages(self, duration_s: float) -> str:
        """Samples the age of the newest saved cut, and the agent's use of CPU and network."""
        agent = self.environment.processes["agent-bus"]
        start_time, start_cpu_s, start_bytes = time.monotonic(), agent.count_cpu_seconds(), self.count_fetched_bytes()
        ages = []
        while time.monotonic() < start_time + duration_s:
            ages.append(self.get_status()["age_ms"] or 10**6)
            time.sleep(0.073)
        ages.sort()
        self.log_progress()
        return (f"age p50 {ages[len(ages) // 2]} max {ages[-1]} ms, agent {(agent.count_cpu_seconds() - start_cpu_s) / duration_s:.2f} cores,"
                f" {(self.count_fetched_bytes() - start_bytes) / duration_s / 1e6:.2f} MB/s")

    def measure_live_heaps(self) -> str:
        """Collects the garbage of one node of each role, and stores the histograms beside their logs."""
        sizes = []
        for name in ("agent-bus", "coordinator-0", "standby-0"):
            process_id = self.environment.processes[name].child.pid
            histogram = stress_harness.run_command([self.environment.java.with_name("jcmd"), process_id, "GC.class_histogram"]).stdout
            (self.environment.directory / f"{name}.histogram").write_text(histogram)
            sizes.append(f"{name} {int(histogram.split()[-1]) / 1e6:.0f} MB")
        return ", ".join(sizes)

    def verify_restore(self) -> None:
        if not self.has_new_cut_within(120) or self.count_memory_errors():
            raise ProductError(f"{self.count_memory_errors()} {self.get_status_text()}")
        if get_option("RESTORE", 1):
            expected = self.run_load("digest")
            self.stop_nodes("agent")
            for index in range(self.kafka.broker_count):
                self.environment.processes[f"kafka-{index}"].stop_process()
            destination = KafkaCluster(self.environment, "destination")
            self.run_load("create", servers=destination.servers, topics=0)
            start_time = time.monotonic()
            self.restore_latest_cut(kafka=destination)
            log_message(f"restored in {time.monotonic() - start_time:.0f} s: {expected}")
            if (actual := self.run_load("digest", servers=destination.servers)) != expected:
                raise ProductError(f"the destination has {actual}")


def read_output(child: subprocess.Popen[str]) -> str:
    output = child.communicate()[0]
    if child.returncode != 0:
        raise stress_harness.SetupError(f"{child.args} exited with {child.returncode}")
    return output.strip()


def measure_backlog(environment: Environment) -> None:
    """Writes at twice the link's rate."""
    size = get_option("SIZE", 5000)
    deployment = KafkaDeployment(environment, get_option("TOPICS", 1), get_option("PARTITIONS", 120), max_message_bytes=max(size + 10_000, 1 << 20))
    deployment.start_backup(link_mbit_s=80)
    deployment.wait_for_new_cut()
    start_bytes, start_time = deployment.count_fetched_bytes(), time.monotonic()
    producer = deployment.start_load("produce", size=size, rate=max(2, 20_000_000 // size), seconds=25, context_records=75)
    deployment.log_progress_for(25)
    read_output(producer)
    deployment.wait_for_new_cut()
    log_message(f"RESULT {(deployment.count_fetched_bytes() - start_bytes) / deployment.count_log_bytes():.2f} bytes fetched for each of"
                f" {deployment.count_log_bytes() / 1e6:.0f} MB, saved after {time.monotonic() - start_time:.0f} s")
    deployment.verify_restore()


def measure_idle(environment: Environment) -> None:
    deployment = KafkaDeployment(environment, 1, 120, broker_count=3, replicas=3)
    deployment.run_load("produce", seconds=2)
    deployment.run_load("commit", groups=3)
    deployment.start_backup()
    deployment.wait_for_new_cut()
    log_message(f"RESULT {deployment.measure_ages(10)}")


def start_peak(deployment: KafkaDeployment, duration_s: int) -> subprocess.Popen[str]:
    return deployment.start_load("produce", rate=get_option("RATE", 300_000), threads=get_option("THREADS", 12), seconds=duration_s,
                                 context_records=get_option("CONTEXT_RECORDS", 2**31 - 1), batch_bytes=256 << 10)


def measure_peak(environment: Environment) -> None:
    deployment = KafkaDeployment(environment, 1, 64, broker_count=get_option("BROKERS", 3))
    deployment.start_backup(link_mbit_s=4000)
    deployment.wait_for_new_cut()
    start_bytes = deployment.count_fetched_bytes()
    producer = start_peak(deployment, 30)
    time.sleep(16)
    summary = deployment.measure_ages(15)
    record_count = int(read_output(producer))
    deployment.wait_for_new_cut()
    log_bytes = deployment.count_log_bytes()
    log_message(f"RESULT {record_count // 30} records/s of {log_bytes // record_count} bytes, {summary},"
                f" {(deployment.count_fetched_bytes() - start_bytes) / log_bytes:.2f} fetched for each")
    deployment.verify_restore()


def measure_rounds(environment: Environment) -> None:
    topic_count = get_option("TOPICS", 1)
    deployment = KafkaDeployment(environment, topic_count, 64, broker_count=get_option("BROKERS", 3))
    deployment.run_load("commit", groups=get_option("GROUPS_COUNT", 3))
    producer = start_peak(deployment, 24)
    deployment.start_load("commit", groups=get_option("GROUPS_COUNT", 3), seconds=24, pause_ms=get_option("PAUSE_MS", 1000))
    time.sleep(4)
    options = ("-XX:+UseSerialGC", "-Xmx400m", "-Xms256m", "-Xmn128m", *os.environ.get("AGENT_OPTIONS", "").split())
    print(read_output(deployment.start_java("ClosureRounds.java", deployment.kafka.servers, topic_count, 20, options=options)))
    record_count = int(read_output(producer))
    log_message(f"RESULT {record_count // 24} records/s of {deployment.count_log_bytes() // record_count} bytes")


def measure_limits(environment: Environment) -> None:
    """Each group commits the 64 partitions of one topic every five seconds."""
    deployment = KafkaDeployment(environment, get_option("TOPICS", 64), 64, max_message_bytes=(8 << 20) - 64)
    group_count = get_option("GROUPS_COUNT", 1000)
    deployment.run_load("produce", rate=20_000, seconds=8, context_records=75)
    deployment.run_load("commit", groups=group_count)
    deployment.start_backup(link_mbit_s=1000)
    if not deployment.has_new_cut_within(40):
        raise ProductError(deployment.get_status_text())
    log_message(f"RESULT idle: {deployment.measure_ages(10)}")
    duration_s = get_option("SECONDS_COUNT", 60)
    loads = [deployment.start_load("produce", rate=5000, seconds=duration_s, context_records=75),
             deployment.start_load("produce", rate=1, seconds=min(60, duration_s), size=(8 << 20) - 200, context_records=1),
             deployment.start_load("commit", groups=group_count, seconds=duration_s, pause_ms=100)]
    for _ in range(duration_s // 30):
        time.sleep(6)
        log_message(f"RESULT loaded: {deployment.measure_ages(20)}; live heaps: {deployment.measure_live_heaps()}")
    for load in loads:
        read_output(load)
    deployment.verify_restore()


def measure_outage(environment: Environment) -> None:
    """Pauses the link under the markers of `measure_limits`, and then restarts the agent."""
    deployment = KafkaDeployment(environment, 64, 64)
    deployment.run_load("produce", rate=20_000, seconds=8, context_records=75)
    deployment.run_load("commit", groups=get_option("GROUPS_COUNT", 2000))
    deployment.start_backup(link_mbit_s=1000)
    deployment.wait_for_new_cut()
    environment.processes["link"].child.send_signal(signal.SIGSTOP)
    deployment.log_progress_for(get_option("SECONDS_COUNT", 120))
    log_message(f"RESULT live heaps after the outage: {deployment.measure_live_heaps()}")
    environment.processes["link"].child.send_signal(signal.SIGCONT)
    for step in ("outage", "restart"):
        start_time = time.monotonic()
        deployment.wait_for_new_cut(120)
        log_message(f"RESULT a new cut is saved {time.monotonic() - start_time:.0f} s after the {step}")
        deployment.stop_nodes("agent")
        deployment.start_exited_nodes("agent")
    deployment.verify_restore()


SCENARIOS: dict[str, Callable[[Environment], None]] = {
    "backlog": measure_backlog, "idle": measure_idle, "peak": measure_peak, "rounds": measure_rounds, "limits": measure_limits,
    "outage": measure_outage,
}
run_scenario(lambda environment, _: SCENARIOS[os.environ["SCENARIO"]](environment))
