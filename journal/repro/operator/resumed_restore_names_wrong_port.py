#!/usr/bin/env python3
"""KB2733: a restore is killed after it has completed one of two PostgreSQL sources, and is repeated.

Each port in the restored crosscut.toml must be that of the source's postgresql.conf. The control does not kill the command.
"""

import argparse
import re
import time
import tomllib

from operator_support import BackupCluster, Environment, PostgresServer, SetupError, log_message, run_scenario

SOURCE_NAMES = ("ledger", "receipts")


def check_ports(environment: Environment, arguments: argparse.Namespace) -> bool:
    sources = {name: [PostgresServer(environment, name).initialize_primary()] for name in SOURCE_NAMES}
    cluster = BackupCluster(environment, sources, 'epoch_interval = "300ms"').start_cluster()
    output_directory = environment.directory / "restored"
    restore_arguments = ("restore", "--cut", "latest", "--output", output_directory)
    if not arguments.control:
        command = cluster.start_command(*restore_arguments)
        while command.poll() is None and not any((output_directory / name / "PG_VERSION").exists() for name in SOURCE_NAMES):
            time.sleep(0.002)
        command.kill()
        command.wait()
        if (output_directory / "crosscut.toml").exists():
            raise SetupError("the restore has finished before the kill")
    cluster.run_command(*restore_arguments)
    listed_ports = {table["name"]: table["addresses"][0].rpartition(":")[2]
                    for table in tomllib.loads((output_directory / "crosscut.toml").read_text())["postgres"]}
    server_ports = {name: re.findall(r"(?m)^port = (\d+)", (output_directory / name / "postgresql.conf").read_text())[0]
                    for name in SOURCE_NAMES}
    log_message(f"crosscut.toml has {listed_ports}, and the servers have {server_ports}")
    return listed_ports == server_ports


run_scenario(__doc__, check_ports)
