"""Combines the hosts' results and the verdict of promise-check."""

import csv
import itertools
import json
import subprocess

from . import PROMISE_CHECK, InputError, RunError

FORMAT_VERSION = 1
CAUGHT_UP_AGE_US = 1_000_000
UNMEASURED_PHASES = ("start", "end")


def compute_rate(host, counter_name):
    first, last = host["counters"][0], host["counters"][-1]
    return (last.get(counter_name, 0) - first.get(counter_name, 0)) / (last["time_s"] - first["time_s"])


def summarize_role(role, all_hosts):
    hosts = [host for host in all_hosts if role in host["counters"][-1]]
    return {
        "host_count": len(hosts),
        "cores": sum(compute_rate(host, role) for host in hosts),
        "max_cores": max(compute_rate(host, role) for host in hosts),
        "max_rss_mb": max(host["max_rss_bytes"][role] for host in hosts) / 1e6,
        "max_host_cpu_percent": max(100 * compute_rate(host, "busy_s") / host["core_count"] for host in hosts),
        "max_host_steal_percent": max(100 * compute_rate(host, "steal_s") / host["core_count"] for host in hosts),
        "max_steal_host": max(hosts, key=lambda host: compute_rate(host, "steal_s") / host["core_count"])["host"],
    }


def sum_write_rates(loads, rate_name):
    return sum(load[rate_name][kind] for load in loads for kind in ("rows", "messages", "objects"))


def summarize_saving(readings, cuts):
    """Returns the duration of `readings`, and the rate of the compressed bytes of the cuts that they announce."""
    epochs = range(int(readings[0]["saved_epoch"]) + 1, int(readings[-1]["saved_epoch"]) + 1)
    byte_count = sum(cut["compressed_bytes"] for cut in cuts if cut["epoch"] in epochs)
    duration_s = (int(readings[-1]["time_us"]) - int(readings[0]["time_us"])) / 1e6
    return {"duration_s": duration_s, "bytes_per_s": byte_count / duration_s}


def list_catch_ups(readings, cuts):
    """Summarizes the start of each phase named catch-up, for as long as the reported age exceeds CAUGHT_UP_AGE_US."""
    for phase_name, phase_readings in itertools.groupby(readings, lambda reading: reading["phase"]):
        stale_readings = list(
            itertools.takewhile(lambda reading: float(reading["reported_age_us"] or "inf") > CAUGHT_UP_AGE_US, phase_readings)
        )
        if phase_name == "catch-up" and len(stale_readings) > 1:
            yield summarize_saving(stale_readings, cuts)


def write_report(arguments, skipped_faults):
    output_directory = arguments.output
    series_file = output_directory / "series.csv"
    command = [PROMISE_CHECK, "verdict", "--json", f"--history={output_directory / 'history'}", f"--series={series_file}"]
    verdict_text = subprocess.run(command, stdout=subprocess.PIPE, text=True).stdout
    if not verdict_text:
        raise RunError("'promise-check verdict' printed no verdict; see its error above")
    verdict = json.loads(verdict_text)
    if arguments.no_backup:
        del verdict["promises"]["P4"]
    checks = {name: check for promise in verdict["promises"].values() for name, check in promise["checks"].items()}
    hosts = [json.loads(path.read_text()) for path in sorted(output_directory.glob("host-*.json"))]
    loads = [load for host in hosts for load in host["loads"]]
    roles = sorted({role for host in hosts for role in host["max_rss_bytes"] if role in host["counters"][-1]})
    cuts = [cut for host in hosts for cut in host.get("cuts", [])]
    with open(series_file) as lines:
        readings = [reading for reading in csv.DictReader(lines) if reading["phase"] not in UNMEASURED_PHASES]
    report = {
        "format_version": FORMAT_VERSION,
        "host_count": len(hosts),
        "offered_writes_per_s": sum_write_rates(loads, "offered_per_s"),
        "achieved_writes_per_s": sum_write_rates(loads, "achieved_per_s"),
        "saved_bytes_per_s": summarize_saving(readings, cuts)["bytes_per_s"] if len(readings) > 1 else 0,
        "catch_ups": list(list_catch_ups(readings, cuts)),
        "worst_loader_latency_ms": {
            percentile: max((load["write_latency_ms"][percentile] for load in loads), default=0)
            for percentile in ("p50", "p99", "p999", "max")
        },
        "phases": [phase for phase in verdict["phases"] if phase["name"] not in UNMEASURED_PHASES],
        "roles": {role: summarize_role(role, hosts) for role in roles},
        "faults": sorted(fault for host in hosts for fault in host.get("faults", [])),
        "skipped_faults": skipped_faults,
        "moves": verdict["moves"],
        "restores": verdict["restores"],
        "checked_case_count": sum(check["checked"] for check in checks.values()),
        "violations": {name: check for name, check in checks.items() if check["violations"]},
        "failures": [f"{host['host']}: {failure}" for host in hosts for failure in host["failures"]],
    }
    (output_directory / "report.json").write_text(json.dumps(report, indent=1))
    return report


def format_percentiles(distribution, names, decimal_count=0):
    return "/".join(f"{distribution[name]:.{decimal_count}f}" for name in names)


def format_report(report):
    window_names, latency_names = ("p50", "p99", "max"), ("p50", "p99", "p999", "max")
    yield (
        f"{report['achieved_writes_per_s']:,.0f} of {report['offered_writes_per_s']:,.0f} writes/s"
        f" on {report['host_count']} hosts; {report['saved_bytes_per_s'] / 1e6:.0f} MB/s saved"
    )
    loader_latency = format_percentiles(report["worst_loader_latency_ms"], latency_names, 1)
    yield f"Write latency of the worst loader, p50/p99/p99.9/max: {loader_latency} ms"
    yield f"{'PHASE (ms, p50/p99/max)':26}{'OBSERVED WINDOW':19}{'REPORTED AGE':19}RECORDED WRITES p50/p99/p99.9/max"
    for phase in report["phases"]:
        yield (
            f"{phase['name']:26}{format_percentiles(phase['loss_window_estimate_ms'], window_names):19}"
            f"{format_percentiles(phase['reported_age_ms'], window_names):19}"
            f"{format_percentiles(phase['write_latency_ms'], latency_names, 1)}"
        )
    yield "ROLE        HOSTS  CORES  MAX CORES  MAX RSS MB  MAX HOST CPU %  MAX STEAL %"
    for role, usage in report["roles"].items():
        yield "{:12}{:5}{:7.2f}{:11.2f}{:12.0f}{:16.0f}{:13.0f} on {}".format(role, *usage.values())
    if report["faults"]:
        yield "Faults: " + ", ".join(f"{action} {name} at {time_s:.1f} s" for time_s, action, name in report["faults"])
    if report["skipped_faults"]:
        yield "Skipped faults: " + ", ".join(fault["do"] for fault in report["skipped_faults"])
    for catch_up in report["catch_ups"]:
        yield f"Catch-up: {catch_up['bytes_per_s'] / 1e6:.0f} MB/s for {catch_up['duration_s']:.1f} s"
    for move in report["moves"]:
        yield f"Moved {', '.join(move['sources'])} in {move['duration_ms']:,} ms"
    for restore in report["restores"]:
        yield f"Restored cut {restore['epoch']} with {restore['dump_line_count']:,} records in {restore['duration_ms']:,} ms"
    yield f"{report['checked_case_count']:,} cases checked; {len(report['violations'])} checks violated"
    for name, check in report["violations"].items():
        yield f"VIOLATED {name}, {check['violations']} of {check['checked']} cases: {check['examples'][0]}"
    for failure in report["failures"]:
        yield f"FAILED {failure}"


def print_report(report, as_json):
    """Returns the exit code: 1 after a violation or an unexpected exit of a process."""
    print(json.dumps(report, indent=1) if as_json else "\n".join(format_report(report)))
    return 1 if report["violations"] or report["failures"] else 0


def print_stored_report(arguments):
    path = arguments.output / "report.json"
    if not path.is_file():
        raise InputError(f"{path} does not exist; name the --output of a finished run on its observer")
    return print_report(json.loads(path.read_text()), arguments.json)
