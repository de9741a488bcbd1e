#!/usr/bin/env python3
"""The Object Lock of a hold without an end is not renewed while no new cut is saved.

The trigger is the loss of the primary region; the standbys keep running. The control keeps production running.
"""
import sys
import time
from datetime import UTC, datetime

sys.dont_write_bytecode = True
from archive_support import *

BUCKET = "backups"


def check_renewal(cluster: StandbyCluster, is_control: bool) -> None:
    store, endpoint, credentials_path = start_minio(cluster)
    store.create_bucket(Bucket=BUCKET, ObjectLockEnabledForBucket=True)
    cluster.config |= {"retention": "10s", "epoch_interval": "500ms"}
    configure_archive(cluster, url=f"{endpoint}/{BUCKET}/payments", credentials_file=credentials_path,
                      retention="40s", object_lock=True)
    cluster.start_cluster()
    epoch = require_success(cluster.run_command("cuts", "hold", "latest"), "cuts hold")["epoch"]
    require_setup(wait_until_archived(cluster, 60) and wait_until_archived(cluster, 60), "no cut was archived")
    if not is_control:
        cluster.stop_nodes(*cluster.list_nodes("coordinator", "agent", "standin"))
    time.sleep(130)  # Expiry causes commits for another 40 s, and a lock lasts at least 60 s.
    print_progress(f"{get_archive_status(cluster)} {run_without_nodes(cluster, 'verify').parse_json()}")
    cluster.stop_nodes(*cluster.standbys)
    for page in store.get_paginator("list_object_versions").paginate(Bucket=BUCKET):
        for version in page.get("Versions", []):
            with contextlib.suppress(store.exceptions.ClientError):
                store.delete_object(Bucket=BUCKET, Key=version["Key"], VersionId=version["VersionId"])
    result = run_without_nodes(cluster, "restore", "--cut", str(epoch), "--output", cluster.allocate_output_directory(),
                               "--archive-as-of", datetime.now(UTC).strftime("%FT%TZ"))
    if result.exit_code:
        raise FaultDetected(f"the held cut {epoch} was not locked, and is destroyed: {result.stderr}")


run_check(__doc__, check_renewal, timeout_s=420)
