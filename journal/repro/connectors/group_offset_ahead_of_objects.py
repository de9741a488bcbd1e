#!/usr/bin/env python3
"""KB2841: a worker polls a record, puts an object, and commits the offset. A cut has the offset without the object.

The tracker's linger.ms of 1,000 stands for any delay of the journal entry. The control has the default of 0, and waits
50 ms before each commit.
"""

import contextlib
import time

from connector_support import BUCKET, TOPIC, Cluster, Environment, ProductError, list_epochs, log_message, run_scenario

from confluent_kafka import Consumer, Producer, TopicPartition
from crosscut.kafka import TrackedConsumer
from crosscut.s3 import S3Tracker


def check_offsets(environment: Environment, has_trigger: bool) -> None:
    cluster = Cluster(environment, ("bus", "objects"))
    cluster.s3_settings = ""
    producer = Producer(cluster.kafka_settings)
    for index in range(120):
        producer.produce(TOPIC, f"receipt-{index}", partition=0)
    producer.flush()
    cluster.start_backup()
    tracker = environment.enter_context(S3Tracker({**cluster.kafka_settings, "linger.ms": 1000 if has_trigger else 0}, [BUCKET]))
    s3 = tracker.track_client(cluster.create_s3_client())
    group_settings = {"group.id": "archiver", "enable.auto.commit": False, "log_level": 0}
    first_epoch, sample_times = cluster.wait_for_new_cut(60), []
    with contextlib.closing(TrackedConsumer({**cluster.kafka_settings, **group_settings})) as consumer:
        consumer.assign([TopicPartition(TOPIC, 0, 0)])
        for index in range(120):
            message = consumer.poll(60)
            s3.put_object(Bucket=BUCKET, Key=message.value().decode(), Body=b"content")
            time.sleep(0 if has_trigger else 0.05)
            consumer.commit(message, asynchronous=False)
            time.sleep(0.05)
            if index in (50, 80):
                sample_times.append(time.time())
    cluster.wait_for_new_cut(60)
    log_message(cluster.get_status_text())
    failures = []
    for epoch in [list_epochs(cluster, first_epoch, each)[0] for each in sample_times]:
        with cluster.open_restored_cut(epoch) as cut:
            with contextlib.closing(Consumer({"bootstrap.servers": cluster.destination_kafka.servers, **group_settings})) as reader:
                offset = reader.committed([TopicPartition(TOPIC, 0)], 60)[0].offset
            keys = {entry["Key"] for entry in cluster.create_s3_client().list_objects_v2(Bucket=cut.bucket).get("Contents", [])}
        log_message(f"cut {epoch}: offset {offset}, {len(keys)} objects")
        if absent := [index for index in range(offset) if f"receipt-{index}" not in keys]:
            failures.append(f"unflagged cut {epoch} has offset {offset}, but lacks the objects of records {absent}")
    if failures:
        raise ProductError("; ".join(failures))


run_scenario(check_offsets)
