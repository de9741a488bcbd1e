#!/usr/bin/env python3
"""KB2201: two threads share an autocommit TrackedConnection, and one's error rolls back the other's acknowledged INSERT.

The control uses psycopg.connect instead of the wrapper.
"""

import contextlib
import threading
import time

from external_harness import Cluster, Environment, ProductError, SetupError, log_message, run_scenario

import psycopg
from crosscut import DependencyContext
from crosscut.postgres import TrackedConnection

INSERT = "INSERT INTO payment (id) VALUES (%s)"


def check_shared_connection(environment: Environment, has_trigger: bool) -> None:
    cluster = Cluster(environment)
    cluster.postgres.run_sql("ALTER TABLE payment ADD UNIQUE (id); INSERT INTO payment (id) VALUES ('duplicate')")
    cluster.start_backup()
    connection = (TrackedConnection if has_trigger else psycopg.Connection).connect(cluster.ledger_url, autocommit=True)
    is_finished = threading.Event()

    def insert_duplicates() -> None:
        while not is_finished.wait(0.01):
            with contextlib.suppress(psycopg.Error):
                connection.execute(INSERT, ["duplicate"])

    thread = threading.Thread(target=insert_duplicates)
    thread.start()
    tokens_by_row: dict[str, str] = {}
    errors: list[str] = []
    for index in range(3000):
        time.sleep(0.001)
        with DependencyContext().make_current() as context:
            try:
                connection.execute(INSERT, [f"payment-{index}"])
                tokens_by_row[f"payment-{index}"] = context.export_wait_token()
            except psycopg.Error as error:
                errors.append(type(error).__name__)
                connection.rollback()
    is_finished.set()
    thread.join()
    connection.commit()
    if not tokens_by_row:
        raise SetupError(f"no INSERT succeeded: {set(errors)}")
    lost_rows = sorted(set(tokens_by_row) - set(cluster.postgres.run_sql("SELECT id FROM payment").split()))
    log_message(f"{len(tokens_by_row)} acknowledged, {len(lost_rows)} of them absent in production, {len(errors)} errors {set(errors)}")
    if lost_rows:
        cluster.wait_for_new_cut()
        confirmed_rows = [row for row in lost_rows[:100] if cluster.request_wait(tokens_by_row[row])[0] == 200]
        with cluster.open_restored_cut() as cut:
            raise ProductError(f"{len(lost_rows)} acknowledged rows are lost; waits confirmed {len(confirmed_rows)} of them,"
                               f" of which the restored cut has {len(cut.rows.intersection(confirmed_rows))}")
    if errors:
        raise ProductError(f"{len(errors)} valid statements failed")


run_scenario(check_shared_connection)
