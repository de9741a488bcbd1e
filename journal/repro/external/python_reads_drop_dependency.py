#!/usr/bin/env python3
"""KB2208, KB2209: the psycopg wrapper shows a commit to the application without a position or an omission.

READ_KIND=cursor fetches from a named cursor FOR UPDATE, and READ_KIND=notification acts in a notify handler. A short
pause of the bucket's agent orders the two proposals. The control reads with a plain cursor, or with `notifies`.
"""

import json
import os
import signal
import time
from datetime import datetime
from typing import Any

from external_harness import BUCKET, Cluster, Environment, ProductError, SetupError, log_message, run_scenario

import psycopg
from crosscut import DependencyContext
from crosscut.postgres import TrackedConnection
from crosscut.s3 import S3Tracker

READ_KIND = os.environ.get("READ_KIND", "cursor")
# The pause can restart the closure, which hides the bug in that attempt.
ATTEMPT_COUNT = 3


def check_read(environment: Environment, has_trigger: bool) -> None:
    cluster = Cluster(environment, ("ledger", "objects"))
    cluster.postgres.run_sql("INSERT INTO payment (id) VALUES ('pending')")
    cluster.start_backup()
    s3 = environment.enter_context(S3Tracker(cluster.kafka_settings, [BUCKET])).track_client(cluster.create_s3_client())
    s3.put_object(Bucket=BUCKET, Key="warm-up", Body=b"")
    with TrackedConnection.connect(cluster.ledger_url) as writer:
        for attempt in range(ATTEMPT_COUNT):
            with TrackedConnection.connect(cluster.ledger_url, autocommit=READ_KIND != "cursor") as reader:
                check_attempt(cluster, s3, writer, reader, f"approved-{attempt}", has_trigger)


def check_attempt(cluster: Cluster, s3: Any, writer: TrackedConnection[Any], reader: TrackedConnection[Any], state: str,
                  has_trigger: bool) -> None:
    context = DependencyContext()
    with context.make_current():
        if READ_KIND == "cursor":
            cursor = reader.cursor("payments")
            cursor.execute("SELECT id FROM payment FOR UPDATE")
        else:
            reader.execute("LISTEN approvals")
    first_epoch = cluster.wait_for_new_cut()
    cluster.signal_process("agent-objects", signal.SIGSTOP)
    time.sleep(0.3)
    with DependencyContext().make_current():
        writer.execute("UPDATE payment SET id = %s", [state])
        writer.execute("SELECT pg_notify('approvals', %s)", [state])
        writer.commit()
    read_s = time.time()

    def put_receipt(read_state: str) -> None:
        s3.put_object(Bucket=BUCKET, Key=f"receipt-{read_state}", Body=b"")

    def handle_notification(notification: psycopg.Notify) -> None:
        put_receipt(notification.payload)

    with context.make_current():
        if READ_KIND == "cursor":
            put_receipt((cursor if has_trigger else reader.execute("SELECT id FROM payment FOR UPDATE")).fetchone()[0])
        elif has_trigger:
            reader.add_notify_handler(handle_notification)
            time.sleep(0.05)
            reader.execute("SELECT 1")
        else:
            for notification in reader.notifies(timeout=5, stop_after=1):
                handle_notification(notification)
    time.sleep(0.1)
    cluster.signal_process("agent-objects", signal.SIGCONT)
    cluster.wait_for_new_cut()
    cuts = json.loads(cluster.run_cli("cuts", "list", "--from", first_epoch, "--limit", 1000, "--json").stdout)["cuts"]
    for epoch in sorted(each["epoch"] for each in cuts if datetime.fromisoformat(each["ended_at"]).timestamp() > read_s):
        with cluster.open_restored_cut(epoch) as cut:
            if f"receipt-{state}" not in cluster.s3.list_keys(cut.bucket):
                continue
            is_untracked = cut.report["last_untracked_epoch"] > first_epoch
            log_message(f"cut {epoch} has receipt-{state} and the rows {cut.rows}; flagged {cut.report['flagged']}, untracked {is_untracked}")
            if state not in cut.rows and not is_untracked:
                raise ProductError(f"cut {epoch} has the receipt without its approval, and is neither flagged nor untracked")
            return
    raise SetupError("no cut has the receipt")


run_scenario(check_read)
