#!/usr/bin/env python3
"""Runs XA transactions on two sources, one behind PgBouncer in transaction mode, while agents are paused and killed.

A restored cut that has committed one branch must have committed or prepared the other. The control has no faults.
"""

import base64
import random
import re
import signal
import time
from pathlib import Path

from connector_support import (CHECKOUT, Cluster, Environment, PostgresServer, ProductError, SetupError, connect_server, list_epochs,
                               log_message, run_scenario, start_pooler)


class TwoShardCluster(Cluster):
    def __init__(self, environment: Environment) -> None:
        super().__init__(environment, postgres_settings={"max_prepared_transactions": "10"})
        self.second = PostgresServer(environment, "postgres-second", environment.directory / "postgres/second", environment.reserve_port())
        self.second.run_sql("ALTER SYSTEM SET max_prepared_transactions = 10")
        self.second.process.child.send_signal(signal.SIGINT)
        self.second.process.child.wait()
        self.second = PostgresServer(environment, "postgres-second", environment.directory / "postgres/second", self.second.port)
        self.agents["agent-second"] = "second"
        self.postgres_keys = (f'[[postgres]]\nname = "second"\nhost = "127.0.0.1"\naddresses = ["127.0.0.1:{self.second.port}"]\n'
                              'user = "crosscut"\nspool_directory = "second-spool"')


def read_shard(port: int) -> tuple[set[str], set[str]]:
    """Returns the committed and the prepared ids."""
    with connect_server(port) as shard:
        return ({row[0] for row in shard.execute("SELECT id FROM payment")},
                {base64.b64decode(row[0].split("_")[1]).decode() for row in shard.execute("SELECT gid FROM pg_prepared_xacts")})


def check_transactions(environment: Environment, has_faults: bool) -> None:
    cluster, generator = TwoShardCluster(environment), random.Random(1)
    for server in (cluster.postgres, cluster.second):
        server.run_sql("ALTER TABLE payment ADD UNIQUE (id) DEFERRABLE INITIALLY DEFERRED")
    pooler_port = start_pooler(environment, f"host=127.0.0.1 port={cluster.second.port}", "server_round_robin = 1")
    cluster.start_backup()
    first_epoch = cluster.wait_for_new_cut()
    libraries = max(CHECKOUT.glob("target/builds/*/lib"), key=lambda path: path.stat().st_mtime)
    load = environment.start_process("load", [
        environment.java, "-XX:TieredStopAtLevel=1", "-cp", f"{libraries}/*:{libraries}/connectors/*", Path(__file__).resolve().parent / "XaLoad.java",
        f"jdbc:postgresql://127.0.0.1:{cluster.postgres_port}/postgres?user=postgres",
        f"jdbc:postgresql://127.0.0.1:{pooler_port}/postgres?user=postgres&prepareThreshold=0"])
    time.sleep(8)
    resume_times = []
    for index in range(8):
        name = generator.choice(list(cluster.agents))
        if has_faults and index % 4 == 3:
            environment.processes[name].stop_process()
            environment.processes[name].start_process()
        elif has_faults:
            cluster.signal_process(name, signal.SIGSTOP)
            time.sleep(0.5)
            cluster.signal_process(name, signal.SIGCONT)
        resume_times.append(time.time())
        cluster.wait_for_new_cut()
    if load.child.poll() is not None:
        raise SetupError(f"the load has failed: {load.read_log()[-2000:]}")
    load.stop_process()
    last_epoch, second_port, problems = cluster.wait_for_new_cut(), environment.reserve_port(), []
    for epoch in sorted({last_epoch, *(list_epochs(cluster, first_epoch, time_s)[0] for time_s in resume_times)}):
        with cluster.open_restored_cut(epoch) as cut:
            copy = PostgresServer(environment, "second-copy", environment.directory / cut.bucket / "second", second_port)
            shards = [read_shard(cluster.copy_port), read_shard(second_port)]
            copy.process.stop_process()
        committed = shards[0][0] | shards[1][0]
        problems += [f"cut {epoch} has {each}" for each in committed if each.startswith(("aborted", "refused"))]
        problems += [f"cut {epoch} has half of {each}" for each in committed
                     if each.startswith("both") and any(each not in rows | prepared for rows, prepared in shards)]
        log_message(f"cut {epoch}: {len(committed)} ids, in doubt {[len(prepared) for _, prepared in shards]},"
                    f" last untracked {cut.report['last_untracked_epoch']} (the load started at {first_epoch}), {len(problems)} problems")
    problems += [f"the last cut lacks {each}" for each in set(re.findall(r"^(\w+-\d+-\d+)\n", load.read_log(), re.M)) - committed]
    if problems:
        raise ProductError(f"{len(problems)} problems, such as {problems[:3]}")


run_scenario(check_transactions)
