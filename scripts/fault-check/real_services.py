"""Scenario `real_services`: PostgreSQL, Kafka and MinIO fail while new base backups expire."""

import configparser
import os
import random
import signal
import sys
import time
from pathlib import Path

from cluster import Cluster, Options, kill_processes, log_message, run_program, send_signal
from faults import KINDS, inject_fault
from real_restore import AS_NOBODY, Destination
from recording import Recording, check_condition

# pg_switch_wal advances the WAL by a segment, which triggers new base backups at a low load.
BENCH_LOOP = """while true; do
  "$0/pgbench" --no-vacuum --client 2 --rate 60 --time 3 bench || sleep 1
  "$0/psql" -c 'SELECT pg_switch_wal()'
done"""

# About 35 MB that do not compress.
RANDOM_TABLE = """CREATE TABLE filler AS SELECT (SELECT string_agg(uuid_send(gen_random_uuid()), '')
    FROM generate_series(n, n + 99)) FROM generate_series(1, 22000) n"""


class Server:
    """A server that `local up` has started, which is restarted with the same command."""

    def __init__(self, cluster: Cluster, name: str) -> None:
        self.cluster, self.name, self.pid = cluster, name, cluster.pids[name][0]
        process = Path(f"/proc/{self.pid}")
        self.command = (process / "cmdline").read_text().split("\0")[:-1]
        self.options = {} if name == "queue" else dict(AS_NOBODY)
        variables = (process / "environ").read_text().split("\0")
        self.options["env"] = dict(item.split("=", 1) for item in variables if "=" in item)

    def inject_fault(self) -> None:
        is_killed, duration_s = random.random() < 0.7, random.choice([1, 3, 6])
        log_message(f"fault {'kill' if is_killed else 'pause'} {self.name} for {duration_s} s")
        send_signal([self.pid], signal.SIGSTOP)
        children = Path(f"/proc/{self.pid}/task/{self.pid}/children").read_text().split()
        pids = [self.pid, *map(int, children)]
        send_signal(pids, signal.SIGSTOP)
        if is_killed:
            kill_processes(pids)
        time.sleep(duration_s)
        if is_killed:
            # The zombie of an earlier child would keep PostgreSQL's lock file valid.
            for path in self.cluster.directory.glob(f"cluster/data/{self.name}/*/postmaster.pid"):
                path.unlink()
            self.pid = self.cluster.start_program(self.name, *self.command, **self.options)
        else:
            send_signal(pids, signal.SIGCONT)


def run_scenario(options: Options) -> None:
    directory, duration_s = options.directory, options.duration_s
    topology, archive_options = "retention_s = 15\n", []
    if options.evicts_layers:
        topology += "standby_disk_bytes = 200000000\n"
        archive_options = ["--archive", str(directory / "archive")]
    cluster = Cluster(directory, topology, "--services", "real", *archive_options)
    servers = [Server(cluster, name) for name in ("database", "queue", "objects")]
    programs = Path(servers[0].command[0]).parent
    postgres = cluster.config["postgres"][0]
    credentials = configparser.ConfigParser()
    credentials.read(cluster.config["s3"][0]["credentials_file"])
    os.environ |= {
        "PGHOST": "127.0.0.1",
        "PGPORT": postgres["addresses"][0].split(":")[1],
        "PGUSER": "postgres",
        "PGPASSWORD": Path(postgres["password_file"]).read_text().strip(),
        "S3_SECRET_KEY": credentials["default"]["aws_secret_access_key"],
    }
    for statement in (
        "CREATE DATABASE bench",
        "CREATE TABLE entry (key text PRIMARY KEY, value bytea)",
        "ALTER SYSTEM SET checkpoint_timeout = '30s'",
        "ALTER SYSTEM SET checkpoint_completion_target = 0.05",
        "SELECT pg_reload_conf()",
    ):
        run_program(programs / "psql", "-c", statement)
    run_program(programs / "pgbench", "--initialize", "bench")
    if options.evicts_layers:
        run_program(programs / "psql", "-c", RANDOM_TABLE, "bench")
    cluster.replace_config_text("spool_directory", "new_base_wal_bytes = 60000000\nspool_directory")
    cluster.kill_nodes("agent-database")
    cluster.start_nodes("agent-database")
    cluster.wait_for_fresh_cut()
    recording = Recording(cluster)
    client_path = Path(__file__).with_name("real_client.py")
    recording.start_recorder("a", sys.executable, client_path, cluster.config_path)
    cluster.start_program("pgbench", "sh", "-c", BENCH_LOOP, programs)
    destination = Destination(recording, programs)
    recording.wait_for_writes("a", 100)

    def hold_cut() -> int:
        epoch = int(cluster.run_command("cuts", "hold", "latest")["epoch"])
        stream = str(cluster.run_command("cuts", "show", epoch)).split("postgres/database")[1]
        log_message(f"holds {epoch}: {stream[:400]}")
        return epoch

    held_epochs = [hold_cut()]
    destination.restore_cut(held_epochs[0])
    random.shuffle(servers)
    for server in servers:
        deadline = time.monotonic() + duration_s / len(servers)
        while time.monotonic() < deadline:
            inject_fault(cluster, random.choice(KINDS))
        server.inject_fault()
        cluster.wait_for_fresh_cut()
        recording.wait_for_writes("a", 60)
        held_epochs.append(hold_cut())
    cluster.wait_for_fresh_cut()
    lost_standby, *survivors = random.sample(cluster.list_nodes("standby"), 3)
    cluster.kill_nodes(lost_standby, *cluster.list_nodes("agent", "coordinator"))
    time.sleep(2)
    recording.stop_clients()
    kill_processes([server.pid for server in servers])
    listing = cluster.run_command("cuts", "list")
    log_message(str({key: listing[key] for key in ("restorable", "gaps", "breaks", "floor_epoch")}))
    if not options.evicts_layers:
        check_condition("held_cut_is_below_the_floor", listing["floor_epoch"] > held_epochs[0])
    final_cut = destination.restore_cut("latest", "--from", ",".join(survivors))
    recording.check_final_cut(final_cut)
    origin: list[object] = []
    if options.evicts_layers:
        cluster.kill_nodes(*survivors)
        origin = [*archive_options, "--archive-key", directory / "cluster/archive.key"]
    for epoch in held_epochs[:3]:
        destination.restore_cut(epoch, *origin)
    recording.check_cuts()
