#!/usr/bin/env python3
"""Fills a Kafka source's marker with group offsets to near its limit and beyond, and compares the restored offsets.

The agent is killed in a backlog near the limit, and again beyond it. The control has no faults.
"""

import random
import signal
import time

from connector_support import Cluster, Environment, ProductError, SetupError, log_message, run_scenario

from confluent_kafka import ConsumerGroupTopicPartitions, Producer, TopicPartition
from confluent_kafka.admin import AdminClient

WIDE_TOPIC, PARTITION_COUNT = "wide", 120
FITTING_GROUP_COUNT, OVERSIZED_GROUP_COUNT = 1200, 2000


def commit_offsets(cluster: Cluster, numbers: range | list[int]) -> None:
    for start in range(0, len(numbers), 20):
        replies = [cluster.admin.alter_consumer_group_offsets([ConsumerGroupTopicPartitions(
            f"group-{number}", [TopicPartition(WIDE_TOPIC, index, random.randrange(300)) for index in range(PARTITION_COUNT)])])
            for number in numbers[start:start + 20]]
        for reply in replies:
            next(iter(reply.values())).result()


def read_offsets(servers: str) -> dict[str, list[int]]:
    admin, offsets = AdminClient({"bootstrap.servers": servers, "log_level": 0}), {}
    for group in (each.group_id for each in admin.list_consumer_groups().result().valid):
        partitions = admin.list_consumer_group_offsets([ConsumerGroupTopicPartitions(group)])[group].result().topic_partitions
        if partitions:
            offsets[group] = sorted((each.partition, each.offset) for each in partitions)
    return offsets


def restart_agent(environment: Environment) -> None:
    environment.processes["agent-bus"].stop_process()
    environment.processes["agent-bus"].start_process()


def compare_offsets(cluster: Cluster) -> None:
    try:
        cluster.wait_for_new_cut(150)
        epoch = cluster.wait_for_new_cut()
    except SetupError as error:
        raise ProductError(str(error)) from None
    log_message(cluster.get_status_text())
    with cluster.open_restored_cut(epoch):
        expected, actual = read_offsets(cluster.kafka.servers), read_offsets(cluster.destination_kafka.servers)
    log_message(f"cut {epoch}: {len(expected)} groups in production, {len(actual)} in the copy")
    if expected != actual:
        raise ProductError(f"groups differ: {[group for group in {*expected, *actual} if expected.get(group) != actual.get(group)][:5]}")


def check_group_limit(environment: Environment, has_faults: bool) -> None:
    cluster = Cluster(environment, ("bus",))
    cluster.create_topic(WIDE_TOPIC, PARTITION_COUNT)
    cluster.topics.append(WIDE_TOPIC)
    producer = Producer(cluster.kafka_settings)
    for index in range(PARTITION_COUNT * 300):
        producer.produce(WIDE_TOPIC, b"x", partition=index % PARTITION_COUNT)
    producer.flush()
    cluster.start_backup()
    commit_offsets(cluster, range(FITTING_GROUP_COUNT))
    log_message(f"near the limit: cut {cluster.wait_for_new_cut()}")
    if has_faults:
        for signal_number, duration_s in ((signal.SIGSTOP, 25), (signal.SIGCONT, 1)):
            for name in ("standby-1", "standby-2"):
                cluster.signal_process(name, signal_number)
            for _ in range(duration_s * 10):
                commit_offsets(cluster, [random.randrange(FITTING_GROUP_COUNT)])
                time.sleep(0.1)
        restart_agent(environment)
    compare_offsets(cluster)
    commit_offsets(cluster, range(FITTING_GROUP_COUNT, OVERSIZED_GROUP_COUNT))
    time.sleep(8)
    log_message(cluster.get_status_text())
    if has_faults:
        restart_agent(environment)
    for deletion in cluster.admin.delete_consumer_groups([f"group-{number}" for number in range(300, OVERSIZED_GROUP_COUNT)], request_timeout=90).values():
        deletion.result()
    compare_offsets(cluster)


run_scenario(check_group_limit)
