"""Restores a cut into a second PostgreSQL, Kafka and MinIO, and reads it without the wrappers."""

import contextlib
import hashlib
import os
import re
import shutil
import tomllib
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path
from typing import Any

import psycopg
from confluent_kafka import Consumer, KafkaError, TopicPartition
from confluent_kafka.admin import AdminClient

from cluster import get_port, log_message, run_program, wait_until
from history import Content, Cut
from object_store import create_s3_client, start_minio
from recording import JAVA_DIRECTORY, Recording, check_condition

STORE_PORT, BROKER_PORT = 7010, 7020
BROKER = f"127.0.0.1:{BROKER_PORT}"
AS_NOBODY: dict[str, Any] = {"user": "nobody", "group": "nogroup", "extra_groups": [], "cwd": "/"}
BALANCE_QUERY = """SELECT (SELECT sum(abalance) FROM pgbench_accounts),
    (SELECT sum(tbalance) FROM pgbench_tellers), (SELECT sum(bbalance) FROM pgbench_branches),
    (SELECT coalesce(sum(delta), 0) FROM pgbench_history)"""


def hash_value(value: bytes) -> str:
    return hashlib.sha256(value).hexdigest()


class Destination:
    def __init__(self, recording: Recording, postgres_directory: Path) -> None:
        self.recording, self.cluster = recording, recording.cluster
        self.postgres_directory = postgres_directory
        self.credentials_path = start_minio(self.cluster, STORE_PORT)
        self.store = create_s3_client(STORE_PORT)
        path = self.cluster.directory / "broker.properties"
        path.write_text(
            f"process.roles=broker,controller\nnode.id=0\nlog.dirs={path.parent}/broker\n"
            f"listeners=PLAINTEXT://{BROKER},CONTROLLER://127.0.0.1:{BROKER_PORT + 1}\n"
            f"controller.quorum.voters=0@127.0.0.1:{BROKER_PORT + 1}\n"
            "controller.listener.names=CONTROLLER\nauto.create.topics.enable=false\n"
            "offsets.topic.replication.factor=1\noffsets.topic.num.partitions=3\n"
            "transaction.state.log.replication.factor=1\ntransaction.state.log.min.isr=1\n"
        )
        class_path = os.environ["CROSSCUT_BUILD"] + "/lib/kafka-broker/*"
        java = [JAVA_DIRECTORY / "java", "-Xmx1g", "-XX:TieredStopAtLevel=1", "-cp", class_path]
        cluster_id = "ZmF1bHQtY2hlY2stZGVzdA"
        run_program(*java, "kafka.tools.StorageTool", "format", "-t", cluster_id, "-c", path)
        self.cluster.start_program("broker", *java, "kafka.Kafka", path)
        self.admin = AdminClient({"bootstrap.servers": BROKER, "log_level": 0})

    def restore_cut(self, cut: object, *options: object) -> Cut:
        name = f"restored-{len(self.recording.cuts)}"
        self.store.create_bucket(Bucket=name)
        if topics := [item for item in self.admin.list_topics(timeout=90).topics if item[0] != "_"]:
            for future in self.admin.delete_topics(topics).values():
                future.result()
            wait_until("deletion", lambda: not set(topics) & set(self.admin.list_topics().topics))
        path, output = self.cluster.directory / "destination.toml", self.cluster.directory / name
        path.write_text(
            f"[[kafka]]\nname = 'queue'\nbootstrap_servers = ['{BROKER}']\n"
            f"[[s3]]\nname = 'objects'\nhost = '127.0.0.1'\nbucket = '{name}'\n"
            f"endpoints = ['http://127.0.0.1:{STORE_PORT}']\nregion = 'us-east-1'\n"
            f"credentials_file = '{self.credentials_path}'\njournal_servers = ['{BROKER}']\n"
        )
        arguments = ["--cut", cut, "--output", output, "--destination", path, "--accept-flagged"]
        report = self.cluster.run_command("restore", *arguments, *options)
        with ThreadPoolExecutor() as executor:
            objects = executor.submit(self.read_objects, name)
            rows = self.read_rows(output)
            content = rows | self.read_messages(rows) | objects.result()
        shutil.rmtree(output)
        return self.recording.add_cut(report, content)

    def read_objects(self, bucket: str) -> Content:
        def read_hash(key: str) -> tuple[str, None]:
            return hash_value(self.store.get_object(Bucket=bucket, Key=key)["Body"].read()), None

        pages = self.store.get_paginator("list_objects_v2").paginate(Bucket=bucket)
        keys = [item["Key"] for page in pages for item in page.get("Contents", [])]
        return {("objects", key): read_hash(key) for key in keys}

    def read_rows(self, output: Path) -> Content:
        address = tomllib.loads((output / "crosscut.toml").read_text())["postgres"][0]["addresses"][
            0
        ]
        run_program("chown", "-R", "nobody:nogroup", output)
        control = [self.postgres_directory / "pg_ctl", "--pgdata", output / "database", "-t", 300]
        run_program(*control, "start", "--log", output / "server.log", **AS_NOBODY)
        try:
            # pg_ctl returns before the replay has ended.
            wait_until(
                "end of the replay",
                lambda: "ready to accept" in (output / "server.log").read_text(),
            )
            url = f"postgresql://postgres@{address}/"
            with psycopg.connect(url + "bench") as connection:
                sums = connection.execute(BALANCE_QUERY).fetchone() or ()
            check_condition(f"pgbench_balances {sums[0]}", len(set(sums)) == 1, sums)
            with psycopg.connect(url + "postgres") as connection:
                rows = connection.execute("SELECT key, value FROM entry").fetchall()
            run_program(
                self.postgres_directory / "pg_amcheck",
                *("-h", "127.0.0.1", "-p", get_port(address), "-U", "postgres"),
                *("--install-missing", "--heapallindexed", "-d", "bench", "-d", "postgres"),
            )
            redo = re.search("redo starts at .*", (output / "server.log").read_text())
            log_message(f"pg_amcheck has passed; {redo and redo[0]}")
        finally:
            run_program(*control, "stop", "--mode", "immediate", **AS_NOBODY)
        return {("database", key): (hash_value(value), None) for key, value in rows}

    def read_messages(self, rows: Content) -> Content:
        settings = {"bootstrap.servers": BROKER, "group.id": "settler", "enable.auto.commit": False}
        content: Content = {}
        unsettled_keys = []
        with contextlib.closing(Consumer(settings | {"enable.partition.eof": True})) as consumer:
            partitions = [TopicPartition("settlement", index, 0) for index in range(3)]
            offsets = [item.offset for item in consumer.committed(partitions, 60)]
            consumer.assign([TopicPartition("settlement", index, 0) for index in range(3)])
            ended_partitions: set[int] = set()
            while len(ended_partitions) < len(partitions):
                message: Any = consumer.poll(60)
                if message.error():
                    assert message.error().code() == KafkaError._PARTITION_EOF, message.error()
                    ended_partitions.add(message.partition())
                    continue
                key = message.key().decode()
                value_hash = (
                    "duplicate" if ("queue", key) in content else hash_value(message.value())
                )
                content["queue", key] = (value_hash, message.offset())
                is_consumed = message.offset() < offsets[message.partition()]
                if is_consumed and ("database", f"settled/{key}") not in rows:
                    unsettled_keys.append(key)
        check_condition(f"group_offsets {offsets}", not unsettled_keys, unsettled_keys)
        return content
