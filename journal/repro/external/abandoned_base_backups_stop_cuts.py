#!/usr/bin/env python3
"""KB2205: each agent restart during a new base backup's checkpoint leaves a WAL sender behind, until none is free.

The server has the 3 free WAL senders that the manual requires, and the default checkpoint_timeout of 5 minutes.
MAX_WAL_SENDERS, AGENT_COUNT and KILL_COUNT change the set-up. The control keeps the default new_base_wal_bytes, so that
no base backup is due.
"""

import os
import time

from external_harness import Cluster, Environment, ProductError, SetupError, log_message, run_scenario, wait_until

MAX_WAL_SENDERS = os.environ.get("MAX_WAL_SENDERS", "3")
AGENT_COUNT = int(os.environ.get("AGENT_COUNT", "1"))
KILL_COUNT = int(os.environ.get("KILL_COUNT", "2"))
SENDER_QUERY = "SELECT string_agg(state, ' ' ORDER BY state) FROM pg_stat_replication"


def check_wal_senders(environment: Environment, has_trigger: bool) -> None:
    cluster = Cluster(environment, agent_count=AGENT_COUNT, postgres_settings={"max_wal_senders": MAX_WAL_SENDERS},
                      postgres_keys="new_base_wal_bytes = 67108864" if has_trigger else "")
    cluster.start_backup()
    log_message(cluster.run_cli("doctor").stdout.strip())
    cluster.postgres.run_sql("CREATE TABLE filler AS SELECT repeat('x', 1000) FROM generate_series(1, 70000)")
    cluster.wait_for_new_cut()
    for kill_count in range(1, KILL_COUNT + 1):
        time.sleep(3)
        name = wait_until("an agent ships", lambda: next(
            node["name"] for node in cluster.get_status()["nodes"] if node["state"] == "shipping"))
        log_message(f"WAL senders: {cluster.postgres.run_sql(SENDER_QUERY)}; killing {name}")
        environment.processes[name].stop_process()
        environment.processes[name].start_process()
        try:
            cluster.wait_for_new_cut(60)
            time.sleep(3)
            cluster.wait_for_new_cut(60)
        except SetupError as error:
            senders = cluster.postgres.run_sql(SENDER_QUERY)
            if "backup" not in senders:
                raise
            raise ProductError(f"no cut for 60 s after {kill_count} agent restarts; WAL senders: {senders}\n{error}") from None


run_scenario(check_wal_senders)
