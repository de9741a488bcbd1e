#!/usr/bin/env python3
"""Uploads bursts at the size limits of inline values and the spool, and compares a restored cut with the bucket.

The agent's temporary directory has 24 MB, and it has two endpoints, whose proxies stall in turn. It is paused during
each burst, and killed once. The control has no faults.
"""

import contextlib
import hashlib
import random
import signal
import socket
import threading
import time
from concurrent.futures import ThreadPoolExecutor

from connector_support import BUCKET, Cluster, Environment, ProductError, SetupError, log_message, run_command, run_scenario

from crosscut.s3 import S3Tracker

MIB = 1 << 20
BURSTS = [[MIB] * 400, [MIB + 1] * 60 + [7 * MIB, 30 * MIB, 16 * MIB - 60, 16 * MIB] * 2, [100] * 3000]


def start_proxy(port: int, server_port: int, is_open: threading.Event) -> None:
    def copy_bytes(source: socket.socket, destination: socket.socket) -> None:
        with contextlib.suppress(OSError):
            while data := source.recv(1 << 18):
                is_open.wait()
                destination.sendall(data)
        with contextlib.suppress(OSError):
            destination.shutdown(socket.SHUT_RDWR)

    def accept_connections() -> None:
        while True:
            client, server = listener.accept()[0], socket.create_connection(("127.0.0.1", server_port))
            for pair in ((client, server), (server, client)):
                pair[0].setsockopt(socket.IPPROTO_TCP, socket.TCP_NODELAY, 1)
                threading.Thread(target=copy_bytes, args=pair, daemon=True).start()

    listener = socket.create_server(("127.0.0.1", port), backlog=512)
    is_open.set()
    threading.Thread(target=accept_connections, daemon=True).start()


def check_bursts(environment: Environment, has_faults: bool) -> None:
    cluster = Cluster(environment, ("objects",))
    ports, gates = [environment.reserve_port() for _ in range(2)], [threading.Event() for _ in range(2)]
    for port, gate in zip(ports, gates):
        start_proxy(port, cluster.s3.port, gate)
    endpoint, cluster.s3.endpoint = cluster.s3.endpoint, '", "'.join(f"http://127.0.0.1:{port}" for port in ports)
    cluster.start_backup()
    cluster.s3.endpoint = endpoint
    agent, small_directory = environment.processes["agent-objects"], environment.directory / "small"
    small_directory.mkdir()
    run_command(["mount", "-t", "tmpfs", "-o", "size=24m", "none", small_directory])
    environment.callback(run_command, ["umount", "--lazy", small_directory])
    agent.stop_process()
    agent.options["env"]["CROSSCUT_JAVA_OPTIONS"] += f" -Djava.io.tmpdir={small_directory}"
    agent.start_process()
    s3 = environment.enter_context(S3Tracker(cluster.kafka_settings, [BUCKET])).track_client(cluster.create_s3_client())
    digests_by_key = {}

    def put_object(key: str, size: int) -> None:
        content = random.randbytes(size)
        s3.put_object(Bucket=BUCKET, Key=key, Body=content)
        digests_by_key[key] = hashlib.md5(content).digest()

    def stall_proxies() -> None:
        while has_faults:
            for gate in gates:
                gate.clear()
                time.sleep(0.4)
                gate.set()
                time.sleep(0.3)

    threading.Thread(target=stall_proxies, daemon=True).start()
    for number, sizes in enumerate(BURSTS):
        cluster.wait_for_new_cut()
        if has_faults:
            cluster.signal_process("agent-objects", signal.SIGSTOP)
        with ThreadPoolExecutor(4) as executor:
            list(executor.map(put_object, [f"{number}/{index % 16}/{index}" for index in range(len(sizes))], sizes))
        cluster.signal_process("agent-objects", signal.SIGCONT)
        if has_faults and number == 1:
            time.sleep(3)
            agent.stop_process()
            agent.start_process()
        start_s = time.monotonic()
        try:
            epoch = cluster.wait_for_new_cut(150)
        except SetupError as error:
            raise ProductError(f"no cut after burst {number}: {error}") from None
        log_message(f"burst {number}: cut {epoch} after {time.monotonic() - start_s:.0f} s")
    print(*[line[:250] for line in agent.read_log().splitlines() if " ERROR " in line or " WARN " in line][:20], sep="\n")
    with cluster.open_restored_cut(epoch) as cut:
        actual = {key: hashlib.md5(cluster.s3.send_request("GET", f"{cut.bucket}/{key}")[2]).digest() for key in cluster.s3.list_keys(cut.bucket)}
    if actual != digests_by_key:
        raise ProductError(f"{len(actual.items() ^ digests_by_key.items())} differences")


run_scenario(check_bursts)
