#!/usr/bin/env python3
"""Builds backlogs in all three services, interrupts their shipping, and compares restored cuts with production.

The agents use TLS with each service, SCRAM with PostgreSQL, and SASL with Kafka, whose sessions expire after 3 s.
The control has no faults. The constants below are read from the environment.
"""

import base64
import contextlib
import gzip
import hashlib
import http.client
import json
import os
import random
import signal
import time
import zlib
from concurrent.futures import ThreadPoolExecutor
from typing import Any

from connector_support import (BUCKET, TOPIC, Cluster, Environment, ProductError, SetupError, connect_server, log_message,
                               query_value, run_command, run_scenario, wait_until)

import boto3
from botocore.config import Config
from botocore.exceptions import ClientError
from confluent_kafka import Consumer, ConsumerGroupTopicPartitions, KafkaError, TopicPartition
from confluent_kafka.admin import AdminClient, NewTopic
from crosscut.kafka import TrackedProducer
from crosscut.postgres import TrackedConnection
from crosscut.s3 import S3Tracker

SEED = int(os.environ.get("SEED", "1"))
FAULTS = os.environ.get("FAULTS", "none agent server pause").split()
SOURCES = os.environ.get("SOURCES", "ledger bus objects").split()
AGENT_COUNT = int(os.environ.get("AGENT_COUNT", "1"))
BACKLOG_MB = int(os.environ.get("BACKLOG_MB", "110"))
METADATA_KEY_COUNT = int(os.environ.get("METADATA_KEY_COUNT", "60"))
MIB = 1 << 20
http.client._MAXHEADERS = 1000
WIDE_TOPIC, WIDE_PARTITION_COUNT, GROUP_COUNT = "wide", 40, 30
KEYS = ["a b", "a+b", "a%2Fb", "a%b", "a?b=c&d", "a#b", "ü/日本/😀", "tab\tkey", "line\nkey", "dots/...", "trailing ", " leading",
        "*'()!~", "a;b", "a:b@c", "[x]{y}|^`", "<&\">", "x" * 250 + "/" + "y" * 250, "a\\b", "%00", "a=b,c$", "\u0085\u2028", "\x01\x7f"]
SIZES = [0, 1, 4095, 4096, 4097, MIB - 1, MIB, MIB + 1, 2 * MIB - 45, 2 * MIB, 5 * MIB + 3]
HEADER_FIELDS = ["CacheControl", "ContentDisposition", "ContentEncoding", "ContentLanguage", "ContentType", "ExpiresString",
                 "WebsiteRedirectLocation"]


class SecureCluster(Cluster):
    def __init__(self, environment: Environment) -> None:
        super().__init__(environment, SOURCES, AGENT_COUNT, {"max_wal_senders": "20", "max_wal_size": "2GB"})
        directory = environment.directory
        self.certificate_file, key_file = directory / ".minio/certs/public.crt", directory / ".minio/certs/private.key"
        key_file.parent.mkdir(parents=True, exist_ok=True)
        run_command(["openssl", "req", "-x509", "-newkey", "ec", "-pkeyopt", "ec_paramgen_curve:P-256", "-nodes", "-subj", "/CN=test",
                     "-addext", "subjectAltName=IP:127.0.0.1", "-keyout", key_file, "-out", self.certificate_file])
        run_command(["chown", "-R", "postgres", directory / ".minio"])
        (directory / "password").write_text("secret\n")
        if "ledger" in SOURCES:
            for statement in (f"ALTER SYSTEM SET ssl_cert_file = '{self.certificate_file}'", f"ALTER SYSTEM SET ssl_key_file = '{key_file}'",
                              "ALTER SYSTEM SET ssl = on", "ALTER ROLE crosscut PASSWORD 'secret'; GRANT pg_read_all_data TO crosscut"):
                self.postgres.run_sql(statement)
            (self.ledger_directory / "pg_hba.conf").write_text(
                "host all,replication postgres 127.0.0.1/32 trust\nhostssl all,replication crosscut 127.0.0.1/32 scram-sha-256\n")
            self.postgres.run_sql("SELECT pg_reload_conf()")
            self.postgres_keys = f'password_file = "password"\nssl_mode = "verify-full"\nssl_root_certificate_file = "{self.certificate_file}"'
        if "objects" in SOURCES:
            self.s3.process.stop_process()
            self.s3.process.options["env"].update(
                MINIO_KMS_SECRET_KEY="key:" + base64.b64encode(os.urandom(32)).decode(), MINIO_COMPRESSION_ENABLE="on",
                MINIO_COMPRESSION_ALLOW_ENCRYPTION="on")
            self.s3.process.start_process()
            self.s3.endpoint = self.s3.endpoint.replace("http:", "https:")
            self.s3_settings += f'\nca_file = "{self.certificate_file}"\njournal_properties_file = "kafka.properties"'
            self.s3.create_bucket = lambda bucket: self.create_s3_client().create_bucket(Bucket=bucket)
            wait_until("MinIO serves with TLS", lambda: self.create_s3_client().list_buckets())
        if hasattr(self, "kafka"):
            self.secure_kafka(key_file.read_text())

    def secure_kafka(self, key: str) -> None:
        directory, port = self.environment.directory, self.environment.reserve_port()
        broker, settings_file = self.environment.processes["kafka-0"], directory / "kafka-0.properties"
        broker.stop_process()
        (directory / "broker.pem").write_text(key + self.certificate_file.read_text())
        module = "org.apache.kafka.common.security.plain.PlainLoginModule required"
        settings_file.write_text(
            settings_file.read_text().replace("\nlisteners=", f"\nlisteners=SECURE://127.0.0.1:{port},").replace(".map=", ".map=SECURE:SASL_SSL,")
            + f"ssl.keystore.type=PEM\nssl.keystore.location={directory}/broker.pem\nsasl.enabled.mechanisms=PLAIN\n"
            f'listener.name.secure.plain.sasl.jaas.config={module} user_agent="secret";\nconnections.max.reauth.ms=3000\n')
        broker.start_process()
        (directory / "kafka.properties").write_text(
            f"security.protocol=SASL_SSL\nssl.truststore.type=PEM\nssl.truststore.location={self.certificate_file}\nsasl.mechanism=PLAIN\n"
            f'sasl.jaas.config={module} username="agent" password="secret";\n')
        self.kafka.addresses = [f"127.0.0.1:{port}"]
        wait_until("Kafka serves", lambda: self.admin.list_topics(timeout=3).brokers, 240)

    def create_s3_client(self) -> Any:
        return boto3.session.Session().client(
            "s3", endpoint_url=self.s3.endpoint, region_name="us-east-1", aws_access_key_id="root", verify=str(self.certificate_file),
            aws_secret_access_key=self.s3.secret_key,
            config=Config(retries={"total_max_attempts": 1}, proxies={}, s3={"addressing_style": "path"}))

    def format_tables(self, bucket: str, is_destination: bool) -> str:
        text = super().format_tables(bucket, is_destination)
        return text if is_destination else text.replace('name = "bus"\n', 'name = "bus"\nclient_properties_file = "kafka.properties"\n')

    def read_messages(self, servers: str) -> set[str]:
        """Returns a digest of each partition, and each group's offsets."""
        settings = {"bootstrap.servers": servers, "group.id": "reader", "enable.auto.commit": False, "enable.partition.eof": True,
                    "log_level": 0, "fetch.wait.max.ms": 20}
        with contextlib.closing(Consumer(settings)) as consumer:
            digests = {(topic, index): hashlib.md5() for topic in self.topics for index in consumer.list_topics(topic, 30).topics[topic].partitions}
            consumer.assign([TopicPartition(*partition, -2) for partition in digests])
            unfinished = set(digests)
            while unfinished:
                if (message := consumer.poll(90)) is None:
                    raise SetupError(f"no end of partitions {unfinished} within 90 s")
                partition = message.topic(), message.partition()
                if not message.error():
                    value = message.value()
                    digests[partition].update(repr((message.offset(), message.key(), value and zlib.crc32(value), message.headers(),
                                                    message.timestamp()[1])).encode())
                elif message.error().code() == KafkaError._PARTITION_EOF:
                    unfinished.discard(partition)
        state = {f"{partition} {digest.hexdigest()}" for partition, digest in digests.items()}
        admin = AdminClient({"bootstrap.servers": servers, "log_level": 0})
        for group in (f"group-{index}" for index in range(GROUP_COUNT)):
            offsets = admin.list_consumer_group_offsets([ConsumerGroupTopicPartitions(group)])[group].result().topic_partitions
            state |= {f"{group} {each.topic} {each.partition} {each.offset} {each.metadata}" for each in offsets}
        return state


def write_rows(cluster: Cluster, generator: random.Random) -> None:
    with TrackedConnection.connect(cluster.ledger_url) as ledger:
        for index in range(BACKLOG_MB // 4):
            ledger.execute("INSERT INTO document (content) VALUES (%b)", [generator.randbytes(generator.randrange(4 * MIB))])
            ledger.execute("SELECT pg_logical_emit_message(%s, 'other', %b)", [index % 2 == 0, generator.randbytes(generator.randrange(4 * MIB))])
            ledger.execute("SELECT nextval('ticket') FROM generate_series(1, 5)")
            if generator.random() < 0.1:
                ledger.execute("SELECT pg_switch_wal()")
            (ledger.rollback if generator.random() < 0.2 else ledger.commit)()


def read_rows(port: int) -> set[str]:
    with connect_server(port) as ledger:
        return {str(row) for row in ledger.execute("SELECT id, md5(content) FROM document")} | {
            f"ticket {query_value(ledger, 'SELECT last_value FROM ticket')}"}


def write_messages(cluster: Cluster, generator: random.Random) -> None:
    settings = {**cluster.kafka_settings, "message.max.bytes": 8 * MIB - 64}
    producers = [TrackedProducer({**settings, "compression.type": codec, "enable.idempotence": True}) for codec in ("none", "lz4", "zstd", "snappy", "gzip")]
    transactional = TrackedProducer({**settings, "transactional.id": "writer"})
    transactional.init_transactions(90)
    byte_count = 0
    while byte_count < BACKLOG_MB * MIB:
        producer = generator.choice([*producers, transactional, transactional])
        if producer is transactional:
            producer.begin_transaction()
        size, count = generator.choice([(0, 50), (100, 200), (20_000, 40), (256 * 1024 - 200, 3), (MIB, 2), (8 * MIB - 9000, 1)])
        for _ in range(count):
            topic, partition = generator.choice([(TOPIC, generator.randrange(2)), (WIDE_TOPIC, generator.randrange(WIDE_PARTITION_COUNT))])
            producer.produce(topic if size < MIB else WIDE_TOPIC, generator.randbytes(size) if size else generator.choice([None, b""]),
                             generator.choice([None, b"", b"key"]), partition=partition, timestamp=int(time.time() * 1000) - generator.randrange(9000),
                             headers=generator.choice([[], [("a", None), ("a", b"")], [("crosscut-tokem", b"\xff")]]))
            producer.poll(0)
        producer.flush()
        if producer is transactional:
            (producer.abort_transaction if generator.random() < 0.4 else producer.commit_transaction)(90)
        byte_count += size * count
    for group in (f"group-{index}" for index in range(GROUP_COUNT)):
        offsets = [TopicPartition(WIDE_TOPIC, index, generator.randrange(5), generator.choice(["", "é", group])) for index in range(WIDE_PARTITION_COUNT)]
        cluster.admin.alter_consumer_group_offsets([ConsumerGroupTopicPartitions(group, offsets)])[group].result()


def write_objects(s3: Any, generator: random.Random) -> None:
    def write_object(key: str, seed: int) -> int:
        choices = random.Random(seed)
        size = choices.choice(SIZES)
        content = choices.randbytes(size) if choices.random() < 0.7 else b"z" * size
        fields = choices.choice([
            {}, {"ContentType": "text/plain"}, {"ServerSideEncryption": "AES256"}, {"ServerSideEncryption": "aws:kms", "SSEKMSKeyId": "key"},
            {"ContentEncoding": "gzip"}, {"ContentEncoding": "br", "ContentLanguage": "de", "CacheControl": "a,  b"},
            {"Metadata": {f"k{index}": "v" for index in range(METADATA_KEY_COUNT)}}, {"Metadata": {"empty": "", "a_b": "x  y", "long": "v" * 1900}},
            {"ContentDisposition": "attachment; filename=" + "n" * 6000}, {"Expires": "2030-01-01"}, {"Tagging": "a=b"}])
        checksum = choices.choice([{}, {"ChecksumAlgorithm": "SHA256"}, {"ChecksumAlgorithm": "SHA1"}, {"ChecksumAlgorithm": "CRC32"}])
        action = choices.choice(["put"] * 5 + ["delete", "copy", "copy", "multipart", "multipart"])
        try:
            if action == "put":
                s3.put_object(Bucket=BUCKET, Key=key, Body=gzip.compress(content, 0) if fields == {"ContentEncoding": "gzip"} else content, **fields, **checksum)
            elif action == "delete":
                s3.delete_object(Bucket=BUCKET, Key=key)
            elif action == "copy":
                s3.copy_object(Bucket=BUCKET, Key=key, CopySource={"Bucket": BUCKET, "Key": choices.choice([key, *KEYS])},
                               MetadataDirective=choices.choice(["COPY", "REPLACE"]), **fields)
            else:
                upload = {"Bucket": BUCKET, "Key": key, "UploadId": s3.create_multipart_upload(Bucket=BUCKET, Key=key, **fields, **checksum)["UploadId"]}
                parts = []
                for number, part in enumerate([choices.randbytes(5 * MIB)] * choices.randrange(2) + [content], 1):
                    reply = s3.upload_part(**upload, PartNumber=number, Body=part, **checksum)
                    parts.append({"PartNumber": number, **{name: reply[name] for name in reply if name == "ETag" or (checksum and name.startswith("Checksum"))}})
                s3.complete_multipart_upload(**upload, MultipartUpload={"Parts": parts})
        except ClientError as error:
            if error.response["Error"]["Code"] != "NoSuchKey":
                log_message(f"  {action} {key[:20]!r} {list(fields)}: {error.response['Error']['Code']}")
        return size

    def overwrite_key(seed: int) -> None:
        key = f"busy-{seed % 3}"
        if seed % 5:
            s3.put_object(Bucket=BUCKET, Key=key, Body=str(seed).encode())
        else:
            s3.delete_object(Bucket=BUCKET, Key=key)

    with ThreadPoolExecutor(4) as executor:
        keys = generator.choices(KEYS, k=BACKLOG_MB * 2 // 3)
        list(executor.map(write_object, keys, [generator.getrandbits(40) for _ in keys]))
        list(executor.map(overwrite_key, [generator.getrandbits(40) for _ in range(150)]))


def read_objects(s3: Any, bucket: str) -> set[str]:
    state = set()
    for entry in s3.list_objects_v2(Bucket=bucket).get("Contents", []):
        reply = s3.get_object(Bucket=bucket, Key=entry["Key"])
        metadata = sorted((name.lower(), value) for name, value in reply["Metadata"].items() if name.lower() != "crosscut-token")
        state.add(json.dumps([entry["Key"], hashlib.md5(reply["Body"].read()).hexdigest(), [reply.get(name) for name in HEADER_FIELDS], metadata]))
    return state


def inject_fault(cluster: Cluster, fault: str, generator: random.Random) -> None:
    processes = cluster.environment.processes
    states = {node["name"]: node["state"] for node in cluster.get_status()["nodes"]}
    writers = [max((name for name, each in cluster.agents.items() if each == source), key=lambda name: states.get(name) == "shipping") for source in SOURCES]
    time.sleep(generator.uniform(1, 3))
    log_message(f"fault {fault}; age {cluster.get_status()['age_ms']} ms; writers {writers}")
    if fault == "reseed":
        cluster.wait_for_new_cut(180)
        for source in SOURCES:
            cluster.run_cli("reseed", "--source", source)
    if fault == "pause":
        for signal_number, duration_s in ((signal.SIGSTOP, 7), (signal.SIGCONT, 0)):
            for name in writers:
                cluster.signal_process(name, signal_number)
            time.sleep(duration_s)
    for name in {"agent": writers, "standby": ["standby-0", "standby-1"], "server": [name for name in ("kafka-0", "minio", "postgres") if name in processes]}.get(fault, []):
        if name == "postgres":
            cluster.stop_postgres(signal.SIGINT)
        processes[name].stop_process()
        processes[name].start_process()


def check_backlogs(environment: Environment, has_faults: bool) -> None:
    environment.enter_network_namespace()
    generator, cluster = random.Random(SEED), SecureCluster(environment)
    if "ledger" in SOURCES:
        cluster.postgres.run_sql("CREATE TABLE document (id serial, content bytea); CREATE UNLOGGED SEQUENCE ticket")
    if "bus" in SOURCES:
        cluster.topics.append(WIDE_TOPIC)
        cluster.admin.create_topics([NewTopic(WIDE_TOPIC, WIDE_PARTITION_COUNT, 1, config={"max.message.bytes": str(8 * MIB - 64)})])[WIDE_TOPIC].result()
    if "objects" in SOURCES:
        plain_s3 = cluster.create_s3_client()
        s3 = environment.enter_context(S3Tracker(cluster.kafka_settings, [BUCKET])).track_client(cluster.create_s3_client())
    cluster.start_backup()
    problems = []
    for fault in FAULTS:
        for name in ("standby-1", "standby-2"):
            cluster.signal_process(name, signal.SIGSTOP)
        writers = {"ledger": lambda each: write_rows(cluster, each), "bus": lambda each: write_messages(cluster, each),
                   "objects": lambda each: write_objects(plain_s3 if fault == "unwrapped" else s3, each)}
        with ThreadPoolExecutor(3) as executor:
            for result in [executor.submit(writers[source], random.Random(generator.random())) for source in SOURCES]:
                result.result()
        expected = set()
        expected |= read_rows(cluster.postgres_port) if "ledger" in SOURCES else set()
        expected |= cluster.read_messages(cluster.kafka.servers) if "bus" in SOURCES else set()
        expected |= read_objects(plain_s3, BUCKET) if "objects" in SOURCES else set()
        for name in ("standby-1", "standby-2"):
            cluster.signal_process(name, signal.SIGCONT)
        inject_fault(cluster, fault if has_faults else "none", generator)
        try:
            cluster.wait_for_new_cut(180)
            if fault == "unwrapped":
                cluster.wait_for_listing()
            epoch = cluster.wait_for_new_cut()
        except SetupError as error:
            raise ProductError(f"no cut after the fault {fault}: {error}") from None
        log_message(f"cut {epoch}; {cluster.get_status()['restorable']}")
        with cluster.open_restored_cut(epoch) as cut:
            actual = set(cut.messages)
            actual |= read_rows(cluster.copy_port) if "ledger" in SOURCES else set()
            actual |= read_objects(plain_s3, cut.bucket) if "objects" in SOURCES else set()
        differences = [f"{'production' if each in expected else 'copy'}: {each[:260]}" for each in sorted(expected ^ actual)]
        log_message(f"{len(expected)} items, {len(differences)} differences, last untracked {cut.report['last_untracked_epoch']}")
        print(*differences[:10], sep="\n")
        problems += differences
    if problems:
        raise ProductError(f"{len(problems)} differences, such as {problems[0]}")


run_scenario(check_backlogs)
