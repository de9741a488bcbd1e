#!/usr/bin/env python3
"""An asynchronous replica in `addresses` has a long round trip to the agent. No fault is injected.

The control forwards the same connections without a delay.
"""

import argparse
import contextlib
import copy
import queue
import socket
import statistics
import threading
import time

import postgres_support  # noqa: F401
from chain_checker import CREATE_TABLE, ChainLoad
from postgres_harness import BackupCluster, Environment, PostgresServer, log_message, run_scenario


class DelayProxy:
    def __init__(self, port: int, target_port: int) -> None:
        self.round_trip_s = 0.0
        self.listener = socket.create_server(("127.0.0.1", port))
        threading.Thread(target=self.accept_connections, args=(target_port,), daemon=True).start()

    def accept_connections(self, target_port: int) -> None:
        while True:
            client, _ = self.listener.accept()
            server = socket.create_connection(("127.0.0.1", target_port))
            for source, destination in ((client, server), (server, client)):
                destination.setsockopt(socket.IPPROTO_TCP, socket.TCP_NODELAY, 1)
                chunks: queue.Queue[tuple[float, bytes]] = queue.Queue()
                threading.Thread(target=self.receive_chunks, args=(source, chunks), daemon=True).start()
                threading.Thread(target=self.send_chunks, args=(destination, chunks), daemon=True).start()

    def receive_chunks(self, source: socket.socket, chunks: queue.Queue[tuple[float, bytes]]) -> None:
        with contextlib.suppress(OSError):
            while data := source.recv(65536):
                chunks.put((time.monotonic() + self.round_trip_s / 2, data))
        chunks.put((0, b""))

    @staticmethod
    def send_chunks(destination: socket.socket, chunks: queue.Queue[tuple[float, bytes]]) -> None:
        with contextlib.suppress(OSError):
            for due_at, data in iter(chunks.get, (0, b"")):
                time.sleep(max(0, due_at - time.monotonic()))
                destination.sendall(data)
            destination.shutdown(socket.SHUT_WR)


def measure_stale_fraction(cluster: BackupCluster, label: str) -> float:
    time.sleep(3)
    ages_ms = []
    for _ in range(80):
        ages_ms.append(cluster.fetch_status()["age_ms"])
        time.sleep(0.11)
    stale_fraction = sum(age_ms > 1000 for age_ms in ages_ms) / len(ages_ms)
    log_message(f"{label}: median age {statistics.median(ages_ms)} ms, maximum {max(ages_ms)} ms, {stale_fraction:.0%} over 1 s")
    return stale_fraction


def check_age(environment: Environment, arguments: argparse.Namespace) -> bool:
    first, second = (PostgresServer(environment, name).initialize_primary() for name in ("first", "second"))
    for server in (first, second):
        server.run_sql(CREATE_TABLE, "application")
    replica = PostgresServer(environment, "replica").initialize_replica(first)
    distant_replica = copy.copy(replica)
    distant_replica.port = environment.allocate_port()
    proxy = DelayProxy(distant_replica.port, replica.port)
    cluster = BackupCluster(environment, {"shard0": [first, distant_replica], "shard1": [second]}).start_cluster()
    ChainLoad(environment, {"shard0": [first], "shard1": [second]}, worker_count=2, pause_ms=10)
    time.sleep(5)
    stale_fractions = []
    for round_trip_ms in (0, 80, 150, 220, 0):
        proxy.round_trip_s = 0 if arguments.control else round_trip_ms / 1000
        stale_fractions.append(measure_stale_fraction(cluster, f"round trip {proxy.round_trip_s} s"))
    return max(stale_fractions) < 0.25


run_scenario(__doc__, check_age)
