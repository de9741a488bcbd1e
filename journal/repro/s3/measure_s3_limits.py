#!/usr/bin/python3
"""Measures the backup of one MinIO bucket; see journal/s3-at-the-peak.md.

SCENARIO in the environment: `peak`, `million` or `outage`. RATE_PER_S, DURATION_S, PATTERNS and OBJECT_COUNT scale them.
Each line that starts with RESULT has one phase. Set TMPDIR to a tmpfs.
"""

import bisect
import http.client
import os
import re
import sys
import time
from collections.abc import Callable
from pathlib import Path

sys.path.insert(0, os.environ["CROSSCUT_REPRO"] + "/limits")
import stress_harness
from stress_harness import BUCKET, CHECKOUT, Deployment, Environment, ProductError, run_command, run_scenario

RATE_PER_S = int(os.environ.get("RATE_PER_S", 4000))
DURATION_S = int(os.environ.get("DURATION_S", 15))
TIMEOUT_S = int(os.environ.get("TIMEOUT_S", 60))
TRACE_LINE = re.compile(r"CutTrace - ([A-Z]+) cut (\d+) at (\d+) ns")
os.environ["CROSSCUT_TRACE"] = "1"
stress_harness.JAVA_OPTIONS.remove("-XX:TieredStopAtLevel=1")


class MeasuredEnvironment(Environment):
    """Runs the nodes with the optimizing compiler, and MinIO with public metrics."""

    def start_process(self, name, arguments, *positional, **options):
        variables = options.get("env", {})
        if name == "minio":
            variables["MINIO_PROMETHEUS_AUTH_TYPE"] = "public"
        elif "CROSSCUT_JAVA_OPTIONS" in variables:
            extra_options = os.environ.get("AGENT_OPTIONS", "") if name.startswith("agent") else ""
            variables["CROSSCUT_JAVA_OPTIONS"] = variables["CROSSCUT_JAVA_OPTIONS"].replace("-XX:TieredStopAtLevel=1", extra_options)
        return super().start_process(name, arguments, *positional, **options)


def run_load(deployment: Deployment, pattern: str, rate_per_s: int, count: int, size: int, prefix: str) -> str:
    libraries = next(iter(CHECKOUT.glob("target/builds/*/lib")))
    output = run_command([
        deployment.environment.java, "-Xmx1500m", "-XX:+UseParallelGC", "-Dorg.slf4j.simpleLogger.defaultLogLevel=error",
        "-cp", f"{libraries}/*:{libraries}/connectors/*", Path(__file__).resolve().with_name("UploadLoad.java"),
        deployment.s3.endpoint, deployment.s3.secret_key, deployment.kafka.servers, pattern, rate_per_s, count, size, prefix])
    return f"{count} writes in {float(output.stdout.split()[-1]):.1f}s"


def read_counters(deployment: Deployment) -> dict[str, float]:
    connection = http.client.HTTPConnection("127.0.0.1", deployment.s3.port, timeout=30)
    connection.request("GET", "/minio/metrics/v3/api/requests")
    text = connection.getresponse().read().decode()
    counters = {}
    for label, name in (("get", "GetObject"), ("head", "HeadObject"), ("list", "ListObjectVersions")):
        counters[label] = sum(map(float, re.findall(rf'^minio_api_requests_total{{name="{name}".*}} (\S+)', text, re.M)))
    agent = deployment.list_processes("agent")[0]
    metrics = deployment.read_endpoint("agent-objects", "/metrics")
    return counters | {
        "readMB": agent.count_read_bytes() / 1e6,
        "sentMB": sum(map(float, re.findall(r"^crosscut_agent_sent_bytes_total\S* (\S+)", metrics, re.M))) / 1e6,
        "agentCPU": agent.count_cpu_seconds(), "minioCPU": deployment.s3.process.count_cpu_seconds(), "s": time.monotonic()}


def read_stage_times(deployment: Deployment, prefix: str, stage: str) -> Callable[[int], float]:
    """Returns the function from an epoch to the time, in ms, at which it or a later one first passed `stage`."""
    events = sorted((int(epoch), int(nanos) / 1e6) for process in deployment.list_processes(prefix)
                    for name, epoch, nanos in TRACE_LINE.findall(process.read_log()) if name == stage)
    events.append((1 << 62, time.monotonic() * 1000))
    return lambda epoch: events[bisect.bisect_left(events, (epoch, 0))][1]


def describe_times(deployment: Deployment, start_s: float, end_s: float) -> str:
    """Returns p50/p99/max in ms from each epoch's end until its cut is closed, and until it is saved."""
    ends = [(int(epoch), int(nanos) / 1e6) for process in deployment.list_processes("coordinator")
            for name, epoch, nanos in TRACE_LINE.findall(process.read_log())
            if name == "PROPOSED" and start_s < int(nanos) / 1e9 < end_s]
    texts = []
    for label, prefix, stage in (("closed", "agent", "JOURNALED"), ("saved", "standby", "SAVED")):
        find_time = read_stage_times(deployment, prefix, stage)
        delays = sorted(find_time(epoch) - end_ms for epoch, end_ms in ends) or [0]
        texts.append(label + "=" + "/".join(f"{delays[int(share * (len(delays) - 1))]:.0f}" for share in (0.5, 0.99, 1)))
    return " ".join(texts)


def measure_phase(deployment: Deployment, name: str, action: Callable[[], object]) -> bool:
    before = read_counters(deployment)
    summary = action()
    end_s = time.monotonic()
    is_saved = deployment.has_new_cut_within(TIMEOUT_S)
    after = read_counters(deployment)
    counts = " ".join(f"{key}={after[key] - before[key]:.{1 if key.endswith(('CPU', 'MB')) else 0}f}" for key in before)
    print(f"RESULT {name}: {summary or ''} {describe_times(deployment, before['s'], end_s)} {counts}"
          f" heap={deployment.read_heap_mib('agent-objects')}{'' if is_saved else ' UNSAVED'}", flush=True)
    return is_saved


def list_etags(deployment: Deployment, bucket: str) -> dict[str, str]:
    etags: dict[str, str] = {}
    query = {"list-type": "2"}
    while True:
        page = deployment.s3.send_request("GET", bucket, query)[2].decode()
        etags.update(re.findall(r"<Key>(.*?)</Key>.*?<ETag>(.*?)</ETag>", page))
        if not (token := re.search("<NextContinuationToken>(.*?)<", page)):
            return etags
        query["continuation-token"] = token.group(1)


def verify_restore(deployment: Deployment) -> None:
    deployment.restore_latest_cut()
    expected = list_etags(deployment, BUCKET)
    if list_etags(deployment, "restored") != expected:
        raise ProductError("the restored bucket differs from production")
    print(f"RESULT restore: {len(expected)} objects are equal", flush=True)


def measure_peak(deployment: Deployment) -> None:
    deployment.start_backup()
    deployment.wait_for_new_cut()
    for pattern in os.environ.get("PATTERNS", "warm new skewed batch_delete").split():
        count = 1000 if pattern == "batch_delete" else RATE_PER_S * DURATION_S
        prefix = "old/" if pattern == "batch_delete" else pattern + "/"
        if pattern == "batch_delete":
            deployment.s3.create_objects(f"old/{index:08}" for index in range(100_000))
        if not measure_phase(deployment, pattern, lambda: run_load(deployment, pattern, RATE_PER_S, count, 20_000, prefix)):
            return
        if pattern == os.environ.get("VERIFIED_PATTERN"):
            verify_restore(deployment)


def measure_million(deployment: Deployment) -> None:
    object_count = int(os.environ.get("OBJECT_COUNT", 1_000_000))
    is_flat = "IS_FLAT" in os.environ
    deployment.s3.create_objects(("" if is_flat else f"{index // 1000}/") + f"{index:08}" for index in range(object_count))
    start_s = time.monotonic()
    deployment.start_backup()
    is_saved = deployment.has_new_cut_within(TIMEOUT_S)
    print(f"RESULT seeding: {time.monotonic() - start_s:.0f}s saved={is_saved}",
          *(f"{key}={value:.0f}" for key, value in read_counters(deployment).items() if key != "s"), flush=True)
    if is_saved:
        time.sleep(10)
        measure_phase(deployment, "idle", lambda: time.sleep(DURATION_S))
        measure_phase(deployment, "listing", lambda: run_load(deployment, "new", 500, 500 * DURATION_S, 20_000, "new/"))


def measure_outage(deployment: Deployment) -> None:
    deployment.start_backup()
    deployment.wait_for_new_cut()
    deployment.stop_nodes("agent")
    summary = run_load(deployment, "new", 2 * RATE_PER_S, int(os.environ.get("OBJECT_COUNT", 320_000)), 2000, "new/")
    start_s = time.monotonic()
    deployment.start_exited_nodes()
    is_saved = deployment.has_new_cut_within(TIMEOUT_S)
    log = deployment.list_processes("agent")[0].read_log()
    print(f"RESULT outage: {summary}, {time.monotonic() - start_s:.0f}s saved={is_saved} reseeded={'seeded again' in log}",
          *(f"{key}={value:.0f}" for key, value in read_counters(deployment).items() if key != "s"), flush=True)


def run_measurement(environment: Environment, _has_trigger: bool) -> None:
    deployment = Deployment(environment, ["objects"], s3_settings=os.environ.get("S3_SETTINGS", ""))
    deployment.load.process.stop_process()
    try:
        globals()["measure_" + os.environ.get("SCENARIO", "peak")](deployment)
    finally:
        agent = deployment.list_processes("agent")[0]
        full_sizes = re.findall(r"Pause Full.*?->(\d+)M", (environment.directory / "agent-objects.gc").read_text())
        problems = [line[:200] for line in agent.read_log().splitlines() if re.search("WARN|ERROR|OutOfMemory", line)]
        print("RESULT agent: heap after full collections", full_sizes[::max(1, len(full_sizes) // 8)], len(problems), "warnings", problems[:1], flush=True)


stress_harness.Environment = MeasuredEnvironment
run_scenario(run_measurement)
