#!/usr/bin/env python3
"""After a locked archive is moved to another bucket, `verify` lists a hold as locked although its objects are not.

The control places the hold after the move.
"""
import sys
import time
from datetime import UTC, datetime, timedelta

sys.dont_write_bytecode = True
from archive_support import *


def copy_objects(store: Any) -> None:
    """Acts like `aws s3 sync`, which copies no retention."""
    copied_keys = {item["Key"] for item in list_objects(store, "new")}
    for item in list_objects(store, "old"):
        if item["Key"] not in copied_keys:
            with contextlib.suppress(store.exceptions.NoSuchKey):
                store.put_object(Bucket="new", Key=item["Key"], Body=store.get_object(Bucket="old", Key=item["Key"])["Body"].read())


def check_locks(cluster: StandbyCluster, is_control: bool) -> None:
    store, endpoint, credentials_path = start_minio(cluster)
    for bucket in ("old", "new"):
        store.create_bucket(Bucket=bucket, ObjectLockEnabledForBucket=True)
    cluster.config["retention"] = "20s"
    configure_archive(cluster, url=f"{endpoint}/old/payments", credentials_file=credentials_path, object_lock=True)
    cluster.start_cluster()
    client = cluster.start_client()
    cluster.upload_objects(client, ["receipt"], 100_000)
    cluster.require_saved(client)
    epoch = get_saved_epoch(cluster)
    end = (datetime.now(UTC) + timedelta(days=400)).strftime("%FT%TZ")

    def place_hold() -> None:
        require_success(cluster.run_command("cuts", "hold", str(epoch), "--until", end), "cuts hold")
        time.sleep(6)
        require_setup(wait_until_archived(cluster, 60), "no cut was archived within 60 s")

    if not is_control:
        place_hold()
    require_setup(wait_until_archived(cluster, 60), "no cut was archived within 60 s")
    copy_objects(store)
    cluster.config["archive"]["url"] = f"{endpoint}/new/payments"
    cluster.write_configs()
    time.sleep(8)
    copy_objects(store)  # The objects of a round that ran during the first copy.
    require_setup(wait_until_archived(cluster, 60), f"the moved archive does not work: {get_archive_status(cluster)}")
    if is_control:
        place_hold()
    report = require_success(cluster.run_command("verify"), "verify")["archive"]
    print_progress(f"verify: {report}; status: {get_archive_status(cluster)}")
    is_reported = any(lock["until"] >= end and any(cuts["first"] <= epoch <= cuts["last"] for cuts in lock["cuts"])
                      for lock in report["locked"])
    cluster.stop_nodes(*cluster.standbys)
    versions = [version for page in store.get_paginator("list_object_versions").paginate(Bucket="new")
                for version in page.get("Versions", [])]
    deleted_count = 0
    for version in versions:
        with contextlib.suppress(store.exceptions.ClientError):
            store.delete_object(Bucket="new", Key=version["Key"], VersionId=version["VersionId"])
            deleted_count += 1
    print_progress(f"deleted {deleted_count} of {len(versions)} versions")
    result = run_without_nodes(cluster, "restore", "--cut", str(epoch), "--output", cluster.allocate_output_directory(),
                               "--archive-as-of", datetime.now(UTC).strftime("%FT%TZ"))
    if is_reported and result.exit_code:
        raise FaultDetected(f"verify listed cut {epoch} as locked until {end}, but it is destroyed: {result.stderr}")


run_check(__doc__, check_locks, timeout_s=420)
