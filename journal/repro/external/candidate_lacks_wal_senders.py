#!/usr/bin/env python3
"""KB2207: with the 3 free WAL senders that doctor requires, a candidate cannot replace a paused agent.

Bulk inserts make each agent use both of its streams. The control has 10 WAL senders.
"""

import signal
import time

from external_harness import Cluster, Environment, ProductError, log_message, run_scenario, wait_until

BULK_INSERT = "INSERT INTO filler SELECT repeat('x', 1000) FROM generate_series(1, 30000)"
SENDER_QUERY = "SELECT count(*) FROM pg_stat_replication"


def check_takeover(environment: Environment, has_trigger: bool) -> None:
    cluster = Cluster(environment, agent_count=2, postgres_settings={"max_wal_senders": "3" if has_trigger else "10"})
    cluster.start_backup()
    log_message(cluster.run_cli("doctor").stdout.strip())
    cluster.postgres.run_sql("CREATE TABLE filler (content text)")
    cluster.postgres.run_sql(BULK_INSERT)
    cluster.wait_for_new_cut()
    name = wait_until("an agent ships", lambda: next(
        node["name"] for node in cluster.get_status()["nodes"] if node["state"] == "shipping"))
    log_message(f"{cluster.postgres.run_sql(SENDER_QUERY)} WAL senders are in use; pausing {name}")
    cluster.signal_process(name, signal.SIGSTOP)
    start_s = time.monotonic()
    cluster.postgres.run_sql(BULK_INSERT)
    time.sleep(10)
    status_text = cluster.get_status_text()
    cluster.wait_for_new_cut(180)
    duration_s = time.monotonic() - start_s
    log_message(f"a cut was saved after {duration_s:.0f} s")
    if duration_s > 30:
        raise ProductError(f"the takeover took {duration_s:.0f} s; the status after 10 s:\n{status_text}")


run_scenario(check_takeover)
