#!/usr/bin/env python3
"""Deletes and creates two topics repeatedly, while a plain producer, a transactional one and a consumer group use them.

Cuts must resume without a divergence or a flag, and the last one must equal production. --control deletes nothing.
"""

import contextlib
import os
import random
import sys
import threading
import time

sys.path.insert(1, os.environ["CROSSCUT_REPRO"] + "/kafka")
from kafka_harness import Backup, ClientError, ClientShell, Environment, KafkaCluster, SetupError, log, run_script

PRODUCER_SETTINGS = {"max.block.ms": "1000", "request.timeout.ms": "1000", "delivery.timeout.ms": "1500", "linger.ms": "0"}


def find_violations(environment: Environment) -> list[str]:
    client, writer = ClientShell(environment), ClientShell(environment, "writer")
    production, destination = KafkaCluster(environment, "production", environment.options.broker_count), KafkaCluster(environment, "destination")
    production.wait_until_ready(client)
    destination.wait_until_ready(client)
    topics = ["jobs", "tasks", "ledger"]
    for topic in [*topics, "crosscut-commit-tokens"]:
        client.call("create_topic", cluster=production, topic=topic, partition_count=2)
    backup = Backup(environment, production.format_table("bus", topics))
    backup.start_nodes()
    backup.wait_for_new_epoch()
    is_stopped = threading.Event()

    def write_load() -> None:
        writer.call("open_producer", name="plain", cluster=production, settings=PRODUCER_SETTINGS)
        is_open = False
        while not is_stopped.is_set():
            for topic in topics:
                with contextlib.suppress(ClientError):
                    writer.call("send", name="plain", topic=topic, value="plain-%d", count=5)
            try:
                if not is_open:
                    writer.call("open_producer", name="payer", cluster=production, settings={**PRODUCER_SETTINGS, "transactional.id": "payer"})
                    is_open = True
                writer.call("begin_transaction", name="payer")
                for topic in topics:
                    writer.call("send", name="payer", topic=topic, value="paid-%d", count=2)
                writer.call("commit_transaction", name="payer")
                writer.call("set_group_offset", cluster=production, group="workers", topic="jobs", offset=3)
            except ClientError:
                is_open = False
        writer.call("open_producer", name="payer", cluster=production, settings={"transactional.id": "payer"})

    load = threading.Thread(target=write_load, daemon=True)
    load.start()
    for round_index in range(environment.options.round_count):
        time.sleep(random.choice([0.1, 0.5, 1.5]))
        for topic in [] if environment.is_control else random.sample(topics[:2], random.randint(1, 2)):
            client.call("delete_topic", cluster=production, topic=topic)
            time.sleep(random.choice([0, 0, 0, 0.3, 2]))
            client.call("create_topic", cluster=production, topic=topic, partition_count=random.randint(1, 3))
        try:
            if round_index % 3 != 1:
                backup.wait_for_new_epoch(40)
        except SetupError:
            log(backup.run_command("status").stdout + environment.read_log("agent-bus")[-2500:])
            return [f"no cut within 40 s after round {round_index}"]
    is_stopped.set()
    load.join(30)
    time.sleep(1)
    epoch = backup.wait_for_new_epoch(40)
    log(backup.run_command("status").stdout + environment.read_log("agent-bus")[-2500:])
    result = backup.run_command(*backup.list_restore_arguments(epoch, destination.format_table("bus", [])))
    if result.returncode != 0:
        return [f"cut {epoch} is not restored: {result.stdout}{result.stderr}"]
    return [f"{topic} differs" for topic in topics
            if client.call("read_topic", cluster=production, topic=topic) != client.call("read_topic", cluster=destination, topic=topic)]


def add_arguments(parser) -> None:
    parser.add_argument("--broker-count", type=int, default=3)
    parser.add_argument("--round-count", type=int, default=20)


run_script(find_violations, add_arguments)
