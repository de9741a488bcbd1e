"""Makes the PostgreSQL harness of $CROSSCUT_REPRO importable, and provides the steps that the scripts share."""

import os
import subprocess
import sys
from pathlib import Path

sys.dont_write_bytecode = True
sys.path.append(str(Path(os.environ.get("CROSSCUT_REPRO", "../shared/repro")).resolve() / "postgres"))
from postgres_harness import (LAUNCHER, BackupCluster, Environment, JdbcShell, PostgresServer, SetupError,  # noqa: E402,F401
                              log_message, run_scenario, wait_until)


def run_logged_command(cluster: BackupCluster, *arguments: object) -> subprocess.CompletedProcess[str]:
    result = cluster.run_command(*arguments, check=False)
    log_message(f"crosscut {' '.join(map(str, arguments))}: exit {result.returncode}\n{result.stdout}{result.stderr}")
    return result


def start_restored_server(environment: Environment, name: str, directory: Path, port: int) -> PostgresServer:
    """Starts a restored data directory with the one setting that the agent requires."""
    environment.transfer_ownership(directory)
    directory.parent.chmod(0o755)
    server = PostgresServer(environment, name, directory, port)
    server.append_settings({"max_slot_wal_keep_size": "1GB"})
    server.start_server()
    return server
