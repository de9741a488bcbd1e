#!/usr/bin/env python3
"""Injects --fault while the agent copies a compacted partition under load, with a retention of 15 s.

Holds cuts from before, during and after the copy. Each must restore the last committed record of every key, and only
records that were written. No seeding may occur. --control omits the fault.
"""

import contextlib
import os
import shutil
import signal
import sys
import threading
import time
from pathlib import Path

sys.path.insert(1, os.environ["CROSSCUT_REPRO"] + "/kafka")
from kafka_harness import Backup, ClientShell, Environment, find_end_offsets, log, run_script, start_kafka_clusters, wait_until

SETTINGS = {"cleanup.policy": "compact,delete", "segment.ms": "1000", "min.cleanable.dirty.ratio": "0.01", "min.compaction.lag.ms": "25000",
            "delete.retention.ms": "15000"}
FAULTS = ["agent", "agent-and-standby", "delayed-delta", "standby-swap", "standbys", "coordinators", "broker", "delete-records", "partitions", "wipe"]


def find_violations(environment: Environment) -> list[str]:
    client, writer = ClientShell(environment), ClientShell(environment, "writer")
    production, destination = start_kafka_clusters(environment, client, "production", "destination", settings={"log.cleaner.backoff.ms": 2000})
    for topic, settings in (("balances", SETTINGS), ("crosscut-commit-tokens", {})):
        client.call("create_topic", cluster=production, topic=topic, settings=settings)
    backup = Backup(environment, production.format_table("bus", ["balances"]), 'retention = "15s"')
    backup.start_nodes()
    backup.wait_for_new_epoch()
    writer.call("open_producer", name="plain", cluster=production)
    writer.call("open_producer", name="transactional", cluster=production, settings={"transactional.id": "payer"})
    history: dict[int, tuple[str, str | None, int]] = {}  # The key, the value's start and the offset that a cut needs, by offset.
    is_stopped = threading.Event()

    def send_records(name: str, key: str, value: str | None, count: int, padding_bytes: int = 0) -> dict[int, tuple[str, str | None, int]]:
        first_offset = writer.call("send", name=name, topic="balances", key=key, value=value, count=count, padding_bytes=padding_bytes) - count + 1
        return {first_offset + index: (key % index, value, first_offset + index) for index in range(count)}

    def write_load() -> None:
        round_index = 0
        while not is_stopped.wait(0.2):
            round_index += 1
            history.update(send_records("plain", "key-%d", f"{round_index}:", 100, 300))
            history.update(send_records("plain", f"short-{round_index}-%d", f"{round_index}:", 2))
            history.update(send_records("plain", f"short-{round_index - 40}-%d", None, 2))
            for command in ("commit_transaction", "abort_transaction"):
                writer.call("begin_transaction", name="transactional")
                records = send_records("transactional", f"paid-{round_index % 20}-%d", f"{round_index}-{command}:", 3)
                writer.call(command, name="transactional")
                if command == "commit_transaction":
                    history.update({offset: (key, value, max(records) + 1) for offset, (key, value, _) in records.items()})
                time.sleep(0.03)  # The control record precedes the next plain batch.

    history.update(send_records("plain", "constant-%d", "0:", 800, 100_000))
    load = threading.Thread(target=write_load, daemon=True)
    load.start()
    held_epochs: list[int] = []

    def hold_cut(epoch: int) -> None:
        backup.run_checked("cuts", "hold", epoch)
        held_epochs.append(epoch)

    def is_copying() -> bool:
        with contextlib.suppress(OSError):
            return any(path.read_text().startswith("kafka-prefix") for path in Path(f"/proc/{backup.processes['agent-bus'].pid}/task").glob("*/comm"))
        return False

    def restart_nodes(*names: str) -> None:
        for name in names:
            backup.kill_node(name)
        for name in names:
            backup.start_node(name)

    def signal_nodes(number: int, *names: str) -> None:
        for name in names:
            backup.processes[name].send_signal(number)

    fault = None if environment.is_control else environment.options.fault
    time.sleep(30)
    hold_cut(backup.wait_for_new_epoch())
    if fault == "standby-swap":
        backup.kill_node("standby-2")
    wait_until("a copy starts", is_copying, interval_s=0.05)
    time.sleep(environment.options.delay_s)
    copying_epoch = backup.get_status()["saved_epoch"]
    log(f"fault {fault} at epoch {copying_epoch}; copying: {is_copying()}")
    if fault == "agent":
        restart_nodes("agent-bus")
    elif fault == "agent-and-standby":
        restart_nodes("agent-bus", "standby-0")
    elif fault == "delayed-delta":
        signal_nodes(signal.SIGSTOP, "standby-0", "standby-1", "standby-2")
        time.sleep(1)
        backup.kill_node("agent-bus")
        restart_nodes("standby-0", "standby-1", "standby-2")
        backup.start_node("agent-bus")
    elif fault == "standby-swap":
        backup.start_node("standby-2")
        time.sleep(1)
        backup.kill_node("standby-0")
    elif fault == "standbys":
        restart_nodes("standby-0", "standby-1", "standby-2")
    elif fault == "coordinators":
        restart_nodes("coordinator-0", "coordinator-1", "coordinator-2")
    elif fault == "broker":
        production.stop_broker(0, signal.SIGTERM)
        production.start_broker(0)
    elif fault == "delete-records":
        client.call("delete_records", cluster=production, topic="balances", offset=405)
    elif fault == "partitions":
        client.call("create_partitions", cluster=production, topic="balances", partition_count=3)
    elif fault == "wipe":
        backup.kill_node("standby-0")
        shutil.rmtree(backup.directory / "data/standby-0")
        backup.start_node("standby-0")
    violations = []
    start_time = time.monotonic()
    epoch = backup.wait_for_new_epoch(60)
    log(f"a cut after {time.monotonic() - start_time:.1f} s")
    with contextlib.suppress(Exception):
        hold_cut(copying_epoch)
    hold_cut(epoch)
    wait_until("the history is replaced", lambda: "has replaced the history" in environment.read_log("agent-bus"), 130)
    time.sleep(20)
    is_stopped.set()
    load.join(20)
    hold_cut(backup.wait_for_new_epoch(60))
    if fault == "standby-swap":
        backup.start_node("standby-0")
    log(backup.run_command("status").stdout)
    if (verification := backup.run_command("verify")).returncode != 0:
        violations.append(f"verify fails: {verification.stdout}{verification.stderr}")
    agent_log = environment.read_log("agent-bus")
    log(agent_log[-3500:])
    for epoch in reversed(held_epochs):
        cut = backup.get_cut(epoch)
        end_offset = find_end_offsets(cut)["balances-0"]
        arguments = backup.list_restore_arguments(
            epoch, destination.format_table("bus", [], '[kafka.restore]\ntopic_settings = { "min.compaction.lag.ms" = "3600000" }'))
        result = backup.run_command(*arguments)
        if result.returncode != 0:
            violations.append(f"cut {epoch} is not restored: {result.stdout}{result.stderr}")
            continue
        restored = client.call("read_topic", cluster=destination, topic="balances")[0]
        for topic in ("balances", "crosscut-commit-tokens"):
            client.call("delete_topic", cluster=destination, topic=topic)
        records = {offset: (key, value and value[: value.index(":") + 1]) for offset, key, value, *_ in restored["records"]}
        if unwritten := [offset for offset, record in records.items() if history.get(offset, ())[:2] != record]:
            violations.append(f"cut {epoch} has {len(unwritten)} records that were not committed, from offset {unwritten[0]}")
        start_offset = 405 if fault == "delete-records" and (restored["start"] or epoch == held_epochs[-1]) else 0
        actual = {key: value for key, value in records.values()}
        # A cut can have a transaction before its control record.
        expected = {key: value for offset, (key, value, required_offset) in sorted(history.items())
                    if start_offset <= offset and (required_offset < end_offset or offset in records)}
        if differing := [key for key in expected.keys() | actual.keys() if expected.get(key) != actual.get(key)]:
            violations.append(f"cut {epoch} differs in {len(differing)} keys, such as {differing[0]}")
        log(f"cut {epoch}: offsets {restored['start']} to {end_offset}, {len(records)} records")
    if agent_log.count("seeding a snapshot") > 1:
        violations.append("the source was seeded again")
    return violations


def add_arguments(parser) -> None:
    parser.add_argument("--fault", choices=FAULTS, default="agent")
    parser.add_argument("--delay-s", type=float, default=2.5, help="from the copy's start to the fault")


run_script(find_violations, add_arguments)
