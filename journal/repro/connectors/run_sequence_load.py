#!/usr/bin/env python3
"""Creates, alters and uses unlogged sequences while nodes are killed and paused, and checks restored cuts.

No sequence may return a value that its table has, and a cut must have each commit that preceded its request. It also
logs how many WAL streams the agents have opened. The control has no faults.
"""

import os
import random
import signal
import threading
import time

from connector_support import Cluster, Environment, ProductError, connect_server, list_epochs, log_message, query_value, run_scenario

import psycopg
from crosscut.postgres import TrackedConnection

SEED, DURATION_S = int(os.environ.get("SEED", "1")), int(os.environ.get("DURATION_S", "60"))
RESTORE_COUNT, BURST_BYTES = int(os.environ.get("RESTORE_COUNT", "10")), int(os.environ.get("BURST_BYTES", "200000"))
FAULTS = os.environ.get("FAULTS", "kill-agent pause-agent pause-standbys kill-coordinator").split()
DATABASES = ["postgres", "first", "second"]


def check_load(environment: Environment, has_faults: bool) -> None:
    cluster = Cluster(environment, agent_count=2, postgres_settings={"log_replication_commands": "on"})
    server = environment.enter_context(connect_server(cluster.postgres_port))
    server.execute("GRANT pg_read_all_data TO crosscut")
    for name in DATABASES[1:]:
        server.execute(f"CREATE DATABASE {name}")
    cluster.start_backup()
    first_epoch, start_s = cluster.wait_for_new_cut(), time.time()
    is_stopped, errors, commits = threading.Event(), [], []

    def run_client(name: str) -> None:
        generator, numbers = random.Random(f"{SEED}{name}"), []
        with TrackedConnection.connect(f"{cluster.ledger_url} dbname={name}", autocommit=True) as database:
            database.execute("CREATE TABLE issued (sequence_name text, id bigint)")
            for number in range(1_000_000):
                if is_stopped.wait(0.02):
                    return
                choice = generator.random()
                if not numbers or choice < 0.05:
                    numbers.append(number)
                    change, target = f"CREATE UNLOGGED SEQUENCE s{number} CACHE {generator.choice([1, 20])}", number
                else:
                    target = generator.choice(numbers)
                    change = generator.choice([f"ALTER SEQUENCE s{target} INCREMENT BY {generator.randint(1, 3)}"] * 2 + [
                        f"ALTER SEQUENCE s{target} SET LOGGED; ALTER SEQUENCE s{target} SET UNLOGGED",
                        f"ALTER SEQUENCE s{target} OWNER TO postgres; SELECT pg_sleep(0.15)"]) if choice < 0.2 else "SELECT 1"
                try:
                    database.execute(f"BEGIN; {change}; INSERT INTO issued SELECT 's{target}', nextval('s{target}') FROM generate_series(1, 5); COMMIT")
                    commits.append(name)
                    if len(numbers) > 6:
                        database.execute(f"DROP SEQUENCE s{numbers.pop(0)}")
                except psycopg.Error as error:
                    errors.append(f"{name}: {error}")
                    return

    def write_bursts() -> None:
        with connect_server(cluster.postgres_port) as connection:
            while not is_stopped.wait(0.1):
                connection.execute(f"SELECT pg_logical_emit_message(true, 'other', repeat('x', {BURST_BYTES}))")

    threads = [threading.Thread(target=run_client, args=[name]) for name in DATABASES] + [threading.Thread(target=write_bursts)]
    for thread in threads:
        thread.start()
    generator, row_counts_by_epoch = random.Random(SEED), {}
    try:
        while time.time() < start_s + DURATION_S:
            time.sleep(4)
            fault = generator.choice(FAULTS) if has_faults else "none"
            agents = [generator.choice(list(cluster.agents))]
            names = {"kill-agent": agents, "pause-agent": agents, "pause-standbys": ["standby-0", "standby-1"], "none": [],
                     "kill-coordinator": [f"coordinator-{generator.randrange(3)}"]}[fault]
            for name in names:
                cluster.signal_process(name, signal.SIGKILL if fault.startswith("kill") else signal.SIGSTOP)
            time.sleep(3)
            for name in names:
                if fault.startswith("kill"):
                    environment.processes[name].child.wait()
                    environment.processes[name].start_process()
                else:
                    cluster.signal_process(name, signal.SIGCONT)
            log_message(f"{fault} {names}: {cluster.postgres.process.read_log().count('START_REPLICATION')} WAL streams so far")
        row_count = 5 * len(commits)
        row_counts_by_epoch[cluster.wait_for_new_cut()] = row_count
    finally:
        is_stopped.set()
        for thread in threads:
            thread.join()
    epochs = list_epochs(cluster, first_epoch, start_s + 1)
    log_message(f"{len(commits)} commits, {len(epochs)} cuts")
    for epoch in sorted({*generator.sample(epochs, RESTORE_COUNT), *row_counts_by_epoch}):
        row_count = sequence_count = estimate_count = 0
        with cluster.open_restored_cut(epoch):
            for name in DATABASES:
                with psycopg.connect(f"host=127.0.0.1 port={cluster.copy_port} user=postgres dbname={name}", autocommit=True) as copy:
                    row_count += query_value(copy, "SELECT count(*) FROM issued")
                    for sequence, highest in copy.execute("SELECT sequence_name, max(id) FROM issued WHERE to_regclass(sequence_name) IS NOT NULL GROUP BY 1").fetchall():
                        value = query_value(copy, f"SELECT nextval('{sequence}')")
                        sequence_count, estimate_count = sequence_count + 1, estimate_count + (value > 1 << 29)
                        if value <= highest:
                            errors.append(f"cut {epoch}: {name}.{sequence} returns {value}, and a row has {highest}")
        log_message(f"cut {epoch}: {row_count} rows, {sequence_count} sequences, {estimate_count} estimates")
        if row_count < row_counts_by_epoch.get(epoch, 0):
            errors.append(f"cut {epoch} has {row_count} rows, expected {row_counts_by_epoch[epoch]}")
    if errors:
        raise ProductError("; ".join(errors))


run_scenario(check_load)
