"""Imports ../external/external_harness.py, and adds replicas, PgBouncer and smaller heaps for the nodes."""

import json
import os
import signal
import sys
from datetime import datetime
from pathlib import Path
from typing import Any

sys.dont_write_bytecode = True
sys.path.insert(1, str(Path(__file__).resolve().parent.parent / "external"))
from external_harness import (BUCKET, CHECKOUT, TOPIC, Cluster, Environment, PostgresServer, ProductError, SetupError,
                              connect_server, log_message, run_command, run_scenario, wait_until)

import psycopg

__all__ = ["BUCKET", "CHECKOUT", "TOPIC", "Cluster", "Environment", "PostgresServer", "ProductError", "SetupError",
           "connect_server", "log_message", "run_command", "run_scenario", "wait_until"]
_start_process = Environment.start_process


def start_process(self: Environment, name: str, arguments: Any, *others: Any, **options: Any) -> Any:
    if "CROSSCUT_JAVA_OPTIONS" in options.get("env", {}):
        options["env"]["CROSSCUT_JAVA_OPTIONS"] += " -Dcrosscut.kafka.maxCompilerTier=1 -XX:-AlwaysPreTouch"
    return _start_process(self, name, arguments, *others, **options)


Environment.start_process = start_process


def start_replica(cluster: Cluster, name: str) -> tuple[int, Path]:
    """Starts an asynchronous replica that `addresses` lists. Returns its port and its socket directory."""
    environment = cluster.environment
    directory, port = environment.directory / "postgres" / name, environment.reserve_port()
    cluster.postgres.run_program("pg_basebackup", "-D", directory, "-d", f"{cluster.ledger_url} application_name={name}",
                                 "--checkpoint=fast", "--no-sync", "--write-recovery-conf")
    environment.start_process(
        name, [PostgresServer.find_program("postgres"), "-D", directory, f"--port={port}", "--listen_addresses=127.0.0.1",
               f"--unix_socket_directories={directory}", "--max_slot_wal_keep_size=1GB"], signal.SIGQUIT, user="postgres")
    wait_until(f"{name} serves", lambda: connect_server(port).close() or True)
    cluster.postgres_ports.append(port)
    return port, directory


def start_pooler(environment: Environment, server_settings: str, extra_settings: str = "") -> int:
    """Starts PgBouncer in transaction mode, and returns its port."""
    port, settings_file = environment.reserve_port(), environment.directory / "pgbouncer.ini"
    settings_file.write_text(
        f"[databases]\npostgres = {server_settings} user=postgres\n[pgbouncer]\nlisten_addr = 127.0.0.1\nlisten_port = {port}\n"
        f"unix_socket_dir =\nauth_type = any\npool_mode = transaction\nadmin_users = postgres\n"
        f"ignore_startup_parameters = extra_float_digits\n{extra_settings}\n")
    environment.start_process("pgbouncer", ["pgbouncer", settings_file], user="postgres",
                              env={"PATH": os.environ["PATH"] + ":/usr/sbin"})
    wait_until("PgBouncer serves", lambda: connect_server(port).close() or True)
    return port


def list_epochs(cluster: Cluster, first_epoch: int, after_s: float) -> list[int]:
    """Returns the saved cuts from `first_epoch` on that ended after the Unix time `after_s`."""
    cuts = json.loads(cluster.run_cli("cuts", "list", "--from", first_epoch, "--limit", 1000, "--json").stdout)["cuts"]
    return sorted(each["epoch"] for each in cuts if datetime.fromisoformat(each["ended_at"]).timestamp() > after_s)


def query_value(connection: psycopg.Connection[Any], query: str) -> Any:
    return connection.execute(query).fetchone()[0]
