"""Runs `crosscut bench --services real`, and samples the agents' reads and the live heaps.

Usage: measure_backlog.py LAUNCHER WORKLOAD DATA_DIRECTORY OUTPUT_DIRECTORY HEAP_TIMES [OPTION...]

HEAP_TIMES is a comma-separated list of seconds since the start of the load, or "-". Each causes a
full collection in every agent and coordinator. The workload gets a new seed.
"""

import json
import os
import random
import re
import shutil
import subprocess
import sys
import time
import urllib.request
from pathlib import Path

SENT_BYTES = re.compile(r"^minio_s3_traffic_sent_bytes\S* (\S+)", re.MULTILINE)
RECEIVED_BYTES = re.compile(r"^minio_s3_traffic_received_bytes\S* (\S+)", re.MULTILINE)


def list_processes(data_directory: Path) -> dict[str, tuple[int, list[str]]]:
    """Returns the pid and the arguments of each agent, coordinator, MinIO and standby-0 of the run."""
    processes = {}
    for entry in Path("/proc").glob("[0-9]*"):
        try:
            arguments = (entry / "cmdline").read_text().rstrip("\0").split("\0")
        except OSError:
            continue
        if not any(f"{data_directory}/" in argument for argument in arguments):
            continue
        if arguments[0].endswith("/minio"):
            processes[f"minio {entry.name}"] = (int(entry.name), arguments)
        elif "io.crosscut.cli.Main" in arguments:
            command = arguments[arguments.index("io.crosscut.cli.Main") + 1 :]
            if command[0] in ("agent", "coordinator"):
                name = next(word for word in command[1:] if word[0] not in "-/")
                processes[f"{name} {entry.name}"] = (int(entry.name), arguments)
            elif "standby-0" in command and command[0] == "standby":
                processes["standby-0"] = (int(entry.name), arguments)
    return processes


def read_counters(name: str, pid: int, arguments: list[str]) -> dict[str, float]:
    if name.startswith("minio"):
        address = next(word for word in arguments if word.startswith("--address="))[10:]
        opener = urllib.request.build_opener(urllib.request.ProxyHandler({}))
        with opener.open(f"http://{address}/minio/v2/metrics/cluster", timeout=5) as reply:
            text = reply.read().decode()
        return {
            "sent_mb": sum(map(float, SENT_BYTES.findall(text))) / 1e6,
            "received_mb": sum(map(float, RECEIVED_BYTES.findall(text))) / 1e6,
        }
    fields = Path(f"/proc/{pid}/stat").read_text().split()
    transfers = Path(f"/proc/{pid}/io").read_text().split()
    if name == "standby-0":
        return {"written_mb": int(transfers[3]) / 1e6}
    return {
        "read_mb": int(transfers[1]) / 1e6,
        "cpu_s": (int(fields[13]) + int(fields[14])) / 100,
    }


def measure_live_heap_mb(pid: int, java: str) -> float:
    command = [str(Path(java).with_name("jcmd")), str(pid), "GC.class_histogram"]
    output = subprocess.run(command, capture_output=True, text=True, check=False).stdout
    total = re.search(r"^Total +\d+ +(\d+)", output, re.MULTILINE)
    return round(int(total[1]) / 1e6, 1) if total else -1


def print_report(report: dict[str, object]) -> None:
    for key in ("errors", "checked", "gaps", "link", "loss_window_ms", "bandwidth_bound_ms"):
        text = json.dumps(report.get(key), separators=(",", ":")).replace('"', "")
        print(key, re.sub(r"(\.\d{3})\d+", r"\1", text)[:260])
    print("violations", re.findall(r'"(\w+)": ([1-9]\d*)', json.dumps(report.get("violations"))))
    print("recovery_s", re.findall(r'"recovery_s": ([\d.]+)', json.dumps(report.get("faults"))))


def main() -> None:
    launcher, workload, data, output, heap_text, *options = sys.argv[1:]
    data_directory, output_directory = Path(data), Path(output)
    heap_times_s = [] if heap_text == "-" else [int(text) for text in heap_text.split(",")]
    output_directory.mkdir(parents=True, exist_ok=True)
    wrapper = Path(f"{data}-bin/minio")
    wrapper.parent.mkdir(parents=True, exist_ok=True)
    wrapper.write_text(
        f'#!/bin/sh\nMINIO_PROMETHEUS_AUTH_TYPE=public exec {shutil.which("minio")} "$@"\n'
    )
    wrapper.chmod(0o755)
    seed = random.randrange(1 << 30)
    seeded = output_directory / "workload.toml"
    seeded.write_text(re.sub(r"(?m)^seed = .*", f"seed = {seed}", Path(workload).read_text()))
    report_file, log_file = output_directory / "report.json", output_directory / "bench.log"
    command = [launcher, "bench", "--services", "real", "--workload", str(seeded), "--dir", data]
    counters: dict[str, dict[str, float]] = {}
    heaps_mb: dict[str, list[float]] = {}
    load_start_s = None
    with log_file.open("w") as log, (output_directory / "samples.jsonl").open("w") as samples:
        bench = subprocess.Popen(
            [*command, "--report", str(report_file), *options],
            stdout=log,
            stderr=log,
            env={**os.environ, "PATH": f"{wrapper.parent}:{os.environ['PATH']}"},
        )
        while bench.poll() is None:
            time.sleep(1)
            if load_start_s is None and re.search(r"(?m)^\s*5 s", log_file.read_text()):
                load_start_s = time.monotonic() - 5
            elapsed_s = 0 if load_start_s is None else time.monotonic() - load_start_s
            is_heap_due = bool(heap_times_s) and elapsed_s >= heap_times_s[0]
            heap_times_s = heap_times_s[is_heap_due:]
            for name, (pid, arguments) in list_processes(data_directory).items():
                try:
                    counters[name] = read_counters(name, pid, arguments)
                except OSError:
                    continue  # The process is starting or has ended.
                if is_heap_due and name.startswith(("agent", "coordinator")):
                    heaps_mb.setdefault(name, []).append(measure_live_heap_mb(pid, arguments[0]))
            print(json.dumps([round(elapsed_s, 2), counters]), file=samples, flush=True)
    if (data_directory / "logs").exists():
        shutil.copytree(data_directory / "logs", output_directory / "logs", dirs_exist_ok=True)
    shutil.rmtree(data_directory, ignore_errors=True)
    shutil.rmtree(wrapper.parent)
    print("seed", seed, "exit code", bench.returncode)
    for name, values in sorted(counters.items()):
        print(name, *(f"{key}={value:.0f}" for key, value in values.items()), *heaps_mb.get(name, []))
    if report_file.exists():
        print_report(json.loads(report_file.read_text()))


if __name__ == "__main__":
    main()
