#!/usr/bin/env python3
"""KB2706: with the driver's autosave=always, the JDBC wrapper turns a failed transaction into an empty, usable one.

A commit then keeps the later writes without the earlier ones. The control omits the wrapper.
"""

import os
import subprocess
from pathlib import Path

from connector_support import CHECKOUT, Cluster, Environment, ProductError, SetupError, log_message, run_scenario


def check_transaction(environment: Environment, has_trigger: bool) -> None:
    cluster = Cluster(environment)
    libraries = max(CHECKOUT.glob("target/builds/*/lib"), key=lambda path: path.stat().st_mtime)
    shell_file = Path(os.environ.get("CROSSCUT_REPRO", "../shared/repro")).resolve() / "postgres/JdbcShell.java"
    commands = [
        f"connect\tc\tjdbc:postgresql://127.0.0.1:{cluster.postgres_port}/postgres?user=postgres&autosave=always\t{'c' if has_trigger else 'none'}",
        "autocommit\tc\tfalse", "execute\tc\tINSERT INTO payment (id) VALUES ('debit')",
        "execute\tc\tSET TRANSACTION ISOLATION LEVEL SERIALIZABLE", "execute\tc\tINSERT INTO payment (id) VALUES ('credit')", "commit\tc"]
    replies = subprocess.run([environment.java, "-cp", f"{libraries}/*:{libraries}/connectors/*", shell_file],
                             input="\n".join(commands) + "\n", capture_output=True, text=True, timeout=120).stdout.splitlines()
    if len(replies) != len(commands) or not replies[2].startswith("ok"):
        raise SetupError(f"the replies are {replies}")
    rows = cluster.postgres.run_sql("SELECT id FROM payment").split()
    log_message(f"replies {[reply[:40] for reply in replies[2:]]}; rows {rows}")
    if len(rows) == 1:
        raise ProductError(f"the commit has kept only {rows}")


run_scenario(check_transaction)
