#!/usr/bin/env python3
"""A consumer that forwards records must not copy the tokens of its whole poll into each record that it sends.

One process stores a receipt and sends a message for each payment; another forwards each message with the default
context. The control stores no receipts. WRAPPER_CHECKOUT selects another built checkout for the Java wrappers.
"""

import contextlib
import os
import statistics
import sys
from pathlib import Path

sys.path.insert(1, str(Path(__file__).resolve().parents[1] / "external"))
from external_harness import CHECKOUT, Cluster, Environment, ProductError, SetupError, log_message, run_command, run_scenario

from confluent_kafka import Consumer, TopicPartition

PAYMENT_COUNT = 5000
MAX_MEAN_TOKEN_BYTES = 1000


def read_token_sizes(cluster: Cluster, topic: str) -> list[int]:
    with contextlib.closing(Consumer({**cluster.kafka_settings, "group.id": "reader"})) as consumer:
        consumer.assign([TopicPartition(topic, partition, 0) for partition in range(2)])
        messages = consumer.consume(PAYMENT_COUNT, 30)
    if len(messages) != PAYMENT_COUNT:
        raise SetupError(f"{topic} has {len(messages)} records, expected {PAYMENT_COUNT}")
    return [len(dict(message.headers())["crosscut-token"]) for message in messages]


def check_forwarding(environment: Environment, has_trigger: bool) -> None:
    cluster = Cluster(environment, ("bus", "objects"), has_destination=False)
    cluster.create_topic("settlements", 2)
    library = max(Path(os.environ.get("WRAPPER_CHECKOUT", CHECKOUT)).glob("target/builds/*/lib"), key=os.path.getmtime)
    for mode in ("pay" if has_trigger else "pay-without-receipt", "forward"):
        run_command([environment.java, "-cp", f"{library}/*:{library}/connectors/*",
                     Path(__file__).with_name("ForwardingApplication.java"), mode, cluster.kafka.servers, PAYMENT_COUNT,
                     cluster.s3.endpoint, cluster.s3.secret_key])
    for topic in ("payments", "settlements"):
        sizes = read_token_sizes(cluster, topic)
        log_bytes = sum(path.stat().st_size for path in environment.directory.glob(f"kafka-0/{topic}-*/*.log"))
        log_message(f"{topic}: tokens of {statistics.mean(sizes):.0f} bytes on average, at most {max(sizes)}; the log has {log_bytes} bytes")
    if statistics.mean(sizes) > MAX_MEAN_TOKEN_BYTES:
        raise ProductError(f"a forwarded record of 72 bytes has a token of {statistics.mean(sizes):.0f} bytes on average")


run_scenario(check_forwarding)
