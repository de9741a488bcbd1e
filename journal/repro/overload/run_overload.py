#!/usr/bin/env python3
"""Runs RecordedLoad on PostgreSQL, Kafka and MinIO under faults, restores cuts, and checks them against the histories.

Run it as root, with `minio` on PATH and JAVA_HOME set. It uses its own network namespace, and needs nftables.
It exits with 0 if the product is right, 1 if a promise is broken, and 2 if the set-up fails. `--control` omits the faults.
"""

import argparse
import base64
import collections
import contextlib
import ctypes
import glob
import json
import os
import queue
import random
import re
import secrets
import shutil
import signal
import socket
import ssl
import subprocess
import sys
import threading
import time
import traceback
import urllib.error
import urllib.request
import uuid
from concurrent.futures import ThreadPoolExecutor
from datetime import datetime
from pathlib import Path

sys.dont_write_bytecode = True
from record_checker import Content, History

DEFAULTS = dict(
    seed=secrets.randbelow(10**6), duration_s=90, shard_count=3, has_replicas=1, broker_count=3, partition_count=64, idle_group_count=0, agent_count=2,
    process_count=2, thread_count=16, pause_ms=5, message_count=20, message_bytes=300, row_bytes=600, object_bytes=20000, batch_bytes=65536,
    large_per_mille=0, large_message_bytes=7_000_000, large_row_bytes=20_000_000, large_object_bytes=40_000_000, random_percent=40, compression="none",
    hot_key_count=2000, link_mbit_s=1400, restore_count=4, restore_job_count=2, recovery_timeout_s=90, retention="1d", new_base_wal_bytes=1 << 30,
    max_upload_s=900, listing_interval_s=10, slot_limit="10GB", disk_limit_bytes=0, transaction_replica_count=3, restore_at_s="",
    transaction_message_count=4, loses_region=0, repeats_restore=0, group_count=1, forbids_untracked=0, compacted_partition_count=0, state_bytes=8000,
    mix="insert:20,rollback:1,select:10,send:20,commit:3,abort:1,poll:4,offset:2,put:5,overwrite:2,get:3,delete:1,multipart:1,wait:1",
    faults="agent,agent,agent,agents,leader,standby,broker,primary,failover,minio,link",
    schedule="")  # Replaces the random faults: SECOND:ACTION:REGEX:DURATION_S,...
parser = argparse.ArgumentParser(description=__doc__)
parser.add_argument("--installation", type=Path, required=True, help="has ./crosscut and lib/")
parser.add_argument("--directory", type=Path, required=True, help="for the data; created and deleted")
parser.add_argument("--output", type=Path, required=True, help="for the logs")
parser.add_argument("--control", action="store_true")
for key, default in DEFAULTS.items():
    parser.add_argument("--" + key.replace("_", "-"), type=type(default), default=default)
options = parser.parse_args()
directory, library = options.directory, options.installation / "lib"
JAVA = Path(os.environ["JAVA_HOME"]) / "bin/java"
CLASSPATH = f"{library}/*:{library}/connectors/*:{directory}/classes"
POSTGRES = Path(max(glob.glob("/usr/lib/postgresql/*/bin")))
SCHEMA = "CREATE ROLE crosscut LOGIN REPLICATION IN ROLE pg_read_all_data; CREATE TABLE ledger (id text, payload bytea); CREATE TABLE hot (key int PRIMARY KEY, writer text)"
children, commands, group_ids, problems, samples = {}, {}, {}, [], []
failed_names = set()
generator = random.Random(options.seed)
shard_ports = [[5400 + 2 * index + offset for offset in range(1 + options.has_replicas)] for index in range(options.shard_count)]
primary_ports = [ports[0] for ports in shard_ports]
sources = [f"ledger{index}" for index in range(options.shard_count)] + ["bus", "objects"]
settings = {key: getattr(options, key) for key in DEFAULTS} | {
    "secret_key": secrets.token_hex(16), "kafka": ",".join(f"127.0.0.1:{6000 + index}" for index in range(options.broker_count)), "bucket": "objects",
    "endpoint": "http://127.0.0.1:7000", "databases": [",".join(f"127.0.0.1:{port}" for port in ports) for ports in shard_ports]}
HTTP = urllib.request.build_opener(urllib.request.ProxyHandler({}))


def log_message(text):
    print(f"{time.strftime('%T')} {time.time() % 1000:.1f} {text}", flush=True)


def run_command(arguments, **keywords):
    result = subprocess.run(list(map(str, arguments)), stdin=subprocess.DEVNULL, capture_output=True, text=True, cwd=directory, timeout=300, **keywords)
    if result.returncode != 0:
        raise RuntimeError(f"{str(arguments)[:160]} exited with {result.returncode}: {result.stdout[-500:]}{result.stderr[-1200:]}")
    return result.stdout


def wait_until(description, condition, timeout_s=120):
    deadline, last_error = time.monotonic() + timeout_s, None
    while time.monotonic() < deadline:
        try:
            if condition():
                return
        except (OSError, RuntimeError, ValueError) as error:
            last_error = error
        time.sleep(0.3)
    raise TimeoutError(f"timeout of {timeout_s} s until {description}; last error: {last_error}")


def start_process(name, arguments=None, **keywords):
    """Without `arguments`, restarts the process. Packet filters identify it by its group id."""
    arguments, keywords = commands[name] = (arguments, keywords) if arguments else commands[name]
    with (options.output / f"{name}.log").open("ab") as log:
        children[name] = subprocess.Popen(list(map(str, arguments)), cwd=directory, group=group_ids.setdefault(name, 63000 + len(group_ids)),
                                          **{"stdin": subprocess.DEVNULL, "stdout": log, "stderr": log, **keywords})
    return children[name]


def signal_process(name, signal_number):
    child = children[name]
    if child.poll() is None:
        worker_ids = Path(f"/proc/{child.pid}/task/{child.pid}/children").read_text().split() if "postgres" in name else []
        for process_id in [child.pid, *worker_ids]:
            with contextlib.suppress(ProcessLookupError):
                os.kill(int(process_id), signal_number)
    if signal_number == signal.SIGKILL:
        child.wait()


def stop_processes(pattern):
    for name in [name for name in list(children) if re.match(pattern, name)]:
        if "postgres" in name:
            signal_process(name, signal.SIGCONT)
            children[name].send_signal(signal.SIGQUIT)
            children[name].wait()
        signal_process(name, signal.SIGKILL)
        del children[name]


def run_tool(command, **overrides):
    return run_command([JAVA, "-Xmx1500m", "-Dorg.slf4j.simpleLogger.defaultLogLevel=warn", "-cp", CLASSPATH, "ServerTool", command, json.dumps(settings | overrides)])


def run_cli(*arguments):
    return run_command([options.installation / "crosscut", *arguments, "--config", directory / "crosscut.toml"])


def run_sql(port, statement):
    return run_command([POSTGRES / "psql", "-XAtq", "-h", "127.0.0.1", "-p", port, "-U", "postgres", "-c", statement]).strip()


def start_postgres(name, data_directory, port):
    start_process(name, [POSTGRES / "postgres", "-D", data_directory, f"--port={port}", "--listen_addresses=127.0.0.1", "--unix_socket_directories=",
                         f"--max_slot_wal_keep_size={options.slot_limit}", "--max_wal_size=256MB", f"--wal_keep_size={256 * options.has_replicas}MB", "--max_wal_senders=20"], user="postgres")


def start_replica(primary_port, port):
    data_directory = directory / f"postgres/{port}"
    shutil.rmtree(data_directory, ignore_errors=True)
    run_command([POSTGRES / "pg_basebackup", "-D", data_directory, "-h", "127.0.0.1", "-p", primary_port, "-U", "postgres", "--checkpoint=fast", "--no-sync",
                 "--write-recovery-conf"], user="postgres")
    start_postgres(f"postgres-{port}", data_directory, port)
    run_sql(primary_port, "ALTER SYSTEM SET synchronous_standby_names = 'walreceiver'")
    run_sql(primary_port, "SELECT pg_reload_conf()")
    wait_until("the replica is synchronous", lambda: run_sql(primary_port, "SELECT 1 FROM pg_stat_replication WHERE sync_state = 'sync'"))


def start_shard(ports):
    data_directory = directory / f"postgres/{ports[0]}"
    run_command([POSTGRES / "initdb", "-D", data_directory, "--username=postgres", "--data-checksums", "--no-sync", "--encoding=UTF8", "--locale=C"], user="postgres")
    start_postgres(f"postgres-{ports[0]}", data_directory, ports[0])
    wait_until("PostgreSQL serves", lambda: run_sql(ports[0], "SELECT 1"))
    run_sql(ports[0], SCHEMA)
    if options.has_replicas:
        start_replica(*ports)


def start_broker(name, first_port, index, count):
    properties_file = directory / f"{name}.properties"
    properties_file.write_text("".join(f"{key}={value}\n" for key, value in {
        "node.id": index, "process.roles": "broker,controller", "log.dirs": directory / name, "controller.listener.names": "CONTROLLER",
        "listeners": f"PLAINTEXT://127.0.0.1:{first_port + index},CONTROLLER://127.0.0.1:{first_port + 5 + index}",
        "controller.quorum.voters": ",".join(f"{other}@127.0.0.1:{first_port + 5 + other}" for other in range(count)),
        "auto.create.topics.enable": "false", "min.insync.replicas": min(count, 2), "offsets.topic.replication.factor": count, "offsets.topic.num.partitions": 8,
        "transaction.state.log.replication.factor": min(count, options.transaction_replica_count),
        "transaction.state.log.min.isr": min(count, 2, options.transaction_replica_count), "transaction.state.log.num.partitions": 4,
        "log.cleaner.backoff.ms": 1000, "broker.session.timeout.ms": 4000, "broker.heartbeat.interval.ms": 500, "leader.imbalance.check.interval.seconds": 10}.items()))
    command = [JAVA, "-Xmx1g", "-Dorg.slf4j.simpleLogger.defaultLogLevel=warn", "-cp", library / "kafka-broker/*"]
    cluster_id = base64.urlsafe_b64encode(b"\x10" + uuid.uuid5(uuid.NAMESPACE_OID, str(first_port)).bytes[1:]).decode().rstrip("=")
    run_command([*command, "kafka.tools.StorageTool", "format", "-t", cluster_id, "-c", properties_file])
    start_process(name, [*command, "kafka.Kafka", properties_file])
    wait_until(f"{name} listens", lambda: socket.create_connection(("127.0.0.1", first_port + index), 2).close() is None)


def start_minio(name, port, bucket):
    start_process(name, ["minio", "server", "--quiet", f"--address=127.0.0.1:{port}", directory / name], env={
        "PATH": os.environ["PATH"], "HOME": str(directory), "MINIO_ROOT_USER": "root", "MINIO_ROOT_PASSWORD": settings["secret_key"],
        "MINIO_BROWSER": "off", "MINIO_UPDATE": "off", "MINIO_CALLHOME_ENABLE": "off", "MINIO_CI_CD": "on", "AWS_EC2_METADATA_DISABLED": "true"})
    wait_until(f"{name} serves", lambda: HTTP.open(f"http://127.0.0.1:{port}/minio/health/cluster", timeout=2))
    run_tool("create-bucket", endpoint=f"http://127.0.0.1:{port}", bucket=bucket)


def format_tables(tables):
    return "".join(header + "\n" + "".join(f"{key} = {json.dumps(value)}\n" for key, value in table.items()) for header, table in tables)


def list_service_tables(kafka, endpoint, bucket):
    return [("[[kafka]]", {"name": "bus", "bootstrap_servers": kafka.split(","), "topics": ["settlement", "state"], "max_partitions": max(128, options.partition_count + options.compacted_partition_count + 1)}),
            ("[[s3]]", {"name": "objects", "host": "127.0.0.1", "bucket": bucket, "endpoints": [endpoint], "region": "us-east-1", "credentials_file": "credentials",
                        "journal_servers": settings["kafka"].split(","), "max_upload_s": options.max_upload_s, "listing_interval_s": options.listing_interval_s})]


def start_backup():
    nodes = [("coordinator", {"name": f"coordinator-{index}", "address": f"127.0.0.1:{8000 + index}"}) for index in range(3)]
    nodes += [("standby", {"name": f"standby-{index}", "address": f"127.0.0.1:{8010 + index}", "link_address": f"127.0.0.1:{8020 + index}",
                           "wait_address": f"127.0.0.1:{8030 + index}", "group": 1 + index // 3} | ({"disk_limit_bytes": options.disk_limit_bytes} if options.disk_limit_bytes else {}))
              for index in range(3 * options.group_count)]
    nodes += [("agent", {"name": f"agent-{source}{suffix}", "source": source, "group": 1 + sources.index(source) % options.group_count})
              for suffix in ["", ".b", ".c"][:options.agent_count] for source in sources]
    tables = [("", {"cluster_id": str(uuid.uuid4()), "control_directory": "control", "retention": options.retention}),
              *list_service_tables(settings["kafka"], settings["endpoint"], "objects"),
              ("[link]", {"name": "link", "control_address": "127.0.0.1:8040", "rtt_ms": 80, "mbit_s": options.link_mbit_s})]
    tables += [("[[postgres]]", {"name": f"ledger{index}", "host": "127.0.0.1", "user": "crosscut", "addresses": addresses.split(","), "ssl_mode": "disable",
                                 "spool_directory": f"spool/{index}", "new_base_wal_bytes": options.new_base_wal_bytes}) for index, addresses in enumerate(settings["databases"])]
    tables += [(f"[[{role}]]", node | {"data_directory": f"data/{node['name']}", "http_address": f"127.0.0.1:{9000 + 2 * index}"}) for index, (role, node) in enumerate(nodes)]
    (directory / "credentials").write_text(f"[default]\naws_access_key_id = root\naws_secret_access_key = {settings['secret_key']}\n")
    (directory / "crosscut.toml").write_text(format_tables(tables))
    run_cli("certificates", "issue")
    for role, node in [("link", {"name": "link"}), *nodes]:
        start_process(node["name"], [options.installation / "crosscut", role, "--name", node["name"], "--config", "crosscut.toml"])
    wait_until("the backup is fresh", lambda: (read_status().get("age_ms") or 1e9) < 2000)


def read_status():
    for index in random.sample(range(3), 3):
        with contextlib.suppress(OSError, ValueError):
            return json.load(HTTP.open(f"http://127.0.0.1:{9006 + 2 * index}/status.json?history_s=0", timeout=1))["status"]
    return {}


def record_status(is_finished):
    """Also restarts a node that exits by itself, as a service manager would."""
    next_report_s = 0
    while not is_finished.wait(0.1):
        start_s, status = time.time(), read_status()
        if status.get("age_ms") is not None:
            samples.append((start_s, status["saved_epoch"], status["age_ms"] / 1000))
        if status and start_s > next_report_s:
            next_report_s = start_s + 5
            with (options.output / "status.jsonl").open("a") as file:
                print(json.dumps({"time": time.strftime("%T")} | status), file=file)
            log_message(f"  {status['state']} cut {status['saved_epoch']} age {status['age_ms']} link {(status['link'].get('sent_bytes_per_s') or 0) / 1e6:.0f} MB/s"
                        f" {[each['source'] for each in status['seeding']] or ''} {str(status['blocking_streams'][:1] or '')[:150]}")
        for name, child in list(children.items()):
            if re.match("agent|standby|coordinator|link", name) and name not in failed_names and children.get(name) is child and child.poll() is not None:
                problems.append(f"{name} exited with {child.returncode}: {(options.output / f'{name}.log').read_text()[-200:]}")
                log_message(problems[-1])
                start_process(name)


def request_waits(tokens, verdicts, confirmed_epochs):
    context = ssl.create_default_context(cafile=next(directory.rglob("trust.pem")))
    opener = urllib.request.build_opener(urllib.request.ProxyHandler({}), urllib.request.HTTPSHandler(context=context))
    while True:
        wait_id, token = tokens.get().decode().split()
        for _ in range(60):
            try:
                with opener.open(f"https://127.0.0.1:{8030 + random.randrange(3)}/v1/wait?token={token}", timeout=5) as reply:
                    confirmed_epochs[wait_id], verdict = int(reply.headers["Crosscut-Epoch"]), "200"
            except urllib.error.HTTPError as error:
                verdict = f"{error.code} {error.read().decode()[:200]}"
            except Exception:
                verdict = "503"
                time.sleep(0.2)
            if not verdict.startswith("503"):
                break
        verdicts[re.sub(r"\d{3,}(?<!^...)", "N", verdict)] += 1
        if verdict != "200":
            with (options.output / "waits.txt").open("a") as file:
                print(time.strftime("%T"), wait_id, verdict.strip(), token, file=file)


def apply_fault(action, names, duration_s):
    log_message(f"{action} {names} for {duration_s} s")
    failed_names.update(names)
    table = f"ip fault{secrets.token_hex(4)}"
    for name in names:
        if action == "isolate":
            run_command(["nft", f"add table {table}; add chain {table} output {{ type filter hook output priority 0; }}; add rule {table} output meta skgid {group_ids[name]} drop"])
        else:
            signal_process(name, signal.SIGSTOP if action == "pause" else signal.SIGKILL)
        if action == "wipe":
            shutil.rmtree(directory / "data" / name, ignore_errors=True)
    time.sleep(duration_s)
    if action == "isolate":
        run_command(["nft", f"delete table {table}"])
    else:
        for name in names:
            signal_process(name, signal.SIGCONT) if action == "pause" else start_process(name)
    failed_names.difference_update(names)


def inject_random_fault():
    fault, source, shard = generator.choice(options.faults.split(",")), generator.choice(sources + ["bus", "objects"]), generator.randrange(options.shard_count)
    action, duration_s = generator.choice(["kill", "pause", "isolate"]), generator.choice([0.3, 1, 3, 6])
    states = {node["name"]: node["state"] for node in read_status().get("nodes", [])}
    agents = [name for name in children if re.fullmatch(rf"agent-{source}(\..)?", name)]
    if fault == "failover":
        # Two failovers between two cuts are a documented divergence.
        if not samples or samples[-1][0] - samples[-1][2] < failover_times.get(shard, 0):
            return
        old_port = primary_ports[shard]
        primary_ports[shard] = old_port ^ 1
        log_message(f"failover of ledger{shard}")
        signal_process(f"postgres-{old_port}", signal.SIGKILL)
        wait_until("the replica is promoted", lambda: run_sql(old_port ^ 1, "SELECT pg_promote()"))
        start_replica(old_port ^ 1, old_port)
        failover_times[shard] = time.time()
    elif fault == "disk":
        # Only one standby or coordinator may lack its data at a time.
        if all(state in ("up", "leader", "follower") for name, state in states.items() if not name.startswith("agent")) and states:
            apply_fault("wipe", [f"{generator.choice(['standby', 'standby', 'coordinator'])}-{generator.randrange(3)}"], duration_s)
            time.sleep(4)
    elif fault == "move":
        group = generator.randint(1, options.group_count)
        (edited_file := directory / "edited.toml").write_text(re.sub(rf'(source = "{source}"\ngroup = )\d+', rf"\g<1>{group}", (directory / "crosscut.toml").read_text()))
        edited_file.replace(directory / "crosscut.toml")
        try:
            log_message(f"move {source} to group {group}: {run_cli('topology', 'apply')[:200]!r}")
        except RuntimeError as error:
            log_message(f"move {source} to group {group}: {str(error)[-300:]!r}")
    elif fault == "reseed":
        log_message(f"reseed {source}")
        with contextlib.suppress(RuntimeError):
            run_cli("reseed", "--source", source)
    else:
        names = {"agent": [max(agents, key=lambda name: states.get(name) == "shipping")], "agents": agents, "absence": agents,
                 "leader": [max((f"coordinator-{index}" for index in range(3)), key=lambda name: states.get(name) == "leader")],
                 "coordinators": [f"coordinator-{index}" for index in range(3)], "standbys": [f"standby-{index}" for index in generator.sample(range(3), 2)],
                 "standby": [f"standby-{generator.randrange(3 * options.group_count)}"], "broker": [f"kafka-{generator.randrange(options.broker_count)}"],
                 "primary": [f"postgres-{primary_ports[shard]}"], "replica": [f"postgres-{primary_ports[shard] ^ 1}"], "minio": ["minio"], "link": ["link"]}[fault]
        apply_fault("wipe" if fault == "agent" and generator.random() < 0.2 else action, names, {"absence": 36, "link": 3 * duration_s}.get(fault, duration_s))


failover_times = {}


def restore_cut(epoch, job_index):
    prefix, kafka_port, minio_port = f"restored{job_index}", 10000 + 10 * job_index, 11000 + job_index
    overrides = {"kafka": f"127.0.0.1:{kafka_port}", "endpoint": f"http://127.0.0.1:{minio_port}", "bucket": "restored"}
    try:
        with ThreadPoolExecutor() as executor:
            broker = executor.submit(start_broker, f"{prefix}-kafka", kafka_port, 0, 1)
            start_minio(f"{prefix}-minio", minio_port, "restored")
            broker.result()
            (directory / f"{prefix}.toml").write_text(format_tables(list_service_tables(**overrides)))
            report = json.loads(run_cli("restore", "--cut", epoch, "--output", f"{prefix}-files", "--destination", f"{prefix}.toml", "--accept-flagged", "--json"))
            scans = [executor.submit(run_tool, command, **overrides) for command in ("scan-kafka", "scan-s3")]
            run_command(["chown", "-R", "postgres:", f"{prefix}-files"])
            ports = [12000 + 50 * job_index + index for index in range(options.shard_count)]
            for index, port in enumerate(ports):
                start_postgres(f"{prefix}-postgres-{index}", directory / f"{prefix}-files/ledger{index}", port)
            for port in ports:
                wait_until(f"the copy on port {port} is a primary", lambda: run_sql(port, "SELECT pg_is_in_recovery()") == "f")
            return report, (run_tool("scan-postgres", databases=[f"127.0.0.1:{port}" for port in ports]) + "".join(scan.result() for scan in scans)).splitlines()
    finally:
        stop_processes(prefix + "-")
        for path in directory.glob(f"{prefix}-*/"):
            shutil.rmtree(path)


def check_restores(epochs, confirmed_epochs):
    history, previous = History(directory), None
    counts = collections.Counter((each.kind, each.is_acknowledged) for each in history.requests.values())
    log_message(f"{len(history.requests)} requests: " + ", ".join(f"{kind} {counts[kind, True]}+{counts[kind, False]}" for kind in sorted({kind for kind, _ in counts})))
    with ThreadPoolExecutor(options.restore_job_count) as executor:
        for epoch, future in [(epoch, executor.submit(restore_cut, epoch, index)) for index, epoch in enumerate(epochs)]:
            try:
                report, lines = future.result()
            except (RuntimeError, TimeoutError) as error:
                problems.append(f"restore of cut {epoch}: {error}")
                continue
            content = Content(lines)
            # The endpoint serves a status that can be 250 ms old.
            claimed_s = max((start_s - age_s - 0.25 for start_s, saved_epoch, age_s in samples if saved_epoch <= epoch), default=0)
            ended_s = datetime.fromisoformat(report["ended_at"]).timestamp()
            violations = history.find_violations(content, ended_s, claimed_s, [key for key, value in list(confirmed_epochs.items()) if value <= epoch])
            if previous:
                violations += [f"vanished: {key}" for key, mask in previous[1].masks.items() if content.masks.get(key, 0) & mask != mask]
                if previous[0] == epoch and vars(previous[1]) != vars(content):
                    violations.append("two restores differ")
            previous = epoch, content
            log_message(f"cut {epoch} of {ended_s % 1000:.2f}: {report['bytes'] / 1e6:.0f} MB, {len(lines)} items, flagged {report['flagged']}, last untracked {report['last_untracked_epoch']},"
                        f" violations {dict(collections.Counter(each.split(':')[0] for each in violations))} {violations[:3]}")
            if violations:
                (options.output / f"violations-{epoch}.txt").write_text("\n".join(violations[:3000]))
                problems.append(f"cut {epoch} has {len(violations)} violations")
    if previous and len(previous[1].masks) > 500:
        previous[1].masks = {key: mask for key, mask in previous[1].masks.items() if not key.endswith("00")}
        if not history.find_violations(previous[1], ended_s, 0, []):
            raise RuntimeError("the checker accepts a cut without every hundredth request")


def run_test():
    log_message(" ".join(sys.argv[1:]) + f" seed {options.seed}")
    run_command([JAVA.with_name("javac"), "-cp", CLASSPATH, "-d", "classes", *Path(__file__).resolve().parent.glob("*.java")])
    (directory / "postgres").mkdir()
    shutil.chown(directory / "postgres", "postgres")
    with ThreadPoolExecutor(12) as executor:
        tasks = [executor.submit(start_broker, f"kafka-{index}", 6000, index, options.broker_count) for index in range(options.broker_count)]
        for task in [*tasks, executor.submit(start_minio, "minio", 7000, "objects"), *[executor.submit(start_shard, ports) for ports in shard_ports]]:
            task.result()
    run_tool("create-topics")
    if options.idle_group_count:
        run_tool("create-groups")
    start_backup()
    tokens, verdicts, confirmed_epochs, is_finished = queue.Queue(4), collections.Counter(), {}, threading.Event()

    def forward_tokens(load):
        for line in load.stdout:
            with contextlib.suppress(queue.Full):
                tokens.put_nowait(line)

    loads = [start_process(f"load-{index}", [JAVA, "-Xmx2g", "-Dorg.slf4j.simpleLogger.defaultLogLevel=error", "-cp", CLASSPATH, "RecordedLoad", json.dumps(settings), index],
                           stdin=subprocess.PIPE, stdout=subprocess.PIPE) for index in range(options.process_count)]
    for target, *arguments in [(record_status, is_finished), *[(forward_tokens, load) for load in loads], *[(request_waits, tokens, verdicts, confirmed_epochs)] * 12]:
        threading.Thread(target=target, args=arguments, daemon=True).start()
    start_s, timers, held_epochs = time.time(), [], set()
    for second, action, pattern, duration_s in (entry.split(":") for entry in options.schedule.split(",") if entry and not options.control):
        timers.append(threading.Timer(float(second), apply_fault, (action, [name for name in children if re.fullmatch(pattern, name)], float(duration_s))))
        timers[-1].start()
    time.sleep(6)
    while time.time() < start_s + options.duration_s:
        if not options.control and not options.schedule:
            inject_random_fault()
        time.sleep(generator.uniform(0.5, 4))
        if options.retention != "1d" and generator.random() < 0.3:
            with contextlib.suppress(RuntimeError):
                run_cli("cuts", "hold", (epoch := samples[-1][1]))
                held_epochs.add(epoch)
    for timer in timers:
        timer.join()
    lost_standby = f"standby-{generator.randrange(3)}"
    if options.loses_region:
        log_message(f"the primary region and {lost_standby} fail")
        failed_names.update(children)
        for name in [name for name in children if re.match(f"link|{lost_standby}", name)]:
            signal_process(name, signal.SIGKILL)
    for load in loads:
        load.stdin.close()
    for load in loads:
        load.wait()
    end_s = time.time()
    log_message("the load has ended")
    try:
        wait_until("a cut has the whole load", lambda: options.loses_region or samples[-1][0] - samples[-1][2] > end_s + 1, options.recovery_timeout_s)
        log_message(f"recovered after {time.time() - end_s:.0f} s")
    except TimeoutError as error:
        problems.append(str(error))
        log_message(run_command(["sh", "-c", f"{options.installation}/crosscut status --config crosscut.toml; true"]))
        for name in [name for name in children if re.match("agent-(bus|objects|ledger0)|coordinator", name)]:
            signal_process(name, signal.SIGQUIT)
    time.sleep(1)
    status = read_status()
    is_finished.set()
    (options.output / "final-status.txt").write_text(run_command(["sh", "-c", "".join(
        f"{options.installation}/crosscut {command} --config crosscut.toml 2>&1; " for command in ("status", "doctor")) + "true"]))
    last_announced_epoch = max([epoch for _, epoch, _ in samples] + list(confirmed_epochs.values()))
    cuts = json.loads(run_cli("cuts", "list", "--limit", 10000, "--json"))
    (options.output / "cuts.json").write_text(json.dumps(cuts))
    log_message(f"{status['state']} {status['restorable']} {status['untracked']}\nwaits {dict(verdicts)}; greatest age {max(age_s for _, _, age_s in samples)} s")
    if any(cut["flagged"] for cut in cuts["cuts"]) or status["restorable"].get("alerts") or any(source["diverged"] for source in status["sources"]):
        problems.append("a flag, alert or divergence without a loss")
    # Each seeding counts as one untracked write.
    if options.forbids_untracked and any(count > 1 for count in status["untracked"]["write_counts"].values()):
        problems.append(f"tracked writes count as untracked: {status['untracked']['write_counts']}")
    listed_epochs = {cut["epoch"] for cut in cuts["cuts"]}
    announced_epochs = {epoch for _, epoch, _ in samples} | set(confirmed_epochs.values())
    if absent := {epoch for epoch in announced_epochs - listed_epochs if max(cuts["oldest_epoch"], cuts["floor_epoch"]) <= epoch <= last_announced_epoch}:
        problems.append(f"announced cuts are not listed: {sorted(absent)[:9]}")
    time.sleep(0.3)
    stop_processes("agent|coordinator|postgres|kafka|minio|link|load")
    stop_processes(lost_standby)
    for path in [directory / "postgres", directory / "minio", *directory.glob("kafka-*/")]:
        shutil.rmtree(path)
    # Prefers the cuts before and after the longest pauses between two cuts, and those of the greatest ages.
    ordered = sorted((cut["epoch"], datetime.fromisoformat(cut["ended_at"]).timestamp()) for cut in cuts["cuts"])
    pauses = sorted(zip(ordered, ordered[1:]), key=lambda pair: pair[0][1] - pair[1][1])[:options.restore_count]
    candidates = {cut[0] for pair in pauses for cut in pair} | ({epoch for _, epoch, _ in sorted(samples, key=lambda each: -each[2])[:30]} & listed_epochs)
    candidates = candidates if options.retention == "1d" else held_epochs
    gap_ends = [gap["last"] + 1 for gap in cuts["gaps"] if gap["last"] + 1 in listed_epochs and options.retention == "1d"][-2:]
    if options.restore_at_s:
        candidates = {min(ordered, key=lambda cut: abs(cut[1] - start_s - float(second)))[0] for second in options.restore_at_s.split(",")}
    if options.restore_count:
        check_restores(sorted(gap_ends + generator.sample(sorted(candidates), min(len(candidates), max(0, options.restore_count - 1 - len(gap_ends))))) + [cuts["newest_epoch"]] * (1 + options.repeats_restore), confirmed_epochs)


if ctypes.CDLL(None, use_errno=True).unshare(0x40000000) != 0:
    print("SET-UP FAILED: unshare(CLONE_NEWNET)")
    sys.exit(2)
directory.mkdir(parents=True)
options.output.mkdir(parents=True, exist_ok=True)
os.environ.update(AWS_EC2_METADATA_DISABLED="true", AWS_CONFIG_FILE=os.devnull, AWS_SHARED_CREDENTIALS_FILE=os.devnull, CROSSCUT_STARTUP_CACHE="off",
                  CROSSCUT_JAVA_OPTIONS=f"-Djava.io.tmpdir={directory} -Dorg.slf4j.simpleLogger.showDateTime=true {os.environ.get('CROSSCUT_JAVA_OPTIONS', '')}")
signal.signal(signal.SIGTERM, lambda *_: sys.exit(2))
exit_code = 2
try:
    run_command(["ip", "link", "set", "lo", "up"])
    run_test()
    exit_code = int(bool(problems))
except Exception:
    traceback.print_exc()
finally:
    failed_names.update(children)
    stop_processes("")
    shutil.rmtree(directory, ignore_errors=True)
    log_message(f"exit {exit_code}; {len(problems)} problems {problems[:8]}")
    os._exit(exit_code)
