#!/usr/bin/env python3
"""The agent knows only a leader that is the sole in-sync replica, and that loses its controller (KB1302).

Another broker then replaces it, and acknowledges records. The age must show that no cut has them.
"""

import contextlib
import json
import os
import socket
import sys
import threading
import time
from typing import Any

sys.path.insert(1, os.environ["CROSSCUT_REPRO"] + "/kafka")
from kafka_harness import Backup, ClientShell, Environment, KafkaCluster, log, run_script, wait_until


class ControllerProxy:
    """Forwards the brokers' connections to the controller. It recognizes broker 0 by the client id of its requests."""

    def __init__(self, port: int, target_port: int) -> None:
        self._listener = socket.create_server(("127.0.0.1", port))
        self._target_port = target_port
        self._first_broker_sockets: list[socket.socket] = []
        self._is_isolated = False
        threading.Thread(target=self._accept_connections, daemon=True).start()

    def isolate_first_broker(self) -> None:
        self._is_isolated = True
        for connection in self._first_broker_sockets:
            with contextlib.suppress(OSError):
                connection.shutdown(socket.SHUT_RDWR)

    def _accept_connections(self) -> None:
        while True:
            threading.Thread(target=self._forward_connection, args=(self._listener.accept()[0],), daemon=True).start()

    def _forward_connection(self, source: socket.socket) -> None:
        with contextlib.suppress(OSError), source, socket.create_connection(("127.0.0.1", self._target_port)) as target:
            header = source.recv(14, socket.MSG_WAITALL)
            client_id = source.recv(int.from_bytes(header[12:], "big"), socket.MSG_WAITALL)
            if client_id in (b"0", b"raft-client-0"):
                self._first_broker_sockets.append(source)
                if self._is_isolated:
                    return
            target.sendall(header + client_id)
            threading.Thread(target=self._copy_bytes, args=(target, source), daemon=True).start()
            self._copy_bytes(source, target)

    @staticmethod
    def _copy_bytes(source: socket.socket, target: socket.socket) -> None:
        with contextlib.suppress(OSError):
            while data := source.recv(65536):
                target.sendall(data)
            target.shutdown(socket.SHUT_RDWR)


def find_violations(environment: Environment) -> list[str]:
    proxy_port = environment.allocate_port()

    def get_node_settings(node_id: int, ports: list[int]) -> dict[str, Any]:
        listener = f"PLAINTEXT://127.0.0.1:{ports[node_id]}"
        controller = {"advertised.listeners": f"{listener},CONTROLLER://127.0.0.1:{proxy_port}"}
        broker_only = {"process.roles": "broker", "listeners": listener}
        return {"controller.quorum.voters": f"2@127.0.0.1:{proxy_port}", **(controller if node_id == 2 else broker_only)}

    client = ClientShell(environment)
    production = KafkaCluster(environment, "production", 3, get_node_settings=get_node_settings)
    proxy = ControllerProxy(proxy_port, production.ports[2] + 1)
    production.wait_until_ready(client)
    controller = production.addresses[2]
    client.call("create_topic", cluster=production, topic="payments", settings={"min.insync.replicas": "1"})
    client.call("reassign_partition", cluster=production, topic="payments", replicas=[0, 1])

    def describe_partition() -> dict[str, Any]:
        client.call("close_admins")
        return client.call("describe_partitions", cluster=controller, topic="payments")[0]

    wait_until("two replicas remain", lambda: sorted(describe_partition()["isr"]) == [0, 1])
    production.stop_broker(1)
    wait_until("broker 0 leads alone", lambda: describe_partition() == {"leader": 0, "isr": [0]})
    table = production.format_table("bus", ["payments"]).replace(json.dumps(production.addresses), json.dumps(production.addresses[:1]))
    backup = Backup(environment, table)
    backup.start_nodes()
    backup.wait_for_new_epoch()
    ages = []
    for _ in range(50):
        ages.append(backup.get_status()["age_ms"])
        time.sleep(0.1)
    log(f"with one in-sync replica, the age is at most {max(ages)} ms")
    proxy.isolate_first_broker()
    wait_until("broker 0 is fenced", lambda: describe_partition()["leader"] == -1)
    client.call("set_settings", cluster=controller, topic="payments", settings={"unclean.leader.election.enable": "true"})
    production.start_broker(1)
    wait_until("broker 1 leads", lambda: describe_partition()["leader"] == 1)
    client.call("open_producer", name="after", cluster=controller)
    client.call("send", name="after", topic="payments", value="after-%d", count=100)
    time.sleep(5)
    age_ms = backup.get_status()["age_ms"]
    log(backup.run_command("status").stdout)
    return [f"the age is {age_ms} ms, and no cut has the records of 5 s ago"] if age_ms < 5000 else []


run_script(find_violations)
