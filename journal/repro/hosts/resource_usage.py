"""Reads the counters of this host and of its child processes."""

import contextlib
import glob
import os
import re
import subprocess
from collections import Counter
from pathlib import Path


def read_stat(path: str) -> tuple[str, float, float, int]:
    """Returns the name, the CPU seconds, those of the exited children, and the parent's pid."""
    name, _, fields = Path(path).read_text().partition("(")[2].rpartition(")")
    ticks = [int(field) for field in fields.split()[11:15]]
    return name, sum(ticks[:2]) / 100, sum(ticks[2:]) / 100, int(fields.split()[1])


def read_counters(pids_by_name: dict[str, int], names_by_port: dict[int, str]) -> Counter[str]:
    """Keys are `KIND PROCESS [DETAIL]`. Exited threads and closed connections are missing from the result."""
    counters: Counter[str] = Counter()
    ticks = Path("/proc/stat").read_text().split()[1:9]
    counters.update({f"host {state}": int(value) / 100 for state, value in zip(
        ["user", "nice", "system", "idle", "iowait", "irq", "softirq", "steal"], ticks)})
    for fields in map(str.split, Path("/proc/diskstats").read_text().splitlines()):
        if re.fullmatch(r"[sv]d[a-z]|nvme\d+n\d+", fields[2]):
            counters.update({"host disk_bytes": int(fields[9]) * 512, "host disk_busy": int(fields[12]) / 1000})
    names_by_pid = {pid: name for name, pid in pids_by_name.items()}
    for path in glob.glob("/proc/[0-9]*/stat"):
        with contextlib.suppress(OSError):
            _, cpu_s, children_cpu_s, parent_pid = read_stat(path)
            if owner_name := names_by_pid.get(int(path.split("/")[2])) or names_by_pid.get(parent_pid):
                counters[f"cpu {owner_name}"] += cpu_s + children_cpu_s
    for name, pid in pids_by_name.items():
        for task in glob.glob(f"/proc/{pid}/task/*"):
            with contextlib.suppress(OSError):
                thread_name, cpu_s, _, _ = read_stat(f"{task}/stat")
                counters[f"thread {name} {re.sub(r'[0-9]+', '', thread_name)}"] += cpu_s
                counters[f"runqueue {name}"] += int(Path(f"{task}/schedstat").read_text().split()[1]) / 1e9
    for line in subprocess.run(["ss", "-tinpHO"], capture_output=True, text=True, check=True).stdout.splitlines():
        owner = re.search(r"pid=(\d+)", line)
        peer = names_by_port.get(int(line.split()[4].rpartition(":")[2]))
        if owner and peer and int(owner[1]) in names_by_pid:
            for kind, field in (("sent", "bytes_acked"), ("received", "bytes_received")):
                if match := re.search(field + r":(\d+)", line):
                    counters[f"{kind} {names_by_pid[int(owner[1])]} {peer}"] += int(match[1])
    return counters


def count_cores() -> int:
    return len(os.sched_getaffinity(0))
