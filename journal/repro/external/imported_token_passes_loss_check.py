#!/usr/bin/env python3
"""KB2204: a wait confirms a lost Kafka record if another context imports its token after the loss.

The topic is deleted and created again, followed by `reseed` and `acknowledge`. The control waits for the writer's own
wait token, which must be refused.
"""

import time

from external_harness import TOPIC, Cluster, Environment, ProductError, log_message, run_scenario, wait_until

from crosscut import DependencyContext
from crosscut.kafka import TrackedProducer


def send_records(cluster: Cluster, values: list[str]) -> DependencyContext:
    with DependencyContext().make_current() as context:
        producer = TrackedProducer(cluster.kafka_settings)
        for value in values:
            producer.produce(TOPIC, value, partition=0)
        producer.flush()
    return context


def check_imported_token(environment: Environment, has_trigger: bool) -> None:
    cluster = Cluster(environment, ("bus",))
    cluster.start_backup()
    writer = send_records(cluster, ["payout"])
    handed_token, own_wait_token = writer.export_token(), writer.export_wait_token()
    cluster.admin.delete_topics([TOPIC])[TOPIC].result()
    wait_until("the source has diverged", lambda: cluster.get_status()["state"] == "diverged")
    cluster.create_topic(TOPIC, 2)
    send_records(cluster, ["other-1", "other-2"])
    cluster.run_cli("reseed", "--source", "bus")
    cluster.wait_for_new_cut()
    cluster.run_cli("acknowledge")
    cluster.wait_for_new_cut()
    time.sleep(6)
    log_message(f"the writer's wait token: {cluster.wait_for_verdict(own_wait_token)}")
    worker = DependencyContext()
    worker.import_token(handed_token)
    verdict = cluster.wait_for_verdict(worker.export_wait_token() if has_trigger else own_wait_token)
    log_message(f"wait: {verdict}")
    if verdict["state"] == "saved":
        with cluster.open_restored_cut(verdict["epoch"]) as cut:
            if "payout" not in cut.messages:
                raise ProductError(f"the wait confirmed 'payout' in cut {verdict['epoch']}, which has only {sorted(cut.messages)}")


run_scenario(check_imported_token)
