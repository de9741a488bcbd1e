"""Sends chains of dependent writes through the Python wrappers, and prints history.py's events.

Argument: the path of crosscut.toml. The secrets are in PGPASSWORD and S3_SECRET_KEY.
"""

import contextlib
import hashlib
import itertools
import json
import os
import random
import sys
import threading
import time
import tomllib
from collections.abc import Iterator
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path
from typing import Any

from crosscut import DependencyContext
from crosscut.kafka import TrackedConsumer, TrackedProducer
from crosscut.postgres import TrackedConnection
from crosscut.s3 import S3Tracker

from cluster import get_port
from object_store import create_s3_client
from recording import request_wait

TOPIC, BUCKET, GROUP = "settlement", "objects", "settler"
CONFIG_PATH = Path(sys.argv[1])
CONFIG = tomllib.loads(CONFIG_PATH.read_text())
KAFKA_SETTINGS = {"bootstrap.servers": CONFIG["kafka"][0]["bootstrap_servers"][0], "log_level": 0}
DATABASE_URL = f"postgresql://postgres@{CONFIG['postgres'][0]['addresses'][0]}/postgres"
UPSERT = "INSERT INTO entry VALUES (%s, %s) ON CONFLICT (key) DO UPDATE SET value = excluded.value"

ids = itertools.count()
output_lock = threading.Lock()
wait_executor = ThreadPoolExecutor(4)
wait_permits = threading.Semaphore(4)
handoffs: list[tuple[str, str]] = []


def print_event(**fields: object) -> None:
    with output_lock:
        print(json.dumps({"time": time.monotonic_ns()} | fields), flush=True)


def record_wait(operation_ids: list[str], token: str) -> None:
    address = random.choice(CONFIG["standby"])["wait_address"]
    for _ in range(4):
        result = request_wait(address, CONFIG_PATH.parent / "tls/trust.pem", token)
        if result["outcome"] != "TIMEOUT":
            break
    print_event(event="wait", operations=operation_ids, token=token, **result)
    wait_permits.release()


class Worker:
    def __init__(self, index: int, tracker: S3Tracker) -> None:
        self.index = index
        self.context = DependencyContext()
        self.predecessors: list[str] = []
        port = get_port(CONFIG["s3"][0]["endpoints"][0])
        self.objects = tracker.track_client(create_s3_client(port, os.environ["S3_SECRET_KEY"]))

    @contextlib.contextmanager
    def record_write(self, service: str, sizes: dict[str, int]) -> Iterator[dict[str, bytes]]:
        """Yields a new value for each key. The size 0 is a delete."""
        operation_id = f"r-{next(ids)}"
        values = {
            key: f"{operation_id} ".encode() + os.urandom(size) for key, size in sizes.items()
        }
        changes = [
            dict(
                service=service,
                stream=service,
                key=key,
                hash=hashlib.sha256(values[key]).hexdigest() if size else None,
            )
            for key, size in sizes.items()
        ]
        fields = {"after": self.predecessors, "covered_by_age": service != "objects"}
        print_event(event="start", id=operation_id, changes=changes, **fields)
        self.offset: int | None = None
        yield values
        print_event(event="end", id=operation_id, offset=self.offset)
        self.predecessors = [operation_id]

    def run_until_killed(self) -> None:
        while True:
            try:
                with self.context.make_current(), TrackedConnection.connect(DATABASE_URL) as ledger:
                    if self.index == 0:
                        self.settle_messages(ledger)
                    else:
                        self.send_chains(ledger)
            except Exception as error:
                print(repr(error), file=sys.stderr)
                time.sleep(0.5)

    def write_rows(self, ledger: TrackedConnection, *keys: str) -> None:
        with self.record_write("database", dict.fromkeys(keys, 100)) as values:
            for row in values.items():
                ledger.execute(UPSERT, row)
            ledger.commit()

    def settle_messages(self, ledger: TrackedConnection) -> None:
        settings = {"group.id": GROUP, "enable.auto.commit": False, "auto.offset.reset": "earliest"}
        with contextlib.closing(TrackedConsumer(KAFKA_SETTINGS | settings)) as consumer:
            consumer.subscribe([TOPIC])
            while True:
                messages: list[Any] = consumer.consume(20, 0.2)
                if messages := [message for message in messages if not message.error()]:
                    self.predecessors += [item.value().split(b" ")[0].decode() for item in messages]
                    self.write_rows(
                        ledger, *(f"settled/{item.key().decode()}" for item in messages)
                    )
                    consumer.commit(asynchronous=False)

    def publish_messages(self, producer: TrackedProducer, key: str) -> None:
        if self.index == 1:
            if random.random() < 0.2:
                producer.begin_transaction()
                producer.produce(TOPIC, b"aborted", key + "/aborted")
                producer.flush(20)
                producer.abort_transaction(20)
            with self.record_write(
                "queue", {f"{key}/{index}": 100 for index in range(3)}
            ) as values:
                producer.begin_transaction()
                for message_key, value in values.items():
                    producer.produce(TOPIC, value, message_key)
                producer.commit_transaction(20)
            return
        reports: list[Any] = []
        with self.record_write("queue", {key: 100}) as values:
            producer.produce(
                TOPIC, values[key], key, on_delivery=lambda *item: reports.append(item)
            )
            producer.flush(20)
            if not reports or reports[0][0]:
                raise OSError(f"message {key} was not acknowledged: {reports}")
            self.offset = reports[0][1].offset() if reports[0][1].offset() >= 0 else None

    def send_chains(self, ledger: TrackedConnection) -> None:
        settings = (
            {"transactional.id": "payer"} if self.index == 1 else {"enable.idempotence": True}
        )
        producer = TrackedProducer(KAFKA_SETTINGS | settings | {"linger.ms": 0})
        if self.index == 1:
            producer.init_transactions(30)
        while True:
            time.sleep(random.uniform(0, 0.15))
            if handoffs and random.random() < 0.3:
                operation_id, token = handoffs[-1]
                self.context.import_token(token)
                self.predecessors.append(operation_id)
            key = f"payment-{next(ids)}"
            size = 1_200_000 if random.random() < 0.02 else 3000
            with self.record_write("objects", {key: size}) as values:
                self.objects.put_object(Bucket=BUCKET, Key=key, Body=values[key])
            self.write_rows(ledger, key, key + "/credit")
            self.publish_messages(producer, key)
            match random.randrange(5):
                case 0:
                    with self.record_write("objects", {key: 100}) as values:
                        self.objects.put_object(Bucket=BUCKET, Key=key, Body=values[key])
                case 1:
                    with self.record_write("objects", {key: 0}):
                        self.objects.delete_object(Bucket=BUCKET, Key=key)
                case 2:
                    self.write_rows(ledger, key)
            handoffs[:] = [(self.predecessors[0], self.context.export_token())]
            if wait_permits.acquire(blocking=False):
                token = self.context.export_wait_token()
                wait_executor.submit(record_wait, list(self.predecessors), token)


if __name__ == "__main__":
    with S3Tracker(KAFKA_SETTINGS, [BUCKET]) as s3_tracker:
        workers = [Worker(index, s3_tracker) for index in range(5)]
        with ThreadPoolExecutor(len(workers)) as executor:
            list(executor.map(Worker.run_until_killed, workers))
