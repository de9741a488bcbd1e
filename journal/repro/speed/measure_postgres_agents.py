#!/usr/bin/env python3
"""Measures PostgreSQL agents when idle, under WrapperLoad, through an outage of the standbys, and with a large transaction.

It then restores the last cut, and compares each shard's rows. Run it in a checkout with one build, or in an unpacked installation.
"""

import argparse
import contextlib
import copy
import os
import re
import signal
import socket
import sys
import threading
import time
from collections import Counter, defaultdict
from collections.abc import Callable
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path

sys.dont_write_bytecode = True
sys.path.append(os.environ["CROSSCUT_REPRO"] + "/postgres")
from postgres_harness import BackupCluster, Environment, PostgresServer, SetupError

SUMMARY_QUERY = "SELECT count(*), sum(hashtext(id || md5(payload))) FROM ledger"


class CountingRelay:
    """Counts an agent's connections to a server, and the bytes that the server sends."""

    def __init__(self, port: int, target_port: int, delay_s: float = 0) -> None:
        self.delay_s = delay_s
        self.byte_counts: list[int] = []
        self.listener = socket.create_server(("127.0.0.1", port))
        threading.Thread(target=self.accept_connections, args=(target_port,), daemon=True).start()

    def accept_connections(self, target_port: int) -> None:
        while True:
            agent, _ = self.listener.accept()
            server = socket.create_connection(("127.0.0.1", target_port))
            self.byte_counts.append(0)
            for arguments in ((agent, server, -1), (server, agent, len(self.byte_counts) - 1)):
                arguments[1].setsockopt(socket.IPPROTO_TCP, socket.TCP_NODELAY, 1)
                threading.Thread(target=self.forward_bytes, args=arguments, daemon=True).start()

    def forward_bytes(self, source: socket.socket, destination: socket.socket, index: int) -> None:
        with contextlib.suppress(OSError):
            while data := source.recv(1 << 18):
                if index >= 0:
                    self.byte_counts[index] += len(data)
                if self.delay_s:
                    time.sleep(self.delay_s)
                destination.sendall(data)
        with contextlib.suppress(OSError):
            destination.shutdown(socket.SHUT_RDWR)
        source.close()


def summarize_trace(directory: Path, start_ns: int, end_ns: int) -> str:
    """Returns the p50 and p99 of the phases of the cuts that CROSSCUT_TRACE=1 has logged."""
    events_by_cut: dict[int, dict[str, list[tuple[int, str]]]] = defaultdict(lambda: defaultdict(list))
    for log in directory.glob("*.log"):
        for stage, cut, nanos, source in re.findall(r"CutTrace - (\w+) cut (\d+) at (\d+) ns of '(.*)'", log.read_text()):
            events_by_cut[int(cut)][stage].append((int(nanos), source))
    samples: dict[str, list[float]] = defaultdict(list)
    for events in events_by_cut.values():
        if all(events[stage] for stage in ("STARTED", "REPLIED", "CLOSED", "SAVED")) and start_ns < min(events["STARTED"])[0] < end_ns:
            started_ns, closed_ns = min(events["STARTED"])[0], min(events["CLOSED"])[0]
            first_replies = sorted({source: nanos for nanos, source in sorted(events["REPLIED"], reverse=True)}.values())
            for percent in (50, 90, 100):
                samples[f"{percent}% proposed"].append((first_replies[(len(first_replies) - 1) * percent // 100] - started_ns) / 1e6)
            samples["closed"].append((closed_ns - started_ns) / 1e6)
            samples["most replies"].append(max(Counter(source for _, source in events["REPLIED"]).values()))
            samples["closed to saved"].append((min(events["SAVED"])[0] - closed_ns) / 1e6)
    return ", ".join(f"{name} {sorted(values)[len(values) // 2]:.0f} {sorted(values)[len(values) * 99 // 100]:.0f}"
                     for name, values in samples.items())


def read_busy_seconds() -> float:
    fields = [int(field) for field in Path("/proc/stat").read_text().split()[1:9]]
    return (sum(fields) - fields[3] - fields[4]) / 100


def run_phases(environment: Environment, arguments: argparse.Namespace) -> None:
    def start_server(index: int) -> PostgresServer:
        server = PostgresServer(environment, f"shard{index}").initialize_primary(
            {"shared_buffers": "32MB", "max_slot_wal_keep_size": "20GB", "max_wal_size": "256MB"})
        server.run_sql("CREATE TABLE ledger (id bigserial PRIMARY KEY, payload bytea)")
        return server

    with ThreadPoolExecutor(8) as pool:
        servers = list(pool.map(start_server, range(arguments.shards)))
    sources = {server.name: [copy.copy(server)] for server in servers}
    # Only the first shard has a relay, which would otherwise limit the load.
    sources["shard0"][0].port = environment.allocate_port()
    relay = CountingRelay(sources["shard0"][0].port, servers[0].port)
    for server in servers if arguments.replica_round_trip_ms else []:
        replica = PostgresServer(environment, f"{server.name}-replica").initialize_replica(server)
        sources[server.name].append(copy.copy(replica))
        sources[server.name][1].port = environment.allocate_port()
        CountingRelay(sources[server.name][1].port, replica.port, arguments.replica_round_trip_ms / 2000)
    cluster = BackupCluster(environment, sources)
    text = cluster.config_file.read_text().replace('spool_directory =', 'new_base_wal_bytes = 100_000_000_000\nspool_directory =')
    cluster.config_file.write_text(text)
    cluster.start_cluster()
    agent_id = cluster.processes["agent-shard0"].pid

    def read_counters() -> list[float]:
        fields = Path(f"/proc/{agent_id}/stat").read_text().split()
        return [time.monotonic(), int(servers[0].run_sql("SELECT pg_current_wal_lsn() - '0/0'")), sum(relay.byte_counts),
                len(relay.byte_counts), (int(fields[13]) + int(fields[14])) / 100]

    def sample_ages(is_finished: Callable[[float], bool]) -> list[float]:
        ages_ms: list[float] = []
        while not ages_ms or not is_finished(ages_ms[-1]):
            with contextlib.suppress(SetupError):
                ages_ms.append(cluster.fetch_status()["age_ms"] or 1e9)
            time.sleep(0.037)
        return sorted(ages_ms)

    def sample_for(duration_s: float) -> list[float]:
        deadline = time.monotonic() + duration_s
        return sample_ages(lambda _: time.monotonic() > deadline)

    def sample_until_fresh() -> list[float]:
        deadline = time.monotonic() + 40
        return sample_ages(lambda age_ms: age_ms < 700 or time.monotonic() > deadline)

    def measure_phase(name: str, run_phase: Callable[[], list[float]]) -> None:
        start = read_counters()
        ages_ms = run_phase()
        duration_s, wal_bytes, read_bytes, connection_count, cpu_s = (end - begin for begin, end in zip(start, read_counters()))
        resident_mb = int(Path(f"/proc/{agent_id}/statm").read_text().split()[1]) // 256
        print(f"{name} {duration_s:.1f} s: age {ages_ms[len(ages_ms) // 2]} {ages_ms[len(ages_ms) * 99 // 100]} ms,"
              f" WAL {wal_bytes / duration_s / 1e6:.4f} MB/s, read {read_bytes / wal_bytes:.2f} x, {connection_count} connections,"
              f" {cpu_s / duration_s:.2f} cores, {resident_mb} MB", flush=True)

    def read_latencies() -> str:
        """Returns the rate, p50 and p99 of each interval since the last call."""
        lines = log_file.readlines()
        return "; ".join(line.split("|")[1].strip() for line in lines if "|" in line) or "".join(lines)[:300]

    def interrupt_standbys() -> list[float]:
        for signal_number in (signal.SIGSTOP, signal.SIGCONT):
            for index in range(3):
                cluster.signal_node(f"standby-{index}", signal_number)
            time.sleep(arguments.outage_s if signal_number == signal.SIGSTOP else 0.5)
        read_latencies()
        return sample_until_fresh()

    def commit_large_transaction() -> list[float]:
        process = servers[0].start_sql("INSERT INTO ledger (payload) SELECT repeat(md5(i::text), 30)::bytea"
                                       f" FROM generate_series(1, {arguments.large_mb * 1000}) i;"
                                       "SELECT pg_logical_emit_message(true, 'large', repeat('x', 100000000))")
        return sorted(sample_ages(lambda _: process.poll() is not None) + sample_for(1) + sample_until_fresh())

    time.sleep(2)
    measure_phase("idle", lambda: sample_for(4))
    if arguments.idle_s:
        time.sleep(arguments.idle_s)
        measure_phase("idle without status requests", lambda: time.sleep(10) or [0])
    properties = environment.directory / "servers.properties"
    properties.write_text(f"shardCount={len(servers)}\n" + "".join(
        f"{server.name}=jdbc:postgresql://127.0.0.1:{server.port}/postgres?user=postgres\n" for server in servers))
    libraries = next(Path.cwd().glob("target/builds/*/lib"), Path.cwd() / "lib")
    load = environment.start_process("load", [
        "java", "-Xms1g", "-Xmx1g", "-cp", f"{libraries}/*:{libraries}/connectors/*", "-Dmode=process", "-DwarmUpS=0", "-DdurationS=3",
        "-DintervalCount=1000", f"-DrowsPerCommit={arguments.rows_per_commit}", f"-DthreadsPerShard={arguments.threads_per_shard}",
        Path(__file__).resolve().parent / "WrapperLoad.java", properties, arguments.commit_rate, 0, 0])
    with (environment.directory / "load.log").open() as log_file:
        time.sleep(arguments.warm_up_s)
        read_latencies()
        start_ns, start_busy_s = time.monotonic_ns(), read_busy_seconds()
        measure_phase("steady", lambda: sample_for(arguments.steady_s))
        end_ns = time.monotonic_ns()
        print(" ", read_latencies(), f"; {(read_busy_seconds() - start_busy_s) * 1e9 / (end_ns - start_ns):.1f} busy cores")
        if arguments.outage_s:
            measure_phase("outage and drain", interrupt_standbys)
            time.sleep(3)
            print(" ", read_latencies())
    load.kill()
    if arguments.large_mb:
        cluster.wait_for_new_cut()
        measure_phase("large transaction", commit_large_transaction)
    time.sleep(1)
    epoch = cluster.wait_for_new_cut()
    cluster.stop_primary_region()
    print(summarize_trace(environment.directory, start_ns, end_ns))
    with cluster.restore_cut(epoch) as copies:
        print("restored rows are equal:", all(copies[server.name].run_sql(SUMMARY_QUERY) == server.run_sql(SUMMARY_QUERY) for server in servers))


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    for name, default in {"shards": 40, "commit-rate": 12_000, "rows-per-commit": 10, "threads-per-shard": 1, "warm-up-s": 12,
                          "steady-s": 12, "outage-s": 10, "idle-s": 0, "large-mb": 0, "replica-round-trip-ms": 0}.items():
        parser.add_argument(f"--{name}", type=int, default=default)
    environment = Environment()
    try:
        run_phases(environment, parser.parse_args())
    finally:
        environment.close()


main()
