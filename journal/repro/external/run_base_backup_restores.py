#!/usr/bin/env python3
"""Checks a warm copy, killed restores, held cuts and a promotion across several new base backups and expiry.

The database has a tablespace and an in-doubt transaction. The control kills no command.
"""

import random
import shutil
import time
from pathlib import Path

from external_harness import (CHECKOUT, Cluster, Environment, PostgresServer, ProductError, log_message, run_command,
                              run_scenario, wait_until)

CHECK_QUERY = "SELECT (SELECT count(*) FROM payment), (SELECT sum(hashtext(filler::text)) FROM filler), (SELECT count(*) FROM pg_prepared_xacts)"


def check_restores(environment: Environment, has_kills: bool) -> None:
    cluster = Cluster(environment, postgres_settings={"checkpoint_completion_target": "0", "max_prepared_transactions": "4"},
                      postgres_keys="new_base_wal_bytes = 67108864", top_level_keys='retention = "15s"')
    server, agent_log = cluster.postgres, environment.directory / "agent-ledger.log"
    tablespace = environment.directory / "postgres/tablespace"
    run_command(["mkdir", tablespace], user="postgres")
    server.run_sql(f"CREATE TABLESPACE extra LOCATION '{tablespace}'")
    server.run_sql("CREATE TABLE filler TABLESPACE extra AS SELECT i, repeat(md5(i::text), 30) FROM generate_series(1, 160000) i")
    server.run_sql("BEGIN; INSERT INTO payment (id) VALUES ('in-doubt'); PREPARE TRANSACTION 'in-doubt'")
    cluster.start_backup()
    warm_directory = environment.directory / "warm"
    follower = environment.start_process("follow", [CHECKOUT / "crosscut", "follow", "--output", warm_directory, "--config", cluster.config_file])
    expected_by_epoch: dict[int, str] = {}
    for base_count in range(1, 5):
        server.run_sql(f"INSERT INTO payment (id) VALUES ('{base_count}'); DELETE FROM filler WHERE i % 500 = {base_count}")
        for _ in range(5):
            server.run_sql("SELECT pg_logical_emit_message(true, 'x', ''), pg_switch_wal()")
        if has_kills and base_count == 2:
            follower.stop_process()
        wait_until("the base backup is replaced", lambda: agent_log.read_text().count("has replaced the WAL") >= base_count, 200)
        if has_kills and base_count == 3:
            follower.start_process()
        epoch = cluster.wait_for_new_cut()
        if base_count != 2:
            cluster.run_cli("cuts", "hold", epoch)
            expected_by_epoch[epoch] = server.run_sql(CHECK_QUERY)
        log_message(f"base backup {base_count} in cut {epoch}; {[node.get('disk_bytes') for node in cluster.get_status()['nodes']][:6]}")
    time.sleep(25)

    def check_copy(directory: Path, epoch: int) -> None:
        copy = PostgresServer(environment, "postgres-copy", directory / "ledger", cluster.copy_port)
        actual = copy.run_sql(CHECK_QUERY)
        copy.process.stop_process()
        shutil.rmtree(directory)
        log_message(f"cut {epoch}: {actual}")
        if actual != expected_by_epoch[epoch]:
            raise ProductError(f"cut {epoch} has {actual}, expected {expected_by_epoch[epoch]}")

    output_directory = environment.directory / "output"
    patterns = ["*.postgres-partial/parts/*2", "*.postgres-partial/files/crosscut_tablespaces/*/*/*/*", "*.postgres-partial/files/global/pg_control"]
    for epoch, pattern in zip(expected_by_epoch, patterns):
        arguments = ["restore", "--cut", epoch, "--output", output_directory]
        if has_kills:
            process = environment.start_process("restore", [CHECKOUT / "crosscut", *arguments, "--config", cluster.config_file])
            while process.child.poll() is None and not any(output_directory.glob(pattern)):
                time.sleep(0.005)
            time.sleep(random.random() / 20)
            process.stop_process()
            log_message(f"the restore has exited with {process.child.returncode} after it wrote {pattern}")
            if process.child.returncode == 0:
                shutil.rmtree(output_directory)
        result = cluster.run_cli(*arguments, "--read-back", check=False)
        log_message(result.stderr[-400:])
        if result.returncode != 0:
            raise ProductError(f"restore exited with {result.returncode}")
        check_copy(output_directory, epoch)
    log_message(f"{cluster.run_cli('verify').stdout}{follower.read_log()[-500:]}{[node.get('disk_bytes') for node in cluster.get_status()['nodes']][:6]}")
    result = cluster.run_cli("promote", "--output", warm_directory, check=False)
    log_message(f"promote exited with {result.returncode}: {result.stdout[-500:]}{result.stderr[-500:]}")
    if result.returncode != 0:
        raise ProductError("the promotion has failed")
    check_copy(warm_directory, max(expected_by_epoch))


run_scenario(check_restores)
