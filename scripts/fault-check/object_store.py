"""A MinIO server for the scenarios, and a proxy that makes it fail."""

import contextlib
import glob
import os
import socket
import threading
import time
from pathlib import Path
from typing import Any

import boto3
from botocore.config import Config

from cluster import Cluster, wait_until

ACCESS_KEY, SECRET_KEY = "root", "fault-check-secret"
SERVER_CACHE = os.environ.get("CROSSCUT_SERVER_CACHE", "/var/cache/crosscut/servers")


def create_s3_client(port: int, secret_key: str = SECRET_KEY) -> Any:
    return boto3.session.Session().client(
        "s3",
        endpoint_url=f"http://127.0.0.1:{port}",
        region_name="us-east-1",
        aws_access_key_id=ACCESS_KEY,
        aws_secret_access_key=secret_key,
        config=Config(proxies={}, read_timeout=30, retries={"total_max_attempts": 1}),
    )


def start_minio(cluster: Cluster, port: int) -> Path:
    """Returns its credentials file. `local up --services real` installs the program."""
    program = next(iter(glob.glob(f"{SERVER_CACHE}/minio*/bin/minio")), "minio")
    settings = {"MINIO_ROOT_USER": ACCESS_KEY, "MINIO_ROOT_PASSWORD": SECRET_KEY}
    cluster.start_program(
        "minio",
        *(program, "server", "--quiet", f"--address=127.0.0.1:{port}"),
        *(f"--certs-dir={cluster.directory}/minio-certificates", cluster.directory / "minio"),
        env=os.environ | settings | {"MINIO_UPDATE": "off", "MINIO_BROWSER": "off"},
    )

    def is_ready() -> bool:
        with contextlib.suppress(Exception):
            return "Buckets" in create_s3_client(port).list_buckets()
        return False

    wait_until("answer from MinIO", is_ready)
    path = cluster.directory / "minio.credentials"
    path.write_text(
        f"[default]\naws_access_key_id = {ACCESS_KEY}\naws_secret_access_key = {SECRET_KEY}\n"
    )
    return path


class FaultyProxy:
    """Relays TCP. The mode is `intact`, `down`, `silent`, `wrong_bytes` or `lost_replies`."""

    def __init__(self, port: int, server_port: int) -> None:
        self.mode = "intact"
        self.fault_count = 0
        self._server_port = server_port
        self._listener = socket.create_server(("127.0.0.1", port))
        threading.Thread(target=self._accept_connections, daemon=True).start()

    def _accept_connections(self) -> None:
        while True:
            client = self._listener.accept()[0]
            server = socket.create_connection(("127.0.0.1", self._server_port))
            for arguments in ((client, server, False), (server, client, True)):
                threading.Thread(target=self._forward_bytes, args=arguments, daemon=True).start()

    def _forward_bytes(self, source: socket.socket, target: socket.socket, is_reply: bool) -> None:
        with source, contextlib.suppress(OSError):
            while data := bytearray(source.recv(1 << 20)):
                while self.mode == "silent":
                    time.sleep(0.1)
                is_write_reply = is_reply and b"Content-Length: 0\r\n" in data and b" 200 " in data
                if self.mode == "down" or (self.mode == "lost_replies" and is_write_reply):
                    self.fault_count += 1
                    break
                if self.mode == "wrong_bytes" and is_reply and len(data) > 30_000:
                    self.fault_count += 1
                    data[-1000] ^= 1
                target.sendall(data)
        with contextlib.suppress(OSError):
            target.shutdown(socket.SHUT_RDWR)
