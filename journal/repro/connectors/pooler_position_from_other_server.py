#!/usr/bin/env python3
"""KB2701: the psycopg wrapper reads an autocommit query's position in a later transaction, on any server of a pooler.

PgBouncer in transaction mode balances reads over two replicas, of which one lags. A short pause of the bucket's agent
orders the two proposals. The control reads in a transaction, through the same pooler.
"""

import os
import random
import signal
import time

from connector_support import (BUCKET, Cluster, Environment, ProductError, SetupError, connect_server, list_epochs, log_message,
                               query_value, run_scenario, start_pooler, start_replica, wait_until)

from crosscut import DependencyContext
from crosscut.postgres import TrackedConnection
from crosscut.s3 import S3Tracker

ATTEMPT_COUNT = 4


def check_pooled_read(environment: Environment, has_trigger: bool) -> None:
    environment.enter_network_namespace()
    cluster = Cluster(environment, ("ledger", "objects"))
    cluster.postgres.run_sql("INSERT INTO payment (id) VALUES ('pending')")
    current_port, current_directory = start_replica(cluster, "current")
    lagging_port, lagging_directory = start_replica(cluster, "lagging")
    # The hosts of a list share one port.
    (lagging_directory / f".s.PGSQL.{current_port}").symlink_to(f".s.PGSQL.{lagging_port}")
    pooler_port = start_pooler(environment, f"host={current_directory},{lagging_directory} port={current_port}",
                               "server_round_robin = 1\ndefault_pool_size = 2\nmin_pool_size = 2")
    cluster.start_backup()
    s3 = environment.enter_context(S3Tracker(cluster.kafka_settings, [BUCKET])).track_client(cluster.create_s3_client())
    s3.put_object(Bucket=BUCKET, Key="warm-up", Body=b"")
    writer = environment.enter_context(TrackedConnection.connect(cluster.ledger_url, autocommit=True))
    reader = environment.enter_context(TrackedConnection.connect(
        f"host=127.0.0.1 port={pooler_port} user=postgres", autocommit=has_trigger, prepare_threshold=None))
    other_reader = environment.enter_context(connect_server(pooler_port))
    wait_until("the pool has both replicas",
               lambda: len({other_reader.execute("SHOW port", prepare=False).fetchone()[0] for _ in range(4)}) == 2)
    with connect_server(lagging_port) as lagging:
        receiver_pid = query_value(lagging, "SELECT pid FROM pg_stat_wal_receiver")
    for attempt in range(ATTEMPT_COUNT):
        state, first_epoch = f"approved-{attempt}", cluster.wait_for_new_cut()
        os.kill(receiver_pid, signal.SIGSTOP)
        try:
            cluster.signal_process("agent-objects", signal.SIGSTOP)
            time.sleep(0.3)
            with DependencyContext().make_current():
                writer.execute("UPDATE payment SET id = %s", [state])
            read_s = time.time()
            time.sleep(0.02)
            for _ in range(50):
                with DependencyContext().make_current():
                    read_state = query_value(reader, "SELECT id FROM payment")
                    reader.commit()
                    if read_state == state:
                        s3.put_object(Bucket=BUCKET, Key=f"receipt-{state}", Body=b"")
                        break
                if random.random() < 0.5:
                    other_reader.execute("SELECT 1", prepare=False)
            time.sleep(0.05)
        finally:
            cluster.signal_process("agent-objects", signal.SIGCONT)
            os.kill(receiver_pid, signal.SIGCONT)
        cluster.wait_for_new_cut()
        for epoch in list_epochs(cluster, first_epoch, read_s):
            with cluster.open_restored_cut(epoch) as cut:
                if f"receipt-{state}" not in cluster.s3.list_keys(cut.bucket):
                    continue
                is_untracked = cut.report["last_untracked_epoch"] > first_epoch
                log_message(f"cut {epoch} has receipt-{state} and the rows {cut.rows}; flagged {cut.report['flagged']}, untracked {is_untracked}")
                if state not in cut.rows and not is_untracked:
                    raise ProductError(f"cut {epoch} has the receipt without its approval, and is neither flagged nor untracked")
                break
        else:
            raise SetupError("no cut has the receipt")


run_scenario(check_pooled_read)
