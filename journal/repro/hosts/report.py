"""Evaluates the measurements of all hosts on the report host's clock, in ms since the end of the warm-up."""

import argparse
import bisect
import itertools
import re
from collections import Counter, defaultdict
from collections.abc import Iterable
from typing import Any

Json = dict[str, Any]
MESSAGE_COUNT = 75
INFINITY = float("inf")


def get_percentile(values: Iterable[float], fraction: float) -> float:
    ordered = sorted(values)
    return ordered[min(len(ordered) - 1, int(fraction * len(ordered)))] if ordered else float("nan")


def format_percentiles(values: list[float], digits: int = 0) -> str:
    return " / ".join(f"{get_percentile(values, fraction):.{digits}f}" for fraction in (0.5, 0.99, 1))


def get_role(name: str) -> str:
    return re.sub(r"-?\d+", "", name)


class Measurements:
    def __init__(self, options: argparse.Namespace, results_by_host: dict[str, Json]) -> None:
        self.options = options
        self.results_by_host = results_by_host
        self.reporter = results_by_host[options.report_hosts[0]]
        self.duration_ms = options.duration_s * 1000
        self.step_count = options.transaction_count + 2
        # The arrival, and then the acknowledgement of each step.
        self.times_by_payment: dict[int, list[float]] = {}
        # The keys are the stage and the source, and then the node. The values are epochs and times.
        self.events: dict[tuple[str, str], dict[str, list[tuple[int, float]]]] = defaultdict(lambda: defaultdict(list))
        for result in results_by_host.values():
            for line in result.get("history", "").splitlines():
                payment, *times = map(int, line.split())
                self.times_by_payment[payment] = [self.convert_time(result, time_ns) for time_ns in times]
            for node, trace in result["traces"].items():
                for stage, epoch, time_ns, source in trace:
                    self.events[stage, source][node].append((int(epoch), self.convert_time(result, int(time_ns))))
        for events_by_node in self.events.values():
            for events in events_by_node.values():
                events.sort()
        # A new leader can propose an epoch again, so the earliest time is the conservative one.
        self.end_times: dict[int, float] = dict(sorted((event for events in self.events["PROPOSED", ""].values() for event in events), reverse=True))
        self.cuts = {cut["epoch"]: cut for cut in self.reporter.get("cuts", {}).get("cuts", [])}

    def convert_time(self, result: Json, time_ns: int) -> float:
        (_, first_ns, first_offset), (_, last_ns, last_offset) = result["clocks"]
        offset = first_offset + (last_offset - first_offset) * (time_ns - first_ns) / (last_ns - first_ns)
        return (time_ns + offset - self.reporter["start_ns"] - self.reporter["clocks"][0][2]) / 1e6

    def find_stage_time(self, stage: str, source: str, epoch: int) -> float:
        """Returns when the first agent, or the second standby, passed `stage` with `epoch` or a later one."""
        times = sorted(events[index][1] for events in self.events[stage, source].values()
                       if (index := bisect.bisect_left(events, (epoch, -INFINITY))) < len(events))
        rank = int(stage in ("RECEIVED", "WRITING", "STORED", "SAVED"))
        return times[rank] if rank < len(times) else INFINITY

    def compute_windows(self, times_ms: range) -> list[float]:
        """Returns, for each ms, the time since the end of the newest saved cut's epoch, which bounds the loss window."""
        epochs = sorted(self.cuts.keys() & self.end_times.keys())
        saved_times = [self.find_stage_time("SAVED", "", epoch) for epoch in epochs]
        return [time_ms - self.end_times[epochs[bisect.bisect_right(saved_times, time_ms) - 1]] for time_ms in times_ms]

    def print_report(self) -> None:
        self.print_load()
        if self.cuts:
            self.print_windows()
            self.print_stages()
            self.print_closures()
        self.print_resources()
        warnings = Counter(f"{get_role(node)}: {re.sub(r'[0-9]+', 'N', line)[:220]}" for result in self.results_by_host.values()
                           for node, lines in result["warnings"].items() for line in lines if not re.search("EXISTING_DATA|the backup is", line))
        for line, count in warnings.most_common(8):
            print(f"log, {count} times: {line}")
        print("exited:", [name for result in self.results_by_host.values() for name in result["exited"]], flush=True)

    def print_load(self) -> None:
        offered = [times for times in self.times_by_payment.values() if 0 <= times[0] < self.duration_ms]
        completed = [times for times in offered if len(times) > self.step_count]
        print(f"payments/s: offered {len(offered) / self.options.duration_s:.0f}, completed {len(completed) / self.options.duration_s:.0f}")
        print("slowest receipt in every 3 s of the warm-up:", *(
            round(max((times[1] - times[0] for times in group if len(times) > 1), default=0)) for _, group in itertools.groupby(
                sorted(times for times in self.times_by_payment.values() if times[0] < 0), lambda times: times[0] // 3000)))
        for name, steps in (("receipt", [0]), ("transaction", range(1, self.step_count - 1)), ("75 messages", [self.step_count - 1])):
            print(f"latency of {name}, p50 / p99 / max:", format_percentiles([times[step + 1] - times[step] for times in completed for step in steps], 1))

    def print_windows(self) -> None:
        windows = self.compute_windows(range(self.options.load_s * 1000))
        print("window every 3 s of the warm-up:", *map(round, self.compute_windows(range(-self.options.warm_up_s * 1000, 0, 3000))))
        print(f"WINDOW {format_percentiles(windows[:self.duration_ms])}; drained after {self.reporter['drain_s']:.0f} s")
        print("worst window by second:", *(round(max(windows[start:start + 1000])) for start in range(0, len(windows), 1000)))
        print("reported age by second:", *self.reporter["dashboard"].get("age_history", {}).get("peak_ages_ms", []))
        faults = sorted((round(self.convert_time(result, fault["time_ns"])), fault["action"], fault["node"])
                        for result in self.results_by_host.values() for fault in result["faults"])
        for (start, action, node), end in zip(faults, [fault[0] for fault in faults[1:]] + [len(windows)]):
            middle = start + self.options.fault_duration_s * 1000
            print(f"{action} {node} at {start / 1000:.1f} s: worst window {max(windows[start:middle], default=0):.0f},"
                  f" after its return {max(windows[middle:end], default=0):.0f}")
        cuts = [cut for epoch, cut in self.cuts.items() if 0 <= self.end_times.get(epoch, -1) < self.duration_ms]
        print(f"cuts: {len(cuts)}; of all cuts, flagged {sum(cut['flagged'] for cut in self.cuts.values())},"
              f" untracked {sum(cut['untracked'] for cut in self.cuts.values())} (the first one always is),"
              f" gaps {self.reporter['cuts']['gaps']}, {sum(cut['compressed_bytes'] for cut in cuts) / self.duration_ms / 1000:.1f} MB/s compressed")
        print("writers that are second agents:", [node["name"] for node in self.reporter["status"]["nodes"]
                                                  if node["name"].endswith(".b") and node["state"] == "shipping"])

    def print_stages(self) -> None:
        epochs = [epoch for epoch in self.cuts if 0 <= self.end_times.get(epoch, -1) < self.duration_ms]
        print("ms after the epoch's end, p50 / p99 / max over cuts: first source | half | 90% | last | which was last")
        rows = []
        for stage in {stage for stage, _ in self.events} - {"PROPOSED", "WRITING"}:
            sources = [source for other, source in self.events if other == stage]
            delays = [sorted((self.find_stage_time(stage, source, epoch) - self.end_times[epoch], source) for source in sources) for epoch in epochs]
            columns = [[row[min(len(row) - 1, int(fraction * len(row)))][0] for row in delays] for fraction in (0, 0.5, 0.9, 1)]
            text = format_percentiles(columns[0]) if stage in ("STARTED", "OBSERVED", "CLOSED", "SAVED") else (
                f"{' | '.join(map(format_percentiles, columns))} | {dict(Counter(get_role(row[-1][1]) for row in delays).most_common())}")
            rows.append((get_percentile(columns[-1], 0.5), f"{stage}: {text}"))
        print(*(text for _, text in sorted(rows)), sep="\n")

    def print_closures(self) -> None:
        """Attributes the time before each reply of a closure, since the previous reply, to the replying source."""
        replies_by_epoch: dict[int, list[tuple[float, str]]] = defaultdict(list)
        for (stage, source), events_by_node in self.events.items():
            for epoch, time_ms in (event for events in events_by_node.values() for event in events):
                if stage == "REPLIED" and 0 <= time_ms < self.duration_ms:
                    replies_by_epoch[epoch].append((time_ms, source))
        waits_by_role: dict[str, list[float]] = defaultdict(list)
        for epoch, replies in replies_by_epoch.items():
            previous_ms = self.find_stage_time("OBSERVED", "queue", epoch)
            waits: dict[str, float] = defaultdict(float)
            for time_ms, source in sorted(replies):
                waits[get_role(source)] += time_ms - previous_ms
                previous_ms = time_ms
            for role, wait_ms in waits.items():
                waits_by_role[role].append(wait_ms)
        print(f"closures: {len(replies_by_epoch)}; replies", format_percentiles([len(replies) for replies in replies_by_epoch.values()]),
              "; ms of waiting for", {role: format_percentiles(waits) for role, waits in waits_by_role.items()})

    def print_resources(self) -> None:
        rates: dict[str, Counter[str]] = defaultdict(Counter)
        host_lines = []
        pauses: dict[str, float] = defaultdict(float)
        for host, result in self.results_by_host.items():
            counters = Counter({key: value / self.options.duration_s for key, value in result["counters"].items()})
            for key, rate in counters.items():
                kind, name, *detail = key.split(" ", 2)
                rates[kind][" ".join([get_role(name), *detail])] += rate
            for name, pauses_ms in result["pauses_ms"].items():
                pauses[get_role(name)] = max([pauses[get_role(name)], *pauses_ms])
            busy = sum(counters[f"host {state}"] for state in ("user", "nice", "system", "irq", "softirq"))
            own = sum(rate for key, rate in counters.items() if key.startswith("cpu "))
            host_lines.append(f"{host} {busy:.1f}/{own:.1f}/{counters['host steal']:.1f}/{counters['host disk_bytes'] / 1e6:.0f}/{counters['host disk_busy']:.0%}")
        for title, kind, scale, count in (("cores", "cpu", 1, 20), ("cores waiting in the run queue", "runqueue", 1, 20), ("cores by thread", "thread", 1, 24),
                                          ("MB/s sent", "sent", 1e6, 10), ("MB/s received", "received", 1e6, 8)):
            print(f"{title}:", ", ".join(f"{name} {rate / scale:.2f}" for name, rate in rates[kind].most_common(count)))
        print("longest GC pause:", ", ".join(f"{role} {pause:.0f}" for role, pause in pauses.items()))
        print("busy cores/those of the test's processes/stolen cores/disk MB/s/disk busy:", ", ".join(host_lines))
        clocks = [result["clocks"] for result in self.results_by_host.values()]
        print(f"clocks: longest round trip {max(sample[0] for pair in clocks for sample in pair) / 1e6:.1f},"
              f" largest change of an offset {max(abs(pair[0][2] - pair[1][2]) for pair in clocks) / 1e6:.1f}")

    def select_cut(self, second: int) -> int:
        return max(epoch for epoch in self.cuts if self.end_times.get(epoch, INFINITY) <= second * 1000)

    def list_streams(self) -> dict[str, list[str]]:
        return {source["name"]: source["streams"] for source in self.reporter["status"]["sources"]}

    def check_cut(self, epoch: int, scan_text: str) -> None:
        """Checks that each restored step has its predecessor, and how old the oldest missing write of each step is."""
        write_counts: Counter[tuple[int, int]] = Counter()
        problems: list[str] = []
        for line in scan_text.splitlines():
            if line.startswith("restored"):
                print(line)
            elif line.startswith("corrupt"):
                problems.append(line)
            else:
                payment, step, count = map(int, line.split())
                write_counts[payment, step] += count
        last_step = self.step_count - 1
        for (payment, step), count in write_counts.items():
            if payment not in self.times_by_payment or count > (MESSAGE_COUNT if step == last_step else 1):
                problems.append(f"unknown or duplicate step {step} of {payment}")
            if step > 0 and (payment, step - 1) not in write_counts:
                problems.append(f"step {step} of {payment} lacks its cause")
        oldest_missing = [INFINITY] * self.step_count
        partial_count = 0
        for payment, times in self.times_by_payment.items():
            partial_count += (payment, 0) in write_counts and write_counts[payment, last_step] < MESSAGE_COUNT
            for step, time_ms in enumerate(times[1:]):
                if write_counts[payment, step] < (MESSAGE_COUNT if step == last_step else 1):
                    oldest_missing[step] = min(oldest_missing[step], time_ms - self.end_times[epoch])
        print(f"CHECK of cut {epoch} at {self.end_times[epoch] / 1000:.1f} s: {len(problems)} violations {problems[:3]};"
              f" {sum(step == 0 for _, step in write_counts)} payments, {partial_count} of them partial;"
              f" oldest missing acknowledgement by step, ms after the epoch's end: {[round(delay, 1) for delay in oldest_missing]}", flush=True)
