#!/usr/bin/env python3
"""Runs the Python wrappers under random faults, with two agents for each source, and checks restored cuts.

It checks closure, whole transactions, confirmed waits, the reported age, `ended_at`, group offsets, the order of cuts,
a repeated restore, flags, unexplained seedings and a drill. The control has no faults. The constants below are read
from the environment. It needs nftables, and runs in its own network namespace.
"""

import collections
import contextlib
import json
import os
import random
import shutil
import signal
import subprocess
import threading
import time
from datetime import datetime
from typing import Any

from external_harness import (BUCKET, CHECKOUT, TOPIC, Cluster, Environment, PostgresServer, ProductError, SetupError,
                              connect_server, log_message, run_command, run_scenario, wait_until)

import psycopg
from confluent_kafka import Consumer, TopicPartition
from crosscut import DependencyContext
from crosscut.kafka import TrackedConsumer, TrackedProducer
from crosscut.postgres import TrackedConnection
from crosscut.s3 import S3Tracker
from history_checker import CutContent, Operation, find_violations

SEED = int(os.environ.get("SEED", "1"))
DURATION_S = int(os.environ.get("DURATION_S", "200"))
RESTORE_COUNT = int(os.environ.get("RESTORE_COUNT", "12"))
SOURCES = os.environ.get("SOURCES", "ledger bus objects").split()
FAULTS = os.environ.get("FAULTS", "agent agent agent agent leader standby server absence reseed").split()
RETENTION = os.environ.get("RETENTION", "")
SWITCH_INTERVAL_S = float(os.environ.get("SWITCH_INTERVAL_S", "4"))
HAS_REPLICA = "failover" in FAULTS
CLIENT_COUNT = 4
INSERT = "INSERT INTO payment (id) VALUES (%s)"
KINDS_BY_SOURCE = {
    "ledger": "insert insert transaction rollback copy_rows select select",
    "bus": "send send kafka_transaction kafka_abort poll poll commit_offset",
    "objects": "put put copy_object delete get list_keys",
}


class Client:
    """One thread with its own context and connections."""

    def __init__(self, cluster: Cluster, number: int, histories: list[list[Operation]], tracker: S3Tracker | None) -> None:
        self.cluster, self.number, self.histories = cluster, number, histories
        self.generator = random.Random(SEED * 100 + number)
        self.ledger: Any = None
        self.transactional: Any = None
        self.last_message: Any = None
        self.own_keys: list[str] = []
        self.wait_results: collections.Counter[str] = collections.Counter()
        self.kinds = " ".join(KINDS_BY_SOURCE[source] for source in SOURCES).split() + ["wait"]
        if tracker:
            self.s3 = tracker.track_client(cluster.create_s3_client())
        if "bus" in SOURCES:
            self.producer = TrackedProducer({**cluster.kafka_settings, "enable.idempotence": True, "linger.ms": 0})
        if "bus" in SOURCES and number == 0:
            self.consumer = TrackedConsumer({**cluster.kafka_settings, "group.id": "settlement", "enable.auto.commit": False})
            self.consumer.assign([TopicPartition(TOPIC, partition, -2) for partition in (0, 1)])
        else:
            self.kinds = [kind for kind in self.kinds if kind not in ("poll", "commit_offset")]

    def run_requests(self, is_finished: threading.Event) -> None:
        history = self.histories[self.number]
        with DependencyContext().make_current() as self.context:
            while not is_finished.wait(0.06):
                operation = Operation(self.number, len(history), self.generator.choice(self.kinds), time.time())
                history.append(operation)
                try:
                    self.send_request(operation)
                    operation.is_acknowledged = True
                except Exception as error:
                    self.wait_results[f"error {operation.kind} {type(error).__name__}"] += 1
                    if isinstance(error, psycopg.Error):
                        self.ledger = None
                    if operation.kind.startswith("kafka_"):
                        self.transactional = None
                    time.sleep(0.3)
                operation.end_s = time.time()

    def send_request(self, operation: Operation) -> None:
        kind, names = operation.kind, [f"{operation.get_id()}.{suffix}" for suffix in "ab"]
        if kind in KINDS_BY_SOURCE["ledger"].split():
            self.send_ledger_request(operation, names)
        elif kind in KINDS_BY_SOURCE["bus"].split():
            self.send_bus_request(operation, names)
        elif kind in KINDS_BY_SOURCE["objects"].split():
            self.send_object_request(operation, names[0])
        elif self.context.count_dependencies():
            # A slow wait runs beside the load, so that requests continue while no cut is saved.
            threading.Thread(target=self.wait_for_token, args=(operation, self.context.export_wait_token()), daemon=True).start()

    def wait_for_token(self, operation: Operation, token: str) -> None:
        for _ in range(3):
            status, operation.confirmed_epoch, body = self.cluster.request_wait(token, random.randrange(3))
            if status not in (0, 503):
                break
        self.wait_results[f"wait {status} {body[:45] if status not in (0, 200, 503) else ''}"] += 1

    def send_ledger_request(self, operation: Operation, names: list[str]) -> None:
        ports = ",".join(map(str, self.cluster.postgres_ports))
        hosts = ",".join("127.0.0.1" for _ in self.cluster.postgres_ports)
        ledger = self.ledger = self.ledger or TrackedConnection.connect(
            f"host={hosts} port={ports} user=postgres connect_timeout=3 target_session_attrs=primary", autocommit=True)
        if operation.kind == "select":
            operation.read_ids = [row[0].split(".")[0] for row in ledger.execute("SELECT id FROM payment ORDER BY number DESC LIMIT 3")]
            return
        operation.rows, operation.is_aborted = names, operation.kind == "rollback"
        if operation.kind == "insert":
            ledger.cursor().executemany(INSERT, [[name] for name in names])
        elif operation.kind == "copy_rows":
            with ledger.cursor().copy("COPY payment (id) FROM STDIN") as copy:
                for name in names:
                    copy.write_row([name])
        else:
            with ledger.transaction(force_rollback=operation.is_aborted):
                ledger.execute(INSERT, names[:1])
                with contextlib.suppress(psycopg.errors.NotNullViolation), ledger.transaction():
                    ledger.execute(INSERT, [None])
                ledger.execute(INSERT, names[1:])

    def send_bus_request(self, operation: Operation, names: list[str]) -> None:
        if operation.kind == "poll":
            for message in self.consumer.consume(50, 0.02):
                if not message.error():
                    self.last_message = message
                    operation.read_ids.append(message.value().decode().split(".")[0])
        elif operation.kind == "commit_offset":
            if message := self.last_message:
                self.last_message = None
                operation.committed_offset = (message.partition(), message.offset() + 1)
                self.consumer.commit(message=message, asynchronous=False)
        elif operation.kind == "send":
            operation.messages, errors = names[:1], []
            self.producer.produce(TOPIC, names[0], on_delivery=lambda error, _: errors.append(error))
            self.producer.flush()
            if errors != [None]:
                raise OSError(errors)
        else:
            if self.transactional is None:
                self.transactional = TrackedProducer({**self.cluster.kafka_settings, "transactional.id": f"client-{self.number}"})
                self.transactional.init_transactions(60)
            operation.messages, operation.is_aborted = names, operation.kind == "kafka_abort"
            self.transactional.begin_transaction()
            for partition, name in enumerate(names):
                self.transactional.produce(TOPIC, name, partition=partition)
            self.transactional.flush()
            (self.transactional.abort_transaction if operation.is_aborted else self.transactional.commit_transaction)(60)

    def send_object_request(self, operation: Operation, name: str) -> None:
        other = self.generator.choice(self.histories)[-30:]
        if operation.kind == "get":
            if keys := [key for each in other for key in each.keys]:
                with contextlib.suppress(self.s3.exceptions.NoSuchKey):
                    self.s3.get_object(Bucket=BUCKET, Key=keys[-1])["Body"].read()
                    operation.read_ids = [keys[-1].split(".")[0]]
        elif operation.kind == "list_keys":
            if other:
                page = self.s3.list_objects_v2(Bucket=BUCKET, Prefix=other[-1].get_id()[:-1], MaxKeys=5)
                operation.read_ids = [entry["Key"].split(".")[0] for entry in page.get("Contents", [])]
        elif operation.kind == "delete" and self.own_keys:
            operation.deleted_key = self.own_keys.pop(0)
            self.s3.delete_object(Bucket=BUCKET, Key=operation.deleted_key)
        else:
            operation.keys = [name]
            if operation.kind == "copy_object" and self.own_keys:
                self.s3.copy_object(Bucket=BUCKET, Key=name, CopySource=f"{BUCKET}/{self.own_keys[-1]}")
            else:
                self.s3.put_object(Bucket=BUCKET, Key=name, Body=name.encode())
            self.own_keys.append(name)


def start_replica(cluster: Cluster, port: int) -> None:
    """Copies the primary to a new synchronous replica on `port`."""
    environment = cluster.environment
    directory = environment.directory / f"postgres/replica-{time.time_ns()}"
    cluster.postgres.run_program("pg_basebackup", "-D", directory, "-h", "127.0.0.1", "-p", cluster.postgres.port, "-U", "postgres",
                                 "--checkpoint=fast", "--no-sync", "--write-recovery-conf")
    cluster.replica = environment.start_process(
        f"replica-{port}", [PostgresServer.find_program("postgres"), "-D", directory, f"--port={port}", "--listen_addresses=127.0.0.1",
                            "--unix_socket_directories=", "--max_slot_wal_keep_size=1GB"], signal.SIGQUIT, user="postgres")
    cluster.postgres.run_sql("ALTER SYSTEM SET synchronous_standby_names = 'walreceiver'")
    cluster.postgres.run_sql("SELECT pg_reload_conf()")
    wait_until("the replica is synchronous", lambda: cluster.postgres.run_sql("SELECT 1 FROM pg_stat_replication WHERE sync_state = 'sync'"))


def inject_fault(cluster: Cluster, generator: random.Random) -> None:
    fault, source = generator.choice(FAULTS), generator.choice(SOURCES)
    processes = cluster.environment.processes
    if fault == "reseed":
        log_message(f"reseed {source}: {cluster.run_cli('reseed', '--source', source, check=False).returncode}")
        return
    if fault == "failover":
        log_message("failover to the synchronous replica")
        cluster.wait_for_new_cut()
        old_port = cluster.postgres.port
        cluster.stop_postgres()
        cluster.postgres.port = next(port for port in cluster.postgres_ports if port != old_port)
        cluster.postgres.process = processes["postgres"] = cluster.replica
        cluster.postgres.run_sql("SELECT pg_promote()")
        start_replica(cluster, old_port)
        return
    duration_s = 38 if fault == "absence" else generator.choice([0.3, 1, 3, 6])
    action = generator.choice(["kill", "pause", "isolate", "wipe"] if fault == "agent" else ["kill", "pause", "isolate"])
    server = {"ledger": "postgres", "bus": "kafka-0", "objects": "minio"}[source]
    agents = [name for name, each in cluster.agents.items() if each == source]
    if fault == "agent":
        states = {node["name"]: node["state"] for node in cluster.get_status()["nodes"]}
        targets = [max(agents, key=lambda name: states.get(name) == "shipping")]
    elif fault == "server" or (fault == "absence" and source != "bus" and generator.random() < 0.5):
        targets, action = [server], "kill"
    elif fault == "absence":
        targets = agents
    else:
        targets = [cluster.find_leader() or "coordinator-0" if fault == "leader" else f"standby-{generator.randrange(3)}"]
    log_message(f"{action} {targets} for {duration_s} s")
    for name in targets:
        if action == "pause":
            cluster.signal_process(name, signal.SIGSTOP)
        elif action == "isolate":
            run_command(["nft", f"add table ip fault; add chain ip fault output {{ type filter hook output priority 0; }};"
                                f" add rule ip fault output meta skgid {cluster.group_ids[name]} drop"])
        else:
            processes[name].stop_process()
            if action == "wipe":
                shutil.rmtree(cluster.environment.directory / "data" / name)
    time.sleep(duration_s)
    if action == "isolate":
        run_command(["nft", "delete table ip fault"])
    for name in targets:
        if action == "pause":
            cluster.signal_process(name, signal.SIGCONT)
        elif action != "isolate":
            processes[name].start_process()


def read_cut(cluster: Cluster, epoch: int, claimed_s: float) -> tuple[CutContent, dict[str, Any]]:
    with cluster.open_restored_cut(epoch, "--accept-flagged") as cut:
        offsets = {}
        if "bus" in SOURCES:
            with contextlib.closing(Consumer({"bootstrap.servers": cluster.destination_kafka.servers, "group.id": "settlement"})) as consumer:
                offsets = {each.partition: each.offset for each in consumer.committed([TopicPartition(TOPIC, 0), TopicPartition(TOPIC, 1)], 60)}
        keys = set(cluster.s3.list_keys(cut.bucket)) if "objects" in SOURCES else set()
        ended_s = datetime.fromisoformat(cut.report["ended_at"]).timestamp()
        return CutContent(epoch, cut.rows, cut.messages, keys, offsets, ended_s, claimed_s), cut.report


def check_load(environment: Environment, has_faults: bool) -> None:
    environment.enter_network_namespace()
    generator = random.Random(SEED)
    cluster = Cluster(environment, SOURCES, 2, {"checkpoint_completion_target": "0", "max_wal_senders": "30"},
                      "new_base_wal_bytes = 67108864", f'retention = "{RETENTION}"' if RETENTION else "")
    if HAS_REPLICA:
        cluster.postgres_ports.append(environment.reserve_port())
        start_replica(cluster, cluster.postgres_ports[1])
    cluster.start_backup()
    watcher = environment.start_process(
        "status", [CHECKOUT / "crosscut", "status", "--watch", "--json", "--interval", "200ms", "--config", cluster.config_file],
        stdout=subprocess.PIPE)
    claimed_s_by_epoch: dict[int, float] = {}
    recovery_epochs: set[int] = set()
    is_finished = threading.Event()

    def record_status() -> None:
        previous_epoch, was_stale = 0, False
        for line in watcher.child.stdout or []:
            if (report := json.loads(line)).get("age_ms") is not None:
                epoch, claimed_s = report["saved_epoch"], time.time() - report["age_ms"] / 1000
                claimed_s_by_epoch[epoch] = min(claimed_s, claimed_s_by_epoch.get(epoch, claimed_s))
                if was_stale and epoch > previous_epoch:
                    recovery_epochs.update({previous_epoch, epoch})
                previous_epoch, was_stale = epoch, report["age_ms"] > 700

    def switch_segments() -> None:
        while "ledger" in SOURCES and not is_finished.wait(SWITCH_INTERVAL_S):
            with contextlib.suppress(psycopg.Error), connect_server(cluster.postgres.port) as connection:
                connection.execute("SELECT pg_switch_wal()")

    tracker = environment.enter_context(S3Tracker(cluster.kafka_settings, [BUCKET])) if "objects" in SOURCES else None
    histories: list[list[Operation]] = [[] for _ in range(CLIENT_COUNT)]
    clients = [Client(cluster, number, histories, tracker) for number in range(CLIENT_COUNT)]
    threads = [threading.Thread(target=client.run_requests, args=(is_finished,), daemon=True) for client in clients]
    for thread in [*threads, threading.Thread(target=record_status, daemon=True), threading.Thread(target=switch_segments, daemon=True)]:
        thread.start()
    environment.callback(is_finished.set)
    held_epochs: list[int] = []
    deadline = time.monotonic() + DURATION_S
    while time.monotonic() < deadline:
        time.sleep(generator.uniform(1, 4))
        if has_faults:
            inject_fault(cluster, generator)
        if generator.random() < 0.7:
            start_s = time.monotonic()
            epoch = cluster.wait_for_new_cut()
            log_message(f"  cut {epoch} after {time.monotonic() - start_s:.0f} s; gaps {cluster.get_status()['restorable']['gaps']}")
            if RETENTION and generator.random() < 0.5 and cluster.run_cli("cuts", "hold", epoch, check=False).returncode == 0:
                held_epochs.append(epoch)
    cluster.wait_for_new_cut()
    is_finished.set()
    for thread in threads:
        thread.join(60)
    last_epoch = cluster.wait_for_new_cut()
    cluster.run_cli("cuts", "hold", last_epoch)
    watcher.stop_process()
    status = cluster.get_status()
    agent_logs = "".join(environment.processes[name].read_log() for name in cluster.agents)
    log_message(f"{cluster.get_status_text()}\n{sum(map(len, histories))} requests;"
                f" {dict(sum((client.wait_results for client in clients), collections.Counter()))};"
                f" {agent_logs.count('has replaced the WAL')} new base backups")
    print(*[line[:260] for line in agent_logs.splitlines() if "seed" in line.lower()][:40], sep="\n")
    problems = ["a cut is flagged"] if status["restorable"].get("first_flagged_epoch") else []
    if (drill := cluster.run_cli("drill", "--scratch", environment.directory, "--max-age", "60s", check=False)).returncode != 0:
        problems.append(f"the drill failed: {drill.stdout[-1500:]}{drill.stderr[-300:]}")
    cluster.stop_production()
    confirmed_epochs = sorted({each.confirmed_epoch for history in histories for each in history} - {0})
    candidates = held_epochs if RETENTION else sorted(recovery_epochs)
    epochs = generator.sample(candidates, min(len(candidates), RESTORE_COUNT if RETENTION else RESTORE_COUNT // 2))
    if not RETENTION:
        epochs += generator.sample(confirmed_epochs, min(len(confirmed_epochs), RESTORE_COUNT - len(epochs)))
        epochs += [gap["last"] + 1 for gap in status["restorable"]["gaps"]]
    previous = None
    for epoch in sorted({*epochs, last_epoch}):
        cut, report = read_cut(cluster, epoch, claimed_s_by_epoch.get(epoch, 0) - 0.3)
        violations = find_violations(histories, cut, previous)
        log_message(f"cut {epoch}: {len(cut.rows)} rows, {len(cut.messages)} messages, {len(cut.keys)} keys, flagged {report['flagged']},"
                    f" last untracked {report['last_untracked_epoch']}, {len(violations)} violations {violations[:4]}")
        problems += violations
        previous = cut
    repeated_cut, repeated_report = read_cut(cluster, cut.epoch, cut.claimed_s)
    if (repeated_cut, repeated_report["digest"]) != (cut, report["digest"]):
        problems.append(f"two restores of cut {cut.epoch} differ")
    (cut.rows or cut.messages or cut.keys).difference_update(sorted(cut.rows or cut.messages or cut.keys)[:20])
    if not find_violations(histories, cut, None):
        raise SetupError("the checker accepts a cut from which 20 writes were removed")
    if problems:
        raise ProductError(f"{len(problems)} violations, such as {problems[:3]}")


run_scenario(check_load)
