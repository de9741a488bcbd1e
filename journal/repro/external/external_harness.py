"""Starts PostgreSQL, Kafka, MinIO and a backup with wait endpoints and several agents for each source.

Run a script as root, from the root of a checkout. It exits with 0 if the product is correct, 1 if the bug shows, and 2
if the set-up fails. `--control` omits the trigger. Importing this module restarts the script in the interpreter of
scripts/python-environment, which has the drivers. The servers come from s3/harness.py in $CROSSCUT_REPRO, or else in
../shared/repro.
"""

import contextlib
import json
import os
import shutil
import signal
import ssl
import subprocess
import sys
import time
import urllib.error
import urllib.request
import uuid
from collections.abc import Iterator, Sequence
from pathlib import Path
from typing import Any

sys.dont_write_bytecode = True
if not os.environ.get("CROSSCUT_REPRO_RESTARTED"):
    try:
        _python = subprocess.check_output(["scripts/python-environment"], text=True).strip() + "/python"
        os.execve(_python, [_python, "-B", *sys.argv], {**os.environ, "CROSSCUT_REPRO_RESTARTED": "1"})
    except (OSError, subprocess.CalledProcessError) as _error:
        print(f"SET-UP FAILED: {_error}")
        sys.exit(2)
sys.path[1:1] = [str(Path(os.environ.get("CROSSCUT_REPRO", "../shared/repro")).resolve() / "s3"),
                 str(Path("connectors/python").resolve())]
try:
    import boto3
    import harness
    import psycopg
    from botocore.config import Config
    from confluent_kafka import Consumer, KafkaError, TopicPartition
    from confluent_kafka.admin import AdminClient, NewTopic
    from harness import (BUCKET, CHECKOUT, Environment, Json, KafkaCluster, PostgresServer, ProductError, S3Server,
                         SetupError, log_message, run_command, run_scenario, wait_until)
except ImportError as _error:
    print(f"SET-UP FAILED: {_error}")
    sys.exit(2)

__all__ = ["BUCKET", "CHECKOUT", "Cluster", "Environment", "Json", "PostgresServer", "ProductError", "SetupError",
           "log_message", "run_command", "run_scenario", "wait_until"]
TOPIC = "payments"
# Packet filters identify a node by its group id.
FIRST_NODE_GROUP_ID = 62000


def find_broker_classpath() -> str:
    directory = max(CHECKOUT.glob("target/builds/*/lib/kafka-broker"), key=lambda path: path.stat().st_mtime)
    return f"{directory}/*:{directory.parent}/*:{directory.parent}/connectors/*"


KafkaCluster.resolve_classpath = staticmethod(find_broker_classpath)


def connect_server(port: int) -> psycopg.Connection[Any]:
    return psycopg.connect(f"host=127.0.0.1 port={port} user=postgres connect_timeout=5", autocommit=True)


class Cluster(harness.Deployment):
    """Production's servers and their backup. `sources` selects among ledger, bus and objects."""

    def __init__(self, environment: Environment, sources: Sequence[str] = ("ledger",), agent_count: int = 1,
                 postgres_settings: dict[str, str] | None = None, postgres_keys: str = "", top_level_keys: str = "",
                 has_destination: bool = True) -> None:
        self.environment, self.sources = environment, sources
        self.postgres_keys, self.top_level_keys = postgres_keys, top_level_keys
        self.s3_settings = "listing_interval_s = 4"
        self.config_file = environment.directory / "crosscut.toml"
        self.restore_count = 0
        self.epoch_interval_ms = 100
        self.topics = [TOPIC]
        self.agents = {f"agent-{source}{suffix}": source for source in sources for suffix in ["", ".b", ".c"][:agent_count]}
        self.postgres_port, self.copy_port = environment.reserve_port(), environment.reserve_port()
        self.postgres_ports = [self.postgres_port]
        self.ledger_url = f"host=127.0.0.1 port={self.postgres_port} user=postgres connect_timeout=5"
        has_kafka = "bus" in sources or "objects" in sources
        if has_kafka:
            self.kafka = KafkaCluster(environment, "kafka")
            self.kafka_settings = {"bootstrap.servers": self.kafka.servers, "log_level": 0}
        if "bus" in sources and has_destination:
            self.destination_kafka = KafkaCluster(environment, "destination-kafka")
        if "objects" in sources:
            self.s3 = S3Server(environment)
            self.s3.create_bucket(BUCKET)
        if "ledger" in sources:
            self.ledger_directory = environment.directory / "postgres/data"
            self.postgres = PostgresServer(environment, "postgres", self.ledger_directory, self.postgres_port)
            if postgres_settings:
                for name, value in postgres_settings.items():
                    self.postgres.run_sql(f"ALTER SYSTEM SET {name} = '{value}'")
                self.stop_postgres(signal.SIGINT)
                self.start_postgres()
        if has_kafka:
            self.admin = AdminClient(self.kafka_settings)
            wait_until("Kafka serves", lambda: self.admin.list_topics(timeout=3).brokers, 240)
            for topic in (f"crosscut-s3-journal-{BUCKET}", f"crosscut-s3-markers-{BUCKET}", "crosscut-commit-tokens"):
                self.create_topic(topic)
            self.create_topic(TOPIC, 2)

    def create_topic(self, topic: str, partition_count: int = 1, leader_id: int = 0) -> None:
        self.admin.create_topics([NewTopic(topic, partition_count, 1)])[topic].result()

    def stop_postgres(self, signal_number: int = signal.SIGQUIT) -> None:
        self.postgres.process.child.send_signal(signal_number)
        self.postgres.process.child.wait()

    def start_postgres(self) -> None:
        self.postgres.process.start_process()
        wait_until("PostgreSQL serves", lambda: self.postgres.run_sql("SELECT 1"))

    def create_s3_client(self) -> Any:
        return boto3.session.Session().client(
            "s3", endpoint_url=self.s3.endpoint, region_name="us-east-1", aws_access_key_id="root",
            aws_secret_access_key=self.s3.secret_key,
            config=Config(retries={"total_max_attempts": 1}, proxies={}, s3={"addressing_style": "path"}))

    def format_tables(self, bucket: str, is_destination: bool) -> str:
        text = super().format_tables(bucket, is_destination)
        if "ledger" not in self.sources or is_destination:
            return text
        addresses = json.dumps([f"127.0.0.1:{port}" for port in self.postgres_ports])
        return text.replace(f'["127.0.0.1:{self.postgres_port}"]', addresses) + self.postgres_keys + "\n"

    def start_backup(self, waits_for_cut: bool = True) -> None:
        environment = self.environment
        self.wait_ports = [environment.reserve_port() for _ in range(3)]
        nodes = [("coordinator", f"coordinator-{index}", f'address = "127.0.0.1:{environment.reserve_port()}"') for index in range(3)]
        nodes += [("standby", f"standby-{index}",
                   f'address = "127.0.0.1:{environment.reserve_port()}"\nwait_address = "127.0.0.1:{port}"')
                  for index, port in enumerate(self.wait_ports)]
        nodes += [("agent", name, f'source = "{source}"') for name, source in self.agents.items()]
        text = f'cluster_id = "{uuid.uuid4()}"\ncontrol_directory = "control"\n{self.top_level_keys}\n\n' + self.format_tables(BUCKET, False)
        self.http_ports = {name: environment.reserve_port() for _, name, _ in nodes}
        for role, name, line in nodes:
            text += (f'\n[[{role}]]\nname = "{name}"\ndata_directory = "data/{name}"\n{line}\n'
                     f'http_address = "127.0.0.1:{self.http_ports[name]}"\n')
        self.config_file.write_text(text)
        self.run_cli("certificates", "issue")
        self.group_ids = {name: FIRST_NODE_GROUP_ID + index for index, (_, name, _) in enumerate(nodes)}
        for role, name, _ in nodes:
            environment.start_process(
                name, [CHECKOUT / "crosscut", role, "--name", name, "--config", self.config_file], group=self.group_ids[name],
                env={**os.environ, "CROSSCUT_JAVA_OPTIONS": f"-Djava.io.tmpdir={environment.directory} -XX:TieredStopAtLevel=1"})
        context = ssl.create_default_context(cafile=next(environment.directory.rglob("trust.pem")))
        self.opener = urllib.request.build_opener(urllib.request.ProxyHandler({}), urllib.request.HTTPSHandler(context=context))
        if waits_for_cut:
            log_message(f"the backup has saved cut {self.wait_for_new_cut(300)}")

    def request_wait(self, token: str, standby_index: int = 0) -> tuple[int, int, str]:
        """Returns the HTTP status, the epoch and the body. The status is 0 if the standby is unreachable."""
        url = f"https://127.0.0.1:{self.wait_ports[standby_index]}/v1/wait?token={token}"
        try:
            with self.opener.open(url, timeout=8) as reply:
                return reply.status, int(reply.headers["Crosscut-Epoch"]), reply.read().decode().strip()
        except urllib.error.HTTPError as error:
            return error.code, 0, error.read().decode().strip()
        except (OSError, harness.http.client.HTTPException) as error:
            return 0, 0, str(error)

    def wait_for_verdict(self, token: str, timeout_s: int = 90) -> Json:
        """Returns the report of `crosscut wait`."""
        result = self.run_cli("wait", "--token", token, "--timeout", f"{timeout_s}s", "--json", check=False)
        if not result.stdout.strip():
            raise SetupError(f"wait exited with {result.returncode}: {result.stderr}")
        return json.loads(result.stdout)

    def signal_process(self, name: str, signal_number: int) -> None:
        self.environment.processes[name].child.send_signal(signal_number)

    def read_messages(self, servers: str) -> set[str]:
        settings = {"bootstrap.servers": servers, "group.id": "reader", "enable.auto.commit": False,
                    "enable.partition.eof": True, "log_level": 0, "fetch.wait.max.ms": 20}
        values: set[str] = set()
        with contextlib.closing(Consumer(settings)) as consumer:
            partitions = set(consumer.list_topics(TOPIC, 30).topics[TOPIC].partitions)
            consumer.assign([TopicPartition(TOPIC, partition, -2) for partition in partitions])
            while partitions:
                if (message := consumer.poll(60)) is None:
                    raise SetupError(f"no end of partitions {partitions} within 60 s")
                if not message.error():
                    values.add(message.value().decode())
                elif message.error().code() == KafkaError._PARTITION_EOF:
                    partitions.discard(message.partition())
        return values

    @contextlib.contextmanager
    def open_restored_cut(self, epoch: int | str = "latest", *options: str) -> Iterator[harness.RestoredCut]:
        """Restores into new destinations. The database serves on `copy_port` within the block."""
        self.restore_count += 1
        bucket = f"restored-{self.restore_count}"
        output_directory = self.environment.directory / bucket
        if "objects" in self.sources:
            self.s3.create_bucket(bucket)
        if tables := self.format_tables(bucket, True):
            destination_file = self.environment.directory / f"{bucket}.toml"
            destination_file.write_text(tables)
            options += ("--destination", str(destination_file))
        with contextlib.ExitStack() as cleanup:
            cleanup.callback(shutil.rmtree, output_directory, ignore_errors=True)
            if "bus" in self.sources:
                cleanup.callback(self.delete_destination_topics)
            result = self.run_cli("restore", "--cut", epoch, "--output", output_directory, "--json", *options, check=False)
            if result.returncode != 0:
                raise ProductError(f"restore of cut {epoch} exited with {result.returncode}: {result.stderr[-900:]}")
            cut = harness.RestoredCut(json.loads(result.stdout), bucket, set(), set())
            if "ledger" in self.sources:
                copy = PostgresServer(self.environment, "postgres-copy", output_directory / "ledger", self.copy_port)
                cleanup.callback(copy.process.stop_process)
                cut.rows = set(copy.run_sql("SELECT id FROM payment").split())
            if "bus" in self.sources:
                cut.messages = self.read_messages(self.destination_kafka.servers)
            yield cut

    def delete_destination_topics(self) -> None:
        admin = AdminClient({"bootstrap.servers": self.destination_kafka.servers, "log_level": 0})
        while topics := [name for name in admin.list_topics(timeout=30).topics if not name.startswith("__")]:
            for deletion in admin.delete_topics(topics).values():
                deletion.exception()
            time.sleep(0.3)
