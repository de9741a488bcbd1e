#!/usr/bin/env python3
"""KB2705: one compressed Kafka record that is far below max.message.bytes, but large when decompressed, stops all cuts.

RECORD_MB is its decompressed size. The control's record has 20 MB.
"""

import os

from connector_support import TOPIC, Cluster, Environment, ProductError, SetupError, log_message, run_scenario

from crosscut.kafka import TrackedProducer

RECORD_MB = int(os.environ.get("RECORD_MB", "200"))


def check_record(environment: Environment, has_trigger: bool) -> None:
    cluster = Cluster(environment, ("bus",), has_destination=False)
    cluster.start_backup()
    producer = TrackedProducer({**cluster.kafka_settings, "compression.type": "zstd", "message.max.bytes": 500_000_000})
    errors = []
    producer.produce(TOPIC, b"0123456789" * 100_000 * (RECORD_MB if has_trigger else 20), on_delivery=lambda error, _: errors.append(error))
    producer.flush(60)
    if errors != [None]:
        raise SetupError(f"the broker has not accepted the record: {errors}")
    agent = environment.processes["agent-bus"]
    for _ in range(2):
        try:
            cluster.wait_for_new_cut(20)
            cluster.wait_for_new_cut(20)
            return
        except SetupError:
            log_message(f"the agent's exit code is {agent.child.poll()}; {[line[:200] for line in agent.read_log().splitlines() if 'Error' in line][-2:]}")
            agent.stop_process()
            agent.start_process()
    raise ProductError("no cut is saved after the record, even after a restart of the agent")


run_scenario(check_record)
