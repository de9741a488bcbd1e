#!/usr/bin/env python3
"""KB2302: a lagging asynchronous replica is promoted, and the operator runs reseed and acknowledge.

A service that reads another replica still has a position of the lost WAL, and passes its token on
with each reply. In the control, that service reads the primary instead.
"""

import argparse

import postgres_support  # noqa: F401
from postgres_harness import BackupCluster, Environment, JdbcShell, PostgresServer, log_message, run_scenario, wait_until


def check_acknowledgement(environment: Environment, arguments: argparse.Namespace) -> bool:
    primary = PostgresServer(environment, "primary").initialize_primary()
    primary.run_sql("CREATE TABLE payment AS SELECT 1 AS id", "application")
    lagging, reporting = (PostgresServer(environment, name).initialize_replica(primary) for name in ("lagging", "reporting"))
    cluster = BackupCluster(environment, {"ledger": [primary, lagging, reporting]}, 'epoch_interval = "500ms"').start_cluster()
    lagging.stop_server()
    # The replica falls 160 MB of WAL behind, which is more than the next base backup adds.
    for _ in range(10):
        primary.run_sql("INSERT INTO payment VALUES (1); SELECT pg_switch_wal()")
    wait_until("the reporting replica has all rows", lambda: reporting.run_sql("SELECT count(*) FROM payment") == "11")
    shell = JdbcShell(environment)
    shell.run_command("connect", "read", (primary if arguments.control else reporting).get_url(), "reader")
    shell.run_command("execute", "read", "SELECT count(*) FROM payment")
    cluster.wait_for_new_cut()

    primary.crash_server()
    reporting.crash_server()
    lagging.start_server()
    lagging.promote_server()
    wait_until("the source has diverged", lambda: cluster.fetch_status()["state"] == "diverged")
    if arguments.restart_agent:
        cluster.kill_node("agent-ledger")
        cluster.start_node("agent-ledger")
    cluster.run_command("reseed", "--source", "ledger")
    cluster.wait_for_new_cut()

    shell.run_command("connect", "read", lagging.get_url(), "reader")
    flags = []
    for index in range(3):
        shell.run_command("connect", "write", lagging.get_url(), f"request{index}")
        shell.run_command("execute", "read", "SELECT count(*) FROM payment")
        shell.run_command("transfer", "reader", f"request{index}")
        shell.run_command("execute", "write", "INSERT INTO payment VALUES (0)")
        flags.append(cluster.run_json_command("cuts", "show", cluster.wait_for_new_cut())["flagged"])
        log_message(f"after {index} acknowledgements and one more write, the newest cut has flagged={flags[-1]}")
        cluster.run_command("acknowledge", check=False)
    return not any(flags[1:])


run_scenario(__doc__, check_acknowledgement,
             lambda parser: parser.add_argument("--restart-agent", action="store_true", help="restart it before the reseed"))
