"""Shared code of the checks in this directory. It extends the standby harness of the shared reproductions."""
import contextlib
import glob
import json
import os
import shutil
import subprocess
import sys
import time
from collections import defaultdict
from pathlib import Path
from typing import Any

sys.dont_write_bytecode = True
sys.path.insert(0, str(Path(os.environ.get("CROSSCUT_REPRO", "../shared/repro")).absolute() / "standby"))

from standby_support import MB, StandbyCluster, describe_status, print_progress, run_check
from fault_harness import (LAUNCHER, CommandResult, FaultDetected, JsonObject, find_node_table, flip_bit, list_files,
                           require_setup, run_setup_command, wait_until)

ACCESS_KEY, SECRET_KEY = "root", "archive-check-secret"
SERVER_CACHE = os.environ.get("CROSSCUT_SERVER_CACHE", "/var/cache/crosscut/servers")


def configure_archive(cluster: StandbyCluster, **settings: Any) -> None:
    """Sets [archive] with a new key. Without `url`, the archive is the directory `archive` of the cluster."""
    key_path = cluster.directory / "archive.key"
    if not key_path.exists():
        run_setup_command(LAUNCHER, "archive", "create-key", key_path)
    location = {} if "url" in settings else {"directory": str(cluster.directory / "archive")}
    cluster.config["archive"] = location | {"key_file": str(key_path)} | settings


def list_archive_options(cluster: StandbyCluster) -> list[str]:
    archive = cluster.config["archive"]
    options = ["--archive", archive.get("url") or archive["directory"], "--archive-key", archive["key_file"]]
    return options + (["--archive-credentials", archive["credentials_file"]] if "url" in archive else [])


def run_without_nodes(cluster: StandbyCluster, *arguments: str | Path) -> CommandResult:
    return cluster._run_launcher(*arguments, *list_archive_options(cluster), "--json")


def set_disk_limit(cluster: StandbyCluster, limit_bytes: int) -> None:
    for name in cluster.standbys:
        find_node_table(cluster.config, name)["disk_limit_bytes"] = limit_bytes


def get_retention(cluster: StandbyCluster) -> JsonObject:
    return cluster.get_status().get("retention") or {}


def get_archive_status(cluster: StandbyCluster) -> JsonObject:
    return get_retention(cluster).get("archive") or {}


def get_archived_epoch(cluster: StandbyCluster) -> int:
    return int(get_archive_status(cluster).get("last_epoch") or 0)


def get_saved_epoch(cluster: StandbyCluster) -> int:
    return int(cluster.get_status().get("saved_epoch") or 0)


def wait_until_archived(cluster: StandbyCluster, timeout_s: float) -> bool:
    """Returns whether a cut that is saved after this call reaches the archive within timeout_s."""
    epoch = get_saved_epoch(cluster)
    return epoch > 0 and wait_until(lambda: get_archived_epoch(cluster) > epoch, timeout_s, 1)


def require_success(result: CommandResult, description: str) -> JsonObject:
    require_setup(result.exit_code == 0, f"{description} exited {result.exit_code}: {result.stderr[-600:]}")
    return result.parse_json()


def start_minio(cluster: StandbyCluster) -> tuple[Any, str, str]:
    """Starts a MinIO server, and returns a client, its endpoint and the path of a credentials file."""
    import boto3
    from botocore.config import Config

    address = cluster.allocate_address()
    program = shutil.which("minio") or next(iter(glob.glob(f"{SERVER_CACHE}/minio*/bin/minio")), "minio")
    cluster._spawn_process("minio", [
        "env", f"MINIO_ROOT_USER={ACCESS_KEY}", f"MINIO_ROOT_PASSWORD={SECRET_KEY}", "MINIO_UPDATE=off",
        "MINIO_BROWSER=off", program, "server", "--quiet", f"--address={address}",
        f"--certs-dir={cluster.directory}/minio-certificates", cluster.directory / "minio"])
    client = boto3.session.Session().client(
        "s3", endpoint_url=f"http://{address}", region_name="us-east-1", aws_access_key_id=ACCESS_KEY,
        aws_secret_access_key=SECRET_KEY, config=Config(proxies={}, retries={"total_max_attempts": 1}))

    def is_ready() -> bool:
        with contextlib.suppress(Exception):
            return "Buckets" in client.list_buckets()
        return False

    require_setup(wait_until(is_ready, 60, 1), "MinIO did not answer within 60 s")
    path = cluster.directory / "minio.credentials"
    path.write_text(f"[default]\naws_access_key_id = {ACCESS_KEY}\naws_secret_access_key = {SECRET_KEY}\n")
    return client, f"http://{address}", str(path)


def list_objects(client: Any, bucket: str, prefix: str = "") -> list[JsonObject]:
    pages = client.get_paginator("list_objects_v2").paginate(Bucket=bucket, Prefix=prefix)
    return [item for page in pages for item in page.get("Contents", [])]


def measure_directory_bytes(directory: Path) -> int:
    output = subprocess.run(["du", "-sb", directory], capture_output=True, text=True).stdout
    return int(output.split()[0])


def check_content(cluster: StandbyCluster, output: Path, shown: JsonObject, log_name: str = "load") -> list[int]:
    """Compares a restored directory with the mutations that MixedLoad has logged up to the markers of `cuts show`."""
    markers = {stream["stream"]: stream["position"] for stream in shown["streams"]}
    mutations = [line.split() for line in cluster.read_log(log_name).splitlines()[:-1]]
    expected: dict[str, dict[str, str]] = defaultdict(dict)
    for stream, position, key, sha256 in sorted((fields for fields in mutations if len(fields) == 4
                                                 and fields[0] in markers), key=lambda fields: int(fields[1])):
        if int(position) <= markers[stream]:
            for target in ("db/0", "db/1") if key.startswith("transfer-") else (stream,):
                expected[target].pop(key, None)
                if sha256 != "-":
                    expected[target][key] = sha256
    restored: dict[str, dict[str, str]] = defaultdict(dict)
    for record in map(json.loads, cluster._run_launcher("dump", "--data", output).stdout.splitlines()):
        if record.get("key"):
            restored[record["stream"]][record["key"]] = record["sha256"]
    for stream in markers:
        content = expected[stream]
        if stream.startswith("queue/"):  # The queue's retention deletes the oldest messages.
            content = dict(list(content.items())[max(0, len(content) - len(restored[stream])):])
        if difference := set(content.items()) ^ set(restored[stream].items()):
            raise FaultDetected(f"{stream} of cut {shown['epoch']} differs in {str(sorted(difference))[:600]}")
    return [len(rows) for rows in restored.values()]


def list_layers(cluster: StandbyCluster) -> list[str]:
    return sorted(path.name for path in (cluster.get_data_directory(cluster.standbys[0]) / "bases").glob("*"))


def enable_optimizing_compiler(cluster: StandbyCluster) -> None:
    """The harness limits every JVM to the first compiler tier, which is too slow for an archiver under load."""
    options = "-XX:-AlwaysPreTouch -XX:-UseTransparentHugePages"
    for name in cluster.standbys:
        cluster._command_prefixes[name] = ["env", f"CROSSCUT_JAVA_OPTIONS={options}"]
