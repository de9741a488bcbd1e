#!/usr/bin/env python3
"""KB2332: Python's TrackedConsumer must return the records that Consumer returns, whatever their header names.

The second of three records has a header name in ISO 8859-1, which a broker accepts. The control uses an ASCII name.
"""

import contextlib
import socket
import struct
import sys
import time
from pathlib import Path

sys.path.insert(1, str(Path(__file__).resolve().parents[1] / "external"))
from external_harness import TOPIC, Cluster, Environment, ProductError, SetupError, log_message, run_scenario

from confluent_kafka import Consumer, Producer, TopicPartition
from crosscut.kafka import TrackedConsumer
from crosscut.tokens import compute_crc32c


def encode_field(content: bytes) -> bytes:
    """Requires fewer than 64 bytes, whose length is a varint of one byte."""
    return bytes([2 * len(content)]) + content


def produce_record(address: str, value: bytes, header_name: bytes) -> None:
    """Sends Produce version 3, because confluent-kafka sends only names in UTF-8, unlike clients in Go or C."""
    record = encode_field(b"\0\0\0\1" + encode_field(value) + b"\2" + encode_field(header_name) + encode_field(b"1"))
    now_ms = int(time.time() * 1000)
    body = struct.pack(">hiqqqhii", 0, 0, now_ms, now_ms, -1, -1, -1, 1) + record
    batch = struct.pack(">qiibI", 0, len(body) + 9, -1, 2, compute_crc32c(body)) + body
    request = (struct.pack(">hhihhhiih", 0, 3, 1, -1, -1, -1, 10_000, 1, len(TOPIC)) + TOPIC.encode()
               + struct.pack(">iii", 1, 0, len(batch)) + batch)
    host, port = address.split(":")
    with socket.create_connection((host, int(port)), 30) as connection:
        connection.sendall(struct.pack(">i", len(request)) + request)
        error_code = struct.unpack_from(">h", connection.recv(1024), 22 + len(TOPIC))[0]
    if error_code:
        raise SetupError(f"the broker has refused the record with error code {error_code}")


def check_consumers(environment: Environment, has_trigger: bool) -> None:
    cluster = Cluster(environment, ("bus",), has_destination=False)
    producer = Producer(cluster.kafka_settings)
    producer.produce(TOPIC, b"first", partition=0)
    producer.flush()
    produce_record(cluster.kafka.servers, b"second", b"caf\xe9" if has_trigger else b"cafe")
    producer.produce(TOPIC, b"third", partition=0)
    producer.flush()
    for consumer_class in (Consumer, TrackedConsumer):
        values = []
        with contextlib.closing(consumer_class({**cluster.kafka_settings, "group.id": consumer_class.__name__})) as consumer:
            consumer.assign([TopicPartition(TOPIC, 0, 0)])
            try:
                values = [message.value() for message in consumer.consume(3, 20)]
            except Exception as error:
                log_message(f"{consumer_class.__name__}.consume raises {error!r}")
            offset = consumer.commit(asynchronous=False)[0].offset
        log_message(f"{consumer_class.__name__} returns {values}, and commits offset {offset}")
        if values != [b"first", b"second", b"third"]:
            raise (SetupError if consumer_class is Consumer else ProductError)(f"{consumer_class.__name__} returns {values}")


run_scenario(check_consumers)
