#!/usr/bin/env python3
"""KB2331: after an upgrade from 8636c883, an external source must save new cuts, and its earlier cuts must restore.

OLD_CHECKOUT is a built checkout of 8636c883. SOURCE is bus, objects or ledger.
The control runs this checkout from the start.
"""

import os
import sys
from pathlib import Path

sys.path.insert(1, str(Path(__file__).resolve().parents[1] / "external"))
from external_harness import CHECKOUT, TOPIC, Cluster, Environment, ProductError, SetupError, log_message, run_scenario

import external_harness
import harness
from confluent_kafka import Producer

SOURCE = os.environ.get("SOURCE", "bus")


def check_upgrade(environment: Environment, has_trigger: bool) -> None:
    cluster = Cluster(environment, (SOURCE,))
    if SOURCE == "objects":
        cluster.s3.put_object("payment", "1")
    elif SOURCE == "ledger":
        cluster.postgres.run_sql("INSERT INTO payment (id) VALUES ('payment')")
    else:
        producer = Producer(cluster.kafka_settings)
        producer.produce(TOPIC, "payment")
        producer.flush()
    harness.CHECKOUT = external_harness.CHECKOUT = Path(os.environ["OLD_CHECKOUT"]) if has_trigger else CHECKOUT
    cluster.start_backup()
    old_epoch = cluster.wait_for_new_cut()
    nodes = [environment.processes[name] for name in cluster.http_ports]
    for node in nodes:
        node.stop_process()
    harness.CHECKOUT = external_harness.CHECKOUT = CHECKOUT
    for node in nodes:
        node.arguments[0] = str(CHECKOUT / "crosscut")
        node.start_process()
    violations = []
    try:
        cluster.wait_for_new_cut(60)
    except SetupError:
        status_text = cluster.get_status_text()
        if "source_failing" not in status_text:
            raise
        log_message(status_text)
        violations.append("no cut is saved after the upgrade")
        result = cluster.run_cli("reseed", "--source", SOURCE, "--timeout", "15s", check=False)
        log_message(f"reseed exits with {result.returncode}: {result.stdout[-400:]}{result.stderr[-400:]}")
    try:
        with cluster.open_restored_cut(old_epoch) as cut:
            names = set(cluster.s3.list_keys(cut.bucket)) if SOURCE == "objects" else cut.messages | cut.rows
            if names != {"payment"}:
                violations.append(f"cut {old_epoch} has {names}")
    except ProductError as error:
        violations.append(str(error))
    if violations:
        raise ProductError("; ".join(violations))


run_scenario(check_upgrade)
