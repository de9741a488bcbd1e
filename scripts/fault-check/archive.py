"""Scenario `archive`: a state that outgrows the standbys, in a locked bucket that fails."""

import contextlib
import random
import re
import shutil
import time
from datetime import UTC, datetime, timedelta
from typing import Any

from botocore.exceptions import ClientError

from cluster import LAUNCHER, Cluster, CommandError, Options, log_message, run_program, wait_until
from faults import KINDS, inject_fault
from object_store import FaultyProxy, create_s3_client, start_minio
from recording import Recording, check_condition, report_violation

STORE_PORT, PROXY_PORT, BUCKET = 7010, 7011, "backups"
URL = f"http://127.0.0.1:{PROXY_PORT}/{BUCKET}/payments"
DISK_LIMIT_BYTES = 100_000_000
SMALL_STANDBYS = f"retention_s = 5\nstandby_disk_bytes = {DISK_LIMIT_BYTES}\n"
OBJECT_BYTES = 60_000
ARCHIVE_RETENTION_S = 40


def get_archived_epoch(cluster: Cluster) -> int:
    archive = cluster.fetch_status().get("retention", {}).get("archive") or {}
    return int(archive.get("last_epoch") or 0)


def has_outgrown_standbys(recording: Recording) -> bool:
    operations = recording.read_history().list_acknowledged()
    keys = {key for item in operations for key in item.hashes if key[0] == "objects"}
    return len(keys) * OBJECT_BYTES > 1.3 * DISK_LIMIT_BYTES


def check_eviction(recording: Recording) -> None:
    """The newest cut must be unreadable with a configuration that lacks the archive."""
    cluster = recording.cluster
    path = cluster.config_path.with_name("no-archive.toml")
    path.write_text(re.sub(r"\[archive\][^[]*", "", cluster.config_path.read_text()))
    try:
        cluster.run_command(
            "restore",
            "--config",
            path,
            "--cut",
            "latest",
            "--stream",
            "objects/0",
            "--output",
            "unarchived",
        )
        report_violation("no_layer_was_evicted", "the newest cut restores without the archive")
    except CommandError as error:
        log_message(f"without the archive: {str(error)[-250:]}")


def list_versions(store: Any) -> list[dict[str, Any]]:
    pages = store.get_paginator("list_object_versions").paginate(Bucket=BUCKET)
    return [version for page in pages for version in page.get("Versions", [])]


def restore_or_fail(recording: Recording, description: str, epoch: int, *options: object) -> None:
    """A restore may fail here. If it succeeds, its content is checked like any other."""
    try:
        recording.restore_cut(epoch, *options)
        log_message(f"{description}: cut {epoch} restores")
    except CommandError as error:
        log_message(f"{description}: cut {epoch} fails: {str(error).split(' exited ')[1][-300:]}")


def run_scenario(options: Options) -> None:
    directory, duration_s = options.directory, options.duration_s
    cluster = Cluster(directory, SMALL_STANDBYS)
    credentials_path = start_minio(cluster, STORE_PORT)
    store = create_s3_client(STORE_PORT)
    store.create_bucket(Bucket=BUCKET, ObjectLockEnabledForBucket=True)
    proxy = FaultyProxy(PROXY_PORT, STORE_PORT)
    key_path = directory / "archive.key"
    run_program(LAUNCHER, "archive", "create-key", key_path)
    cluster.replace_config_text(
        "[link]",
        f"[archive]\nurl = '{URL}'\ncredentials_file = '{credentials_path}'\n"
        f"key_file = '{key_path}'\nretention_s = {ARCHIVE_RETENTION_S}\nobject_lock = true\n[link]",
    )
    wait_until("archived cut", lambda: get_archived_epoch(cluster))
    recording = Recording(cluster)
    recording.start_client("a", objectBytes=OBJECT_BYTES)
    recording.wait_for_writes("a", 300)

    held_epochs: list[int] = []
    hold_end = (datetime.now(UTC) + timedelta(hours=2)).strftime("%FT%TZ")
    modes = ["down", "wrong_bytes", "lost_replies", "silent"]
    random.shuffle(modes)
    deadline = time.monotonic() + duration_s
    while modes or time.monotonic() < deadline or not has_outgrown_standbys(recording):
        if len(held_epochs) < 4:
            cluster.wait_for_fresh_cut()
            # Every second hold is on a cut that the standbys may have expired.
            epoch = max(get_archived_epoch(cluster) - 100, 0) if len(held_epochs) % 2 else 0
            hold = cluster.run_command("cuts", "hold", epoch or "latest", "--until", hold_end)
            held_epochs.append(recording.restore_cut(hold["epoch"]).epoch)
        if modes:
            proxy.mode, proxy.fault_count = modes.pop(), 0
            saved_epoch = recording.get_saved_epoch()
            time.sleep(8)
            log_message(
                f"archive {proxy.mode}: {proxy.fault_count} faults; cuts {saved_epoch} to "
                f"{recording.get_saved_epoch()}; {cluster.fetch_status()['retention']['archive']}"
            )
            proxy.mode = "intact"
        inject_fault(cluster, random.choice(KINDS))
    last_epoch = cluster.wait_for_fresh_cut()
    recording.stop_clients()
    cluster.run_command("cuts", "hold", last_epoch, "--until", hold_end)
    held_epochs.append(last_epoch)
    recording.restore_cut(last_epoch)
    check_eviction(recording)
    proxy.mode = "down"
    restore_or_fail(recording, "archive down", last_epoch)
    proxy.mode = "intact"
    # The hold's lock is set in the next round.
    epoch = cluster.wait_for_fresh_cut()
    wait_until("archived cut", lambda: get_archived_epoch(cluster) > epoch + 50)
    check_condition("verify", cluster.run_command("verify")["archive"]["intact"])
    archived_epoch = get_archived_epoch(cluster)

    cluster.kill_nodes(*cluster.pids)
    shutil.rmtree(cluster.config_path.parent / "data")
    shutil.rmtree(cluster.config_path.parent / "tls")
    end_s = time.monotonic()
    origin = [
        "--archive",
        URL,
        "--archive-key",
        key_path,
        "--archive-credentials",
        credentials_path,
    ]
    listing = cluster.run_command("cuts", "list", *origin)
    log_message(f"archive has {listing['restorable']}, holds {listing['holds']}")
    newest_epoch = recording.restore_cut("latest", *origin).epoch
    check_condition("archived_cut_restores", newest_epoch >= archived_epoch, archived_epoch)
    for epoch in [*held_epochs, listing["restorable"][-1]["first"]]:
        recording.restore_cut(epoch, *origin)
    proxy.mode = "wrong_bytes"
    restore_or_fail(recording, "wrong bytes", newest_epoch, *origin)
    proxy.mode = "intact"

    # Deletes every version whose lock has ended, and hides the others.
    time.sleep(max(0, end_s + 1.25 * ARCHIVE_RETENTION_S + 5 - time.monotonic()))
    as_of = datetime.now(UTC).strftime("%FT%TZ")
    time.sleep(2)
    versions = list_versions(store)
    for version in versions:
        with contextlib.suppress(ClientError):
            store.delete_object(Bucket=BUCKET, Key=version["Key"], VersionId=version["VersionId"])
    locked_versions = list_versions(store)
    for version in locked_versions:
        store.put_object(Bucket=BUCKET, Key=version["Key"], Body=b"overwritten")
        if random.random() < 0.5:
            store.delete_object(Bucket=BUCKET, Key=version["Key"])
    log_message(f"{len(locked_versions)} of {len(versions)} versions are still locked")
    restore_or_fail(recording, "overwritten bucket", last_epoch, *origin)
    for epoch in held_epochs:
        try:
            recording.restore_cut(epoch, *origin, "--archive-as-of", as_of)
        except CommandError as error:
            report_violation("locked_hold_destroyed", error)
    recording.check_cuts()
